//! The dishonest devices of a scenario. Each runs the ordinary node, whose mesh hands it every
//! message from a neighbor first, and transmits whatever it injects.

mod blackhole;
mod forge_routes;
mod impersonate;
mod jam;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId, NodeKind};
use meshpay_ledger::provision::derive_node_seed;
use meshpay_mesh::interception::{Endpoint, LinkMessage, Packet, PublicIdentity, Received};
use meshpay_mesh::{Mesh, Priority};
use meshpay_node::api::Request;
use meshpay_protocol::Identity;
use meshpay_scenario::{Attack, FaultKind, NodeId, Scenario};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::Town;

/// How many of the busiest payees an attacker knows.
const TARGET_COUNT: usize = 8;
const PACKET_LIFETIME: Duration = Duration::from_secs(10);

/// What a dishonest device knows of another node: everything that is public.
#[derive(Clone)]
struct Target {
    address: Address,
    kind: NodeKind,
    identity: PublicIdentity,
}

/// What a dishonest device knows of itself and of the town.
struct Knowledge {
    identity: Identity,
    own: Target,
    channel_peers: Vec<Address>,
    kiosks: Vec<Target>,
    /// The busiest other payees first, each with the text of its address.
    payees: Vec<(Target, String)>,
}

/// What a [`Behavior`] acts through.
struct Device<'a> {
    now: Instant,
    mesh: &'a mut Mesh,
    knowledge: &'a Knowledge,
    random: &'a mut Xoshiro256PlusPlus,
    /// Requests for the device's own node. Their replies are discarded.
    requests: &'a mut Vec<Request>,
}

impl Device<'_> {
    fn build_packet(&self, priority: Priority, destination: Endpoint, payload: Vec<u8>) -> Packet {
        let source = self.mesh.get_own_endpoint();
        Packet::new(priority, source, destination, self.now + PACKET_LIFETIME, payload)
    }

    fn broadcast_packet(&mut self, packet: &Packet) {
        for link in self.mesh.list_radio_links() {
            self.mesh.inject_packet(self.now, link, packet.clone());
        }
    }

    fn broadcast_message(&mut self, message: &LinkMessage) {
        for link in self.mesh.list_radio_links() {
            self.mesh.inject_message(link, message);
        }
    }

    /// A random other kiosk, or the device itself in a town without one.
    fn select_kiosk(&mut self) -> Endpoint {
        let Knowledge { kiosks, own, .. } = self.knowledge;
        let address = kiosks.choose(self.random).unwrap_or(own).address;
        Endpoint::new(address, Some(address.into()))
    }
}

trait Behavior: Send {
    /// The time between two calls of [`Self::handle_tick`].
    fn get_tick_interval(&self) -> Duration {
        Duration::from_secs(1)
    }

