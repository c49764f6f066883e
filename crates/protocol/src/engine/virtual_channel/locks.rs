//! Offers, redeems, ends and finds funding locks, and caps their share of a channel (V1, V6, V8).

use std::sync::Arc;
use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};

use crate::amount::Amount;
use crate::channel::{Channel, FundingEvent, FundingStep, exceeds_share};
use crate::engine::channel_set::ChannelSet;
use crate::engine::{Admission, Context, Defect, FundingLimits, Services};
use crate::funding::{FundingClaim, FundingCondition, FundingEntry, FundingLock};
use crate::limits::{FUNDING_BATCH_SIZE, FUNDING_SLOT_COUNT};
use crate::lock::{ChannelId, LockReference, ReleaseCause};
use crate::route::{ReleaseReason, RoutedLock};
use crate::state::{Operation, OperationList, Side};

/// How long claims wait for an open incoming lock. One whose payee is away stays open for hours.
const MAX_LOCK_PRIORITY_DELAY: Duration = Duration::from_secs(3);

/// How long a funding lock waits unsigned for the channel's resume or its pending list.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(4 * 60 * 60);

/// In a partition, a forwarded funding lock leaves this many times what the ordinary locks hold. The
/// payers of the next locks went by the old balance, and a refusal costs them minutes.
const PAYMENT_HEADROOM_FACTOR: u64 = 5;

/// When the oldest unsigned funding lock of `channel` was queued.
pub(in crate::engine) fn find_funding_queue_time(channel: &Channel) -> Option<Instant> {
    let (_, expires_at) = channel.funding_queue.locks.first()?;
    Some(Instant(expires_at.0 - QUEUE_TIMEOUT.as_micros() as u64))
}

/// A funding lock in a committed state, or in the ledger's outcome of a closed channel.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KnownFundingLock<'a> {
    pub location: LockReference,
    pub is_outgoing: bool,
    pub entry: &'a FundingEntry,
}

