//! One payment's attempts: which route to try, and when to retry, hedge, ask or give up.

mod discovery;
mod failures;
mod schedule;

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};

use self::discovery::Discovery;
use self::failures::{Failures, penalize_vertex};
pub use self::schedule::MAX_INTERACTIVE_TIMEOUT;
use self::schedule::Schedule;
use crate::context::Shared;
use crate::cost::{UNREACHABLE_MS, compute_payment_costs, compute_radio_costs, get_delay_ms};
use crate::graph::Graph;
use crate::path::{BLOCKED, Costs, Hop, add_penalty, find_diverse_edges, find_path};
use crate::query::{Direction, select_access_edges};
use crate::units::{Delay, Liquidity};
use crate::wire::{Message, Probe};
use crate::{FailureCause, GiveUpReason, Output, Radio, SearchId};

const MAX_ATTEMPT_COUNT: u32 = 24;
/// The payee may refuse one attempt because of what a relay did to it.
const MAX_REFUSAL_COUNT: u32 = 2;
/// Added to each hop and each relay of an open attempt, so that a hedge avoids what may be stuck.
const OPEN_ATTEMPT_PENALTY_MS: u32 = 700;
/// Added to the hops that no answer names, since the responder may know better why not.
const UNCONFIRMED_PENALTY_MS: u32 = 100;
/// How long the first lock waits for the answer of an adjacent kiosk.
const ADJACENT_ANSWER_TIMEOUT: Duration = Duration::from_millis(200);
/// The most edges that a search keeps from hints and answers.
const MAX_OVERLAY_EDGE_COUNT: usize = 40;

struct Attempt {
    route: Vec<Address>,
    /// True until the probe of the route has returned.
    is_probing: bool,
}

pub struct Search {
    id: SearchId,
    payee: Address,
    amount_cents: u64,
    schedule: Schedule,
    give_up_at: Instant,
    /// The edges from the payee's hints and from answers.
    overlay: Graph,
    open_attempts: Vec<Attempt>,
    attempt_count: u32,
    refusal_count: u32,
    failures: Failures,
    discovery: Discovery,
    /// When an attempt may start beside the open ones.
    hedge_at: Instant,
    /// Since when no attempt has been open.
    idle_since: Instant,
    /// Until when the first lock waits for an adjacent kiosk's answer.
    answer_expected_by: Instant,
    has_answer: bool,
    wake_at: Instant,
}

impl Search {
    pub fn new(
        id: SearchId,
        payee: Address,
        hints: Graph,
        amount_cents: u64,
        now: Instant,
        deadline: Instant,
    ) -> Self {
        let schedule = Schedule::from_timeout(deadline - now);
        Self {
            id,
            payee,
            amount_cents,
            schedule,
            give_up_at: now + schedule.give_up_delay,
            overlay: hints,
            open_attempts: Vec::new(),
            attempt_count: 0,
            refusal_count: 0,
            failures: Failures::default(),
            discovery: Discovery::default(),
            hedge_at: now,
            idle_since: now,
            answer_expected_by: now,
            has_answer: false,
            wake_at: now,
        }
    }

    pub fn get_next_deadline(&self) -> Instant {
        self.wake_at
    }

    pub fn get_overlay_edge_count(&self) -> usize {
        self.overlay.get_edge_count()
    }

    pub fn get_size_bytes(&self) -> usize {
        let routes = self.open_attempts.iter().map(|attempt| size_of_val(attempt.route.as_slice()));
        size_of::<Self>()
            + self.overlay.get_size_bytes()
            + self.failures.get_size_bytes()
            + routes.sum::<usize>()
    }

    /// Makes a search that waits for an own channel look again, if that channel now covers it.
    pub fn handle_channel_improved(&mut self, now: Instant, [old_cents, new_cents]: [u64; 2]) {
        if self.hedge_at <= now && old_cents < self.amount_cents && self.amount_cents <= new_cents {
            self.wake_at = now;
        }
    }

    /// Makes the search due.
    pub fn wake(&mut self, now: Instant) {
        self.wake_at = now;
    }

    pub fn handle_answer(&mut self, answer: &Graph) {
        self.overlay.merge(answer);
        self.has_answer = true;
        self.answer_expected_by = Instant::default();
    }

