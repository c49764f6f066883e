//! How the beneficiary decides on offers, commits and close requests (V3 to V5, V7).

use std::sync::Arc;

use super::{Beneficiary, IncomingReservation};
use crate::amount::Amount;
use crate::engine::payee::{Payability, Payee};
use crate::engine::{Defect, Scope};
use crate::keys::NodeKey;
use crate::limits::{MAX_DEADLINE_DISTANCE, MAX_PARALLEL_ATTEMPT_COUNT};
use crate::lock::ReleaseCause;
use crate::message::{
    BeneficiaryMessage, BeneficiaryStatus, CompactReceipt, FunderMessage, FunderRequest,
    HighestClaim, Message, VoucherCommit, VoucherDecision, VoucherOffer,
};
use crate::reservation::ReservationKey;
use crate::store::StoreError;
use crate::terms::{Receipt, Terms};

impl IncomingReservation {
    /// The test of V5 that offers and commits share.
    fn check_voucher(
        &self,
        scope: &Scope<'_>,
        payee: &Payee,
        offer: &VoucherOffer,
    ) -> Result<Payability, StoreError> {
        let payability = payee.check_voucher(scope, &offer.to_terms(&self.condition))?;
        let is_next = offer.amount > Amount::ZERO
            && self.get_total().checked_add(offer.amount) == Some(offer.total);
        Ok(match payability {
            Payability::Payable if self.status == BeneficiaryStatus::Closed => {
                Payability::Refused(ReleaseCause::UnknownPeer)
            }
            Payability::Payable if self.refused.contains(&offer.hash) => {
                Payability::Refused(ReleaseCause::Aborted)
            }
            Payability::Payable
                if !(is_next || scope.services.config.has_defect(Defect::AnyVoucherTotal))
                    || !self.condition.verify_voucher(&offer.to_voucher(&self.condition)) =>
            {
                Payability::Refused(ReleaseCause::InvalidTerms)
            }
            other => other,
        })
    }

    /// Accepts `offer`, or returns why not.
    fn handle_offer(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        offer: &VoucherOffer,
    ) -> Result<Option<VoucherDecision>, StoreError> {
        if self.holds.contains(offer) {
            return Ok(None);
        }
        let terms = offer.to_terms(&self.condition);
        let clock = &scope.services.clock;
        let result = match self.check_voucher(scope, payee, offer)? {
            Payability::Paid(receipt) => return Ok(Some(describe_receipt(&receipt, &terms))),
            Payability::Undecided(cause) | Payability::Refused(cause) => Err(cause),
            _ if self.status == BeneficiaryStatus::CloseRequested => Err(ReleaseCause::UnknownPeer),
            _ if self.holds.len() >= MAX_PARALLEL_ATTEMPT_COUNT => Err(ReleaseCause::TooManyLocks),
            _ => match payee.invoices.check_new_lock(scope, &terms)? {
                Some(cause) => Err(cause),
                None => clock.check_deadline(scope.now, terms.deadline, MAX_DEADLINE_DISTANCE),
            },
        };
        if result.is_ok() {
            payee.set_voucher_hold(&terms, true);
            self.holds.extend(offer.invoice_id.map(|_| offer.clone()));
            scope.services.trace_accept((terms.payer, terms.payment_id), &terms.hash);
        }
        Ok(result.err().map(VoucherDecision::Rejected))
    }

    /// Pays or refuses `commit`. Returns `None` while that depends on an unresolved lock.
    fn handle_commit(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        commit: &VoucherCommit,
    ) -> Result<Option<VoucherDecision>, StoreError> {
        let (offer, terms) = (&commit.offer, commit.offer.to_terms(&self.condition));
        let voucher = offer.to_voucher(&self.condition);
        // An earlier boot paid it, and the claim came back from the last hop or the ledger.
        if let Some(claim) = self.claim.as_ref().filter(|claim| claim.voucher == voucher) {
            let signature = claim.proof.receipt;
            payee.confirm_payment(scope, Receipt { terms, signature })?;
            return Ok(Some(VoucherDecision::Paid(signature)));
        }
        let decision = match self.check_voucher(scope, payee, offer)? {
            Payability::Paid(receipt) => describe_receipt(&receipt, &terms),
            Payability::Undecided(_) => return Ok(None),
            Payability::Payable if commit.secret.to_hash() == offer.hash => {
                scope.services.trace_secret((terms.payer, terms.payment_id), &terms.hash);
                let receipt = Receipt::sign(&scope.services.identity, terms);
                let signature = receipt.signature;
                payee.confirm_payment(scope, receipt)?;
                self.claim = Some(Arc::new(commit.to_claim(&self.condition, signature)));
                self.release_holds(payee, |_| true);
                VoucherDecision::Paid(signature)
            }
            Payability::Payable | Payability::Refused(_) => {
                if !self.refused.contains(&offer.hash) {
                    self.refused.insert(0, offer.hash);
                    self.refused.truncate(MAX_PARALLEL_ATTEMPT_COUNT);
                }
                VoucherDecision::Refused
            }
        };
        self.release_holds(payee, |hash| *hash == offer.hash);
        Ok(Some(decision))
    }

