//! The payer's payments: their status, their deadline and their recovery after a boot (P5, S6, S8).
//!
//! ```text
//! pending    --- lock, along the channels --->  the payee checks the terms
//!            <-- accept ----------------------
//! committed  --- secret --------------------->  it settles, and the last hop countersigns
//! saved      <-- receipt, or the settlement --
//! ```
//!
//! Only the commit stores a secret and reveals it, so any other attempt is answered with an abort and
//! refunded. A committed payment fails only once the payee has refused it and the first hop has
//! released its lock. [`recovery`] has the transitions to `failed`.

mod attempts;
mod outcome;
mod parts;
mod proofs;
mod recovery;
mod series;
mod vouchers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::{Deadlines, Instant, Timestamp};

use self::parts::CommittedLock;
use self::proofs::UnsettledProof;
use self::recovery::InterruptedPayments;
pub(super) use self::recovery::Provenance;
pub(super) use self::vouchers::VoucherOutcome;
use super::outbox::Outbox;
use super::{Defect, Effect, RequestError, Scope, Services, Topic};
use crate::blinding::Blinding;
use crate::keys::{Identity, NodeKey, SharedSecret};
use crate::limits::MAX_ACTIVE_PAYMENT_COUNT;
use crate::lock::{AttemptId, ChannelId, LockSalt};
use crate::message::{Message, PartSet};
use crate::records::{
    Activity, FailureReason, HistoryState, IdUse, Order, Path, Payment, PaymentStatus,
};
use crate::refund::RefundToken;
use crate::store::{Key, Store, StoreError};
use crate::terms::{InvoiceId, PaymentId, Secret, SecretHash, Terms, TermsBlinding};
use crate::view::Refusal;

/// How long attempts in flight may still be accepted after the payer's last channel began to close.
const LAST_CHANNEL_TIMEOUT: Duration = Duration::from_secs(2);

/// The payments of this node that are not final.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Payer {
    active: BTreeMap<PaymentId, ActivePayment>,
    /// The attempts that may still be committed. They are never stored (P2).
    attempts: BTreeMap<AttemptId, Attempt>,
    /// The signed parts of the pending payments' aborted sets, until their release. None is ever committed.
    aborted_parts: BTreeMap<AttemptId, Attempt>,
    /// Of the pending payments, and of those whose refusal waits for a verified history.
    deadlines: Deadlines<PaymentId>,
    /// When the open parts of each pending payment are aborted, while they fall short of its amount.
    incomplete_sets: Deadlines<PaymentId>,
    /// The committed payments, with their attempts or parts that the payee refused.
    refused: BTreeMap<PaymentId, BTreeSet<AttemptId>>,
    /// The payments that fail once [`HistoryVerifier`](super::Completeness) confirms it.
    failing: BTreeSet<PaymentId>,
    interrupted: InterruptedPayments,
    /// By the hash of their locks.
    unsettled_proofs: BTreeMap<SecretHash, UnsettledProof>,
    /// Where this node is, for payees that answer it.
    locator: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct ActivePayment {
    payment: Payment,
    deadline: Instant,
    attempts: BTreeSet<AttemptId>,
    provenance: Provenance,
    /// The history of a payee that has refused the whole payment, and until when that is verified.
    refusal: Option<(HistoryState, Instant)>,
    /// The payment uses only the channels that the node knew at its start, since an old copy of the
    /// store could not verify the others (S10).
    channel_count: usize,
    /// The committed set, if the payment is split.
    parts: Vec<CommittedLock>,
    /// The channel of each committed lock. Release 0.3 and earlier stored none.
    channels: BTreeMap<AttemptId, ChannelId>,
    /// Whether a part of the set can no longer be paid, so that the others are aborted (M3).
    is_aborting: bool,
    /// Why it fails if it is still pending at its deadline.
    timeout_reason: FailureReason,
    /// Whether it may pay although lost history may hold a failure of its id.
    may_retry: bool,
    /// The payee's token, if the payment is a prepared refund (P14).
    returned_token: Option<RefundToken>,
}

impl ActivePayment {
    /// Whether the payer asks the payee for the outcome of the whole payment (S6).
    fn is_closing(&self) -> bool {
        self.payment.status == PaymentStatus::Recovering || self.provenance.failure.is_some()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    terms: Terms,
    secret: Secret,
    salt: LockSalt,
    path: Path,
    /// The channel of its first hop, unless there is none.
    channel: Option<ChannelId>,
    /// Those of its onion, which open the report of a release.
    hop_secrets: Vec<SharedSecret>,
    /// Its amount, if it is a part.
    part: Option<crate::Amount>,
    /// The payee's boot that accepted it, if it is a part that waits for the accepts of the others.
    accepting_boot: Option<crate::state::BootNonce>,
}

impl Attempt {
    fn to_salted_id(&self) -> AttemptId {
        AttemptId::new(self.terms.hash, self.salt)
    }

