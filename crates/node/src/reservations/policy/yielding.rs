//! Chooses the other wallets' reservations whose close a relay or a vendor asks for, because payments
//! along live routes lack their funds. Only automatic reservations are chosen.

use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::{
    Amount, ChannelId, ChannelView, Engine, ReservationId, ReservationPhase, ReservationView,
};

use super::funds::{get_unspent, is_automatic_reservation};
use super::vendor::Inbound;
use crate::fifo_map::FifoMap;

/// A vendor keeps room for this many typical sales, since its customers may be asleep for hours.
const VENDOR_ROOM_SALE_COUNT: u64 = 40;
/// A relay asks for no close while its balance covers this many of the funding locks that it forwards.
const RELAY_ROOM_LOCK_COUNT: u64 = 8;
/// The time between two rounds of requests on one channel, and between the first two requests for one
/// reservation. That doubles with each further one, since its funder sleeps or has declined.
const CHANNEL_INTERVAL: Duration = Duration::from_secs(30);
const RESERVATION_INTERVAL: Duration = Duration::from_secs(1800);
const MAX_DOUBLING_COUNT: u8 = 4;
/// The most requests of one round.
const MAX_REQUEST_COUNT: usize = 16;

/// The requests that this node has sent as a relay.
#[derive(Debug, Default)]
pub(super) struct RelayYields {
    channel_times: FifoMap<ChannelId, Instant, 64>,
    /// When the next request for each reservation is due, and how often its interval has doubled.
    retries: FifoMap<ReservationId, (Instant, u8), 4096>,
}

impl RelayYields {
    /// Whether funding locks hold more of `channel` than payments can use, and a round is due.
    pub fn is_due(&self, now: Instant, channel: &ChannelView) -> bool {
        channel.own_balance < channel.funding.outgoing_amount
            && self
                .channel_times
                .get(&channel.id)
                .is_none_or(|time| now >= *time + CHANNEL_INTERVAL)
    }

    /// Chooses reservations whose close would leave payments more of `channel` than funding locks hold,
    /// or else [`RELAY_ROOM_LOCK_COUNT`] times the mean lock.
    pub fn choose_reservations(
        &mut self,
        engine: &Engine,
        now: Instant,
        channel: &ChannelView,
    ) -> Vec<ReservationId> {
        self.channel_times.insert(channel.id, now);
        let locks = engine.list_forwarded_reservations(channel.id);
        let mean_cents = locks.iter().map(|it| it.1).sum::<Amount>().0 / locks.len().max(1) as u64;
        let room = Amount(mean_cents.saturating_mul(RELAY_ROOM_LOCK_COUNT));
        let excess = channel.funding.outgoing_amount.min(room).saturating_sub(channel.own_balance);
        self.choose_due_reservations(now, locks, excess)
    }

    /// Chooses `excess` among those of `locks` for which a request is due, and counts the requests as sent.
    pub fn choose_due_reservations(
        &mut self,
        now: Instant,
        mut locks: Vec<(ReservationId, Amount)>,
        excess: Amount,
    ) -> Vec<ReservationId> {
        locks.retain(|(id, _)| self.retries.get(id).is_none_or(|(due_at, _)| now >= *due_at));
        let ids = choose_least_useful(locks, excess);
        for id in &ids {
            let doubling_count =
                self.retries.get(id).map_or(0, |it| MAX_DOUBLING_COUNT.min(it.1 + 1));
            self.retries
                .insert(*id, (now + RESERVATION_INTERVAL * (1 << doubling_count), doubling_count));
        }
        ids
    }
}

/// Chooses the reservations at this vendor whose close restores its room for sales of `sale_amount`.
pub(super) fn choose_vendor_yields(
    engine: &Engine,
    inbound: &Inbound,
    sale_amount: Amount,
) -> Vec<ReservationId> {
    let balance: Amount = inbound.iter_kiosk_channels().map(|channel| channel.balance).sum();
    let reserved: Amount = inbound.iter_kiosk_channels().map(|channel| channel.reserved).sum();
    let needed = Amount(sale_amount.0.saturating_mul(VENDOR_ROOM_SALE_COUNT));
    let missing = needed.min(balance.saturating_add(reserved)).saturating_sub(balance);
    if missing == Amount::ZERO || reserved < balance {
        return Vec::new();
    }
    let views = engine.iter_incoming_reservations().filter(|view| !view.is_routable);
    let (open, closing): (Vec<ReservationView>, _) =
        views.partition(|view| view.phase == ReservationPhase::Open);
    // Some funders never answer, so only half of the requested money counts.
    let returning = Amount(closing.iter().map(get_unspent).sum::<Amount>().0 / 2);
    let locks = open.iter().map(|view| (view.id, get_unspent(view))).collect();
    choose_least_useful(locks, missing.saturating_sub(returning))
}

/// Takes automatic reservations of `locks` until they hold `amount`: the lowest priority first, and
/// then the largest, since each close costs the same messages.
fn choose_least_useful(
    mut locks: Vec<(ReservationId, Amount)>,
    amount: Amount,
) -> Vec<ReservationId> {
    locks.retain(|(id, _)| is_automatic_reservation(*id));
    locks.sort_by_key(|(id, held)| (id.get_priority(), std::cmp::Reverse(*held)));
    let mut missing = amount;
    let chosen = locks.into_iter().map_while(|(id, held)| {
        let is_needed = missing > Amount::ZERO;
        missing = missing.saturating_sub(held);
        is_needed.then_some(id)
    });
    chosen.take(MAX_REQUEST_COUNT).collect()
}
