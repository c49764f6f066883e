//! Chooses the reservations that a payment closes, together with its routes.
//!
//! A closed reservation pays nothing, and its money returns only through every relay of its path. So
//! a search closes one only for routes that it has probed, and after that path has answered an echo.

use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::ReservationId;

use super::flow::{Flow, add_loads};
use super::plan::Plan;
use super::step::SearchContext;
use crate::Output;
use crate::cache::Loads;
use crate::path::{BLOCKED, Hop};
use crate::wallet::{PathTest, Reclaimable, sum_returned};

/// How long the result of an echo request counts.
const MAX_TEST_AGE: Duration = Duration::from_secs(10);
/// How long a payment waits for the money of its closes before it plans again.
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(4);

/// Parts, and the reservations whose money they need.
pub struct FundedFlow {
    pub flow: Flow,
    pub closes: Vec<Reclaimable>,
}

/// The reservations that a search may close, with what is known of their paths.
pub struct Candidates {
    /// In the order of preference, without those whose path has not answered.
    entries: Vec<(Reclaimable, PathTest)>,
    since: Instant,
}

impl Candidates {
    /// Lists the candidates by the echo requests from `since` on.
    pub fn new(step: &SearchContext<'_>, since: Instant) -> Self {
        let since = since.max(step.now - MAX_TEST_AGE);
        let tested = (step.get_reclaimable().iter())
            .map(|it| (it.clone(), step.radio.get_path_test(it.id, since)));
        Self { entries: tested.filter(|(_, test)| *test != PathTest::Failed).collect(), since }
    }

    pub fn list_all(&self) -> Vec<&Reclaimable> {
        self.entries.iter().map(|(reservation, _)| reservation).collect()
    }

    pub fn list_answered(&self) -> Vec<&Reclaimable> {
        let answered = self.entries.iter().filter(|(_, test)| *test == PathTest::Answered);
        answered.map(|(reservation, _)| reservation).collect()
    }

    pub fn have_answered(&self, closes: &[Reclaimable]) -> bool {
        let answered = self.list_answered();
        closes.iter().all(|close| answered.iter().any(|it| it.id == close.id))
    }

    /// Tests every untested path, so that a substitute is known when a preferred one stays silent.
    pub fn request_tests(&self, step: &mut SearchContext<'_>) {
        for (reservation, _) in self.entries.iter().filter(|it| it.1 == PathTest::Untested) {
            let output = Output::TestPath { reservation: reservation.id, since: self.since };
            step.shared.outputs.push_back(output);
        }
    }
}

/// Returns a flow that needs few of `candidates`, and rather the first ones. `compute_flow` divides
/// the whole amount, if it can, as if the given reservations were closed.
pub fn select_closes(
    step: &SearchContext<'_>,
    plan: &Plan,
    candidates: &[&Reclaimable],
    compute_flow: impl Fn(&[&Reclaimable]) -> Option<Flow>,
) -> Option<FundedFlow> {
    // The close of a hub channel also removes a first hop, so a longer prefix may carry less.
    let is_hub = |it: &&Reclaimable| step.iter_hubs().any(|hub| hub.id == it.id);
    let first_hub_index = candidates.iter().position(is_hub).unwrap_or(candidates.len());
    let mut counts = (0..=candidates.len())
        .filter(|&count| count == 0 || count.is_power_of_two() || count >= first_hub_index);
    counts.find_map(|count| {
        let flow = compute_flow(&candidates[..count])?;
        let closes = list_needed_closes(step, plan, &flow, &candidates[..count]);
        Some(FundedFlow { flow, closes })
    })
}

/// Those of `assumed` without which a hop lacks the money for `flow`. The last ones are spared first.
pub fn list_needed_closes(
    step: &SearchContext<'_>,
    plan: &Plan,
    flow: &Flow,
    assumed: &[&Reclaimable],
) -> Vec<Reclaimable> {
    let mut spare = Loads::new();
    add_loads(&mut spare, step.get_payer(), &flow.parts);
    for (&[from, to], amount) in &mut spare {
        let (edge, side) = plan.graph.find_edge(from, to).expect("a flow uses only known hops");
        *amount = flow.residual[edge][side];
    }
    let mut closes = Vec::new();
    for &reservation in assumed.iter().rev() {
        let mut returns = reservation.returned.iter();
        if returns.any(|(hop, amount)| spare.get(hop).is_some_and(|spare| spare < amount)) {
            closes.push(reservation.clone());
            continue;
        }
        for (hop, amount) in &reservation.returned {
            spare.entry(*hop).and_modify(|spare| *spare = spare.saturating_sub(*amount));
        }
    }
    closes
}

/// Whether `plan` has a live path for the whole amount whose first hop needs reclaimed money.
pub fn has_reclaimable_path(step: &SearchContext<'_>, plan: &Plan) -> bool {
    let (payer, amount, reservations) = (step.get_payer(), plan.amount, step.get_reclaimable());
    let mut short_channels = step.iter_open_channels().filter(|own| {
        let returned = sum_returned(reservations, [payer, own.peer]);
        own.is_usable && own.outbound < amount && amount <= own.outbound.saturating_add(returned)
    });
    !reservations.is_empty()
        && short_channels.any(|own| {
            let Some((first_edge, _)) = plan.graph.find_edge(payer, own.peer) else { return false };
            let is_usable = |hop: Hop| {
                (hop.edge == first_edge || plan.costs[hop.edge][hop.side] != BLOCKED)
                    && plan.model.get_reach(hop.get_target(&plan.graph)).may_be_live()
            };
            let path = plan.find_path_through(first_edge, is_usable);
            path.is_some_and(|path| plan.get_carry_delay(&path).is_zero())
        })
}

/// Whether the close of the reservation `id` has yet to return its money.
pub fn is_outstanding(step: &SearchContext<'_>, id: ReservationId) -> bool {
    step.get_reclaimable().iter().any(|it| it.id == id)
}
