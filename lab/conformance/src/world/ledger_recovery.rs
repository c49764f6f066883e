//! Restores of the ledger, and its operator's part in the recovery.

use meshpay_base::NodeKind;
use meshpay_ledger::provision::{ChannelPlan, Town};
use meshpay_ledger::wire::recovery::{RecoveryStatus, RecoveryStep};
use meshpay_ledger::wire::{Adjustment, AdjustmentKind, Command, Deposit, DepositId};
use meshpay_ledger::{Ledger, RequestError};
use meshpay_protocol::codec::hash;
use meshpay_protocol::{Amount, Identity};

use super::{DEPOSIT, NodeIndex, START, World};
use crate::cache::Shared;

impl World {
    /// Keeps the ledger's current records for [`restore_ledger_backup`](Self::restore_ledger_backup).
    pub fn back_up_ledger(&mut self) {
        self.ledger_backup = Some(self.ledger.clone());
    }

    /// As [`back_up_ledger`](Self::back_up_ledger), with only the first openings of `channels`, between kiosks.
    pub fn back_up_ledger_with(&mut self, channels: &[[NodeIndex; 2]]) {
        self.ledger_backup = Some(Shared::new(self.provision_ledger(channels)));
    }

    /// Replaces the ledger's records with its backup, and starts a recovery.
    pub fn restore_ledger_backup(&mut self) {
        let backup = self.ledger_backup.clone().expect("the ledger has a backup");
        let epoch = self.ledger.get_epoch().map_or(1, |epoch| u64::from_le_bytes(epoch.0) + 1);
        let now = self.get_time();
        self.ledger = backup;
        let experiments = self.hosts[0].node.config.experiments.clone();
        self.ledger.edit(|ledger| {
            ledger.set_experiments(experiments);
            ledger.start_recovery(now, epoch);
        });
    }

    /// Replaces the ledger's records with those of `earlier`, and starts a recovery.
    pub fn restore_ledger(&mut self, earlier: &Self) {
        self.ledger_backup = Some(earlier.ledger.clone());
        self.restore_ledger_backup();
    }

    /// Replaces the ledger's records with the first openings of `channels`, and starts a recovery.
    pub fn reset_ledger(&mut self, channels: &[[NodeIndex; 2]]) {
        self.back_up_ledger_with(channels);
        self.restore_ledger_backup();
    }

    /// Replaces the ledger's records with those of `other`, as a disk image does: the ledger notices nothing.
    pub fn replace_ledger(&mut self, other: &Self, run_id: u64) {
        self.ledger = other.ledger.clone();
        self.ledger.edit(|ledger| ledger.start_run(run_id));
    }

    /// Replaces the ledger of a new world, whose channels are `channels`, with one that has revisions.
    pub fn enable_revisions(&mut self, channels: &[[NodeIndex; 2]]) {
        let mut ledger = Ledger::restore(Identity::from_seed(&[255; 32]), []);
        ledger.start_run(u64::MAX);
        self.provision_town(&mut ledger, channels);
        self.ledger = Shared::new(ledger);
    }

    fn provision_ledger(&self, channels: &[[NodeIndex; 2]]) -> Ledger {
        let mut ledger = Ledger::new(Identity::from_seed(&[255; 32]));
        self.provision_town(&mut ledger, channels);
        ledger
    }

    fn provision_town(&self, ledger: &mut Ledger, channels: &[[NodeIndex; 2]]) {
        let deposits = [Amount(DEPOSIT); 2];
        let nodes = self.iter_nodes().map(|it| (self.get_identity(it).clone(), NodeKind::Kiosk));
        let channels = channels.iter().map(|&nodes| ChannelPlan::new(nodes, deposits)).collect();
        Town { nodes: nodes.collect(), channels }.provision(ledger, START).unwrap();
    }

    /// Makes the operator credit the account of `node`, once for each `index`.
    pub fn fund_account(&mut self, node: NodeIndex, cents: u64, index: u8) {
        let account = self.get_identity(node).key();
        let id = DepositId(hash("test-funding", &(account, index)).truncate());
        self.ledger
            .edit(|ledger| ledger.deposit(Deposit { id, account, amount: Amount(cents) }))
            .unwrap();
    }

    /// Makes the operator pay `cents` out of the account of `node`, at most once.
    pub fn withdraw(&mut self, node: NodeIndex, cents: u64) -> Result<(), RequestError> {
        let (account, kind) = (self.get_identity(node).key(), AdjustmentKind::Withdrawal);
        let id = DepositId(hash("test-withdrawal", &account).truncate());
        let adjustment =
            Adjustment { id, account, amount: Amount(cents), kind, note: String::new() };
        self.ledger.edit(|ledger| ledger.apply_command(Command::Adjust(adjustment))).map(drop)
    }

    /// The status of the ledger's last recovery.
    pub fn get_recovery_status(&self) -> RecoveryStatus {
        self.ledger.build_recovery_status().expect("a recovery has started")
    }

    /// Applies the operator's `step` now.
    pub fn apply_recovery_step(&mut self, step: RecoveryStep) -> Result<(), RequestError> {
        let now = self.get_time();
        self.ledger.edit(|ledger| {
            ledger.advance_time(now);
            ledger.apply_recovery_step(step)
        })
    }

    /// Ends the running recovery, whoever is unheard.
    pub fn end_recovery(&mut self) {
        self.apply_recovery_step(RecoveryStep::End { skips_unheard: true }).unwrap();
    }

    /// Lets the honest nodes return their statements, and the operator decide by
    /// [`Ledger::complete_recovery`]. It does nothing if the ledger was never restored.
    pub fn complete_recovery(&mut self) {
        while self.ledger.get_epoch().is_some() {
            self.sync_with_honest_nodes();
            let before = self.ledger.clone();
            self.ledger.edit(Ledger::complete_recovery);
            if self.ledger == before {
                return;
            }
        }
    }
}
