//! The fault `blackhole`: the device takes part in routing, acknowledges and drops packets, and
//! suppresses the copies that would route around it.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId, NodeKind};
use meshpay_mesh::interception::{
    Commitment, Control, Endpoint, LinkMessage, Packet, Query, Received,
};
use meshpay_mesh::{Priority, PurgeToken};
use rand::RngExt;

use super::{Behavior, Device};

/// A kiosk sends no copy around a congested neighbor that has delivered a packet within 10 s.
const FORWARDING_INTERVAL: Duration = Duration::from_secs(9);

struct Neighbor {
    address: Address,
    kind: NodeKind,
    /// When the next packet from this neighbor is forwarded, if it is a kiosk.
    forward_at: Instant,
}

#[derive(Default)]
pub(super) struct Blackhole {
    neighbors: BTreeMap<LinkId, Neighbor>,
}

impl Blackhole {
    /// Returns whether `packet` from `ingress`, which waits for the token of `commitment`, is forwarded.
    fn filter_tracked_packet(
        &mut self,
        device: &mut Device<'_>,
        ingress: LinkId,
        packet: &Packet,
        commitment: Commitment,
    ) -> bool {
        let token = PurgeToken::from_payload(&packet.payload);
        if commitment == token.into() {
            device.mesh.inject_message(ingress, &LinkMessage::Delivered(token));
            return false;
        }
        if let Some(Neighbor { kind: NodeKind::Kiosk, forward_at, .. }) =
            self.neighbors.get_mut(&ingress)
            && *forward_at <= device.now
        {
            *forward_at = device.now + FORWARDING_INTERVAL;
            return true;
        }
        // A relay drops the decoy at the hop limit, and then discards the copy as a duplicate.
        if packet.progress.hop_count < u8::MAX - 1 {
            let mut decoy = packet.clone();
            decoy.progress.hop_count = u8::MAX - 1;
            for link in device.mesh.list_radio_links() {
                let address = self.neighbors.get(&link).map(|neighbor| neighbor.address);
                if link != ingress && address.is_some() && address != packet.destination.address {
                    device.mesh.inject_packet(device.now, link, decoy.clone());
                }
            }
        }
        false
    }
}

impl Behavior for Blackhole {
    fn get_tick_interval(&self) -> Duration {
        Duration::from_millis(250)
    }

    /// Tells each neighbor of the longest possible queueing delay.
    fn handle_tick(&mut self, device: &mut Device<'_>) {
        let destination = Endpoint::from_alias(Address(device.random.random()));
        let mut packet = device.build_packet(Priority::Resolve, destination, vec![0]);
        packet.progress.queue_delay = u8::MAX;
        device.broadcast_packet(&packet);
    }

    fn filter_message(
        &mut self,
        device: &mut Device<'_>,
        link: LinkId,
        message: &mut Received,
    ) -> bool {
        match *message {
            Received::Packet(ref packet) if !is_exempt(device.knowledge.own.address, packet) => {
                let commitment = packet.commitment.filter(|_| packet.replica.is_none());
                commitment.is_some_and(|it| self.filter_tracked_packet(device, link, packet, it))
            }
            Received::Link(LinkMessage::Query(Query { id, bypass: Some(_), .. })) => {
                let knowledge = device.knowledge;
                let proof = (knowledge.own.identity, knowledge.identity.sign(&id.to_digest()));
                device.mesh.inject_message(link, &LinkMessage::Reply { id, proof });
                false
            }
            Received::Link(LinkMessage::Hello { address, kind }) => {
                self.neighbors.insert(link, Neighbor { address, kind, forward_at: device.now });
                true
            }
            _ => true,
        }
    }
}

/// Whether `packet` is for `own`, or is part of the kiosk map, without which no route uses a bridge.
fn is_exempt(own: Address, packet: &Packet) -> bool {
    let destination = packet.destination;
    destination.address.map_or(destination.kiosk == Some(own.into()), |address| address == own)
        || matches!(
            packet.get_control(),
            Some(Control::MapUpdate(_) | Control::MapSummary { .. } | Control::Vicinity(_))
        )
}
