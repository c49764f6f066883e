//! The thread that owns the ledger. It applies every waiting request, commits once, then answers.

use std::io::ErrorKind;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};

use meshpay_base::Timestamp;
use meshpay_protocol::ledger::Signed;
use meshpay_protocol::{Identity, NodeKey};
use tokio::sync::oneshot;

use super::database::Database;
use super::{ServerConfig, ServerError};
use crate::limits::{MAX_CLOCK_JUMP, MAX_CONNECTION_COUNT};
use crate::wire::{Command, Reply, Request, Response};
use crate::{Ledger, Record, RequestError, key_file};

/// An idle ledger stores its time this often, so that a restart can tell downtime from idleness.
const IDLE_COMMIT_INTERVAL: Duration = Duration::from_secs(60 * 60);

pub(super) struct Job {
    pub request: Request,
    pub responder: oneshot::Sender<Response>,
}

/// Runs from a starting time at the rate of the monotonic clock, so a step of the system clock
/// cannot end a dispute.
struct Clock {
    origin: Timestamp,
    started_at: Instant,
}

#[expect(clippy::disallowed_methods, reason = "the server gives the rules their time")]
impl Clock {
    fn read_system_time() -> Timestamp {
        let elapsed = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH);
        Timestamp(elapsed.unwrap_or_default().as_secs())
    }

    fn start(origin: Timestamp) -> Self {
        Self { origin, started_at: Instant::now() }
    }

    fn read_time(&self) -> Timestamp {
        self.origin + Duration::from_secs(self.started_at.elapsed().as_secs())
    }
}

pub(super) struct Worker {
    ledger: Ledger,
    database: Database,
    clock: Clock,
    /// The time in the last commit. Absent before the first commit of this process.
    committed_time: Option<Timestamp>,
    has_test_controls: bool,
    is_reachable: bool,
}

impl Worker {
    pub fn load(config: &ServerConfig) -> Result<Self, ServerError> {
        let identity = load_or_create_key(config)?;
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
        let ledger = Ledger::restore(identity, records);
        let audit = ledger.audit();
        if !audit.is_balanced() {
            return Err(ServerError::Unbalanced(audit));
        }
        let (stored, system) = (ledger.get_time(), Clock::read_system_time());
        if system - stored > MAX_CLOCK_JUMP && !is_new && !config.accepts_clock_jump {
            return Err(ServerError::ClockJump { stored, system });
        }
        Ok(Self {
            ledger,
            database,
            clock: Clock::start(stored.max(system)),
            committed_time: None,
            has_test_controls: config.has_test_controls,
            is_reachable: true,
        })
    }

    pub fn get_key(&self) -> NodeKey {
        self.ledger.key()
    }

    /// Returns when every sender of `queue` is dropped, or a commit fails.
    pub fn run(mut self, queue: &Receiver<Job>) -> Result<(), ServerError> {
        loop {
            let first = match queue.recv_timeout(IDLE_COMMIT_INTERVAL) {
                Ok(job) => Some(job),
                Err(RecvTimeoutError::Timeout) => None,
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            };
            self.ledger.advance_time(self.clock.read_time());
            let jobs = first.into_iter().chain(queue.try_iter()).take(MAX_CONNECTION_COUNT);
            let responses: Vec<_> =
                jobs.map(|job| (job.responder, self.handle_request(&job.request))).collect();
            self.commit_changes()?;
            for (responder, response) in responses {
                // A client that is gone repeats its request.
                let _ = responder.send(response);
            }
        }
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
        Ok(())
    }

    fn handle_request(&mut self, request: &Request) -> Response {
        match request {
            Request::Visit(_) if !self.is_reachable => Err(RequestError::Unreachable),
            Request::Visit(visit) => {
                let view = self.ledger.handle_visit(self.clock.read_time(), visit)?;
                Ok(Reply::View(Box::new(view)))
            }
            Request::Command(command) => self.handle_command(command),
        }
    }

    fn handle_command(&mut self, command: &Signed<Command>) -> Response {
        if command.signer != self.ledger.key() {
            return Err(RequestError::NotOperator);
        }
        if !command.verify() {
            return Err(RequestError::InvalidSignature);
        }
        match &command.body {
            Command::Deposit(deposit) => self.ledger.deposit(*deposit).map(Reply::Balance),
            Command::Provision(agreements) => {
                self.ledger.provision(self.clock.read_time(), agreements).map(Reply::Provisioned)
            }
            Command::Audit => Ok(Reply::Audit(self.ledger.audit())),
            Command::AdvanceClock(_) | Command::SetReachable(_) if !self.has_test_controls => {
                Err(RequestError::TestControlsDisabled)
            }
            Command::AdvanceClock(time) => {
                if *time > self.clock.read_time() {
                    self.clock = Clock::start(*time);
                    self.ledger.advance_time(*time);
                }
                Ok(Reply::Time(self.ledger.get_time()))
            }
            Command::SetReachable(is_reachable) => {
                self.is_reachable = *is_reachable;
                Ok(Reply::Time(self.ledger.get_time()))
            }
        }
    }
}

/// A database without its key file is an error, never a reason to create a key.
fn load_or_create_key(config: &ServerConfig) -> Result<Identity, key_file::KeyFileError> {
    let directory = &config.data_directory;
    match key_file::load(directory) {
        Err(error) if error.cause.kind() == ErrorKind::NotFound && !Database::exists(directory) => {
            key_file::create(directory, &rand::random())
        }
        result => result,
    }
}
