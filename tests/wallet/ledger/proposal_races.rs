//! A user's request about a proposal that the ledger no longer holds in that form.

use crate::ledger::accounts::start_funded_pair;
use crate::support::ledger_proxy::{LedgerProxy, Verdict};
use crate::support::network::get_text;
use crate::support::process::{Process, assert_contains};

/// Hides the ledger's changes from the node until its user's request.
fn forward_only_actions(has_actions: bool) -> Verdict {
    if has_actions { Verdict::Forward } else { Verdict::DropResponse }
}

#[test]
fn proposal_that_is_delivered_twice_is_undecided() {
    let (mut network, addresses) = start_funded_pair();
    let proxy = LedgerProxy::start(&mut network.nodes[0]);
    // As a gateway, the peer could forward a sync that decides the proposal.
    network.nodes[1].kill();
    proxy.set_filter(|_| Verdict::Duplicate);
    network.nodes[0].run(&["channel", "open", &addresses[1], "80.00"]).expect_code(4);
}

#[test]
fn withdrawal_fails_if_a_changed_proposal_remains() {
    let (mut network, addresses) = start_funded_pair();
    let proxy = LedgerProxy::start(&mut network.nodes[0]);
    network.nodes[1].kill();
    let node = &network.nodes[0];
    node.run_json(&["channel", "open", &addresses[1], "10.00"]);
    proxy.set_filter(|_| Verdict::DropResponse);
    node.run(&["channel", "open", &addresses[1], "80.00"]).expect_code(4);
    proxy.set_filter(forward_only_actions);
    node.run(&["channel", "close", "--all"]).expect_error(1, "has replaced it");
    node.run_json(&["channel", "close", "--all"]);
    network.nodes[1].start();
    assert_eq!(network.nodes[1].run_json(&["channel", "sync"]), serde_json::json!([]));
}

#[test]
fn acceptance_of_a_withdrawn_proposal_fails_and_proposes_nothing() {
    let (mut network, addresses) = start_funded_pair();
    let proxy = LedgerProxy::start(&mut network.nodes[0]);
    let [recipient, proposer] = [0, 1].map(|index| &network.nodes[index]);
    let arguments = ["channel", "open", &addresses[0], "1.00", "--peer-deposit=50.00"];
    let id = get_text(&proposer.run_json(&arguments)["id"]);
    recipient.run_json(&["channel", "sync"]);
    proxy.set_filter(
        |has_actions| if has_actions { Verdict::HoldRequest } else { Verdict::Forward },
    );
    let mut command = Process::spawn(recipient.create_command(&["channel", "accept", &id]));
    proxy.wait_for_hold();
    proposer.run_json(&["channel", "close", &id]);
    proxy.set_filter(|_| Verdict::Forward);
    assert_eq!(command.wait_for_exit(), Some(1));
    assert_contains(&command.get_log(), "withdrawn or changed");
    assert_eq!(proposer.run_json(&["channel", "sync"]), serde_json::json!([]));
}
