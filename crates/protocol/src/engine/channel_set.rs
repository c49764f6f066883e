//! The channels of one node. The other components read them freely, and change them only by queueing
//! operations, which the next flush signs.

mod absence;
mod closing;
mod exchange;
mod flush;
mod hub_reminders;
mod hubs;
mod locks;
mod refills;
mod refundable;
mod storage;
mod timing;
mod voucher_backups;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;
use std::sync::Arc;

pub(super) use exchange::ChannelChange;
use hubs::HubChannels;
pub(super) use hubs::HubFunding;
use meshpay_base::{Address, Deadlines};
use meshpay_history::StateCause;
pub(super) use storage::prune_record;
use storage::{load_record, report_corruption, store_channel};
pub(super) use timing::{HintsById, MessageTimes, find_hints};
use voucher_backups::BackupRecovery;

use super::virtual_channel::{FundingIndex, QueryCursor};
use super::{Context, Defect, Effect, Services};
use crate::channel::{
    Backing, Channel, ChannelCopy, ChannelCopyRecord, CloseIntent, Session, Transmission,
};
use crate::keys::NodeKey;
use crate::ledger::{Consent, ListedChannel};
use crate::lock::ChannelId;
use crate::message::{ChannelSummary, Message};
use crate::records::Activity;
use crate::store::StoreError;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ChannelSet {
    /// The ledger channels.
    channels: BTreeMap<ChannelId, Channel>,
    hubs: HubChannels,
    backups: BackupRecovery,
    /// The channels with each peer, by generation.
    generations: BTreeMap<Address, BTreeMap<u32, ChannelId>>,
    /// The channels that the next flush looks at. A channel whose queued locks wait for a slot stays
    /// in it, since an update of another channel can free one (C4).
    touched: BTreeSet<ChannelId>,
    /// See [`Engine::take_lock_offers`](super::Engine::take_lock_offers).
    pub lock_offers: Vec<super::LockOffer>,
    /// The key of the node's ledger, which can fund only the void channels that it has certified.
    pub ledger_key: Option<NodeKey>,
    /// Whether the ledger has answered a sync in this boot, so that no outcome is older than the boot.
    pub(super) has_view: bool,
    /// Whether the ledger listed the node's channels in this boot, so that none is missing (X8).
    pub(super) is_complete: bool,
    /// The peers for which the ledger has said the same in this boot.
    complete_peers: BTreeSet<Address>,
    /// The nodes that were asked for a channel or a close that this node does not know (S9).
    queried_peers: BTreeSet<Address>,
    /// For a channel that is new in this boot, the one that was fenced for it, and the last version
    /// that this node had signed there.
    fences_for_new: BTreeMap<ChannelId, (ChannelId, u64)>,
    /// For each channel whose state is due at the ledger, the highest outgoing funding lock with a filed commit (V14).
    pub(super) committed_lock_indices: BTreeMap<ChannelId, u64>,
    pub(super) commit_queries: QueryCursor,
    /// What peers have answered this boot.
    summaries: BTreeMap<Address, ChannelSummary>,
    /// Whether something was queued since the last flush that only the ledger can execute.
    pub(super) has_ledger_work: bool,
    pub(super) funding_index: FundingIndex,
    /// The channels that hold an unresolved ordinary lock, or were touched since the last flush.
    busy: BTreeSet<ChannelId>,
    /// When the flush must look at the queues of a channel again.
    timers: Deadlines<ChannelId>,
}

impl Index<ChannelId> for ChannelSet {
    type Output = Channel;

    fn index(&self, id: ChannelId) -> &Channel {
        self.get(id).expect("the channel is known")
    }
}

impl ChannelSet {
    /// The ledger channel or hub channel `id`.
    pub fn get(&self, id: ChannelId) -> Option<&Channel> {
        self.channels.get(&id).or_else(|| self.hubs.channels.get(&id))
    }

