//! What no scenario file can ask for: dishonest nodes, nodes that never return, cancellations, and
//! unilateral closes during the storm.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_history::Entry;
use meshpay_node::NodeConfig;
use meshpay_scenario::{Channel, Fault, FaultKind, NodeId};

use super::Town;
use super::tasks::Task;
use crate::engine::PERMANENT_US;

/// How a dishonest node departs from the protocol. The history promises it nothing.
#[derive(Clone, Debug)]
pub enum Misbehavior {
    /// At `time_us` it restores the copy of its disk from `age_us` earlier and turns its radio off
    /// for good. After the drain it is the first to close each of its channels, with that old state.
    ClosesWithOldState {
        /// When it restores the copy; within the storm.
        time_us: u64,
        /// The age of the copy.
        age_us: u64,
    },
    /// It runs with this configuration, such as one with a deliberate defect.
    UsesConfig(Box<NodeConfig>),
}

/// A request for a unilateral close during the storm.
#[derive(Clone, Copy, Debug)]
pub struct ForcedClose {
    /// When the client asks. A node that is down then gets no request.
    pub time_us: u64,
    /// An index into the scenario's channels.
    pub channel_index: usize,
    /// The end that closes.
    pub node: NodeId,
}

/// A client's request to give up on the scenario's payment `index`.
#[derive(Clone, Copy, Debug)]
pub enum Cancellation {
    /// The payee cancels its invoice.
    Invoice {
        /// The payment's index.
        index: u32,
    },
    /// The payer cancels the payment.
    Payment {
        /// The payment's index.
        index: u32,
    },
}

/// The slowest syncs that the fault model allows: each node is online once in 29 days, and no two at once.
#[derive(Clone, Debug)]
pub struct SparseSyncs {
    /// From the storm to the first round of syncs; at most 29 days.
    pub first_delay: Duration,
    /// The order of the nodes in each round. A node learns what a later one has filed only in the next round.
    pub nodes: Vec<NodeId>,
}

/// The default is none.
#[derive(Clone, Debug, Default)]
pub struct Disruptions {
    /// The dishonest nodes.
    pub dishonest_nodes: BTreeMap<NodeId, Misbehavior>,
    /// When each of these nodes loses power for good; within the storm.
    pub departure_times_us: BTreeMap<NodeId, u64>,
    /// The closes during the storm.
    pub forced_closes: Vec<ForcedClose>,
    /// The refills that clients ask for.
    pub refills: Vec<super::RefillRequest>,
    /// The cancellations, each with its time.
    pub cancellations: Vec<(u64, Cancellation)>,
    /// From when the ledger answers again, if that is before the close.
    pub ledger_return_us: Option<u64>,
    /// The share of the syncs in the storm that have a [`SyncFault`](super::SyncFault).
    pub sync_fault_rate: f64,
    /// From when they have.
    pub sync_fault_start_us: u64,
    /// Whether the storm is followed by months of the ledger's time, in which the nodes reach only the
    /// ledger. `ledger_return_us` must be within the storm.
    pub has_absence: bool,
    /// When the nodes reach the ledger in that absence. Without it, all of them sync repeatedly every 20 days.
    pub sparse_syncs: Option<SparseSyncs>,
    /// The restore of the ledger, if there is one.
    pub ledger_restore: Option<super::LedgerRestore>,
    /// Whether a node with an empty disk has only its key, and no channel list from before the storm.
    pub restores_from_phrase: bool,
}

impl Disruptions {
    /// Returns whether every channel is expected to become idle in the drain.
    pub fn allows_full_drain(&self) -> bool {
        self.dishonest_nodes.is_empty()
            && self.departure_times_us.is_empty()
            && self.forced_closes.is_empty()
            && !self.has_absence
    }

    /// Returns whether `node` is honest and takes part in the drain.
    pub fn is_cooperative(&self, node: NodeId) -> bool {
        !self.dishonest_nodes.contains_key(&node) && !self.departure_times_us.contains_key(&node)
    }

    /// Returns whether the scenario's `channel` at `index` should close cooperatively once it holds
    /// no lock.
    pub fn is_channel_cooperative(&self, index: usize, channel: &Channel) -> bool {
        self.is_cooperative(channel.node_a)
            && self.is_cooperative(channel.node_b)
            && self.forced_closes.iter().all(|close| close.channel_index != index)
    }

    /// Iterates over the restores of [`Misbehavior::ClosesWithOldState`].
    pub(super) fn iter_restores(&self) -> impl Iterator<Item = Fault> {
        self.dishonest_nodes.iter().filter_map(|(&node, misbehavior)| match *misbehavior {
            Misbehavior::ClosesWithOldState { time_us, age_us } => {
                Some(Fault { time_us, node, kind: FaultKind::StaleDisk { age_us }, duration_us: 0 })
            }
            Misbehavior::UsesConfig(_) => None,
        })
    }

    /// Returns the configuration of `node`, if it is not the town's.
    pub(super) fn find_config(&self, node: NodeId) -> Option<&NodeConfig> {
        match self.dishonest_nodes.get(&node)? {
            Misbehavior::UsesConfig(config) => Some(config),
            Misbehavior::ClosesWithOldState { .. } => None,
        }
    }
}

impl Town<'_> {
    pub(super) fn schedule_disruptions(&mut self) {
        for fault in self.disruptions.iter_restores() {
            self.engine.schedule_fault(fault);
            let [start_us, end_us] = [fault.time_us, PERMANENT_US].map(u64::cast_signed);
            self.engine.get_topology().suspend_node(fault.node, start_us, end_us);
        }
        for (&node, &time_us) in &self.disruptions.departure_times_us {
            let kind = FaultKind::Reboot;
            self.engine.schedule_fault(Fault { time_us, node, kind, duration_us: PERMANENT_US });
        }
        for &(time_us, cancellation) in &self.disruptions.cancellations {
            self.tasks.push(time_us.cast_signed(), Task::Cancel(cancellation));
        }
        for &request in &self.disruptions.refills {
            self.tasks.push(request.time_us.cast_signed(), Task::Refill(request));
        }
        for &close in &self.disruptions.forced_closes {
            self.tasks.push(close.time_us.cast_signed(), Task::ForceClose(close));
        }
    }

    pub(super) fn start_forced_close(&mut self, close: ForcedClose) {
        let ForcedClose { channel_index, node, .. } = close;
        let Channel { node_a, node_b, .. } = self.scenario.channels[channel_index];
        if self.engine.is_running(node) {
            let peer = if node == node_a { node_b } else { node_a };
            self.push_record(Entry::ForcedClose { node, peer });
            self.request_close(node, channel_index, meshpay_node::api::CloseMode::Forced);
        }
    }

    /// Returns whether the ledger's answer to a sync arrives at `time_us` before the close.
    pub(super) fn is_ledger_reachable(&self, time_us: i64) -> bool {
        let return_us = self.disruptions.ledger_return_us.map_or(i64::MAX, u64::cast_signed);
        !(0..return_us).contains(&time_us)
    }
}
