//! The settings of an [`Engine`](crate::Engine).

use std::time::Duration;

use meshpay_base::NodeKind;
use serde::{Deserialize, Serialize};

use crate::amount::FeePolicy;

/// The settings of an engine.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct EngineConfig {
    pub kind: NodeKind,
    pub fees: FeePolicy,
    /// How many of its [lock slots](crate::limits::MAX_LOCK_COUNT) this node fills on a channel, for each class of lock (C6).
    pub slot_count: usize,
    pub funding: FundingLimits,
    /// Replaces the default grace period of this node's payments (P11).
    pub grace_period: Option<Duration>,
    /// Whether the engine emits [`Effect::History`](crate::Effect::History).
    pub record_history: bool,
    pub experiments: Experiments,
}

/// What a node grants the funding locks of other funders, and how it redeems them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FundingLimits {
    /// The share of the offerer's funds in a channel that all funding locks may hold.
    pub max_channel_percent: u8,
    /// The share of those funds that the locks of one funder may hold.
    pub max_funder_percent: u8,
    /// How long a claim waits for a list that is sent anyway, while the peer is not reachable.
    pub max_redeem_delay_s: u32,
}

impl Default for FundingLimits {
    fn default() -> Self {
        Self { max_channel_percent: 80, max_funder_percent: 25, max_redeem_delay_s: 1800 }
    }
}

impl FundingLimits {
    pub(crate) fn get_max_redeem_delay(&self) -> Duration {
        Duration::from_secs(self.max_redeem_delay_s.into())
    }
}

/// Departures from the protocol, for tests. An ordinary build has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Experiments {
    /// A deliberate bug. The field exists only with the feature `defects`.
    #[cfg(feature = "defects")]
    pub defect: Option<Defect>,
}

