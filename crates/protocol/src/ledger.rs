//! The messages between a node and the ledger, and the channel list that a node keeps from them.

mod encrypted;
mod recovery;
mod refill;
mod sealed;

use std::collections::BTreeMap;
use std::sync::Arc;

use meshpay_base::{Timestamp, define_bytes};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

pub use self::encrypted::EncryptedReply;
pub use self::recovery::{
    Attestation, ChannelStatement, Epoch, RecoveryReport, StatementStatus, hash_statement,
};
pub use self::refill::{RefillRefusal, RefusedRefill};
pub use self::sealed::{KnownListingIds, KnownListings, SealedAnswer, SealedRequest};
use crate::amount::Amount;
use crate::codec::embedded;
use crate::codec::{Digest, hash};
use crate::credential::Credential;
use crate::funding::{
    FundingClaim, FundingClose, FundingCondition, FundingEntry, FundingSet, HubFiling,
    OpenedCondition, get_claim_total,
};
use crate::keys::{Identity, NodeKey, Signature};
use crate::lock::{ChannelId, Lock, LockReference};
use crate::message::{VoucherCommit, VoucherOffer};
use crate::state::{BootNonce, Opening, OperationList, Refills, Side, SignedState};
use crate::terms::{Condition, Proof};
use crate::town::{Membership, Readiness};

const PROVISIONED_DOMAIN: &str = "provisioned-certificate";

define_bytes! {
    /// The random value that ties an [`AccountView`] to its [`SyncRequest`].
    SyncNonce, 16
}

/// A value that can be signed.
pub trait Signable: Serialize {
    /// Separates the signatures of this type from all others.
    const DOMAIN: &'static str;
    /// A second domain, in which a signature states more than in `DOMAIN`.
    const ALTERNATE_DOMAIN: Option<&'static str> = None;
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
        self.signer.verify(&Self::hash_body(&self.body), &self.signature) || self.verify_alternate()
    }

    fn verify_alternate(&self) -> bool {
        T::ALTERNATE_DOMAIN
            .is_some_and(|it| self.signer.verify(&hash(it, &self.body), &self.signature))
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
    const ALTERNATE_DOMAIN: Option<&'static str> = Some(PROVISIONED_DOMAIN);
}

/// The ledger's statement that it funded a channel.
pub type Certificate = Signed<Agreement>;

impl Certificate {
    /// Certifies a channel whose deposits are the operator's new money, and left no account.
    pub fn sign_provisioned(identity: &Identity, body: Agreement) -> Self {
        let signature = identity.sign(&hash(PROVISIONED_DOMAIN, &body));
        Self { body, signer: identity.key(), signature }
    }

    /// Whether [`sign_provisioned`](Self::sign_provisioned) made it. This verifies a signature.
    pub fn is_provisioned(&self) -> bool {
        self.verify_alternate()
    }
}

/// Names one change of the ledger's records. A database that lacks a revision which the ledger signed is old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Revision {
    /// Drawn at each start of the ledger, so that a copy which has run on repeats no revision.
    #[n(0)]
    pub run_id: u64,
    /// Counts the changes over all runs.
    #[n(1)]
    pub number: u64,
    #[n(2)]
    pub time: Timestamp,
}

impl Signable for Revision {
    const DOMAIN: &'static str = "revision";
}

/// One request to the ledger. The account holder signs it. Every action is idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SyncRequest {
    pub nonce: SyncNonce,
    pub actions: Vec<Action>,
    /// The root hashes of the [`Outcome::funding`] sets that the requester holds. The answer prunes
    /// those sets.
    pub known_funding: Vec<Digest>,
    /// The ledger rejects the actions on proposals unless this exceeds [`AccountView::sequence`], so a
    /// repeated or delayed sync cannot undo a later one. A node always sets it; without it they always apply.
    pub sequence: Option<u64>,
    /// The [`AccountView::revision`] of the requester's last answer.
    pub revision: Option<Signed<Revision>>,
    /// The [`Attestation::statement_id`]s that the requester holds. The answer attests every other outcome.
    pub attested: Vec<Digest>,
    /// The statements that the last answer lacked (X3).
    pub statements: Vec<ChannelStatement>,
    /// After a recovery, the ledger rejects the actions on proposals unless this has its epoch (X7).
    pub report: Option<RecoveryReport>,
}

