//! The text forms that people scan, paste and keep: addresses, invoices and receipts. Each is
//! Bech32m over a format version and the encoded value.

mod named;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use meshpay_base::{NodeKind, Timestamp};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::named::{MAX_NAME_BYTES, MAX_NAMED_TEXT_LENGTH, PayeeName, attach_name, split_name};
use crate::amount::Amount;
use crate::codec::{DecodeError, decode_versioned, encode, encode_versioned};
use crate::keys::NodeKey;
use crate::limits::{MAX_LOCATOR_BYTES, MAX_MEMO_BYTES};
use crate::terms::{InvoiceId, Receipt, TermsBlinding};

/// The longest text form without a name, in characters.
pub const MAX_TEXT_LENGTH: usize = 400;

const TEXT_VERSION: u8 = 1;
/// The version of a replacement invoice, which ends with the id of its original.
const REPLACEMENT_VERSION: u8 = 3;
/// The version of a receipt whose terms have a blinding.
const BLINDED_VERSION: u8 = 3;
/// The version of a receipt whose terms have the amount of a part.
const SIZED_PART_VERSION: u8 = 4;
/// The version of a receipt whose terms have a refund token.
const TOKEN_VERSION: u8 = 5;
/// The version of an invoice or an address that starts with its payee's name.
const NAMED_VERSION: u8 = 6;
const URI_SCHEME: &str = "meshpay:";
const ADDRESS_PREFIX: &str = "mpa";
const INVOICE_PREFIX: &str = "mpi";
const RECEIPT_PREFIX: &str = "mpr";
/// What remains of [`MAX_TEXT_LENGTH`] after the prefix, the separator and the checksum.
const MAX_DATA_BYTES: usize = (MAX_TEXT_LENGTH - 10) * 5 / 8;

/// Why a text form was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TextError {
    /// The text exceeds [`MAX_TEXT_LENGTH`].
    #[error("the text has {0} bytes; the limit is {MAX_TEXT_LENGTH}")]
    TooLong(usize),
    /// The text is of another kind.
    #[error("expected {0}")]
    WrongPrefix(&'static str),
    /// A character is invalid, missing or changed.
    #[error("the text is incomplete or mistyped")]
    Checksum,
    /// The checksum matches but the content does not decode.
    #[error(transparent)]
    Content(#[from] DecodeError),
    /// The content decodes, but this release would write it differently.
    #[error("the text is not in its canonical form")]
    NotCanonical,
    /// A field is outside its range.
    #[error("the {0} is invalid")]
    InvalidField(&'static str),
}

/// A static address: what a payer needs to reach a payee.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Contact {
    pub key: NodeKey,
    pub kind: NodeKind,
    /// Where the node was, for the transport. Opaque here; may be empty.
    pub locator: Vec<u8>,
    /// The channels that lead to the node, for the router. Opaque here; may be empty.
    pub hints: Vec<u8>,
}

/// A payee's request for one payment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Invoice {
    pub payee: Contact,
    pub id: InvoiceId,
    pub amount: Amount,
    /// By the payee's clock.
    pub expires_at: Timestamp,
    pub memo: String,
    /// The first invoice of the same sale, if this one replaces another (V15).
    #[serde(skip)]
    pub original: Option<InvoiceId>,
}

/// What a payment is addressed to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    Invoice(Invoice),
    Address(Contact),
}

/// How many bytes of hints fit into the text form of `value`, whose hints are still empty.
pub fn get_hint_capacity<T: Serialize>(value: &T) -> usize {
    // One byte for the format version and one for a longer length prefix.
    MAX_DATA_BYTES.saturating_sub(encode(value).len() + 2)
}

fn format_text<T: Serialize>(
    formatter: &mut std::fmt::Formatter<'_>,
    prefix: &str,
    value: &T,
) -> std::fmt::Result {
    formatter.write_str(&encode_text(prefix, TEXT_VERSION, value).ok_or(std::fmt::Error)?)
}

/// Returns `None` if `value` exceeds the length that Bech32m can protect.
fn encode_text<T: Serialize>(prefix: &str, version: u8, value: &T) -> Option<String> {
    let data = encode_versioned(version, value);
    bech32::encode::<Bech32m>(Hrp::parse_unchecked(prefix), &data).ok()
}

fn strip_prefix<'a>(text: &'a str, prefix: &str) -> Option<&'a str> {
    let (start, rest) = text.split_at_checked(prefix.len())?;
    start.eq_ignore_ascii_case(prefix).then_some(rest)
}

