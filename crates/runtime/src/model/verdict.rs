//! The verification of a receipt, which needs no node.

use meshpay_protocol::text::Contact;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{ErrorBody, ErrorCode, Receipt};

/// A request to verify a receipt.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct ReceiptRequest {
    /// The receipt (`mpr1...`).
    pub receipt: String,
    /// The address (`mpa1...`) that must be the payee. Give it, since anyone can sign a receipt with a new key.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub payee: Option<String>,
}

/// Whether the payee has signed a receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct ReceiptVerdict {
    pub is_valid: bool,
    /// The terms of a valid receipt.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Receipt>,
    /// Why the receipt is invalid, in English.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<String>,
}

impl ReceiptRequest {
    /// An invalid receipt is a verdict. Only an invalid `payee` is an error.
    pub fn verify_receipt(&self) -> Result<ReceiptVerdict, ErrorBody> {
        let payee =
            self.payee.as_deref().map(str::parse::<Contact>).transpose().map_err(|cause| {
                ErrorBody::new(ErrorCode::InvalidRequest, format!("invalid payee: {cause}"))
            })?;
        let result = match self.receipt.parse::<meshpay_protocol::Receipt>() {
            Ok(receipt) if !receipt.verify() => Err("the signature is not the payee's".to_owned()),
            Ok(receipt) if payee.is_some_and(|payee| payee.key != receipt.terms.payee) => {
                Err("the payee is not the expected one".to_owned())
            }
            result => result.map_err(|error| error.to_string()),
        };
        let receipt = result.as_ref().ok().map(Receipt::from);
        Ok(ReceiptVerdict { is_valid: result.is_ok(), receipt, cause: result.err() })
    }
}
