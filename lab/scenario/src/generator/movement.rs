//! The residents' walks between homes, workplaces and vendors.

use std::ops::Range;

use rand::{Rng, RngExt};
use rand_distr::Exp1;

use super::layout::{BLOCK_M, Layout, Resident, scatter_position};
use super::market::{Customer, Site, Vendor};
use super::options::{DAY_S, GeneratorOptions, HOUR_S, Stream};
use super::preset::{DailyCycle, PresetParameters};
use super::profiles::ResidentProfile;
use crate::graph::{ChannelGraph, PathFinder};
use crate::{NodeId, Position, SECOND_US, Waypoint};

/// Movement starts this long before time 0, so that the town is in a steady state by then.
const WARM_UP_US: u64 = 7200 * SECOND_US;
const SPEED_M_PER_S: Range<f64> = 1.0..1.6;
/// The probability that a stop other than a vendor is the workplace.
const WORK_SHARE: f64 = 0.35;
/// Outside the peak hour of `ten-days`, stays last this many times longer.
const OFF_PEAK_STAY_FACTOR: f64 = 6.0;
const QUEUE_S: Range<f64> = 5.0..60.0;
const COUNTER_S: Range<f64> = 25.0..50.0;
const BROWSE_S: Range<f64> = 30.0..240.0;
const MARKET_SPREAD_M: f64 = 25.0;
const COUNTER_SPREAD_M: f64 = 2.0;
/// The most customers at a kiosk's counter and at a stall; below their limits on links.
const MAX_KIOSK_CUSTOMER_COUNT: usize = 12;
const MAX_STALL_CUSTOMER_COUNT: usize = 4;

/// The daily peak hour and the night, in seconds after 07:00, which is time 0.
pub(super) const PEAK_S: Range<f64> = HOUR_S..2.0 * HOUR_S;
pub(super) const NIGHT_S: Range<f64> = 15.0 * HOUR_S..DAY_S;
/// When payments are offered with [`DailyCycle::EvenDay`]. Everybody is awake by its start.
pub(super) const TRADING_S: Range<f64> = HOUR_S..NIGHT_S.start;

/// A resident stands at a vendor's counter, and the two have a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Visit {
    pub start_us: u64,
    pub end_us: u64,
    pub phone: NodeId,
    pub vendor: NodeId,
}

/// Everybody's itinerary.
#[derive(Clone)]
pub(super) struct Movement {
    /// Per resident, from time 0.
    pub waypoints: Vec<Vec<Waypoint>>,
    /// Sorted by start.
    pub visits: Vec<Visit>,
    /// The residents who attend no stall.
    pub customers: Vec<Customer>,
    /// The vendors, with only the periods in which a stall's owner stands at it.
    pub attended_vendors: Vec<Vendor>,
}

impl Movement {
    /// Residents buy from `vendors`, or from the kiosks of their `profiles` if there are none.
    pub fn generate(
        options: &GeneratorOptions,
        layout: &Layout,
        profiles: &[ResidentProfile],
        vendors: &[Vendor],
        graph: &ChannelGraph,
    ) -> Self {
        let rng = &mut options.create_rng(Stream::Movement);
        let end_us = WARM_UP_US + (options.get_schedule_duration_s() * SECOND_US as f64) as u64;
        let first_phone = layout.get_phone_ids().start;
        let mut movement = Self {
            waypoints: vec![Vec::new(); layout.residents.len()],
            visits: Vec::new(),
            customers: Vec::new(),
            attended_vendors: Vec::new(),
        };
        let mut attended_vendors = vendors.to_vec();
        for vendor in attended_vendors.iter_mut().filter(|vendor| vendor.node >= first_phone) {
            let mut walker = Walker::new(options, layout, vendor.node, rng);
            vendor.sites = walker.attend_stall(vendor, end_us, rng);
            movement.waypoints[(vendor.node - first_phone) as usize] = walker.waypoints;
        }
        let finder = &mut PathFinder::new(graph);
        let itineraries = layout.get_phone_ids().zip(&mut movement.waypoints);
        for (phone, waypoints) in itineraries.filter(|(_, waypoints)| waypoints.is_empty()) {
            let mut walker = Walker::new(options, layout, phone, rng);
            let mut customer = Customer::new(phone, walker.resident.home);
            while walker.current.time_us < end_us {
                if walker.sleep_at_night(rng) {
                    continue;
                }
                let is_shopping = rng.random_bool(walker.parameters.purchase_share);
                if is_shopping && !vendors.is_empty() {
                    let time_us = walker.get_time_us();
                    if let Some((vendor, site)) =
                        customer.draw_vendor(&attended_vendors, time_us, finder, rng)
                    {
                        let visit = walker.visit_counter(vendor.node, site.position, rng);
                        let is_attended = |visit: &Visit| visit.end_us <= site.period_us.end;
                        movement.visits.extend(visit.filter(is_attended));
                        continue;
                    }
                } else if is_shopping && let Some(kiosk) = profiles[phone as usize].draw_kiosk(rng)
                {
                    movement.visits.extend(walker.visit_kiosk(layout, kiosk, rng));
                    continue;
                }
                walker.stay_at_home_or_work(rng);
            }
            *waypoints = walker.waypoints;
            movement.customers.push(customer);
        }
        movement.visits.sort_unstable();
        limit_customers(&mut movement.visits, layout);
        Self { attended_vendors, ..movement }
    }

