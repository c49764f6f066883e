//! What a wallet asks of its node, and what it is told.

pub(crate) mod fee_limit;
mod funds;
pub(crate) mod io;
pub(crate) mod output_queue;
mod rejection;
mod town;

use std::time::Duration;

use meshpay_base::{Address, NodeKind, Timestamp};
pub use meshpay_protocol::clock::{ClockError, ClockReference};
use meshpay_protocol::limits::MAX_TIMEOUT;
use meshpay_protocol::limits::RETAINED_INVOICE_COUNT;
use meshpay_protocol::text::TextError;
use meshpay_protocol::{
    Amount, ChannelId, HistoryEntry, InvoiceId, InvoiceLinks, InvoiceRecord, InvoiceStatus,
    NodeKey, Payment, PaymentId, Receipt, Refusal, ReservationId, ReservationView,
};
pub use meshpay_protocol::{
    ChannelPhase, ChannelView, DepositView, HistoryState, IdUse, LockView, LockWait, ProposalView,
};
pub use meshpay_routing::Quote;

pub use self::funds::{Funds, PeerFunds};
pub use self::rejection::{Rejection, RejectionCounts};
pub use self::town::{
    MemberStatus, MembershipView, PlannedChannelState, PlannedChannelView, QueryState,
    StatusRecord, TownStatus,
};
pub use crate::api::fee_limit::get_fee_limit;
use crate::config::ReservationOptions;
use crate::power::{PowerMode, PowerState};

/// The most entries that one [`Request::ListHistory`] or [`Request::ListInvoices`] returns.
pub const MAX_HISTORY_PAGE_SIZE: usize = 10_000;
/// The most purchases in one [`Request::Prepare`].
pub const MAX_PAST_PURCHASE_COUNT: usize = 10_000;
/// The shortest timeout of a payment and lifetime of an invoice.
pub const MIN_TIMEOUT: Duration = Duration::from_secs(1);

/// As long as the payment of an invoice looks for routes.
pub const DEFAULT_QUOTE_TIMEOUT: Duration = Duration::from_secs(14);

