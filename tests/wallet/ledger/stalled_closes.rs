//! Closes that finish although the ends never met, or only one of them reaches the ledger.

use std::fs;
use std::time::Duration;

use crate::ledger::closes::{close_channel, find_channel};
use crate::recovery::restores::run_with_input;
use crate::support::committed_payment::{PAYER, RELAY, WHOLE_CENTS, commit_payment, visit_ledger};
use crate::support::network::{DEPOSIT_CENTS, Network, Node, PAYMENT_ID, get_text};
use crate::support::process::wait_until;

fn restart_without_ledger(node: &mut Node) {
    node.kill();
    node.edit_config(|config| config.ledger = None);
    node.start();
}

/// Lets node `own` sync with the ledger until its channel with `peer` is in `phase`.
#[track_caller]
fn sync_until_phase(network: &Network, [own, peer]: [usize; 2], phase: &str) {
    wait_until(&format!("the channel is {phase}"), || {
        network.nodes[own].run_json(&["channel", "sync"]);
        find_channel(network, own, peer)["phase"] == phase
    });
}

/// A line of three with the ledger running, in which node 0 has reserved 2.00 at node 2.
fn start_with_reservation() -> Network {
    let mut network = Network::start_line(3);
    network.nodes[0].run_json(&["reservation", "open", &network.nodes[2].get_address(), "2.00"]);
    network.start_ledger();
    network
}

#[test]
fn channel_whose_ends_never_met_is_paid_out_at_the_second_ends_sync() {
    let mut network = Network::start(3, &[]);
    network.nodes[1].kill();
    network.start_ledger();
    network.open_channel([0, 2]);
    close_channel(&network, [0, 2], &[]);
    sync_until_phase(&network, [2, 0], "closed");
    assert_eq!(find_channel(&network, 2, 0)["own_payout_cents"], DEPOSIT_CENTS);
}

#[test]
fn channel_with_a_reservation_closes_with_one_end_at_the_ledger() {
    for ends in [[1, 0], [0, 1]] {
        let mut network = start_with_reservation();
        network.nodes[2].kill();
        restart_without_ledger(&mut network.nodes[0]);
        close_channel(&network, ends, &[]);
        sync_until_phase(&network, [1, 0], "closed");
        assert_eq!(find_channel(&network, 1, 0)["own_payout_cents"], DEPOSIT_CENTS);
    }
}

#[test]
fn proposer_closes_a_channel_that_it_learned_from_its_peer() {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    let [own, peer] = [0, 1].map(|index| network.nodes[index].get_address());
    network.nodes[1].kill();
    network.run_ledger_command(&["fund", &own, "50.00"]);
    network.nodes[0].run_json(&["channel", "open", &peer, "50.00"]);
    restart_without_ledger(&mut network.nodes[0]);
    network.nodes[1].start();
    wait_until("the channel is open", || find_channel(&network, 0, 1)["phase"] == "open");
    close_channel(&network, [0, 1], &[]);
    sync_until_phase(&network, [1, 0], "closed");
}

#[test]
fn wallet_restored_from_its_phrase_finishes_a_close_through_its_peer() {
    let mut network = start_with_reservation();
    network.nodes[..2].iter_mut().for_each(Node::kill);
    close_channel(&network, [2, 1], &[]);
    // The first sync chooses the consent, and the second submits it.
    for _ in 0..2 {
        network.nodes[2].run_json(&["channel", "sync"]);
    }
    network.nodes[2].kill();
    network.nodes[1].start();
    sync_until_phase(&network, [1, 2], "disputed");

    let node = &mut network.nodes[2];
    let (config, phrase) = (node.home.read_config().unwrap(), node.run(&["phrase"]).stdout);
    fs::remove_dir_all(node.home.get_directory()).unwrap();
    run_with_input(node, &["restore", "--no-ledger", "--phone"], &phrase).expect_code(0);
    node.edit_config(|restored| *restored = config);
    restart_without_ledger(node);
    wait_until("the restored wallet has its payout", || {
        find_channel(&network, 2, 1)["own_payout_cents"] == DEPOSIT_CENTS
    });
}

#[test]
fn reservation_on_a_closed_channel_ends_with_any_one_node_off_the_ledger() {
    for offline_index in 0..3 {
        let mut network = start_with_reservation();
        let id = get_text(&network.nodes[0].run_json(&["reservation", "list"])[0]["id"]);
        let [end, absent_end] = if offline_index == 0 { [0, 2] } else { [2, 0] };
        network.nodes[absent_end].kill();
        close_channel(&network, [1, end], &[]);
        wait_until("both ends know of the payout", || {
            [[1, end], [end, 1]].map(|[own, peer]| {
                network.nodes[own].run_json(&["channel", "sync"]);
                find_channel(&network, own, peer)["phase"] == "closed"
            }) == [true; 2]
        });
        restart_without_ledger(&mut network.nodes[offline_index]);
        network.nodes[absent_end].start();
        network.nodes[0].run(&["reservation", "close", &id]);
        wait_until("the reservation has ended", || {
            network.nodes.iter().for_each(|node| drop(node.run(&["channel", "sync"])));
            network.nodes[0].run_json(&["reservation", "list"])[0].is_null()
        });
    }
}

#[test]
fn end_without_the_ledger_learns_of_the_payout_of_an_idle_channel() {
    let mut network = Network::start_line(2);
    restart_without_ledger(&mut network.nodes[0]);
    network.wait_until_idle();
    network.start_ledger();
    close_channel(&network, [1, 0], &[]);
    sync_until_phase(&network, [1, 0], "closed");
    wait_until("the end without the ledger shows the payout", || {
        network.nodes[0].run(&["channel", "sync"]);
        find_channel(&network, 0, 1)["phase"] == "closed"
    });
}

/// The relay closes its channel with a committed payer that lacks the ledger, and syncs again after 6 s.
fn close_first_hop(network: &mut Network) {
    restart_without_ledger(&mut network.nodes[PAYER]);
    wait_until("the channel is open", || find_channel(network, PAYER, RELAY)["phase"] == "open");
    network.start_ledger();
    close_channel(network, [RELAY, PAYER], &[]);
    for _ in 0..4 {
        visit_ledger(&network.nodes[RELAY]);
        std::thread::sleep(Duration::from_secs(2));
        network.nodes[PAYER].run(&["channel", "sync"]);
    }
}

#[test]
#[ignore = "slow"]
fn committed_lock_on_a_closing_channel_settles_after_the_ledger_fails() {
    let (mut network, link, _) = commit_payment(WHOLE_CENTS);
    close_first_hop(&mut network);
    network.kill_ledger();
    link.set_delay(Duration::ZERO);
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "saved");
    wait_until("the first hop is settled", || {
        find_channel(&network, PAYER, RELAY)["locks"][0].is_null()
    });
}

#[test]
#[ignore = "slow"]
fn channel_with_an_overdue_lock_closes_with_one_end_at_the_ledger() {
    let (mut network, _link, _) = commit_payment(WHOLE_CENTS);
    close_first_hop(&mut network);
    network.advance_ledger_clock(Duration::from_secs(3600));
    sync_until_phase(&network, [RELAY, PAYER], "closed");
}
