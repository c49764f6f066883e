//! Keeps the hub channels of a node in step with their reservations (H1, H4, H5, H7, H10).
//!
//! They share the exchange, the flush and the relay with ledger channels. No loop over ledger channels
//! visits them, so a hub's work for an input does not grow with their number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meshpay_base::{Address, Instant, Timestamp};
use meshpay_history::StateCause;

use super::ChannelSet;
use super::refundable::load_refundable_locks;
use super::storage::report_corruption;
use crate::amount::Amount;
use crate::channel::{
    Backing, Channel, ChannelCopy, ChannelCopyRecord, CloseIntent, HubBacking, HubRecord, Session,
    Transmission,
};
use crate::codec::encode;
use crate::engine::recovery::history_verifier::{BootIndex, Source};
use crate::engine::{Defect, Services};
use crate::funding::{FundingClaim, FundingCondition, OpenedCondition};
use crate::keys::NodeKey;
use crate::ledger::{LedgerStatus, Outcome};
use crate::limits::CLAIM_PERIOD;
use crate::lock::{ChannelId, Lock, ReleaseCause};
use crate::reservation::ReservationId;
use crate::route::RoutedLock;
use crate::store::{Key, Store, StoreError, decode_record};

/// The hub channels of which this node is either end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct HubChannels {
    pub channels: BTreeMap<ChannelId, Channel>,
    by_peer: BTreeSet<(Address, ChannelId)>,
    /// Those that this node funds.
    funded: BTreeSet<ChannelId>,
    /// The closed ones, which stay while a lock or a payment refers to them.
    closed: BTreeSet<ChannelId>,
    /// Those that have closed, or at the funder have got a claim, since [`ChannelSet::take_decided_hub_channels`].
    decided: BTreeSet<ChannelId>,
    /// The boot that found the loss for which this boot has marked the channels (H5).
    noted_loss_boot: Option<BootIndex>,
}

/// What a reservation tells its hub channel.
pub(in crate::engine) struct HubFunding<'a> {
    pub condition: &'a OpenedCondition,
    pub peer_locator: &'a [u8],
    /// See [`HubBacking`] for these three.
    pub is_open: bool,
    pub funding_channel: Option<ChannelId>,
    pub funding_fee: Amount,
    /// Whether the funder sets its close flag (H7).
    pub is_closing: bool,
    /// Whether this end's funding lock has ended for good.
    pub has_ended: bool,
    /// Whether a lost copy of the store may have used the channel, if this store lacks it.
    pub is_recovered: bool,
    /// The highest claim, or the final one once the lock has ended.
    pub claim: Option<Arc<FundingClaim>>,
}

impl ChannelSet {
    /// Returns the hub channel over `condition`, whose other end is `peer`.
    pub fn find_hub_channel(
        &self,
        condition: &FundingCondition,
        peer: NodeKey,
    ) -> Option<&Channel> {
        let mut channels = self.iter_hub_channels_with(peer.to_address());
        channels.find(|it| it.get_hub().is_some_and(|hub| *hub.record.condition == *condition))
    }

    /// Iterates over all hub channels, closed ones too.
    pub fn iter_hub_channels(&self) -> impl Iterator<Item = &Channel> {
        self.hubs.channels.values()
    }

    /// Iterates over the hub channels with `peer`, in either direction.
    pub fn iter_hub_channels_with(&self, peer: Address) -> impl Iterator<Item = &Channel> {
        let [first, last] = [0, u8::MAX].map(|byte| (peer, ChannelId([byte; 8])));
        self.hubs.by_peer.range(first..=last).map(|(_, id)| &self.hubs.channels[id])
    }

    /// Iterates over the hub channels that this node funds, closed ones too.
    pub fn iter_funded_hub_channels(&self) -> impl Iterator<Item = &Channel> {
        self.hubs.funded.iter().map(|id| &self.hubs.channels[id])
    }

