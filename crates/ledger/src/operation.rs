//! The entries of the ledger's log, and the one function that applies them.

use meshpay_base::Timestamp;
use meshpay_protocol::ledger::{Action, Epoch, Rejection, Revision, Signed, SyncRequest};
use meshpay_protocol::{Identity, NodeKey};

use crate::error::{ActionError, RequestError};
use crate::limits::{MAX_ACTION_COUNT, MAX_CLOCK_JUMP};
use crate::records::RecordKey;
use crate::state::LedgerState;
use crate::view::UnsignedView;
use crate::wire::{Command, CommandRequest, Reply, Response};

/// One input of [`LedgerState::apply_entry`].
#[derive(Clone, Copy, Debug)]
pub struct LogEntry<'a> {
    pub time: LedgerTime,
    pub operation: Operation<'a>,
}

/// One reading of the caller's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LedgerTime {
    /// The state ignores a value before its own time.
    pub now: Timestamp,
    /// The part of `now` that the clock took from the system clock without measuring it.
    pub step_total_s: u64,
    /// Whether the true time may be far after `now`.
    pub is_lower_bound: bool,
    /// Whether the system clock is more than [`MAX_CLOCK_JUMP`] after `now`.
    pub has_pending_jump: bool,
}

/// What a [`LogEntry`] does after it has set the time. Except for [`AdvanceTime`](Self::AdvanceTime), a gap
/// above [`MAX_IDLE_GAP`](crate::limits::MAX_IDLE_GAP) since the previous entry is a downtime.
#[derive(Clone, Copy, Debug)]
pub enum Operation<'a> {
    /// Does nothing more. An idle server applies it at least hourly.
    Tick,
    /// States that the ledger has served requests since the previous entry. It is for virtual clocks.
    AdvanceTime,
    /// Gives the following changes revisions with `run_id`, which is random. It starts each process or term.
    StartRun { run_id: u64 },
    /// As [`StartRun`](Self::StartRun) with the random `epoch`, on records that may be old. It starts a recovery.
    StartRecovery { epoch: u64 },
    /// Starts a recovery if the records lack this revision, which the ledger has confirmed.
    CheckRevision(Revision),
    /// Applies an account holder's actions in order, and results in a view of the account.
    Sync(VerifiedRequest<'a>),
    /// Applies a command or answers a query. The caller has authenticated the operator.
    Command(&'a CommandRequest),
}

/// A sync request with a valid signature.
#[derive(Clone, Copy, Debug)]
pub struct VerifiedRequest<'a>(&'a Signed<SyncRequest>);

impl<'a> VerifiedRequest<'a> {
    /// Checks the signature of `request`. This needs no state, so any thread can do it.
    pub fn verify(request: &'a Signed<SyncRequest>) -> Result<Self, RequestError> {
        if request.verify() { Ok(Self(request)) } else { Err(RequestError::InvalidSignature) }
    }

    /// For a `request` that was decoded again from bytes whose signature the caller has checked.
    pub fn assume_verified(request: &'a Signed<SyncRequest>) -> Self {
        Self(request)
    }
}

/// What an [`Operation`] returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OperationResult {
    Done,
    /// For [`Operation::Sync`].
    View(Box<UnsignedView>),
    /// For [`Operation::Command`].
    Reply(Reply),
}

