//! Further signatures of a filed proof. The parts of a split payment share one condition, and a payee that has
//! lost its record of a part recognizes the settlement only by that part's own signature (M4c).

use meshpay_protocol::ledger::Action;
use meshpay_protocol::limits::MAX_PART_COUNT;
use meshpay_protocol::{Condition, Proof, Signature};

use crate::error::ActionError;
use crate::limits::MAX_ACTION_COUNT;
use crate::records::RecordKey;
use crate::state::LedgerState;

impl LedgerState {
    /// Stores the signature of `proof`, if `condition` has a filing with another one. That filing has been
    /// charged, and gains at most [`MAX_PART_COUNT`] signatures, which only the payee can create.
    pub(crate) fn file_signature(
        &mut self,
        condition: &Condition,
        proof: &Proof,
    ) -> Result<(), ActionError> {
        self.check_proof(condition, proof)?;
        if self.filings.get(condition).is_none_or(|filing| filing.proof == *proof) {
            return Ok(());
        }
        let signatures = self.signatures.entry(*condition).or_default();
        if signatures.len() < MAX_PART_COUNT && !signatures.contains(&proof.receipt) {
            signatures.push(proof.receipt);
            self.mark_changed(RecordKey::Signatures(*condition));
        }
        Ok(())
    }

    /// Returns the further signatures of each condition that `actions` query, if it has any.
    pub(crate) fn answer_signature_queries(
        &self,
        actions: &[Action],
    ) -> Vec<(Condition, Vec<Signature>)> {
        let answer_query = |action: &Action| {
            let Action::QuerySignatures { condition } = action else { return None };
            Some((*condition, self.signatures.get(condition)?.clone()))
        };
        actions.iter().take(MAX_ACTION_COUNT).filter_map(answer_query).collect()
    }
}
