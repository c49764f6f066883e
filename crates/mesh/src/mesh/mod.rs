//! The mesh of one node: its inputs and outputs. The submodules hold the behaviour.

mod attachment;
mod custody;
mod estimate;
mod forwarding;
mod gossip;
mod location;
mod lookup;
mod presence;
mod redirection;
mod search;
mod walkers;

use std::collections::VecDeque;
use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId, LinkKind, NodeKind, TokenBucket};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use self::presence::Presence;
use self::search::Search;
use self::walkers::Walker;
use crate::backbone::Backbone;
use crate::custody::{Availability, CustodyStore, DelayTable, LocationTable};
use crate::directory::Directory;
use crate::gradient::Gradient;
use crate::hold::HoldBuffer;
use crate::id::KioskId;
use crate::link::{LinkTable, MIN_MTU_BYTES, Received};
use crate::peers::Peers;
use crate::registrant::Registrant;
use crate::timer::{find_earliest, is_due};
use crate::wire::control::{Control, DelayVector, LinkMessage};
use crate::wire::packet::{Endpoint, Packet};
use crate::wire::{WireError, encode};
use crate::{
    Event, Frame, Locator, MAX_PAYLOAD_BYTES, MeshConfig, MeshStatistics, Message, Priority,
};

const CONTROL_LIFETIME: Duration = Duration::from_secs(20);
/// The lifetime of the locations of phones where they may have to be carried.
const CARRIED_CONTROL_LIFETIME: Duration = Duration::from_secs(900);
const PHONE_STORE_BYTES: usize = 384 * 1024;
const KIOSK_STORE_BYTES: usize = 4 * 1024 * 1024;

#[derive(Debug)]
struct Phone {
    gradient: Gradient,
    registrant: Registrant,
    /// Until when the phone expects payment traffic, and so tests its uplink.
    active_until: Instant,
    probe_at: Option<Instant>,
    /// When the channel peers are told the home kiosk.
    announce_at: Option<Instant>,

    /// The delay vector that the phone was last given, and whose it is.
    delays: Option<(KioskId, DelayVector)>,
    /// What the latest home kiosk advertised. It still holds on the way between two districts.
    is_partitioned: bool,
}

#[derive(Debug)]
struct Kiosk {
    backbone: Backbone,
    directory: Directory,
    delays: DelayTable,
    locations: LocationTable,
    gossip_at: Option<Instant>,
    recompute_at: Option<Instant>,
    publish_at: Option<Instant>,
    publish_bucket: TokenBucket,
    walkers: Vec<Walker>,
    /// Until when walkers get the delay vector although the town is not partitioned.
    border_until: Instant,
    /// Whether this kiosk has no live path to most of the kiosks that it knows of.
    is_partitioned: bool,
    /// The kiosks that the node knows of from other sources than the mesh.
    town_kiosk_count: usize,
}

#[derive(Debug)]
enum Role {
    Phone(Box<Phone>),
    Kiosk(Box<Kiosk>),
}

/// The mesh of one node. It keeps no durable state.
///
/// After each `handle_*` or `send` call, drain [`poll_event`](Self::poll_event) and
/// [`poll_frame`](Self::poll_frame), then read [`get_next_deadline`](Self::get_next_deadline).
#[derive(Debug)]
pub struct Mesh {
    config: MeshConfig,
    /// This node's id, were it a kiosk.
    id: KioskId,
    rng: Xoshiro256PlusPlus,
    links: LinkTable,
    role: Role,
    search: Search,
    held: HoldBuffer,
    store: CustodyStore,
    /// When the custody store is next examined.
    pass_at: Option<Instant>,
    peers: Peers,
    presence: Presence,
    /// The share of time in which a phone has a route to a kiosk, or a kiosk has a neighbour.
    availability: Availability,
    advertisement_bucket: TokenBucket,
    /// When advertisements that the rate limit held back are sent.
    advertise_at: Option<Instant>,
    /// Packets that wait to be routed within the current call.
    unrouted: VecDeque<Packet>,
    /// Reused by `handle_frame`.
    received: Vec<Received>,
    events: VecDeque<Event>,
    statistics: MeshStatistics,
}

