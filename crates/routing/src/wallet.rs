//! The payer's money outside its channels: hub channels, and the reservations that a payment may close.
//!
//! None of it enters the table, so no hint, answer or gossip names it.

use std::time::Duration;

use meshpay_base::{Address, MAX_INTERACTIVE_TIMEOUT};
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
    /// How many further locks of interactive payments it can take.
    pub interactive_slot_count: usize,
    /// How many further locks of any other payments it can take.
    pub long_slot_count: usize,
}

/// What one of the payer's channels can lock. The router divides and prices a payment by the budgets of
/// each first hop, and the node offers each lock on the one that [`select_budget`] returns.
#[derive(Clone, Copy, Debug)]
pub struct Budget<'a> {
    /// What the new locks can hold together.
    pub balance: Amount,
    /// How many of them are signed without a wait.
    pub slot_count: usize,
    /// Absent for a ledger channel.
    pub hub: Option<&'a HubChannel>,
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
    /// Returns the budget of a payment whose deadline is `time_left` away.
    pub fn get_budget(&self, time_left: Duration) -> Budget<'_> {
        let slot_count = match time_left <= MAX_INTERACTIVE_TIMEOUT {
            true => self.interactive_slot_count,
            false => self.long_slot_count,
        };
        Budget { balance: self.channel.outbound, slot_count, hub: Some(self) }
    }
}

impl Budget<'_> {
    /// Returns the budget of a ledger channel, which has more slots than a payment has parts.
    pub fn from_balance(balance: Amount) -> Self {
        Self { balance, slot_count: usize::MAX, hub: None }
    }

    /// The most that a lock of `amount` adds to the fees of the relays under the hub (V1).
    pub fn compute_funding_fee(&self, amount: Amount) -> Amount {
        let Some(hub) = self.hub else { return Amount::ZERO };
        let share = (u128::from(amount.0) * u128::from(hub.funding_fee.0))
            .div_ceil(hub.capacity.0.max(1).into());
        Amount(share.min(hub.funding_fee.0.into()) as u64)
    }
}

/// Sums what `reservations` return to `hop`.
pub fn sum_returned<'a>(
    reservations: impl IntoIterator<Item = &'a Reclaimable>,
    hop: [Address; 2],
) -> Amount {
    reservations.into_iter().filter_map(|it| it.returned.get(&hop)).copied().sum()
}

/// Returns the index of the one of `budgets` that takes a lock of `amount`: the smallest that covers
/// it, which leaves the larger ones to later locks. One without a free slot comes last.
pub fn select_budget(budgets: &[Budget], amount: Amount) -> Option<usize> {
    let indices = (0..budgets.len()).filter(|&index| budgets[index].balance >= amount);
    indices.min_by_key(|&index| (budgets[index].slot_count == 0, budgets[index].balance))
}

/// Returns the funding fee of a lock of `amount` on the one of `budgets` that takes it, or else on the largest.
pub fn compute_funding_fee(budgets: &[Budget], amount: Amount) -> Amount {
    let selected = select_budget(budgets, amount).map(|index| &budgets[index]);
    let budget = selected.or_else(|| budgets.iter().max_by_key(|budget| budget.balance));
    budget.map_or(Amount::ZERO, |budget| budget.compute_funding_fee(amount))
}
