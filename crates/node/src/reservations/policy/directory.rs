//! The busiest vendors nearby, which channel peers tell each other of over the internet.
//!
//! Each vendor lists itself, so no listing shows what a customer has bought.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, Timestamp};
use meshpay_protocol::NodeKey;
use meshpay_protocol::limits::MAX_HOP_COUNT;
use serde::{Deserialize, Serialize};

use super::Advert;
use crate::transport::Priority;
use crate::transport::control::{ControlBody, ControlKind, Disclosure, OutgoingControlMessage};

pub(crate) const MAX_LISTING_COUNT: usize = 24;
/// How long changes wait to share a message.
const FLUSH_DELAY: Duration = Duration::from_millis(500);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(86_400);
/// A listing counts for this long on either side of its date, which allows for wrong clocks.
const LISTING_LIFETIME: Duration = Duration::from_secs(2 * 86_400);

/// A vendor's description of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub advert: Advert,
    pub customer_count: u32,
    pub issued_at: Timestamp,
    /// The channels that the listing has crossed.
    pub hop_count: u8,
}

impl Listing {
    /// People open channels where they live, so each hop halves the chance of a visit.
    fn get_score(&self) -> u64 {
        u64::from(self.customer_count) << MAX_HOP_COUNT >> self.hop_count
    }

    fn is_current(&self, time: Timestamp) -> bool {
        self.issued_at.0.abs_diff(time.0) < LISTING_LIFETIME.as_secs()
    }
}

/// The listings that a node sends to a channel peer over the internet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VendorList(pub Vec<Listing>);

impl VendorList {
    pub fn address_to(&self, peer: Address) -> OutgoingControlMessage {
        OutgoingControlMessage::new(peer, Priority::Discovery, Disclosure::Public, self)
    }
}

impl ControlBody for VendorList {
    const KIND: ControlKind = ControlKind::Vendors;

    fn is_well_formed(&self) -> bool {
        self.0.len() <= MAX_LISTING_COUNT && self.0.iter().all(|it| it.advert.is_well_formed())
    }
}

#[derive(Debug)]
struct Entry {
    listing: Listing,
    /// The value of `VendorDirectory::version` at its last change.
    version: u64,
}

#[derive(Debug, Default)]
pub(crate) struct VendorDirectory {
    /// The highest score first.
    entries: Vec<Entry>,
    version: u64,
    /// The neighbors on internet links, each with the version that it was last sent.
    peers: BTreeMap<Address, u64>,
    flush_at: Option<Instant>,
}

impl VendorDirectory {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.flush_at
    }

    /// The current listings, the highest score first.
    pub fn iter_listings(&self, time: Timestamp) -> impl Iterator<Item = &Listing> {
        self.entries.iter().map(|entry| &entry.listing).filter(move |it| it.is_current(time))
    }

    /// Sends the whole directory to `peer`, whose internet link is new.
    pub fn add_peer(&mut self, now: Instant, peer: Address) {
        self.peers.insert(peer, 0);
        self.schedule_flush(now);
    }

    pub fn schedule_flush(&mut self, now: Instant) {
        if !self.peers.is_empty() {
            self.flush_at = self.flush_at.into_iter().chain([now + FLUSH_DELAY]).min();
        }
    }

    /// Adopts what is new in a channel peer's `listings`.
    pub fn merge(&mut self, (now, time): (Instant, Timestamp), listings: Vec<Listing>) {
        self.entries.retain(|entry| entry.listing.is_current(time));
        for mut listing in listings {
            listing.hop_count = listing.hop_count.saturating_add(1);
            let old = self.find_listing(listing.advert.vendor.key);
            let get_order = |it: &Listing| (it.issued_at, Reverse(it.hop_count));
            if usize::from(listing.hop_count) <= MAX_HOP_COUNT
                && listing.is_current(time)
                && old.is_none_or(|old| get_order(old) < get_order(&listing))
            {
                listing.hop_count = listing.hop_count.min(old.map_or(u8::MAX, |it| it.hop_count));
                self.insert_listing(listing);
                self.schedule_flush(now);
            }
        }
    }

    /// Replaces this vendor's own listing, if `listing` differs enough from it.
    pub fn publish(&mut self, mut listing: Listing) {
        if let Some(old) = self.find_listing(listing.advert.vendor.key) {
            let counts = [old.customer_count, listing.customer_count];
            if old.advert.has_room == listing.advert.has_room
                && counts[0].abs_diff(counts[1]) < counts[0].min(counts[1])
                && listing.issued_at < old.issued_at + RENEWAL_INTERVAL / 2
            {
                return;
            }
            listing.issued_at = listing.issued_at.max(old.issued_at + Duration::from_secs(1));
        }
        self.insert_listing(listing);
    }

    /// Returns what each peer has not been sent, and forgets the peers for which not `is_linked`.
    pub fn flush(
        &mut self,
        now: Instant,
        is_linked: impl Fn(Address) -> bool,
    ) -> Vec<(Address, Vec<Listing>)> {
        let mut updates = Vec::new();
        self.peers.retain(|peer, version| *version == self.version || is_linked(*peer));
        for (peer, version) in &mut self.peers {
            let changed = self.entries.iter().filter(|entry| entry.version > *version);
            let listings = Vec::from_iter(changed.map(|entry| entry.listing.clone()));
            *version = self.version;
            updates.extend((!listings.is_empty()).then_some((*peer, listings)));
        }
        self.flush_at = (!self.peers.is_empty()).then_some(now + RENEWAL_INTERVAL);
        updates
    }

    fn find_listing(&self, vendor: NodeKey) -> Option<&Listing> {
        self.entries.iter().map(|entry| &entry.listing).find(|it| it.advert.vendor.key == vendor)
    }

    fn insert_listing(&mut self, listing: Listing) {
        self.version += 1;
        self.entries.retain(|entry| entry.listing.advert.vendor.key != listing.advert.vendor.key);
        self.entries.push(Entry { listing, version: self.version });
        self.entries.sort_by_key(|it| (it.listing.hop_count > 0, Reverse(it.listing.get_score())));
        self.entries.truncate(MAX_LISTING_COUNT);
    }
}
