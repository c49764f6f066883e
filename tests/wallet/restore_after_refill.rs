//! A wallet that is restored without the ledger after a refill, with a reservation on its closed channel.

use std::time::Duration;

use crate::closed_last_hop::cut_off_from_ledger;
use crate::closes::{close_channel, find_channel, restore_from_phrase};
use crate::committed_payment::{PAYEE, PAYER, RELAY};
use crate::funds::get_figures;
use crate::link::Link;
use crate::network::{DEPOSIT_CENTS, Network};
use crate::owned::{get_owned_cents, wait_for_open_channel};
use crate::process::wait_until;

/// Returns a line of three whose payer has reserved 7.00, moved 15.00 of its payout into a new channel
/// and been restored, and the payee's link, which is cut.
fn restore_after_refill() -> (Network, Link) {
    let mut network = Network::start_line(3);
    let link = Link::insert(&mut network, [RELAY, PAYEE]);
    let [payer_address, relay_address, payee_address] =
        [PAYER, RELAY, PAYEE].map(|index| network.nodes[index].get_address());
    let payer = &network.nodes[PAYER];
    payer.run_json(&["reservation", "automatic", "off"]);
    wait_until("a route exists", || {
        payer.run(&["pay", &payee_address, "1.00", "--quote"]).code == Some(0)
    });
    payer.run_json(&["reservation", "open", &payee_address, "7.00"]);
    link.cut();
    network.start_ledger();
    close_channel(&network, [PAYER, RELAY], &[]);
    let [payer, relay] = [PAYER, RELAY].map(|index| &network.nodes[index]);
    wait_until("both ends have the outcome", || {
        [payer, relay].iter().for_each(|node| _ = node.run(&["channel", "sync"]));
        find_channel(&network, PAYER, RELAY)["phase"] == "closed"
            && find_channel(&network, RELAY, PAYER)["phase"] == "closed"
    });
    for (node, peer) in [(payer, &relay_address), (relay, &payer_address)] {
        node.run_json(&["channel", "open", peer, "15.00", "--peer-deposit", "15.00"]);
    }
    cut_off_from_ledger(payer);
    cut_off_from_ledger(relay);
    network.nodes[RELAY].kill();
    network.nodes[RELAY].start();
    restore_from_phrase(&mut network, PAYER);
    wait_until("the payer knows both channels", || {
        network.nodes[PAYER].run_json(&["channel", "list"]).as_array().unwrap().len() == 2
    });
    wait_for_open_channel(&network.nodes[PAYER]);
    (network, link)
}

#[test]
fn invoice_does_not_wait_for_a_channel_that_was_replaced_before_the_restore() {
    let (mut network, _link) = restore_after_refill();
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

#[test]
fn restored_wallet_owns_the_part_of_a_payout_that_its_new_channel_left() {
    let (mut network, link) = restore_after_refill();
    let ledger = network.nodes[PAYEE].home.read_config().unwrap().ledger;
    network.nodes[RELAY].kill();
    network.nodes[RELAY].edit_config(|config| config.ledger = ledger);
    network.nodes[RELAY].start();
    for is_reserved in [true, false] {
        wait_until("the relay has passed the outcome on", || {
            network.nodes.iter().for_each(|node| _ = node.run(&["channel", "sync"]));
            (get_figures(&network.nodes[PAYER], ["reserved_cents"]) != [0]) == is_reserved
        });
        assert_eq!(get_owned_cents(&network.nodes[PAYER]), DEPOSIT_CENTS);
        link.set_delay(Duration::ZERO);
    }
}
