//! The stored types of formats 2 to 4 (commit 79fe7d01). They never change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meshpay_base::{Address, Timestamp};
use minicbor::encode::{Error, Write};
use minicbor::{Encode, Encoder};
use serde::{Deserialize, Serialize};

use super::{Bytes, Embedded};
use crate::codec::Digest;
use crate::funding::{FundingClaim, FundingCondition, FundingSet, OpenedCondition};
use crate::ledger::{Certificate, Signed};
use crate::legacy::extended::Extended;
use crate::message::{VoucherCommit, VoucherOffer};
use crate::state::{Opening, Operation, SignedState};
use crate::text::Contact;
use crate::{
    Amount, ChannelId, Condition, Credential, InvoiceId, Lock, NodeKey, PaymentId, Proof, Receipt,
    ReservationId, Secret, SecretHash, Signature, TermsBlinding, freeze_v4,
};

pub(super) type BootIndex = u64;
/// The version of each side's submission, and whether it has a list.
pub type SubmittedRanks = [Option<(u64, bool)>; 2];

// Channels and the channel list.
freeze_v4! {
    enum Side { A, B }
    struct ChannelCopyRecord {
        evidence: SignedState,
        last_list: Option<Vec<Operation>>,
        pending_list: Option<Vec<Operation>>,
        signature: Option<Signature>,
    }
    enum CloseIntent { None, Cooperative, Unilateral }
    enum Consent { Draining, Withheld, IfIdle, Full }
    enum Claim { Pending, Paid(proof: Proof), Refunded }
    struct LockOutcome { offerer: Side, index: u64, lock: Embedded<Arc<Lock>>, claim: Claim }
    struct Outcome { payouts: [Amount; 2], locks: Vec<LockOutcome>, funding: [FundingSet; 2] }
    struct DisputeStatus {
        ends_at: Option<Timestamp>,
        submitted: [Option<((u64, bool), Consent)>; 2],
        balances: Option<[Amount; 2]>,
    }
    enum LedgerStatus { Open, Disputed(status: DisputeStatus), Closed(outcome: Outcome) }
    struct ListedChannel { certificate: Certificate, status: LedgerStatus }
    enum ProposalRefusal { Declined, ChannelLimit, WrongKind, InsufficientBalance, VoidChannel }
    struct Proposal { opening: Opening, proposer: Side, refusal: Option<ProposalRefusal> }
    struct ChannelList {
        ledger_key: Option<NodeKey>,
        ledger_time: Timestamp,
        account_balance: Amount,
        channels: Vec<ListedChannel>,
        proposals: Vec<Proposal>,
        consents: BTreeMap<ChannelId, Consent>,
        is_restored: bool,
        credential: Option<Credential>,
        copy_nonce: u64,
        has_store: bool,
    }
}

// Ledger syncs, and the recovery after a boot.
freeze_v4! {
    struct Revision { run_id: u64, number: u64, time: Timestamp }
    struct LostEnd {
        channel: ChannelId,
        offerer: Side,
        index: u64,
        condition: FundingCondition,
        claim: Embedded<Option<Arc<FundingClaim>>>,
    }
    struct OrderRecord {
        sequence: u64,
        revision: Option<Signed<Revision>>,
        expired_locks: Option<Signed<BTreeSet<(Digest, Amount)>>>,
        lost_expiries: Vec<Signed<BTreeSet<(Digest, Amount)>>>,
        restore_time: Option<Timestamp>,
        lost_ends: Vec<LostEnd>,
    }
    struct SkippedGenerations { opening: Opening, first_generation: u32 }
    struct ClosedChannel { opening: Opening, outcome: Outcome, submitted_ranks: SubmittedRanks }
    // The first variants of the ledger's actions. Only the two filings were stored.
    enum Filing {
        Open,
        Submit,
        Proof { condition: Condition, proof: Proof },
        Release,
        Claim { condition: FundingCondition, claim: Embedded<Arc<FundingClaim>> },
    }
    struct RevertedClaims {
        locks: Vec<LockOutcome>,
        funding: Embedded<Vec<(u64, FundingCondition, Arc<FundingClaim>)>>,
        filings: Vec<(u64, Filing)>,
    }
    struct LedgerEnd { time: Timestamp, running_time: Timestamp }
    struct HistoryPeriod {
        first_sequence: u64,
        boot: BootIndex,
        end: Duration,
        ledger_end: Option<LedgerEnd>,
    }
    enum HistoryScope { All, Sent(payee: Option<Address>), Received(payer: Option<Address>) }
    struct HistoryVerifierRecord { boot: BootIndex, losses: Pairs<HistoryScope, BootIndex> }
}

