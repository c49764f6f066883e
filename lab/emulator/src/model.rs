//! The I/O-free link model: contacts, set-up, loss detection, queues, rates, latency and loss.
//!
//! Times are microseconds from the start of the storm, negative before it. Nodes start powered off.
//! A driver reports power changes and frames, and calls [`LinkModel::poll_event`] until it returns
//! `None` whenever [`LinkModel::get_next_deadline`] has passed.

mod link;
mod radio;
mod topology;
mod traffic;
mod transmit;

use std::collections::VecDeque;
use std::iter::Peekable;

use meshpay_base::{LinkId, LinkKind};
use meshpay_history::Traffic;
use meshpay_scenario::{Contact, LinkSettings, NodeId, Scenario};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;

use self::link::LinkTable;
use self::radio::compute_airtime_us;
use self::topology::{Change, NodeState, Pair, PairState};
pub use self::traffic::FrameCounts;
use self::traffic::TrafficCounters;
use self::transmit::Transfer;
pub use self::transmit::{Impairments, SendError};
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

/// The state of every link of a run.
pub struct LinkModel<'a> {
    scenario: &'a Scenario,
    /// The settings of every device's radio, and of the backbone's.
    settings: [LinkSettings; 2],
    impairments: Impairments,
    random: Xoshiro256PlusPlus,
    schedule: Peekable<Box<dyn Iterator<Item = Contact> + Send + 'a>>,
    nodes: Vec<NodeState>,
    pairs: FxHashMap<Pair, PairState>,
    links: LinkTable,
    changes: TimeQueue<(i64, u8), Change>,
    transfers: TimeQueue<i64, Transfer>,
    events: VecDeque<LinkEvent>,
    traffic: TrafficCounters,
    frame_counts: FrameCounts,
}

impl<'a> LinkModel<'a> {
    /// Schedules the contacts and the pre-storm internet links of `scenario`. `seed` decides which
    /// frames are lost. Faults are the driver's job: see [`Self::set_node_running`].
    pub fn new(scenario: &'a Scenario, seed: u64) -> Self {
        let settings = &scenario.settings;
        let mut model = Self {
            scenario,
            settings: settings.list_radios(),
            impairments: Impairments::default(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            schedule: scenario.iter_contacts().peekable(),
            nodes: vec![NodeState::default(); scenario.nodes.len()],
            pairs: FxHashMap::default(),
            links: LinkTable::default(),
            changes: TimeQueue::default(),
            transfers: TimeQueue::default(),
            events: VecDeque::new(),
            traffic: TrafficCounters::new(scenario),
            frame_counts: FrameCounts::default(),
        };
        if settings.pre_storm_us > 0 {
            for channel in &scenario.channels {
                let pair = Pair::new(channel.node_a, channel.node_b, LinkKind::Internet);
                model.schedule_contact(pair, -settings.pre_storm_us.cast_signed(), Some(0));
            }
        }
        model
    }

    /// Adds frame duplication and reordering, which no scenario file can ask for.
    pub fn set_impairments(&mut self, impairments: Impairments) {
        self.impairments = impairments;
    }

    /// Adds a radio contact that starts at `start_us` and never ends, as in the drain. It merges
    /// with the pair's other contacts.
    pub fn add_permanent_contact(&mut self, start_us: i64, node_a: NodeId, node_b: NodeId) {
        self.schedule_contact(Pair::new(node_a, node_b, LinkKind::Radio), start_us, None);
    }

    /// Powers `node` on or off at `time_us`, which may lie in the future. A node that loses power
    /// gets no further event for the links that it had; their other ends detect the loss.
    pub fn set_node_running(&mut self, time_us: i64, node: NodeId, is_running: bool) {
        self.schedule_change(time_us, Change::Power { node, is_running });
    }

    /// Turns the radio of `node` off from `start_us` to `end_us`, and for at least a microsecond.
    /// Both ends of each of its links detect the loss.
    pub fn suspend_node(&mut self, node: NodeId, start_us: i64, end_us: i64) {
        self.schedule_change(start_us, Change::SuspendStart(node));
        self.schedule_change(end_us.max(start_us + 1), Change::SuspendEnd(node));
    }

    /// Turns the radio of `node` off at `time_us` as [`Self::suspend_node`] does, or ends that.
    pub fn set_radio_enabled(&mut self, time_us: i64, node: NodeId, is_enabled: bool) {
        let change = if is_enabled { Change::SuspendEnd(node) } else { Change::SuspendStart(node) };
        self.schedule_change(time_us, change);
    }

    /// Returns the shortest time from a call of [`Self::send_frame`] to the frame's arrival.
    pub fn get_min_delay_us(&self) -> i64 {
        let delays_us = self.settings.iter().map(|settings| {
            settings.latency_us.cast_signed()
                + compute_airtime_us(settings.frame_overhead_bytes.into(), settings.rate_bps)
        });
        delays_us.fold(INTERNET_LATENCY_US, i64::min)
    }

    /// Returns the earliest time at which [`Self::poll_event`] may have an event.
    pub fn get_next_deadline(&mut self) -> Option<i64> {
        [
            self.events.front().map(|event| event.time_us),
            self.schedule.peek().map(|contact| contact.start_us.cast_signed()),
            self.changes.peek_key().map(|(time_us, _)| time_us),
            self.transfers.peek_key(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Returns the next event at or before `now_us`.
    pub fn poll_event(&mut self, now_us: i64) -> Option<LinkEvent> {
        loop {
            if let Some(event) = self.events.pop_front() {
                return Some(event);
            }
            let transfer_us = self.transfers.peek_key().filter(|time_us| *time_us <= now_us);
            if self.apply_next_change(transfer_us.unwrap_or(now_us)) {
                continue;
            }
            let (time_us, transfer) = self.transfers.pop_until(now_us)?;
            if let Some(event) = self.complete_transfer(time_us, transfer) {
                return Some(event);
            }
        }
    }

    /// Returns the frames of the whole run so far.
    pub fn get_frame_counts(&self) -> FrameCounts {
        self.frame_counts
    }

    /// Returns the radio traffic of `0..duration_us`, as far as `now_us`. Only nodes know their
    /// `originated_payment_bytes`, which is 0 here.
    pub fn summarize_traffic(&self, now_us: i64) -> Traffic {
        let mut counters = self.traffic.clone();
        for link in self.links.iter().filter(|link| link.is_measured()) {
            counters.close_link(link.usage, now_us);
        }
        counters.into_summary()
    }
}
