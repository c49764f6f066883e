//! A phone: its routes to kiosks, and when it registers, announces itself and tests its uplink.
//!
//! Where live routes reach most of the town, a phone without traffic is *idle*. It solicits no routes,
//! and registers only at a kiosk that it hears itself, or at a *check-in* some time after it has lost
//! its path. Until then it presumes that its last home is still in reach, and that kiosk searches for it.
//! At a busy kiosk, searches would cost more, so no phone is idle.

use std::ops::Range;
use std::time::Duration;

use meshpay_base::{Instant, LinkId, Rate, TokenBucket};
use rand::RngExt;

use crate::MeshConfig;
use crate::gradient::Gradient;
use crate::id::Boot;
use crate::link::LinkTable;
use crate::registrant::Registrant;
use crate::solicitation::{INDEFINITE, Lease};
use crate::timer::{find_earliest, is_due, schedule_earliest};
use crate::wire::control::{Offer, Registration, SolicitScope};

/// Where bundles are in use, a phone without traffic registers at most once in this time, divided by
/// the square of the kiosks that its home reaches. Few packets come down a host route in a small
/// component, and a search repairs it.
const REGISTRATION_INTERVAL: Duration = Duration::from_secs(40);
/// How long after urgent payment traffic a phone keeps testing its uplink.
const PROBING_TIME: Duration = Duration::from_millis(2500);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// How long after its boot a phone is not idle. It covers the first announcements and pings.
const BOOT_ACTIVE_TIME: Duration = Duration::from_secs(75);
/// The time from the loss of an idle phone's path to its check-in. It doubles while the phone hears no kiosk.
const CHECK_IN_DELAY: Range<Duration> = Duration::from_secs(75)..Duration::from_secs(600);
/// How long an idle phone solicits routes for a check-in or a packet. It also limits the relays.
const CHECK_IN_LEASE: Duration = Duration::from_secs(6);
/// How long solicited neighbors may take to offer a route: at least this, and this many round trips.
/// The neighbors themselves get a sixth of that.
const MIN_OFFER_TIMEOUT: Duration = Duration::from_millis(400);
const ROUND_TRIPS_PER_OFFER_TIMEOUT: u32 = 12;

/// When a whole town starts at once, the kiosk map and the resolvers need this long.
const FIRST_ANNOUNCEMENT_DELAY_MS: Range<u64> = 5_000..35_000;

/// An announcement follows the registration by this long, so that it cannot overtake it.
const ANNOUNCEMENT_DELAY_MS: u64 = 100;

/// A phone that has been a leaf repeats its announcement for an invoice after this long, since a channel
/// peer that has missed or forgotten the last one takes it to be asleep.
const WAKE_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(30);

/// What a phone's timers ask of the mesh.
pub(crate) struct DueTasks {
    /// The registration must be renewed.
    pub is_refresh_due: bool,
    /// A registration is no longer deferred.
    pub is_registration_due: bool,
    pub is_announcement_due: bool,
}

#[derive(Debug)]
pub(crate) struct Phone {
    pub gradient: Gradient,
    pub registrant: Registrant,
    /// Whether live routes reach most of the town and bundles are not in use. The mesh keeps it current.
    pub is_town_connected: bool,
    /// The offer of the home route. It outlasts the route until a solicitation has found no other.
    presumed_home: Option<Offer>,
    /// When `presumed_home` ends, unless a neighbor offers a route.
    offer_deadline: Option<Instant>,
    /// When the solicitation goes beyond the neighbors, unless one of them offers a route.
    widen_at: Option<Instant>,
    /// Until when the phone is not idle.
    active_until: Instant,
    /// Until when an idle phone solicits routes.
    check_in_until: Instant,
    /// Until when the phone expects payment traffic.
    probe_until: Instant,
    probe_at: Option<Instant>,
    /// When the channel peers are told the home kiosk.
    announce_at: Option<Instant>,
    /// Whether the next registration is followed by an announcement.
    is_announcement_requested: bool,
    registration_bucket: TokenBucket,
    /// When a deferred registration is sent.
    register_at: Option<Instant>,
    /// Whether a registration is due, and lacks only a route.
    is_registration_pending: bool,
    /// When the phone last woke as a leaf, changed its role, or repeated that announcement.
    pub woke_at: Option<Instant>,
    /// Whether the channel peers have not been told of that yet.
    pub is_wake_unannounced: bool,
}

