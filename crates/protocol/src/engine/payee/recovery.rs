//! Rebuilds the payee's payments from the channels' states, after a boot or a close (S4).

use super::{IncomingLock, IncomingRecord, Payee, Phase};
use crate::channel::Resolution;
use crate::engine::Scope;
use crate::lock::{ChannelId, Lock, LockReference};
use crate::store::StoreError;
use crate::terms::Receipt;

impl Payee {
    /// Tracks the last-hop locks on channel `id` that this boot has not seen arrive (S4).
    pub fn recover_locks(
        &mut self,
        scope: &mut Scope<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        let channel = &scope.channels[id];
        let last_hop =
            channel.iter_locks(channel.peer_side()).filter(|known| known.lock.route.is_empty());
        let locks: Vec<_> =
            last_hop.map(|known| (known.index, known.lock.clone(), known.proof.cloned())).collect();
        for (index, lock, proof) in locks {
            let reference = LockReference { channel: id, index };
            match (self.locks.get(&reference), proof) {
                (None, _) => self.track_lock(scope, reference, &lock, None)?,
                // The ledger paid it, by a proof that an earlier boot filed.
                (Some(_), Some(proof)) => self.set_phase(scope, reference, Phase::Settling(proof)),
                (Some(_), None) => {}
            }
        }
        self.confirm_dropped_locks(scope, id)
    }

    /// Shows as paid the settled locks that the peer's list in the resume dropped from channel `id`.
    fn confirm_dropped_locks(
        &mut self,
        scope: &mut Scope<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        let channel = &scope.channels[id];
        let signed = &channel.replica.record.evidence.state.sides[channel.peer_side()].locks;
        let dropped =
            signed.iter().filter(|(index, _)| !channel.peer_state().locks.contains_key(index));
        let receipts: Vec<_> = dropped
            .filter_map(|(_, entry)| {
                let signature = entry.proof.as_ref()?.receipt;
                Some(Receipt {
                    terms: entry.lock.open_terms(&scope.services.identity)?.0,
                    signature,
                })
            })
            .collect();
        receipts.into_iter().try_for_each(|receipt| self.confirm_payment(scope, receipt))
    }

    /// Stops tracking the locks of channel `id`, whose copy turned out to be old.
    pub fn forget_locks(&mut self, scope: &mut Scope<'_>, id: ChannelId) -> Result<(), StoreError> {
        for reference in self.list_locks_on(id) {
            let IncomingLock { terms, .. } = self.remove_lock(reference);
            let key = (terms.payer, terms.payment_id);
            // The payer asks again, after the locks of the new copy are tracked.
            self.payments.entry(key).and_modify(|payment| payment.outcome_requests.clear());
            self.answer_outcome_requests(scope, key)?;
        }
        Ok(())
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
        _ => None,
    };
    let committed = proof.cloned().map(Resolution::Settle);
    committed.or_else(|| channel.get_resolution(reference.index)).or_else(stored)
}
