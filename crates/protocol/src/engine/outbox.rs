//! Holds every effect back until the writes made before it are durable.

use std::collections::{BTreeMap, VecDeque};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Effect;
use crate::codec::{decode_stored, encode, encode_versioned};
use crate::keys::NodeKey;
use crate::ledger::ChannelList;
use crate::lock::ChannelId;
use crate::reservation::{ReservationId, ReservationKey};
use crate::state::Side;
use crate::store::{Store, StoreError, WriteBatch};
use crate::terms::{InvoiceId, PaymentId, SecretHash};

pub(crate) const RECORD_VERSION: u8 = 4;

/// The key of a stored record. Its encoding starts with the index of the variant, so new variants
/// go last.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) enum Key {
    /// The key of the node that wrote the store.
    Owner,
    Channel(ChannelId),
    ActivePayment(PaymentId),
    FinalPayment(PaymentId),
    Invoice(InvoiceId),
    IncomingPayment(NodeKey, PaymentId),
    /// The sequence number in big-endian order, so that keys sort by it.
    History([u8; 8]),
    /// What the history shows of a closed channel's payout.
    Payout(ChannelId),
    /// An index of the invoices whose outcome is open. [`Key::InvoiceOrder`] must follow it.
    UnfinishedInvoice(InvoiceId),
    /// An index of all invoices, by their sequence number in big-endian order.
    InvoiceOrder([u8; 8], InvoiceId),
    /// The id of this node's payment of a payee's invoice.
    InvoicePayment(NodeKey, InvoiceId),
    /// Format 2 only: whether a payment that was pending at a boot had a lock.
    PaymentRecovery(PaymentId),
    /// Present once the store has been compared with the end of a closed channel (S10).
    EndedChannel(ChannelId),
    /// Formats 1 and 2 only: present once the node has run on an old or empty store.
    HistoryLoss,
    /// A funding lock of a channel's evidence, by offerer and big-endian index.
    FundingLock(ChannelId, Side, [u8; 8]),
    /// The router's table, which the engine does not interpret.
    RoutingTable,
    /// A virtual channel at its funder. Each kind of record is followed by its finished kind.
    Reservation(ReservationKey),
    FinishedReservation(ReservationKey),
    /// A virtual channel at its beneficiary.
    IncomingReservation(ReservationKey),
    FinishedIncomingReservation(ReservationKey),
    /// What the wallet above the engine stores.
    Wallet,
    /// An index of the finished virtual channels of both ends, by big-endian claim expiry.
    ReservationExpiry([u8; 8], ReservationKey),
    /// The secrets of a committed split payment (M3).
    PaymentParts(PaymentId),
    /// The index of the last boot, and the losses of history that were found (S10).
    HistoryVerifier,
    /// Since when the id of an unfinished payment may have been in use (S8).
    PaymentProvenance(PaymentId),
    /// A boot that no payment with this payer and id precedes, if earlier history may be lost (S10).
    FirstBoot(NodeKey, PaymentId),
    /// The invoices of this node's sale that has a replacement, oldest first, by sale key (V15).
    SaleInvoices(InvoiceId),
    /// The invoices of a payee's sale that this node has started to pay, by sale key (V15).
    AttemptedInvoices(NodeKey, InvoiceId),
    /// The first boot with the restored channel list that has this `copy_nonce` (S9).
    RestoredBoot(u64),
    /// The boot that created an unfinished invoice, stored by the next one (S10).
    InvoiceBoot(InvoiceId),
    /// The sequence of the first history entry after the last loss of history that was found.
    LossSequence,
    /// A boot before which none saw the lock of an active incoming virtual channel (V15).
    ReservationBoot(ReservationKey),
    /// The last boot in which a channel resumed.
    ResumedBoot(ChannelId),
    /// The proof of a saved payment whose first hop has not settled (L3).
    UnsettledProof(SecretHash),
    /// The payer's secrets that the payee cannot take yet (P12).
    DeferredSecrets(NodeKey, PaymentId),
    /// The secret of a saved or received payment, for the other end if that loses it (P5, P6).
    SettledSecret(SecretHash),
    /// Present if the first hop of this node's reservation ended without paying its highest claim (V15).
    UnpaidReservation(ReservationId),
    /// The last sequence of this node's syncs, and the last revision that the ledger has shown.
    SyncOrder,
    /// The number of payments that were closed although no lock of theirs had arrived.
    UnknownClosureCount,
    /// The latest possible time of some history entries, by the big-endian sequence of the first.
    HistoryPeriod([u8; 8]),
    /// The first-hop channel of each lock of a committed payment, by its hash (P9).
    CommittedChannels(PaymentId),
    /// Present if this store has known the channel since its opening (L8).
    OpenedChannel(ChannelId),
    /// The decisions on a channel's incoming locks that the ledger has lost.
    RevertedClaims(ChannelId),
    /// The receipt of a part whose first hop has settled, at its payer (M4).
    PartReceipt(SecretHash),
    /// The payee's unanswered query for the receipts of a split payment (M4).
    ReceiptQuery(NodeKey, PaymentId),
    /// The boot that found the lock of an active incoming virtual channel in a resume. No boot between
    /// [`Key::ReservationBoot`] and it resumed the last hop (V15).
    ReservationRecoveryBoot(ReservationKey),
    /// The boot from which a superseded or closing channel has taken no lock or offer for an invoice (V15).
    SupersededBoot(ChannelId),
    /// The payout of a channel when its peer first showed that the ledger has a successor, until the next sync.
    SupersededPayout(ChannelId),
    /// The receipt signatures of a received payment's other parts, by the hash of its receipt (L3).
    PartSignatures(SecretHash),
    /// A receipt that the funder repeats until its beneficiary has stored it (V15).
    UnacknowledgedReceipt(PaymentId),
    /// The total above which a beneficiary asks for receipts, if its claim rose before the funder's answer (V15).
    QueriedTotal(ReservationKey),
    /// The running time in the ledger's last view.
    LedgerRunningTime,
    /// The signed time of the first exchange after the latest expiry of an outgoing funding lock (V14).
    ExchangeTime(ChannelId),
    /// The ledger's statement for each channel that replaced a void one.
    SkippedGenerations,
    /// The ledger's statement of a channel's close, until it lists the channel as not closed.
    ClosedChannel(ChannelId),
    /// The payout of an unlisted channel in the first outcome that its peer passed on, until the next sync.
    FirstPayout(ChannelId),
}

