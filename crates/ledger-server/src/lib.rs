//! The ledger's server: one replica of a cluster of one, three or five.
//!
//! A listener takes requests from clients and from the other replicas. The leader's worker executes the
//! clients' requests in batches, and Raft replicates the changed records before any answer leaves.

pub mod admin;
mod clock;
mod connection;
mod creation;
pub mod key_file;
pub mod limits;
mod metrics;
mod money_log;
mod peer;
mod raft_types;
mod replica;
mod request;
mod revision_file;
mod scheduler;
mod storage;
mod worker;

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use meshpay_protocol::codec::DecodeError;
use meshpay_protocol::ledger::Revision;
use meshpay_protocol::{Identity, NodeKey};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinSet;

use self::key_file::KeyFileError;
use self::limits::{ConnectionLimits, MIN_OPEN_FILE_LIMIT};
use self::peer::handler::PeerConnection;
pub use self::peer::messages::{ReplicaStatus, Role};
pub use self::raft_types::ReplicaId;
use self::replica::Replica;
use self::storage::Storage;
use meshpay_ledger::limits::OVERLOAD_TRANSFER_TIMEOUT;

/// Every node of a town may connect at once when the internet returns.
const LISTEN_BACKLOG: u32 = 4096;
/// The pause after a failed `accept`, which is usually a lack of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The settings of a [`Server`].
#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// Holds the key and the database. It is created, with a new key, if it has neither.
    pub data_directory: PathBuf,
    /// Port 0 selects a free port.
    pub listen_address: SocketAddr,
    /// Whether the operator may advance the clock.
    pub has_test_controls: bool,
    /// Whether the ledger's time follows a system clock that is further ahead than
    /// [`MAX_CLOCK_JUMP`](meshpay_ledger::limits::MAX_CLOCK_JUMP).
    pub accepts_clock_jump: bool,
    /// Whether the operator states that the database is old or missing, so that it needs a recovery.
    pub has_old_database: bool,
    /// Makes the server a member of a cluster: it never creates a ledger, and never serves alone. An
    /// empty `data_directory` gets the key in this file.
    pub join_key_file: Option<PathBuf>,
    /// Replicas that are switched off for ever, so that a boot does not wait for them.
    pub excluded_replicas: BTreeSet<ReplicaId>,
    /// Where `GET /metrics` is served.
    pub metrics_address: Option<SocketAddr>,
}

impl ServerConfig {
    /// The settings without any option.
    pub fn new(data_directory: PathBuf, listen_address: SocketAddr) -> Self {
        Self {
            data_directory,
            listen_address,
            has_test_controls: false,
            accepts_clock_jump: false,
            has_old_database: false,
            join_key_file: None,
            excluded_replicas: BTreeSet::new(),
            metrics_address: None,
        }
    }
}

/// Why a server did not start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// The key file cannot be read or created.
    #[error(transparent)]
    KeyFile(#[from] KeyFileError),
    /// The data directory cannot be created, or its revision or copy marker file cannot be written.
    #[error("{}: {cause}", path.display())]
    Directory { path: PathBuf, cause: io::Error },
    /// The key file exists, and the database does not.
    #[error(
        "{} is missing, although its key is there: every account would be lost. Put the file back, start \
         once with --recover if every copy is lost, or pass a new --data-dir for a new ledger",
        path.display()
    )]
    MissingDatabase { path: PathBuf },
    /// The database cannot be opened, read or written.
    #[error("{}: {cause}", path.display())]
    Database { path: PathBuf, cause: redb::Error },
    /// A stored record does not decode.
    #[error("{} holds an unreadable record: {cause}", path.display())]
    CorruptRecord { path: PathBuf, cause: DecodeError },
    /// The database was written under another key.
    #[error("the database belongs to ledger key {stored}, but the key file holds {loaded}")]
    ForeignDatabase { stored: NodeKey, loaded: NodeKey },
    /// The database lacks a change that the ledger has confirmed.
    #[error(
        "ledger.redb is an old copy, or is damaged: it lacks revision {}, which this ledger confirmed at \
         Unix time {} s. Put the newest file back. If that is lost, start once with --recover",
        revision.number, revision.time.0
    )]
    OldDatabase { revision: Revision },
    /// The stored amounts do not add up to the sum of all deposits.
    #[error("the stored money does not add up: {0:?}")]
    Unbalanced(meshpay_ledger::Audit),
    /// The hard limit of open files is below [`MIN_OPEN_FILE_LIMIT`].
    #[error(
        "the limit of open files (ulimit -n) is {limit}, and a replica needs {MIN_OPEN_FILE_LIMIT}"
    )]
    OpenFileLimit { limit: usize },
    /// The socket cannot be bound.
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    /// The key of [`ServerConfig::join_key_file`] is not the directory's.
    #[error("the directory holds ledger key {stored}, but --join names ledger key {joined}")]
    ForeignCluster { stored: NodeKey, joined: NodeKey },
    /// Raft has stopped, or the replica no longer belongs to its cluster.
    #[error("{0}")]
    Replication(io::Error),
}

