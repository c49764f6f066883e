//! `meshpay ledger`: runs the ledger process and its operator's commands.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, anyhow, ensure};
use meshpay_daemon::model::format_amount;
use meshpay_ledger::wire::{Deposit, DepositId};
use meshpay_ledger::{Client, ClientError, Server, ServerConfig, key_file};
use meshpay_protocol::text::Target;
use meshpay_protocol::{Amount, Identity, NodeKey};
use serde_json::json;

use crate::console::print_line;

const DEFAULT_ADDRESS: &str = "127.0.0.1:7400";
const MIN_REPORTED_LEAD_S: u64 = 30;

/// Run the ledger, which opens and closes channels, or fund an account on it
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
    Fund(FundArgs),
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
}

#[derive(clap::Args)]
struct OperatorArgs {
    /// Directory that holds ledger.key
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// Address of the running ledger
    #[arg(long, value_name = "HOST:PORT", default_value = DEFAULT_ADDRESS)]
    ledger: String,
}

#[derive(clap::Args)]
struct FundArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// The holder's static address, or the hexadecimal key of a wallet that the ledger knows
    #[arg(value_parser = parse_account)]
    account: Account,
    /// The amount, as in 100.00 or 10000c
    #[arg(value_name = "AMOUNT", value_parser = crate::wallet::parse_amount)]
    cents: u64,
    /// 32 hexadecimal digits; a deposit repeated with the same id is credited once [default: random]
    #[arg(long)]
    id: Option<DepositId>,
}

/// An account as the operator typed it.
#[derive(Clone, Copy)]
struct Account {
    key: NodeKey,
    has_checksum: bool,
}

fn parse_account(text: &str) -> anyhow::Result<Account> {
    if let Ok(key) = text.parse() {
        return Ok(Account { key, has_checksum: false });
    }
    match text.parse::<Target>()? {
        Target::Address(contact) => Ok(Account { key: contact.key, has_checksum: true }),
        Target::Invoice(_) => Err(anyhow!("expected a static address or a key, found an invoice")),
    }
}

impl OperatorArgs {
    fn load_client(&self) -> anyhow::Result<(Client, Identity)> {
        Ok((Client::new(&self.ledger), key_file::load(&self.data_directory)?))
    }
}

/// Runs the subcommand.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        match args.command {
            Command::Serve(args) => serve_ledger(args).await,
            Command::Fund(args) => fund_account(args).await,
            Command::Audit(args) => print_audit(args).await,
        }
    })
}

async fn serve_ledger(args: ServeArgs) -> anyhow::Result<ExitCode> {
    let config = ServerConfig {
        data_directory: args.data_directory,
        listen_address: args.listen,
        has_test_controls: args.test_controls,
        accepts_clock_jump: args.accept_clock_jump,
    };
    let directory = config.data_directory.display().to_string();
    let server = Server::bind(config).await?;
    if server.is_new() {
        eprintln!("Created a new, empty ledger in {directory}. No existing wallet uses its key.");
    }
    if let lead_s @ MIN_REPORTED_LEAD_S.. = server.get_clock_lead().as_secs() {
        eprintln!(
            "warning: the stored time is {lead_s} s after the system clock. The ledger's time never \
             goes back, so it runs at half speed until they agree. Check the system clock."
        );
    }
    print_line(json!({ "address": server.get_address(), "key": server.get_key() }))?;
    server.run().await?;
    Ok(ExitCode::SUCCESS)
}

async fn fund_account(args: FundArgs) -> anyhow::Result<ExitCode> {
    let (client, operator) = args.operator.load_client()?;
    let Account { key, has_checksum } = args.account;
    ensure!(
        has_checksum || client.check_key(&operator, key).await?,
        "no wallet with key {key} has an account or has visited this ledger, so the key may be \
         mistyped. Pass the address that `meshpay address` prints, which has a checksum"
    );
    let id = args.id.unwrap_or_else(|| DepositId(rand::random()));
    let deposit = Deposit { id, account: key, amount: Amount(args.cents) };
    let balance = match client.deposit(&operator, deposit).await {
        Err(ClientError::Rejected(cause)) => Err(cause).context("the ledger rejected the deposit"),
        result => result.context(format!("the deposit is not confirmed (retry with --id {id})")),
    }?;
    let (account, balance) = (key.to_address(), format_amount(balance.0));
    print_line(format!("Account {account} holds {balance}.")).context("the deposit was made")?;
    Ok(ExitCode::SUCCESS)
}

async fn print_audit(args: OperatorArgs) -> anyhow::Result<ExitCode> {
    let (client, operator) = args.load_client()?;
    let audit = client.audit(&operator).await?;
    print_line(serde_json::to_string(&audit)?)?;
    Ok(if audit.is_balanced() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
