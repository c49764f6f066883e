//! Starts closes, and decides after each ledger sync how far each has come (C5, L4, L8).

use std::collections::BTreeSet;

use meshpay_base::{Address, Timestamp};

use super::ChannelSet;
use crate::channel::{Channel, CloseIntent, Transmission, adds_funding_lock};
use crate::engine::{Defect, Effect, Services, Topic};
use crate::keys::NodeKey;
use crate::ledger::{Consent, Fences};
use crate::limits::{GRACE_PERIOD_RANGE, OFF_LEDGER_MARGIN};
use crate::lock::ChannelId;
use crate::message::{Message, Snapshot, Update};
use crate::route::RoutedLock;
use crate::state::Side;
use crate::view::Refusal;

impl ChannelSet {
    /// Asks for the close of channel `id`. With `force` it starts a dispute window.
    pub fn close_channel(&mut self, id: ChannelId, force: bool) -> Result<(), Refusal> {
        if !self.channels.contains_key(&id) {
            return Err(Refusal::UnknownChannel(id));
        }
        let channel = self.touch(id);
        let intent = if force { CloseIntent::Unilateral } else { CloseIntent::Cooperative };
        channel.close_intent = channel.close_intent.max(intent);
        channel.is_dirty = true;
        self.has_ledger_work = true;
        Ok(())
    }

    /// The closing channels that have changed since the last flush.
    pub fn list_touched_closing_channels(&self) -> Vec<ChannelId> {
        let is_closing = |id: &ChannelId| self.channels.get(id).is_some_and(Channel::is_closing);
        self.touched.iter().copied().filter(is_closing).collect()
    }

    pub fn set_consent(&mut self, id: ChannelId, consent: Consent, ledger_time: Timestamp) {
        let channel = self.touch(id);
        assert!(channel.consent <= Some(consent), "a consent never falls");
        (channel.consent, channel.consent_since) = (Some(consent), Some(ledger_time));
    }

    /// Takes over the ledger's `fences` of channel `id`, whose listing must be at least as new as they
    /// are. Returns whether that is the first fence of this boot (L10).
    pub fn set_ledger_fence(&mut self, services: &Services, id: ChannelId, fences: Fences) -> bool {
        let Some(channel) = self.channels.get_mut(&id) else { return false };
        channel.ledger_fence = fences[channel.copy.side];
        channel.ledger_fence == Some(services.boot_nonce)
            && std::mem::take(&mut channel.needs_fence)
    }

    /// Whether the ledger will honour a committed lock on channel `id`. If not, no refund can end the
    /// lock either, so the next sync freezes the channel (L8).
    pub fn check_enforceable(&mut self, id: ChannelId) -> bool {
        let is_enforceable = self[id].can_enforce_locks();
        if !is_enforceable && !self[id].has_unenforceable_commit && !self[id].is_frozen() {
            self.touch(id).has_unenforceable_commit = true;
            self.has_ledger_work = true;
        }
        is_enforceable
    }

    /// Advances every close after a sync at `ledger_time`, and forces that of each channel with a lock
    /// that nears its claim expiry, and of each in `due_ids`. Such a channel is only frozen if its state is
    /// [known to be old](is_state_rolled_back). The caller stores the consents before the next sync.
    /// `is_forwarded` tells whether a gateway has carried the sync.
    pub fn advance_closes(
        &mut self,
        services: &mut Services,
        ledger_time: Timestamp,
        due_ids: &BTreeSet<ChannelId>,
        is_forwarded: bool,
    ) {
        let mut next_hops = None;
        for id in Vec::from_iter(self.iter().filter(|it| !it.is_closed()).map(|it| it.id)) {
            let channel = &self[id];
            let is_rolled_back = is_state_rolled_back(services, channel);
            let is_expiring = (due_ids.contains(&id)
                || (channel.find_first_claim_expiry())
                    .is_some_and(|expiry| expiry <= ledger_time + OFF_LEDGER_MARGIN))
                && !(is_rolled_back && services.config.has_defect(Defect::NoOldStateFreeze));
            // A consent would freeze the channel, and its lock would need another window (L9c).
            let is_deferred = is_forwarded
                && !is_expiring
                && channel.can_defer_consent(ledger_time)
                && has_lock_in_grace_period(channel, ledger_time)
                && !services.config.has_defect(Defect::NoDeferredConsent);
            let consent = if is_expiring {
                Some(Consent::Full)
            } else if is_deferred {
                None
            } else {
                let is_awaited = channel.is_closing()
                    && self.is_awaited(
                        channel,
                        next_hops.get_or_insert_with(|| self.list_next_hops()),
                    );
                channel.choose_consent(ledger_time, is_awaited)
            };
            if is_deferred != channel.is_consent_deferred {
                self.touch(id).is_consent_deferred = is_deferred;
                services.outbox.push(Effect::ChannelChanged(self[id].peer_address));
            }
            // A window would pay an old state if the peer is away. The freeze alone keeps the locks safe (L8c).
            let force = !is_rolled_back || services.config.has_defect(Defect::ForceOldState);
            let intent = if force { CloseIntent::Unilateral } else { CloseIntent::Cooperative };
            if is_expiring && self[id].close_intent < intent {
                self.close_channel(id, force).expect("the channel is known");
            }
            if let Some(consent) = consent.filter(|_| consent != self[id].consent) {
                self.set_consent(id, consent, ledger_time);
                self.announce_close(services, id);
                services.outbox.push(Effect::ChannelChanged(self[id].peer_address));
            }
            self.request_submission(services, id, ledger_time);
        }
    }

