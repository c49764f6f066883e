//! When an unanswered message is sent again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_mesh::PathEstimate;
use meshpay_protocol::Topic;

const MIN_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_TIMEOUT: Duration = Duration::from_secs(120);
/// The least time between two transmissions that a new route to the receiver prompts.
const MIN_INTERVAL: Duration = Duration::from_millis(300);

/// One timer per topic. A timer is not cancelled by the answer: it ends when it fires and the
/// engine has nothing to send.
#[derive(Debug, Default)]
pub(crate) struct Retransmitter {
    timers: BTreeMap<Topic, Timer>,
    by_deadline: BTreeSet<(Instant, Topic)>,
    by_receiver: BTreeMap<Address, BTreeSet<Topic>>,
}

#[derive(Debug)]
struct Timer {
    receiver: Address,
    sent_at: Instant,
    /// Absent from when the timer fires until the engine has produced the message again.
    deadline: Option<Instant>,
    retry_count: u32,
}

impl Retransmitter {
    /// Starts the timer for a message of `topic`. Returns whether it is a retransmission.
    pub fn handle_send(
        &mut self,
        now: Instant,
        topic: Topic,
        receiver: Address,
        path: PathEstimate,
    ) -> bool {
        let fired = self.remove(topic).filter(|timer| timer.deadline.is_none());
        let retry_count = fired.as_ref().map_or(0, |timer| timer.retry_count + 1);
        let deadline = now + compute_timeout(path, retry_count);
        self.timers
            .insert(topic, Timer { receiver, sent_at: now, deadline: Some(deadline), retry_count });
        self.by_deadline.insert((deadline, topic));
        self.by_receiver.entry(receiver).or_default().insert(topic);
        fired.is_some()
    }

    /// Brings forward the timers of `receiver`, to which the mesh found a way.
    pub fn handle_reachable(&mut self, now: Instant, receiver: Address) {
        for topic in self.by_receiver.get(&receiver).into_iter().flatten() {
            let timer = self.timers.get_mut(topic).expect("the indices list only running timers");
            if let Some(deadline) = &mut timer.deadline {
                self.by_deadline.remove(&(*deadline, *topic));
                *deadline = now.max(timer.sent_at + MIN_INTERVAL).min(*deadline);
                self.by_deadline.insert((*deadline, *topic));
                timer.retry_count = 0;
            }
        }
    }

    /// A topic whose timer has fired. The caller retransmits it, or calls [`Self::cancel`].
    pub fn poll_expired(&mut self, now: Instant) -> Option<Topic> {
        self.by_deadline.first().filter(|(deadline, _)| *deadline <= now)?;
        let (_, topic) = self.by_deadline.pop_first()?;
        self.timers.get_mut(&topic)?.deadline = None;
        Some(topic)
    }

    pub fn cancel(&mut self, topic: Topic) {
        self.remove(topic);
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.by_deadline.first().map(|(deadline, _)| *deadline)
    }

    fn remove(&mut self, topic: Topic) -> Option<Timer> {
        let timer = self.timers.remove(&topic)?;
        if let Some(deadline) = timer.deadline {
            self.by_deadline.remove(&(deadline, topic));
        }
        let topics = self.by_receiver.get_mut(&timer.receiver)?;
        topics.remove(&topic);
        if topics.is_empty() {
            self.by_receiver.remove(&timer.receiver);
        }
        Some(timer)
    }
}

fn compute_timeout(path: PathEstimate, retry_count: u32) -> Duration {
    let first = match path {
        PathEstimate::Live { latency, .. } => MIN_TIMEOUT.max(4 * latency),
        PathEstimate::Unknown => 2 * MIN_TIMEOUT,
        PathEstimate::Unreachable => 4 * MIN_TIMEOUT,
    };
    first.saturating_mul(1 << retry_count.min(8)).min(MAX_TIMEOUT)
}
