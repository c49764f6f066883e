//! Where the kiosks stand, and where the residents live and work.

use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use rand_distr::StandardNormal;

use super::options::{GeneratorOptions, Stream};
use super::preset::Preset;
use crate::economy::NODES_PER_KIOSK;
use crate::{NodeId, Position};

/// The distance between parallel streets.
pub(super) const BLOCK_M: f64 = 100.0;
const REFERENCE_SIZE_M: [f64; 2] = [3000.0, 1200.0];
const KIOSKS_PER_VENDOR: usize = 15;
const KIOSKS_PER_SHELTER: usize = 50;
/// A new kiosk takes the one of this many random sites that is farthest from other kiosks.
const SITE_CANDIDATE_COUNT: usize = 3;
const SHELTERED_SHARE: f64 = 0.1;
const MAX_HOUSEHOLD_SIZE: usize = 5;
/// The standard deviation of a home's or workplace's offset from a kiosk, per axis.
const BUILDING_SPREAD_M: f64 = 30.0;
const ROOM_SPREAD_M: f64 = 4.0;
/// A resident works at the nearest of this many random kiosks, in Port Halder.
const WORK_CANDIDATE_COUNT: f64 = 8.0;
/// The districts of `islands`, and the empty land between them.
const DISTRICT_SIZE_M: [f64; 2] = [500.0, 400.0];
const DISTRICT_GAP_M: f64 = 400.0;

/// The owner of a phone.
pub(super) struct Resident {
    pub home: Position,
    pub workplace: Position,
    /// The residents of the same home, this one included.
    pub household: Range<NodeId>,
}

/// The static part of a town. Node ids: the large vendors, the other kiosks, then the phones.
pub(super) struct Layout {
    pub kiosks: Vec<Position>,
    /// The number of large vendors: water points (even ids) and markets (odd ids).
    pub vendor_count: usize,
    pub residents: Vec<Resident>,
}

impl Layout {
    pub fn generate(options: &GeneratorOptions) -> Self {
        let rng = &mut options.create_rng(Stream::Layout);
        let kiosk_count = (options.get_node_count() / NODES_PER_KIOSK).max(2);
        let mut layout = Self {
            kiosks: place_kiosks(options, kiosk_count, rng),
            vendor_count: kiosk_count.div_ceil(KIOSKS_PER_VENDOR),
            residents: Vec::new(),
        };
        let shelter_count = kiosk_count.div_ceil(KIOSKS_PER_SHELTER);
        let shelters: Vec<_> = layout.kiosks.sample(rng, shelter_count).copied().collect();
        let work_candidate_count = (WORK_CANDIDATE_COUNT * options.get_size_ratio()).ceil();
        while layout.get_node_count() < options.get_node_count() {
            let sites = if rng.random_bool(SHELTERED_SHARE) { &shelters } else { &layout.kiosks };
            let site = sites[rng.random_range(0..sites.len())];
            let building = scatter_position(site, BUILDING_SPREAD_M, rng);
            let first = layout.get_node_count();
            let end =
                options.get_node_count().min(first + rng.random_range(1..=MAX_HOUSEHOLD_SIZE));
            for _ in first..end {
                let candidates = (0..work_candidate_count as usize)
                    .map(|_| layout.kiosks[rng.random_range(0..kiosk_count)]);
                let work_site = candidates
                    .min_by_key(|site| site.get_distance_m(building) as u64)
                    .unwrap_or(site);
                layout.residents.push(Resident {
                    home: scatter_position(building, ROOM_SPREAD_M, rng),
                    workplace: scatter_position(work_site, BUILDING_SPREAD_M, rng),
                    household: first as NodeId..end as NodeId,
                });
            }
        }
        layout
    }

    pub fn get_node_count(&self) -> usize {
        self.kiosks.len() + self.residents.len()
    }

    pub fn get_phone_ids(&self) -> Range<NodeId> {
        self.kiosks.len() as NodeId..self.get_node_count() as NodeId
    }

    pub fn get_resident(&self, phone: NodeId) -> &Resident {
        &self.residents[phone as usize - self.kiosks.len()]
    }

    /// Returns the `count` kiosks of `ids` that are nearest to `position`, nearest first.
    pub fn find_nearest_kiosks(
        &self,
        ids: Range<usize>,
        position: Position,
        count: usize,
    ) -> Vec<NodeId> {
        let mut kiosks: Vec<_> =
            ids.map(|id| (self.kiosks[id].get_distance_m(position) as u32, id as NodeId)).collect();
        if count < kiosks.len() {
            kiosks.select_nth_unstable(count);
            kiosks.truncate(count);
        }
        kiosks.sort_unstable();
        // Collecting by value would keep the capacity of all `ids` in every result.
        kiosks.iter().map(|(_, id)| *id).collect()
    }
}

/// Places `count` kiosks along the east-west streets.
fn place_kiosks(options: &GeneratorOptions, count: usize, rng: &mut impl Rng) -> Vec<Position> {
    let [width_m, height_m] = REFERENCE_SIZE_M.map(|side| side * options.get_size_ratio().sqrt());
    let street_count = (height_m / BLOCK_M).round().max(1.0);
    let width_m = width_m * height_m / (street_count * BLOCK_M);
    let gap_m = if options.preset == Preset::Islands { DISTRICT_GAP_M } else { 0.0 };
    let mut kiosks: Vec<Position> = Vec::new();
    while kiosks.len() < count {
        let candidates = (0..SITE_CANDIDATE_COUNT).map(|_| Position {
            x_m: rng.random_range(0.0..width_m).floor(),
            y_m: rng.random_range(0.0..street_count).floor() * BLOCK_M,
        });
        let site = candidates
            .max_by_key(|site| kiosks.iter().map(|kiosk| kiosk.get_distance_m(*site) as u64).min());
        kiosks.extend(site);
    }
    for kiosk in &mut kiosks {
        kiosk.x_m += (kiosk.x_m / DISTRICT_SIZE_M[0]).floor() * gap_m;
        kiosk.y_m += (kiosk.y_m / DISTRICT_SIZE_M[1]).floor() * gap_m;
    }
    kiosks
}

/// Returns a normally distributed position around `centre`, in whole metres.
pub(super) fn scatter_position(centre: Position, spread_m: f64, rng: &mut impl Rng) -> Position {
    let mut draw_offset_m = || (rng.sample::<f64, _>(StandardNormal) * spread_m).round();
    Position { x_m: centre.x_m + draw_offset_m(), y_m: centre.y_m + draw_offset_m() }
}
