//! The client requests that wait for a payment's status.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::Instant;
use meshpay_protocol::{Payment, PaymentId, PaymentStatus};

use crate::api::Wait;
use crate::io::RequestId;

impl Wait {
    pub(crate) fn is_met_by(self, status: &PaymentStatus) -> bool {
        match self {
            Wait::None => true,
            Wait::Decided => status.is_final() || matches!(status, PaymentStatus::Committed { .. }),
            Wait::Final => status.is_final(),
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Waiters {
    by_payment: BTreeMap<(PaymentId, RequestId), (Wait, Instant)>,
    by_deadline: BTreeSet<(Instant, PaymentId, RequestId)>,
}

impl Waiters {
    pub fn insert(&mut self, request: RequestId, id: PaymentId, wait: Wait, deadline: Instant) {
        self.by_payment.insert((id, request), (wait, deadline));
        self.by_deadline.insert((deadline, id, request));
    }

    /// Removes the requests that the status of `payment` answers.
    pub fn take_satisfied(&mut self, payment: &Payment) -> Vec<RequestId> {
        let id = payment.order.id;
        let range = (id, RequestId(0))..=(id, RequestId(u64::MAX));
        let satisfied =
            self.by_payment.extract_if(range, |_, (wait, _)| wait.is_met_by(&payment.status));
        satisfied
            .map(|((_, request), (_, deadline))| {
                self.by_deadline.remove(&(deadline, id, request));
                request
            })
            .collect()
    }

    /// Removes one request whose deadline has come.
    pub fn poll_expired(&mut self, now: Instant) -> Option<(RequestId, PaymentId)> {
        self.by_deadline.first().filter(|(deadline, ..)| *deadline <= now)?;
        let (_, id, request) = self.by_deadline.pop_first()?;
        self.by_payment.remove(&(id, request));
        Some((request, id))
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.by_deadline.first().map(|(deadline, ..)| *deadline)
    }
}
