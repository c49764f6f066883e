//! A restore of the ledger from a backup, and its operator's part in the recovery.

use meshpay_ledger::Ledger;
use meshpay_node::api::Request;

use super::Town;
use super::tasks::Purpose;

/// When the ledger is backed up and restored. Both count the syncs that have changed its records.
#[derive(Clone, Copy, Debug)]
pub struct LedgerRestore {
    /// The changes that the backup has. With 0 it is empty, and lacks every channel.
    pub kept_change_count: u32,
    /// The later changes, after which the backup replaces the records.
    pub lost_change_count: u32,
}

/// The progress of a [`LedgerRestore`].
pub(super) struct RestoreProgress {
    plan: LedgerRestore,
    change_count: u32,
    /// Absent once it is restored.
    backup: Option<Ledger>,
}

impl RestoreProgress {
    /// Starts `plan` with the backup from before the first change.
    pub fn new(plan: LedgerRestore, backup: Ledger) -> Self {
        Self { plan, change_count: 0, backup: Some(backup) }
    }
}

impl Town<'_> {
    /// Advances the restore after a sync that has changed the ledger's records.
    pub(super) fn count_ledger_change(&mut self) {
        let Some(progress) = self.ledger_restore.as_mut().filter(|it| it.backup.is_some()) else {
            return;
        };
        progress.change_count += 1;
        if progress.change_count == progress.plan.kept_change_count {
            progress.backup = Some(self.ledger.clone());
        }
        if progress.change_count
            == progress.plan.kept_change_count + progress.plan.lost_change_count
        {
            let now = self.ledger.get_time();
            self.ledger = progress.backup.take().expect("the backup is not restored yet");
            self.ledger.start_recovery(now, u64::MAX);
        }
    }

    /// Ends a recovery once every cooperative node is heard, and then decides what it holds.
    pub(super) fn operate_ledger(&mut self) {
        let Some(status) = self.ledger.build_recovery_status() else { return };
        let mut unheard = status.unheard_accounts.iter().map(|key| self.nodes_by_key[key]);
        if !unheard.any(|node| self.disruptions.is_cooperative(node)) {
            self.ledger.complete_recovery();
        }
    }

    /// Asks every node to sync if the ledger waits for its statements.
    pub(super) fn request_statements(&mut self) {
        let Some(status) = self.ledger.build_recovery_status() else { return };
        for key in &status.unheard_accounts {
            self.send_request(self.nodes_by_key[key], Request::SyncLedger, Purpose::Ignored);
        }
    }
}
