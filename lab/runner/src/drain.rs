//! Which nodes have a contact in the drain, and when it ends.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_history::{Fingerprint, LockChange, NodeEvent};
use meshpay_protocol::PaymentId;
use meshpay_scenario::{NodeId, SECOND_US, Scenario};

use crate::client::parse_payment_id;

/// The drain ends when no payment is open, no channel is busy and nothing changed for this long.
pub const DRAIN_QUIET_US: u64 = 2 * SECOND_US;

/// The drain gives up when every deadline has passed and nothing changed for this long.
pub const DRAIN_TIMEOUT_US: u64 = 900 * SECOND_US;

/// The pairs that have a contact in the drain.
#[derive(Debug, Default)]
pub struct DrainPairs(BTreeSet<(NodeId, NodeId)>);

impl DrainPairs {
    /// Adds the ends of every channel, and the payer and payee of the payments in `open_indices`. A
    /// payment is open until it is final and its locks are resolved. Returns the new pairs.
    pub fn add_first_pairs(
        &mut self,
        scenario: &Scenario,
        open_indices: impl IntoIterator<Item = u32>,
    ) -> Vec<(NodeId, NodeId)> {
        let payments = open_indices.into_iter().map(|index| &scenario.payments[index as usize]);
        let channel_pairs = scenario.channels.iter().map(|it| (it.node_a, it.node_b));
        self.add_pairs(channel_pairs.chain(payments.map(|it| (it.payer, it.payee))))
    }

    /// Adds `pairs`, such as the ends of virtual channels. Returns the new ones in ascending order,
    /// each with its smaller id first.
    pub fn add_pairs(
        &mut self,
        pairs: impl IntoIterator<Item = (NodeId, NodeId)>,
    ) -> Vec<(NodeId, NodeId)> {
        let pairs = BTreeSet::from_iter(pairs.into_iter().map(|(a, b)| (a.min(b), a.max(b))));
        pairs.into_iter().filter(|&pair| self.0.insert(pair)).collect()
    }
}

/// The attempts whose lock is still open at the payer, each with its payment's index.
#[derive(Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct OpenAttempts(BTreeMap<Fingerprint, u32>);

impl OpenAttempts {
    /// Applies an event of any node. Each node's events must come in order.
    pub fn handle_event(&mut self, event: &NodeEvent) {
        match event {
            NodeEvent::Attempt { payment, hash, .. } => {
                self.0.extend(parse_payment_id(PaymentId(payment.0)).map(|index| (*hash, index)));
            }
            NodeEvent::Lock {
                hash,
                outgoing: true,
                reference: None,
                change: LockChange::Settled | LockChange::Released,
                ..
            } => {
                self.0.remove(hash);
            }
            _ => {}
        }
    }

    /// Iterates over the payment index of each open attempt.
    pub fn iter_indices(&self) -> impl Iterator<Item = u32> {
        self.0.values().copied()
    }
}
