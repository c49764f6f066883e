//! On-time shares, times and causes, by payment method.

use std::collections::BTreeMap;
use std::ops::Range;

use meshpay_history::Time;
use meshpay_scenario::{BOUND_LIMITS_US, Method, Payment, SECOND_US, Shares};
use serde::Serialize;

use super::statistics::{compute_ratio, compute_share, to_seconds};
use super::{Analysis, Distribution, PhaseFigures, VirtualFigures};
use crate::Cause;
use crate::rows::Row;

/// The figures of the offered payments.
#[derive(Clone, Debug, Serialize)]
pub struct PaymentFigures {
    /// Both methods.
    pub all: GroupFigures,
    /// Payments by invoice.
    pub counter: GroupFigures,
    /// Payments by address.
    pub remote: GroupFigures,
}

impl PaymentFigures {
    /// Returns the figures of the payments that are offered in `period_us`.
    pub(super) fn new(analysis: &Analysis, period_us: &Range<u64>) -> Self {
        let build = |method: Option<Method>| {
            GroupFigures::new(analysis, |offer| {
                period_us.contains(&offer.time_us)
                    && method.is_none_or(|method| offer.method == method)
            })
        };
        Self {
            all: build(None),
            counter: build(Some(Method::Invoice)),
            remote: build(Some(Method::Address)),
        }
    }
}

/// The figures of a set of offered payments. Each share is of the whole set.
#[derive(Clone, Debug, Serialize)]
pub struct GroupFigures {
    /// The size of the set.
    pub offered_count: usize,
    /// Saved at any time, the drain included.
    pub saved_count: usize,
    /// What the run finished.
    pub shares: Shares,
    /// The payments whose payer owned the amount at the time of the offer, in all its channels.
    pub affordable_count: usize,
    /// The share of those that were on time.
    pub on_time_of_affordable: Option<f64>,
    /// What an omniscient router could finish.
    pub bound: Shares,
    /// The funded share of the payments that have a channel path.
    pub liquidity_replay: f64,
    /// `bound` times `liquidity_replay`.
    pub ceiling: Shares,
    /// `shares.on_time / ceiling.on_time`.
    pub on_time_of_ceiling: Option<f64>,
    /// `shares.by_deadline / ceiling.by_deadline`.
    pub by_deadline_of_ceiling: Option<f64>,
    /// Committed by the deadline, and saved then or later.
    pub committed_by_deadline: f64,
    /// `committed_by_deadline / ceiling.by_deadline`.
    pub committed_of_ceiling: Option<f64>,
    /// With a definite answer within 15 s.
    pub decided_within_15_s: f64,
    /// The time to the first `committed`, `saved` or `failed`.
    pub decision_time_s: Distribution,
    /// The time to the receipt. It is infinite for a failed payment.
    pub receipt_time_s: Distribution,
    /// The time to the receipt, of the saved payments only.
    pub saved_receipt_time_s: Distribution,
    /// When the saved payments had passed each step.
    pub phases: PhaseFigures,
    /// The distance from the fastest possible run.
    pub roofline: RooflineFigures,
    /// The payments that vouchers paid.
    pub virtual_channels: VirtualFigures,
    /// The channel hops of a saved payment.
    pub mean_hop_count: Option<f64>,
    /// The attempts per offered payment.
    pub mean_attempt_count: f64,
    /// The failed payments by the reason that the payer gave.
    pub failures_by_reason: BTreeMap<String, usize>,
    /// The payments that were not on time, by cause.
    pub not_on_time_by_cause: BTreeMap<Cause, usize>,
    /// The same, by cause and then by the stage of the longest wait.
    pub not_on_time_by_stage: BTreeMap<Cause, BTreeMap<crate::Stage, usize>>,
}

/// Returns the seconds from the start of `row` to `time`, which are infinite if it is absent.
fn compute_elapsed_seconds(row: &Row, time: Option<Time>) -> f64 {
    time.map_or(f64::INFINITY, |time| to_seconds(time.get_elapsed_us(row.get_start())))
}

fn compute_receipt_seconds(row: &Row) -> f64 {
    compute_elapsed_seconds(row, row.get_saved_time())
}