    /// Sends a notice if both ends of channel `id` have asked for its close, a lock keeps its state from
    /// becoming final, and the peer has not submitted. A peer without the ledger then syncs through this
    /// end, which has just reached it (L9). Its submission freezes the channel, so a lock first gets its grace period.
    fn request_submission(
        &mut self,
        services: &mut Services,
        id: ChannelId,
        ledger_time: Timestamp,
    ) {
        let (channel, state) = (&self[id], &self[id].copy.state);
        let is_waiting = state.sides.iter().all(|side| side.is_closing) && !state.is_final();
        if is_waiting && !channel.is_frozen() && !channel.has_peer_submitted() {
            self.touch(id).consent_since.get_or_insert(ledger_time);
            if !self[id].is_resolving_directly(ledger_time)
                && !has_lock_in_grace_period(&self[id], ledger_time)
            {
                self.send_close_notice(services, id);
            }
        }
    }

    /// Whether a lock is open on `channel`, or an incoming lock of another channel continues on it.
    fn is_awaited(&self, channel: &Channel, next_hops: &BTreeSet<Address>) -> bool {
        channel.has_unresolved_lock()
            || self.iter_funding_locks_toward(channel.peer_address).next().is_some()
            || next_hops.contains(&channel.peer_address)
    }

    /// The nodes to which the incoming locks without a proof continue.
    fn list_next_hops(&self) -> BTreeSet<Address> {
        let hops = self.iter_busy().flat_map(|channel| {
            let open = channel.iter_locks(channel.peer_side()).filter(|it| it.proof.is_none());
            open.filter_map(|known| known.lock.get_next_hop(&channel.identity))
        });
        hops.map(|hop| hop.node).collect()
    }

    /// Sends each final state (C5) again. A peer that has had it paid out answers with a notice (L9).
    pub fn repeat_final_states(&mut self) {
        let is_final = |it: &&Channel| it.copy.state.is_final() && !it.is_frozen();
        for id in Vec::from_iter(self.iter().filter(is_final).map(|it| it.id)) {
            self.touch(id).request_transmission(Transmission::Update);
        }
    }

    /// Notes that `sender` no longer uses channel `id`, so that the ledger has an update on it.
    pub fn handle_close_notice(&mut self, services: &mut Services, sender: NodeKey, id: ChannelId) {
        let is_new =
            |it: &&Channel| it.peer().key == sender && !it.has_close_notice && !it.is_closed();
        if self.channels.get(&id).filter(is_new).is_some() {
            self.touch(id).has_close_notice = true;
            self.has_ledger_work = true;
            services.outbox.push(Effect::ChannelChanged(sender.to_address()));
        }
    }

    pub(super) fn send_close_notice(&self, services: &mut Services, id: ChannelId) {
        let channel = &self[id];
        let topic = self.repeats_close_notice(id).then_some(Topic::Channel(id));
        services.send_to(channel.peer().key, &[], Message::CloseNotice(id), topic);
    }

    /// Whether the payout of channel `id`, or a lock on it, waits for a peer that may not know of the close (L9).
    pub(super) fn repeats_close_notice(&self, id: ChannelId) -> bool {
        self.channels.get(&id).is_some_and(|channel| {
            channel.consent == Some(Consent::Full) && !channel.is_closed()
                || channel.holds_up_lock()
        })
    }

    /// Starts to repeat the notice of channel `id`, if the close waits for its peer.
    pub fn announce_close(&self, services: &mut Services, id: ChannelId) {
        if self.repeats_close_notice(id) {
            self.send_close_notice(services, id);
        }
    }

    /// Whether channel `id` may merge `update`, which is part of `snapshot` in a resume. An end that only
    /// refunds leaves funding locks to the ledger, since a beneficiary never releases one (V2).
    pub(super) fn check_mergeable(
        &mut self,
        services: &mut Services,
        id: ChannelId,
        update: &Update,
        snapshot: Option<&Snapshot>,
    ) -> bool {
        let has_funding = || {
            adds_funding_lock([&update.last_list, &update.pending_list])
                || snapshot.is_some_and(|Snapshot { evidence, .. }| {
                    adds_funding_lock([&evidence.list])
                        || evidence.state.sides.iter().any(|side| !side.funding.is_empty())
                })
        };
        let is_mergeable = !self[id].is_refund_only() || !has_funding();
        if !is_mergeable {
            self.send_close_notice(services, id);
            if snapshot.is_some() && self[id].close_intent == CloseIntent::None {
                // This is the resume for which a withheld consent waits, so no other will come (L8).
                self.close_channel(id, false).expect("the channel is known");
            }
        }
        is_mergeable && self.check_refills(services, id, update)
    }
}

/// Whether the store was found old or copied, and `channel` has not resumed since.
fn is_state_rolled_back(services: &Services, channel: &Channel) -> bool {
    let resumed_boot = services.get_channel_metadata(channel.id).resumed_boot;
    !channel.is_resumed && resumed_boot < services.history_verifier.get_rollback_boot()
}

/// Whether an open lock of `channel` is within its shortest default grace period at `ledger_time`. Its
/// payer may still return, or its payee release it (P11).
fn has_lock_in_grace_period(channel: &Channel, ledger_time: Timestamp) -> bool {
    let mut locks = Side::BOTH.into_iter().flat_map(|side| channel.iter_locks(side));
    locks.any(|it| it.proof.is_none() && ledger_time < it.lock.deadline + GRACE_PERIOD_RANGE[0])
}
