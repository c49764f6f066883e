//! Verifies a receipt from its documented text form, without the protocol crate.

use bech32::Bech32m;
use bech32::primitives::decode::CheckedHrpstring;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{Signature, VerifyingKey};
use meshpay_history::{Fingerprint, PaymentName, PublicKey};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256, Sha512};

use crate::{Request, Run};

const TEXT_PREFIX: &str = "mpr";

#[derive(Clone, Copy, Serialize, Deserialize)]
enum OptionalTerms {
    None,
    Invoice([u8; 8]),
    Voucher(Option<[u8; 8]>, [u8; 16]),
    Attempt(Option<[u8; 8]>, [u8; 16]),
    Part(Option<[u8; 8]>, [u8; 16]),
    SizedPart(Option<[u8; 8]>, [u8; 16], u64),
    WithToken(Option<[u8; 8]>, Option<Blinding>, [u8; 8]),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Blinding {
    Voucher([u8; 16]),
    Attempt([u8; 16]),
    Part([u8; 16]),
}

#[derive(Serialize, Deserialize)]
struct Terms {
    payer: PublicKey,
    payee: PublicKey,
    payment: PaymentName,
    optional: OptionalTerms,
    hash: [u8; 20],
    amount: u64,
    deadline: u64,
}

#[derive(Deserialize)]
struct Receipt {
    version: u8,
    terms: Terms,
    signature: [[u8; 32]; 2],
}

fn compute_digest(domain: &str, value: &impl Serialize) -> Result<[u8; 32], String> {
    let bytes = postcard::to_vec(value).map_err(|error| error.to_string())?;
    let hasher = Sha256::new().chain_update(format!("meshpay/1/{domain}\0"));
    Ok(hasher.chain_update(bytes).finalize().into())
}

/// The one-time key of `end`, which has the identity key `key`, for the secret `bytes`.
fn derive_one_time_key(end: &str, key: PublicKey, bytes: &[u8]) -> Result<[u8; 32], String> {
    let key = VerifyingKey::from_bytes(&key.0)
        .map_err(|_| format!("the receipt's {end} is no valid key"))?;
    let digest =
        Sha512::new().chain_update(format!("meshpay/1/{end}-key\0")).chain_update(bytes).finalize();
    let scalar = Scalar::from_bytes_mod_order_wide(&digest.into());
    Ok((key.to_edwards() + EdwardsPoint::mul_base(&scalar)).compress().to_bytes())
}

/// The key that signs `terms`, and what it signs beside their hash.
fn derive_signed_fields(terms: &Terms) -> Result<[[u8; 32]; 2], String> {
    Ok(match terms.optional {
        OptionalTerms::Voucher(_, blinding)
        | OptionalTerms::WithToken(_, Some(Blinding::Voucher(blinding)), _) => {
            [derive_one_time_key("payee", terms.payee, &blinding)?, compute_digest("terms", terms)?]
        }
        OptionalTerms::Attempt(_, blinding)
        | OptionalTerms::Part(_, blinding)
        | OptionalTerms::SizedPart(_, blinding, _)
        | OptionalTerms::WithToken(
            _,
            Some(Blinding::Attempt(blinding) | Blinding::Part(blinding)),
            _,
        ) => {
            let contract = postcard::to_vec(&Terms { payee: PublicKey([0; 32]), ..*terms })
                .map_err(|error| error.to_string())?;
            [
                derive_one_time_key("payee", terms.payee, &contract)?,
                derive_one_time_key("payer", terms.payer, &blinding)?,
            ]
        }
        _ => [terms.payee.0, compute_digest("terms", terms)?],
    })
}

fn decode_receipt(text: &str) -> Result<Receipt, String> {
    let checked = CheckedHrpstring::new::<Bech32m>(text).map_err(|error| error.to_string())?;
    let bytes: Vec<u8> = checked.byte_iter().collect();
    let receipt: Receipt = postcard::from_bytes_exact(&bytes).map_err(|error| error.to_string())?;
    let version = match receipt.terms.optional {
        OptionalTerms::None | OptionalTerms::Invoice(_) => 1,
        OptionalTerms::SizedPart(..) => 4,
        OptionalTerms::WithToken(..) => 5,
        _ => 3,
    };
    if checked.hrp().to_lowercase() != TEXT_PREFIX || receipt.version != version {
        return Err(format!("expected prefix {TEXT_PREFIX} and version {version}"));
    }
    Ok(receipt)
}

/// Returns the hash of the attempt that the receipt `text` names, without verifying it.
pub(crate) fn read_hash(text: &str) -> Option<Fingerprint> {
    decode_receipt(text).ok()?.terms.hash.first_chunk().copied().map(Fingerprint)
}

/// Checks that `text` is the payee's signature of the terms of `request`. The error says why not.
pub(crate) fn verify_receipt(
    run: &Run,
    request: &Request,
    text: Option<&str>,
) -> Result<(), String> {
    let text = text.ok_or("the saved answer has no receipt")?;
    let Receipt { terms, signature: [r_bytes, s_bytes], .. } =
        decode_receipt(text).map_err(|cause| format!("the receipt does not decode: {cause}"))?;
    let matches = [
        ("payer", Some(terms.payer) == run.get_node(request.payer).public_key),
        ("payee", Some(terms.payee) == run.get_node(request.payee).public_key),
        ("payment id", terms.payment == request.name),
        ("amount", terms.amount == request.amount),
    ];
    if let Some((field, _)) = matches.iter().find(|(_, is_equal)| !is_equal) {
        return Err(format!("the receipt's {field} differs from the request's"));
    }
    let [key, field] = derive_signed_fields(&terms)?;
    let digest = compute_digest("receipt", &(terms.hash, field))?;
    VerifyingKey::from_bytes(&key)
        .and_then(|key| key.verify_strict(&digest, &Signature::from_components(r_bytes, s_bytes)))
        .map_err(|_| format!("the receipt's signature is not that of payee {}", request.payee))
}
