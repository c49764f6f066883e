//! The name of a batch, and the payment ids that follow from it.

use std::collections::BTreeSet;
use std::str::FromStr;

use crate::model::{derive_payment_ids, iter_legacy_payment_ids};
use meshpay_protocol::limits::MAX_MEMO_BYTES;
use meshpay_protocol::{NodeKey, PaymentId};
use unicode_properties::{GeneralCategoryGroup, UnicodeGeneralCategory};

use crate::names::fold_name;

/// These change a name's meaning, but not its payment ids.
const IGNORED_SYMBOLS: &str = "$%+<=>^|~";

/// One spelling of a name. Letter case, the kind of space or punctuation between words and the
/// encoding of accents do not distinguish two names.
#[derive(Clone)]
pub struct BatchName(String);

impl FromStr for BatchName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let name = Self(text.trim().to_owned());
        let is_valid = !name.to_canonical_slug().is_empty() && name.0.len() <= MAX_MEMO_BYTES;
        is_valid
            .then_some(name)
            .ok_or(format!("expected a letter or a digit, and at most {MAX_MEMO_BYTES} bytes"))
    }
}

impl std::fmt::Display for BatchName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl BatchName {
    /// Returns the words of this spelling in lower case, joined by hyphens. Stored payment ids
    /// depend on it, so it must not change.
    pub fn to_slug(&self) -> String {
        let words = self
            .0
            .split(|it: char| it.is_whitespace() || it.is_ascii_punctuation() || it.is_control());
        words.filter(|word| !word.is_empty()).collect::<Vec<_>>().join("-").to_lowercase()
    }

    /// Returns the slug that all spellings of this name share.
    pub fn to_canonical_slug(&self) -> String {
        self.to_canonical().to_slug()
    }

    /// Returns the canonical slug without its hyphens. "Week 1" and "Week1" share it, but not their payment ids.
    pub fn to_compact_slug(&self) -> String {
        self.to_canonical_slug().replace('-', "")
    }

    /// Returns the names that have one word boundary more or less, or none. A recipient's records hold only ids, and
    /// all names with the same compact slug are too many to try.
    pub fn list_boundary_variants(&self) -> Vec<Self> {
        let slug = self.to_canonical_slug();
        let variants = slug.char_indices().map(|(index, character)| match character {
            '-' => format!("{}{}", &slug[..index], &slug[index + 1..]),
            _ => format!("{}-{}", &slug[..index], &slug[index..]),
        });
        let variants = variants.chain([self.to_compact_slug()]).map(Self);
        variants.filter(|name| name.to_slug() != slug).collect()
    }

    /// Returns the name in double quotes, as a POSIX shell reads it.
    pub fn to_quoted(&self) -> String {
        let escape = |it: char| "\"\\$`".contains(it).then_some('\\').into_iter().chain([it]);
        format!("\"{}\"", String::from_iter(self.0.chars().flat_map(escape)))
    }

    fn to_canonical(&self) -> Self {
        let is_punctuation =
            |it: char| it.general_category_group() == GeneralCategoryGroup::Punctuation;
        Self(fold_name(&self.0).replace(is_punctuation, " "))
    }

