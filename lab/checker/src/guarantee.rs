//! Separates the findings that a fault outside the guarantee can explain. Such a fault excuses only
//! what was unresolved when it happened or came later, and a loss only up to what it put at risk.

use std::collections::{BTreeMap, HashMap};

use meshpay_history::{NodeId, PaymentStatus, Time};

use crate::verdict::Subject;
use crate::{Attempt, Channel, Finding, Lock, Outcome, Payment, Request, Reservation, Rule, Run};

/// The rules that hold whichever disks are lost.
const UNCONDITIONAL_RULES: [Rule; 4] =
    [Rule::ValidReceipt, Rule::ConstantTotal, Rule::AnswerByDeadline, Rule::FinishedAfterDrain];

/// A fault after which a channel may have returned to an older state.
pub(crate) struct Exclusion {
    pub time: Time,
    pub description: String,
}

impl Channel {
    /// Returns the fault that had put the channel outside the guarantee by `time`.
    fn find_fault(&self, time: Time) -> Option<String> {
        let exclusion = self.exclusions.first().filter(|exclusion| exclusion.time <= time);
        exclusion.map(|exclusion| exclusion.description.clone())
    }
}

/// Sets `payment_index` and `fault` of each finding.
pub(crate) fn attribute_findings(run: &Run, findings: &mut [Finding]) {
    // Per node, the payments with a finding that a fault of their payer and payee excuses.
    let mut excused_payments = HashMap::<NodeId, BTreeMap<u32, String>>::new();
    for finding in findings.iter_mut() {
        (finding.payment_index, finding.fault) = match finding.subject {
            Subject::Run | Subject::Shortfall { .. } => continue,
            Subject::Channel(index) => (None, run.channels[index].find_fault(finding.time)),
            Subject::Payment(index) => {
                let payment = &run.payments[&index];
                let is_status = finding.rule == Rule::FinalStatus;
                let time = if is_status { finding.time } else { get_last_change(run, payment) };
                let party_fault = payment.request.and_then(|request| {
                    find_party_fault(run, &request, time).or_else(|| {
                        find_split_fault(run, payment, &request, time).filter(|_| !is_status)
                    })
                });
                if let (Some(request), Some(fault)) = (payment.request, &party_fault) {
                    for node in [request.payer, request.payee] {
                        excused_payments.entry(node).or_default().insert(index, fault.clone());
                    }
                }
                // The payer's or the payee's disk keeps a final status, whatever a channel loses.
                let is_reversal = is_status && payment.find_answer(PaymentStatus::Saved).is_some();
                let mut attempts = run.iter_attempts(payment).filter(|_| !is_reversal);
                let channel_fault = attempts.find_map(|it| find_attempt_fault(run, it, time));
                let request = payment.request.filter(|_| finding.rule == Rule::FinalInvoice);
                let till_fault =
                    request.and_then(|it| find_till_fault(run, payment, &it, finding.time));
                (Some(index), party_fault.or(channel_fault).or(till_fault))
            }
            Subject::FundingLock(index) => {
                let reservation = &run.reservations[run.funding_locks[index].reservation_index];
                let mut hub_locks = run
                    .iter_blocking_locks(reservation)
                    .filter(|_| finding.rule == Rule::LockBound);
                let hub_fault = hub_locks.find_map(|lock| find_hash_fault(run, lock));
                (None, find_path_fault(run, reservation, Time::MAX).or(hub_fault))
            }
            Subject::Reservation(index) => {
                let reservation = &run.reservations[index];
                let end_fault = list_end_faults(run, reservation).into_iter().next();
                (None, end_fault.or_else(|| find_path_fault(run, reservation, Time::MAX)))
            }
            Subject::Lock(index) => {
                let lock = &run.locks[index];
                let payment_index = run.find_attempt(lock).and_then(|it| it.payment_index);
                (payment_index, find_hash_fault(run, lock))
            }
        };
        finding.fault.take_if(|_| UNCONDITIONAL_RULES.contains(&finding.rule));
    }
    for finding in findings {
        if let Subject::Shortfall { node, cents } = finding.subject {
            let payments = excused_payments.remove(&node).unwrap_or_default();
            finding.fault = find_shortfall_fault(run, node, cents, payments);
        }
    }
}

