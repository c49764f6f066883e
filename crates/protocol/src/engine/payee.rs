//! The payee, the only arbiter of a payment (P4, P6, P10 to P13, S4, S6).

mod decision;
mod deferred;
mod invoices;
mod lost_parts;
mod outcome;
mod parts;
mod provisional;
mod receipts;
mod records;
mod recovery;
mod vouchers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use invoices::Hold;
use meshpay_base::{Deadlines, Instant, TokenBucket};
pub(crate) use records::IncomingRecord;
use records::{load_record, store_record};
pub(super) use vouchers::Payability;

use super::{Scope, Services, Topic};
use crate::amount::Amount;
use crate::channel::Resolution;
use crate::keys::NodeKey;
use crate::lock::{AttemptId, ChannelId, Lock, LockDetails, LockReference, ReleaseCause};
use crate::message::{LockFingerprint, Message, hash_accept};
use crate::records::HistoryState;
use crate::route::RoutedLock;
use crate::store::StoreError;
use crate::terms::{InvoiceId, PartLabel, PaymentId, Proof, Receipt, Terms};

/// The payer's key and the payment id.
pub(super) type PaymentKey = (NodeKey, PaymentId);

/// The payments with a lock whose resolution is not countersigned.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Payee {
    payments: BTreeMap<PaymentKey, IncomingPayment>,
    locks: BTreeMap<LockReference, IncomingLock>,
    /// When the accepted locks that no earlier boot has seen are released (P11).
    timeouts: Deadlines<LockReference>,
    pub invoices: invoices::Invoices,
    receipt_queries: BTreeMap<PaymentKey, lost_parts::ReceiptQuery>,
    /// The proofs that only the ledger may see (L5).
    provisional_proofs: BTreeMap<PaymentKey, Vec<(LockReference, Proof)>>,
    unknown_closures: TokenBucket,
    /// The secrets that this boot has stored without a lock of their payment.
    unmatched_secret_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct IncomingPayment {
    payer_locator: Vec<u8>,
    locks: BTreeSet<LockReference>,
    /// The attempts, and with `None` the whole payment, whose outcome the payer asked for.
    outcome_requests: BTreeSet<Option<AttemptId>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct IncomingLock {
    lock: Arc<Lock>,
    terms: Terms,
    attempt: AttemptId,
    /// Its amount, if it is a part of a split payment.
    part: Option<Amount>,
    phase: Phase,
    /// Whether the ledger may have paid the channel out without this lock (L8).
    is_refund_only: bool,
    /// Whether it is a recovered part without its fence, for which a committed set would wait (M1).
    is_unfenced_part: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// `timeout` is absent if an earlier boot may have accepted the lock. That boot may have given
    /// the receipt away, so only the payer can end such a lock (P11).
    Accepted {
        timeout: Option<Instant>,
    },
    Settling(Proof),
    Releasing(ReleaseCause),
}

impl IncomingLock {
    /// Signs the receipt for the settlement of this lock, which arrived on `channel`.
    fn sign_receipt(&self, scope: &Scope<'_>, channel: ChannelId) -> Receipt {
        let (salt, last_hop) = (self.lock.route.get_salt(), scope.channels[channel].peer_address);
        let part = self.part.map(|amount| PartLabel { salt, amount, last_hop });
        Receipt::sign_condition(
            &scope.services.identity,
            self.terms.clone(),
            &self.lock.condition,
            part,
        )
    }
}

impl Phase {
    /// Whether a committed payer may still be paid by the lock. A release without the payer's abort
    /// could be lost with the disk until it is countersigned.
    fn holds_invoice(&self) -> bool {
        match self {
            Self::Releasing(cause) => {
                matches!(cause, ReleaseCause::PayerTimeout | ReleaseCause::InvoiceCancelled)
            }
            _ => true,
        }
    }

    fn get_timeout(&self) -> Option<Instant> {
        match self {
            Self::Accepted { timeout } => *timeout,
            _ => None,
        }
    }
}

impl Payee {
    fn iter_locks(&self, key: PaymentKey) -> impl Iterator<Item = (LockReference, &IncomingLock)> {
        let references = self.payments.get(&key).into_iter().flat_map(|payment| &payment.locks);
        references.map(|reference| (*reference, &self.locks[reference]))
    }

    /// The accepted locks of `attempt`, or of the whole payment.
    fn list_accepted(&self, key: PaymentKey, attempt: Option<AttemptId>) -> Vec<LockReference> {
        let locks = self.iter_locks(key).filter(|(_, tracked)| {
            matches!(tracked.phase, Phase::Accepted { .. })
                && attempt.is_none_or(|attempt| attempt == tracked.attempt)
        });
        locks.map(|(reference, _)| reference).collect()
    }

    fn list_locks_on(&self, channel: ChannelId) -> Vec<LockReference> {
        let range =
            LockReference { channel, index: 0 }..=LockReference { channel, index: u64::MAX };
        self.locks.range(range).map(|(reference, _)| *reference).collect()
    }

    fn remove_lock(&mut self, reference: LockReference) -> IncomingLock {
        let tracked = self.locks.remove(&reference).expect("the lock is tracked");
        let key = (tracked.terms.payer, tracked.terms.payment_id);
        self.invoices.set_hold(&tracked.terms, Hold::Lock(reference), false);
        self.timeouts.set(reference, None);
        if self
            .provisional_proofs
            .get(&key)
            .is_some_and(|set| set.iter().any(|it| it.0 == reference))
        {
            self.provisional_proofs.remove(&key);
        }
        if let Some(payment) = self.payments.get_mut(&key) {
            payment.locks.remove(&reference);
        }
        tracked
    }

    /// Moves the tracked lock at `reference` to `phase`, and queues the resolution that it implies.
    fn set_phase(&mut self, scope: &mut Scope<'_>, reference: LockReference, phase: Phase) {
        let tracked = self.locks.get_mut(&reference).expect("the lock is tracked");
        assert!(
            !matches!((&tracked.phase, &phase), (Phase::Settling(_), Phase::Releasing(_))),
            "a lock with a signed receipt is never released"
        );
        if tracked.phase.get_timeout().is_some() && matches!(phase, Phase::Settling(_)) {
            scope.services.record_new_sale(&tracked.terms);
        }
        self.timeouts.set(reference, phase.get_timeout());
        tracked.phase = phase;
        let IncomingLock { lock, terms, phase, .. } = tracked;
        // Within the margin, a provisional proof may reach the ledger before the release (L5).
        let is_held = phase.holds_invoice()
            || scope.channels[reference.channel].is_closed()
                && !Self::check_settleable(scope.services, lock);
        self.invoices.set_hold(terms, Hold::Lock(reference), is_held);
        match phase {
            Phase::Accepted { .. } => {}
            Phase::Settling(proof) => {
                scope.channels.resolve_lock(reference, lock, Resolution::Settle(proof.clone()))
            }
            Phase::Releasing(cause) => {
                // A release in a stored list is not queued again, since a close may withhold it (L10).
                if scope.channels[reference.channel].get_resolution(reference.index, lock).is_none()
                {
                    scope.channels.release_lock(reference, lock, *cause);
                }
            }
        }
    }

    /// Accepts, releases or goes on settling the last-hop `lock` at `reference` (P4, S4).
    /// `deadline` is when its payer stops waiting, and absent for a recovered lock.
    pub fn track_lock(
        &mut self,
        scope: &mut Scope<'_>,
        reference: LockReference,
        lock: &Arc<Lock>,
        deadline: Option<Instant>,
    ) -> Result<(), StoreError> {
        let Some((terms, details)) = lock.open_terms(&scope.services.identity) else {
            scope.channels.release_lock(reference, lock, ReleaseCause::InvalidTerms);
            return Ok(());
        };
        let key = (terms.payer, terms.payment_id);
        let record = load_record(scope, key)?;
        let is_paid = matches!(record, Some(IncomingRecord::Paid(_)));
        let phase = match recovery::find_earlier_resolution(scope, reference, lock, record.as_ref())
        {
            Some(Resolution::Settle(proof)) => Phase::Settling(proof),
            Some(Resolution::Release(reason)) => {
                let cause = lock.as_reports().read_own_report(&scope.services.identity, reason);
                Phase::Releasing(cause.unwrap_or(ReleaseCause::PayerTimeout))
            }
            None if scope.channels.is_refundable(reference, LockFingerprint::new(lock)) => {
                Phase::Releasing(ReleaseCause::Aborted)
            }
            // It may be of the set that a lost disk took, and only its proof or the payer can tell (M3).
            None if matches!(record, Some(IncomingRecord::Parts(_))) && deadline.is_none() => {
                Phase::Accepted { timeout: None }
            }
            // Its receipt came back before the lock did (V15).
            None if matches!(&record, Some(IncomingRecord::Paid(it)) if it.terms == terms)
                && deadline.is_none()
                && details.part.is_none() =>
            {
                Phase::Accepted { timeout: None }
            }
            None if record.is_some() => Phase::Releasing(ReleaseCause::Aborted),
            None => {
                self.validate_lock(scope, (reference.channel, lock), (&terms, &details), deadline)?
            }
        };
        let payment = self.payments.entry(key).or_default();
        payment.payer_locator = details.payer_locator;
        payment.locks.insert(reference);
        let attempt = if details.part.is_some() { lock.to_salted_id() } else { terms.hash.into() };
        let is_refund_only = scope.channels[reference.channel].is_refund_only();
        let tracked = IncomingLock {
            lock: lock.clone(),
            terms,
            attempt,
            part: details.part,
            phase: phase.clone(),
            is_refund_only,
            is_unfenced_part: details.part.is_some()
                && phase == Phase::Accepted { timeout: None }
                && scope.channels[reference.channel].needs_fence,
        };
        self.locks.insert(reference, tracked);
        self.set_phase(scope, reference, phase);
        if self.send_accept(scope.services, reference) {
            scope.services.trace_accept(key, lock.to_salted_id());
        }
        if is_paid && deadline.is_some() {
            // A payer that lost its disk may be paying again.
            self.request_outcome(scope, key, Some(attempt))?;
        }
        Ok(())
    }

    fn validate_lock(
        &self,
        scope: &Scope<'_>,
        (channel, lock): (ChannelId, &Lock),
        (terms, details): (&Terms, &LockDetails),
        deadline: Option<Instant>,
    ) -> Result<Phase, StoreError> {
        let now = scope.now.monotonic;
        let has_open_invoice = terms.invoice_id.is_some_and(|id| self.invoices.is_open(id, now));
        if deadline.is_none() && !has_open_invoice {
            let is_answered = self.invoices.has_answer_of(scope, terms, channel);
            let cause = self.invoices.check_commit(scope, terms)?;
            let cause = cause.or(is_answered.then_some(ReleaseCause::InvoiceUnknown));
            return Ok(cause.map_or(Phase::Accepted { timeout: None }, Phase::Releasing));
        }
        let timeout = now + details.hold_duration;
        let is_too_new = self.invoices.predates_channel(scope, terms, channel);
        let cause = self.invoices.check_new_lock(scope, terms)?;
        let cause = cause.or(is_too_new.then_some(ReleaseCause::UnknownPeer));
        let cause = cause.or(scope.check_deadline(lock, deadline.unwrap_or(timeout)).err());
        Ok(cause.map_or(Phase::Accepted { timeout: Some(timeout) }, Phase::Releasing))
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.timeouts.get_next().into_iter().chain(self.invoices.get_next_deadline()).min()
    }

    /// Expires invoices, and releases the locks whose payer has been silent for too long (P11).
    pub fn handle_timeout(&mut self, scope: &mut Scope<'_>) {
        self.invoices.expire(scope.now.monotonic);
        while let Some(reference) = self.timeouts.pop_due(scope.now.monotonic) {
            self.set_phase(scope, reference, Phase::Releasing(ReleaseCause::PayerTimeout));
        }
    }

    /// Makes invoice `id` take no new lock, and releases those of its locks that could time out.
    pub fn cancel_invoice(&mut self, scope: &mut Scope<'_>, id: InvoiceId) {
        self.start_cancellation(scope, id);
        self.invoices.finish_changed(scope.services);
    }

    fn start_cancellation(&mut self, scope: &mut Scope<'_>, id: InvoiceId) {
        for reference in self.invoices.cancel(scope, id) {
            if self.locks[&reference].phase.get_timeout().is_some() {
                self.set_phase(scope, reference, Phase::Releasing(ReleaseCause::InvoiceCancelled));
            }
        }
    }

    /// Accepts the unreleased recovered parts on channel `id`, if it has its fence now (M1).
    fn accept_fenced_parts(&mut self, scope: &mut Scope<'_>, id: ChannelId) {
        for reference in self.list_locks_on(id) {
            let tracked = self.locks.get_mut(&reference).expect("the lock is tracked");
            let channel = &scope.channels[id];
            if !channel.needs_fence
                && !channel.has_signed_release(reference.index)
                && std::mem::take(&mut tracked.is_unfenced_part)
            {
                self.send_accept(scope.services, reference);
            }
        }
    }

    pub fn has_lock(&self, reference: LockReference) -> bool {
        self.locks.contains_key(&reference)
    }

    /// Sends the accept of the lock at `reference`, if it waits for the payer.
    pub fn send_accept(&self, services: &mut Services, reference: LockReference) -> bool {
        let Some(IncomingLock {
            lock,
            terms,
            attempt,
            phase: Phase::Accepted { timeout },
            is_refund_only,
            is_unfenced_part,
            ..
        }) = self.locks.get(&reference)
        else {
            return false;
        };
        let (payer, payment_id, attempt) = (terms.payer, terms.payment_id, *attempt);
        let accept = if *is_unfenced_part {
            Message::PartQuery { payment_id, attempt }
        } else {
            // This boot cannot know whether the invoice is paid, and no boot may have checked the date of a
            // recovered lock, so it asks for no commit (S4b).
            let is_doubtful = terms.invoice_id.is_some() || !Self::check_settleable(services, lock);
            let is_recovered = timeout.is_none() && is_doubtful || *is_refund_only;
            let signature = services.identity.sign(&hash_accept(&terms.to_digest(), is_recovered));
            let history = get_history_state(services, payer);
            Message::Accept { payment_id, attempt, is_recovered, history, signature }
        };
        let locator = self.payments[&(payer, payment_id)].payer_locator.clone();
        services.send_to(payer, &locator, accept, Some(Topic::Accept(reference)));
        true
    }
}

/// Whether the store shows every payment that `payer` ever made to this node (S10).
pub(super) fn get_history_state(services: &Services, payer: NodeKey) -> HistoryState {
    services.history_verifier.get_state_for_payer(payer.to_address())
}
