//! Decides when the engine's messages are sent and sent again, and at which priority.

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};
use meshpay_mesh::Mesh;
use meshpay_protocol::{Engine, LockOffer, Message, Outgoing, Topic};

use super::has_direct_link;
use super::private_resumes::{PrivateResumes, find_dormant_channel};
use super::retransmit::MIN_TIMEOUT;
use crate::transport::challenge_limit::ChallengeLimit;
use crate::transport::delayed_ack::DelayedAcks;
use crate::transport::envelope::{Envelopes, decode_locator, derive_mesh_topic};
use crate::transport::retransmit::{Path, Retransmitter};
use crate::transport::urgency::Urgency;

/// For this long after a boot, no message of a resume or of a payment's recovery is replicated. When
/// many nodes start at once, they have no routes yet, and those bundles would fill the radio for minutes.
const STARTUP_TIME: Duration = Duration::from_secs(45);

pub(crate) struct MessageSender {
    pub retransmitter: Retransmitter,
    pub urgency: Urgency,
    pub delayed_acks: DelayedAcks,
    pub challenge_limit: ChallengeLimit,
    pub(super) private_resumes: PrivateResumes,
    booted_at: Instant,
}

impl MessageSender {
    pub fn new(now: Instant, ack_delay: Duration) -> Self {
        Self {
            retransmitter: Retransmitter::default(),
            urgency: Urgency::default(),
            delayed_acks: DelayedAcks::new(ack_delay),
            challenge_limit: ChallengeLimit::default(),
            private_resumes: PrivateResumes::new(),
            booted_at: now,
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let deadlines = [
            self.retransmitter.get_next_deadline(),
            self.retransmitter.get_next_probe_time(),
            self.delayed_acks.get_next_deadline(),
            self.private_resumes.get_next_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Records `message` from the channel peer `peer`.
    pub fn handle_received(&mut self, now: Instant, peer: Address, message: &Message) {
        self.delayed_acks.handle_received(now, peer, message);
        self.urgency.handle_received(peer, message);
    }

    /// Has `engine` repeat each message whose answer is overdue.
    pub fn retransmit_expired(&mut self, engine: &mut Engine, mesh: &Mesh, now: Instant) {
        while let Some(topic) = self.retransmitter.poll_expired(now) {
            let is_delayed = |receiver| mesh.is_exchange_delayed(now, receiver);
            if !self.retransmitter.postpone_repeat(now, topic, is_delayed)
                && !engine.retransmit(topic)
            {
                self.retransmitter.cancel(topic);
            }
        }
        if let Some(peer) = self.private_resumes.poll_due_peer(engine, now) {
            self.start_dormant_resume(engine, peer);
        }
    }

    /// A receiver of unanswered carried messages that is due an echo request. The mesh reports the return of a live
    /// path reliably only for channel peers (`journal/measurements/reservation-bursts.md`). Where most phones sleep,
    /// the receiver probably does too, and its kiosk keeps the messages.
    pub fn poll_echo_receiver(
        &mut self,
        engine: &Engine,
        mesh: &Mesh,
        now: Instant,
    ) -> Option<Address> {
        while let Some(receiver) = self.retransmitter.poll_probe(now) {
            // A timer outlives its answer, and that of a carried message by ten minutes.
            if engine.get_peer_key(receiver).is_none()
                && !mesh.is_partitioned(now)
                && !mesh.is_sleep_common()
                && !self.retransmitter.iter_topics(receiver).all(|topic| engine.is_answered(topic))
            {
                return Some(receiver);
            }
        }
        None
    }

    /// Hastens the resume or the deferred list for which the lock of `offer` must wait.
    pub fn expedite_exchange(
        &mut self,
        engine: &mut Engine,
        now: Instant,
        offer: LockOffer,
        is_urgent: bool,
    ) {
        let is_urgent = self.urgency.handle_offer(offer.hash, is_urgent);
        if let Some(id) =
            offer.hub_channel.filter(|_| !offer.is_resumed || offer.pending_duration >= MIN_TIMEOUT)
        {
            // The hub may be in reach just now, and the timer may have backed off.
            engine.retransmit(Topic::Channel(id));
        } else if !offer.is_resumed {
            self.expedite_resume(engine, now, offer.peer, is_urgent);
        } else if is_urgent
            && !offer.pending_duration.is_zero()
            && let Some(topic) = self.urgency.promote_exchange(offer.peer)
        {
            engine.retransmit(topic);
        }
    }

    /// Starts the resume with `peer` ahead of its turn, and promotes it if `is_urgent`.
    pub fn expedite_resume(
        &mut self,
        engine: &mut Engine,
        now: Instant,
        peer: Address,
        is_urgent: bool,
    ) {
        if find_dormant_channel(engine, peer).is_some() {
            self.private_resumes.request_resume(now, peer);
            self.start_dormant_resume(engine, peer);
        }
        self.retransmitter.expedite_resume(now, peer);
        if is_urgent && let Some(topic) = self.urgency.promote_resume(peer) {
            engine.retransmit(topic);
        }
    }

    /// Starts the resume of a dormant channel with `peer`, unless its timer runs.
    pub fn start_dormant_resume(&self, engine: &mut Engine, peer: Address) {
        if let Some(topic) = find_dormant_channel(engine, peer).map(Topic::Channel)
            && self.retransmitter.iter_topics(peer).all(|running| running != topic)
        {
            engine.retransmit(topic);
        }
    }

    /// Encrypts `outgoing` and schedules its retransmission. Returns it with its retry count, or
    /// `None` if it is not to be sent now.
    pub fn pack_message(
        &mut self,
        engine: &Engine,
        mesh: &Mesh,
        envelopes: &mut Envelopes,
        now: Instant,
        outgoing: &Outgoing,
    ) -> Option<(meshpay_mesh::Message, u32)> {
        if !self.challenge_limit.admit(now, outgoing) {
            return None;
        }
        self.private_resumes.schedule_polls(engine, now);
        let receiver = outgoing.receiver;
        let is_dormant = matches!(&outgoing.message, Message::Handshake(handshake)
            if find_dormant_channel(engine, receiver) == Some(handshake.channel));
        let is_live_only = is_dormant
            || matches!(
                outgoing.message,
                Message::Handshake(_) | Message::ClosePayment { .. } | Message::Refusal { .. }
            ) && now - self.booted_at < STARTUP_TIME;
        let mut timed_topic = outgoing.topic;
        if let (Message::Handshake(handshake), Some(topic)) = (&outgoing.message, outgoing.topic) {
            if is_dormant
                && !self.private_resumes.is_requested(now, receiver)
                && !has_direct_link(mesh, now, receiver)
            {
                // An answer is sent once. Its receiver asks again while it needs the channel.
                self.retransmitter.cancel(topic);
                handshake.token.as_ref()?;
                timed_topic = None;
            }
            if handshake.token.is_none()
                && is_idle_phone(engine, receiver)
                && self.retransmitter.defer_resume(now, topic, receiver)
            {
                return None;
            }
        }
        let (retry_count, spread) = timed_topic.map_or_else(Default::default, |topic| {
            let path = if is_live_only {
                Path::LiveOnly
            } else {
                Path::estimate(mesh, now, receiver, decode_locator(&outgoing.locator))
            };
            self.retransmitter.handle_send(now, topic, receiver, path)
        });
        if let (Some(Topic::Payment(_) | Topic::Accept(_) | Topic::ReceiptQuery(..)), Some(key)) =
            (outgoing.topic, outgoing.receiver_key)
        {
            envelopes.remember_key(receiver, key);
        }
        envelopes.record_urgency(now, receiver, &outgoing.message);
        let (mut priority, marked) = self.urgency.classify_message(outgoing);
        if matches!(outgoing.message, Message::Handshake(_))
            && !is_backbone_channel(engine, mesh, receiver)
            && (is_live_only || !mesh.is_probably_carried(now, receiver))
        {
            priority = self.urgency.classify_handshake(outgoing);
        }
        let has_live_path = || is_live_only || !mesh.is_probably_carried(now, receiver);
        let mut message =
            envelopes.pack(now, &marked, priority, retry_count, spread, has_live_path)?;
        // After a boot, the resume of an idle hub channel can wait for a live path.
        let is_idle_resume = matches!((&outgoing.message, outgoing.topic), (Message::HubHandshake(_), Some(Topic::Channel(id))) if engine.is_hub_channel_idle(id));
        message.carry.take_if(|_| is_live_only || is_idle_resume);
        // The resume of an earlier channel must not replace that of the newest one in a queue.
        if let Message::Handshake(handshake) = &outgoing.message
            && engine.get_channel_with(receiver).is_some_and(|it| it.id != handshake.channel)
        {
            message.topic = Some(derive_mesh_topic(&handshake.channel.0));
        }
        Some((message, retry_count))
    }
}

/// Whether this node and its channel peer `peer` are both kiosks.
fn is_backbone_channel(engine: &Engine, mesh: &Mesh, peer: Address) -> bool {
    mesh.get_kiosk_hop_count() == Some(0)
        && engine.get_channel_with(peer).is_some_and(|it| it.peer_kind == NodeKind::Kiosk)
}

/// Whether `peer` is a phone whose channel has no lock and no pending list.
fn is_idle_phone(engine: &Engine, peer: Address) -> bool {
    engine.get_channel_with(peer).is_some_and(|channel| {
        channel.peer_kind == NodeKind::Phone
            && channel.locks.is_empty()
            && channel.funding.lock_count == 0
            && !channel.is_pending
    })
}
