//! Proposals and openings.

use meshpay_base::Timestamp;
use meshpay_protocol::ledger::{Agreement, Certificate, Signed};
use meshpay_protocol::limits::MAX_CHANNEL_COUNT;
use meshpay_protocol::state::{Opening, Party, Side};
use meshpay_protocol::{Amount, NodeKey, Signature};
use rayon::prelude::*;

use super::Ledger;
use super::records::{Channel, Proposal, RecordKey, Stage};
use crate::error::{ActionError, RequestError};
use crate::limits::{MAX_AGREEMENT_COUNT, MAX_LISTED_PROPOSAL_COUNT, MAX_PROPOSAL_COUNT};
use crate::wire::Provisioned;

impl Ledger {
    /// Funds both deposits of each agreement with new money and opens its channel, unless it
    /// exists. The caller authenticates the operator. Signatures are processed in parallel.
    pub fn provision(
        &mut self,
        now: Timestamp,
        agreements: &[Agreement],
    ) -> Result<Provisioned, RequestError> {
        if agreements.len() > MAX_AGREEMENT_COUNT {
            return Err(RequestError::TooManyAgreements);
        }
        self.advance_time(now);
        let results: Vec<_> = agreements.par_iter().map(|each| self.certify(each)).collect();
        let mut certificates = Vec::with_capacity(results.len());
        for (index, result) in results.into_iter().enumerate() {
            let reject = |cause| RequestError::AgreementRejected { index, cause };
            let certificate = result.map_err(reject)?;
            let opening = &certificate.body.opening;
            if !self.has_channel(opening) {
                self.check_opening(opening).map_err(reject)?;
                self.increase_supply(opening.sum_deposits())?;
                self.insert_channel(certificate.clone());
            }
            certificates.push(certificate);
        }
        Ok(Provisioned { time: self.time, certificates })
    }

    fn certify(&self, agreement: &Agreement) -> Result<Certificate, ActionError> {
        let digest = agreement.opening.to_digest();
        for (party, signature) in agreement.opening.parties.iter().zip(&agreement.signatures) {
            if !party.key.verify(&digest, signature) {
                return Err(ActionError::InvalidSignature);
            }
        }
        Ok(Signed::sign(&self.identity, agreement.clone()))
    }

    /// Records the visitor's signature of `opening`, and opens the channel if it is the second.
    pub(super) fn agree(
        &mut self,
        visitor: NodeKey,
        opening: &Opening,
        signature: Signature,
    ) -> Result<(), ActionError> {
        let side = opening.find_side(&visitor).ok_or(ActionError::NotParty)?;
        if self.has_channel(opening) {
            return Ok(());
        }
        self.check_opening(opening)?;
        if opening.sum_deposits() == Amount::ZERO {
            return Err(ActionError::InvalidOpening);
        }
        if !visitor.verify(&opening.to_digest(), &signature) {
            return Err(ActionError::InvalidSignature);
        }
        let peer = opening.parties[side.opposite()].key;
        let Some(proposal) = self.find_proposal(&peer, &visitor).filter(|p| p.opening == *opening)
        else {
            let proposal = Proposal { recipient: peer, opening: opening.clone(), signature };
            return self.insert_proposal(&opening.parties[side], proposal);
        };
        let mut signatures = [proposal.signature; 2];
        signatures[side] = signature;
        let [a, b] = &opening.parties;
        let balances = [self.subtract_deposit(a)?, self.subtract_deposit(b)?];
        for side in Side::BOTH {
            self.edit_account(opening.parties[side].key).balance = balances[side];
        }
        let agreement = Agreement { opening: opening.clone(), signatures };
        self.insert_channel(Signed::sign(&self.identity, agreement));
        Ok(())
    }

    /// The openings that wait for the agreement of `recipient`.
    pub(super) fn list_proposals(&self, recipient: &NodeKey) -> Vec<Opening> {
        let proposers = self.proposers.get(recipient).into_iter().flatten();
        let proposals = proposers.filter_map(|proposer| self.find_proposal(proposer, recipient));
        proposals.take(MAX_LISTED_PROPOSAL_COUNT).map(|each| each.opening.clone()).collect()
    }

