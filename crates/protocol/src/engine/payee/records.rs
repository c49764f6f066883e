//! The payee's record of each payment, and the rule that one payment of a series is paid (S11).

use minicbor::{Decode, Encode};

use super::PaymentKey;
use super::parts::SettledPart;
use crate::engine::{Defect, Scope};
use crate::lock::LockReference;
use crate::store::{Key, StoreError};
use crate::terms::{Proof, Receipt, SecretHash};

/// Bounds the work for one retry, since a payer can give many payments one prefix.
const MAX_SERIES_RECORD_COUNT: usize = 256;

/// What the payee stores of a payment. An accepted lock needs no record: the channel holds it.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub(crate) enum IncomingRecord {
    /// The payee signed the receipt and settles this lock.
    #[n(0)]
    Settling {
        #[n(0)]
        reference: LockReference,
        #[n(1)]
        hash: SecretHash,
        #[n(2)]
        proof: Proof,
    },
    /// The last hop countersigned the settlement.
    #[n(1)]
    Paid(#[n(0)] Box<Receipt>),
    /// The payer closed the payment unpaid (S6).
    #[n(2)]
    Closed,
    /// The payee signed receipts for these parts, and the countersigned ones fall short (M2). It is empty
    /// while only the ledger may have a receipt, of a part or of a whole lock (L5).
    #[n(3)]
    Parts(#[n(0)] Vec<SettledPart>),
}

impl IncomingRecord {
    pub(super) fn is_provisional(&self) -> bool {
        matches!(self, Self::Parts(parts) if parts.is_empty())
    }

    fn has_receipt(&self) -> bool {
        !matches!(self, Self::Closed)
    }
}

/// The record of the payment `id` of `payer`. It is closed if another of its series has a receipt.
pub(super) fn load_record(
    scope: &Scope<'_>,
    (payer, id): PaymentKey,
) -> Result<Option<IncomingRecord>, StoreError> {
    let make_key = |id| Key::IncomingPayment(payer, id);
    if let Some(record) = scope.load(make_key(id))? {
        return Ok(Some(record));
    }
    // Any id may be the first of a series, so that case must cost no scan.
    let mut is_closed = scope.load::<IncomingRecord>(make_key(id.to_series()))?.is_some();
    if !is_closed && id.is_retry() {
        is_closed =
            load_series_records(scope, (payer, id))?.iter().any(IncomingRecord::has_receipt);
    }
    Ok(is_closed.then_some(IncomingRecord::Closed))
}

/// Stores `record`. A retry closes its series when its receipt is signed, since that is irrevocable.
pub(super) fn store_record(
    scope: &mut Scope<'_>,
    (payer, id): PaymentKey,
    record: &IncomingRecord,
) {
    debug_assert!(
        !matches!(scope.load(Key::IncomingPayment(payer, id)), Ok(Some(IncomingRecord::Paid(_)))),
        "the record of the paid payment {id} never changes"
    );
    let is_delayed = scope.services.config.has_defect(Defect::CloseSeriesWhenPaid)
        && !matches!(record, IncomingRecord::Paid(_));
    let outbox = &mut scope.services.outbox;
    if id.is_retry() && record.has_receipt() && !is_delayed {
        outbox.put(Key::IncomingPayment(payer, id.to_series()), &IncomingRecord::Closed);
    }
    outbox.put(Key::IncomingPayment(payer, id), record);
}

/// Closes a payment whose receipts reached nobody, and reopens its series unless another has a receipt.
pub(super) fn close_refunded_record(
    scope: &mut Scope<'_>,
    key: PaymentKey,
) -> Result<(), StoreError> {
    let (payer, id) = key;
    store_record(scope, key, &IncomingRecord::Closed);
    if id.is_retry()
        && id != id.to_series()
        && !load_series_records(scope, key)?.iter().any(IncomingRecord::has_receipt)
    {
        scope.services.outbox.delete(Key::IncomingPayment(payer, id.to_series()));
    }
    Ok(())
}

/// The records of the other payments of the series of `id`, or of all if `id` is a retry.
pub(super) fn load_series_records(
    scope: &Scope<'_>,
    (payer, id): PaymentKey,
) -> Result<Vec<IncomingRecord>, StoreError> {
    let bounds = if id.is_retry() {
        id.get_series_bounds()
    } else {
        [1, u16::MAX].map(|it| id.to_retry(it))
    };
    let [first, last] = bounds.map(|id| Key::IncomingPayment(payer, id));
    scope.services.outbox.scan(scope.store, first, last, MAX_SERIES_RECORD_COUNT)
}
