//! The next kiosk of a packet.
//!
//! A packet follows each kiosk's shortest path while its distance to the target keeps falling. The
//! first kiosk at which it does not fall writes an explicit route into the packet. A kiosk that
//! cannot follow that route adds the edge to the packet's failed edges and writes a new route that
//! avoids all of them. The route is dropped where the distance is lower than ever before and the
//! shortest path has no failed edge. So no loop forms, however much the kiosks' maps differ.

use std::time::Duration;

use meshpay_base::{Instant, LinkId};

use super::Backbone;
use super::map::MIN_BRIDGE_COST;
use crate::Priority;
use crate::id::{Edge, KioskId, ShortId};
use crate::link::LinkTable;
use crate::wire::packet::{Detour, MAX_ROUTE_LENGTH, Packet};

/// Forwarding uses shortest paths that miss the other kiosks' changes of up to this long.
const MAX_TREE_AGE: Duration = Duration::from_secs(5);
/// A queue of this many bytes delays a packet as much as one unit of path cost does. The factor is
/// conservative, because a longer path also takes capacity from other packets.
const QUEUED_BYTES_PER_COST: usize = 300;
const MIN_AVOIDED_QUEUE_COST: usize = 3;
const MAX_DIVERSION_COUNT: u8 = 4;

impl Backbone {
    /// The link on which `packet` continues toward the kiosk `target`, if a path exists.
    pub fn route(
        &mut self,
        now: Instant,
        links: &LinkTable,
        target: KioskId,
        packet: &mut Packet,
    ) -> Option<LinkId> {
        let planned = packet.detour.route.pop();
        let next = match planned {
            Some(next) if self.adjacencies.find_live(next).is_some() => {
                let is_diverted = packet.detour.diversion_count > 0;
                if is_diverted { next } else { self.follow_tree(target, packet).unwrap_or(next) }
            }
            _ => {
                packet.detour.route.clear();
                if planned
                    .is_some_and(|next| !packet.detour.add_failure(Edge::new(self.kiosk, next)))
                {
                    return None;
                }
                self.update_tree(now, MAX_TREE_AGE);
                self.follow_tree(target, packet).or_else(|| self.plan_detour(target, packet))?
            }
        };
        let next = self.avoid_congestion(links, target, next, packet).unwrap_or(next);
        // Among many adjacent kiosks, two may share a short id.
        let candidates = self.adjacencies.iter_live().filter(|it| ShortId::from(it.kiosk) == next);
        let adjacency = candidates.min_by_key(|adjacency| adjacency.kiosk != target)?;
        packet.detour.bridge = adjacency.is_bridge().then_some(Edge::new(self.kiosk, next));
        adjacency.link
    }

    /// Writes a route to `target` that does not start on `avoided_link` into `detour`, and returns
    /// its first link.
    pub fn route_around(
        &self,
        target: KioskId,
        avoided_link: Option<LinkId>,
        detour: &mut Detour,
    ) -> Option<LinkId> {
        let usable =
            self.adjacencies.iter_live().filter(|adjacency| adjacency.link != avoided_link);
        let own_edges = usable.map(|adjacency| (adjacency.kiosk, adjacency.cost));
        let route = self.map.compute_route(own_edges, &detour.failed_edges, target);
        detour.route = route.filter(|route| route.len() <= MAX_ROUTE_LENGTH)?;
        let adjacency = self.adjacencies.find_live(detour.route.pop()?)?;
        detour.bridge = adjacency.is_bridge().then_some(Edge::new(self.kiosk, adjacency.kiosk));
        adjacency.link
    }

    pub fn has_route_without(&self, target: KioskId, avoided: KioskId) -> bool {
        let own_edges = self.adjacencies.iter_live_edges();
        self.map.compute_route(own_edges, &[Edge::new(avoided, avoided)], target).is_some()
    }

