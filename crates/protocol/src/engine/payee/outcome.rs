//! What the payee shows and tells the payer once the last hop has countersigned (P6, P10).

use super::parts::SettledPart;
use super::records::load_series_records;
use super::{IncomingLock, IncomingRecord, Payee, PaymentKey, Phase, load_record, store_record};
use crate::amount::Amount;
use crate::engine::{Effect, Scope};
use crate::lock::{AttemptId, ChannelId, LockReference, LockSalt};
use crate::message::{CompactReceipt, Message, hash_refusal};
use crate::records::{Activity, HistoryState};
use crate::store::{Key, StoreError};
use crate::terms::{Proof, Receipt, Terms};

impl Payee {
    /// Notes that the payer waits for the outcome of `attempt`, or of the whole payment.
    pub(super) fn request_outcome(
        &mut self,
        scope: &mut Scope<'_>,
        key: PaymentKey,
        attempt: Option<AttemptId>,
    ) -> Result<(), StoreError> {
        self.payments.entry(key).or_default().outcome_requests.insert(attempt);
        self.answer_outcome_requests(scope, key)
    }

    /// Sends the receipt, or the refusals whose releases the last hop has countersigned (P10).
    pub(super) fn answer_outcome_requests(
        &mut self,
        scope: &mut Scope<'_>,
        key: PaymentKey,
    ) -> Result<(), StoreError> {
        let Some(mut payment) = self.payments.get(&key).cloned() else { return Ok(()) };
        let record = load_record(scope, key)?;
        let (payer, payment_id) = key;
        let history = match record {
            Some(IncomingRecord::Settling { .. } | IncomingRecord::Parts(_)) => HistoryState::Lost,
            _ => super::get_history_state(scope.services, payer),
        };
        if let Some(IncomingRecord::Paid(receipt)) = &record
            && !std::mem::take(&mut payment.outcome_requests).is_empty()
        {
            let message = build_receipt_message(scope, receipt)?;
            scope.services.send_to(payer, &payment.payer_locator, message, None);
        }
        for attempt in std::mem::take(&mut payment.outcome_requests) {
            let covers = |other: AttemptId| attempt.is_none_or(|attempt| attempt == other);
            if self.iter_locks(key).any(|(_, tracked)| covers(tracked.attempt)) {
                payment.outcome_requests.insert(attempt);
                continue;
            }
            let is_refused = match &record {
                // The lock is gone, and this store never saw its settlement countersigned (P12).
                Some(IncomingRecord::Settling { reference, hash: settling, .. }) => {
                    !covers((*settling).into()) || is_current(scope, reference.channel)
                }
                Some(IncomingRecord::Parts(parts)) => {
                    let mut covered = parts.iter().filter(|part| covers(part.to_id()));
                    covered.all(|part| is_current(scope, part.reference.channel))
                }
                None => attempt.is_some(),
                _ => true,
            };
            if is_refused
                && !(attempt.is_none()
                    && self.answer_for_series(scope, key, &payment.payer_locator)?)
            {
                let signature = scope.services.identity.sign(&hash_refusal(
                    &payer,
                    &payment_id,
                    attempt.as_ref(),
                ));
                scope.services.send_to(
                    payer,
                    &payment.payer_locator,
                    Message::Refusal { payment_id, attempt, history, signature },
                    None,
                );
            }
        }
        if payment.locks.is_empty() {
            self.payments.remove(&key);
        } else {
            self.payments.insert(key, payment);
        }
        Ok(())
    }

    /// Returns whether another payment of the series of `key` is paid or being settled (S11). Its
    /// receipt is then the answer, since a refusal would tell a payer without history that none is.
    fn answer_for_series(
        &self,
        scope: &mut Scope<'_>,
        (payer, id): PaymentKey,
        locator: &[u8],
    ) -> Result<bool, StoreError> {
        let mut is_settling = false;
        for record in load_series_records(scope, (payer, id))? {
            is_settling |= match record {
                IncomingRecord::Paid(receipt) => {
                    let message = build_receipt_message(scope, &receipt)?;
                    scope.services.send_to(payer, locator, message, None);
                    return Ok(true);
                }
                IncomingRecord::Settling { reference, .. } => self.locks.contains_key(&reference),
                IncomingRecord::Parts(parts) => {
                    parts.iter().any(|part| self.locks.contains_key(&part.reference))
                }
                IncomingRecord::Closed => false,
            };
        }
        Ok(is_settling)
    }

