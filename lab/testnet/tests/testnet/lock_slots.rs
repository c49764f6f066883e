//! Payments toward absent payees leave the lock slots of every hop to counter payments (C6).

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_ledger::provision::ChannelPlan;
use meshpay_node::PowerMode;
use meshpay_node::api::{PayRequest, Wait};
use meshpay_protocol::limits::{MAX_HUB_LOCK_COUNT, MAX_LOCK_COUNT};
use meshpay_protocol::{Amount, PaymentId, PaymentStatus};
use meshpay_testnet::{DiskState, NodeIndex, Setup, TestNetwork};

const NEAR_KIOSK: NodeIndex = 0;
const FAR_KIOSK: NodeIndex = 1;
const CUSTOMER: NodeIndex = 2;
const VENDOR: NodeIndex = 3;
const SLOT_COUNT: usize = 4;
/// One more than the slots, so that payers of rank 0 can take them all.
const PAIR_COUNT: usize = SLOT_COUNT + 1;
const DAY: Duration = Duration::from_secs(86_400);

/// Returns each sender at the near kiosk, with its recipient at the far one.
fn iter_pairs() -> impl Iterator<Item = [NodeIndex; 2]> {
    (0..PAIR_COUNT).map(|index| [4 + 2 * index, 5 + 2 * index])
}

fn create_town(slot_count: usize) -> Setup {
    let mut channels = vec![[NEAR_KIOSK, FAR_KIOSK], [NEAR_KIOSK, CUSTOMER], [FAR_KIOSK, VENDOR]];
    channels.extend(iter_pairs().flat_map(|it| [[NEAR_KIOSK, it[0]], [FAR_KIOSK, it[1]]]));
    let mut setup = Setup::create(4 + 2 * PAIR_COUNT, &channels);
    setup.links = channels;
    for (node, config) in setup.configs.iter_mut().enumerate() {
        config.kind = if node <= FAR_KIOSK { NodeKind::Kiosk } else { NodeKind::Phone };
        config.slot_count = slot_count;
        config.reservations.enabled = false;
    }
    setup
}

fn start_with_sleeping_pairs(slot_count: usize) -> TestNetwork {
    let mut setup = create_town(slot_count);
    iter_pairs().flatten().for_each(|phone| setup.configs[phone].power.mode = PowerMode::Leaf);
    let mut network = setup.start();
    network.wait_until("the phones sleep", |network| {
        iter_pairs().flatten().all(|phone| !network.is_radio_on(phone))
    });
    network
}

fn start_payment(
    network: &mut TestNetwork,
    payer: NodeIndex,
    target: &str,
    timeout: Duration,
) -> PaymentId {
    let request = network.build_pay_request(target, Some(1));
    let request = PayRequest { timeout, max_fee: Some(Amount(10)), wait: Wait::None, ..request };
    network.send_payment(payer, request).order.id
}

fn count_locks_between_kiosks(network: &mut TestNetwork) -> usize {
    let channels = network.list_channels(NEAR_KIOSK).into_iter();
    channels.filter(|it| it.peer_kind == NodeKind::Kiosk).map(|it| it.locks.len()).sum()
}

/// Waits for `min_count` locks between the kiosks, and then for the locks that follow them.
fn wait_for_locks(network: &mut TestNetwork, min_count: usize) {
    network.wait_until("the locks are signed", |it| count_locks_between_kiosks(it) >= min_count);
    network.advance_time(Duration::from_secs(20));
}

/// Cuts the recipients off, and makes each sender pay its recipient before the far kiosk has noticed.
fn pay_absent_recipients(network: &mut TestNetwork, timeout: Duration) {
    for [sender, recipient] in iter_pairs() {
        let (_, target) = network.create_invoice(recipient, 1);
        network.request_quote(sender, &target, None, None).unwrap();
        network.set_link_cut([FAR_KIOSK, recipient], true);
        start_payment(network, sender, &target, timeout);
        network.advance_time(Duration::from_millis(500));
    }
    network.advance_time(Duration::from_secs(20));
}

