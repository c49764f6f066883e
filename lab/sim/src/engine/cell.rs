//! The hosts, grouped into cells. One thread at a time runs a cell.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU16, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Instant;

use meshpay_scenario::NodeId;

use super::Device;
use super::host::{Host, Message, Workspace};
use super::partition::CellId;
use super::scheduler::Scheduler;

/// A [`Message`] on its way to a host.
pub(super) struct Envelope<C> {
    pub time_us: i64,
    pub node: NodeId,
    pub message: Message<C>,
}

/// When hosts may have an input.
type Wakeups = BinaryHeap<Reverse<(i64, NodeId)>>;

/// Aligned so that no two values share a cache line.
#[repr(align(128))]
#[derive(Default)]
pub(super) struct Padded<T>(pub T);

struct Cell<C> {
    /// No later than the first input in `wakeups` and `inbox`, or than the one that is running. In an
    /// epoch it changes only under the lock of `inbox`.
    next_us: AtomicI64,
    /// Whether `wakeups` is locked. Threads poll this instead, which does not slow the holder.
    is_running: AtomicBool,
    /// Other threads add to it while the cell runs.
    inbox: Mutex<Vec<Envelope<C>>>,
    /// The thread that runs the cell holds it.
    wakeups: Padded<Mutex<Wakeups>>,
}

impl<C> Cell<C> {
    fn lower_next_us(&self, time_us: i64) {
        if time_us < self.next_us.load(Ordering::Relaxed) {
            self.next_us.store(time_us, Ordering::Release);
        }
    }
}

pub(super) struct Cells<D: Device> {
    hosts: Vec<Mutex<Host<D>>>,
    /// By node. They change only between epochs.
    cell_ids: Vec<AtomicU16>,
    cells: Vec<Cell<D::Command>>,
}

impl<D: Device> Cells<D> {
    pub fn new(hosts: Vec<Host<D>>, cell_count: usize) -> Self {
        let create_cell = |_| Cell {
            next_us: AtomicI64::new(i64::MAX),
            is_running: AtomicBool::new(false),
            wakeups: Padded::default(),
            inbox: Mutex::default(),
        };
        Self {
            cell_ids: (0..hosts.len())
                .map(|node| AtomicU16::new((node % cell_count) as CellId))
                .collect(),
            hosts: hosts.into_iter().map(Mutex::new).collect(),
            cells: (0..cell_count).map(create_cell).collect(),
        }
    }

    pub fn get_cell_count(&self) -> usize {
        self.cells.len()
    }

    pub fn get_cell_id(&self, node: NodeId) -> CellId {
        self.cell_ids[node as usize].load(Ordering::Relaxed)
    }

