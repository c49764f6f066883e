//! The terms of a payment attempt, and the secret and receipt that prove it was paid.

use meshpay_base::{Address, Timestamp, define_bytes};
use serde::{Deserialize, Serialize};

use crate::amount::Amount;
use crate::blinding::{Blinding, End, KeyOffset};
use crate::codec::{Digest, encode, hash};
use crate::keys::{Identity, NodeKey, Signature};
use crate::lock::LockSalt;
use crate::refund::RefundToken;

define_bytes! {
    /// Names a payment, together with the payer's key. The client chooses it (S8).
    PaymentId, 16
}
define_bytes! {
    /// Names an invoice, together with the payee's key.
    InvoiceId, 8
}
define_bytes! {
    /// The random value of one attempt, or of one set of parts. The payer reveals it to commit (P2, P5).
    Secret, 20
}
define_bytes! {
    /// The hash of a [`Secret`]. All parts of a set have the same.
    SecretHash, 20
}

impl InvoiceId {
    /// The leading bytes that an invoice shares with its replacements (V15).
    const SALE_BYTES: usize = 4;

    /// This id, moved into the sale of `other`.
    pub(crate) fn with_sale_of(mut self, other: Self) -> Self {
        self.0[..Self::SALE_BYTES].copy_from_slice(&other.0[..Self::SALE_BYTES]);
        self
    }

    /// Names the sale of this invoice, also on a store that has no record of it.
    pub(crate) fn to_sale_key(self) -> Self {
        Self([0; 8]).with_sale_of(self)
    }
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
    /// Absent in terms of formats 1 and 2, whose receipt the payee signed with its identity key.
    pub blinding: Option<TermsBlinding>,
    /// The payer's token for a refund of this payment. In a refund it is the payee's (P14). Absent before format 5.
    pub refund_token: Option<RefundToken>,
}

/// Gives the one-time keys of a payment, and keeps a relay from guessing its terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TermsBlinding {
    /// That of a virtual channel, whose keys are fixed before the terms.
    Voucher(Blinding),
    /// That of one attempt. The payee's key commits to the terms, so its locks need no terms hash.
    Attempt(Blinding),
    /// The same for a split payment, whose receipt does not prove that every part is settled (M4). In
    /// format 3, each part had its own terms.
    Part(Blinding),
    /// That of one part of format 4, with its amount.
    SizedPart(Blinding, Amount),
}

type TermsEncoding = (NodeKey, NodeKey, PaymentId, OptionalTerms, SecretHash, Amount, Timestamp);

/// The first two variants encode like the optional invoice id of formats 1 and 2, whose receipts
/// therefore stay valid.
#[derive(Serialize, Deserialize)]
pub(crate) enum OptionalTerms {
    None,
    Invoice(InvoiceId),
    Voucher(Option<InvoiceId>, Blinding),
    Attempt(Option<InvoiceId>, Blinding),
    Part(Option<InvoiceId>, Blinding),
    SizedPart(Option<InvoiceId>, Blinding, Amount),
    WithToken(Option<InvoiceId>, Option<TermsBlinding>, RefundToken),
}

impl OptionalTerms {
    pub fn new(
        invoice_id: Option<InvoiceId>,
        blinding: Option<TermsBlinding>,
        refund_token: Option<RefundToken>,
    ) -> Self {
        match (blinding, refund_token) {
            (_, Some(token)) => Self::WithToken(invoice_id, blinding, token),
            (Some(TermsBlinding::Voucher(it)), None) => Self::Voucher(invoice_id, it),
            (Some(TermsBlinding::Attempt(it)), None) => Self::Attempt(invoice_id, it),
            (Some(TermsBlinding::Part(it)), None) => Self::Part(invoice_id, it),
            (Some(TermsBlinding::SizedPart(it, part)), None) => {
                Self::SizedPart(invoice_id, it, part)
            }
            (None, None) => invoice_id.map_or(Self::None, Self::Invoice),
        }
    }

    pub fn into_fields(self) -> (Option<InvoiceId>, Option<TermsBlinding>, Option<RefundToken>) {
        match self {
            Self::None => (None, None, None),
            Self::Invoice(id) => (Some(id), None, None),
            Self::Voucher(id, it) => (id, Some(TermsBlinding::Voucher(it)), None),
            Self::Attempt(id, it) => (id, Some(TermsBlinding::Attempt(it)), None),
            Self::Part(id, it) => (id, Some(TermsBlinding::Part(it)), None),
            Self::SizedPart(id, it, part) => (id, Some(TermsBlinding::SizedPart(it, part)), None),
            Self::WithToken(id, blinding, token) => (id, blinding, Some(token)),
        }
    }
}

impl From<Terms> for TermsEncoding {
    fn from(terms: Terms) -> Self {
        let optional = OptionalTerms::new(terms.invoice_id, terms.blinding, terms.refund_token);
        let Terms { payer, payee, payment_id, hash, amount, deadline, .. } = terms;
        (payer, payee, payment_id, optional, hash, amount, deadline)
    }
}

