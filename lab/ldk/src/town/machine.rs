//! One simulated device: an LDK node, a stream to each channel peer, and meshpay's mesh.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::{Address, Instant, NodeKind};
use meshpay_emulator::model::LinkEventKind;
use meshpay_mesh::{Carry, Event, Mesh, MeshConfig, Message, PathEstimate, Priority};
use meshpay_node::{DeliveryPath, PAYMENT_MESSAGE_LIFETIME, URGENT_EXCHANGE_TIME, select_spread};
use meshpay_scenario::NodeId;
use meshpay_sim::engine::{self, Device, Input};

use super::options::{Tuning, convert_ms};
use super::routes::ChannelView;
use super::stream::{Segment, Stream, Transmission};
use crate::ldk::{MSAT_PER_CENT, Node, NodeSetup, Outcome, Snapshot, WriteBatch, derive_seed};

type Context<'a> = engine::Context<'a, Command, anyhow::Result<Outcome>>;

pub enum Command {
    /// The wallet has called the node, which may have work to do.
    Poll,
    /// The fsync of these writes returns.
    Synced(WriteBatch),
}

/// A node or channel peer as the mesh knows it.
#[derive(Clone, Copy)]
pub struct Station {
    pub node: NodeId,
    pub key: meshpay_protocol::NodeKey,
    pub address: Address,
    pub kind: NodeKind,
}

/// The key pair of the mesh of `node`.
pub fn derive_mesh_identity(node: NodeId) -> meshpay_protocol::Identity {
    meshpay_protocol::Identity::from_seed(&meshpay_ledger::provision::derive_node_seed(0, node))
}

pub struct MachineSetup {
    pub station: Station,
    pub peers: Vec<Station>,
    pub node: NodeSetup,
    pub fsync_us: u64,
    pub tuning: Tuning,
}

enum Power {
    /// Before the first boot. The node is connected to its peers already.
    Initial(Box<Node>),
    On(Box<Process>),
    /// Every power loss keeps the node's whole state, even `stale_disk` and `empty_disk`.
    Off {
        snapshot: Snapshot,
        epochs: BTreeMap<NodeId, u32>,
    },
    Failed,
}

pub struct Machine {
    setup: MachineSetup,
    power: Power,
    boot_count: u32,
    /// The true time of the last boot, which is 0 on the process's clock.
    boot_us: i64,
    originated_bytes: u64,
}

struct Process {
    node: Node,
    mesh: Mesh,
    streams: BTreeMap<NodeId, (Address, Stream)>,
    /// The peers whose streams must be polled.
    changed_peers: BTreeSet<NodeId>,
    /// Until when the segments for a peer belong to a payment that a customer waits for.
    urgent_peers: BTreeMap<NodeId, Instant>,
    stream_deadline: Option<Instant>,
    needs_processing: bool,
    is_syncing: bool,
}

impl Machine {
    pub fn new(setup: MachineSetup, node: Node) -> Self {
        let power = Power::Initial(Box::new(node));
        Self { setup, power, boot_count: 0, boot_us: 0, originated_bytes: 0 }
    }

    /// Returns the node if it has power.
    pub fn get_node(&self) -> Option<&Node> {
        self.get_process().map(|process| &process.node)
    }

    /// Returns the bytes of all segments that the node has sent.
    pub fn get_originated_bytes(&self) -> u64 {
        self.originated_bytes
    }

    /// Tells the channel peers where this device is, as a meshpay payee does with each invoice.
    pub fn announce_location(&mut self, time_us: i64) {
        let now = self.convert_time(time_us);
        if let Power::On(process) = &mut self.power {
            process.mesh.expect_payment(now);
        }
    }

    /// Makes the next segments for `peer` urgent, as a meshpay node does for a lock with a near
    /// deadline.
    pub fn mark_urgent(&mut self, time_us: i64, peer: NodeId) {
        let now = self.convert_time(time_us);
        if let Power::On(process) = &mut self.power {
            process.urgent_peers.insert(peer, now + URGENT_EXCHANGE_TIME);
        }
    }

