//! The name that a payee puts on its invoices and its address. A named text wraps an ordinary one:
//! the version, the name's length, the name, and the other text's data. Nobody signs the name, and
//! it reaches no payment, so anyone can claim any name.

use bech32::Bech32m;
use bech32::primitives::decode::CheckedHrpstring;

use super::{MAX_DATA_BYTES, MAX_TEXT_LENGTH, NAMED_VERSION, TextError, normalize_text, require};

/// The longest name, in bytes of UTF-8.
pub const MAX_NAME_BYTES: usize = 40;
/// The longest text form with a name, in characters.
pub const MAX_NAMED_TEXT_LENGTH: usize =
    ((MAX_DATA_BYTES + 2 + MAX_NAME_BYTES) * 8).div_ceil(5) + 10;
// The longest text without a name needs a QR code of version 11, which holds 468 characters.
const _: () = assert!(MAX_NAMED_TEXT_LENGTH <= 468);

/// A name that is short, on one line, and cannot reorder the text around it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PayeeName(String);

impl PayeeName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// Whether `character` is invisible or sets the direction. The joiners, which scripts need, are not.
fn is_formatting(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{feff}')
        || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2060}'..='\u{206f}')
}

impl std::str::FromStr for PayeeName {
    type Err = TextError;

    fn from_str(name: &str) -> Result<Self, TextError> {
        let name = name.trim();
        require(
            (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(is_formatting),
            "name",
        )?;
        Ok(Self(name.to_owned()))
    }
}

/// Returns `text`, an invoice or an address without a name, with `name` on it.
pub fn attach_name(text: &str, name: &PayeeName) -> Result<String, TextError> {
    let checked = CheckedHrpstring::new::<Bech32m>(text).map_err(|_| TextError::Checksum)?;
    let header = [NAMED_VERSION, name.0.len() as u8];
    let data = Vec::from_iter(header.into_iter().chain(name.0.bytes()).chain(checked.byte_iter()));
    bech32::encode::<Bech32m>(checked.hrp(), &data).map_err(|_| TextError::TooLong(text.len()))
}

/// Returns the name on `text`, if it has one, and `text` without it. The latter is not validated.
pub fn split_name(text: &str) -> Result<(Option<PayeeName>, String), TextError> {
    let text = normalize_text(text);
    if text.len() > MAX_NAMED_TEXT_LENGTH {
        return Err(TextError::TooLong(text.len()));
    }
    let checked = match CheckedHrpstring::new::<Bech32m>(&text) {
        Ok(checked) => checked,
        // The parser of the text without a name would blame its length.
        Err(_) if text.len() > MAX_TEXT_LENGTH => return Err(TextError::Checksum),
        Err(_) => return Ok((None, text)),
    };
    let data = Vec::from_iter(checked.byte_iter());
    let [NAMED_VERSION, byte_count, rest @ ..] = &data[..] else { return Ok((None, text)) };
    let (name, inner_data) = rest
        .split_at_checked(usize::from(*byte_count))
        .and_then(|(name, inner_data)| Some((str::from_utf8(name).ok()?, inner_data)))
        .ok_or(TextError::InvalidField("name"))?;
    let name = name.parse()?;
    let inner_text = bech32::encode::<Bech32m>(checked.hrp(), inner_data)
        .map_err(|_| TextError::TooLong(text.len()))?;
    let is_canonical = attach_name(&inner_text, &name)?.eq_ignore_ascii_case(&text);
    if is_canonical { Ok((Some(name), inner_text)) } else { Err(TextError::NotCanonical) }
}

#[cfg(test)]
mod tests {
    use meshpay_base::{NodeKind, Timestamp};

    use super::*;
    use crate::text::{Contact, Invoice, Target};
    use crate::{Amount, Identity, InvoiceId};

    fn create_contact() -> Contact {
        let key = Identity::from_seed(&[1; 32]).key();
        Contact { key, kind: NodeKind::Phone, locator: Vec::new(), hints: Vec::new() }
    }

    #[test]
    fn longest_name_fits_on_the_longest_invoice() {
        let mut invoice = Invoice {
            payee: create_contact(),
            id: InvoiceId([2; 8]),
            amount: Amount(3),
            expires_at: Timestamp(4),
            memo: String::new(),
            original: Some(InvoiceId([5; 8])),
        };
        invoice.payee.hints = vec![6; invoice.get_hint_capacity()];
        let name: PayeeName = "ñ".repeat(MAX_NAME_BYTES / 2).parse().unwrap();
        let text = attach_name(&invoice.to_string(), &name).unwrap();
        assert_eq!(text.len(), MAX_NAMED_TEXT_LENGTH);
        assert_eq!(split_name(&text.to_uppercase()).unwrap().0, Some(name));
        assert_eq!(text.parse(), Ok(Target::Invoice(invoice)));
        assert_eq!(text[..text.len() - 1].parse::<Target>(), Err(TextError::Checksum));
    }

    #[test]
    fn address_has_at_most_one_name() {
        let (text, name) = (create_contact().to_string(), "Well".parse().unwrap());
        assert_eq!(split_name(&text), Ok((None, text.clone())));
        let named_text = attach_name(&text, &name).unwrap();
        assert_eq!(named_text.parse(), Ok(create_contact()));
        assert!(attach_name(&named_text, &name).unwrap().parse::<Contact>().is_err());
    }

    #[test]
    fn text_with_an_unprintable_name_is_rejected() {
        for name in ["", "a\nb", "a\u{202e}b", "\u{1b}[2J", &"x".repeat(MAX_NAME_BYTES + 1)] {
            let text = attach_name(&create_contact().to_string(), &PayeeName(name.into())).unwrap();
            assert_eq!(text.parse::<Contact>(), Err(TextError::InvalidField("name")), "{name:?}");
        }
    }
}
