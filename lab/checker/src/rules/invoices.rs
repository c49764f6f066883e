//! What the payee's client saw of each invoice, against itself and against the payment.

use meshpay_history::InvoiceStatus::{Cancelled, Checking, Expired, Paid, Unknown};
use meshpay_history::{InvoiceStatus, NodeId, PaymentStatus, Time};

use crate::verdict::{Context, Findings, Subject};
use crate::{Payment, Request, Rule, Run};

/// Applies the invoice rules to each requested payment whose payee is honest.
pub(super) fn check_invoices(run: &Run, findings: &mut Findings) {
    for (&index, payment) in &run.payments {
        let Some(request) = payment.request.filter(|it| run.is_honest(it.payee)) else { continue };
        let Some(&(time, _)) = payment.invoice_statuses.last() else { continue };
        let context = Context { subject: Subject::Payment(index), time };
        let defect = find_defect(run, payment, &request);
        findings.check_rule(Rule::FinalInvoice, context, defect.is_none(), || {
            let statuses = payment.invoice_statuses.iter();
            let statuses: Vec<_> = statuses.map(|(time, it)| format!("{it:?} at {time}")).collect();
            format!("its invoice {}: {}", defect.unwrap_or_default(), statuses.join(", "))
        });
    }
}

fn find_defect(run: &Run, payment: &Payment, request: &Request) -> Option<&'static str> {
    let statuses = &payment.invoice_statuses;
    let (&(creation_time, _), &(_, last_status)) = (statuses.first()?, statuses.last()?);
    let has_lost_disk = |start: Time, end: Time| {
        run.get_node(request.payee).find_disk_loss(start).is_some_and(|time| time <= end)
    };
    let has_status = |expected: InvoiceStatus| statuses.iter().any(|&(_, it)| it == expected);
    let is_saved = payment.find_answer(PaymentStatus::Saved).is_some();
    let is_paid =
        has_status(Paid) || payment.paid.is_some() || (is_saved && run.is_honest(request.payer));
    let is_changed = statuses.iter().zip(statuses.iter().skip(1)).any(
        |(&(time, status), &(next_time, next_status))| {
            matches!(status, Paid | Expired | Cancelled)
                && next_status != status
                && !has_lost_disk(time, next_time)
        },
    );
    // Only the channel peers can tell a restarted payee that its disk is current.
    let payee = run.get_node(request.payee);
    let is_verifiable = run.has_cooperative_channels(request.payee);
    let is_guessed = statuses.iter().any(|&(time, status)| {
        let has_restarted =
            payee.find_outage(creation_time).is_some_and(|(start, _)| start <= time);
        let may_be_unknown = run.may_doubt_history(request.payee, creation_time, time)
            || (has_restarted && (!is_verifiable || run.has_funder_lost_disk(request.payee, time)));
        status == Unknown && !may_be_unknown
    });
    let is_settled = run.drain_time.is_some()
        && run.is_cooperative(request.payer)
        && run.has_cooperative_channels(request.payee);
    if is_paid && (has_status(Expired) || has_status(Cancelled)) {
        Some("was shown as not paid, but is paid")
    } else if is_changed {
        Some("changed a final status, with the payee's disk intact")
    } else if is_guessed {
        Some("is unknown to a payee that could know")
    } else if is_settled
        && last_status == Checking
        && !run.may_hide_voucher(request.payee, creation_time)
    {
        Some("is still being checked after the drain")
    } else if is_settled
        && is_paid
        && last_status != Paid
        && !has_lost_disk(creation_time, Time::MAX)
    {
        Some("is paid, but not shown as paid")
    } else {
        None
    }
}

impl Run {
    /// Returns whether the funder of a direct reservation at `payee` has lost its disk between its opening and `time`, or
    /// has detected an earlier loss only in a later boot. It can then not show a restarted `payee` that no voucher paid
    /// an invoice (V15h).
    fn has_funder_lost_disk(&self, payee: NodeId, time: Time) -> bool {
        self.reservations.iter().any(|reservation| {
            let start_time = reservation.start_time;
            reservation.hub_channel_index.is_none()
                && reservation.get_beneficiary() == Some(payee)
                && reservation.funder.is_some_and(|funder| {
                    self.get_node(funder).find_disk_loss(start_time).is_some_and(|it| it <= time)
                        || self.has_detected_loss_after_restart(funder, start_time, time)
                })
        })
    }

    /// Returns whether a channel showed `node` a disk loss between its first restart after `start` and `end`. The node
    /// cannot tell whether that loss precedes `start`.
    fn has_detected_loss_after_restart(&self, node: NodeId, start: Time, end: Time) -> bool {
        let Some((_, boot_time)) = self.get_node(node).find_outage(start) else { return false };
        self.get_node(node).channel_indices.iter().any(|&index| {
            let channel = &self.channels[index];
            let detection_times = &channel.ends[channel.get_side(node)].loss_detection_times;
            detection_times.iter().any(|time| (boot_time..=end).contains(time))
        })
    }

    /// Returns whether only a funder that is not cooperative knows if a voucher paid the invoice that
    /// `payee` created at `creation_time`: its funding lock precedes the payee's next boot, and is still
    /// open (V15).
    fn may_hide_voucher(&self, payee: NodeId, creation_time: Time) -> bool {
        let Some((_, boot_time)) = self.get_node(payee).find_outage(creation_time) else {
            return false;
        };
        let locks = self.funding_locks.iter().filter(|lock| lock.nodes[1] == payee);
        locks.filter(|lock| lock.is_open() && lock.sign_time <= boot_time).any(|lock| {
            let reservation = &self.reservations[lock.reservation_index];
            reservation.hub_channel_index.is_none()
                && reservation.get_beneficiary().is_none_or(|beneficiary| beneficiary == payee)
                && reservation.funder.is_none_or(|funder| !self.is_cooperative(funder))
        })
    }
}
