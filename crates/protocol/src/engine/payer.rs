//! The payer: attempts, the one durable decision, and recovery after a boot (P2, P5, P9, S6, S8).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meshpay_base::{Address, Instant};

use super::outbox::{Key, scan_records};
use super::{Context, Defect, Effect, Engine, RequestError, Topic};
use crate::keys::{NodeKey, Signature};
use crate::limits::{MAX_ACTIVE_PAYMENT_COUNT, MAX_HOP_COUNT, MAX_PARALLEL_ATTEMPT_COUNT};
use crate::lock::{ChannelId, Hop, Lock, ReleaseCause, ReleaseReason};
use crate::message::{Message, hash_accept, hash_refusal};
use crate::records::{Activity, FailureReason, Order, Path, Payment, PaymentStatus};
use crate::store::{Store, StoreError};
use crate::terms::{PaymentId, Proof, Receipt, Secret, SecretHash, Terms};
use crate::view::Refusal;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Payer {
    active: BTreeMap<PaymentId, ActivePayment>,
    /// The attempts that may still be committed. They are never stored (P2).
    attempts: BTreeMap<SecretHash, Attempt>,
    /// Of the pending payments.
    deadlines: BTreeSet<(Instant, PaymentId)>,
    /// The committed payments whose attempt the payee refused.
    refused: BTreeSet<PaymentId>,
    /// Where this node is, for payees that answer it.
    locator: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct ActivePayment {
    payment: Payment,
    deadline: Instant,
    attempts: BTreeSet<SecretHash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    id: PaymentId,
    secret: Secret,
    path: Path,
}

impl Payer {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }
}

impl Payment {
    fn make_terms(&self, payer: NodeKey, hash: SecretHash) -> Terms {
        let Order { id: payment_id, payee, invoice_id, amount, .. } = self.order;
        Terms { payer, payee, payment_id, invoice_id, hash, amount, deadline: self.deadline }
    }
}

impl Order {
    fn is_for(
        &self,
        payee: NodeKey,
        invoice_id: Option<crate::InvoiceId>,
        amount: crate::Amount,
    ) -> bool {
        (self.payee, self.invoice_id, self.amount) == (payee, invoice_id, amount)
    }
}

impl Engine {
    /// Sets where this node is. Locks and requests to close carry it to the payee.
    pub fn set_locator(&mut self, locator: Vec<u8>) {
        self.payer.locator = locator;
    }

    /// Starts the payment of `order`, unless it exists. Returns whether it needs attempts.
    pub fn start_payment(
        &mut self,
        context: Context<'_>,
        order: Order,
        timeout: Duration,
        is_repeat: bool,
    ) -> Result<bool, RequestError> {
        let id = order.id;
        if let Some(known) = self.get_payment(context.store, id)? {
            if !known.order.is_for(order.payee, order.invoice_id, order.amount) {
                return Err(Refusal::PaymentIdConflict(id).into());
            }
            return Ok(false);
        }
        if self.payer.active.len() >= MAX_ACTIVE_PAYMENT_COUNT {
            let limit = MAX_ACTIVE_PAYMENT_COUNT;
            return Err(Refusal::LimitReached { subject: "unfinished payments", limit }.into());
        }
        let (created_at, deadline) = (context.now.wall, context.now.wall + timeout);
        let status = match () {
            () if is_repeat => PaymentStatus::Recovering,
            () if deadline <= self.ledger.time => PaymentStatus::Failed(FailureReason::Clock),
            () => PaymentStatus::Pending,
        };
        let is_pending = status == PaymentStatus::Pending;
        let payment = Payment { order, created_at, deadline, status: status.clone() };
        self.insert_payment(payment, context.now.monotonic + timeout);
        self.set_status(context, id, status);
        Ok(is_pending)
    }

