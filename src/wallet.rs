//! The wallet commands. All but `init`, `restore`, `phrase`, `payee` and `receipt` call a running
//! node.

mod balance;
mod batch;
mod channel;
mod history;
mod invoice;
mod name;
pub mod output;
mod overview;
mod payee;
mod payment;
mod power;
mod prepare;
mod quote;
mod receipt;
mod refill;
mod refund;
mod reservation;
mod setup;
mod status;
mod takings;
mod token;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context as _;
use meshpay_daemon::{Client, ClientError};
use meshpay_protocol::limits::MAX_TIMEOUT;
use meshpay_runtime::model::{ErrorBody, ErrorCode};
use meshpay_runtime::{Home, PayeeError};

use self::output::Printer;
use crate::amount::parse_amount;

/// How long a node may take to answer a request that waits for nothing. It exceeds the timeout of
/// a ledger sync.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(45);

/// The exit codes. Code 2 is a usage error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Success = 0,
    /// The request was invalid or refused, and had no effect.
    Error = 1,
    /// The payment failed, the invoice expired or the receipt is invalid.
    Negative = 3,
    /// The result is not final, or is unknown.
    Undecided = 4,
    /// The node or the ledger cannot be reached. The request had no effect.
    Unreachable = 5,
}

#[derive(clap::Args)]
pub struct HomeArgs {
    /// The wallet's directory [default: ~/.meshpay]
    #[arg(long, env = "MESHPAY_HOME", value_name = "DIR", global = true, display_order = 100)]
    home: Option<PathBuf>,
}

impl HomeArgs {
    /// Returns the directory of `--home`, or the default.
    pub fn locate_home(&self) -> anyhow::Result<Home> {
        let get_default = || Some(std::env::home_dir()?.join(".meshpay"));
        let directory = self.home.clone().or_else(get_default);
        Ok(Home::new(directory.context("the user has no home directory: pass --home")?))
    }

    /// Returns the command that starts this home's node.
    fn format_node_command(&self) -> String {
        let option = self.home.as_ref().map(|path| format!(" --home {}", path.display()));
        format!("meshpay node{}", option.unwrap_or_default())
    }
}

/// The arguments `A` of one command, and those of every wallet command.
#[derive(clap::Args)]
pub struct Args<A: clap::Args> {
    #[command(flatten)]
    command: A,
    #[command(flatten)]
    home: HomeArgs,
    /// Print JSON, with amounts in cents
    #[arg(long, global = true, display_order = 101)]
    json: bool,
}

#[derive(clap::Args)]
pub struct NoArgs {}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a wallet and print its recovery phrase
    Init(Args<setup::InitArgs>),
    /// Rebuild a wallet from its recovery phrase and a copy of its channel list
    Restore(Args<setup::RestoreArgs>),
    /// Print the recovery phrase
    Phrase(Args<NoArgs>),
    /// Print the address that others pay and open channels to
    Address(Args<overview::AddressArgs>),
    /// Show or set the name that payers see on your invoices and your address
    Name(Args<name::NameArgs>),
    /// Request a payment
    Invoice(Args<invoice::InvoiceArgs>),
    /// List the invoices
    Invoices(Args<invoice::ListArgs>),
    /// Pay an invoice, an address or a saved payee
    Pay(Args<payment::PayArgs>),
    /// Pay every recipient of a spreadsheet, once
    PayAll(Args<batch::BatchArgs>),
    /// Return a received payment to its payer, once
    Refund(Args<refund::RefundArgs>),
    /// Save addresses under names
    Payee(Args<payee::PayeeArgs>),
    /// Show the node, a payment or an invoice
    Status(Args<status::StatusArgs>),
    /// Cancel an invoice, or a payment that is still pending
    Cancel(Args<status::CancelArgs>),
    /// Show what you own, what you can pay now, and what waits for what
    Balance(Args<NoArgs>),
    /// List past payments, or export them as CSV
    History(Args<history::HistoryArgs>),
    /// Show sales, refunds and net takings, by local day
    Takings(Args<takings::DayRange>),
    /// Open, list and close channels
    Channel(Args<channel::ChannelArgs>),
    /// Set money aside at a payee, to pay it with no other device in reach
    Reservation(Args<reservation::ReservationArgs>),
    /// Prepare for an outage: reserve money where you usually pay
    Prepare(Args<prepare::PrepareArgs>),
    /// Show or set whether this phone relays for others or saves its battery
    Power(Args<power::PowerArgs>),
    /// Check a receipt; needs no node
    Receipt(Args<receipt::ReceiptArgs>),
    /// Print the link to the wallet page
    Wallet(Args<overview::LinkArgs>),
    /// Create and revoke API tokens that cannot spend, for a till or a monitor
    Token(Args<token::TokenArgs>),
}

