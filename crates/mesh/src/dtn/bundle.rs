//! One stored copy of a packet, and the rule by which it spreads.

use meshpay_base::{Address, Instant};

use super::clock::{Seconds, UNKNOWN_AGE_S, to_seconds};
use crate::id::{KioskId, hash_bytes};
use crate::wire::dtn::{AgeCode, BundleTag, Commitment, LandmarkId, hash_parts};
use crate::wire::packet::Packet;
use crate::{Priority, Spread};

/// A phone may have walked from its last known kiosk: the area that gets bundles grows by one second
/// of age per this many seconds of the location's age.
const LOCATION_AGE_PER_RADIUS: Seconds = 5;
const MAX_RADIUS_S: Seconds = 100;
/// A location near another kiosk must be this much later: a phone between two alternates.
const MIN_LOCATION_GAIN_S: Seconds = 20;
/// How long a node whose live routes cover the town spreads a bundle that began at it, and how long
/// it keeps any other.
const COVERED_SPREAD_TIME_S: Seconds = 30;
const COVERED_RETENTION_S: Seconds = 60;
/// The slack grows by one second per this many of the best age, and by this share of the time
/// without progress: the best age may have been a lucky one.
const BEST_AGE_PER_SLACK: Seconds = 32;
const IDLE_SLACK_PERCENT: i32 = 25;
/// Once a bundle is overdue, the area in which it spreads shrinks by one second of age in this many.
const OVERDUE_TIME_PER_AGE: Seconds = 4;
/// An origin stops spreading its bundle after this long without progress, plus the best age and the radius
/// up to the bonus.
const BASE_IDLE_TIME_S: Seconds = 120;
const MAX_IDLE_BONUS_S: Seconds = 180;
const MAX_UNTARGETED_TIME_S: Seconds = 120;
const MAX_EPIDEMIC_IDLE_TIME_S: Seconds = 1800;

const ROUTE_RETRY_DELAY_S: Seconds = 2;
/// The slack of an urgent bundle, which no budget shrinks.
const URGENT_SLACK_S: Seconds = 20;
const MAX_URGENT_AGE_S: Seconds = 4;
const MAX_NEAR_AGE_S: Seconds = 20;

/// Names a packet in all stores: 16 bits of its commitment, then 48 bits of a hash of its content.
/// So a purge finds it, and an altered copy cannot pass for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BundleId(pub u64);

impl BundleId {
    /// `None` if `packet` may not be carried.
    pub fn from_packet(packet: &Packet) -> Option<Self> {
        let commitment = packet.commitment?;
        let (source, destination) = (packet.source.address?, packet.destination.address?);
        let hash = hash_parts(&[
            &commitment.0.to_be_bytes(),
            &source.0,
            &destination.0,
            &[packet.spread as u8],
            &packet.payload,
        ]);
        Some(Self(u64::from(get_prefix(commitment)) << 48 | u64::from_be_bytes(hash) >> 16))
    }

    pub fn get_prefix(self) -> u16 {
        (self.0 >> 48) as u16
    }

    /// Tells apart the ids of one prefix. The salt makes collisions differ between inventories.
    pub fn compute_checksum(self, salt: u16) -> u8 {
        hash_bytes(u64::from(salt) << 48, &self.0.to_le_bytes()) as u8
    }
}

pub(crate) fn get_prefix(commitment: Commitment) -> u16 {
    (commitment.0 >> 48) as u16
}

/// Where a phone was seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PhoneLocation {
    /// The nearest kiosk at the time.
    pub kiosk: KioskId,
    pub seen_at: Seconds,
}

/// How far from its kiosk, in seconds of age, a phone may be `location_age_s` after it was located.
pub(crate) fn compute_radius_s(location_age_s: Seconds) -> Seconds {
    (location_age_s / LOCATION_AGE_PER_RADIUS).min(MAX_RADIUS_S)
}

