//! What the operator sees of a recovery.

use std::borrow::Cow;
use std::collections::BTreeSet;

use meshpay_protocol::state::{Opening, Side};
use meshpay_protocol::{Amount, NodeKey};

use crate::records::Stage;
use crate::state::LedgerState;
use crate::wire::recovery::{
    BalanceMismatch, ChannelParty, Debt, LostClose, RecoveryStatus, UndecidedStatement,
};

impl LedgerState {
    /// Describes the last recovery, if there was one. It takes time linear in the size of the ledger.
    pub fn build_recovery_status(&self) -> Option<RecoveryStatus> {
        let recovery = self.get_recovery()?;
        let mut result = Cow::Borrowed(self);
        if self.is_recovering() {
            result.to_mut().end_recovery();
        }
        let reports = self.reports.iter().filter(|(_, it)| it.epoch == recovery.epoch);
        let reports = reports.filter(|_| self.is_recovering());
        let mismatches = reports.clone().filter_map(|(account, report)| {
            let (reported, computed) = (report.known_balance?, result.get_balance(account));
            (reported != computed).then_some(BalanceMismatch {
                account: *account,
                reported,
                computed,
            })
        });
        let incomplete = reports.filter(|(_, report)| report.known_balance.is_none());
        let debts = result.debts.iter().filter(|(_, amount)| **amount > Amount::ZERO);
        Some(RecoveryStatus {
            epoch: recovery.epoch,
            is_recovering: self.is_recovering(),
            records_time: recovery.records_time,
            start_time: recovery.start_time,
            first_start_time: self.recoveries.values().map(|it| it.start_time).min()?,
            lost_run_count: recovery.lost_run_ids.len(),
            unheard_accounts: self.list_unheard_accounts(),
            incomplete_accounts: incomplete.map(|(account, _)| *account).collect(),
            balance_mismatches: mismatches.collect(),
            statements: self.describe_undecided_statements(&result),
            debts: debts
                .map(|(account, amount)| Debt { account: *account, amount: *amount })
                .collect(),
            held_locks: result.list_held_locks(),
            lost_closes: result.list_lost_closes(),
        })
    }

    pub(crate) fn list_unheard_accounts(&self) -> Vec<NodeKey> {
        let named = self.statement_ids.keys().filter(|key| self.has_undecided_statement(key));
        let accounts = BTreeSet::from_iter(self.accounts.keys().chain(named));
        accounts.into_iter().filter(|key| !self.is_heard(key)).copied().collect()
    }

    /// `result` is this state after the end of its recovery.
    fn describe_undecided_statements(&self, result: &Self) -> Vec<UndecidedStatement> {
        let statements = self.list_undecided_statements().into_iter().map(|id| {
            let collected = &self.statements[&id];
            let (statement, opening) = (&collected.statement, collected.statement.get_opening());
            UndecidedStatement {
                id,
                channel: opening.to_channel_id(),
                reporter: collected.reporter,
                effect: result.find_effect(statement).or_else(|| self.find_effect(statement)),
                is_provisioned: statement.certificate.is_provisioned(),
                parties: describe_parties(
                    opening,
                    statement.get_refill_totals(),
                    statement.get_outcome().map(|it| it.payouts),
                ),
            }
        });
        statements.collect()
    }

    fn list_lost_closes(&self) -> Vec<LostClose> {
        let lost = self.channels.iter().filter(|(id, _)| self.needs_assignment(**id));
        let closes = lost.map(|(id, channel)| {
            let refill_totals = channel.get_refill_totals();
            let balances = match &channel.stage {
                Stage::Disputed(dispute) => dispute.to_status(refill_totals).balances,
                Stage::Open | Stage::Closed(_) => None,
            };
            LostClose {
                channel: *id,
                parties: describe_parties(channel.get_opening(), refill_totals, balances),
            }
        });
        closes.collect()
    }
}

fn describe_parties(
    opening: &Opening,
    refill_totals: [Amount; 2],
    payouts: Option<[Amount; 2]>,
) -> [ChannelParty; 2] {
    Side::BOTH.map(|side| ChannelParty {
        account: opening.parties[side].key,
        deposit: opening.compute_deposits(refill_totals)[side],
        payout: payouts.map(|payouts| payouts[side]),
    })
}
