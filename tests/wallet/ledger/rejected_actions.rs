//! Actions that the ledger rejects do not hold up other work, at the ledger or at the node.

use std::io::Write;
use std::net::Shutdown;

use meshpay_base::NodeKind;
use meshpay_ledger::limits::MAX_ACTION_COUNT;
use meshpay_ledger::wire::{Request, WIRE_VERSION};
use meshpay_protocol::codec::{Digest, encode_versioned};
use meshpay_protocol::ledger::{Action, Signed, SyncNonce, SyncRequest};
use meshpay_protocol::state::{Opening, Party};
use meshpay_protocol::{Amount, Identity};

use crate::ledger::limits::{connect_to_ledger, finish_request};
use crate::support::network::Network;

#[test]
fn node_accepts_a_proposal_although_each_sync_has_a_rejection() {
    let mut network = Network::start(3, &[]);
    network.start_ledger();
    let [newcomer, kiosk, other] = [0, 1, 2].map(|index| network.nodes[index].get_address());
    for address in [&newcomer, &kiosk] {
        network.run_ledger_command(&["fund", address, "50.00"]);
    }
    network.nodes[1].run_json(&["channel", "sync"]);
    network.nodes[0].run_json(&["channel", "open", &kiosk, "50.00"]);
    for _ in 0..2 {
        let exit = network.nodes[1].run(&["channel", "open", &other, "500.00"]);
        exit.expect_error(1, "less than its deposit");
    }
    assert_eq!(network.run_ledger_command(&["audit"]).parse_json()["in_channels"], 5000);
}

const SYNC_COUNT: usize = 48;

/// A sync of node `index` with `action_count` actions whose signatures are invalid.
fn encode_large_sync_request(network: &Network, index: usize, action_count: usize) -> Vec<u8> {
    network.run_ledger_command(&["fund", &network.nodes[index].get_address(), "0.01"]);
    let [own, peer] = [index, 1 - index]
        .map(|index| Identity::from_seed(&network.nodes[index].home.read_seed().unwrap()));
    let [first, second] =
        [&own, &peer].map(|it| Party { key: it.key(), kind: NodeKind::Phone, deposit: Amount(1) });
    let (opening, signature) = (Opening::new(first, second, 0), own.sign(&Digest([0; 32])));
    let actions = vec![Action::Open { opening, signature }; action_count];
    let sync_request = Signed::sign(&own, SyncRequest::new(SyncNonce([0; 16]), actions));
    encode_versioned(WIRE_VERSION, &Request::SyncRequest(sync_request))
}

/// Queues [`SYNC_COUNT`] copies of `request`, and runs `ledger audit` behind them. The result counts the
/// answered copies.
fn queue_backlog(network: &Network, request: &[u8]) -> impl Fn() -> usize + use<> {
    let mut streams = [(); SYNC_COUNT].map(|()| connect_to_ledger(network));
    streams.iter_mut().for_each(|stream| stream.write_all(request).unwrap());
    for stream in &streams {
        stream.shutdown(Shutdown::Write).unwrap();
        stream.set_nonblocking(true).unwrap();
    }
    // The first command can arrive before the syncs are queued.
    for _ in 0..2 {
        network.run_ledger_command(&["audit"]);
    }
    move || streams.iter().filter(|stream| stream.peek(&mut [0]).is_ok()).count()
}

#[test]
fn small_request_is_served_before_a_backlog_of_large_syncs() {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    let answered_count =
        queue_backlog(&network, &encode_large_sync_request(&network, 0, MAX_ACTION_COUNT))();
    assert!(answered_count < SYNC_COUNT / 2, "the commands waited for {answered_count} visits");
}

#[test]
#[ignore = "slow"]
fn sync_is_served_before_another_nodes_backlog_of_its_size() {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    let [flood, sync_request] =
        [0, 1].map(|index| encode_large_sync_request(&network, index, MAX_ACTION_COUNT / 4));
    let count_answers = queue_backlog(&network, &flood);
    assert!(!finish_request(connect_to_ledger(&network), &sync_request).is_empty());
    let answered_count = count_answers();
    assert!(
        answered_count < SYNC_COUNT / 2,
        "the visit waited for the backlog: {answered_count} visits"
    );
}
