//! The threads that run the [`Scheduler`]'s tasks.
//!
//! A task lasts microseconds, which is less than waking a thread takes. So an idle thread polls its
//! own mailbox for a while. Tasks go to the thread that became idle last, so that the threads which
//! a town cannot keep busy stay asleep.
//!
//! No thread waits for the scheduler's lock with a result. It publishes the result, and whichever
//! thread holds the lock applies all results while the scheduler is in its cache (flat combining).

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering, fence};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{JoinHandle, Thread};
use std::time::{Duration, Instant};

use super::Device;
use super::cell::{Cells, lock_mutex};
use super::epoch::Epoch;
use super::host::Workspace;
use super::partition::CellId;
use super::scheduler::{Scheduler, Task};

/// A set of workers is one `u64`.
pub(super) const MAX_THREAD_COUNT: usize = 64;

/// How long a thread polls before it sleeps.
const SPIN_DURATION: Duration = Duration::from_micros(200);

/// The most workers that are being woken at a time.
const MAX_WAKING_COUNT: u32 = 2;

/// The contents of a mailbox. Smaller values are tasks.
const POLLING: u32 = u32::MAX;
const SLEEPING: u32 = u32::MAX - 1;
const WOKEN: u32 = u32::MAX - 2;
const FINISHED: u32 = u32::MAX - 3;

/// The worker that calls [`Pool::run_epoch`].
const MAIN_INDEX: usize = 0;

/// Aligned so that no two values share a cache line.
#[repr(align(128))]
struct Padded<T>(T);

/// Aligned so that attempts to lock it do not slow its holder.
#[repr(align(128))]
pub(super) struct State {
    pub scheduler: Scheduler,
    /// The workers that wait at their mailbox, the most recent last.
    idle_indices: Vec<usize>,
    /// The workers that were woken and have not asked for a task yet.
    waking_set: u64,
    panic: Option<Box<dyn Any + Send>>,
}

/// What a worker did since it last asked for a task.
#[derive(Default)]
struct Outcome {
    cell: Option<CellId>,
    inputs: Vec<(CellId, i64)>,
    panic: Option<Box<dyn Any + Send>>,
}

struct Worker<D: Device> {
    mailbox: Padded<AtomicU32>,
    outcome: Padded<Mutex<Outcome>>,
    workspace: Padded<Mutex<Workspace<D>>>,
    thread: Mutex<Option<Thread>>,
}

struct Shared<D: Device> {
    cells: Cells<D>,
    state: Mutex<State>,
    /// The workers that have published an outcome and ask for a task.
    request_set: Padded<AtomicU64>,
    workers: Vec<Worker<D>>,
}

pub(super) struct Pool<D: Device> {
    shared: Arc<Shared<D>>,
    threads: Vec<JoinHandle<()>>,
}

impl<D: Device> Pool<D> {
    /// Starts a thread for each of `workspaces` but the first, which is the calling thread's.
    pub fn new(cells: Cells<D>, workspaces: Vec<Workspace<D>>) -> Self {
        let state = Mutex::new(State {
            scheduler: Scheduler::new(cells.get_cell_count()),
            idle_indices: Vec::from_iter(1..workspaces.len()),
            waking_set: 0,
            panic: None,
        });
        let create_worker = |workspace| Worker {
            mailbox: Padded(AtomicU32::new(POLLING)),
            outcome: Padded(Mutex::default()),
            workspace: Padded(Mutex::new(workspace)),
            thread: Mutex::new(None),
        };
        let workers = workspaces.into_iter().map(create_worker).collect();
        let shared =
            Arc::new(Shared { cells, state, request_set: Padded(AtomicU64::new(0)), workers });
        let spawn_worker = |index| {
            let shared = Arc::clone(&shared);
            std::thread::spawn(move || shared.run_worker(index))
        };
        let threads = (1..shared.workers.len()).map(spawn_worker).collect();
        Self { shared, threads }
    }

    pub fn get_cells(&self) -> &Cells<D> {
        &self.shared.cells
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        lock_mutex(&self.shared.state)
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
        self.lock_state().scheduler.start_epoch(epoch);
        self.shared.request_task(MAIN_INDEX);
        self.shared.run_worker(MAIN_INDEX);
        let panic = self.lock_state().panic.take();
        if let Some(payload) = panic {
            resume_unwind(payload);
        }
    }
}

impl<D: Device> Drop for Pool<D> {
    fn drop(&mut self) {
        // After a panic, no worker may take a task that remains.
        self.lock_state().panic = Some(Box::new(()));
        for (index, thread) in (1..).zip(self.threads.drain(..)) {
            while !self.shared.finish_worker(&mut lock_mutex(&self.shared.state), index) {
                std::thread::yield_now();
            }
            thread.thread().unpark();
            // `run_epoch` has already propagated a device's panic.
            let _ = thread.join();
        }
    }
}

