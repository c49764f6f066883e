//! The address book: the payees that the wallet's owner has saved under a name. Names never leave
//! the device.

use std::path::PathBuf;
use std::time::Duration;

use meshpay_protocol::NodeKey;
use meshpay_protocol::text::{Contact, TextError};
use serde::{Deserialize, Serialize};

use crate::files::{FileLock, read_optional_text, write_durably};
use crate::model::{Payee, PayeeRequest};
use crate::names::are_confusable;
use crate::{Home, HomeError};

const FILE_NAME: &str = "payees.toml";
const FORMAT_VERSION: u32 = 1;
const MAX_PAYEE_COUNT: usize = 1000;
const MAX_NAME_CHARACTER_COUNT: usize = 40;
/// How long an edit waits for that of another process.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// Why a change of the address book failed.
#[derive(Debug, thiserror::Error)]
pub enum PayeeError {
    /// The name is empty or too long, or has a control character.
    #[error("name is {0:?}; expected 1 to {MAX_NAME_CHARACTER_COUNT} printable characters")]
    InvalidName(String),
    /// The text is not a static address.
    #[error("invalid address: {0}")]
    InvalidAddress(TextError),
    /// Another payee has this name, which looks like the requested one.
    #[error("another payee is named {0:?}; remove it, or choose a name that looks different")]
    DuplicateName(String),
    /// The address book is full.
    #[error("the limit of {MAX_PAYEE_COUNT} payees is reached")]
    LimitReached,
    /// The file has the change, but a power loss may undo it.
    #[error("the address book was changed, but the change may not be durable: {0}")]
    NotDurable(HomeError),
    /// The file cannot be read or written.
    #[error(transparent)]
    Home(#[from] HomeError),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    version: u32,
    payees: Vec<PayeeRequest>,
}

fn parse_payee(request: &PayeeRequest) -> Result<Payee, PayeeError> {
    let name = request.name.trim().to_owned();
    let has_valid_length = (1..=MAX_NAME_CHARACTER_COUNT).contains(&name.chars().count());
    if !has_valid_length || name.contains(char::is_control) {
        return Err(PayeeError::InvalidName(name));
    }
    let contact: Contact = request.address.parse().map_err(PayeeError::InvalidAddress)?;
    let (address, key) = (contact.to_string(), contact.key);
    Ok(Payee { name, address, short_address: key.to_address(), key })
}

/// Returns a payee whose name a reader could take for `name`.
pub(crate) fn find_confusable<'a>(payees: &'a [Payee], name: &str) -> Option<&'a Payee> {
    payees.iter().find(|payee| payee.has_name(name) || are_confusable(&payee.name, name))
}

/// The address book of one home. The node and the commands can use it at the same time.
#[derive(Clone, Debug)]
pub struct AddressBook {
    path: PathBuf,
}

impl AddressBook {
    /// Names the address book without accessing it.
    pub fn new(home: &Home) -> Self {
        Self { path: home.get_directory().join(FILE_NAME) }
    }

    /// Returns all payees, sorted by name.
    pub fn list_payees(&self) -> Result<Vec<Payee>, HomeError> {
        let Some(text) = read_optional_text(&self.path)? else { return Ok(Vec::new()) };
        let Document { version, payees } =
            toml::from_str(&text).map_err(HomeError::wrap_invalid(&self.path))?;
        if version != FORMAT_VERSION {
            let cause = format!("version is {version}; expected {FORMAT_VERSION}");
            return Err(HomeError::wrap_invalid(&self.path)(cause));
        }
        let payees: Result<_, _> = payees.iter().map(parse_payee).collect();
        payees.map_err(HomeError::wrap_invalid(&self.path))
    }

    /// Adds a payee durably, or replaces the name and the address of the one with the same key.
    pub fn save_payee(&self, request: &PayeeRequest) -> Result<Payee, PayeeError> {
        let payee = parse_payee(request)?;
        self.edit_payees(|payees| {
            payees.retain(|other| other.key != payee.key);
            if let Some(other) = find_confusable(payees, &payee.name) {
                return Err(PayeeError::DuplicateName(other.name.clone()));
            }
            if payees.len() >= MAX_PAYEE_COUNT {
                return Err(PayeeError::LimitReached);
            }
            payees.push(payee.clone());
            Ok(payee)
        })
    }

    /// Removes the payee with `key`, if there is one, and returns the remaining payees.
    pub fn remove_payee(&self, key: NodeKey) -> Result<Vec<Payee>, PayeeError> {
        self.edit_payees(|payees| {
            payees.retain(|payee| payee.key != key);
            Ok(payees.clone())
        })
    }

    fn edit_payees<T>(
        &self,
        edit: impl FnOnce(&mut Vec<Payee>) -> Result<T, PayeeError>,
    ) -> Result<T, PayeeError> {
        let _lock = FileLock::acquire_beside(&self.path, LOCK_TIMEOUT)?;
        let mut payees = self.list_payees()?;
        let result = edit(&mut payees)?;
        payees.sort_by_cached_key(|payee| payee.name.to_lowercase());
        let payees =
            payees.into_iter().map(|Payee { name, address, .. }| PayeeRequest { name, address });
        let document = Document { version: FORMAT_VERSION, payees: payees.collect() };
        let text = toml::to_string(&document).map_err(HomeError::wrap_invalid(&self.path))?;
        let Err(cause) = write_durably(&self.path, text.as_bytes()) else { return Ok(result) };
        Err(match read_optional_text(&self.path) {
            Ok(stored) if stored.as_ref() != Some(&text) => cause.into(),
            _ => PayeeError::NotDurable(cause),
        })
    }
}
