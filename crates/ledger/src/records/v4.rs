//! The ledger's records in formats 2 to 4. They never change. See [`meshpay_protocol::migration`].

use std::sync::Arc;

use meshpay_base::Timestamp;
use meshpay_protocol::codec::Digest;
use meshpay_protocol::funding::{FundingClaim, FundingClose, FundingCondition};
use meshpay_protocol::ledger::{Certificate, SyncNonce};
use meshpay_protocol::message::VoucherCommit;
use meshpay_protocol::migration::Embedded;
use meshpay_protocol::migration::v4::{
    Consent, Outcome, ProposalRefusal, Revision, Side, SubmittedRanks,
};
use meshpay_protocol::state::{BootNonce, Opening, Operation, SignedState};
use meshpay_protocol::{Amount, ChannelId, Condition, NodeKey, Proof, Signature, freeze_v4};

use crate::wire::{CommandNonce, DepositId};

/// A key, a salt and its ciphertext, the other conditions and a signature.
type EncryptedSecrets = (NodeKey, ([u8; 16], Vec<u8>), Vec<u8>, Signature);

freeze_v4! {
    struct Proposal {
        recipient: NodeKey,
        opening: Opening,
        signature: Signature,
        refusal: Option<ProposalRefusal>,
    }
    struct Account { balance: Amount, channels: Vec<ChannelId>, proposals: Vec<Proposal> }
    struct Dispute {
        ends_at: Option<Timestamp>,
        submitted: [Option<SignedState>; 2],
        offered: [[Vec<Operation>; 2]; 2],
        consents: [Option<Consent>; 2],
    }
    enum Stage { Open, Disputed(dispute: Box<Dispute>), Closed(outcome: Outcome) }
    struct Channel { certificate: Certificate, stage: Stage }
    struct Filing { proof: Proof, time: Timestamp }
    struct Deposit { id: DepositId, account: NodeKey, amount: Amount }
    enum AdjustmentKind { Withdrawal, Credit, Debit }
    struct Adjustment {
        id: DepositId,
        account: NodeKey,
        amount: Amount,
        kind: AdjustmentKind,
        note: String,
    }
    enum Cause {
        Deposit(id: DepositId),
        Provision(channel: ChannelId),
        Opening(channel: ChannelId),
        Payout(channel: ChannelId),
        Adjustment(id: DepositId, kind: AdjustmentKind, note: String),
    }
    struct Entry { time: Timestamp, change_cents: i128, balance: Amount, cause: Cause }
    struct SyncPosition { sequence: u64, nonce: SyncNonce }
    enum Record {
        Header { key: NodeKey, time: Timestamp, supply: Amount },
        Account(key: NodeKey, account: Account),
        Channel(id: ChannelId, channel: Box<Channel>),
        Filing(condition: Condition, filing: Filing),
        Deposit(deposit: Deposit),
        Claim(condition: FundingCondition, claim: Embedded<Arc<FundingClaim>>),
        Adjustment(adjustment: Adjustment),
        Entry(account: NodeKey, index: u64, entry: Entry),
        Enrollment(account: NodeKey),
        SubmittedRanks(id: ChannelId, ranks: SubmittedRanks),
        Commit(condition: FundingCondition, commit: Box<VoucherCommit>),
        FiledState(key: (ChannelId, Side), state: Box<SignedState>),
        Fences(id: ChannelId, fences: [Option<BootNonce>; 2]),
        FundingClose(condition: FundingCondition, close: FundingClose),
        LastSync(account: NodeKey, position: SyncPosition),
        RejectedCommand(nonce: CommandNonce),
        Revision(revision: Revision),
        AcceptedLoss(time: Option<Timestamp>),
        Downtime { start: Timestamp, end: Timestamp },
        DeclaredLoss(time: Option<Timestamp>),
        CopyMarker { digest: Option<Digest>, copy_time: Option<Timestamp> },
        LostPeriod(start: Timestamp),
        RestoredExpiry(key: Digest, expiry: (Timestamp, Amount)),
        DeferredClaim(key: (FundingCondition, Amount), claim: Embedded<Arc<FundingClaim>>),
        FiledSecrets(filing: Box<(Timestamp, Embedded<EncryptedSecrets>)>),
        StepTotal(total_s: u64),
        TimeLowerBound(is_lower_bound: bool),
        RestoredEnd(key: Digest, claim: Embedded<Option<Arc<FundingClaim>>>),
    }
}
