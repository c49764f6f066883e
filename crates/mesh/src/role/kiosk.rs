//! A kiosk: its map, its bindings, and their publication at the resolvers.

use std::time::Duration;

use meshpay_base::{Address, Instant, Rate, TokenBucket};

use crate::MeshConfig;
use crate::backbone::Backbone;
use crate::directory::Directory;
use crate::expiring_map::ExpiringMap;
use crate::id::{Boot, KioskId};
use crate::link::LinkTable;
use crate::mailbox::Mailbox;
use crate::timer::{find_earliest, is_due, schedule_earliest};
use crate::wire::control::Control;
use crate::wire::packet::Endpoint;

/// A kiosk publishes 4 bindings a second, so that a town that starts at once overflows no queue.
const PUBLISH_RATE: Rate =
    Rate { token_interval: Duration::from_millis(250), burst_token_count: 4 };
/// The first timeout of a publication. It doubles, so that retries do not sustain a congestion.
const PUBLISH_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PUBLISH_DOUBLING_COUNT: u8 = 4;
/// The time from one resolver's confirmation to the publication at the next.
const NEXT_RESOLVER_DELAY: Duration = Duration::from_secs(40);
/// In a smaller component, a bundle whose phone has no known kiosk is not worth a lookup.
const MIN_LOOKUP_KIOSK_COUNT: usize = 4;
/// A kiosk is busy once it has passed payment messages to this many phones within [`RECIPIENT_MEMORY`],
/// and to one of this many neighbors. It stays so down to half of that.
const MIN_BUSY_RECIPIENT_COUNT: usize = 8;
const NEIGHBORS_PER_BUSY_RECIPIENT: usize = 2;
const RECIPIENT_MEMORY: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub(crate) struct Kiosk {
    id: KioskId,
    pub backbone: Backbone,
    pub directory: Directory,
    /// See [`Offer::is_busy`](crate::wire::control::Offer::is_busy).
    pub is_busy: bool,
    recipients: ExpiringMap<Address, (), 256>,
    pub mailbox: Mailbox,
    publish_at: Option<Instant>,
    publish_bucket: TokenBucket,
}

impl Kiosk {
    pub fn new(now: Instant, config: &MeshConfig, boot: Boot) -> Self {
        Self {
            id: config.address.into(),
            backbone: Backbone::new(now, config, boot),
            directory: Directory::default(),
            is_busy: false,
            recipients: ExpiringMap::default(),
            mailbox: Mailbox::default(),
            publish_at: None,
            publish_bucket: TokenBucket::default(),
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        find_earliest([self.backbone.get_next_deadline(), self.publish_at])
    }

    /// Whether the backbone leads to another kiosk that may know a path to `destination`.
    pub fn has_route(&self, now: Instant, destination: Endpoint) -> bool {
        let has_resolvers = self.backbone.get_reachable_count() >= MIN_LOOKUP_KIOSK_COUNT;
        let is_live = |target| target != self.id && self.backbone.get_distance(target).is_some();
        let find_home = || self.directory.find_remote(now, destination.address?);
        destination.kiosk.map_or(has_resolvers, is_live) || find_home().is_some_and(is_live)
    }

    /// Records that this kiosk passes a payment message to `phone`, which is nearby. Returns whether
    /// that may make it busy.
    pub fn record_recipient(&mut self, now: Instant, phone: Address) -> bool {
        let is_new = self.recipients.get(now, &phone).is_none();
        self.recipients.insert(now, phone, (), now + RECIPIENT_MEMORY);
        is_new && !self.is_busy
    }

    /// Brings `is_busy` up to date.
    pub fn update_load(&mut self, now: Instant, links: &LinkTable) {
        let share_count = links.iter_radio_neighbors().count() / NEIGHBORS_PER_BUSY_RECIPIENT;
        let limit = MIN_BUSY_RECIPIENT_COUNT.max(share_count);
        let count = self.recipients.iter_mut(now).count();
        self.is_busy = count >= limit || self.is_busy && 2 * count > limit;
    }

    pub fn is_publication_due(&self, now: Instant) -> bool {
        is_due(self.publish_at, now)
    }

    /// The publications that are due, each with its resolver.
    pub fn take_publications(&mut self, now: Instant) -> Vec<(KioskId, Control)> {
        self.publish_at = None;
        if !self.backbone.is_settled(now) {
            return Vec::new();
        }
        let mut publications = Vec::new();
        for (&phone, visitor) in self.directory.visitors.iter_mut(now) {
            let resolvers = self.backbone.find_resolvers(now, phone);
            let unconfirmed = resolvers.into_iter().find(|resolver| {
                !visitor.resolvers.contains(resolver)
                    && resolver.is_some_and(|(id, _)| self.backbone.get_distance(id).is_some())
            });
            let Some(Some((resolver, _))) = unconfirmed else { continue };
            if visitor.unconfirmed_count == 0 && unconfirmed == Some(resolvers[0]) {
                visitor.publish_at = now;
            }
            if visitor.publish_at <= now && self.publish_bucket.try_consume(now, PUBLISH_RATE, 1) {
                visitor.publish_at = now + PUBLISH_TIMEOUT * (1 << visitor.unconfirmed_count);
                visitor.unconfirmed_count =
                    MAX_PUBLISH_DOUBLING_COUNT.min(visitor.unconfirmed_count + 1);
                publications.push((resolver, Control::Publish(visitor.binding)));
            }
            let at = visitor.publish_at.max(self.publish_bucket.get_ready_time(PUBLISH_RATE));
            schedule_earliest(&mut self.publish_at, at);
        }
        publications
    }

    /// Records that `resolver` holds the binding of `phone`, and moves on to the next resolver.
    pub fn confirm_publication(&mut self, now: Instant, phone: Address, resolver: KioskId) {
        let Some(visitor) = self.directory.visitors.get_mut(now, &phone) else { return };
        visitor.resolvers = self.backbone.find_resolvers(now, phone).map(|current| {
            current.filter(|(kiosk, _)| *kiosk == resolver || visitor.resolvers.contains(&current))
        });
        (visitor.publish_at, visitor.unconfirmed_count) = (now + NEXT_RESOLVER_DELAY, 0);
        schedule_earliest(&mut self.publish_at, visitor.publish_at);
    }
}