/// Returns a fault of `node`, if its faults together put at least `shortfall_cents` at risk: a
/// channel's total for each return to an older state, the cost of each of `payments`, and a virtual
/// channel's capacity for each fault of its ends, but no more than the locks of its hub channel.
fn find_shortfall_fault(
    run: &Run,
    node: NodeId,
    shortfall_cents: u128,
    payments: BTreeMap<u32, String>,
) -> Option<String> {
    let channels = run.get_node(node).channel_indices.iter().map(|&index| &run.channels[index]);
    let channel_risks = channels.flat_map(|channel| {
        channel.exclusions.iter().map(|it| (channel.get_total(), it.description.clone()))
    });
    let payment_risks = payments.into_iter().map(|(index, fault)| {
        let payment = &run.payments[&index];
        let fee = run.get_max_fee(payment);
        let amount = payment.request.map_or(0, |request| request.amount);
        (u128::from(amount) + u128::from(fee), fault)
    });
    let is_end = |it: &&Reservation| match run.find_hub_channel(it) {
        Some(channel) => channel.nodes.contains(&node),
        None => [it.funder, it.get_beneficiary()].contains(&Some(node)),
    };
    let reservation_risks = run.reservations.iter().filter(is_end).flat_map(|reservation| {
        let capacity = run
            .find_hub_channel(reservation)
            .map_or(reservation.capacity, |it| it.opening_balances[0]);
        let mut remaining_cents = match reservation.hub_channel_index {
            Some(_) => {
                run.iter_hub_locks(reservation).fold(0u64, |sum, it| sum.saturating_add(it.amount))
            }
            None => u64::MAX,
        };
        list_end_faults(run, reservation).into_iter().map(move |fault| {
            let cents = capacity.min(remaining_cents);
            remaining_cents -= cents;
            (u128::from(cents) + u128::from(reservation.compute_max_fee(cents)), fault)
        })
    });
    let (risks, faults): (Vec<u128>, Vec<String>) =
        channel_risks.chain(payment_risks).chain(reservation_risks).unzip();
    faults.into_iter().next().filter(|_| shortfall_cents <= risks.iter().sum())
}

/// Returns when `payment` last changed: a new status, or the end of a lock. It is [`Time::MAX`] if
/// the payment is not final.
fn get_last_change(run: &Run, payment: &Payment) -> Time {
    let statuses = [PaymentStatus::Saved, PaymentStatus::Failed];
    let answer_times = statuses.iter().filter_map(|&it| Some(payment.find_answer(it)?.time));
    let locks = run.iter_attempts(payment).flat_map(|attempt| run.iter_locks(attempt.hash));
    let other_times = locks.map(Lock::get_close_time).chain(payment.paid.map(|(time, _)| time));
    other_times.fold(answer_times.max().unwrap_or(Time::MAX), Time::max)
}

/// Returns a fault that any lock of the attempt of `lock` outlasted.
fn find_hash_fault(run: &Run, lock: &Lock) -> Option<String> {
    run.iter_locks(lock.hash).find_map(|lock| find_lock_fault(run, lock, Time::MAX))
}

