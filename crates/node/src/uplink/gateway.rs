//! Stores the sealed requests of other nodes, forwards them to the ledger, and keeps the answers for repeats.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::{Instant, Rate, TokenBucket};
use meshpay_protocol::NodeKey;
use meshpay_protocol::ledger::{SealedAnswer, SealedRequest};
use meshpay_protocol::limits::MAX_CHANNEL_COUNT;

use super::Outgoing;
use super::wire::{ForwardRequest, QuotaProof, SyncId, UplinkMessage};
use crate::api::Rejection;
use crate::api::io::{ForwardError, ForwardId};
use crate::transport::Locator;

/// How long a request or an answer is kept. It covers a daily window that fails once.
pub(super) const STORAGE_TIME: Duration = Duration::from_secs(50 * 3600);
const MAX_ENTRY_COUNT: usize = 8192;
const MAX_STRANGER_COUNT: usize = 256;
/// It exceeds the channels that one funded account can open to keys of its own.
const MAX_HOLDER_COUNT: usize = MAX_CHANNEL_COUNT + 1024;
const MAX_HOLDER_BYTES: usize = 8 << 20;
/// It has room for the close of a channel whose funding slots are all in use.
const MAX_STORED_BYTES: usize = 32 << 20;
/// A request costs one token, and a new one another for each so many bytes. A stranger's must be smaller than this.
const TOKEN_BYTES: usize = 16 << 10;
const REQUESTER_RATE: Rate = Rate { token_interval: Duration::from_secs(2), burst_token_count: 64 };
/// Keys cost nothing, so all strangers also share this rate.
const STRANGER_RATE: Rate = Rate::per_second(2, 64);
/// The answers are then about 100 kbit/s, which leaves most of the gateway's radio to payments.
const FORWARD_RATE: Rate = Rate::per_second(20, 20);
/// Enough for [`FORWARD_RATE`] over a satellite link, on which a connection takes 1.5 s.
const MAX_FORWARDING_COUNT: usize = 32;
/// A request with which the connection fails more often is dropped, since it may be too large for the uplink.
const MAX_FAILURE_COUNT: u32 = 4;

/// The state of a gateway's own connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Connection {
    Online,
    /// Down, and expected to return.
    Intermittent,
    /// Down. Every node has had a connection before an outage, which is no reason to expect a window.
    Lost,
}

/// With whom a requester shares its limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Quota {
    /// It has a credential, or a channel with the gateway.
    Own,
    /// It has a channel with another node. The ledger limits the number of such keys.
    ChannelHolders,
    Strangers,
}

/// The order in which requests are forwarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    WithAction,
    WithoutAction,
    ChannelHolder,
    Stranger,
}

#[derive(Debug)]
enum State {
    /// The request is in the queue, or on its way to the ledger.
    Pending(SealedRequest),
    Answered(SealedAnswer),
    Rejected,
}

/// The newest request of one node.
#[derive(Debug)]
struct Entry {
    id: SyncId,
    locator: Option<Locator>,
    class: Class,
    stored_at: Instant,
    bucket: TokenBucket,
    /// How often the connection has failed with this request.
    failure_count: u32,
    state: State,
}

impl Entry {
    fn count_bytes(&self) -> usize {
        match &self.state {
            State::Pending(request) => request.count_bytes(),
            State::Answered(answer) => answer.count_bytes(),
            State::Rejected => 0,
        }
    }

    /// Returns what the requester with `key` is told. A request that is about to be forwarded needs no reply.
    fn build_reply(&self, key: NodeKey, connection: Connection) -> Option<Outgoing> {
        let is_online = connection == Connection::Online;
        let message = match &self.state {
            State::Pending(_) if is_online => return None,
            State::Pending(_) => UplinkMessage::Stored {
                id: self.id,
                expects_window: connection == Connection::Intermittent,
            },
            State::Answered(answer) => {
                UplinkMessage::Answer { id: self.id, answer: answer.clone(), is_online }
            }
            State::Rejected => UplinkMessage::Rejected(self.id),
        };
        Some(Outgoing { receiver: key, locator: self.locator, message })
    }

