//! The clock, the links and the faults.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Instant, LinkId, LinkKind, Now, Timestamp};
use meshpay_ledger::Ledger;
use meshpay_node::api::{ApiError, Request, Response};
use meshpay_node::{
    DeviceStatus, ForwardError, ForwardId, Input, Output, RadioState, RequestId, SyncError,
};
use meshpay_protocol::WriteBatch;
use meshpay_protocol::ledger::{SealedRequest, Signed, SyncRequest};

use crate::device::{Device, Disk, DiskState};
use crate::{GatewayFault, NodeIndex};

pub(crate) const START_TIME: Timestamp = Timestamp(1_800_000_000);
const COMMIT_DURATION: Duration = Duration::from_millis(2);
pub(crate) const LEDGER_ROUND_TRIP: Duration = Duration::from_millis(50);
const MTU_BYTES: usize = 1200;
/// A shared radio drops a frame that would wait longer.
const MAX_RADIO_WAIT: Duration = Duration::from_secs(2);
/// Bounds every wait in virtual time, so that a defect fails a test instead of hanging it.
const WAIT_TIMEOUT: Duration = Duration::from_secs(600);
const WAIT_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How a link carries frames, in both directions.
#[derive(Clone, Copy, Debug)]
pub struct LinkOptions {
    pub kind: LinkKind,
    pub delay: Duration,
    /// Whether the link loses every frame, although its ends see it as up.
    pub is_cut: bool,
}

impl Default for LinkOptions {
    fn default() -> Self {
        Self { kind: LinkKind::Radio, delay: Duration::from_millis(5), is_cut: false }
    }
}

enum Event {
    Input(Input),
    Frame { sender: NodeIndex, bytes: Vec<u8> },
    Commit(WriteBatch),
    LedgerRequest(Box<Signed<SyncRequest>>),
    ForwardedRequest(ForwardId, SealedRequest),
}

/// Nodes, their links and a ledger. At a node, the id of a link is the index of its other end.
pub struct TestNetwork {
    pub ledger: Ledger,
    devices: Vec<Device>,
    /// By their ends in ascending order. A link is up while both ends run with their radios on.
    links: BTreeMap<[NodeIndex; 2], LinkOptions>,
    time: Instant,
    /// By time, and then by the order in which they were scheduled.
    events: BTreeMap<(Instant, u64), (NodeIndex, Event)>,
    replies: BTreeMap<RequestId, Result<Response, ApiError>>,
    last_sequence: u64,
    /// See [`Self::run_steps`].
    step_count: usize,
    /// By node.
    sent_byte_counts: Vec<usize>,
    /// By the link's ends in ascending order.
    link_byte_counts: BTreeMap<[NodeIndex; 2], usize>,
    /// See [`Self::set_radio_rate`].
    radio_rate_bps: Option<u32>,
    /// When the shared radio of each node has sent or received its last frame.
    radio_idle_times: Vec<Instant>,
}

fn sort_ends(mut ends: [NodeIndex; 2]) -> [NodeIndex; 2] {
    ends.sort();
    ends
}

fn get_link_id(other_end: NodeIndex) -> LinkId {
    LinkId(other_end as _)
}

impl TestNetwork {
    pub(crate) fn new(devices: Vec<Device>, ledger: Ledger) -> Self {
        let mut network = Self {
            ledger,
            sent_byte_counts: vec![0; devices.len()],
            link_byte_counts: BTreeMap::new(),
            radio_rate_bps: None,
            radio_idle_times: vec![Instant(0); devices.len()],
            devices,
            links: BTreeMap::new(),
            time: Instant(0),
            events: BTreeMap::new(),
            replies: BTreeMap::new(),
            last_sequence: 0,
            step_count: 0,
        };
        (0..network.count_nodes()).for_each(|node| network.restart_node(node, DiskState::Intact));
        network
    }

    pub fn count_nodes(&self) -> usize {
        self.devices.len()
    }

    /// The bytes of all frames that `node` has sent.
    pub fn get_sent_byte_count(&self, node: NodeIndex) -> usize {
        self.sent_byte_counts[node]
    }

    /// The bytes of all frames that the link between `ends` has carried, in both directions.
    pub fn get_link_byte_count(&self, ends: [NodeIndex; 2]) -> usize {
        self.link_byte_counts.get(&sort_ends(ends)).copied().unwrap_or(0)
    }

    /// Returns the nonce of each direct sync that `node` has started.
    pub fn get_sync_nonces(&self, node: NodeIndex) -> &[meshpay_protocol::ledger::SyncNonce] {
        &self.devices[node].sync_nonces
    }

    pub fn get_now(&self) -> Now {
        Now { monotonic: self.time, wall: START_TIME + (self.time - Instant(0)) }
    }