    /// Returns the canonical spelling, from which new ids follow, and then the others among `memos`.
    /// Release 0.2 derived the ids from the name as typed, which is also the payments' memo.
    pub fn list_spellings<'a>(&self, memos: impl Iterator<Item = &'a String>) -> Vec<Self> {
        let canonical = self.to_canonical();
        let slug = canonical.to_slug();
        let memos = BTreeSet::from_iter(memos).into_iter().map(|memo| Self(memo.clone()));
        let others = memos
            .chain([self.clone()])
            .filter(|name| name.to_slug() != slug && name.to_canonical_slug() == slug);
        [canonical].into_iter().chain(others).collect()
    }

    /// Returns the name in `memo` if the payment `id` to `payee` is of a batch with this name's ids.
    pub fn match_payment(&self, payee: NodeKey, id: PaymentId, memo: &str) -> Option<Self> {
        let name = Self(memo.to_owned());
        let canonical = name.to_canonical();
        let derives_id = |name: &Self| name.derive_ids(payee, 0)[0].to_retry(0) == id.to_retry(0);
        (canonical.to_slug() == self.to_canonical_slug()
            && (derives_id(&canonical) || derives_id(&name)))
        .then_some(name)
    }

    /// Whether the names differ in a symbol, or in the punctuation within a number.
    pub fn differs_in_symbols(&self, other: &Self) -> bool {
        self.list_significant_characters() != other.list_significant_characters()
    }

    fn list_significant_characters(&self) -> Vec<char> {
        let characters = Vec::from_iter(format!(" {} ", fold_name(&self.0)).chars());
        let is_significant = |window: &&[char]| {
            window[1].is_alphanumeric()
                || IGNORED_SYMBOLS.contains(window[1])
                || window[0].is_numeric() && window[2].is_numeric()
        };
        characters.windows(3).filter(is_significant).map(|window| window[1]).collect()
    }

    /// Returns the ids that release 0.2 may have paid `payee` with, for this spelling or the canonical one.
    pub fn iter_legacy_ids(&self, payee: NodeKey) -> impl Iterator<Item = PaymentId> {
        let spellings = self.list_spellings(std::iter::empty()).into_iter();
        spellings.flat_map(move |name| iter_legacy_payment_ids("batch", payee, name.to_slug()))
    }

    /// Whether this batch pays `payee` with `id`, in this release or an earlier one, or this name is `id` itself.
    pub fn covers_id(&self, payee: NodeKey, id: PaymentId) -> bool {
        let mut spellings = self.list_spellings(std::iter::empty()).into_iter();
        spellings.any(|name| name.derive_ids(payee, 0)[0].to_retry(0) == id.to_retry(0))
            || self.0.parse::<PaymentId>().is_ok_and(|it| it == id)
            || self.iter_legacy_ids(payee).any(|it| it == id)
    }

    /// Whether `id` is this batch's first attempt to pay `payee`, or this name is `id` itself.
    pub fn is_first_id(&self, payee: NodeKey, id: PaymentId) -> bool {
        let mut spellings = self.list_spellings(std::iter::empty()).into_iter();
        spellings.any(|name| name.derive_ids(payee, 0)[0] == id)
            || self.0.parse::<PaymentId>().is_ok_and(|it| it == id)
    }

    pub fn derive_ids(&self, payee: NodeKey, failure_count: u64) -> [PaymentId; 2] {
        derive_payment_ids("batch", payee, failure_count, &self.to_slug())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn derive_canonical_id(name: &str) -> String {
        let name = name.parse::<BatchName>().unwrap();
        name.list_spellings([].iter())[0].derive_ids(NodeKey([7; 32]), 1)[1].to_string()
    }

    #[test]
    fn payment_ids_are_those_of_the_first_release() {
        for name in ["January water", " january-WATER! ", "January\u{a0}– wa\u{ad}ter…"] {
            assert_eq!(derive_canonical_id(name), "0f83bd86f3217068a6276913b9cb1d67");
        }
    }

    #[test]
    fn symbols_and_punctuation_in_numbers_are_no_spelling_variant() {
        for (first, second, is_different) in [
            ("Children <5", "Children >5", true),
            ("Age 60", "Age 60+", true),
            ("Week 1.2", "Week 1-2", true),
            ("Children <5", "children < 5!", false),
            ("«Luciaʼs café» 1", "LUCIA´S CAFÉ\u{2212}1", false),
        ] {
            let [first_name, second_name] = [first, second].map(|it| BatchName(it.into()));
            assert_eq!(first_name.differs_in_symbols(&second_name), is_different, "{first}");
        }
    }

    #[test]
    fn only_letters_digits_and_symbols_distinguish_names() {
        for name in ["Lucia’s cafe\u{301} １", "LUCIA´S CAFÉ\u{2212}1", "«Luciaʼs café» 1"]
        {
            assert_eq!(derive_canonical_id(name), derive_canonical_id("Lucia's café 1"), "{name}");
        }
        assert_eq!(derive_canonical_id("Straße 1"), derive_canonical_id("STRASSE 1"));
        for [first, second] in [["week 1", "week 2"], ["💧 1", "🍞 1"], ["काम", "कम"]]
        {
            assert_ne!(derive_canonical_id(first), derive_canonical_id(second));
        }
    }
}
