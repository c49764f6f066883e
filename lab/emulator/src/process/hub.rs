//! The link model joined to the nodes' sessions. No I/O.

use std::net::SocketAddr;

use meshpay_base::{Instant, LinkId};
use meshpay_emulator_client::wire::{self, Envelope, Notice, Packet, Request};
use meshpay_scenario::{FaultKind, FaultTimeline, NodeId, SECOND_US, Scenario};
use rustc_hash::FxHashMap;

use super::peers::{PROBE_INTERVAL, PROBE_NODE, Peers};
use super::session::{NodeSlot, Session};
use super::{Outage, Performance, Summary};
use crate::model::{LinkEvent, LinkEventKind, LinkModel};
use crate::time_queue::TimeQueue;

/// The model's time at [`Instant`] 0 until the clock starts: before every contact.
const UNSTARTED_US: i64 = i64::MIN / 2;
/// The nodes get their pre-storm links one after another at this interval. Thousands of channels
/// that resume at once stall a disk that their nodes share (`journal/cluster-runner.md`).
const JOIN_INTERVAL_US: u64 = 4_000;

pub(super) struct Hub<'a> {
    model: LinkModel<'a>,
    faults: FaultTimeline,
    duration_us: u64,
    pre_storm_us: u64,
    /// The model's time at [`Instant`] 0.
    origin_us: i64,
    nodes: Vec<NodeSlot>,
    peers: Peers,
    power_losses: TimeQueue<i64, NodeId>,
    timers: TimeQueue<Instant, NodeId>,
    next_probe: Instant,
    /// The nodes whose sessions may have something to send.
    dirty_nodes: Vec<NodeId>,
    resets: Vec<(SocketAddr, Vec<u8>)>,
    outages: Vec<Outage>,
    frame_counts_by_second: FxHashMap<u64, u64>,
    performance: Performance,
}

impl<'a> Hub<'a> {
    pub fn new(scenario: &'a Scenario, seed: u64) -> Self {
        let duration_us = scenario.settings.duration_us;
        let mut power_losses = TimeQueue::default();
        let mut model = LinkModel::new(scenario, seed);
        for fault in scenario.faults.iter().filter(|fault| fault.time_us < duration_us) {
            let start_us = fault.time_us.cast_signed();
            if fault.kind.is_power_loss() {
                power_losses.push(start_us, fault.node);
            } else if fault.kind == FaultKind::Suspend {
                let end_us = fault.get_interval().end_us.min(duration_us);
                model.suspend_node(fault.node, start_us, end_us.cast_signed());
            }
        }
        Self {
            model,
            faults: scenario.build_fault_timeline(),
            duration_us,
            pre_storm_us: scenario.settings.pre_storm_us,
            origin_us: UNSTARTED_US,
            nodes: scenario.nodes.iter().map(|_| NodeSlot::default()).collect(),
            peers: Peers::new(),
            power_losses,
            timers: TimeQueue::default(),
            next_probe: Instant(0),
            dirty_nodes: Vec::new(),
            resets: Vec::new(),
            outages: Vec::new(),
            frame_counts_by_second: FxHashMap::default(),
            performance: Performance::default(),
        }
    }

    /// Makes `now` the model's time `time_us`. Only the first call has an effect.
    pub fn start_clock(&mut self, now: Instant, time_us: i64) {
        if self.origin_us == UNSTARTED_US {
            self.origin_us =
                time_us.clamp(UNSTARTED_US / 2, -UNSTARTED_US / 2) - now.0.cast_signed();
            self.stagger_nodes(now);
        }
    }

    /// Keeps each node without links until its turn, within the first half of the pre-storm period.
    fn stagger_nodes(&mut self, now: Instant) {
        let node_count = self.nodes.len() as NodeId;
        let interval_us =
            JOIN_INTERVAL_US.min(self.pre_storm_us / 2 / u64::from(node_count.max(1)));
        for node in 0..node_count {
            let join_us = -(self.pre_storm_us - u64::from(node) * interval_us).cast_signed();
            if self.nodes[node as usize].session.is_some() && self.get_time_us(now) < join_us {
                self.set_node_running(now, node, false);
                self.model.set_node_running(join_us, node, true);
            }
        }
    }

    fn get_time_us(&self, now: Instant) -> i64 {
        self.origin_us + now.0.cast_signed()
    }

