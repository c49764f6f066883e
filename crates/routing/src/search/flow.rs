//! Divides an amount among routes, by what each hop can carry after the relays' fees.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use meshpay_base::{Address, Instant};
use meshpay_protocol::limits::{MAX_PART_COUNT, MIN_LIMITED_RANK, exceeds_share};
use meshpay_protocol::{Amount, Hop};

use super::attempts::MAX_REJECTED_PATH_COUNT;
use super::plan::Plan;
use super::step::{SearchContext, iter_hops};
use crate::cache::Loads;
use crate::context::Shared;
use crate::fees::{Part, sum_fees};
use crate::graph::Graph;
use crate::path::{self, BLOCKED, Costs};
use crate::wallet::{Budget, Reclaimable, compute_funding_fee, select_budget};

/// Added to every hop. A part on a longer route pays more fees and takes funds from other parts.
const HOP_PENALTY_MS: u32 = 2000;

/// For each edge, what each of its two ends can send.
pub type Capacities = Vec<[Amount; 2]>;

/// The inputs of a division.
pub struct Division<'a> {
    pub step: &'a SearchContext<'a>,
    pub plan: &'a Plan,
    /// The parts that are locked already, and deducted from the capacities.
    pub open_parts: &'a [Part],
    /// The most that the new parts carry together.
    pub amount: Amount,
    /// The reservations whose money the capacities include.
    pub closes: &'a [&'a Reclaimable],
}

/// Parts that fit the capacities together.
pub struct Flow {
    pub parts: Vec<Part>,
    /// What the parts leave of the capacities.
    pub residual: Capacities,
    /// What the own channels held together before the parts.
    pub own_balance: Amount,
    /// Whether a further part lacked a slot, in the payment or in a hub channel.
    pub lacks_slot: bool,
    /// The last hop of a relay that has refused a further part although it had a balance.
    pub refusing_hop: Option<path::Hop>,
}

impl Flow {
    /// Neither of two greedy orders always wins: the widest routes first need fewer parts, the
    /// shortest first less funds.
    pub fn compute(division: &Division<'_>, capacities: &Capacities) -> Self {
        let own_balance = division.step.sum_balances_after(division.closes);
        let [widest, shortest] = [division.amount, Amount(1)].map(|min_capacity| {
            let mut flow = Self {
                parts: Vec::new(),
                residual: capacities.clone(),
                own_balance,
                lacks_slot: false,
                refusing_hop: None,
            };
            flow.add_parts(division, min_capacity);
            flow
        });
        let get_rank = |flow: &Self| (flow.sum_amounts(), Reverse(flow.sum_fees()));
        if get_rank(&shortest) > get_rank(&widest) { shortest } else { widest }
    }

    /// As [`Self::compute`], if the parts carry the whole amount.
    pub fn compute_complete(division: &Division<'_>, capacities: &Capacities) -> Option<Self> {
        (division.plan.compute_flow_bound(capacities) >= division.amount)
            .then(|| Self::compute(division, capacities))
            .filter(|flow| flow.sum_amounts() >= division.amount)
    }

    pub fn sum_amounts(&self) -> Amount {
        self.parts.iter().map(|part| part.amount).sum()
    }

    pub fn sum_fees(&self) -> Amount {
        self.parts.iter().map(|part| sum_fees(&part.hops)).sum()
    }

