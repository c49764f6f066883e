//! `refund`.

use std::time::Duration;

use anyhow::bail;
use meshpay_daemon::Client;
use meshpay_protocol::PaymentId;
use meshpay_runtime::model::{HistoryKind, PayRequest, Refund};

use super::history::{visit_entries, wait_for_verification};
use super::payee::Payees;
use super::payment::{PaymentLimits, report_payment};
use super::{Context, Outcome};

#[derive(clap::Args)]
pub struct RefundArgs {
    /// The id of a received payment, as `history` shows it, or its receipt (mpr1...)
    payment: String,
    /// Refund although the wallet may have lost history, and cannot rule out an earlier refund
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    limits: PaymentLimits,
}

pub(super) async fn refund_payment(context: &Context, args: RefundArgs) -> anyhow::Result<Outcome> {
    let client = context.create_client(Duration::ZERO)?;
    let receipt = match args.payment.parse() {
        Ok(id) => find_receipt(&client, id).await?,
        Err(_) => args.payment,
    };
    wait_for_verification(&client).await?;
    let Refund { id, target, amount_cents, memo, payment, warnings } =
        client.prepare_refund(receipt).await?;
    if let Some(warning) = warnings.first().filter(|_| !args.force) {
        bail!("{warning} To refund it all the same, add --force");
    }
    if payment.is_some() {
        context.printer.print_note("This payment has a refund already:");
    }
    let request = PayRequest {
        amount_cents: Some(amount_cents),
        memo: Some(memo),
        is_first: args.force,
        ..args.limits.create_request(id, target)
    };
    let payment = args.limits.create_client(context)?.pay_with_repeats(request).await?;
    Ok(report_payment(context, &payment, &Payees::load(context)?))
}

async fn find_receipt(client: &Client, id: PaymentId) -> anyhow::Result<String> {
    let (text, mut receipts) = (Some(id.to_string()), Vec::new());
    visit_entries(client, |entry| {
        if entry.kind == HistoryKind::Received && entry.id == text {
            receipts.extend(entry.receipt);
        }
    })
    .await?;
    match <[String; 1]>::try_from(receipts) {
        Ok([receipt]) => Ok(receipt),
        Err(receipts) if receipts.is_empty() => bail!("no received payment has id {id}"),
        Err(_) => bail!("several payers chose the id {id}; pass the payment's receipt instead"),
    }
}
