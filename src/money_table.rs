//! The strict reader of the tables that move money: rosters and payout lists. It refuses whatever
//! has a second plausible reading.

mod currencies;
mod survey;
mod units;
mod unread;

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::ensure;
use meshpay_protocol::Amount;
use meshpay_table::{Row, Table, quote_text, read_text};

use self::currencies::Currencies;
use self::survey::{ColumnKind, Survey};
pub use self::unread::UnreadTexts;
use crate::amount::{is_split_number, parse_spreadsheet_amount};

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
/// the caller acts only on success. It warns of the text that it has not read.
pub fn read_money_table<const N: usize>(
    path: &Path,
    columns: &Columns<N>,
    handle_row: impl FnMut(&Row, [Amount; N]) -> Result<(), String>,
) -> anyhow::Result<()> {
    let unread_texts = parse_money_table(path, &read_text(path)?, columns, handle_row)?;
    unread_texts.print_warning(path);
    Ok(())
}

/// Like [`read_money_table`], for the `text` that was read from `path`. Returns the text that it has not read.
pub fn parse_money_table<const N: usize>(
    path: &Path,
    text: &str,
    columns: &Columns<N>,
    mut handle_row: impl FnMut(&Row, [Amount; N]) -> Result<(), String>,
) -> anyhow::Result<UnreadTexts> {
    let optional = [columns.optional, columns.labels].concat();
    let known = [columns.required, &optional].concat();
    let table = Table::from_columns(path, text, &known)?;
    let survey = Survey::read(&table, columns.required, &optional)?;
    ensure!(survey.row_count > 0, "{} has no row below the header", path.display());
    let is_absent = |name: &&str| table.header.find_column(&[name]).is_none();
    let layout = Layout {
        names: table.header.list_names(),
        known: &known,
        absent: columns.optional.iter().copied().filter(is_absent).collect(),
        amounts: &columns.amounts,
        delimiter: table.get_delimiter(),
        survey: &survey,
    };
    let mut unread_texts = Vec::new();
    table.read_titles(|title| {
        unread_texts.extend(title.iter().map(|cell| cell.trim().to_owned()));
        layout.check_title(title.iter())?;
        title.iter().try_for_each(units::check_title)
    })?;
    let (mut currencies, mut filled_indices) = (Currencies::default(), BTreeSet::new());
    table.read_rows(columns.required, &optional, |row| {
        let (row, mut amounts) = (row?, [Amount::ZERO; N]);
        let cells = row.list_raw_cells()?;
        layout.check_row(&cells)?;
        filled_indices.extend((0..cells.len()).filter(|index| !is_empty_cell(cells[*index])));
        for (column, amount) in columns.amounts.into_iter().zip(&mut amounts) {
            let text = row.get_text(column);
            let cents = match text {
                "" => Ok(0),
                _ => currencies.check_amount(text).and_then(|()| parse_spreadsheet_amount(text)),
            };
            amount.0 = cents.map_err(|cause| format!("{column} is {text:.20?}: {cause}"))?;
        }
        if amounts != [Amount::ZERO; N] {
            currencies.check_row(&survey, &cells)?;
        }
        handle_row(row, amounts)
    })?;
    unread_texts.retain(|text| !text.is_empty());
    let mut descriptions = Vec::from_iter(unread_texts.iter().map(|text| quote_text(text)));
    for (index, name) in layout.names.iter().enumerate() {
        if !name.is_empty() && !known.contains(&name.as_str()) {
            descriptions.push(quote_text(name));
        } else if name.is_empty() && filled_indices.contains(&index) {
            descriptions.push(describe_column(index, name));
        }
    }
    Ok(UnreadTexts(descriptions))
}

/// Counts the wallet addresses anywhere in `text`.
pub fn count_addresses(text: &str) -> usize {
    text.to_ascii_lowercase().matches("mpa1q").count()
}

/// `cell` still has its quotes.
fn is_empty_cell(cell: &str) -> bool {
    cell.chars().all(|character| character.is_whitespace() || character == '"')
}

fn describe_column(index: usize, name: &str) -> String {
    match name {
        "" => format!("the untitled column {}", index + 1),
        _ => format!("the column {}", quote_text(name)),
    }
}

