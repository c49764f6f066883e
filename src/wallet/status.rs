//! `status` and `cancel`, which take the id of a payment or of an invoice.

use std::str::FromStr;
use std::time::Duration;

use anyhow::bail;
use meshpay_protocol::limits::MAX_TIMEOUT;
use meshpay_protocol::{InvoiceId, PaymentId};
use meshpay_runtime::model::Wait;

use super::invoice::{report_invoice, show_invoice};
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
            let payment =
                context.create_client(wait)?.wait_for_payment(id, Wait::Final, wait).await?;
            Ok(report_payment(context, &payment, &Payees::load(context)?))
        }
        Id::Invoice(id) => show_invoice(context, id, wait).await,
    }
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