    pub fn handle_attempt_failed(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        route: &[Address],
        failed_hop_index: usize,
        cause: FailureCause,
        radio: &dyn Radio,
    ) {
        let Some(position) = self.open_attempts.iter().position(|open| open.route == route) else {
            return;
        };
        self.open_attempts.remove(position);
        (self.hedge_at, self.idle_since) = (now, now);
        let is_refusal = cause == FailureCause::PayeeRefused;
        self.refusal_count += u32::from(is_refusal);
        let index =
            if is_refusal { route.len() - 1 } else { failed_hop_index.min(route.len() - 1) };
        let from = if index == 0 { shared.config.address } else { route[index - 1] };
        let hop = [from, route[index]];
        self.failures.record_failure(now, hop, cause, shared.add_jitter(self.schedule.retry_delay));
        if index > 0 {
            self.cache_failure(shared, now, hop, cause, radio);
        }
    }

    /// Lets the next searches avoid `hop` too.
    fn cache_failure(
        &self,
        shared: &mut Shared,
        now: Instant,
        [from, to]: [Address; 2],
        cause: FailureCause,
        radio: &dyn Radio,
    ) {
        let graph = shared.create_snapshot(&self.overlay, now, radio);
        let Some((edge, side)) = graph.find_edge(from, to) else { return };
        let mut observed = graph.select_edges([edge]);
        observed.update_edge(0, shared.get_tick(now), |state| match cause {
            FailureCause::PeerUnreachable => state.delay = Delay::UNREACHABLE,
            FailureCause::UnknownPeer => *state = Default::default(),
            FailureCause::NoLiquidity => {
                let [first, second] = state.liquidity.map(Liquidity::get_max_cents);
                let cents = state.liquidity[side].get_min_cents().min(self.amount_cents / 2);
                state.liquidity[side] = Liquidity::from_cents(cents);
                state.liquidity[1 - side] =
                    Liquidity::from_cents(first.saturating_add(second) - cents);
            }
            _ => {}
        });
        shared.cache.insert_edges(&observed);
    }

    /// Keeps the edges of the accepted `route` that came from hints or answers.
    pub fn cache_route(&self, shared: &mut Shared, route: &[Address]) {
        let hops = route
            .windows(2)
            .filter(|hop| shared.table.get_graph().find_edge(hop[0], hop[1]).is_none());
        let edges = hops.filter_map(|hop| Some(self.overlay.find_edge(hop[0], hop[1])?.0));
        let learned = self.overlay.select_edges(edges);
        shared.cache.insert_edges(&learned);
    }

    /// Handles the result of a probe or a flood.
    pub fn handle_probe_result(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        route: Vec<Address>,
        failed_hop: Option<(u8, bool)>,
        radio: &dyn Radio,
    ) {
        let Some((index, is_balance)) = failed_hop else {
            return self.handle_route_confirmed(shared, now, route);
        };
        if self.open_attempts.iter().any(|open| open.is_probing && open.route == route) {
            let cause =
                if is_balance { FailureCause::NoLiquidity } else { FailureCause::PeerUnreachable };
            self.handle_attempt_failed(shared, now, &route, index.into(), cause, radio);
        }
    }

    fn handle_route_confirmed(&mut self, shared: &mut Shared, now: Instant, route: Vec<Address>) {
        let is_attempt_allowed = self.is_attempt_allowed(shared, now);
        match self.open_attempts.iter_mut().find(|open| open.route == route) {
            Some(attempt) if attempt.is_probing => {
                attempt.is_probing = false;
                self.hedge_at = now + self.schedule.hedge_delay * 2;
                shared.outputs.push_back(Output::Attempt { search: self.id, route });
            }
            None if shared.config.options.flood_search
                && is_attempt_allowed
                && route.last() == Some(&self.payee)
                && route.len() <= shared.config.max_hop_count.into() =>
            {
                self.start_attempt(shared, now, route, self.schedule.hedge_delay);
            }
            _ => {}
        }
    }

