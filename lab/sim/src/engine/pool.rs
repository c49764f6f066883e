//! The threads that run shards.
//!
//! A window lasts a few hundred microseconds, which is too short for a barrier on a busy machine.
//! So the main thread never waits for a worker to arrive: it runs every shard that no worker has
//! claimed, and waits only for those that are in progress.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use super::Device;
use super::shard::Shard;

/// How long a thread polls before it sleeps.
const SPIN_DURATION: Duration = Duration::from_micros(300);

/// Aligned so that no two slots share a cache line.
#[repr(align(128))]
struct Slot<D: Device> {
    is_unclaimed: AtomicBool,
    shard: Mutex<Shard<D>>,
}

struct Shared<D: Device> {
    slots: Vec<Slot<D>>,
    window_index: AtomicU64,
    is_stopped: AtomicBool,
}

pub(super) struct Pool<D: Device> {
    shared: Arc<Shared<D>>,
    workers: Vec<JoinHandle<()>>,
}

impl<D: Device> Pool<D> {
    /// The calling thread is one of the `thread_count`.
    pub fn new(shards: Vec<Shard<D>>, thread_count: usize) -> Self {
        let shard_count = shards.len();
        let create_slot =
            |shard| Slot { is_unclaimed: AtomicBool::new(false), shard: Mutex::new(shard) };
        let shared = Arc::new(Shared {
            slots: shards.into_iter().map(create_slot).collect(),
            window_index: AtomicU64::new(0),
            is_stopped: AtomicBool::new(false),
        });
        let spawn_worker = |index| {
            let shared = Arc::clone(&shared);
            std::thread::spawn(move || shared.run_worker(index * shard_count / thread_count))
        };
        let workers = (1..thread_count).map(spawn_worker).collect();
        Self { shared, workers }
    }

    /// Waits until no worker runs shard `index`.
    ///
    /// # Panics
    ///
    /// If one of its devices panicked on a worker.
    pub fn lock_shard(&self, index: usize) -> MutexGuard<'_, Shard<D>> {
        let shard = &self.shared.slots[index].shard;
        spin_until(|| shard.try_lock().ok(), std::hint::spin_loop)
            .unwrap_or_else(|| shard.lock().expect("a simulated device panicked"))
    }

    /// Lets `prepare` load a window into shard `index`, and offers the shard to the threads.
    pub fn submit_shard(&self, index: usize, prepare: impl FnOnce(&mut Shard<D>)) {
        prepare(&mut self.lock_shard(index));
        self.shared.slots[index].is_unclaimed.store(true, Ordering::Release);
    }

    /// Returns when every submitted shard is claimed.
    pub fn run_shards(&self, wakes_workers: bool) {
        if wakes_workers {
            self.wake_workers();
        }
        self.shared.claim_shards(0);
    }

    fn wake_workers(&self) {
        self.shared.window_index.fetch_add(1, Ordering::Release);
        self.workers.iter().for_each(|worker| worker.thread().unpark());
    }
}

impl<D: Device> Drop for Pool<D> {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Ordering::Release);
        self.wake_workers();
        for worker in self.workers.drain(..) {
            // `lock_shard` has already propagated a worker's panic.
            let _ = worker.join();
        }
    }
}

impl<D: Device> Shared<D> {
    fn run_worker(&self, first_index: usize) {
        let mut seen_index = 0;
        while !self.is_stopped.load(Ordering::Acquire) {
            let load_new_index =
                || Some(self.window_index.load(Ordering::Acquire)).filter(|i| *i != seen_index);
            // A worker that waits gives its core to any other process that needs it.
            match spin_until(load_new_index, std::thread::yield_now) {
                Some(index) => {
                    seen_index = index;
                    self.claim_shards(first_index);
                }
                None => std::thread::park(),
            }
        }
    }

    /// Runs the unclaimed shards. Each thread starts at its own, whose devices its cache holds.
    fn claim_shards(&self, first_index: usize) {
        let (before, after) = self.slots.split_at(first_index);
        for slot in after.iter().chain(before) {
            if slot.is_unclaimed.load(Ordering::Relaxed)
                && slot.is_unclaimed.swap(false, Ordering::Acquire)
                && let Ok(mut shard) = slot.shard.lock()
            {
                shard.run_window();
            }
        }
    }
}

/// Polls `get_value` for up to [`SPIN_DURATION`], and calls `relax` after each burst of polls.
fn spin_until<T>(mut get_value: impl FnMut() -> Option<T>, relax: fn()) -> Option<T> {
    let mut start = None;
    loop {
        for _ in 0..32 {
            if let Some(value) = get_value() {
                return Some(value);
            }
            std::hint::spin_loop();
        }
        if start.get_or_insert_with(Instant::now).elapsed() > SPIN_DURATION {
            return None;
        }
        relax();
    }
}
