//! The messages between the two ends of a virtual channel (V2 to V7). Each describes its sender's
//! whole position, so a newer one makes all earlier ones useless.

use std::sync::Arc;

use meshpay_base::{Address, Timestamp};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::CompactReceipt;
use crate::amount::Amount;
use crate::funding::{
    DirectClaim, Draw, FundingClaim, FundingCondition, FundingId, OpenedCondition, Voucher,
};
use crate::keys::{Identity, Signature};
use crate::legacy::extended::Extended;
use crate::lock::ReleaseCause;
use crate::records::HistoryState;
use crate::refund::RefundToken;
use crate::state::BootNonce;
use crate::terms::{InvoiceId, OptionalTerms, PaymentId, Secret, SecretHash, Terms, TermsBlinding};

/// From the funder to the beneficiary.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FunderMessage {
    pub condition: CompactCondition,
    /// The node that offers the beneficiary the funding lock (V3), if the funder has a record of it.
    pub last_hop: Option<Address>,
    pub claim: HighestClaim,
    /// Accepted vouchers that the funder has not committed and never will (P5).
    pub aborted: Vec<SecretHash>,
    pub request: Option<FunderRequest>,
    /// The beneficiary's boot whose [`query`](BeneficiaryMessage::query) this message answers (V13).
    pub echo: Option<BootNonce>,
    /// Whether the beneficiary has yet to answer this boot of the funder (V13).
    pub has_query: bool,
    /// Whether a lost copy of the funder's store may have committed vouchers that this message lacks (V15h).
    pub may_lack_vouchers: bool,
}

/// What a [`FunderMessage`] asks for. It is repeated until it is answered.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FunderRequest {
    /// Accept this voucher (V4).
    Offer(VoucherOffer),
    /// Take this voucher and sign its receipt (V5).
    Commit(VoucherCommit),
    /// Take the commit that has no receipt yet, if any, and end the funding lock (V7).
    Close(Option<VoucherCommit>),
}

/// From the beneficiary to the funder.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BeneficiaryMessage {
    pub condition: CompactCondition,
    pub status: BeneficiaryStatus,
    pub claim: HighestClaim,
    /// Vouchers that wait for the funder's commit or abort (P4).
    pub accepted: Vec<SecretHash>,
    /// The answer to an offer that was not accepted, or to a commit.
    pub decision: Option<(SecretHash, VoucherDecision)>,
    /// Present until the funder has answered this boot: the total that the store held (V13).
    pub query: Option<Amount>,
    /// The funder's boot whose [query](FunderMessage::has_query) this message answers.
    pub echo: Option<BootNonce>,
    /// Whether the beneficiary has a record of every payment by the funder (S10).
    pub history: HistoryState,
}

impl FunderRequest {
    /// The voucher that the request offers or commits.
    pub fn get_offer(&self) -> Option<&VoucherOffer> {
        match self {
            Self::Offer(offer) => Some(offer),
            _ => self.get_commit().map(|commit| &commit.offer),
        }
    }

    /// The committed voucher that the request carries.
    pub fn get_commit(&self) -> Option<&VoucherCommit> {
        match self {
            Self::Offer(_) => None,
            Self::Commit(commit) => Some(commit),
            Self::Close(commit) => commit.as_ref(),
        }
    }
}

impl FunderMessage {
    /// Whether the message only asks for the beneficiary's position (V13). No payment waits for it.
    pub fn is_bare_query(&self) -> bool {
        self.has_query
            && self.request.is_none()
            && self.aborted.is_empty()
            && matches!(self.claim, HighestClaim::Total(_))
    }
}

impl BeneficiaryMessage {
    /// Whether the message only asks for the funder's position (V13). No payment waits for it.
    pub fn is_bare_query(&self) -> bool {
        self.query.is_some()
            && self.status == BeneficiaryStatus::Open
            && self.accepted.is_empty()
            && self.decision.is_none()
    }
}

