//! Decides which cells may run, and how far.
//!
//! What a node does in a window reaches its neighbors in the next window at the earliest. So a cell
//! may run window `w` once every cell at distance `d` has finished its inputs up to window `w - d`.
//! The cell with the earliest input can always run.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::epoch::{Epoch, NEVER};
use super::partition::{CellId, CellSet, Distances, MAX_CELL_COUNT};

/// Every cell id, in order.
const CELL_IDS: [CellId; MAX_CELL_COUNT] = {
    let (mut ids, mut index) = ([0; MAX_CELL_COUNT], 0);
    while index < MAX_CELL_COUNT {
        ids[index] = index as CellId;
        index += 1;
    }
    ids
};

/// The permission to run the windows of `cell` before the one with index `horizon`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Task {
    pub cell: CellId,
    pub horizon: u8,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CellState {
    /// It has no input in the epoch, or waits for another cell.
    Waiting,
    Ready,
    Running,
}

pub(super) struct Scheduler {
    pub distances: Distances,
    epoch: Epoch,
    /// Per cell, the time of its next input; for a running cell, of those that came since it started.
    next_times_us: Vec<i64>,
    /// Per cell, its first window that has an input and is not finished.
    next_windows: Vec<u8>,
    states: Vec<CellState>,
    /// Per cell, the cells to examine when it finishes a task.
    waiters: Vec<CellSet>,
    /// Earliest window first, since later ones may wait for it.
    ready_cells: BinaryHeap<Reverse<(u8, CellId)>>,
    running_count: usize,
}

impl Scheduler {
    pub fn new(cell_count: usize) -> Self {
        Self {
            distances: Distances::compute(cell_count, std::iter::empty()),
            epoch: Epoch::default(),
            next_times_us: vec![i64::MAX; cell_count],
            next_windows: vec![NEVER; cell_count],
            states: vec![CellState::Waiting; cell_count],
            waiters: vec![CellSet::default(); cell_count],
            ready_cells: BinaryHeap::new(),
            running_count: 0,
        }
    }

    /// Returns a time before which no cell has an input. Call it between epochs.
    pub fn get_next_us(&self) -> i64 {
        self.next_times_us.iter().copied().min().unwrap_or(i64::MAX)
    }

    /// Learns of an input of `cell` at `time_us`. Returns whether it is now the cell's first.
    pub fn add_input(&mut self, cell: CellId, time_us: i64) -> bool {
        let next_us = &mut self.next_times_us[usize::from(cell)];
        let is_first = time_us < *next_us;
        if is_first {
            *next_us = time_us;
        }
        is_first
    }

    /// Forgets every input, so that the cells can be filled anew.
    pub fn clear_inputs(&mut self) {
        self.next_times_us.fill(i64::MAX);
    }

    pub fn start_epoch(&mut self, epoch: Epoch) {
        self.epoch = epoch;
        for (window, &time_us) in self.next_windows.iter_mut().zip(&self.next_times_us) {
            *window = epoch.find_window(time_us);
        }
        (0..self.states.len()).for_each(|cell| self.examine_cell(cell as CellId));
    }

    pub fn has_task(&self) -> bool {
        !self.ready_cells.is_empty()
    }

    pub fn is_epoch_finished(&self) -> bool {
        self.running_count == 0 && !self.has_task()
    }

    pub fn start_task(&mut self) -> Option<Task> {
        let Reverse((window, cell)) = self.ready_cells.pop()?;
        let index = usize::from(cell);
        self.states[index] = CellState::Running;
        self.next_times_us[index] = i64::MAX;
        self.running_count += 1;
        self.next_windows[index] = NEVER;
        let others = self.next_windows.iter().zip(self.distances.get_row(cell));
        let horizon =
            others.map(|(next, distance)| next.saturating_add(*distance)).fold(NEVER, u8::min);
        self.next_windows[index] = window;
        Some(Task { cell, horizon })
    }

    /// Ends the task of `cell`. `inputs` has the time of its next input, and of those that it gave
    /// to other cells.
    pub fn finish_task(&mut self, cell: CellId, inputs: &[(CellId, i64)]) {
        self.states[usize::from(cell)] = CellState::Waiting;
        self.running_count -= 1;
        let mut changed_cells = std::mem::take(&mut self.waiters[usize::from(cell)]);
        for &(target, time_us) in inputs {
            let index = usize::from(target);
            if (self.add_input(target, time_us) || target == cell)
                && self.states[index] == CellState::Waiting
            {
                self.next_windows[index] = self.epoch.find_window(self.next_times_us[index]);
                changed_cells.insert(target);
            }
        }
        while let Some(cell) = changed_cells.pop() {
            self.examine_cell(cell);
        }
    }

    /// Makes a waiting `cell` ready, or makes it wait for the latest cell that may still affect it.
    fn examine_cell(&mut self, cell: CellId) {
        let window = self.next_windows[usize::from(cell)];
        if window == NEVER || self.states[usize::from(cell)] != CellState::Waiting {
            return;
        }
        // Both passes have no branches, so that the compiler vectorizes them. 0 stands for no cell.
        let rank_blocker = |(&next, &distance): (&u8, &u8)| {
            let is_blocker = (next.saturating_add(distance) <= window) & (distance != 0);
            if is_blocker { next.wrapping_add(1) } else { 0 }
        };
        let ranks = self.next_windows.iter().zip(self.distances.get_row(cell)).map(rank_blocker);
        let max_rank = ranks.clone().fold(0, u8::max);
        if max_rank == 0 {
            self.states[usize::from(cell)] = CellState::Ready;
            self.ready_cells.push(Reverse((window, cell)));
        } else {
            let blockers =
                ranks.zip(&CELL_IDS).map(|(rank, &id)| if rank == max_rank { id } else { 0 });
            self.waiters[usize::from(blockers.fold(0, u8::max))].insert(cell);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cell_runs_ahead_of_another_by_less_than_their_distance() {
        let mut scheduler = Scheduler::new(5);
        scheduler.distances = Distances::compute(5, [[0, 1], [1, 2], [2, 3]].into_iter());
        for (cell, time_us) in [(0, 5), (1, 15), (3, 25), (4, 95)] {
            scheduler.add_input(cell, time_us);
        }
        scheduler.start_epoch(Epoch { start_us: 0, end_us: 99, window_us: 10 });
        let start_tasks = |scheduler: &mut Scheduler| {
            let tasks = std::iter::from_fn(|| scheduler.start_task());
            tasks.map(|task| (task.cell, task.horizon)).collect::<Vec<_>>()
        };
        assert_eq!(start_tasks(&mut scheduler), [(0, 2), (3, 3), (4, NEVER)]);
        scheduler.finish_task(0, &[(0, i64::MAX)]);
        assert_eq!(start_tasks(&mut scheduler), [(1, 4)]);
        scheduler.finish_task(1, &[(2, 35), (1, 100)]);
        assert_eq!(start_tasks(&mut scheduler), []);
        scheduler.finish_task(3, &[(3, 100)]);
        assert_eq!(start_tasks(&mut scheduler), [(2, NEVER)]);
    }
}
