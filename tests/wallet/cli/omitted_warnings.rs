//! An export and the node's status name what their figures omit.

use crate::ledger::fence::{back_up_store, restore_store};
use crate::ledger::refills::start_funded_line;
use crate::support::network::Network;
use crate::support::process::{assert_contains, wait_until};

#[test]
fn export_of_a_restored_wallet_warns_that_it_may_lack_payments() {
    let mut network = Network::start_line(2);
    let export = |network: &Network| network.nodes[1].run(&["history", "--csv"]).expect_code(0);
    let backup = back_up_store(&network.nodes[1]);
    (0..2).for_each(|_| _ = network.pay_invoice(0, 1, "3.00"));
    network.wait_until_idle();
    assert_eq!(export(&network).stderr, "");
    network.nodes[0].kill();
    restore_store(&mut network.nodes[1], &backup);
    network.nodes[1].start();
    assert_contains(&export(&network).stderr, "may lack payments");
    network.nodes[0].start();
    wait_until("the export names the loss", || {
        export(&network).stderr.contains("has lost history")
    });
}

#[test]
fn status_names_a_refused_refill_until_another_succeeds() {
    let (network, id) = start_funded_line(2, 0);
    let node = &network.nodes[0];
    node.run(&["channel", "refill", &id, "80.01"]).expect_code(1);
    assert_contains(&node.run(&["status"]).stdout, "The ledger has refused the refill");
    node.run_json(&["channel", "refill", &id, "80.00"]);
    assert!(!node.run(&["status"]).stdout.contains("refused"));
}
