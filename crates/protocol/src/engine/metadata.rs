//! What the engine stores beside the main record of a channel, virtual channel, payment or invoice. A new fact about one
//! of them is a new field here, not a new key.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use serde::de::DeserializeOwned;

use super::Services;
use super::outbox::Outbox;
use super::payer::Provenance;
use super::recovery::history_verifier::BootIndex;
use crate::AttemptId;
use crate::amount::Amount;
use crate::channel::RefillRequest;
use crate::codec::{Stored, decode, encode};
use crate::lock::ChannelId;
use crate::message::LockFingerprint;
use crate::records::HistoryState;
use crate::reservation::ReservationKey;
use crate::store::{Key, Store, StoreError, decode_record};
use crate::terms::{InvoiceId, PaymentId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub(crate) struct ChannelMetadata {
    /// Whether this store has known the channel since its opening (L8).
    #[n(0)]
    pub is_known_since_opening: bool,
    /// Whether the store has been compared with the end of the closed channel (S10).
    #[n(1)]
    pub is_end_verified: bool,
    /// The last boot in which the channel resumed.
    #[n(2)]
    pub resumed_boot: Option<BootIndex>,
    /// The boot from which the superseded or closing channel has taken no lock or offer for an invoice (V15).
    #[n(3)]
    pub superseded_boot: Option<BootIndex>,
    /// The total payout that the history shows for the closed channel, and the fees among it.
    #[n(5)]
    pub recorded_payout: Option<(Amount, Amount)>,
    /// The total of this node's refills that the history shows.
    #[cbor(n(10), default)]
    pub recorded_refill: Amount,
    #[n(11)]
    pub refill_request: Option<RefillRequest>,
    /// The incoming locks whose refund waits for a list, by index (S12a).
    #[cbor(n(12), default)]
    pub refundable_locks: BTreeSet<(u64, LockFingerprint)>,
    /// The channel has shown this boot all its payments for invoices of earlier boots, and takes no further one (S12c).
    #[n(13)]
    pub answered_boot: Option<BootIndex>,
}

/// That of an active virtual channel at its beneficiary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub(crate) struct ReservationMetadata {
    /// A boot before which none saw the funding lock (V15).
    #[n(0)]
    pub arrival_boot: Option<BootIndex>,
    /// The boot that found the funding lock in a resume. No boot between `arrival_boot` and this one
    /// resumed the last hop (V15).
    #[n(1)]
    pub recovery_boot: Option<BootIndex>,
    /// The total above which the beneficiary asks for receipts, if its claim rose before the funder's
    /// answer (V15).
    #[n(2)]
    pub queried_total: Option<Amount>,
}

/// That of a payment that is not final, at its payer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub(crate) struct PaymentMetadata {
    /// Absent if the id is new in the boot that last stored the payment (S8).
    #[n(0)]
    pub provenance: Option<Provenance>,
    /// The first-hop channel of each lock of the committed payment (P9).
    #[n(1)]
    pub committed_channels: BTreeMap<AttemptId, ChannelId>,
    /// Whether the payment had a lock, if a boot of format 2 found it pending.
    #[n(2)]
    pub had_lock_in_format_2: Option<bool>,
    /// The committed attempt or parts that the payee has refused (S12b).
    #[cbor(n(3), default)]
    pub refused_attempts: BTreeSet<AttemptId>,
    /// The payee's history when it refused the whole payment (S12b).
    #[n(4)]
    pub refusal_history: Option<HistoryState>,
}

/// The entry of an invoice in the index of unfinished ones.
#[derive(Encode, Decode)]
pub(crate) struct InvoiceMetadata {
    #[n(0)]
    pub id: InvoiceId,
    /// The boot that created the invoice, which the next boot stores (S10).
    #[n(1)]
    pub boot: Option<BootIndex>,
}

/// A record whose default value is not stored.
pub(super) trait MetadataRecord: Stored + Clone + Default + PartialEq {
    type Id: Copy + Ord + DeserializeOwned;
    const KEY: fn(Self::Id) -> Key;
    /// Any id. It only selects the number of [`Self::KEY`].
    const SAMPLE_ID: Self::Id;
}

