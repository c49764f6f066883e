//! Radio traffic counters. They cover `0..duration_us` and include the frame overhead.

use meshpay_history::{NodeTraffic, TRAFFIC_WINDOW_US, Traffic, TrafficWindow};
use meshpay_scenario::{NodeId, SECOND_US, Scenario};

/// The last histogram bucket: the link's full rate.
const MAX_PERMILLE: u64 = 1000;

/// The frames of a whole run, on radio and internet links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct FrameCounts {
    /// Accepted by a link's queue.
    pub sent: u64,
    /// Sent, and never arrived.
    pub lost: u64,
    /// Refused for a full queue or for their size.
    pub dropped: u64,
}

/// One link's share of the counters.
#[derive(Clone, Copy)]
pub(super) struct LinkUsage {
    up_us: i64,
    /// The first window that is not yet in the histogram.
    window_index: usize,
    window_capacity_bytes: u64,
    window_bytes: u64,
    window_overhead_bytes: u64,
}

impl LinkUsage {
    pub fn new(up_us: i64, rate_bps: u64) -> Self {
        Self {
            up_us,
            window_index: get_window_index(up_us),
            window_capacity_bytes: (rate_bps.saturating_mul(TRAFFIC_WINDOW_US / SECOND_US) / 8)
                .max(1),
            window_bytes: 0,
            window_overhead_bytes: 0,
        }
    }
}

/// The counters of any part of a run's frames and links. Each thread can have its own.
#[derive(Clone)]
pub struct TrafficCounters {
    /// The frames of the whole run.
    pub frames: FrameCounts,
    duration_us: i64,
    summary: Traffic,
}

impl TrafficCounters {
    /// Returns zeros for the nodes of `scenario`.
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            frames: FrameCounts::default(),
            duration_us: scenario.settings.duration_us.cast_signed(),
            summary: Traffic {
                nodes: vec![NodeTraffic::default(); scenario.nodes.len()],
                overhead_permille_counts: vec![0; MAX_PERMILLE as usize + 1],
                ..Traffic::default()
            },
        }
    }

    /// Adds the counters of another part of the run.
    pub fn merge(&mut self, other: &Self) {
        self.add_summary(&other.summary, other.frames);
    }

    /// Adds the totals of another part of the run.
    pub fn add_summary(&mut self, other: &Traffic, frames: FrameCounts) {
        self.frames.sent += frames.sent;
        self.frames.lost += frames.lost;
        self.frames.dropped += frames.dropped;
        self.summary.link_count += other.link_count;
        for (node, added) in self.summary.nodes.iter_mut().zip(&other.nodes) {
            node.sent_bytes += added.sent_bytes;
            node.sent_payment_bytes += added.sent_payment_bytes;
        }
        let counts = self.summary.overhead_permille_counts.iter_mut();
        counts.zip(&other.overhead_permille_counts).for_each(|(count, added)| *count += added);
        for (index, added) in other.windows.iter().enumerate() {
            let window = self.get_window(index);
            window.payment_bytes += added.payment_bytes;
            window.overhead_bytes += added.overhead_bytes;
            window.link_count += added.link_count;
            window.max_link_bytes = window.max_link_bytes.max(added.max_link_bytes);
        }
    }

    pub(super) fn count_frame(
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
        usage.window_bytes += byte_count;
        usage.window_overhead_bytes += overhead_bytes;
        let node = &mut self.summary.nodes[sender as usize];
        node.sent_bytes += byte_count;
        node.sent_payment_bytes += payment_bytes;
        let window = self.get_window(window_index);
        window.payment_bytes += payment_bytes;
        window.overhead_bytes += overhead_bytes;
    }

    pub(super) fn close_link(&mut self, mut usage: LinkUsage, time_us: i64) {
        let end_us = time_us.min(self.duration_us);
        if usage.up_us >= end_us {
            return;
        }
        self.close_windows(&mut usage, get_window_index(end_us - 1) + 1);
        self.summary.link_count += 1;
    }

    pub(super) fn into_summary(self) -> Traffic {
        self.summary
    }

    /// Adds the link's windows before `end_index` to the histogram.
    fn close_windows(&mut self, usage: &mut LinkUsage, end_index: usize) {
        while usage.window_index < end_index {
            let overhead_bytes = std::mem::take(&mut usage.window_overhead_bytes);
            let permille = (overhead_bytes * MAX_PERMILLE).div_ceil(usage.window_capacity_bytes);
            self.summary.overhead_permille_counts[permille.min(MAX_PERMILLE) as usize] += 1;
            let window = self.get_window(usage.window_index);
            window.link_count += 1;
            window.max_link_bytes =
                window.max_link_bytes.max(std::mem::take(&mut usage.window_bytes));
            usage.window_index += 1;
        }
    }

    fn get_window(&mut self, index: usize) -> &mut TrafficWindow {
        let windows = &mut self.summary.windows;
        if windows.len() <= index {
            windows.resize(index + 1, TrafficWindow::default());
        }
        &mut windows[index]
    }
}

fn get_window_index(time_us: i64) -> usize {
    (time_us.max(0).unsigned_abs() / TRAFFIC_WINDOW_US) as usize
}