    fn handle_tick(&mut self, _device: &mut Device<'_>) {}

    /// Returns whether the device's own node gets `message`, which arrived on `link`.
    fn filter_message(
        &mut self,
        device: &mut Device<'_>,
        link: LinkId,
        message: &mut Received,
    ) -> bool;
}

/// The attacks of one device.
pub(super) struct Attacker {
    knowledge: Knowledge,
    random: Xoshiro256PlusPlus,
    /// Each behavior, the true times at which it is active, and the time of its next tick.
    behaviors: Vec<(Box<dyn Behavior>, Range<i64>, i64)>,
    deadline: Option<Instant>,
}

impl Attacker {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Handles the `messages` that `mesh` has intercepted and the ticks that are due. Returns the
    /// requests for the node.
    pub fn run_behaviors(
        &mut self,
        time_us: i64,
        now: Instant,
        mesh: &mut Mesh,
        messages: Vec<(LinkId, Received)>,
    ) -> Vec<Request> {
        let mut requests = Vec::new();
        let (knowledge, random) = (&self.knowledge, &mut self.random);
        let mut device = Device { now, mesh, knowledge, random, requests: &mut requests };
        let mut active =
            Vec::from_iter(self.behaviors.iter_mut().filter(|it| it.1.contains(&time_us)));
        for (link, mut message) in messages {
            let mut is_passed = true;
            for (behavior, ..) in &mut active {
                is_passed &= behavior.filter_message(&mut device, link, &mut message);
            }
            if is_passed {
                device.mesh.resume_message(now, link, message);
            }
        }
        for (behavior, _, tick_us) in active.iter_mut().filter(|it| it.2 <= time_us) {
            behavior.handle_tick(&mut device);
            *tick_us = time_us + behavior.get_tick_interval().as_micros() as i64;
        }
        if active.is_empty() {
            device.mesh.set_hello(knowledge.own.address, knowledge.own.kind);
        }
        let delay_us = active.iter().map(|it| (it.2 - time_us).unsigned_abs()).min();
        self.deadline = delay_us.map(|delay_us| now + Duration::from_micros(delay_us));
        requests
    }
}

/// The busiest payees first, if `scenario` has a dishonest device.
pub(super) fn list_targets(scenario: &Scenario) -> Vec<NodeId> {
    if scenario.list_dishonest_nodes().is_empty() {
        return Vec::new();
    }
    let mut counts = BTreeMap::<NodeId, usize>::new();
    scenario.payments.iter().for_each(|payment| *counts.entry(payment.payee).or_default() += 1);
    let mut payees = Vec::from_iter(counts.keys().copied());
    payees.sort_by_key(|payee| Reverse(counts[payee]));
    payees.truncate(TARGET_COUNT);
    payees
}

impl Town<'_> {
    /// Gives each dishonest device its attacks. The targets' addresses must have been fetched.
    pub(super) fn install_attackers(&mut self, seed: u64) {
        for node in self.scenario.list_dishonest_nodes() {
            let identity = Identity::from_seed(&derive_node_seed(seed, node));
            let faults = self.scenario.faults.iter().filter(|fault| fault.node == node);
            let behaviors = faults.filter_map(|fault| {
                let FaultKind::Attack(attack) = fault.kind else { return None };
                let end_us = fault.get_interval().end_us.min(self.scenario.settings.duration_us);
                Some((
                    self.create_behavior(attack),
                    fault.time_us.cast_signed()..end_us.cast_signed(),
                    0,
                ))
            });
            let attacker = Attacker {
                behaviors: behaviors.collect(),
                knowledge: self.collect_knowledge(node, identity),
                random: Xoshiro256PlusPlus::seed_from_u64(self.random.random()),
                deadline: None,
            };
            self.engine.visit_device(node, |machine| machine.set_attacker(attacker));
        }
    }

    fn create_behavior(&self, attack: Attack) -> Box<dyn Behavior> {
        match attack {
            Attack::Blackhole => Box::new(blackhole::Blackhole::default()),
            Attack::ForgeRoutes { interval_us } => {
                Box::new(forge_routes::RouteForger::new(Duration::from_micros(interval_us)))
            }
            Attack::Impersonate { victim } => {
                Box::new(impersonate::Impersonator::new(self.describe_target(victim)))
            }
            Attack::Jam => Box::new(jam::Jammer::default()),
        }
    }

    fn collect_knowledge(&self, node: NodeId, identity: Identity) -> Knowledge {
        let ends = self
            .scenario
            .channels
            .iter()
            .flat_map(|it| [(it.node_a, it.node_b), (it.node_b, it.node_a)]);
        let peers =
            ends.filter(|ends| ends.0 == node).map(|ends| self.keys[ends.1 as usize].to_address());
        let is_kiosk = |other: &NodeId| {
            *other != node && self.scenario.nodes[*other as usize].kind == NodeKind::Kiosk
        };
        let payees = list_targets(self.scenario).into_iter().filter(|payee| *payee != node);
        Knowledge {
            identity,
            own: self.describe_target(node),
            channel_peers: peers.collect(),
            kiosks: self
                .iter_nodes()
                .filter(is_kiosk)
                .map(|kiosk| self.describe_target(kiosk))
                .collect(),
            payees: payees
                .filter_map(|payee| {
                    Some((self.describe_target(payee), self.clients.addresses.get(&payee)?.clone()))
                })
                .collect(),
        }
    }

    fn describe_target(&self, node: NodeId) -> Target {
        let key = self.keys[node as usize];
        let identity = PublicIdentity { key, credential: self.ledger.issue_credential(key) };
        Target {
            address: key.to_address(),
            kind: self.scenario.nodes[node as usize].kind,
            identity,
        }
    }
}
