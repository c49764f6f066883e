//! A quote limits the fee of its payment.

use crate::support::network::{FEE_CENTS, Network, Node, PAYMENT_ID, get_text};
use crate::support::process::wait_until;

pub fn set_relay_fee(network: &mut Network, base_cents: u64) {
    network.nodes[1].kill();
    network.nodes[1].edit_config(|config| config.fees.base_cents = base_cents);
    network.nodes[1].start();
    network.wait_until_idle();
}

pub fn wait_for_quote(payer: &Node, target: &str, amount: &str, expected_fee_cents: i64) {
    wait_until(&format!("the quoted fee is {expected_fee_cents} cents"), || {
        let quote = payer.run(&["pay", target, amount, "--quote", "--json"]).parse_json();
        quote["fee_cents"] == expected_fee_cents
    });
}

fn expect_failure(payer: &Node, target: &str) {
    payer.run(&["pay", target, "1.00", "--timeout=5"]).expect_code(3);
}

#[test]
fn quote_of_a_voucher_limits_a_routed_payment() {
    let mut network = Network::start_line(3);
    set_relay_fee(&mut network, 40);
    let (payer, address) = (&network.nodes[0], network.nodes[2].get_address());
    wait_for_quote(payer, &address, "10.00", 40);
    let id = get_text(&payer.run_json(&["reservation", "open", &address, "10.00"])["id"]);
    wait_for_quote(payer, &address, "1.00", 4);
    payer.run_json(&["reservation", "close", &id]);
    expect_failure(payer, &address);
    assert_eq!(payer.run_json(&["pay", &address, "1.00", "--max-fee=0.40"])["fee_cents"], 40);
}

#[test]
fn quote_outlasts_other_quotes_and_failures_but_not_its_saved_payment() {
    let mut network = Network::start_line(3);
    let address = network.nodes[2].get_address();
    for amount in ["1.00", "2.00"] {
        wait_for_quote(&network.nodes[0], &address, amount, FEE_CENTS);
    }
    network.nodes[0].run_json(&["pay", &address, "2.00"]);
    set_relay_fee(&mut network, 40);
    let payer = &network.nodes[0];
    wait_for_quote(payer, &address, "3.00", 40);
    for _ in 0..2 {
        expect_failure(payer, &address);
    }
    assert_eq!(payer.run_json(&["pay", &address, "2.00"])["fee_cents"], 40);
}

#[test]
fn repeat_of_a_saved_payment_does_not_use_up_a_later_quote() {
    let mut network = Network::start_line(3);
    let address = network.nodes[2].get_address();
    let arguments = ["pay", &address, "1.00", "--id", PAYMENT_ID];
    network.nodes[0].run_json(&arguments);
    wait_for_quote(&network.nodes[0], &address, "1.00", FEE_CENTS);
    network.nodes[0].run_json(&arguments);
    set_relay_fee(&mut network, 40);
    wait_for_quote(&network.nodes[0], &address, "3.00", 40);
    expect_failure(&network.nodes[0], &address);
}

#[test]
fn repeated_quote_of_an_invoice_does_not_limit_another_invoice() {
    let mut network = Network::start_line(3);
    let [paid, limited, unquoted] = [(); 3].map(|()| network.nodes[2].create_invoice("1.00", "").1);
    for invoice in [&paid, &paid, &limited] {
        network.nodes[0].run_json(&["pay", invoice, "--quote"]);
    }
    network.nodes[0].run_json(&["pay", &paid]);
    set_relay_fee(&mut network, 40);
    let payer = &network.nodes[0];
    wait_for_quote(payer, &network.nodes[2].get_address(), "3.00", 40);
    assert_eq!(payer.run_json(&["pay", &unquoted])["fee_cents"], 40);
    payer.run(&["pay", &limited, "--timeout=5"]).expect_code(3);
}
