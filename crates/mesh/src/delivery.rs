//! Which forwarded packets have been proven to arrive.
//!
//! A packet holds the hash of a token that only its two ends can compute. The destination returns
//! the token along the packet's path, so a relay that drops the packet cannot fake its delivery.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId};

use crate::expiring_map::ExpiringMap;
use crate::id::KioskId;
use crate::reputation::Reputation;
use crate::timer::find_earliest;
use crate::wire::dtn::Commitment;
use crate::wire::packet::Packet;
use crate::{Priority, PurgeToken};

const MAX_RECORD_COUNT: usize = 2048;
const RECORD_LIFETIME: Duration = Duration::from_secs(10);
const REPUTATION_LIFETIME: Duration = Duration::from_secs(1800);
/// No copy of a larger packet is kept.
const MAX_COPY_BYTES: usize = 4096;
/// How long the destination's proof waits to share its frames with an answer.
const PROOF_DELAY: Duration = Duration::from_millis(12);

#[derive(Debug, Default)]
struct Record {
    /// The links on which the packet and its copies arrived.
    ingress_links: Vec<LinkId>,
    egress: Option<Egress>,
    /// The neighbor that a copy was sent around.
    bypassed: Option<Address>,
    /// Present at the destination, whose node confirms no duplicate.
    token: Option<PurgeToken>,
}

/// The latest transmission of a packet.
#[derive(Debug)]
pub(crate) struct Egress {
    pub link: LinkId,
    pub neighbor: Address,
    pub sent_at: Instant,
    /// Until when the proof arrives if the packet waits nowhere.
    pub expected_at: Instant,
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
    reputations: ExpiringMap<KioskId, Reputation, 1024>,
    /// The smoothed time from a transmission to its proof, per expected link.
    pub hop_round_trip: Option<Duration>,
}

impl DeliveryTracker {
    /// Records that `packet` arrived on `link`. No arrival suppresses a later one, since a relay can
    /// pass on a packet whose header it has made useless.
    pub fn record_arrival(&mut self, now: Instant, link: LinkId, packet: &Packet) {
        let Some(commitment) = get_commitment(packet) else { return };
        let record = self.get_or_insert(now, commitment);
        if !record.ingress_links.contains(&link) {
            record.ingress_links.push(link);
        }
        if let Some(token) = record.token {
            self.confirm_delivery(now, token);
        }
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

    /// Handles `token` from `neighbor`. Returns the links that get it next, and the neighbor that a
    /// copy was sent around.
    pub fn handle_proof(
        &mut self,
        now: Instant,
        neighbor: Address,
        token: PurgeToken,
        is_busy: bool,
    ) -> (Vec<LinkId>, Option<Address>) {
        let commitment = Commitment::from(token);
        let record = self.records.remove(now, &commitment.0).unwrap_or_default();
        if let Some(egress) = record.egress {
            self.deadlines.remove(&(egress.deadline, commitment.0));
            // If the copy was slow too, both have waited for the destination.
            if let Some(bypassed) = record.bypassed.filter(|_| now < egress.expected_at) {
                let lost_packet = (bypassed != neighbor).then_some(commitment);
                self.get_reputation_mut(now, bypassed).record_copy_result(
                    now,
                    lost_packet,
                    is_busy,
                );
            }
            // A neighbor knows the tokens of its own packets.
            if egress.neighbor == neighbor && !record.ingress_links.contains(&egress.link) {
                let sample = (now - egress.sent_at) / egress.hop_count;
                self.hop_round_trip =
                    Some(self.hop_round_trip.map_or(sample, |mean| (7 * mean + sample) / 8));
                self.get_reputation_mut(now, neighbor).record_proof(now < egress.deadline);
            }
        } else if let Some(reputation) = self.reputations.get_mut(now, &neighbor.into()) {
            reputation.record_second_proof(commitment);
        }
        (record.ingress_links, record.bypassed)
    }

    /// Schedules the proof of a packet that was delivered to this node.
    pub fn confirm_delivery(&mut self, now: Instant, token: PurgeToken) {
        let Some(record) = self.records.get_mut(now, &Commitment::from(token).0) else { return };
        record.token = Some(token);
        let proofs = record.ingress_links.drain(..).map(|link| (now + PROOF_DELAY, link, token));
        self.delayed_proofs.extend(proofs);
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

    /// The copy of a packet whose proof is overdue, and the neighbor that took the packet. Fewer are
    /// returned while the mesh `is_busy`.
    pub fn poll_overdue(&mut self, now: Instant, is_busy: bool) -> Option<(Address, Packet)> {
        while self.deadlines.first()?.0 <= now {
            let (_, commitment) = self.deadlines.pop_first()?;
            if let Some(Record { egress: Some(egress), .. }) =
                self.records.get_mut(now, &commitment)
                && let (neighbor, Some(copy)) = (egress.neighbor, egress.copy.take())
                && self.get_reputation_mut(now, neighbor).record_timeout(
                    now,
                    is_awaited(&copy),
                    is_busy,
                )
            {
                self.records.get_mut(now, &commitment)?.bypassed = Some(neighbor);
                return Some((neighbor, *copy));
            }
        }
        None
    }

    pub fn get_reputation(&self, now: Instant, neighbor: impl Into<KioskId>) -> Reputation {
        self.reputations.get(now, &neighbor.into()).copied().unwrap_or_default()
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        find_earliest([
            self.deadlines.first().map(|it| it.0),
            self.delayed_proofs.front().map(|it| it.0),
        ])
    }

    fn get_reputation_mut(&mut self, now: Instant, neighbor: Address) -> &mut Reputation {
        let (id, reputation) = (neighbor.into(), self.get_reputation(now, neighbor));
        self.reputations.insert(now, id, reputation, now + REPUTATION_LIFETIME);
        self.reputations.get_mut(now, &id).expect("the reputation was just inserted")
    }

    fn get_or_insert(&mut self, now: Instant, commitment: Commitment) -> &mut Record {
        if self.records.get(now, &commitment.0).is_none() {
            self.records.insert(now, commitment.0, Record::default(), now + RECORD_LIFETIME);
        }
        self.records.get_mut(now, &commitment.0).expect("the record was just inserted")
    }
}

/// The hash of the token that proves the delivery of `packet`. One with bundles needs no proof.
pub fn get_commitment(packet: &Packet) -> Option<Commitment> {
    packet.commitment.filter(|_| packet.bundle.is_none() && !packet.detour.skips_proof)
}

/// Whether a customer waits for `packet`, which then passes the queues of all others.
pub(crate) fn is_awaited(packet: &Packet) -> bool {
    packet.is_urgent && packet.priority <= Priority::Discovery
}
