//! The payer's terms in a lock's payload, which only payer and payee can read (P4).
//!
//! The payload's key is derived from the lock's condition and the secret that the two share, so
//! decrypting it proves to the payee who set the terms (`journal/channel-messages.md`).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Hop, Lock, LockDetails};
use crate::amount::Amount;
use crate::blinding::{Blinding, End};
use crate::codec::{decode, decode_padded, encode_padded, hash};
use crate::keys::{Cipher, Identity, NodeKey, SharedSecret};
use crate::onion::{Onion, RouteHop, add_route_fees};
use crate::route::Route;
use crate::terms::{Condition, InvoiceId, PaymentId, Terms};

/// Every usual [`Offer`] is padded to this length, so that it shows neither an invoice nor a split.
const OFFER_BYTES: usize = 40;

/// The part of the terms that a lock does not show.
#[derive(Serialize, Deserialize)]
struct Offer {
    payment_id: PaymentId,
    invoice_id: Option<InvoiceId>,
    payer_locator: Vec<u8>,
    hold_s: u64,
    /// Of the whole payment.
    amount: Amount,
    /// The terms hash covers only the whole, so a relay could otherwise shrink a part.
    part: Option<Amount>,
}

impl Lock {
    /// Builds the payer's lock for `terms` along `route`, from the first hop to the payee, and returns it
    /// with the secret of each hop. Returns `None` if `terms` have no blinding, a key is invalid, the
    /// route is too long, or the amount with its fees exceeds [`Amount::MAX`].
    pub fn new(
        payer: &Identity,
        terms: &Terms,
        route: &[RouteHop],
        details: &LockDetails,
    ) -> Option<(Self, Vec<SharedSecret>)> {
        let Terms { payment_id, invoice_id, hash, amount, deadline, .. } = *terms;
        let condition =
            Condition { hash, terms_hash: terms.to_digest(), payee: terms.derive_receipt_key()? };
        let LockDetails { payer_locator, hold_duration, part } = details.clone();
        let hold_s = hold_duration.as_secs() + 1;
        let offer = Offer { payment_id, invoice_id, payer_locator, hold_s, amount, part };
        let payload = derive_cipher(payer, &terms.payee, &condition)?
            .encrypt(0, &encode_padded(&offer, OFFER_BYTES));
        let amount = add_route_fees(part.unwrap_or(amount), route)?;
        let (onion, hop_secrets) = Onion::build(payer, terms.blinding?, route, &hash.0)?;
        let route = Route::seal(payer, onion, None);
        Some((Self { condition, amount, deadline, route, payload }, hop_secrets))
    }

    /// The payer's terms and details, if `payee` is the lock's payee and the lock agrees
    /// with the terms in hash, amount and deadline (P4).
    pub fn open_terms(&self, payee: &Identity) -> Option<(Terms, LockDetails)> {
        if let Route::Clear { hops, .. } = &self.route {
            return self
                .open_clear_offer(payee, hops)
                .filter(|(terms, _)| terms.payee == payee.key());
        }
        let (payer, blinding) = self.route.open_sender(payee, &self.condition.hash.0)?;
        let offer: Offer = decode_padded(&self.decrypt_payload(payee, &payer, &self.payload)?)?;
        (offer.part.unwrap_or(offer.amount) == self.amount).then_some(())?;
        self.verify_offer(offer, [payer, payee.key()], Some(blinding))
            .filter(|(terms, _)| terms.derive_receipt_key() == Some(self.condition.payee))
    }

    /// The terms of a lock that `payer` built. A payer that lost its disk reads them from here.
    pub fn open_own_terms(&self, payer: &Identity) -> Option<Terms> {
        if let Route::Clear { hops, .. } = &self.route {
            let (terms, _) = self.open_clear_offer(payer, hops)?;
            return Some(terms).filter(|terms| terms.payer == payer.key());
        }
        let blinding = Blinding::derive(payer, &self.condition.hash);
        let payee = blinding.unblind_key(End::Payee, &self.condition.payee)?;
        let offer = decode_padded(&self.decrypt_payload(payer, &payee, &self.payload)?)?;
        Some(self.verify_offer(offer, [payer.key(), payee], Some(blinding))?.0)
    }

    /// Opens a lock of format 1 or 2, which shows both keys and the remaining `hops`.
    fn open_clear_offer(&self, reader: &Identity, hops: &[Hop]) -> Option<(Terms, LockDetails)> {
        let (payer, sealed) = self.payload.split_first_chunk()?;
        let (payer, payee) = (NodeKey(*payer), self.condition.payee);
        let other = if reader.key() == payee { &payer } else { &payee };
        let plaintext = self.decrypt_payload(reader, other, sealed)?;
        let ((payment_id, invoice_id, payer_locator), rest) =
            postcard::take_from_bytes(&plaintext).ok()?;
        let (hold_s, split): (u64, Option<[Amount; 2]>) =
            if rest.is_empty() { (u64::MAX, None) } else { decode(rest).ok()? };
        let delivered = self.amount.checked_sub(hops.iter().map(|hop| hop.fee).sum())?;
        let [part, amount] = split.unwrap_or([delivered; 2]);
        (part == delivered).then_some(())?;
        let part = split.map(|_| part);
        let offer = Offer { payment_id, invoice_id, payer_locator, hold_s, amount, part };
        self.verify_offer(offer, [payer, payee], None)
    }

    fn decrypt_payload(
        &self,
        reader: &Identity,
        other: &NodeKey,
        sealed: &[u8],
    ) -> Option<Vec<u8>> {
        derive_cipher(reader, other, &self.condition)?.decrypt(0, sealed)
    }

    /// The terms and details of `offer`, if they have the lock's terms hash.
    fn verify_offer(
        &self,
        Offer { payment_id, invoice_id, payer_locator, hold_s, amount, part }: Offer,
        [payer, payee]: [NodeKey; 2],
        blinding: Option<Blinding>,
    ) -> Option<(Terms, LockDetails)> {
        let (hash, deadline) = (self.condition.hash, self.deadline);
        let terms =
            Terms { payer, payee, payment_id, invoice_id, hash, amount, deadline, blinding };
        let hold_duration = LockDetails::default().hold_duration.min(Duration::from_secs(hold_s));
        (amount <= Amount::MAX && terms.to_digest() == self.condition.terms_hash)
            .then_some((terms, LockDetails { payer_locator, hold_duration, part }))
    }
}

/// The secret hash is random per attempt, so each key encrypts one payload.
fn derive_cipher(own: &Identity, other: &NodeKey, condition: &Condition) -> Option<Cipher> {
    own.derive_cipher(other, &hash("payload", condition))
}