    /// Returns `time_us` if it lies within the storm.
    fn get_storm_time_us(&self, time_us: i64) -> Option<u64> {
        u64::try_from(time_us).ok().filter(|time_us| *time_us < self.duration_us)
    }

    pub fn add_contacts(&mut self, now: Instant, pairs: &[(NodeId, NodeId)]) {
        for &(node_a, node_b) in pairs {
            if node_a != node_b && (node_a.max(node_b) as usize) < self.nodes.len() {
                self.model.add_permanent_contact(self.get_time_us(now), node_a, node_b);
            }
        }
    }

    /// Powers `node` off in the model. It is on again when it opens another session.
    pub fn end_session(&mut self, now: Instant, node: NodeId) {
        if let Some(slot) = self.nodes.get_mut(node as usize) {
            slot.retire_session();
            self.set_node_running(now, node, false);
        }
    }

    /// Delivers the model's earlier events at once, so that none reaches a later session.
    fn set_node_running(&mut self, now: Instant, node: NodeId, is_running: bool) {
        self.model.set_node_running(self.get_time_us(now), node, is_running);
        self.deliver_events(now);
    }

    /// Handles a datagram. What is malformed or names no node of the scenario is ignored.
    pub fn handle_datagram(&mut self, now: Instant, source: SocketAddr, datagram: &[u8]) {
        for envelope in wire::split_envelopes(datagram).flatten() {
            if envelope.node == PROBE_NODE {
                self.handle_probe(now, source, envelope);
            } else if (envelope.node as usize) < self.nodes.len()
                && !self.peers.is_cut_off(source)
                && let Ok(packet) = envelope.decode_body()
            {
                self.handle_packet(now, source, envelope.node, packet);
            }
        }
    }

    fn handle_probe(&mut self, now: Instant, source: SocketAddr, envelope: Envelope<'_>) {
        if envelope.decode_body().is_ok_and(|probe| self.peers.handle_probe(now, source, probe)) {
            for node in self.list_nodes_behind(source) {
                if self.nodes[node as usize].session.is_some() {
                    self.connect_node(now, node);
                }
            }
        }
    }

    /// Powers `node` on in the model, and ends its outage if it is in one.
    fn connect_node(&mut self, now: Instant, node: NodeId) {
        if let Some(start_us) = self.nodes[node as usize].outage_start_us.take() {
            self.outages.push(Outage { node, start_us, end_us: self.get_time_us(now) });
        }
        self.set_node_running(now, node, true);
    }

    fn list_nodes_behind(&self, gateway: SocketAddr) -> Vec<NodeId> {
        let is_behind = |slot: &NodeSlot| slot.last_address == Some(gateway);
        (0..).zip(&self.nodes).filter(|(_, slot)| is_behind(slot)).map(|(node, _)| node).collect()
    }

    fn handle_packet(
        &mut self,
        now: Instant,
        source: SocketAddr,
        node: NodeId,
        packet: Packet<Request>,
    ) {
        let Some(segment) = packet.segment else { return };
        let time_us = self.get_time_us(now);
        let slot = &self.nodes[node as usize];
        if slot.session.as_ref().is_none_or(|session| session.id != packet.session) {
            let is_first = segment.first_sequence == 0 && segment.received_count == 0;
            if !is_first || slot.is_retired(packet.session) {
                let reset = Packet::<Notice> { session: packet.session, segment: None };
                return self.resets.push((source, wire::encode_envelope(node, &reset)));
            }
            if self.get_storm_time_us(time_us).is_some_and(|at| self.faults.is_down(node, at)) {
                return;
            }
            self.end_session(now, node);
            self.nodes[node as usize].session = Some(Session::new(packet.session, source));
            self.nodes[node as usize].last_address = Some(source);
            self.connect_node(now, node);
        }
        let Some(session) = &mut self.nodes[node as usize].session else { return };
        for request in session.stream.handle_segment(now, segment) {
            if let Request::Frame { link, payment_byte_count, bytes } = request {
                // The model counts a refused frame, and the sender is not told.
                let payment_bytes = payment_byte_count as usize;
                let _ = self.model.send_frame(time_us, node, LinkId(link), bytes, payment_bytes);
            }
        }
        self.dirty_nodes.push(node);
    }

