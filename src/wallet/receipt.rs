//! `receipt verify`.

use anyhow::Context as _;
use meshpay_protocol::Receipt;
use meshpay_protocol::text::Contact;
use meshpay_runtime::model::{self, format_amount};
use serde_json::json;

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
    let payee = payee.map(|text| text.parse::<Contact>()).transpose().context("invalid --payee")?;
    let verdict = match receipt.parse::<Receipt>() {
        Ok(receipt) if !receipt.verify() => Err("the signature is not the payee's".to_owned()),
        Ok(receipt) if payee.is_some_and(|payee| payee.key != receipt.terms.payee) => {
            Err("the payee is not the node of --payee".to_owned())
        }
        result => result.map_err(|error| error.to_string()),
    };
    let receipt = match verdict {
        Ok(receipt) => receipt,
        Err(cause) => {
            let result = json!({ "is_valid": false, "cause": cause });
            context.printer.print_result(&result, || vec![format!("INVALID receipt: {cause}.")])?;
            return Ok(Outcome::Negative);
        }
    };
    let terms = model::Receipt::from(&receipt);
    context.printer.print_result(&json!({ "is_valid": true, "receipt": terms }), || {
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
