//! Faults, and what their overlap means for each node.

use std::collections::BTreeSet;

use crate::time::{find_interval, merge_intervals};
use crate::{Contact, Interval, NodeId, Scenario};

/// One row of `faults.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    /// When the fault starts.
    pub time_us: u64,
    /// The affected node.
    pub node: NodeId,
    /// What happens.
    pub kind: FaultKind,
    /// How long it lasts. With 0, a power loss is followed by an immediate restart.
    pub duration_us: u64,
}

impl Fault {
    /// Returns the interval during which the fault holds.
    pub fn get_interval(&self) -> Interval {
        Interval { start_us: self.time_us, end_us: self.time_us.saturating_add(self.duration_us) }
    }
}

/// The effect of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// Power loss: the process dies and unsynced writes are lost.
    Reboot,
    /// The process is frozen and keeps its links.
    Pause,
    /// The process is frozen and its links end. Its monotonic clock stands still, while its
    /// boot-time and wall clocks run.
    Suspend,
    /// Power loss, and the data directory is replaced by an earlier copy.
    StaleDisk {
        /// The copy is from this long before the fault.
        age_us: u64,
    },
    /// Power loss, and only the identity key and the initial channel list survive.
    EmptyDisk,
    /// The wall clock is wrong.
    ClockSkew {
        /// Added to the true time.
        offset_us: i64,
    },
    /// The node is dishonest. Only the simulator runs it.
    Attack(Attack),
}

/// What a dishonest node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// It takes part in routing, and acknowledges and drops other nodes' packets.
    Blackhole,
    /// It sends false routing, location, age and purge messages.
    ForgeRoutes {
        /// The time between two rounds of them.
        interval_us: u64,
    },
    /// It claims to be another node.
    Impersonate {
        /// That node.
        victim: NodeId,
    },
    /// It fills the relays' lock slots and funds, and the carriers' stores.
    Jam,
}

impl Scenario {
    /// Returns the nodes that have a [`FaultKind::Attack`], in ascending order.
    pub fn list_dishonest_nodes(&self) -> Vec<NodeId> {
        let attacks = self.faults.iter().filter(|fault| matches!(fault.kind, FaultKind::Attack(_)));
        Vec::from_iter(BTreeSet::from_iter(attacks.map(|fault| fault.node)))
    }
}

impl FaultKind {
    /// Returns the name in `faults.csv`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Reboot => "reboot",
            Self::Pause => "pause",
            Self::Suspend => "suspend",
            Self::StaleDisk { .. } => "stale_disk",
            Self::EmptyDisk => "empty_disk",
            Self::ClockSkew { .. } => "clock_skew",
            Self::Attack(Attack::Blackhole) => "blackhole",
            Self::Attack(Attack::ForgeRoutes { .. }) => "forge_routes",
            Self::Attack(Attack::Impersonate { .. }) => "impersonate",
            Self::Attack(Attack::Jam) => "jam",
        }
    }

    /// Returns whether the fault holds the node down.
    pub fn is_power_loss(self) -> bool {
        matches!(self, Self::Reboot | Self::StaleDisk { .. } | Self::EmptyDisk)
    }
}

/// From `time_us` on, a node's wall clock is the true time plus `offset_us`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SkewChange {
    /// When the offset changes.
    pub time_us: u64,
    /// The sum of the active skews.
    pub offset_us: i64,
}

#[derive(Clone, Debug, Default)]
struct NodeTimeline {
    down: Vec<Interval>,
    paused: Vec<Interval>,
    /// Down or suspended.
    offline: Vec<Interval>,
    skew_changes: Vec<SkewChange>,
}

/// Each node's faults as sorted, disjoint intervals, which may extend past the scenario's duration.
#[derive(Clone, Debug)]
pub struct FaultTimeline {
    nodes: Vec<NodeTimeline>,
}

