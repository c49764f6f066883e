//! The vendors of the presets in which most vendors are phones, and how customers choose one.

use std::ops::Range;

use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, RngExt};
use rand_distr::StandardNormal;

use super::layout::{Layout, scatter_position};
use super::movement::NIGHT_S;
use super::options::{DAY_S, GeneratorOptions, HOUR_S, Stream};
use super::preset::Preset;
use super::profiles::is_payable;
use crate::graph::PathFinder;
use crate::{NodeId, Position, SECOND_US};

const NODES_PER_STALL: usize = 40;
const MIN_STALL_COUNT: usize = 2;
const AGENCY_COUNT: usize = 3;
/// The standard deviation of a stall's offset from a kiosk, per axis.
const STALL_SPREAD_M: f64 = 25.0;
const AGENCY_SPREAD_M: f64 = 5.0;
/// The sigma of the log-normal popularity of the stalls, whose median is 1.
const POPULARITY_SIGMA: f64 = 0.8;
const KIOSK_POPULARITY: f64 = 2.0;
/// One stall in this many closes, one opens and one moves, each at a random time.
const STALLS_PER_CHANGE: usize = 10;
/// With closing hours, the range of a stall's, in seconds after 07:00, when all stalls open.
const CLOSING_S: Range<f64> = 9.0 * HOUR_S..NIGHT_S.start;
/// A new vendor's weight falls by the factor e with each such distance from the customer's home.
const DISTANCE_SCALE_M: f64 = 200.0;
/// A customer with `n` past visits tries a new vendor with the probability
/// `EXPLORATION_WEIGHT / (EXPLORATION_WEIGHT + n)`.
const EXPLORATION_WEIGHT: f64 = 5.5;

/// A vendor's position during one period.
#[derive(Clone)]
pub(super) struct Site {
    pub period_us: Range<u64>,
    pub position: Position,
}

/// A large kiosk, a phone at a stall, or an agency, which has no customers.
#[derive(Clone)]
pub(super) struct Vendor {
    pub node: NodeId,
    /// The relative weight with which customers try it; 0 for an agency.
    pub popularity: f64,
    /// Where it trades first, or would: a stall that opens after its closing time has no site that day.
    pub first_position: Position,
    /// Where it trades, in time order.
    pub sites: Vec<Site>,
}

impl Vendor {
    pub fn find_site(&self, time_us: u64) -> Option<&Site> {
        let index = self.sites.partition_point(|site| site.period_us.end <= time_us);
        self.sites.get(index).filter(|site| site.period_us.contains(&time_us))
    }

    pub fn is_agency(&self) -> bool {
        self.popularity == 0.0
    }
}

/// Returns the vendors, or none if the preset has no market.
pub(super) fn generate_vendors(options: &GeneratorOptions, layout: &Layout) -> Vec<Vendor> {
    if !options.preset.get_parameters().has_market {
        return Vec::new();
    }
    let rng = &mut options.create_rng(Stream::Market);
    let end_us = (options.get_payment_duration_s() * SECOND_US as f64) as u64;
    let kiosks = (0..).zip(&layout.kiosks[..layout.vendor_count]).map(|(node, &position)| Vendor {
        node,
        popularity: KIOSK_POPULARITY,
        first_position: position,
        sites: vec![Site { period_us: 0..u64::MAX, position }],
    });
    let mut vendors: Vec<_> = kiosks.collect();
    let stall_count = (layout.get_node_count() / NODES_PER_STALL).max(MIN_STALL_COUNT);
    let agency_count = if options.preset == Preset::Disbursement { AGENCY_COUNT } else { 0 };
    let mut phones = layout.get_phone_ids().sample(rng, stall_count + agency_count);
    phones.shuffle(rng);
    for (index, node) in phones.into_iter().enumerate() {
        let is_agency = index >= stall_count;
        let popularity = (POPULARITY_SIGMA * rng.sample::<f64, _>(StandardNormal)).exp();
        let change_us = rng.random_range(0..end_us);
        let (before, after) = (0..change_us, change_us..u64::MAX);
        let periods_us = match STALLS_PER_CHANGE - index % STALLS_PER_CHANGE {
            1 if !is_agency => [Some(before), None],
            2 if !is_agency => [None, Some(after)],
            3 if !is_agency => [Some(before), Some(after)],
            _ => [Some(0..u64::MAX), None],
        };
        let spread_m = if is_agency { AGENCY_SPREAD_M } else { STALL_SPREAD_M };
        let sites = periods_us.into_iter().flatten().map(|period_us| {
            let kiosk = layout.kiosks[rng.random_range(0..layout.kiosks.len())];
            Site { period_us, position: scatter_position(kiosk, spread_m, rng) }
        });
        let popularity = if is_agency { 0.0 } else { popularity };
        let sites = Vec::from_iter(sites);
        vendors.push(Vendor { node, popularity, first_position: sites[0].position, sites });
    }
    if options.preset.get_parameters().has_closing_hours {
        let rng = &mut options.create_rng(Stream::ClosingHours);
        for stall in &mut vendors[layout.vendor_count..] {
            stall.sites = limit_to_opening_hours(&stall.sites, rng.random_range(CLOSING_S), end_us);
        }
    }
    vendors
}

