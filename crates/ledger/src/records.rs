//! What the ledger stores, and how it is rebuilt from that.

mod v1;
mod v4;

use std::collections::BTreeSet;
use std::sync::Arc;

use meshpay_base::Timestamp;
use meshpay_protocol::codec::{DecodeError, Digest, decode_stored, embedded, encode_stored};
use meshpay_protocol::funding::{
    FundingClaim, FundingClose, FundingCondition, HubFiling, get_claim_total,
};
use meshpay_protocol::ledger::{
    Certificate, Claim, Fences, LedgerStatus, Outcome, ProposalRefusal, RecoveryReport, Revision,
    SubmittedRanks,
};
use meshpay_protocol::message::VoucherCommit;
use meshpay_protocol::migration;
use meshpay_protocol::state::{Opening, Refills, Side, SignedState};
use meshpay_protocol::{Amount, ChannelId, Condition, End, Lock, NodeKey, Proof, Signature};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::accounts::replay::SyncPosition;
use crate::disputes::dispute::Dispute;
use crate::filings::voucher_claims::HeldClaims;
use crate::recovery::Recovery;
use crate::recovery::holds::LockDecision;
use crate::recovery::statements::CollectedStatement;
use crate::state::LedgerState;
use crate::wire::members::{Member, ReadinessReport};
use crate::wire::{Adjustment, AdjustmentKind, Cause, CommandNonce, Deposit, DepositId, Entry};

/// One key's money and channels.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Account {
    #[n(0)]
    pub(crate) balance: Amount,
    /// Oldest first.
    #[n(1)]
    pub(crate) channels: Vec<ChannelId>,
    /// Oldest first, at most one per recipient.
    #[n(2)]
    pub(crate) proposals: Vec<Proposal>,
}

/// An opening that only the proposer has signed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub(crate) struct Proposal {
    #[n(0)]
    pub recipient: NodeKey,
    #[n(1)]
    pub opening: Opening,
    #[n(2)]
    pub signature: Signature,
    /// What the recipient answered.
    #[n(3)]
    pub refusal: Option<ProposalRefusal>,
}

impl Proposal {
    pub fn get_proposer_side(&self) -> Side {
        self.opening.find_side(&self.recipient).expect("the recipient is a party").opposite()
    }
}

/// One channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Channel {
    #[n(0)]
    pub(crate) certificate: Certificate,
    #[n(1)]
    pub(crate) stage: Stage,
    /// Empty once the channel is closed, since its outcome then has the totals.
    #[cbor(n(2), default)]
    pub(crate) refills: Refills,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(flat)]