    /// Returns where resident number `index` stands throughout `period_us`, unless it moves.
    pub fn find_stay(&self, index: usize, period_us: &Range<u64>) -> Option<Position> {
        let waypoints = &self.waypoints[index];
        let next_index = waypoints.partition_point(|it| it.time_us <= period_us.start);
        let (previous, next) = (waypoints[next_index.checked_sub(1)?], waypoints.get(next_index)?);
        (previous.position == next.position && next.time_us >= period_us.end)
            .then_some(next.position)
    }
}

/// Removes the visits that find the counter full.
fn limit_customers(visits: &mut Vec<Visit>, layout: &Layout) {
    let mut end_times_us = vec![Vec::new(); layout.get_node_count()];
    visits.retain(|visit| {
        let end_times_us = &mut end_times_us[visit.vendor as usize];
        end_times_us.retain(|end_us| *end_us > visit.start_us);
        let is_stall = layout.get_phone_ids().contains(&visit.vendor);
        let max_count = if is_stall { MAX_STALL_CUSTOMER_COUNT } else { MAX_KIOSK_CUSTOMER_COUNT };
        let has_room = end_times_us.len() < max_count;
        end_times_us.extend(has_room.then_some(visit.end_us));
        has_room
    });
}

/// Builds one resident's itinerary.
struct Walker<'a> {
    phone: NodeId,
    resident: &'a Resident,
    parameters: PresetParameters,
    speed_m_per_s: f64,
    /// The end of the itinerary, timed from the start of the warm-up.
    current: Waypoint,
    /// The itinerary after the warm-up, in scenario time.
    waypoints: Vec<Waypoint>,
}

impl<'a> Walker<'a> {
    fn new(
        options: &GeneratorOptions,
        layout: &'a Layout,
        phone: NodeId,
        rng: &mut impl Rng,
    ) -> Self {
        let resident = layout.get_resident(phone);
        Self {
            phone,
            resident,
            parameters: options.preset.get_parameters(),
            speed_m_per_s: rng.random_range(SPEED_M_PER_S),
            current: Waypoint { time_us: 0, position: resident.home },
            waypoints: Vec::new(),
        }
    }

    /// Returns the end of the itinerary in scenario time, which is 0 during the warm-up.
    fn get_time_us(&self) -> u64 {
        self.current.time_us.saturating_sub(WARM_UP_US)
    }

    fn get_day_time_s(&self) -> f64 {
        self.get_time_us() as f64 / SECOND_US as f64 % DAY_S
    }

    /// Goes home until the morning and returns true, if it is night.
    fn sleep_at_night(&mut self, rng: &mut impl Rng) -> bool {
        let day_time_s = self.get_day_time_s();
        let is_night =
            self.parameters.daily_cycle != DailyCycle::Constant && NIGHT_S.contains(&day_time_s);
        if is_night {
            self.walk_to(self.resident.home, rng);
            self.stay_for((NIGHT_S.end - day_time_s - rng.random_range(0.0..HOUR_S)).max(HOUR_S));
        }
        is_night
    }

    fn stay_at_home_or_work(&mut self, rng: &mut impl Rng) {
        let is_off_peak = self.parameters.daily_cycle == DailyCycle::MorningPeak
            && (PEAK_S.end..NIGHT_S.start).contains(&self.get_day_time_s());
        let factor = if is_off_peak { OFF_PEAK_STAY_FACTOR } else { 1.0 };
        let is_working = rng.random_bool(WORK_SHARE);
        self.walk_to(if is_working { self.resident.workplace } else { self.resident.home }, rng);
        self.stay_for(rng.sample::<f64, _>(Exp1) * self.parameters.mean_stay_s * factor);
    }

