//! Parses one field of a table or a trace.

use crate::notation::{Notation, Reading};
use crate::text::quote_text;

/// The text of one field, with the field's name for error messages.
#[derive(Clone, Copy)]
pub struct Cell<'a> {
    pub name: &'a str,
    pub text: &'a str,
    pub notation: Notation,
}

impl<'a> Cell<'a> {
    pub fn new(name: &'a str, text: &'a str) -> Self {
        Self { name, text, notation: Notation::Plain }
    }

    pub fn describe_error(self, expected: impl std::fmt::Display) -> String {
        format!("{} is {}; expected {expected}", self.name, quote_text(self.text))
    }

    fn describe_ambiguity(self, decimal: f64, grouped: f64) -> String {
        format!(
            "{} is {}, which could be {decimal} or {grouped}; save the file comma-separated, with \
             decimal points and no thousands separators",
            self.name,
            quote_text(self.text)
        )
    }

    /// Returns an error if the text is a number with two readings.
    pub fn check_ambiguity(self) -> Result<(), String> {
        match self.notation.parse_number(self.text) {
            Reading::Ambiguous { decimal, grouped } => {
                Err(self.describe_ambiguity(decimal, grouped))
            }
            Reading::Unique(_) | Reading::Invalid => Ok(()),
        }
    }

    pub fn parse_number(self) -> Result<f64, String> {
        match self.notation.parse_number(self.text) {
            Reading::Unique(number) => Ok(number),
            Reading::Ambiguous { decimal, grouped } => {
                Err(self.describe_ambiguity(decimal, grouped))
            }
            Reading::Invalid => Err(self.describe_error("a number without a unit, such as -12.5")),
        }
    }

    /// Parses a number in `-max..=max`.
    pub fn parse_magnitude(self, max: f64) -> Result<f64, String> {
        let number = Some(self.parse_number()?).filter(|number| number.abs() <= max);
        number.ok_or_else(|| self.describe_error(format!("-{max} to {max}")))
    }

    /// Parses an integer in `0..=max`, which may be written as `12.0`, `1e+05` or `1,250`. `max`
    /// must be exact as an `f64`.
    pub fn parse_integer(self, max: u64) -> Result<u64, String> {
        // Programs rarely write an integer as `5.000`, and many locales write 5000 so.
        let notation = match self.notation {
            Notation::Plain if self.text.ends_with(".000") => Notation::Unknown,
            Notation::Plain => Notation::DecimalPoint,
            notation => notation,
        };
        let number = match notation.parse_number(self.text) {
            Reading::Ambiguous { decimal, grouped } if decimal.fract() == 0.0 => {
                return Err(self.describe_ambiguity(decimal, grouped));
            }
            Reading::Unique(number) | Reading::Ambiguous { grouped: number, .. } => Some(number),
            Reading::Invalid => None,
        };
        let number = number.filter(|it| it.fract() == 0.0 && (0.0..=max as f64).contains(it));
        let expected = || self.describe_error(format!("an integer from 0 to {max}"));
        number.map(|number| number as u64).ok_or_else(expected)
    }

    /// Parses a column of yes and no. An empty cell is no.
    pub fn parse_flag(self) -> Result<bool, String> {
        let names = [
            ("yes", true),
            ("no", false),
            ("true", true),
            ("false", false),
            ("1", true),
            ("0", false),
        ];
        if self.text.is_empty() { Ok(false) } else { self.parse_choice(&names) }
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
