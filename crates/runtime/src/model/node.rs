//! The node's state, its events and its errors.

use meshpay_base::{Address, NodeKind, Timestamp};
use meshpay_node::api;
use meshpay_protocol::limits::DISPUTE_WINDOW;
use meshpay_protocol::text::TextError;
use meshpay_protocol::{Amount, NodeKey};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::funds::describe_lost_contact;
use super::{Balance, Message, Payment, PowerMode, PowerState, Receipt, Text};
use crate::link::LinkDescription;

/// A node's identity, funds and counters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Info {
    /// The static address (`mpa1...`), which others pay and open channels to.
    pub address: String,
    /// What the wallet calls itself in `address` and in its invoices.
    #[serde(default)]
    pub name: Option<String>,
    /// The short address, which names the node in paths and histories.
    #[schema(value_type = String)]
    pub short_address: Address,
    /// The public key, which also names the ledger account.
    #[schema(value_type = String)]
    pub key: NodeKey,
    /// `phone` or `kiosk`.
    #[schema(value_type = String)]
    pub kind: NodeKind,
    /// The node's wall clock.
    pub time: u64,
    /// The time of the last ledger sync by the ledger's clock; 0 before the first.
    pub ledger_time: u64,
    /// The key of the wallet's ledger, which a new wallet needs to use a gateway; null until it is pinned.
    #[schema(value_type = Option<String>)]
    pub ledger_key: Option<NodeKey>,
    pub ledger_route: LedgerRoute,
    /// `complete`; `unverified` until every channel has resumed and the node has synced with the ledger
    /// since its start; or `lost` once the node has run on an old or empty store.
    #[schema(value_type = String)]
    pub history: api::HistoryState,
    /// The same for the channels that the node knows. Only a copied home needs the ledger for it.
    #[schema(value_type = String)]
    pub known_channel_history: api::HistoryState,
    pub balance: Balance,
    /// Whether the wallet opens reservations by itself.
    pub has_automatic_reservations: bool,
    pub power_mode: PowerMode,
    pub power_state: PowerState,
    /// The links over UDP. `statistics.link_count` also counts those of other drivers.
    pub links: Vec<LinkDescription>,
    /// What the owner should know or fix, for display.
    pub warnings: Vec<String>,
    /// `warnings` with their codes.
    pub coded_warnings: Vec<Message>,
    pub statistics: Statistics,
}

/// How a ledger sync would travel now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum LedgerRoute {
    /// Over the node's own connection.
    Direct,
    /// Over the mesh, through a gateway that has a connection.
    Gateway,
    /// To a gateway that keeps the request for its next window.
    OfflineGateway,
    /// The node knows no way. A phone looks for a gateway only when it needs one.
    None,
}

impl From<api::LedgerRoute> for LedgerRoute {
    fn from(route: api::LedgerRoute) -> Self {
        match route {
            api::LedgerRoute::Direct => Self::Direct,
            api::LedgerRoute::Gateway => Self::Gateway,
            api::LedgerRoute::OfflineGateway => Self::OfflineGateway,
            api::LedgerRoute::None => Self::None,
        }
    }
}

/// Gauges, and counters since the node's boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Statistics {
    pub link_count: usize,
    pub channel_count: usize,
    /// Channels that are not closed and not resumed, wait for a countersignature, or hold a lock.
    pub busy_channel_count: usize,
    pub open_lock_count: usize,
    pub active_payment_count: usize,
    /// Channels of other nodes that the router holds.
    pub known_channel_count: usize,
    pub mesh_state_bytes: usize,
    pub routing_state_bytes: usize,
    /// Channel updates and payer-payee messages that this node originated.
    pub payment_message_count: u64,
    pub payment_message_bytes: u64,
    /// Messages that did not decrypt, decode or verify, or exceeded a rate limit.
    pub rejected_message_count: u64,
    pub commit_count: u64,
}

fn describe_clock_error(api::ClockError { offset_s, reference }: api::ClockError) -> Text {
    let (is_behind, offset_s) = (offset_s < 0, offset_s.unsigned_abs());
    match (reference, is_behind) {
        (api::ClockReference::Ledger, true) => Text::ClockBehindLedger { offset_s },
        (api::ClockReference::Ledger, false) => Text::ClockAheadOfLedger { offset_s },
        (api::ClockReference::Peers, true) => Text::ClockBehindPeers { offset_s },
        (api::ClockReference::Peers, false) => Text::ClockAheadOfPeers { offset_s },
    }
}