    /// Offers a lock along `route`, which runs from the first hop to the payee. The fee of a hop
    /// goes to the node before it, so that of the first is ignored. If the payment is pending and
    /// the attempt cannot start, [`Effect::AttemptFailed`] follows.
    pub fn start_attempt(&mut self, context: Context<'_>, id: PaymentId, route: &[Hop]) {
        let Some(active) = self.payer.active.get(&id) else { return };
        let Some((first, rest)) = route.split_first() else { return };
        if active.payment.status != PaymentStatus::Pending {
            return;
        }
        let (payment, attempt_count) = (active.payment.clone(), active.attempts.len());
        let secret = Secret(self.draw_random());
        let terms = payment.make_terms(self.identity.key(), secret.to_hash());
        let nodes: Vec<Address> = route.iter().map(|hop| hop.node).collect();
        let path = Path { nodes, fee: rest.iter().map(|hop| hop.fee).sum() };
        self.trace_attempt(id, &terms.hash, &path);
        let result = match Lock::new(&self.identity, &terms, rest.to_vec(), &self.payer.locator) {
            _ if attempt_count >= MAX_PARALLEL_ATTEMPT_COUNT => Err(ReleaseCause::TooManyLocks),
            Some(lock) if route.len() <= MAX_HOP_COUNT => {
                self.offer_lock(context, first.node, Arc::new(lock))
            }
            _ => Err(ReleaseCause::UnknownPeer),
        };
        if let Err(cause) = result {
            return self.report_failed_attempt(id, &terms.hash, path.nodes, 0, cause);
        }
        if let Some(active) = self.payer.active.get_mut(&id) {
            active.attempts.insert(terms.hash);
        }
        self.payer.attempts.insert(terms.hash, Attempt { id, secret, path });
    }

    /// Fails the payment `id` if it is pending (P5).
    pub fn give_up(&mut self, context: Context<'_>, id: PaymentId, reason: FailureReason) {
        let is_pending = self.get_active_status(id) == Some(&PaymentStatus::Pending);
        if is_pending && !self.config.has_defect(Defect::IgnoreDeadline) {
            self.set_status(context, id, PaymentStatus::Failed(reason));
        }
    }

    /// The payment `id`. Its status may not be durable yet.
    pub fn get_payment(
        &self,
        store: &dyn Store,
        id: PaymentId,
    ) -> Result<Option<Payment>, StoreError> {
        match self.payer.active.get(&id) {
            Some(active) => Ok(Some(active.payment.clone())),
            None => self.outbox.get(store, Key::FinalPayment(id)),
        }
    }

    /// The payments that are not final.
    pub fn iter_active_payments(&self) -> impl ExactSizeIterator<Item = &Payment> {
        self.payer.active.values().map(|active| &active.payment)
    }

    fn get_active_status(&self, id: PaymentId) -> Option<&PaymentStatus> {
        self.payer.active.get(&id).map(|active| &active.payment.status)
    }

    /// The active payment `id`, if `payee` is its payee.
    fn get_payment_to(&self, (payee, id): (NodeKey, PaymentId)) -> Option<&ActivePayment> {
        self.payer.active.get(&id).filter(|active| active.payment.order.payee == payee)
    }

    fn insert_payment(&mut self, payment: Payment, deadline: Instant) {
        let active = ActivePayment { payment, deadline, attempts: BTreeSet::new() };
        self.payer.active.insert(active.payment.order.id, active);
    }

    pub(super) fn load_payments(&mut self, context: Context<'_>) -> Result<(), StoreError> {
        let first = PaymentId([0; 16]);
        let (start, end) = (Key::ActivePayment(first), Key::FinalPayment(first));
        for payment in scan_records::<Payment>(context.store, start, end, usize::MAX)? {
            let status = match &payment.status {
                PaymentStatus::Pending if self.config.has_defect(Defect::FailAfterBoot) => {
                    PaymentStatus::Failed(FailureReason::Interrupted)
                }
                PaymentStatus::Pending => PaymentStatus::Recovering,
                status => status.clone(),
            };
            let id = payment.order.id;
            self.insert_payment(payment, context.now.monotonic);
            self.set_status(context, id, status);
        }
        Ok(())
    }

    /// Stores and announces `status`. It ends every attempt, and sends what the status requires.
    fn set_status(&mut self, context: Context<'_>, id: PaymentId, status: PaymentStatus) {
        let active = self.payer.active.get_mut(&id).expect("only an active payment changes");
        active.payment.status = status;
        let (payment, deadline) = (active.payment.clone(), active.deadline);
        for hash in std::mem::take(&mut active.attempts) {
            self.cancel_attempt(hash);
        }
        self.payer.deadlines.remove(&(deadline, id));
        if payment.status == PaymentStatus::Pending
            && !self.config.has_defect(Defect::IgnoreDeadline)
        {
            self.payer.deadlines.insert((deadline, id));
        }
        if payment.status.is_final() {
            self.payer.active.remove(&id);
            self.payer.refused.remove(&id);
            self.outbox.delete(Key::ActivePayment(id));
            self.outbox.put(Key::FinalPayment(id), &payment);
            self.append_history(context, Activity::Sent(Box::new(payment.clone())));
        } else {
            self.outbox.put(Key::ActivePayment(id), &payment);
        }
        self.outbox.push(Effect::Payment(Box::new(payment)));
        self.send_payer_message(id);
    }