    /// If the queue toward `next` takes longer than another path, writes that path into `packet` and
    /// returns its first kiosk.
    fn avoid_congestion(
        &self,
        links: &LinkTable,
        target: KioskId,
        next: ShortId,
        packet: &mut Packet,
    ) -> Option<ShortId> {
        let get_queue_cost = |link| links.count_bytes_ahead(link, packet) / QUEUED_BYTES_PER_COST;
        let queue_cost = get_queue_cost(self.adjacencies.find_live(next)?.link?);
        if queue_cost < MIN_AVOIDED_QUEUE_COST
            || packet.priority > Priority::Background
            || packet.detour.diversion_count >= MAX_DIVERSION_COUNT
        {
            return None;
        }
        let own_edges = self.adjacencies.iter_live().filter_map(|adjacency| {
            let cost = usize::from(adjacency.cost) + get_queue_cost(adjacency.link?);
            Some((adjacency.kiosk, u8::try_from(cost).unwrap_or(u8::MAX)))
        });
        let mut route = self.map.compute_route(own_edges, &packet.detour.failed_edges, target)?;
        let first = route.pop().filter(|first| *first != next && route.len() < MAX_ROUTE_LENGTH)?;
        packet.detour.route = route;
        packet.detour.diversion_count += 1;
        Some(first)
    }

    /// The next kiosk on the shortest path, if `packet` needs no explicit route.
    fn follow_tree(&self, target: KioskId, packet: &mut Packet) -> Option<ShortId> {
        let (weight, first_hop) = self.map.find_first_hop(&self.tree, target)?;
        let distance = u8::try_from(weight).ok().filter(|it| *it < packet.progress.distance)?;
        if !packet.detour.failed_edges.is_empty() {
            let (_, path) = self.map.find_path(&self.tree, target)?;
            if self.crosses_failure(path.map(ShortId::from), &packet.detour) {
                return None;
            }
        }
        packet.detour.route.clear();
        packet.progress.distance = distance;
        Some(first_hop)
    }

    /// Whether `route`, from the target back to the first hop, has a failed edge of `detour`.
    fn crosses_failure(
        &self,
        route: impl Iterator<Item = ShortId> + Clone,
        detour: &Detour,
    ) -> bool {
        let predecessors = route.clone().skip(1).chain([self.kiosk.into()]);
        !detour.failed_edges.is_empty()
            && predecessors.zip(route).any(|(from, to)| {
                detour.failed_edges.iter().any(|it| it.excludes(Edge::new(from, to)))
            })
    }

    /// Writes a route that avoids the failed edges into `packet`, and returns its first kiosk.
    fn plan_detour(&self, target: KioskId, packet: &mut Packet) -> Option<ShortId> {
        let detour = &mut packet.detour;
        for (kiosk, cost) in self.map.iter_own_edges() {
            if cost < MIN_BRIDGE_COST && self.adjacencies.find_live(kiosk.into()).is_none() {
                detour.add_failure(Edge::new(self.kiosk, kiosk));
            }
        }
        let path = self.map.find_path(&self.tree, target).map(|path| path.1.map(ShortId::from));
        let route = match path {
            None if self.tree_stale_since.is_none() => None,
            Some(path) if !self.crosses_failure(path.clone(), detour) => Some(path.collect()),
            _ => self.map.compute_route(
                self.adjacencies.iter_live_edges(),
                &detour.failed_edges,
                target,
            ),
        };
        detour.route = route.filter(|route| route.len() <= MAX_ROUTE_LENGTH)?;
        detour.route.pop()
    }

    /// Forgets the failures of `packet` that this kiosk knows to be over. A bridge may look usable
    /// from here and fail further on, so it is tried again only by a packet that has waited.
    pub fn remove_repaired_edges(&self, packet: &mut Packet) {
        let has_waited = packet.held_since.is_some();
        packet.detour.failed_edges.retain(|failed| {
            let mut usable = self
                .adjacencies
                .iter_live()
                .filter(|adjacency| has_waited || !adjacency.is_bridge());
            !usable.any(|adjacency| failed.has_same_ends(Edge::new(self.kiosk, adjacency.kiosk)))
        });
    }
}
