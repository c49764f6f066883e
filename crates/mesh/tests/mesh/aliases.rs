//! Messages whose header names an alias in place of their source.

use meshpay_base::Address;
use meshpay_mesh::{Alias, Event, Locator, Message};

use crate::network::*;

const ALIAS: Alias = Alias { address: Address([9; 6]), initial_hop_count: 7 };
const UNLINKED_NODE: usize = 5;

/// A line in which node 0 has sent a message to `destination` under [`ALIAS`].
fn send_from_alias(destination: usize) -> Network {
    let mut network = Network::new("PPKKPP");
    network.connect_path(&[0, 1, 2, 3, 4]);
    network.run_for_ms(60_000);
    network.events.clear();
    network.send_from(0, Some(ALIAS), create_message(destination, b"request"));
    network.run_for_ms(5000);
    network
}

fn list_events(network: &Network, node: usize) -> Vec<Event> {
    network.events.iter().filter(|it| it.1 == node).map(|it| it.2.clone()).collect()
}

#[test]
fn only_the_destination_can_reply_to_an_alias() {
    let mut network = send_from_alias(4);
    let is_request = |event: &Event| matches!(event, Event::Delivered { source, .. } if *source == ALIAS.address);
    assert!(list_events(&network, 4).iter().any(is_request));
    for sender in [3, 4] {
        let (destination, locator) = (ALIAS.address, Some(Locator::RETURN_PATH));
        network.send(sender, Message { destination, locator, ..create_message(0, b"reply") });
    }
    network.run_for_ms(1000);
    let expected = Event::Replied { source: get_address(4), payload: b"reply".to_vec() };
    assert_eq!(list_events(&network, 0), [expected]);
}

#[test]
fn owner_of_an_alias_is_told_that_its_message_found_no_route() {
    let expected = Event::Undeliverable { destination: get_address(UNLINKED_NODE) };
    assert_eq!(list_events(&send_from_alias(UNLINKED_NODE), 0), [expected]);
}

/// A payer's messages for its payments use an alias, and those of its channel with the same neighbor do not.
#[test]
fn messages_under_an_alias_do_not_displace_another_for_the_same_neighbor() {
    let mut network = Network::new("KK");
    network.connect(0, 1);
    network.run_for_ms(5000);
    // Together they exceed the limit of any queue.
    for topic in 1..=1000 {
        network.send_from(
            0,
            Some(ALIAS),
            Message { topic: Some(topic), ..create_message(1, &[0; 400]) },
        );
    }
    network.send(0, Message { topic: Some(0), ..create_message(1, b"resume") });
    network.run_for_ms(30_000);
    let index = network.iter_deliveries(1).position(|(_, payload)| payload == b"resume");
    assert!(index.is_some_and(|index| index < 30), "the delivery's index is {index:?}");
}
