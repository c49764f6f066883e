//! What a voucher does to the payment that it is an attempt of (V10).

use super::Payer;
use crate::engine::Scope;
use crate::failure::FailureReason;
use crate::message::VoucherOffer;
use crate::records::{Order, Path, PaymentStatus};
use crate::terms::{PaymentId, Secret};

impl Payer {
    /// The order of the payment `id`, if that is pending.
    pub fn get_pending_order(&self, id: PaymentId) -> Option<&Order> {
        let payment = &self.active.get(&id)?.payment;
        (payment.status == PaymentStatus::Pending).then_some(&payment.order)
    }

    /// Whether the payment `id` is known and not final.
    pub fn is_active(&self, id: PaymentId) -> bool {
        self.active.contains_key(&id)
    }

    /// Notes what the payment `id` waits for, in case it times out.
    pub fn set_timeout_reason(&mut self, id: PaymentId, reason: FailureReason) {
        self.active.entry(id).and_modify(|active| active.timeout_reason = reason);
    }

    /// Commits the payment `id` to the voucher with `secret`, unless it is too late (P5). Returns
    /// whether it did.
    pub fn commit_voucher(
        &mut self,
        scope: &mut Scope<'_>,
        id: PaymentId,
        secret: Secret,
        path: Path,
    ) -> bool {
        self.expire_payments(scope);
        let is_pending = self.get_pending_order(id).is_some();
        if is_pending {
            scope.services.trace_commit(id, secret.to_hash());
            self.set_status(scope, id, PaymentStatus::Committed { secret, path });
        }
        is_pending
    }

    /// Fails the payment that is committed to `offer`, which can no longer be paid.
    pub fn fail_voucher(&mut self, scope: &mut Scope<'_>, offer: &VoucherOffer) {
        if self.is_committed_hash(offer.payment_id, offer.hash) {
            self.fail_payment(scope, offer.payment_id, FailureReason::Refused);
        }
    }
}
