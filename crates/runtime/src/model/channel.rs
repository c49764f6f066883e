//! Channels and their locks.

use meshpay_base::{Address, NodeKind};
use meshpay_node::api;
use meshpay_protocol::ledger::ProposalRefusal;
use meshpay_protocol::limits::MAX_AUTOMATIC_CHANNEL_COUNT;
use meshpay_protocol::{Amount, ChannelId, NodeKey};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Message, Refill, Text};

/// The stage of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum ChannelPhase {
    /// One end has agreed at the ledger. No money has moved.
    Proposed,
    /// This node's proposal, or its answer to one, waits for a gateway to reach the ledger.
    Queued,
    /// The proposal was withdrawn or declined just now. It is not listed any more.
    Withdrawn,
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
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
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
    /// Whether the channel carries only payments between its two ends.
    #[serde(default)]
    pub is_private: bool,
    pub phase: ChannelPhase,
    /// The number of the channel's state.
    pub version: u64,
    /// Excludes open locks. It is 0 in a proposal, and the payout once the channel is closed.
    pub own_balance_cents: u64,
    /// Excludes open locks.
    pub peer_balance_cents: u64,
    /// What this node has moved from its account into the channel, in the opening and in all refills.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default = 0))]
    pub own_deposit_cents: u64,
    /// The same for the peer, as far as this node knows.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default = 0))]
    pub peer_deposit_cents: u64,
    /// This node's last refill, while it is queued or if it was refused.
    #[cfg_attr(feature = "uniffi", uniffi(default = None))]
    pub refill: Option<Refill>,
    /// Whether this node waits for the peer's countersignature.
    pub is_pending: bool,
    pub locks: Vec<Lock>,
    /// The open funding locks of reservations, which are not in `locks`.
    pub funding_lock_count: usize,
    /// What those funding locks hold, in both directions. It is in neither balance. If the ledger has
    /// a newer state than this node, it is what all locks of that state hold, and none is listed.
    pub reserved_cents: u64,
    /// The part of `reserved_cents` that is left in this node's opened reservations, with its fees.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default = 0))]
    pub own_reserved_cents: u64,
    /// The same for its reservations that their payees have not accepted yet.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default = 0))]
    pub own_reserving_cents: u64,
    /// The end of the dispute window of a disputed channel.
    pub dispute_ends_at: Option<u64>,
    /// What the ledger has paid this node for a closed channel.
    pub own_payout_cents: Option<u64>,
    /// What the ledger has paid the peer for a closed channel.
    pub peer_payout_cents: Option<u64>,
    /// The terms of a proposed channel.
    pub proposal: Option<Proposal>,
    /// What the phase means and what the channel waits for, for display.
    pub explanation: String,
    /// `explanation` with its code.
    pub coded_explanation: Message,
}

/// The terms of a channel that only one end has agreed to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Proposal {
    /// Whether this node made the proposal.
    pub is_outgoing: bool,
    pub own_deposit_cents: u64,
    pub peer_deposit_cents: u64,
    /// `declined`, `channel_limit`, `wrong_kind`, `insufficient_balance` or `void_channel`.
    #[schema(value_type = Option<String>)]
    pub refusal: Option<ProposalRefusal>,
}

impl Channel {
    pub(crate) fn describe_withdrawn(view: api::ProposalView, is_offered: bool) -> Self {
        let coded_explanation = Message::from(if is_offered {
            Text::PlannedChannelOffered
        } else if view.is_outgoing {
            Text::ProposalWithdrawn
        } else {
            Text::ProposalDeclined
        });
        let explanation = coded_explanation.text.clone();
        Self { phase: ChannelPhase::Withdrawn, explanation, coded_explanation, ..view.into() }
    }
}

impl From<api::ProposalView> for Channel {
    fn from(view: api::ProposalView) -> Self {
        let api::ProposalView { id, is_outgoing, own_deposit, peer, refusal, opening, is_queued } =
            view;
        let (own_deposit_cents, peer_deposit_cents) = (own_deposit.0, peer.deposit.0);
        let proposal = Proposal { is_outgoing, own_deposit_cents, peer_deposit_cents, refusal };
        let coded_explanation = Message::from(if is_queued {
            Text::ProposalQueued
        } else {
            explain_proposal(&proposal)
        });
        Self {
            id,
            peer: peer.key.to_address(),
            peer_key: peer.key,
            peer_kind: peer.kind,
            is_private: opening.is_private,
            phase: if is_queued { ChannelPhase::Queued } else { ChannelPhase::Proposed },
            version: 0,
            own_balance_cents: 0,
            peer_balance_cents: 0,
            own_deposit_cents: 0,
            peer_deposit_cents: 0,
            refill: None,
            is_pending: false,
            locks: Vec::new(),
            funding_lock_count: 0,
            reserved_cents: 0,
            own_reserved_cents: 0,
            own_reserving_cents: 0,
            dispute_ends_at: None,
            own_payout_cents: None,
            peer_payout_cents: None,
            explanation: coded_explanation.text.clone(),
            coded_explanation,
            proposal: Some(proposal),
        }
    }
}

