//! The receipt of one payment of a series decides the others (S11).

use super::Payer;
use super::recovery::Provenance;
use crate::engine::Scope;
use crate::records::{FailureReason, HistoryState};
use crate::store::StoreError;
use crate::terms::{Receipt, Secret};

impl Payer {
    /// If `receipt` answers the request to close another payment of its series, saves the payment of
    /// `receipt`, also without a record of it, and fails the other.
    pub fn handle_series_receipt(
        &mut self,
        scope: &mut Scope<'_>,
        receipt: &Receipt,
        secret: Option<Secret>,
    ) -> Result<(), StoreError> {
        let (payee, paid_id) = (receipt.terms.payee, receipt.terms.payment_id);
        let [first, last] = paid_id.get_series_bounds();
        let others = self.active.range(first..=last).filter(|(id, active)| {
            **id != paid_id
                && (id.is_retry() || paid_id.is_retry())
                && active.payment.order.payee == payee
                && active.is_closing()
        });
        let other_ids = Vec::from_iter(others.map(|(id, _)| *id));
        let Some(other_id) = other_ids.first().filter(|_| receipt.verify()) else { return Ok(()) };
        // A payee can sign any receipt, so only a store that may lack the payment takes its word.
        if !self.active.contains_key(&paid_id)
            && self.get_history_state(scope, *other_id) != HistoryState::Complete
        {
            self.save_recovered_payment(scope, receipt.clone(), secret)?;
        }
        for id in other_ids {
            let failure = Some(FailureReason::InvoiceTaken);
            self.set_provenance(scope, id, Provenance { failure, ..self.active[&id].provenance });
            self.handle_payment_refusal(scope, id, HistoryState::Complete);
        }
        Ok(())
    }
}
