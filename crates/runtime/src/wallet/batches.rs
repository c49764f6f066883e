//! Runs a [batch](crate::batch) inside the node's process.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::task::Poll;
use std::time::Duration;

use meshpay_protocol::limits::MAX_TIMEOUT;
use meshpay_protocol::{Amount, NodeKey, PaymentId};
use tokio::sync::oneshot;

use super::{Answer, Wallet};
use crate::batch::{
    Batch, BatchError, BatchEvent, BatchName, BatchOptions, DEFAULT_PARALLEL_COUNT,
    MAX_PARALLEL_COUNT, Recipient, RecipientList, summarize_rows,
};
use crate::client::{MIN_TIMEOUT, WalletClient};
use crate::model::*;

/// The most batches that one wallet handle runs at a time. Each has a thread.
pub(super) const MAX_RUN_COUNT: usize = 8;

impl Wallet {
    /// Pays each recipient of a list once, and answers when every payment is final or past its deadline.
    ///
    /// An error other than `interrupted` means that this call has paid nothing. Send the same request
    /// again for the rest. Dropping the future starts no further payment, and cancels none.
    pub async fn pay_batch(&self, request: BatchRequest) -> Answer<BatchResult> {
        self.pay_batch_until(request, || false).await
    }

    /// As [`pay_batch`](Self::pay_batch), but the run ends with `interrupted` once `is_cancelled` returns true.
    /// It is called before each step of the run, so also after a pause of the process.
    pub async fn pay_batch_until(
        &self,
        request: BatchRequest,
        is_cancelled: impl Fn() -> bool + Send + 'static,
    ) -> Answer<BatchResult> {
        let options = parse_options(&request)?;
        let permit = self.batch_slots.clone().try_acquire_owned().map_err(|_| {
            let message = format!(
                "nothing was paid: {MAX_RUN_COUNT} batches are running, which is the limit"
            );
            ErrorBody::new(ErrorCode::LimitReached, message)
        })?;
        let (wallet, (mut sender, receiver)) = (self.clone(), oneshot::channel());
        // The checks derive ids and use files, which would hold up the thread that forwards frames.
        let run_thread = move || {
            let executor = tokio::runtime::Builder::new_current_thread().enable_time().build();
            let result = match executor {
                Ok(executor) => executor.block_on(async {
                    // It needs no waker: a run that nothing wakes starts no payment.
                    let cancellation = std::future::poll_fn(|_| match is_cancelled() {
                        true => Poll::Ready(()),
                        false => Poll::Pending,
                    });
                    tokio::select! {
                        biased;
                        () = sender.closed() => None,
                        () = cancellation => None,
                        result = wallet.run_batch(&options, &request) => Some(result),
                    }
                }),
                Err(cause) => Some(Err(report_unavailable(cause))),
            };
            drop(permit);
            result.map(|result| sender.send(result))
        };
        std::thread::Builder::new()
            .name("batch".into())
            .spawn(run_thread)
            .map_err(report_unavailable)?;
        receiver.await.map_err(|_| {
            ErrorBody::new(ErrorCode::Interrupted, "the batch has ended without a result")
        })?
    }

    async fn run_batch(
        &self,
        options: &BatchOptions,
        request: &BatchRequest,
    ) -> Answer<BatchResult> {
        let recipients = parse_recipients(request)?;
        let doubts = RefCell::new(HashMap::new());
        let report_event = &|event| {
            if let BatchEvent::Unconfirmed { payee, cause } = event {
                doubts.borrow_mut().insert(payee, cause);
            }
        };
        let batch = Batch {
            client: self,
            query_client: self,
            options,
            recipients: &recipients,
            report_event,
        };
        let mut run = batch.prepare_run(&self.home).await.map_err(describe_error)?;
        run.pay_rows().await;
        let forecast = Some(&run.forecast).filter(|_| options.is_dry_run);
        let rows = recipients.iter().zip(&run.statuses).map(|(recipient, status)| {
            let mut row = status.describe_row(recipient);
            if let Some(forecast) = forecast {
                row.expected_failure = forecast.failures.get(&recipient.key).cloned();
                row.doubt = forecast.doubts.get(&recipient.key).cloned();
            } else if row.status == BatchRowStatus::Running {
                row.doubt = doubts.borrow_mut().remove(&recipient.key);
            }
            row
        });
        Ok(BatchResult {
            rows: rows.collect(),
            summary: summarize_rows(&recipients, &run.statuses),
        })
    }
}

fn reject_request(cause: impl Display) -> ErrorBody {
    ErrorBody::new(ErrorCode::InvalidRequest, format!("nothing was paid: {cause}"))
}

fn report_unavailable(cause: impl Display) -> ErrorBody {
    ErrorBody::new(ErrorCode::Unavailable, format!("nothing was paid: {cause}"))
}