// Payments, invoices and the history.
freeze_v4! {
    struct FeePolicy { base_cents: u64, rate_ppm: u64 }
    enum ReleaseCause {
        NoLiquidity, Unreachable, UnknownPeer, TooManyLocks, Fee(policy: FeePolicy), Expired,
        DeadlineTooFar, Restarted, InvalidTerms, InvalidInvoice, InvoiceTaken, Aborted, FundingLimit,
        PayerTimeout, InvoiceCancelled, InvoiceUnknown,
    }
    enum Party { Payer, Relay(address: Address), Payee }
    enum FailureReason {
        NoRoute, NoLiquidity, Timeout, Refused, InvalidInvoice, InvoiceTaken, FeeTooHigh, Clock,
        Interrupted, NoChannel, NoLink,
        InsufficientFunds { fee: Amount, balance: Amount, channel_balance: Amount },
        FeeAboveLimit { fee: Amount, max_fee: Amount },
        HopFailed { sender: Party, receiver: Party, cause: ReleaseCause },
        InvoiceCancelled, InvoiceUnknown, Cancelled,
    }
    struct Order {
        id: PaymentId,
        payee: NodeKey,
        payee_locator: Bytes,
        invoice_id: Option<InvoiceId>,
        amount: Amount,
        memo: String,
    }
    struct PaymentPart {
        amount: Amount,
        fee: Amount,
        nodes: Vec<Address>,
        reservation: Option<ReservationId>,
    }
    enum PaymentStatus {
        Pending,
        Recovering,
        Committed { secret: Secret, path: Path },
        Saved { receipt: Box<Receipt>, path: Option<Path> },
        Failed(reason: FailureReason, witness: ()),
        Unknown,
    }
    struct Payment { order: Order, created_at: Timestamp, deadline: Timestamp, status: PaymentStatus }
    struct Provenance { since: BootIndex, failure: Option<FailureReason> }
    struct CommittedLock { secret: Secret, first_hop: Address, last_hop: Address }
    struct UnsettledProof { receipt: Receipt, secret: Secret }
    struct CompactReceipt {
        payment_id: PaymentId,
        invoice_id: Option<InvoiceId>,
        hash: SecretHash,
        amount: Amount,
        deadline: Timestamp,
        blinding: Option<TermsBlinding>,
        signature: Signature,
    }
    struct LockReference { channel: ChannelId, index: u64 }
    struct SettledPart {
        reference: LockReference,
        amount: Amount,
        secret: Secret,
        receipt: Receipt,
        is_countersigned: bool,
    }
    enum IncomingRecord {
        Settling { reference: LockReference, hash: SecretHash, proof: Proof },
        Paid(receipt: Box<Receipt>),
        Closed,
        Parts(parts: Vec<SettledPart>),
    }
    struct PartSet { secrets: Vec<(Secret, Address)>, receipt: Option<CompactReceipt> }
    enum DeferredSecrets { Whole { secret: Secret, last_hop: Address }, Parts(set: Box<PartSet>) }
    struct ReceiptQuery { key: (NodeKey, PaymentId), payer_locator: Bytes, expiry: Timestamp }
    enum InvoiceState { Active, Cancelling, Expired(witness: ()), Cancelled(witness: ()), Unknown }
    struct InvoiceRecord {
        id: InvoiceId,
        sequence: u64,
        amount: Amount,
        memo: String,
        created_at: Timestamp,
        expires_at: Timestamp,
        taken_by: Option<(NodeKey, PaymentId)>,
        state: InvoiceState,
    }
    enum Activity {
        ChannelOpened { channel: ChannelId, peer: NodeKey, deposit: Amount },
        ChannelPaidOut { channel: ChannelId, peer: NodeKey, payout: Amount },
        Sent(payment: Box<Payment>),
        Received { receipt: Box<Receipt>, memo: String },
        FeeEarned { fee: Amount },
    }
    struct HistoryEntry { sequence: u64, time: Timestamp, activity: Activity }
}

