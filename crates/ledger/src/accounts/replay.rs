//! Keeps a recorded or delayed request from taking effect later. Only two kinds could: an action on a
//! proposal, which a later one may have undone, and a command that was rejected.

use meshpay_protocol::NodeKey;
use meshpay_protocol::ledger::{Action, Signed, SyncNonce, SyncRequest};
use minicbor::{Decode, Encode};

use crate::error::RequestError;
use crate::records::RecordKey;
use crate::state::LedgerState;
use crate::wire::CommandNonce;

const MAX_STRANGER_COUNT: usize = 65_536;

/// The first sync of a key with its highest sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct SyncPosition {
    #[n(0)]
    pub(crate) sequence: u64,
    #[n(1)]
    nonce: SyncNonce,
}

impl LedgerState {
    pub(crate) fn get_last_sync(&self, key: &NodeKey) -> Option<SyncPosition> {
        self.last_syncs.get(key).or_else(|| self.last_stranger_syncs.get(key)).copied()
    }

    /// Records the sequence of `sync_request`, and returns whether an earlier request has reached it.
    pub(crate) fn check_sync_order(
        &mut self,
        sync_request: &Signed<SyncRequest>,
    ) -> Result<bool, RequestError> {
        let Some(sequence) = sync_request.body.sequence else { return Ok(false) };
        let position = SyncPosition { sequence, nonce: sync_request.body.nonce };
        let last = self.get_last_sync(&sync_request.signer);
        // The requester may still wait for this nonce, and would take a rejection for the first delivery's.
        if last == Some(position) && sync_request.body.actions.iter().any(Action::changes_proposal)
        {
            return Err(RequestError::RepeatedSync);
        }
        if sequence <= last.map_or(0, |it| it.sequence) {
            return Ok(true);
        }
        self.record_sync(sync_request.signer, position);
        Ok(false)
    }

    pub(crate) fn record_sync(&mut self, key: NodeKey, position: SyncPosition) {
        if self.has_account(&key)
            || self.proposers.contains_key(&key)
            || self.last_syncs.contains_key(&key)
        {
            self.last_stranger_syncs.remove(&key);
            self.last_syncs.insert(key, position);
            self.mark_changed(RecordKey::LastSync(key));
        } else {
            if self.last_stranger_syncs.len() == MAX_STRANGER_COUNT {
                self.last_stranger_syncs.pop_first();
            }
            self.last_stranger_syncs.insert(key, position);
        }
    }

    /// Runs `apply` for the command with `nonce`, unless that command has been rejected before.
    pub(crate) fn apply_once<T>(
        &mut self,
        nonce: CommandNonce,
        apply: impl FnOnce(&mut Self) -> Result<T, RequestError>,
    ) -> Result<T, RequestError> {
        if self.rejected_commands.contains(&nonce) {
            return Err(RequestError::Repeated);
        }
        apply(self).inspect_err(|_| {
            self.rejected_commands.insert(nonce);
            self.mark_changed(RecordKey::RejectedCommand(nonce));
        })
    }
}
