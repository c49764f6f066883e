//! Counts the rows of a trace that are skipped.

use meshpay_table::Cell;

/// A trace may have one malformed row in this many. More suggest a wrong `--format`.
const ROWS_PER_MALFORMED_ROW: usize = 10;

/// The rows of one pass over a trace.
#[derive(Default)]
pub(super) struct RowCounts {
    /// Whether a malformed row is skipped, instead of ending the pass with its error.
    pub is_tolerant: bool,
    pub total_count: usize,
    pub malformed_count: usize,
    /// Well-formed rows that pair a node with itself or with a placeholder, or name no node.
    pub vacant_count: usize,
}

impl RowCounts {
    /// Counts a row with the parser's `result`, which it passes on unless the row can be skipped.
    /// A row that failed because one of its `numbers` has two readings is never skipped.
    pub fn count_row(
        &mut self,
        result: Result<(), String>,
        numbers: &[Cell],
    ) -> Result<(), String> {
        self.total_count += 1;
        if result.is_ok() || !self.is_tolerant {
            return result;
        }
        numbers.iter().try_for_each(|cell| cell.check_ambiguity())?;
        self.malformed_count += 1;
        Ok(())
    }

    pub fn has_few_malformed_rows(&self) -> bool {
        self.malformed_count * ROWS_PER_MALFORMED_ROW <= self.total_count
    }
}
