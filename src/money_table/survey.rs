//! What a first pass over all rows shows about the columns that the command does not read.

use meshpay_table::{Error, Table};

use crate::amount::is_currency;

/// Words of a header whose cells are currencies, however they are spelled.
const CURRENCY_HEADERS: &[&str] =
    &["currency", "ccy", "curr", "devise", "moeda", "moneda", "monnaie", "valuta", "währung"];
const CURRENCY_NAMES: &[&str] = &[
    "cedis",
    "dinars",
    "dirhams",
    "dollars",
    "euros",
    "francs",
    "naira",
    "pesos",
    "pounds",
    "reais",
    "rupees",
    "shillings",
];
/// Words of a header whose cells are free text, and often omitted in a typed file.
const TEXT_HEADERS: &[&str] =
    &["comment", "comments", "description", "memo", "note", "notes", "remark", "remarks"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ColumnKind {
    Currency,
    /// Only integers without a leading zero, at least one of them below 10.
    Count,
    /// A note, or a column that the command reads.
    Text,
    Other,
}

#[derive(Clone, Default)]
struct CellCounts {
    filled: usize,
    currencies: usize,
    integers: usize,
    single_digits: usize,
}

pub struct Survey {
    pub row_count: usize,
    /// If so, a row's length does not show whether a comma has split one of its cells.
    pub has_short_row: bool,
    /// One for each column of the header.
    pub kinds: Vec<ColumnKind>,
}

impl Survey {
    pub fn read(table: &Table, required: &[&str], optional: &[&str]) -> Result<Self, Error> {
        let names = table.header.list_names();
        let (mut row_count, mut has_short_row) = (0, false);
        let mut columns = vec![CellCounts::default(); names.len()];
        table.read_rows(required, optional, |row| {
            let cells = row?.list_raw_cells()?;
            row_count += 1;
            has_short_row |= cells.len() < names.len();
            for (counts, cell) in columns.iter_mut().zip(cells) {
                counts.add_cell(cell.trim_matches([' ', '"']));
            }
            Ok(())
        })?;
        let classify = |(name, counts): (&String, &CellCounts)| {
            let is_known = [required, optional].iter().any(|it| it.contains(&name.as_str()));
            if is_known { ColumnKind::Text } else { counts.classify_column(name) }
        };
        Ok(Self {
            row_count,
            has_short_row,
            kinds: names.iter().zip(&columns).map(classify).collect(),
        })
    }
}

impl CellCounts {
    fn add_cell(&mut self, cell: &str) {
        // "Bob" and "Ron" are names, and BOB and ron are codes.
        let is_lower_case = !cell.contains(char::is_uppercase);
        let is_code = is_currency(cell) || is_lower_case && is_currency(&cell.to_uppercase());
        self.filled += usize::from(!cell.is_empty());
        self.currencies += usize::from(is_code || is_currency_name(cell));
        self.integers += usize::from(is_integer(cell));
        self.single_digits += usize::from(is_integer(cell) && cell.len() == 1);
    }

    fn classify_column(&self, name: &str) -> ColumnKind {
        let has_word = |words: &[&str]| name.split('_').any(|word| words.contains(&word));
        if has_word(CURRENCY_HEADERS) || 2 * self.currencies > self.filled {
            ColumnKind::Currency
        } else if has_word(TEXT_HEADERS) {
            ColumnKind::Text
        } else if self.integers == self.filled && self.single_digits > 0 {
            ColumnKind::Count
        } else {
            ColumnKind::Other
        }
    }
}

/// Whether `cell` ends with the plural of a common currency's name. Several singulars are also first names.
fn is_currency_name(cell: &str) -> bool {
    let last_word = cell.rsplit(' ').next().unwrap_or(cell);
    CURRENCY_NAMES.iter().any(|name| name.eq_ignore_ascii_case(last_word))
}

/// Whether `cell` is an integer without a leading zero.
fn is_integer(cell: &str) -> bool {
    cell == "0" || cell.starts_with(|it| it != '0') && cell.bytes().all(|it| it.is_ascii_digit())
}
