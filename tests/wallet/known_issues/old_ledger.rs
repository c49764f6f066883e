//! What a ledger with an old database gets wrong (`journal/bugs/copied-ledger-directory.md`, `journal/bugs/lost-opening.md`).

use crate::ledger::old_ledger::{accept_old_database, restore_disk_image, withdraw_after_backup};
use crate::ledger::void_proposals::propose_with_old_store;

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

#[test]
#[should_panic(expected = "the payment on the forgotten channel is missing")]
fn lost_opening_returns_although_its_deposit_was_debited() {
    let (mut network, old) = withdraw_after_backup();
    let [payer, payee] = [0, 1].map(|index| network.nodes[index].get_address());
    network.nodes[1].run_json(&["channel", "sync"]);
    network.open_channel([0, 1]);
    network.wait_until_idle();
    network.pay_invoice(0, 1, "20.00");
    accept_old_database(&mut network, &old);
    network.run_ledger_command(&["correct", &payer, "--remove=1.00", "--note=fee"]);
    network.nodes[1].run_json(&["channel", "sync"]);
    network.run_ledger_command(&["fund", &payee, "100.00"]);
    for index in [0, 0, 1, 1] {
        network.nodes[index].run_json(&["channel", "sync"]);
    }
    let balance = network.nodes[1].run_json(&["balance"]);
    assert_eq!(balance["owned_cents"], 12_000, "the payment on the forgotten channel is missing");
}

#[test]
#[should_panic(expected = "the ledger accepted a proposal that forfeits a void channel")]
fn payee_with_an_old_store_cannot_propose_beside_a_void_channel() {
    let (_network, exit) = propose_with_old_store();
    assert_ne!(exit.code, Some(0), "the ledger accepted a proposal that forfeits a void channel");
}
