//! The payments of a town with dishonest devices, split by what those devices can decide alone.

use meshpay_scenario::{
    BOUND_LIMITS_US, Fault, FaultKind, Method, NodeId, PaymentBound, Scenario, compute_bound,
};
use serde::Serialize;

use super::Analysis;
use super::statistics::compute_ratio;

/// Each offered payment is in one of `own`, `dependent`, `other_counter` and `other_remote`.
#[derive(Clone, Debug, Serialize)]
pub struct AttackFigures {
    /// The nodes with a `blackhole`, `forge_routes`, `impersonate` or `jam` fault.
    pub dishonest_nodes: Vec<NodeId>,
    /// The payments whose payer or payee is one of them.
    pub own: PaymentSubset,
    /// Those whose bound is on time, but not without the links and channels of the dishonest nodes.
    pub dependent: PaymentSubset,
    /// The remaining counter payments.
    pub other_counter: PaymentSubset,
    /// The remaining remote payments.
    pub other_remote: PaymentSubset,
    /// The indices of `own` and `dependent`, for a comparison with a run without the faults.
    pub separate_indices: Vec<usize>,
}

/// Some of the offered payments.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct PaymentSubset {
    /// How many they are.
    pub offered_count: usize,
    /// Their on-time share.
    pub on_time: Option<f64>,
}

impl AttackFigures {
    pub(crate) fn find_attack(analysis: &Analysis) -> Option<Self> {
        let dishonest_nodes = analysis.scenario.list_dishonest_nodes();
        dishonest_nodes.first()?;
        let honest_bound = compute_bound(&remove_attackers(analysis.scenario, &dishonest_nodes));
        let mut subsets: [Vec<usize>; 4] = Default::default();
        for (index, payment) in analysis.scenario.payments.iter().enumerate() {
            let is_in_time = |finish_us| {
                payment.method == Method::Address
                    || finish_us <= payment.time_us + BOUND_LIMITS_US[0]
            };
            let is_possible = |bound: &PaymentBound| bound.finish_us.is_some_and(is_in_time);
            let subset = if dishonest_nodes.contains(&payment.payer)
                || dishonest_nodes.contains(&payment.payee)
            {
                0
            } else if is_possible(&analysis.limits.bound.payments[index])
                && !is_possible(&honest_bound.payments[index])
            {
                1
            } else {
                2 + usize::from(payment.method == Method::Address)
            };
            subsets[subset].push(index);
        }
        let mut separate_indices = subsets[..2].concat();
        separate_indices.sort_unstable();
        let [own, dependent, other_counter, other_remote] = subsets.map(|indices| {
            let on_time_count =
                indices.iter().filter(|&&index| analysis.rows[index].is_on_time()).count();
            PaymentSubset {
                offered_count: indices.len(),
                on_time: compute_ratio(on_time_count as f64, indices.len() as f64),
            }
        });
        Some(Self {
            dishonest_nodes,
            own,
            dependent,
            other_counter,
            other_remote,
            separate_indices,
        })
    }
}

/// `scenario` without the channels of `dishonest_nodes`, and with those nodes off while they attack.
fn remove_attackers(scenario: &Scenario, dishonest_nodes: &[NodeId]) -> Scenario {
    let mut scenario = scenario.clone();
    scenario.channels.retain(|it| {
        !dishonest_nodes.contains(&it.node_a) && !dishonest_nodes.contains(&it.node_b)
    });
    for Fault { kind, .. } in &mut scenario.faults {
        if matches!(kind, FaultKind::Attack(_)) {
            *kind = FaultKind::Reboot;
        }
    }
    scenario
}
