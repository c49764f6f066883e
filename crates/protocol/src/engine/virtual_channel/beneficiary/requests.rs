//! How the beneficiary answers a funder's message (V3, V4, V7, V13).

use meshpay_base::Address;
use minicbor::{Decode, Encode};

use super::{Beneficiary, IncomingReservation};
use crate::amount::Amount;
use crate::blinding::End;
use crate::engine::payee::{Payee, get_history_state};
use crate::engine::recovery::history_verifier::Source;
use crate::engine::virtual_channel::table::ReservationRecord;
use crate::engine::{Defect, Scope};
use crate::funding::OpenedCondition;
use crate::keys::NodeKey;
use crate::message::{
    BeneficiaryMessage, BeneficiaryStatus, CompactCondition, FunderMessage, FunderRequest,
    HighestClaim, Message, VoucherCommit, VoucherDecision, VoucherOffer,
};
use crate::reservation::ReservationKey;
use crate::state::BootNonce;
use crate::store::StoreError;

/// What became of a funder's request.
pub(super) enum Reaction {
    /// There was none, or it waits for the funder's claim.
    Ignored,
    /// Its commit is not decided yet.
    Waiting,
    /// Its offer is accepted, or its close without a commit is done.
    Accepted,
    Decided(VoucherDecision),
}

/// A commit that waits for a last hop, a claim or the ledger. Its funder may not return (S12b).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub(super) struct DeferredCommit {
    #[n(0)]
    commit: VoucherCommit,
    /// Whether it came with the funder's request to close.
    #[n(1)]
    is_close: bool,
}

impl IncomingReservation {
    /// Builds the message that repeats the stored commit. It answers no query, like any delayed message.
    pub(super) fn build_deferred_message(&self) -> Option<FunderMessage> {
        let DeferredCommit { commit, is_close } = self.deferred_commit.clone()?;
        Some(FunderMessage {
            condition: CompactCondition::new(&self.condition),
            last_hop: None,
            claim: HighestClaim::Total(Amount::ZERO),
            aborted: Vec::new(),
            request: Some(match is_close {
                true => FunderRequest::Close(Some(commit)),
                false => FunderRequest::Commit(commit),
            }),
            echo: None,
            has_query: false,
            may_lack_vouchers: false,
        })
    }

    /// Keeps the commit in `request` while it waits, and removes it once `reaction` decides it.
    fn update_deferred_commit(&mut self, request: &FunderRequest, reaction: &Reaction) {
        let Some(commit) = request.get_commit() else { return };
        match reaction {
            Reaction::Waiting => {
                let is_close = matches!(request, FunderRequest::Close(_));
                self.deferred_commit = Some(DeferredCommit { commit: commit.clone(), is_close });
            }
            Reaction::Decided(_) => _ = self.deferred_commit.take_if(|it| it.commit == *commit),
            Reaction::Accepted | Reaction::Ignored => {}
        }
    }
}

impl Beneficiary {
    pub fn handle_message(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        (sender, nonce): (NodeKey, BootNonce),
        mut message: FunderMessage,
    ) -> Result<(), StoreError> {
        // Deriving the one-time keys costs two scalar multiplications, and an active record has them.
        let condition = (self.reservations.iter_with(sender.to_address()).map(|it| it.condition))
            .find(|it| it.funder == sender && CompactCondition::new(it) == message.condition)
            .or_else(|| {
                OpenedCondition::new(
                    message.condition,
                    &scope.services.identity,
                    End::Payee,
                    sender,
                )
            });
        let Some(condition) = condition else { return Ok(()) };
        let Some(old) =
            self.reservations.find(scope, ReservationKey::at_beneficiary(&condition))?
        else {
            answer_without_record(scope, sender, &message);
            return Ok(());
        };
        // A hub takes no voucher for itself, and only the close flag shows that it has the last lock (H7).
        if condition.is_routable() {
            message.request = None;
        }
        let echo = message.has_query.then_some(nonce);
        self.handle_position(scope, payee, old, message, echo)
    }