    /// Forgets the secret of an attempt, and its lock if that is not signed yet.
    fn cancel_attempt(&mut self, hash: SecretHash) {
        let Some(attempt) = self.payer.attempts.remove(&hash) else { return };
        if let Some(id) = self.get_newest_channel(attempt.path.nodes[0]).map(|channel| channel.id) {
            let is_cancelled =
                |lock: &Lock| lock.reference.is_none() && lock.condition.hash == hash;
            self.touch(id).queued_locks.retain(|queued| !is_cancelled(&queued.lock));
        }
    }

    /// Sends the secret of a committed payment, or the request to close a recovering one.
    pub(super) fn send_payer_message(&mut self, payment_id: PaymentId) -> bool {
        let Some(ActivePayment { payment, .. }) = self.payer.active.get(&payment_id) else {
            return false;
        };
        let message = match &payment.status {
            PaymentStatus::Committed { secret, path } => {
                let last_hop = path.nodes.iter().nth_back(1).copied();
                let last_hop = last_hop.unwrap_or(self.identity.address());
                Message::Secret { payment_id, secret: *secret, last_hop }
            }
            PaymentStatus::Recovering => {
                Message::ClosePayment { payment_id, payer_locator: self.payer.locator.clone() }
            }
            _ => return false,
        };
        let (payee, locator) = (payment.order.payee, payment.order.payee_locator.clone());
        self.send_to(payee, &locator, message, Some(Topic::Payment(payment_id)));
        true
    }

    pub(super) fn expire_payments(&mut self, context: Context<'_>) {
        while let Some(&(deadline, id)) = self.payer.deadlines.first()
            && deadline <= context.now.monotonic
        {
            self.give_up(context, id, FailureReason::Timeout);
        }
    }

    /// Commits the attempt if it still can, and otherwise aborts it (P5).
    pub(super) fn handle_accept(
        &mut self,
        context: Context<'_>,
        (payee, id): (NodeKey, PaymentId),
        hash: SecretHash,
        is_recovered: bool,
        signature: &Signature,
    ) {
        self.expire_payments(context);
        if let Some(active) = self.get_payment_to((payee, id)) {
            if self.is_committed_hash(id, hash) {
                self.send_payer_message(id);
                return;
            }
            if active.attempts.contains(&hash) {
                let terms = active.payment.make_terms(self.identity.key(), hash);
                if !payee.verify(&hash_accept(&terms.to_digest(), is_recovered), signature) {
                    self.rejected_message_count += 1;
                    return;
                }
                if !is_recovered || self.config.has_defect(Defect::CommitOnRecoveredAccept) {
                    return self.commit_attempt(context, terms);
                }
                // The payee may have forgotten that another payment paid the invoice.
                self.fail_attempt(hash, 0, ReleaseCause::InvalidInvoice);
            }
        }
        self.send_to(payee, &[], Message::Abort { payment_id: id, hash }, None);
    }

    fn is_committed_hash(&self, id: PaymentId, hash: SecretHash) -> bool {
        matches!(self.get_active_status(id), Some(PaymentStatus::Committed { secret, .. }) if secret.to_hash() == hash)
    }

    fn commit_attempt(&mut self, context: Context<'_>, terms: Terms) {
        let Attempt { id, secret, path } = self.payer.attempts[&terms.hash].clone();
        self.trace_commit(id, &terms.hash);
        self.set_status(context, id, PaymentStatus::Committed { secret, path });
        if self.config.has_defect(Defect::SaveWithoutReceipt) {
            self.save_payment(context, Receipt::sign(&self.identity, terms));
        }
    }

    pub(super) fn handle_attempt_released(
        &mut self,
        context: Context<'_>,
        lock: &Lock,
        reason: ReleaseReason,
    ) {
        self.fail_attempt(lock.condition.hash, reason.remaining_hop_count.into(), reason.cause);
        self.review_refused_payments(context);
    }

    fn fail_attempt(&mut self, hash: SecretHash, remaining_hop_count: usize, cause: ReleaseCause) {
        let Some(Attempt { id, path, .. }) = self.payer.attempts.remove(&hash) else { return };
        if let Some(active) = self.payer.active.get_mut(&id) {
            active.attempts.remove(&hash);
        }
        let hop_index = path.nodes.len().saturating_sub(remaining_hop_count);
        self.report_failed_attempt(id, &hash, path.nodes, hop_index, cause);
    }

    fn report_failed_attempt(
        &mut self,
        id: PaymentId,
        hash: &SecretHash,
        route: Vec<Address>,
        hop_index: usize,
        cause: ReleaseCause,
    ) {
        self.trace_failed_attempt(id, hash, hop_index.min(route.len() - 1), cause);
        self.outbox.push(Effect::AttemptFailed { id, route, hop_index, cause });
    }

