mod timing;

use std::cell::RefCell;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use meshpay_base::{Instant, LinkId};
use meshpay_emulator_client::{Client, Event, wire};
use meshpay_scenario::{
    Channel, Contact, Contacts, Fault, FaultKind, Node, NodeKind, SECOND_US, Scenario, Settings,
};

use super::hub::Hub;
use super::peers::{PROBE_NODE, Probe};
use super::shard::Shard;
use super::{Gateway, Outage};

/// Two nodes that are in range for the whole minute, on a lossless radio.
fn build_scenario() -> Scenario {
    let mut settings = Settings::new("pair", 60 * SECOND_US);
    settings.link.loss_rate = 0.0;
    let mut scenario = Scenario::new(settings, vec![Node::new(NodeKind::Phone); 2]);
    let contact = Contact { start_us: 0, end_us: 60 * SECOND_US, node_a: 0, node_b: 1 };
    scenario.contacts = Contacts::Stored(vec![contact]);
    scenario
}

/// A hub and two clients on a virtual clock. Each client has its own gateway.
struct Network<'a> {
    hub: Hub<'a>,
    shard: Shard,
    now: Instant,
    clients: [Client; 2],
    events: [Vec<Event>; 2],
    is_paused: [bool; 2],
    is_partitioned: [bool; 2],
}

fn get_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], index as u16).into()
}

impl<'a> Network<'a> {
    fn new(scenario: &'a Scenario) -> Self {
        let now = Instant(0);
        let (hub, mut shard) = (Hub::new(scenario, 1), Shard::default());
        for index in 0..2 {
            let announcement = wire::encode_envelope(PROBE_NODE, &Probe::default());
            shard.handle_datagram(now, get_address(index), &announcement);
        }
        let clients = [0, 1].map(|node| Client::new(node, 10, now));
        let (is_paused, is_partitioned) = Default::default();
        Self { hub, shard, now, clients, events: Default::default(), is_paused, is_partitioned }
    }

    /// Returns the network at time 1 s, and the link between the nodes.
    fn connect(scenario: &'a Scenario) -> (Self, LinkId) {
        let mut network = Self::new(scenario);
        network.hub.start_clock(network.now, -100_000);
        network.advance_ms(1100);
        let [Event::LinkUp { link, .. }] = network.take_events(0)[..] else { panic!("no link") };
        assert_eq!(network.take_events(1).len(), 1);
        (network, link)
    }

    fn advance_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now = self.now + Duration::from_millis(1);
            self.hub.handle_timeout(self.now);
            self.exchange_messages();
            let datagrams = RefCell::new(Vec::new());
            self.shard.flush_datagrams(self.now, |to, bytes| {
                datagrams.borrow_mut().push((usize::from(to.port()), bytes.to_vec()));
            });
            for (index, datagram) in datagrams.into_inner() {
                self.deliver_datagram(index, &datagram);
            }
            (0..2).for_each(|index| self.poll_client(index));
        }
    }

    fn receive_datagram(&mut self, source: SocketAddr, datagram: &[u8]) {
        self.shard.handle_datagram(self.now, source, datagram);
        self.exchange_messages();
    }

    fn exchange_messages(&mut self) {
        self.shard.reports.drain(..).for_each(|report| self.hub.handle_report(self.now, report));
        for (_, instruction) in self.hub.instructions.drain(..) {
            self.shard.handle_instruction(self.now, instruction);
        }
    }

    fn deliver_datagram(&mut self, index: usize, datagram: &[u8]) {
        for envelope in wire::split_envelopes(datagram).map(Result::unwrap) {
            if self.is_partitioned[index] {
                return;
            } else if envelope.node == PROBE_NODE {
                self.receive_datagram(get_address(index), envelope.bytes);
            } else if !self.is_paused[index] {
                self.clients[index].handle_datagram(self.now, envelope.bytes).unwrap();
            }
        }
    }

    fn poll_client(&mut self, index: usize) {
        let client = &mut self.clients[index];
        client.handle_timeout(self.now);
        self.events[index].extend(std::iter::from_fn(|| client.poll_event()));
        while let Some(datagram) = self.clients[index].poll_datagram(self.now) {
            if !self.is_paused[index] && !self.is_partitioned[index] {
                self.receive_datagram(get_address(index), &datagram);
            }
        }
    }

    fn take_events(&mut self, index: usize) -> Vec<Event> {
        std::mem::take(&mut self.events[index])
    }
}

#[test]
fn frame_is_delivered_once_and_returns_its_credit() {
    let scenario = build_scenario();
    let (mut network, link) = Network::connect(&scenario);
    network.clients[0].send_frame(link, vec![7; 100], 0);
    network.advance_ms(1000);
    assert_eq!(network.take_events(0), [Event::Drained { link, frame_count: 1 }]);
    assert_eq!(network.take_events(1), [Event::Frame { link, bytes: vec![7; 100] }]);
    let performance = network.hub.into_summary(network.now).performance;
    assert_eq!((performance.frame_count, network.shard.retransmission_count), (1, 0));
    assert!((1..=1000).contains(&performance.lag_max_us), "the clock advances in steps of 1 ms");
}