    /// Sets the wall clock of `node` ahead by `offset_s`, or behind if that is negative.
    pub fn set_clock_offset(&mut self, node: NodeIndex, offset_s: i64) {
        self.devices[node].clock_offset_s = offset_s;
    }

    fn get_node_now(&self, node: NodeIndex) -> Now {
        let mut now = self.get_now();
        now.wall.0 = now.wall.0.saturating_add_signed(self.devices[node].clock_offset_s);
        now
    }

    /// Runs the nodes for `duration`. It costs no time while every node is off.
    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.time + duration;
        while self.run_next_event(end) {}
        self.time = end;
    }

    /// Lets `duration` pass without running any node, as in a suspend of all devices.
    pub fn suspend_nodes(&mut self, duration: Duration) {
        self.time = self.time + duration;
        let events = std::mem::take(&mut self.events).into_iter();
        self.events =
            events.map(|((time, sequence), event)| ((time + duration, sequence), event)).collect();
    }

    /// Runs the nodes for `max_count` steps, but not longer than `timeout`, and returns the number of steps.
    /// A step is a node's commit, or the result of a request that it has sent or forwarded to the ledger.
    pub fn run_steps(&mut self, max_count: usize, timeout: Duration) -> usize {
        let (first_count, end) = (self.step_count, self.time + timeout);
        while self.step_count - first_count < max_count && self.run_next_event(end) {}
        self.step_count - first_count
    }

    /// Runs the nodes until `is_met`, and returns how long that took.
    #[track_caller]
    pub fn wait_until(
        &mut self,
        description: &str,
        mut is_met: impl FnMut(&mut Self) -> bool,
    ) -> Duration {
        let start = self.time;
        while !is_met(self) {
            assert!(self.time - start < WAIT_TIMEOUT, "timed out waiting until {description}");
            self.advance_time(WAIT_POLL_INTERVAL);
        }
        self.time - start
    }

    /// Gives `request` to a running node, without waiting for the reply.
    #[track_caller]
    pub fn start_request(&mut self, node: NodeIndex, request: Request) -> RequestId {
        assert!(self.is_running(node), "node {node} is off");
        let id = RequestId(self.draw_sequence());
        self.give_input(node, Input::Request { id, request });
        id
    }

    /// Tells `node` that the client of the request `id` has left.
    pub fn abandon_request(&mut self, node: NodeIndex, id: RequestId) {
        self.give_input(node, Input::RequestsAbandoned([id].into()));
    }

    /// Runs the nodes until the request `id` has its reply.
    #[track_caller]
    pub fn wait_for_reply(&mut self, id: RequestId) -> Result<Response, ApiError> {
        let end = self.time + WAIT_TIMEOUT;
        loop {
            if let Some(reply) = self.replies.remove(&id) {
                return reply;
            }
            assert!(self.run_next_event(end), "timed out waiting for the reply to {id:?}");
        }
    }

    #[track_caller]
    pub fn send_request(
        &mut self,
        node: NodeIndex,
        request: Request,
    ) -> Result<Response, ApiError> {
        let id = self.start_request(node, request);
        self.wait_for_reply(id)
    }

    pub fn connect_nodes(&mut self, ends: [NodeIndex; 2]) {
        self.set_link(ends, LinkOptions::default());
    }

    /// Creates the link between `ends`, or changes it without telling its ends.
    pub fn set_link(&mut self, ends: [NodeIndex; 2], options: LinkOptions) {
        if self.links.insert(sort_ends(ends), options).is_none() {
            self.report_link(ends, Some(options.kind));
        }
    }

    /// Makes the existing link between `ends` lose every frame, or carry them again.
    #[track_caller]
    pub fn set_link_cut(&mut self, ends: [NodeIndex; 2], is_cut: bool) {
        self.links.get_mut(&sort_ends(ends)).expect("the link exists").is_cut = is_cut;
    }

    /// Ends the link between `ends`. Both notice at once, and the frames in flight are lost.
    pub fn disconnect_nodes(&mut self, ends: [NodeIndex; 2]) {
        if self.links.remove(&sort_ends(ends)).is_some() {
            self.report_link(ends, None);
        }
    }

    /// Makes all links of a node share one half-duplex radio. As over UDP, the node does not see its queue.
    pub fn set_radio_rate(&mut self, rate_bps: u32) {
        self.radio_rate_bps = Some(rate_bps);
    }

    pub fn set_ledger_reachable(&mut self, node: NodeIndex, is_reachable: bool) {
        self.devices[node].is_ledger_reachable = is_reachable;
    }

    /// Sets the time that each further direct sync of `node` takes.
    pub fn set_ledger_round_trip(&mut self, node: NodeIndex, round_trip: Duration) {
        self.devices[node].ledger_round_trip = round_trip;
    }

    /// Makes `node` a dishonest gateway, or with `None` an honest one.
    pub fn set_gateway_fault(&mut self, node: NodeIndex, fault: Option<GatewayFault>) {
        self.devices[node].forwarder.fault = fault;
    }

    /// The requests of other nodes that `node` has had for the ledger while it reached it.
    pub fn get_forward_count(&self, node: NodeIndex) -> usize {
        self.devices[node].forwarder.request_count
    }

    /// The bytes of those requests and their answers.
    pub fn get_forwarded_byte_count(&self, node: NodeIndex) -> usize {
        self.devices[node].forwarder.byte_count
    }

    /// Makes `node` drop the packets that it has acknowledged, as with a full queue.
    pub fn set_overloaded(&mut self, node: NodeIndex, is_overloaded: bool) {
        self.devices[node].is_overloaded = is_overloaded;
    }

    /// Makes `node` send `message`, whose payload the test has built.
    #[track_caller]
    pub fn send_mesh_message(&mut self, node: NodeIndex, message: meshpay_mesh::Message) {
        let running = self.devices[node].node.as_mut().expect("the node is running");
        running.get_mesh_mut().send(self.time, message);
        self.handle_outputs(node);
    }

    /// Tells `node` of its screen, battery and charger.
    pub fn report_device_status(&mut self, node: NodeIndex, status: DeviceStatus) {
        self.give_input(node, Input::Device(status));
    }

    pub fn is_radio_on(&self, node: NodeIndex) -> bool {
        self.is_running(node) && !self.devices[node].is_radio_off
    }

    /// When the next timer of `node` is due, from now.
    pub fn get_timer_delay(&self, node: NodeIndex) -> Option<Duration> {
        Some(self.devices[node].node.as_ref()?.get_next_deadline()? - self.time)
    }

    fn set_radio_state(&mut self, node: NodeIndex, state: RadioState) {
        let is_on = state == RadioState::On;
        self.devices[node].is_radio_off = false;
        for (ends, options) in self.list_links(node) {
            self.report_link(ends, is_on.then_some(options.kind));
        }
        self.devices[node].is_radio_off = !is_on;
    }

    pub fn is_running(&self, node: NodeIndex) -> bool {
        self.devices[node].node.is_some()
    }

    pub fn copy_disk(&self, node: NodeIndex) -> Box<Disk> {
        Box::new(self.devices[node].disk.clone())
    }

    /// Cuts the power of `node`, which loses a commit in progress. Its neighbors notice at once.
    pub fn stop_node(&mut self, node: NodeIndex) {
        self.list_links(node).into_iter().for_each(|(ends, _)| self.report_link(ends, None));
        self.devices[node].node = None;
        self.events.retain(|_, (target, _)| *target != node);
    }

    /// Stops `node` if it runs, and boots it from `disk_state`.
    pub fn restart_node(&mut self, node: NodeIndex, disk_state: DiskState) {
        self.stop_node(node);
        let now = self.get_node_now(node);
        self.devices[node].boot(now, disk_state);
        self.devices[node].is_radio_off = false;
        self.handle_outputs(node);
        for (ends, options) in self.list_links(node) {
            self.report_link(ends, Some(options.kind));
        }
    }

    pub(crate) fn draw_sequence(&mut self) -> u64 {
        self.last_sequence += 1;
        self.last_sequence
    }

    fn list_links(&self, node: NodeIndex) -> Vec<([NodeIndex; 2], LinkOptions)> {
        let links = self.links.iter().filter(|(ends, _)| ends.contains(&node));
        links.map(|(ends, options)| (*ends, *options)).collect()
    }

    /// Tells both `ends` that their link is up with `kind`, or down, unless one of them is off.
    fn report_link(&mut self, ends: [NodeIndex; 2], kind: Option<LinkKind>) {
        if !ends.iter().all(|&node| self.is_radio_on(node)) {
            return;
        }
        self.events.retain(|_, (receiver, event)| match event {
            Event::Frame { sender, .. } => sort_ends([*sender, *receiver]) != sort_ends(ends),
            _ => true,
        });
        for [node, other_end] in [ends, [ends[1], ends[0]]] {
            let link = get_link_id(other_end);
            let input = match kind {
                Some(kind) => Input::LinkUp { link, kind, mtu_bytes: MTU_BYTES },
                None => Input::LinkDown { link },
            };
            self.schedule_event(Duration::ZERO, node, Event::Input(input));
        }
    }

    fn schedule_event(&mut self, delay: Duration, node: NodeIndex, event: Event) {
        let key = (self.time + delay, self.draw_sequence());
        self.events.insert(key, (node, event));
    }

    /// Runs the earliest event or timer. Returns false if there is none up to `end`.
    fn run_next_event(&mut self, end: Instant) -> bool {
        let timers = self.devices.iter().enumerate().filter_map(|(index, device)| {
            Some((device.node.as_ref()?.get_next_deadline()?, index))
        });
        let timer = timers.min().filter(|(time, _)| *time <= end);
        let limit = timer.map_or(end, |(time, _)| time.max(self.time));
        if let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= limit) {
            let ((time, _), (node, event)) = entry.remove_entry();
            self.time = time;
            self.handle_event(node, event);
        } else if let Some((_, node)) = timer {
            self.time = limit;
            self.give_input(node, Input::Timeout);
        } else {
            return false;
        }
        true
    }

    fn handle_event(&mut self, node: NodeIndex, event: Event) {
        self.step_count += usize::from(!matches!(event, Event::Input(_) | Event::Frame { .. }));
        let input = match event {
            Event::Input(input) => input,
            Event::Frame { sender, bytes } => Input::Frame { link: get_link_id(sender), bytes },
            Event::Commit(batch) => {
                self.devices[node].apply_batch(&batch);
                Input::Committed
            }
            Event::LedgerRequest(request) if self.devices[node].is_ledger_reachable => {
                let view = self.ledger.handle_sync_request(self.get_now().wall, &request);
                Input::Ledger(
                    view.map(Box::new).map_err(|error| SyncError::NotApplied(error.to_string())),
                )
            }
            Event::LedgerRequest(_) => {
                Input::Ledger(Err(SyncError::NotApplied("the internet is down".to_owned())))
            }
            Event::ForwardedRequest(id, request) if self.devices[node].is_ledger_reachable => {
                let (now, forwarder) = (self.get_now().wall, &mut self.devices[node].forwarder);
                let Some(result) = forwarder.forward_request(&mut self.ledger, now, &request)
                else {
                    return;
                };
                let (input, delay) = (Input::LedgerForwarded { id, result }, forwarder.get_delay());
                if !delay.is_zero() {
                    return self.schedule_event(delay, node, Event::Input(input));
                }
                input
            }
            Event::ForwardedRequest(id, _) => {
                Input::LedgerForwarded { id, result: Err(ForwardError::Unreachable) }
            }
        };
        self.give_input(node, input);
    }

    fn give_input(&mut self, node: NodeIndex, input: Input) {
        let now = self.get_node_now(node);
        self.devices[node].handle_input(now, input);
        self.handle_outputs(node);
    }

    fn handle_outputs(&mut self, node: NodeIndex) {
        let now = self.get_node_now(node);
        while let Some(output) = self.devices[node].poll_output(now) {
            match output {
                Output::Frame { link, bytes, .. } => self.transmit_frame(node, link, bytes),
                Output::Commit(batch) => {
                    self.schedule_event(COMMIT_DURATION, node, Event::Commit(batch));
                }
                Output::Ledger(request) => {
                    self.devices[node].sync_nonces.push(request.body.nonce);
                    let round_trip = self.devices[node].ledger_round_trip;
                    self.schedule_event(round_trip, node, Event::LedgerRequest(request));
                }
                Output::LedgerForward { id, request } => {
                    self.schedule_event(
                        LEDGER_ROUND_TRIP,
                        node,
                        Event::ForwardedRequest(id, request),
                    );
                }
                Output::Reply { id, result } => _ = self.replies.insert(id, result),
                Output::Radio(state) => self.set_radio_state(node, state),
                Output::Wallet(_) | Output::History(_) => {}
            }
        }
    }

    /// Returns how long the radios of `ends` delay a frame of `byte_count`, or `None` if they drop it.
    fn reserve_radios(&mut self, ends: [NodeIndex; 2], byte_count: usize) -> Option<Duration> {
        let Some(rate_bps) = self.radio_rate_bps else { return Some(Duration::ZERO) };
        let start =
            ends.iter().fold(self.time, |time, node| time.max(self.radio_idle_times[*node]));
        (start - self.time <= MAX_RADIO_WAIT).then(|| {
            let end = start + Duration::from_secs(8 * byte_count as u64) / rate_bps;
            ends.into_iter().for_each(|node| self.radio_idle_times[node] = end);
            end - self.time
        })
    }

    fn transmit_frame(&mut self, sender: NodeIndex, link: LinkId, bytes: Vec<u8>) {
        let receiver = link.0 as NodeIndex;
        self.sent_byte_counts[sender] += bytes.len();
        *self.link_byte_counts.entry(sort_ends([sender, receiver])).or_default() += bytes.len();
        let options = self.links.get(&sort_ends([sender, receiver])).copied();
        if let Some(options) = options.filter(|options| !options.is_cut)
            && let Some(radio_delay) = self.reserve_radios([sender, receiver], bytes.len())
        {
            self.schedule_event(
                options.delay + radio_delay,
                receiver,
                Event::Frame { sender, bytes },
            );
        }
        let drained = Input::LinkDrained { link, frame_count: 1 };
        self.schedule_event(Duration::ZERO, sender, Event::Input(drained));
    }
}
