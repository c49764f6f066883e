//! The thread that owns the ledger. It applies a batch of requests, commits once, then answers.

use std::collections::BTreeSet;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_protocol::codec::{decode_versioned, encode, encode_versioned};
use meshpay_protocol::ledger::Signed;
use meshpay_protocol::{Amount, Identity, NodeKey};
use tokio::sync::oneshot;

use super::clock::{Clock, read_system_time};
use super::copy_marker_file::CopyMarkerFile;
use super::database::Database;
use super::revision_file::RevisionFile;
use super::scheduler::Scheduler;
use super::{ServerConfig, ServerError};
use crate::key_file;
use meshpay_ledger::wire::{
    Command, CommandRequest, CommandResponse, Reply, Request, Response, WIRE_VERSION,
};
use meshpay_ledger::{
    LedgerState, LedgerTime, LogEntry, Operation, OperationResult, Record, RequestError,
    VerifiedRequest,
};

/// An idle ledger stores its time this often, so that a restart can tell downtime from idleness.
const IDLE_COMMIT_INTERVAL: Duration = Duration::from_secs(60 * 60);

const MAX_SYNCOR_COUNT: usize = 65_536;
/// The size of the waiting responses from which on the worker commits and sends them.
const MAX_BATCH_BYTES: usize = 16 << 20;
/// The processing time from which on it does so.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(250);
/// How far the last commit in a copy may follow its birth time: both are rounded, and the ledger may be running.
const BIRTH_TIME_MARGIN: Duration = Duration::from_secs(2);

pub(super) struct Job {
    /// Encoded, so that only one request at a time occupies the memory of its decoded form.
    pub request: Vec<u8>,
    pub responder: oneshot::Sender<Vec<u8>>,
}

pub(super) fn encode_response(response: &Response) -> Vec<u8> {
    encode_versioned(WIRE_VERSION, response)
}

pub(super) struct Worker {
    identity: Identity,
    ledger: LedgerState,
    database: Database,
    revision_file: RevisionFile,
    copy_marker_file: CopyMarkerFile,
    clock: Clock,
    /// The time in the last commit. Absent before the first commit of this process.
    committed_time: Option<Timestamp>,
    has_test_controls: bool,
    is_reachable: bool,
    /// The keys without an account that have synced. Such a key is not mistyped.
    requesters: BTreeSet<NodeKey>,
}

impl Worker {
    pub fn load(config: &ServerConfig) -> Result<Self, ServerError> {
        let identity = key_file::load(&config.data_directory)?;
        let database = Database::open(&config.data_directory)?;
        let records = database.read_records()?;
        for record in &records {
            if let Record::Header { key, .. } = record
                && *key != identity.key()
            {
                return Err(ServerError::ForeignDatabase { stored: *key, loaded: identity.key() });
            }
        }
        let is_new = records.is_empty();
        let mut ledger = LedgerState::load(identity.key(), records);
        let audit = ledger.audit();
        if !audit.is_balanced() {
            return Err(ServerError::Unbalanced(audit));
        }
        let (stored_time, accepts_jump) = (ledger.get_time(), is_new || config.accepts_clock_jump);
        let mut clock = Clock::start(stored_time, ledger.get_step_total_s(), accepts_jump)?;
        let time = LedgerTime {
            now: stored_time,
            step_total_s: ledger.get_step_total_s(),
            is_lower_bound: false,
        };
        let entry = LogEntry { time, operation: Operation::StartRun { run_id: rand::random() } };
        ledger.apply_entry(&entry, &identity).expect("StartRun cannot fail");
        let revision_file = RevisionFile::open(&config.data_directory)?;
        let lost = revision_file.get_revision().filter(|it| ledger.lacks_revision(it));
        let (now, accepted_loss) = (clock.read_time(), config.accepted_lost_revision);
        if let Some(revision) =
            lost.filter(|it| accepted_loss.is_none_or(|loss| loss.number != it.number))
        {
            return Err(ServerError::OldDatabase { revision, now });
        }
        if let Some(accepted) = config.accepted_restore_time.filter(|time| *time > now) {
            return Err(ServerError::FutureRestore { accepted, now });
        }
        if let Some(accepted) = accepted_loss.map(|it| it.report_time).filter(|time| *time > now) {
            return Err(ServerError::FutureLoss { accepted, now });
        }
        let (expected, number) = (ledger.get_copy_marker(), ledger.get_revision_number());
        let copy_marker_file = CopyMarkerFile::open(&config.data_directory, expected, number)?;
        let is_new_copy_marker = ledger.set_copy_marker(copy_marker_file.get_digest());
        let is_copy = match expected {
            Some(_) => is_new_copy_marker,
            // Earlier releases had no copy marker. Only a copy of their database is younger than its last commit.
            None => {
                audit.supply > Amount::ZERO
                    && database
                        .read_birth_time()
                        .is_none_or(|time| time + BIRTH_TIME_MARGIN >= ledger.get_time())
            }
        };
        if is_copy || lost.is_some() {
            ledger.mark_copied(now);
        }
        if let Some((revision, loss)) = lost.zip(accepted_loss) {
            ledger.accept_loss(now, &revision, loss.report_time);
        }
        config.accepted_restore_time.inspect(|time| ledger.accept_restore(now, *time));
        if ledger.get_time() > stored_time {
            let entry = LogEntry { time: clock.read_ledger_time(), operation: Operation::Tick };
            ledger.apply_entry(&entry, &identity).expect("Tick cannot fail");
        }
        let changes = ledger.take_changes();
        if changes.len() > 1 {
            database.commit(&changes)?;
        }
        Ok(Self {
            identity,
            ledger,
            database,
            revision_file,
            copy_marker_file,
            clock,
            committed_time: None,
            has_test_controls: config.has_test_controls,
            is_reachable: true,
            requesters: BTreeSet::new(),
        })
    }

