//! `meshpay check`: judges a stored history.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use meshpay_report::{check_directory, format_timeline};

use crate::console::print_line;

/// Judge a run's history against each promise; exits with 1 on a violation
#[derive(clap::Args)]
pub struct Args {
    /// A result directory of `sim` or `cluster run`.
    directory: PathBuf,
    /// Print the timeline of the payment with this index instead of the verdict. Repeatable.
    #[arg(long = "payment", value_name = "INDEX", conflicts_with = "json")]
    payment_indices: Vec<u32>,
    /// Print the verdict as JSON.
    #[arg(long)]
    json: bool,
}

/// Runs the command.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (verdict, run) = check_directory(&args.directory)
        .context("cannot read the history of a `sim` or `cluster run`")?;
    let has_drain = run.drain_time.is_some();
    ensure!(
        has_drain || !args.payment_indices.is_empty(),
        "the history has no drain, so no promise can be judged: the run had --skip-drain, or was interrupted"
    );
    for &index in &args.payment_indices {
        let timeline = format_timeline(&run, index)
            .with_context(|| format!("the history has no payment with index {index}"))?;
        print_line(timeline)?;
    }
    if args.json {
        print_line(serde_json::to_string_pretty(&verdict)?)?;
    } else if args.payment_indices.is_empty() {
        print_line(&verdict)?;
    }
    Ok(if has_drain && verdict.has_violation() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}
