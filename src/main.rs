//! The `meshpay` command.

mod check;
mod emulator;
mod ledger;
mod scenario;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Payments over a radio mesh, with or without the internet.
#[derive(Parser)]
#[command(name = "meshpay", version)]
struct Cli {
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    Check(check::Args),
    Emulator(emulator::Args),
    Ledger(ledger::Args),
    /// Generate, import and measure scenarios
    Scenario(scenario::Args),
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Check(args) => check::run(args),
        Command::Emulator(args) => emulator::run(args),
        Command::Ledger(args) => ledger::run(args),
        Command::Scenario(args) => scenario::run(args),
    }
}

fn main() -> ExitCode {
    let Some(command) = Cli::parse().command else { return ExitCode::from(2) };
    run_command(command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
