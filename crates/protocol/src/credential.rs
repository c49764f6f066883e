//! The ledger's certificate of a node's key and kind. Routes prefer nodes that hold one, so that
//! new keys gain no influence.

use meshpay_base::NodeKind;
use serde::{Deserialize, Serialize};

use crate::codec::{Digest, hash};
use crate::keys::{Identity, NodeKey, Signature};

/// The ledger's statement that its operator has funded a key, and that the key is of `kind`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Credential {
    pub kind: NodeKind,
    /// The ledger's signature of [`Credential::hash_subject`].
    pub signature: Signature,
}

impl Credential {
    /// Certifies `key` as a node of `kind`.
    pub fn issue(ledger: &Identity, key: NodeKey, kind: NodeKind) -> Self {
        Self { kind, signature: ledger.sign(&Self::hash_subject(key, kind)) }
    }

    /// Returns whether the ledger with `ledger_key` has issued this credential to `key`.
    pub fn is_valid(&self, ledger_key: NodeKey, key: NodeKey) -> bool {
        ledger_key.verify(&Self::hash_subject(key, self.kind), &self.signature)
    }

    /// What the ledger signs.
    pub fn hash_subject(key: NodeKey, kind: NodeKind) -> Digest {
        hash("credential", &(key, kind))
    }
}
