//! A voucher that draws on two reservations is paid on both, also after its vendor's disk loss.

use std::time::Duration;

use serde_json::json;

use crate::api::http::send_request;
use crate::cli::outcomes::wipe_store;
use crate::ledger::closes::find_channel;
use crate::support::committed_payment::{MAX_SETUP_COUNT, PAYER, get_payment_status};
use crate::support::link::Link;
use crate::support::network::{DEPOSIT_CENTS, Network, Node, PAYMENT_ID, get_text};
use crate::support::process::wait_until;

const KIOSKS: [usize; 2] = [1, 2];
const VENDOR: usize = 3;
pub const CHANNELS: [[usize; 2]; 4] = [[PAYER, 1], [PAYER, 2], [1, VENDOR], [2, VENDOR]];
/// A relay reserves a quarter of its balance for one peer, so each kiosk takes one such reservation.
/// The first is the larger one, so that the commit takes its path.
const RESERVED_CENTS: [i64; 2] = [2400, 2000];
const AMOUNT_CENTS: i64 = 4000;

/// Restarts `network` with an internet link along each of [`CHANNELS`]. Such links carry no other
/// node's packets, so the messages of each reservation follow its own path.
pub fn insert_internet_links(network: &mut Network) -> [Link; 4] {
    let links = CHANNELS.map(|ends| Link::insert_without_waiting(network, ends));
    network.nodes.iter_mut().for_each(Node::kill);
    for node in &mut network.nodes {
        node.edit_config(|config| {
            config.internet_peers = config.neighbors.drain(..).rev().take(2).collect();
        });
        node.start();
    }
    network.nodes.iter().for_each(wait_for_resumes);
    links
}

fn wait_for_resumes(node: &Node) {
    wait_until("the node's channels have resumed", || {
        let channels = node.run_json(&["channel", "list"]);
        channels.as_array().unwrap().iter().all(|channel| channel["phase"] == "open")
    });
}

pub fn count_unfinished_reservations(node: &Node) -> usize {
    let views = node.run_json(&["reservation", "list"]);
    let phases = views.as_array().unwrap().iter().map(|view| &view["phase"]);
    phases.filter(|&phase| phase != "closed" && phase != "failed").count()
}

/// Returns the reservation's id and the index of its kiosk in [`KIOSKS`].
pub fn open_reservation(network: &Network, cents: i64) -> (String, usize) {
    let (payer, address) = (&network.nodes[PAYER], network.nodes[VENDOR].get_address());
    let amount = format!("{cents}c");
    let read_balances =
        || KIOSKS.map(|it| find_channel(network, PAYER, it)["own_balance_cents"].take());
    let old_balances = read_balances();
    // No reservation covers this amount.
    let routed_amount = format!("{}c", cents + 1);
    wait_until("a route exists", || {
        payer.run(&["pay", &address, &routed_amount, "--quote"]).code == Some(0)
    });
    let id = get_text(&payer.run_json(&["reservation", "open", &address, &amount])["id"]);
    (id, read_balances().iter().zip(old_balances).position(|(new, old)| *new != old).unwrap())
}

/// Returns false if the set-up failed, because the receipt arrived before the links were cut.
fn check_disk_loss() -> bool {
    let mut network = Network::start(4, &CHANNELS);
    network.nodes[PAYER].run_json(&["reservation", "automatic", "off"]);
    let [(first_id, first), (second_id, second)] =
        RESERVED_CENTS.map(|cents| open_reservation(&network, cents));
    assert_ne!(first, second);
    let links = insert_internet_links(&mut network);
    let (payer, vendor) = (&network.nodes[PAYER], &network.nodes[VENDOR]);
    let invoice = vendor.create_invoice(&format!("{AMOUNT_CENTS}c"), "").1;
    links[..2].iter().for_each(|link| link.set_delay(Duration::from_millis(700)));
    let request = json!({ "id": PAYMENT_ID, "target": invoice, "is_first": true, "wait": "none" });
    send_request(payer, "POST", "/v1/payments", &request.to_string());
    wait_until("the payer has decided", || get_payment_status(&network) != "pending");
    [second, 2 + second].iter().for_each(|index| links[*index].cut());
    // The close can take longer than the receipt, so only the direction to the kiosk stays open.
    links[first].set_filter(1, |_| false);
    send_request(payer, "POST", &format!("/v1/reservations/{first_id}/close"), "{}");
    let get_gain_cents = |network: &Network, index: usize| {
        let channel = find_channel(network, VENDOR, KIOSKS[index]);
        channel["own_balance_cents"].as_i64().unwrap() - DEPOSIT_CENTS
    };
    wait_until("the vendor has ended the first reservation with the claim", || {
        count_unfinished_reservations(vendor) == 1 && get_gain_cents(&network, first) > 0
    });
    links[first].cut();
    if get_payment_status(&network) != "committed" || get_gain_cents(&network, second) > 0 {
        return false;
    }
    wait_until("the payer has no link", || {
        payer.run_json(&["status"])["node"]["statistics"]["link_count"] == 0
    });

    wipe_store(&mut network.nodes[VENDOR]);
    let (payer, vendor) = (&network.nodes[PAYER], &network.nodes[VENDOR]);
    links[2 + second].set_delay(Duration::ZERO);
    wait_for_resumes(vendor);
    links[second].set_delay(Duration::ZERO);
    send_request(payer, "POST", &format!("/v1/reservations/{second_id}/close"), "{}");
    wait_until("the vendor has no reservation", || count_unfinished_reservations(vendor) == 0);
    links[first].set_filter(1, |_| true);
    links[first].set_delay(Duration::ZERO);
    payer.wait_for_payment_status(PAYMENT_ID, "saved");
    network.wait_until_idle();
    let gain_cents = get_gain_cents(&network, first) + get_gain_cents(&network, second);
    assert_eq!(gain_cents, AMOUNT_CENTS, "the vendor's gain from a saved payment");
    true
}

#[test]
#[ignore = "slow"]
fn wiped_vendor_is_paid_on_both_reservations_although_one_has_ended() {
    let is_checked = (0..MAX_SETUP_COUNT).any(|_| check_disk_loss());
    assert!(is_checked, "the cut came too late in each of {MAX_SETUP_COUNT} set-ups");
}
