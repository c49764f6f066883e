//! Channels that return after a loss of records, and the statements that nodes keep for that.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_protocol::NodeKey;
use meshpay_protocol::ledger::{
    Action, Certificate, Claim, ClosedChannel, Reopening, Signable, Signed, SkippedGenerations,
};
use meshpay_protocol::state::{Opening, Side};

use crate::error::ActionError;
use crate::records::{Channel, RecordKey, Stage};
use crate::state::LedgerState;
use crate::wire::Cause;

/// The statements of each kind in one view. Each costs a signature.
const MAX_STATEMENT_COUNT: usize = 256;

impl LedgerState {
    /// Opens the channel of `reopening` again after a loss of records. An opening that is not possible
    /// yet is no error: the requester repeats it at every sync, and a rejection would delay its other actions.
    pub(crate) fn reopen_channel(
        &mut self,
        requester: NodeKey,
        reopening: &Reopening,
    ) -> Result<(), ActionError> {
        let Reopening { certificate, skipped, closed } = reopening;
        let opening = &certificate.body.opening;
        let side = opening.find_side(&requester).ok_or(ActionError::NotParty)?;
        if !self.has_signed(certificate)
            || skipped.iter().any(|it| it.body.opening != *opening || !self.has_signed(it))
            || closed.iter().any(|it| it.body.opening != *opening || !self.has_signed(it))
        {
            return Err(ActionError::InvalidSignature);
        }
        if certificate.is_provisioned() {
            return Err(ActionError::InvalidOpening);
        }
        let peer = opening.parties[side.opposite()].key;
        let openings = self.iter_channels(&requester).map(Channel::get_opening);
        let previous = openings.filter(|it| it.find_side(&peer).is_some()).last();
        // Skipping a generation forfeits it, which one party alone must not decide.
        let first_generation =
            skipped.as_ref().map_or(opening.generation, |it| it.body.first_generation);
        if previous.map_or(0, |it| it.generation + 1) < first_generation
            || self.get_loss_time().is_none()
            || self.check_opening(opening).is_err()
        {
            return Ok(());
        }
        if opening.parties.iter().all(|party| self.check_deposit(party).is_ok()) {
            self.fund_channel(certificate.clone());
        } else if let Some(closed) = closed {
            self.restore_closed_channel(requester, certificate, &closed.body);
        }
        Ok(())
    }

    fn has_signed<T: Signable>(&self, signed: &Signed<T>) -> bool {
        signed.signer == self.key() && signed.verify()
    }

    /// Repeats the opening and the close of a channel in one step, if each account covers its deposit
    /// together with its payout. A later channel may have taken the rest of the deposit.
    fn restore_closed_channel(
        &mut self,
        requester: NodeKey,
        certificate: &Certificate,
        closed: &ClosedChannel,
    ) {
        let ClosedChannel { opening, outcome, submitted_ranks } = closed;
        let is_covered = |side: Side| {
            let party = &opening.parties[side];
            let total = self.get_balance(&party.key).0.checked_add(outcome.payouts[side].0);
            total.is_some_and(|total| total >= party.deposit.0)
        };
        if !Side::BOTH.into_iter().all(is_covered) {
            return;
        }
        let id = opening.to_channel_id();
        self.insert_channel(certificate.clone());
        *self.edit_stage(id) = Stage::Closed(outcome.clone());
        self.submitted_ranks.insert(id, *submitted_ranks);
        self.mark_changed(RecordKey::SubmittedRanks(id));
        for (party, payout) in opening.parties.iter().zip(outcome.payouts) {
            self.credit_account(party.key, payout, Cause::Payout(id));
            self.debit_account(party.key, party.deposit, Cause::Opening(id));
        }
        self.decide_claims(id);
        self.decide_funding_locks(id);
        self.index_channel(id);
        // The lost submissions had filed these. As there, a quota does not undo the close.
        for entry in &outcome.locks {
            if let Claim::Paid(proof) = &entry.claim {
                self.file_proof(requester, entry.lock.condition, proof).ok();
            }
        }
        for (_, entry) in outcome.funding.iter().flat_map(|set| set.iter()) {
            if let Some(claim) = &entry.claim {
                self.store_claim(requester, &entry.lock.condition, claim).ok();
            }
        }
    }

    /// A statement for each of the newest channels of `account` that does not follow its pair's previous one.
    pub(crate) fn sign_skipped_generations(
        &self,
        account: &NodeKey,
        identity: &meshpay_protocol::Identity,
    ) -> Vec<Signed<SkippedGenerations>> {
        if self.get_loss_time().is_none() {
            return Vec::new();
        }
        let (mut next_generations, mut statements) = (BTreeMap::new(), Vec::new());
        for opening in self.iter_channels(account).map(Channel::get_opening) {
            let pair = opening.parties.map(|party| party.key);
            let first_generation =
                next_generations.insert(pair, opening.generation + 1).unwrap_or(0);
            if first_generation < opening.generation {
                statements.push(SkippedGenerations { opening: opening.clone(), first_generation });
            }
        }
        let newest = statements.into_iter().rev().take(MAX_STATEMENT_COUNT);
        newest.map(|statement| Signed::sign(identity, statement)).collect()
    }

    /// A statement for each closed channel of `requester` whose close is among `actions`.
    pub(crate) fn sign_closed_channels(
        &self,
        requester: &NodeKey,
        actions: &[Action],
        identity: &meshpay_protocol::Identity,
    ) -> Vec<Signed<ClosedChannel>> {
        let ids = BTreeSet::from_iter(actions.iter().filter_map(|action| match action {
            Action::Submit { channel, .. } => Some(*channel),
            Action::Forward(signed) => Some(signed.body.channel),
            _ => None,
        }));
        let closed = ids.into_iter().filter_map(|id| {
            let (channel, _) = self.find_own_channel(requester, id).ok()?;
            let Stage::Closed(outcome) = &channel.stage else { return None };
            Some((channel.get_opening(), outcome, *self.submitted_ranks.get(&id)?))
        });
        (closed.take(MAX_STATEMENT_COUNT))
            .filter(|(opening, ..)| self.is_funded_from_accounts(opening))
            .map(|(opening, outcome, submitted_ranks)| {
                let (opening, outcome) = (opening.clone(), outcome.clone());
                Signed::sign(identity, ClosedChannel { opening, outcome, submitted_ranks })
            })
            .collect()
    }

    /// Whether the entries show that no roster funded `opening`. A certificate of release 0.3 does not tell.
    fn is_funded_from_accounts(&self, opening: &Opening) -> bool {
        let id = opening.to_channel_id();
        opening.parties.iter().find(|party| party.deposit.0 > 0).is_some_and(|party| {
            let entries = self.entries.range((party.key, 0)..=(party.key, u64::MAX));
            let mut causes = entries.rev().map(|(_, entry)| &entry.cause);
            causes.any(|cause| *cause == Cause::Opening(id))
                && causes.next() != Some(&Cause::Provision(id))
        })
    }
}
