//! Builds, signs, stores and sends what the touched channels have waiting (C1, C4).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use meshpay_base::Instant;
use meshpay_history::StateCause;

use super::refundable::store_refundable_locks;
use super::timing::write_times;
use super::{ChannelSet, store_channel};
use crate::channel::{Channel, RefillOffer, Transmission};
use crate::engine::virtual_channel::find_funding_queue_time;
use crate::engine::{Context, Defect, Effect, Services, Topic};
use crate::funding::FundingLock;
use crate::limits::OFF_LEDGER_MARGIN;
use crate::lock::{ChannelId, Lock, ReleaseCause};
use crate::message::Message;
use crate::route::RoutedLock;
use crate::state::Operation;
use crate::terms::Proof;

/// How often a channel with deferred operations checks whether its peer has become reachable. The
/// interval doubles from the first value to the second.
const REACHABILITY_POLL_INTERVALS: [Duration; 2] =
    [Duration::from_secs(1), Duration::from_secs(10)];

impl ChannelSet {
    /// Touches the channels whose timer has expired.
    pub fn touch_due_channels(&mut self, now: Instant) {
        self.touched.extend(std::iter::from_fn(|| self.timers.pop_due(now)));
    }

    /// Removes the queued locks that have expired, or that their channel can no longer add.
    pub fn take_unviable_locks(&mut self, now: Instant) -> Vec<(Arc<Lock>, ReleaseCause)> {
        let touched = self.touched.clone();
        touched.into_iter().flat_map(|id| self.touch(id).take_unviable_locks(now)).collect()
    }

    /// The same as [`take_unviable_locks`](Self::take_unviable_locks) for funding locks.
    pub fn take_unviable_funding_locks(
        &mut self,
        now: Instant,
    ) -> Vec<(Arc<FundingLock>, ReleaseCause)> {
        let touched = self.touched.clone();
        touched.into_iter().flat_map(|id| self.touch(id).take_unviable_funding_locks(now)).collect()
    }

