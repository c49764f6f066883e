//! Channels and their locks.

use meshpay_base::{Address, NodeKind};
use meshpay_node::api;
use meshpay_protocol::{Amount, ChannelId, NodeKey};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The stage of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChannelPhase {
    /// The peer has not answered since the node started, so the balances may be old.
    Resuming,
    /// Usable.
    Open,
    /// A close is requested; the channel takes no new payment.
    Closing,
    /// A unilateral close is in its dispute window.
    Disputed,
    /// The ledger has paid out.
    Closed,
}

/// A channel as this node sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Channel {
    #[schema(value_type = String)]
    pub id: ChannelId,
    /// The peer's short address.
    #[schema(value_type = String)]
    pub peer: Address,
    #[schema(value_type = String)]
    pub peer_key: NodeKey,
    /// `phone` or `kiosk`.
    #[schema(value_type = String)]
    pub peer_kind: NodeKind,
    pub phase: ChannelPhase,
    /// The number of the channel's state.
    pub version: u64,
    /// Excludes open locks.
    pub own_balance_cents: u64,
    /// Excludes open locks.
    pub peer_balance_cents: u64,
    /// Whether this node waits for the peer's countersignature.
    pub is_pending: bool,
    pub locks: Vec<Lock>,
    /// The end of the dispute window of a disputed channel.
    pub dispute_ends_at: Option<u64>,
    /// What the ledger has paid this node for a closed channel.
    pub own_payout_cents: Option<u64>,
    /// What the ledger has paid the peer for a closed channel.
    pub peer_payout_cents: Option<u64>,
}

impl From<api::ChannelView> for Channel {
    fn from(view: api::ChannelView) -> Self {
        let (phase, dispute_ends_at, payouts) = match view.phase {
            api::ChannelPhase::Resuming => (ChannelPhase::Resuming, None, None),
            api::ChannelPhase::Open => (ChannelPhase::Open, None, None),
            api::ChannelPhase::Closing => (ChannelPhase::Closing, None, None),
            api::ChannelPhase::Disputed { ends_at } => {
                (ChannelPhase::Disputed, Some(ends_at.0), None)
            }
            api::ChannelPhase::Closed { own_payout, peer_payout } => {
                (ChannelPhase::Closed, None, Some((own_payout.0, peer_payout.0)))
            }
        };
        let (own_payout_cents, peer_payout_cents) = payouts.unzip();
        let peer = view.peer.to_address();
        Self {
            id: view.id,
            peer,
            peer_key: view.peer,
            peer_kind: view.peer_kind,
            phase,
            version: view.version,
            own_balance_cents: view.own_balance.0,
            peer_balance_cents: view.peer_balance.0,
            is_pending: view.is_pending,
            locks: view.locks.iter().map(|lock| Lock::describe(lock, peer)).collect(),
            dispute_ends_at,
            own_payout_cents,
            peer_payout_cents,
        }
    }
}

/// What an open lock waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LockWait {
    /// An exchange with the channel peer.
    Peer,
    /// The node that this one forwarded the payment to.
    NextHop,
    /// The payer's decision.
    Payer,
    /// The ledger.
    Ledger,
}

/// Funds that a channel holds for a payment in flight.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Lock {
    /// Whether the funds are this node's.
    pub is_outgoing: bool,
    pub amount_cents: u64,
    /// The payment's deadline. No clock refunds a lock.
    pub deadline: u64,
    pub waits_for: LockWait,
    /// What the lock waits for, for display.
    pub explanation: String,
}

impl Lock {
    fn describe(lock: &api::LockView, peer: Address) -> Self {
        let (waits_for, explanation) = match lock.wait {
            api::LockWait::Peer => (
                LockWait::Peer,
                format!(
                    "Waits for {peer} to confirm that the payment was paid or refunded. Keep this \
                     device on and near other devices."
                ),
            ),
            api::LockWait::NextHop(next) => (
                LockWait::NextHop,
                format!("This device relayed the payment, and waits for the outcome from {next}."),
            ),
            api::LockWait::Payer => {
                (LockWait::Payer, "Waits for the payer to confirm or cancel the payment.".into())
            }
            api::LockWait::Ledger => (
                LockWait::Ledger,
                "The channel is closed. The ledger pays or refunds this amount at the latest 90 \
                 days after the payment's deadline."
                    .into(),
            ),
        };
        let (is_outgoing, amount_cents) = (lock.is_outgoing, lock.amount.0);
        Self { is_outgoing, amount_cents, deadline: lock.deadline.0, waits_for, explanation }
    }
}

/// A request to open a channel. It needs the ledger.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OpenChannelRequest {
    /// The peer's address (`mpa1...`).
    pub peer: String,
    /// What this node moves from its ledger account into the channel.
    pub deposit_cents: u64,
    /// What the peer moves. Unless it is 0, the peer must make the mirrored request.
    #[serde(default)]
    pub peer_deposit_cents: u64,
}

impl From<OpenChannelRequest> for api::Request {
    fn from(request: OpenChannelRequest) -> Self {
        Self::OpenChannel {
            peer: request.peer,
            deposit: Amount(request.deposit_cents),
            peer_deposit: Amount(request.peer_deposit_cents),
        }
    }
}

/// The result of agreeing to a channel.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenChannelResponse {
    #[schema(value_type = String)]
    pub id: ChannelId,
    /// Null while the ledger waits for the peer's agreement.
    pub channel: Option<Channel>,
}

/// A request to close a channel.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CloseChannelRequest {
    /// Closes without the peer. The ledger then pays after the dispute window of 30 days.
    #[serde(default)]
    pub force: bool,
}
