//! `pay-all`: pays every recipient of a spreadsheet once.
//!
//! The command keeps no state between runs. Each payment's id follows from the batch's name, the recipient's
//! key and the number of failures before it, so the node's history says who has been paid.

mod forecast;
mod name;
mod recipients;
mod repeats;
mod results;
mod runs;
mod status;

use std::cell::Cell;
use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use futures_util::{StreamExt, stream};
use meshpay_daemon::{Client, ClientError};
use meshpay_runtime::model::{
    ErrorBody, ErrorCode, Failure, FailureParty, HistoryState, Message, PayRequest, Text,
};
use tokio::signal::unix::{SignalKind, signal};

use self::forecast::{Forecast, MAX_FAILURE_COUNT, forecast_payments, uses_releasable_reservation};
use self::name::BatchName;
use self::recipients::{Recipient, read_recipients};
use self::repeats::Repeats;
use self::results::{ResultFile, Summary};
use self::runs::RunRegistry;
use self::status::{Status, check_due_rows, find_statuses, verify_histories};
use super::output::escape_text;
use super::payment::{PaymentLimits, fetch_payee_records, send_payment, send_unverified_payment};
use super::{Context, Outcome};
use crate::amount::parse_amount;
use crate::console::print_diagnostic;

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The longest time between two requests that the lowest rate limit admits.
const RATE_LIMIT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct BatchArgs {
    /// A CSV file with the columns address and amount, and optionally name
    file: PathBuf,
    /// Names this round of payments, such as "January water". One batch pays a recipient at most
    /// once, however often it is run and whatever changes in the file
    #[arg(long, value_name = "NAME")]
    batch: BatchName,
    /// The newest batch that paid these recipients the same amounts. It confirms that they get the
    /// money once more, and that --batch is not that name mistyped
    #[arg(long, value_name = "NAME")]
    after: Vec<BatchName>,
    /// The sum of all rows by your own budget, as in 100.00. If it differs, nobody is paid
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    total: Option<u64>,
    /// Check the file and the funds and show what would be paid, without paying
    #[arg(long)]
    dry_run: bool,
    /// The result file [default: FILE's name with .BATCH.result.csv]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Pay although the wallet may have lost its record of whom the batch has paid
    #[arg(long)]
    force: bool,
    /// Payments at one time
    #[arg(long, value_name = "COUNT", default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..=256))]
    parallel: u16,
    #[command(flatten)]
    limits: PaymentLimits,
}

/// What all rows of one run share.
struct Run<'a> {
    client: &'a Client,
    args: &'a BatchArgs,
    repeats: &'a Repeats,
}

