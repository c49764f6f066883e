//! How a receipt, a settlement or a refusal makes a payment final (P9, S6).

use crate::engine::Services;
use std::collections::BTreeSet;

use super::{CommittedLock, Payer, index_by_invoice};
use crate::channel::Channel;
use crate::engine::{Defect, Scope};
use crate::keys::{NodeKey, Signature};
use crate::lock::{AttemptId, ChannelId, Lock};
use crate::message::{Message, hash_refusal};
use crate::records::{FailureReason, HistoryState, Order, Payment, PaymentStatus};
use crate::route::RoutedLock;
use crate::store::{Key, StoreError};
use crate::terms::{PaymentId, Proof, Receipt, Secret};

impl Payer {
    pub fn handle_receipt(&mut self, scope: &mut Scope<'_>, receipt: Receipt) {
        self.handle_receipt_with_secret(scope, receipt, None);
    }

    /// Saves the payment of `receipt`, and keeps its `secret`. The payee needs that again if both ends of
    /// its channel return to a state with the open lock (P5).
    pub fn handle_receipt_with_secret(
        &mut self,
        scope: &mut Scope<'_>,
        receipt: Receipt,
        secret: Option<Secret>,
    ) {
        let terms = &receipt.terms;
        let Some(active) = self.get_payment_to((terms.payee, terms.payment_id)) else { return };
        let payment = &active.payment;
        // Besides the committed attempt, only one from before a disk loss can be paid.
        let is_possible =
            active.attempts.iter().all(|it| self.attempts[it].terms.hash != terms.hash);
        // The request that used the id in lost history may have had other terms (S8).
        let may_differ = self.get_history_state(scope, terms.payment_id) != HistoryState::Complete
            && !matches!(payment.status, PaymentStatus::Committed { .. })
            && !scope.services.config.has_defect(Defect::DropEarlierReceipt);
        let is_expected = is_possible
            && (may_differ || payment.order.is_for(terms.payee, terms.invoice_id, terms.amount));
        if is_expected && receipt.verify() {
            self.store_proof(scope.services, &receipt);
            if let Some(secret) = secret {
                scope.services.outbox.put(Key::SettledSecret(terms.hash), &secret);
            }
            self.save_payment(scope, receipt);
        } else {
            scope
                .services
                .reject_message("the receipt is unexpected, or has an invalid signature or amount");
        }
    }

    /// Saves the payment of a settled first-hop lock, also one of which the store has no record.
    pub fn save_settled_payment(
        &mut self,
        scope: &mut Scope<'_>,
        lock: &Lock,
        proof: &Proof,
    ) -> Result<(), StoreError> {
        let find_payee = |id| {
            let is_committed = self.is_committed_hash(id, lock.condition.hash);
            is_committed.then(|| self.active[&id].payment.order.payee)
        };
        let Some(terms) = lock.open_own_terms(&scope.services.identity, find_payee) else {
            return Ok(());
        };
        let receipt = Receipt { terms, signature: proof.receipt };
        self.record_settlement(scope, lock, &receipt, proof.secret)?;
        self.save_recovered_payment(scope, receipt, Some(proof.secret))
    }

    /// Saves the payment of the valid `receipt` unless it is final. The store need not have its record.
    pub(super) fn save_recovered_payment(
        &mut self,
        scope: &mut Scope<'_>,
        receipt: Receipt,
        secret: Option<Secret>,
    ) -> Result<(), StoreError> {
        let terms = &receipt.terms;
        match self.get_payment(&scope.services.outbox, scope.store, terms.payment_id)? {
            Some(payment) if payment.status == PaymentStatus::Unknown => {
                self.insert_payment(scope, payment, scope.now.monotonic);
            }
            Some(payment) if payment.status.is_final() => return Ok(()),
            Some(_) => {}
            None => {
                let (order, deadline) = (Order::from_terms(terms), terms.deadline);
                let (created_at, status) =
                    (scope.now.wall.min(deadline), PaymentStatus::Recovering);
                self.insert_payment(
                    scope,
                    Payment { order, created_at, deadline, status, start_sequence: None },
                    scope.now.monotonic,
                );
            }
        }
        // The ledger may have paid a hop by a filed proof, while the last hop is still open.
        if let Some(secret) = secret {
            scope.services.outbox.put(Key::SettledSecret(terms.hash), &secret);
        }
        self.save_payment(scope, receipt);
        Ok(())
    }

