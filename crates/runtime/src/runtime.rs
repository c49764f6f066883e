//! The life of a node: start, boot, boot again after a storage failure, and stop.

mod event_loop;
mod handle;

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use meshpay_node::{Node, NodeConfig};
use meshpay_protocol::limits::RADIO_SLOT_COUNT;
use meshpay_protocol::{Engine, Identity, StoreError};
use tokio::sync::mpsc;
use tokio::time::Instant;

use self::event_loop::EventLoop;
use self::handle::Call;
pub(crate) use self::handle::{Command, NodeHandle};
use crate::clock::{Clock, Timer};
use crate::copy_marker::{detect_store_copy, load_channel_list};
use crate::files::{FileLock, create_private_directory, lock_directory, lock_home};
use crate::history_log::HistoryLog;
use crate::link::{DriverPair, EmulatorSession, LinkDriver, NetworkDriver, UdpDriver};
use crate::model::{ErrorBody, ErrorCode};
use crate::{Config, DatabaseError, Home, HomeError, RedbStore, Wallet};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Why a node does not start, or ends.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// A file of the home directory is missing, invalid or locked.
    #[error(transparent)]
    Home(#[from] HomeError),
    /// The socket of the configuration key `key` cannot be bound.
    #[error("cannot bind {key} = {address}: {cause}")]
    Bind { key: &'static str, address: SocketAddr, cause: io::Error },
    /// The store is corrupt, of another identity or of another release.
    #[error(
        "{}: {cause}. The store was left in place. To continue without it, move the directory {} \
         away: the balances come back from the channel peers, and the history is lost",
        directory.join("store.redb").display(),
        directory.display()
    )]
    UnusableStore { directory: PathBuf, cause: String },
    /// The operating system refused a signal handler.
    #[error("cannot install a signal handler: {0}")]
    Signal(io::Error),
    /// The operating system refused a timer.
    #[error("cannot create a timer: {0}")]
    Timer(io::Error),
    /// The operating system refused the node's thread or its event queue.
    #[error("cannot start the node's thread: {0}")]
    Thread(io::Error),
}

/// Why one boot of the node ended, or did not start.
#[derive(Debug)]
pub(crate) enum Fault {
    /// The storage device failed or is full. A later boot may succeed.
    Device(String),
    /// No later boot can succeed.
    Fatal(RunError),
}

impl Fault {
    pub(crate) fn from_database_error(home: &Home, error: DatabaseError) -> Self {
        match error {
            DatabaseError::Device(cause) => {
                Self::Device(format!("{}: {cause}", home.get_store_path().display()))
            }
            error => Self::from_unusable_store(home, error),
        }
    }

    pub(crate) fn from_store_error(home: &Home, error: StoreError) -> Self {
        match error {
            // The next boot verifies the whole file, and so tells corruption from a failed read.
            StoreError::Read(cause) => {
                Self::from_database_error(home, DatabaseError::Device(cause))
            }
            StoreError::ForeignIdentity => Self::from_unusable_store(
                home,
                format!(
                    "{error}. Check first that identity.key is this wallet's and is not damaged"
                ),
            ),
            error => Self::from_unusable_store(home, error),
        }
    }

    fn from_unusable_store(home: &Home, cause: impl ToString) -> Self {
        let (directory, cause) = (home.get_data_directory(), cause.to_string());
        Self::Fatal(RunError::UnusableStore { directory, cause })
    }
}

impl From<HomeError> for Fault {
    fn from(error: HomeError) -> Self {
        match error {
            HomeError::Io { .. } => Self::Device(error.to_string()),
            error => Self::Fatal(error.into()),
        }
    }
}

