//! The encrypted secrets that a payer leaves for the payee of a split payment (M5).

use std::collections::BTreeSet;

use meshpay_protocol::NodeKey;
use meshpay_protocol::ledger::{
    Action, EncryptedRequest, EncryptedSecrets, SecretAnswer, SecretQuery,
};
use meshpay_protocol::limits::CLAIM_PERIOD;

use crate::error::ActionError;
use crate::limits::{
    MAX_ACTION_COUNT, MAX_LISTED_PROOF_TAG_COUNT, MAX_LISTED_SECRET_COUNT, MAX_SCANNED_PROOF_COUNT,
    MAX_SCANNED_SECRET_COUNT,
};
use crate::records::RecordKey;
use crate::state::LedgerState;

impl LedgerState {
    /// Stores the first valid filing of each key, and replaces it with the first that has a receipt.
    pub(crate) fn file_secrets(
        &mut self,
        requester: NodeKey,
        request: &EncryptedRequest,
        identity: &meshpay_protocol::Identity,
    ) -> Result<(), ActionError> {
        let secrets = request.decrypt(identity, &requester).filter(EncryptedSecrets::verify);
        let secrets = secrets.ok_or(ActionError::InvalidProof)?;
        let stored = self.filed_secrets.get(&secrets.key).map(|(_, it)| it.has_receipt());
        if stored < Some(secrets.has_receipt()) {
            if stored.is_none() {
                self.charge_secret_filing(requester)?;
            }
            self.mark_changed(RecordKey::FiledSecrets(secrets.key));
            self.filed_secrets.insert(secrets.key, (self.time, secrets));
        }
        Ok(())
    }

    /// Answers the first [`Action::QuerySecrets`] in `actions`, if `requester` has an account.
    pub(crate) fn answer_secret_query(
        &self,
        requester: &NodeKey,
        actions: &[Action],
        identity: &meshpay_protocol::Identity,
    ) -> SecretAnswer {
        let request = actions.iter().take(MAX_ACTION_COUNT).find_map(|action| match action {
            Action::QuerySecrets(request) if self.has_account(requester) => Some(request),
            _ => None,
        });
        let Some(query) = request.and_then(|it| it.decrypt(identity, requester)) else {
            return SecretAnswer::default();
        };
        let filings = self.list_matching_secrets(&query);
        let conditions = query.conditions.into_iter().take(MAX_ACTION_COUNT);
        SecretAnswer {
            is_overflow: filings.is_none(),
            filings: filings.unwrap_or_default(),
            proofs: conditions
                .map(|it| (it, self.filings.get(&it).map(|filing| filing.proof.clone())))
                .collect(),
            proof_tags: Some(self.list_proof_tags()),
        }
    }

    /// The tags of the proofs that were filed within a claim period. An omitted one can cause a needless close.
    fn list_proof_tags(&self) -> BTreeSet<[u8; 16]> {
        let recent = (self.filings.iter().take(MAX_SCANNED_PROOF_COUNT))
            .filter(|(_, filing)| self.time <= self.postpone_expiry(filing.time + CLAIM_PERIOD));
        let tags = recent.map(|(condition, _)| SecretAnswer::to_proof_tag(condition));
        tags.take(MAX_LISTED_PROOF_TAG_COUNT).collect()
    }

    /// The unexpired filings that match a prefix of `query`, or `None` if they exceed a limit. The limits
    /// allow one more for each prefix, so entire keys never exceed them.
    fn list_matching_secrets(&self, query: &SecretQuery) -> Option<Vec<EncryptedSecrets>> {
        let prefix_count = query.prefixes.len().min(MAX_ACTION_COUNT);
        let mut matches = query.prefixes.iter().take(prefix_count).flat_map(|prefix| {
            let range = self.filed_secrets.range(prefix..);
            range.take_while(|(key, _)| query.truncate_key(**key) == *prefix).map(|(_, it)| it)
        });
        // A payer files after the lock's deadline, so the filing outlasts the claim expiry.
        let unexpired = (matches.by_ref().take(MAX_SCANNED_SECRET_COUNT + prefix_count))
            .filter(|(time, _)| self.time <= self.postpone_expiry(*time + CLAIM_PERIOD));
        let filings = unexpired.take(MAX_LISTED_SECRET_COUNT + prefix_count);
        let filings = Vec::from_iter(filings.map(|(_, secrets)| secrets.clone()));
        matches.next().is_none().then_some(filings)
    }
}