    /// Answers an accept of the saved payment `id` with its secret, for a `payee` that has lost it (P6).
    /// Returns whether `attempt_id` is that of the receipt, which must never be aborted.
    pub(super) fn answer_saved_attempt(
        &self,
        scope: &mut Scope<'_>,
        (payee, id): (NodeKey, PaymentId),
        attempt_id: AttemptId,
    ) -> Result<bool, StoreError> {
        let Some(Payment { order, status: PaymentStatus::Saved { receipt, path }, .. }) =
            self.get_payment(&scope.services.outbox, scope.store, id)?
        else {
            return Ok(false);
        };
        let is_saved = (order.payee, receipt.terms.hash.into()) == (payee, attempt_id)
            && !scope.services.config.has_defect(Defect::SaveWithoutReceipt);
        if is_saved && let Some(secret) = scope.load(Key::SettledSecret(receipt.terms.hash))? {
            let lock = path.map(|path| CommittedLock::new(scope.services, secret, &path));
            let last_hop = lock.map_or(scope.services.identity.address(), |lock| lock.last_hop);
            let message = Message::Secret { payment_id: id, secret, last_hop };
            scope.services.send_to(payee, &order.payee_locator, message, None);
        }
        Ok(is_saved)
    }

    pub(super) fn save_payment(&mut self, scope: &mut Scope<'_>, receipt: Receipt) {
        assert_eq!(
            receipt.terms.payer,
            scope.services.identity.key(),
            "the receipt is for this payer"
        );
        let id = receipt.terms.payment_id;
        let path = match self.get_active_status(id) {
            Some(PaymentStatus::Committed { path, .. })
                if self.is_committed_hash(id, receipt.terms.hash) =>
            {
                Some(path.clone())
            }
            _ => None,
        };
        let order = &mut self.active.get_mut(&id).expect("the payment is active").payment.order;
        let terms = &receipt.terms;
        if !order.is_for(terms.payee, terms.invoice_id, terms.amount) {
            *order = Order::from_terms(terms);
        }
        index_by_invoice(scope.services, order);
        self.set_status(scope, id, PaymentStatus::Saved { receipt: Box::new(receipt), path });
    }

    pub fn handle_refusal(
        &mut self,
        scope: &mut Scope<'_>,
        (payee, id): (NodeKey, PaymentId),
        attempt: Option<AttemptId>,
        payee_history: HistoryState,
        signature: &Signature,
    ) {
        let Some(active) = self.get_payment_to((payee, id)) else { return };
        let is_closing = active.is_closing();
        // Only the end of the funding lock can fail a voucher (V10).
        let is_voucher = matches!(&active.payment.status, PaymentStatus::Committed { path, .. } if path.reservation.is_some());
        if !attempt.map_or(is_closing, |it| !is_closing && self.is_committed_attempt(id, it)) {
            return;
        }
        if !payee
            .verify(&hash_refusal(&scope.services.identity.key(), &id, attempt.as_ref()), signature)
        {
            scope.services.reject_message("the refusal has an invalid signature");
        } else if is_closing {
            self.handle_payment_refusal(scope, id, payee_history);
        } else if !is_voucher {
            let refused = self.refused.entry(id).or_default();
            if attempt.is_some_and(|attempt| refused.insert(attempt)) {
                scope.services.edit_payment_metadata(id, |it| it.refused_attempts.extend(attempt));
            }
            self.fail_refused_payments(scope);
        }
    }

    /// Fails each committed payment that the payee refused, once its first-hop locks are gone (P9).
    /// When that of a refused part is gone, it aborts the other parts (M3).
    pub(super) fn fail_refused_payments(&mut self, scope: &mut Scope<'_>) {
        for (id, refused) in self.refused.clone() {
            let locks = self.list_committed(scope.services, id);
            let gone =
                Vec::from_iter(locks.iter().filter(|lock| self.is_first_hop_gone(scope, id, lock)));
            if !gone.iter().any(|lock| refused.contains(&lock.to_id())) {
                continue;
            }
            // An earlier voucher can pay a lock that a hub has released, until the funding lock ends (H10).
            let channels = self.active[&id].channels.values().copied();
            let hub_ids = Vec::from_iter(channels.filter(|it| {
                scope.channels.get(*it).is_some_and(|it| it.is_funder_end() && !it.is_closed())
                    && !scope.services.config.has_defect(Defect::FailOnHubRelease)
            }));
            hub_ids.iter().for_each(|hub_id| scope.channels.close_hub_channel(*hub_id));
            if gone.len() == locks.len() && hub_ids.is_empty() {
                self.fail_payment(scope, id, FailureReason::Refused);
            } else if gone.len() < locks.len() && !self.active[&id].is_aborting {
                self.active.entry(id).and_modify(|active| active.is_aborting = true);
                self.send_message(scope.services, id);
            }
        }
    }

