//! The threads that run the [`Scheduler`]'s tasks.
//!
//! A task lasts microseconds, which is less than waking a thread takes. So an idle thread polls its
//! own mailbox for a while. Tasks go to the thread that became idle last, so that the threads which
//! a town cannot keep busy stay asleep.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{JoinHandle, Thread};
use std::time::{Duration, Instant};

use super::Device;
use super::cell::{Cells, lock_mutex};
use super::epoch::Epoch;
use super::host::Workspace;
use super::partition::CellId;
use super::scheduler::{Scheduler, Task};

/// How long a thread polls before it sleeps.
const SPIN_DURATION: Duration = Duration::from_micros(200);

/// The contents of a mailbox. Smaller values are tasks.
const POLLING: u32 = u32::MAX;
const SLEEPING: u32 = u32::MAX - 1;
const WOKEN: u32 = u32::MAX - 2;

/// The worker that calls [`Pool::run_epoch`].
const MAIN_INDEX: usize = 0;

/// Aligned so that no two values share a cache line.
#[repr(align(128))]
struct Padded<T>(T);

pub(super) struct State {
    pub scheduler: Scheduler,
    /// The workers that wait at their mailbox, the most recent last.
    idle_indices: Vec<usize>,
    /// The workers that were woken and have not asked for a task yet.
    waking_count: usize,
    panic: Option<Box<dyn Any + Send>>,
    is_stopped: bool,
}

struct Worker<D: Device> {
    mailbox: Padded<AtomicU32>,
    thread: Mutex<Option<Thread>>,
    workspace: Padded<Mutex<Workspace<D>>>,
}

struct Shared<D: Device> {
    cells: Cells<D>,
    state: Padded<Mutex<State>>,
    workers: Vec<Worker<D>>,
}

pub(super) struct Pool<D: Device> {
    shared: Arc<Shared<D>>,
    threads: Vec<JoinHandle<()>>,
}

impl<D: Device> Pool<D> {
    /// Starts a thread for each of `workspaces` but the first, which is the calling thread's.
    pub fn new(cells: Cells<D>, workspaces: Vec<Workspace<D>>) -> Self {
        let state = State {
            scheduler: Scheduler::new(cells.get_cell_count()),
            idle_indices: Vec::new(),
            waking_count: workspaces.len() - 1,
            panic: None,
            is_stopped: false,
        };
        let create_worker = |workspace| Worker {
            mailbox: Padded(AtomicU32::new(WOKEN)),
            thread: Mutex::new(None),
            workspace: Padded(Mutex::new(workspace)),
        };
        let workers = workspaces.into_iter().map(create_worker).collect();
        let shared = Arc::new(Shared { cells, state: Padded(Mutex::new(state)), workers });
        let spawn_worker = |index| {
            let shared = Arc::clone(&shared);
            std::thread::spawn(move || {
                let mut state = shared.lock_state();
                state.waking_count -= 1;
                shared.run_worker(index, state);
            })
        };
        let threads = (1..shared.workers.len()).map(spawn_worker).collect();
        Self { shared, threads }
    }

    pub fn get_cells(&self) -> &Cells<D> {
        &self.shared.cells
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.shared.lock_state()
    }

    pub fn iter_workspaces(&self) -> impl ExactSizeIterator<Item = MutexGuard<'_, Workspace<D>>> {
        self.shared.workers.iter().map(|worker| lock_mutex(&worker.workspace.0))
    }

    /// Returns when every cell has run through `epoch`.
    ///
    /// # Panics
    ///
    /// If a device panics.
    pub fn run_epoch(&self, epoch: Epoch) {
        self.iter_workspaces().for_each(|mut workspace| workspace.epoch = epoch);
        let mut state = self.lock_state();
        state.scheduler.start_epoch(epoch);
        if let Some(payload) = self.shared.run_worker(MAIN_INDEX, state) {
            resume_unwind(payload);
        }
    }
}

impl<D: Device> Drop for Pool<D> {
    fn drop(&mut self) {
        let mut state = self.lock_state();
        state.is_stopped = true;
        while let Some(index) = state.idle_indices.pop() {
            self.shared.wake_worker(&mut state, index);
        }
        drop(state);
        for thread in self.threads.drain(..) {
            thread.thread().unpark();
            // `run_epoch` has already propagated a device's panic.
            let _ = thread.join();
        }
    }
}

