//! The statements that nodes return, and how the ledger adopts them (X3 to X5, X7).

use std::collections::BTreeMap;

use meshpay_base::Timestamp;
use meshpay_protocol::codec::Digest;
use meshpay_protocol::funding::get_claim_total;
use meshpay_protocol::ledger::{
    Action, ChannelStatement, Claim, OfferedLocks, Outcome, Signable, Signed, StatementStatus,
    SubmittedRanks,
};
use meshpay_protocol::limits::MAX_CHANNEL_COUNT;
use meshpay_protocol::state::{Opening, Refills, Side};
use meshpay_protocol::{Amount, ChannelId, Defect, NodeKey};
use minicbor::{Decode, Encode};

use crate::disputes::dispute::collect_refills;
use crate::error::{RecoveryError, RequestError};
use crate::limits::MAX_ACTION_COUNT;
use crate::provision::build_channel_credits;
use crate::records::{Channel, RecordKey, Stage};
use crate::state::LedgerState;
use crate::wire::Cause;
use crate::wire::recovery::StatementEffect;

/// A statement that the records lacked when `reporter` returned it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct CollectedStatement {
    #[n(0)]
    pub(crate) statement: ChannelStatement,
    #[n(1)]
    pub(crate) reporter: NodeKey,
    #[n(2)]
    pub(crate) status: StatementStatus,
    /// The start of the last loss of records before its collection. The ledger had signed it by then.
    #[n(3)]
    pub(crate) loss_time: Timestamp,
}

impl LedgerState {
    /// Stores each valid one of `statements` that the records lack. The first loss that one shows starts a
    /// recovery (X1). After a recovery it waits for the operator, and starts no other (X7).
    pub(crate) fn collect_statements(
        &mut self,
        reporter: NodeKey,
        statements: &[ChannelStatement],
        now: Timestamp,
    ) {
        for statement in statements.iter().take(MAX_CHANNEL_COUNT) {
            let id = statement.to_id();
            if self.statements.contains_key(&id)
                || statement.get_opening().find_side(&reporter).is_none()
                || self.find_effect(statement).is_none()
                || !self.is_genuine(statement, id)
            {
                continue;
            }
            if self.recoveries.is_empty() {
                self.start_detected_recovery(now);
            }
            let (statement, status) = (statement.clone(), StatementStatus::Undecided);
            let loss_time = self.get_last_loss().map_or(now, |loss| loss.start_time);
            self.insert_statement(
                id,
                CollectedStatement { statement, reporter, status, loss_time },
            );
            self.mark_changed(RecordKey::Statement(id));
        }
    }

    /// Collects as statements the refills that the states in `actions` show and the records lack (D5).
    pub(crate) fn collect_submitted_refills(
        &mut self,
        reporter: NodeKey,
        actions: &[Action],
        now: Timestamp,
    ) {
        if self.experiments.has_defect(Defect::NoRefillStatement) {
            return;
        }
        let no_lists = OfferedLocks::default();
        let statements = actions.iter().take(MAX_ACTION_COUNT).filter_map(|action| {
            let (id, evidence, offered) = match action {
                Action::Submit { channel, submission } => {
                    (channel, &submission.evidence, &submission.offered)
                }
                Action::FileState { channel, evidence, .. } => (channel, &**evidence, &no_lists),
                _ => return None,
            };
            let (channel, side) = self.find_own_channel(&reporter, *id).ok()?;
            let mut refills = Refills::default();
            let submitted = collect_refills(side, evidence, offered);
            submitted
                .iter_above(channel.get_refill_totals())
                .for_each(|(side, refill)| refills.insert(side, refill));
            (refills != Refills::default()).then(|| ChannelStatement {
                certificate: channel.certificate.clone(),
                close: None,
                refills,
            })
        });
        self.collect_statements(reporter, &Vec::from_iter(statements), now);
    }

    pub(crate) fn insert_statement(&mut self, id: Digest, collected: CollectedStatement) {
        for party in &collected.statement.get_opening().parties {
            self.statement_ids.entry(party.key).or_default().insert(id);
        }
        self.statements.insert(id, collected);
    }

    fn is_genuine(&self, statement: &ChannelStatement, id: Digest) -> bool {
        self.has_signed(&statement.certificate)
            && self.has_certified(statement.get_opening(), &statement.refills, [Amount::ZERO; 2])
            && statement.close.as_ref().is_none_or(|(outcome, attestation)| {
                attestation.body.statement_id == id
                    && outcome.funding.iter().all(|set| set.is_complete())
                    && self.has_signed(attestation)
            })
    }

