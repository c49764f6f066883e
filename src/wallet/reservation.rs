//! `reservation open`, `list` and `close`, and reservations in `balance`.

use std::time::{Duration, Instant};

use meshpay_daemon::{Client, ClientError};
use meshpay_protocol::text::{Invoice, Target};
use meshpay_protocol::{FailureReason, ReservationId};
use meshpay_runtime::model::{
    ErrorBody, ErrorCode, QuoteRequest, Reservation, ReservationPhase, ReservationRequest, Text,
    format_amount, get_variant_name,
};

use super::output::{format_local_date, format_table};
use super::payee::Payees;
use super::payment::{PaymentLimits, describe_failure};
use super::{Context, Outcome, parse_amount};

const FIRST_POLL_DELAY: Duration = Duration::from_millis(5);
const MAX_POLL_DELAY: Duration = Duration::from_millis(100);
/// How long past the timeout `open` waits, so that it sees the node give up.
const RESULT_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct ReservationArgs {
    #[command(subcommand)]
    command: ReservationCommand,
}

#[derive(clap::Subcommand)]
enum ReservationCommand {
    /// Set money aside at a payee or a hub, so that later payments need no relay on the way there
    Open {
        /// The payee's address (mpa1...) or saved name
        payee: String,
        /// The amount, such as 20.00
        #[arg(value_parser = parse_amount)]
        amount: u64,
        /// Use the payee as a hub: the money pays anyone whom it can reach, but not the payee itself
        #[arg(long)]
        hub: bool,
        #[command(flatten)]
        limits: PaymentLimits,
    },
    /// List your reservations, and those of your customers
    List,
    /// Return the unspent money to the payer; either end may ask
    Close {
        /// The reservation's id
        id: ReservationId,
    },
    /// Show or set whether the wallet opens reservations by itself
    Automatic {
        /// The new setting, which survives restarts
        #[arg(value_parser = ["on", "off"])]
        setting: Option<String>,
    },
}

pub(super) async fn manage_reservations(
    context: &Context,
    args: ReservationArgs,
) -> anyhow::Result<Outcome> {
    let (client, payees) = (context.create_client(Duration::ZERO)?, Payees::load(context)?);
    let (reservation, is_opening) = match args.command {
        ReservationCommand::Open { payee, amount, hub, limits } => {
            let request = ReservationRequest {
                target: payees.resolve_target(payee),
                amount_cents: amount,
                max_fee_cents: limits.max_fee,
                timeout_ms: Some(limits.timeout * 1000),
                sent_at_ms: None,
                is_hub: hub,
            };
            let reservation = client.open_reservation(&request).await?;
            let timeout = Duration::from_secs(limits.timeout) + RESULT_DELAY;
            let mut listed = wait_for_openings(&client, &[reservation.id], timeout).await?.pop();
            if let Some(failure) = listed.as_mut().and_then(|it| it.failure.as_mut())
                && failure.reason == FailureReason::NoLiquidity.as_str()
                && let Some(cents) = find_reservable_cents(&client, request.target).await
                && (1..amount).contains(&cents)
            {
                failure.set_next_step(Text::ReserveUpTo { amount_cents: cents });
            }
            (listed.unwrap_or(Reservation { phase: ReservationPhase::Closed, ..reservation }), true)
        }
        ReservationCommand::Close { id } => (client.close_reservation(id).await?, false),
        ReservationCommand::Automatic { setting } => {
            let info = match setting {
                Some(setting) => client.set_automatic_reservations(setting == "on").await?,
                None => client.get_info().await?,
            };
            let is_enabled = info.has_automatic_reservations;
            let state = if is_enabled { "on" } else { "off" };
            context.printer.print_outcome(&serde_json::json!({ "is_enabled": is_enabled }), || {
                vec![format!("Automatic reservations are {state}.")]
            });
            return Ok(Outcome::Success);
        }
        ReservationCommand::List => {
            let reservations = client.list_reservations().await?;
            context.printer.print_result(&reservations, || {
                vec![format_reservations(&reservations, &payees)]
            })?;
            return Ok(Outcome::Success);
        }
    };
    context.printer.print_outcome(&reservation, || {
        let failure = reservation.failure.iter().flat_map(describe_failure);
        [describe_reservation(&reservation, &payees)].into_iter().chain(failure).collect()
    });
    Ok(match reservation.phase {
        ReservationPhase::Opening => Outcome::Undecided,
        phase if is_opening && phase != ReservationPhase::Open => Outcome::Negative,
        _ => Outcome::Success,
    })
}

