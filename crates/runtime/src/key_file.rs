//! The text of `identity.key`. Version 2 holds the public key after the seed, which shows damage to either.

use meshpay_protocol::Identity;
use zeroize::Zeroizing;

use crate::Seed;

const PREFIX: &str = "meshpay-key-v2 ";
const VERSION_1_PREFIX: &str = "meshpay-key-v1 ";

pub(crate) fn encode_key_file(seed: &[u8; 32]) -> Zeroizing<String> {
    let (digits, key) = (Zeroizing::new(hex::encode(seed)), Identity::from_seed(seed).key());
    Zeroizing::new([PREFIX, &digits, " ", &hex::encode(key.0), "\n"].concat())
}

/// Whether `text` has the format without a public key, whose damage only another file can show.
pub(crate) fn is_version_1(text: &str) -> bool {
    text.starts_with(VERSION_1_PREFIX)
}

/// Returns `None` if `text` is malformed, or its seed does not match its public key.
pub(crate) fn decode_key_file(text: &str) -> Option<Seed> {
    let (text, mut seed) = (text.trim_end(), Seed::default());
    let digits = text
        .strip_prefix(VERSION_1_PREFIX)
        .or_else(|| text.strip_prefix(PREFIX)?.split(' ').next())?;
    hex::decode_to_slice(digits, &mut *seed).ok()?;
    (is_version_1(text) || encode_key_file(&seed).trim_end() == text).then_some(seed)
}
