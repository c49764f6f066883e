//! Divides an amount among routes, by what each hop can carry after the relays' fees.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use meshpay_base::{Address, Instant};
use meshpay_protocol::Amount;
use meshpay_protocol::limits::{MAX_PART_COUNT, exceeds_share};

use super::attempts::MAX_REJECTED_PATH_COUNT;
use super::plan::Plan;
use super::step::{SearchContext, iter_hops};
use crate::cache::Loads;
use crate::context::Shared;
use crate::fees::{Part, sum_fees};
use crate::path::{self, BLOCKED, Costs};
use crate::wallet::{Reclaimable, select_balance};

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
}

impl Flow {
    /// Neither of two greedy orders always wins: the widest routes first need fewer parts, the
    /// shortest first less funds.
    pub fn compute(division: &Division<'_>, capacities: &Capacities) -> Self {
        let own_balance = division.step.sum_balances_after(division.closes);
        let [widest, shortest] = [division.amount, Amount(1)].map(|min_capacity| {
            let mut flow = Self { parts: Vec::new(), residual: capacities.clone(), own_balance };
            flow.add_parts(division, min_capacity);
            flow
        });
        let get_rank = |flow: &Self| (flow.sum_amounts(), Reverse(flow.sum_fees()));
        if get_rank(&shortest) > get_rank(&widest) { shortest } else { widest }
    }

    pub fn sum_amounts(&self) -> Amount {
        self.parts.iter().map(|part| part.amount).sum()
    }

    pub fn sum_fees(&self) -> Amount {
        self.parts.iter().map(|part| sum_fees(&part.hops)).sum()
    }

    /// Adds the cheapest paths whose hops have `min_capacity`, which halves whenever none is left.
    fn add_parts(&mut self, division: &Division<'_>, mut min_capacity: Amount) {
        let Division { step, plan, open_parts, amount, .. } = *division;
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
            let price = |amount| Part { hops: plan.price_path(step, &path, amount), amount };
            if let Some(hop) = self.find_full_hop(division, &path, &price(Amount(1))) {
                costs[hop.edge][hop.side] = BLOCKED;
                rejected_count += 1;
                continue;
            }
            let fits = |amount| self.find_full_hop(division, &path, &price(amount)).is_none();
            let part = price(find_max_amount(remaining, fits));
            for (index, hop) in path.iter().enumerate() {
                let residual = &mut self.residual[hop.edge][hop.side];
                *residual = (residual.checked_sub(part.get_lock_amount(index)))
                    .expect("a part fits the residual capacity of each hop");
            }
            self.parts.push(part);
        }
    }

    /// A hop of `path` that would refuse `part`, in some order of arrival of the parts.
    fn find_full_hop(
        &self,
        division: &Division<'_>,
        path: &[path::Hop],
        part: &Part,
    ) -> Option<path::Hop> {
        let is_full = |&(index, hop): &(usize, &path::Hop)| {
            let free = self.residual[hop.edge][hop.side].checked_sub(part.get_lock_amount(index));
            let (Some(free), 1..) = (free, index) else {
                return free.is_none() || !self.fits_one_channel(division, part);
            };
            let ends = [part.hops[index - 1].node, part.hops[index].node];
            let parts = division.open_parts.iter().chain(&self.parts).chain([part]);
            !division.plan.graph.is_phone(ends[0]) && exceeds_kiosk_share(parts, ends, free)
        };
        path.iter().enumerate().find(is_full).map(|(_, hop)| *hop)
    }

    /// Whether one of the payer's channels with the first hop of `part` takes it. A hub may have several.
    fn fits_one_channel(&self, division: &Division<'_>, part: &Part) -> bool {
        let peer = part.hops[0].node;
        if !division.step.is_hub(peer) {
            return true;
        }
        let mut balances = division.step.list_own_balances(peer, division.closes);
        self.parts.iter().chain([part]).filter(|part| part.hops[0].node == peer).all(|part| {
            let amount = part.get_lock_amount(0);
            let index = select_balance(&balances, amount);
            index
                .inspect(|&index| balances[index] = balances[index].saturating_sub(amount))
                .is_some()
        })
    }

    fn block_narrow_hops(&self, costs: &Costs, min_capacity: Amount) -> Costs {
        let block = |(costs, residual): (&[u32; 2], &[Amount; 2])| {
            [0, 1].map(|side| if residual[side] < min_capacity { BLOCKED } else { costs[side] })
        };
        costs.iter().zip(&self.residual).map(block).collect()
    }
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

/// The most that own channels with `balances` can deliver in one payment, after their peers' fees.
pub fn estimate_max_sendable(
    shared: &Shared,
    now: Instant,
    balances: &BTreeMap<Address, Amount>,
) -> Amount {
    // The table may lack a hub, which an earlier payment has left in the cache.
    let mut graph = shared.cache.get_graph(shared.table.get_graph(), shared.get_tick(now));
    graph.merge(shared.table.get_graph());
    let mut channels = Vec::from_iter(balances);
    channels.sort_by_key(|(_, balance)| Reverse(**balance));
    let amounts = channels.into_iter().take(MAX_PART_COUNT).map(|(&peer, &balance)| {
        let fees = shared.fee_demands.get_policy(now, &graph, peer);
        find_max_amount(balance, |amount| {
            fees.compute_fee(amount).saturating_add(amount) <= balance
        })
    });
    amounts.sum()
}
