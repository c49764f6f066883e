//! Bytes per link, per node and per payment.

use meshpay_history::{NodeTraffic, TRAFFIC_WINDOW_US, Traffic, TrafficWindow};
use meshpay_scenario::NodeKind;
use serde::Serialize;

use super::statistics::{compute_ratio, compute_step_us, to_seconds};
use super::{Analysis, Distribution};

/// The overhead, in thousandths of a link's rate, that `windows_within_5_percent` allows.
const OVERHEAD_LIMIT_PERMILLE: usize = 50;

/// The use of the links in one period, as shares of a link's rate.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct TrafficPoint {
    /// The start of the period.
    pub time_s: f64,
    /// Payment traffic on the average link.
    pub payment_share: f64,
    /// Overhead on the average link.
    pub overhead_share: f64,
    /// All traffic on the busiest link in its busiest 10 s window.
    pub max_link_share: f64,
}

/// The radio traffic of the storm.
#[derive(Clone, Debug, Serialize)]
pub struct TrafficFigures {
    /// Payment traffic, counted on every radio link that it crossed.
    pub payment_bytes: u64,
    /// All other traffic.
    pub overhead_bytes: u64,
    /// All traffic over the number of links that came up.
    pub mean_link_bytes: Option<f64>,
    /// The share of the (link, 10 s window) pairs in which overhead took at most 5% of the link.
    pub windows_within_5_percent: Option<f64>,
    /// The overhead of such a pair, as a share of the link's rate.
    pub window_overhead_share: Distribution,
    /// What a phone sends in an hour.
    pub phone_bytes_per_hour: Distribution,
    /// What a kiosk sends in an hour.
    pub kiosk_bytes_per_hour: Distribution,
    /// The overhead that the average node sends in an hour.
    pub overhead_bytes_per_node_hour: Option<f64>,
    /// `payment_bytes` over the payments saved in the storm.
    pub radio_bytes_per_saved_payment: Option<f64>,
    /// All traffic, overhead included, over those payments.
    pub total_bytes_per_saved_payment: Option<f64>,
    /// The payment messages that nodes created, each counted once, over the channel hops of those
    /// payments. Failed attempts and retransmissions count in the bytes.
    pub payment_bytes_per_channel_hop: Option<f64>,
    /// Link use over time.
    pub series: Vec<TrafficPoint>,
}

impl TrafficFigures {
    pub(super) fn new(analysis: &Analysis, traffic: &Traffic) -> Self {
        let scenario = analysis.scenario;
        let hour_count = to_seconds(scenario.settings.duration_us) / 3600.0;
        let sum_nodes = |get: fn(&NodeTraffic) -> u64| traffic.nodes.iter().map(get).sum::<u64>();
        let (total_bytes, payment_bytes) =
            (sum_nodes(|n| n.sent_bytes), sum_nodes(|n| n.sent_payment_bytes));
        let overhead_bytes = total_bytes.saturating_sub(payment_bytes);
        let collect_rates = |kind| {
            let nodes =
                traffic.nodes.iter().zip(&scenario.nodes).filter(|(_, node)| node.kind == kind);
            nodes.map(|(sent, _)| sent.sent_bytes as f64 / hour_count).collect()
        };
        let storm_end = analysis.run.header.duration;
        let saved =
            analysis.rows.iter().filter(|row| row.get_saved_time().is_some_and(|t| t <= storm_end));
        let hop_count: usize = saved.clone().map(|row| row.path.len().saturating_sub(1)).sum();
        let counts = &traffic.overhead_permille_counts;
        let quiet_count: u64 = counts.iter().take(OVERHEAD_LIMIT_PERMILLE + 1).sum();
        Self {
            payment_bytes,
            overhead_bytes,
            mean_link_bytes: compute_ratio(total_bytes as f64, traffic.link_count as f64),
            windows_within_5_percent: compute_ratio(
                quiet_count as f64,
                counts.iter().sum::<u64>() as f64,
            ),
            window_overhead_share: summarize_histogram(counts),
            phone_bytes_per_hour: collect_rates(NodeKind::Phone),
            kiosk_bytes_per_hour: collect_rates(NodeKind::Kiosk),
            overhead_bytes_per_node_hour: compute_ratio(
                overhead_bytes as f64,
                hour_count * scenario.nodes.len() as f64,
            ),
            radio_bytes_per_saved_payment: compute_ratio(
                payment_bytes as f64,
                saved.clone().count() as f64,
            ),
            total_bytes_per_saved_payment: compute_ratio(total_bytes as f64, saved.count() as f64),
            payment_bytes_per_channel_hop: compute_ratio(
                sum_nodes(|node| node.originated_payment_bytes) as f64,
                hop_count as f64,
            ),
            series: build_series(analysis, &traffic.windows),
        }
    }
}

/// Returns the percentiles, as shares, of a histogram whose index is in thousandths.
fn summarize_histogram(counts: &[u64]) -> Distribution {
    let total: u64 = counts.iter().sum();
    let [p50, p90, p99, max] = [50, 90, 99, 100].map(|percent| {
        let (rank, mut sum) = ((total * percent).div_ceil(100).max(1), 0);
        let permille = counts.iter().position(|count| {
            sum += count;
            sum >= rank
        });
        permille.map(|permille| permille as f64 / 1000.0)
    });
    Distribution { p50, p90, p99, max }
}

fn build_series(analysis: &Analysis, windows: &[TrafficWindow]) -> Vec<TrafficPoint> {
    let step_us = compute_step_us(analysis.scenario);
    let capacity_bytes =
        analysis.scenario.settings.link.rate_bps as f64 / 8.0 * to_seconds(TRAFFIC_WINDOW_US);
    let points =
        (0..).zip(windows.chunks((step_us / TRAFFIC_WINDOW_US) as usize)).map(|(index, chunk)| {
            let sum = |get: fn(&TrafficWindow) -> u64| chunk.iter().map(get).sum::<u64>() as f64;
            let total_capacity_bytes = capacity_bytes * sum(|window| window.link_count).max(1.0);
            let max_link_bytes =
                chunk.iter().map(|window| window.max_link_bytes).max().unwrap_or(0);
            TrafficPoint {
                time_s: to_seconds(index * step_us),
                payment_share: sum(|window| window.payment_bytes) / total_capacity_bytes,
                overhead_share: sum(|window| window.overhead_bytes) / total_capacity_bytes,
                max_link_share: max_link_bytes as f64 / capacity_bytes,
            }
        });
    points.collect()
}