/// A client's request. Each variant names its [`Response`].
#[derive(Clone, Debug)]
pub enum Request {
    /// [`Response::Info`].
    GetInfo,
    /// [`Response::Invoice`], with its text.
    CreateInvoice { amount: Amount, memo: String, lifetime: Duration },
    /// [`Response::Invoice`]: the paid or open invoice of the same sale as `id`, or else a new one that
    /// replaces it. A wallet that has paid one invoice of a sale pays no other.
    ReplaceInvoice { id: InvoiceId, amount: Amount, memo: String, lifetime: Duration },
    /// [`Response::Invoice`].
    GetInvoice { id: InvoiceId },
    /// Makes an invoice take no new payment. [`Response::Invoice`]: cancelled, or checking while a
    /// payment is under way, which may still pay it. A final status stays as it is.
    CancelInvoice { id: InvoiceId },
    /// [`Response::Invoices`]: the newest `limit` with a sequence below `before`, newest first.
    /// With `is_unfinished`, only those that are open, checking or unknown.
    ListInvoices { before: Option<u64>, limit: usize, is_unfinished: bool },
    /// [`Response::Payments`]: this node's payment of the `invoice` text, unless there is none or it
    /// has failed.
    FindInvoicePayment { invoice: String },
    /// [`Response::Quote`]: what paying the invoice or address `target` would cost now. For an
    /// address without `amount`, the quote is for the most that this node can send there.
    /// `max_fee` is as in [`PayRequest`]. The earlier quotes with the same `batch_id` count as paid.
    /// The reply comes within `timeout`, by default [`DEFAULT_QUOTE_TIMEOUT`]. A search gets at least
    /// 400 ms of it, even after the wait for the payee.
    Quote {
        target: String,
        amount: Option<Amount>,
        max_fee: Option<Amount>,
        batch_id: Option<u64>,
        timeout: Option<Duration>,
    },
    /// [`Response::Info`], after echo requests to the peers and the reservations on which most of the funds
    /// depend, or else only to `peer`. A result of at most `max_age` is used again. The reply waits up
    /// to `timeout` for those that count as in reach.
    ProbeFunds { peer: Option<Address>, max_age: Duration, timeout: Duration },
    /// Fails a payment that is still pending. [`Response::Payment`], with whatever status it has.
    CancelPayment { id: PaymentId },
    /// [`Response::Payment`].
    Pay(PayRequest),
    /// [`Response::Payment`], once `wait` is met or `timeout` has passed.
    GetPayment { id: PaymentId, wait: Wait, timeout: Duration },
    /// [`Response::LockedFunds`]: what the open locks of a payment hold.
    GetLockedFunds { id: PaymentId },
    /// [`Response::HistoryState`]: whether the node has a record of every payment to `payee`.
    GetSentHistory { payee: NodeKey },
    /// [`Response::HistoryState`]: the same for the channels that the node knows.
    GetKnownChannelHistory { payee: NodeKey },
    /// [`Response::PaidIds`]: the page before `before` of the ids with which this node has paid `payee`,
    /// by that payee's reply. It is absent if none has come within `timeout`.
    QueryPaidIds { payee: NodeKey, before: Option<PaymentId>, timeout: Duration },
    /// [`Response::HistoryState`]: whether the node would have a record of an earlier refund of `sale`.
    /// The payment `id` then counts as no older than `sale`.
    RegisterRefund { sale: Box<meshpay_protocol::Terms>, id: PaymentId },
    /// [`Response::Payments`]: those that are not final.
    ListActivePayments,
    /// [`Response::History`]: the newest `limit` entries with a sequence below `before`, newest
    /// first.
    ListHistory { before: Option<u64>, limit: usize },
    /// [`Response::EntryCount`]: how many history entries are proven to have `min_age`.
    CountOldEntries { min_age: Duration },
    /// [`Response::Channels`].
    ListChannels,
    /// Agrees at the ledger to a channel with the node of the address `peer`. The peer must agree
    /// to the mirrored amounts, which its node does by itself at its next ledger sync if
    /// `peer_deposit` is zero. [`Response::Channel`] if the channel is open, else
    /// [`Response::Proposed`].
    OpenChannel { peer: String, deposit: Amount, peer_deposit: Amount, is_private: bool },
    /// Reserves `amount` at the node of the invoice or address `target`, so that later payments to it
    /// need no relay. `max_fee` bounds the fees for the whole amount, with the default of a payment.
    /// Routes are tried for `timeout`. With `is_routable` that node is a hub, and the money pays the
    /// nodes that it reaches. [`Response::Reservation`], at once.
    OpenReservation {
        target: String,
        is_routable: bool,
        amount: Amount,
        max_fee: Option<Amount>,
        timeout: Duration,
    },
    /// Gives the unspent part of a reservation back to its funder; either end may ask. A funder that
    /// asks gets no automatic reservation at that payee until it opens one there itself.
    /// [`Response::Reservation`], at once.
    CloseReservation { id: ReservationId },
    /// [`Response::Reservations`]: those of both roles that still hold money or look for a route, and
    /// the latest that failed.
    ListReservations,
    /// [`Response::Proposals`], as of the last ledger sync.
    ListProposals,
    /// Agrees at the ledger to the proposal `id`. It is answered like [`Request::OpenChannel`].
    AcceptProposal { id: ChannelId },
    /// Raises this node's cumulative deposit in channel `id` to `deposit`, from its account. The request is stored
    /// until the ledger decides it, which [`ChannelView::deposits`] shows. [`Response::Channel`], at once.
    RefillChannel { id: ChannelId, deposit: Amount },
    /// Starts a close, which the node submits when it reaches the ledger: [`Response::Channel`], at
    /// once. For a proposal, withdraws or declines it at the ledger: [`Response::Withdrawn`].
    CloseChannel { id: ChannelId, mode: CloseMode },
    /// Replaces the settings of the reservation policy until the next boot.
    /// [`Response::Reservations`].
    SetReservationOptions(ReservationOptions),
    /// Sets whether the wallet opens reservations by itself. The choice is stored, and overrides the
    /// configuration. [`Response::Info`].
    SetAutomaticReservations { is_enabled: bool },
    /// Plans where to reserve for an outage: at the payees of the wallet's own purchases and of
    /// `purchases`, and at the vendors that channel peers know of. Unless `is_dry_run`, it starts to
    /// open those reservations. A repeat adds only what is missing. [`Response::Preparation`], at once.
    Prepare { purchases: Vec<PastPurchase>, is_dry_run: bool },
    /// Sets when this phone relays, until the next boot. [`Response::Info`].
    SetPowerMode(PowerMode),
    /// Syncs with the ledger now. [`Response::Info`].
    SyncLedger,
    /// [`Response::Membership`], as of the last ledger sync.
    GetMembership,
    /// Stores the user's consent to the planned channels `ids`, so that the node accepts their proposals at
    /// its ledger syncs. It proposes none. [`Response::Membership`].
    AcceptPlannedChannels { ids: Vec<ChannelId> },
    /// Stores whether the town's kiosks and its operator learn how full the channels are.
    /// [`Response::Membership`].
    SetFillLevelSharing { is_enabled: bool },
    /// [`Response::TownStatus`], at once. It starts a round of queries, unless one runs or has just ended.
    GetTownStatus,
}

