//! Reads CSV files as programs and spreadsheets save them.

use std::io::{Read, Take};
use std::path::Path;

use csv::StringRecord;

use crate::Error;
use crate::cell::Cell;
use crate::notation::{Notation, Reading};
use crate::text::{count_lines, quote_text, read_text};

const DELIMITERS: [u8; 3] = *b",;\t";

/// Limits the memory of one record, which is up to 32 times its text.
const MAX_RECORD_BYTES: u64 = 256 << 10;

/// How many non-blank rows are searched for the header.
const MAX_HEADER_ROW_COUNT: usize = 100;

/// Calls `handle_row` for each non-blank row of the CSV file at `path`. The header must have the
/// `required` columns; absent `optional` columns read as empty.
pub fn read_table(
    path: &Path,
    required: &[&str],
    optional: &[&str],
    mut handle_row: impl FnMut(&Row) -> Result<(), String>,
) -> Result<(), Error> {
    Table::from_columns(path, &read_text(path)?, required)?
        .read_rows(required, optional, |row| handle_row(row?))
}

/// Returns whether `cells` hold at least two numbers, which a title or a header does not.
pub fn is_data_row<'a>(cells: impl IntoIterator<Item = &'a str>) -> bool {
    let is_number = |cell: &&str| Notation::Plain.parse_number(cell.trim()) != Reading::Invalid;
    cells.into_iter().filter(is_number).nth(1).is_some()
}

/// The non-blank records of a CSV text.
pub struct Records<'a> {
    path: &'a Path,
    text: &'a str,
    reader: csv::Reader<Take<&'a [u8]>>,
}

impl<'a> Records<'a> {
    pub fn new(path: &'a Path, text: &'a str, delimiter: u8) -> Self {
        let mut builder = csv::ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true);
        Self { path, text, reader: builder.from_reader(text.as_bytes().take(0)) }
    }

    /// Calls `handle_record` for each remaining record, and adds the line to its error.
    pub fn read_remaining(
        mut self,
        mut handle_record: impl FnMut(&StringRecord) -> Result<(), String>,
    ) -> Result<(), Error> {
        let mut record = StringRecord::new();
        while self.read_record(&mut record)? {
            handle_record(&record).map_err(|message| self.create_error(&record, message))?;
        }
        Ok(())
    }

    /// Returns false at the end of the text.
    fn read_record(&mut self, record: &mut StringRecord) -> Result<bool, Error> {
        loop {
            self.reader.get_mut().set_limit(MAX_RECORD_BYTES);
            let result = self.reader.read_record(record);
            let has_record = result.map_err(|cause| Error::from_io(self.path, cause))?;
            if self.reader.get_ref().limit() == 0 {
                let message =
                    format!("a row of more than {MAX_RECORD_BYTES} bytes; check its quotes");
                return Err(self.create_error(record, message));
            }
            if !has_record || !record.iter().all(is_blank) {
                return Ok(has_record);
            }
        }
    }

    fn create_error(&self, record: &StringRecord, message: impl Into<String>) -> Error {
        let preceding_bytes = &self.text.as_bytes()[..find_start(self.text, record)];
        Error::from_line(self.path, count_lines(preceding_bytes), message)
    }
}

/// Returns the offset of `record` in `text`. Its reported position lies before any line ends that
/// the reader skipped, such as the second half of a CRLF.
fn find_start(text: &str, record: &StringRecord) -> usize {
    let start = record.position().map_or(0, |position| position.byte() as usize);
    start + text.as_bytes()[start..].iter().take_while(|byte| b"\r\n".contains(byte)).count()
}

/// A row that may name the columns.
pub struct Header {
    delimiter: u8,
    /// The number of non-blank rows above it.
    row_index: usize,
    /// In lower case, with underscores between words.
    names: Vec<String>,
}

impl Header {
    pub fn list_names(&self) -> &[String] {
        &self.names
    }

    /// Returns the first of `names` that the header has.
    pub fn find_column<'n>(&self, names: &[&'n str]) -> Option<&'n str> {
        names.iter().copied().find(|name| self.names.iter().any(|column| column == name))
    }
}

/// Turns `Start (s)` and `start s` into `start_s`.
pub fn normalize_name(name: &str) -> String {
    let words = name.split(|it: char| it.is_whitespace() || "-()[]#".contains(it));
    words.filter(|word| !word.is_empty()).collect::<Vec<_>>().join("_").to_lowercase()
}

/// A CSV text whose header has been found.
pub struct Table<'a> {
    path: &'a Path,
    text: &'a str,
    pub header: Header,
}

impl<'a> Table<'a> {
    /// Takes as the header the row that has most of `columns`.
    pub fn from_columns(path: &'a Path, text: &'a str, columns: &[&str]) -> Result<Self, Error> {
        Self::new(path, text, |header| {
            columns.iter().filter(|name| header.find_column(&[name]).is_some()).count()
        })
    }

    /// Takes as the header the row and the delimiter for which `count_matches` is highest, and the
    /// first such row. Rows above it are titles.
    pub fn new(
        path: &'a Path,
        text: &'a str,
        count_matches: impl Fn(&Header) -> usize,
    ) -> Result<Self, Error> {
        let (mut best, mut record) = (None, StringRecord::new());
        for delimiter in DELIMITERS {
            let mut records = Records::new(path, text, delimiter);
            for row_index in 0..MAX_HEADER_ROW_COUNT {
                if !records.read_record(&mut record)? {
                    break;
                }
                let names = record.iter().map(normalize_name).collect();
                let header = Header { delimiter, row_index, names };
                let match_count = count_matches(&header);
                if best.as_ref().is_none_or(|(best_count, _)| match_count > *best_count) {
                    best = Some((match_count, header));
                }
            }
        }
        let (_, header) =
            best.ok_or_else(|| Error::from_file(path, "empty; expected a header row"))?;
        Ok(Self { path, text, header })
    }

