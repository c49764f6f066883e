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

use crate::reservations::policy::is_automatic_reservation;

/// How often an offline wallet looks for money to move.
const CHECK_INTERVAL: Duration = Duration::from_secs(3600);
/// A smaller amount is not worth a close or a deposit.
const MIN_AMOUNT: Amount = Amount(100);

/// What the wallet asks of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PoolingStep {
    /// Proposes a channel in which `kiosk` deposits nothing, so that it accepts by itself.
    Open { kiosk: NodeKey, deposit: Amount },
    /// Raises the cumulative own deposit of channel `id` to `deposit`.
    Refill { id: ChannelId, deposit: Amount },
    /// Closes the channel cooperatively.
    Close(ChannelId),
}

/// When an offline wallet next asks for a view, if it has money to move.
#[derive(Debug)]
pub(crate) struct PoolingTimer {
    check_at: Instant,
}

impl PoolingTimer {
    pub fn start(now: Instant) -> Self {
        Self { check_at: now + CHECK_INTERVAL }
    }

    pub fn get_deadline(&self) -> Instant {
        self.check_at
    }
}

/// Returns the steps that are due. The account keeps `kept_amount`. `planned_ids` are the roster's channels. `list_kiosks` returns the kiosks with
/// which a channel peer is known to have a channel.
pub(crate) fn plan_pooling(
    engine: &Engine,
    kept_amount: Amount,
    planned_ids: &BTreeSet<ChannelId>,
    list_kiosks: impl Fn(NodeKey) -> Vec<NodeKey>,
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
    let proposals = Vec::from_iter(engine.iter_proposals().filter(|it| it.is_outgoing));
    let proposed_amount: Amount =
        proposals.iter().filter(|it| it.refusal.is_none()).map(|it| it.own_deposit).sum();
    let queued_amounts = channels.iter().map(|it| it.deposits.get_queued_amount());
    let spare_amount = (engine.get_account().1)
        .saturating_sub(queued_amounts.chain([proposed_amount, kept_amount]).sum());
    // A peer with a kiosk channel keeps that one, since no wallet closes it by this policy.
    let closable_channels = (phone_channels.iter())
        .filter(|it| get_own_funds(it) >= MIN_AMOUNT && !list_kiosks(it.peer).is_empty())
        .filter(|it| {
            it.locks.is_empty()
                && list_funded_reservations(engine, it.id).into_iter().all(is_automatic_reservation)
        });

    if let Some(target) = kiosk_channels.iter().max_by_key(|channel| channel.deposits.own) {
        let deposit = [target.deposits.own, target.deposits.get_queued_amount(), spare_amount];
        let refill = PoolingStep::Refill { id: target.id, deposit: deposit.into_iter().sum() };
        let [kiosk_funds, phone_funds] = [&kiosk_channels, &phone_channels]
            .map(|channels| channels.iter().map(|it| get_own_funds(it)).sum::<Amount>());
        let closes = closable_channels.filter(|_| kiosk_funds < phone_funds);
        let refill = (spare_amount >= MIN_AMOUNT).then_some(refill);
        return refill.into_iter().chain(closes.map(|it| PoolingStep::Close(it.id))).collect();
    }
    if proposed_amount > Amount::ZERO {
        return Vec::new();
    }
    let is_candidate = |kiosk: &NodeKey| {
        proposals.iter().all(|proposal| proposal.peer.key != *kiosk)
            && channels.iter().all(|channel| channel.peer != *kiosk || is_closed(channel))
    };
    let mut kiosks = phone_channels.iter().flat_map(|channel| list_kiosks(channel.peer));
    let Some(kiosk) = kiosks.find(is_candidate) else { return Vec::new() };
    if spare_amount >= MIN_AMOUNT {
        return vec![PoolingStep::Open { kiosk, deposit: spare_amount }];
    }
    // One close funds the opening. The wallet pays over its other channels meanwhile.
    let is_closing = channels.iter().any(|channel| !channel.is_usable() && !is_closed(channel));
    let source = closable_channels.max_by_key(|channel| channel.own_balance);
    let source = source.filter(|_| phone_channels.len() > 1 && !is_closing);
    Vec::from_iter(source.map(|channel| PoolingStep::Close(channel.id)))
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

fn is_closed(channel: &ChannelView) -> bool {
    matches!(channel.phase, ChannelPhase::Closed { .. })
}
