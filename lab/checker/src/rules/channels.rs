//! Agreement of the two ends, after each exchange and after the drain.

use meshpay_history::Time;

use super::locks::compute_balance;
use crate::verdict::{Context, Findings, Subject};
use crate::{Channel, Outcome, Rule, Run, states};

/// Applies the channel rules that need the whole history.
pub(super) fn check_channels(run: &mut Run, findings: &mut Findings, end_time: Time) {
    for (index, channel) in run.channels.iter_mut().enumerate() {
        for side in 0..2 {
            states::report_lead(channel, index, side, findings);
        }
    }
    for (index, channel) in run.channels.iter().enumerate() {
        let context = Context { subject: Subject::Channel(index), time: end_time };
        let name = || format!("the channel of nodes {} and {}", channel.nodes[0], channel.nodes[1]);
        // The rules on hub channels compare their locks with their funding locks instead.
        let has_payout = run.drain_time.is_some() && channel.reservation_index.is_none();
        if has_payout && channel.nodes.iter().any(|&node| run.is_cooperative(node)) {
            let total = channel.payouts.map(|payouts| payouts.map(u128::from).iter().sum::<u128>());
            findings.check_rule(
                Rule::ConstantTotal,
                context,
                total == Some(channel.get_total()),
                || {
                    let paid = total.map_or("nothing".to_owned(), |total| format!("{total} cents"));
                    format!(
                        "the ledger paid {paid} for {}; expected {}",
                        name(),
                        channel.get_total()
                    )
                },
            );
        }
        if channel.payouts.is_some() {
            check_refills(channel, findings, context);
        }
        if channel.nodes.iter().all(|&node| run.is_honest(node)) {
            check_exchanges(run, channel, findings, context);
        }
        if has_payout && run.is_channel_cooperative(channel) {
            let difference = find_final_difference(run, channel);
            findings.check_rule(Rule::FinalAgreement, context, difference.is_none(), || {
                format!("{}: {}", name(), difference.unwrap_or_default())
            });
        }
    }
}

/// Checks that no state has a refill that the ledger did not make.
fn check_refills(channel: &Channel, findings: &mut Findings, context: Context) {
    for (node, end) in channel.nodes.into_iter().zip(&channel.ends) {
        let (held, made) = (end.highest_refills, channel.refills);
        let is_funded = (0..2).all(|side| held[side] <= made[side]);
        findings.check_rule(Rule::ConstantTotal, context, is_funded, || {
            let [node_a, node_b] = channel.nodes;
            format!(
                "node {node} held refills of {held:?} on the channel of nodes {node_a} and {node_b}; \
                 the ledger made {made:?}"
            )
        });
    }
}

/// Checks that each direct exchange completes the version that was pending at its start.
fn check_exchanges(run: &Run, channel: &Channel, findings: &mut Findings, context: Context) {
    let tolerance_us = run.header.time_tolerance_us;
    let mut last_start = None;
    let mut changes: Vec<Time> =
        channel.ends.iter().flat_map(|end| &end.versions).map(|change| change.time).collect();
    changes.sort_unstable();
    // One window per change at most: without a change, a later exchange has nothing to complete.
    for change_time in changes {
        let earliest_time = change_time.add_us(tolerance_us);
        if last_start.is_some_and(|start| earliest_time <= start) {
            continue;
        }
        let window = run.find_channel_window(channel, earliest_time);
        let last_time = channel
            .forced_close_time
            .or(channel.final_view_time)
            .unwrap_or(context.time)
            .min(channel.end_time);
        let Some((start, end)) = window.filter(|&(_, end)| end <= last_time) else { return };
        last_start = Some(start);
        if !channel.is_exchange_expected(run, start) {
            continue;
        }
        let version = channel.get_signed_version(start);
        let is_met = channel.find_agreement_time(version, start) <= end.add_us(tolerance_us);
        findings.check_rule(
            Rule::ExchangeAgreement,
            Context { time: end, ..context },
            is_met,
            || {
                let [node_a, node_b] = channel.nodes;
                format!(
                    "nodes {node_a} and {node_b} had a direct link from {start}, but did not both \
                 reach version {version}"
                )
            },
        );
    }
}

/// Describes the first way in which the final records of an honest channel disagree.
fn find_final_difference(run: &Run, channel: &Channel) -> Option<String> {
    let [Some(view), Some(peer_view)] = channel.final_views else {
        return Some("an end has no final view".to_owned());
    };
    if view != peer_view {
        return Some(format!("the final views differ: {view:?} and {peer_view:?}"));
    }
    let locks = channel.lock_indices.iter().map(|&index| &run.locks[index]);
    let funding_locks = channel.funding_lock_indices.iter().map(|&index| &run.funding_locks[index]);
    let funding_times =
        funding_locks.clone().flat_map(|lock| &lock.ends).flatten().map(|it| it.time);
    let close_times = locks.clone().flat_map(|lock| &lock.ends).filter_map(|end| end.close_time);
    // The close may resolve a lock that outlasted the drain, which the lock bound judges.
    if close_times.chain(funding_times).any(|time| channel.is_after_drain(time)) {
        return None;
    }
    let expected =
        [0, 1].map(|side| compute_balance(run, channel, side) + i128::from(view.refills[side]));
    if view.balances.map(i128::from) != expected {
        let balances = view.balances;
        return Some(format!("the balances are {balances:?}; its locks add up to {expected:?}"));
    }
    let open_count = locks.filter(|lock| lock.outcome == Outcome::Open).count()
        + funding_locks.filter(|lock| lock.is_open()).count();
    if view.open_lock_count as usize != open_count {
        let count = view.open_lock_count;
        return Some(format!("the views have {count} open locks; its states have {open_count}"));
    }
    // The total is constant, so without open locks this makes each payout equal to its balance.
    let payouts = channel.payouts?;
    let balances = [0, 1].map(|side| {
        view.balances[side].saturating_add(channel.refills[side].saturating_sub(view.refills[side]))
    });
    (0..2)
        .any(|side| payouts[side] < balances[side])
        .then(|| format!("the payouts are {payouts:?}; the balances are {balances:?}"))
}