/// A purchase that was not paid with this wallet.
#[derive(Clone, Debug)]
pub struct PastPurchase {
    /// The payee's address, or one of its invoices.
    pub payee: String,
    pub amount: Amount,
}

/// How a wallet is prepared for an outage.
#[derive(Clone, Debug)]
pub struct Preparation {
    /// The most important payee first. A payee without room has neither `existing` nor `amount`.
    pub reservations: Vec<PlannedReservation>,
    /// The most that the wallet reserves in all.
    pub budget: Amount,
    /// The most that it adds in the next 15 minutes, at vendors and hubs that channel peers name meanwhile.
    pub vendor_budget: Amount,
    pub room: ReceivingRoom,
}

/// What a preparation reserves at one payee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedReservation {
    pub payee: NodeKey,
    /// Whether `payee` is a hub, whose reservations pay the vendors in its reach.
    pub is_hub: bool,
    /// The known purchases there, up to 32. Zero for a vendor that only channel peers know of.
    pub purchase_count: u32,
    /// What the open reservations there hold already.
    pub existing: Amount,
    /// What the preparation adds. Zero if `existing` is enough.
    pub amount: Amount,
    /// The reservation of `amount` that is opening. It may have started before this request.
    pub id: Option<ReservationId>,
}

/// What a node's channels can take of its customers' reservations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReceivingRoom {
    /// Whether the node has at least ten recent sales or reservations.
    pub is_vendor: bool,
    /// Whether one more reservation fits, and one for each recent sale beyond `reservation_count`.
    pub has_room: bool,
    pub reservation_count: usize,
    /// What funding locks hold of the peers' sides of its channels.
    pub reserved: Amount,
    /// What further funding locks may hold there.
    pub free: Amount,
    pub typical_reservation: Amount,
    /// How many typical reservations fit into `free`.
    pub free_reservation_count: u64,
}

/// How a channel is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseMode {
    /// The ledger pays once the peer has agreed, directly or at the ledger.
    Cooperative,
    /// The ledger also pays after the dispute window. It is refused while the node's copy may be old.
    Forced,
    /// Forced, even on a copy that may be old.
    ForcedAtRisk,
}

/// A request to pay. Repeating it with the same `id` never pays twice (S8).
#[derive(Clone, Debug)]
pub struct PayRequest {
    pub id: PaymentId,
    /// An invoice or an address.
    pub target: String,
    /// Required for an address. For an invoice it must be absent or equal the invoice's.
    pub amount: Option<Amount>,
    /// The most that the payer adds for relays; by default 5% of the amount, and at least 50 cents.
    pub max_fee: Option<Amount>,
    /// From now to the deadline. In a repeat it only bounds the wait, and may be zero.
    pub timeout: Duration,
    /// For the payer's own history; an invoice's memo by default.
    pub memo: Option<String>,
    pub id_use: IdUse,
    /// Whether to pay from the balance alone: no reservation pays, and none is closed.
    pub skips_reservations: bool,
    pub wait: Wait,
}

/// The status at which a request is answered, unless its timeout comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// Any.
    None,
    /// `committed`, `saved` or `failed`.
    Decided,
    /// `saved` or `failed`.
    Final,
}

/// The answer to a [`Request`].
#[derive(Clone, Debug)]
pub enum Response {
    Info(Box<NodeInfo>),
    Invoice(Box<InvoiceView>),
    Invoices(Vec<InvoiceView>),
    Payment(Box<Payment>),
    LockedFunds(Amount),

    HistoryState(HistoryState),
    PaidIds(Option<meshpay_protocol::PaidIdPage>),
    Payments(Vec<Payment>),
    /// The cost, or why the payment would fail.
    Quote(Result<Quote, meshpay_protocol::FailureReason>),
    History(Vec<HistoryEntry>),
    EntryCount(u64),
    Channels(Vec<ChannelView>),
    Channel(Box<ChannelView>),
    Reservation(Box<ReservationView>),
    Reservations(Vec<ReservationView>),
    Preparation(Box<Preparation>),
    /// The ledger waits for the peer's agreement to the channel with this id.
    Proposed(ChannelId),
    Proposals(Vec<ProposalView>),
    Withdrawn(Box<ProposalView>),
    /// Absent if no roster lists the wallet.
    Membership(Option<Box<MembershipView>>),
    TownStatus(TownStatus),
}

