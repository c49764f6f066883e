//! How contacts and power changes turn into links.

use meshpay_base::{LinkId, LinkKind};
use meshpay_scenario::NodeId;

use super::link::Link;
use super::{LinkEvent, LinkEventKind, LinkModel};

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
pub(super) struct PairState {
    /// The number of overlapping contacts.
    contact_count: u32,
    link: Option<LinkId>,
}

#[derive(Clone, Default)]
pub(super) struct NodeState {
    is_running: bool,
    /// The number of overlapping suspends.
    suspend_count: u32,
    /// The pairs of this node that have a contact or a link.
    pairs: Vec<Pair>,
    /// Per radio, when the device's rate cap has covered every frame serialized so far.
    pub idle_us: [i64; 2],
}

/// A scheduled change of the topology.
pub(super) enum Change {
    Power { node: NodeId, is_running: bool },
    SuspendStart(NodeId),
    SuspendEnd(NodeId),
    ContactStart(Pair),
    ContactEnd(Pair),
    LossDetected(LinkId),
    SetupDone(LinkId),
}

impl Change {
    /// Orders the changes of one instant: touching contacts merge, and a contact that ends as its
    /// set-up does gives no link.
    fn get_rank(&self) -> u8 {
        match self {
            Self::Power { .. } | Self::SuspendStart(_) | Self::SuspendEnd(_) => 0,
            Self::ContactStart(_) => 1,
            Self::ContactEnd(_) => 2,
            Self::LossDetected(_) => 3,
            Self::SetupDone(_) => 4,
        }
    }
}

impl LinkModel<'_> {
    pub(super) fn schedule_change(&mut self, time_us: i64, change: Change) {
        self.changes.push((time_us, change.get_rank()), change);
    }

    pub(super) fn schedule_contact(&mut self, pair: Pair, start_us: i64, end_us: Option<i64>) {
        self.schedule_change(start_us, Change::ContactStart(pair));
        if let Some(end_us) = end_us {
            self.schedule_change(end_us, Change::ContactEnd(pair));
        }
    }

    /// Applies the first change at or before `until_us`. Returns whether there was one.
    pub(super) fn apply_next_change(&mut self, until_us: i64) -> bool {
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
            Change::Power { node, is_running } => self.change_power(time_us, node, is_running),
            Change::SuspendStart(node) => self.start_suspend(time_us, node),
            Change::SuspendEnd(node) => self.end_suspend(time_us, node),
            Change::ContactStart(pair) => self.start_contact(time_us, pair),
            Change::ContactEnd(pair) => self.end_contact(time_us, pair),
            Change::LossDetected(id) => self.remove_link(time_us, id),
            Change::SetupDone(id) => self.complete_setup(time_us, id),
        }
        true
    }

    fn change_power(&mut self, time_us: i64, node: NodeId, is_running: bool) {
        let Some(state) = self.nodes.get_mut(node as usize) else { return };
        if std::mem::replace(&mut state.is_running, is_running) == is_running {
            return;
        }
        for pair in state.pairs.clone() {
            if is_running {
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
        self.nodes[node as usize].suspend_count -= 1;
        for pair in self.nodes[node as usize].pairs.clone() {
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
        let has_power = ends.iter().all(|end| end.is_running && end.suspend_count == 0);
        let Some(state) = self.pairs.get(&pair).filter(|s| s.contact_count > 0 && has_power) else {
            return;
        };
        if let Some(previous_id) = state.link {
            self.remove_link(time_us, previous_id);
        }
        let radio_index = usize::from(self.scenario.is_backbone_link(pair.nodes));
        let Some(id) = self.links.insert(Link::new(pair, radio_index)) else { return };
        self.pairs.entry(pair).or_default().link = Some(id);
        let needs_setup = pair.kind == LinkKind::Radio && time_us > 0;
        let setup_us =
            if needs_setup { self.settings[radio_index].setup_us.cast_signed() } else { 0 };
        self.schedule_change(time_us + setup_us, Change::SetupDone(id));
    }

    fn complete_setup(&mut self, time_us: i64, id: LinkId) {
        let Some(link) = self.links.get_mut(id).filter(|link| link.cut_us == i64::MAX) else {
            return;
        };
        link.is_attached = [true; 2];
        let settings = &self.settings[link.radio_index];
        link.usage.open(time_us, settings.rate_bps);
        let Pair { nodes, kind } = link.pair;
        let mtu_bytes = link.get_mtu_bytes(&self.settings);
        for node in nodes {
            let kind = LinkEventKind::Up { kind, mtu_bytes };
            self.events.push_back(LinkEvent { time_us, node, link: id, kind });
        }
    }

    /// Makes the link lose every frame that is not yet serialized, and schedules the detection.
    fn cut_link(&mut self, time_us: i64, id: LinkId) {
        let Some(link) = self.links.get_mut(id).filter(|link| link.cut_us == i64::MAX) else {
            return;
        };
        link.cut_us = time_us;
        let delay_us =
            if link.is_measured() { self.settings[link.radio_index].loss_detect_us } else { 0 };
        self.schedule_change(time_us + delay_us.cast_signed(), Change::LossDetected(id));
    }

    fn remove_link(&mut self, time_us: i64, id: LinkId) {
        let Some(link) = self.links.remove(id) else { return };
        self.frame_counts.lost += link.waiting_frames.len() as u64;
        if link.is_measured() {
            self.traffic.close_link(link.usage, time_us);
        }
        for node in link.pair.nodes.into_iter().filter(|&node| link.find_end(node).is_some()) {
            self.events.push_back(LinkEvent { time_us, node, link: id, kind: LinkEventKind::Down });
        }
        match self.pairs.get_mut(&link.pair) {
            Some(state) if state.contact_count > 0 => state.link = None,
            _ => self.remove_pair(link.pair),
        }
    }

    fn remove_pair(&mut self, pair: Pair) {
        self.pairs.remove(&pair);
        for node in pair.nodes {
            self.nodes[node as usize].pairs.retain(|other| *other != pair);
        }
    }
}