/// Deliberate bugs, which show that the checks can fail. They need the feature `defects`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Defect {
    /// Effects are released before their commit is durable.
    NoFsync,
    /// A relay releases its incoming lock at the deadline, whatever became of the outgoing one.
    RefundOnClock,
    /// A booted node signs on top of whatever its disk holds.
    NoResume,
    /// A relay releases a recovered lock without a fence.
    NoFence,
    /// The ledger ends a dispute window although a party's last sync has only shown it the dispute.
    NoWindowExtension,
    /// A boot forgets that a lock whose refund waited for a list cannot be paid.
    ForgetRefundable,
    /// A payee stores a peer's answer for its earlier invoices, although a lock of that peer can still pay one.
    AnswerBesideOpenLock,
    /// An offerer drops a settled lock before the upstream channel has countersigned.
    EarlyDrop,
    /// A booted payer reports an undecided payment as failed without asking the payee.
    FailAfterBoot,
    /// An orderly stop also fails the payments that are recovering.
    FailRecoveringAtStop,
    /// A payer never gives up.
    IgnoreDeadline,
    /// A payer commits on the accept of a recovered invoice lock.
    CommitOnRecoveredAccept,
    /// A payer reports `saved` when it commits, with a receipt that it signed itself.
    SaveWithoutReceipt,
    /// A payee shows "paid" and sends the receipt without waiting for the last hop.
    ConfirmBeforeCountersignature,
    /// A payer takes an unmarked request for the first with its id.
    TrustUnmarkedId,
    /// A node takes a channel that closed before it resumed for proof that its store is current.
    TrustClosedChannel,
    /// A node pays others than the peer over a private channel.
    RouteOverPrivateChannel,
    /// A payer drops the receipt of an earlier payment with its id and other terms.
    DropEarlierReceipt,
    /// A payee closes the series of a retry only when the settlement is countersigned.
    CloseSeriesWhenPaid,
    /// A payee files its proof although an earlier boot may have released the lock at the ledger.
    FileAfterRelease,
    /// A node sets no ledger fence, and signs receipts for recovered locks on a frozen channel.
    NoLedgerFence,
    /// A node returns no statement to a ledger that has lost records, and takes over its listings.
    NoStatements,
    /// A ledger that has lost records decides the pending locks from before that by the ordinary rules.
    NoLockHold,
    /// A node takes any view of its account for the answer to its sync.
    AnyViewNonce,
    /// A node applies the answers to its outstanding syncs in the order of their arrival.
    AnyViewOrder,
    /// A node takes the time in a delayed view for the time of its arrival.
    ExactDelayedTime,
    /// An end consents to an unforced close on a gateway's view, although a lock is in its grace period.
    NoDeferredConsent,
    /// An end never answers the peer's pending list.
    NoCountersignature,
    /// A relay ends its incoming funding lock at the first claim, while the outgoing one is open.
    EndOnRedeem,
    /// A relay ends its incoming funding lock without the final claim of the outgoing one.
    EndWithoutClaim,
    /// A funder fails a committed voucher on the beneficiary's refusal, while its lock is open.
    FailOnRefusal,
    /// A beneficiary takes a voucher whatever its total is.
    AnyVoucherTotal,
    /// A beneficiary takes any message of a funder for the answer to this boot's query.
    IgnoreFunderEcho,
    /// A beneficiary lets its invoices expire on the answer of a funder that has lost its store.
    TrustFunderWithoutRecord,
    /// A funder files neither claims, commits nor hub vouchers at the ledger.
    NoFunderFiling,
    /// Neither end of a hub channel files its voucher at the ledger.
    NoHubFiling,
    /// A node files only the proofs and claims that pay itself.
    NoBackupFiling,
    /// A relay does not file the proof of an outgoing lock once the incoming lock is paid.
    NoForwardedProofFiling,
    /// A beneficiary ends a funding lock although its funder may hold a higher claim.
    EndWithoutFunder,
    /// A funder fails a voucher when the first of its virtual channels has ended without the claim.
    FailOnFirstDraw,
    /// A beneficiary signs no claim until it has heard from its last hop, although the claim expiry is near.
    NoConditionalClaim,
    /// A beneficiary takes a voucher, although the ledger may hold the claim of another on that virtual channel.
    VoucherBesideHeldClaim,
    /// A beneficiary ignores the locks that the ledger shows it from its peers' filed states.
    IgnoreFiledLocks,
    /// A funder draws on virtual channels that differ in both last hop and expiry.
    UnrelatedDraws,
    /// A node opens and forwards virtual channels with the ids of release 0.4, and draws on them as that did.
    LegacyReservations,
    /// An offerer counts the days of a commit with several draws from the expiry of its own lock.
    NoDrawLead,
    /// A beneficiary leaves open the later last hop of a held claim of release 0.4.
    NoHeldDrawClose,
    /// The ledger files a voucher's claim only on the draw for which it was submitted.
    NoDrawCompletion,
    /// The ledger omits a commit whose claim it has.
    NoClaimedCommit,
    /// A funder stops repeating a returned receipt after a claim period.
    ExpireReturnedReceipt,
    /// A hub takes any number of locks on a hub channel.
    AnyHubLockCount,
    /// A hub does not check that the funder's signature is a voucher.
    AnyHubVoucher,
    /// A node takes the ledger's list of its channels for complete, also just after a recovery.
    TrustRecoveredList,
    /// A node without the ledger's key takes any outcome in a peer's statement.
    TrustCertifiedOutcome,
    /// A payer keeps the secret of a set whose open parts it has given up.
    KeepAbortedSecret,
    /// A payer replaces a released part under the same secret.
    ReplaceReleasedPart,
    /// A node does not declare its uncountersigned releases in a close.
    NoDeclaredRelease,
    /// A relay drops a part's signature although the ledger has paid its incoming lock with another.
    DropDisplacedProof,
    /// A saved payer deletes its proof when the first part of a set settles.
    DropSetProof,
    /// A hub forwards the locks of a reservation that has expired or ended.
    HubForwardAfterClose,
    /// A hub forwards before its last hop has answered, although it knows that its store is old.
    HubTrustsOldDisk,
    /// A payer pays an unmarked id although its store is a copy, which may lack the failure of that id.
    RetryOnCopiedStore,
    /// A node starts a dispute window with the state of a store that it knows to be old.
    ForceOldState,
    /// A node leaves a channel unfrozen at the margin of a claim expiry, if it knows its store to be old.
    NoOldStateFreeze,
    /// A hub with an old store infers a refund from a missing forward before its last hop has answered.
    HubInfersRefund,
    /// A hub ends its funding lock while a lock of the hub channel is unresolved.
    HubEndWithOpenLock,
    /// A hub seals no voucher into its forwards.
    NoVoucherBackup,
    /// A hub drops a redeemed proof, although the backup in an open forward lists its lock.
    DropListedProof,
    /// A hub with an old store forwards and ends its funding lock before its next channels have resumed.
    NoBackupWait,
    /// A hub that knows of no loss ends its funding lock before its next channels have resumed in this boot.
    NoBootWait,
    /// A hub with an old store waits only for the channels that its list holds.
    NoWaitForUnknownChannel,
    /// A hub drops the backup of an unknown hub channel before each channel has shown its funding locks.
    DropUnknownBackup,
    /// A hub claims only the balance that the funder has countersigned.
    HubClaimWithoutProofs,
    /// A funder fails a committed payment when the hub has released its lock.
    FailOnHubRelease,
    /// A funder takes its history for complete before its hub has answered.
    TrustStoreWithoutHub,
    /// The ledger debits a refill again for each delivery of its request.
    RepeatRefill,
    /// A node takes a refill's refusal in the first view of a boot for final.
    RefuseOnFirstView,
    /// A node repeats the refill of an earlier boot although the ledger has seen a later sync.
    RepeatRestoredRefill,
    /// An end takes its peer's refill without verifying the ledger's signature.
    TrustRefill,
    /// A node without the ledger's key takes and endorses the refills of a channel's certifier.
    TrustCertifier,
    /// A node without the ledger's key pins the signer of a view that a gateway has delivered.
    PinThroughGateway,
    /// A depositor adds its refill without the peer's endorsement.
    NoRefillOffer,
    /// The ledger rejects a state that lacks a refill.
    RejectStateBeforeRefill,
    /// The adoption of a roster's channel creates its deposits, although a repeat of the roster has credited them.
    ProvisionCreditedDeposit,
    /// The ledger splits a refill that the deciding state lacks between both ends.
    ShareUnappliedRefill,
    /// Neither a node nor its submission returns a refill that the ledger has lost.
    NoRefillStatement,
}

impl Experiments {
    /// Returns the experiments with `defect`. Without the feature `defects`, there are none.
    #[cfg_attr(not(feature = "defects"), expect(unused_variables, reason = "the field is absent"))]
    pub fn from_defect(defect: Defect) -> Self {
        Self {
            #[cfg(feature = "defects")]
            defect: Some(defect),
        }
    }

    /// Returns whether `defect` is set, which needs the feature `defects`.
    pub fn has_defect(&self, defect: Defect) -> bool {
        cfg!(feature = "defects") && *self == Self::from_defect(defect)
    }
}

impl EngineConfig {
    pub(crate) fn has_defect(&self, defect: Defect) -> bool {
        self.experiments.has_defect(defect)
    }
}
