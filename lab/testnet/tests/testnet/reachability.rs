//! Payments, quotes and the balance share what the node knows of its peers.

use std::time::Duration;

use meshpay_node::api::{Rejection, Request, Response};
use meshpay_protocol::Amount;
use meshpay_testnet::{DEPOSIT_CENTS, DiskState, Setup, TestNetwork, expect_response};

const PAYER: usize = 0;
const KIOSK: usize = 1;
const VENDOR: usize = 2;

/// The vendor has missed the echo requests of one balance, and is back. Returns an amount that
/// the payer can pay only with the money that it has prepared there.
fn start_with_unanswered_echo() -> (TestNetwork, u64) {
    let mut network = Setup::create_line(3).start();
    let reserved_cents = network.prepare_reservation(PAYER, VENDOR);
    network.stop_node(VENDOR);
    network.probe_funds(PAYER);
    network.advance_time(Duration::from_secs(12));
    assert_eq!(network.get_info(PAYER).funds.releasable, Amount::ZERO);
    network.restart_node(VENDOR, DiskState::Intact);
    (network, DEPOSIT_CENTS - reserved_cents / 2)
}

#[test]
fn live_message_overrides_an_unanswered_echo() {
    let (mut network, cents) = start_with_unanswered_echo();
    network.pay_invoice(PAYER, VENDOR, 100);
    let funds = network.get_info(PAYER).funds;
    assert!(funds.peers.iter().all(|peer| peer.is_in_reach), "{funds:?}");
    assert!(funds.max_payable >= Amount(cents), "{funds:?}");
    network.pay_invoice(PAYER, VENDOR, cents);
}

#[test]
fn quote_and_payment_test_a_path_again_that_has_not_answered() {
    let (mut network, cents) = start_with_unanswered_echo();
    network.advance_time(Duration::from_secs(3));
    let (_, invoice) = network.create_invoice(KIOSK, cents);
    assert!(network.request_quote(PAYER, &invoice, None, None).is_ok());

    // A payment needs no quote for that. Only the path is silent here, since the vendor is overloaded.
    let mut network = Setup::create_line(3).start();
    network.prepare_reservation(PAYER, VENDOR);
    network.set_overloaded(VENDOR, true);
    network.probe_funds(PAYER);
    network.advance_time(Duration::from_secs(5));
    assert_eq!(network.get_info(PAYER).funds.releasable, Amount::ZERO);
    network.set_overloaded(VENDOR, false);
    network.pay_invoice(PAYER, KIOSK, cents);
}

#[test]
fn paid_id_query_is_repeated_until_its_payee_returns_or_its_timeout() {
    let mut network = Setup::create_line(3).start();
    let (payee, address) = (network.get_info(VENDOR).key, network.get_address(VENDOR));
    let request = network.build_pay_request(&address, Some(100));
    let payment_id = network.send_payment(PAYER, request).order.id;
    network.set_overloaded(VENDOR, true);
    let create_query = |timeout_s| Request::QueryPaidIds {
        payee,
        before: None,
        timeout: Duration::from_secs(timeout_s),
    };
    assert_eq!(expect_response!(network, PAYER, create_query(3), Response::PaidIds), None);

    let id = network.start_request(PAYER, create_query(25));
    network.advance_time(Duration::from_secs(10));
    network.set_overloaded(VENDOR, false);
    let reply = network.wait_for_reply(id);
    assert!(
        matches!(&reply, Ok(Response::PaidIds(Some(page))) if page.payments.iter().map(|it| it.id).eq([payment_id])),
        "{reply:?}"
    );
}

#[test]
fn echo_requests_beyond_the_rate_of_one_sender_are_counted_with_their_reason() {
    let mut network = Setup::create_line(2).start();
    let (_, target) = network.create_invoice(KIOSK, 100);
    let request =
        Request::Quote { target, amount: None, max_fee: None, batch_id: None, timeout: None };
    let ids = Vec::from_iter((0..130).map(|_| network.start_request(PAYER, request.clone())));
    for id in ids {
        assert!(matches!(network.wait_for_reply(id), Ok(Response::Quote(Ok(_)))));
    }
    let statistics = network.get_info(KIOSK).statistics;
    let limited_count = statistics.rejection_counts.get_count(Rejection::RequestRateLimit);
    assert!(limited_count >= 20, "limited_count is {limited_count}");
    assert_eq!(statistics.rejected_message_count, limited_count);
}
