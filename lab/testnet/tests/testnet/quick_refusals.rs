//! A customer soon hears of a payment that is known not to fit.

use std::time::Duration;

use meshpay_node::api::{Request, Wait};
use meshpay_protocol::{FailureReason, Party, PaymentStatus, ReleaseCause};
use meshpay_testnet::{DEPOSIT_CENTS, NodeIndex, Setup, TestNetwork};

const PAYER: NodeIndex = 0;
const KIOSK: NodeIndex = 1;
const VENDOR: NodeIndex = 2;

/// Pays `invoice` with `timeout_s`, and expects a failure within 2 s.
#[track_caller]
fn expect_refusal(network: &mut TestNetwork, invoice: &str, timeout_s: u64) -> FailureReason {
    let mut request = network.build_pay_request(invoice, None);
    request.timeout = Duration::from_secs(timeout_s);
    let start = network.get_now().monotonic;
    let status = network.send_payment(PAYER, request).status;
    let duration = network.get_now().monotonic - start;
    assert!(duration < Duration::from_secs(2), "{status:?} after {duration:?}");
    let PaymentStatus::Failed(reason, _) = status else { panic!("{status:?}") };
    reason
}

/// Starts a line whose vendor can receive 10.00.
fn start_with_full_vendor() -> TestNetwork {
    let mut network = Setup::create_line(3).start();
    network.pay_invoice(KIOSK, VENDOR, DEPOSIT_CENTS - 1000);
    network.get_idle_balances();
    network
}

#[test]
fn payment_to_a_full_vendor_fails_within_two_seconds() {
    for timeout_s in [30, 120] {
        let mut network = start_with_full_vendor();
        let (_, invoice) = network.create_invoice(VENDOR, 2000);
        let reason = expect_refusal(&mut network, &invoice, timeout_s);
        assert!(
            matches!(
                reason,
                FailureReason::HopFailed {
                    receiver: Party::Payee,
                    cause: ReleaseCause::NoLiquidity,
                    ..
                }
            ),
            "{reason:?}"
        );
    }
}

#[test]
fn vendor_that_has_gained_room_since_its_invoice_is_paid() {
    let mut network = start_with_full_vendor();
    let (_, invoice) = network.create_invoice(VENDOR, 2000);
    network.pay_invoice(VENDOR, KIOSK, 5000);
    let request = network.build_pay_request(&invoice, None);
    let status = network.send_payment(PAYER, request).status;
    assert!(matches!(status, PaymentStatus::Saved { .. }), "{status:?}");
}

#[test]
fn vendor_whose_room_is_in_the_payers_own_reservation_is_paid() {
    let mut network = Setup::create_line(3).start();
    let reserved_cents = network.prepare_reservation(PAYER, VENDOR);
    network.pay_invoice(KIOSK, VENDOR, DEPOSIT_CENTS - reserved_cents - 500);
    network.pay_invoice(PAYER, VENDOR, reserved_cents + 400);
}

#[test]
fn payment_above_the_balance_fails_within_two_seconds_beside_a_stuck_lock() {
    let mut network = Setup::create(4, &[[PAYER, KIOSK], [KIOSK, VENDOR], [KIOSK, 3]]).start();
    let (_, invoice) = network.create_invoice(3, DEPOSIT_CENTS - 1000);
    network.set_overloaded(3, true);
    let mut request = network.build_pay_request(&invoice, None);
    request.wait = Wait::None;
    network.send_request(PAYER, Request::Pay(request)).unwrap();
    network.advance_time(Duration::from_secs(20));
    assert_eq!(network.list_channels(PAYER)[0].locks.len(), 1);
    let (_, invoice) = network.create_invoice(VENDOR, 2000);
    let reason = expect_refusal(&mut network, &invoice, 30);
    assert!(matches!(reason, FailureReason::InsufficientFunds { .. }), "{reason:?}");
}

#[test]
fn payment_fails_within_two_seconds_if_its_only_relay_lacks_the_money() {
    let mut network = Setup::create_line(4).start();
    network.pay_invoice(KIOSK, 2, DEPOSIT_CENTS - 1000);
    let (_, invoice) = network.create_invoice(3, 2000);
    let reason = expect_refusal(&mut network, &invoice, 30);
    assert!(
        matches!(reason, FailureReason::HopFailed { cause: ReleaseCause::NoLiquidity, .. }),
        "{reason:?}"
    );
}
