//! Shortest paths with full knowledge of the town.

use std::collections::VecDeque;

use meshpay_scenario::{NodeId, Scenario};

/// An undirected graph.
pub struct Graph(pub Vec<Vec<NodeId>>);

impl Graph {
    pub fn new(node_count: usize) -> Self {
        Self(vec![Vec::new(); node_count])
    }

    pub fn set_edge(&mut self, a: NodeId, b: NodeId, is_present: bool) {
        for (from, to) in [(a, b), (b, a)] {
            self.0[from as usize].retain(|other| *other != to);
            self.0[from as usize].extend(is_present.then_some(to));
        }
    }

    /// A shortest path, with both ends.
    pub fn find_path(&self, source: NodeId, destination: NodeId) -> Option<Vec<NodeId>> {
        let mut successors = vec![None; self.0.len()];
        let mut queue = VecDeque::from([destination]);
        while let Some(node) = queue.pop_front() {
            if node == source {
                return Some(
                    std::iter::successors(Some(node), |n| successors[*n as usize]).collect(),
                );
            }
            for &next in &self.0[node as usize] {
                if next != destination && successors[next as usize].is_none() {
                    successors[next as usize] = Some(node);
                    queue.push_back(next);
                }
            }
        }
        None
    }
}

/// The links that work, at a time that only advances.
pub struct RadioOracle {
    pub graph: Graph,
    /// The time, whether the link starts, and its ends; the latest first.
    changes: Vec<(u64, bool, NodeId, NodeId)>,
}

impl RadioOracle {
    pub fn new(scenario: &Scenario, end_us: u64) -> Self {
        let timeline = scenario.build_fault_timeline();
        let mut changes = Vec::new();
        for contact in scenario.iter_contacts().take_while(|contact| contact.start_us < end_us) {
            for interval in timeline.iter_link_intervals(contact, scenario.get_setup_us(contact)) {
                changes.push((interval.start_us, true, contact.node_a, contact.node_b));
                changes.push((interval.end_us, false, contact.node_a, contact.node_b));
            }
        }
        changes.sort_unstable_by(|a, b| b.cmp(a));
        Self { graph: Graph::new(scenario.nodes.len()), changes }
    }

    /// The earliest arrival of a message that every node copies to every node that it meets.
    pub fn find_journey(&self, source: NodeId, destination: NodeId, limit_us: u64) -> Option<u64> {
        let mut graph = Graph(self.graph.0.clone());
        let mut has_copy = vec![false; graph.0.len()];
        let mut stack = vec![source];
        for &(time_us, is_up, a, b) in
            self.changes.iter().rev().take_while(|change| change.0 <= limit_us)
        {
            graph.set_edge(a, b, is_up);
            if is_up && (has_copy[a as usize] || has_copy[b as usize]) {
                stack.extend([a, b]);
            }
            while let Some(node) = stack.pop() {
                if !std::mem::replace(&mut has_copy[node as usize], true) {
                    stack.extend(&graph.0[node as usize]);
                }
            }
            if has_copy[destination as usize] {
                return Some(time_us);
            }
        }
        None
    }

    pub fn advance_to(&mut self, time_us: u64) {
        while let Some((_, is_up, a, b)) = self.changes.pop_if(|change| change.0 <= time_us) {
            self.graph.set_edge(a, b, is_up);
        }
    }
}
