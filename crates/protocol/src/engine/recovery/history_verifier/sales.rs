//! What a payee can tell of an invoice or a sale without asking any source (S10).

use super::{BootIndex, HistoryScope, UnpaidWitness};
use crate::codec::hash;
use crate::engine::{Scope, Services};
use crate::keys::NodeKey;
use crate::records::HistoryState;
use crate::store::{Key, StoreError};
use crate::terms::{InvoiceId, PaymentId, Terms};

/// The random bytes of an invoice id. A hash of them and the payee's key fills the other two.
const INVOICE_NONCE_BYTES: usize = 6;

impl Services {
    /// A new invoice id, which this node recognizes as its own on any store. It is of the same sale as
    /// `replaced`.
    pub fn draw_invoice_id(&mut self, replaced: Option<InvoiceId>) -> InvoiceId {
        let id = InvoiceId(self.draw_random());
        self.tag_invoice_id(replaced.map_or(id, |replaced| id.with_sale_of(replaced)))
    }

    fn tag_invoice_id(&self, InvoiceId(mut bytes): InvoiceId) -> InvoiceId {
        let (nonce, tag) = bytes.split_at_mut(INVOICE_NONCE_BYTES);
        let digest = hash("invoice-id", &(self.identity.key(), nonce));
        tag.copy_from_slice(&digest.0[..tag.len()]);
        InvoiceId(bytes)
    }

    /// Whether [`draw_invoice_id`](Self::draw_invoice_id) can have returned `id`.
    pub fn has_own_tag(&self, id: InvoiceId) -> bool {
        self.tag_invoice_id(id) == id
    }

    /// Confirms that the invoice `id`, of which the store has no record, was never paid. An id of this
    /// node shows a lost record even if every source has lost it too.
    pub fn confirm_no_invoice(&self, id: InvoiceId) -> Result<UnpaidWitness, HistoryState> {
        if self.has_own_tag(id) {
            return Err(HistoryState::Lost);
        }
        self.history_verifier.confirm_unpaid(HistoryScope::Received(None), BootIndex::MIN)
    }

    /// Notes that no earlier boot took the payment of `terms`, so that none can have refunded it. While
    /// the history is complete, that needs no record.
    pub fn record_new_sale(&mut self, terms: &Terms) {
        let scope = HistoryScope::Sent(Some(terms.payer.to_address()));
        if self.history_verifier.confirm_unpaid(scope, BootIndex::MIN).is_err() {
            let key = Key::FirstBoot(terms.payer, terms.payment_id);
            self.outbox.put(key, &self.history_verifier.get_current_boot());
        }
    }
}

impl Scope<'_> {
    /// A boot that no payment of `payer` with `id` precedes.
    pub fn load_first_boot(&self, payer: NodeKey, id: PaymentId) -> Result<BootIndex, StoreError> {
        Ok(self.load(Key::FirstBoot(payer, id))?.unwrap_or(BootIndex::MIN))
    }

    /// Whether an earlier boot `since` may date this node's payment `id` by its sale, and not by its
    /// first request. An unreadable record counts as one.
    pub fn may_be_refund(&self, id: PaymentId, since: BootIndex) -> bool {
        since < self.services.history_verifier.get_current_boot()
            && !matches!(self.load_first_boot(self.services.identity.key(), id), Ok(BootIndex::MIN))
    }

    /// Notes that this node's payment `id` refunds `sale`, so that it returns the token and does not
    /// precede `sale`. Returns whether
    /// the store shows every payment to that payer since.
    pub fn register_refund(
        &mut self,
        sale: &Terms,
        id: PaymentId,
    ) -> Result<HistoryState, StoreError> {
        let key = Key::RefundToken(sale.payer, id.to_series());
        if let Some(token) = sale.refund_token
            && self.load(key)? != Some((sale.amount, token))
        {
            self.services.outbox.put(key, &(sale.amount, token));
        }
        let since = self.load_first_boot(sale.payer, sale.payment_id)?;
        if since > BootIndex::MIN && self.load_first_boot(sale.payee, id)? != since {
            self.services.outbox.put(Key::FirstBoot(sale.payee, id), &since);
        }
        let scope = HistoryScope::Sent(Some(sale.payer.to_address()));
        Ok(self.services.history_verifier.get_state(scope, since))
    }
}
