//! Payments in flight, locks and locked funds during the storm.

use meshpay_checker::LockFigures;
use meshpay_history::Time;
use meshpay_scenario::SECOND_US;
use serde::Serialize;

use super::statistics::{compute_ratio, compute_step_us, to_seconds};
use super::virtual_channels::add_funding_locks;
use super::{Analysis, Distribution};

/// The time after a payment's deadline that `locks_ended_within_30_minutes` allows.
const OVERDUE_LIMIT_US: u64 = 30 * 60 * SECOND_US;

/// The shares of the judged locks that met each reading of the lock bound.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct LockBoundShares {
    /// In path order. Anything below 1 is a violation, or outside the guarantee.
    pub path_order: Option<f64>,
    /// In any order, with a direct link as the contact.
    pub any_order_direct: Option<f64>,
    /// In any order, with a live mesh path as the contact.
    pub any_order_mesh: Option<f64>,
}

impl LockBoundShares {
    pub(super) fn new(locks: &LockFigures, mesh_miss_count: usize) -> Self {
        let compute = |count: usize| compute_ratio(count as f64, locks.judged_count as f64);
        Self {
            path_order: compute(locks.path_order_met_count),
            any_order_direct: compute(locks.any_order_direct_met_count),
            any_order_mesh: compute(locks.judged_count.saturating_sub(mesh_miss_count)),
        }
    }
}

/// The time averages of one period.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct LoadPoint {
    /// The start of the period.
    pub time_s: f64,
    /// Payments that are requested and neither saved nor failed.
    pub in_flight_count: f64,
    /// Locks that are signed and not yet resolved at both ends.
    pub open_lock_count: f64,
    /// Those of them whose deadline has passed.
    pub overdue_lock_count: f64,
    /// The sum of their amounts.
    pub locked_cents: f64,
    /// What funding locks hold, on every hop. They count in none of the other figures.
    pub funding_cents: f64,
}

/// The load of the storm. Each peak is the largest value of any instant.
#[derive(Clone, Debug, Serialize)]
pub struct LoadFigures {
    /// The most payments in flight.
    pub peak_in_flight_count: f64,
    /// The sum of all channels' totals.
    pub capacity_cents: f64,
    /// The integral of the locked funds over the storm.
    pub locked_cent_seconds: f64,
    /// The most locked funds, as a share of `capacity_cents`.
    pub peak_locked_share: Option<f64>,
    /// The most funds in funding locks, as a share of `capacity_cents`.
    pub peak_funding_share: Option<f64>,
    /// The virtual channels for which a funding lock was signed in the storm, one per route tried.
    pub virtual_channel_count: usize,
    /// The time from a lock's signature until both ends have resolved it.
    pub lock_duration_s: Distribution,
    /// The share of the locks that both ends had resolved 30 minutes after their payment's
    /// deadline. It leaves out the locks for which that time lies after the storm.
    pub locks_ended_within_30_minutes: Option<f64>,
    /// The load over time.
    pub series: Vec<LoadPoint>,
}

/// Finds the peak of a sum of weighted intervals, and its averages over equal periods.
pub(super) struct Integrator {
    step_us: u64,
    duration_us: u64,
    /// Per period: the change of the weight that covers whole periods, and a partial area.
    periods: Vec<(i128, i128)>,
    /// The time and the weight of each interval's start, and the same of each end.
    edges: [Vec<(u64, u64)>; 2],
}

impl Integrator {
    fn new(step_us: u64, duration_us: u64) -> Self {
        let periods = vec![(0, 0); duration_us.div_ceil(step_us) as usize];
        Self { step_us, duration_us, periods, edges: Default::default() }
    }

    pub fn add_interval(&mut self, start: Time, end: Time, weight: u64) {
        if start.to_us() < end.to_us().min(self.duration_us) {
            self.edges[0].push((start.to_us(), weight));
            self.edges[1].push((end.to_us(), weight));
        }
        for (time, weight) in [(start, i128::from(weight)), (end.max(start), -i128::from(weight))] {
            let time_us = time.to_us();
            if time_us < self.duration_us {
                let (change, area) = &mut self.periods[(time_us / self.step_us) as usize];
                *change += weight;
                *area -= weight * i128::from(time_us % self.step_us);
            }
        }
    }

