//! Proposals that cross, change or are withdrawn while a node's own answer is under way.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_ledger::provision::{ChannelPlan, Town, derive_identities};
use meshpay_protocol::limits::{DISPUTE_WINDOW, MAX_AUTOMATIC_CHANNEL_COUNT};
use meshpay_protocol::{Amount, Identity};
use serde_json::Value;

use crate::support::ledger_proxy::{LedgerProxy, Verdict};
use crate::support::network::{Network, Node, get_text};
use crate::support::process::{Process, wait_until};

/// Two nodes with 100.00 each. The first syncs with the ledger through the proxy.
fn start_proxied_pair() -> (Network, LedgerProxy, [String; 2]) {
    let (mut network, addresses) = crate::ledger::accounts::start_funded_pair();
    // The proxy is then the only way to the ledger.
    network.nodes[1].restart_with(|config| config.gateway = Some(false));
    let proxy = LedgerProxy::start(&mut network.nodes[0]);
    (network, proxy, addresses)
}

fn propose_channel(node: &Node, peer: &str, deposit: &str) -> String {
    get_text(&node.run_json(&["channel", "open", peer, deposit])["id"])
}

/// Lets both nodes answer, and returns the first one's channels and proposals.
fn synchronize_pair(network: &Network) -> Vec<Value> {
    let lists = [0, 1, 0].map(|index| network.nodes[index].run_json(&["channel", "sync"]));
    lists[2].as_array().unwrap().clone()
}

fn list_balances(channels: &[Value]) -> Vec<[&Value; 2]> {
    channels.iter().map(|it| [&it["own_balance_cents"], &it["peer_balance_cents"]]).collect()
}

/// The second node proposes 30.00 and stops. The first then proposes 50.00, whose id is returned.
fn cross_proposals() -> (Network, LedgerProxy, [String; 2], String) {
    let (mut network, proxy, addresses) = start_proxied_pair();
    network.nodes[0].kill();
    propose_channel(&network.nodes[1], &addresses[0], "30.00");
    network.nodes[1].kill();
    // The node must not see the proposal before it has its own, or it accepts it.
    proxy.set_filter(
        |has_actions| if has_actions { Verdict::Forward } else { Verdict::DropResponse },
    );
    network.nodes[0].start();
    let id = propose_channel(&network.nodes[0], &addresses[1], "50.00");
    proxy.set_filter(|_| Verdict::Forward);
    network.nodes[0].run_json(&["channel", "sync"]);
    (network, proxy, addresses, id)
}

#[test]
fn withdrawn_crossing_proposal_moves_no_money() {
    let (mut network, ..) = cross_proposals();
    let proposals = network.nodes[0].run_json(&["channel", "list"]);
    let own = proposals.as_array().unwrap().iter().find(|it| it["proposal"]["is_outgoing"] == true);
    network.nodes[0].run_json(&["channel", "close", &get_text(&own.unwrap()["id"])]);
    network.nodes[1].start();
    assert_eq!(list_balances(&synchronize_pair(&network)), [[0, 3000]]);
}

#[test]
fn withdrawal_fails_if_the_crossing_proposals_have_opened() {
    let (mut network, proxy, _, id) = cross_proposals();
    network.nodes[0].kill();
    network.nodes[1].start();
    network.nodes[1].run_json(&["channel", "sync"]);
    proxy.set_filter(
        |has_actions| if has_actions { Verdict::Forward } else { Verdict::DropResponse },
    );
    network.nodes[1].kill();
    network.nodes[0].start();
    network.nodes[0].run(&["channel", "close", &id]).expect_error(1, "has opened meanwhile");
}

#[test]
fn lowered_crossing_proposal_opens_with_both_deposits_after_a_ledger_restart() {
    let (mut network, _proxy, addresses, _) = cross_proposals();
    propose_channel(&network.nodes[0], &addresses[1], "20.00");
    network.start_ledger();
    network.nodes[1].start();
    assert_eq!(list_balances(&synchronize_pair(&network)), [[2000, 3000]]);
}

#[test]
fn crossing_proposals_cause_no_loop_of_syncs() {
    let (_network, proxy, ..) = cross_proposals();
    let (start, start_count) = (std::time::Instant::now(), proxy.get_request_count());
    std::thread::sleep(Duration::from_secs(2));
    let sync_count = (proxy.get_request_count() - start_count) as u64;
    assert!(sync_count <= start.elapsed().as_secs() + 3, "{sync_count} visits");
}

