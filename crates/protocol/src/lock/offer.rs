//! The payer's terms in a lock's payload, which only payer and payee can read (P4).
//!
//! It is encrypted under the attempt's blinding and salt. Its MAC is under the pair key of payer and payee
//! and covers the condition and the salt, so it proves to the payee who set the terms.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Lock, LockDetails, LockSalt};
use crate::amount::Amount;
use crate::blinding::{Blinding, End};
use crate::codec::{decode_padded, encode_padded, hash};
use crate::keys::{Identity, MAC_BYTES, NodeKey, SharedSecret};
use crate::onion::{Onion, RouteHop, add_route_fees};
use crate::refund::RefundToken;
use crate::route::{OnionContext, Route};
use crate::terms::{Condition, InvoiceId, PaymentId, Terms, TermsBlinding};

/// Every usual [`Offer`] is padded to this length, so that it shows neither an invoice nor a split.
const OFFER_BYTES: usize = 49;

/// The part of the terms that a lock does not show.
#[derive(Serialize, Deserialize)]
struct Offer {
    payment_id: PaymentId,
    invoice_id: Option<InvoiceId>,
    payer_locator: Vec<u8>,
    hold_s: u64,
    /// Of the whole payment.
    amount: Amount,
    part: OfferedPart,
    refund_token: Option<RefundToken>,
}

/// The amount of a part, which a relay could otherwise shrink. The first two variants encode like the
/// optional amount of format 3.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum OfferedPart {
    Whole,
    /// The terms are of a [`TermsBlinding::Part`], or have no blinding.
    Part(Amount),
    /// The terms are of a [`TermsBlinding::SizedPart`].
    SizedPart(Amount),
}

impl Lock {
    /// Builds the payer's lock for `terms` along `route`, from the first hop to the payee, and returns it
    /// with the secret of each hop. Returns `None` if `terms` are not an attempt's, a key is invalid, the
    /// route is too long, or the amount with its fees exceeds [`Amount::MAX`].
    pub fn new(
        payer: &Identity,
        terms: &Terms,
        route: &[RouteHop],
        details: &LockDetails,
    ) -> Option<(Self, Vec<SharedSecret>)> {
        let Terms { payment_id, invoice_id, amount, deadline, refund_token, .. } = *terms;
        let (blinding, offered_part) = match terms.blinding? {
            TermsBlinding::Attempt(it) => (it, OfferedPart::Whole),
            TermsBlinding::Part(it) => (it, OfferedPart::Part(details.part?)),
            TermsBlinding::SizedPart(it, amount) => (it, OfferedPart::SizedPart(amount)),
            TermsBlinding::Voucher(_) => return None,
        };
        let condition = terms.to_condition()?;
        let LockDetails { payer_locator, hold_duration, part, salt } = details.clone();
        let hold_s = hold_duration.as_secs() + 1;
        let offer = Offer {
            payment_id,
            invoice_id,
            payer_locator,
            hold_s,
            amount,
            part: offered_part,
            refund_token,
        };
        let mut payload = encode_padded(&offer, OFFER_BYTES);
        mask_offer(blinding, salt, &mut payload);
        payload.extend(
            derive_mac_key(payer, &terms.payee, &condition, salt)?
                .compute_mac::<MAC_BYTES>("offer", &payload),
        );
        let amount = add_route_fees(part.unwrap_or(amount), route)?;
        let (onion, hop_secrets) = Onion::build(
            payer,
            (blinding, condition.get_onion_key()),
            route,
            &salt.append_to(&condition),
        )?;
        let route = Route::seal(payer, onion, salt, None);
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
        let (payer, blinding) = self.route.open_sender(payee, &self.condition)?;
        let (sealed, mac) = self.payload.split_last_chunk::<MAC_BYTES>()?;
        derive_mac_key(payee, &payer, &self.condition, self.route.get_salt())?
            .verify_mac("offer", sealed, mac)
            .then_some(())?;
        let (terms, details) = self.decrypt_offer(blinding, [payer, payee.key()])?;
        // `payer` was derived from the condition's other key, so that one matches.
        (details.part.unwrap_or(terms.amount) == self.amount
            && terms.amount <= Amount::MAX
            && terms.derive_payee_key() == Some(self.condition.payee))
        .then_some((terms, details))
    }

    /// The terms of a lock that `payer` built. A payer that lost its disk reads them from here.
    /// `find_payee` saves two curve multiplications, if the payer remembers this lock of that payment.
    pub fn open_own_terms(
        &self,
        payer: &Identity,
        find_payee: impl FnOnce(PaymentId) -> Option<NodeKey>,
    ) -> Option<Terms> {
        if let Route::Clear { hops, .. } = &self.route {
            let (terms, _) = self.open_clear_offer(payer, hops)?;
            return Some(terms).filter(|terms| terms.payer == payer.key());
        }
        let blinding = Blinding::derive(payer, &self.condition.hash);
        let (terms, _) = self.decrypt_offer(blinding, [payer.key(), self.condition.payee])?;
        if let Some(payee) = find_payee(terms.payment_id) {
            return Some(Terms { payee, ..terms });
        }
        let payee = terms.derive_payee_offset()?.unblind_key(&self.condition.payee)?;
        (blinding.blind_key(End::Payer, &payer.key())?.0 == self.condition.terms_hash.0)
            .then_some(Terms { payee, ..terms })
    }

