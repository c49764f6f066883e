//! Amounts on the command line.

use meshpay_daemon::model::format_amount;
use meshpay_protocol::Amount;

/// Parses `2.50`, `2,5` or `250c` into cents. Any other bare number than `0` is refused: a reader
/// could take it for either unit, and the two differ by a factor of 100.
pub fn parse_amount(text: &str) -> Result<u64, String> {
    let digits = match (text.split_once(['.', ',']), text.strip_suffix('c')) {
        (Some((units, cents)), _) if !units.is_empty() && (1..=2).contains(&cents.len()) => {
            format!("{units}{cents:0<2}")
        }
        (None, Some(cents)) => cents.to_owned(),
        _ if text == "0" => text.to_owned(),
        _ => String::new(),
    };
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err("expected decimals, as in 2.50, or cents, as in 250c".to_owned());
    }
    let cents = digits.parse().ok().filter(|&cents| cents <= Amount::MAX.0);
    cents.ok_or_else(|| format!("the largest amount is {}", format_amount(Amount::MAX.0)))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn ambiguous_and_malformed_amounts_are_refused() {
        let too_large = ["10000000000.01", "99999999999999999999c"];
        let malformed =
            ["", "250", "2.", "2.500", ".50", "2,500", "1,2.5", "-1.00", "+1c", "c", "2.5c", "1.é"];
        for text in too_large.into_iter().chain(malformed) {
            assert!(parse_amount(text).is_err(), "{text:?}");
        }
    }

    #[test]
    fn one_decimal_and_a_decimal_comma_are_accepted() {
        for text in ["2.5", "2,5", "2,50"] {
            assert_eq!(parse_amount(text), Ok(250));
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
                    let units: f64 = text.replace('c', "e-2").parse().unwrap();
    prop_assert_eq!((units * 100.0).round() as u64, cents);
                }
            }
        }
}
