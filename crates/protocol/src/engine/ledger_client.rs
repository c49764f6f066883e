//! Opening and closing channels, and keeping the channel list complete (L3 to L6, S9).

use std::sync::Arc;

use meshpay_base::{Address, NodeKind};

use super::outbox::Key;
use super::{Context, Effect, Engine, Outgoing, Topic};
use crate::amount::Amount;
use crate::channel::{Channel, CloseIntent, Resolution};
use crate::keys::NodeKey;
use crate::ledger::{
    AccountView, Certificate, ChannelList, LedgerStatus, ListedChannel, Signed, VisitNonce,
};
use crate::limits::{MAX_AUTOMATIC_CHANNEL_COUNT, MAX_CHANNEL_COUNT, OFF_LEDGER_MARGIN};
use crate::lock::ChannelId;
use crate::message::Message;
use crate::records::Activity;
use crate::state::{Opening, Party};
use crate::store::StoreError;
use crate::view::Refusal;

/// Why the ledger's answer was not applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ViewError {
    /// The answer is signed by a key other than the one in the channel list.
    #[error("the answer is signed by ledger {found}, but this node's ledger is {expected}")]
    OtherLedger { found: NodeKey, expected: NodeKey },
    /// The signature is invalid, or the answer is for another account or visit.
    #[error("the answer has an invalid signature or belongs to another request")]
    Invalid,
    /// The engine must be dropped.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Engine {
    /// The opening of the next channel with `peer`, for [`prepare_visit`](Self::prepare_visit).
    pub fn make_opening(
        &self,
        (peer, peer_kind): (NodeKey, NodeKind),
        deposit: Amount,
        peer_deposit: Amount,
    ) -> Result<Opening, Refusal> {
        let newest = self.get_newest_channel(peer.to_address());
        if let Some(channel) =
            newest.filter(|channel| !channel.is_closed() || channel.peer().key != peer)
        {
            return Err(Refusal::ChannelExists(channel.id));
        }
        if self.channels.len() >= MAX_CHANNEL_COUNT {
            return Err(Refusal::LimitReached { subject: "channels", limit: MAX_CHANNEL_COUNT });
        }
        let opening = Opening::new(
            Party { key: self.identity.key(), kind: self.config.kind, deposit },
            Party { key: peer, kind: peer_kind, deposit: peer_deposit },
            newest.map_or(0, |channel| channel.replica.opening.generation + 1),
        );
        if opening.is_valid() && opening.sum_deposits() > Amount::ZERO {
            Ok(opening)
        } else {
            Err(Refusal::InvalidDeposits)
        }
    }

    /// The proposals in `view` that this node agrees to by itself: those that cost it nothing.
    pub fn select_proposals(&self, view: &AccountView) -> Vec<Opening> {
        let is_free = |opening: &&Opening| {
            let Some(side) = opening.find_side(&self.identity.key()) else { return false };
            let peer = opening.parties[side.opposite()];
            self.make_opening((peer.key, peer.kind), Amount::ZERO, peer.deposit).as_ref()
                == Ok(opening)
        };
        let max_count = MAX_AUTOMATIC_CHANNEL_COUNT.saturating_sub(self.channels.len());
        view.proposals.iter().filter(is_free).take(max_count).cloned().collect()
    }

    /// Starts a cooperative close of channel `id`, or with `force` a unilateral one.
    pub fn close_channel(&mut self, id: ChannelId, force: bool) -> Result<(), Refusal> {
        if !self.channels.contains_key(&id) {
            return Err(Refusal::UnknownChannel(id));
        }
        let channel = self.touch(id);
        let intent = if force { CloseIntent::Unilateral } else { CloseIntent::Cooperative };
        channel.close_intent = channel.close_intent.max(intent);
        channel.is_dirty = true;
        if force {
            self.outbox.push(Effect::LedgerVisitNeeded);
        }
        Ok(())
    }

    /// Applies the ledger's answer to the visit with `nonce`.
    pub fn handle_account_view(
        &mut self,
        context: Context<'_>,
        nonce: VisitNonce,
        signed: &Signed<AccountView>,
    ) -> Result<(), ViewError> {
        let view = &signed.body;
        if let Some(expected) = self.ledger.key.filter(|key| *key != signed.signer) {
            return Err(ViewError::OtherLedger { found: signed.signer, expected });
        }
        if (view.account, view.nonce) != (self.identity.key(), nonce) || !signed.verify() {
            return Err(ViewError::Invalid);
        }
        let was_synchronized = std::mem::replace(&mut self.ledger.is_synchronized, true);
        self.ledger.key = Some(signed.signer);
        self.ledger.time = self.ledger.time.max(view.time);
        self.ledger.account_balance = view.balance;
        let mut changed = Vec::new();
        for listing in &view.channels {
            changed.extend(self.update_listing(context, listing)?);
        }
        self.store_channel_list();
        for id in &changed {
            self.review_own_locks(context, *id)?;
        }
        if !changed.is_empty() || !was_synchronized {
            self.review_relayed_locks();
        }
        self.close_expiring_channels();
        self.finish_visit(view);
        Ok(())
    }

    /// Takes over the ledger's `listing`. Returns the channel if it is new or changed.
    fn update_listing(
        &mut self,
        context: Context<'_>,
        listing: &ListedChannel,
    ) -> Result<Option<ChannelId>, StoreError> {
        let id = listing.certificate.body.opening.to_channel_id();
        match self.channels.get(&id) {
            Some(channel) if channel.listing.status == listing.status => return Ok(None),
            Some(channel) => {
                self.outbox.push(Effect::ChannelChanged(channel.peer_address));
                self.touch(id).listing = Arc::new(listing.clone());
                self.record_payout(context, id)?;
            }
            None => {
                self.load_channel(context, listing.clone())?;
            }
        }
        Ok(Some(id))
    }

    /// Adds to the history what the ledger has paid of channel `id` since the last such entry. The
    /// store keeps the sum, because the channel list may be older or newer than the history.
    pub(super) fn record_payout(
        &mut self,
        context: Context<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        let channel = &self.channels[&id];
        let LedgerStatus::Closed(outcome) = &channel.listing.status else { return Ok(()) };
        let (total, peer) = (outcome.payouts[channel.replica.side], channel.peer().key);
        let paid_by_ledger = channel.iter_locks(channel.peer_side()).filter(|known| {
            known.proof.is_some() && channel.peer_state().get_open_lock(known.index).is_some()
        });
        let fees: Amount =
            paid_by_ledger.filter_map(|known| Some(known.lock.route.first()?.fee)).sum();
        let recorded = self.outbox.get(context.store, Key::Payout(id))?;
        if recorded >= Some((total, fees)) {
            return Ok(());
        }
        self.outbox.put(Key::Payout(id), &(total, fees));
        let (recorded_total, recorded_fees) = recorded.unwrap_or_default();
        if fees > recorded_fees {
            self.append_history(
                context,
                Activity::FeeEarned { fee: fees.saturating_sub(recorded_fees) },
            );
        }
        let payout = total.saturating_sub(recorded_total);
        self.append_history(context, Activity::ChannelPaidOut { channel: id, peer, payout });
        Ok(())
    }

    /// Closes each channel with a lock that nears its claim expiry, by the ledger's time (L4). A
    /// lock that this node is releasing puts none of its money at stake.
    fn close_expiring_channels(&mut self) {
        let horizon = self.ledger.time + OFF_LEDGER_MARGIN;
        let is_expiring = |channel: &&Channel| {
            let incoming = channel.iter_locks(channel.peer_side()).filter(|known| {
                let is_released =
                    matches!(channel.get_resolution(known.index), Some(Resolution::Release(_)));
                !is_released && !channel.is_resolution_countersigned(known.index)
            });
            let mut locks = incoming.map(|known| known.lock).chain(channel.iter_unresolved_locks());
            !channel.is_frozen() && locks.any(|lock| lock.get_claim_expiry() <= horizon)
        };
        let ids: Vec<_> =
            self.channels.values().filter(is_expiring).map(|channel| channel.id).collect();
        for id in ids {
            self.close_channel(id, true).expect("the channel is known");
        }
    }

    fn store_channel_list(&mut self) {
        self.outbox.put_channel_list(ChannelList {
            ledger_key: self.ledger.key,
            ledger_time: self.ledger.time,
            account_balance: self.ledger.account_balance,
            channels: self.channels.values().map(|channel| (*channel.listing).clone()).collect(),
        });
    }

    /// Asks `peer` for its channels with this node, as long as a lock waits for the answer.
    pub(super) fn send_channel_query(&mut self, peer: Address) -> bool {
        let is_needed = self.queried_peers.contains(&peer);
        if is_needed {
            self.push_channel_query(peer, Some(Topic::ChannelQuery(peer)));
        }
        is_needed
    }

    pub(super) fn push_channel_query(&mut self, peer: Address, topic: Option<Topic>) {
        let query = Outgoing { topic, ..Outgoing::new(peer, None, Message::ChannelQuery) };
        self.outbox.push(Effect::Send(Box::new(query)));
    }

    pub(super) fn handle_channel_query(&mut self, sender: NodeKey) {
        let channel = self.get_newest_channel(sender.to_address());
        if let Some(channel) =
            channel.filter(|channel| channel.peer().key == sender && !channel.is_frozen())
        {
            let certificate = Box::new(channel.listing.certificate.clone());
            self.send_to(sender, &[], Message::Certificate(certificate), None);
        }
    }

    /// Adds a channel that the channel list lacks, on the ledger's and this node's own signature.
    pub(super) fn handle_certificate(
        &mut self,
        context: Context<'_>,
        certificate: Certificate,
    ) -> Result<(), StoreError> {
        let (opening, own_key) = (&certificate.body.opening, self.identity.key());
        if self.channels.contains_key(&opening.to_channel_id()) {
            return Ok(());
        }
        let is_genuine = Some(certificate.signer) == self.ledger.key
            && certificate.verify()
            && opening.find_side(&own_key).is_some_and(|side| {
                own_key.verify(&opening.to_digest(), &certificate.body.signatures[side])
            });
        if !is_genuine {
            self.rejected_message_count += 1;
            return Ok(());
        }
        let id =
            self.load_channel(context, ListedChannel { certificate, status: LedgerStatus::Open })?;
        self.store_channel_list();
        self.outbox.push(Effect::LedgerVisitNeeded);
        self.review_own_locks(context, id)?;
        self.review_relayed_locks();
        Ok(())
    }
}
