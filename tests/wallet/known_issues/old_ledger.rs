//! What a ledger with an old database gets wrong (`journal/copied-ledger-directory.md`, `journal/lost-roster.md`).

use crate::old_ledger::{accept_old_database, restore_disk_image, withdraw_after_backup};

#[test]
#[should_panic(expected = "the old ledger pays out money that was already withdrawn")]
fn old_disk_image_refuses_a_withdrawal_before_any_visit() {
    let (mut network, old) = withdraw_after_backup();
    let address = network.nodes[0].get_address();
    network.nodes.iter_mut().for_each(|node| node.kill());
    restore_disk_image(&mut network, &old);
    network.start_ledger();
    let exit = network.try_ledger_command(&["withdraw", &address, "100.00"]);
    assert_ne!(exit.code, Some(0), "the old ledger pays out money that was already withdrawn");
}

#[test]
#[should_panic(expected = "the payment on the forgotten channel is reversed")]
fn payment_survives_the_loss_of_its_channel_opening() {
    let (mut network, old) = withdraw_after_backup();
    network.nodes[1].run_json(&["channel", "sync"]);
    network.open_channel([0, 1]);
    network.wait_until_idle();
    network.pay_invoice(0, 1, "20.00");
    accept_old_database(&mut network, &old);
    for node in &network.nodes {
        node.run_json(&["channel", "sync"]);
        network.run_ledger_command(&["fund", &node.get_address(), "100.00"]);
    }
    network.nodes.iter().for_each(|node| _ = node.run_json(&["channel", "sync"]));
    let balance = network.nodes[1].run_json(&["balance"]);
    assert_eq!(balance["owned_cents"], 12_000, "the payment on the forgotten channel is reversed");
}
