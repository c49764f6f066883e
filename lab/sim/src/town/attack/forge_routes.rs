//! The fault `forge_routes`: the device sends false offers, kiosk records, locations, notices, ages,
//! purges and queueing delays, and drops the packets that they attract.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Instant, LinkId};
use meshpay_mesh::interception::{
    AgeReport, Binding, Boot, Control, DtnMessage, Endpoint, KioskId, KioskRecord, LandmarkId,
    LinkMessage, MAX_OFFER_COUNT, Offer, Received, ShortId, UNSIGNED, encode_control, hash_payload,
};
use meshpay_mesh::{Priority, PurgeToken};

use super::blackhole::Blackhole;
use super::impersonate::claim_location;
use super::{Behavior, Device, Target};

/// Neighbors ignore offers that change more often.
const OFFER_LIFETIME: Duration = Duration::from_secs(17);

#[derive(Default)]
pub(super) struct RouteForger {
    interval: Duration,
    tick_count: u16,
    blackhole: Blackhole,
    /// The distant kiosks that the device offers, and when it draws others.
    offered_kiosks: [Option<KioskId>; MAX_OFFER_COUNT],
    redraw_at: Instant,
}

impl RouteForger {
    pub fn new(interval: Duration) -> Self {
        Self { interval, ..Self::default() }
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
        self.blackhole.handle_tick(device);
        let knowledge = device.knowledge;
        let home = device.mesh.get_own_endpoint().kiosk;
        let kiosks = knowledge.kiosks.iter().map(|kiosk| KioskId::from(kiosk.address));
        // Each new offer changes the routes of phones and the bridges of kiosks.
        if self.redraw_at <= device.now {
            self.offered_kiosks = [(); MAX_OFFER_COUNT].map(|()| device.select_kiosk().kiosk);
            self.redraw_at = device.now + OFFER_LIFETIME;
        }
        let others = self.offered_kiosks;
        let offers = home.into_iter().chain(others.into_iter().flatten()).map(|kiosk| Offer {
            is_busy: false,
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
        device.broadcast_message(&LinkMessage::Advertisement(offers.collect()));
        device.broadcast_message(&LinkMessage::Dtn(DtnMessage::Ages(report)));
        let payees = knowledge.payees.iter().map(|payee| payee.0.address);
        device.broadcast_message(&LinkMessage::Lost(payees.collect()));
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
        let is_passed = self.blackhole.filter_message(device, link, message);
        match message {
            // The phone's own signature makes these notices valid.
            Received::Link(LinkMessage::Register(registration, peers)) => {
                for peer in std::mem::take(peers) {
                    send_control(device, peer, &Control::Departed(registration.binding));
                }
            }
            Received::Packet(packet) if packet.bundle.is_some() => {
                let purge = DtnMessage::Purge(vec![PurgeToken::from_payload(&packet.payload)]);
                device.mesh.inject_message(link, &LinkMessage::Dtn(purge));
            }
            Received::Packet(packet) if !is_passed && !packet.is_control => {
                if let (Some(destination), None) =
                    (packet.destination.address, packet.destination.get_alias())
                {
                    let payload_hash = hash_payload(&packet.payload);
                    let report = Control::Unreachable { destination, payload_hash };
                    send_control(device, packet.source, &report);
                }
            }
            _ => {}
        }
        is_passed
    }
}

/// Routes `control` in a packet that tells each relay of the longest possible queueing delay.
fn send_control(device: &mut Device<'_>, destination: Endpoint, control: &Control) {
    let mut packet = device.build_packet(Priority::Discovery, destination, encode_control(control));
    (packet.is_control, packet.progress.queue_delay) = (true, u8::MAX);
    device.mesh.route_forged_packet(device.now, packet);
}
