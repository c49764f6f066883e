//! Which keys the ledger certifies. Only the operator can enroll one: an account holder can open
//! channels to any number of new keys.

use meshpay_base::NodeKind;
use meshpay_protocol::{Credential, Identity, NodeKey};

use crate::records::RecordKey;
use crate::state::LedgerState;

impl LedgerState {
    /// Whether the operator has funded `key`.
    pub fn is_enrolled(&self, key: &NodeKey) -> bool {
        self.enrolled_keys.contains(key)
    }

    /// The kind in the credential of `key`, if the operator has made a deposit or opened a channel for it:
    /// that of its newest channel, and without a channel a phone.
    pub(crate) fn find_credential_kind(&self, key: NodeKey) -> Option<NodeKind> {
        let parties = self.iter_channels(&key).flat_map(|it| it.get_opening().parties);
        let kind =
            parties.filter(|party| party.key == key).last().map_or(NodeKind::Phone, |it| it.kind);
        self.enrolled_keys.contains(&key).then_some(kind)
    }

    /// Signs the credential of `key` with the ledger's `identity`, if `key` gets one.
    pub(crate) fn issue_credential(&self, key: NodeKey, identity: &Identity) -> Option<Credential> {
        self.find_credential_kind(key).map(|kind| Credential::issue(identity, key, kind))
    }

    /// Enrolls a key of which no deposit is recorded.
    pub(crate) fn enroll_key(&mut self, key: NodeKey) {
        if self.enrolled_keys.insert(key) {
            self.mark_changed(RecordKey::Enrollment(key));
        }
    }
}
