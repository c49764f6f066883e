//! Names as people type them.

use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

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