impl From<TermsEncoding> for Terms {
    fn from((payer, payee, payment_id, optional, hash, amount, deadline): TermsEncoding) -> Self {
        let (invoice_id, blinding, refund_token) = optional.into_fields();
        Self {
            payer,
            payee,
            payment_id,
            invoice_id,
            hash,
            amount,
            deadline,
            blinding,
            refund_token,
        }
    }
}

impl Terms {
    /// The terms hash.
    pub fn to_digest(&self) -> Digest {
        hash("terms", self)
    }

    /// Whether the terms name a split payment. Those of formats 1 and 2 do not tell.
    pub(crate) fn is_split(&self) -> bool {
        matches!(self.blinding, Some(TermsBlinding::Part(_) | TermsBlinding::SizedPart(..)))
    }

    /// The blinding of the payee's one-time key. For an attempt it covers all terms but the payee, as in a
    /// pay-to-contract key. So a payer that lost its disk gets the payee back, and no other terms give the
    /// same one-time key with that payee.
    pub(crate) fn derive_payee_offset(&self) -> Option<KeyOffset> {
        Some(match self.blinding? {
            TermsBlinding::Voucher(blinding) => blinding.to_offset(End::Payee),
            TermsBlinding::Attempt(_) | TermsBlinding::Part(_) | TermsBlinding::SizedPart(..) => {
                KeyOffset::new(End::Payee, &encode(&Self { payee: NodeKey([0; 32]), ..*self }))
            }
        })
    }

    /// The key that signs the receipt. `None` if `payee` is invalid.
    pub(crate) fn derive_payee_key(&self) -> Option<NodeKey> {
        self.derive_payee_offset().map_or(Some(self.payee), |it| it.blind_key(&self.payee))
    }

    /// What a proof of these terms must match. `None` if a key is invalid.
    pub fn to_condition(&self) -> Option<Condition> {
        let payee = self.derive_payee_key()?;
        Some(Condition { hash: self.hash, terms_hash: self.derive_signed_field()?, payee })
    }

    /// The value of [`Condition::terms_hash`].
    fn derive_signed_field(&self) -> Option<Digest> {
        match self.blinding {
            Some(
                TermsBlinding::Attempt(blinding)
                | TermsBlinding::Part(blinding)
                | TermsBlinding::SizedPart(blinding, _),
            ) => blinding.blind_key(End::Payer, &self.payer).map(|key| Digest(key.0)),
            _ => Some(self.to_digest()),
        }
    }
}

/// What the payee signs to make a receipt. It needs only fields that every lock carries (P7).
pub fn hash_receipt(secret_hash: &SecretHash, terms_hash: &Digest) -> Digest {
    hash("receipt", &(secret_hash, terms_hash))
}

/// What the signature in the settlement of a part depends on, so that its payee recognizes it later (M4).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PartLabel {
    pub salt: LockSalt,
    /// What the payee receives by the part.
    pub amount: Amount,
    /// The node from which the lock arrives.
    pub last_hop: Address,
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
        match terms.to_condition() {
            Some(condition) => Self::sign_condition(payee, terms, &condition, None),
            // With an invalid key in `terms`, no signature verifies.
            None => Self { terms, signature: Signature([0; 64]) },
        }
    }

    /// As [`sign`](Self::sign), without deriving the one-time keys again. Each `part` gets a different
    /// signature, all of which meet `condition`.
    ///
    /// # Panics
    /// If `condition.payee` is invalid. `condition` must be that of `terms`.
    pub(crate) fn sign_condition(
        payee: &Identity,
        terms: Terms,
        condition: &Condition,
        part: Option<PartLabel>,
    ) -> Self {
        let digest = hash_receipt(&condition.hash, &condition.terms_hash);
        let signature = match terms.derive_payee_offset() {
            Some(offset) => {
                let key_pair = offset.restore_key_pair(payee, &condition.payee);
                let key_pair = key_pair.expect("condition.payee was derived from a valid key");
                match part.filter(|part| part.salt != LockSalt::NONE) {
                    Some(part) => key_pair.with_nonce_label(&part).sign(&digest),
                    None => key_pair.sign(&digest),
                }
            }
            None => payee.sign(&digest),
        };
        Self { terms, signature }
    }

    /// Whether the payee named in the terms signed them, and their amount is at most [`Amount::MAX`].
    #[must_use]
    pub fn verify(&self) -> bool {
        self.terms.amount <= Amount::MAX
            && self.terms.to_condition().is_some_and(|it| it.verify_receipt(&self.signature))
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
    /// In a lock with an onion, `payee` commits to the terms, and this holds the payer's one-time key.
    pub terms_hash: Digest,
    /// The key that signs the receipt.
    pub payee: NodeKey,
}

impl Condition {
    /// Whether `proof` holds the secret and the payee's receipt.
    #[must_use]
    pub fn is_met_by(&self, proof: &Proof) -> bool {
        proof.secret.to_hash() == self.hash && self.verify_receipt(&proof.receipt)
    }

    fn verify_receipt(&self, signature: &Signature) -> bool {
        self.payee.verify(&hash_receipt(&self.hash, &self.terms_hash), signature)
    }
}
