//! Refills, which replace an open channel by a successor with a larger total (D1, D5).

use meshpay_protocol::ledger::{Action, RefillRefusal, RefusedRefill};
use meshpay_protocol::state::{Refill, Refills, Side};
use meshpay_protocol::{Amount, ChannelId, Defect, Identity, NodeKey};

use crate::error::ActionError;
use crate::limits::MAX_ACTION_COUNT;
use crate::records::{RecordKey, Stage};
use crate::state::LedgerState;
use crate::wire::Cause;

impl LedgerState {
    /// Raises the cumulative deposit of `requester` in channel `id` to `deposit`, unless it is at least that.
    pub(crate) fn refill_channel(
        &mut self,
        requester: NodeKey,
        id: ChannelId,
        deposit: Amount,
        identity: &Identity,
    ) -> Result<(), ActionError> {
        let Some((side, amount)) = self.check_refill(requester, id, deposit)? else {
            return Ok(());
        };
        self.charge_refill(id, side);
        let channel = &self.channels[&id];
        let total = channel.get_refill_totals()[side].saturating_add(amount);
        self.insert_refill(id, side, &Refill::sign(identity, channel.get_opening(), side, total));
        Ok(())
    }

    /// Returns the side of `requester` and what it must add to reach `deposit`, or `None` if that is nothing.
    fn check_refill(
        &self,
        requester: NodeKey,
        id: ChannelId,
        deposit: Amount,
    ) -> Result<Option<(Side, Amount)>, ActionError> {
        if self.has_undecided_statement(&requester) {
            return Err(ActionError::RefillRefused(RefillRefusal::AccountBlocked));
        }
        let (channel, side) = self.find_own_channel(&requester, id)?;
        let deposited = match self.experiments.has_defect(Defect::RepeatRefill) {
            true => channel.get_opening().parties[side].deposit,
            false => channel.get_deposits()[side],
        };
        let amount = deposit.saturating_sub(deposited);
        let refusal = if amount == Amount::ZERO {
            return Ok(None);
        } else if channel.stage != Stage::Open || self.is_close_lost(id) {
            RefillRefusal::ChannelClosing
        } else if channel.get_total().checked_add(amount).is_none() {
            RefillRefusal::TotalTooLarge
        } else if self.get_balance(&requester) < amount {
            RefillRefusal::InsufficientBalance
        } else if !self.has_refill_quota(id, side) {
            RefillRefusal::QuotaReached
        } else {
            return Ok(Some((side, amount)));
        };
        Err(ActionError::RefillRefused(refusal))
    }

    /// Lists the refills among the `actions` of `requester` that the ledger would refuse now.
    pub(crate) fn list_refused_refills(
        &self,
        requester: NodeKey,
        actions: &[Action],
    ) -> Vec<RefusedRefill> {
        let refused = actions.iter().take(MAX_ACTION_COUNT).filter_map(|action| {
            let Action::Refill { channel, deposit } = *action else { return None };
            match self.check_refill(requester, channel, deposit) {
                Err(ActionError::RefillRefused(refusal)) => {
                    Some(RefusedRefill { channel, deposit, refusal })
                }
                Ok(_) | Err(_) => None,
            }
        });
        refused.collect()
    }

    /// Books the certified `refills` that the unclosed channel `id` lacks.
    pub(crate) fn insert_refills(&mut self, id: ChannelId, refills: &Refills) {
        for (side, refill) in refills.iter_above(self.channels[&id].get_refill_totals()) {
            self.insert_refill(id, side, refill);
        }
    }

    /// Moves what `refill` adds from the account of `side` into channel `id`.
    fn insert_refill(&mut self, id: ChannelId, side: Side, refill: &Refill) {
        let channel = self.channels.get_mut(&id).expect("the caller looked the channel up");
        let amount = refill.total.saturating_sub(channel.get_refill_totals()[side]);
        let account = channel.get_opening().parties[side].key;
        channel.refills.insert(side, refill);
        self.mark_changed(RecordKey::Channel(id));
        self.debit_account(account, amount, Cause::Refill(id));
    }
}