impl LedgerState {
    /// Applies `entry`. Equal sequences of entries produce equal states and results. `identity` is the
    /// ledger's, and signs the certificates that the state stores.
    pub fn apply_entry(
        &mut self,
        entry: &LogEntry<'_>,
        identity: &Identity,
    ) -> Result<OperationResult, RequestError> {
        assert_eq!(identity.key(), self.key, "identity has the ledger's key");
        // No deadline may take effect on records that this entry shows to be old.
        match entry.operation {
            Operation::StartRun { run_id } => {
                self.revisions.run_id = Some(run_id);
                self.convert_legacy_repair();
            }
            Operation::StartRecovery { epoch } => {
                self.revisions.run_id = Some(epoch);
                self.convert_legacy_repair();
                self.start_recovery(Epoch(epoch.to_le_bytes()), entry.time.now);
            }
            Operation::CheckRevision(revision) => self.check_revision(&revision, entry.time.now),
            Operation::Sync(VerifiedRequest(request)) => {
                self.check_records(request, entry.time.now)
            }
            Operation::Command(CommandRequest { revision: Some(revision), .. }) => {
                self.check_revision(revision, entry.time.now)
            }
            Operation::Tick | Operation::AdvanceTime | Operation::Command(_) => {}
        }
        if !matches!(entry.operation, Operation::AdvanceTime) {
            self.record_downtime(entry.time.now);
        }
        self.set_time(entry.time);
        match entry.operation {
            Operation::Tick
            | Operation::AdvanceTime
            | Operation::StartRun { .. }
            | Operation::StartRecovery { .. }
            | Operation::CheckRevision(_) => {}
            Operation::Sync(VerifiedRequest(request)) => {
                let view = self.apply_sync(request, identity)?;
                return Ok(OperationResult::View(Box::new(view)));
            }
            Operation::Command(request) => {
                return self.apply_command(request, identity).map(OperationResult::Reply);
            }
        }
        Ok(OperationResult::Done)
    }

    fn set_time(&mut self, time: LedgerTime) {
        self.is_time_lower_bound = time.is_lower_bound;
        self.has_pending_clock_jump = time.has_pending_jump;
        // The lost records may have served during the time that the recovery's start lacked (X6).
        if self.is_recovering()
            && time.step_total_s.saturating_sub(self.step_total_s) > MAX_CLOCK_JUMP.as_secs()
        {
            self.edit_recovery().start_time = time.now;
        }
        if std::mem::replace(&mut self.step_total_s, time.step_total_s) != time.step_total_s {
            self.mark_dirty(RecordKey::StepTotal);
        }
        self.advance_time(time.now);
    }

    /// Compares the records with the revision and the statements in `request` (X1).
    fn check_records(&mut self, request: &Signed<SyncRequest>, now: Timestamp) {
        if let Some(revision) = &request.body.revision
            && !self.has_revision(&revision.body)
            && self.has_signed(revision)
        {
            self.check_revision(&revision.body, now);
        }
        self.collect_statements(request.signer, &request.body.statements, now);
        self.collect_submitted_refills(request.signer, &request.body.actions, now);
    }

    fn apply_sync(
        &mut self,
        request: &Signed<SyncRequest>,
        identity: &Identity,
    ) -> Result<UnsignedView, RequestError> {
        let is_outdated = self.check_sync_order(request)?;
        let (mut filed, mut rejections) = (Vec::new(), Vec::new());
        let is_unheard = self.get_epoch() != request.body.report.map(|it| it.epoch)
            && self.get_epoch().is_some();
        let actions = if self.is_recovering() { &[] } else { request.body.actions.as_slice() };
        for (action_index, action) in (0..).zip(actions).take(MAX_ACTION_COUNT + 1) {
            let result = if action_index as usize == MAX_ACTION_COUNT {
                Err(ActionError::TooManyActions)
            } else if (is_outdated || is_unheard) && action.changes_proposal()
                || is_unheard && matches!(action, Action::Answer { .. })
            {
                Err(ActionError::OutdatedSync)
            } else {
                self.apply_action(request.signer, action, identity)
            };
            match result {
                Ok(()) => filed.extend(action.to_filing_digest()),
                Err(error) => {
                    rejections.push(Rejection { action_index, message: error.to_string() })
                }
            }
        }
        if !self.is_recovering() {
            self.extend_disputes(request.signer);
            // A submission may have ended the extension of a window that is over.
            self.advance_time(self.time);
            self.record_readiness(request);
        }
        if let Some(report) = request.body.report {
            self.insert_report(request.signer, report);
        }
        Ok(self.build_view(request, filed, rejections))
    }