impl<D: Device> Shared<D> {
    /// Runs tasks until the pool is dropped or, on the main thread, until the epoch ends.
    fn run_worker(&self, index: usize) {
        loop {
            match self.wait_for_mail(index) {
                FINISHED => return,
                WOKEN => {}
                content => {
                    let [cell, horizon, ..] = content.to_le_bytes();
                    self.run_task(index, Task { cell, horizon });
                }
            }
            self.request_task(index);
        }
    }

    fn run_task(&self, index: usize, task: Task) {
        let outcome = &mut *lock_mutex(&self.workers[index].outcome.0);
        let workspace = &mut *lock_mutex(&self.workers[index].workspace.0);
        let start = Instant::now();
        let run = || self.cells.run_task(task, workspace.epoch, workspace, &mut outcome.inputs);
        outcome.panic = catch_unwind(AssertUnwindSafe(run)).err();
        outcome.cell = Some(task.cell);
        workspace.busy_duration += start.elapsed();
        workspace.task_count += 1;
    }

    fn request_task(&self, index: usize) {
        self.workers[index].mailbox.0.store(POLLING, Ordering::Relaxed);
        self.request_set.0.fetch_or(1 << index, Ordering::SeqCst);
        self.serve_requests();
    }

    /// Serves the published requests, unless another thread holds the lock and so will.
    fn serve_requests(&self) {
        while self.request_set.0.load(Ordering::SeqCst) != 0
            && let Ok(mut state) = self.state.try_lock()
        {
            let sleeper_index = self.apply_outcomes(&mut state);
            drop(state);
            fence(Ordering::SeqCst);
            self.unpark_worker(sleeper_index);
        }
    }

    /// Applies the published outcomes and hands out tasks. Returns a worker to unpark.
    fn apply_outcomes(&self, state: &mut State) -> Option<usize> {
        let mut request_set = self.request_set.0.swap(0, Ordering::SeqCst);
        state.waking_set &= !request_set;
        while request_set != 0 {
            let index = request_set.trailing_zeros() as usize;
            request_set &= request_set - 1;
            let outcome = &mut *lock_mutex(&self.workers[index].outcome.0);
            if let Some(payload) = outcome.panic.take() {
                state.panic.get_or_insert(payload);
            } else if let Some(cell) = outcome.cell.take() {
                state.scheduler.finish_task(cell, &outcome.inputs);
                outcome.inputs.clear();
            }
            state.idle_indices.push(index);
        }
        if state.scheduler.is_epoch_finished() || state.panic.is_some() {
            return self.finish_worker(state, MAIN_INDEX).then_some(MAIN_INDEX);
        }
        while state.scheduler.has_task() {
            let &index = state.idle_indices.last()?;
            let mailbox = &self.workers[index].mailbox.0;
            // A worker falls asleep only while it holds the lock.
            if mailbox.load(Ordering::Relaxed) == SLEEPING {
                if state.waking_set.count_ones() >= MAX_WAKING_COUNT {
                    return None;
                }
                mailbox.store(WOKEN, Ordering::Release);
                state.waking_set |= 1 << index;
                return state.idle_indices.pop();
            }
            let Task { cell, horizon } = state.scheduler.start_task()?;
            mailbox.store(u32::from_le_bytes([cell, horizon, 0, 0]), Ordering::Release);
            state.idle_indices.pop();
        }
        None
    }

    /// Makes worker `index` return, once it is unparked. Returns `false` if it is not idle.
    fn finish_worker(&self, state: &mut State, index: usize) -> bool {
        let Some(position) = state.idle_indices.iter().position(|&other| other == index) else {
            return false;
        };
        state.idle_indices.remove(position);
        self.workers[index].mailbox.0.store(FINISHED, Ordering::Release);
        true
    }

    fn unpark_worker(&self, index: Option<usize>) {
        if let Some(index) = index {
            lock_mutex(&self.workers[index].thread).iter().for_each(Thread::unpark);
        }
    }

    fn wait_for_mail(&self, index: usize) -> u32 {
        let Worker { mailbox: Padded(mailbox), thread, .. } = &self.workers[index];
        let load_content = || Some(mailbox.load(Ordering::Acquire)).filter(|it| *it < SLEEPING);
        let mut start = None;
        while start.is_none_or(|start: Instant| start.elapsed() < SPIN_DURATION) {
            for _ in 0..256 {
                if let Some(content) = load_content() {
                    return content;
                }
                std::hint::spin_loop();
            }
            start.get_or_insert_with(Instant::now);
            // The driver's thread holds the lock between epochs, and serves no request.
            self.serve_requests();
            // Any other process that needs the core gets it.
            std::thread::yield_now();
        }
        *lock_mutex(thread) = Some(std::thread::current());
        let mut state = lock_mutex(&self.state);
        let sleeper_index = self.apply_outcomes(&mut state);
        if load_content().is_none() {
            mailbox.store(SLEEPING, Ordering::Relaxed);
        }
        drop(state);
        fence(Ordering::SeqCst);
        self.unpark_worker(sleeper_index);
        self.serve_requests();
        loop {
            match load_content() {
                Some(content) => return content,
                None => std::thread::park(),
            }
        }
    }
}
