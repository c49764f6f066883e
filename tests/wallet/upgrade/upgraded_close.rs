//! A close that a ledger of format version 2 recorded, and that a node first sees after the upgrade.

use meshpay_ledger::Record;

use crate::support::network::{Network, get_text};
use crate::support::process::wait_until;

/// Format version 2 has no such record.
fn remove_submitted_ranks(network: &Network) {
    let database =
        redb::Database::open(network.directory.path().join("ledger/ledger.redb")).unwrap();
    let transaction = database.begin_write().unwrap();
    let mut table =
        transaction.open_table(redb::TableDefinition::<&[u8], &[u8]>::new("records")).unwrap();
    let removed = table
        .extract_if(.., |_, value| matches!(Record::decode(value), Ok(Record::SubmittedRanks(..))));
    assert_eq!(removed.unwrap().count(), 1);
    drop(table);
    transaction.commit().unwrap();
}

#[test]
fn close_without_ranks_leaves_an_intact_history_complete() {
    let mut network = Network::start_line(2);
    network.pay_invoice(0, 1, "1.00");
    let (unpaid_id, _) = network.nodes[1].create_invoice("2.00", "");
    network.wait_until_idle();
    network.nodes[1].kill();
    network.start_ledger();
    let id = get_text(&network.nodes[0].run_json(&["channel", "sync"])[0]["id"]);
    network.nodes[0].run_json(&["channel", "close", &id, "--force"]);
    wait_until("the ledger has closed the channel", || {
        network.advance_ledger_clock(meshpay_protocol::limits::DISPUTE_WINDOW);
        network.nodes[0].run_json(&["channel", "sync"])[0]["phase"] == "closed"
    });
    // A start moves the last changes from the log into the table of records.
    network.start_ledger();
    network.kill_ledger();
    remove_submitted_ranks(&network);

    network.start_ledger();
    network.nodes[1].start();
    let vendor = &network.nodes[1];
    assert_eq!(vendor.run_json(&["channel", "sync"])[0]["phase"], "closed");
    assert_eq!(vendor.run_json(&["status"])["node"]["history"], "complete");
    wait_until("the unpaid invoice has expired", || {
        vendor.run(&["status", &unpaid_id, "--json"]).parse_json()["status"] == "expired"
    });
}
