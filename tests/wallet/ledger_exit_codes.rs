//! The exit codes of ledger and channel commands say whether they may have taken effect.

use crate::network::Network;
use crate::process::{assert_contains, wait_until};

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
