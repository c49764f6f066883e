//! What a split does when its routes cannot carry the amount: ask, wait, and name the cause.

use meshpay_base::{Address, Instant};
use meshpay_protocol::{Amount, FailureReason, Party, ReleaseCause};

use super::{DISCOVERY_TIMEOUT, Purpose, Split};
use crate::Radio;
use crate::context::Shared;
use crate::path::BLOCKED;
use crate::search::diagnosis::sum_balances;
use crate::search::flow::{Flow, Part};
use crate::search::plan::Plan;
use crate::search::{Search, iter_hops};

/// Queries ask for routes that carry this fraction of what is missing.
const QUERY_AMOUNT_DIVISOR: u64 = 4;

impl Search {
    /// Asks for routes that carry what `flow` lacks of `amount_cents`, around the hops that it fills.
    pub(super) fn ask_for_routes(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        (plan, flow): (&Plan, &Flow),
        amount_cents: u64,
        radio: &dyn Radio,
    ) {
        let payer = shared.config.address;
        let get_residual = |[from, to]: [Address; 2]| {
            plan.graph.find_edge(from, to).map_or(0, |(edge, side)| flow.residual[edge][side])
        };
        let peers = shared.table.get_own_channels().keys();
        let max_cents = peers.map(|peer| get_residual([payer, *peer])).max().unwrap_or(0);
        let missing_cents = (amount_cents - flow.sum_cents()).min(max_cents);
        self.amount_cents = (missing_cents / QUERY_AMOUNT_DIVISOR).max(1);
        let routes = Vec::from_iter(flow.parts.iter().map(Part::get_route));
        let hops = routes.iter().flat_map(|route| iter_hops(payer, route));
        self.saturated_hops = hops.filter(|hop| get_residual(*hop) < self.amount_cents).collect();
        self.send_queries(shared, now, plan, &[], radio);
        self.saturated_hops.clear();
        self.schedule_wake(now, [self.discovery.get_next_round()]);
    }

    /// Returns whether the split, which falls short for `reason`, waits for more routes or for a hop
    /// to recover.
    pub(super) fn wait_for_routes(
        &mut self,
        split: &mut Split,
        shared: &Shared,
        now: Instant,
        reason: FailureReason,
    ) -> bool {
        let is_changing = shared.table.get_own_channels().values().any(|own| own.is_resuming)
            || self.failures.get_next_expiry(now).is_some()
            || !split.open_parts.is_empty();
        if !is_changing && matches!(reason, FailureReason::InsufficientFunds { .. }) {
            return false;
        }
        let timeout = if is_changing || reason == FailureReason::NoRoute {
            self.schedule.idle_timeout
        } else {
            DISCOVERY_TIMEOUT.min(self.schedule.idle_timeout)
        };
        let until = *split.short_since.get_or_insert(now) + timeout;
        self.schedule_replan(now);
        let retry_at = self.failures.get_next_expiry(now);
        self.schedule_wake(now, [Some(until), retry_at]);
        now < until
    }

    /// Why `flow` falls short of the amount.
    pub(super) fn diagnose_shortfall(
        &self,
        split: &Split,
        shared: &Shared,
        plan: &Plan,
        flow: &Flow,
    ) -> FailureReason {
        let (graph, payer) = (&plan.graph, shared.config.address);
        // What the hops out of the payer, or into the payee, could still carry.
        let sum_residual = |address, is_outbound: bool| {
            let vertex = graph.find_vertex(address).unwrap_or(usize::MAX);
            let edges = graph.get_edges().iter().zip(&flow.residual);
            let cents = edges.filter_map(|(edge, cents)| {
                Some(Amount(cents[edge.find_side(vertex)? ^ usize::from(!is_outbound)]))
            });
            cents.sum::<Amount>().0
        };
        let missing_cents = split.get_remaining_cents() - flow.sum_cents();
        let is_max = split.purpose == Purpose::MaxQuote;
        let is_exhausted = |cents| if is_max { cents == 0 } else { cents < missing_cents };
        let get_party = |address| match address {
            _ if address == payer => Party::Payer,
            _ if address == self.payee => Party::Payee,
            _ => Party::Relay(address),
        };
        let last_hop = flow.parts.last().and_then(|it| iter_hops(payer, &it.get_route()).last());
        let failure = match () {
            () if self.diagnose_own_channels(shared) == Some(FailureReason::NoChannel) => {
                return FailureReason::NoChannel;
            }
            () if split.open_parts.is_empty() && is_exhausted(sum_residual(payer, true)) => {
                let (fee, balance) = (flow.sum_fees(), sum_balances(shared));
                return FailureReason::InsufficientFunds { fee, balance, channel_balance: balance };
            }
            () if !plan.is_connected() => return FailureReason::NoRoute,
            () if is_exhausted(sum_residual(self.payee, false)) => {
                last_hop.map(|hop| (hop, ReleaseCause::NoLiquidity))
            }
            () => self.failures.iter_hops().find(|([from, to], _)| {
                let edge = graph.find_edge(*from, *to);
                edge.is_some_and(|(edge, side)| plan.costs[edge][side] == BLOCKED)
            }),
        };
        failure.map_or(FailureReason::NoLiquidity, |(hop, cause)| {
            let [sender, receiver] = hop.map(get_party);
            FailureReason::HopFailed { sender, receiver, cause }
        })
    }
}
