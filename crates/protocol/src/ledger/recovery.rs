//! What a node keeps and returns so that a ledger which has lost records can recover them (X2).

use meshpay_base::define_bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::{Certificate, Claim, Outcome, Signable, Signed, SubmittedRanks};
use crate::amount::Amount;
use crate::codec::{Digest, hash};
use crate::funding::FundingSet;
use crate::state::{Opening, Refills, Side};

define_bytes! {
    /// The random name of one recovery of the ledger.
    Epoch, 8
}

/// The ledger's statement that a channel has closed with one outcome.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attestation {
    /// The [`hash_statement`] of the channel's opening and outcome.
    pub statement_id: Digest,
    pub submitted_ranks: Option<SubmittedRanks>,
}

impl Signable for Attestation {
    const DOMAIN: &'static str = "attestation";
}

/// The most advanced status of one channel that a node can prove.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct ChannelStatement {
    #[n(0)]
    pub certificate: Certificate,
    /// Absent if the statement only proves the opening.
    #[n(1)]
    pub close: Option<(Outcome, Signed<Attestation>)>,
    /// Empty if `close` is present.
    #[cbor(n(2), default)]
    pub refills: Refills,
}

impl ChannelStatement {
    pub fn get_opening(&self) -> &Opening {
        &self.certificate.body.opening
    }

    pub fn get_outcome(&self) -> Option<&Outcome> {
        self.close.as_ref().map(|(outcome, _)| outcome)
    }

    /// Returns what each side has refilled.
    pub fn get_refill_totals(&self) -> [Amount; 2] {
        self.get_outcome().map_or_else(|| self.refills.get_totals(), |it| it.refill_totals)
    }

    /// Returns the [`hash_statement`] of the opening and the outcome, or a hash of the opening and the refills.
    pub fn to_id(&self) -> Digest {
        if self.close.is_none() && self.refills != Refills::default() {
            return hash("refill-statement", &(self.get_opening(), self.refills.get_totals()));
        }
        hash_statement(self.get_opening(), self.get_outcome())
    }
}

/// Hashes what a [`ChannelStatement`] states. The pruning of a funding set does not change the result.
pub fn hash_statement(opening: &Opening, outcome: Option<&Outcome>) -> Digest {
    let outcome = outcome.map(|it| {
        (it.payouts, &it.locks, it.funding.each_ref().map(FundingSet::get_digest), it.refill_totals)
    });
    hash("channel-statement", &(opening, outcome))
}

/// A node's declaration that the ledger has collected all of its statements (X3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct RecoveryReport {
    #[n(0)]
    pub epoch: Epoch,
    /// The balance of the account as the node last knew it. Absent if its channel list may be incomplete.
    #[n(1)]
    pub known_balance: Option<Amount>,
}

/// What the ledger has done with a statement that its records lacked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum StatementStatus {
    /// It waits for the end of the recovery or for the operator. The node keeps its own listing.
    #[n(0)]
    Undecided,
    /// It was adopted or rejected. The node takes the ledger's listing.
    #[n(1)]
    Decided,
}

impl Outcome {
    /// Whether this outcome equals `earlier`, or follows from it by decisions of its pending locks.
    pub fn includes(&self, earlier: &Self) -> bool {
        let includes_locks = self.locks.len() == earlier.locks.len()
            && self.locks.iter().zip(&earlier.locks).all(|(new, old)| {
                (new.offerer, new.index, &new.lock) == (old.offerer, old.index, &old.lock)
                    && (old.claim == Claim::Pending || old.claim == new.claim)
            });
        includes_locks
            && self.refill_totals == earlier.refill_totals
            && Side::BOTH.into_iter().all(|side| {
                self.payouts[side] >= earlier.payouts[side]
                    && includes_funding(&self.funding[side], &earlier.funding[side])
            })
    }
}

fn includes_funding(later: &FundingSet, earlier: &FundingSet) -> bool {
    later.get_digest() == earlier.get_digest()
        || later.len() == earlier.len()
            && later.iter().zip(earlier.iter()).all(|((new_index, new), (old_index, old))| {
                let follows = match old.is_ended {
                    true => new.is_ended && new.get_total() == old.get_total(),
                    false => new.get_total() >= old.get_total(),
                };
                (new_index, &new.lock) == (old_index, &old.lock) && follows
            })
}
