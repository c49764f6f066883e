//! What the funder learns from the beneficiary and from its first hop (V4, V7, V10).

use std::sync::Arc;

use meshpay_base::Address;

use super::{Funder, Phase, Reply, Reservation};
use crate::amount::Amount;
use crate::blinding::End;
use crate::engine::payer::{Payer, VoucherOutcome};
use crate::engine::recovery::history_verifier::Source;
use crate::engine::{Defect, Effect, Scope, Services};
use crate::funding::FundingClaim;
use crate::funding::OpenedCondition;
use crate::keys::NodeKey;
use crate::lock::ReleaseCause;
use crate::message::{
    BeneficiaryMessage, BeneficiaryStatus, FunderMessage, FunderRequest, HighestClaim, Message,
    VoucherCommit, VoucherDecision, VoucherOffer,
};
use crate::reservation::ReservationKey;
use crate::state::BootNonce;
use crate::store::StoreError;
use crate::terms::{Receipt, SecretHash};

impl Reservation {
    /// Keeps the valid `claim` if it is the highest, and reports the payment of its commit.
    pub(super) fn adopt_claim(
        &mut self,
        scope: &mut Scope<'_>,
        outcomes: &mut Vec<VoucherOutcome>,
        claim: &Arc<FundingClaim>,
    ) {
        let paid =
            self.commit.take_if(|commit| Some(commit.offer.hash) == claim.get_voucher_hash());
        let is_higher = claim.get_total() > self.get_total();
        // A dishonest beneficiary may show the claim of a commit that has failed here (V10).
        let is_failed = self.is_commit_refused && self.has_lock_ended && self.commit.is_none();
        if let Some((commit, direct)) = paid.zip(claim.as_direct()) {
            let terms = commit.offer.to_terms(&self.condition);
            outcomes.push(VoucherOutcome::Paid(Box::new(Receipt {
                terms,
                signature: direct.proof.receipt,
            })));
        } else if is_higher && !is_failed && !self.condition.is_routable() {
            scope.services.record_history_loss(Source::Beneficiary(ReservationKey::at_funder(
                &self.condition,
            )));
        }
        if is_higher {
            self.claim = Some(claim.clone());
        }
    }

    /// Takes the first hop's claim, and closes where V7 demands it.
    pub(super) fn follow_first_hop(
        &mut self,
        scope: &mut Scope<'_>,
        outcomes: &mut Vec<VoucherOutcome>,
    ) {
        match self.find_lock(scope.channels).cloned() {
            Some(entry) => {
                self.has_lock_ended = entry.is_ended;
                if let Some(claim) = &entry.claim {
                    self.adopt_claim(scope, outcomes, claim);
                }
            }
            None => self.has_lock_ended |= self.is_lock_absent(scope),
        }
        let first_hop = scope.channels.get_newest(self.path.nodes[0]);
        if self.has_lock_ended
            || self.is_commit_refused
            || self
                .find_hub_channel(scope.channels)
                .is_some_and(|it| !it.is_closed() && it.is_closing())
            || first_hop.is_some_and(|channel| !channel.accepts_locks())
            || self.condition.expiry <= scope.services.clock.get_time(scope.now)
        {
            self.close();
        }
        // No hop takes a claim any more, so the beneficiary need not answer.
        if self.has_lock_ended
            && self.commit.is_none()
            && self.condition.get_claim_expiry() < scope.services.clock.get_signed_time()
        {
            self.phase = Phase::Closed;
        }
    }

    /// Removes a refused commit once the lock has ended without its claim (V10).
    pub(super) fn take_failed_commit(&mut self, services: &Services) -> Option<VoucherCommit> {
        let is_safe = self.has_lock_ended || services.config.has_defect(Defect::FailOnRefusal);
        self.commit.take_if(|_| self.is_commit_refused && is_safe)
    }

