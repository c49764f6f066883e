//! A channel whose opening the ledger has lost keeps its payments, unless their payee gives them up.

use crate::ledger::old_ledger::{
    accept_old_database, back_up_ledger, provision_channel, restart_nodes, start_pair_with_backup,
    wait_for_payouts, withdraw_after_backup,
};
use crate::recovery::disk_images::copy_as_image;
use crate::support::network::{Network, get_text};
use crate::support::process::wait_until;

pub fn run_ledger_syncs(network: &Network, node_indices: &[usize]) {
    for index in node_indices {
        network.nodes[*index].run_json(&["channel", "sync"]);
    }
}

#[test]
fn payee_keeps_a_void_channel_until_its_user_accepts_a_new_one() {
    let (mut network, old) = start_pair_with_backup(&[]);
    let [payer, payee] = [0, 1].map(|index| network.nodes[index].get_address());
    provision_channel(&network, 5000);
    network.pay_invoice(0, 1, "20.00");
    network.wait_until_idle();
    accept_old_database(&mut network, &old);
    wait_for_payouts(&network, [0, 0]);
    network.run_ledger_command(&["fund", &payer, "5.00"]);
    let proposal = network.nodes[0].run_json(&["channel", "open", &payee, "5.00"]);
    run_ledger_syncs(&network, &[1, 1, 1, 0]);
    let get_channel_cents =
        || network.run_ledger_command(&["audit"]).parse_json()["in_channels"].clone();
    assert_eq!(get_channel_cents(), 0, "the payee has forfeited the void channel");
    let channels = network.nodes[0].run_json(&["channel", "list"]);
    let listed = channels.as_array().unwrap().iter().find(|it| it["id"] == proposal["id"]);
    assert_eq!(listed.unwrap()["proposal"]["refusal"], "void_channel");
    network.nodes[1].run(&["channel", "open", &payer, "5.00"]).expect_error(1, "forfeit the 20.00");
    network.nodes[1].run_json(&["channel", "accept", &get_text(&proposal["id"])]);
    assert_eq!(get_channel_cents(), 500);
}

#[test]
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
    run_ledger_syncs(&network, &[0, 1]);
    let balance = network.nodes[1].run_json(&["balance"]);
    assert_eq!(balance["owned_cents"], 12_000, "the payment on the forgotten channel is reversed");
    network.wait_until_idle();
    network.pay_invoice(0, 1, "1.00");
    network.nodes[0].run_json(&["channel", "close", "--all"]);
    wait_for_payouts(&network, [17_900, 12_100]);
}

#[test]
fn payments_survive_the_loss_of_two_refills() {
    let (mut network, old) = start_pair_with_backup(&[[0, 1]]);
    let payee = network.nodes[1].get_address();
    for paid_cents in [0, 1000] {
        network.nodes[0].run_json(&["channel", "close", "--all"]);
        wait_for_payouts(&network, [10_000 - paid_cents, 10_000 + paid_cents]);
        network.nodes[0].run_json(&["channel", "open", &payee, "90.00"]);
        run_ledger_syncs(&network, &[1, 1, 0]);
        network.wait_until_idle();
        network.pay_invoice(0, 1, "10.00");
    }
    for (needs_restart, paid_cents) in [(false, 2000), (true, 2100)] {
        network.wait_until_idle();
        accept_old_database(&mut network, &old);
        if needs_restart {
            run_ledger_syncs(&network, &[1]);
            restart_nodes(&mut network);
        }
        wait_until("the newest channel is funded again", || {
            run_ledger_syncs(&network, &[0, 1]);
            let balances = [0, 1].map(|index| network.nodes[index].run_json(&["balance"]));
            balances[0]["account_cents"] == 0
                && balances[0]["owned_cents"] == 10_000 - paid_cents
                && balances[1]["owned_cents"] == 10_000 + paid_cents
        });
        network.wait_until_idle();
        network.pay_invoice(0, 1, "1.00");
    }
    network.nodes[0].run_json(&["channel", "close", "--all"]);
    wait_for_payouts(&network, [7800, 12_200]);
    network.nodes.iter().for_each(|node| _ = node.export_history());
}

/// Starts one node for each of `balances`, and funds its account with that amount.
pub fn start_funded_nodes(balances: &[&str]) -> Network {
    let mut network = Network::start(balances.len(), &[]);
    network.start_ledger();
    for (node, balance) in network.nodes.iter().zip(balances) {
        node.run_json(&["channel", "sync"]);
        network.run_ledger_command(&["fund", &node.get_address(), balance]);
        node.run_json(&["channel", "sync"]);
    }
    network
}

