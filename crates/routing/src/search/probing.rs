//! The probes of one search.
//!
//! A lock toward a phone that is flat or out of range gets no answer and cannot be withdrawn. A
//! probe holds nothing, so a payer tests several routes at once and locks on the first that works.

use std::time::Duration;

use meshpay_base::{Address, Instant, Rate, TokenBucket};
use meshpay_protocol::{Amount, Hop};

use super::step::{Route, SearchContext};
use crate::fees::list_nodes;
use crate::{Output, ProbeRequest, ProbeTerms};

/// Added to twice a route's expected delay, for the lookups of its phones.
const PROBE_TIMEOUT_MARGIN: Duration = Duration::from_millis(300);
/// How long a confirmation is used, and how long a route is not probed again.
const PROBE_LIFETIME: Duration = Duration::from_secs(5);
/// The probes for balances of a search that no customer waits for. Each refusal leads to a probe of another
/// route, and a town has more routes than a day has round trips.
const SURVEY_RATE: Rate = Rate { token_interval: Duration::from_secs(20), burst_token_count: 48 };
/// The routes whose probes a search remembers. Each unanswered one adds work to every step.
const MAX_ENTRY_COUNT: usize = 64;

pub struct SentProbe {
    pub route: Route,
    /// The route with the fees that were known when the probe was sent.
    pub hops: Vec<Hop>,
    sent_at: Instant,
    pub overdue_at: Instant,
    /// The time that the probe took, once it has confirmed the route.
    pub round_trip: Option<Duration>,
}

impl SentProbe {
    fn is_current(&self, now: Instant) -> bool {
        now < self.sent_at + self.round_trip.unwrap_or_default() + PROBE_LIFETIME
    }
}

#[derive(Default)]
pub struct Probes {
    /// The newest probe of each route, oldest first.
    entries: Vec<SentProbe>,
    sent_count: usize,
    survey_bucket: TokenBucket,
}

impl Probes {
    pub fn get_sent_count(&self) -> usize {
        self.sent_count
    }

    pub fn get_size_bytes(&self) -> usize {
        let get_size = |probe: &SentProbe| {
            size_of_val(probe) + size_of_val(&probe.route[..]) + size_of_val(&probe.hops[..])
        };
        self.entries.iter().map(get_size).sum()
    }

    /// Returns whether the search may send `probe_count` probes for balances now, and counts them.
    pub fn admit_surveys(&mut self, step: &SearchContext<'_>, probe_count: usize) -> bool {
        step.schedule.is_interactive
            || self.survey_bucket.try_consume(step.now, SURVEY_RATE, probe_count)
    }

    /// Returns when the refused probes for balances are admitted.
    pub fn get_survey_time(&self) -> Instant {
        self.survey_bucket.get_ready_time(SURVEY_RATE)
    }

    /// Tests whether `hops`, with the one-way `delay`, can carry `amount`. Without an amount, each
    /// relay reports its balance and fees.
    pub fn send_probe(
        &mut self,
        step: &mut SearchContext<'_>,
        hops: Vec<Hop>,
        delay: Duration,
        amount: Option<Amount>,
    ) {
        let (route, now) = (list_nodes(&hops), step.now);
        let terms = ProbeTerms {
            amount: amount.unwrap_or_default(),
            is_interactive: step.schedule.is_interactive,
            is_survey: amount.is_none(),
        };
        let request = ProbeRequest { search: step.order.id, route: hops.clone(), terms };
        step.shared.outputs.push_back(Output::Probe(request));
        self.entries.retain(|probe| {
            probe.route != route && (probe.is_current(now) || probe.round_trip.is_none())
        });
        if self.entries.len() >= MAX_ENTRY_COUNT {
            self.entries.remove(0);
        }
        let overdue_at = now + 2 * delay + PROBE_TIMEOUT_MARGIN;
        self.entries.push(SentProbe { route, hops, sent_at: now, overdue_at, round_trip: None });
        self.sent_count += 1;
        step.expect_reply(overdue_at);
    }

    /// Records the return of the probe of `route`. Returns whether one was sent.
    pub fn handle_result(&mut self, now: Instant, route: &[Address], is_confirmed: bool) -> bool {
        let Some(index) = self.entries.iter().position(|probe| probe.route == route) else {
            return false;
        };
        if is_confirmed {
            self.entries[index].round_trip = Some(now - self.entries[index].sent_at);
        } else {
            self.entries.remove(index);
        }
        true
    }

    /// Whether a probe of `route` is unanswered, or has confirmed it.
    pub fn has_route(&self, route: &[Address]) -> bool {
        self.entries.iter().any(|probe| probe.route == route)
    }

    pub fn iter_current(&self, now: Instant) -> impl Iterator<Item = &SentProbe> {
        self.entries.iter().filter(move |probe| probe.is_current(now))
    }

    /// When the last probe in flight becomes overdue, if any is in flight.
    pub fn get_reply_deadline(&self, now: Instant) -> Option<Instant> {
        let unanswered = self.entries.iter().filter(|probe| probe.round_trip.is_none());
        unanswered.map(|probe| probe.overdue_at).max().filter(|&time| time > now)
    }

    /// The routes of the probes that have not returned in time, newest first.
    pub fn iter_overdue_routes(&self, now: Instant) -> impl Iterator<Item = &Route> {
        (self.entries.iter().rev())
            .filter(move |probe| probe.round_trip.is_none() && probe.overdue_at <= now)
            .map(|probe| &probe.route)
    }

    /// Removes the fastest confirmed route that `is_usable`, with its round-trip time.
    pub fn take_confirmed_route(
        &mut self,
        now: Instant,
        is_usable: impl Fn(&SentProbe) -> bool,
    ) -> Option<(Vec<Hop>, Duration)> {
        let (round_trip, index) = (self.entries.iter().enumerate())
            .filter(|(_, probe)| probe.is_current(now) && is_usable(probe))
            .filter_map(|(index, probe)| Some((probe.round_trip?, index)))
            .min()?;
        Some((self.entries.remove(index).hops, round_trip))
    }
}
