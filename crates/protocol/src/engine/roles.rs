//! Passes what happens on a channel to the role that it concerns: payer, payee, relay, or the
//! virtual channels.

use std::collections::BTreeSet;

use super::channel_set::{ChannelChange, HintsById, find_hints};
use super::payee::Payee;
use super::payer::Payer;
use super::recovery::history_verifier::Source;
use super::relay::Relay;
use super::virtual_channel::{Change, Event, VirtualChannels};
use super::{Effect, Scope};
use crate::channel::{FundingEvent, FundingStep, LockEvent, LockStep, Resolution};
use crate::lock::{ChannelId, Lock, LockReference, ReleaseCause};
use crate::message::LockFingerprint;
use crate::records::Activity;
use crate::route::{ReleaseReason, RoutedLock};
use crate::store::StoreError;

/// The components that offer and resolve locks. The ends of a virtual channel pay and are paid
/// through the methods of `payer` and `payee`; no component can reach the state of another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Roles {
    pub payer: Payer,
    pub payee: Payee,
    pub relay: Relay,
    pub virtual_channels: VirtualChannels,
}

impl Roles {
    pub fn handle_channel_change(
        &mut self,
        scope: &mut Scope<'_>,
        change: ChannelChange,
        hints_by_id: &HintsById,
    ) -> Result<(), StoreError> {
        if scope.channels[change.id].get_hub().is_some() {
            return self.handle_hub_change(scope, change, hints_by_id);
        }
        let ChannelChange { id, events, funding_events, is_adopted, is_recovery, has_new_fence } =
            change;
        if is_adopted {
            scope.services.record_history_loss(Source::Channel(id));
            scope.channels.suspend_hub_channels_after_loss(scope.services);
            self.payee.forget_locks(scope, id)?;
            if scope.channels[id].own_state().is_closing {
                // The lost copy may have been the only one that asked the ledger for the close.
                scope.channels.close_channel(id, false).expect("the channel is known");
            }
        }
        for event in events {
            self.handle_lock_event(scope, id, event, is_recovery, hints_by_id)?;
        }
        let identity = scope.services.identity.clone();
        let is_own_end = |event: &&FundingEvent| event.ends_own_lock(&identity);
        let own_ends = funding_events.iter().filter(is_own_end);
        let ended_indices: BTreeSet<u64> = own_ends.map(|event| event.index).collect();
        for event in funding_events {
            scope.services.trace_funding_event(&scope.channels[id], &event);
            // The funder reads the newest state, and would find its lock gone without the reason.
            if event.is_outgoing && ended_indices.contains(&event.index) && !is_own_end(&&event) {
                continue;
            }
            // An earlier boot may have forwarded such a lock, so it is reported as recovered (S4).
            if !is_recovery || event.step != FundingStep::Added {
                self.handle_virtual_event(scope, Event::LockChanged(id, &event))?;
            }
        }
        if is_recovery {
            let channel = &scope.channels[id];
            scope.services.trace_resume(channel);
            scope.services.outbox.push(Effect::ChannelChanged(channel.peer_address));
            self.reconcile_own_locks(scope, id)?;
        }
        if has_new_fence {
            self.payee.handle_deferred_secrets(scope, id)?;
        }
        let peers =
            (is_recovery || has_new_fence).then(|| self.relay.reconcile_locks(scope, &[id]));
        self.payee.finish_resolved_locks(scope, id)?;
        self.payee.record_channel_answer(scope, id);
        let change = match &peers {
            Some(peers) if is_recovery => Change::Resumed(id, peers),
            Some(peers) => Change::Fenced(peers),
            None if scope.channels[id].is_closing() => Change::ClosingUpdated,
            None => return Ok(()),
        };
        self.reconcile_virtual_channels(scope, change)
    }

    pub fn handle_virtual_event(
        &mut self,
        scope: &mut Scope<'_>,
        event: Event<'_>,
    ) -> Result<(), StoreError> {
        self.virtual_channels.handle_event(scope, &mut self.payer, &mut self.payee, event)?;
        self.finish_hub_payments(scope)
    }

    pub fn reconcile_virtual_channels(
        &mut self,
        scope: &mut Scope<'_>,
        change: Change<'_>,
    ) -> Result<(), StoreError> {
        self.virtual_channels.reconcile(scope, &mut self.payer, &mut self.payee, change)?;
        self.finish_hub_payments(scope)
    }