fn explain_proposal(proposal: &Proposal) -> Text {
    match (proposal.refusal, proposal.is_outgoing) {
        (None, true) => Text::ProposalWaitsForPeer,
        (None, false) => Text::ProposalWaitsForYou,
        (Some(ProposalRefusal::Declined), true) => Text::ProposalRefusedByPeer,
        (Some(ProposalRefusal::Declined), false) => Text::ProposalRefusedByYou,
        (Some(ProposalRefusal::ChannelLimit), _) => {
            Text::ProposalChannelLimit { channel_count: MAX_AUTOMATIC_CHANNEL_COUNT as u64 }
        }
        (Some(ProposalRefusal::WrongKind), _) => Text::ProposalWrongKind,
        (Some(ProposalRefusal::InsufficientBalance), true) => Text::ProposalOwnBalance,
        (Some(ProposalRefusal::InsufficientBalance), false) => Text::ProposalPeerBalance,
        (Some(ProposalRefusal::VoidChannel), _) => Text::ProposalVoid,
    }
}

fn explain_phase(view: &api::ChannelView) -> Text {
    match view.phase {
        api::ChannelPhase::Resuming => Text::ChannelResuming,
        api::ChannelPhase::Open => Text::ChannelOpen,
        api::ChannelPhase::Closing if view.is_frozen => Text::ChannelFrozen,
        api::ChannelPhase::Closing => Text::ChannelClosing,
        api::ChannelPhase::Disputed { .. } => Text::ChannelDisputed,
        api::ChannelPhase::Closed { .. } if view.locks.len() + view.funding.lock_count > 0 => {
            Text::ChannelClosedWithLocks
        }
        api::ChannelPhase::Closed { .. } => Text::ChannelClosed,
    }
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
        let coded_explanation = Message::from(explain_phase(&view));
        Self {
            id: view.id,
            peer,
            peer_key: view.peer,
            peer_kind: view.peer_kind,
            is_private: view.is_private,
            phase,
            version: view.version,
            own_balance_cents: own_payout_cents.unwrap_or(view.own_balance.0),
            peer_balance_cents: peer_payout_cents.unwrap_or(view.peer_balance.0),
            own_deposit_cents: view.deposits.own.0,
            peer_deposit_cents: view.deposits.peer.0,
            refill: Refill::from_deposits(&view.deposits),
            is_pending: view.is_pending,
            locks: view.locks.iter().map(|lock| Lock::describe(lock, peer)).collect(),
            funding_lock_count: view.funding.lock_count,
            reserved_cents: view.funding.outgoing_amount.0
                + view.funding.incoming_amount.0
                + view.funding.unattributed_amount.0,
            own_reserved_cents: view.funding.own_unspent_amount.0
                - view.funding.own_opening_amount.0,
            own_reserving_cents: view.funding.own_opening_amount.0,
            dispute_ends_at,
            own_payout_cents,
            peer_payout_cents,
            proposal: None,
            explanation: coded_explanation.text.clone(),
            coded_explanation,
        }
    }
}

/// What an open lock waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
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
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Lock {
    /// Whether the funds are this node's.
    pub is_outgoing: bool,
    pub amount_cents: u64,
    /// The payment's deadline. No clock refunds a lock.
    pub deadline: u64,
    pub waits_for: LockWait,
    /// What the lock waits for, for display.
    pub explanation: String,
    /// `explanation` with its code.
    pub coded_explanation: Message,
}

impl Lock {
    fn describe(lock: &api::LockView, peer: Address) -> Self {
        let (waits_for, text) = match lock.wait {
            api::LockWait::Peer => (LockWait::Peer, Text::LockWaitsForPeer { peer_address: peer }),
            api::LockWait::NextHop(peer_address) => {
                (LockWait::NextHop, Text::LockWaitsForNextHop { peer_address })
            }
            api::LockWait::Payer => (LockWait::Payer, Text::LockWaitsForPayer),
            api::LockWait::Ledger => (LockWait::Ledger, Text::LockWaitsForLedger),
        };
        let coded_explanation = Message::from(text);
        Self {
            is_outgoing: lock.is_outgoing,
            amount_cents: lock.amount.0,
            deadline: lock.deadline.0,
            waits_for,
            explanation: coded_explanation.text.clone(),
            coded_explanation,
        }
    }
}

/// A request to open a channel. It needs the ledger.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct OpenChannelRequest {
    /// The peer's address (`mpa1...`).
    pub peer: String,
    /// What this node moves from its ledger account into the channel.
    pub deposit_cents: u64,
    /// What the peer moves. Unless it is 0, the peer must accept the proposal.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub peer_deposit_cents: u64,
}

impl From<OpenChannelRequest> for api::Request {
    fn from(request: OpenChannelRequest) -> Self {
        Self::OpenChannel {
            peer: request.peer,
            deposit: Amount(request.deposit_cents),
            peer_deposit: Amount(request.peer_deposit_cents),
            is_private: false,
        }
    }
}

/// The result of agreeing to a channel.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct OpenChannelResponse {
    #[schema(value_type = String)]
    pub id: ChannelId,
    /// Null while the ledger waits for the peer's agreement.
    pub channel: Option<Channel>,
}

/// A request to close a channel.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct CloseChannelRequest {
    /// Closes even if the peer never agrees: the ledger then pays after the dispute window of 30 days.
    /// It is refused for a channel that has not resumed, whose stored state may be old.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub force: bool,
    /// With `force`, closes a channel that has not resumed too.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub accept_risk: bool,
}

impl From<CloseChannelRequest> for api::CloseMode {
    fn from(CloseChannelRequest { force, accept_risk }: CloseChannelRequest) -> Self {
        match (force, accept_risk) {
            (false, _) => Self::Cooperative,
            (true, false) => Self::Forced,
            (true, true) => Self::ForcedAtRisk,
        }
    }
}