    /// When the first queued lock expires, deferred operations may be due, or the wait for voucher backups ends.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.timers.get_next().into_iter().chain(self.backups.get_deadline()).min()
    }

    /// Signs each touched channel once.
    pub fn flush(&mut self, services: &mut Services, context: Context<'_>) {
        if std::mem::take(&mut self.has_ledger_work) {
            services.outbox.push(Effect::LedgerSyncNeeded);
        }
        for id in std::mem::take(&mut self.touched) {
            self.propose_list(services, context, id);
            self.poll_hub_reminder(context.now.monotonic, id);
            self.flush_channel(services, context, id);
            self.schedule_channel(context.now.monotonic, id);
        }
    }

    /// Records what the flushed channel `id` waits for, so that no input visits an idle channel.
    fn schedule_channel(&mut self, now: Instant, id: ChannelId) {
        let channel = self.touch(id);
        let needs_slot = channel.can_add_locks() && !channel.queued_locks.is_empty();
        let is_busy = channel.iter_unresolved_locks().next().is_some()
            || channel.iter_locks(channel.peer_side()).any(|known| known.proof.is_none());
        let [min_interval, max_interval] = REACHABILITY_POLL_INTERVALS;
        let deferred_since =
            channel.funding_queue.claims_since.max(find_funding_queue_time(channel));
        let deferred_since = deferred_since.filter(|_| channel.can_propose());
        let poll_at =
            deferred_since.map(|since| now + (now - since).clamp(min_interval, max_interval));
        let ordinary = channel.queued_locks.iter().map(|queued| queued.expires_at);
        let funding = channel.funding_queue.locks.first().map(|(_, expires_at)| *expires_at);
        let reminder = channel.get_hub().and_then(|hub| Some(hub.reminder?.0));
        let slot_expiry = needs_slot.then(|| channel.find_next_slot_expiry(now)).flatten();
        let deadline =
            ordinary.chain([funding, poll_at, reminder, slot_expiry].into_iter().flatten()).min();
        self.timers.set(id, deadline);
        if !needs_slot {
            self.touched.remove(&id);
        }
        if !is_busy {
            self.busy.remove(&id);
        }
    }

    pub(super) fn propose_list(
        &mut self,
        services: &mut Services,
        context: Context<'_>,
        id: ChannelId,
    ) {
        if !self[id].can_propose() {
            return;
        }
        let channel = self.touch(id);
        if services.config.has_defect(Defect::NoRefillOffer) {
            let refill = channel.find_unapplied_refill();
            channel.refill_offer = refill.map(|it| RefillOffer::Endorsed(it, it.signature));
        } else if channel.offer_refill() {
            channel.pending_since = Some(context.now.monotonic);
        }
        let (droppable, nonce) = (self.find_droppable_locks(services, id), services.boot_nonce);
        let (slot_count, now) = (services.config.slot_count, context.now.monotonic);
        let mut list = self.touch(id).take_list(now, droppable.len(), slot_count, nonce);
        self.append_funding_operations(services, context.admission, now, id, &mut list);
        if list.is_empty() {
            return;
        }
        // Locks are dropped only along with other operations, which saves an exchange.
        list.splice(0..0, droppable.iter().map(|index| Operation::Drop { index: *index }));
        let channel = self.touch(id);
        assert!(channel.can_propose(), "only a resumed end that is not frozen signs a list");
        if list.iter().any(|operation| is_hub_payout(channel, operation)) {
            services.outbox.require_new_copy_marker();
        }
        channel.copy.propose(list);
        channel.is_dirty = true;
        channel.pending_since = Some(now);
        channel.request_transmission(Transmission::Update);
        services.trace_signed_locks(channel);
    }

    /// The settled outgoing locks whose proof no upstream channel needs any more (C4, H6).
    pub(super) fn find_droppable_locks(&self, services: &Services, id: ChannelId) -> BTreeSet<u64> {
        let needed_backups = self.find_needed_backups(services, &self[id]);
        let orphaned_backups = self.find_orphaned_backups(services, &self[id]);
        let is_safe = |index: &u64, lock: &Lock| {
            !needed_backups.contains(index) && !self.is_proof_needed(&self[id], lock)
                || orphaned_backups.contains(index)
                || services.config.has_defect(Defect::EarlyDrop)
        };
        let locks = self[id].own_state().locks.iter();
        locks
            .filter(|(index, entry)| {
                entry.proof.as_ref().is_some_and(|proof| {
                    is_safe(index, &entry.lock)
                        && !self.is_proof_displaced(services, &self[id], &entry.lock, proof)
                })
            })
            .map(|(index, _)| *index)
            .collect()
    }

    /// The paid outgoing locks of `channel` whose proof an upstream channel still needs.
    pub fn iter_needed_proofs<'a>(
        &'a self,
        channel: &'a Channel,
    ) -> impl Iterator<Item = (&'a Arc<Lock>, &'a Proof)> {
        let outgoing = channel.iter_locks(channel.copy.side);
        let paid = outgoing.filter_map(|known| Some((known.lock, known.proof?)));
        paid.filter(|(lock, _)| self.is_proof_needed(channel, lock))
    }

    /// Yields the settled outgoing locks of `channel` whose signature cannot reach the payer (M4c).
    pub fn iter_displaced_proofs<'a>(
        &'a self,
        services: &'a Services,
        channel: &'a Channel,
    ) -> impl Iterator<Item = (&'a Arc<Lock>, &'a Proof)> {
        let entries = channel.own_state().locks.values();
        let settled = entries.filter_map(|entry| Some((&entry.lock, entry.proof.as_ref()?)));
        settled.filter(|(lock, proof)| self.is_proof_displaced(services, channel, lock, proof))
    }

    /// Whether the ledger has paid the incoming lock of `outgoing` with another signature than that of `proof`,
    /// and this node may still have to file `proof`. A sync after the claim expiry can be the first to show that.
    fn is_proof_displaced(
        &self,
        services: &Services,
        channel: &Channel,
        outgoing: &Lock,
        proof: &Proof,
    ) -> bool {
        let Some(reference) = outgoing.get_reference(&channel.identity) else { return false };
        let upstream = self.channels.get(&reference.channel).filter(|it| it.is_closed());
        let mut incoming = upstream.into_iter().flat_map(|it| it.iter_locks(it.peer_side()));
        incoming.any(|known| {
            known.index == reference.index && known.proof.is_some_and(|it| it != proof)
        }) && services.clock.get_signed_time() <= outgoing.get_claim_expiry() + OFF_LEDGER_MARGIN
            && !services.config.has_defect(Defect::DropDisplacedProof)
    }

    /// Whether `outgoing` has an incoming lock that is not known to be resolved for good.
    fn is_proof_needed(&self, channel: &Channel, outgoing: &Lock) -> bool {
        outgoing.get_reference(&channel.identity).is_some_and(|reference| {
            !self.get(reference.channel).is_some_and(|upstream| {
                // The stored voucher of an idle hub channel covers the settlement without a resume (H6).
                (upstream.is_resumed || upstream.is_closed() || upstream.is_hub_end())
                    && upstream.is_resolution_countersigned(reference.index)
            })
        })
    }

    fn flush_channel(&mut self, services: &mut Services, context: Context<'_>, id: ChannelId) {
        let channel = self.touch(id);
        store_refundable_locks(services, channel);
        let is_dirty = std::mem::take(&mut channel.is_dirty);
        if is_dirty {
            channel.copy.sign(&services.identity);
        }
        let peer = channel.peer_address;
        if channel.has_outdated_reading
            && (channel.transmission != Transmission::None || context.admission.is_reachable(peer))
        {
            channel.request_transmission(Transmission::Snapshot);
        }
        let mut message = channel.take_message(|| context.admission.is_reachable(peer));
        if let Some(message) = &mut message {
            write_times(channel, &services.clock, context.now, message);
        }
        let topic = channel.expects_reply().then_some(Topic::Channel(id));
        if is_dirty {
            store_channel(&mut services.outbox, channel);
            services.announce_channel(channel);
            if channel.is_resumed && !(channel.get_hub().is_some() && channel.is_closed()) {
                services.trace_state(channel, StateCause::Updated);
            }
        }
        if let Some(Message::Handshake(handshake)) = &mut message {
            let signer = self.find_refill_signer(services, id);
            handshake.refill_answer = self.touch(id).answer_refill_offer(signer).map(Box::new);
        }
        if let Some(message) = message {
            services.send_on_channel(&self[id], message, topic);
        }
    }
}

/// Whether `operation` on `channel` redeems or ends a reservation of which this node is the hub. A copy of the store
/// from before it would forward that money again (H5).
fn is_hub_payout(channel: &Channel, operation: &Operation) -> bool {
    let (Operation::Redeem { index, .. } | Operation::End { index, .. }) = operation else {
        return false;
    };
    channel.peer_state().funding.get(*index).is_some_and(|entry| {
        entry.lock.condition.is_routable() && entry.lock.get_next_hop(&channel.identity).is_none()
    })
}
