//! What each funding lock paid, against the other hops and against what the clients saw.

use std::collections::{BTreeMap, HashMap};

use meshpay_history::{ChannelName, NodeId, PaymentStatus, Time};

use crate::funding::FundingEnd;
use crate::verdict::{Context, Findings, Subject};
use crate::{FundingLock, Payment, Reservation, Rule, Run};

impl Run {
    /// Iterates over the funding locks of `reservation`.
    pub fn iter_funding_locks<'a>(
        &'a self,
        reservation: &'a Reservation,
    ) -> impl Iterator<Item = &'a FundingLock> + Clone {
        reservation.lock_indices.iter().map(|&index| &self.funding_locks[index])
    }

    /// Returns whether `is_met` holds for every node on the path of `reservation`.
    pub(crate) fn is_whole_path(
        &self,
        reservation: &Reservation,
        is_met: impl Fn(NodeId) -> bool,
    ) -> bool {
        let lock_nodes = self.iter_funding_locks(reservation).flat_map(|lock| lock.nodes);
        reservation.route.iter().copied().chain(reservation.funder).chain(lock_nodes).all(is_met)
    }
}

/// Sets each funding lock's `total` and `close_time`.
pub(super) fn decide_totals(run: &mut Run, findings: &mut Findings) {
    let mut unreported_indices = Vec::new();
    for index in 0..run.funding_locks.len() {
        let (total, close_time, is_reported) = decide_total(run, index, findings);
        let lock = &mut run.funding_locks[index];
        (lock.total, lock.close_time) = (total, close_time);
        unreported_indices.extend((!is_reported).then_some(index));
    }
    // The final agreement rule compares this guess with the channel's balances.
    for index in unreported_indices {
        let reservation_index = run.funding_locks[index].reservation_index;
        let reservation = &run.reservations[reservation_index];
        let payments = reservation.payment_indices.iter().map(|index| &run.payments[index]);
        let vouchers =
            payments.filter_map(|it| run.find_paid_voucher(it)).flat_map(|it| &it.vouchers);
        let own_vouchers = vouchers.filter(|it| it.reservation_index == reservation_index);
        let lock_totals = run.iter_funding_locks(reservation).map(|lock| lock.total);
        let hub_locks = run.iter_hub_locks(reservation).filter(|lock| run.is_any_hop_settled(lock));
        let hub_total = hub_locks.fold(0u64, |sum, lock| sum.saturating_add(lock.amount));
        let total =
            lock_totals.chain(own_vouchers.map(|voucher| voucher.total)).chain([hub_total]).max();
        run.funding_locks[index].total = total.unwrap_or(0);
    }
}

/// Returns the total and close time of the lock at `index`, and whether an end reported that total
/// as its last.
fn decide_total(run: &Run, index: usize, findings: &mut Findings) -> (u64, Time, bool) {
    let lock = &run.funding_locks[index];
    let channel = &run.channels[lock.channel_index];
    let context = Context { subject: Subject::FundingLock(index), time: lock.sign_time };
    let reports: Vec<(NodeId, FundingEnd)> = lock
        .nodes
        .into_iter()
        .zip(lock.ends)
        .filter_map(|(node, end)| Some((node, end?)))
        .collect();
    let get_end_state = |node| &channel.ends[channel.get_side(node)];
    let is_lasting =
        |&(node, end): &(NodeId, FundingEnd)| run.get_node(node).find_disk_loss(end.time).is_none();
    let lasting_ends = || reports.iter().filter(|it| is_lasting(it)).map(|&(_, end)| end);
    let final_totals: Vec<_> = lasting_ends().filter(|it| it.is_ended).map(|it| it.total).collect();
    if let [offered, received] = final_totals[..] {
        findings.check_rule(Rule::AtomicOutcome, context, offered == received, || {
            let lock = lock.describe(run);
            format!("{lock} ended with {offered} at its offerer and {received} at its receiver")
        });
    }
    let Some(last_time) = reports.iter().map(|(_, end)| end.time).max() else {
        // A signed list that no end committed still binds at a unilateral close (C1, L7).
        return (
            0,
            if run.is_channel_cooperative(channel) { lock.sign_time } else { Time::MAX },
            true,
        );
    };
    let is_held = |&(node, end): &(NodeId, FundingEnd)| {
        !end.is_ended && end.resume_count == get_end_state(node).resume_times.len()
    };
    if let Some(total) = reports.iter().filter(|it| is_held(it)).map(|(_, end)| end.total).max() {
        return (total, Time::MAX, true);
    }
    let ended_reports = reports.iter().filter(|(_, end)| end.is_ended);
    if let Some((_, end)) = ended_reports.max_by_key(|it| (is_lasting(it), it.1.time)) {
        return (end.total, last_time, true);
    }
    // A power loss excuses a missing report only if it cost the end the record of a version.
    let is_excused =
        reports.iter().all(|&(node, end)| get_end_state(node).has_gap(end.time, Time::MAX));
    findings.check_rule(Rule::NothingForgotten, context, is_excused, || {
        format!("{} left the channel without an end", lock.describe(run))
    });
    (reports.iter().map(|(_, end)| end.total).max().unwrap_or(0), last_time, false)
}