    /// Returns what the node knows of its channels, or `None` if it has no power.
    pub fn list_channel_views(&self, time_us: i64) -> Option<Vec<ChannelView>> {
        let (process, now) = (self.get_process()?, self.convert_time(time_us));
        let views = process.node.list_channels().into_iter().map(|(peer, channel)| ChannelView {
            peer,
            is_usable: channel.is_usable,
            outbound_cents: channel.next_outbound_htlc_limit_msat / MSAT_PER_CENT,
            inbound_cents: channel.inbound_capacity_msat / MSAT_PER_CENT,
            path: process.estimate_path(now, peer, &self.setup.tuning),
            carry_delay_ms: match DeliveryPath::estimate(
                &process.mesh,
                now,
                process.streams[&peer].0,
                None,
            ) {
                DeliveryPath::Carried(delay) => delay.as_millis() as u32,
                DeliveryPath::Live(_) | DeliveryPath::LiveOnly => 0,
            },
        });
        Some(views.collect())
    }

    fn get_process(&self) -> Option<&Process> {
        if let Power::On(process) = &self.power { Some(process) } else { None }
    }

    fn convert_time(&self, time_us: i64) -> Instant {
        Instant((time_us - self.boot_us).max(0).unsigned_abs())
    }

    fn boot_process(&mut self, now: Instant) -> anyhow::Result<()> {
        self.boot_count += 1;
        let (node, epochs) = match std::mem::replace(&mut self.power, Power::Failed) {
            Power::Initial(node) => (*node, BTreeMap::new()),
            Power::Off { snapshot, epochs } => {
                (Node::boot(&self.setup.node, self.boot_count, Some(&snapshot))?, epochs)
            }
            Power::On(_) | Power::Failed => return Ok(()),
        };
        let Station { node: own_id, address, kind, .. } = self.setup.station;
        let seed = derive_seed(&address.to_string(), &[self.boot_count.into()]);
        let mut process = Process {
            node,
            mesh: Mesh::new(MeshConfig::new(derive_mesh_identity(own_id), kind), seed, now),
            streams: BTreeMap::new(),
            changed_peers: BTreeSet::new(),
            urgent_peers: BTreeMap::new(),
            stream_deadline: None,
            needs_processing: true,
            is_syncing: false,
        };
        for peer in &self.setup.peers {
            process.mesh.add_peer(peer.key, peer.kind);
            process.streams.insert(peer.node, (peer.address, Stream::new(0)));
        }
        for (peer, epoch) in epochs {
            process.reconnect_peer(own_id, peer, epoch)?;
        }
        self.power = Power::On(Box::new(process));
        Ok(())
    }

    fn process_input(
        &mut self,
        context: &mut Context,
        input: Input<Command>,
    ) -> anyhow::Result<()> {
        let now = context.get_now().monotonic;
        if matches!(input, Input::PowerOn) {
            self.boot_us = context.get_time_us();
            self.boot_process(now)?;
        }
        let Power::On(process) = &mut self.power else { return Ok(()) };
        if matches!(input, Input::PowerLoss(_)) {
            let streams = process.streams.iter();
            let epochs = streams.map(|(peer, (_, stream))| (*peer, stream.get_epoch())).collect();
            self.power = Power::Off { snapshot: process.node.take_snapshot(), epochs };
            return Ok(());
        }
        process.apply_input(now, input)?;
        loop {
            while let Some(event) = process.mesh.poll_event() {
                process.handle_mesh_event(now, event, &self.setup.tuning)?;
            }
            if std::mem::take(&mut process.needs_processing) {
                process.run_node(context, &self.setup)?;
            }
            if process.changed_peers.is_empty() {
                break;
            }
            self.originated_bytes += process.send_segments(now, &self.setup.tuning)?;
        }
        while let Some(frame) = process.mesh.poll_frame(now) {
            context.send_frame(frame.link, frame.bytes, frame.payment_byte_count);
        }
        Ok(())
    }
}

