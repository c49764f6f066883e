//! Keeps the cells and their distances valid while links come and go.

use std::time::{Duration, Instant};

use meshpay_emulator::model::Topology;
use meshpay_scenario::NodeId;

use super::Device;
use super::cell::Cells;
use super::partition::{Distances, assign_cells};
use super::scheduler::Scheduler;

/// The real time between two partitions, as a multiple of the time that one takes.
const REPARTITION_COST_FACTOR: u32 = 40;

/// Distances only shrink as links come up, so the cells are computed anew from time to time.
pub(super) struct Placement {
    /// By node, the links that it may use in the coming epoch.
    link_counts: Vec<u32>,
    has_changed: bool,
    last_end: Instant,
    last_duration: Duration,
}

impl Placement {
    pub fn new(node_count: usize) -> Self {
        Self {
            link_counts: vec![0; node_count],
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
        let cell_ids = assign_cells(self.link_counts.len(), cell_count, &links);
        let cell_links = links.iter().map(|nodes| nodes.map(|node| cell_ids[node as usize]));
        scheduler.distances = Distances::compute(cell_count, cell_links);
        cells.move_nodes(&cell_ids, scheduler);
        self.has_changed = false;
        self.last_end = Instant::now();
        self.last_duration = self.last_end - start;
    }

    /// Learns of a link that comes up in the coming epoch. An end without another link joins its
    /// peer's cell, which creates no path between cells.
    pub fn add_link<D: Device>(
        &mut self,
        nodes: [NodeId; 2],
        cells: &Cells<D>,
        scheduler: &mut Scheduler,
    ) {
        let cell_ids = nodes.map(|node| cells.get_cell_id(node));
        if cell_ids[0] != cell_ids[1] {
            match (0..2).rfind(|&end| self.link_counts[nodes[end] as usize] == 0) {
                Some(end) => cells.move_node(nodes[end], cell_ids[1 - end], scheduler),
                None => scheduler.distances.add_link(cell_ids),
            }
        }
        nodes.iter().for_each(|&node| self.link_counts[node as usize] += 1);
        self.has_changed = true;
    }

    /// Learns of a link that ended in the last epoch.
    pub fn remove_link(&mut self, nodes: [NodeId; 2]) {
        nodes.iter().for_each(|&node| self.link_counts[node as usize] -= 1);
        self.has_changed = true;
    }
}