/// What a file's header and the lengths of its rows show.
struct Layout<'a> {
    names: &'a [String],
    known: &'a [&'a str],
    /// The optional columns that the header lacks.
    absent: Vec<&'a str>,
    amounts: &'a [&'a str],
    delimiter: char,
    survey: &'a Survey,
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
        if cells.first().is_some_and(|cell| cell.trim_start().starts_with("```")) {
            return Err("the row is a Markdown code fence; delete it".into());
        }
        for (index, (name, cell)) in self.names.iter().zip(cells).enumerate() {
            let is_unknown = !self.known.contains(&name.as_str());
            if is_unknown && !self.absent.is_empty() && !is_empty_cell(cell) {
                return Err(format!(
                    "{} is unknown, and the header lacks {}; rename or remove that \
                     column, or add the missing ones, which may be empty",
                    describe_column(index, name),
                    self.absent.join(", ")
                ));
            }
            if is_unknown {
                units::check_cell(cell)?;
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
        // In free text, a later number does not make the first word a date.
        let number = match self.survey.kinds.get(index + 1) {
            Some(ColumnKind::Text) => right.split_whitespace().next().unwrap_or(right),
            _ => right,
        };
        if self.delimiter != ',' || !self.is_amount_column(index) || !is_split_number(left, number)
        {
            return false;
        }
        if self.survey.has_short_row || cells.len() != self.names.len() {
            return true;
        }
        // In a file of full rows, a split needs a row that also omits its last cell. Two amounts
        // are read as such, since a roster's total exposes a split.
        let is_regular = if self.is_amount_column(index + 1) {
            !right.contains('.') && (right == "0" || !right.starts_with('0'))
        } else {
            // A split would move each later cell one column left, and so a word into a count.
            let shifted = self.survey.kinds[index + 1..].iter().zip(&cells[index + 2..]);
            let mut counts = shifted.take_while(|(kind, _)| **kind == ColumnKind::Count);
            right.trim().len() <= 2 && counts.any(|(_, cell)| cell.contains(char::is_alphabetic))
        };
        !is_regular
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
            ("a,b,currency\nUS$12,,USD\n", [1200, 0]),
            ("a,b,currency\nUSD 12,,$\n", [1200, 0]),
            ("a,b,currency\nKES 12,,shillings\n", [1200, 0]),
            ("name,a,,\n6\" pipe,12,,\n", [1200, 0]),
        ] {
            assert_eq!(read_cents(text), Ok(vec![expected]), "{text}");
        }
    }

    #[test]
    fn units_that_are_given_in_words_are_refused() {
        for text in [
            "Amounts in cents\n\nname,a\nx,1200\n",
            "Aid (KES '000)\nname,a\nx,12\n",
            "Ayuda;en miles de pesos\nname;a\nx;12\n",
            "b,a,in\n,1200,Cents\n",
            "b,a,currency\n,1200,cent\n",
        ] {
            let message = read_cents(text).expect_err(text);
            assert!(message.contains("may give the amounts another unit"), "{message}");
        }
        for title in ["Vincent's recent list", "10 per cent raise", "Budget 5,000"] {
            assert_eq!(read_cents(&format!("{title}\nname;a\nPenny;12\n")), Ok(vec![[1200, 0]]));
        }
    }

    #[test]
    fn whole_amount_before_a_date_or_a_count_is_read() {
        for (column, first, second) in [
            ("date", "09/01/2027", "10/01/2027"),
            ("date", "9.1.2027", "9 Jan 2027"),
            ("household size,village", "4,Kitui", "12,Voi"),
            ("adults,children,village", "2,0,Kitui", ",3,Voi"),
            ("currency", "KES", "kes"),
            ("first name", "Bob", "Ron"),
        ] {
            let text = format!("b,a,{column}\n,15,{first}\n,20,{second}\n");
            assert_eq!(read_cents(&text), Ok(vec![[1500, 0], [2000, 0]]), "{text}");
        }
    }

    #[test]
    fn two_currencies_are_refused() {
        for text in [
            "b,a,currency\n,2.00,USD\n,26.00,KES\n",
            "b,a,Currency code\n,2.00,dollars\n,26.00,Ksh\n",
            "b,a,currency\n,2.00,\n,26.00,KES\n",
            "b,a,paid in\n,2.00,US dollars\n,26.00,shillings\n",
            "unit,a,b\nusd,2.00,\nkes,26.00,\n",
            ",a,b\n$,2.00,\n€,26.00,\n",
            "a\nUSD 2.00\nKES 26.00\n",
            "a\nUS$2.00\nR$26.00\n",
            "b,a,currency\n,26.00,KES\n,USD 2.00,KES\n",
            "b,a,currency\n,26.00,kes\n,$2.00,kes\n",
        ] {
            let message = read_cents(text).expect_err(text);
            assert!(message.contains("line 3") && message.contains("mixes the"), "{message}");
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
            ("b,a,size\n,12,50\n,13,75\n", "could be 12 or 12,50"),
            ("b,a,size\n,15.00,4\n,1,250\n", "could be 1 or 1,250"),
            ("b,a,size\n,15.00,4\n,12,5\n", "could be 12 or 12,5"),
            ("b,a,\n,12,50\n,3,5\n", "could be 12 or 12,50"),
            ("b,a,size,note\n,15,4,new\n,12,5,4\n", "could be 12 or 12,5"),
            ("b,a,size,note\n,15,4,new\n,12,5,\n", "could be 12 or 12,5"),
            ("b,a,note\n,12,50 for week 2\n", "could be 12 or 12,50 for week 2"),
            ("a,name\n1,250 Ana 2\n", "could be 1 or 1,250 Ana 2"),
            ("b,a,size,note\n,15,4,new\n,12,50,4\n", "could be 12 or 12,50"),
            ("b,a,date,note\n,15,9/1/27,new\n,12,50,9/1/27\n", "could be 12 or 12,50"),
            ("b,a,note\n,12,5\n", "could be 12 or 12,5"),
            ("a\n₹.50\n", "write 50 or 0.50"),
            ("```csv\na\n1\n```\n", "line 4: the row is a Markdown code fence"),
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
