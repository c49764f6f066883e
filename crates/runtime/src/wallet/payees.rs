//! The address book.

use meshpay_protocol::NodeKey;

use super::{Answer, Wallet};
use crate::model::{ErrorBody, ErrorCode, Payee, PayeeRequest};
use crate::{AddressBook, PayeeError};

impl Wallet {
    /// Returns the saved payees, sorted by name.
    pub async fn list_payees(&self) -> Answer<Vec<Payee>> {
        self.access_address_book(|book| Ok(book.list_payees()?)).await
    }

    /// Saves an address under a name, or renames the payee with the same key.
    pub async fn save_payee(&self, request: PayeeRequest) -> Answer<Payee> {
        self.access_address_book(move |book| book.save_payee(&request)).await
    }

    /// Removes the payee with `key`, if there is one, and returns the remaining payees.
    pub async fn remove_payee(&self, key: NodeKey) -> Answer<Vec<Payee>> {
        self.access_address_book(move |book| book.remove_payee(key)).await
    }

    /// Keeps file access off the thread that forwards frames.
    async fn access_address_book<T: Send + 'static>(
        &self,
        operation: impl FnOnce(AddressBook) -> Result<T, PayeeError> + Send + 'static,
    ) -> Answer<T> {
        let book = self.address_book.clone();
        let result = tokio::task::spawn_blocking(move || operation(book)).await;
        Ok(result.map_err(|cause| ErrorBody::new(ErrorCode::Interrupted, cause))??)
    }
}
