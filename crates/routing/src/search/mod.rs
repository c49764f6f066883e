//! One payment's attempts: which route to try, and when to retry, hedge, ask or give up.

mod diagnosis;
mod discovery;
mod failures;
mod flow;
mod plan;
mod pricing;
mod probing;
mod releases;
mod schedule;
mod split;

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::{Amount, FailureReason, Hop};
use rand::RngExt;

use self::discovery::Discovery;
use self::failures::Failures;
pub use self::flow::estimate_max_sendable;
use self::plan::Plan;
use self::pricing::Unaffordable;
use self::probing::Probes;
pub use self::schedule::MAX_INTERACTIVE_TIMEOUT;
use self::schedule::Schedule;
use self::split::Split;
use crate::context::Shared;
use crate::fees::sum_fees;
use crate::graph::Graph;
use crate::path;
use crate::{Output, Radio, SearchId, SearchRequest};

const MAX_ATTEMPT_COUNT: u32 = 24;
/// The open attempts beyond the schedule's limit, on routes that a probe has confirmed.
const CONFIRMED_EXTRA_ATTEMPT_COUNT: usize = 2;
/// A faster route is not worth the round trip to a kiosk.
const MIN_IMPROVABLE_DELAY: Duration = Duration::from_millis(120);
/// The most edges that a search keeps from hints and answers.
const MAX_OVERLAY_EDGE_COUNT: usize = 52;
/// An attempt starts only if this share of its route's expected delay remains until the deadline.
/// Carry delays have a long tail, so many locks take far less than expected.
const MIN_DELAY_FACTOR: f32 = 0.15;
/// The hedge delay starts after this multiple of the route's expected delay.
const HEDGE_DELAY_FACTOR: f32 = 1.5;
/// How long a search whose routes are all too dear waits for an answer with a cheaper one.
const UNAFFORDABLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A carried hedge takes bytes and channel turns from every other payment.
const CARRIED_HEDGE_DELAY_FACTOR: f32 = 2.0;
const POOR_PATH_HEDGE_DELAY_FACTOR: f32 = 0.7;

/// The nodes from the first hop to the payee.
type Route = Vec<Address>;

struct Attempt {
    route: Route,
    fee: Amount,
    /// The time that the lock is expected to take to the payee.
    delay: Duration,
}

pub struct Search {
    id: SearchId,
    payee: Address,
    /// What one route has to carry: the amount, unless the search is splitting it.
    amount_cents: u64,
    max_fee: Amount,
    /// What a quote adds to each hop. It is empty for a payment.
    released_cents: BTreeMap<[Address; 2], u64>,
    is_invoice: bool,
    started_at: Instant,
    timeout: Duration,
    schedule: Schedule,
    give_up_at: Instant,
    /// The edges from the payee's hints and from answers.
    overlay: Graph,
    /// Whether `overlay` gave way to other searches since the last answer.
    has_lost_hints: bool,
    open_attempts: Vec<Attempt>,
    max_open_attempt_count: usize,
    attempt_count: u32,
    /// Whether a probe confirmed the route of the newest attempt.
    is_last_attempt_confirmed: bool,
    refusal_count: u32,
    /// The reason to give up at the next step, which the payee's release has supplied.
    final_reason: Option<FailureReason>,
    /// The cheapest route of the last step, if none was affordable.
    unaffordable: Option<Unaffordable>,
    has_had_link: bool,
    /// Whether the payment is not urgent, and a kiosk or this node has seen many like it.
    is_in_burst: bool,
    /// The route that the search chose last, and its expected carry delay.
    last_route: Route,
    carry_delay: Duration,
    /// From when a change in the mesh or in a channel makes a search without a usable route look again.
    replan_from: Option<Instant>,
    failures: Failures,
    discovery: Discovery,
    probes: Probes,
    split: Option<Box<Split>>,
    /// No split starts before this time.
    next_split_at: Instant,
    /// The hops that the planned parts fill, which a query for further routes excludes.
    saturated_hops: Vec<[Address; 2]>,
    /// When an attempt may start beside the open ones.
    hedge_at: Instant,
    /// Since when no attempt has been open.
    idle_since: Instant,
    /// No attempt starts before this time, which spreads a burst.
    deferred_until: Instant,
    wake_at: Instant,
}

