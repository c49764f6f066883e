//! Closes, filed proofs and the claims on pending locks (C5, L1).

use meshpay_base::Timestamp;
use meshpay_protocol::funding::FundingEntry;
use meshpay_protocol::ledger::{Claim, Fences, LockOutcome, OfferedLocks, Outcome, Submission};
use meshpay_protocol::limits::MAX_PART_COUNT;
use meshpay_protocol::state::{BootNonce, ChannelState, Operation, Side, SignedState};
use meshpay_protocol::{Amount, ChannelId, Condition, Defect, Lock, LockReference, NodeKey, Proof};

use crate::disputes::dispute::{
    Dispute, WINDOW_EXTENSION, check_evidence, collect_refills, iter_proofs,
};
use crate::disputes::downtime::get_refund_time;
use crate::error::ActionError;
use crate::filings::funding::list_claims;
use crate::filings::quotas::{Filer, FilingSubject};
use crate::records::{Channel, Filing, RecordKey, Stage};
use crate::recovery::holds::LockRule;
use crate::state::{LedgerState, Timer, remove_from_index};
use crate::wire::Cause;

impl LedgerState {
    /// Files the proofs and claims in `submission` and, unless the channel is closed, adds it to the
    /// dispute.
    pub(crate) fn submit(
        &mut self,
        requester: NodeKey,
        id: ChannelId,
        submission: &Submission,
    ) -> Result<(), ActionError> {
        let side = self.file_evidence(requester, id, &submission.evidence, &submission.offered)?;
        let mut dispute = match &self.channels[&id].stage {
            Stage::Open => Box::default(),
            Stage::Disputed(dispute) => dispute.clone(),
            Stage::Closed(_) => return Ok(()),
        };
        dispute.insert_submission(self.time, side, submission);
        if let Some(filed) = self.filed_states.get(&(id, side)) {
            dispute.insert_evidence(side, filed, &OfferedLocks::default());
        }
        if dispute.is_agreed() && !self.is_refill_lost(id, &dispute) {
            self.end_dispute(id, &dispute);
        } else if !matches!(&self.channels[&id].stage, Stage::Disputed(old) if *old == dispute) {
            self.set_dispute(id, dispute);
        }
        Ok(())
    }

    /// Leaves `requester` a whole window for its next sync in each dispute that awaits it, since the answer
    /// to this sync may be the first that shows the dispute (L2a).
    pub(crate) fn extend_disputes(&mut self, requester: NodeKey) {
        if self.experiments.has_defect(Defect::NoWindowExtension) {
            return;
        }
        let extended = Vec::from_iter(self.iter_channels(&requester).filter_map(|channel| {
            let Stage::Disputed(dispute) = &channel.stage else { return None };
            let (opening, ends_at) = (channel.get_opening(), dispute.ends_at?);
            let side = opening.find_side(&requester).filter(|side| dispute.is_awaited(*side))?;
            let end = self.time.min(self.postpone_deadline(ends_at)) + WINDOW_EXTENSION;
            (end > dispute.extensions.map_or(ends_at, |it| it[side])).then(|| {
                let mut dispute = dispute.clone();
                dispute.extensions.get_or_insert([ends_at; 2])[side] = end;
                (opening.to_channel_id(), dispute)
            })
        }));
        extended.into_iter().for_each(|(id, dispute)| self.set_dispute(id, dispute));
    }

    fn set_dispute(&mut self, id: ChannelId, dispute: Box<Dispute>) {
        self.unindex_channel(id);
        *self.edit_stage(id) = Stage::Disputed(dispute);
        self.index_channel(id);
    }

    /// Keeps `evidence` for the requester's later submissions, unless a newer state is filed (V9).
    pub(crate) fn file_state(
        &mut self,
        requester: NodeKey,
        id: ChannelId,
        evidence: &SignedState,
    ) -> Result<(), ActionError> {
        let key = (id, self.file_evidence(requester, id, evidence, &OfferedLocks::default())?);
        if self.filed_states.get(&key).is_none_or(|it| it.get_rank() < evidence.get_rank()) {
            self.filed_states.insert(key, Box::new(evidence.clone()));
            self.mark_changed(RecordKey::FiledState(key));
        }
        Ok(())
    }

