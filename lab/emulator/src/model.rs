//! The I/O-free link model: contacts, set-up, loss detection, queues, rates, latency and loss.
//!
//! Times are microseconds from the start of the storm, negative before it. The [`Topology`] decides
//! which links exist. Each [`Link`] has its own queues and random stream, so threads can use
//! different links at once. Only [`DeviceCaps`] couples links. [`LinkModel`] joins the three for a
//! driver with one thread.

mod caps;
mod link;
mod slots;
mod topology;
mod traffic;

use std::sync::Arc;

use meshpay_base::{LinkId, LinkKind};
use meshpay_history::Traffic;
use meshpay_scenario::{NodeId, Scenario};

pub use self::caps::DeviceCaps;
pub use self::link::{Frame, Impairments, Link, SendError, Transmitter, compute_min_delay_us};
pub use self::topology::{LinkChange, Topology};
pub use self::traffic::{FrameCounts, TrafficCounters};
use crate::time_queue::TimeQueue;

/// The one-way delay of an internet link.
pub const INTERNET_LATENCY_US: i64 = 50_000;

/// The largest frame payload on an internet link.
pub const INTERNET_MTU_BYTES: u32 = 1200;

/// Something that the driver must tell a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkEvent {
    /// When the event occurs.
    pub time_us: i64,
    /// The node to tell.
    pub node: NodeId,
    /// The link, which has the same id at both ends.
    pub link: LinkId,
    /// What occurs.
    pub kind: LinkEventKind,
}

/// The content of a [`LinkEvent`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkEventKind {
    /// The link carries frames from now on.
    Up {
        /// The medium.
        kind: LinkKind,
        /// The largest frame payload.
        mtu_bytes: u32,
    },
    /// The link's end was detected. No further event names this link.
    Down,
    /// A frame arrived.
    Frame(Vec<u8>),
    /// One frame left the node's queue on this link, whether or not it will arrive.
    Drained,
}

/// Every link of a run, with the events of all nodes in time order.
///
/// A driver reports power changes and frames, and calls [`LinkModel::poll_event`] until it returns
/// `None` whenever [`LinkModel::get_next_deadline`] has passed.
pub struct LinkModel<'a> {
    topology: Topology<'a>,
    caps: DeviceCaps,
    counters: TrafficCounters,
    /// The ends of links that may have an event at a time.
    due_ends: TimeQueue<i64, (Arc<Link>, usize)>,
    /// The event of the second end of the last change.
    second_event: Option<LinkEvent>,
}

impl<'a> LinkModel<'a> {
    /// Takes the arguments of [`Topology::new`].
    pub fn new(scenario: &'a Scenario, seed: u64) -> Self {
        Self {
            topology: Topology::new(scenario, seed),
            caps: DeviceCaps::new(scenario),
            counters: TrafficCounters::new(scenario),
            due_ends: TimeQueue::default(),
            second_event: None,
        }
    }

    /// Returns the topology, for changes of power and further contacts.
    pub fn get_topology(&mut self) -> &mut Topology<'a> {
        &mut self.topology
    }

    /// Queues a frame of which `payment_byte_count` bytes are payment traffic. If `now_us` has passed, the
    /// frame still follows those that are queued, and its events may lie in the past.
    pub fn send_frame(
        &mut self,
        now_us: i64,
        node: NodeId,
        id: LinkId,
        bytes: Vec<u8>,
        payment_byte_count: usize,
    ) -> Result<(), SendError> {
        let (link, sender_end) = self.topology.find_end(id, node).ok_or(SendError::UnknownLink)?;
        let link = Arc::clone(link);
        let frame = Frame {
            time_us: now_us,
            min_drained_us: now_us,
            sender_end,
            bytes,
            payment_byte_count,
        };
        self.caps.send_frame(&link, frame, &mut self.counters)?;
        (0..2).for_each(|end| self.schedule_end(&link, end));
        Ok(())
    }

    /// Returns from when the queue of `node` on link `id` has room for a frame.
    pub fn find_vacancy_us(&mut self, node: NodeId, id: LinkId) -> Option<i64> {
        let (link, end) = self.topology.find_end(id, node)?;
        Some(link.lock().get_vacancy_us(end))
    }

    /// Returns the earliest time at which [`Self::poll_event`] may have an event.
    pub fn get_next_deadline(&mut self) -> Option<i64> {
        let second_us = self.second_event.as_ref().map(|event| event.time_us);
        [second_us, self.topology.get_next_deadline(), self.get_next_transfer_us()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Returns the next event at or before `now_us`. At one instant, links change before frames move.
    pub fn poll_event(&mut self, now_us: i64) -> Option<LinkEvent> {
        loop {
            if let Some(event) = self.second_event.take() {
                return Some(event);
            }
            let until_us = self.get_next_transfer_us().map_or(now_us, |us| us.min(now_us));
            let event = if let Some(change) = self.topology.poll_change(until_us) {
                self.apply_change(&change)
            } else if let Some(link) = self.caps.take_turn(until_us, &mut self.counters) {
                (0..2).for_each(|end| self.schedule_end(&link, end));
                None
            } else {
                let (time_us, (link, end)) = self.due_ends.pop_until(now_us)?;
                self.pop_delivery(time_us, &link, end)
            };
            if event.is_some() {
                return event;
            }
        }
    }

    /// Returns the frames of the whole run so far.
    pub fn get_frame_counts(&self) -> FrameCounts {
        self.counters.frames
    }

    /// See [`Topology::summarize_traffic`].
    pub fn summarize_traffic(&self, now_us: i64) -> Traffic {
        self.topology.summarize_traffic(self.counters.clone(), now_us)
    }

    fn get_next_transfer_us(&self) -> Option<i64> {
        self.due_ends.peek_key().into_iter().chain(self.caps.get_next_deadline()).min()
    }

    fn apply_change(&mut self, change: &LinkChange) -> Option<LinkEvent> {
        let LinkChange { time_us, ref link, is_up, .. } = *change;
        if !is_up {
            link.lock().close(time_us, &mut self.counters);
        }
        let kind = if is_up { link.build_up_event() } else { LinkEventKind::Down };
        let mut events = change.iter_attached_nodes().map(|node| LinkEvent {
            time_us,
            node,
            link: link.id,
            kind: kind.clone(),
        });
        let first_event = events.next();
        self.second_event = events.next();
        first_event
    }

    fn schedule_end(&mut self, link: &Arc<Link>, end: usize) {
        if let Some(time_us) = link.lock().get_next_event_us(end) {
            self.due_ends.push(time_us, (Arc::clone(link), end));
        }
    }

    fn pop_delivery(&mut self, time_us: i64, link: &Arc<Link>, end: usize) -> Option<LinkEvent> {
        let node = link.nodes[end];
        self.topology.find_end(link.id, node)?;
        let mut transmitter = link.lock();
        if transmitter.get_next_event_us(end)? > time_us {
            return None;
        }
        let event = transmitter.pop_event(end, time_us, &mut self.counters);
        drop(transmitter);
        self.schedule_end(link, end);
        event.map(|(time_us, kind)| LinkEvent { time_us, node, link: link.id, kind })
    }
}
