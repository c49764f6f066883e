//! Which keys the ledger certifies. Only the operator can enroll one: an account holder can open
//! channels to any number of new keys.

use meshpay_base::NodeKind;
use meshpay_protocol::{Credential, NodeKey};

use crate::records::RecordKey;
use crate::state::Ledger;

impl Ledger {
    /// The credential of `key`, if the operator has made a deposit or opened a channel for it. Its
    /// kind is that of its newest channel, and without a channel it is a phone.
    pub fn issue_credential(&self, key: NodeKey) -> Option<Credential> {
        let parties = self.iter_channels(&key).flat_map(|it| it.get_opening().parties);
        let kind =
            parties.filter(|party| party.key == key).last().map_or(NodeKind::Phone, |it| it.kind);
        self.enrolled_keys.contains(&key).then(|| Credential::issue(&self.identity, key, kind))
    }

    /// Enrolls a key of which no deposit is recorded.
    pub(crate) fn enroll_key(&mut self, key: NodeKey) {
        if self.enrolled_keys.insert(key) {
            self.mark_changed(RecordKey::Enrollment(key));
        }
    }
}
