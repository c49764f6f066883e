//! A payee that restarts during a close signs no receipt for a lock that it has released.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use meshpay_protocol::Receipt;
use meshpay_protocol::codec::encode_stored;
use meshpay_protocol::limits::OFF_LEDGER_MARGIN;
use meshpay_protocol::message::CompactReceipt;
use rustix::process::Signal;

use crate::cli::outcomes::wipe_store;
use crate::ledger::closes::{close_channel, find_channel};
use crate::support::committed_payment::*;
use crate::support::link::Link;
use crate::support::network::{Network, Node, PAYMENT_ID};
use crate::support::process::{Process, wait_until};

/// Returns the requests that reach the address of the stopped ledger during one sync of the payee.
fn intercept_requests(network: &Network, ledger_address: SocketAddr) -> Vec<Vec<u8>> {
    let listener = TcpListener::bind(ledger_address).unwrap();
    listener.set_nonblocking(true).unwrap();
    let mut command = Process::spawn(network.nodes[PAYEE].create_command(&["channel", "sync"]));
    let mut requests = Vec::new();
    wait_until("the payee's visit has failed", || {
        while let Ok((mut stream, _)) = listener.accept() {
            requests.push(read_bytes(&mut stream));
        }
        !command.is_running()
    });
    assert!(!requests.is_empty());
    requests
}

fn deliver_request(ledger_address: SocketAddr, request: &[u8]) -> Vec<u8> {
    let mut stream = TcpStream::connect(ledger_address).unwrap();
    stream.write_all(request).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    read_bytes(&mut stream)
}

fn read_bytes(stream: &mut TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).unwrap();
    bytes
}

/// Copies the store of the running `node`, and returns the copy's path.
pub fn back_up_store(node: &Node) -> PathBuf {
    let store = node.home.get_data_directory();
    let backup = store.with_extension("backup");
    node.get_process().send_signal(Signal::STOP);
    assert!(Command::new("cp").arg("-a").args([&store, &backup]).status().unwrap().success());
    node.get_process().send_signal(Signal::CONT);
    backup
}

/// Kills `node`, and replaces its store with `backup`.
pub fn restore_store(node: &mut Node, backup: &Path) {
    node.kill();
    let store = node.home.get_data_directory();
    fs::remove_dir_all(&store).unwrap();
    fs::rename(backup, store).unwrap();
}

#[test]
fn delayed_release_of_an_earlier_boot_refunds_no_part_of_a_saved_payment() {
    let (mut network, link, invoice_id) = commit_payment(SPLIT_CENTS);
    let ledger_address = network.nodes[PAYEE].get_ledger_address();
    network.start_ledger();
    close_channel(&network, [RELAY, PAYEE], &[]);
    wait_for_close(&network, RELAY);
    network.kill_ledger();
    network.nodes[PAYEE].run(&["cancel", &invoice_id]);
    let requests = intercept_requests(&network, ledger_address);

    network.nodes[PAYEE].kill();
    network.start_ledger();
    wipe_store(&mut network.nodes[PAYEE]);
    (0..2).for_each(|_| visit_ledger(&network.nodes[PAYEE]));
    network.nodes[PAYEE].get_process().send_signal(Signal::STOP);
    requests.iter().for_each(|request| _ = deliver_request(ledger_address, request));
    network.kill_ledger();
    network.nodes[PAYEE].get_process().send_signal(Signal::CONT);

    link.set_delay(Duration::ZERO);
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "saved");
    network.start_ledger();
    assert_paid_in_full(&network, SPLIT_CENTS);
}

#[test]
#[ignore = "slow"]
fn old_store_of_a_frozen_channel_gives_no_receipt_for_a_released_lock() {
    let (mut network, link, invoice_id) = commit_payment(WHOLE_CENTS);
    network.nodes[PAYER].kill();
    let payee = &network.nodes[PAYEE];
    let backup = back_up_store(payee);
    payee.run(&["cancel", &invoice_id]);
    link.set_delay(Duration::ZERO);
    wait_until("the lock is released", || find_payee_lock(&network, RELAY).is_null());
    link.cut();
    restore_store(&mut network.nodes[PAYEE], &backup);

    network.start_ledger();
    network.nodes[RELAY].run_json(&["channel", "close", "--all"]);
    (0..2).for_each(|_| visit_ledger(&network.nodes[RELAY]));
    network.nodes[RELAY].kill();
    network.nodes[PAYEE].start();
    (0..2).for_each(|_| visit_ledger(&network.nodes[PAYEE]));
    link_payer_to_payee(&mut network);
    // Nothing shows the arrival of a secret that the payee defers.
    std::thread::sleep(Duration::from_secs(3));
    visit_ledger(&network.nodes[PAYEE]);

    network.nodes[RELAY].start();
    wait_until("the payment is final", || {
        network.nodes.iter().for_each(visit_ledger);
        get_payment_status(&network) != "committed"
    });
    assert_eq!(get_payment_status(&network), "failed");
}