    /// Iterates over the channels of both kinds on which this node can be a payer.
    pub fn iter_first_hops(&self) -> impl Iterator<Item = &Channel> {
        self.iter().chain(self.iter_funded_hub_channels())
    }

    /// Returns the hub channel that `sender` calls `name`.
    pub fn find_named_hub_channel(&self, sender: NodeKey, name: ChannelId) -> Option<&Channel> {
        let mut channels = self.iter_hub_channels_with(sender.to_address());
        channels.find(|it| it.peer().key == sender && it.get_name() == name && !it.is_closed())
    }

    /// Returns the open hub channel of this node's reservation `id` at `hub`.
    pub fn find_open_hub_channel(&self, hub: NodeKey, id: ReservationId) -> Option<&Channel> {
        self.iter_hub_channels_with(hub.to_address()).find(|channel| {
            channel.is_funder_end()
                && channel.peer().key == hub
                && channel.get_hub().is_some_and(|it| {
                    it.is_open && it.record.condition.id.to_reservation_id() == id
                })
        })
    }

    /// Returns whether a lost copy of the store may have forwarded locks of a hub channel that has not resumed.
    pub fn has_unverified_hub_channel(&self) -> bool {
        let mut unresumed = self.hubs.channels.values().filter(|it| !it.is_resumed);
        unresumed.any(|it| !it.is_closed() && it.get_hub().is_some_and(|it| it.record.may_be_old))
    }

    /// Loads the stored hub channels. The ledger channels must be loaded.
    pub fn load_hub_channels(
        &mut self,
        store: &dyn Store,
        services: &mut Services,
    ) -> Result<(), StoreError> {
        let start = encode(&Key::HubChannel(ChannelId([0; 8])));
        for (key, value) in store.scan_backward(&start, &[start[0] + 1], usize::MAX)? {
            let (record, copy, close_intent) = decode_record(key, &value)?;
            let id = self.insert_hub_channel(services, record, copy, close_intent)?;
            if self[id].is_hub_end() && !self[id].is_closed() {
                let is_after_loss = self[id].get_hub().is_some_and(|it| it.record.may_lack_backups);
                self.start_backup_wait(services, id, is_after_loss);
            }
            self.expect_hub_answer(services, id);
        }
        Ok(())
    }

    fn insert_hub_channel(
        &mut self,
        services: &mut Services,
        record: HubRecord,
        copy: ChannelCopyRecord,
        close_intent: CloseIntent,
    ) -> Result<ChannelId, StoreError> {
        let (opening, identity) = (Arc::new(record.to_opening()), services.identity.clone());
        let side = opening.find_side(&identity.key()).ok_or(StoreError::ForeignIdentity)?;
        let id = identity.derive_hub_channel_id(&record.condition);
        let copy = ChannelCopy::new(opening, side, copy)
            .map_err(|error| report_corruption(id, error))?
            .with_hub_condition(record.condition)
            .with_experiments(services.config.experiments.clone());
        let backing = Backing::Hub(Box::new(HubBacking::new(record)));
        let session = Session::new(services.derive_session_key(id));
        let mut channel = Channel::new(identity, backing, copy, close_intent, session);
        channel.is_resumed = services.config.has_defect(Defect::NoResume);
        load_refundable_locks(services, &mut channel);
        self.hubs.by_peer.insert((channel.peer_address, id));
        self.hubs.funded.extend(channel.is_funder_end().then_some(id));
        if channel.is_closed() {
            self.hubs.closed.insert(id);
            self.hubs.decided.insert(id);
        } else {
            services.trace_state(&channel, StateCause::Loaded);
        }
        self.hubs.channels.insert(id, channel);
        self.touch(id);
        Ok(id)
    }

