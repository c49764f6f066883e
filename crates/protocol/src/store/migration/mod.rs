//! Converts what earlier format versions stored to the current types.
//!
//! [`v1`] repeats the stored types of version 1, and is never edited except for the conversion.
//! Fields and variants are converted by name, so a new variant needs nothing, and a new, renamed or
//! retyped field fails to compile until the conversion gives it a value.

mod history_loss;
pub mod v1;

use std::collections::BTreeMap;
use std::sync::Arc;

use meshpay_base::{Address, Timestamp};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::history_loss::find_history_loss;
use crate::codec::{DecodeError, Digest, decode, decode_versioned, encode, encode_versioned};
use crate::ledger::ChannelList;
use crate::state::BootNonce;
use crate::store::{Entry, Key, RECORD_VERSION, StoreError};
use crate::{Amount, ChannelId, InvoiceId, NodeKey, PaymentId, Secret, SecretHash, Signature};

/// A value of format version 1.
pub trait Upgrade {
    /// The type that holds the value now.
    type Current;

    /// Converts the value.
    fn upgrade(self) -> Self::Current;
}

/// Defines types of format version 1, and their conversion to the type after `=>`.
///
/// A struct may end with `with |old| { field: expression, .. }`, for the fields that version 1
/// lacked. A tuple variant names its fields. A type without `=>` implements [`Upgrade`] by hand.
#[macro_export]
macro_rules! freeze {
    () => {};
    (
        $visibility:vis struct $name:ident { $($field:ident: $type:ty),* $(,)? }
        $($rest:tt)*
    ) => {
        #[doc = concat!("`", stringify!($name), "` in format version 1.")]
        #[derive(serde::Serialize, serde::Deserialize)]
        $visibility struct $name { $($field: $type),* }
        $crate::freeze! { $($rest)* }
    };
    (
        $visibility:vis struct $name:ident => $current:path { $($field:ident: $type:ty),* $(,)? }
        with |$old:pat_param| { $($new_field:ident: $value:expr),* $(,)? }
        $($rest:tt)*
    ) => {
        impl $crate::migration::Upgrade for $name {
            type Current = $current;

            fn upgrade(self) -> Self::Current {
                let $old = &self;
                $(let $new_field = $value;)*
                $(let $field = $crate::migration::Upgrade::upgrade(self.$field);)*
                Self::Current { $($field,)* $($new_field,)* }
            }
        }
        $crate::freeze! { $visibility struct $name { $($field: $type),* } $($rest)* }
    };
    ($visibility:vis struct $name:ident => $current:path { $($fields:tt)* } $($rest:tt)*) => {
        $crate::freeze! { $visibility struct $name => $current { $($fields)* } with |_| {} $($rest)* }
    };
    ($visibility:vis enum $name:ident { $($variants:tt)* } $($rest:tt)*) => {
        #[doc = concat!("`", stringify!($name), "` in format version 1.")]
        #[derive(serde::Serialize, serde::Deserialize)]
        $visibility enum $name { $($variants)* }
        $crate::freeze! { $($rest)* }
    };
    (
        $visibility:vis enum $name:ident => $current:path {
            $(
                $variant:ident
                $(($($item:ident: $item_type:ty),*))?
                $({ $($field:ident: $field_type:ty),* })?
            ),* $(,)?
        }
        $($rest:tt)*
    ) => {
        impl $crate::migration::Upgrade for $name {
            type Current = $current;

            fn upgrade(self) -> Self::Current {
                type Current = $current;
                match self {
                    $(
                        Self::$variant $(($($item),*))? $({ $($field),* })? => Current::$variant
                            $(($($crate::migration::Upgrade::upgrade($item)),*))?
                            $({ $($field: $crate::migration::Upgrade::upgrade($field)),* })?,
                    )*
                }
            }
        }
        $crate::freeze! {
            $visibility enum $name { $($variant $(($($item_type),*))? $({ $($field: $field_type),* })?),* }
            $($rest)*
        }
    };
}

/// Declares types whose encoding is the same as in format version 1.
#[macro_export]
macro_rules! keep_encoding {
    ($($type:ty),* $(,)?) => {$(
        impl $crate::migration::Upgrade for $type {
            type Current = Self;

            fn upgrade(self) -> Self {
                self
            }
        }
    )*};
}

keep_encoding!(bool, u8, u32, u64, String, Address, Amount, Timestamp, Digest, NodeKey, Signature);
keep_encoding!(BootNonce, ChannelId, InvoiceId, PaymentId, Secret, SecretHash);
// It encodes to no bytes.
keep_encoding!(crate::UnpaidWitness);

impl<T: Upgrade> Upgrade for Option<T> {
    type Current = Option<T::Current>;

    fn upgrade(self) -> Self::Current {
        self.map(T::upgrade)
    }
}

impl<T: Upgrade> Upgrade for Box<T> {
    type Current = Box<T::Current>;

    fn upgrade(self) -> Self::Current {
        Box::new((*self).upgrade())
    }
}

impl<T: Upgrade> Upgrade for Arc<T> {
    type Current = Arc<T::Current>;