pub(crate) enum Stage {
    #[n(0)]
    Open,
    #[n(1)]
    Disputed(#[n(0)] Box<Dispute>),
    #[n(2)]
    Closed(#[n(0)] Outcome),
}

impl Channel {
    pub(crate) fn get_opening(&self) -> &Opening {
        &self.certificate.body.opening
    }

    /// Returns what each side has refilled.
    pub(crate) fn get_refill_totals(&self) -> [Amount; 2] {
        match &self.stage {
            Stage::Open | Stage::Disputed(_) => self.refills.get_totals(),
            Stage::Closed(outcome) => outcome.refill_totals,
        }
    }

    /// Returns each side's deposit, with its refills.
    pub(crate) fn get_deposits(&self) -> [Amount; 2] {
        self.get_opening().compute_deposits(self.get_refill_totals())
    }

    /// Returns the total of the newest successor.
    pub(crate) fn get_total(&self) -> Amount {
        self.get_deposits().into_iter().sum()
    }

    pub(crate) fn to_status(&self, ledger: &LedgerState) -> LedgerStatus {
        match &self.stage {
            Stage::Open => LedgerStatus::Open,
            Stage::Disputed(dispute) => {
                let mut status = dispute.to_status(self.get_refill_totals());
                status.ends_at = status.ends_at.map(|time| ledger.postpone_deadline(time));
                LedgerStatus::Disputed(status)
            }
            Stage::Closed(outcome) => LedgerStatus::Closed(outcome.clone()),
        }
    }

    /// What the pending locks of both kinds hold.
    pub(crate) fn sum_pending(&self) -> Amount {
        let Stage::Closed(outcome) = &self.stage else { return Amount::ZERO };
        let funding = outcome.funding.iter().map(|set| set.sum_locked());
        self.iter_pending_locks().map(|lock| lock.amount).chain(funding).sum()
    }

    pub(crate) fn iter_pending_locks(&self) -> impl Iterator<Item = &Arc<Lock>> {
        let locks = match &self.stage {
            Stage::Closed(outcome) => &outcome.locks[..],
            Stage::Open | Stage::Disputed(_) => &[],
        };
        locks.iter().filter(|entry| entry.claim == Claim::Pending).map(|entry| &entry.lock)
    }
}

/// The first valid proof of a condition.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Filing {
    #[n(0)]
    pub(crate) proof: Proof,
    #[n(1)]
    pub(crate) time: Timestamp,
}

/// Names a [`Record`]. Its encoding is the key in the database, so new variants go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RecordKey {
    Header,
    Account(NodeKey),
    Channel(ChannelId),
    Filing(Condition),
    Deposit(DepositId),
    Claim(FundingCondition),
    Adjustment(DepositId),
    Entry(NodeKey, u64),
    Enrollment(NodeKey),
    SubmittedRanks(ChannelId),
    Commit(FundingCondition),
    FiledState((ChannelId, Side)),
    Fences(ChannelId),
    FundingClose(FundingCondition),
    LastSync(NodeKey),
    RejectedCommand(CommandNonce),
    Revision(u64),
    AcceptedLoss,
    Downtime(Timestamp),
    DeclaredLoss,
    CopyMarker,
    LostPeriod(Timestamp),
    RestoredExpiry(Digest),
    DeferredClaim((FundingCondition, Amount)),
    FiledSecrets(NodeKey),
    StepTotal,
    TimeLowerBound,
    RestoredEnd(Digest),
    HeldClaims((ChannelId, FundingCondition)),
    Recovery(u64),
    Report(NodeKey),
    Statement(Digest),
    LockDecision(Digest),
    Debt(NodeKey),
    HubFiling((FundingCondition, End)),
    Signatures(Condition),
    Member(NodeKey),
    Readiness(NodeKey),
}

