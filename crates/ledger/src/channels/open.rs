//! Proposals and openings.

use std::collections::BTreeSet;

use meshpay_protocol::ledger::{self as protocol, Agreement, Certificate, ProposalRefusal, Signed};
use meshpay_protocol::limits::MAX_CHANNEL_COUNT;
use meshpay_protocol::state::{Opening, Party, Refills, Side};
use meshpay_protocol::{Amount, ChannelId, Identity, NodeKey, Signature};
use rayon::prelude::*;

use crate::error::{ActionError, RequestError};
use crate::limits::{MAX_AGREEMENT_COUNT, MAX_LISTED_PROPOSAL_COUNT, MAX_PROPOSAL_COUNT};
use crate::records::{Channel, Proposal, RecordKey, Stage};
use crate::state::{LedgerState, remove_from_index};
use crate::wire::{Cause, Provisioned};

impl Proposal {
    fn is_acceptable_with(&self, opening: &Opening) -> bool {
        self.opening == *opening && self.refusal != Some(ProposalRefusal::Declined)
    }
}

impl LedgerState {
    /// Funds both deposits of each agreement with new money and opens its channel, unless it
    /// exists. The caller authenticates the operator. Signatures are processed in parallel.
    pub(crate) fn provision_channels(
        &mut self,
        agreements: &[Agreement],
        identity: &Identity,
    ) -> Result<Provisioned, RequestError> {
        if agreements.len() > MAX_AGREEMENT_COUNT {
            return Err(RequestError::TooManyAgreements);
        }
        let results: Vec<_> =
            agreements.par_iter().map(|each| certify_agreement(each, identity)).collect();
        let mut certificates = Vec::with_capacity(results.len());
        for (index, result) in results.into_iter().enumerate() {
            let reject = |cause| RequestError::AgreementRejected { index, cause };
            let certificate = result.map_err(reject)?;
            let opening = &certificate.body.opening;
            if !self.has_channel(opening) {
                self.check_opening(opening).map_err(reject)?;
                self.provision_deposits(opening, opening.parties.map(|party| party.deposit))?;
                self.fund_channel(certificate.clone());
            }
            certificates.push(self.channels[&opening.to_channel_id()].certificate.clone());
        }
        let parties = agreements.iter().flat_map(|agreement| agreement.opening.parties);
        let credentials = (BTreeSet::from_iter(parties.map(|party| party.key)).into_par_iter())
            .filter_map(|key| Some((key, self.issue_credential(key, identity)?)))
            .collect();
        Ok(Provisioned { time: self.time, certificates, credentials })
    }

    /// Credits each party of `opening` with its element of `amounts`, as the operator's new money.
    pub(crate) fn provision_deposits(
        &mut self,
        opening: &Opening,
        amounts: [Amount; 2],
    ) -> Result<(), RequestError> {
        self.increase_supply(amounts.into_iter().sum())?;
        for (party, amount) in opening.parties.iter().zip(amounts) {
            self.enroll_key(party.key);
            self.credit_account(party.key, amount, Cause::Provision(opening.to_channel_id()));
        }
        Ok(())
    }

    /// Records the requester's signature of `opening`, and opens the channel if it is the second.
    ///
    /// A proposal that the requester has declined does not count: its proposer was told that it will not open.
    pub(crate) fn agree(
        &mut self,
        requester: NodeKey,
        opening: &Opening,
        signature: Signature,
        identity: &Identity,
    ) -> Result<(), ActionError> {
        let side = opening.find_side(&requester).ok_or(ActionError::NotParty)?;
        if self.has_channel(opening) {
            return Ok(());
        }
        self.check_signed_opening(requester, opening, &signature)?;
        let peer = opening.parties[side.opposite()].key;
        let incoming = self.find_proposal(&peer, &requester);
        let Some(proposal) = incoming.filter(|it| it.is_acceptable_with(opening)) else {
            let proposal =
                Proposal { recipient: peer, opening: opening.clone(), signature, refusal: None };
            return self.insert_proposal(&opening.parties[side], proposal);
        };
        let mut signatures = [proposal.signature; 2];
        signatures[side] = signature;
        self.open_channel(opening, signatures, identity)
    }

    /// Opens the channel that the requester's peer proposes with `opening`. It never makes a proposal.
    pub(crate) fn accept_proposal(
        &mut self,
        requester: NodeKey,
        opening: &Opening,
        signature: Signature,
        identity: &Identity,
    ) -> Result<(), ActionError> {
        let is_proposed =
            self.iter_proposals_to(&requester).any(|it| it.is_acceptable_with(opening));
        if !is_proposed && !self.has_channel(opening) {
            return Err(ActionError::UnknownProposal(opening.to_channel_id()));
        }
        self.agree(requester, opening, signature, identity)
    }