    fn to_queue_key(&self, key: NodeKey) -> (Class, Instant, NodeKey) {
        (self.class, self.stored_at, key)
    }
}

#[derive(Debug, Default)]
pub(super) struct Gateway {
    entries: BTreeMap<NodeKey, Entry>,
    /// The pending entries that the driver does not have.
    queue: BTreeSet<(Class, Instant, NodeKey)>,
    forwarding: BTreeMap<ForwardId, (NodeKey, SyncId)>,
    forward_count: u64,
    last_answer_at: Option<Instant>,
    forward_bucket: TokenBucket,
    stranger_bucket: TokenBucket,
}

impl Gateway {
    /// Stores the `request` of `sender` in place of its earlier one, unless it is a repeat. Returns the reply.
    /// `get_quota` verifies the request's proof.
    pub fn handle_request(
        &mut self,
        now: Instant,
        sender: NodeKey,
        request: ForwardRequest,
        connection: Connection,
        get_quota: impl FnOnce(Option<&QuotaProof>) -> Quota,
    ) -> Result<Option<Outgoing>, Rejection> {
        let known = self.entries.get_mut(&sender);
        let quota = match known.as_ref().map(|it| it.class) {
            Some(Class::WithAction | Class::WithoutAction) => Quota::Own,
            _ => get_quota(request.proof.as_ref()),
        };
        let mut bucket = known.as_ref().map(|it| it.bucket).unwrap_or_default();
        let repeated = known.filter(|it| it.id == request.id);
        // The fragments of a repeated large message are not sent again.
        let token_count =
            1 + if repeated.is_some() { 0 } else { request.request.count_bytes() / TOKEN_BYTES };
        let is_admitted = bucket.try_consume(now, REQUESTER_RATE, token_count)
            && (quota != Quota::Strangers
                || token_count == 1 && self.stranger_bucket.try_consume(now, STRANGER_RATE, 1));
        if !is_admitted {
            return Err(Rejection::RequestRateLimit);
        }
        if let Some(entry) = repeated {
            (entry.bucket, entry.locator) = (bucket, request.locator);
            return Ok(entry.build_reply(sender, connection));
        }
        let class = match quota {
            Quota::Own if request.has_action => Class::WithAction,
            Quota::Own => Class::WithoutAction,
            Quota::ChannelHolders => Class::ChannelHolder,
            Quota::Strangers => Class::Stranger,
        };
        let (id, locator, state) = (request.id, request.locator, State::Pending(request.request));
        let entry = Entry { id, locator, class, stored_at: now, bucket, failure_count: 0, state };
        self.remove_entry(sender);
        self.queue.insert(entry.to_queue_key(sender));
        self.entries.insert(sender, entry);
        self.evict_entries(now);
        Ok(self
            .entries
            .get(&sender)
            .ok_or(Rejection::RequestRateLimit)?
            .build_reply(sender, connection))
    }

    /// Whether a node has used this one as its gateway within [`STORAGE_TIME`].
    pub fn is_in_use(&self, now: Instant) -> bool {
        self.entries.values().any(|entry| now - entry.stored_at < STORAGE_TIME)
    }

    /// Whether the ledger has answered a forwarded request within [`STORAGE_TIME`].
    pub fn has_served(&self, now: Instant) -> bool {
        self.last_answer_at.is_some_and(|at| now - at < STORAGE_TIME)
    }

