//! Holds back the countersignature of a new lock, so that it can travel with the lock's resolution.
//!
//! Most locks are resolved within a second, and then a hop takes three messages instead of four.
//! The offerer cannot sign its next list until the countersignature arrives, so only a channel that
//! was idle delays it, and any further message from the peer ends the delay. To the protocol this is
//! a slow network (`journal/decisions/delayed-countersignature.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Deadlines, Instant};
use meshpay_protocol::state::Operation;
use meshpay_protocol::{Message, Outgoing};

/// How long a channel must have been silent for its next lock's countersignature to be delayed.
const IDLE_DURATION: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct DelayedAcks {
    delay: Duration,
    peers: BTreeMap<Address, Peer>,
    /// The deadlines of the peers with a held message.
    deadlines: Deadlines<Address>,
}

#[derive(Debug, Default)]
struct Peer {
    idle_from: Instant,
    /// Until when the answer to the peer's last update may wait.
    deadline: Option<Instant>,
    held: Option<Box<Outgoing>>,
}

impl DelayedAcks {
    pub fn new(delay: Duration) -> Self {
        Self { delay, peers: BTreeMap::new(), deadlines: Deadlines::default() }
    }

    /// Notes a message from the channel peer `sender`.
    pub fn handle_received(&mut self, now: Instant, sender: Address, message: &Message) {
        let Message::Update { update, .. } = message else { return };
        let is_add = |operation: &Operation| matches!(operation, Operation::Add(_));
        let adds_only = update.pending_list.as_ref().is_some_and(|list| {
            list.iter().any(is_add)
                && list.iter().all(|other| is_add(other) || matches!(other, Operation::Drop { .. }))
        });
        let peer = self.peers.entry(sender).or_default();
        let may_wait = adds_only && peer.idle_from <= now && peer.held.is_none();
        let deadline = if may_wait { now + self.delay } else { now };
        peer.idle_from = now + IDLE_DURATION;
        peer.deadline = Some(deadline);
        if peer.held.is_some() {
            self.deadlines.set(sender, Some(deadline));
        }
    }

    /// Returns `outgoing` unless it is held. An update supersedes the one that is held.
    pub fn filter_outgoing(
        &mut self,
        now: Instant,
        outgoing: Box<Outgoing>,
    ) -> Option<Box<Outgoing>> {
        let (receiver, is_update) =
            (outgoing.receiver, matches!(outgoing.message, Message::Update { .. }));
        let Some(peer) = self.peers.get_mut(&receiver).filter(|_| is_update) else {
            return Some(outgoing);
        };
        let Some(deadline) = peer.deadline else { return Some(outgoing) };
        if outgoing.topic.is_none() && now < deadline {
            peer.held = Some(outgoing);
            self.deadlines.set(receiver, Some(deadline));
            return None;
        }
        (peer.deadline, peer.held) = (None, None);
        self.deadlines.set(receiver, None);
        Some(outgoing)
    }

    /// A held message whose delay is over.
    pub fn poll_expired(&mut self, now: Instant) -> Option<Box<Outgoing>> {
        let receiver = self.deadlines.pop_due(now)?;
        self.peers.get_mut(&receiver)?.held.take()
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadlines.get_next()
    }
}
