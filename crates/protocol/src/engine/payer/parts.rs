//! The parts of a split payment at its payer (M1, M3, M4).

use meshpay_base::Address;
use minicbor::{Decode, Encode};

use super::attempts::report_failed_attempt;
use super::{Attempt, Payer};
use crate::amount::Amount;
use crate::engine::{Scope, Services};
use crate::keys::NodeKey;
use crate::limits::INCOMPLETE_SET_TIMEOUT;
use crate::lock::{AttemptId, LockSalt, ReleaseCause};
use crate::message::{CommittedPart, CompactReceipt, Message, PartSet};
use crate::records::{Path, Payment, PaymentStatus};
use crate::state::BootNonce;
use crate::store::{Key, StoreError};
use crate::terms::{PartLabel, PaymentId, Secret};

/// A lock whose secret the payer has given out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub(super) struct CommittedLock {
    #[n(0)]
    pub secret: Secret,
    #[n(1)]
    pub first_hop: Address,
    /// The node before the payee.
    #[n(2)]
    pub last_hop: Address,
    /// [`LockSalt::NONE`] unless the lock is a part with a shared condition.
    #[cbor(n(3), default)]
    pub salt: LockSalt,
    /// What the payee receives by such a part.
    #[cbor(n(4), default)]
    pub amount: Amount,
}

impl CommittedLock {
    pub fn new(services: &Services, secret: Secret, path: &Path) -> Self {
        let last_hop = path.nodes.iter().nth_back(1).copied();
        let last_hop = last_hop.unwrap_or(services.identity.address());
        let (salt, amount) = (LockSalt::NONE, Amount::ZERO);
        Self { secret, first_hop: path.nodes[0], last_hop, salt, amount }
    }

    pub fn to_id(self) -> AttemptId {
        AttemptId::new(self.secret.to_hash(), self.salt)
    }
}

impl PartSet {
    pub(super) fn new(parts: &[CommittedLock], receipt: Option<CompactReceipt>) -> Self {
        let parts = parts.iter().map(|&CommittedLock { secret, last_hop, salt, .. }| {
            CommittedPart { secret, last_hop, salt }
        });
        Self { parts: parts.collect(), receipt }
    }
}

impl Payer {
    pub(super) fn iter_parts(&self, id: PaymentId) -> impl Iterator<Item = (&Attempt, Amount)> {
        let attempts = self.active[&id].attempts.iter().map(|attempt| &self.attempts[attempt]);
        attempts.filter_map(|attempt| Some((attempt, attempt.part?)))
    }

    /// What the open parts of the pending payment `id` leave of its amount. They never exceed it,
    /// since one proof pays them all (M1b).
    pub(super) fn get_unassigned_amount(&self, id: PaymentId) -> Amount {
        let assigned = self.iter_parts(id).map(|(_, amount)| amount).sum();
        let amount = self.active[&id].payment.order.amount;
        amount.checked_sub(assigned).expect("the parts do not exceed the amount")
    }

    /// Whether the attempts in flight can complete the pending payment `id`.
    pub(super) fn is_fully_offered(&self, id: PaymentId) -> bool {
        self.iter_parts(id).count() < self.active[&id].attempts.len()
            || self.get_unassigned_amount(id) == Amount::ZERO
    }

    /// Starts or stops the timeout of the parts of the pending payment `id`, after one started or failed.
    pub(super) fn update_set_timeout(&mut self, scope: &Scope<'_>, id: PaymentId) {
        let is_incomplete =
            self.iter_parts(id).next().is_some() && self.get_unassigned_amount(id) > Amount::ZERO;
        let running = self.incomplete_sets.get(id);
        let deadline = running.unwrap_or(scope.now.monotonic + INCOMPLETE_SET_TIMEOUT);
        self.incomplete_sets.set(id, is_incomplete.then_some(deadline));
    }

    /// Aborts the open parts of the payment `id` if it is pending, which frees the relays' funds. The payment
    /// may start another set, with another secret (M1b).
    pub fn abort_parts(&mut self, scope: &mut Scope<'_>, id: PaymentId) {
        if self.get_active_status(id) != Some(&PaymentStatus::Pending) {
            return;
        }
        let mut parts = Vec::from_iter(self.cancel_parts(scope, id).into_iter().map(|it| it.0));
        let earlier_parts = self.aborted_parts.extract_if(.., |_, it| it.terms.payment_id == id);
        parts.extend(earlier_parts.map(|(_, part)| part));
        for part in parts {
            let hop_index = part.path.nodes.len();
            report_failed_attempt(scope, part, hop_index, ReleaseCause::Expired);
        }
    }

    /// Ends the set of the pending payment `id`. Returns each part, and whether its lock was still queued.
    pub(super) fn cancel_parts(
        &mut self,
        scope: &mut Scope<'_>,
        id: PaymentId,
    ) -> Vec<(Attempt, bool)> {
        self.incomplete_sets.set(id, None);
        let parts = Vec::from_iter(self.iter_parts(id).map(|(attempt, _)| attempt.clone()));
        let cancel_part = |part: Attempt| {
            self.active.entry(id).and_modify(|it| _ = it.attempts.remove(&part.to_id()));
            let was_queued = self.cancel_attempt(scope, part.to_id());
            (part, was_queued)
        };
        parts.into_iter().map(cancel_part).collect()
    }