/// A node's identity, funds and counters.
#[derive(Clone, Debug)]
pub struct NodeInfo {
    pub key: NodeKey,
    pub address: Address,
    pub kind: NodeKind,
    /// The static address, in text form.
    pub contact: String,
    /// Why the ledger that answered last is not this wallet's.
    pub ledger_mismatch: Option<String>,
    /// Absent until the node has pinned its ledger.
    pub ledger_key: Option<NodeKey>,
    pub ledger_route: LedgerRoute,
    /// Why the ledger has rejected the last queued request that it has decided.
    pub queued_rejection: Option<String>,
    pub funds: Funds,
    /// Whether the wallet opens reservations by itself.
    pub has_automatic_reservations: bool,
    pub ledger_time: Timestamp,
    /// Present while the wall clock disagrees with the ledger's or the channel peers'. Payments do
    /// not depend on it; the times in the history do.
    pub clock_error: Option<ClockError>,
    /// Whether the node has a record of all its payments and invoices.
    pub history: HistoryState,
    /// The same for the channels that the node knows, which needs no ledger sync after a plain reboot.
    pub known_channel_history: HistoryState,
    /// If history was lost, the sequence of the first entry after the last gap.
    pub loss_sequence: Option<u64>,
    /// Whether the node was once restored, and cannot yet tell whether that has lost payments.
    pub has_unverified_restore: bool,
    /// Whether the channel list is a copy that the ledger has not confirmed.
    pub is_restored: bool,
    /// Whether `mesh.relay` is off, so that messages cross only direct links.
    pub is_direct_only: bool,
    pub power_mode: PowerMode,
    pub power_state: PowerState,
    pub statistics: Statistics,
}

/// How a sync would reach the ledger now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerRoute {
    /// The node's last sync over its own connection has succeeded.
    Direct,
    /// Through a gateway that has a connection.
    Gateway,
    /// Through a gateway that keeps the request for its next window.
    OfflineGateway,
    None,
}

/// The money that funding locks hold. None of it is in [`Funds::balance`].
#[derive(Clone, Copy, Debug)]
pub struct ReservedFunds {
    /// What is left in this node's reservations, with the fees for it.
    pub own: Amount,
    /// The part of `own` that is in reservations that their payees have not accepted yet.
    pub opening: Amount,
    /// This node's money in the funding locks that it has forwarded.
    pub relayed: Amount,
    /// What payers can still pay from their reservations at this node.
    pub receivable: Amount,
    /// The part of `receivable` that waits for a channel peer to answer after this boot (V3).
    pub suspended: Amount,
    /// What reservations owe this node as a payee or a relay, and its channels do not show yet.
    pub unredeemed: Amount,
}

/// Gauges, and counters since the boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub link_count: usize,
    pub channel_count: usize,
    /// Channels that are not closed and not resumed, wait for a countersignature, or hold a lock.
    pub busy_channel_count: usize,
    pub open_lock_count: usize,
    pub active_payment_count: usize,
    /// Channels of other nodes that the router holds.
    pub known_channel_count: usize,
    /// The most discovery and upkeep frames that a lock-ending message waited for on one link.
    pub resolve_wait_frame_count: u32,
    pub mesh_state_bytes: usize,
    pub routing_state_bytes: usize,
    /// The stored size of the largest channel.
    pub max_channel_bytes: usize,
    /// Channel updates and payer-payee messages that this node originated, each counted once per
    /// transmission whatever number of radio links it crossed.
    pub payment_message_count: u64,
    /// The bytes of those messages, encrypted, without mesh headers.
    pub payment_message_bytes: u64,
    /// The messages that this node has sent to find or use a gateway, or as one.
    pub uplink_message_count: u64,
    /// Messages that did not decrypt, decode or verify, or exceeded a rate limit.
    pub rejected_message_count: u64,
    /// All dropped messages, by reason.
    pub rejection_counts: RejectionCounts,
    /// What the mesh has dropped, by reason.
    pub mesh_drop_counts: meshpay_mesh::DropCounts,
    pub commit_count: u64,
}

/// An invoice and its status.
#[derive(Clone, Debug)]
pub struct InvoiceView {
    pub record: InvoiceRecord,
    pub status: InvoiceStatus,
    pub links: InvoiceLinks,
    /// All invoices of the same sale, oldest first, if this one is a replacement.
    pub sale_ids: Vec<InvoiceId>,
    /// What the payer scans; present while the invoice is open.
    pub text: Option<String>,
}