    /// Returns when [`poll_forward`](Self::poll_forward) has a request.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        (!self.queue.is_empty() && self.forwarding.len() < MAX_FORWARDING_COUNT)
            .then(|| self.forward_bucket.get_ready_time(FORWARD_RATE))
    }

    /// Returns the next request for the ledger.
    pub fn poll_forward(&mut self, now: Instant) -> Option<(ForwardId, SealedRequest)> {
        self.get_next_deadline().filter(|at| *at <= now)?;
        self.forward_bucket.consume(now, FORWARD_RATE, 1);
        let (_, _, key) = self.queue.pop_first()?;
        let Entry { id, state: State::Pending(request), .. } = &self.entries[&key] else {
            unreachable!("a queued entry is pending")
        };
        self.forward_count += 1;
        self.forwarding.insert(ForwardId(self.forward_count), (key, *id));
        Some((ForwardId(self.forward_count), request.clone()))
    }

    /// Takes the driver's `result` for the request `id`. Returns the reply to its requester.
    pub fn finish_forward(
        &mut self,
        now: Instant,
        id: ForwardId,
        result: Result<SealedAnswer, ForwardError>,
        connection: Connection,
    ) -> Option<Outgoing> {
        let (key, sync_id) = self.forwarding.remove(&id)?;
        let entry = self.entries.get_mut(&key).filter(|entry| entry.id == sync_id)?;
        // The requester may have sent this id again after another one.
        let is_queued = self.queue.contains(&entry.to_queue_key(key));
        if is_queued || !matches!(entry.state, State::Pending(_)) {
            return None;
        }
        if result.is_ok() {
            self.last_answer_at = Some(now);
        }
        match result {
            Ok(answer) => entry.state = State::Answered(answer),
            Err(ForwardError::Unreachable) if entry.failure_count < MAX_FAILURE_COUNT => {
                entry.failure_count += 1;
                self.queue.insert(entry.to_queue_key(key));
            }
            Err(_) => entry.state = State::Rejected,
        }
        let reply = entry.build_reply(key, connection);
        self.evict_entries(now);
        reply
    }

    /// Removes the expired entries, and then those beyond the limits: the largest first, then strangers' and answered ones.
    fn evict_entries(&mut self, now: Instant) {
        let is_expired = |entry: &Entry| now - entry.stored_at >= STORAGE_TIME;
        for (key, entry) in self.entries.extract_if(.., |_, entry| is_expired(entry)) {
            self.queue.remove(&entry.to_queue_key(key));
        }
        while let Some(key) = self.find_excess_entry() {
            self.remove_entry(key);
        }
    }

    fn find_excess_entry(&self) -> Option<NodeKey> {
        self.find_excess_in_class(Some(Class::Stranger), MAX_STRANGER_COUNT, MAX_STORED_BYTES)
            .or_else(|| {
                let class = Some(Class::ChannelHolder);
                self.find_excess_in_class(class, MAX_HOLDER_COUNT, MAX_HOLDER_BYTES)
            })
            .or_else(|| self.find_excess_in_class(None, MAX_ENTRY_COUNT, MAX_STORED_BYTES))
    }

    /// Returns the entry to evict if those of `class`, or else all, exceed `max_count` or `max_bytes`.
    fn find_excess_in_class(
        &self,
        class: Option<Class>,
        max_count: usize,
        max_bytes: usize,
    ) -> Option<NodeKey> {
        let entries =
            self.entries.iter().filter(|(_, entry)| class.is_none_or(|it| entry.class == it));
        let (count, byte_count) = (entries.clone())
            .fold((0, 0), |(count, bytes), (_, entry)| (count + 1, bytes + entry.count_bytes()));
        let excess = if byte_count > max_bytes {
            entries.max_by_key(|(_, entry)| entry.count_bytes())
        } else if count > max_count {
            entries.max_by_key(|(_, entry)| {
                let is_finished = !matches!(entry.state, State::Pending(_));
                (is_finished, entry.class, Reverse(entry.stored_at))
            })
        } else {
            None
        };
        excess.map(|(key, _)| *key)
    }

    fn remove_entry(&mut self, key: NodeKey) {
        if let Some(entry) = self.entries.remove(&key) {
            self.queue.remove(&entry.to_queue_key(key));
        }
    }
}

#[cfg(test)]
mod tests {
    use meshpay_protocol::codec::{decode, encode, hash};

    use super::*;

    fn create_key(index: usize) -> NodeKey {
        NodeKey(hash("test-key", &index).0)
    }

