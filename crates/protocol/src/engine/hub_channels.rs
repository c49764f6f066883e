//! The roles' part in hub channels, and the requests of the engine's caller for them.

use meshpay_base::{Address, MAX_INTERACTIVE_TIMEOUT, Now, Timestamp};

use super::channel_set::{ChannelChange, HintsById};
use super::recovery::history_verifier::Source;
use super::roles::Roles;
use super::{Context, Engine, Scope};
use crate::amount::Amount;
use crate::channel::{Channel, LockClass, LockStep};
use crate::clock::Clock;
use crate::funding::{OpenedCondition, compute_payout};
use crate::keys::NodeKey;
use crate::lock::{ChannelId, LockReference, ReleaseCause};
use crate::onion::RouteHop;
use crate::reservation::ReservationId;
use crate::route::RoutedLock;
use crate::state::ChannelState;
use crate::store::StoreError;
use crate::terms::PaymentId;

/// A hub channel that takes locks, as its funder sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HubChannelView {
    pub reservation: ReservationId,
    /// Names the channel in a [`Topic`](crate::Topic).
    pub channel: ChannelId,
    pub hub: NodeKey,
    pub capacity: Amount,
    /// What the relays under the reservation take for the whole capacity (V1).
    pub funding_fee: Amount,
    /// What a new lock can hold, the fees of the hub and of later relays included.
    pub spendable: Amount,
    /// What the unresolved locks hold.
    pub locked: Amount,
    /// How many further locks of interactive payments the channel can take.
    pub interactive_slot_count: usize,
    /// How many further locks of any other payments it can take (C6).
    pub long_slot_count: usize,
    /// No lock's deadline may be later (H4).
    pub expiry: Timestamp,
    /// Whether the hub has answered in this boot. Until then a lock waits, and `spendable` may be too high.
    pub is_resumed: bool,
    /// Whether this end waits for the hub's countersignature.
    pub is_pending: bool,
}

impl HubChannelView {
    /// Describes `channel`, if it is a hub channel on which this node can offer a lock.
    pub(super) fn new(channel: &Channel) -> Option<Self> {
        let hub = channel.get_hub().filter(|hub| hub.is_open && channel.accepts_locks())?;
        let condition = &hub.record.condition;
        channel.is_funder_end().then(|| Self {
            reservation: condition.id.to_reservation_id(),
            channel: channel.id,
            hub: condition.beneficiary,
            capacity: condition.capacity,
            funding_fee: hub.funding_fee,
            spendable: channel.get_spendable(),
            locked: channel.iter_unresolved_locks().map(|lock| lock.amount).sum(),
            interactive_slot_count: channel.count_free_slots(LockClass::Interactive),
            long_slot_count: channel.count_free_slots(LockClass::Long),
            expiry: condition.expiry,
            is_resumed: channel.is_resumed,
            is_pending: channel.copy.is_pending(),
        })
    }

    /// Returns whether a new lock has the time to reach the hub before the expiry, by the clocks of both ends (H4).
    pub(super) fn is_spendable(&self, clock: &Clock, now: Now) -> bool {
        clock.get_later_time(now, self.hub.to_address()) + MAX_INTERACTIVE_TIMEOUT < self.expiry
    }

    /// Computes what the relays under the reservation take at most for a lock of `amount` (V1).
    pub fn compute_fee(&self, amount: Amount) -> Amount {
        // Rounding the share of the rest down rounds this one up.
        let rest = self.capacity.saturating_sub(amount);
        self.funding_fee.saturating_sub(compute_payout(self.funding_fee, rest, self.capacity))
    }
}

impl Engine {
    /// Iterates over the hub channels on which this node can offer a lock.
    pub fn iter_hub_channels(&self) -> impl Iterator<Item = HubChannelView> {
        self.channels.iter_funded_hub_channels().filter_map(HubChannelView::new)
    }

    /// Iterates over the hub channels whose money a payment can spend at `now`, whatever its timeout.
    pub fn iter_spendable_hub_channels(&self, now: Now) -> impl Iterator<Item = HubChannelView> {
        self.iter_hub_channels().filter(move |view| view.is_spendable(&self.services.clock, now))
    }

    /// Returns what a new lock can hold on channel `id`, of either kind. Unlike a view's balance, it omits the queued locks.
    pub fn get_spendable(&self, id: ChannelId) -> Amount {
        self.channels.get(id).map_or(Amount::ZERO, Channel::get_spendable)
    }

    /// Returns the condition and the committed state of a hub channel with `peer` that is not closed.
    pub fn find_hub_channel_state(
        &self,
        peer: Address,
    ) -> Option<(&OpenedCondition, &ChannelState)> {
        let channel = self.channels.iter_hub_channels_with(peer).find(|it| !it.is_closed())?;
        Some((&channel.get_hub()?.record.condition, &channel.copy.state))
    }

    /// Returns the reservation under the hub channel that `peer` calls `name`, and whether this node funds it.
    pub fn find_hub_reservation(
        &self,
        peer: NodeKey,
        name: ChannelId,
    ) -> Option<(ReservationId, bool)> {
        let channel = self.channels.find_named_hub_channel(peer, name)?;
        Some((channel.get_hub()?.record.condition.id.to_reservation_id(), channel.is_funder_end()))
    }

