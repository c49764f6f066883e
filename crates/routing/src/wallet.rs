//! The payer's money outside its channels: hub channels, and the reservations that a payment may close.
//!
//! None of it enters the table, so no hint, answer or gossip names it.

use meshpay_base::Address;
use meshpay_protocol::{Amount, ReservationId};

use crate::ChannelInfo;
use crate::cache::Loads;

/// A one-way channel from this node to a hub, whose deposit is a reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HubChannel {
    /// The reservation.
    pub id: ReservationId,
    /// Its `peer` is the hub.
    pub channel: ChannelInfo,
    /// The reservation's capacity.
    pub capacity: Amount,
    /// What the relays under the hub get for the whole `capacity`.
    pub funding_fee: Amount,
}

/// A reservation whose money a payment may use after its close.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reclaimable {
    /// The reservation.
    pub id: ReservationId,
    /// What the close returns to each hop, by its sender and its receiver.
    pub returned: Loads,
}

/// What [`Router::update_reservations`](crate::Router::update_reservations) takes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReservedFunds {
    /// Several may have the same hub, which may also be the peer of an ordinary channel.
    pub hubs: Vec<HubChannel>,
    /// In the order in which the wallet prefers to close them.
    pub reclaimable: Vec<Reclaimable>,
}

/// What an echo request along the path of a reservation has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathTest {
    /// None was sent.
    Untested,
    /// It may still return.
    Pending,
    /// Every relay has passed it on, so a close would return the money.
    Answered,
    /// It has timed out.
    Failed,
}

impl HubChannel {
    /// The most that a lock of `amount` adds to the fees of the relays under the hub (V1).
    pub fn compute_funding_fee(&self, amount: Amount) -> Amount {
        let share = (u128::from(amount.0) * u128::from(self.funding_fee.0))
            .div_ceil(self.capacity.0.max(1).into());
        Amount(share.min(self.funding_fee.0.into()) as u64)
    }
}

/// Sums what `reservations` return to `hop`.
pub fn sum_returned<'a>(
    reservations: impl IntoIterator<Item = &'a Reclaimable>,
    hop: [Address; 2],
) -> Amount {
    reservations.into_iter().filter_map(|it| it.returned.get(&hop)).copied().sum()
}

/// Returns the index of the one of `balances` that takes a lock of `amount`: the smallest that covers
/// it, which leaves the larger ones to later locks.
pub fn select_balance(balances: &[Amount], amount: Amount) -> Option<usize> {
    (0..balances.len()).filter(|&index| balances[index] >= amount).min_by_key(|&it| balances[it])
}
