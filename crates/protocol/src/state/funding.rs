//! How the operations on funding locks change a state (V1, V6, V8). As for ordinary locks, `base`
//! alone decides whether an operation is valid (C2).

use std::sync::Arc;

use super::{ChannelState, ListError, Side};
use crate::funding::{FundingClaim, FundingEntry, FundingLock};
use crate::limits::MAX_FUNDING_LOCK_COUNT;

impl ChannelState {
    pub(super) fn check_funding_add(
        &self,
        lock: &FundingLock,
        funding_count: usize,
    ) -> Result<(), ListError> {
        if self.sides.iter().any(|side| side.is_closing) {
            Err(ListError::ChannelClosing)
        } else if funding_count >= MAX_FUNDING_LOCK_COUNT {
            Err(ListError::TooManyFundingLocks)
        } else if !lock.is_well_formed() {
            Err(ListError::MalformedLock)
        } else {
            Ok(())
        }
    }

    pub(super) fn add_funding_lock(
        &mut self,
        offerer: Side,
        lock: &Arc<FundingLock>,
    ) -> Result<(), ListError> {
        let index = self.allocate_lock(offerer, lock.amount)?;
        self.sides[offerer].funding.insert(index, FundingEntry::new(lock.clone()));
        Ok(())
    }

    /// Pays the receiver for `claim`, and with `is_ended` refunds the rest to `offerer`. A lock that
    /// ends without any claim leaves the state at once, like a released one.
    pub(super) fn redeem_funding_lock(
        &mut self,
        base: &Self,
        offerer: Side,
        index: u64,
        claim: Option<&Arc<FundingClaim>>,
        is_ended: bool,
    ) -> Result<(), ListError> {
        let old =
            base.sides[offerer].funding.get_open(index).ok_or(ListError::LockNotOpen(index))?;
        if self.sides[offerer].funding.get(index) != Some(old) {
            return Err(ListError::RepeatedOperation(index));
        }
        if claim.is_some_and(|claim| claim.get_total() <= old.get_total()) {
            return Err(ListError::ClaimNotHigher(index));
        }
        let new = old.to_redeemed(claim, is_ended);
        let payout = new.get_payout().checked_sub(old.get_payout());
        self.credit(offerer.opposite(), payout.expect("a higher total pays no less"))?;
        if is_ended {
            let refund = old.lock.amount.checked_sub(new.get_payout());
            self.credit(offerer, refund.expect("a lock pays at most its amount"))?;
        }
        match new.claim {
            Some(_) => self.sides[offerer].funding.insert(index, new),
            None => self.sides[offerer].funding.remove(index),
        }
        Ok(())
    }

    pub(super) fn drop_funding_lock(
        &mut self,
        base: &Self,
        offerer: Side,
        index: u64,
    ) -> Result<(), ListError> {
        let is_ended = |state: &Self| {
            state.sides[offerer].funding.get(index).is_some_and(|entry| entry.is_ended)
        };
        if !is_ended(base) || !is_ended(self) {
            return Err(ListError::LockNotSettled(index));
        }
        self.sides[offerer].funding.remove(index);
        Ok(())
    }
}