impl<D: Device> Shared<D> {
    /// Runs tasks until the pool stops or, on the main thread, until the epoch ends or a device
    /// panics. Returns that panic.
    fn run_worker<'a>(
        &'a self,
        index: usize,
        mut state: MutexGuard<'a, State>,
    ) -> Option<Box<dyn Any + Send>> {
        let mut inputs = Vec::new();
        loop {
            let is_finished = state.scheduler.is_epoch_finished() || state.panic.is_some();
            if state.is_stopped || (is_finished && index == MAIN_INDEX) {
                state.is_stopped |= state.panic.is_some();
                return state.panic.take();
            }
            let task = if is_finished { None } else { state.scheduler.start_task() };
            let sleeper_index = if is_finished {
                self.wake_main(&mut state)
            } else {
                self.hand_out_tasks(&mut state)
            };
            if task.is_none() {
                self.workers[index].mailbox.0.store(POLLING, Ordering::Relaxed);
                state.idle_indices.push(index);
            }
            drop(state);
            if let Some(sleeper_index) = sleeper_index {
                lock_mutex(&self.workers[sleeper_index].thread).iter().for_each(Thread::unpark);
            }
            let Some(task) = task.or_else(|| self.wait_for_task(index)) else {
                state = self.lock_state();
                state.waking_count -= 1;
                continue;
            };
            let result = catch_unwind(AssertUnwindSafe(|| self.run_task(index, task, &mut inputs)));
            state = self.lock_state();
            match result {
                Ok(()) => state.scheduler.finish_task(task.cell, &inputs),
                Err(payload) => _ = state.panic.get_or_insert(payload),
            }
            inputs.clear();
        }
    }

    fn run_task(&self, index: usize, task: Task, inputs: &mut Vec<(CellId, i64)>) {
        let workspace = &mut *lock_mutex(&self.workers[index].workspace.0);
        let start = Instant::now();
        self.cells.run_task(task, workspace.epoch, workspace, inputs);
        workspace.busy_duration += start.elapsed();
        workspace.task_count += 1;
    }

    /// Gives tasks to the workers that poll. If one remains, it returns a worker to unpark.
    fn hand_out_tasks(&self, state: &mut State) -> Option<usize> {
        while state.scheduler.has_task() {
            let &index = state.idle_indices.last()?;
            let mailbox = &self.workers[index].mailbox.0;
            // A worker falls asleep only while it holds the state.
            if mailbox.load(Ordering::Relaxed) == SLEEPING {
                if state.waking_count > 1 {
                    return None;
                }
                state.idle_indices.pop();
                return self.wake_worker(state, index);
            }
            let Task { cell, horizon } = state.scheduler.start_task()?;
            mailbox.store(u16::from_le_bytes([cell, horizon]).into(), Ordering::Release);
            state.idle_indices.pop();
        }
        None
    }

    fn wake_main(&self, state: &mut State) -> Option<usize> {
        let position = state.idle_indices.iter().position(|&index| index == MAIN_INDEX)?;
        state.idle_indices.remove(position);
        self.wake_worker(state, MAIN_INDEX)
    }

    /// Ends the wait of a worker that was removed from the idle ones. Returns `index` if the caller
    /// must unpark it.
    fn wake_worker(&self, state: &mut State, index: usize) -> Option<usize> {
        state.waking_count += 1;
        (self.workers[index].mailbox.0.swap(WOKEN, Ordering::Release) == SLEEPING).then_some(index)
    }

    /// Returns `None` if the worker was woken without a task.
    fn wait_for_task(&self, index: usize) -> Option<Task> {
        let Worker { mailbox: Padded(mailbox), thread, .. } = &self.workers[index];
        let load_content = || Some(mailbox.load(Ordering::Acquire)).filter(|it| *it < SLEEPING);
        let content = spin_until(load_content).unwrap_or_else(|| {
            *lock_mutex(thread) = Some(std::thread::current());
            let state = self.lock_state();
            if load_content().is_none() {
                mailbox.store(SLEEPING, Ordering::Relaxed);
            }
            drop(state);
            loop {
                match load_content() {
                    Some(content) => break content,
                    None => std::thread::park(),
                }
            }
        });
        let [cell, horizon] = u16::try_from(content).ok()?.to_le_bytes();
        Some(Task { cell, horizon })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        spin_until(|| self.state.0.try_lock().ok()).unwrap_or_else(|| lock_mutex(&self.state.0))
    }
}

/// Polls `get_value` for up to [`SPIN_DURATION`]. After each burst of polls it offers the core to
/// any other process that needs it.
fn spin_until<T>(mut get_value: impl FnMut() -> Option<T>) -> Option<T> {
    let mut start = None;
    loop {
        for _ in 0..64 {
            if let Some(value) = get_value() {
                return Some(value);
            }
            (0..4).for_each(|_| std::hint::spin_loop());
        }
        if start.get_or_insert_with(Instant::now).elapsed() > SPIN_DURATION {
            return None;
        }
        std::thread::yield_now();
    }
}
