//! The inputs and outputs of a [`Node`](crate::Node).

use std::collections::BTreeSet;

use meshpay_base::{Instant, LinkId, LinkKind};
use meshpay_history::NodeEvent;
use meshpay_protocol::WriteBatch;
use meshpay_protocol::ledger::{AccountView, SealedAnswer, SealedRequest, Signed, SyncRequest};

use crate::DeviceStatus;
use crate::api::{ApiError, Request, Response, WalletEvent};

/// Matches a reply to its request. The driver chooses it, unique among the open requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Matches an [`Input::LedgerForwarded`] to its [`Output::LedgerForward`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ForwardId(pub u64);

/// Why the forwarded request of another node has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForwardError {
    /// The connection or the ledger has failed, so the same request may succeed later.
    Unreachable,
    /// The ledger will not answer this request.
    Rejected,
}

/// Something that happened to a node.
#[derive(Clone, Debug)]
pub enum Input {
    /// The node's operator has set these fees.
    Fees(meshpay_protocol::FeePolicy),
    /// The device's screen, battery or charger has changed. The driver repeats it after a boot.
    Device(DeviceStatus),
    /// A link started to carry frames of at most `mtu_bytes`.
    LinkUp { link: LinkId, kind: LinkKind, mtu_bytes: usize },
    /// A link ended.
    LinkDown { link: LinkId },
    /// A frame arrived.
    Frame { link: LinkId, bytes: Vec<u8> },
    /// `frame_count` frames left the queue of a link.
    LinkDrained { link: LinkId, frame_count: usize },
    /// The time of [`Node::get_next_deadline`](crate::Node::get_next_deadline) has come.
    Timeout,
    /// A client made a request. It gets exactly one [`Output::Reply`].
    Request { id: RequestId, request: Request },
    /// The clients of these open requests have disconnected. The requests keep their effects, but
    /// may get no reply.
    RequestsAbandoned(BTreeSet<RequestId>),
    /// The batch of the last [`Output::Commit`] is durable. If a commit fails, the driver drops the
    /// node and boots a new one from the disk instead.
    Committed,
    /// The answer to the last [`Output::Ledger`], or why there is none. The driver always gives
    /// one, within its own timeout.
    Ledger(Result<Box<Signed<AccountView>>, SyncError>),
    /// The answer to the [`Output::LedgerForward`] with `id`. The driver always gives one, within its own timeout.
    LedgerForwarded { id: ForwardId, result: Result<SealedAnswer, ForwardError> },
    /// The driver will drop the node after the commits that follow.
    Stop,
}

/// Why a ledger sync has no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SyncError {
    /// The driver has no address of a ledger.
    #[error("config.toml sets no `ledger` address")]
    NotConfigured,
    /// The ledger has not applied the request. The text describes the cause to the user.
    #[error("{0}")]
    NotApplied(String),
    /// The ledger may have applied the request. The text describes the cause to the user.
    #[error("{0}")]
    Unconfirmed(String),
}

impl From<SyncError> for ApiError {
    fn from(error: SyncError) -> Self {
        match error {
            SyncError::Unconfirmed(cause) => Self::LedgerUnconfirmed(cause),
            error => Self::LedgerUnreachable(error.to_string()),
        }
    }
}

/// Whether the node needs its radio.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RadioState {
    /// The driver looks for neighbors, and keeps the device from suspending if it can.
    On,
    /// The driver may end its links, which it reports, and stop looking for neighbors. The device may
    /// suspend until `check_in_at`.
    Off { check_in_at: Instant },
}

/// Something that the driver must do.
#[derive(Clone, Debug)]
pub enum Output {
    /// Transmit a frame. `payment_byte_count` of its bytes are payment traffic.
    Frame { link: LinkId, bytes: Vec<u8>, payment_byte_count: usize },
    /// Turn the radio on or off. It is on after a boot.
    Radio(RadioState),
    /// Make the batch durable, then give [`Input::Committed`]. At most one commit is in progress,
    /// and the node keeps taking other inputs meanwhile.
    Commit(WriteBatch),
    /// Answer a client.
    Reply { id: RequestId, result: Result<Response, ApiError> },
    /// Tell subscribed clients. The change is durable.
    Wallet(WalletEvent),
    /// Send the sync to the ledger, then give [`Input::Ledger`]. At most one is in progress.
    Ledger(Box<Signed<SyncRequest>>),
    /// Send the sealed request of another node to the ledger, then give [`Input::LedgerForwarded`]. Several may be in progress.
    LedgerForward { id: ForwardId, request: SealedRequest },
    /// Append to the run's history, before any later output is acted on. Only with
    /// [`NodeConfig::record_history`](crate::NodeConfig::record_history).
    History(NodeEvent),
}
