//! The residents' walks between homes, workplaces and kiosks.

use std::ops::Range;

use rand::{Rng, RngExt};
use rand_distr::Exp1;

use super::habits::Habits;
use super::layout::{BLOCK_M, Layout, Resident, scatter_position};
use super::options::{DAY_S, GeneratorOptions, HOUR_S, Preset, Stream};
use crate::{NodeId, Position, SECOND_US, Waypoint};

/// Movement starts this long before time 0, so that the town is in a steady state by then.
const WARM_UP_US: u64 = 7200 * SECOND_US;
const SPEED_M_PER_S: Range<f64> = 1.0..1.6;
/// The probabilities that the next stop is a kiosk, and otherwise that it is the workplace.
const PURCHASE_SHARE: f64 = 0.5;
const WORK_SHARE: f64 = 0.35;
const MEAN_STAY_S: f64 = 900.0;
/// Outside the peak hour of `ten-days`, stays last this many times longer.
const OFF_PEAK_STAY_FACTOR: f64 = 6.0;
const QUEUE_S: Range<f64> = 5.0..60.0;
const COUNTER_S: Range<f64> = 25.0..50.0;
const BROWSE_S: Range<f64> = 30.0..240.0;
const MARKET_SPREAD_M: f64 = 25.0;
const COUNTER_SPREAD_M: f64 = 2.0;
/// The most customers at one counter; below a kiosk's limit on phone links.
const MAX_CUSTOMER_COUNT: usize = 12;

/// The daily peak hour and the night of `ten-days`, in seconds after 07:00, which is time 0.
pub(super) const PEAK_S: Range<f64> = HOUR_S..2.0 * HOUR_S;
pub(super) const NIGHT_S: Range<f64> = 15.0 * HOUR_S..DAY_S;

/// A resident stands at a kiosk's counter, and the two have a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Visit {
    pub start_us: u64,
    pub end_us: u64,
    pub phone: NodeId,
    pub kiosk: NodeId,
}

/// Everybody's itinerary.
pub(super) struct Movement {
    /// Per resident, from time 0.
    pub waypoints: Vec<Vec<Waypoint>>,
    /// Sorted by start.
    pub visits: Vec<Visit>,
}

impl Movement {
    pub fn generate(options: &GeneratorOptions, layout: &Layout, habits: &[Habits]) -> Self {
        let rng = &mut options.create_rng(Stream::Movement);
        let end_us = WARM_UP_US + (options.get_schedule_duration_s() * SECOND_US as f64) as u64;
        let mut movement = Self { waypoints: Vec::new(), visits: Vec::new() };
        for (phone, resident) in layout.get_phone_ids().zip(&layout.residents) {
            let mut walker = Walker {
                phone,
                resident,
                has_nights: options.preset == Preset::TenDays,
                speed_m_per_s: rng.random_range(SPEED_M_PER_S),
                current: Waypoint { time_us: 0, position: resident.home },
                waypoints: Vec::new(),
            };
            while walker.current.time_us < end_us {
                movement.visits.extend(walker.add_stop(layout, &habits[phone as usize], rng));
            }
            movement.waypoints.push(walker.waypoints);
        }
        movement.visits.sort_unstable();
        limit_customers(&mut movement.visits, layout.kiosks.len());
        movement
    }
}

/// Removes the visits that find the counter full.
fn limit_customers(visits: &mut Vec<Visit>, kiosk_count: usize) {
    let mut end_times_us = vec![Vec::new(); kiosk_count];
    visits.retain(|visit| {
        let end_times_us = &mut end_times_us[visit.kiosk as usize];
        end_times_us.retain(|end_us| *end_us > visit.start_us);
        let has_room = end_times_us.len() < MAX_CUSTOMER_COUNT;
        end_times_us.extend(has_room.then_some(visit.end_us));
        has_room
    });
}

/// Builds one resident's itinerary.
struct Walker<'a> {
    phone: NodeId,
    resident: &'a Resident,
    has_nights: bool,
    speed_m_per_s: f64,
    /// The end of the itinerary, timed from the start of the warm-up.
    current: Waypoint,
    /// The itinerary after the warm-up, in scenario time.
    waypoints: Vec<Waypoint>,
}

impl Walker<'_> {
    fn add_stop(&mut self, layout: &Layout, habits: &Habits, rng: &mut impl Rng) -> Option<Visit> {
        let time_s = self.current.time_us.saturating_sub(WARM_UP_US) as f64 / SECOND_US as f64;
        let day_time_s = time_s % DAY_S;
        if self.has_nights && NIGHT_S.contains(&day_time_s) {
            self.walk_to(self.resident.home, rng);
            self.stay_for((NIGHT_S.end - day_time_s - rng.random_range(0.0..HOUR_S)).max(HOUR_S));
            return None;
        }
        if rng.random_bool(PURCHASE_SHARE)
            && let Some(kiosk) = habits.draw_kiosk(rng)
        {
            return self.visit_kiosk(layout, kiosk, rng);
        }
        let is_working = rng.random_bool(WORK_SHARE);
        self.walk_to(if is_working { self.resident.workplace } else { self.resident.home }, rng);
        let is_off_peak = self.has_nights && (PEAK_S.end..NIGHT_S.start).contains(&day_time_s);
        let factor = if is_off_peak { OFF_PEAK_STAY_FACTOR } else { 1.0 };
        self.stay_for(rng.sample::<f64, _>(Exp1) * MEAN_STAY_S * factor);
        None
    }

    fn visit_kiosk(&mut self, layout: &Layout, kiosk: NodeId, rng: &mut impl Rng) -> Option<Visit> {
        let site = layout.kiosks[kiosk as usize];
        if (kiosk as usize) < layout.vendor_count && kiosk % 2 == 1 {
            self.walk_to(scatter_position(site, MARKET_SPREAD_M, rng), rng);
            self.stay_for(rng.random_range(BROWSE_S));
        }
        self.walk_to(scatter_position(site, COUNTER_SPREAD_M, rng), rng);
        self.stay_for(rng.random_range(QUEUE_S));
        let start_us = self.current.time_us.saturating_sub(WARM_UP_US);
        self.stay_for(rng.random_range(COUNTER_S));
        let end_us = self.current.time_us.saturating_sub(WARM_UP_US);
        (end_us > 0).then_some(Visit { start_us, end_us, phone: self.phone, kiosk })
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