impl SyncRequest {
    /// A sync whose answer is complete.
    pub fn new(nonce: SyncNonce, actions: Vec<Action>) -> Self {
        Self {
            nonce,
            actions,
            known_funding: Vec::new(),
            sequence: None,
            revision: None,
            attested: Vec::new(),
            statements: Vec::new(),
            report: None,
        }
    }
}

impl Signable for SyncRequest {
    const DOMAIN: &'static str = "visit";
}

/// The adds of both kinds, the releases and the refills in the submitter's own lists for the two versions after its
/// evidence. The submitter declares them, because a counterparty that passed one on may have lost the
/// signature (L7).
pub type OfferedLocks = [OperationList; 2];

/// Whether a party agrees to a payout before the dispute window ends (L8). It only ever rises.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(flat)]
pub enum Consent {
    /// Not yet: the party still resolves locks with its peer, and will submit a newer state.
    #[n(0)]
    Draining,
    /// No: the party's copy is old, and a newer one may turn up.
    #[n(1)]
    Withheld,
    /// Only to a payout that leaves no lock pending.
    #[n(2)]
    IfIdle,
    /// Yes, and the party has stopped using the channel.
    #[n(3)]
    Full,
}

/// One party's part in a close.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Submission {
    /// The newest state that the counterparty signed.
    pub evidence: SignedState,
    pub offered: OfferedLocks,
    pub consent: Consent,
    /// Whether to start the dispute window, after which the ledger pays without the counterparty.
    pub is_forced: bool,
}

impl Submission {
    /// A forced close on `evidence` that declares no lock and gives no consent.
    pub fn new(evidence: SignedState) -> Self {
        Self {
            evidence,
            offered: OfferedLocks::default(),
            consent: Consent::Withheld,
            is_forced: true,
        }
    }
}

/// One action of a [`SyncRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Action {
    /// Agrees to an opening. The channel opens when both parties have agreed.
    Open { opening: Opening, signature: Signature },
    /// Starts or answers a close. The ledger pays at once if the decided state is final (C5) or both
    /// parties consent (L8).
    Submit { channel: ChannelId, submission: Box<Submission> },
    /// Files a proof. It pays every lock with this condition, on any channel that is closed now or
    /// later, whose claim expiry is not before the time of filing (L1).
    FileProof { condition: Condition, proof: Proof },
    /// Refunds a pending lock that the account holder received on a closed channel (P8). It has no effect
    /// while the holder's [`Action::Fence`] of that channel is of a boot other than `boot_nonce` (L10).
    Release { channel: ChannelId, index: u64, boot_nonce: BootNonce },
    /// Files a claim. Until the claim expiry, the highest one pays every funding lock with this
    /// condition on any channel that is closed now or later (V9).
    FileClaim { condition: FundingCondition, claim: Arc<FundingClaim> },
    /// Files `claim`, and refunds the rest of a funding lock that the account holder received on a
    /// closed channel (V7, V8).
    End { channel: ChannelId, index: u64, claim: Option<Arc<FundingClaim>> },
    /// Removes the account holder's own proposal.
    Withdraw { channel: ChannelId },
    /// Tells the proposer why the account holder does not agree. It may still agree later.
    Refuse { channel: ChannelId, refusal: ProposalRefusal },
    /// Leaves the funder's undecided commit for the beneficiary (V14). It pays nothing.
    FileCommit { condition: OpenedCondition, commit: Box<VoucherCommit> },
    /// Asks for the [`FundingFilings`] of a condition (V14).
    QueryFilings { condition: FundingCondition },
    /// Files the proof of a lock that the account holder received on a closed channel, unless that lock
    /// is refunded. An earlier boot's release then cannot leave the hops before it paid (L3).
    Settle { channel: ChannelId, index: u64, proof: Proof },
    /// Leaves a state of an open channel, which replaces any older one that the account holder submits
    /// later (V9). A node files one for each `lock`, an offerer and an index, which the ledger ignores.
    FileState { channel: ChannelId, lock: (Side, u64), evidence: Box<SignedState> },
    /// Sets the account holder's fence of a closed channel to `boot_nonce`, if it is `previous` (L10).
    /// No boot knows the nonce of a later one, so a delayed request cannot replace that one's fence.
    Fence { channel: ChannelId, previous: Option<BootNonce>, boot_nonce: BootNonce },
    /// Leaves the funder's close request for the beneficiary (V14). It ends no lock.
    FileClose { condition: FundingCondition, close: FundingClose },
    /// A node's own answer to a proposal. Unlike [`Action::Open`] it makes or replaces no proposal, and
    /// counts only while the pair's proposals give `opening` by [`Opening::to_answer`].
    Answer { opening: Opening, signature: Signature },
    /// As [`Action::Open`], but it fails unless the peer still proposes `opening`.
    Accept { opening: Opening, signature: Signature },
    /// [`Action::Settle`] for each lock of one payment, or for none if one of them is refunded (L5).
    SettleAll { proofs: Vec<(LockReference, Proof)> },
    /// [`Action::FileClaim`] for each draw of one voucher, or for none after the claim expiry of one (V14).
    /// With `last_hops`, the ledger keeps the claims secret until those channels are paid out, and files them
    /// only if each shows its lock as expected.
    FileAllClaims {
        claims: Vec<(FundingCondition, Arc<FundingClaim>)>,
        last_hops: Vec<ExpectedLock>,
    },
    /// Files one end's newest voucher of a hub channel. Until the claim expiry, the ledger completes it with the
    /// filed proofs of its locks, and files the resulting claim (H9).
    FileHubVoucher { condition: FundingCondition, filing: Box<HubFiling> },
    /// Adds the signature in `proof` to the filing of `condition`. A relay's next hop has settled with it, but
    /// the ledger has paid the relay with another. It pays nothing (M4c).
    FileSignature { condition: Condition, proof: Proof },
    /// Asks for the [`AccountView::signatures`] of `condition` (M4c).
    QuerySignatures { condition: Condition },
    /// Raises the account holder's cumulative deposit in an open channel to `deposit`, from its account (D1).
    Refill { channel: ChannelId, deposit: Amount },
    /// Tells the operator how the wallet is prepared. Only a wallet with a [`Membership`] sends it.
    ReportReadiness(Readiness),
}

