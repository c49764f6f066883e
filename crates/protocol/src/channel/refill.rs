//! What one end knows of its channel's refills, and the refill that it has asked the ledger for (D1 to D3).

use minicbor::{Decode, Encode};

use super::{Backing, Channel};
use crate::amount::Amount;
use crate::keys::NodeKey;
use crate::ledger::RefillRefusal;
use crate::message::Update;
use crate::state::{Operation, Refill, Refills};

/// This end's last request to raise its deposit, until the ledger has certified it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(flat)]
pub(crate) enum RefillRequest {
    /// Every sync asks for this cumulative deposit.
    #[n(0)]
    Queued(#[n(0)] Amount),
    /// A later sync that was already on its way may still get this deposit.
    #[n(1)]
    Refused(#[n(0)] Amount, #[n(1)] RefillRefusal),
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
    pub(super) fn find_unapplied_refill(&self) -> Option<Refill> {
        let refill = self.collect_refills().get(self.copy.side).copied();
        refill.filter(|refill| refill.total > self.own_state().get_refill_total())
    }

    /// Whether this end keeps its refill out of its lists, since the resumed peer may be unable to verify it (D3b).
    pub fn has_withheld_refill(&self) -> bool {
        self.is_resumed && self.needs_endorsement() && self.find_unapplied_refill().is_some()
    }

    /// Returns the part of this end's balance that no lock can spend, because its refill is withheld.
    pub(super) fn get_withheld_refill(&self) -> Amount {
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
        let Some(RefillRequest::Queued(deposit)) = self.refill_request else { return None };
        (deposit > self.get_deposits()[self.copy.side] && !self.is_closed()).then_some(deposit)
    }

    /// Whether this end's copy has a refill above `listed_totals` that `ledger_key` has not signed. Only a node that
    /// has endorsed another ledger can have taken one.
    pub fn has_forged_refill(&self, listed_totals: [Amount; 2], ledger_key: &NodeKey) -> bool {
        (self.collect_refills().iter_above(listed_totals))
            .any(|(side, refill)| !refill.verify(ledger_key, &self.copy.opening, side))
    }

    /// Whether `ledger_key` has certified every new refill in the peer's `update`. Without a key, none is valid (D3a).
    pub fn verify_refills(&self, update: &Update, ledger_key: Option<NodeKey>) -> bool {
        let operations = [&update.last_list, &update.pending_list].into_iter().flatten().flatten();
        operations.filter_map(Operation::get_refill).all(|refill| {
            self.peer_state().refill.as_deref() == Some(refill)
                || ledger_key
                    .is_some_and(|key| refill.verify(&key, &self.copy.opening, self.peer_side()))
        })
    }
}