    fn apply_command(&mut self, request: &CommandRequest, identity: &Identity) -> Response {
        match &request.command {
            Command::Provision(_) | Command::GetChannelList(_) if self.is_recovering() => {
                Err(RequestError::Recovering)
            }
            Command::Recovery(command) => {
                self.apply_once(request, |state| state.apply_recovery_command(command))
            }
            Command::Deposit(deposit) => self.apply_deposit(*deposit).map(Reply::Balance),
            Command::Provision(agreements) => {
                self.provision_channels(agreements, identity).map(Reply::Provisioned)
            }
            Command::Adjust(adjustment) => self
                .apply_once(request, |state| state.apply_adjustment(adjustment))
                .map(Reply::Balance),
            Command::CheckKey(key) => Ok(Reply::IsKnown(self.has_account(key))),
            Command::ListAccounts(after) => Ok(Reply::Accounts(self.list_accounts(*after))),
            Command::GetStatement(account, start_index) => {
                self.get_statement(*account, *start_index).map(Reply::Statement)
            }
            Command::GetChannelList(account) => {
                Ok(Reply::ChannelList(Box::new(self.build_channel_list(*account, identity))))
            }
            Command::SetMembers(members) => {
                self.set_members(members).map(|()| Reply::Time(self.time))
            }
            Command::ListMembers(after) => Ok(Reply::Members(self.list_members(*after))),
            Command::GetDebt(account) => Ok(Reply::Balance(self.get_debt(account))),
            Command::Audit => Ok(Reply::Audit(self.audit())),
            // A server with test controls handles this itself.
            Command::AdvanceClock(_) => Err(RequestError::TestControlsDisabled),
        }
    }

    fn apply_action(
        &mut self,
        requester: NodeKey,
        action: &Action,
        identity: &Identity,
    ) -> Result<(), ActionError> {
        match action {
            Action::Open { opening, signature } => {
                self.agree(requester, opening, *signature, identity)
            }
            Action::Answer { opening, signature } => {
                self.answer_proposal(requester, opening, *signature, identity)
            }
            Action::Accept { opening, signature } => {
                self.accept_proposal(requester, opening, *signature, identity)
            }
            Action::Refuse { channel, refusal } => {
                self.refuse_proposal(requester, *channel, *refusal)
            }
            // It counts only in a sync that is no replay, so `apply_sync` records it.
            Action::ReportReadiness(_) => Ok(()),
            _ if !self.accounts.contains_key(&requester) => Err(ActionError::UnknownAccount),
            Action::Refill { channel, deposit } => {
                self.refill_channel(requester, *channel, *deposit, identity)
            }
            Action::Withdraw { channel } => self.withdraw_proposal(requester, *channel),
            Action::Submit { channel, submission } => self.submit(requester, *channel, submission),
            Action::FileClose { condition, close } => self.file_close(requester, condition, close),
            Action::FileClaim { condition, claim } => self.file_claim(requester, condition, claim),
            Action::FileCommit { condition, commit } => {
                self.file_commit(requester, condition, commit)
            }
            Action::FileHubVoucher { condition, filing } => {
                self.file_hub_voucher(requester, condition, filing)
            }
            Action::FileState { channel, evidence, .. } => {
                self.file_state(requester, *channel, evidence)
            }
            Action::QueryFilings { .. } | Action::QuerySignatures { .. } => Ok(()),
            Action::FileSignature { condition, proof } => self.file_signature(condition, proof),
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
            Action::FileAllClaims { claims, last_hops } => {
                self.file_all_claims(requester, claims, last_hops)
            }
            Action::Release { channel, index, boot_nonce } => {
                self.release_lock(requester, *channel, *index, *boot_nonce)
            }
            Action::Fence { channel, previous, boot_nonce } => {
                self.fence_channel(requester, *channel, *previous, *boot_nonce)
            }
        }
    }
}
