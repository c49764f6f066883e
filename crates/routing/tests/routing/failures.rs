//! Fees, and the cause that a failed search reports.

use std::time::Duration;

use meshpay_protocol::{Amount, FailureReason, FeePolicy, Party, ReleaseCause};
use meshpay_routing::RouterOptions;

use crate::network::{MAX_FEE_CENTS, Network, get_address};
use crate::towns::{BALANCE_CENTS, create_detour, create_network};

/// Phones 1 and 2 have a channel with kiosk 0. `fees` holds the base fee of some nodes.
fn create_star(fees: &[(usize, u64)]) -> Network {
    let mut network = create_network(1, &[[0, 1], [0, 2]], RouterOptions::default());
    for &(node, base_cents) in fees {
        network.fees.insert(node, FeePolicy { base_cents, rate_ppm: 0 });
        network.reboot_node(node);
    }
    network.run_before_storm();
    network
}

#[test]
fn payer_offers_the_advertised_fee_of_the_relay_and_not_its_own() {
    for relay_cents in [0, 3, 20] {
        let payment = create_star(&[(0, relay_cents), (1, 10)]).pay_invoice(1, 2, 100);
        assert_eq!(payment.result, Some(Ok(vec![0, 2])));
        assert_eq!((payment.fee_cents, payment.attempt_count), (relay_cents, 1));
    }
}

#[test]
fn raised_fee_costs_one_retry_and_a_lowered_one_is_followed() {
    let mut network = create_star(&[(0, 3)]);
    network.fees.insert(0, FeePolicy { base_cents: 7, rate_ppm: 0 });
    for expected_attempt_count in [2, 1] {
        let payment = network.pay_invoice(1, 2, 100);
        assert_eq!((payment.fee_cents, payment.attempt_count), (7, expected_attempt_count));
    }
    network.fees.insert(0, FeePolicy { base_cents: 1, rate_ppm: 0 });
    network.reboot_node(0);
    network.run_for(Duration::from_secs(15));
    assert_eq!(network.pay_invoice(1, 2, 100).fee_cents, 1);
}

#[test]
fn fee_above_the_maximum_is_named_with_any_timeout() {
    let expected = FailureReason::FeeAboveLimit { fee: Amount(60), max_fee: Amount(MAX_FEE_CENTS) };
    for timeout_s in [1, 30, 3600] {
        let payment = create_star(&[(0, 60)]).pay_address(1, 2, timeout_s);
        assert_eq!((payment.result, payment.attempt_count), (Some(Err(expected)), 0));
        assert!(payment.duration <= Duration::from_secs(2));
    }
}

#[test]
fn relay_with_an_excessive_fee_is_avoided() {
    let mut network = create_detour(RouterOptions::default());
    network.fees.insert(1, FeePolicy { base_cents: 60, rate_ppm: 0 });
    assert_eq!(network.pay_invoice(3, 4, 100).result, Some(Ok(vec![0, 2, 5, 4])));
}

#[test]
fn amount_above_the_balance_fails_at_once_and_the_whole_balance_names_the_fee() {
    let balance = Amount(BALANCE_CENTS);
    for (amount_cents, fee_cents, limit_s) in [(BALANCE_CENTS + 1, 0, 0), (BALANCE_CENTS, 2, 2)] {
        let payment = create_star(&[(0, 2)]).pay_invoice(1, 2, amount_cents);
        let fee = Amount(fee_cents);
        let expected = FailureReason::InsufficientFunds { fee, balance, channel_balance: balance };
        assert_eq!((payment.result, payment.attempt_count), (Some(Err(expected)), 0));
        assert!(payment.duration <= Duration::from_secs(limit_s));
    }
}

#[test]
fn depleted_channel_is_named() {
    let [kiosk, relay] = [0, 1].map(|node| Party::Relay(get_address(node)));
    for (depleted, sender, receiver) in [([0, 1], kiosk, relay), ([1, 3], relay, Party::Payee)] {
        let mut network = create_network(2, &[[2, 0], [0, 1], [1, 3]], RouterOptions::default());
        network.run_before_storm();
        network.set_channel(depleted, [0, 2 * BALANCE_CENTS]);
        let payment = network.pay_invoice(2, 3, 100);
        let cause = ReleaseCause::NoLiquidity;
        assert_eq!(payment.result, Some(Err(FailureReason::HopFailed { sender, receiver, cause })));
        assert!(payment.duration < Duration::from_secs(15));
    }
}

#[test]
fn payer_without_a_channel_or_a_link_is_told_so() {
    let mut network = create_star(&[]);
    network.mesh.flat_nodes.insert(0);
    assert_eq!(network.pay_invoice(1, 2, 100).result, Some(Err(FailureReason::NoLink)));
    network.close_channel([0, 1]);
    let payment = network.pay_invoice(1, 2, 100);
    assert_eq!(payment.result, Some(Err(FailureReason::NoChannel)));
    assert_eq!(payment.duration, Duration::ZERO);
}

#[test]
fn lowered_fee_of_a_distant_relay_is_followed_at_once() {
    let mut network =
        create_network(3, &[[3, 0], [0, 1], [1, 2], [2, 4]], RouterOptions::default());
    let set_fee = |network: &mut Network, base_cents| {
        network.fees.insert(1, FeePolicy { base_cents, rate_ppm: 0 });
        network.reboot_node(1);
    };
    set_fee(&mut network, 20);
    network.run_before_storm();
    let old_cents = network.pay_invoice(3, 4, 100).fee_cents;
    set_fee(&mut network, 5);
    network.run_for(Duration::from_secs(15));
    let payment = network.pay_invoice(3, 4, 100);
    assert_eq!(payment.result, Some(Ok(vec![0, 1, 2, 4])));
    assert_eq!(payment.fee_cents, old_cents - 15, "the old fee was paid");
}

#[test]
fn carried_split_does_not_call_a_channel_full_that_may_have_room() {
    // The table rounds the 10,000 cents of the last hop down to 8,192.
    for (last_hop_cents, expected_cause) in
        [(10_000, ReleaseCause::Unreachable), (2_000, ReleaseCause::NoLiquidity)]
    {
        let channels = [
            ([0, 1], [6_000, 0]),
            ([0, 2], [6_000, 0]),
            ([1, 3], [50_000, 0]),
            ([2, 3], [50_000, 0]),
            ([3, 4], [last_hop_cents, 0]),
        ];
        let kinds = vec![meshpay_base::NodeKind::Kiosk; 5];
        let mut network = Network::new(kinds, &channels, RouterOptions::default());
        network.run_before_storm();
        network.fragment_mesh(Duration::from_secs(60));
        let result = network.pay_invoice(0, 4, 9_000).result;
        assert!(
            matches!(result, Some(Err(FailureReason::HopFailed { cause, .. })) if cause == expected_cause),
            "expected {expected_cause:?}, got {result:?}"
        );
    }
}
