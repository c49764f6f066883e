//! The name on the wallet's invoices and its address.

use std::sync::{Arc, Mutex, PoisonError};

use meshpay_protocol::text::{MAX_NAME_BYTES, PayeeName, attach_name};

use super::{Answer, Wallet};
use crate::Home;
use crate::model::{ErrorBody, ErrorCode, Info, NameRequest, Text};

/// The stored name, cached so that an invoice reads no file.
#[derive(Clone)]
pub(super) struct OwnName {
    home: Home,
    current: Arc<Mutex<Option<PayeeName>>>,
}

impl OwnName {
    /// A damaged name does not keep the node from starting.
    pub fn load(home: &Home) -> Self {
        let name = home.read_name().inspect_err(|cause| tracing::warn!(%cause, "ignored the name"));
        Self { home: home.clone(), current: Arc::new(Mutex::new(name.unwrap_or_default())) }
    }

    pub fn get_name(&self) -> Option<PayeeName> {
        self.current.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Returns `text`, an invoice or the address of this node, with the name if there is one.
    pub fn attach_to(&self, text: String) -> String {
        self.get_name().and_then(|name| attach_name(&text, &name).ok()).unwrap_or(text)
    }
}

impl Wallet {
    /// Sets or removes the name that payers see on this wallet's invoices and its address.
    pub async fn set_name(&self, request: NameRequest) -> Answer<Info> {
        let name = request.name.as_deref().map(|text| {
            text.parse::<PayeeName>().map_err(|_| {
                let message = format!(
                    "name is {text:?}; expected printable text of 1 to {MAX_NAME_BYTES} bytes"
                );
                ErrorBody::new(ErrorCode::InvalidRequest, message)
                    .with_summary(Text::ErrorInvalidName)
            })
        });
        let (name, OwnName { home, current }) = (name.transpose()?, self.own_name.clone());
        self.edit_file(move || {
            home.write_name(name.as_ref())
                .map_err(|cause| ErrorBody::new(ErrorCode::Interrupted, cause))?;
            *current.lock().unwrap_or_else(PoisonError::into_inner) = name;
            Ok(())
        })
        .await?;
        // The name is stored, so the error must not claim that the request had no effect.
        self.get_info().await.map_err(|error| {
            ErrorBody::new(
                ErrorCode::Interrupted,
                format!("the name is changed, but {}", error.message),
            )
        })
    }
}
