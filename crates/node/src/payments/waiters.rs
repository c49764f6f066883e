//! The client requests that wait for a payment's status.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::{Deadlines, Instant};
use meshpay_protocol::{Payment, PaymentId, PaymentStatus};

use crate::api::Wait;
use crate::api::io::RequestId;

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
    by_payment: BTreeMap<(PaymentId, RequestId), Wait>,
    deadlines: Deadlines<(PaymentId, RequestId)>,
}

impl Waiters {
    pub fn insert(&mut self, request: RequestId, id: PaymentId, wait: Wait, deadline: Instant) {
        self.by_payment.insert((id, request), wait);
        self.deadlines.set((id, request), Some(deadline));
    }

    /// Removes the requests that the status of `payment` answers.
    pub fn take_satisfied(&mut self, payment: &Payment) -> Vec<RequestId> {
        let id = payment.order.id;
        let range = (id, RequestId(0))..=(id, RequestId(u64::MAX));
        let satisfied =
            self.by_payment.extract_if(range, |_, wait| wait.is_met_by(&payment.status));
        satisfied
            .map(|((_, request), _)| {
                self.deadlines.set((id, request), None);
                request
            })
            .collect()
    }

    pub fn remove_requests(&mut self, requests: &BTreeSet<RequestId>) {
        for (key, _) in self.by_payment.extract_if(.., |(_, id), _| requests.contains(id)) {
            self.deadlines.set(key, None);
        }
    }

    /// Removes one request whose deadline has come.
    pub fn poll_expired(&mut self, now: Instant) -> Option<(RequestId, PaymentId)> {
        let (id, request) = self.deadlines.pop_due(now)?;
        self.by_payment.remove(&(id, request));
        Some((request, id))
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadlines.get_next()
    }
}