/// Returns a fault, up to `time`, that `lock` outlasted: of its own channel, of one under that hub channel, or of the next one of
/// its route, for whose resume it waits (S4). What payer and payee lose excuses no lock: each
/// channel that keeps one copy keeps its locks.
fn find_lock_fault(run: &Run, lock: &Lock, time: Time) -> Option<String> {
    let route = run.find_attempt(lock).map_or(&[][..], |attempt| &attempt.route);
    let next_node = route.iter().skip_while(|&&node| node != lock.receiver).nth(1);
    let next_channel = next_node.and_then(|&node| run.find_channel(lock.receiver, node));
    let mut channels = [&run.channels[lock.channel_index]].into_iter().chain(next_channel);
    let reservation = run.find_hub_reservation(lock);
    let fault = channels.find_map(|channel| channel.find_fault(time.min(lock.get_close_time())));
    fault.or_else(|| find_path_fault(run, reservation?, time.min(lock.get_close_time())))
}

fn find_attempt_fault(run: &Run, attempt: &Attempt, time: Time) -> Option<String> {
    if attempt.vouchers.is_empty() {
        return run.iter_locks(attempt.hash).find_map(|lock| find_lock_fault(run, lock, time));
    }
    let mut reservations =
        attempt.vouchers.iter().map(|it| &run.reservations[it.reservation_index]);
    reservations.find_map(|reservation| find_path_fault(run, reservation, time))
}

/// Returns a fault of a channel on the path of `reservation`, up to `time`, that one of its funding
/// locks outlasted.
fn find_path_fault(run: &Run, reservation: &Reservation, time: Time) -> Option<String> {
    let close_time = run.iter_funding_locks(reservation).map(|lock| lock.close_time).max()?;
    let senders = reservation.funder.iter().chain(&reservation.route);
    senders.zip(&reservation.route).find_map(|(&sender, &receiver)| {
        run.find_channel(sender, receiver)?.find_fault(time.min(close_time))
    })
}

/// Lists the disk losses of the beneficiary that may have cost it claims: those during the life of
/// `reservation`, unless the funder is cooperative and keeps its disk for that long, and so keeps them too.
/// An absent funder excuses no lock that the beneficiary has ended (V14).
/// For a hub, those are the faults that may have returned its hub channel to an older state.
fn list_end_faults(run: &Run, reservation: &Reservation) -> Vec<String> {
    if let Some(channel) = run.find_hub_channel(reservation) {
        return channel.exclusions.iter().map(|it| it.description.clone()).collect();
    }
    let (Some(funder), Some(beneficiary)) = (reservation.funder, reservation.get_beneficiary())
    else {
        return Vec::new();
    };
    let close_times = run.iter_funding_locks(reservation).map(|lock| lock.close_time);
    let payments = reservation.payment_indices.iter().map(|index| &run.payments[index]);
    let end_time = close_times.chain(payments.map(|it| get_last_change(run, it))).max();
    let life = reservation.start_time..=end_time.unwrap_or(reservation.start_time);
    let funder_loss = run.get_node(funder).find_disk_loss(reservation.start_time);
    let is_absent = run.get_node(funder).find_departure().is_some();
    let has_waited =
        run.iter_funding_locks(reservation).any(|it| it.nodes[1] == beneficiary && it.is_open());
    let funder_fault = match funder_loss.filter(|time| life.contains(time)) {
        Some(time) => format!("lost its disk at {time}"),
        None if !run.is_honest(funder) => "is dishonest".to_owned(),
        None if is_absent && has_waited => "is absent".to_owned(),
        None => return Vec::new(),
    };
    let loss_times =
        run.get_node(beneficiary).disk_loss_times.iter().filter(|it| life.contains(it));
    let describe_fault = |time| {
        format!(
            "beneficiary {beneficiary} lost its disk at {time}, and funder {funder} {funder_fault}"
        )
    };
    loss_times.map(describe_fault).collect()
}

