//! The messages between two nodes, before encryption.

mod voucher;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meshpay_base::{Address, define_bytes};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
pub use voucher::{
    BeneficiaryMessage, BeneficiaryStatus, CompactCondition, FunderMessage, FunderRequest,
    HighestClaim, VoucherCommit, VoucherDecision, VoucherOffer,
};

use crate::clock::{ClockReading, LockTiming};
use crate::codec::embedded;
use crate::codec::{Digest, hash};
use crate::funding::{FundingClaim, FundingCondition, FundingSet};
use crate::keys::{NodeKey, Signature};
use crate::ledger::{Certificate, ChannelStatement};
use crate::lock::{AttemptId, ChannelId, Lock, LockSalt};
use crate::records::HistoryState;
use crate::state::{BootNonce, Operation, OperationList, Refill, SignedState};
use crate::terms::{InvoiceId, PartLabel, PaymentId, Receipt, Secret, SecretHash};

define_bytes! {
    /// What a peer must echo before its content is accepted (S1).
    Token, 8
}

/// One message. Any of them may be lost, duplicated, reordered or delayed without bound.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    /// Between the resumed ends of a channel.
    Update { echo: Token, update: Update },
    /// Between the ends of a channel after either has booted.
    Handshake(Handshake),
    /// Asks for the certificates of the channels between sender and receiver (S9).
    ChannelQuery,
    /// Answers [`Message::ChannelQuery`].
    Certificate(Box<Certificate>),
    /// Payee to payer: a lock for this attempt is open (P4). `signature` is of [`hash_accept`].
    Accept {
        payment_id: PaymentId,
        attempt: AttemptId,
        is_recovered: bool,
        history: HistoryState,
        signature: Signature,
    },
    /// Payer to payee: the attempt that arrives from `last_hop` is committed (P5).
    Secret { payment_id: PaymentId, secret: Secret, last_hop: Address },
    /// Payer to payee: the attempt is not committed and never will be (P5).
    Abort { payment_id: PaymentId, attempt: AttemptId },
    /// Payer to payee: say whether the payment was paid, and if not, never take it (S6).
    ClosePayment { payment_id: PaymentId, payer_locator: Vec<u8> },
    /// Payee to payer: the payment is paid (P6). The secret is for a payer that has lost it (P5).
    Receipt(CompactReceipt, Option<Secret>),
    /// Payee to payer: the attempt, or without `attempt` the whole payment, is not paid (P6, S6),
    /// as far as the payee's `history` shows (S10).
    /// `signature` is of [`hash_refusal`].
    Refusal {
        payment_id: PaymentId,
        attempt: Option<AttemptId>,
        history: HistoryState,
        signature: Signature,
    },
    /// From the funder of a virtual channel to its beneficiary.
    Funder(Box<FunderMessage>),
    /// From the beneficiary of a virtual channel to its funder.
    Beneficiary(Box<BeneficiaryMessage>),
    /// Answers a message on a channel that the sender has left to the ledger (L8).
    CloseNotice(ChannelId),
    /// Payer to payee: this set of parts is committed (M2).
    Secrets { payment_id: PaymentId, set: Box<PartSet> },
    /// Payer to payee: the receipt of a payment that the payee may have lost (V15).
    ReturnedReceipt(CompactReceipt),
    /// Answers [`Message::ChannelQuery`] if a channel of the pair is closing or closed (S9).
    ChannelSummary(Box<ChannelSummary>),
    /// Funder to beneficiary: [`Message::ReturnedReceipt`] for a voucher.
    ReturnedVoucher(Box<ReturnedVoucher>),
    /// Payee to payer: asks for the decision on a recovered part that it cannot accept before its fence (M1).
    PartQuery { payment_id: PaymentId, attempt: AttemptId },
    /// Payee to payer: asks for [`Message::ReturnedParts`], since its store lacks a settled part (M4).
    ReceiptQuery { payment_id: PaymentId },
    /// Payer to payee: the receipt with which the first hop of each part of a payment was settled (M4).
    ReturnedParts(Vec<(CompactReceipt, PartLabel)>),
    /// Beneficiary to funder: acknowledges [`Message::ReturnedVoucher`].
    ReceiptAck { payment_id: PaymentId },
    /// Answers a resume or a close notice of the pair's last channel, if the sender has frozen it (S10).
    FinalRanks(FinalRanks),
    /// To a channel peer that has become a neighbor. One that lacks the channel sends [`Message::ChannelQuery`].
    ChannelAnnouncement(ChannelId),
    /// [`Message::Update`] on the hub channel with the name `channel`, of which a pair may have several (H1).
    HubUpdate { channel: ChannelId, echo: Token, update: Update },
    /// [`Message::Handshake`] on a hub channel.
    HubHandshake(Handshake),
    /// Answers [`Message::ChannelQuery`] for each closed channel with a pending lock (S9).
    ClosedChannel(Box<ChannelStatement>),
}

