//! A node on a thread of its own, for a host that has no tokio runtime.

use std::sync::{Arc, OnceLock, mpsc};
use std::thread::{JoinHandle, ThreadId};

use tokio::runtime::{Builder, Handle};

use crate::link::{DriverPair, LinkDriver};
use crate::model::{ErrorBody, ErrorCode};
use crate::{Answer, Config, Home, NodeRuntime, RedbStore, RunError, Seed, Wallet};

/// A running node. Dropping it stops the node; the same home can then be started again.
pub struct EmbeddedNode {
    wallet: Wallet,
    executor: Handle,
    thread: Option<JoinHandle<Result<(), RunError>>>,
    thread_id: ThreadId,
    /// The answer to every call once the node has ended.
    end_error: Arc<OnceLock<ErrorBody>>,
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
        let end_error = Arc::<OnceLock<ErrorBody>>::default();
        let shared_error = end_error.clone();
        let run_thread = move || {
            let result = executor.block_on(run_node());
            let cause = result.as_ref().err().map(|it| format!(": {it}")).unwrap_or_default();
            let message = format!("the node has stopped{cause}");
            shared_error.get_or_init(|| ErrorBody::new(ErrorCode::Unavailable, message));
            result
        };
        let thread = thread.spawn(run_thread).map_err(RunError::Thread)?;
        match receiver.recv() {
            Ok(wallet) => Ok(Self {
                wallet,
                executor: executor_handle,
                thread_id: thread.thread().id(),
                thread: Some(thread),
                end_error,
            }),
            Err(_) => Err(join_thread(thread).expect_err("nothing could stop the node yet")),
        }
    }

    /// Returns the handle for asynchronous calls, which need a tokio runtime.
    pub fn get_wallet(&self) -> Wallet {
        self.wallet.clone()
    }

    /// Starts `operation` on the node's thread. The returned function blocks until its answer. A link
    /// driver runs on that thread, so its call is refused.
    pub fn start_call<T, F, O>(&self, operation: O) -> impl FnOnce() -> Answer<T> + use<T, F, O>
    where
        T: Send + 'static,
        F: Future<Output = Answer<T>> + Send + 'static,
        O: FnOnce(Wallet) -> F,
    {
        let (sender, receiver) = mpsc::channel();
        if let Some(error) = self.end_error.get() {
            sender.send(Err(error.clone())).ok();
        } else if self.is_own_thread() {
            let message =
                "a radio callback runs on the node's thread, and cannot wait for the node";
            sender.send(Err(ErrorBody::new(ErrorCode::InvalidRequest, message))).ok();
        } else {
            let future = operation(self.get_wallet());
            self.executor.spawn(async move { sender.send(future.await).ok() });
        }
        let interrupted = |_| Err(ErrorBody::new(ErrorCode::Interrupted, "the node has stopped"));
        move || receiver.recv().unwrap_or_else(interrupted)
    }

    /// Stops the node, and returns once its files and sockets are released. Returns the error that
    /// ended the node earlier, if one did. On the node's own thread, it returns before that.
    pub fn stop(mut self) -> Result<(), RunError> {
        self.request_stop().map_or(Ok(()), join_thread)
    }

    /// Returns the thread of the node and its link driver.
    pub fn get_thread_id(&self) -> ThreadId {
        self.thread_id
    }

    fn is_own_thread(&self) -> bool {
        self.thread_id == std::thread::current().id()
    }

    /// Returns the node's thread unless the caller runs on it, since a thread cannot join itself.
    fn request_stop(&mut self) -> Option<JoinHandle<Result<(), RunError>>> {
        self.wallet.stop_node();
        self.thread.take().filter(|_| !self.is_own_thread())
    }
}

impl Drop for EmbeddedNode {
    fn drop(&mut self) {
        if let Some(thread) = self.request_stop() {
            thread.join().ok();
        }
    }
}

fn join_thread(thread: JoinHandle<Result<(), RunError>>) -> Result<(), RunError> {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
