//! The operator's commands for a recovery.

use meshpay_protocol::codec::Digest;
use meshpay_protocol::ledger::{Epoch, Outcome, RecoveryReport, StatementStatus};
use meshpay_protocol::{Amount, ChannelId};

use crate::error::{RecoveryError, RequestError};
use crate::records::Stage;
use crate::recovery::Phase;
use crate::state::LedgerState;
use crate::wire::recovery::{RecoveryCommand, RecoveryStep};
use crate::wire::{Reply, Response};

impl LedgerState {
    pub(crate) fn apply_recovery_command(&mut self, command: &RecoveryCommand) -> Response {
        match command {
            RecoveryCommand::GetStatus => {}
            RecoveryCommand::Start { previous, epoch } => {
                if self.get_epoch() == *previous {
                    self.start_recovery(*epoch, self.time);
                }
            }
            RecoveryCommand::Enter(adjustment) => {
                return self.enter_past_adjustment(adjustment).map(Reply::Balance);
            }
            RecoveryCommand::Apply { epoch, step } => {
                self.apply_recovery_step(*epoch, step).map_err(RequestError::Recovery)?;
            }
        }
        Ok(Reply::Recovery(self.build_recovery_status().map(Box::new)))
    }

    fn apply_recovery_step(
        &mut self,
        epoch: Epoch,
        step: &RecoveryStep,
    ) -> Result<(), RecoveryError> {
        let recovery = self.get_recovery().filter(|it| it.epoch == epoch);
        let phase = recovery.ok_or(RecoveryError::OtherEpoch(epoch))?.phase;
        match (step, phase) {
            (RecoveryStep::End { .. }, Phase::Ended)
            | (RecoveryStep::Dismiss, Phase::Dismissed) => {}
            (RecoveryStep::End { skips_unheard }, Phase::Collecting) => {
                if self.has_pending_clock_jump {
                    return Err(RecoveryError::ClockJump);
                }
                let unheard_count = self.list_unheard_accounts().len();
                if unheard_count > 0 && !skips_unheard {
                    return Err(RecoveryError::UnheardAccounts(unheard_count));
                }
                // Such a ledger cannot name the accounts that are unheard.
                if self.accounts.is_empty() && self.statements.is_empty() && !skips_unheard {
                    return Err(RecoveryError::NoAccounts);
                }
                self.end_recovery();
            }
            (RecoveryStep::Dismiss, Phase::Collecting) => self.finish_recovery(Phase::Dismissed),
            (RecoveryStep::End { .. } | RecoveryStep::Dismiss, _) => {
                return Err(RecoveryError::Finished);
            }
            // A failover can deliver a command twice.
            (RecoveryStep::RejectStatement(id), _) if self.is_adopted(id) == Some(false) => {}
            (RecoveryStep::AdoptStatement(id), _) if self.is_adopted(id) == Some(true) => {}
            (RecoveryStep::RejectStatement(id), _) => {
                self.check_undecided(id)?;
                self.decide_statement(*id);
            }
            (RecoveryStep::SkipAccount(account), _) => {
                if !self.has_account(account) && !self.statement_ids.contains_key(account) {
                    return Err(RecoveryError::UnknownItem(account.to_string()));
                }
                self.insert_report(*account, RecoveryReport { epoch, known_balance: None });
            }
            (_, Phase::Collecting) => return Err(RecoveryError::NotFinished),
            (RecoveryStep::AdoptStatement(id), _) => {
                self.check_undecided(id)?;
                self.adopt_statement(*id)?;
                self.decide_included_statements();
                self.resume_stated_dispute(id);
            }
            (RecoveryStep::ResolveLocks { ids, resolution }, _) => {
                self.resolve_locks(epoch, ids, *resolution)?;
            }
            (RecoveryStep::AssignPayouts { channel, payouts }, _) => {
                self.assign_payouts(*channel, *payouts)?;
            }
        }
        Ok(())
    }

    /// Decides the collected statements once (X4).
    pub(crate) fn end_recovery(&mut self) {
        self.finish_recovery(Phase::Ended);
        self.adopt_consistent_statements();
    }

    /// Whether the records include the statement `id`, or `None` if it is unknown or undecided.
    fn is_adopted(&self, id: &Digest) -> Option<bool> {
        let decided = self.statements.get(id).filter(|it| it.status == StatementStatus::Decided)?;
        Some(self.find_effect(&decided.statement).is_none())
    }

    fn check_undecided(&self, id: &Digest) -> Result<(), RecoveryError> {
        let found = self.statements.get(id).filter(|it| it.status == StatementStatus::Undecided);
        found.map(drop).ok_or_else(|| RecoveryError::UnknownItem(id.to_string()))
    }

    fn decide_included_statements(&mut self) {
        for id in self.list_undecided_statements() {
            if self.find_effect(&self.statements[&id].statement).is_none() {
                self.decide_statement(id);
            }
        }
    }

    /// Whether only the operator can decide the payouts of channel `id`: its close is lost, or its dispute shows a
    /// refill that no undecided statement can bring back (X5, D5).
    pub(crate) fn needs_assignment(&self, id: ChannelId) -> bool {
        let channel = &self.channels[&id];
        self.is_close_lost(id)
            || matches!(&channel.stage, Stage::Disputed(dispute) if self.is_refill_lost(id, dispute))
                && !channel
                    .get_opening()
                    .parties
                    .iter()
                    .all(|it| self.has_undecided_statement(&it.key))
    }

    fn assign_payouts(&mut self, id: ChannelId, payouts: [Amount; 2]) -> Result<(), RecoveryError> {
        let unknown = || RecoveryError::UnknownItem(id.to_string());
        let channel = self.channels.get(&id).ok_or_else(unknown)?;
        let outcome =
            Outcome { payouts, refill_totals: channel.get_refill_totals(), ..Outcome::default() };
        // A failover can deliver a command twice.
        if self.get_status(id).is_some_and(|status| status.get_outcome() == Some(&outcome)) {
            return Ok(());
        }
        if !self.needs_assignment(id) {
            return Err(unknown());
        }
        let total = channel.get_total();
        if payouts[0].0.checked_add(payouts[1].0) != Some(total.0) {
            return Err(RecoveryError::WrongTotal(total));
        }
        self.replace_outcome(id, &outcome, None, self.time);
        Ok(())
    }
}