    /// Checks `evidence` and `offered`, files the proofs and claims in them, and returns the requester's side.
    fn file_evidence(
        &mut self,
        requester: NodeKey,
        id: ChannelId,
        evidence: &SignedState,
        offered: &OfferedLocks,
    ) -> Result<Side, ActionError> {
        let (channel, side) = self.find_own_channel(&requester, id)?;
        let signer = side.opposite();
        check_evidence(channel.get_opening(), signer, evidence, offered)?;
        let refill_totals = channel.get_refill_totals();
        let refills = collect_refills(side, evidence, offered);
        if !self.has_certified(channel.get_opening(), &refills, refill_totals)
            || self.experiments.has_defect(Defect::RejectStateBeforeRefill)
                && evidence.state.get_refill_totals() != refill_totals
        {
            return Err(ActionError::InvalidState);
        }
        for (condition, proof) in iter_proofs(signer, evidence) {
            self.check_proof(condition, proof)?;
        }
        let claims = list_claims(signer, evidence);
        self.check_claims(&claims)?;
        // The evidence pays its own locks, so it counts even if a quota refuses their filings.
        let filer = Filer { account: requester, evidence_channel: Some(id) };
        for (condition, claim) in claims {
            self.store_claim(filer, condition, claim).ok();
        }
        for (condition, proof) in iter_proofs(signer, evidence) {
            self.file_proof(filer, *condition, proof).ok();
        }
        Ok(side)
    }

    pub(crate) fn check_proof(
        &self,
        condition: &Condition,
        proof: &Proof,
    ) -> Result<(), ActionError> {
        let is_filed = self.filings.get(condition).is_some_and(|filing| filing.proof == *proof);
        if is_filed || condition.is_met_by(proof) { Ok(()) } else { Err(ActionError::InvalidProof) }
    }

    /// Records the first filing of a checked proof, and pays the pending locks that it meets.
    pub(crate) fn file_proof(
        &mut self,
        filer: impl Into<Filer>,
        condition: Condition,
        proof: &Proof,
    ) -> Result<(), ActionError> {
        if self.filings.contains_key(&condition) {
            return Ok(());
        }
        self.charge_filing(filer, FilingSubject::Lock(&condition))?;
        self.insert_filing(condition, proof, self.time);
        Ok(())
    }

    /// As [`Self::file_proof`], without a quota and as of `time`. The earliest filing counts.
    pub(crate) fn insert_filing(&mut self, condition: Condition, proof: &Proof, time: Timestamp) {
        if self.filings.get(&condition).is_some_and(|filing| filing.time <= time) {
            return;
        }
        self.filings.insert(condition, Filing { proof: proof.clone(), time });
        self.mark_changed(RecordKey::Filing(condition));
        for id in self.claimants.remove(&condition).unwrap_or_default() {
            self.decide_claims(id);
        }
        self.complete_hub_vouchers(&condition);
    }

    /// Replaces the requester's fence of the closed channel `id`, if it is `previous` (L10). A mismatch is
    /// no error: the answer shows the fence, and a requester that is still running names it next time.
    pub(crate) fn fence_channel(
        &mut self,
        requester: NodeKey,
        id: ChannelId,
        previous: Option<BootNonce>,
        boot_nonce: BootNonce,
    ) -> Result<(), ActionError> {
        let (channel, side) = self.find_own_channel(&requester, id)?;
        if !matches!(channel.stage, Stage::Closed(_)) {
            return Err(ActionError::ChannelNotClosed(id));
        }
        if self.get_fences(id)[side] == previous {
            self.fences.entry(id).or_default()[side] = Some(boot_nonce);
            self.mark_changed(RecordKey::Fences(id));
        }
        Ok(())
    }

    pub(crate) fn get_fences(&self, id: ChannelId) -> Fences {
        self.fences.get(&id).copied().unwrap_or_default()
    }

