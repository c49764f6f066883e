//! `refund`.

use std::time::{Duration, Instant};

use anyhow::bail;
use meshpay_daemon::{Client, ClientError};
use meshpay_protocol::{PaymentId, Receipt};
use meshpay_runtime::client::{
    VERIFICATION_TIMEOUT, fetch_payee_records, get_unix_ms, send_payment, send_unverified_payment,
    wait_for_verification,
};
use meshpay_runtime::model::{
    ErrorBody, ErrorCode, HistoryKind, HistoryState, PayRequest, PaymentStatus, Refund,
    iter_legacy_payment_ids,
};

use super::payee::Payees;
use super::payment::{PaymentLimits, report_payment};
use super::{Context, Outcome};

const EARLIER_REFUND_NOTE: &str = "This payment has a refund already:";
const FORCE_HINT: &str = "To refund it all the same, add --force";
/// `--force` needs the payer's answer too.
const ABSENT_PAYER_HINT: &str = "Once it is in reach, add --force to refund it all the same";
/// How long a wallet that has lost history waits for the payer if no payment depends on the answer.
const PAYER_TIMEOUT: Duration = Duration::from_secs(2);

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
    let sent_at_ms = Some(get_unix_ms());
    // `--force` pays without the verification too, which must leave it time for that.
    let force_time = Instant::now() + Duration::from_secs(args.limits.timeout) / 2;
    let client = context.create_client(Duration::ZERO)?;
    let receipt = match args.payment.parse() {
        Ok(id) => find_receipt(&client, id).await?,
        Err(_) => args.payment,
    };
    let pay_client = args.limits.create_client(context)?;
    let verification_client = context.create_client(VERIFICATION_TIMEOUT)?;
    let read = async || -> Result<_, ClientError> {
        let history = client.get_info().await?.known_channel_history;
        let refund = if args.force {
            pay_client
                .prepare_refund(receipt.clone(), Duration::from_secs(args.limits.timeout))
                .await
        } else {
            // The call also returns once the history is verified.
            let is_unverified = history == HistoryState::Unverified;
            let timeout = if is_unverified { VERIFICATION_TIMEOUT } else { PAYER_TIMEOUT };
            verification_client
                .prepare_refund(receipt.clone(), timeout)
                .await
                .map_err(add_force_hint)
        };
        Ok((history, refund?))
    };
    let (_, Refund { id, target, amount_cents, memo, payment, warnings, .. }) =
        wait_for_verification(read, |(history, refund)| {
            *history != HistoryState::Unverified
                || refund.warnings.is_empty()
                || args.force && Instant::now() >= force_time
        })
        .await?;
    if !warnings.is_empty() && !args.force {
        bail!("{} {FORCE_HINT}", warnings.join(" "));
    }
    if payment.is_some() {
        context.printer.print_note(EARLIER_REFUND_NOTE);
    }
    let mut request = PayRequest {
        amount_cents: Some(amount_cents),
        memo: Some(memo),
        may_retry: true,
        sent_at_ms,
        ..args.limits.create_request(id, target)
    };
    let sale = receipt.parse::<Receipt>()?.terms;
    let is_in_doubt =
        !warnings.is_empty() || payment.is_some_and(|it| it.status == PaymentStatus::Unknown);
    let mut payment = if args.force
        && is_in_doubt
        && client.get_known_channel_history(sale.payer).await? != HistoryState::Complete
    {
        let legacy_ids = iter_legacy_payment_ids("refund", sale.payer, sale.payment_id.to_string());
        let records = fetch_payee_records(&pay_client, &mut request, sale.payer).await?;
        send_unverified_payment(&pay_client, request, &records, legacy_ids, args.force).await?
    } else {
        send_payment(&pay_client, request, args.force).await?
    };
    // The payee may have returned the receipt of another attempt, which this wallet had lost.
    if payment.failure.is_some()
        && let Ok(Refund { payment: Some(other), .. }) =
            client.prepare_refund(receipt, PAYER_TIMEOUT).await
    {
        context.printer.print_note(EARLIER_REFUND_NOTE);
        payment = other;
    }
    Ok(report_payment(context, &payment, &Payees::load(context)?))
}

fn add_force_hint(error: ClientError) -> ClientError {
    match error {
        ClientError::Api(body) if body.code == ErrorCode::Expired => {
            ErrorBody::new(body.code, format!("{} {ABSENT_PAYER_HINT}", body.message)).into()
        }
        error => error,
    }
}

async fn find_receipt(client: &Client, id: PaymentId) -> anyhow::Result<String> {
    let history = client.get_info().await?.history;
    let entries = client.find_history_entries(id).await?.entries.into_iter();
    let received = entries.filter(|entry| entry.kind == HistoryKind::Received);
    let receipts = Vec::from_iter(received.filter_map(|entry| entry.receipt));
    match <[String; 1]>::try_from(receipts) {
        Ok([receipt]) => Ok(receipt),
        Err(receipts) if receipts.is_empty() && history != HistoryState::Complete => {
            let message = format!(
                "this wallet has no record of a received payment {id}, but may have lost it; pass \
                 the payment's receipt instead"
            );
            Err(ClientError::Api(ErrorBody::new(ErrorCode::Unrecorded, message)).into())
        }
        Err(receipts) if receipts.is_empty() => bail!("no received payment has id {id}"),
        Err(_) => bail!("several payers chose the id {id}; pass the payment's receipt instead"),
    }
}
