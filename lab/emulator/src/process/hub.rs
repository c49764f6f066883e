//! The link model joined to the nodes' sessions. No I/O.

use std::net::SocketAddr;

use meshpay_base::{Instant, LinkId};
use meshpay_emulator_client::wire::{self, Notice, Packet, Request};
use meshpay_scenario::{FaultKind, FaultTimeline, NodeId, SECOND_US, Scenario};
use rustc_hash::FxHashMap;

use super::peers::{PROBE_INTERVAL, Peers, Probe};
use super::session::{NodeSlot, Session};
use super::shard::{Instruction, Opening, Report};
use super::{Outage, Performance, Summary};
use crate::model::{LinkEvent, LinkEventKind, LinkModel};
use crate::time_queue::TimeQueue;

/// The model's time at [`Instant`] 0 until the clock starts: before every contact.
const UNSTARTED_US: i64 = i64::MIN / 2;
/// The nodes get their pre-storm links one after another at this interval. Thousands of channels
/// that resume at once stall a disk that their nodes share (`journal/decisions/cluster-runner.md`).
const JOIN_INTERVAL_US: u64 = 4_000;

/// Returns the time between the pre-storm links of two consecutive nodes of `scenario`. All have theirs
/// within the first half of the pre-storm period.
pub fn compute_join_interval_us(scenario: &Scenario) -> u64 {
    JOIN_INTERVAL_US.min(scenario.settings.pre_storm_us / 2 / scenario.nodes.len().max(1) as u64)
}

