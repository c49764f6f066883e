//! The rules of the ledger, free of I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meshpay_base::{Address, Timestamp};
use meshpay_protocol::codec::Digest;
use meshpay_protocol::funding::{FundingClaim, FundingClose, FundingCondition};
use meshpay_protocol::ledger::{
    AccountView, Action, EncryptedSecrets, Fences, LedgerStatus, ListedChannel, Rejection, Signed,
    SubmittedRanks, SyncRequest,
};
use meshpay_protocol::message::VoucherCommit;
use meshpay_protocol::state::{Opening, Side, SignedState};
use meshpay_protocol::{Amount, ChannelId, Condition, Identity, NodeKey, Signature};
use serde::{Deserialize, Serialize};

use crate::accounts::replay::SyncPosition;
use crate::error::{ActionError, RequestError};
use crate::filings::funding::FundingLocation;
use crate::filings::quotas::Quotas;
use crate::limits::MAX_ACTION_COUNT;
use crate::records::RecordKey;
use crate::records::{Account, Channel, Filing, Stage};
use crate::recovery::lost_releases::RestoreConfirmations;
use crate::recovery::revisions::Revisions;
use crate::wire::{Adjustment, AdjustmentKind, CommandNonce, Deposit, DepositId, Entry};

/// Accounts, channels and filed proofs. Every method that takes `now` first advances the ledger's
/// time to it, unless that time is already later.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ledger {
    pub(crate) identity: Identity,
    pub(crate) time: Timestamp,
    /// See [`AccountView::is_time_lower_bound`].
    pub(crate) is_time_lower_bound: bool,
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
    /// The filed secrets by their key, with the time of the filing (M5).
    pub(crate) filed_secrets: BTreeMap<NodeKey, (Timestamp, EncryptedSecrets)>,
    /// The highest claim of each condition that was filed by its claim expiry.
    pub(crate) claims: BTreeMap<FundingCondition, Arc<FundingClaim>>,
    /// The filed commit with the highest total of each condition (V14).
    pub(crate) commits: BTreeMap<FundingCondition, VoucherCommit>,
    /// The filed close request with the highest total of each condition (V14).
    pub(crate) funding_closes: BTreeMap<FundingCondition, FundingClose>,
    pub(crate) deposits: BTreeMap<DepositId, Deposit>,
    pub(crate) adjustments: BTreeMap<DepositId, Adjustment>,
    /// The commands with an adjustment that was rejected.
    pub(crate) rejected_commands: BTreeSet<CommandNonce>,
    /// The sync with the highest sequence of each account.
    pub(crate) last_syncs: BTreeMap<NodeKey, SyncPosition>,
    /// The same for recent keys without an account. It is not stored.
    pub(crate) last_stranger_syncs: BTreeMap<NodeKey, SyncPosition>,
    pub(crate) revisions: Revisions,
    /// The end of each long downtime, by its start.
    pub(crate) downtimes: BTreeMap<Timestamp, Timestamp>,
    /// The starts of those `downtimes` in which a lost database may have served requests.
    pub(crate) lost_periods: BTreeSet<Timestamp>,
    /// When each element of an [`Action::RestoreExpiries`] first arrived, and its total.
    pub(crate) restored_expiries: BTreeMap<Digest, (Timestamp, Amount)>,
    /// The claims that were filed after a lost period in which they may have expired, by their totals.
    pub(crate) deferred_claims: BTreeMap<(FundingCondition, Amount), Arc<FundingClaim>>,
    /// The claim with which each funding lock had ended in lost records, by its digest in `restored_expiries`.
    pub(crate) restored_ends: BTreeMap<Digest, Option<Arc<FundingClaim>>>,
    /// It is not stored, since a node repeats its confirmation at every sync.
    pub(crate) confirmations: RestoreConfirmations,
    /// Absent until [`start_run`](Self::start_run).
    pub(crate) quotas: Option<Quotas>,
    /// The keys that get a credential.
    pub(crate) enrolled_keys: BTreeSet<NodeKey>,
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
    /// The records changed since [`take_changes`](Self::take_changes); absent if nothing is stored.
    pub(crate) changes: Option<BTreeSet<RecordKey>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Timer {
    /// The dispute window of a channel, or the claim expiry of one of its ordinary locks.
    Channel(ChannelId),
    FundingLock(FundingLocation),
    /// The end of the wait for the confirmations of a restore.
    Restore,
}

