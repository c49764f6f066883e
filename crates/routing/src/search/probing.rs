//! The probes of one search.
//!
//! A lock toward a phone that is flat or out of range gets no answer and cannot be withdrawn. A
//! probe holds nothing, so a payer tests several routes at once and locks on the first that works.

use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::ReleaseCause;

use super::plan::Plan;
use super::{Route, Search, iter_hops};
use crate::Radio;
use crate::context::Shared;
use crate::path::Hop;
use crate::wire::{Message, Probe};

/// No probe goes to a node whose news is older. Younger news may only be late in spreading.
const MAX_PROBED_DELAY_MS: u32 = 600_000;
const MAX_PROBE_COUNT: usize = 48;
/// The probes in flight, by the number of unlocated relays on the best unused route.
const INTERACTIVE_PROBE_COUNTS: [usize; 3] = [3, 4, 8];
const BACKGROUND_PROBE_COUNTS: [usize; 3] = [1, 2, 4];
/// Added to twice a route's expected delay, for the lookups of its phones.
const PROBE_TIMEOUT_MARGIN: Duration = Duration::from_millis(300);
/// How long a confirmation is used, and how long a route is not probed again.
const PROBE_LIFETIME: Duration = Duration::from_secs(5);
/// How long a confirmed route waits for the accept of an open attempt. A probe overtakes a lock,
/// which is longer and is committed at each hop.
const ACCEPT_GRACE_PERIOD: Duration = Duration::from_millis(300);
/// The probe rounds for which a payment that is not interactive waits before it locks anyway.
const BACKGROUND_WAIT_ROUND_COUNT: u32 = 12;

/// The share of its timeout for which a payment in a burst waits for a confirmed route.
const BURST_WAIT_FACTOR: f32 = 0.7;

struct SentProbe {
    route: Route,
    sent_at: Instant,
    overdue_at: Instant,
    /// The time that the probe took, once it has returned.
    round_trip: Option<Duration>,
}

impl SentProbe {
    fn is_current(&self, now: Instant) -> bool {
        now < self.sent_at + self.round_trip.unwrap_or_default() + PROBE_LIFETIME
    }
}

#[derive(Default)]
pub struct Probes {
    entries: Vec<SentProbe>,
    sent_count: usize,
    next_round_at: Option<Instant>,
    /// Since when the next lock has waited for a confirmed route.
    waiting_since: Option<Instant>,
    /// When the newest lock is expected at the payee.
    lock_arrival_at: Instant,
}

impl Probes {
    pub fn schedule_round(&mut self, time: Instant) {
        self.next_round_at = Some(time);
    }

    /// Makes the first round due, unless one has run.
    pub fn start_rounds(&mut self, now: Instant) {
        if self.sent_count == 0 {
            self.next_round_at.get_or_insert(now);
        }
    }

    pub fn handle_attempt_started(&mut self, arrival_at: Instant) {
        (self.waiting_since, self.lock_arrival_at) = (None, arrival_at);
    }

    pub fn has_confirmed_route(&self, now: Instant) -> bool {
        self.entries.iter().any(|probe| probe.round_trip.is_some() && probe.is_current(now))
    }

    /// The routes of the probes that have not returned in time, newest first.
    pub fn iter_overdue_routes(&self, now: Instant) -> impl Iterator<Item = &Route> {
        (self.entries.iter().rev())
            .filter(move |probe| probe.round_trip.is_none() && probe.overdue_at <= now)
            .map(|probe| &probe.route)
    }

    pub fn get_size_bytes(&self) -> usize {
        let routes = self.entries.iter().map(|probe| size_of_val(probe.route.as_slice()));
        size_of_val(self.entries.as_slice()) + routes.sum::<usize>()
    }
}

impl Search {
    /// Starts probing if a lock on `path` is likely to fail. Returns until when that lock waits.
    pub(super) fn wait_for_probes(
        &mut self,
        shared: &Shared,
        now: Instant,
        plan: &Plan,
        path: &[Hop],
    ) -> Option<Instant> {
        let options = &shared.config.options;
        // Without the exception, a relay's limit on probes would cap a stream of payments to a phone.
        let may_be_absent =
            plan.graph.is_phone(self.payee) && !shared.cache.has_recent_accept(now, self.payee);
        let is_risky = self.attempt_count > 0
            || self.probes.sent_count > 0
            || plan.count_unlocated_relays(path) > 0
            || plan.find_carried_hop(path).is_some()
            || self.is_in_burst
            || (!self.schedule.is_interactive && may_be_absent);
        // A probe is not carried. An interactive payment also probes for a live alternative.
        let is_live = plan.get_carry_delay(path).is_zero();
        let is_useful = options.probe_risky_routes
            && if self.schedule.is_interactive {
                is_risky || !is_live
            } else {
                is_risky && is_live
            };
        if path.len() == 1 || !is_useful {
            return None;
        }
        if self.probes.waiting_since.is_none() {
            self.probes.schedule_round(now);
        }
        let wait = self.get_confirmation_timeout(shared, plan, path);
        let wait_until = *self.probes.waiting_since.get_or_insert(now) + wait;
        (now < wait_until && self.probes.sent_count < MAX_PROBE_COUNT).then_some(wait_until)
    }

