//! A payment and its invoice get no final answer while their channel is void.

use std::time::Duration;

use crate::api::http::send_request;
use crate::ledger::closes::find_channel;
use crate::ledger::old_ledger::{
    accept_old_database, provision_channel, restart_nodes, start_pair_with_backup, wait_for_payouts,
};
use crate::support::committed_payment::{MAX_SETUP_COUNT, get_payment_status};
use crate::support::link::Link;
use crate::support::network::{Network, PAYMENT_ID};
use crate::support::process::{Process, wait_until};

/// Cuts the link after the payee has signed its settlement, and restores a ledger that lacks the channel.
/// Also returns the invoice's id, or `None` if the settlement has arrived first.
fn try_voiding_settlement() -> Option<(Network, Link, String)> {
    let (mut network, backup) = start_pair_with_backup(&[]);
    network.nodes[0].run_json(&["reservation", "automatic", "off"]);
    provision_channel(&network, 5000);
    let link = Link::insert(&mut network, [0, 1]);
    let (id, invoice) = network.nodes[1].create_invoice("10.00", "");
    let payer = &network.nodes[0];
    wait_until("a route exists", || payer.run(&["pay", &invoice, "--quote"]).code == Some(0));
    link.set_delay(Duration::from_millis(1000));
    let _payment = Process::spawn(payer.create_command(&["pay", &invoice, "--id", PAYMENT_ID]));
    wait_until("the payer has decided", || {
        get_payment_status(&network).as_str().is_some_and(|status| status != "pending")
    });
    let get_wait = || find_channel(&network, 1, 0)["locks"][0]["waits_for"].take();
    wait_until("the payee has the secret", || get_wait() != "payer");
    link.cut();
    let is_settling = get_wait() == "peer";
    accept_old_database(&mut network, &backup);
    wait_for_payouts(&network, [0, 0]);
    (is_settling && get_payment_status(&network) == "committed").then_some((network, link, id))
}

#[test]
fn settlement_on_a_void_channel_is_undecided_until_the_channel_returns() {
    let (mut network, link, invoice) =
        (0..MAX_SETUP_COUNT).find_map(|_| try_voiding_settlement()).expect("a link is cut in time");
    let get_invoice_status = |network: &Network| {
        let path = format!("/v1/invoices/{invoice}");
        send_request(&network.nodes[1], "GET", &path, "").parse_json()["status"].take()
    };
    assert_eq!(get_invoice_status(&network), "checking");
    link.set_delay(Duration::ZERO);
    // The payer's boot repeats the secret.
    restart_nodes(&mut network);
    wait_for_payouts(&network, [0, 0]);
    let path = format!("/v1/payments/{PAYMENT_ID}?timeout_ms=5000");
    let payment = send_request(&network.nodes[0], "GET", &path, "").parse_json();
    assert_eq!(payment["status"], "committed");
    assert_eq!(get_invoice_status(&network), "checking");

    provision_channel(&network, 5000);
    network.nodes[0].wait_for_payment_status(PAYMENT_ID, "saved");
    wait_until("the invoice is paid", || get_invoice_status(&network) == "paid");
    assert_eq!(network.get_idle_balances(), [4000, 1000]);
}
