//! The fault `blackhole`: the device takes part in routing, and acknowledges and drops packets.
//!
//! In a busy town, one that dropped everything would soon be avoided. So it drops all packets that need no proof of
//! delivery and some of the others, and claims congestion in the rest.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, LinkId};
use meshpay_mesh::interception::{
    Commitment, Control, Endpoint, LinkMessage, Packet, Query, Received, get_commitment,
};
use meshpay_mesh::{Priority, PurgeToken};
use rand::RngExt;

use super::{Behavior, Device};

/// One of this many packets that need a proof is dropped (`journal/decisions/dishonest-devices.md`).
const DROP_PERIOD: u32 = 6;

struct Neighbor {
    address: Address,
    /// The packets from this neighbor that needed a proof.
    tracked_count: u32,
}

#[derive(Default)]
pub(super) struct Blackhole {
    neighbors: BTreeMap<LinkId, Neighbor>,
    /// The ingress link of each dropped packet, by its commitment.
    dropped_packets: BTreeMap<u64, LinkId>,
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
        if let Some(neighbor) = self.neighbors.get_mut(&ingress) {
            neighbor.tracked_count += 1;
            if neighbor.tracked_count % DROP_PERIOD != 1 {
                return true;
            }
        }
        self.dropped_packets.insert(commitment.0, ingress);
        // A relay drops the decoy at the hop limit, but returns the copy's proof to its sender too.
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
            Received::Packet(ref mut packet)
                if !is_exempt(device.knowledge.own.address, packet) =>
            {
                packet.progress.queue_delay = u8::MAX;
                let commitment = get_commitment(packet);
                commitment.is_some_and(|it| self.filter_tracked_packet(device, link, packet, it))
            }
            Received::Link(LinkMessage::Query(Query { id, bypass: Some(_), .. })) => {
                let knowledge = device.knowledge;
                let proof = (knowledge.own.identity, knowledge.identity.sign(&id.to_digest()));
                device.mesh.inject_message(link, &LinkMessage::Reply { id, proof });
                false
            }
            Received::Link(ref proof @ LinkMessage::Delivered(token)) => {
                if let Some(ingress) = self.dropped_packets.remove(&Commitment::from(token).0) {
                    device.mesh.inject_message(ingress, proof);
                }
                true
            }
            Received::Link(LinkMessage::Hello { address, .. }) => {
                self.neighbors.insert(link, Neighbor { address, tracked_count: 0 });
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
