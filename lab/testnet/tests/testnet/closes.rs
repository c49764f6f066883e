//! Closes in which only one end reaches the ledger.

use std::time::Duration;

use meshpay_node::api::{CloseMode, Request};
use meshpay_protocol::ledger::ChannelList;
use meshpay_protocol::{ChannelPhase, MemoryStore};
use meshpay_testnet::{Disk, DiskState, Setup};

const FUNDER: usize = 0;
const RELAY: usize = 1;
const VENDOR: usize = 2;

/// The vendor's submission and the ledger's outcome each exceed the largest mesh payload.
#[test]
#[ignore = "slow"]
fn gateway_forwards_the_close_of_a_channel_with_2250_reservations() {
    let funders = [0, 3, 4, 5, 6, 7, 8, 9, 10];
    let channels = Vec::from_iter(funders.iter().chain([&VENDOR]).map(|node| [*node, RELAY]));
    let mut network = Setup { links: channels.clone(), ..Setup::create(11, &channels) }.start();
    for funder in funders {
        (0..250).for_each(|_| _ = network.open_reservation(funder, VENDOR, 1));
        network.stop_node(funder);
    }
    let channel = network.list_channels(VENDOR).remove(0);
    assert_eq!(channel.funding.lock_count, 2250);
    network.set_ledger_reachable(RELAY, true);
    let close = Request::CloseChannel { id: channel.id, mode: CloseMode::Forced };
    network.send_request(RELAY, close).unwrap();
    network.wait_until("the vendor has the outcome", |network| {
        network.advance_time(Duration::from_secs(5));
        matches!(network.list_channels(VENDOR)[0].phase, ChannelPhase::Closed { .. })
    });
}

/// The vendor's phone reaches the ledger once a day, and only while it is out of the relay's range.
#[test]
fn peer_carries_a_close_to_a_connection_elsewhere() {
    const HOUR: Duration = Duration::from_secs(3600);
    let mut network = Setup::create_line(3).start();
    network.open_reservation(FUNDER, VENDOR, 100);
    network.stop_node(FUNDER);
    let id = network.list_channels(VENDOR)[0].id;
    network.disconnect_nodes([RELAY, VENDOR]);
    network.send_request(VENDOR, Request::CloseChannel { id, mode: CloseMode::Forced }).unwrap();
    for _ in 0..5 {
        network.disconnect_nodes([RELAY, VENDOR]);
        network.set_ledger_reachable(VENDOR, true);
        network.advance_time(HOUR);
        network.set_ledger_reachable(VENDOR, false);
        network.advance_time(HOUR);
        network.connect_nodes([RELAY, VENDOR]);
        network.advance_time(22 * HOUR);
    }
    let phases = [RELAY, VENDOR]
        .map(|node| network.list_channels(node).iter().find(|it| it.id == id).unwrap().phase);
    assert!(phases.iter().all(|phase| matches!(phase, ChannelPhase::Closed { .. })), "{phases:?}");
}

#[test]
fn wallet_without_the_ledger_key_finishes_a_close_through_its_peer() {
    close_after_restore(false, true);
}

#[test]
fn wallet_without_the_ledger_key_finishes_a_close_through_a_peer_that_has_lost_its_store() {
    close_after_restore(false, false);
}

#[test]
fn wallet_with_only_the_ledger_key_finishes_a_close_through_its_peer() {
    close_after_restore(true, false);
}

/// The relay forces the close of a channel with a reservation, after the vendor was restored from its phrase.
/// Unless `has_peer_store`, the relay has lost its store too.
fn close_after_restore(has_ledger_key: bool, has_peer_store: bool) {
    let mut network = Setup::create_line(3).start();
    network.open_reservation(FUNDER, VENDOR, 100);
    network.stop_node(FUNDER);
    let id = network.list_channels(VENDOR)[0].id;
    let ledger_key = network.get_info(VENDOR).ledger_key.filter(|_| has_ledger_key);
    let channel_list = ChannelList { ledger_key, is_restored: true, ..ChannelList::default() };
    let disk = Disk { store: MemoryStore::default(), channel_list };
    network.stop_node(VENDOR);
    if !has_peer_store {
        network.restart_node(RELAY, DiskState::Empty);
    }
    network.restart_node(VENDOR, DiskState::Image(Box::new(disk)));
    network.wait_until("the vendor has its channel", |it| !it.list_channels(VENDOR).is_empty());
    network.set_ledger_reachable(RELAY, true);
    network.send_request(RELAY, Request::CloseChannel { id, mode: CloseMode::Forced }).unwrap();
    network.advance_time(Duration::from_secs(26 * 3600));
    network.wait_until("the vendor has the outcome", |network| {
        matches!(network.list_channels(VENDOR)[0].phase, ChannelPhase::Closed { .. })
    });
    assert_eq!(network.get_info(VENDOR).ledger_key, ledger_key);
}
