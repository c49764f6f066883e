//! Pays every recipient of a list once, for `pay-all`, the HTTP API and the bindings.
//!
//! A run keeps no state for the next. Each payment's id follows from the batch's name, the recipient's
//! key and the number of failures before it, so the node's history says who has been paid.

mod forecast;
mod lost_payments;
mod name;
mod payments;
mod recipients;
mod records;
mod repeats;
mod runs;
mod status;

use std::collections::HashMap;
use std::time::Duration;

use meshpay_protocol::NodeKey;
use tempfile::NamedTempFile;

pub use self::forecast::{Forecast, MAX_FAILURE_COUNT};
use self::forecast::{forecast_payments, uses_releasable_reservation};
use self::lost_payments::{find_lost_predecessors, find_lost_repeats};
pub use self::name::BatchName;
use self::payments::pay_recipients;
pub use self::recipients::{Recipient, RecipientList};
use self::repeats::Repeats;
use self::runs::RunRegistry;
pub use self::status::Status;
use self::status::{describe_history_doubt, find_statuses, verify_histories};
use crate::client::WalletClient;
use crate::model::{BatchSummary, ErrorBody, ErrorCode, Funds, HistoryState, Text};
use crate::{Home, HomeError};

/// How many payments run at one time by default.
pub const DEFAULT_PARALLEL_COUNT: u16 = 32;
/// The upper limit of [`BatchOptions::parallel_count`].
pub const MAX_PARALLEL_COUNT: u16 = 256;
/// A run waits for the checks of others for its timeout, and at least this long.
const MIN_LOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// The settings of one run. [`BatchRequest`](crate::model::BatchRequest) describes them.
pub struct BatchOptions {
    pub batch: BatchName,
    pub after: Vec<BatchName>,
    pub force: bool,
    pub is_dry_run: bool,
    pub parallel_count: u16,
    pub max_fee_cents: Option<u64>,
    pub timeout: Duration,
}

/// Why a run has not started. It has paid nothing.
pub enum BatchError<E> {
    /// A query of the node has failed.
    Call(E),
    /// The list of running batches in the home cannot be used.
    Home(HomeError),
    /// The batch's name, the wallet's history or its funds do not allow the run.
    Refused(ErrorBody),
    /// Due rows equal earlier payments, and [`BatchOptions::after`] does not account for those.
    Repeats { error: ErrorBody, statuses: Vec<Status> },
    /// A recipient is the paying wallet.
    OwnAddress,
}

impl<E> BatchError<E> {
    fn refuse(summary: Text, message: String) -> Self {
        Self::Refused(build_refusal(summary, message))
    }
}

impl<E> From<HomeError> for BatchError<E> {
    fn from(error: HomeError) -> Self {
        Self::Home(error)
    }
}

fn build_refusal(summary: Text, message: String) -> ErrorBody {
    ErrorBody::new(ErrorCode::Conflict, message).with_summary(summary)
}

/// What a run reports while it works.
pub enum BatchEvent {
    /// It waits for the checks of another run.
    Waiting,
    /// It starts to pay `row_count` rows, or to wait for their payments.
    Started { row_count: usize },
    /// It has finished one of those rows.
    RowEnded,
    /// A request had no effect, but lost history may have an earlier payment to `payee`.
    Unconfirmed { payee: NodeKey, cause: String },
}

/// The client, the settings and the list of one run.
pub struct Batch<'a, C> {
    /// For the calls that take up to [`BatchOptions::timeout`].
    pub client: &'a C,
    /// For the funds and the quotes, which may take longer.
    pub query_client: &'a C,
    pub options: &'a BatchOptions,
    /// The result of [`RecipientList::into_recipients`].
    pub recipients: &'a [Recipient],
    pub report_event: &'a dyn Fn(BatchEvent),
}