/// Where all the money is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    pub time: Timestamp,
    /// The sum of all deposits.
    pub supply: Amount,
    pub in_accounts: Amount,
    /// In channels that are open or disputed.
    pub in_channels: Amount,
    /// In pending locks of closed channels.
    pub in_pending_locks: Amount,
    /// The sum of all withdrawals.
    pub withdrawn: Amount,
    /// The sum of the corrections that added money.
    pub credited: Amount,
    /// The sum of the corrections that removed money.
    pub debited: Amount,
}

impl Audit {
    /// Whether the money that is there and the money that left add up to the money that entered.
    pub fn is_balanced(&self) -> bool {
        let sum = |parts: &[Amount]| parts.iter().map(|part| u128::from(part.0)).sum::<u128>();
        sum(&[
            self.in_accounts,
            self.in_channels,
            self.in_pending_locks,
            self.withdrawn,
            self.debited,
        ]) == sum(&[self.supply, self.credited])
    }
}

impl Ledger {
    /// An empty ledger that signs with `identity`.
    pub fn new(identity: Identity) -> Self {
        Self {
            identity,
            time: Timestamp::default(),
            is_time_lower_bound: false,
            step_total_s: 0,
            supply: Amount::ZERO,
            accounts: BTreeMap::new(),
            channels: BTreeMap::new(),
            submitted_ranks: BTreeMap::new(),
            fences: BTreeMap::new(),
            filed_states: BTreeMap::new(),
            filings: BTreeMap::new(),
            filed_secrets: BTreeMap::new(),
            claims: BTreeMap::new(),
            commits: BTreeMap::new(),
            funding_closes: BTreeMap::new(),
            deposits: BTreeMap::new(),
            funding_locks: BTreeMap::new(),
            adjustments: BTreeMap::new(),
            rejected_commands: BTreeSet::new(),
            last_syncs: BTreeMap::new(),
            last_stranger_syncs: BTreeMap::new(),
            revisions: Revisions::default(),
            downtimes: BTreeMap::new(),
            lost_periods: BTreeSet::new(),
            restored_expiries: BTreeMap::new(),
            deferred_claims: BTreeMap::new(),
            restored_ends: BTreeMap::new(),
            confirmations: RestoreConfirmations::default(),
            quotas: None,
            enrolled_keys: BTreeSet::new(),
            entries: BTreeMap::new(),
            credited: Amount::ZERO,
            addresses: BTreeSet::new(),
            proposers: BTreeMap::new(),
            answers: BTreeMap::new(),
            claimants: BTreeMap::new(),
            timers: BTreeSet::new(),
            claim_timers: BTreeSet::new(),
            changes: None,
        }
    }

    /// Starts to serve the public: from now on changes get revisions of the unique `run_id`, and quotas apply.
    pub fn start_run(&mut self, run_id: u64) {
        (self.revisions.run_id, self.quotas) = (Some(run_id), Some(Quotas::default()));
    }

    /// The key that signs certificates and account views.
    pub fn key(&self) -> NodeKey {
        self.identity.key()
    }

    /// The latest time that the ledger was given.
    pub fn get_time(&self) -> Timestamp {
        self.time
    }

    /// Sets [`AccountView::is_time_lower_bound`] for the following views, and for the next
    /// [`resume_at`](Self::resume_at).
    pub fn mark_time_as_lower_bound(&mut self, is_lower_bound: bool) {
        if std::mem::replace(&mut self.is_time_lower_bound, is_lower_bound) != is_lower_bound {
            self.mark_dirty(RecordKey::TimeLowerBound);
        }
    }

    /// The sum of the clock's steps, which [`AccountView::running_time`] omits.
    pub fn get_step_total_s(&self) -> u64 {
        self.step_total_s
    }

    /// Sets that sum. It must be stored together with the time after the last step.
    pub fn set_step_total_s(&mut self, step_total_s: u64) {
        if std::mem::replace(&mut self.step_total_s, step_total_s) != step_total_s {
            self.mark_dirty(RecordKey::StepTotal);
        }
    }