    /// Shows the payment of `receipt` as paid, once.
    pub fn confirm_payment(
        &mut self,
        scope: &mut Scope<'_>,
        receipt: Receipt,
    ) -> Result<(), StoreError> {
        // A settlement is stored before it is signed, so a payment without a record predates a loss.
        match load_record(scope, (receipt.terms.payer, receipt.terms.payment_id))? {
            Some(IncomingRecord::Paid(_)) => Ok(()),
            record => self.record_sale(scope, receipt, record.is_none()),
        }
    }

    /// Stores the payment of `receipt`, which is not paid yet. If it `is_recovered`, an earlier boot took it.
    pub fn record_sale(
        &mut self,
        scope: &mut Scope<'_>,
        receipt: Receipt,
        is_recovered: bool,
    ) -> Result<(), StoreError> {
        let key = (receipt.terms.payer, receipt.terms.payment_id);
        let is_refund = receipt.terms.is_refund_to(&scope.services.identity);
        let (memo, receipt) = (self.invoices.mark_paid(scope, &receipt.terms)?, Box::new(receipt));
        let memo = if is_refund { Activity::REFUND_MEMO.to_owned() } else { memo };
        store_record(scope, key, &IncomingRecord::Paid(receipt.clone()));
        self.finish_receipt_query(scope.services, key);
        self.cancel_replacements(scope, &receipt.terms)?;
        let activity = Activity::Received { receipt: receipt.clone(), memo };
        match is_recovered {
            true => scope.append_recovered_history(receipt.terms.deadline, activity),
            false => scope.append_history(activity),
        }
        scope.services.outbox.push(Effect::Received(receipt));
        self.release_accepted(scope, key);
        Ok(())
    }

    /// Acts on the countersigned settlement of the lock at `reference`, which is whole or a `part`
    /// with that amount and salt.
    pub(super) fn confirm_lock(
        &mut self,
        scope: &mut Scope<'_>,
        reference: LockReference,
        terms: Terms,
        part: Option<(Amount, LockSalt)>,
        proof: &Proof,
    ) -> Result<(), StoreError> {
        let (receipt, secret) = (Receipt { terms, signature: proof.receipt }, proof.secret);
        let Some((amount, salt)) = part else {
            scope.services.outbox.put(Key::SettledSecret(receipt.terms.hash), &secret);
            return self.confirm_payment(scope, receipt);
        };
        self.record_part(
            scope,
            SettledPart { reference, amount, secret, receipt, is_countersigned: true, salt },
        )
    }

    /// Finishes the tracked locks on channel `id` whose resolution is countersigned (P10, L6).
    pub fn finish_resolved_locks(
        &mut self,
        scope: &mut Scope<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        for reference in self.list_locks_on(id) {
            let channel = &scope.channels[id];
            if !channel.is_resolution_countersigned(reference.index) {
                continue;
            }
            // Off the ledger only this node resolves the lock. The ledger may also refund it.
            let is_refunded = channel.is_closed()
                && !channel
                    .iter_locks(channel.peer_side())
                    .any(|known| known.index == reference.index);
            let has_expired = channel.has_refunded(reference.index);
            let IncomingLock { lock, terms, part, phase, .. } = self.remove_lock(reference);
            let part = part.map(|amount| (amount, lock.route.get_salt()));
            let key = (terms.payer, terms.payment_id);
            match phase {
                Phase::Settling(proof) if !is_refunded => {
                    self.confirm_lock(scope, reference, terms, part, &proof)?;
                }
                Phase::Settling(_) if has_expired && part.is_none() => {
                    store_record(scope, key, &IncomingRecord::Closed);
                }
                _ => {}
            }
            if scope.channels[id].is_closed() {
                self.finish_provisional_payment(scope, key, is_refunded)?;
            }
            self.answer_outcome_requests(scope, key)?;
        }
        Ok(())
    }
}

fn build_receipt_message(scope: &Scope<'_>, receipt: &Receipt) -> Result<Message, StoreError> {
    let secret = scope.load(Key::SettledSecret(receipt.terms.hash))?;
    Ok(Message::Receipt(CompactReceipt::new(receipt), secret))
}

/// Whether channel `id` is known, and shows every lock that is open on it.
fn is_current(scope: &Scope<'_>, id: ChannelId) -> bool {
    scope.channels.get(id).is_some_and(|channel| channel.is_resumed || channel.is_closed())
}
