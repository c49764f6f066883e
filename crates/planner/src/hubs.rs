//! Chooses the hubs, and the kiosks with which each member has a channel.
//!
//! A cent that crosses a hop needs a cent of the kiosks' money there, so every path is short: all
//! hubs have channels with each other, and every other member has channels with hubs.

use std::collections::BTreeMap;

use crate::demand::Demand;
use crate::town::Town;

/// Above this many members for each hub, a town gets more than [`MIN_HUB_COUNT`] hubs.
const MEMBERS_PER_HUB: usize = 750;
/// Three of these can fail, and 97% of the members still have a hub. The channels between that many
/// fit into the smallest routing table.
const MIN_HUB_COUNT: usize = 15;
/// The hubs of a member that is no vendor.
const HOME_HUB_COUNT: usize = 2;
/// The second of those is one of this many nearest, since neighboring kiosks fail together.
const SECOND_HUB_CANDIDATE_COUNT: usize = 6;
/// The most members of one hub, as a multiple of the mean.
const MAX_LOAD_FACTOR: f64 = 1.4;
/// The most members whose positions choose the hubs.
const MAX_SAMPLE_COUNT: usize = 2000;
/// A vendor without known kiosks gets channels with this many nearest.
const NEAREST_KIOSK_COUNT: usize = 2;
const MAX_ADJACENT_KIOSK_COUNT: usize = 4;
pub const MIN_VENDOR_HUB_COUNT: usize = 3;
/// A vendor's wallet offers its customers hub channels only at the kiosks of its 8 largest channels.
const MAX_VENDOR_KIOSK_COUNT: usize = 8;
/// A vendor gets a further hub for this many expected sales, so that no channel is too small for one.
const MIN_SALES_PER_HUB: f64 = 40.0;

const _: () = assert!(MAX_ADJACENT_KIOSK_COUNT + MIN_VENDOR_HUB_COUNT <= MAX_VENDOR_KIOSK_COUNT);

pub struct Topology {
    pub hubs: Vec<usize>,
    /// For each member that is no hub, the hubs with which it has a channel.
    pub member_hubs: Vec<Vec<usize>>,
    /// For each vendor that is a phone, the kiosks beside it. They may be hubs.
    pub adjacent_kiosks: Vec<Vec<usize>>,
    /// For each vendor, the share of its sales whose payer starts at each hub.
    pub source_shares: BTreeMap<usize, BTreeMap<usize, f64>>,
}

impl Topology {
    pub fn build(town: &Town, demand: &Demand) -> Self {
        let member_count = town.members.len();
        let mut adjacent_kiosks = vec![Vec::new(); member_count];
        for vendor in demand.iter_vendors().filter(|&vendor| !town.members[vendor].is_kiosk()) {
            adjacent_kiosks[vendor] = list_adjacent_kiosks(town, vendor);
        }
        let hubs = select_hubs(town, demand, &adjacent_kiosks);
        let mut member_hubs = assign_home_hubs(town, &hubs);
        let source_shares = measure_source_shares(demand, &hubs, &member_hubs);
        for (&vendor, shares) in source_shares.iter().filter(|(it, _)| !hubs.contains(it)) {
            member_hubs[vendor] =
                select_vendor_hubs(demand, vendor, shares, &adjacent_kiosks[vendor]);
        }
        Self { hubs, member_hubs, adjacent_kiosks, source_shares }
    }

    /// Returns the hubs at which the payments of `member` start or end: itself, if it is one.
    pub fn list_access_hubs(&self, member: usize) -> &[usize] {
        match self.hubs.iter().position(|&hub| hub == member) {
            Some(index) => &self.hubs[index..=index],
            None => &self.member_hubs[member],
        }
    }
}

fn list_adjacent_kiosks(town: &Town, vendor: usize) -> Vec<usize> {
    let known_kiosks = &town.members[vendor].nearby_kiosks;
    if !known_kiosks.is_empty() {
        return known_kiosks.iter().copied().take(MAX_ADJACENT_KIOSK_COUNT).collect();
    }
    let distances =
        town.iter_kiosks().filter_map(|it| Some((it, town.get_distance_m(vendor, it)?)));
    let mut distances = Vec::from_iter(distances);
    distances.sort_by(|first, second| first.1.total_cmp(&second.1));
    distances.into_iter().take(NEAREST_KIOSK_COUNT).map(|(kiosk, _)| kiosk).collect()
}

/// Takes the kiosks that are nearest to the members, or without positions those that most sales
/// and members are known to be near.
fn select_hubs(town: &Town, demand: &Demand, adjacent_kiosks: &[Vec<usize>]) -> Vec<usize> {
    let hub_count = MIN_HUB_COUNT.max(town.members.len().div_ceil(MEMBERS_PER_HUB));
    let mut scores = demand.takings_cents.clone();
    for (index, member) in town.members.iter().enumerate() {
        for &kiosk in &adjacent_kiosks[index] {
            scores[kiosk] += demand.takings_cents[index] / adjacent_kiosks[index].len() as f64;
        }
        for &kiosk in &member.nearby_kiosks {
            scores[kiosk] +=
                demand.estimate_spending_cents(index) / member.nearby_kiosks.len() as f64;
        }
    }
    let mut kiosks = Vec::from_iter(town.iter_kiosks());
    kiosks.sort_by(|&first, &second| scores[second].total_cmp(&scores[first]));
    if kiosks.len() > hub_count && kiosks.iter().all(|&it| town.members[it].position.is_some()) {
        return select_central_kiosks(town, kiosks, hub_count);
    }
    kiosks.truncate(hub_count);
    kiosks
}

