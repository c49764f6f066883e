//! The secrets that a saved payer files for an open part (M5), while its relay has no link to the payee.

use std::fs;
use std::time::Duration;

use meshpay_ledger::wire::{Request, WIRE_VERSION};
use meshpay_protocol::SecretHash;
use meshpay_protocol::codec::decode_versioned;
use meshpay_protocol::ledger::Action;

use crate::api::runtime::build_clock_shim;
use crate::ledger::closes::find_channel;
use crate::support::committed_payment::*;
use crate::support::ledger_proxy::LedgerProxy;
use crate::support::link::Link;
use crate::support::network::{DEPOSIT_CENTS, Network, PAYMENT_ID};
use crate::support::process::wait_until;

const HOUR: Duration = Duration::from_secs(60 * 60);
const DAY: Duration = Duration::from_secs(24 * HOUR.as_secs());

/// The hash of the first lock in a state that was submitted through `proxy`.
fn find_submitted_hash(proxy: &LedgerProxy) -> Option<SecretHash> {
    proxy.list_requests().iter().find_map(|request| {
        let Ok(Request::SyncRequest(sync_request)) = decode_versioned(WIRE_VERSION, request) else {
            return None;
        };
        sync_request.body.actions.iter().find_map(|action| {
            let Action::Submit { submission, .. } = action else { return None };
            let mut locks = submission.evidence.state.sides.iter().flat_map(|it| it.locks.values());
            Some(locks.next()?.lock.condition.hash)
        })
    })
}

/// The direct part has saved the payment, and a day later the payer has filed the secrets and stopped.
/// Returns the payer's proxy, and the cut link between relay and payee.
fn start_with_filed_secrets() -> (Network, LedgerProxy, Link) {
    let (mut network, link, _) = commit_payment(SPLIT_CENTS);
    link_payer_to_payee(&mut network);
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "saved");
    network.start_ledger();
    network.advance_ledger_clock(DAY);
    let proxy = LedgerProxy::start(&mut network.nodes[PAYER]);
    visit_ledger(&network.nodes[PAYER]);
    network.nodes[PAYER].kill();
    (network, proxy, link)
}

#[test]
fn wiped_payee_is_paid_by_secrets_whose_filing_does_not_name_the_lock() {
    let (mut network, proxy, _link) = start_with_filed_secrets();
    let relay_proxy = LedgerProxy::start(&mut network.nodes[RELAY]);
    network.nodes[PAYEE].kill();
    fs::remove_dir_all(network.nodes[PAYEE].home.get_data_directory()).unwrap();
    network.nodes[PAYEE].start();
    let part_cents = find_channel(&network, RELAY, PAYEE)["locks"][0]["amount_cents"].as_i64();
    network.advance_ledger_clock(30 * DAY);
    // Each node makes the further syncs by itself.
    visit_ledger(&network.nodes[RELAY]);
    wait_until("the payee's channel is closed", || {
        visit_ledger(&network.nodes[PAYEE]);
        find_channel(&network, PAYEE, RELAY)["phase"] == "closed"
    });
    let expected_cents = DEPOSIT_CENTS + part_cents.unwrap();
    wait_until("the ledger has paid the part", || {
        network.nodes[PAYEE].run_json(&["balance"])["account_cents"] == expected_cents
    });
    let SecretHash(hash) = find_submitted_hash(&relay_proxy).unwrap();
    let has_hash = |request: &Vec<u8>| request.windows(hash.len()).any(|window| window == hash);
    assert!(!proxy.list_requests().iter().any(has_hash), "the payer's visit names the lock");
}

#[test]
fn wiped_payee_is_paid_by_filed_secrets_after_a_downtime_of_the_ledger() {
    let (mut network, _proxy, _link) = start_with_filed_secrets();
    let part_cents = find_channel(&network, RELAY, PAYEE)["locks"][0]["amount_cents"].as_i64();
    [RELAY, PAYEE].into_iter().for_each(|node| network.nodes[node].kill());
    fs::remove_dir_all(network.nodes[PAYEE].home.get_data_directory()).unwrap();
    let library = build_clock_shim(network.directory.path());
    network.start_ledger_with(|command| {
        command.arg("--accept-clock-jump").env("LD_PRELOAD", &library);
        command.env("WALL_OFFSET_S", (70 * DAY).as_secs().to_string());
    });
    network.advance_ledger_clock(28 * DAY);
    network.nodes[RELAY].start();
    wait_until("the relay has submitted", || {
        visit_ledger(&network.nodes[RELAY]);
        find_channel(&network, RELAY, PAYEE)["phase"] == "disputed"
    });
    network.advance_ledger_clock(28 * DAY);
    network.nodes[PAYEE].start();
    wait_until("the payee's lock has ended", || {
        visit_ledger(&network.nodes[PAYEE]);
        let channel = find_channel(&network, PAYEE, RELAY);
        channel["phase"] == "closed" && channel["locks"][0].is_null()
    });
    let expected_cents = DEPOSIT_CENTS + part_cents.unwrap();
    wait_until("the ledger has paid the part", || {
        visit_ledger(&network.nodes[PAYEE]);
        find_channel(&network, PAYEE, RELAY)["own_payout_cents"] == expected_cents
    });
}

#[test]
fn relay_keeps_its_channel_with_a_payee_that_holds_the_proof() {
    let (network, _proxy, _link) = start_with_filed_secrets();
    for (duration, node) in [(28 * DAY + HOUR, PAYEE), (DAY, RELAY)] {
        network.advance_ledger_clock(duration);
        (0..5).for_each(|_| visit_ledger(&network.nodes[node]));
    }
    assert_eq!(find_channel(&network, RELAY, PAYEE)["phase"], "open");
}

#[test]
fn rebooted_relay_submits_for_filed_secrets_in_its_second_exchange() {
    let (mut network, _proxy, _link) = start_with_filed_secrets();
    let proxy = LedgerProxy::start(&mut network.nodes[RELAY]);
    [RELAY, PAYEE].into_iter().for_each(|node| network.nodes[node].kill());
    network.advance_ledger_clock(30 * DAY);
    let start_index = proxy.get_request_count();
    network.nodes[RELAY].start();
    wait_until("the relay has submitted", || {
        visit_ledger(&network.nodes[RELAY]);
        find_submitted_hash(&proxy).is_some()
    });
    let requests = proxy.list_requests();
    let mut syncs = requests[start_index..].iter().filter_map(|request| {
        let Ok(Request::SyncRequest(sync_request)) = decode_versioned(WIRE_VERSION, request) else {
            return None;
        };
        Some(sync_request.body.actions.iter().any(|action| matches!(action, Action::Submit { .. })))
    });
    assert_eq!(syncs.position(|has_submission| has_submission), Some(1));
}
