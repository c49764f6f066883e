//! The engine's side of the channel protocol: loading, messages, resume and flush.

use std::collections::BTreeSet;
use std::sync::Arc;

use meshpay_history::StateCause;

use super::outbox::Key;
use super::{Context, Defect, Effect, Engine, Outgoing, Topic};
use crate::channel::{
    Channel, CloseIntent, Echo, LockEvent, LockStep, Merge, Replica, ReplicaRecord, Session,
    Transmission,
};
use crate::codec::{DecodeError, encode, hash};
use crate::keys::NodeKey;
use crate::ledger::ListedChannel;
use crate::lock::{ChannelId, Lock, LockReference};
use crate::message::{Handshake, IssuedToken, Message, Token, Update};
use crate::records::Activity;
use crate::state::BootNonce;
use crate::store::StoreError;
use crate::terms::Proof;

impl Engine {
    /// Adds the channel of `listing`, with what the store holds of it, and starts its resume.
    pub(super) fn load_channel(
        &mut self,
        context: Context<'_>,
        listing: ListedChannel,
    ) -> Result<ChannelId, StoreError> {
        let opening = Arc::new(listing.certificate.body.opening.clone());
        let side = opening.find_side(&self.identity.key()).ok_or(StoreError::ForeignIdentity)?;
        let (id, generation) = (opening.to_channel_id(), opening.generation);
        let stored = self.outbox.get(context.store, Key::Channel(id))?;
        let is_new = stored.is_none();
        let (record, close_intent) =
            stored.unwrap_or_else(|| (ReplicaRecord::new(&opening), CloseIntent::None));
        let replica = Replica::new(opening, side, record).map_err(|error| StoreError::Corrupt {
            key: encode(&Key::Channel(id)),
            cause: DecodeError::Malformed(error.to_string()),
        })?;
        let session = Session::new(hash("session", &(self.seed, id)));
        let mut channel = Channel::new(Arc::new(listing), replica, close_intent, session);
        channel.request_transmission(Transmission::Snapshot);
        channel.pending_since = Some(context.now.monotonic);
        channel.needs_fence = !self.config.has_defect(Defect::NoFence);
        if is_new {
            self.outbox.put(Key::Channel(id), &(&channel.replica.record, close_intent));
            let deposit = channel.replica.opening.parties[side].deposit;
            let activity =
                Activity::ChannelOpened { channel: id, peer: channel.peer().key, deposit };
            self.append_history(context, activity);
        }
        self.outbox.push(Effect::ChannelChanged(channel.peer_address));
        self.generations.entry(channel.peer_address).or_default().insert(generation, id);
        self.channels.insert(id, channel);
        self.trace_state(id, StateCause::Loaded);
        self.touch(id).is_resumed = self.config.has_defect(Defect::NoResume);
        self.record_payout(context, id)?;
        Ok(id)
    }

    pub(super) fn handle_update(
        &mut self,
        context: Context<'_>,
        sender: NodeKey,
        nonce: BootNonce,
        echo: Token,
        update: &Update,
    ) -> Result<(), StoreError> {
        let newest = self.get_newest_channel(sender.to_address());
        let Some(id) = self.select_channel(sender, newest.map(|channel| channel.id)) else {
            return Ok(());
        };
        let channel = self.touch(id);
        if !channel.session.is_current(nonce, echo) {
            self.send_challenge(id, nonce, None);
            return Ok(());
        }
        if !channel.is_resumed {
            channel.request_transmission(Transmission::Snapshot);
            return Ok(());
        }
        let Ok(merge) = channel.replica.merge_update(update) else {
            self.rejected_message_count += 1;
            return Ok(());
        };
        self.answer_update(id, update);
        self.apply_merge(context, id, merge, false)
    }

