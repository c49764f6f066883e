//! A node's signature on the key of its ledger (S9f).

use minicbor::{Decode, Encode};

use crate::codec::{Digest, hash};
use crate::keys::{Identity, NodeKey, Signature};

/// A node's statement that it has pinned `ledger_key`. A message holds only the signature, since the channel's
/// certificate names the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Endorsement {
    #[n(0)]
    pub ledger_key: NodeKey,
    #[n(1)]
    pub signature: Signature,
}

fn hash_endorsement(ledger_key: &NodeKey) -> Digest {
    hash("ledger-endorsement", ledger_key)
}

impl Endorsement {
    /// Signs `ledger_key` with the node's `identity`.
    pub fn sign(identity: &Identity, ledger_key: NodeKey) -> Self {
        Self { ledger_key, signature: identity.sign(&hash_endorsement(&ledger_key)) }
    }

    /// Whether the node with `node_key` has signed this.
    #[must_use]
    pub fn verify(&self, node_key: &NodeKey) -> bool {
        node_key.verify(&hash_endorsement(&self.ledger_key), &self.signature)
    }
}
