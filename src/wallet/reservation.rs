//! `reservation open`, `list` and `close`, and reservations in `balance`.

use std::time::{Duration, Instant};

use meshpay_daemon::Client;
use meshpay_protocol::ReservationId;
use meshpay_runtime::model::{
    Reservation, ReservationPhase, ReservationRequest, format_amount, get_variant_name,
};

use super::output::{format_field, format_local_date, format_table};
use super::payee::Payees;
use super::payment::PaymentLimits;
use super::{Context, Outcome, parse_amount};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long past the timeout `open` waits, so that it sees the node give up.
const RESULT_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct ReservationArgs {
    #[command(subcommand)]
    command: ReservationCommand,
}

#[derive(clap::Subcommand)]
enum ReservationCommand {
    /// Set money aside at a payee, so that paying it later needs no other device
    Open {
        /// The payee's address (mpa1...) or saved name
        payee: String,
        /// The amount, such as 20.00
        #[arg(value_parser = parse_amount)]
        amount: u64,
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
}

pub(super) async fn manage_reservations(
    context: &Context,
    args: ReservationArgs,
) -> anyhow::Result<Outcome> {
    let (client, payees) = (context.create_client(Duration::ZERO)?, Payees::load(context)?);
    let (reservation, is_opening) = match args.command {
        ReservationCommand::Open { payee, amount, limits } => {
            let request = ReservationRequest {
                target: payees.resolve_target(payee),
                amount_cents: amount,
                max_fee_cents: limits.max_fee,
                timeout_ms: Some(limits.timeout * 1000),
            };
            let reservation = client.open_reservation(&request).await?;
            let timeout = Duration::from_secs(limits.timeout) + RESULT_DELAY;
            (wait_for_opening(&client, reservation, timeout).await, true)
        }
        ReservationCommand::Close { id } => (client.close_reservation(id).await?, false),
        ReservationCommand::List => {
            let reservations = client.list_reservations().await?;
            context.printer.print_result(&reservations, || {
                vec![format_reservations(&reservations, &payees)]
            })?;
            return Ok(Outcome::Success);
        }
    };
    context.printer.print_result(&reservation, || {
        let failure = reservation.failure.iter().flat_map(|failure| {
            let reason = format!("{} ({})", failure.message, failure.reason);
            [format_field("Reason", reason), format_field("What to do", &failure.remedy)]
        });
        [describe_reservation(&reservation, &payees)].into_iter().chain(failure).collect()
    })?;
    Ok(match reservation.phase {
        ReservationPhase::Opening => Outcome::Undecided,
        phase if is_opening && phase != ReservationPhase::Open => Outcome::Negative,
        _ => Outcome::Success,
    })
}

/// Returns the last view of `reservation`, which is still opening after `timeout` or an error.
async fn wait_for_opening(
    client: &Client,
    mut reservation: Reservation,
    timeout: Duration,
) -> Reservation {
    let start = Instant::now();
    while reservation.phase == ReservationPhase::Opening && start.elapsed() < timeout {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Ok(reservations) = client.list_reservations().await else { continue };
        let closed = Reservation { phase: ReservationPhase::Closed, ..reservation };
        reservation = reservations.into_iter().find(|it| it.id == closed.id).unwrap_or(closed);
    }
    reservation
}

pub(super) fn describe_reservation(reservation: &Reservation, payees: &Payees) -> String {
    let Reservation { id, amount_cents, available_cents, .. } = *reservation;
    let (peer, [amount, available]) = (
        payees.format_node(reservation.peer_key),
        [amount_cents, available_cents].map(format_amount),
    );
    let subject =
        format!("Reservation {id} {} {peer}", if reservation.is_outgoing { "at" } else { "of" });
    match reservation.phase {
        ReservationPhase::Opening => format!("{subject} for {amount} is on its way to the payee."),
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
            format!(
                "{} {}",
                if it.is_outgoing { "at" } else { "of" },
                payees.format_node(it.peer_key)
            ),
            format_amount(it.available_cents),
            format_amount(it.paid_cents),
            format_amount(it.unredeemed_cents),
            get_variant_name(it.phase) + &reason.unwrap_or_default(),
            format_local_date(it.expires_at),
        ]
    });
    format_table(
        ["RESERVATION", "WITH", "LEFT", "PAID", "UNREDEEMED", "PHASE", "EXPIRES"],
        &[2, 3, 4],
        rows,
    )
}
