//! Divides an amount among routes, by what each hop can carry after the relays' fees.

use std::cmp::Reverse;

use meshpay_base::{Address, Instant};
use meshpay_protocol::limits::MAX_PART_COUNT;
use meshpay_protocol::{Amount, Hop};

use super::plan::Plan;
use crate::context::Shared;
use crate::fees::sum_fees;
use crate::path::{self, BLOCKED, Costs};

/// Added to every hop. A part on a longer route pays more fees and takes funds from other parts.
const HOP_PENALTY_MS: u32 = 2000;
/// The most paths that one division rejects because their fees take all that they carry.
const MAX_REJECTED_PATH_COUNT: usize = 8;

/// For each edge, the cents that each of its two ends can send.
pub type Capacities = Vec<[u64; 2]>;

#[derive(Clone)]
pub struct Part {
    /// From the first hop to the payee, with the relays' fees.
    pub hops: Vec<Hop>,
    /// What the payee gets.
    pub amount: Amount,
}

impl Part {
    pub fn get_route(&self) -> Vec<Address> {
        self.hops.iter().map(|hop| hop.node).collect()
    }

    /// The amount of the lock on hop `index`.
    pub fn get_lock_cents(&self, index: usize) -> u64 {
        self.amount.0.saturating_add(sum_fees(&self.hops[index + 1..]).0)
    }
}

/// Parts that fit the capacities together.
pub struct Flow {
    pub parts: Vec<Part>,
    /// What the parts leave of the capacities.
    pub residual: Capacities,
}

impl Flow {
    /// Divides up to `amount_cents` among at most `max_part_count` routes. Neither of two greedy
    /// orders always wins: the widest routes first need fewer parts, the shortest first less funds.
    pub fn compute(
        pricer: &Pricer<'_>,
        capacities: &Capacities,
        amount_cents: u64,
        max_part_count: usize,
    ) -> Self {
        let [widest, shortest] = [true, false].map(|is_widest_first| {
            let mut flow = Self { parts: Vec::new(), residual: capacities.clone() };
            flow.add_parts(pricer, amount_cents, max_part_count, is_widest_first);
            flow
        });
        let get_rank = |flow: &Self| (flow.sum_cents(), Reverse(flow.sum_fees()));
        if get_rank(&shortest) > get_rank(&widest) { shortest } else { widest }
    }

    pub fn sum_cents(&self) -> u64 {
        self.parts.iter().map(|part| part.amount.0).sum()
    }

    pub fn sum_fees(&self) -> Amount {
        self.parts.iter().map(|part| sum_fees(&part.hops)).sum()
    }

    fn add_parts(
        &mut self,
        pricer: &Pricer<'_>,
        amount_cents: u64,
        max_part_count: usize,
        is_widest_first: bool,
    ) {
        let (mut costs, mut rejected_count) = (pricer.plan.costs.clone(), 0);
        costs.iter_mut().flatten().for_each(|cost| path::add_penalty(cost, HOP_PENALTY_MS));
        let mut min_cents = if is_widest_first { amount_cents } else { 1 };
        while self.parts.len() < max_part_count && rejected_count < MAX_REJECTED_PATH_COUNT {
            let remaining_cents = amount_cents - self.sum_cents();
            min_cents = min_cents.min(remaining_cents);
            if min_cents == 0 {
                return;
            }
            let Some(path) = pricer.plan.find_path(&self.block_narrow_hops(&costs, min_cents))
            else {
                min_cents /= 2;
                continue;
            };
            let get_cents = |hop: &path::Hop| self.residual[hop.edge][hop.side];
            let hop_cents = Vec::from_iter(path.iter().map(get_cents));
            match pricer.fit_part(&pricer.plan.get_route(&path), &hop_cents, remaining_cents) {
                Some(part) => {
                    for (index, hop) in path.iter().enumerate() {
                        self.residual[hop.edge][hop.side] -= part.get_lock_cents(index);
                    }
                    self.parts.push(part);
                }
                None => {
                    let narrowest = path.iter().copied().min_by_key(get_cents);
                    narrowest.into_iter().for_each(|hop| costs[hop.edge][hop.side] = BLOCKED);
                    rejected_count += 1;
                }
            }
        }
    }

    fn block_narrow_hops(&self, costs: &Costs, min_cents: u64) -> Costs {
        let block = |(costs, cents): (&[u32; 2], &[u64; 2])| {
            [0, 1].map(|side| if cents[side] < min_cents { BLOCKED } else { costs[side] })
        };
        costs.iter().zip(&self.residual).map(block).collect()
    }
}

/// Prices the routes of `plan` by what the node knows `now`.
pub struct Pricer<'a> {
    pub shared: &'a Shared,
    pub plan: &'a Plan,
    pub now: Instant,
}

impl Pricer<'_> {
    /// The largest part of at most `max_cents` on `route`, whose hops can carry `hop_cents`.
    fn fit_part(&self, route: &[Address], hop_cents: &[u64], max_cents: u64) -> Option<Part> {
        let price = |cents| {
            let (demands, amount) = (&self.shared.fee_demands, Amount(cents));
            Part { hops: demands.price_route(self.now, &self.plan.graph, route, amount), amount }
        };
        let fits = |cents| {
            let part = price(cents);
            hop_cents.iter().enumerate().all(|(index, max)| part.get_lock_cents(index) <= *max)
        };
        Some(find_max_cents(max_cents.min(hop_cents[0]), fits))
            .filter(|cents| *cents > 0)
            .map(price)
    }
}

/// The largest amount up to `max_cents` that `fits`, or zero. Every smaller amount must fit too.
fn find_max_cents(max_cents: u64, fits: impl Fn(u64) -> bool) -> u64 {
    let (mut low, mut high) = (0, max_cents);
    while low < high {
        let middle = high - (high - low) / 2;
        if fits(middle) { low = middle } else { high = middle - 1 }
    }
    low
}

/// The most that the own channels can deliver in one payment, after the fees of their peers.
pub fn estimate_max_sendable(shared: &Shared, now: Instant) -> Amount {
    let mut channels = Vec::from_iter(shared.table.get_own_channels().values());
    channels.retain(|channel| channel.is_usable);
    channels.sort_by_key(|channel| Reverse(channel.outbound_cents));
    let amounts = channels.iter().take(MAX_PART_COUNT).map(|channel| {
        let fees = shared.fee_demands.get_policy(now, shared.table.get_graph(), channel.peer);
        let fits = |cents| cents + fees.compute_fee(Amount(cents)).0 <= channel.outbound_cents;
        Amount(find_max_cents(channel.outbound_cents, fits))
    });
    amounts.sum()
}
