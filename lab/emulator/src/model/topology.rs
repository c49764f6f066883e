//! How contacts and power changes turn into links.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::sync::Arc;

use meshpay_base::{LinkId, LinkKind};
use meshpay_history::Traffic;
use meshpay_scenario::{Contact, LinkSettings, NodeId, Scenario};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHashMap;

use super::link::{Impairments, Link, LinkSetup};
use super::slots::SlotTable;
use super::traffic::TrafficCounters;
use crate::time_queue::TimeQueue;

/// A link that came up, or whose end was detected.
pub struct LinkChange {
    /// When its ends are told.
    pub time_us: i64,
    /// The link. After its end the driver must call [`Transmitter::close`](super::Transmitter::close).
    pub link: Arc<Link>,
    /// Whether it came up.
    pub is_up: bool,
    is_attached: [bool; 2],
}

impl LinkChange {
    /// Iterates over the ends that have had power since the link came up.
    pub fn iter_attached_nodes(&self) -> impl Iterator<Item = NodeId> {
        (0..2).filter(|&end| self.is_attached[end]).map(|end| self.link.nodes[end])
    }
}

/// Two nodes and a medium. It has at most one link at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Pair {
    /// In ascending order.
    pub nodes: [NodeId; 2],
    pub kind: LinkKind,
}

impl Pair {
    pub fn new(node_a: NodeId, node_b: NodeId, kind: LinkKind) -> Self {
        Self { nodes: [node_a.min(node_b), node_a.max(node_b)], kind }
    }
}

#[derive(Default)]
struct PairState {
    /// The number of overlapping contacts.
    contact_count: u32,
    /// When the first of them started.
    start_us: i64,
    link: Option<LinkId>,
}

#[derive(Clone)]
struct NodeState {
    is_running: bool,
    /// The number of overlapping power losses.
    outage_count: u32,
    /// The number of overlapping suspends.
    suspend_count: u32,
    /// When the node last got its power or its radio back.
    ready_us: i64,
    /// The pairs of this node that have a contact or a link.
    pairs: Vec<Pair>,
}

impl NodeState {
    fn has_power(&self) -> bool {
        self.is_running && self.outage_count == 0
    }
}

/// A link, from the start of its set-up until its end is detected.
struct LinkState {
    pair: Pair,
    radio_index: usize,
    /// Whether each end was told of the link and has had power since.
    is_attached: [bool; 2],
    is_cut: bool,
    /// Absent during the set-up.
    link: Option<Arc<Link>>,
}

/// A scheduled change of the topology.
enum Change {
    Power { node: NodeId, is_running: bool },
    OutageStart(NodeId),
    OutageEnd(NodeId),
    SuspendStart(NodeId),
    SuspendEnd(NodeId),
    ContactStart(Pair),
    ContactEnd(Pair),
    LossDetected(LinkId),
    SetupDone(LinkId),
}

impl Change {
    /// Orders the changes of one instant: touching faults merge, as do touching contacts, and a
    /// contact that ends as its set-up does gives no link.
    fn get_rank(&self) -> u8 {
        match self {
            Self::Power { .. } | Self::OutageStart(_) | Self::SuspendStart(_) => 0,
            Self::OutageEnd(_) | Self::SuspendEnd(_) => 1,
            Self::ContactStart(_) => 2,
            Self::ContactEnd(_) => 3,
            Self::LossDetected(_) => 4,
            Self::SetupDone(_) => 5,
        }
    }
}

/// Decides which links exist. Nodes start powered off.
///
/// A change of a node may be reported after [`Self::poll_change`] has passed its time. It then acts
/// on the contacts and links of the present, and what follows from it may lie in the past.
pub struct Topology<'a> {
    scenario: &'a Scenario,
    /// The settings of every device's radio, and of the backbone's.
    settings: [LinkSettings; 2],
    impairments: Impairments,
    /// Seeds the links.
    random: Xoshiro256PlusPlus,
    schedule: Peekable<Box<dyn Iterator<Item = Contact> + Send + 'a>>,
    nodes: Vec<NodeState>,
    pairs: FxHashMap<Pair, PairState>,
    links: SlotTable<LinkState>,
    changes: TimeQueue<(i64, u8), Change>,
    link_changes: VecDeque<LinkChange>,
}

