//! What a voucher does to the payment that it is an attempt of (V10).

use super::Payer;
use crate::engine::Scope;
use crate::failure::FailureReason;
use crate::records::{Order, Path, PaymentStatus};
use crate::terms::{PaymentId, Receipt, Secret, SecretHash};

/// How a committed voucher has ended.
pub(in crate::engine) enum VoucherOutcome {
    Paid(Box<Receipt>),
    /// The voucher with `hash` can no longer pay the payment `id`.
    Failed {
        id: PaymentId,
        hash: SecretHash,
    },
}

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

    /// Saves or fails the payment of each voucher in `outcomes`.
    pub fn handle_voucher_outcomes(
        &mut self,
        scope: &mut Scope<'_>,
        outcomes: Vec<VoucherOutcome>,
    ) {
        for outcome in outcomes {
            match outcome {
                VoucherOutcome::Paid(receipt) => self.handle_receipt(scope, *receipt),
                VoucherOutcome::Failed { id, hash } if self.is_committed_hash(id, hash) => {
                    self.fail_payment(scope, id, FailureReason::Refused)
                }
                VoucherOutcome::Failed { .. } => {}
            }
        }
    }
}