    fn has_channel(&self, opening: &Opening) -> bool {
        let channel = self.channels.get(&opening.to_channel_id());
        channel.is_some_and(|channel| channel.get_opening() == opening)
    }

    /// Checks everything about a new channel except signatures and balances.
    fn check_opening(&self, opening: &Opening) -> Result<(), ActionError> {
        if !opening.is_valid() {
            return Err(ActionError::InvalidOpening);
        }
        let id = opening.to_channel_id();
        if self.channels.contains_key(&id) {
            return Err(ActionError::ChannelIdCollision(id));
        }
        let count_channels = |key: &NodeKey| self.accounts.get(key).map_or(0, |a| a.channels.len());
        let mut keys = opening.parties.map(|party| party.key);
        if let Some(key) = keys
            .iter()
            .find(|key| self.is_address_taken(key) || keys[0].to_address() == keys[1].to_address())
        {
            return Err(ActionError::AddressTaken(key.to_address()));
        }
        keys.sort_by_key(count_channels);
        if count_channels(&keys[1]) >= MAX_CHANNEL_COUNT {
            return Err(ActionError::TooManyChannels(keys[1].to_address()));
        }
        let mut expected = 0;
        for channel in self.iter_channels(&keys[0]) {
            if channel.get_opening().find_side(&keys[1]).is_none() {
                continue;
            }
            if !matches!(channel.stage, Stage::Closed(_)) {
                return Err(ActionError::PairHasChannel(channel.get_opening().to_channel_id()));
            }
            expected += 1;
        }
        if opening.generation != expected {
            return Err(ActionError::WrongGeneration { found: opening.generation, expected });
        }
        Ok(())
    }

    /// The balance that `party` has left after its deposit.
    fn subtract_deposit(&self, party: &Party) -> Result<Amount, ActionError> {
        let balance = self.get_balance(&party.key);
        balance.checked_sub(party.deposit).ok_or_else(|| ActionError::InsufficientBalance {
            account: party.key.to_address(),
            balance,
            deposit: party.deposit,
        })
    }

    fn insert_channel(&mut self, certificate: Certificate) {
        let id = certificate.body.opening.to_channel_id();
        let keys = certificate.body.opening.parties.map(|party| party.key);
        for side in Side::BOTH {
            self.edit_account(keys[side]).channels.push(id);
            self.remove_proposal(keys[side], keys[side.opposite()]);
        }
        self.channels.insert(id, Channel { certificate, stage: Stage::Open });
        self.mark_changed(RecordKey::Channel(id));
    }

    fn find_proposal(&self, proposer: &NodeKey, recipient: &NodeKey) -> Option<&Proposal> {
        let proposals = &self.accounts.get(proposer)?.proposals;
        proposals.iter().find(|proposal| proposal.recipient == *recipient)
    }

    fn insert_proposal(&mut self, proposer: &Party, proposal: Proposal) -> Result<(), ActionError> {
        if !self.accounts.contains_key(&proposer.key) {
            return Err(ActionError::UnknownAccount);
        }
        if !proposal.recipient.is_valid() {
            return Err(ActionError::InvalidOpening);
        }
        self.subtract_deposit(proposer)?;
        if self.find_proposal(&proposer.key, &proposal.recipient) == Some(&proposal) {
            return Ok(());
        }
        self.remove_proposal(proposer.key, proposal.recipient);
        self.proposers.entry(proposal.recipient).or_default().insert(proposer.key);
        let proposals = &mut self.edit_account(proposer.key).proposals;
        proposals.push(proposal);
        if proposals.len() > MAX_PROPOSAL_COUNT {
            let oldest_recipient = proposals[0].recipient;
            self.remove_proposal(proposer.key, oldest_recipient);
        }
        Ok(())
    }

    fn remove_proposal(&mut self, proposer: NodeKey, recipient: NodeKey) {
        let Some(proposers) = self.proposers.get_mut(&recipient) else { return };
        proposers.remove(&proposer);
        if proposers.is_empty() {
            self.proposers.remove(&recipient);
        }
        self.edit_account(proposer).proposals.retain(|proposal| proposal.recipient != recipient);
    }
}
