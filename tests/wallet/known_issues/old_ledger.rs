//! What a single replica gets wrong if an old disk image also holds its operator's directory (`journal/bugs/copied-ledger-directory.md`).

use crate::ledger::old_ledger::{restore_disk_image, withdraw_after_backup};

#[test]
#[should_panic(expected = "the old ledger pays out money that was already withdrawn")]
fn old_disk_image_refuses_a_withdrawal_before_any_sync() {
    let (mut network, old) = withdraw_after_backup();
    let address = network.nodes[0].get_address();
    network.nodes.iter_mut().for_each(|node| node.kill());
    restore_disk_image(&mut network, &old);
    network.start_ledger();
    let exit = network.try_ledger_command(&["withdraw", &address, "100.00"]);
    assert_ne!(exit.code, Some(0), "the old ledger pays out money that was already withdrawn");
}
