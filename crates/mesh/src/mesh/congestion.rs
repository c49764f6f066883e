//! What the mesh tells its node about congestion. It never changes a [`PathEstimate`](crate::PathEstimate).

use std::time::Duration;

use meshpay_base::{Address, Instant};

use super::Mesh;
use crate::Priority;
use crate::congestion::{CONGESTED_URGENT_DELAY, is_urgent_class};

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

    /// As [`Self::is_congested`], for only the classes [`Priority::Lock`] and [`Priority::Discovery`].
    pub fn is_urgent_congested(&self, now: Instant) -> bool {
        self.links.urgent_delay.get(now) >= CONGESTED_URGENT_DELAY
    }

    /// Records the queueing `delay` of an authentic packet of `sender` in the class `priority`.
    pub(super) fn record_queue_delay(
        &mut self,
        now: Instant,
        sender: Address,
        priority: Priority,
        delay: Duration,
    ) {
        // The delay of an urgent packet is only a lower bound of that of the other classes.
        let is_urgent = is_urgent_class(priority);
        if !is_urgent || delay > self.get_queue_delay(now, sender) {
            self.peers.record_queue_delay(now, sender, delay);
        }
        if self.peers.get_key(sender).is_none() {
            return;
        }
        if is_urgent {
            self.links.urgent_delay.add_sample(now, delay);
        }
        if !is_urgent || delay > self.links.queue_delay.get(now) {
            self.links.queue_delay.add_sample(now, delay);
        }
    }
}