    /// How long a lock on `path` waits for a confirmed route.
    fn get_confirmation_timeout(&self, shared: &Shared, plan: &Plan, path: &[Hop]) -> Duration {
        if self.schedule.is_interactive {
            Duration::ZERO
        } else if self.failures.predicts_refusal(shared.config.address, &plan.get_route(path)) {
            self.timeout
        } else if self.is_in_burst {
            // Locks outrank probes, so a missing confirmation means that the links are still full.
            self.timeout.mul_f32(BURST_WAIT_FACTOR)
        } else {
            let round_duration = get_probe_timeout(plan, path) + self.schedule.hedge_delay;
            (BACKGROUND_WAIT_ROUND_COUNT * round_duration).min(self.timeout / 8)
        }
    }

    /// Probes the cheapest routes that overlap little, if a round is due.
    pub(super) fn send_probes(&mut self, shared: &mut Shared, now: Instant, plan: &Plan) {
        if self.probes.next_round_at.take_if(|time| *time <= now).is_some() {
            self.run_probe_round(shared, now, plan);
            let is_useful = self.schedule.is_interactive || self.carry_delay.is_zero();
            if is_useful && self.probes.sent_count < MAX_PROBE_COUNT {
                let interval = self.schedule.hedge_delay.max((now - self.deferred_until) / 4);
                self.probes.schedule_round(now + interval);
            }
        }
        self.schedule_wake(now, [self.probes.next_round_at]);
    }

    fn run_probe_round(&mut self, shared: &mut Shared, now: Instant, plan: &Plan) {
        self.probes.entries.retain(|probe| probe.is_current(now) || probe.round_trip.is_none());
        let mut costs = plan.costs.clone();
        plan.block_vertices(&mut costs, |reach| {
            reach.get_carry_ms() > MAX_PROBED_DELAY_MS && !reach.may_be_live()
        });
        let relay_count = plan.count_unlocated_relays(&plan.find_path(&costs).unwrap_or_default());
        let counts = if self.schedule.is_interactive {
            INTERACTIVE_PROBE_COUNTS
        } else {
            BACKGROUND_PROBE_COUNTS
        };
        let mut free_count = counts[relay_count.min(counts.len() - 1)];
        for probe in self.probes.entries.iter().filter(|probe| probe.is_current(now)) {
            plan.add_route_penalty(&mut costs, &probe.route);
            free_count = free_count.saturating_sub(usize::from(now < probe.overdue_at));
        }
        for _ in 0..free_count.min(MAX_PROBE_COUNT - self.probes.sent_count) {
            let Some(path) = plan.find_path(&costs) else { return };
            let route = plan.get_route(&path);
            plan.add_route_penalty(&mut costs, &route);
            let is_probed = self
                .probes
                .entries
                .iter()
                .any(|probe| probe.route == route && probe.is_current(now));
            if is_probed || self.is_attempt_open(&route) {
                continue;
            }
            shared.send_message(route[0], &Message::Probe(self.create_probe(shared, &route)));
            self.probes.entries.retain(|probe| probe.route != route);
            let overdue_at = now + get_probe_timeout(plan, &path);
            self.probes.entries.push(SentProbe {
                route,
                sent_at: now,
                overdue_at,
                round_trip: None,
            });
            self.probes.sent_count += 1;
        }
    }

    fn create_probe(&self, shared: &Shared, route: &[Address]) -> Probe {
        Probe {
            reports: None,
            search: self.id.0,
            amount_cents: self.amount_cents,
            path: [&[shared.config.address], route].concat(),
        }
    }

    /// Handles the result of a probe.
    pub fn handle_probe_result(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        route: Route,
        failed_hop: Option<(u8, ReleaseCause)>,
        radio: &dyn Radio,
    ) {
        let entries = &mut self.probes.entries;
        let Some(index) = entries.iter().position(|probe| probe.route == route) else { return };
        if let Some((hop_index, cause)) = failed_hop {
            entries.remove(index);
            self.record_failure(
                shared,
                now,
                &route,
                usize::from(hop_index).min(route.len() - 1),
                cause,
                radio,
            );
            if !self.is_last_attempt_confirmed {
                self.probes.schedule_round(now);
            }
            return;
        }
        entries[index].round_trip = Some(now - entries[index].sent_at);
        if !self.is_last_attempt_confirmed {
            let accept_at = now.max(self.probes.lock_arrival_at) + ACCEPT_GRACE_PERIOD;
            self.hedge_at = self.hedge_at.min(accept_at);
        }
    }

    /// The fastest confirmed route that is still usable, with its probe's round-trip time.
    pub(super) fn take_confirmed_route(
        &mut self,
        shared: &Shared,
        now: Instant,
        plan: &Plan,
    ) -> Option<(Vec<meshpay_protocol::Hop>, Duration)> {
        let is_usable = |probe: &SentProbe| {
            probe.is_current(now)
                && self.price_route(shared, now, &plan.graph, &probe.route).is_ok()
                && !self.is_attempt_open(&probe.route)
                && !iter_hops(shared.config.address, &probe.route)
                    .any(|hop| self.failures.is_excluded(now, hop))
        };
        let (round_trip, index) = (self.probes.entries.iter().enumerate())
            .filter(|(_, probe)| is_usable(probe))
            .filter_map(|(index, probe)| Some((probe.round_trip?, index)))
            .min()?;
        let route = self.probes.entries.remove(index).route;
        Some((self.price_route(shared, now, &plan.graph, &route).ok()?, round_trip))
    }
}

fn get_probe_timeout(plan: &Plan, path: &[Hop]) -> Duration {
    2 * plan.get_live_delay(path) + PROBE_TIMEOUT_MARGIN
}