impl Message {
    /// Returns the update that this message is, on a channel of either kind.
    pub fn get_update(&self) -> Option<&Update> {
        match self {
            Self::Update { update, .. } | Self::HubUpdate { update, .. } => Some(update),
            _ => None,
        }
    }

    /// As [`get_update`](Self::get_update), for a change.
    pub fn get_update_mut(&mut self) -> Option<&mut Update> {
        match self {
            Self::Update { update, .. } | Self::HubUpdate { update, .. } => Some(update),
            _ => None,
        }
    }

    /// Returns the handshake that this message is, on a channel of either kind.
    pub fn get_handshake(&self) -> Option<&Handshake> {
        match self {
            Self::Handshake(handshake) | Self::HubHandshake(handshake) => Some(handshake),
            _ => None,
        }
    }

    /// Returns the name of the hub channel that this message belongs to.
    pub fn get_hub_channel(&self) -> Option<ChannelId> {
        match self {
            Self::HubUpdate { channel, .. } | Self::HubHandshake(Handshake { channel, .. }) => {
                Some(*channel)
            }
            _ => None,
        }
    }
}

/// How far the two ends of a frozen channel have signed, by the sender's store.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FinalRanks {
    pub channel: ChannelId,
    /// Of the receiver's boot that asked.
    pub nonce: BootNonce,
    /// Of the receiver's newest signature.
    pub rank: (u64, bool),
    /// The adds in the sender's lists that the receiver has not countersigned.
    pub offered: OperationList,
    /// The highest index of the receiver's locks in the outcome, which includes those that it declared (L7).
    pub last_lock_index: Option<u64>,
}

define_bytes! {
    /// A prefix of a lock's salted id or funding id. A collision only makes a lock wait for the ledger.
    LockFingerprint, 4
}

impl LockFingerprint {
    pub(crate) fn new(lock: &Lock) -> Self {
        Self(std::array::from_fn(|index| lock.to_salted_id().0[index]))
    }
}

impl From<&FundingCondition> for LockFingerprint {
    fn from(condition: &FundingCondition) -> Self {
        Self(std::array::from_fn(|index| condition.id.0[index]))
    }
}

/// What the sender knows of its channels with the receiver.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChannelSummary {
    /// Of the receiver's boot that asked.
    pub nonce: BootNonce,
    /// Whether the sender's channel list is restored, and so may lack a channel.
    pub is_restored: bool,
    /// Of the pair's last channel.
    pub newest: Option<Certificate>,
    /// The receiver's pending and paid locks on each closed channel, by its generation.
    pub closed: BTreeMap<u32, BTreeSet<LockFingerprint>>,
    /// From this generation on, every channel of the pair is paid out and has no pending lock.
    pub first_resolved_generation: u32,
}

impl ChannelSummary {
    pub(crate) fn count_generations(&self) -> u32 {
        self.newest.as_ref().map_or(0, |it| it.body.opening.generation.saturating_add(1))
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.closed.values().map(|locks| 1 + locks.len()).sum()
    }
}

/// The receipt of a voucher, and what its beneficiary may need to be paid for it (V15).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct ReturnedVoucher {
    #[n(0)]
    pub receipt: CompactReceipt,
    /// The condition's digest and the highest claim of each virtual channel that the voucher draws on,
    /// unless the funder's first hop has paid that claim.
    #[cbor(n(1), with = "embedded")]
    pub claims: Vec<(Digest, Arc<FundingClaim>)>,
}

/// The committed parts of a split payment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct PartSet {
    #[n(0)]
    pub parts: Vec<CommittedPart>,
    /// The receipt, if the payer has it (M3).
    #[n(1)]
    pub receipt: Option<CompactReceipt>,
}

/// One lock of a [`PartSet`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct CommittedPart {
    /// Equal in all parts of a set, unless they are of format 4 or earlier.
    #[n(0)]
    pub secret: Secret,
    /// The node from which the lock arrives.
    #[n(1)]
    pub last_hop: Address,
    #[cbor(n(2), default)]
    pub salt: LockSalt,
}

impl CommittedPart {
    /// The id of the lock.
    pub fn to_id(&self) -> AttemptId {
        AttemptId::new(self.secret.to_hash(), self.salt)
    }
}