    /// Applies the beneficiary's `decision` on the attempt `hash`, if that is the commit.
    fn handle_decision(
        &mut self,
        scope: &mut Scope<'_>,
        payer: &Payer,
        outcomes: &mut Vec<VoucherOutcome>,
        (hash, decision): &(SecretHash, VoucherDecision),
    ) {
        let Some(commit) = self.commit.as_ref().filter(|it| it.offer.hash == *hash) else { return };
        match decision {
            VoucherDecision::Paid(signature) => {
                let claim = commit.to_claim(&self.condition, *signature);
                if self.condition.is_met_by(&claim) {
                    self.adopt_claim(scope, outcomes, &Arc::new(claim));
                } else {
                    scope
                        .services
                        .reject_message("the voucher's receipt does not meet its condition");
                }
            }
            // The payer has taken that receipt, if it is valid.
            VoucherDecision::PaidEarlier(_) => {
                self.commit.take_if(|commit| !payer.is_active(commit.offer.payment_id));
            }
            VoucherDecision::Refused => self.is_commit_refused = true,
            VoucherDecision::Rejected(_) | VoucherDecision::Deferred { .. } => {}
        }
    }

    fn handle_status(&mut self, status: BeneficiaryStatus, beneficiary_total: Amount) {
        let is_commit_decided = self.commit.is_none() || self.is_commit_refused;
        match status {
            BeneficiaryStatus::Accepted | BeneficiaryStatus::Open => {
                self.phase = self.phase.max(Phase::Open);
            }
            BeneficiaryStatus::Closed
                if is_commit_decided && beneficiary_total >= self.get_total() =>
            {
                self.phase = Phase::Closed;
            }
            BeneficiaryStatus::Absent if is_commit_decided => self.phase = Phase::Closed,
            BeneficiaryStatus::CloseRequested
            | BeneficiaryStatus::LastHopClosing
            | BeneficiaryStatus::Closed
            | BeneficiaryStatus::Absent => self.close(),
            BeneficiaryStatus::Resuming => {}
        }
    }
}

impl Funder {
    /// Acts on one draw of the committed `offer` to `payee` that can no longer be paid. The others then
    /// count as refused, and the payment fails with the last of them (V10, V16).
    pub(super) fn fail_draw(
        &mut self,
        scope: &mut Scope<'_>,
        outcomes: &mut Vec<VoucherOutcome>,
        payee: Address,
        offer: &VoucherOffer,
    ) {
        let has_draw =
            |it: &&Reservation| it.commit.as_ref().is_some_and(|it| it.offer.hash == offer.hash);
        let find_unrefused = |funder: &Self| {
            funder
                .reservations
                .iter_with(payee)
                .filter(has_draw)
                .find(|it| !it.is_commit_refused)
                .cloned()
        };
        while let Some(old) = find_unrefused(self) {
            let new = Reservation { is_commit_refused: true, ..old.clone() };
            self.apply(scope, outcomes, &old, new, None);
        }
        if !self.reservations.iter_with(payee).any(|it| has_draw(&it))
            || scope.services.config.has_defect(Defect::FailOnFirstDraw)
        {
            outcomes.push(VoucherOutcome::Failed { id: offer.payment_id, hash: offer.hash });
        }
    }

