//! A phone: its routes to kiosks, and when it registers, announces itself and tests its uplink.

use std::time::Duration;

use meshpay_base::{Instant, LinkId, Rate, TokenBucket};
use rand::RngExt;

use crate::MeshConfig;
use crate::gradient::Gradient;
use crate::id::Boot;
use crate::link::LinkTable;
use crate::registrant::Registrant;
use crate::timer::{find_earliest, is_due};
use crate::wire::control::Registration;

/// An idle phone registers at most once in this time, divided by the square of the kiosks that its
/// home reaches. Few packets come down a host route in a small component, and a search repairs it.
const REGISTRATION_INTERVAL: Duration = Duration::from_secs(40);
/// How long after payment traffic a phone keeps testing its uplink.
const ACTIVE_TIME: Duration = Duration::from_millis(2500);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// When a whole town starts at once, the kiosk map and the resolvers need this long.
const FIRST_ANNOUNCEMENT_DELAY_MS: std::ops::Range<u64> = 5_000..35_000;

/// An announcement follows the registration by this long, so that it cannot overtake it.
const ANNOUNCEMENT_DELAY_MS: u64 = 100;

/// What a phone's timers ask of the mesh.
pub(crate) struct DueTasks {
    /// The registration must be renewed.
    pub is_refresh_due: bool,
    /// The rate limit admits a registration that it held back.
    pub is_registration_due: bool,
    pub is_announcement_due: bool,
}

#[derive(Debug)]
pub(crate) struct Phone {
    pub gradient: Gradient,
    pub registrant: Registrant,
    /// Until when the phone expects payment traffic, and so tests its uplink.
    active_until: Instant,
    probe_at: Option<Instant>,
    /// When the channel peers are told the home kiosk.
    announce_at: Option<Instant>,
    registration_bucket: TokenBucket,
    /// When a registration that the rate limit held back is sent.
    register_at: Option<Instant>,
}

impl Phone {
    pub fn new(now: Instant, config: &MeshConfig, boot: Boot) -> Self {
        Self {
            gradient: Gradient::default(),
            registrant: Registrant::new(config, boot),
            active_until: now,
            probe_at: None,
            announce_at: None,
            registration_bucket: TokenBucket::default(),
            register_at: None,
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        find_earliest([
            self.gradient.get_next_deadline(),
            self.registrant.get_next_deadline(),
            self.probe_at,
            self.register_at,
            self.announce_at,
        ])
    }

    pub fn handle_timeout(&mut self, now: Instant, links: &mut LinkTable) -> DueTasks {
        links.has_changed |= is_due(self.gradient.get_next_deadline(), now);
        if is_due(self.probe_at, now) {
            self.probe_at = Some(now + PROBE_INTERVAL).filter(|at| *at <= self.active_until);
            if let Some(home) = self.gradient.get_home() {
                links.send_probe(home.link);
            }
        }
        DueTasks {
            is_refresh_due: is_due(self.registrant.get_next_deadline(), now),
            is_registration_due: is_due(self.register_at, now),
            is_announcement_due: self.announce_at.take_if(|at| *at <= now).is_some(),
        }
    }

    /// Tests the uplink for [`ACTIVE_TIME`].
    pub fn mark_active(&mut self, now: Instant) {
        self.active_until = now + ACTIVE_TIME;
        self.probe_at.get_or_insert(now + PROBE_INTERVAL);
    }

    /// Whether the phone is active or within [`REGISTRATION_INTERVAL`]. If not, it registers later.
    pub fn admit_registration(&mut self, now: Instant) -> bool {
        let kiosk_count = self.gradient.get_home().map_or(u16::MAX, |home| home.offer.kiosk_count);
        let token_interval = REGISTRATION_INTERVAL / u32::from(kiosk_count.max(1)).pow(2);
        let rate = Rate { token_interval, burst_token_count: 2 };
        let is_admitted =
            now < self.active_until || self.registration_bucket.try_consume(now, rate, 1);
        self.register_at = (!is_admitted).then(|| self.registration_bucket.get_ready_time(rate));
        is_admitted
    }

    pub fn is_registration_deferred(&self) -> bool {
        self.register_at.is_some()
    }

    /// The uplink and the registration to send on it, if the phone has a home kiosk.
    pub fn register(
        &mut self,
        now: Instant,
        rng: &mut impl RngExt,
    ) -> Option<(LinkId, Registration)> {
        self.register_at = None;
        let Some(home) = self.gradient.get_home() else {
            self.registrant.detach(now);
            return None;
        };
        let is_first = self.registrant.get_last_kiosk().is_none();
        let registration = self.registrant.register(now, home.offer.kiosk);
        // Peers are usually nearer than the resolvers, so telling them too halves their path.
        if registration.should_publish {
            let delay_ms = if is_first {
                rng.random_range(FIRST_ANNOUNCEMENT_DELAY_MS)
            } else {
                ANNOUNCEMENT_DELAY_MS
            };
            self.announce_at.get_or_insert(now + Duration::from_millis(delay_ms));
        }
        Some((home.link, registration))
    }
}
