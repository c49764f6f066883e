//! The fees of a search's routes, and whether the payer can afford them.

use meshpay_base::{Address, Instant};
use meshpay_protocol::{Amount, FailureReason, Hop};

use super::plan::Plan;
use super::{Search, diagnosis};
use crate::context::Shared;
use crate::fees::sum_fees;
use crate::graph::Graph;
use crate::path::{self, BLOCKED};

/// The most paths that one step of a search rejects for their fees.
const MAX_REJECTED_PATH_COUNT: usize = 16;

/// A route whose fees exceed the payer's maximum or its balance.
#[derive(Clone, Copy)]
pub struct Unaffordable {
    fee: Amount,
    /// The hop that another route should avoid.
    hop_index: usize,
    pub reason: FailureReason,
}

impl Search {
    /// The hops of `route` with the relays' fees.
    pub(super) fn price_route(
        &self,
        shared: &Shared,
        now: Instant,
        graph: &Graph,
        route: &[Address],
    ) -> Result<Vec<Hop>, Unaffordable> {
        let hops = shared.fee_demands.price_route(now, graph, route, Amount(self.amount_cents));
        let fee = sum_fees(&hops);
        if fee > self.max_fee {
            let hop_index = (0..hops.len()).max_by_key(|&index| hops[index].fee).unwrap_or(0);
            let reason = FailureReason::FeeAboveLimit { fee, max_fee: self.max_fee };
            return Err(Unaffordable { fee, hop_index, reason });
        }
        let channel = shared.table.get_own_channels().get(&route[0]);
        if channel.is_some_and(|own| own.can_send(self.amount_cents.saturating_add(fee.0))) {
            return Ok(hops);
        }
        let channel_balance = Amount(channel.map_or(0, |own| own.outbound_cents));
        let balance = diagnosis::sum_balances(shared);
        let reason = FailureReason::InsufficientFunds { fee, balance, channel_balance };
        Err(Unaffordable { fee, hop_index: 0, reason })
    }

    /// The cheapest path whose fees the payer can afford, with its hops. It blocks the paths that
    /// it rejects in `plan`, and keeps the cheapest of them in `unaffordable` if none is left.
    pub(super) fn find_affordable_path(
        &mut self,
        shared: &Shared,
        now: Instant,
        plan: &mut Plan,
    ) -> Option<(Vec<path::Hop>, Vec<Hop>)> {
        self.unaffordable = None;
        for _ in 0..MAX_REJECTED_PATH_COUNT {
            let path = plan.find_path(&plan.costs)?;
            match self.price_route(shared, now, &plan.graph, &plan.get_route(&path)) {
                Ok(hops) => {
                    self.unaffordable = None;
                    return Some((path, hops));
                }
                Err(rejected) => {
                    let hop = path[rejected.hop_index];
                    plan.costs[hop.edge][hop.side] = BLOCKED;
                    let candidates = self.unaffordable.into_iter().chain([rejected]);
                    self.unaffordable = candidates.min_by_key(|candidate| candidate.fee);
                }
            }
        }
        None
    }
}
