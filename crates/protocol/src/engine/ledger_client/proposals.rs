//! Proposes channels, and answers the proposals of others.

use meshpay_base::NodeKind;

use super::LedgerClient;
use crate::amount::Amount;
use crate::engine::Services;
use crate::engine::channel_set::ChannelSet;
use crate::keys::NodeKey;
use crate::ledger::{Action, ProposalRefusal};
use crate::limits::{MAX_AUTOMATIC_CHANNEL_COUNT, MAX_CHANNEL_COUNT};
use crate::state::{Opening, Party};
use crate::view::{ProposalView, Refusal};

/// The opening of the next channel with `peer`.
pub(in crate::engine) fn make_opening(
    services: &Services,
    channels: &ChannelSet,
    ledger_key: Option<NodeKey>,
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
    // The ledger does not count the channels that another ledger certified.
    let previous = channels
        .iter_with(peer.to_address())
        .rfind(|it| ledger_key.is_none_or(|key| it.get_listing().certificate.signer == key));
    let opening = Opening::new(
        Party { key: services.identity.key(), kind: services.config.kind, deposit },
        Party { key: peer, kind: peer_kind, deposit: peer_deposit },
        previous.map_or(0, |channel| channel.copy.opening.generation + 1),
    );
    if let Some(channel) = channels.get(opening.to_channel_id()) {
        return Err(Refusal::ChannelIdTaken(channel.id));
    }
    if opening.is_valid() && opening.sum_deposits() > Amount::ZERO {
        Ok(opening)
    } else {
        Err(Refusal::InvalidDeposits)
    }
}

pub(in crate::engine) fn sign_opening(services: &Services, opening: Opening) -> Action {
    Action::Open { signature: services.identity.sign(&opening.to_digest()), opening }
}

/// Returns how many more channels the node may accept by itself.
pub(in crate::engine) fn count_automatic_slots(channels: &ChannelSet) -> usize {
    let unclosed_count = channels.iter().filter(|channel| !channel.is_closed()).count();
    // Closed channels stay in the list, so its last entries are left to the user.
    (MAX_CHANNEL_COUNT - MAX_AUTOMATIC_CHANNEL_COUNT)
        .saturating_sub(channels.iter().len())
        .min(MAX_AUTOMATIC_CHANNEL_COUNT.saturating_sub(unclosed_count))
}

impl LedgerClient {
    pub fn iter_proposals(&self, own_key: NodeKey) -> impl Iterator<Item = ProposalView> {
        self.proposals.iter().filter_map(move |proposal| ProposalView::describe(proposal, own_key))
    }

    /// Agrees to the unanswered proposals that cost this node nothing, or says why it does not. One that
    /// crosses an own proposal is answered with both deposits, if that meets the terms of both.
    pub fn answer_proposals(&self, services: &Services, channels: &ChannelSet) -> Vec<Action> {
        let own_key = services.identity.key();
        let mut free_count = count_automatic_slots(channels);
        let (outgoing, incoming): (Vec<_>, Vec<_>) = self
            .iter_proposals(own_key)
            .filter(|it| it.refusal.is_none())
            .partition(|it| it.is_outgoing);
        let answers =
            incoming.into_iter().filter_map(|ProposalView { id, peer, opening, .. }| {
                let side = opening.find_side(&own_key)?;
                if opening.parties[side].kind != services.config.kind {
                    return Some(Action::Refuse {
                        channel: id,
                        refusal: ProposalRefusal::WrongKind,
                    });
                }
                let crossing = outgoing.iter().find(|it| it.peer.key == peer.key);
                let answer = opening.to_answer(side, crossing.map(|it| &it.opening));
                let opening = answer.filter(Opening::is_valid)?;
                if crossing.is_none() {
                    if free_count == 0 {
                        return Some(Action::Refuse {
                            channel: id,
                            refusal: ProposalRefusal::ChannelLimit,
                        });
                    }
                    free_count -= 1;
                }
                Some(Action::Answer {
                    signature: services.identity.sign(&opening.to_digest()),
                    opening,
                })
            });
        answers.collect()
    }
}
