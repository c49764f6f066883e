//! The recipients of a batch.

use std::collections::HashMap;

use meshpay_protocol::NodeKey;
use meshpay_protocol::text::Contact;

/// One row of a batch.
pub struct Recipient {
    /// For display only; may be empty.
    pub name: String,
    pub address: String,
    pub key: NodeKey,
    pub amount_cents: u64,
}

/// Recipients with distinct keys, since a batch has one payment id for each key.
#[derive(Default)]
pub struct RecipientList {
    recipients: Vec<Recipient>,
    indices: HashMap<NodeKey, usize>,
}

impl RecipientList {
    /// Appends a row, or returns why it is invalid.
    pub fn add_recipient(
        &mut self,
        name: &str,
        address: &str,
        amount_cents: u64,
    ) -> Result<(), String> {
        let contact: Contact =
            address.parse().map_err(|cause| format!("address is {address:.20?}: {cause}"))?;
        if amount_cents == 0 {
            return Err("amount is 0: expected more than 0".into());
        }
        if let Some(index) = self.indices.insert(contact.key, self.recipients.len()) {
            let name = &self.recipients[index].name;
            let label = if name.is_empty() { String::new() } else { format!(" ({name:?})") };
            return Err(format!(
                "the address is the wallet of recipient {}{label} again; merge the two rows",
                index + 1
            ));
        }
        let (name, address) = (name.to_owned(), contact.to_string());
        self.recipients.push(Recipient { name, address, key: contact.key, amount_cents });
        Ok(())
    }

    /// Returns the sum of the amounts, or `u64::MAX` if that overflows.
    pub fn sum_cents(&self) -> u64 {
        self.recipients.iter().map(|it| it.amount_cents).fold(0, u64::saturating_add)
    }

    /// Returns the rows in the order of their addition.
    pub fn into_recipients(self) -> Vec<Recipient> {
        self.recipients
    }
}
