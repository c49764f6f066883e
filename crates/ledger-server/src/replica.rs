//! One running replica: it catches up, runs Raft, and executes requests while it leads.

mod catch_up;
mod compaction;
mod leader;
mod membership;
mod reachability;
mod routing;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, Weak, mpsc};
use std::time::{Duration, Instant};

use meshpay_platform::resolver::{LOOKUP_INTERVAL, get_resolver};
use meshpay_protocol::Identity;
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, RaftMetrics, SnapshotPolicy};
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use self::compaction::KEPT_ENTRY_COUNT;
use self::reachability::Reachability;
use crate::clock::StepLimit;
use crate::limits::ConnectionLimits;
use crate::metrics::Metrics;
use crate::peer::messages::{Hello, Position, ReplicaStatus, Role};
use crate::peer::network::{CALL_TIMEOUT, ChannelPool, Network, Peer};
use crate::raft_types::{LogId, Membership, Raft, ReplicaId, Types, is_sole_voter};
use crate::request::Job;
use crate::storage::Storage;
use crate::{ServerConfig, ServerError};

const HEARTBEAT_INTERVAL_MS: u64 = 100;
/// A follower starts an election after the maximum plus a random value of this range.
const ELECTION_TIMEOUT_MS: std::ops::Range<u64> = 500..800;
/// Raft accepts a write only if a majority has acknowledged a message that is younger than the longest election
/// timeout. That age reaches two round trips.
pub(crate) const MAX_ROUND_TRIP: Duration = Duration::from_millis(ELECTION_TIMEOUT_MS.end / 2);
/// A follower that lacks an entry which was committed this long ago is catching up.
pub(crate) const MAX_FOLLOWER_LAG: Duration = Duration::from_secs(3);
/// How long a replica stays below its floor without a leader before it catches up again.
const FLOOR_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

pub(crate) struct Replica {
    pub config: ServerConfig,
    pub identity: Identity,
    pub storage: Storage,
    pub metrics: Metrics,
    pub limits: ConnectionLimits,
    /// Whether the stored membership had no other replica, not even a learner, when the process started.
    pub was_alone_at_boot: bool,
    boot_id: u64,
    step_limit: StepLimit,
    /// Absent while the replica waits for its floor.
    session: Mutex<Option<Arc<Session>>>,
    /// The queue of the worker, while this replica leads.
    jobs: watch::Sender<Weak<mpsc::Sender<Job>>>,
    /// The newest membership that another replica has reported.
    reported_membership: Mutex<Membership>,
    pools: Mutex<BTreeMap<(ReplicaId, String), Arc<ChannelPool>>>,
    reachability: Mutex<Reachability>,
    /// When the leader had committed no entry that this replica now lacks.
    caught_up_at: Mutex<Option<Instant>>,
    /// Why the replica must stop, as found by a connection.
    failure: watch::Sender<Option<String>>,
    membership_lock: tokio::sync::Mutex<()>,
    /// Requests that wait for a leader. They leave connections free for the replicas that must elect one.
    waiting_requests: Semaphore,
    forwarded_requests: Semaphore,
    large_requests: Arc<Semaphore>,
}

/// One instance of Raft.
pub(crate) struct Session {
    pub raft: Raft,
    /// No entry that this replica acknowledged before its boot, and that may be committed, is after it.
    pub floor: Option<LogId>,
}

impl Session {
    /// Commits an entry without content, which only a leader with a majority can do.
    pub async fn commit_blank(&self) -> io::Result<LogId> {
        let response = timeout(CALL_TIMEOUT, self.raft.write_blank()).await?;
        Ok(response.map_err(io::Error::other)?.log_id)
    }

