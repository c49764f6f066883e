//! A payer that has lost its store does not repeat a payment with an id of release 0.2.

use meshpay_protocol::text::Contact;
use meshpay_protocol::{NodeKey, PaidIdPage};
use meshpay_runtime::model::derive_payment_ids;
use serde_json::{Value, json};

use crate::api::http::send_request;
use crate::cli::repeats::erase_history;
use crate::support::network::{DEPOSIT_CENTS, Network, Node, get_text};

fn get_key(node: &Node) -> NodeKey {
    node.get_address().parse::<Contact>().unwrap().key
}

/// Pays 2.00 from node 0 to node 2 as release 0.2 did after `failure_count` failures, and returns the id.
fn pay_legacy_id(network: &Network, purpose: &str, failure_count: u64, subject: &str) -> String {
    let payee = &network.nodes[2];
    let id = derive_payment_ids(purpose, get_key(payee), failure_count, subject)[1].to_string();
    network.nodes[0].run_json(&["pay", &payee.get_address(), "2.00", "--id", &id]);
    id
}

#[test]
fn forced_batch_finds_a_payment_with_an_id_of_version_2_after_a_disk_loss() {
    let mut network = Network::start_line(3);
    let (path, address) =
        (network.directory.path().join("list.csv"), network.nodes[2].get_address());
    // Release 0.2 derived the id from the name with its typographic apostrophe.
    for (failure_count, slug) in [(0, "lucia’s-aid"), (40, "retried"), (1, "changed")] {
        pay_legacy_id(&network, "batch", failure_count, slug);
    }
    erase_history(&mut network);
    let run_batch = |payer: &Node, name, amount, timeout| {
        std::fs::write(&path, format!("address,amount\n{address},{amount}\n")).unwrap();
        // Several of these batches pay the same amount.
        let options = ["--force", "--after=Lucia’s aid", timeout];
        payer.run(&[&["pay-all", path.to_str().unwrap(), "--batch", name], &options[..]].concat())
    };
    for (name, amount) in [("Lucia’s aid", 2), ("retried", 2), ("changed", 3), ("new", 1)] {
        run_batch(&network.nodes[0], name, amount, "--timeout=30").expect_code(0);
    }
    assert_eq!(
        network.get_idle_balances()[2],
        DEPOSIT_CENTS + 700,
        "each batch pays its recipient once"
    );
    network.nodes[2].kill();
    run_batch(&network.nodes[0], "retried", 2, "--timeout=1").expect_code(0);
    // No payment starts without the payee's answer, and the row may have been paid in the lost history.
    let payer = &network.nodes[0];
    let get_records = || {
        let active_payments = payer.run_json(&["status"])["active_payments"].clone();
        (active_payments, payer.list_history_kinds(), payer.get_balance())
    };
    let records = get_records();
    run_batch(payer, "unanswered", 4, "--timeout=1").expect_code(4);
    assert_eq!(get_records(), records);
}

#[test]
fn refund_finds_a_retry_of_version_2_after_a_disk_loss() {
    let mut network = Network::start_line(3);
    let [first, second] = [1, 2].map(|failure_count| {
        let sale = network.pay_invoice(2, 0, "2.00");
        let id = pay_legacy_id(&network, "refund", failure_count, &get_text(&sale["id"]));
        (get_text(&sale["receipt"]), id)
    });
    erase_history(&mut network);
    let (vendor, balances) = (&network.nodes[0], network.get_idle_balances());
    assert_eq!(vendor.run_json(&["refund", &first.0, "--force"])["id"], first.1);
    assert_eq!(vendor.run_json(&["refund", &first.0])["id"], first.1);
    crate::support::process::wait_until("the API names the id that has paid", || {
        let request = json!({ "text": second.0 }).to_string();
        let body = send_request(vendor, "POST", "/v1/refunds", &request).body;
        serde_json::from_str::<Value>(&body).unwrap()["id"] == second.1
    });
    assert_eq!(vendor.run_json(&["refund", &second.0, "--force"])["id"], second.1);
    assert_eq!(network.get_idle_balances(), balances);
}

