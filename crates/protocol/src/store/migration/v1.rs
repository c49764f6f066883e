//! The stored types of format version 1 (commit e099bb6). They never change. A signed type is
//! converted to the current type, and any other to its type in [`v4`].

use std::collections::BTreeMap;
use std::sync::Arc;

use meshpay_base::{Address, Timestamp};

use super::{Upgrade, v4};
use crate::codec::Digest;
use crate::legacy::extended::Extended;
use crate::state::BootNonce;
use crate::{
    Amount, ChannelId, InvoiceId, NodeKey, PaymentId, Secret, SecretHash, Signature, freeze,
};

/// The first byte of every stored value.
pub const VERSION: u8 = 1;

// Terms and locks.
freeze! {
    pub struct Terms => crate::Terms {
        payer: NodeKey,
        payee: NodeKey,
        payment_id: PaymentId,
        invoice_id: Option<InvoiceId>,
        hash: SecretHash,
        amount: Amount,
        deadline: Timestamp,
    } with |_| { blinding: None, refund_token: None }
    pub struct Receipt => crate::Receipt { terms: Terms, signature: Signature }
    pub struct Proof => crate::Proof { secret: Secret, receipt: Signature }
    pub struct Condition => crate::Condition { hash: SecretHash, terms_hash: Digest, payee: NodeKey }
    pub struct LockReference => crate::LockReference { channel: ChannelId, index: u64 }
    pub struct Hop => crate::Hop { node: Address, fee: Amount }
    pub struct Lock {
        condition: Condition,
        amount: Amount,
        deadline: Timestamp,
        route: Vec<Hop>,
        reference: Option<LockReference>,
        payload: Vec<u8>,
    }
    pub struct FeePolicy => crate::FeePolicy { base_cents: u64, rate_ppm: u64 }
    pub struct ReleaseReason { cause: ReleaseCause, remaining_hop_count: u8 }
    pub enum ReleaseCause => crate::ReleaseCause {
        NoLiquidity,
        Unreachable,
        UnknownPeer,
        TooManyLocks,
        Fee(policy: FeePolicy),
        Expired,
        DeadlineTooFar,
        Restarted,
        InvalidTerms,
        InvalidInvoice,
        InvoiceTaken,
        Aborted,
    }
}

impl Upgrade for Lock {
    type Current = crate::Lock;

    fn upgrade(self) -> crate::Lock {
        let Self { condition, amount, deadline, route, reference, payload } = self;
        let route = crate::Route::Clear { hops: route.upgrade(), reference: reference.upgrade() };
        crate::Lock { condition: condition.upgrade(), amount, deadline, route, payload }
    }
}

impl Upgrade for ReleaseReason {
    type Current = crate::ReleaseReason;

    fn upgrade(self) -> Self::Current {
        Self::Current::Clear { cause: self.cause.upgrade(), hop_count: self.remaining_hop_count }
    }
}

// Channel states.
freeze! {
    pub enum NodeKind => meshpay_base::NodeKind { Phone, Kiosk }
    pub enum Side => v4::Side { A, B }
    pub struct Party => crate::state::Party { key: NodeKey, kind: NodeKind, deposit: Amount }
    pub struct Opening => crate::state::Opening { parties: [Party; 2], generation: u32 }
    pub enum Operation => crate::state::Operation {
        Add(lock: Arc<Lock>),
        Settle { index: u64, proof: Proof },
        Release { index: u64, reason: ReleaseReason },
        Drop { index: u64 },
        Fence(nonce: BootNonce),
        Close,
    }
    pub struct LockEntry => crate::state::LockEntry { lock: Arc<Lock>, proof: Option<Proof> }
    pub struct SideState => crate::state::SideState {
        balance: Amount,
        next_lock_index: u64,
        locks: BTreeMap<u64, LockEntry>,
        fence: Option<BootNonce>,
        is_closing: bool,
    } with |_| { funding: Default::default() }
    pub struct ChannelState => crate::state::ChannelState { version: u64, sides: [SideState; 2] }
    pub struct SignedState => crate::state::SignedState {
        state: ChannelState,
        list: Option<Vec<Operation>>,
        signature: Option<Signature>,
    }
}