    pub(super) fn handle_handshake(
        &mut self,
        context: Context<'_>,
        sender: NodeKey,
        nonce: BootNonce,
        handshake: Handshake,
    ) -> Result<(), StoreError> {
        let Some(id) = self.select_channel(sender, Some(handshake.channel)) else { return Ok(()) };
        let ignores_snapshot = self.config.has_defect(Defect::NoResume);
        let channel = self.touch(id);
        let echo = channel.session.handle_echo(nonce, handshake.token, handshake.echo);
        if echo == Echo::Stale {
            self.send_challenge(id, nonce, handshake.token);
            return Ok(());
        }
        let (peer, was_resumed) = (channel.peer_address, channel.is_resumed);
        let is_challenge = handshake.snapshot.is_none();
        if handshake.needs_snapshot || is_challenge && (echo == Echo::Replaced || !was_resumed) {
            channel.request_transmission(Transmission::Snapshot);
        } else if channel.replica.is_pending() {
            channel.request_transmission(Transmission::Update);
        }
        if let Some(snapshot) = handshake.snapshot.filter(|_| !ignores_snapshot) {
            let Ok(merge) = channel.replica.merge_snapshot(&snapshot) else {
                self.rejected_message_count += 1;
                return Ok(());
            };
            channel.is_resumed = true;
            self.answer_update(id, &snapshot.update);
            let is_recovery = !was_resumed || merge.is_adopted;
            self.apply_merge(context, id, merge, is_recovery)?;
        }
        if self.channels[&id].is_resumed && (echo == Echo::Replaced || !was_resumed) {
            self.outbox.push(Effect::PeerResumed(peer));
        }
        Ok(())
    }

    /// The channel `id` if it is in use with `sender`. A message for a channel that this node does
    /// not know may mean that its channel list is old, so it asks (S9).
    fn select_channel(&mut self, sender: NodeKey, id: Option<ChannelId>) -> Option<ChannelId> {
        let channel = id.and_then(|id| self.channels.get(&id));
        match channel.filter(|channel| channel.peer().key == sender) {
            Some(channel) if !channel.is_frozen() => return Some(channel.id),
            Some(channel) if !channel.is_closed() => {}
            _ => {
                self.send_to(sender, &[], Message::ChannelQuery, None);
                // The old list may be the sender's, which then lacks the pair's next channel.
                self.handle_channel_query(sender);
            }
        }
        None
    }

    /// Offers the peer's boot `nonce` its token, with no content (S1).
    fn send_challenge(&mut self, id: ChannelId, nonce: BootNonce, received: Option<IssuedToken>) {
        let channel = &self.channels[&id];
        let challenge = Handshake {
            channel: id,
            token: Some(channel.session.get_token(nonce)),
            echo: received.map(|received| received.token),
            snapshot: None,
            needs_snapshot: !channel.is_resumed,
        };
        self.send_to(channel.peer().key, &[], Message::Handshake(challenge), None);
    }

    fn answer_update(&mut self, id: ChannelId, update: &Update) {
        if update.expects_reply() && !self.config.has_defect(Defect::NoCountersignature) {
            self.touch(id).request_transmission(Transmission::Update);
        }
    }

    /// Acts on a merged message. In a recovery, an earlier boot may have seen any of the locks.
    fn apply_merge(
        &mut self,
        context: Context<'_>,
        id: ChannelId,
        merge: Merge,
        is_recovery: bool,
    ) -> Result<(), StoreError> {
        if !merge.is_changed && !is_recovery {
            return Ok(());
        }
        let nonce = self.boot_nonce;
        let channel = self.touch(id);
        channel.is_dirty |= merge.is_changed;
        if channel.replica.record.pending_list.is_none() {
            channel.pending_since = None;
        }
        let has_new_fence = channel.needs_fence && channel.is_fenced(nonce);
        channel.needs_fence &= !has_new_fence;
        if channel.replica.state.is_final() {
            self.outbox.push(Effect::LedgerVisitNeeded);
        }
        if merge.is_adopted {
            self.forget_sales_on(context, id)?;
        }
        for event in merge.events {
            self.handle_lock_event(context, id, event, is_recovery)?;
        }
        if is_recovery {
            self.trace_resume(id);
            self.outbox.push(Effect::ChannelChanged(self.channels[&id].peer_address));
            self.review_own_locks(context, id)?;
        }
        if is_recovery || has_new_fence {
            self.review_relayed_locks();
        }
        self.review_sales_on(context, id)
    }

