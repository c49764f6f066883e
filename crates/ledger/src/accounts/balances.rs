//! Every change of an account's balance: deposits, withdrawals, corrections and statements.

use std::ops::Bound;

use meshpay_protocol::{Amount, NodeKey};

use crate::error::{RecoveryError, RequestError};
use crate::limits::{MAX_NOTE_BYTES, PAGE_SIZE};
use crate::records::{Channel, RecordKey, Stage};
use crate::state::LedgerState;
use crate::wire::{
    AccountSummary, Adjustment, AdjustmentKind, Audit, Cause, Deposit, Entry, Statement,
};

impl LedgerState {
    /// Credits an account once per deposit id, and returns its balance. The caller authenticates
    /// the operator.
    pub(crate) fn apply_deposit(&mut self, deposit: Deposit) -> Result<Amount, RequestError> {
        check_amount(deposit.amount)?;
        if !deposit.account.is_valid() || self.is_address_taken(&deposit.account) {
            return Err(RequestError::InvalidAccount);
        }
        match self.deposits.get(&deposit.id) {
            Some(earlier) if *earlier == deposit => {}
            None if !self.adjustments.contains_key(&deposit.id) => {
                self.increase_supply(deposit.amount)?;
                self.credit_account(deposit.account, deposit.amount, Cause::Deposit(deposit.id));
                self.enrolled_keys.insert(deposit.account);
                self.deposits.insert(deposit.id, deposit);
                self.mark_changed(RecordKey::Deposit(deposit.id));
            }
            _ => return Err(RequestError::DepositIdReused),
        }
        Ok(self.get_balance(&deposit.account))
    }

    /// Applies a withdrawal or a correction once per id, and returns the account's balance.
    pub(crate) fn apply_adjustment(
        &mut self,
        adjustment: &Adjustment,
    ) -> Result<Amount, RequestError> {
        let Adjustment { account, amount, kind, .. } = *adjustment;
        if self.is_new_adjustment(adjustment)? {
            if kind == AdjustmentKind::Withdrawal {
                self.check_withdrawal(&account)?;
            }
            let balance = self.get_balance(&account);
            if kind != AdjustmentKind::Credit && balance < amount {
                return Err(RequestError::InsufficientBalance { balance, amount });
            }
            self.insert_adjustment(adjustment)?;
        }
        Ok(self.get_balance(&account))
    }

    /// As [`Self::apply_adjustment`], for one that lost records had confirmed (X3). It can cause a debt.
    pub(crate) fn enter_past_adjustment(
        &mut self,
        adjustment: &Adjustment,
    ) -> Result<Amount, RequestError> {
        if self.recoveries.is_empty() {
            return Err(RequestError::Recovery(RecoveryError::NotStarted));
        }
        let account = adjustment.account;
        if self.statement_ids.contains_key(&account) && !self.is_address_taken(&account) {
            self.edit_account(account);
        }
        if self.is_new_adjustment(adjustment)? {
            if adjustment.kind != AdjustmentKind::Credit {
                // A bounded debt keeps every sum of the audit in range.
                let debt = [self.get_debt(&account), adjustment.amount].into_iter().sum();
                check_amount(debt)?;
            }
            self.insert_adjustment(adjustment)?;
        }
        Ok(self.get_balance(&account))
    }

    fn is_new_adjustment(&self, adjustment: &Adjustment) -> Result<bool, RequestError> {
        check_amount(adjustment.amount)?;
        if adjustment.note.len() > MAX_NOTE_BYTES {
            return Err(RequestError::NoteTooLong(adjustment.note.len()));
        }
        if !self.has_account(&adjustment.account) {
            return Err(RequestError::UnknownAccount(adjustment.account));
        }
        match self.adjustments.get(&adjustment.id) {
            Some(earlier) if earlier == adjustment => Ok(false),
            None if !self.deposits.contains_key(&adjustment.id) => Ok(true),
            _ => Err(RequestError::DepositIdReused),
        }
    }

    /// Fails while lost records may have changed the balance of `account` (X3, X7).
    fn check_withdrawal(&self, account: &NodeKey) -> Result<(), RequestError> {
        if self.is_recovering() {
            Err(RequestError::Recovering)
        } else if !self.is_heard(account) {
            Err(RequestError::UnheardAccount(account.to_address()))
        } else if self.has_undecided_statement(account) {
            Err(RequestError::UndecidedStatement(account.to_address()))
        } else {
            Ok(())
        }
    }

    fn insert_adjustment(&mut self, adjustment: &Adjustment) -> Result<(), RequestError> {
        let Adjustment { id, account, amount, kind, ref note } = *adjustment;
        let cause = Cause::Adjustment(id, kind, note.clone());
        if kind == AdjustmentKind::Credit {
            self.check_inflow(amount)?;
            self.credited.0 += amount.0;
            self.credit_account(account, amount, cause);
        } else {
            self.debit_account(account, amount, cause);
        }
        self.adjustments.insert(id, adjustment.clone());
        self.mark_changed(RecordKey::Adjustment(id));
        Ok(())
    }

