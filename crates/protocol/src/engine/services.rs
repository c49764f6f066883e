//! What every component of the engine uses: the identity, randomness, the outbox and the history.

use std::sync::Arc;

use meshpay_base::{Address, Instant, Now, Timestamp};

use super::channel_set::ChannelSet;
use super::metadata::Metadata;
use super::outbox::Outbox;
use super::recovery::history_verifier::HistoryVerifier;
use super::{Admission, Context, Effect, EngineConfig, Outgoing, Topic};
use crate::channel::Channel;
use crate::channel::LockHints;
use crate::clock::{Anchor, Clock};
use crate::codec::{Digest, Stored, hash};
use crate::funding::{FundingCondition, FundingLock};
use crate::keys::{Identity, NodeKey};
use crate::limits::{MAX_DEADLINE_DISTANCE, MAX_EXPIRY_DISTANCE};
use crate::lock::{ChannelId, Lock, ReleaseCause};
use crate::message::Message;
use crate::records::{Activity, HistoryEntry};
use crate::state::BootNonce;
use crate::store::{Key, Store, StoreError};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Services {
    pub config: EngineConfig,
    pub identity: Identity,
    pub boot_nonce: BootNonce,
    pub outbox: Outbox,
    pub metadata: Metadata,
    pub clock: Clock,
    pub history_verifier: HistoryVerifier,
    seed: Digest,
    random_count: u64,
    pub next_history_sequence: u64,
    /// That of this boot's first entry.
    pub first_history_sequence: u64,
    /// Until when a new entry belongs to the newest stored period.
    pub history_period_end: Option<Instant>,
    /// The running time in the ledger's last view of this boot.
    pub ledger_running_time: Option<Anchor>,
    rejected_message_count: u64,
}

impl Services {
    pub fn new(
        config: EngineConfig,
        identity: Identity,
        seed: [u8; 32],
        clock: Clock,
        next_history_sequence: u64,
        outbox: Outbox,
        history_verifier: HistoryVerifier,
    ) -> Self {
        Self {
            config,
            identity,
            boot_nonce: BootNonce(hash("boot-nonce", &seed).truncate()),
            outbox,
            metadata: Metadata::default(),
            clock,
            history_verifier,
            seed: Digest(seed),
            random_count: 0,
            next_history_sequence,
            first_history_sequence: next_history_sequence,
            history_period_end: None,
            ledger_running_time: None,
            rejected_message_count: 0,
        }
    }

    /// Unpredictable bytes: a hash of the boot's secret seed and a counter.
    pub fn draw_random<const N: usize>(&mut self) -> [u8; N] {
        self.random_count += 1;
        hash("random", &(self.seed, self.random_count)).truncate()
    }

    /// The key of this boot's tokens on channel `id` (S1).
    pub fn derive_session_key(&self, id: ChannelId) -> Digest {
        hash("session", &(self.seed, id))
    }

    pub fn append_history(&mut self, now: Now, activity: Activity) {
        self.append_dated_history(now, now.wall, activity);
    }

    fn append_dated_history(&mut self, now: Now, time: Timestamp, activity: Activity) {
        let sequence = self.next_history_sequence;
        self.next_history_sequence += 1;
        self.start_history_period(now, sequence);
        let entry = HistoryEntry { sequence, time, activity };
        self.outbox.put(Key::for_history(sequence), &entry);
    }

    /// Counts an authenticated message that broke a rule, and logs `reason`.
    pub fn reject_message(&mut self, reason: &'static str) {
        tracing::debug!(reason, "a message breaks a rule of the protocol");
        self.rejected_message_count += 1;
    }

    pub fn rejected_message_count(&self) -> u64 {
        self.rejected_message_count
    }

    /// Sends `message` to `receiver`, which was last at `locator`.
    pub fn send_to(
        &mut self,
        receiver: NodeKey,
        locator: &[u8],
        message: Message,
        topic: Option<Topic>,
    ) {
        let outgoing = Outgoing::new(receiver.to_address(), Some(receiver), message);
        let outgoing = Outgoing { locator: locator.to_vec(), topic, ..outgoing };
        self.outbox.push(Effect::Send(Box::new(outgoing)));
    }

