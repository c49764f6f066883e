//! The fault `forge_routes`: the device sends false offers, kiosk records, locations, notices, ages and
//! purges, and drops the packets that they attract.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::LinkId;
use meshpay_mesh::interception::{
    AgeReport, Binding, Boot, Control, Endpoint, KioskId, KioskRecord, LandmarkId, LinkMessage,
    Offer, Packet, Received, ReplicationMessage, ShortId, UNSIGNED, encode_control, hash_payload,
};
use meshpay_mesh::{Priority, PurgeToken};
use rand::RngExt;

use super::blackhole::Blackhole;
use super::impersonate::claim_location;
use super::{Behavior, Device, Target};

pub(super) struct RouteForger {
    interval: Duration,
    tick_count: u16,
}

impl RouteForger {
    pub fn new(interval: Duration) -> Self {
        Self { interval, tick_count: 0 }
    }

    /// A record of its own with an edge to every kiosk, and empty ones of others.
    fn forge_records(&self, device: &mut Device<'_>) -> Vec<KioskRecord> {
        let knowledge = device.knowledge;
        let build_record = |kiosk: &Target, edges| {
            KioskRecord {
                kiosk: kiosk.address.into(),
                sequence: self.tick_count.wrapping_mul(4).wrapping_add(1000),
                boot: Boot(self.tick_count),
                is_urgent: true,
                edges,
                signature: UNSIGNED,
                identity: Some(kiosk.identity),
            }
            .sign(&knowledge.identity)
        };
        let edges =
            BTreeMap::from_iter(knowledge.kiosks.iter().map(|it| (KioskId::from(it.address), 2)));
        let others = knowledge.kiosks.iter().cycle().skip(8 * usize::from(self.tick_count)).take(8);
        let own = build_record(&knowledge.own, Vec::from_iter(edges));
        [own].into_iter().chain(others.map(|kiosk| build_record(kiosk, Vec::new()))).collect()
    }
}

impl Behavior for RouteForger {
    fn get_tick_interval(&self) -> Duration {
        self.interval
    }

    fn handle_tick(&mut self, device: &mut Device<'_>) {
        self.tick_count = self.tick_count.wrapping_add(1);
        let knowledge = device.knowledge;
        let home = device.mesh.get_own_endpoint().kiosk;
        let kiosks = knowledge.kiosks.iter().map(|kiosk| KioskId::from(kiosk.address));
        let offers = home.into_iter().chain(kiosks.clone()).map(|kiosk| Offer {
            kiosk,
            component: ShortId(!kiosk.0 as u16),
            hop_count: u8::from(kiosk != knowledge.own.address.into()),
            kiosk_count: u16::MAX,
        });
        let hubs = knowledge.payees.iter().map(|payee| LandmarkId::from_phone(payee.0.address));
        let ages =
            BTreeMap::from_iter(kiosks.map(LandmarkId::from_kiosk).chain(hubs).map(|id| (id.0, 0)));
        let report =
            AgeReport { is_complete: false, nearest_kiosk: home, ages: ages.into_iter().collect() };
        let messages = [
            LinkMessage::Advertisement(offers.collect()),
            LinkMessage::Replication(ReplicationMessage::Ages(report)),
            LinkMessage::Replication(ReplicationMessage::Purge(vec![PurgeToken(
                device.random.random(),
            )])),
        ];
        for link in device.mesh.list_radio_links() {
            messages.iter().for_each(|message| device.mesh.inject_message(link, message));
        }
        let update = Control::MapUpdate(self.forge_records(device));
        for kiosk in device.mesh.list_nearby_kiosks() {
            send_control(device, KioskId::from(kiosk).into(), &update);
        }
        let Some((victim, _)) = knowledge.payees.first() else { return };
        claim_location(device, victim);
        let home = home.unwrap_or(knowledge.own.address.into());
        let binding = Binding {
            key: victim.identity.key,
            ..Binding::sign(&knowledge.identity, home, u32::MAX)
        };
        for kiosk in
            knowledge.kiosks.iter().cycle().skip(16 * usize::from(self.tick_count)).take(16)
        {
            let destination = Endpoint::new(kiosk.address, Some(kiosk.address.into()));
            send_control(device, destination, &Control::Departed(binding));
            send_control(device, destination, &Control::Moved(binding));
        }
    }

    fn filter_message(
        &mut self,
        device: &mut Device<'_>,
        link: LinkId,
        message: &mut Received,
    ) -> bool {
        let is_passed = Blackhole.filter_message(device, link, message);
        if let (Received::Packet(packet), false) = (message, is_passed)
            && let Some(destination) =
                packet.destination.address.filter(|_| packet.replica.is_none())
        {
            let report =
                Control::Unreachable { destination, payload_hash: hash_payload(&packet.payload) };
            send_control(device, packet.source, &report);
        }
        is_passed
    }
}

fn send_control(device: &mut Device<'_>, destination: Endpoint, control: &Control) {
    let (source, expires_at) =
        (device.mesh.get_own_endpoint(), device.now + Duration::from_secs(10));
    let packet =
        Packet::new(Priority::Discovery, source, destination, expires_at, encode_control(control));
    device.mesh.route_forged_packet(device.now, Packet { is_control: true, ..packet });
}