/// An incoming funding lock, as a store that may be old shows it: open, and with no claim above `total`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct ExpectedLock {
    #[n(0)]
    pub location: LockReference,
    #[n(1)]
    pub total: Amount,
}

/// What the ledger holds for one virtual channel: of each kind, the one with the highest total.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FundingFilings {
    pub condition: FundingCondition,
    pub claim: Option<Arc<FundingClaim>>,
    pub commit: Option<VoucherCommit>,
    pub close: Option<FundingClose>,
    /// The funder's newest voucher of a hub channel, which is also its close request (H8).
    pub hub_close: Option<Box<HubFiling>>,
}

impl FundingFilings {
    /// Returns the offer of the commit, unless the claim has reached its total.
    pub fn find_undecided_offer(&self) -> Option<&VoucherOffer> {
        let offer = &self.commit.as_ref()?.offer;
        (offer.total > get_claim_total(self.claim.as_ref())).then_some(offer)
    }
}

/// A funding lock that is open in a state which its offerer has filed. A later state may have ended it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FiledLock {
    pub location: LockReference,
    /// Whether the account holder is its offerer.
    pub is_outgoing: bool,
    pub entry: FundingEntry,
}

impl Action {
    /// Whether the action changes a proposal or refills a channel. Only these must not apply after a later sync,
    /// which may have undone the proposal or funded the refused refill.
    pub fn changes_proposal(&self) -> bool {
        matches!(
            self,
            Self::Open { .. }
                | Self::Accept { .. }
                | Self::Withdraw { .. }
                | Self::Refuse { .. }
                | Self::Refill { .. }
        )
    }

    /// The hash by which [`AccountView::filed`] confirms this action, if it files a proof, a claim, a hub
    /// voucher or a state, or ends a funding lock.
    pub fn to_filing_digest(&self) -> Option<Digest> {
        match self {
            Self::FileProof { .. }
            | Self::FileClaim { .. }
            | Self::FileHubVoucher { .. }
            | Self::FileSignature { .. }
            | Self::Settle { .. }
            | Self::End { .. } => Some(hash("filing", self)),
            Self::FileState { channel, lock, .. } => Some(hash("state-filing", &(channel, lock))),
            _ => None,
        }
    }
}

/// An opening that only one party has agreed to. It reserves no money.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Proposal {
    #[n(0)]
    pub opening: Opening,
    #[n(1)]
    pub proposer: Side,
    #[n(2)]
    pub refusal: Option<ProposalRefusal>,
}

