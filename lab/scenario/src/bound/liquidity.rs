//! The liquidity replay: payments in time order, on shortest funded paths, with perfect radio.

use super::PaymentBound;
use crate::Scenario;
use crate::graph::{ChannelGraph, PathFinder};

/// Returns each payment's `hop_count`, `has_channel_path` and `is_funded`. Fees are not charged.
pub(super) fn replay_payments(scenario: &Scenario) -> Vec<PaymentBound> {
    let Scenario { settings, channels, payments, .. } = scenario;
    let graph = ChannelGraph::new(scenario.nodes.len(), channels);
    let mut finder = PathFinder::new(&graph);
    let mut balances_cents: Vec<_> = channels
        .iter()
        .flat_map(|channel| [channel.balance_a_cents, channel.balance_b_cents])
        .collect();
    let mut indices: Vec<_> = (0..payments.len()).collect();
    indices.sort_by_key(|index| payments[*index].time_us);
    let mut results = vec![PaymentBound::default(); payments.len()];
    for index in indices {
        let (payment, result) = (&payments[index], &mut results[index]);
        let (ends, amount_cents) = ([payment.payer, payment.payee], payment.amount_cents);
        let is_large_enough = |edge: usize| channels[edge / 2].get_total_cents() >= amount_cents;
        let shortest_path = finder.find_path(ends, settings.max_hop_count, is_large_enough);
        result.hop_count = shortest_path.map(|path| path.len() as u8);
        result.has_channel_path = result.hop_count.is_some()
            || finder.find_hop_count(ends, settings.max_hop_count).is_some();
        let is_funded = |edge: usize| balances_cents[edge] >= amount_cents;
        let funded_path = finder.find_path(ends, settings.max_hop_count, is_funded);
        result.is_funded = funded_path.is_some();
        for edge in funded_path.into_iter().flatten() {
            balances_cents[edge] -= amount_cents;
            balances_cents[edge ^ 1] += amount_cents;
        }
    }
    results
}
