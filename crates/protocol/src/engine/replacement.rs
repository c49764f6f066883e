//! Replacement invoices: a vendor finishes a sale whose invoice is undecided, and no wallet pays that
//! sale twice (V15).

use std::collections::BTreeSet;
use std::time::Duration;

use super::outbox::Key;
use super::{Context, Effect, Engine, RequestError, Scope};
use crate::amount::Amount;
use crate::keys::NodeKey;
use crate::message::{CompactReceipt, Message};
use crate::records::{FailureReason, InvoiceLinks, InvoiceStatus, Order, Payment, PaymentStatus};
use crate::store::{Store, StoreError};
use crate::terms::InvoiceId;
use crate::view::Refusal;

fn load_links(scope: &Scope<'_>, id: InvoiceId) -> Result<InvoiceLinks, StoreError> {
    Ok(scope.load(Key::InvoiceLinks(id))?.unwrap_or_default())
}

/// The replacement of invoice `id`, the replacement of that one, and so on.
pub(super) fn list_replacements(
    scope: &Scope<'_>,
    id: InvoiceId,
) -> Result<Vec<InvoiceId>, StoreError> {
    let mut ids = Vec::new();
    while let Some(next) = load_links(scope, *ids.last().unwrap_or(&id))?.replacement {
        ids.push(next);
    }
    Ok(ids)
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
        let (scope, _) = &self.enter_scope(context);
        let original = load_links(scope, id)?.original.unwrap_or(id);
        let sale = [vec![original], list_replacements(scope, original)?].concat();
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
                Some((_, InvoiceStatus::Paid(_) | InvoiceStatus::Open)) => return Ok(id),
                _ => {}
            }
        }
        let replacement = self.create_invoice(context, amount, memo, lifetime)?.id;
        let ((scope, _), replaced) = (&mut self.enter_scope(context), sale[sale.len() - 1]);
        let links = InvoiceLinks { replacement: Some(replacement), ..load_links(scope, replaced)? };
        let outbox = &mut scope.services.outbox;
        outbox.put(Key::InvoiceLinks(replaced), &links);
        outbox.put(
            Key::InvoiceLinks(replacement),
            &InvoiceLinks { original: Some(original), replacement: None },
        );
        outbox.push(Effect::Invoice(replaced));
        Ok(replacement)
    }

    /// How this node's invoice `id` relates to the others of its sale.
    pub fn get_invoice_links(
        &self,
        store: &dyn Store,
        id: InvoiceId,
    ) -> Result<InvoiceLinks, StoreError> {
        Ok(self.services.outbox.get(store, Key::InvoiceLinks(id))?.unwrap_or_default())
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
        let original = original.unwrap_or(id);
        let attempted = self.list_attempted_replacements(context.store, payee, original)?;
        for other in attempted.into_iter().chain([original]).filter(|other| *other != id) {
            let Some(payment) = self.find_invoice_payment(context.store, payee, other)? else {
                continue;
            };
            if let PaymentStatus::Saved { receipt, .. } = &payment.status {
                let message = Message::ReturnedReceipt(CompactReceipt::new(receipt));
                self.services.send_to(payee, locator, message, None);
            }
            return Ok(Some(payment));
        }
        Ok(None)
    }

    /// Refuses the new `order` if this node may have paid another invoice of its sale (P13). Call it
    /// before [`start_payment`](Self::start_payment), with the `original` that the invoice names.
    pub fn admit_invoice_payment(
        &mut self,
        context: Context<'_>,
        order: &Order,
        original: Option<InvoiceId>,
    ) -> Result<(), RequestError> {
        let (Some(id), None) = (order.invoice_id, self.get_payment(context.store, order.id)?)
        else {
            return Ok(());
        };
        let payee = (order.payee, &order.payee_locator[..]);
        let mut earlier = self.resolve_replacement(context, payee, id, original)?;
        if let Some(pending) =
            earlier.take_if(|it| it.status == PaymentStatus::Pending && original.is_some())
        {
            // A replaced invoice takes no new lock.
            self.give_up(context, pending.order.id, FailureReason::Cancelled);
            earlier = self.resolve_replacement(context, payee, id, original)?;
        }
        match (earlier, original) {
            (Some(Payment { order, status: PaymentStatus::Saved { .. }, .. }), _) => {
                return Err(Refusal::InvoiceAlreadyPaid(order.id).into());
            }
            (Some(payment), _) => return Err(Refusal::InvoiceBeingPaid(payment.order.id).into()),
            (None, Some(original)) => {
                let mut attempted =
                    self.list_attempted_replacements(context.store, order.payee, original)?;
                attempted.insert(id);
                self.services
                    .outbox
                    .put(Key::AttemptedReplacements(order.payee, original), &attempted);
            }
            (None, None) => {}
        }
        Ok(())
    }

    fn list_attempted_replacements(
        &self,
        store: &dyn Store,
        payee: NodeKey,
        original: InvoiceId,
    ) -> Result<BTreeSet<InvoiceId>, StoreError> {
        let key = Key::AttemptedReplacements(payee, original);
        Ok(self.services.outbox.get(store, key)?.unwrap_or_default())
    }
}
