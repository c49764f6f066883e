//! Hub channels: when each ends, and what its funding locks paid against its own locks.
//!
//! A hub channel has no final view and no payout. The total of its last hop takes their role: it decides the
//! locks that were unresolved at the end, and must equal the sum of the settled ones.

use std::collections::BTreeSet;

use meshpay_history::{NodeId, PaymentStatus, Time};

use crate::states::EndState;
use crate::verdict::{Context, Findings, Subject};
use crate::{Channel, FundingLock, Lock, Outcome, Payment, Reservation, Rule, Run};

const FUNDER_SIDE: usize = 0;
const HUB_SIDE: usize = 1;

impl Run {
    /// Returns the hub channel that runs on `reservation`.
    pub fn find_hub_channel(&self, reservation: &Reservation) -> Option<&Channel> {
        reservation.hub_channel_index.map(|index| &self.channels[index])
    }

    /// Returns the reservation on whose hub channel `lock` is.
    pub fn find_hub_reservation(&self, lock: &Lock) -> Option<&Reservation> {
        self.channels[lock.channel_index].reservation_index.map(|index| &self.reservations[index])
    }

    /// Returns whether the attempt that the receipt of `payment` names, or a part of its set, started on a hub channel.
    pub fn is_paid_by_hub(&self, payment: &Payment) -> bool {
        let mut attempts = self.iter_attempts(payment);
        attempts.any(|it| it.hub_reservation_index.is_some() && payment.has_receipt_of(it))
    }

    /// Iterates over the locks of the hub channel on `reservation`.
    pub(crate) fn iter_hub_locks<'a>(
        &'a self,
        reservation: &Reservation,
    ) -> impl Iterator<Item = &'a Lock> + Clone + use<'a> {
        let channel = self.find_hub_channel(reservation).into_iter();
        channel.flat_map(|it| &it.lock_indices).map(|&index| &self.locks[index])
    }

    /// Iterates over the hub locks that keep the hub from ending `reservation`, since it has not resolved them (H7).
    pub(crate) fn iter_blocking_locks<'a>(
        &'a self,
        reservation: &Reservation,
    ) -> impl Iterator<Item = &'a Lock> + use<'a> {
        self.iter_hub_locks(reservation).filter(|lock| {
            let (end, channel) = (&lock.ends[HUB_SIDE], &self.channels[lock.channel_index]);
            end.open_time.is_some() && channel.is_after_drain(end.close_time.unwrap_or(Time::MAX))
        })
    }

    /// Returns whether an absent or dishonest node holds a lock that keeps the hub from ending `reservation`.
    pub(crate) fn is_end_blocked(&self, reservation: &Reservation) -> bool {
        self.iter_blocking_locks(reservation).any(|lock| {
            // Without the payer's event, the route may continue on any channel of the hub.
            let is_route_known = self.find_attempt(lock).is_some_and(|it| !it.route.is_empty());
            !self.is_hash_cooperative(lock.hash)
                || !is_route_known && !self.has_cooperative_channels(lock.receiver)
        })
    }

    /// Iterates over the funding locks under the hub `channel` that its end at `side` offered or received.
    fn iter_own_hops<'a>(
        &'a self,
        channel: &'a Channel,
        side: usize,
    ) -> impl Iterator<Item = &'a FundingLock> + Clone {
        let reservation = channel.reservation_index.map(|index| &self.reservations[index]);
        let locks = reservation.into_iter().flat_map(|it| self.iter_funding_locks(it));
        locks.filter(move |lock| lock.nodes[side] == channel.nodes[side])
    }

    /// Returns the total with which the last hop under the hub `channel` ended, unless the ledger decides it.
    pub(crate) fn find_hub_total(&self, channel: &Channel) -> Option<u64> {
        let locks = self.iter_own_hops(channel, HUB_SIDE);
        let has_ended = locks.clone().all(|lock| !lock.is_open());
        locks.map(|lock| lock.total).max().filter(|_| has_ended)
    }

    /// Returns whether any hop of the attempt of the hub lock `lock` was reported as settled.
    pub(crate) fn is_any_hop_settled(&self, lock: &Lock) -> bool {
        self.iter_locks(lock.hash).any(|other| {
            let mut resolutions = other.ends.iter().filter_map(|end| end.resolution);
            other.outcome == Outcome::Settled || resolutions.any(|(_, it)| it == Outcome::Settled)
        })
    }

    /// Returns when the end at `side` of the hub `channel` had seen its own funding lock end.
    fn find_hop_end_time(&self, channel: &Channel, side: usize) -> Time {
        let get_end_time = |lock: &FundingLock| {
            let report = lock.ends[side].filter(|end| end.is_ended && !lock.is_open());
            report.map_or(lock.close_time, |end| end.time)
        };
        self.iter_own_hops(channel, side).map(get_end_time).max().unwrap_or(Time::MAX)
    }

    /// Iterates over the ledger channels that hold a funding lock of `reservation`.
    fn iter_path_channels<'a>(
        &'a self,
        reservation: &'a Reservation,
    ) -> impl Iterator<Item = &'a Channel> + Clone {
        self.iter_funding_locks(reservation).map(|lock| &self.channels[lock.channel_index])
    }
}

