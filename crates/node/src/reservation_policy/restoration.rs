//! Opens the reservations again that were closed for a payment that then failed.

use meshpay_protocol::text::Contact;
use meshpay_protocol::{Amount, PaymentId, PaymentStatus, ReservationId, ReservationView};
use serde::{Deserialize, Serialize};

use super::funds::get_unspent;
use super::{Action, Funds, Origin, ReservationPolicy};

/// A reservation that was closed for the payment `payment_id`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Restoration {
    payment_id: PaymentId,
    closed_id: ReservationId,
    pub payee: Contact,
    capacity: Amount,
    /// The user's switch at the close. Only turning it off later cancels the restoration.
    was_enabled: bool,
}

impl ReservationPolicy {
    /// Records that the reservation `view` is closed for the payment `payment_id`.
    pub(super) fn add_restoration(&mut self, payment_id: PaymentId, view: &ReservationView) {
        let Some(payee) = self.record.find_contact(view.peer.to_address()).cloned() else { return };
        let (closed_id, capacity, was_enabled) = (view.id, get_unspent(view), self.is_enabled());
        let restoration = Restoration { payment_id, closed_id, payee, capacity, was_enabled };
        self.record.release.restorations.push(restoration);
    }

    /// Removes the restorations whose payment is final and whose money has returned. Returns what opens
    /// those of the failed payments.
    pub(super) fn take_due_restorations(
        &mut self,
        funds: &Funds,
        find_status: impl Fn(PaymentId) -> Option<PaymentStatus>,
    ) -> Vec<Action> {
        let mut actions = Vec::new();
        for restoration in std::mem::take(&mut self.record.release.restorations) {
            let status = find_status(restoration.payment_id);
            if status.as_ref().is_some_and(|status| !status.is_final())
                || funds.reservations.iter().any(|view| view.id == restoration.closed_id)
            {
                self.record.release.restorations.push(restoration);
            } else if let Some(PaymentStatus::Failed(..)) = status
                && let Some(origin) = Origin::from_id(restoration.closed_id)
            {
                let Restoration { payee, capacity, was_enabled, .. } = restoration;
                let is_blocked = self.record.is_blocked(payee.key.to_address(), funds.time);
                let action = Action::Open { payee, capacity, origin };
                if self.is_allowed(funds.time, &action) || !was_enabled && !is_blocked {
                    actions.push(action);
                }
            }
        }
        actions
    }
}