    pub(super) fn handle_receipt(&mut self, context: Context<'_>, receipt: Receipt) {
        let terms = &receipt.terms;
        let Some(active) = self.get_payment_to((terms.payee, terms.payment_id)) else { return };
        let payment = &active.payment;
        let is_expected = match &payment.status {
            PaymentStatus::Committed { secret, .. } => {
                *terms == payment.make_terms(terms.payer, secret.to_hash())
            }
            // Only an attempt from before a disk loss can be paid.
            _ => {
                !active.attempts.contains(&terms.hash)
                    && payment.order.is_for(terms.payee, terms.invoice_id, terms.amount)
            }
        };
        if is_expected && receipt.verify() {
            self.save_payment(context, receipt);
        } else {
            self.rejected_message_count += 1;
        }
    }

    /// Saves the payment of a settled first-hop lock, also one of which the store has no record.
    pub(super) fn save_settled_payment(
        &mut self,
        context: Context<'_>,
        lock: &Lock,
        proof: &Proof,
    ) -> Result<(), StoreError> {
        let Some(terms) = lock.open_own_terms(&self.identity) else { return Ok(()) };
        match self.get_payment(context.store, terms.payment_id)? {
            Some(payment) if payment.status.is_final() => return Ok(()),
            Some(_) => {}
            None => {
                let Terms { payment_id: id, payee, invoice_id, amount, deadline, .. } = terms;
                let (payee_locator, memo) = Default::default();
                let order = Order { id, payee, payee_locator, invoice_id, amount, memo };
                let (created_at, status) = (context.now.wall, PaymentStatus::Recovering);
                self.insert_payment(
                    Payment { order, created_at, deadline, status },
                    context.now.monotonic,
                );
            }
        }
        self.save_payment(context, Receipt { terms, signature: proof.receipt });
        Ok(())
    }

    fn save_payment(&mut self, context: Context<'_>, receipt: Receipt) {
        let id = receipt.terms.payment_id;
        let path = match self.get_active_status(id) {
            Some(PaymentStatus::Committed { path, .. }) => Some(path.clone()),
            _ => None,
        };
        self.set_status(context, id, PaymentStatus::Saved { receipt: Box::new(receipt), path });
    }

    pub(super) fn handle_refusal(
        &mut self,
        context: Context<'_>,
        (payee, id): (NodeKey, PaymentId),
        hash: Option<SecretHash>,
        signature: &Signature,
    ) {
        let Some(active) = self.get_payment_to((payee, id)) else { return };
        let is_recovering = active.payment.status == PaymentStatus::Recovering;
        if !hash.map_or(is_recovering, |hash| self.is_committed_hash(id, hash)) {
            return;
        }
        if !payee.verify(&hash_refusal(&self.identity.key(), &id, hash.as_ref()), signature) {
            self.rejected_message_count += 1;
        } else if is_recovering {
            self.set_status(context, id, PaymentStatus::Failed(FailureReason::Interrupted));
        } else {
            self.payer.refused.insert(id);
            self.review_refused_payments(context);
        }
    }

    /// Fails each committed payment that the payee refused, once its first-hop lock is gone (P9).
    fn review_refused_payments(&mut self, context: Context<'_>) {
        for id in self.payer.refused.clone() {
            let Some(PaymentStatus::Committed { secret, path }) = self.get_active_status(id) else {
                continue;
            };
            let hash = secret.to_hash();
            let is_own = |lock: &Lock| lock.reference.is_none() && lock.condition.hash == hash;
            let peer = path.nodes[0];
            let is_gone = self.get_newest_channel(peer).is_some()
                && self.iter_channels_with(peer).all(|channel| {
                    (channel.is_resumed || channel.is_closed())
                        && channel.find_outgoing(is_own).is_none()
                });
            if is_gone {
                self.set_status(context, id, PaymentStatus::Failed(FailureReason::Refused));
            }
        }
    }

    /// Saves the payments whose first-hop lock on channel `id` is settled.
    pub(super) fn review_purchases_on(
        &mut self,
        context: Context<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        let channel = &self.channels[&id];
        let own =
            channel.iter_locks(channel.replica.side).filter(|known| known.lock.reference.is_none());
        let settled: Vec<_> =
            own.filter_map(|known| Some((known.lock.clone(), known.proof?.clone()))).collect();
        for (lock, proof) in settled {
            self.save_settled_payment(context, &lock, &proof)?;
        }
        self.review_refused_payments(context);
        Ok(())
    }
}
