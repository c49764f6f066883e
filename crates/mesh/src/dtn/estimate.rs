//! What the ages and the locations say about other nodes, and about this node's surroundings.

use std::time::Duration;

use meshpay_base::{Address, Instant};

use super::Replicator;
use super::bundle::{Bundle, PhoneLocation, compute_radius_s};
use super::clock::{Seconds, UNKNOWN_AGE_S, to_seconds};
use crate::id::KioskId;
use crate::wire::dtn::LandmarkId;
use crate::wire::packet::Endpoint;

/// Below these, a flood of the component is cheap, or needed to leave it.
const MIN_COVERING_KIOSKS: usize = 10;
const MIN_COVERAGE_PERCENT: usize = 60;
/// The same where few bundles arrive: a cut of the backbone there is usually brief.
const MIN_QUIET_COVERAGE_PERCENT: usize = 20;
const LOCATION_LIFETIME: Duration = Duration::from_secs(3600);

impl Replicator {
    /// The kiosk of which this node has the freshest report.
    pub fn get_nearest_kiosk(&self) -> Option<KioskId> {
        self.ages.get_nearest_kiosk()
    }

    pub fn is_known_kiosk(&self, now: Instant, kiosk: KioskId) -> bool {
        self.ages.get_age_s(to_seconds(now), LandmarkId::from_kiosk(kiosk)) < UNKNOWN_AGE_S
    }

    /// The age of the freshest report of `address`, if that is a landmark.
    pub fn get_contact_age(&self, now: Instant, address: Address) -> Option<Duration> {
        let landmarks = [LandmarkId::from_kiosk(address.into()), LandmarkId::from_phone(address)];
        let ages_s = landmarks.map(|landmark| self.ages.get_age_s(to_seconds(now), landmark));
        to_duration(ages_s[0].min(ages_s[1]))
    }

    /// How old the report of `destination` would be if it were a landmark.
    pub fn estimate_contact_age(&self, now: Instant, destination: Endpoint) -> Option<Duration> {
        let address = destination.address?;
        self.get_contact_age(now, address).or_else(|| {
            let (location, now) = (self.locations.get(now, &address), to_seconds(now));
            let kiosk = location.map(|location| location.kiosk).or(destination.kiosk)?;
            let radius_s = location.map_or(0, |location| compute_radius_s(now - location.seen_at));
            let age_s = self.ages.get_age_s(now, LandmarkId::from_kiosk(kiosk)) + radius_s / 2;
            to_duration(location.map_or(age_s, |location| age_s.min(now - location.seen_at)))
        })
    }

    /// Whether a live route probably leads from a phone to `kiosk`, or without one to any kiosk. The
    /// phone knows how many kiosks its home reaches, and takes them to be those with the freshest report.
    pub fn is_probably_live(&self, now: Instant, kiosk: Option<KioskId>) -> bool {
        // A connected town exchanges few reports, so an old one says nothing there.
        if self.is_covered(now) {
            return true;
        }
        let now = to_seconds(now);
        let target = kiosk.map(LandmarkId::from_kiosk);
        let age_s = target.map_or(UNKNOWN_AGE_S, |target| self.ages.get_age_s(now, target));
        age_s <= self.find_max_live_age_s(now)
    }

    /// Whether a phone has a report of `kiosk`, by which no live route leads there.
    pub fn is_known_remote(&self, now: Instant, kiosk: Option<KioskId>) -> bool {
        kiosk.is_some_and(|kiosk| self.is_known_kiosk(now, kiosk))
            && !self.is_probably_live(now, kiosk)
    }

    /// Whether bundles that no live route could deliver have arrived lately.
    pub fn has_demand(&self) -> bool {
        self.update_at.is_some()
    }

    /// Whether live routes reach most of the town, and bundles are not in use.
    pub fn is_town_connected(&self, now: Instant) -> bool {
        !self.has_demand() && self.is_covered(now)
    }

    /// Whether bundles arrive, and live routes lead to less than half of the known kiosks.
    pub fn is_partitioned(&self, now: Instant) -> bool {
        self.demand.is_present(now)
            && !self.is_covered(now)
            && 2 * self.attachment.kiosk_count < self.ages.count_kiosks()
    }

    /// Whether live routes are unreliable here, and a flood of the component is affordable.
    pub fn is_hedging_useful(&self, now: Instant) -> bool {
        self.demand.is_steady(now) && !self.is_covered(now)
    }

    /// The kiosk near which `phone` was last seen, and how long ago.
    pub fn find_location(&self, now: Instant, phone: Address) -> Option<(KioskId, Duration)> {
        let location = self.locations.get(now, &phone)?;
        Some((location.kiosk, to_duration(to_seconds(now) - location.seen_at)?))
    }

    /// Records that `source` was near its kiosk `age_s` ago.
    pub fn record_source(&mut self, now: Instant, source: Endpoint, age_s: u16) {
        if let Some((phone, kiosk)) = source.get_phone().zip(source.kiosk) {
            let age_s = Seconds::from(age_s);
            self.record_location(
                now,
                phone,
                PhoneLocation { kiosk, seen_at: to_seconds(now) - age_s },
            );
        }
    }

    /// Whether this node has live routes to many kiosks, and to most of those that it has a report of.
    pub(super) fn is_covered(&self, now: Instant) -> bool {
        let kiosk_count = self.attachment.kiosk_count;
        let min_percent = if self.demand.is_heavy(now) {
            MIN_COVERAGE_PERCENT
        } else {
            MIN_QUIET_COVERAGE_PERCENT
        };
        kiosk_count >= MIN_COVERING_KIOSKS
            && 100 * kiosk_count >= min_percent * self.ages.count_kiosks()
    }

    /// The highest age of a kiosk that a phone takes to be live. It is negative at a kiosk,
    /// which knows its routes.
    pub(super) fn find_max_live_age_s(&self, now: Seconds) -> Seconds {
        let kiosk_count = self.attachment.uplink.map_or(0, |_| self.attachment.kiosk_count);
        self.ages.find_kiosk_age_s(now, kiosk_count)
    }

    /// Points `bundle`, which is for a phone, at the best target that this node knows.
    pub(super) fn locate_destination(&mut self, now: Instant, bundle: &mut Bundle) {
        let (phone, now_s) = (bundle.destination, to_seconds(now));
        if self.is_known_kiosk(now, phone.into()) {
            return bundle.follow_kiosk(now_s);
        }
        if self.ages.get_age_s(now_s, LandmarkId::from_phone(phone)) < UNKNOWN_AGE_S {
            return bundle.follow_hub(now_s);
        }
        if let Some(&location) = self.locations.get(now, &phone) {
            bundle.follow_location(now_s, location);
        }
    }

    pub(super) fn record_location(
        &mut self,
        now: Instant,
        phone: Address,
        location: PhoneLocation,
    ) {
        if self.locations.get(now, &phone).is_none_or(|old| old.seen_at < location.seen_at) {
            self.locations.insert(now, phone, location, now + LOCATION_LIFETIME);
        }
    }
}

fn to_duration(age_s: Seconds) -> Option<Duration> {
    (age_s < UNKNOWN_AGE_S).then(|| Duration::from_secs(age_s.max(0).cast_unsigned().into()))
}
