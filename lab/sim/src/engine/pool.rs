//! The threads that run the cells.
//!
//! Each thread has a region of adjacent cells, and advances them in turn. Most inputs take a few
//! microseconds if their node is in the core's cache, and several times as long otherwise. So a thread
//! helps with another region only while that region's thread is in a long input, or has no core.
//!
//! Waking a thread takes longer than most windows, so a thread without work polls.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockWriteGuard};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use super::Device;
use super::cell::{Cells, Padded, lock_mutex};
use super::epoch::{Epoch, NEVER};
use super::host::Workspace;
use super::partition::{CELLS_PER_REGION, CellId};
use super::scheduler::Scheduler;

pub(super) const MAX_THREAD_COUNT: usize = 64;

/// How long a thread may be absent from its region before others help there.
const HELP_DELAY_NS: u64 = 5_000;
/// How long a thread polls before it offers its core to other processes.
const YIELD_INTERVAL_NS: u64 = 50_000;
/// The pause instructions between two polls of a thread that has found no work.
const POLL_PAUSE_COUNT: usize = 16;
/// How long a thread waits for the next epoch before it sleeps.
const SLEEP_DELAY: Duration = Duration::from_millis(5);

/// The worker that calls [`Pool::run_epoch`].
const MAIN_INDEX: usize = 0;

struct Worker<D: Device> {
    /// About when the thread last advanced its region, or found nothing to advance.
    present_at_ns: Padded<AtomicU64>,
    is_sleeping: Padded<AtomicBool>,
    workspace: Padded<Mutex<Workspace<D>>>,
}

/// What the workers poll. It changes only when an epoch starts or ends.
#[derive(Default)]
struct Status {
    is_epoch_running: AtomicBool,
    epoch_start_ns: AtomicU64,
    is_dropped: AtomicBool,
}

struct Shared<D: Device> {
    cells: Cells<D>,
    workers: Vec<Worker<D>>,
    /// The origin of the times in nanoseconds.
    created_at: Instant,
    /// A worker holds it for reading while it uses the cells or its workspace.
    scheduler: Padded<RwLock<Padded<Scheduler>>>,
    status: Padded<Status>,
    unfinished_cell_count: Padded<AtomicUsize>,
    panic: Mutex<Option<Box<dyn Any + Send>>>,
}

pub(super) struct Pool<D: Device> {
    shared: Arc<Shared<D>>,
    threads: Vec<JoinHandle<()>>,
}

impl<D: Device> Pool<D> {
    /// Starts a thread for each of `workspaces` but the first, which is the calling thread's.
    pub fn new(cells: Cells<D>, workspaces: Vec<Workspace<D>>) -> Self {
        let create_worker = |workspace| Worker {
            present_at_ns: Padded::default(),
            is_sleeping: Padded::default(),
            workspace: Padded(Mutex::new(workspace)),
        };
        let shared = Arc::new(Shared {
            scheduler: Padded(RwLock::new(Padded(Scheduler::new(cells.get_cell_count())))),
            cells,
            workers: workspaces.into_iter().map(create_worker).collect(),
            created_at: Instant::now(),
            status: Padded::default(),
            unfinished_cell_count: Padded::default(),
            panic: Mutex::new(None),
        });
        let spawn_worker = |index| {
            let shared = Arc::clone(&shared);
            std::thread::spawn(move || {
                while shared.wait_for_epoch(index) {
                    shared.join_epoch(index);
                }
            })
        };
        let threads = (1..shared.workers.len()).map(spawn_worker).collect();
        Self { shared, threads }
    }

    pub fn get_cells(&self) -> &Cells<D> {
        &self.shared.cells
    }

    /// Returns the result of `update`. Call it between epochs.
    pub fn update_scheduler<T>(&self, update: impl FnOnce(&mut Scheduler) -> T) -> T {
        update(&mut self.shared.exclude_workers().0)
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
        let (shared, status) = (&*self.shared, &self.shared.status.0);
        self.update_scheduler(|scheduler| scheduler.start_epoch(epoch));
        shared.unfinished_cell_count.0.store(shared.cells.get_cell_count(), Ordering::Relaxed);
        status.epoch_start_ns.store(shared.read_clock_ns(), Ordering::Relaxed);
        status.is_epoch_running.store(true, Ordering::SeqCst);
        for (worker, thread) in shared.workers[1..].iter().zip(&self.threads) {
            if worker.is_sleeping.0.load(Ordering::SeqCst) {
                thread.thread().unpark();
            }
        }
        shared.join_epoch(MAIN_INDEX);
        drop(shared.exclude_workers());
        let panic = lock_mutex(&shared.panic).take();
        if let Some(payload) = panic {
            resume_unwind(payload);
        }
    }
}

impl<D: Device> Drop for Pool<D> {
    fn drop(&mut self) {
        self.shared.status.0.is_dropped.store(true, Ordering::SeqCst);
        for thread in self.threads.drain(..) {
            thread.thread().unpark();
            // `run_epoch` has already propagated a device's panic.
            let _ = thread.join();
        }
    }
}

impl<D: Device> Shared<D> {
    fn read_clock_ns(&self) -> u64 {
        self.created_at.elapsed().as_nanos() as u64
    }

    fn is_epoch_running(&self) -> bool {
        self.status.0.is_epoch_running.load(Ordering::SeqCst)
    }

