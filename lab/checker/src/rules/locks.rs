//! Each lock's outcome, and what relays gain or lose by them.

use std::collections::{BTreeMap, HashMap};

use meshpay_history::{ChannelName, Time};

use crate::verdict::{Context, Findings, Subject};
use crate::{Channel, Lock, LockEnd, Outcome, Rule, Run};

/// The most locks of one channel whose outcome is inferred from its final balance.
const MAX_INFERRED_LOCK_COUNT: usize = 12;

/// Sets each lock's `outcome`.
pub(super) fn decide_outcomes(run: &mut Run, findings: &mut Findings) {
    for channel_index in 0..run.channels.len() {
        let mut unreported_indices = Vec::new();
        for position in 0..run.channels[channel_index].lock_indices.len() {
            let index = run.channels[channel_index].lock_indices[position];
            match decide_outcome(run, index, findings) {
                Some(outcome) => run.locks[index].outcome = outcome,
                None => unreported_indices.push(index),
            }
        }
        infer_outcomes(run, channel_index, &unreported_indices);
    }
}

/// Returns a lock's outcome, or `None` if it left both states and no lasting report says how.
fn decide_outcome(run: &Run, index: usize, findings: &mut Findings) -> Option<Outcome> {
    let lock = &run.locks[index];
    let context = Context { subject: Subject::Lock(index), time: lock.sign_time };
    let nodes = lock.get_nodes().map(|node| run.get_node(node));
    // A resolution that the peer had not yet received is undone by the loss of the disk.
    let [at_offerer, at_receiver] = [0, 1].map(|side| {
        let (time, outcome) = lock.ends[side].resolution?;
        Some((nodes[side].find_disk_loss(time).is_none(), time, outcome))
    });
    if let (Some((true, _, offered)), Some((true, _, received))) = (at_offerer, at_receiver) {
        findings.check_rule(Rule::AtomicOutcome, context, offered == received, || {
            format!(
                "{} is {offered:?} at its offerer and {received:?} at its receiver",
                lock.describe()
            )
        });
    }
    let channel = &run.channels[lock.channel_index];
    // A signed list that no end committed still binds at a unilateral close (C1, L7).
    let is_open = lock.get_close_time() == Time::MAX
        || (!run.is_channel_cooperative(channel)
            && !lock.was_committed()
            && run.find_hub_total(channel).is_none());
    let reports = [at_offerer, at_receiver].into_iter().flatten();
    match reports.max_by_key(|&(is_lasting, time, _)| (is_lasting, time)) {
        Some((is_lasting, _, outcome)) if is_lasting || !is_open => return Some(outcome),
        _ if is_open => return Some(Outcome::Open),
        _ => {}
    }
    // A power loss excuses a missing report only if it cost the end the record of a version.
    let has_gaps = [0, 1].map(|side| {
        let LockEnd { open_time, close_time, .. } = lock.ends[side];
        channel.ends[channel.get_side(lock.get_nodes()[side])]
            .has_gap(open_time.unwrap_or(lock.sign_time), close_time.unwrap_or(Time::MAX))
    });
    // The claim that ends a hub channel resolves the locks that it still holds.
    let witness = (0..2).find(|&side| {
        lock.ends[side].close_time.is_some_and(|time| time < channel.end_time) && !has_gaps[side]
    });
    findings.check_rule(Rule::NothingForgotten, context, witness.is_none(), || {
        format!("{} left the channel without a resolution", lock.describe())
    });
    if has_gaps == [true; 2] || lock.was_committed() {
        // Without two final views or a hub's total, only the node balance rule can judge what the lock paid.
        let is_inferable =
            run.is_channel_cooperative(channel) || run.find_hub_total(channel).is_some();
        return (!is_inferable).then_some(Outcome::Open);
    }
    let is_excused = nodes[0].find_disk_loss(lock.sign_time).is_some()
        || was_voided_before_report(run, lock)
        || channel.has_ended_with_pending_list(lock.sign_time)
        || run.drain_time.is_none();
    findings.check_rule(Rule::NothingForgotten, context, is_excused, || {
        format!("{} was signed, but entered neither end's state", lock.describe())
    });
    Some(Outcome::Void)
}

/// Returns whether `lock` was first reported by an old disk, in the list for a version that the channel
/// had already completed, and its offerer lost its disk while that list was pending (S5).
fn was_voided_before_report(run: &Run, lock: &Lock) -> bool {
    let channel = &run.channels[lock.channel_index];
    let changes = &channel.ends[channel.get_side(lock.offerer)].versions;
    let Some(loaded) = changes.iter().rfind(|change| change.time <= lock.sign_time) else {
        return false;
    };
    let find_time =
        |version| changes.iter().find(|change| change.version >= version).map(|it| it.time);
    let Some(end) = find_time(loaded.version + 1).filter(|&time| time < lock.sign_time) else {
        return false;
    };
    let loss = find_time(loaded.version)
        .and_then(|start| run.get_node(lock.offerer).find_disk_loss(start));
    loss.is_some_and(|time| time < end)
}