pub(super) async fn pay_batch(context: &Context, args: BatchArgs) -> anyhow::Result<Outcome> {
    let recipients = read_recipients(context, &args.file, args.total)?;
    let client = args.limits.create_client(context)?;
    let histories = verify_histories(&client, &recipients).await?;
    let info = client.get_info().await?;
    let registry = RunRegistry::lock_home(&context.home.locate_home()?)?;
    let planned = registry.list_planned_payments().context("nothing was paid")?;
    let (mut statuses, repeats) =
        find_statuses(&client, &args.batch, &recipients, &planned, &args.after).await?;
    let doubt = repeats.describe_refusal(&args.after);
    if !args.force {
        check_due_rows(&statuses, &histories).map_err(|error| match &doubt {
            Some(cause) => anyhow::anyhow!("{cause}.\nFor a second reason too, {error}"),
            None => error,
        })?;
    }
    let summary = Summary::count(&recipients, &statuses);
    let print_plan = |forecast: &Forecast| {
        results::print_plan(context, &recipients, &statuses, &summary, forecast)
    };
    if let Some(cause) = doubt {
        if args.dry_run {
            print_plan(&Forecast::default())?;
        }
        anyhow::bail!("nothing was paid: {cause}");
    }
    ensure!(
        recipients.iter().all(|recipient| recipient.key != info.key),
        "nothing was paid: {} lists this wallet's own address",
        args.file.display()
    );
    let run_file = if args.dry_run {
        drop(registry);
        None
    } else {
        Some(registry.register_run(&args.batch, &recipients, &statuses))
    };
    let _run_file = run_file.transpose().context("nothing was paid")?;
    let rows = recipients.iter().zip(&statuses);
    let rows = rows.zip(&histories).filter(|((_, status), _)| matches!(status, Status::Due { .. }));
    let run = Run { client: &client, args: &args, repeats: &repeats };
    let unverified = rows.clone().filter(|(_, it)| args.dry_run && **it != HistoryState::Complete);
    let lost_repeats = find_lost_repeats(&run, unverified.map(|((it, _), _)| it)).await;
    let due = rows.map(|((recipient, _), _)| recipient);
    let due = Vec::from_iter(due.filter(|it| !lost_repeats.failures.contains_key(&it.key)));
    let query_client = context.create_client(Duration::ZERO)?;
    let funds = query_client.get_funds().await.context("nothing was paid")?;
    let forecast = forecast_payments(&query_client, &args, &funds, &due).await;
    let mut forecast = forecast.context("nothing was paid")?;
    if args.dry_run {
        forecast.failures.extend(lost_repeats.failures);
        forecast.doubts.extend(lost_repeats.doubts);
        print_plan(&forecast)?;
        return Ok(forecast.get_outcome());
    }
    let default_path = || args.file.with_extension(format!("{}.result.csv", args.batch.to_slug()));
    let result_path = args.out.clone().unwrap_or_else(default_path);
    if info.known_channel_history != HistoryState::Complete {
        results::check_replaceable(&client, &result_path, &statuses).await?;
    }
    let mut interrupt = signal(SignalKind::interrupt()).context("cannot handle SIGINT")?;
    let mut terminate = signal(SignalKind::terminate()).context("cannot handle SIGTERM")?;
    let result_file = ResultFile::create(result_path, &args.file, &recipients, &statuses)?;
    // A row would pay a route's fee instead of its voucher's if another row closed its reservation first.
    let get_stage = |it: &Recipient| match uses_releasable_reservation(&funds, it) {
        true => 0,
        false if forecast.priority_keys.contains(&it.key) => 1,
        false => 2,
    };
    tokio::select! {
        () = pay_recipients(context, &run, get_stage, &recipients, &histories, &mut statuses) => {}
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    let summary = Summary::count(&recipients, &statuses);
    // The exit code must tell the result even if the output is lost.
    let written = result_file.write(&recipients, &statuses);
    let path = written.is_ok().then_some(result_file.path.as_path());
    if let Err(error) = written.and(results::print_summary(context, &summary, path)) {
        print_diagnostic(format!("warning: {error:#}; run the command again for the results"));
    }
    Ok(summary.get_outcome())
}

/// Asks each of `recipients` for the payments that the wallet may have lost, as their rows will.
async fn find_lost_repeats(
    &Run { client, args, repeats }: &Run<'_>,
    recipients: impl Iterator<Item = &Recipient> + Clone,
) -> Forecast {
    let timeout = Duration::from_secs(args.limits.timeout);
    let mut unasked = HashSet::<_>::from_iter(recipients.clone().map(|it| it.key));
    let mut answers = stream::iter(recipients)
        .map(async |it| (it, client.list_payee_records(it.key, timeout).await))
        .buffer_unordered(args.parallel.into());
    let mut forecast = Forecast::default();
    while forecast.doubts.len() < MAX_FAILURE_COUNT
        && let Some((recipient, answer)) = answers.next().await
    {
        unasked.remove(&recipient.key);
        match answer {
            Ok(records) => {
                let cause =
                    repeats.describe_lost_repeat(recipient, &records, &args.batch, &args.after);
                forecast.failures.extend(cause.map(|it| (recipient.key, build_repeat_failure(it))));
            }
            Err(error) => {
                _ = forecast.doubts.insert(recipient.key, escape_text(&error.to_string()))
            }
        }
    }
    let cause = format!(
        "its payments were not listed, since {MAX_FAILURE_COUNT} other recipients did not answer"
    );
    forecast.doubts.extend(unasked.into_iter().map(|key| (key, cause.clone())));
    forecast
}

fn build_repeat_failure(message: String) -> Failure {
    let next_step = Message::from(Text::CorrectBatchName);
    Failure {
        reason: "repeats_lost_payment".to_owned(),
        cause: Text::RepeatsLostPayment.into(),
        message,
        remedy: next_step.text.clone(),
        next_step,
        party: Some(FailureParty::Payer),
        relay: None,
        locked_cents: None,
    }
}

/// Gives each recipient that is not paid one more payment, or waits for the one that it has.
/// The rows of one stage start once those of the lower stages have ended.
async fn pay_recipients(
    context: &Context,
    run @ &Run { client, args, .. }: &Run<'_>,
    get_stage: impl Fn(&Recipient) -> usize,
    recipients: &[Recipient],
    histories: &[HistoryState],
    statuses: &mut [Status],
) {
    let rows = recipients.iter().zip(histories.iter().copied()).zip(&mut *statuses);
    let rows: Vec<_> = rows.filter(|(_, status)| !matches!(status, Status::Paid { .. })).collect();
    let mut progress = results::Progress::start(context, rows.len());
    let limited_since = Cell::new(None);
    let mut stages = BTreeMap::<_, Vec<_>>::new();
    for row @ ((recipient, _), _) in rows {
        stages.entry(get_stage(recipient)).or_default().push(row);
    }
    for rows in stages.into_values() {
        let mut payments = stream::iter(rows)
            .map(async |(row, status)| pay_recipient(run, row, status, &limited_since).await)
            .buffer_unordered(args.parallel.into());
        while payments.next().await.is_some() {
            progress.advance();
        }
    }
    // A row also fails because another of its ids has paid it, in lost history or a concurrent run.
    let is_doubtful = |status: &Status, history: &HistoryState| match status {
        Status::Due { .. } => true,
        Status::Running { .. } => *history != HistoryState::Complete,
        Status::Paid { .. } => false,
    };
    if statuses.iter().zip(histories).any(|(status, history)| is_doubtful(status, history))
        && let Ok((current, _)) = find_statuses(client, &args.batch, recipients, &[], &[]).await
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
async fn pay_recipient(
    &Run { client, args, repeats }: &Run<'_>,
    (recipient, history): (&Recipient, HistoryState),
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
            args.limits.max_fee,
        )),
        memo: Some(args.batch.to_string()),
        is_repeat,
        may_retry: true,
        ..args.limits.create_request(id, recipient.address.clone())
    };
    let may_wait_at_limit = || {
        let start = limited_since.get().unwrap_or_else(Instant::now);
        limited_since.set(Some(start));
        start.elapsed() < Duration::from_secs(args.limits.timeout) + RATE_LIMIT_INTERVAL
    };
    loop {
        let result = if is_repeat || history == HistoryState::Complete {
            send_payment(client, request.clone(), args.force).await
        } else {
            let mut request = request.clone();
            match fetch_payee_records(client, &mut request, recipient.key).await {
                Ok(records) => {
                    let failure =
                        repeats.describe_lost_repeat(recipient, &records, &args.batch, &args.after);
                    if failure.is_some() {
                        *status = Status::Due { next_id: id, failure };
                        return;
                    }
                    let legacy_ids = args.batch.iter_legacy_ids(recipient.key);
                    send_unverified_payment(client, request, &records, legacy_ids).await
                }
                Err(error) => Err(error),
            }
        };
        match result {
            Ok(payment) => {
                limited_since.set(None);
                *status = Status::from_payment(payment);
            }
            Err(ClientError::Api(ErrorBody { code: ErrorCode::LimitReached, .. }))
                if may_wait_at_limit() =>
            {
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            }
            Err(error) if is_repeat || error.is_ambiguous() => {}
            // This request had no effect, but the history may lack an earlier payment of the row.
            Err(error) if history != HistoryState::Complete => print_diagnostic(format!(
                "warning: {} may have been paid earlier: {}",
                recipient.key.to_address(),
                escape_text(&error.to_string())
            )),
            Err(error) => *status = Status::Due { next_id: id, failure: Some(error.to_string()) },
        }
        return;
    }
}
