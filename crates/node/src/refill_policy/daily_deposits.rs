//! What the policy has deposited on one UTC day, including the deposits that the ledger may still make.

use std::collections::BTreeMap;

use meshpay_base::Timestamp;
use meshpay_protocol::{Amount, ChannelId};
use minicbor::{Decode, Encode};

use super::outflow::DAY;

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(super) struct DailyDeposits {
    /// The latest UTC day of the ledger's time, counted from 1970.
    #[n(0)]
    day_index: u64,
    #[n(1)]
    total_cents: u64,
    /// The part of `total_cents` that no view has decided.
    #[n(2)]
    undecided: BTreeMap<ChannelId, UndecidedDeposit>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
struct UndecidedDeposit {
    #[n(0)]
    added_cents: u64,
    /// This end's deposit in the channel once the ledger has added `added_cents`.
    #[n(1)]
    target_cents: u64,
}

impl DailyDeposits {
    pub fn get_total_cents(&self) -> u64 {
        self.total_cents
    }

    /// Starts a new total if `time` is on a later day. It has the undecided deposits, which the ledger may make on that day.
    pub fn advance_day(&mut self, time: Timestamp) {
        let day_index = time.0 / DAY.as_secs();
        if day_index > self.day_index {
            self.day_index = day_index;
            self.total_cents = self.undecided.values().map(|it| it.added_cents).sum();
        }
    }

    /// Counts a request that adds `cents` to channel `id`, and so raises this end's deposit to `target`.
    pub fn add_request(&mut self, id: ChannelId, cents: u64, target: Amount) {
        let deposit = self.undecided.entry(id).or_default();
        deposit.added_cents += cents;
        deposit.target_cents = target.0;
        self.total_cents += cents;
    }

    /// Ends the requests for which `find_decided_deposit` returns this end's deposit, and subtracts what the ledger has
    /// not added. Returns the channels with such a shortfall.
    pub fn decide_requests(
        &mut self,
        find_decided_deposit: impl Fn(ChannelId) -> Option<Amount>,
    ) -> Vec<ChannelId> {
        let mut refused_ids = Vec::new();
        self.undecided.retain(|id, request| {
            let Some(deposit) = find_decided_deposit(*id) else { return true };
            let missing_cents = request.target_cents.saturating_sub(deposit.0);
            self.total_cents -= missing_cents.min(request.added_cents);
            refused_ids.extend((missing_cents > 0).then_some(*id));
            false
        });
        refused_ids
    }
}
