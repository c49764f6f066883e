//! The strict reader of the tables that move money: rosters and payout lists. It refuses whatever
//! has a second plausible reading.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::ensure;
use meshpay_protocol::Amount;
use meshpay_table::{Row, Table, quote_text, read_text};

use crate::amount::{is_currency_symbol, is_split_number, parse_spreadsheet_amount};

/// The columns of one kind of table.
pub struct Columns<const N: usize> {
    pub required: &'static [&'static str],
    /// These change what the command does. If one is absent, an unknown column may be that one
    /// under another name, and is an error.
    pub optional: &'static [&'static str],
    /// Optional, and only for display.
    pub labels: &'static [&'static str],
    /// Those of the other columns that hold amounts. An empty cell is zero.
    pub amounts: [&'static str; N],
}

/// Calls `handle_row` with each row of `path` and its amounts. An error may follow some calls, so
/// the caller acts only on success.
pub fn read_money_table<const N: usize>(
    path: &Path,
    columns: &Columns<N>,
    handle_row: impl FnMut(&Row, [Amount; N]) -> Result<(), String>,
) -> anyhow::Result<()> {
    parse_money_table(path, &read_text(path)?, columns, handle_row)
}

/// Like [`read_money_table`], for the `text` that was read from `path`.
pub fn parse_money_table<const N: usize>(
    path: &Path,
    text: &str,
    columns: &Columns<N>,
    mut handle_row: impl FnMut(&Row, [Amount; N]) -> Result<(), String>,
) -> anyhow::Result<()> {
    let optional = [columns.optional, columns.labels].concat();
    let known = [columns.required, &optional].concat();
    let table = Table::from_columns(path, text, &known)?;
    let (names, mut cell_counts) = (table.header.list_names(), BTreeSet::new());
    table.read_rows(columns.required, &optional, |row| {
        cell_counts.insert(row?.list_raw_cells()?.len());
        Ok(())
    })?;
    ensure!(!cell_counts.is_empty(), "{} has no row below the header", path.display());
    let is_absent = |name: &&str| table.header.find_column(&[name]).is_none();
    let layout = Layout {
        names,
        known: &known,
        absent: columns.optional.iter().copied().filter(is_absent).collect(),
        amounts: &columns.amounts,
        delimiter: table.get_delimiter(),
        has_short_row: cell_counts.first() < Some(&names.len()),
    };
    table.read_titles(|title| layout.check_title(title.iter()))?;
    let mut currencies = BTreeSet::new();
    Ok(table.read_rows(columns.required, &optional, |row| {
        let (row, mut amounts) = (row?, [Amount::ZERO; N]);
        layout.check_row(&row.list_raw_cells()?)?;
        for (column, amount) in columns.amounts.into_iter().zip(&mut amounts) {
            let text = row.get_text(column);
            currencies.extend(text.chars().filter(|it| is_currency_symbol(*it)));
            let cents = match text {
                "" => Ok(0),
                _ if currencies.len() > 1 => Err(format!("the file mixes {currencies:?}")),
                _ => parse_spreadsheet_amount(text),
            };
            amount.0 = cents.map_err(|cause| format!("{column} is {text:.20?}: {cause}"))?;
        }
        handle_row(row, amounts)
    })?)
}

/// What a file's header and the lengths of its rows show.
struct Layout<'a> {
    names: &'a [String],
    known: &'a [&'a str],
    /// The optional columns that the header lacks.
    absent: Vec<&'a str>,
    amounts: &'a [&'a str],
    delimiter: char,
    /// If so, a row's length does not show whether a comma has split one of its cells.
    has_short_row: bool,
}

