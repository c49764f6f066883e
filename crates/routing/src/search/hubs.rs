//! What a search does differently for a payer with hub channels (`journal/decisions/hub-routes.md`).

use std::collections::BTreeSet;

use meshpay_base::Address;
use meshpay_protocol::Amount;

use super::plan::Plan;
use super::step::SearchContext;
use crate::fees::Part;
use crate::graph::{EdgeState, Graph, Vertex};
use crate::path::BLOCKED;
use crate::table::estimate_lock_delay;
use crate::units::Liquidity;

/// Added to a hub channel that waits for a countersignature or a resume, since its hub may be dead.
const PENDING_HUB_PENALTY_MS: u32 = 800;
/// The most hubs that a split probes beside those of its parts.
const MAX_SPARE_HUB_COUNT: usize = 3;

impl Plan {
    /// Makes a route prefer a hub that answers to a silent one.
    pub fn add_hub_penalties(&mut self, step: &SearchContext<'_>) {
        let hubs = step.iter_hubs().filter_map(|hub| step.find_own_channel(hub.channel.peer));
        let pending_hubs = BTreeSet::from_iter(hubs.filter(|it| it.is_pending).map(|it| it.peer));
        self.penalize_hops(
            pending_hubs.into_iter().map(|hub| [step.get_payer(), hub]),
            PENDING_HUB_PENALTY_MS,
        );
    }

    /// The nearest hub that covers the amount, and that a message is expected to reach at once.
    pub fn find_live_hub(&self, step: &SearchContext<'_>) -> Option<Address> {
        let hubs = step.iter_hubs().map(|hub| hub.channel.peer).filter(|&hub| self.is_live(hub));
        let costs = hubs.filter_map(|hub| {
            let (edge, side) = self.graph.find_edge(step.get_payer(), hub)?;
            Some((self.costs[edge][side], hub)).filter(|(cost, _)| *cost != BLOCKED)
        });
        costs.min().map(|(_, hub)| hub)
    }
}

/// The edges of the payer that its table lacks, each with the widest channel between the two ends.
pub fn measure_unlisted_channels(step: &SearchContext<'_>) -> Graph {
    let channels = step.iter_unlisted_channels().filter_map(|it| step.find_own_channel(it.peer));
    let edges = channels.map(|channel| {
        let state = EdgeState {
            liquidity: [channel.outbound, channel.inbound].map(Liquidity::from_amount),
            delay: estimate_lock_delay(channel, step.radio.estimate_path(channel.peer)),
        };
        (Vertex::new(channel.peer, channel.peer_kind), state)
    });
    let payer = Vertex::new(step.get_payer(), step.shared.config.kind);
    Graph::from_star(payer, edges.collect(), step.shared.get_tick(step.now))
}

/// The shortest route through each live hub that `routes` do not start with. Its probe shows a substitute
/// for a silent hub in the same round trip.
pub fn list_hub_routes(step: &SearchContext<'_>, plan: &Plan, routes: &[Part]) -> Vec<Part> {
    let mut hubs = BTreeSet::from_iter(step.iter_hubs().map(|hub| hub.channel.peer));
    hubs.retain(|&hub| plan.is_live(hub) && routes.iter().all(|part| part.hops[0].node != hub));
    let paths = hubs.into_iter().filter_map(|hub| {
        let (edge, _) = plan.graph.find_edge(step.get_payer(), hub)?;
        plan.find_path_through(edge, |hop| plan.costs[hop.edge][hop.side] != BLOCKED)
    });
    let parts =
        paths.map(|path| Part { hops: plan.price_path(step, &path, Amount(1)), amount: Amount(1) });
    parts.take(MAX_SPARE_HUB_COUNT).collect()
}
