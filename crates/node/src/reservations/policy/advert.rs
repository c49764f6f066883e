//! How a busy vendor invites customers to reserve money before their first purchase.

use std::time::Duration;

use meshpay_base::{Address, Instant, Timestamp};
use meshpay_protocol::codec::hash;
use meshpay_protocol::limits::MAX_LOCATOR_BYTES;
use meshpay_protocol::text::{Contact, MAX_TEXT_LENGTH};
use meshpay_protocol::{Amount, Identity, Signature};
use serde::{Deserialize, Serialize};

use super::PurchaseHistory;
use super::funds::take_percent;
use crate::api::ReceivingRoom;
use crate::fifo_map::FifoMap;
use crate::transport::Priority;
use crate::transport::control::{ControlBody, ControlKind, Disclosure, OutgoingControlMessage};

/// A node with fewer sales in about a day, and fewer reservations, is no vendor.
const MIN_CUSTOMER_COUNT: u32 = 10;
/// A node that is cut off from most of the town advertises from this many sales on.
const MIN_PARTITIONED_SALE_COUNT: u32 = 3;
/// Customers reserve where purchases are slow. Any other vendor advertises once it has this many
/// funding locks per recent sale, so nobody does in a connected town.
const MIN_LOCKS_PER_SALE: f32 = 0.1;
/// It invites no strangers once funding locks hold this share of what it can receive. The rest is
/// for customers who have bought something.
const MAX_RESERVED_PERCENT: u64 = 45;
const REPEAT_INTERVAL: Duration = Duration::from_secs(1800);
/// Measuring takes time in proportion to the channels and reservations.
const INBOUND_LIFETIME: Duration = Duration::from_secs(60);
const REMEMBERED_NEIGHBOR_COUNT: usize = 256;

/// A phone passes a vendor's invitation to this many further neighbors, within this time. Most
/// customers first meet the vendor too late for a reservation to open.
const RELAY_COUNT: u8 = 6;
const RELAY_LIFETIME: Duration = Duration::from_secs(900);
const MAX_RELAYED_ADVERT_COUNT: usize = 8;

/// A vendor's own claims. Following them can lock money, but not lose it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Advert {
    pub vendor: Contact,
    /// Absent before the vendor's first sale.
    pub typical_amount: Option<Amount>,
    /// Whether it invites customers who have never paid it.
    pub has_room: bool,
}

impl Advert {
    /// Whether the address is one that a user could have scanned.
    pub fn is_well_formed(&self) -> bool {
        self.vendor.locator.len() <= MAX_LOCATOR_BYTES && self.vendor.hints.len() <= MAX_TEXT_LENGTH
    }
}

/// An advert that any neighbor may pass on. Nobody can direct reservations to another node with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SignedAdvert {
    pub advert: Advert,
    signature: Signature,
}

impl SignedAdvert {
    pub fn new(advert: Advert, identity: &Identity) -> Self {
        Self { signature: identity.sign(&hash("advert", &advert)), advert }
    }

    pub fn address_to(&self, neighbor: Address) -> OutgoingControlMessage {
        OutgoingControlMessage::new(neighbor, Priority::Upkeep, Disclosure::Public, self)
    }
}

impl ControlBody for SignedAdvert {
    const KIND: ControlKind = ControlKind::Advert;

    fn is_well_formed(&self) -> bool {
        self.advert.is_well_formed()
            && self.advert.vendor.key.verify(&hash("advert", &self.advert), &self.signature)
    }
}

/// The invitations that this node has from their vendors, each with its expiry and its remaining copies.
#[derive(Debug, Default)]
pub(crate) struct AdvertRelay(Vec<(SignedAdvert, Instant, u8)>);

