//! Replacement invoices: a vendor finishes a sale whose invoice is undecided, and no wallet pays that
//! sale twice (V15).

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Context, Effect, Engine, RequestError, Scope};
use crate::amount::Amount;
use crate::keys::NodeKey;
use crate::records::{
    FailureReason, IdUse, InvoiceLinks, InvoiceRecord, InvoiceStatus, Order, Payment, PaymentStatus,
};
use crate::store::{Key, Store, StoreError};
use crate::terms::InvoiceId;
use crate::view::Refusal;

const MAX_SALE_INVOICE_COUNT: usize = 256;

/// Adds the paid invoice `id` to its sale, if that has a replacement and a lost store knew `id`. Returns
/// the sale's later invoices.
pub(super) fn join_sale(
    scope: &mut Scope<'_>,
    id: InvoiceId,
) -> Result<Vec<InvoiceId>, StoreError> {
    let key = Key::SaleInvoices(id.to_sale_key());
    let Some(mut sale) = scope.load::<Vec<InvoiceId>>(key)? else { return Ok(Vec::new()) };
    if !sale.contains(&id) {
        // A client follows the links from the first invoice, which needs a record for that.
        let first = scope.load::<InvoiceRecord>(Key::Invoice(sale[0]))?;
        sale.insert(usize::from(first.is_some()), id);
        scope.services.outbox.put(key, &sale);
    }
    Ok(sale.into_iter().skip_while(|other| *other != id).skip(1).collect())
}

impl Engine {
    /// Returns the invoice that now stands for the sale of invoice `id`: one that is paid or open, and
    /// otherwise a new replacement. The store need not have a record of `id`.
    pub fn replace_invoice(
        &mut self,
        context: Context<'_>,
        id: InvoiceId,
        amount: Amount,
        memo: String,
        lifetime: Duration,
    ) -> Result<InvoiceId, RequestError> {
        let mut sale = self.list_sale_invoices(context.store, id)?;
        if !sale.contains(&id) {
            // Ids of earlier releases have no tag.
            if !self.services.has_own_tag(id) && self.get_invoice(context, id)?.is_none() {
                return Err(Refusal::ForeignInvoice(id).into());
            }
            sale.insert(sale.len().min(1), id);
        }
        for id in sale.iter().copied() {
            match self.get_invoice(context, id)? {
                Some((record, _)) if record.amount != amount => {
                    return Err(Refusal::ReplacementAmount {
                        id,
                        given: amount,
                        expected: record.amount,
                    }
                    .into());
                }
                Some((_, InvoiceStatus::Paid(_))) => return Ok(id),
                Some((_, InvoiceStatus::Open)) => {
                    let (scope, roles) = &mut self.enter_scope(context);
                    roles.payee.invoices.cancel_if_outdated(scope, id);
                    if roles.payee.invoices.is_open(id, context.now.monotonic) {
                        return Ok(id);
                    }
                }
                _ => {}
            }
        }
        if sale.len() >= MAX_SALE_INVOICE_COUNT {
            return Err(Refusal::LimitReached {
                subject: "invoices of one sale",
                limit: MAX_SALE_INVOICE_COUNT,
            }
            .into());
        }
        let (scope, roles) = &mut self.enter_scope(context);
        let mut candidates = std::iter::repeat_with(|| scope.services.draw_invoice_id(Some(id)));
        let replacement = candidates.find(|it| !sale.contains(it)).expect("the draws do not end");
        roles.payee.invoices.prune(scope)?;
        roles.payee.invoices.create(scope, replacement, amount, memo, lifetime)?;
        scope.services.outbox.push(Effect::Invoice(sale[sale.len() - 1]));
        sale.push(replacement);
        scope.services.outbox.put(Key::SaleInvoices(id.to_sale_key()), &sale);
        Ok(replacement)
    }

    /// The invoices of the sale of invoice `id`, oldest first. Empty if the sale has no replacement.
    pub fn list_sale_invoices(
        &self,
        store: &dyn Store,
        id: InvoiceId,
    ) -> Result<Vec<InvoiceId>, StoreError> {
        Ok(self
            .services
            .outbox
            .get(store, Key::SaleInvoices(id.to_sale_key()))?
            .unwrap_or_default())
    }

