//! The ends of links that one host holds.

use std::collections::VecDeque;
use std::sync::Arc;

use meshpay_base::LinkId;
use meshpay_emulator::model::{Frame, Link, LinkEventKind, TrafficCounters};
use meshpay_scenario::NodeId;

use super::Device;
use super::cell::Envelope;
use super::host::{Message, Workspace};

/// What a device passed to [`Context::send_frame`](super::Context::send_frame).
pub(super) struct SentFrame {
    pub link: LinkId,
    pub bytes: Vec<u8>,
    pub payment_byte_count: usize,
}

/// A link that comes up or ends.
pub(super) enum PortChange {
    Up(Arc<Link>),
    Down(LinkId),
}

/// What a link has for a host.
pub(super) enum PortEvent {
    Change(PortChange),
    Transfer(LinkId, LinkEventKind),
}

struct Port {
    id: LinkId,
    peer: NodeId,
    /// No event of the link is due before this time.
    due_us: i64,
    link: Arc<Link>,
}

pub(super) struct Ports {
    node: NodeId,
    ports: Vec<Port>,
    /// In time order.
    changes: VecDeque<(i64, PortChange)>,
}

impl Ports {
    pub fn new(node: NodeId) -> Self {
        Self { node, ports: Vec::new(), changes: VecDeque::new() }
    }

    pub fn schedule_change(&mut self, time_us: i64, change: PortChange) {
        self.changes.push_back((time_us, change));
    }

    /// Learns that link `id` may have an event at `time_us`.
    pub fn schedule_poll(&mut self, time_us: i64, id: LinkId) {
        if let Some(port) = self.ports.iter_mut().find(|port| port.id == id) {
            port.due_us = port.due_us.min(time_us);
        }
    }

    pub fn get_next_us(&self) -> i64 {
        let change_us = self.changes.front().map_or(i64::MAX, |(time_us, _)| *time_us);
        self.ports.iter().map(|port| port.due_us).fold(change_us, i64::min)
    }

    /// Fills `events` with those up to `end_us`, in time order. The neighbors must have finished all
    /// earlier windows.
    pub fn take_events(
        &mut self,
        end_us: i64,
        events: &mut Vec<(i64, PortEvent)>,
        counters: &mut TrafficCounters,
    ) {
        while let Some((time_us, change)) = self.changes.pop_front_if(|it| it.0 <= end_us) {
            events.push((time_us, PortEvent::Change(change)));
        }
        for port in self.ports.iter_mut().filter(|port| port.due_us <= end_us) {
            let end = usize::from(self.node > port.peer);
            let mut transmitter = port.link.lock();
            transmitter.send_deferred_frames(end_us, counters);
            while let Some((time_us, kind)) = transmitter.pop_event(end, end_us, counters) {
                events.push((time_us, PortEvent::Transfer(port.id, kind)));
            }
            port.due_us = transmitter.get_next_event_us(end).unwrap_or(i64::MAX);
        }
        events.sort_by_key(|(time_us, _)| *time_us);
    }

    /// Returns the device's input for `event`, unless the host does not hold its link.
    pub fn apply_event(
        &mut self,
        event: PortEvent,
        counters: &mut TrafficCounters,
    ) -> Option<(LinkId, LinkEventKind)> {
        match event {
            PortEvent::Change(PortChange::Up(link)) => {
                let end = usize::from(link.nodes[1] == self.node);
                let input = (link.id, link.build_up_event());
                // The peer may have run this window already.
                let due_us = link.lock().get_next_event_us(end).unwrap_or(i64::MAX);
                self.ports.push(Port { id: link.id, peer: link.nodes[1 - end], due_us, link });
                Some(input)
            }
            PortEvent::Change(PortChange::Down(id)) => {
                self.ports.remove(self.ports.iter().position(|port| port.id == id)?);
                Some((id, LinkEventKind::Down))
            }
            PortEvent::Transfer(id, kind) => {
                let has_port = self.ports.iter().any(|port| port.id == id);
                let is_frame = matches!(kind, LinkEventKind::Frame(_));
                counters.frames.lost += u64::from(is_frame && !has_port);
                has_port.then_some((id, kind))
            }
        }
    }

    /// Hands `frame` to its link. Its effects start after the window, when the frames of both ends
    /// are known.
    pub fn send_frame<D: Device>(
        &mut self,
        time_us: i64,
        SentFrame { link: id, bytes, payment_byte_count }: SentFrame,
        workspace: &mut Workspace<D>,
    ) {
        let Some(port) = self.ports.iter_mut().find(|port| port.id == id) else { return };
        let sender_end = usize::from(self.node > port.peer);
        let min_drained_us = workspace.window_end_us + 1;
        let frame = Frame { time_us, min_drained_us, sender_end, bytes, payment_byte_count };
        if workspace.has_device_caps {
            return workspace.outputs.frames.push((Arc::clone(&port.link), frame));
        }
        let times_us = port.link.lock().defer_frame(frame);
        port.due_us = port.due_us.min(times_us[sender_end]);
        let (time_us, message) = (times_us[1 - sender_end], Message::PollLink(id));
        workspace.envelopes.push(Envelope { time_us, node: port.peer, message });
    }

    /// Makes every link lose the frames that are not serialized by `time_us`.
    pub fn cut_links(&self, time_us: i64) {
        self.ports.iter().for_each(|port| port.link.lock().cut(time_us));
    }

    /// Forgets every link, as in a power loss.
    pub fn clear(&mut self) {
        self.ports.clear();
    }
}