/// What the rule needs to know of the node that holds a bundle.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Holder {
    pub now: Seconds,
    /// How much older than a bundle's best report the holder's may be.
    pub slack_s: Seconds,
    /// How much later than its due time a bundle may be expected at its target.
    pub max_lag_s: Seconds,
    /// Whether the holder's live routes lead to most kiosks. What they cannot deliver has a destination
    /// that is off or out of range, which a flood would not find either.
    pub is_covered: bool,
    /// Whether the holder floods urgent bundles.
    pub is_hedging: bool,
    /// Without a report of any kiosk, nothing shows progress, and a bundle spreads until it expires.
    pub has_kiosk_age: bool,
}

/// A bundle cannot spread while the age of its target exceeds `max_age_s`, plus the holder's slack
/// if `adds_slack`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WakeCondition {
    pub max_age_s: Seconds,
    pub adds_slack: bool,
}

impl WakeCondition {
    pub const ALWAYS: Self = Self { max_age_s: Seconds::MAX, adds_slack: false };
}

/// The fields that every scan of the store reads come first, and the packet is boxed.
#[derive(Debug)]
pub(crate) struct Bundle {
    pub id: BundleId,
    /// Bit `i` is set once the neighbor of session `i` was offered this bundle.
    pub offered_bits: u64,
    pub expires_at: Instant,
    /// The landmark that the bundle moves toward.
    pub target: Option<LandmarkId>,
    best_age_s: Seconds,
    /// The lowest sum of a time and an age that the bundle has passed is its due time: when it should reach
    /// `target`. This is that time less `best_age_s`, so the time since is what no progress accounts for.
    improved_at: Seconds,
    /// Present if `target` is a kiosk that the destination was near at that time.
    located_at: Option<Seconds>,
    /// When the bundle last could spread.
    pub active_at: Seconds,
    pub created_at: Seconds,
    /// When the rule was last applied.
    pub scanned_at: Seconds,
    pub payload_byte_count: u32,
    pub destination: Address,
    stored_at: Seconds,
    pub priority: Priority,
    spread: Spread,
    is_marked_urgent: bool,
    /// Whether the replication began at this node, which keeps the bundle longest.
    pub is_origin: bool,
    /// How far the packet's label is beyond the quota.
    pub excess_level: u8,
    /// Whether a neighbor has been given a copy.
    pub is_copied: bool,
    /// Whether a copy has left on a live route, and is stored wherever that route ends.
    pub is_routed: bool,
    /// See [`BundleTag::is_at_kiosk`].
    pub is_at_kiosk: bool,
    /// See [`BundleTag::is_absent`].
    pub is_absent: bool,
    /// Whether a phone has offered the bundle to its uplink, because no kiosk had it.
    pub is_handed_up: bool,
    /// How often this node has sent a copy on a live route, and when it may send the next.
    route_count: u8,
    routable_at: Seconds,
    pub packet: Box<Packet>,
}

impl Bundle {
    /// A bundle of `packet`, which continues the packet's tag if it has one.
    pub fn new(now: Instant, id: BundleId, destination: Address, packet: Packet) -> Self {
        let now = to_seconds(now);
        let decode_age = |code: AgeCode| code.to_seconds().unwrap_or(UNKNOWN_AGE_S);
        let tag = packet.bundle.unwrap_or(BundleTag::INITIAL);
        let is_for_phone = packet.destination.get_phone().is_some() && !tag.is_for_hub;
        Self {
            id,
            offered_bits: 0,
            expires_at: packet.expires_at,
            target: match packet.destination.kiosk {
                _ if tag.is_for_hub => Some(LandmarkId::from_phone(destination)),
                kiosk => kiosk.map(LandmarkId::from_kiosk),
            },
            best_age_s: decode_age(tag.best_age),
            improved_at: now - decode_age(tag.idle_time),
            located_at: is_for_phone.then(|| now - decode_age(tag.location_age)),
            active_at: now,
            scanned_at: now,
            payload_byte_count: packet.payload.len() as u32,
            created_at: now - Seconds::from(tag.age_s),
            destination,
            stored_at: now,
            priority: match packet.priority {
                _ if tag.is_resolution => Priority::Resolve,
                Priority::Bundle => Priority::RemoteLock,
                priority => priority,
            },
            spread: packet.spread,
            is_marked_urgent: packet.is_urgent,
            is_origin: false,
            excess_level: packet.progress.rate_label.get_excess_level(),
            is_copied: false,
            is_routed: false,
            is_at_kiosk: tag.is_at_kiosk,
            is_absent: tag.is_absent,
            is_handed_up: false,
            route_count: 0,
            routable_at: now,
            packet: Box::new(packet),
        }
    }

