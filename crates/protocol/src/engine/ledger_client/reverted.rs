//! Repeats the decisions of a close that the ledger has lost. The previous hop has acted on them.

use crate::channel::Resolution;
use crate::engine::Scope;
use crate::engine::outbox::Key;
use crate::ledger::{Claim, LedgerStatus, LockOutcome};
use crate::lock::{ChannelId, LockReference, ReleaseCause};
use crate::store::StoreError;

impl Scope<'_> {
    fn load_reverted_claims(&self, id: ChannelId) -> Result<Vec<LockOutcome>, StoreError> {
        Ok(self.load(Key::RevertedClaims(id))?.unwrap_or_default())
    }

    /// Stores the decided incoming locks of channel `id`, before an earlier listing replaces its outcome.
    pub(super) fn store_reverted_claims(&mut self, id: ChannelId) -> Result<(), StoreError> {
        let channel = &self.channels[id];
        let LedgerStatus::Closed(outcome) = &channel.listing.status else { return Ok(()) };
        let mut claims = self.load_reverted_claims(id)?;
        for entry in outcome.locks.iter().filter(|it| it.offerer == channel.peer_side()) {
            if entry.claim != Claim::Pending && !claims.contains(entry) {
                claims.push(entry.clone());
            }
        }
        self.services.outbox.put(Key::RevertedClaims(id), &claims);
        Ok(())
    }

    /// Queues the stored decision of each incoming lock of channel `id` that is open again.
    pub(in crate::engine) fn repeat_reverted_claims(
        &mut self,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        for LockOutcome { index, lock, claim, .. } in self.load_reverted_claims(id)? {
            if self.channels[id].is_resolution_countersigned(index) {
                continue;
            }
            let reference = LockReference { channel: id, index };
            if let Claim::Paid(proof) = claim {
                self.channels.resolve_lock(reference, &lock, Resolution::Settle(proof));
            } else {
                self.channels.release_lock(reference, &lock, ReleaseCause::Aborted);
            }
        }
        Ok(())
    }
}