#[test]
fn proposal_overtakes_an_acceptance_that_is_not_sent_yet() {
    let (mut network, proxy, addresses) = start_proxied_pair();
    network.nodes[0].kill();
    propose_channel(&network.nodes[1], &addresses[0], "30.00");
    proxy.set_filter(|_| Verdict::HoldResponse);
    network.nodes[0].start();
    proxy.wait_for_hold();
    let arguments = ["channel", "open", &addresses[1], "50.00"];
    let mut command = Process::spawn(network.nodes[0].create_command(&arguments));
    // No API shows that a request waits for a sync. One that arrives later is refused.
    std::thread::sleep(Duration::from_secs(1));
    proxy.set_filter(|_| Verdict::Forward);
    let expected_cents = if command.wait_for_exit() == Some(0) { 5000 } else { 0 };
    assert_eq!(list_balances(&synchronize_pair(&network)), [[expected_cents, 3000]]);
}

#[test]
fn proposal_that_changes_during_its_acceptance_is_accepted() {
    let (network, proxy, addresses) = start_proxied_pair();
    proxy.set_filter(
        |has_actions| if has_actions { Verdict::HoldRequest } else { Verdict::Forward },
    );
    propose_channel(&network.nodes[1], &addresses[0], "50.00");
    let _sync = Process::spawn(network.nodes[0].create_command(&["channel", "sync"]));
    proxy.wait_for_hold();
    propose_channel(&network.nodes[1], &addresses[0], "30.00");
    proxy.set_filter(|_| Verdict::Forward);
    assert_eq!(list_balances(&synchronize_pair(&network)), [[0, 3000]]);
}

#[test]
fn proposal_without_a_response_is_undecided() {
    let (network, proxy, addresses) = start_proxied_pair();
    proxy.set_filter(|_| Verdict::DropResponse);
    let exit = network.nodes[0].run(&["channel", "open", &addresses[1], "50.00", "--json"]);
    assert_eq!(exit.expect_code(4).parse_json()["error"]["code"], "interrupted");
    network.nodes[0].run(&["channel", "sync"]).expect_code(5);
    proxy.set_filter(|_| Verdict::Forward);
    assert_eq!(list_balances(&synchronize_pair(&network)), [[5000, 0]]);
}

#[test]
fn closed_channels_do_not_stop_automatic_acceptance() {
    let (network, proxy, addresses) = start_proxied_pair();
    let mut identities = derive_identities(1, MAX_AUTOMATIC_CHANNEL_COUNT as u32);
    identities.insert(0, Identity::from_seed(&network.nodes[0].home.read_seed().unwrap()));
    let plans = (1..identities.len()).map(|it| ChannelPlan::new([0, it], [Amount(1); 2]));
    let town = Town {
        channels: plans.collect(),
        nodes: identities.into_iter().map(|it| (it, NodeKind::Phone)).collect(),
    };
    let operator = meshpay_ledger_server::key_file::load(&network.directory.path().join("ledger"));
    let client = meshpay_ledger::Client::new(proxy.address);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(town.provision_remotely(&client, &operator.unwrap())).unwrap();
    let node = &network.nodes[0];
    node.run_json(&["channel", "sync"]);
    node.run_json(&["channel", "close", "--all", "--force", "--accept-risk"]);
    wait_until("every channel is closed", || {
        network.advance_ledger_clock(2 * DISPUTE_WINDOW);
        node.run_json(&["channel", "sync"])
            .as_array()
            .unwrap()
            .iter()
            .all(|it| it["phase"] == "closed")
    });

    propose_channel(&network.nodes[1], &addresses[0], "30.00");
    node.run_json(&["channel", "sync"]);
    assert_eq!(network.run_ledger_command(&["audit"]).parse_json()["in_channels"], 3000);
}

#[test]
fn sync_succeeds_although_another_request_of_its_sync_is_rejected() {
    let (network, proxy, addresses) = start_proxied_pair();
    let spawn_command =
        |arguments: &[&str]| Process::spawn(network.nodes[0].create_command(arguments));
    proxy.set_filter(|_| Verdict::HoldResponse);
    let _held_sync = spawn_command(&["channel", "sync"]);
    proxy.wait_for_hold();
    let requests = [&["channel", "sync"][..], &["channel", "open", &addresses[1], "500.00"]];
    let commands = requests.map(|arguments| {
        let command = spawn_command(arguments);
        // No API shows that a request waits for a sync. The exit codes hold in any order.
        std::thread::sleep(Duration::from_secs(1));
        command
    });
    proxy.set_filter(|_| Verdict::Forward);
    assert_eq!(commands.map(|mut command| command.wait_for_exit()), [Some(0), Some(1)]);
}