/// What every command works with.
pub struct Context {
    home: HomeArgs,
    pub printer: Printer,
}

impl Context {
    /// Returns a client whose calls may wait for `wait` beyond the node's response time.
    pub fn create_client(&self, wait: Duration) -> anyhow::Result<Client> {
        let timeout = wait.saturating_add(RESPONSE_TIMEOUT);
        Ok(Client::from_home(&self.home.locate_home()?).with_timeout(timeout))
    }
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Init(args) => run_command(args, setup::initialize_wallet),
        Command::Restore(args) => run_command(args, setup::restore_wallet),
        Command::Phrase(args) => run_command(args, setup::show_phrase),
        Command::Address(args) => run_command(args, overview::show_address),
        Command::Name(args) => run_command(args, name::manage_name),
        Command::Invoice(args) => run_command(args, invoice::create_invoice),
        Command::Invoices(args) => run_command(args, invoice::list_invoices),
        Command::Pay(args) => run_command(args, payment::pay_target),
        Command::PayAll(args) => run_command(args, batch::pay_batch),
        Command::Refund(args) => run_command(args, refund::refund_payment),
        Command::Payee(args) => run_command(args, payee::manage_payees),
        Command::Status(args) => run_command(args, status::show_status),
        Command::Cancel(args) => run_command(args, status::cancel_request),
        Command::Balance(args) => run_command(args, balance::show_balance),
        Command::History(args) => run_command(args, history::show_history),
        Command::Takings(args) => run_command(args, takings::show_takings),
        Command::Channel(args) => run_command(args, channel::manage_channels),
        Command::Reservation(args) => run_command(args, reservation::manage_reservations),
        Command::Prepare(args) => run_command(args, prepare::prepare_wallet),
        Command::Power(args) => run_command(args, power::manage_power),
        Command::Receipt(args) => run_command(args, receipt::verify_receipt),
        Command::Token(args) => run_command(args, token::manage_tokens),
        Command::Wallet(args) => run_command(args, overview::show_page_link),
    }
}

/// Runs `command`, and turns its outcome or error into the exit code.
pub fn run_command<A: clap::Args>(
    args: Args<A>,
    command: impl AsyncFnOnce(&Context, A) -> anyhow::Result<Outcome>,
) -> anyhow::Result<ExitCode> {
    let context = Context { home: args.home, printer: Printer { is_json: args.json } };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(command(&context, args.command)).unwrap_or_else(|error| {
        let (outcome, code) = classify_error(&error);
        let message = format!("{error:#}");
        context.printer.print_error(&match error.downcast_ref() {
            // The node's summary can be more specific than that of its code.
            Some(ClientError::Api(body)) if body.code == code => {
                ErrorBody { message, ..body.clone() }
            }
            _ => ErrorBody::new(code, message),
        });
        outcome
    });
    Ok(ExitCode::from(outcome as u8))
}

fn classify_error(error: &anyhow::Error) -> (Outcome, ErrorCode) {
    if let Some(PayeeError::NotDurable(_)) = error.downcast_ref() {
        return (Outcome::Undecided, ErrorCode::Interrupted);
    }
    match error.downcast_ref::<ClientError>() {
        Some(error) if error.is_ambiguous() => (Outcome::Undecided, ErrorCode::Interrupted),
        Some(error) if error.is_transient() => (Outcome::Unreachable, ErrorCode::Unavailable),
        Some(ClientError::Api(ErrorBody { code: code @ ErrorCode::LedgerUnreachable, .. })) => {
            (Outcome::Unreachable, *code)
        }
        Some(ClientError::Api(body))
            if matches!(body.code, ErrorCode::Unrecorded | ErrorCode::Queued) =>
        {
            (Outcome::Undecided, body.code)
        }
        Some(ClientError::Api(body)) => (Outcome::Error, body.code),
        _ => (Outcome::Error, ErrorCode::InvalidRequest),
    }
}

fn create_seconds_parser() -> impl clap::builder::TypedValueParser<Value = u64> {
    clap::value_parser!(u64).range(1..=MAX_TIMEOUT.as_secs())
}
