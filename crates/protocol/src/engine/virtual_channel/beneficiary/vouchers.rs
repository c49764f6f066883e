//! How the beneficiary decides on offers and commits (V3, V5, V16).

use std::sync::Arc;

use super::{Beneficiary, IncomingReservation};
use crate::amount::Amount;
use crate::engine::payee::{Payability, Payee};
use crate::engine::virtual_channel::table::ReservationRecord;
use crate::engine::{Defect, Effect, Scope};
use crate::funding::FundingClaim;
use crate::limits::{MAX_DEADLINE_DISTANCE, MAX_PARALLEL_ATTEMPT_COUNT};
use crate::lock::ReleaseCause;
use crate::message::{
    BeneficiaryStatus, CompactReceipt, VoucherCommit, VoucherDecision, VoucherOffer,
};
use crate::reservation::ReservationKey;
use crate::store::StoreError;
use crate::terms::{Receipt, Terms};

/// Whether the virtual channels that a voucher draws on cover its amount.
enum Coverage {
    /// They do. The status is the most advanced of theirs.
    Covered(BeneficiaryStatus),
    /// They do by this store, and a claim expiry may precede the next sync. So the ledger decides (V14).
    Expiring,
    /// This node lacks a last hop's answer, a record, a claim, or the ledger's decision on another voucher.
    Undecided,
    /// Another of them has closed, and a lost copy of the store may have paid the voucher there. The
    /// funder learns that from its first hop (V16).
    PartlyClosed,
    Refused(ReleaseCause),
}

impl Beneficiary {
    /// The test of V5 that offers and commits share, on `reservation` and the other draws of `offer`.
    fn check_coverage(
        &self,
        scope: &Scope<'_>,
        reservation: &IncomingReservation,
        offer: &VoucherOffer,
    ) -> Result<Coverage, StoreError> {
        let (condition, peer) = (&reservation.condition, reservation.get_key().peer);
        if !condition.verify_voucher(&offer.to_voucher(condition)) {
            return Ok(Coverage::Refused(ReleaseCause::InvalidTerms));
        }
        let mut others = Vec::new();
        for draw in &offer.other_draws {
            let key = ReservationKey { peer, digest: draw.condition };
            others.extend(self.reservations.find(scope, key)?.map(|other| (other, draw.total)));
        }
        let is_closed = |it: &IncomingReservation| it.status == BeneficiaryStatus::Closed;
        if !is_closed(reservation) && others.iter().any(|(other, _)| is_closed(other)) {
            return Ok(Coverage::PartlyClosed);
        }
        let draws = others.iter().map(|(other, total)| (other, *total));
        let draws = Vec::from_iter(draws.chain([(reservation, offer.total)]));
        let ignores_total = scope.services.config.has_defect(Defect::AnyVoucherTotal);
        for (drawn, total) in &draws {
            let is_higher = drawn.get_total() < *total || ignores_total;
            if is_closed(drawn) {
                return Ok(Coverage::Refused(ReleaseCause::UnknownPeer));
            } else if drawn.refused.contains(&offer.hash) {
                return Ok(Coverage::Refused(ReleaseCause::Aborted));
            } else if !is_higher
                || *total > drawn.condition.capacity
                || drawn.condition.funder != condition.funder
            {
                return Ok(Coverage::Refused(ReleaseCause::InvalidTerms));
            }
        }
        let sum: Amount =
            draws.iter().map(|(it, total)| total.saturating_sub(it.get_total())).sum();
        let status = draws.iter().fold(reservation.status, |status, (it, _)| status.max(it.status));
        let is_expiring = draws.iter().any(|(it, _)| it.is_expiring(scope.services));
        let can_ledger_decide = is_expiring
            && sum == offer.amount
            && !scope.services.config.has_defect(Defect::NoConditionalClaim);
        let is_decidable = others.len() == offer.other_draws.len()
            && !draws.iter().any(|(it, _)| {
                it.provisional_voucher.is_some_and(|hash| hash != offer.hash)
                    && !scope.services.config.has_defect(Defect::VoucherBesideHeldClaim)
            })
            && draws.iter().all(|(it, _)| {
                it.is_caught_up(scope.channels)
                    || can_ledger_decide && it.find_open_lock(scope.channels).is_some()
            });
        Ok(if !is_decidable || sum > offer.amount && !ignores_total {
            Coverage::Undecided
        } else if sum < offer.amount && !ignores_total {
            Coverage::Refused(ReleaseCause::InvalidTerms)
        } else if is_expiring {
            Coverage::Expiring
        } else {
            Coverage::Covered(status)
        })
    }

