//! A ledger inside its caller's process, for simulations, models and tests.

use std::ops::Deref;

use meshpay_base::Timestamp;
use meshpay_protocol::ledger::{
    AccountView, Agreement, KnownListingIds, SealedAnswer, SealedRequest, Signed, SyncRequest,
};
use meshpay_protocol::{Amount, Credential, Identity, NodeKey};

use crate::error::{RecoveryError, RequestError};
use crate::operation::{LedgerTime, LogEntry, Operation, OperationResult, VerifiedRequest};
use crate::records::{Record, RecordKey};
use crate::state::LedgerState;
use crate::wire::recovery::{LockResolution, RecoveryCommand, RecoveryStep};
use crate::wire::{Command, CommandNonce, CommandRequest, Deposit, Provisioned, Reply, Response};

/// A [`LedgerState`] with its signing key, on a virtual clock. A method that takes `now` first runs the
/// ledger until that time, without a downtime.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ledger {
    state: LedgerState,
    identity: Identity,
}

impl Deref for Ledger {
    type Target = LedgerState;

    fn deref(&self) -> &LedgerState {
        &self.state
    }
}

impl Ledger {
    /// Creates an empty ledger that signs with `identity`. See [`LedgerState::new`].
    pub fn new(identity: Identity) -> Self {
        Self { state: LedgerState::new(identity.key()), identity }
    }

    /// Rebuilds a ledger from `records`. See [`LedgerState::load`].
    pub fn restore(identity: Identity, records: impl IntoIterator<Item = Record>) -> Self {
        Self { state: LedgerState::load(identity.key(), records), identity }
    }

    /// Sets a deliberate defect, for the model checks. An ordinary build has none.
    pub fn set_experiments(&mut self, experiments: meshpay_protocol::Experiments) {
        self.state.experiments = experiments;
    }

    /// See [`LedgerState::take_changes`].
    pub fn take_changes(&mut self) -> Vec<(RecordKey, Record)> {
        self.state.take_changes()
    }

    /// Applies an entry with `operation` at the exact time `now`. A long gap is a downtime.
    pub fn apply_operation(
        &mut self,
        now: Timestamp,
        operation: Operation<'_>,
    ) -> Result<OperationResult, RequestError> {
        let time =
            LedgerTime { now, step_total_s: self.get_step_total_s(), ..LedgerTime::default() };
        self.state.apply_entry(&LogEntry { time, operation }, &self.identity)
    }

    /// Signs the credential of `key`, if the operator has funded it.
    pub fn issue_credential(&self, key: NodeKey) -> Option<Credential> {
        self.state.issue_credential(key, &self.identity)
    }

    /// Runs the ledger until `now`.
    pub fn advance_time(&mut self, now: Timestamp) {
        self.apply_operation(now, Operation::AdvanceTime).expect("AdvanceTime cannot fail");
    }

    /// Restarts the ledger at `now`, after it has served no request since its last entry.
    pub fn resume_at(&mut self, now: Timestamp) {
        self.apply_operation(now, Operation::Tick).expect("Tick cannot fail");
    }

    /// Applies [`Operation::StartRun`].
    pub fn start_run(&mut self, run_id: u64) {
        let operation = Operation::StartRun { run_id };
        self.apply_operation(self.get_time(), operation).expect("StartRun cannot fail");
    }

    /// Applies [`Operation::StartRecovery`] at `now`.
    pub fn start_recovery(&mut self, now: Timestamp, epoch: u64) {
        self.apply_operation(now, Operation::StartRecovery { epoch })
            .expect("StartRecovery cannot fail");
    }

    /// Applies `step` to the last recovery.
    pub fn apply_recovery_step(&mut self, step: RecoveryStep) -> Result<(), RequestError> {
        let epoch = self.get_epoch().ok_or(RequestError::Recovery(RecoveryError::NotStarted))?;
        self.apply_command(Command::Recovery(RecoveryCommand::Apply { epoch, step })).map(drop)
    }

    /// Does what the operator does once every honest node is heard: ends a running recovery, adopts each
    /// late statement, and resumes each held lock.
    pub fn complete_recovery(&mut self) {
        if self.is_recovering() {
            let step = RecoveryStep::End { skips_unheard: true };
            self.apply_recovery_step(step).expect("the recovery is running");
        }
        for id in self.list_undecided_statements() {
            // The adoption of one statement can decide another.
            self.apply_recovery_step(RecoveryStep::AdoptStatement(id)).ok();
        }
        let ids = Vec::from_iter(self.list_held_locks().into_iter().map(|lock| lock.id));
        if !ids.is_empty() {
            let step = RecoveryStep::ResolveLocks { ids, resolution: LockResolution::Resume };
            self.apply_recovery_step(step).expect("the locks are held");
        }
    }

    /// Verifies and applies `request`, and returns the signed view.
    pub fn handle_sync_request(
        &mut self,
        now: Timestamp,
        request: &Signed<SyncRequest>,
    ) -> Result<Signed<AccountView>, RequestError> {
        let operation = Operation::Sync(VerifiedRequest::verify(request)?);
        self.advance_time(now);
        match self.apply_operation(now, operation)? {
            OperationResult::View(view) => Ok(view.sign(&self.identity)),
            result => unreachable!("a sync results in a view, not {result:?}"),
        }
    }

    /// As [`handle_sync_request`](Self::handle_sync_request), for a request that a gateway forwards.
    pub fn handle_sealed_request(
        &mut self,
        now: Timestamp,
        sealed: &SealedRequest,
    ) -> Result<SealedAnswer, RequestError> {
        let (request, known_ids) = self.open_request(sealed).ok_or(RequestError::OtherLedger)?;
        let view = self.handle_sync_request(now, &request)?;
        self.seal_answer(view, &known_ids).ok_or(RequestError::InvalidSignature)
    }

    /// See [`SealedRequest::open`].
    pub fn open_request(
        &self,
        sealed: &SealedRequest,
    ) -> Option<(Signed<SyncRequest>, KnownListingIds)> {
        sealed.open(&self.identity)
    }

    /// See [`SealedAnswer::seal`].
    pub fn seal_answer(
        &self,
        view: Signed<AccountView>,
        known_ids: &KnownListingIds,
    ) -> Option<SealedAnswer> {
        SealedAnswer::seal(&self.identity, view, known_ids)
    }

    /// Applies `command` at the ledger's time, as an operator who has seen every earlier response.
    pub fn apply_command(&mut self, command: Command) -> Response {
        let (nonce, revision) = (CommandNonce([u8::MAX; 16]), self.get_revision());
        let request = CommandRequest { command, nonce, revision };
        match self.apply_operation(self.get_time(), Operation::Command(&request))? {
            OperationResult::Reply(reply) => Ok(reply),
            result => unreachable!("a command results in a reply, not {result:?}"),
        }
    }

    /// Applies [`Command::Deposit`], and returns the account's balance.
    pub fn deposit(&mut self, deposit: Deposit) -> Result<Amount, RequestError> {
        self.apply_command(Command::Deposit(deposit)).map(|_| self.get_balance(&deposit.account))
    }

    /// Applies [`Command::Provision`].
    pub fn provision(
        &mut self,
        now: Timestamp,
        agreements: &[Agreement],
    ) -> Result<Provisioned, RequestError> {
        self.advance_time(now);
        match self.apply_command(Command::Provision(agreements.to_vec()))? {
            Reply::Provisioned(provisioned) => Ok(provisioned),
            reply => unreachable!("Command::Provision has the reply {reply:?}"),
        }
    }
}
