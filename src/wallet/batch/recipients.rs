//! Reads the spreadsheet of a batch.

use std::path::Path;

use anyhow::ensure;
use meshpay_runtime::batch::{Recipient, RecipientList};
use meshpay_runtime::model::format_amount;
use meshpay_table::{quote_text, read_text};

use crate::money_table::{Columns, parse_money_table};
use crate::wallet::Context;

/// The unread texts that a warning shows.
const MAX_QUOTED_COUNT: usize = 5;

const COLUMNS: Columns<1> = Columns {
    required: &["address", "amount"],
    optional: &[],
    labels: &["name"],
    amounts: ["amount"],
};

/// Returns the rows of `path`, which must add up to `total_cents` if that is given. Any invalid row is an error, so
/// that nobody is skipped unnoticed.
pub fn read_recipients(
    context: &Context,
    path: &Path,
    total_cents: Option<u64>,
) -> anyhow::Result<Vec<Recipient>> {
    let mut list = RecipientList::default();
    let text = read_text(path)?;
    let unread_texts = parse_money_table(path, &text, &COLUMNS, |row, [amount]| {
        let [name, address] = ["name", "address"].map(|it| row.get_text(it));
        list.add_recipient(name, address, amount.0)
    })?;
    let (sum_cents, recipients) = (list.sum_cents(), list.into_recipients());
    // An address in a title or in an ignored column is a recipient that would be skipped.
    let address_count = text.to_ascii_lowercase().matches("mpa1q").count();
    ensure!(
        address_count <= recipients.len(),
        "{} holds {address_count} addresses, but the address column below the header has {}; \
         move the header to the top, and remove the other addresses",
        path.display(),
        recipients.len()
    );
    let sum = format_amount(sum_cents);
    if let Some(total_cents) = total_cents {
        ensure!(
            sum_cents == total_cents,
            "nothing was paid: the rows of {} add up to {sum}, but --total is {}",
            path.display(),
            format_amount(total_cents)
        );
    } else if !unread_texts.is_empty() {
        let quoted = unread_texts.iter().take(MAX_QUOTED_COUNT).map(|text| quote_text(text));
        context.printer.print_warnings(&[format!(
            "titles and further columns are not read ({}), so it is unknown whether they state another unit. \
             The rows add up to {sum}; --total checks that",
            Vec::from_iter(quoted).join(", ")
        )]);
    }
    Ok(recipients)
}