    /// The name of the attempt between payer and payee.
    fn to_id(&self) -> AttemptId {
        if self.part.is_some() { self.to_salted_id() } else { self.terms.hash.into() }
    }
}

impl Order {
    /// The order of a payment of which only the `terms` are known.
    fn from_terms(terms: &Terms) -> Self {
        let Terms { payment_id: id, payee, invoice_id, amount, .. } = *terms;
        Self { id, payee, payee_locator: Vec::new(), invoice_id, amount, memo: String::new() }
    }

    fn make_terms(
        &self,
        payer: &Identity,
        hash: SecretHash,
        deadline: Timestamp,
        part: Option<crate::Amount>,
        returned_token: Option<RefundToken>,
    ) -> Terms {
        let Order { id: payment_id, payee, invoice_id, amount, .. } = *self;
        let blinding = Blinding::derive(payer, &hash);
        let blinding =
            Some(part.map_or(TermsBlinding::Attempt(blinding), |_| TermsBlinding::Part(blinding)));
        let refund_token =
            returned_token.or_else(|| Some(RefundToken::issue(payer, payee, payment_id, amount)));
        let payer = payer.key();
        Terms {
            payer,
            payee,
            payment_id,
            invoice_id,
            hash,
            amount,
            deadline,
            blinding,
            refund_token,
        }
    }

    /// Whether a request with these terms repeats this order (S8).
    pub fn is_for(
        &self,
        payee: NodeKey,
        invoice_id: Option<InvoiceId>,
        amount: crate::Amount,
    ) -> bool {
        (self.payee, self.invoice_id, self.amount) == (payee, invoice_id, amount)
    }
}

impl Payer {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadlines.get_next().into_iter().chain(self.incomplete_sets.get_next()).min()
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
        id_use: IdUse,
    ) -> Result<bool, RequestError> {
        let id = order.id;
        if let Some(known) = self.get_payment(&scope.services.outbox, scope.store, id)? {
            if !known.order.is_for(order.payee, order.invoice_id, order.amount) {
                return Err(Refusal::PaymentIdConflict(id).into());
            }
            // The client knows what neither node could tell.
            if (&known.status, id_use) != (&PaymentStatus::Unknown, IdUse::First) {
                return Ok(false);
            }
        }
        // Failures and repeats that wait for an absent payee must not keep out an id that cannot become one.
        let exempt_count = match id_use {
            IdUse::First if self.active.len() >= MAX_ACTIVE_PAYMENT_COUNT => {
                let closing = self.active.values().filter(|active| active.is_closing());
                closing.count().min(MAX_ACTIVE_PAYMENT_COUNT)
            }
            _ => 0,
        };
        if self.active.len() - exempt_count >= MAX_ACTIVE_PAYMENT_COUNT {
            let limit = MAX_ACTIVE_PAYMENT_COUNT;
            return Err(Refusal::LimitReached { subject: "unfinished payments", limit }.into());
        }
        if let Some(invoice_id) = order.invoice_id
            && let Some(earlier) = self.find_invoice_payment(
                &scope.services.outbox,
                scope.store,
                order.payee,
                invoice_id,
            )?
        {
            let earlier_id = earlier.order.id;
            match earlier.status {
                PaymentStatus::Saved { .. } => {
                    return Err(Refusal::InvoiceAlreadyPaid(earlier_id).into());
                }
                // A payee that has lost history takes locks only for an invoice of this boot (P6).
                PaymentStatus::Unknown if id_use == IdUse::First => {
                    index_by_invoice(scope.services, &order)
                }
                // A repeat pays nothing, and may be of the request that did pay.
                _ if id_use == IdUse::Repeat => {}
                _ => return Err(Refusal::InvoiceBeingPaid(earlier_id).into()),
            }
        } else {
            index_by_invoice(scope.services, &order);
        }
        let refund = scope.load(Key::RefundToken(order.payee, id.to_series()))?;
        let returned_token =
            refund.and_then(|(amount, token)| (order.amount == amount).then_some(token));
        let (created_at, deadline) = (scope.now.wall, scope.now.wall + timeout);
        let start_sequence = Some(scope.services.next_history_sequence);
        let status = PaymentStatus::Pending;
        let payment = Payment { order, created_at, deadline, status, start_sequence };
        let active = self.insert_payment(scope, payment, scope.now.monotonic + timeout);
        active.may_retry = id_use != IdUse::FirstOrRepeat;
        active.returned_token = returned_token;
        if id_use == IdUse::Repeat
            || id_use != IdUse::First && !scope.services.config.has_defect(Defect::TrustUnmarkedId)
        {
            let since = scope.load_first_boot(scope.services.identity.key(), id)?;
            self.set_provenance(scope, id, Provenance { since, failure: None });
        }
        // A repeat asks the payee in any case, which also holds if both ends of a channel are old.
        let is_pending = id_use != IdUse::Repeat && !self.may_repeat_failure(scope, id);
        self.set_status(
            scope,
            id,
            if is_pending { PaymentStatus::Pending } else { PaymentStatus::Recovering },
        );
        Ok(is_pending)
    }