#[test]
fn delayed_ledger_response_does_not_reopen_a_closed_channel() {
    let (mut network, link, _) = commit_payment(WHOLE_CENTS);
    network.nodes[PAYER].kill();
    network.nodes[PAYEE].kill();
    network.start_ledger();
    close_channel(&network, [RELAY, PAYEE], &[]);
    (0..2).for_each(|_| visit_ledger(&network.nodes[RELAY]));
    network.nodes[RELAY].kill();
    network.nodes[PAYEE].start();
    (0..2).for_each(|_| visit_ledger(&network.nodes[PAYEE]));

    let payee = &mut network.nodes[PAYEE];
    let ledger_address = payee.get_ledger_address();
    let proxy = TcpListener::bind((ledger_address.ip(), 0)).unwrap();
    payee.kill();
    payee.edit_config(|config| config.ledger = Some(proxy.local_addr().unwrap().into()));
    payee.start();
    // A failed sync makes the payee turn to its peer.
    drop(proxy.accept().unwrap());
    let _command = Process::spawn(payee.create_command(&["channel", "sync"]));
    let (mut stream, _) = proxy.accept().unwrap();
    drop(proxy);
    let response = deliver_request(ledger_address, &read_bytes(&mut stream));

    link.set_delay(Duration::ZERO);
    network.nodes[RELAY].start();
    wait_until("the relay has returned the outcome", || {
        find_channel(&network, PAYEE, RELAY)["phase"] == "closed"
    });
    link.cut();
    stream.write_all(&response).ok();
    drop(stream);
    // This sync starts after the delayed one has ended.
    network.nodes[PAYEE].run(&["channel", "sync"]);
    assert_eq!(find_channel(&network, PAYEE, RELAY)["phase"], "closed");
}

/// The relay has refunded the payer on the payee's release, whose countersignature the cut link has lost.
fn forward_release() -> (Network, Link) {
    for _ in 0..MAX_SETUP_COUNT {
        let (network, link, invoice_id) = commit_payment(WHOLE_CENTS);
        network.nodes[PAYEE].run(&["cancel", &invoice_id]);
        link.set_delay(Duration::from_millis(700));
        wait_until("the relay has the release", || {
            find_channel(&network, RELAY, PAYEE)["locks"][0].is_null()
        });
        link.cut();
        wait_until("the payer is refunded", || {
            find_channel(&network, PAYER, RELAY)["locks"][0].is_null()
        });
        if find_payee_lock(&network, RELAY).is_object() {
            return (network, link);
        }
    }
    panic!("the countersignature arrived before the cut in each of {MAX_SETUP_COUNT} set-ups");
}

#[test]
fn restarted_payee_gives_no_receipt_for_a_release_that_its_relay_has_lost() {
    let (mut network, link) = forward_release();
    wipe_store(&mut network.nodes[RELAY]);
    network.nodes[PAYEE].kill();
    network.nodes[PAYEE].start();
    network.start_ledger();
    close_channel(&network, [PAYEE, RELAY], &[]);
    wait_for_close(&network, RELAY);
    link.set_delay(Duration::ZERO);
    wait_until("the payment is final", || {
        network.nodes.iter().for_each(visit_ledger);
        get_payment_status(&network) != "committed"
    });
    assert_eq!(get_payment_status(&network), "failed");
}

/// Whether the payee has stored the payer's secrets together with `receipt`. No command shows that.
fn has_stored_secrets(network: &Network, receipt: &Receipt) -> bool {
    // Only a `PartSet` holds a receipt in this form. The first byte is the format version.
    let pattern = &encode_stored(&CompactReceipt::new(receipt))[1..];
    fs::read_dir(network.nodes[PAYEE].home.get_data_directory()).unwrap().any(|entry| {
        let bytes = fs::read(entry.unwrap().path()).unwrap_or_default();
        bytes.windows(pattern.len()).any(|window| window == pattern)
    })
}

#[test]
fn old_store_claims_the_part_of_a_saved_payment_without_its_relay() {
    let (mut network, _link, _) = commit_payment(SPLIT_CENTS);
    network.nodes[RELAY].kill();
    let backup = back_up_store(&network.nodes[PAYEE]);
    link_payer_to_payee(&mut network);
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "saved");
    let payment = network.nodes[PAYER].run_json(&["status", PAYMENT_ID]);
    let receipt = payment["receipt"].as_str().unwrap().parse().unwrap();
    restore_store(&mut network.nodes[PAYEE], &backup);
    assert!(!has_stored_secrets(&network, &receipt));
    network.nodes[PAYEE].start();
    wait_until("the payee has the secrets", || has_stored_secrets(&network, &receipt));
    network.start_ledger();
    for _ in 0..7 {
        network.advance_ledger_clock(OFF_LEDGER_MARGIN * 16 / 30);
        (0..3).for_each(|_| visit_ledger(&network.nodes[PAYEE]));
    }
    // The payee knows that its store is old, so only its user starts the window, after the claim expiry (L8c).
    assert_eq!(find_channel(&network, PAYEE, RELAY)["phase"], "closing");
    close_channel(&network, [PAYEE, RELAY], &["--force", "--accept-risk"]);
    for _ in 0..3 {
        (0..3).for_each(|_| visit_ledger(&network.nodes[PAYEE]));
        network.advance_ledger_clock(OFF_LEDGER_MARGIN * 16 / 30);
    }
    visit_ledger(&network.nodes[PAYEE]);
    assert_eq!(find_channel(&network, PAYEE, RELAY)["phase"], "closed");
    assert_eq!(get_payee_gain(&network, SPLIT_CENTS), SPLIT_CENTS, "the payee has every part");
}