// The channel list.
freeze! {
    pub struct Agreement => crate::ledger::Agreement { opening: Opening, signatures: [Signature; 2] }
    pub struct Certificate => crate::ledger::Certificate {
        body: Agreement,
        signer: NodeKey,
        signature: Signature,
    }
    pub enum Claim => v4::Claim { Pending, Paid(proof: Proof), Refunded }
    pub struct LockOutcome => v4::LockOutcome {
        offerer: Side,
        index: u64,
        lock: Arc<Lock>,
        claim: Claim,
    }
    pub struct Outcome => v4::Outcome { payouts: [Amount; 2], locks: Vec<LockOutcome> }
    with |_| { funding: Default::default() }
    pub enum LedgerStatus {
        Open,
        Disputed { ends_at: Timestamp, submitted: [Option<(u64, bool)>; 2] },
        Closed(Outcome),
    }
    pub struct ListedChannel => v4::ListedChannel {
        certificate: Certificate,
        status: LedgerStatus,
    }
    pub struct ChannelList => v4::ChannelList {
        ledger_key: Option<NodeKey>,
        ledger_time: Timestamp,
        account_balance: Amount,
        channels: Vec<ListedChannel>,
    } with |_| {
        proposals: Vec::new(), consents: BTreeMap::new(), is_restored: false, credential: None,
        copy_nonce: 0, has_store: false
    }
}

impl Upgrade for LedgerStatus {
    type Current = v4::LedgerStatus;

    fn upgrade(self) -> Self::Current {
        match self {
            Self::Open => v4::LedgerStatus::Open,
            Self::Disputed { ends_at, submitted } => {
                let submitted = submitted.map(|rank| Some((rank?, v4::Consent::Withheld)));
                let status =
                    v4::DisputeStatus { ends_at: Some(ends_at), submitted, balances: None };
                v4::LedgerStatus::Disputed(status)
            }
            Self::Closed(outcome) => v4::LedgerStatus::Closed(outcome.upgrade()),
        }
    }
}

// The store.
freeze! {
    pub(super) enum Key {
        Owner,
        Channel(ChannelId),
        ActivePayment(PaymentId),
        FinalPayment(PaymentId),
        Invoice(InvoiceId),
        Sale(NodeKey, PaymentId),
        History([u8; 8]),
        Payout(ChannelId),
    }
    pub(super) struct ChannelCopyRecord => v4::ChannelCopyRecord {
        evidence: SignedState,
        last_list: Option<Vec<Operation>>,
        pending_list: Option<Vec<Operation>>,
        signature: Option<Signature>,
    }
    pub(super) enum CloseIntent => v4::CloseIntent { None, Cooperative, Unilateral }
    pub struct Order => v4::Order {
        id: PaymentId,
        payee: NodeKey,
        payee_locator: Vec<u8>,
        invoice_id: Option<InvoiceId>,
        amount: Amount,
        memo: String,
    }
    pub struct Path => v4::Path { nodes: Vec<Address>, fee: Amount } with |_| { reservation: None, parts: Extended(1, Vec::new()) }
    pub enum FailureReason => v4::FailureReason {
        NoRoute,
        NoLiquidity,
        Timeout,
        Refused,
        InvalidInvoice,
        InvoiceTaken,
        FeeTooHigh,
        Clock,
        Interrupted,
    }
    pub enum PaymentStatus => v4::PaymentStatus {
        Pending,
        Recovering,
        Committed { secret: Secret, path: Path },
        Saved { receipt: Box<Receipt>, path: Option<Path> },
        Failed(reason: FailureReason, witness: ()),
    }
    pub struct Payment => v4::Payment {
        order: Order,
        created_at: Timestamp,
        deadline: Timestamp,
        status: PaymentStatus,
    }
    pub struct InvoiceRecord => v4::InvoiceRecord {
        id: InvoiceId,
        amount: Amount,
        memo: String,
        created_at: Timestamp,
        expires_at: Timestamp,
        taken_by: Option<(NodeKey, PaymentId)>,
    } with |old| {
        // By creation time, and within a second by id. The result is exact in a JSON number.
        sequence: old.created_at.0.min(u32::MAX.into()) << 20 | u64::from_be_bytes(old.id.0) >> 44,
        state: v4::InvoiceState::Active,
    }
    pub struct SaleReference => v4::LockReference { channel: ChannelId, index: u64 }
    pub(super) enum SaleRecord => v4::IncomingRecord {
        Settling { reference: SaleReference, hash: SecretHash, proof: Proof },
        Paid(receipt: Box<Receipt>),
        Closed,
    }
    pub enum Activity => v4::Activity {
        ChannelOpened { channel: ChannelId, peer: NodeKey, deposit: Amount },
        ChannelPaidOut { channel: ChannelId, peer: NodeKey, payout: Amount },
        Sent(payment: Box<Payment>),
        Received { receipt: Box<Receipt>, memo: String },
        FeeEarned { fee: Amount },
    }
    pub struct HistoryEntry => v4::HistoryEntry { sequence: u64, time: Timestamp, activity: Activity }
}