impl<'a> Topology<'a> {
    /// Schedules the contacts and the pre-storm internet links of `scenario`. `seed` decides which
    /// frames are lost. Faults are the driver's job.
    pub fn new(scenario: &'a Scenario, seed: u64) -> Self {
        let node = NodeState {
            is_running: false,
            outage_count: 0,
            suspend_count: 0,
            ready_us: i64::MIN,
            pairs: Vec::new(),
        };
        let mut topology = Self {
            scenario,
            settings: scenario.settings.list_radios(),
            impairments: Impairments::default(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            schedule: scenario.iter_contacts().peekable(),
            nodes: vec![node; scenario.nodes.len()],
            pairs: FxHashMap::default(),
            links: SlotTable::new(),
            changes: TimeQueue::default(),
            link_changes: VecDeque::new(),
        };
        let pre_storm_us = scenario.settings.pre_storm_us.cast_signed();
        for channel in scenario.channels.iter().filter(|it| pre_storm_us > 0 && !it.is_private) {
            let pair = Pair::new(channel.node_a, channel.node_b, LinkKind::Internet);
            topology.schedule_contact(pair, -pre_storm_us, Some(0));
        }
        topology
    }

    /// Adds frame duplication and reordering to later links. No scenario file can ask for them.
    pub fn set_impairments(&mut self, impairments: Impairments) {
        self.impairments = impairments;
    }

    /// Adds a radio contact that starts at `start_us` and never ends, as in the drain. It merges
    /// with the pair's other contacts.
    pub fn add_permanent_contact(&mut self, start_us: i64, node_a: NodeId, node_b: NodeId) {
        self.schedule_contact(Pair::new(node_a, node_b, LinkKind::Radio), start_us, None);
    }

    /// Powers `node` on or off at `time_us`. A node that loses power gets no further event for the
    /// links that it had; their other ends detect the loss.
    pub fn set_node_running(&mut self, time_us: i64, node: NodeId, is_running: bool) {
        self.schedule_change(time_us, Change::Power { node, is_running });
    }

    /// Cuts the power of `node` from `start_us` to `end_us`, which is later. Outages may overlap.
    pub fn interrupt_power(&mut self, node: NodeId, start_us: i64, end_us: i64) {
        self.schedule_change(start_us, Change::OutageStart(node));
        self.schedule_change(end_us, Change::OutageEnd(node));
    }

    /// Turns the radio of `node` off from `start_us` to `end_us`, and for at least a microsecond.
    /// Both ends of each of its links detect the loss.
    pub fn suspend_node(&mut self, node: NodeId, start_us: i64, end_us: i64) {
        self.set_radio_enabled(start_us, node, false);
        self.set_radio_enabled(end_us.max(start_us + 1), node, true);
    }

    /// Starts or ends a suspend of the radio of `node`. Each end needs an earlier start.
    pub fn set_radio_enabled(&mut self, time_us: i64, node: NodeId, is_enabled: bool) {
        let change = if is_enabled { Change::SuspendEnd(node) } else { Change::SuspendStart(node) };
        self.schedule_change(time_us, change);
    }

    /// Returns the earliest time at which [`Self::poll_change`] may have a change.
    pub fn get_next_deadline(&mut self) -> Option<i64> {
        [
            self.link_changes.front().map(|change| change.time_us),
            self.schedule.peek().map(|contact| contact.start_us.cast_signed()),
            self.changes.peek_key().map(|(time_us, _)| time_us),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Returns the next change of a link at or before `until_us`.
    pub fn poll_change(&mut self, until_us: i64) -> Option<LinkChange> {
        while self.link_changes.is_empty() && self.apply_next_change(until_us) {}
        self.link_changes.pop_front()
    }

    /// Iterates over the links that are up.
    pub fn iter_links(&self) -> impl Iterator<Item = &Arc<Link>> {
        self.links.iter().filter_map(|state| state.link.as_ref())
    }

    /// Iterates over the ends of the links that are up, without touching the links.
    pub fn iter_linked_nodes(&self) -> impl Iterator<Item = [NodeId; 2]> {
        self.links.iter().filter(|state| state.link.is_some()).map(|state| state.pair.nodes)
    }

    /// Returns the radio traffic of `0..duration_us` as far as `now_us`, from `counters` and the
    /// links that are up. Only nodes know their `originated_payment_bytes`, which is 0 here.
    pub fn summarize_traffic(&self, mut counters: TrafficCounters, now_us: i64) -> Traffic {
        self.iter_links().for_each(|link| link.lock().count_usage(now_us, &mut counters));
        counters.into_summary()
    }

    /// Returns link `id` and the end of `node`, if that end is attached.
    pub(super) fn find_end(&mut self, id: LinkId, node: NodeId) -> Option<(&Arc<Link>, usize)> {
        let state = self.links.get_mut(id)?;
        let end = (0..2).find(|&end| state.pair.nodes[end] == node && state.is_attached[end])?;
        Some((state.link.as_ref()?, end))
    }

    fn schedule_change(&mut self, time_us: i64, change: Change) {
        self.changes.push((time_us, change.get_rank()), change);
    }

    fn schedule_contact(&mut self, pair: Pair, start_us: i64, end_us: Option<i64>) {
        self.schedule_change(start_us, Change::ContactStart(pair));
        if let Some(end_us) = end_us {
            self.schedule_change(end_us, Change::ContactEnd(pair));
        }
    }

    /// Applies the first change at or before `until_us`. Returns whether there was one.
    fn apply_next_change(&mut self, until_us: i64) -> bool {
        while let Some(contact) = self.schedule.next_if(|contact| {
            let next_change_us = self.changes.peek_key().map_or(i64::MAX, |key| key.0);
            contact.start_us.cast_signed() <= until_us.min(next_change_us)
        }) {
            let pair = Pair::new(contact.node_a, contact.node_b, LinkKind::Radio);
            let end_us = Some(contact.end_us.cast_signed());
            self.schedule_contact(pair, contact.start_us.cast_signed(), end_us);
        }
        let Some(((time_us, _), change)) = self.changes.pop_until((until_us, u8::MAX)) else {
            return false;
        };
        match change {
            Change::Power { node, is_running } => {
                self.change_power(time_us, node, |state| state.is_running = is_running);
            }
            Change::OutageStart(node) => {
                self.change_power(time_us, node, |state| state.outage_count += 1);
            }
            Change::OutageEnd(node) => {
                self.change_power(time_us, node, |state| state.outage_count -= 1);
            }
            Change::SuspendStart(node) => self.start_suspend(time_us, node),
            Change::SuspendEnd(node) => self.end_suspend(time_us, node),
            Change::ContactStart(pair) => self.start_contact(time_us, pair),
            Change::ContactEnd(pair) => self.end_contact(time_us, pair),
            Change::LossDetected(id) => self.remove_link(time_us, id),
            Change::SetupDone(id) => self.complete_setup(time_us, id),
        }
        true
    }

    fn change_power(&mut self, time_us: i64, node: NodeId, update: impl FnOnce(&mut NodeState)) {
        let Some(state) = self.nodes.get_mut(node as usize) else { return };
        let had_power = state.has_power();
        update(state);
        if state.has_power() == had_power {
            return;
        }
        state.ready_us = state.ready_us.max(time_us);
        for pair in state.pairs.clone() {
            if !had_power {
                self.start_setup(time_us, pair);
            } else if let Some(id) = self.pairs.get(&pair).and_then(|state| state.link) {
                self.cut_link(time_us, id);
                if let Some(link) = self.links.get_mut(id) {
                    link.is_attached[usize::from(pair.nodes[1] == node)] = false;
                }
            }
        }
    }

    fn start_suspend(&mut self, time_us: i64, node: NodeId) {
        self.nodes[node as usize].suspend_count += 1;
        for pair in self.nodes[node as usize].pairs.clone() {
            if let Some(id) = self.pairs.get(&pair).and_then(|state| state.link) {
                self.cut_link(time_us, id);
            }
        }
    }

    fn end_suspend(&mut self, time_us: i64, node: NodeId) {
        let state = &mut self.nodes[node as usize];
        state.suspend_count -= 1;
        state.ready_us = state.ready_us.max(time_us);
        for pair in state.pairs.clone() {
            self.start_setup(time_us, pair);
        }
    }

    fn start_contact(&mut self, time_us: i64, pair: Pair) {
        let state = self.pairs.entry(pair).or_insert_with(|| {
            for node in pair.nodes {
                self.nodes[node as usize].pairs.push(pair);
            }
            PairState::default()
        });
        state.contact_count += 1;
        if state.contact_count == 1 {
            state.start_us = time_us;
            self.start_setup(time_us, pair);
        }
    }

    fn end_contact(&mut self, time_us: i64, pair: Pair) {
        let Some(state) = self.pairs.get_mut(&pair) else { return };
        state.contact_count -= 1;
        match (state.contact_count, state.link) {
            (0, Some(id)) => self.cut_link(time_us, id),
            (0, None) => self.remove_pair(pair),
            _ => {}
        }
    }

    /// Starts a new link if the pair is in contact and has power. The ends are first told of the
    /// end of their previous link.
    fn start_setup(&mut self, time_us: i64, pair: Pair) {
        let ends = pair.nodes.map(|node| &self.nodes[node as usize]);
        let has_power = ends.iter().all(|end| end.has_power() && end.suspend_count == 0);
        let Some(state) = self.pairs.get(&pair).filter(|s| s.contact_count > 0 && has_power) else {
            return;
        };
        let time_us =
            ends.iter().map(|end| end.ready_us).fold(time_us.max(state.start_us), i64::max);
        if let Some(previous_id) = state.link {
            self.remove_link(time_us, previous_id);
        }
        let radio_index = usize::from(self.scenario.is_backbone_link(pair.nodes));
        let state =
            LinkState { pair, radio_index, is_attached: [false; 2], is_cut: false, link: None };
        let Some(id) = self.links.insert(state) else { return };
        self.pairs.entry(pair).or_default().link = Some(id);
        let needs_setup = pair.kind == LinkKind::Radio && time_us > 0;
        let setup_us =
            if needs_setup { self.settings[radio_index].setup_us.cast_signed() } else { 0 };
        self.schedule_change(time_us + setup_us, Change::SetupDone(id));
    }

    fn complete_setup(&mut self, time_us: i64, id: LinkId) {
        let Some(state) = self.links.get_mut(id).filter(|state| !state.is_cut) else { return };
        let link = Arc::new(Link::new(LinkSetup {
            id,
            pair: state.pair,
            radio_index: state.radio_index,
            settings: self.settings[state.radio_index],
            impairments: self.impairments,
            seed: self.random.random(),
            up_us: time_us,
        }));
        state.is_attached = [true; 2];
        state.link = Some(Arc::clone(&link));
        let is_attached = state.is_attached;
        self.link_changes.push_back(LinkChange { time_us, link, is_up: true, is_attached });
    }

    /// Makes the link lose every frame that is not yet serialized, and schedules the detection.
    fn cut_link(&mut self, time_us: i64, id: LinkId) {
        let Some(state) = self.links.get_mut(id).filter(|state| !state.is_cut) else { return };
        state.is_cut = true;
        let mut detected_us = time_us;
        if let Some(link) = &state.link {
            link.lock().cut(time_us);
            if link.kind == LinkKind::Radio {
                detected_us += self.settings[state.radio_index].loss_detect_us.cast_signed();
            }
        }
        self.schedule_change(detected_us, Change::LossDetected(id));
    }

    fn remove_link(&mut self, time_us: i64, id: LinkId) {
        let Some(LinkState { pair, is_attached, link, .. }) = self.links.remove(id) else { return };
        let build_change = |link| LinkChange { time_us, link, is_up: false, is_attached };
        self.link_changes.extend(link.map(build_change));
        match self.pairs.get_mut(&pair) {
            Some(state) if state.contact_count > 0 => state.link = None,
            _ => self.remove_pair(pair),
        }
    }

    fn remove_pair(&mut self, pair: Pair) {
        self.pairs.remove(&pair);
        for node in pair.nodes {
            self.nodes[node as usize].pairs.retain(|other| *other != pair);
        }
    }
}
