//! Hub channels whose money or history waits for a node that has no part in the payment.

use meshpay_node::api::{HistoryState, PayRequest, Request, Response, Wait};
use meshpay_protocol::InvoiceStatus;
use meshpay_testnet::expect_response;

use super::*;

const PAYER: NodeIndex = 0;
const RELAY: NodeIndex = 1;
const HUB: NodeIndex = 2;
const VENDOR: NodeIndex = 3;
const OTHER_VENDOR: NodeIndex = 4;

/// Starts a market in which the payer has all its 40.00 at the hub, which is its neighbor.
fn start_market() -> TestNetwork {
    let channels = [
        ([PAYER, RELAY], 4002),
        ([RELAY, HUB], 20_000),
        ([HUB, VENDOR], 20_000),
        ([HUB, OTHER_VENDOR], 20_000),
    ];
    let mut setup = create_setup(&channels, &[RELAY, HUB]);
    setup.links.push([PAYER, HUB]);
    let mut network = setup.start();
    network.open_hub_channel(PAYER, HUB, 4000);
    network.pay_invoice(PAYER, VENDOR, 100);
    network.advance_time(2 * SECOND);
    network
}

#[test]
#[should_panic(expected = "the failed payment has frozen the hub channel")]
fn rebooted_hub_releases_a_first_lock_toward_an_absent_payee() {
    let [control, actual] = [false, true].map(|has_rebooted| {
        let mut network = start_market();
        let address = network.get_address(OTHER_VENDOR);
        network.stop_node(OTHER_VENDOR);
        if has_rebooted {
            network.restart_node(HUB, DiskState::Intact);
        }
        network.advance_time(20 * SECOND);
        let request = network.build_pay_request(&address, Some(3000));
        let status = network.send_payment(PAYER, request).status;
        assert!(matches!(status, PaymentStatus::Failed(..)), "{status:?}");
        network.advance_time(HOUR);
        try_payment(&mut network, [PAYER, VENDOR], 1500)
    });
    assert!(control);
    assert!(actual, "the failed payment has frozen the hub channel");
}

/// `journal/bugs/released-commit-closes-a-hub-reservation.md`
#[test]
#[should_panic(expected = "the cancelled sale has closed the hub reservation")]
fn hub_reservation_pays_after_a_vendor_has_cancelled_a_committed_sale() {
    let mut network = start_market();
    network.stop_node(RELAY);
    network.advance_time(10 * SECOND);
    network.pay_invoice(PAYER, VENDOR, 100);
    let (id, invoice) = network.create_invoice(VENDOR, 100);
    let request = PayRequest { wait: Wait::Decided, ..network.build_pay_request(&invoice, None) };
    let status = network.send_payment(PAYER, request).status;
    assert!(matches!(status, PaymentStatus::Committed { .. }), "{status:?}");
    network.start_request(VENDOR, Request::CancelInvoice { id });
    network.advance_time(MINUTE);
    assert_eq!(network.get_invoice_status(VENDOR, id), InvoiceStatus::Cancelled);
    let is_saved = try_payment(&mut network, [PAYER, OTHER_VENDOR], 100);
    assert!(is_saved, "the cancelled sale has closed the hub reservation");
}

/// `journal/bugs/closed-hub-channel-is-never-resumed.md`
#[test]
#[should_panic(expected = "the history waits for the relay")]
fn history_of_a_rebooted_funder_is_complete_although_its_hub_channel_is_closing() {
    let [absent_relay, hub, vendor] = [2, 4, 5];
    let [control, actual] = [false, true].map(|is_closed| {
        let mut setup = Setup::create_line(6);
        setup.links.push([PAYER, hub]);
        let mut network = setup.start();
        let id = network.open_hub_channel(PAYER, hub, 2000);
        network.stop_node(absent_relay);
        network.advance_time(10 * SECOND);
        network.pay_invoice(PAYER, vendor, 100);
        if is_closed {
            network.send_request(PAYER, Request::CloseReservation { id }).unwrap();
        }
        network.advance_time(10 * SECOND);
        network.restart_node(PAYER, DiskState::Intact);
        network.set_ledger_reachable(PAYER, true);
        network.send_request(PAYER, Request::SyncLedger).unwrap();
        let request = Request::GetSentHistory { payee: network.get_info(RELAY).key };
        network.send_request(PAYER, request.clone()).unwrap();
        network.advance_time(10 * MINUTE);
        expect_response!(network, PAYER, request, Response::HistoryState)
    });
    assert_eq!(control, HistoryState::Complete);
    assert_eq!(actual, HistoryState::Complete, "the history waits for the relay");
}

/// `journal/bugs/funder-files-its-close-one-sync-late.md`
#[test]
#[should_panic(expected = "the reservation is open on day 39 after its expiry")]
fn hub_reservation_ends_by_day_38_if_its_funder_syncs_every_29_days() {
    let [control, actual] = [2, 1].map(|sync_count| {
        let mut network = start_market();
        [RELAY, HUB].into_iter().for_each(|node| network.disconnect_nodes([PAYER, node]));
        [RELAY, HUB].into_iter().for_each(|node| network.set_ledger_reachable(node, true));
        // The reservation expires 14 days after its opening, so these end on its days -1, 28 and 39.
        for (day_count, funder_sync_count) in [(13, sync_count), (29, sync_count), (11, 0)] {
            // The payer stays on, since a boot would make it sync.
            (RELAY..=OTHER_VENDOR).for_each(|node| network.stop_node(node));
            network.advance_time(day_count * DAY);
            network.set_ledger_reachable(PAYER, funder_sync_count > 0);
            for _ in 0..funder_sync_count {
                network.send_request(PAYER, Request::SyncLedger).unwrap();
            }
            network.advance_time(3 * SECOND);
            network.set_ledger_reachable(PAYER, false);
            [RELAY, HUB].into_iter().for_each(|node| network.restart_node(node, DiskState::Intact));
            network.advance_time(10 * MINUTE);
        }
        get_channel(&mut network, [HUB, RELAY]).funding.lock_count
    });
    assert_eq!(control, 0);
    assert_eq!(actual, 0, "the reservation is open on day 39 after its expiry");
}
