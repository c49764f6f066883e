//! Reads text and CSV files, plain or gzip-compressed, and parses their cells.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use flate2::read::MultiGzDecoder;

use crate::{Error, MAX_TIME_US, SECOND_US, convert_seconds};

/// The largest input file after decompression.
const MAX_FILE_BYTES: u64 = 2 << 30;

/// The most characters of a cell that an error message repeats.
const MAX_QUOTED_CHARACTER_COUNT: usize = 60;

/// Reads the UTF-8 file at `path` without its byte order mark; decompresses it if the name ends
/// in `.gz`.
pub(crate) fn read_text(path: &Path) -> Result<String, Error> {
    let file = File::open(path).map_err(|cause| Error::from_io(path, cause))?;
    let is_compressed = path.extension().is_some_and(|end| end.eq_ignore_ascii_case("gz"));
    let reader: Box<dyn Read> =
        if is_compressed { Box::new(MultiGzDecoder::new(file)) } else { Box::new(file) };
    let mut bytes = Vec::new();
    let result = reader.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes);
    result.map_err(|cause| Error::from_io(path, cause))?;
    if bytes.len() as u64 > MAX_FILE_BYTES {
        return Err(Error::from_file(path, format!("larger than {MAX_FILE_BYTES} bytes")));
    }
    let mut text = String::from_utf8(bytes).map_err(|error| {
        let valid_bytes = &error.as_bytes()[..error.utf8_error().valid_up_to()];
        Error::from_line(path, count_lines(valid_bytes), "invalid UTF-8; save the file as UTF-8")
    })?;
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}

/// Calls `handle_row` for each non-blank row of the CSV file at `path`. The header must have the
/// `required` columns; absent `optional` columns read as empty.
pub(crate) fn read_table(
    path: &Path,
    required: &[&str],
    optional: &[&str],
    handle_row: impl FnMut(&Row) -> Result<(), String>,
) -> Result<(), Error> {
    Table::new(path, &read_text(path)?)?.read_rows(required, optional, handle_row)
}

/// A CSV text whose header has been read.
pub(crate) struct Table<'a> {
    path: &'a Path,
    text: &'a str,
    reader: csv::Reader<&'a [u8]>,
    header: Vec<String>,
}

impl<'a> Table<'a> {
    /// Reads the header.
    pub fn new(path: &'a Path, text: &'a str) -> Result<Self, Error> {
        let reader = csv::ReaderBuilder::new()
            .delimiter(find_delimiter(text))
            .has_headers(false)
            .flexible(true)
            .from_reader(text.as_bytes());
        let mut table = Self { path, text, reader, header: Vec::new() };
        let mut record = csv::StringRecord::new();
        if !table.read_record(&mut record)? {
            return Err(Error::from_file(path, "empty; expected a header row"));
        }
        table.header = record.iter().map(|name| name.trim().to_lowercase()).collect();
        Ok(table)
    }

