//! Takes back this node's own receipts, of payments that a lost copy of the store took (V15).

use super::{Payee, load_record};
use crate::engine::Scope;
use crate::store::StoreError;
use crate::terms::Receipt;

impl Payee {
    /// Shows the payment of `receipt` as paid, if the store knows nothing of it.
    pub fn handle_returned_receipt(
        &mut self,
        scope: &mut Scope<'_>,
        receipt: Receipt,
        is_voucher: bool,
    ) -> Result<(), StoreError> {
        let key = (receipt.terms.payer, receipt.terms.payment_id);
        // The locks of a known payment decide it (P10, M2).
        if !is_voucher && self.payments.contains_key(&key)
            || load_record(scope, key)?.is_some()
            || self.invoices.check_commit(scope, &receipt.terms)?.is_some()
        {
            return Ok(());
        }
        let channels = &scope.channels;
        if !receipt.verify() {
            scope.services.reject_message();
        } else if !is_voucher && channels.iter().any(|it| channels.is_old_copy(it.id)) {
            // A resume may recover a part of the payment, which a paid payment would release.
            self.deferred_receipts.insert(key, receipt);
        } else {
            self.confirm_payment(scope, receipt)?;
        }
        Ok(())
    }

    pub fn handle_deferred_receipts(&mut self, scope: &mut Scope<'_>) -> Result<(), StoreError> {
        let mut receipts = std::mem::take(&mut self.deferred_receipts).into_values();
        receipts.try_for_each(|receipt| self.handle_returned_receipt(scope, receipt, false))
    }
}