    /// Every ledger channel, closed ones too.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Channel> {
        self.channels.values()
    }

    /// At least the channels of both kinds with an unresolved ordinary lock, and no idle one after a flush.
    pub fn iter_busy(&self) -> impl Iterator<Item = &Channel> {
        self.busy.iter().map(|id| &self[*id])
    }

    /// Whether any channel takes new locks.
    pub fn has_open_channel(&self) -> bool {
        self.iter().any(Channel::accepts_locks)
    }

    /// The ledger channels with `peer`, oldest first.
    pub fn iter_with(&self, peer: Address) -> impl DoubleEndedIterator<Item = &Channel> {
        let ids = self.generations.get(&peer).into_iter().flat_map(BTreeMap::values);
        ids.map(|id| &self.channels[id])
    }

    /// The channel of the highest generation with `peer`. A void one does not hide one that is in use.
    pub fn get_newest(&self, peer: Address) -> Option<&Channel> {
        let funded = self.iter_with(peer).rfind(|it| !it.get_status().is_void());
        funded.filter(|it| !it.is_closed()).or_else(|| self.iter_with(peer).next_back())
    }

    /// Adds the channel of `listing`, with what the store holds of it, and starts its resume.
    pub fn load_channel(
        &mut self,
        context: Context<'_>,
        services: &mut Services,
        listing: ListedChannel,
    ) -> Result<ChannelId, StoreError> {
        let opening = Arc::new(listing.certificate.body.opening.clone());
        let side =
            opening.find_side(&services.identity.key()).ok_or(StoreError::ForeignIdentity)?;
        let id = opening.to_channel_id();
        let stored = load_record(&services.outbox, context.store, id)?;
        let is_new = stored.is_none();
        let (record, close_intent) =
            stored.unwrap_or_else(|| (ChannelCopyRecord::new(&opening), CloseIntent::None));
        let copy = ChannelCopy::new(opening, side, record)
            .map_err(|error| report_corruption(id, error))?;
        let session = Session::new(services.derive_session_key(id));
        let mut channel = Channel::new(
            services.identity.clone(),
            Backing::Ledger(Arc::new(listing)),
            copy,
            close_intent,
            session,
        );
        channel.request_transmission(Transmission::Snapshot);
        refills::load_refill_request(services, &mut channel);
        refundable::load_refundable_locks(services, &mut channel);
        channel.pending_since = Some(context.now.monotonic);
        channel.needs_fence = !services.config.has_defect(Defect::NoFence);
        if is_new {
            self.repeat_one_fence(context, id);
            store_channel(&mut services.outbox, &mut channel);
            let deposit = channel.copy.opening.parties[side].deposit;
            let activity =
                Activity::ChannelOpened { channel: id, peer: channel.peer().key, deposit };
            services.append_history(context.now, activity);
        }
        services.outbox.push(Effect::ChannelChanged(channel.peer_address));
        services.trace_state(&channel, StateCause::Loaded);
        self.funding_index.update(&channel);
        self.channels.insert(id, channel);
        self.index_generation(id);
        self.touch(id).is_resumed = services.config.has_defect(Defect::NoResume);
        Ok(id)
    }

    /// Adds channel `id` to `generations`. A void channel does not replace another of its generation.
    fn index_generation(&mut self, id: ChannelId) {
        let channel = &self.channels[&id];
        let ids = self.generations.entry(channel.peer_address).or_default();
        let indexed_id = ids.entry(channel.copy.opening.generation).or_insert(id);
        if !channel.get_status().is_void() {
            *indexed_id = id;
        }
    }

    /// Signs a new state on one resumed channel, so that its peer can expose a copy of the store and
    /// the channel list that lacks a later channel (S10). An unresumed channel is fenced anyway.
    /// A public channel comes first, since the history of other payees waits for no private one (S10i).
    fn repeat_one_fence(&mut self, context: Context<'_>, new_id: ChannelId) {
        let resumed = self.channels.values().filter(|it| it.is_resumed && it.accepts_locks());
        let preferred = resumed.min_by_key(|it| {
            (it.copy.opening.is_private, !context.admission.is_reachable(it.peer_address))
        });
        if let Some(id) = preferred.map(|channel| channel.id) {
            let channel = self.touch(id);
            channel.repeats_fence = true;
            let ChannelCopy { state, record, .. } = &channel.copy;
            let signed_version = state.version + u64::from(record.pending_list.is_some());
            self.fences_for_new.insert(new_id, (id, signed_version));
        }
    }

    /// An older channel whose peer holds a signature that every copy without channel `id` lacks.
    pub fn find_exposing_channel(&self, id: ChannelId) -> Option<ChannelId> {
        let &(older, signed_version) = self.fences_for_new.get(&id)?;
        (self[older].copy.record.evidence.state.version > signed_version).then_some(older)
    }

    /// Notes a view of the ledger, which lists every channel, or only those with `complete_peers`. Returns
    /// whether any of that is new in this boot.
    pub fn record_view(&mut self, complete_peers: Option<&[NodeKey]>) -> bool {
        let mut is_new = !std::mem::replace(&mut self.has_view, true);
        match complete_peers {
            Some(peers) => peers
                .iter()
                .for_each(|peer| is_new |= self.complete_peers.insert(peer.to_address())),
            None => is_new |= !std::mem::replace(&mut self.is_complete, true),
        }
        is_new
    }

    /// Returns the key for a sync through a gateway: the pinned one, or else the certifier of all channels (S9f).
    /// With several certifiers there is none, since each could read and answer for the channels of the others.
    pub fn find_gateway_ledger_key(&self) -> Option<NodeKey> {
        self.ledger_key.or_else(|| {
            let mut certifiers = self.iter().map(|it| it.get_listing().certificate.signer);
            certifiers.next().filter(|first| certifiers.all(|other| other == *first))
        })
    }

    fn knows_channels_with(&self, peer: Address) -> bool {
        self.is_complete || self.complete_peers.contains(&peer)
    }

    /// Replaces what the ledger says of the known channel `id`.
    pub fn set_listing(&mut self, services: &mut Services, id: ChannelId, listing: ListedChannel) {
        let channel = self.touch(id);
        let (was_closed, was_void) = (channel.is_closed(), channel.get_status().is_void());
        channel.backing = Backing::Ledger(Arc::new(listing));
        if was_void {
            // The pair has signed a rejected opening again. This end has ignored its peer meanwhile.
            channel.request_transmission(Transmission::Snapshot);
        } else if was_closed && !channel.is_closed() {
            // The ledger has lost a close that no statement proves, or has rejected it. The channel stays frozen, and this end submits again.
            channel.consent = Some(Consent::Full);
        }
        services.outbox.push(Effect::ChannelChanged(channel.peer_address));
        self.funding_index.update(&self.channels[&id]);
        self.index_generation(id);
    }

    /// Whether the peer has answered this end's update, resume and close notice.
    pub fn is_answered(&self, id: ChannelId) -> bool {
        !self.repeats_close_notice(id) && !self.get(id).is_some_and(Channel::expects_reply)
    }

    /// Sends this end's update, resume or close notice again. Returns `false` if the peer has answered.
    pub fn retransmit(&mut self, services: &mut Services, id: ChannelId) -> bool {
        if self.repeats_close_notice(id) {
            self.send_close_notice(services, id);
            return true;
        }
        let expects_reply = self.get(id).is_some_and(Channel::expects_reply);
        if expects_reply {
            let channel = self.touch(id);
            channel.has_crossed = false;
            channel.request_transmission(Transmission::Update);
        }
        expects_reply
    }

    /// Lets the channel with `peer` send what has waited for a route (V6). A new neighbor is also told of an
    /// idle channel, since it may have booted from a disk image that lacks it (S9).
    pub fn handle_reachable_peer(
        &mut self,
        services: &mut Services,
        peer: Address,
        is_neighbor: bool,
    ) {
        self.remind_hub(peer);
        let in_use = self.get_newest(peer).filter(|it| it.is_resumed && !it.is_frozen());
        let Some(id) = in_use.map(|channel| channel.id) else { return };
        let channel = self.touch(id);
        if is_neighbor && !channel.expects_reply() {
            services.send_to(channel.peer().key, &[], Message::ChannelAnnouncement(id), None);
        }
    }

    /// The channel `id`, marked for the next flush.
    pub(super) fn touch(&mut self, id: ChannelId) -> &mut Channel {
        self.touched.insert(id);
        self.busy.insert(id);
        let channel = self.channels.get_mut(&id).or_else(|| self.hubs.channels.get_mut(&id));
        channel.expect("the channel is known")
    }
}
