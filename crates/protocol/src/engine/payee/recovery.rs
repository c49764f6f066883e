//! Rebuilds the payee's payments from the channels' states, after a boot or a close (S4).

use super::{IncomingLock, IncomingRecord, Payee, Phase};
use crate::channel::Resolution;
use crate::engine::{Defect, Scope};
use crate::lock::{ChannelId, Lock, LockReference};
use crate::route::RoutedLock;
use crate::store::StoreError;

impl Payee {
    /// Tracks the last-hop locks on channel `id` that this boot has not seen arrive (S4).
    pub fn recover_locks(
        &mut self,
        scope: &mut Scope<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        let channel = &scope.channels[id];
        let last_hop = channel
            .iter_locks(channel.peer_side())
            .filter(|known| known.lock.get_next_hop(&channel.identity).is_none());
        let locks: Vec<_> =
            last_hop.map(|known| (known.index, known.lock.clone(), known.proof.cloned())).collect();
        for (index, lock, proof) in locks {
            let reference = LockReference { channel: id, index };
            match (self.locks.get(&reference), proof) {
                (None, _) => self.track_lock(scope, reference, &lock, None)?,
                // The ledger paid it, by a proof that an earlier boot filed.
                (Some(_), Some(proof)) => self.set_phase(scope, reference, Phase::Settling(proof)),
                // Since the close, an earlier boot's release of this part is withheld (L10).
                (Some(IncomingLock { phase: Phase::Releasing(_), .. }), None)
                    if scope.channels[id].is_closed()
                        && scope.channels[id].get_resolution(index, &lock).is_none() =>
                {
                    self.remove_lock(reference);
                    self.track_lock(scope, reference, &lock, None)?;
                }
                (Some(_), None) => {}
            }
        }
        self.confirm_dropped_locks(scope, id)?;
        self.settle_proven_parts(scope)
    }

    /// Shows as paid the settled locks that the peer's lists in the resume dropped from channel `id`.
    fn confirm_dropped_locks(
        &mut self,
        scope: &mut Scope<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        let channel = &scope.channels[id];
        let mut signed = channel.copy.skipped_locks.clone();
        signed.extend(channel.copy.record.evidence.state.sides[channel.peer_side()].locks.clone());
        let dropped =
            signed.iter().filter(|(index, _)| !channel.peer_state().locks.contains_key(index));
        let settled = dropped.filter_map(|(index, entry)| {
            let (terms, details) = entry.lock.open_terms(&scope.services.identity)?;
            let reference = LockReference { channel: id, index: *index };
            let part = details.part.map(|amount| (amount, details.salt));
            Some((reference, terms, part, entry.proof.clone()?))
        });
        for (reference, terms, part, proof) in Vec::from_iter(settled) {
            self.confirm_lock(scope, reference, terms, part, &proof)?;
        }
        Ok(())
    }

    /// Stores that later boots need not ask channel `id` about the invoices of earlier ones, once it has resumed and
    /// holds no lock for an invoice. A lost copy of the store could settle such a lock (S12c).
    pub fn record_channel_answer(&self, scope: &mut Scope<'_>, id: ChannelId) {
        if !self.invoices.has_unverified_boot() || !scope.channels[id].is_resumed {
            return;
        }
        let boot = Some(scope.services.history_verifier.get_current_boot());
        let has_invoice_lock =
            self.list_locks_on(id).iter().any(|it| self.locks[it].terms.invoice_id.is_some());
        if (!has_invoice_lock || scope.services.config.has_defect(Defect::AnswerBesideOpenLock))
            && scope.services.get_channel_metadata(id).answered_boot != boot
        {
            scope.services.edit_channel_metadata(id, |metadata| metadata.answered_boot = boot);
        }
    }

    /// Stops tracking the locks of channel `id`, whose copy turned out to be old.
    pub fn forget_locks(&mut self, scope: &mut Scope<'_>, id: ChannelId) -> Result<(), StoreError> {
        for reference in self.list_locks_on(id) {
            // A newer disk may have decided otherwise, and settled the other parts of a set (P12).
            scope.channels.withdraw_resolution(reference);
            self.forget_lock(scope, reference)?;
        }
        Ok(())
    }

    fn forget_lock(
        &mut self,
        scope: &mut Scope<'_>,
        reference: LockReference,
    ) -> Result<(), StoreError> {
        let IncomingLock { terms, .. } = self.remove_lock(reference);
        let key = (terms.payer, terms.payment_id);
        // The payer asks again, after the locks are tracked again.
        self.payments.entry(key).and_modify(|payment| payment.outcome_requests.clear());
        self.answer_outcome_requests(scope, key)
    }
}

/// How an earlier boot resolved `lock`, by the channel or by the payment's `record`.
pub(super) fn find_earlier_resolution(
    scope: &Scope<'_>,
    reference: LockReference,
    lock: &Lock,
    record: Option<&IncomingRecord>,
) -> Option<Resolution> {
    let channel = &scope.channels[reference.channel];
    let mut known = channel.iter_locks(channel.peer_side());
    let proof = known.find(|known| known.index == reference.index).and_then(|known| known.proof);
    let stored = || match record {
        Some(IncomingRecord::Settling { reference: settling, hash, proof })
            if (*settling, *hash) == (reference, lock.condition.hash) =>
        {
            Some(Resolution::Settle(proof.clone()))
        }
        Some(IncomingRecord::Parts(parts)) => {
            let mut parts = parts.iter().filter(|part| part.reference == reference);
            let part = parts.find(|part| part.receipt.terms.hash == lock.condition.hash);
            part.map(|part| Resolution::Settle(part.to_proof()))
        }
        _ => None,
    };
    let committed = proof.cloned().map(Resolution::Settle);
    committed.or_else(|| channel.get_resolution(reference.index, lock)).or_else(stored)
}
