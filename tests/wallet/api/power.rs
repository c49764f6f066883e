//! The power mode of a node as a process.

use std::time::Duration;

use serde_json::json;

use crate::api::http::send_request;
use crate::support::network::{Network, Node, start_single_node};
use crate::support::process::wait_until;

/// Returns the voluntary context switches of all threads of `node`.
fn count_wakeups(node: &Node) -> u64 {
    let tasks = std::fs::read_dir(format!("/proc/{}/task", node.get_process().get_pid())).unwrap();
    let read_count = |task: std::fs::DirEntry| {
        let status = std::fs::read_to_string(task.path().join("status")).ok()?;
        let mut lines = status.lines();
        lines.find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"))?.trim().parse::<u64>().ok()
    };
    tasks.flatten().filter_map(read_count).sum()
}

#[test]
fn mode_survives_a_restart_and_follows_the_reported_battery() {
    let (mut node, _directory) = start_single_node(|_| {});
    assert_eq!(node.run_json(&["power"]), json!({ "mode": "auto", "state": "relaying" }));
    let report_battery = |node: &Node, percent: u8| {
        let body = json!({ "is_screen_on": true, "battery_percent": percent }).to_string();
        send_request(node, "POST", "/v1/power/device", &body).status
    };
    assert_eq!([5, 101].map(|percent| report_battery(&node, percent)), [200, 400]);
    assert_eq!(node.run_json(&["power"]), json!({ "mode": "auto", "state": "awake" }));
    assert_eq!(node.run_json(&["power", "relay"]), json!({ "mode": "relay", "state": "relaying" }));
    node.kill();
    node.start();
    assert_eq!(node.run_json(&["power"])["mode"], "relay");
}

#[test]
#[ignore = "slow"]
fn sleeping_leaf_wakes_at_most_once_in_10_s_and_pays_on_request() {
    let network = Network::start_line(3);
    let leaf = &network.nodes[0];
    leaf.run_json(&["power", "leaf"]);
    wait_until("the leaf sleeps", || leaf.run_json(&["power"])["state"] == "asleep");
    // The thread of the last commit ends after 10 s without work.
    std::thread::sleep(Duration::from_secs(12));
    let start_count = count_wakeups(leaf);
    std::thread::sleep(Duration::from_secs(30));
    let wakeup_count = count_wakeups(leaf).saturating_sub(start_count);
    assert!(wakeup_count <= 3, "{wakeup_count} wakeups in 30 s");
    assert_eq!(network.pay_invoice(0, 2, "4.00")["status"], "saved");
}

#[test]
#[ignore = "slow"]
fn invoice_of_a_sleeping_leaf_warns_of_the_limit_of_an_awake_one() {
    let network = Network::start_line(2);
    let leaf = &network.nodes[1];
    let list_warnings = || {
        let stderr = leaf.run(&["invoice", "5000.00", "--lifetime", "1"]).stderr;
        Vec::from_iter(stderr.lines().filter(|it| it.contains("can receive")).map(str::to_owned))
    };
    let expected = list_warnings();
    assert_eq!(expected.len(), 1);
    leaf.run_json(&["power", "leaf"]);
    wait_until("the leaf sleeps without a link", || {
        leaf.run_json(&["status"])["node"]["balance"]["max_receivable_cents"] == 0
    });
    assert_eq!(list_warnings(), expected);
}
