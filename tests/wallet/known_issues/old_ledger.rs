//! Nothing in an old copy of the ledger's whole directory shows its age (`journal/old-ledger-database.md`).

use crate::old_ledger::{restore_ledger, withdraw_after_backup};

#[test]
#[should_panic(expected = "the old ledger pays out money that was already withdrawn")]
fn old_directory_refuses_a_withdrawal_before_any_visit() {
    let (mut network, old) = withdraw_after_backup();
    let address = network.nodes[0].get_address();
    network.nodes.iter_mut().for_each(|node| node.kill());
    restore_ledger(&mut network, &old);
    network.start_ledger();
    let exit = network.try_ledger_command(&["withdraw", &address, "100.00"]);
    assert_ne!(exit.code, Some(0), "the old ledger pays out money that was already withdrawn");
}