    /// Whether the ledger has signed each of `refills` that is above the `booked_totals` of `opening`.
    pub(crate) fn has_certified(
        &self,
        opening: &Opening,
        refills: &Refills,
        booked_totals: [Amount; 2],
    ) -> bool {
        refills.iter_above(booked_totals).all(|(side, it)| it.verify(&self.key, opening, side))
    }

    pub(crate) fn has_signed<T: Signable>(&self, signed: &Signed<T>) -> bool {
        signed.signer == self.key && signed.verify()
    }

    /// The status of each collected statement about a channel of `account`.
    pub(crate) fn list_statement_statuses(
        &self,
        account: &NodeKey,
    ) -> BTreeMap<Digest, StatementStatus> {
        let ids = self.statement_ids.get(account).into_iter().flatten();
        ids.map(|id| (*id, self.statements[id].status)).collect()
    }

    /// Whether a statement about a channel of `account` waits for a decision.
    pub(crate) fn has_undecided_statement(&self, account: &NodeKey) -> bool {
        self.list_statement_statuses(account).values().any(|it| *it == StatementStatus::Undecided)
    }

    /// Lists the undecided statements, each pair's earlier channels and each channel's earlier outcomes first.
    pub(crate) fn list_undecided_statements(&self) -> Vec<Digest> {
        let undecided =
            self.statements.iter().filter(|it| it.1.status == StatementStatus::Undecided);
        let mut ranked = Vec::from_iter(undecided.map(|(id, collected)| {
            let paid: Option<Amount> =
                collected.statement.get_outcome().map(|it| it.payouts.into_iter().sum());
            (collected.statement.get_opening().generation, paid, *id)
        }));
        ranked.sort_unstable();
        ranked.into_iter().map(|(.., id)| id).collect()
    }

    /// What the adoption of `statement` would do, or `None` if the records include it.
    pub(crate) fn find_effect(&self, statement: &ChannelStatement) -> Option<StatementEffect> {
        let opening = statement.get_opening();
        let Some(channel) = self.channels.get(&opening.to_channel_id()) else {
            let has_rival = self.is_opening_impossible(opening)
                || self.iter_pair_channels(opening).any(|it| it.generation == opening.generation);
            return Some(if has_rival {
                StatementEffect::Contradicts
            } else {
                StatementEffect::Opens
            });
        };
        match (&channel.stage, statement.get_outcome()) {
            _ if channel.get_opening() != opening => Some(StatementEffect::Contradicts),
            (Stage::Closed(_), None) => None,
            (_, None) => (statement.refills.exceeds(channel.get_refill_totals()))
                .then_some(StatementEffect::Refills),
            (Stage::Closed(recorded), Some(stated)) if recorded.includes(stated) => None,
            (Stage::Closed(recorded), Some(stated)) if !stated.includes(recorded) => {
                Some(StatementEffect::Contradicts)
            }
            (_, Some(_)) => Some(StatementEffect::Pays),
        }
    }

    /// Whether another channel has the id of `opening`, or another key the address of one of its parties.
    fn is_opening_impossible(&self, opening: &Opening) -> bool {
        self.channels.get(&opening.to_channel_id()).is_some_and(|it| it.get_opening() != opening)
            || opening.parties.iter().any(|party| self.is_address_taken(&party.key))
    }

