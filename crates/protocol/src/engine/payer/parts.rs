//! The parts of a split payment at its payer (M1, M3).

use meshpay_base::Address;
use minicbor::{Decode, Encode};

use super::attempts::report_failed_attempt;
use super::{ActivePayment, Attempt, Payer};
use crate::amount::Amount;
use crate::engine::{Scope, Services};
use crate::keys::NodeKey;
use crate::limits::INCOMPLETE_SET_TIMEOUT;
use crate::lock::{Lock, ReleaseCause};
use crate::message::{CompactReceipt, Message, PartSet};
use crate::records::{Path, Payment, PaymentStatus};
use crate::state::BootNonce;
use crate::store::{Key, StoreError};
use crate::terms::{PaymentId, Secret, SecretHash, Terms};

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
}

impl CommittedLock {
    pub fn new(services: &Services, secret: Secret, path: &Path) -> Self {
        let last_hop = path.nodes.iter().nth_back(1).copied();
        let last_hop = last_hop.unwrap_or(services.identity.address());
        Self { secret, first_hop: path.nodes[0], last_hop }
    }
}

impl PartSet {
    pub(super) fn new(parts: &[CommittedLock], receipt: Option<CompactReceipt>) -> Self {
        Self { secrets: parts.iter().map(|part| (part.secret, part.last_hop)).collect(), receipt }
    }
}

impl Payer {
    fn iter_parts(&self, id: PaymentId) -> impl Iterator<Item = (&Attempt, Amount)> {
        let attempts = self.active[&id].attempts.iter().map(|hash| &self.attempts[hash]);
        attempts.filter_map(|attempt| Some((attempt, attempt.part?)))
    }

    /// What the open parts of the pending payment `id` leave of its amount. They never exceed it, so
    /// the set is complete when they add up to it and all are accepted.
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
    /// may start another set (M1).
    pub fn abort_parts(&mut self, scope: &mut Scope<'_>, id: PaymentId) {
        if self.get_active_status(id) != Some(&PaymentStatus::Pending) {
            return;
        }
        self.incomplete_sets.set(id, None);
        for part in Vec::from_iter(self.iter_parts(id).map(|(attempt, _)| attempt.clone())) {
            self.active.entry(id).and_modify(|it| _ = it.attempts.remove(&part.terms.hash));
            self.cancel_attempt(scope, part.terms.hash);
            let hop_index = part.path.nodes.len();
            report_failed_attempt(scope, part, hop_index, ReleaseCause::Expired);
        }
    }

    /// Notes the accept of the part with `hash`, and commits the set if `payee_boot` has accepted all of it.
    /// An earlier boot's accept does not show that this one can settle the part (M1).
    pub(super) fn accept_part(
        &mut self,
        scope: &mut Scope<'_>,
        id: PaymentId,
        hash: SecretHash,
        payee_boot: BootNonce,
    ) {
        self.attempts.entry(hash).and_modify(|attempt| attempt.accepting_boot = Some(payee_boot));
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
        let locks = parts.iter().map(|it| CommittedLock::new(scope.services, it.secret, &it.path));
        let locks = Vec::from_iter(locks);
        let largest = parts.iter().max_by_key(|part| part.part).expect("a part was accepted");
        let paid = self.iter_parts(id).map(|(it, amount)| it.path.to_part(amount, it.path.fee));
        let path = Path::from_parts(paid.collect());
        let status = PaymentStatus::Committed { secret: largest.secret, path };
        for lock in &locks {
            scope.services.trace_commit(id, &lock.secret.to_hash());
        }
        // The record outlives the payment: a payee that lost its disk needs the secrets again (M3).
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
        for part in load_parts(scope, id)? {
            let Some(receipt) = scope.load(Key::PartReceipt(part.secret.to_hash()))? else {
                return Ok(());
            };
            receipts.push((receipt, part.last_hop));
        }
        if !receipts.is_empty() {
            let message = Message::ReturnedParts(receipts);
            scope.services.send_to(payee, &payment.order.payee_locator, message, None);
        }
        Ok(())
    }

    /// Answers the accept of a part of the saved payment `id` to `payee` with the secrets and the
    /// receipt (M3). Returns whether `hash` is that of such a part.
    pub(super) fn answer_saved_part(
        &self,
        scope: &mut Scope<'_>,
        (payee, id): (NodeKey, PaymentId),
        hash: SecretHash,
    ) -> Result<bool, StoreError> {
        let saved = self.load_saved_set(scope, id, hash)?;
        let Some((payment, set)) = saved.filter(|(it, _)| it.order.payee == payee) else {
            return Ok(false);
        };
        let message = Message::Secrets { payment_id: id, set: Box::new(set) };
        scope.services.send_to(payee, &payment.order.payee_locator, message, None);
        Ok(true)
    }

    /// The payment `id` with its secrets and receipt, if it is saved and `hash` is that of a committed part.
    fn load_saved_set(
        &self,
        scope: &Scope<'_>,
        id: PaymentId,
        hash: SecretHash,
    ) -> Result<Option<(Payment, PartSet)>, StoreError> {
        let parts = load_parts(scope, id)?;
        if !parts.iter().any(|part| part.secret.to_hash() == hash) {
            return Ok(None);
        }
        Ok(self.get_payment(&scope.services.outbox, scope.store, id)?.and_then(|payment| {
            let PaymentStatus::Saved { receipt, .. } = &payment.status else { return None };
            let set = PartSet::new(&parts, Some(CompactReceipt::new(receipt)));
            Some((payment, set))
        }))
    }

    /// The payee and the set of the own `lock`, if it is a part of a saved payment and this node lacks its proof (M5).
    pub fn load_set_of_unproven_part(
        &self,
        scope: &Scope<'_>,
        lock: &Lock,
    ) -> Result<Option<(NodeKey, PartSet)>, StoreError> {
        if self.unsettled_proofs.contains_key(&lock.condition.hash) {
            return Ok(None);
        }
        let Some(terms) = lock.open_own_terms(&scope.services.identity, |_| None) else {
            return Ok(None);
        };
        let saved = self.load_saved_set(scope, terms.payment_id, terms.hash)?;
        Ok(saved.map(|(payment, set)| (payment.order.payee, set)))
    }

    /// The terms and the set of the own `lock`, if it is a part of a committed payment (M5).
    pub fn find_set_of_committed_part(
        &self,
        services: &Services,
        lock: &Lock,
    ) -> Option<(Terms, PartSet)> {
        let terms = lock.open_own_terms(&services.identity, |_| None)?;
        let ActivePayment { payment, parts, .. } = self.active.get(&terms.payment_id)?;
        let is_committed = matches!(payment.status, PaymentStatus::Committed { .. })
            && parts.iter().any(|part| part.secret.to_hash() == terms.hash);
        is_committed.then(|| (terms, PartSet::new(parts, None)))
    }
}

/// The committed parts of the payment `id`; empty unless it was split.
pub(super) fn load_parts(
    scope: &Scope<'_>,
    id: PaymentId,
) -> Result<Vec<CommittedLock>, StoreError> {
    Ok(scope.load(Key::PaymentParts(id))?.unwrap_or_default())
}
