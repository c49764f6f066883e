//! The engine's events for a run's history.

use meshpay_history::{
    ChannelName, Fingerprint, LockChange, NodeEvent, OpenLock, PaymentName, StateCause,
};

use super::payee::SaleKey;
use super::{Effect, Engine};
use crate::channel::{Channel, LockEvent, LockStep};
use crate::codec::hash;
use crate::lock::{ChannelId, Lock, ReleaseCause};
use crate::records::Path;
use crate::terms::{PaymentId, SecretHash};

fn to_fingerprint(hash: &SecretHash) -> Fingerprint {
    Fingerprint(std::array::from_fn(|index| hash.0[index]))
}

/// The open locks of the committed state, each with whether it is outgoing and its index.
fn iter_open_locks(channel: &Channel) -> impl Iterator<Item = (bool, u64, &Lock)> {
    [(true, channel.own_state()), (false, channel.peer_state())].into_iter().flat_map(
        |(outgoing, side)| {
            side.iter_open_locks().map(move |(index, lock)| (outgoing, index, &**lock))
        },
    )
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
        hash: to_fingerprint(&lock.condition.hash),
        amount: lock.amount.0,
        deadline: lock.deadline,
        reference: lock
            .reference
            .map(|reference| (ChannelName(reference.channel.0), reference.index)),
        change,
        cause: cause.map(|cause| cause.as_str().to_owned()),
    }
}

impl Engine {
    fn trace_all<I: IntoIterator<Item = NodeEvent>>(&mut self, describe: impl FnOnce(&Self) -> I) {
        if self.config.record_history {
            for event in describe(self) {
                self.outbox.push(Effect::History(Box::new(event)));
            }
        }
    }

    fn trace(&mut self, describe: impl FnOnce(&Self) -> NodeEvent) {
        self.trace_all(|engine| [describe(engine)]);
    }

    pub(super) fn trace_state(&mut self, id: ChannelId, cause: StateCause) {
        self.trace(|engine| {
            let channel = &engine.channels[&id];
            let replica = &channel.replica;
            let open_locks = iter_open_locks(channel).map(|(outgoing, index, lock)| OpenLock {
                outgoing,
                index,
                hash: to_fingerprint(&lock.condition.hash),
                amount: lock.amount.0,
            });
            let pending_list = replica.record.pending_list.as_ref();
            NodeEvent::State {
                channel: ChannelName(id.0),
                peer: channel.peer_address,
                cause,
                version: replica.state.version,
                state_hash: Fingerprint(replica.state_hash.truncate()),
                own_balance: channel.own_state().balance.0,
                peer_balance: channel.peer_state().balance.0,
                open_locks: open_locks.collect(),
                pending_list: pending_list.map(|list| Fingerprint(hash("list", list).truncate())),
                countersigned_version: replica.record.evidence.state.version,
            }
        });
    }

    pub(super) fn trace_resume(&mut self, id: ChannelId) {
        self.trace_state(id, StateCause::Resumed);
        self.trace_all(|engine| {
            let channel = &engine.channels[&id];
            let describe = |lock| describe_lock(channel, lock, LockChange::Recovered, None);
            iter_open_locks(channel).map(describe).collect::<Vec<_>>()
        });
    }

    pub(super) fn trace_signed_locks(&mut self, id: ChannelId) {
        self.trace_all(|engine| {
            let channel = &engine.channels[&id];
            let adds =
                channel.replica.iter_pending_adds().map(|(index, lock)| (true, index, &**lock));
            adds.map(|lock| describe_lock(channel, lock, LockChange::Signed, None))
                .collect::<Vec<_>>()
        });
    }

    pub(super) fn trace_lock_event(&mut self, id: ChannelId, event: &LockEvent) {
        let (change, cause) = match event.step {
            LockStep::Added => (LockChange::Added, None),
            LockStep::Settled(_) => (LockChange::Settled, None),
            LockStep::Released(reason) => (LockChange::Released, Some(reason.cause)),
        };
        let lock = (event.is_outgoing, event.index, &*event.lock);
        self.trace(|engine| describe_lock(&engine.channels[&id], lock, change, cause));
    }

    pub(super) fn trace_attempt(&mut self, id: PaymentId, hash: &SecretHash, path: &Path) {
        self.trace(|_| NodeEvent::Attempt {
            payment: PaymentName(id.0),
            hash: to_fingerprint(hash),
            route: path.nodes.clone(),
            fee: path.fee.0,
        });
    }

    pub(super) fn trace_failed_attempt(
        &mut self,
        id: PaymentId,
        hash: &SecretHash,
        hop_index: usize,
        cause: ReleaseCause,
    ) {
        self.trace(|_| NodeEvent::AttemptFailed {
            payment: PaymentName(id.0),
            hash: to_fingerprint(hash),
            hop_index: u8::try_from(hop_index).unwrap_or(u8::MAX),
            cause: cause.as_str().to_owned(),
        });
    }

    pub(super) fn trace_commit(&mut self, id: PaymentId, hash: &SecretHash) {
        self.trace(|_| NodeEvent::Committed {
            payment: PaymentName(id.0),
            hash: to_fingerprint(hash),
        });
    }

    pub(super) fn trace_accept(&mut self, (payer, id): SaleKey, hash: &SecretHash) {
        let (payment, hash) = (PaymentName(id.0), to_fingerprint(hash));
        self.trace(|_| NodeEvent::Accepted { payer: payer.to_address(), payment, hash });
    }

    pub(super) fn trace_secret(&mut self, (payer, id): SaleKey, hash: &SecretHash) {
        let (payment, hash) = (PaymentName(id.0), to_fingerprint(hash));
        self.trace(|_| NodeEvent::SecretReceived { payer: payer.to_address(), payment, hash });
    }
}