    /// Does what is due. Afterwards the search holds at most `max_edge_count` edges. An error ends
    /// the search.
    pub fn advance(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        max_edge_count: usize,
        radio: &dyn Radio,
    ) -> Result<(), GiveUpReason> {
        if self.refusal_count >= MAX_REFUSAL_COUNT {
            return Err(GiveUpReason::Refused);
        }
        let graph = shared.create_snapshot(&self.overlay, now, radio);
        let has_no_channel = shared.table.get_own_channels().is_empty();
        if now >= self.give_up_at || has_no_channel || self.payee == shared.config.address {
            return Err(self.diagnose_failure(shared, now, &graph));
        }
        let costs = self.compute_costs(shared, now, &graph);
        self.wake_at = self.give_up_at;
        if self.is_attempt_allowed(shared, now) {
            self.try_next_route(shared, now, &graph, &costs, radio);
        }
        if self.open_attempts.is_empty() {
            let idle_until = self.idle_since + self.schedule.idle_timeout;
            if now >= idle_until || self.attempt_count >= MAX_ATTEMPT_COUNT {
                return Err(self.diagnose_failure(shared, now, &graph));
            }
            self.wake_at = self.wake_at.min(idle_until);
        } else if self.hedge_at > now && self.is_attempt_allowed(shared, self.hedge_at) {
            self.wake_at = self.wake_at.min(self.hedge_at);
        }
        self.trim_overlay(shared, &graph, costs, max_edge_count.min(MAX_OVERLAY_EDGE_COUNT));
        Ok(())
    }

    fn is_attempt_allowed(&self, shared: &Shared, now: Instant) -> bool {
        let lock_count = self.open_attempts.iter().filter(|open| !open.is_probing).count();
        let max_lock_count =
            if shared.config.options.hedge { self.schedule.max_parallel_count } else { 1 };
        self.attempt_count < MAX_ATTEMPT_COUNT
            && lock_count < max_lock_count
            && (self.open_attempts.is_empty() || now >= self.hedge_at)
    }

    fn compute_costs(&self, shared: &Shared, now: Instant, graph: &Graph) -> Costs {
        let address = shared.config.address;
        let mut costs = self.compute_base_costs(shared, now, graph);
        for channel in shared.table.get_own_channels().values() {
            if (!channel.is_usable || channel.outbound_cents < self.amount_cents)
                && let Some((edge, side)) = graph.find_edge(address, channel.peer)
            {
                costs[edge][side] = BLOCKED;
            }
        }
        if self.has_answer {
            for (edge, cost) in graph.get_edges().iter().zip(&mut costs) {
                let [first, second] = graph.get_edge_vertices(edge);
                if self.overlay.find_edge(first.address, second.address).is_none() {
                    cost.iter_mut().for_each(|cost| add_penalty(cost, UNCONFIRMED_PENALTY_MS));
                }
            }
        }
        self.failures.apply_penalties(graph, &mut costs, now);
        for attempt in &self.open_attempts {
            let senders = std::iter::once(&address).chain(&attempt.route);
            for (&from, &to) in senders.zip(&attempt.route) {
                if let Some((edge, side)) = graph.find_edge(from, to) {
                    add_penalty(&mut costs[edge][side], OPEN_ATTEMPT_PENALTY_MS);
                }
                penalize_vertex(graph, &mut costs, to, OPEN_ATTEMPT_PENALTY_MS);
            }
        }
        costs
    }

    fn compute_base_costs(&self, shared: &Shared, now: Instant, graph: &Graph) -> Costs {
        compute_payment_costs(
            graph,
            self.payee,
            self.amount_cents,
            shared.get_tick(now),
            &shared.config.options,
        )
    }

    fn find_ends(&self, shared: &Shared, graph: &Graph) -> Option<[usize; 2]> {
        Some([graph.find_vertex(shared.config.address)?, graph.find_vertex(self.payee)?])
    }

    fn find_path(&self, shared: &Shared, graph: &Graph, costs: &Costs) -> Option<Vec<Hop>> {
        find_path(graph, costs, self.find_ends(shared, graph)?, shared.config.max_hop_count.into())
    }

    fn try_next_route(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        graph: &Graph,
        costs: &Costs,
        radio: &dyn Radio,
    ) {
        if shared.config.options.flood_search {
            return self.send_flood(shared, now);
        }
        let path = self.find_path(shared, graph, costs).unwrap_or_default();
        let route: Vec<Address> =
            path.iter().map(|hop| graph.get_vertices()[hop.get_target(graph)].address).collect();
        let is_new = !route.is_empty() && self.open_attempts.iter().all(|open| open.route != route);
        let is_first = self.attempt_count == 0 && self.discovery.is_unused();
        if is_first
            && route.len() != 1
            && shared.config.options.ask_kiosk_first
            && shared.config.kind == NodeKind::Phone
            && self.ask_adjacent_kiosk(shared, now, graph, radio)
        {
            self.answer_expected_by = now + ADJACENT_ANSWER_TIMEOUT;
        }
        if now < self.answer_expected_by {
            self.wake_at = self.wake_at.min(self.answer_expected_by);
            return;
        }
        let is_doubtful = path.iter().any(|hop| costs[hop.edge][hop.side] >= UNREACHABLE_MS / 2);
        if !is_new || is_doubtful || self.attempt_count > 0 {
            self.send_queries(shared, now, graph, radio);
        }
        if is_new {
            let delay_ms: u32 =
                path.iter().map(|hop| get_delay_ms(&graph.get_edges()[hop.edge])).sum();
            self.start_attempt(shared, now, route, Duration::from_millis(delay_ms.into()));
        } else {
            let times = [self.discovery.get_next_round(), self.failures.get_next_expiry(now)];
            self.wake_at = times.into_iter().flatten().fold(self.wake_at, Instant::min);
        }
    }