/// Opens a channel in which only `proposer` has a deposit.
pub fn open_one_sided_channel(network: &Network, [proposer, peer]: [usize; 2], deposit: &str) {
    let address = network.nodes[peer].get_address();
    network.nodes[proposer].run_json(&["channel", "open", &address, deposit]);
    run_ledger_syncs(network, &[peer, peer, proposer]);
    network.wait_until_idle();
}

pub fn close_channels(network: &Network, ends: [usize; 2]) {
    network.wait_until_idle();
    network.nodes[ends[0]].run_json(&["channel", "close", "--all"]);
    wait_until("every channel is closed", || {
        let lists = ends.map(|index| network.nodes[index].run_json(&["channel", "sync"]));
        lists.iter().flat_map(|it| it.as_array().unwrap()).all(|it| it["phase"] == "closed")
    });
}

#[test]
fn withdrawn_proposal_does_not_open_after_a_restore() {
    let mut network = start_funded_nodes(&["100.00", "100.00"]);
    let peer = network.nodes[1].get_address();
    network.nodes[1].kill();
    let proposal = network.nodes[0].run_json(&["channel", "open", &peer, "80.00"]);
    let old = back_up_ledger(&mut network, "old");
    network.start_ledger();
    network.nodes[0].run_json(&["channel", "close", &get_text(&proposal["id"])]);
    accept_old_database(&mut network, &old);
    network.nodes[1].start();
    run_ledger_syncs(&network, &[1, 1, 1]);
    let audit = network.run_ledger_command(&["audit"]).parse_json();
    assert_eq!(audit["in_channels"], 0, "the withdrawn proposal has opened");
}

#[test]
fn restored_proposal_does_not_replace_the_channel_that_it_became() {
    // A payer that knows the void channel refuses the proposal anyway.
    for is_payer_restored in [false, true] {
        assert_restored_proposal_is_removed(is_payer_restored);
    }
}

fn assert_restored_proposal_is_removed(is_payer_restored: bool) {
    let mut network = start_funded_nodes(&["100.00", "100.00"]);
    let [payer, payee] = [0, 1].map(|index| network.nodes[index].get_address());
    network.nodes[0].kill();
    let home = network.nodes[0].home.get_directory().to_owned();
    let image = home.with_extension("image");
    copy_as_image(&home, &image);
    network.nodes[1].run_json(&["channel", "open", &payer, "10.00"]);
    let old = back_up_ledger(&mut network, "old");
    network.start_ledger();
    network.nodes[1].run_json(&["channel", "open", &payer, "10.00", "--peer-deposit=50.00"]);
    network.nodes[0].start();
    network.nodes[0].run_json(&["channel", "open", &payee, "50.00", "--peer-deposit=10.00"]);
    run_ledger_syncs(&network, &[1, 0]);
    network.wait_until_idle();
    network.pay_invoice(0, 1, "20.00");
    network.wait_until_idle();
    if is_payer_restored {
        network.nodes.iter_mut().for_each(|node| node.kill());
        std::fs::remove_dir_all(&home).unwrap();
        std::fs::rename(image, home).unwrap();
    }
    accept_old_database(&mut network, &old);
    if is_payer_restored {
        network.nodes[0].start();
        run_ledger_syncs(&network, &[0, 0, 0]);
        network.nodes[1].start();
    }
    run_ledger_syncs(&network, &[0, 0, 0, 1, 1]);
    assert_eq!(crate::cli::owned::get_owned_cents(&network.nodes[1]), 12_000);
}

#[test]
fn payee_cannot_propose_in_its_first_sync_after_a_restore() {
    let mut network = start_funded_nodes(&["1.00", "100.00"]);
    let payer = network.nodes[0].get_address();
    let old = back_up_ledger(&mut network, "old");
    network.start_ledger();
    network.run_ledger_command(&["fund", &payer, "99.00"]);
    open_one_sided_channel(&network, [0, 1], "50.00");
    network.pay_invoice(0, 1, "20.00");
    close_channels(&network, [0, 1]);
    accept_old_database(&mut network, &old);
    let proposal = ["channel", "open", &payer, "5.00"];
    network.nodes[1].run(&proposal).expect_code(1);
    network.nodes[1].run(&proposal).expect_error(1, "forfeit the 20.00");
}

