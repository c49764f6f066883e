//! Splits a payment that no single route can carry (`journal/split-payments.md`).
//!
//! Tables round balances by up to a fifth, and the parts must add up exactly. So the payer first
//! *surveys* the routes that it means to use, with probes that collect exact balances and fees.

mod shortfall;
mod survey;

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::limits::MAX_PART_COUNT;
use meshpay_protocol::{Amount, FailureReason, ReleaseCause};

use super::diagnosis::sum_balances;
use super::failures::Failures;
use super::flow::{Capacities, Flow, Part, Pricer};
use super::plan::Plan;
use super::schedule::Schedule;
use super::{HEDGE_DELAY_FACTOR, MAX_ATTEMPT_COUNT, Route, Search};
use crate::context::Shared;
use crate::fees::sum_fees;
use crate::{Output, Quote, Radio};

const SURVEY_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_SURVEY_ROUND_COUNT: u32 = 12;
/// The unanswered rounds after which the payer goes by its table.
const MAX_SILENT_ROUND_COUNT: u32 = 2;
/// How long a split waits for answers with further routes, unless its timeout is long.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Payment,
    Quote,
    /// A quote for the most that can be sent.
    MaxQuote,
}

/// What a hop without a report is taken to carry.
#[derive(Clone, Copy)]
enum Estimate {
    /// The low end of its balance in the table.
    Low,
    High,
    /// The channel's total, since the table may be out of date.
    Total,
}

pub struct Split {
    purpose: Purpose,
    amount_cents: u64,
    /// What the search knew of the whole amount, for when it goes on without the split.
    whole_failures: Failures,
    open_parts: Vec<Part>,
    /// The balance of each reported hop, as it would be without `open_parts`.
    reported_cents: BTreeMap<[Address; 2], u64>,
    /// The routes whose survey is outstanding, and until when it is awaited.
    surveys: (Vec<Route>, Instant),
    silent_routes: Vec<Route>,
    round_count: u32,
    silent_round_count: u32,
    /// Since when no set of routes has been known.
    short_since: Option<Instant>,
}

impl Split {
    fn new(purpose: Purpose, amount_cents: u64) -> Box<Self> {
        Box::new(Self {
            purpose,
            amount_cents,
            whole_failures: Failures::default(),
            open_parts: Vec::new(),
            reported_cents: BTreeMap::new(),
            surveys: Default::default(),
            silent_routes: Vec::new(),
            round_count: 0,
            silent_round_count: 0,
            short_since: None,
        })
    }

    fn get_remaining_cents(&self) -> u64 {
        self.amount_cents - self.open_parts.iter().map(|part| part.amount.0).sum::<u64>()
    }

    /// What the open parts lock on `hop`, which is not the payer's.
    fn sum_locked_cents(&self, hop: [Address; 2]) -> u64 {
        let get_cents = |part: &Part| {
            let index =
                part.hops.windows(2).position(|pair| [pair[0].node, pair[1].node] == hop)?;
            Some(part.get_lock_cents(index + 1))
        };
        self.open_parts.iter().filter_map(get_cents).sum()
    }

    fn compute_flow(
        &self,
        pricer: &Pricer<'_>,
        released_cents: &BTreeMap<[Address; 2], u64>,
        estimate: Estimate,
    ) -> Flow {
        let (shared, graph) = (pricer.shared, &pricer.plan.graph);
        let own_channels = shared.table.get_own_channels();
        let capacities = graph.get_edges().iter().map(|edge| {
            let ends = graph.get_edge_vertices(edge).map(|vertex| vertex.address);
            [0, 1].map(|side| {
                let (hop, liquidity) = ([ends[side], ends[1 - side]], edge.state.liquidity);
                let released_cents = released_cents.get(&hop).copied().unwrap_or(0);
                if hop[0] == shared.config.address {
                    let own = own_channels.get(&hop[1]).filter(|own| own.is_usable);
                    return own.map_or(0, |own| own.outbound_cents + released_cents);
                }
                let [own, other] = [side, 1 - side].map(|side| liquidity[side].get_max_cents());
                let cents = self.reported_cents.get(&hop).copied().unwrap_or(match estimate {
                    Estimate::Low => liquidity[side].get_min_cents(),
                    Estimate::High => own,
                    Estimate::Total => own.saturating_add(other),
                });
                cents.saturating_add(released_cents).saturating_sub(self.sum_locked_cents(hop))
            })
        });
        let max_part_count = MAX_PART_COUNT - self.open_parts.len();
        let capacities = Capacities::from_iter(capacities);
        Flow::compute(pricer, &capacities, self.get_remaining_cents(), max_part_count)
    }