// Virtual channels.
freeze_v4! {
    struct ReservationKey { peer: Address, digest: Digest }
    enum Phase { Opening, Open, Closing, Closed }
    struct Reservation {
        condition: OpenedCondition,
        path: Path,
        beneficiary_locator: Bytes,
        phase: Phase,
        claim: Embedded<Option<Arc<FundingClaim>>>,
        commit: Option<VoucherCommit>,
        is_commit_refused: bool,
        has_lock_ended: bool,
    }
    enum BeneficiaryStatus { Accepted, Open, CloseRequested, Closed, Absent, Resuming, LastHopClosing }
    struct IncomingReservation {
        condition: OpenedCondition,
        funder_locator: Bytes,
        last_hop: ChannelId,
        unrequested_end_time: Timestamp,
        status: BeneficiaryStatus,
        claim: Embedded<Option<Arc<FundingClaim>>>,
        holds: Vec<VoucherOffer>,
        refused: Vec<SecretHash>,
    }
    struct ReturnedVoucher {
        receipt: CompactReceipt,
        claims: Embedded<Vec<(Digest, Arc<FundingClaim>)>>,
    }
    struct UnacknowledgedReceipt {
        beneficiary: NodeKey,
        beneficiary_locator: Bytes,
        expiry: Timestamp,
        returned: Box<ReturnedVoucher>,
    }
}

// The wallet's reservation policy.
freeze_v4! {
    struct MeanAmount { logarithm: f32, weight: f32 }
    struct DecayingCount { weight: f32, time: Timestamp }
    struct PayeeRecord { amount: MeanAmount, used_at: Timestamp, attempt_count: u8, retry_at: Timestamp }
    struct PurchaseHistory {
        purchase_amount: MeanAmount,
        routed_purchases: DecayingCount,
        slow_purchases: DecayingCount,
        payees: BTreeMap<Address, PayeeRecord>,
        sale_amount: MeanAmount,
        sales: DecayingCount,
    }
    struct Restoration {
        payment_id: PaymentId,
        closed_id: ReservationId,
        payee: Contact,
        capacity: Amount,
        was_enabled: bool,
        search_count: u32,
    }
    struct ReleaseRecord {
        restorations: Vec<Restoration>,
        relay_fees: BTreeMap<ReservationId, Vec<Amount>>,
    }
    struct PolicyRecord {
        history: PurchaseHistory,
        is_enabled: Option<bool>,
        blocked_payees: BTreeMap<Address, Timestamp>,
        contacts: Vec<Contact>,
        release: ReleaseRecord,
    }
}

/// `Path` in formats 2 to 4.
#[derive(Serialize, Deserialize)]
pub struct Path {
    pub(super) nodes: Vec<Address>,
    pub(super) fee: Amount,
    /// The number of parts, and the parts.
    pub(super) parts: Extended<u8, PaymentPart>,
    pub(super) reservation: Option<ReservationId>,
}

impl<C> Encode<C> for Path {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), Error<W::Error>> {
        let Self { nodes, fee, parts: Extended(part_count, parts), reservation } = self;
        encoder.encode((nodes, fee, part_count, reservation, parts))?.ok()
    }
}

/// A map whose key type has no order.
#[derive(Serialize, Deserialize)]
pub struct Pairs<K, V>(Vec<(K, V)>);

impl<C, K: Encode<()>, V: Encode<()>> Encode<C> for Pairs<K, V> {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), Error<W::Error>> {
        encoder.map(self.0.len() as u64)?;
        self.0.iter().try_for_each(|(key, value)| encoder.encode(key)?.encode(value)?.ok())
    }
}
