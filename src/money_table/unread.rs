//! The titles and the further columns of a table. They may state another unit in any language, so only a control
//! total shows that the amounts were read as they were meant.

use std::path::Path;

use anyhow::ensure;
use meshpay_protocol::Amount;

use crate::console::print_diagnostic;

/// The texts that a message shows.
const MAX_LISTED_COUNT: usize = 5;

/// Each text as a message names it.
pub struct UnreadTexts(pub(super) Vec<String>);

impl UnreadTexts {
    fn format_list(&self) -> String {
        let rest = if self.0.len() > MAX_LISTED_COUNT { ", ..." } else { "" };
        format!("{}{rest}", self.0[..self.0.len().min(MAX_LISTED_COUNT)].join(", "))
    }

    pub fn print_warning(&self, path: &Path) {
        if !self.0.is_empty() {
            print_diagnostic(format!(
                "warning: {}: not read: {}",
                path.display(),
                self.format_list()
            ));
        }
    }

    /// Returns why the table at `path` needs a control total, if it does. The text omits the table's sum, which the
    /// user would copy.
    pub fn describe_doubt(&self, path: &Path) -> Option<String> {
        (!self.0.is_empty()).then(|| {
            format!(
                "the titles and further columns of {} are not read ({}), and may give the amounts another unit, such \
                 as cents. Remove them, or pass --total AMOUNT: the sum of the rows by your own budget, as in 100.00",
                path.display(),
                self.format_list()
            )
        })
    }

    /// Fails unless `sum`, that of the table at `path`, is the user's `total`, or no text is unread and none is given.
    pub fn check_total(
        &self,
        path: &Path,
        sum: Amount,
        total: Option<Amount>,
    ) -> anyhow::Result<()> {
        let Some(total) = total else {
            return self.describe_doubt(path).map_or(Ok(()), |doubt| Err(anyhow::anyhow!(doubt)));
        };
        ensure!(
            sum == total,
            "the rows of {} add up to {sum}, but --total is {total}",
            path.display()
        );
        Ok(())
    }
}
