//! Names as people type them.

use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategory, GeneralCategoryGroup, UnicodeGeneralCategory};
use unicode_security::skeleton;

/// Removes the differences that keyboards and editors make between two spellings of one name:
/// letter case, composition of accents, width, spacing, invisible characters, and the style of
/// dashes and quotation marks.
pub fn fold_name(name: &str) -> String {
    use GeneralCategory::{DashPunctuation, FinalPunctuation, Format, InitialPunctuation};
    let characters = name.chars().filter_map(|it| match (it, it.general_category()) {
        ('\u{fe00}'..='\u{fe0f}', _) | (_, Format) => None,
        ('\u{2212}', _) | (_, DashPunctuation) => Some('-'),
        ('"' | '`' | '´' | 'ʻ' | 'ʼ' | '′' | '″' | '‚' | '„', _)
        | (_, InitialPunctuation | FinalPunctuation) => Some('\''),
        _ => Some(it),
    });
    // Upper case in between joins letters such as ß and ss.
    let folded = String::from_iter(characters.nfkc()).to_lowercase().to_uppercase().to_lowercase();
    Vec::from_iter(folded.split_whitespace()).join(" ")
}

/// Whether a reader could take one name for the other. Beyond [`fold_name`], this ignores accents, spaces,
/// punctuation and symbols, and joins the letters that Unicode lists as confusable.
pub(crate) fn are_confusable(first: &str, second: &str) -> bool {
    // Capitals have look-alikes that their small letters lack, and the reverse.
    let list_skeletons = |name: &str| {
        [name, &String::from_iter(skeleton(name))].map(|it| compute_skeleton(&fold_name(it)))
    };
    let mut pairs = list_skeletons(first).into_iter().zip(list_skeletons(second));
    fold_name(first) == fold_name(second) || pairs.any(|(a, b)| a == b && !a.is_empty())
}

fn compute_skeleton(folded_name: &str) -> String {
    const HANGUL_FILLERS: [char; 2] = ['\u{115f}', '\u{1160}'];
    /// In the scripts from Devanagari on, a mark can be a vowel. On earlier letters it is an accent.
    const FIRST_SYLLABIC_LETTER: char = '\u{900}';
    let mut letters = String::new();
    for letter in skeleton(folded_name).flat_map(char::to_lowercase) {
        let is_mark = letter.general_category_group() == GeneralCategoryGroup::Mark
            || letter.general_category() == GeneralCategory::ModifierLetter;
        let is_accent = is_mark && letters.chars().next_back() < Some(FIRST_SYLLABIC_LETTER);
        if letter.is_alphanumeric() && !is_accent && !HANGUL_FILLERS.contains(&letter) {
            // The capital of i looks like l.
            letters.push(if letter == 'i' { 'l' } else { letter });
        }
    }
    letters
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_look_alike_are_confusable() {
        for name in [
            "Ali  Water",
            "AliWater",
            "ALI WATER",
            "AIi Water",
            "A1i Water",
            "Alí Water",
            "Ali-Water.",
            "Ali Water\u{650}",
            "Ali\u{363} Water\u{640}",
            "Ali Water ✓",
            "Ali Water\u{3164}",
            "Ali\u{200d} Water\u{2800}",
            "\u{410}li W\u{430}t\u{435}r",
            "Ａli Water",
        ] {
            assert!(
                are_confusable(name, "Ali Water") && are_confusable("Ali Water", name),
                "{name}"
            );
        }
        assert!(are_confusable("💧\u{fe0f}", "💧"));
    }

    #[test]
    fn names_that_differ_in_a_letter_or_a_digit_are_not_confusable() {
        for [first, second] in [
            ["Ali Water", "Ana Water"],
            ["Stall 1", "Stall 2"],
            ["Stall 1", "Stall 11"],
            ["राम", "रमा"],
            ["💧", "🍞"],
        ] {
            assert!(!are_confusable(first, second), "{first} and {second}");
        }
    }
}
