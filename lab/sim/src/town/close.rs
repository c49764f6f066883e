//! The last phase of a run: every channel closes on the ledger.

use std::collections::BTreeSet;
use std::time::Duration;

use meshpay_history::Entry;
use meshpay_node::api::{ChannelView, CloseMode, Request};
use meshpay_protocol::ledger::{LedgerStatus, Outcome};
use meshpay_protocol::limits::{CLAIM_PERIOD, DISPUTE_WINDOW, MAX_EXPIRY_DISTANCE};
use meshpay_runner::build_payout_entry;
use meshpay_scenario::{Channel, Fault, NodeId, SECOND_US};

use super::tasks::Purpose;
use super::{Phase, SparseSyncs, Town, TownError};

/// The time between two rounds of ledger syncs.
pub(super) const ROUND_US: u64 = 2 * SECOND_US;

/// After this many rounds, the channels that remain are closed unilaterally.
const MAX_COOPERATIVE_ROUND_COUNT: usize = 150;

/// The ledger's clock advances by this much at a time, so that no node stays away for 30 days.
const LEDGER_STEP: Duration = Duration::from_secs(20 * 86_400);

/// The time between two syncs of a node with [`SparseSyncs`].
const SPARSE_SYNC_INTERVAL: Duration = Duration::from_secs(29 * 86_400);

/// From the storm's end to the first step of an absence. It exceeds every fault of the fault search.
const ABSENCE_DELAY_US: u64 = 200 * SECOND_US;

