//! Reads and verifies a receipt byte by byte, with none of the project's code.

use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{Signature, VerifyingKey};
use sha2::{Digest, Sha256, Sha512};

const VERSION: u8 = 5;
const TAG: u8 = 6;

const VOUCHER_KIND: u8 = 0;
const ATTEMPT_KIND: u8 = 1;
const SPLIT_KIND: u8 = 2;

/// What a payee signed.
#[derive(Debug)]
pub struct Terms {
    pub payer: [u8; 32],
    pub payee: [u8; 32],
    pub payment_id: [u8; 16],
    pub invoice_id: Option<[u8; 8]>,
    pub amount_cents: u64,
}

fn take_array<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

/// Takes an unsigned LEB128 number.
fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let last_index = bytes.iter().position(|byte| byte & 0x80 == 0)?;
    let digits = bytes.split_off(..=last_index)?.iter().rev();
    Some(digits.fold(0, |number, byte| number << 7 | u64::from(byte & 0x7f)))
}

fn derive_one_time_key(end: &[u8], key: &[u8; 32], secret: &[u8]) -> Option<VerifyingKey> {
    let digest = Sha512::digest([b"meshpay/1/", end, b"-key\0", secret].concat());
    let offset = EdwardsPoint::mul_base(&Scalar::from_bytes_mod_order_wide(&digest.into()));
    Some((VerifyingKey::from_bytes(key).ok()?.to_edwards() + offset).into())
}

/// Returns the terms of the receipt `text`, if the payee that they name signed them.
pub fn verify_receipt(text: &str) -> Option<Terms> {
    let (prefix, bytes) = bech32::decode(text).ok()?;
    let (version, body) = bytes.split_first()?;
    let (encoded_terms, signature) = body.split_last_chunk()?;
    let rest = &mut &*encoded_terms;
    let (payer, payee, payment_id) = (take_array(rest)?, take_array(rest)?, take_array(rest)?);
    let [tag] = take_array(rest)?;
    let invoice_id = if take_array(rest)? == [0] { None } else { Some(take_array(rest)?) };
    let [1, kind] = take_array(rest)? else { return None };
    let (blinding, _refund_token) = (take_array::<16>(rest)?, take_array::<8>(rest)?);
    let secret_hash = take_array::<20>(rest)?;
    let (amount_cents, _deadline_s) = (take_number(rest)?, take_number(rest)?);

    let (key, field) = match kind {
        VOUCHER_KIND => (
            derive_one_time_key(b"payee", &payee, &blinding)?,
            Sha256::digest([b"meshpay/1/terms\0", encoded_terms].concat()).into(),
        ),
        ATTEMPT_KIND | SPLIT_KIND => {
            let contract = [&payer, &[0; 32], &encoded_terms[64..]].concat();
            (
                derive_one_time_key(b"payee", &payee, &contract)?,
                derive_one_time_key(b"payer", &payer, &blinding)?.to_bytes(),
            )
        }
        _ => return None,
    };
    let digest = Sha256::digest([b"meshpay/1/receipt\0", &secret_hash[..], &field].concat());
    key.verify_strict(&digest, &Signature::from_bytes(signature)).ok()?;
    let terms = Terms { payer, payee, payment_id, invoice_id, amount_cents };
    (prefix.as_str() == "mpr" && (*version, tag) == (VERSION, TAG) && rest.is_empty())
        .then_some(terms)
}
