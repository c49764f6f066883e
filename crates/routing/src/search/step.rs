//! What a search's components share while it handles one event.

use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::{Amount, FailureReason, Hop, Party, ReleaseCause};

use super::schedule::Schedule;
use crate::cache::{Batch, Loads};
use crate::context::Shared;
use crate::fees::sum_fees;
use crate::wallet::{Budget, HubChannel, Reclaimable, compute_funding_fee, sum_returned};
use crate::{ChannelInfo, QuoteOptions, Radio, SearchId};

/// How much longer a reply takes through full queues.
const CONGESTED_REPLY_MARGIN: Duration = Duration::from_secs(6);

/// The nodes from the first hop to the payee.
pub type Route = Vec<Address>;

/// The parameters of a search, which never change.
pub struct Order {
    pub id: SearchId,
    pub payee: Address,
    pub amount: Amount,
    pub max_fee: Amount,
    pub is_invoice: bool,
    pub max_open_attempt_count: usize,
    pub uses_reservations: bool,
    pub started_at: Instant,
    pub timeout: Duration,
    /// The default for a payment.
    pub quote: QuoteOptions,
    pub is_quote: bool,
}

impl Order {
    pub fn get_schedule(&self, now: Instant) -> Schedule {
        match self.is_quote {
            true => Schedule::for_quote(self.timeout),
            false => Schedule::new(self.timeout, now - self.started_at, self.is_invoice),
        }
    }

    /// The hops into the payee that the invoice of a quote cannot use.
    pub fn iter_excluded_hops(&self) -> impl Iterator<Item = [Address; 2]> {
        self.quote.excluded_peers.iter().map(|&peer| [peer, self.payee])
    }

    /// The time from `now` to the payment's deadline. A quote gets half of its payment's timeout.
    fn get_time_left(&self, now: Instant) -> Duration {
        if self.is_quote { 2 * self.timeout } else { self.started_at + self.timeout - now }
    }

    pub fn get_give_up_time(&self) -> Instant {
        self.started_at + self.get_schedule(self.started_at).give_up_delay
    }
}

/// When a search runs again.
#[derive(Clone, Copy, Default)]
pub struct Timers {
    pub wake_at: Instant,
    /// From when a change in the mesh or in a channel wakes a search that has no usable route.
    pub replan_from: Option<Instant>,
    /// Until when a reply is expected, so that the search occupies the congestion window.
    pub in_flight_until: Instant,
    /// How often the search has entered that window.
    pub turn_count: u32,
}

pub struct SearchContext<'a> {
    pub shared: &'a mut Shared,
    pub radio: &'a dyn Radio,
    pub order: &'a Order,
    pub now: Instant,
    pub schedule: Schedule,
    pub timers: &'a mut Timers,
    /// Whether the congestion window paces the payer's searches.
    pub is_batch: bool,
}