    pub fn get_key(&self) -> NodeKey {
        self.ledger.key()
    }

    /// How far the ledger's time is ahead of the system clock.
    pub fn get_clock_lead(&self) -> Duration {
        self.ledger.get_time() - read_system_time()
    }

    /// Returns when every sender of `queue` is dropped, a commit fails, or the database proves to be old.
    pub fn run(mut self, queue: &Receiver<Job>) -> Result<(), ServerError> {
        let mut scheduler = Scheduler::default();
        loop {
            let timeout = if scheduler.is_empty() { IDLE_COMMIT_INTERVAL } else { Duration::ZERO };
            match queue.recv_timeout(timeout) {
                Ok(job) => scheduler.add_job(job),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
            self.clock.check_system_clock()?;
            self.apply_operation(Operation::Tick).expect("Tick cannot fail");
            let (mut responses, mut byte_count, mut duration) = (Vec::new(), 0, Duration::ZERO);
            while byte_count <= MAX_BATCH_BYTES && duration < MAX_BATCH_DURATION {
                queue.try_iter().for_each(|job| scheduler.add_job(job));
                let next =
                    scheduler.run_job(|job| (job.responder, self.answer_request(&job.request)));
                let Some(((responder, response), job_duration)) = next else { break };
                let response = response?;
                byte_count += response.len();
                duration += job_duration;
                responses.push((responder, response));
            }
            self.commit_changes()?;
            for (responder, response) in responses {
                // A client that is gone repeats its request.
                let _ = responder.send(response);
            }
        }
    }

    /// Applies the encoded `request`, and returns the encoded response.
    fn answer_request(&mut self, request: &[u8]) -> Result<Vec<u8>, ServerError> {
        Ok(encode_response(&match decode_versioned(WIRE_VERSION, request) {
            Ok(request) => {
                self.check_revision(&request)?;
                self.handle_request(&request).and_then(|reply| {
                    let encrypted = reply.encrypt(&self.identity, &request.get_signer());
                    encrypted.ok_or(RequestError::InvalidSignature)
                })
            }
            Err(error) => Err(RequestError::Malformed(error.to_string())),
        }))
    }

    /// Commits the time too, so that no signed time is ever followed by an earlier one.
    fn commit_changes(&mut self) -> Result<(), ServerError> {
        let changes = self.ledger.take_changes();
        let time = Some(self.ledger.get_time());
        let has_only_header = changes.len() == 1;
        if !has_only_header || time != self.committed_time {
            self.database.commit(&changes)?;
            self.committed_time = time;
        }
        self.copy_marker_file.set_number(self.ledger.get_revision_number())?;
        if self.ledger.set_copy_marker(self.copy_marker_file.get_digest()) {
            self.database.commit(&self.ledger.take_changes())?;
        }
        self.ledger.get_revision().map_or(Ok(()), |it| self.revision_file.write_revision(it))
    }

    /// Fails, now and at every later start, if `request` proves that the database is old.
    fn check_revision(&mut self, request: &Request) -> Result<(), ServerError> {
        if let Request::SyncRequest(sync_request) = request
            && let Some(signed) = &sync_request.body.revision
            && self.ledger.lacks_revision(&signed.body)
            && signed.signer == self.ledger.key()
            && signed.verify()
        {
            self.revision_file.write_revision(signed.body)?;
            return Err(ServerError::OldDatabase {
                revision: signed.body,
                now: self.clock.read_time(),
            });
        }
        Ok(())
    }

    fn handle_request(&mut self, request: &Request) -> Response {
        match request {
            Request::SyncRequest(_) if !self.is_reachable => Err(RequestError::Unreachable),
            Request::SyncRequest(sync_request) => {
                let operation = Operation::Sync(VerifiedRequest::verify(sync_request)?);
                let OperationResult::View(view) = self.apply_operation(operation)? else {
                    unreachable!("a sync results in a view")
                };
                if !view.has_account() {
                    if self.requesters.len() == MAX_SYNCOR_COUNT {
                        self.requesters.pop_first();
                    }
                    self.requesters.insert(sync_request.signer);
                }
                Ok(Reply::View(Box::new(view.sign(&self.identity))))
            }
            Request::Command(command) => self.handle_command(command),
        }
    }

    fn handle_command(&mut self, command: &Signed<CommandRequest>) -> Response {
        if command.signer != self.ledger.key() {
            return Err(RequestError::NotOperator);
        }
        if !command.verify() {
            return Err(RequestError::InvalidSignature);
        }
        let encoded_response = encode(&self.apply_command(&command.body));
        let response =
            CommandResponse { request_digest: command.body.to_digest(), encoded_response };
        Ok(Reply::Signed(Box::new(Signed::sign(&self.identity, response))))
    }

    fn apply_command(&mut self, request: &CommandRequest) -> Response {
        match &request.command {
            Command::CheckKey(key) if self.requesters.contains(key) => Ok(Reply::IsKnown(true)),
            Command::AdvanceClock(time) if self.has_test_controls => {
                self.clock.skip_to(*time);
                self.apply_operation(Operation::AdvanceTime)?;
                Ok(Reply::Time(self.ledger.get_time()))
            }
            Command::SetReachable(is_reachable) if self.has_test_controls => {
                self.is_reachable = *is_reachable;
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