    /// Starts the resume of the hub channel `id`, which an earlier boot may have used, unless it is idle at
    /// the hub. The funder's history of sent payments waits for it (S10).
    fn expect_hub_answer(&mut self, services: &mut Services, id: ChannelId) {
        if self[id].is_funder_end()
            && !self[id].is_closed()
            && !self[id].is_resumed
            && !services.config.has_defect(Defect::TrustStoreWithoutHub)
        {
            services.history_verifier.expect_source(Source::Hub(id));
        }
        self.start_hub_resume(id);
    }

    fn start_hub_resume(&mut self, id: ChannelId) {
        let channel = self.touch(id);
        if !channel.is_resumed && channel.needs_resume() {
            channel.request_transmission(Transmission::Snapshot);
        }
    }

    fn create_hub_channel(&mut self, services: &mut Services, funding: &HubFunding<'_>) {
        let record = HubRecord::new(*funding.condition, funding.peer_locator.to_vec());
        let copy = ChannelCopyRecord::new(&record.to_opening());
        let id = self
            .insert_hub_channel(services, record, copy, CloseIntent::None)
            .expect("this node is an end of its reservation");
        let channel = self.touch(id);
        channel.is_dirty = true;
        if funding.is_recovered {
            let is_hub_end = channel.is_hub_end();
            channel.get_hub_mut().expect("it is a hub channel").record.may_be_old = is_hub_end;
            if is_hub_end {
                let is_after_loss = services.history_verifier.get_old_store_boot().is_some();
                self.start_backup_wait(services, id, is_after_loss);
            }
            self.expect_hub_answer(services, id);
        }
    }

    /// Returns whether the last hop `id` of a hub channel has shown this boot all that the hub has signed there (S5).
    fn has_last_hop_answered(&self, id: Option<ChannelId>) -> bool {
        id.is_some_and(|id| self.get(id).is_some() && self.is_caught_up(id))
    }

    /// Returns whether `id` is a hub channel whose copy may be old, and whose last hop has not answered this boot (H5b).
    fn awaits_last_hop(&self, id: ChannelId) -> bool {
        self[id].get_hub().is_some_and(|hub| {
            hub.record.may_be_old && !self.has_last_hop_answered(hub.funding_channel)
        })
    }

    /// Returns whether a lost copy of the store may have ended the funding lock under the hub channel `id` by `time`, and
    /// dropped the proofs of its locks (H6). That takes the funder's close flag (H7), or the expiry (H8).
    pub fn may_have_dropped_proofs(&self, id: ChannelId, time: Timestamp) -> bool {
        let channel = &self[id];
        self.awaits_last_hop(id)
            && (!channel.is_resumed
                || channel.peer_state().is_closing
                || channel.get_hub().is_some_and(|hub| hub.record.condition.expiry <= time))
    }