    /// Stores a request of `byte_count` bytes from the node with `index`, at `index` seconds.
    fn store_request(gateway: &mut Gateway, index: usize, class: Class, byte_count: usize) -> bool {
        let request = decode(&encode(&(create_key(0), [0u8; 16], vec![0u8; byte_count]))).unwrap();
        let has_action = class == Class::WithAction;
        let request = ForwardRequest { id: 1, proof: None, locator: None, has_action, request };
        let now = Instant(0) + Duration::from_secs(index as u64);
        let quota = match class {
            Class::WithAction | Class::WithoutAction => Quota::Own,
            Class::ChannelHolder => Quota::ChannelHolders,
            Class::Stranger => Quota::Strangers,
        };
        gateway
            .handle_request(now, create_key(index), request, Connection::Intermittent, |_| quota)
            .is_ok()
    }

    #[test]
    fn requests_with_actions_go_first_and_those_of_strangers_last() {
        let mut gateway = Gateway::default();
        let classes = [
            Class::Stranger,
            Class::ChannelHolder,
            Class::WithoutAction,
            Class::WithAction,
            Class::WithAction,
        ];
        for (index, class) in classes.into_iter().enumerate() {
            assert!(store_request(&mut gateway, index, class, index));
        }
        let requests = std::iter::from_fn(|| gateway.poll_forward(Instant(0)));
        assert_eq!(
            Vec::from_iter(requests.map(|(_, request)| request.count_bytes())),
            [3, 4, 2, 1, 0]
        );
    }

    #[test]
    fn strangers_and_large_requests_displace_no_small_one() {
        let mut gateway = Gateway::default();
        store_request(&mut gateway, 0, Class::WithoutAction, 100);
        (1..=1000).for_each(|index| _ = store_request(&mut gateway, index, Class::Stranger, 100));
        assert!(!store_request(&mut gateway, 1001, Class::Stranger, TOKEN_BYTES));
        (1002..1005)
            .for_each(|index| _ = store_request(&mut gateway, index, Class::WithAction, 12 << 20));
        assert!(gateway.entries.contains_key(&create_key(0)));
        assert_eq!([gateway.entries.len(), gateway.queue.len()], [1 + MAX_STRANGER_COUNT + 2; 2]);
    }

    #[test]
    fn new_keys_do_not_evict_the_request_of_a_wallet_without_a_credential() {
        let mut gateway = Gateway::default();
        store_request(&mut gateway, 0, Class::ChannelHolder, 1000);
        for index in 1..=MAX_CHANNEL_COUNT {
            assert!(store_request(&mut gateway, 2 * index, Class::Stranger, 100));
            assert!(store_request(&mut gateway, 2 * index + 1, Class::ChannelHolder, 100));
        }
        assert!(gateway.entries.contains_key(&create_key(0)), "the first request is evicted");
    }

    #[test]
    fn large_requests_of_channel_holders_displace_none_with_a_credential() {
        let mut gateway = Gateway::default();
        store_request(&mut gateway, 0, Class::WithAction, 12 << 20);
        (1..=40).for_each(|it| _ = store_request(&mut gateway, it, Class::ChannelHolder, 1 << 20));
        assert!(gateway.entries.contains_key(&create_key(0)));
        assert_eq!(gateway.entries.len(), 1 + (MAX_HOLDER_BYTES >> 20));
    }

    #[test]
    #[should_panic(expected = "the first request is evicted")]
    fn keys_with_channels_do_not_evict_the_request_of_a_wallet_without_a_credential() {
        let mut gateway = Gateway::default();
        for index in 0..=MAX_HOLDER_COUNT {
            assert!(store_request(&mut gateway, index, Class::ChannelHolder, 100));
        }
        assert!(gateway.entries.contains_key(&create_key(0)), "the first request is evicted");
    }

    #[test]
    fn entries_are_bounded_in_number_and_age() {
        let mut gateway = Gateway::default();
        (0..MAX_ENTRY_COUNT + 10)
            .for_each(|index| _ = store_request(&mut gateway, index, Class::WithAction, 0));
        assert_eq!([gateway.entries.len(), gateway.queue.len()], [MAX_ENTRY_COUNT; 2]);
        store_request(&mut gateway, 2 * STORAGE_TIME.as_secs() as usize, Class::WithAction, 0);
        assert_eq!([gateway.entries.len(), gateway.queue.len()], [1; 2]);
    }
}
