//! How a busy vendor invites its radio neighbors to reserve money before their first purchase.

use std::time::Duration;

use meshpay_base::{Address, Instant, Timestamp};
use meshpay_protocol::Amount;
use meshpay_protocol::limits::MAX_LOCATOR_BYTES;
use meshpay_protocol::text::{Contact, MAX_TEXT_LENGTH};
use serde::{Deserialize, Serialize};

use super::{Habits, take_percent};
use crate::fifo_map::FifoMap;

/// A node with fewer sales in about a day is no vendor.
const MIN_SALE_COUNT: f32 = 10.0;
/// Customers reserve where purchases are slow. A vendor advertises once it has this many funding
/// locks per recent sale, so nobody does in a connected town.
const MIN_LOCKS_PER_SALE: f32 = 0.1;
/// It stops when funding locks hold this share of what it can receive. The rest is for customers
/// who have bought something.
const MAX_RESERVED_PERCENT: u64 = 45;
const REPEAT_INTERVAL: Duration = Duration::from_secs(1800);
/// Measuring takes time in proportion to the channels and reservations.
const INBOUND_LIFETIME: Duration = Duration::from_secs(60);
const REMEMBERED_NEIGHBOR_COUNT: usize = 256;

/// Unauthenticated advice from a radio neighbor. Following it can lock money, but not lose it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Advert {
    pub vendor: Contact,
    pub typical_amount: Amount,
}

impl Advert {
    /// Whether the address is one that a user could have scanned.
    pub fn is_well_formed(&self) -> bool {
        self.vendor.locator.len() <= MAX_LOCATOR_BYTES && self.vendor.hints.len() <= MAX_TEXT_LENGTH
    }
}

/// What a vendor's channels can bring it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Inbound {
    /// The balances of its channel peers.
    pub balance: Amount,
    /// What their funding locks hold, also those that this node relays.
    pub reserved: Amount,
    pub reservation_count: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Advertiser {
    sent_at: FifoMap<Address, Instant, REMEMBERED_NEIGHBOR_COUNT>,
    /// The last measurement, and when it is too old.
    inbound: Option<(Inbound, Instant)>,
}

impl Advertiser {
    /// Returns the typical amount to advertise to the new radio neighbor `neighbor`, if any.
    pub fn offer_advert(
        &mut self,
        (now, time): (Instant, Timestamp),
        habits: &Habits,
        neighbor: Address,
        get_inbound: impl FnOnce() -> Inbound,
    ) -> Option<Amount> {
        let (sale_count, typical_amount) = habits.get_sales(time);
        if sale_count < MIN_SALE_COUNT
            || self.sent_at.get(&neighbor).is_some_and(|sent_at| now < *sent_at + REPEAT_INTERVAL)
        {
            return None;
        }
        self.inbound.take_if(|(_, expires_at)| *expires_at <= now);
        let (Inbound { balance, reserved, reservation_count }, _) =
            *self.inbound.get_or_insert_with(|| (get_inbound(), now + INBOUND_LIFETIME));
        let has_room =
            reserved < take_percent([balance, reserved].into_iter().sum(), MAX_RESERVED_PERCENT);
        (has_room && reservation_count as f32 >= MIN_LOCKS_PER_SALE * sale_count).then(|| {
            self.sent_at.insert(neighbor, now);
            typical_amount
        })
    }
}