/// A change that subscribed clients are told of.
#[derive(Clone, Debug)]
pub enum WalletEvent {
    /// A payment of this node has a new status.
    Payment(Box<Payment>),
    /// A payment to this node is paid. Its terms name the payer, the payment and the invoice.
    Received(Box<Receipt>),
    /// A reservation of either role has a new phase.
    Reservation(Box<ReservationView>),
    /// The status of this invoice may have changed.
    Invoice(InvoiceId),
}

/// Why a request had no effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApiError {
    /// The invoice or address does not parse.
    #[error("invalid invoice or address: {0}")]
    InvalidTarget(#[from] TextError),
    /// The amount is zero or above [`Amount::MAX`].
    #[error("amount is {0}; it must be between 0.01 and {max}", max = Amount::MAX)]
    InvalidAmount(Amount),
    /// A payment to an address has no amount.
    #[error("amount is required for a payment to an address")]
    MissingAmount,
    /// The amount differs from the invoice's.
    #[error("amount is {given}, but the invoice is for {expected}")]
    AmountMismatch { given: Amount, expected: Amount },
    /// The memo exceeds [`MAX_MEMO_BYTES`](meshpay_protocol::limits::MAX_MEMO_BYTES).
    #[error("memo has {character_count} characters, and only its first {fitting_count} fit")]
    MemoTooLong { character_count: usize, fitting_count: usize },
    /// A timeout or lifetime is below 1 s or above [`MAX_TIMEOUT`].
    #[error("the timeout or lifetime is {0:?}; it must be between 1s and {MAX_TIMEOUT:?}")]
    InvalidTimeout(Duration),
    /// The payee or channel peer is this node.
    #[error("the invoice or address belongs to this node")]
    OwnAddress,
    /// The payment to refund is itself a refund.
    #[error("payment {0} is a refund, and cannot be refunded")]
    RefundOfRefund(PaymentId),
    /// No payment has this id.
    #[error("no payment has id {0}")]
    UnknownPayment(PaymentId, meshpay_protocol::UnpaidWitness),
    /// No invoice has this id.
    #[error("no invoice has id {0}")]
    UnknownInvoice(InvoiceId, meshpay_protocol::UnpaidWitness),
    /// The node has no record with this id, but its history is lost or not verified yet.
    #[error("this wallet has no record of {subject} {id}, but cannot know whether it was paid: {}", describe_history(*.history))]
    Unrecorded { subject: &'static str, id: String, history: HistoryState },
    /// The node has no record of its own invoice, and knows of no loss. It deletes old unpaid invoices.
    #[error(
        "this wallet no longer has invoice {0}. It deletes an unpaid invoice after {RETAINED_INVOICE_COUNT} later \
         ones, and keeps every paid one unless it is restored from an old copy"
    )]
    PrunedInvoice(InvoiceId),
    /// No reservation has this id.
    #[error("no reservation has id {0}")]
    UnknownReservation(ReservationId),
    /// The node has no part of a roster.
    #[error(
        "no roster lists this wallet yet: give its address to the ledger's operator, and sync with the \
         ledger after `meshpay ledger setup` has run"
    )]
    NoMembership,
    /// The roster no longer plans the channel that the user has seen.
    #[error(
        "the roster plans no channel with id {0} for this wallet; review the planned channels again"
    )]
    UnplannedChannel(ChannelId),
    /// Only a kiosk of the roster asks for the town's status.
    #[error("the town's status is available only at a kiosk")]
    NotKiosk,
    /// The protocol refused the request.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The ledger did not answer.
    #[error("the ledger is unreachable: {0}")]
    LedgerUnreachable(String),
    /// The request was sent to the ledger, and no valid answer arrived.
    #[error("the ledger may have carried out the request: {0}; sync again, and check the channels")]
    LedgerUnconfirmed(String),
    /// The request waits for the answer of a gateway, and the node repeats it until then.
    #[error(
        "the request is queued until a gateway reaches the ledger; keep the node running and in range, and check the channels later"
    )]
    LedgerQueued,
    /// Another ledger answered than the one whose key the wallet holds.
    #[error(
        "this is not the wallet's ledger: {0}; check `ledger` in config.toml and the ledger's --data-dir"
    )]
    OtherLedger(String),
    /// The ledger answered and rejected the action.
    #[error("the ledger rejected the request: {0}")]
    LedgerRejected(String),
}

fn describe_history(history: HistoryState) -> &'static str {
    match history {
        HistoryState::Lost => "it has lost part of its history",
        _ => {
            "its channel peers, the other ends of its reservations or the ledger have not confirmed its history since it started"
        }
    }
}
