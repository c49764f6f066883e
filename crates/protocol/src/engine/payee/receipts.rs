//! Takes back this node's own receipts, of payments that a lost copy of the store took (V15).

use super::{IncomingRecord, Payee, load_record};
use crate::engine::Scope;
use crate::engine::replacement::join_sale;
use crate::store::StoreError;
use crate::terms::{Receipt, Terms, TermsBlinding};

impl Payee {
    /// Shows the payment of `receipt` as paid, if the store knows nothing of it and the receipt proves
    /// all of it. That of a part does not, and one of format 2 may be of a part (M2). That of a voucher does
    /// only with `is_voucher_funded`, since its funding lock may have ended without the claim.
    pub fn handle_returned_receipt(
        &mut self,
        scope: &mut Scope<'_>,
        receipt: Receipt,
        is_voucher_funded: bool,
    ) -> Result<(), StoreError> {
        let key = (receipt.terms.payer, receipt.terms.payment_id);
        let record = load_record(scope, key)?;
        if let Some(IncomingRecord::Paid(stored)) = &record {
            return self.cancel_replacements(scope, &stored.terms);
        }
        if record.is_some() || self.invoices.check_commit(scope, &receipt.terms)?.is_some() {
            return Ok(());
        }
        if !receipt.verify() {
            scope.services.reject_message("the returned receipt has an invalid signature");
            return Ok(());
        }
        match receipt.terms.blinding {
            Some(TermsBlinding::Voucher(_)) if is_voucher_funded => {
                self.confirm_payment(scope, receipt)
            }
            // The locks of a known payment decide it (P10).
            Some(TermsBlinding::Attempt(_)) if !self.payments.contains_key(&key) => {
                self.confirm_payment(scope, receipt)
            }
            _ => self.cancel_replacements(scope, &receipt.terms),
        }
    }

    /// Cancels the invoices that replace the one of `terms`.
    pub(super) fn cancel_replacements(
        &mut self,
        scope: &mut Scope<'_>,
        terms: &Terms,
    ) -> Result<(), StoreError> {
        let Some(id) = terms.invoice_id else { return Ok(()) };
        for replacement in join_sale(scope, id)? {
            self.start_cancellation(scope, replacement);
        }
        Ok(())
    }
}