/// Greedily takes the `hub_count` of `kiosks` that minimize the members' distance to the nearest.
fn select_central_kiosks(town: &Town, mut kiosks: Vec<usize>, hub_count: usize) -> Vec<usize> {
    let positions = Vec::from_iter(town.members.iter().filter_map(|member| member.position));
    let samples =
        Vec::from_iter(positions.iter().step_by(positions.len().div_ceil(MAX_SAMPLE_COUNT)));
    let (mut nearest_m, mut hubs) = (vec![f64::INFINITY; samples.len()], Vec::new());
    while hubs.len() < hub_count {
        let iter_distances_m = |kiosk: usize| {
            let position = town.members[kiosk].position.expect("every kiosk has a position");
            let distances_m = samples.iter().map(move |sample| sample.get_distance_m(position));
            distances_m.zip(&nearest_m).map(|(distance_m, &other_m)| distance_m.min(other_m))
        };
        let costs = kiosks.iter().map(|&kiosk| iter_distances_m(kiosk).sum::<f64>()).enumerate();
        let best = costs.min_by(|first, second| first.1.total_cmp(&second.1));
        let hub = kiosks.remove(best.expect("there are more kiosks than hubs").0);
        nearest_m = iter_distances_m(hub).collect();
        hubs.push(hub);
    }
    hubs
}

/// Gives each member that is no hub its nearest hub that is not full, and a second one that the
/// fewest members combine with the first.
fn assign_home_hubs(town: &Town, hubs: &[usize]) -> Vec<Vec<usize>> {
    let mean_load = (HOME_HUB_COUNT * town.members.len()) as f64 / hubs.len() as f64;
    let max_load = (MAX_LOAD_FACTOR * mean_load) as usize;
    let mut loads = vec![0; hubs.len()];
    let mut pair_counts = vec![vec![0; hubs.len()]; hubs.len()];
    let assign_member = |member: usize| {
        if hubs.contains(&member) {
            return Vec::new();
        }
        let distances_m = hubs.iter().map(|&hub| town.get_distance_m(member, hub));
        let distances_m = distances_m.collect::<Option<Vec<_>>>();
        let mut candidates = Vec::from_iter(0..hubs.len());
        candidates.sort_by_key(|&index| {
            let is_unknown = !town.members[member].nearby_kiosks.contains(&hubs[index]);
            let rank = distances_m.as_ref().map_or(is_unknown.into(), |it| it[index] as u64);
            (loads[index] >= max_load, rank, loads[index])
        });
        if distances_m.is_some() {
            candidates.truncate(SECOND_HUB_CANDIDATE_COUNT);
        }
        let first = candidates[0];
        let others = candidates[1..].iter().copied();
        let second = others.min_by_key(|&it| (loads[it] >= max_load, pair_counts[first][it]));
        if let Some(second) = second {
            pair_counts[first][second] += 1;
            pair_counts[second][first] += 1;
        }
        let indices = [first].into_iter().chain(second);
        indices.inspect(|&index| loads[index] += 1).map(|index| hubs[index]).collect()
    };
    (0..town.members.len()).map(assign_member).collect()
}

fn measure_source_shares(
    demand: &Demand,
    hubs: &[usize],
    member_hubs: &[Vec<usize>],
) -> BTreeMap<usize, BTreeMap<usize, f64>> {
    // A vendor that no buyer's shares name has its customers everywhere.
    let uniform_counts = BTreeMap::from_iter(hubs.iter().map(|&hub| (hub, f64::EPSILON)));
    let mut shares =
        BTreeMap::from_iter(demand.iter_vendors().map(|it| (it, uniform_counts.clone())));
    for (buyer, own_hubs) in demand.buyers.iter().zip(member_hubs) {
        for (payee, share) in &buyer.shares {
            let Some(counts) = shares.get_mut(payee) else { continue };
            for &hub in own_hubs {
                *counts.entry(hub).or_default() += buyer.purchase_count * share;
            }
        }
    }
    for counts in shares.values_mut() {
        let total: f64 = counts.values().sum();
        counts.values_mut().for_each(|count| *count /= total);
    }
    shares
}

/// Takes the hubs beside `vendor`, and those at which most of its sales start.
fn select_vendor_hubs(
    demand: &Demand,
    vendor: usize,
    source_shares: &BTreeMap<usize, f64>,
    adjacent_kiosks: &[usize],
) -> Vec<usize> {
    let sale_count = demand.takings_cents[vendor] / demand.sale_cents[vendor];
    let mut hubs = Vec::from_iter(source_shares.keys().copied());
    hubs.sort_by(|first, second| source_shares[second].total_cmp(&source_shares[first]));
    hubs.sort_by_key(|hub| !adjacent_kiosks.contains(hub));
    let adjacent_count = hubs.iter().filter(|hub| adjacent_kiosks.contains(hub)).count();
    let max_count = MAX_VENDOR_KIOSK_COUNT - (adjacent_kiosks.len() - adjacent_count);
    let hub_count =
        ((sale_count / MIN_SALES_PER_HUB) as usize).clamp(MIN_VENDOR_HUB_COUNT, max_count);
    hubs.truncate(hub_count.max(adjacent_count));
    hubs
}