/// The virtual channel at its beneficiary. The first four are in the order of its life.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(flat)]
pub enum BeneficiaryStatus {
    /// The funding lock has arrived. This accept is repeated until the funder answers (V2).
    #[n(0)]
    Accepted,
    /// The funder has answered the funding accept.
    #[n(1)]
    Open,
    /// The beneficiary asks the funder to close, until it does. Commits are still honoured (V2, V7).
    #[n(2)]
    CloseRequested,
    /// The beneficiary ends the funding lock.
    #[n(3)]
    Closed,
    /// There is no record, and the last hop has resumed without the funding lock (V3).
    #[n(4)]
    Absent,
    /// There is no record, and the last hop has not resumed. This decides nothing (V3).
    #[n(5)]
    Resuming,
    /// Sent for [`Self::CloseRequested`] while the last hop closes. The funder is welcome to reserve again.
    #[n(6)]
    LastHopClosing,
}

impl BeneficiaryStatus {
    /// Whether the beneficiary repeats this status until the funder answers.
    pub fn expects_answer(self) -> bool {
        matches!(self, Self::Accepted | Self::CloseRequested | Self::LastHopClosing)
    }
}

/// What the beneficiary made of one voucher (V5).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VoucherDecision {
    /// The offer is not accepted. That says nothing about a commit of the same voucher.
    Rejected(ReleaseCause),
    /// The voucher is paid. This is the signature of its receipt.
    Paid(Signature),
    /// Another attempt has paid the same payment.
    PaidEarlier(CompactReceipt),
    /// The commit is not paid.
    Refused,
    /// The offer waits for the last hop (V3). With `has_usable_channel`, a lock could pay meanwhile.
    Deferred { has_usable_channel: bool },
}

/// The sender's highest claim (V4). A receiver with a lower total decides nothing until it has the
/// claim itself, so the sender includes that only when the receiver may lack it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HighestClaim {
    Total(Amount),
    Whole(Arc<FundingClaim>),
}

impl HighestClaim {
    /// Describes `claim` to a receiver whose total is at least `known_total`.
    pub fn new(claim: Option<&Arc<FundingClaim>>, known_total: Amount) -> Self {
        match claim {
            Some(claim) if claim.get_total() > known_total => Self::Whole(claim.clone()),
            Some(claim) => Self::Total(claim.get_total()),
            None => Self::Total(Amount::ZERO),
        }
    }

    /// The total that the sender states. It is not verified.
    pub fn get_total(&self) -> Amount {
        match self {
            Self::Total(total) => *total,
            Self::Whole(claim) => claim.get_total(),
        }
    }

    /// The claim, if it is included, higher than `total` and valid for `condition`.
    pub fn verify_above(
        &self,
        condition: &FundingCondition,
        total: Amount,
    ) -> Option<Arc<FundingClaim>> {
        let Self::Whole(claim) = self else { return None };
        (claim.get_total() > total && condition.is_met_by(claim)).then(|| claim.clone())
    }
}

/// A [`FundingCondition`] without the two keys, which its sender and receiver know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CompactCondition {
    pub id: FundingId,
    pub capacity: Amount,
    pub expiry: Timestamp,
}

impl CompactCondition {
    /// Drops the keys of `condition`.
    pub fn new(condition: &FundingCondition) -> Self {
        Self { id: condition.id, capacity: condition.capacity, expiry: condition.expiry }
    }
}

/// A voucher and its terms, without what follows from the condition.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "OfferEncoding", into = "OfferEncoding")]
pub struct VoucherOffer {
    pub payment_id: PaymentId,
    pub invoice_id: Option<InvoiceId>,
    pub hash: SecretHash,
    pub amount: Amount,
    pub deadline: Timestamp,
    pub total: Amount,
    pub other_draws: Vec<Draw>,
    pub signature: Signature,
    pub refund_token: Option<RefundToken>,
}

/// An offer with one draw and no token encodes as in format version 2, whose records hold offers and commits.
#[derive(Serialize, Deserialize)]
struct OfferEncoding(
    (PaymentId, OptionalTerms, SecretHash, Amount, Timestamp),
    Extended<Amount, Draw>,
    Signature,
);

impl From<VoucherOffer> for OfferEncoding {
    fn from(offer: VoucherOffer) -> Self {
        let optional = OptionalTerms::new(offer.invoice_id, None, offer.refund_token);
        let terms = (offer.payment_id, optional, offer.hash, offer.amount, offer.deadline);
        Self(terms, Extended(offer.total, offer.other_draws), offer.signature)
    }
}

