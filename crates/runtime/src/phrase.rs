//! The recovery phrase: the identity key as words.

use bip39::Mnemonic;
use zeroize::Zeroizing;

use crate::Seed;

/// Returns the 24 words that encode `seed` (BIP 39, English).
pub fn encode_recovery_phrase(seed: &[u8; 32]) -> Zeroizing<String> {
    let mnemonic = Mnemonic::from_entropy(seed).expect("32 bytes are valid BIP 39 entropy");
    Zeroizing::new(mnemonic.to_string())
}

/// Why a text is not a recovery phrase. No variant holds a word of the phrase.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PhraseError {
    /// The phrase does not have 24 words.
    #[error("the recovery phrase has {0} words, expected 24")]
    WordCount(usize),
    /// The word at this position, counted from 1, is not in the word list.
    #[error("word {0} of the recovery phrase is not in the BIP 39 English word list")]
    UnknownWord(usize),
    /// The checksum does not match.
    #[error("the checksum of the recovery phrase does not match: a word is wrong or out of order")]
    Checksum,
}

/// The inverse of [`encode_recovery_phrase`]. Case, white space, punctuation and the numbers of
/// a list are ignored, and a word may be cut after its fourth letter.
pub fn decode_recovery_phrase(phrase: &str) -> Result<Seed, PhraseError> {
    let is_separator =
        |it: char| it.is_ascii_digit() || it.is_ascii_punctuation() || it == '\u{feff}';
    let phrase = Zeroizing::new(phrase.replace(is_separator, " "));
    let word_count = phrase.split_whitespace().count();
    if word_count != 24 {
        return Err(PhraseError::WordCount(word_count));
    }
    let phrase = Zeroizing::new(phrase.to_lowercase());
    let words: Vec<&str> = phrase.split_whitespace().map(complete_word).collect();
    let phrase = Zeroizing::new(words.join(" "));
    let mnemonic =
        Mnemonic::parse_in_normalized(bip39::Language::English, &phrase).map_err(|error| {
            match error {
                bip39::Error::UnknownWord(index) => PhraseError::UnknownWord(index + 1),
                _ => PhraseError::Checksum,
            }
        })?;
    let mut seed = Seed::default();
    seed.copy_from_slice(&Zeroizing::new(mnemonic.to_entropy()));
    Ok(seed)
}

/// Returns the word of the list that starts with `prefix`, or else `prefix`. Four letters are unique.
fn complete_word(prefix: &str) -> &str {
    let mut words = bip39::Language::English.word_list().iter();
    words.find(|word| prefix.len() >= 4 && word.starts_with(prefix)).map_or(prefix, |word| word)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn phrase_errors_name_the_cause() {
        let phrase = encode_recovery_phrase(&std::array::from_fn(|index| index as u8));
        let mut words: Vec<&str> = phrase.split(' ').collect();
        assert_eq!(decode_recovery_phrase(&words[1..].join(" ")), Err(PhraseError::WordCount(23)));
        words.swap(0, 1);
        assert_eq!(decode_recovery_phrase(&words.join(" ")), Err(PhraseError::Checksum));
        words[4] = "meshpay";
        assert_eq!(decode_recovery_phrase(&words.join(" ")), Err(PhraseError::UnknownWord(5)));
    }

    proptest! {
        #![proptest_config(crate::get_proptest_config())]

        #[test]
        fn phrase_round_trips_in_any_case_and_spacing(seed: [u8; 32]) {
            let phrase = encode_recovery_phrase(&seed).to_uppercase().replace(' ', ",\r\n12. ");
            prop_assert_eq!(*decode_recovery_phrase(&phrase).unwrap(), seed);
        }

        #[test]
        fn four_letters_of_each_word_suffice(seed: [u8; 32]) {
            let phrase = encode_recovery_phrase(&seed);
            let prefixes: Vec<_> = phrase.split(' ').map(|word| format!("{word:.4}")).collect();
            prop_assert_eq!(*decode_recovery_phrase(&prefixes.join(" ")).unwrap(), seed);
        }

        #[test]
        fn unknown_words_are_rejected(phrase in r"([^\s!-~\u{212a}\u{feff}]{1,9} ){24}") {
            prop_assert_eq!(decode_recovery_phrase(&phrase), Err(PhraseError::UnknownWord(1)));
        }
    }
}
