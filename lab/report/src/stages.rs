//! Splits a payment's life into waits, each for one message or one decision.

use std::fmt;

use meshpay_checker::{Attempt, Lock, Outcome, Payment, Run};
use meshpay_history::{NodeId, PaymentStatus, Time};
use serde::Serialize;

/// What a payment waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The payer looks for its first route.
    Search,
    /// A node has a lock to offer, and has not signed it yet.
    Sign,
    /// A signed lock travels to its receiver.
    Lock,
    /// A release travels back to the lock's offerer.
    Release,
    /// The payer looks for another route after a failed attempt.
    Retry,
    /// The payee's accept travels to the payer.
    Accept,
    /// The secret travels to the payee.
    Secret,
    /// The payee waits for the last hop to countersign the settlement (P10).
    Countersign,
    /// The receipt travels to the payer.
    Receipt,
    /// A settlement travels back to the lock's offerer.
    Settle,
}

impl fmt::Display for Stage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// One wait of a payment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Wait<'a> {
    pub stage: Stage,
    /// Its index among the payment's attempts; absent for the search.
    pub attempt_index: Option<usize>,
    /// Who sends and who receives what is waited for.
    pub nodes: [NodeId; 2],
    pub start: Time,
    /// Absent if what was waited for never happened.
    pub end: Option<Time>,
    /// Why the attempt or the lock was given up, if that ended the wait.
    pub failure: Option<&'a str>,
}

/// Lists the waits of `payment` in order of their start.
pub(crate) fn list_waits<'a>(run: &'a Run, payment: &'a Payment) -> Vec<Wait<'a>> {
    let Some(request) = payment.request else { return Vec::new() };
    let attempts: Vec<_> = run.iter_attempts(payment).collect();
    let decision_time = payment.find_decision().map(|answer| answer.time);
    let find_next_start = |time: Time| {
        let starts = attempts.iter().map(|attempt| attempt.start_time).chain(decision_time);
        starts.filter(|&start| start >= time).min()
    };
    let mut list = WaitList { waits: Vec::new(), attempt_index: None };
    let ends = [request.payer, request.payee];
    list.add_wait(Stage::Search, ends, request.time, find_next_start(Time(i64::MIN)));
    for (index, attempt) in attempts.iter().enumerate() {
        list.attempt_index = Some(index);
        let chain = run.list_chain(attempt);
        list.add_hops(attempt, &chain);
        list.add_decision(attempt, payment, &chain, ends);
        if let Some((time, _, cause)) = &attempt.failure
            && let Some(end) = find_next_start(*time)
        {
            list.add_wait(Stage::Retry, ends, *time, Some(end)).failure = Some(cause);
        }
    }
    list.waits.sort_by_key(|wait| wait.start);
    list.waits
}

struct WaitList<'a> {
    waits: Vec<Wait<'a>>,
    attempt_index: Option<usize>,
}

impl<'a> WaitList<'a> {
    fn add_wait(
        &mut self,
        stage: Stage,
        nodes: [NodeId; 2],
        start: Time,
        end: Option<Time>,
    ) -> &mut Wait<'a> {
        let (attempt_index, end) = (self.attempt_index, end.map(|end| end.max(start)));
        self.waits.push(Wait { stage, attempt_index, nodes, start, end, failure: None });
        self.waits.last_mut().expect("a wait was just added")
    }

    /// Adds the way of the locks toward the payee, and of their resolutions back.
    fn add_hops(&mut self, attempt: &'a Attempt, chain: &[&'a Lock]) {
        let mut ready = Some((attempt.payer, attempt.start_time));
        for lock in chain {
            let nodes = [lock.offerer, lock.receiver];
            if let Some((_, time)) = ready {
                self.add_wait(Stage::Sign, nodes, time, Some(lock.sign_time));
            }
            self.add_wait(Stage::Lock, nodes, lock.sign_time, lock.ends[1].open_time);
            ready = lock.ends[1].open_time.map(|time| (lock.receiver, time));
        }
        let mut start = attempt.secret_time;
        if let (Some((node, time)), Some(&next)) = (ready, attempt.route.get(chain.len())) {
            // The attempt ended here. When the node gave up is not logged, only when that arrived.
            let failure = attempt.failure.as_ref();
            let end = chain.last().map_or(failure.map(|f| f.0), |lock| lock.ends[0].close_time);
            let cause = chain.last().and_then(|lock| lock.release_cause.as_deref());
            self.add_wait(Stage::Sign, [node, next], time, end).failure =
                cause.or(failure.map(|(_, _, cause)| cause.as_str()));
        }
        for lock in chain.iter().rev() {
            let stage =
                if lock.outcome == Outcome::Settled { Stage::Settle } else { Stage::Release };
            let end = lock.ends[0].close_time;
            if let Some(start) = start.or(end) {
                self.add_wait(stage, [lock.receiver, lock.offerer], start, end).failure =
                    lock.release_cause.as_deref();
            }
            start = end;
        }
    }

    /// Adds the messages between payer and payee.
    fn add_decision(
        &mut self,
        attempt: &Attempt,
        payment: &Payment,
        chain: &[&Lock],
        ends: [NodeId; 2],
    ) {
        let [payer, payee] = ends;
        let saved_time = payment.find_answer(PaymentStatus::Saved).map(|answer| answer.time);
        let paid_time = attempt.secret_time.and(payment.paid).map(|(time, _)| time);
        let last_sender = chain.last().map_or(payer, |lock| lock.offerer);
        let steps = [
            (Stage::Accept, [payee, payer], attempt.accept_time, attempt.commit_time),
            (Stage::Secret, [payer, payee], attempt.commit_time, attempt.secret_time),
            (Stage::Countersign, [last_sender, payee], attempt.secret_time, paid_time),
            (Stage::Receipt, [payee, payer], paid_time, saved_time),
        ];
        for (stage, nodes, start, end) in steps {
            if let Some(start) = start {
                self.add_wait(stage, nodes, start, end);
            }
        }
    }
}
