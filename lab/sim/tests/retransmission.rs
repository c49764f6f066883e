//! Two phones with kiosks between them, where the test decides when links start and which packets are lost.

use std::time::Duration;

use meshpay_base::{Instant, LinkId, LinkKind, NodeKind, Now, Timestamp};
use meshpay_ledger::Ledger;
use meshpay_ledger::provision::{ChannelPlan, Town};
use meshpay_mesh::interception::Received;
use meshpay_node::api::{Reachability, Request, Response};
use meshpay_node::{Input, Node, NodeConfig, Output, RequestId};
use meshpay_protocol::text::Target;
use meshpay_protocol::{Amount, Identity, MemoryStore, ReservationPhase};

const FUNDER: usize = 0;
const KIOSK: usize = 1;
const VENDOR: usize = 2;
const START: Timestamp = Timestamp(1_800_000_000);

/// The id of a link is the index of the node at its other end.
#[derive(Default)]
struct Network {
    nodes: Vec<(Node, MemoryStore)>,
    elapsed: Duration,
    /// The node whose link loses every frame.
    cut_node: Option<usize>,
    /// Whether the kiosk drops the packets that it has acknowledged, as with a full queue.
    is_kiosk_overloaded: bool,
    response: Option<Response>,
}

impl Network {
    fn start() -> Self {
        let mut network = Self::boot_nodes(3, &[[FUNDER, KIOSK], [VENDOR, KIOSK]], 0);
        [FUNDER, VENDOR].into_iter().for_each(|node| network.connect_nodes(node, KIOSK));
        network.run_for_seconds(60);
        network
    }

    /// Boots nodes without links, whose keys count from `first_seed`. The first and the last are phones.
    fn boot_nodes(node_count: u8, channels: &[[usize; 2]], first_seed: u8) -> Self {
        let create_identity = |index| Identity::from_seed(&[index; 32]);
        let kinds = (0..node_count).map(|index| {
            if index == 0 || index == node_count - 1 { NodeKind::Phone } else { NodeKind::Kiosk }
        });
        let plan_channel = |nodes| ChannelPlan { nodes, deposits: [Amount(10_000); 2] };
        let town = Town {
            nodes: (first_seed..).map(create_identity).zip(kinds).collect(),
            channels: channels.iter().copied().map(plan_channel).collect(),
        };
        let lists = town.provision(&mut Ledger::new(create_identity(255)), START).unwrap();
        let mut network = Self::default();
        for ((identity, kind), list) in town.nodes.into_iter().zip(lists) {
            let (config, store) =
                (NodeConfig { kind, ..NodeConfig::default() }, MemoryStore::default());
            let seed = identity.key().0;
            let node = Node::boot(config, identity, list, &store, seed, network.get_now());
            network.nodes.push((node.unwrap(), store));
        }
        network
    }

    fn connect_nodes(&mut self, first: usize, second: usize) {
        for (node, other) in [(first, second), (second, first)] {
            let (link, kind) = (LinkId(other as _), LinkKind::Radio);
            self.give_input(node, Input::LinkUp { link, kind, mtu_bytes: 1200 });
        }
    }

    fn get_now(&self) -> Now {
        Now { monotonic: Instant(0) + self.elapsed, wall: START + self.elapsed }
    }

    fn give_input(&mut self, index: usize, input: Input) {
        let (now, (node, store)) = (self.get_now(), &mut self.nodes[index]);
        match input {
            Input::Frame { link, bytes } if index == KIOSK && self.is_kiosk_overloaded => {
                for message in node.get_mesh_mut().intercept_frame(now.monotonic, link, &bytes) {
                    if !matches!(message, Received::Packet(_)) {
                        node.get_mesh_mut().resume_message(now.monotonic, link, message);
                    }
                }
            }
            _ => node.handle_input(now, input, store).unwrap(),
        }
    }

    fn poll_output(&mut self, index: usize) -> Option<Output> {
        let (now, (node, store)) = (self.get_now(), &mut self.nodes[index]);
        node.poll_output(now, store).unwrap()
    }

