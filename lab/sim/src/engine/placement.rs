//! Keeps the cells and their adjacency valid while links come and go.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use meshpay_emulator::model::Topology;
use meshpay_scenario::NodeId;

use super::Device;
use super::cell::Cells;
use super::partition::{CellId, assign_cells};
use super::scheduler::Scheduler;

/// The real time between two partitions, as a multiple of the time that one takes. The nodes also have
/// to enter the caches of other cores afterwards.
const REPARTITION_COST_FACTOR: u32 = 200;

/// A phone that moves stays in its cell, so the cells are computed anew from time to time.
pub(super) struct Placement {
    /// By node, the links that it may use in the coming epoch.
    link_counts: Vec<u32>,
    /// The same by pair of cells, the lower first.
    cell_link_counts: HashMap<[CellId; 2], u32>,
    has_changed: bool,
    last_end: Instant,
    last_duration: Duration,
}

impl Placement {
    pub fn new(node_count: usize) -> Self {
        Self {
            link_counts: vec![0; node_count],
            cell_link_counts: HashMap::new(),
            has_changed: false,
            last_end: Instant::now(),
            last_duration: Duration::ZERO,
        }
    }

    /// Computes new cells from the links that are up, if that is due. Call it between epochs.
    pub fn repartition<D: Device>(
        &mut self,
        topology: &Topology<'_>,
        cells: &Cells<D>,
        scheduler: &mut Scheduler,
    ) {
        let cell_count = cells.get_cell_count();
        if cell_count == 1
            || !self.has_changed
            || self.last_end.elapsed() < REPARTITION_COST_FACTOR * self.last_duration
        {
            return;
        }
        let start = Instant::now();
        let links = Vec::from_iter(topology.iter_linked_nodes());
        cells.move_nodes(&assign_cells(self.link_counts.len(), cell_count, &links));
        self.cell_link_counts.clear();
        scheduler.disconnect_all_cells();
        links.into_iter().for_each(|nodes| self.count_cell_link(nodes, cells, scheduler));
        self.has_changed = false;
        self.last_end = Instant::now();
        self.last_duration = self.last_end - start;
    }

    /// Learns of a link that comes up in the coming epoch. An end without another link joins its
    /// peer's cell, which makes no cells adjacent.
    pub fn add_link<D: Device>(
        &mut self,
        nodes: [NodeId; 2],
        cells: &Cells<D>,
        scheduler: &mut Scheduler,
    ) {
        if find_cell_pair(nodes, cells).is_some() {
            match (0..2).rfind(|&end| self.link_counts[nodes[end] as usize] == 0) {
                Some(end) => cells.move_node(nodes[end], cells.get_cell_id(nodes[1 - end])),
                None => self.count_cell_link(nodes, cells, scheduler),
            }
        }
        nodes.iter().for_each(|&node| self.link_counts[node as usize] += 1);
        self.has_changed = true;
    }

    /// Learns of a link that ended in the last epoch.
    pub fn remove_link<D: Device>(
        &mut self,
        nodes: [NodeId; 2],
        cells: &Cells<D>,
        scheduler: &mut Scheduler,
    ) {
        if let Some(pair) = find_cell_pair(nodes, cells) {
            let count = self.cell_link_counts.get_mut(&pair).expect("the link was counted");
            *count -= 1;
            if *count == 0 {
                scheduler.disconnect_cells(pair);
            }
        }
        nodes.iter().for_each(|&node| self.link_counts[node as usize] -= 1);
        self.has_changed = true;
    }

    fn count_cell_link<D: Device>(
        &mut self,
        nodes: [NodeId; 2],
        cells: &Cells<D>,
        scheduler: &mut Scheduler,
    ) {
        let Some(pair) = find_cell_pair(nodes, cells) else { return };
        let count = self.cell_link_counts.entry(pair).or_default();
        *count += 1;
        if *count == 1 {
            scheduler.connect_cells(pair);
        }
    }
}

/// Returns the cells of `nodes`, the lower first, if they differ.
fn find_cell_pair<D: Device>(nodes: [NodeId; 2], cells: &Cells<D>) -> Option<[CellId; 2]> {
    let [first, second] = nodes.map(|node| cells.get_cell_id(node));
    (first != second).then_some([first.min(second), first.max(second)])
}
