//! What the mesh tells its node about congestion. It never changes a [`PathEstimate`](crate::PathEstimate).

use std::time::Duration;

use meshpay_base::{Address, Instant};

use super::Mesh;

impl Mesh {
    /// How long the least urgent payment traffic waits at the busiest link between this node and
    /// `destination`, by the latest packet from there. Without a recent one, it is zero.
    pub fn get_queue_delay(&self, now: Instant, destination: Address) -> Duration {
        self.peers.get(now, destination).queue_delay.get(now)
    }

    /// Returns whether `neighbor` has a radio link on which a message or its answer probably still waits.
    pub fn is_exchange_delayed(&self, now: Instant, neighbor: Address) -> bool {
        let link = self.links.find_radio_link(neighbor);
        link.is_some_and(|link| self.links.is_exchange_delayed(now, link))
    }

    /// Whether the packets that this node has lately received or relayed met congestion. The node
    /// should then start no optional work.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.links.is_congested(now)
    }
}
