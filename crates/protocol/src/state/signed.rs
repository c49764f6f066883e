//! A state with one end's signature.

use serde::{Deserialize, Serialize};

use super::{ChannelState, Opening, OperationList, Side};
use crate::codec::{Digest, hash};
use crate::keys::Signature;

/// What `signer` signs: that it holds the state with `state_hash`, and its `list` for the next
/// version if it has one. The state hash covers the version.
pub fn hash_signed_state(
    opening_hash: &Digest,
    signer: Side,
    state_hash: &Digest,
    list: Option<&OperationList>,
) -> Digest {
    hash("signed-state", &(opening_hash, signer, state_hash, list))
}

/// A state, and perhaps a list for the next version, that one end signed. The newest one that an
/// end holds from its peer is its evidence in a resume and at the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SignedState {
    pub state: ChannelState,
    pub list: Option<OperationList>,
    /// Absent only for version 0 without a list, which the opening stands for.
    pub signature: Option<Signature>,
}

impl SignedState {
    /// The evidence that both ends hold when the channel opens.
    pub fn new(opening: &Opening) -> Self {
        Self { state: ChannelState::new(opening), list: None, signature: None }
    }

    /// Whether `signer` of the channel of `opening` signed this. It does not validate the list.
    #[must_use]
    pub fn verify(&self, opening: &Opening, signer: Side) -> bool {
        let Some(signature) = &self.signature else { return *self == Self::new(opening) };
        let state_hash = self.state.to_digest();
        let digest =
            hash_signed_state(&opening.to_digest(), signer, &state_hash, self.list.as_ref());
        opening.parties[signer].key.verify(&digest, signature)
    }

    /// Orders evidence by age: a list is newer than its base state and older than its result.
    pub fn get_rank(&self) -> (u64, bool) {
        (self.state.version, self.list.is_some())
    }
}