    /// How this node's invoice `id` relates to the others of its sale.
    pub fn get_invoice_links(
        &self,
        store: &dyn Store,
        id: InvoiceId,
    ) -> Result<InvoiceLinks, StoreError> {
        let sale = self.list_sale_invoices(store, id)?;
        let index = sale.iter().position(|other| *other == id);
        Ok(index.map_or_else(InvoiceLinks::default, |index| InvoiceLinks {
            original: (index > 0).then_some(sale[0]),
            replacement: sale.get(index + 1).copied(),
        }))
    }

    /// This node's payment, unless it has failed, of another invoice of the same sale as the invoice `id`
    /// of `payee`, which names `original`. If it is saved, the payee gets its receipt back.
    pub fn resolve_replacement(
        &mut self,
        context: Context<'_>,
        (payee, locator): (NodeKey, &[u8]),
        id: InvoiceId,
        original: Option<InvoiceId>,
    ) -> Result<Option<Payment>, StoreError> {
        let Some(original) = original else { return Ok(None) };
        let attempted = self.list_attempted_invoices(context.store, payee, original)?;
        let mut unfinished = None;
        for other in attempted.into_iter().chain([original]).filter(|other| *other != id) {
            let Some(payment) = self.find_invoice_payment(context.store, payee, other)? else {
                continue;
            };
            if let PaymentStatus::Saved { receipt, path } = &payment.status {
                let (scope, roles) = &mut self.enter_scope(context);
                roles.virtual_channels.return_receipt(scope, locator, receipt, path.as_ref())?;
                roles.payer.return_part_receipts(scope, (payee, payment.order.id))?;
                return Ok(Some(payment));
            }
            unfinished.get_or_insert(payment);
        }
        Ok(unfinished)
    }

    /// Refuses the new `order` if this node may have paid another invoice of its sale (P13). Call it
    /// before [`start_payment`](Self::start_payment), with the `original` that the invoice names.
    pub fn admit_invoice_payment(
        &mut self,
        context: Context<'_>,
        order: &Order,
        original: Option<InvoiceId>,
        id_use: IdUse,
    ) -> Result<(), RequestError> {
        let (Some(id), None) = (order.invoice_id, self.get_payment(context.store, order.id)?)
        else {
            return Ok(());
        };
        let payee = (order.payee, &order.payee_locator[..]);
        let mut earlier = self.resolve_replacement(context, payee, id, original)?;
        if id_use == IdUse::Repeat {
            // A repeat pays nothing, and may be of the request that did pay.
            earlier.take_if(|it| !matches!(it.status, PaymentStatus::Saved { .. }));
        }
        // A replaced invoice takes no new lock. Of two replacements, either may be the older.
        if let Some(pending) = earlier
            .take_if(|it| it.status == PaymentStatus::Pending && it.order.invoice_id == original)
        {
            self.fail_payment(context, pending.order.id, FailureReason::Cancelled);
            earlier = self.resolve_replacement(context, payee, id, original)?;
        }
        match earlier {
            Some(Payment { order, status: PaymentStatus::Saved { .. }, .. }) => {
                return Err(Refusal::InvoiceAlreadyPaid(order.id).into());
            }
            Some(payment) => return Err(Refusal::InvoiceBeingPaid(payment.order.id).into()),
            None => {}
        }
        let mut attempted = self.list_attempted_invoices(context.store, order.payee, id)?;
        attempted.insert(id);
        self.services.outbox.put(Key::AttemptedInvoices(order.payee, id.to_sale_key()), &attempted);
        Ok(())
    }

    fn list_attempted_invoices(
        &self,
        store: &dyn Store,
        payee: NodeKey,
        id: InvoiceId,
    ) -> Result<BTreeSet<InvoiceId>, StoreError> {
        let key = Key::AttemptedInvoices(payee, id.to_sale_key());
        Ok(self.services.outbox.get(store, key)?.unwrap_or_default())
    }
}