    /// Applies `message` to the record `old`, and answers it with `echo`.
    fn handle_position(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        old: IncomingReservation,
        message: FunderMessage,
        echo: Option<BootNonce>,
    ) -> Result<(), StoreError> {
        let key = old.get_key();
        let claim = old
            .may_have_held_claim(scope)
            .then(|| message.claim.verify_above(&old.condition, old.get_total()));
        if claim.flatten().is_some_and(|claim| self.defer_claim(scope, &old, &claim)) {
            return Ok(());
        }
        let mut new = old.clone();
        new.advance_status(BeneficiaryStatus::Open);
        new.check_redeemable(scope, payee, message.claim.get_total());
        let reaction = self.apply_message(scope, payee, &old, &mut new, &message)?;
        if !self.answer_message(scope, &new, &message, reaction, echo)? && new.status != old.status
        {
            self.retransmit(scope.services, key);
        }
        if new.get_total() > old.get_total() {
            self.handle_deferred_requests(scope, payee, Some(key.peer))?;
        }
        Ok(())
    }

    /// Handles the waiting requests again, or only those of `funder`. The payment of an offer may have
    /// failed since, and an accept would hold its invoice. So a query asks the funder to repeat the offer.
    pub fn handle_deferred_requests(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        funder: Option<Address>,
    ) -> Result<(), StoreError> {
        let is_selected = |key: &ReservationKey| funder.is_none_or(|funder| funder == key.peer);
        let requests = self.deferred_requests.extract_if(.., |key, _| is_selected(key));
        for (key, message) in Vec::from_iter(requests) {
            let Some(reservation) = self.reservations.find(scope, key)? else { continue };
            if matches!(message.request, Some(FunderRequest::Offer(_))) {
                let known_total = message.claim.get_total();
                let mut query = self.make_message(scope.services, &reservation, known_total);
                query.query.get_or_insert(reservation.get_total());
                self.send(scope.services, &reservation, query);
            } else {
                self.handle_position(scope, payee, reservation, message, None)?;
            }
        }
        Ok(())
    }

    /// Applies the funder's position in `message` to `new`, and stores that in place of `old`.
    pub(super) fn apply_message(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        old: &IncomingReservation,
        new: &mut IncomingReservation,
        message: &FunderMessage,
    ) -> Result<Reaction, StoreError> {
        let key = new.get_key();
        if message.may_lack_vouchers
            && !scope.services.config.has_defect(Defect::TrustFunderWithoutRecord)
        {
            payee.invoices.mark_unknown(scope.services, Source::Funder(key));
        }
        new.follow_last_hops(scope);
        if let Some(claim) = message.claim.verify_above(&new.condition, new.get_total()) {
            new.adopt_claim(scope, payee, claim)?;
        }
        // The funder cannot take back a voucher that the ledger may still pay.
        let awaits_payout = new.may_have_held_claim(scope);
        let held = new.holds.iter().map(|offer| offer.hash).filter(|_| !awaits_payout);
        for hash in Vec::from_iter(held.filter(|hash| message.aborted.contains(hash))) {
            new.refuse_voucher(payee, hash);
        }
        let lacks_claim = message.claim.get_total() > new.get_total();
        let has_commit = message.request.as_ref().and_then(FunderRequest::get_commit).is_some();
        let reaction = match &message.request {
            _ if awaits_payout && !has_commit => Reaction::Waiting,
            Some(FunderRequest::Close(Some(commit))) if awaits_payout && !lacks_claim => {
                self.handle_commit(scope, payee, new, commit)?;
                Reaction::Waiting
            }
            Some(request) if !lacks_claim => self.apply_request(scope, payee, new, request)?,
            _ => Reaction::Ignored,
        };
        match reaction {
            Reaction::Waiting | Reaction::Decided(VoucherDecision::Deferred { .. }) => {
                self.deferred_requests.insert(key, message.clone());
            }
            Reaction::Accepted | Reaction::Decided(_) => drop(self.deferred_requests.remove(&key)),
            Reaction::Ignored => {}
        }
        if let Some(request) = &message.request {
            new.update_deferred_commit(request, &reaction);
        }
        let is_fresh = message.echo == Some(scope.services.boot_nonce)
            || scope.services.config.has_defect(Defect::IgnoreFunderEcho);
        if is_fresh && !lacks_claim && !matches!(reaction, Reaction::Waiting) {
            self.finish_query(scope.services, new);
        }
        self.apply(scope, payee, Some(old), new);
        self.complete_claims(scope, payee, key.peer, std::slice::from_ref(new))?;
        Ok(reaction)
    }