/// Why a proposal does not open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
#[cbor(flat)]
pub enum ProposalRefusal {
    /// The recipient's user declined it.
    #[n(0)]
    Declined,
    /// The recipient has [`MAX_AUTOMATIC_CHANNEL_COUNT`](crate::limits::MAX_AUTOMATIC_CHANNEL_COUNT)
    /// channels that are not closed, or nears the limit of all, so only its user can agree.
    #[n(1)]
    ChannelLimit,
    /// The opening calls the recipient a phone and it is a kiosk, or the reverse.
    #[n(2)]
    WrongKind,
    /// The proposer's account no longer holds its deposit.
    #[n(3)]
    InsufficientBalance,
    /// Only in stored proposals of format 4: the channel would have replaced one that the ledger had lost.
    #[n(4)]
    VoidChannel,
}

/// The ledger's signed answer to a [`SyncRequest`], after its actions.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AccountView {
    pub account: NodeKey,
    pub nonce: SyncNonce,
    pub time: Timestamp,
    /// Absent if the ledger has no account for the key.
    pub balance: Option<Amount>,
    /// Absent unless the operator has funded the account.
    pub credential: Option<Credential>,
    /// Every channel that the account ever had.
    pub channels: Vec<ListedChannel>,
    /// What the parties submitted for each closed channel (S10).
    pub submitted_ranks: BTreeMap<ChannelId, SubmittedRanks>,
    /// The fences of each closed channel that has one.
    pub fences: BTreeMap<ChannelId, Fences>,
    /// The proposals by and to the account holder.
    pub proposals: Vec<Proposal>,
    /// The account's part of the roster, unless the sync's [`Action::ReportReadiness`] has its digest.
    pub membership: Option<Box<Membership>>,
    /// The [`Action::to_filing_digest`] of the sync's valid filings.
    pub filed: Vec<Digest>,
    /// The answers to the sync's [`Action::QueryFilings`].
    pub funding_filings: Vec<FundingFilings>,
    /// The answers to the sync's [`Action::QuerySignatures`].
    pub signatures: Vec<(Condition, Vec<Signature>)>,
    /// The funding locks with an undecided commit, in the states that their offerers have filed (V14).
    pub filed_locks: Vec<FiledLock>,
    /// The sync's [`Action::Refill`]s that the ledger does not certify.
    pub refused_refills: Vec<RefusedRefill>,
    /// The actions that had no effect.
    pub rejections: Vec<Rejection>,
    /// The highest [`SyncRequest::sequence`] of the account so far.
    pub sequence: u64,
    /// The last change that this view includes. Absent if the ledger has no database.
    pub revision: Option<Signed<Revision>>,
    /// Whether the ledger knows that `time` may be far behind, as after a boot with an unset clock.
    pub is_time_lower_bound: bool,
    /// `time` without its steps to the system clock. It never advances faster than real time.
    pub running_time: Timestamp,
    /// One for each closed channel whose outcome is not in [`SyncRequest::attested`].
    pub attestations: BTreeMap<ChannelId, Signed<Attestation>>,
    /// The ledger's last recovery. Filings and submissions from before it may be lost.
    pub epoch: Option<Epoch>,
    /// Whether that recovery is running. The ledger has then applied no action, and the view only shows which
    /// statements it has (X3).
    pub is_recovering: bool,
    /// Present while an unheard wallet may return a channel that `channels` lacks. It is then complete only
    /// for these peers (X8).
    pub complete_peers: Option<Vec<NodeKey>>,
    /// The statements about the account's channels that nodes have returned, by their ids.
    pub statements: BTreeMap<Digest, StatementStatus>,
}

impl Signable for AccountView {
    const DOMAIN: &'static str = "account-view";
}

/// The [`SignedState::get_rank`] of the newest state that each party of a channel submitted.
pub type SubmittedRanks = [Option<(u64, bool)>; 2];

/// The boot of each party of a closed channel whose [`Action::Fence`] is in force (L10).
pub type Fences = [Option<BootNonce>; 2];

/// An action that the ledger rejected.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rejection {
    /// The index in [`SyncRequest::actions`].
    pub action_index: u32,
    /// The cause, for display.
    pub message: String,
}

/// A channel as the ledger knows it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct ListedChannel {
    #[n(0)]
    pub certificate: Certificate,
    #[n(1)]
    pub status: LedgerStatus,
    /// Empty once the channel is closed, since its outcome then has the totals.
    #[cbor(n(2), default)]
    pub refills: Refills,
}

impl ListedChannel {
    /// Returns the listing of a channel without a refill's certificate.
    pub fn new(certificate: Certificate, status: LedgerStatus) -> Self {
        Self { certificate, status, refills: Refills::default() }
    }

