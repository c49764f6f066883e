//! What the payee's records say about a voucher (V5).

use super::invoices::Hold;
use super::{IncomingRecord, Payee, load_record};
use crate::engine::Scope;
use crate::lock::ReleaseCause;
use crate::store::StoreError;
use crate::terms::{Receipt, Terms};

/// Whether an attempt may pay its payment and its invoice.
pub(in crate::engine) enum Payability {
    Payable,
    /// This receipt has paid the payment.
    Paid(Box<Receipt>),
    /// It depends on a lock that is not resolved yet.
    Undecided(ReleaseCause),
    Refused(ReleaseCause),
}

impl Payee {
    pub fn check_voucher(
        &self,
        scope: &Scope<'_>,
        terms: &Terms,
    ) -> Result<Payability, StoreError> {
        Ok(match load_record(scope, (terms.payer, terms.payment_id))? {
            Some(IncomingRecord::Paid(receipt)) => Payability::Paid(receipt),
            Some(IncomingRecord::Settling { .. } | IncomingRecord::Parts(_)) => {
                Payability::Undecided(ReleaseCause::Aborted)
            }
            Some(IncomingRecord::Closed) => Payability::Refused(ReleaseCause::Aborted),
            None => match self.invoices.check_commit(scope, terms)? {
                Some(cause) => Payability::Refused(cause),
                // A lost disk may have released that lock, and shown this voucher as paid.
                None if self.invoices.is_held_by_other(terms) => {
                    Payability::Undecided(ReleaseCause::InvoiceTaken)
                }
                None => Payability::Payable,
            },
        })
    }

    /// Notes whether the accepted voucher with `terms` may still pay its invoice.
    pub fn set_voucher_hold(&mut self, terms: &Terms, is_held: bool) {
        self.invoices.set_hold(terms, Hold::Voucher(terms.hash), is_held);
    }
}
