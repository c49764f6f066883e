//! The status of a recovery as text.

use meshpay_ledger::wire::recovery::{
    ChannelParty, HeldLock, RecoveryStatus, StatementEffect, UndecidedStatement,
};

/// Describes `status`. Each list has a title that says what the operator does about it.
pub fn format_status(status: &RecoveryStatus) -> String {
    let RecoveryStatus { epoch, records_time, start_time, .. } = status;
    let phase =
        if status.is_recovering { "is running, and the ledger is paused" } else { "has finished" };
    let mut lines = vec![
        format!("Recovery {epoch} {phase}."),
        format!(
            "It started at Unix time {}, on records that may lack any change from Unix time {} on.",
            start_time.0, records_time.0
        ),
    ];
    if status.lost_run_count > 0 {
        lines.push(
            "The ledger, or a copy of it, has confirmed changes that these records lack."
                .to_owned(),
        );
    }
    let mut add_list = |title: &str, rows: Vec<String>| {
        if !rows.is_empty() {
            lines.push(format!("\n{title}"));
            lines.extend(rows.into_iter().map(|row| format!("  {row}")));
        }
    };
    add_list(
        "Unheard accounts, which cannot withdraw (let their wallets sync, or `skip`):",
        status.unheard_accounts.iter().map(ToString::to_string).collect(),
    );
    add_list(
        "Accounts whose wallet may lack statements, since it was restored:",
        status.incomplete_accounts.iter().map(ToString::to_string).collect(),
    );
    let mismatches = status.balance_mismatches.iter().map(|it| {
        format!(
            "{}: its wallet last saw {}, and the end would leave {}",
            it.account, it.reported, it.computed
        )
    });
    add_list(
        "Balances to check against the books, apart from lost rosters (`ledger fund`, `enter`):",
        mismatches.collect(),
    );
    let title = match status.is_recovering {
        true => {
            "Statements that `end` adopts unless they contradict (`reject` one from a second ledger):"
        }
        false => "Statements that block their accounts (`adopt` or `reject`):",
    };
    add_list(title, status.statements.iter().map(format_statement).collect());
    add_list(
        "Debts, which each later credit repays (first repeat each lost roster; `ledger fund` only what the books show):",
        status.debts.iter().map(|debt| format!("{} owes {}", debt.account, debt.amount)).collect(),
    );
    add_list(
        "Held locks (`resume-locks` or `end-lock`):",
        status.held_locks.iter().map(format_lock).collect(),
    );
    let closes = (status.lost_closes.iter())
        .map(|close| format!("channel {}{}", close.channel, format_parties(&close.parties)));
    add_list("Channels whose outcome is lost (`assign`):", closes.collect());
    lines.join("\n")
}

fn format_statement(statement: &UndecidedStatement) -> String {
    let effect = match statement.effect {
        Some(StatementEffect::Opens) if statement.is_provisioned => {
            "adds, with new money of a roster,"
        }
        Some(StatementEffect::Opens) => "adds",
        Some(StatementEffect::Refills) => "refills",
        Some(StatementEffect::Pays) => "pays out",
        Some(StatementEffect::Contradicts) => "contradicts the records of",
        None => "repeats the records of",
    };
    let UndecidedStatement { id, channel, reporter, parties, .. } = statement;
    format!(
        "{id} {effect} channel {channel}, returned by {}{}",
        reporter.to_address(),
        format_parties(parties)
    )
}

fn format_parties(parties: &[ChannelParty; 2]) -> String {
    let lines = parties.iter().map(|party| {
        let payout = party.payout.map(|payout| format!(", payout {payout}")).unwrap_or_default();
        format!("\n    {}: deposit {}{payout}", party.account, party.deposit)
    });
    lines.collect()
}

fn format_lock(lock: &HeldLock) -> String {
    let filing = if lock.is_filed { "has a proof or claim" } else { "has no new proof or claim" };
    let hops = lock.hops.iter().map(|hop| {
        let (offerer, receiver) = (hop.offerer.to_address(), hop.receiver.to_address());
        let stage = if hop.is_pending { "pending" } else { "ended" };
        format!(
            "\n    channel {}, {offerer} to {receiver}: {stage}, {} of {} paid",
            hop.channel, hop.paid, hop.amount
        )
    });
    format!("{} {filing}{}", lock.id, String::from_iter(hops))
}
