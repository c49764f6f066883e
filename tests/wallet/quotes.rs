//! Quotes and dry runs give the verdicts that only the payee or a relay knows.

use crate::network::{Node, get_text};
use crate::outcomes::wipe_store;
use crate::process::wait_until;
use crate::reservations::start_town_of;

/// Expects the quote and the payment of `invoice` to fail with the same cause.
#[track_caller]
fn expect_refusal(payer: &Node, invoice: &str, expected_reason: &str) {
    let [quote, payment] = ["--quote", "--timeout=8"].map(|option| {
        let answer = payer.run(&["pay", invoice, "--json", option]).expect_code(3).parse_json();
        ["reason", "remedy"].map(|field| get_text(&answer["failure"][field]))
    });
    assert_eq!(quote, payment);
    assert_eq!(quote[0], expected_reason);
}

fn wait_until_resumed(node: &Node) {
    wait_until("the channel has resumed", || {
        node.run_json(&["channel", "list"])[0]["phase"] == "open"
    });
}

fn check_invoice_verdicts(has_reservation: bool) {
    let mut network = start_town_of(3);
    let [payer, kiosk, vendor] = &network.nodes[..] else { unreachable!() };
    payer.run_json(&["reservation", "automatic", "off"]);
    if has_reservation {
        payer.run_json(&["reservation", "open", "Water", "15.00"]);
    }
    let [cancelled, paid, interrupted, replaced] = [(); 4].map(|()| {
        let (id, text) = vendor.create_invoice("1.00", "");
        payer.run_json(&["pay", &text, "--quote"]);
        (id, text)
    });
    vendor.run(&["cancel", &cancelled.0]);
    expect_refusal(payer, &cancelled.1, "invalid_invoice");
    kiosk.run_json(&["pay", &paid.1]);
    expect_refusal(payer, &paid.1, "invoice_taken");

    network.nodes[2].kill();
    network.nodes[2].start();
    wait_until_resumed(&network.nodes[2]);
    let (payer, vendor) = (&network.nodes[0], &network.nodes[2]);
    let replacement = vendor.run_json(&["invoice", "1.00", "--replaces", &replaced.0]);
    vendor.run(&["status", &interrupted.0, "--wait"]).expect_code(3);
    expect_refusal(payer, &interrupted.1, "invalid_invoice");
    expect_refusal(payer, &replaced.1, "invalid_invoice");
    for option in ["--quote", "--timeout=30"] {
        payer.run_json(&["pay", &get_text(&replacement["text"]), option]);
    }

    let lost = vendor.create_invoice("2.00", "").1;
    wipe_store(&mut network.nodes[2]);
    wait_until_resumed(&network.nodes[2]);
    expect_refusal(&network.nodes[0], &lost, "invalid_invoice");
}

#[test]
fn quote_of_a_route_has_the_verdict_of_the_payee() {
    check_invoice_verdicts(false);
}

#[test]
fn quote_of_a_voucher_has_the_verdict_of_the_payee() {
    check_invoice_verdicts(true);
}

#[test]
fn quote_refuses_an_invoice_that_is_checking() {
    let mut network = start_town_of(3);
    network.nodes[0].run_json(&["reservation", "open", "Water", "15.00"]);
    let (id, invoice) = network.nodes[2].create_invoice("1.00", "");
    // The absent funder may have paid the invoice.
    network.nodes[0].kill();
    network.nodes[2].kill();
    network.nodes[2].start();
    wait_until_resumed(&network.nodes[2]);
    assert_eq!(network.nodes[2].run(&["status", &id, "--json"]).parse_json()["status"], "checking");
    expect_refusal(&network.nodes[1], &invoice, "invalid_invoice");
}
