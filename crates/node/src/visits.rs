//! When the node visits the ledger, and which client requests each visit answers.

use std::time::Duration;

use meshpay_base::{Instant, Now};
use meshpay_protocol::ledger::{AccountView, Signed, VisitNonce};
use meshpay_protocol::state::Opening;
use meshpay_protocol::{Store, StoreError, ViewError};

use crate::api::{ApiError, Response};
use crate::io::{Output, RequestId};
use crate::node::Node;

/// The least time between two visits that no client asked for.
const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// The first and the longest wait after the ledger did not answer.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(15);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(600);

/// One visit: a client's request, an opening to agree to, or both, per item.
type Errands = Vec<(Option<RequestId>, Option<Opening>)>;

#[derive(Debug)]
pub(crate) struct Visits {
    next_at: Instant,
    earliest_at: Instant,
    failure_count: u32,
    waiting: Errands,
    running: Option<(VisitNonce, Errands)>,
}

impl Visits {
    pub fn new(now: Instant) -> Self {
        Self {
            next_at: now,
            earliest_at: now,
            failure_count: 0,
            waiting: Vec::new(),
            running: None,
        }
    }

    pub fn add_request(&mut self, now: Instant, request: RequestId, opening: Option<Opening>) {
        self.waiting.push((Some(request), opening));
        self.next_at = now;
    }

    /// Brings the next visit forward.
    pub fn request_visit(&mut self, now: Instant) {
        self.next_at = self.next_at.min(now.max(self.earliest_at));
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.running.is_none().then_some(self.next_at)
    }
}

impl Node {
    pub(crate) fn start_due_visit(&mut self, now: Instant) {
        if self.visits.get_next_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        let errands = std::mem::take(&mut self.visits.waiting);
        let openings: Vec<Opening> =
            errands.iter().filter_map(|(_, opening)| opening.clone()).collect();
        let visit = self.engine.prepare_visit(&openings);
        self.visits.running = Some((visit.body.nonce, errands));
        self.visits.earliest_at = now + MIN_INTERVAL;
        self.visits.next_at = now + MAX_RETRY_INTERVAL;
        self.emit_when_durable(Output::Ledger(Box::new(visit)));
    }

    pub(crate) fn finish_visit(
        &mut self,
        now: Now,
        store: &dyn Store,
        answer: Result<Box<Signed<AccountView>>, String>,
    ) -> Result<(), StoreError> {
        let Some((nonce, errands)) = self.visits.running.take() else { return Ok(()) };
        let view = match answer {
            Ok(signed) => {
                match self.call_engine(now, store, |engine, context| {
                    engine.handle_account_view(context, nonce, &signed)
                }) {
                    Ok(()) => Ok(signed.body),
                    Err(ViewError::Store(error)) => return Err(error),
                    Err(error) => Err(error.to_string()),
                }
            }
            Err(cause) => Err(cause),
        };
        self.schedule_visit(now.monotonic, view.as_ref().ok());
        let mut action_index = 0;
        for (request, opening) in errands {
            let result = match (&view, &opening) {
                (Err(cause), _) => Err(ApiError::LedgerUnreachable(cause.clone())),
                (Ok(_), None) => Ok(Response::Info(Box::new(self.get_info(now)))),
                (Ok(view), Some(opening)) => self.describe_opening(view, opening, action_index),
            };
            action_index += u32::from(opening.is_some());
            if let Some(id) = request {
                self.emit_when_durable(Output::Reply { id, result });
            }
        }
        Ok(())
    }

    fn schedule_visit(&mut self, now: Instant, view: Option<&AccountView>) {
        let visits = &mut self.visits;
        let Some(view) = view else {
            let interval = MIN_RETRY_INTERVAL.saturating_mul(1 << visits.failure_count.min(8));
            visits.failure_count += 1;
            visits.next_at = visits.next_at.min(now + interval);
            return;
        };
        visits.failure_count = 0;
        visits.next_at =
            visits.next_at.min(now + Duration::from_secs(self.config.ledger_interval_s));
        if view.rejections.is_empty() {
            for opening in self.engine.select_proposals(view) {
                visits.waiting.push((None, Some(opening)));
                visits.next_at = now;
            }
        } else {
            // Repeating a rejected action at once would only be rejected again.
            visits.earliest_at = now + MIN_RETRY_INTERVAL;
        }
    }

    fn describe_opening(
        &self,
        view: &AccountView,
        opening: &Opening,
        action_index: u32,
    ) -> Result<Response, ApiError> {
        let id = opening.to_channel_id();
        match view.rejections.iter().find(|rejection| rejection.action_index == action_index) {
            Some(rejection) => Err(ApiError::LedgerRejected(rejection.message.clone())),
            None => Ok(self.describe_channel(id).unwrap_or(Response::Proposed(id))),
        }
    }
}
