//! Limits the packets that a certified node takes from neighbors that have shown no credential.
//!
//! Keys and links cost nothing, so all such neighbors share one more meter. Each link's own meter
//! comes first, so a restored node can still pay beside a device that floods. This node's channel
//! peers have a meter apart, with which they all together get the share of one certified neighbor.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::LinkId;

use super::context::{Context, Effect};
use crate::DropReason;
use crate::handshake::Authentication;
use crate::link::Neighbor;
use crate::meter::Meter;
use crate::wire::packet::Packet;

const WINDOW: Duration = Duration::from_secs(16);
const QUOTA_BYTES: f32 = 8000.0;
/// The airtime of all uncertified channel peers in one window: a payment class's share of one link.
const PEER_QUOTA: Duration = Duration::from_secs(2);
/// A packet beyond this level, which is 8 times the quota, is dropped.
const MAX_EXCESS_LEVEL: u8 = 3;

#[derive(Debug, Default)]
pub(super) struct Policer {
    uncertified_meter: Meter,
    peer_meter: Meter,
    /// Each link's load, relative to the quota that it shares. A fast link's own quotas are far larger.
    link_meters: BTreeMap<LinkId, Meter>,
}

impl Policer {
    pub fn remove_link(&mut self, link: LinkId) {
        self.link_meters.remove(&link);
    }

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
        // Honest carriers exchange bundles without a handshake.
        let is_exempt = neighbor.authentication == Authentication::Certified
            || packet.is_for_store() && !neighbor.authentication.is_proven();
        if is_exempt || !neighbor.is_radio || context.config.credential.is_none() {
            return true;
        }
        packet.progress.queue_delay = 0;
        if is_destination {
            return true;
        }
        let size_bytes = packet.get_size_bytes();
        let byte_share = size_bytes as f32 / QUOTA_BYTES;
        let is_peer = neighbor.authentication.is_proven()
            && context.peers.get_key(neighbor.address).is_some();
        let (shared_meter, quota_share) = if is_peer {
            let airtime = context.links.compute_airtime(size_bytes);
            (&mut self.peer_meter, airtime.div_duration_f32(PEER_QUOTA).min(byte_share))
        } else {
            (&mut self.uncertified_meter, byte_share)
        };
        let label = &mut packet.progress.rate_label;
        for meter in [self.link_meters.entry(neighbor.link).or_default(), shared_meter] {
            meter.raise_label(context.now, WINDOW, quota_share, label);
        }
        let is_admitted = label.get_excess_level() <= MAX_EXCESS_LEVEL || packet.is_for_store();
        if packet.is_excess() {
            context.effects.push(Effect::Challenge(neighbor.link));
        }
        if !is_admitted {
            context.statistics.record_drop("packet", DropReason::RateLimit);
        }
        is_admitted
    }
}
