//! Limits the packets that a certified node takes from neighbors that have shown no credential.
//!
//! Keys and links cost nothing, so all such neighbors share one more meter. Each link's own meter
//! comes first, so a restored node can still pay beside a device that floods.

use std::time::Duration;

use super::context::{Context, Effect};
use crate::handshake::Authentication;
use crate::link::Neighbor;
use crate::meter::Meter;
use crate::wire::packet::Packet;

const WINDOW: Duration = Duration::from_secs(16);
const QUOTA_BYTES: f32 = 8000.0;
/// A packet beyond this level, which is 8 times the quota, is dropped.
const MAX_EXCESS_LEVEL: u8 = 3;

#[derive(Debug, Default)]
pub(super) struct Policer {
    uncertified_meter: Meter,
}

impl Policer {
    /// Labels `packet`, which `neighbor` has sent, and returns whether it is admitted. Unless
    /// `neighbor` is certified, the queueing delay that the packet claims is cleared.
    pub fn admit_packet(
        &mut self,
        context: &mut Context,
        neighbor: Neighbor,
        packet: &mut Packet,
        is_destination: bool,
    ) -> bool {
        context.links.label_received_packet(context.now, neighbor.link, packet);
        // Honest carriers exchange replicas without a handshake.
        let is_exempt = neighbor.authentication == Authentication::Certified
            || packet.is_for_store() && !neighbor.authentication.is_proven();
        if is_exempt || !neighbor.is_radio || context.config.credential.is_none() {
            return true;
        }
        packet.progress.queue_delay = 0;
        if is_destination {
            return true;
        }
        let quota_share = packet.get_size_bytes() as f32 / QUOTA_BYTES;
        let label = &mut packet.progress.rate_label;
        self.uncertified_meter.raise_label(context.now, WINDOW, quota_share, label);
        let is_admitted = label.get_excess_level() <= MAX_EXCESS_LEVEL || packet.is_for_store();
        if packet.is_excess() {
            context.effects.push(Effect::Challenge(neighbor.link));
        }
        context.statistics.rate_limited_count += u64::from(!is_admitted);
        is_admitted
    }
}
