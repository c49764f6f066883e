//! `meshpay ledger`: runs the ledger process and its operator's commands.

mod accounts;
pub mod exit_code;
mod local_cluster;
mod recovery;
mod replicas;
pub mod roster;
mod serve;
mod transactions;

use std::path::PathBuf;
use std::process::ExitCode;

use meshpay_ledger::Client;
use meshpay_ledger_server::key_file;
use meshpay_protocol::Identity;

use crate::console::print_line;

const DEFAULT_ADDRESS: &str = "127.0.0.1:7400";

/// Run the ledger, which opens and closes channels, or manage its accounts
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run the ledger, or one of its replicas; prints its address and key as one line of JSON when it is ready
    Serve(serve::ServeArgs),
    /// Run three or five replicas on this machine; prints their addresses and key as one line of JSON
    ServeAll(local_cluster::ServeAllArgs),
    /// Show each replica's role and lag; exits with 5 without a leader, and with 1 if a replica is missing
    Status(replicas::StatusArgs),
    /// Grow the ledger to three or five replicas, or replace some, while it serves
    SetReplicas(replicas::SetReplicasArgs),
    /// Write a consistent copy of the running ledger into a new directory
    Backup(replicas::BackupArgs),
    /// Check a backup without starting it, and print its audit as JSON
    VerifyBackup(replicas::VerifyBackupArgs),
    /// Credit an account with new money
    Fund(transactions::FundArgs),
    /// Record that an account's holder was paid outside the system
    Withdraw(transactions::WithdrawArgs),
    /// Add money to an account or remove it, to correct a mistake
    Correct(transactions::CorrectArgs),
    /// Create the wallets of a roster, fund them and open their channels
    Setup(roster::SetupArgs),
    /// List every account
    Accounts(accounts::AccountsArgs),
    /// List every change of one account
    Statement(accounts::StatementArgs),
    /// Print where the money is, as JSON; exits with 1 if it does not add up
    Audit(OperatorArgs),
    /// Recover after the ledger has started on old or empty records
    Recovery(recovery::Args),
}

#[derive(clap::Args)]
pub struct OperatorArgs {
    /// Directory that holds ledger.key
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// Addresses of the ledger's replicas, separated by commas [default: port 7400 of this machine]
    #[arg(long, value_name = "HOST:PORT")]
    ledger: Option<String>,
}

impl OperatorArgs {
    fn get_address(&self) -> &str {
        self.ledger.as_deref().unwrap_or(DEFAULT_ADDRESS)
    }

    pub fn load_client(&self) -> anyhow::Result<(Client, Identity)> {
        let (mut client, directory) = (Client::new(self.get_address()), &self.data_directory);
        // A replica's own directory would be rolled back together with its database.
        if !directory.join("ledger.redb").exists() {
            client = client.with_revision_file(directory.join("operator.revision"));
        }
        Ok((client, key_file::load(directory)?))
    }
}

/// Runs the subcommand.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut builder = match args.command {
        Command::Serve(_) => serve::create_runtime_builder(),
        _ => tokio::runtime::Builder::new_current_thread(),
    };
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(async {
        match args.command {
            Command::Serve(args) => serve::serve_replica(args).await,
            Command::ServeAll(args) => local_cluster::serve_all(args).await,
            Command::Status(args) => replicas::print_status(args).await,
            Command::SetReplicas(args) => replicas::set_replicas(args).await,
            Command::Backup(args) => replicas::create_backup(args).await,
            Command::VerifyBackup(args) => replicas::verify_backup(&args),
            Command::Fund(args) => transactions::fund_account(args).await,
            Command::Withdraw(args) => transactions::withdraw_funds(args).await,
            Command::Correct(args) => transactions::correct_account(args).await,
            Command::Setup(args) => roster::set_up_town(args).await,
            Command::Accounts(args) => accounts::print_accounts(args).await,
            Command::Statement(args) => accounts::print_statement(args).await,
            Command::Recovery(args) => recovery::run_command(args).await,
            Command::Audit(args) => print_audit(args).await,
        }
    });
    Ok(result.unwrap_or_else(|error| exit_code::report_error(&error)))
}

async fn print_audit(args: OperatorArgs) -> anyhow::Result<ExitCode> {
    let (client, operator) = args.load_client()?;
    let audit = client.audit(&operator).await?;
    print_line(serde_json::to_string(&audit)?)?;
    Ok(if audit.is_balanced() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