    /// Waits until no worker uses the cells. Call it between epochs.
    fn exclude_workers(&self) -> RwLockWriteGuard<'_, Padded<Scheduler>> {
        // Workers leave within a microsecond, which is less than a blocked thread needs to wake.
        let guard = (0..1000).find_map(|_| {
            self.scheduler.0.try_write().inspect_err(|_| std::hint::spin_loop()).ok()
        });
        guard.unwrap_or_else(|| self.scheduler.0.write().expect("no writer panics"))
    }

    /// Returns `true` when an epoch runs, and `false` when the pool is dropped.
    fn wait_for_epoch(&self, index: usize) -> bool {
        let (start, is_sleeping) = (Instant::now(), &self.workers[index].is_sleeping.0);
        while !self.status.0.is_dropped.load(Ordering::SeqCst) {
            for _ in 0..500 {
                if self.is_epoch_running() {
                    return true;
                }
                std::hint::spin_loop();
            }
            if start.elapsed() < SLEEP_DELAY {
                std::thread::yield_now();
                continue;
            }
            is_sleeping.store(true, Ordering::SeqCst);
            if !self.is_epoch_running() {
                std::thread::park();
            }
            is_sleeping.store(false, Ordering::SeqCst);
        }
        false
    }

    /// Works as worker `index` until the epoch ends.
    fn join_epoch(&self, index: usize) {
        loop {
            {
                let scheduler = self.scheduler.0.read().expect("no writer panics");
                let workspace = &mut *lock_mutex(&self.workers[index].workspace.0);
                let run = || self.run_until_idle(index, &scheduler.0, workspace);
                if let Err(payload) = catch_unwind(AssertUnwindSafe(run)) {
                    lock_mutex(&self.panic).get_or_insert(payload);
                    self.status.0.is_epoch_running.store(false, Ordering::SeqCst);
                }
            }
            if !self.is_epoch_running() {
                return;
            }
            // Without the locks, so that the epoch can end while another process has the core.
            std::thread::yield_now();
        }
    }

    /// Returns when the epoch has ended, or no cell has advanced for [`YIELD_INTERVAL_NS`].
    fn run_until_idle(&self, index: usize, scheduler: &Scheduler, workspace: &mut Workspace<D>) {
        let (mut active_at_ns, mut other_index) = (self.read_clock_ns(), index);
        while self.is_epoch_running() {
            let mut has_advanced = self.advance_region(index, true, scheduler, workspace);
            let now_ns = self.record_presence(index);
            if !has_advanced {
                let start_ns = self.status.0.epoch_start_ns.load(Ordering::Relaxed);
                let present_at_ns = &self.workers[other_index].present_at_ns.0;
                if now_ns > present_at_ns.load(Ordering::Relaxed).max(start_ns) + HELP_DELAY_NS {
                    has_advanced = self.advance_region(other_index, false, scheduler, workspace);
                }
                if !has_advanced {
                    other_index = (other_index + 1) % self.workers.len();
                }
            }
            if has_advanced {
                active_at_ns = self.read_clock_ns();
            } else if now_ns > active_at_ns + YIELD_INTERVAL_NS && other_index == index {
                return;
            } else {
                // Polling takes cache lines from the threads that work, and half of a shared core.
                (0..POLL_PAUSE_COUNT).for_each(|_| std::hint::spin_loop());
            }
        }
    }

    /// Notes that worker `index` attends to its region, and returns the time.
    fn record_presence(&self, index: usize) -> u64 {
        let (now_ns, present_at_ns) = (self.read_clock_ns(), &self.workers[index].present_at_ns.0);
        // Each store takes the cache line from the threads that poll it.
        if now_ns > present_at_ns.load(Ordering::Relaxed) + HELP_DELAY_NS / 4 {
            present_at_ns.store(now_ns, Ordering::Relaxed);
        }
        now_ns
    }

    /// Runs each cell of `region` as far as it may, or unless `is_own` up to the first that has an
    /// input. Returns whether a cell advanced.
    fn advance_region(
        &self,
        region: usize,
        is_own: bool,
        scheduler: &Scheduler,
        workspace: &mut Workspace<D>,
    ) -> bool {
        let first_cell = region * CELLS_PER_REGION;
        let end_cell = self.cells.get_cell_count().min(first_cell + CELLS_PER_REGION);
        let (mut has_advanced, mut finished_count) = (false, 0);
        for cell in first_cell as CellId..end_cell as CellId {
            let Some(horizon) = scheduler.find_horizon(cell) else { continue };
            let window = scheduler.get_epoch().find_window(self.cells.get_cell_next_us(cell));
            let has_run =
                window < horizon && self.cells.try_run_cell(cell, horizon, scheduler, workspace);
            let window = if has_run { horizon } else { window.min(horizon) };
            let earlier_window = scheduler.advance_clock(cell, window);
            has_advanced |= earlier_window < window;
            finished_count += usize::from(earlier_window < window && window == NEVER);
            match (has_run, is_own) {
                (true, true) => _ = self.record_presence(region),
                (true, false) => break,
                (false, _) => {}
            }
        }
        if finished_count > 0
            && self.unfinished_cell_count.0.fetch_sub(finished_count, Ordering::AcqRel)
                == finished_count
        {
            self.status.0.is_epoch_running.store(false, Ordering::SeqCst);
        }
        has_advanced
    }
}
