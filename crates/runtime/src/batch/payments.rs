//! The payments of one run.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};

use super::lost_payments::describe_lost_repeat;
use super::repeats::Repeats;
use super::status::{Status, find_statuses};
use super::{Batch, BatchEvent, Recipient};
use crate::client::{
    CallError, WalletClient, fetch_payee_records, send_payment, send_unverified_payment,
};
use crate::model::{BatchFailure, ErrorCode, HistoryState, PayRequest, Text, Wait};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The longest time between two requests that the lowest rate limit admits.
const RATE_LIMIT_INTERVAL: Duration = Duration::from_secs(1);

/// Gives each recipient that is not paid one more payment, or waits for the one that it has.
/// The rows of one stage start once those of the lower stages have ended.
pub async fn pay_recipients<C: WalletClient>(
    batch @ &Batch { client, options, recipients, report_event, .. }: &Batch<'_, C>,
    repeats: &Repeats,
    get_stage: impl Fn(&Recipient) -> usize,
    histories: &[HistoryState],
    may_lack_payments: bool,
    statuses: &mut [Status],
) {
    let rows = recipients.iter().zip(histories.iter().copied()).zip(&mut *statuses);
    let rows: Vec<_> = rows.filter(|(_, status)| !matches!(status, Status::Paid { .. })).collect();
    report_event(BatchEvent::Started { row_count: rows.len() });
    let limited_since = Cell::new(None);
    let mut stages = BTreeMap::<_, Vec<_>>::new();
    for row @ ((recipient, _), _) in rows {
        stages.entry(get_stage(recipient)).or_default().push(row);
    }
    for rows in stages.into_values() {
        let mut payments = stream::iter(rows)
            .map(async |(row, status)| {
                pay_recipient(batch, repeats, row, may_lack_payments, status, &limited_since).await
            })
            .buffer_unordered(options.parallel_count.into());
        while payments.next().await.is_some() {
            report_event(BatchEvent::RowEnded);
        }
    }
    // A row also fails because another of its ids has paid it, in lost history or a concurrent run.
    let is_doubtful = |status: &Status, history: &HistoryState| match status {
        Status::Due { .. } => true,
        Status::Running { .. } => *history != HistoryState::Complete,
        Status::Paid { .. } => false,
    };
    if statuses.iter().zip(histories).any(|(status, history)| is_doubtful(status, history))
        && let Ok((current, _)) = find_statuses(client, options, recipients, &[]).await
    {
        for ((status, history), current) in statuses.iter_mut().zip(histories).zip(current) {
            if is_doubtful(status, history) && !matches!(current, Status::Due { .. }) {
                *status = current;
            }
        }
    }
}

/// Keeps `status` true at every await point, so that an interrupted run reports it.
/// `limited_since` is the time since which the node has refused every request of the run at a limit.
async fn pay_recipient<C: WalletClient>(
    batch @ &Batch { client, options, report_event, .. }: &Batch<'_, C>,
    repeats: &Repeats,
    (recipient, history): (&Recipient, HistoryState),
    may_lack_payments: bool,
    status: &mut Status,
    limited_since: &Cell<Option<Instant>>,
) {
    let (id, is_repeat) = match *status {
        Status::Paid { .. } => return,
        Status::Running { id, .. } => (id, true),
        Status::Due { next_id, .. } => (next_id, false),
    };
    if !is_repeat {
        *status = Status::Running { id, amount_cents: recipient.amount_cents };
    }
    let request = PayRequest {
        amount_cents: Some(status.get_amount_cents(recipient)),
        // Else the quote's fee is the limit, and the other payments may have used its route up.
        max_fee_cents: Some(PayRequest::compute_fee_limit(
            recipient.amount_cents,
            options.max_fee_cents,
        )),
        memo: Some(options.batch.to_string()),
        is_repeat,
        may_retry: true,
        timeout_ms: Some(options.timeout.as_millis() as u64),
        wait: Some(Wait::Final),
        ..PayRequest::new(id, recipient.address.clone())
    };
    let may_wait_at_limit = || {
        let start = limited_since.get().unwrap_or_else(Instant::now);
        limited_since.set(Some(start));
        start.elapsed() < options.timeout + RATE_LIMIT_INTERVAL
    };
    let send_request = async || {
        let mut request = request.clone();
        if is_repeat || history == HistoryState::Complete && !may_lack_payments {
            return send_payment(client, request, options.force).await.map(Status::from_payment);
        }
        let records = fetch_payee_records(client, &mut request, recipient.key).await?;
        if let Some(message) = describe_lost_repeat(batch, repeats, recipient, &records).await? {
            let failure = Some(BatchFailure { message, summary: Text::RepeatsLostPayment.into() });
            return Ok(Status::Due { next_id: id, failure });
        }
        let legacy_ids = options.batch.iter_legacy_ids(recipient.key);
        let payment = send_unverified_payment(client, request, &records, legacy_ids, options.force);
        payment.await.map(Status::from_payment)
    };
    loop {
        match send_request().await.map_err(|error| error.to_body()) {
            Ok(new_status) => {
                limited_since.set(None);
                *status = new_status;
            }
            Err(error) if error.code == ErrorCode::LimitReached && may_wait_at_limit() => {
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            }
            Err(error) if is_repeat || error.code == ErrorCode::Interrupted => {}
            // This request had no effect, but the history may lack an earlier payment of the row.
            Err(error) if history != HistoryState::Complete => {
                report_event(BatchEvent::Unconfirmed { payee: recipient.key, cause: error.message })
            }
            Err(error) => *status = Status::Due { next_id: id, failure: Some(error.into()) },
        }
        return;
    }
}
