//! The limits on requests for keys.

use std::time::Duration;

use meshpay_mesh::{Message, Priority};
use meshpay_node::api::{Rejection, Request};
use meshpay_protocol::Amount;
use meshpay_protocol::text::Target;
use meshpay_testnet::{NodeIndex, Setup, TestNetwork};

const KIOSK: NodeIndex = 1;
/// The payload of a key query.
const KEY_QUERY: [u8; 1] = [0x93];

/// Sends `query_count` key queries from `source` to the kiosk. Returns how many it refuses.
fn count_refused_queries(network: &mut TestNetwork, source: NodeIndex, query_count: usize) -> u64 {
    let Ok(Target::Address(address)) = network.get_address(KIOSK).parse() else {
        panic!("expected an address")
    };
    let count_refusals = |network: &mut TestNetwork| {
        network.get_info(KIOSK).statistics.rejection_counts.get_count(Rejection::RequestRateLimit)
    };
    let earlier_count = count_refusals(network);
    let query = Message {
        destination: address.key.to_address(),
        locator: None,
        priority: Priority::Discovery,
        is_deferrable: false,
        lifetime: Duration::from_secs(10),
        carry: None,
        topic: None,
        payload: KEY_QUERY.to_vec(),
    };
    (0..query_count).for_each(|_| network.send_mesh_message(source, query.clone()));
    network.advance_time(Duration::from_millis(100));
    count_refusals(network) - earlier_count
}

#[test]
fn key_queries_are_limited_for_each_link() {
    let mut network = Setup::create_line(3).start();
    let refused_count = count_refused_queries(&mut network, 0, 300);
    assert!((189..=200).contains(&refused_count), "{refused_count} of 300 were refused");
    assert_eq!(count_refused_queries(&mut network, 2, 100), 0, "another link is limited too");
}

#[test]
fn reservation_sends_no_carried_key_request_outside_a_partition() {
    let (funder, vendor) = (0, 5);
    let count_vendor_bytes = |has_request: bool| {
        // The last two relays are out of reach, and only the vendor's address names them.
        let links = vec![[0, 1], [1, 2], [3, 4], [4, 5]];
        let mut network = Setup { links, ..Setup::create_line(6) }.start();
        let request = Request::OpenReservation {
            target: network.get_address(vendor),
            is_routable: false,
            amount: Amount(100),
            max_fee: None,
            timeout: Duration::from_secs(120),
        };
        if has_request {
            network.start_request(funder, request);
        }
        network.advance_time(Duration::from_secs(130));
        network.connect_nodes([2, 3]);
        network.advance_time(Duration::from_secs(60));
        network.get_sent_byte_count(vendor)
    };
    let [idle_byte_count, byte_count] = [false, true].map(count_vendor_bytes);
    assert!(byte_count < idle_byte_count + 150, "{byte_count} against {idle_byte_count} bytes");
}