/// A run that has passed its checks.
pub struct BatchRun<'a, C> {
    /// One for each recipient. They are true at every await point, so a cancelled run can report them.
    pub statuses: Vec<Status>,
    pub forecast: Forecast,
    /// The node's `known_channel_history` at the checks.
    pub history: HistoryState,
    batch: Batch<'a, C>,
    histories: Vec<HistoryState>,
    /// Whether the node may lack a payment on any channel, so that each row first asks its recipient.
    may_lack_payments: bool,
    repeats: Repeats,
    funds: Funds,
    /// Shows the due rows to other runs until it is dropped. A dry run has none.
    run_file: Option<NamedTempFile>,
}

impl<'a, C: WalletClient> Batch<'a, C> {
    /// Finds each recipient's status, and checks that the due rows may be paid. It pays nothing.
    pub async fn prepare_run(self, home: &Home) -> Result<BatchRun<'a, C>, BatchError<C::Error>> {
        let Self { client, query_client, options, recipients, report_event } = self;
        let histories = verify_histories(client, recipients).await.map_err(BatchError::Call)?;
        let info = client.get_info().await.map_err(BatchError::Call)?;
        let timeout = options.timeout.max(MIN_LOCK_TIMEOUT);
        let registry = RunRegistry::lock_home(home, timeout, || report_event(BatchEvent::Waiting));
        let registry = registry.await?.ok_or_else(|| {
            let message = format!(
                "nothing was paid: the checks of another batch have not ended within {timeout:?}. If that \
                 `pay-all` is suspended, continue or end it; then run this one again"
            );
            BatchError::Refused(ErrorBody::new(ErrorCode::Unavailable, message))
        })?;
        let planned = registry.list_planned_payments()?;
        let (statuses, earlier_payments) =
            find_statuses(client, options, recipients, &planned).await?;
        let due = recipients.iter().zip(&statuses).filter(|it| matches!(it.1, Status::Due { .. }));
        let due_cents = HashMap::from_iter(due.map(|(it, _)| (it.key, it.amount_cents)));
        let mut repeats =
            Repeats::find(&due_cents, &earlier_payments, &options.after, info.history);
        let may_lack_payments = info.history != HistoryState::Complete;
        let history_doubt =
            describe_history_doubt(&statuses, &histories).filter(|_| !options.force);
        match (repeats.describe_refusal(&options.after), history_doubt) {
            (None, None) => {}
            (None, Some(doubt)) => {
                return Err(BatchError::refuse(Text::ErrorBatchHistory, doubt.into()));
            }
            (Some(cause), Some(doubt)) => {
                let message = format!("{cause}.\nFor a second reason too, {doubt}");
                return Err(BatchError::refuse(Text::ErrorBatchRepeats, message));
            }
            (Some(cause), None) => {
                let error =
                    build_refusal(Text::ErrorBatchRepeats, format!("nothing was paid: {cause}"));
                return Err(BatchError::Repeats { error, statuses });
            }
        }
        if recipients.iter().any(|recipient| recipient.key == info.key) {
            return Err(BatchError::OwnAddress);
        }
        let run_file = if options.is_dry_run {
            drop(registry);
            None
        } else {
            Some(registry.register_run(&options.batch, recipients, &statuses)?)
        };
        // The registry is unlocked, so that an absent recipient delays no other run.
        let mut predecessor_doubt = None;
        if !due_cents.is_empty() {
            let has_unasked = options.force
                && may_lack_payments
                && find_lost_predecessors(&self, &mut repeats).await;
            let unknown_name = repeats.find_unknown_predecessor(&options.after);
            if let Some(name) = unknown_name.filter(|_| has_unasked) {
                predecessor_doubt = Some(format!(
                    "that needs a recipient that lists a payment of --after {}, and the dry run has stopped \
                     asking after {MAX_FAILURE_COUNT} that did not answer",
                    name.to_quoted()
                ));
            } else if let Some(name) = unknown_name {
                let remedy = match (may_lack_payments, options.force) {
                    (false, _) => "",
                    (true, false) => {
                        "; if the wallet's data is from a backup that lacks it, add --force"
                    }
                    (true, true) => "; no recipient that has answered lists a payment of it",
                };
                let message = format!(
                    "nothing was paid: --after {} names no batch or payment that this wallet is known to \
                     have started. Correct or remove it{remedy}",
                    name.to_quoted()
                );
                return Err(BatchError::refuse(Text::ErrorBatchRepeats, message));
            }
        }
        let rows = recipients.iter().zip(&statuses).zip(&histories);
        let rows = rows.filter(|((_, status), _)| matches!(status, Status::Due { .. }));
        let unverified =
            rows.clone().filter(|(_, it)| options.is_dry_run && **it != HistoryState::Complete);
        let lost_repeats = match predecessor_doubt {
            Some(doubt) => {
                let doubts = due_cents.keys().map(|key| (*key, doubt.clone())).collect();
                Forecast { doubts, ..Forecast::default() }
            }
            None => find_lost_repeats(&self, &repeats, unverified.map(|((it, _), _)| it)).await,
        };
        let due = rows.clone().map(|((recipient, _), _)| recipient);
        let due = Vec::from_iter(due.filter(|it| !lost_repeats.failures.contains_key(&it.key)));
        let funds = query_client.get_funds().await.map_err(BatchError::Call)?;
        let mut forecast = forecast_payments(query_client, options, &funds, &due).await?;
        if options.is_dry_run && may_lack_payments && forecast.failures.len() < MAX_FAILURE_COUNT {
            // These are asked after their quotes, so that an absent recipient delays no dry run by the timeout.
            let rows = rows.filter(|(_, history)| **history == HistoryState::Complete);
            let payable = rows.map(|((it, _), _)| it);
            let payable = Vec::from_iter(
                payable
                    .filter(|it| forecast.is_payable(&it.key) && lost_repeats.is_payable(&it.key)),
            );
            forecast.extend(find_lost_repeats(&self, &repeats, payable.into_iter()).await);
        }
        forecast.extend(lost_repeats);
        let history = info.known_channel_history;
        Ok(BatchRun {
            statuses,
            forecast,
            history,
            batch: self,
            histories,
            may_lack_payments,
            repeats,
            funds,
            run_file,
        })
    }
}

