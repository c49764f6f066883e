//! `ledger recovery`: the operator's commands for a ledger whose records are old or lost.

mod report;

use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use meshpay_ledger::wire::recovery::{
    LockResolution, RecoveryCommand, RecoveryStatus, RecoveryStep,
};
use meshpay_ledger::wire::{
    Adjustment, AdjustmentKind, Command as LedgerCommand, DepositId, Reply,
};
use meshpay_ledger::{Client, ClientError};
use meshpay_protocol::codec::Digest;
use meshpay_protocol::ledger::Epoch;
use meshpay_protocol::{Amount, ChannelId, Identity};

use super::OperatorArgs;
use super::exit_code::Unconfirmed;
use super::transactions::{Account, parse_account, print_balance};
use crate::amount::parse_amount;
use crate::console::{print_diagnostic, print_line};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Args)]
struct CommonArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// Print the status as JSON
    #[arg(long)]
    json: bool,
}

/// The arguments of a command after which the ledger signs openings and closes again.
#[derive(clap::Args)]
struct ResumeArgs {
    #[command(flatten)]
    common: CommonArgs,
    /// Declare that every other ledger with this key is switched off for ever (required)
    #[arg(long)]
    only_ledger: bool,
}

impl ResumeArgs {
    /// Fails without the operator's declaration, since no wallet can tell two serving ledgers apart. Rule X9.
    fn check_declaration(&self) -> anyhow::Result<()> {
        ensure!(
            self.only_ledger,
            "this command makes the ledger sign closes again, and a wallet that reaches two ledgers with one key \
             can take a relay's money. Switch every other copy off for ever, and pass --only-ledger. \
             To test a backup, run `meshpay ledger verify-backup` instead"
        );
        Ok(())
    }
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show who is unheard, what the end would leave, and what is held
    Status(CommonArgs),
    /// Pause the ledger and collect the wallets' statements, because its records may be old
    Start(CommonArgs),
    /// Enter a withdrawal that was paid before the restore; the account may go into debt
    Enter(EnterArgs),
    /// Adopt the collected statements, and serve again
    End {
        #[command(flatten)]
        resume: ResumeArgs,
        /// End it although accounts are unheard; their later statements are held
        #[arg(long)]
        without_unheard: bool,
    },
    /// Serve again because no record is lost: the directory was moved, or a wallet has reached a copy
    Dismiss(ResumeArgs),
    /// Make the records agree with a listed statement
    Adopt {
        #[command(flatten)]
        common: CommonArgs,
        statement: Digest,
    },
    /// Discard a listed statement; a channel that only it shows is void
    Reject {
        #[command(flatten)]
        common: CommonArgs,
        statement: Digest,
    },
    /// Let proofs, releases and expiries decide held locks again
    ResumeLocks {
        #[command(flatten)]
        common: CommonArgs,
        /// The listed ids
        #[arg(required_unless_present = "all", conflicts_with = "all")]
        locks: Vec<Digest>,
        /// Every lock that is held now
        #[arg(long)]
        all: bool,
    },
    /// Pay every hop of a held lock only what one hop has been paid, and refund the rest
    EndLock {
        #[command(flatten)]
        common: CommonArgs,
        lock: Digest,
    },
    /// Close a channel whose outcome is lost
    Assign {
        #[command(flatten)]
        common: CommonArgs,
        channel: ChannelId,
        /// The payouts of its two accounts, in the listed order
        #[arg(value_name = "AMOUNT", value_parser = parse_amount, num_args = 2, required = true)]
        payouts: Vec<u64>,
    },
    /// Let an unheard account withdraw, because its wallet will not sync
    Skip {
        #[command(flatten)]
        common: CommonArgs,
        #[arg(value_parser = parse_account)]
        account: Account,
    },
}

#[derive(clap::Args)]
struct EnterArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// The holder's static address or key
    #[arg(value_parser = parse_account)]
    account: Account,
    /// The amount, as in 100.00 or 10000c
    #[arg(value_name = "AMOUNT", value_parser = parse_amount)]
    cents: u64,
    /// The id of the original command, so that one which the ledger has kept is not entered twice [default: random]
    #[arg(long)]
    id: Option<DepositId>,
    /// The note of the original command
    #[arg(long, default_value = "")]
    note: String,
    /// Enter a `correct --remove` instead of a withdrawal
    #[arg(long)]
    correction: bool,
}

const REMOVED_PROPOSALS_NOTE: &str = "The recovery has removed every unanswered channel proposal. Their users \
    repeat `meshpay channel open` or `meshpay town join`; `meshpay town check` names the latter.";

/// One operator's connection to the ledger.
struct Session {
    client: Client,
    operator: Identity,
}

