//! The arguments and results of wallet operations, which are also the JSON bodies of the HTTP API.
//! They are a stable format of their own, converted from the
//! node's types. Amounts are cents, and times are seconds since the Unix epoch.

mod batch;
mod channel;
mod failure;
mod funds;
mod history;
mod invoice;
mod message;
mod node;
mod payee;
mod payment;
mod power;
mod preparation;
mod quote;
mod refill;
mod refund;
mod reservation;
mod scan;
mod takings;
mod town;
mod verdict;

pub use batch::{
    BatchFailure, BatchRecipient, BatchRequest, BatchResult, BatchRow, BatchRowStatus,
    BatchSummary, BatchTotal,
};
pub use channel::{
    Channel, ChannelPhase, CloseChannelRequest, Lock, LockWait, OpenChannelRequest,
    OpenChannelResponse,
};
pub use failure::{Failure, FailureParty};
pub use funds::{Balance, Funds, FundsPart, FundsState, Peer};
pub use history::{HistoryEntry, HistoryKind, HistoryPage, HistoryQuery};
pub use invoice::{Invoice, InvoicePage, InvoiceQuery, InvoiceRequest, InvoiceStatus};
pub use meshpay_node::NO_EXPIRY;
pub use meshpay_node::api::HistoryState;
pub use message::{Message, Text};
pub use node::{ErrorBody, ErrorCode, Event, Info, LedgerRoute, Statistics};
pub use payee::{NameRequest, Payee, PayeeRequest};
pub use payment::{
    PayRequest, Payment, PaymentPart, PaymentStatus, Receipt, Target, TextRequest, Wait, WaitQuery,
};
pub use power::{DeviceStatus, PowerMode, PowerModeRequest, PowerState};
pub use preparation::{
    AutomaticReservationsRequest, PastPurchase, PlannedReservation, Preparation, PrepareRequest,
    ReceivingRoom,
};
pub use quote::{Quote, QuoteRequest};
pub use refill::{Refill, RefillChannelRequest, RefillStatus};
pub use refund::{PaidIdsQuery, PayeeRecord, Refund, derive_payment_ids, iter_legacy_payment_ids};
pub use reservation::{Reservation, ReservationPhase, ReservationRequest};
pub use scan::{FrameQuery, Scan};
pub use takings::{Takings, TakingsInterval, TakingsQuery};
pub use town::{
    JoinRequest, MemberProblem, MemberStatus, Membership, PlannedChannel, PlannedChannelState,
    QueryState, SharingRequest, TownStatus,
};
pub use verdict::{ReceiptRequest, ReceiptVerdict};

/// Formats cents as units with two decimals, such as `-2.50`.
pub fn format_amount(cents: impl Into<i128>) -> String {
    let cents = cents.into();
    let sign = if cents < 0 { "-" } else { "" };
    format!("{sign}{}.{:02}", cents.unsigned_abs() / 100, cents.unsigned_abs() % 100)
}

/// Formats seconds in the largest unit of which they are about two or more, such as `5 minutes`.
fn format_duration(duration_s: u64) -> String {
    let units = [(365 * 86_400, "years"), (86_400, "days"), (3600, "hours"), (60, "minutes")];
    let unit = units.into_iter().find(|(unit_s, _)| duration_s >= unit_s * 3 / 2);
    let (unit_s, unit_name) =
        unit.unwrap_or((1, if duration_s == 1 { "second" } else { "seconds" }));
    format!("{} {unit_name}", (duration_s + unit_s / 2) / unit_s)
}

/// Returns the name that a fieldless enum variant has in JSON.
pub fn get_variant_name(variant: impl serde::Serialize) -> String {
    serde_json::to_value(variant)
        .ok()
        .and_then(|it| it.as_str().map(str::to_owned))
        .unwrap_or_default()
}
