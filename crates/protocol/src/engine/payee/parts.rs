//! The parts of a split payment at its payee, which takes all of them or none (M2 to M4).

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};

use super::deferred::DeferredSecrets;
use super::{IncomingRecord, Payee, PaymentKey, Phase, load_record, store_record};
use crate::amount::Amount;
use crate::engine::Scope;
use crate::limits::MAX_PART_COUNT;
use crate::lock::{AttemptId, LockReference, LockSalt, ReleaseCause};
use crate::message::{CommittedPart, PartSet};
use crate::store::{Key, StoreError};
use crate::terms::{Proof, Receipt, Secret, Terms};

/// A part for which the payee has signed a receipt.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct SettledPart {
    #[n(0)]
    pub reference: LockReference,
    #[n(1)]
    pub amount: Amount,
    #[n(2)]
    pub secret: Secret,
    #[n(3)]
    pub receipt: Receipt,
    /// Whether this store saw the last hop countersign the settlement.
    #[n(4)]
    pub is_countersigned: bool,
    #[cbor(n(5), default)]
    pub salt: LockSalt,
}

impl SettledPart {
    pub(super) fn to_id(&self) -> AttemptId {
        AttemptId::new(self.receipt.terms.hash, self.salt)
    }

    pub(super) fn to_proof(&self) -> Proof {
        Proof { secret: self.secret, receipt: self.receipt.signature }
    }
}

/// Whether two attempts of one payment ask for the same thing.
pub(super) fn is_same_order(first: &Terms, second: &Terms) -> bool {
    (first.invoice_id, first.amount) == (second.invoice_id, second.amount)
}

impl Payee {
    /// Settles the open parts of `set` if the set is complete, or was when a receipt was signed.
    pub fn handle_secrets(
        &mut self,
        scope: &mut Scope<'_>,
        key: PaymentKey,
        set: PartSet,
    ) -> Result<(), StoreError> {
        let ids = BTreeSet::from_iter(set.parts.iter().map(CommittedPart::to_id));
        if ids.len() != set.parts.len() || ids.len() > MAX_PART_COUNT {
            scope.services.reject_message("the set repeats a part, or exceeds MAX_PART_COUNT");
            return Ok(());
        }
        let (mut open, mut requests) = (Vec::new(), Vec::new());
        for part @ &CommittedPart { secret, last_hop, .. } in &set.parts {
            let reference = self.select_accepted(scope, key, part.to_id(), last_hop);
            let reference = reference.filter(|reference| self.locks[reference].part.is_some());
            open.extend(reference.map(|reference| (reference, secret)));
            // A lock may be missing only because this node's disk is old.
            if reference.is_some() || Self::check_lock_absent(scope, part.to_id(), last_hop) {
                requests.push(Some(part.to_id()));
            }
        }
        let record = load_record(scope, key)?;
        let may_lack_lock =
            requests.len() < ids.len() && matches!(record, None | Some(IncomingRecord::Parts(_)));
        if matches!(record, Some(IncomingRecord::Paid(_))) {
            requests.push(None);
        }
        let receipt_terms = self.find_receipt_terms(scope, key, &set, record.as_ref());
        let locks = Vec::from_iter(open.iter().map(|(reference, _)| *reference));
        let deferred = open.extract_if(.., |(reference, _)| match receipt_terms {
            Some(_) => self.must_defer_proof(scope, *reference),
            None => self.must_defer_secret(scope, *reference),
        });
        if deferred.count() > 0 || may_lack_lock {
            if locks.len() == ids.len() {
                self.suspend_timeouts(&locks);
            }
            self.defer_secrets(scope, key, &DeferredSecrets::Parts(Box::new(set)))?;
        }
        if let Some(terms) = receipt_terms {
            // A part that arrived in this boot cannot belong to a set that an earlier one took. The
            // margin of L5 does not apply, since it protects a receipt that is already given away.
            open.retain(|(reference, _)| {
                let tracked = &self.locks[reference];
                tracked.phase.get_timeout().is_none() && is_same_order(&tracked.terms, &terms)
            });
            self.settle_parts(scope, key, &open)?;
        } else if record.as_ref().is_none_or(IncomingRecord::is_provisional)
            && open.len() == ids.len()
        {
            self.decide_set(scope, key, &open)?;
        } else if matches!(record, Some(IncomingRecord::Closed)) {
            self.release_accepted(scope, key);
        }
        self.payments.entry(key).or_default().outcome_requests.extend(requests);
        self.answer_outcome_requests(scope, key)
    }

    /// As [`Self::must_defer_secret`], for a part whose set has a receipt. On a frozen channel no fence is
    /// possible before the payout, which may follow the claim expiry (P12).
    fn must_defer_proof(&self, scope: &mut Scope<'_>, reference: LockReference) -> bool {
        let channel = &scope.channels[reference.channel];
        if channel.is_frozen() && !channel.is_closed() {
            !scope.channels.check_enforceable(reference.channel)
        } else {
            self.must_defer_secret(scope, reference)
        }
    }

    /// Settles each recovered part whose proof this node has found in its store or in a channel (M3).
    pub(super) fn settle_proven_parts(&mut self, scope: &mut Scope<'_>) -> Result<(), StoreError> {
        let recovered = (self.locks.iter())
            .filter(|(_, it)| it.part.is_some() && it.phase == Phase::Accepted { timeout: None });
        for (reference, terms) in
            Vec::from_iter(recovered.map(|(it, lock)| (*it, lock.terms.clone())))
        {
            let key = (terms.payer, terms.payment_id);
            let settling = self.iter_locks(key).find_map(|(_, other)| match &other.phase {
                Phase::Settling(proof) if other.terms == terms => Some(proof.secret),
                _ => None,
            });
            let stored = match load_record(scope, key)? {
                Some(IncomingRecord::Parts(parts)) => {
                    parts.iter().find(|part| part.receipt.terms == terms).map(|part| part.secret)
                }
                _ => None,
            };
            if let Some(secret) = settling.or(stored)
                && !self.must_defer_proof(scope, reference)
            {
                self.settle_parts(scope, key, &[(reference, secret)])?;
            }
        }
        Ok(())
    }

