//! The payments that were undecided before a boot, and what the payer can know of them (S6, S8, S10).

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Payer;
use super::parts::load_parts;
use crate::engine::outbox::{Key, scan_records};
use crate::engine::{Defect, Scope};
use crate::failure::FailureReason;
use crate::keys::NodeKey;
use crate::records::{HistoryState, Payment, PaymentStatus};
use crate::store::StoreError;
use crate::terms::PaymentId;

/// How long a payer that doubts a refusal waits for resumes. A channel peer may stay away for good.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(60);

/// What the store shows of a recovering payment. Without this record it shows nothing: the request
/// was a repeat, or the store turned out to be old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Recovery {
    /// It was pending, and no channel held a lock of it.
    Unlocked,
    /// It was pending with a lock or a reservation, so a newer store may have committed it without a signature.
    Locked,
}

impl Payer {
    /// Loads the unfinished payments. The channels must be loaded. `has_reservation` tells whether a
    /// voucher, which leaves no trace on a channel, may have paid a payee.
    pub fn load_payments(
        &mut self,
        scope: &mut Scope<'_>,
        has_reservation: impl Fn(NodeKey) -> bool,
    ) -> Result<(), StoreError> {
        let first = PaymentId([0; 16]);
        let (start, end) = (Key::ActivePayment(first), Key::FinalPayment(first));
        let payments = scan_records::<Payment>(scope.store, start, end, usize::MAX)?;
        let locked = if payments.is_empty() { BTreeSet::new() } else { list_locked(scope) };
        for payment in payments {
            let (id, mut status) = (payment.order.id, payment.status.clone());
            if status == PaymentStatus::Pending {
                let is_locked = locked.contains(&id) || has_reservation(payment.order.payee);
                let recovery = if is_locked { Recovery::Locked } else { Recovery::Unlocked };
                scope.services.outbox.put(Key::PaymentRecovery(id), &recovery);
                status = if scope.services.config.has_defect(Defect::FailAfterBoot) {
                    PaymentStatus::Failed(FailureReason::Interrupted)
                } else {
                    PaymentStatus::Recovering
                };
            }
            if let Some(recovery) = scope.load(Key::PaymentRecovery(id))? {
                self.recoveries.insert(id, recovery);
            }
            self.insert_payment(scope, payment, scope.now.monotonic).parts = load_parts(scope, id)?;
            self.set_status(scope, id, status);
        }
        Ok(())
    }

    /// Fails the payments that no boot can have committed, once the channels have verified the
    /// store. It runs before every commit, so a loss of history is stored with its consequences.
    pub fn finish_recoveries(&mut self, scope: &mut Scope<'_>) {
        match scope.services.completeness.get_store_state() {
            HistoryState::Unverified => {}
            HistoryState::Lost => {
                for id in std::mem::take(&mut self.recoveries).into_keys() {
                    scope.services.outbox.delete(Key::PaymentRecovery(id));
                }
            }
            HistoryState::Complete => {
                let unlocked = self.recoveries.iter().filter(|(_, it)| **it == Recovery::Unlocked);
                for id in Vec::from_iter(unlocked.map(|(id, _)| *id)) {
                    self.set_status(scope, id, PaymentStatus::Failed(FailureReason::Interrupted));
                }
            }
        }
    }

    /// Acts on the payee's refusal of the whole recovering payment `id`. The refusal proves that it
    /// was never paid only if one of the two still has its history.
    pub(super) fn handle_payment_refusal(
        &mut self,
        scope: &mut Scope<'_>,
        id: PaymentId,
        payee_state: HistoryState,
    ) {
        use HistoryState::{Lost, Unverified};
        let store_state = scope.services.completeness.get_store_state();
        let has_record = self.recoveries.contains_key(&id) && store_state != Lost;
        let own_state = if has_record { store_state } else { scope.services.get_history_state() };
        let can_wait = scope.now.monotonic < self.active[&id].deadline + VERIFICATION_TIMEOUT;
        let status = match (own_state, payee_state) {
            (Lost, Lost) => PaymentStatus::Unknown,
            // The payer asks again, and a resume may have told by then.
            (Lost, Unverified) | (Unverified, Lost) if can_wait => return,
            (Unverified, Unverified) if can_wait && !has_record => return,
            _ => PaymentStatus::Failed(
                self.active[&id].failure.unwrap_or(FailureReason::Interrupted),
            ),
        };
        self.set_status(scope, id, status);
    }
}

/// The payments of this node of which a channel holds an open or signed lock.
fn list_locked(scope: &Scope<'_>) -> BTreeSet<PaymentId> {
    let locks = scope.channels.iter().flat_map(|channel| channel.iter_unresolved_locks());
    let own = locks.filter(|lock| lock.reference.is_none());
    own.filter_map(|lock| Some(lock.open_own_terms(&scope.services.identity)?.payment_id)).collect()
}
