//! Decides which cells may run, and how far.
//!
//! What a node does in a window reaches its neighbors in the next window at the earliest. So a cell
//! may run window `w` once each adjacent cell has finished the windows before `w`. Each cell has a
//! *clock*, its first unfinished window. Clocks only rise in an epoch, so they are read without a lock.

use std::sync::atomic::{AtomicU8, Ordering};

use super::epoch::{Epoch, NEVER};
use super::partition::{CELLS_PER_REGION, CellId};

/// Aligned so that no two regions share a cache line.
#[repr(align(128))]
#[derive(Default)]
struct RegionClocks([AtomicU8; CELLS_PER_REGION]);

pub(super) struct Scheduler {
    epoch: Epoch,
    last_window: u8,
    /// By cell, the cells with which it shares a link.
    neighbors: Vec<Vec<CellId>>,
    clocks: Vec<RegionClocks>,
}

impl Scheduler {
    pub fn new(cell_count: usize) -> Self {
        let region_count = cell_count.div_ceil(CELLS_PER_REGION);
        Self {
            epoch: Epoch::default(),
            last_window: 0,
            neighbors: vec![Vec::new(); cell_count],
            clocks: (0..region_count).map(|_| RegionClocks::default()).collect(),
        }
    }

    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    /// Makes two cells adjacent that were not.
    pub fn connect_cells(&mut self, [first, second]: [CellId; 2]) {
        self.neighbors[usize::from(first)].push(second);
        self.neighbors[usize::from(second)].push(first);
    }

    pub fn disconnect_cells(&mut self, [first, second]: [CellId; 2]) {
        self.neighbors[usize::from(first)].retain(|&cell| cell != second);
        self.neighbors[usize::from(second)].retain(|&cell| cell != first);
    }

    pub fn disconnect_all_cells(&mut self) {
        self.neighbors.iter_mut().for_each(Vec::clear);
    }

    pub fn start_epoch(&mut self, epoch: Epoch) {
        self.epoch = epoch;
        self.last_window = epoch.find_window(epoch.end_us);
        self.clocks.fill_with(RegionClocks::default);
    }

    /// Returns the first window that `cell` may not run yet, or `None` if it may run no unfinished one.
    /// Every input of `cell` before that window has been sent.
    pub fn find_horizon(&self, cell: CellId) -> Option<u8> {
        let clock = self.get_clock(cell).load(Ordering::Relaxed);
        if clock == NEVER {
            return None;
        }
        let mut min_clock = NEVER;
        for &neighbor in &self.neighbors[usize::from(cell)] {
            min_clock = min_clock.min(self.get_clock(neighbor).load(Ordering::Acquire));
            if min_clock < clock {
                return None;
            }
        }
        Some(if min_clock >= self.last_window { NEVER } else { min_clock + 1 })
    }

    /// Records that `cell` has finished the windows before `window`. Returns its earlier clock.
    pub fn advance_clock(&self, cell: CellId, window: u8) -> u8 {
        let clock = self.get_clock(cell);
        match clock.load(Ordering::Relaxed) {
            earlier if earlier >= window => earlier,
            _ => clock.fetch_max(window, Ordering::Release),
        }
    }

    fn get_clock(&self, cell: CellId) -> &AtomicU8 {
        let index = usize::from(cell);
        &self.clocks[index / CELLS_PER_REGION].0[index % CELLS_PER_REGION]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cell_runs_ahead_of_another_by_less_than_their_distance() {
        let mut scheduler = Scheduler::new(5);
        [[0, 1], [1, 2], [2, 3]].into_iter().for_each(|cells| scheduler.connect_cells(cells));
        scheduler.start_epoch(Epoch { start_us: 0, end_us: 99, window_us: 10 });
        let advance_others = |scheduler: &Scheduler| {
            for cell in (0..10).flat_map(|_| 1..5) {
                if let Some(horizon) = scheduler.find_horizon(cell) {
                    scheduler.advance_clock(cell, horizon);
                }
            }
            Vec::from_iter((1..5).map(|cell| scheduler.get_clock(cell).load(Ordering::Relaxed)))
        };
        assert_eq!(advance_others(&scheduler), [1, 2, 3, NEVER]);
        assert_eq!(scheduler.find_horizon(0), Some(2));
        scheduler.advance_clock(0, 2);
        assert_eq!(advance_others(&scheduler), [3, 4, 5, NEVER]);
        scheduler.disconnect_cells([0, 1]);
        assert_eq!(advance_others(&scheduler), [NEVER; 4]);
    }
}
