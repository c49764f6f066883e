//! `prepare`: reserves money for an outage while the internet still works.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use meshpay_protocol::text::{Contact, Target};
use meshpay_runtime::model::{
    Channel, ChannelPhase, PastPurchase, PlannedReservation, Preparation, PrepareRequest,
    Reservation, ReservationPhase, format_amount, get_variant_name,
};
use serde_json::json;

use super::output::format_table;
use super::payee::Payees;
use super::reservation::wait_for_openings;
use super::{Context, Outcome, create_seconds_parser};
use crate::money_table::{Columns, read_money_table};

const COLUMNS: Columns<1> = Columns {
    required: &["address", "amount"],
    optional: &[],
    labels: &["name"],
    amounts: ["amount"],
};

#[derive(clap::Args)]
pub struct PrepareArgs {
    /// A CSV file of purchases that were not paid with this wallet, one a row, with the columns
    /// address (or a saved payee's name there) and amount
    #[arg(long, value_name = "FILE")]
    purchases: Option<PathBuf>,
    /// Show where the wallet would reserve and how much, and reserve nothing
    #[arg(long)]
    dry_run: bool,
    /// Seconds to wait for the reservations to open; the node goes on trying after that
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = create_seconds_parser())]
    timeout: u64,
}

fn read_purchases(path: &Path, payees: &Payees) -> anyhow::Result<Vec<PastPurchase>> {
    let mut purchases = Vec::new();
    read_money_table(path, &COLUMNS, |row, [amount]| {
        let payee = payees.resolve_target(row.get_text("address").to_owned());
        payee.parse::<Target>().map_err(|cause| format!("address is {payee:.20?}: {cause}"))?;
        if amount.0 == 0 {
            return Err(format!("amount is {:.20?}: expected more than 0", row.get_text("amount")));
        }
        purchases.push(PastPurchase { payee, amount_cents: amount.0 });
        Ok(())
    })?;
    Ok(purchases)
}

pub(super) async fn prepare_wallet(
    context: &Context,
    args: PrepareArgs,
) -> anyhow::Result<Outcome> {
    let (client, payees) = (context.create_client(Duration::ZERO)?, Payees::load(context)?);
    let purchases = args.purchases.map(|path| read_purchases(&path, &payees)).transpose()?;
    let request =
        PrepareRequest { purchases: purchases.unwrap_or_default(), is_dry_run: args.dry_run };
    let plan = client.prepare_for_outage(&request).await?;
    let ids = plan.reservations.iter().filter_map(|planned| planned.id);
    let ids = Vec::from_iter(ids.filter(|_| !args.dry_run));
    let results = wait_for_openings(&client, &ids, Duration::from_secs(args.timeout)).await?;
    let direct_channels = match plan.reservations[..] {
        [] => list_direct_channels(client.list_channels().await?, &request.purchases),
        _ => Vec::new(),
    };
    context.printer.print_outcome(&json!({ "plan": plan, "results": results }), || {
        describe_preparation(&plan, &results, &direct_channels, &payees, args.dry_run)
    });
    let count_phase = |phase| results.iter().filter(|it| it.phase == phase).count();
    let is_unfunded = plan.reservations.is_empty() && plan.unfunded_payee_count > 0;
    Ok(match count_phase(ReservationPhase::Opening) {
        0 if is_unfunded && !args.dry_run => Outcome::Negative,
        0 if count_phase(ReservationPhase::Open) == ids.len() => Outcome::Success,
        0 => Outcome::Negative,
        _ => Outcome::Undecided,
    })
}

/// Selects those of `channels` that can pay a vendor: a private channel's peer, or a payee of `purchases`.
fn list_direct_channels(mut channels: Vec<Channel>, purchases: &[PastPurchase]) -> Vec<Channel> {
    let contacts = purchases.iter().filter_map(|it| it.payee.parse::<Contact>().ok());
    let keys: HashSet<_> = contacts.map(|contact| contact.key).collect();
    channels.retain(|channel| {
        matches!(channel.phase, ChannelPhase::Open | ChannelPhase::Resuming)
            && channel.own_balance_cents > 0
            && (channel.is_private || keys.contains(&channel.peer_key))
    });
    channels
}

fn describe_preparation(
    plan: &Preparation,
    results: &[Reservation],
    direct_channels: &[Channel],
    payees: &Payees,
    is_dry_run: bool,
) -> Vec<String> {
    let find_result =
        |planned: &PlannedReservation| results.iter().find(|result| Some(result.id) == planned.id);
    let describe_state = |planned: &PlannedReservation| match find_result(planned) {
        Some(result) => get_variant_name(result.phase),
        None if planned.id.is_some() && is_dry_run => "opening".into(),
        None if planned.id.is_some() => "closed".into(),
        None if planned.amount_cents > 0 => "planned".into(),

        None => "unchanged".into(),
    };
    let rows = plan.reservations.iter().map(|planned| {
        [
            payees.format_node(planned.payee_key) + if planned.is_hub { " (hub)" } else { "" },
            planned.purchase_count.to_string(),
            format_amount(planned.existing_cents),
            // The node halves an amount for which no route has room.
            format_amount(find_result(planned).map_or(planned.amount_cents, |it| it.amount_cents)),
            describe_state(planned),
        ]
    });
    let mut lines = vec![match plan.reservations.len() {
        0 if plan.unfunded_payee_count == 0 && !direct_channels.is_empty() => {
            let rows = direct_channels.iter().map(|channel| {
                [payees.format_node(channel.peer_key), format_amount(channel.own_balance_cents)]
            });
            let table = format_table(["PAYEE", "BALANCE"], &[1], rows);
            format!("Your channels pay these vendors without a reservation:\n{table}")
        }
        0 if plan.budget_cents == 0 => {
            "This wallet has no money in an open channel to reserve.".into()
        }
        0 if plan.unfunded_payee_count > 0 => "Other reservations use up the budget.".into(),
        0 => "This wallet knows of no vendor yet. Name yours with --purchases FILE.".into(),
        _ => format_table(["PAYEE", "PURCHASES", "RESERVED", "ADDED", "STATE"], &[1, 2, 3], rows),
    }];
    lines.extend(results.iter().filter_map(|result| {
        let (payee, failure) = (payees.format_node(result.peer_key), result.failure.as_ref()?);
        Some(format!("{payee}: {} {}", failure.message, failure.remedy))
    }));
    lines.extend(results.iter().any(|result| result.failure.is_some()).then(|| {
        "Where a relay had no room, a repeat of this command tries a smaller amount.".into()
    }));
    lines.extend((plan.unfunded_payee_count > 0).then(|| {
        let (budget, payee_count) = (format_amount(plan.budget_cents), plan.unfunded_payee_count);
        format!("The budget of {budget} has no room for {payee_count} of your past payees.")
    }));
    lines.extend((plan.vendor_budget_cents > 0).then(|| {
        let budget = format_amount(plan.vendor_budget_cents);
        format!(
            "Up to {budget} more goes to vendors that your channel peers name within 15 minutes."
        )
    }));
    lines.push(plan.room.explanation.clone());
    lines.extend(is_dry_run.then(|| "Nothing was reserved.".into()));
    lines
}
