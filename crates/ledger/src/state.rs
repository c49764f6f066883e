//! The ledger's state and its timers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meshpay_base::{Address, Timestamp};
use meshpay_protocol::codec::Digest;
use meshpay_protocol::funding::{FundingClaim, FundingClose, FundingCondition, HubFiling};
use meshpay_protocol::ledger::{
    Fences, LedgerStatus, ListedChannel, RecoveryReport, SubmittedRanks,
};
use meshpay_protocol::message::VoucherCommit;
use meshpay_protocol::state::{Opening, Side, SignedState};
use meshpay_protocol::{Amount, ChannelId, Condition, NodeKey, SecretHash, Signature};

use crate::accounts::replay::SyncPosition;
use crate::filings::funding::FundingLocation;
use crate::filings::hub::HubFilingKey;
use crate::filings::quotas::Quotas;
use crate::filings::voucher_claims::HeldClaims;
use crate::members::Members;
use crate::records::RecordKey;
use crate::records::{Account, Channel, Filing};
use crate::recovery::Recovery;
use crate::recovery::holds::LockDecision;
use crate::recovery::legacy::LegacyRepair;
use crate::recovery::revisions::Revisions;
use crate::recovery::statements::CollectedStatement;
use crate::wire::{Adjustment, CommandNonce, Deposit, DepositId, Entry};