fn describe_error(error: BatchError<ErrorBody>) -> ErrorBody {
    match error {
        // A query has no effect, so its interruption leaves nothing in doubt.
        BatchError::Call(error) if error.code == ErrorCode::Interrupted => {
            report_unavailable(error)
        }
        BatchError::Call(error)
        | BatchError::Refused(error)
        | BatchError::Repeats { error, .. } => error,
        BatchError::Home(error) => report_unavailable(error),
        BatchError::OwnAddress => reject_request("recipients lists this wallet's own address"),
    }
}

fn check_range<T: PartialOrd + Display>(
    name: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Answer<T> {
    if !range.contains(&value) {
        return Err(reject_request(format!(
            "{name} is {value}; expected {} to {}",
            range.start(),
            range.end()
        )));
    }
    Ok(value)
}

/// Checks all but the rows' content, in a time that does not depend on their number.
fn parse_options(request: &BatchRequest) -> Answer<BatchOptions> {
    let recipient_count = request.recipients.len();
    check_range(
        "the length of recipients",
        recipient_count,
        1..=BatchRequest::MAX_RECIPIENT_COUNT,
    )?;
    check_range("the length of after", request.after.len(), 0..=BatchRequest::MAX_AFTER_COUNT)?;
    let parse_name = |field: &str, text: &str| {
        text.parse::<BatchName>().map_err(|cause| {
            reject_request(format!(
                "{field} is {:?}: {cause}",
                String::from_iter(text.chars().take(40))
            ))
        })
    };
    let parallel_count = request.parallel_count.unwrap_or(DEFAULT_PARALLEL_COUNT);
    let timeout_ms = request.timeout_ms.unwrap_or(PayRequest::DEFAULT_TIMEOUT_MS);
    let [min_ms, max_ms] = [MIN_TIMEOUT, MAX_TIMEOUT].map(|it| it.as_millis() as u64);
    Ok(BatchOptions {
        batch: parse_name("batch", &request.batch)?,
        after: request.after.iter().map(|it| parse_name("after", it)).collect::<Answer<_>>()?,
        force: request.force,
        is_dry_run: request.is_dry_run,
        parallel_count: check_range("parallel_count", parallel_count, 1..=MAX_PARALLEL_COUNT)?,
        max_fee_cents: request.max_fee_cents,
        timeout: Duration::from_millis(check_range("timeout_ms", timeout_ms, min_ms..=max_ms)?),
    })
}

fn parse_recipients(request: &BatchRequest) -> Answer<Vec<Recipient>> {
    let mut list = RecipientList::default();
    for (BatchRecipient { address, amount_cents }, number) in request.recipients.iter().zip(1..) {
        check_range(
            &format!("amount_cents of recipient {number}"),
            *amount_cents,
            1..=Amount::MAX.0,
        )?;
        let result = list.add_recipient("", address, *amount_cents);
        result.map_err(|cause| reject_request(format!("recipient {number}: {cause}")))?;
    }
    let sum_cents = list.sum_cents();
    if let Some(total_cents) = request.total_cents.filter(|it| *it != sum_cents) {
        return Err(reject_request(format!(
            "the rows add up to {sum_cents}, but total_cents is {total_cents}"
        )));
    }
    Ok(list.into_recipients())
}

impl WalletClient for Wallet {
    type Error = ErrorBody;

    async fn get_info(&self) -> Answer<Info> {
        Wallet::get_info(self).await
    }

    async fn get_funds(&self) -> Answer<Funds> {
        Wallet::get_funds(self).await
    }

    async fn list_active_payments(&self) -> Answer<Vec<Payment>> {
        Wallet::list_active_payments(self).await
    }

    async fn get_payment(&self, id: PaymentId) -> Answer<Payment> {
        Wallet::get_payment(self, id, WaitQuery { wait: None, timeout_ms: None }).await
    }

    async fn list_history(&self, before: Option<u64>, limit: usize) -> Answer<HistoryPage> {
        Wallet::list_history(
            self,
            HistoryQuery { before, limit: Some(limit), ..HistoryQuery::default() },
        )
        .await
    }

    async fn get_known_channel_history(&self, payee: NodeKey) -> Answer<HistoryState> {
        Wallet::get_known_channel_history(self, payee).await
    }

    async fn list_payee_records(
        &self,
        payee: NodeKey,
        timeout: Duration,
    ) -> Answer<Vec<PayeeRecord>> {
        let timeout_ms = Some(timeout.as_millis() as u64);
        Wallet::list_payee_records(self, payee, PaidIdsQuery { timeout_ms }).await
    }

    async fn create_quote(&self, request: QuoteRequest) -> Answer<Quote> {
        Wallet::create_quote(self, request).await
    }

    async fn create_payment(&self, request: PayRequest) -> Answer<Payment> {
        Wallet::create_payment(self, request).await
    }
}
