//! Exchanges the ledger's statements of closed channels with the channel peer (S9c).

use super::{LedgerClient, update_listing};
use crate::amount::Amount;
use crate::channel::Channel;
use crate::engine::roles::Roles;
use crate::engine::{Defect, Effect, Scope, Services};
use crate::funding::FundingSet;
use crate::keys::NodeKey;
use crate::ledger::{
    Attestation, ChannelStatement, Claim, LedgerStatus, ListedChannel, Outcome, Signed,
};
use crate::lock::ChannelId;
use crate::message::Message;
use crate::store::StoreError;

impl LedgerClient {
    /// Sends `peer` the ledger's statement of each of their closed channels that has a pending lock or a backup (S9c).
    pub fn send_closed_channels(&self, scope: &mut Scope<'_>, peer: NodeKey) {
        for channel in scope.channels.iter_with(peer.to_address()) {
            if channel.peer().key == peer && (channel.awaits_ledger() || has_peer_backup(channel)) {
                self.send_statement(scope.services, channel);
            }
        }
    }

    /// Answers a handshake of `peer` on channel `id` with the ledger's statement, if its outcome holds a backup (H6e).
    pub fn send_closed_backups(&self, scope: &mut Scope<'_>, peer: NodeKey, id: ChannelId) {
        let channel = scope.channels.get(id);
        if let Some(channel) = channel.filter(|it| it.peer().key == peer && has_peer_backup(it)) {
            self.send_statement(scope.services, channel);
        }
    }

    fn send_statement(&self, services: &mut Services, channel: &Channel) {
        let statement = self.statements.build_statement(channel);
        if statement.close.is_some() {
            let message = Message::ClosedChannel(Box::new(statement));
            services.send_to(channel.peer().key, &[], message, None);
        }
    }

    /// Takes over the outcome in a `statement` from the channel peer. It may be older than this boot, so
    /// the channel's pending locks still wait for a sync.
    pub fn handle_closed_channel(
        &mut self,
        scope: &mut Scope<'_>,
        roles: &mut Roles,
        sender: NodeKey,
        statement: ChannelStatement,
    ) -> Result<(), StoreError> {
        let (id, statement_id) = (statement.get_opening().to_channel_id(), statement.to_id());
        self.handle_certificate(scope, roles, sender, statement.certificate)?;
        let Some((outcome, attestation)) = statement.close.filter(|(outcome, attestation)| {
            attestation.body.statement_id == statement_id
                && outcome.funding.iter().all(FundingSet::is_complete)
                && self.is_signed_by_ledger(scope, id, attestation)
                && scope.channels.get(id).is_none_or(|it| {
                    self.is_outcome_backed(it, outcome)
                        || scope.services.config.has_defect(Defect::TrustCertifiedOutcome)
                })
        }) else {
            scope
                .services
                .reject_message("the statement has no outcome that the ledger has signed");
            return Ok(());
        };
        if scope.channels.get(id).is_none_or(Channel::is_closed) {
            return Ok(());
        }
        self.adopt_outcome(scope, id, outcome, &attestation)?;
        scope.verify_store_by_close(id, attestation.body.submitted_ranks);
        scope.services.outbox.push(Effect::LedgerSyncNeeded);
        roles.reconcile_channels(scope, &[id])
    }

    /// Whether `signed`, which is about channel `id`, has the ledger's valid signature. A restored node that
    /// does not know its ledger's key trusts the signer from which it took the channel (S9).
    fn is_signed_by_ledger(
        &self,
        scope: &Scope<'_>,
        id: ChannelId,
        signed: &Signed<Attestation>,
    ) -> bool {
        let certifier = scope.channels.get(id).map(|it| it.get_listing().certificate.signer);
        Some(signed.signer) == self.key.or(certifier) && signed.verify()
    }

    /// Whether the peer's locks in `outcome` can be taken for money. Without a pinned key the peer may have signed
    /// it, so they must fit into the total that this node has verified, a later outcome adds none, and each proof
    /// must be valid (S9g).
    pub(super) fn is_outcome_backed(&self, channel: &Channel, outcome: &Outcome) -> bool {
        let side = channel.peer_side();
        let locks =
            outcome.locks.iter().filter(|it| it.offerer == side && it.claim != Claim::Refunded);
        let offered: Amount =
            locks.map(|it| it.lock.amount).chain([outcome.funding[side].sum_locked()]).sum();
        self.key.is_some()
            || (channel.get_status().get_outcome())
                .map_or_else(|| offered <= channel.get_total(), |known| outcome.includes(known))
                && verify_proofs(outcome)
    }

    /// Stores the verified `outcome` of the known channel `id` if it is newer, and its `attestation`.
    pub(super) fn adopt_outcome(
        &mut self,
        scope: &mut Scope<'_>,
        id: ChannelId,
        outcome: Outcome,
        attestation: &Signed<Attestation>,
    ) -> Result<(), StoreError> {
        let (channel, status) = (&scope.channels[id], LedgerStatus::Closed(outcome));
        let is_newer = status.is_newer_than(channel.get_status());
        if is_newer {
            self.record_later_payout(channel.copy.side, channel.get_status(), &status);
            let certificate = channel.get_listing().certificate.clone();
            update_listing(scope, ListedChannel::new(certificate, status))?;
            self.statements.mark_overtaken(id, self.tickets.count_issued());
        }
        if self.statements.insert_attestation(&scope.channels[id], attestation) || is_newer {
            self.store_channel_list(scope);
        }
        Ok(())
    }
}

/// Returns whether `channel` is closed, and its outcome holds a voucher backup of the peer (H6a).
fn has_peer_backup(channel: &Channel) -> bool {
    channel.is_closed()
        && channel.iter_locks(channel.peer_side()).any(|it| it.lock.route.get_backup().is_some())
}

/// Whether each paid lock and each funding claim in `outcome` meets its condition.
fn verify_proofs(outcome: &Outcome) -> bool {
    let mut entries = outcome.funding.iter().flat_map(FundingSet::iter).map(|(_, entry)| entry);
    outcome.locks.iter().all(|it| match &it.claim {
        Claim::Paid(proof) => it.lock.condition.is_met_by(proof),
        Claim::Pending | Claim::Refunded => true,
    }) && entries.all(|it| it.claim.iter().all(|claim| it.lock.condition.is_met_by(claim)))
}
