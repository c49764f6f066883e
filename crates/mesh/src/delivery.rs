//! Which forwarded packets have been proven to arrive, and which neighbors have lost some.
//!
//! A packet holds the hash of a token that only its two ends can compute. The destination returns
//! the token along the packet's path, so a relay that drops the packet cannot fake its delivery.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId, Rate, TokenBucket};

use crate::PurgeToken;
use crate::expiring_map::ExpiringMap;
use crate::id::KioskId;
use crate::timer::find_earliest;
use crate::wire::control::hash_payload;
use crate::wire::packet::Packet;
use crate::wire::replication::Commitment;

const MAX_RECORD_COUNT: usize = 2048;
const RECORD_LIFETIME: Duration = Duration::from_secs(10);
/// No copy of a larger packet is kept.
const MAX_COPY_BYTES: usize = 4096;
/// How long the destination's proof waits to share its frames with an answer.
const PROOF_DELAY: Duration = Duration::from_millis(12);
/// How long a neighbor is avoided after its first loss. Each further one quadruples it.
const FIRST_AVOIDANCE: Duration = Duration::from_secs(60);
const MAX_AVOIDANCE: Duration = Duration::from_secs(1800);
/// The late packets and reports of a missing route that one neighbor is not blamed for.
const EXCUSE_RATE: Rate = Rate { token_interval: Duration::from_secs(5), burst_token_count: 4 };

#[derive(Debug, Default)]
struct Record {
    /// Where the packet first came from, and its [`hash_packet`].
    ingress: Option<(LinkId, [u8; 4])>,
    egress: Option<Egress>,
    /// The neighbor that a copy was sent around.
    bypassed: Option<Address>,
    /// Whether the ingress was told that the packet waits for a route.
    is_reported: bool,
}

/// The latest transmission of a packet.
#[derive(Debug)]
pub(crate) struct Egress {
    pub link: LinkId,
    pub neighbor: Address,
    pub sent_at: Instant,
    pub deadline: Instant,
    /// The links that the packet is expected to cross from here.
    pub hop_count: u32,
    pub copy: Option<Box<Packet>>,
}

#[derive(Debug, Default)]
pub(crate) struct DeliveryTracker {
    records: ExpiringMap<u64, Record, MAX_RECORD_COUNT>,
    deadlines: BTreeSet<(Instant, u64)>,
    delayed_proofs: VecDeque<(Instant, LinkId, PurgeToken)>,
    /// Until when each neighbor is avoided, and for how long it was last.
    avoided: ExpiringMap<KioskId, (Instant, Duration), 256>,
    excuse_buckets: ExpiringMap<Address, TokenBucket, 256>,
    /// The neighbors that have recently passed on a proof.
    proving_neighbors: ExpiringMap<Address, (), 1024>,
    /// The smoothed time from a transmission to its proof, per expected link.
    pub hop_round_trip: Option<Duration>,
}

impl DeliveryTracker {
    /// Records that `packet` arrived on `link`. Returns false for the copy of a packet that has passed
    /// here, unless it comes back from where that packet went.
    pub fn record_arrival(&mut self, now: Instant, link: LinkId, packet: &Packet) -> bool {
        let Some(commitment) = get_commitment(packet) else { return true };
        let (record, packet_hash) = (self.get_or_insert(now, commitment), hash_packet(packet));
        let is_known = record.ingress.is_some_and(|ingress| ingress.1 == packet_hash);
        if !is_known {
            record.ingress = Some((link, packet_hash));
        }
        !(is_known && packet.detour.is_copy)
            || record.egress.as_ref().is_some_and(|it| it.link == link)
    }

    /// Records a transmission of `packet`, and keeps a copy until its proof or its deadline.
    pub fn record_transmission(
        &mut self,
        commitment: Commitment,
        mut egress: Egress,
        packet: &Packet,
    ) {
        let (record, deadline) = (self.get_or_insert(egress.sent_at, commitment), egress.deadline);
        // Copies of copies would flood the town with each packet that nobody confirms.
        let may_copy = !packet.detour.is_copy
            && !packet.is_excess()
            && record.bypassed.is_none()
            && packet.payload.len() <= MAX_COPY_BYTES;
        egress.copy = may_copy.then(|| Box::new(packet.clone()));
        if let Some(earlier) = record.egress.replace(egress) {
            self.deadlines.remove(&(earlier.deadline, commitment.0));
        }
        if may_copy && self.deadlines.len() < MAX_RECORD_COUNT {
            self.deadlines.insert((deadline, commitment.0));
        }
    }