    /// Opens the channel if the pair's proposals still give `opening`, and the peer has signed it. An
    /// answer that a withdrawal or a new proposal has overtaken does nothing.
    pub(crate) fn answer_proposal(
        &mut self,
        requester: NodeKey,
        opening: &Opening,
        signature: Signature,
        identity: &Identity,
    ) -> Result<(), ActionError> {
        let side = opening.find_side(&requester).ok_or(ActionError::NotParty)?;
        let peer = opening.parties[side.opposite()].key;
        let [own, incoming] =
            [[requester, peer], [peer, requester]].map(|[proposer, recipient]| {
                let proposal = self.find_proposal(&proposer, &recipient);
                proposal.filter(|it| self.describe_proposal(it).refusal.is_none())
            });
        let Some(incoming) = incoming.filter(|it| {
            it.opening.to_answer(side, own.map(|own| &own.opening)).as_ref() == Some(opening)
        }) else {
            return Ok(());
        };
        self.check_signed_opening(requester, opening, &signature)?;
        let mut signatures = [signature; 2];
        signatures[side.opposite()] = match self.answers.get(&[peer, requester]) {
            _ if incoming.opening == *opening => incoming.signature,
            Some((answered, peer_signature)) if answered == opening => *peer_signature,
            _ => {
                self.answers.insert([requester, peer], (opening.clone(), signature));
                return Ok(());
            }
        };
        self.open_channel(opening, signatures, identity)
    }

    fn check_signed_opening(
        &self,
        signer: NodeKey,
        opening: &Opening,
        signature: &Signature,
    ) -> Result<(), ActionError> {
        self.check_opening(opening)?;
        if opening.sum_deposits() == Amount::ZERO {
            return Err(ActionError::InvalidOpening);
        }
        if !signer.verify(&opening.to_digest(), signature) {
            return Err(ActionError::InvalidSignature);
        }
        Ok(())
    }

    fn open_channel(
        &mut self,
        opening: &Opening,
        signatures: [Signature; 2],
        identity: &Identity,
    ) -> Result<(), ActionError> {
        opening.parties.iter().try_for_each(|party| self.check_deposit(party))?;
        self.charge_opening(opening)?;
        let agreement = Agreement { opening: opening.clone(), signatures };
        self.fund_channel(Signed::sign(identity, agreement));
        Ok(())
    }

    /// Moves the deposits of `certificate` from the accounts into its new channel.
    pub(crate) fn fund_channel(&mut self, certificate: Certificate) {
        let opening = &certificate.body.opening;
        for party in &opening.parties {
            self.debit_account(party.key, party.deposit, Cause::Opening(opening.to_channel_id()));
        }
        self.insert_channel(certificate);
    }

    /// The proposals of `account`, and those to it that it has not declined, the unanswered ones first.
    pub(crate) fn list_proposals(&self, account: &NodeKey) -> Vec<protocol::Proposal> {
        let own = self.accounts.get(account).into_iter().flat_map(|account| &account.proposals);
        let unanswered = self.iter_proposals_to(account).filter(|it| it.refusal.is_none());
        let refused = (self.iter_proposals_to(account))
            .filter(|it| it.refusal.is_some_and(|refusal| refusal != ProposalRefusal::Declined));
        let proposals = own.chain(unanswered.chain(refused).take(MAX_LISTED_PROPOSAL_COUNT));
        proposals.map(|proposal| self.describe_proposal(proposal)).collect()
    }

