//! On-time shares over time, and around a burst or an outage.

use std::ops::Range;

use meshpay_scenario::{Fault, Method, NodeKind, Payment, SECOND_US};
use serde::Serialize;

use super::statistics::{compute_ratio, compute_share, to_seconds};
use super::{Analysis, GroupFigures, PaymentFigures};

const MINUTE_US: u64 = 60 * SECOND_US;
/// A series with more periods is left empty.
const MAX_PERIOD_COUNT: u64 = 720;
/// The time that routes get to form after a cold start.
const WARM_UP_US: u64 = 5 * MINUTE_US;

/// A burst is at least this many remote payments within `BURST_WINDOW_US`, and at least
/// `MIN_BURST_RATE_FACTOR` times the rate of the rest of the storm.
const MIN_BURST_COUNT: usize = 100;
const MIN_BURST_RATE_FACTOR: f64 = 10.0;
const BURST_WINDOW_US: u64 = 10 * SECOND_US;
/// The time that a burst gets to finish.
const BURST_LIMIT_US: u64 = 2 * MINUTE_US;

/// An outage is at least this many kiosks that lose power at one time after the start.
const MIN_OUTAGE_KIOSK_COUNT: usize = 5;
/// The length of the periods before and after a burst or an outage.
const COMPARISON_US: u64 = 5 * MINUTE_US;

/// The on-time share of the payments of one method and one period.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct OnTime {
    /// The payments offered in the period.
    pub offered_count: usize,
    /// Their on-time share.
    pub on_time: f64,
    /// Their ceiling.
    pub ceiling: f64,
    /// `on_time / ceiling`.
    pub on_time_of_ceiling: Option<f64>,
    /// Their share that was committed by the deadline.
    pub committed_by_deadline: f64,
    /// Their share that was finished by the deadline.
    pub by_deadline: f64,
    /// The ceiling of those two shares.
    pub ceiling_by_deadline: f64,
}

impl OnTime {
    fn new(analysis: &Analysis, method: Method, period: &Range<u64>) -> Self {
        let is_selected =
            |offer: &Payment| offer.method == method && period.contains(&offer.time_us);
        let rows: Vec<_> = analysis.rows.iter().filter(|row| is_selected(row.offer)).collect();
        let limits =
            analysis.limits.bound.summarize(analysis.scenario, |_, offer| is_selected(offer));
        let on_time = compute_share(rows.iter().filter(|row| row.is_on_time()).count(), rows.len());
        let finished_count =
            rows.iter().filter(|row| row.is_complete_by(row.get_deadline())).count();
        let committed_count = rows.iter().filter(|row| row.is_committed_by_deadline()).count();
        Self {
            offered_count: rows.len(),
            on_time,
            ceiling: limits.ceiling.on_time,
            on_time_of_ceiling: compute_ratio(on_time, limits.ceiling.on_time),
            committed_by_deadline: compute_share(committed_count, rows.len()),
            by_deadline: compute_share(finished_count, rows.len()),
            ceiling_by_deadline: limits.ceiling.by_deadline,
        }
    }
}

/// The payments offered from `start_s` until `end_s`.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Period {
    /// The start of the period.
    pub start_s: f64,
    /// The end of the period.
    pub end_s: f64,
    /// Payments by invoice.
    pub counter: OnTime,
    /// Payments by address.
    pub remote: OnTime,
}

impl Period {
    fn new(analysis: &Analysis, period: Range<u64>) -> Self {
        Self {
            start_s: to_seconds(period.start),
            end_s: to_seconds(period.end),
            counter: OnTime::new(analysis, Method::Invoice, &period),
            remote: OnTime::new(analysis, Method::Address, &period),
        }
    }
}

/// The payments offered in one day.
#[derive(Clone, Debug, Serialize)]
pub struct Day {
    /// The day, and its on-time shares.
    #[serde(flatten)]
    pub period: Period,
    /// All figures of these payments.
    pub payments: PaymentFigures,
}

/// On-time shares by the time of the offer. A series of more than 720 periods is empty.
#[derive(Clone, Debug, Serialize)]
pub struct SeriesFigures {
    /// From 5 minutes after the start to the end.
    pub after_warm_up: Period,
    /// Per minute.
    pub minutes: Vec<Period>,
    /// Per hour.
    pub hours: Vec<Period>,
    /// Per day.
    pub days: Vec<Day>,
}

