//! Shares the worker's time equally among size classes of requests (start-time fair queuing). A
//! request's cost grows with its size, so a backlog of large ones cannot starve a small one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::worker::Job;
use meshpay_ledger::limits::TRANSFER_BYTES;

#[derive(Default)]
pub(super) struct Scheduler {
    /// By the binary logarithm of the request's size.
    classes: BTreeMap<u32, SizeClass>,
    /// The `virtual_time` at which the last job started.
    virtual_time: Duration,
}

#[derive(Default)]
struct SizeClass {
    jobs: VecDeque<Job>,
    /// Grows by the duration of each job. The waiting class with the lowest value runs next.
    virtual_time: Duration,
}

impl Scheduler {
    pub fn is_empty(&self) -> bool {
        self.classes.values().all(|class| class.jobs.is_empty())
    }

    pub fn add_job(&mut self, job: Job) {
        let class = self.classes.entry(job.request.len().max(TRANSFER_BYTES).ilog2()).or_default();
        // An idle class accumulates no credit.
        class.virtual_time = class.virtual_time.max(self.virtual_time);
        class.jobs.push_back(job);
    }

    /// Passes the next job, if any, to `handle_job`. Returns its result and its duration.
    pub fn run_job<T>(&mut self, handle_job: impl FnOnce(Job) -> T) -> Option<(T, Duration)> {
        let waiting = self.classes.values_mut().filter(|class| !class.jobs.is_empty());
        let class = waiting.min_by_key(|class| class.virtual_time)?;
        self.virtual_time = class.virtual_time;
        let start = std::time::Instant::now();
        let result = handle_job(class.jobs.pop_front()?);
        let duration = start.elapsed();
        class.virtual_time += duration;
        Some((result, duration))
    }
}
