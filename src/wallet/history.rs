//! `history`, as a table, as JSON or as CSV.

use std::io;
use std::ops::Range;
use std::time::Duration;

use meshpay_base::Address;
use meshpay_daemon::{Client, ClientError};
use meshpay_protocol::PaymentId;
use meshpay_runtime::model::{
    Balance, HistoryEntry, HistoryQuery, Info, format_amount, get_variant_name,
};
use serde::Serialize;

use super::output::{escape_cell, escape_text, format_local_time, format_table, format_utc_time};
use super::payee::Payees;
use super::takings::DayRange;
use super::{Context, Outcome};
use crate::console::ignore_broken_pipe;

const PAGE_SIZE: usize = HistoryQuery::MAX_LIMIT;
/// How often the export tries to read the balance between two equal ends of the history.
const SNAPSHOT_ATTEMPT_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct HistoryArgs {
    /// The number of entries, newest first
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    limit: u32,
    /// Only entries with a lower sequence number
    #[arg(long, value_name = "SEQUENCE")]
    before: Option<u64>,
    #[command(flatten)]
    days: DayRange,
    /// Print CSV, oldest first. Without a range of days, its change_cents add up to the balance
    #[arg(long, conflicts_with_all = ["limit", "before", "json"])]
    csv: bool,
}

pub(super) async fn show_history(context: &Context, args: HistoryArgs) -> anyhow::Result<Outcome> {
    let client = context.create_client(Duration::ZERO)?;
    let times = args.days.to_times()?;
    if args.csv {
        let takings = client.get_takings(times.clone().unwrap_or(0..u64::MAX)).await?;
        let warnings = takings.coded_warnings.iter().filter_map(|it| describe_gap(&it.code));
        context.printer.print_warnings(&Vec::from_iter(warnings));
        if let Err(error) = export_csv(&client, times).await {
            ignore_broken_pipe(Err(error.downcast::<io::Error>()?))?;
        }
        return Ok(Outcome::Success);
    }
    let limit = args.limit as usize;
    let mut page = client.search_history(args.before, limit.min(PAGE_SIZE), times.clone()).await?;
    while page.entries.len() < limit && page.next_before.is_some() {
        let next = client
            .search_history(
                page.next_before,
                PAGE_SIZE.min(limit - page.entries.len()),
                times.clone(),
            )
            .await?;
        page.entries.extend(next.entries);
        page.next_before = next.next_before;
    }
    let payees = Payees::load(context)?;
    context.printer.print_result(&page, || {
        let header = ["TIME", "KIND", "CHANGE", "WITH", "ID", "NOTE"];
        let rows = page.entries.iter().map(|entry| describe_entry(entry, &payees));
        vec![format_table(header, &[2], rows)]
    })?;
    if let Some(before) = page.next_before {
        context.printer.print_note(&format!("Older entries: add --before {before}"));
    }
    Ok(Outcome::Success)
}

/// Returns the warning of an export whose span has takings with the warning `code`.
fn describe_gap(code: &str) -> Option<String> {
    let cause = match code {
        "takings_incomplete" => "has lost history",
        "takings_unverified" => "was restored, and not all of its peers have answered",
        _ => return None,
    };
    Some(format!("This wallet {cause}, so this export may lack payments."))
}

fn describe_entry(entry: &HistoryEntry, payees: &Payees) -> [String; 6] {
    let amount = format_amount(entry.amount_cents);
    let failure = entry.failure.as_ref().map(|it| format!("[{amount}, {}] ", it.reason));
    let refund = entry.refund_of.map(|id| format!("[refund of {id}] "));
    let mark = failure.or(refund).or(entry.refunded_by.map(|_| "[refunded] ".into()));
    [
        format_local_time(entry.time),
        get_variant_name(entry.kind),
        format_amount(entry.change_cents),
        entry.counterparty_key.map(|key| payees.format_node(key)).unwrap_or_default(),
        entry.id.clone().unwrap_or_default(),
        mark.unwrap_or_default() + &escape_text(&entry.memo),
    ]
}

/// The header of the export: the fields of [`Row`].
const COLUMN_NAMES: [&str; 13] = [
    "sequence",
    "time",
    "kind",
    "change_cents",
    "balance_cents",
    "amount_cents",
    "fee_cents",
    "counterparty",
    "id",
    "memo",
    "failure_reason",
    "receipt",
    "refund_of",
];

#[derive(Default, Serialize)]
struct Row {
    sequence: Option<u64>,
    time: String,
    kind: String,
    change_cents: i128,
    /// The sum of `change_cents` up to this row.
    balance_cents: i128,
    amount_cents: Option<u64>,
    fee_cents: Option<u64>,
    counterparty: Option<Address>,
    id: Option<String>,
    memo: String,
    failure_reason: Option<String>,
    receipt: Option<String>,
    refund_of: Option<PaymentId>,
}

