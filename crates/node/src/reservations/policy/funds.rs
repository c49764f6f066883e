//! The wallet's money as the policy sees it, and which reservations are the policy's.

use meshpay_base::Timestamp;
use meshpay_protocol::{Amount, NodeKey, ReservationId, ReservationPhase, ReservationView};

/// Why the policy opened a reservation. It is part of the id, and so outlasts a lost disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// A purchase or an advert.
    Learned = 0,
    /// The preparation for an outage.
    Prepared = 1,
}

impl Origin {
    fn get_id_prefix(self) -> [u8; 3] {
        [0xa0, 0x70, self as u8]
    }

    /// Marks the random `id` with this origin.
    pub fn tag_id(self, mut id: ReservationId) -> ReservationId {
        let prefix = self.get_id_prefix();
        id.0[..prefix.len()].copy_from_slice(&prefix);
        id
    }

    /// `None` if the user opened the reservation `id`.
    pub fn from_id(id: ReservationId) -> Option<Self> {
        [Self::Learned, Self::Prepared].into_iter().find(|it| id.0.starts_with(&it.get_id_prefix()))
    }
}

/// Whether a wallet chose the reservation `id` by itself, and closes it when it needs the money.
pub fn is_automatic_reservation(id: ReservationId) -> bool {
    Origin::from_id(id).is_some()
}

pub(crate) fn is_prepared_reservation(id: ReservationId) -> bool {
    Origin::from_id(id) == Some(Origin::Prepared)
}

/// The wallet's money at one time.
#[derive(Clone, Debug)]
pub(crate) struct Funds {
    pub time: Timestamp,
    /// What the wallet's channels can send.
    pub balance: Amount,
    /// The part of `balance` in the channel with each peer.
    pub channel_balances: Vec<(NodeKey, Amount)>,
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

    pub fn iter_at(&self, payee: NodeKey) -> impl Iterator<Item = &ReservationView> {
        self.reservations.iter().filter(move |view| view.peer == payee)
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
        ReservationPhase::Opening => view.capacity,
        _ => view.get_available(),
    }
}

/// The capacity that `view` has left, without the relays' fees for it.
pub(super) fn get_unspent(view: &ReservationView) -> Amount {
    view.capacity.saturating_sub(view.paid)
}
