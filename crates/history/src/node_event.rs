//! What a node reports about itself. An event is logged after the commit that holds its state and
//! before any message that depends on it is sent.

use meshpay_base::{Address, Timestamp, define_bytes};
use serde::{Deserialize, Serialize};

use crate::record::is_zero;

define_bytes! {
    /// The id of a channel.
    ChannelName, 8
}
define_bytes! {
    /// The id of a payment, unique per payer.
    PaymentName, 16
}
define_bytes! {
    /// The first 8 bytes of a hash: of a voucher's secret, a channel state or an operation list, or of a
    /// lock's secret with the lock's salt XORed into the first 4.
    Fingerprint, 8
}

/// One event of one node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum NodeEvent {
    /// The node holds this state of a channel and, unless `cause` is `Loaded`, has signed it.
    State {
        channel: ChannelName,
        peer: Address,
        cause: StateCause,
        version: u64,
        state_hash: Fingerprint,
        own_balance: u64,
        peer_balance: u64,
        /// The total of the node's refills that the state includes.
        #[serde(default, skip_serializing_if = "is_zero")]
        own_refill: u64,
        #[serde(default, skip_serializing_if = "is_zero")]
        peer_refill: u64,
        /// The locks that are neither settled nor released. Their amounts are in neither balance.
        open_locks: Vec<OpenLock>,
        /// What the open funding locks of both ends still hold. They are not in `open_locks`.
        #[serde(default)]
        reserved_cents: u64,
        /// The node's signed operation list for `version + 1`.
        pending_list: Option<Fingerprint>,
        /// The highest version whose whole state the peer has signed. When the node's own list for
        /// `version` was empty, the peer's signed list determines the state and this stays one lower.
        countersigned_version: u64,
    },
    /// A lock changed at this end of a channel.
    Lock {
        channel: ChannelName,
        peer: Address,
        /// Whether this node offered the lock.
        outgoing: bool,
        index: u64,
        hash: Fingerprint,
        amount: u64,
        deadline: Timestamp,
        /// The offerer's incoming lock, as channel and index; absent on the first hop.
        reference: Option<(ChannelName, u64)>,
        change: LockChange,
        /// Why the lock was released.
        cause: Option<String>,
    },
    /// A funding lock changed at this end of a channel. Its index is unique among both kinds of lock.
    FundingLock {
        channel: ChannelName,
        peer: Address,
        /// Whether this node offered the lock.
        outgoing: bool,
        index: u64,
        /// The hash of the condition, which is equal on every hop.
        reservation: Fingerprint,
        amount: u64,
        capacity: u64,
        /// The total of the lock's claim. The lock has paid floor(amount × total / capacity).
        total: u64,
        /// The offerer's incoming lock, as channel and index; absent on the first hop.
        reference: Option<(ChannelName, u64)>,
        change: FundingLockChange,
    },
    /// The node is an end of a hub channel, which runs on a virtual channel from its funder to its beneficiary.
    /// This precedes each of its states that is not `Updated`. Its states and locks are reported like any others.
    HubChannel {
        /// This end's own name for it. The two ends share only `reservation`.
        channel: ChannelName,
        peer: Address,
        is_funder: bool,
        reservation: Fingerprint,
        /// The funder's opening balance. The hub's is zero.
        capacity: u64,
    },
    /// The payer started an attempt. `route` runs from the first hop to the payee.
    Attempt {
        payment: PaymentName,
        hash: Fingerprint,
        route: Vec<Address>,
        /// The fees of the nodes of `route`, without those of the relays under a hub channel.
        fee: u64,
        /// What the payee gets by this attempt, if it is a part of a split payment.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        part: Option<u64>,
    },
    /// The funder started a virtual channel. `route` runs from the first hop to the beneficiary, and
    /// `fee` is what the relays earn if the whole capacity is spent. A boot repeats the event of one that is
    /// still opening.
    Reservation { reservation: Fingerprint, route: Vec<Address>, capacity: u64, fee: u64 },
    /// The payer started an attempt with a voucher for `total` on a virtual channel. An attempt that
    /// draws on several has one event for each, with the `part` of the amount that it takes there.
    Voucher {
        payment: PaymentName,
        hash: Fingerprint,
        reservation: Fingerprint,
        total: u64,
        #[serde(default)]
        part: Option<u64>,
    },
    /// The payer learned that an attempt failed on the channel that leads to `route[hop_index]`.
    AttemptFailed { payment: PaymentName, hash: Fingerprint, hop_index: u8, cause: String },
    /// The payee accepted an attempt.
    Accepted { payer: Address, payment: PaymentName, hash: Fingerprint },
    /// The payer committed an attempt.
    Committed { payment: PaymentName, hash: Fingerprint },
    /// The payer booted with this attempt committed. A crash after the write may have lost the
    /// [`Committed`](Self::Committed) event.
    CommitLoaded { payment: PaymentName, hash: Fingerprint },
    /// The payee received the secret and signed the receipt.
    SecretReceived { payer: Address, payment: PaymentName, hash: Fingerprint },
}

/// Why a node reports a channel state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StateCause {
    /// Read from disk at a boot, or built from the opening. It may be old.
    Loaded,
    /// The state after merging the peer's copy: the first of a boot that the node acts on.
    Resumed,
    /// The node signed a list, merged the peer's list or received a countersignature.
    Updated,
}

/// An open lock in a channel state.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OpenLock {
    /// Whether the reporting node offered the lock.
    pub outgoing: bool,
    pub index: u64,
    pub hash: Fingerprint,
    pub amount: u64,
}

/// A step in the life of a lock. A node that adopts its peer's newer copy after a disk loss skips
/// the steps that it missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LockChange {
    /// The offerer signed a list that adds the lock. The list may never arrive, and after the loss
    /// of the offerer's disk another lock may take the same index.
    Signed,
    /// The lock entered the committed state.
    Added,
    /// The lock was open when the channel was resumed.
    Recovered,
    /// The committed state shows the lock paid to its receiver.
    Settled,
    /// The committed state shows the lock refunded to its offerer.
    Released,
}

/// A step in the life of a funding lock. The first three are those of [`LockChange`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FundingLockChange {
    /// The offerer has signed the lock. Its receiver reports this for a [`StateCause::Loaded`] state.
    Signed,
    Added,
    Recovered,
    /// The committed state shows a higher claim.
    Redeemed,
    /// The committed state shows the lock's final claim, and the rest refunded to its offerer.
    Ended,
}