/// Derives the end of each hub channel from its funding locks, whose totals must be decided. The locks that an end
/// still held then close at that time.
pub(super) fn end_channels(run: &mut Run) {
    for reservation_index in 0..run.reservations.len() {
        let reservation = &run.reservations[reservation_index];
        let Some(index) = reservation.hub_channel_index else { continue };
        let (channel, path) = (&run.channels[index], run.iter_path_channels(reservation));
        let end_times = [FUNDER_SIDE, HUB_SIDE].map(|side| run.find_hop_end_time(channel, side));
        let forced_close_time = path.clone().filter_map(|it| it.forced_close_time).min();
        let final_view_time = path.filter_map(|it| it.final_view_time).min();
        // Only its own hop returns the channel to an end that has lost it, or ends it after the other end has.
        let loss_times = channel.ends.iter().map(EndState::get_unload_time);
        let strand_time = (loss_times.chain(end_times).min())
            .filter(|_| !run.is_whole_path(reservation, |node| run.is_cooperative(node)));

        let channel = &mut run.channels[index];
        channel.end_time = end_times[FUNDER_SIDE].min(end_times[HUB_SIDE]);
        channel.forced_close_time = forced_close_time;
        channel.final_view_time = final_view_time;
        channel.strand_time = strand_time.unwrap_or(Time::MAX);
        for &lock_index in &channel.lock_indices {
            for (end, end_time) in run.locks[lock_index].ends.iter_mut().zip(end_times) {
                if end.close_time.is_none() && end_time < Time::MAX {
                    end.close_time = end.open_time.map(|open_time| open_time.max(end_time));
                }
            }
        }
    }
}

/// Lists the ends of the open funding locks under each hub channel whose first hop is gone. No close flag can then
/// reach the hub, so only the ledger ends them (H7, H8).
pub(super) fn list_abandoned_nodes(run: &Run) -> BTreeSet<NodeId> {
    let is_open = |channel, side| run.iter_own_hops(channel, side).any(FundingLock::is_open);
    let channels =
        run.channels.iter().filter(|it| is_open(it, HUB_SIDE) && !is_open(it, FUNDER_SIDE));
    let reservations = channels.filter_map(|it| Some(&run.reservations[it.reservation_index?]));
    let locks = reservations.flat_map(|it| run.iter_funding_locks(it));
    locks.filter(|lock| lock.is_open()).flat_map(|lock| lock.nodes).collect()
}

