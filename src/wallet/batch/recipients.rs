//! Reads the spreadsheet of a batch.

use std::path::Path;

use anyhow::{Context as _, ensure};
use meshpay_protocol::Amount;
use meshpay_runtime::batch::{Recipient, RecipientList};
use meshpay_table::read_text;

use crate::money_table::{Columns, count_addresses, parse_money_table};

const COLUMNS: Columns<1> = Columns {
    required: &["address", "amount"],
    optional: &[],
    labels: &["name"],
    amounts: ["amount"],
};

/// Returns the rows of `path`, which must add up to `total_cents` if that is given. Any invalid row is an error, so
/// that nobody is skipped unnoticed. Only a dry run may lack a total that the file needs, and gets a warning.
pub fn read_recipients(
    path: &Path,
    total_cents: Option<u64>,
    is_dry_run: bool,
) -> anyhow::Result<(Vec<Recipient>, Option<String>)> {
    let mut list = RecipientList::default();
    let text = read_text(path)?;
    let unread_texts = parse_money_table(path, &text, &COLUMNS, |row, [amount]| {
        let [name, address] = ["name", "address"].map(|it| row.get_text(it));
        list.add_recipient(name, address, amount.0)
    })?;
    let (sum_cents, recipients) = (list.sum_cents(), list.into_recipients());
    // An address in a title or in an ignored column is a recipient that would be skipped.
    let address_count = count_addresses(&text);
    ensure!(
        address_count <= recipients.len(),
        "{} holds {address_count} addresses, but the address column below the header has {}; \
         move the header to the top, and remove the other addresses",
        path.display(),
        recipients.len()
    );
    if is_dry_run && total_cents.is_none() {
        let doubt = unread_texts.describe_doubt(path);
        return Ok((
            recipients,
            doubt.map(|it| format!("without --dry-run, nobody would be paid: {it}")),
        ));
    }
    (unread_texts.check_total(path, Amount(sum_cents), total_cents.map(Amount)))
        .context("nothing was paid")?;
    Ok((recipients, None))
}