async fn find_reservable_cents(client: &Client, target: String) -> Option<u64> {
    let (Target::Address(payee) | Target::Invoice(Invoice { payee, .. })) = target.parse().ok()?;
    let request = QuoteRequest {
        target: payee.to_string(),
        amount_cents: None,
        max_fee_cents: None,
        batch_id: None,
        search_timeout_ms: None,
    };
    client.create_quote(&request).await.ok()?.reservable_cents
}

/// Returns those of the reservations `ids` that the node lists, once none is opening or after
/// `timeout`. One that is not listed has been closed.
pub(super) async fn wait_for_openings(
    client: &Client,
    ids: &[ReservationId],
    timeout: Duration,
) -> Result<Vec<Reservation>, ClientError> {
    let (start, mut delay) = (Instant::now(), FIRST_POLL_DELAY);
    loop {
        let own = client.list_reservations().await.map(|all| {
            Vec::from_iter(all.into_iter().filter(|it| it.is_outgoing && ids.contains(&it.id)))
        });
        let is_opening = |it: &Reservation| it.phase == ReservationPhase::Opening;
        if own.as_ref().is_ok_and(|own| !own.iter().any(is_opening)) || start.elapsed() > timeout {
            // The node took the request before this error, so a reservation may open.
            return own
                .map_err(|cause| ClientError::Api(ErrorBody::new(ErrorCode::Interrupted, cause)));
        }
        tokio::time::sleep(delay).await;
        delay = MAX_POLL_DELAY.min(delay * 2);
    }
}

fn describe_peer(reservation: &Reservation, payees: &Payees) -> String {
    let peer = payees.format_node(reservation.peer_key);
    match (reservation.is_outgoing, reservation.is_hub) {
        (true, false) => format!("at {peer}"),
        (true, true) => format!("at hub {peer}"),
        (false, false) => format!("of {peer}"),
        (false, true) => format!("of {peer}, to pass on"),
    }
}

pub(super) fn describe_reservation(reservation: &Reservation, payees: &Payees) -> String {
    let Reservation { id, amount_cents, available_cents, .. } = *reservation;
    let [amount, available] = [amount_cents, available_cents].map(format_amount);
    let kind = if reservation.is_automatic { "Automatic reservation" } else { "Reservation" };
    let subject = format!("{kind} {id} {}", describe_peer(reservation, payees));
    match reservation.phase {
        ReservationPhase::Opening => {
            format!("{subject} for {amount} waits for the payee to accept it. Nothing is paid.")
        }
        ReservationPhase::Open => {
            let expiry = format_local_date(reservation.expires_at);
            format!("{subject} is open until {expiry}, with {available} of {amount} left.")
        }
        ReservationPhase::Closing => {
            format!("{subject} is closing. The unspent money returns once the route is in contact.")
        }
        ReservationPhase::Closed => format!("{subject} is closed."),
        ReservationPhase::Failed => format!("{subject} for {amount} has failed."),
    }
}

fn format_reservations(reservations: &[Reservation], payees: &Payees) -> String {
    if reservations.is_empty() {
        return "No reservations.".into();
    }
    let rows = reservations.iter().map(|it| {
        let reason = it.failure.as_ref().map(|failure| format!(" ({})", failure.reason));
        [
            it.id.to_string(),
            describe_peer(it, payees),
            format_amount(it.available_cents),
            format_amount(it.paid_cents),
            format_amount(it.unredeemed_cents),
            get_variant_name(it.phase)
                + &reason.unwrap_or_default()
                + if it.is_automatic { ", automatic" } else { "" },
            format_local_date(it.expires_at),
        ]
    });
    format_table(
        ["RESERVATION", "WITH", "LEFT", "PAID", "UNREDEEMED", "PHASE", "EXPIRES"],
        &[2, 3, 4],
        rows,
    )
}