impl Process {
    /// The mesh's estimate, except that a stalled stream makes its peer unreachable.
    fn estimate_path(&self, now: Instant, peer: NodeId, tuning: &Tuning) -> PathEstimate {
        let (address, stream) = &self.streams[&peer];
        if stream.get_stall_duration(now) > convert_ms(tuning.stall_ms) {
            return PathEstimate::Unreachable;
        }
        self.mesh.estimate_path(now, *address, None)
    }

    /// Starts a connection with an epoch above `old_epoch`. Its lowest bit breaks the tie when both
    /// ends do so at once.
    fn reconnect_peer(
        &mut self,
        own_id: NodeId,
        peer: NodeId,
        old_epoch: u32,
    ) -> anyhow::Result<()> {
        if let Some((_, stream)) = self.streams.get_mut(&peer) {
            *stream = Stream::new((old_epoch | 1) + 1 + u32::from(own_id < peer));
        }
        self.needs_processing = true;
        self.node.open_connection(peer, true)
    }

    fn apply_input(&mut self, now: Instant, input: Input<Command>) -> anyhow::Result<()> {
        match input {
            Input::PowerOn | Input::PowerLoss(_) | Input::Suspend | Input::Resume => {}
            Input::Link(link, LinkEventKind::Up { kind, mtu_bytes }) => {
                self.mesh.handle_link_up(now, link, kind, mtu_bytes as usize);
            }
            Input::Link(link, LinkEventKind::Down) => self.mesh.handle_link_down(now, link),
            Input::Link(link, LinkEventKind::Frame(bytes)) => {
                self.mesh.handle_frame(now, link, &bytes);
            }
            Input::Link(link, LinkEventKind::Drained) => {
                self.mesh.handle_link_drained(now, link, 1)
            }
            Input::Timeout => {
                let is_due = |deadline: Option<Instant>| deadline.is_some_and(|due| due <= now);
                if is_due(self.mesh.get_next_deadline()) {
                    self.mesh.handle_timeout(now);
                }
                let streams = self.streams.iter();
                let due_streams = streams.filter(|(_, (_, s))| is_due(s.get_next_deadline()));
                self.changed_peers.extend(due_streams.map(|(peer, _)| peer));
            }
            Input::Command(Command::Poll) => self.needs_processing = true,
            Input::Command(Command::Synced(batch)) => {
                (self.is_syncing, self.needs_processing) = (false, true);
                self.node.complete_writes(&batch)?;
            }
        }
        Ok(())
    }

    fn handle_mesh_event(
        &mut self,
        now: Instant,
        event: Event,
        tuning: &Tuning,
    ) -> anyhow::Result<()> {
        let (source, payload) = match event {
            Event::Delivered { source, payload, arrival, .. } => {
                let token = meshpay_mesh::PurgeToken::from_payload(&payload);
                self.mesh.confirm_delivery(now, arrival, source, Some(token));
                (source, Some(payload))
            }
            Event::Reachable(source)
                if matches!(
                    self.mesh.estimate_path(now, source, None),
                    PathEstimate::Live { .. }
                ) =>
            {
                (source, None)
            }
            Event::Reachable(_)
            | Event::Replied { .. }
            | Event::Attached
            | Event::StoreMap(_)
            | Event::Broadcast(_) => {
                return Ok(());
            }
            Event::Undeliverable { destination } => {
                let path = DeliveryPath::estimate(&self.mesh, now, destination, None);
                let streams = self.streams.values_mut().filter(|entry| entry.0 == destination);
                streams.for_each(|entry| entry.1.handle_undeliverable(now, path));
                return Ok(());
            }
        };
        let Some((&peer, (_, stream))) =
            self.streams.iter_mut().find(|(_, (address, _))| *address == source)
        else {
            return Ok(());
        };
        self.changed_peers.insert(peer);
        let segment: Option<Segment> = payload.as_deref().map(postcard::from_bytes).transpose()?;
        let Some(segment) = segment.filter(|segment| segment.epoch >= stream.get_epoch()) else {
            stream.handle_reachable(now, tuning);
            return Ok(());
        };
        if segment.epoch > stream.get_epoch() {
            *stream = Stream::new(segment.epoch);
            self.node.open_connection(peer, false)?;
        }
        let bytes = stream.handle_segment(now, segment, tuning);
        if !bytes.is_empty() {
            self.node.handle_bytes(peer, &bytes);
            self.needs_processing = true;
        }
        Ok(())
    }