impl GroupFigures {
    pub(super) fn new(analysis: &Analysis, is_selected: impl Fn(&Payment) -> bool) -> Self {
        let rows: Vec<&Row> = analysis.rows.iter().filter(|row| is_selected(row.offer)).collect();
        let compute_row_share = |is_counted: &dyn Fn(&Row) -> bool| {
            compute_share(rows.iter().filter(|row| is_counted(row)).count(), rows.len())
        };
        let [within_5_s, within_15_s, within_60_s, within_120_s] =
            BOUND_LIMITS_US.map(|limit_us| {
                compute_row_share(&|row| row.is_complete_by(row.get_start().add_us(limit_us)))
            });
        let by_deadline = compute_row_share(&|row| row.is_complete_by(row.get_deadline()));
        let on_time = compute_row_share(&|row| row.is_on_time());
        let committed_by_deadline = compute_row_share(&|row| row.is_committed_by_deadline());
        let limits =
            analysis.limits.bound.summarize(analysis.scenario, |_, offer| is_selected(offer));
        let compute_decision_seconds =
            |row: &Row| compute_elapsed_seconds(row, row.decision.map(|answer| answer.time));
        let receipt_times = rows.iter().map(|row| compute_receipt_seconds(row));
        let receipt_time_s: Distribution = receipt_times.clone().collect();
        let hop_counts = rows.iter().filter_map(|row| row.path.len().checked_sub(1));
        let attempt_count = rows.iter().filter_map(|row| Some(row.payment?.attempts.len())).sum();
        let affordable_rows = rows.iter().filter(|row| row.is_affordable);
        let affordable_count = affordable_rows.clone().count();
        let on_time_count = affordable_rows.filter(|row| row.is_on_time()).count();
        let mut figures = Self {
            affordable_count,
            on_time_of_affordable: compute_ratio(on_time_count as f64, affordable_count as f64),
            offered_count: rows.len(),
            saved_count: rows.iter().filter(|row| row.get_saved_time().is_some()).count(),
            shares: Shares {
                within_5_s,
                within_15_s,
                within_60_s,
                within_120_s,
                by_deadline,
                on_time,
            },
            bound: limits.bound,
            liquidity_replay: limits.liquidity_replay,
            ceiling: limits.ceiling,
            on_time_of_ceiling: compute_ratio(on_time, limits.ceiling.on_time),
            by_deadline_of_ceiling: compute_ratio(by_deadline, limits.ceiling.by_deadline),
            committed_by_deadline,
            committed_of_ceiling: compute_ratio(committed_by_deadline, limits.ceiling.by_deadline),
            decided_within_15_s: compute_row_share(&|row| {
                compute_decision_seconds(row) <= to_seconds(15 * SECOND_US)
            }),
            decision_time_s: rows.iter().map(|row| compute_decision_seconds(row)).collect(),
            receipt_time_s,
            saved_receipt_time_s: receipt_times.filter(|seconds| seconds.is_finite()).collect(),
            phases: PhaseFigures::new(analysis, &rows),
            roofline: RooflineFigures::new(analysis, &is_selected),
            virtual_channels: VirtualFigures::new(analysis, &rows),
            mean_hop_count: compute_ratio(
                hop_counts.clone().sum::<usize>() as f64,
                hop_counts.count() as f64,
            ),
            mean_attempt_count: compute_share(attempt_count, rows.len()),
            failures_by_reason: BTreeMap::new(),
            not_on_time_by_cause: BTreeMap::new(),
            not_on_time_by_stage: BTreeMap::new(),
        };
        figures.count_causes(analysis, is_selected);
        figures
    }

    fn count_causes(&mut self, analysis: &Analysis, is_selected: impl Fn(&Payment) -> bool) {
        let rows = analysis.rows.iter().zip(&analysis.diagnoses);
        for (row, diagnosis) in rows.filter(|(row, _)| is_selected(row.offer)) {
            if let Some(reason) = row.get_reason() {
                *self.failures_by_reason.entry(reason.to_owned()).or_default() += 1;
            }
            let Some(diagnosis) = diagnosis else { continue };
            *self.not_on_time_by_cause.entry(diagnosis.cause).or_default() += 1;
            if let Some(stage) = diagnosis.stage {
                let stage_counts = self.not_on_time_by_stage.entry(diagnosis.cause).or_default();
                *stage_counts.entry(stage).or_default() += 1;
            }
        }
    }
}

/// The roofline of an evenly spaced sample of the payments, beside their measured times.
#[derive(Clone, Debug, Serialize)]
pub struct RooflineFigures {
    /// The size of the sample.
    pub sample_count: usize,
    /// The least possible time to the receipt.
    pub receipt_time_s: Distribution,
    /// The radio links that all messages of the fastest run cross.
    pub radio_link_count: Distribution,
    /// The measured median of the sample over the roofline's median.
    pub median_ratio: Option<f64>,
}

impl RooflineFigures {
    fn new(analysis: &Analysis, is_selected: impl Fn(&Payment) -> bool) -> Self {
        let samples = (analysis.limits.roofline.iter())
            .map(|sample| (&analysis.rows[sample.payment_index], sample.optimum))
            .filter(|(row, _)| is_selected(row.offer));
        let samples: Vec<_> = samples.collect();
        let optima = samples.iter().map(|(_, optimum)| optimum);
        let receipt_time_s: Distribution = optima
            .clone()
            .map(|optimum| optimum.map_or(f64::INFINITY, |o| to_seconds(o.0)))
            .collect();
        let measured: Distribution =
            samples.iter().map(|(row, _)| compute_receipt_seconds(row)).collect();
        Self {
            sample_count: samples.len(),
            receipt_time_s,
            radio_link_count: optima
                .flatten()
                .map(|&(_, link_count)| f64::from(link_count))
                .collect(),
            median_ratio: measured
                .p50
                .zip(receipt_time_s.p50)
                .and_then(|(m, r)| compute_ratio(m, r)),
        }
    }
}