/// Chooses outcomes for `unreported_indices` that explain the final balance of the channel, or the hub's total. If none
/// do, the final agreement rule reports the difference.
fn infer_outcomes(run: &mut Run, channel_index: usize, unreported_indices: &[usize]) {
    let channel = &run.channels[channel_index];
    if unreported_indices.is_empty() || unreported_indices.len() > MAX_INFERRED_LOCK_COUNT {
        return;
    }
    let is_hub_channel = channel.reservation_index.is_some();
    let difference = if is_hub_channel {
        let locks = channel.lock_indices.iter().map(|&index| &run.locks[index]);
        let settled = locks.filter(|lock| lock.outcome == Outcome::Settled);
        let settled_cents: i128 = settled.map(|lock| i128::from(lock.amount)).sum();
        run.find_hub_total(channel).map(|total| settled_cents - i128::from(total))
    } else {
        let Some(view) = channel.final_views.iter().flatten().next() else { return };
        Some(i128::from(view.balances[0]) - compute_balance(run, channel, 0))
    };
    // Of several explanations, or with none, the likeliest settles the locks whose secret the payee received.
    // The later hops of a hub lock are decided by now, and tell more.
    let secret_mask = unreported_indices.iter().rev().fold(0, |mask, &index| {
        let lock = &run.locks[index];
        let is_likely = match is_hub_channel {
            true => run.is_any_hop_settled(lock),
            false => run.find_attempt(lock).is_some_and(|attempt| attempt.secret_time.is_some()),
        };
        mask << 1 | u32::from(is_likely)
    });
    let locks = &mut run.locks;
    let is_selected = |mask: u32, position: usize| mask >> position & 1 == 1;
    let masks = (0..1 << unreported_indices.len()).filter(|&mask| {
        let selected = unreported_indices.iter().enumerate().filter(|(p, _)| is_selected(mask, *p));
        let changes = selected.map(|(_, &index)| get_settled_change(channel, &locks[index], 0));
        Some(changes.sum::<i128>()) == difference
    });
    let settled_mask =
        masks.min_by_key(|mask| (mask ^ secret_mask).count_ones()).unwrap_or(secret_mask);
    for (position, &index) in unreported_indices.iter().enumerate() {
        let lock = &mut locks[index];
        if is_selected(settled_mask, position) {
            lock.outcome = Outcome::Settled;
        } else if lock.ends[1].open_time.is_some() {
            lock.outcome = Outcome::Released;
        }
    }
}

/// Returns what settling `lock` adds to the balance at `side`.
fn get_settled_change(channel: &Channel, lock: &Lock, side: usize) -> i128 {
    i128::from(lock.amount) * if lock.receiver == channel.nodes[side] { 1 } else { -1 }
}

/// Returns the balance at `side` that follows from the opening and the locks' outcomes.
pub(super) fn compute_balance(run: &Run, channel: &Channel, side: usize) -> i128 {
    let locks = &run.locks;
    let funding_changes = channel.funding_lock_indices.iter().map(|&index| {
        let lock = &run.funding_locks[index];
        match lock.nodes[1] == channel.nodes[side] {
            true => i128::from(lock.compute_payout()),
            false if lock.is_open() => -i128::from(lock.amount),
            false => -i128::from(lock.compute_payout()),
        }
    });
    let changes = channel.lock_indices.iter().map(|&index| {
        let change = get_settled_change(channel, &locks[index], side);
        // The final views still count a lock that only the close resolved.
        let is_open = channel.is_after_drain(locks[index].get_close_time());
        match if is_open { Outcome::Open } else { locks[index].outcome } {
            Outcome::Settled => change,
            Outcome::Open => change.min(0),
            Outcome::Released | Outcome::Void => 0,
        }
    });
    i128::from(channel.opening_balances[side]) + changes.chain(funding_changes).sum::<i128>()
}

/// Checks that honest relays lose nothing, and that attempts among honest nodes are atomic.
pub(super) fn check_relays(
    run: &Run,
    channel_names: &HashMap<ChannelName, usize>,
    findings: &mut Findings,
) {
    let mut forwarded_cents = BTreeMap::<usize, u128>::new();
    let settled = run.locks.iter().enumerate().filter(|(_, lock)| lock.outcome == Outcome::Settled);
    for (index, lock) in settled {
        let context = Context { subject: Subject::Lock(index), time: lock.sign_time };
        if run.is_hash_honest(lock.hash) {
            let other = run.iter_locks(lock.hash).find(|other| other.outcome == Outcome::Released);
            findings.check_rule(Rule::AtomicOutcome, context, other.is_none(), || {
                let other = other.map(Lock::describe).unwrap_or_default();
                format!("{} is settled, but {other} is released", lock.describe())
            });
        }
        let Some((channel_name, lock_index)) =
            lock.reference.filter(|_| run.is_honest(lock.offerer))
        else {
            continue;
        };
        let channel_index = channel_names.get(&channel_name).copied();
        let upstream_index = run.locks_by_hash[&lock.hash].iter().copied().find(|&other| {
            let other = &run.locks[other];
            (Some(other.channel_index), other.index, other.receiver)
                == (channel_index, lock_index, lock.offerer)
                // The ledger decides an open lock, and the node balance rule checks the result.
                && matches!(other.outcome, Outcome::Settled | Outcome::Open)
        });
        let is_covered = upstream_index.is_some_and(|upstream_index| {
            let total = forwarded_cents.entry(upstream_index).or_default();
            *total += u128::from(lock.amount);
            *total <= u128::from(run.locks[upstream_index].amount)
        });
        findings.check_rule(Rule::RelayCovered, context, is_covered, || {
            format!("{} is settled, but no settled incoming lock covers it", lock.describe())
        });
    }
}
