//! Why a search cannot succeed, and at which node.

use std::collections::BTreeSet;

use meshpay_base::Address;
use meshpay_protocol::{Amount, FailureReason, ReleaseCause};

use super::attempts::Attempt;
use super::failures::Failures;
use super::flow::Flow;
use super::plan::Plan;
use super::step::{SearchContext, iter_hops};
use crate::fees::{Part, sum_fees};
use crate::path::{BLOCKED, Hop};

/// The reason why no own channel covers the amount now, if none does.
pub fn diagnose_own_channels(step: &SearchContext<'_>) -> Option<FailureReason> {
    let Some(channel_balance) = step.iter_open_channels().map(|own| own.outbound).max() else {
        return Some(FailureReason::NoChannel);
    };
    let (fee, balance) = (Amount::ZERO, step.sum_balances());
    (channel_balance < step.order.amount).then_some(FailureReason::InsufficientFunds {
        fee,
        balance,
        channel_balance,
    })
}

/// Names the first hop of `attempts` if no first hop of one has countersigned.
pub fn diagnose_open_attempts(step: &SearchContext<'_>, attempts: &[Attempt]) -> FailureReason {
    let is_silent =
        |it: &Attempt| step.find_own_channel(it.route[0]).is_some_and(|own| own.is_pending);
    match attempts.first().filter(|_| attempts.iter().all(is_silent)) {
        Some(attempt) => step
            .describe_hop_failure([step.get_payer(), attempt.route[0]], ReleaseCause::Unreachable),
        None => FailureReason::Timeout,
    }
}

/// Names the first hop of `path` that has no live radio path.
pub fn diagnose_carried_hop(
    step: &SearchContext<'_>,
    plan: &Plan,
    path: &[Hop],
) -> Option<FailureReason> {
    let hop = plan.get_hop_ends(path[plan.find_carried_hop(path)?]);
    Some(step.describe_hop_failure(hop, ReleaseCause::Unreachable))
}

/// Why no route of `plan` carried the whole amount.
pub fn diagnose_routes(
    step: &SearchContext<'_>,
    plan: &Plan,
    failures: &Failures,
) -> FailureReason {
    let full_hop = find_full_payee_channel(step, plan, failures);
    let failed_hop = (full_hop.map(|hop| (hop, ReleaseCause::NoLiquidity)))
        .or_else(|| failures.iter_hops().next())
        .or_else(|| find_blocked_hop(step, plan));
    match failed_hop {
        Some((hop, cause)) => step.describe_hop_failure(hop, cause),
        None if plan.is_connected() => FailureReason::Timeout,
        None => FailureReason::NoRoute,
    }
}

/// Whether only the payee can name its channels, and the mesh cannot reach it now. That says nothing
/// about its routes.
pub fn awaits_payee(step: &SearchContext<'_>, plan: &Plan) -> bool {
    plan.graph.find_vertex(step.order.payee).is_none()
        && !step.radio.estimate_path(step.order.payee).may_be_live()
}

/// A hop into the payee, if a report or a release shows each of them short of the amount.
pub fn find_full_payee_channel(
    step: &SearchContext<'_>,
    plan: &Plan,
    failures: &Failures,
) -> Option<[Address; 2]> {
    plan.iter_last_hops().try_fold(None, |_, hop| {
        let ends = plan.get_hop_ends(hop);
        let is_full = plan.get_max_balance(hop) < step.order.amount
            || failures.iter_hops().any(|failed| failed == (ends, ReleaseCause::NoLiquidity));
        is_full.then_some(Some(ends))
    })?
}

/// The hop that rules out the best path.
fn find_blocked_hop(step: &SearchContext<'_>, plan: &Plan) -> Option<([Address; 2], ReleaseCause)> {
    let payer = step.get_payer();
    let mut channels = step.iter_open_channels();
    if let Some(own) = channels.find(|own| own.is_resuming && own.outbound >= plan.amount) {
        return Some(([payer, own.peer], ReleaseCause::Unreachable));
    }
    if let Some(path) = plan.find_path(&plan.costs) {
        let hop = path[plan.find_carried_hop(&path)?];
        return Some((plan.get_hop_ends(hop), ReleaseCause::Unreachable));
    }
    let path = plan.find_unfunded_path()?;
    let index = path.iter().position(|hop| plan.costs[hop.edge][hop.side] == BLOCKED)?;
    let hop = plan.get_hop_ends(path[index]);
    // A split leaves out a channel whose peer is absent, whatever its balance.
    let is_funded = || step.find_own_channel(hop[1]).is_some_and(|own| own.can_send(plan.amount));
    if index == 0 && is_funded() && !plan.may_be_live(hop[1]) {
        return Some((hop, ReleaseCause::Unreachable));
    }
    let is_open = index > 0 || step.iter_open_channels().any(|own| own.peer == hop[1]);
    Some((hop, if is_open { ReleaseCause::NoLiquidity } else { ReleaseCause::UnknownPeer }))
}

