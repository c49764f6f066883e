//! Handles the messages between the two ends of a channel: updates and the resume (C1, S1 to S3, S9).

use super::ChannelSet;
use crate::channel::{Echo, FundingEvent, LockEvent, Merge, SnapshotMerge, Transmission};
use crate::engine::{Context, Defect, Effect, Services};
use crate::keys::NodeKey;
use crate::lock::ChannelId;
use crate::message::{Handshake, IssuedToken, Message, Token, Update};
use crate::state::{BootNonce, Operation};

/// What a peer's message changed on one channel.
pub(crate) struct ChannelChange {
    pub id: ChannelId,
    pub events: Vec<LockEvent>,
    pub funding_events: Vec<FundingEvent>,
    /// Whether this end's copy was old, and the peer's replaced it (C3).
    pub is_adopted: bool,
    /// Whether an earlier boot may have seen any of the locks (S3).
    pub is_recovery: bool,
    /// Whether the peer has just countersigned this boot's fence (S5).
    pub has_new_fence: bool,
}

impl ChannelSet {
    pub fn handle_update(
        &mut self,
        services: &mut Services,
        context: Context<'_>,
        id: ChannelId,
        nonce: BootNonce,
        echo: Token,
        update: &Update,
    ) -> Option<ChannelChange> {
        self.check_mergeable(services, id, update, None).then_some(())?;
        let channel = self.touch(id);
        if !channel.session.is_current(nonce, echo) {
            self.send_challenge(services, id, nonce, None);
            return None;
        }
        if !channel.is_resumed {
            channel.request_transmission(Transmission::Snapshot);
            return None;
        }
        let (version, is_pending) =
            (channel.copy.state.version, channel.copy.record.pending_list.is_some());
        if is_pending
            && update.last_list.is_none()
            && version.checked_add(1) == Some(update.version)
            && !std::mem::replace(&mut channel.has_requested_list, true)
        {
            // The peer omitted a list that has not arrived, and answers a repeat in full. If the
            // list is missing again, the copies have forked.
            channel.request_transmission(Transmission::Update);
            return None;
        }
        let Ok(merge) = channel.copy.begin_merge(update) else {
            channel.request_transmission(Transmission::Comparison);
            services.reject_message("the update's lists do not continue the channel's state");
            return None;
        };
        channel.has_crossed =
            is_pending && update.version == version && update.pending_list.is_some();
        // The operations that have waited join the peer's version, which leaves this end its list for
        // the next one (`journal/decisions/stop-and-wait.md`). A payer or funder must see its lock before a list drops it.
        if channel.copy.has_unmerged_list()
            && channel.is_queue_viable(context.now.monotonic)
            && !merge.resolves_own_lock(&channel.identity)
            && !context.admission.is_reachable(channel.peer_address)
        {
            self.propose_list(services, context, id);
        }
        let merge = self.touch(id).copy.finish_merge(merge);
        self.answer_update(services, id, update);
        self.apply_merge(services, id, merge, false)
    }

    pub fn handle_handshake(
        &mut self,
        services: &mut Services,
        id: ChannelId,
        nonce: BootNonce,
        mut handshake: Handshake,
    ) -> Option<ChannelChange> {
        if let Some((pages, echo)) = handshake.pages.zip(handshake.echo)
            && self[id].session.is_current(nonce, echo)
        {
            handshake.snapshot = self.touch(id).copy.take_paged_snapshot(pages);
        }
        if let Some(snapshot) = &handshake.snapshot {
            self.check_mergeable(services, id, &snapshot.update, Some(snapshot)).then_some(())?;
        }
        let ignores_snapshot = services.config.has_defect(Defect::NoResume);
        let channel = self.touch(id);
        let echo = channel.session.handle_echo(nonce, handshake.token, handshake.echo);
        if echo == Echo::Stale {
            self.send_challenge(services, id, nonce, handshake.token);
            return None;
        }
        if echo == Echo::Replaced {
            channel.clear_refill_refusal();
        }
        if let Some(answer) = handshake.refill_answer {
            channel.handle_refill_answer(*answer);
            services.announce_channel(channel);
        }
        if let Some(refill) = handshake.offered_refill {
            channel.peer_offered_refill = Some(*refill);
            channel.request_transmission(Transmission::Snapshot);
        }
        channel.copy.incomplete_snapshot.take_if(|_| echo == Echo::Replaced);
        let (peer, was_resumed) = (channel.peer_address, channel.is_resumed);
        let is_challenge = handshake.snapshot.is_none();
        if handshake.needs_snapshot || is_challenge && (echo == Echo::Replaced || !was_resumed) {
            channel.request_transmission(Transmission::Snapshot);
        } else if channel.copy.is_pending() {
            channel.request_transmission(Transmission::Update);
        }
        let mut change = None;
        if let Some(snapshot) = handshake.snapshot.filter(|_| !ignores_snapshot) {
            channel.requested_indices = snapshot.missing_indices;
            let merge = match channel.copy.merge_snapshot(&snapshot) {
                Ok(SnapshotMerge::Complete(merge)) => merge,
                Ok(SnapshotMerge::Incomplete { has_progress }) => {
                    channel.is_resumed = false;
                    if has_progress {
                        channel.request_transmission(Transmission::Snapshot);
                    }
                    return None;
                }
                Err(_) => {
                    services.reject_message("the update has an invalid operation or signature");
                    return None;
                }
            };
            channel.is_resumed = true;
            self.answer_update(services, id, &snapshot.update);
            let is_recovery = !was_resumed || merge.is_adopted;
            change = self.apply_merge(services, id, merge, is_recovery);
        }
        let is_new_session = echo == Echo::Replaced || !was_resumed;
        if self[id].is_resumed && is_new_session && self[id].get_hub().is_none() {
            services.outbox.push(Effect::PeerResumed(peer));
        }
        change
    }