impl Phone {
    pub fn new(now: Instant, config: &MeshConfig, boot: Boot) -> Self {
        Self {
            gradient: Gradient::default(),
            registrant: Registrant::new(config, boot),
            is_town_connected: false,
            presumed_home: None,
            offer_deadline: None,
            widen_at: None,
            active_until: now + BOOT_ACTIVE_TIME,
            check_in_until: now,
            probe_until: now,
            probe_at: None,
            announce_at: None,
            is_announcement_requested: false,
            registration_bucket: TokenBucket::default(),
            register_at: None,
            is_registration_pending: false,
            woke_at: None,
            is_wake_unannounced: false,
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        find_earliest([
            self.gradient.get_next_deadline(),
            self.registrant.get_next_deadline(),
            self.widen_at.or(self.offer_deadline),
            self.probe_at,
            self.register_at,
            self.announce_at,
        ])
    }

    pub fn handle_timeout(&mut self, now: Instant, links: &mut LinkTable) -> DueTasks {
        links.has_changed |= is_due(self.gradient.get_next_deadline(), now)
            || is_due(self.widen_at.or(self.offer_deadline), now);
        if is_due(self.probe_at, now) {
            self.probe_at = Some(now + PROBE_INTERVAL).filter(|at| *at <= self.probe_until);
            if let Some(home) = self.gradient.get_home() {
                links.send_probe(home.link);
            }
        }
        self.is_registration_pending |= is_due(self.register_at, now);
        DueTasks {
            is_refresh_due: is_due(self.registrant.get_next_deadline(), now),
            is_registration_due: is_due(self.register_at, now),
            is_announcement_due: self.announce_at.take_if(|at| *at <= now).is_some(),
        }
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        self.may_be_idle() && now >= self.active_until
    }

    pub fn has_busy_home(&self) -> bool {
        self.presumed_home.is_some_and(|home| home.is_busy)
    }

    /// Whether the phone is idle unless it has traffic.
    pub fn may_be_idle(&self) -> bool {
        self.is_town_connected && !self.has_busy_home()
    }

    /// Whether the home kiosk is a neighbor.
    pub fn has_direct_home(&self) -> bool {
        self.gradient.get_home().is_some_and(|home| home.offer.hop_count == 1)
    }

    /// Returns the offer of the home route, or of the last one while it is presumed to have a successor.
    pub fn get_presumed_home(&self) -> Option<Offer> {
        self.presumed_home
    }

    /// Whether the phone has no route only because its neighbors have not been asked, or have yet to answer.
    pub fn is_route_pending(&self) -> bool {
        self.presumed_home.is_some() && self.gradient.get_home().is_none()
    }

    /// Returns for how long this phone itself needs advertisements, and from how far.
    pub fn get_demand(&self, now: Instant) -> Lease {
        if !self.may_be_idle() {
            return Lease { end: INDEFINITE, scope: SolicitScope::Routeless };
        }
        let end = self.active_until.max(self.check_in_until);
        let is_unanswered = self.offer_deadline.is_some() && self.widen_at.is_none();
        let scope = if is_unanswered && end > now {
            SolicitScope::Routeless
        } else {
            SolicitScope::Neighbors
        };
        Lease { end, scope }
    }

    /// Follows the home route. `solicited_since` is the start of the running solicitation.
    pub fn update_presumed_home(
        &mut self,
        now: Instant,
        solicited_since: Option<Instant>,
        links: &LinkTable,
    ) {
        self.presumed_home = self.gradient.get_home().map(|it| it.offer).or(self.presumed_home);
        let rtt = links.get_radio_rtt().unwrap_or_default();
        let timeout = MIN_OFFER_TIMEOUT.max(rtt * ROUND_TRIPS_PER_OFFER_TIMEOUT);
        let deadline = self.offer_deadline.or(solicited_since.map(|since| since + timeout));
        self.offer_deadline = deadline.filter(|_| self.is_route_pending());
        let widen_at = self.offer_deadline.map(|at| at - timeout * 5 / 6);
        self.widen_at = widen_at.filter(|at| *at > now);
        if self.offer_deadline.take_if(|at| *at <= now).is_some() {
            self.presumed_home = None;
            self.registrant.record_detachment(now);
        }
    }

    /// Keeps the phone from being idle for `duration`.
    pub fn extend_activity(&mut self, now: Instant, duration: Duration) {
        self.active_until = self.active_until.max(now + duration);
    }

    /// Solicits routes briefly, even if the phone is idle.
    pub fn request_routes(&mut self, now: Instant) {
        if self.check_in_until <= now {
            self.check_in_until = now + CHECK_IN_LEASE;
        }
    }

    /// Expects payment traffic for [`PROBING_TIME`], and with `is_urgent` tests the uplink meanwhile.
    pub fn expect_traffic(&mut self, now: Instant, is_urgent: bool) {
        self.probe_until = now + PROBING_TIME;
        if is_urgent {
            self.probe_at.get_or_insert(now + PROBE_INTERVAL);
        }
    }

    /// Makes the next announcement go to all channel peers, if one of them may take the phone to be asleep.
    pub fn repeat_wake_announcement(&mut self, now: Instant) {
        if self.woke_at.is_some_and(|at| now - at >= WAKE_ANNOUNCEMENT_INTERVAL) {
            (self.woke_at, self.is_wake_unannounced) = (Some(now), true);
        }
    }

    /// Tells the channel peers the home kiosk after the next registration.
    pub fn request_announcement(&mut self) {
        self.is_announcement_requested = true;
    }

    /// Returns whether the phone registers now that its path has changed. If not, it does so later.
    /// `has_bundle_demand` if bundles are in use.
    pub fn admit_registration(&mut self, now: Instant, has_bundle_demand: bool) -> bool {
        if self.is_idle(now) {
            let max_silence = self.registrant.get_max_silence();
            self.register_at.get_or_insert(now + max_silence);
            return self.is_registration_pending || self.has_direct_home() || max_silence.is_zero();
        }
        let kiosk_count = self.gradient.get_home().map_or(u16::MAX, |home| home.offer.kiosk_count);
        let token_interval = REGISTRATION_INTERVAL / u32::from(kiosk_count.max(1)).pow(2);
        let rate = Rate { token_interval, burst_token_count: 2 };
        self.register_at = None;
        if has_bundle_demand
            && !self.is_wake_unannounced
            && now >= self.probe_until
            && !self.registration_bucket.try_consume(now, rate, 1)
        {
            self.register_at = Some(self.registration_bucket.get_ready_time(rate));
        }
        self.register_at.is_none()
    }

    /// Whether the home kiosk lacks a path to this phone, or takes it to be idle although it is not.
    pub fn is_registration_outdated(&self, now: Instant) -> bool {
        self.register_at.is_some()
            || !(self.is_idle(now)
                || self.is_registration_pending
                || self.registrant.get_max_silence().is_zero())
    }

    /// The uplink and the registration to send on it. Without a route, the phone solicits one.
    pub fn register(
        &mut self,
        now: Instant,
        rng: &mut impl RngExt,
    ) -> Option<(LinkId, Registration)> {
        self.register_at = None;
        self.is_registration_pending = self.gradient.get_home().is_none();
        let Some(home) = self.gradient.get_home() else {
            self.registrant.suspend_refresh();
            self.request_routes(now);
            return None;
        };
        let max_silence = if !self.is_idle(now) || self.registrant.is_leaf {
            Duration::ZERO
        } else if self.has_direct_home() {
            CHECK_IN_DELAY.start
        } else {
            (2 * self.registrant.get_max_silence()).clamp(CHECK_IN_DELAY.start, CHECK_IN_DELAY.end)
        };
        let is_first = self.registrant.get_last_kiosk().is_none();
        let registration =
            self.registrant.register(now, home.offer.kiosk, max_silence, self.may_be_idle());
        // Peers are usually nearer than the resolvers, so telling them too halves their path.
        if std::mem::take(&mut self.is_announcement_requested)
            || registration.should_publish
            || self.is_wake_unannounced
        {
            let delay_ms = if is_first && !self.is_wake_unannounced {
                rng.random_range(FIRST_ANNOUNCEMENT_DELAY_MS)
            } else {
                ANNOUNCEMENT_DELAY_MS
            };
            schedule_earliest(&mut self.announce_at, now + Duration::from_millis(delay_ms));
        }
        Some((home.link, registration))
    }
}