    fn create_probe(&self, shared: &Shared, route: &[Address]) -> Probe {
        let path = std::iter::once(&shared.config.address).chain(route).copied().collect();
        Probe {
            search: self.id.0,
            round: self.discovery.round_count,
            payee: self.payee,
            amount_cents: self.amount_cents,
            path,
        }
    }

    fn send_flood(&mut self, shared: &mut Shared, now: Instant) {
        if self.discovery.start_round(now, 5 * self.schedule.query_delay) {
            let flood = self.create_probe(shared, &[]);
            let peers: Vec<Address> = (shared.table.get_own_channels().values())
                .filter(|channel| channel.is_usable && channel.outbound_cents >= self.amount_cents)
                .map(|channel| channel.peer)
                .collect();
            let message = Message::Flood(flood);
            peers.into_iter().for_each(|peer| shared.send_message(peer, &message));
        }
        self.wake_at =
            self.discovery.get_next_round().map_or(self.wake_at, |at| at.min(self.wake_at));
    }

    fn start_attempt(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        route: Vec<Address>,
        delay: Duration,
    ) {
        let options = &shared.config.options;
        let is_probing = options.probe_first && !options.flood_search && route.len() > 1;
        if is_probing {
            shared.send_message(route[0], &Message::Probe(self.create_probe(shared, &route)));
        } else {
            shared.outputs.push_back(Output::Attempt { search: self.id, route: route.clone() });
        }
        self.open_attempts.push(Attempt { route, is_probing });
        self.attempt_count += 1;
        self.hedge_at = now + delay + self.schedule.hedge_delay * self.open_attempts.len() as u32;
    }

    /// Drops what exceeds `max_edge_count`, keeping the best paths and then the ways in.
    fn trim_overlay(
        &mut self,
        shared: &Shared,
        graph: &Graph,
        costs: Costs,
        max_edge_count: usize,
    ) {
        if self.overlay.get_edge_count() <= max_edge_count {
            return;
        }
        let max_hop_count = shared.config.max_hop_count.into();
        let paths = (self.find_ends(shared, graph))
            .map(|ends| find_diverse_edges(graph, costs, ends, max_hop_count, 3))
            .unwrap_or_default();
        let ways_in = select_access_edges(
            graph,
            self.payee,
            Direction::Inbound,
            self.amount_cents,
            max_edge_count,
        );
        let kept = paths.into_iter().chain(ways_in).filter_map(|edge| {
            let [first, second] = graph.get_edge_vertices(&graph.get_edges()[edge]);
            Some(self.overlay.find_edge(first.address, second.address)?.0)
        });
        self.overlay = self.overlay.select_edges(kept.take(max_edge_count));
    }

    fn diagnose_failure(&self, shared: &Shared, now: Instant, graph: &Graph) -> GiveUpReason {
        let mut channels = shared.table.get_own_channels().values();
        let is_funded = channels.any(|channel| channel.outbound_cents >= self.amount_cents);
        let has_path = |costs: Costs| self.find_path(shared, graph, &costs).is_some();
        match self.failures.get_last_cause() {
            _ if !self.open_attempts.is_empty() => GiveUpReason::Timeout,
            Some(FailureCause::NoLiquidity) => GiveUpReason::NoLiquidity,
            Some(FailureCause::PayeeRefused) => GiveUpReason::Refused,
            Some(FailureCause::UnknownPeer | FailureCause::Fee | FailureCause::Clock) => {
                GiveUpReason::NoRoute
            }
            Some(_) => GiveUpReason::Timeout,
            None if !has_path(compute_radio_costs(graph, shared.get_tick(now))) => {
                GiveUpReason::NoRoute
            }
            None if !is_funded || !has_path(self.compute_base_costs(shared, now, graph)) => {
                GiveUpReason::NoLiquidity
            }
            None => GiveUpReason::Timeout,
        }
    }
}