    /// Returns what each side has refilled.
    pub fn get_refill_totals(&self) -> [Amount; 2] {
        self.status.get_outcome().map_or_else(|| self.refills.get_totals(), |it| it.refill_totals)
    }
}

/// The stage of a channel at the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum LedgerStatus {
    /// No party has submitted a state.
    #[n(0)]
    Open,
    /// A party has submitted a state.
    #[n(1)]
    Disputed(#[n(0)] DisputeStatus),
    /// The state is decided and its balances are paid.
    #[n(2)]
    Closed(#[n(0)] Outcome),
}

impl LedgerStatus {
    /// The outcome of a closed channel.
    pub fn get_outcome(&self) -> Option<&Outcome> {
        match self {
            Self::Closed(outcome) => Some(outcome),
            Self::Open | Self::Disputed(_) => None,
        }
    }

    /// Whether this is a node's mark for a channel that its ledger does not fund (S9), or has rejected (X5).
    pub fn is_void(&self) -> bool {
        matches!(self, Self::Closed(outcome) if *outcome == Outcome::default())
    }
}

/// A close that waits for a submission, for consent or for the end of its window.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct DisputeStatus {
    /// The end of the dispute window; absent until a party forces the close.
    #[n(0)]
    pub ends_at: Option<Timestamp>,
    /// The [`SignedState::get_rank`] of what each party submitted, and its consent.
    #[n(1)]
    pub submitted: [Option<((u64, bool), Consent)>; 2],
    /// The balances of the state that the submissions decide so far, with the refills that it lacks; absent in format version 1.
    #[n(2)]
    pub balances: Option<[Amount; 2]>,
}

/// The result of a close (L6).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Outcome {
    /// What each party has been paid so far: its balance and the locks decided in its favour.
    #[n(0)]
    pub payouts: [Amount; 2],
    /// Every lock in the deciding state, open or settled.
    #[n(1)]
    pub locks: Vec<LockOutcome>,
    /// The funding locks that each party offered, each with the highest claim that it has paid (V9).
    #[n(2)]
    pub funding: [FundingSet; 2],
    /// What each party had refilled. The payouts and the pending locks add up to these and the opening's deposits.
    #[cbor(n(3), default)]
    pub refill_totals: [Amount; 2],
}

/// One lock of a closed channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct LockOutcome {
    #[n(0)]
    pub offerer: Side,
    #[n(1)]
    pub index: u64,
    #[cbor(n(2), with = "embedded")]
    pub lock: Arc<Lock>,
    #[n(3)]
    pub claim: Claim,
}

/// Who has the amount of a lock on a closed channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum Claim {
    /// Nobody yet.
    #[n(0)]
    Pending,
    /// The receiver.
    #[n(1)]
    Paid(#[n(0)] Proof),
    /// The offerer.
    #[n(2)]
    Refunded,
}

/// What a node keeps beside its key, outside the data directory (S7, L5).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct ChannelList {
    /// The only ledger that the node trusts. When absent, the first ledger that has its account sets it.
    #[n(0)]
    pub ledger_key: Option<NodeKey>,
    /// The last time that the ledger signed.
    #[n(1)]
    pub ledger_time: Timestamp,
    /// The account's balance at that time.
    #[n(2)]
    pub account_balance: Amount,
    /// What closed channels have paid into the account after that, by the outcomes that peers passed on.
    #[cbor(n(16), default)]
    pub later_payouts: Amount,
    #[n(3)]
    pub channels: Vec<ListedChannel>,
    #[n(4)]
    pub proposals: Vec<Proposal>,
    /// What the node has decided to tell the ledger of each channel that is closing (L8).
    #[n(5)]
    pub consents: BTreeMap<ChannelId, Consent>,
    /// Whether the list was rebuilt or copied, and the ledger has not confirmed it since (S9).
    #[n(6)]
    pub is_restored: bool,
    #[n(7)]
    pub credential: Option<Credential>,
    /// Drawn by the host at the first boot of each copy, so that a store notices a second restore.
    #[n(8)]
    pub copy_nonce: u64,
    /// Whether a store has been written beside this list, so that an empty one is lost and not new (S10).
    #[n(9)]
    pub has_store: bool,
    /// The ledger's attestation of each closed channel's outcome, for a recovery of its records (X2).
    #[cbor(n(10), default)]
    pub attestations: BTreeMap<ChannelId, Signed<Attestation>>,
}