#[test]
fn payee_lists_every_page_of_paid_ids_only_to_their_payer() {
    let network = Network::start_line(3);
    let (address, key) = (network.nodes[1].get_address(), get_key(&network.nodes[1]));
    let numbers = (0..=PaidIdPage::MAX_RECORD_COUNT as u128).chain([u128::MAX]);
    let ids = Vec::from_iter(numbers.rev().map(|number| format!("{number:032x}")));
    for id in &ids {
        let request = json!({ "id": id, "target": address, "amount_cents": 1, "wait": "final" });
        send_request(&network.nodes[0], "POST", "/v1/payments", &request.to_string());
    }
    for (index, expected_ids) in [(0, ids), (2, Vec::new())] {
        let path = format!("/v1/history/{key}/paid");
        let body = send_request(&network.nodes[index], "GET", &path, "").body;
        assert_eq!(serde_json::from_str::<Vec<String>>(&body).unwrap(), expected_ids);
    }
}

#[test]
fn forced_batch_repeats_no_payment_of_version_2_under_another_spelling() {
    let mut network = Network::start_line(3);
    let path = network.directory.path().join("list.csv");
    std::fs::write(&path, format!("address,amount\n{},2\n", network.nodes[2].get_address()))
        .unwrap();
    pay_legacy_id(&network, "batch", 0, "lucia’s-aid");
    erase_history(&mut network);
    network.nodes[0].run(&["pay-all", path.to_str().unwrap(), "--batch", "Lucia's aid", "--force"]);
    assert_eq!(network.get_idle_balances()[2], DEPOSIT_CENTS + 200, "the batch has paid twice");
}

#[test]
fn api_offers_no_refund_id_after_a_disk_loss_without_the_customer() {
    let mut network = Network::start_line(3);
    let sale = network.pay_invoice(2, 0, "2.00");
    let paid_id = pay_legacy_id(&network, "refund", 1, &get_text(&sale["id"]));
    erase_history(&mut network);
    network.nodes[2].kill();
    let request = json!({ "text": sale["receipt"] }).to_string();
    let body = send_request(&network.nodes[0], "POST", "/v1/refunds?timeout_ms=500", &request).body;
    assert_eq!(serde_json::from_str::<Value>(&body).unwrap()["code"], "expired", "{body}");
    let receipt = get_text(&sale["receipt"]);
    network.nodes[0].run(&["refund", &receipt]).expect_error(1, "Once it is in reach, add --force");
    let forced = network.nodes[0].run(&["refund", &receipt, "--force", "--timeout=1"]);
    forced.expect_error(1, "must be in reach");
    network.nodes[2].start();
    let balances = network.get_idle_balances();
    assert_eq!(network.nodes[0].run_json(&["refund", &receipt, "--force"])["id"], paid_id);
    assert_eq!(network.get_idle_balances(), balances);
}

#[test]
fn api_offers_no_refund_id_before_a_restored_store_is_verified() {
    let mut network = Network::start_line(3);
    let sale = network.pay_invoice(2, 0, "2.00");
    network.wait_until_idle();
    let data = network.nodes[0].home.get_data_directory();
    let backup = data.with_extension("backup");
    network.nodes[0].kill();
    let status = std::process::Command::new("cp").arg("-a").args([&data, &backup]).status();
    assert!(status.unwrap().success());
    network.nodes[0].start();
    network.wait_until_idle();
    let paid_id = pay_legacy_id(&network, "refund", 1, &get_text(&sale["id"]));
    network.pay_invoice(0, 1, "0.01");
    network.wait_until_idle();
    network.nodes[..2].iter_mut().for_each(Node::kill);
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(&backup, &data).unwrap();
    network.nodes[0].start();
    let request = json!({ "text": sale["receipt"] }).to_string();
    let body = send_request(&network.nodes[0], "POST", "/v1/refunds?timeout_ms=500", &request).body;
    assert_eq!(serde_json::from_str::<Value>(&body).unwrap()["code"], "expired", "{body}");
    network.nodes[1].start();
    network.wait_until_idle();
    let body = send_request(&network.nodes[0], "POST", "/v1/refunds", &request).body;
    assert_eq!(serde_json::from_str::<Value>(&body).unwrap()["id"], paid_id, "{body}");
}