    /// Refunds a pending lock at the request of its receiver (P8), unless a boot other than `boot_nonce`
    /// has fenced the channel (L10).
    pub(crate) fn release_lock(
        &mut self,
        requester: NodeKey,
        id: ChannelId,
        index: u64,
        boot_nonce: BootNonce,
    ) -> Result<(), ActionError> {
        let (position, entry) = self.find_received_lock(requester, id, index)?;
        let fence = self.get_fences(id)[entry.offerer.opposite()];
        match entry.claim {
            _ if fence.is_some_and(|fence| fence != boot_nonce) => {}
            Claim::Pending if matches!(self.find_lock_rule(&entry.lock), LockRule::Held) => {
                return Err(ActionError::LockHeld(index));
            }
            Claim::Pending => self.set_claim(id, position, Claim::Refunded),
            Claim::Refunded => {}
            Claim::Paid(_) => return Err(ActionError::LockPaid(index)),
        }
        Ok(())
    }

    /// Files the `proof` of a lock that its receiver has not released.
    pub(crate) fn settle_lock(
        &mut self,
        requester: NodeKey,
        id: ChannelId,
        index: u64,
        proof: &Proof,
    ) -> Result<(), ActionError> {
        let (_, entry) = self.find_received_lock(requester, id, index)?;
        self.check_proof(&entry.lock.condition, proof)?;
        if entry.claim == Claim::Pending {
            self.file_proof(requester, entry.lock.condition, proof)?;
        }
        Ok(())
    }

    /// Files all `proofs`, unless one of their locks is refunded.
    pub(crate) fn settle_all_locks(
        &mut self,
        requester: NodeKey,
        proofs: &[(LockReference, Proof)],
    ) -> Result<(), ActionError> {
        if proofs.len() > MAX_PART_COUNT {
            return Err(ActionError::InvalidProof);
        }
        for (reference, proof) in proofs {
            let (_, entry) =
                self.find_received_lock(requester, reference.channel, reference.index)?;
            self.check_proof(&entry.lock.condition, proof)?;
            if entry.claim == Claim::Refunded {
                return Ok(());
            }
        }
        proofs
            .iter()
            .try_for_each(|(it, proof)| self.settle_lock(requester, it.channel, it.index, proof))
    }

    /// The lock `index` that `requester` received on the closed channel `id`, and its position in the outcome.
    fn find_received_lock(
        &self,
        requester: NodeKey,
        id: ChannelId,
        index: u64,
    ) -> Result<(usize, &LockOutcome), ActionError> {
        let (channel, side) = self.find_own_channel(&requester, id)?;
        let Stage::Closed(outcome) = &channel.stage else {
            return Err(ActionError::ChannelNotClosed(id));
        };
        let mut locks = outcome.locks.iter().enumerate();
        let found = locks.find(|(_, entry)| entry.offerer != side && entry.index == index);
        found.ok_or(ActionError::UnknownLock(index))
    }

    pub(crate) fn handle_timer(&mut self, id: ChannelId) {
        match &self.channels[&id].stage {
            Stage::Disputed(dispute)
                if self.is_close_lost(id) || self.is_refill_lost(id, dispute) => {}
            Stage::Disputed(dispute) => self.end_dispute(id, &dispute.clone()),
            Stage::Open | Stage::Closed(_) => self.decide_claims(id),
        }
    }

    /// Ends the dispute of channel `id` if it has only waited for a lost refill, which is now booked (D5).
    pub(crate) fn resume_dispute(&mut self, id: ChannelId) {
        match &self.channels[&id].stage {
            Stage::Disputed(dispute)
                if dispute.is_agreed() && !self.is_refill_lost(id, dispute) =>
            {
                self.end_dispute(id, &dispute.clone());
            }
            // The window may have ended meanwhile.
            Stage::Disputed(_) => self.index_channel(id),
            Stage::Open | Stage::Closed(_) => {}
        }
    }

    /// Whether `dispute` shows a refill of channel `id` that the records lack, so that the total cannot pay it (D5).
    pub(crate) fn is_refill_lost(&self, id: ChannelId, dispute: &Dispute) -> bool {
        dispute.exceeds_refills(self.channels[&id].get_refill_totals())
    }

