//! The messages between the two ends of a hub channel.

use std::time::Duration;

use meshpay_base::{LinkKind, NodeKind};

use meshpay_node::api::Request;
use meshpay_protocol::PaymentStatus;
use meshpay_testnet::{
    DEPOSIT_CENTS, DiskState, FEE_CENTS, LinkOptions, NodeIndex, Setup, TestNetwork,
};

const FUNDER: NodeIndex = 0;
const RELAY: NodeIndex = 1;
const HUB: NodeIndex = 2;
/// Two kiosks in a line from the hub, which only carry messages.
const FAR_KIOSKS: [NodeIndex; 2] = [3, 4];
const VENDOR: NodeIndex = 5;
const HOUR: Duration = Duration::from_secs(3600);

/// Starts a town whose funder is in range of the hub and has a hub channel, and stops the relay under it.
fn start_town() -> TestNetwork {
    let channels = [[FUNDER, RELAY], [RELAY, HUB], [HUB, VENDOR]];
    let links = [&channels[..], &[[FUNDER, HUB], [HUB, FAR_KIOSKS[0]], FAR_KIOSKS]].concat();
    let mut setup = Setup { links, ..Setup::create(6, &channels) };
    setup.configs[RELAY].kind = NodeKind::Phone;
    let mut network = setup.start();
    network.open_hub_channel(FUNDER, HUB, 2000);
    network.advance_time(Duration::from_secs(10));
    network.stop_node(RELAY);
    network
}

/// Returns the virtual time until a payment of the funder to the vendor is saved.
#[track_caller]
fn measure_payment(network: &mut TestNetwork) -> Duration {
    let start = network.get_now().monotonic;
    network.pay_invoice(FUNDER, VENDOR, 100);
    network.get_now().monotonic - start
}

fn is_hub_channel_busy(network: &mut TestNetwork) -> bool {
    // The ledger channel with the funding lock always counts.
    network.get_info(FUNDER).statistics.busy_channel_count > 1
}

#[test]
fn hub_answers_a_funder_that_has_moved_to_another_kiosk() {
    for reboots_hub in [false, true] {
        let mut network = start_town();
        network.disconnect_nodes([FUNDER, HUB]);
        if reboots_hub {
            network.restart_node(HUB, DiskState::Intact);
        }
        network.advance_time(HOUR);
        network.connect_nodes([FUNDER, FAR_KIOSKS[1]]);
        network.advance_time(Duration::from_secs(5));
        let duration = measure_payment(&mut network);
        assert!(duration < Duration::from_secs(1), "duration is {duration:?}");
        network.advance_time(Duration::from_secs(1));
        assert!(!is_hub_channel_busy(&mut network));
    }
}

#[test]
fn next_payment_repeats_a_list_that_the_hub_has_not_answered() {
    let mut network = start_town();
    let (_, invoice) = network.create_invoice(VENDOR, 100);
    let request = network.build_pay_request(&invoice, None);
    network.set_overloaded(HUB, true);
    let status = network.send_payment(FUNDER, request).status;
    assert!(matches!(status, PaymentStatus::Failed(..)), "{status:?}");
    // The interval of the retransmissions grows to two minutes.
    network.advance_time(Duration::from_secs(300));
    assert!(is_hub_channel_busy(&mut network));
    network.set_overloaded(HUB, false);
    let duration = measure_payment(&mut network);
    assert!(duration < Duration::from_secs(2), "duration is {duration:?}");
}

#[test]
fn idle_funder_sends_no_payment_message() {
    let mut network = start_town();
    let count_messages =
        |network: &mut TestNetwork| network.get_info(FUNDER).statistics.payment_message_count;
    let expected = count_messages(&mut network);
    network.restart_node(HUB, DiskState::Intact);
    network.advance_time(HOUR);
    assert_eq!(count_messages(&mut network), expected);
}

#[test]
fn hub_without_its_disk_gets_its_claim_back_from_the_funder() {
    let mut network = start_town();
    measure_payment(&mut network);
    network.advance_time(Duration::from_secs(10));
    network.restart_node(HUB, DiskState::Empty);
    network.restart_node(RELAY, DiskState::Intact);
    network.advance_time(Duration::from_secs(120));
    assert_eq!(network.get_info(HUB).funds.balance.0, 2 * DEPOSIT_CENTS + FEE_CENTS);
    measure_payment(&mut network);
}

#[test]
fn hub_channel_opens_and_closes_over_the_internet_links_of_its_path() {
    let internet = LinkOptions { kind: LinkKind::Internet, ..LinkOptions::default() };
    let mut network = Setup { links: Vec::new(), ..Setup::create_line(4) }.boot();
    (0..3).for_each(|node| network.set_link([node, node + 1], internet));
    network.advance_time(Duration::from_secs(60));
    let id = network.open_hub_channel(FUNDER, HUB, 2000);
    network.send_request(FUNDER, Request::CloseReservation { id }).unwrap();
    network.advance_time(Duration::from_secs(5));
    assert_eq!(network.get_info(FUNDER).funds.balance.0, DEPOSIT_CENTS);
}
