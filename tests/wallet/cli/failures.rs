//! Fees, and the causes of failed payments.

use meshpay_protocol::FeePolicy;
use rustix::process::Signal;
use serde_json::Value;

use crate::support::network::{
    DEPOSIT_CENTS, FEE_CENTS, Network, Node, get_text, start_single_node,
};
use crate::support::process::assert_contains;

fn restart_with_fees(node: &mut Node, base_cents: u64, rate_ppm: u64) {
    node.kill();
    node.edit_config(|config| config.fees = FeePolicy { base_cents, rate_ppm });
    node.start();
}

/// Expects `pay` to fail with `expected`: the reason, the party and a part of the message.
#[track_caller]
fn expect_failure(payer: &Node, arguments: &[&str], expected: [&str; 3]) -> Value {
    let payment = payer.run(&[&["pay", "--json"], arguments].concat()).expect_code(3).parse_json();
    let failure = &payment["failure"];
    assert_eq!([&failure["reason"], &failure["party"]], [expected[0], expected[1]], "{failure}");
    assert_contains(&get_text(&failure["message"]), expected[2]);
    payment
}

#[test]
fn concurrent_payments_after_a_start_all_learn_the_fee() {
    let mut network = Network::start_line(3);
    let address = network.nodes[2].get_address();
    restart_with_fees(&mut network.nodes[1], 2, 10_000);
    network.wait_until_idle();
    restart_with_fees(&mut network.nodes[0], 0, 0);
    std::thread::scope(|scope| {
        for _ in 0..40 {
            scope.spawn(|| {
                assert_eq!(network.nodes[0].run_json(&["pay", &address, "2.00"])["fee_cents"], 4);
            });
        }
    });
    assert_eq!(network.get_idle_balances()[0], DEPOSIT_CENTS - 40 * 204);
}

#[test]
fn payer_does_not_offer_its_own_fees() {
    let mut network = Network::start_line(3);
    restart_with_fees(&mut network.nodes[0], 30, 10_000);
    assert_eq!(network.pay_invoice(0, 2, "10.00")["fee_cents"], FEE_CENTS);
}

#[test]
fn failure_for_lack_of_funds_names_the_amounts() {
    let network = Network::start_line(3);
    let (payer, address) = (&network.nodes[0], network.nodes[2].get_address());
    for (arguments, expected_reason, expected_message) in [
        // Only an answer at once comes before the test's own timeout.
        (&["120.00", "--timeout=86400"][..], "no_liquidity", "for 120.00, and you have 100.00"),
        (&["100.00"], "no_liquidity", "needs 100.02 with the relays' fee of 0.02"),
        (
            &["1.00", "--max-fee=1c", "--timeout=1"],
            "fee_too_high",
            "charge 0.02, and your maximum fee is 0.01",
        ),
    ] {
        let arguments = [&[&address[..]], arguments].concat();
        expect_failure(payer, &arguments, [expected_reason, "payer", expected_message]);
    }
    assert_eq!(payer.run_json(&["pay", &address, "99.98"])["fee_cents"], FEE_CENTS);
}

#[test]
fn full_channel_of_the_payee_is_the_payees_failure() {
    let network = Network::start_line(3);
    network.pay_invoice(1, 2, "95.00");
    let (_, invoice) = network.nodes[2].create_invoice("10.00", "");
    let expected = ["no_liquidity", "payee", "The payee cannot receive 10.00"];
    expect_failure(&network.nodes[0], &[&invoice, "--timeout=4"], expected);
}

#[test]
fn payer_without_a_link_or_a_channel_is_told_so() {
    let mut network = Network::start_line(3);
    let (_, invoice) = network.nodes[2].create_invoice("1.00", "");
    network.nodes[1].kill();
    restart_with_fees(&mut network.nodes[0], 0, 0);
    expect_failure(&network.nodes[0], &[&invoice, "--timeout=2"], ["no_route", "payer", "no link"]);
    let (node, _directory) = start_single_node(|_| {});
    expect_failure(&node, &[&invoice], ["no_route", "payer", "no open channel"]);
}

#[test]
fn failure_says_what_is_still_locked() {
    let network = Network::start_line(2);
    let (payer, payee) = (&network.nodes[0], network.nodes[1].get_process());
    let (_, invoice) = network.nodes[1].create_invoice("5.00", "");
    payee.send_signal(Signal::STOP);
    let expected =
        ["timeout", "payee", "stays locked until the devices on the route are in contact"];
    let payment = expect_failure(payer, &[&invoice, "--timeout=1"], expected);
    let locked_cents = payment["failure"]["locked_cents"].as_i64().unwrap();
    assert!(locked_cents >= 500 && payer.get_balance() == DEPOSIT_CENTS - locked_cents);
    payee.send_signal(Signal::CONT);
    assert_eq!(network.get_idle_balances()[0], DEPOSIT_CENTS);
    let payment = payer.run(&["status", &get_text(&payment["id"]), "--json"]).parse_json();
    assert_eq!(payment["failure"]["locked_cents"], 0);
}
