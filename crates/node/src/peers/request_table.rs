//! The requests to other nodes that await a response, with their deadlines and retransmissions.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Deadlines, Instant};

/// When a request is sent again: after `first_interval`, and then after `growth_percent` of the
/// previous interval, up to `max_interval`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backoff {
    pub first_interval: Duration,
    pub growth_percent: u32,
    pub max_interval: Duration,
}

impl Backoff {
    pub const fn create_constant(interval: Duration) -> Self {
        Self { first_interval: interval, growth_percent: 100, max_interval: interval }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum RequestEvent<Id, Request> {
    /// Transmit the request, which is `age` old.
    Send { id: Id, request: Request, age: Duration },
    /// The deadline has passed without a response. The table has removed the request.
    Expired { id: Id, request: Request },
}

#[derive(Debug)]
struct Entry<Request> {
    request: Request,
    started_at: Instant,
    deadline: Instant,
    /// From the last transmission to the next. Absent before the first.
    interval: Option<Duration>,
}

#[derive(Debug)]
pub(crate) struct RequestTable<Id, Request> {
    backoff: Backoff,
    entries: BTreeMap<Id, Entry<Request>>,
    timers: Deadlines<Id>,
}

impl<Id: Copy + Ord, Request: Clone> RequestTable<Id, Request> {
    pub fn new(backoff: Backoff) -> Self {
        Self { backoff, entries: BTreeMap::new(), timers: Deadlines::default() }
    }

    /// Makes `request` due now, and repeats it until `deadline`. It replaces an open request with the
    /// same `id`, whose deadline stays if it is later. It is sent once even if `deadline` has passed.
    pub fn start_request(&mut self, now: Instant, id: Id, request: Request, deadline: Instant) {
        let deadline = self.entries.get(&id).map_or(deadline, |old| old.deadline.max(deadline));
        self.entries.insert(id, Entry { request, started_at: now, deadline, interval: None });
        self.timers.set(id, Some(now));
    }

    /// Stops repeating the request `id` once `timeout` has passed since its start.
    pub fn limit_timeout(&mut self, id: Id, timeout: Duration) {
        self.entries
            .entry(id)
            .and_modify(|entry| entry.deadline = entry.deadline.min(entry.started_at + timeout));
    }

    pub fn get_request(&self, id: Id) -> Option<&Request> {
        self.entries.get(&id).map(|entry| &entry.request)
    }

    /// Removes the request `id`, which is answered or no longer needed.
    pub fn finish_request(&mut self, id: Id) -> Option<Request> {
        self.timers.set(id, None);
        self.entries.remove(&id).map(|entry| entry.request)
    }

    /// Removes the requests for which `is_finished`.
    pub fn finish_requests(&mut self, is_finished: impl Fn(Id, &Request) -> bool) {
        for (id, _) in self.entries.extract_if(.., |id, entry| is_finished(*id, &entry.request)) {
            self.timers.set(id, None);
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.timers.get_next()
    }

    pub fn poll_event(&mut self, now: Instant) -> Option<RequestEvent<Id, Request>> {
        let id = self.timers.pop_due(now)?;
        let entry = self.entries.get_mut(&id).expect("every timer has a request");
        let interval = match entry.interval {
            None => self.backoff.first_interval,
            Some(_) if entry.deadline <= now => {
                return self
                    .finish_request(id)
                    .map(|request| RequestEvent::Expired { id, request });
            }
            Some(last) => (last * self.backoff.growth_percent / 100).min(self.backoff.max_interval),
        };
        entry.interval = Some(interval);
        self.timers.set(id, Some(entry.deadline.min(now + interval)));
        Some(RequestEvent::Send { id, request: entry.request.clone(), age: now - entry.started_at })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BACKOFF: Backoff = Backoff {
        first_interval: Duration::from_secs(1),
        growth_percent: 200,
        max_interval: Duration::from_secs(3),
    };

    fn at_s(time_s: u64) -> Instant {
        Instant(0) + Duration::from_secs(time_s)
    }

    /// Returns the time of each transmission in seconds, and last that of the expiry.
    fn list_event_times(table: &mut RequestTable<u8, ()>) -> Vec<u64> {
        let times = std::iter::from_fn(|| {
            let now = table.get_next_deadline()?;
            let is_expired = matches!(table.poll_event(now)?, RequestEvent::Expired { .. });
            assert_eq!(is_expired, table.get_request(1).is_none());
            Some((now - at_s(0)).as_secs())
        });
        times.collect()
    }

    #[test]
    fn request_is_repeated_with_a_bounded_backoff_until_its_deadline() {
        for (deadline_s, expected_times_s) in [(10, &[0, 1, 3, 6, 9, 10][..]), (0, &[0, 0])] {
            let mut table = RequestTable::new(BACKOFF);
            table.start_request(at_s(0), 1, (), at_s(deadline_s));
            assert_eq!(list_event_times(&mut table), expected_times_s);
        }
    }

    #[test]
    fn restarted_request_keeps_the_later_deadline() {
        let mut table = RequestTable::new(BACKOFF);
        table.start_request(at_s(0), 1, (), at_s(5));
        table.start_request(at_s(2), 1, (), at_s(3));
        assert_eq!(list_event_times(&mut table), [2, 3, 5]);
    }
}