    /// Stores the channels that hold the locks of the payment `id`, which has just been committed.
    pub(super) fn store_committed_channels(&mut self, scope: &mut Scope<'_>, id: PaymentId) {
        let locks = self.list_committed(scope.services, id);
        let channels = &mut self.active.get_mut(&id).expect("the payment is active").channels;
        channels.extend(locks.iter().filter_map(|lock| {
            let hub_channels = scope.channels.iter_hub_channels_with(lock.first_hop);
            let mut candidates = scope.channels.iter_with(lock.first_hop).chain(hub_channels);
            Some((lock.to_id(), candidates.find(|it| has_own_lock(it, lock.to_id()))?.id))
        }));
        if !channels.is_empty() {
            scope.services.edit_payment_metadata(id, |it| it.committed_channels = channels.clone());
        }
    }

    /// Lists the channels that hold, or held, the locks of the committed payments.
    pub fn list_committed_channels(&self) -> BTreeSet<ChannelId> {
        self.active.values().flat_map(|active| active.channels.values().copied()).collect()
    }

    /// Returns whether a committed payment, which is not saved yet, has revealed the secret of the own `lock`.
    pub fn has_committed_lock(&self, services: &Services, lock: &Lock) -> bool {
        let terms = lock.open_own_terms(&services.identity, |_| None);
        terms.is_some_and(|terms| self.is_committed_hash(terms.payment_id, lock.condition.hash))
    }

    /// Whether the `committed` lock of the payment `id` is neither open nor settled on its channel. If
    /// that is not stored, it may be any channel with the first hop.
    fn is_first_hop_gone(
        &self,
        scope: &Scope<'_>,
        id: PaymentId,
        committed: &CommittedLock,
    ) -> bool {
        let (attempt, peer) = (committed.to_id(), committed.first_hop);
        let lacks_lock =
            |it: &Channel| (it.is_resumed || it.is_closed()) && !has_own_lock(it, attempt);
        match self.active[&id].channels.get(&attempt) {
            Some(channel) => scope.channels.get(*channel).is_some_and(lacks_lock),
            None => {
                scope.channels.get_newest(peer).is_some()
                    && scope.channels.iter_with(peer).all(lacks_lock)
            }
        }
    }

    /// Saves the payments whose lock on the hub channel `id` is settled, or counts in the hub's claim.
    pub fn save_hub_payments(
        &mut self,
        scope: &mut Scope<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        for (lock, proof) in scope.channels[id].list_claimed_locks() {
            let Some(terms) = lock.open_own_terms(&scope.services.identity, |_| None) else {
                continue;
            };
            let receipt = Receipt { terms, signature: proof.receipt };
            if self.is_active(receipt.terms.payment_id) {
                self.store_proof(scope.services, &receipt);
            }
            self.save_recovered_payment(scope, receipt, Some(proof.secret))?;
        }
        self.save_settled_payments(scope, id)
    }

    /// Saves the payments whose first-hop lock on channel `id` is settled.
    pub fn save_settled_payments(
        &mut self,
        scope: &mut Scope<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        let channel = &scope.channels[id];
        let own = channel
            .iter_locks(channel.copy.side)
            .filter(|known| known.lock.is_own(&channel.identity));
        let settled: Vec<_> =
            own.filter_map(|known| Some((known.lock.clone(), known.proof?.clone()))).collect();
        for (lock, proof) in settled {
            self.save_settled_payment(scope, &lock, &proof)?;
        }
        self.prune_proofs(scope);
        self.fail_refused_payments(scope);
        Ok(())
    }
}

/// Whether `channel` holds this node's own lock of `attempt`, open or settled.
fn has_own_lock(channel: &Channel, attempt: AttemptId) -> bool {
    let is_own = |lock: &Lock| lock.has_id(attempt) && lock.is_own(&channel.identity);
    channel.find_outgoing(is_own).is_some()
}
