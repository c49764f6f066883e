//! Runs a node with its HTTP API until a signal stops it.

use std::io;
use std::path::Path;
use std::time::Duration;

use meshpay_runtime::link::LinkDriver;
use meshpay_runtime::{
    Config, DatabaseError, Home, HomeError, NodeRuntime, RedbStore, RunError, TokenFile, Wallet,
};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::api;
use crate::signature::{Signer, create_nonce};

const TOKEN_RETRY_INTERVAL: Duration = Duration::from_secs(1);

struct Signals {
    interrupt: Signal,
    terminate: Signal,
    hangup: Signal,
}

impl Signals {
    fn install() -> io::Result<Self> {
        // With a handler, a write past the file size limit fails instead of killing the process.
        drop(signal(SignalKind::from_raw(libc::SIGXFSZ))?);
        Ok(Self {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
            hangup: signal(SignalKind::hangup())?,
        })
    }

    /// Stops the node on SIGINT or SIGTERM, and reloads its settings on SIGHUP.
    async fn forward_to_node(mut self, home: Home, wallet: Wallet) {
        loop {
            tokio::select! {
                _ = self.interrupt.recv() => wallet.stop_node(),
                _ = self.terminate.recv() => wallet.stop_node(),
                _ = self.hangup.recv() => reload_settings(&home, &wallet),
            }
        }
    }
}

fn reload_settings(home: &Home, wallet: &Wallet) {
    match home.read_clock_offset() {
        Ok(offset_s) => wallet.set_clock_offset(offset_s),
        Err(cause) => tracing::warn!(%cause, "kept the previous clock offset"),
    }
    match home.read_config() {
        Ok(config) => wallet.reload_config(config),
        Err(cause) => tracing::warn!(%cause, "kept the previous configuration"),
    }
}

/// Runs the node of `home` with the links that `config` names, until SIGINT or SIGTERM.
pub async fn run_node(home: Home, config: Config) -> Result<(), RunError> {
    let (runtime, signals) = open_runtime(&home, &config)?;
    let links = runtime.bind_links()?;
    serve_node(runtime, signals, &home, &config, links, RedbStore::open_file).await
}

/// Like [`run_node`], with the caller's links and storage. `open_store` gets the store's path at
/// every boot; [`RedbStore::open_file`] is the usual choice.
pub async fn run_node_with_drivers(
    home: Home,
    config: Config,
    links: impl LinkDriver,
    open_store: impl Fn(&Path) -> Result<RedbStore, DatabaseError>,
) -> Result<(), RunError> {
    let (runtime, signals) = open_runtime(&home, &config)?;
    serve_node(runtime, signals, &home, &config, links, open_store).await
}

/// Installs the signal handlers first, because the lock of `home` may take a while.
fn open_runtime(home: &Home, config: &Config) -> Result<(NodeRuntime, Signals), RunError> {
    let signals = Signals::install().map_err(RunError::Signal)?;
    let runtime = NodeRuntime::open(home.clone(), config.clone(), None)?;
    // A read-only file system is a storage failure, which the boot reports and retries.
    if let Err(cause) = home.remove_api_address() {
        tracing::warn!(%cause, "cannot remove the API address of the previous process");
    }
    Ok((runtime, signals))
}

/// Loads the API's token, and waits while the disk has no room for its replacement: the old one may be
/// revoked. Returns `None` if a signal stops the node meanwhile.
async fn wait_for_token(home: &Home, signals: &mut Signals) -> Result<Option<String>, HomeError> {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    let mut is_reported = false;
    loop {
        match home.load_token() {
            Err(HomeError::Io { cause, .. })
                if [FileTooLarge, QuotaExceeded, ReadOnlyFilesystem, StorageFull]
                    .contains(&cause.kind()) =>
            {
                if !std::mem::replace(&mut is_reported, true) {
                    tracing::error!(%cause, "storage failed; the node starts once it can replace api.token");
                }
            }
            result => return result.map(Some),
        }
        tokio::select! {
            _ = signals.interrupt.recv() => return Ok(None),
            _ = signals.terminate.recv() => return Ok(None),
            () = tokio::time::sleep(TOKEN_RETRY_INTERVAL) => {}
        }
    }
}

async fn serve_node(
    mut runtime: NodeRuntime,
    mut signals: Signals,
    home: &Home,
    config: &Config,
    links: impl LinkDriver,
    open_store: impl Fn(&Path) -> Result<RedbStore, DatabaseError>,
) -> Result<(), RunError> {
    let Some(token) = wait_for_token(home, &mut signals).await? else { return Ok(()) };
    let (wallet, node) = (runtime.get_wallet(), runtime.get_address());
    let wrap_error =
        |cause| RunError::Bind { key: "api_listen", address: config.api_listen, cause };
    let (listener, address) = api::bind_api(home, config.api_listen).await.map_err(wrap_error)?;
    let page_listener = api::bind_page().await.map_err(wrap_error)?;
    let signer = Signer { token, address, nonce: create_nonce() };
    let authenticator = api::Authenticator { signer, token_file: TokenFile::new(home) };
    let server = tokio::spawn(api::serve_api(
        listener,
        page_listener,
        wallet.clone(),
        authenticator,
        config.api_limits,
    ));
    let announce = || {
        home.write_api_address(address)?;
        tracing::info!(%node, api = %address, "node started");
        Ok(())
    };
    // A task of its own is not polled at each of the node's wake-ups.
    let signal_task = tokio::spawn(signals.forward_to_node(home.clone(), wallet));
    let result = runtime.run(links, open_store, announce).await;
    signal_task.abort();
    let removal = home.remove_api_address();
    server.abort();
    // The port is free only once the task has ended.
    server.await.ok();
    tracing::info!("node stopped");
    result.and(removal.map_err(RunError::Home))
}
