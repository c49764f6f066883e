//! The fault `jam`: the device opens locks of both kinds toward the busiest payees and never
//! finishes them, and floods the mesh with searches, and with packets and bundles that nobody
//! will purge.

use std::time::Duration;

use meshpay_base::{Address, LinkId};
use meshpay_mesh::interception::{
    BundleTag, Commitment, Endpoint, LinkMessage, Packet, Query, QueryId, RateLabel, Received,
};
use meshpay_mesh::{Priority, Spread};
use meshpay_node::api::{PayRequest, Request, Wait};
use meshpay_protocol::{Amount, IdUse, PaymentId};
use rand::RngExt;

use super::{Behavior, Device};

const LOCKS_PER_TICK: usize = 4;
/// A payee keeps a lock for six times this long.
const PAYMENT_TIMEOUT: Duration = Duration::from_secs(600);
/// After the small locks that take slots, large ones of both kinds take what funds are left.
const FIRST_LARGE_TICK: usize = 60;
/// The small bundles use a neighbor's quota, and the large ones its spare space.
const BUNDLE_SIZES_BYTES: [usize; 8] = [1, 1, 1, 1, 1, 1, 1000, 1000];
/// About the rate of a link of 250 kbit/s.
const PACKETS_PER_TICK: usize = 24;
const PACKET_BYTES: usize = 900;
/// Small packets fill every label of these classes. One takes this share of a tick's quota.
const FILLED_CLASSES: [(Priority, f32); 5] = [
    (Priority::Resolve, 0.0625),
    (Priority::Lock, 0.0625),
    (Priority::Discovery, 0.125),
    (Priority::RemoteLock, 0.0625),
    (Priority::Background, 0.125),
];
const SMALL_PACKETS_PER_CLASS: usize = 24;
const SMALL_PACKET_BYTES: usize = 96;
/// A large packet takes about this share of one tick's quota.
const PACKET_QUOTA_SHARE: f32 = 0.3;
const JUNK_LIFETIME: Duration = Duration::from_secs(3600);
/// The rate at which a node repeats searches.
const SEARCHES_PER_TICK: usize = 50;

#[derive(Default)]
pub(super) struct Jammer {
    tick_count: usize,
}

impl Jammer {
    fn open_locks(&self, device: &mut Device<'_>) {
        let payees = &device.knowledge.payees;
        for index in 0..LOCKS_PER_TICK {
            let rank = if index % 2 == 0 { 0 } else { self.tick_count % payees.len().max(1) };
            let Some((_, target)) = payees.get(rank) else { return };
            let is_large = index < 2 && self.tick_count >= FIRST_LARGE_TICK;
            let amount = Amount(if is_large { 100_000 >> (self.tick_count % 11) } else { 1 });
            let (target, max_fee, timeout) =
                (target.clone(), Some(Amount(10_000)), PAYMENT_TIMEOUT);
            device.requests.push(if is_large && self.tick_count.is_multiple_of(3) {
                Request::OpenReservation { target, is_routable: false, amount, max_fee, timeout }
            } else {
                Request::Pay(PayRequest {
                    id: PaymentId(device.random.random()),
                    target,
                    amount: Some(amount),
                    max_fee,
                    timeout,
                    memo: None,
                    id_use: IdUse::First,
                    skips_reservations: true,
                    wait: Wait::None,
                })
            });
        }
    }
}

impl Behavior for Jammer {
    fn handle_tick(&mut self, device: &mut Device<'_>) {
        self.tick_count += 1;
        self.open_locks(device);
        for _ in 0..SEARCHES_PER_TICK {
            let [origin, target] = device.random.random::<[_; 2]>().map(Address);
            let query = Query::new(QueryId(device.random.random()), origin, target, 1);
            device.broadcast_message(&LinkMessage::Query(query));
        }
        for (priority, quota_share) in FILLED_CLASSES {
            for count in 1..=SMALL_PACKETS_PER_CLASS {
                flood_packet(device, priority, SMALL_PACKET_BYTES, count as f32 * quota_share);
            }
        }
        for count in 1..=PACKETS_PER_TICK {
            flood_packet(
                device,
                Priority::Resolve,
                PACKET_BYTES,
                1.0 + count as f32 * PACKET_QUOTA_SHARE,
            );
        }
        let bundle = Some(BundleTag { is_resolution: true, is_absent: true, ..BundleTag::INITIAL });
        for link in device.mesh.list_radio_links() {
            for size_bytes in BUNDLE_SIZES_BYTES {
                let packet = Packet { bundle, ..build_junk_packet(device, size_bytes) };
                device.mesh.inject_packet(device.now, link, packet);
            }
        }
    }

    /// Drops the payees' accepts, so that the node never releases a secret.
    fn filter_message(
        &mut self,
        device: &mut Device<'_>,
        _: LinkId,
        message: &mut Received,
    ) -> bool {
        let Received::Packet(packet) = message else { return true };
        packet.destination.address != Some(device.knowledge.own.address)
            || !packet.priority.is_payment()
            || packet
                .source
                .address
                .is_some_and(|source| device.knowledge.channel_peers.contains(&source))
    }
}

/// Sends a packet with the label of `load` on every link. The kiosk that finds no route replicates it.
fn flood_packet(device: &mut Device<'_>, priority: Priority, size_bytes: usize, load: f32) {
    let mut packet = Packet { priority, ..build_junk_packet(device, size_bytes) };
    packet.progress.rate_label = RateLabel::from_load(load);
    device.broadcast_packet(&packet);
}

/// A packet of the highest class and any spread, between two addresses that no node has.
fn build_junk_packet(device: &mut Device<'_>, size_bytes: usize) -> Packet {
    let [source, destination] = [None, device.select_kiosk().kiosk]
        .map(|kiosk| Endpoint::new(Address(device.random.random()), kiosk));
    let expires_at = device.now + JUNK_LIFETIME;
    Packet {
        commitment: Some(Commitment(device.random.random())),
        spread: [Spread::Narrow, Spread::Wide, Spread::Epidemic][device.random.random_range(0..3)],
        is_urgent: true,
        ..Packet::new(Priority::Resolve, source, destination, expires_at, vec![0; size_bytes])
    }
}
