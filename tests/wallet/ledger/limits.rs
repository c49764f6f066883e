//! Large requests, idle connections and slow uplinks at the ledger's socket.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use meshpay_ledger::RequestError;
use meshpay_ledger::limits::{MAX_CONNECTION_COUNT, TRANSFER_TIMEOUT};
use meshpay_ledger::wire::{Reply, Request, Response, WIRE_VERSION};
use meshpay_protocol::codec::{Digest, decode_versioned, encode_versioned};
use meshpay_protocol::ledger::{Action, Signed, Submission, SyncNonce, SyncRequest};
use meshpay_protocol::limits::MAX_OPERATION_COUNT;
use meshpay_protocol::state::{Opening, Operation, Party, SignedState};
use meshpay_protocol::{Amount, Identity};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::support::network::Network;

fn encode_sync_request(sync_request: SyncRequest) -> Vec<u8> {
    encode_versioned(
        WIRE_VERSION,
        &Request::SyncRequest(Signed::sign(&Identity::from_seed(&[1; 32]), sync_request)),
    )
}

/// Sends `request` as the end of the input of `stream`, and returns the encoded response.
pub fn finish_request(mut stream: TcpStream, request: &[u8]) -> Vec<u8> {
    stream.write_all(request).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    let mut response = Vec::new();
    stream.read_to_end(&mut response).unwrap();
    response
}

pub fn connect_to_ledger(network: &Network) -> TcpStream {
    TcpStream::connect(network.nodes[0].get_ledger_address()).unwrap()
}

#[test]
fn request_that_decodes_to_many_times_its_size_is_refused() {
    let mut network = Network::start_line(2);
    network.start_ledger();
    let [first, second] = [1, 2].map(|seed| Party {
        key: Identity::from_seed(&[seed; 32]).key(),
        kind: meshpay_base::NodeKind::Phone,
        deposit: Amount(1),
    });
    let opening = Opening::new(first, second, 0);
    // Each list, and the number of actions, is within its own limit.
    let list = Some(vec![Operation::Close; MAX_OPERATION_COUNT]);
    let submission = Box::new(Submission::new(SignedState { list, ..SignedState::new(&opening) }));
    let actions = vec![Action::Submit { channel: opening.to_channel_id(), submission }; 1000];
    let request = encode_sync_request(SyncRequest::new(SyncNonce([0; 16]), actions));
    let response = finish_request(connect_to_ledger(&network), &request);
    let error =
        decode_versioned::<Response>(WIRE_VERSION, &response).unwrap().map(drop).unwrap_err();
    assert!(
        matches!(&error, RequestError::Malformed(cause) if cause.contains("memory limit")),
        "{error}"
    );
}

#[test]
fn idle_connections_do_not_block_a_sync() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let mut network = Network::start_line(2);
    network.start_ledger();
    let _streams =
        Vec::from_iter((0..=2 * MAX_CONNECTION_COUNT).map(|_| connect_to_ledger(&network)));
    assert_eq!(network.nodes[0].run_json(&["channel", "sync"]).as_array().unwrap().len(), 1);
}

#[test]
#[ignore = "slow"]
fn request_that_arrives_steadily_may_outlast_the_transfer_timeout() {
    const PART_COUNT: u32 = 44;
    let mut network = Network::start_line(2);
    network.start_ledger();
    let known_funding = vec![Digest([0; 32]); 6000];
    let request = encode_sync_request(SyncRequest {
        known_funding,
        ..SyncRequest::new(SyncNonce([0; 16]), Vec::new())
    });
    let mut stream = connect_to_ledger(&network);
    for part in request.chunks(request.len() / PART_COUNT as usize) {
        stream.write_all(part).unwrap();
        std::thread::sleep(TRANSFER_TIMEOUT / (PART_COUNT - 2));
    }
    let response =
        decode_versioned::<Response>(WIRE_VERSION, &finish_request(stream, &[])).unwrap();
    let reply = response.unwrap().decrypt(&Identity::from_seed(&[1; 32]));
    assert!(matches!(reply, Some(Reply::View(_))), "{reply:?}");
}
