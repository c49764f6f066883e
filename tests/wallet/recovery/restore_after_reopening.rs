//! A wallet that is restored without the ledger after a reopening, with a reservation on its closed channel.

use std::time::Duration;

use crate::cli::funds::get_figures;
use crate::cli::owned::{assert_only_channel_funds, wait_for_open_channel};
use crate::ledger::closed_last_hop::{close_last_hop, cut_off_from_ledger, start_reserved_line};
use crate::ledger::closes::{find_channel, restore_from_phrase};
use crate::support::committed_payment::{PAYEE, PAYER, RELAY};
use crate::support::link::Link;
use crate::support::network::{FEE_CENTS, Network};
use crate::support::process::wait_until;

const RESERVED_CENTS: i64 = 700 + FEE_CENTS;

fn close_first_hop(network: &Network) {
    network.nodes[PAYER].run(&["channel", "close", "--all"]);
    wait_until("both ends have the outcome", || {
        let unclosed_counts = [PAYER, RELAY].map(|index| {
            let channels = network.nodes[index].run_json(&["channel", "sync"]);
            channels.as_array().unwrap().iter().filter(|it| it["phase"] != "closed").count()
        });
        unclosed_counts == [0, 1]
    });
}

fn open_first_hop(network: &Network, deposit: &str) {
    for [own, peer] in [[PAYER, RELAY], [RELAY, PAYER]] {
        let address = network.nodes[peer].get_address();
        network.nodes[own].run_json(&[
            "channel",
            "open",
            &address,
            deposit,
            "--peer-deposit",
            deposit,
        ]);
    }
}

/// Returns a line of three whose payer has reserved 7.00, moved 15.00 of its payout into a new channel,
/// run `use_channel`, been restored and learned `channel_count` channels, and the payee's link, which is cut.
pub fn restore_after_reopening(
    channel_count: usize,
    use_channel: impl FnOnce(&Network),
) -> (Network, Link) {
    let mut network = Network::start_line(3);
    let link = Link::insert(&mut network, [RELAY, PAYEE]);
    let payee_address = network.nodes[PAYEE].get_address();
    let payer = &network.nodes[PAYER];
    payer.run_json(&["reservation", "automatic", "off"]);
    wait_until("a route exists", || {
        payer.run(&["pay", &payee_address, "1.00", "--quote"]).code == Some(0)
    });
    payer.run_json(&["reservation", "open", &payee_address, "7.00"]);
    link.cut();
    network.start_ledger();
    close_first_hop(&network);
    open_first_hop(&network, "15.00");
    use_channel(&network);
    network.nodes[..PAYEE].iter().for_each(cut_off_from_ledger);
    network.nodes[RELAY].kill();
    network.nodes[RELAY].start();
    restore_from_phrase(&mut network, PAYER);
    wait_until("the payer knows its channels", || {
        network.nodes[PAYER].run_json(&["channel", "list"]).as_array().unwrap().len()
            == channel_count
    });
    if channel_count > 1 {
        wait_for_open_channel(&network.nodes[PAYER]);
    }
    (network, link)
}

#[test]
fn invoice_does_not_wait_for_a_channel_that_was_replaced_before_the_restore() {
    let (mut network, _link) = restore_after_reopening(2, |_| ());
    let payer = &mut network.nodes[PAYER];
    for _ in 0..2 {
        let (id, _) = payer.create_invoice("1.00", "");
        payer.kill();
        payer.start();
        wait_until("the invoice has expired", || {
            payer.run(&["status", &id, "--json"]).parse_json()["status"] == "expired"
        });
    }
    network.pay_invoice(RELAY, PAYER, "1.00");
}

/// Checks the payer's money while it cannot read its account, and after its reservation has returned there through a
/// gateway. `balance_cents` is that of its open channel.
fn check_channel_funds((mut network, link): (Network, Link), balance_cents: i64) {
    wait_until("the relay has passed the outcome on", || {
        get_figures(&network.nodes[PAYER], ["reserved_cents"]) != [0]
    });
    assert_only_channel_funds(&network.nodes[PAYER], balance_cents + RESERVED_CENTS);
    let ledger = network.nodes[PAYEE].home.read_config().unwrap().ledger;
    network.nodes[RELAY].restart_with(|config| config.ledger = ledger);
    link.set_delay(Duration::ZERO);
    wait_until("the reservation has returned", || {
        network.nodes.iter().for_each(|node| _ = node.run(&["channel", "sync"]));
        get_figures(&network.nodes[PAYER], ["reserved_cents"]) == [0]
    });
    network.nodes.iter_mut().for_each(|node| node.kill());
    network.nodes[PAYER].start();
    assert_only_channel_funds(&network.nodes[PAYER], balance_cents);
}

#[test]
fn restored_wallet_does_not_count_a_withdrawn_payout() {
    let restored = restore_after_reopening(2, |network| {
        network.run_ledger_command(&["withdraw", &network.nodes[PAYER].get_address(), "5.00"]);
    });
    check_channel_funds(restored, 1500);
}

fn spend_and_close(network: &Network) {
    wait_for_open_channel(&network.nodes[PAYER]);
    network.pay_invoice(PAYER, RELAY, "12.00");
    close_first_hop(network);
}

#[test]
fn wallet_restored_after_two_reopenings_counts_no_spent_money() {
    let restored = restore_after_reopening(2, |network| {
        spend_and_close(network);
        open_first_hop(network, "3.00");
    });
    check_channel_funds(restored, 300);
}

#[test]
fn wallet_restored_after_the_close_of_its_reopened_channel_counts_no_spent_money() {
    check_channel_funds(restore_after_reopening(1, spend_and_close), 0);
}

#[test]
fn invoice_of_a_restored_node_is_final_beside_a_closed_channel_without_a_successor() {
    let (mut network, link, _) = start_reserved_line();
    link.cut();
    close_last_hop(&mut network);
    network.nodes[RELAY..].iter().for_each(cut_off_from_ledger);
    network.nodes[2].kill();
    network.nodes[2].start();
    restore_from_phrase(&mut network, RELAY);
    link.set_delay(Duration::ZERO);
    let wait_for_channels = |network: &Network| {
        wait_until("both peers have answered", || {
            find_channel(network, RELAY, 0)["phase"] == "open"
                && find_channel(network, RELAY, 2)["phase"] == "closed"
        });
    };
    wait_for_channels(&network);
    let (id, _) = network.nodes[RELAY].create_invoice("2.00", "");
    network.nodes[RELAY].kill();
    network.nodes[RELAY].start();
    wait_for_channels(&network);
    let invoice = network.nodes[RELAY].run(&["status", &id, "--json"]).parse_json();
    assert_ne!(invoice["status"], "checking", "the invoice is final");
}