/// Compares the totals of each hub channel's funding locks with its locks, whose outcomes must be decided.
pub(super) fn check_totals(run: &Run, findings: &mut Findings) {
    for (index, reservation) in run.reservations.iter().enumerate() {
        let Some(channel) = run.find_hub_channel(reservation) else { continue };
        let context =
            Context { subject: Subject::Reservation(index), time: reservation.start_time };
        let [funder, hub] = channel.nodes;
        if run.is_honest(funder) {
            check_funder_debit(run, reservation, channel, context, findings);
        }
        let Some(total) = run.find_hub_total(channel).filter(|_| run.is_honest(hub)) else {
            continue;
        };
        let settled_cents = sum_locks(run, reservation, |lock| lock.outcome == Outcome::Settled);
        let open_cents = sum_locks(run, reservation, |lock| lock.outcome == Outcome::Open);
        let describe_total = || {
            format!(
                "reservation {} paid hub {hub} {total} cents; the settled locks of its hub channel \
                 add up to {settled_cents}, and the open ones to {open_cents}",
                reservation.name
            )
        };
        let total = u128::from(total);
        findings.check_rule(Rule::RelayCovered, context, total >= settled_cents, describe_total);
        if run.is_honest(funder) {
            let is_met = total <= settled_cents + open_cents;
            findings.check_rule(Rule::FinalAgreement, context, is_met, describe_total);
        }
    }
}

fn sum_locks(run: &Run, reservation: &Reservation, is_included: impl Fn(&Lock) -> bool) -> u128 {
    let locks = run.iter_hub_locks(reservation).filter(|lock| is_included(lock));
    locks.map(|lock| u128::from(lock.amount)).sum()
}

/// Checks that the first hop cost the honest funder no lock of a payment that failed or was paid by another
/// attempt. A release does not exclude a lock, since it revokes no voucher (H10).
fn check_funder_debit(
    run: &Run,
    reservation: &Reservation,
    channel: &Channel,
    context: Context,
    findings: &mut Findings,
) {
    let limit = sum_locks(run, reservation, |lock| {
        let attempt = run.find_attempt(lock);
        let payment = attempt.and_then(|it| run.payments.get(&it.payment_index?));
        attempt.zip(payment).map_or(lock.outcome == Outcome::Settled, |(attempt, payment)| {
            payment.find_answer(PaymentStatus::Failed).is_none()
                && (payment.receipt_hash.is_none() || payment.has_receipt_of(attempt))
        })
    });
    let funder = channel.nodes[FUNDER_SIDE];
    let first_hops = run.iter_own_hops(channel, FUNDER_SIDE);
    let total: u128 = first_hops.map(|lock| u128::from(lock.total)).sum();
    findings.check_rule(Rule::PaidAtMostOnce, context, total <= limit, || {
        format!(
            "node {funder} paid a total of {total} cents on reservation {}; the locks of its hub \
             channel that did not fail add up to {limit}",
            reservation.name
        )
    });
}

impl Channel {
    /// Returns whether this is a hub channel that has ended before the funder's list of `sign_time` was committed.
    pub(super) fn has_ended_with_pending_list(&self, sign_time: Time) -> bool {
        let versions = &self.ends[FUNDER_SIDE].versions;
        let signed = versions.iter().rfind(|it| it.time <= sign_time).map_or(0, |it| it.version);
        self.end_time < Time::MAX && versions.last().is_none_or(|it| it.version <= signed)
    }

    /// Returns whether an exchange from `time` on must complete the pending version. A restarted hub resumes an
    /// idle hub channel only when its funder calls (H5); the lock bound covers one with an open lock.
    pub(super) fn is_exchange_expected(&self, run: &Run, time: Time) -> bool {
        let outages = &run.get_node(self.nodes[HUB_SIDE]).outages;
        let boot = outages.iter().rfind(|(start, _)| *start <= time);
        let boot_time = boot.map_or(Time(i64::MIN), |(start, _)| *start);
        let funder_change = self.ends[FUNDER_SIDE].versions.iter().rfind(|it| it.time <= time);
        self.reservation_index.is_none()
            || self.ends[HUB_SIDE].resume_times.iter().any(|it| (boot_time..=time).contains(it))
            || funder_change.is_some_and(|change| change.signed_version > change.version)
    }
}