    /// The ledger channel `id` if it is in use with `sender`. A message for a channel that this node does
    /// not know may mean that its channel list is old, so it asks (S9).
    pub fn select_channel(
        &self,
        services: &mut Services,
        sender: NodeKey,
        id: Option<ChannelId>,
    ) -> Option<ChannelId> {
        let channel = id.and_then(|id| self.channels.get(&id));
        match channel.filter(|channel| channel.peer().key == sender) {
            // The ledger has paid it out, although both ends may have lost the outcome.
            Some(channel) if self.is_superseded(channel) && !channel.is_frozen() => {
                self.handle_channel_query(services, sender);
            }
            Some(channel) if !channel.is_frozen() => return Some(channel.id),
            Some(channel) if !channel.is_closed() => self.send_close_notice(services, channel.id),
            closed => {
                // The ledger has no close of a void channel.
                let closed = closed.filter(|channel| !channel.get_status().is_void());
                closed.inspect(|channel| self.send_close_notice(services, channel.id));
                services.send_to(sender, &[], Message::ChannelQuery, None);
                // The old list may be the sender's, which then lacks the pair's next channel.
                self.handle_channel_query(services, sender);
            }
        }
        None
    }

    /// Offers the peer's boot `nonce` its token, with no content (S1).
    fn send_challenge(
        &self,
        services: &mut Services,
        id: ChannelId,
        nonce: BootNonce,
        received: Option<IssuedToken>,
    ) {
        let channel = &self[id];
        let challenge = Handshake {
            channel: channel.get_name(),
            token: Some(channel.session.get_token(nonce)),
            echo: received.map(|received| received.token),
            snapshot: None,
            pages: None,
            needs_snapshot: !channel.is_resumed,
            offered_refill: None,
            refill_answer: None,
            clock: None,
        };
        services.send_on_channel(channel, channel.wrap_handshake(challenge), None);
    }

    fn answer_update(&mut self, services: &Services, id: ChannelId, update: &Update) {
        if update.expects_reply() && !services.config.has_defect(Defect::NoCountersignature) {
            self.touch(id).request_transmission(Transmission::Update);
        }
    }

    /// Sends `sender` the certificate of its channel with this node, and of each closed one with a pending
    /// lock (S9). The resume of a closed one draws its close notice.
    pub fn handle_channel_query(&self, services: &mut Services, sender: NodeKey) {
        let open = self.get_newest(sender.to_address()).filter(|it| !it.is_closed());
        let closed = (self.iter_with(sender.to_address()).rev())
            .filter(|it| it.is_closed() && !it.get_status().is_void() && it.awaits_ledger());
        for channel in open.into_iter().chain(closed).filter(|it| it.peer().key == sender) {
            let certificate = Box::new(channel.get_listing().certificate.clone());
            services.send_to(sender, &[], Message::Certificate(certificate), None);
        }
    }

    fn apply_merge(
        &mut self,
        services: &mut Services,
        id: ChannelId,
        merge: Merge,
        is_recovery: bool,
    ) -> Option<ChannelChange> {
        if !merge.is_changed && !is_recovery {
            return None;
        }
        let channel = self.touch(id);
        channel.is_dirty |= merge.is_changed;
        if channel.copy.record.pending_list.is_none() {
            (channel.pending_since, channel.has_requested_list) = (None, false);
        }
        let has_new_fence = channel.needs_fence && channel.is_fenced(services.boot_nonce);
        channel.needs_fence &= !has_new_fence;
        let is_close_flag = |it: &Operation| *it == Operation::Close;
        if channel.get_hub().is_none()
            && (channel.copy.state.is_final()
                || channel.copy.record.evidence.list.iter().flatten().any(is_close_flag))
        {
            services.outbox.push(Effect::LedgerSyncNeeded);
        }
        self.channels.get(&id).inspect(|channel| self.funding_index.update(channel));
        let Merge { events, funding_events, is_adopted, .. } = merge;
        Some(ChannelChange { id, events, funding_events, is_adopted, is_recovery, has_new_fence })
    }
}