/// Why `flow` cannot carry `missing` more.
pub fn diagnose_shortfall(
    step: &SearchContext<'_>,
    plan: &Plan,
    failures: &Failures,
    (flow, missing): (&Flow, Amount),
) -> FailureReason {
    if step.iter_open_channels().next().is_none() {
        return FailureReason::NoChannel;
    }
    if let Some(fee) = find_unaffordable_fee(step, plan, flow, missing) {
        let balance = flow.own_balance;
        return FailureReason::InsufficientFunds { fee, balance, channel_balance: balance };
    }
    if !plan.is_connected() {
        return FailureReason::NoRoute;
    }
    let inbound = plan.iter_last_hops().map(|hop| flow.residual[hop.edge][hop.side]);
    let is_payee_full = inbound.sum::<Amount>() < missing && plan.has_all_last_hops();
    if flow.lacks_slot && !is_payee_full {
        return FailureReason::TooManyParts { part_count: flow.parts.len() as u8 };
    }
    let last_route = flow.parts.last().map(|part| part.get_route()).unwrap_or_default();
    let full_hop = (iter_hops(step.get_payer(), &last_route).last())
        .or_else(|| Some(plan.get_hop_ends(plan.iter_last_hops().next()?)));
    let is_blocked = |[from, to]: [Address; 2]| {
        plan.graph.find_edge(from, to).is_some_and(|(edge, side)| plan.costs[edge][side] == BLOCKED)
    };
    (full_hop.filter(|_| is_payee_full).map(|hop| (hop, ReleaseCause::NoLiquidity)))
        .or_else(|| failures.iter_hops().find(|(hop, _)| is_blocked(*hop)))
        .or_else(|| find_blocked_hop(step, plan))
        .or_else(|| Some((find_full_relay(step, plan, flow, missing)?, ReleaseCause::NoLiquidity)))
        .map_or(FailureReason::NoLiquidity, |(hop, cause)| step.describe_hop_failure(hop, cause))
}

/// A hop between two relays on which `flow` leaves too little for `missing`.
fn find_full_relay(
    step: &SearchContext<'_>,
    plan: &Plan,
    flow: &Flow,
    missing: Amount,
) -> Option<[Address; 2]> {
    let hops = flow.parts.iter().flat_map(|part| plan.find_route(&part.get_route()));
    let full_hops = hops.filter(|hop| flow.residual[hop.edge][hop.side] < missing);
    let mut ends = flow.refusing_hop.into_iter().chain(full_hops).map(|hop| plan.get_hop_ends(hop));
    ends.find(|&[from, to]| from != step.get_payer() && to != step.order.payee)
}

/// The fee of `flow` with `missing` more, if the own channels cannot pay for that.
fn find_unaffordable_fee(
    step: &SearchContext<'_>,
    plan: &Plan,
    flow: &Flow,
    missing: Amount,
) -> Option<Amount> {
    let (mut fee, mut deliverable) = (flow.sum_fees(), Amount::ZERO);
    let mut peers = BTreeSet::new();
    for channel in step.iter_open_channels().filter(|own| peers.insert(own.peer)) {
        let (edge, side) = plan.graph.find_edge(step.get_payer(), channel.peer)?;
        let residual = if channel.is_usable { flow.residual[edge][side] } else { channel.outbound };
        if residual == Amount::ZERO {
            continue;
        }
        let path = plan.find_path_through(edge, |hop| flow.residual[hop.edge][hop.side].0 > 0);
        let path = path.or_else(|| plan.find_path_through(edge, |_| true)).unwrap_or_default();
        let next_fee = sum_fees(&plan.price_path(step, &path, missing.min(residual)));
        fee = fee.saturating_add(next_fee);
        deliverable = deliverable.saturating_add(residual.saturating_sub(next_fee));
        if deliverable >= missing {
            return None;
        }
    }
    // `fee` is that of what the channels can deliver, which is less than the payment's amount.
    let compute_added_fee = |part: &Part| {
        let path = plan.find_route(&part.get_route());
        let hops = plan.price_path(step, &path, part.amount.saturating_add(missing));
        sum_fees(&hops).saturating_sub(sum_fees(&part.hops))
    };
    let added_fee = flow.parts.iter().map(compute_added_fee).min();
    Some(added_fee.map_or(fee, |added_fee| flow.sum_fees().saturating_add(added_fee)))
}
