//! The entries of the address book.

use meshpay_base::Address;
use meshpay_protocol::NodeKey;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{ErrorBody, ErrorCode, Text};
use crate::PayeeError;

/// A request to save a payee.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct PayeeRequest {
    /// 1 to 40 characters. No other payee may have a name that looks alike.
    pub name: String,
    /// The payee's address (`mpa1...`).
    pub address: String,
}

/// A request to name this wallet.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct NameRequest {
    /// 1 to 40 bytes of UTF-8. Null removes the name.
    pub name: Option<String>,
}

/// A saved payee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Payee {
    pub name: String,
    /// What to pay (`mpa1...`).
    pub address: String,
    #[schema(value_type = String)]
    pub short_address: Address,
    /// The payee's public key.
    #[schema(value_type = String)]
    pub key: NodeKey,
}

impl Payee {
    /// Compares the names without regard to letter case.
    pub fn has_name(&self, name: &str) -> bool {
        self.name.to_lowercase() == name.trim().to_lowercase()
    }
}

impl From<PayeeError> for ErrorBody {
    fn from(error: PayeeError) -> Self {
        let code = match error {
            PayeeError::InvalidName(_) | PayeeError::InvalidAddress(_) => ErrorCode::InvalidRequest,
            PayeeError::DuplicateName(_) => ErrorCode::Conflict,
            PayeeError::LimitReached => ErrorCode::LimitReached,
            PayeeError::NotDurable(_) => ErrorCode::Interrupted,
            PayeeError::Home(_) => ErrorCode::Unavailable,
        };
        let body = Self::new(code, &error);
        match error {
            PayeeError::InvalidName(_) => body.with_summary(Text::ErrorInvalidName),
            PayeeError::DuplicateName(_) => body.with_summary(Text::ErrorDuplicateName),
            _ => body,
        }
    }
}