    pub fn lock_host(&self, node: NodeId) -> MutexGuard<'_, Host<D>> {
        lock_mutex(&self.hosts[node as usize])
    }

    /// Returns a time before which `cell` has no input.
    pub fn get_cell_next_us(&self, cell: CellId) -> i64 {
        self.cells[usize::from(cell)].next_us.load(Ordering::Acquire)
    }

    /// Returns a time before which no cell has an input. Call it between epochs.
    pub fn get_next_us(&self) -> i64 {
        let cells = 0..self.cells.len() as CellId;
        cells.map(|cell| self.get_cell_next_us(cell)).min().unwrap_or(i64::MAX)
    }

    /// Leaves `envelope` for the next run of its cell.
    pub fn send_envelope(&self, envelope: Envelope<D::Command>) {
        let cell = &self.cells[usize::from(self.get_cell_id(envelope.node))];
        let mut inbox = lock_mutex(&cell.inbox);
        cell.lower_next_us(envelope.time_us);
        inbox.push(envelope);
    }

    /// Runs the windows of `cell` before `horizon`. Returns `false` if another thread runs the cell.
    pub fn try_run_cell(
        &self,
        cell_id: CellId,
        horizon: u8,
        scheduler: &Scheduler,
        workspace: &mut Workspace<D>,
    ) -> bool {
        let (cell, epoch) = (&self.cells[usize::from(cell_id)], scheduler.get_epoch());
        if cell.is_running.load(Ordering::Relaxed) {
            return false;
        }
        let Ok(mut wakeups) = cell.wakeups.0.try_lock() else { return false };
        cell.is_running.store(true, Ordering::Relaxed);
        let start = Instant::now();
        workspace.envelopes.append(&mut lock_mutex(&cell.inbox));
        workspace.envelopes.drain(..).for_each(|it| self.deliver_envelope(it, &mut wakeups));
        while let Some(&Reverse((time_us, node))) = wakeups.peek()
            && let window = epoch.find_window(time_us)
            && window < horizon
        {
            scheduler.advance_clock(cell_id, window);
            wakeups.pop();
            workspace.window_end_us = epoch.get_window_end_us(window);
            let mut host = self.lock_host(node);
            host.run_window(workspace);
            wakeups.extend(host.request_wakeup().map(|time_us| Reverse((time_us, node))));
            drop(host);
            for envelope in workspace.envelopes.drain(..) {
                if self.get_cell_id(envelope.node) == cell_id {
                    self.deliver_envelope(envelope, &mut wakeups);
                } else {
                    self.send_envelope(envelope);
                }
            }
        }
        let wakeup_us = wakeups.peek().map_or(i64::MAX, |Reverse((time_us, _))| *time_us);
        let inbox = lock_mutex(&cell.inbox);
        let next_us = inbox.iter().map(|envelope| envelope.time_us).fold(wakeup_us, i64::min);
        cell.next_us.store(next_us, Ordering::Release);
        cell.is_running.store(false, Ordering::Relaxed);
        drop(inbox);
        workspace.busy_duration += start.elapsed();
        workspace.task_count += 1;
        true
    }

    /// Moves `node` and its inputs to `cell`. Call it between epochs.
    pub fn move_node(&self, node: NodeId, cell: CellId) {
        let old_id = self.cell_ids[node as usize].swap(cell, Ordering::Relaxed);
        let old_cell = &self.cells[usize::from(old_id)];
        let mut wakeups = Vec::new();
        lock_mutex(&old_cell.wakeups.0).retain(|wakeup| {
            wakeups.extend((wakeup.0.1 == node).then_some(*wakeup));
            wakeup.0.1 != node
        });
        let envelopes =
            lock_mutex(&old_cell.inbox).extract_if(.., |it| it.node == node).collect::<Vec<_>>();
        self.distribute_inputs(wakeups, envelopes);
    }

    /// Moves each node and its inputs to its entry of `cell_ids`. Call it between epochs.
    pub fn move_nodes(&self, cell_ids: &[CellId]) {
        let (mut wakeups, mut envelopes) = (Vec::new(), Vec::new());
        for cell in &self.cells {
            cell.next_us.store(i64::MAX, Ordering::Relaxed);
            wakeups.extend(lock_mutex(&cell.wakeups.0).drain());
            envelopes.append(&mut lock_mutex(&cell.inbox));
        }
        for (stored_id, &cell) in self.cell_ids.iter().zip(cell_ids) {
            stored_id.store(cell, Ordering::Relaxed);
        }
        self.distribute_inputs(wakeups, envelopes);
    }

    fn distribute_inputs(
        &self,
        wakeups: Vec<Reverse<(i64, NodeId)>>,
        envelopes: Vec<Envelope<D::Command>>,
    ) {
        for wakeup @ Reverse((time_us, node)) in wakeups {
            let cell = &self.cells[usize::from(self.get_cell_id(node))];
            lock_mutex(&cell.wakeups.0).push(wakeup);
            cell.lower_next_us(time_us);
        }
        envelopes.into_iter().for_each(|envelope| self.send_envelope(envelope));
    }

    fn deliver_envelope(&self, envelope: Envelope<D::Command>, wakeups: &mut Wakeups) {
        let mut host = self.lock_host(envelope.node);
        host.receive_message(envelope.time_us, envelope.message);
        wakeups.extend(host.request_wakeup().map(|time_us| Reverse((time_us, envelope.node))));
    }
}

/// # Panics
///
/// If a device panicked on a thread that held `mutex`.
pub(super) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a simulated device panicked")
}
