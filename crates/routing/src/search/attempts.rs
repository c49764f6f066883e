//! The attempts of one payment that carry its whole amount, and what they may cost.

use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::{Amount, FailureReason, Hop};

use super::plan::Plan;
use super::step::{Route, SearchContext};
use crate::Output;
use crate::fees::{list_nodes, sum_fees};
use crate::path::{self, BLOCKED};

/// The most attempts of one payment, and the most parts of one split.
pub const MAX_ATTEMPT_COUNT: u32 = 24;
/// The most paths that one step of a search rejects for their fees.
pub const MAX_REJECTED_PATH_COUNT: usize = 16;

pub struct Attempt {
    pub route: Route,
    pub hops: Vec<Hop>,
    /// The time that the lock is expected to take to the payee.
    pub delay: Duration,
}

#[derive(Default)]
pub struct Attempts {
    open: Vec<Attempt>,
    started_count: u32,
    /// When an attempt may start beside the open ones.
    hedge_at: Instant,
}

impl Attempts {
    pub fn get_open(&self) -> &[Attempt] {
        &self.open
    }

    pub fn has_started(&self) -> bool {
        self.started_count > 0
    }

    pub fn is_exhausted(&self) -> bool {
        self.started_count >= MAX_ATTEMPT_COUNT
    }

    pub fn is_open(&self, route: &[Address]) -> bool {
        self.open.iter().any(|attempt| attempt.route == route)
    }

    pub fn get_hedge_time(&self) -> Instant {
        self.hedge_at
    }

    /// Allows the next hedge at `time` at the latest.
    pub fn advance_hedge(&mut self, time: Instant) {
        self.hedge_at = self.hedge_at.min(time);
    }

    pub fn start_attempt(
        &mut self,
        step: &mut SearchContext<'_>,
        hops: Vec<Hop>,
        delay: Duration,
        hedge_factor: f32,
    ) {
        self.open.push(Attempt { route: list_nodes(&hops), hops: hops.clone(), delay });
        self.started_count += 1;
        let hedge_delay = step.schedule.get_hedge_delay(self.open.len());
        self.hedge_at = step.now + delay.mul_f32(hedge_factor) + hedge_delay;
        step.shared.outputs.push_back(Output::Attempt { search: step.order.id, route: hops });
    }

    pub fn remove_attempt(&mut self, now: Instant, route: &[Address]) -> Option<Attempt> {
        let index = self.open.iter().position(|open| open.route == route)?;
        self.hedge_at = now;
        Some(self.open.remove(index))
    }
}

/// A route whose fees exceed the payer's maximum or its balance.
#[derive(Clone, Copy)]
pub struct Unaffordable {
    fee: Amount,
    /// The hop that another route should avoid.
    hop_index: usize,
    pub reason: FailureReason,
}

pub fn check_affordable(step: &SearchContext<'_>, hops: &[Hop]) -> Result<(), Unaffordable> {
    let (fee, max_fee) = (sum_fees(hops), step.order.max_fee);
    if fee > max_fee {
        let hop_index = (0..hops.len()).max_by_key(|&index| hops[index].fee).unwrap_or(0);
        let reason = FailureReason::FeeAboveLimit { fee, max_fee };
        return Err(Unaffordable { fee, hop_index, reason });
    }
    let channel = step.find_own_channel(hops[0].node);
    let lock_amount = step.order.amount.saturating_add(sum_fees(&hops[1..]));
    if channel.is_some_and(|own| own.can_send(lock_amount)) {
        return Ok(());
    }
    let channel_balance = channel.map_or(Amount::ZERO, |own| own.outbound);
    let reason =
        FailureReason::InsufficientFunds { fee, balance: step.sum_balances(), channel_balance };
    Err(Unaffordable { fee, hop_index: 0, reason })
}

/// The cheapest path whose fees the payer can afford, with its hops. It blocks the paths that it
/// rejects in `plan`. The error holds the one of them with the lowest fees.
pub fn find_affordable_path(
    step: &SearchContext<'_>,
    plan: &mut Plan,
) -> Result<(Vec<path::Hop>, Vec<Hop>), Option<Unaffordable>> {
    let mut cheapest: Option<Unaffordable> = None;
    for _ in 0..MAX_REJECTED_PATH_COUNT {
        let path = plan.find_path(&plan.costs).ok_or(cheapest)?;
        let hops = plan.price_path(step, &path, step.order.amount);
        let Err(rejected) = check_affordable(step, &hops) else { return Ok((path, hops)) };
        let hop = path[rejected.hop_index];
        plan.costs[hop.edge][hop.side] = BLOCKED;
        cheapest = cheapest.into_iter().chain([rejected]).min_by_key(|candidate| candidate.fee);
    }
    Err(cheapest)
}