/// Returns the parts of `sites` from 07:00 until `closing_s` of each day that starts by `end_us`.
fn limit_to_opening_hours(sites: &[Site], closing_s: f64, end_us: u64) -> Vec<Site> {
    let [day_us, closing_us] = [DAY_S, closing_s].map(|s| s as u64 * SECOND_US);
    let daily_sites = sites.iter().flat_map(|Site { period_us, position }| {
        (0..=end_us).step_by(day_us as usize).map(move |start_us| Site {
            period_us: period_us.start.max(start_us)..period_us.end.min(start_us + closing_us),
            position: *position,
        })
    });
    daily_sites.filter(|site| !site.period_us.is_empty()).collect()
}

/// One resident's choice of vendors: a Chinese restaurant process.
#[derive(Clone)]
pub(super) struct Customer {
    pub phone: NodeId,
    home: Position,
    /// The vendor's index for each past visit.
    visited_indices: Vec<usize>,
}

impl Customer {
    pub fn new(phone: NodeId, home: Position) -> Self {
        Self { phone, home, visited_indices: Vec::new() }
    }

    /// Draws a vendor that is open at `time_us`: a known one in proportion to the past visits, or
    /// a new one by popularity and distance.
    pub fn draw_vendor<'a>(
        &mut self,
        vendors: &'a [Vendor],
        time_us: u64,
        finder: &mut PathFinder,
        rng: &mut impl Rng,
    ) -> Option<(&'a Vendor, &'a Site)> {
        let is_open = |index: &usize| vendors[*index].find_site(time_us).is_some();
        let known: Vec<_> = self.visited_indices.iter().copied().filter(is_open).collect();
        let is_exploring =
            rng.random_bool(EXPLORATION_WEIGHT / (EXPLORATION_WEIGHT + known.len() as f64));
        let new_index =
            is_exploring.then(|| self.draw_new_index(vendors, time_us, finder, rng)).flatten();
        let index = new_index.or_else(|| known.choose(rng).copied())?;
        if time_us > 0 {
            self.visited_indices.push(index);
        }
        Some((&vendors[index], vendors[index].find_site(time_us)?))
    }

    fn draw_new_index(
        &self,
        vendors: &[Vendor],
        time_us: u64,
        finder: &mut PathFinder,
        rng: &mut impl Rng,
    ) -> Option<usize> {
        let candidates = vendors.iter().enumerate().filter_map(|(index, vendor)| {
            let distance_m = vendor.find_site(time_us)?.position.get_distance_m(self.home);
            let weight = vendor.popularity * (-distance_m / DISTANCE_SCALE_M).exp();
            (!self.visited_indices.contains(&index)).then_some((index, weight))
        });
        let candidates: Vec<_> = candidates.collect();
        let (index, _) = *candidates.choose_weighted(rng, |(_, weight)| *weight).ok()?;
        is_payable(finder, [self.phone, vendors[index].node]).then_some(index)
    }
}
