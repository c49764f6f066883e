//! What a node owns, and what of it can be paid now. The balance and the quote read the same three
//! sources as a payment: its vouchers, the reservations that it would close, and the router.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind, Now};
use meshpay_mesh::PathEstimate;
use meshpay_protocol::limits::MAX_PART_COUNT;
use meshpay_protocol::{Amount, ChannelPhase, ChannelView, NodeKey, Store};

use crate::api::ReservedFunds;
use crate::node::Node;

/// A node's money. [`Self::sum_owned`] counts each cent once.
#[derive(Clone, Debug)]
pub struct Funds {
    owned: Amount,
    /// Whether an answer of the ledger or of another node may still correct [`Self::sum_owned`].
    pub is_owned_estimated: bool,
    /// The node's balances in channels that are not closed, without open locks.
    pub balance: Amount,
    /// The part of `balance` that is in closing or disputed channels.
    pub closing: Amount,
    /// The part of `balance` that is in other channels whose peer is not in reach.
    pub out_of_reach: Amount,
    /// The part of `out_of_reach` that is in channels that have not resumed.
    pub unconfirmed: Amount,
    /// The open locks that the node offered, those that are pending at the ledger too.
    pub locked: Amount,
    /// The node's own money in open locks: `locked` without its saved payments, and with the
    /// incoming locks that it has paid onward as a relay.
    pub unsettled: Amount,
    pub reserved: ReservedFunds,
    /// The part of `reserved.own` that the wallet takes back by itself when a payment needs it.
    pub releasable: Amount,
    /// The ledger account's balance at the last sync, less the deposits since.
    pub account: Amount,
    /// The deposits of the node's own proposals. They are still in `account`.
    pub proposed: Amount,
    /// The most that one payment can deliver over the channels in reach, after their peers' fees.
    pub max_sendable: Amount,
    /// The same, if the payment takes back `releasable`.
    pub max_payable: Amount,
    /// The most that one payment can bring over the channels in reach.
    pub max_receivable: Amount,
    /// The peers' balances in all channels that are not closing, in reach or not.
    pub room: Amount,
    /// The peers of the channels that are not closed, and the payees of open reservations.
    pub peers: Vec<PeerFunds>,
    /// The channel peers that must answer since the boot before reservations through them pay (V3).
    pub voucher_waits: Vec<Address>,
}

/// The money that depends on one other node.
#[derive(Clone, Copy, Debug)]
pub struct PeerFunds {
    pub key: NodeKey,
    /// Absent without a channel.
    pub kind: Option<NodeKind>,
    pub is_in_reach: bool,
    /// The time since this boot last heard of the peer, if it has.
    pub silence: Option<Duration>,
    /// This node's balance in the channel.
    pub balance: Amount,
    /// The most that one payment to the peer can take from reservations.
    pub reserved: Amount,
    /// The part of [`Funds::releasable`] that is reserved at the peer.
    pub releasable: Amount,
    /// Whether the peer has restarted, and takes no voucher on some reservation yet (V3).
    pub is_suspended: bool,
}

impl Funds {
    /// Everything that the node owns. Only a saved, received or relayed payment changes it.
    pub fn sum_owned(&self) -> Amount {
        self.owned
    }
}

/// Whether `channel` takes new locks, now or after its resume.
pub(crate) fn is_usable(channel: &ChannelView) -> bool {
    matches!(channel.phase, ChannelPhase::Open | ChannelPhase::Resuming)
}

impl Node {
    fn describe_peer(&self, now: Instant, key: NodeKey) -> PeerFunds {
        let silence = match self.mesh.estimate_path(now, key.to_address(), None) {
            PathEstimate::Live { hop_count: 0, .. } => Some(Duration::ZERO),
            _ => self.mesh.get_contact_age(now, key.to_address()),
        };
        let silence =
            silence.into_iter().chain(self.contacts.get_silence(now, key.to_address())).min();
        let is_in_reach = self.contacts.is_in_reach(&self.mesh, now, key.to_address());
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
        (!views.any(|view| self.contacts.is_suspended(now, &view))).then_some(fee)
    }

    /// A channel peer that is out of reach, if the other channels hold less than `amount`.
    pub(crate) fn find_missing_peer(&self, now: Instant, mut amount: Amount) -> Option<Address> {
        let mut missing = None;
        for channel in
            self.engine.iter_channels().filter(|it| is_usable(it) && it.own_balance.0 > 0)
        {
            let peer = channel.peer.to_address();
            match self.contacts.is_in_reach(&self.mesh, now, peer) {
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
            peer.is_suspended |= self.contacts.is_suspended(now, &view);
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
        for (payee, amount) in self.get_release_estimator().list_releasable_funds(now) {
            releasable.0 += amount.0;
            peers.entry(payee).and_modify(|peer| peer.releasable.0 += amount.0);
        }
        let sum_balances = |filter: &dyn Fn(&ChannelView) -> bool| -> Amount {
            channels.iter().filter(|it| filter(it)).map(|it| it.own_balance).sum()
        };
        let usable = channels.iter().filter(|it| is_usable(it) && peers[&it.peer].is_in_reach);

        let mut inbound = Vec::from_iter(usable.clone().map(|it| it.peer_balance));
        inbound.sort_unstable();
        let mut outbound =
            BTreeMap::from_iter(usable.map(|it| (it.peer.to_address(), it.own_balance)));
        let max_sendable = self.pathfinder.router.estimate_max_sendable(now.monotonic, &outbound);
        let total = [sum_balances(&|it| is_usable(it)), releasable].into_iter().sum();
        for ([sender, receiver], amount) in
            self.get_release_estimator().predict_release(now, total, Amount::ZERO)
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
            closing: sum_balances(&|it| !is_usable(it)),
            out_of_reach: sum_balances(&|it| is_usable(it) && !peers[&it.peer].is_in_reach),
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
            room: channels.iter().filter(|it| is_usable(it)).map(|it| it.peer_balance).sum(),
            voucher_waits: self.engine.list_voucher_waits(),
            peers: peers.into_values().collect(),
        }
    }
}
