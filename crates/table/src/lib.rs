//! Reads text files and CSV tables as programs and spreadsheets save them.

mod cell;
mod error;
mod notation;
mod table;
mod text;

pub use cell::Cell;
pub use error::Error;
pub use notation::Notation;
pub use table::{Header, Records, Row, Table, is_data_row, normalize_name, read_table};
pub use text::{quote_text, read_text};