    fn iter_proposals_to<'a>(
        &'a self,
        recipient: &'a NodeKey,
    ) -> impl Iterator<Item = &'a Proposal> {
        let proposers = self.proposers.get(recipient).into_iter().flatten();
        proposers.filter_map(|proposer| self.find_proposal(proposer, recipient))
    }

    fn describe_proposal(&self, proposal: &Proposal) -> protocol::Proposal {
        let (opening, proposer) = (proposal.opening.clone(), proposal.get_proposer_side());
        let is_unfunded = self.check_deposit(&opening.parties[proposer]).is_err();
        let refusal =
            proposal.refusal.or(is_unfunded.then_some(ProposalRefusal::InsufficientBalance));
        protocol::Proposal { opening, proposer, refusal }
    }

    /// Removes the proposal `id` of `requester`, if it is still there.
    pub(crate) fn withdraw_proposal(
        &mut self,
        requester: NodeKey,
        id: ChannelId,
    ) -> Result<(), ActionError> {
        self.check_not_opened(id)?;
        let mut proposals = self.accounts[&requester].proposals.iter();
        if let Some(proposal) = proposals.find(|it| it.opening.to_channel_id() == id) {
            self.remove_proposal(requester, proposal.recipient);
        }
        Ok(())
    }

    /// Records why `requester` does not agree to the proposal `id`, if it is still there.
    pub(crate) fn refuse_proposal(
        &mut self,
        requester: NodeKey,
        id: ChannelId,
        refusal: ProposalRefusal,
    ) -> Result<(), ActionError> {
        self.check_not_opened(id)?;
        let found = self.iter_proposals_to(&requester).find(|it| it.opening.to_channel_id() == id);
        if let Some(proposer) = found.map(|it| it.opening.parties[it.get_proposer_side()].key) {
            let proposals = self.edit_account(proposer).proposals.iter_mut();
            proposals
                .filter(|it| it.recipient == requester)
                .for_each(|it| it.refusal = Some(refusal));
        }
        Ok(())
    }

    fn check_not_opened(&self, id: ChannelId) -> Result<(), ActionError> {
        if self.channels.contains_key(&id) { Err(ActionError::AlreadyOpened(id)) } else { Ok(()) }
    }

    fn has_channel(&self, opening: &Opening) -> bool {
        let channel = self.channels.get(&opening.to_channel_id());
        channel.is_some_and(|channel| channel.get_opening() == opening)
    }

    /// Checks everything about a new channel except signatures and balances.
    pub(crate) fn check_opening(&self, opening: &Opening) -> Result<(), ActionError> {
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
        if let Some(key) = keys.iter().find(|key| self.has_undecided_statement(key)) {
            return Err(ActionError::AccountBlocked(key.to_address()));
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
            expected = expected.max(channel.get_opening().generation + 1);
        }
        // The pair may have signed states for generations whose records are lost.
        let skips_lost_generations = self.get_epoch().is_some()
            && (expected..MAX_CHANNEL_COUNT as u32).contains(&opening.generation);
        if opening.generation != expected && !skips_lost_generations {
            return Err(ActionError::WrongGeneration { found: opening.generation, expected });
        }
        Ok(())
    }

    pub(crate) fn check_deposit(&self, party: &Party) -> Result<(), ActionError> {
        let (balance, deposit) = (self.get_balance(&party.key), party.deposit);
        if balance < deposit {
            return Err(ActionError::InsufficientBalance {
                account: party.key.to_address(),
                balance,
                deposit,
            });
        }
        Ok(())
    }

    pub(crate) fn insert_channel(&mut self, certificate: Certificate) {
        let id = certificate.body.opening.to_channel_id();
        let keys = certificate.body.opening.parties.map(|party| party.key);
        for side in Side::BOTH {
            self.edit_account(keys[side]).channels.push(id);
            self.remove_proposal(keys[side], keys[side.opposite()]);
        }
        let refills = Refills::default();
        self.channels.insert(id, Channel { certificate, stage: Stage::Open, refills });
        self.mark_changed(RecordKey::Channel(id));
    }

    pub(crate) fn find_proposal(
        &self,
        proposer: &NodeKey,
        recipient: &NodeKey,
    ) -> Option<&Proposal> {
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
        self.check_deposit(proposer)?;
        if self.find_proposal(&proposer.key, &proposal.recipient) == Some(&proposal) {
            return Ok(());
        }
        self.remove_proposal(proposer.key, proposal.recipient);
        if self.edit_account(proposer.key).proposals.len() >= MAX_PROPOSAL_COUNT {
            return Err(ActionError::TooManyProposals);
        }
        self.proposers.entry(proposal.recipient).or_default().insert(proposer.key);
        self.edit_account(proposer.key).proposals.push(proposal);
        Ok(())
    }

    /// Removes every proposal. One in old records may have been withdrawn, declined or replaced since.
    pub(crate) fn remove_all_proposals(&mut self) {
        for (recipient, proposers) in self.proposers.clone() {
            proposers.into_iter().for_each(|proposer| self.remove_proposal(proposer, recipient));
        }
    }

    /// Removes the proposals of `proposer` from the index, before a record replaces its account.
    pub(crate) fn unindex_proposals(&mut self, proposer: &NodeKey) {
        for proposal in self.accounts.get(proposer).into_iter().flat_map(|it| &it.proposals) {
            remove_from_index(&mut self.proposers, &proposal.recipient, proposer);
        }
    }

    fn remove_proposal(&mut self, proposer: NodeKey, recipient: NodeKey) {
        let Some(proposers) = self.proposers.get_mut(&recipient) else { return };
        proposers.remove(&proposer);
        self.answers.remove(&[proposer, recipient]);
        if proposers.is_empty() {
            self.proposers.remove(&recipient);
        }
        self.edit_account(proposer).proposals.retain(|proposal| proposal.recipient != recipient);
    }
}

fn certify_agreement(
    agreement: &Agreement,
    identity: &Identity,
) -> Result<Certificate, ActionError> {
    let digest = agreement.opening.to_digest();
    for (party, signature) in agreement.opening.parties.iter().zip(&agreement.signatures) {
        if !party.key.verify(&digest, signature) {
            return Err(ActionError::InvalidSignature);
        }
    }
    Ok(Certificate::sign_provisioned(identity, agreement.clone()))
}
