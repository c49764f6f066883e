//! The phase after the storm: lasting contacts until nothing changes.

use meshpay_history::Entry;
use meshpay_node::api::Statistics;
use meshpay_runner::{DRAIN_QUIET_US, DRAIN_TIMEOUT_US};
use meshpay_scenario::NodeId;

use super::tasks::Task;
use super::{Phase, Town, TownError};

/// A drain whose channels keep changing ends this long after the last deadline.
const MAX_DRAIN_US: u64 = 4 * DRAIN_TIMEOUT_US;
/// How often the ledger returns during the drain of a town whose phones pool their funds.
const POOLING_FLUSH_COUNT: usize = 2;

impl Town<'_> {
    /// Returns the nodes that are busy at its end.
    pub(super) fn run_drain(&mut self) -> Result<Vec<NodeId>, TownError> {
        self.start_phase(Phase::Drain);
        self.push_record(Entry::Drain);
        let pairs =
            self.drain_pairs.add_first_pairs(self.scenario, self.clients.iter_open_indices());
        self.add_drain_contacts(pairs);
        self.run_for(self.scenario.settings.get_max_setup_us())?;
        self.sync_queued_refills();
        for node in self.iter_nodes() {
            self.drain_reservations(node);
        }
        // A lock that the ledger ends on one closed channel may let it end one on the next.
        for _ in 0..if self.pools_funds { POOLING_FLUSH_COUNT } else { 0 } {
            self.flush_pooling_requests()?;
            self.run_until_quiet()?;
        }
        self.run_until_quiet()
    }

    pub(super) fn add_drain_contacts(&mut self, pairs: Vec<(NodeId, NodeId)>) {
        let now_us = self.engine.get_now_us();
        let ready_us = now_us + self.scenario.settings.get_max_setup_us().cast_signed();
        for (node_a, node_b) in pairs {
            self.engine.get_topology().add_permanent_contact(now_us, node_a, node_b);
            self.tasks.push(ready_us, Task::RecordContact { node_a, node_b });
        }
    }

    /// Runs until no payment is open and no channel is busy, or until nothing changes any more.
    /// Returns the nodes that are busy then.
    pub(super) fn run_until_quiet(&mut self) -> Result<Vec<NodeId>, TownError> {
        let deadlines = self.scenario.payments.iter().map(|payment| payment.get_deadline_us());
        let start_us = deadlines.max().unwrap_or(0).cast_signed().max(self.engine.get_now_us());
        // A change shows only after the commit in flight and its own, at each end of a message.
        let quiet_us = DRAIN_QUIET_US.max(4 * self.scenario.settings.disk.fsync_us);
        loop {
            self.run_for(DRAIN_QUIET_US)?;
            let now_us = self.engine.get_now_us();
            let is_timed_out = now_us - self.last_change_us.max(start_us)
                > DRAIN_TIMEOUT_US.cast_signed()
                || now_us - start_us > MAX_DRAIN_US.cast_signed();
            let is_quiet = now_us - self.last_change_us >= quiet_us.cast_signed();
            if is_timed_out || (is_quiet && !self.clients.has_unfinished_payment()) {
                let is_busy = |statistics: Statistics| statistics.busy_channel_count > 0;
                let busy_nodes: Vec<_> = (0..)
                    .zip(self.list_statistics())
                    .filter_map(|(node, statistics)| {
                        statistics.is_some_and(is_busy).then_some(node)
                    })
                    .collect();
                if is_timed_out || busy_nodes.is_empty() {
                    return Ok(busy_nodes);
                }
                // A resume may have brought back a reservation that the node had lost.
                busy_nodes.into_iter().for_each(|node| self.drain_reservations(node));
            }
        }
    }
}
