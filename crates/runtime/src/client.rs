//! Steps of several calls, which run alike on a [`Wallet`](crate::Wallet) and over HTTP.

use std::collections::HashSet;
use std::fmt::Display;
use std::time::{Duration, Instant};

pub use meshpay_node::api::MIN_TIMEOUT;
use meshpay_protocol::{NodeKey, PaymentId};

use crate::clock::get_system_time;
use crate::model::{
    ErrorBody, Funds, HistoryEntry, HistoryPage, HistoryQuery, HistoryState, Info, PayRequest,
    PayeeRecord, Payment, PaymentStatus, Quote, QuoteRequest,
};

/// How much of a caller's queries is not deducted if that would leave less than [`MIN_TIMEOUT`].
const QUERY_TOLERANCE: Duration = Duration::from_millis(500);
/// How long a node that has just started gets to learn from its peers that its store is old.
pub const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Why a call of a [`WalletClient`] has no result.
pub trait CallError: Display {
    /// Returns the error with the code that the API gives it: `interrupted` if the request may have taken effect.
    fn to_body(&self) -> ErrorBody;
}

impl CallError for ErrorBody {
    fn to_body(&self) -> ErrorBody {
        self.clone()
    }
}

/// The calls to a node that those steps need. Each is the [`Wallet`](crate::Wallet) method of the same name.
#[expect(async_fn_in_trait, reason = "each caller runs the steps on one thread")]
pub trait WalletClient {
    type Error: CallError;

    async fn get_info(&self) -> Result<Info, Self::Error>;
    async fn get_funds(&self) -> Result<Funds, Self::Error>;
    async fn list_active_payments(&self) -> Result<Vec<Payment>, Self::Error>;
    /// Does not wait for a status.
    async fn get_payment(&self, id: PaymentId) -> Result<Payment, Self::Error>;
    async fn list_history(
        &self,
        before: Option<u64>,
        limit: usize,
    ) -> Result<HistoryPage, Self::Error>;
    async fn get_known_channel_history(&self, payee: NodeKey) -> Result<HistoryState, Self::Error>;
    async fn list_payee_records(
        &self,
        payee: NodeKey,
        timeout: Duration,
    ) -> Result<Vec<PayeeRecord>, Self::Error>;
    async fn create_quote(&self, request: QuoteRequest) -> Result<Quote, Self::Error>;
    /// After any error but `interrupted`, this call has paid nothing.
    async fn create_payment(&self, request: PayRequest) -> Result<Payment, Self::Error>;
}

/// Returns the system time for a `sent_at_ms`.
pub fn get_unix_ms() -> u64 {
    get_system_time().as_millis() as u64
}

/// Sends `request`, whose `sent_at_ms` may precede other calls to the node.
async fn send_dated_request<C: WalletClient>(
    client: &C,
    request: PayRequest,
) -> Result<Payment, C::Error> {
    let max_delay = request.get_timeout().saturating_sub(MIN_TIMEOUT);
    let sent_at_ms = request.sent_at_ms.map(Duration::from_millis).map(|start| {
        let sent_at = get_system_time().saturating_sub(max_delay);
        sent_at.clamp(start, start + QUERY_TOLERANCE).as_millis() as u64
    });
    client.create_payment(PayRequest { sent_at_ms, ..request }).await
}

/// Pays `request`. With `force` it also pays if neither end can tell whether its id has paid before.
/// Whatever either end does know comes first, so `force` hides no earlier payment.
pub async fn send_payment<C: WalletClient>(
    client: &C,
    mut request: PayRequest,
    force: bool,
) -> Result<Payment, C::Error> {
    request.sent_at_ms.get_or_insert_with(get_unix_ms);
    let payment = send_dated_request(client, request.clone()).await?;
    if force && payment.status == PaymentStatus::Unknown {
        return send_dated_request(client, PayRequest { is_first: true, ..request }).await;
    }
    Ok(payment)
}

/// Asks `payee` which payments it has had from this wallet. The wait counts against the timeout of `request`.
pub async fn fetch_payee_records<C: WalletClient>(
    client: &C,
    request: &mut PayRequest,
    payee: NodeKey,
) -> Result<Vec<PayeeRecord>, C::Error> {
    request.sent_at_ms.get_or_insert_with(get_unix_ms);
    client.list_payee_records(payee, request.get_timeout()).await
}

/// As [`send_payment`], for a payment that release 0.2 may have made with one of
/// `legacy_ids` in lost history. Its payee cannot relate those to the id of `request`, and so must
/// first list its `records`.
pub async fn send_unverified_payment<C: WalletClient>(
    client: &C,
    request: PayRequest,
    records: &[PayeeRecord],
    legacy_ids: impl Iterator<Item = PaymentId>,
    force: bool,
) -> Result<Payment, C::Error> {
    let paid_ids = HashSet::<_>::from_iter(records.iter().map(|record| record.id));
    for id in legacy_ids.take_while(|_| !paid_ids.is_empty()).filter(|id| paid_ids.contains(id)) {
        let repeat = PayRequest { id, is_repeat: true, ..request.clone() };
        let payment = send_dated_request(client, repeat).await?;
        if payment.status != PaymentStatus::Failed {
            return Ok(payment);
        }
    }
    send_payment(client, request, force).await
}

/// Repeats `read` until `is_verified` holds for its result, or [`VERIFICATION_TIMEOUT`] has passed.
pub async fn wait_for_verification<T, E>(
    read: impl AsyncFn() -> Result<T, E>,
    is_verified: impl Fn(&T) -> bool,
) -> Result<T, E> {
    let start = Instant::now();
    loop {
        let value = read().await?;
        if is_verified(&value) || start.elapsed() > VERIFICATION_TIMEOUT {
            return Ok(value);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Calls `handle_entry` for every entry of the history, newest first.
pub(crate) async fn for_each_entry<C: WalletClient>(
    client: &C,
    mut handle_entry: impl FnMut(HistoryEntry),
) -> Result<(), C::Error> {
    let mut before = None;
    loop {
        let page = client.list_history(before, HistoryQuery::MAX_LIMIT).await?;
        page.entries.into_iter().for_each(&mut handle_entry);
        before = page.next_before;
        if before.is_none() {
            return Ok(());
        }
    }
}
