//! A node on a thread of its own, for a host that has no tokio runtime.

use std::sync::mpsc;
use std::thread::JoinHandle;

use tokio::runtime::{Builder, Handle};

use crate::link::{DriverPair, LinkDriver};
use crate::model::{ErrorBody, ErrorCode};
use crate::{Answer, Config, Home, NodeRuntime, RedbStore, RunError, Seed, Wallet};

/// A running node. Dropping it stops the node; the same home can then be started again.
pub struct EmbeddedNode {
    wallet: Wallet,
    executor: Handle,
    thread: Option<JoinHandle<Result<(), RunError>>>,
}

impl EmbeddedNode {
    /// Starts the node of `home`, and returns once it takes calls.
    ///
    /// Its links are those of `config`, if it names any, and those of the driver that
    /// `create_driver` returns on the node's thread. With a `seed`, the home needs no key file.
    pub fn start<L: LinkDriver>(
        home: Home,
        config: Config,
        seed: Option<Seed>,
        create_driver: impl FnOnce() -> L + Send + 'static,
    ) -> Result<Self, RunError> {
        let executor =
            Builder::new_current_thread().enable_all().build().map_err(RunError::Thread)?;
        let (executor_handle, (sender, receiver)) = (executor.handle().clone(), mpsc::channel());
        let run_node = async move || {
            let has_links = config.udp_listen.is_some() || config.emulator.is_some();
            let mut runtime = NodeRuntime::open(home, config, seed.as_deref())?;
            let configured_links = has_links.then(|| runtime.bind_links()).transpose()?;
            let (links, wallet) =
                (DriverPair::new(configured_links, create_driver()), runtime.get_wallet());
            let announce = || {
                sender.send(wallet.clone()).expect("`start` waits for the wallet");
                Ok(())
            };
            runtime.run(links, RedbStore::open_file, announce).await
        };
        let thread = std::thread::Builder::new().name("meshpay".into());
        let thread =
            thread.spawn(move || executor.block_on(run_node())).map_err(RunError::Thread)?;
        match receiver.recv() {
            Ok(wallet) => Ok(Self { wallet, executor: executor_handle, thread: Some(thread) }),
            Err(_) => Err(join_thread(thread).expect_err("nothing could stop the node yet")),
        }
    }

    /// Returns the handle for asynchronous calls, which need a tokio runtime.
    pub fn get_wallet(&self) -> Wallet {
        self.wallet.clone()
    }

    /// Starts `operation` on the node's thread. The returned function blocks until its answer, and
    /// so must not be called from a link driver.
    pub fn start_call<T, F, O>(&self, operation: O) -> impl FnOnce() -> Answer<T> + use<T, F, O>
    where
        T: Send + 'static,
        F: Future<Output = Answer<T>> + Send + 'static,
        O: FnOnce(Wallet) -> F,
    {
        let (future, (sender, receiver)) = (operation(self.get_wallet()), mpsc::channel());
        self.executor.spawn(async move { sender.send(future.await).ok() });
        let interrupted = |_| Err(ErrorBody::new(ErrorCode::Interrupted, "the node has stopped"));
        move || receiver.recv().unwrap_or_else(interrupted)
    }

    /// Stops the node, and returns once its files and sockets are released. Returns the error that
    /// ended the node earlier, if one did.
    pub fn stop(mut self) -> Result<(), RunError> {
        self.wallet.stop_node();
        self.thread.take().map_or(Ok(()), join_thread)
    }
}

impl Drop for EmbeddedNode {
    fn drop(&mut self) {
        self.wallet.stop_node();
        // A driver may hold the last reference, and a thread cannot join itself.
        let is_other = |thread: &JoinHandle<_>| thread.thread().id() != std::thread::current().id();
        if let Some(thread) = self.thread.take().filter(is_other) {
            thread.join().ok();
        }
    }
}

fn join_thread(thread: JoinHandle<Result<(), RunError>>) -> Result<(), RunError> {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