    fn run_node(&mut self, index: usize) {
        if self.nodes[index].0.get_next_deadline().is_some_and(|it| it <= self.get_now().monotonic)
        {
            self.give_input(index, Input::Timeout);
        }
        while let Some(output) = self.poll_output(index) {
            match output {
                Output::Frame { link, bytes, .. } => {
                    let other = link.0 as usize;
                    if self.cut_node.is_none_or(|node| node != index && node != other) {
                        self.give_input(other, Input::Frame { link: LinkId(index as _), bytes });
                    }
                    self.give_input(index, Input::LinkDrained { link, frame_count: 1 });
                }
                Output::Commit(batch) => {
                    self.nodes[index].1.apply(&batch);
                    self.give_input(index, Input::Committed);
                }
                Output::Reply { result, .. } => self.response = Some(result.unwrap()),
                Output::Ledger(_) => self.give_input(index, Input::Ledger(Err("offline".into()))),
                Output::Wallet(_) | Output::History(_) => {}
            }
        }
    }

    fn run_for_seconds(&mut self, second_count: u64) {
        for _ in 0..200 * second_count {
            self.elapsed += Duration::from_millis(5);
            (0..self.nodes.len()).for_each(|index| self.run_node(index));
        }
    }

    fn send_request(&mut self, index: usize, request: Request) -> Response {
        self.give_input(index, Input::Request { id: RequestId(0), request });
        self.run_node(index);
        self.response.take().expect("the node replies at once")
    }

    fn list_phases(&mut self, index: usize) -> Vec<ReservationPhase> {
        let Response::Reservations(views) = self.send_request(index, Request::ListReservations)
        else {
            panic!("expected reservations")
        };
        views.into_iter().map(|view| view.phase).collect()
    }
}

#[test]
fn close_request_that_is_lost_after_a_stalled_link_is_repeated_within_30_seconds() {
    for cut_node in [FUNDER, VENDOR] {
        let mut network = Network::start();
        let Response::Info(info) = network.send_request(VENDOR, Request::GetInfo) else {
            panic!("expected the node's info")
        };
        let request = Request::OpenReservation {
            target: info.contact,
            amount: Amount(100),
            max_fee: None,
            timeout: Duration::from_secs(30),
        };
        let Response::Reservation(view) = network.send_request(FUNDER, request) else {
            panic!("expected a reservation")
        };
        network.run_for_seconds(30);
        assert_eq!(network.list_phases(FUNDER), [ReservationPhase::Open]);

        network.cut_node = Some(cut_node);
        network.send_request(FUNDER, Request::CloseReservation { id: view.id });
        network.run_for_seconds(3);
        (network.cut_node, network.is_kiosk_overloaded) = (None, true);
        network.run_for_seconds(4);
        assert_eq!(network.list_phases(FUNDER), [ReservationPhase::Closing]);

        network.is_kiosk_overloaded = false;
        network.run_for_seconds(30);
        assert_eq!(network.list_phases(FUNDER), [], "cut_node is {cut_node}");
    }
}

#[test]
fn echo_request_of_a_quote_reaches_a_payee_in_a_new_network() {
    let (payer, payee) = (1, 5);
    let misses_payee = |first_seed: &u8| {
        let mut network = Network::boot_nodes(6, &[[payer, 2], [2, payee]], *first_seed);
        for node in 0..payee {
            network.connect_nodes(node, node + 1);
        }
        network.run_for_seconds(1);
        let Response::Info(info) = network.send_request(payee, Request::GetInfo) else {
            panic!("expected the node's info")
        };
        let Ok(Target::Address(address)) = info.contact.parse() else {
            panic!("expected an address")
        };
        !(0..4).any(|_| {
            let (key, locator) = (address.key, address.locator.clone());
            let request = Request::ProbePayee { key, locator, query: None, max_age: Duration::MAX };
            let response = network.send_request(payer, request);
            network.run_for_seconds(1);
            matches!(response, Response::Reachability(it) if it == [Reachability::Confirmed(None)])
        })
    };
    let failed_seeds = Vec::from_iter((0..12).filter(misses_payee));
    assert!(failed_seeds.is_empty(), "no echo reply with the keys from {failed_seeds:?}");
}