/// Warns in the last third of the dispute window, within which a node must reach the ledger (L2).
fn describe_overdue_sync(info: &api::NodeInfo, wall_time: Timestamp) -> Option<Text> {
    const DAY_S: u64 = 86_400;
    let offset_s = info.clock_error.map_or(0, |error| error.offset_s);
    let elapsed_s = wall_time.0.saturating_sub_signed(offset_s).saturating_sub(info.ledger_time.0);
    let (day_count, max_day_count) = (elapsed_s / DAY_S, DISPUTE_WINDOW.as_secs() / DAY_S);
    let has_channel = info.funds.peers.iter().any(|peer| peer.kind.is_some());
    (has_channel && info.ledger_time > Timestamp(0) && 3 * day_count >= 2 * max_day_count).then(
        || match max_day_count.saturating_sub(day_count) * DAY_S {
            0 => Text::SyncOverdue { day_count, max_day_count },
            remaining_s => Text::SyncDueSoon { day_count, remaining_s, max_day_count },
        },
    )
}

impl Info {
    pub(crate) fn describe(info: api::NodeInfo, time: Timestamp) -> Self {
        let counters = info.statistics;
        let mut warnings = Vec::from_iter(describe_overdue_sync(&info, time));
        warnings.extend(
            info.funds
                .duplicate_key_reporters
                .first()
                .map(|&peer_address| Text::DuplicateKey { peer_address }),
        );
        warnings.extend(info.clock_error.map(describe_clock_error));
        warnings.extend(
            info.ledger_mismatch.map(|detail| Text::WrongLedger { detail: detail.to_string() }),
        );
        warnings.extend(
            info.queued_rejection
                .map(|detail| Text::QueuedRequestFailed { detail: detail.to_string() }),
        );
        if info.is_restored
            && info.ledger_key.is_none()
            && info.ledger_route != api::LedgerRoute::Direct
        {
            warnings.push(Text::NoLedgerKey);
        }
        if info.is_restored && info.history == api::HistoryState::Unverified {
            warnings.push(Text::Restored);
        }
        let power_state = info.power_state.into();
        if counters.link_count == 0 && power_state != PowerState::Asleep {
            warnings.push(Text::NoDeviceInRange);
        }
        warnings.extend(
            info.funds
                .voucher_waits
                .first()
                .map(|&peer_address| Text::ReservationsSuspended { peer_address }),
        );
        let balance = Balance::from(&info.funds);
        let capacities = [
            balance.max_sendable_cents,
            balance.max_receivable_cents,
            balance.max_private_receivable_cents,
            info.funds.peers.iter().map(|peer| peer.direct_limit.0).max().unwrap_or(0),
            balance.reserved_cents,
            balance.reserved_by_payers_cents,
        ];
        if power_state == PowerState::Asleep {
            // It knows nothing of its peers until it wakes.
        } else if let Some(warning) = describe_lost_contact(&info.funds.peers) {
            // The other two warnings say as much.
            let is_new = counters.link_count > 0 && info.funds.voucher_waits.is_empty();
            warnings.extend(is_new.then_some(warning));
        } else if capacities == [0; 6] {
            warnings.push(Text::NoUsableChannel);
        }
        let coded_warnings = Vec::from_iter(warnings.into_iter().map(Message::from));
        Self {
            address: info.contact,
            name: None,
            short_address: info.address,
            key: info.key,
            kind: info.kind,
            time: time.0,
            ledger_time: info.ledger_time.0,
            ledger_key: info.ledger_key,
            ledger_route: info.ledger_route.into(),
            history: info.history,
            known_channel_history: info.known_channel_history,
            balance,
            has_automatic_reservations: info.has_automatic_reservations,
            power_mode: info.power_mode.into(),
            power_state,
            links: Vec::new(),
            warnings: Message::list_texts(&coded_warnings),
            coded_warnings,
            statistics: Statistics {
                link_count: counters.link_count,
                channel_count: counters.channel_count,
                busy_channel_count: counters.busy_channel_count,
                open_lock_count: counters.open_lock_count,
                active_payment_count: counters.active_payment_count,
                known_channel_count: counters.known_channel_count,
                mesh_state_bytes: counters.mesh_state_bytes,
                routing_state_bytes: counters.routing_state_bytes,
                payment_message_count: counters.payment_message_count,
                payment_message_bytes: counters.payment_message_bytes,
                rejected_message_count: counters.rejected_message_count,
                commit_count: counters.commit_count,
            },
        }
    }
}

/// The `data` of one server-sent event. The change that it reports is durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(tag = "type", rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "an event is serialized at once, and not stored")]
pub enum Event {
    /// A payment of this node has a new status.
    Payment { payment: Payment },
    /// A payment to this node is paid.
    Received { receipt: Receipt },
    /// The status of an invoice may have changed.
    Invoice {
        #[schema(value_type = String)]
        id: meshpay_protocol::InvoiceId,
    },
    /// A reservation of either role has a new phase.
    Reservation {
        #[schema(value_type = String)]
        id: meshpay_protocol::ReservationId,
    },
}

impl From<&api::WalletEvent> for Event {
    fn from(event: &api::WalletEvent) -> Self {
        match event {
            api::WalletEvent::Payment(payment) => Self::Payment { payment: (&**payment).into() },
            api::WalletEvent::Reservation(view) => Self::Reservation { id: view.id },
            api::WalletEvent::Invoice(id) => Self::Invoice { id: *id },
            api::WalletEvent::Received(receipt) => Self::Received { receipt: (&**receipt).into() },
        }
    }
}