impl Key {
    pub fn for_invoice_order(sequence: u64, id: InvoiceId) -> Self {
        Self::InvoiceOrder(sequence.to_be_bytes(), id)
    }

    pub fn for_history(sequence: u64) -> Self {
        Self::History(sequence.to_be_bytes())
    }
}

/// Writes and the effects that wait for them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Transaction {
    batch: WriteBatch,
    effects: Vec<Effect>,
}

/// The only way out of the engine. An effect moves from `open` to `committing` to `durable`, and
/// only `durable` can be read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Outbox {
    open: Transaction,
    committing: Option<Transaction>,
    durable: VecDeque<Effect>,
    has_committed: bool,
}

impl Outbox {
    pub fn push(&mut self, effect: Effect) {
        self.open.effects.push(effect);
    }

    pub fn put<T: Serialize>(&mut self, key: Key, value: &T) {
        self.open.batch.records.insert(encode(&key), Some(encode_versioned(RECORD_VERSION, value)));
    }

    pub fn delete(&mut self, key: Key) {
        self.open.batch.records.insert(encode(&key), None);
    }

    pub fn put_channel_list(&mut self, list: ChannelList) {
        self.open.batch.channel_list = Some(list);
    }

    /// Reads `key`, with the writes that are not durable yet.
    pub fn get<T: DeserializeOwned>(
        &self,
        store: &dyn Store,
        key: Key,
    ) -> Result<Option<T>, StoreError> {
        let bytes = encode(&key);
        let mut transactions = std::iter::once(&self.open).chain(&self.committing);
        match transactions.find_map(|transaction| transaction.batch.records.get(&bytes)) {
            Some(value) => value.as_ref().map(|value| decode_record(bytes, value)).transpose(),
            None => read_record(store, key),
        }
    }

    /// The last `limit` durable records from `first` to `last`, with the writes that are not durable yet.
    pub fn scan<T: DeserializeOwned>(
        &self,
        store: &dyn Store,
        first: Key,
        last: Key,
        limit: usize,
    ) -> Result<Vec<T>, StoreError> {
        let range = encode(&first)..[encode(&last), vec![0]].concat();
        let durable = store.scan_backward(&range.start, &range.end, limit)?;
        let mut records =
            BTreeMap::from_iter(durable.iter().map(|(key, value)| (key, Some(value))));
        for transaction in self.committing.iter().chain([&self.open]) {
            let writes = transaction.batch.records.range(range.clone());
            records.extend(writes.map(|(key, value)| (key, value.as_ref())));
        }
        records
            .into_iter()
            .filter_map(|(key, value)| Some(decode_record(key.clone(), value?)))
            .collect()
    }

    pub fn is_committing(&self) -> bool {
        self.committing.is_some()
    }

    /// Closes the open transaction. Without writes its effects are released at once.
    pub fn begin_commit(&mut self) -> Option<WriteBatch> {
        assert!(!self.is_committing(), "one commit runs at a time");
        let transaction = std::mem::take(&mut self.open);
        if transaction.batch.is_empty() {
            self.durable.extend(transaction.effects);
            return None;
        }
        Some(self.committing.insert(transaction).batch.clone())
    }

    /// Whether a commit of this boot has finished.
    pub fn has_committed(&self) -> bool {
        self.has_committed
    }

    pub fn finish_commit(&mut self) {
        self.has_committed = true;
        self.durable.extend(self.committing.take().expect("a commit is in progress").effects);
    }

    /// The bug of [`Defect::NoFsync`](super::Defect::NoFsync).
    pub fn release_before_commit(&mut self) {
        self.durable.extend(self.committing.iter_mut().flat_map(|open| open.effects.drain(..)));
    }

    pub fn pop(&mut self) -> Option<Effect> {
        self.durable.pop_front()
    }
}

/// The last `limit` durable records from `start` up to, and without, `end`, in descending order.
pub(crate) fn scan_records<T: DeserializeOwned>(
    store: &dyn Store,
    start: Key,
    end: Key,
    limit: usize,
) -> Result<Vec<T>, StoreError> {
    let entries = store.scan_backward(&encode(&start), &encode(&end), limit)?;
    entries.into_iter().map(|(key, value)| decode_record(key, &value)).collect()
}

/// Reads the durable record `key`.
pub(crate) fn read_record<T: DeserializeOwned>(
    store: &dyn Store,
    key: Key,
) -> Result<Option<T>, StoreError> {
    let key = encode(&key);
    store.get(&key)?.map(|value| decode_record(key, &value)).transpose()
}

fn decode_record<T: DeserializeOwned>(key: Vec<u8>, value: &[u8]) -> Result<T, StoreError> {
    decode_stored(RECORD_VERSION, value).map_err(|cause| StoreError::Corrupt { key, cause })
}
