//! A lock on one channel, and the reasons to release one.

use std::time::Duration;

use meshpay_base::{Address, Timestamp, define_bytes};
use serde::{Deserialize, Serialize};

use crate::amount::{Amount, FeePolicy};
use crate::codec::{decode, encode, hash};
use crate::keys::{Cipher, Identity, NodeKey};
use crate::limits::{CLAIM_PERIOD, GRACE_PERIOD_RANGE, MAX_PAYLOAD_BYTES, MAX_TIMEOUT};
use crate::route::Route;
use crate::terms::{Condition, InvoiceId, PaymentId, Terms};

define_bytes! {
    /// A prefix of the hash of a channel's opening. The ledger keeps it unique.
    ChannelId, 8
}

/// Names a lock that a node received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LockReference {
    pub channel: ChannelId,
    pub index: u64,
}

/// One forwarding step of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hop {
    /// The node to forward to.
    pub node: Address,
    /// What the forwarding relay keeps.
    pub fee: Amount,
}

/// Money that the offerer sets aside on a channel until the receiver resolves it (P1). Its index
/// is its position among all locks that the offerer ever added to the channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lock {
    pub condition: Condition,
    pub amount: Amount,
    pub deadline: Timestamp,
    pub route: Route,
    /// The payer's key, then an [`Offer`] that only payer and payee can read.
    pub payload: Vec<u8>,
}

/// The part of the terms that a lock does not show. Its key is derived from the terms hash and the
/// secret that payer and payee share, so decrypting it proves to the payee who set the terms
/// (`journal/channel-messages.md`).
#[derive(Serialize, Deserialize)]
struct Offer {
    payment_id: PaymentId,
    invoice_id: Option<InvoiceId>,
    payer_locator: Vec<u8>,
}

/// What follows the [`Offer`] in the plaintext. A lock of version 1 has none.
#[derive(Serialize, Deserialize)]
struct OfferExtension {
    hold_s: u64,
    /// The amounts of the part and of the whole payment.
    split: Option<[Amount; 2]>,
}

/// What a payer tells the payee in a lock, besides the terms.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LockDetails {
    /// Where the payer is, for the transport.
    pub payer_locator: Vec<u8>,
    /// How long after its arrival the payee keeps the lock without a secret (P11).
    pub hold_duration: Duration,
    /// What the payee gets by this lock, if it is a part of a split payment (M1).
    pub part: Option<Amount>,
}

impl LockDetails {
    /// The details of a payment with `timeout`. By default its grace period is five times as long.
    pub fn new(payer_locator: Vec<u8>, timeout: Duration, grace_period: Option<Duration>) -> Self {
        let [min, max] = GRACE_PERIOD_RANGE;
        let grace_period = grace_period.unwrap_or((5 * timeout).max(min)).min(max);
        Self { payer_locator, hold_duration: timeout + grace_period, part: None }
    }
}

impl Default for LockDetails {
    /// No locator, and the longest hold.
    fn default() -> Self {
        Self::new(Vec::new(), MAX_TIMEOUT, None)
    }
}

impl Lock {
    /// The hop to which `receiver` forwards the lock. `None` if it is the last node, or cannot read the route.
    pub fn get_next_hop(&self, receiver: &Identity) -> Option<Hop> {
        self.route.get_next_hop(receiver, &self.condition.hash.0)
    }

    /// The incoming lock from which `offerer` made this one. `None` if the lock is its own.
    pub fn get_reference(&self, offerer: &Identity) -> Option<LockReference> {
        self.route.get_reference(offerer)
    }

    /// The next hop of `relay`, and the lock that it offers there for this one at `reference` (P3).
    pub fn to_forward(
        &self,
        relay: &Identity,
        reference: Option<LockReference>,
    ) -> Option<(Hop, Self)> {
        let (hop, route) = self.route.to_forward(relay, &self.condition.hash.0, reference)?;
        let (amount, payload) = (self.amount.saturating_sub(hop.fee), self.payload.clone());
        Some((hop, Self { amount, route, payload, ..*self }))
    }

    /// The channel on which `offerer` received this lock; `None` if the lock is its own.
    pub(crate) fn get_source(&self, offerer: &Identity) -> Option<ChannelId> {
        self.get_reference(offerer).map(|reference| reference.channel)
    }

    /// Whether the amount, the route and the payload are within their limits.
    pub fn is_well_formed(&self) -> bool {
        self.amount > Amount::ZERO
            && self.route.is_well_formed()
            && self.payload.len() <= MAX_PAYLOAD_BYTES
    }

    /// Builds the payer's lock for `terms`. Returns `None` if the payee's key is invalid or the
    /// amount with the fees of `route` exceeds [`Amount::MAX`].
    pub fn new(
        payer: &Identity,
        terms: &Terms,
        route: Vec<Hop>,
        details: &LockDetails,
    ) -> Option<Self> {
        let terms_hash = terms.to_digest();
        let condition = Condition { hash: terms.hash, terms_hash, payee: terms.payee };
        let offer = Offer {
            payment_id: terms.payment_id,
            invoice_id: terms.invoice_id,
            payer_locator: details.payer_locator.clone(),
        };
        let extension = OfferExtension {
            hold_s: details.hold_duration.as_secs() + 1,
            split: details.part.map(|part| [part, terms.amount]),
        };
        let sealed = derive_cipher(payer, &terms.payee, &condition)?
            .encrypt(0, &encode(&(offer, extension)));
        Some(Self {
            condition,
            amount: route.iter().try_fold(details.part.unwrap_or(terms.amount), |sum, hop| {
                sum.checked_add(hop.fee)
            })?,
            deadline: terms.deadline,
            route: Route::Clear { hops: route, reference: None },
            payload: [&payer.key().0[..], &sealed].concat(),
        })
    }

