//! The address book.

use std::sync::Arc;

use meshpay_protocol::NodeKey;
use tokio::sync::Mutex;

use super::{Answer, Wallet};
use crate::model::{ErrorBody, ErrorCode, Payee, PayeeRequest};
use crate::{AddressBook, PayeeError};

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
        self.access_address_book(&self.payee_queues.reads, |book| Ok(book.list_payees()?)).await
    }

    /// Saves an address under a name, or renames the payee with the same key.
    pub async fn save_payee(&self, request: PayeeRequest) -> Answer<Payee> {
        self.access_address_book(&self.payee_queues.edits, move |book| book.save_payee(&request))
            .await
    }

    /// Removes the payee with `key`, if there is one, and returns the remaining payees.
    pub async fn remove_payee(&self, key: NodeKey) -> Answer<Vec<Payee>> {
        self.access_address_book(&self.payee_queues.edits, move |book| book.remove_payee(key)).await
    }

    /// Keeps file access off the thread that forwards frames.
    async fn access_address_book<T: Send + 'static>(
        &self,
        queue: &Arc<Mutex<()>>,
        operation: impl FnOnce(AddressBook) -> Result<T, PayeeError> + Send + 'static,
    ) -> Answer<T> {
        let (book, guard) = (self.address_book.clone(), queue.clone().lock_owned().await);
        let task = tokio::task::spawn_blocking(move || {
            // The task outlives a caller that is dropped.
            let _guard = guard;
            operation(book)
        });
        let result = task.await;
        Ok(result.map_err(|cause| ErrorBody::new(ErrorCode::Interrupted, cause))??)
    }
}
