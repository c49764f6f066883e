//! `invoice`, `pay` and `status`.

use std::time::Duration;

use anyhow::bail;
use meshpay_daemon::Client;
use meshpay_daemon::model::{
    Invoice, InvoiceRequest, InvoiceStatus, PayRequest, Payment, PaymentStatus, Wait,
    format_amount, get_variant_name,
};
use meshpay_protocol::limits::MAX_TIMEOUT;
use meshpay_protocol::{InvoiceId, PaymentId};

use super::output::{escape_text, format_field, format_local_time};
use super::overview::{format_scannable_text, show_node};
use super::payee::Payees;
use super::{Context, Outcome, parse_amount};

/// How long `pay` waits past the deadline for a node that does not answer.
const PAY_RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

fn create_seconds_parser() -> impl clap::builder::TypedValueParser<Value = u64> {
    clap::value_parser!(u64).range(1..=MAX_TIMEOUT.as_secs())
}

#[derive(clap::Args)]
pub struct InvoiceArgs {
    /// The amount, such as 2.50 or 250c
    #[arg(value_parser = parse_amount)]
    amount: u64,
    /// What the payment is for; the payer sees it. At most 64 bytes
    #[arg(long)]
    memo: Option<String>,
    /// Seconds until the invoice expires
    #[arg(long, value_name = "SECONDS", default_value_t = 600, value_parser = create_seconds_parser())]
    lifetime: u64,
    /// Also print a QR code
    #[arg(long, conflicts_with = "json")]
    qr: bool,
    /// Wait until the invoice is paid or expired
    #[arg(long)]
    wait: bool,
}

pub(super) async fn create_invoice(
    context: &Context,
    args: InvoiceArgs,
) -> anyhow::Result<Outcome> {
    let (memo, lifetime_s) = (args.memo.unwrap_or_default(), Some(args.lifetime));
    let request = InvoiceRequest { amount_cents: args.amount, memo, lifetime_s };
    let client = context.create_client(Duration::ZERO)?;
    let (info, takings) = tokio::try_join!(client.get_info(), client.get_takings(0..0))?;
    let invoice = client.create_invoice(&request).await?;
    let limit_cents = info.balance.max_receivable_cents;
    let limit_warning = (args.amount > limit_cents)
        .then(|| format!("Your channels can receive at most {} now.", format_amount(limit_cents)));
    let warnings = [info.warnings, takings.warnings, limit_warning.into_iter().collect()].concat();
    context.printer.print_warnings(&warnings);
    let (amount, expiry) = (format_amount(args.amount), format_local_time(invoice.expires_at));
    context
        .printer
        .print_note(&format!("Invoice {} for {amount}, valid until {expiry}:", invoice.id));
    let text = invoice.text.as_deref().unwrap_or_default();
    context.printer.print_result(&invoice, || format_scannable_text(text, args.qr))?;
    if args.wait {
        show_invoice(context, invoice.id, MAX_TIMEOUT).await
    } else {
        Ok(Outcome::Success)
    }
}

async fn show_invoice(context: &Context, id: InvoiceId, wait: Duration) -> anyhow::Result<Outcome> {
    let invoice = context.create_client(wait)?.wait_for_invoice(id, wait).await?;
    let payees = Payees::load(context)?;
    context.printer.print_result(&invoice, || describe_invoice(&invoice, &payees))?;
    Ok(match invoice.status {
        InvoiceStatus::Paid => Outcome::Success,
        InvoiceStatus::Expired | InvoiceStatus::Cancelled => Outcome::Negative,
        InvoiceStatus::Open | InvoiceStatus::Checking | InvoiceStatus::Unknown => {
            Outcome::Undecided
        }
    })
}

fn describe_memo(memo: &str) -> Option<String> {
    (!memo.is_empty()).then(|| format_field("Memo", escape_text(memo)))
}

fn describe_invoice(invoice: &Invoice, payees: &Payees) -> Vec<String> {
    let (amount, status) = (format_amount(invoice.amount_cents), get_variant_name(invoice.status));
    let mut lines = vec![format!("Invoice {} for {amount} is {status}.", invoice.id)];
    lines.extend(describe_memo(&invoice.memo));
    if let Some(receipt) = &invoice.receipt {
        lines.push(format_field("Payer", payees.format_node(receipt.payer_key)));
        lines.push(format_field("Receipt", &receipt.text));
    }
    lines
}

/// The limits of one payment.
#[derive(clap::Args)]
pub struct PaymentLimits {
    /// The most to pay relays on top [default: 5% of the amount, at least 0.50]
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    max_fee: Option<u64>,
    /// Seconds until the deadline
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = create_seconds_parser())]
    timeout: u64,
}

impl PaymentLimits {
    pub(super) fn create_request(&self, id: PaymentId, target: String) -> PayRequest {
        PayRequest {
            max_fee_cents: self.max_fee,
            timeout_ms: Some(self.timeout * 1000),
            wait: Some(Wait::Final),
            ..PayRequest::new(id, target)
        }
    }

