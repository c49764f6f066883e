//! The node's end of a session.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use meshpay_base::{Instant, LinkId, LinkKind};

use crate::stream::Stream;
use crate::wire::{self, Error, MAX_FRAME_BYTES, Notice, Packet, Request};

/// After this long without a packet, the client checks that the emulator still knows its session.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// What the emulator tells a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// `link` carries frames of at most `mtu_bytes` from now on, at up to `rate_bps` if known.
    LinkUp { link: LinkId, kind: LinkKind, mtu_bytes: usize },
    /// `link` has ended.
    LinkDown { link: LinkId },
    /// A frame has arrived on `link`.
    Frame { link: LinkId, bytes: Vec<u8> },
    /// `frame_count` frames have left the queue of `link`.
    Drained { link: LinkId, frame_count: usize },
}

/// Connects one node to the emulator.
///
/// The driver passes in datagrams, timeouts and frames, and then drains [`poll_event`] and
/// [`poll_datagram`], in that order, so that an acknowledgement shares a datagram with the node's
/// reply. It may ignore socket errors: everything is retransmitted. If the emulator restarts, the
/// client reports every link down and opens a new session.
///
/// [`poll_event`]: Self::poll_event
/// [`poll_datagram`]: Self::poll_datagram
#[derive(Debug)]
pub struct Client {
    node: u32,
    session: u64,
    stream: Stream<Request>,
    links: BTreeSet<u32>,
    events: VecDeque<Event>,
    idle_deadline: Instant,
}

impl Client {
    /// Opens a session for the scenario's node `node`. `session` must be random for each boot.
    pub fn new(node: u32, session: u64, now: Instant) -> Self {
        let mut stream = Stream::default();
        stream.push_item(Request::Hello);
        let idle_deadline = now + IDLE_TIMEOUT;
        Self {
            node,
            session,
            stream,
            links: BTreeSet::new(),
            events: VecDeque::new(),
            idle_deadline,
        }
    }

    /// Handles a datagram from the emulator. An error needs no action.
    pub fn handle_datagram(&mut self, now: Instant, datagram: &[u8]) -> Result<(), Error> {
        for envelope in wire::split_envelopes(datagram) {
            let envelope = envelope?;
            if envelope.node == self.node {
                self.handle_packet(now, envelope.decode_body()?);
            }
        }
        Ok(())
    }

    fn handle_packet(&mut self, now: Instant, packet: Packet<Notice>) {
        if packet.session != self.session {
            return;
        }
        self.idle_deadline = now + IDLE_TIMEOUT;
        let Some(segment) = packet.segment else { return self.restart_session() };
        for notice in self.stream.handle_segment(now, segment) {
            self.handle_notice(notice);
        }
    }

    fn handle_notice(&mut self, notice: Notice) {
        self.events.push_back(match notice {
            Notice::LinkUp { link, is_radio, mtu_bytes } => {
                self.links.insert(link);
                let kind = if is_radio { LinkKind::Radio } else { LinkKind::Internet };
                let mtu_bytes = MAX_FRAME_BYTES.min(mtu_bytes as usize);
                Event::LinkUp { link: LinkId(link), kind, mtu_bytes }
            }
            Notice::LinkDown { link } => {
                self.links.remove(&link);
                Event::LinkDown { link: LinkId(link) }
            }
            Notice::Frame { link, bytes } => Event::Frame { link: LinkId(link), bytes },
            Notice::Drained { link, frame_count } => {
                Event::Drained { link: LinkId(link), frame_count: frame_count as usize }
            }
        });
    }

    fn restart_session(&mut self) {
        let links = std::mem::take(&mut self.links);
        self.events.extend(links.into_iter().map(|link| Event::LinkDown { link: LinkId(link) }));
        self.session = self.session.wrapping_add(1);
        self.stream = Stream::default();
        self.stream.push_item(Request::Hello);
    }

    /// Transmits a frame on `link`. The link's credits bound what the client queues. A frame for a
    /// link that is down, or one that exceeds every MTU, is dropped.
    pub fn send_frame(&mut self, link: LinkId, bytes: Vec<u8>, payment_byte_count: usize) {
        if self.links.contains(&link.0) && bytes.len() <= MAX_FRAME_BYTES {
            let payment_byte_count = payment_byte_count.min(bytes.len()) as u32;
            self.stream.push_item(Request::Frame { link: link.0, payment_byte_count, bytes });
        }
    }

    /// Returns when to call [`handle_timeout`](Self::handle_timeout). Call it after
    /// [`poll_datagram`](Self::poll_datagram) has returned `None`.
    pub fn get_next_deadline(&self) -> Instant {
        self.stream.get_next_deadline().unwrap_or(self.idle_deadline)
    }

    /// Handles the passing of time. An early call does nothing.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.stream.handle_timeout(now);
        if self.idle_deadline <= now && self.stream.get_queued_count() == 0 {
            self.stream.push_item(Request::Hello);
        }
    }

    /// Returns the next event for the node.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Returns the next datagram for the emulator.
    pub fn poll_datagram(&mut self, now: Instant) -> Option<Vec<u8>> {
        let segment = Some(self.stream.poll_segment(now)?);
        Some(wire::encode_envelope(
            self.node,
            &Packet { session: self.session, sent_us: now.0, segment },
        ))
    }
}
