//! A node that loses its disk between two settlements, and then meets nobody for months: a relay between
//! its two hops, a payee between two parts, or a beneficiary before it has redeemed a voucher.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_history::{Entry, Fingerprint, LockChange, NodeEvent, PaymentName, Record};
use meshpay_scenario::{Contact, Contacts, FaultKind, NodeId, merge_contacts};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::case::{Case, Generator, cut_between_sides};
use crate::town::{Observer, SparseSyncs};

/// Collects the times at which a relay has paid its next hop and is not paid itself.
#[derive(Default)]
struct SettlementObserver {
    /// The relay that offered each forwarded lock, by the lock's channel and hash.
    relays: BTreeMap<(meshpay_history::ChannelName, Fingerprint), NodeId>,
    /// The receivers of the settled locks.
    paid_nodes: BTreeSet<(NodeId, Fingerprint)>,
    unpaid_relays: Vec<(u64, NodeId)>,
}

/// Collects the times at which the last hop of one part has settled, and that of another part has not.
#[derive(Default)]
struct PartObserver {
    /// The payment of each lock whose secret its payee has taken, with that payee.
    payments: BTreeMap<Fingerprint, (NodeId, PaymentName)>,
    /// The number of those locks that their last relay has yet to see settled.
    open_counts: BTreeMap<(NodeId, PaymentName), usize>,
    unpaid_payees: Vec<(u64, NodeId)>,
}

impl Observer for PartObserver {
    fn handle_record(&mut self, record: Record) {
        let Entry::Node { node, event } = record.entry else { return };
        match event {
            NodeEvent::SecretReceived { payment, hash, .. } => {
                self.payments.insert(hash, (node, payment));
                *self.open_counts.entry((node, payment)).or_default() += 1;
            }
            NodeEvent::Lock { hash, outgoing: true, change: LockChange::Settled, .. } => {
                let Some(key @ (payee, _)) = self.payments.remove(&hash) else { return };
                let open_count = self.open_counts.entry(key).or_default();
                *open_count -= 1;
                if *open_count > 0 {
                    self.unpaid_payees.push((record.time.0.unsigned_abs(), payee));
                }
            }
            _ => {}
        }
    }
}

impl Observer for SettlementObserver {
    fn handle_record(&mut self, record: Record) {
        let Entry::Node { node, event } = record.entry else { return };
        let NodeEvent::Lock { channel, hash, outgoing, reference, change, .. } = event else {
            return;
        };
        if outgoing && reference.is_some() {
            self.relays.insert((channel, hash), node);
        } else if !outgoing && change == LockChange::Settled {
            self.paid_nodes.insert((node, hash));
            let relay = self.relays.get(&(channel, hash));
            let relay = relay.filter(|relay| !self.paid_nodes.contains(&(**relay, hash)));
            self.unpaid_relays.extend(relay.map(|relay| (record.time.0.unsigned_abs(), *relay)));
        }
    }
}

/// Collects the times at which a beneficiary has taken a voucher.
#[derive(Default)]
struct VoucherObserver {
    voucher_hashes: BTreeSet<Fingerprint>,
    unpaid_beneficiaries: Vec<(u64, NodeId)>,
}

impl Observer for VoucherObserver {
    fn handle_record(&mut self, record: Record) {
        match record.entry {
            Entry::Node { event: NodeEvent::Voucher { hash, .. }, .. } => {
                self.voucher_hashes.insert(hash);
            }
            Entry::Node { node, event: NodeEvent::SecretReceived { hash, .. } }
                if self.voucher_hashes.contains(&hash) =>
            {
                // The sale is shown at the time of the record, and its receipt is then still in flight.
                self.unpaid_beneficiaries.push((record.time.0.unsigned_abs() + 1, node));
            }
            _ => {}
        }
    }
}

/// Runs the storm of `case`, and lists when only a proof that another node files could pay a wiped relay (L3).
pub(super) fn list_unpaid_relays(case: &Case) -> Vec<(u64, NodeId)> {
    case.observe_storm::<SettlementObserver>().unpaid_relays
}

/// As [`list_unpaid_relays`], for the payee of a split payment (M3).
pub(super) fn list_unpaid_payees(case: &Case) -> Vec<(u64, NodeId)> {
    case.observe_storm::<PartObserver>().unpaid_payees
}

/// As [`list_unpaid_relays`], for a beneficiary that needs its funder's filed commit (V14).
pub(super) fn list_unpaid_beneficiaries(case: &Case) -> Vec<(u64, NodeId)> {
    case.observe_storm::<VoucherObserver>().unpaid_beneficiaries
}

impl Generator {
    /// Draws the slowest syncs for most cases. Their first round falls anywhere relative to the expiries.
    pub(super) fn draw_sparse_syncs(&mut self) -> Option<SparseSyncs> {
        let mut nodes = Vec::from_iter(0..self.node_count);
        nodes.shuffle(&mut self.random);
        let first_delay = Duration::from_secs(self.random.random_range(1..=29) * 86_400);
        self.random.random_bool(0.8).then_some(SparseSyncs { first_delay, nodes })
    }

    /// Wipes one of `candidates` at its time, and cuts its `contacts` for the rest of the storm.
    pub(super) fn isolate_unpaid_node(
        &mut self,
        case: &mut Case,
        contacts: Vec<Contact>,
        can_lose_disk: &[bool],
        mut candidates: Vec<(u64, NodeId)>,
    ) {
        candidates.retain(|(_, node)| can_lose_disk[*node as usize]);
        let Some(&(time_us, unpaid_node)) = candidates.choose(&mut self.random) else { return };
        let sides = Vec::from_iter((0..self.node_count).map(|node| node == unpaid_node));
        let contacts = cut_between_sides(contacts, &sides, time_us..self.duration_us);
        case.scenario.contacts = Contacts::Stored(merge_contacts(contacts));
        case.insert_boot(time_us, unpaid_node, FaultKind::EmptyDisk);
    }
}
