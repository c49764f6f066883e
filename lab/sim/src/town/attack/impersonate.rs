//! The fault `impersonate`: the device claims another node's address, and drops what it gets for it.

use std::time::Duration;

use meshpay_base::{Address, LinkId};
use meshpay_mesh::interception::{
    Binding, BundleTag, Commitment, Endpoint, LinkMessage, Packet, Query, QueryId, Received,
    Registration,
};
use meshpay_mesh::{Priority, Spread};
use rand::RngExt;

use super::{Behavior, Device, Target};

const BUNDLE_LIFETIME: Duration = Duration::from_secs(600);

pub(super) struct Impersonator {
    victim: Target,
    tick_count: u32,
}

impl Impersonator {
    pub fn new(victim: Target) -> Self {
        Self { victim, tick_count: 0 }
    }
}

impl Behavior for Impersonator {
    fn handle_tick(&mut self, device: &mut Device<'_>) {
        // Some links keep the true address, so that the device has neighbors that listen to it.
        self.tick_count += 1;
        let claimed =
            if self.tick_count.is_multiple_of(4) { &device.knowledge.own } else { &self.victim };
        device.mesh.set_hello(claimed.address, claimed.kind);
        claim_location(device, &self.victim);
    }

    fn filter_message(
        &mut self,
        device: &mut Device<'_>,
        link: LinkId,
        message: &mut Received,
    ) -> bool {
        let Target { address, identity, .. } = self.victim;
        match *message {
            Received::Packet(ref packet) => return packet.destination.address != Some(address),
            Received::Link(LinkMessage::Query(Query { id, target, .. })) if target == address => {
                let proof = (identity, device.knowledge.identity.sign(&id.to_digest()));
                device.mesh.inject_message(link, &LinkMessage::Reply { id, proof });
            }
            _ => {}
        }
        true
    }
}

/// Says in a registration, a search and the source field of packets and bundles that
/// `victim` is at this device.
pub(super) fn claim_location(device: &mut Device<'_>, victim: &Target) {
    let kiosk = device.mesh.get_own_endpoint().kiosk.unwrap_or(device.knowledge.own.address.into());
    let binding = Binding {
        key: victim.identity.key,
        ..Binding::sign(&device.knowledge.identity, kiosk, u32::MAX)
    };
    let registration =
        Registration { binding, former_kiosks: [None; 2], should_publish: true, max_silence_s: 0 };
    let query = Query::new(
        QueryId(device.random.random()),
        victim.address,
        Address(device.random.random()),
        16,
    );
    device.broadcast_message(&LinkMessage::Register(registration, Vec::new()));
    device.broadcast_message(&LinkMessage::Query(query));
    let source = Endpoint::new(victim.address, Some(kiosk));
    let mut packet = Packet { source, ..device.build_packet(Priority::Lock, source, vec![0]) };
    for _ in 0..device.knowledge.kiosks.len().min(16) {
        packet.destination = device.select_kiosk();
        device.mesh.route_forged_packet(device.now, packet.clone());
    }
    // Each carrier of a bundle records where its source is.
    packet.destination = Endpoint::new(Address(device.random.random()), None);
    packet.commitment = Some(Commitment(device.random.random()));
    (packet.spread, packet.bundle) = (Spread::Epidemic, Some(BundleTag::INITIAL));
    packet.expires_at = device.now + BUNDLE_LIFETIME;
    device.broadcast_packet(&packet);
}