#[test]
fn beneficiary_of_a_reservation_on_a_void_channel_cannot_propose() {
    let mut network = start_funded_nodes(&["100.00", "1.00", "100.00"]);
    let [relay, vendor] = [1, 2].map(|index| network.nodes[index].get_address());
    open_one_sided_channel(&network, [0, 1], "50.00");
    let old = back_up_ledger(&mut network, "old");
    network.start_ledger();
    network.run_ledger_command(&["fund", &relay, "99.00"]);
    open_one_sided_channel(&network, [1, 2], "50.00");
    wait_until("the reservation is open", || {
        network.nodes[0].run(&["reservation", "open", &vendor, "12.00"]).code == Some(0)
    });
    accept_old_database(&mut network, &old);
    run_ledger_syncs(&network, &[2]);
    network.nodes[2].run(&["channel", "open", &relay, "5.00"]).expect_error(1, "forfeit the 12.00");
}

#[test]
fn lost_channels_that_used_one_deposit_in_turn_both_return() {
    let mut network = start_funded_nodes(&["100.00"; 3]);
    let old = back_up_ledger(&mut network, "old");
    network.start_ledger();
    open_one_sided_channel(&network, [0, 1], "100.00");
    network.pay_invoice(0, 1, "20.00");
    close_channels(&network, [0, 1]);
    open_one_sided_channel(&network, [0, 2], "80.00");
    network.nodes[..2].iter_mut().for_each(|node| node.kill());
    accept_old_database(&mut network, &old);
    run_ledger_syncs(&network, &[2, 2]);
    network.nodes[..2].iter_mut().for_each(|node| node.start());
    run_ledger_syncs(&network, &[0, 1].repeat(4));
    let balance = network.nodes[1].run_json(&["balance"]);
    assert_eq!(balance["owned_cents"], 12_000, "the payment on the earlier channel is missing");
    let audit = network.run_ledger_command(&["audit"]).parse_json();
    assert_eq!([&audit["in_accounts"], &audit["in_channels"]], [22_000, 8000]);
    assert_eq!(network.nodes[0].run_json(&["balance"])["owned_cents"], 8000);
}

#[test]
fn replacement_of_a_void_channel_returns_after_a_second_restore() {
    let mut network = start_funded_nodes(&["100.00", "1.00"]);
    let old = back_up_ledger(&mut network, "old");
    network.start_ledger();
    network.run_ledger_command(&["fund", &network.nodes[1].get_address(), "10.00"]);
    open_one_sided_channel(&network, [1, 0], "10.00");
    accept_old_database(&mut network, &old);
    run_ledger_syncs(&network, &[0, 1]);
    open_one_sided_channel(&network, [0, 1], "50.00");
    network.pay_invoice(0, 1, "20.00");
    network.wait_until_idle();
    accept_old_database(&mut network, &old);
    run_ledger_syncs(&network, &[0, 1].repeat(4));
    assert_eq!(
        crate::cli::owned::get_owned_cents(&network.nodes[1]),
        2100,
        "the payment on the replacement is missing"
    );
}

#[test]
fn forfeited_channel_does_not_displace_its_replacement_after_a_second_restore() {
    let mut network = start_funded_nodes(&["100.00", "1.00"]);
    let payee = network.nodes[1].get_address();
    let old = back_up_ledger(&mut network, "old");
    network.start_ledger();
    network.run_ledger_command(&["fund", &payee, "10.00"]);
    open_one_sided_channel(&network, [1, 0], "10.00");
    accept_old_database(&mut network, &old);
    run_ledger_syncs(&network, &[0, 1]);
    open_one_sided_channel(&network, [0, 1], "50.00");
    network.pay_invoice(0, 1, "20.00");
    network.wait_until_idle();
    network.nodes.iter_mut().for_each(|node| node.kill());
    accept_old_database(&mut network, &old);
    network.run_ledger_command(&["fund", &payee, "10.00"]);
    restart_nodes(&mut network);
    run_ledger_syncs(&network, &[0, 1].repeat(4));
    assert_eq!(
        crate::cli::owned::get_owned_cents(&network.nodes[1]),
        3100,
        "the payment on the replacement is missing"
    );
    network.wait_until_idle();
    network.pay_invoice(0, 1, "1.00");
}
