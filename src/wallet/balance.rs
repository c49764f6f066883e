//! `balance`: what the wallet owns, what it can pay now and to whom, and what waits for what.

use std::time::Duration;

use meshpay_runtime::model::{Funds, format_amount, get_variant_name};

use super::output::{format_field, format_local_time, format_table};
use super::overview::{describe_locks, describe_warnings};
use super::payee::Payees;
use super::reservation::describe_reservation;
use super::{Context, NoArgs, Outcome};

/// The most peers, reservations and locks that are listed each. A kiosk has thousands.
const MAX_LISTED_COUNT: usize = 12;

pub(super) async fn show_balance(context: &Context, _: NoArgs) -> anyhow::Result<Outcome> {
    let client = context.create_client(Duration::ZERO)?;
    let funds = client.get_funds().await?;
    let mut lines = Vec::new();
    if !context.printer.is_json {
        let (channels, reservations) =
            tokio::try_join!(client.list_channels(), client.list_reservations())?;
        let payees = Payees::load(context)?;
        let own = reservations.iter().filter(|it| it.is_outgoing && it.failure.is_none());
        let sections = [
            describe_totals(&funds),
            describe_limits(&funds, &payees),
            describe_parts(&funds),
            describe_peers(&funds, &payees),
            limit_lines(own.map(|it| describe_reservation(it, &payees)), "reservation list"),
            limit_lines(channels.iter().flat_map(describe_locks), "channel list"),
            describe_warnings(&funds.warnings).collect(),
        ];
        let sections = sections.iter().filter(|it| !it.is_empty()).map(|it| it.join("\n"));
        lines.push(Vec::from_iter(sections).join("\n\n"));
    }
    context.printer.print_result(&funds, || lines)?;
    Ok(Outcome::Success)
}

/// Returns the first of `lines`, and names the `command` that shows the others.
fn limit_lines(mut lines: impl Iterator<Item = String>, command: &str) -> Vec<String> {
    let mut first = Vec::from_iter(lines.by_ref().take(MAX_LISTED_COUNT));
    first.extend(describe_rest(lines.count(), command));
    first
}

fn describe_rest(count: usize, command: &str) -> Option<String> {
    (count > 0).then(|| format!("`meshpay {command}` shows {count} more."))
}

fn describe_amount(label: &str, cents: u64, scope: &str) -> String {
    format_field(label, format_amount(cents) + scope)
}

fn describe_totals(Funds { balance, unconfirmed_sources, .. }: &Funds) -> Vec<String> {
    let mut lines =
        Vec::from_iter(balance.owned_cents.map(|it| describe_amount("You own", it, "")));
    lines.push(describe_amount("In channels", balance.channel_funds_cents, " with reservations"));
    lines.push(match balance.account_time.map(format_local_time) {
        Some(time) => {
            describe_amount("At the ledger", balance.account_cents, &format!(" as of {time}"))
        }
        None => format_field("At the ledger", "not known"),
    });
    lines.extend(unconfirmed_sources.iter().cloned());
    lines
}

fn describe_limits(Funds { balance, peers, .. }: &Funds, payees: &Payees) -> Vec<String> {
    let hub_cents = balance.payable_through_hubs_cents;
    let scope = match balance.payable_cents.saturating_sub(balance.max_sendable_cents + hub_cents) {
        0 => " to anyone".into(),
        cents => format!(" to anyone, by taking {} back from reservations", format_amount(cents)),
    };
    let mut lines = vec![describe_amount("Can pay now", balance.payable_cents, &scope)];
    lines.extend((hub_cents > 0).then(|| {
        describe_amount("", hub_cents, " of that through hubs, to anyone whom they can reach")
    }));
    lines.extend(peers.iter().filter(|it| it.reserved_cents > 0).take(MAX_LISTED_COUNT).map(
        |peer| {
            let condition = if peer.takes_vouchers { "" } else { ", but not now: see its contact" };
            let scope =
                format!(" to {} from reservations{condition}", payees.format_node(peer.key));
            describe_amount("", peer.reserved_cents, &scope)
        },
    ));
    lines.push(describe_amount("Can receive", balance.max_receivable_cents, " from anyone"));
    let suspended_cents = balance.suspended_by_restart_cents;
    for (cents, condition) in [
        (balance.reserved_by_payers_cents.saturating_sub(suspended_cents), ""),
        (suspended_cents, ", but not until your channel peer has answered"),
    ] {
        if cents > 0 {
            lines.push(describe_amount(
                "",
                cents,
                &format!(" from customers' reservations{condition}"),
            ));
        }
    }
    lines
}

fn describe_parts(funds: &Funds) -> Vec<String> {
    let rows = (funds.parts.iter())
        .map(|it| [it.label.clone(), format_amount(it.amount_cents), it.explanation.clone()]);
    Vec::from_iter((rows.len() > 0).then(|| format_table(["YOUR MONEY", "AMOUNT", ""], &[1], rows)))
}

fn describe_peers(Funds { peers, .. }: &Funds, payees: &Payees) -> Vec<String> {
    let rows = peers.iter().take(MAX_LISTED_COUNT).map(|peer| {
        [
            payees.format_node(peer.key),
            match peer.kind {
                Some(kind) => get_variant_name(kind),
                None if peer.hub_cents > 0 => "hub".into(),
                None => "payee".into(),
            },
            format_amount(peer.balance_cents),
            format_amount(peer.reserved_cents + peer.hub_cents),
            peer.contact.clone(),
        ]
    });
    let header = ["PEER", "KIND", "CHANNEL", "RESERVED", "CONTACT"];
    let table = (!peers.is_empty()).then(|| format_table(header, &[2, 3], rows));
    let rest = describe_rest(peers.len().saturating_sub(MAX_LISTED_COUNT), "balance --json");
    table.into_iter().chain(rest).collect()
}
