//! `invoice` and `invoices`, and an invoice in `status` and `cancel`.

use std::time::Duration;

use meshpay_daemon::Client;
use meshpay_protocol::InvoiceId;
use meshpay_protocol::limits::MAX_TIMEOUT;
use meshpay_runtime::model::{
    HistoryQuery, Invoice, InvoiceRequest, InvoiceStatus, format_amount, get_variant_name,
};

use super::output::{describe_memo, escape_text, format_field, format_local_time, format_table};
use super::overview::format_scannable_text;
use super::payee::Payees;
use super::{Context, Outcome, create_seconds_parser, parse_amount};

const CHECKING_POLL_INTERVAL: Duration = Duration::from_secs(1);
const CHECKING_TEXT: &str = "A payment may be under way, or may have arrived before a restart.";

#[derive(clap::Args)]
pub struct InvoiceArgs {
    /// The amount, such as 2.50 or 250c
    #[arg(value_parser = parse_amount)]
    amount: u64,
    /// What the payment is for; the payer sees it. 40 characters of most scripts fit
    #[arg(long)]
    memo: Option<String>,
    /// Seconds until the invoice expires
    #[arg(long, value_name = "SECONDS", default_value_t = 600, value_parser = create_seconds_parser())]
    lifetime: u64,
    /// Finish the sale of this invoice, as after a restart. No wallet pays both
    #[arg(long, value_name = "ID")]
    replaces: Option<InvoiceId>,
    /// Also print a QR code
    #[arg(long, conflicts_with = "json")]
    qr: bool,
    /// Wait until the invoice is final
    #[arg(long)]
    wait: bool,
}

pub(super) async fn create_invoice(
    context: &Context,
    args: InvoiceArgs,
) -> anyhow::Result<Outcome> {
    let (memo, lifetime_s) = (args.memo.unwrap_or_default(), Some(args.lifetime));
    let request =
        InvoiceRequest { amount_cents: args.amount, memo, lifetime_s, replaces: args.replaces };
    let client = context.create_client(Duration::ZERO)?;
    let takings = client.get_takings(0..0).await?;
    let invoice = client.create_invoice(&request).await?;
    if invoice.status == InvoiceStatus::Paid {
        return report_invoice(context, &invoice);
    }
    // A sleeping phone knows its reachable channels only after the request that wakes it.
    let info = client.get_info().await?;
    let limit_cents = info.balance.max_receivable_cents;
    let is_explained = limit_cents == 0 && !info.warnings.is_empty();
    let limit_warning = (args.amount > limit_cents && !is_explained).then(|| {
        let has_reservations = info.balance.reserved_by_payers_cents > 0;
        let exception = match (info.balance.max_private_receivable_cents, has_reservations) {
            (1.., _) => ", except from a reservation or a private channel",
            (0, true) => ", except from a reservation",
            (0, false) => "",
        };
        format!("Your channels can receive at most {} now{exception}.", format_amount(limit_cents))
    });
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

pub(super) async fn show_invoice(
    context: &Context,
    id: InvoiceId,
    wait: Duration,
) -> anyhow::Result<Outcome> {
    let client = context.create_client(wait)?;
    let invoice = tokio::select! {
        invoice = client.wait_for_invoice(id, wait) => invoice?,
        never = announce_checking(context, &client, id) => match never {},
    };
    report_invoice(context, &invoice)
}

/// Tells a waiting vendor once that the invoice is being checked.
async fn announce_checking(
    context: &Context,
    client: &Client,
    id: InvoiceId,
) -> std::convert::Infallible {
    loop {
        tokio::time::sleep(CHECKING_POLL_INTERVAL).await;
        let invoice = client.wait_for_invoice(id, Duration::ZERO).await;
        if let Ok(invoice) = invoice
            && invoice.sale_status.unwrap_or(invoice.status) == InvoiceStatus::Checking
        {
            context.printer.print_note(&format!(
                "Checking. {CHECKING_TEXT} {}",
                describe_replacement(&invoice)
            ));
            return std::future::pending().await;
        }
    }
}

fn describe_replacement(invoice: &Invoice) -> String {
    match invoice.replacement {
        Some(id) => format!("Invoice {id} replaces it."),
        None => format!(
            "To finish the sale without a second payment, run `meshpay invoice {} --replaces {}`.",
            format_amount(invoice.amount_cents),
            invoice.id
        ),
    }
}

pub(super) fn report_invoice(context: &Context, invoice: &Invoice) -> anyhow::Result<Outcome> {
    let sale_status = invoice.sale_status.unwrap_or(invoice.status);
    let (outcome, advice) = match sale_status {
        InvoiceStatus::Paid => (Outcome::Success, None),
        _ if invoice.sale_receipt.is_some() => {
            (Outcome::Success, Some("The sale is paid, by another of its invoices."))
        }
        InvoiceStatus::Expired | InvoiceStatus::Cancelled => (Outcome::Negative, None),
        InvoiceStatus::Open => (Outcome::Undecided, None),
        InvoiceStatus::Checking => (Outcome::Undecided, Some(CHECKING_TEXT)),
        InvoiceStatus::Unknown => (
            Outcome::Undecided,
            Some("This wallet cannot tell whether it was paid before a restart."),
        ),
    };
    let payees = Payees::load(context)?;
    context.printer.print_outcome(invoice, || {
        let (amount, status) =
            (format_amount(invoice.amount_cents), get_variant_name(invoice.status));
        let mut lines = vec![format!("Invoice {} for {amount} is {status}.", invoice.id)];
        lines.extend(invoice.sale_status.map(|status| {
            format!("An earlier invoice of its sale is {}.", get_variant_name(status))
        }));
        lines.extend(advice.map(str::to_owned).into_iter().chain(describe_memo(&invoice.memo)));
        let is_undecided = matches!(sale_status, InvoiceStatus::Checking | InvoiceStatus::Unknown);
        lines.extend(
            (is_undecided || invoice.replacement.is_some()).then(|| describe_replacement(invoice)),
        );
        if let Some(receipt) = invoice.receipt.as_ref().or(invoice.sale_receipt.as_ref()) {
            lines.push(format_field("Payer", payees.format_node(receipt.payer_key)));
            lines.push(format_field("Receipt", &receipt.text));
        }
        lines
    });
    Ok(outcome)
}

#[derive(clap::Args)]
pub struct ListArgs {
    /// The number of invoices, newest first
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..=HistoryQuery::MAX_LIMIT as i64))]
    limit: u16,
    /// Only older invoices; the end of a list gives the number
    #[arg(long, value_name = "SEQUENCE")]
    before: Option<u64>,
}

pub(super) async fn list_invoices(context: &Context, args: ListArgs) -> anyhow::Result<Outcome> {
    let client = context.create_client(Duration::ZERO)?;
    let page = client.list_invoices(args.before, args.limit.into()).await?;
    context.printer.print_result(&page, || {
        let rows = page.invoices.iter().map(|invoice| {
            [
                format_local_time(invoice.created_at),
                invoice.id.to_string(),
                format_amount(invoice.amount_cents),
                get_variant_name(invoice.status),
                escape_text(&invoice.memo),
            ]
        });
        vec![format_table(["TIME", "INVOICE", "AMOUNT", "STATUS", "MEMO"], &[2], rows)]
    })?;
    if let Some(before) = page.next_before {
        context.printer.print_note(&format!("Older invoices: add --before {before}"));
    }
    Ok(Outcome::Success)
}
