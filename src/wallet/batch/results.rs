//! What a batch reports: its plan, its progress, its result file and its summary.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context as _, bail, ensure};
use meshpay_daemon::Client;
use meshpay_platform::directory::sync_parent_directory;
use meshpay_protocol::PaymentId;
use meshpay_runtime::batch::{
    BatchEvent, Forecast, MAX_FAILURE_COUNT, Recipient, Status, summarize_rows,
};
use meshpay_runtime::model::{
    BatchRow, BatchSummary, BatchTotal, Wait, format_amount, get_variant_name,
};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tempfile::NamedTempFile;

use crate::console::print_diagnostic;
use crate::wallet::output::{escape_cell, escape_text, format_field, format_table};
use crate::wallet::{Context, Outcome};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// Returns what a run would try to pay, without fees.
fn sum_due_cents(summary: &BatchSummary) -> u64 {
    summary.due.amount_cents + summary.failed.amount_cents
}

pub fn get_outcome(summary: &BatchSummary) -> Outcome {
    match (summary.running.count, sum_due_cents(summary)) {
        (0, 0) => Outcome::Success,
        (0, _) => Outcome::Negative,
        _ => Outcome::Undecided,
    }
}

fn describe_summary(summary: &BatchSummary) -> Vec<String> {
    let totals = [
        ("Paid", summary.paid),
        ("Failed", summary.failed),
        ("Running", summary.running),
        ("Due", summary.due),
    ];
    let describe_total = |(label, BatchTotal { count, amount_cents })| {
        let noun = if count == 1 { "recipient" } else { "recipients" };
        (count > 0).then(|| {
            format_field(label, format!("{} to {count} {noun}", format_amount(amount_cents)))
        })
    };
    let mut lines: Vec<String> = totals.into_iter().filter_map(describe_total).collect();
    lines.extend(
        (summary.fee_cents > 0).then(|| format_field("Fees", format_amount(summary.fee_cents))),
    );
    lines.extend((summary.changed_amount_count > 0).then(|| {
        format!(
            "warning: the file's amount has changed for {} of the recipients since their \
                 payment. Pay any difference in another batch.",
            summary.changed_amount_count
        )
    }));
    lines
}

/// One line of the result file. Its first three columns are those of the input.
#[derive(Serialize)]
struct Row {
    name: String,
    address: String,
    amount: String,
    status: String,
    fee: Option<String>,
    note: Option<String>,
    payment_id: Option<PaymentId>,
    receipt: Option<String>,
}

impl Row {
    fn describe(recipient: &Recipient, status: &Status) -> Self {
        let BatchRow {
            address, amount_cents, status, payment_id, fee_cents, receipt, failure, ..
        } = status.describe_row(recipient);
        let change = (amount_cents != recipient.amount_cents)
            .then(|| format!("The file now says {}.", format_amount(recipient.amount_cents)));
        Self {
            name: escape_cell(&recipient.name),
            address,
            amount: format_amount(amount_cents),
            status: get_variant_name(status),
            fee: fee_cents.map(format_amount),
            note: failure.map(|failure| failure.message).or(change),
            payment_id,
            receipt,
        }
    }
}

/// Replaces the file at its path only once the new content is complete.
pub struct ResultFile {
    pub path: PathBuf,
}

impl ResultFile {
    /// Writes every row that is not paid as `running`, so that the file stays true however the run
    /// ends. Fails before anything is paid if it cannot be written.
    pub fn create(
        path: PathBuf,
        input_path: &Path,
        recipients: &[Recipient],
        statuses: &[Status],
    ) -> anyhow::Result<Self> {
        let is_input =
            path.canonicalize().is_ok_and(|it| Some(it) == input_path.canonicalize().ok());
        ensure!(
            !is_input && (path.is_file() || !path.is_symlink() && !path.exists()),
            "--out {} is the input, or is no regular file",
            path.display()
        );
        let started = recipients.iter().zip(statuses).map(|(recipient, status)| match *status {
            Status::Due { next_id: id, .. } => {
                Status::Running { id, amount_cents: recipient.amount_cents }
            }
            _ => status.clone(),
        });
        let file = Self { path };
        file.write(recipients, &Vec::from_iter(started))
            .context("this run paid nothing; choose another --out")?;
        Ok(file)
    }

