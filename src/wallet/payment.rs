//! `pay`, and a payment in other commands.

use std::time::Duration;

use meshpay_daemon::{Client, ClientError};
use meshpay_protocol::PaymentId;
use meshpay_runtime::client::{get_unix_ms, send_payment};
use meshpay_runtime::model::{
    ErrorBody, ErrorCode, Failure, PayRequest, Payment, PaymentStatus, Wait, format_amount,
};
use serde_json::json;

use super::output::{describe_memo, format_field, format_local_time};
use super::payee::Payees;
use super::quote::{read_free_cents, report_quote, request_quote, warn_of_remainder};
use super::{Context, Outcome, create_seconds_parser, parse_amount};
use crate::console::print_diagnostic;

/// How long `pay` waits past the deadline for a node that does not answer.
const PAY_RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

/// The limits of one payment.
#[derive(clap::Args)]
pub struct PaymentLimits {
    /// The most to pay relays on top [default: the fee of a recent quote, else 5% of the amount, at least 0.50]
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    pub(super) max_fee: Option<u64>,
    /// Seconds until the deadline
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = create_seconds_parser())]
    pub(super) timeout: u64,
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
    /// Send the most that the routes which answer in time can carry, and warn if that leaves money
    #[arg(long, conflicts_with = "amount")]
    all: bool,
    /// Show the amount and the fee, and pay nothing
    #[arg(long, conflicts_with = "id")]
    quote: bool,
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
    /// This --id is new: pay it although this wallet has lost history. A random id needs no option
    #[arg(long, requires = "id", conflicts_with = "repeat")]
    first: bool,
}

pub(super) async fn pay_target(context: &Context, args: PayArgs) -> anyhow::Result<Outcome> {
    let id = args.id.unwrap_or_else(|| PaymentId(rand::random()));
    let payees = Payees::load(context)?;
    let mut request = PayRequest {
        amount_cents: args.amount,
        memo: args.memo,
        is_repeat: args.repeat,
        skips_reservations: args.all,
        // A script may rerun its command unchanged, so `--first` does not prove that the id is new.
        is_first: args.id.is_none(),
        may_retry: args.first,
        sent_at_ms: Some(get_unix_ms()),
        ..args.limits.create_request(id, payees.resolve_target(args.target))
    };
    // The first request with this id has set the amount of `--all`, and changed the balance.
    let mut missing_record = None;
    if args.all && args.id.is_some() {
        let client = context.create_client(Duration::ZERO)?;
        match client.wait_for_payment(id, Wait::None, Duration::ZERO).await {
            Ok(earlier) => request.amount_cents = Some(earlier.amount_cents),
            Err(error) if args.repeat => return Err(error.into()),
            Err(ClientError::Api(error)) if error.code == ErrorCode::NotFound => {}
            Err(ClientError::Api(error)) if error.code == ErrorCode::Unrecorded => {
                missing_record = Some(ClientError::Api(error));
            }
            Err(error) => return Err(error.into()),
        }
    }
    if args.quote || args.all && request.amount_cents.is_none() {
        let (quote, free_cents) = tokio::join!(request_quote(context, &request, args.all), async {
            if args.all { read_free_cents(context).await } else { None }
        });
        let quote = quote?;
        warn_of_remainder(&quote, free_cents);
        if let Some(error) = missing_record.filter(|_| quote.failure.is_some()) {
            return Err(error.into());
        }
        if args.quote || quote.failure.is_some() {
            return report_quote(context, &quote);
        }
        request.amount_cents = Some(quote.amount_cents);
    }
    // Printed first, so that the id survives an interruption of this command.
    crate::console::print_diagnostic(format!("Payment {id}"));
    let (client, target) = (args.limits.create_client(context)?, request.target.clone());
    match send_payment(&client, request, args.first).await {
        Ok(payment) => Ok(report_payment(context, &payment, &payees)),
        Err(ClientError::Api(error)) if error.code == ErrorCode::Conflict => {
            match client.decode_target(target).await.ok().and_then(|target| target.payment) {
                Some(earlier) => report_earlier_payment(context, error, &earlier, &payees),
                None => Err(ClientError::Api(error).into()),
            }
        }
        Err(error) if error.is_ambiguous() => Err(anyhow::Error::new(error).context(format!(
            "the payment may have been made: run the same command with `--id {id} --repeat` to \
             learn its result"
        ))),
        Err(error) => Err(error.into()),
    }
}

/// Reports that a request was refused because this wallet has the `earlier` payment of its invoice.
fn report_earlier_payment(
    context: &Context,
    error: ErrorBody,
    earlier: &Payment,
    payees: &Payees,
) -> anyhow::Result<Outcome> {
    let (verb, outcome) = match earlier.status {
        PaymentStatus::Saved => ("paid", Outcome::Error),
        _ => ("began to pay", Outcome::Undecided),
    };
    let time = format_local_time(earlier.created_at);
    print_diagnostic(format!("error: You {verb} this at {time}. It was not paid again."));
    let result = json!({ "error": error, "payment": earlier });
    context.printer.print_outcome(&result, || describe_payment(earlier, payees));
    Ok(outcome)
}

pub(super) fn report_payment(context: &Context, payment: &Payment, payees: &Payees) -> Outcome {
    context.printer.print_outcome(payment, || describe_payment(payment, payees));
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
            format!(
                "Committed: {subject} is on its way, and the receipt has not arrived.\n{advice}"
            )
        }
        PaymentStatus::Unknown => format!(
            "This wallet and the payee have both lost history, and cannot tell whether an earlier \
             request with this id paid {subject}. Check with the payee; to pay, leave out --id."
        ),
        PaymentStatus::Recovering => format!(
            "Recovering: the node restarted or has lost history, and waits for its peers or the \
             payee to show whether {subject} was paid.\n{advice}"
        ),
    }];
    lines.extend(describe_memo(&payment.memo));
    if let Some(fee_cents) = payment.fee_cents {
        let path: Vec<String> = payment.path.iter().map(ToString::to_string).collect();
        lines.push(format_field("Fee", format_amount(fee_cents)));
        lines.push(format_field("Path", path.join(" > ")));
        if payment.part_count > 1 {
            lines.push(format_field(
                "Parts",
                format!("{}; the path is the largest's", payment.part_count),
            ));
        }
    }
    let reservation_ids = payment.parts.iter().filter_map(|part| part.reservation_id);
    lines.extend(reservation_ids.map(|id| format_field("Reservation", id)));
    let hubs = payment.parts.iter().filter_map(|it| it.path.first().zip(it.hub_reservation_id));
    lines
        .extend(hubs.map(|(hub, id)| format_field("Hub", format!("{hub}, from reservation {id}"))));
    lines.extend(payment.receipt.iter().map(|receipt| format_field("Receipt", receipt)));
    lines.extend(payment.failure.iter().flat_map(describe_failure));
    lines
}

pub(super) fn describe_failure(failure: &Failure) -> [String; 2] {
    [
        format_field("Reason", format!("{} ({})", failure.message, failure.reason)),
        format_field("What to do", &failure.remedy),
    ]
}