impl FaultTimeline {
    /// Combines `faults`, whose nodes must be below `node_count`.
    pub fn new(node_count: usize, faults: &[Fault]) -> Self {
        let mut nodes = vec![NodeTimeline::default(); node_count];
        for fault in faults {
            let node = &mut nodes[fault.node as usize];
            let Interval { start_us, end_us } = fault.get_interval();
            match fault.kind {
                FaultKind::Attack(_) => {}
                FaultKind::Pause => node.paused.push(Interval { start_us, end_us }),
                FaultKind::Suspend => {
                    node.paused.push(Interval { start_us, end_us });
                    node.offline.push(Interval { start_us, end_us: end_us.max(start_us + 1) });
                }
                FaultKind::ClockSkew { offset_us } => node.skew_changes.extend([
                    SkewChange { time_us: start_us, offset_us },
                    SkewChange { time_us: end_us, offset_us: offset_us.saturating_neg() },
                ]),
                FaultKind::Reboot | FaultKind::StaleDisk { .. } | FaultKind::EmptyDisk => {
                    node.down.push(Interval { start_us, end_us: end_us.max(start_us + 1) });
                }
            }
        }
        for node in &mut nodes {
            merge_intervals(&mut node.down);
            merge_intervals(&mut node.paused);
            node.offline.extend(&node.down);
            merge_intervals(&mut node.offline);
            node.skew_changes = accumulate_skew(std::mem::take(&mut node.skew_changes));
        }
        Self { nodes }
    }

    /// Returns the intervals in which `node` has no power. Each lasts at least a microsecond.
    pub fn get_down_intervals(&self, node: NodeId) -> &[Interval] {
        &self.nodes[node as usize].down
    }

    /// Returns the intervals in which `node` is frozen if it is running. They may overlap the
    /// down intervals.
    pub fn get_paused_intervals(&self, node: NodeId) -> &[Interval] {
        &self.nodes[node as usize].paused
    }

    /// Returns the changes of the wall clock offset of `node`, which is 0 before the first.
    pub fn get_skew_changes(&self, node: NodeId) -> &[SkewChange] {
        &self.nodes[node as usize].skew_changes
    }

    /// Returns whether `node` has no power at `time_us`.
    pub fn is_down(&self, node: NodeId, time_us: u64) -> bool {
        find_interval(self.get_down_intervals(node), time_us).is_some()
    }

    /// Returns whether a pause or a suspend holds for `node` at `time_us`.
    pub fn is_paused(&self, node: NodeId, time_us: u64) -> bool {
        find_interval(self.get_paused_intervals(node), time_us).is_some()
    }

    /// Returns the wall clock offset of `node` at `time_us`.
    pub fn get_skew_us(&self, node: NodeId, time_us: u64) -> i64 {
        let changes = self.get_skew_changes(node);
        let passed = &changes[..changes.partition_point(|change| change.time_us <= time_us)];
        passed.last().map_or(0, |change| change.offset_us)
    }

    /// Iterates over the parts of `contact` in which neither node is down or suspended and the
    /// link is set up. Set-up takes `setup_us` from the start of each part, unless the part starts at 0.
    pub fn iter_link_intervals(
        &self,
        contact: Contact,
        setup_us: u64,
    ) -> impl Iterator<Item = Interval> + '_ {
        let mut cursor_us = contact.start_us;
        std::iter::from_fn(move || {
            while cursor_us < contact.end_us {
                let next_down = [contact.node_a, contact.node_b]
                    .into_iter()
                    .filter_map(|node| {
                        let down = &self.nodes[node as usize].offline;
                        down.get(down.partition_point(|interval| interval.end_us <= cursor_us))
                    })
                    .min();
                let start_us = if cursor_us == 0 { 0 } else { cursor_us + setup_us };
                let end_us = next_down.map_or(u64::MAX, |down| down.start_us).min(contact.end_us);
                cursor_us = next_down.map_or(u64::MAX, |down| down.end_us);
                if start_us < end_us {
                    return Some(Interval { start_us, end_us });
                }
            }
            None
        })
    }
}

/// Turns offset differences into running sums, one per distinct time.
fn accumulate_skew(mut differences: Vec<SkewChange>) -> Vec<SkewChange> {
    differences.sort_by_key(|difference| difference.time_us);
    let mut sum_us = 0i128;
    differences
        .chunk_by(|left, right| left.time_us == right.time_us)
        .map(|chunk| {
            sum_us += chunk.iter().map(|change| i128::from(change.offset_us)).sum::<i128>();
            let offset_us = sum_us.clamp(i64::MIN.into(), i64::MAX.into()) as i64;
            SkewChange { time_us: chunk[0].time_us, offset_us }
        })
        .collect()
}
