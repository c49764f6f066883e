//! The mesh of one node. This version delivers over direct links only.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meshpay_base::{Address, Instant, LINK_QUEUE_FRAME_COUNT, LinkId, LinkKind, NodeKind};

use crate::{Event, Frame, Locator, MAX_PAYLOAD_BYTES, MeshConfig, Message, PathEstimate};

struct Link {
    neighbor: Option<Address>,
    mtu_bytes: usize,
    credit_count: usize,
    frames: VecDeque<Frame>,
    partial: Vec<u8>,
}

/// The mesh of one node. After each input, drain `poll_event` and `poll_frame`.
pub struct Mesh {
    config: MeshConfig,
    links: BTreeMap<LinkId, Link>,
    events: VecDeque<Event>,
}

impl Mesh {
    /// Starts a mesh with no links.
    pub fn new(config: MeshConfig, _seed: [u8; 32], _now: Instant) -> Self {
        Self { config, links: BTreeMap::new(), events: VecDeque::new() }
    }

    /// Starts using `link`.
    pub fn handle_link_up(&mut self, _now: Instant, link: LinkId, _: LinkKind, mtu_bytes: usize) {
        let bytes = [&[0], &self.config.address.0[..]].concat();
        let frames = VecDeque::from([Frame { link, bytes, payment_byte_count: 0 }]);
        let credit_count = LINK_QUEUE_FRAME_COUNT;
        let state = Link { neighbor: None, mtu_bytes, credit_count, frames, partial: Vec::new() };
        self.links.insert(link, state);
    }

    /// Stops using `link`.
    pub fn handle_link_down(&mut self, _now: Instant, link: LinkId) {
        self.links.remove(&link);
    }

    /// Processes a frame from `link`.
    pub fn handle_frame(&mut self, _now: Instant, link: LinkId, bytes: &[u8]) {
        let Some(link) = self.links.get_mut(&link) else { return };
        let Some((&tag, body)) = bytes.split_first() else { return };
        if tag == 0 {
            link.neighbor = body.try_into().ok().map(Address);
            self.events.extend(link.neighbor.map(Event::Reachable));
        } else if let Some(source) = link.neighbor {
            link.partial.extend_from_slice(body);
            if tag == 2 {
                let payload = std::mem::take(&mut link.partial);
                self.events.push_back(Event::Delivered { source, payload });
            }
        }
    }

    /// Records that `frame_count` frames have left the queue of `link`.
    pub fn handle_link_drained(&mut self, _now: Instant, link: LinkId, frame_count: usize) {
        if let Some(link) = self.links.get_mut(&link) {
            link.credit_count += frame_count;
        }
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, _now: Instant) {}

    /// When `handle_timeout` is next due.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        None
    }

    /// The next frame to transmit.
    pub fn poll_frame(&mut self, _now: Instant) -> Option<Frame> {
        let link = self.links.values_mut().find(|l| l.credit_count > 0 && !l.frames.is_empty())?;
        link.credit_count -= 1;
        link.frames.pop_front()
    }

    /// The next event for the node.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Sends `message` with best effort.
    pub fn send(&mut self, _now: Instant, message: Message) {
        let Message { destination, topic, payload, priority, .. } = message;
        let found = self.links.iter_mut().find(|(_, link)| link.neighbor == Some(destination));
        let Some((&id, link)) = found.filter(|_| payload.len() <= MAX_PAYLOAD_BYTES) else {
            return self.events.push_back(Event::Undeliverable { destination, topic });
        };
        let mut chunks = payload.chunks(link.mtu_bytes - 1).peekable();
        while let Some(chunk) = chunks.next() {
            let bytes = [&[1 + u8::from(chunks.peek().is_none())], chunk].concat();
            let payment_byte_count = if priority.is_payment() { bytes.len() } else { 0 };
            link.frames.push_back(Frame { link: id, bytes, payment_byte_count });
        }
    }

    /// Where this node is now, or `None` if it reaches no kiosk.
    pub fn get_locator(&self) -> Option<Locator> {
        (self.config.kind == NodeKind::Kiosk).then_some(Locator { kiosk: self.config.address })
    }

    /// Starts tracking the channel peer `address`.
    pub fn add_peer(&mut self, _address: Address, _kind: NodeKind) {}

    /// Stops tracking `address`.
    pub fn remove_peer(&mut self, _address: Address) {}

    /// What to expect of a message sent to `destination` now.
    pub fn estimate_path(
        &self,
        _: Instant,
        destination: Address,
        _: Option<Locator>,
    ) -> PathEstimate {
        if self.links.values().any(|link| link.neighbor == Some(destination)) {
            return PathEstimate::Live { latency: Duration::from_millis(18), hop_count: 1 };
        }
        PathEstimate::Unreachable
    }

    /// The approximate size of the routing state.
    pub fn get_state_size_bytes(&self) -> usize {
        self.links.len() * size_of::<Link>()
    }
}
