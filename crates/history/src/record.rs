//! One line of `history.jsonl`.

use meshpay_base::{Address, define_bytes};
use serde::{Deserialize, Serialize};

use crate::{NodeEvent, PaymentName, Time};

/// The version of `history.jsonl` that this crate reads and writes.
pub const FORMAT_VERSION: u32 = 1;

/// A node's id in the scenario.
pub type NodeId = u32;

define_bytes! {
    /// A node's Ed25519 verifying key.
    PublicKey, 32
}

/// Something that happened at one true time.
///
/// A history is sorted by time, and the records of one node keep the order in which they happened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// When it happened.
    #[serde(rename = "time_s")]
    pub time: Time,
    /// What happened.
    #[serde(flatten)]
    pub entry: Entry,
}

/// The content of a record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Entry {
    /// The first record. The recorder derives it from the scenario.
    Header(Header),
    /// A channel with its opening balances. The recorder derives those of the scenario.
    Channel { node_a: NodeId, node_b: NodeId, balance_a: u64, balance_b: u64 },
    /// A node's key. It precedes every node event.
    Identity {
        node: NodeId,
        address: Address,
        public_key: PublicKey,
        /// The node is a test double that breaks the protocol, so no promise is made to it.
        is_dishonest: bool,
    },
    /// The payer's client asked for the scenario's payment `index`. A payment that fails with
    /// `node_down` has a `Reply` only.
    Request {
        index: u32,
        payment: PaymentName,
        payer: NodeId,
        payee: NodeId,
        amount: u64,
        #[serde(rename = "deadline_s")]
        deadline: Time,
        /// The client lost its connection and repeats the request.
        is_repeat: bool,
    },
    /// The payer's client saw a status of payment `index`.
    Reply {
        index: u32,
        status: PaymentStatus,
        /// Why the payment failed.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        reason: Option<String>,
        /// What the payer paid on top of the amount, if the reply says so.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        fee: Option<u64>,
        /// The receipt of a saved payment, in the text form that the wallet API returns.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        receipt: Option<String>,
    },
    /// The payee's client saw payment `index` paid with `amount`.
    Paid { index: u32, amount: u64 },
    /// The payee's client saw a new status of the invoice of payment `index`.
    Invoice { index: u32, status: InvoiceStatus },
    /// The payee's client asked to cancel the invoice of payment `index`.
    CancelInvoice { index: u32 },
    /// A node reported an event.
    Node {
        node: NodeId,
        #[serde(flatten)]
        event: NodeEvent,
    },
    /// A direct link carries frames from now until `end`, unless a fault stops one of its ends.
    /// The recorder derives the scenario's contacts; a runner records only those of the drain.
    Contact {
        node_a: NodeId,
        node_b: NodeId,
        /// Absent if the link stays up until the end of the run.
        #[serde(rename = "end_s", default, skip_serializing_if = "Option::is_none")]
        end: Option<Time>,
    },
    /// A fault started. After a power loss the node is down until its next `Restart`; with none,
    /// it never returns.
    Fault {
        node: NodeId,
        kind: FaultKind,
        duration_s: f64,
        /// The age of the restored copy for `stale_disk`, the offset for `clock_skew`, or 0.
        value_s: f64,
    },
    /// A node started again after a power loss. It precedes the node's events of the new boot.
    Restart { node: NodeId },
    /// A node turned its radio off to save a low battery, or on again. A power loss also ends the first.
    Radio { node: NodeId, is_on: bool },
    /// During the storm, the client of `node` asked for a unilateral close of its channel to `peer`.
    ForcedClose { node: NodeId, peer: NodeId },
    /// The runner has advanced the ledger's clock past the claim expiry of every lock so far, in seconds of this history.
    ClaimPeriodSkipped,
    /// The size of a running node's state.
    Sample {
        node: NodeId,
        /// The routing state of the mesh and the router together.
        routing_state_bytes: u64,
        /// The channels that the node knows of, beyond its own.
        known_channel_count: u64,
        /// The most discovery and upkeep frames that a lock-ending message waited for on one link.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        resolve_wait_frame_count: Option<u32>,
        /// The stored size of the node's largest channel.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        channel_state_bytes: Option<u64>,
        /// The private memory of the node's process.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        memory_bytes: Option<u64>,
    },
    /// The storm is over and the drain starts.
    Drain,
    /// One end's view of a channel after the drain and before the close.
    FinalView {
        node: NodeId,
        peer: NodeId,
        own_balance: u64,
        peer_balance: u64,
        /// Funding locks count too.
        open_lock_count: u32,
    },
    /// What the ledger paid for a closed channel.
    Payout {
        node_a: NodeId,
        node_b: NodeId,
        payout_a: u64,
        payout_b: u64,
        /// What the ledger had moved from the account of `node_a` into the channel after its opening.
        #[serde(default, skip_serializing_if = "is_zero")]
        refill_a: u64,
        #[serde(default, skip_serializing_if = "is_zero")]
        refill_b: u64,
    },
}

