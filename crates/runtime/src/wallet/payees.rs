//! The address book.

use std::sync::Arc;

use meshpay_protocol::NodeKey;
use tokio::sync::Mutex;

use super::{Answer, Wallet};
use crate::PayeeError;
use crate::model::{ErrorBody, ErrorCode, Payee, PayeeRequest};
use crate::payees::find_confusable;

/// Each queue runs one blocking task at a time, which leaves a thread for commits. Reads have their
/// own, because an edit may wait for another process.
#[derive(Clone, Default)]
pub(super) struct PayeeQueues {
    reads: Arc<Mutex<()>>,
    edits: Arc<Mutex<()>>,
}

impl Wallet {
    /// Returns the saved payees, sorted by name.
    pub async fn list_payees(&self) -> Answer<Vec<Payee>> {
        let book = self.address_book.clone();
        run_in_queue(&self.payee_queues.reads, move || {
            Ok(book.list_payees().map_err(PayeeError::from)?)
        })
        .await
    }

    /// Returns the saved name that `claimed_name` looks like, unless `key` is saved. An unreadable book has no names.
    pub(super) async fn find_imitated_name(
        &self,
        key: NodeKey,
        claimed_name: &str,
    ) -> Option<String> {
        let payees =
            self.list_payees().await.ok().filter(|it| it.iter().all(|it| it.key != key))?;
        find_confusable(&payees, claimed_name).map(|payee| payee.name.clone())
    }

    /// Saves an address under a name, or renames the payee with the same key.
    pub async fn save_payee(&self, request: PayeeRequest) -> Answer<Payee> {
        let book = self.address_book.clone();
        self.edit_file(move || Ok(book.save_payee(&request)?)).await
    }

    /// Removes the payee with `key`, if there is one, and returns the remaining payees.
    pub async fn remove_payee(&self, key: NodeKey) -> Answer<Vec<Payee>> {
        let book = self.address_book.clone();
        self.edit_file(move || Ok(book.remove_payee(key)?)).await
    }

    /// Runs `edit` after the earlier edits of the home's files.
    pub(super) async fn edit_file<T: Send + 'static>(
        &self,
        edit: impl FnOnce() -> Answer<T> + Send + 'static,
    ) -> Answer<T> {
        run_in_queue(&self.payee_queues.edits, edit).await
    }
}

/// Keeps file access off the thread that forwards frames.
async fn run_in_queue<T: Send + 'static>(
    queue: &Arc<Mutex<()>>,
    operation: impl FnOnce() -> Answer<T> + Send + 'static,
) -> Answer<T> {
    let guard = queue.clone().lock_owned().await;
    let task = tokio::task::spawn_blocking(move || {
        // The task outlives a caller that is dropped.
        let _guard = guard;
        operation()
    });
    task.await.map_err(|cause| ErrorBody::new(ErrorCode::Interrupted, cause))?
}
