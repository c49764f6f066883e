//! `pay-all`: pays every recipient of a spreadsheet once, with [`meshpay_runtime::batch`].

mod recipients;
mod results;

use std::cell::RefCell;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, anyhow};
use meshpay_daemon::ClientError;
use meshpay_runtime::batch::{
    Batch, BatchError, BatchName, BatchOptions, DEFAULT_PARALLEL_COUNT, Forecast,
    MAX_PARALLEL_COUNT, summarize_rows,
};
use meshpay_runtime::model::HistoryState;
use tokio::signal::unix::{SignalKind, signal};

use self::recipients::read_recipients;
use self::results::{Progress, ResultFile, print_plan};
use super::payment::PaymentLimits;
use super::{Context, Outcome};
use crate::amount::parse_amount;
use crate::console::print_diagnostic;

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
    /// The sum of all rows by your own budget, as in 100.00. If it differs, nobody is paid. A file with
    /// a title or a further column needs it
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
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_PARALLEL_COUNT, value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_PARALLEL_COUNT)))]
    parallel: u16,
    #[command(flatten)]
    limits: PaymentLimits,
}

pub(super) async fn pay_batch(context: &Context, args: BatchArgs) -> anyhow::Result<Outcome> {
    let (recipients, warning) = read_recipients(&args.file, args.total, args.dry_run)?;
    context.printer.print_warnings(warning.as_slice());
    let options = BatchOptions {
        batch: args.batch.clone(),
        after: args.after.clone(),
        force: args.force,
        is_dry_run: args.dry_run,
        parallel_count: args.parallel,
        max_fee_cents: args.limits.max_fee,
        timeout: Duration::from_secs(args.limits.timeout),
    };
    let client = args.limits.create_client(context)?;
    let progress = RefCell::new(Progress::new(context));
    let batch = Batch {
        client: &client,
        query_client: &context.create_client(Duration::ZERO)?,
        options: &options,
        recipients: &recipients,
        report_event: &|event| progress.borrow_mut().handle_event(event),
    };
    let result = batch.prepare_run(&context.home.locate_home()?).await;
    if args.dry_run
        && let Err(BatchError::Repeats { statuses, .. }) = &result
    {
        print_plan(context, &recipients, statuses, &Forecast::default(), warning.as_slice())?;
    }
    let mut run = result.map_err(|error| describe_error(error, &args))?;
    if args.dry_run {
        print_plan(context, &recipients, &run.statuses, &run.forecast, warning.as_slice())?;
        return Ok(match (run.forecast.failures.is_empty(), run.forecast.doubts.is_empty()) {
            (false, _) => Outcome::Negative,
            (true, false) => Outcome::Undecided,
            (true, true) => Outcome::Success,
        });
    }
    let default_path = || args.file.with_extension(format!("{}.result.csv", args.batch.to_slug()));
    let result_path = args.out.clone().unwrap_or_else(default_path);
    if run.history != HistoryState::Complete {
        results::check_replaceable(&client, &result_path, &run.statuses).await?;
    }
    let mut interrupt = signal(SignalKind::interrupt()).context("cannot handle SIGINT")?;
    let mut terminate = signal(SignalKind::terminate()).context("cannot handle SIGTERM")?;
    let result_file = ResultFile::create(result_path, &args.file, &recipients, &run.statuses)?;
    tokio::select! {
        () = run.pay_rows() => {}
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    let summary = summarize_rows(&recipients, &run.statuses);
    // The exit code must tell the result even if the output is lost.
    let written = result_file.write(&recipients, &run.statuses);
    let path = written.is_ok().then_some(result_file.path.as_path());
    if let Err(error) = written.and(results::print_summary(context, &summary, path)) {
        print_diagnostic(format!("warning: {error:#}; run the command again for the results"));
    }
    Ok(results::get_outcome(&summary))
}

fn describe_error(error: BatchError<ClientError>, args: &BatchArgs) -> anyhow::Error {
    match error {
        BatchError::Call(error) => anyhow!(error).context("nothing was paid"),
        BatchError::Home(error) => anyhow!(error).context("nothing was paid"),
        BatchError::Refused(error) | BatchError::Repeats { error, .. } => {
            ClientError::Api(error).into()
        }
        BatchError::OwnAddress => {
            anyhow!("nothing was paid: {} lists this wallet's own address", args.file.display())
        }
    }
}
