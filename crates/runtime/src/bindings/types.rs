//! How errors, ids and keys cross into other languages. Ids and keys are their text in JSON.

use meshpay_base::{Address, NodeKind};
use meshpay_protocol::ledger::ProposalRefusal;
use meshpay_protocol::town::Role;
use meshpay_protocol::{ChannelId, HistoryState, InvoiceId, NodeKey, PaymentId, ReservationId};

use crate::RunError;
use crate::link::RadioError;
use crate::model::{ErrorBody, ErrorCode, Message, get_variant_name};

/// Why a call has no result.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum WalletError {
    /// `code` is that of the HTTP API. Only after `Interrupted` may the call have taken effect.
    /// `summary` is for the user, and `reason` has the technical details.
    #[error("{reason}")]
    Failed { code: ErrorCode, reason: String, summary: Message },
}

impl WalletError {
    pub(super) fn reject(cause: impl ToString) -> Self {
        ErrorBody::new(ErrorCode::InvalidRequest, cause).into()
    }
}

impl From<ErrorBody> for WalletError {
    fn from(ErrorBody { code, message, summary }: ErrorBody) -> Self {
        Self::Failed { code, reason: message, summary: *summary }
    }
}

impl From<RunError> for WalletError {
    fn from(error: RunError) -> Self {
        ErrorBody::new(ErrorCode::Unavailable, error).into()
    }
}

impl From<uniffi::UnexpectedUniFFICallbackError> for RadioError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::Failed { reason: error.reason }
    }
}

macro_rules! export_as_text {
    ($($name:ident),*) => {$(
        uniffi::custom_type!($name, String, {
            remote,
            lower: |value| get_variant_name(value),
            try_lift: |text| Ok(serde_json::from_value(text.into()).map_err(WalletError::reject)?),
        });
    )*};
}

export_as_text!(
    Address,
    ChannelId,
    HistoryState,
    InvoiceId,
    NodeKey,
    NodeKind,
    PaymentId,
    ProposalRefusal,
    ReservationId,
    Role
);

uniffi::custom_type!(usize, u64, {
    remote,
    lower: |count| count as u64,
    try_lift: |count| Ok(usize::try_from(count).map_err(WalletError::reject)?),
});