impl Session {
    async fn send_command(
        &self,
        command: RecoveryCommand,
    ) -> Result<Option<RecoveryStatus>, ClientError> {
        match self.client.send_command(&self.operator, LedgerCommand::Recovery(command)).await? {
            Reply::Recovery(status) => Ok(status.map(|status| *status)),
            _ => Err(ClientError::UnexpectedReply),
        }
    }
}

impl Command {
    /// Builds what this command changes in the recovery with `status`, or `None` if it only reads.
    fn build_change(
        &self,
        status: Option<&RecoveryStatus>,
    ) -> anyhow::Result<Option<RecoveryCommand>> {
        let resolve_locks = |ids, resolution| RecoveryStep::ResolveLocks { ids, resolution };
        let step = match self {
            Self::Status(_) | Self::Enter(_) => return Ok(None),
            Self::Start(_) if status.is_some_and(|it| it.is_recovering) => return Ok(None),
            Self::Start(_) => {
                let (previous, epoch) = (status.map(|it| it.epoch), Epoch(rand::random()));
                return Ok(Some(RecoveryCommand::Start { previous, epoch }));
            }
            Self::End { resume, without_unheard } => {
                resume.check_declaration()?;
                RecoveryStep::End { skips_unheard: *without_unheard }
            }
            Self::Dismiss(resume) => resume.check_declaration().map(|()| RecoveryStep::Dismiss)?,
            Self::Adopt { statement, .. } => RecoveryStep::AdoptStatement(*statement),
            Self::Reject { statement, .. } => RecoveryStep::RejectStatement(*statement),
            Self::ResumeLocks { all: true, .. } => {
                let held = status.iter().flat_map(|it| &it.held_locks);
                resolve_locks(held.map(|lock| lock.id).collect(), LockResolution::Resume)
            }
            Self::ResumeLocks { locks, .. } => resolve_locks(locks.clone(), LockResolution::Resume),
            Self::EndLock { lock, .. } => resolve_locks(vec![*lock], LockResolution::End),
            Self::Assign { channel, payouts, .. } => {
                let payouts = [payouts[0], payouts[1]].map(Amount);
                RecoveryStep::AssignPayouts { channel: *channel, payouts }
            }
            Self::Skip { account, .. } => RecoveryStep::SkipAccount(account.key),
        };
        let Some(status) = status else { bail!("the ledger has never started a recovery") };
        Ok(Some(RecoveryCommand::Apply { epoch: status.epoch, step }))
    }
}

/// Runs the subcommand, and prints the status after it.
pub async fn run_command(Args { command }: Args) -> anyhow::Result<ExitCode> {
    let common = match &command {
        Command::Enter(args) => return enter_adjustment(args).await,
        Command::Dismiss(resume) | Command::End { resume, .. } => &resume.common,
        Command::Status(common)
        | Command::Start(common)
        | Command::Adopt { common, .. }
        | Command::Reject { common, .. }
        | Command::ResumeLocks { common, .. }
        | Command::EndLock { common, .. }
        | Command::Assign { common, .. }
        | Command::Skip { common, .. } => common,
    };
    let (client, operator) = common.operator.load_client()?;
    let session = Session { client, operator };
    let mut status = session.send_command(RecoveryCommand::GetStatus).await?;
    if let Some(change) = command.build_change(status.as_ref())? {
        status = match session.send_command(change).await {
            Err(error) if error.is_ambiguous() => {
                let message =
                    "the command is not confirmed; check `meshpay ledger recovery status`";
                Err(error).context(Unconfirmed(message.to_owned()))
            }
            result => Ok(result?),
        }?;
    }
    if matches!(command, Command::End { .. } | Command::Dismiss(_)) {
        print_diagnostic(REMOVED_PROPOSALS_NOTE);
    }
    print_line(match &status {
        _ if common.json => serde_json::to_string(&status)?,
        Some(status) => report::format_status(status),
        None => "The ledger has never started a recovery.".to_owned(),
    })?;
    Ok(ExitCode::SUCCESS)
}

async fn enter_adjustment(args: &EnterArgs) -> anyhow::Result<ExitCode> {
    let (client, operator) = args.operator.load_client()?;
    let (id, account) = (args.id.unwrap_or_else(|| DepositId(rand::random())), args.account.key);
    let kind = if args.correction { AdjustmentKind::Debit } else { AdjustmentKind::Withdrawal };
    let adjustment =
        Adjustment { id, account, amount: Amount(args.cents), kind, note: args.note.clone() };
    let command = LedgerCommand::Recovery(RecoveryCommand::Enter(adjustment));
    let result = client.send_command(&operator, command).await.and_then(|reply| match reply {
        Reply::Balance(balance) => Ok(balance),
        _ => Err(ClientError::UnexpectedReply),
    });
    print_balance("entry", id, account, result)
}
