//! Replication: delivery of the packets that have no live route. docs/internals/dtn.md describes it.
//!
//! Every node knows the age of its freshest report of each landmark. A bundle records the lowest such
//! age that it has passed, and its holder offers it to all neighbors while its own age is not much
//! higher, unless the copy lags so far that another will arrive first. The destination ends the bundles
//! with a token that only it and the source can compute.

mod ages;
mod budget;
mod bundle;
mod clock;
mod estimate;
mod exchange;
mod offers;
mod quota;
mod session;
mod store;

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId, NodeKind};

use self::ages::{AgeTable, LINK_AGE_S};
use self::budget::{Budget, Demand};
pub(crate) use self::bundle::BundleId;
use self::bundle::{Bundle, PhoneLocation};
use self::clock::{Seconds, to_seconds};
use self::quota::Quotas;
use self::session::Session;
use self::store::{Record, Store};
use crate::expiring_map::ExpiringMap;
use crate::id::KioskId;
use crate::timer::{find_earliest, schedule_earliest};
use crate::wire::dtn::{BundleTag, LandmarkId};
use crate::wire::packet::Packet;
use crate::{MeshConfig, Priority, PurgeToken};

const PHONE_STORE_BYTES: usize = 1024 * 1024;
const KIOSK_STORE_BYTES: usize = 2 * 1024 * 1024;
/// In a town with more kiosks than this, the store and the default budget are larger. The bundles
/// that pass one node grow with the town's diameter.
const BASE_KIOSK_COUNT: f32 = 16.0;
const MAX_TOWN_SCALE: f32 = 2.0;
/// The quotas grow with the kiosks up to this factor, unless live routes cover the town. Honest bundles must
/// stay within them, since the excess ones lose the budget and the store first (`journal/decisions/replication-at-scale.md`).
const MAX_QUOTA_SCALE: f32 = 8.0;
const MAX_LOCATION_COUNT: usize = 1024;
/// A phone with this many channel peers is a landmark.
const MIN_HUB_PEER_COUNT: usize = 6;
/// How long bundles wait to share an inventory, per neighbor. In a crowd, most neighbors get them
/// from others too.
const BATCH_DELAY_PER_NEIGHBOR: Duration = Duration::from_millis(60);
const MAX_BATCH_DELAY: Duration = Duration::from_secs(2);

/// The kiosks that a node reaches live.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Attachment {
    pub kiosk_count: usize,
    /// A phone's first link toward its home kiosk.
    pub uplink: Option<LinkId>,
}

/// The bundles for which a live route may have appeared.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Selection {
    /// One that has just arrived. `is_destination_local` if a host route leads to its destination.
    New {
        id: BundleId,
        is_destination_local: bool,
    },
    Destination(Address),
    All,
}

#[derive(Debug)]
pub(crate) struct Replicator {
    address: Address,
    /// Present if this node is a landmark.
    landmark: Option<LandmarkId>,
    slack_s: Seconds,
    /// Whether bundles go to other nodes than their destination.
    may_relay: bool,
    attachment: Attachment,
    /// Since when the node has reached a kiosk without a gap. `Seconds::MAX` while it reaches none.
    attached_at: Seconds,
    ages: AgeTable,
    locations: ExpiringMap<Address, PhoneLocation, MAX_LOCATION_COUNT>,
    store: Store,
    sessions: Vec<Session>,
    budget: Budget,
    quotas: Quotas,
    /// The token of this node's latest replicated packet of each destination and topic.
    own_topics: ExpiringMap<(Address, u32), PurgeToken, 4096>,
    /// When each prefix was first requested, so that two neighbors are not asked for one bundle.
    requested_at: BTreeMap<u16, Instant>,
    inventory_sequence: u16,
    /// The bits of closed sessions, which the next full scan clears in the bundles.
    closed_bits: u64,
    /// The bundles that arrived since the last flush.
    new_ids: Vec<BundleId>,
    /// When the rule is next applied to all bundles.
    scan_at: Option<Instant>,
    full_scan_at: Instant,
    flush_at: Option<Instant>,
    update_at: Option<Instant>,
    demand: Demand,
    pub stored_count: u64,
    pub transfer_count: u64,
}

