//! What a channel shows of the store: by its resume, or by the submissions of its close (S10).

use super::Source;
use crate::channel::Channel;
use crate::engine::outbox::Key;
use crate::engine::{Defect, Scope};
use crate::ledger::{AccountView, LedgerStatus, SubmittedRanks};
use crate::lock::ChannelId;
use crate::store::StoreError;

impl Scope<'_> {
    /// Notes what channel `id` shows of the store, after its load, its resume or a ledger visit.
    pub fn verify_store_by_channel(&mut self, id: ChannelId) -> Result<(), StoreError> {
        let (channel, source) = (&self.channels[id], Source::Channel(id));
        let ranks = channel.get_dispute().map(|it| it.submitted.map(|it| it.map(|(rank, _)| rank)));
        if !channel.is_resumed && ranks.is_some_and(|ranks| has_newer_signature(channel, ranks)) {
            self.services.record_history_loss(source);
        }
        let has_ended = channel.is_closed() && self.load::<()>(Key::EndedChannel(id))?.is_some();
        let completeness = &mut self.services.completeness;
        let position = completeness.positions.len();
        completeness.positions.entry(id).or_insert(position);
        if channel.is_resumed {
            completeness.has_answer = true;
            self.services.outbox.put(Key::ResumedBoot(id), &completeness.get_current_boot());
            if channel.is_closed() && !has_ended {
                self.services.outbox.put(Key::EndedChannel(id), &());
            }
        }
        if channel.is_resumed || has_ended {
            completeness.verify_source(source);
        } else {
            completeness.expect_source(source);
        }
        Ok(())
    }

    /// Lets the ledger's `view` answer for the channels that closed before they resumed.
    pub fn verify_store_by_ledger(&mut self, view: &AccountView) -> Result<(), StoreError> {
        self.services.completeness.has_answer = true;
        self.services.completeness.restored_boot = None;
        for id in Vec::from_iter(self.channels.iter().filter(|it| it.is_closed()).map(|it| it.id)) {
            self.verify_store_by_close(id, view.submitted_ranks.get(&id).copied())?;
        }
        Ok(())
    }

    /// Compares the closed channel `id` with the `ranks` of its submissions, unless it has resumed.
    pub fn verify_store_by_close(
        &mut self,
        id: ChannelId,
        ranks: Option<SubmittedRanks>,
    ) -> Result<(), StoreError> {
        let channel = &self.channels[id];
        if channel.is_resumed || self.load::<()>(Key::EndedChannel(id))?.is_some() {
            return Ok(());
        }
        let is_complete = match ranks {
            Some(ranks) => !has_newer_signature(channel, ranks) && !has_unknown_offer(channel),
            // A ledger of format 2 kept no ranks. A void channel has no history.
            None => is_void(channel),
        };
        if !is_complete && !self.services.config.has_defect(Defect::TrustClosedChannel) {
            self.services.record_history_loss(Source::Channel(id));
        }
        self.services.outbox.put(Key::EndedChannel(id), &());
        self.services.completeness.verify_source(Source::Channel(id));
        Ok(())
    }
}

/// Whether either end submitted a state that the stored copy of `channel` has not reached.
fn has_newer_signature(channel: &Channel, ranks: SubmittedRanks) -> bool {
    let replica = &channel.replica;
    ranks[channel.peer_side()] > Some(replica.get_signed_rank())
        || ranks[replica.side] > Some(replica.record.evidence.get_rank())
}

/// Whether the outcome holds a lock that this end declared (L7) and its stored copy never added.
fn has_unknown_offer(channel: &Channel) -> bool {
    let LedgerStatus::Closed(outcome) = &channel.listing.status else { return false };
    let (side, own) = (channel.replica.side, channel.own_state());
    let signed_count = own.iter_adds(channel.replica.get_pending_operations()).count() as u64;
    let ordinary = outcome.locks.iter().filter(|it| it.offerer == side).map(|it| it.index);
    let mut indices = ordinary.chain(outcome.funding[side].iter().map(|(index, _)| index));
    indices.any(|index| index >= own.next_lock_index + signed_count)
}

/// Whether the ledger never funded `channel` (S9).
fn is_void(channel: &Channel) -> bool {
    channel.listing.status == LedgerStatus::Closed(Default::default())
}
