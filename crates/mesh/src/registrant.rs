//! What a phone tells the kiosks about its location.
//!
//! Every move costs a registration and a forwarding pointer from the previous kiosk. The resolvers,
//! which may be across town, hear only of the *anchor*: a kiosk at which the phone has stayed, or
//! the first one after many moves. The anchor's own pointer shortens the chain from it.

use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::Identity;

use crate::MeshConfig;
use crate::id::{Boot, KioskId};
use crate::wire::control::{Binding, Registration};
use crate::wire::packet::MAX_REDIRECT_COUNT;

/// How closely the resolvers and the anchor follow a phone.
struct TrackingPolicy {
    /// Kiosks other than the anchor that a phone visits before it publishes a new anchor.
    max_unpublished_kiosk_count: usize,
    /// The stay after which the home kiosk becomes the anchor.
    dwell_time: Duration,
    /// The anchor gets a pointer at every this many moves.
    moves_per_anchor_pointer: u8,
}

/// For a phone that is never idle: at a busy kiosk a chain of pointers delays many payments, and in a
/// town with many cuts it would often break.
const EAGER_TRACKING: TrackingPolicy = TrackingPolicy {
    max_unpublished_kiosk_count: 4,
    dwell_time: Duration::from_secs(180),
    moves_per_anchor_pointer: 1,
};
const LAZY_TRACKING: TrackingPolicy = TrackingPolicy {
    max_unpublished_kiosk_count: 16,
    dwell_time: Duration::from_secs(720),
    moves_per_anchor_pointer: MAX_REDIRECT_COUNT,
};
/// A phone publishes within this time after any move, so no lookup depends on an older pointer.
pub(crate) const MAX_POINTER_INTERVAL: Duration = Duration::from_secs(3600);
/// How long after the loss of its route a phone counts as unstable.
const UNSTABLE_TIME: Duration = Duration::from_secs(180);
/// The shortest interval at which a stationary phone renews its registration.
pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_secs(2 * 3600);
/// The same for a leaf, which also publishes each new home at once.
pub(crate) const LEAF_REFRESH_INTERVAL: Duration = Duration::from_secs(4 * 3600);
/// Leaves sequence numbers to a phone whose clock is far ahead.
const MAX_FIRST_SEQUENCE: u64 = 3 << 30;

#[derive(Debug)]
pub(crate) struct Registrant {
    identity: Identity,
    /// That of the latest binding.
    pub sequence: u32,
    pub is_leaf: bool,
    /// Differs between phones, so that those which boot together do not refresh together.
    refresh_interval: Duration,
    current: Option<Registration>,
    anchor: Option<KioskId>,
    unpublished_kiosks: Vec<KioskId>,
    /// The moves since the anchor last learned the home kiosk.
    unreported_move_count: u8,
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
            is_leaf: false,
            current: None,
            anchor: None,
            unpublished_kiosks: Vec::new(),
            unreported_move_count: 0,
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

    /// Makes the next registration publish a binding with `is_leaf`.
    pub fn set_leaf(&mut self, now: Instant, is_leaf: bool) {
        (self.is_leaf, self.publish_at) = (is_leaf, now);
    }

    /// Returns how long after the loss of its path the phone has promised to register again.
    pub fn get_max_silence(&self) -> Duration {
        Duration::from_secs(self.current.map_or(0, |current| current.max_silence_s.into()))
    }

    /// Stops the timer until the next registration.
    pub fn suspend_refresh(&mut self) {
        self.is_attached = false;
    }

    pub fn record_detachment(&mut self, now: Instant) {
        self.stable_from = now + UNSTABLE_TIME;
    }

    /// Whether the phone has not lost its route within [`UNSTABLE_TIME`].
    pub fn is_stable(&self, now: Instant) -> bool {
        now >= self.stable_from
    }

    /// The registration to send to the home kiosk `kiosk` now.
    pub fn register(
        &mut self,
        now: Instant,
        kiosk: KioskId,
        max_silence: Duration,
        may_be_idle: bool,
    ) -> Registration {
        self.is_attached = true;
        let policy = if may_be_idle { LAZY_TRACKING } else { EAGER_TRACKING };
        let max_silence_s = max_silence.as_secs() as u16;
        let previous = self.get_last_kiosk().filter(|previous| *previous != kiosk);
        if let Some(current) = self.current.filter(|_| previous.is_none() && now < self.publish_at)
        {
            return *self.current.insert(Registration { max_silence_s, ..current });
        }
        if self.anchor != Some(kiosk) && !self.unpublished_kiosks.contains(&kiosk) {
            self.unpublished_kiosks.push(kiosk);
        }
        let should_publish = self.is_leaf
            || now >= self.publish_at
            || self.unpublished_kiosks.len() > policy.max_unpublished_kiosk_count;
        let distant_anchor = self.anchor.filter(|it| *it != kiosk && Some(*it) != previous);
        let move_count = self.unreported_move_count + 1;
        let anchor = distant_anchor
            .filter(|_| should_publish || move_count >= policy.moves_per_anchor_pointer);
        self.unreported_move_count = if anchor == distant_anchor { 0 } else { move_count };
        if should_publish {
            self.anchor = Some(kiosk);
            self.unpublished_kiosks.clear();
            self.refresh_at =
                now + if self.is_leaf { LEAF_REFRESH_INTERVAL } else { self.refresh_interval };
        } else {
            self.refresh_at = self.refresh_at.min(now + MAX_POINTER_INTERVAL);
        }
        let is_anchor = self.anchor == Some(kiosk);
        self.publish_at =
            if is_anchor { self.refresh_at } else { self.refresh_at.min(now + policy.dwell_time) };
        self.sequence = self.sequence.saturating_add(1);
        let binding = Binding::sign_with_role(&self.identity, kiosk, self.sequence, self.is_leaf);
        *self.current.insert(Registration {
            binding,
            former_kiosks: [previous, anchor],
            should_publish,
            max_silence_s,
        })
    }
}