/// Removes the whitespace of a wrapped text, and the URI scheme of a link.
fn normalize_text(text: &str) -> String {
    let text = text.split_whitespace().collect::<String>();
    let link = strip_prefix(&text, URI_SCHEME).map(|rest| rest.trim_matches('/').to_owned());
    link.unwrap_or(text)
}

fn has_prefix(text: &str, prefix: &str) -> bool {
    strip_prefix(&normalize_text(text), prefix).is_some()
}

fn parse_text<T: Serialize + DeserializeOwned>(
    text: &str,
    (prefix, version): (&str, u8),
    expected: &'static str,
) -> Result<T, TextError> {
    let text = &normalize_text(text);
    if text.len() > MAX_TEXT_LENGTH {
        return Err(TextError::TooLong(text.len()));
    }
    if !has_prefix(text, prefix) {
        return Err(TextError::WrongPrefix(expected));
    }
    let checked = CheckedHrpstring::new::<Bech32m>(text).map_err(|_| TextError::Checksum)?;
    if checked.hrp() != Hrp::parse_unchecked(prefix) {
        return Err(TextError::WrongPrefix(expected));
    }
    let value = decode_versioned(version, &checked.byte_iter().collect::<Vec<u8>>())?;
    // Bech32 ignores padding bits and postcard accepts overlong varints. Without this comparison,
    // one receipt could be presented as several.
    let is_canonical =
        encode_text(prefix, version, &value).is_some_and(|own| own.eq_ignore_ascii_case(text));
    if is_canonical { Ok(value) } else { Err(TextError::NotCanonical) }
}

fn require(is_valid: bool, field: &'static str) -> Result<(), TextError> {
    if is_valid { Ok(()) } else { Err(TextError::InvalidField(field)) }
}

impl Contact {
    fn validate(&self) -> Result<(), TextError> {
        require(self.key.is_valid(), "public key")?;
        require(self.locator.len() <= MAX_LOCATOR_BYTES, "locator")
    }
}

impl std::fmt::Display for Contact {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        format_text(formatter, ADDRESS_PREFIX, self)
    }
}

impl std::str::FromStr for Contact {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        let text = &split_name(text)?.1;
        let contact: Self =
            parse_text(text, (ADDRESS_PREFIX, TEXT_VERSION), "an address, which starts with mpa1")?;
        contact.validate()?;
        Ok(contact)
    }
}

impl Invoice {
    /// How many bytes of hints fit into the text form, while the hints are still empty.
    pub fn get_hint_capacity(&self) -> usize {
        get_hint_capacity(self).saturating_sub(self.original.map_or(0, |id| id.0.len()))
    }
}

impl std::fmt::Display for Invoice {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Some(original) = self.original else {
            return format_text(formatter, INVOICE_PREFIX, self);
        };
        let text = encode_text(INVOICE_PREFIX, REPLACEMENT_VERSION, &(self, original));
        formatter.write_str(&text.ok_or(std::fmt::Error)?)
    }
}

impl std::str::FromStr for Invoice {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        const EXPECTED: &str = "an invoice, which starts with mpi1";
        let text = &split_name(text)?.1;
        let invoice: Self = match parse_text(text, (INVOICE_PREFIX, TEXT_VERSION), EXPECTED) {
            Err(TextError::Content(DecodeError::UnsupportedVersion {
                found: REPLACEMENT_VERSION,
                ..
            })) => {
                let (invoice, original) =
                    parse_text(text, (INVOICE_PREFIX, REPLACEMENT_VERSION), EXPECTED)?;
                Self { original: Some(original), ..invoice }
            }
            result => result?,
        };
        invoice.payee.validate()?;
        require((Amount(1)..=Amount::MAX).contains(&invoice.amount), "amount")?;
        require(invoice.memo.len() <= MAX_MEMO_BYTES, "memo")?;
        Ok(invoice)
    }
}

impl std::str::FromStr for Target {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        if has_prefix(text, INVOICE_PREFIX) {
            text.parse().map(Self::Invoice)
        } else if has_prefix(text, ADDRESS_PREFIX) {
            text.parse().map(Self::Address)
        } else {
            Err(TextError::WrongPrefix("an invoice (mpi1...) or an address (mpa1...)"))
        }
    }
}

impl Receipt {
    fn get_text_version(&self) -> u8 {
        match self.terms.blinding {
            _ if self.terms.refund_token.is_some() => TOKEN_VERSION,
            Some(TermsBlinding::SizedPart(..)) => SIZED_PART_VERSION,
            Some(_) => BLINDED_VERSION,
            None => TEXT_VERSION,
        }
    }
}

