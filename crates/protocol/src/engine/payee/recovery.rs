//! Rebuilds the payee's sales from the channels' states, after a boot or a close (S4).

use super::{Phase, SaleLock, SaleRecord};
use crate::channel::Resolution;
use crate::engine::{Context, Engine};
use crate::lock::{ChannelId, Lock, LockReference};
use crate::store::StoreError;
use crate::terms::Receipt;

impl Engine {
    /// Tracks the last-hop locks on channel `id` that this boot has not seen arrive (S4).
    pub(crate) fn recover_sales_on(
        &mut self,
        context: Context<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        let channel = &self.channels[&id];
        let last_hop =
            channel.iter_locks(channel.peer_side()).filter(|known| known.lock.route.is_empty());
        let locks: Vec<_> =
            last_hop.map(|known| (known.index, known.lock.clone(), known.proof.cloned())).collect();
        for (index, lock, proof) in locks {
            let reference = LockReference { channel: id, index };
            match (self.payee.locks.get_mut(&reference), proof) {
                (None, _) => self.track_lock(context, reference, &lock, true)?,
                // The ledger paid it, by a proof that an earlier boot filed.
                (Some(tracked), Some(proof)) => tracked.phase = Phase::Settling(proof),
                (Some(_), None) => {}
            }
        }
        self.confirm_dropped_sales_on(context, id)
    }

    /// Shows as paid the settled locks that the peer's list in the resume dropped from channel `id`.
    fn confirm_dropped_sales_on(
        &mut self,
        context: Context<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        let channel = &self.channels[&id];
        let signed = &channel.replica.record.evidence.state.sides[channel.peer_side()].locks;
        let dropped =
            signed.iter().filter(|(index, _)| !channel.peer_state().locks.contains_key(index));
        let receipts: Vec<_> = dropped
            .filter_map(|(_, entry)| {
                let signature = entry.proof.as_ref()?.receipt;
                Some(Receipt { terms: entry.lock.open_terms(&self.identity)?.0, signature })
            })
            .collect();
        receipts.into_iter().try_for_each(|receipt| self.confirm_sale(context, receipt))
    }

    /// Stops tracking the locks of channel `id`, whose copy turned out to be old.
    pub(crate) fn forget_sales_on(
        &mut self,
        context: Context<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        for reference in self.payee.list_locks_on(id) {
            let SaleLock { terms, .. } = self.payee.remove_lock(reference);
            let key = (terms.payer, terms.payment_id);
            // The payer asks again, after the locks of the new copy are tracked.
            self.payee.sales.entry(key).and_modify(|sale| sale.questions.clear());
            self.answer_questions(context, key)?;
        }
        Ok(())
    }

    /// How an earlier boot resolved `lock`, by the channel or by the sale's `record`.
    pub(super) fn find_earlier_resolution(
        &self,
        reference: LockReference,
        lock: &Lock,
        record: Option<&SaleRecord>,
    ) -> Option<Resolution> {
        let channel = &self.channels[&reference.channel];
        let mut known = channel.iter_locks(channel.peer_side());
        let proof =
            known.find(|known| known.index == reference.index).and_then(|known| known.proof);
        let stored = || match record {
            Some(SaleRecord::Settling { reference: settling, hash, proof })
                if (*settling, *hash) == (reference, lock.condition.hash) =>
            {
                Some(Resolution::Settle(proof.clone()))
            }
            _ => None,
        };
        let committed = proof.cloned().map(Resolution::Settle);
        committed.or_else(|| channel.get_resolution(reference.index)).or_else(stored)
    }
}
