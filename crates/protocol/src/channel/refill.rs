//! What one end knows of its channel's refills, and the refill that it has asked the ledger for (D1 to D3).

use minicbor::{Decode, Encode};

use super::{Backing, Channel, Transmission};
use crate::amount::Amount;
use crate::keys::{NodeKey, Signature};
use crate::ledger::RefillRefusal;
use crate::message::{RefillAnswer, Update};
use crate::state::{Operation, Refill, Refills};

/// This end's last request to raise its deposit, until the ledger has certified it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(flat)]
pub(crate) enum RefillRequest {
    /// Every sync asks for this cumulative deposit. The second field is the node's sequence when the request was
    /// made, which format 5 lacks.
    #[n(0)]
    Queued(#[n(0)] Amount, #[n(1)] Option<u64>),
    /// No sync asks for this deposit any more (U5a). The refusal is not final until every held sync is void (D1b).
    #[n(2)]
    Superseded(#[n(0)] Amount, #[n(1)] RefillRefusal),
    /// A later sync that was already on its way may still get this deposit.
    #[n(1)]
    Refused(#[n(0)] Amount, #[n(1)] RefillRefusal),
}

/// A certificate that this end has offered in this boot, and what the peer has answered (D3b).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum RefillOffer {
    /// This end adds no lock meanwhile, so its queued locks can spend the refill.
    Unanswered(Refill),
    Refused(Refill),
    Endorsed(Refill, Signature),
}

impl Channel {
    /// Collects the highest certificates in the listing and in this end's copy. A closed channel has none.
    pub fn collect_refills(&self) -> Refills {
        match &self.backing {
            Backing::Ledger(listing) if !self.is_closed() => {
                let mut refills = listing.refills;
                refills.insert_state(&self.copy.state);
                refills.insert_list(self.copy.side, self.copy.get_pending_operations());
                refills
            }
            Backing::Ledger(_) | Backing::Hub(_) => Refills::default(),
        }
    }

    /// Returns what each side has refilled: by the outcome if there is one, else by the known certificates.
    pub fn get_refill_totals(&self) -> [Amount; 2] {
        let outcome = self.get_status().get_outcome();
        outcome.map_or_else(|| self.collect_refills().get_totals(), |it| it.refill_totals)
    }

    /// Returns each side's deposit, with its refills.
    pub fn get_deposits(&self) -> [Amount; 2] {
        self.copy.opening.compute_deposits(self.get_refill_totals())
    }

    /// Returns the total of the newest successor that this end knows.
    pub fn get_total(&self) -> Amount {
        self.get_deposits().into_iter().sum()
    }

    /// Returns this end's committed balance, with the certified refill that its next list adds (D2).
    pub(super) fn get_own_balance(&self) -> Amount {
        self.copy.state.compute_balances(self.collect_refills().get_totals())[self.copy.side]
    }

    /// Returns this end's certificate, if the committed state lacks it.
    pub fn find_unapplied_refill(&self) -> Option<Refill> {
        let refill = self.collect_refills().get(self.copy.side).copied();
        refill.filter(|refill| refill.total > self.own_state().get_refill_total())
    }

    /// Returns the offer of the certificate that the committed state lacks.
    fn find_current_offer(&self) -> Option<RefillOffer> {
        use RefillOffer::{Endorsed, Refused, Unanswered};
        self.refill_offer.filter(|(Unanswered(refill) | Refused(refill) | Endorsed(refill, _))| {
            self.find_unapplied_refill() == Some(*refill)
        })
    }

    /// Offers the certificate that the committed state lacks. Returns `false` if there is
    /// none, the peer has answered it, or the channel is closing: the ledger then pays the refill back (D4).
    pub fn offer_refill(&mut self) -> bool {
        let refill = self.find_unapplied_refill();
        let refill = refill.filter(|_| self.find_current_offer().is_none() && !self.is_closing());
        let Some(refill) = refill else { return false };
        self.refill_offer = Some(RefillOffer::Unanswered(refill));
        self.request_transmission(Transmission::Snapshot);
        true
    }

    /// Returns the offered refill while this end waits for the peer's answer.
    pub(super) fn find_unanswered_refill(&self) -> Option<Refill> {
        let Some(RefillOffer::Unanswered(refill)) = self.refill_offer else { return None };
        (!self.is_closing()).then_some(refill)
    }

    /// Records the peer's `answer` if it is for the offered refill. An invalid endorsement is a refusal.
    pub fn handle_refill_answer(&mut self, answer: RefillAnswer) {
        use RefillOffer::{Endorsed, Refused, Unanswered};
        let Some(Unanswered(refill) | Refused(refill)) = self.refill_offer else { return };
        if answer.total == refill.total {
            let digest = refill.to_endorsement_digest(&self.copy.opening, self.copy.side);
            let endorsement = answer.endorsement.filter(|it| self.peer().key.verify(&digest, it));
            self.refill_offer =
                Some(endorsement.map_or(Refused(refill), |it| Endorsed(refill, it)));
            self.pending_since.take_if(|_| self.copy.record.pending_list.is_none());
        }
    }

    /// Makes the next flush offer a refused refill again, since the peer may have pinned its ledger.
    pub fn clear_refill_refusal(&mut self) {
        self.refill_offer.take_if(|offer| matches!(offer, RefillOffer::Refused(_)));
    }

    /// Answers the peer's offer: with an endorsement if the pinned `ledger_key` has certified the refill.
    pub fn answer_refill_offer(&mut self, ledger_key: Option<NodeKey>) -> Option<RefillAnswer> {
        let (opening, side) = (&self.copy.opening, self.peer_side());
        let total = self.peer_offered_refill?.total;
        let endorsement = (self.peer_offered_refill)
            .take_if(|refill| ledger_key.is_some_and(|key| refill.verify(&key, opening, side)))
            .map(|refill| self.identity.sign(&refill.to_endorsement_digest(opening, side)));
        Some(RefillAnswer { total, endorsement })
    }

    /// Returns the operation that adds this end's newest refill, once the peer has endorsed it.
    pub(super) fn find_endorsed_refill(&self) -> Option<Operation> {
        let RefillOffer::Endorsed(refill, endorsement) = self.find_current_offer()? else {
            return None;
        };
        Some(Operation::Refill { refill, endorsement: Box::new(endorsement) })
    }

    /// Whether this end keeps its refill out of its lists, since the peer cannot verify it (D3b).
    pub fn has_withheld_refill(&self) -> bool {
        matches!(self.find_current_offer(), Some(RefillOffer::Refused(_)))
    }

    /// Returns the part of this end's balance that no lock can spend, because its refill is withheld.
    pub fn get_withheld_refill(&self) -> Amount {
        if self.has_withheld_refill() {
            self.get_own_balance().saturating_sub(self.own_state().balance)
        } else {
            Amount::ZERO
        }
    }

    /// Whether this end's copy has a refill of its own that the last view lacked, which dates that view's account.
    pub fn has_unlisted_own_refill(&self) -> bool {
        let side = self.copy.side;
        self.get_refill_totals()[side] > self.get_listing().get_refill_totals()[side]
    }

    /// Returns the cumulative deposit that this end has asked for, while it is above the certified one.
    pub fn find_queued_deposit(&self) -> Option<Amount> {
        let (RefillRequest::Queued(deposit, _) | RefillRequest::Superseded(deposit, _)) =
            self.refill_request?
        else {
            return None;
        };
        (deposit > self.get_deposits()[self.copy.side] && !self.is_closed()).then_some(deposit)
    }

    pub fn is_refill_superseded(&self) -> bool {
        matches!(self.refill_request, Some(RefillRequest::Superseded(..)))
    }

    /// Whether this end's copy has a refill above `listed_totals` that `ledger_key` has not signed. A restored node
    /// can have taken one that it had endorsed for an equal opening at an earlier ledger.
    pub fn has_forged_refill(&self, listed_totals: [Amount; 2], ledger_key: &NodeKey) -> bool {
        (self.collect_refills().iter_above(listed_totals))
            .any(|(side, refill)| !refill.verify(ledger_key, &self.copy.opening, side))
    }

    /// Whether the pinned `ledger_key` has certified every new refill in the peer's `update`. Without that key, this
    /// end must have endorsed each of them. A hub channel takes none (D3a).
    pub fn verify_refills(&self, update: &Update, ledger_key: Option<NodeKey>) -> bool {
        let (opening, side) = (&self.copy.opening, self.peer_side());
        let mut operations =
            [&update.last_list, &update.pending_list].into_iter().flatten().flatten();
        operations.all(|operation| {
            let Operation::Refill { refill, endorsement } = operation else { return true };
            match ledger_key {
                _ if self.get_hub().is_some() => false,
                _ if self.peer_state().refill.as_deref() == Some(refill) => true,
                Some(ledger_key) => refill.verify(&ledger_key, opening, side),
                None => (self.identity.key())
                    .verify(&refill.to_endorsement_digest(opening, side), endorsement),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Encode)]
    #[cbor(flat)]
    enum Format5Request {
        #[n(0)]
        Queued(#[n(0)] Amount),
    }

    #[test]
    fn queued_refill_of_format_5_has_no_sequence() {
        let bytes = minicbor::to_vec(Format5Request::Queued(Amount(100))).unwrap();
        let request: RefillRequest = minicbor::decode(&bytes).unwrap();
        assert_eq!(request, RefillRequest::Queued(Amount(100), None));
    }
}