    /// Adds the cheapest paths whose hops have `min_capacity`, which halves whenever none is left.
    fn add_parts(&mut self, division: &Division<'_>, mut min_capacity: Amount) {
        let Division { step, plan, open_parts, amount, closes } = *division;
        let (mut costs, mut rejected_count) = (plan.costs.clone(), 0);
        let mut is_halving = false;
        costs.iter_mut().flatten().for_each(|cost| path::add_penalty(cost, HOP_PENALTY_MS));
        while open_parts.len() + self.parts.len() < MAX_PART_COUNT
            && rejected_count < MAX_REJECTED_PATH_COUNT
        {
            let remaining = amount.saturating_sub(self.sum_amounts());
            min_capacity = min_capacity.min(remaining);
            if min_capacity == Amount::ZERO {
                return;
            }
            let Some(path) = plan.find_path(&self.block_narrow_hops(&costs, min_capacity)) else {
                // Without this test, a flow that falls short searches once more per bit of its amount.
                let has_narrow_path =
                    || plan.find_path(&self.block_narrow_hops(&costs, Amount(1))).is_some();
                if min_capacity == Amount(1)
                    || !std::mem::replace(&mut is_halving, true) && !has_narrow_path()
                {
                    return;
                }
                min_capacity.0 /= 2;
                continue;
            };
            is_halving = false;
            let (budgets, lacks_slot) =
                deduct_parts(step, plan.get_hop_ends(path[0])[1], closes, &self.parts)
                    .expect("each part fits a budget");
            let price = |amount| {
                let mut part = Part { hops: plan.price_path(step, &path, amount), amount };
                part.hops[0].fee = compute_funding_fee(&budgets, part.get_lock_amount(0));
                part
            };
            if let Some(hop) = self.find_full_hop(division, &budgets, &path, &price(Amount(1))) {
                match hop.edge == path[0].edge {
                    true => self.lacks_slot |= lacks_slot,
                    false => self.refusing_hop = Some(hop),
                }
                costs[hop.edge][hop.side] = BLOCKED;
                rejected_count += 1;
                continue;
            }
            let fits =
                |amount| self.find_full_hop(division, &budgets, &path, &price(amount)).is_none();
            let part = price(find_max_amount(remaining, fits));
            for (index, hop) in path.iter().enumerate() {
                let residual = &mut self.residual[hop.edge][hop.side];
                *residual = (residual.checked_sub(part.get_lock_amount(index)))
                    .expect("a part fits the residual capacity of each hop");
            }
            self.parts.push(part);
        }
        self.lacks_slot |= open_parts.len() + self.parts.len() == MAX_PART_COUNT;
    }

    /// A hop of `path` that would refuse `part`, in some order of arrival of the parts. `budgets` are
    /// those of the first hop.
    fn find_full_hop(
        &self,
        division: &Division<'_>,
        budgets: &[Budget],
        path: &[path::Hop],
        part: &Part,
    ) -> Option<path::Hop> {
        let is_full = |&(index, hop): &(usize, &path::Hop)| {
            let amount = part.get_lock_amount(index);
            let free = self.residual[hop.edge][hop.side].checked_sub(amount);
            let (Some(free), 1..) = (free, index) else {
                return free.is_none() || select_budget(budgets, amount).is_none();
            };
            let ends = [part.hops[index - 1].node, part.hops[index].node];
            let parts = division.open_parts.iter().chain(&self.parts).chain([part]);
            !division.plan.graph.is_phone(ends[0])
                && exceeds_kiosk_share(parts, ends, free)
                && self.estimate_rank(division, &part.hops[..index]) >= MIN_LIMITED_RANK.into()
        };
        path.iter().enumerate().find(is_full).map(|(_, hop)| *hop)
    }

    /// The highest rank that a further part has at the last of `hops`: the most locks of this payer that
    /// precede it on one channel.
    fn estimate_rank(&self, division: &Division<'_>, hops: &[Hop]) -> usize {
        let peer = hops[0].node;
        let count_first_hops =
            |parts: &[Part]| parts.iter().filter(|part| part.hops[0].node == peer).count();
        let channels = division.step.iter_own_channels().filter(|own| own.peer == peer);
        let offered_count: usize = channels.map(|own| usize::from(own.offered_lock_count)).sum();
        let first_rank = offered_count.max(count_first_hops(division.open_parts))
            + count_first_hops(&self.parts);
        let ranks = hops.windows(2).map(|pair| {
            let parts = division.open_parts.iter().chain(&self.parts);
            parts.filter_map(|part| part.find_hop([pair[0].node, pair[1].node])).count()
        });
        ranks.fold(first_rank, usize::max)
    }

    fn block_narrow_hops(&self, costs: &Costs, min_capacity: Amount) -> Costs {
        let block = |(costs, residual): (&[u32; 2], &[Amount; 2])| {
            [0, 1].map(|side| if residual[side] < min_capacity { BLOCKED } else { costs[side] })
        };
        costs.iter().zip(&self.residual).map(block).collect()
    }
}

