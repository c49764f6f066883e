//! Measures what a relay spends on a payment and on a resume, by its number of funding locks and by
//! its number of channels. Prints Markdown tables.

mod star;

use star::{Cost, RELAY, Star};

const PAYMENT_COUNT: usize = 500;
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

fn main() {
    print_header("channels");
    [100, 4000].into_iter().for_each(measure_channels);
}