    pub fn write(&self, recipients: &[Recipient], statuses: &[Status]) -> anyhow::Result<()> {
        let write = || {
            // The rename must replace the target of a symbolic link, and not the link.
            let path = self.path.canonicalize().or_else(|_| std::path::absolute(&self.path))?;
            let temporary_file = NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
            let mut writer = csv::Writer::from_writer(temporary_file.as_file());
            for (recipient, status) in recipients.iter().zip(statuses) {
                writer.serialize(Row::describe(recipient, status))?;
            }
            writer.into_inner().map_err(|error| error.into_error())?.sync_all()?;
            temporary_file.persist(&path)?;
            anyhow::Ok(sync_parent_directory(&path)?)
        };
        write().with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// Fails if the file at `path` may be the only record of a payment, which the node has lost.
pub async fn check_replaceable(
    client: &Client,
    path: &Path,
    statuses: &[Status],
) -> anyhow::Result<()> {
    #[derive(Deserialize)]
    struct EarlierRow {
        status: String,
        payment_id: Option<PaymentId>,
    }
    if !path.is_file() {
        return Ok(());
    }
    let refusal = format!(
        "{} may hold receipts that this wallet has lost; choose another --out",
        path.display()
    );
    let is_paid_by_id: HashMap<_, _> = (statuses.iter())
        .map(|status| match *status {
            Status::Due { next_id: id, .. } | Status::Running { id, .. } => (id, false),
            Status::Paid { id, .. } => (id, true),
        })
        .collect();
    for row in csv::Reader::from_path(path).context(refusal.clone())?.deserialize() {
        let EarlierRow { status, payment_id } = row.context(refusal.clone())?;
        let is_kept = |id| is_paid_by_id.get(&id).is_some_and(|it| *it || status == "running");
        let Some(id) = payment_id.filter(|id| !is_kept(*id)) else { continue };
        match client.wait_for_payment(id, Wait::None, Duration::ZERO).await {
            Ok(payment) => ensure!(payment.receipt.is_some() || status == "running", refusal),
            Err(error) if error.is_transient() => return Err(error.into()),
            Err(_) => bail!(refusal),
        }
    }
    Ok(())
}

pub fn print_plan(
    context: &Context,
    recipients: &[Recipient],
    statuses: &[Status],
    Forecast { failures, doubts, .. }: &Forecast,
    file_warnings: &[String],
) -> anyhow::Result<()> {
    let summary = &summarize_rows(recipients, statuses);
    let failed = recipients.iter().filter_map(|it| Some((it, failures.get(&it.key)?)));
    let causes = Vec::from_iter(failed.clone().map(|(recipient, failure)| {
        json!({ "name": recipient.name, "address": recipient.address, "failure": failure })
    }));
    let doubtful = recipients.iter().filter_map(|it| Some((it, doubts.get(&it.key)?)));
    let undecided = Vec::from_iter(doubtful.clone().map(|(recipient, message)| {
        json!({ "name": recipient.name, "address": recipient.address, "message": message })
    }));
    let rows: Vec<Row> =
        recipients.iter().zip(statuses).map(|(it, status)| Row::describe(it, status)).collect();
    let plan = json!({
        "recipients": rows, "summary": summary, "failures": causes, "undecided": undecided, "warnings": file_warnings
    });
    context.printer.print_result(&plan, || {
        let cells = recipients.iter().zip(&rows).map(|(recipient, row)| {
            let (name, node) =
                (escape_text(&recipient.name), recipient.key.to_address().to_string());
            [node, row.amount.clone(), row.status.clone(), name]
        });
        let table = format_table(["NODE", "AMOUNT", "STATUS", "NAME"], &[1], cells);
        let due = format_amount(sum_due_cents(summary));
        let conclusion = format!("Without --dry-run, this would pay {due} and the relays' fees.");
        [vec![table, String::new()], describe_summary(summary), vec![conclusion]].concat()
    })?;
    let mut warnings = Vec::from_iter(failed.map(|(recipient, failure)| {
        let (address, name) = (recipient.key.to_address(), escape_text(&recipient.name));
        format!("{address} ({name:?}) would not be paid: {} ({})", failure.message, failure.reason)
    }));
    warnings.extend(doubtful.map(|(recipient, message)| {
        let (address, name) = (recipient.key.to_address(), escape_text(&recipient.name));
        format!(
            "it is unknown whether {address} ({name:?}) would be paid: {}",
            escape_text(message)
        )
    }));
    if failures.len() >= MAX_FAILURE_COUNT {
        warnings.push(format!("the check stops after {MAX_FAILURE_COUNT} failures"));
    }
    // The JSON has these as `failures` and `undecided`.
    warnings.iter().for_each(|warning| context.printer.print_note(&format!("warning: {warning}")));
    Ok(())
}

/// `path` is that of the result file, unless it could not be written.
pub fn print_summary(
    context: &Context,
    summary: &BatchSummary,
    path: Option<&Path>,
) -> anyhow::Result<()> {
    let path = path.map(|path| path.display().to_string());
    context.printer.print_result(&json!({ "summary": summary, "result_file": path }), || {
        let mut lines = describe_summary(summary);
        lines.extend(path.iter().map(|path| format_field("Results", path)));
        if get_outcome(summary) != Outcome::Success {
            lines.push("Run the same command again for the rest. It pays nobody twice.".into());
        }
        lines
    })
}

/// Prints a run's warnings, and a line every few seconds while payments end.
pub struct Progress<'a> {
    context: &'a Context,
    total_count: usize,
    done_count: usize,
    printed_at: Instant,
}

impl<'a> Progress<'a> {
    pub fn new(context: &'a Context) -> Self {
        Self { context, total_count: 0, done_count: 0, printed_at: Instant::now() }
    }

    pub fn handle_event(&mut self, event: BatchEvent) {
        let printer = &self.context.printer;
        match event {
            BatchEvent::Waiting => {
                print_diagnostic("Waiting for the checks of another run of `pay-all`.")
            }
            BatchEvent::Started { row_count } => {
                printer.print_note(&format!("Recipients left: {row_count}. Ctrl-C is safe."));
                self.total_count = row_count;
                self.printed_at = Instant::now();
            }
            BatchEvent::RowEnded => {
                self.done_count += 1;
                if self.printed_at.elapsed() >= PROGRESS_INTERVAL {
                    printer.print_note(&format!("{} of {}", self.done_count, self.total_count));
                    self.printed_at = Instant::now();
                }
            }
            BatchEvent::Unconfirmed { payee, cause } => print_diagnostic(format!(
                "warning: {} may have been paid earlier: {}",
                payee.to_address(),
                escape_text(&cause)
            )),
        }
    }
}
