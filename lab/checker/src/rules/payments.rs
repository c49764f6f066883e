//! What clients were told, against the deadline and against the locks.

use meshpay_history::{PaymentStatus, Time};

use crate::exchange::find_clear_window;
use crate::run::find_interval;
use crate::verdict::{Context, Findings, Subject};
use crate::{Answer, Attempt, Lock, Outcome, Payment, Request, Rule, Run, receipt};

/// How long a payer and its client may take to boot, reconnect and answer after a power loss.
const RECONNECT_US: u64 = 5_000_000;

/// A requested payment under examination.
struct Case<'a> {
    run: &'a Run,
    payment: &'a Payment,
    request: &'a Request,
    context: Context,
}

/// Applies the payment rules.
pub(super) fn check_payments(run: &Run, findings: &mut Findings, end_time: Time) {
    for (&index, payment) in &run.payments {
        let subject = Subject::Payment(index);
        let Some(request) = &payment.request else {
            let is_met = payment.paid.is_none()
                && payment.answers.iter().all(|answer| answer.status == PaymentStatus::Failed);
            findings.check_rule(
                Rule::SavedIsSettled,
                Context { subject, time: end_time },
                is_met,
                || "it has no request, but did not fail".to_owned(),
            );
            continue;
        };
        let case = Case { run, payment, request, context: Context { subject, time: request.time } };
        if run.is_honest(request.payee) {
            case.check_payee_credit(findings);
        }
        if run.is_honest(request.payer) {
            case.check_answer_time(findings, end_time);
            case.check_commit_time(findings);
            case.check_status_order(findings);
            case.check_payer_debit(findings);
            payment.answers.iter().for_each(|answer| case.check_receipt(answer, findings));
        }
    }
}

/// Counts the payments whose newest answer at the deadline has `status`.
pub(super) fn count_answers(run: &Run, status: PaymentStatus) -> usize {
    let statuses = run.payments.values().filter_map(|payment| {
        let due_time = get_answer_due_time(run, payment.request.as_ref()?);
        payment.answers.iter().rfind(|answer| answer.time <= due_time).map(|answer| answer.status)
    });
    statuses.filter(|&other| other == status).count()
}

/// Returns when the answer is due: at the deadline if the payer runs then, or else once it does.
/// Only a power loss adds time to reconnect.
fn get_answer_due_time(run: &Run, request: &Request) -> Time {
    let (payer, tolerance_us) = (run.get_node(request.payer), run.header.reply_tolerance_us);
    let find_end = |start, duration_us| {
        find_clear_window(start, duration_us, |time| payer.find_stops(time)).add_us(duration_us)
    };
    let due_time = find_end(request.deadline, tolerance_us);
    let earliest = request.time.subtract_us(run.header.time_tolerance_us.saturating_add(1));
    if payer.find_outage(earliest).is_none_or(|(start, _)| start > due_time) {
        return due_time;
    }
    find_end(request.deadline.subtract_us(RECONNECT_US), RECONNECT_US.saturating_add(tolerance_us))
}

