//! A relay that loses its disk between the settlements of its two hops, and then meets nobody for months.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_history::{Entry, Fingerprint, LockChange, NodeEvent, Record};
use meshpay_scenario::{Contact, Contacts, FaultKind, NodeId, merge_contacts};
use rand::seq::IndexedRandom;

use super::case::{Case, Generator, cut_between_sides};
use crate::town::Observer;

/// Collects the times at which a relay has paid its next hop and is not paid itself.
#[derive(Default)]
struct SettlementObserver {
    /// The relay that offered each forwarded lock, by the lock's channel and hash.
    relays: BTreeMap<(meshpay_history::ChannelName, Fingerprint), NodeId>,
    /// The receivers of the settled locks.
    paid_nodes: BTreeSet<(NodeId, Fingerprint)>,
    unpaid_relays: Vec<(u64, NodeId)>,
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

impl Generator {
    /// Wipes a relay that is not paid yet, and cuts its `contacts` for the rest of the storm. Only a proof
    /// that another node files during the absence then pays it (L3).
    pub(super) fn isolate_unpaid_relay(
        &mut self,
        case: &mut Case,
        contacts: Vec<Contact>,
        can_lose_disk: &[bool],
    ) {
        let disruptions = &mut case.options.disruptions;
        (disruptions.has_absence, disruptions.ledger_return_us) = (true, Some(self.duration_us));
        let mut candidates = case.observe_storm::<SettlementObserver>().unpaid_relays;
        candidates.retain(|(_, relay)| can_lose_disk[*relay as usize]);
        let Some(&(time_us, relay)) = candidates.choose(&mut self.random) else { return };
        let sides = Vec::from_iter((0..self.node_count).map(|node| node == relay));
        let contacts = cut_between_sides(contacts, &sides, time_us..self.duration_us);
        case.scenario.contacts = Contacts::Stored(merge_contacts(contacts));
        case.insert_boot(time_us, relay, FaultKind::EmptyDisk);
    }
}