/// Returns the narrowest local address from which `remote` can be reached.
fn select_local_address(remote: SocketAddr) -> SocketAddr {
    let ip: IpAddr = match remote.ip() {
        ip if ip.is_loopback() => ip,
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    (ip, 0).into()
}

/// A node that holds its home directory, and what outlives each of its boots.
pub struct NodeRuntime {
    home: Home,
    config: Config,
    identity: Identity,
    wallet: Wallet,
    handle: Arc<NodeHandle>,
    calls: mpsc::Receiver<Call>,
    commands: mpsc::UnboundedReceiver<Command>,
    history_log: Option<HistoryLog>,
    timer: Timer,
    _locks: [FileLock; 2],
}

impl Drop for NodeRuntime {
    fn drop(&mut self) {
        self.calls.close();
        self.handle.disconnect_subscribers();
    }
}

impl NodeRuntime {
    /// The most blocking tasks of a node at a time: a commit, a sync of the copy marker, and a read and an edit of the
    /// address book. With fewer blocking threads in the tokio runtime, a commit can wait for the others.
    /// No task on those threads may wait for the network, as tokio's name lookups do.
    pub const MAX_BLOCKING_TASK_COUNT: usize = 4;

    /// Locks `home`, inside a tokio runtime. With a `seed`, the home needs no key file.
    pub fn open(home: Home, config: Config, seed: Option<&[u8; 32]>) -> Result<Self, RunError> {
        config.validate().map_err(HomeError::wrap_invalid(&home.get_config_path()))?;
        // Locked before any socket is bound, so that a second process is told the real cause.
        let home_lock = lock_home(home.get_directory())?;
        let identity = match seed {
            Some(seed) => Identity::from_seed(seed),
            None => Identity::from_seed(&*home.read_seed()?),
        };
        create_private_directory(&home.get_data_directory())?;
        // Two homes can share one data directory through a link or a mount.
        let _locks = [home_lock, lock_directory(&home.get_data_directory())?];
        let history_log = HistoryLog::open(&home, &config)?;
        let (handle, calls, commands) = NodeHandle::create();
        handle.clock.set_offset(home.read_clock_offset()?);
        let timer = handle.clock.create_timer().map_err(RunError::Timer)?;
        let wallet = Wallet::new(handle.clone(), &home);
        Ok(Self {
            home,
            config,
            identity,
            wallet,
            handle,
            calls,
            commands,
            history_log,
            timer,
            _locks,
        })
    }

    /// Returns the node's handle. Its calls wait until [`run`](Self::run) answers them.
    pub fn get_wallet(&self) -> Wallet {
        self.wallet.clone()
    }

    /// Returns the node's short address.
    pub fn get_address(&self) -> meshpay_base::Address {
        self.identity.address()
    }

    /// Binds the links that the configuration names: those of the emulator, or else UDP.
    pub fn bind_links(&self) -> Result<impl LinkDriver + use<>, RunError> {
        let wrap_error = |key, address| move |cause| RunError::Bind { key, address, cause };
        if let Some(emulator) = self.config.emulator {
            let (address, clock) = (select_local_address(emulator.address), Clock::start());
            let session = EmulatorSession::new(emulator, clock.get_instant());
            let driver = UdpDriver::bind(address, clock, session);
            let driver = driver.map_err(wrap_error("emulator.address", address))?;
            return Ok(DriverPair::new(Some(driver), None));
        }
        let address = self.config.udp_listen.unwrap_or((Ipv4Addr::LOCALHOST, 0).into());
        let driver = NetworkDriver::bind(address, self.identity.clone(), &self.config);
        Ok(DriverPair::new(None, Some(driver.map_err(wrap_error("udp_listen", address))?)))
    }

    /// Runs the node. After a storage failure its memory is ahead of the disk, so it is dropped
    /// with everything that it has not sent, and booted again like after a power loss.
    ///
    /// `open_store` gets the store's path at every boot; [`RedbStore::open_file`] is the usual
    /// choice. `announce` is called once the node answers calls, and again only if it fails. The
    /// run ends with [`Wallet::stop_node`].
    pub async fn run(
        &mut self,
        mut links: impl LinkDriver,
        open_store: impl Fn(&Path) -> Result<RedbStore, DatabaseError>,
        announce: impl Fn() -> Result<(), HomeError>,
    ) -> Result<(), RunError> {
        let (mut delay, mut last_cause) = (MIN_RETRY_DELAY, None);
        let mut is_announced = false;
        loop {
            self.handle.boot_count.fetch_add(1, Ordering::Relaxed);
            let (start, mut boot) = (Instant::now(), self.boot_node(&open_store));
            // A node that cannot boot yet also answers calls, so that its clients learn the cause.
            if !is_announced && !matches!(boot, Err(Fault::Fatal(_))) {
                match announce() {
                    Ok(()) => is_announced = true,
                    Err(error) => boot = Err(error.into()),
                }
            }
            let result = match boot {
                Ok((node, store)) => {
                    if last_cause.take().is_some() {
                        tracing::warn!("storage works again; the node has booted");
                    }
                    EventLoop::new(self, &mut links, node, store).run().await
                }
                Err(fault) => Err(fault),
            };
            let cause = match result {
                Ok(()) => return Ok(()),
                Err(Fault::Fatal(error)) => return Err(error),
                Err(Fault::Device(cause)) => cause,
            };
            self.handle.metrics.storage_failures.inc();
            if last_cause.replace(cause.clone()).as_ref() != Some(&cause) {
                tracing::error!(%cause, "storage failed; the node is stopped until it works again");
            }
            if start.elapsed() > MAX_RETRY_DELAY {
                delay = MIN_RETRY_DELAY;
            }
            if self.reject_calls(delay, &cause, &mut links).await.is_break() {
                return Ok(());
            }
            delay = MAX_RETRY_DELAY.min(delay * 2);
            links.reset_links();
        }
    }

    fn boot_node(
        &self,
        open_store: &impl Fn(&Path) -> Result<RedbStore, DatabaseError>,
    ) -> Result<(Node, RedbStore), Fault> {
        let Self { home, config, .. } = self;
        let store = open_store(&home.get_store_path())
            .map_err(|error| Fault::from_database_error(home, error))?;
        let history = Engine::list_history(&store, None, 1)
            .map_err(|error| Fault::from_store_error(home, error))?;
        let channel_list =
            load_channel_list(home, self.identity.key(), config.ledger_key, !history.is_empty())?;
        detect_store_copy(home, &store, &channel_list)?;
        let mut power = config.power.unwrap_or_default();
        match home.read_power_mode() {
            Ok(mode) => power.mode = mode.unwrap_or(power.mode),
            Err(cause) => tracing::warn!(%cause, "the power mode is that of the configuration"),
        }
        let config = NodeConfig {
            power,
            kind: config.kind,
            fees: config.fees,
            max_hop_count: config.max_hop_count,
            grace_period_s: config.grace_period_s,
            slot_count: config.lock_slot_count.unwrap_or(RADIO_SLOT_COUNT),
            is_gateway: config.gateway.unwrap_or(true),
            record_history: self.history_log.is_some(),
            funding: config.funding.unwrap_or_default(),
            reservations: config.reservations.unwrap_or_default(),
            accept_roster: config.accept_roster,
            refills: config.refills.unwrap_or_default(),
            mesh: config.mesh.clone().unwrap_or_default(),
            ..NodeConfig::default()
        };
        let (identity, now) = (self.identity.clone(), self.handle.clock.get_now());
        let node = Node::boot(config, identity, channel_list, &store, rand::random(), now)
            .map_err(|error| Fault::from_store_error(home, error))?;
        if let Err(error) = home.upgrade_key_file() {
            tracing::warn!(%error, "identity.key stays in format version 1, which has no checksum");
        }
        Ok((node, store))
    }

    /// Breaks if the node must stop.
    fn handle_command(&mut self, command: Command, links: &mut impl LinkDriver) -> ControlFlow<()> {
        let Command::Reload(config) = command else { return ControlFlow::Break(()) };
        let needs_restart = self.config.reload(*config);
        links.reload_config(&self.config);
        tracing::info!(needs_restart, "configuration reloaded");
        ControlFlow::Continue(())
    }

    /// Answers every call with `cause` for `duration`. Breaks if the node must stop.
    async fn reject_calls(
        &mut self,
        duration: Duration,
        cause: &str,
        links: &mut impl LinkDriver,
    ) -> ControlFlow<()> {
        let message = format!("the node is stopped until its storage works again: {cause}");
        let deadline = Instant::now() + duration;
        loop {
            tokio::select! {
                Some(call) = self.calls.recv() => {
                    call.reply.send(Err(ErrorBody::new(ErrorCode::Unavailable, &message))).ok();
                }
                () = tokio::time::sleep_until(deadline) => return ControlFlow::Continue(()),
                Some(command) = self.commands.recv() => self.handle_command(command, links)?,
            }
        }
    }
}
