//! Spreads load over the backbone, on two time scales.
//!
//! A burst is diverted packet by packet, at the kiosk whose queue is long. A lasting queue raises the
//! advertised cost of its edge step by step, so that the packets with the cheapest alternatives take
//! them long before they reach that edge.

use std::time::Duration;

use meshpay_base::Instant;

use super::{Backbone, LINK_COST};
use crate::Priority;
use crate::id::{KioskId, ShortId};
use crate::link::LinkTable;
use crate::wire::packet::{MAX_ROUTE_LENGTH, Packet};

/// A queue of this many bytes delays a packet as much as one unit of path cost does. The factor is
/// conservative, because a longer path also takes capacity from other packets.
const QUEUED_BYTES_PER_COST: usize = 300;
const MIN_AVOIDED_QUEUE_COST: usize = 3;
const MAX_DIVERSION_COUNT: u8 = 4;
const LOAD_INTERVAL: Duration = Duration::from_secs(2);
/// The mean queue of an interval is taken over at least this many packets, so that a few do not count.
const MIN_SAMPLE_COUNT: usize = 40;
/// Each multiple of this in an interval's mean queue raises the edge's cost by one link.
const CONGESTED_QUEUE_BYTES: usize = 500;
const MAX_INCREASE_LINK_COUNT: usize = 2;
/// After [`IDLE_INTERVAL_COUNT`] intervals with a mean queue below this, the cost falls by one link.
const IDLE_QUEUE_BYTES: usize = 60;
const IDLE_INTERVAL_COUNT: u8 = 3;
const MAX_LOAD_COST: u8 = 20 * LINK_COST;

/// The queue of payment packets toward one adjacent kiosk.
#[derive(Debug, Default)]
pub(crate) struct Load {
    /// What is added to the cost of the edge: a multiple of [`LINK_COST`].
    pub cost: u8,
    queued_byte_sum: usize,
    sample_count: usize,
    idle_interval_count: u8,
}

impl Load {
    /// Ends an interval. Returns whether `cost` changed.
    fn update_cost(&mut self) -> bool {
        let mean_bytes = std::mem::take(&mut self.queued_byte_sum)
            / std::mem::take(&mut self.sample_count).max(MIN_SAMPLE_COUNT);
        let old_cost = self.cost;
        let increase = (mean_bytes / CONGESTED_QUEUE_BYTES).min(MAX_INCREASE_LINK_COUNT) as u8;
        self.cost = MAX_LOAD_COST.min(self.cost + increase * LINK_COST);
        self.idle_interval_count =
            if mean_bytes < IDLE_QUEUE_BYTES { self.idle_interval_count + 1 } else { 0 };
        if self.idle_interval_count == IDLE_INTERVAL_COUNT {
            (self.cost, self.idle_interval_count) = (self.cost.saturating_sub(LINK_COST), 0);
        }
        self.cost != old_cost
    }
}

impl Backbone {
    /// Records the queue that a packet for `next` finds.
    pub(super) fn sample_load(&mut self, now: Instant, links: &LinkTable, next: ShortId) {
        let mut entries = self.adjacencies.entries.iter_mut();
        if let Some(adjacency) = entries.find(|entry| ShortId::from(entry.kiosk) == next)
            && let Some(link) = adjacency.link.filter(|_| !adjacency.is_bridge())
        {
            let queued_bytes = links.count_bytes_ahead(link, Priority::Lock);
            if queued_bytes > 0 {
                self.load_at.get_or_insert(now + LOAD_INTERVAL);
            }
            if self.load_at.is_some() {
                adjacency.load.queued_byte_sum += queued_bytes;
                adjacency.load.sample_count += 1;
            }
        }
    }

    /// Ends an interval of load samples, and advertises the costs that changed.
    pub(super) fn update_load_costs(&mut self, now: Instant) {
        let mut has_changed = false;
        for adjacency in &mut self.adjacencies.entries {
            has_changed |= adjacency.load.update_cost();
            if adjacency.load.cost > 0 {
                self.load_at = Some(now + LOAD_INTERVAL);
            }
        }
        if has_changed {
            self.tree_stale_since = Some(now);
            self.schedule_review(now);
        }
    }

    /// If the queue toward `next` takes longer than another path, writes that path into `packet` and
    /// returns its first kiosk.
    pub(super) fn avoid_congestion(
        &self,
        links: &LinkTable,
        target: KioskId,
        next: ShortId,
        packet: &mut Packet,
    ) -> Option<ShortId> {
        let get_queue_cost =
            |link| links.count_bytes_ahead(link, packet.priority) / QUEUED_BYTES_PER_COST;
        let queue_cost = get_queue_cost(self.adjacencies.find_live(next)?.link?);
        if queue_cost < MIN_AVOIDED_QUEUE_COST
            || packet.detour.diversion_count >= MAX_DIVERSION_COUNT
        {
            return None;
        }
        let own_edges = self.adjacencies.iter_live().filter_map(|adjacency| {
            let cost = usize::from(adjacency.get_cost()) + get_queue_cost(adjacency.link?);
            Some((adjacency.kiosk, u8::try_from(cost).unwrap_or(u8::MAX)))
        });
        let tree = self.map.compute_tree(own_edges, &packet.detour.failed_edges);
        let mut route: Vec<ShortId> =
            self.map.find_path(&tree, target)?.1.map(ShortId::from).collect();
        let first = route.pop().filter(|first| *first != next && route.len() < MAX_ROUTE_LENGTH)?;
        packet.detour.route = route;
        packet.detour.diversion_count += 1;
        Some(first)
    }
}
