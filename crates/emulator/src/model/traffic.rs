//! Radio traffic counters. They cover `0..duration_us` and include the frame overhead.

use meshpay_scenario::{NodeId, SECOND_US, Scenario};
use serde::{Deserialize, Serialize};

/// The length of the windows in which link use is measured. Windows start at multiples of it.
pub const TRAFFIC_WINDOW_US: i64 = 10 * SECOND_US as i64;

/// The last histogram bucket: the link's full rate.
const MAX_PERMILLE: u64 = 1000;

/// The radio traffic of a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TrafficSummary {
    /// What each node sent, by node id.
    pub nodes: Vec<NodeTraffic>,
    /// The whole town's traffic in each window.
    pub timeline: Vec<WindowTraffic>,
    /// Element `i` counts the (link, window) pairs whose overhead took more than `i - 1` and at
    /// most `i` permille of the link's rate. A link counts in every window in which it was up.
    pub overhead_window_counts: Vec<u64>,
    /// The same for all traffic.
    pub total_window_counts: Vec<u64>,
    /// The links that completed their set-up.
    pub link_count: u64,
    /// The sum of their lifetimes, from set-up to the detection of their end.
    pub link_seconds: f64,
    /// The most bytes that one link carried.
    pub max_link_bytes: u64,
    /// Frames that were sent and never arrived, at any time of the run.
    pub lost_frame_count: u64,
    /// Frames refused for a full queue or their size, at any time of the run.
    pub dropped_frame_count: u64,
}

/// What one node sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeTraffic {
    /// Channel updates and payer-payee messages, with their link acknowledgements.
    pub payment_bytes: u64,
    /// Everything else.
    pub overhead_bytes: u64,
    /// The number of frames.
    pub frame_count: u64,
}

/// What all nodes sent in one window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowTraffic {
    /// As in [`NodeTraffic`].
    pub payment_bytes: u64,
    /// As in [`NodeTraffic`].
    pub overhead_bytes: u64,
    /// The links that were up at some time in the window.
    pub link_count: u64,
}

/// One link's share of the counters.
#[derive(Clone, Copy, Default)]
pub(super) struct LinkUsage {
    up_us: Option<i64>,
    byte_count: u64,
    /// The first window that is not yet in the histograms.
    window_index: usize,
    window_bytes: u64,
    window_overhead_bytes: u64,
}

impl LinkUsage {
    pub fn open(&mut self, time_us: i64) {
        self.up_us = Some(time_us);
        self.window_index = get_window_index(time_us);
    }

    pub fn is_open(&self) -> bool {
        self.up_us.is_some()
    }
}

#[derive(Clone)]
pub(super) struct TrafficCounters {
    duration_us: i64,
    window_capacity_bytes: u64,
    summary: TrafficSummary,
}

impl TrafficCounters {
    pub fn new(scenario: &Scenario) -> Self {
        let histogram = vec![0; MAX_PERMILLE as usize + 1];
        let window_seconds = TRAFFIC_WINDOW_US as u64 / SECOND_US;
        Self {
            duration_us: scenario.settings.duration_us.cast_signed(),
            window_capacity_bytes: (scenario.settings.link.rate_bps.saturating_mul(window_seconds)
                / 8)
            .max(1),
            summary: TrafficSummary {
                nodes: vec![NodeTraffic::default(); scenario.nodes.len()],
                overhead_window_counts: histogram.clone(),
                total_window_counts: histogram,
                ..TrafficSummary::default()
            },
        }
    }

    pub fn count_lost_frame(&mut self) {
        self.summary.lost_frame_count += 1;
    }

    pub fn count_dropped_frame(&mut self) {
        self.summary.dropped_frame_count += 1;
    }

    pub fn count_frame(
        &mut self,
        now_us: i64,
        sender: NodeId,
        usage: &mut LinkUsage,
        byte_count: u64,
        payment_bytes: u64,
    ) {
        if !(0..self.duration_us).contains(&now_us) {
            return;
        }
        let overhead_bytes = byte_count - payment_bytes;
        let window_index = get_window_index(now_us);
        self.close_windows(usage, window_index);
        usage.byte_count += byte_count;
        usage.window_bytes += byte_count;
        usage.window_overhead_bytes += overhead_bytes;
        let node = &mut self.summary.nodes[sender as usize];
        node.payment_bytes += payment_bytes;
        node.overhead_bytes += overhead_bytes;
        node.frame_count += 1;
        let window = self.get_window(window_index);
        window.payment_bytes += payment_bytes;
        window.overhead_bytes += overhead_bytes;
    }

    pub fn close_link(&mut self, mut usage: LinkUsage, time_us: i64) {
        let end_us = time_us.min(self.duration_us);
        let Some(up_us) = usage.up_us.filter(|up_us| *up_us < end_us) else { return };
        self.close_windows(&mut usage, get_window_index(end_us - 1) + 1);
        self.summary.link_count += 1;
        self.summary.link_seconds += (end_us - up_us) as f64 / SECOND_US as f64;
        self.summary.max_link_bytes = self.summary.max_link_bytes.max(usage.byte_count);
    }

    pub fn into_summary(self) -> TrafficSummary {
        self.summary
    }

    /// Adds the link's windows before `end_index` to the histograms.
    fn close_windows(&mut self, usage: &mut LinkUsage, end_index: usize) {
        while usage.window_index < end_index {
            let total = self.get_permille(std::mem::take(&mut usage.window_bytes));
            let overhead = self.get_permille(std::mem::take(&mut usage.window_overhead_bytes));
            self.summary.total_window_counts[total] += 1;
            self.summary.overhead_window_counts[overhead] += 1;
            self.get_window(usage.window_index).link_count += 1;
            usage.window_index += 1;
        }
    }

    fn get_permille(&self, byte_count: u64) -> usize {
        (byte_count * MAX_PERMILLE).div_ceil(self.window_capacity_bytes).min(MAX_PERMILLE) as usize
    }

    fn get_window(&mut self, index: usize) -> &mut WindowTraffic {
        let timeline = &mut self.summary.timeline;
        if timeline.len() <= index {
            timeline.resize(index + 1, WindowTraffic::default());
        }
        &mut timeline[index]
    }
}

fn get_window_index(time_us: i64) -> usize {
    (time_us.max(0) / TRAFFIC_WINDOW_US) as usize
}
