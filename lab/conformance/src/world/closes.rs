//! The promise that a close holds up no lock, and pays out without a window (L8).

use meshpay_protocol::ledger::LedgerStatus;
use meshpay_protocol::limits::DRAIN_PERIOD;
use meshpay_protocol::state::Side;
use meshpay_protocol::{ChannelPhase, ChannelView};

use super::oracle::require;
use super::{NodeIndex, TIMEOUT, Violation, World};

/// More rounds of syncs than a close and the resolution of its locks need on the longest path.
const ROUND_COUNT: usize = 6;

impl World {
    /// Checks that every lock resolves within two payment timeouts: with the ledger and no exchange on a
    /// closing channel, with every exchange and one end behind a gateway, and with no ledger.
    pub fn check_prompt_closes(&self) -> Result<(), Violation> {
        self.gateway_violation.map_or(Ok(()), Err)?;
        let is_closing = |(_, channel): (_, ChannelView)| {
            !matches!(channel.phase, ChannelPhase::Open | ChannelPhase::Resuming)
        };
        if !self.are_all_honest()
            || self.elapsed >= DRAIN_PERIOD
            || !self.iter_honest_ends().any(is_closing)
        {
            return Ok(());
        }
        self.clone().resolve_with_ledger()?;
        if self.ledger.get_epoch().is_some() {
            // A recovery needs the nodes at the ledger, and its operator.
            return Ok(());
        }
        let frozen = self.iter_honest_ends().filter(|(_, channel)| channel.is_frozen);
        if self.check_no_locks().is_err() {
            for node in std::collections::BTreeSet::from_iter(frozen.flat_map(|(ends, _)| ends)) {
                self.clone().resolve_through_gateway(node)?;
            }
        }
        let has_lost_disk = self.hosts.iter().any(|host| host.has_lost_disk);
        // An end that has met its peer at the ledger finishes there.
        let has_met = self.iter_honest_ends().any(|([node, _], channel)| {
            channel.is_frozen && self.has_peer_submitted(node, &channel)
        });
        if has_lost_disk || has_met { Ok(()) } else { self.clone().resolve_without_ledger() }
    }

    /// Checks that every lock resolves without the ledger, also if both ends of its channel have synced (L9c).
    pub(crate) fn check_locks_without_ledger(&self) -> Result<(), Violation> {
        let mut world = self.clone();
        world.drop_packets();
        world.resolve_without_ledger()
    }

    fn has_peer_submitted(&self, node: NodeIndex, channel: &ChannelView) -> bool {
        let side = if channel.peer < self.get_identity(node).key() { Side::A } else { Side::B };
        match self.ledger.get_status(channel.id) {
            Some(LedgerStatus::Disputed(dispute)) => dispute.submitted[side].is_some(),
            status => matches!(status, Some(LedgerStatus::Closed(_))),
        }
    }

    fn list_filed_ends(&self) -> Vec<([NodeIndex; 2], ChannelView)> {
        let is_filed = |id| self.ledger.get_status(id) != Some(LedgerStatus::Open);
        self.iter_honest_ends().filter(|(_, channel)| is_filed(channel.id)).collect()
    }

    fn pass_deadlines(&mut self) {
        for node in self.iter_nodes() {
            self.set_stalled(node, false);
        }
        self.advance_time(TIMEOUT);
        for payment in self.iter_payments() {
            self.request_payment(payment, true);
        }
    }

    fn resolve_with_ledger(&mut self) -> Result<(), Violation> {
        self.pass_deadlines();
        for _ in 0..ROUND_COUNT {
            self.complete_recovery();
            self.sync_with_honest_nodes();
            self.advance_time(TIMEOUT / ROUND_COUNT as u32);
            let cut = Vec::from_iter(
                self.list_filed_ends()
                    .into_iter()
                    .filter(|(ends, channel)| self.get_channel(ends[0], ends[1]).id == channel.id)
                    .map(|(ends, _)| ends),
            );
            self.run_until_stable(|packet| {
                !packet.is_channel_message() || !cut.contains(&[packet.sender, packet.receiver])
            })?;
        }
        for (ends, channel) in self.list_filed_ends() {
            let is_closed = matches!(channel.phase, ChannelPhase::Closed { .. });
            let may_withhold = ends.iter().any(|node| self.hosts[*node].has_lost_disk);
            require(is_closed || may_withhold, Violation::NotPaidOut(ends))?;
        }
        self.check_no_locks()
    }

    /// Every node but `offline_node` reaches the ledger. That one has a gateway, whose answers come after the others' syncs (L9).
    fn resolve_through_gateway(&mut self, offline_node: NodeIndex) -> Result<(), Violation> {
        self.pass_deadlines();
        for _ in 0..ROUND_COUNT {
            self.fail_sync(offline_node);
            self.sync_through_gateway(offline_node, |world| {
                let others = world.iter_nodes().filter(|node| *node != offline_node);
                others.for_each(|node| world.sync_ledger(node));
            });
            self.run_until_stable(|_| true)?;
            if self.check_no_locks().is_ok() {
                break;
            }
        }
        self.check_no_locks()?;
        self.heal()
    }

    fn resolve_without_ledger(&mut self) -> Result<(), Violation> {
        self.pass_deadlines();
        self.run_until_stable(|_| true)?;
        self.check_no_locks()
    }

    fn check_no_locks(&self) -> Result<(), Violation> {
        let mut ends = self.iter_honest_ends();
        ends.try_for_each(|(ends, channel)| {
            require(channel.locks.is_empty(), Violation::HeldUp(ends))
        })
    }
}