/// One stored part of a [`LedgerState`]. Records are replaced and never deleted.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Record {
    #[n(0)]
    Header {
        #[n(0)]
        key: NodeKey,
        #[n(1)]
        time: Timestamp,
        #[n(2)]
        supply: Amount,
    },
    #[n(1)]
    Account(#[n(0)] NodeKey, #[n(1)] Account),
    #[n(2)]
    Channel(#[n(0)] ChannelId, #[n(1)] Box<Channel>),
    #[n(3)]
    Filing(#[n(0)] Condition, #[n(1)] Filing),
    #[n(4)]
    Deposit(#[n(0)] Deposit),
    #[n(5)]
    Claim(#[n(0)] FundingCondition, #[cbor(n(1), with = "embedded")] Arc<FundingClaim>),
    #[n(6)]
    Adjustment(#[n(0)] Adjustment),
    #[n(7)]
    Entry(#[n(0)] NodeKey, #[n(1)] u64, #[n(2)] Entry),
    #[n(8)]
    Enrollment(#[n(0)] NodeKey),
    #[n(9)]
    SubmittedRanks(#[n(0)] ChannelId, #[n(1)] SubmittedRanks),
    #[n(10)]
    Commit(#[n(0)] FundingCondition, #[n(1)] Box<VoucherCommit>),
    #[n(11)]
    FiledState(#[n(0)] (ChannelId, Side), #[n(1)] Box<SignedState>),
    #[n(12)]
    Fences(#[n(0)] ChannelId, #[n(1)] Fences),
    #[n(13)]
    FundingClose(#[n(0)] FundingCondition, #[n(1)] FundingClose),
    #[n(14)]
    LastSync(#[n(0)] NodeKey, #[n(1)] SyncPosition),
    #[n(15)]
    RejectedCommand(#[n(0)] CommandNonce, #[n(1)] Option<u64>),
    #[n(16)]
    Revision(#[n(0)] Revision),
    #[n(17)]
    AcceptedLoss(#[n(0)] Option<Timestamp>),
    #[n(18)]
    Downtime {
        #[n(0)]
        start: Timestamp,
        #[n(1)]
        end: Timestamp,
    },
    #[n(19)]
    DeclaredLoss(#[n(0)] Option<Timestamp>),
    #[n(20)]
    CopyMarker {
        #[n(0)]
        digest: Option<Digest>,
        #[n(1)]
        copy_time: Option<Timestamp>,
    },
    #[n(21)]
    LostPeriod(#[n(0)] Timestamp),
    #[n(22)]
    RestoredExpiry(#[n(0)] Digest, #[n(1)] (Timestamp, Amount)),
    #[n(23)]
    DeferredClaim(
        #[n(0)] (FundingCondition, Amount),
        #[cbor(n(1), with = "embedded")] Arc<FundingClaim>,
    ),
    /// Only format 4 wrote it, and it is ignored.
    #[n(24)]
    FiledSecrets(#[n(0)] (Timestamp, minicbor::bytes::ByteVec)),
    #[n(25)]
    StepTotal(#[n(0)] u64),
    #[n(26)]
    TimeLowerBound(#[n(0)] bool),
    #[n(27)]
    RestoredEnd(#[n(0)] Digest, #[cbor(n(1), with = "embedded")] Option<Arc<FundingClaim>>),
    #[n(90)]
    HeldClaims(#[n(0)] (ChannelId, FundingCondition), #[n(1)] HeldClaims),
    #[n(80)]
    Recovery(#[n(0)] u64, #[n(1)] Recovery),
    #[n(81)]
    Report(#[n(0)] NodeKey, #[n(1)] RecoveryReport),
    #[n(82)]
    Statement(#[n(0)] Digest, #[n(1)] Box<CollectedStatement>),
    #[n(83)]
    LockDecision(#[n(0)] Digest, #[n(1)] Box<LockDecision>),
    #[n(84)]
    Debt(#[n(0)] NodeKey, #[n(1)] Amount),
    #[n(91)]
    HubFiling(#[n(0)] FundingCondition, #[cbor(n(1), with = "embedded")] Box<HubFiling>),
    #[n(92)]
    Signatures(#[n(0)] Condition, #[n(1)] Vec<Signature>),
    #[n(120)]
    Member(#[n(0)] Box<Member>),
    #[n(121)]
    Readiness(#[n(0)] NodeKey, #[n(1)] ReadinessReport),
}

impl Record {
    /// The stored form: a format version and the record.
    pub fn encode(&self) -> Vec<u8> {
        encode_stored(self)
    }

    /// The inverse of [`encode`](Self::encode). It also reads formats 1 to 4, so a database is
    /// migrated record by record, as each changes.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.first() {
            Some(&migration::v1::VERSION) => {
                decode_stored(&encode_stored(&migration::decode_v1::<v1::Record>(bytes)?))
            }
            Some(2..=4) => decode_stored(&migration::convert_v4::<v4::Record>(bytes)?),
            _ => decode_stored(bytes),
        }
    }
}

impl LedgerState {
    /// Rebuilds the ledger with `key` from the newest record of every [`RecordKey`], and tracks changes from then on.
    pub fn load(key: NodeKey, records: impl IntoIterator<Item = Record>) -> Self {
        let mut ledger = Self::new(key);
        ledger.changes = Some(BTreeSet::new());
        ledger.apply_changes(records);
        ledger
    }

    /// Inserts or replaces `records`, which another replica's [`take_changes`](Self::take_changes) returned, in time
    /// proportional to their size. This state must have no changes of its own that the other one lacks.
    pub fn apply_changes(&mut self, records: impl IntoIterator<Item = Record>) {
        let ledger = self;
        for record in records {
            match record {
                Record::Header { time, supply, .. } => {
                    (ledger.time, ledger.supply) = (time, supply);
                }
                Record::Account(key, account) => {
                    ledger.unindex_proposals(&key);
                    for proposal in &account.proposals {
                        ledger.proposers.entry(proposal.recipient).or_default().insert(key);
                    }
                    ledger.addresses.insert(key.to_address());
                    ledger.accounts.insert(key, account);
                }
                Record::Channel(id, channel) => {
                    ledger.unindex_channel(id);
                    ledger.channels.insert(id, *channel);
                    ledger.index_channel(id);
                }
                Record::SubmittedRanks(id, ranks) => _ = ledger.submitted_ranks.insert(id, ranks),
                Record::Fences(id, fences) => _ = ledger.fences.insert(id, fences),
                Record::Filing(condition, filing) => drop(ledger.filings.insert(condition, filing)),
                Record::FiledState(key, state) => drop(ledger.filed_states.insert(key, state)),
                Record::LastSync(key, position) => _ = ledger.last_syncs.insert(key, position),
                Record::RejectedCommand(key, number) => {
                    _ = ledger.rejected_commands.insert(key, number)
                }
                Record::Revision(revision) => ledger.revisions.insert(revision),
                Record::Recovery(index, recovery) => _ = ledger.recoveries.insert(index, recovery),
                Record::Report(key, report) => _ = ledger.reports.insert(key, report),
                Record::Statement(id, statement) => ledger.insert_statement(id, *statement),
                Record::LockDecision(id, it) => _ = ledger.lock_decisions.insert(id, *it),
                Record::Member(member) => ledger.members.insert_member(*member),
                Record::Readiness(key, report) => _ = ledger.members.reports.insert(key, report),
                Record::Debt(key, amount) => _ = ledger.debts.insert(key, amount),
                // Format 4 repeated a lost decision from these. The operator now decides its lock (X6).
                Record::RestoredExpiry(..)
                | Record::RestoredEnd(..)
                | Record::TimeLowerBound(_) => {}
                Record::AcceptedLoss(time) | Record::DeclaredLoss(time) => {
                    ledger.legacy_repair.loss_time = ledger.legacy_repair.loss_time.max(time);
                }
                Record::Downtime { start, end } => _ = ledger.downtimes.insert(start, end),
                Record::CopyMarker { digest, copy_time } => {
                    ledger.revisions.copy_marker = digest;
                    ledger.legacy_repair.copy_time = copy_time;
                }
                Record::LostPeriod(start) => _ = ledger.lost_periods.insert(start),
                Record::FiledSecrets(_) => {}
                Record::StepTotal(total_s) => ledger.step_total_s = total_s,
                Record::Enrollment(key) => drop(ledger.enrolled_keys.insert(key)),
                Record::Deposit(deposit) => {
                    ledger.enrolled_keys.insert(deposit.account);
                    ledger.deposits.insert(deposit.id, deposit);
                }
                Record::Claim(condition, claim) | Record::DeferredClaim((condition, _), claim) => {
                    if claim.get_total() > get_claim_total(ledger.claims.get(&condition)) {
                        ledger.claims.insert(condition, claim);
                    }
                }
                Record::Commit(condition, commit) => ledger.insert_commit(condition, *commit),
                Record::HeldClaims((id, condition), held) => {
                    _ = ledger.held_claims.entry(id).or_default().insert(condition, held)
                }
                Record::Signatures(key, signatures) => {
                    _ = ledger.signatures.insert(key, signatures)
                }
                Record::FundingClose(key, close) => _ = ledger.funding_closes.insert(key, close),
                Record::HubFiling(condition, filing) => {
                    ledger.insert_hub_filing((condition, filing.end), *filing);
                }
                Record::Adjustment(it) => {
                    if it.kind == AdjustmentKind::Credit && !ledger.adjustments.contains_key(&it.id)
                    {
                        ledger.credited.0 += it.amount.0;
                    }
                    ledger.adjustments.insert(it.id, it);
                }
                Record::Entry(key, index, entry) => {
                    // Format version 2 has no enrollments.
                    if matches!(entry.cause, Cause::Provision(_)) {
                        ledger.enrolled_keys.insert(key);
                    }
                    drop(ledger.entries.insert((key, index), entry))
                }
            }
        }
    }

    /// The header, and the records that changed since the last call or [`load`](Self::load).
    pub fn take_changes(&mut self) -> Vec<(RecordKey, Record)> {
        let changes = self.changes.as_mut().map(std::mem::take).unwrap_or_default();
        let keys = std::iter::once(RecordKey::Header).chain(changes);
        keys.map(|key| (key, self.build_record(key))).collect()
    }

    fn build_record(&self, key: RecordKey) -> Record {
        match key {
            RecordKey::Header => {
                Record::Header { key: self.key(), time: self.time, supply: self.supply }
            }
            RecordKey::Account(key) => Record::Account(key, self.accounts[&key].clone()),
            RecordKey::Channel(id) => Record::Channel(id, Box::new(self.channels[&id].clone())),
            RecordKey::SubmittedRanks(id) => Record::SubmittedRanks(id, self.submitted_ranks[&id]),
            RecordKey::Fences(id) => Record::Fences(id, self.fences[&id]),
            RecordKey::Filing(key) => Record::Filing(key, self.filings[&key].clone()),
            RecordKey::FiledSecrets(_) => unreachable!("no rule changes filed secrets"),
            RecordKey::FiledState(key) => Record::FiledState(key, self.filed_states[&key].clone()),
            RecordKey::LastSync(key) => Record::LastSync(key, self.last_syncs[&key]),
            RecordKey::RejectedCommand(key) => {
                Record::RejectedCommand(key, self.rejected_commands[&key])
            }
            RecordKey::Revision(run_id) => Record::Revision(self.revisions.by_run[&run_id]),
            RecordKey::Downtime(start) => Record::Downtime { start, end: self.downtimes[&start] },
            RecordKey::Recovery(index) => Record::Recovery(index, self.recoveries[&index].clone()),
            RecordKey::Report(key) => Record::Report(key, self.reports[&key]),
            RecordKey::Statement(id) => {
                Record::Statement(id, Box::new(self.statements[&id].clone()))
            }
            RecordKey::LockDecision(id) => {
                Record::LockDecision(id, Box::new(self.lock_decisions[&id].clone()))
            }
            RecordKey::Member(key) => Record::Member(Box::new(self.members.by_key[&key].clone())),
            RecordKey::Readiness(key) => Record::Readiness(key, self.members.reports[&key]),
            RecordKey::Debt(key) => Record::Debt(key, self.debts[&key]),
            RecordKey::AcceptedLoss
            | RecordKey::DeclaredLoss
            | RecordKey::CopyMarker
            | RecordKey::RestoredExpiry(_)
            | RecordKey::DeferredClaim(_)
            | RecordKey::TimeLowerBound
            | RecordKey::RestoredEnd(_) => unreachable!("only format 4 wrote {key:?}"),
            RecordKey::LostPeriod(start) => Record::LostPeriod(start),
            RecordKey::StepTotal => Record::StepTotal(self.step_total_s),
            RecordKey::Enrollment(key) => Record::Enrollment(key),
            RecordKey::Deposit(id) => Record::Deposit(self.deposits[&id]),
            RecordKey::Claim(key) => Record::Claim(key, self.claims[&key].clone()),
            RecordKey::Commit(key) => Record::Commit(key, Box::new(self.commits[&key].clone())),
            RecordKey::HeldClaims(key) => {
                Record::HeldClaims(key, self.held_claims[&key.0][&key.1].clone())
            }
            RecordKey::Signatures(key) => Record::Signatures(key, self.signatures[&key].clone()),
            RecordKey::FundingClose(key) => Record::FundingClose(key, self.funding_closes[&key]),
            RecordKey::HubFiling(key) => {
                Record::HubFiling(key.0, Box::new(self.hub_filings[&key].clone()))
            }
            RecordKey::Adjustment(id) => Record::Adjustment(self.adjustments[&id].clone()),
            RecordKey::Entry(key, index) => {
                Record::Entry(key, index, self.entries[&(key, index)].clone())
            }
        }
    }

    pub(crate) fn mark_changed(&mut self, key: RecordKey) {
        if let Some(changes) = &mut self.changes {
            changes.insert(key);
            changes.extend(self.revisions.count_change(self.time));
        }
    }

    /// As [`mark_changed`](Self::mark_changed), without a revision. Merely starting a copy then does not
    /// make the newest database count as old.
    pub(crate) fn mark_dirty(&mut self, key: RecordKey) {
        if let Some(changes) = &mut self.changes {
            changes.insert(key);
        }
    }

    /// The account of `key`, which is created if it does not exist.
    pub(crate) fn edit_account(&mut self, key: NodeKey) -> &mut Account {
        self.mark_changed(RecordKey::Account(key));
        if !self.has_account(&key) {
            self.accounts.insert(key, Account::default());
            self.addresses.insert(key.to_address());
            if let Some(position) = self.last_stranger_syncs.remove(&key) {
                self.record_sync(key, position);
            }
        }
        self.accounts.get_mut(&key).expect("the account exists")
    }

    /// Closes channel `id` with `outcome`, which replaces the certificates of its refills. Returns the old stage.
    pub(crate) fn set_outcome(&mut self, id: ChannelId, outcome: Outcome) -> Stage {
        self.channels.entry(id).and_modify(|channel| channel.refills = Refills::default());
        std::mem::replace(self.edit_stage(id), Stage::Closed(outcome))
    }

    pub(crate) fn edit_stage(&mut self, id: ChannelId) -> &mut Stage {
        self.mark_changed(RecordKey::Channel(id));
        &mut self.channels.get_mut(&id).expect("the caller looked the channel up").stage
    }
}