impl From<OfferEncoding> for VoucherOffer {
    fn from(OfferEncoding(terms, draws, signature): OfferEncoding) -> Self {
        let (payment_id, optional, hash, amount, deadline) = terms;
        let (invoice_id, _, refund_token) = optional.into_fields();
        let Extended(total, other_draws) = draws;
        Self {
            payment_id,
            invoice_id,
            hash,
            amount,
            deadline,
            total,
            other_draws,
            signature,
            refund_token,
        }
    }
}

impl VoucherOffer {
    /// Whether the voucher raises the total of `condition`, besides that of its own.
    pub(crate) fn has_other_draw(&self, condition: &FundingCondition) -> bool {
        self.other_draws.iter().any(|draw| draw.condition == condition.to_digest())
    }

    /// The terms of the attempt.
    pub fn to_terms(&self, condition: &OpenedCondition) -> Terms {
        let Self { payment_id, invoice_id, hash, amount, deadline, .. } = *self;
        let (payer, payee) = (condition.funder, condition.beneficiary);
        Terms {
            payer,
            payee,
            payment_id,
            invoice_id,
            hash,
            amount,
            deadline,
            blinding: condition.blinding.map(TermsBlinding::Voucher),
            refund_token: self.refund_token,
        }
    }

    /// The voucher. It is not verified.
    pub fn to_voucher(&self, condition: &OpenedCondition) -> Voucher {
        let terms_hash = self.to_terms(condition).to_digest();
        let Self { total, hash, signature, .. } = *self;
        Voucher { total, other_draws: self.other_draws.clone(), hash, terms_hash, signature }
    }
}

/// A voucher whose secret the funder has revealed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoucherCommit {
    pub offer: VoucherOffer,
    pub secret: Secret,
}

impl VoucherCommit {
    /// Signs a voucher with `draws`, one of which is on `condition`, as their funder. Its hash follows
    /// from `secret` and the draws (V12), and replaces that of `terms`, as the condition's blinding does.
    pub fn sign(
        funder: &Identity,
        condition: &OpenedCondition,
        mut draws: Vec<Draw>,
        (mut terms, secret): (Terms, Secret),
    ) -> Self {
        draws.sort_unstable();
        terms.blinding = condition.blinding.map(TermsBlinding::Voucher);
        terms.hash = secret.bind_to_draws(&draws).to_hash();
        let Voucher { total, other_draws, hash, signature, .. } =
            Voucher::sign(funder, condition, &draws, &terms);
        let Terms { payment_id, invoice_id, amount, deadline, refund_token, .. } = terms;
        let offer = VoucherOffer {
            payment_id,
            invoice_id,
            hash,
            amount,
            deadline,
            total,
            other_draws,
            signature,
            refund_token,
        };
        Self { offer, secret }
    }

    /// The preimage of the voucher's hash, if the secret yields it on `condition`.
    pub fn derive_preimage(&self, condition: &OpenedCondition) -> Option<Secret> {
        condition.derive_preimage(&self.offer.to_voucher(condition), self.secret)
    }

    /// Whether this is a voucher of the funder of `condition`, with its secret.
    #[must_use]
    pub fn verify(&self, condition: &OpenedCondition) -> bool {
        condition.verify_voucher(&self.offer.to_voucher(condition))
            && self.derive_preimage(condition).is_some()
    }

    /// This commit on `condition` as a commit on `other`, if it draws on that too (V16).
    pub fn convert_to_condition(
        &self,
        condition: &FundingCondition,
        other: &FundingCondition,
    ) -> Option<Self> {
        let draws = Draw::new(condition, self.offer.total).join_draws(&self.offer.other_draws);
        let (total, other_draws) = Draw::split_draws(draws, other)?;
        Some(Self { offer: VoucherOffer { total, other_draws, ..self.offer }, secret: self.secret })
    }

    /// The claim that the signature `receipt` completes. It is not verified.
    pub fn to_claim(&self, condition: &OpenedCondition, receipt: Signature) -> FundingClaim {
        let proof = crate::terms::Proof { secret: self.secret, receipt };
        FundingClaim::Direct(DirectClaim { voucher: self.offer.to_voucher(condition), proof })
    }
}