/// Accounts, channels and filed proofs. Only [`apply_entry`](Self::apply_entry) changes them.
///
/// Each field is stored, is an index of stored fields, or says why a restart or a new leader may lose it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LedgerState {
    pub(crate) key: NodeKey,
    pub(crate) time: Timestamp,
    /// Whether the true time may be far after `time`. Every entry sets it.
    pub(crate) is_time_lower_bound: bool,
    /// Whether the operator has yet to accept or correct a system clock far after `time`. Every entry sets it.
    pub(crate) has_pending_clock_jump: bool,
    /// The part of `time` that the ledger took from the system clock without measuring it.
    pub(crate) step_total_s: u64,
    /// The sum of all deposits.
    pub(crate) supply: Amount,
    pub(crate) accounts: BTreeMap<NodeKey, Account>,
    pub(crate) channels: BTreeMap<ChannelId, Channel>,
    /// What the parties of each closed channel submitted. A party compares its store with it.
    pub(crate) submitted_ranks: BTreeMap<ChannelId, SubmittedRanks>,
    /// The boots whose releases count on each closed channel (L10).
    pub(crate) fences: BTreeMap<ChannelId, Fences>,
    /// The newest state that each party has filed without a close (V9).
    pub(crate) filed_states: BTreeMap<(ChannelId, Side), Box<SignedState>>,
    pub(crate) filings: BTreeMap<Condition, Filing>,
    /// The signatures of a filed condition other than that of its filing (M4c).
    pub(crate) signatures: BTreeMap<Condition, Vec<Signature>>,
    /// The highest claim of each condition that was filed by its claim expiry.
    pub(crate) claims: BTreeMap<FundingCondition, Arc<FundingClaim>>,
    /// The filed commit with the highest total of each condition (V14).
    pub(crate) commits: BTreeMap<FundingCondition, VoucherCommit>,
    /// Index: the conditions of the `commits` with several draws, by their voucher's hash.
    pub(crate) drawn_conditions: BTreeMap<SecretHash, BTreeSet<FundingCondition>>,
    /// By the channel whose payout they wait for, and their first condition.
    pub(crate) held_claims: BTreeMap<ChannelId, BTreeMap<FundingCondition, HeldClaims>>,
    /// The filed close request with the highest total of each condition (V14).
    pub(crate) funding_closes: BTreeMap<FundingCondition, FundingClose>,
    /// The newest voucher that each end of a hub channel has filed (H9).
    pub(crate) hub_filings: BTreeMap<HubFilingKey, HubFiling>,
    /// Index: the `hub_filings` that list a lock with each condition.
    pub(crate) hub_filings_by_lock: BTreeMap<Condition, BTreeSet<HubFilingKey>>,
    pub(crate) deposits: BTreeMap<DepositId, Deposit>,
    pub(crate) adjustments: BTreeMap<DepositId, Adjustment>,
    /// The revision number of the last rejection of each adjustment or recovery step. Releases up to 0.5 stored
    /// the nonce of the rejected request, without a number.
    pub(crate) rejected_commands: BTreeMap<CommandNonce, Option<u64>>,
    /// The sync with the highest sequence of each account.
    pub(crate) last_syncs: BTreeMap<NodeKey, SyncPosition>,
    /// The same for recent keys with neither an account nor a proposal to them. It is not stored, since
    /// such a key has no proposal to act on.
    pub(crate) last_stranger_syncs: BTreeMap<NodeKey, SyncPosition>,
    pub(crate) revisions: Revisions,
    /// By index, oldest first.
    pub(crate) recoveries: BTreeMap<u64, Recovery>,
    pub(crate) legacy_repair: LegacyRepair,
    /// The newest report of each account.
    pub(crate) reports: BTreeMap<NodeKey, RecoveryReport>,
    /// The statements that the records lacked, by their ids.
    pub(crate) statements: BTreeMap<Digest, CollectedStatement>,
    /// Index: the `statements` about each account's channels.
    pub(crate) statement_ids: BTreeMap<NodeKey, BTreeSet<Digest>>,
    /// By the hash of the condition.
    pub(crate) lock_decisions: BTreeMap<Digest, LockDecision>,
    /// What each account has spent beyond its money in lost records. Such an account has no balance.
    pub(crate) debts: BTreeMap<NodeKey, Amount>,
    /// The end of each downtime, by its start.
    pub(crate) downtimes: BTreeMap<Timestamp, Timestamp>,
    /// The starts of those `downtimes` in which a lost database may have served requests.
    pub(crate) lost_periods: BTreeSet<Timestamp>,
    /// It is not stored: a loss only admits one more period's records.
    pub(crate) quotas: Quotas,
    /// The keys that get a credential.
    pub(crate) enrolled_keys: BTreeSet<NodeKey>,
    pub(crate) members: Members,
    /// The statements, by account and index.
    pub(crate) entries: BTreeMap<(NodeKey, u64), Entry>,
    /// Each proposer's signature of the opening that merges its proposal with its recipient's. It is
    /// not stored, since a node repeats it at every sync.
    pub(crate) answers: BTreeMap<[NodeKey; 2], (Opening, Signature)>,
    /// Index: the sum of the corrections that credit an account.
    pub(crate) credited: Amount,
    /// Index: the accounts' addresses. Routes name a peer by its address, so each has one key.
    pub(crate) addresses: BTreeSet<Address>,
    /// Index: the proposers of each recipient.
    pub(crate) proposers: BTreeMap<NodeKey, BTreeSet<NodeKey>>,
    /// Index: the closed channels that had a pending lock with a condition that is not yet filed.
    pub(crate) claimants: BTreeMap<Condition, BTreeSet<ChannelId>>,
    /// Index: the open funding locks of closed channels.
    pub(crate) funding_locks: BTreeMap<FundingCondition, BTreeSet<FundingLocation>>,
    /// Index: the first time at which a dispute window has ended, before
    /// [`postpone_deadline`](Self::postpone_deadline).
    pub(crate) timers: BTreeSet<(Timestamp, Timer)>,
    /// Index: the first time at which a claim has expired, before [`postpone_expiry`](Self::postpone_expiry).
    pub(crate) claim_timers: BTreeSet<(Timestamp, Timer)>,
    /// It is not stored, since only tests set it.
    pub(crate) experiments: meshpay_protocol::Experiments,
    /// The records changed since [`take_changes`](Self::take_changes); absent if nothing is stored.
    pub(crate) changes: Option<BTreeSet<RecordKey>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Timer {
    /// The dispute window of a channel, or the claim expiry of one of its ordinary locks.
    Channel(ChannelId),
    FundingLock(FundingLocation),
}

