//! The limit on anonymous requests for a node's key.

use std::time::Duration;

use meshpay_mesh::{Message, Priority};
use meshpay_node::api::Rejection;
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