impl MetadataRecord for ChannelMetadata {
    type Id = ChannelId;
    const KEY: fn(ChannelId) -> Key = Key::ChannelMetadata;
    const SAMPLE_ID: ChannelId = ChannelId([0; 8]);
}

impl MetadataRecord for ReservationMetadata {
    type Id = ReservationKey;
    const KEY: fn(ReservationKey) -> Key = Key::ReservationMetadata;
    const SAMPLE_ID: ReservationKey = ReservationKey::MIN;
}

impl MetadataRecord for PaymentMetadata {
    type Id = PaymentId;
    const KEY: fn(PaymentId) -> Key = Key::PaymentMetadata;
    const SAMPLE_ID: PaymentId = PaymentId([0; 16]);
}

/// All metadata records, including the changes that are not durable yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Metadata {
    channels: BTreeMap<ChannelId, ChannelMetadata>,
    reservations: BTreeMap<ReservationKey, ReservationMetadata>,
    payments: BTreeMap<PaymentId, PaymentMetadata>,
}

impl Metadata {
    pub fn load(store: &dyn Store) -> Result<Self, StoreError> {
        Ok(Self {
            channels: load_records(store)?,
            reservations: load_records(store)?,
            payments: load_records(store)?,
        })
    }
}

fn load_records<R: MetadataRecord>(store: &dyn Store) -> Result<BTreeMap<R::Id, R>, StoreError> {
    let number = encode(&R::KEY(R::SAMPLE_ID))[0];
    let entries = store.scan_backward(&[number], &[number + 1], usize::MAX)?;
    let decode_entry = |(key, value): (Vec<u8>, Vec<u8>)| match decode(&key[1..]) {
        Ok(id) => Ok((id, decode_record(key, &value)?)),
        Err(cause) => Err(StoreError::Corrupt { key, cause }),
    };
    entries.into_iter().map(decode_entry).collect()
}

fn edit_record<R: MetadataRecord>(
    records: &mut BTreeMap<R::Id, R>,
    outbox: &mut Outbox,
    id: R::Id,
    edit: impl FnOnce(&mut R),
) {
    let mut record = records.remove(&id).unwrap_or_default();
    edit(&mut record);
    if record == R::default() {
        outbox.delete(R::KEY(id));
    } else {
        outbox.put(R::KEY(id), &record);
        records.insert(id, record);
    }
}

impl Services {
    pub fn get_channel_metadata(&self, id: ChannelId) -> ChannelMetadata {
        self.metadata.channels.get(&id).cloned().unwrap_or_default()
    }

    /// Applies `edit` to the metadata of channel `id`, and stores the result.
    pub fn edit_channel_metadata(
        &mut self,
        id: ChannelId,
        edit: impl FnOnce(&mut ChannelMetadata),
    ) {
        edit_record(&mut self.metadata.channels, &mut self.outbox, id, edit);
    }

    pub fn get_reservation_metadata(&self, key: ReservationKey) -> ReservationMetadata {
        self.metadata.reservations.get(&key).copied().unwrap_or_default()
    }

    /// Applies `edit` to the metadata of the incoming virtual channel `key`, and stores the result.
    pub fn edit_reservation_metadata(
        &mut self,
        key: ReservationKey,
        edit: impl FnOnce(&mut ReservationMetadata),
    ) {
        edit_record(&mut self.metadata.reservations, &mut self.outbox, key, edit);
    }

    pub fn get_payment_metadata(&self, id: PaymentId) -> PaymentMetadata {
        self.metadata.payments.get(&id).cloned().unwrap_or_default()
    }

    /// Applies `edit` to the metadata of payment `id`, and stores the result.
    pub fn edit_payment_metadata(
        &mut self,
        id: PaymentId,
        edit: impl FnOnce(&mut PaymentMetadata),
    ) {
        edit_record(&mut self.metadata.payments, &mut self.outbox, id, edit);
    }

    pub fn delete_payment_metadata(&mut self, id: PaymentId) {
        if self.metadata.payments.remove(&id).is_some() {
            self.outbox.delete(Key::PaymentMetadata(id));
        }
    }
}