    fn decrypt_offer(
        &self,
        blinding: Blinding,
        keys: [NodeKey; 2],
    ) -> Option<(Terms, LockDetails)> {
        let mut bytes = self.payload.split_last_chunk::<MAC_BYTES>()?.0.to_vec();
        mask_offer(blinding, self.route.get_salt(), &mut bytes);
        // An offer of format 4 or earlier ends before the token.
        bytes.push(0);
        let offer: Offer = decode_padded(&bytes)?;
        let blinding = match offer.part {
            OfferedPart::Whole => TermsBlinding::Attempt(blinding),
            OfferedPart::Part(_) => TermsBlinding::Part(blinding),
            OfferedPart::SizedPart(amount) => TermsBlinding::SizedPart(blinding, amount),
        };
        Some(self.expand_offer(offer, keys, blinding))
    }

    fn expand_offer(
        &self,
        Offer { payment_id, invoice_id, payer_locator, hold_s, amount, part, refund_token }: Offer,
        [payer, payee]: [NodeKey; 2],
        blinding: TermsBlinding,
    ) -> (Terms, LockDetails) {
        let (hash, deadline) = (self.condition.hash, self.deadline);
        let terms = Terms {
            payer,
            payee,
            payment_id,
            invoice_id,
            hash,
            amount,
            deadline,
            blinding: Some(blinding),
            refund_token,
        };
        let hold_duration = LockDetails::default().hold_duration.min(Duration::from_secs(hold_s));
        let part = match part {
            OfferedPart::Whole => None,
            OfferedPart::Part(amount) | OfferedPart::SizedPart(amount) => Some(amount),
        };
        (terms, LockDetails { payer_locator, hold_duration, part, salt: self.route.get_salt() })
    }
}

/// Encrypts or decrypts an offer. Each pair of `blinding` and `salt` belongs to one offer.
fn mask_offer(blinding: Blinding, salt: LockSalt, bytes: &mut [u8]) {
    SharedSecret(hash("offer-key", &salt.append_to(&blinding)).0).apply_stream("offer", bytes);
}

fn derive_mac_key(
    own: &Identity,
    other: &NodeKey,
    condition: &Condition,
    salt: LockSalt,
) -> Option<SharedSecret> {
    let context = hash("offer-mac", &salt.append_to(condition));
    own.derive_pair_secret(other, &context).map(|secret| SharedSecret(*secret))
}

#[cfg(test)]
mod tests {
    use crate::codec::decode;
    use meshpay_base::Timestamp;

    use super::*;
    use crate::lock::{ChannelId, LockReference, ReleaseCause};
    use crate::route::RoutedLock;
    use crate::terms::{Proof, Receipt, Secret};

    const SECRET: Secret = Secret([9; 20]);

    fn create_node(index: usize) -> Identity {
        Identity::from_seed(&[index as u8; 32])
    }

    fn create_terms() -> Terms {
        let hash = SECRET.to_hash();
        Terms {
            payer: create_node(0).key(),
            payee: create_node(3).key(),
            payment_id: PaymentId([1; 16]),
            invoice_id: None,
            hash,
            amount: Amount(10),
            deadline: Timestamp(5),
            blinding: Some(TermsBlinding::Attempt(Blinding::derive(&create_node(0), &hash))),
            refund_token: Some(RefundToken([2; 8])),
        }
    }

    fn create_reference(relay: usize) -> LockReference {
        LockReference { channel: ChannelId([7; 8]), index: relay as u64 - 1 }
    }

    /// The lock that each of the nodes 0 to 2 offers the next one, as a wiped node gets it back.
    fn build_locks() -> (Vec<Lock>, Vec<SharedSecret>) {
        let route =
            [1, 2, 3].map(|index| RouteHop { key: create_node(index).key(), fee: Amount(1) });
        let (first, hop_secrets) =
            Lock::new(&create_node(0), &create_terms(), &route, &LockDetails::default()).unwrap();
        let mut locks = vec![first];
        for relay in [1, 2] {
            locks.push(
                locks[relay - 1]
                    .to_forward(&create_node(relay), Some(create_reference(relay)))
                    .unwrap()
                    .1,
            );
        }
        (decode(&crate::codec::encode(&locks)).unwrap(), hop_secrets)
    }