    /// Counts the hub channels, at either end, that wait for an answer or hold an unresolved lock.
    pub fn count_busy_hub_channels(&self) -> usize {
        let open = self.channels.iter_hub_channels().filter(|it| !it.is_closed());
        open.filter(|it| it.expects_reply() || it.has_unresolved_lock()).count()
    }

    /// Returns whether no lock and no close waits for the hub channel `id`.
    pub fn is_hub_channel_idle(&self, id: ChannelId) -> bool {
        self.channels.get(id).is_none_or(|it| !it.has_unresolved_lock() && !it.is_closing())
    }

    /// Returns whether `peer` funds an open hub channel at this node.
    pub fn is_hub_funder(&self, peer: Address) -> bool {
        let mut channels = self.channels.iter_hub_channels_with(peer);
        channels.any(|it| it.is_hub_end() && it.get_hub().is_some_and(|hub| hub.is_open))
    }

    /// As [`start_attempt`](Self::start_attempt), or with `part` as [`start_part`](Self::start_part). The first
    /// hop is the hub channel of `reservation`, so `route` starts with its hub and ends with another node.
    pub fn start_hub_attempt(
        &mut self,
        context: Context<'_>,
        id: PaymentId,
        reservation: ReservationId,
        route: &[RouteHop],
        part: Option<Amount>,
    ) {
        let (scope, roles) = &mut self.enter_scope(context);
        roles.payer.start_attempt(scope, id, route, part, Some(reservation));
    }
}

impl Roles {
    /// Acts on what a peer's message has changed on a hub channel. It has no funding lock, and pays no invoice.
    pub(super) fn handle_hub_change(
        &mut self,
        scope: &mut Scope<'_>,
        change: ChannelChange,
        hints_by_id: &HintsById,
    ) -> Result<(), StoreError> {
        let ChannelChange { id, events, is_adopted, is_recovery, .. } = change;
        let channel = &scope.channels[id];
        let is_funder = channel.is_funder_end();
        if is_adopted && is_funder {
            scope.services.record_history_loss(Source::Hub(id));
        } else if is_adopted
            && channel.get_hub().is_some_and(|hub| hub.is_open && !hub.record.may_be_old)
        {
            // A channel that is not open may be that of an expired reservation, whose record is deleted.
            scope.services.record_history_loss(Source::Channel(id));
            scope.channels.suspend_hub_channels_after_loss(scope.services);
        }
        for event in events {
            if is_funder
                && matches!(event.step, LockStep::Released(_))
                && self.payer.has_committed_lock(scope.services, &event.lock)
            {
                scope.channels.keep_released_lock(id, event.index, event.lock.clone());
            }
            self.handle_lock_event(scope, id, event, is_recovery, hints_by_id)?;
        }
        if is_recovery {
            scope.services.trace_resume(&scope.channels[id]);
            scope.services.announce_channel(&scope.channels[id]);
            if is_funder {
                scope.services.history_verifier.verify_source(Source::Hub(id));
                self.payer.save_hub_payments(scope, id)?;
            } else {
                self.relay.reconcile_locks(scope, &[id]);
            }
        }
        Ok(())
    }

    /// Saves the payments that the stored hub channels show as settled.
    pub(super) fn recover_hub_payments(&mut self, scope: &mut Scope<'_>) -> Result<(), StoreError> {
        for id in Vec::from_iter(scope.channels.iter_funded_hub_channels().map(|it| it.id)) {
            self.payer.save_hub_payments(scope, id)?;
        }
        Ok(())
    }

    /// Decides the payments that a new claim proves, or whose funding lock has just ended (H10). It then deletes
    /// the closed channels that nothing needs.
    pub(super) fn finish_hub_payments(&mut self, scope: &mut Scope<'_>) -> Result<(), StoreError> {
        let ids = scope.channels.take_decided_hub_channels();
        for id in &ids {
            if scope.channels[*id].is_funder_end() {
                self.payer.save_hub_payments(scope, *id)?;
            }
            if scope.channels[*id].is_closed() {
                self.payer.abandon_hub_attempts(scope, *id);
            }
        }
        if ids.iter().any(|id| scope.channels[*id].is_closed()) {
            self.prune_hub_channels(scope);
        }
        Ok(())
    }

    /// Deletes the closed hub channels that no lock, payment or filing needs.
    pub(super) fn prune_hub_channels(&self, scope: &mut Scope<'_>) {
        scope.channels.prune_hub_channels(scope.services, &self.payer.list_committed_channels());
    }

    /// Passes what has changed on the hub channels to their reservations: a claim or a close flag.
    pub(super) fn follow_hub_channels(&mut self, scope: &mut Scope<'_>) {
        for id in scope.channels.list_touched_hub_channels() {
            let channel = &scope.channels[id];
            let condition = channel.get_hub().expect("it is a hub channel").record.condition;
            // An invoice of the hub would have to wait for every funder after a boot (H1).
            let unroutable = channel.peer_state().iter_open_locks().filter(|(index, lock)| {
                lock.get_next_hop(&channel.identity).is_none()
                    && channel.get_resolution(*index, lock).is_none()
            });
            for (index, lock) in Vec::from_iter(unroutable.map(|(index, it)| (index, it.clone()))) {
                let reference = LockReference { channel: id, index };
                scope.channels.release_lock(reference, &lock, ReleaseCause::UnknownPeer);
            }
            let Self { virtual_channels, payer, payee, .. } = self;
            virtual_channels.follow_hub_channel(scope, payer, payee, &condition);
        }
    }
}
