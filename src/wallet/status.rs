//! `status` and `cancel`, which take the id of a payment or of an invoice.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{bail, ensure};
use meshpay_daemon::ClientError;
use meshpay_protocol::limits::MAX_TIMEOUT;
use meshpay_protocol::{InvoiceId, PaymentId};
use meshpay_runtime::model::{ErrorCode, HistoryEntry, HistoryKind, Wait, format_amount};
use serde_json::json;

use super::invoice::{report_invoice, show_invoice};
use super::output::{describe_memo, format_field, format_local_time};
use super::overview::show_node;
use super::payee::Payees;
use super::payment::report_payment;
use super::{Context, Outcome, create_seconds_parser};

enum Id {
    Payment(PaymentId),
    Invoice(InvoiceId),
}

impl FromStr for Id {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        match (text.parse(), text.parse()) {
            (Ok(id), _) => Ok(Self::Payment(id)),
            (_, Ok(id)) => Ok(Self::Invoice(id)),
            _ => {
                bail!("{text:?} is not a payment id (32 hexadecimal digits) or an invoice id (16)")
            }
        }
    }
}

#[derive(clap::Args)]
pub struct StatusArgs {
    /// The id of a payment or an invoice [default: show the node]
    id: Option<String>,
    /// Wait until the payment or invoice is final
    #[arg(long, requires = "id")]
    wait: bool,
    /// The longest wait
    #[arg(long, value_name = "SECONDS", requires = "wait", value_parser = create_seconds_parser())]
    timeout: Option<u64>,
}

pub(super) async fn show_status(context: &Context, args: StatusArgs) -> anyhow::Result<Outcome> {
    let Some(id) = args.id else { return show_node(context).await };
    let timeout = args.timeout.map_or(MAX_TIMEOUT, Duration::from_secs);
    let wait = if args.wait { timeout } else { Duration::ZERO };
    match id.parse()? {
        Id::Payment(id) => {
            let client = context.create_client(wait)?;
            match client.wait_for_payment(id, Wait::Final, wait).await {
                Err(ClientError::Api(error))
                    if matches!(error.code, ErrorCode::NotFound | ErrorCode::Unrecorded) =>
                {
                    let mut entries = client.find_history_entries(id).await?.entries;
                    entries.retain(|entry| entry.kind == HistoryKind::Received);
                    ensure!(!entries.is_empty(), ClientError::Api(error));
                    report_received_payments(context, &entries)
                }
                result => Ok(report_payment(context, &result?, &Payees::load(context)?)),
            }
        }
        Id::Invoice(id) => show_invoice(context, id, wait).await,
    }
}

/// Several payers can choose one id.
fn report_received_payments(
    context: &Context,
    entries: &[HistoryEntry],
) -> anyhow::Result<Outcome> {
    let payees = Payees::load(context)?;
    let describe_entry = |entry: &HistoryEntry| {
        let payer = entry.counterparty_key.map(|key| payees.format_node(key)).unwrap_or_default();
        let mut lines = vec![
            format!("Received {} from {payer}.", format_amount(entry.amount_cents)),
            format_field("Time", format_local_time(entry.time)),
        ];
        lines.extend(describe_memo(&entry.memo));
        lines.extend(entry.refunded_by.map(|id| format_field("Refunded by", id)));
        lines.extend(entry.receipt.iter().map(|receipt| format_field("Receipt", receipt)));
        lines
    };
    context.printer.print_outcome(&json!({ "received": entries }), || {
        entries.iter().flat_map(describe_entry).collect()
    });
    Ok(Outcome::Success)
}

#[derive(clap::Args)]
pub struct CancelArgs {
    /// The id of an invoice, or of a payment that is still pending
    id: String,
}

pub(super) async fn cancel_request(context: &Context, args: CancelArgs) -> anyhow::Result<Outcome> {
    let client = context.create_client(Duration::ZERO)?;
    let outcome = match args.id.parse()? {
        Id::Payment(id) => {
            report_payment(context, &client.cancel_payment(id).await?, &Payees::load(context)?)
        }
        Id::Invoice(id) => report_invoice(context, &client.cancel_invoice(id).await?)?,
    };
    Ok(match outcome {
        Outcome::Negative => Outcome::Success,
        Outcome::Success => {
            context.printer.print_note("error: it is paid, so it cannot be cancelled");
            Outcome::Error
        }
        outcome => outcome,
    })
}
