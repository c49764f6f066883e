//! Compares what each wallet says it owns with what the payments leave it, in every state.

use std::collections::BTreeSet;

use meshpay_protocol::ledger::LedgerStatus;
use meshpay_protocol::{ChannelPhase, Holdings};

use super::oracle::require;
use super::{NodeIndex, Status, Violation, World};

impl World {
    /// The money of `node`, as its wallet shows it.
    pub fn compute_holdings(&self, node: NodeIndex) -> Holdings {
        let node = &self.hosts[node].node;
        let compute = || node.engine.compute_holdings(&node.disk.store);
        self.environment.0.holdings.get_or_compute(node, compute)
    }

    /// The cents that `node` says it owns, less its funding. A node whose account is not current states
    /// only the money in its channels, which is then compared with their deposits and payouts.
    pub fn compute_owned_gain(&self, node: NodeIndex) -> i64 {
        let holdings = self.compute_holdings(node);
        let account_gain = match holdings.is_account_current {
            true => holdings.account.0 as i64 - self.hosts[node].funding as i64,
            false => self.sum_known_account_changes(node),
        };
        (holdings.sum_channel_funds().0 + holdings.undecided.0) as i64 + account_gain
    }

    /// The payouts less the deposits of the channels that `node` knows.
    fn sum_known_account_changes(&self, node: NodeIndex) -> i64 {
        let (engine, key) = (self.get_engine(node), self.get_identity(node).key());
        let funded_ids = BTreeSet::from_iter(engine.iter_funded_channels().map(|it| it.id));
        let changes = self.ledger.list_channels(&key).into_iter().filter_map(|listing| {
            let opening = &listing.certificate.body.opening;
            let (id, side) = (opening.to_channel_id(), opening.find_side(&key)?);
            let payout = match (engine.get_channel(id)?.phase, &listing.status) {
                (ChannelPhase::Closed { own_payout, .. }, _) => own_payout.0,
                // A later opening has shown the node that it is paid out.
                (_, LedgerStatus::Closed(outcome)) if !funded_ids.contains(&id) => {
                    outcome.payouts[side].0
                }
                _ => 0,
            };
            Some(payout as i64 - engine.get_channel(id)?.deposits.own.0 as i64)
        });
        // A restored ledger lacks the openings that it has not adopted yet.
        let lost = engine.iter_channels().filter(|channel| {
            self.ledger.get_epoch().is_some() && self.ledger.get_status(channel.id).is_none()
        });
        let lost_changes = lost.map(|channel| match channel.phase {
            ChannelPhase::Closed { own_payout, .. } => {
                own_payout.0 as i64 - channel.deposits.own.0 as i64
            }
            _ => -(channel.deposits.own.0 as i64),
        });
        changes.chain(lost_changes).sum()
    }

    /// Judges each node that has kept its disk. A stalled one shows its clients nothing.
    pub(super) fn check_holdings(&self) -> Result<(), Violation> {
        let is_judged = |node: &NodeIndex| {
            self.are_all_honest() && !self.hosts[*node].has_lost_disk && !self.is_stalled(*node)
        };
        self.iter_nodes().filter(is_judged).try_for_each(|node| {
            let gain = self.compute_owned_gain(node);
            let is_explained = self.compute_gain_range(node).contains(&gain);
            require(is_explained, Violation::WrongHoldings { node, gain })
        })
    }

    /// A payment counts for its payer once it is saved. For its payee and its relays it may count from
    /// its commit, and it must count for a payee that has shown it.
    fn compute_gain_range(&self, node: NodeIndex) -> std::ops::RangeInclusive<i64> {
        let key = self.get_identity(node).key();
        let sales = self.observations.sales.values().filter(|terms| terms.payee == key);
        let mut min_gain = sales.map(|terms| terms.amount.0 as i64).sum::<i64>();
        let mut max_gain = min_gain;
        for (index, payment) in self.observations.payments.iter().enumerate() {
            let (amount, max_fee) = (payment.order.amount.0 as i64, payment.max_fee as i64);
            let is_saved = payment.shown.contains(&Status::Saved);
            let is_committed = is_saved || payment.shown.contains(&Status::Committed);
            if payment.payer == node && is_saved {
                min_gain -= amount + max_fee;
                max_gain -= amount;
            } else if payment.payee == node && is_committed && self.count_sales(index) == 0 {
                max_gain += amount;
            } else if payment.payer != node && payment.payee != node && is_committed {
                max_gain += max_fee;
            }
        }
        min_gain..=max_gain
    }
}
