//! When a node that reaches the ledger announces itself as a gateway.

use std::time::Duration;

use meshpay_base::{Instant, NodeKind};
use meshpay_protocol::ledger::Signed;
use meshpay_protocol::{Engine, Identity};

use super::directory::GATEWAY_LIFETIME;
use super::wire::{Announcement, GatewayOffer};
use crate::transport::Locator;

/// The interval doubles from the first to the longest. The first announcement after a boot precedes the links.
const FIRST_INTERVAL: Duration = Duration::from_secs(4);
const MAX_INTERVAL: Duration = Duration::from_secs(120);
/// The timed announcements of a phone in each window. A later one follows a request or the phone's own sync.
const PHONE_ANNOUNCEMENT_COUNT: u32 = 2;
/// The least time between an announcement and one that follows a sync.
const MIN_SYNC_INTERVAL: Duration = Duration::from_secs(60);
/// The sequences per second of the ledger's time.
const SEQUENCE_RATE: u64 = 64;

#[derive(Debug)]
struct Window {
    /// See [`Announcement::window`]. Absent until the first announcement.
    id: Option<u64>,
    announcement_count: u32,
    announced_at: Instant,
    next_at: Option<Instant>,
}

#[derive(Debug)]
pub(super) struct Announcer {
    identity: Identity,
    kind: NodeKind,
    /// Present while the node's last direct sync has succeeded.
    window: Option<Window>,
    has_been_offline: bool,
    /// Whether a window of this boot has followed a failed sync.
    has_reconnected: bool,
    /// The last announcement, and the last instant at which it was true.
    last: Option<(Signed<Announcement>, Instant)>,
}

impl Announcer {
    pub fn new(identity: Identity, kind: NodeKind) -> Self {
        Self {
            identity,
            kind,
            window: None,
            has_been_offline: false,
            has_reconnected: false,
            last: None,
        }
    }

    pub fn set_online(&mut self, now: Instant, is_online: bool) {
        if !is_online {
            (self.window, self.has_been_offline) = (None, true);
            return;
        }
        self.has_reconnected = self.has_been_offline;
        let new_window =
            Window { id: None, announcement_count: 0, announced_at: now, next_at: Some(now) };
        let window = self.window.get_or_insert(new_window);
        // The kiosks ignore a phone while they have a connection, and may have lost theirs since.
        if now - window.announced_at >= MIN_SYNC_INTERVAL {
            window.next_at.get_or_insert(now);
        }
        if let Some((_, true_at)) = &mut self.last {
            *true_at = now;
        }
    }

    /// Continues the announcements of a phone that another node uses as its gateway.
    pub fn resume_announcements(&mut self, now: Instant) {
        if let Some(window) = &mut self.window {
            window.next_at.get_or_insert(now + MAX_INTERVAL);
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.window.as_ref()?.next_at
    }

    /// Returns a new announcement, if one is due.
    pub fn poll_announcement(
        &mut self,
        now: Instant,
        engine: &Engine,
        get_locator: impl FnOnce() -> Option<Locator>,
    ) -> Option<GatewayOffer> {
        let window = self.window.as_mut()?;
        window.next_at.take_if(|at| *at <= now)?;
        let interval = FIRST_INTERVAL.saturating_mul(1 << window.announcement_count.min(8));
        window.announcement_count += 1;
        window.announced_at = now;
        if self.kind == NodeKind::Kiosk || window.announcement_count < PHONE_ANNOUNCEMENT_COUNT {
            window.next_at = Some(now + interval.min(MAX_INTERVAL));
        }
        self.sign_offer(now, engine, get_locator())
    }

    /// Returns a new announcement, unless the node is offline.
    pub fn sign_offer(
        &mut self,
        now: Instant,
        engine: &Engine,
        locator: Option<Locator>,
    ) -> Option<GatewayOffer> {
        let sequence = self.compute_next_sequence(engine);
        self.window.as_mut()?.id.get_or_insert(sequence);
        let offer = self.sign_unrecorded_offer(engine, locator);
        self.last = Some((offer.announcement.clone(), now));
        Some(offer)
    }

    /// Signs an announcement, also while the node is offline. [`get_past_offer`](Self::get_past_offer) never returns it.
    pub fn sign_unrecorded_offer(&self, engine: &Engine, locator: Option<Locator>) -> GatewayOffer {
        let sequence = self.compute_next_sequence(engine);
        let announcement = Announcement {
            sequence,
            window: self.window.as_ref().and_then(|it| it.id).unwrap_or(sequence),
            credential: engine.get_certification().1,
            locator,
        };
        let announcement = Signed::sign(&self.identity, announcement);
        GatewayOffer { announcement, age_s: 0, hop_count: 0, is_offline: self.window.is_none() }
    }

    fn compute_next_sequence(&self, engine: &Engine) -> u64 {
        let next_sequence = self.last.as_ref().map_or(0, |(last, _)| last.body.sequence + 1);
        next_sequence.max(engine.get_account().0.0.saturating_mul(SEQUENCE_RATE))
    }

    /// Whether the connection may return. That of a kiosk has done so before, or the node has booted without one, so that
    /// a requester knows it from an earlier boot.
    pub fn is_intermittent(&self) -> bool {
        self.kind == NodeKind::Kiosk && self.has_reconnected || self.last.is_none()
    }

    /// Returns the last announcement of a window that has ended.
    pub fn get_past_offer(&self, now: Instant) -> Option<GatewayOffer> {
        let (announcement, true_at) = self.last.clone()?;
        let age = now - true_at;
        let age_s = age.as_secs() as u32;
        (age < GATEWAY_LIFETIME).then_some(GatewayOffer {
            announcement,
            age_s,
            hop_count: 0,
            is_offline: true,
        })
    }
}