impl Layout<'_> {
    fn is_amount_column(&self, index: usize) -> bool {
        self.names.get(index).is_some_and(|name| self.amounts.contains(&name.as_str()))
    }

    /// A sort can move rows above the header, where they would pass for titles.
    fn check_title<'c>(&self, cells: impl Iterator<Item = &'c str>) -> Result<(), String> {
        for (index, cell) in cells.enumerate() {
            if self.is_amount_column(index) && parse_spreadsheet_amount(cell.trim()).is_ok() {
                return Err(format!(
                    "a row above the header has the amount {cell:?}; move the header to the top"
                ));
            }
        }
        Ok(())
    }

    /// `cells` still have their quotes.
    fn check_row(&self, cells: &[&str]) -> Result<(), String> {
        if let Some(cell) = cells.first().filter(|cell| cell.trim_start().starts_with('#')) {
            return Err(format!(
                "the row starts with {}, and could be a comment; delete the row or its #, or put \
                 that cell in quotation marks",
                quote_text(cell)
            ));
        }
        for (index, (name, cell)) in self.names.iter().zip(cells).enumerate() {
            let is_unknown = !self.known.contains(&name.as_str());
            if is_unknown && !self.absent.is_empty() && !cell.trim_matches([' ', '"']).is_empty() {
                return Err(format!(
                    "the column {} is unknown, and the header lacks {}; rename or remove that \
                     column, or add the missing ones, which may be empty",
                    quote_text(name),
                    self.absent.join(", ")
                ));
            }
            let mut later_lines = cell.trim_end_matches('"').split(['\n', '\r']).skip(1);
            if later_lines.any(|line| self.check_title(line.split(self.delimiter)).is_err()) {
                return Err(format!("the quotation marks of {} enclose a row", quote_text(cell)));
            }
            if self.may_be_split_amount(cells, index) {
                return Err(format!(
                    "{name} could be {cell} or {cell},{}; write it with a decimal point and no \
                     comma, such as 12.00 or 1250.50",
                    cells[index + 1]
                ));
            }
        }
        Ok(())
    }

    /// Whether the delimiter after the cell at `index` may be a comma within an amount.
    fn may_be_split_amount(&self, cells: &[&str], index: usize) -> bool {
        let [left, right, ..] = cells[index..] else { return false };
        if self.delimiter != ',' || !self.is_amount_column(index) || !is_split_number(left, right) {
            return false;
        }
        // Neighboring amounts are common. They are read as two if nothing else suggests a split.
        let is_regular_pair = self.is_amount_column(index + 1)
            && !self.has_short_row
            && cells.len() == self.names.len()
            && !right.contains('.')
            && (right == "0" || !right.starts_with('0'));
        !is_regular_pair
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_cents(text: &str) -> Result<Vec<[u64; 2]>, String> {
        let columns =
            Columns { required: &["a"], optional: &["b"], labels: &["name"], amounts: ["a", "b"] };
        let (file, mut rows) = (tempfile::NamedTempFile::new().unwrap(), Vec::new());
        std::fs::write(&file, text).unwrap();
        let result = read_money_table(file.path(), &columns, |_, amounts| {
            rows.push(amounts.map(|it| it.0));
            Ok(())
        });
        result.map(|()| rows).map_err(|error| error.to_string())
    }

    #[test]
    fn file_with_one_reading_is_read() {
        for (text, expected) in [
            ("a,b\n12,50\n", [1200, 5000]),
            ("a,name\n\"12,50\",\"Reyes, \"\"Lu\"\"\"", [1250, 0]),
            ("a,name\r\n\"1,250.00\",\"Dock 4,\r\nnorth\"\r\n", [125_000, 0]),
            ("Aid;;\n\nA;B;Note\n12,50 €;;4\n;;\n", [1250, 0]),
            ("name,a\n\"#4\",12\n", [1200, 0]),
            ("a,size,b\n12.00,4,\n", [1200, 0]),
            ("name,a,,\n6\" pipe,12,,\n", [1200, 0]),
        ] {
            assert_eq!(read_cents(text), Ok(vec![expected]), "{text}");
        }
    }

    #[test]
    fn malformed_or_ambiguous_file_is_refused_with_its_cause() {
        for (text, expected) in [
            ("a,name\n12,50\n", "line 2: a could be 12 or 12,50"),
            ("a,name\n1,250.00,\n", "could be 1 or 1,250.00"),
            ("a,note,b\n$1,250,\n", "could be $1 or $1,250"),
            ("a,name\n1,250.00 USD\n", "could be 1 or 1,250.00"),
            ("a,name\n12, 50\n", "could be 12 or 12, 50"),
            ("a,name\n1,250/-\n", "could be 1 or 1,250"),
            ("a,b\n1,000\n", "could be 1 or 1,000"),
            ("a,b\n1,250.00\n", "could be 1 or 1,250.00"),
            ("a,b\n12,50,\n", "could be 12 or 12,50"),
            ("a,b\n7\n12,50\n", "line 3: a could be 12 or 12,50"),
            ("a,name\n12,50,Ana\n", "3 cells"),
            ("a\n25¢\n", "expected whole units"),
            ("a\n$1\n€1\n", "line 3: a is \"€1\": the file mixes"),
            ("a\n\"12\"50\n", "unmatched quotation mark"),
            ("a,name\n1,\"Ana\n2,Ben\n", "unmatched quotation mark"),
            ("a,name\n1,\"Ana\n2,Ben\"\n", "enclose a row"),
            ("a,B (USD)\n1.00,2\n", "\"b_usd\" is unknown, and the header lacks b"),
            ("name,a\nAna,1\n# Ben,2\n", "line 3: the row starts with \"# Ben\""),
            ("Ana,1\nname,a\nBen,2\n", "line 1: a row above the header"),
        ] {
            let message = read_cents(text).expect_err(text);
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