/// Returns the fault, from the request up to `time`, after which neither the payer nor an honest
/// payee knew of the payment.
fn find_party_fault(run: &Run, request: &Request, time: Time) -> Option<String> {
    let (payer, payee) = (request.payer, request.payee);
    let find_loss = |node| run.get_node(node).find_disk_loss(request.time).filter(|&it| it <= time);
    let payer_time = find_loss(payer)?;
    match find_loss(payee) {
        Some(payee_time) => Some(format!(
            "payer {payer} and payee {payee} lost their disks at {payer_time} and {payee_time}"
        )),
        None => (!run.is_honest(payee)).then(|| {
            format!("payer {payer} lost its disk at {payer_time} and payee {payee} is dishonest")
        }),
    }
}

/// Returns the payee's disk loss, up to `time`, that may have left a part of a split `payment`
/// without its secret: neither the payer nor a relay returns it (M3), or the payee lacks the lock and that part's last
/// relay does not show it.
fn find_split_fault(run: &Run, payment: &Payment, request: &Request, time: Time) -> Option<String> {
    let secret_time = run.iter_committed_parts(payment).filter_map(|it| it.secret_time).min()?;
    let loss_time =
        run.get_node(request.payee).find_disk_loss(secret_time).filter(|&it| it <= time)?;
    let parts = run.iter_committed_parts(payment).filter(|part| {
        let payee = run.get_node(request.payee);
        part.last_accept_time.is_none_or(|time| payee.find_disk_loss(time).is_some())
    });
    let last_locks =
        parts.flat_map(|part| run.iter_locks(part.hash)).filter(|it| it.receiver == request.payee);
    let mut unsettled = last_locks.filter(|lock| lock.outcome != Outcome::Settled);
    let mut locks = run.iter_committed_parts(payment).flat_map(|part| run.iter_locks(part.hash));
    // A dishonest payer can abort the open part before a relay files the proof.
    let has_proof = run.is_cooperative(request.payer)
        || run.is_honest(request.payer) && locks.any(|lock| is_proof_kept(run, request, lock));
    let is_cooperative = has_proof && unsettled.all(|lock| run.is_cooperative(lock.offerer));
    (!is_cooperative).then(|| {
        let payee = request.payee;
        format!("payee {payee} of a split payment lost its disk at {loss_time}, and its payer or the last relay of an unsettled part is dishonest or absent")
    })
}

/// Returns whether `lock` is a settled last hop of `request` whose relay has to file the proof (M3e): it is cooperative,
/// keeps its disk, and has signed no list that could drop the lock before the payee's last disk loss.
fn is_proof_kept(run: &Run, request: &Request, lock: &Lock) -> bool {
    let channel = &run.channels[lock.channel_index];
    let versions = &channel.ends[channel.get_side(lock.offerer)].versions;
    let settle_time = lock.ends[0].close_time.unwrap_or(Time::MAX);
    let Some(settled) = versions.iter().find(|it| it.time >= settle_time) else { return false };
    let loss_time = run.get_node(request.payee).disk_loss_times.last();
    let mut before_loss = versions.iter().filter(|it| Some(&it.time) <= loss_time);
    (lock.receiver, lock.outcome) == (request.payee, Outcome::Settled)
        && run.is_cooperative(lock.offerer)
        && run.get_node(lock.offerer).find_disk_loss(request.time).is_none()
        && before_loss.all(|it| it.signed_version <= settled.version)
}

/// Returns a fault, from the request up to `time`, that kept the last hop of `payment` from telling the
/// payee that its copy of the invoice is old. A store without the invoice needs no channel to tell (S10).
fn find_till_fault(run: &Run, payment: &Payment, request: &Request, time: Time) -> Option<String> {
    let period = request.time..=time;
    run.get_node(request.payee).stale_disk_times.iter().find(|it| period.contains(it))?;
    let locks = run.iter_attempts(payment).flat_map(|attempt| run.iter_locks(attempt.hash));
    let last_locks = locks.filter(|lock| lock.receiver == request.payee);
    let mut exclusions = last_locks.flat_map(|lock| &run.channels[lock.channel_index].exclusions);
    Some(exclusions.find(|it| period.contains(&it.time))?.description.clone())
}