impl<C: WalletClient> BatchRun<'_, C> {
    /// Gives each recipient that is not paid one more payment, or waits for the one that it has. A dry run does nothing.
    pub async fn pay_rows(&mut self) {
        let Self {
            batch, repeats, funds, forecast, histories, statuses, run_file: Some(_), ..
        } = self
        else {
            return;
        };
        // A row would pay a route's fee instead of its voucher's if another row closed its reservation first.
        let get_stage = |it: &Recipient| match uses_releasable_reservation(funds, it) {
            true => 0,
            false if forecast.priority_keys.contains(&it.key) => 1,
            false => 2,
        };
        pay_recipients(batch, repeats, get_stage, histories, self.may_lack_payments, statuses)
            .await;
    }
}

/// Adds up the rows by their status.
pub fn summarize_rows(recipients: &[Recipient], statuses: &[Status]) -> BatchSummary {
    let mut summary = BatchSummary::default();
    for (recipient, status) in recipients.iter().zip(statuses) {
        let amount_cents = status.get_amount_cents(recipient);
        summary.changed_amount_count += usize::from(amount_cents != recipient.amount_cents);
        let total = match status {
            Status::Due { failure: None, .. } => &mut summary.due,
            Status::Due { .. } => &mut summary.failed,
            Status::Running { .. } => &mut summary.running,
            Status::Paid { fee_cents, .. } => {
                summary.fee_cents += fee_cents.unwrap_or(0);
                &mut summary.paid
            }
        };
        total.count += 1;
        total.amount_cents += amount_cents;
    }
    summary
}