impl Search {
    pub fn new(id: SearchId, request: SearchRequest<'_>, hints: Graph, now: Instant) -> Self {
        let SearchRequest { payee, amount_cents, deadline, is_invoice, .. } = request;
        let timeout = deadline - now;
        let schedule = Schedule::new(timeout, Duration::ZERO, is_invoice);
        Self {
            id,
            payee,
            amount_cents,
            max_fee: Amount(request.max_fee_cents),
            released_cents: BTreeMap::new(),
            is_invoice,
            started_at: now,
            timeout,
            schedule,
            give_up_at: now + schedule.give_up_delay,
            overlay: hints,
            has_lost_hints: false,
            open_attempts: Vec::new(),
            max_open_attempt_count: request.max_open_attempt_count,
            attempt_count: 0,
            is_last_attempt_confirmed: false,
            refusal_count: 0,
            final_reason: None,
            unaffordable: None,
            has_had_link: false,
            is_in_burst: false,
            last_route: Route::new(),
            carry_delay: Duration::ZERO,
            replan_from: None,
            failures: Failures::default(),
            discovery: Discovery::default(),
            probes: Probes::default(),
            split: None,
            next_split_at: now,
            saturated_hops: Vec::new(),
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
            + self.probes.get_size_bytes()
            + routes.sum::<usize>()
    }

    /// Whether the search has no usable route, and has not been told of a change since.
    pub fn is_blocked(&self) -> bool {
        self.replan_from.is_some()
    }

    /// Whether an own channel whose balance rose from `old_cents` to `new_cents` can now be used.
    pub fn is_helped_by(&self, [old_cents, new_cents]: [u64; 2]) -> bool {
        (old_cents < self.amount_cents || self.unaffordable.is_some())
            && self.amount_cents <= new_cents
    }

    /// Makes a blocked search look again, unless it has just done so.
    pub fn unblock(&mut self, now: Instant) {
        if let Some(time) = self.replan_from.take() {
            self.wake_at = self.wake_at.min(time.max(now));
        }
    }

    /// Whether this is the first word from another node about a payment that is not urgent.
    fn is_deferrable(&self) -> bool {
        !self.is_invoice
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
        self.is_in_burst |= is_burst && self.is_deferrable();
        if is_burst && self.is_deferrable() && !shared.is_crowded {
            let spread = Duration::from_secs(shared.config.options.burst_spread_seconds)
                .min((self.give_up_at - now) / 4);
            self.deferred_until = now + spread.mul_f64(shared.random.random());
            self.idle_since = self.deferred_until;
        }
        self.overlay.merge(answer);
        self.has_lost_hints = false;
        self.discovery.handle_answer();
    }

    /// Records the accept, and keeps the edges of its `route` that came from hints or answers.
    pub fn cache_route(&self, shared: &mut Shared, now: Instant, route: &[Address]) {
        shared.cache.record_accept(now, self.payee);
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
    ) -> Result<(), FailureReason> {
        self.final_reason.map_or(Ok(()), Err)?;
        self.wake_at = self.give_up_at;
        if self.advance_split(shared, now, max_edge_count.min(MAX_OVERLAY_EDGE_COUNT), radio)? {
            return Ok(());
        }
        self.check_own_channels(shared, now)?;
        let mut peers = shared.table.get_own_channels().keys();
        let has_link = !radio.get_neighbors().is_empty()
            || peers.any(|&peer| radio.estimate_path(peer).may_be_live());
        self.has_had_link |= has_link;
        self.is_in_burst |= shared.is_crowded && self.is_deferrable();
        self.replan_from = None;
        let elapsed = now - self.started_at;
        self.schedule = Schedule::new(self.timeout, elapsed, self.is_invoice);
        let mut plan = self.create_plan(shared, now, radio);
        if now >= self.give_up_at || self.payee == shared.config.address {
            return Err(self.diagnose_failure(shared, &plan));
        }
        if self.start_split_for_other_channels(shared, now, &plan) {
            return self.advance(shared, now, max_edge_count, radio);
        }
        self.watch_carried_attempts(now, &plan);
        if now < self.deferred_until {
            self.wake_at = self.wake_at.min(self.deferred_until);
        } else if !has_link {
            // Nobody could take a lock away, and a route that is chosen later is chosen better.
            self.schedule_replan(now);
        } else if self.is_attempt_allowed(now) {
            self.try_next_route(shared, now, &mut plan, radio);
        }
        self.send_probes(shared, now, &plan);
        if self.open_attempts.is_empty() {
            let has_locks =
                shared.table.get_own_channels().values().any(|own| own.locked_cents > 0);
            let idle_until = match self.unaffordable {
                Some(rejected)
                    if !has_locks
                        || matches!(rejected.reason, FailureReason::FeeAboveLimit { .. }) =>
                {
                    self.idle_since + self.schedule.idle_timeout.min(UNAFFORDABLE_TIMEOUT)
                }
                _ => self.idle_since + self.schedule.idle_timeout,
            };
            if now >= idle_until || self.attempt_count >= MAX_ATTEMPT_COUNT {
                return Err(self.diagnose_failure(shared, &plan));
            }
            self.wake_at = self.wake_at.min(idle_until);
        } else if self.hedge_at > now && self.is_attempt_allowed(self.hedge_at) {
            self.wake_at = self.wake_at.min(self.hedge_at);
        }
        self.trim_overlay(&plan, max_edge_count.min(MAX_OVERLAY_EDGE_COUNT));
        Ok(())
    }

    /// Brings the hedge of carried attempts forward once a live path has appeared.
    fn watch_carried_attempts(&mut self, now: Instant, plan: &Plan) {
        if self.open_attempts.is_empty() || self.carry_delay.is_zero() || self.hedge_at <= now {
            return;
        }
        match plan.find_path(&plan.costs).filter(|path| plan.get_carry_delay(path).is_zero()) {
            Some(path) => {
                self.carry_delay = Duration::ZERO;
                self.hedge_at =
                    self.hedge_at.min(now + plan.get_delay(&path) + self.schedule.hedge_delay);
            }
            None => self.schedule_wake(now, [Some(now + self.schedule.replan_interval)]),
        }
    }

    fn is_attempt_open(&self, route: &[Address]) -> bool {
        self.open_attempts.iter().any(|attempt| attempt.route == route)
    }

    fn is_attempt_allowed(&self, now: Instant) -> bool {
        let extra_count =
            CONFIRMED_EXTRA_ATTEMPT_COUNT * usize::from(self.probes.has_confirmed_route(now));
        let max_count =
            self.max_open_attempt_count.min(self.schedule.max_parallel_count + extra_count);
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
        if let Some((hops, delay)) = self.take_confirmed_route(shared, now, plan) {
            self.carry_delay = Duration::ZERO;
            self.start_attempt(shared, now, hops, delay, HEDGE_DELAY_FACTOR);
            self.is_last_attempt_confirmed = true;
            return self.probes.schedule_round(self.hedge_at);
        }
        if self.open_attempts.len() >= self.schedule.max_parallel_count {
            return;
        }
        let (path, hops) = self.select_path(shared, now, plan).unwrap_or_default();
        let delay = plan.get_delay(&path);
        let route = plan.get_route(&path);
        if !route.is_empty() {
            self.last_route.clone_from(&route);
        }
        let can_improve = path.len() != 1 && (path.is_empty() || delay > MIN_IMPROVABLE_DELAY);
        if can_improve && let Some(time) = self.wait_for_neighbor(shared, now, plan, &path, radio) {
            return self.schedule_wake(now, [Some(time)]);
        }
        let is_new = !route.is_empty() && !self.is_attempt_open(&route);
        let is_doubtful =
            plan.is_doubtful(&path) || self.probes.iter_overdue_routes(now).nth(1).is_some();
        if !is_new || is_doubtful || (self.attempt_count > 0 && self.schedule.is_interactive) {
            self.send_queries(shared, now, plan, &path, radio);
        }
        if !is_new {
            self.schedule_replan(now);
            return self.schedule_wake(
                now,
                [self.discovery.get_next_round(), self.failures.get_next_expiry(now)],
            );
        }
        self.carry_delay = plan.get_carry_delay(&path);
        if let Some(time) = self.wait_for_probes(shared, now, plan, &path) {
            if self.is_in_burst {
                self.idle_since = now;
            }
            self.schedule_wake(now, [Some(time)]);
        } else {
            let is_urgent =
                self.schedule.is_interactive && self.carry_delay.is_zero() && plan.is_poor(&path);
            let hedge_factor = match () {
                () if !self.carry_delay.is_zero() => CARRIED_HEDGE_DELAY_FACTOR,
                () if is_urgent => POOR_PATH_HEDGE_DELAY_FACTOR,
                () => HEDGE_DELAY_FACTOR,
            };
            plan.penalize_route(&route);
            self.start_attempt(shared, now, hops, delay, hedge_factor);
        }
    }

    /// The cheapest path if it can arrive in time, and otherwise the cheapest that may be live.
    fn select_path(
        &mut self,
        shared: &Shared,
        now: Instant,
        plan: &mut Plan,
    ) -> Option<(Vec<path::Hop>, Vec<Hop>)> {
        let (path, hops) = self.find_affordable_path(shared, now, plan)?;
        let min_delay = plan.get_carry_delay(&path).mul_f32(MIN_DELAY_FACTOR);
        let is_stuck = self.timeout <= MAX_INTERACTIVE_TIMEOUT
            && plan.model.is_outage_rare()
            && plan.find_carried_hop(&path) == Some(0);
        if !is_stuck && now + min_delay < self.give_up_at {
            return Some((path, hops));
        }
        // The mesh may not know of a live path that exists.
        if self.schedule.is_interactive {
            self.probes.start_rounds(now);
        }
        let mut costs = plan.costs.clone();
        plan.block_vertices(&mut costs, |reach| !reach.may_be_live());
        let path = plan.find_path(&costs)?;
        let hops = self.price_route(shared, now, &plan.graph, &plan.get_route(&path)).ok()?;
        Some((path, hops))
    }

    fn schedule_replan(&mut self, now: Instant) {
        self.replan_from = Some(now + self.schedule.replan_interval / 8);
        self.schedule_wake(now, [Some(now + self.schedule.replan_interval)]);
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
        hops: Vec<Hop>,
        delay: Duration,
        hedge_factor: f32,
    ) {
        let route = hops.iter().map(|hop| hop.node).collect();
        self.open_attempts.push(Attempt { route, fee: sum_fees(&hops), delay });
        shared.outputs.push_back(Output::Attempt { search: self.id, route: hops });
        self.probes.handle_attempt_started(now + delay.saturating_sub(self.carry_delay));
        self.attempt_count += 1;
        self.is_last_attempt_confirmed = false;
        if !self.carry_delay.is_zero() {
            self.schedule_wake(now, [Some(now + self.schedule.replan_interval)]);
        }
        self.hedge_at = now
            + delay.mul_f32(hedge_factor)
            + self.schedule.get_hedge_delay(self.open_attempts.len());
    }
}

/// The sender and the receiver of each hop of `route`.
fn iter_hops(payer: Address, route: &[Address]) -> impl Iterator<Item = [Address; 2]> {
    route.iter().scan(payer, |from, &to| Some([std::mem::replace(from, to), to]))
}
