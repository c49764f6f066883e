//! The hosts, grouped into cells. One thread at a time runs a cell.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Mutex, MutexGuard};

use meshpay_scenario::NodeId;

use super::Device;
use super::epoch::Epoch;
use super::host::{Host, Message, Workspace};
use super::partition::CellId;
use super::scheduler::{Scheduler, Task};

/// A [`Message`] on its way to a host.
pub(super) struct Envelope<C> {
    pub time_us: i64,
    pub node: NodeId,
    pub message: Message<C>,
}

/// When hosts may have an input.
type Wakeups = BinaryHeap<Reverse<(i64, NodeId)>>;

/// Aligned so that no two cells share a cache line.
#[repr(align(128))]
struct Cell<C> {
    wakeups: Mutex<Wakeups>,
    /// Other threads add to it while the cell runs.
    inbox: Mutex<Vec<Envelope<C>>>,
}

pub(super) struct Cells<D: Device> {
    hosts: Vec<Mutex<Host<D>>>,
    /// By node. They change only between epochs.
    cell_ids: Vec<AtomicU8>,
    cells: Vec<Cell<D::Command>>,
}

impl<D: Device> Cells<D> {
    pub fn new(hosts: Vec<Host<D>>, cell_count: usize) -> Self {
        let create_cell = |_| Cell { wakeups: Mutex::default(), inbox: Mutex::default() };
        Self {
            cell_ids: (0..hosts.len())
                .map(|node| AtomicU8::new((node % cell_count) as u8))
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

    /// Leaves `envelope` for the next task of its cell. Returns the input for the [`Scheduler`].
    pub fn send_envelope(&self, envelope: Envelope<D::Command>) -> (CellId, i64) {
        let input = (self.get_cell_id(envelope.node), envelope.time_us);
        lock_mutex(&self.cells[usize::from(input.0)].inbox).push(envelope);
        input
    }

    /// Runs `task`, and appends the argument of [`Scheduler::finish_task`] to `inputs`.
    pub fn run_task(
        &self,
        Task { cell, mut horizon }: Task,
        epoch: Epoch,
        workspace: &mut Workspace<D>,
        inputs: &mut Vec<(CellId, i64)>,
    ) {
        let Cell { wakeups, inbox } = &self.cells[usize::from(cell)];
        let wakeups = &mut *lock_mutex(wakeups);
        let mut envelopes = std::mem::take(&mut workspace.envelopes);
        envelopes.append(&mut lock_mutex(inbox));
        envelopes.drain(..).for_each(|envelope| self.deliver_envelope(envelope, wakeups));
        while let Some(&Reverse((time_us, node))) = wakeups.peek()
            && let window = epoch.find_window(time_us)
            && window < horizon
        {
            wakeups.pop();
            workspace.window_end_us = epoch.get_window_end_us(window);
            let mut host = self.lock_host(node);
            host.run_window(workspace);
            wakeups.extend(host.request_wakeup().map(|time_us| Reverse((time_us, node))));
            drop(host);
            for envelope in workspace.envelopes.drain(..) {
                if self.get_cell_id(envelope.node) == cell {
                    self.deliver_envelope(envelope, wakeups);
                } else {
                    // The other cell's answer can take effect one window after this input.
                    horizon = horizon.min(epoch.find_window(envelope.time_us).saturating_add(1));
                    inputs.push(self.send_envelope(envelope));
                }
            }
        }
        workspace.envelopes = envelopes;
        inputs.push((cell, wakeups.peek().map_or(i64::MAX, |Reverse((time_us, _))| *time_us)));
    }

    /// Moves `node` and its inputs to `cell`. Call it between epochs.
    pub fn move_node(&self, node: NodeId, cell: CellId, scheduler: &mut Scheduler) {
        let old_id = self.cell_ids[node as usize].swap(cell, Ordering::Relaxed);
        let old_cell = &self.cells[usize::from(old_id)];
        let mut wakeups = Vec::new();
        lock_mutex(&old_cell.wakeups).retain(|wakeup| {
            wakeups.extend((wakeup.0.1 == node).then_some(*wakeup));
            wakeup.0.1 != node
        });
        let envelopes =
            lock_mutex(&old_cell.inbox).extract_if(.., |it| it.node == node).collect::<Vec<_>>();
        self.distribute_inputs(wakeups, envelopes, scheduler);
    }

    /// Moves each node and its inputs to its entry of `cell_ids`. Call it between epochs.
    pub fn move_nodes(&self, cell_ids: &[CellId], scheduler: &mut Scheduler) {
        let (mut wakeups, mut envelopes) = (Vec::new(), Vec::new());
        for cell in &self.cells {
            wakeups.extend(lock_mutex(&cell.wakeups).drain());
            envelopes.append(&mut lock_mutex(&cell.inbox));
        }
        for (stored_id, &cell) in self.cell_ids.iter().zip(cell_ids) {
            stored_id.store(cell, Ordering::Relaxed);
        }
        scheduler.clear_inputs();
        self.distribute_inputs(wakeups, envelopes, scheduler);
    }

    fn distribute_inputs(
        &self,
        wakeups: Vec<Reverse<(i64, NodeId)>>,
        envelopes: Vec<Envelope<D::Command>>,
        scheduler: &mut Scheduler,
    ) {
        for wakeup @ Reverse((time_us, node)) in wakeups {
            let cell = self.get_cell_id(node);
            lock_mutex(&self.cells[usize::from(cell)].wakeups).push(wakeup);
            scheduler.add_input(cell, time_us);
        }
        for envelope in envelopes {
            let (cell, time_us) = self.send_envelope(envelope);
            scheduler.add_input(cell, time_us);
        }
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
