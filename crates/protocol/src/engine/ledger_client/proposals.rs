//! Proposes channels, and answers the proposals of others.

use meshpay_base::NodeKind;

use super::LedgerClient;
use crate::amount::Amount;
use crate::channel::Channel;
use crate::engine::channel_set::ChannelSet;
use crate::engine::recovery::history_verifier::BootIndex;
use crate::engine::{Engine, RequestError, Services};
use crate::keys::NodeKey;
use crate::ledger::{Action, Proposal, ProposalRefusal};
use crate::limits::{MAX_AUTOMATIC_CHANNEL_COUNT, MAX_CHANNEL_COUNT};
use crate::state::{Opening, Party};
use crate::store::{Key, Store, StoreError};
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
        .rfind(|it| ledger_key.is_none_or(|key| it.listing.certificate.signer == key));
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

/// The part of its deposit that the peer has paid or locked. Unredeemed vouchers draw on such locks.
fn compute_possible_gain(channel: &Channel) -> Amount {
    channel.peer().deposit.saturating_sub(channel.peer_state().balance)
}

/// Whether either end may have paid or locked a part of its deposit. A copy that is not resumed may be old,
/// and so is that of a peer which proposes despite a gain.
fn may_hold_payment(channel: &Channel) -> bool {
    let own_deposit = channel.copy.opening.parties[channel.copy.side].deposit;
    !channel.is_resumed
        || compute_possible_gain(channel) > Amount::ZERO
        || channel.own_state().balance < own_deposit
}

impl Engine {
    /// Fails if proposing `opening` may forfeit a gain on a void channel. Any view can make a channel void,
    /// so call it again after each one that precedes the proposal's sync.
    pub fn check_proposal(&self, store: &dyn Store, opening: &Opening) -> Result<(), RequestError> {
        let own_key = self.services.identity.key();
        opening.parties.iter().filter(|party| party.key != own_key).try_for_each(|peer| {
            self.ledger_client.check_void_channels(&self.services, &self.channels, store, peer.key)
        })
    }
}

impl LedgerClient {
    /// Fails if a new channel with `peer` would forfeit what `peer` has paid on a void one, or may have
    /// paid since an old copy of it.
    fn check_void_channels(
        &self,
        services: &Services,
        channels: &ChannelSet,
        store: &dyn Store,
        peer: NodeKey,
    ) -> Result<(), RequestError> {
        for channel in channels.iter_fundable(self.key).filter(|it| it.peer().key == peer) {
            let (id, peer_deposit) = (channel.id, channel.peer().deposit);
            let gain = compute_possible_gain(channel);
            if gain > Amount::ZERO {
                return Err(Refusal::VoidChannel { id, gain }.into());
            }
            if peer_deposit > Amount::ZERO && self.is_copy_outdated(services, store, channel)? {
                return Err(Refusal::OutdatedVoidChannel { id, peer_deposit }.into());
            }
        }
        Ok(())
    }

    /// Whether the store shows that its copy of the void `channel` may lack payments. A plain reboot does
    /// not count: a void channel cannot resume, so neither end could propose again.
    fn is_copy_outdated(
        &self,
        services: &Services,
        store: &dyn Store,
        channel: &Channel,
    ) -> Result<bool, StoreError> {
        let (id, outbox) = (channel.id, &services.outbox);
        if channel.is_resumed {
            return Ok(false);
        }
        let restored_boot = outbox.get::<BootIndex>(store, Key::RestoredBoot(self.copy_nonce))?;
        let loss_boot = restored_boot.max(services.history_verifier.get_loss_boot());
        let metadata = services.get_channel_metadata(id);
        let (payout, _) = metadata.recorded_payout.unwrap_or_default();
        Ok(metadata.resumed_boot < loss_boot
            || payout > channel.copy.opening.parties[channel.copy.side].deposit
            || channel.copy.state.version == 0 && !metadata.is_known_since_opening)
    }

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
        let own_key = services.identity.key();
        let unclosed_count = channels.iter().filter(|channel| !channel.is_closed()).count();
        // Closed channels stay in the list, so its last entries are left to the user.
        let mut free_count = (MAX_CHANNEL_COUNT - MAX_AUTOMATIC_CHANNEL_COUNT)
            .saturating_sub(channels.iter().len())
            .min(MAX_AUTOMATIC_CHANNEL_COUNT.saturating_sub(unclosed_count));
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
                let new_id = answer.as_ref().map_or(id, Opening::to_channel_id);
                if channels
                    .iter_fundable(self.key)
                    .any(|it| it.peer().key == peer.key && it.id != new_id && may_hold_payment(it))
                {
                    return Some(Action::Refuse {
                        channel: id,
                        refusal: ProposalRefusal::VoidChannel,
                    });
                }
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