    /// The routes of `flow` with a hop that has no report.
    fn list_unsurveyed(&self, flow: &Flow) -> Vec<Route> {
        let is_reported = |hop: &[Address]| self.reported_cents.contains_key(&[hop[0], hop[1]]);
        let routes = flow.parts.iter().map(Part::get_route);
        routes.filter(|route| !route.windows(2).all(is_reported)).collect()
    }
}

impl Search {
    /// Makes the search end with an [`Output::Quote`] instead of attempts.
    pub fn into_quote(mut self, is_max: bool, released_cents: BTreeMap<[Address; 2], u64>) -> Self {
        self.released_cents = released_cents;
        let purpose = if is_max { Purpose::MaxQuote } else { Purpose::Quote };
        self.split = Some(Split::new(purpose, self.amount_cents));
        self
    }

    fn may_start_split(&self, shared: &Shared, now: Instant) -> bool {
        self.split.is_none()
            && self.max_open_attempt_count > 1
            && self.open_attempts.is_empty()
            && self.next_split_at <= now
            && self.amount_cents <= sum_balances(shared).0
    }

    /// Whether no own channel covers `amount_cents`, with the fees if those are known.
    fn lacks_own_channel(&self, shared: &Shared, amount_cents: u64) -> bool {
        let is_short_of_fee = self.unaffordable.is_some_and(|rejected| {
            matches!(rejected.reason, FailureReason::InsufficientFunds { .. })
        });
        let mut channels = shared.table.get_own_channels().values();
        is_short_of_fee || !channels.any(|own| own.is_open() && own.outbound_cents >= amount_cents)
    }

    fn start_split(&mut self) {
        let split = self.split.insert(Split::new(Purpose::Payment, self.amount_cents));
        split.whole_failures = self.failures.clone();
        self.failures.remove_liquidity_failures();
    }

    /// Starts a split if the channels of the payee or of relays are too small for the best path of
    /// `plan`, and could carry the amount together. Returns whether it did.
    pub(super) fn start_split_for_other_channels(
        &mut self,
        shared: &Shared,
        now: Instant,
        plan: &Plan,
    ) -> bool {
        let graph = &plan.graph;
        let Some(payee) = graph.find_vertex(self.payee) else { return false };
        let inbound = graph.get_edges().iter().filter_map(|edge| {
            Some(Amount(edge.state.liquidity[1 - edge.find_side(payee)?].get_max_cents()))
        });
        if !self.may_start_split(shared, now) || inbound.sum::<Amount>().0 < self.amount_cents {
            return false;
        }
        let is_short = |hop: &crate::path::Hop| {
            graph.get_edges()[hop.edge].state.liquidity[hop.side].get_max_cents()
                < self.amount_cents
        };
        // An answer may still bring a wide route around a relay's channel, but not around the payee's.
        let has_asked = self.discovery.has_answer || self.discovery.round_count > 1;
        let is_needed = self.find_full_payee_channel(plan).is_some()
            || has_asked
                && match plan.find_path(&plan.costs) {
                    Some(path) => path.iter().any(is_short),
                    None => {
                        self.failures.iter_hops().all(|(_, it)| it == ReleaseCause::NoLiquidity)
                    }
                };
        // Every part of a carried set would have to arrive in time, on balances that nobody can check.
        let is_live = || {
            let path = plan.find_path(&plan.model.compute_radio_costs(graph));
            path.is_some_and(|path| plan.get_carry_delay(&path).is_zero())
        };
        let is_started = is_needed && is_live();
        if is_started {
            self.start_split();
        }
        is_started
    }

    /// Does what is due in a split, and starts one if no own channel covers the amount. Returns
    /// whether the split has taken over the search.
    pub(super) fn advance_split(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        max_edge_count: usize,
        radio: &dyn Radio,
    ) -> Result<bool, FailureReason> {
        if self.may_start_split(shared, now) && self.lacks_own_channel(shared, self.amount_cents) {
            self.start_split();
        }
        let Some(mut split) = self.split.take() else { return Ok(false) };
        self.schedule = Schedule::new(self.timeout, now - self.started_at, self.is_invoice);
        self.amount_cents = 1;
        let mut plan = self.create_plan(shared, now, radio);
        let result = if now < self.give_up_at {
            self.take_split_step(&mut split, shared, now, &mut plan, radio)
        } else {
            Err(FailureReason::Timeout)
        };
        self.trim_overlay(&plan, max_edge_count);
        let is_needed = split.purpose != Purpose::Payment
            || !split.open_parts.is_empty()
            || self.lacks_own_channel(shared, split.amount_cents) && !has_own_locks(shared);
        match result {
            Err(reason) if is_needed => Err(reason),
            Ok(()) if self.open_attempts.is_empty() => {
                self.split = Some(split);
                Ok(true)
            }
            // One route suffices after all, or may once balances have changed.
            _ => {
                (self.amount_cents, self.failures) = (split.amount_cents, split.whole_failures);
                self.next_split_at = now + DISCOVERY_TIMEOUT.max(self.timeout / 8);
                self.schedule_wake(now, [Some(self.next_split_at)]);
                Ok(false)
            }
        }
    }

