//! Finishes a close when only one end of the channel reaches the ledger (L9).
//!
//! ```text
//! A, frozen ------------- close notice --------------> B, whose sync fails
//! A         <--- B's signed submission and consent --- B freezes too
//! A syncs with the ledger with them
//! A         ----- the ledger's signed outcome -------> B resolves its locks by it
//! A         <--- B's fence, settlements and releases -- B
//! ```
//!
//! A can only withhold these messages, and B goes on trying to reach the ledger itself.

use std::collections::BTreeMap;

use super::{LedgerClient, update_listing};
use crate::channel::Channel;
use crate::codec::{Digest, encode, hash};
use crate::engine::ledger_actions::list_channel_actions;
use crate::engine::roles::Roles;
use crate::engine::{Effect, Scope};
use crate::funding::FundingSet;
use crate::keys::{NodeKey, Signature};
use crate::ledger::{
    AccountView, Action, Attestation, ChannelStatement, CloseActions, CloseResult, Consent,
    LedgerStatus, ListedChannel, Outcome, Signable, Signed,
};
use crate::limits::MAX_SYNC_REQUEST_BYTES;
use crate::lock::ChannelId;
use crate::message::Message;
use crate::store::StoreError;

/// The closes in which this node syncs for its peer, or its peer for this node. A boot loses them, and
/// the next failed sync starts them again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(in crate::engine) struct CloseProxy {
    /// The channels whose peer acts for this node, with the hash of the actions last sent to it.
    sent: BTreeMap<ChannelId, Option<Digest>>,
    received: BTreeMap<ChannelId, ReceivedActions>,
    /// Whether the last sync failed. The next one then omits oversized actions, so that they cannot keep
    /// this node's own from crossing a slow uplink.
    has_sync_failed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct ReceivedActions {
    signed: Signed<CloseActions>,
    /// Of the result last sent to the peer.
    answer: Option<Signature>,
}

fn is_oversized(signed: &Signed<CloseActions>) -> bool {
    signed.body.encoded_actions.len() > MAX_SYNC_REQUEST_BYTES
}

impl CloseProxy {
    /// Turns to the peer of each channel whose locks wait for the ledger. A peer that has sent a notice
    /// signs nothing more, so this end freezes the channel too. Returns whether a consent changed.
    fn handle_sync_failure(&mut self, scope: &mut Scope<'_>) -> bool {
        self.has_sync_failed = true;
        let is_waiting = |it: &&Channel| {
            (it.has_close_notice || it.is_frozen()) && !it.is_closed()
                || it.awaits_ledger()
                || it.is_closed() && scope.channels.is_queried(it.peer_address)
        };
        self.sent = scope.channels.iter().filter(is_waiting).map(|it| (it.id, None)).collect();
        let unfrozen = self.sent.keys().filter(|id| {
            !scope.channels[**id].is_closed() && scope.channels[**id].consent != Some(Consent::Full)
        });
        let (ids, time) = (Vec::from_iter(unfrozen), scope.services.clock.get_signed_time());
        ids.iter().for_each(|id| scope.channels.set_consent(**id, Consent::Full, time));
        !ids.is_empty()
    }

    /// Sends each peer that acts for this node the actions that it does not have yet.
    pub fn send_actions(&mut self, scope: &mut Scope<'_>) {
        for (id, last_digest) in &mut self.sent {
            let channel = &scope.channels[*id];
            let encoded_actions = encode(&list_channel_actions(scope.services, channel));
            let digest = hash("close-actions", &encoded_actions);
            if last_digest.replace(digest) != Some(digest) {
                let actions = CloseActions {
                    channel: *id,
                    boot_nonce: scope.services.boot_nonce,
                    encoded_actions,
                };
                let signed = Box::new(Signed::sign(&scope.services.identity, actions));
                scope.services.send_to(
                    channel.peer().key,
                    &[],
                    Message::CloseActions(signed),
                    None,
                );
            }
        }
    }

    /// Takes the actions of `sender` to the ledger. Together, all peers get the room of one sync, and
    /// one at a time may send actions that exceed it by themselves.
    pub fn handle_actions(
        &mut self,
        scope: &mut Scope<'_>,
        sender: NodeKey,
        signed: Signed<CloseActions>,
    ) {
        let id = signed.body.channel;
        let is_peer = scope.channels.get(id).is_some_and(|channel| channel.peer().key == sender);
        if !is_peer || signed.signer != sender || !signed.verify() {
            return scope
                .services
                .reject_message("the close actions are not signed by the channel's peer");
        }
        scope.channels.handle_close_notice(scope.services, sender, id);
        self.received.remove(&id);
        let mut others = self.received.values().map(|it| &it.signed);
        let has_capacity = if is_oversized(&signed) {
            !others.any(is_oversized)
        } else {
            let all = others.filter(|it| !is_oversized(it)).chain([&signed]);
            all.map(|it| it.body.encoded_actions.len()).sum::<usize>() <= MAX_SYNC_REQUEST_BYTES
        };
        if has_capacity {
            self.received.insert(id, ReceivedActions { signed, answer: None });
            scope.services.outbox.push(Effect::LedgerSyncNeeded);
        }
    }

    pub fn iter_forwards(&self) -> impl Iterator<Item = Action> {
        let all = self.received.values().map(|it| &it.signed);
        all.filter(|it| !self.has_sync_failed || !is_oversized(it))
            .map(|it| Action::Forward(Box::new(it.clone())))
    }

