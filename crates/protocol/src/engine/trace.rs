//! The engine's events for a run's history.

use meshpay_history::{
    ChannelName, Fingerprint, FundingLockChange, LockChange, NodeEvent, OpenLock, PaymentName,
    StateCause,
};

use super::payee::PaymentKey;
use super::{Effect, Services};
use crate::channel::{Channel, FundingEvent, FundingStep, LockEvent, LockStep};
use crate::codec::hash;
use crate::funding::FundingCondition;
use crate::funding::FundingEntry;
use crate::lock::{AttemptId, Lock, ReleaseCause};
use crate::message::VoucherOffer;
use crate::records::Path;
use crate::route::{Route, RoutedLock};
use crate::state::Side;
use crate::terms::PaymentId;

/// The history names a lock by its salted id, and a voucher by its hash.
fn to_fingerprint(id: impl Into<AttemptId>) -> Fingerprint {
    let id = id.into();
    Fingerprint(std::array::from_fn(|index| id.0[index]))
}

/// The open locks of the committed state, each with whether it is outgoing and its index.
fn iter_open_locks(channel: &Channel) -> impl Iterator<Item = (bool, u64, &Lock)> {
    [(true, channel.own_state()), (false, channel.peer_state())].into_iter().flat_map(
        |(outgoing, side)| {
            side.iter_open_locks().map(move |(index, lock)| (outgoing, index, &**lock))
        },
    )
}

/// Only the offerer of a lock can read its reference.
fn describe_reference(
    channel: &Channel,
    is_outgoing: bool,
    route: &Route,
) -> Option<(ChannelName, u64)> {
    let reference = is_outgoing.then(|| route.get_reference(&channel.identity))??;
    Some((ChannelName(reference.channel.0), reference.index))
}

fn describe_lock(
    channel: &Channel,
    (outgoing, index, lock): (bool, u64, &Lock),
    change: LockChange,
    cause: Option<ReleaseCause>,
) -> NodeEvent {
    NodeEvent::Lock {
        channel: ChannelName(channel.id.0),
        peer: channel.peer_address,
        outgoing,
        index,
        hash: to_fingerprint(lock.to_salted_id()),
        amount: lock.amount.0,
        deadline: lock.deadline,
        reference: describe_reference(channel, outgoing, &lock.route),
        change,
        cause: cause.map(|cause| cause.as_str().to_owned()),
    }
}

fn describe_funding_lock(
    channel: &Channel,
    (outgoing, index, entry): (bool, u64, &FundingEntry),
    change: FundingLockChange,
) -> NodeEvent {
    let lock = &entry.lock;
    NodeEvent::FundingLock {
        channel: ChannelName(channel.id.0),
        peer: channel.peer_address,
        outgoing,
        index,
        reservation: Fingerprint(lock.condition.to_digest().truncate()),
        amount: lock.amount.0,
        capacity: lock.condition.capacity.0,
        total: entry.get_total().0,
        reference: describe_reference(channel, outgoing, &lock.route),
        change,
    }
}

impl Services {
    fn trace_all<I: IntoIterator<Item = NodeEvent>>(&mut self, describe: impl FnOnce() -> I) {
        if self.config.record_history {
            for event in describe() {
                self.outbox.push(Effect::History(Box::new(event)));
            }
        }
    }

    fn trace(&mut self, describe: impl FnOnce() -> NodeEvent) {
        self.trace_all(|| [describe()]);
    }

    pub fn trace_state(&mut self, channel: &Channel, cause: StateCause) {
        if let Some(hub) = channel.get_hub().filter(|_| cause != StateCause::Updated) {
            self.trace(|| NodeEvent::HubChannel {
                channel: ChannelName(channel.id.0),
                peer: channel.peer_address,
                is_funder: channel.is_funder_end(),
                reservation: Fingerprint(hub.record.condition.to_digest().truncate()),
                capacity: hub.record.condition.capacity.0,
            });
        }
        self.trace(|| {
            let copy = &channel.copy;
            let open_locks = iter_open_locks(channel).map(|(outgoing, index, lock)| OpenLock {
                outgoing,
                index,
                hash: to_fingerprint(lock.to_salted_id()),
                amount: lock.amount.0,
            });
            let pending_list = copy.record.pending_list.as_ref();
            NodeEvent::State {
                channel: ChannelName(channel.id.0),
                peer: channel.peer_address,
                cause,
                version: copy.state.version,
                state_hash: Fingerprint(copy.state_hash.truncate()),
                own_balance: channel.own_state().balance.0,
                peer_balance: channel.peer_state().balance.0,
                own_refill: channel.own_state().get_refill_total().0,
                peer_refill: channel.peer_state().get_refill_total().0,
                open_locks: open_locks.collect(),
                reserved_cents: copy.state.sides.iter().map(|it| it.funding.sum_locked().0).sum(),
                pending_list: pending_list.map(|list| Fingerprint(hash("list", list).truncate())),
                countersigned_version: copy.record.evidence.state.version,
            }
        });
        if cause == StateCause::Loaded {
            // A crash after the commit drops a lock's `Added` event, and the peer may never resume.
            self.trace_open_funding_locks(channel, channel.peer_side(), FundingLockChange::Signed);
            // It also drops the `Signed` events of the pending list, which a resume then sends.
            self.trace_signed_locks(channel);
        }
    }

