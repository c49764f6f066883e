//! Signed requests, with which a client and a node prove to each other that they know the token,
//! without sending it. `page/signature.js` is the page's implementation.

use std::net::SocketAddr;

use hmac::{Hmac, KeyInit, Mac};
use hyper::Method;
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

/// The scheme in the `Authorization` header.
pub(crate) const SCHEME: &str = "Meshpay";
/// The header of a 401 response that has the nonce of the node's process.
pub(crate) const NONCE_HEADER: &str = "meshpay-nonce";
/// The header that has the node's proof, in the response to a signed request.
pub(crate) const PROOF_HEADER: &str = "meshpay-proof";

/// The credentials of a signed request, in hexadecimal.
pub(crate) struct Signature {
    /// Random, so that the proof of one request fits no other.
    salt: String,
    body_digest: String,
    mac: String,
}

impl Signature {
    pub fn parse(credentials: &str) -> Option<Self> {
        let mut fields = credentials.splitn(3, '.').map(str::to_owned);
        Some(Self { salt: fields.next()?, body_digest: fields.next()?, mac: fields.next()? })
    }

    pub fn format_authorization(&self) -> String {
        format!("{SCHEME} {}.{}.{}", self.salt, self.body_digest, self.mac)
    }

    pub fn covers_body(&self, body: &[u8]) -> bool {
        self.body_digest == compute_digest(body)
    }
}

/// Signs for one process of a node. Its signatures are valid at no other `address` or `nonce`.
#[derive(Clone)]
pub(crate) struct Signer {
    pub token: String,
    pub address: SocketAddr,
    pub nonce: String,
}

impl Signer {
    /// `target` is the path with its query.
    pub fn sign_request(&self, method: &Method, target: &str, body: &[u8]) -> Signature {
        let (salt, body_digest) = (create_nonce(), compute_digest(body));
        let unsigned = Signature { salt, body_digest, mac: String::new() };
        Signature { mac: self.compute_request_mac(method, target, &unsigned), ..unsigned }
    }

    /// Verifies the head of a request. [`Signature::covers_body`] verifies the rest.
    pub fn verify_head(&self, method: &Method, target: &str, signature: &Signature) -> bool {
        let expected = self.compute_request_mac(method, target, signature);
        expected.as_bytes().ct_eq(signature.mac.as_bytes()).into()
    }

    pub fn compute_proof(&self, signature: &Signature) -> String {
        compute_mac(&self.token, &["response", &signature.mac])
    }

    fn compute_request_mac(&self, method: &Method, target: &str, signature: &Signature) -> String {
        let (address, Signature { salt, body_digest, .. }) = (self.address.to_string(), signature);
        let method = method.as_str();
        let lines = ["request", &address, &self.nonce, method, target, salt, body_digest];
        compute_mac(&self.token, &lines)
    }
}

pub(crate) fn compute_mac(key: &str, lines: &[&str]) -> String {
    let hmac =
        Hmac::<Sha256>::new_from_slice(key.as_bytes()).expect("HMAC takes a key of any length");
    hex::encode(hmac.chain_update(lines.join("\n")).finalize().into_bytes())
}

pub(crate) fn create_nonce() -> String {
    hex::encode(rand::random::<[u8; 16]>())
}

fn compute_digest(body: &[u8]) -> String {
    hex::encode(Sha256::digest(body))
}
