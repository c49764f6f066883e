//! The fault `jam`: the device opens locks of both kinds toward the busiest payees and never
//! finishes them, and gives every neighbor replicas that nobody will purge.

use std::time::Duration;

use meshpay_base::{Address, LinkId};
use meshpay_mesh::interception::{Commitment, Endpoint, Packet, Received, ReplicaTag};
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
const REPLICAS_PER_TICK: usize = 16;
const REPLICA_BYTES: usize = 1000;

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
                Request::OpenReservation { target, amount, max_fee, timeout }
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
        for link in device.mesh.list_radio_links() {
            for _ in 0..REPLICAS_PER_TICK {
                let [source, destination] =
                    [(); 2].map(|()| Endpoint::new(Address(device.random.random()), None));
                let expires_at = device.now + Duration::from_secs(3600);
                let packet = Packet {
                    commitment: Some(Commitment(device.random.random())),
                    spread: Spread::Epidemic,
                    replica: Some(ReplicaTag { is_resolution: true, ..ReplicaTag::INITIAL }),
                    ..Packet::new(
                        Priority::Replica,
                        source,
                        destination,
                        expires_at,
                        vec![0; REPLICA_BYTES],
                    )
                };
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