pub(crate) fn is_zero(cents: &u64) -> bool {
    *cents == 0
}

/// The parameters of a run that its records are judged by.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    /// [`FORMAT_VERSION`].
    pub version: u32,
    /// The scenario's name.
    pub scenario: String,
    /// What produced the history, such as `sim` or `cluster`.
    pub runner: String,
    /// The seed of the run.
    pub seed: u64,
    /// Node ids are below this.
    pub node_count: u32,
    /// The end of the storm.
    #[serde(rename = "duration_s")]
    pub duration: Time,
    /// How far a record's time may be from the true time of its event: 0 in the simulator.
    pub time_tolerance_us: u64,
    /// How long a running payer may take past the deadline to deliver its answer.
    pub reply_tolerance_us: u64,
    /// The shortest direct contact that counts as an exchange.
    pub exchange_us: u64,
    /// What each lock that either node holds adds to `exchange_us`.
    #[serde(default)]
    pub exchange_us_per_lock: u64,
    /// How long a running node may take to sign the resolution of a lock, which needs no contact.
    #[serde(default = "get_default_signing_us")]
    pub signing_us: u64,
    /// The grace period that the nodes were given in place of the default one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grace_period_us: Option<u64>,
}

/// The `signing_us` of a header that was written without it.
fn get_default_signing_us() -> u64 {
    12_000_000
}

/// What the payer's client can see of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    /// The payer rebooted and waits for the payee's answer.
    Recovering,
    /// The payer released the secret and waits for the receipt.
    Committed,
    /// The payer holds the receipt. Final.
    Saved,
    /// No money moves. Final.
    Failed,
    /// Payer and payee have both lost history, so neither can tell.
    Unknown,
}

/// What the payee's client can see of an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InvoiceStatus {
    /// It can be paid.
    Open,
    /// It takes no new payment, but one may be under way.
    Checking,
    /// Final.
    Paid,
    /// Final, and not paid.
    Expired,
    /// Final, and not paid.
    Cancelled,
    /// The payee has lost history, so it cannot tell.
    Unknown,
}

/// The kinds of `faults.csv`, and the partition of a cluster that spans machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// A power loss or a crash. Synced writes survive.
    Reboot,
    /// The process is frozen.
    Pause,
    /// The process is frozen, and its links end.
    Suspend,
    /// A power loss, after which the data directory is an older copy.
    StaleDisk,
    /// A power loss, after which the data directory is empty.
    EmptyDisk,
    /// The wall clock is offset.
    ClockSkew,
    /// The node runs, but its machine cannot reach the emulator, so its contacts do not count.
    Partition,
    /// The node acknowledges and drops other nodes' packets.
    Blackhole,
    /// The node sends false routing messages.
    ForgeRoutes,
    /// The node claims another node's address.
    Impersonate,
    /// The node fills lock slots, funds and stores.
    Jam,
}
