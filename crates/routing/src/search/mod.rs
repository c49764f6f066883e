//! One payment's attempts: which route to try, and when to retry, hedge, ask or give up.

mod discovery;
mod failures;
mod plan;
mod schedule;

use std::time::Duration;

use meshpay_base::{Address, Instant};

use rand::RngExt;

use self::discovery::Discovery;
use self::failures::Failures;
use self::plan::Plan;
pub use self::schedule::{MAX_INTERACTIVE_TIMEOUT, Schedule};
use crate::context::Shared;
use crate::graph::Graph;
use crate::units::{Delay, Liquidity};
use crate::wire::{Message, Probe};
use crate::{FailureCause, GiveUpReason, Output, Radio, SearchId};

const MAX_ATTEMPT_COUNT: u32 = 24;
/// The payee may refuse one attempt because of what a relay did to it.
const MAX_REFUSAL_COUNT: u32 = 2;
/// A faster route is not worth the round trip to a kiosk.
const MIN_IMPROVABLE_DELAY: Duration = Duration::from_millis(120);
/// How often a search with a distant deadline looks for a new route, since nodes move.
const REVIEW_INTERVAL: Duration = Duration::from_secs(90);
/// The most edges that a search keeps from hints and answers.
const MAX_OVERLAY_EDGE_COUNT: usize = 40;
/// An attempt starts only if this share of its route's expected delay remains until the deadline.
const MIN_DELAY_FACTOR: f32 = 0.6;
/// The hedge delay starts after this multiple of the route's expected delay.
const HEDGE_DELAY_FACTOR: f32 = 1.5;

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
    /// No attempt starts before this time, which spreads a burst.
    deferred_until: Instant,
    wake_at: Instant,
}

impl Search {
    pub fn new(
        id: SearchId,
        payee: Address,
        hints: Graph,
        amount_cents: u64,
        now: Instant,
        schedule: Schedule,
    ) -> Self {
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
            deferred_until: now,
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

    /// Whether this is the first word from another node about a payment that is not urgent.
    fn is_deferrable(&self) -> bool {
        !self.schedule.is_interactive && self.attempt_count == 0 && !self.discovery.has_answer
    }

    pub fn handle_answer(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        answer: &Graph,
        is_burst: bool,
    ) {
        if is_burst && self.is_deferrable() {
            let spread = Duration::from_secs(shared.config.options.burst_spread_seconds)
                .min((self.give_up_at - now) / 4);
            self.deferred_until = now + spread.mul_f64(shared.random.random());
            self.idle_since = self.deferred_until;
        }
        self.overlay.merge(answer);
        self.discovery.handle_answer();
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
        let plan = self.create_plan(shared, now, radio);
        let has_no_channel = shared.table.get_own_channels().is_empty();
        if now >= self.give_up_at || has_no_channel || self.payee == shared.config.address {
            return Err(self.diagnose_failure(shared, &plan));
        }
        self.wake_at = self.give_up_at;
        if now < self.deferred_until {
            self.wake_at = self.deferred_until;
        } else if self.is_attempt_allowed(shared, now) {
            self.try_next_route(shared, now, &plan, radio);
        }
        if self.open_attempts.is_empty() {
            let idle_until = self.idle_since + self.schedule.idle_timeout;
            if now >= idle_until || self.attempt_count >= MAX_ATTEMPT_COUNT {
                return Err(self.diagnose_failure(shared, &plan));
            }
            self.wake_at = self.wake_at.min(idle_until);
        } else if self.hedge_at > now && self.is_attempt_allowed(shared, self.hedge_at) {
            self.wake_at = self.wake_at.min(self.hedge_at);
        }
        self.trim_overlay(&plan, max_edge_count.min(MAX_OVERLAY_EDGE_COUNT));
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

    fn try_next_route(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        plan: &Plan,
        radio: &dyn Radio,
    ) {
        if shared.config.options.flood_search {
            return self.send_flood(shared, now);
        }
        let path = plan.find_path(&plan.costs).unwrap_or_default();
        let delay = plan.get_delay(&path);
        let can_improve = path.len() != 1 && (path.is_empty() || delay > MIN_IMPROVABLE_DELAY);
        if can_improve && let Some(time) = self.wait_for_kiosk(shared, now, &plan.graph, radio) {
            self.wake_at = self.wake_at.min(time);
            return;
        }
        let route = plan.get_route(&path);
        let is_new = !route.is_empty() && self.open_attempts.iter().all(|open| open.route != route);
        let is_doubtful =
            path.iter().any(|hop| plan.model.is_doubtful(plan.costs[hop.edge][hop.side]));
        if !is_new || is_doubtful || (self.attempt_count > 0 && self.schedule.is_interactive) {
            self.send_queries(shared, now, &plan.graph, radio);
        }
        let is_in_time =
            self.schedule.is_interactive || now + delay.mul_f32(MIN_DELAY_FACTOR) < self.give_up_at;
        if is_new && is_in_time {
            self.start_attempt(shared, now, route, delay.mul_f32(HEDGE_DELAY_FACTOR));
        } else {
            let times = [self.discovery.get_next_round(), self.failures.get_next_expiry(now)];
            let review_at = (!self.schedule.is_interactive).then(|| now + REVIEW_INTERVAL);
            self.wake_at = times
                .into_iter()
                .chain([review_at])
                .flatten()
                .filter(|&time| time > now)
                .fold(self.wake_at, Instant::min);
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
        self.hedge_at = now + delay + self.schedule.get_hedge_delay(self.open_attempts.len());
    }
}
