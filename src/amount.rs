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
/// drop the decimals of `25.00`. A currency's symbol or code is ignored, and a subunit's refused.
pub fn parse_spreadsheet_amount(text: &str) -> Result<u64, String> {
    let (currency, number) = split_currency(text);
    let number = normalize_number(number);
    if !currency.is_empty() && number.starts_with(['.', ',']) {
        return Err(format!(
            "the mark could belong to {currency}, or start the decimals; write {} or 0{number}",
            number[1..].trim()
        ));
    }
    let digits = convert_units_to_cents(&number);
    if digits.is_none()
        && let Some(mark) = number.chars().find(|it| ['.', ','].contains(it))
        && let Some(whole) = convert_units_to_cents(&format!("{}.", number.replace(mark, " ")))
    {
        // Only a mark that is repeated cannot be the decimal one.
        return match number.matches(mark).count() {
            1 => Err(format!(
                "the mark could start decimals or thousands; write {} or at most two decimals",
                number.replace(mark, "")
            )),
            _ => parse_cents(Some(whole), "expected digits between the marks"),
        };
    }
    parse_cents(digits, "expected whole units with at most two decimals, such as 1250 or 12.50")
}

/// Splits `text` into the currency before or after its number, which may be empty, and the rest.
pub fn split_currency(text: &str) -> (&str, &str) {
    let is_label = |character: char| character.is_alphabetic() || is_currency_symbol(character);
    let text = text.trim();
    let (prefix, after_prefix) =
        text.split_at(text.len() - text.trim_start_matches(is_label).len());
    let (before_suffix, suffix) = text.split_at(text.trim_end_matches(is_label).len());
    let candidates = [(prefix, after_prefix), (suffix, before_suffix)];
    candidates.into_iter().find(|(label, _)| is_currency(label)).unwrap_or(("", text))
}

/// Whether `text` is an ISO 4217 code in upper case, or a symbol such as `€` or `US$`.
pub fn is_currency(text: &str) -> bool {
    let mut symbols = text.trim_start_matches(|it: char| it.is_ascii_uppercase()).chars();
    let is_symbol = match (symbols.next(), symbols.next()) {
        // `K€` and `M€` are multiples, so only the dollar sign takes a country's letters.
        (Some(symbol), None) => {
            symbol == '$' && !["K$", "M$"].contains(&text)
                || is_currency_symbol(symbol) && text.len() == symbol.len_utf8()
        }
        _ => false,
    };
    is_symbol || iso_currency::Currency::from_code(text).is_some()
}

/// Whether `character` names a currency's main unit, unlike the signs of cent, mill and penny.
fn is_currency_symbol(character: char) -> bool {
    character.general_category() == GeneralCategory::CurrencySymbol && !"¢￠₥₰".contains(character)
}

/// Whether `left,right` may be one amount, in which the comma marks decimals or thousands. Words or
/// signs may follow it, but no other number, as in a date.
pub fn is_split_number(left: &str, right: &str) -> bool {
    let right = right.trim_start();
    let rest = right.trim_start_matches(|it: char| it.is_numeric() || it == '.');
    let digits = right[..right.len() - rest.len()].trim_end_matches('.');
    let joined = format!("{},{digits}", left.trim());
    digits.starts_with(char::is_numeric)
        && !rest.contains(char::is_numeric)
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

    #[test]
    fn currency_beside_a_spreadsheet_amount_does_not_change_it() {
        for text in ["$12.50", "12,50 €", "KES 12.50", "12.50USD", "US$ 12.5", "₹12.50"] {
            assert_eq!(parse_spreadsheet_amount(text), Ok(1250), "{text:?}");
        }
        assert_eq!(parse_spreadsheet_amount("1,250,000"), Ok(125_000_000));
        assert!(parse_spreadsheet_amount("2.000").unwrap_err().contains("write 2000 or"));
        let ambiguous = ["₹.50", "₨.5", "$ .50", "€,50", "KES.50", "Rs.50", "5K€", "5 M$", "$5€"];
        for text in ambiguous {
            assert!(parse_spreadsheet_amount(text).is_err(), "{text:?}");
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
