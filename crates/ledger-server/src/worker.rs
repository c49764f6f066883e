//! The thread that owns the leader's working copy of the state, and executes requests in batches.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use meshpay_ledger::wire::{Command, CommandRequest, CommandResponse, Reply, Request, Response};
use meshpay_ledger::{
    LedgerState, LogEntry, Operation, OperationResult, RequestError, UnsignedView, VerifiedRequest,
};
use meshpay_protocol::codec::encode;
use meshpay_protocol::ledger::{Epoch, Revision, Signed, SyncRequest};
use meshpay_protocol::{Identity, NodeKey};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::oneshot;

use crate::clock::{Clock, ClockOptions};
use crate::raft_types::EncodedRecord;
use crate::request::{Answer, AuthenticRequest, Job, encode_response};
use crate::revision_file::RevisionFile;
use crate::scheduler::Scheduler;
use crate::{ServerConfig, ServerError};

/// An idle ledger stores its time this often, so that a restart can tell downtime from idleness.
const IDLE_COMMIT_INTERVAL: Duration = Duration::from_secs(60 * 60);
const MAX_REQUESTER_COUNT: usize = 65_536;
/// The size of the waiting responses from which on the worker ends a batch.
const MAX_BATCH_BYTES: usize = 16 << 20;
/// The processing time from which on it does so.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(250);
/// The worker seals a larger answer itself, so that its cost counts against the requester's share.
const MAX_UNSEALED_BYTES: usize = 16 << 10;
const MIN_REPORTED_OFFSET: Duration = Duration::from_secs(30);
const CLOCK_WARNING_INTERVAL: Duration = Duration::from_secs(60 * 60);

/// The result of one batch. Nothing of it may leave the process before `records` are committed.
pub(crate) struct ExecutedBatch {
    /// They include the time, so that no signed time is ever followed by an earlier one.
    pub records: Vec<EncodedRecord>,
    pub revision: Option<Revision>,
    /// How far the ledger's time is behind the replicas' system clocks.
    pub clock_lag: Duration,
    pub answers: Vec<(oneshot::Sender<Answer>, Answer)>,
}

pub(crate) struct Worker {
    identity: Identity,
    ledger: LedgerState,
    data_directory: PathBuf,
    clock: Clock,
    has_test_controls: bool,
    /// The keys without an account that have synced. Such a key is not mistyped.
    requesters: BTreeSet<NodeKey>,
    /// The running recovery that the log has reported.
    logged_epoch: Option<Epoch>,
    clock_warned_at: Option<Instant>,
}

impl Worker {
    /// Starts a run on the committed state `ledger`. With `is_copy`, that may lack confirmed changes.
    pub fn start(
        config: &ServerConfig,
        identity: &Identity,
        ledger: LedgerState,
        is_copy: bool,
        clock_options: ClockOptions,
    ) -> Result<Self, ServerError> {
        let clock = Clock::start(ledger.get_time(), ledger.get_step_total_s(), clock_options);
        let mut worker = Self {
            identity: identity.clone(),
            ledger,
            data_directory: config.data_directory.clone(),
            clock,
            has_test_controls: config.has_test_controls,
            requesters: BTreeSet::new(),
            logged_epoch: None,
            clock_warned_at: None,
        };
        worker.start_run(config, is_copy)?;
        Ok(worker)
    }

    fn start_run(&mut self, config: &ServerConfig, is_copy: bool) -> Result<(), ServerError> {
        let lost =
            self.open_revision_file()?.get_revision().filter(|it| !self.ledger.has_revision(it));
        if let Some(revision) = lost.filter(|_| !config.has_old_database) {
            return Err(ServerError::OldDatabase { revision });
        }
        let start = match is_copy {
            true => Operation::StartRecovery { epoch: rand::random() },
            false => Operation::StartRun { run_id: rand::random() },
        };
        for operation in std::iter::once(start).chain(lost.map(Operation::CheckRevision)) {
            self.apply_operation(operation).expect("the start of a run cannot fail");
        }
        Ok(())
    }

    pub fn open_revision_file(&self) -> Result<RevisionFile, ServerError> {
        RevisionFile::open(&self.data_directory)
    }

