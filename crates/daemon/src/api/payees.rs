//! The handlers of the address book. Their doc comments are the text of the OpenAPI document.

use axum::extract::{Path, State};
use axum::routing::{delete, get};
use axum::{Json, Router};
use meshpay_protocol::NodeKey;

use super::routes::Answer;
use crate::model::{ErrorBody, ErrorCode, Payee, PayeeRequest};
use crate::{AddressBook, PayeeError};

pub(super) fn build_routes<S>(address_book: AddressBook) -> Router<S> {
    Router::new()
        .route("/v1/payees", get(list_payees).post(save_payee))
        .route("/v1/payees/{key}", delete(remove_payee))
        .with_state(address_book)
}

/// Keeps file access off the thread that forwards frames.
async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T, PayeeError> + Send + 'static,
) -> Answer<T> {
    let result = tokio::task::spawn_blocking(operation).await;
    Ok(Json(result.map_err(|cause| ErrorBody::new(ErrorCode::Interrupted, cause))??))
}

/// Returns the saved payees, sorted by name.
#[utoipa::path(get, path = "/v1/payees",
    responses((status = OK, description = "The payees", body = Vec<Payee>)))]
pub(super) async fn list_payees(State(book): State<AddressBook>) -> Answer<Vec<Payee>> {
    run_blocking(move || Ok(book.list_payees()?)).await
}

/// Saves an address under a name, or renames the payee with the same key.
#[utoipa::path(post, path = "/v1/payees",
    responses((status = OK, description = "The payee", body = Payee)))]
pub(super) async fn save_payee(
    State(book): State<AddressBook>,
    Json(body): Json<PayeeRequest>,
) -> Answer<Payee> {
    run_blocking(move || book.save_payee(&body)).await
}

/// Removes the payee with this public key, if there is one.
#[utoipa::path(delete, path = "/v1/payees/{key}",
    params(("key" = String, Path, pattern = "^[0-9a-f]{64}$")),
    responses((status = OK, description = "The remaining payees", body = Vec<Payee>)))]
pub(super) async fn remove_payee(
    State(book): State<AddressBook>,
    Path(key): Path<NodeKey>,
) -> Answer<Vec<Payee>> {
    run_blocking(move || book.remove_payee(key)).await
}
