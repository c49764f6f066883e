//! The payee's invoices. Only those of this boot take new locks (P6).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::Instant;

use super::{IncomingRecord, Payee, PaymentKey};
use crate::amount::Amount;
use crate::engine::outbox::{Key, Outbox};
use crate::engine::{Context, Scope};
use crate::limits::MAX_OPEN_INVOICE_COUNT;
use crate::lock::ReleaseCause;
use crate::records::{InvoiceRecord, InvoiceStatus};
use crate::store::StoreError;
use crate::terms::{InvoiceId, Terms};
use crate::view::Refusal;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct OpenInvoices {
    by_id: BTreeMap<InvoiceId, OpenInvoice>,
    by_expiry: BTreeSet<(Instant, InvoiceId)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct OpenInvoice {
    amount: Amount,
    expires_at: Instant,
    /// The last payment of which a lock was accepted. No other is accepted while that lock is, so
    /// two payers never both commit.
    holder: Option<PaymentKey>,
}

impl OpenInvoices {
    fn get(&self, id: InvoiceId, now: Instant) -> Option<&OpenInvoice> {
        self.by_id.get(&id).filter(|invoice| now < invoice.expires_at)
    }

    fn remove(&mut self, id: InvoiceId) {
        if let Some(invoice) = self.by_id.remove(&id) {
            self.by_expiry.remove(&(invoice.expires_at, id));
        }
    }
}

impl Payee {
    /// Creates an invoice that takes new locks for `lifetime`, or until the next boot.
    pub fn create_invoice(
        &mut self,
        scope: &mut Scope<'_>,
        amount: Amount,
        memo: String,
        lifetime: Duration,
    ) -> Result<InvoiceRecord, Refusal> {
        let now = scope.now;
        while let Some(&(expires_at, id)) = self.invoices.by_expiry.first()
            && expires_at <= now.monotonic
        {
            self.invoices.remove(id);
        }
        if self.invoices.by_id.len() >= MAX_OPEN_INVOICE_COUNT {
            let limit = MAX_OPEN_INVOICE_COUNT;
            return Err(Refusal::LimitReached { subject: "open invoices", limit });
        }
        let (id, expires_at) = (InvoiceId(scope.services.draw_random()), now.monotonic + lifetime);
        self.invoices.by_id.insert(id, OpenInvoice { amount, expires_at, holder: None });
        self.invoices.by_expiry.insert((expires_at, id));
        let (created_at, expires_at) = (now.wall, now.wall + lifetime);
        let record = InvoiceRecord { id, amount, memo, created_at, expires_at, taken_by: None };
        scope.services.outbox.put(Key::Invoice(id), &record);
        Ok(record)
    }

    /// The invoice `id` and its status, which may not be durable yet.
    pub fn get_invoice(
        &self,
        outbox: &Outbox,
        context: Context<'_>,
        id: InvoiceId,
    ) -> Result<Option<(InvoiceRecord, InvoiceStatus)>, StoreError> {
        let stored = outbox.get::<InvoiceRecord>(context.store, Key::Invoice(id))?;
        let Some(record) = stored else { return Ok(None) };
        let key = record.taken_by.map(|(payer, id)| Key::IncomingPayment(payer, id));
        let payment = key.map(|key| outbox.get(context.store, key)).transpose()?;
        let status = match payment.flatten() {
            Some(IncomingRecord::Paid(receipt)) => InvoiceStatus::Paid(receipt),
            Some(IncomingRecord::Settling { .. }) => InvoiceStatus::Settling,
            _ if self.invoices.get(id, context.now.monotonic).is_some() => InvoiceStatus::Open,
            _ => InvoiceStatus::Expired,
        };
        Ok(Some((record, status)))
    }

    /// Whether `terms` name an open invoice, which no earlier boot can have known.
    pub(super) fn has_open_invoice(&self, scope: &Scope<'_>, terms: &Terms) -> bool {
        terms.invoice_id.is_some_and(|id| self.invoices.get(id, scope.now.monotonic).is_some())
    }

    /// Reserves the invoice of `terms`, if they name one, for their payment.
    pub(super) fn reserve_invoice(
        &mut self,
        scope: &mut Scope<'_>,
        terms: &Terms,
    ) -> Result<(), ReleaseCause> {
        let Some(id) = terms.invoice_id else { return Ok(()) };
        let key = (terms.payer, terms.payment_id);
        let invoice = self.invoices.get(id, scope.now.monotonic);
        let invoice = invoice.filter(|invoice| invoice.amount == terms.amount);
        let holder = invoice.ok_or(ReleaseCause::InvalidInvoice)?.holder;
        if holder.is_some_and(|holder| holder != key && self.has_accepted_lock(holder)) {
            return Err(ReleaseCause::InvoiceTaken);
        }
        self.invoices.by_id.entry(id).and_modify(|invoice| invoice.holder = Some(key));
        Ok(())
    }

    /// Why the stored invoice of `terms` forbids their payment, if it does.
    pub(super) fn check_stored_invoice(
        &self,
        scope: &mut Scope<'_>,
        terms: &Terms,
    ) -> Result<Option<ReleaseCause>, StoreError> {
        let record = terms.invoice_id.map(|id| load_invoice(scope, id)).transpose()?;
        Ok(record.flatten().and_then(|record| {
            if record.taken_by.is_some_and(|key| key != (terms.payer, terms.payment_id)) {
                return Some(ReleaseCause::InvoiceTaken);
            }
            (record.amount != terms.amount).then_some(ReleaseCause::InvalidInvoice)
        }))
    }

    /// Marks the invoice of `terms` as taken by their payment, and returns its memo. A record that
    /// was lost with the disk is rebuilt from the terms.
    pub(super) fn take_invoice(
        &mut self,
        scope: &mut Scope<'_>,
        terms: &Terms,
    ) -> Result<String, StoreError> {
        let Some(id) = terms.invoice_id else { return Ok(String::new()) };
        self.invoices.remove(id);
        let mut record = load_invoice(scope, id)?.unwrap_or_else(|| InvoiceRecord {
            id,
            amount: terms.amount,
            memo: String::new(),
            created_at: scope.now.wall,
            expires_at: scope.now.wall,
            taken_by: None,
        });
        if record.taken_by.is_none() && record.amount == terms.amount {
            record.taken_by = Some((terms.payer, terms.payment_id));
            scope.services.outbox.put(Key::Invoice(id), &record);
        }
        Ok(record.memo)
    }
}

fn load_invoice(scope: &Scope<'_>, id: InvoiceId) -> Result<Option<InvoiceRecord>, StoreError> {
    scope.load(Key::Invoice(id))
}