/// Applies the rules on whole virtual channels.
pub(super) fn check_reservations(
    run: &Run,
    channel_names: &HashMap<ChannelName, usize>,
    findings: &mut Findings,
) {
    for (index, reservation) in run.reservations.iter().enumerate() {
        let context =
            Context { subject: Subject::Reservation(index), time: reservation.start_time };
        check_locks(run, reservation, findings);
        check_relays(run, reservation, channel_names, findings);
        if reservation.hub_channel_index.is_none() {
            check_beneficiary_credit(run, index, context, findings);
            check_funder_debit(run, index, context, findings);
        }
    }
}

/// Checks that among cooperative nodes every lock ends in the drain, all with one claim.
fn check_locks(run: &Run, reservation: &Reservation, findings: &mut Findings) {
    // Without the funder's event, the route may continue on any channel of a node that has a lock.
    let is_cooperative = |node| {
        run.is_cooperative(node)
            && (!reservation.route.is_empty() || run.has_cooperative_channels(node))
    };
    if !run.is_whole_path(reservation, is_cooperative) {
        return;
    }
    let is_blocked = run.is_end_blocked(reservation);
    let locks = run.iter_funding_locks(reservation);
    let ended_locks = locks.filter(|lock| !lock.is_open());
    let total = ended_locks.map(|lock| lock.total).max().unwrap_or(0);
    for &index in &reservation.lock_indices {
        let lock = &run.funding_locks[index];
        let context = Context { subject: Subject::FundingLock(index), time: lock.sign_time };
        let channel = &run.channels[lock.channel_index];
        if run.drain_time.is_some() && run.is_channel_cooperative(channel) && !is_blocked {
            let is_met = !channel.is_after_drain(lock.close_time);
            findings.check_rule(Rule::LockBound, context, is_met, || {
                format!("{} is open after the drain", lock.describe(run))
            });
        }
        if !lock.is_open() && lock.ends.iter().any(Option::is_some) {
            findings.check_rule(Rule::AtomicOutcome, context, lock.total == total, || {
                let (description, own_total) = (lock.describe(run), lock.total);
                format!("{description} ended with {own_total}, and another hop with {total}")
            });
        }
    }
}

/// Checks that an honest relay's incoming lock paid it at least what its outgoing locks cost.
fn check_relays(
    run: &Run,
    reservation: &Reservation,
    channel_names: &HashMap<ChannelName, usize>,
    findings: &mut Findings,
) {
    let mut forwarded_cents = BTreeMap::<_, u128>::new();
    for &index in &reservation.lock_indices {
        let lock = &run.funding_locks[index];
        let [relay, _] = lock.nodes;
        let Some((name, lock_index)) = lock.reference.filter(|_| run.is_honest(relay)) else {
            continue;
        };
        let location = (channel_names.get(&name).copied(), lock_index, relay);
        let cost = forwarded_cents.entry(location).or_default();
        *cost += u128::from(lock.compute_payout());
        let is_covered = *cost == 0
            || run.iter_funding_locks(reservation).any(|upstream| {
                // The ledger decides an open lock, and the node balance rule checks the result.
                let income =
                    if upstream.is_open() { upstream.amount } else { upstream.compute_payout() };
                (Some(upstream.channel_index), upstream.index, upstream.nodes[1]) == location
                    && *cost <= u128::from(income)
            });
        let context = Context { subject: Subject::FundingLock(index), time: lock.sign_time };
        findings.check_rule(Rule::RelayCovered, context, is_covered, || {
            format!("{} paid {cost} cents, but no incoming lock covers that", lock.describe(run))
        });
    }
}