impl Replicator {
    pub fn new(now: Instant, config: &MeshConfig, inventory_sequence: u16) -> Self {
        let is_kiosk = config.kind == NodeKind::Kiosk;
        Self {
            address: config.address,
            landmark: is_kiosk.then(|| LandmarkId::from_kiosk(config.address.into())),
            slack_s: config.options.replica_slack_s.into(),
            may_relay: config.options.relay,
            attachment: Attachment::default(),
            attached_at: Seconds::MAX,
            ages: AgeTable::default(),
            locations: ExpiringMap::default(),
            store: Store::new(if is_kiosk { KIOSK_STORE_BYTES } else { PHONE_STORE_BYTES }),
            sessions: Vec::new(),
            budget: Budget::new(now, config),
            quotas: Quotas::default(),
            own_topics: ExpiringMap::default(),
            requested_at: BTreeMap::new(),
            inventory_sequence,
            closed_bits: 0,
            new_ids: Vec::new(),
            scan_at: None,
            full_scan_at: now,
            flush_at: None,
            update_at: None,
            demand: Demand::default(),
            stored_count: 0,
            transfer_count: 0,
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        find_earliest([self.scan_at, self.flush_at, self.update_at])
    }

    /// Makes a phone a landmark once it has `peer_count` channel peers.
    pub fn set_peer_count(&mut self, peer_count: usize) {
        if peer_count >= MIN_HUB_PEER_COUNT {
            self.landmark.get_or_insert(LandmarkId::from_phone(self.address));
        }
    }

    /// Records this node's live routes. `kiosks` are those of which it knows the distance in links,
    /// the nearest first.
    pub fn set_attachment(
        &mut self,
        now: Instant,
        attachment: Attachment,
        kiosks: impl Iterator<Item = (KioskId, u16)>,
    ) {
        let ages =
            kiosks.map(|(kiosk, link_count)| (kiosk, LINK_AGE_S * Seconds::from(link_count)));
        self.ages.set_live_kiosks(to_seconds(now), ages);
        self.budget.record_coverage(now, self.is_covered(now));
        self.attachment = attachment;
        self.attached_at = match attachment.kiosk_count {
            0 => Seconds::MAX,
            _ => self.attached_at.min(to_seconds(now)),
        };
        self.schedule_scan(now + self.get_batch_delay());
    }

    /// Starts replicating `packet`, for which this node has no live route, and tags it. A packet
    /// with a tag continues its replication here. `is_looked_up` if the kiosks do not know where
    /// its destination is.
    pub fn replicate(&mut self, now: Instant, packet: &mut Packet, is_looked_up: bool) {
        let Some(id) = BundleId::from_packet(packet) else { return };
        if let Some(bundle) = self.store.get_mut(id) {
            bundle.is_routed = false;
            bundle.is_origin |= packet.is_local || bundle.excess_level == 0;
            self.new_ids.push(id);
        } else if matches!(self.store.get_record(id), None | Some(Record::Evicted(_))) {
            let superseded = self.replace_own_topic(now, packet);
            if !packet.is_local {
                self.quotas.label_bundle(now, None, packet);
            }
            let mut copy = packet.clone();
            copy.bundle.get_or_insert(BundleTag { superseded, ..BundleTag::INITIAL });
            self.insert(now, id, copy, !packet.is_relayed_excess());
        }
        let is_absent = is_looked_up && self.is_covered(now);
        let tag = self.store.get_mut(id).map(|bundle| {
            bundle.is_absent |= is_absent;
            bundle.build_tag(to_seconds(now), true)
        });
        packet.bundle = tag.or(packet.bundle);
        schedule_earliest(&mut self.flush_at, now + exchange::URGENT_DELAY);
    }

    /// Stores `packet`, which a neighbor has passed on. Returns its id if it is new.
    pub fn accept(&mut self, now: Instant, link: LinkId, mut packet: Packet) -> Option<BundleId> {
        let id = BundleId::from_packet(&packet)?;
        let tag = packet.bundle?;
        self.requested_at.remove(&id.get_prefix());
        if self.store.get_record(id).is_some() {
            return None;
        }
        if let Some(token) = tag.superseded {
            self.purge(now, token, Some(link));
        }
        self.record_source(now, packet.source, tag.age_s);
        let sender = self.sessions.iter().find(|session| session.link == link);
        let sender_bit = sender.map_or(0, |session| session.bit);
        self.quotas.label_bundle(now, sender.map(|session| session.neighbor), &mut packet);
        self.insert(now, id, packet, false);
        let batch_delay = self.get_batch_delay();
        let bundle = self.store.get_mut(id)?;
        bundle.offered_bits = sender_bit;
        let is_urgent = bundle.is_urgent(to_seconds(now))
            || bundle.is_near(to_seconds(now))
            || self.sessions.iter().any(|session| session.neighbor == bundle.destination);
        let delay = if is_urgent { exchange::URGENT_DELAY } else { batch_delay / 20 };
        schedule_earliest(&mut self.flush_at, now + delay);
        Some(id)
    }

    /// Records the delivery of the tagged `packet` to this node. Returns false for a duplicate.
    pub fn record_delivery(&mut self, packet: &Packet) -> bool {
        let Some((id, commitment)) = BundleId::from_packet(packet).zip(packet.commitment) else {
            return true;
        };
        let is_new = self.store.get_record(id).is_none();
        if is_new {
            self.store.record_delivery(id, commitment, packet.expires_at);
        }
        is_new
    }

    /// Ends the bundles that `token` opens, here and at the neighbors that hold them, apart from the
    /// one on `ingress`.
    pub fn purge(&mut self, now: Instant, token: PurgeToken, ingress: Option<LinkId>) {
        let Some(offered_bits) = self.store.purge(token) else { return };
        let delay = self.get_batch_delay();
        for session in &mut self.sessions {
            if session.bit & offered_bits != 0 && Some(session.link) != ingress {
                session.unsent_tokens.push(token);
                schedule_earliest(&mut self.flush_at, now + delay);
            }
        }
    }

    /// Ends this node's replicated packet that `packet` supersedes.
    pub fn purge_superseded(&mut self, now: Instant, packet: &Packet) {
        if let Some(key) = packet.destination.address.zip(packet.topic)
            && let Some(&token) = self.own_topics.get(now, &key)
        {
            self.purge(now, token, None);
        }
    }

    /// Stops spreading the bundle of `packet`, which has found a live route.
    pub fn mark_routed(&mut self, packet: &Packet) {
        if let Some(bundle) = BundleId::from_packet(packet).and_then(|id| self.store.get_mut(id)) {
            bundle.is_routed = true;
        }
    }

    /// Copies for a kiosk's live routes of the bundles in `selection` for which `has_route`.
    pub fn take_routable(
        &mut self,
        now: Instant,
        selection: Selection,
        has_route: impl Fn(&Packet) -> bool,
    ) -> Vec<Packet> {
        let now_s = to_seconds(now);
        let is_covered = self.is_covered(now);
        let take = |bundle: &mut Bundle, is_destination_local: bool| {
            // The directory reports an absent phone's return, so no other copy needs to ask it.
            let is_due = bundle.may_route(now_s, is_destination_local)
                && (is_destination_local || !(bundle.is_absent && is_covered))
                && bundle.expires_at > now
                && has_route(&bundle.packet);
            let mut copy = is_due.then(|| bundle.take_routed_copy(now_s));
            // In a connected town, most bundles are of packets that have arrived or were repeated.
            let is_optional = is_covered && !is_destination_local && !bundle.is_urgent(now_s);
            if let Some(copy) = copy.as_mut().filter(|_| is_optional) {
                copy.priority = copy.priority.max(Priority::Background);
            }
            bundle.is_at_kiosk = true;
            copy
        };
        match selection {
            Selection::New { id, is_destination_local } => self
                .store
                .get_mut(id)
                .and_then(|bundle| take(bundle, is_destination_local))
                .into_iter()
                .collect(),
            Selection::Destination(address) => {
                let bundles = self.store.iter_destination_mut(address);
                bundles.filter_map(|bundle| take(bundle, true)).collect()
            }
            Selection::All => {
                self.store.iter_mut().filter_map(|bundle| take(bundle, false)).collect()
            }
        }
    }

    pub fn get_eviction_count(&self) -> u64 {
        self.store.eviction_count
    }

    /// The size of the ages and the locations.
    pub fn get_size_bytes(&self) -> usize {
        self.ages.get_size_bytes() + self.locations.get_size_bytes()
    }

    /// If `packet` is this node's and has a topic, returns the token of its predecessor.
    fn replace_own_topic(&mut self, now: Instant, packet: &Packet) -> Option<PurgeToken> {
        let (key, token) = (packet.destination.address.zip(packet.topic)?, packet.purge_token?);
        let previous = self.own_topics.remove(now, &key);
        self.own_topics.insert(now, key, token, packet.expires_at);
        previous.filter(|previous| *previous != token)
    }

    fn insert(&mut self, now: Instant, id: BundleId, packet: Packet, is_origin: bool) {
        let Some(destination) = packet.destination.address else { return };
        let size_bytes = packet.get_size_bytes();
        let mut bundle = Bundle::new(now, id, destination, packet);
        bundle.is_origin = is_origin;
        bundle.is_at_kiosk =
            if is_origin { self.attachment.kiosk_count > 0 } else { bundle.is_at_kiosk };
        if bundle.needs_location() {
            self.locate_destination(now, &mut bundle);
        }
        // A hedge must not count as demand, or hedging would sustain itself. Nor must a flood in
        // a connected town.
        if !bundle.packet.is_urgent && (bundle.excess_level == 0 || !self.is_covered(now)) {
            self.demand.add_bundle(now);
            // A district looks like the whole town until a report of the others arrives.
            if self.demand.is_steady(now) || !self.is_covered(now) {
                self.budget.earn_report_credit(size_bytes);
                self.update_at.get_or_insert(now + exchange::URGENT_DELAY);
            }
        }
        self.budget.record_coverage(now, self.is_covered(now));
        self.stored_count += 1;
        self.store.insert(now, bundle);
        self.new_ids.push(id);
    }

    fn adapt_to_town_size(&mut self, now: Instant) {
        let size_ratio = (self.ages.count_kiosks() as f32 / BASE_KIOSK_COUNT).max(1.0);
        self.quotas.scale =
            if self.is_covered(now) { 1.0 } else { size_ratio.min(MAX_QUOTA_SCALE) };
        let scale = size_ratio.sqrt().min(MAX_TOWN_SCALE);
        self.store.set_scale(scale);
        self.budget.set_scale(scale);
    }

    fn get_batch_delay(&self) -> Duration {
        (BATCH_DELAY_PER_NEIGHBOR * self.sessions.len().max(1) as u32).min(MAX_BATCH_DELAY)
    }

    fn schedule_scan(&mut self, at: Instant) {
        // A store without bundles still has tombstones to expire, which a full scan does.
        if !self.store.is_empty() || self.store.is_allocated() && self.full_scan_at <= at {
            schedule_earliest(&mut self.scan_at, at);
        }
    }
}