/// The sender's position in a channel (C1).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Update {
    /// The version of the sender's committed state.
    pub version: u64,
    /// The sender's list for `version`, until the receiver has signed that state.
    pub last_list: Option<OperationList>,
    /// The sender's list for `version + 1`.
    pub pending_list: Option<OperationList>,
    /// Of the committed state and `pending_list`; absent only at version 0 without a list.
    pub signature: Option<Signature>,
    /// Present if the lists add a lock. The signature does not cover it.
    pub timing: Option<LockTiming>,
}

impl Update {
    /// The locks that the lists add, in the order of [`LockTiming::times_left`].
    pub fn iter_added_locks(&self) -> impl Iterator<Item = &Lock> {
        let operations = self.last_list.iter().chain(&self.pending_list).flatten();
        operations.filter_map(|operation| match operation {
            Operation::Add(lock) => Some(&**lock),
            _ => None,
        })
    }

    /// Whether the sender retransmits until the receiver has signed the result of its lists.
    pub fn expects_reply(&self) -> bool {
        self.pending_list.is_some() || self.last_list.as_ref().is_some_and(|list| !list.is_empty())
    }
}

/// A token, and how many sessions its issuer had before it. The count orders delayed tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IssuedToken {
    pub epoch: u64,
    pub token: Token,
}

/// A step of the resume (S1 to S3).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handshake {
    pub channel: ChannelId,
    /// Absent while the sender does not know the receiver's boot nonce.
    pub token: Option<IssuedToken>,
    pub echo: Option<Token>,
    /// Present only once the sender accepts nothing more from the receiver's earlier boots.
    pub snapshot: Option<Box<Snapshot>>,
    /// In place of `snapshot`, whose lists may be long: the funding locks of its evidence that the
    /// receiver asked for.
    pub pages: Option<[FundingSet; 2]>,
    /// Whether the sender has not resumed.
    pub needs_snapshot: bool,
    /// The sender's refill, while it waits for the receiver's endorsement (D3b).
    pub offered_refill: Option<Box<Refill>>,
    /// Answers the receiver's `offered_refill`.
    pub refill_answer: Option<Box<RefillAnswer>>,
    /// Present with `snapshot`.
    pub clock: Option<ClockReading>,
}

/// Answers the offer of the refill with `total` (D3b).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RefillAnswer {
    pub total: crate::Amount,
    /// Of [`Refill::to_endorsement_digest`]. Absent unless the sender's pinned ledger has certified the refill.
    pub endorsement: Option<Signature>,
}

/// Everything that the sender holds of a channel (S3).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Snapshot {
    /// The newest state that the receiver signed. Of its funding locks it holds the root hashes.
    pub evidence: SignedState,
    pub update: Update,
    /// For each side, the first funding lock that the sender lacks of the receiver's evidence.
    pub missing_indices: [Option<u64>; 2],
}

/// A receipt without the two keys, which its sender and receiver know.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct CompactReceipt {
    #[n(0)]
    pub payment_id: PaymentId,
    #[n(1)]
    pub invoice_id: Option<InvoiceId>,
    #[n(2)]
    pub hash: SecretHash,
    #[n(3)]
    pub amount: crate::Amount,
    #[n(4)]
    pub deadline: meshpay_base::Timestamp,
    #[n(5)]
    pub blinding: Option<crate::TermsBlinding>,
    #[n(6)]
    pub signature: Signature,
    #[n(7)]
    pub refund_token: Option<crate::RefundToken>,
}

impl CompactReceipt {
    /// Drops the keys of `receipt`.
    pub fn new(receipt: &Receipt) -> Self {
        let crate::Terms {
            payment_id,
            invoice_id,
            hash,
            amount,
            deadline,
            blinding,
            refund_token,
            ..
        } = receipt.terms;
        Self {
            payment_id,
            invoice_id,
            hash,
            amount,
            deadline,
            blinding,
            signature: receipt.signature,
            refund_token,
        }
    }

    /// Restores the keys. The result is not verified.
    pub fn expand(self, payer: NodeKey, payee: NodeKey) -> Receipt {
        let Self {
            payment_id,
            invoice_id,
            hash,
            amount,
            deadline,
            blinding,
            signature,
            refund_token,
        } = self;
        let terms = crate::Terms {
            payer,
            payee,
            payment_id,
            invoice_id,
            hash,
            amount,
            deadline,
            blinding,
            refund_token,
        };
        Receipt { terms, signature }
    }
}

/// What a payee signs to accept the attempt with `terms_hash`.
pub fn hash_accept(terms_hash: &Digest, is_recovered: bool) -> Digest {
    hash("accept", &(terms_hash, is_recovered))
}

/// What a payee signs to refuse one attempt, or without `attempt` the whole payment.
pub fn hash_refusal(payer: &NodeKey, id: &PaymentId, attempt: Option<&AttemptId>) -> Digest {
    hash("refusal", &(payer, id, attempt))
}
