//! The busiest vendors nearby. Channel peers tell each other of them over the internet, and adverts
//! update them during an outage.
//!
//! Each vendor lists itself, so no listing shows what a customer has bought.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, Timestamp};
use meshpay_protocol::NodeKey;
use meshpay_protocol::limits::MAX_HOP_COUNT;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::advert::Advert;
use super::history::{PurchaseHistory, SALE_HALF_LIFE};
use super::statistics::DecayingCount;
use crate::transport::Priority;
use crate::transport::control::{ControlBody, ControlKind, Disclosure, OutgoingControlMessage};

/// The listings that a node keeps for their score and passes on.
pub(crate) const MAX_LISTING_COUNT: usize = 32;
/// The further ones that it keeps because its user has paid their vendors.
const MAX_PAID_LISTING_COUNT: usize = 16;
/// People open channels where they live, so each hop lowers the chance of a visit by this factor.
const HOP_FACTOR: f32 = 0.65;
/// A vendor that is known only from its advert counts as this many hops away.
const ADVERT_HOP_COUNT: u8 = 3;
/// A listing counts as at most this many customers.
const MAX_CUSTOMER_COUNT: u32 = 2000;
/// A vendor renews its listing when its customers have grown or shrunk by this share.
const RENEWAL_PERCENT: u64 = 50;
/// How long changes wait to share a message.
const FLUSH_DELAY: Duration = Duration::from_millis(500);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(86_400);
/// A listing is passed on for this long on either side of its date, which allows for wrong clocks.
const LISTING_LIFETIME: Duration = Duration::from_secs(2 * 86_400);

/// A vendor's description of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Listing {
    #[n(0)]
    pub advert: Advert,
    #[n(1)]
    pub issued_at: Timestamp,
    /// The channels that the listing has crossed.
    #[n(2)]
    pub hop_count: u8,
}

