//! Amounts as people type them.

use meshpay_protocol::Amount;
use meshpay_runtime::model::format_amount;
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

/// Parses `2.50`, `2,5`, `.50`, `2.`, `1,250.00` or `250c`, in the digits of any script, into
/// cents. Any other bare number than `0` is refused: a reader could take it for either unit, and
/// the two differ by a factor of 100.
pub fn parse_amount(text: &str) -> Result<u64, String> {
    let text = normalize_number(text);
    let digits = match text.strip_suffix('c') {
        Some(cents) => Some(cents.to_owned()),
        None if text == "0" || text.contains(['.', ',']) => convert_units_to_cents(&text),
        None => None,
    };
    parse_cents(digits, "expected decimals, as in 2.50, or cents, as in 250c")
}

/// Parses a spreadsheet's cell into cents. A bare number is in whole units, because spreadsheets
/// drop the decimals of `25.00`. The symbol of a currency is ignored, and that of a subunit refused.
pub fn parse_spreadsheet_amount(text: &str) -> Result<u64, String> {
    let digits = convert_units_to_cents(&normalize_number(text.trim_matches(is_currency_symbol)));
    parse_cents(digits, "expected whole units with at most two decimals, such as 1250 or 12.50")
}

/// Whether `character` names a currency's main unit, unlike the signs of cent, mill and penny.
pub fn is_currency_symbol(character: char) -> bool {
    character.general_category() == GeneralCategory::CurrencySymbol && !"¢￠₥₰".contains(character)
}

/// Whether `left,right` starts with one number, in which the comma marks decimals or thousands.
pub fn is_split_number(left: &str, right: &str) -> bool {
    let mut words = right.trim_start().split(|it: char| !it.is_numeric() && it != '.');
    let right = words.next().unwrap_or_default().trim_end_matches('.');
    let joined = format!("{},{right}", left.trim());
    right.starts_with(char::is_numeric)
        && [&joined, &format!("{joined}.")].iter().any(|it| parse_spreadsheet_amount(it).is_ok())
}

fn parse_cents(digits: Option<String>, expectation: &str) -> Result<u64, String> {
    let digits = digits.filter(|it| is_digits(it) && !it.is_empty()).ok_or(expectation)?;
    let cents = digits.parse().ok().filter(|&cents| cents <= Amount::MAX.0);
    cents.ok_or_else(|| format!("the largest amount is {}", format_amount(Amount::MAX.0)))
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Maps digits and separators to ASCII. Separators that only group digits become a space.
fn normalize_number(text: &str) -> String {
    let is_digit = |code: &u32| {
        char::from_u32(*code)
            .is_some_and(|it| it.general_category() == GeneralCategory::DecimalNumber)
    };
    let normalize = |character: char| match character {
        '\u{66b}' | '\u{ff0e}' | '\u{3002}' => '.',
        '\u{60c}' | '\u{ff0c}' => ',',
        '\'' | '\u{2019}' | '\u{66c}' => ' ',
        _ if character.is_whitespace() => ' ',
        // Unicode encodes the digits of each script as consecutive code points from 0 to 9.
        _ => match (0..=u32::from(character)).rev().take_while(is_digit).count() {
            0 => character,
            count => char::from(b'0' + ((count - 1) % 10) as u8),
        },
    };
    text.trim().chars().map(normalize).collect()
}

/// Returns the digits of the cents. Three digits after the last `.` or `,` are refused, because
/// they could be decimals or a group.
fn convert_units_to_cents(text: &str) -> Option<String> {
    let (units, fraction) = text.rsplit_once(['.', ',']).unwrap_or((text, ""));
    let decimal_separator = text[units.len()..].chars().next();
    let group_separator = units.chars().find(|&it| ['.', ',', ' '].contains(&it));
    let groups: Vec<&str> = units.split(|it| Some(it) == group_separator).collect();
    let is_grouping_valid = match &groups[..] {
        [first, middle @ .., last] => {
            // Indian notation has groups of two before the last.
            group_separator != decimal_separator
                && (1..=3).contains(&first.len())
                && middle.iter().all(|group| (2..=3).contains(&group.len()))
                && last.len() == 3
        }
        _ => true,
    };
    let has_digit = !units.is_empty() || !fraction.is_empty();
    (is_grouping_valid && has_digit && fraction.len() <= 2)
        .then(|| format!("{}{fraction:0<2}", groups.concat()))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn ambiguous_and_malformed_amounts_are_refused() {
        let too_large = ["10000000000.01", "99999999999999999999c"];
        let ambiguous = ["250", "2.500", "2,500", "1,2.5", "1.234.56", "1 2.50", "1,234 567.00"];
        let malformed = ["", ".", "-1.00", "+1c", "c", "2.5c", "1.é", "½.00", "².00", "1e2.0"];
        for text in too_large.into_iter().chain(ambiguous).chain(malformed) {
            assert!(parse_amount(text).is_err(), "{text:?}");
        }
    }

    #[test]
    fn amounts_are_read_as_people_type_them() {
        for (texts, expected_cents) in [
            (&["2.5", "2,5", " 2,50 ", "٢٫٥٠", "۲.۵", "२.५०", "２．５０", "২৫০c", "𝟚.𝟝"][..], 250),
            (&[".50", ",5", "0.5"], 50),
            (&["2.", "2,"], 200),
            (&["1,234.50", "1.234,50", "1\u{202f}234,5", "1'234.50"], 123_450),
            (&["1,23,456.00"], 12_345_600),
        ] {
            for text in texts {
                assert_eq!(parse_amount(text), Ok(expected_cents), "{text:?}");
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn both_forms_round_trip(cents in prop_oneof![0..200_u64, 0..=Amount::MAX.0]) {
            prop_assert_eq!(parse_amount(&format_amount(cents)), Ok(cents));
            prop_assert_eq!(parse_amount(&format!("{cents}c")), Ok(cents));
        }

        #[test]
        fn accepted_text_has_its_decimal_value(text in "[0-9.c+é -]{0,6}") {
            if let Ok(cents) = parse_amount(&text) {
                let units: f64 = text.replace('c', "e-2").replace(' ', "").parse().unwrap();
                prop_assert_eq!((units * 100.0).round() as u64, cents);
            }
        }
    }
}
