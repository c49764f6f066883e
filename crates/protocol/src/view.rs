//! Read-only descriptions of channels, and the errors that a client's request can meet.

use meshpay_base::{Address, NodeKind, Timestamp};

use crate::amount::Amount;
use crate::keys::NodeKey;
use crate::ledger::{ProposalRefusal, RefillRefusal};
use crate::lock::ChannelId;
use crate::state::{Opening, Party};
use crate::terms::{InvoiceId, PaymentId, SecretHash};

/// A channel as one end sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChannelView {
    pub id: ChannelId,
    pub peer: NodeKey,
    pub peer_kind: NodeKind,
    /// See [`Opening::is_private`].
    pub is_private: bool,
    pub phase: ChannelPhase,
    pub version: u64,
    /// Excludes open locks, and includes a certified refill that the peer has not seen yet.
    pub own_balance: Amount,
    /// Excludes open locks.
    pub peer_balance: Amount,
    /// Whether this end waits for the peer's countersignature.
    pub is_pending: bool,
    /// Whether only the ledger can change the channel now.
    pub is_frozen: bool,
    /// The open locks, and those in this end's pending list.
    pub locks: Vec<LockView>,
    pub funding: FundingView,
    pub deposits: DepositView,
}

impl ChannelView {
    /// Returns `own_balance` without a withheld refill.
    pub fn get_spendable_balance(&self) -> Amount {
        self.own_balance.saturating_sub(self.deposits.withheld)
    }

    /// Whether the channel takes new locks, now or after its resume.
    pub fn is_usable(&self) -> bool {
        matches!(self.phase, ChannelPhase::Open | ChannelPhase::Resuming)
    }

    /// Whether the channel is usable, and may be part of a route between any two nodes.
    pub fn is_routable(&self) -> bool {
        self.is_usable() && !self.is_private
    }

    /// Whether the channel is usable, and has neither a lock nor a pending list.
    pub fn is_idle(&self) -> bool {
        self.is_usable()
            && self.locks.is_empty()
            && self.funding.lock_count == 0
            && !self.is_pending
    }
}

/// What each end has moved from its account into a channel, in the opening and in the refills known so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DepositView {
    pub own: Amount,
    pub peer: Amount,
    /// The value of `own` that this node has asked for, until the ledger certifies or refuses it.
    pub queued: Option<Amount>,
    /// Whether the node no longer asks for `queued`, and the next sync will make its refusal final (U5a).
    pub is_superseded: bool,
    /// Why the ledger has refused this node's last request.
    pub refusal: Option<RefillRefusal>,
    /// The part of [`ChannelView::own_balance`] that no lock can spend until the peer endorses its refill (D3b).
    pub withheld: Amount,
}

impl DepositView {
    /// Returns what the queued refill will take from the account.
    pub fn get_queued_amount(&self) -> Amount {
        self.queued.map_or(Amount::ZERO, |deposit| deposit.saturating_sub(self.own))
    }
}

/// The open funding locks of a channel, with those in this end's pending list. What they hold is in
/// neither balance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FundingView {
    pub lock_count: usize,
    /// What the locks that this end offered still hold.
    pub outgoing_amount: Amount,
    /// What the peer's locks still hold.
    pub incoming_amount: Amount,
    /// What locks of either kind and end hold in a newer state at the ledger, which this end lost.
    pub unattributed_amount: Amount,
    /// This channel's part of [`Holdings::reserved`](crate::Holdings::reserved). It is zero until
    /// [`Engine::add_own_funding`](crate::Engine::add_own_funding) sets it.
    pub own_unspent_amount: Amount,
    /// The part of `own_unspent_amount` that the beneficiaries have not accepted yet.
    pub own_opening_amount: Amount,
}

/// The last 41 to 80 locks that have arrived for forwarding, or all since the boot if those are fewer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct RelayCounts {
    pub received: u64,
    /// Those among them that the node released at once, such as for lack of funds.
    pub refused: u64,
}

/// A proposal as one of its parties sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProposalView {
    /// The id that the channel will have.
    pub id: ChannelId,
    /// Whether this node made the proposal.
    pub is_outgoing: bool,
    pub own_deposit: Amount,
    pub peer: Party,
    pub refusal: Option<ProposalRefusal>,
    pub opening: Opening,
    /// Whether a request of this node about the proposal waits for a gateway.
    pub is_queued: bool,
}

