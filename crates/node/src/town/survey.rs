//! A kiosk asks each vendor and kiosk for its status, in rounds that a client starts.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meshpay_base::{Deadlines, Instant, Rate, TokenBucket};
use meshpay_protocol::NodeKey;
use meshpay_protocol::town::{DirectoryEntry, Role};

use super::status::{StatusQuery, StatusReply, address_body, hash_record};
use crate::api::{MemberStatus, QueryState, Rejection, StatusRecord};
use crate::transport::Locator;
use crate::transport::control::OutgoingControlMessage;

/// Keeps a round under 1% of one link of 250 kbit/s (`journal/decisions/town-status.md`).
const QUERY_RATE: Rate =
    Rate { token_interval: Duration::from_millis(2000), burst_token_count: 12 };
const QUERY_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_ATTEMPT_COUNT: u32 = 3;
/// From the end of a round to the earliest start of the next.
const ROUND_INTERVAL: Duration = Duration::from_secs(10);
/// For this long after the boot, the mesh's map may lack a running kiosk (`journal/decisions/town-status.md`).
const MAP_TIMEOUT: Duration = Duration::from_secs(20);
/// How often a round that waits for the map looks at it again.
const MAP_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
struct Task {
    key: NodeKey,
    role: Role,
    attempt_count: u32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Observation {
    state: QueryState,
    record: Option<(StatusRecord, Instant)>,
}

#[derive(Debug)]
pub(crate) struct Survey {
    own_key: NodeKey,
    /// One for each round, so that a late reply to an earlier attempt counts.
    query: StatusQuery,
    /// The tasks that wait for the rate limit.
    queue: VecDeque<Task>,
    /// The tasks that wait for a reply, each until its timer.
    running: BTreeMap<NodeKey, Task>,
    timers: Deadlines<NodeKey>,
    observations: BTreeMap<NodeKey, Observation>,
    bucket: TokenBucket,
    next_round_at: Instant,
    /// From when a kiosk without a path counts as unreachable.
    map_deadline: Instant,
    /// The time before which the first task of `queue` is not due, because it waits for the map.
    next_map_poll_at: Instant,
}

impl Survey {
    pub fn new(now: Instant, own_key: NodeKey, first_nonce: u32) -> Self {
        Self {
            own_key,
            query: StatusQuery { nonce: first_nonce },
            queue: VecDeque::new(),
            running: BTreeMap::new(),
            timers: Deadlines::default(),
            observations: BTreeMap::new(),
            bucket: TokenBucket::default(),
            next_round_at: Instant(0),
            map_deadline: now + MAP_TIMEOUT,
            next_map_poll_at: Instant(0),
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let send_time = (!self.queue.is_empty())
            .then(|| self.bucket.get_ready_time(QUERY_RATE).max(self.next_map_poll_at));
        send_time.into_iter().chain(self.timers.get_next()).min()
    }

    pub fn count_remaining_queries(&self) -> usize {
        self.queue.len() + self.running.len()
    }

    /// Starts a round over `directory`, unless one runs or has just ended. Vendors go first, since the
    /// mesh's map already shows which kiosks run.
    pub fn start_due_round(&mut self, now: Instant, directory: &[DirectoryEntry]) {
        if self.count_remaining_queries() > 0 || now < self.next_round_at {
            return;
        }
        self.query.nonce = self.query.nonce.wrapping_add(1);
        let others = directory.iter().filter(|entry| entry.key != self.own_key);
        self.queue =
            others.map(|it| Task { key: it.key, role: it.role, attempt_count: 0 }).collect();
        self.queue.make_contiguous().sort_by_key(|task| task.role);
        let mut old = std::mem::take(&mut self.observations);
        self.observations
            .extend(self.queue.iter().map(|it| (it.key, old.remove(&it.key).unwrap_or_default())));
    }

    /// Returns the next query that is due, with its receiver. A kiosk for which `has_path` fails gets none.
    /// Just after the boot, the round waits for its path instead.
    pub fn poll_query(
        &mut self,
        now: Instant,
        has_path: impl Fn(NodeKey) -> bool,
    ) -> Option<(NodeKey, OutgoingControlMessage)> {
        while let Some(key) = self.timers.pop_due(now) {
            let task = self.running.remove(&key).expect("every timer has a task");
            if task.attempt_count < MAX_ATTEMPT_COUNT {
                self.queue.push_back(task);
            }
            // In a large town, the next attempt is minutes away.
            self.set_state(now, key, QueryState::Unanswered);
        }
        loop {
            let task @ Task { key, role, attempt_count } = *self.queue.front()?;
            if role == Role::Kiosk && !has_path(key) {
                if now < self.map_deadline {
                    self.next_map_poll_at = now + MAP_POLL_INTERVAL;
                    return None;
                }
                self.queue.pop_front();
                self.set_state(now, key, QueryState::Pending);
                continue;
            }
            if !self.bucket.try_consume(now, QUERY_RATE, 1) {
                return None;
            }
            self.queue.pop_front();
            self.running.insert(key, Task { attempt_count: attempt_count + 1, ..task });
            self.timers.set(key, Some(now + QUERY_TIMEOUT));
            let locator = (role == Role::Kiosk).then(|| Locator::from_kiosk(key.to_address()));
            return Some((
                key,
                OutgoingControlMessage { locator, ..address_body(key.to_address(), &self.query) },
            ));
        }
    }

    fn set_state(&mut self, now: Instant, key: NodeKey, state: QueryState) {
        self.observations.entry(key).or_default().state = state;
        self.next_round_at = now + ROUND_INTERVAL;
    }

    /// Takes the `reply` of the authenticated `sender`, if it answers this round's query.
    pub fn handle_reply(
        &mut self,
        now: Instant,
        sender: NodeKey,
        reply: StatusReply,
    ) -> Result<(), Rejection> {
        let observation = self.observations.get_mut(&sender).ok_or(Rejection::Unsolicited)?;
        if !sender.verify(&hash_record(&reply.record, self.own_key, self.query), &reply.signature) {
            return Err(Rejection::Unsolicited);
        }
        *observation =
            Observation { state: QueryState::Answered, record: Some((reply.record, now)) };
        self.timers.set(sender, None);
        let old_count = self.count_remaining_queries();
        self.running.remove(&sender);
        self.queue.retain(|task| task.key != sender);
        // A member that repeats its reply must not postpone the next round.
        if self.count_remaining_queries() < old_count {
            self.next_round_at = now + ROUND_INTERVAL;
        }
        Ok(())
    }

    pub fn describe_member(
        &self,
        now: Instant,
        entry: &DirectoryEntry,
        has_path: bool,
    ) -> MemberStatus {
        let Observation { state, record } =
            self.observations.get(&entry.key).copied().unwrap_or_default();
        MemberStatus {
            entry: entry.clone(),
            state: match entry.role == Role::Kiosk && !has_path {
                true if now < self.map_deadline => QueryState::Unknown,
                true => QueryState::Unreachable,
                false => state,
            },
            record: record.map(|(record, received_at)| (record, now - received_at)),
        }
    }
}