    /// Ends the attempts of the payment `id` if it is pending (P5).
    pub fn fail_uncommitted_payment(
        &mut self,
        scope: &mut Scope<'_>,
        id: PaymentId,
        reason: FailureReason,
    ) {
        let status = self.get_active_status(id);
        let is_pending = status == Some(&PaymentStatus::Pending)
            || (status, reason) == (Some(&PaymentStatus::Recovering), FailureReason::Interrupted)
                && scope.services.config.has_defect(Defect::FailRecoveringAtStop);
        if is_pending && !scope.services.config.has_defect(Defect::IgnoreDeadline) {
            self.fail_payment(scope, id, reason);
        }
    }

    /// The payment of the invoice `id` of `payee`, unless there is none or it has failed.
    pub fn find_invoice_payment(
        &self,
        outbox: &Outbox,
        store: &dyn Store,
        payee: NodeKey,
        id: InvoiceId,
    ) -> Result<Option<Payment>, StoreError> {
        let Some(payment_id) = outbox.get(store, Key::InvoicePayment(payee, id))? else {
            return Ok(None);
        };
        // An earlier payment with the same id may have replaced the order (S8).
        let payment = (self.get_payment(outbox, store, payment_id)?)
            .filter(|it| (it.order.payee, it.order.invoice_id) == (payee, Some(id)));
        Ok(payment.filter(|payment| !matches!(payment.status, PaymentStatus::Failed(..))))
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

    fn insert_payment(
        &mut self,
        scope: &Scope<'_>,
        payment: Payment,
        deadline: Instant,
    ) -> &mut ActivePayment {
        let (attempts, channel_count) =
            (BTreeSet::new(), scope.services.history_verifier.get_channel_count());
        let active = ActivePayment {
            payment,
            deadline,
            attempts,
            provenance: Provenance {
                since: scope.services.history_verifier.get_current_boot(),
                failure: None,
            },
            refusal: None,
            channel_count,
            parts: Vec::new(),
            channels: BTreeMap::new(),
            is_aborting: false,
            timeout_reason: FailureReason::Timeout,
            may_retry: true,
            returned_token: None,
        };
        self.active.entry(active.payment.order.id).or_insert(active)
    }

    /// Stores and announces `status`. It ends every attempt, and sends what the status requires.
    fn set_status(&mut self, scope: &mut Scope<'_>, id: PaymentId, status: PaymentStatus) {
        let active = self.active.get_mut(&id).expect("only an active payment changes");
        assert!(
            is_valid_transition(&active.payment.status, &status),
            "a {} payment cannot become {}",
            active.payment.status.as_str(),
            status.as_str()
        );
        let is_commit =
            matches!(status, PaymentStatus::Committed { .. }) && status != active.payment.status;
        assert!(
            !is_commit
                || scope.now.monotonic < active.deadline
                || scope.services.config.has_defect(Defect::IgnoreDeadline),
            "a payer commits only before its deadline"
        );
        active.payment.status = status;
        let (payment, deadline) = (active.payment.clone(), active.deadline);
        for attempt in std::mem::take(&mut active.attempts) {
            self.cancel_attempt(scope, attempt);
        }
        self.aborted_parts.retain(|_, part| part.terms.payment_id != id);
        if is_commit {
            self.store_committed_channels(scope, id);
        }
        self.incomplete_sets.set(id, None);
        self.deadlines.set(id, (payment.status == PaymentStatus::Pending).then_some(deadline));
        if payment.status.is_final() {
            self.active.remove(&id);
            self.refused.remove(&id);
            self.failing.remove(&id);
            scope.services.delete_payment_metadata(id);
            scope.services.outbox.delete(Key::ActivePayment(id));
            scope.services.outbox.put(Key::FinalPayment(id), &payment);
            if matches!(payment.status, PaymentStatus::Failed(..)) {
                scope.services.outbox.require_new_copy_marker();
            }
            // The history accounts for the balance, and nobody knows what this payment did to it.
            let activity = Activity::Sent(Box::new(payment.clone()));
            match &payment.status {
                PaymentStatus::Unknown => {}
                PaymentStatus::Saved { receipt, path: None } => {
                    scope.append_recovered_history(receipt.terms.deadline, activity)
                }
                _ => scope.append_history(activity),
            }
        } else {
            scope.services.outbox.put(Key::ActivePayment(id), &payment);
        }
        scope.services.outbox.push(Effect::Payment(Box::new(payment)));
        self.send_message(scope.services, id);
    }

    /// Sends the secret of a committed payment, or the request to close it (S6).
    pub fn send_message(&self, services: &mut Services, payment_id: PaymentId) -> bool {
        let Some(active) = self.active.get(&payment_id) else { return false };
        let messages =
            match (&active.payment.status, &self.list_committed(services, payment_id)[..]) {
                _ if active.is_closing() => {
                    vec![Message::ClosePayment { payment_id, payer_locator: self.locator.clone() }]
                }
                (_, []) => return false,
                (_, [CommittedLock { secret, last_hop, .. }]) if active.parts.is_empty() => {
                    vec![Message::Secret { payment_id, secret: *secret, last_hop: *last_hop }]
                }
                (_, parts) if active.is_aborting => {
                    let attempts = parts.iter().map(|part| part.to_id());
                    attempts.map(|attempt| Message::Abort { payment_id, attempt }).collect()
                }
                (_, parts) => {
                    vec![Message::Secrets { payment_id, set: Box::new(PartSet::new(parts, None)) }]
                }
            };
        let (order, mut topic) = (&active.payment.order, Some(Topic::Payment(payment_id)));
        for message in messages {
            services.send_to(order.payee, &order.payee_locator, message, topic.take());
        }
        true
    }

    /// The locks of the committed payment `id`. It has none if it uses a voucher, whose commit the
    /// funder repeats.
    fn list_committed(&self, services: &Services, id: PaymentId) -> Vec<CommittedLock> {
        let ActivePayment { payment, parts, .. } = &self.active[&id];
        match &payment.status {
            PaymentStatus::Committed { secret, path }
                if parts.is_empty() && path.reservation.is_none() =>
            {
                vec![CommittedLock::new(services, *secret, path)]
            }
            _ => parts.clone(),
        }
    }

    pub fn expire_payments(&mut self, scope: &mut Scope<'_>) {
        while let Some(id) = self.deadlines.pop_due(scope.now.monotonic) {
            let has_channel = scope.channels.has_open_channel();
            let reason = if has_channel {
                self.active[&id].timeout_reason
            } else {
                FailureReason::NoChannel
            };
            self.fail_uncommitted_payment(scope, id, reason);
        }
        while let Some(id) = self.incomplete_sets.pop_due(scope.now.monotonic) {
            self.abort_parts(scope, id);
        }
    }

    /// Ends the pending payments once no channel takes a new lock, since none can start an attempt.
    pub fn expire_without_channel(&mut self, scope: &mut Scope<'_>) {
        if self.deadlines.get_next().is_none() || scope.channels.has_open_channel() {
            return;
        }
        let ids = self.active.keys().filter(|id| self.get_pending_order(**id).is_some());
        for id in Vec::from_iter(ids.copied()) {
            let timeout =
                if self.is_fully_offered(id) { LAST_CHANNEL_TIMEOUT } else { Duration::ZERO };
            let active = self.active.get_mut(&id).expect("the payment is active");
            active.deadline = active.deadline.min(scope.now.monotonic + timeout);
            self.deadlines.set(id, Some(active.deadline));
        }
        self.expire_payments(scope);
    }

    fn is_committed_attempt(&self, id: PaymentId, attempt: AttemptId) -> bool {
        self.active.get(&id).is_some_and(|active| match &active.payment.status {
            PaymentStatus::Committed { secret, .. } if active.parts.is_empty() => {
                attempt == secret.to_hash().into()
            }
            _ => active.parts.iter().any(|part| part.to_id() == attempt),
        })
    }

    fn is_committed_hash(&self, id: PaymentId, hash: SecretHash) -> bool {
        matches!(self.get_active_status(id), Some(PaymentStatus::Committed { secret, .. }) if secret.to_hash() == hash)
            || self
                .active
                .get(&id)
                .is_some_and(|active| active.parts.iter().any(|part| part.secret.to_hash() == hash))
    }
}

/// Whether a payment may go from `old` to `new` (P9). A load sets the stored status again.
fn is_valid_transition(old: &PaymentStatus, new: &PaymentStatus) -> bool {
    use PaymentStatus::{Committed, Failed, Pending, Recovering, Saved, Unknown};
    match old {
        Pending => true,
        Committed { .. } | Recovering => new.is_final() || new == old,
        Unknown => matches!(new, Saved { .. }),
        Saved { .. } | Failed(..) => false,
    }
}

/// Makes `order` the payment that [`Payer::find_invoice_payment`] finds for its invoice.
fn index_by_invoice(services: &mut Services, order: &Order) {
    if let Some(id) = order.invoice_id {
        services.outbox.put(Key::InvoicePayment(order.payee, id), &order.id);
    }
}
