//! The wallet's money as the policy sees it, and which reservations are the policy's.

use meshpay_base::Timestamp;
use meshpay_protocol::{Amount, NodeKey, ReservationId, ReservationPhase, ReservationView};

/// Whether a wallet chose the reservation `id` by itself, and closes it when it needs the money.
pub fn is_automatic_reservation(id: ReservationId) -> bool {
    id.get_tag().is_some()
}

pub(crate) fn is_prepared_reservation(id: ReservationId) -> bool {
    id.get_tag().is_some_and(|tag| tag.is_prepared)
}

/// The wallet's money at one time.
#[derive(Clone, Debug)]
pub(crate) struct Funds {
    pub time: Timestamp,
    /// What the wallet's channels can send.
    pub balance: Amount,
    /// The part of `balance` in the channel with each peer.
    pub channel_balances: Vec<(NodeKey, Amount)>,
    /// The kiosks among those peers.
    pub kiosk_peers: Vec<NodeKey>,
    /// What each private channel can send to its peer. It is no part of `balance`.
    pub private_balances: Vec<(NodeKey, Amount)>,
    /// What the funding locks on its channels hold, those that it relays too.
    pub offered: Amount,
    /// The reservations that this node funds, from the search for a route to the end of the lock
    /// or the close of its channel.
    pub reservations: Vec<ReservationView>,
}

impl Funds {
    /// The policy's reservations that are opening or open.
    pub fn iter_automatic(&self) -> impl Iterator<Item = &ReservationView> {
        self.reservations.iter().filter(|view| {
            is_automatic_reservation(view.id)
                && matches!(view.phase, ReservationPhase::Opening | ReservationPhase::Open)
        })
    }

    /// Returns what the channel with `peer` can send, if there is one.
    pub(super) fn get_channel_balance(&self, peer: NodeKey) -> Amount {
        let balances = self.channel_balances.iter().chain(&self.private_balances);
        balances.filter(|it| it.0 == peer).map(|it| it.1).sum()
    }

    /// Returns the part of `balance` that needs no other phone, or all of it without a kiosk channel.
    pub(super) fn get_live_balance(&self) -> Amount {
        if self.kiosk_peers.is_empty() {
            return self.balance;
        }
        let balances = self.channel_balances.iter();
        balances.filter(|it| self.kiosk_peers.contains(&it.0)).map(|it| it.1).sum()
    }

    /// Iterates over the channel peers that are phones.
    pub(super) fn iter_phone_peers(&self) -> impl Iterator<Item = NodeKey> {
        self.channel_balances.iter().map(|it| it.0).filter(|key| !self.kiosk_peers.contains(key))
    }

    /// The reservations at `peer` that are opening or open, the user's own too.
    pub(super) fn iter_usable(
        &self,
        peer: NodeKey,
        is_hub: bool,
    ) -> impl Iterator<Item = &ReservationView> {
        self.reservations.iter().filter(move |view| {
            (view.peer, view.is_routable) == (peer, is_hub)
                && matches!(view.phase, ReservationPhase::Opening | ReservationPhase::Open)
        })
    }

    fn iter_closing(&self) -> impl Iterator<Item = &ReservationView> {
        self.reservations.iter().filter(|view| view.phase == ReservationPhase::Closing)
    }

    /// The reservations whose money a payment may use: those that are closing, and the policy's.
    pub fn iter_reclaimable(&self) -> impl Iterator<Item = &ReservationView> {
        self.iter_closing().chain(self.iter_automatic())
    }

    /// The wallet's money in channels. A reservation without a committed lock is still part of the
    /// balance.
    pub fn sum_total(&self) -> Amount {
        let locked = self.reservations.iter().map(|view| view.locked.min(get_unspent(view)));
        [self.balance, self.offered.min(locked.sum())].into_iter().sum()
    }
}

pub(super) fn take_percent(amount: Amount, percent: u64) -> Amount {
    Amount(amount.0.saturating_mul(percent) / 100)
}

/// What `view` can pay now or once it is open.
pub(super) fn get_remainder(view: &ReservationView) -> Amount {
    match view.phase {
        ReservationPhase::Opening | ReservationPhase::Open => get_unspent(view),
        _ => Amount::ZERO,
    }
}

/// The capacity that `view` has left, without the relays' fees for it.
pub(super) fn get_unspent(view: &ReservationView) -> Amount {
    view.capacity.saturating_sub(view.paid)
}
