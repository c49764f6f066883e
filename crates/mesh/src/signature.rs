//! Signatures and credentials of other nodes.

use std::cell::RefCell;

use meshpay_base::NodeKind;
use meshpay_protocol::codec::{Digest, hash};
use meshpay_protocol::{Credential, NodeKey, Signature};
use serde::{Deserialize, Serialize};

const CACHE_SLOT_COUNT: usize = 1 << 14;

thread_local! {
    /// The hashes of valid signatures, direct-mapped. Credentials and bindings arrive many times.
    static VALID_SIGNATURES: RefCell<Vec<[u8; 16]>> = RefCell::new(vec![[0; 16]; CACHE_SLOT_COUNT]);
}

/// [`NodeKey::verify`] with a cache, which changes no result.
pub(crate) fn verify_signature(key: NodeKey, digest: Digest, signature: Signature) -> bool {
    let fingerprint: [u8; 16] = hash("valid-signature", &(key, digest, signature)).truncate();
    let index =
        usize::from(u16::from_le_bytes([fingerprint[0], fingerprint[1]])) % CACHE_SLOT_COUNT;
    VALID_SIGNATURES.with_borrow_mut(|cache| {
        let is_valid = cache[index] == fingerprint || key.verify(&digest, &signature);
        if is_valid {
            cache[index] = fingerprint;
        }
        is_valid
    })
}

/// A node's key, and the ledger's credential for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicIdentity {
    pub key: NodeKey,
    pub credential: Option<Credential>,
}

impl PublicIdentity {
    /// Whether the ledger with `ledger_key` has certified the key as a node of `kind`.
    pub(crate) fn is_certified(&self, ledger_key: Option<NodeKey>, kind: NodeKind) -> bool {
        ledger_key.zip(self.credential).is_some_and(|(ledger_key, credential)| {
            verify_signature(
                ledger_key,
                Credential::hash_subject(self.key, kind),
                credential.signature,
            )
        })
    }
}
