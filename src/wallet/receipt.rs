//! `receipt verify`.

use meshpay_runtime::model::{ReceiptRequest, format_amount};

use super::output::{format_field, format_local_time};
use super::{Context, Outcome};

#[derive(clap::Args)]
pub struct ReceiptArgs {
    #[command(subcommand)]
    command: ReceiptCommand,
}

#[derive(clap::Subcommand)]
enum ReceiptCommand {
    /// Check that the payee signed a receipt, and print its terms
    Verify {
        /// The receipt (mpr1...)
        receipt: String,
        /// The address (mpa1...) that must be the payee. Anyone can sign a receipt with a new key
        #[arg(long, value_name = "ADDRESS")]
        payee: Option<String>,
    },
}

pub(super) async fn verify_receipt(
    context: &Context,
    args: ReceiptArgs,
) -> anyhow::Result<Outcome> {
    let ReceiptCommand::Verify { receipt, payee } = args.command;
    let verdict = ReceiptRequest { receipt, payee }.verify_receipt()?;
    let Some(terms) = &verdict.receipt else {
        let cause = verdict.cause.as_deref().unwrap_or_default();
        context.printer.print_result(&verdict, || vec![format!("INVALID receipt: {cause}.")])?;
        return Ok(Outcome::Negative);
    };
    context.printer.print_result(&verdict, || {
        let (payer, payee) = (terms.payer_key.to_address(), terms.payee_key.to_address());
        let amount = format_amount(terms.amount_cents);
        let mut lines = vec![
            format!("Valid receipt: {payee} signed that {payer} paid it {amount}."),
            format_field("Payee key", terms.payee_key),
            format_field("Payer key", terms.payer_key),
            format_field("Payment", terms.payment_id),
            format_field("Deadline", format_local_time(terms.deadline)),
        ];
        lines.extend(terms.invoice_id.map(|id| format_field("Invoice", id)));
        lines
    })?;
    Ok(Outcome::Success)
}