    /// The openings of all channels between the parties of `opening`.
    pub(crate) fn iter_pair_channels<'a>(
        &'a self,
        opening: &'a Opening,
    ) -> impl Iterator<Item = &'a Opening> {
        let mut keys = opening.parties.each_ref().map(|party| &party.key);
        keys.sort_by_key(|key| self.accounts.get(key).map_or(0, |it| it.channels.len()));
        let openings = self.iter_channels(keys[0]).map(Channel::get_opening);
        openings.filter(move |it| it.find_side(keys[1]).is_some())
    }

    /// Adopts every undecided statement that contradicts neither the records nor an adopted one (X4).
    pub(crate) fn adopt_consistent_statements(&mut self) {
        let ids = self.list_undecided_statements();
        for &id in &ids {
            if self.find_effect(&self.statements[&id].statement)
                != Some(StatementEffect::Contradicts)
            {
                // A statement that cannot be adopted stays undecided, and is listed.
                self.adopt_statement(id).ok();
            }
        }
        ids.iter().for_each(|id| self.resume_stated_dispute(id));
    }

    /// Makes the records agree with the collected statement `id`. An account that lacks a deposit, or a
    /// payout that is taken back, gets a debt.
    pub(crate) fn adopt_statement(&mut self, id: Digest) -> Result<(), RecoveryError> {
        let CollectedStatement { statement, loss_time, .. } = self.statements[&id].clone();
        let (opening, channel) = (statement.get_opening(), statement.get_opening().to_channel_id());
        if self.is_opening_impossible(opening) {
            return Err(RecoveryError::ImpossibleChannel(channel));
        }
        if self.find_effect(&statement).is_some() {
            if !self.channels.contains_key(&channel) {
                if statement.certificate.is_provisioned() {
                    self.provision_lost_deposits(opening)
                        .map_err(|_| RecoveryError::ImpossibleChannel(channel))?;
                }
                self.fund_channel(statement.certificate.clone());
            }
            if let Some((outcome, attestation)) = &statement.close {
                self.replace_outcome(channel, outcome, attestation.body.submitted_ranks, loss_time);
            } else {
                self.insert_refills(channel, &statement.refills);
            }
        }
        self.decide_statement(id);
        Ok(())
    }

    /// Creates the deposits of a roster's lost channel. A repeat of that roster credits them too if it lacks a key
    /// and finds no channel, so both use one deposit id, and the later one adds nothing (X4a).
    fn provision_lost_deposits(&mut self, opening: &Opening) -> Result<(), RequestError> {
        // A roster has only a pair's first channel.
        if opening.generation > 0 || self.experiments.has_defect(Defect::ProvisionCreditedDeposit) {
            return self.provision_deposits(opening, opening.parties.map(|party| party.deposit));
        }
        let credits = build_channel_credits(opening);
        let missing_amounts = credits.map(|credit| {
            let earlier = self.deposits.get(&credit.id).map(|it| it.amount);
            credit.amount.saturating_sub(earlier.unwrap_or_default())
        });
        self.provision_deposits(opening, missing_amounts)?;
        for credit in credits {
            if credit.amount > Amount::ZERO && !self.deposits.contains_key(&credit.id) {
                self.deposits.insert(credit.id, credit);
                self.mark_changed(RecordKey::Deposit(credit.id));
            }
        }
        Ok(())
    }

    /// Resumes the dispute that may have waited for the refill in the statement `id` (D5). The caller first adopts
    /// the other statements, since one may have that dispute's lost outcome.
    pub(crate) fn resume_stated_dispute(&mut self, id: &Digest) {
        let statement = &self.statements[id].statement;
        let channel = statement.get_opening().to_channel_id();
        if statement.refills != Refills::default() && self.channels.contains_key(&channel) {
            self.resume_dispute(channel);
        }
    }

    pub(crate) fn decide_statement(&mut self, id: Digest) {
        self.statements.entry(id).and_modify(|it| it.status = StatementStatus::Decided);
        self.mark_changed(RecordKey::Statement(id));
    }

    /// Closes channel `id` with `outcome`, and books the difference from its refills and payouts so far.
    pub(crate) fn replace_outcome(
        &mut self,
        id: ChannelId,
        outcome: &Outcome,
        ranks: Option<SubmittedRanks>,
        loss_time: Timestamp,
    ) {
        self.unindex_channel(id);
        let old_refill_totals = self.channels[&id].get_refill_totals();
        let old_payouts = match self.set_outcome(id, outcome.clone()) {
            Stage::Closed(old) => old.payouts,
            Stage::Open | Stage::Disputed(_) => [Amount::ZERO; 2],
        };
        for side in Side::BOTH {
            let account = self.channels[&id].get_opening().parties[side].key;
            self.credit_account(account, outcome.payouts[side], Cause::Payout(id));
            self.debit_account(account, old_payouts[side], Cause::Payout(id));
            self.credit_account(account, old_refill_totals[side], Cause::Refill(id));
            self.debit_account(account, outcome.refill_totals[side], Cause::Refill(id));
        }
        if let Some(ranks) = ranks {
            self.submitted_ranks.insert(id, ranks);
            self.mark_changed(RecordKey::SubmittedRanks(id));
        }
        self.index_channel(id);
        // The lost records had filed these, and the other hops of their payments need them.
        for entry in &outcome.locks {
            if let Claim::Paid(proof) = &entry.claim {
                let time = self.get_lost_filing_time(&entry.lock, loss_time);
                self.insert_filing(entry.lock.condition, proof, time);
            }
        }
        for (_, entry) in outcome.funding.iter().flat_map(|set| set.iter()) {
            let filed_total = get_claim_total(self.claims.get(&entry.lock.condition));
            if let Some(claim) = entry.claim.as_ref().filter(|it| it.get_total() > filed_total) {
                self.insert_claim(&entry.lock.condition, claim);
            }
        }
        self.release_held_claims(id);
        self.decide_claims(id);
        self.decide_funding_locks(id);
    }
}
