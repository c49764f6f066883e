//! `ledger fund`, `withdraw` and `correct`.

use std::process::ExitCode;

use anyhow::{Context, anyhow, ensure};
use meshpay_ledger::ClientError;
use meshpay_ledger::wire::{Adjustment, AdjustmentKind, Deposit, DepositId};
use meshpay_protocol::text::Target;
use meshpay_protocol::{Amount, NodeKey};

use super::OperatorArgs;
use super::exit_code::Unconfirmed;
use crate::amount::parse_amount;
use crate::console::print_line;

/// An account as the operator typed it.
#[derive(Clone, Copy)]
pub struct Account {
    pub key: NodeKey,
    has_checksum: bool,
}

pub fn parse_account(text: &str) -> anyhow::Result<Account> {
    if let Ok(key) = text.parse() {
        return Ok(Account { key, has_checksum: false });
    }
    match text.parse::<Target>()? {
        Target::Address(contact) => Ok(Account { key: contact.key, has_checksum: true }),
        Target::Invoice(_) => Err(anyhow!("expected a static address or a key, found an invoice")),
    }
}

#[derive(clap::Args)]
struct TransactionArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// The holder's static address, or the hexadecimal key of a wallet that the ledger knows
    #[arg(value_parser = parse_account)]
    account: Account,
    /// 32 hexadecimal digits; a command repeated with the same id takes effect once [default: random]
    #[arg(long)]
    id: Option<DepositId>,
}

#[derive(clap::Args)]
pub struct FundArgs {
    #[command(flatten)]
    transaction: TransactionArgs,
    /// The amount, as in 100.00 or 10000c
    #[arg(value_name = "AMOUNT", value_parser = parse_amount)]
    cents: u64,
}

#[derive(clap::Args)]
pub struct WithdrawArgs {
    #[command(flatten)]
    funds: FundArgs,
    /// A note for the statement
    #[arg(long, default_value = "")]
    note: String,
}

#[derive(clap::Args)]
pub struct CorrectArgs {
    #[command(flatten)]
    transaction: TransactionArgs,
    /// The amount to add
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    #[arg(required_unless_present = "remove", conflicts_with = "remove")]
    add: Option<u64>,
    /// The amount to remove
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    remove: Option<u64>,
    /// The reason, for the statement
    #[arg(long)]
    note: String,
}

pub async fn fund_account(FundArgs { transaction, cents }: FundArgs) -> anyhow::Result<ExitCode> {
    let (client, operator) = transaction.operator.load_client()?;
    let (Account { key, has_checksum }, id) = (transaction.account, transaction.choose_id());
    ensure!(
        has_checksum || client.check_key(&operator, key).await?,
        "no wallet with key {key} has an account or has synced with this ledger, so the key may be \
         mistyped. Pass the address that `meshpay address` prints, which has a checksum"
    );
    let result =
        client.deposit(&operator, Deposit { id, account: key, amount: Amount(cents) }).await;
    print_balance("deposit", id, key, result)
}

pub async fn withdraw_funds(
    WithdrawArgs { funds, note }: WithdrawArgs,
) -> anyhow::Result<ExitCode> {
    funds.transaction.adjust_account(AdjustmentKind::Withdrawal, funds.cents, note).await
}

pub async fn correct_account(args: CorrectArgs) -> anyhow::Result<ExitCode> {
    let kind = if args.add.is_some() { AdjustmentKind::Credit } else { AdjustmentKind::Debit };
    let cents = args.add.or(args.remove).expect("clap requires one of the two");
    args.transaction.adjust_account(kind, cents, args.note).await
}

impl TransactionArgs {
    fn choose_id(&self) -> DepositId {
        self.id.unwrap_or_else(|| DepositId(rand::random()))
    }

    async fn adjust_account(
        self,
        kind: AdjustmentKind,
        cents: u64,
        note: String,
    ) -> anyhow::Result<ExitCode> {
        let (client, operator) = self.operator.load_client()?;
        let (id, account) = (self.choose_id(), self.account.key);
        let result = client
            .adjust(&operator, Adjustment { id, account, amount: Amount(cents), kind, note })
            .await;
        let subject = if kind == AdjustmentKind::Withdrawal { "withdrawal" } else { "correction" };
        print_balance(subject, id, account, result)
    }
}

pub fn print_balance(
    subject: &str,
    id: DepositId,
    account: NodeKey,
    result: Result<Amount, ClientError>,
) -> anyhow::Result<ExitCode> {
    let balance = match result {
        Err(ClientError::Rejected(cause)) => {
            Err(cause).context(format!("the ledger rejected the {subject}"))
        }
        Err(error) if error.is_ambiguous() => Err(error)
            .context(Unconfirmed(format!("the {subject} is not confirmed (retry with --id {id})"))),
        result => result.context(format!("the {subject} was not sent (retry with --id {id})")),
    }?;
    print_line(format!("Account {} holds {balance}.", account.to_address()))
        .context(Unconfirmed(format!("the {subject} was made")))?;
    Ok(ExitCode::SUCCESS)
}
