//! Keeps a recorded or delayed request from taking effect later. Only two kinds could: an action on a
//! proposal, which a later one may have undone, and a command that was rejected.

use meshpay_protocol::NodeKey;
use meshpay_protocol::codec::hash;
use meshpay_protocol::ledger::{Action, Signed, SyncNonce, SyncRequest};
use minicbor::{Decode, Encode};

use crate::error::RequestError;
use crate::records::RecordKey;
use crate::state::LedgerState;
use crate::wire::recovery::{RecoveryCommand, RecoveryStep};
use crate::wire::{Command, CommandNonce, CommandRequest};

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

    /// Runs `apply`, unless `request` was signed before the last rejection of a command with the same subject.
    /// The operator has acted on that rejection, and a delayed earlier attempt has another nonce.
    pub(crate) fn apply_once<T>(
        &mut self,
        request: &CommandRequest,
        apply: impl FnOnce(&mut Self) -> Result<T, RequestError>,
    ) -> Result<T, RequestError> {
        let key = compute_rejection_key(&request.command);
        let known_number =
            request.revision.filter(|it| self.has_revision(it)).map_or(0, |it| it.number);
        if self.rejected_commands.get(&key).is_some_and(|number| *number > Some(known_number))
            || self.rejected_commands.contains_key(&request.nonce)
        {
            return Err(RequestError::Repeated);
        }
        apply(self).inspect_err(|_| {
            self.mark_changed(RecordKey::RejectedCommand(key));
            self.rejected_commands.insert(key, Some(self.get_revision_number()));
        })
    }
}

/// Equal for all attempts at one adjustment, or at one step of a recovery.
fn compute_rejection_key(command: &Command) -> CommandNonce {
    const DOMAIN: &str = "rejected-command";
    let digest = match command {
        Command::Adjust(it) | Command::Recovery(RecoveryCommand::Enter(it)) => {
            return CommandNonce(it.id.0);
        }
        Command::Recovery(RecoveryCommand::Apply { epoch, step: RecoveryStep::End { .. } }) => {
            hash(DOMAIN, epoch)
        }
        _ => hash(DOMAIN, command),
    };
    CommandNonce(*digest.0.first_chunk().expect("a digest is longer than a nonce"))
}
