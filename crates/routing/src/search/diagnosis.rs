//! Why a search cannot succeed, and at which node.

use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::{Amount, FailureReason, Party, ReleaseCause};

use super::plan::Plan;
use super::{Search, iter_hops};
use crate::ChannelInfo;
use crate::context::Shared;
use crate::path::BLOCKED;

/// How long a payment above the payer's balance waits for a resume, which may raise that balance.
const RESUME_TIMEOUT: Duration = Duration::from_secs(3);

fn iter_open_channels(shared: &Shared) -> impl Iterator<Item = &ChannelInfo> {
    shared.table.get_own_channels().values().filter(|channel| channel.is_open())
}

pub fn sum_balances(shared: &Shared) -> Amount {
    iter_open_channels(shared).map(|channel| Amount(channel.outbound_cents)).sum()
}

impl Search {
    /// The reason why no own channel covers the amount now, if none does.
    pub(super) fn diagnose_own_channels(&self, shared: &Shared) -> Option<FailureReason> {
        let Some(max_cents) = iter_open_channels(shared).map(|own| own.outbound_cents).max() else {
            return Some(FailureReason::NoChannel);
        };
        (max_cents < self.amount_cents).then(|| FailureReason::InsufficientFunds {
            fee: Amount::ZERO,
            balance: sum_balances(shared),
            channel_balance: Amount(max_cents),
        })
    }

    /// Ends a new search if no own channel can cover the amount, however its open locks resolve.
    pub(super) fn check_own_channels(
        &mut self,
        shared: &Shared,
        now: Instant,
    ) -> Result<(), FailureReason> {
        let may_cover =
            |own: &ChannelInfo| own.outbound_cents + own.locked_cents >= self.amount_cents;
        if self.attempt_count > 0 || iter_open_channels(shared).any(may_cover) {
            return Ok(());
        }
        let resume_deadline = self.started_at + RESUME_TIMEOUT;
        if now < resume_deadline && iter_open_channels(shared).any(|own| own.is_resuming) {
            self.schedule_wake(now, [Some(resume_deadline)]);
            return Ok(());
        }
        self.diagnose_own_channels(shared).map_or(Ok(()), Err)
    }

    pub(super) fn diagnose_failure(&self, shared: &Shared, plan: &Plan) -> FailureReason {
        if self.open_attempts.is_empty() {
            // The lock that a relay has just released may still be deducted from the balance.
            let is_relay_at_fault =
                self.failures.iter_hops().any(|([from, _], _)| from != shared.config.address);
            let own_reason = self.diagnose_own_channels(shared).filter(|_| !is_relay_at_fault);
            if let Some(reason) = own_reason.or(self.unaffordable.map(|rejected| rejected.reason)) {
                return reason;
            }
        }
        if !self.has_had_link {
            return FailureReason::NoLink;
        }
        let failed_hop = if self.open_attempts.is_empty() {
            (self.find_full_payee_channel(plan).map(|hop| (hop, ReleaseCause::NoLiquidity)))
                .or_else(|| self.failures.iter_hops().next())
                .or_else(|| self.find_blocked_hop(shared, plan))
        } else {
            self.find_silent_first_hop(shared).map(|hop| (hop, ReleaseCause::Unreachable))
        };
        let get_party = |address| match address {
            _ if address == shared.config.address => Party::Payer,
            _ if address == self.payee => Party::Payee,
            _ => Party::Relay(address),
        };
        match failed_hop {
            Some((hop, cause)) => {
                let [sender, receiver] = hop.map(get_party);
                FailureReason::HopFailed { sender, receiver, cause }
            }
            None if plan.is_connected() || !self.open_attempts.is_empty() => FailureReason::Timeout,
            None => FailureReason::NoRoute,
        }
    }

    /// The first hop of an open attempt, if no first hop of one has countersigned.
    fn find_silent_first_hop(&self, shared: &Shared) -> Option<[Address; 2]> {
        let mut peers = self.open_attempts.iter().map(|attempt| attempt.route[0]);
        let first = peers.clone().next()?;
        let channels = shared.table.get_own_channels();
        (peers.all(|peer| channels.get(&peer).is_some_and(|own| own.is_pending)))
            .then_some([shared.config.address, first])
    }

    /// A hop into the payee, if a report or a release shows each of them short of the amount.
    pub(super) fn find_full_payee_channel(&self, plan: &Plan) -> Option<[Address; 2]> {
        let (graph, payee) = (&plan.graph, plan.graph.find_vertex(self.payee)?);
        let mut full_hop = None;
        for edge in graph.get_edges().iter().filter(|edge| !edge.state.is_closed()) {
            let Some(side) = edge.find_side(payee) else { continue };
            let hop = [graph.get_edge_vertices(edge)[1 - side].address, self.payee];
            if edge.state.liquidity[1 - side].get_max_cents() >= self.amount_cents
                && !self
                    .failures
                    .iter_hops()
                    .any(|failed| failed == (hop, ReleaseCause::NoLiquidity))
            {
                return None;
            }
            full_hop = Some(hop);
        }
        full_hop
    }

    /// The hop that rules out the best path.
    fn find_blocked_hop(
        &self,
        shared: &Shared,
        plan: &Plan,
    ) -> Option<([Address; 2], ReleaseCause)> {
        let payer = shared.config.address;
        if let Some(own) = iter_open_channels(shared)
            .find(|own| own.is_resuming && own.outbound_cents >= self.amount_cents)
        {
            return Some(([payer, own.peer], ReleaseCause::Unreachable));
        }
        if let Some(path) = plan.find_path(&plan.costs) {
            let hop =
                iter_hops(payer, &plan.get_route(&path)).nth(plan.find_carried_hop(&path)?)?;
            return Some((hop, ReleaseCause::Unreachable));
        }
        let path = plan.find_path(&plan.model.compute_radio_costs(&plan.graph))?;
        let index = path.iter().position(|hop| plan.costs[hop.edge][hop.side] == BLOCKED)?;
        let hop = iter_hops(payer, &plan.get_route(&path)).nth(index)?;
        let is_open = index > 0 || iter_open_channels(shared).any(|own| own.peer == hop[1]);
        Some((hop, if is_open { ReleaseCause::NoLiquidity } else { ReleaseCause::UnknownPeer }))
    }
}