    fn get_raft_metrics(&self) -> RaftMetrics<Types> {
        self.raft.metrics().borrow_watched().clone()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

impl Replica {
    pub fn new(
        config: ServerConfig,
        identity: Identity,
        storage: Storage,
        limits: ConnectionLimits,
    ) -> Self {
        Self {
            was_alone_at_boot: storage.get_metadata().get_membership().nodes().count() == 1,
            step_limit: StepLimit::new(config.accepts_clock_jump),
            limits,
            config,
            identity,
            storage,
            metrics: Metrics::default(),
            boot_id: rand::random(),
            session: Mutex::default(),
            jobs: watch::Sender::default(),
            reported_membership: Mutex::default(),
            pools: Mutex::default(),
            reachability: Mutex::default(),
            caught_up_at: Mutex::default(),
            failure: watch::Sender::default(),
            membership_lock: tokio::sync::Mutex::default(),
            waiting_requests: Semaphore::new(limits.client_count / 2),
            forwarded_requests: Semaphore::new(limits.outgoing_forward_count),
            large_requests: Arc::new(Semaphore::new(routing::MAX_LARGE_REQUEST_COUNT)),
        }
    }

    /// Runs until the replica must stop, and returns why. [`stop`](Self::stop) must follow.
    pub async fn run(self: Arc<Self>) -> ServerError {
        let mut failure = self.failure.subscribe();
        let error = loop {
            tokio::select! {
                () = self.resolve_members() => {}
                never = self.step_limit.monitor_system_clock() => match never {},
                result = self.run_session() => if let Err(error) = result { break error },
                message = async { failure.wait_for(Option::is_some).await.ok()?.clone() } => {
                    break io::Error::other(message.unwrap_or_default());
                }
            }
        };
        self.storage
            .take_failure()
            .unwrap_or_else(|| error.downcast().unwrap_or_else(ServerError::Replication))
    }

    /// Keeps the addresses of all members current, and never returns. A follower calls no other follower
    /// until an election, when the name server may be down.
    async fn resolve_members(&self) {
        loop {
            for (_, node) in self.get_newest_membership().nodes() {
                get_resolver().start_lookup(&node.addr, LOOKUP_INTERVAL);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Stops Raft and closes the database.
    pub async fn stop(&self) {
        self.end_session().await;
        let storage = self.storage.clone();
        tokio::task::spawn_blocking(move || storage.close()).await.ok();
    }

    /// Drops the instance of Raft, which refers to this replica.
    pub fn take_session(&self) -> Option<Arc<Session>> {
        lock(&self.session).take()
    }

    async fn end_session(&self) {
        if let Some(session) = self.take_session() {
            // A panic of Raft has already ended the session with an error.
            session.raft.shutdown().await.ok();
        }
    }

    /// Returns `Ok` if the replica must catch up again.
    async fn run_session(self: &Arc<Self>) -> io::Result<()> {
        let floor = self.catch_up().await?;
        let id = self.storage.get_metadata().get_replica_id().expect("catching up needs an id");
        let network = Network { replica: self.clone(), floor };
        let (log, state_machine) = (self.storage.clone(), self.storage.clone());
        let raft = Raft::new(id, Arc::new(build_raft_config()), network, log, state_machine).await;
        let session = Arc::new(Session { raft: raft.map_err(io::Error::other)?, floor });
        *lock(&self.session) = Some(session.clone());
        if self.is_single() && self.has_reached_floor(&session) {
            session.raft.trigger().elect(false).await.map_err(io::Error::other)?;
        }
        tokio::select! {
            result = self.follow_or_lead(&session) => result,
            result = self.compact_log(&session) => result,
            never = self.monitor_reachability(&session) => match never {},
            never = self.monitor_leadership(&session) => match never {},
            never = self.finish_membership_changes(&session) => match never {},
        }
    }

    /// Returns `Ok` if the replica must catch up again.
    async fn follow_or_lead(self: &Arc<Self>, session: &Session) -> io::Result<()> {
        let mut progressed_at = Instant::now();
        let (mut leader_id, mut awaited_commit) = (None, None);
        loop {
            let (metrics, metadata) = (session.get_raft_metrics(), self.storage.get_metadata());
            // Unlike the metrics, a call also reports a panic of Raft.
            session.raft.is_initialized().await.map_err(io::Error::other)?;
            if std::mem::replace(&mut leader_id, metrics.current_leader) != leader_id
                && !self.is_single()
            {
                tracing::info!(
                    replica = metrics.id,
                    leader = leader_id,
                    term = metrics.current_term,
                    "the leader has changed"
                );
            }
            if has_recent_leader(&metrics) {
                let (log_id, reported_at) =
                    *awaited_commit.get_or_insert((metrics.cluster_committed, Instant::now()));
                if metadata.get_end_log_id() >= log_id {
                    *lock(&self.caught_up_at) = Some(reported_at);
                    awaited_commit = None;
                }
            }
            if self.has_reached_floor(session) {
                // An image from before a growth makes a sole voter, which elects itself without a request. Rule R5b.
                if !session.raft.runtime_config().is_elect_enabled() {
                    session.raft.runtime_config().elect(true);
                }
                if session.raft.is_leader() {
                    self.lead(session).await?;
                } else if !self.is_single() && !self.storage.is_ready_to_lead() {
                    self.storage.run_blocking(Storage::prepare_to_lead).await?;
                }
            } else if metrics.last_leader_contact.is_some_and(|it| it.elapsed() < FLOOR_TIMEOUT) {
                progressed_at = Instant::now();
            } else if progressed_at.elapsed() >= FLOOR_TIMEOUT {
                // The entry that set the floor may be lost, if it was never committed. Rule R5.
                self.end_session().await;
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub fn get_session(&self) -> io::Result<Arc<Session>> {
        lock(&self.session).clone().ok_or_else(|| io::Error::other("this replica is catching up"))
    }

    fn has_reached_floor(&self, session: &Session) -> bool {
        self.storage.get_metadata().get_end_log_id() >= session.floor
    }

    /// Whether this replica is the only voter of the newest membership.
    fn is_single(&self) -> bool {
        let id = self.storage.get_metadata().get_replica_id();
        id.is_some_and(|id| is_sole_voter(&self.get_newest_membership(), id))
    }

    /// Waits until this replica executes requests.
    pub async fn wait_until_leading(&self) {
        self.jobs.subscribe().wait_for(|jobs| jobs.strong_count() > 0).await.ok();
    }

    pub fn get_peer(self: &Arc<Self>, id: ReplicaId, address: &str) -> Peer {
        let pool = lock(&self.pools).entry((id, address.to_owned())).or_default().clone();
        Peer { replica: self.clone(), id, address: address.to_owned(), pool }
    }

    /// The stored membership, or a newer one that another replica has reported.
    pub fn get_newest_membership(&self) -> Membership {
        let (metadata, reported) = (self.storage.get_metadata(), lock(&self.reported_membership));
        let memberships = [&*reported, metadata.get_membership()];
        memberships.into_iter().max_by_key(|it| it.log_id()).expect("there are two").clone()
    }

    fn learn_membership(&self, membership: &Membership) {
        let mut reported = lock(&self.reported_membership);
        if membership.log_id() > reported.log_id() {
            *reported = membership.clone();
        }
    }

    /// Learns the members from a replica that has connected, and on an empty disk also the own id.
    pub async fn handle_hello(&self, source_id: ReplicaId, hello: &Hello) -> io::Result<()> {
        if self.config.excluded_replicas.contains(&source_id) {
            return Err(io::Error::other(format!("replica {source_id} is excluded")));
        }
        let target = hello.target;
        if self.storage.get_metadata().identity.is_none() {
            self.storage.update_metadata(move |it| _ = it.identity.get_or_insert(target)).await?;
        }
        if self.storage.get_metadata().identity != Some(target) {
            return Ok(());
        }
        // A cluster never shrinks to one voter, and its first replica stores the growth before any other.
        // A log that this replica may have continued alone cannot be joined with the cluster's.
        let has_grown = hello.membership.voter_ids().any(|id| id != target.replica_id);
        let may_have_led = self.was_alone_at_boot
            || self.get_session().is_ok_and(|session| self.has_reached_floor(&session));
        if has_grown
            && may_have_led
            && is_sole_voter(self.storage.get_metadata().get_membership(), target.replica_id)
        {
            let message = "the database is from before the cluster grew. Start this replica with --join on an empty --data-dir";
            self.failure.send_replace(Some(message.to_owned()));
            return Err(io::Error::other(message));
        }
        self.learn_membership(&hello.membership);
        Ok(())
    }

    /// Stores that entries before `log_id` may be lost. Rule R9.
    pub async fn record_loss(&self, log_id: Option<LogId>) -> io::Result<()> {
        if log_id <= self.storage.get_metadata().loss_log_id {
            return Ok(());
        }
        self.storage.update_metadata(move |it| it.loss_log_id = it.loss_log_id.max(log_id)).await
    }

    pub fn get_position(&self) -> Position {
        let metadata = self.storage.get_metadata();
        Position {
            voted_leader_id: metadata.vote.map(|vote| vote.leader_id),
            end_log_id: metadata.get_end_log_id(),
            membership: metadata.get_membership().clone(),
            is_disk_suspect: metadata.is_disk_suspect,
            loss_log_id: metadata.loss_log_id,
        }
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let metadata = self.storage.get_metadata();
        let session = self.get_session().ok();
        let session = session.filter(|it| self.has_reached_floor(it) && !metadata.is_disk_suspect);
        let role = match (metadata.get_replica_id(), session.map(|it| it.get_raft_metrics())) {
            (None, _) => Role::Empty,
            (_, None) => Role::CatchingUp,
            (Some(id), _) if !metadata.get_membership().voter_ids().any(|it| it == id) => {
                Role::Learner
            }
            _ if self.jobs.borrow().strong_count() > 0 => Role::Leader,
            (Some(id), Some(metrics))
                if metrics.current_leader.is_some_and(|it| {
                    it != id && !self.list_unreachable_replicas().contains(&it)
                }) && has_recent_leader(&metrics) =>
            {
                match *lock(&self.caught_up_at) {
                    Some(time) if time.elapsed() < MAX_FOLLOWER_LAG => Role::Follower,
                    _ => Role::CatchingUp,
                }
            }
            _ => Role::Candidate,
        };
        let membership = self.get_newest_membership();
        ReplicaStatus {
            identity: metadata.identity,
            boot_id: self.boot_id,
            role,
            term: metadata.vote.map_or(0, |vote| vote.leader_id.term),
            applied_index: metadata.applied.log_id.map_or(0, |log_id| log_id.index),
            members: membership.nodes().map(|(id, node)| (*id, node.addr.clone())).collect(),
            excluded_replicas: self.config.excluded_replicas.clone(),
        }
    }
}

fn has_recent_leader(metrics: &RaftMetrics<Types>) -> bool {
    let max_silence = Duration::from_millis(2 * ELECTION_TIMEOUT_MS.end);
    metrics.last_leader_contact.is_some_and(|time| time.elapsed() < max_silence)
}

/// Rule R1.
fn build_raft_config() -> openraft::Config {
    let config = openraft::Config {
        heartbeat_interval: HEARTBEAT_INTERVAL_MS,
        election_timeout_min: ELECTION_TIMEOUT_MS.start,
        election_timeout_max: ELECTION_TIMEOUT_MS.end,
        allow_log_reversion: Some(true),
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(KEPT_ENTRY_COUNT),
        // `compact_log` purges instead.
        max_in_snapshot_log_to_keep: u64::MAX,
        // Until the log has reached its floor.
        enable_elect: false,
        ..Default::default()
    };
    config.validate().expect("the constants are consistent")
}