/// The class of an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// 400: the request is malformed, or a value is out of range.
    InvalidRequest,
    /// 400: the request to pay reached the node too late for its deadline, and had no effect.
    Expired,
    /// 401: the bearer token is missing or wrong.
    Unauthorized,
    /// 403: the token's scope does not include this operation.
    Forbidden,
    /// 404: no such route, payment, invoice or channel.
    NotFound,
    /// 404: the node has no record of the id, but may have lost it. It may have been paid.
    Unrecorded,
    /// 405: the route does not take this method.
    MethodNotAllowed,
    /// 409: the request contradicts the node's or the ledger's state.
    Conflict,
    /// 413: the body exceeds the size limit.
    TooLarge,
    /// 429: a limit of rate, connections, payments or invoices is reached.
    LimitReached,
    /// 502: the ledger did not answer.
    LedgerUnreachable,
    /// 503: the node is stopped, for example because its disk is full. The request had no effect.
    Unavailable,
    /// 503: the node stopped, or the ledger's answer was lost. The request may have taken effect.
    Interrupted,
    /// 504: the request waits for a gateway to reach the ledger. The node repeats it while it runs.
    Queued,
}

/// The body of every response with an error status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ErrorBody {
    pub code: ErrorCode,
    /// The cause with its technical details, in English.
    pub message: String,
    /// The cause in one sentence and a next step, for the user.
    #[serde(default)]
    pub summary: Box<Message>,
}

impl ErrorBody {
    /// Creates an error with the details `message`, and the general summary of `code`.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        let summary = match code {
            ErrorCode::InvalidRequest | ErrorCode::MethodNotAllowed | ErrorCode::TooLarge => {
                Text::ErrorInvalidRequest
            }
            ErrorCode::Expired => Text::ErrorExpired,
            ErrorCode::Unauthorized => Text::ErrorUnauthorized,
            ErrorCode::Forbidden => Text::ErrorForbidden,
            ErrorCode::NotFound => Text::ErrorNotFound,
            ErrorCode::Unrecorded => Text::ErrorUnrecorded,
            ErrorCode::Conflict => Text::ErrorConflict,
            ErrorCode::LimitReached => Text::ErrorLimitReached,
            ErrorCode::LedgerUnreachable => Text::ErrorLedgerUnreachable,
            ErrorCode::Queued => Text::ErrorQueued,
            ErrorCode::Unavailable => Text::ErrorUnavailable,
            ErrorCode::Interrupted => Text::ErrorInterrupted,
        };
        Self { code, message: message.to_string(), summary: Box::new(summary.into()) }
    }

    /// Replaces the general summary.
    pub fn with_summary(self, summary: Text) -> Self {
        Self { summary: Box::new(summary.into()), ..self }
    }
}

impl From<api::ApiError> for ErrorBody {
    fn from(error: api::ApiError) -> Self {
        use api::ApiError::*;
        use meshpay_protocol::Refusal::*;
        let code = match &error {
            Unrecorded { .. } | PrunedInvoice(_) => ErrorCode::Unrecorded,
            UnknownPayment(..)
            | UnknownInvoice(..)
            | UnknownReservation(_)
            | Refused(UnknownChannel(_)) => ErrorCode::NotFound,
            LedgerRejected(_)
            | UnplannedChannel(_)
            | OtherLedger(_)
            | Refused(
                PaymentIdConflict(_)
                | InvoiceAlreadyPaid(_)
                | InvoiceBeingPaid(_)
                | ChannelExists(_)
                | ChannelClosing(_)
                | ChannelIdTaken(_)
                | UnconfirmedState { .. },
            ) => ErrorCode::Conflict,
            Refused(LimitReached { .. }) => ErrorCode::LimitReached,
            LedgerUnconfirmed(_) => ErrorCode::Interrupted,
            LedgerQueued => ErrorCode::Queued,
            LedgerUnreachable(_) => ErrorCode::LedgerUnreachable,
            _ => ErrorCode::InvalidRequest,
        };
        let body = Self::new(code, &error);
        let summary = match error {
            InvalidTarget(TextError::WrongPrefix(_) | TextError::TooLong(_)) => {
                Text::ErrorForeignCode
            }
            InvalidTarget(_) => Text::ErrorDamagedCode,
            OwnAddress => Text::ErrorOwnCode,
            RefundOfRefund(_) => Text::ErrorNotRefundable,
            InvalidAmount(_) => Text::ErrorInvalidAmount { max_cents: Amount::MAX.0 },
            MemoTooLong { fitting_count, .. } => {
                Text::ErrorMemoTooLong { character_count: fitting_count as u64 }
            }
            Refused(InvoiceAlreadyPaid(_) | InvoiceBeingPaid(_)) => Text::ErrorAlreadyPaid,
            _ => return body,
        };
        body.with_summary(summary)
    }
}