    /// What `account` has spent beyond its money in lost records, and not repaid.
    pub fn get_debt(&self, account: &NodeKey) -> Amount {
        self.debts.get(account).copied().unwrap_or_default()
    }

    /// Sums all money. It takes time linear in the size of the ledger.
    pub fn audit(&self) -> Audit {
        let is_closed = |channel: &&Channel| matches!(channel.stage, Stage::Closed(_));
        let funded = self.channels.values().filter(|channel| !is_closed(channel));
        Audit {
            time: self.time,
            supply: self.supply,
            in_accounts: self.accounts.values().map(|account| account.balance).sum(),
            in_channels: funded.map(Channel::get_total).sum(),
            in_pending_locks: self.channels.values().map(Channel::sum_pending).sum(),
            withdrawn: self.sum_adjustments(AdjustmentKind::Withdrawal),
            credited: self.credited,
            debited: self.sum_adjustments(AdjustmentKind::Debit),
            debts: self.debts.values().copied().sum(),
        }
    }

    /// The sum of all adjustments of `kind`.
    pub(crate) fn sum_adjustments(&self, kind: AdjustmentKind) -> Amount {
        self.adjustments.values().filter(|it| it.kind == kind).map(|it| it.amount).sum()
    }

    /// Up to [`PAGE_SIZE`] accounts with a key above `after`, by ascending key.
    pub fn list_accounts(&self, after: Option<NodeKey>) -> Vec<AccountSummary> {
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let summaries = self.accounts.range(range).take(PAGE_SIZE).map(|(key, account)| {
            let funded = self.iter_channels(key).filter(|it| !matches!(it.stage, Stage::Closed(_)));
            let deposits = Vec::from_iter(
                funded.filter_map(|it| Some(it.get_deposits()[it.get_opening().find_side(key)?])),
            );
            AccountSummary {
                key: *key,
                balance: account.balance,
                channel_count: deposits.len(),
                channel_deposits: deposits.into_iter().sum(),
            }
        });
        summaries.collect()
    }

    /// Up to [`PAGE_SIZE`] entries of `account`, from the one with `start_index` on.
    pub fn get_statement(
        &self,
        account: NodeKey,
        start_index: u64,
    ) -> Result<Statement, RequestError> {
        let balance =
            self.accounts.get(&account).ok_or(RequestError::UnknownAccount(account))?.balance;
        let entries = self.entries.range((account, start_index)..=(account, u64::MAX));
        Ok(Statement {
            balance,
            entries: entries.take(PAGE_SIZE).map(|(_, it)| it.clone()).collect(),
        })
    }

    pub(crate) fn increase_supply(&mut self, amount: Amount) -> Result<(), RequestError> {
        self.check_inflow(amount)?;
        self.supply.0 += amount.0;
        Ok(())
    }

    /// All money that ever entered bounds every balance and sum, so none overflows.
    fn check_inflow(&self, amount: Amount) -> Result<(), RequestError> {
        let inflow = (self.supply.0 + self.credited.0).checked_add(amount.0);
        inflow.map(drop).ok_or(RequestError::SupplyOverflow)
    }

    pub(crate) fn credit_account(&mut self, account: NodeKey, amount: Amount, cause: Cause) {
        self.change_balance(account, i128::from(amount.0), cause);
    }

    /// What the balance lacks of `amount` becomes a debt. Outside a recovery, the caller has ruled that out.
    pub(crate) fn debit_account(&mut self, account: NodeKey, amount: Amount, cause: Cause) {
        self.change_balance(account, -i128::from(amount.0), cause);
    }

    fn change_balance(&mut self, account: NodeKey, change_cents: i128, cause: Cause) {
        let old_debt = self.get_debt(&account);
        let net_cents =
            i128::from(self.get_balance(&account).0) - i128::from(old_debt.0) + change_cents;
        let [balance, debt] = [net_cents, -net_cents]
            .map(|cents| Amount(u64::try_from(cents.max(0)).expect("a balance stays in range")));
        self.edit_account(account).balance = balance;
        if debt != old_debt {
            self.debts.insert(account, debt);
            self.mark_changed(RecordKey::Debt(account));
        }
        let mut entry =
            Entry { time: self.time, change_cents, balance: self.get_balance(&account), cause };
        // Only a ledger that is stored keeps statements.
        if change_cents == 0 || self.changes.is_none() {
            return;
        }
        let index = match self.entries.range((account, 0)..=(account, u64::MAX)).next_back() {
            // The locks of one channel that end in the same second share an entry.
            Some((&(_, index), last)) if (last.time, &last.cause) == (entry.time, &entry.cause) => {
                entry.change_cents += last.change_cents;
                index
            }
            last => last.map_or(0, |((_, index), _)| index + 1),
        };
        self.entries.insert((account, index), entry);
        self.mark_changed(RecordKey::Entry(account, index));
    }
}

fn check_amount(amount: Amount) -> Result<(), RequestError> {
    if (Amount(1)..=Amount::MAX).contains(&amount) {
        Ok(())
    } else {
        Err(RequestError::InvalidAmount(amount))
    }
}