    fn upgrade(self) -> Self::Current {
        Arc::new(Arc::into_inner(self).expect("a decoded value is not shared").upgrade())
    }
}

impl<T: Upgrade> Upgrade for Vec<T> {
    type Current = Vec<T::Current>;

    fn upgrade(self) -> Self::Current {
        self.into_iter().map(T::upgrade).collect()
    }
}

impl<T: Upgrade> Upgrade for [T; 2] {
    type Current = [T::Current; 2];

    fn upgrade(self) -> Self::Current {
        self.map(T::upgrade)
    }
}

impl<T: Upgrade, U: Upgrade> Upgrade for (T, U) {
    type Current = (T::Current, U::Current);

    fn upgrade(self) -> Self::Current {
        (self.0.upgrade(), self.1.upgrade())
    }
}

impl<T: Upgrade> Upgrade for BTreeMap<u64, T> {
    type Current = BTreeMap<u64, T::Current>;

    fn upgrade(self) -> Self::Current {
        self.into_iter().map(|(index, value)| (index, value.upgrade())).collect()
    }
}

/// Decodes `bytes`, a version byte of 1 and a `T`, to the current type.
pub fn decode_v1<T: Upgrade + DeserializeOwned>(bytes: &[u8]) -> Result<T::Current, DecodeError> {
    decode_versioned::<T>(v1::VERSION, bytes).map(T::upgrade)
}

/// Decodes a channel list of format version 1, 2 or 3. Returns `None` for any other version.
pub(crate) fn upgrade_channel_list(bytes: &[u8]) -> Result<Option<ChannelList>, DecodeError> {
    let (fields, credential) = match bytes.first().copied() {
        Some(v1::VERSION) => {
            let list: v1::ChannelList = ChannelList::decode_with_checksum(v1::VERSION, bytes)?;
            return Ok(Some(list.upgrade()));
        }
        Some(2) => (ChannelList::decode_with_checksum(2, bytes)?, None),
        Some(3) => ChannelList::decode_with_checksum(3, bytes)?,
        _ => return Ok(None),
    };
    let (ledger_key, ledger_time, account_balance, channels, proposals, consents, is_restored) =
        fields;
    Ok(Some(ChannelList {
        ledger_key,
        ledger_time,
        account_balance,
        channels,
        proposals,
        consents,
        is_restored,
        credential,
        ..ChannelList::default()
    }))
}

/// The current records that replace one record of a version 1 store. They may include index records.
pub fn upgrade_record(key: &[u8], value: &[u8]) -> Result<Vec<Entry>, StoreError> {
    convert_record(key, value).map_err(|cause| StoreError::Corrupt { key: key.to_vec(), cause })
}

fn convert_record(key: &[u8], value: &[u8]) -> Result<Vec<Entry>, DecodeError> {
    Ok(match decode(key)? {
        v1::Key::Owner => vec![make_entry(Key::Owner, &decode_v1::<NodeKey>(value)?)],
        v1::Key::Channel(id) => {
            let record = decode_v1::<(v1::ChannelCopyRecord, v1::CloseIntent)>(value)?;
            vec![make_entry(Key::Channel(id), &record)]
        }
        v1::Key::ActivePayment(id) => {
            index_payment(Key::ActivePayment(id), &decode_v1::<v1::Payment>(value)?)
        }
        v1::Key::FinalPayment(id) => {
            index_payment(Key::FinalPayment(id), &decode_v1::<v1::Payment>(value)?)
        }
        v1::Key::Invoice(id) => {
            let record = decode_v1::<v1::InvoiceRecord>(value)?;
            vec![
                make_entry(Key::for_invoice_order(record.sequence, id), &id),
                make_entry(Key::UnfinishedInvoice(id), &id),
                make_entry(Key::Invoice(id), &record),
            ]
        }
        v1::Key::Sale(payer, id) => {
            vec![make_entry(Key::IncomingPayment(payer, id), &decode_v1::<v1::SaleRecord>(value)?)]
        }
        v1::Key::History(sequence) => {
            vec![make_entry(Key::History(sequence), &decode_v1::<v1::HistoryEntry>(value)?)]
        }
        v1::Key::Payout(id) => {
            let payout = make_entry(Key::Payout(id), &decode_v1::<(Amount, Amount)>(value)?);
            vec![payout, make_entry(Key::EndedChannel(id), &())]
        }
    })
}

/// The record `key` of `payment`, and its entry in the index by invoice.
fn index_payment(key: Key, payment: &crate::Payment) -> Vec<Entry> {
    let order = &payment.order;
    let invoice_id =
        order.invoice_id.filter(|_| !matches!(payment.status, crate::PaymentStatus::Failed(..)));
    let index = invoice_id.map(|id| make_entry(Key::InvoicePayment(order.payee, id), &order.id));
    index.into_iter().chain([make_entry(key, payment)]).collect()
}

fn make_entry(key: Key, value: &impl Serialize) -> Entry {
    (encode(&key), encode_versioned(RECORD_VERSION, value))
}