    /// Accepts `offer`, or returns why not.
    pub(super) fn handle_offer(
        &self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        reservation: &mut IncomingReservation,
        offer: &VoucherOffer,
    ) -> Result<Option<VoucherDecision>, StoreError> {
        if reservation.holds.contains(offer) {
            return Ok(None);
        }
        let terms = offer.to_terms(&reservation.condition);
        let payee_cause = match payee.check_voucher(scope, &terms)? {
            Payability::Paid(receipt) => return Ok(Some(describe_receipt(&receipt, &terms))),
            Payability::Undecided(cause) | Payability::Refused(cause) => Some(cause),
            Payability::Payable
                if payee.invoices.predates_channel(scope, &terms, reservation.last_hop) =>
            {
                // As for a lock on that channel. The payer can still use another.
                payee.invoices.check_new_lock(scope, &terms)?.or(Some(ReleaseCause::UnknownPeer))
            }
            Payability::Payable => payee.invoices.check_new_lock(scope, &terms)?,
        };
        let result = match (payee_cause, self.check_coverage(scope, reservation, offer)?) {
            (Some(cause), _) | (_, Coverage::Refused(cause)) => Err(cause),
            (_, Coverage::Undecided) => {
                let awaits_other_draw =
                    !offer.other_draws.is_empty() && reservation.is_caught_up(scope.channels);
                let has_usable_channel = scope.channels.iter().any(|channel| {
                    (channel.id != reservation.last_hop || awaits_other_draw)
                        && channel.is_resumed
                        && channel.accepts_locks()
                });
                return Ok(Some(VoucherDecision::Deferred { has_usable_channel }));
            }
            (_, Coverage::Covered(BeneficiaryStatus::CloseRequested) | Coverage::PartlyClosed) => {
                Err(ReleaseCause::UnknownPeer)
            }
            (_, Coverage::Expiring) => Err(ReleaseCause::Expired),
            _ if reservation.holds.len() >= MAX_PARALLEL_ATTEMPT_COUNT => {
                Err(ReleaseCause::TooManyLocks)
            }
            _ => scope.services.clock.check_deadline(
                scope.now,
                terms.deadline,
                MAX_DEADLINE_DISTANCE,
            ),
        };
        if result.is_ok() {
            payee.set_voucher_hold(&terms, true);
            reservation.holds.push(offer.clone());
            scope.services.trace_accept((terms.payer, terms.payment_id), terms.hash);
        }
        Ok(result.err().map(VoucherDecision::Rejected))
    }

    /// Pays or refuses `commit`. Returns `None` while that depends on a lock, a last hop or a claim.
    pub(super) fn handle_commit(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        reservation: &mut IncomingReservation,
        commit: &VoucherCommit,
    ) -> Result<Option<VoucherDecision>, StoreError> {
        let (offer, condition) = (&commit.offer, reservation.condition);
        let (terms, voucher) = (offer.to_terms(&condition), offer.to_voucher(&condition));
        // An earlier boot paid it, and the claim came back from the last hop or the ledger.
        let claim = reservation.claim.as_deref().and_then(FundingClaim::as_direct);
        if let Some(claim) = claim.filter(|claim| claim.voucher == voucher) {
            let signature = claim.proof.receipt;
            payee.confirm_payment(scope, Receipt { terms, signature })?;
            return Ok(Some(VoucherDecision::Paid(signature)));
        }
        let coverage = self.check_coverage(scope, reservation, offer)?;
        let payability = match payee.check_voucher(scope, &terms)? {
            Payability::Payable
                if self.bypasses_channel_check(scope, payee, reservation, &terms) =>
            {
                Payability::Refused(ReleaseCause::UnknownPeer)
            }
            payability => payability,
        };
        let decision = match (payability, coverage) {
            (Payability::Paid(receipt), _) => describe_receipt(&receipt, &terms),
            (Payability::Undecided(_), _)
            | (Payability::Payable, Coverage::Undecided | Coverage::PartlyClosed) => {
                return Ok(None);
            }
            (Payability::Payable, Coverage::Covered(_))
                if commit.derive_preimage(&condition).is_some() =>
            {
                scope.services.trace_secret((terms.payer, terms.payment_id), terms.hash);
                let receipt = Receipt::sign(&scope.services.identity, terms);
                let signature = receipt.signature;
                payee.record_sale(scope, receipt, false)?;
                self.record_claim(
                    scope,
                    payee,
                    reservation,
                    commit.to_claim(&condition, signature),
                );
                VoucherDecision::Paid(signature)
            }
            (Payability::Payable, Coverage::Expiring)
                if commit.derive_preimage(&condition).is_some()
                    && reservation.holds.len() <= MAX_PARALLEL_ATTEMPT_COUNT =>
            {
                self.sign_provisional_claim(scope, payee, reservation, commit);
                return Ok(None);
            }
            (Payability::Payable | Payability::Refused(_), _) => {
                reservation.refuse_voucher(payee, offer.hash);
                VoucherDecision::Refused
            }
        };
        reservation.release_holds(payee, |hash| *hash == offer.hash);
        Ok(Some(decision))
    }