    /// Lets LDK work, and passes on its outcomes, bytes and writes. One fsync is in flight at a
    /// time, as in a meshpay node.
    fn run_node(&mut self, context: &mut Context, setup: &MachineSetup) -> anyhow::Result<()> {
        let now = context.get_now().monotonic;
        let is_reachable =
            |peer| self.estimate_path(now, peer, &setup.tuning) != PathEstimate::Unreachable;
        for outcome in self.node.process_events(is_reachable)? {
            context.send_report(Ok(outcome));
        }
        let output = self.node.take_socket_output();
        for (peer, bytes) in output.bytes {
            self.streams.entry(peer).and_modify(|(_, stream)| stream.write_bytes(&bytes));
            self.changed_peers.insert(peer);
        }
        for peer in output.closed_peers {
            self.reconnect_peer(setup.station.node, peer, self.streams[&peer].1.get_epoch())?;
            context.schedule_command(0, Command::Poll);
        }
        if !self.is_syncing
            && let Some(batch) = self.node.take_writes()
        {
            self.is_syncing = true;
            context.schedule_command(setup.fsync_us, Command::Synced(batch));
        }
        Ok(())
    }

    /// Returns the number of payload bytes that it gave to the mesh.
    fn send_segments(&mut self, now: Instant, tuning: &Tuning) -> anyhow::Result<u64> {
        let mut byte_count = 0;
        for peer in std::mem::take(&mut self.changed_peers) {
            let Some((address, stream)) = self.streams.get_mut(&peer) else { continue };
            let path = DeliveryPath::estimate(&self.mesh, now, *address, None);
            let is_short = stream.get_unacked_byte_count() <= tuning.urgent_bytes;
            let is_urgent = self.urgent_peers.get(&peer).is_some_and(|until| now < *until);
            for Transmission { segment, topic } in stream.poll_transmissions(now, path, tuning) {
                let (payload, spread) =
                    (postcard::to_vec(&segment)?, select_spread(stream.get_loss_count()));
                byte_count += payload.len() as u64;
                let message = Message {
                    destination: *address,
                    locator: None,
                    priority: if is_short { Priority::Resolve } else { Priority::Lock },
                    is_deferrable: false,
                    lifetime: PAYMENT_MESSAGE_LIFETIME,
                    carry: Some(Carry { spread, is_urgent, ..Carry::default() }),
                    topic,
                    payload,
                };
                self.mesh.send(now, message);
            }
        }
        self.stream_deadline = self.streams.values().filter_map(|s| s.1.get_next_deadline()).min();
        Ok(byte_count)
    }
}

impl Device for Machine {
    type Command = Command;
    type Report = anyhow::Result<Outcome>;

    fn handle_input(&mut self, context: &mut Context, input: Input<Command>) {
        if let Err(error) = self.process_input(context, input) {
            self.power = Power::Failed;
            context.send_report(Err(error));
        }
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        let process = self.get_process()?;
        process.stream_deadline.into_iter().chain(process.mesh.get_next_deadline()).min()
    }
}
