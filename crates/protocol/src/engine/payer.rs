//! The payer's payments: their status, their deadline and their recovery after a boot (P5, S6, S8).

mod attempts;
mod outcome;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::Instant;

use super::outbox::{Key, scan_records};
use super::{Context, Defect, Effect, Engine, RequestError, Topic};
use crate::keys::NodeKey;
use crate::limits::MAX_ACTIVE_PAYMENT_COUNT;
use crate::message::Message;
use crate::records::{Activity, FailureReason, Order, Path, Payment, PaymentStatus};
use crate::store::{Store, StoreError};
use crate::terms::{PaymentId, Secret, SecretHash, Terms};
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

    fn is_committed_hash(&self, id: PaymentId, hash: SecretHash) -> bool {
        matches!(self.get_active_status(id), Some(PaymentStatus::Committed { secret, .. }) if secret.to_hash() == hash)
    }
}