    pub fn trace_resume(&mut self, channel: &Channel) {
        self.trace_state(channel, StateCause::Resumed);
        self.trace_all(|| {
            let describe = |lock| describe_lock(channel, lock, LockChange::Recovered, None);
            iter_open_locks(channel).map(describe).collect::<Vec<_>>()
        });
        for offerer in Side::BOTH {
            self.trace_open_funding_locks(channel, offerer, FundingLockChange::Recovered);
        }
    }

    fn trace_open_funding_locks(
        &mut self,
        channel: &Channel,
        offerer: Side,
        change: FundingLockChange,
    ) {
        let is_outgoing = offerer == channel.copy.side;
        self.trace_all(|| {
            let entries = channel.copy.state.sides[offerer].funding.iter();
            entries.filter(|(_, entry)| !entry.is_ended).map(|(index, entry)| {
                describe_funding_lock(channel, (is_outgoing, index, entry), change)
            })
        });
    }

    pub fn trace_signed_locks(&mut self, channel: &Channel) {
        self.trace_all(|| {
            let adds = channel.copy.iter_pending_adds().map(|(index, lock)| (true, index, &**lock));
            adds.map(|lock| describe_lock(channel, lock, LockChange::Signed, None))
                .collect::<Vec<_>>()
        });
        self.trace_all(|| {
            channel.iter_signed_funding_locks().map(|(index, lock)| {
                let entry = FundingEntry::new(lock.clone());
                describe_funding_lock(channel, (true, index, &entry), FundingLockChange::Signed)
            })
        });
    }

    pub(super) fn trace_funding_event(&mut self, channel: &Channel, event: &FundingEvent) {
        let change = match event.step {
            FundingStep::Added => FundingLockChange::Added,
            FundingStep::Redeemed => FundingLockChange::Redeemed,
            FundingStep::Ended(_) => FundingLockChange::Ended,
            FundingStep::Recovered | FundingStep::Countersigned => return,
        };
        let lock = (event.is_outgoing, event.index, &event.entry);
        self.trace(|| describe_funding_lock(channel, lock, change));
    }

    pub fn trace_lock_event(&mut self, channel: &Channel, event: &LockEvent) {
        if !self.config.record_history {
            return;
        }
        let (change, cause) = match event.step {
            LockStep::Added => (LockChange::Added, None),
            LockStep::Settled(_) => (LockChange::Settled, None),
            LockStep::Released(reason) => (
                LockChange::Released,
                event.lock.as_reports().read_own_report(&channel.identity, reason),
            ),
        };
        let lock = (event.is_outgoing, event.index, &*event.lock);
        self.trace(|| describe_lock(channel, lock, change, cause));
    }

    pub fn trace_attempt(
        &mut self,
        id: PaymentId,
        attempt: impl Into<AttemptId>,
        path: &Path,
        part: Option<crate::Amount>,
    ) {
        self.trace(|| NodeEvent::Attempt {
            part: part.map(|amount| amount.0),
            payment: PaymentName(id.0),
            hash: to_fingerprint(attempt),
            route: path.nodes.clone(),
            fee: path.fee.0,
        });
    }

    pub fn trace_failed_attempt(
        &mut self,
        id: PaymentId,
        attempt: impl Into<AttemptId>,
        hop_index: usize,
        cause: ReleaseCause,
    ) {
        self.trace(|| NodeEvent::AttemptFailed {
            payment: PaymentName(id.0),
            hash: to_fingerprint(attempt),
            hop_index: u8::try_from(hop_index).unwrap_or(u8::MAX),
            cause: cause.as_str().to_owned(),
        });
    }

    pub fn trace_reservation(&mut self, condition: &FundingCondition, path: &Path) {
        self.trace(|| NodeEvent::Reservation {
            reservation: Fingerprint(condition.to_digest().truncate()),
            route: path.nodes.clone(),
            capacity: condition.capacity.0,
            fee: path.fee.0,
        });
    }

    /// Records that `offer` takes `amount` from `condition`, and brings it to `total`.
    pub fn trace_voucher(
        &mut self,
        condition: &FundingCondition,
        offer: &VoucherOffer,
        [amount, total]: [crate::Amount; 2],
    ) {
        self.trace(|| NodeEvent::Voucher {
            payment: PaymentName(offer.payment_id.0),
            hash: to_fingerprint(offer.hash),
            reservation: Fingerprint(condition.to_digest().truncate()),
            total: total.0,
            part: (amount != offer.amount).then_some(amount.0),
        });
    }

    pub fn trace_commit(&mut self, id: PaymentId, attempt: impl Into<AttemptId>) {
        self.trace(|| NodeEvent::Committed {
            payment: PaymentName(id.0),
            hash: to_fingerprint(attempt),
        });
    }

    pub fn trace_loaded_commit(&mut self, id: PaymentId, attempt: AttemptId) {
        self.trace(|| NodeEvent::CommitLoaded {
            payment: PaymentName(id.0),
            hash: to_fingerprint(attempt),
        });
    }

    pub fn trace_accept(&mut self, (payer, id): PaymentKey, attempt: impl Into<AttemptId>) {
        let (payment, hash) = (PaymentName(id.0), to_fingerprint(attempt));
        self.trace(|| NodeEvent::Accepted { payer: payer.to_address(), payment, hash });
    }

    pub fn trace_secret(&mut self, (payer, id): PaymentKey, attempt: impl Into<AttemptId>) {
        let (payment, hash) = (PaymentName(id.0), to_fingerprint(attempt));
        self.trace(|| NodeEvent::SecretReceived { payer: payer.to_address(), payment, hash });
    }
}