    /// Applies `request`, and returns the answer, unless that must wait.
    fn handle_request(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        request: &FunderRequest,
        funder_total: Amount,
    ) -> Result<Option<BeneficiaryMessage>, StoreError> {
        let decision = match (request, request.get_commit()) {
            (FunderRequest::Offer(offer), _) => {
                self.handle_offer(scope, payee, offer)?.map(|decision| (offer.hash, decision))
            }
            (_, Some(commit)) => match self.handle_commit(scope, payee, commit)? {
                Some(decision) => Some((commit.offer.hash, decision)),
                None => return Ok(None),
            },
            (_, None) => None,
        };
        if matches!(request, FunderRequest::Close(_)) {
            self.advance_status(BeneficiaryStatus::Closed);
            self.release_holds(payee, |_| true);
        }
        // The funder completes the claim of its own commit from the receipt.
        let paid = request
            .get_commit()
            .filter(|_| matches!(decision, Some((_, VoucherDecision::Paid(_)))));
        let mut answer = self.make_message(paid.map_or(funder_total, |commit| commit.offer.total));
        if let (FunderRequest::Offer(offer), None) = (request, &decision)
            && offer.invoice_id.is_none()
        {
            answer.accepted.push(offer.hash);
        }
        Ok(Some(BeneficiaryMessage { decision, ..answer }))
    }
}

impl Beneficiary {
    pub fn handle_message(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        sender: NodeKey,
        message: FunderMessage,
    ) -> Result<(), StoreError> {
        let condition = message.condition.expand(sender, scope.services.identity.key());
        let key = ReservationKey::at_beneficiary(&condition);
        let Some(old) = self.reservations.find(scope, key)? else {
            answer_without_record(scope, sender, &message);
            return Ok(());
        };
        let mut new = old.clone();
        new.advance_status(BeneficiaryStatus::Open);
        new.follow_last_hops(scope);
        if let Some(claim) = message.claim.verify_above(&condition, new.get_total()) {
            new.adopt_claim(scope, payee, claim)?;
        }
        new.release_holds(payee, |hash| message.aborted.contains(hash));
        let funder_total = message.claim.get_total();
        let answer = match (&message.claim, &message.request) {
            // The answer shows the lower total, and so draws the claim.
            (HighestClaim::Total(_), _) if funder_total > new.get_total() => {
                Some(new.make_message(funder_total))
            }
            (_, Some(request)) => new.handle_request(scope, payee, request, funder_total)?,
            (_, None) => None,
        };
        self.apply(scope, payee, Some(&old), &mut new);
        if let Some(answer) = answer {
            new.send(scope.services, answer);
        } else if new.status != old.status {
            self.retransmit(scope.services, key);
        }
        Ok(())
    }
}

/// The answer to an offer or commit of `terms`, whose payment `receipt` has paid.
fn describe_receipt(receipt: &Receipt, terms: &Terms) -> VoucherDecision {
    if receipt.terms == *terms {
        VoucherDecision::Paid(receipt.signature)
    } else {
        VoucherDecision::PaidEarlier(CompactReceipt::new(receipt))
    }
}

/// The record may be missing only because this node's disk is old. So a commit is refused only once
/// the last hop has resumed without the funding lock (V3).
fn answer_without_record(scope: &mut Scope<'_>, sender: NodeKey, message: &FunderMessage) {
    let (Some(last_hop), Some(request)) = (message.last_hop, &message.request) else { return };
    let is_absent = scope.channels.check_up_to_date(scope.services, last_hop);
    let refused = request.get_commit().filter(|_| is_absent);
    let answer = BeneficiaryMessage {
        condition: message.condition,
        status: if is_absent { BeneficiaryStatus::Absent } else { BeneficiaryStatus::Resuming },
        claim: HighestClaim::Total(Amount::ZERO),
        accepted: Vec::new(),
        decision: refused.map(|commit| (commit.offer.hash, VoucherDecision::Refused)),
    };
    scope.services.send_to(sender, &[], Message::Beneficiary(Box::new(answer)), None);
}