pub(super) struct Hub<'a> {
    model: LinkModel<'a>,
    faults: FaultTimeline,
    duration_us: u64,
    pre_storm_us: u64,
    join_interval_us: u64,
    /// The model's time at [`Instant`] 0.
    origin_us: i64,
    nodes: Vec<NodeSlot>,
    peers: Peers,
    power_losses: TimeQueue<i64, NodeId>,
    next_probe: Instant,
    /// What the shard of each address must do, in order.
    pub instructions: Vec<(SocketAddr, Instruction)>,
    outages: Vec<Outage>,
    frame_counts_by_second: FxHashMap<u64, u64>,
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
                model.get_topology().suspend_node(fault.node, start_us, end_us.cast_signed());
            }
        }
        Self {
            model,
            faults: scenario.build_fault_timeline(),
            duration_us,
            pre_storm_us: scenario.settings.pre_storm_us,
            join_interval_us: compute_join_interval_us(scenario),
            origin_us: UNSTARTED_US,
            nodes: scenario.nodes.iter().map(|_| NodeSlot::default()).collect(),
            peers: Peers::new(),
            power_losses,
            next_probe: Instant(0),
            instructions: Vec::new(),
            outages: Vec::new(),
            frame_counts_by_second: FxHashMap::default(),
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

    /// Keeps each node without links until its turn.
    fn stagger_nodes(&mut self, now: Instant) {
        for node in 0..self.nodes.len() as NodeId {
            let join_us =
                -(self.pre_storm_us - u64::from(node) * self.join_interval_us).cast_signed();
            if self.nodes[node as usize].session.is_some() && self.get_time_us(now) < join_us {
                self.set_node_running(now, node, false);
                self.model.get_topology().set_node_running(join_us, node, true);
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
                let now_us = self.get_time_us(now);
                self.model.get_topology().add_permanent_contact(now_us, node_a, node_b);
            }
        }
    }

    /// Powers `node` off in the model. It is on again when it opens another session.
    pub fn end_session(&mut self, now: Instant, node: NodeId) {
        if let Some(slot) = self.nodes.get_mut(node as usize) {
            let address = slot.retire_session();
            self.instructions.extend(address.map(|it| (it, Instruction::EndSession { node })));
            self.set_node_running(now, node, false);
        }
    }

    /// Delivers the model's earlier events at once, so that none reaches a later session.
    fn set_node_running(&mut self, now: Instant, node: NodeId, is_running: bool) {
        let now_us = self.get_time_us(now);
        self.model.get_topology().set_node_running(now_us, node, is_running);
        self.deliver_events(now);
    }

    pub fn handle_report(&mut self, now: Instant, report: Report) {
        match report {
            Report::Probe { source, probe } => self.handle_probe(now, source, probe),
            Report::UnknownSession { node, opening } => self.open_session(now, node, opening),
            Report::Request {
                node,
                session_id,
                sent_at,
                request: Request::Frame { link, payment_byte_count, bytes },
            } if self.has_session(node, session_id) => {
                let (link, payment_bytes) = (LinkId(link), payment_byte_count as usize);
                // An error of `sent_at` must not put the frame into a queue that was still full.
                let vacancy_us = self.model.find_vacancy_us(node, link).unwrap_or(i64::MIN);
                let time_us = self.get_time_us(sent_at).max(vacancy_us).min(self.get_time_us(now));
                // The model counts a refused frame, and the sender is not told.
                let _ = self.model.send_frame(time_us, node, link, bytes, payment_bytes);
            }
            Report::Overflow { node, session_id } if self.has_session(node, session_id) => {
                self.end_session(now, node);
            }
            Report::Request { .. } | Report::Overflow { .. } => {}
        }
    }

    fn has_session(&self, node: NodeId, session_id: u64) -> bool {
        self.nodes[node as usize].session.as_ref().is_some_and(|it| it.id == session_id)
    }

    fn handle_probe(&mut self, now: Instant, source: SocketAddr, probe: Probe) {
        if self.peers.handle_probe(now, source, probe) {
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

    fn open_session(&mut self, now: Instant, node: NodeId, opening: Box<Opening>) {
        let Opening { source, session_id, ref segment, .. } = *opening;
        let Some(slot) = self.nodes.get(node as usize) else { return };
        if self.peers.is_cut_off(source) || self.has_session(node, session_id) {
            return;
        }
        let is_first = segment.first_sequence == 0 && segment.received_count == 0;
        if !is_first || slot.is_retired(session_id) {
            let reset = Packet::<Notice> { session: session_id, sent_us: now.0, segment: None };
            let (destination, envelope) = (source, wire::encode_envelope(node, &reset));
            return self
                .instructions
                .push((source, Instruction::SendEnvelope { destination, envelope }));
        }
        let time_us = self.get_storm_time_us(self.get_time_us(now));
        if time_us.is_some_and(|at| self.faults.is_down(node, at)) {
            return;
        }
        self.end_session(now, node);
        self.nodes[node as usize].session = Some(Session::new(session_id, source));
        self.nodes[node as usize].last_address = Some(source);
        self.instructions.push((source, Instruction::OpenSession { node, opening }));
        self.connect_node(now, node);
    }

    pub fn get_next_deadline(&mut self) -> Instant {
        let model_us =
            self.model.get_next_deadline().into_iter().chain(self.power_losses.peek_key());
        model_us
            .map(|at| Instant(at.saturating_sub(self.origin_us).max(0).cast_unsigned()))
            .fold(self.next_probe, Instant::min)
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some((_, node)) = self.power_losses.pop_until(self.get_time_us(now)) {
            self.end_session(now, node);
        }
        self.deliver_events(now);
        if self.next_probe <= now {
            self.next_probe = now + PROBE_INTERVAL;
            for (gateway, last_heard) in self.peers.detect_outages(now) {
                self.start_outage(now, gateway, last_heard);
            }
            for (destination, envelope) in self.peers.build_probes(now) {
                self.instructions
                    .push((destination, Instruction::SendEnvelope { destination, envelope }));
            }
        }
    }

    fn start_outage(&mut self, now: Instant, gateway: SocketAddr, last_heard: Instant) {
        let start_us = self.get_time_us(last_heard);
        for node in self.list_nodes_behind(gateway) {
            self.nodes[node as usize].outage_start_us.get_or_insert(start_us);
            // The neighbors detect the loss as long after its start as in the simulator.
            self.model.get_topology().set_node_running(start_us, node, false);
            self.deliver_events(now);
            for notice in self.nodes[node as usize].session.iter_mut().flat_map(Session::end_links)
            {
                self.instructions.push((gateway, Instruction::SendNotice { node, notice }));
            }
        }
    }

    fn deliver_events(&mut self, now: Instant) {
        let now_us = self.get_time_us(now);
        while let Some(LinkEvent { time_us, node, link, kind }) = self.model.poll_event(now_us) {
            let frame_time_us =
                self.get_storm_time_us(time_us).filter(|_| matches!(kind, LinkEventKind::Frame(_)));
            let Some(session) = &mut self.nodes[node as usize].session else { continue };
            let notice = session.record_event(link, kind);
            self.instructions.push((session.address, Instruction::SendNotice { node, notice }));
            if let Some(frame_time_us) = frame_time_us {
                let lateness_us = (now_us - time_us).cast_unsigned();
                self.peers.record_lateness(session.address, frame_time_us, lateness_us);
                *self.frame_counts_by_second.entry(frame_time_us / SECOND_US).or_default() += 1;
            }
        }
    }

    /// The result lacks the shards' counters.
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
            ..Performance::default()
        };
        let traffic = self.model.summarize_traffic(self.get_time_us(now));
        Summary { traffic, performance, outages: self.outages }
    }
}