    /// The payer's terms and details, if `payee` is the lock's payee and the lock agrees
    /// with the terms in hash, amount and deadline (P4).
    pub fn open_terms(&self, payee: &Identity) -> Option<(Terms, LockDetails)> {
        self.open_offer(payee).filter(|(terms, _)| terms.payee == payee.key())
    }

    /// The terms of a lock that `payer` built. A payer that lost its disk reads them from here.
    pub fn open_own_terms(&self, payer: &Identity) -> Option<Terms> {
        self.open_offer(payer).map(|(terms, _)| terms).filter(|terms| terms.payer == payer.key())
    }

    fn open_offer(&self, reader: &Identity) -> Option<(Terms, LockDetails)> {
        let (payer, sealed) = self.payload.split_first_chunk()?;
        let (payer, payee) = (NodeKey(*payer), self.condition.payee);
        let other = if reader.key() == payee { &payer } else { &payee };
        let plaintext = derive_cipher(reader, other, &self.condition)?.decrypt(0, sealed)?;
        let (offer, rest) = postcard::take_from_bytes::<Offer>(&plaintext).ok()?;
        let mut details = LockDetails { payer_locator: offer.payer_locator, ..Default::default() };
        let mut amount = self.amount.checked_sub(self.sum_fees())?;
        if !rest.is_empty() {
            let OfferExtension { hold_s, split } = decode(rest).ok()?;
            details.hold_duration = details.hold_duration.min(Duration::from_secs(hold_s));
            if let Some([part, whole]) = split {
                // The terms hash covers only the whole, so a relay could otherwise shrink the part.
                (part == amount && whole <= Amount::MAX).then_some(())?;
                (details.part, amount) = (Some(part), whole);
            }
        }
        let terms = Terms {
            payer,
            payee,
            payment_id: offer.payment_id,
            invoice_id: offer.invoice_id,
            hash: self.condition.hash,
            amount,
            deadline: self.deadline,
            blinding: None,
        };
        (terms.to_digest() == self.condition.terms_hash).then_some((terms, details))
    }

    /// The fees of the remaining route.
    pub fn sum_fees(&self) -> Amount {
        let Route::Clear { hops, .. } = &self.route else { return Amount::ZERO };
        hops.iter().map(|hop| hop.fee).sum()
    }

    /// The time at which the ledger refunds the lock unless its proof was filed (L1).
    pub fn get_claim_expiry(&self) -> Timestamp {
        self.deadline + CLAIM_PERIOD
    }
}

/// The secret hash is random per attempt, so each key encrypts one payload.
fn derive_cipher(own: &Identity, other: &NodeKey, condition: &Condition) -> Option<Cipher> {
    own.derive_cipher(other, &hash("payload", condition))
}

/// Why a node releases a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReleaseCause {
    /// The balance on the next channel is too small.
    NoLiquidity,
    /// The next node is not expected to answer in time.
    Unreachable,
    /// There is no open channel to the next node.
    UnknownPeer,
    /// The next channel has no free lock slot for this sender.
    TooManyLocks,
    /// The fee is below this policy of the relay.
    Fee(FeePolicy),
    /// The payer's time ran out before the lock reached the refusing node.
    Expired,
    /// The deadline is weeks before or after the refusing node's time (L5).
    DeadlineTooFar,
    /// The relay restarted before it forwarded the lock.
    Restarted,
    /// The lock does not match the payer's terms, or its route has a loop.
    InvalidTerms,
    /// The invoice is unknown, expired, from before the payee's boot or for another amount.
    InvalidInvoice,
    /// Another payment paid the invoice or is paying it.
    InvoiceTaken,
    /// The payer aborted the attempt, or the payment is already paid or closed.
    Aborted,
    /// Funding locks, or those of this funder, would hold too much of the next channel's funds.
    FundingLimit,
    /// Neither a secret nor an abort came within the grace period (P11).
    PayerTimeout,
    /// The payee cancelled the invoice.
    InvoiceCancelled,
    /// The payee cannot tell whether the invoice was paid before its boot (S10).
    InvoiceUnknown,
}

impl ReleaseCause {
    /// The length of the longest encoding, that of [`Self::Fee`].
    pub const MAX_ENCODED_BYTES: usize = 21;

    /// The name of the cause in histories and logs.
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::NoLiquidity => "no_liquidity",
            Self::Unreachable => "unreachable",
            Self::UnknownPeer => "unknown_peer",
            Self::TooManyLocks => "too_many_locks",
            Self::Fee(_) => "fee",
            Self::Expired => "expired",
            Self::DeadlineTooFar => "deadline_too_far",
            Self::Restarted => "restarted",
            Self::InvalidTerms => "invalid_terms",
            Self::InvalidInvoice => "invalid_invoice",
            Self::InvoiceTaken => "invoice_taken",
            Self::Aborted => "aborted",
            Self::PayerTimeout => "payer_timeout",
            Self::InvoiceCancelled => "invoice_cancelled",
            Self::InvoiceUnknown => "invoice_unknown",
            Self::FundingLimit => "funding_limit",
        }
    }
}