/// One replica. It answers only after the state behind the answer is on the disks of a majority.
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    metrics_listener: Option<(TcpListener, SocketAddr)>,
    replica: Arc<Replica>,
    /// Holds the task of [`Replica::run`].
    replica_task: JoinSet<ServerError>,
    is_new: bool,
}

impl Server {
    /// Creates a ledger with the key of `seed`, unless `data_directory` holds one. Returns its key pair.
    pub fn initialize(data_directory: &Path, seed: &[u8; 32]) -> Result<Identity, ServerError> {
        creation::create_if_missing(data_directory, seed)?;
        Ok(key_file::load(data_directory)?)
    }

    /// Creates or loads the replica, which blocks the calling thread, and binds the sockets. A single
    /// replica is ready to serve on return. One that knows other replicas first needs [`run`](Self::run).
    pub async fn bind(config: ServerConfig) -> Result<Self, ServerError> {
        let (directory, limits) =
            (&config.data_directory, ConnectionLimits::reserve_descriptors()?);
        let is_new = match &config.join_key_file {
            Some(path) => creation::create_member_if_missing(directory, path).map(|()| false)?,
            None => creation::create_if_missing(directory, &rand::random())?,
        };
        let identity = key_file::load(directory)?;
        if config.has_old_database {
            creation::create_database_if_missing(directory, &identity)?;
        }
        let storage = Storage::open(directory, identity.key(), config.has_old_database)?;
        let bind = |address| {
            bind_listener(address).map_err(|cause| ServerError::Listen { address, cause })
        };
        let (listener, address) = bind(config.listen_address)?;
        let metrics_listener = config.metrics_address.map(bind).transpose()?;
        let replica = Arc::new(Replica::new(config, identity, storage, limits));
        let replica_task = JoinSet::from_iter([replica.clone().run()]);
        let mut server =
            Self { listener, address, metrics_listener, replica, replica_task, is_new };
        if server.replica.was_alone_at_boot && server.replica.config.join_key_file.is_none() {
            tokio::select! {
                () = server.replica.wait_until_leading() => {}
                error = wait_for_failure(&mut server.replica_task) => {
                    server.replica.stop().await;
                    return Err(error);
                }
            }
        }
        Ok(server)
    }

    /// Whether [`bind`](Self::bind) created the ledger.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// The address of the socket.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// The address of the metrics' socket.
    pub fn get_metrics_address(&self) -> Option<SocketAddr> {
        self.metrics_listener.as_ref().map(|(_, address)| *address)
    }

    /// The key that signs certificates and account views.
    pub fn get_key(&self) -> NodeKey {
        self.replica.identity.key()
    }

    /// Serves until the replica fails or the future is dropped.
    pub async fn run(self) -> Result<(), ServerError> {
        self.run_until(std::future::pending()).await
    }

    /// Serves until the replica fails or `shutdown` completes. The database is closed on return.
    pub async fn run_until(
        mut self,
        shutdown: impl Future<Output = ()>,
    ) -> Result<(), ServerError> {
        let limits = self.replica.limits;
        let resources = Arc::new(connection::Resources::new(limits));
        let mut eviction_timer = tokio::time::interval(OVERLOAD_TRANSFER_TIMEOUT / 10);
        eviction_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        // Only `connections` counts against the limit, so clients cannot displace a connected replica.
        let (mut connections, mut services) = (JoinSet::new(), JoinSet::new());
        if let Some((listener, _)) = self.metrics_listener.take() {
            services.spawn(metrics::serve_metrics(listener, self.replica.clone()));
        }
        tokio::pin!(shutdown);
        let result = loop {
            tokio::select! {
                error = wait_for_failure(&mut self.replica_task) => break Err(error),
                () = &mut shutdown => break Ok(()),
                Some(result) = connections.join_next() => {
                    if let Ok(Ok(Some(connection))) = result {
                        services.spawn(PeerConnection::serve_requests(connection, self.replica.clone()));
                    }
                }
                Some(_) = services.join_next() => {}
                _ = eviction_timer.tick(), if connections.len() >= limits.client_count => {
                    resources.evict_stalled_connections();
                }
                accepted = self.listener.accept(), if connections.len() < limits.client_count => {
                    let Ok((stream, _)) = accepted else {
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                        continue;
                    };
                    connections.spawn(connection::serve(stream, self.replica.clone(), resources.clone()));
                }
            }
        };
        tokio::join!(connections.shutdown(), services.shutdown(), self.replica_task.shutdown());
        self.replica.stop().await;
        result
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.replica.take_session();
    }
}

async fn wait_for_failure(replica_task: &mut JoinSet<ServerError>) -> ServerError {
    let result = replica_task.join_next().await.expect("the replica's task is joined once");
    result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

fn bind_listener(address: SocketAddr) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    let address = socket.local_addr()?;
    Ok((socket.listen(LISTEN_BACKLOG)?, address))
}