    /// Whether the destination is a phone that is not known to be a landmark.
    pub fn needs_location(&self) -> bool {
        self.located_at.is_some()
    }

    /// Follows `location` of the destination if it is the latest.
    pub fn follow_location(&mut self, now: Seconds, location: PhoneLocation) {
        let is_move = self.target != Some(LandmarkId::from_kiosk(location.kiosk));
        let min_gain_s = if is_move { MIN_LOCATION_GAIN_S } else { 0 };
        if self
            .located_at
            .is_some_and(|at| at + min_gain_s < location.seen_at || self.target.is_none())
        {
            self.located_at = Some(location.seen_at);
            self.packet.destination.kiosk = Some(location.kiosk);
            self.is_at_kiosk &= !is_move;
            self.set_target(now, LandmarkId::from_kiosk(location.kiosk));
        }
    }

    /// Follows the report of the destination itself.
    pub fn follow_hub(&mut self, now: Seconds) {
        self.located_at = None;
        self.set_target(now, LandmarkId::from_phone(self.destination));
    }

    /// Follows the report of the destination, which has turned out to be a kiosk.
    pub fn follow_kiosk(&mut self, now: Seconds) {
        let kiosk = self.destination.into();
        (self.located_at, self.packet.destination.kiosk) = (None, Some(kiosk));
        self.set_target(now, LandmarkId::from_kiosk(kiosk));
    }

    fn set_target(&mut self, now: Seconds, target: LandmarkId) {
        if self.target.replace(target) != Some(target) {
            (self.best_age_s, self.improved_at) = (UNKNOWN_AGE_S, now);
        }
    }

    /// The age gradient. Given the age of the holder's report of the target, returns whether every
    /// neighbor is to be offered the bundle.
    pub fn apply_gradient(&mut self, holder: Holder, age_s: Seconds) -> bool {
        let Holder { now, slack_s, is_covered, is_hedging, has_kiosk_age, .. } = holder;
        if is_covered && (self.spread != Spread::Epidemic || self.excess_level > 0) {
            self.best_age_s = self.best_age_s.min(age_s);
            let is_spreading = self.is_origin && now - self.stored_at <= COVERED_SPREAD_TIME_S;
            if !self.is_origin && now - self.active_at > COVERED_RETENTION_S {
                self.expires_at = Instant(0);
            }
            return is_spreading;
        }
        if age_s < self.best_age_s {
            // The earlier copies may all have stalled, so the progress of the origin sets a new due time.
            let time = if self.is_origin { now } else { now.min(self.get_due_time() - age_s) };
            (self.best_age_s, self.improved_at) = (age_s, time);
        }
        // The time that a source spends alone is not a lack of progress.
        if self.is_origin && !self.is_copied {
            self.improved_at = now;
        }
        // Reports are too slow to show the paths that exist for a few seconds.
        if is_hedging && self.is_urgent(now) {
            return age_s <= self.best_age_s + URGENT_SLACK_S;
        }
        let is_idle = now - self.improved_at > self.get_max_idle_time_s(now);
        let has_stopped = match self.compute_lag_limit_s(holder, now) {
            Some(limit_s) => age_s > limit_s && (is_idle || !self.is_origin),
            None => is_idle,
        };
        !(has_stopped && has_kiosk_age)
            && (self.is_origin || age_s <= self.compute_max_age_s(now, slack_s))
    }

