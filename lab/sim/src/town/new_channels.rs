//! The channels that phones open and close by themselves during the storm.

use meshpay_history::Entry;
use meshpay_node::api::Request;
use meshpay_protocol::NodeKey;
use meshpay_protocol::ledger::LedgerStatus;
use meshpay_scenario::Channel;

use super::close::ROUND_US;
use super::tasks::Purpose;
use super::{Phase, Town, TownError};

/// The rounds of syncs after the storm. A proposal or a close takes up to three.
const FLUSH_ROUND_COUNT: usize = 10;

impl Town<'_> {
    /// Adds the channels of `account` that the ledger has and the town lacks. Returns their records,
    /// and those of its closes.
    pub(super) fn adopt_new_channels(&mut self, account: NodeKey) -> Vec<Entry> {
        if !self.pools_funds {
            return Vec::new();
        }
        let mut entries = Vec::new();
        for listed in self.ledger.list_channels(&account) {
            let opening = listed.certificate.body.opening;
            let mut parties = opening.parties.into_iter();
            let [(node_a, balance_a), (node_b, balance_b)] = std::array::from_fn(|_| {
                let party = parties.next().expect("an opening has two parties");
                (self.nodes_by_key[&party.key], party.deposit.0)
            });
            if !self.openings.contains(&opening) {
                self.channels.push(Channel::new([node_a, node_b], [balance_a, balance_b]));
                self.openings.push(opening);
                entries.push(Entry::Channel { node_a, node_b, balance_a, balance_b });
            }
            // The ledger decides the channel's locks from here on, as after a close by L4.
            if self.phase != Phase::Close && !matches!(listed.status, LedgerStatus::Open) {
                entries.push(Entry::ForcedClose { node: node_a, peer: node_b });
            }
        }
        entries
    }

    /// Lets the ledger decide what the phones have queued, and the locks of the channels that they have closed.
    pub(super) fn flush_pooling_requests(&mut self) -> Result<(), TownError> {
        self.is_flushing_requests = true;
        for _ in 0..FLUSH_ROUND_COUNT {
            for node in self.iter_nodes() {
                self.send_request(node, Request::SyncLedger, Purpose::Ignored);
            }
            self.run_for(ROUND_US)?;
        }
        self.is_flushing_requests = false;
        let pairs = self.channels.iter().map(|channel| (channel.node_a, channel.node_b));
        let pairs = self.drain_pairs.add_pairs(pairs);
        self.add_drain_contacts(pairs);
        self.run_for(self.scenario.settings.get_max_setup_us())
    }
}