    fn handle_lock_event(
        &mut self,
        context: Context<'_>,
        channel: ChannelId,
        event: LockEvent,
        is_recovery: bool,
    ) -> Result<(), StoreError> {
        self.trace_lock_event(channel, &event);
        let LockEvent { is_outgoing, index, lock, step } = event;
        let reference = LockReference { channel, index };
        match (is_outgoing, step) {
            (true, LockStep::Settled(proof)) => {
                self.handle_outgoing_settled(context, &lock, proof)?
            }
            (true, LockStep::Released(reason)) => {
                self.handle_outgoing_released(context, &lock, reason)
            }
            (false, LockStep::Added) if !is_recovery => match lock.route.first() {
                Some(hop) => self.forward_lock(context, reference, &lock, *hop),
                None => self.track_lock(context, reference, &lock, false)?,
            },
            (false, LockStep::Settled(_)) => {
                if let Some(fee) = lock.route.first().map(|hop| hop.fee).filter(|fee| fee.0 > 0) {
                    self.append_history(context, Activity::FeeEarned { fee });
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Derives from the channels' states alone everything that lock events would have caused.
    pub(super) fn review_all_channels(&mut self, context: Context<'_>) -> Result<(), StoreError> {
        for id in self.channels.keys().copied().collect::<Vec<_>>() {
            self.review_own_locks(context, id)?;
        }
        self.review_relayed_locks();
        Ok(())
    }

    /// Reviews the locks on channel `id` of which this node is the payer or the payee.
    pub(super) fn review_own_locks(
        &mut self,
        context: Context<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        self.review_purchases_on(context, id)?;
        self.recover_sales_on(context, id)?;
        self.review_sales_on(context, id)
    }

    /// Builds, signs, stores and sends what the touched channels have waiting.
    pub(super) fn flush_channels(&mut self, context: Context<'_>) {
        // A withdrawn lock releases its incoming lock, which touches another channel.
        for id in self.touched.clone() {
            for (lock, cause) in self.touch(id).take_unviable_locks(context.now.monotonic) {
                self.withdraw_lock(context, &lock, cause);
            }
        }
        for id in std::mem::take(&mut self.touched) {
            self.propose_list(context, id);
            self.flush_channel(id);
            if self.channels[&id].queued_locks.is_empty() {
                self.touched.remove(&id);
            }
        }
    }

    fn propose_list(&mut self, context: Context<'_>, id: ChannelId) {
        if !self.channels[&id].can_propose() {
            return;
        }
        let (droppable, nonce) = (self.find_droppable_locks(id), self.boot_nonce);
        let slot_count = self.config.slot_count;
        let channel = self.touch(id);
        let list = channel.take_list(&droppable, slot_count, nonce);
        if list.is_empty() {
            return;
        }
        channel.replica.propose(list);
        channel.is_dirty = true;
        channel.pending_since = Some(context.now.monotonic);
        channel.request_transmission(Transmission::Update);
        self.trace_signed_locks(id);
    }

    /// The settled outgoing locks whose proof no upstream channel needs any more (C4).
    fn find_droppable_locks(&self, id: ChannelId) -> BTreeSet<u64> {
        let is_safe =
            |lock: &Lock| !self.is_proof_needed(lock) || self.config.has_defect(Defect::EarlyDrop);
        let locks = self.channels[&id].own_state().locks.iter();
        locks
            .filter(|(_, entry)| entry.proof.is_some() && is_safe(&entry.lock))
            .map(|(index, _)| *index)
            .collect()
    }

    /// The paid outgoing locks of `channel` whose proof an upstream channel still needs.
    pub(super) fn iter_needed_proofs<'a>(
        &'a self,
        channel: &'a Channel,
    ) -> impl Iterator<Item = (&'a Arc<Lock>, &'a Proof)> {
        let outgoing = channel.iter_locks(channel.replica.side);
        let paid = outgoing.filter_map(|known| Some((known.lock, known.proof?)));
        paid.filter(|(lock, _)| self.is_proof_needed(lock))
    }

    /// Whether `outgoing` has an incoming lock that is not known to be resolved for good.
    fn is_proof_needed(&self, outgoing: &Lock) -> bool {
        outgoing.reference.is_some_and(|reference| {
            !self.channels.get(&reference.channel).is_some_and(|upstream| {
                (upstream.is_resumed || upstream.is_closed())
                    && upstream.is_resolution_countersigned(reference.index)
            })
        })
    }

    fn flush_channel(&mut self, id: ChannelId) {
        let identity = self.identity.clone();
        let channel = self.touch(id);
        let is_dirty = std::mem::take(&mut channel.is_dirty);
        if is_dirty {
            channel.replica.sign(&identity);
        }
        let message = channel.take_message();
        let channel = &self.channels[&id];
        let (peer, key) = (channel.peer_address, channel.peer().key);
        let topic = channel.expects_reply().then_some(Topic::Channel(id));
        if is_dirty {
            self.outbox.put(Key::Channel(id), &(&channel.replica.record, channel.close_intent));
            self.outbox.push(Effect::ChannelChanged(peer));
            if channel.is_resumed {
                self.trace_state(id, StateCause::Updated);
            }
        }
        if let Some(message) = message {
            let outgoing = Outgoing { topic, ..Outgoing::new(peer, Some(key), message) };
            self.outbox.push(Effect::Send(Box::new(outgoing)));
        }
    }
}