    /// When the bundle may next spread, until the time `end`.
    pub fn compute_wake_condition(&self, holder: Holder, end: Seconds) -> WakeCondition {
        if holder.is_covered
            || !holder.has_kiosk_age
            || self.is_origin
            || self.is_urgent(holder.now)
        {
            return WakeCondition::ALWAYS;
        }
        let is_idle = holder.now - self.improved_at > self.get_max_idle_time_s(end);
        let limit_s = self.compute_lag_limit_s(holder, end);
        let limit_s = limit_s.unwrap_or(if is_idle { self.best_age_s - 1 } else { Seconds::MAX });
        let max_age_s = self.compute_max_age_s(end, 0);
        if self.spread == Spread::Narrow && max_age_s + holder.slack_s < limit_s {
            WakeCondition { max_age_s, adds_slack: true }
        } else {
            WakeCondition { max_age_s: limit_s.max(-1), adds_slack: false }
        }
    }

    fn get_due_time(&self) -> Seconds {
        self.improved_at + self.best_age_s
    }

    /// The highest age of the target at which this copy may still be the first to arrive, at any time from
    /// `holder.now` until `end`. `None` for an epidemic, and while the age of the target is unknown
    /// (`journal/decisions/lagging-bundles.md`).
    fn compute_lag_limit_s(&self, holder: Holder, end: Seconds) -> Option<Seconds> {
        let factor = self.get_spread_factor().filter(|_| self.best_age_s < UNKNOWN_AGE_S)?;
        let overdue_s = holder.now - self.get_due_time();
        let margin_s = factor * holder.max_lag_s + self.get_radius_s(end) / 2;
        Some(margin_s - overdue_s.min(overdue_s / OVERDUE_TIME_PER_AGE))
    }

    /// The highest age of the target at which a holder with `slack_s` offers the bundle.
    fn compute_max_age_s(&self, now: Seconds, slack_s: Seconds) -> Seconds {
        let Some(factor) = self.get_spread_factor() else { return Seconds::MAX };
        let idle_time_s = (now - self.improved_at).min(self.get_max_idle_time_s(now));
        let margin_s =
            slack_s + self.best_age_s / BEST_AGE_PER_SLACK + idle_time_s * IDLE_SLACK_PERCENT / 100;
        (self.best_age_s + factor * margin_s).max(factor * self.get_radius_s(now))
    }

    /// What multiplies the slack and the limits. `None` for an epidemic.
    fn get_spread_factor(&self) -> Option<Seconds> {
        match self.spread {
            Spread::Narrow => Some(1),
            Spread::Wide => Some(3),
            Spread::Epidemic => None,
        }
    }

    fn get_radius_s(&self, now: Seconds) -> Seconds {
        self.located_at.map_or(0, |at| compute_radius_s(now - at))
    }

    /// How long the bundle spreads without progress, if it has no lag limit or is at its origin.
    fn get_max_idle_time_s(&self, now: Seconds) -> Seconds {
        let Some(factor) = self.get_spread_factor() else { return MAX_EPIDEMIC_IDLE_TIME_S };
        // Without a target this is an epidemic, which soon reaches a node that has seen the phone.
        if self.target.is_none() && !self.is_origin {
            return factor * MAX_UNTARGETED_TIME_S;
        }
        factor
            * (BASE_IDLE_TIME_S + (self.best_age_s + self.get_radius_s(now)).min(MAX_IDLE_BONUS_S))
    }

    /// Whether a holder with `age_s` is the nearest so far. Most contacts last seconds, so such a
    /// bundle does not wait for a batch.
    pub fn makes_progress(&self, age_s: Seconds) -> bool {
        age_s < self.best_age_s
    }

    /// Whether a person still waits for the bundle.
    pub fn is_urgent(&self, now: Seconds) -> bool {
        self.is_marked_urgent && now - self.created_at <= MAX_URGENT_AGE_S
    }