impl SearchContext<'_> {
    pub fn get_payer(&self) -> Address {
        self.shared.config.address
    }

    /// Makes the search due at `time`, if that is after now.
    pub fn schedule_wake(&mut self, time: impl Into<Option<Instant>>) {
        if let Some(time) = time.into().filter(|&time| time > self.now) {
            self.timers.wake_at = self.timers.wake_at.min(time);
        }
    }

    pub fn schedule_replan(&mut self) {
        self.timers.replan_from = Some(self.now + self.schedule.replan_interval / 8);
        self.schedule_wake(self.now + self.schedule.replan_interval);
    }

    /// Occupies the congestion window until `time`.
    pub fn expect_reply(&mut self, time: Instant) {
        let time = time + CONGESTED_REPLY_MARGIN * u32::from(self.radio.is_congested());
        self.timers.turn_count += u32::from(self.timers.in_flight_until <= self.now);
        self.timers.in_flight_until = self.timers.in_flight_until.max(time);
    }

    /// The hub channels that this search may use. None pays its own hub.
    pub fn iter_hubs(&self) -> impl Iterator<Item = &HubChannel> {
        let hubs = self.shared.reserved.hubs.iter();
        hubs.filter(|hub| self.order.uses_reservations && hub.channel.peer != self.order.payee)
    }

    pub fn is_hub(&self, peer: Address) -> bool {
        self.iter_hubs().any(|hub| hub.channel.peer == peer)
    }

    /// The reservations that this search may close.
    pub fn get_reclaimable(&self) -> &[Reclaimable] {
        if self.order.uses_reservations { &self.shared.reserved.reclaimable } else { &[] }
    }

    /// The first hops that the table lacks: the hub channels, and a private channel with the payee.
    pub fn iter_unlisted_channels(&self) -> impl Iterator<Item = &ChannelInfo> {
        let hubs = self.iter_hubs().map(|hub| &hub.channel);
        hubs.chain(self.shared.private_channels.get(&self.order.payee))
    }

    /// Every channel that a route may start with. Hub channels may repeat a peer.
    pub fn iter_own_channels(&self) -> impl Iterator<Item = &ChannelInfo> {
        self.shared.table.get_own_channels().values().chain(self.iter_unlisted_channels())
    }

    /// The channel with `peer` that is no hub channel, if a route may start with it.
    fn find_ledger_channel(&self, peer: Address) -> Option<&ChannelInfo> {
        let private = self.shared.private_channels.get(&peer).filter(|_| peer == self.order.payee);
        private.or_else(|| self.shared.table.get_own_channels().get(&peer))
    }

    pub fn iter_open_channels(&self) -> impl Iterator<Item = &ChannelInfo> {
        self.iter_own_channels().filter(|channel| channel.is_open())
    }

    /// The channel with `peer` that can send the largest lock.
    pub fn find_own_channel(&self, peer: Address) -> Option<&ChannelInfo> {
        let hubs = self.iter_hubs().map(|hub| &hub.channel).filter(|own| own.peer == peer);
        let channels = hubs.chain(self.find_ledger_channel(peer));
        channels.max_by_key(|own| (own.is_usable, own.outbound))
    }

    /// The budget of each usable channel with `peer` after the reservations in `closes` are closed.
    pub fn list_budgets(&self, peer: Address, closes: &[&Reclaimable]) -> Vec<Budget<'_>> {
        let returned = sum_returned(closes.iter().copied(), [self.get_payer(), peer]);
        let ordinary = self.find_ledger_channel(peer).filter(|own| own.is_usable);
        let hubs = self.iter_hubs().filter(|hub| {
            hub.channel.peer == peer
                && hub.channel.is_usable
                && closes.iter().all(|close| close.id != hub.id)
        });
        let ordinary =
            ordinary.map(|own| Budget::from_balance(own.outbound.saturating_add(returned)));
        let time_left = self.order.get_time_left(self.now);
        ordinary.into_iter().chain(hubs.map(|hub| hub.get_budget(time_left))).collect()
    }

    /// What those channels can send together.
    pub fn sum_budgets(&self, peer: Address, closes: &[&Reclaimable]) -> Amount {
        self.list_budgets(peer, closes).iter().map(|budget| budget.balance).sum()
    }

    /// Sets the fee of the first of `hops`, which deliver `amount`, to that of the relays under its hub.
    pub fn add_funding_fee(&self, hops: &mut [Hop], amount: Amount) {
        let Some((first, rest)) = hops.split_first_mut() else { return };
        let lock_amount = amount.saturating_add(sum_fees(rest));
        first.fee = match self.is_hub(first.node) {
            true => compute_funding_fee(&self.list_budgets(first.node, &[]), lock_amount),
            false => Amount::ZERO,
        };
    }

    pub fn find_batch(&self) -> Option<&Batch> {
        self.shared.cache.find_batch(self.order.quote.batch_id?)
    }

    /// What the finished quotes of this search's batch leave of the `balance` of `hop`.
    pub fn deduct_batch_load(&self, hop: [Address; 2], balance: Amount) -> Amount {
        let load = self.find_batch().and_then(|batch| batch.loads.get(&hop));
        balance.saturating_sub(load.copied().unwrap_or_default())
    }

    /// What the own channels can send together.
    pub fn sum_balances(&self) -> Amount {
        self.sum_balances_after(&[])
    }

    /// The same after the reservations in `closes` are closed.
    pub fn sum_balances_after(&self, closes: &[&Reclaimable]) -> Amount {
        let payer = self.get_payer();
        let closed_hubs = self
            .iter_hubs()
            .filter(|hub| hub.channel.is_open() && closes.iter().any(|close| close.id == hub.id));
        let sum_own_hops = |loads: &Loads| -> Amount {
            loads.iter().filter(|(hop, _)| hop[0] == payer).map(|(_, amount)| *amount).sum()
        };
        let balances = self.iter_open_channels().map(|own| own.outbound);
        let total: Amount =
            balances.chain(closes.iter().map(|it| sum_own_hops(&it.returned))).sum();
        let load = self.find_batch().map(|batch| sum_own_hops(&batch.loads));
        total.saturating_sub(closed_hubs.map(|hub| hub.channel.outbound).chain(load).sum())
    }

    /// What the own channels can send together if every reclaimable reservation is closed.
    pub fn sum_reclaimable_balances(&self) -> Amount {
        let all = self.sum_balances_after(&Vec::from_iter(self.get_reclaimable()));
        all.max(self.sum_balances())
    }

    /// Whether an open lock may still raise the balance of an own channel.
    pub fn has_own_locks(&self) -> bool {
        self.iter_open_channels().any(|channel| channel.locked > Amount::ZERO)
    }

    pub fn describe_hop_failure(&self, hop: [Address; 2], cause: ReleaseCause) -> FailureReason {
        let [sender, receiver] = hop.map(|address| match address {
            _ if address == self.get_payer() => Party::Payer,
            _ if address == self.order.payee => Party::Payee,
            _ => Party::Relay(address),
        });
        FailureReason::HopFailed { sender, receiver, cause }
    }
}

/// The sender and the receiver of each hop of `route`.
pub fn iter_hops(payer: Address, route: &[Address]) -> impl Iterator<Item = [Address; 2]> {
    route.iter().scan(payer, |from, &to| Some([std::mem::replace(from, to), to]))
}
