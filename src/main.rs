//! The `meshpay` command.

mod amount;
mod check;
mod cluster;
mod console;
mod demo;
mod emulator;
mod ledger;
mod money_table;
mod node;
mod planning;
mod scenario;
mod sim;
mod town;
mod wallet;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use meshpay_runtime::model::{ErrorBody, ErrorCode};

/// The system allocator takes a sixth of a simulation's time. Huge pages are off, since they would
/// add 5 MiB to every node process (`journal/measurements/simulator-speed.md`).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FIRST_STEPS: &str = "\
First steps:
  meshpay demo                  Watch a small town pay
  meshpay init && meshpay node  Run a wallet of your own
  meshpay scenario generate village --out town && meshpay sim town --out run
                                Simulate a town; then open run/report.html";

/// Payments over a radio mesh, with or without the internet.
#[derive(Parser)]
#[command(name = "meshpay", version, after_help = FIRST_STEPS)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Wallet(wallet::Command),
    Node(node::Args),
    Check(check::Args),
    Cluster(cluster::Args),
    Demo(demo::Args),
    Emulator(emulator::Args),
    Ledger(ledger::Args),
    /// Generate, import and measure scenarios
    Scenario(scenario::Args),
    Sim(sim::Args),
    Town(town::Args),
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    meshpay_cluster::bind_to_runner()?;
    match command {
        Command::Wallet(command) => wallet::run(command),
        Command::Node(args) => node::run(args),
        Command::Check(args) => check::run(args),
        Command::Cluster(args) => cluster::run(args),
        Command::Demo(args) => demo::run(args),
        Command::Emulator(args) => emulator::run(args),
        Command::Ledger(args) => ledger::run(args),
        Command::Scenario(args) => scenario::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Town(args) => town::run(args),
    }
}

/// Prints a usage error, also as JSON if a wallet command has `--json`, or the help, and exits.
fn exit_with_usage(error: &clap::Error) -> ! {
    let mut arguments = std::env::args_os().skip(1).take_while(|it| it != "--");
    let name = arguments.next().unwrap_or_default();
    if error.use_stderr()
        && name.to_str().is_some_and(wallet::Command::has_subcommand)
        && arguments.any(|it| it == "--json")
    {
        let text = error.to_string();
        let message = text.trim_start_matches("error: ").trim_end();
        let body = ErrorBody::new(ErrorCode::InvalidRequest, message);
        wallet::output::Printer { is_json: true }.print_error(&body);
        std::process::exit(error.exit_code());
    }
    error.exit()
}

fn main() -> ExitCode {
    let cli = Cli::try_parse().unwrap_or_else(|error| exit_with_usage(&error));
    run_command(cli.command).unwrap_or_else(|error| {
        console::print_diagnostic(format!("error: {error:#}"));
        ExitCode::FAILURE
    })
}
