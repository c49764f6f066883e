//! A ledger has one currency, so a table that names two has amounts in the wrong unit.

use iso_currency::Currency;
use meshpay_table::quote_text;

use super::survey::{ColumnKind, Survey};
use crate::amount::split_currency;

/// The first currency that each part of a table has named.
#[derive(Default)]
pub struct Currencies {
    in_amounts: Option<String>,
    /// By column index. `None` for the other columns.
    in_columns: Vec<Option<String>>,
}

impl Currencies {
    /// Fails if `text` has another symbol or code than an earlier amount.
    pub fn check_amount(&mut self, text: &str) -> Result<(), String> {
        let (currency, _) = split_currency(text);
        if currency.is_empty() {
            return Ok(());
        }
        let first = self.in_amounts.get_or_insert_with(|| currency.into());
        check_equal(first, currency)
    }

    /// Fails if a currency column of `cells` differs from that of an earlier row, or contradicts the
    /// amounts. An empty cell differs from any currency, since it may stand for a default one.
    pub fn check_row(&mut self, survey: &Survey, cells: &[&str]) -> Result<(), String> {
        self.in_columns.resize(survey.kinds.len(), None);
        for (index, first) in self.in_columns.iter_mut().enumerate() {
            if survey.kinds[index] == ColumnKind::Currency {
                let currency = cells.get(index).map_or("", |cell| cell.trim_matches([' ', '"']));
                let currency = currency.to_uppercase();
                check_equal(first.get_or_insert_with(|| currency.clone()), &currency)
                    .and_then(|()| check_compatible(&currency, self.in_amounts.as_deref()))
                    .map_err(|cause| format!("in column {}, {cause}", index + 1))?;
            }
        }
        Ok(())
    }
}

/// Fails if `in_column` is a code, and `in_amounts` is neither that code nor its symbol.
fn check_compatible(in_column: &str, in_amounts: Option<&str>) -> Result<(), String> {
    match (Currency::from_code(in_column), in_amounts) {
        (Some(currency), Some(label))
            if !currency
                .symbol()
                .symbol
                .ends_with(|last: char| !last.is_ascii_alphabetic() && label.ends_with(last)) =>
        {
            check_equal(in_column, label)
        }
        _ => Ok(()),
    }
}

fn check_equal(first: &str, currency: &str) -> Result<(), String> {
    (first == currency).then_some(()).ok_or_else(|| {
        format!(
            "the file mixes the currencies {} and {}; give every amount in the ledger's currency",
            quote_text(first),
            quote_text(currency)
        )
    })
}