    /// Sends one batch to `batches` for each value in `slots`. Returns when any channel is closed.
    pub fn run(
        mut self,
        queue: &Receiver<Job>,
        slots: &Receiver<()>,
        batches: &UnboundedSender<ExecutedBatch>,
    ) {
        let mut scheduler = Scheduler::default();
        while slots.recv().is_ok() {
            let timeout = if scheduler.is_empty() { IDLE_COMMIT_INTERVAL } else { Duration::ZERO };
            match queue.recv_timeout(timeout) {
                Ok(job) => self.schedule_job(&mut scheduler, job),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
            self.apply_operation(Operation::Tick).expect("Tick cannot fail");
            let (mut answers, mut byte_count, mut duration) = (Vec::new(), 0, Duration::ZERO);
            while byte_count <= MAX_BATCH_BYTES && duration < MAX_BATCH_DURATION {
                queue.try_iter().for_each(|job| self.schedule_job(&mut scheduler, job));
                let next =
                    scheduler.run_job(|job| (job.responder, self.answer_request(&job.request)));
                let Some(((responder, answer), job_duration)) = next else { break };
                byte_count += answer.count_bytes();
                duration += job_duration;
                answers.push((responder, answer));
            }
            if batches.send(self.finish_batch(answers)).is_err() {
                break;
            }
        }
    }

    fn schedule_job(&self, scheduler: &mut Scheduler, job: Job) {
        let signer = job.request.get_signer();
        scheduler.add_job(job, signer == self.identity.key() || self.ledger.is_enrolled(&signer));
    }

    fn log_recovery(&mut self) {
        let epoch = self.ledger.get_epoch().filter(|_| self.ledger.is_recovering());
        if let Some(epoch) = epoch.filter(|_| self.logged_epoch != epoch) {
            tracing::warn!(
                "recovery {epoch} is running, because the records may be old. The ledger is paused \
                 until its operator ends it; see `meshpay ledger recovery status`"
            );
        }
        self.logged_epoch = epoch;
    }

    fn log_clock_offset(&mut self) {
        if self.clock_warned_at.is_some_and(|time| time.elapsed() < CLOCK_WARNING_INTERVAL) {
            return;
        }
        let (lag, lead, skew) =
            (self.clock.get_lag(), self.clock.get_lead(), self.clock.get_skew());
        if self.clock.has_pending_jump() {
            tracing::warn!(
                "the system clock is {:.1} days after the ledger's time, which does not follow such a step because it \
                 never goes back. Correct the clock or, if it is right, restart with --accept-clock-jump",
                lag.as_secs_f64() / 86_400.0
            );
        } else if skew >= MIN_REPORTED_OFFSET {
            tracing::warn!(
                "the system clock differs by {} s from the other replicas' clocks, which the ledger's time follows. \
                 Check the clock of every replica",
                skew.as_secs()
            );
        } else if lead >= MIN_REPORTED_OFFSET {
            tracing::warn!(
                "the stored time is {} s after the system clock, and the ledger's time never goes back. Check the \
                 system clock",
                lead.as_secs()
            );
        } else {
            return;
        }
        self.clock_warned_at = Some(Instant::now());
    }

    /// Takes the changes since the previous batch.
    pub fn finish_batch(
        &mut self,
        answers: Vec<(oneshot::Sender<Answer>, Answer)>,
    ) -> ExecutedBatch {
        self.log_recovery();
        self.log_clock_offset();
        let records = EncodedRecord::encode_all(&self.ledger.take_changes());
        let (revision, clock_lag) = (self.ledger.get_revision(), self.clock.get_lag());
        ExecutedBatch { records, revision, clock_lag, answers }
    }

    fn answer_request(&mut self, request: &AuthenticRequest) -> Answer {
        let answer = match request.decode() {
            Request::SyncRequest(sync_request) => {
                match (self.apply_sync(&sync_request), request.known_ids.clone()) {
                    (Ok(view), None) => Answer::View(sync_request.signer, view),
                    (Ok(view), Some(known_ids)) => Answer::ForwardedView(known_ids, view),
                    (Err(error), _) => Answer::Sealed(encode_response(&Err(error))),
                }
            }
            Request::Encrypted(_) | Request::Sealed(_) => {
                unreachable!("an authentic request is decrypted")
            }
            Request::Command(command) => Answer::Command(CommandResponse {
                request_digest: command.body.to_digest(),
                encoded_response: encode(&self.apply_command(&command.body)),
                revision: self.ledger.get_revision(),
            }),
        };
        let is_large = answer.count_bytes() > MAX_UNSEALED_BYTES;
        if is_large { Answer::Sealed(answer.seal(&self.identity)) } else { answer }
    }

    fn apply_sync(
        &mut self,
        request: &Signed<SyncRequest>,
    ) -> Result<Box<UnsignedView>, RequestError> {
        let operation = Operation::Sync(VerifiedRequest::assume_verified(request));
        let OperationResult::View(view) = self.apply_operation(operation)? else {
            unreachable!("a sync results in a view")
        };
        if !view.has_account() {
            if self.requesters.len() == MAX_REQUESTER_COUNT {
                self.requesters.pop_first();
            }
            self.requesters.insert(request.signer);
        }
        Ok(view)
    }

    fn apply_command(&mut self, request: &CommandRequest) -> Response {
        match &request.command {
            Command::CheckKey(key) if self.requesters.contains(key) => Ok(Reply::IsKnown(true)),
            Command::AdvanceClock(time) if self.has_test_controls => {
                self.clock.skip_to(*time);
                self.apply_operation(Operation::AdvanceTime)?;
                Ok(Reply::Time(self.ledger.get_time()))
            }
            _ => match self.apply_operation(Operation::Command(request))? {
                OperationResult::Reply(reply) => Ok(reply),
                result => unreachable!("a command results in a reply, not {result:?}"),
            },
        }
    }

    fn apply_operation(
        &mut self,
        operation: Operation<'_>,
    ) -> Result<OperationResult, RequestError> {
        let entry = LogEntry { time: self.clock.read_ledger_time(), operation };
        self.ledger.apply_entry(&entry, &self.identity)
    }
}