    /// Passes the new results in `view` on, and acts for this node itself again.
    pub fn handle_view(&mut self, scope: &mut Scope<'_>, view: &AccountView) {
        self.sent.clear();
        self.has_sync_failed = false;
        for result in &view.close_results {
            let id = result.body.channel;
            let Some(received) = self.received.get_mut(&id) else { continue };
            if received.answer.replace(result.signature) != Some(result.signature) {
                let message = Message::CloseResult(Box::new(result.clone()));
                scope.services.send_to(received.signed.signer, &[], message, None);
            }
            if !scope.channels[id].awaits_ledger() {
                self.received.remove(&id);
            }
        }
    }
}

impl LedgerClient {
    pub fn handle_sync_failure(&mut self, scope: &mut Scope<'_>) {
        scope.channels.repeat_final_states();
        if self.proxy.handle_sync_failure(scope) {
            self.store_channel_list(scope);
        }
    }

    /// Sends `peer` the ledger's statement of each of their closed channels that has a pending lock (S9).
    pub fn send_closed_channels(&self, scope: &mut Scope<'_>, peer: NodeKey) {
        for channel in scope.channels.iter_with(peer.to_address()) {
            if channel.peer().key == peer && channel.awaits_ledger() {
                let statement = self.statements.build_statement(channel);
                if statement.close.is_some() {
                    scope.services.send_to(
                        peer,
                        &[],
                        Message::ClosedChannel(Box::new(statement)),
                        None,
                    );
                }
            }
        }
    }

    /// Takes over the outcome in a `statement` from the channel peer. It may be older than this boot, so
    /// the channel's pending locks still wait for a sync or a [`CloseResult`].
    pub fn handle_closed_channel(
        &mut self,
        scope: &mut Scope<'_>,
        roles: &mut Roles,
        statement: ChannelStatement,
    ) -> Result<(), StoreError> {
        let (id, statement_id) = (statement.get_opening().to_channel_id(), statement.to_id());
        self.handle_certificate(scope, roles, statement.certificate)?;
        let Some((outcome, attestation)) = statement.close.filter(|(outcome, attestation)| {
            attestation.body.statement_id == statement_id
                && outcome.funding.iter().all(FundingSet::is_complete)
                && self.is_signed_by_ledger(scope, id, attestation)
        }) else {
            scope
                .services
                .reject_message("the statement has no outcome that the ledger has signed");
            return Ok(());
        };
        if scope.channels.get(id).is_none_or(Channel::is_closed) {
            return Ok(());
        }
        self.adopt_outcome(scope, id, outcome, Some(&attestation))?;
        scope.verify_store_by_close(id, attestation.body.submitted_ranks);
        scope.services.outbox.push(Effect::LedgerSyncNeeded);
        roles.reconcile_channels(scope, &[id])
    }

    /// Whether `signed`, which is about channel `id`, has the ledger's valid signature. A restored node that
    /// does not know its ledger's key trusts the signer from which it took the channel (S9).
    fn is_signed_by_ledger<T: Signable>(
        &self,
        scope: &Scope<'_>,
        id: ChannelId,
        signed: &Signed<T>,
    ) -> bool {
        let certifier = scope.channels.get(id).map(|it| it.get_listing().certificate.signer);
        Some(signed.signer) == self.key.or(certifier) && signed.verify()
    }

    /// Stores the verified `outcome` of the known channel `id` if it is newer, and its `attestation`.
    fn adopt_outcome(
        &mut self,
        scope: &mut Scope<'_>,
        id: ChannelId,
        outcome: Outcome,
        attestation: Option<&Signed<Attestation>>,
    ) -> Result<(), StoreError> {
        let (channel, status) = (&scope.channels[id], LedgerStatus::Closed(outcome));
        let is_newer = status.is_newer_than(channel.get_status());
        if is_newer {
            self.record_later_payout(channel.copy.side, channel.get_status(), &status);
            let certificate = channel.get_listing().certificate.clone();
            update_listing(scope, ListedChannel::new(certificate, status))?;
            self.statements.mark_overtaken(id);
        }
        if attestation.is_some_and(|it| self.statements.insert_attestation(&scope.channels[id], it))
            || is_newer
        {
            self.store_channel_list(scope);
        }
        Ok(())
    }

    /// Takes over an outcome that the ledger signed and the channel peer passed on.
    pub fn handle_close_result(
        &mut self,
        scope: &mut Scope<'_>,
        roles: &mut Roles,
        signed: Signed<CloseResult>,
    ) -> Result<(), StoreError> {
        if !self.is_signed_by_ledger(scope, signed.body.channel, &signed) {
            scope.services.reject_message("the close result is not signed by the ledger");
            return Ok(());
        }
        let CloseResult {
            channel: id,
            outcome,
            submitted_ranks,
            is_newest,
            boot_nonce,
            fences,
            attestation,
        } = signed.body;
        let Some(peer) = scope.channels.get(id).map(|it| it.peer_address) else { return Ok(()) };
        self.adopt_outcome(scope, id, outcome, attestation.as_ref())?;
        if boot_nonce == scope.services.boot_nonce {
            scope.channels.mark_outcome_current(id);
            if is_newest {
                scope.channels.mark_peer_complete(peer);
            }
        }
        // Results arrive in any order, and none is newer than one with this boot's fence.
        if scope.channels[id].ledger_fence != Some(scope.services.boot_nonce) {
            scope.channels.set_ledger_fence(scope.services, id, fences);
        }
        scope.verify_store_by_close(id, submitted_ranks);
        roles.reconcile_channels(scope, &[id])
    }
}
