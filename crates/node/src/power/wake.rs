//! The time from a leaf's wake to its first route. Every peer then looks absent, so the work whose
//! result depends on reach waits for that route.

use std::collections::BTreeSet;
use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::PaymentId;

use crate::api::Request;
use crate::api::io::{RequestId, SyncError};
use crate::pathfinding::RouteRequest;

/// How long a radio may take to find its neighbors.
const LINK_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the first link may take to give a route to a kiosk. There may be no kiosk.
const ROUTE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) enum DeferredWork {
    Request {
        id: RequestId,
        request: Request,
    },
    /// The payment is already stored, so its deadline, a repeat and a cancellation work as usual.
    PaymentSearch {
        id: PaymentId,
        request: RouteRequest,
    },
    /// The requests of a failed direct sync go to a gateway only if the node has a link.
    SyncFailure(SyncError),
}

#[derive(Debug)]
struct Entry {
    work: DeferredWork,
    deferred_at: Instant,
    release_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct WakeQueue {
    /// When the leaf stops waiting for a route. Absent unless it has just woken.
    deadline: Option<Instant>,
    entries: Vec<Entry>,
}

impl WakeQueue {
    pub fn start_wait(&mut self, now: Instant) {
        self.deadline = Some(now + LINK_TIMEOUT);
    }

    /// Whether the leaf has just woken, and cannot tell yet who is in reach.
    pub fn is_waiting(&self) -> bool {
        self.deadline.is_some()
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.entries.iter().map(|entry| entry.release_at).chain(self.deadline).min()
    }

    /// Keeps `work` until the wait ends, but for at most half of its `timeout`.
    pub fn defer_work(&mut self, now: Instant, work: DeferredWork, timeout: Option<Duration>) {
        let release_at =
            now + timeout.map_or(LINK_TIMEOUT, |timeout| LINK_TIMEOUT.min(timeout / 2));
        self.entries.push(Entry { work, deferred_at: now, release_at });
    }

    /// Drops the requests with `ids`, whose clients have left.
    pub fn abandon_requests(&mut self, ids: &BTreeSet<RequestId>) {
        self.entries.retain(
            |entry| !matches!(&entry.work, DeferredWork::Request { id, .. } if ids.contains(id)),
        );
    }

    /// Removes the work that is due, each with the time that it has waited.
    pub fn take_due_work(
        &mut self,
        now: Instant,
        has_link: bool,
        has_route: bool,
    ) -> Vec<(DeferredWork, Duration)> {
        if has_link {
            self.deadline = self.deadline.map(|deadline| deadline.min(now + ROUTE_TIMEOUT));
        }
        self.deadline.take_if(|deadline| has_route || *deadline <= now);
        let is_due = |entry: &mut Entry| self.deadline.is_none() || entry.release_at <= now;
        let entries = self.entries.extract_if(.., is_due);
        entries.map(|entry| (entry.work, now - entry.deferred_at)).collect()
    }
}