    /// Handles `token` from `neighbor`. Returns the link that gets it next, and whether it shows that
    /// another neighbor has lost the packet.
    pub fn handle_proof(
        &mut self,
        now: Instant,
        neighbor: Address,
        token: PurgeToken,
    ) -> (Option<LinkId>, bool) {
        let commitment = Commitment::from(token).0;
        let Some(record) = self.records.remove(now, &commitment) else { return (None, false) };
        // A neighbor knows the tokens of its own packets.
        let is_own_packet = record
            .ingress
            .zip(record.egress.as_ref())
            .is_some_and(|(ingress, egress)| ingress.0 == egress.link);
        if !is_own_packet
            && record.egress.as_ref().is_some_and(|egress| egress.neighbor == neighbor)
        {
            self.proving_neighbors.insert(now, neighbor, (), now + RECORD_LIFETIME);
        }
        if let Some(egress) = record.egress {
            self.deadlines.remove(&(egress.deadline, commitment));
            let sample = (now - egress.sent_at) / egress.hop_count;
            self.hop_round_trip =
                Some(self.hop_round_trip.map_or(sample, |mean| (7 * mean + sample) / 8));
        }
        // A neighbor that delivers other packets may only have been slow, or be before the loss.
        let loser = record.bypassed.filter(|&bypassed| {
            bypassed != neighbor
                && (!self.is_delivering(now, bypassed) || !self.try_excuse(now, bypassed))
        });
        let loser = loser.map(KioskId::from);
        if let Some(loser) = loser.filter(|loser| !self.is_avoided(now, *loser)) {
            let last = self.avoided.get(now, &loser);
            let duration = last.map_or(FIRST_AVOIDANCE, |last| MAX_AVOIDANCE.min(4 * last.1));
            self.avoided.insert(now, loser, (now + duration, duration), now + 6 * duration);
        }
        (record.ingress.map(|ingress| ingress.0), loser.is_some())
    }

    /// Records that a packet waits for a route, here or by the word of `neighbor` behind it. No copy
    /// is then sent, unless that neighbor says so too often or `is_doubted` holds for the packet.
    /// Returns the link that is told next.
    pub fn record_hold(
        &mut self,
        now: Instant,
        commitment: Commitment,
        neighbor: Option<Address>,
        is_doubted: impl Fn(&Packet) -> bool,
    ) -> Option<LinkId> {
        let is_excused =
            neighbor.is_none_or(|it| !self.is_avoided(now, it.into()) && self.try_excuse(now, it));
        let record = self.records.get_mut(now, &commitment.0)?;
        if let Some(egress) = &mut record.egress {
            let is_believed = is_excused && neighbor.is_none_or(|it| it == egress.neighbor);
            egress.copy.take_if(|copy| is_believed && !is_doubted(copy));
        }
        let is_new = !std::mem::replace(&mut record.is_reported, true);
        record.ingress.filter(|_| is_new).map(|ingress| ingress.0)
    }

    /// Schedules the proof of a packet that was delivered to this node.
    pub fn confirm_delivery(&mut self, now: Instant, token: PurgeToken) {
        let record = self.records.get_mut(now, &Commitment::from(token).0);
        if let Some((link, _)) = record.and_then(|record| record.ingress) {
            self.delayed_proofs.push_back((now + PROOF_DELAY, link, token));
        }
    }

    /// A scheduled proof that is due, or that is for `busy_link`.
    pub fn poll_proof(
        &mut self,
        now: Instant,
        busy_link: Option<LinkId>,
    ) -> Option<(LinkId, PurgeToken)> {
        let index =
            self.delayed_proofs.iter().position(|it| it.0 <= now || Some(it.1) == busy_link)?;
        self.delayed_proofs.remove(index).map(|(_, link, token)| (link, token))
    }

    /// The copy of a packet whose proof is overdue, and the neighbor that took the packet.
    pub fn poll_overdue(&mut self, now: Instant) -> Option<(Address, Packet)> {
        while self.deadlines.first()?.0 <= now {
            let (_, commitment) = self.deadlines.pop_first()?;
            if let Some(Record { egress: Some(egress), bypassed, .. }) =
                self.records.get_mut(now, &commitment)
                && let Some(copy) = egress.copy.take()
            {
                *bypassed = Some(egress.neighbor);
                return Some((egress.neighbor, *copy));
            }
        }
        None
    }

    /// Whether a packet that `neighbor` took has recently arrived only on another path.
    pub fn is_avoided(&self, now: Instant, neighbor: KioskId) -> bool {
        self.avoided.get(now, &neighbor).is_some_and(|avoidance| now < avoidance.0)
    }

    /// Whether `neighbor` has recently passed on a proof.
    pub fn is_delivering(&self, now: Instant, neighbor: Address) -> bool {
        self.proving_neighbors.get(now, &neighbor).is_some()
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        find_earliest([
            self.deadlines.first().map(|it| it.0),
            self.delayed_proofs.front().map(|it| it.0),
        ])
    }

    fn try_excuse(&mut self, now: Instant, neighbor: Address) -> bool {
        let mut bucket = self.excuse_buckets.get(now, &neighbor).copied().unwrap_or_default();
        let has_token = bucket.try_consume(now, EXCUSE_RATE, 1);
        self.excuse_buckets.insert(now, neighbor, bucket, now + MAX_AVOIDANCE);
        has_token
    }

    fn get_or_insert(&mut self, now: Instant, commitment: Commitment) -> &mut Record {
        if self.records.get(now, &commitment.0).is_none() {
            self.records.insert(now, commitment.0, Record::default(), now + RECORD_LIFETIME);
        }
        self.records.get_mut(now, &commitment.0).expect("the record was just inserted")
    }
}

/// The hash of the token that proves the delivery of `packet`. One with replicas needs no proof.
pub(crate) fn get_commitment(packet: &Packet) -> Option<Commitment> {
    packet.commitment.filter(|_| packet.replica.is_none() && !packet.detour.skips_proof)
}

/// Covers the destination, so that a redirected packet does not pass for the original.
fn hash_packet(packet: &Packet) -> [u8; 4] {
    let destination = packet.destination.address.map_or([0; 6], |address| address.0);
    hash_payload(&[&hash_payload(&packet.payload)[..], &destination].concat())
}
