//! The periods of the storm in which single nodes reach the ledger.

use std::collections::BTreeMap;

use crate::NodeId;
use crate::time::{Interval, find_interval, merge_intervals};

/// The merged windows of each node that has an uplink.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Uplinks(BTreeMap<NodeId, Vec<Interval>>);

impl Uplinks {
    /// Returns whether `node` has an uplink at `time_us`.
    pub fn is_up(&self, node: NodeId, time_us: u64) -> bool {
        self.0.get(&node).is_some_and(|windows| find_interval(windows, time_us).is_some())
    }

    /// Iterates over the nodes that have a window.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    /// Iterates over all windows, by node and then by time.
    pub fn iter_windows(&self) -> impl Iterator<Item = (NodeId, Interval)> {
        self.0.iter().flat_map(|(node, windows)| windows.iter().map(|window| (*node, *window)))
    }
}

impl FromIterator<(NodeId, Interval)> for Uplinks {
    fn from_iter<I: IntoIterator<Item = (NodeId, Interval)>>(windows: I) -> Self {
        let mut by_node = BTreeMap::<_, Vec<_>>::new();
        for (node, window) in windows {
            by_node.entry(node).or_default().push(window);
        }
        by_node.values_mut().for_each(merge_intervals);
        by_node.retain(|_, windows| !windows.is_empty());
        Self(by_node)
    }
}
