//! A refused payment ends as `failed`, and a failed one holds no invoice.

use std::time::Duration;

use crate::ledger::closes::{close_channel, find_channel};
use crate::recovery::filings::{PAYER, RELAY, VENDOR, get_status, start_network};
use crate::support::link::Link;
use crate::support::network::{Network, PAYMENT_ID};
use crate::support::process::{Process, wait_until};

/// The payer has committed, its link to the vendor is cut, and the vendor has cancelled the invoice.
/// Returns `None` if the secret arrived first.
fn try_cancelling_committed_payment() -> Option<(Network, Link)> {
    let mut network = start_network();
    let link = Link::insert(&mut network, [PAYER, VENDOR]);
    let (payer, vendor) = (&network.nodes[PAYER], &network.nodes[VENDOR]);
    let (invoice, text) = vendor.create_invoice("8.00", "");
    link.set_delay(Duration::from_millis(700));
    let arguments = ["pay", &text, "--id", PAYMENT_ID, "--timeout", "80"];
    let _payment = Process::spawn(payer.create_command(&arguments));
    wait_until("the payer has committed", || {
        matches!(get_status(payer, PAYMENT_ID).as_str(), Some("committed" | "saved"))
    });
    link.cut();
    vendor.run(&["cancel", &invoice]);
    wait_until("the invoice is decided", || {
        matches!(get_status(vendor, &invoice).as_str(), Some("cancelled" | "paid"))
    });
    (get_status(vendor, &invoice) == "cancelled").then_some((network, link))
}

#[test]
fn refunded_payment_fails_although_a_later_channel_has_not_resumed() {
    let (mut network, link) =
        (0..10).find_map(|_| try_cancelling_committed_payment()).expect("a link is cut in time");
    network.start_ledger();
    close_channel(&network, [PAYER, RELAY], &[]);
    wait_until("the ledger has refunded the lock", || {
        [PAYER, RELAY]
            .iter()
            .for_each(|it| drop(network.nodes[*it].run_json(&["channel", "sync"])));
        let channel = find_channel(&network, PAYER, RELAY);
        channel["phase"] == "closed" && channel["locks"][0].is_null()
    });
    network.open_channel([PAYER, RELAY]);
    network.nodes[RELAY].kill();
    network.nodes[PAYER].kill();
    link.set_delay(Duration::ZERO);
    network.nodes[PAYER].start();
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "failed");
}

#[test]
fn deferred_offer_of_a_failed_payment_does_not_take_its_invoice() {
    let mut network = start_network();
    let address = network.nodes[VENDOR].get_address();
    network.nodes[PAYER].run_json(&["reservation", "open", &address, "10.00"]);
    [RELAY, VENDOR].into_iter().for_each(|index| network.nodes[index].kill());
    network.nodes[VENDOR].start();
    let (_, invoice) = network.nodes[VENDOR].create_invoice("8.00", "");
    wait_until("a payment has failed after the vendor deferred its offer", || {
        let exit = network.nodes[PAYER].run(&["pay", &invoice, "--timeout=3", "--json"]);
        exit.stdout.contains("reached the payee in time")
    });
    network.nodes[PAYER].kill();
    network.nodes[RELAY].start();
    wait_until("the vendor's fence is countersigned", || {
        let channel = find_channel(&network, VENDOR, RELAY);
        channel["phase"] == "open" && channel["is_pending"] == false
    });
    assert_eq!(network.nodes[RELAY].run_json(&["pay", &invoice])["status"], "saved");
}