impl std::fmt::Display for Receipt {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let text = encode_text(RECEIPT_PREFIX, self.get_text_version(), self);
        formatter.write_str(&text.ok_or(std::fmt::Error)?)
    }
}

impl std::str::FromStr for Receipt {
    type Err = TextError;

    /// Parses the receipt; [`Receipt::verify`] checks its signature.
    fn from_str(text: &str) -> Result<Self, TextError> {
        let parse_version = |version| {
            let receipt: Self =
                parse_text(text, (RECEIPT_PREFIX, version), "a receipt, which starts with mpr1")?;
            if receipt.get_text_version() == version {
                Ok(receipt)
            } else {
                Err(TextError::NotCanonical)
            }
        };
        match parse_version(TOKEN_VERSION) {
            Err(TextError::Content(DecodeError::UnsupportedVersion {
                found: version @ (TEXT_VERSION | BLINDED_VERSION | SIZED_PART_VERSION),
                ..
            })) => parse_version(version),
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use bech32::{ByteIterExt, Fe32, Fe32IterExt};

    use super::*;
    use crate::{Identity, PaymentId, SecretHash, Terms};

    const AMOUNT: u8 = 0x7b;

    fn create_receipt() -> Receipt {
        let [payer, payee] = [1, 2].map(|seed| Identity::from_seed(&[seed; 32]));
        let terms = Terms {
            payer: payer.key(),
            payee: payee.key(),
            payment_id: PaymentId([3; 16]),
            invoice_id: None,
            hash: SecretHash([4; 20]),
            amount: Amount(AMOUNT.into()),
            deadline: Timestamp(1_800_000_000),
            blinding: None,
            refund_token: None,
        };
        Receipt::sign(&payee, terms)
    }

    fn parse_groups(groups: Vec<Fe32>) -> Result<Receipt, TextError> {
        let prefix = Hrp::parse_unchecked(RECEIPT_PREFIX);
        groups.into_iter().with_checksum::<Bech32m>(&prefix).chars().collect::<String>().parse()
    }

    #[test]
    fn receipt_parses_in_either_case_when_wrapped_and_as_a_link() {
        let (receipt, text) = (create_receipt(), create_receipt().to_string());
        let wrapped = format!("{}\n{}", &text[..70], &text[70..]);
        let links = [format!("MESHPAY:{text}"), format!("meshpay://{text}/")];
        for variant in [text.to_uppercase(), wrapped, text].into_iter().chain(links) {
            assert_eq!(variant.parse(), Ok(receipt.clone()));
        }
    }

    #[test]
    fn replacement_invoice_keeps_its_original_with_the_most_hints() {
        let key = Identity::from_seed(&[1; 32]).key();
        let payee = Contact { key, kind: NodeKind::Phone, locator: Vec::new(), hints: Vec::new() };
        let mut invoice = Invoice {
            payee,
            id: InvoiceId([2; 8]),
            amount: Amount(3),
            expires_at: Timestamp(4),
            memo: "m".repeat(MAX_MEMO_BYTES),
            original: Some(InvoiceId([5; 8])),
        };
        invoice.payee.hints = vec![6; invoice.get_hint_capacity()];
        assert_eq!(invoice.to_string().parse(), Ok(invoice));
    }

    #[test]
    fn receipt_with_nonzero_padding_is_rejected() {
        let bytes = encode_versioned(TEXT_VERSION, &create_receipt());
        assert_ne!(bytes.len() % 5, 0, "the last group has padding bits");
        let mut groups: Vec<Fe32> = bytes.into_iter().bytes_to_fes().collect();
        assert_eq!(parse_groups(groups.clone()), Ok(create_receipt()));
        *groups.last_mut().unwrap() += Fe32::P;
        assert_eq!(parse_groups(groups), Err(TextError::NotCanonical));
    }

    #[test]
    fn receipt_with_an_overlong_varint_is_rejected() {
        let mut bytes = encode_versioned(TEXT_VERSION, &create_receipt());
        // The version, two keys, the payment id, the absent invoice id and the hash come first.
        let index = 1 + 2 * 32 + 16 + 1 + 20;
        assert_eq!(bytes[index], AMOUNT);
        bytes.splice(index..=index, [AMOUNT | 0x80, 0]);
        let groups = bytes.into_iter().bytes_to_fes().collect();
        assert_eq!(parse_groups(groups), Err(TextError::NotCanonical));
    }
}