    pub fn get_next_deadline(&mut self) -> Option<Instant> {
        let model_us =
            self.model.get_next_deadline().into_iter().chain(self.power_losses.peek_key());
        let model_deadline = model_us
            .min()
            .map(|at| Instant(at.saturating_sub(self.origin_us).max(0).cast_unsigned()));
        [
            model_deadline,
            self.timers.peek_key(),
            self.peers.get_next_deadline(),
            Some(self.next_probe),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some((_, node)) = self.power_losses.pop_until(self.get_time_us(now)) {
            self.end_session(now, node);
        }
        self.deliver_events(now);
        while let Some((deadline, node)) = self.timers.pop_until(now) {
            if let Some(session) = &mut self.nodes[node as usize].session
                && session.timer.take_if(|timer| *timer == deadline).is_some()
            {
                self.performance.retransmission_count +=
                    u64::from(session.stream.handle_timeout(now));
                self.dirty_nodes.push(node);
                if session.is_overflowing() {
                    self.end_session(now, node);
                }
            }
        }
        if self.next_probe <= now {
            for (gateway, last_heard) in self.peers.detect_outages(now) {
                self.start_outage(now, gateway, last_heard);
            }
        }
    }

    fn start_outage(&mut self, now: Instant, gateway: SocketAddr, last_heard: Instant) {
        let start_us = self.get_time_us(last_heard);
        for node in self.list_nodes_behind(gateway) {
            self.nodes[node as usize].outage_start_us.get_or_insert(start_us);
            self.set_node_running(now, node, false);
            self.nodes[node as usize].session.iter_mut().for_each(Session::end_links);
            self.dirty_nodes.push(node);
        }
    }

    fn deliver_events(&mut self, now: Instant) {
        let now_us = self.get_time_us(now);
        while let Some(LinkEvent { time_us, node, link, kind }) = self.model.poll_event(now_us) {
            let frame_time_us =
                self.get_storm_time_us(time_us).filter(|_| matches!(kind, LinkEventKind::Frame(_)));
            let Some(session) = &mut self.nodes[node as usize].session else { continue };
            self.dirty_nodes.push(node);
            if !session.push_event(link, kind) {
                self.performance.overflow_frame_count += 1;
            } else if let Some(frame_time_us) = frame_time_us {
                let lateness_us = (now_us - time_us).cast_unsigned();
                self.peers.record_lateness(session.address, frame_time_us, lateness_us);
                *self.frame_counts_by_second.entry(frame_time_us / SECOND_US).or_default() += 1;
            }
        }
    }

    /// Passes every pending datagram to `send`.
    pub fn flush_datagrams(&mut self, now: Instant, send: impl Fn(SocketAddr, &[u8])) {
        for (destination, envelope) in self.resets.drain(..) {
            self.peers.send_envelope(destination, &envelope, &send);
        }
        for node in self.dirty_nodes.drain(..) {
            let Some(session) = &mut self.nodes[node as usize].session else { continue };
            while let Some(segment) = session.stream.poll_segment(now) {
                let packet = Packet { session: session.id, segment: Some(segment) };
                self.peers.send_envelope(
                    session.address,
                    &wire::encode_envelope(node, &packet),
                    &send,
                );
            }
            if let Some(deadline) = session.stream.get_next_deadline()
                && session.timer.is_none_or(|timer| deadline < timer)
            {
                session.timer = Some(deadline);
                self.timers.push(deadline, node);
            }
        }
        let is_probe_due = self.next_probe <= now;
        if is_probe_due {
            self.next_probe = now + PROBE_INTERVAL;
        }
        self.peers.flush_batches(now, is_probe_due, &send);
    }

    pub fn into_summary(self, now: Instant) -> Summary {
        let lag_us = &self.peers.lag.histogram_us;
        let frame_counts = self.frame_counts_by_second.values();
        let performance = Performance {
            frame_count: frame_counts.clone().sum(),
            peak_frames_per_s: frame_counts.copied().max().unwrap_or(0),
            lag_p50_us: lag_us.value_at_quantile(0.5),
            lag_p99_us: lag_us.value_at_quantile(0.99),
            lag_max_us: lag_us.max(),
            model_lag_p99_us: self.peers.lag.lateness_histogram_us.value_at_quantile(0.99),
            lag_windows: self.peers.lag.windows.clone(),
            ..self.performance
        };
        let traffic = self.model.summarize_traffic(self.get_time_us(now));
        Summary { traffic, performance, outages: self.outages }
    }
}