    /// Adds the dispute window or the pending locks of a channel to the indices.
    pub(crate) fn index_channel(&mut self, id: ChannelId) {
        let channel = &self.channels[&id];
        if let Stage::Disputed(dispute) = &channel.stage {
            self.timers.extend(dispute.get_end().map(|time| (time, Timer::Channel(id))));
        }
        for lock in channel.iter_pending_locks() {
            self.claim_timers
                .insert((get_refund_time(lock.get_claim_expiry()), Timer::Channel(id)));
            self.claimants.entry(lock.condition).or_default().insert(id);
        }
        self.index_funding_locks(id);
    }

    /// Undoes [`index_channel`](Self::index_channel), before a record or a statement replaces the channel.
    pub(crate) fn unindex_channel(&mut self, id: ChannelId) {
        let Some(channel) = self.channels.get(&id) else { return };
        if let Stage::Disputed(dispute) = &channel.stage
            && let Some(time) = dispute.get_end()
        {
            self.timers.remove(&(time, Timer::Channel(id)));
        }
        for lock in channel.iter_pending_locks() {
            self.claim_timers
                .remove(&(get_refund_time(lock.get_claim_expiry()), Timer::Channel(id)));
            remove_from_index(&mut self.claimants, &lock.condition, &id);
        }
        for (location, condition) in self.list_open_funding_locks(id) {
            self.unindex_funding_lock(location, &condition);
        }
    }

    pub(crate) fn find_own_channel(
        &self,
        requester: &NodeKey,
        id: ChannelId,
    ) -> Result<(&Channel, Side), ActionError> {
        let channel = self.channels.get(&id).ok_or(ActionError::UnknownChannel(id))?;
        Ok((channel, channel.get_opening().find_side(requester).ok_or(ActionError::NotParty)?))
    }

    /// Closes the channel with the decided state. Then each unproven lock becomes pending at the
    /// expense of its offerer's payout, which by now includes the locks that the offerer settled.
    fn end_dispute(&mut self, id: ChannelId, dispute: &Dispute) {
        let state = dispute.decide_state();
        self.unindex_channel(id);
        let ranks = dispute.submitted.each_ref().map(|it| it.as_ref().map(|it| it.get_rank()));
        self.submitted_ranks.insert(id, ranks);
        self.mark_changed(RecordKey::SubmittedRanks(id));
        self.close_channel(id, &state, dispute);
        for offerer in Side::BOTH {
            let indices = state.sides[offerer].next_lock_index..u64::MAX;
            for (index, add) in indices.zip(dispute.iter_unproven_adds(offerer)) {
                match add {
                    Operation::Add(lock) if self.charge_party(id, offerer, lock.amount) => {
                        let (lock, claim) = (lock.clone(), Claim::Pending);
                        self.edit_outcome(id).locks.push(LockOutcome {
                            offerer,
                            index,
                            lock,
                            claim,
                        });
                    }
                    Operation::AddFunding(lock) if self.charge_party(id, offerer, lock.amount) => {
                        let entry = FundingEntry::new(lock.clone());
                        self.edit_outcome(id).funding[offerer].insert(index, entry);
                    }
                    _ => {}
                }
            }
        }
        self.decide_claims(id);
        self.decide_funding_locks(id);
        self.index_channel(id);
        self.release_held_claims(id);
        let (payouts, channel) = (self.edit_outcome(id).payouts, &self.channels[&id]);
        assert_eq!(
            payouts.into_iter().chain([channel.sum_pending()]).sum::<Amount>(),
            channel.get_total(),
            "the payouts and pending locks of channel {id} add up to its deposits"
        );
    }

    /// Takes `amount` back from the payout that `side` was just credited, if that covers it.
    fn charge_party(&mut self, id: ChannelId, side: Side, amount: Amount) -> bool {
        let payout = &mut self.edit_outcome(id).payouts[side];
        let Some(rest) = payout.checked_sub(amount) else { return false };
        *payout = rest;
        let account = self.channels[&id].get_opening().parties[side].key;
        self.debit_account(account, amount, Cause::Payout(id));
        true
    }

