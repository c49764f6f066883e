//! The keys of the stored records.

use serde::{Serialize, Serializer};

use crate::keys::NodeKey;
use crate::lock::ChannelId;
use crate::reservation::{ReservationId, ReservationKey};
use crate::state::Side;
use crate::terms::{InvoiceId, PaymentId, SecretHash};

/// Defines [`Key`]. The compiler rejects a duplicate number.
macro_rules! define_keys {
    ($($(#[$attribute:meta])* $name:ident $(($($field:ident: $type:ty),*))? = $number:literal,)*) => {
        /// The key of a stored record. It encodes as the variant's number, followed by its fields.
        /// A number never changes, and that of a deleted variant is not used again.
        #[derive(Clone, Copy, Debug)]
        #[repr(u8)]
        pub(crate) enum Key {
            $($(#[$attribute])* $name $(($($type),*))? = $number,)*
        }

        impl Serialize for Key {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                match self {
                    $(Self::$name $(($($field),*))? => {
                        let number: u8 = $number;
                        (number, $($($field),*)?).serialize(serializer)
                    })*
                }
            }
        }
    };
}

define_keys! {
    /// The key of the node that wrote the store.
    Owner = 0,
    Channel(channel_id: ChannelId) = 1,
    ActivePayment(payment_id: PaymentId) = 2,
    FinalPayment(payment_id: PaymentId) = 3,
    Invoice(invoice_id: InvoiceId) = 4,
    IncomingPayment(peer: NodeKey, payment_id: PaymentId) = 5,
    /// The sequence number in big-endian order, so that keys sort by it.
    History(sequence: [u8; 8]) = 6,
    /// An index of the invoices whose outcome is open. [`Key::InvoiceOrder`] must follow it.
    UnfinishedInvoice(invoice_id: InvoiceId) = 8,
    /// An index of all invoices, by their sequence number in big-endian order.
    InvoiceOrder(sequence: [u8; 8], invoice_id: InvoiceId) = 9,
    /// The id of this node's payment of a payee's invoice.
    InvoicePayment(peer: NodeKey, invoice_id: InvoiceId) = 10,
    /// Formats 1 and 2 only: present once the node has run on an old or empty store.
    HistoryLoss = 13,
    /// A funding lock of a channel's evidence, by offerer and big-endian index.
    FundingLock(channel_id: ChannelId, side: Side, index: [u8; 8]) = 14,
    /// The router's table, which the engine does not interpret.
    RoutingTable = 15,
    /// The mesh's map of the kiosks, which the engine does not interpret.
    KioskMap = 90,
    /// What a kiosk's refill policy has observed, which the engine does not interpret.
    RefillPolicy = 91,
    /// The node's undecided requests that a gateway may hold (U5), which the engine does not interpret.
    ForwardedRequests = 92,
    /// A virtual channel at its funder. Each kind of record is followed by its finished kind.
    Reservation(reservation: ReservationKey) = 16,
    FinishedReservation(reservation: ReservationKey) = 17,
    /// A virtual channel at its beneficiary.
    IncomingReservation(reservation: ReservationKey) = 18,
    FinishedIncomingReservation(reservation: ReservationKey) = 19,
    /// What the wallet above the engine stores.
    Wallet = 20,
    /// The wallet's part of the town's roster, which the engine does not interpret.
    Town = 110,
    /// An index of the finished virtual channels of both ends, by big-endian claim expiry.
    ReservationExpiry(expiry: [u8; 8], reservation: ReservationKey) = 21,
    /// The secrets of a committed split payment (M3).
    PaymentParts(payment_id: PaymentId) = 22,
    /// The index of the last boot, and the losses of history that were found (S10).
    HistoryVerifier = 23,
    /// A boot that no payment with this payer and id precedes, if earlier history may be lost (S10).
    FirstBoot(peer: NodeKey, payment_id: PaymentId) = 25,
    /// The invoices of this node's sale that has a replacement, oldest first, by sale key (V15).
    SaleInvoices(invoice_id: InvoiceId) = 26,
    /// The invoices of a payee's sale that this node has started to pay, by sale key (V15).
    AttemptedInvoices(peer: NodeKey, invoice_id: InvoiceId) = 27,
    /// The first boot with the restored channel list that has this `copy_nonce` (S9).
    RestoredBoot(nonce: u64) = 28,
    /// The id of the store's copy marker, which only the host reads and writes (S9).
    CopyMarker = 120,
    /// Present from when the host finds that the store is a copy, until the next boot has noted that (S9).
    CopiedStore = 121,
    /// The sequence of the first history entry after the last loss of history that was found.
    LossSequence = 30,
    /// The proof of a saved payment whose first hop has not settled (L3).
    UnsettledProof(hash: SecretHash) = 33,
    /// The payer's secrets that the payee cannot take yet (P12).
    DeferredSecrets(peer: NodeKey, payment_id: PaymentId) = 34,
    /// The secret of a saved or received payment, for the other end if that loses it (P5, P6).
    SettledSecret(hash: SecretHash) = 35,
    /// Present if the first hop of this node's reservation ended without paying its highest claim (V15).
    UnpaidReservation(reservation_id: ReservationId) = 36,
    /// The last sequence of this node's syncs, and the last revision that the ledger has shown.
    SyncOrder = 37,
    /// The number of payments that were closed although no lock of theirs had arrived.
    UnknownClosureCount = 38,
    /// The latest possible time of some history entries, by the big-endian sequence of the first.
    HistoryPeriod(sequence: [u8; 8]) = 39,
    /// Only from format 4: the ledger has lost a close of the channel. Its content is no longer read.
    RevertedClaims(channel_id: ChannelId) = 42,
    /// The amount and the token of a sale whose refund was prepared, by its payer and the refund's series (P14).
    RefundToken(payee: NodeKey, series: PaymentId) = 70,
    /// The receipt of a part whose first hop has settled, at its payer (M4).
    PartReceipt(attempt: crate::AttemptId) = 43,
    /// The payee's unanswered query for the receipts of a split payment (M4).
    ReceiptQuery(peer: NodeKey, payment_id: PaymentId) = 44,
    /// A receipt that the funder repeats until its beneficiary has stored it (V15).
    UnacknowledgedReceipt(payment_id: PaymentId) = 49,
    /// The running time in the ledger's last view.
    LedgerRunningTime = 51,
    ChannelMetadata(channel_id: ChannelId) = 56,
    ReservationMetadata(reservation: ReservationKey) = 57,
    PaymentMetadata(payment_id: PaymentId) = 58,
    /// A hub channel at either end, by this node's id of it.
    HubChannel(channel_id: ChannelId) = 80,
}

impl Key {
    pub fn for_invoice_order(sequence: u64, id: InvoiceId) -> Self {
        Self::InvoiceOrder(sequence.to_be_bytes(), id)
    }

    pub fn for_history(sequence: u64) -> Self {
        Self::History(sequence.to_be_bytes())
    }
}