    /// The terms of a receipt of this node for a part of `set`: from its disk, a channel or the payer.
    fn find_receipt_terms(
        &self,
        scope: &Scope<'_>,
        key: PaymentKey,
        set: &PartSet,
        record: Option<&IncomingRecord>,
    ) -> Option<Terms> {
        let stored = match record {
            Some(IncomingRecord::Parts(parts)) => &parts[..],
            _ => &[],
        };
        let settling =
            self.iter_locks(key).filter(|(_, it)| matches!(it.phase, Phase::Settling(_)));
        let presented =
            set.receipt.clone().map(|it| it.expand(key.0, scope.services.identity.key()));
        let presented = presented.filter(|it| it.terms.payment_id == key.1 && it.verify());
        let mut candidates = (stored.iter().map(|part| &part.receipt.terms))
            .chain(settling.map(|(_, tracked)| &tracked.terms))
            .chain(presented.as_ref().map(|receipt| &receipt.terms));
        candidates
            .find(|terms| set.parts.iter().any(|part| part.secret.to_hash() == terms.hash))
            .cloned()
    }

    /// Signs the first receipts if the accepted `parts` add up to the amount in each of their terms,
    /// and this store has signed no release of one.
    fn decide_set(
        &mut self,
        scope: &mut Scope<'_>,
        key: PaymentKey,
        parts: &[(LockReference, Secret)],
    ) -> Result<(), StoreError> {
        // No part is settled, so the withheld releases apply (L10).
        let released = Vec::from_iter(
            parts.iter().filter(|(it, _)| scope.channels[it.channel].has_signed_release(it.index)),
        );
        for (reference, _) in &released {
            self.set_phase(scope, *reference, Phase::Releasing(ReleaseCause::PayerTimeout));
        }
        if !released.is_empty() {
            return Ok(());
        }
        let locks = parts.iter().map(|(reference, _)| (*reference, &self.locks[reference]));
        let Some(terms) = locks.clone().next().map(|(_, first)| first.terms.clone()) else {
            return Ok(());
        };
        let is_payable = locks.clone().filter_map(|(_, it)| it.part).sum::<Amount>()
            == terms.amount
            && locks.clone().all(|(_, tracked)| is_same_order(&tracked.terms, &terms));
        if !is_payable {
            return Ok(());
        }
        if locks.clone().any(|(_, tracked)| !Self::check_settleable(scope.services, &tracked.lock))
            || load_record(scope, key)?.is_some_and(|it| it.is_provisional())
        {
            return self.sign_provisional_proofs(scope, key, parts);
        }
        if self.invoices.check_commit(scope, &terms)?.is_none() {
            self.invoices.take(scope, &terms)?;
            self.settle_parts(scope, key, parts)?;
        }
        self.release_accepted(scope, key);
        Ok(())
    }

    /// Signs the receipt for each of `parts` and settles it, all in one commit.
    fn settle_parts(
        &mut self,
        scope: &mut Scope<'_>,
        key: PaymentKey,
        parts: &[(LockReference, Secret)],
    ) -> Result<(), StoreError> {
        for &(reference, secret) in parts {
            let tracked = &self.locks[&reference];
            let (amount, salt) =
                (tracked.part.expect("the lock is a part"), tracked.lock.route.get_salt());
            let receipt = tracked.sign_receipt(scope, reference.channel);
            let part =
                SettledPart { reference, amount, secret, receipt, is_countersigned: false, salt };
            scope.services.trace_secret(key, part.to_id());
            self.set_phase(scope, reference, Phase::Settling(part.to_proof()));
            self.record_part(scope, part)?;
        }
        Ok(())
    }

    /// Stores `part`, and shows its payment as paid once the countersigned parts add up to it (P10).
    pub(super) fn record_part(
        &mut self,
        scope: &mut Scope<'_>,
        part: SettledPart,
    ) -> Result<(), StoreError> {
        let (terms, salt) = (part.receipt.terms.clone(), part.salt);
        let mut parts = match load_record(scope, (terms.payer, terms.payment_id))? {
            Some(IncomingRecord::Paid(_)) => return Ok(()),
            Some(IncomingRecord::Parts(parts)) => parts,
            _ => Vec::new(),
        };
        parts.retain(|other| other.reference != part.reference);
        parts.push(part);
        // A copy of a part counts once, and every boot shows the same receipt.
        let countersigned = parts
            .iter()
            .filter(|part| part.is_countersigned && is_same_order(&part.receipt.terms, &terms));
        let by_id = BTreeMap::from_iter(countersigned.map(|part| (part.to_id(), part)));
        let total: Amount = by_id.values().map(|part| part.amount).sum();
        match by_id.values().next().filter(|_| total >= terms.amount) {
            Some(first) => {
                scope
                    .services
                    .outbox
                    .put(Key::SettledSecret(first.receipt.terms.hash), &first.secret);
                self.confirm_payment(scope, first.receipt.clone())
            }
            None => {
                store_record(scope, (terms.payer, terms.payment_id), &IncomingRecord::Parts(parts));
                self.start_receipt_query(scope.services, &terms, salt);
                Ok(())
            }
        }
    }
}
