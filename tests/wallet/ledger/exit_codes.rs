//! The exit codes of ledger and channel commands say whether they may have taken effect.

use crate::support::ledger_proxy::{LedgerProxy, Verdict};
use crate::support::network::Network;
use crate::support::process::{Exit, assert_contains, wait_until};

#[test]
fn close_of_only_some_channels_is_undecided() {
    let mut network = Network::start_line(3);
    network.nodes.iter_mut().for_each(|node| node.kill());
    network.nodes[1].start();
    let arguments = ["channel", "close", "--all", "--force"];
    network.nodes[1].run(&arguments).expect_code(1);
    network.nodes[0].start();
    let node = &network.nodes[1];
    wait_until("one channel has resumed", || {
        let channels = node.run_json(&["channel", "list"]);
        channels.as_array().unwrap().iter().any(|channel| channel["phase"] == "open")
    });
    assert_contains(&node.run(&arguments).expect_code(4).stdout, "is closing");
}

#[test]
fn ledger_command_without_a_response_is_undecided() {
    let mut network = Network::start(2, &[]);
    let address = network.nodes[0].get_address();
    network.try_ledger_command(&["fund", &address, "9.00"]).expect_error(5, "was not sent");
    network.start_ledger();
    let proxy = LedgerProxy::start(&mut network.nodes[0]);
    proxy.set_filter(|_| Verdict::DropResponse);
    for (command, amount, expected_cents) in [("fund", "9.00", 900), ("withdraw", "2.00", 700)] {
        let mut command = network.create_ledger_command(&[command, &address, amount]);
        Exit::run(command.arg(format!("--ledger={}", proxy.address))).expect_error(4, "with --id");
        let audit = network.run_ledger_command(&["audit"]).parse_json();
        assert_eq!(audit["in_accounts"], expected_cents);
    }
}
