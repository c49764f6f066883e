//! The payer's payments: their status, their deadline and their recovery after a boot (P5, S6, S8).

mod attempts;
mod outcome;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::{Instant, Timestamp};

use super::outbox::{Key, Outbox, scan_records};
use super::{Defect, Effect, RequestError, Scope, Services, Topic};
use crate::keys::NodeKey;
use crate::limits::MAX_ACTIVE_PAYMENT_COUNT;
use crate::message::Message;
use crate::records::{Activity, FailureReason, Order, Path, Payment, PaymentStatus};
use crate::store::{Store, StoreError};
use crate::terms::{PaymentId, Secret, SecretHash, Terms};
use crate::view::Refusal;

/// The payments of this node that are not final.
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
    terms: Terms,
    secret: Secret,
    path: Path,
}

impl Order {
    fn make_terms(&self, payer: NodeKey, hash: SecretHash, deadline: Timestamp) -> Terms {
        let Order { id: payment_id, payee, invoice_id, amount, .. } = *self;
        Terms { payer, payee, payment_id, invoice_id, hash, amount, deadline }
    }

    fn is_for(
        &self,
        payee: NodeKey,
        invoice_id: Option<crate::InvoiceId>,
        amount: crate::Amount,
    ) -> bool {
        (self.payee, self.invoice_id, self.amount) == (payee, invoice_id, amount)
    }
}

impl Payer {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    /// Sets where this node is. Locks and requests to close carry it to the payee.
    pub fn set_locator(&mut self, locator: Vec<u8>) {
        self.locator = locator;
    }

    /// Starts the payment of `order`, unless it exists. Returns whether it needs attempts.
    pub fn start_payment(
        &mut self,
        scope: &mut Scope<'_>,
        order: Order,
        timeout: Duration,
        is_repeat: bool,
    ) -> Result<bool, RequestError> {
        let id = order.id;
        if let Some(known) = self.get_payment(&scope.services.outbox, scope.store, id)? {
            if !known.order.is_for(order.payee, order.invoice_id, order.amount) {
                return Err(Refusal::PaymentIdConflict(id).into());
            }
            return Ok(false);
        }
        if self.active.len() >= MAX_ACTIVE_PAYMENT_COUNT {
            let limit = MAX_ACTIVE_PAYMENT_COUNT;
            return Err(Refusal::LimitReached { subject: "unfinished payments", limit }.into());
        }
        let (created_at, deadline) = (scope.now.wall, scope.now.wall + timeout);
        let status = if is_repeat { PaymentStatus::Recovering } else { PaymentStatus::Pending };
        let is_pending = status == PaymentStatus::Pending;
        let payment = Payment { order, created_at, deadline, status: status.clone() };
        self.insert_payment(payment, scope.now.monotonic + timeout);
        self.set_status(scope, id, status);
        Ok(is_pending)
    }

    /// Fails the payment `id` if it is pending (P5).
    pub fn give_up(&mut self, scope: &mut Scope<'_>, id: PaymentId, reason: FailureReason) {
        let is_pending = self.get_active_status(id) == Some(&PaymentStatus::Pending);
        if is_pending && !scope.services.config.has_defect(Defect::IgnoreDeadline) {
            self.set_status(scope, id, PaymentStatus::Failed(reason));
        }
    }

    /// The payment `id`. Its status may not be durable yet.
    pub fn get_payment(
        &self,
        outbox: &Outbox,
        store: &dyn Store,
        id: PaymentId,
    ) -> Result<Option<Payment>, StoreError> {
        match self.active.get(&id) {
            Some(active) => Ok(Some(active.payment.clone())),
            None => outbox.get(store, Key::FinalPayment(id)),
        }
    }

    /// The payments that are not final.
    pub fn iter_active_payments(&self) -> impl ExactSizeIterator<Item = &Payment> {
        self.active.values().map(|active| &active.payment)
    }

    fn get_active_status(&self, id: PaymentId) -> Option<&PaymentStatus> {
        self.active.get(&id).map(|active| &active.payment.status)
    }

