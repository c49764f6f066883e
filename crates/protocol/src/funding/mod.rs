//! Funding locks and their conditions (V1, V6).

mod backup;
mod claim;
mod close;
mod ends;
mod hub;
mod set;
#[cfg(test)]
mod tests;
mod tree;
mod voucher;

use std::sync::Arc;

pub(crate) use backup::VoucherBackup;
pub use claim::{FundingClaim, get_claim_total};
pub use close::FundingClose;
pub use ends::OpenedCondition;
pub use hub::{HubClaim, HubFiling, HubLock, HubVoucher, HubVoucherBody};
use meshpay_base::{Timestamp, define_bytes};
use serde::{Deserialize, Serialize};
pub use set::{FundingChange, FundingSet};
pub use voucher::{DirectClaim, Draw, Voucher};

use crate::amount::Amount;
use crate::codec::{Digest, hash};
use crate::keys::{Identity, NodeKey};
use crate::limits::{CLAIM_PERIOD, MAX_PAYLOAD_BYTES};
use crate::route::{Route, RoutedLock};

define_bytes! {
    /// The random value in a [`FundingCondition`]. Anyone can copy it into another condition, so
    /// only the whole condition identifies a virtual channel.
    FundingId, 16
}

/// Identifies a virtual channel. It is equal in the funding locks of every hop (V1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FundingCondition {
    pub id: FundingId,
    /// The one-time keys of the two ends. [`OpenedCondition`] has their identity keys.
    pub funder: NodeKey,
    pub beneficiary: NodeKey,
    /// The highest total that the funder can pay.
    pub capacity: Amount,
    pub expiry: Timestamp,
}

impl FundingCondition {
    /// The hash that vouchers cover.
    pub fn to_digest(&self) -> Digest {
        hash("funding-condition", self)
    }

    /// Returns whether the two ends run a hub channel on this condition (H1).
    pub fn is_routable(&self) -> bool {
        self.id.is_routable()
    }

    /// The time until which the ledger takes claims for this condition (V9).
    pub fn get_claim_expiry(&self) -> Timestamp {
        self.expiry + CLAIM_PERIOD
    }

    /// What a lock of `amount` pays in all for `total`.
    pub fn compute_payout(&self, amount: Amount, total: Amount) -> Amount {
        compute_payout(amount, total, self.capacity)
    }
}

/// floor(amount × total / capacity), at most `amount`. It is monotonic in `amount`, so a relay never
/// pays more than it receives (V1).
pub(crate) fn compute_payout(amount: Amount, total: Amount, capacity: Amount) -> Amount {
    let product = u128::from(amount.0) * u128::from(total.min(capacity).0);
    let payout = product.checked_div(u128::from(capacity.0)).unwrap_or(0);
    Amount(u64::try_from(payout).expect("the payout is at most the amount"))
}

/// Money that the offerer sets aside on a channel for one virtual channel (V1). It takes its index
/// from the same counter as ordinary locks, but none of their slots.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FundingLock {
    pub condition: FundingCondition,
    /// The capacity plus the fees of `route`.
    pub amount: Amount,
    pub route: Route,
    /// What only the two ends can read.
    pub payload: Vec<u8>,
}

impl RoutedLock for FundingLock {
    type Condition = FundingCondition;

    fn as_parts(&self) -> (&Route, &FundingCondition) {
        (&self.route, &self.condition)
    }

    fn to_rerouted(&self, route: Route, fee: Amount) -> Self {
        let (amount, payload) = (self.amount.saturating_sub(fee), self.payload.clone());
        Self { amount, route, payload, ..*self }
    }
}

impl FundingLock {
    /// Whether the amount, the capacity, the route and the payload are within their limits.
    pub fn is_well_formed(&self) -> bool {
        let is_in_range = |amount| amount > Amount::ZERO && amount <= Amount::MAX;
        is_in_range(self.amount)
            && is_in_range(self.condition.capacity)
            && self.route.is_well_formed()
            && self.route.get_backup().is_none()
            && self.payload.len() <= MAX_PAYLOAD_BYTES
    }

    /// What this lock pays in all for `total`.
    pub fn compute_payout(&self, total: Amount) -> Amount {
        self.condition.compute_payout(self.amount, total)
    }
}

/// A funding lock in a state.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FundingEntry {
    pub lock: Arc<FundingLock>,
    /// The highest claim that the receiver has redeemed.
    pub claim: Option<Arc<FundingClaim>>,
    /// An ended lock holds no money. It stays only to keep its claim, until its offerer drops it.
    pub is_ended: bool,
}

impl FundingEntry {
    /// The entry of a lock that was just added.
    pub fn new(lock: Arc<FundingLock>) -> Self {
        Self { lock, claim: None, is_ended: false }
    }

    /// This entry after its receiver has redeemed `claim`, and with `is_ended` ended the lock.
    pub fn to_redeemed(&self, claim: Option<&Arc<FundingClaim>>, is_ended: bool) -> Self {
        Self { lock: self.lock.clone(), claim: claim.or(self.claim.as_ref()).cloned(), is_ended }
    }

    /// What `receiver` keeps of the payout as a relay: the rest goes to the next hop.
    pub fn compute_fee(&self, receiver: &Identity) -> Amount {
        let Some(hop) = self.lock.get_next_hop(receiver) else { return Amount::ZERO };
        let amount = self.lock.amount.saturating_sub(hop.fee);
        let forwarded = self.lock.condition.compute_payout(amount, self.get_total());
        self.get_payout().saturating_sub(forwarded)
    }

    /// The total of the redeemed claim.
    pub fn get_total(&self) -> Amount {
        get_claim_total(self.claim.as_ref())
    }

    /// What the lock has moved to its receiver.
    pub fn get_payout(&self) -> Amount {
        self.lock.compute_payout(self.get_total())
    }

    /// What the lock still holds.
    pub fn get_locked_amount(&self) -> Amount {
        if self.is_ended {
            Amount::ZERO
        } else {
            self.lock.amount.saturating_sub(self.get_payout())
        }
    }
}