    /// Whether the bundle is new and its target so near that batches would be most of its delay.
    pub fn is_near(&self, now: Seconds) -> bool {
        now - self.created_at <= MAX_URGENT_AGE_S && self.best_age_s <= MAX_NEAR_AGE_S
    }

    /// Whether a kiosk may send a copy on a live route. Of the kiosks that reach each other, only the
    /// first to get the bundle does so, and the one at which a route has failed.
    pub fn may_route(&self, now: Seconds, is_destination_local: bool) -> bool {
        let is_responsible = is_destination_local || self.is_origin || !self.is_at_kiosk;
        is_responsible && !self.is_routed && self.routable_at <= now
    }

    /// The copy for a live route. The map may claim a route wrongly, so repeats back off.
    pub fn take_routed_copy(&mut self, now: Seconds) -> Packet {
        (self.is_routed, self.is_at_kiosk) = (true, true);
        self.routable_at = now + (ROUTE_RETRY_DELAY_S << self.route_count.min(8));
        self.route_count = self.route_count.saturating_add(1);
        self.copy_packet(now, true)
    }

    /// The copy for a neighbor, or with `is_routed` for a live route.
    pub fn copy_packet(&self, now: Seconds, is_routed: bool) -> Packet {
        let mut packet = (*self.packet).clone();
        packet.restart();
        packet.priority = if is_routed { self.priority } else { Priority::Bundle };
        packet.bundle = Some(self.build_tag(now, is_routed));
        packet
    }

    pub fn build_tag(&self, now: Seconds, is_routed: bool) -> BundleTag {
        BundleTag {
            is_routed,
            is_at_kiosk: self.is_at_kiosk,
            is_absent: self.is_absent,
            is_resolution: self.priority == Priority::Resolve,
            is_for_hub: self.target.is_some_and(|target| !target.is_kiosk()),
            age_s: u16::try_from(now - self.created_at).unwrap_or(u16::MAX),
            best_age: AgeCode::from_seconds(self.best_age_s),
            idle_time: AgeCode::from_seconds(now - self.improved_at),
            location_age: AgeCode::from_seconds(self.located_at.map_or(0, |at| now - at)),
            superseded: self.packet.bundle.and_then(|tag| tag.superseded),
        }
    }

    /// Whether the token behind `commitment` ends this bundle.
    pub fn is_purged_by(&self, commitment: Commitment) -> bool {
        self.packet.commitment == Some(commitment)
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + size_of::<Packet>() + self.payload_byte_count as usize
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::wire::packet::Endpoint;

    proptest! {
        #[test]
        fn wake_condition_never_hides_a_bundle_that_would_spread(
            best_age_s in 0..600, idle_time_s in 0..1200, delay_s in 0..=120, slack_s in 0..300,
            spread in prop::sample::select(vec![Spread::Narrow, Spread::Wide, Spread::Epidemic]),
        ) {
            let create_holder = |now, slack_s| Holder { now, slack_s, max_lag_s: 160, is_covered: false, is_hedging: false, has_kiosk_age: true };
            let (address, end) = (Address([1; 6]), idle_time_s + 120);
            let endpoint = Endpoint::new(address, Some(KioskId(7)));
            for age_s in (0..1500).step_by(7) {
                let packet = Packet::new(Priority::Lock, endpoint, endpoint, Instant(u64::MAX), Vec::new());
                let mut bundle = Bundle::new(Instant(0), BundleId(1), address, Packet { spread, ..packet });
                bundle.apply_gradient(create_holder(0, 0), best_age_s);
                let condition = bundle.compute_wake_condition(create_holder(idle_time_s, 0), end);
                let is_awake = age_s - slack_s * Seconds::from(condition.adds_slack) <= condition.max_age_s;
                let holder = create_holder(idle_time_s + delay_s, slack_s);
                prop_assert!(is_awake || !bundle.apply_gradient(holder, age_s), "age_s is {age_s}");
            }
        }
    }
}
