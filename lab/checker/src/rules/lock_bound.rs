//! The lock bound, in path order and in any order.
//!
//! The path-order bound is checked hop by hop: a lock is due one exchange after its receiver was
//! able to resolve it, and the receiver must sign that resolution without waiting for a contact. If
//! every hop meets that, the whole path meets the bound.

use meshpay_history::{NodeId, Time};

use crate::run::find_interval;
use crate::verdict::{Context, Findings, Subject};
use crate::{Attempt, Lock, LockFigures, Outcome, Request, Rule, Run};

/// Wall clocks and lock deadlines are whole seconds, so each can be late by one.
const WALL_CLOCK_ROUNDING_US: u64 = 2_000_000;

/// An attempt with locks that were open after the deadline.
pub struct OverdueAttempt {
    /// The payment's deadline.
    pub deadline: Time,
    /// The ends of each channel on which the attempt has a lock.
    pub channels: Vec<[NodeId; 2]>,
    /// When each of the overdue locks had closed at both ends.
    pub close_times: Vec<Time>,
}

impl OverdueAttempt {
    /// Counts the locks that were still open after every channel had had a contact.
    /// `contact_ends` gives, per channel, the end of its first contact after the deadline.
    pub fn count_any_order_misses(&self, contact_ends: impl Iterator<Item = Time>) -> usize {
        let due_time = contact_ends.max().unwrap_or(self.deadline);
        self.close_times.iter().filter(|&&time| time > due_time || time == Time::MAX).count()
    }
}

/// Returns the request of `lock`, if the bound applies to the lock.
fn find_judged_request<'a>(run: &'a Run, lock: &Lock) -> Option<&'a Request> {
    let request = run.find_request(lock)?;
    (run.is_hash_honest(lock.hash) && run.is_honest(request.payee)).then_some(request)
}

/// Lists the attempts whose locks the bound applies to and that outlasted their deadline.
pub fn list_overdue_attempts(run: &Run) -> Vec<OverdueAttempt> {
    let build = |attempt: &Attempt| {
        let locks = run.iter_locks(attempt.hash);
        let deadline = find_judged_request(run, locks.clone().next()?)?.deadline;
        let close_times: Vec<_> =
            locks.clone().map(Lock::get_close_time).filter(|&time| time > deadline).collect();
        let channels = locks.map(Lock::get_nodes);
        (!close_times.is_empty()).then(|| OverdueAttempt {
            deadline,
            channels: channels.collect(),
            close_times,
        })
    };
    run.attempts.iter().filter_map(build).collect()
}

/// Checks the path-order bound, and measures the any-order bound over direct links.
pub(super) fn check_lock_bound(run: &Run, findings: &mut Findings) -> LockFigures {
    let mut figures = LockFigures::default();
    let is_town_cooperative = (0..run.header.node_count).all(|node| run.is_cooperative(node));
    for (index, lock) in run.locks.iter().enumerate() {
        let context = Context { subject: Subject::Lock(index), time: lock.sign_time };
        let close_time = lock.get_close_time();
        let channel = &run.channels[lock.channel_index];
        let is_open_after_drain = run.drain_time.is_some() && channel.is_after_drain(close_time);
        let describe_open_lock = || format!("{} is open after the drain", lock.describe());
        let (Some(request), Some(attempt)) =
            (find_judged_request(run, lock), run.find_attempt(lock))
        else {
            figures.exempt_count += 1;
            // Without the payer's event, any node may be on the route.
            let is_route_known = run.find_attempt(lock).is_some_and(|it| !it.route.is_empty());
            if run.is_hash_cooperative(lock.hash) && (is_route_known || is_town_cooperative) {
                let is_left_open = is_open_after_drain && run.is_channel_cooperative(channel);
                findings.check_rule(Rule::LockBound, context, !is_left_open, describe_open_lock);
            }
            continue;
        };
        figures.judged_count += 1;
        let is_overdue = close_time > request.deadline;
        let hop = Hop { run, request, attempt, lock };
        let due_time = if is_overdue {
            hop.find_due_time().min(hop.find_timeout_due_time())
        } else {
            request.deadline
        };
        let late_time = due_time.add_us(run.header.time_tolerance_us.saturating_mul(2));
        let is_late = close_time > late_time;
        // A node that never returns freezes only the locks that it keeps from falling due.
        let is_left_open = is_open_after_drain
            && run.is_channel_cooperative_until(channel, late_time)
            && (!channel.is_after_drain(due_time) || run.is_hash_cooperative(lock.hash));
        let is_met = !is_left_open && (!is_late || close_time == Time::MAX);
        findings.check_rule(Rule::LockBound, context, is_met, || match is_left_open {
            true => describe_open_lock(),
            false => {
                format!("{} closed at {close_time}; it was due at {due_time}", lock.describe())
            }
        });
        figures.open_past_deadline_count += usize::from(is_overdue);
        figures.path_order_met_count += usize::from(is_met);
    }
    let miss_counts = list_overdue_attempts(run).into_iter().map(|attempt| {
        let channels = attempt.channels.iter();
        attempt.count_any_order_misses(
            channels.map(|&nodes| run.find_direct_exchange(nodes, attempt.deadline)),
        )
    });
    figures.any_order_direct_met_count = figures.judged_count.saturating_sub(miss_counts.sum());
    figures
}

/// A lock with the payment that it belongs to.
struct Hop<'a> {
    run: &'a Run,
    request: &'a Request,
    attempt: &'a Attempt,
    lock: &'a Lock,
}

