//! Each honest node's money, from its clients' records and the ledger's payouts.

use meshpay_history::{NodeId, PaymentStatus, Time};

use crate::verdict::{Context, Findings, Subject};
use crate::{Rule, Run};

/// Checks that no honest node ends with less than its opening balances and refills, plus what it was paid,
/// minus what it agreed to pay. Channel totals are constant, so what one node gains beyond its fees
/// shows as another's loss.
pub(super) fn check_node_balances(run: &Run, findings: &mut Findings, end_time: Time) {
    let mut changes = vec![0i128; run.nodes.len()];
    for payment in run.payments.values() {
        let Some(request) = payment.request else { continue };
        let saved =
            payment.find_answer(PaymentStatus::Saved).filter(|_| run.is_honest(request.payer));
        let credit = payment.paid.map(|(_, amount)| amount).or(saved.map(|_| request.amount));
        changes[request.payee as usize] += i128::from(credit.unwrap_or(0));
        if payment.find_answer(PaymentStatus::Failed).is_none() {
            let fee =
                saved.and_then(|answer| answer.fee).unwrap_or_else(|| run.get_max_fee(payment));
            changes[request.payer as usize] -= i128::from(request.amount) + i128::from(fee);
        }
    }
    for (node, change) in (0..).zip(changes).filter(|&(node, _)| run.is_cooperative(node)) {
        // A missing payout is a finding of its channel.
        let Some((opening, payout)) = sum_channels(run, node) else { continue };
        let cents = (opening + change - payout).max(0).unsigned_abs();
        let context = Context { subject: Subject::Shortfall { node, cents }, time: end_time };
        findings.check_rule(Rule::NodeBalance, context, cents == 0, || {
            format!(
                "node {node} was paid out {payout} cents; expected at least {}",
                opening + change
            )
        });
    }
}

/// Returns the sums of the opening balances with the refills, and of the payouts of `node`.
fn sum_channels(run: &Run, node: NodeId) -> Option<(i128, i128)> {
    let mut channels = run.get_node(node).channel_indices.iter().map(|&index| &run.channels[index]);
    channels.try_fold((0, 0), |(opening, payout), channel| {
        let side = channel.get_side(node);
        let (balance, paid) = (channel.opening_balances[side], channel.payouts?[side]);
        let deposit = i128::from(balance) + i128::from(channel.refills[side]);
        Some((opening + deposit, payout + i128::from(paid)))
    })
}
