//! Converts the stores and channel lists of formats 1 to 4 to format 5.
//!
//! [`v1`] and [`v4`] repeat the old types. A value of format 1 is converted to its type in format 4,
//! which encodes in format 5. Keys are given by number, so a current key or record type can change
//! or be deleted without a change here.

mod folded;
mod frozen;
mod history_loss;
#[cfg(test)]
mod tests;
mod upgrade;
pub mod v1;
pub mod v4;

use std::collections::BTreeMap;

use meshpay_base::Timestamp;
use minicbor::Encode;
use serde::Serialize;

use self::folded::{UNFINISHED_INVOICE, fold_record, make_paid_out_entry};
pub use self::frozen::{Bytes, Embedded, convert_v4, decode_v4};
pub use self::history_loss::find_history_loss;
pub use self::upgrade::{Upgrade, decode_v1};
use self::v4::BootIndex;
use crate::codec::{DecodeError, Digest, decode, encode, encode_stored};
use crate::funding::{FundingCondition, FundingEntry};
use crate::ledger::Signed;
use crate::store::{Entry, Store, StoreError};
use crate::{Amount, ChannelId, InvoiceId, NodeKey, PaymentId, Secret};

const PAGE_ENTRY_COUNT: usize = 1024;

/// Iterates over the records of format 5 that replace the records of `old`, in bounded memory. The
/// caller stops at an error, and otherwise makes them durable atomically. A record may be repeated.
pub fn migrate_store(old: &dyn Store) -> impl Iterator<Item = Result<Entry, StoreError>> {
    let mut end = vec![u8::MAX];
    let mut convert_page = move || {
        let page = old.scan_backward(&[], &end, PAGE_ENTRY_COUNT)?;
        let Some((last_key, _)) = page.last() else { return Ok(None) };
        end = last_key.clone();
        let mut entries = Vec::new();
        for (key, value) in page {
            entries.extend(migrate_record(old, key, &value)?);
        }
        Ok(Some(entries))
    };
    std::iter::from_fn(move || convert_page().transpose()).flat_map(|page| match page {
        Ok(entries) => Vec::from_iter(entries.into_iter().map(Ok)),
        Err(error) => vec![Err(error)],
    })
}

fn migrate_record(old: &dyn Store, key: Vec<u8>, value: &[u8]) -> Result<Vec<Entry>, StoreError> {
    let result = if value.first() == Some(&v1::VERSION) {
        convert_v1_record(&key, value)
    } else if let Some(entries) = fold_record(old, &key)? {
        Ok(entries)
    } else {
        convert_record(&key, value)
    };
    result.map_err(|cause| StoreError::Corrupt { key, cause })
}

/// Converts a record of format 2, 3 or 4 that keeps its key.
fn convert_record(key: &[u8], value: &[u8]) -> Result<Vec<Entry>, DecodeError> {
    // The comments name the keys of format 4.
    let convert = match key.first() {
        Some(0) => convert_v4::<NodeKey>, // Owner
        Some(1) => convert_v4::<(v4::ChannelCopyRecord, v4::CloseIntent)>, // Channel
        Some(2 | 3) => convert_v4::<v4::Payment>, // ActivePayment, FinalPayment
        Some(4) => convert_v4::<v4::InvoiceRecord>, // Invoice
        Some(5) => convert_v4::<v4::IncomingRecord>, // IncomingPayment
        Some(6) => convert_v4::<v4::HistoryEntry>, // History
        Some(9) => convert_v4::<InvoiceId>, // InvoiceOrder
        Some(10) => convert_v4::<PaymentId>, // InvoicePayment
        Some(13 | 36) => convert_v4::<()>, // HistoryLoss, UnpaidReservation
        Some(14) => convert_v4::<(u64, FundingEntry)>, // FundingLock
        Some(15) => convert_v4::<Bytes>,  // RoutingTable
        Some(16 | 17) => convert_v4::<v4::Reservation>, // Reservation, FinishedReservation
        // IncomingReservation, FinishedIncomingReservation
        Some(18 | 19) => convert_v4::<v4::IncomingReservation>,
        Some(20) => return Ok(Vec::from_iter(convert_policy(value).map(|it| (key.to_vec(), it)))),
        Some(21) => convert_v4::<(v4::ReservationKey, FundingCondition)>, // ReservationExpiry
        Some(22) => convert_v4::<Vec<v4::CommittedLock>>,                 // PaymentParts
        Some(23) => convert_v4::<v4::HistoryVerifierRecord>,              // HistoryVerifier
        Some(25 | 28) => convert_v4::<BootIndex>,                         // FirstBoot, RestoredBoot
        Some(26 | 27) => convert_v4::<Vec<InvoiceId>>, // SaleInvoices, AttemptedInvoices
        Some(30 | 38) => convert_v4::<u64>,            // LossSequence, UnknownClosureCount
        Some(33) => convert_v4::<v4::UnsettledProof>,  // UnsettledProof
        Some(34) => convert_v4::<v4::DeferredSecrets>, // DeferredSecrets
        Some(35) => convert_v4::<Secret>,              // SettledSecret
        Some(37) => convert_v4::<v4::OrderRecord>,     // SyncOrder
        Some(39) => convert_v4::<v4::HistoryPeriod>,   // HistoryPeriod
        Some(42) => convert_v4::<v4::RevertedClaims>,  // RevertedClaims
        Some(43) => convert_v4::<v4::CompactReceipt>,  // PartReceipt
        Some(44) => convert_v4::<v4::ReceiptQuery>,    // ReceiptQuery
        Some(47 | 55) => convert_v4::<Amount>,         // SupersededPayout, FirstPayout
        Some(48) => return Ok(Vec::new()),             // PartSignatures
        Some(49) => convert_v4::<v4::UnacknowledgedReceipt>, // UnacknowledgedReceipt
        Some(51) => convert_v4::<Timestamp>,           // LedgerRunningTime
        // SkippedGenerations
        Some(53) => convert_v4::<BTreeMap<ChannelId, Signed<v4::SkippedGenerations>>>,
        Some(54) => convert_v4::<Signed<v4::ClosedChannel>>, // ClosedChannel
        _ => return Err(DecodeError::Malformed("formats 2 to 4 have no such key".to_owned())),
    };
    Ok(vec![(key.to_vec(), convert(value)?)])
}