    /// Pays the balances of `state` and makes its open locks pending, except those whose release is
    /// declared in `dispute`. A filed proof of another part with the same condition must not pay those.
    fn close_channel(&mut self, id: ChannelId, state: &ChannelState, dispute: &Dispute) {
        let locks = Side::BOTH.into_iter().flat_map(|offerer| {
            state.sides[offerer].locks.iter().map(move |(index, entry)| LockOutcome {
                offerer,
                index: *index,
                lock: entry.lock.clone(),
                claim: entry.proof.clone().map_or(Claim::Pending, Claim::Paid),
            })
        });
        let funding = state.sides.each_ref().map(|side| side.funding.clone());
        let refill_totals = self.channels[&id].get_refill_totals();
        let payouts = [Amount::ZERO; 2];
        self.set_outcome(id, Outcome { payouts, locks: locks.collect(), funding, refill_totals });
        let mut balances = state.compute_balances(refill_totals);
        if self.experiments.has_defect(Defect::ShareUnappliedRefill) {
            for side in Side::BOTH {
                let half_cents =
                    refill_totals[side].0.saturating_sub(state.get_refill_totals()[side].0) / 2;
                balances[side].0 -= half_cents;
                balances[side.opposite()].0 += half_cents;
            }
        }
        for side in Side::BOTH {
            self.pay_party(id, side, balances[side]);
        }
        for position in 0..self.edit_outcome(id).locks.len() {
            let LockOutcome { offerer, index, claim, .. } = &self.edit_outcome(id).locks[position];
            if *claim == Claim::Pending && dispute.has_declared_release(offerer.opposite(), *index)
            {
                self.set_claim(id, position, Claim::Refunded);
            }
        }
        self.decide_claims(id);
        self.decide_funding_locks(id);
    }

    /// Pays each pending lock whose proof was filed in time, and refunds each expired one.
    pub(crate) fn decide_claims(&mut self, id: ChannelId) {
        let Stage::Closed(outcome) = &self.channels[&id].stage else { return };
        let pending = outcome.locks.iter().enumerate().filter(|(_, e)| e.claim == Claim::Pending);
        let decided: Vec<_> = pending
            .filter_map(|(position, entry)| Some((position, self.find_claim(&entry.lock)?)))
            .collect();
        for (position, claim) in decided {
            self.set_claim(id, position, claim);
        }
    }

    /// Who gets the amount of `lock`, or `None` while it is pending. The result is the same on every hop.
    fn find_claim(&self, lock: &Lock) -> Option<Claim> {
        match self.find_lock_rule(lock) {
            LockRule::Ordinary => {}
            LockRule::Held => return None,
            LockRule::Ended { proof, .. } => {
                return Some(proof.cloned().map_or(Claim::Refunded, Claim::Paid));
            }
        }
        let refund_time = self.postpone_expiry(get_refund_time(lock.get_claim_expiry()));
        match self.filings.get(&lock.condition).filter(|filing| filing.time < refund_time) {
            Some(filing) => Some(Claim::Paid(filing.proof.clone())),
            None => (self.time >= refund_time).then_some(Claim::Refunded),
        }
    }

    /// Decides the pending lock at `position` in the outcome, and pays its amount.
    fn set_claim(&mut self, id: ChannelId, position: usize, claim: Claim) {
        let entry = &mut self.edit_outcome(id).locks[position];
        assert!(
            entry.claim == Claim::Pending && claim != Claim::Pending,
            "lock {} of channel {id} is decided once",
            entry.index
        );
        let side = if claim == Claim::Refunded { entry.offerer } else { entry.offerer.opposite() };
        entry.claim = claim;
        let amount = entry.lock.amount;
        self.pay_party(id, side, amount);
    }

    pub(crate) fn pay_party(&mut self, id: ChannelId, side: Side, amount: Amount) {
        let channel = &self.channels[&id];
        let (account, total) = (channel.get_opening().parties[side].key, channel.get_total());
        let payouts = &mut self.edit_outcome(id).payouts;
        let paid: Amount = payouts.iter().copied().chain([amount]).sum();
        assert!(paid <= total, "channel {id} pays {paid}, more than its deposits of {total}");
        payouts[side].0 += amount.0;
        self.credit_account(account, amount, Cause::Payout(id));
    }

    pub(crate) fn edit_outcome(&mut self, id: ChannelId) -> &mut Outcome {
        match self.edit_stage(id) {
            Stage::Closed(outcome) => outcome,
            Stage::Open | Stage::Disputed(_) => unreachable!("only a closed channel pays"),
        }
    }
}
