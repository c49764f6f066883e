//! Merges the keys of formats 2 to 4 that each held one more field of a channel, an incoming
//! reservation, a payment or an invoice into one record each.

use std::collections::BTreeMap;

use meshpay_base::Timestamp;
use serde::de::DeserializeOwned;

use super::decode_v4;
use super::v4::{BootIndex, Provenance};
use crate::codec::encode_stored;
use crate::store::{Entry, Store, StoreError};
use crate::{Amount, ChannelId, InvoiceId, SecretHash};

// The keys of format 4.
const PAYOUT: u8 = 7;
pub(super) const UNFINISHED_INVOICE: u8 = 8;
const PAYMENT_RECOVERY: u8 = 11;
const ENDED_CHANNEL: u8 = 12;
const PAYMENT_PROVENANCE: u8 = 24;
const INVOICE_BOOT: u8 = 29;
const RESERVATION_BOOT: u8 = 31;
const RESUMED_BOOT: u8 = 32;
const COMMITTED_CHANNELS: u8 = 40;
const OPENED_CHANNEL: u8 = 41;
const RESERVATION_RECOVERY_BOOT: u8 = 45;
const SUPERSEDED_BOOT: u8 = 46;
const QUERIED_TOTAL: u8 = 50;
const EXCHANGE_TIME: u8 = 52;

// The keys of format 5.
const CHANNEL_METADATA: u8 = 56;
const RESERVATION_METADATA: u8 = 57;
const PAYMENT_METADATA: u8 = 58;

/// The records of `store` whose keys are a number followed by `id`.
struct Fields<'a> {
    store: &'a dyn Store,
    id: &'a [u8],
}

impl Fields<'_> {
    fn make_key(&self, number: u8) -> Vec<u8> {
        [&[number], self.id].concat()
    }

    fn read<T: DeserializeOwned>(&self, number: u8) -> Result<Option<T>, StoreError> {
        let key = self.make_key(number);
        let value = self.store.get(&key)?.map(|bytes| decode_v4(&bytes));
        value.transpose().map_err(|cause| StoreError::Corrupt { key, cause })
    }
}

/// Returns the record that includes the record `key` of `old`, or `None` if that key is not merged.
/// All keys of one record yield the same result.
pub(super) fn fold_record(old: &dyn Store, key: &[u8]) -> Result<Option<Vec<Entry>>, StoreError> {
    let Some((&number, id)) = key.split_first() else { return Ok(None) };
    let fields = Fields { store: old, id };
    let (number, value) = match number {
        OPENED_CHANNEL | ENDED_CHANNEL | RESUMED_BOOT | SUPERSEDED_BOOT | EXCHANGE_TIME
        | PAYOUT => {
            let metadata = (
                fields.read::<()>(OPENED_CHANNEL)?.is_some(),
                fields.read::<()>(ENDED_CHANNEL)?.is_some(),
                fields.read::<BootIndex>(RESUMED_BOOT)?,
                fields.read::<BootIndex>(SUPERSEDED_BOOT)?,
                fields.read::<Timestamp>(EXCHANGE_TIME)?,
                fields.read::<(Amount, Amount)>(PAYOUT)?,
            );
            (CHANNEL_METADATA, encode_stored(&metadata))
        }
        RESERVATION_BOOT | RESERVATION_RECOVERY_BOOT | QUERIED_TOTAL => {
            let metadata = (
                fields.read::<BootIndex>(RESERVATION_BOOT)?,
                fields.read::<BootIndex>(RESERVATION_RECOVERY_BOOT)?,
                fields.read::<Amount>(QUERIED_TOTAL)?,
            );
            (RESERVATION_METADATA, encode_stored(&metadata))
        }
        PAYMENT_PROVENANCE | COMMITTED_CHANNELS | PAYMENT_RECOVERY => {
            let metadata = (
                fields.read::<Provenance>(PAYMENT_PROVENANCE)?,
                fields
                    .read::<BTreeMap<SecretHash, ChannelId>>(COMMITTED_CHANNELS)?
                    .unwrap_or_default(),
                fields.read::<bool>(PAYMENT_RECOVERY)?,
            );
            (PAYMENT_METADATA, encode_stored(&metadata))
        }
        UNFINISHED_INVOICE | INVOICE_BOOT => {
            // The boot of a finished invoice was never read.
            let Some(id) = fields.read::<InvoiceId>(UNFINISHED_INVOICE)? else {
                return Ok(Some(Vec::new()));
            };
            (UNFINISHED_INVOICE, encode_stored(&(id, fields.read::<BootIndex>(INVOICE_BOOT)?)))
        }
        _ => return Ok(None),
    };
    Ok(Some(vec![(fields.make_key(number), value)]))
}

/// The metadata of a channel of format 1 with the `payout` that its history shows. That format did not
/// verify the store, so the channel's end counts as verified.
pub(super) fn make_paid_out_entry(id: &[u8], payout: (Amount, Amount)) -> Entry {
    let metadata = (false, true, None::<BootIndex>, None::<BootIndex>, None::<Timestamp>, payout);
    ([&[CHANNEL_METADATA], id].concat(), encode_stored(&metadata))
}
