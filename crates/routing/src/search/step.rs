//! What a search's components share while it handles one event.

use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::{Amount, FailureReason, Party, ReleaseCause};

use super::schedule::Schedule;
use crate::cache::{Batch, Loads};
use crate::context::Shared;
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

    pub fn iter_open_channels(&self) -> impl Iterator<Item = &ChannelInfo> {
        self.shared.table.get_own_channels().values().filter(|channel| channel.is_open())
    }

    fn find_batch(&self) -> Option<&Batch> {
        self.shared.cache.find_batch(self.order.quote.batch_id?)
    }

    /// What the payment of a quote, or its whole batch, would first return to each hop.
    pub fn get_released(&self) -> &Loads {
        self.find_batch().map_or(&self.order.quote.released, |batch| &batch.released)
    }

    /// The `balance` of `hop` after the release that a quote assumes, and its batch's finished quotes.
    pub fn adjust_balance(&self, hop: [Address; 2], balance: Amount) -> Amount {
        let get_amount = |loads: &Loads| loads.get(&hop).copied().unwrap_or_default();
        let load = self.find_batch().map_or(Amount::ZERO, |batch| get_amount(&batch.loads));
        balance.saturating_add(get_amount(self.get_released())).saturating_sub(load)
    }

    pub fn sum_balances(&self) -> Amount {
        let channels = self.iter_open_channels();
        channels.map(|own| self.adjust_balance([self.get_payer(), own.peer], own.outbound)).sum()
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
