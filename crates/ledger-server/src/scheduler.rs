//! Shares the worker's time equally among queues (start-time fair queuing). Each key that the operator
//! has funded has its own queues, and all other keys share theirs, since keys cost nothing. There is
//! one queue for each size class, so a backlog of large requests cannot starve a small one.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use meshpay_ledger::limits::TRANSFER_BYTES;
use meshpay_protocol::NodeKey;

use crate::request::Job;

#[derive(Default)]
pub(crate) struct Scheduler {
    /// By the funded key, and by the binary logarithm of the request's size.
    queues: BTreeMap<(Option<NodeKey>, u32), Queue>,
    /// The share of the worker's time that a queue would have had if it had always been waiting.
    virtual_time: Duration,
}

struct Queue {
    jobs: VecDeque<Job>,
    /// Grows by the duration of each job. The waiting queue with the lowest value runs next.
    virtual_time: Duration,
}

impl Scheduler {
    pub fn is_empty(&self) -> bool {
        self.queues.values().all(|queue| queue.jobs.is_empty())
    }

    pub fn add_job(&mut self, job: Job, is_funded: bool) {
        let owner = is_funded.then(|| job.request.get_signer());
        let size_class = job.request.count_bytes().max(TRANSFER_BYTES).ilog2();
        let new_queue = Queue { jobs: VecDeque::new(), virtual_time: self.virtual_time };
        self.queues.entry((owner, size_class)).or_insert(new_queue).jobs.push_back(job);
    }

    /// Passes the next job, if any, to `handle_job`. Returns its result and its duration.
    pub fn run_job<T>(&mut self, handle_job: impl FnOnce(Job) -> T) -> Option<(T, Duration)> {
        let waiting_count = self.queues.values().filter(|queue| !queue.jobs.is_empty()).count();
        let waiting = self.queues.values_mut().filter(|queue| !queue.jobs.is_empty());
        let queue = waiting.min_by_key(|queue| queue.virtual_time)?;
        let start = Instant::now();
        let result = handle_job(queue.jobs.pop_front()?);
        let duration = start.elapsed();
        self.virtual_time =
            self.virtual_time.max(queue.virtual_time) + duration / waiting_count as u32;
        queue.virtual_time += duration;
        // An idle queue keeps its debt, and accumulates no credit.
        self.queues.retain(|_, it| !it.jobs.is_empty() || it.virtual_time > self.virtual_time);
        Some((result, duration))
    }
}
