//! Whether other nodes answer now. Beyond a direct link the mesh can only guess that, so balances,
//! quotes and payments send echo requests. They share the requests and the results.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, Rate, TokenBucket};
use meshpay_mesh::{Locator, Mesh};
use meshpay_protocol::{Engine, ReservationId};

use super::echo::{EchoReply, InvoiceQuery};
use super::request_table::{Backoff, RequestEvent, RequestTable};
use crate::api::Rejection;
use crate::fifo_map::FifoMap;
use crate::transport::has_direct_link;

/// After this long without an answer, a round of echo requests has failed.
pub(crate) const ECHO_TIMEOUT: Duration = Duration::from_secs(4);
/// A target that has not answered for this long counts as out of reach, until it is heard.
pub(crate) const REACH_TIMEOUT: Duration = Duration::from_secs(2);
/// How old the answer of a quote's payee may be.
pub(crate) const MAX_ECHO_AGE: Duration = Duration::from_secs(2);
/// How long the result of a round overrides the mesh's estimate.
const RESULT_LIFETIME: Duration = Duration::from_secs(30);
const BACKOFF: Backoff = Backoff {
    first_interval: Duration::from_millis(800),
    growth_percent: 200,
    max_interval: Duration::from_secs(8),
};
/// The replies to one sender. The transport limits all unknown senders together, like their payments.
const REPLY_RATE: Rate = Rate::per_second(20, 100);
const LIMITED_SENDER_COUNT: usize = 1024;

/// What an echo request tests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum EchoTarget {
    Node(Address),
    /// Whether a payee takes a payment of its invoice. The reply also answers for [`Self::Node`].
    Invoice(Address, InvoiceQuery),
    /// Every relay of a reservation, and its beneficiary.
    Path(ReservationId),
}

/// What is known of a target since some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EchoState {
    Untested,
    Pending,
    Answered,
    Failed,
}

/// The latest round of requests to one target.
#[derive(Debug)]
struct Round {
    started_at: Instant,
    /// Whether the target had a direct link, so that the round says nothing once that link ends.
    is_direct: bool,
    /// The start of the oldest round since the target was last heard.
    silent_since: Option<Instant>,
    /// The last answer or other live message.
    heard_at: Option<Instant>,
    answered_at: Option<Instant>,
    reply: Option<EchoReply>,
}

#[derive(Debug)]
pub(crate) struct Reachability {
    requests: RequestTable<EchoTarget, Option<Locator>>,
    rounds: BTreeMap<EchoTarget, Round>,
    pruned_at: Instant,
    /// The last message of each peer with a channel or a reservation, live or carried.
    message_times: BTreeMap<Address, Instant>,
    reply_buckets: FifoMap<Address, TokenBucket, LIMITED_SENDER_COUNT>,
}

impl Default for Reachability {
    fn default() -> Self {
        Self {
            requests: RequestTable::new(BACKOFF),
            rounds: BTreeMap::new(),
            pruned_at: Instant::default(),
            message_times: BTreeMap::new(),
            reply_buckets: FifoMap::default(),
        }
    }
}

impl Reachability {
    pub(super) fn get_next_deadline(&self) -> Option<Instant> {
        self.requests.get_next_deadline()
    }

    /// Sends echo requests to `target` from now until it answers, or until `deadline`.
    pub(super) fn start_round(
        &mut self,
        mesh: &Mesh,
        now: Instant,
        target: EchoTarget,
        locator: Option<Locator>,
        deadline: Instant,
    ) {
        if now - self.pruned_at > RESULT_LIFETIME {
            self.rounds.retain(|target, round| {
                now - round.started_at < RESULT_LIFETIME
                    || self.requests.get_request(*target).is_some()
            });
            self.pruned_at = now;
        }
        if let EchoTarget::Invoice(payee, _) = target {
            self.reset_round(mesh, now, EchoTarget::Node(payee));
        }
        self.reset_round(mesh, now, target);
        let locator = locator.or(self.requests.get_request(target).copied().flatten());
        self.requests.start_request(now, target, locator, deadline);
    }

    fn reset_round(&mut self, mesh: &Mesh, now: Instant, target: EchoTarget) {
        let is_direct =
            matches!(target, EchoTarget::Node(peer) if has_direct_link(mesh, now, peer));
        let is_current =
            |old: &Round| old.is_direct == is_direct && now - old.started_at < RESULT_LIFETIME;
        let (silent_since, heard_at, answered_at, reply) =
            match self.rounds.remove(&target).filter(is_current) {
                Some(old) => (old.silent_since, old.heard_at, old.answered_at, old.reply),
                None => (None, None, None, None),
            };
        let silent_since = silent_since.or(Some(now));
        let round =
            Round { started_at: now, is_direct, silent_since, heard_at, answered_at, reply };
        self.rounds.insert(target, round);
    }

