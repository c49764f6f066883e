//! Derives contacts from positions, range, fading and link limits.
//!
//! Every node scans once per round, at its own offset in the round. A scan closes the node's links
//! that are out of range and opens new ones, so link events are spread over time and come out in
//! time order.

use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::fading::Fading;
use super::grid::Grid;
use super::layout::Layout;
use super::links::LinkTable;
use super::movement::Movement;
use super::options::{GeneratorOptions, Stream};
use super::sleep::Suspensions;
use crate::{Contact, NodeId, Position, SECOND_US};

/// The time between two scans of one node.
pub(super) const ROUND_US: u64 = 2 * SECOND_US;
/// Smaller grid cells cost more to clear in each round than they save in scans.
const MIN_CELL_M: f64 = 25.0;

/// An iterator over the town's contacts in order of start. It holds only those that started after
/// the oldest open one.
pub(super) struct ContactStream {
    movement: Movement,
    /// Per node, the periods that have not ended, the earliest last.
    suspensions: Suspensions,
    /// The phones that run during some of this round. The others hold none of their peers' links.
    awake_phones: Vec<(NodeId, Position)>,
    is_awake: Vec<bool>,
    fading: Fading,
    rng: ChaCha8Rng,
    time_us: u64,
    end_us: u64,
    scan_order: Vec<NodeId>,
    positions: Vec<Position>,
    /// Per resident, the index of the last waypoint that it has passed.
    waypoint_indices: Vec<usize>,
    /// The number of visits that have started.
    visit_count: usize,
    /// Per node, the vendor of its latest visit, and when that visit ends.
    counters: Vec<(NodeId, u64)>,
    kiosk_grid: Grid,
    phone_grid: Grid,
    table: LinkTable,
    candidates: Vec<NodeId>,
}

impl ContactStream {
    pub fn new(
        options: &GeneratorOptions,
        layout: &Layout,
        movement: Movement,
        mut suspensions: Suspensions,
        end_us: u64,
    ) -> Self {
        let mut rng = options.create_rng(Stream::Radio);
        let (node_count, kiosk_count) = (layout.get_node_count(), layout.kiosks.len() as NodeId);
        let mut scan_order: Vec<_> = (0..node_count as NodeId).collect();
        scan_order.shuffle(&mut rng);
        let corner = layout.kiosks.iter().fold(Position::default(), |corner, kiosk| Position {
            x_m: corner.x_m.max(kiosk.x_m),
            y_m: corner.y_m.max(kiosk.y_m),
        });
        let ranges = options.preset.get_parameters().ranges;
        let mut kiosk_grid = Grid::new(corner, 2.0 * ranges.phone_kiosk_m);
        kiosk_grid.fill_cells(&Vec::from_iter((0..).zip(layout.kiosks.iter().copied())));
        suspensions.resize(node_count, Vec::new());
        suspensions.iter_mut().for_each(|periods| periods.reverse());
        let mut positions = layout.kiosks.clone();
        positions.resize(node_count, Position::default());
        Self {
            movement,
            suspensions,
            awake_phones: Vec::new(),
            is_awake: vec![true; node_count],
            fading: Fading { seed: rng.random(), kiosk_count, ranges },
            rng,
            time_us: 0,
            end_us,
            scan_order,
            positions,
            waypoint_indices: vec![0; layout.residents.len()],
            visit_count: 0,
            counters: vec![(0, 0); node_count],
            kiosk_grid,
            phone_grid: Grid::new(corner, ranges.phone_m.max(MIN_CELL_M)),
            table: LinkTable::new(node_count, kiosk_count),
            candidates: Vec::new(),
        }
    }

    /// Lets every node scan once. All scans of the first round happen at time 0.
    fn run_round(&mut self) {
        self.update_positions();
        let node_count = self.scan_order.len();
        let step_us = if self.time_us == 0 { 0 } else { ROUND_US / node_count as u64 };
        for index in 0..node_count {
            let time_us = self.time_us + index as u64 * step_us;
            let node = self.scan_order[index];
            let is_active = self.is_awake[node as usize] || !self.table.get_links(node).is_empty();
            if time_us < self.end_us && is_active {
                self.scan_node(node, time_us);
            }
        }
        self.time_us += ROUND_US;
        if self.time_us >= self.end_us {
            self.table.close_all_links(self.end_us);
        }
    }

