//! `meshpay ledger`: runs the ledger process and its operator's commands.

mod accounts;
mod exit_code;
mod roster;
mod transactions;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use meshpay_base::Timestamp;
use meshpay_ledger::Client;
use meshpay_ledger_server::{Server, ServerConfig, key_file};
use meshpay_protocol::Identity;
use serde_json::json;

use crate::console::{print_diagnostic, print_line};

const DEFAULT_ADDRESS: &str = "127.0.0.1:7400";
const MIN_REPORTED_LEAD_S: u64 = 30;

/// Run the ledger, which opens and closes channels, or manage its accounts
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run the ledger; prints its address and key as one line of JSON when it is ready
    Serve(ServeArgs),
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
}

#[derive(clap::Args)]
struct ServeArgs {
    /// Directory of the key and the database; created with a new key if it has neither
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// TCP address to listen on; port 0 selects a free port
    #[arg(long, default_value = DEFAULT_ADDRESS)]
    listen: SocketAddr,
    /// Let the operator advance the clock and make the ledger unreachable (for experiments)
    #[arg(long)]
    test_controls: bool,
    /// Start even if the system clock is more than 7 days after the stored time
    #[arg(long)]
    accept_clock_jump: bool,
    /// Start on an old database and give up its missing changes; the ledger's error names the value
    #[arg(long, value_name = "NUMBER@TIME")]
    accept_lost_revision: Option<meshpay_ledger_server::RevisionLoss>,
    /// Accept a directory that was copied or restored before this Unix time; a withdrawal's or a node's error names it
    #[arg(long, value_name = "TIME")]
    accept_restore: Option<u64>,
}

#[derive(clap::Args)]
struct OperatorArgs {
    /// Directory that holds ledger.key
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// Address of the running ledger [default: port 7400 of this machine]
    #[arg(long, value_name = "HOST:PORT")]
    ledger: Option<String>,
}

impl OperatorArgs {
    fn get_address(&self) -> &str {
        self.ledger.as_deref().unwrap_or(DEFAULT_ADDRESS)
    }

    fn load_client(&self) -> anyhow::Result<(Client, Identity)> {
        Ok((Client::new(self.get_address()), key_file::load(&self.data_directory)?))
    }
}

/// Runs the subcommand.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        match args.command {
            Command::Serve(args) => serve_ledger(args).await,
            Command::Fund(args) => transactions::fund_account(args).await,
            Command::Withdraw(args) => transactions::withdraw_funds(args).await,
            Command::Correct(args) => transactions::correct_account(args).await,
            Command::Setup(args) => roster::set_up_town(args).await,
            Command::Accounts(args) => accounts::print_accounts(args).await,
            Command::Statement(args) => accounts::print_statement(args).await,
            Command::Audit(args) => print_audit(args).await,
        }
    });
    Ok(result.unwrap_or_else(|error| exit_code::report_error(&error)))
}

async fn serve_ledger(args: ServeArgs) -> anyhow::Result<ExitCode> {
    let config = ServerConfig {
        data_directory: args.data_directory,
        listen_address: args.listen,
        has_test_controls: args.test_controls,
        accepts_clock_jump: args.accept_clock_jump,
        accepted_lost_revision: args.accept_lost_revision,
        accepted_restore_time: args.accept_restore.map(Timestamp),
    };
    let directory = config.data_directory.display().to_string();
    let server = Server::bind(config).await?;
    if server.is_new() {
        print_diagnostic(format!(
            "Created a new, empty ledger in {directory}. No existing wallet uses its key."
        ));
    }
    if let lead_s @ MIN_REPORTED_LEAD_S.. = server.get_clock_lead().as_secs() {
        print_diagnostic(format!(
            "warning: the stored time is {lead_s} s after the system clock. The ledger's time never \
             goes back, so it runs at half speed until they agree. Check the system clock."
        ));
    }
    print_line(json!({ "address": server.get_address(), "key": server.get_key() }))?;
    server.run().await?;
    Ok(ExitCode::SUCCESS)
}

async fn print_audit(args: OperatorArgs) -> anyhow::Result<ExitCode> {
    let (client, operator) = args.load_client()?;
    let audit = client.audit(&operator).await?;
    print_line(serde_json::to_string(&audit)?)?;
    Ok(if audit.is_balanced() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