    /// Applies the position in `message`. It needs `payer` itself, since an accept is committed only if its
    /// payment is still pending (P5).
    pub fn handle_message(
        &mut self,
        scope: &mut Scope<'_>,
        payer: &mut Payer,
        outcomes: &mut Vec<VoucherOutcome>,
        (sender, nonce): (NodeKey, BootNonce),
        message: BeneficiaryMessage,
    ) -> Result<(), StoreError> {
        let own_key = scope.services.identity.key();
        let identity = &scope.services.identity;
        let Some(condition) = OpenedCondition::new(message.condition, identity, End::Payer, sender)
        else {
            return Ok(());
        };
        let key = ReservationKey::at_funder(&condition);
        let Some(old) = self.reservations.find(scope, key)? else {
            answer_without_record(scope, (sender, nonce), message);
            return Ok(());
        };
        let BeneficiaryMessage { status, claim, accepted, decision, query, echo, history, .. } =
            message;
        let mut new = old.clone();
        if let Some((_, VoucherDecision::PaidEarlier(receipt))) = &decision {
            payer.handle_receipt(scope, receipt.clone().expand(own_key, sender));
        }
        if let Some(decision) = &decision {
            new.handle_decision(scope, payer, outcomes, decision);
        }
        if let Some(claim) = claim.verify_above(&condition, new.get_total()) {
            new.adopt_claim(scope, outcomes, &claim);
        }
        if status == BeneficiaryStatus::CloseRequested
            && old.phase < Phase::Closing
            && scope.services.clock.get_time(scope.now) < condition.expiry
        {
            scope.services.outbox.push(Effect::CloseRequested(key.peer));
        }
        new.handle_status(status, claim.get_total());
        new.follow_first_hop(scope, outcomes);
        if new.phase == Phase::Open && new.get_total() == old.get_total() {
            self.commit_offer(scope, payer, &mut new, &accepted, history);
            // The cause may be the hold of an abandoned voucher. The answer aborts that one and
            // repeats the offer, so the beneficiary decides again.
            let decision = decision.filter(|(_, it)| accepted.is_empty() || !is_due_to_hold(it));
            self.handle_rejection(scope, payer, &new, status, decision);
        }
        let aborted = Vec::from_iter(accepted.iter().copied().filter(|hash| {
            let is_saved =
                new.claim.as_ref().is_some_and(|claim| claim.get_voucher_hash() == Some(*hash));
            !is_saved && new.commit.as_ref().is_none_or(|commit| commit.offer.hash != *hash)
        }));
        // The beneficiary now holds no accept whose commit a lost copy of the store may have sent.
        if echo == Some(scope.services.boot_nonce)
            && aborted.is_empty()
            && claim.get_total() <= new.get_total()
        {
            self.finish_query(scope.services, key);
        }
        // A hub that still asks for the close may have lost the close flag with its disk (H7).
        let hub_channel =
            new.find_hub_channel(scope.channels).filter(|_| old.phase >= Phase::Closing);
        if let Some(id) = hub_channel.map(|it| it.id).filter(|_| status.expects_answer()) {
            scope.channels.repeat_hub_update(id);
        }
        let has_record = !matches!(status, BeneficiaryStatus::Absent | BeneficiaryStatus::Resuming);
        let is_answer_due = status.expects_answer()
            || query.is_some()
            || !accepted.is_empty()
            || has_record && claim.get_total() < new.get_total();
        let reply = Reply { known_total: claim.get_total(), aborted, echo: query.map(|_| nonce) };
        if !self.apply(scope, outcomes, &old, new.clone(), None) && is_answer_due {
            self.send(scope.services, &new, reply);
        }
        query.map_or(Ok(()), |stored_total| self.return_receipts(scope, &new, stored_total))
    }
}

/// Whether an accepted voucher that holds an invoice can cause `decision`.
fn is_due_to_hold(decision: &VoucherDecision) -> bool {
    matches!(
        decision,
        VoucherDecision::Rejected(ReleaseCause::InvoiceTaken | ReleaseCause::TooManyLocks)
    )
}

/// Closes a virtual channel of which this node has no record (V7). It stores nothing, since any
/// node can name such a channel.
fn answer_without_record(
    scope: &mut Scope<'_>,
    (sender, nonce): (NodeKey, BootNonce),
    message: BeneficiaryMessage,
) {
    if message.status.expects_answer() || message.query.is_some() || !message.accepted.is_empty() {
        let answer = FunderMessage {
            condition: message.condition,
            last_hop: None,
            claim: HighestClaim::Total(Amount::ZERO),
            aborted: Vec::new(),
            request: Some(FunderRequest::Close(None)),
            echo: message.query.map(|_| nonce),
            has_query: false,
            may_lack_vouchers: true,
        };
        scope.services.send_to(sender, &[], Message::Funder(Box::new(answer)), None);
    }
}
