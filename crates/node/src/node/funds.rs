//! What a node owns, and what of it can be paid now. The balance and the quote read the same three
//! sources as a payment: its vouchers, the reservations that it would close, and the router.

use std::collections::BTreeMap;

use meshpay_base::{Address, Instant, Now};

use meshpay_protocol::limits::MAX_PART_COUNT;
use meshpay_protocol::{Amount, ChannelPhase, ChannelView, NodeKey, Store};

use crate::api::{Funds, PeerFunds, ReservedFunds};
use crate::node::Node;

impl Node {
    fn describe_peer(&self, now: Instant, key: NodeKey) -> PeerFunds {
        let view = self.get_peer_view(now);
        let (is_in_reach, silence) =
            (view.is_in_reach(key.to_address()), view.get_silence(key.to_address()));
        PeerFunds {
            key,
            kind: None,
            is_in_reach,
            silence,
            balance: Amount::ZERO,
            reserved: Amount::ZERO,
            releasable: Amount::ZERO,
            is_suspended: false,
        }
    }

    /// The fee of paying `amount` to `payee` from reservations, if they cover it and the payee takes them.
    pub(crate) fn quote_voucher(
        &self,
        now: Instant,
        payee: NodeKey,
        amount: Amount,
    ) -> Option<Amount> {
        let mut views = self.engine.iter_reservations().filter(|view| view.peer == payee);
        let fee = self.engine.quote_voucher(payee, amount)?;
        (!views.any(|view| self.get_peer_view(now).is_suspended(&view))).then_some(fee)
    }

    /// A channel peer that is out of reach, if the other channels hold less than `amount`.
    pub(crate) fn find_missing_peer(&self, now: Instant, mut amount: Amount) -> Option<Address> {
        let mut missing = None;
        for channel in
            self.engine.iter_channels().filter(|it| it.is_usable() && it.own_balance.0 > 0)
        {
            let peer = channel.peer.to_address();
            match self.get_peer_view(now).is_in_reach(peer) {
                true => amount = amount.saturating_sub(channel.own_balance),
                false => missing = Some(peer),
            }
            if amount == Amount::ZERO {
                return None;
            }
        }
        missing
    }

    fn list_peers(&self, now: Instant, channels: &[ChannelView]) -> BTreeMap<NodeKey, PeerFunds> {
        let mut peers = BTreeMap::new();
        for channel in channels {
            let mut peer = self.describe_peer(now, channel.peer);
            (peer.kind, peer.balance) = (Some(channel.peer_kind), channel.own_balance);
            peer.is_in_reach &= channel.phase != ChannelPhase::Resuming;
            peers.insert(peer.key, peer);
        }
        for view in self.engine.iter_reservations().filter(|it| it.get_available() > Amount::ZERO) {
            let peer = peers.entry(view.peer).or_insert_with(|| self.describe_peer(now, view.peer));
            peer.is_suspended |= self.get_peer_view(now).is_suspended(&view);
            if peer.reserved == Amount::ZERO {
                peer.reserved = self.engine.get_voucher_limit(view.peer);
            }
        }
        peers
    }

    pub(crate) fn compute_funds(&self, now: Now, store: &dyn Store) -> Funds {
        let channels = Vec::from_iter(self.engine.iter_funded_channels());
        let mut peers = self.list_peers(now.monotonic, &channels);
        let mut releasable = Amount::ZERO;
        for (payee, amount) in self.get_release_estimator(now).list_releasable_funds(now) {
            releasable.0 += amount.0;
            peers.entry(payee).and_modify(|peer| peer.releasable.0 += amount.0);
        }
        let sum_balances = |filter: &dyn Fn(&ChannelView) -> bool| -> Amount {
            channels.iter().filter(|it| filter(it)).map(|it| it.own_balance).sum()
        };
        let usable = channels.iter().filter(|it| it.is_usable() && peers[&it.peer].is_in_reach);

        let mut inbound = Vec::from_iter(usable.clone().map(|it| it.peer_balance));
        inbound.sort_unstable();
        let mut outbound =
            BTreeMap::from_iter(usable.map(|it| (it.peer.to_address(), it.own_balance)));
        let max_sendable = self.pathfinder.router.estimate_max_sendable(now.monotonic, &outbound);
        let total = [sum_balances(&|it| it.is_usable()), releasable].into_iter().sum();
        for ([sender, receiver], amount) in
            self.get_release_estimator(now).predict_release(now, total, Amount::ZERO)
        {
            if sender == self.key.to_address() {
                outbound.entry(receiver).and_modify(|balance| balance.0 += amount.0);
            }
        }

        let holdings = self.engine.compute_holdings(store);
        let proposals = (self.engine.iter_proposals())
            .filter(|it| it.is_outgoing && self.engine.get_channel(it.id).is_none());
        Funds {
            owned: holdings.sum_owned(),
            is_owned_estimated: self.engine.is_account_stale()
                || holdings.has_unverified_reservation
                || self.engine.has_unverified_balance(),
            balance: holdings.balance,
            closing: sum_balances(&|it| !it.is_usable()),
            out_of_reach: sum_balances(&|it| it.is_usable() && !peers[&it.peer].is_in_reach),
            unconfirmed: sum_balances(&|it| it.phase == ChannelPhase::Resuming),
            locked: holdings.locked,
            unsettled: holdings.unsettled,
            reserved: ReservedFunds {
                own: holdings.reserved,
                opening: holdings.opening,
                relayed: holdings.relayed,
                receivable: (self.engine.iter_incoming_reservations())
                    .map(|it| it.get_available())
                    .sum(),
                unredeemed: holdings.unredeemed,
            },
            releasable,
            account: holdings.account,
            proposed: proposals.map(|proposal| proposal.own_deposit).sum(),
            max_sendable,
            max_payable: self.pathfinder.router.estimate_max_sendable(now.monotonic, &outbound),
            max_receivable: inbound.iter().rev().take(MAX_PART_COUNT).copied().sum(),
            room: channels.iter().filter(|it| it.is_usable()).map(|it| it.peer_balance).sum(),
            voucher_waits: self.engine.list_voucher_waits(),
            peers: peers.into_values().collect(),
        }
    }
}