/// Converts the wallet's record, to which formats 3 and 4 each appended fields. Returns `None` if it
/// does not decode, as the wallet of format 4 then learned it anew.
fn convert_policy(value: &[u8]) -> Option<Vec<u8>> {
    // An absent option and an empty list or map are each one zero byte.
    [0, 2, 5].into_iter().find_map(|missing_field_count| {
        convert_v4::<v4::PolicyRecord>(&[value, &vec![0; missing_field_count]].concat()).ok()
    })
}

/// Converts a record of format 1, and adds the index records that later formats have.
fn convert_v1_record(key: &[u8], value: &[u8]) -> Result<Vec<Entry>, DecodeError> {
    const INVOICE_ORDER: u8 = 9;
    const INVOICE_PAYMENT: u8 = 10;
    let mut entries = Vec::new();
    let value = match decode(key)? {
        v1::Key::Owner => encode_stored(&decode_v1::<NodeKey>(value)?),
        v1::Key::Channel(_) => {
            encode_stored(&decode_v1::<(v1::ChannelCopyRecord, v1::CloseIntent)>(value)?)
        }
        v1::Key::ActivePayment(id) | v1::Key::FinalPayment(id) => {
            let payment = decode_v1::<v1::Payment>(value)?;
            if let Some(invoice_id) = payment.order.invoice_id
                && !matches!(payment.status, v4::PaymentStatus::Failed(..))
            {
                entries.push(make_entry((INVOICE_PAYMENT, payment.order.payee, invoice_id), id));
            }
            encode_stored(&payment)
        }
        v1::Key::Invoice(id) => {
            let record = decode_v1::<v1::InvoiceRecord>(value)?;
            entries.push(make_entry((INVOICE_ORDER, record.sequence.to_be_bytes(), id), id));
            entries.push(make_entry((UNFINISHED_INVOICE, id), (id,)));
            encode_stored(&record)
        }
        v1::Key::Sale(..) => encode_stored(&decode_v1::<v1::SaleRecord>(value)?),
        v1::Key::History(_) => encode_stored(&decode_v1::<v1::HistoryEntry>(value)?),
        v1::Key::Payout(id) => {
            return Ok(vec![make_paid_out_entry(&id.0, decode_v1::<(Amount, Amount)>(value)?)]);
        }
    };
    entries.push((key.to_vec(), value));
    Ok(entries)
}

fn make_entry(key: impl Serialize, value: impl Encode<()>) -> Entry {
    (encode(&key), encode_stored(&value))
}

/// Converts `content`, a channel list of format 1 to 4 without its checksum, to format 5. Returns
/// `None` for any other format.
pub(crate) fn convert_channel_list(content: &[u8]) -> Option<Result<Vec<u8>, DecodeError>> {
    // Format 2 lacks the last three fields and the copy marker, and format 3 all but the first of those.
    // Each is one zero byte when absent.
    let missing_field_count = match content.first()? {
        &v1::VERSION => {
            let list = decode_v1::<v1::ChannelList>(content);
            return Some(list.map(|list| encode_stored(&(list, None::<Digest>))));
        }
        2 => 4,
        3 => 3,
        4 => 0,
        _ => return None,
    };
    let content = [content, &vec![0; missing_field_count]].concat();
    Some(convert_v4::<(v4::ChannelList, Option<Digest>)>(&content))
}
