//! Messages that must be repeated although no link reports their loss.

use std::time::Duration;

use meshpay_base::LinkKind;
use meshpay_node::api::Request;
use meshpay_protocol::ReservationPhase;
use meshpay_testnet::{LinkOptions, Setup, TestNetwork};

const FUNDER: usize = 0;
const KIOSK: usize = 1;
const VENDOR: usize = 2;

fn list_phases(network: &mut TestNetwork) -> Vec<ReservationPhase> {
    network.list_reservations(FUNDER).into_iter().map(|view| view.phase).collect()
}

#[test]
fn close_request_that_is_lost_after_a_stalled_link_is_repeated_within_30_seconds() {
    for cut_node in [FUNDER, VENDOR] {
        let mut network = Setup::create_line(3).start();
        let id = network.open_reservation(FUNDER, VENDOR, 100);
        network.advance_time(Duration::from_secs(30));

        network.set_link_cut([cut_node, KIOSK], true);
        network.send_request(FUNDER, Request::CloseReservation { id }).unwrap();
        network.advance_time(Duration::from_secs(3));
        network.set_link_cut([cut_node, KIOSK], false);
        network.set_overloaded(KIOSK, true);
        network.advance_time(Duration::from_secs(4));
        assert_eq!(list_phases(&mut network), [ReservationPhase::Closing]);

        network.set_overloaded(KIOSK, false);
        network.advance_time(Duration::from_secs(30));
        assert_eq!(list_phases(&mut network), [], "cut_node is {cut_node}");
    }
}

#[test]
#[ignore = "slow"]
fn close_request_is_repeated_when_the_internet_link_of_a_later_hop_returns() {
    let internet = LinkOptions { kind: LinkKind::Internet, ..LinkOptions::default() };
    for (ends, is_noticed) in [([1, 2], true), ([1, 2], false), ([2, 3], true), ([2, 3], false)] {
        let mut network = Setup { links: Vec::new(), ..Setup::create_line(4) }.boot();
        (0..3).for_each(|node| network.set_link([node, node + 1], internet));
        network.advance_time(Duration::from_secs(60));
        let id = network.open_reservation(FUNDER, 3, 100);
        network.advance_time(Duration::from_secs(60));

        match is_noticed {
            true => network.disconnect_nodes(ends),
            false => network.set_link_cut(ends, true),
        }
        network.send_request(FUNDER, Request::CloseReservation { id }).unwrap();
        network.advance_time(Duration::from_secs(60));
        assert_eq!(list_phases(&mut network), [ReservationPhase::Closing]);

        network.set_link(ends, internet);
        network.advance_time(Duration::from_secs(15));
        assert_eq!(list_phases(&mut network), [], "link {ends:?}, noticed: {is_noticed}");
    }
}

#[test]
fn reservation_that_was_opened_online_causes_no_radio_traffic_in_the_outage() {
    let count_outage_bytes = |has_reservation: bool| {
        let internet = LinkOptions { kind: LinkKind::Internet, ..LinkOptions::default() };
        let mut network = Setup { links: Vec::new(), ..Setup::create_line(4) }.boot();
        (0..3).for_each(|node| network.set_link([node, node + 1], internet));
        network.advance_time(Duration::from_secs(60));
        if has_reservation {
            network.open_reservation(FUNDER, 3, 100);
        }
        network.advance_time(Duration::from_secs(5));

        for node in 0..3 {
            network.disconnect_nodes([node, node + 1]);
            network.connect_nodes([node, node + 1]);
        }
        let sum_bytes = |network: &TestNetwork| {
            network.get_sent_byte_count(FUNDER) + network.get_sent_byte_count(3)
        };
        let initial_byte_count = sum_bytes(&network);
        network.advance_time(Duration::from_secs(300));
        sum_bytes(&network) - initial_byte_count
    };
    let [idle_byte_count, byte_count] = [false, true].map(count_outage_bytes);
    // An echo request and its reply take over 300 bytes.
    assert!(byte_count < idle_byte_count + 150, "{byte_count} against {idle_byte_count} bytes");
}

#[test]
fn reservation_through_one_kiosk_opens_at_once_without_a_radio_link() {
    let internet = LinkOptions { kind: LinkKind::Internet, ..LinkOptions::default() };
    let mut network = Setup { links: Vec::new(), ..Setup::create_line(3) }.boot();
    [FUNDER, VENDOR].into_iter().for_each(|node| network.set_link([node, KIOSK], internet));
    network.advance_time(Duration::from_secs(60));
    let start = network.get_now().monotonic;
    network.open_reservation(FUNDER, VENDOR, 100);
    assert!(network.get_now().monotonic - start < Duration::from_secs(5));
}

#[test]
fn echo_request_of_a_quote_reaches_a_payee_in_a_new_network() {
    let (payer, payee) = (1, 5);
    let misses_payee = |&seed: &u64| {
        let mut network = Setup { seed, ..Setup::create(6, &[[payer, 2], [2, payee]]) }.boot();
        network.advance_time(Duration::from_secs(1));
        // Only the payee's echo reply can show that the invoice is cancelled.
        let (id, invoice) = network.create_invoice(payee, 100);
        network.send_request(payee, Request::CancelInvoice { id }).unwrap();
        let result = network.request_quote(payer, &invoice, None, Some(Duration::from_secs(4)));
        !result.is_err_and(|reason| reason.as_str() == "invalid_invoice")
    };
    let failed_seeds = Vec::from_iter((0..12).filter(misses_payee));
    assert!(failed_seeds.is_empty(), "no echo reply with the seeds {failed_seeds:?}");
}
