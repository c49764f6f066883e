//! What a phone tells the kiosks about its location.
//!
//! Every move costs a registration and up to two forwarding pointers, all local. The resolvers,
//! which may be across town, hear only of the *anchor*: a kiosk at which the phone has stayed, or
//! the first one after several moves.

use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::Identity;

use crate::MeshConfig;
use crate::id::{Boot, KioskId};
use crate::wire::control::{Binding, Registration};

/// Kiosks other than the anchor that a phone visits before it publishes a new anchor.
const MAX_UNPUBLISHED_KIOSK_COUNT: usize = 4;
/// The stay after which the home kiosk becomes the anchor.
const DWELL_TIME: Duration = Duration::from_secs(180);
/// The shortest interval at which a stationary phone renews its registration.
pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_secs(20 * 60);
/// Leaves sequence numbers to a phone whose clock is far ahead.
const MAX_FIRST_SEQUENCE: u64 = 3 << 30;

#[derive(Debug)]
pub(crate) struct Registrant {
    identity: Identity,
    /// That of the latest binding.
    pub sequence: u32,
    /// Differs between phones, so that those which boot together do not refresh together.
    refresh_interval: Duration,
    current: Option<Registration>,
    anchor: Option<KioskId>,
    unpublished_kiosks: Vec<KioskId>,
    /// When to publish the home kiosk, moved or not.
    publish_at: Instant,
    refresh_at: Instant,
    /// Whether the phone has a route to a kiosk.
    is_attached: bool,
    stable_from: Instant,
}

impl Registrant {
    pub fn new(config: &MeshConfig, boot: Boot) -> Self {
        Self {
            identity: config.identity.clone(),
            sequence: (config.boot_time.0 / 2).min(MAX_FIRST_SEQUENCE) as u32,
            refresh_interval: REFRESH_INTERVAL + REFRESH_INTERVAL * u32::from(boot.0 % 256) / 256,
            current: None,
            anchor: None,
            unpublished_kiosks: Vec::new(),
            publish_at: Instant(0),
            refresh_at: Instant(0),
            is_attached: false,
            stable_from: Instant(0),
        }
    }

    /// The latest home kiosk, even if the phone has since lost its route.
    pub fn get_last_kiosk(&self) -> Option<KioskId> {
        self.current.map(|registration| registration.binding.kiosk)
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.is_attached.then_some(self.publish_at)
    }

    /// Continues the numbering after the authentic own `binding`, if that is of an earlier boot and
    /// hides the current one. Returns whether the phone must register again.
    pub fn supersede_binding(&mut self, now: Instant, binding: Binding) -> bool {
        let is_hiding = binding.sequence >= self.sequence
            && self.current.is_some_and(|current| current.binding != binding);
        if is_hiding {
            (self.sequence, self.publish_at) = (binding.sequence, now);
        }
        is_hiding
    }

    pub fn detach(&mut self, now: Instant) {
        if std::mem::take(&mut self.is_attached) {
            self.stable_from = now + DWELL_TIME;
        }
    }

    /// Whether the phone has not lost its route within [`DWELL_TIME`].
    pub fn is_stable(&self, now: Instant) -> bool {
        now >= self.stable_from
    }

    /// The registration to send to the home kiosk `kiosk` now.
    pub fn register(&mut self, now: Instant, kiosk: KioskId) -> Registration {
        self.is_attached = true;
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
        self.sequence = self.sequence.saturating_add(1);
        let binding = Binding::sign(&self.identity, kiosk, self.sequence);
        *self.current.insert(Registration {
            binding,
            former_kiosks: [previous, anchor],
            should_publish,
        })
    }
}
