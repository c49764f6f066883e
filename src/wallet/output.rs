//! Prints results for people or for programs.

use comfy_table::{CellAlignment, Table, presets};
use meshpay_runtime::model::ErrorBody;
use serde::Serialize;

use crate::console::{print_diagnostic, print_line};

pub struct Printer {
    pub is_json: bool,
}

impl Printer {
    /// Prints `value` as one line of JSON, or else the lines that `describe` returns.
    pub fn print_result(
        &self,
        value: &impl Serialize,
        describe: impl FnOnce() -> Vec<String>,
    ) -> anyhow::Result<()> {
        let text = if self.is_json {
            escape_json(&serde_json::to_string(value)?)
        } else {
            describe().join("\n")
        };
        print_line(text)
    }

    /// As [`print_result`](Self::print_result), where the exit code tells an effect or a payment's
    /// state. An output error is only a warning, because exit code 1 would deny the effect.
    pub fn print_outcome(&self, value: &impl Serialize, describe: impl FnOnce() -> Vec<String>) {
        if let Err(error) = self.print_result(value, describe) {
            print_diagnostic(format!("warning: {error:#}"));
        }
    }

    /// Prints a remark for people on standard error.
    pub fn print_note(&self, note: &str) {
        if !self.is_json {
            print_diagnostic(note);
        }
    }

    /// Prints on standard error, also with `--json`.
    pub fn print_warnings(&self, warnings: &[String]) {
        for warning in warnings {
            print_diagnostic(format!("warning: {warning}"));
        }
    }

    pub fn print_error(&self, error: &ErrorBody) {
        if self.is_json {
            self.print_result(&serde_json::json!({ "error": error }), Vec::new).ok();
        }
        let lines: Vec<String> = error.message.lines().map(escape_text).collect();
        print_diagnostic(format!("error: {}", lines.join("\n")));
    }
}

/// Whether another party's text could move the cursor or reverse a line with `character`.
fn is_unprintable(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn replace_unprintable(text: &str, escape: impl Fn(char) -> String) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if is_unprintable(character) {
            escaped.push_str(&escape(character));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Escapes text for the terminal.
pub fn escape_text(text: &str) -> String {
    replace_unprintable(text, |character| character.escape_default().to_string())
}

/// Escapes what `serde_json` leaves raw in the strings of a compact document. The value is equal.
fn escape_json(document: &str) -> String {
    replace_unprintable(document, |character| format!("\\u{:04x}", u32::from(character)))
}

/// Escapes text for a CSV cell. Line feeds stay. An apostrophe precedes whatever a spreadsheet
/// would evaluate, also one that splits the file at semicolons and so ignores the cell's quotes.
pub fn escape_cell(text: &str) -> String {
    let lines: Vec<String> = text.split('\n').map(escape_text).collect();
    let guard_formula = |part: &str| {
        let start = part.trim_start_matches(|it: char| it.is_whitespace() || it == '"');
        let is_formula = start.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
        format!("{}{part}", if is_formula { "'" } else { "" })
    };
    lines.join("\n").split_inclusive([';', '\n']).map(guard_formula).collect()
}

/// Formats one line of a list of labelled values.
pub fn format_field(label: &str, value: impl std::fmt::Display) -> String {
    format!("{label:<14} {value}")
}

/// Returns the line of a memo that is not empty.
pub fn describe_memo(memo: &str) -> Option<String> {
    (!memo.is_empty()).then(|| format_field("Memo", escape_text(memo)))
}

/// Formats seconds since the Unix epoch in the local time zone.
pub fn format_local_time(time_s: u64) -> String {
    format_time(time_s, jiff::tz::TimeZone::system(), "%Y-%m-%d %H:%M:%S")
}

/// Formats the local day of a time in seconds since the Unix epoch.
pub fn format_local_date(time_s: u64) -> String {
    format_time(time_s, jiff::tz::TimeZone::system(), "%Y-%m-%d")
}

/// Formats seconds since the Unix epoch by RFC 3339.
pub fn format_utc_time(time_s: u64) -> String {
    format_time(time_s, jiff::tz::TimeZone::UTC, "%Y-%m-%dT%H:%M:%SZ")
}

/// A time past the year 9999, which a wrong clock can record, stays a number.
fn format_time(time_s: u64, zone: jiff::tz::TimeZone, format: &str) -> String {
    let time = i64::try_from(time_s).ok().and_then(|it| jiff::Timestamp::from_second(it).ok());
    time.map_or_else(
        || time_s.to_string(),
        |time| time.to_zoned_datetime(zone).strftime(format).to_string(),
    )
}

/// Formats `rows` under `header`, with the columns at `amount_indices` aligned to the right.
pub fn format_table<const N: usize>(
    header: [&str; N],
    amount_indices: &[usize],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((0, 2));
        if amount_indices.contains(&index) {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}

/// Formats `rows`, whose cells are escaped, as CSV under `header`. The last line has no line feed.
pub fn format_csv<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> anyhow::Result<String> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(header)?;
    rows.into_iter().try_for_each(|row| writer.write_record(row))?;
    Ok(String::from_utf8(writer.into_inner()?)?.trim_end_matches('\n').to_owned())
}