/// Sums what the payments that pass `is_included` took from the reservation at `index`. For one that no
/// voucher is known to have paid, that is the most that any of its vouchers offered there.
fn sum_payments(run: &Run, index: usize, is_included: impl Fn(&Payment) -> bool) -> u128 {
    let find_part = |payment: &Payment| {
        let (amount, paid) = (payment.request?.amount, run.find_paid_voucher(payment));
        let paid = paid.filter(|_| is_paid_on(run, payment, index));
        let attempts =
            run.iter_attempts(payment).filter(|it| paid.is_none_or(|paid| paid.hash == it.hash));
        let vouchers =
            attempts.flat_map(|it| &it.vouchers).filter(|it| it.reservation_index == index);
        vouchers.map(|voucher| u128::from(voucher.part.unwrap_or(amount))).max()
    };
    let payments = run.reservations[index].payment_indices.iter().map(|it| &run.payments[it]);
    payments.filter(|it| is_included(it)).filter_map(find_part).sum()
}

/// Returns whether a voucher on the reservation at `index` paid `payment`.
fn is_paid_on(run: &Run, payment: &Payment, index: usize) -> bool {
    let attempt = run.find_paid_voucher(payment);
    attempt.is_some_and(|it| it.vouchers.iter().any(|voucher| voucher.reservation_index == index))
}

/// Checks that the last hop paid an honest beneficiary for every payment that a client saw paid.
fn check_beneficiary_credit(run: &Run, index: usize, context: Context, findings: &mut Findings) {
    let reservation = &run.reservations[index];
    let Some(beneficiary) = reservation.get_beneficiary().filter(|&node| run.is_honest(node))
    else {
        return;
    };
    let is_funder_honest = reservation.funder.is_some_and(|node| run.is_honest(node));
    let expected = sum_payments(run, index, |payment| {
        is_paid_on(run, payment, index) && (is_funder_honest || payment.paid.is_some())
    });
    let locks = run.iter_funding_locks(reservation).filter(|lock| lock.nodes[1] == beneficiary);
    let totals = locks.map(|lock| if lock.is_open() { lock.capacity } else { lock.total });
    let total = totals.max().unwrap_or(0);
    findings.check_rule(Rule::SavedIsSettled, context, u128::from(total) >= expected, || {
        format!(
            "vouchers for {expected} cents on reservation {} are shown as paid, but its lock to \
             node {beneficiary} pays {total}",
            reservation.name
        )
    });
}

/// Checks that the first hop cost an honest funder no payment that failed or was paid otherwise.
fn check_funder_debit(run: &Run, index: usize, context: Context, findings: &mut Findings) {
    let reservation = &run.reservations[index];
    let Some(funder) = reservation.funder.filter(|&node| run.is_honest(node)) else { return };
    let limit = sum_payments(run, index, |payment| {
        payment.find_answer(PaymentStatus::Failed).is_none()
            && (payment.receipt_hash.is_none() || is_paid_on(run, payment, index))
    });
    let locks = run.iter_funding_locks(reservation).filter(|lock| lock.nodes[0] == funder);
    let total: u128 = locks.map(|lock| u128::from(lock.total)).sum();
    findings.check_rule(Rule::PaidAtMostOnce, context, total <= limit, || {
        format!(
            "node {funder} paid a total of {total} cents on reservation {}; its vouchers that did \
             not fail add up to {limit}",
            reservation.name
        )
    });
}
