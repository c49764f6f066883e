//! What the engine needs from its caller, and what it asks of it.

use std::time::Duration;

use meshpay_base::{Address, Now};
use meshpay_history::NodeEvent;

use crate::amount::Amount;
use crate::keys::NodeKey;
use crate::lock::{ChannelId, LockReference, ReleaseCause};
use crate::message::Message;
use crate::records::Payment;
use crate::reservation::{ReservationKey, ReservationView};
use crate::store::{Store, StoreError};
use crate::terms::{InvoiceId, PaymentId, Receipt};
use crate::view::Refusal;

/// The surroundings of one call.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub now: Now,
    pub store: &'a dyn Store,
    pub admission: &'a dyn Admission,
}

/// Decides whether to offer a lock. No answer can cost money: it only trades refused payments
/// against stuck locks.
pub trait Admission {
    /// How long the lock may wait unsigned for its turn on the channel, or why it is refused.
    fn admit(&self, offer: &LockOffer) -> Result<Duration, ReleaseCause>;

    /// Whether a message to `peer` is expected to arrive within seconds.
    fn is_reachable(&self, peer: Address) -> bool;

    /// Whether most messages around this node are carried.
    fn is_partitioned(&self) -> bool;

    /// How long a funding lock for `peer` waits for a list that is sent anyway.
    fn get_funding_delay(&self, _peer: Address) -> Duration {
        Duration::ZERO
    }
}

/// A lock that this node could offer, and the condition of its channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LockOffer {
    pub peer: Address,
    /// Present if the channel is a hub channel.
    pub hub_channel: Option<ChannelId>,
    pub hash: crate::terms::SecretHash,
    pub amount: Amount,
    /// Whether this node is the payer.
    pub is_own: bool,
    /// Until the lock's deadline, by this node's clock.
    pub time_left: Duration,
    pub is_resumed: bool,
    /// For how long the pending list has waited for its countersignature; zero without one.
    pub pending_duration: Duration,
}

/// Names a message that is retransmitted until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Topic {
    /// This end's update or resume.
    Channel(ChannelId),
    /// The payer's secret or request to close.
    Payment(PaymentId),
    /// The payee's accept of a lock.
    Accept(LockReference),
    /// The question whether this node has a channel with another (S9).
    ChannelQuery(Address),
    /// The funder's offer, commit or close request.
    Funder(ReservationKey),
    /// The beneficiary's funding accept, accept of a voucher or request to close.
    Beneficiary(ReservationKey),
    /// The payee's query for the receipts of this payer's split payment (M4).
    ReceiptQuery(NodeKey, PaymentId),
    /// The receipt of a voucher that its beneficiary has lost (V15).
    ReturnedReceipt(PaymentId),
}

/// A message to send.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Outgoing {
    pub receiver: Address,
    /// Absent only in a [`Message::ChannelQuery`] to a node that a route names.
    pub receiver_key: Option<NodeKey>,
    /// Where the receiver was; may be empty.
    pub locator: Vec<u8>,
    pub message: Message,
    /// When present, call [`Engine::retransmit`](crate::Engine::retransmit) after a timeout.
    pub topic: Option<Topic>,
}

impl Outgoing {
    pub(crate) fn new(receiver: Address, receiver_key: Option<NodeKey>, message: Message) -> Self {
        Self { receiver, receiver_key, locator: Vec::new(), message, topic: None }
    }
}

/// Something to do or to know. Every write made before it is durable.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    /// Send a message.
    Send(Box<Outgoing>),
    /// A payment of this node has a new status.
    Payment(Box<Payment>),
    /// An attempt was released. The node before `route[hop_index]` refused it: the payer for index
    /// 0, and the payee for `route.len()`. `part` is its amount if it was a part.
    AttemptFailed {
        id: PaymentId,
        part: Option<Amount>,
        route: Vec<Address>,
        hop_index: usize,
        cause: ReleaseCause,
    },
    /// No voucher will pay the pending payment `id` soon. `cause` is present if the payee rejected one.
    VoucherFailed { id: PaymentId, cause: Option<ReleaseCause> },
    /// A virtual channel of which this node is an end has a new phase.
    Reservation(Box<ReservationView>),
    /// This beneficiary has asked for the close of a virtual channel that this node would have kept open.
    CloseRequested(Address),
    /// A funding lock of this node was released before the beneficiary accepted it. `hop_index` is
    /// as in [`Effect::AttemptFailed`].
    FundingFailed { view: Box<ReservationView>, hop_index: usize, cause: ReleaseCause },
    /// A payment to this node is paid.
    Received(Box<Receipt>),
    /// The status of this invoice may have changed.
    Invoice(InvoiceId),
    /// The balances or the phase of the channel with this peer changed.
    ChannelChanged(Address),
    /// The [view](crate::HubChannelView) of a hub channel that this node funds at this hub may have changed.
    HubChannelChanged(Address),
    /// A channel was resumed with a boot of the peer that this boot had not talked to.
    PeerResumed(Address),
    /// [`Engine::prepare_sync`](crate::Engine::prepare_visit) has an action that should not wait.
    LedgerSyncNeeded,
    /// The marker of [`Engine::add_barrier`](crate::Engine::add_barrier).
    Barrier,
    /// An entry for the run's history.
    History(Box<NodeEvent>),
}

/// Why a client's request failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// The request had no effect.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The engine must be dropped.
    #[error(transparent)]
    Store(#[from] StoreError),
}