impl ChannelSet {
    /// The locks with `condition` on all channels, open or ended.
    pub fn iter_funding_locks<'a>(
        &'a self,
        condition: &'a FundingCondition,
    ) -> impl Iterator<Item = KnownFundingLock<'a>> {
        self.funding_index.iter_by_id(condition.id).filter_map(move |(location, offerer)| {
            let channel = &self[location.channel];
            let entry = channel.get_funding_set(offerer).get(location.index)?;
            let is_outgoing = offerer == channel.copy.side;
            let known = KnownFundingLock { location, is_outgoing, entry };
            (entry.lock.condition == *condition).then_some(known)
        })
    }

    /// Whether no other copy of the store can hold the end of a funding lock that channel `id` shows
    /// as open: this boot's fence is countersigned (S5), or this boot has the ledger's outcome (L6).
    pub fn is_caught_up(&self, id: ChannelId) -> bool {
        let channel = &self[id];
        if channel.is_closed() {
            self.has_view || channel.has_certifier_view
        } else {
            channel.is_resumed && !channel.needs_fence
        }
    }

    /// The open incoming funding locks whose route continues with `peer`.
    pub fn iter_funding_locks_toward(&self, peer: Address) -> impl Iterator<Item = LockReference> {
        self.funding_index.iter_by_next_hop(peer)
    }

    /// A [`FundingStep::Recovered`] for every funding lock of channel `id`.
    pub fn list_recovered_funding_locks(&self, id: ChannelId) -> Vec<FundingEvent> {
        let channel = &self[id];
        let events = Side::BOTH.into_iter().flat_map(|offerer| {
            channel.get_funding_set(offerer).iter().map(move |(index, entry)| FundingEvent {
                is_outgoing: offerer == channel.copy.side,
                index,
                entry: entry.clone(),
                step: FundingStep::Recovered,
            })
        });
        events.collect()
    }

    /// Queues `lock` for a list on the channel with `peer`. `limits` bind only a forwarded lock.
    pub fn offer_funding_lock(
        &mut self,
        context: Context<'_>,
        limits: &FundingLimits,
        peer: Address,
        lock: Arc<FundingLock>,
    ) -> Result<(), ReleaseCause> {
        let channel = self.get_newest(peer).filter(|channel| channel.accepts_locks());
        let channel = channel.ok_or(ReleaseCause::UnknownPeer)?;
        let queued = channel.funding_queue.locks.iter().map(|(queued, _)| queued.amount);
        let rest = channel.get_spendable().checked_sub(queued.chain([lock.amount]).sum());
        let rest = rest.ok_or(ReleaseCause::NoLiquidity)?;
        let uncommitted = Vec::from_iter(channel.iter_uncommitted_funding_locks().chain([&lock]));
        let used_count = channel.own_state().funding.count_open() + uncommitted.len();
        if used_count > FUNDING_SLOT_COUNT {
            return Err(ReleaseCause::TooManyLocks);
        }
        if let Some(source) = lock.get_source(&channel.identity) {
            let held_count = self.funding_index.get_forwarded_count(channel.id, source);
            if exceeds_share(held_count, 1, (FUNDING_SLOT_COUNT + 1 - used_count) as u64) {
                return Err(ReleaseCause::TooManyLocks);
            }
            let priority = lock.condition.id.to_reservation_id().get_priority();
            let max_channel_percent = priority.scale_percent(limits.max_channel_percent);
            let scaled_limits = FundingLimits { max_channel_percent, ..*limits };
            let locked: Amount = channel.iter_unresolved_locks().map(|it| it.amount).sum();
            if rest.0 < PAYMENT_HEADROOM_FACTOR * locked.0 && context.admission.is_partitioned()
                || self.exceeds_limits(
                    &scaled_limits,
                    channel,
                    channel.copy.side,
                    &lock,
                    &uncommitted,
                )
                || self.exceeds_source_share(limits, channel, source, &uncommitted)
            {
                return Err(ReleaseCause::FundingLimit);
            }
        }
        self.touch(channel.id)
            .funding_queue
            .locks
            .push((lock, context.now.monotonic + QUEUE_TIMEOUT));
        Ok(())
    }

    /// Whether the funding locks that came with the one at `location` hold more of their offerer's
    /// funds than `limits` allow.
    pub fn is_funding_share_exceeded(
        &self,
        limits: &FundingLimits,
        location: LockReference,
    ) -> bool {
        let channel = &self[location.channel];
        let offerer = channel.peer_side();
        channel
            .get_funding_set(offerer)
            .get_open(location.index)
            .is_some_and(|entry| self.exceeds_limits(limits, channel, offerer, &entry.lock, &[]))
    }

    /// Whether the committed and `uncommitted` locks of `offerer`, or those among them that have
    /// the funder of `lock`, exceed their share of that side's funds.
    fn exceeds_limits(
        &self,
        limits: &FundingLimits,
        channel: &Channel,
        offerer: Side,
        lock: &FundingLock,
        uncommitted: &[&Arc<FundingLock>],
    ) -> bool {
        let (side, funder) = (&channel.copy.state.sides[offerer], lock.condition.funder);
        let funds = sum_funds(channel, offerer);
        let exceeds = |committed: Amount, only_funder: bool, percent: u8| {
            let added =
                uncommitted.iter().filter(|it| !only_funder || it.condition.funder == funder);
            let locked: Amount = added.map(|lock| lock.amount).chain([committed]).sum();
            u128::from(locked.0) * 100 > u128::from(funds.0) * u128::from(percent)
        };
        let of_funder = self.funding_index.get_locked_amount(channel.id, offerer, funder);
        exceeds(side.funding.sum_locked(), false, limits.max_channel_percent)
            || exceeds(of_funder, true, limits.max_funder_percent)
    }

    /// Whether the committed and `uncommitted` locks that a kiosk has forwarded from the phone on channel
    /// `source` hold over three quarters of what `limits` allow all funders. A dishonest funder gives
    /// each lock a new key. A phone relays for too few channels to keep the rest free.
    fn exceeds_source_share(
        &self,
        limits: &FundingLimits,
        channel: &Channel,
        source: ChannelId,
        uncommitted: &[&Arc<FundingLock>],
    ) -> bool {
        let own_kind = channel.copy.opening.parties[channel.copy.side].kind;
        if (own_kind, self[source].peer().kind) != (NodeKind::Kiosk, NodeKind::Phone) {
            return false;
        }
        let is_from_source =
            |lock: &FundingLock| lock.get_source(&channel.identity) == Some(source);
        let added = uncommitted.iter().filter(|lock| is_from_source(lock)).map(|lock| lock.amount);
        let locked: Amount =
            added.chain([self.funding_index.get_forwarded_amount(channel.id, source)]).sum();
        u128::from(locked.0) * 400
            > 3 * u128::from(sum_funds(channel, channel.copy.side).0)
                * u128::from(limits.max_channel_percent)
    }

    /// Withdraws this node's own funding lock from the channel with `peer`, unless it is signed.
    /// Returns whether it did.
    pub fn cancel_own_funding_lock(&mut self, peer: Address, condition: &FundingCondition) -> bool {
        let Some(id) = self.get_newest(peer).map(|channel| channel.id) else { return false };
        let Channel { identity, funding_queue, .. } = self.touch(id);
        let is_own = |lock: &FundingLock| lock.is_own(identity) && lock.condition == *condition;
        funding_queue.locks.extract_if(.., |(lock, _)| is_own(lock)).count() > 0
    }

    /// Queues the valid `claim` for the incoming lock at `location`, if it is the highest so far.
    /// The channel may be unknown or old: its resume derives the claim again.
    pub fn redeem_funding_lock(
        &mut self,
        location: LockReference,
        condition: &FundingCondition,
        claim: Arc<FundingClaim>,
    ) {
        if self.get(location.channel).is_some() {
            self.touch(location.channel).queue_claim(location.index, condition, claim);
        }
    }

    /// Queues the end of the incoming lock at `location`, with the highest claim that it was given.
    pub fn end_funding_lock(
        &mut self,
        location: LockReference,
        condition: &FundingCondition,
        claim: Option<Arc<FundingClaim>>,
        reason: Option<ReleaseReason>,
    ) {
        let Some(channel) = self.get(location.channel) else { return };
        // An old copy may not show the lock yet, and its resume derives the end again.
        if channel.get_funding_set(channel.peer_side()).get_open(location.index).is_some() {
            self.has_ledger_work |= channel.is_frozen();
            self.touch(location.channel).queue_end((location.index, *condition), claim, reason);
        }
    }

    /// Each claim that an incoming channel has not countersigned, with a lock that it is for (L3).
    pub fn iter_unconfirmed_claims(
        &self,
    ) -> impl Iterator<Item = (&Arc<FundingLock>, &Arc<FundingClaim>)> {
        self.iter().flat_map(move |channel| {
            let incoming = channel.iter_highest_claims().filter_map(|(index, entry, claim)| {
                let is_confirmed = channel.is_total_countersigned(index, claim.get_total());
                (!is_confirmed).then_some((&entry.lock, claim))
            });
            // The incoming lock of such a claim may be missing from an old copy of its channel.
            let outgoing = channel.get_funding_set(channel.copy.side).iter_claimed();
            let outgoing = outgoing.filter(|(_, entry)| self.is_claim_needed(channel, entry));
            incoming.chain(outgoing.filter_map(|(_, it)| Some((&it.lock, it.claim.as_ref()?))))
        })
    }

    /// Whether the upstream channel of `outgoing` may still need its claim (C4, V8).
    fn is_claim_needed(&self, channel: &Channel, outgoing: &FundingEntry) -> bool {
        outgoing.lock.get_reference(&channel.identity).is_some_and(|reference| {
            !self.get(reference.channel).is_some_and(|upstream| {
                !self.is_old_copy(upstream.id)
                    && upstream.is_total_countersigned(reference.index, outgoing.get_total())
            })
        })
    }

    /// Completes the next `list` of channel `id` with its operations on funding locks.
    pub(in crate::engine) fn append_funding_operations(
        &mut self,
        services: &Services,
        admission: &dyn Admission,
        now: Instant,
        id: ChannelId,
        list: &mut OperationList,
    ) {
        let channel = self.touch(id);
        // The countersignature is on its way, and until then this end has only one list for payments.
        if list.is_empty()
            && channel.copy.is_pending()
            && !admission.is_reachable(channel.peer_address)
        {
            return;
        }
        let max_delay = services.config.funding.get_max_redeem_delay();
        let are_claims_due = channel.funding_queue.has_claims() && {
            let delay = now - *channel.funding_queue.claims_since.get_or_insert(now);
            // An open incoming lock is about to need a list of this end, which claims must not block.
            let is_lock_first = delay < MAX_LOCK_PRIORITY_DELAY
                && channel.peer_state().iter_open_locks().next().is_some();
            delay >= max_delay || !is_lock_first && admission.is_reachable(channel.peer_address)
        };
        // A channel without an open payment is unlikely to get one during this round trip.
        let are_adds_due = find_funding_queue_time(channel).is_some_and(|queued_at| {
            channel.own_state().iter_open_locks().next().is_none()
                || now - queued_at >= admission.get_funding_delay(channel.peer_address)
        });
        channel.append_funding_operations(list, are_adds_due, are_claims_due);
        if list.is_empty() {
            return;
        }
        let (funding, cursor) = (&self[id].own_state().funding, self[id].funding_queue.drop_cursor);
        let ended = Vec::from_iter(funding.iter_ended(cursor).take(FUNDING_BATCH_SIZE));
        let next_cursor = ended.get(FUNDING_BATCH_SIZE - 1).map_or(0, |(index, _)| index + 1);
        let droppable = ended.into_iter().filter(|(_, entry)| {
            !self.is_claim_needed(&self[id], entry) || services.config.has_defect(Defect::EarlyDrop)
        });
        list.extend(droppable.map(|(index, _)| Operation::Drop { index }));
        self.touch(id).funding_queue.drop_cursor = next_cursor;
    }
}

/// The balance of `side`, and what its locks of both kinds hold.
fn sum_funds(channel: &Channel, side: Side) -> Amount {
    let state = &channel.copy.state.sides[side];
    let open = state.iter_open_locks().map(|(_, lock)| lock.amount);
    open.chain([state.balance, state.funding.sum_locked()]).sum()
}
