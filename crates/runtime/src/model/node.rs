//! The node's state, its events and its errors.

use meshpay_base::{Address, NodeKind, Timestamp};
use meshpay_node::api;
use meshpay_protocol::NodeKey;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Payment, Receipt, format_amount};
use crate::link::LinkDescription;

/// A node's identity, funds and counters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Info {
    /// The static address (`mpa1...`), which others pay and open channels to.
    pub address: String,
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
    /// The time of the last ledger visit by the ledger's clock; 0 before the first.
    pub ledger_time: u64,
    /// `complete`; `unverified` until every channel has resumed; or `lost` once the node has run on
    /// an old or empty store.
    #[schema(value_type = String)]
    pub history: api::HistoryState,
    pub balance: Balance,
    /// Whether the wallet opens reservations by itself.
    pub has_automatic_reservations: bool,
    /// The links over UDP. `statistics.link_count` also counts those of other drivers.
    pub links: Vec<LinkDescription>,
    /// What the owner should know or fix, for display.
    pub warnings: Vec<String>,
    pub statistics: Statistics,
}

/// A node's funds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Balance {
    /// The node's balances in channels that are not closed, without open locks.
    pub balance_cents: u64,
    /// The part of `balance_cents` in channels that are closing or disputed. The ledger will pay it out.
    pub closing_cents: u64,
    /// The part of `balance_cents` in channels whose peer has not answered since the node started.
    pub unconfirmed_cents: u64,
    /// The part of `account_cents` that the node's proposals would move into channels.
    pub proposed_cents: u64,
    /// The open locks that the node offered, also those that are pending at the ledger after a close.
    pub locked_cents: u64,
    /// What is left in this node's reservations, with the fees for it. Not in `balance_cents`.
    pub reserved_cents: u64,
    /// The part of `reserved_cents` that the wallet takes back by itself when a payment needs it.
    pub releasable_cents: u64,
    /// This node's money that it holds as a relay for others' reservations. Not in `balance_cents`.
    pub relayed_cents: u64,
    /// What reservations owe this node as a payee or a relay, and `balance_cents` does not show yet.
    pub unredeemed_cents: u64,
    /// What payers can still pay from their reservations at this node.
    pub reserved_by_payers_cents: u64,
    /// The most that one payment can deliver over all channels, after their peers' fees.
    pub max_sendable_cents: u64,
    /// The most that one payment can bring over all channels.
    pub max_receivable_cents: u64,
    /// The ledger account's balance at the last ledger visit.
    pub account_cents: u64,
}

impl Balance {
    /// Returns a sentence on each part of the node's money that is not in `balance_cents`, to append
    /// to a message on a shortage.
    pub fn describe_held_funds(&self) -> String {
        let parts = [
            (self.locked_cents, "is locked for payments that have not ended"),
            (self.reserved_cents, "is in your reservations; closing one returns its money"),
            (self.unredeemed_cents, "joins the balance when your channel peers are in contact"),
            (self.relayed_cents, "is held for the reservations of others"),
        ];
        let held = parts.into_iter().filter(|(cents, _)| *cents > 0);
        held.map(|(cents, state)| format!(" {} more {state}.", format_amount(cents))).collect()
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

fn describe_clock_error(api::ClockError { offset_s, reference }: api::ClockError) -> String {
    let magnitude_s = offset_s.unsigned_abs();
    let units = [(365 * 86_400, "years"), (86_400, "days"), (3600, "hours"), (60, "minutes")];
    let unit = units.into_iter().find(|(unit_s, _)| magnitude_s >= unit_s * 3 / 2);
    let (unit_s, unit_name) = unit.unwrap_or((1, "seconds"));
    let direction = if offset_s < 0 { "behind" } else { "ahead of" };
    let reference = match reference {
        api::ClockReference::Ledger => "the ledger's",
        api::ClockReference::Peers => "its channel peers'",
    };
    format!(
        "This device's clock is about {} {unit_name} {direction} {reference}. Either may be wrong: \
         check the date and time, which the history records.",
        (magnitude_s + unit_s / 2) / unit_s
    )
}

impl Info {
    pub(crate) fn describe(info: api::NodeInfo, time: Timestamp) -> Self {
        let counters = info.statistics;
        let mut warnings = Vec::from_iter(info.clock_error.map(describe_clock_error));
        warnings.extend(
            info.ledger_mismatch.map(|cause| {
                format!("The wrong ledger may be answering: {cause}. Ask its operator.")
            }),
        );
        if counters.link_count == 0 {
            warnings.push("No other device is in range, so payments cannot travel.".into());
        }
        let capacities =
            [info.max_sendable, info.max_receivable, info.reserved.own, info.reserved.receivable];
        if capacities.iter().all(|amount| amount.0 == 0) {
            warnings.push("No channel can carry a payment now. Check yours, or open one.".into());
        }
        Self {
            address: info.contact,
            short_address: info.address,
            key: info.key,
            kind: info.kind,
            time: time.0,
            ledger_time: info.ledger_time.0,
            history: info.history,
            balance: Balance {
                balance_cents: info.balance.0,
                closing_cents: info.closing.0,
                unconfirmed_cents: info.unconfirmed.0,
                proposed_cents: info.proposed.0,
                locked_cents: info.locked.0,
                reserved_cents: info.reserved.own.0,
                releasable_cents: info.releasable.0,
                relayed_cents: info.reserved.relayed.0,
                unredeemed_cents: info.reserved.unredeemed.0,
                reserved_by_payers_cents: info.reserved.receivable.0,
                max_sendable_cents: info.max_sendable.0,
                max_receivable_cents: info.max_receivable.0,
                account_cents: info.account_balance.0,
            },
            has_automatic_reservations: info.has_automatic_reservations,
            links: Vec::new(),
            warnings,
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
    /// 503: the node stopped during the request, which may or may not have taken effect.
    Interrupted,
}

/// The body of every response with an error status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ErrorBody {
    pub code: ErrorCode,
    /// The cause, for display.
    pub message: String,
}

impl ErrorBody {
    /// Creates an error with `message` as its text.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string() }
    }
}

impl From<api::ApiError> for ErrorBody {
    fn from(error: api::ApiError) -> Self {
        use api::ApiError::*;
        use meshpay_protocol::Refusal::*;
        let code = match &error {
            Unrecorded { .. } => ErrorCode::Unrecorded,
            UnknownPayment(..)
            | UnknownInvoice(..)
            | UnknownReservation(_)
            | Refused(UnknownChannel(_)) => ErrorCode::NotFound,
            LedgerRejected(_)
            | OtherLedger(_)
            | Refused(
                PaymentIdConflict(_)
                | InvoiceAlreadyPaid(_)
                | InvoiceBeingPaid(_)
                | ChannelExists(_)
                | UnconfirmedState { .. },
            ) => ErrorCode::Conflict,
            Refused(LimitReached { .. }) => ErrorCode::LimitReached,
            LedgerUnreachable(_) => ErrorCode::LedgerUnreachable,
            _ => ErrorCode::InvalidRequest,
        };
        Self::new(code, error)
    }
}