    fn update_positions(&mut self) {
        let (time_us, kiosk_count) = (self.time_us, self.fading.kiosk_count);
        let phone_positions = &mut self.positions[kiosk_count as usize..];
        let itineraries = self.movement.waypoints.iter().zip(&mut self.waypoint_indices);
        self.awake_phones.clear();
        for ((phone, position), (waypoints, index)) in
            (kiosk_count..).zip(phone_positions).zip(itineraries)
        {
            let periods = &mut self.suspensions[phone as usize];
            while periods.pop_if(|period| period.end_us < time_us + ROUND_US).is_some() {}
            let is_awake = periods.last().is_none_or(|period| period.start_us > time_us);
            self.is_awake[phone as usize] = is_awake;
            if !is_awake {
                continue;
            }
            while waypoints[*index + 1].time_us <= time_us {
                *index += 1;
            }
            *position = waypoints[*index].interpolate_position(&waypoints[*index + 1], time_us);
            self.awake_phones.push((phone, *position));
        }
        self.phone_grid.fill_cells(&self.awake_phones);
        let visits = self.movement.visits[self.visit_count..].iter();
        for visit in visits.take_while(|visit| visit.start_us <= time_us) {
            self.counters[visit.phone as usize] = (visit.vendor, visit.end_us);
            self.visit_count += 1;
        }
    }

    fn scan_node(&mut self, node: NodeId, time_us: u64) {
        for index in (0..self.table.get_links(node).len()).rev() {
            let link = self.table.get_links(node)[index];
            if !self.is_in_range(node, link.peer, time_us) {
                self.table.close_link(node, link, time_us);
            }
        }
        if !self.is_awake[node as usize] {
            return;
        }
        let (vendor, end_us) = self.counters[node as usize];
        if time_us < end_us && self.is_awake[vendor as usize] && !self.table.has_link(node, vendor)
        {
            self.connect_customer(node, vendor, time_us);
        }
        let Fading { kiosk_count, ranges, .. } = self.fading;
        let is_kiosk = node < kiosk_count;
        let position = self.positions[node as usize];
        if self.table.has_room(node, 0) {
            let radius_m =
                if is_kiosk { ranges.kiosk_m.unwrap_or(0.0) } else { ranges.phone_kiosk_m };
            self.kiosk_grid.collect_nodes(position, radius_m, &mut self.candidates);
            self.connect_candidates(node, time_us);
        }
        if !is_kiosk && self.table.has_room(node, kiosk_count) {
            self.phone_grid.collect_nodes(position, ranges.phone_m, &mut self.candidates);
            self.connect_candidates(node, time_us);
        }
    }

    /// Opens links to a random subset of `self.candidates`, and clears them.
    fn connect_candidates(&mut self, node: NodeId, time_us: u64) {
        let mut candidates = std::mem::take(&mut self.candidates);
        candidates.retain(|&peer| {
            peer != node
                && !self.table.has_link(node, peer)
                && self.table.has_room(peer, node)
                && self.is_in_range(node, peer, time_us)
        });
        candidates.shuffle(&mut self.rng);
        for peer in candidates.drain(..) {
            if self.table.has_room(node, peer) {
                self.table.open_link(node, peer, time_us);
            }
        }
        self.candidates = candidates;
    }

    /// Opens the link at a counter. An end that is at its limit drops its oldest other link.
    fn connect_customer(&mut self, phone: NodeId, vendor: NodeId, time_us: u64) {
        for (node, peer) in [(phone, vendor), (vendor, phone)] {
            if self.table.has_room(node, peer) {
                continue;
            }
            let evicted = self.table.get_links(node).iter().find(|link| {
                node.max(link.peer) >= self.fading.kiosk_count
                    && !self.is_at_counter(node, link.peer, time_us)
            });
            let Some(&link) = evicted else { return };
            self.table.close_link(node, link, time_us);
        }
        self.table.open_link(phone, vendor, time_us);
    }

    fn is_at_counter(&self, node: NodeId, peer: NodeId, time_us: u64) -> bool {
        [(node, peer), (peer, node)].into_iter().any(|(customer, other)| {
            let (vendor, end_us) = self.counters[customer as usize];
            vendor == other && time_us < end_us
        })
    }

    fn is_in_range(&self, node: NodeId, peer: NodeId, time_us: u64) -> bool {
        let distance_m =
            self.positions[node as usize].get_distance_m(self.positions[peer as usize]);
        self.is_awake[node as usize]
            && self.is_awake[peer as usize]
            && (self.fading.is_in_range([node, peer], distance_m, time_us)
                || self.is_at_counter(node, peer, time_us))
    }
}

impl Iterator for ContactStream {
    type Item = Contact;

    fn next(&mut self) -> Option<Contact> {
        loop {
            match self.table.pop_contact() {
                Some(contact) if contact.start_us < contact.end_us => return Some(contact),
                Some(_) => {}
                None if self.time_us >= self.end_us => return None,
                None => self.run_round(),
            }
        }
    }
}
