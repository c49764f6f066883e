//! A repeated request reports what the first one did, and pays nothing twice.

use serde_json::json;

use crate::api::send_request;
use crate::network::{Network, Node, PAYMENT_ID, get_text};
use crate::outcomes::wipe_store;

const OTHER_ID: &str = "ffeeddccbbaa99887766554433221100";

/// Cancels the invoice `id` of 5.00, and returns the id and the text of its replacement.
fn replace_invoice(vendor: &Node, id: &str) -> (String, String) {
    vendor.run(&["cancel", id]).expect_code(0);
    let invoice = vendor.run_json(&["invoice", "5.00", "--replaces", id]);
    (get_text(&invoice["id"]), get_text(&invoice["text"]))
}

/// Wipes the store of node 0 once its channel holds no receipt of node 2.
fn erase_history(network: &mut Network) {
    network.pay_invoice(0, 1, "0.01");
    network.wait_until_idle();
    wipe_store(&mut network.nodes[0]);
    network.wait_until_idle();
}

#[test]
fn repeat_of_a_paid_replacement_is_reported_while_another_of_its_sale_is_recovering() {
    let mut network = Network::start_line(3);
    let (original_id, original) = network.nodes[2].create_invoice("5.00", "");
    let (_, replacement) = replace_invoice(&network.nodes[2], &original_id);
    network.nodes[0].run_json(&["pay", &replacement, "--id", PAYMENT_ID]);
    erase_history(&mut network);
    network.nodes[2].kill();
    for (invoice, id) in [(original, OTHER_ID), (replacement, PAYMENT_ID)] {
        let arguments = ["pay", &invoice, "--id", id, "--repeat", "--timeout=1", "--json"];
        assert_eq!(network.nodes[0].run(&arguments).expect_code(4).parse_json()["id"], id);
    }
    network.nodes[2].start();
    network.nodes[0].wait_for_payment_status(PAYMENT_ID, "saved");
}

#[test]
fn repeat_does_not_cancel_a_pending_payment_of_its_sale() {
    let mut network = Network::start_line(2);
    let (original_id, _) = network.nodes[1].create_invoice("5.00", "");
    let (older_id, older) = replace_invoice(&network.nodes[1], &original_id);
    let (_, newer) = replace_invoice(&network.nodes[1], &older_id);
    network.nodes[1].kill();
    let payer = &network.nodes[0];
    for (id, target, is_repeat) in [(PAYMENT_ID, newer, false), (OTHER_ID, older, true)] {
        let request = json!({
            "id": id, "target": target, "is_repeat": is_repeat, "wait": "none", "timeout_ms": 600_000
        });
        assert_eq!(send_request(payer, "POST", "/v1/payments", &request.to_string()).status, 200);
    }
    assert_eq!(payer.run(&["status", PAYMENT_ID, "--json"]).parse_json()["status"], "pending");
}