    fn take_split_step(
        &mut self,
        split: &mut Split,
        shared: &mut Shared,
        now: Instant,
        plan: &mut Plan,
        radio: &dyn Radio,
    ) -> Result<(), FailureReason> {
        let (routes, timeout_at) = &mut split.surveys;
        if !routes.is_empty() && now < *timeout_at {
            self.schedule_wake(now, [Some(*timeout_at)]);
            return Ok(());
        }
        split.silent_round_count += u32::from(!routes.is_empty());
        split.silent_routes.append(routes);
        let remaining_cents = split.get_remaining_cents();
        if remaining_cents == 0 {
            return Ok(());
        }
        split.silent_routes.iter().for_each(|route| plan.penalize_route(route));
        let is_carried =
            plan.find_path(&plan.costs).is_some_and(|path| !plan.get_carry_delay(&path).is_zero());
        // The table understates the most that can be sent, so that quote waits for the reports.
        let can_survey = !is_carried
            && (split.purpose == Purpose::MaxQuote
                || split.silent_round_count < MAX_SILENT_ROUND_COUNT)
            && split.round_count < MAX_SURVEY_ROUND_COUNT;
        let pricer = Pricer { shared, plan, now };
        let mut flow = split.compute_flow(
            &pricer,
            &self.released_cents,
            if can_survey { Estimate::High } else { Estimate::Low },
        );
        if can_survey {
            let mut routes = split.list_unsurveyed(&flow);
            if flow.sum_cents() < remaining_cents {
                routes.extend(split.list_unsurveyed(&split.compute_flow(
                    &pricer,
                    &self.released_cents,
                    Estimate::Total,
                )));
            }
            if !routes.is_empty() {
                self.send_surveys(split, shared, now, routes);
                return Ok(());
            }
        }
        if flow.sum_cents() < remaining_cents {
            let reason = self.diagnose_shortfall(split, shared, plan, &flow);
            if self.wait_for_routes(split, shared, now, reason) {
                self.ask_for_routes(shared, now, (plan, &flow), remaining_cents, radio);
                return Ok(());
            }
            if split.purpose != Purpose::MaxQuote || flow.parts.is_empty() {
                return Err(reason);
            }
        }
        split.short_since = None;
        if split.purpose != Purpose::Payment {
            let (amount, fee) = (Amount(flow.sum_cents()), flow.sum_fees());
            let quote = Quote { amount, fee, part_count: flow.parts.len() };
            shared.outputs.push_back(Output::Quote { search: self.id, quote });
            return Ok(());
        }
        let open_fees = split.open_parts.iter().map(|part| sum_fees(&part.hops));
        let fee = open_fees.chain([flow.sum_fees()]).sum();
        if fee > self.max_fee {
            return Err(FailureReason::FeeAboveLimit { fee, max_fee: self.max_fee });
        }
        if self.attempt_count >= MAX_ATTEMPT_COUNT {
            return Err(FailureReason::NoLiquidity);
        }
        if let Some(whole) = flow.parts.pop_if(|part| part.amount.0 == split.amount_cents) {
            self.start_attempt(shared, now, whole.hops, SURVEY_TIMEOUT / 2, HEDGE_DELAY_FACTOR);
        }
        for part in flow.parts {
            let Part { hops: route, amount } = part.clone();
            shared.outputs.push_back(Output::Part { search: self.id, route, amount });
            split.open_parts.push(part);
            self.attempt_count += 1;
        }
        Ok(())
    }

    /// Handles the release of a part by the node before `route[index]`.
    pub fn handle_part_failed(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        (route, amount): (&[Address], Amount),
        (index, cause): (usize, ReleaseCause),
        radio: &dyn Radio,
    ) {
        let Some(split) = &mut self.split else { return };
        let is_failed = |part: &Part| part.amount == amount && part.get_route() == route;
        let Some(position) = split.open_parts.iter().position(is_failed) else { return };
        split.open_parts.remove(position);
        match (cause, index) {
            _ if index >= route.len() => {
                self.handle_payee_release(shared, now, route, cause, radio)
            }
            (ReleaseCause::Fee(policy), 1..) => {
                shared.fee_demands.insert_policy(now, route[index - 1], policy);
            }
            // The report is out of date, so the next plan asks again.
            (ReleaseCause::NoLiquidity, 1..)
                if split.reported_cents.remove(&[route[index - 1], route[index]]).is_some() => {}
            _ => self.record_failure(shared, now, route, index, cause, radio),
        }
    }
}

/// Whether an open lock may still raise the balance of an own channel.
fn has_own_locks(shared: &Shared) -> bool {
    shared.table.get_own_channels().values().any(|own| own.locked_cents > 0)
}
