//! `ledger accounts` and `ledger statement`, as a table or as CSV.

use std::process::ExitCode;

use meshpay_ledger::ClientError;
use meshpay_ledger::wire::{AdjustmentKind, Cause, Command, Reply, Statement};
use meshpay_protocol::Amount;
use meshpay_runtime::model::format_amount;

use super::OperatorArgs;
use super::transactions::{Account, parse_account};
use crate::console::print_line;
use crate::wallet::output::{
    escape_cell, escape_text, format_csv, format_local_time, format_table, format_utc_time,
};

#[derive(clap::Args)]
pub struct AccountsArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// Print CSV, with amounts in cents and times in UTC
    #[arg(long)]
    csv: bool,
}

#[derive(clap::Args)]
pub struct StatementArgs {
    #[command(flatten)]
    listing: AccountsArgs,
    /// The holder's static address or hexadecimal key
    #[arg(value_parser = parse_account)]
    account: Account,
}

/// A value that a table and a CSV file write differently.
enum Cell {
    Text(String),
    Cents(i128),
    Time(u64),
}

fn print_rows<const N: usize>(
    is_csv: bool,
    header: [&str; N],
    rows: Vec<[Cell; N]>,
) -> anyhow::Result<ExitCode> {
    let format_cell = |cell| match (cell, is_csv) {
        (Cell::Text(text), true) => escape_cell(&text),
        (Cell::Text(text), false) => escape_text(&text),
        (Cell::Cents(cents), true) => cents.to_string(),
        (Cell::Cents(cents), false) => format_amount(cents),
        (Cell::Time(time), true) => format_utc_time(time),
        (Cell::Time(time), false) => format_local_time(time),
    };
    let rows = rows.into_iter().map(|row| row.map(format_cell));
    let text = if is_csv {
        format_csv(header, rows)?
    } else {
        let amount_indices =
            Vec::from_iter((0..N).filter(|index| header[*index].ends_with("_cents")));
        let titles =
            header.map(|name| name.trim_end_matches("_cents").replace('_', " ").to_uppercase());
        format_table(titles.each_ref().map(String::as_str), &amount_indices, rows)
    };
    print_line(text.trim_end()).map(|()| ExitCode::SUCCESS)
}

pub async fn print_accounts(args: AccountsArgs) -> anyhow::Result<ExitCode> {
    let (client, operator) = args.operator.load_client()?;
    let rows = client.list_accounts(&operator).await?.into_iter().map(|account| {
        [
            Cell::Text(account.key.to_address().to_string()),
            Cell::Cents(account.balance.0.into()),
            Cell::Text(account.channel_count.to_string()),
            Cell::Cents(account.channel_deposits.0.into()),
            Cell::Text(account.key.to_string()),
        ]
    });
    let header = ["account", "balance_cents", "channels", "channel_deposits_cents", "key"];
    print_rows(args.csv, header, rows.collect())
}

pub async fn print_statement(args: StatementArgs) -> anyhow::Result<ExitCode> {
    let (client, operator) = args.listing.operator.load_client()?;
    let Statement { balance, entries } = client.get_statement(&operator, args.account.key).await?;
    let make_row = |time, kind: &str, change_cents, balance_cents, id, note| {
        let [kind, id, note] = [kind.to_owned(), id, note].map(Cell::Text);
        [time, kind, Cell::Cents(change_cents), Cell::Cents(balance_cents), id, note]
    };
    // An entry's balance is 0 during a debt, so only a positive one shows the balance before the entries.
    let (known_cents, entry_count) = match entries.iter().position(|it| it.balance > Amount::ZERO) {
        Some(index) => (i128::from(entries[index].balance.0), index + 1),
        None if balance > Amount::ZERO => (balance.0.into(), entries.len()),
        None => match client.send_command(&operator, Command::GetDebt(args.account.key)).await? {
            Reply::Balance(debt) => (-i128::from(debt.0), entries.len()),
            _ => return Err(ClientError::UnexpectedReply.into()),
        },
    };
    let first_cents =
        known_cents - entries[..entry_count].iter().map(|it| it.change_cents).sum::<i128>();
    let mut net_cents = first_cents;
    let first_row = (first_cents != 0).then(|| {
        let note = "From release 0.1.0, which kept no statements".to_owned();
        make_row(
            Cell::Text(String::new()),
            "earlier_balance",
            first_cents,
            first_cents,
            String::new(),
            note,
        )
    });
    let rows = entries.into_iter().map(|entry| {
        net_cents += entry.change_cents;
        let (kind, id, note) = describe_cause(entry.cause);
        make_row(Cell::Time(entry.time.0), kind, entry.change_cents, net_cents, id, note)
    });
    let header = ["time", "kind", "change_cents", "balance_cents", "id", "note"];
    print_rows(args.listing.csv, header, first_row.into_iter().chain(rows).collect())
}

/// The kind, the id and the note of an entry.
fn describe_cause(cause: Cause) -> (&'static str, String, String) {
    match cause {
        Cause::Deposit(id) => ("deposit", id.to_string(), String::new()),
        Cause::Provision(id) => ("deposit", id.to_string(), "For a channel of the roster".into()),
        Cause::Refill(id) => ("channel_refill", id.to_string(), String::new()),
        Cause::Opening(id) => ("channel_deposit", id.to_string(), String::new()),
        Cause::Payout(id) => ("channel_payout", id.to_string(), String::new()),
        Cause::Adjustment(id, AdjustmentKind::Withdrawal, note) => {
            ("withdrawal", id.to_string(), note)
        }
        Cause::Adjustment(id, _, note) => ("correction", id.to_string(), note),
    }
}
