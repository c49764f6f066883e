//! Decides when a dormant channel resumes: one that is private, idle, and not resumed since the boot.
//!
//! A town has tens of these for each phone. If all resumed after a boot, as other channels do, their
//! handshakes would fill the radio (`journal/decisions/private-channels.md`).

use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

use meshpay_base::{Address, Deadlines, Instant};
use meshpay_protocol::{ChannelId, ChannelPhase, ChannelView, Engine};

/// For how long after a payment's request the resume with a distant peer is repeated.
const REQUEST_LIFETIME: Duration = Duration::from_secs(15);
/// A node that waits for all its peers asks one of them this often, in turn.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The most dormant peers that clients have asked at one time, as many as a batch pays at one time.
const MAX_VERIFICATION_COUNT: usize = 32;
/// The pause after each round, which doubles. A peer that sleeps for days then costs little.
const ROUND_PAUSES: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(1800)];

pub(super) struct PrivateResumes {
    dormant_peers: BTreeSet<Address>,
    /// Until when each of those may be asked although it is no neighbor.
    requests: Deadlines<Address>,
    /// The dormant peers that are asked for a client, and until when.
    verifications: Deadlines<Address>,
    next_poll_at: Option<Instant>,
    last_polled_peer: Option<Address>,
    round_pause: Duration,
    /// Whether a client waits for the history's verification, which is worth the rest of one round.
    is_round_requested: bool,
}

impl PrivateResumes {
    pub fn new() -> Self {
        Self {
            dormant_peers: BTreeSet::new(),
            requests: Deadlines::default(),
            verifications: Deadlines::default(),
            next_poll_at: None,
            last_polled_peer: None,
            round_pause: ROUND_PAUSES[0],
            is_round_requested: false,
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.next_poll_at
    }

    pub fn update_channel(&mut self, channel: &ChannelView) {
        let peer = channel.peer.to_address();
        if is_dormant(channel) {
            self.dormant_peers.insert(peer);
        } else if self.dormant_peers.remove(&peer) {
            self.verifications.set(peer, None);
        }
    }

    /// Lets the channel with `peer` resume over any live path, because a payment needs it.
    pub fn request_resume(&mut self, now: Instant, peer: Address) {
        self.add_request(now, peer, REQUEST_LIFETIME);
    }

    pub fn is_requested(&self, now: Instant, peer: Address) -> bool {
        self.requests.get(peer).is_some_and(|deadline| now < deadline)
    }

    /// Starts to ask the dormant peers in turn, if `engine` waits for all its peers.
    pub fn schedule_polls(&mut self, engine: &Engine, now: Instant) {
        if !self.dormant_peers.is_empty() && engine.is_awaiting_all_peers() {
            self.next_poll_at.get_or_insert(now + POLL_INTERVAL);
        }
    }

    /// Requests the resume with `peer` for a client that waits for the history of its payments to `peer`. Returns
    /// whether that request is new. Beyond [`MAX_VERIFICATION_COUNT`] peers, it starts a round over all instead.
    pub fn request_verification(&mut self, now: Instant, peer: Address) -> bool {
        while self.verifications.pop_due(now).is_some() {}
        if !self.dormant_peers.contains(&peer) || self.verifications.get(peer).is_some() {
            return false;
        }
        if self.verifications.len() == MAX_VERIFICATION_COUNT {
            self.is_round_requested = true;
            self.next_poll_at.get_or_insert(now);
            return false;
        }
        self.verifications.set(peer, Some(now + REQUEST_LIFETIME));
        self.request_resume(now, peer);
        true
    }

    /// Returns the peer whose turn it is, and requests its resume.
    pub fn poll_due_peer(&mut self, engine: &Engine, now: Instant) -> Option<Address> {
        self.next_poll_at.take_if(|time| *time <= now)?;
        if !self.is_round_requested && !engine.is_awaiting_all_peers() {
            return None;
        }
        let start = self.last_polled_peer.map_or(Bound::Unbounded, Bound::Excluded);
        self.last_polled_peer = self.dormant_peers.range((start, Bound::Unbounded)).next().copied();
        let Some(peer) = self.last_polled_peer else {
            self.is_round_requested = false;
            self.next_poll_at = (!self.dormant_peers.is_empty()).then(|| now + self.round_pause);
            self.round_pause = ROUND_PAUSES[1].min(2 * self.round_pause);
            return None;
        };
        self.next_poll_at = Some(now + POLL_INTERVAL);
        self.add_request(now, peer, POLL_INTERVAL);
        Some(peer)
    }

    fn add_request(&mut self, now: Instant, peer: Address, lifetime: Duration) {
        while self.requests.pop_due(now).is_some() {}
        self.requests.set(peer, self.requests.get(peer).max(Some(now + lifetime)));
    }
}

fn is_dormant(channel: &ChannelView) -> bool {
    channel.is_private && channel.is_idle() && channel.phase == ChannelPhase::Resuming
}

/// Returns the id of the channel with `peer`, if it is dormant.
pub(super) fn find_dormant_channel(engine: &Engine, peer: Address) -> Option<ChannelId> {
    engine.get_channel_with(peer).filter(is_dormant).map(|channel| channel.id)
}