    pub(super) fn handle_lock_event(
        &mut self,
        scope: &mut Scope<'_>,
        channel: ChannelId,
        event: LockEvent,
        is_recovery: bool,
        hints_by_id: &HintsById,
    ) -> Result<(), StoreError> {
        scope.services.trace_lock_event(&scope.channels[channel], &event);
        let LockEvent { is_outgoing, index, lock, step } = event;
        let reference = LockReference { channel, index };
        if !is_outgoing && !matches!(step, LockStep::Added) {
            self.relay.forget_lock(reference, &lock);
        }
        match (is_outgoing, step) {
            (true, LockStep::Settled(proof)) => {
                match lock.get_reference(&scope.services.identity) {
                    Some(incoming) => {
                        scope.channels.resolve_lock(incoming, &lock, Resolution::Settle(proof))
                    }
                    None => self.payer.save_settled_payment(scope, &lock, &proof)?,
                }
            }
            (true, LockStep::Released(reason)) => {
                let reason = lock.as_reports().wrap_report(&scope.services.identity, reason);
                self.handle_release(scope, &lock, reason, true)
            }
            (false, LockStep::Added)
                if !is_recovery && scope.channels[channel].is_refund_only() =>
            {
                scope.channels.release_lock(reference, &lock, ReleaseCause::UnknownPeer);
            }
            (false, LockStep::Added) if !is_recovery => {
                let lock_hints = find_hints(hints_by_id, &scope.services.clock, scope.now, &lock);
                match lock.get_next_hop(&scope.services.identity) {
                    Some(_) => self.relay.forward_lock(scope, reference, &lock, lock_hints),
                    // `follow_hub_channels` releases it.
                    None if scope.channels[channel].is_hub_end() => {}
                    None => {
                        self.payee.track_lock(scope, reference, &lock, Some(lock_hints.deadline))?
                    }
                }
            }
            (false, LockStep::Settled(_)) => {
                let hop = lock.get_next_hop(&scope.services.identity);
                if let Some(fee) = hop.map(|hop| hop.fee).filter(|fee| fee.0 > 0) {
                    scope.append_history(Activity::FeeEarned { fee });
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Acts on the end of the outgoing `lock`, which the peer released if it `was_signed`.
    fn handle_release(
        &mut self,
        scope: &mut Scope<'_>,
        lock: &Lock,
        reason: ReleaseReason,
        was_signed: bool,
    ) {
        match lock.get_reference(&scope.services.identity) {
            Some(incoming) => {
                scope.channels.resolve_lock(incoming, lock, Resolution::Release(reason));
                scope.channels.mark_refundable(incoming, LockFingerprint::new(lock));
            }
            None => self.payer.handle_attempt_released(scope, lock, reason, was_signed),
        }
    }

    /// Gives up the queued locks that can no longer be signed.
    pub fn withdraw_unviable_locks(&mut self, scope: &mut Scope<'_>) {
        scope.channels.touch_due_channels(scope.now.monotonic);
        for (lock, cause) in scope.channels.take_unviable_locks(scope.now.monotonic) {
            let reason = lock.as_reports().create_report(&scope.services.identity, cause);
            self.handle_release(scope, &lock, reason, false);
        }
        for (lock, cause) in scope.channels.take_unviable_funding_locks(scope.now.monotonic) {
            let event = Event::LockWithdrawn(lock, cause);
            self.handle_virtual_event(scope, event).expect("a withdrawal reads no record");
        }
    }

    /// Derives from the states of the channels `ids` everything that lock events would have caused.
    pub fn reconcile_channels(
        &mut self,
        scope: &mut Scope<'_>,
        ids: &[ChannelId],
    ) -> Result<(), StoreError> {
        for id in ids {
            self.reconcile_own_locks(scope, *id)?;
            self.payee.handle_deferred_secrets(scope, *id)?;
        }
        self.payee.invoices.expire_unpayable(scope);
        let peers = self.relay.reconcile_locks(scope, ids);
        self.reconcile_virtual_channels(scope, Change::Unknown(&peers))
    }

    /// Reconciles the locks on channel `id` of which this node is the payer or the payee.
    fn reconcile_own_locks(
        &mut self,
        scope: &mut Scope<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        for event in scope.channels.list_recovered_funding_locks(id) {
            self.handle_virtual_event(scope, Event::LockChanged(id, &event))?;
        }
        scope.verify_store_by_channel(id);
        self.payer.save_settled_payments(scope, id)?;
        self.payee.recover_locks(scope, id)?;
        self.payee.finish_resolved_locks(scope, id)
    }
}
