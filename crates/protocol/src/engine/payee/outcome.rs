//! What the payee shows and tells the payer once the last hop has countersigned (P6, P10).

use super::{Phase, SaleKey, SaleLock, SaleRecord};
use crate::engine::outbox::Key;
use crate::engine::{Context, Effect, Engine};
use crate::lock::ChannelId;
use crate::message::{CompactReceipt, Message, hash_refusal};
use crate::records::Activity;
use crate::store::StoreError;
use crate::terms::{Receipt, SecretHash};

impl Engine {
    /// Notes that the payer waits for the outcome of `attempt`, or of the whole payment.
    pub(super) fn ask_outcome(
        &mut self,
        context: Context<'_>,
        key: SaleKey,
        attempt: Option<SecretHash>,
    ) -> Result<(), StoreError> {
        self.payee.sales.entry(key).or_default().questions.insert(attempt);
        self.answer_questions(context, key)
    }

    /// Sends the receipt, or the refusals whose releases the last hop has countersigned (P10).
    pub(super) fn answer_questions(
        &mut self,
        context: Context<'_>,
        key: SaleKey,
    ) -> Result<(), StoreError> {
        let Some(mut sale) = self.payee.sales.get(&key).cloned() else { return Ok(()) };
        let record = self.load_sale(context, key)?;
        let (payer, payment_id) = key;
        if let Some(SaleRecord::Paid(receipt)) = &record
            && !std::mem::take(&mut sale.questions).is_empty()
        {
            let message = Message::Receipt(CompactReceipt::new(receipt));
            self.send_to(payer, &sale.payer_locator, message, None);
        }
        for hash in std::mem::take(&mut sale.questions) {
            let covers = |other: &SecretHash| hash.is_none_or(|hash| hash == *other);
            if self.payee.iter_locks(key).any(|(_, tracked)| covers(&tracked.terms.hash)) {
                sale.questions.insert(hash);
                continue;
            }
            let is_refused = match &record {
                Some(SaleRecord::Settling { hash: settling, .. }) => !covers(settling),
                None => hash.is_some(),
                _ => true,
            };
            if is_refused {
                let signature =
                    self.identity.sign(&hash_refusal(&payer, &payment_id, hash.as_ref()));
                self.send_to(
                    payer,
                    &sale.payer_locator,
                    Message::Refusal { payment_id, hash, signature },
                    None,
                );
            }
        }
        if sale.locks.is_empty() {
            self.payee.sales.remove(&key);
        } else {
            self.payee.sales.insert(key, sale);
        }
        Ok(())
    }

    /// Shows the sale of `receipt` as paid, once.
    pub(super) fn confirm_sale(
        &mut self,
        context: Context<'_>,
        receipt: Receipt,
    ) -> Result<(), StoreError> {
        let key = (receipt.terms.payer, receipt.terms.payment_id);
        if matches!(self.load_sale(context, key)?, Some(SaleRecord::Paid(_))) {
            return Ok(());
        }
        let (memo, receipt) = (self.take_invoice(context, &receipt.terms)?, Box::new(receipt));
        self.outbox.put(Key::Sale(key.0, key.1), &SaleRecord::Paid(receipt.clone()));
        self.append_history(context, Activity::Received { receipt: receipt.clone(), memo });
        self.outbox.push(Effect::Received(receipt));
        self.release_accepted(key, None);
        Ok(())
    }

    /// Finishes the tracked locks on channel `id` whose resolution is countersigned (P10, L6).
    pub(crate) fn review_sales_on(
        &mut self,
        context: Context<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        for reference in self.payee.list_locks_on(id) {
            let channel = &self.channels[&id];
            if !channel.is_resolution_countersigned(reference.index) {
                continue;
            }
            // Off the ledger only this node resolves the lock. The ledger may also refund it.
            let is_refunded = channel.is_closed()
                && !channel
                    .iter_locks(channel.peer_side())
                    .any(|known| known.index == reference.index);
            let has_expired = channel.has_refunded(reference.index);
            let SaleLock { terms, phase, .. } = self.payee.remove_lock(reference);
            let key = (terms.payer, terms.payment_id);
            match phase {
                Phase::Settling(proof) if !is_refunded => {
                    self.confirm_sale(context, Receipt { terms, signature: proof.receipt })?;
                }
                Phase::Settling(_) if has_expired => {
                    self.outbox.put(Key::Sale(key.0, key.1), &SaleRecord::Closed);
                }
                _ => {}
            }
            self.answer_questions(context, key)?;
        }
        Ok(())
    }
}
