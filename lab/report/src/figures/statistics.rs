//! Ratios, percentiles and the resolution of time series.

use meshpay_history::TRAFFIC_WINDOW_US;
use meshpay_scenario::Scenario;
use serde::Serialize;

/// The most points in a series of load, traffic or state.
const MAX_POINT_COUNT: u64 = 720;

/// Returns the period of a series' points: a whole number of traffic windows.
pub(super) fn compute_step_us(scenario: &Scenario) -> u64 {
    let window_count = scenario.settings.duration_us.div_ceil(TRAFFIC_WINDOW_US);
    window_count.div_ceil(MAX_POINT_COUNT).max(1) * TRAFFIC_WINDOW_US
}

pub(super) fn to_seconds(duration_us: u64) -> f64 {
    duration_us as f64 / 1e6
}

/// Returns `numerator / denominator` if that is finite.
pub(super) fn compute_ratio(numerator: f64, denominator: f64) -> Option<f64> {
    Some(numerator / denominator).filter(|ratio| ratio.is_finite())
}

/// Returns `count / total`, or 0 if `total` is 0.
pub(super) fn compute_share(count: usize, total: usize) -> f64 {
    count as f64 / total.max(1) as f64
}

/// Percentiles by nearest rank. An infinite one, and each one of an empty set, is `None`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Distribution {
    /// The median.
    pub p50: Option<f64>,
    /// The 90th percentile.
    pub p90: Option<f64>,
    /// The 99th percentile.
    pub p99: Option<f64>,
    /// The largest value.
    pub max: Option<f64>,
}

impl FromIterator<f64> for Distribution {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut values: Vec<f64> = values.into_iter().collect();
        values.sort_unstable_by(f64::total_cmp);
        let [p50, p90, p99, max] = [50, 90, 99, 100].map(|percent| {
            let rank = (values.len() * percent).div_ceil(100);
            values.get(rank.checked_sub(1)?).copied().filter(|value| value.is_finite())
        });
        Self { p50, p90, p99, max }
    }
}