    fn apply_request(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        reservation: &mut IncomingReservation,
        request: &FunderRequest,
    ) -> Result<Reaction, StoreError> {
        let decision = match (request, request.get_commit()) {
            (FunderRequest::Offer(offer), _) => {
                self.handle_offer(scope, payee, reservation, offer)?
            }
            (_, Some(commit)) => match self.handle_commit(scope, payee, reservation, commit)? {
                None => return Ok(Reaction::Waiting),
                decision => decision,
            },
            (_, None) => None,
        };
        if matches!(request, FunderRequest::Close(_)) {
            reservation.advance_status(BeneficiaryStatus::Closed);
        }
        Ok(decision.map_or(Reaction::Accepted, Reaction::Decided))
    }

    /// Tells the funder of the `reaction` to its `message`. Returns whether there was anything to tell.
    fn answer_message(
        &self,
        scope: &mut Scope<'_>,
        reservation: &IncomingReservation,
        message: &FunderMessage,
        reaction: Reaction,
        echo: Option<BootNonce>,
    ) -> Result<bool, StoreError> {
        let offer = message.request.as_ref().and_then(FunderRequest::get_offer);
        let mut known_total = message.claim.get_total();
        // A hub's claim reaches the funder by the first hop. A funder without a record cannot store it, and
        // would answer each copy with another close request (V7a).
        let is_synced = match reservation.condition.is_routable() {
            true => known_total <= reservation.get_total(),
            false => known_total == reservation.get_total(),
        };
        match (&reaction, offer) {
            (Reaction::Waiting, _) => return Ok(false),
            // Otherwise the answer draws the claim, or delivers it.
            (Reaction::Ignored, _) if is_synced && echo.is_none() => return Ok(false),
            // The funder completes the claim of its own commit from the receipt.
            (Reaction::Decided(VoucherDecision::Paid(_)), Some(offer))
                if !matches!(message.request, Some(FunderRequest::Offer(_))) =>
            {
                known_total = offer.total;
            }
            (Reaction::Decided(_), Some(offer)) => {
                self.send_other_draws(scope, reservation, offer)?
            }
            _ => {}
        }
        let decision = match (reaction, offer) {
            (Reaction::Decided(decision), Some(offer)) => Some((offer.hash, decision)),
            _ => None,
        };
        let position = self.make_message(scope.services, reservation, known_total);
        self.send(scope.services, reservation, BeneficiaryMessage { decision, echo, ..position });
        Ok(true)
    }

    /// Sends this end's position on the other virtual channels of `offer`, which was not taken. Either
    /// end may be behind on one of them (V4).
    fn send_other_draws(
        &self,
        scope: &mut Scope<'_>,
        reservation: &IncomingReservation,
        offer: &VoucherOffer,
    ) -> Result<(), StoreError> {
        for draw in offer.other_draws.iter().take(crate::limits::MAX_DRAW_COUNT) {
            let key = ReservationKey { digest: draw.condition, ..reservation.get_key() };
            if let Some(other) = self.reservations.find(scope, key)? {
                let message = self.make_message(scope.services, &other, Amount::ZERO);
                self.send(scope.services, &other, message);
            }
        }
        Ok(())
    }
}

/// The record may be missing only because this node's disk is old. So a commit is refused only once
/// the last hop has resumed without the funding lock (V3).
fn answer_without_record(scope: &mut Scope<'_>, sender: NodeKey, message: &FunderMessage) {
    let (Some(last_hop), Some(request)) = (message.last_hop, &message.request) else { return };
    let is_absent = scope.channels.check_open_locks_known(scope.services, last_hop);
    let refused = request.get_commit().filter(|_| is_absent);
    let answer = BeneficiaryMessage {
        condition: message.condition,
        status: if is_absent { BeneficiaryStatus::Absent } else { BeneficiaryStatus::Resuming },
        claim: HighestClaim::Total(Amount::ZERO),
        accepted: Vec::new(),
        decision: refused.map(|commit| (commit.offer.hash, VoucherDecision::Refused)),
        query: None,
        echo: None,
        history: get_history_state(scope.services, sender),
    };
    scope.services.send_to(sender, &[], Message::Beneficiary(Box::new(answer)), None);
}