    pub(super) fn create_client(&self, context: &Context) -> anyhow::Result<Client> {
        let timeout = Duration::from_secs(self.timeout) + PAY_RESPONSE_TIMEOUT;
        Ok(context.create_client(Duration::ZERO)?.with_timeout(timeout))
    }
}

#[derive(clap::Args)]
pub struct PayArgs {
    /// An invoice (mpi1...), an address (mpa1...) or the name of a saved payee
    target: String,
    /// The amount, such as 2.50 or 250c. Required for an address; must match an invoice
    #[arg(value_parser = parse_amount)]
    amount: Option<u64>,
    #[command(flatten)]
    limits: PaymentLimits,
    /// A note for your own history [default: the invoice's memo]
    #[arg(long)]
    memo: Option<String>,
    /// The payment's id, 32 hexadecimal digits; one id never pays twice [default: random]
    #[arg(long, value_name = "HEX")]
    id: Option<PaymentId>,
    /// Learn the result of an earlier `pay` with this --id. Never starts a payment
    #[arg(long, requires = "id")]
    repeat: bool,
}

pub(super) async fn pay_target(context: &Context, args: PayArgs) -> anyhow::Result<Outcome> {
    let id = args.id.unwrap_or_else(|| PaymentId(rand::random()));
    let payees = Payees::load(context)?;
    let request = PayRequest {
        amount_cents: args.amount,
        memo: args.memo,
        is_repeat: args.repeat,
        may_reuse_id: args.id.is_some(),
        ..args.limits.create_request(id, payees.resolve_target(args.target))
    };
    // Printed first, so that the id survives an interruption of this command.
    context.printer.print_note(&format!("Payment {id}"));
    match args.limits.create_client(context)?.pay_with_repeats(request).await {
        Ok(payment) => Ok(report_payment(context, &payment, &payees)),
        Err(error) if error.is_ambiguous() => Err(anyhow::Error::new(error).context(format!(
            "the payment may have been made: run the same command with `--id {id} --repeat` to \
             learn its result"
        ))),
        Err(error) => Err(error.into()),
    }
}

pub(super) fn report_payment(context: &Context, payment: &Payment, payees: &Payees) -> Outcome {
    // The exit code must tell the result even if the output is lost, or a script could pay again.
    if let Err(error) = context.printer.print_result(payment, || describe_payment(payment, payees))
    {
        context.printer.print_note(&format!("warning: {error:#}"));
    }
    match payment.status {
        PaymentStatus::Saved => Outcome::Success,
        PaymentStatus::Failed => Outcome::Negative,
        _ => Outcome::Undecided,
    }
}

fn describe_payment(payment: &Payment, payees: &Payees) -> Vec<String> {
    let subject = format!(
        "{} to {}",
        format_amount(payment.amount_cents),
        payees.format_node(payment.payee_key)
    );
    let advice =
        format!("Do not pay again; follow it with `meshpay status {} --wait`.", payment.id);
    let mut lines = vec![match payment.status {
        PaymentStatus::Saved => format!("Paid {subject}."),
        PaymentStatus::Failed => format!("Failed to pay {subject}. Nothing was paid."),
        PaymentStatus::Pending => format!("Pending: looking for a route for {subject}.\n{advice}"),
        PaymentStatus::Committed => {
            format!("Committed: {subject} will be paid, but the receipt has not arrived.\n{advice}")
        }
        PaymentStatus::Unknown => format!(
            "This wallet and the payee's have both lost history, so neither knows whether {subject} \
             was paid. Check with the payee before you pay again."
        ),
        PaymentStatus::Recovering => format!(
            "Recovering: the node restarted while it paid {subject}, and only the payee can tell \
             the result.\n{advice}"
        ),
    }];
    lines.extend(describe_memo(&payment.memo));
    if let Some(fee_cents) = payment.fee_cents {
        let path: Vec<String> = payment.path.iter().map(ToString::to_string).collect();
        lines.push(format_field("Fee", format_amount(fee_cents)));
        lines.push(format_field("Path", path.join(" > ")));
    }
    lines.extend(payment.receipt.iter().map(|receipt| format_field("Receipt", receipt)));
    if let Some(failure) = &payment.failure {
        lines.push(format_field("Reason", format!("{} ({})", failure.message, failure.reason)));
        lines.push(format_field("What to do", &failure.remedy));
    }
    lines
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
    match (id.parse(), id.parse()) {
        (Ok(id), _) => {
            let payment =
                context.create_client(wait)?.wait_for_payment(id, Wait::Final, wait).await?;
            Ok(report_payment(context, &payment, &Payees::load(context)?))
        }
        (_, Ok(id)) => show_invoice(context, id, wait).await,
        _ => bail!("{id:?} is not a payment id (32 hexadecimal digits) or an invoice id (16)"),
    }
}
