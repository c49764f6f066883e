//! The streams of the nodes behind some addresses: decoding, retransmission and batches. No I/O.
//!
//! This is two thirds of the work per frame, so each shard has a thread beside the hub's.

use std::net::SocketAddr;

use meshpay_base::Instant;
use meshpay_emulator_client::stream::Stream;
use meshpay_emulator_client::wire::{self, Item, Notice, Packet, Request, Segment};
use meshpay_scenario::NodeId;
use rustc_hash::FxHashMap;

use super::peers::{MAX_GATEWAY_COUNT, PROBE_NODE, Probe};
use super::send_time::SendTimeEstimator;
use super::socket::Batch;
use crate::time_queue::TimeQueue;

/// The frames that wait for a node that is paused or slow.
const MAX_WAITING_FRAME_BYTES: usize = 64 << 10;
/// A session with more unacknowledged notices is ended.
const MAX_WAITING_NOTICE_COUNT: usize = 1 << 17;

/// From a shard to the hub.
pub(super) enum Report {
    Probe { source: SocketAddr, probe: Probe },
    UnknownSession { node: NodeId, opening: Box<Opening> },
    Request { node: NodeId, session_id: u64, sent_at: Instant, request: Request },
    Overflow { node: NodeId, session_id: u64 },
}

/// From the hub to the shard of an address.
pub(super) enum Instruction {
    OpenSession { node: NodeId, opening: Box<Opening> },
    EndSession { node: NodeId },
    SendNotice { node: NodeId, notice: Notice },
    SendEnvelope { destination: SocketAddr, envelope: Vec<u8> },
}

/// A packet that may open a session.
pub(super) struct Opening {
    pub source: SocketAddr,
    pub session_id: u64,
    pub sent_us: u64,
    pub segment: Segment<Request>,
}

struct Connection {
    session_id: u64,
    address: SocketAddr,
    stream: Stream<Notice>,
    send_times: SendTimeEstimator,
    /// The earliest entry of this connection in the timer queue.
    timer: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Shard {
    connections: FxHashMap<NodeId, Connection>,
    /// One for each gateway.
    batches: FxHashMap<SocketAddr, Batch>,
    timers: TimeQueue<Instant, NodeId>,
    /// The nodes whose streams may have something to send.
    dirty_nodes: Vec<NodeId>,
    envelopes: Vec<(SocketAddr, Vec<u8>)>,
    pub reports: Vec<Report>,
    pub retransmission_count: u64,
    pub overflow_frame_count: u64,
}

impl Shard {
    /// Handles a datagram. What is malformed is ignored.
    pub fn handle_datagram(&mut self, now: Instant, source: SocketAddr, datagram: &[u8]) {
        for envelope in wire::split_envelopes(datagram).flatten() {
            let node = envelope.node;
            if node == PROBE_NODE {
                let Ok(probe) = envelope.decode_body() else { continue };
                if self.batches.len() < MAX_GATEWAY_COUNT {
                    self.batches.entry(source).or_default();
                }
                self.reports.push(Report::Probe { source, probe });
            } else if let Ok(Packet { session: session_id, sent_us, segment: Some(segment) }) =
                envelope.decode_body()
            {
                if self.connections.get(&node).is_some_and(|it| it.session_id == session_id) {
                    self.handle_segment(now, node, sent_us, segment);
                } else {
                    let opening = Box::new(Opening { source, session_id, sent_us, segment });
                    self.reports.push(Report::UnknownSession { node, opening });
                }
            }
        }
    }

    fn handle_segment(
        &mut self,
        now: Instant,
        node: NodeId,
        sent_us: u64,
        segment: Segment<Request>,
    ) {
        let Some(connection) = self.connections.get_mut(&node) else { return };
        let session_id = connection.session_id;
        let sent_at = connection.send_times.estimate_send_time(now, sent_us);
        let requests = connection.stream.handle_segment(now, segment).into_iter();
        self.reports.extend(requests.map(|request| Report::Request {
            node,
            session_id,
            sent_at,
            request,
        }));
        self.dirty_nodes.push(node);
    }

    pub fn handle_instruction(&mut self, now: Instant, instruction: Instruction) {
        match instruction {
            Instruction::OpenSession { node, opening } => {
                let Opening { source: address, session_id, sent_us, segment } = *opening;
                let (stream, send_times) = Default::default();
                self.connections.insert(
                    node,
                    Connection { session_id, address, stream, send_times, timer: None },
                );
                self.handle_segment(now, node, sent_us, segment);
            }
            Instruction::EndSession { node } => drop(self.connections.remove(&node)),
            Instruction::SendNotice { node, notice } => {
                let Some(Connection { stream, .. }) = self.connections.get_mut(&node) else {
                    return;
                };
                if stream.get_queued_frame_bytes() + notice.get_frame_length()
                    > MAX_WAITING_FRAME_BYTES
                {
                    self.overflow_frame_count += 1;
                } else {
                    stream.push_item(notice);
                    self.dirty_nodes.push(node);
                }
            }
            Instruction::SendEnvelope { destination, envelope } => {
                self.envelopes.push((destination, envelope));
            }
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.batches
            .values()
            .filter_map(Batch::get_next_deadline)
            .chain(self.timers.peek_key())
            .min()
    }

    /// Runs the due timers, and passes every pending datagram to `send`.
    pub fn flush_datagrams(&mut self, now: Instant, send: impl Fn(SocketAddr, &[u8])) {
        self.run_timers(now);
        let mut send_envelope = |address, envelope: &[u8]| match self.batches.get_mut(&address) {
            Some(batch) => batch.append_envelopes(envelope, |datagram| send(address, datagram)),
            None => send(address, envelope),
        };
        for node in self.dirty_nodes.drain(..) {
            let Some(connection) = self.connections.get_mut(&node) else { continue };
            while let Some(segment) = connection.stream.poll_segment(now) {
                let packet = Packet {
                    session: connection.session_id,
                    sent_us: now.0,
                    segment: Some(segment),
                };
                send_envelope(connection.address, &wire::encode_envelope(node, &packet));
            }
            if let Some(deadline) = connection.stream.get_next_deadline()
                && connection.timer.is_none_or(|timer| deadline < timer)
            {
                connection.timer = Some(deadline);
                self.timers.push(deadline, node);
            }
        }
        for (destination, envelope) in self.envelopes.drain(..) {
            send_envelope(destination, &envelope);
        }
        for (address, batch) in &mut self.batches {
            batch.flush_datagram(now, |datagram| send(*address, datagram));
        }
    }

    fn run_timers(&mut self, now: Instant) {
        while let Some((deadline, node)) = self.timers.pop_until(now) {
            if let Some(connection) = self.connections.get_mut(&node)
                && connection.timer.take_if(|timer| *timer == deadline).is_some()
            {
                self.retransmission_count += u64::from(connection.stream.handle_timeout(now));
                self.dirty_nodes.push(node);
                if connection.stream.get_queued_count() > MAX_WAITING_NOTICE_COUNT {
                    self.reports.push(Report::Overflow { node, session_id: connection.session_id });
                }
            }
        }
    }
}