/// Returns what `parts` leave of the budgets of the first hop `peer` after `closes`, unless one fits none. Also returns
/// whether they take the last slot of a budget that has money left. That budget takes no further part, which would wait
/// for the end of its own set.
pub fn deduct_parts<'a>(
    step: &'a SearchContext<'_>,
    peer: Address,
    closes: &[&Reclaimable],
    parts: &[Part],
) -> Option<(Vec<Budget<'a>>, bool)> {
    let (mut budgets, mut lacks_slot) = (step.list_budgets(peer, closes), false);
    for part in parts.iter().filter(|part| part.hops[0].node == peer) {
        let amount = part.get_lock_amount(0);
        let index = select_budget(&budgets, amount)?;
        let budget = &mut budgets[index];
        budget.balance = budget.balance.saturating_sub(amount);
        budget.slot_count = budget.slot_count.saturating_sub(1);
        if budget.slot_count == 0 {
            lacks_slot |= budgets.remove(index).balance > Amount::ZERO;
        }
    }
    Some((budgets, lacks_slot))
}

/// Adds what `parts` lock on each hop to `loads`.
pub fn add_loads(loads: &mut Loads, payer: Address, parts: &[Part]) {
    for part in parts {
        for (index, hop) in iter_hops(payer, &part.get_route()).enumerate() {
            let sum = loads.entry(hop).or_default();
            *sum = sum.saturating_add(part.get_lock_amount(index));
        }
    }
}

/// Whether the kiosk that sends on `hop`, where `parts` leave `free`, would refuse the last part
/// from one of its incoming channels.
fn exceeds_kiosk_share<'a>(
    parts: impl Iterator<Item = &'a Part>,
    hop: [Address; 2],
    free: Amount,
) -> bool {
    let mut held_by_source = BTreeMap::<Option<Address>, Amount>::new();
    parts.filter_map(|part| Some((part, part.find_hop(hop)?))).any(|(part, index)| {
        let source = index.checked_sub(2).map(|index| part.hops[index].node);
        let (held, requested) =
            (held_by_source.entry(source).or_default(), part.get_lock_amount(index));
        let held = std::mem::replace(held, held.saturating_add(requested));
        exceeds_share(held.0, requested.0, free.min(Amount::MAX).0 + requested.0)
    })
}

/// The largest amount up to `max_amount` that `fits`, or zero. Every smaller amount must fit too.
fn find_max_amount(max_amount: Amount, fits: impl Fn(Amount) -> bool) -> Amount {
    let (mut low, mut high) = (0, max_amount.0);
    while low < high {
        let middle = high - (high - low) / 2;
        if fits(Amount(middle)) { low = middle } else { high = middle - 1 }
    }
    Amount(low)
}

/// The most that own channels can deliver in one payment, after their peers' fees. `balances` has the peer and the
/// balance of each. A peer that can forward nothing counts only if the node has no other kind of peer, and then alone.
pub fn estimate_max_sendable(
    shared: &Shared,
    now: Instant,
    balances: &[(Address, Amount)],
) -> Amount {
    // The table may lack a hub, which an earlier payment has left in the cache.
    let mut graph = shared.cache.get_graph(shared.table.get_graph(), shared.get_tick(now));
    graph.merge(shared.table.get_graph());
    let compute_deliverable = |(peer, balance): (Address, Amount)| {
        let fees = shared.fee_demands.get_policy(now, &graph, peer);
        find_max_amount(balance, |amount| {
            fees.compute_fee(amount).saturating_add(amount) <= balance
        })
    };
    let mut channels = balances.to_vec();
    channels.sort_by_key(|(_, balance)| Reverse(*balance));
    let can_forward = |peer| !is_dead_end(&graph, shared.config.address, peer);
    let peers = shared.table.get_own_channels().keys().chain(balances.iter().map(|it| &it.0));
    if !peers.copied().any(can_forward) {
        return channels.first().copied().map_or(Amount::ZERO, compute_deliverable);
    }
    channels.retain(|it| can_forward(it.0));
    channels.into_iter().take(MAX_PART_COUNT).map(compute_deliverable).sum()
}

/// Whether `graph` has every channel of `peer`, and `peer` has money in none but that with `payer`.
fn is_dead_end(graph: &Graph, payer: Address, peer: Address) -> bool {
    let Some(vertex) = graph.find_vertex(peer) else { return false };
    let mut edge_count = 0;
    for (index, side) in graph.iter_incident_edges(vertex) {
        let edge = &graph.get_edges()[index];
        if graph.get_edge_vertices(edge)[1 - side].address != payer
            && edge.state.liquidity[side].get_max() > Amount::ZERO
        {
            return false;
        }
        edge_count += usize::from(!edge.state.is_closed());
    }
    (1..=edge_count).contains(&graph.get_vertices()[vertex].degree.into())
}
