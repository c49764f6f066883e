//! One log line for each change of an account's balance.

use meshpay_ledger::Record;
use meshpay_ledger::wire::{AdjustmentKind, Cause};

/// Logs `record` if it is an entry of a statement. The note is omitted, since it is free text.
/// `is_replayed` marks a line that the process before this boot may have written too.
pub(crate) fn log_movement(record: &Record, is_replayed: bool) {
    let Record::Entry(account, index, entry) = record else { return };
    let (cause, id): (_, &dyn std::fmt::Display) = match &entry.cause {
        Cause::Deposit(id) => ("deposit", id),
        Cause::Provision(id) => ("provision", id),
        Cause::Opening(id) => ("opening", id),
        Cause::Refill(id) => ("refill", id),
        Cause::Payout(id) => ("payout", id),
        Cause::Adjustment(id, AdjustmentKind::Withdrawal, _) => ("withdrawal", id),
        Cause::Adjustment(id, AdjustmentKind::Credit, _) => ("credit", id),
        Cause::Adjustment(id, AdjustmentKind::Debit, _) => ("debit", id),
    };
    tracing::info!(
        %account,
        entry_index = index,
        cause,
        %id,
        change_cents = entry.change_cents,
        balance_cents = entry.balance.0,
        is_replayed = is_replayed.then_some(true),
        "money moved"
    );
}