    fn find_peak(&mut self) -> f64 {
        self.edges.iter_mut().for_each(|edges| edges.sort_unstable());
        let [starts, ends] = &self.edges;
        let (mut ends, mut sum, mut peak) = (ends.iter().peekable(), 0, 0);
        for &(start_us, weight) in starts {
            while let Some(&(_, ended_weight)) = ends.next_if(|end| end.0 <= start_us) {
                sum -= u128::from(ended_weight);
            }
            sum += u128::from(weight);
            peak = peak.max(sum);
        }
        peak as f64
    }

    /// Iterates over each period's average and length in seconds.
    fn iter_averages(&self) -> impl Iterator<Item = (f64, f64)> {
        (0..).zip(&self.periods).scan(0, |weight, (index, (change, area))| {
            *weight += change;
            let length_us = self.step_us.min(self.duration_us - index * self.step_us);
            let average = (*weight * i128::from(length_us) + area) as f64 / length_us as f64;
            Some((average, to_seconds(length_us)))
        })
    }
}

impl LoadFigures {
    pub(super) fn new(analysis: &Analysis) -> Self {
        let Analysis { scenario, run, rows, .. } = analysis;
        let step_us = compute_step_us(scenario);
        let [mut payments, mut locks, mut overdue, mut funds, mut funding] =
            [(); 5].map(|()| Integrator::new(step_us, scenario.settings.duration_us));
        for row in rows {
            payments.add_interval(
                row.get_start(),
                row.final_answer.map_or(Time::MAX, |a| a.time),
                1,
            );
        }
        let (mut due_count, mut ended_count) = (0.0, 0.0);
        for lock in &run.locks {
            let (start, end) = (lock.sign_time, lock.get_close_time());
            locks.add_interval(start, end, 1);
            // A funding lock already holds the money of a lock on its hub channel.
            if run.find_hub_reservation(lock).is_none() {
                funds.add_interval(start, end, lock.amount);
            }
            if let Some(request) = run.find_request(lock) {
                overdue.add_interval(start.max(request.deadline), end, 1);
                let limit = request.deadline.add_us(OVERDUE_LIMIT_US);
                if limit <= run.header.duration {
                    due_count += 1.0;
                    ended_count += f64::from(end <= limit);
                }
            }
        }
        add_funding_locks(analysis, &mut funding);
        let [peak_in_flight_count, peak_locked_cents, peak_funding_cents] =
            [&mut payments, &mut funds, &mut funding].map(Integrator::find_peak);
        let [payments, locks, overdue, locked, funding] =
            [&payments, &locks, &overdue, &funds, &funding].map(|integrator| {
                integrator.iter_averages().map(|(average, _)| average).collect::<Vec<_>>()
            });
        let series = (0..payments.len()).map(|index| LoadPoint {
            time_s: to_seconds(index as u64 * step_us),
            in_flight_count: payments[index],
            open_lock_count: locks[index],
            overdue_lock_count: overdue[index],
            locked_cents: locked[index],
            funding_cents: funding[index],
        });
        let capacity_cents = scenario.channels.iter().map(|c| c.get_total_cents() as f64).sum();
        let durations = run.locks.iter().map(|lock| match lock.get_close_time() {
            Time::MAX => f64::INFINITY,
            time => to_seconds(time.get_elapsed_us(lock.sign_time)),
        });
        Self {
            peak_in_flight_count,
            capacity_cents,
            locked_cent_seconds: funds
                .iter_averages()
                .map(|(cents, seconds)| cents * seconds)
                .sum(),
            peak_locked_share: compute_ratio(peak_locked_cents, capacity_cents),
            peak_funding_share: compute_ratio(peak_funding_cents, capacity_cents),
            virtual_channel_count: run
                .reservations
                .iter()
                .filter(|it| it.start_time < run.header.duration)
                .count(),
            lock_duration_s: durations.collect(),
            locks_ended_within_30_minutes: compute_ratio(ended_count, due_count),
            series: series.collect(),
        }
    }
}
