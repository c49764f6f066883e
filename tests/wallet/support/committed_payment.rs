//! A network with a committed payment whose secret has not reached the payee.

use std::time::Duration;

use serde_json::Value;

use crate::api::http::send_request;
use crate::ledger::closes::find_channel;
use crate::support::link::Link;
use crate::support::network::{DEPOSIT_CENTS, Network, Node, PAYMENT_ID};
use crate::support::process::{Process, wait_until};

pub const PAYER: usize = 0;
pub const RELAY: usize = 1;
pub const PAYEE: usize = 2;
/// An amount that goes through the relay.
pub const WHOLE_CENTS: i64 = DEPOSIT_CENTS / 5;
/// An amount that needs a second part, on a channel between payer and payee.
pub const SPLIT_CENTS: i64 = DEPOSIT_CENTS * 3 / 2;
pub const PAYMENT_TIMEOUT: Duration = Duration::from_secs(20);
pub const MAX_SETUP_COUNT: usize = 5;

fn list_payee_peers(amount_cents: i64) -> &'static [usize] {
    if amount_cents > DEPOSIT_CENTS { &[RELAY, PAYER] } else { &[RELAY] }
}

/// Commits a payment of `amount_cents`, and cuts the payee's only link before the secret arrives. Returns
/// that link and the invoice's id. A set-up in which the cut comes too late is repeated.
pub fn commit_payment(amount_cents: i64) -> (Network, Link, String) {
    let peers = list_payee_peers(amount_cents);
    let channels = Vec::from_iter(peers.iter().map(|peer| [*peer, PAYEE]).chain([[PAYER, RELAY]]));
    for _ in 0..MAX_SETUP_COUNT {
        let mut network = Network::start(3, &channels);
        let link = Link::insert(&mut network, [RELAY, PAYEE]);
        let (id, invoice) = network.nodes[PAYEE].create_invoice(&format!("{amount_cents}c"), "");
        let payer = &network.nodes[PAYER];
        wait_until("a route exists", || payer.run(&["pay", &invoice, "--quote"]).code == Some(0));
        link.set_delay(Duration::from_millis(700));
        let timeout = format!("--timeout={}", PAYMENT_TIMEOUT.as_secs());
        let _payment =
            Process::spawn(payer.create_command(&["pay", &invoice, "--id", PAYMENT_ID, &timeout]));
        wait_until("the payer has decided", || {
            get_payment_status(&network).as_str().is_some_and(|status| status != "pending")
        });
        link.cut();
        if get_payment_status(&network) == "committed"
            && peers.iter().all(|peer| find_payee_lock(&network, *peer)["waits_for"] == "payer")
        {
            return (network, link, id);
        }
    }
    panic!("the secret arrived before the cut in each of {MAX_SETUP_COUNT} set-ups");
}

pub fn get_payment_status(network: &Network) -> Value {
    let path = format!("/v1/payments/{PAYMENT_ID}");
    send_request(&network.nodes[PAYER], "GET", &path, "").parse_json()["status"].take()
}

/// The first lock that the payee lists on its channel with `peer`, or null.
pub fn find_payee_lock(network: &Network, peer: usize) -> Value {
    find_channel(network, PAYEE, peer)["locks"][0].clone()
}

pub fn visit_ledger(node: &Node) {
    node.run_json(&["channel", "sync"]);
}

/// Restarts the payer with the payee as its only neighbor, at an address that the relay does not know.
pub fn link_payer_to_payee(network: &mut Network) {
    let address = network.nodes[PAYEE].home.read_config().unwrap().udp_listen.unwrap();
    let payer = &mut network.nodes[PAYER];
    payer.kill();
    payer.edit_config(|config| {
        (config.neighbors, config.udp_listen) =
            (vec![address.into()], Some((address.ip(), 0).into()));
    });
    payer.start();
    wait_until("the payer has a link", || {
        payer.run(&["status", "--json"]).parse_json()["node"]["statistics"]["link_count"] == 1
    });
}

/// Lets every node sync with the ledger until the payee's channel with `peer` is closed.
pub fn wait_for_close(network: &Network, peer: usize) {
    wait_until("the payee's channel is closed", || {
        network.nodes.iter().for_each(visit_ledger);
        find_channel(network, PAYEE, peer)["phase"] == "closed"
    });
}

/// Waits until the payment is saved and the payee has no lock, and checks that it has gained `amount_cents`.
#[track_caller]
pub fn assert_paid_in_full(network: &Network, amount_cents: i64) {
    let peers = list_payee_peers(amount_cents);
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "saved");
    wait_until("the payee has no lock", || {
        network.nodes.iter().for_each(visit_ledger);
        peers.iter().all(|peer| {
            let channel = find_channel(network, PAYEE, *peer);
            channel["phase"] != "resuming" && channel["locks"][0].is_null()
        })
    });
    let gain_cents = get_payee_gain(network, amount_cents);
    assert_eq!(gain_cents, amount_cents, "the payee's gain from a saved payment");
}

/// The cents that the payee has gained since the [`commit_payment`] of `amount_cents`.
pub fn get_payee_gain(network: &Network, amount_cents: i64) -> i64 {
    let balance = network.nodes[PAYEE].run_json(&["balance"]);
    let total_cents: i64 =
        ["balance_cents", "account_cents"].iter().filter_map(|it| balance[it].as_i64()).sum();
    total_cents - list_payee_peers(amount_cents).len() as i64 * DEPOSIT_CENTS
}