    /// Notes the accept of the part `attempt_id`, and commits the set if `payee_boot` has accepted all of it.
    /// An earlier boot's accept does not show that this one can settle the part (M1).
    pub(super) fn accept_part(
        &mut self,
        scope: &mut Scope<'_>,
        id: PaymentId,
        attempt_id: AttemptId,
        payee_boot: BootNonce,
    ) {
        self.attempts
            .entry(attempt_id)
            .and_modify(|attempt| attempt.accepting_boot = Some(payee_boot));
        let parts = Vec::from_iter(self.iter_parts(id).map(|(attempt, _)| attempt));
        if self.get_unassigned_amount(id) > Amount::ZERO
            || parts.iter().any(|it| it.accepting_boot != Some(payee_boot))
        {
            return;
        }
        assert_eq!(
            parts.iter().filter_map(|it| it.part).sum::<Amount>(),
            self.active[&id].payment.order.amount,
            "a committed set adds up to the payment's amount"
        );
        let locks = self.iter_parts(id).map(|(part, amount)| CommittedLock {
            salt: part.salt,
            amount,
            ..CommittedLock::new(scope.services, part.secret, &part.path)
        });
        let locks = Vec::from_iter(locks);
        let paid = self.iter_parts(id).map(|(it, amount)| it.path.to_part(amount, it.path.fee));
        let path = Path::from_parts(paid.collect());
        let status = PaymentStatus::Committed { secret: locks[0].secret, path };
        for lock in &locks {
            scope.services.trace_commit(id, lock.to_id());
        }
        // The record outlives the payment: a payee that lost its disk needs it again (M3, M4).
        scope.services.outbox.put(Key::PaymentParts(id), &locks);
        self.active.entry(id).and_modify(|active| active.parts = locks);
        self.set_status(scope, id, status);
    }

    /// Sends `payee` the receipt of each part of the payment `id`, once every first hop has settled (M4).
    pub fn return_part_receipts(
        &self,
        scope: &mut Scope<'_>,
        (payee, id): (NodeKey, PaymentId),
    ) -> Result<(), StoreError> {
        let payment = self.get_payment(&scope.services.outbox, scope.store, id)?;
        let Some(payment) = payment.filter(|it| it.order.payee == payee) else { return Ok(()) };
        let mut receipts = Vec::new();
        for part @ CommittedLock { salt, amount, last_hop, .. } in load_parts(scope, id)? {
            let Some(receipt) = scope.load(Key::PartReceipt(part.to_id()))? else {
                return Ok(());
            };
            receipts.push((receipt, PartLabel { salt, amount, last_hop }));
        }
        if !receipts.is_empty() {
            let message = Message::ReturnedParts(receipts);
            scope.services.send_to(payee, &payment.order.payee_locator, message, None);
        }
        Ok(())
    }

    /// Answers the accept of a part of the saved payment `id` to `payee` with the proof (M3). Returns whether
    /// `attempt_id` is that of such a part.
    pub(super) fn answer_saved_part(
        &self,
        scope: &mut Scope<'_>,
        (payee, id): (NodeKey, PaymentId),
        attempt_id: AttemptId,
    ) -> Result<bool, StoreError> {
        let payment = self.get_payment(&scope.services.outbox, scope.store, id)?;
        let Some(Payment { order, status: PaymentStatus::Saved { receipt, .. }, .. }) =
            payment.filter(|it| it.order.payee == payee)
        else {
            return Ok(false);
        };
        let mut set = PartSet::new(&load_parts(scope, id)?, Some(CompactReceipt::new(&receipt)));
        // A payer that has lost the list of its parts recognizes one by the hash in the receipt.
        if set.parts.is_empty()
            && receipt.terms.is_split()
            && let Some(salt) = attempt_id.find_salt(receipt.terms.hash)
        {
            let Some(secret) = scope.load(Key::SettledSecret(receipt.terms.hash))? else {
                return Ok(true);
            };
            let last_hop = scope.services.identity.address();
            set.parts.push(CommittedPart { secret, last_hop, salt });
        }
        let is_part = set.parts.iter().any(|part| part.to_id() == attempt_id);
        if is_part {
            let message = Message::Secrets { payment_id: id, set: Box::new(set) };
            scope.services.send_to(payee, &order.payee_locator, message, None);
        }
        Ok(is_part)
    }
}

/// The committed parts of the payment `id`; empty unless it was split.
pub(super) fn load_parts(
    scope: &Scope<'_>,
    id: PaymentId,
) -> Result<Vec<CommittedLock>, StoreError> {
    Ok(scope.load(Key::PaymentParts(id))?.unwrap_or_default())
}