    /// Creates, updates or closes the hub channel of a routable reservation.
    pub fn sync_hub_channel(&mut self, services: &mut Services, funding: &HubFunding<'_>) {
        let id = services.identity.derive_hub_channel_id(funding.condition);
        if !self.hubs.channels.contains_key(&id) {
            if funding.has_ended {
                return;
            }
            self.create_hub_channel(services, funding);
        }
        let is_confirmed = self[id].is_resumed
            && self.has_last_hop_answered(funding.funding_channel)
            && !self.awaits_backups(id);
        let channel = self.hubs.channels.get_mut(&id).expect("the channel is known");
        let (old_intent, needed_resume) = (channel.close_intent, channel.needs_resume());
        let old = channel.get_hub().expect("it is a hub channel").clone();
        let mut new = old.clone();
        new.is_open = funding.is_open && !funding.has_ended;
        new.funding_channel = funding.funding_channel;
        new.funding_fee = funding.funding_fee;
        new.claim.clone_from(&funding.claim);
        new.record.may_be_old &= !is_confirmed;
        if funding.is_closing {
            channel.close_intent = CloseIntent::Cooperative;
        }
        if channel.is_funder_end()
            && !channel.is_resumed
            && !channel.is_closed()
            && funding.claim.as_ref().is_some_and(|claim| channel.is_behind_claim(claim))
        {
            services.record_history_loss(Source::Hub(id));
        }
        if funding.has_ended && !channel.is_closed() {
            new.record.status = LedgerStatus::Closed(match channel.is_hub_end() {
                true => Outcome::default(),
                false => channel.compute_hub_outcome(funding.claim.as_deref()),
            });
            self.hubs.closed.insert(id);
            self.hubs.decided.insert(id);
            services.history_verifier.verify_source(Source::Hub(id));
        } else if !funding.has_ended && self.hubs.closed.remove(&id) {
            // Both ends of the funding channel have returned to a state with the lock.
            new.record.status = LedgerStatus::Open;
        }
        if new == old && channel.close_intent == old_intent {
            return;
        }
        if channel.is_funder_end() && new.claim != old.claim {
            self.hubs.decided.insert(id);
        }
        channel.is_dirty |= new.record != old.record || channel.close_intent != old_intent;
        // The funder resumes as soon as the hub has the channel, so that the first payment need not.
        let starts_resume = match channel.is_hub_end() {
            true => !needed_resume,
            false => new.is_open && !old.is_open || channel.close_intent != old_intent,
        };
        channel.backing = Backing::Hub(Box::new(new));
        services.announce_channel(self.touch(id));
        if starts_resume {
            self.start_hub_resume(id);
        }
    }

    /// Checks that the hub may forward `lock`, which has arrived on channel `id` at `time` (H4, H5).
    pub fn check_hub_forward(
        &self,
        services: &Services,
        id: ChannelId,
        lock: &Lock,
        time: Timestamp,
    ) -> Result<(), ReleaseCause> {
        let Some(hub) = self[id].get_hub() else { return Ok(()) };
        let has_defect = |defect| services.config.has_defect(defect);
        let is_current =
            !self.awaits_last_hop(id) && !self.awaits_backups(id) && !self[id].is_below_claim();
        let checks_reservation = !has_defect(Defect::HubForwardAfterClose);
        if checks_reservation && lock.deadline.max(time) > hub.record.condition.expiry {
            Err(ReleaseCause::DeadlineTooFar)
        } else if checks_reservation && !hub.is_open
            || !is_current && !has_defect(Defect::HubTrustsOldDisk)
        {
            Err(ReleaseCause::Unreachable)
        } else {
            Ok(())
        }
    }

    /// Returns whether the lock `outgoing` of `channel` forwards one of several locks with its condition on a
    /// hub channel.
    pub fn is_part_of_hub_set(&self, channel: &Channel, outgoing: &Lock) -> bool {
        let source =
            outgoing.get_source(&channel.identity).and_then(|id| self.hubs.channels.get(&id));
        let incoming = source.into_iter().flat_map(|it| it.iter_locks(it.peer_side()));
        incoming.filter(|known| known.lock.condition == outgoing.condition).count() > 1
    }

    /// Once this boot knows of a lost or restored store, makes each channel of which this node is the hub
    /// resume and wait for its last hop, and withdraws the unsigned forwards of their locks (H5).
    pub fn suspend_hub_channels_after_loss(&mut self, services: &Services) {
        let verifier = &services.history_verifier;
        let loss_boot = verifier.get_old_store_boot();
        if self.hubs.noted_loss_boot == loss_boot || !verifier.has_old_store() {
            return;
        }
        self.hubs.noted_loss_boot = loss_boot;
        let open = self.hubs.channels.values().filter(|it| it.is_hub_end() && !it.is_closed());
        let ids = BTreeSet::from_iter(open.map(|channel| channel.id));
        for id in &ids {
            let channel = self.touch(*id);
            channel.get_hub_mut().expect("it is a hub channel").record.may_be_old = true;
            channel.is_dirty = true;
            self.start_hub_resume(*id);
            // A list stays restored until a ledger sync, and its first boot has started the wait.
            if loss_boot == Some(verifier.get_current_boot()) {
                self.start_backup_wait(services, *id, true);
            }
        }
        if ids.is_empty() || services.config.has_defect(Defect::HubTrustsOldDisk) {
            return;
        }
        for id in self.busy.clone() {
            let Channel { identity, queued_locks, .. } = self.touch(id);
            for queued in queued_locks {
                if queued.lock.get_source(identity).is_some_and(|source| ids.contains(&source)) {
                    queued.expires_at = Instant(0);
                }
            }
        }
    }