impl ProposalView {
    /// Describes `proposal` for the party with `own_key`, if that is one.
    pub fn describe(proposal: &crate::ledger::Proposal, own_key: NodeKey) -> Option<Self> {
        let opening = &proposal.opening;
        let side = opening.find_side(&own_key)?;
        Some(Self {
            id: opening.to_channel_id(),
            is_outgoing: side == proposal.proposer,
            own_deposit: opening.parties[side].deposit,
            peer: opening.parties[side.opposite()],
            refusal: proposal.refusal,
            opening: opening.clone(),
            is_queued: false,
        })
    }
}

/// The stage of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChannelPhase {
    /// The peer has not answered since the boot, so the balances may be old.
    Resuming,
    /// Usable.
    Open,
    /// A close is requested; the channel takes no new lock.
    Closing,
    /// A unilateral close is in its dispute window.
    Disputed { ends_at: Timestamp },
    /// The ledger has paid these amounts so far.
    Closed { own_payout: Amount, peer_payout: Amount },
}

/// An open lock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LockView {
    /// Whether this end offered the lock.
    pub is_outgoing: bool,
    pub index: u64,
    pub hash: SecretHash,
    pub amount: Amount,
    pub deadline: Timestamp,
    pub wait: LockWait,
}

/// What an open lock waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockWait {
    /// An exchange with the channel peer.
    Peer,
    /// The resolution of the forwarded lock by this node.
    NextHop(Address),
    /// The payer's secret or abort.
    Payer,
    /// The ledger: a filed proof, a release or the claim expiry.
    Ledger,
}

/// Why the protocol refused a client's request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The id names a payment with other parameters.
    #[error("payment id {0} was already used for another payee, invoice or amount")]
    PaymentIdConflict(PaymentId),
    /// This node paid the invoice with the payment that has this id.
    #[error("this wallet has already paid the invoice, with payment {0}")]
    InvoiceAlreadyPaid(PaymentId),
    /// The payment with this id is for the same invoice, and has not failed.
    #[error("payment {0} of this wallet is for the same invoice, and may have paid it")]
    InvoiceBeingPaid(PaymentId),
    /// Only an invoice of this node can be replaced.
    #[error(
        "this wallet has created no invoice with id {0}; check the id of the invoice to replace"
    )]
    ForeignInvoice(InvoiceId),
    /// A replacement must be for the amount of the invoice `id` that it replaces.
    #[error("invoice {id} is for {expected}, so its replacement cannot be for {given}")]
    ReplacementAmount { id: InvoiceId, given: Amount, expected: Amount },
    /// A limit of [`crate::limits`] is reached.
    #[error("the limit of {limit} {subject} is reached")]
    LimitReached { subject: &'static str, limit: usize },
    /// No channel has this id.
    #[error("no channel has id {0}")]
    UnknownChannel(ChannelId),
    /// The node already has a channel to a peer with this address.
    #[error("channel {0} with this peer is not closed yet")]
    ChannelExists(ChannelId),
    /// Only an open channel takes a refill.
    #[error("channel {0} is closing or closed; open a new one once it is paid out")]
    ChannelClosing(ChannelId),
    /// The opening equals that of a channel of another ledger, whose signed states would fit it.
    #[error("channel {0} of another ledger had the same deposits; change a deposit by one cent")]
    ChannelIdTaken(ChannelId),
    /// The deposits are both zero or exceed [`Amount::MAX`] together.
    #[error("the deposits must total between 0.01 and {}", Amount::MAX)]
    InvalidDeposits,
    /// A forced close would submit a copy that may be old. It shows `balance` of the channel's `total`.
    #[error(
        "the peer has not confirmed channel {id} since this node started. If this wallet was restored, or its \
         disk replaced, and the peer stays away from the ledger for 30 days, a forced close pays you {balance} \
         of the channel's {total}, and what you have received beyond that is lost. Wait for the peer, close \
         without force, or insist with --accept-risk (API: accept_risk)"
    )]
    UnconfirmedState { id: ChannelId, balance: Amount, total: Amount },
}

/// What a voucher would cost, and how it would arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VoucherQuote {
    pub fee: Amount,
    /// The node before the payee on the reservation that would carry the offer.
    pub last_hop: meshpay_base::Address,
}

/// The number of the session that one boot of a node has with its peer on a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct SessionEpoch {
    pub(crate) channel: ChannelId,
    pub(crate) boot_nonce: crate::state::BootNonce,
    /// The boot of the peer.
    pub(crate) served_nonce: crate::state::BootNonce,
    pub(crate) epoch: u64,
}
