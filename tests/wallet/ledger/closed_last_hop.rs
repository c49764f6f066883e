//! A reservation whose last hop has closed ends although only the vendor's peer reaches the ledger.

use std::time::Duration;

use serde_json::json;

use crate::api::http::send_request;
use crate::cli::funds::get_figures;
use crate::cli::owned::{assert_only_channel_funds, get_owned_cents};
use crate::ledger::closes::{close_channel, find_channel, restore_from_phrase};
use crate::support::committed_payment::{
    MAX_SETUP_COUNT, PAYEE, PAYER, RELAY, commit_payment, get_payment_status,
};
use crate::support::link::Link;
use crate::support::network::{
    DEPOSIT_CENTS, Network, Node, PAYMENT_ID, draw_loopback_address, get_text,
};
use crate::support::process::wait_until;

/// Makes every ledger sync of `node` fail from its next start on.
pub fn cut_off_from_ledger(node: &Node) {
    let address = format!("{}:7400", draw_loopback_address());
    node.edit_config(|config| config.ledger = Some(address.parse().unwrap()));
}

fn attempt_syncs(nodes: &[Node]) {
    nodes.iter().for_each(|node| _ = node.run(&["channel", "sync"]));
}

/// Returns a line of three, its payer's link, and the id of a reservation of 10.00 at its payee.
pub fn start_reserved_line() -> (Network, Link, String) {
    let mut network = Network::start_line(3);
    let link = Link::insert(&mut network, [PAYER, RELAY]);
    let (payer, address) = (&network.nodes[PAYER], network.nodes[PAYEE].get_address());
    payer.run_json(&["reservation", "automatic", "off"]);
    wait_until("a route exists", || {
        payer.run(&["pay", &address, "1.00", "--quote"]).code == Some(0)
    });
    let id = get_text(&payer.run_json(&["reservation", "open", &address, "10.00"])["id"]);
    (network, link, id)
}

pub fn close_last_hop(network: &mut Network) {
    network.start_ledger();
    close_channel(network, [PAYEE, RELAY], &[]);
    wait_until("both ends have the outcome", || {
        attempt_syncs(&network.nodes[RELAY..]);
        find_channel(network, PAYEE, RELAY)["phase"] == "closed"
            && find_channel(network, RELAY, PAYEE)["phase"] == "closed"
    });
}

fn wait_for_release(network: &Network) {
    wait_until("the payer has nothing reserved", || {
        attempt_syncs(&network.nodes);
        get_figures(&network.nodes[PAYER], ["reserved_cents"]) == [0]
    });
}

/// Returns false if the set-up failed, because the commit arrived before the link was cut.
fn check_commit_after_reopening() -> bool {
    let (mut network, link, _) = start_reserved_line();
    let invoice = network.nodes[PAYEE].create_invoice("3.00", "").1;
    link.set_delay(Duration::from_millis(700));
    let request = json!({ "id": PAYMENT_ID, "target": invoice, "is_first": true, "wait": "none" });
    send_request(&network.nodes[PAYER], "POST", "/v1/payments", &request.to_string());
    wait_until("the payer has decided", || get_payment_status(&network) != "pending");
    link.cut();
    close_last_hop(&mut network);
    if get_payment_status(&network) != "committed"
        || get_owned_cents(&network.nodes[PAYEE]) != DEPOSIT_CENTS
    {
        return false;
    }
    network.open_channel([RELAY, PAYEE]);
    network.nodes[PAYEE].kill();
    cut_off_from_ledger(&network.nodes[PAYEE]);
    network.nodes[PAYEE].start();
    link.set_delay(Duration::ZERO);
    wait_for_release(&network);
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "saved");
    wait_until("the ledger has paid the voucher", || {
        attempt_syncs(&network.nodes);
        get_figures(&network.nodes[PAYEE], ["account_cents", "later_payout_cents"])
            == [DEPOSIT_CENTS + 300, 0]
    });
    true
}

#[test]
fn restarted_vendor_decides_a_commit_with_its_peer_as_the_gateway() {
    let is_checked = (0..MAX_SETUP_COUNT).any(|_| check_commit_after_reopening());
    assert!(is_checked, "the cut came too late in each of {MAX_SETUP_COUNT} set-ups");
}

#[test]
fn restored_vendor_learns_a_closed_channel_from_its_peer() {
    let (mut network, link, id) = start_reserved_line();
    link.cut();
    close_last_hop(&mut network);
    let ledger = network.nodes[RELAY].home.read_config().unwrap().ledger;
    network.nodes[RELAY..].iter().for_each(cut_off_from_ledger);
    network.nodes[RELAY].restart_with(|_| {});
    restore_from_phrase(&mut network, PAYEE);
    wait_until("the peer has passed the outcome on", || {
        get_figures(&network.nodes[PAYEE], ["later_payout_cents"]) == [DEPOSIT_CENTS]
    });
    assert_only_channel_funds(&network.nodes[PAYEE], 0);
    network.nodes[PAYEE].restart_with(|_| {});
    let [balance, status] =
        ["balance", "status"].map(|command| network.nodes[PAYEE].run(&[command]));
    assert!(balance.stdout.contains("have paid 100.00 into your account"), "{}", balance.stdout);
    assert!(status.stdout.contains("Set `ledger_key`"), "{}", status.stdout);
    network.nodes[RELAY].restart_with(|config| config.ledger = ledger);
    link.set_delay(Duration::ZERO);
    send_request(&network.nodes[PAYER], "POST", &format!("/v1/reservations/{id}/close"), "{}");
    wait_for_release(&network);
    // No gateway's answer pins a ledger or sets the account.
    let figures = get_figures(&network.nodes[PAYEE], ["account_cents", "later_payout_cents"]);
    assert_eq!(figures, [0, DEPOSIT_CENTS]);
}

#[test]
fn restored_vendor_refuses_a_commit_that_it_released_on_a_closed_channel() {
    let (mut network, link, invoice) = commit_payment(300);
    network.nodes[PAYER].kill();
    send_request(&network.nodes[PAYEE], "POST", &format!("/v1/invoices/{invoice}/cancel"), "{}");
    // The restart drops the secret that the relay carries.
    network.nodes[RELAY].kill();
    link.set_delay(Duration::ZERO);
    network.nodes[RELAY].start();
    wait_until("the relay has countersigned the release", || network.nodes[PAYEE].is_idle());
    close_last_hop(&mut network);
    cut_off_from_ledger(&network.nodes[PAYEE]);
    restore_from_phrase(&mut network, PAYEE);
    network.nodes[PAYER].start();
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "failed");
}