#[test]
fn gateway_is_lagging_while_its_probes_report_a_long_round_trip() {
    let emulator = UdpSocket::bind("127.0.0.1:0").unwrap();
    let gateway = Gateway::start(emulator.local_addr().unwrap()).unwrap();
    let mut buffer = [0; 256];
    let (_, address) = emulator.recv_from(&mut buffer).unwrap();
    for (round_trip_us, is_lagging) in [(100_000, true), (3000, false)] {
        let probe = wire::encode_envelope(PROBE_NODE, &Probe { sent_us: Some(1), round_trip_us });
        emulator.send_to(&probe, address).unwrap();
        while !buffer.starts_with(&probe) {
            emulator.recv(&mut buffer).unwrap();
        }
        assert_eq!(gateway.is_lagging(), is_lagging);
    }
}

#[test]
fn pre_storm_link_starts_when_its_later_node_joins() {
    let mut scenario = build_scenario();
    scenario.settings.pre_storm_us = 10 * SECOND_US;
    scenario.channels.push(Channel::new([0, 1], [1, 1]));
    let mut network = Network::new(&scenario);
    network.advance_ms(10);
    network.hub.start_clock(network.now, -10_001_000);
    network.advance_ms(4);
    assert_eq!(network.events, [[], []]);
    network.advance_ms(2);
    assert!(network.events.iter().all(|events| matches!(events[..], [Event::LinkUp { .. }])));
}

#[test]
fn paused_node_keeps_its_link_and_64_kib_of_frames() {
    let scenario = build_scenario();
    let (mut network, link) = Network::connect(&scenario);
    network.is_paused[1] = true;
    for index in 0..200 {
        network.clients[0].send_frame(link, vec![index; 512], 0);
        network.advance_ms(20);
    }
    network.is_paused[1] = false;
    network.advance_ms(3000);
    let expected: Vec<_> =
        (0..128).map(|index| Event::Frame { link, bytes: vec![index; 512] }).collect();
    assert_eq!(network.take_events(1), expected);
    assert_eq!(network.take_events(0), vec![Event::Drained { link, frame_count: 1 }; 200]);
}

#[test]
fn new_session_ends_the_link_and_sets_up_another() {
    let scenario = build_scenario();
    let (mut network, _) = Network::connect(&scenario);
    network.clients[1] = Client::new(1, 20, network.now);
    network.advance_ms(1100);
    assert!(matches!(network.take_events(0)[..], [Event::LinkDown { .. }, Event::LinkUp { .. }]));
    assert!(matches!(network.take_events(1)[..], [Event::LinkUp { .. }]));

    let delayed_hello = Client::new(1, 10, network.now).poll_datagram(network.now).unwrap();
    network.receive_datagram(get_address(1), &delayed_hello);
    network.advance_ms(3000);
    assert_eq!(network.events, [[], []]);
}

#[test]
fn node_has_no_links_while_a_fault_holds_it_down() {
    let mut scenario = build_scenario();
    let (time_us, duration_us) = (2 * SECOND_US, 10 * SECOND_US);
    scenario.faults.push(Fault { time_us, node: 1, kind: FaultKind::Reboot, duration_us });
    let (mut network, link) = Network::connect(&scenario);
    network.advance_ms(2000);
    network.clients[1] = Client::new(1, 20, network.now);
    network.advance_ms(9000);
    assert_eq!(network.take_events(0), [Event::LinkDown { link }]);
    network.advance_ms(3000);
    assert!(matches!(network.take_events(0)[..], [Event::LinkUp { .. }]));
}

#[test]
fn partition_ends_links_at_both_ends_and_is_reported() {
    let scenario = build_scenario();
    let (mut network, _) = Network::connect(&scenario);
    network.is_partitioned[1] = true;
    network.advance_ms(10_000);
    network.is_partitioned[1] = false;
    network.advance_ms(5000);
    for index in 0..2 {
        let events = network.take_events(index);
        assert!(matches!(events[..], [Event::LinkDown { .. }, Event::LinkUp { .. }]), "{events:?}");
    }
    let outages = network.hub.into_summary(network.now).outages;
    let [outage] = &outages[..] else { panic!("expected one outage: {outages:?}") };
    assert_eq!(outage.node, 1);
    assert_eq!((outage.end_us - outage.start_us) / 100_000, 100);
}

#[test]
fn outage_includes_a_node_that_restarts_during_it() {
    let mut scenario = build_scenario();
    let (time_us, duration_us) = (2 * SECOND_US, 5 * SECOND_US);
    scenario.faults.push(Fault { time_us, node: 1, kind: FaultKind::Reboot, duration_us });
    let (mut network, _) = Network::connect(&scenario);
    network.advance_ms(2000);
    network.is_partitioned[1] = true;
    network.advance_ms(4000);
    network.clients[1] = Client::new(1, 20, network.now);
    network.advance_ms(6000);
    network.is_partitioned[1] = false;
    network.advance_ms(5000);
    let outages = network.hub.into_summary(network.now).outages;
    let [Outage { node: 1, start_us, end_us }] = outages[..] else { panic!("{outages:?}") };
    assert!((10_000_000..11_700_000).contains(&(end_us - start_us)), "{outages:?}");
}

#[test]
fn outage_of_a_lost_gateway_ends_with_a_session_through_another() {
    let scenario = build_scenario();
    let (mut network, _) = Network::connect(&scenario);
    network.is_partitioned[1] = true;
    network.advance_ms(10_000);
    let hello = Client::new(1, 20, network.now).poll_datagram(network.now).unwrap();
    network.receive_datagram(get_address(2), &hello);
    let outages = network.hub.into_summary(network.now).outages;
    assert!(matches!(outages[..], [Outage { node: 1, end_us: 11_000_000, .. }]), "{outages:?}");
}
