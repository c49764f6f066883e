//! Names the device whose absence a payment that was not on time coincides with.

use meshpay_history::NodeId;
use meshpay_scenario::{FaultTimeline, Interval, Scenario};
use serde::Serialize;

use crate::Cause;
use crate::causes::Diagnosis;
use crate::rows::Row;

/// Why a device took no part.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Absence {
    /// It had no power.
    Off,
    /// It was suspended or paused.
    Asleep,
}

pub(super) struct AbsenceFinder {
    faults: FaultTimeline,
    /// The peers of each node's channels that can relay, as the scenario opens them.
    peers: Vec<Vec<NodeId>>,
}

/// Whether the sorted, disjoint `intervals` cover at least half of `period`.
fn covers_half(intervals: &[Interval], period: Interval) -> bool {
    let first_index = intervals.partition_point(|it| it.end_us <= period.start_us);
    let overlapping = intervals[first_index..].iter().take_while(|it| it.start_us < period.end_us);
    let covered_us: u64 =
        overlapping.map(|it| it.end_us.min(period.end_us) - it.start_us.max(period.start_us)).sum();
    2 * covered_us >= period.end_us - period.start_us
}

impl AbsenceFinder {
    pub fn new(scenario: &Scenario) -> Self {
        let mut peers = vec![Vec::new(); scenario.nodes.len()];
        for channel in scenario.channels.iter().filter(|channel| !channel.is_private) {
            peers[channel.node_a as usize].push(channel.node_b);
            peers[channel.node_b as usize].push(channel.node_a);
        }
        Self { faults: FaultTimeline::new(scenario.nodes.len(), &scenario.faults), peers }
    }

    /// Returns a device that was absent for at least half of the time until the payment of `row` was final or due.
    /// It is the payer, the payee, an end of the longest wait, or a peer of a payer or payee that had no other left.
    pub fn find_absent_node(&self, row: &Row, diagnosis: &Diagnosis) -> Option<(NodeId, Absence)> {
        let start_us = row.offer.time_us;
        let end_us = row.get_judged_time().to_us().max(start_us + 1);
        let period = Interval { start_us, end_us };
        let find_absence = |&node: &NodeId| {
            if covers_half(self.faults.get_down_intervals(node), period) {
                return Some((node, Absence::Off));
            }
            // Most phones sleep most of the time, which explains no lack of funds.
            let is_asleep = diagnosis.cause != Cause::Liquidity
                && covers_half(self.faults.get_paused_intervals(node), period);
            is_asleep.then_some((node, Absence::Asleep))
        };
        let ends = [row.offer.payer, row.offer.payee];
        let peer_lists = ends.iter().map(|end| &self.peers[*end as usize]);
        let last_peers =
            peer_lists.filter(|peers| peers.iter().all(|peer| find_absence(peer).is_some()));
        let candidates = ends.iter().chain(&diagnosis.nodes).chain(last_peers.flatten());
        candidates.filter_map(find_absence).min_by_key(|(_, absence)| *absence)
    }
}
