//! The encrypted secrets that a payer leaves for the payee of a split payment (M5).

use meshpay_protocol::NodeKey;
use meshpay_protocol::ledger::{Action, EncryptedSecrets};

use super::Ledger;
use super::quotas::FilingSubject;
use super::records::RecordKey;
use crate::error::ActionError;
use crate::limits::MAX_ACTION_COUNT;

impl Ledger {
    /// Stores the first valid `secrets` of each condition.
    pub(super) fn file_secrets(
        &mut self,
        visitor: NodeKey,
        secrets: &EncryptedSecrets,
    ) -> Result<(), ActionError> {
        if !secrets.verify() {
            return Err(ActionError::InvalidProof);
        }
        if !self.filed_secrets.contains_key(&secrets.condition) {
            self.charge_filing(visitor, FilingSubject::Lock(&secrets.condition))?;
            self.filed_secrets.insert(secrets.condition, secrets.clone());
            self.mark_changed(RecordKey::FiledSecrets(secrets.condition));
        }
        Ok(())
    }

    pub(super) fn answer_secret_queries(&self, actions: &[Action]) -> Vec<EncryptedSecrets> {
        let answer_query = |action: &Action| match action {
            Action::QuerySecrets { condition } => self.filed_secrets.get(condition).cloned(),
            _ => None,
        };
        actions.iter().take(MAX_ACTION_COUNT).filter_map(answer_query).collect()
    }
}