    /// Gives the round of `target` the deadline of an ordinary one, if it has a later one.
    pub fn shorten_round(&mut self, target: EchoTarget) {
        self.requests.limit_timeout(target, ECHO_TIMEOUT);
    }

    /// Returns a target that is due an echo request, with its locator.
    pub(super) fn poll_request(&mut self, now: Instant) -> Option<(EchoTarget, Option<Locator>)> {
        loop {
            if let RequestEvent::Send { id, request, .. } = self.requests.poll_event(now)? {
                return Some((id, request));
            }
        }
    }

    /// Applies the rate limit to an echo request from `source`.
    pub fn admit_echo_request(&mut self, now: Instant, source: Address) -> Result<(), Rejection> {
        let mut bucket = self.reply_buckets.get(&source).cloned().unwrap_or_default();
        let is_admitted = bucket.try_consume(now, REPLY_RATE, 1);
        self.reply_buckets.insert(source, bucket);
        is_admitted.then_some(()).ok_or(Rejection::RequestRateLimit)
    }

    pub fn record_reply(
        &mut self,
        engine: &Engine,
        now: Instant,
        sender: Address,
        reply: EchoReply,
    ) {
        self.record_message(engine, now, sender);
        self.record_live_contact(now, sender);
        let voucher_waits = reply.voucher_waits.clone();
        let general = EchoReply {
            voucher_waits,
            query: None,
            refusal: None,
            excluded_peers: Vec::new(),
            ..reply
        };
        if let Some(query) = reply.query {
            self.record_answer(now, EchoTarget::Invoice(sender, query), Some(reply));
        }
        self.record_answer(now, EchoTarget::Node(sender), Some(general));
    }

    pub fn record_path_echo(&mut self, now: Instant, id: ReservationId) {
        self.record_answer(now, EchoTarget::Path(id), None);
    }

    fn record_answer(&mut self, now: Instant, target: EchoTarget, reply: Option<EchoReply>) {
        self.requests.finish_request(target);
        if let Some(round) = self.rounds.get_mut(&target) {
            round.silent_since = None;
            round.heard_at = Some(now);
            round.answered_at = Some(now);
            round.reply = reply;
        }
    }

    /// Records an authenticated message from `sender`, which may have been carried.
    pub fn record_message(&mut self, engine: &Engine, now: Instant, sender: Address) {
        if let Some(time) = self.message_times.get_mut(&sender) {
            *time = now;
        } else if engine.get_peer_key(sender).is_some()
            || engine.find_reservation_peer_key(sender).is_some()
        {
            self.message_times.insert(sender, now);
        }
    }

    /// Records that `peer` has a live path now, which overrides its unanswered echo requests.
    pub fn record_live_contact(&mut self, now: Instant, peer: Address) {
        let Some(round) = self.rounds.get_mut(&EchoTarget::Node(peer)) else { return };
        let was_absent = round.is_overdue(now);
        round.silent_since = None;
        round.heard_at = Some(now);
        if was_absent {
            // Its absence may have been the reason why a path did not answer.
            self.rounds.retain(|target, round| {
                !matches!(target, EchoTarget::Path(_))
                    || round.silent_since.is_none()
                    || self.requests.get_request(*target).is_some()
            });
        }
    }

    /// Returns what the answers and the requests from `since` on show of `target`.
    pub(super) fn get_echo_state(
        &self,
        now: Instant,
        target: EchoTarget,
        since: Instant,
    ) -> EchoState {
        match self.rounds.get(&target) {
            Some(round) if round.answered_at >= Some(since) => EchoState::Answered,
            Some(round) if round.started_at < since => EchoState::Untested,
            Some(round) if now - round.started_at >= ECHO_TIMEOUT => EchoState::Failed,
            Some(_) if self.requests.get_request(target).is_some() => EchoState::Pending,
            _ => EchoState::Untested,
        }
    }

    /// Returns the last reply of `target`, unless that is too old to count.
    pub(super) fn get_reply(&self, now: Instant, target: EchoTarget) -> Option<&EchoReply> {
        let round = self.rounds.get(&target)?;
        round
            .reply
            .as_ref()
            .filter(|_| round.answered_at.is_some_and(|time| now - time < RESULT_LIFETIME))
    }

    /// Returns whether `target` is in reach without a direct link, if a recent round shows that.
    pub(super) fn find_reach(&self, now: Instant, target: EchoTarget) -> Option<bool> {
        let round = self.rounds.get(&target).filter(|round| !round.is_direct)?;
        if round.is_overdue(now) {
            return (now - round.started_at < RESULT_LIFETIME).then_some(false);
        }
        round.heard_at.filter(|_| now - round.started_at < RESULT_LIFETIME).map(|_| true)
    }

    pub(super) fn get_message_time(&self, peer: Address) -> Option<Instant> {
        self.message_times.get(&peer).copied()
    }
}

impl Round {
    fn is_overdue(&self, now: Instant) -> bool {
        self.silent_since.is_some_and(|since| now - since >= REACH_TIMEOUT)
    }
}
