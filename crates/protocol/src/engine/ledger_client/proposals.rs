//! Proposes channels, and answers the proposals of others.

use meshpay_base::NodeKind;

use super::LedgerClient;
use crate::amount::Amount;
use crate::engine::Services;
use crate::engine::channel_set::ChannelSet;
use crate::keys::NodeKey;
use crate::ledger::{Action, Proposal, ProposalRefusal};
use crate::limits::{MAX_AUTOMATIC_CHANNEL_COUNT, MAX_CHANNEL_COUNT};
use crate::state::{Opening, Party};
use crate::view::{ProposalView, Refusal};

/// The opening of the next channel with `peer`.
pub(in crate::engine) fn make_opening(
    services: &Services,
    channels: &ChannelSet,
    (peer, peer_kind): (NodeKey, NodeKind),
    deposit: Amount,
    peer_deposit: Amount,
) -> Result<Opening, Refusal> {
    let newest = channels.get_newest(peer.to_address());
    if let Some(channel) =
        newest.filter(|channel| !channel.is_closed() || channel.peer().key != peer)
    {
        return Err(Refusal::ChannelExists(channel.id));
    }
    if channels.iter().len() >= MAX_CHANNEL_COUNT {
        return Err(Refusal::LimitReached { subject: "channels", limit: MAX_CHANNEL_COUNT });
    }
    let opening = Opening::new(
        Party { key: services.identity.key(), kind: services.config.kind, deposit },
        Party { key: peer, kind: peer_kind, deposit: peer_deposit },
        newest.map_or(0, |channel| channel.replica.opening.generation + 1),
    );
    if opening.is_valid() && opening.sum_deposits() > Amount::ZERO {
        Ok(opening)
    } else {
        Err(Refusal::InvalidDeposits)
    }
}

pub(in crate::engine) fn sign_opening(services: &Services, opening: Opening) -> Action {
    Action::Open { signature: services.identity.sign(&opening.to_digest()), opening }
}

impl LedgerClient {
    pub fn iter_proposals(&self, own_key: NodeKey) -> impl Iterator<Item = ProposalView> {
        self.proposals.iter().filter_map(move |Proposal { opening, proposer, refusal }| {
            let side = opening.find_side(&own_key)?;
            Some(ProposalView {
                id: opening.to_channel_id(),
                is_outgoing: side == *proposer,
                own_deposit: opening.parties[side].deposit,
                peer: opening.parties[side.opposite()],
                refusal: *refusal,
                opening: opening.clone(),
            })
        })
    }

    /// Agrees to the unanswered proposals that cost this node nothing, or says why it does not. One that
    /// crosses an own proposal is answered with both deposits, if that meets the terms of both.
    pub fn answer_proposals(&self, services: &Services, channels: &ChannelSet) -> Vec<Action> {
        let mut channel_count = channels.iter().len();
        let proposals = self.iter_proposals(services.identity.key());
        let unanswered = proposals.filter(|it| !it.is_outgoing && it.refusal.is_none());
        let answers =
            unanswered.filter_map(|ProposalView { id, own_deposit, peer, opening, .. }| {
                let expected = make_opening(
                    services,
                    channels,
                    (peer.key, peer.kind),
                    own_deposit,
                    peer.deposit,
                );
                let crossing = (self.iter_proposals(services.identity.key()))
                    .find(|it| it.is_outgoing && it.refusal.is_none() && it.peer.key == peer.key);
                let refusal = match (expected, crossing) {
                    (Ok(expected), _) if expected.parties != opening.parties => {
                        ProposalRefusal::WrongKind
                    }
                    (_, Some(own)) => {
                        let is_compatible =
                            own_deposit <= own.own_deposit && own.peer.deposit <= peer.deposit;
                        let merged = make_opening(
                            services,
                            channels,
                            (peer.key, peer.kind),
                            own.own_deposit,
                            peer.deposit,
                        );
                        return merged
                            .ok()
                            .filter(|_| is_compatible)
                            .map(|it| sign_opening(services, it));
                    }
                    _ if own_deposit > Amount::ZERO => return None,
                    _ if channel_count >= MAX_AUTOMATIC_CHANNEL_COUNT => {
                        ProposalRefusal::ChannelLimit
                    }
                    _ => {
                        channel_count += 1;
                        return Some(sign_opening(services, opening));
                    }
                };
                Some(Action::Refuse { channel: id, refusal })
            });
        answers.collect()
    }
}
