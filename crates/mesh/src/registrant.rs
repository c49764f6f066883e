//! What a phone tells the kiosks about its location.
//!
//! Every move costs a registration and up to two forwarding pointers, all local. The resolvers,
//! which may be across town, hear only of the *anchor*: a kiosk at which the phone has stayed, or
//! the first one after several moves.

use std::time::Duration;

use meshpay_base::{Address, Instant};

use crate::id::KioskId;
use crate::wire::control::{Binding, MAX_DESTINATION_COUNT, Registration, Version};

/// Kiosks other than the anchor that a phone visits before it publishes a new anchor.
const MAX_UNPUBLISHED_KIOSK_COUNT: usize = 4;
/// The stay after which the home kiosk becomes the anchor.
const DWELL_TIME: Duration = Duration::from_secs(180);
/// The shortest interval at which a stationary phone renews its registration.
pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_secs(20 * 60);

/// A phone that keeps one home kiosk for this long has not merely passed it.
const MIN_STAY: Duration = Duration::from_secs(150);
/// Up to this much time without a route counts as travel, and the rest as a stay out of range.
const MAX_TRAVEL_ABSENCE: Duration = Duration::from_secs(400);
const HISTORY_LENGTH: usize = 4;
const HISTORY_AGE: Duration = Duration::from_secs(600);
/// The time that a walker spends within reach of one kiosk.
const PASSAGE_TIME: Duration = Duration::from_secs(80);

#[derive(Debug)]
pub(crate) struct Registrant {
    address: Address,
    version: Version,
    /// Differs between phones, so that those which boot together do not refresh together.
    refresh_interval: Duration,
    current: Option<Registration>,
    anchor: Option<KioskId>,
    unpublished_kiosks: Vec<KioskId>,
    /// When to publish the home kiosk, moved or not.
    publish_at: Instant,
    refresh_at: Instant,
    /// When the phone lost its route to a kiosk, unless it has one.
    detached_at: Option<Instant>,
    /// The latest home kiosks and when each last became the home, the current one last.
    history: Vec<(KioskId, Instant)>,
    /// The kiosks at which the phone has stayed longest, and the total time at each, longest first.
    stays: Vec<(KioskId, Duration)>,
    /// Where the phone stayed last.
    last_stay: Option<KioskId>,
}

impl Registrant {
    pub fn new(address: Address, boot: u8) -> Self {
        Self {
            address,
            version: Version { boot, sequence: 0 },
            refresh_interval: REFRESH_INTERVAL + REFRESH_INTERVAL * u32::from(boot) / 256,
            current: None,
            anchor: None,
            unpublished_kiosks: Vec::new(),
            publish_at: Instant(0),
            refresh_at: Instant(0),
            detached_at: Some(Instant(0)),
            history: Vec::new(),
            stays: Vec::new(),
            last_stay: None,
        }
    }

    /// The latest home kiosk, even if the phone has since lost its route.
    pub fn get_last_kiosk(&self) -> Option<KioskId> {
        self.current.map(|registration| registration.binding.kiosk)
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.detached_at.is_none().then_some(self.publish_at)
    }

    pub fn detach(&mut self, now: Instant) {
        self.detached_at.get_or_insert(now);
    }

    /// The registration to send to the home kiosk `kiosk` now.
    pub fn register(&mut self, now: Instant, kiosk: KioskId) -> Registration {
        let detached_at = self.detached_at.take().unwrap_or(now);
        let previous = self.get_last_kiosk().filter(|previous| *previous != kiosk);
        if let Some(current) = self.current.filter(|_| previous.is_none() && now < self.publish_at)
        {
            return current;
        }
        if self.anchor != Some(kiosk) && !self.unpublished_kiosks.contains(&kiosk) {
            self.unpublished_kiosks.push(kiosk);
        }
        let should_publish =
            now >= self.publish_at || self.unpublished_kiosks.len() > MAX_UNPUBLISHED_KIOSK_COUNT;
        let anchor = self.anchor.filter(|anchor| *anchor != kiosk && Some(*anchor) != previous);
        if should_publish {
            self.anchor = Some(kiosk);
            self.unpublished_kiosks.clear();
            self.refresh_at = now + self.refresh_interval;
        }
        let is_anchor = self.anchor == Some(kiosk);
        self.publish_at =
            if is_anchor { self.refresh_at } else { self.refresh_at.min(now + DWELL_TIME) };
        let travel_s = self.record_arrival(now, kiosk, detached_at);
        self.version.sequence = self.version.sequence.wrapping_add(1);
        let binding = Binding { phone: self.address, kiosk, version: self.version };
        *self.current.insert(Registration {
            binding,
            former_kiosks: [previous, anchor],
            should_publish,
            travel_s,
            is_carrying: false,
            destinations: Default::default(),
        })
    }

    /// The kiosks at which the phone has stayed longest, apart from the one that it is coming from.
    pub fn get_destinations(&self) -> [Option<KioskId>; MAX_DESTINATION_COUNT] {
        let mut kiosks = self
            .stays
            .iter()
            .map(|stay| stay.0)
            .filter(|kiosk| Some(*kiosk) != self.last_stay)
            .fuse();
        std::array::from_fn(|_| kiosks.next())
    }

    /// The phone had `kiosk` as its home for `duration`, and no route for the last `absence` of that.
    fn record_stay(&mut self, kiosk: KioskId, duration: Duration, absence: Duration) {
        let stay = duration.saturating_sub(absence.min(MAX_TRAVEL_ABSENCE));
        if stay < MIN_STAY {
            return;
        }
        self.last_stay = Some(kiosk);
        let earlier = self
            .stays
            .extract_if(.., |entry| entry.0 == kiosk)
            .map(|entry| entry.1)
            .sum::<Duration>();
        self.stays.truncate(2 * MAX_DESTINATION_COUNT);
        self.stays.push((kiosk, earlier + stay));
        self.stays.sort_by_key(|entry| std::cmp::Reverse(entry.1));
    }

    /// Returns the travel time from the previous home, unless `kiosk` was the home recently: a phone
    /// that stands between two kiosks alternates between them.
    fn record_arrival(
        &mut self,
        now: Instant,
        kiosk: KioskId,
        detached_at: Instant,
    ) -> Option<u16> {
        let (previous, arrived_at) = self.history.last().copied().unzip();
        if previous == Some(kiosk) {
            return None;
        }
        if let Some((previous, arrived_at)) = previous.zip(arrived_at) {
            self.record_stay(previous, now - arrived_at, now - detached_at);
        }
        let is_recent =
            self.history.iter().any(|entry| entry.0 == kiosk && now - entry.1 < HISTORY_AGE);
        self.history.retain(|entry| entry.0 != kiosk);
        self.history.drain(..self.history.len().saturating_sub(HISTORY_LENGTH - 1));
        self.history.push((kiosk, now));
        let travel = (now - arrived_at?).min(now - detached_at + PASSAGE_TIME);
        (!is_recent).then_some(travel.as_secs().try_into().unwrap_or(u16::MAX))
    }
}