impl AdvertRelay {
    pub fn insert_advert(&mut self, now: Instant, source: Address, signed: &SignedAdvert) {
        let vendor = signed.advert.vendor.key;
        if signed.advert.has_room && vendor.to_address() == source {
            self.0.retain(|(other, ..)| other.advert.vendor.key != vendor);
            self.0.insert(0, (signed.clone(), now + RELAY_LIFETIME, RELAY_COUNT));
            self.0.truncate(MAX_RELAYED_ADVERT_COUNT);
        }
    }

    /// The copies for a new neighbor.
    pub fn take_copies(&mut self, now: Instant) -> impl Iterator<Item = SignedAdvert> {
        self.0.retain(|(_, expires_at, copy_count)| now < *expires_at && *copy_count > 0);
        self.0.iter_mut().map(|(signed, _, copy_count)| {
            *copy_count -= 1;
            signed.clone()
        })
    }
}

/// What a vendor's channels can bring it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Inbound {
    /// The balances of its channel peers.
    pub balance: Amount,
    /// What their funding locks hold, also those that this node relays.
    pub reserved: Amount,
    /// What further funding locks may hold.
    pub free: Amount,
    pub reservation_count: usize,
    /// The sum of the capacities of those reservations.
    pub capacity: Amount,
}

impl Inbound {
    /// About how many customers the node has. `None` if it is no vendor.
    pub fn count_customers(&self, time: Timestamp, history: &PurchaseHistory) -> Option<u32> {
        let count = (history.get_sales(time).0 as u32).max(self.reservation_count as u32);
        (count >= MIN_CUSTOMER_COUNT).then_some(count)
    }

    pub fn has_room_for_strangers(&self) -> bool {
        let total = [self.balance, self.reserved].into_iter().sum();
        self.reserved < take_percent(total, MAX_RESERVED_PERCENT)
    }

    pub fn describe_room(&self, time: Timestamp, history: &PurchaseHistory) -> ReceivingRoom {
        let mean = self.capacity.0.checked_div(self.reservation_count as u64).map(Amount);
        let typical_reservation = mean.unwrap_or_else(|| history.estimate_customer_target());
        let free_reservation_count = self.free.0 / typical_reservation.0.max(1);
        let customer_count = self.count_customers(time, history);
        let unreserved_count =
            u64::from(customer_count.unwrap_or(0)).saturating_sub(self.reservation_count as u64);
        ReceivingRoom {
            is_vendor: customer_count.is_some(),
            has_room: free_reservation_count >= unreserved_count.max(1),
            reservation_count: self.reservation_count,
            reserved: self.reserved,
            free: self.free,
            typical_reservation,
            free_reservation_count,
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Advertiser {
    sent_at: FifoMap<Address, Instant, REMEMBERED_NEIGHBOR_COUNT>,
    /// The last measurement, and when it is too old.
    inbound: Option<(Inbound, Instant)>,
}

impl Advertiser {
    /// If the new radio neighbor `neighbor` is to get an advert, returns its `has_room`.
    pub fn admit_advert(
        &mut self,
        (now, time): (Instant, Timestamp),
        history: &PurchaseHistory,
        (neighbor, is_partitioned): (Address, bool),
        get_inbound: impl FnOnce() -> Inbound,
    ) -> Option<bool> {
        let sale_count = history.get_sales(time).0;
        let min_count =
            if is_partitioned { MIN_PARTITIONED_SALE_COUNT } else { MIN_CUSTOMER_COUNT };
        if sale_count < min_count as f32
            || self.sent_at.get(&neighbor).is_some_and(|sent_at| now < *sent_at + REPEAT_INTERVAL)
        {
            return None;
        }
        self.inbound.take_if(|(_, expires_at)| *expires_at <= now);
        let (inbound, _) =
            *self.inbound.get_or_insert_with(|| (get_inbound(), now + INBOUND_LIFETIME));
        let is_needed =
            is_partitioned || inbound.reservation_count as f32 >= MIN_LOCKS_PER_SALE * sale_count;
        is_needed.then(|| {
            self.sent_at.insert(neighbor, now);
            inbound.has_room_for_strangers()
        })
    }
}