impl Mesh {
    /// Starts a mesh with no links. `seed` must differ between boots.
    pub fn new(config: MeshConfig, seed: [u8; 32], now: Instant) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(crate::id::hash_bytes(0, &seed));
        let id = KioskId::from(config.address);
        let role = match config.kind {
            NodeKind::Phone => Role::Phone(Box::new(Phone {
                gradient: Gradient::default(),
                registrant: Registrant::new(config.address, rng.random()),
                active_until: now,
                probe_at: None,
                announce_at: None,
                delays: None,
                is_partitioned: false,
            })),
            NodeKind::Kiosk => Role::Kiosk(Box::new(Kiosk {
                backbone: Backbone::new(now, id, rng.random()),
                directory: Directory::default(),
                delays: DelayTable::default(),
                locations: LocationTable::default(),
                gossip_at: None,
                recompute_at: None,
                publish_at: None,
                publish_bucket: TokenBucket::default(),
                walkers: Vec::new(),
                border_until: now,
                is_partitioned: false,
                town_kiosk_count: 0,
            })),
        };
        let store_bytes =
            if config.kind == NodeKind::Kiosk { KIOSK_STORE_BYTES } else { PHONE_STORE_BYTES };
        Self {
            store: CustodyStore::new(store_bytes),
            pass_at: None,
            links: LinkTable::new(config.address, config.kind),
            config,
            id,
            rng,
            role,
            search: Search::default(),
            held: HoldBuffer::default(),
            peers: Peers::default(),
            presence: Presence::default(),
            availability: Availability::new(now, 0.0),
            advertisement_bucket: TokenBucket::default(),
            advertise_at: None,
            unrouted: VecDeque::new(),
            received: Vec::new(),
            events: VecDeque::new(),
            statistics: MeshStatistics::default(),
        }
    }

    /// Starts using `link`. A link whose `mtu_bytes` is below [`MIN_MTU_BYTES`] is ignored.
    pub fn handle_link_up(&mut self, now: Instant, link: LinkId, kind: LinkKind, mtu_bytes: usize) {
        if mtu_bytes >= MIN_MTU_BYTES {
            self.links.open(link, kind, mtu_bytes, self.rng.random());
            self.propagate_changes(now);
        }
    }

    /// Tells the most that `link` carries. Discovery and upkeep get fixed shares of that.
    pub fn set_link_rate(&mut self, link: LinkId, rate_bps: u64) {
        self.links.set_rate(link, rate_bps);
    }

    /// Stops using `link`, and reroutes the messages that it held.
    pub fn handle_link_down(&mut self, now: Instant, link: LinkId) {
        if let Some(neighbor) = self.links.close(link) {
            self.handle_neighbor_lost(now, neighbor);
        }
        self.propagate_changes(now);
    }

    /// Processes a frame from `link`. An invalid frame is counted in the statistics and dropped.
    pub fn handle_frame(&mut self, now: Instant, link: LinkId, bytes: &[u8]) {
        let mut received = std::mem::take(&mut self.received);
        self.links.handle_frame(now, link, bytes, &mut received);
        for message in received.drain(..) {
            match message {
                Received::Link(message) => self.handle_link_message(now, link, message),
                Received::Packet(packet) => {
                    self.propagate_changes(now);
                    self.handle_packet(now, link, packet);
                }
                Received::Invalid(error) => self.record_error(error),
            }
        }
        received.shrink_to(4);
        self.received = received;
        self.propagate_changes(now);
    }

    /// Records that `frame_count` frames have left the queue of `link`. Their retransmission
    /// timeouts start now.
    pub fn handle_link_drained(&mut self, now: Instant, link: LinkId, frame_count: usize) {
        self.links.handle_drained(now, link, frame_count);
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.links.handle_timeout(now);
        self.run_role_timers(now);
        self.run_search_timers(now);
        self.unrouted.extend(self.held.take_due(now));
        self.propagate_changes(now);
        self.run_presence_timers(now);
        if is_due(self.pass_at, now) {
            self.run_custody_pass(now);
        }
        self.propagate_changes(now);
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next due.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        find_earliest([
            self.links.get_next_deadline(),
            self.get_role_deadline(),
            self.search.get_next_deadline(),
            self.held.get_next_deadline(),
            self.presence.get_next_deadline(),
            self.advertise_at,
            self.pass_at,
        ])
    }

    /// The next frame to transmit. It never exceeds the link's queue.
    pub fn poll_frame(&mut self, now: Instant) -> Option<Frame> {
        self.links.poll_frame(now)
    }

    /// The next event for the node.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Sends `message` with best effort. It may be lost, duplicated or reordered.
    pub fn send(&mut self, now: Instant, message: Message) {
        let Message { destination, locator, priority, lifetime, carry, topic, payload } = message;
        if payload.len() > MAX_PAYLOAD_BYTES {
            return self.events.push_back(Event::Undeliverable { destination, topic });
        }
        self.statistics.sent_count += 1;
        let destination = self.resolve_endpoint(now, destination, locator);
        let packet =
            Packet::new(priority, self.get_endpoint(), destination, now + lifetime, payload);
        let packet = Packet { carry, topic, is_local: true, ..packet };
        if topic.is_some() {
            self.links.remove_superseded(&packet);
            self.held.take_matching(|held| packet.supersedes(held));
            self.store.retain(now, |stored| !packet.supersedes(&stored.packet));
        }
        if priority.is_payment() {
            self.mark_active(now);
        }
        self.unrouted.push_back(packet);
        self.propagate_changes(now);
    }

    /// Tells the channel peers where this phone is, and tests its uplink for a few seconds. Call it
    /// when a payment to this node is about to start: the last relay then needs no resolver.
    pub fn announce_location(&mut self, now: Instant) {
        if matches!(&self.role, Role::Phone(phone) if phone.gradient.get_home().is_some()) {
            self.mark_active(now);
            self.send_announcements(now);
            self.propagate_changes(now);
        }
    }

    /// Where this node is, or was when it last reached a kiosk.
    pub fn get_locator(&self) -> Option<Locator> {
        self.get_endpoint().kiosk.map(|kiosk| Locator { kiosk })
    }

    /// Starts tracking the channel peer `address`.
    pub fn add_peer(&mut self, address: Address, kind: NodeKind) {
        self.peers.add(address, kind);
    }

    /// Stops tracking `address`.
    pub fn remove_peer(&mut self, address: Address) {
        self.peers.remove(address);
    }

    /// The counters since the boot.
    pub fn get_statistics(&self) -> MeshStatistics {
        MeshStatistics {
            link_stall_count: self.links.stall_count,
            max_resolve_wait_frame_count: self.links.max_resolve_wait_frame_count,
            custody_eviction_count: self.store.eviction_count,
            ..self.statistics
        }
    }

    /// The size of the routing state, without queued and carried messages.
    pub fn get_state_size_bytes(&self) -> usize {
        let role_bytes = match &self.role {
            Role::Phone(phone) => {
                size_of::<Phone>()
                    + phone.delays.as_ref().map_or(0, |delays| delays.1.get_size_bytes())
            }
            Role::Kiosk(kiosk) => {
                kiosk.backbone.get_size_bytes()
                    + kiosk.directory.get_size_bytes()
                    + kiosk.delays.get_size_bytes()
                    + kiosk.locations.get_size_bytes()
            }
        };
        role_bytes
            + self.links.get_size_bytes()
            + self.search.get_size_bytes()
            + self.peers.get_size_bytes()
            + self.presence.get_size_bytes()
    }

    fn handle_link_message(&mut self, now: Instant, link: LinkId, message: LinkMessage) {
        if let LinkMessage::Hello { address, kind } = message {
            if address != self.config.address {
                self.links.handle_hello(link, address, kind);
            }
            return;
        }
        let neighbor = self.links.get_neighbor_mut(link);
        let Some(neighbor) = neighbor.filter(|n| n.is_radio && self.config.options.relay) else {
            return;
        };
        let sender = neighbor.address;
        if let LinkMessage::Advertisement(advertisement) = message {
            neighbor.advertisement = advertisement;
            self.links.has_changed = true;
            return;
        }
        if !self.links.admit_request(now, link) {
            self.statistics.rate_limited_count += 1;
            return;
        }
        self.propagate_changes(now);
        match message {
            LinkMessage::Register(registration, peers) => {
                self.handle_registration(now, link, sender, registration, peers)
            }
            LinkMessage::Lost(phones) => self.handle_phones_lost(now, sender, phones),
            LinkMessage::PathChanged => self.handle_path_changed(now, link),
            LinkMessage::Query(query) => self.handle_query(now, link, sender, query),
            LinkMessage::Reply { id, target } => self.handle_reply(now, sender, id, target),
            LinkMessage::Hello { .. } | LinkMessage::Advertisement(_) | LinkMessage::Probe => {}
        }
    }

    /// Brings routes up to date with the links, then routes every packet that may have a new route.
    fn propagate_changes(&mut self, now: Instant) {
        if std::mem::take(&mut self.links.has_changed) && self.config.options.relay {
            self.update_routes(now);
        }
        while let Some(neighbor) = self.links.arrivals.pop() {
            self.peers.clear_failure(now, neighbor);
            self.presence.mark_present(neighbor);
            self.events.push_back(Event::Reachable(neighbor));
            self.retry_destination(now, neighbor);
            self.schedule_pass(now + custody::PASS_DELAY);
        }
        for mut packet in std::mem::take(&mut self.links.orphans) {
            self.undo_last_hop(&mut packet);
            self.unrouted.push_back(packet);
        }
        while let Some(packet) = self.unrouted.pop_front() {
            self.route_packet(now, None, packet);
        }
        self.unrouted.shrink_to(1);
    }

    fn retry_destination(&mut self, now: Instant, address: Address) {
        self.release_custody(now, address);
        let is_match = |packet: &Packet| packet.destination.address == Some(address);
        self.unrouted.extend(self.held.take_matching(is_match));
    }

    fn get_endpoint(&self) -> Endpoint {
        let kiosk = match &self.role {
            Role::Phone(phone) => phone.registrant.get_last_kiosk(),
            Role::Kiosk(_) => Some(self.id),
        };
        Endpoint::new(self.config.address, kiosk)
    }

    /// Addresses `destination` by the best location that this node knows.
    fn resolve_endpoint(
        &self,
        now: Instant,
        destination: Address,
        locator: Option<Locator>,
    ) -> Endpoint {
        let kiosk = if self.peers.is_kiosk(destination) {
            Some(destination.into())
        } else {
            let whereabouts = self.peers.get(now, destination);
            let gossiped = self.find_gossiped_kiosk(now, destination);
            gossiped.or_else(|| whereabouts.select_kiosk(now, locator.map(|locator| locator.kiosk)))
        };
        Endpoint::new(destination, kiosk)
    }

    fn send_control(
        &mut self,
        now: Instant,
        destination: Endpoint,
        priority: Priority,
        control: &Control,
    ) {
        let is_between_kiosks =
            destination.address.is_none() && matches!(self.role, Role::Kiosk(_));
        let source = if is_between_kiosks { self.id.into() } else { self.get_endpoint() };
        let carry = self.is_control_carried(control);
        let lifetime = if carry { CARRIED_CONTROL_LIFETIME } else { CONTROL_LIFETIME };
        let packet = Packet::new(priority, source, destination, now + lifetime, encode(control));
        self.unrouted.push_back(Packet { is_control: true, carry, ..packet });
    }

    /// Whether this node, or a phone's latest home kiosk, has no live path to most of the town.
    pub fn is_partitioned(&self) -> bool {
        match &self.role {
            Role::Phone(phone) => phone.is_partitioned,
            Role::Kiosk(kiosk) => kiosk.is_partitioned,
        }
    }

    fn record_error(&mut self, error: WireError) {
        self.statistics.invalid_count += 1;
        self.statistics.last_error = Some(error);
    }
}
