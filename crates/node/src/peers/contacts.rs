//! Whether other nodes answer now. Beyond a direct link the mesh can only guess that, so a client that
//! shows a balance or a quote has the node send echo requests.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, Rate, TokenBucket};
use meshpay_mesh::{Locator, Mesh, PathEstimate};
use meshpay_protocol::{Engine, FailureReason, ReleaseCause, ReservationId, ReservationView};

use super::echo::{EchoRequest, InvoiceQuery};
use crate::transport::control::OutgoingControlMessage;
use crate::transport::{Transport, has_internet_link};

/// How long the result of a round of echo requests overrides the mesh's estimate.
const RESULT_LIFETIME: Duration = Duration::from_secs(30);
/// A peer that has not answered for this long is out of reach, until it does.
const REACH_TIMEOUT: Duration = Duration::from_secs(2);
/// When the requests of one round are due, from its start.
const REQUEST_OFFSETS_MS: [u64; 4] = [0, 800, 2000, 4000];
const ECHO_REPLY_RATE: Rate = Rate::per_second(20, 100);

type RoundKey = (Address, Option<InvoiceQuery>);

/// What a round of echo requests has shown of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reachability {
    /// It has answered, with its reason if it refuses the invoice of the [`InvoiceQuery`].
    Confirmed(Option<FailureReason>),
    /// It has answered that the invoice of the [`InvoiceQuery`] cannot use some of its channels.
    Restricted,
    /// It counts as in reach, and its answer is awaited.
    Expected,
    /// It counts as out of reach, or its answer is overdue. One may still come.
    Absent,
}

#[derive(Debug)]
struct Round {
    started_at: Instant,
    request_count: usize,
    /// Whether the peer had a direct link. The round says nothing once that changes.
    is_direct: bool,
    /// The start of the oldest round since the last answer.
    unanswered_since: Option<Instant>,
    answered_at: Option<Instant>,
    /// The last hops through which the peer takes no voucher yet, by its last answer (V3).
    voucher_waits: Vec<Address>,
    refusal: Option<FailureReason>,
    /// The peers whose channels the invoice of the query cannot use.
    excluded_peers: Vec<Address>,
}

impl Round {
    fn new(now: Instant, is_direct: bool) -> Self {
        Self {
            started_at: now,
            request_count: 0,
            is_direct,
            unanswered_since: Some(now),
            answered_at: None,
            voucher_waits: Vec::new(),
            refusal: None,
            excluded_peers: Vec::new(),
        }
    }

    fn is_overdue(&self, now: Instant) -> bool {
        self.unanswered_since.is_some_and(|since| now - since >= REACH_TIMEOUT)
    }

    /// Returns whether a request is due. A round that is older than `max_age` starts again.
    fn poll_request(&mut self, now: Instant, max_age: Duration) -> bool {
        let is_waiting = self.unanswered_since.is_none() && !self.voucher_waits.is_empty();
        if now - self.started_at > if is_waiting { max_age.min(REACH_TIMEOUT) } else { max_age } {
            (self.started_at, self.request_count) = (now, 0);
            self.unanswered_since.get_or_insert(now);
        }
        let offset = REQUEST_OFFSETS_MS.get(self.request_count).copied().map(Duration::from_millis);
        let is_due = self.unanswered_since.is_some()
            && offset.is_some_and(|offset| self.started_at + offset <= now);
        self.request_count += usize::from(is_due);
        is_due
    }
}

/// The latest round of echo requests to each peer, and that of each query.
#[derive(Debug, Default)]
pub(crate) struct PeerProber {
    rounds: BTreeMap<RoundKey, Round>,
    /// The latest round along the path of each reservation.
    path_rounds: BTreeMap<ReservationId, Round>,
    pruned_at: Instant,
    /// The last message of each peer with a channel or a reservation.
    heard_at: BTreeMap<Address, Instant>,
    echo_bucket: TokenBucket,
}

impl PeerProber {
    /// Whether the rate limit allows another echo reply.
    pub fn admit_echo_request(&mut self, now: Instant) -> bool {
        self.echo_bucket.try_consume(now, ECHO_REPLY_RATE, 1)
    }

    /// Records the echo reply of `peer` to `query`. It also answers the round without a query.
    pub fn record_answer(
        &mut self,
        now: Instant,
        (peer, query): RoundKey,
        voucher_waits: Vec<Address>,
        verdict: (Option<ReleaseCause>, Vec<Address>),
    ) {
        for (query, (refusal, excluded_peers)) in [(query, verdict), (None, (None, Vec::new()))] {
            if let Some(round) = self.rounds.get_mut(&(peer, query)) {
                round.voucher_waits.clone_from(&voucher_waits);
                round.refusal = refusal.and_then(FailureReason::from_payee_cause);
                round.excluded_peers = excluded_peers;
                (round.unanswered_since, round.answered_at) = (None, Some(now));
            }
        }
    }

    /// The peers whose channels the invoice of the round `key` cannot use, by the payee's reply.
    pub fn list_excluded_peers(&self, key: RoundKey) -> Vec<Address> {
        self.rounds.get(&key).map_or_else(Vec::new, |round| round.excluded_peers.clone())
    }

    /// Returns whether a request of the round `key` is due. One that is older than `max_age` starts again.
    fn poll_request(
        &mut self,
        now: Instant,
        (key, is_direct): (RoundKey, bool),
        max_age: Duration,
    ) -> bool {
        self.prune_rounds(now);
        if self.rounds.get(&key).is_some_and(|round| round.is_direct != is_direct) {
            self.rounds.remove(&key);
        }
        self.rounds.entry(key).or_insert(Round::new(now, is_direct)).poll_request(now, max_age)
    }