    /// Returns the first of `names` that the header has.
    pub fn find_column<'n>(&self, names: &[&'n str]) -> Option<&'n str> {
        names.iter().copied().find(|name| self.header.iter().any(|column| column == name))
    }

    /// Calls `handle_row` for each non-blank row; see [`read_table`].
    pub fn read_rows(
        mut self,
        required: &[&str],
        optional: &[&str],
        mut handle_row: impl FnMut(&Row) -> Result<(), String>,
    ) -> Result<(), Error> {
        let columns = self.find_columns(required, optional)?;
        let mut record = csv::StringRecord::new();
        while self.read_record(&mut record)? {
            let result = if record.iter().skip(self.header.len()).any(|cell| !is_blank(cell)) {
                Err(format!("{} cells, but the header has {}", record.len(), self.header.len()))
            } else {
                handle_row(&Row { record: &record, columns: &columns })
            };
            result.map_err(|message| {
                Error::from_line(self.path, self.find_line_number(&record), message)
            })?;
        }
        Ok(())
    }

    /// Returns the line of `record`. Its reported position lies before any line ends that the
    /// reader skipped, such as the second half of a CRLF.
    fn find_line_number(&self, record: &csv::StringRecord) -> u64 {
        let bytes = self.text.as_bytes();
        let start = record.position().map_or(0, |position| position.byte() as usize);
        let skipped_count = bytes[start..].iter().take_while(|byte| b"\r\n".contains(byte)).count();
        count_lines(&bytes[..start + skipped_count])
    }

    fn find_columns<'n>(
        &self,
        required: &[&'n str],
        optional: &[&'n str],
    ) -> Result<Vec<(&'n str, usize)>, Error> {
        let mut columns = Vec::new();
        for name in required.iter().chain(optional) {
            let mut indices = (0..self.header.len()).filter(|index| self.header[*index] == *name);
            let problem = match (indices.next(), indices.next()) {
                (Some(index), None) => {
                    columns.push((*name, index));
                    continue;
                }
                (None, _) if !required.contains(name) => continue,
                (None, _) => "has no column",
                (Some(_), Some(_)) => "repeats the column",
            };
            let (header, expected) = (quote_text(&self.header.join(",")), required.join(","));
            let message = format!("the header row {header} {problem} {name}; expected {expected}");
            return Err(Error::from_file(self.path, message));
        }
        Ok(columns)
    }

    /// Reads the next record that is not blank. Returns false at the end of the text.
    fn read_record(&mut self, record: &mut csv::StringRecord) -> Result<bool, Error> {
        while self.reader.read_record(record).map_err(|cause| Error::from_io(self.path, cause))? {
            if !record.iter().all(is_blank) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Returns the first comma, semicolon or tab in `text`.
pub(crate) fn find_delimiter(text: &str) -> u8 {
    text.bytes().find(|byte| b",;\t".contains(byte)).unwrap_or(b',')
}

/// Returns the number of lines that start in or right after `bytes`. LF, CRLF and CR end a line.
fn count_lines(bytes: &[u8]) -> u64 {
    let end_count = bytes.iter().filter(|byte| b"\r\n".contains(byte)).count();
    (1 + end_count - bytes.windows(2).filter(|pair| pair == b"\r\n").count()) as u64
}

fn is_blank(text: &str) -> bool {
    text.trim().is_empty()
}

fn quote_text(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHARACTER_COUNT) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}

/// One data row of a [`Table`].
pub(crate) struct Row<'a> {
    record: &'a csv::StringRecord,
    columns: &'a [(&'a str, usize)],
}

impl Row<'_> {
    pub fn get_cell<'a>(&'a self, name: &'a str) -> Cell<'a> {
        let column = self.columns.iter().find(|(column_name, _)| *column_name == name);
        let text = column.and_then(|(_, index)| self.record.get(*index)).unwrap_or("");
        Cell { name, text: text.trim() }
    }
}

/// The text of one field, with the field's name for error messages.
#[derive(Clone, Copy)]
pub(crate) struct Cell<'a> {
    pub name: &'a str,
    pub text: &'a str,
}

impl Cell<'_> {
    pub fn describe_error(self, expected: impl std::fmt::Display) -> String {
        format!("{} is {}; expected {expected}", self.name, quote_text(self.text))
    }

    pub fn parse_number(self) -> Result<f64, String> {
        let number = self.text.parse().ok().filter(|number: &f64| number.is_finite());
        number.ok_or_else(|| {
            self.describe_error("a number with a decimal point and no thousands separator or unit")
        })
    }

    /// Parses a number in `-max..=max`.
    pub fn parse_magnitude(self, max: f64) -> Result<f64, String> {
        let number = Some(self.parse_number()?).filter(|number| number.abs() <= max);
        number.ok_or_else(|| self.describe_error(format!("-{max} to {max}")))
    }

    /// Parses an integer in `0..=max`. A fraction such as `1.000` is rejected, since it is a
    /// thousand in many locales; `1.0`, `1.00` and `1e+05` are accepted.
    pub fn parse_integer(self, max: u64) -> Result<u64, String> {
        let digits = self.text.strip_suffix(".0").or(self.text.strip_suffix(".00"));
        let scientific = self.parse_number().ok().filter(|number| {
            self.text.contains(['e', 'E']) && *number >= 0.0 && number.fract() == 0.0
        });
        let integer =
            digits.unwrap_or(self.text).parse().ok().or(scientific.map(|number| number as u64));
        let integer = integer.filter(|integer| *integer <= max);
        integer.ok_or_else(|| self.describe_error(format!("an integer in 0..={max}, digits only")))
    }

    /// Parses seconds as microseconds.
    pub fn parse_seconds(self) -> Result<u64, String> {
        convert_seconds(self.parse_number()?)
            .ok_or_else(|| self.describe_error(format!("0 to {} s", MAX_TIME_US / SECOND_US)))
    }

    /// Returns the value whose name matches, ignoring case.
    pub fn parse_choice<T: Copy>(self, choices: &[(&str, T)]) -> Result<T, String> {
        let choice = choices.iter().find(|(name, _)| name.eq_ignore_ascii_case(self.text));
        choice.map(|(_, value)| *value).ok_or_else(|| {
            let names: Vec<_> = choices.iter().map(|(name, _)| *name).collect();
            self.describe_error(format!("one of {}", names.join(", ")))
        })
    }
}
