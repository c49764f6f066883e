//! The direct syncs of a node whose connection is down.

use std::collections::BTreeSet;
use std::time::Duration;

use meshpay_node::api::{LedgerRoute, Request};
use meshpay_testnet::{NodeIndex, Setup, TestNetwork};

const KIOSK: NodeIndex = 1;
const MINUTE: Duration = Duration::from_secs(60);

fn count_signed_syncs(network: &TestNetwork) -> usize {
    BTreeSet::from_iter(network.get_sync_nonces(KIOSK).iter().map(|nonce| nonce.0)).len()
}

#[test]
fn offline_kiosk_tries_every_minute_and_signs_once_an_hour() {
    let mut network = Setup::create_line(3).start();
    network.advance_time(10 * MINUTE);
    let (attempt_count, signed_count) =
        (network.get_sync_nonces(KIOSK).len(), count_signed_syncs(&network));
    network.advance_time(180 * MINUTE);
    assert!(network.get_sync_nonces(KIOSK).len() - attempt_count >= 179);
    assert_eq!(count_signed_syncs(&network) - signed_count, 3);
}

#[test]
fn new_sync_follows_the_answer_to_a_resent_request() {
    let mut network = Setup::create_line(3).start();
    network.advance_time(30 * MINUTE);
    let signed_count = count_signed_syncs(&network);
    network.set_ledger_reachable(KIOSK, true);
    let delay = network.wait_until("the kiosk is online", |network| {
        network.get_info(KIOSK).ledger_route == LedgerRoute::Direct
    });
    assert!(delay <= MINUTE + Duration::from_secs(1), "{delay:?}");
    assert_eq!(count_signed_syncs(&network), signed_count);
    network.advance_time(Duration::from_secs(1));
    assert_eq!(count_signed_syncs(&network), signed_count + 1);
}

#[test]
fn command_gets_a_new_request() {
    let mut network = Setup::create_line(3).start();
    network.advance_time(30 * MINUTE);
    let signed_count = count_signed_syncs(&network);
    network.send_request(KIOSK, Request::SyncLedger).unwrap_err();
    assert_eq!(count_signed_syncs(&network), signed_count + 1);
}