    /// Calls `handle_row` for each non-blank row, or with the error of one that has too many
    /// cells; see [`read_table`].
    pub fn read_rows(
        &self,
        required: &[&str],
        optional: &[&str],
        mut handle_row: impl FnMut(Result<&Row, String>) -> Result<(), String>,
    ) -> Result<(), Error> {
        let columns = &self.find_columns(required, optional)?;
        let (notation, column_count) = (self.detect_notation(columns)?, self.header.names.len());
        self.skip_header()?.read_remaining(|record| {
            if record.iter().skip(column_count).any(|cell| !is_blank(cell)) {
                return handle_row(Err(format!(
                    "{} cells, but the header has {column_count}",
                    record.len()
                )));
            }
            handle_row(Ok(&Row { record, file_text: self.text, columns, notation }))
        })
    }

    /// Calls `handle_title` for each non-blank row above the header.
    pub fn read_titles(
        &self,
        mut handle_title: impl FnMut(&StringRecord) -> Result<(), String>,
    ) -> Result<(), Error> {
        let mut records = Records::new(self.path, self.text, self.header.delimiter);
        let mut record = StringRecord::new();
        for _ in 0..self.header.row_index {
            records.read_record(&mut record)?;
            handle_title(&record).map_err(|message| records.create_error(&record, message))?;
        }
        Ok(())
    }

    pub fn get_delimiter(&self) -> char {
        self.header.delimiter.into()
    }

    /// Returns the records below the header.
    fn skip_header(&self) -> Result<Records<'a>, Error> {
        let mut records = Records::new(self.path, self.text, self.header.delimiter);
        let mut record = StringRecord::new();
        for row_index in 0..=self.header.row_index {
            records.read_record(&mut record)?;
            if row_index < self.header.row_index && is_data_row(&record) {
                let message = "a data row above the header row; move the header to the top";
                return Err(records.create_error(&record, message));
            }
        }
        Ok(records)
    }

    /// Returns the notation on which the numbers in `columns` agree.
    fn detect_notation(&self, columns: &[(&str, usize)]) -> Result<Notation, Error> {
        // Without quotes, no cell of a comma-separated file holds a comma.
        if self.header.delimiter == b',' && !self.text.contains('"') {
            return Ok(Notation::Plain);
        }
        let mut notations = Vec::new();
        self.skip_header()?.read_remaining(|record| {
            let cells = columns.iter().filter_map(|(_, index)| record.get(*index));
            for notation in cells.filter_map(|cell| Notation::from_example(cell.trim())) {
                if !notations.contains(&notation) {
                    notations.push(notation);
                }
            }
            Ok(())
        })?;
        Ok(match notations[..] {
            [notation] => notation,
            _ => Notation::from_delimiter(self.header.delimiter),
        })
    }

    fn find_columns<'n>(
        &self,
        required: &[&'n str],
        optional: &[&'n str],
    ) -> Result<Vec<(&'n str, usize)>, Error> {
        let mut columns = Vec::new();
        for name in required.iter().chain(optional) {
            let mut indices =
                (0..self.header.names.len()).filter(|index| self.header.names[*index] == *name);
            let problem = match (indices.next(), indices.next()) {
                (Some(index), None) => {
                    columns.push((*name, index));
                    continue;
                }
                (None, _) if !required.contains(name) => continue,
                (None, _) => "has no column",
                (Some(_), Some(_)) => "repeats the column",
            };
            let (header, expected) = (quote_text(&self.header.names.join(",")), required.join(","));
            let message = format!("the header row {header} {problem} {name}; expected {expected}");
            return Err(Error::from_file(self.path, message));
        }
        Ok(columns)
    }
}

fn is_blank(text: &str) -> bool {
    text.trim().is_empty()
}

/// One data row of a CSV file.
pub struct Row<'a> {
    record: &'a StringRecord,
    file_text: &'a str,
    columns: &'a [(&'a str, usize)],
    notation: Notation,
}

impl Row<'_> {
    /// Returns each cell as the file has it, with its quotes. Fails for a quote that is not closed
    /// at the end of its cell, which the parser repairs silently.
    pub fn list_raw_cells(&self) -> Result<Vec<&str>, String> {
        let mut start = find_start(self.file_text, self.record);
        let find_raw_cell = |cell: &str| {
            let rest = self.file_text.get(start..).unwrap_or_default();
            let quoted =
                rest.starts_with('"').then(|| format!("\"{}\"", cell.replace('"', "\"\"")));
            let expected = quoted.as_deref().unwrap_or(cell);
            start += expected.len() + 1;
            rest.get(..expected.len()).filter(|raw| *raw == expected).ok_or_else(|| {
                format!("the cell {} has an unmatched quotation mark", quote_text(cell))
            })
        };
        self.record.iter().map(find_raw_cell).collect()
    }

    /// Returns the trimmed text of the column `name`.
    pub fn get_text<'a>(&'a self, name: &'a str) -> &'a str {
        self.get_cell(name).text
    }

    pub fn get_cell<'a>(&'a self, name: &'a str) -> Cell<'a> {
        let column = self.columns.iter().find(|(column_name, _)| *column_name == name);
        let text = column.and_then(|(_, index)| self.record.get(*index)).unwrap_or("");
        Cell { name, text: text.trim(), notation: self.notation }
    }
}