impl From<HistoryEntry> for Row {
    fn from(entry: HistoryEntry) -> Self {
        Self {
            sequence: Some(entry.sequence),
            time: format_utc_time(entry.time),
            kind: get_variant_name(entry.kind),
            change_cents: entry.change_cents.into(),
            balance_cents: 0,
            amount_cents: Some(entry.amount_cents),
            fee_cents: entry.fee_cents,
            counterparty: entry.counterparty,
            id: entry.id,
            memo: escape_cell(&entry.memo),
            failure_reason: entry.failure.map(|failure| failure.reason),
            receipt: entry.receipt,
            refund_of: entry.refund_of,
        }
    }
}

struct Statement {
    writer: csv::Writer<io::Stdout>,
    balance_cents: i128,
}

impl Statement {
    /// Writes the header, so that an export without rows has it too.
    fn start() -> io::Result<Self> {
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(io::stdout());
        writer.write_record(COLUMN_NAMES)?;
        Ok(Self { writer, balance_cents: 0 })
    }

    fn write_row(&mut self, row: Row) -> io::Result<()> {
        self.balance_cents += row.change_cents;
        let result = self.writer.serialize(Row { balance_cents: self.balance_cents, ..row });
        result.map_err(|error| match error.into_kind() {
            csv::ErrorKind::Io(cause) => cause,
            kind => io::Error::other(format!("{kind:?}")),
        })
    }

    /// Writes the rows that lead from the sum of the entries to the node's balance, and a last row
    /// that states it.
    fn write_closing_rows(&mut self, info: &Info) -> io::Result<()> {
        let Balance { locked_cents, reserved_cents, relayed_cents, unredeemed_cents, .. } =
            info.balance;
        let held_funds = [
            ("locked", locked_cents, "Held for payments in flight"),
            ("reserved", reserved_cents, "Set aside at payees"),
            ("relayed", relayed_cents, "Held for the reservations of others"),
            ("unredeemed", unredeemed_cents, "Owed from reservations, and not yet in a channel"),
        ]
        .map(|(kind, cents, memo)| (kind, -i128::from(cents), memo));
        let held_change_cents: i128 = held_funds.iter().map(|(_, cents, _)| cents).sum();
        let other_cents =
            i128::from(info.balance.balance_cents) - held_change_cents - self.balance_cents;
        let other_memo = if info.statistics.busy_channel_count > 0 {
            "Channels are still settling, or relay a reservation that has not ended"
        } else {
            "Activity that this store has no record of, as after a restore"
        };
        let rows =
            [&[("adjustment", other_cents, other_memo)], &held_funds[..], &[("balance", 0, "")]];
        for (kind, change_cents, memo) in rows.concat() {
            if change_cents != 0 || kind == "balance" {
                let (time, kind, memo) = (format_utc_time(info.time), kind.into(), memo.into());
                self.write_row(Row { time, kind, change_cents, memo, ..Row::default() })?;
            }
        }
        Ok(())
    }
}

async fn count_entries(client: &Client) -> Result<u64, ClientError> {
    let page = client.list_history(None, 1).await?;
    Ok(page.entries.first().map_or(0, |entry| entry.sequence + 1))
}

/// Returns the node's balance and the number of history entries that precede it.
async fn read_snapshot(client: &Client) -> Result<(Info, u64), ClientError> {
    let (mut entry_count, mut attempt_count) = (count_entries(client).await?, 1);
    loop {
        let info = client.get_info().await?;
        let later_count = count_entries(client).await?;
        if later_count == entry_count || attempt_count == SNAPSHOT_ATTEMPT_COUNT {
            return Ok((info, entry_count));
        }
        (entry_count, attempt_count) = (later_count, attempt_count + 1);
    }
}

/// Streams the history page by page, so memory does not grow with it. With `times`, only the
/// entries in that span are written.
async fn export_csv(client: &Client, times: Option<Range<u64>>) -> anyhow::Result<()> {
    let (info, entry_count) = read_snapshot(client).await?;
    let mut statement = Statement::start()?;
    for start in (0..entry_count).step_by(PAGE_SIZE) {
        let end = entry_count.min(start + PAGE_SIZE as u64);
        let page = client.list_history(Some(end), (end - start) as usize).await?;
        for entry in page.entries.into_iter().rev() {
            if times.as_ref().is_none_or(|times| times.contains(&entry.time)) {
                statement.write_row(entry.into())?;
            } else {
                statement.balance_cents += i128::from(entry.change_cents);
            }
        }
    }
    if times.is_none() {
        statement.write_closing_rows(&info)?;
    }
    Ok(statement.writer.flush()?)
}
