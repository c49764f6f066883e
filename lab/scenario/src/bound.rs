//! What an omniscient router could achieve: the bound, the liquidity replay and the ceiling.

mod journey;
mod liquidity;
mod queue;
mod roofline;
mod solver;
mod windows;

use serde::{Deserialize, Serialize};

pub use self::roofline::{
    Optimum, compute_exact_bound, compute_roofline, compute_voucher_roofline_us,
};
use self::solver::{Flow, Role};
use crate::{Method, Payment, SECOND_US, Scenario};

/// The times after a payment's start at which the bound is exact, besides its deadline.
pub const BOUND_LIMITS_US: [u64; 4] =
    [5 * SECOND_US, 15 * SECOND_US, 60 * SECOND_US, 120 * SECOND_US];

/// What is possible for one payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PaymentBound {
    /// The scenario time at which a feasible schedule finishes; `None` if none does by the
    /// deadline. It meets each of [`BOUND_LIMITS_US`] that any schedule meets, but need not be the
    /// earliest.
    pub finish_us: Option<u64>,
    /// The length of the shortest path over channels whose totals cover the amount.
    pub hop_count: Option<u8>,
    /// Whether any path is short enough, whatever its channels' totals.
    pub has_channel_path: bool,
    /// Whether the payment succeeds in the liquidity replay.
    pub is_funded: bool,
}

/// The result of [`compute_bound`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bound {
    /// In the order of the scenario's payments.
    pub payments: Vec<PaymentBound>,
}

/// Shares of a set of payments, from 0 to 1, by the time in which they finish.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Shares {
    /// Within 5 s.
    pub within_5_s: f64,
    /// Within 15 s.
    pub within_15_s: f64,
    /// Within 60 s.
    pub within_60_s: f64,
    /// Within 120 s.
    pub within_120_s: f64,
    /// By the deadline.
    pub by_deadline: f64,
    /// Within 5 s for a counter payment, and by the deadline for a remote one.
    pub on_time: f64,
}

/// The figures of a set of payments. All shares of an empty set are 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BoundSummary {
    /// The size of the set.
    pub payment_count: usize,
    /// The shares that an omniscient router could finish.
    pub bound: Shares,
    /// The funded share of the payments that have a channel path.
    pub liquidity_replay: f64,
    /// `bound` times `liquidity_replay`.
    pub ceiling: Shares,
}

/// Computes the bound and the liquidity replay of every payment, on the rayon thread pool.
pub fn compute_bound(scenario: &Scenario) -> Bound {
    compute_partial_bound(scenario, (0..scenario.payments.len()).collect())
}

/// As [`compute_bound`], but only the payments with these `indices` get a finish time.
pub fn compute_partial_bound(scenario: &Scenario, indices: Vec<usize>) -> Bound {
    let flow = build_bound_flow(scenario);
    let schedules =
        windows::solve_payments(scenario, indices, &flow, |solver, payment, limit_us| {
            solver.find_best_schedule(limit_us, |finish_us| {
                let limits_us = BOUND_LIMITS_US.iter().map(|limit_us| payment.time_us + limit_us);
                limits_us.rev().find(|limit_us| *limit_us < finish_us)
            })
        });
    let mut payments = liquidity::replay_payments(scenario);
    for (payment, schedule) in payments.iter_mut().zip(schedules) {
        payment.finish_us = schedule.map(|schedule| schedule.finish_us);
    }
    Bound { payments }
}

fn build_bound_flow(scenario: &Scenario) -> Flow {
    let delay_us = scenario.settings.list_radios().map(|link| link.get_mean_delay_us());
    Flow { lock_flight_us: delay_us, replies: vec![(Role::Payer, delay_us)], commit_us: 0 }
}

impl Bound {
    /// Summarizes the payments of `scenario` for whose index and row `is_selected` returns true.
    pub fn summarize(
        &self,
        scenario: &Scenario,
        is_selected: impl Fn(usize, &Payment) -> bool,
    ) -> BoundSummary {
        let rows = scenario.payments.iter().zip(&self.payments).enumerate();
        let selected: Vec<_> = rows
            .filter(|(index, (payment, _))| is_selected(*index, payment))
            .map(|row| row.1)
            .collect();
        let routable_count = selected.iter().filter(|(_, bound)| bound.hop_count.is_some()).count();
        let funded_count = selected.iter().filter(|(_, bound)| bound.is_funded).count();
        let liquidity_replay = funded_count as f64 / routable_count.max(1) as f64;
        BoundSummary {
            payment_count: selected.len(),
            bound: compute_shares(&selected, 1.0),
            liquidity_replay,
            ceiling: compute_shares(&selected, liquidity_replay),
        }
    }
}

fn compute_shares(payments: &[(&Payment, &PaymentBound)], factor: f64) -> Shares {
    let compute_share = |counter_limit_us: u64, remote_limit_us: u64| {
        let finished = payments.iter().filter(|(payment, bound)| {
            let is_counter = payment.method == Method::Invoice;
            let limit_us = if is_counter { counter_limit_us } else { remote_limit_us };
            bound.finish_us.is_some_and(|finish_us| finish_us - payment.time_us <= limit_us)
        });
        factor * finished.count() as f64 / payments.len().max(1) as f64
    };
    let [within_5_s, within_15_s, within_60_s, within_120_s] =
        BOUND_LIMITS_US.map(|limit_us| compute_share(limit_us, limit_us));
    Shares {
        within_5_s,
        within_15_s,
        within_60_s,
        within_120_s,
        by_deadline: compute_share(u64::MAX, u64::MAX),
        on_time: compute_share(BOUND_LIMITS_US[0], u64::MAX),
    }
}