    /// Whether a commit of `terms` has no accept, and its open invoice cannot use the last hop of
    /// `reservation`. No other boot knows an open invoice, so none can have paid that commit.
    fn bypasses_channel_check(
        &self,
        scope: &Scope<'_>,
        payee: &Payee,
        reservation: &IncomingReservation,
        terms: &Terms,
    ) -> bool {
        let mut holds =
            self.reservations.iter_with(reservation.get_key().peer).flat_map(|it| &it.holds);
        terms.invoice_id.is_some_and(|id| payee.invoices.is_open(id, scope.now.monotonic))
            && payee.invoices.predates_channel(scope, terms, reservation.last_hop)
            && !holds.any(|offer| offer.hash == terms.hash)
    }

    /// Signs the claim of `commit` for the ledger alone, and holds its invoice until that has answered (V14).
    fn sign_provisional_claim(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        reservation: &mut IncomingReservation,
        commit: &VoucherCommit,
    ) {
        let terms = commit.offer.to_terms(&reservation.condition);
        if !reservation.holds.contains(&commit.offer) {
            payee.set_voucher_hold(&terms, true);
            reservation.holds.push(commit.offer.clone());
        }
        reservation.provisional_voucher = Some(terms.hash);
        scope.services.trace_secret((terms.payer, terms.payment_id), terms.hash);
        let signature = Receipt::sign(&scope.services.identity, terms).signature;
        let claim = Arc::new(commit.to_claim(&reservation.condition, signature));
        self.queue_provisional_claim(scope, reservation.get_key(), claim);
    }

    fn queue_provisional_claim(
        &mut self,
        scope: &mut Scope<'_>,
        key: ReservationKey,
        claim: Arc<FundingClaim>,
    ) {
        if self.provisional_claims.insert(key, claim).is_none() {
            scope.services.outbox.push(Effect::LedgerSyncNeeded);
        }
    }

    /// Leaves the funder's valid `claim` to the ledger, if it is of a voucher whose claim the ledger may
    /// have held. Only the outcome shows whether that is paid (V14). Returns whether it does.
    pub(super) fn defer_claim(
        &mut self,
        scope: &mut Scope<'_>,
        reservation: &IncomingReservation,
        claim: &Arc<FundingClaim>,
    ) -> bool {
        let is_deferred =
            claim.get_voucher_hash().is_some_and(|hash| reservation.awaits_payout_of(scope, hash));
        if is_deferred {
            self.queue_provisional_claim(scope, reservation.get_key(), claim.clone());
        }
        is_deferred
    }

    /// Gives the new `claim` to `reservation` and, in the same write, to its other draws (V16).
    fn record_claim(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        reservation: &mut IncomingReservation,
        claim: FundingClaim,
    ) {
        for draw in claim.get_other_draws() {
            let key = ReservationKey { digest: draw.condition, ..reservation.get_key() };
            let old = self.reservations.get(key).expect("a covered draw is active").clone();
            let claim = claim.convert_to_condition(&reservation.condition, &old.condition);
            let mut new = old.clone();
            new.set_claim(payee, claim.expect("the voucher draws on the condition"));
            self.apply_and_announce(scope, payee, Some(&old), new);
        }
        reservation.set_claim(payee, Arc::new(claim));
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