    #[test]
    fn each_node_reads_its_part_of_a_lock_with_its_key_alone() {
        let (locks, _) = build_locks();
        for payee in [None, Some(create_node(3).key())] {
            assert_eq!(locks[0].open_own_terms(&create_node(0), |_| payee), Some(create_terms()));
        }
        assert_eq!(locks[0].get_reference(&create_node(0)), None);
        assert_eq!(locks[2].open_terms(&create_node(3)).unwrap().0, create_terms());
        for index in [1, 2] {
            let (relay, incoming) = (create_node(index), &locks[index - 1]);
            assert_eq!(
                incoming.get_next_hop(&relay).unwrap().node,
                create_node(index + 1).address()
            );
            assert_eq!(locks[index].get_reference(&relay), Some(create_reference(index)));
            assert_eq!(
                (incoming.open_terms(&relay), incoming.open_own_terms(&relay, |_| None)),
                (None, None)
            );
        }
    }

    #[test]
    fn parts_of_formats_3_and_4_open_to_their_terms() {
        let (part, terms) = (Amount(4), create_terms());
        assert_eq!(
            crate::codec::encode(&OfferedPart::Part(part)),
            crate::codec::encode(&Some(part))
        );
        let (payer, payee) = (create_node(0), create_node(3));
        let blinding = Blinding::derive(&payer, &terms.hash);
        for blinding in [TermsBlinding::Part(blinding), TermsBlinding::SizedPart(blinding, part)] {
            let terms = Terms { blinding: Some(blinding), refund_token: None, ..terms };
            let details = LockDetails { part: Some(part), ..LockDetails::default() };
            let route = [RouteHop { key: payee.key(), fee: Amount::ZERO }];
            let (lock, _) = Lock::new(&payer, &terms, &route, &details).unwrap();
            assert_eq!(lock.open_terms(&payee), Some((terms.clone(), details)));
            let receipt = Receipt::sign(&payee, terms);
            assert_eq!(receipt.to_string().parse(), Ok(receipt));
        }
    }

    #[test]
    fn parts_with_one_condition_share_no_key_stream_and_no_payload() {
        let (payer, payee, terms) = (create_node(0), create_node(3), create_terms());
        let blinding = Some(TermsBlinding::Part(Blinding::derive(&payer, &terms.hash)));
        let (terms, route) =
            (Terms { blinding, ..terms }, [RouteHop { key: payee.key(), fee: Amount::ZERO }]);
        let [first, second] = [1, 2].map(|byte| {
            let details = LockDetails {
                part: Some(Amount(5)),
                salt: LockSalt([byte; 4]),
                ..LockDetails::default()
            };
            let (lock, hop_secrets) = Lock::new(&payer, &terms, &route, &details).unwrap();
            let lock: Lock = decode(&crate::codec::encode(&lock)).unwrap();
            assert_eq!(lock.open_terms(&payee), Some((terms.clone(), details)));
            (lock, hop_secrets)
        });
        assert_eq!(first.0.condition, second.0.condition);
        assert_ne!(first.1, second.1);
        assert_ne!(first.0.payload[..16], second.0.payload[..16]);
        assert_eq!(Lock { payload: second.0.payload, ..first.0 }.open_terms(&payee), None);
    }

    #[test]
    fn only_the_payer_reads_where_and_why_a_lock_was_released() {
        let ((locks, hop_secrets), cause) = (build_locks(), ReleaseCause::NoLiquidity);
        for author in 1..=3 {
            let mut reason =
                locks[author - 1].as_reports().create_report(&create_node(author), cause);
            for offerer in (0..author).rev() {
                let (reports, node) = (locks[offerer].as_reports(), create_node(offerer));
                assert_eq!(reports.read_own_report(&node, reason), None);
                reason = reports.wrap_report(&node, reason);
            }
            assert_eq!(
                locks[0].as_reports().open_report(&create_node(0), &hop_secrets, reason),
                (author, cause)
            );
        }
    }

    #[test]
    fn receipt_settles_every_hop_and_proves_no_other_terms() {
        let receipt = Receipt::sign(&create_node(3), create_terms());
        let condition = build_locks().0[2].condition;
        assert_eq!(
            Receipt::sign_condition(&create_node(3), create_terms(), &condition, None),
            receipt
        );
        let proof = Proof { secret: SECRET, receipt: receipt.signature };
        assert!(
            receipt.verify() && build_locks().0.iter().all(|it| it.condition.is_met_by(&proof))
        );
        assert_eq!(receipt.to_string().parse(), Ok(receipt.clone()));
        let changes: [fn(&mut Terms); 9] = [
            |terms| terms.payer = create_node(1).key(),
            |terms| terms.payee = create_node(2).key(),
            |terms| terms.payment_id.0[0] ^= 1,
            |terms| terms.invoice_id = Some(InvoiceId([0; 8])),
            |terms| terms.hash.0[0] ^= 1,
            |terms| terms.amount.0 += 1,
            |terms| terms.deadline.0 += 1,
            |terms| terms.blinding = None,
            |terms| terms.refund_token = None,
        ];
        for change in changes {
            let mut changed = receipt.clone();
            change(&mut changed.terms);
            assert!(!changed.verify());
        }
    }
}
