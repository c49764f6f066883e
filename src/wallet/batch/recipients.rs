//! Reads the spreadsheet of a batch.

use std::collections::HashMap;
use std::path::Path;

use anyhow::ensure;
use meshpay_protocol::NodeKey;
use meshpay_protocol::text::Contact;

use crate::wallet::amount::parse_spreadsheet_amount;

pub struct Recipient {
    /// For display only; may be empty.
    pub name: String,
    pub address: String,
    pub key: NodeKey,
    pub amount_cents: u64,
}

/// Returns the rows of `path`. Any invalid row is an error, so that nobody is skipped unnoticed.
pub fn read_recipients(path: &Path) -> anyhow::Result<Vec<Recipient>> {
    let (mut recipients, mut indices) = (Vec::<Recipient>::new(), HashMap::new());
    meshpay_scenario::read_table(path, &["address", "amount"], &["name"], |row| {
        let [name, address, amount] = ["name", "address", "amount"].map(|it| row.get_text(it));
        let contact: Contact =
            address.parse().map_err(|cause| format!("address is {address:.20?}: {cause}"))?;
        let amount_cents = parse_spreadsheet_amount(amount)
            .and_then(
                |cents| if cents > 0 { Ok(cents) } else { Err("expected more than 0".into()) },
            )
            .map_err(|cause| format!("amount is {amount:.20?}: {cause}"))?;
        if let Some(index) = indices.insert(contact.key, recipients.len()) {
            return Err(format!(
                "the address is the wallet of recipient {} ({:?}) again; merge the two rows",
                index + 1,
                recipients[index].name
            ));
        }
        let (name, address) = (name.to_owned(), contact.to_string());
        recipients.push(Recipient { name, address, key: contact.key, amount_cents });
        Ok(())
    })?;
    // A sort can move rows above the header, where they would pass for a title.
    let content = std::fs::read(path)?.to_ascii_lowercase();
    let address_count = content.windows(5).filter(|window| window == b"mpa1q").count();
    ensure!(
        address_count <= recipients.len(),
        "{} holds {address_count} addresses, but the address column below the header has {}; \
         move the header to the top, and remove the other addresses",
        path.display(),
        recipients.len()
    );
    ensure!(!recipients.is_empty(), "{} has no row below the header", path.display());
    Ok(recipients)
}