impl Listing {
    /// Returns a weight in proportion to the chance of a visit.
    pub fn get_score(&self, time: Timestamp) -> f32 {
        let customer_count = self.advert.customer_count.min(MAX_CUSTOMER_COUNT) as f32;
        // An old listing stays a better guess than none, so it keeps a part of its weight.
        let recency = DecayingCount::new(self.issued_at, 0.75).get_weight(time, SALE_HALF_LIFE);
        customer_count * (0.25 + recency) * HOP_FACTOR.powi(self.hop_count.into())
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

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
struct Entry {
    #[n(0)]
    listing: Listing,
    /// Whether it is from an advert. Passing it on would show whom this node has met.
    #[n(1)]
    is_private: bool,
    /// The value of `VendorDirectory::version` at its last change.
    #[cbor(skip)]
    version: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct VendorDirectory {
    /// This node's own listing first, and then by score.
    #[n(0)]
    entries: Vec<Entry>,
    #[cbor(skip)]
    version: u64,
    /// The neighbors on internet links, each with the version that it was last sent.
    #[cbor(skip)]
    peers: BTreeMap<Address, Option<u64>>,
    #[cbor(skip)]
    flush_at: Option<Instant>,
}

impl VendorDirectory {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.flush_at
    }

    /// The listings of other nodes, the highest score first.
    pub fn iter_others(&self) -> impl Iterator<Item = &Listing> {
        self.entries.iter().map(|entry| &entry.listing).filter(|listing| listing.hop_count > 0)
    }

    pub fn find_listing(&self, vendor: NodeKey) -> Option<&Listing> {
        self.entries.iter().map(|entry| &entry.listing).find(|it| it.advert.vendor.key == vendor)
    }

    /// Sends the whole directory to `peer`, whose internet link is new.
    pub fn add_peer(&mut self, now: Instant, peer: Address) {
        self.peers.insert(peer, None);
        self.schedule_flush(now);
    }

    pub fn schedule_flush(&mut self, now: Instant) {
        if !self.peers.is_empty() {
            self.flush_at = self.flush_at.into_iter().chain([now + FLUSH_DELAY]).min();
        }
    }

    /// Adopts what is new in a channel peer's `listings`. Returns whether anything was.
    pub fn merge_listings(
        &mut self,
        (now, time): (Instant, Timestamp),
        history: &PurchaseHistory,
        listings: Vec<Listing>,
    ) -> bool {
        self.entries.retain(|entry| entry.listing.is_current(time));
        let old_version = self.version;
        for mut listing in listings {
            listing.hop_count = listing.hop_count.saturating_add(1);
            let old = self.find_listing(listing.advert.vendor.key);
            let get_order = |it: &Listing| (it.issued_at, Reverse(it.hop_count));
            if usize::from(listing.hop_count) <= MAX_HOP_COUNT
                && listing.is_current(time)
                && old.is_none_or(|old| old.hop_count > 0 && get_order(old) < get_order(&listing))
            {
                listing.hop_count = listing.hop_count.min(old.map_or(u8::MAX, |it| it.hop_count));
                self.insert_listing(listing, false);
            }
        }
        self.sort_entries(time, history);
        let has_changed = self.entries.iter().any(|entry| entry.version > old_version);
        if has_changed {
            self.schedule_flush(now);
        }
        has_changed
    }

    /// Adopts the `advert` of another vendor. Returns whether it differs enough to change a plan.
    pub fn merge_advert(
        &mut self,
        time: Timestamp,
        history: &PurchaseHistory,
        advert: Advert,
    ) -> bool {
        let old = self.find_listing(advert.vendor.key);
        if old.is_some_and(|old| {
            is_similar(&old.advert, &advert) && time < old.issued_at + RENEWAL_INTERVAL / 4
        }) {
            return false;
        }
        let (key, hop_count) = (advert.vendor.key, old.map_or(u8::MAX, |old| old.hop_count));
        let listing =
            Listing { advert, issued_at: time, hop_count: hop_count.min(ADVERT_HOP_COUNT) };
        self.insert_listing(listing, true);
        self.sort_entries(time, history);
        self.find_listing(key).is_some()
    }

    /// Replaces this vendor's own listing, if `advert` differs enough from it.
    pub fn publish_advert(&mut self, time: Timestamp, history: &PurchaseHistory, advert: Advert) {
        let mut issued_at = time;
        if let Some(old) = self.find_listing(advert.vendor.key) {
            if is_similar(&old.advert, &advert) && time < old.issued_at + RENEWAL_INTERVAL / 2 {
                return;
            }
            issued_at = time.max(old.issued_at + Duration::from_secs(1));
        }
        self.insert_listing(Listing { advert, issued_at, hop_count: 0 }, false);
        self.sort_entries(time, history);
    }

    /// Returns what each peer has not been sent, and forgets the peers for which not `is_linked`.
    pub fn flush_changes(
        &mut self,
        now: Instant,
        is_linked: impl Fn(Address) -> bool,
    ) -> Vec<(Address, Vec<Listing>)> {
        let mut updates = Vec::new();
        self.peers.retain(|peer, _| is_linked(*peer));
        for (peer, version) in &mut self.peers {
            let top = self.entries.iter().take(MAX_LISTING_COUNT);
            let changed = top.filter(|entry| !entry.is_private && Some(entry.version) > *version);
            let listings = Vec::from_iter(changed.map(|entry| entry.listing.clone()));
            *version = Some(self.version);
            updates.extend((!listings.is_empty()).then_some((*peer, listings)));
        }
        self.flush_at = (!self.peers.is_empty()).then_some(now + RENEWAL_INTERVAL);
        updates
    }

    fn insert_listing(&mut self, listing: Listing, is_private: bool) {
        self.version += 1;
        self.entries.retain(|entry| entry.listing.advert.vendor.key != listing.advert.vendor.key);
        self.entries.push(Entry { listing, is_private, version: self.version });
    }

    /// Restores the order of the entries, and drops those beyond the limits.
    fn sort_entries(&mut self, time: Timestamp, history: &PurchaseHistory) {
        self.entries.sort_by_cached_key(|Entry { listing, .. }| {
            (listing.hop_count > 0, Reverse(listing.get_score(time).to_bits()))
        });
        let others = self.entries.split_off(self.entries.len().min(MAX_LISTING_COUNT));
        let is_paid =
            |entry: &Entry| history.has_paid(entry.listing.advert.vendor.key.to_address());
        self.entries.extend(others.into_iter().filter(is_paid).take(MAX_PAID_LISTING_COUNT));
    }
}

/// Whether a wallet would make about the same plan from both adverts of one vendor.
fn is_similar(old: &Advert, new: &Advert) -> bool {
    const MAX_REACH_CHANGE_PERCENT: u8 = 20;
    let counts = [old.customer_count, new.customer_count].map(u64::from);
    let has_similar_hubs = |first: &Advert, second: &Advert| {
        first.hubs.first().is_none_or(|best| {
            let mut hubs = second.hubs.iter().filter(|hub| hub.key == best.key);
            hubs.any(|hub| {
                hub.reach_percent.abs_diff(best.reach_percent) < MAX_REACH_CHANGE_PERCENT
            })
        })
    };
    (old.min_priority, old.is_reach_measured) == (new.min_priority, new.is_reach_measured)
        && counts[0].abs_diff(counts[1]) * 100 < counts[0].min(counts[1]) * RENEWAL_PERCENT
        && has_similar_hubs(old, new)
        && has_similar_hubs(new, old)
}
