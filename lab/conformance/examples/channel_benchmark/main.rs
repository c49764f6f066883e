//! Measures what a relay spends on a payment and on a resume, by its number of funding locks, of
//! channels and of hub channels. Prints Markdown tables.

mod star;

use meshpay_protocol::{Amount, ChannelPhase};
use star::{Cost, RELAY, Star};

const PAYMENT_COUNT: usize = 500;
const FUNDER_COUNT: usize = 50;
const ENDS: [usize; 2] = [1, 2];

fn print_row(size: usize, subject: &str, cost: Cost, repeat_count: usize) {
    println!(
        "| {size} | {subject} | {:.0} | {} | {} | {} |",
        cost.cpu_time.as_secs_f64() * 1e6 / repeat_count as f64,
        cost.stored_bytes / repeat_count,
        cost.message_bytes / repeat_count,
        cost.message_count / repeat_count,
    );
}

fn print_header(size_name: &str) {
    println!("\n| {size_name} | event | CPU, µs | bytes stored | bytes on the wire | messages |");
    println!("| --- | --- | --- | --- | --- | --- |");
}

fn measure_ordinary_payments(star: &mut Star, size: usize) {
    let cost =
        star.measure(|star| (0..PAYMENT_COUNT).for_each(|_| assert!(star.pay_by_lock(ENDS))));
    print_row(size, "ordinary payment", cost, PAYMENT_COUNT);
}

/// A tenth of the peers are switched off, and a lock waits in the relay's queue for each of them.
fn measure_channels(channel_count: usize) {
    let mut star = Star::new(channel_count);
    let offline_nodes = (10..=channel_count).step_by(10);
    offline_nodes.clone().for_each(|node| star.disconnect(node));
    let cost = star.measure(|star| star.reboot_relay(false));
    print_row(channel_count, "reboot, per channel", cost, channel_count);
    for node in offline_nodes {
        assert!(!star.pay_by_lock([node - 1, node]));
        let channel =
            star.get_engine(RELAY).get_channel_with(star.get_identity(node - 1).address());
        assert_eq!(channel.unwrap().locks.len(), 1);
    }
    measure_ordinary_payments(&mut star, channel_count);
}

/// The channel from the relay to node 2 holds `lock_count` funding locks, which other nodes fund. Only
/// that channel resumes.
fn measure_funding_locks(lock_count: usize) {
    let mut star = Star::new(2 + FUNDER_COUNT);
    let pay_by_voucher = |star: &mut Star, funder| {
        assert!(star.pay([funder, ENDS[1]], |engine, context, id| {
            assert!(engine.request_voucher(context, id, Amount::ZERO));
        }));
    };
    for index in 0..lock_count {
        star.reserve([3 + index % FUNDER_COUNT, ENDS[1]]);
    }
    let get_channel = |star: &Star| {
        star.get_engine(RELAY).get_channel_with(star.get_identity(ENDS[1]).address()).unwrap()
    };
    assert_eq!(get_channel(&star).funding.lock_count, lock_count);
    measure_ordinary_payments(&mut star, lock_count);
    let cost = star.measure(|star| (0..PAYMENT_COUNT).for_each(|_| pay_by_voucher(star, 3)));
    print_row(lock_count, "redeem on both channels", cost, PAYMENT_COUNT);
    let expected = get_channel(&star).funding;
    (1..=2 + FUNDER_COUNT).filter(|node| *node != ENDS[1]).for_each(|node| star.disconnect(node));
    for (subject, is_wiped) in [("reboot and resume", false), ("resume with an empty store", true)]
    {
        print_row(lock_count, subject, star.measure(|star| star.reboot_relay(is_wiped)), 1);
        let channel = get_channel(&star);
        assert_eq!((channel.phase, channel.funding), (ChannelPhase::Open, expected));
    }
}

/// The relay is the hub of `channel_count` hub channels. Node 1 pays over the first, and the others are idle.
fn measure_hub_channels(channel_count: usize) {
    let mut star = Star::new(2 + FUNDER_COUNT);
    star.reserve([ENDS[0], RELAY]);
    (1..channel_count).for_each(|index| star.reserve([3 + index % FUNDER_COUNT, RELAY]));
    assert_eq!(star.get_engine(RELAY).iter_incoming_reservations().count(), channel_count);
    let (route, hub) =
        (star.build_route(ENDS[1]), star.get_engine(ENDS[0]).iter_hub_channels().next().unwrap());
    let pay = |star: &mut Star| {
        star.pay(ENDS, |engine, context, id| {
            engine.start_hub_attempt(context, id, hub.reservation, &route, None)
        })
    };
    let cost = star.measure(|star| (0..PAYMENT_COUNT).for_each(|_| assert!(pay(star))));
    print_row(channel_count, "payment and its redeem", cost, PAYMENT_COUNT);
    measure_ordinary_payments(&mut star, channel_count);
    (3..=2 + FUNDER_COUNT).for_each(|node| star.disconnect(node));
    print_row(channel_count, "reboot", star.measure(|star| star.reboot_relay(false)), 1);
    let cost = star.measure(|star| assert!(!pay(star) && pay(star)));
    print_row(channel_count, "resume and first payment", cost, 1);
}

fn main() {
    print_header("funding locks");
    [5, 5000].into_iter().for_each(measure_funding_locks);
    print_header("channels");
    [100, 4000].into_iter().for_each(measure_channels);
    print_header("hub channels");
    [5, 5000].into_iter().for_each(measure_hub_channels);
}
