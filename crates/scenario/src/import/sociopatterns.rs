//! SocioPatterns files: `t i j` says that two persons were in contact in the step before `t`.

use std::path::Path;

use super::ImportOptions;
use super::csv::{FIRST_NODE_NAMES, SECOND_NODE_NAMES, TIME_NAMES};
use super::lines::read_lines;
use super::trace::{Trace, parse_time_us, round_time_us};
use crate::Error;
use crate::cell::Cell;
use crate::notation::Notation;
use crate::table::{Records, is_data_row};

const DEFAULT_STEP_S: f64 = 20.0;
const FIELD_NAMES: [&str; 3] = ["t", "i", "j"];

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
        field_indices: [0, 1, 2],
        has_data: false,
    };
    match delimiter {
        None => read_lines(path, text, &['"'], |fields| parser.parse_fields(fields)),
        Some(delimiter) => Records::new(path, text, delimiter).read_remaining(|record| {
            parser.parse_fields(&record.iter().map(str::trim).collect::<Vec<_>>())
        }),
    }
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
    /// The columns of `t`, `i` and `j`.
    field_indices: [usize; 3],
    has_data: bool,
}

impl Parser<'_> {
    fn parse_fields(&mut self, fields: &[&str]) -> Result<(), String> {
        let may_be_text = !self.has_data || fields[0].starts_with('#');
        if may_be_text && !starts_with_digit(fields[0]) && !is_data_row(fields.iter().copied()) {
            if fields.contains(&"time_step") {
                return Err("time_step counts steps, not seconds; use --format csv".into());
            }
            self.field_indices = find_field_indices(fields).unwrap_or(self.field_indices);
            return Ok(());
        }
        self.has_data = true;
        if self.field_indices.iter().any(|index| *index >= fields.len()) {
            return Err(format!("{} fields; expected `t i j`", fields.len()));
        }
        let [time, first, second] = std::array::from_fn(|index| Cell {
            name: FIELD_NAMES[index],
            text: fields[self.field_indices[index]],
            notation: self.notation,
        });
        let has_fraction = |id: &Cell| id.parse_number().is_ok_and(|number| number.fract() != 0.0);
        if let Some(id) = [first, second].into_iter().find(has_fraction) {
            return Err(id.describe_error("a node id, not a fraction; check --format"));
        }
        let (end_us, nodes) = (parse_time_us(time)?, self.trace.add_pair([first, second])?);
        self.trace.add_interval([end_us - self.step_us, end_us], nodes);
        Ok(())
    }
}

/// Returns the columns of `t`, `i` and `j`, if `header` names all three.
fn find_field_indices(header: &[&str]) -> Option<[usize; 3]> {
    let find_index = |names: &[&str]| {
        header.iter().position(|field| names.iter().any(|name| field.eq_ignore_ascii_case(name)))
    };
    Some([find_index(TIME_NAMES)?, find_index(FIRST_NODE_NAMES)?, find_index(SECOND_NODE_NAMES)?])
}
