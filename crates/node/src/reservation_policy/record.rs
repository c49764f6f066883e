//! What the policy stores.

use std::collections::VecDeque;

use meshpay_base::Address;
use meshpay_protocol::text::Contact;
use meshpay_protocol::{Engine, Store, StoreError};
use serde::{Deserialize, Serialize};

use super::PurchaseHistory;

const MAX_CONTACT_COUNT: usize = 48;
const MAX_DECLINED_COUNT: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PolicyRecord {
    /// Store format 2 has only this field.
    pub history: PurchaseHistory,
    /// The user's switch, which overrides the configuration.
    pub is_enabled: Option<bool>,
    /// The payees at which the user has closed a reservation, the latest first.
    declined: VecDeque<Address>,
    /// The addresses of the latest payees, with their routing hints, the latest first.
    contacts: VecDeque<Contact>,
}

impl PolicyRecord {
    /// A record that does not decode is learned anew.
    pub fn load(engine: &Engine, store: &dyn Store) -> Result<Self, StoreError> {
        let result = engine.get_wallet_record(store).or_else(|_| {
            let history = engine.get_wallet_record(store)?;
            Ok(history.map(|history| Self { history, ..Self::default() }))
        });
        match result {
            Err(StoreError::Corrupt { .. }) => Ok(Self::default()),
            result => result.map(Option::unwrap_or_default),
        }
    }

    pub fn is_declined(&self, payee: Address) -> bool {
        self.declined.contains(&payee)
    }

    pub fn set_declined(&mut self, payee: Address, is_declined: bool) {
        self.declined.retain(|other| *other != payee);
        if is_declined {
            self.declined.push_front(payee);
            self.declined.truncate(MAX_DECLINED_COUNT);
        }
    }

    pub fn find_contact(&self, payee: Address) -> Option<&Contact> {
        self.contacts.iter().find(|contact| contact.key.to_address() == payee)
    }

    pub fn iter_contacts(&self) -> impl Iterator<Item = &Contact> {
        self.contacts.iter()
    }

    pub fn save_contact(&mut self, contact: &Contact) {
        self.contacts.retain(|other| other.key != contact.key);
        self.contacts.push_front(contact.clone());
        self.contacts.truncate(MAX_CONTACT_COUNT);
    }
}
