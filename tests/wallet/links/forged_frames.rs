//! The test's own proxy, which has no keys, replaces a frame of an authenticated link.

use std::sync::{Arc, Mutex};

use serde_json::json;

use crate::api::http::send_request;
use crate::links::impersonation::{FRAME, PREFIX};
use crate::support::link::Link;
use crate::support::network::Network;
use crate::support::process::wait_until;
use meshpay_mesh::FRAME_VERSION;
use meshpay_protocol::codec::{decode, encode};

const HAS_SEQUENCE: u8 = 1;
const HAS_SESSION: u8 = 2;
const HAS_SELECTIVE_ACKS: u8 = 4;
const IS_RETRANSMISSION: u8 = 8;
const PROBE_RECORD: [u8; 3] = [0xf8, 1, 6];

type FrameDatagram = ([u8; 3], u8, [[u8; 8]; 2], Vec<u8>);

fn decode_frame(datagram: &[u8]) -> Option<FrameDatagram> {
    decode::<FrameDatagram>(datagram).ok().filter(|it| it.1 == FRAME && !it.3.is_empty())
}

#[test]
fn untagged_frame_is_not_acknowledged_when_the_sequence_wraps() {
    let mut network = Network::start_line(2);
    let link = Link::insert(&mut network, [0, 1]);
    // Present after the forgery: the next sequence that each frame of node 1 has asked for.
    let acknowledgements = Arc::new(Mutex::new(None::<Vec<u8>>));
    network.nodes[0].kill();
    let (shared, mut session) = (acknowledgements.clone(), None);
    link.set_filter(0, move |datagram| {
        let Some((.., sessions, frame)) = decode_frame(datagram) else { return true };
        let (flags, mut acknowledgements) = (frame[0], shared.lock().unwrap());
        if flags & (HAS_SEQUENCE | IS_RETRANSMISSION) == 0 {
            return true;
        }
        let is_forwarded = acknowledgements.is_none();
        let rest = &frame[2 + usize::from(flags & HAS_SELECTIVE_ACKS != 0)..];
        if flags & HAS_SESSION != 0 {
            session = Some([rest[1], rest[2]]);
        } else if let Some(session) = session
            && is_forwarded
            && rest[0] == 0
            // In the upper half, the forged acknowledgement of 0 would name frames that were never sent.
            && frame[1] < 100
        {
            let header = [FRAME_VERSION << 5 | HAS_SEQUENCE | HAS_SESSION, 0, 0];
            let forged = [&header[..], &session, &PROBE_RECORD].concat();
            *datagram = encode::<FrameDatagram>(&(PREFIX, FRAME, sessions, forged));
            *acknowledgements = Some(Vec::new());
        }
        is_forwarded
    });
    let shared = acknowledgements.clone();
    link.set_filter(1, move |datagram| {
        if let Some(acknowledgements) = &mut *shared.lock().unwrap() {
            acknowledgements.extend(decode_frame(datagram).map(|(.., frame)| frame[1]));
        }
        true
    });
    network.nodes[0].start();
    network.wait_until_idle();

    let target = network.nodes[0].get_address();
    let get_acknowledgements = || acknowledgements.lock().unwrap().clone();
    for _ in (0..5000).take_while(|_| get_acknowledgements().is_none()) {
        let id = format!("{:032x}", rand::random::<u128>());
        let request = json!({
            "id": id, "target": target, "amount_cents": 1, "is_first": true, "timeout_ms": 3000
        });
        send_request(&network.nodes[1], "POST", "/v1/payments", &request.to_string());
    }
    let get_acknowledgements = || get_acknowledgements().expect("the sequence has wrapped");
    wait_until("node 1 has sent more frames", || get_acknowledgements().len() >= 4);
    assert!(!get_acknowledgements().contains(&1), "the forged frame was acknowledged");
}
