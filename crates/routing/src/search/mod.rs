//! One payment's attempts: which route to try, and when to retry, hedge, ask or give up.

mod discovery;
mod failures;
mod plan;
mod probing;
mod schedule;

use std::time::Duration;

use meshpay_base::{Address, Instant};
use rand::RngExt;

use self::discovery::Discovery;
use self::failures::Failures;
use self::plan::Plan;
use self::probing::Probes;
pub use self::schedule::MAX_INTERACTIVE_TIMEOUT;
use self::schedule::{INTERACTIVE_DURATION, Schedule};
use crate::context::Shared;
use crate::graph::Graph;
use crate::units::{Delay, Liquidity};
use crate::{FailureCause, GiveUpReason, Output, Radio, SearchId, SearchRequest};

const MAX_ATTEMPT_COUNT: u32 = 24;
/// The open attempts beyond the schedule's limit, on routes that a probe has confirmed.
const CONFIRMED_EXTRA_ATTEMPT_COUNT: usize = 2;
/// The payee may refuse one attempt because of what a relay did to it.
const MAX_REFUSAL_COUNT: u32 = 2;
/// A faster route is not worth the round trip to a kiosk.
const MIN_IMPROVABLE_DELAY: Duration = Duration::from_millis(120);
/// How often a search with a distant deadline looks for a new route, since nodes move.
const REVIEW_INTERVAL: Duration = Duration::from_secs(90);
/// The most edges that a search keeps from hints and answers.
const MAX_OVERLAY_EDGE_COUNT: usize = 52;
/// An attempt starts only if this share of its route's expected delay remains until the deadline.
const MIN_DELAY_FACTOR: f32 = 0.75;
/// The hedge delay starts after this multiple of the route's expected delay.
const HEDGE_DELAY_FACTOR: f32 = 1.5;
const POOR_PATH_HEDGE_DELAY_FACTOR: f32 = 0.7;

/// The nodes from the first hop to the payee.
type Route = Vec<Address>;

