//! Keeps a recorded or delayed request from taking effect later. Only two kinds could: an action on a
//! proposal, which a later one may have undone, and an adjustment that was rejected.

use meshpay_protocol::ledger::{Action, Signed, Visit, VisitNonce};
use meshpay_protocol::{Amount, NodeKey};
use serde::{Deserialize, Serialize};

use super::Ledger;
use super::records::RecordKey;
use crate::error::RequestError;
use crate::wire::{Adjustment, CommandNonce};

const MAX_STRANGER_COUNT: usize = 65_536;

/// The first visit of a key with its highest sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VisitPosition {
    pub(super) sequence: u64,
    nonce: VisitNonce,
}

impl Ledger {
    pub(super) fn get_last_visit(&self, key: &NodeKey) -> Option<VisitPosition> {
        self.last_visits.get(key).or_else(|| self.last_stranger_visits.get(key)).copied()
    }

    /// Records the sequence of `visit`, and returns whether an earlier request has reached it, or the
    /// visitor does not know yet which of its channels a loss has made void.
    pub(super) fn check_visit_order(
        &mut self,
        visit: &Signed<Visit>,
    ) -> Result<bool, RequestError> {
        let Some(sequence) = visit.body.sequence else { return Ok(false) };
        let position = VisitPosition { sequence, nonce: visit.body.nonce };
        let last = self.get_last_visit(&visit.signer);
        // The visitor may still wait for this nonce, and would take a rejection for the first delivery's.
        if last == Some(position) && visit.body.actions.iter().any(Action::changes_proposal) {
            return Err(RequestError::RepeatedVisit);
        }
        if sequence <= last.map_or(0, |it| it.sequence) {
            return Ok(true);
        }
        self.record_visit(visit.signer, position);
        Ok(match visit.body.revision.as_ref().filter(|it| it.signer == self.key()) {
            Some(revision) => self.precedes_loss(&revision.body),
            // An upgraded or wiped node stores the revision of this answer, unless it has no account.
            None => {
                self.get_loss_time().is_some()
                    && self.get_revision().is_some()
                    && self.has_account(&visit.signer)
            }
        })
    }

    pub(super) fn record_visit(&mut self, key: NodeKey, position: VisitPosition) {
        if self.has_account(&key) {
            self.last_visits.insert(key, position);
            self.mark_changed(RecordKey::LastVisit(key));
        } else {
            if self.last_stranger_visits.len() == MAX_STRANGER_COUNT {
                self.last_stranger_visits.pop_first();
            }
            self.last_stranger_visits.insert(key, position);
        }
    }

    /// As [`adjust`](Self::adjust), for the command with `nonce`. Once rejected, that command stays so.
    pub fn apply_adjustment_command(
        &mut self,
        adjustment: &Adjustment,
        nonce: CommandNonce,
    ) -> Result<Amount, RequestError> {
        if self.rejected_commands.contains(&nonce) {
            return Err(RequestError::Repeated);
        }
        self.adjust(adjustment).inspect_err(|_| {
            self.rejected_commands.insert(nonce);
            self.mark_changed(RecordKey::RejectedCommand(nonce));
        })
    }
}
