//! The last phase of a run: every channel closes on the ledger.

use std::collections::BTreeSet;

use meshpay_history::Entry;
use meshpay_node::api::{ChannelView, Request};
use meshpay_protocol::ledger::{LedgerStatus, Outcome};
use meshpay_protocol::limits::{CLAIM_PERIOD, DISPUTE_WINDOW, MAX_DEADLINE_DISTANCE};
use meshpay_scenario::{NodeId, SECOND_US};

use super::clients::Purpose;
use super::{Phase, Town, TownError};

/// The time between two rounds of ledger visits.
const ROUND_US: u64 = 2 * SECOND_US;

/// After this many rounds, the channels that remain are closed unilaterally.
const MAX_COOPERATIVE_ROUND_COUNT: usize = 150;

impl Town<'_> {
    /// Records both ends' views, closes every channel and records the payouts. Returns how many
    /// closes were unilateral.
    pub(super) fn close_channels(&mut self, is_forced: bool) -> Result<usize, TownError> {
        for node in self.iter_nodes() {
            self.send_request(node, Request::ListChannels, Purpose::FinalView);
        }
        self.run_for(ROUND_US.max(4 * self.scenario.settings.disk.fsync_us))?;
        self.start_phase(Phase::Close);
        let mut open_indices: Vec<usize> = (0..self.openings.len()).collect();
        if !is_forced {
            self.request_closes(&open_indices, false);
            for _ in 0..MAX_COOPERATIVE_ROUND_COUNT {
                self.run_for(ROUND_US)?;
                open_indices.retain(|&index| self.find_outcome(index).is_none());
                if open_indices.is_empty() {
                    break;
                }
                self.request_visits(&open_indices);
            }
        }
        if !open_indices.is_empty() {
            self.force_closes(&open_indices)?;
        }
        self.record_payouts();
        Ok(open_indices.len())
    }

    /// Lets the ledger's clock pass the dispute window and the claim expiries. Both ends visit the
    /// ledger before each.
    fn force_closes(&mut self, indices: &[usize]) -> Result<(), TownError> {
        self.request_closes(indices, true);
        for period in [DISPUTE_WINDOW, CLAIM_PERIOD] {
            for _ in 0..=self.scenario.settings.max_hop_count {
                self.request_visits(indices);
                self.run_for(ROUND_US)?;
            }
            self.ledger.advance_time(self.ledger.get_time() + period + MAX_DEADLINE_DISTANCE);
        }
        Ok(())
    }

    fn request_closes(&mut self, indices: &[usize], force: bool) {
        for &index in indices {
            let request = Request::CloseChannel { id: self.openings[index].to_channel_id(), force };
            self.send_request(self.scenario.channels[index].node_a, request, Purpose::Ignored);
        }
    }

    fn request_visits(&mut self, indices: &[usize]) {
        let channels = indices.iter().map(|&index| self.scenario.channels[index]);
        let nodes: BTreeSet<_> =
            channels.flat_map(|channel| [channel.node_a, channel.node_b]).collect();
        for node in nodes {
            self.send_request(node, Request::VisitLedger, Purpose::Ignored);
        }
    }

    fn find_outcome(&self, index: usize) -> Option<Outcome> {
        match self.ledger.get_status(self.openings[index].to_channel_id())? {
            LedgerStatus::Closed(outcome) => Some(outcome),
            LedgerStatus::Open | LedgerStatus::Disputed { .. } => None,
        }
    }

    fn record_payouts(&mut self) {
        for (index, channel) in self.scenario.channels.iter().enumerate() {
            let side_a = self.openings[index].find_side(&self.keys[channel.node_a as usize]);
            let (Some(outcome), Some(side_a)) = (self.find_outcome(index), side_a) else {
                continue;
            };
            self.push_record(Entry::Payout {
                node_a: channel.node_a,
                node_b: channel.node_b,
                payout_a: outcome.payouts[side_a].0,
                payout_b: outcome.payouts[side_a.opposite()].0,
            });
        }
    }

    pub(super) fn record_final_views(&mut self, time_us: i64, node: NodeId, views: &[ChannelView]) {
        for view in views {
            let Some(&peer) = self.nodes_by_key.get(&view.peer) else { continue };
            let entry = Entry::FinalView {
                node,
                peer,
                own_balance: view.own_balance.0,
                peer_balance: view.peer_balance.0,
                open_lock_count: view.locks.len() as u32,
            };
            self.push_record_at(time_us, entry);
        }
    }
}