pub struct Search {
    id: SearchId,
    payee: Address,
    amount_cents: u64,
    is_invoice: bool,
    started_at: Instant,
    timeout: Duration,
    schedule: Schedule,
    give_up_at: Instant,
    /// The edges from the payee's hints and from answers.
    overlay: Graph,
    open_attempts: Vec<Route>,
    attempt_count: u32,
    /// Whether a probe confirmed the route of the newest attempt.
    is_last_attempt_confirmed: bool,
    refusal_count: u32,
    failures: Failures,
    discovery: Discovery,
    probes: Probes,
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
        request: SearchRequest<'_>,
        hints: Graph,
        now: Instant,
        radio: &dyn Radio,
    ) -> Self {
        let SearchRequest { payee, amount_cents, deadline, is_invoice, .. } = request;
        let timeout = deadline - now;
        let schedule = Schedule::new(timeout, Duration::ZERO, is_invoice, radio.is_partitioned());
        Self {
            id,
            payee,
            amount_cents,
            is_invoice,
            started_at: now,
            timeout,
            schedule,
            give_up_at: now + schedule.give_up_delay,
            overlay: hints,
            open_attempts: Vec::new(),
            attempt_count: 0,
            is_last_attempt_confirmed: false,
            refusal_count: 0,
            failures: Failures::default(),
            discovery: Discovery::default(),
            probes: Probes::default(),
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
        let routes = self.open_attempts.iter().map(|route| size_of_val(route.as_slice()));
        size_of::<Self>()
            + self.overlay.get_size_bytes()
            + self.failures.get_size_bytes()
            + self.probes.get_size_bytes()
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
        !self.schedule.is_interactive
            && self.timeout > MAX_INTERACTIVE_TIMEOUT
            && self.attempt_count == 0
            && !self.discovery.has_answer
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
        let Some(position) = self.open_attempts.iter().position(|open| open == route) else {
            return;
        };
        self.open_attempts.remove(position);
        self.hedge_at = now;
        self.record_failure(shared, now, route, failed_hop_index, cause, radio);
    }

    fn record_failure(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        route: &[Address],
        failed_hop_index: usize,
        cause: FailureCause,
        radio: &dyn Radio,
    ) {
        self.idle_since = now;
        let is_refusal = cause == FailureCause::PayeeRefused;
        self.refusal_count += u32::from(is_refusal);
        let index =
            if is_refusal { route.len() - 1 } else { failed_hop_index.min(route.len() - 1) };
        let from = if index == 0 { shared.config.address } else { route[index - 1] };
        let hop = [from, route[index]];
        // A refusal near the payer costs little radio time, and a radio path may return in seconds.
        let has_backoff = index > 1 || now - self.started_at > INTERACTIVE_DURATION;
        let retry_delay = shared.add_jitter(self.schedule.retry_delay);
        self.failures.record_failure(now, hop, cause, retry_delay, has_backoff);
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
        let elapsed = now - self.started_at;
        self.schedule =
            Schedule::new(self.timeout, elapsed, self.is_invoice, radio.is_partitioned());
        let mut plan = self.create_plan(shared, now, radio);
        let has_no_channel = shared.table.get_own_channels().is_empty();
        if now >= self.give_up_at || has_no_channel || self.payee == shared.config.address {
            return Err(self.diagnose_failure(shared, &plan));
        }
        self.wake_at = self.give_up_at;
        if now < self.deferred_until {
            self.wake_at = self.deferred_until;
        } else if self.is_attempt_allowed(shared, now) {
            self.try_next_route(shared, now, &mut plan, radio);
        }
        self.send_probes(shared, now, &plan, radio);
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
        let max_count = match (shared.config.options.hedge, self.probes.has_confirmed_route(now)) {
            (false, _) => 1,
            (true, false) => self.schedule.max_parallel_count,
            (true, true) => self.schedule.max_parallel_count + CONFIRMED_EXTRA_ATTEMPT_COUNT,
        };
        self.attempt_count < MAX_ATTEMPT_COUNT
            && self.open_attempts.len() < max_count
            && (self.open_attempts.is_empty() || now >= self.hedge_at)
    }

    fn try_next_route(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        plan: &mut Plan,
        radio: &dyn Radio,
    ) {
        if let Some((route, delay)) = self.take_confirmed_route(shared, now) {
            self.start_attempt(shared, now, route, delay, HEDGE_DELAY_FACTOR);
            self.is_last_attempt_confirmed = true;
            return self.probes.schedule_round(self.hedge_at);
        }
        if self.open_attempts.len() >= self.schedule.max_parallel_count {
            return;
        }
        if shared.config.options.flood_search {
            return self.send_flood(shared, now);
        }
        let path = plan.find_path(&plan.costs).unwrap_or_default();
        let delay = plan.get_delay(&path);
        let can_improve = path.len() != 1 && (path.is_empty() || delay > MIN_IMPROVABLE_DELAY);
        if can_improve && let Some(time) = self.wait_for_kiosk(shared, now, plan, &path, radio) {
            return self.schedule_wake(now, [Some(time)]);
        }
        let route = plan.get_route(&path);
        let is_new = !route.is_empty() && !self.open_attempts.contains(&route);
        let is_doubtful =
            plan.is_doubtful(&path) || self.probes.iter_overdue_routes(now).nth(1).is_some();
        if !is_new || is_doubtful || (self.attempt_count > 0 && self.schedule.is_interactive) {
            self.send_queries(shared, now, plan, &path, radio);
        }
        let is_in_time =
            self.schedule.is_interactive || now + delay.mul_f32(MIN_DELAY_FACTOR) < self.give_up_at;
        if !is_new || !is_in_time {
            let times = [
                self.discovery.get_next_round(),
                self.failures.get_next_expiry(now),
                Some(now + REVIEW_INTERVAL),
            ];
            self.schedule_wake(now, times);
        } else if let Some(time) = self.wait_for_probes(shared, now, plan, &path, radio) {
            self.schedule_wake(now, [Some(time)]);
        } else {
            let is_urgent = self.schedule.is_interactive && plan.is_poor(&path);
            let hedge_factor =
                if is_urgent { POOR_PATH_HEDGE_DELAY_FACTOR } else { HEDGE_DELAY_FACTOR };
            plan.penalize_route(&route);
            self.start_attempt(shared, now, route, delay, hedge_factor);
        }
    }

    /// Makes the search due at the first of `times` that is after `now`.
    fn schedule_wake(&mut self, now: Instant, times: impl IntoIterator<Item = Option<Instant>>) {
        let times = times.into_iter().flatten().filter(|&time| time > now);
        self.wake_at = times.fold(self.wake_at, Instant::min);
    }

    fn start_attempt(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        route: Route,
        delay: Duration,
        hedge_factor: f32,
    ) {
        shared.outputs.push_back(Output::Attempt { search: self.id, route: route.clone() });
        self.probes.handle_attempt_started(now + delay);
        self.open_attempts.push(route);
        self.attempt_count += 1;
        self.is_last_attempt_confirmed = false;
        self.hedge_at = now
            + delay.mul_f32(hedge_factor)
            + self.schedule.get_hedge_delay(self.open_attempts.len());
    }
}

/// The sender and the receiver of each hop of `route`.
fn iter_hops(payer: Address, route: &[Address]) -> impl Iterator<Item = [Address; 2]> {
    route.iter().scan(payer, |from, &to| Some([std::mem::replace(from, to), to]))
}
