//! The terms of a payment attempt, and the secret and receipt that prove it was paid.

use meshpay_base::{Timestamp, define_bytes};
use serde::{Deserialize, Serialize};

use crate::amount::Amount;
use crate::blinding::{Blinding, End};
use crate::codec::{Digest, hash};
use crate::keys::{Identity, NodeKey, Signature};

define_bytes! {
    /// Names a payment, together with the payer's key. The client chooses it (S8).
    PaymentId, 16
}
define_bytes! {
    /// Names an invoice, together with the payee's key.
    InvoiceId, 8
}
define_bytes! {
    /// The random value of one attempt. The payer reveals it to commit that attempt (P2, P5).
    Secret, 20
}
define_bytes! {
    /// The hash of a [`Secret`]. It names an attempt between payer and payee.
    SecretHash, 20
}

impl Secret {
    /// The hash that locks carry.
    pub fn to_hash(&self) -> SecretHash {
        SecretHash(hash("secret", self).truncate())
    }
}

/// What the payer offers the payee in one attempt.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "TermsEncoding", into = "TermsEncoding")]
pub struct Terms {
    pub payer: NodeKey,
    pub payee: NodeKey,
    pub payment_id: PaymentId,
    /// Absent in a payment to a static address.
    pub invoice_id: Option<InvoiceId>,
    pub hash: SecretHash,
    /// What the payee receives, in all parts together if the payment is split (M1).
    pub amount: Amount,
    pub deadline: Timestamp,
    /// Gives the payee's one-time key, and keeps a relay from guessing the terms by their hash. Absent in
    /// terms of formats 1 and 2, whose receipt the payee signed with its identity key.
    pub blinding: Option<Blinding>,
}

type TermsEncoding = (NodeKey, NodeKey, PaymentId, OptionalTerms, SecretHash, Amount, Timestamp);

/// The first two variants encode like the optional invoice id of formats 1 and 2, whose receipts
/// therefore stay valid.
#[derive(Serialize, Deserialize)]
enum OptionalTerms {
    None,
    Invoice(InvoiceId),
    Blinded(Option<InvoiceId>, Blinding),
}

impl From<Terms> for TermsEncoding {
    fn from(terms: Terms) -> Self {
        let Terms { payer, payee, payment_id, invoice_id, hash, amount, deadline, blinding } =
            terms;
        let optional = match blinding {
            Some(blinding) => OptionalTerms::Blinded(invoice_id, blinding),
            None => invoice_id.map_or(OptionalTerms::None, OptionalTerms::Invoice),
        };
        (payer, payee, payment_id, optional, hash, amount, deadline)
    }
}

impl From<TermsEncoding> for Terms {
    fn from((payer, payee, payment_id, optional, hash, amount, deadline): TermsEncoding) -> Self {
        let (invoice_id, blinding) = match optional {
            OptionalTerms::None => (None, None),
            OptionalTerms::Invoice(id) => (Some(id), None),
            OptionalTerms::Blinded(id, blinding) => (id, Some(blinding)),
        };
        Self { payer, payee, payment_id, invoice_id, hash, amount, deadline, blinding }
    }
}

impl Terms {
    /// The terms hash. Every lock of the attempt carries it.
    pub fn to_digest(&self) -> Digest {
        hash("terms", self)
    }

    /// Signs `digest` with the key that `identity` has as `end` of these terms.
    pub(crate) fn sign_digest(&self, end: End, identity: &Identity, digest: &Digest) -> Signature {
        match self.blinding {
            Some(blinding) => blinding.blind_identity(end, identity).sign(digest),
            None => identity.sign(digest),
        }
    }

    /// The key that signs the receipt. `None` if the payee's key is invalid.
    pub fn derive_receipt_key(&self) -> Option<NodeKey> {
        self.blinding.map_or(Some(self.payee), |it| it.blind_key(End::Payee, &self.payee))
    }
}

/// What the payee signs to make a receipt. It needs only fields that every lock carries (P7).
pub fn hash_receipt(secret_hash: &SecretHash, terms_hash: &Digest) -> Digest {
    hash("receipt", &(secret_hash, terms_hash))
}

/// The payee's signed statement that it was paid under `terms`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    pub terms: Terms,
    pub signature: Signature,
}

impl Receipt {
    /// Signs `terms` as their payee.
    pub fn sign(payee: &Identity, terms: Terms) -> Self {
        let digest = hash_receipt(&terms.hash, &terms.to_digest());
        let signature = terms.sign_digest(End::Payee, payee, &digest);
        Self { terms, signature }
    }

    /// Whether the payee named in the terms signed them.
    #[must_use]
    pub fn verify(&self) -> bool {
        let digest = hash_receipt(&self.terms.hash, &self.terms.to_digest());
        self.terms.derive_receipt_key().is_some_and(|key| key.verify(&digest, &self.signature))
    }
}

/// What settles a lock, off the ledger or on it (P7).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proof {
    pub secret: Secret,
    /// The signature of the [`Receipt`].
    pub receipt: Signature,
}

/// The fields of a lock that a [`Proof`] must match. They are equal on every hop of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Condition {
    pub hash: SecretHash,
    pub terms_hash: Digest,
    /// The key that signs the receipt.
    pub payee: NodeKey,
}

impl Condition {
    /// Whether `proof` holds the secret and the payee's receipt.
    #[must_use]
    pub fn is_met_by(&self, proof: &Proof) -> bool {
        proof.secret.to_hash() == self.hash
            && self.payee.verify(&hash_receipt(&self.hash, &self.terms_hash), &proof.receipt)
    }
}
