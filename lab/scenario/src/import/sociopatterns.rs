//! SocioPatterns files: `t i j` says that two persons were in contact in the step before `t`.

use std::path::Path;

use meshpay_table::{Cell, Notation, Records, is_data_row, normalize_name, quote_text};

use super::ImportOptions;
use super::csv::{FIRST_NODE_NAMES, SECOND_NODE_NAMES, TIME_NAMES};
use super::lines::read_lines;
use super::trace::{Trace, parse_time_us, round_time_us};
use crate::Error;

const DEFAULT_STEP_S: f64 = 20.0;
const FIELD_NAMES: [&str; 3] = ["t", "i", "j"];
/// This many rows whose `t` counts up from 0 or 1 show that `t` is a row number.
const MIN_NUMBERED_ROW_COUNT: usize = 20;

/// Parses `t i j` and ignores further columns. Titles and a header may precede the data.
pub(super) fn parse_sociopatterns(
    path: &Path,
    text: &str,
    options: &ImportOptions,
    trace: &mut Trace,
) -> Result<(), Error> {
    let delimiter = find_delimiter(text);
    let mut parser = Parser {
        trace,
        step_us: round_time_us(options.step_s.unwrap_or(DEFAULT_STEP_S)),
        notation: delimiter.map_or(Notation::Plain, Notation::from_delimiter),
        header: Vec::new(),
        field_indices: None,
        numbered_row_count: 0,
    };
    match delimiter {
        None => read_lines(path, text, &['"'], |fields| parser.parse_fields(fields)),
        Some(delimiter) => Records::new(path, text, delimiter).read_remaining(|record| {
            parser.parse_fields(&record.iter().map(str::trim).collect::<Vec<_>>())
        }),
    }?;
    let row_count = parser.trace.rows.total_count;
    if parser.numbered_row_count >= row_count.max(MIN_NUMBERED_ROW_COUNT)
        && options.step_s.is_none()
    {
        let message =
            "the column read as t counts the rows; add a header row that names t, i and j";
        return Err(Error::from_file(path, message));
    }
    Ok(())
}

/// Returns the delimiter of the last line that starts with a number, or `None` for whitespace.
fn find_delimiter(text: &str) -> Option<u8> {
    let line = text.rsplit(['\r', '\n']).find(|line| starts_with_digit(line))?;
    let is_delimiter = |delimiter: &u8| line.matches(char::from(*delimiter)).count() >= 2;
    (*b";,").into_iter().find(is_delimiter).filter(|_| !line.contains('\t'))
}

fn starts_with_digit(text: &str) -> bool {
    text.trim_start_matches([' ', '"', '-']).starts_with(|it: char| it.is_ascii_digit())
}

struct Parser<'a> {
    trace: &'a mut Trace,
    step_us: i64,
    notation: Notation,
    /// The normalized fields of the row above the data that names most of `t`, `i` and `j`.
    header: Vec<String>,
    /// The columns of `t`, `i` and `j`, from the first data row on.
    field_indices: Option<[usize; 3]>,
    /// The rows whose `t` is their row number, from 0 or from 1.
    numbered_row_count: usize,
}

impl Parser<'_> {
    fn parse_fields(&mut self, fields: &[&str]) -> Result<(), String> {
        let may_be_text = self.field_indices.is_none() || fields[0].starts_with('#');
        if may_be_text && !starts_with_digit(fields[0]) && !is_data_row(fields.iter().copied()) {
            if fields.contains(&"time_step") {
                return Err("time_step counts steps, not seconds; use --format csv".into());
            }
            let header: Vec<_> = fields.iter().map(|field| normalize_name(field)).collect();
            let count_names = |header| find_named_indices(header).iter().flatten().count();
            if count_names(&header) >= count_names(&self.header) {
                self.header = header;
            }
            return Ok(());
        }
        let indices = match self.field_indices {
            Some(indices) => indices,
            None => *self.field_indices.insert(select_indices(&self.header, fields)?),
        };
        let cells: [Cell; 3] = std::array::from_fn(|index| Cell {
            name: FIELD_NAMES[index],
            text: fields.get(indices[index]).copied().unwrap_or_default(),
            notation: self.notation,
        });
        let result = if indices.iter().all(|index| *index < fields.len()) {
            self.parse_cells(cells)
        } else {
            Err(format!("{} fields; expected `t i j`", fields.len()))
        };
        self.trace.rows.count_row(result, &cells[..1])
    }

    fn parse_cells(&mut self, [time, first, second]: [Cell; 3]) -> Result<(), String> {
        let has_fraction = |id: &Cell| id.parse_number().is_ok_and(|number| number.fract() != 0.0);
        if let Some(id) = [first, second].into_iter().find(has_fraction) {
            return Err(id.describe_error("a node id, not a fraction; check --format"));
        }
        let (end_us, row_index) = (parse_time_us(time)?, self.trace.rows.total_count);
        let is_row_number = |number: usize| (row_index..=row_index + 1).contains(&number);
        self.numbered_row_count += usize::from(time.text.parse().is_ok_and(is_row_number));
        if let Some(nodes) = self.trace.add_pair([first, second])? {
            self.trace.add_interval([end_us - self.step_us, end_us], nodes);
        }
        Ok(())
    }
}

/// Returns the columns that `header` names `t`, `i` and `j`.
fn find_named_indices(header: &[String]) -> [Option<usize>; 3] {
    [TIME_NAMES, FIRST_NODE_NAMES, SECOND_NODE_NAMES]
        .map(|names| names.iter().find_map(|name| header.iter().position(|field| field == name)))
}

/// Returns the columns of `t`, `i` and `j`, given the first data row. Columns are taken by position
/// only if no name in `header` contradicts that.
fn select_indices(header: &[String], first_row: &[&str]) -> Result<[usize; 3], String> {
    // R and pandas write no name, or only a separator, above their column of row numbers.
    let has_row_numbers = first_row.len() == header.len() + 1 && ["0", "1"].contains(&first_row[0]);
    let indices =
        find_named_indices(header).map(|index| Some(index? + usize::from(has_row_numbers)));
    if let [Some(time), Some(first), Some(second)] = indices {
        return Ok([time, first, second]);
    }
    let is_title = header.len() != first_row.len();
    let is_in_order =
        (0..).zip(indices).all(|(position, index)| index.is_none_or(|it| it == position));
    let has_no_choice = header.len() == FIELD_NAMES.len() || indices.iter().flatten().count() == 2;
    if is_title || is_in_order && has_no_choice {
        return Ok([0, 1, 2]);
    }
    let header = quote_text(&header.join(","));
    Err(format!(
        "the header row {header} does not say which columns are t, i and j; rename them so"
    ))
}
