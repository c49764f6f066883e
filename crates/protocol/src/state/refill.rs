//! The ledger's certificate that one end has added money to its channel (D1 to D3).

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::{ChannelState, Opening, Operation, Side, SideState};
use crate::amount::Amount;
use crate::codec::{Digest, hash};
use crate::keys::{Identity, NodeKey, Signature};

/// The ledger's certificate of all refills of one end so far. It replaces that end's earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Refill {
    /// What the end has deposited beyond its deposit in the opening.
    #[n(0)]
    pub total: Amount,
    #[n(1)]
    pub signature: Signature,
}

fn hash_refill(opening: &Opening, side: Side, total: Amount) -> Digest {
    hash("refill", &(opening, side, total))
}

impl Refill {
    /// Certifies with the ledger's `identity` that `side` of `opening` has refilled `total`.
    pub fn sign(identity: &Identity, opening: &Opening, side: Side, total: Amount) -> Self {
        Self { total, signature: identity.sign(&hash_refill(opening, side, total)) }
    }

    /// Whether `ledger_key` has certified this for `side` of `opening`.
    #[must_use]
    pub fn verify(&self, ledger_key: &NodeKey, opening: &Opening, side: Side) -> bool {
        ledger_key.verify(&hash_refill(opening, side, self.total), &self.signature)
    }

    /// Returns what the other end of `side` signs to endorse this certificate (D3b).
    pub fn to_endorsement_digest(&self, opening: &Opening, side: Side) -> Digest {
        hash("refill-endorsement", &(opening, side, self))
    }
}

/// The newest known [`Refill`] of each side. With the opening, they define one successor of the channel.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(transparent)]
pub struct Refills([Option<Refill>; 2]);

impl Refills {
    pub fn get(&self, side: Side) -> Option<&Refill> {
        self.0[side].as_ref()
    }

    /// Returns the [`Refill::total`] of each side.
    pub fn get_totals(&self) -> [Amount; 2] {
        self.0.each_ref().map(|refill| refill.as_ref().map_or(Amount::ZERO, |it| it.total))
    }

    /// Keeps `refill` if it is the highest of `side`.
    pub fn insert(&mut self, side: Side, refill: &Refill) {
        if refill.total > self.get_totals()[side] {
            self.0[side] = Some(*refill);
        }
    }

    /// Inserts the refills that `state` includes.
    pub fn insert_state(&mut self, state: &ChannelState) {
        for side in Side::BOTH {
            state.sides[side].refill.as_deref().inspect(|refill| self.insert(side, refill));
        }
    }

    /// Inserts the refills in the `list` of `signer`.
    pub fn insert_list(&mut self, signer: Side, list: &[Operation]) {
        list.iter().filter_map(Operation::get_refill).for_each(|it| self.insert(signer, it));
    }

    /// Whether the total of either side is above its entry in `totals`.
    pub fn exceeds(&self, totals: [Amount; 2]) -> bool {
        self.iter_above(totals).next().is_some()
    }

    /// Iterates over the refills whose total is above their side's entry in `totals`.
    pub fn iter_above(&self, totals: [Amount; 2]) -> impl Iterator<Item = (Side, &Refill)> {
        let refills = Side::BOTH.into_iter().filter_map(|side| Some((side, self.get(side)?)));
        refills.filter(move |(side, refill)| refill.total > totals[*side])
    }
}

impl Opening {
    /// Returns each side's deposit after refills of `refill_totals`.
    pub fn compute_deposits(&self, refill_totals: [Amount; 2]) -> [Amount; 2] {
        Side::BOTH.map(|side| self.parties[side].deposit.saturating_add(refill_totals[side]))
    }

    /// Returns the total of the successor with refills of `refill_totals`.
    pub fn compute_total(&self, refill_totals: [Amount; 2]) -> Amount {
        self.compute_deposits(refill_totals).into_iter().sum()
    }
}

impl Operation {
    /// Returns the certificate of an [`Operation::Refill`].
    pub fn get_refill(&self) -> Option<&Refill> {
        match self {
            Self::Refill { refill, .. } => Some(refill),
            _ => None,
        }
    }
}

impl SideState {
    /// Returns the [`Refill::total`] that this end's balance includes.
    pub fn get_refill_total(&self) -> Amount {
        self.refill.as_ref().map_or(Amount::ZERO, |refill| refill.total)
    }
}

impl ChannelState {
    /// Returns the [`SideState::get_refill_total`] of each side.
    pub fn get_refill_totals(&self) -> [Amount; 2] {
        self.sides.each_ref().map(SideState::get_refill_total)
    }

    /// Returns each side's balance, with the part of its entry in `refill_totals` that this state lacks (D4).
    pub fn compute_balances(&self, refill_totals: [Amount; 2]) -> [Amount; 2] {
        Side::BOTH.map(|side| {
            let state = &self.sides[side];
            let missing = refill_totals[side].saturating_sub(state.get_refill_total());
            state.balance.saturating_add(missing)
        })
    }
}