    /// The next time at which a dispute window may end or a claim may expire.
    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        self.find_first_timer().map(|(time, _)| time)
    }

    /// The timer that takes effect first, with that time.
    fn find_first_timer(&self) -> Option<(Timestamp, (Timestamp, Timer))> {
        let window = self.timers.first().map(|it| (self.postpone_deadline(it.0), *it));
        let claim = self.claim_timers.first().map(|it| (self.postpone_expiry(it.0), *it));
        window.into_iter().chain(claim).min()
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
    pub fn advance_time(&mut self, now: Timestamp) {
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
                Timer::Restore => self.decide_all_pending_locks(),
            }
        }
    }

    /// Applies the actions of `sync_request` in order, and returns the account as it is after them.
    pub fn handle_sync_request(
        &mut self,
        now: Timestamp,
        sync_request: &Signed<SyncRequest>,
    ) -> Result<Signed<AccountView>, RequestError> {
        if !sync_request.verify() {
            return Err(RequestError::InvalidSignature);
        }
        self.advance_time(now);
        let is_outdated = self.check_sync_order(sync_request)?;
        let (mut filed, mut rejections) = (Vec::new(), Vec::new());
        for (action_index, action) in
            (0..).zip(&sync_request.body.actions).take(MAX_ACTION_COUNT + 1)
        {
            let result = if action_index as usize == MAX_ACTION_COUNT {
                Err(ActionError::TooManyActions)
            } else if is_outdated && action.changes_proposal() {
                Err(ActionError::OutdatedSync)
            } else {
                self.apply_action(sync_request.signer, action)
            };
            match result {
                Ok(()) => filed.extend(action.to_filing_digest()),
                Err(error) => {
                    rejections.push(Rejection { action_index, message: error.to_string() })
                }
            }
        }
        let mut channels = self.list_channels(&sync_request.signer);
        prune_funding(&mut channels, &sync_request.body.known_funding);
        let ids = self.accounts.get(&sync_request.signer).into_iter().flat_map(|it| &it.channels);
        let fences = ids.clone().filter_map(|id| Some((*id, *self.fences.get(id)?)));
        let ranks = ids.filter_map(|id| Some((*id, *self.submitted_ranks.get(id)?)));
        let view = AccountView {
            account: sync_request.signer,
            nonce: sync_request.body.nonce,
            time: self.time,
            balance: self.accounts.get(&sync_request.signer).map(|account| account.balance),
            credential: self.issue_credential(sync_request.signer),
            channels,
            submitted_ranks: ranks.collect(),
            fences: fences.collect(),
            close_results: self
                .list_close_results(&sync_request.signer, &sync_request.body.actions),
            proposals: self.list_proposals(&sync_request.signer),
            filed,
            funding_filings: self.answer_filing_queries(&sync_request.body.actions),
            secrets: self.answer_secret_query(&sync_request.signer, &sync_request.body.actions),
            rejections,
            sequence: self.get_last_sync(&sync_request.signer).map_or(0, |it| it.sequence),
            revision: self.get_revision().map(|revision| Signed::sign(&self.identity, revision)),
            loss_time: self.get_loss_time(),
            is_time_lower_bound: self.is_time_lower_bound,
            running_time: Timestamp(self.time.0.saturating_sub(self.step_total_s)),
            expired_locks: self.sign_expired_locks(&sync_request.signer),
            skipped_generations: self.sign_skipped_generations(&sync_request.signer),
            closed_channels: self
                .sign_closed_channels(&sync_request.signer, &sync_request.body.actions),
            restore_time: self.get_restore_time(),
        };
        Ok(Signed::sign(&self.identity, view))
    }

    /// Sums all money. It takes time linear in the size of the ledger.
    pub fn audit(&self) -> Audit {
        let is_closed = |channel: &&Channel| matches!(channel.stage, Stage::Closed(_));
        let funded = self.channels.values().filter(|channel| !is_closed(channel));
        Audit {
            time: self.time,
            supply: self.supply,
            in_accounts: self.accounts.values().map(|account| account.balance).sum(),
            in_channels: funded.map(|channel| channel.get_opening().sum_deposits()).sum(),
            in_pending_locks: self.channels.values().map(Channel::sum_pending).sum(),
            withdrawn: self.sum_adjustments(AdjustmentKind::Withdrawal),
            credited: self.credited,
            debited: self.sum_adjustments(AdjustmentKind::Debit),
        }
    }

    /// Every channel that `account` ever had, oldest first.
    pub fn list_channels(&self, account: &NodeKey) -> Vec<ListedChannel> {
        self.iter_channels(account)
            .map(|channel| ListedChannel {
                certificate: channel.certificate.clone(),
                status: channel.to_status(self),
            })
            .collect()
    }

    pub(crate) fn iter_channels(&self, account: &NodeKey) -> impl Iterator<Item = &Channel> {
        let ids = self.accounts.get(account).into_iter().flat_map(|account| &account.channels);
        ids.map(|id| &self.channels[id])
    }

    pub(crate) fn apply_action(
        &mut self,
        requester: NodeKey,
        action: &Action,
    ) -> Result<(), ActionError> {
        match action {
            Action::Open { opening, signature } => self.agree(requester, opening, *signature),
            Action::Answer { opening, signature } => {
                self.answer_proposal(requester, opening, *signature)
            }
            Action::Accept { opening, signature } => {
                self.accept_proposal(requester, opening, *signature)
            }
            Action::Refuse { channel, refusal } => {
                self.refuse_proposal(requester, *channel, *refusal)
            }
            Action::Reopen(reopening) => self.reopen_channel(requester, reopening),
            _ if !self.accounts.contains_key(&requester) => Err(ActionError::UnknownAccount),
            Action::Withdraw { channel } => self.withdraw_proposal(requester, *channel),
            Action::Submit { channel, submission } => self.submit(requester, *channel, submission),
            Action::FileClose { condition, close } => self.file_close(requester, condition, close),
            Action::FileClaim { condition, claim } => self.file_claim(requester, condition, claim),
            Action::FileCommit { condition, commit } => {
                self.file_commit(requester, condition, commit)
            }
            Action::FileState { channel, evidence, .. } => {
                self.file_state(requester, *channel, evidence)
            }
            Action::QueryFilings { .. } | Action::QuerySecrets(_) => Ok(()),
            Action::End { channel, index, claim } => {
                self.end_funding_lock(requester, *channel, *index, claim.as_ref())
            }
            Action::FileProof { condition, proof } => {
                self.check_proof(condition, proof)?;
                self.file_proof(requester, *condition, proof)
            }
            Action::Settle { channel, index, proof } => {
                self.settle_lock(requester, *channel, *index, proof)
            }
            Action::SettleAll { proofs } => self.settle_all_locks(requester, proofs),
            Action::FileAllClaims { claims } => self.file_all_claims(requester, claims),
            Action::ConfirmRestore { restore_time, ends } => {
                self.confirm_restore(requester, *restore_time, ends);
                Ok(())
            }
            Action::RestoreExpiries(signed) => self.restore_expiries(signed),
            Action::FileSecrets(request) => self.file_secrets(requester, request),
            Action::Forward(signed) => self.apply_forwarded(requester, signed),
            Action::Release { channel, index, boot_nonce } => {
                self.release_lock(requester, *channel, *index, *boot_nonce)
            }
            Action::Fence { channel, previous, boot_nonce } => {
                self.fence_channel(requester, *channel, *previous, *boot_nonce)
            }
        }
    }

    /// Whether the account of another key has the address of `key`.
    pub(crate) fn is_address_taken(&self, key: &NodeKey) -> bool {
        !self.accounts.contains_key(key) && self.addresses.contains(&key.to_address())
    }
}

/// Prunes each funding set in `channels` whose root hash is one of `known`.
fn prune_funding(channels: &mut [ListedChannel], known: &[Digest]) {
    let known = BTreeSet::from_iter(known);
    for channel in channels {
        let LedgerStatus::Closed(outcome) = &mut channel.status else { continue };
        for set in &mut outcome.funding {
            if set.get_digest().is_some_and(|digest| known.contains(&digest)) {
                *set = set.to_pruned();
            }
        }
    }
}