impl SeriesFigures {
    pub(super) fn new(analysis: &Analysis) -> Self {
        let duration_us = analysis.scenario.settings.duration_us;
        let iter_periods = |step_us: u64| {
            let count =
                Some(duration_us.div_ceil(step_us)).filter(|&count| count <= MAX_PERIOD_COUNT);
            (0..count.unwrap_or(0))
                .map(move |index| index * step_us..duration_us.min((index + 1) * step_us))
        };
        let [minutes, hours] = [MINUTE_US, 60 * MINUTE_US].map(|step_us| {
            iter_periods(step_us).map(|period| Period::new(analysis, period)).collect()
        });
        let days = iter_periods(1440 * MINUTE_US).map(|period| Day {
            payments: PaymentFigures::new(analysis, &period),
            period: Period::new(analysis, period),
        });
        let after_warm_up = Period::new(analysis, WARM_UP_US.min(duration_us)..duration_us);
        Self { after_warm_up, minutes, hours, days: days.collect() }
    }
}

/// The busiest 10 s of remote payments, and the counter payments around them.
#[derive(Clone, Debug, Serialize)]
pub struct BurstFigures {
    /// The time of the burst's first payment.
    pub start_s: f64,
    /// The burst's payments.
    pub payments: GroupFigures,
    /// `payments.shares.within_120_s / payments.ceiling.within_120_s`.
    pub within_120_s_of_ceiling: Option<f64>,
    /// The counter payments of the 5 minutes before the burst.
    pub counter_before: OnTime,
    /// Those of the 2 minutes from its start.
    pub counter_during: OnTime,
    /// Those of the 5 minutes that start a minute later.
    pub counter_after: OnTime,
}

impl BurstFigures {
    pub(super) fn find_burst(analysis: &Analysis) -> Option<Self> {
        let remote =
            analysis.scenario.payments.iter().filter(|offer| offer.method == Method::Address);
        let mut times: Vec<u64> = remote.map(|offer| offer.time_us).collect();
        times.sort_unstable();
        let windows = times.iter().enumerate().map(|(index, &start_us)| {
            (
                times.partition_point(|&time_us| time_us <= start_us + BURST_WINDOW_US) - index,
                start_us,
            )
        });
        let (count, start_us) = windows.max()?;
        let window_count = analysis.scenario.settings.duration_us as f64 / BURST_WINDOW_US as f64;
        let usual_count = (times.len() - count) as f64 / window_count;
        if count < MIN_BURST_COUNT || (count as f64) < MIN_BURST_RATE_FACTOR * usual_count {
            return None;
        }
        let window = start_us..=start_us + BURST_WINDOW_US;
        let payments = GroupFigures::new(analysis, |offer| {
            offer.method == Method::Address && window.contains(&offer.time_us)
        });
        let end_us = start_us + BURST_LIMIT_US;
        let build = |period| OnTime::new(analysis, Method::Invoice, &period);
        Some(Self {
            start_s: to_seconds(start_us),
            within_120_s_of_ceiling: compute_ratio(
                payments.shares.within_120_s,
                payments.ceiling.within_120_s,
            ),
            payments,
            counter_before: build(start_us.saturating_sub(COMPARISON_US)..start_us),
            counter_during: build(start_us..end_us),
            counter_after: build(end_us + MINUTE_US..end_us + MINUTE_US + COMPARISON_US),
        })
    }
}

/// The most kiosks that lost power at one time, and the payments around that.
#[derive(Clone, Debug, Serialize)]
pub struct OutageFigures {
    /// The number of those kiosks.
    pub kiosk_count: usize,
    /// The 5 minutes before the power loss.
    pub before: Period,
    /// From then until a minute after the last of them restarted.
    pub during: Period,
    /// The next 5 minutes.
    pub after: Period,
}

impl OutageFigures {
    pub(super) fn find_outage(analysis: &Analysis) -> Option<Self> {
        let scenario = analysis.scenario;
        let is_kiosk_loss = |fault: &&Fault| {
            fault.time_us > 0
                && fault.kind.is_power_loss()
                && scenario.nodes[fault.node as usize].kind == NodeKind::Kiosk
        };
        let faults: Vec<_> = scenario.faults.iter().filter(is_kiosk_loss).collect();
        let groups = faults.chunk_by(|left, right| left.time_us == right.time_us);
        let group = groups
            .max_by_key(|group| group.len())
            .filter(|group| group.len() >= MIN_OUTAGE_KIOSK_COUNT)?;
        let start_us = group[0].time_us;
        let end_us = group.iter().map(|fault| fault.get_interval().end_us).max()? + MINUTE_US;
        Some(Self {
            kiosk_count: group.len(),
            before: Period::new(analysis, start_us.saturating_sub(COMPARISON_US)..start_us),
            during: Period::new(analysis, start_us..end_us),
            after: Period::new(analysis, end_us..end_us + COMPARISON_US),
        })
    }
}