impl Hop<'_> {
    /// Returns the node whose word the receiver needs: the payer for the payee, and the route's
    /// next node for a relay.
    fn find_counterpart(&self) -> Option<NodeId> {
        if self.lock.receiver == self.request.payee {
            return Some(self.request.payer);
        }
        self.attempt.route.iter().skip_while(|&&node| node != self.lock.receiver).nth(1).copied()
    }

    /// Returns when the lock must have closed at both ends, or [`Time::MAX`].
    fn find_due_time(&self) -> Time {
        let Self { run, request, lock, .. } = *self;
        // Delivering the lock is itself an exchange, which the exchange agreement rule checks.
        let (Some(arrival_time), Some(counterpart)) =
            (lock.ends[1].open_time, self.find_counterpart())
        else {
            return Time::MAX;
        };
        let mut start = request.deadline.max(arrival_time);
        loop {
            let ready_time = self.find_ready_time(counterpart, start);
            let due_time = self.find_resolution_time(ready_time);
            // A power loss voids the exchanges in progress, so the count starts again after it.
            let restart_time = [lock.offerer, lock.receiver, counterpart]
                .into_iter()
                .filter_map(|node| run.get_node(node).find_outage(start))
                .filter(|&(outage_start, _)| outage_start <= due_time)
                .map(|(_, outage_end)| outage_end)
                .min();
            match restart_time {
                Some(restart_time) if due_time < Time::MAX => start = restart_time,
                _ => return due_time,
            }
        }
    }

    /// Returns when a payee's lock must have closed whatever the payer does (P11), or [`Time::MAX`].
    fn find_timeout_due_time(&self) -> Time {
        let Self { run, request, attempt, lock } = *self;
        let is_payee = lock.receiver == request.payee;
        let Some(arrival_time) = lock.ends[1].open_time.filter(|_| is_payee) else {
            return Time::MAX;
        };
        let [_, grace_us] = request.compute_grace_periods_us(&run.header, attempt.start_time);
        let timeout_us = request.deadline.get_elapsed_us(request.time) + WALL_CLOCK_ROUNDING_US;
        let due_time = self.find_resolution_time(arrival_time.add_us(timeout_us).add_us(grace_us));
        // A recovered lock never times out.
        let outage_time = run.get_node(lock.receiver).find_outage(lock.sign_time).map(|it| it.0);
        let mut recovery_times = outage_time.into_iter().chain(lock.ends[1].recover_time);
        if recovery_times.any(|time| time <= due_time) { Time::MAX } else { due_time }
    }

    /// Returns the end of the first exchange from `ready_time` on or, if that is earlier, when the
    /// receiver had left the lock open in an idle channel for too long.
    fn find_resolution_time(&self, ready_time: Time) -> Time {
        let Self { run, lock, .. } = *self;
        let channel = &run.channels[lock.channel_index];
        let exchange_time = run.find_channel_exchange(channel, ready_time);
        let find_signing_time = |start| run.find_missed_signing(lock.receiver, channel, start);
        let mut signing_time = find_signing_time(ready_time);
        for &(close_time, reopen_time) in &lock.ends[1].closed_intervals {
            if close_time <= signing_time {
                signing_time = find_signing_time(ready_time.max(reopen_time));
            }
        }
        let is_missed = lock.ends[1].close_time.is_none_or(|time| signing_time < time);
        if is_missed { exchange_time.min(signing_time) } else { exchange_time }
    }

    /// Returns when, from `start` on, the receiver has what it needs to resolve the lock.
    fn find_ready_time(&self, counterpart: NodeId, start: Time) -> Time {
        let Self { run, request, attempt, lock } = *self;
        // A lock that arrives with the resume is recovered too, however old the restart is.
        let receiver = run.get_node(lock.receiver);
        let outage_start = receiver.find_outage(lock.sign_time).map(|(time, _)| time);
        let mut recovery_times = outage_start.into_iter().chain(lock.ends[1].recover_time);
        let is_recovered = recovery_times.any(|time| time <= start);
        let counterpart_pair = [lock.receiver, counterpart];
        if lock.receiver == request.payee {
            if is_recovered {
                // The payee decides a set only once the last channel of every part has resumed.
                let parts = run.list_undecided_set(lock.hash, start);
                let part_locks = parts.iter().flat_map(|part| run.iter_locks(part.hash));
                let last_locks = part_locks.filter(|it| it.receiver == request.payee).chain([lock]);
                let resume_time = last_locks
                    .map(|it| match run.is_honest(it.offerer) {
                        true => run.find_channel_exchange(&run.channels[it.channel_index], start),
                        false => Time::MAX,
                    })
                    .fold(start, Time::max);
                return run.find_direct_exchange(counterpart_pair, resume_time);
            }
            let secret_time = attempt.secret_time.map_or(Time::MAX, |time| time.max(start));
            return secret_time.min(run.find_direct_exchange(counterpart_pair, start));
        }
        let outgoing = run.iter_locks(lock.hash).filter(|other| other.offerer == lock.receiver);
        let is_forwarded = outgoing.clone().next().is_some();
        let close_times = outgoing.map(|other| {
            if other.outcome == Outcome::Void || !other.was_committed() {
                // Its list could have been delivered until the relay lost it.
                return receiver.find_disk_loss(other.sign_time).unwrap_or(Time::MAX);
            }
            other.ends[0].close_time.unwrap_or(other.get_close_time())
        });
        // A relay may hold a lock unsigned until the deadline, which it reads from the payer's
        // wall clock and judges by its own.
        let has_wrong_clock = [receiver, run.get_node(request.payer)].iter().any(|node| {
            find_interval(&node.skews, request.time).is_some_and(|(time, _)| time <= start)
        });
        let release_time = if is_recovered || (has_wrong_clock && !is_forwarded) {
            run.find_pair_exchange(counterpart_pair, start)
        } else {
            start.max(request.deadline.add_us(WALL_CLOCK_ROUNDING_US))
        };
        close_times.fold(release_time, Time::max)
    }
}
