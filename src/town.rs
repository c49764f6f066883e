//! `meshpay town`: prepares a town for an outage, and shows it during one.

mod check;
mod findings;
mod join;
mod plan;
mod status;

use std::process::ExitCode;

use crate::wallet::{self, run_command};

/// Plan a town, join its roster, check it before an outage, and see it during one
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Choose and size the channels for a list of members, and write them as a roster
    Plan(plan::PlanArgs),
    /// Review and accept the channels that the roster plans for this wallet; needs the ledger
    Join(wallet::Args<join::JoinArgs>),
    /// Show or set whether the town's kiosks and its operator learn how full this wallet's channels are
    Share(wallet::Args<join::ShareArgs>),
    /// Name each wallet of the roster that is not ready for an outage; exits with 3 if there is one
    Check(check::CheckArgs),
    /// At a kiosk, show which kiosks answer and which vendors run full; exits with 3 if one needs attention
    Status(wallet::Args<status::StatusArgs>),
}

/// Runs the subcommand.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args.command {
        Command::Plan(args) => plan::plan_town(args),
        Command::Join(args) => run_command(args, join::join_town),
        Command::Share(args) => run_command(args, join::manage_sharing),
        Command::Check(args) => check::check_town(args),
        Command::Status(args) => run_command(args, status::show_status),
    }
}