    /// Keeps the committed `lock` that the hub has released from channel `id`, and closes the channel (H10).
    pub fn keep_released_lock(&mut self, id: ChannelId, index: u64, lock: Arc<Lock>) {
        let channel = self.touch(id);
        let hub = channel.get_hub_mut().expect("it is a hub channel");
        hub.record.released_locks.insert(index, lock);
        self.close_hub_channel(id);
    }

    /// Makes the funder set its close flag on the hub channel `id`. The reservation follows (H7).
    pub fn close_hub_channel(&mut self, id: ChannelId) {
        if self[id].close_intent == CloseIntent::None {
            let channel = self.touch(id);
            channel.close_intent = CloseIntent::Cooperative;
            channel.is_dirty = true;
        }
    }

    /// Lists the hub channels that are not closed, and have changed since the last flush.
    pub fn list_touched_hub_channels(&self) -> Vec<ChannelId> {
        let is_open = |id: &ChannelId| self.hubs.channels.get(id).is_some_and(|it| !it.is_closed());
        self.touched.iter().copied().filter(is_open).collect()
    }

    /// Takes the hub channels that have closed since the last call, or whose funder has seen a new claim.
    pub fn take_decided_hub_channels(&mut self) -> BTreeSet<ChannelId> {
        std::mem::take(&mut self.hubs.decided)
    }

    /// Deletes the closed hub channels to which no forwarded lock refers (C4) and whose voucher no claim can need
    /// (H9), except `kept_ids`.
    pub fn prune_hub_channels(&mut self, services: &mut Services, kept_ids: &BTreeSet<ChannelId>) {
        if self.hubs.closed.is_empty() {
            return;
        }
        let forwards = self.iter().flat_map(|channel| {
            let locks = channel.iter_locks(channel.copy.side).map(|known| known.lock);
            let locks = locks.chain(channel.iter_uncommitted_locks());
            locks.filter_map(|lock| lock.get_source(&channel.identity))
        });
        let referenced = BTreeSet::from_iter(forwards);
        // A downtime of the ledger can postpone the claim expiry (L2).
        let time = services.clock.get_signed_time();
        let is_claimable = |channel: &Channel| {
            channel.is_voucher_needed()
                && channel.get_hub().is_some_and(|hub| {
                    time <= hub.record.condition.get_claim_expiry() + CLAIM_PERIOD
                })
        };
        let is_unused = |id: &ChannelId| {
            !referenced.contains(id)
                && !kept_ids.contains(id)
                && !is_claimable(&self.hubs.channels[id])
        };
        for id in Vec::from_iter(self.hubs.closed.extract_if(.., is_unused)) {
            let channel = self.hubs.channels.remove(&id).expect("the channel is known");
            self.hubs.by_peer.remove(&(channel.peer_address, id));
            self.hubs.funded.remove(&id);
            self.hubs.decided.remove(&id);
            self.touched.remove(&id);
            self.busy.remove(&id);
            self.timers.set(id, None);
            services.outbox.delete(Key::HubChannel(id));
            services.edit_channel_metadata(id, |metadata| metadata.refundable_locks.clear());
            let peer = channel.peer_address;
            if self.iter_with(peer).chain(self.iter_hub_channels_with(peer)).next().is_none() {
                services.clock.forget_peer(peer);
            }
        }
    }
}