impl LedgerState {
    /// An empty ledger that signs with `key`. It tracks no changes, and keeps no account statements.
    pub fn new(key: NodeKey) -> Self {
        Self {
            key,
            time: Timestamp::default(),
            is_time_lower_bound: false,
            has_pending_clock_jump: false,
            step_total_s: 0,
            supply: Amount::ZERO,
            accounts: BTreeMap::new(),
            channels: BTreeMap::new(),
            submitted_ranks: BTreeMap::new(),
            fences: BTreeMap::new(),
            filed_states: BTreeMap::new(),
            filings: BTreeMap::new(),
            signatures: BTreeMap::new(),
            claims: BTreeMap::new(),
            commits: BTreeMap::new(),
            drawn_conditions: BTreeMap::new(),
            held_claims: BTreeMap::new(),
            funding_closes: BTreeMap::new(),
            hub_filings: BTreeMap::new(),
            hub_filings_by_lock: BTreeMap::new(),
            deposits: BTreeMap::new(),
            funding_locks: BTreeMap::new(),
            adjustments: BTreeMap::new(),
            rejected_commands: BTreeMap::new(),
            last_syncs: BTreeMap::new(),
            last_stranger_syncs: BTreeMap::new(),
            revisions: Revisions::default(),
            recoveries: BTreeMap::new(),
            reports: BTreeMap::new(),
            legacy_repair: LegacyRepair::default(),
            statements: BTreeMap::new(),
            statement_ids: BTreeMap::new(),
            lock_decisions: BTreeMap::new(),
            debts: BTreeMap::new(),
            downtimes: BTreeMap::new(),

            lost_periods: BTreeSet::new(),
            quotas: Quotas::default(),
            enrolled_keys: BTreeSet::new(),
            members: Members::default(),
            entries: BTreeMap::new(),
            credited: Amount::ZERO,
            addresses: BTreeSet::new(),
            proposers: BTreeMap::new(),
            answers: BTreeMap::new(),
            claimants: BTreeMap::new(),
            timers: BTreeSet::new(),
            claim_timers: BTreeSet::new(),
            experiments: meshpay_protocol::Experiments::default(),
            changes: None,
        }
    }

    /// The key that signs certificates and account views.
    pub fn key(&self) -> NodeKey {
        self.key
    }

    /// The latest time that the ledger was given.
    pub fn get_time(&self) -> Timestamp {
        self.time
    }

    /// The sum of the clock's steps, which a view's running time omits.
    pub fn get_step_total_s(&self) -> u64 {
        self.step_total_s
    }

    /// The next time at which a dispute window may end or a claim may expire.
    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        self.find_first_timer().map(|(time, _)| time)
    }

    /// The timer that takes effect first, with that time. None does during a recovery (X3).
    fn find_first_timer(&self) -> Option<(Timestamp, (Timestamp, Timer))> {
        let window = self.timers.first().map(|it| (self.postpone_deadline(it.0), *it));
        let claim = self.claim_timers.first().map(|it| (self.postpone_expiry(it.0), *it));
        window.into_iter().chain(claim).min().filter(|_| !self.is_recovering())
    }

    /// The money of `account` outside channels.
    pub fn get_balance(&self, account: &NodeKey) -> Amount {
        self.accounts.get(account).map_or(Amount::ZERO, |account| account.balance)
    }

    /// Whether `key` ever had a deposit or a channel.
    pub fn has_account(&self, key: &NodeKey) -> bool {
        self.accounts.contains_key(key)
    }

    /// The stage of `channel`, with its payouts once it is closed.
    pub fn get_status(&self, channel: ChannelId) -> Option<LedgerStatus> {
        self.channels.get(&channel).map(|channel| channel.to_status(self))
    }

    /// Ends the dispute windows and expires the claims that are due at `now`.
    pub(crate) fn advance_time(&mut self, now: Timestamp) {
        self.time = self.time.max(now);
        while let Some((time, entry)) = self.find_first_timer()
            && time <= self.time
        {
            // Of two equal entries, the dispute window's is not the later one.
            if !self.timers.remove(&entry) {
                self.claim_timers.remove(&entry);
            }
            match entry.1 {
                Timer::Channel(id) => self.handle_timer(id),
                Timer::FundingLock(location) => self.pay_funding_lock(location, true),
            }
        }
    }

    /// Every channel that `account` ever had, oldest first.
    pub fn list_channels(&self, account: &NodeKey) -> Vec<ListedChannel> {
        self.iter_channels(account)
            .map(|channel| ListedChannel {
                certificate: channel.certificate.clone(),
                status: channel.to_status(self),
                refills: channel.refills,
            })
            .collect()
    }

    pub(crate) fn iter_channels(&self, account: &NodeKey) -> impl Iterator<Item = &Channel> {
        let ids = self.accounts.get(account).into_iter().flat_map(|account| &account.channels);
        ids.map(|id| &self.channels[id])
    }

    /// Whether the account of another key has the address of `key`.
    pub(crate) fn is_address_taken(&self, key: &NodeKey) -> bool {
        !self.accounts.contains_key(key) && self.addresses.contains(&key.to_address())
    }
}

/// Removes `value` from the set of `key`, and that set if it is then empty.
pub(crate) fn remove_from_index<K: Ord, V: Ord>(
    index: &mut BTreeMap<K, BTreeSet<V>>,
    key: &K,
    value: &V,
) {
    if index.get_mut(key).is_some_and(|values| values.remove(value) && values.is_empty()) {
        index.remove(key);
    }
}