    fn prune_rounds(&mut self, now: Instant) {
        if now - self.pruned_at > RESULT_LIFETIME {
            self.rounds.retain(|_, round| now - round.started_at < RESULT_LIFETIME);
            self.path_rounds.retain(|_, round| now - round.started_at < RESULT_LIFETIME);
            self.pruned_at = now;
        }
    }

    /// Like [`Self::probe_peer`], for an echo through every relay of the reservation `id`.
    pub fn probe_path(
        &mut self,
        transport: &mut Transport,
        engine: &Engine,
        now: Instant,
        id: ReservationId,
        max_age: Duration,
    ) -> Reachability {
        self.prune_rounds(now);
        let round = self.path_rounds.entry(id).or_insert(Round::new(now, false));
        if round.poll_request(now, max_age.min(RESULT_LIFETIME)) {
            transport.send_path_echo(engine, now, id);
        }
        match round.unanswered_since {
            None => Reachability::Confirmed(None),
            Some(_) if round.is_overdue(now) => Reachability::Absent,
            Some(_) => Reachability::Expected,
        }
    }

    pub fn record_path_answer(&mut self, id: ReservationId) {
        self.path_rounds.entry(id).and_modify(|round| round.unanswered_since = None);
    }

    /// Whether the answer to a recent echo request along the reservation `id` is overdue.
    pub fn is_path_unresponsive(&self, now: Instant, id: ReservationId) -> bool {
        let round = self.path_rounds.get(&id);
        round.is_some_and(|it| now - it.started_at < RESULT_LIFETIME && it.is_overdue(now))
    }

    /// The time since the last message of `peer` in this boot.
    pub fn get_silence(&self, now: Instant, peer: Address) -> Option<Duration> {
        Some(now - *self.heard_at.get(&peer)?)
    }

    /// Whether the beneficiary of `view` has recently said that it takes no voucher on it yet.
    pub fn is_suspended(&self, now: Instant, view: &ReservationView) -> bool {
        let last_hop = view.path.as_ref().and_then(|path| path.nodes.iter().nth_back(1));
        self.rounds.get(&(view.peer.to_address(), None)).zip(last_hop).is_some_and(
            |(round, last_hop)| {
                now - round.started_at < RESULT_LIFETIME && round.voucher_waits.contains(last_hop)
            },
        )
    }

    /// Whether `peer` is in reach without a direct link, if a recent round says so.
    fn find_reach(&self, now: Instant, peer: Address) -> Option<bool> {
        let round = self
            .rounds
            .get(&(peer, None))
            .filter(|it| !it.is_direct && now - it.started_at < RESULT_LIFETIME)?;
        if round.is_overdue(now) {
            return Some(false);
        }
        round.answered_at.filter(|&at| now - at < RESULT_LIFETIME).map(|_| true)
    }

    /// Records an authenticated message from `sender`.
    pub fn record_contact(&mut self, engine: &Engine, now: Instant, sender: Address) {
        if let Some(heard_at) = self.heard_at.get_mut(&sender) {
            *heard_at = now;
        } else if engine.get_peer_key(sender).is_some()
            || engine.find_reservation_peer_key(sender).is_some()
        {
            self.heard_at.insert(sender, now);
        }
    }

    /// Whether a message can reach `peer` without being carried.
    pub fn is_in_reach(&self, mesh: &Mesh, now: Instant, peer: Address) -> bool {
        match self.find_reach(now, peer) {
            Some(true) if mesh.iter_neighbors().next().is_some() => true,
            Some(_) => has_direct_link(mesh, now, peer),
            None => mesh.estimate_path(now, peer, None) != PathEstimate::Unreachable,
        }
    }

    /// Like [`Self::is_in_reach`], but false if neither a recent round nor the mesh knows a path.
    pub fn has_live_path(&self, mesh: &Mesh, now: Instant, peer: Address) -> bool {
        self.is_in_reach(mesh, now, peer)
            && (self.find_reach(now, peer).is_some()
                || mesh.estimate_path(now, peer, None) != PathEstimate::Unknown)
    }

    /// Sends `peer` an echo request if one is due. There is no timer: the client's polls drive a round.
    pub fn probe_peer(
        &mut self,
        transport: &Transport,
        now: Instant,
        (peer, query): RoundKey,
        locator: Option<Locator>,
        max_age: Duration,
    ) -> (Reachability, Option<OutgoingControlMessage>) {
        let mesh = transport.get_mesh();
        if mesh.iter_neighbors().next().is_none() && !has_internet_link(mesh, now, peer) {
            self.rounds.remove(&(peer, None));
            return (Reachability::Absent, None);
        }
        let (is_direct, max_age) = (has_direct_link(mesh, now, peer), max_age.min(RESULT_LIFETIME));
        let mut poll_request = |query| self.poll_request(now, ((peer, query), is_direct), max_age);
        // One request serves both rounds.
        let is_query_due = query.is_some() && poll_request(query);
        let request = (poll_request(None) || is_query_due)
            .then(|| EchoRequest(query).address_to(peer, locator));
        let round = &self.rounds[&(peer, query)];
        let reachability = match round.unanswered_since {
            None if round.refusal.is_none() && !round.excluded_peers.is_empty() => {
                Reachability::Restricted
            }
            None => Reachability::Confirmed(round.refusal),
            Some(since) if now - since < REACH_TIMEOUT && self.is_in_reach(mesh, now, peer) => {
                Reachability::Expected
            }
            Some(_) => Reachability::Absent,
        };
        (reachability, request)
    }
}

fn has_direct_link(mesh: &Mesh, now: Instant, peer: Address) -> bool {
    has_internet_link(mesh, now, peer) || mesh.iter_neighbors().any(|(it, _)| it == peer)
}
