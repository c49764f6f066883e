//! The messages between a node and the ledger, and the channel list that a node keeps from them.

use std::sync::Arc;

use meshpay_base::{Timestamp, define_bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::amount::Amount;
use crate::codec::{DecodeError, Digest, decode_versioned, encode_versioned, hash};
use crate::keys::{Identity, NodeKey, Signature};
use crate::lock::{ChannelId, Lock};
use crate::migration::{self, Upgrade};
use crate::state::{Opening, Side, SignedState};
use crate::terms::{Condition, Proof};

const CHANNEL_LIST_VERSION: u8 = 2;

define_bytes! {
    /// The random value that ties an [`AccountView`] to its [`Visit`].
    VisitNonce, 16
}

/// A value that can be signed.
pub trait Signable: Serialize {
    /// Separates the signatures of this type from all others.
    const DOMAIN: &'static str;
}

/// A value with its signer's key and signature.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signed<T> {
    pub body: T,
    pub signer: NodeKey,
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    /// Signs `body`.
    pub fn sign(identity: &Identity, body: T) -> Self {
        let signature = identity.sign(&Self::hash_body(&body));
        Self { body, signer: identity.key(), signature }
    }

    /// Whether `self.signer` signed the body. The caller decides whether it trusts that key.
    #[must_use]
    pub fn verify(&self) -> bool {
        self.signer.verify(&Self::hash_body(&self.body), &self.signature)
    }

    fn hash_body(body: &T) -> Digest {
        hash(T::DOMAIN, body)
    }
}

/// An opening with both parties' signatures of [`Opening::to_digest`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Agreement {
    pub opening: Opening,
    pub signatures: [Signature; 2],
}

impl Signable for Agreement {
    const DOMAIN: &'static str = "certificate";
}

/// The ledger's statement that it funded a channel.
pub type Certificate = Signed<Agreement>;

/// One request to the ledger. The account holder signs it. Every action is idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Visit {
    pub nonce: VisitNonce,
    pub actions: Vec<Action>,
}

impl Signable for Visit {
    const DOMAIN: &'static str = "visit";
}

/// The locks in the submitter's own lists for the two versions after its evidence. The submitter
/// declares them, because a counterparty that forwarded one may have lost the signature (L7).
pub type OfferedLocks = [Vec<Arc<Lock>>; 2];

/// One action of a [`Visit`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Action {
    /// Agrees to an opening. The channel opens when both parties have agreed.
    Open { opening: Opening, signature: Signature },
    /// Submits the counterparty's newest signed state. If that state, with its list applied, is
    /// final, the channel closes at once; otherwise this starts or answers a dispute.
    Submit { channel: ChannelId, evidence: SignedState, offered: OfferedLocks },
    /// Files a proof. It pays every lock with this condition, on any channel that is closed now or
    /// later, whose claim expiry is not before the time of filing (L1).
    FileProof { condition: Condition, proof: Proof },
    /// Refunds a pending lock that the account holder received on a closed channel (P8).
    Release { channel: ChannelId, index: u64 },
}

impl Action {
    /// The condition whose proof this action files, if it is an [`Action::FileProof`].
    pub fn get_filed_condition(&self) -> Option<Condition> {
        match self {
            Self::FileProof { condition, .. } => Some(*condition),
            _ => None,
        }
    }
}

/// The ledger's signed answer to a [`Visit`], after its actions.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AccountView {
    pub account: NodeKey,
    pub nonce: VisitNonce,
    pub time: Timestamp,
    pub balance: Amount,
    /// Every channel that the account ever had.
    pub channels: Vec<ListedChannel>,
    /// Openings that a counterparty agreed to and the account holder has not.
    pub proposals: Vec<Opening>,
    /// The conditions of the visit's valid [`Action::FileProof`] actions.
    pub filed: Vec<Condition>,
    /// The actions that had no effect.
    pub rejections: Vec<Rejection>,
}

impl Signable for AccountView {
    const DOMAIN: &'static str = "account-view";
}

/// An action that the ledger rejected.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rejection {
    /// The index in [`Visit::actions`].
    pub action_index: u32,
    /// The cause, for display.
    pub message: String,
}

/// A channel as the ledger knows it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListedChannel {
    pub certificate: Certificate,
    pub status: LedgerStatus,
}

/// The stage of a channel at the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LedgerStatus {
    /// No party has submitted a state.
    Open,
    /// In its dispute window. `submitted` holds the [`SignedState::get_rank`] of what each party
    /// submitted.
    Disputed { ends_at: Timestamp, submitted: [Option<(u64, bool)>; 2] },
    /// The state is decided and its balances are paid.
    Closed(Outcome),
}

/// The result of a close (L6).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outcome {
    /// What each party has been paid so far: its balance and the locks decided in its favour.
    pub payouts: [Amount; 2],
    /// Every lock in the deciding state, open or settled.
    pub locks: Vec<LockOutcome>,
}

/// One lock of a closed channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LockOutcome {
    pub offerer: Side,
    pub index: u64,
    pub lock: Arc<Lock>,
    pub claim: Claim,
}

/// Who has the amount of a lock on a closed channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Claim {
    /// Nobody yet.
    Pending,
    /// The receiver.
    Paid(Proof),
    /// The offerer.
    Refunded,
}

/// What a node keeps beside its key, outside the data directory (S7, L5).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChannelList {
    /// The only ledger that the node trusts. When absent, the first ledger that answers sets it.
    pub ledger_key: Option<NodeKey>,
    /// The last time that the ledger signed.
    pub ledger_time: Timestamp,
    /// The account's balance at that time.
    pub account_balance: Amount,
    pub channels: Vec<ListedChannel>,
}

impl ChannelList {
    /// The stored form: a format version, the list and a checksum.
    pub fn encode(&self) -> Vec<u8> {
        encode_versioned(CHANNEL_LIST_VERSION, &(self, hash("channel-list", self)))
    }

    /// The inverse of [`encode`](Self::encode). It also reads format version 1.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.first() == Some(&migration::v1::VERSION) {
            return Self::decode_with_checksum::<migration::v1::ChannelList>(
                migration::v1::VERSION,
                bytes,
            )
            .map(Upgrade::upgrade);
        }
        Self::decode_with_checksum(CHANNEL_LIST_VERSION, bytes)
    }

    fn decode_with_checksum<T: Serialize + DeserializeOwned>(
        version: u8,
        bytes: &[u8],
    ) -> Result<T, DecodeError> {
        let (list, checksum): (T, Digest) = decode_versioned(version, bytes)?;
        if checksum != hash("channel-list", &list) {
            return Err(DecodeError::Malformed("the checksum does not match".to_owned()));
        }
        Ok(list)
    }
}