impl Case<'_> {
    fn iter_attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.run.iter_attempts(self.payment)
    }

    fn iter_locks(&self) -> impl Iterator<Item = &Lock> {
        self.iter_attempts().flat_map(|attempt| self.run.iter_locks(attempt.hash))
    }

    fn has_status(&self, status: PaymentStatus) -> bool {
        self.payment.find_answer(status).is_some()
    }

    /// Returns whether the payee and every node on every attempt are honest.
    fn is_honest(&self) -> bool {
        self.run.is_honest(self.request.payee)
            && self.iter_attempts().all(|attempt| self.run.is_hash_honest(attempt.hash))
    }

    /// Returns whether the payer, the payee and every node on every attempt are cooperative.
    fn is_cooperative(&self) -> bool {
        [self.request.payer, self.request.payee].iter().all(|&node| self.run.is_cooperative(node))
            && self.iter_attempts().all(|attempt| self.run.is_hash_cooperative(attempt.hash))
    }

    /// Returns whether the payment is unpaid on every hop, and waits for the end of a reservation that an absent or
    /// dishonest node holds up. A committed lock on a hub channel fails only then (H10).
    fn awaits_blocked_reservation(&self) -> bool {
        let Self { run, payment, .. } = *self;
        let attempts = self.iter_attempts().filter(|attempt| {
            attempt.commit_time.is_some()
                && run.iter_locks(attempt.hash).all(|lock| lock.outcome != Outcome::Settled)
        });
        let mut reservations =
            attempts.filter_map(|it| Some(&run.reservations[it.hub_reservation_index?]));
        payment.paid.is_none()
            && reservations.any(|reservation| {
                run.is_end_blocked(reservation)
                    || !run.is_whole_path(reservation, |node| run.is_cooperative(node))
            })
    }

    fn check_answer_time(&self, findings: &mut Findings, end_time: Time) {
        let Self { run, payment, request, context } = *self;
        let due_time = get_answer_due_time(run, request);
        let answer_time = payment.answers.first().map(|answer| answer.time);
        findings.check_rule(
            Rule::AnswerByDeadline,
            context,
            answer_time.unwrap_or(end_time) <= due_time,
            || {
                let answer = answer_time.map_or("never".to_owned(), |time| format!("at {time}"));
                format!(
                    "payer {} answered {answer}; the deadline was {}",
                    request.payer, request.deadline
                )
            },
        );
        if let Some(answer) = payment.find_answer(PaymentStatus::Recovering) {
            let earliest = request.time.subtract_us(run.header.time_tolerance_us.saturating_add(1));
            let outage = run.get_node(request.payer).find_outage(earliest);
            // A client that could not reach its payer repeats a request that the payer never saw.
            let partition = find_interval(&run.get_node(request.payer).partitions, earliest);
            let is_met = outage.into_iter().chain(partition).any(|(start, _)| start <= answer.time);
            findings.check_rule(Rule::AnswerByDeadline, context, is_met, || {
                format!("payer {} answered recovering without a power loss", request.payer)
            });
        }
        let unknown_time = payment.find_answer(PaymentStatus::Unknown).map(|answer| answer.time);
        if let Some(time) = unknown_time {
            let is_met = [request.payer, request.payee].into_iter().all(|node| {
                !run.is_honest(node) || run.may_doubt_history(node, request.time, time)
            });
            findings.check_rule(Rule::AnswerByDeadline, context, is_met, || {
                format!(
                    "payer {} answered unknown, but it or its payee kept its disk",
                    request.payer
                )
            });
        }
        if run.drain_time.is_some() && self.is_cooperative() && !self.awaits_blocked_reservation() {
            let is_finished = payment.find_final_answer().is_some() || unknown_time.is_some();
            findings.check_rule(Rule::FinishedAfterDrain, context, is_finished, || {
                let status = payment.answers.last().map(|answer| answer.status);
                format!("its status at payer {} is {status:?} after the drain", request.payer)
            });
        }
    }

    /// Checks that the payer decided to pay before the client's deadline. A pause can delay the
    /// record of that decision, unless it began before the request or the payee's accept.
    fn check_commit_time(&self, findings: &mut Findings) {
        let Self { run, request, context, .. } = *self;
        let pause = find_interval(&run.get_node(request.payer).pauses, request.deadline);
        for attempt in self.iter_attempts() {
            let Some(time) = attempt.commit_time else { continue };
            let earliest_time = attempt.accept_time.unwrap_or(request.time);
            let earliest_time = earliest_time.subtract_us(run.header.reply_tolerance_us);
            let due_time = match pause {
                Some((start, _)) if start < earliest_time.min(request.deadline) => request.deadline,
                _ => get_answer_due_time(run, request),
            };
            findings.check_rule(Rule::AnswerByDeadline, context, time <= due_time, || {
                let Request { payer, deadline, .. } = request;
                format!("payer {payer} committed at {time}; the deadline was {deadline}")
            });
        }
    }

    fn check_status_order(&self, findings: &mut Findings) {
        let Self { payment, context, .. } = *self;
        let failure_time = payment.find_answer(PaymentStatus::Failed).map(|answer| answer.time);
        let mut check_status = |status, is_excused: fn(&Self, Time) -> bool, message: &str| {
            let Some(answer) = payment.find_answer(status) else { return };
            let time = failure_time.map_or(context.time, |time| time.max(answer.time));
            let is_met = failure_time.is_none() || is_excused(self, time);
            findings.check_rule(Rule::FinalStatus, Context { time, ..context }, is_met, || {
                message.to_owned()
            });
        };
        check_status(
            PaymentStatus::Saved,
            |_, _| false,
            "the payer answered both saved and failed",
        );
        check_status(
            PaymentStatus::Committed,
            Self::may_fail_after_commit,
            "the payer answered both committed and failed, with its disk intact",
        );
    }

    /// Returns whether something that lets a committed payment fail had happened by `time`.
    fn may_fail_after_commit(&self, time: Time) -> bool {
        // A restored funder may pay on a virtual channel that it had closed before (V7).
        let vouchers = self.iter_attempts().flat_map(|attempt| &attempt.vouchers);
        let start_times = vouchers.map(|it| self.run.reservations[it.reservation_index].start_time);
        let start_time = start_times.fold(self.request.time, Time::min);
        let loss_time = self.run.get_node(self.request.payer).find_disk_loss(start_time);
        !self.is_honest()
            || loss_time.into_iter().chain(self.payment.cancel_time).any(|it| it <= time)
            || self.iter_attempts().any(|attempt| self.has_missed_grace_period(attempt, time))
    }

    /// Returns whether `attempt` was committed, and by `time` its lock had waited at the payee for the whole
    /// grace period (P11).
    fn has_missed_grace_period(&self, attempt: &Attempt, time: Time) -> bool {
        let Self { run, request, .. } = *self;
        let [grace_us, _] = request.compute_grace_periods_us(&run.header, attempt.start_time);
        let mut locks = run.iter_locks(attempt.hash).filter(|it| it.receiver == request.payee);
        (attempt.commit_time.is_some() || attempt.is_commit_loaded)
            && locks.any(|lock| {
                // A crash can drop the events of an accepted lock that stays pending until the ledger refunds it.
                let end_time = match lock.outcome {
                    Outcome::Open if attempt.accept_time.is_some() => time,
                    _ => time.min(lock.get_close_time()),
                };
                end_time.get_elapsed_us(lock.sign_time) >= grace_us
                    || run
                        .claim_skip_time
                        .is_some_and(|it| (lock.sign_time..=end_time).contains(&it))
            })
    }

    fn check_receipt(&self, answer: &Answer, findings: &mut Findings) {
        if answer.status != PaymentStatus::Saved {
            return;
        }
        let result = receipt::verify_receipt(self.run, self.request, answer.receipt.as_deref());
        findings.check_rule(Rule::ValidReceipt, self.context, result.is_ok(), || {
            result.err().unwrap_or_default()
        });
    }

    /// Checks the locks that the payer offered against what its client saw.
    fn check_payer_debit(&self, findings: &mut Findings) {
        let Self { run, payment, request, context } = *self;
        let is_debit = |lock: &&Lock| {
            (lock.offerer, lock.outcome, lock.reference) == (request.payer, Outcome::Settled, None)
        };
        let debits: Vec<_> = self.iter_locks().filter(is_debit).collect();
        let list_part_cents = |lock: &&Lock| run.find_attempt(lock)?.part;
        let part_cents: Vec<u64> = debits.iter().filter_map(list_part_cents).collect();
        // Parts count as one payment as far as they add up to its amount.
        let set_count = part_cents.iter().sum::<u64>().div_ceil(request.amount.max(1)) as usize;
        let count = debits.len() - part_cents.len() + set_count;
        let is_virtual = run.find_paid_voucher(payment).is_some();
        let max_count = usize::from(!self.has_status(PaymentStatus::Failed) && !is_virtual);
        findings.check_rule(Rule::PaidAtMostOnce, context, count <= max_count, || {
            format!(
                "{count} locks or sets of payer {} are settled; expected at most {max_count}",
                request.payer
            )
        });
        // The rules on virtual channels add up what their vouchers paid.
        let Some(answer) = payment.find_answer(PaymentStatus::Saved).filter(|_| !is_virtual) else {
            return;
        };
        let settled = run.find_settled_attempt(payment).or_else(|| {
            let mut attempts = self
                .iter_attempts()
                .filter(|it| it.commit_time.is_some() || payment.has_receipt_of(it));
            attempts.find(|it| run.iter_locks(it.hash).any(|lock| run.may_be_paid(lock)))
        });
        if settled.is_some_and(|attempt| attempt.part.is_some()) {
            return self.check_saved_set(answer, &debits, findings);
        }
        if let (Some(debit), Some(fee)) = (debits.first(), answer.fee) {
            let expected = request.amount.saturating_add(fee);
            // The relays under a hub channel take their share by the funding locks, rounded up here.
            let share =
                run.find_hub_reservation(debit).map_or(0, |it| it.compute_max_fee(debit.amount));
            let paid = debit.amount.saturating_add(share);
            findings.check_rule(Rule::PaidAtMostOnce, context, paid == expected, || {
                format!("the payer paid {paid} cents; its client saw {expected}")
            });
        }
        if settled.map_or(self.is_honest(), |attempt| run.is_hash_honest(attempt.hash)) {
            let chain = settled.map(|attempt| run.list_chain(attempt)).unwrap_or_default();
            let is_met = chain.last().is_some_and(|lock| lock.receiver == request.payee)
                && chain.iter().all(|lock| run.may_be_paid(lock));
            findings.check_rule(Rule::SavedIsSettled, context, is_met, || {
                let hops: Vec<_> = chain.iter().map(|lock| (lock.receiver, lock.outcome)).collect();
                format!("it is saved, but its locks to payee {} are {hops:?}", request.payee)
            });
        }
    }

    /// Checks that the parts of a saved split payment are settled on every hop, and add up to it.
    fn check_saved_set(&self, answer: &Answer, debits: &[&Lock], findings: &mut Findings) {
        let Self { run, payment, request, context } = *self;
        if let Some(fee) = answer.fee {
            let paid: u64 = debits.iter().map(|debit| debit.amount).sum();
            let expected = request.amount.saturating_add(fee);
            findings.check_rule(Rule::PaidAtMostOnce, context, paid <= expected, || {
                format!("the payer paid {paid} cents; its client saw {expected}")
            });
        }
        if run.iter_committed_parts(payment).all(|part| run.is_hash_honest(part.hash)) {
            let settled = run.iter_committed_parts(payment).filter(|part| {
                let chain = run.list_chain(part);
                chain.last().is_some_and(|lock| lock.receiver == request.payee)
                    && chain.iter().all(|lock| run.may_be_paid(lock))
            });
            let cents: u64 = settled.filter_map(|part| part.part).sum();
            findings.check_rule(Rule::SavedIsSettled, context, cents >= request.amount, || {
                format!(
                    "it is saved, but its settled parts bring {cents} of {} cents",
                    request.amount
                )
            });
        }
    }

    /// Checks the locks that the payee received against what either client saw.
    fn check_payee_credit(&self, findings: &mut Findings) {
        let Self { run, payment, request, context } = *self;
        let is_saved = self.has_status(PaymentStatus::Saved) && run.is_honest(request.payer);
        // A dishonest payer may ask its node for another amount than its client recorded.
        let amount = match payment.paid {
            Some((_, amount)) if !run.is_honest(request.payer) => amount,
            Some((_, amount)) => amount.max(request.amount),
            None if is_saved => request.amount,
            None => return,
        };
        if run.find_paid_voucher(payment).is_some() {
            return;
        }
        let credits =
            self.iter_locks().filter(|it| run.may_be_paid(it) && it.receiver == request.payee);
        // A dishonest payer's attempts are not on record, so any of its locks may be a part.
        let (parts, wholes): (Vec<&Lock>, Vec<&Lock>) = credits.partition(|lock| {
            !run.is_honest(request.payer)
                || run.find_attempt(lock).is_some_and(|it| it.part.is_some())
        });
        let is_credited = wholes.iter().any(|lock| lock.amount >= amount)
            || parts.iter().map(|lock| lock.amount).sum::<u64>() >= amount;
        findings.check_rule(Rule::SavedIsSettled, context, is_credited, || {
            format!(
                "it is shown as paid, but no lock or set of {amount} cents to payee {} is settled",
                request.payee
            )
        });
    }
}
