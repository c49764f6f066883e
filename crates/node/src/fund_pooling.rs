//! Moves a phone's money into a channel with a kiosk during an outage, through a gateway.
//!
//! Money in a channel between two phones pays a vendor only while the peer's own kiosk channel has funds,
//! and the sum in such channels changes only at the ledger (`journal/decisions/funds-on-late-days.md`).
//! The wallet therefore closes them, and deposits the payout at a kiosk.

use std::collections::BTreeSet;
use std::time::Duration;

use meshpay_base::{Instant, NodeKind};
use meshpay_protocol::{
    Amount, ChannelId, ChannelPhase, ChannelView, Engine, NodeKey, ReservationId,
};

use crate::peers::PeerView;
use crate::reservations::policy::is_automatic_reservation;

/// How often an offline wallet looks for money to move.
const CHECK_INTERVAL: Duration = Duration::from_secs(3600);
/// A close is irreversible, so a shorter loss of the own connection moves no money.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(3600);
/// A smaller amount is not worth a close or a deposit.
const MIN_AMOUNT: Amount = Amount(100);

/// What the wallet asks of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PoolingStep {
    /// Raises the cumulative own deposit of channel `id` to `deposit`.
    Refill { id: ChannelId, deposit: Amount },
    /// Closes the channel cooperatively.
    Close(ChannelId),
}

/// When an offline wallet next asks for a view, if it has money to move.
#[derive(Debug)]
pub(crate) struct PoolingTimer {
    check_at: Instant,
    /// The times of the first and the latest of the consecutive direct syncs that have failed.
    failure_times: Option<(Instant, Instant)>,
}

impl PoolingTimer {
    pub fn start(now: Instant) -> Self {
        Self { check_at: now + CHECK_INTERVAL, failure_times: None }
    }

    pub fn schedule_check(&mut self, now: Instant) {
        self.check_at = now + CHECK_INTERVAL;
    }

    /// Records the result of a direct sync.
    pub fn record_connection(&mut self, now: Instant, is_online: bool) {
        let first_failure_at = self.failure_times.map_or(now, |(first, _)| first);
        self.failure_times = (!is_online).then_some((first_failure_at, now));
    }

    /// Whether the failed direct syncs span [`MIN_OUTAGE_DURATION`].
    pub fn is_outage(&self) -> bool {
        self.failure_times.is_some_and(|(first, latest)| latest - first >= MIN_OUTAGE_DURATION)
    }

    pub fn get_deadline(&self) -> Instant {
        self.check_at
    }
}

/// Returns the steps that are due. The account keeps `kept_amount`. `planned_ids` are the roster's channels.
/// `has_kiosk` returns whether a channel peer has a channel with a kiosk that may be in reach.
pub(crate) fn plan_pooling(
    engine: &Engine,
    kept_amount: Amount,
    planned_ids: &BTreeSet<ChannelId>,
    peers: PeerView,
    has_kiosk: impl Fn(NodeKey) -> bool,
) -> Vec<PoolingStep> {
    let channels = Vec::from_iter(engine.iter_channels());
    let (mut kiosk_channels, phone_channels): (Vec<_>, Vec<_>) = (channels.iter())
        .filter(|channel| channel.is_routable())
        .partition(|channel| channel.peer_kind == NodeKind::Kiosk);
    // Any device can claim to be a kiosk, and open a channel that the wallet accepts by itself.
    kiosk_channels.retain(|it| {
        it.deposits.own > Amount::ZERO
            || planned_ids.contains(&it.id)
            || engine.is_provisioned(it.id)
    });
    // A deposit at an absent kiosk pays nobody, and returns only by a forced close.
    kiosk_channels
        .retain(|it| it.phase == ChannelPhase::Open && peers.has_live_path(it.peer.to_address()));
    let Some(target) = kiosk_channels.iter().max_by_key(|channel| channel.deposits.own) else {
        return Vec::new();
    };
    let spare_amount = engine.get_account().1.saturating_sub(kept_amount);
    // A peer with a kiosk channel keeps that one, since no wallet closes it by this policy.
    let closable_channels = (phone_channels.iter())
        .filter(|it| get_own_funds(it) >= MIN_AMOUNT && has_kiosk(it.peer))
        .filter(|it| {
            it.locks.is_empty()
                && list_funded_reservations(engine, it.id).into_iter().all(is_automatic_reservation)
        });

    let deposit = [target.deposits.own, target.deposits.get_queued_amount(), spare_amount];
    let refill = PoolingStep::Refill { id: target.id, deposit: deposit.into_iter().sum() };
    let [kiosk_funds, phone_funds] = [&kiosk_channels, &phone_channels]
        .map(|channels| channels.iter().map(|it| get_own_funds(it)).sum::<Amount>());
    let closes = closable_channels.filter(|_| kiosk_funds < phone_funds);
    let refill = (spare_amount >= MIN_AMOUNT).then_some(refill);
    refill.into_iter().chain(closes.map(|it| PoolingStep::Close(it.id))).collect()
}

/// Lists the automatic reservations whose first hop either end has begun to close. Their money would stay
/// pending at the ledger until they expire.
pub(crate) fn list_stranded_reservations(engine: &Engine) -> Vec<ReservationId> {
    let channels = engine.iter_channels().filter(|channel| !channel.is_usable());
    let ids = channels.flat_map(|channel| list_funded_reservations(engine, channel.id));
    ids.filter(|&id| is_automatic_reservation(id)).collect()
}

/// Lists the wallet's reservations whose first hop is the channel `id`.
fn list_funded_reservations(engine: &Engine, id: ChannelId) -> Vec<ReservationId> {
    let ids = engine.iter_reservations().map(|view| view.id);
    ids.filter(|&it| engine.find_funding_channel(it) == Some(id)).collect()
}

/// What this end holds of `channel`, with its funding locks.
fn get_own_funds(channel: &ChannelView) -> Amount {
    channel.own_balance.saturating_add(channel.funding.outgoing_amount)
}