    /// Sends `message` to the other end of `channel`.
    pub fn send_on_channel(&mut self, channel: &Channel, message: Message, topic: Option<Topic>) {
        let locator = channel.get_hub().map_or(&[][..], |hub| &hub.record.peer_locator);
        self.send_to(channel.peer().key, locator, message, topic);
    }

    /// Tells the caller that `channel` has changed, unless this node is its hub.
    pub fn announce_channel(&mut self, channel: &Channel) {
        if channel.get_hub().is_none() {
            self.outbox.push(Effect::ChannelChanged(channel.peer_address));
        } else if channel.is_funder_end() {
            self.outbox.push(Effect::HubChannelChanged(channel.peer_address));
        }
    }

    /// Asks `peer` for its channels with this node (S9).
    pub fn send_channel_query(&mut self, peer: Address, topic: Option<Topic>) {
        let query = Outgoing { topic, ..Outgoing::new(peer, None, Message::ChannelQuery) };
        self.outbox.push(Effect::Send(Box::new(query)));
    }
}

/// All that a component can reach during one call, besides its own state.
pub(super) struct Scope<'a> {
    pub now: Now,
    pub store: &'a dyn Store,
    admission: &'a dyn Admission,
    pub services: &'a mut Services,
    pub channels: &'a mut ChannelSet,
}

impl<'a> Scope<'a> {
    pub fn new(
        context: Context<'a>,
        services: &'a mut Services,
        channels: &'a mut ChannelSet,
    ) -> Self {
        let Context { now, store, admission } = context;
        Self { now, store, admission, services, channels }
    }

    pub fn to_context(&self) -> Context<'a> {
        Context { now: self.now, store: self.store, admission: self.admission }
    }

    /// Reads the record `key`, with the writes that are not durable yet.
    pub fn load<T: Stored>(&self, key: Key) -> Result<Option<T>, StoreError> {
        self.services.outbox.get(self.store, key)
    }

    pub fn append_history(&mut self, activity: Activity) {
        self.services.append_history(self.now, activity);
    }

    /// Appends a payment that an earlier boot made, and of which the store has lost the record. Its
    /// signed `deadline` is the only date that is left.
    pub fn append_recovered_history(&mut self, deadline: Timestamp, activity: Activity) {
        self.services.append_dated_history(self.now, self.now.wall.min(deadline), activity);
    }

    /// Queues `lock` for the next list on channel `id`.
    pub fn offer_lock(
        &mut self,
        id: ChannelId,
        lock: Arc<Lock>,
        lock_hints: LockHints,
    ) -> Result<(), ReleaseCause> {
        let max_expiry =
            self.services.clock.limit_queue_time(self.now, lock.deadline, lock_hints.deadline);
        self.channels.offer_lock(
            self.to_context(),
            self.services.config.kind,
            id,
            lock,
            (lock_hints, max_expiry),
        )
    }

    /// Queues `lock` for a list on the channel with `peer`.
    pub fn offer_funding_lock(
        &mut self,
        peer: Address,
        lock: Arc<FundingLock>,
    ) -> Result<(), ReleaseCause> {
        let limits = &self.services.config.funding;
        self.channels.offer_funding_lock(self.to_context(), limits, peer, lock)
    }

    /// Bounds the expiry of a new funding lock on both sides (V1, L5).
    pub fn check_expiry(&self, condition: &FundingCondition) -> Result<(), ReleaseCause> {
        self.services.clock.check_deadline(self.now, condition.expiry, MAX_EXPIRY_DISTANCE)
    }

    /// Checks the date in a new `lock`, and that its payer, which waits until `deadline`, still
    /// does (P3, L5).
    pub fn check_deadline(&self, lock: &Lock, deadline: Instant) -> Result<(), ReleaseCause> {
        self.services.clock.check_deadline(self.now, lock.deadline, MAX_DEADLINE_DISTANCE)?;
        if self.now.monotonic < deadline { Ok(()) } else { Err(ReleaseCause::Expired) }
    }
}
