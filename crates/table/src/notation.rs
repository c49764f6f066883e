//! Numbers as spreadsheets write them: with a decimal point or comma, and thousands separators.
//!
//! Most numbers are valid in only one of the two notations. Only the forms `1.234` and `1,234` are
//! valid in both with different values, and only they depend on the file's [`Notation`].

/// Thousands separators that are never a decimal mark: spaces and apostrophes.
const GROUP_SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];
const MINUS_SIGNS: [char; 2] = ['-', '\u{2212}'];

/// What is known of a file's decimal mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notation {
    /// Other numbers of the file show that it is the point.
    DecimalPoint,
    /// Other numbers of the file show that it is the comma.
    DecimalComma,
    /// No number shows it. A point is taken as one, as programs write it.
    Plain,
    /// No number shows it, and the delimiter is that of the locales with a decimal comma.
    Unknown,
}

/// The result of parsing a number.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reading {
    Invalid,
    Unique(f64),
    /// The values if the mark is a decimal mark, and if it is a thousands separator.
    Ambiguous {
        decimal: f64,
        grouped: f64,
    },
}

impl Notation {
    /// Returns the notation of a file with `delimiter` whose numbers are not examined.
    pub fn from_delimiter(delimiter: u8) -> Self {
        if delimiter == b';' { Self::Unknown } else { Self::Plain }
    }

    /// Returns the only notation in which `text` is a number, if there is one.
    pub fn from_example(text: &str) -> Option<Self> {
        match text.contains(['.', ',']).then(|| parse_both_notations(text))? {
            (Some(_), None) => Some(Self::DecimalPoint),
            (None, Some(_)) => Some(Self::DecimalComma),
            _ => None,
        }
    }

    pub fn parse_number(self, text: &str) -> Reading {
        if (matches!(self, Self::Plain | Self::DecimalPoint) || !text.contains('.'))
            && let Some(number) = parse_finite(text)
        {
            return Reading::Unique(number);
        }
        match (parse_both_notations(text), self) {
            ((None, None), _) => Reading::Invalid,
            ((Some(number), None) | (None, Some(number)), _)
            | ((Some(number), _), Self::DecimalPoint)
            | ((_, Some(number)), Self::DecimalComma) => Reading::Unique(number),
            ((Some(decimal), Some(grouped)), _) if text.contains('.') => {
                Reading::Ambiguous { decimal, grouped }
            }
            ((Some(grouped), Some(decimal)), _) if text.contains(',') => {
                Reading::Ambiguous { decimal, grouped }
            }
            ((Some(number), Some(_)), _) => Reading::Unique(number),
        }
    }
}

fn parse_finite(text: &str) -> Option<f64> {
    text.parse().ok().filter(|number: &f64| number.is_finite())
}

/// Returns the values of `text` with a decimal point, and with a decimal comma.
fn parse_both_notations(text: &str) -> (Option<f64>, Option<f64>) {
    (parse_with_marks(text, '.', ','), parse_with_marks(text, ',', '.'))
}

fn parse_with_marks(text: &str, decimal_mark: char, group_mark: char) -> Option<f64> {
    let (sign, magnitude) = text.strip_prefix(MINUS_SIGNS).map_or(("", text), |rest| ("-", rest));
    let (whole, fraction) = magnitude.split_once(decimal_mark).unwrap_or((magnitude, ""));
    let is_separator = |character| character == group_mark || GROUP_SEPARATORS.contains(&character);
    if let Some((first, rest)) = whole.split_once(is_separator) {
        let has_valid_groups = (1..=3).contains(&first.len())
            && !first.starts_with('0')
            && rest.split(is_separator).all(|group| group.len() == 3);
        if !has_valid_groups {
            return None;
        }
    }
    parse_finite(&[sign, &whole.replace(is_separator, ""), ".", fraction].concat())
}

#[cfg(test)]
mod tests {
    use super::Notation::*;
    use super::*;

    #[test]
    fn unambiguous_numbers_do_not_depend_on_the_notation() {
        let valid = [
            ("10,5", 10.5),
            ("10.5", 10.5),
            ("0,125", 0.125),
            ("1030.125", 1030.125),
            ("1,234.5", 1234.5),
            ("1.234,5", 1234.5),
            ("1.234.567", 1_234_567.0),
            ("5\u{a0}000", 5000.0),
            ("\u{2212}7,25", -7.25),
            ("1,5E+03", 1500.0),
        ];
        let invalid = ["", "-", ",", "1,23,4", "12 34", "1,2.3", "--1", "NaN", "inf", "5 s"];
        for notation in [DecimalPoint, DecimalComma, Plain, Unknown] {
            for (text, expected) in valid {
                assert_eq!(notation.parse_number(text), Reading::Unique(expected), "{text}");
            }
            for text in invalid {
                assert_eq!(notation.parse_number(text), Reading::Invalid, "{text}");
            }
        }
    }

    #[test]
    fn notation_decides_a_mark_before_three_digits() {
        let (decimal, grouped) = (Reading::Unique(1.25), Reading::Unique(1250.0));
        let ambiguous = Reading::Ambiguous { decimal: 1.25, grouped: 1250.0 };
        for (notation, expected) in [
            (DecimalPoint, [decimal, grouped]),
            (DecimalComma, [grouped, decimal]),
            (Plain, [decimal, ambiguous]),
            (Unknown, [ambiguous, ambiguous]),
        ] {
            assert_eq!(["1.250", "1,250"].map(|text| notation.parse_number(text)), expected);
        }
    }
}