impl Town<'_> {
    /// Records both ends' views, closes every channel and records the payouts. Returns the indices
    /// of the channels that were closed unilaterally.
    pub(super) fn close_channels(&mut self, is_forced: bool) -> Result<Vec<usize>, TownError> {
        for node in self.iter_nodes() {
            self.send_request(node, Request::ListChannels, Purpose::FinalView);
        }
        self.run_for(ROUND_US.max(4 * self.scenario.settings.disk.fsync_us))?;
        self.start_phase(Phase::Close);
        if self.disruptions.restores_from_phrase {
            // Only the ledger lists a channel that both ends have lost, and a client closes only listed ones.
            self.request_syncs(&Vec::from_iter(0..self.openings.len()));
            self.run_for(ROUND_US)?;
        }
        self.submit_old_states()?;
        let is_cooperative = |&index: &usize| {
            let channel = &self.channels[index];
            !is_forced && self.disruptions.is_channel_cooperative(index, channel)
        };
        let (mut open_indices, mut forced_indices): (Vec<_>, Vec<_>) =
            (0..self.openings.len()).partition(is_cooperative);
        self.request_closes(&open_indices, false);
        for _ in 0..MAX_COOPERATIVE_ROUND_COUNT {
            self.run_for(ROUND_US)?;
            open_indices.retain(|&index| self.find_outcome(index).is_none());
            if open_indices.is_empty() {
                break;
            }
            self.request_syncs(&open_indices);
        }
        forced_indices.extend(open_indices);
        self.request_closes(&forced_indices, true);
        // Two full consents close a channel although a lock stays pending.
        let unpaid_indices = Vec::from_iter((0..self.openings.len()).filter(|&index| {
            let is_paid_out = self.find_outcome(index).is_some_and(|outcome| {
                let total = self.openings[index].compute_total(outcome.refill_totals);
                total == outcome.payouts.into_iter().sum()
            });
            forced_indices.contains(&index) || !is_paid_out
        }));
        if !unpaid_indices.is_empty() {
            self.pass_claim_expiries(&unpaid_indices)?;
        }
        self.finish_ledger_recovery()?;
        self.record_payouts();
        Ok(forced_indices)
    }

    /// Lists the ends of those of `forced_indices` that nothing kept from closing cooperatively.
    pub(super) fn list_stuck_channels(&self, forced_indices: &[usize]) -> Vec<[NodeId; 2]> {
        let channels = forced_indices.iter().map(|&index| (index, &self.channels[index]));
        channels
            .filter(|(index, channel)| self.disruptions.is_channel_cooperative(*index, channel))
            .map(|(_, channel)| [channel.node_a, channel.node_b])
            .filter(|nodes| !self.locked_channels.contains(nodes))
            .collect()
    }

    /// Lets each node that restored an old disk on purpose close its channels before its peers do.
    fn submit_old_states(&mut self) -> Result<(), TownError> {
        for Fault { node, .. } in self.disruptions.iter_restores() {
            for (index, channel) in self.channels.clone().into_iter().enumerate() {
                if [channel.node_a, channel.node_b].contains(&node) {
                    self.request_close(node, index, CloseMode::ForcedAtRisk);
                }
            }
            self.send_request(node, Request::SyncLedger, Purpose::Ignored);
            self.run_for(ROUND_US)?;
        }
        Ok(())
    }

    /// Keeps all nodes apart until every lock has expired, and records the closes that they start (L4).
    pub(super) fn run_absence(&mut self) -> Result<(), TownError> {
        self.run_for(ABSENCE_DELAY_US)?;
        if let Some(syncs) = &self.disruptions.sparse_syncs {
            self.run_sparse_syncs(syncs)?;
        }
        self.pass_claim_expiries(&Vec::from_iter(0..self.openings.len()))?;
        self.push_record(Entry::ClaimPeriodSkipped);
        self.record_started_closes();
        Ok(())
    }

    /// Records each channel that a node has begun to close without its client (L4).
    pub(super) fn record_started_closes(&mut self) {
        for (index, channel) in self.channels.clone().into_iter().enumerate() {
            let status = self.ledger.get_status(self.openings[index].to_channel_id());
            if !matches!(status, Some(LedgerStatus::Open)) {
                self.push_record(Entry::ForcedClose { node: channel.node_a, peer: channel.node_b });
            }
        }
    }

    /// Lets the ledger's clock pass the claim expiry of every reservation, with only the rounds of `syncs`.
    fn run_sparse_syncs(&mut self, syncs: &SparseSyncs) -> Result<(), TownError> {
        let end_time = self.ledger.get_time() + MAX_EXPIRY_DISTANCE + CLAIM_PERIOD;
        let mut delay = syncs.first_delay;
        while self.ledger.get_time() < end_time {
            self.ledger.advance_time(self.ledger.get_time() + delay);
            for &node in &syncs.nodes {
                self.only_online_node = Some(node);
                self.send_request(node, Request::SyncLedger, Purpose::Ignored);
                self.run_for(2 * ROUND_US)?;
            }
            delay = SPARSE_SYNC_INTERVAL;
        }
        self.only_online_node = None;
        Ok(())
    }

    /// Lets the ledger's clock pass the dispute window and the claim expiries. Both ends sync the
    /// ledger before each step.
    fn pass_claim_expiries(&mut self, indices: &[usize]) -> Result<(), TownError> {
        let duration = DISPUTE_WINDOW + CLAIM_PERIOD + LEDGER_STEP;
        let (mut end_time, mut epoch) =
            (self.ledger.get_time() + duration, self.ledger.get_epoch());
        while self.ledger.get_time() < end_time {
            for _ in 0..=self.scenario.settings.max_hop_count {
                self.request_syncs(indices);
                self.run_for(ROUND_US)?;
            }
            self.finish_ledger_recovery()?;
            // A recovery postpones the windows and expiries that were running (L2).
            if std::mem::replace(&mut epoch, self.ledger.get_epoch()) != epoch {
                end_time = self.ledger.get_time() + duration;
            }
            self.ledger.advance_time(self.ledger.get_time() + LEDGER_STEP);
        }
        Ok(())
    }

    /// Runs until the operator has ended a running recovery, and has decided what it holds.
    fn finish_ledger_recovery(&mut self) -> Result<(), TownError> {
        for _ in 0..MAX_COOPERATIVE_ROUND_COUNT {
            self.operate_ledger();
            if !self.ledger.is_recovering() {
                break;
            }
            self.request_statements();
            self.run_for(ROUND_US)?;
        }
        Ok(())
    }

    /// Asks one end of each channel to close it; the second end if the first is not cooperative.
    fn request_closes(&mut self, indices: &[usize], force: bool) {
        for &index in indices {
            let Channel { node_a, node_b, .. } = self.channels[index];
            let node = if self.disruptions.is_cooperative(node_a) { node_a } else { node_b };
            self.request_close(
                node,
                index,
                if force { CloseMode::ForcedAtRisk } else { CloseMode::Cooperative },
            );
        }
    }

    pub(super) fn request_close(&mut self, node: NodeId, index: usize, mode: CloseMode) {
        let request = Request::CloseChannel { id: self.openings[index].to_channel_id(), mode };
        self.send_request(node, request, Purpose::Ignored);
    }

    fn request_syncs(&mut self, indices: &[usize]) {
        self.request_statements();
        let channels = indices.iter().map(|&index| self.channels[index]);
        let nodes: BTreeSet<_> =
            channels.flat_map(|channel| [channel.node_a, channel.node_b]).collect();
        for node in nodes {
            self.send_request(node, Request::SyncLedger, Purpose::Ignored);
        }
    }

    fn find_outcome(&self, index: usize) -> Option<Outcome> {
        match self.ledger.get_status(self.openings[index].to_channel_id())? {
            LedgerStatus::Closed(outcome) => Some(outcome),
            LedgerStatus::Open | LedgerStatus::Disputed { .. } => None,
        }
    }

    fn record_payouts(&mut self) {
        for (index, channel) in self.channels.clone().into_iter().enumerate() {
            let side_a = self.openings[index].find_side(&self.keys[channel.node_a as usize]);
            let (Some(outcome), Some(side_a)) = (self.find_outcome(index), side_a) else {
                continue;
            };
            let nodes = [channel.node_a, channel.node_b];
            self.push_record(build_payout_entry(nodes, side_a, &outcome));
        }
    }

    pub(super) fn record_final_views(&mut self, time_us: i64, node: NodeId, views: &[ChannelView]) {
        for view in views {
            let Some(&peer) = self.nodes_by_key.get(&view.peer) else { continue };
            let open_lock_count = (view.locks.len() + view.funding.lock_count) as u32;
            if open_lock_count > 0 {
                self.locked_channels.extend([[node, peer], [peer, node]]);
            }
            // Only a peer that has lost the ledger's key may refuse a refill (D3b). The payout then shows it (D4).
            let own_balance = if self.disruptions.restores_from_phrase {
                view.get_spendable_balance()
            } else {
                view.own_balance
            };
            let entry = Entry::FinalView {
                node,
                peer,
                own_balance: own_balance.0,
                peer_balance: view.peer_balance.0,
                open_lock_count,
            };
            self.push_record_at(time_us, entry);
        }
    }
}