    /// Builds the itinerary of a stall's owner until `end_us`, timed from the start of the
    /// warm-up. Returns the periods in which the owner stands at the stall.
    fn attend_stall(&mut self, vendor: &Vendor, end_us: u64, rng: &mut impl Rng) -> Vec<Site> {
        let mut attended_sites = Vec::new();
        while self.current.time_us < end_us {
            if self.sleep_at_night(rng) {
                continue;
            }
            let Some(site) = vendor.find_site(self.get_time_us()) else {
                self.stay_at_home_or_work(rng);
                continue;
            };
            let mut closing_us = site.period_us.end.min(end_us - WARM_UP_US);
            if self.parameters.daily_cycle != DailyCycle::Constant {
                let remaining_s = (NIGHT_S.start - self.get_day_time_s()).ceil();
                closing_us = closing_us.min(self.get_time_us() + remaining_s as u64 * SECOND_US);
            }
            self.walk_to(site.position, rng);
            let start_us = self.get_time_us();
            let stay_us = (closing_us + WARM_UP_US).saturating_sub(self.current.time_us);
            self.stay_for((stay_us as f64 / SECOND_US as f64).max(1.0));
            let period_us = start_us..self.get_time_us();
            attended_sites.push(Site { period_us, position: site.position });
        }
        attended_sites
    }

    fn visit_kiosk(&mut self, layout: &Layout, kiosk: NodeId, rng: &mut impl Rng) -> Option<Visit> {
        let site = layout.kiosks[kiosk as usize];
        if (kiosk as usize) < layout.vendor_count && kiosk % 2 == 1 {
            self.walk_to(scatter_position(site, MARKET_SPREAD_M, rng), rng);
            self.stay_for(rng.random_range(BROWSE_S));
        }
        self.visit_counter(kiosk, site, rng)
    }

    fn visit_counter(
        &mut self,
        vendor: NodeId,
        site: Position,
        rng: &mut impl Rng,
    ) -> Option<Visit> {
        self.walk_to(scatter_position(site, COUNTER_SPREAD_M, rng), rng);
        self.stay_for(rng.random_range(QUEUE_S));
        let start_us = self.get_time_us();
        self.stay_for(rng.random_range(COUNTER_S));
        let end_us = self.get_time_us();
        (end_us > 0).then_some(Visit { start_us, end_us, phone: self.phone, vendor })
    }

    /// Walks to the nearest east-west street, along it, over one avenue, and on to `target`.
    fn walk_to(&mut self, target: Position, rng: &mut impl Rng) {
        let start = self.current.position;
        if start.get_distance_m(target) > BLOCK_M / 2.0 {
            let round_to_street = |value_m: f64| (value_m / BLOCK_M).round() * BLOCK_M + 0.0;
            let (first_y_m, last_y_m) = (round_to_street(start.y_m), round_to_street(target.y_m));
            self.step_to(Position { x_m: start.x_m, y_m: first_y_m });
            if first_y_m != last_y_m {
                let x_m =
                    round_to_street(start.x_m + (target.x_m - start.x_m) * rng.random::<f64>());
                self.step_to(Position { x_m, y_m: first_y_m });
                self.step_to(Position { x_m, y_m: last_y_m });
            }
            self.step_to(Position { x_m: target.x_m, y_m: last_y_m });
        }
        self.step_to(target);
    }

    fn step_to(&mut self, position: Position) {
        let distance_m = self.current.position.get_distance_m(position);
        if distance_m > 0.0 {
            self.add_waypoint(distance_m / self.speed_m_per_s, position);
        }
    }

    fn stay_for(&mut self, duration_s: f64) {
        self.add_waypoint(duration_s, self.current.position);
    }

    /// Appends a waypoint after `duration_s`, rounded up to milliseconds.
    fn add_waypoint(&mut self, duration_s: f64, position: Position) {
        let time_us = self.current.time_us + (duration_s * 1000.0).ceil() as u64 * 1000;
        let next = Waypoint { time_us, position };
        if time_us > WARM_UP_US {
            if self.waypoints.is_empty() {
                let Position { x_m, y_m } = self.current.interpolate_position(&next, WARM_UP_US);
                let position = Position { x_m: x_m.round(), y_m: y_m.round() };
                self.waypoints.push(Waypoint { time_us: 0, position });
            }
            self.waypoints.push(Waypoint { time_us: time_us - WARM_UP_US, position });
        }
        self.current = next;
    }
}