    /// The active payment `id`, if `payee` is its payee.
    fn get_payment_to(&self, (payee, id): (NodeKey, PaymentId)) -> Option<&ActivePayment> {
        self.active.get(&id).filter(|active| active.payment.order.payee == payee)
    }

    fn insert_payment(&mut self, payment: Payment, deadline: Instant) {
        let active = ActivePayment { payment, deadline, attempts: BTreeSet::new() };
        self.active.insert(active.payment.order.id, active);
    }

    pub fn load_payments(&mut self, scope: &mut Scope<'_>) -> Result<(), StoreError> {
        let first = PaymentId([0; 16]);
        let (start, end) = (Key::ActivePayment(first), Key::FinalPayment(first));
        for payment in scan_records::<Payment>(scope.store, start, end, usize::MAX)? {
            let status = match &payment.status {
                PaymentStatus::Pending
                    if scope.services.config.has_defect(Defect::FailAfterBoot) =>
                {
                    PaymentStatus::Failed(FailureReason::Interrupted)
                }
                PaymentStatus::Pending => PaymentStatus::Recovering,
                status => status.clone(),
            };
            let id = payment.order.id;
            self.insert_payment(payment, scope.now.monotonic);
            self.set_status(scope, id, status);
        }
        Ok(())
    }

    /// Stores and announces `status`. It ends every attempt, and sends what the status requires.
    fn set_status(&mut self, scope: &mut Scope<'_>, id: PaymentId, status: PaymentStatus) {
        let active = self.active.get_mut(&id).expect("only an active payment changes");
        active.payment.status = status;
        let (payment, deadline) = (active.payment.clone(), active.deadline);
        for hash in std::mem::take(&mut active.attempts) {
            self.cancel_attempt(scope, hash);
        }
        self.deadlines.remove(&(deadline, id));
        if payment.status == PaymentStatus::Pending
            && !scope.services.config.has_defect(Defect::IgnoreDeadline)
        {
            self.deadlines.insert((deadline, id));
        }
        if payment.status.is_final() {
            self.active.remove(&id);
            self.refused.remove(&id);
            scope.services.outbox.delete(Key::ActivePayment(id));
            scope.services.outbox.put(Key::FinalPayment(id), &payment);
            scope.append_history(Activity::Sent(Box::new(payment.clone())));
        } else {
            scope.services.outbox.put(Key::ActivePayment(id), &payment);
        }
        scope.services.outbox.push(Effect::Payment(Box::new(payment)));
        self.send_message(scope.services, id);
    }

    /// Sends the secret of a committed payment, or the request to close a recovering one.
    pub fn send_message(&self, services: &mut Services, payment_id: PaymentId) -> bool {
        let Some(ActivePayment { payment, .. }) = self.active.get(&payment_id) else {
            return false;
        };
        let message = match &payment.status {
            PaymentStatus::Committed { secret, path } => {
                let last_hop = path.nodes.iter().nth_back(1).copied();
                let last_hop = last_hop.unwrap_or(services.identity.address());
                Message::Secret { payment_id, secret: *secret, last_hop }
            }
            PaymentStatus::Recovering => {
                Message::ClosePayment { payment_id, payer_locator: self.locator.clone() }
            }
            _ => return false,
        };
        let (payee, locator) = (payment.order.payee, payment.order.payee_locator.clone());
        services.send_to(payee, &locator, message, Some(Topic::Payment(payment_id)));
        true
    }

    pub fn expire_payments(&mut self, scope: &mut Scope<'_>) {
        while let Some(&(deadline, id)) = self.deadlines.first()
            && deadline <= scope.now.monotonic
        {
            self.give_up(scope, id, FailureReason::Timeout);
        }
    }

    fn is_committed_hash(&self, id: PaymentId, hash: SecretHash) -> bool {
        matches!(self.get_active_status(id), Some(PaymentStatus::Committed { secret, .. }) if secret.to_hash() == hash)
    }
}