#[test]
fn counter_payment_succeeds_beside_payments_to_sleeping_phones() {
    let mut network = start_with_sleeping_pairs(SLOT_COUNT);
    for [sender, recipient] in iter_pairs() {
        let target = network.get_address(recipient);
        start_payment(&mut network, sender, &target, DAY);
    }
    wait_for_locks(&mut network, SLOT_COUNT);
    network.pay_invoice(CUSTOMER, VENDOR, 100);
}

#[test]
fn payments_succeed_beside_expired_locks_toward_absent_payees() {
    for (timeout_s, is_rebooted) in [(15, false), (120, false), (120, true)] {
        let mut network = create_town(SLOT_COUNT).start();
        pay_absent_recipients(&mut network, Duration::from_secs(timeout_s));
        network.advance_time(Duration::from_secs(timeout_s));
        if is_rebooted {
            for kiosk in [NEAR_KIOSK, FAR_KIOSK] {
                network.restart_node(kiosk, DiskState::Intact);
            }
            network.advance_time(Duration::from_secs(30));
        }
        assert!(count_locks_between_kiosks(&mut network) >= SLOT_COUNT, "timeout_s: {timeout_s}");
        network.pay_invoice(CUSTOMER, VENDOR, 100);
        let target = network.get_address(VENDOR);
        let id = start_payment(&mut network, CUSTOMER, &target, DAY);
        network.wait_until("the long payment to the vendor is saved", |network| {
            matches!(network.get_payment_status(CUSTOMER, id), PaymentStatus::Saved { .. })
        });
    }
}

/// The payouts exceed the state of a channel, and together its queue.
#[test]
#[ignore = "slow"]
fn payer_of_any_number_of_long_payments_still_pays_at_the_counter() {
    for slot_count in [SLOT_COUNT, MAX_LOCK_COUNT] {
        let mut network = start_with_sleeping_pairs(slot_count);
        for ([sender, recipient], payment_count) in iter_pairs().zip([600, 150, 150, 150, 150]) {
            let target = network.get_address(recipient);
            (0..payment_count).for_each(|_| _ = start_payment(&mut network, sender, &target, DAY));
        }
        wait_for_locks(&mut network, slot_count / 2);
        for payer in iter_pairs().map(|[sender, _]| sender).chain([CUSTOMER]) {
            network.pay_invoice(payer, VENDOR, 100);
        }
    }
}

#[test]
fn long_payments_leave_slots_of_a_hub_channel_to_the_counter() {
    let mut setup = create_town(MAX_LOCK_COUNT);
    // The customer takes this empty channel for a lock that the hub channel has no slot for.
    setup.channels.push(ChannelPlan::new([CUSTOMER, FAR_KIOSK], [Amount::ZERO, Amount(100)]));
    setup.links.push([FAR_KIOSK, CUSTOMER]);
    let mut network = setup.start();
    let reservation = network.open_hub_channel(CUSTOMER, FAR_KIOSK, 2000);
    let [_, recipient] = iter_pairs().next().unwrap();
    let target = network.get_address(recipient);
    network.stop_node(NEAR_KIOSK);
    network.advance_time(Duration::from_secs(60));
    network.pay_invoice(CUSTOMER, recipient, 100);
    network.set_link_cut([FAR_KIOSK, recipient], true);
    for _ in 0..2 * MAX_HUB_LOCK_COUNT {
        start_payment(&mut network, CUSTOMER, &target, DAY);
    }
    network.advance_time(Duration::from_secs(20));
    let payment = network.pay_invoice(CUSTOMER, VENDOR, 100);
    let PaymentStatus::Saved { path: Some(path), .. } = payment.status else { panic!("no path") };
    assert_eq!(path.hub_reservation, Some(reservation));
}
