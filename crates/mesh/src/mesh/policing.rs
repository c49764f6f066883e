//! Limits the packets that a certified node takes from neighbors that have shown no credential.
//!
//! Keys and links cost nothing, so all such neighbors share one rate. Beyond it each link has a rate
//! in the lowest class, so that a restored node can still pay beside a device that floods.

use meshpay_base::{Rate, TokenBucket};

use super::context::{Context, Effect};
use crate::Priority;
use crate::handshake::Authentication;
use crate::link::Neighbor;
use crate::replication::compute_cost_bytes;
use crate::wire::packet::Packet;

/// In the unit of [`compute_cost_bytes`].
const UNCERTIFIED_RATE: Rate = Rate::per_second(500, 32 * 1024);
/// In bytes.
const DEMOTED_RATE: Rate = Rate::per_second(2000, 64 * 1024);

#[derive(Debug, Default)]
pub(super) struct Policer {
    uncertified_bucket: TokenBucket,
}

impl Policer {
    /// Unless `neighbor` is certified, clears the queueing delay that `packet` claims. Beyond
    /// [`UNCERTIFIED_RATE`], a packet for another node gets the lowest class and causes no copy,
    /// replica or report. Returns false if it also exceeds [`DEMOTED_RATE`].
    pub fn admit_packet(
        &mut self,
        context: &mut Context,
        neighbor: Neighbor,
        packet: &mut Packet,
        is_destination: bool,
    ) -> bool {
        // Honest carriers exchange replicas without a handshake.
        let is_exempt = neighbor.authentication == Authentication::Certified
            || packet.is_for_store() && !neighbor.authentication.is_proven();
        if is_exempt || !neighbor.is_radio || context.config.credential.is_none() {
            return true;
        }
        packet.progress.queue_delay = 0;
        let cost_bytes = compute_cost_bytes(packet);
        if is_destination
            || self.uncertified_bucket.try_consume(context.now, UNCERTIFIED_RATE, cost_bytes)
        {
            return true;
        }
        context.effects.push(Effect::Challenge(neighbor.link));
        if let Some(tag) = packet.replica.as_mut().filter(|tag| !tag.is_routed) {
            tag.is_excess = true;
            return true;
        }
        (packet.priority, packet.progress.is_reported) = (Priority::Upkeep, true);
        (packet.commitment, packet.replica, packet.is_urgent) = (None, None, false);
        let is_admitted = context.links.get_neighbor_mut(neighbor.link).is_some_and(|it| {
            it.demoted_bucket.try_consume(context.now, DEMOTED_RATE, packet.get_size_bytes())
        });
        context.statistics.rate_limited_count += u64::from(!is_admitted);
        is_admitted
    }
}
