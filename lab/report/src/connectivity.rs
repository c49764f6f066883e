//! Whether two nodes had a live radio path, by the scenario's contacts and faults. All questions
//! are answered in one pass, at one sample a second.

use meshpay_history::{NodeId, Time};
use meshpay_scenario::{FaultTimeline, Interval, NodeKind, SECOND_US, Scenario};

/// How long before a probe's start the loss of a kiosk link still counts as a move.
const MOVE_WINDOW_US: u64 = 30 * SECOND_US;

/// A question about two nodes, and its answer.
#[derive(Clone, Copy)]
pub(crate) struct Probe {
    nodes: [NodeId; 2],
    start_us: u64,
    end_us: u64,
    /// The probe ends once a path has been live for this long without a break.
    contact_us: u64,
    live_since_us: Option<u64>,
    sample_count: u32,
    live_count: u32,
    /// When a path had been live for `contact_us`.
    pub contact_end: Option<Time>,
    /// Whether one of the nodes is a phone that lost a link to a kiosk during the probe or shortly
    /// before it.
    pub has_moved: bool,
}

impl Probe {
    /// Asks when the first path from `start` on has been live for `contact_us`.
    pub fn find_contact(nodes: [NodeId; 2], start: Time, contact_us: u64) -> Self {
        Self { contact_us, ..Self::watch_interval(nodes, start, Time::MAX) }
    }

    /// Asks how much of `start..end` had a live path. It takes at least one sample.
    pub fn watch_interval(nodes: [NodeId; 2], start: Time, end: Time) -> Self {
        Self {
            nodes,
            start_us: start.to_us(),
            end_us: end.to_us(),
            contact_us: u64::MAX,
            live_since_us: None,
            sample_count: 0,
            live_count: 0,
            contact_end: None,
            has_moved: false,
        }
    }

    /// Returns whether more than half of the samples had a live path.
    pub fn is_mostly_live(&self) -> bool {
        self.live_count * 2 > self.sample_count
    }

    /// Takes one sample. Returns whether the probe needs more.
    fn take_sample(&mut self, time_us: u64, topology: &mut Topology) -> bool {
        let is_live = topology.find_root(self.nodes[0]) == topology.find_root(self.nodes[1]);
        self.sample_count += 1;
        self.live_count += u32::from(is_live);
        self.live_since_us = is_live.then(|| self.live_since_us.unwrap_or(time_us));
        self.has_moved |= self.nodes.iter().any(|&node| {
            let loss_us = topology.kiosk_loss_times[node as usize];
            loss_us.is_some_and(|loss_us| loss_us + MOVE_WINDOW_US >= self.start_us)
        });
        if self.live_since_us.is_some_and(|since_us| time_us - since_us >= self.contact_us) {
            self.contact_end = Some(Time::from_us(time_us));
        }
        self.contact_end.is_none() && time_us + SECOND_US <= self.end_us
    }
}

/// The links at one time, and their connected components as a union-find forest.
struct Topology<'a> {
    scenario: &'a Scenario,
    faults: FaultTimeline,
    links: Vec<(Interval, [NodeId; 2])>,
    parents: Vec<NodeId>,
    /// When each phone last lost a link to a kiosk.
    kiosk_loss_times: Vec<Option<u64>>,
}

impl Topology<'_> {
    fn find_root(&mut self, mut node: NodeId) -> NodeId {
        while self.parents[node as usize] != node {
            let grandparent = self.parents[self.parents[node as usize] as usize];
            self.parents[node as usize] = grandparent;
            node = grandparent;
        }
        node
    }

    fn record_link_end(&mut self, nodes: [NodeId; 2], end_us: u64) {
        let kinds = nodes.map(|node| self.scenario.nodes[node as usize].kind);
        if kinds[0] != kinds[1] {
            let phone = nodes[usize::from(kinds[1] == NodeKind::Phone)];
            let loss_time = &mut self.kiosk_loss_times[phone as usize];
            *loss_time = Some(end_us).max(*loss_time);
        }
    }

    /// Drops the links that ended by `time_us`, and joins the ends of those that are up.
    fn build_components(&mut self, time_us: u64) {
        self.parents.iter_mut().zip(0..).for_each(|(parent, node)| *parent = node);
        let mut links = std::mem::take(&mut self.links);
        links.retain(|&(interval, nodes)| {
            if interval.end_us <= time_us {
                self.record_link_end(nodes, interval.end_us);
                return false;
            }
            let is_paused = nodes.iter().any(|&node| self.faults.is_paused(node, time_us));
            if interval.start_us <= time_us && !is_paused {
                let roots = nodes.map(|node| self.find_root(node));
                self.parents[roots[0].max(roots[1]) as usize] = roots[0].min(roots[1]);
            }
            true
        });
        self.links = links;
    }
}

/// Answers `probes` for the time of the storm.
pub(crate) fn run_probes(scenario: &Scenario, probes: &mut [Probe]) {
    let mut waiting: Vec<usize> = (0..probes.len()).collect();
    waiting.sort_by_key(|&index| std::cmp::Reverse(probes[index].start_us));
    let faults = scenario.build_fault_timeline();
    let mut topology = Topology {
        scenario,
        faults: faults.clone(),
        links: Vec::new(),
        parents: vec![0; scenario.nodes.len()],
        kiosk_loss_times: vec![None; scenario.nodes.len()],
    };
    let mut contacts = scenario.iter_contacts().peekable();
    let (mut active, mut time_us) = (Vec::new(), 0);
    while let Some(next_us) =
        active.first().map(|_| time_us).or(waiting.last().map(|&i| probes[i].start_us))
    {
        time_us = time_us.max(next_us.div_ceil(SECOND_US).saturating_mul(SECOND_US));
        if time_us >= scenario.settings.duration_us {
            return;
        }
        active.extend(std::iter::from_fn(|| waiting.pop_if(|i| probes[*i].start_us <= time_us)));
        while let Some(contact) = contacts.next_if(|contact| contact.start_us <= time_us) {
            let nodes = [contact.node_a, contact.node_b];
            for interval in faults.iter_link_intervals(contact, scenario.get_setup_us(contact)) {
                if interval.end_us <= time_us {
                    topology.record_link_end(nodes, interval.end_us);
                } else {
                    topology.links.push((interval, nodes));
                }
            }
        }
        topology.build_components(time_us);
        active.retain(|&index| probes[index].take_sample(time_us, &mut topology));
        time_us += SECOND_US;
    }
}
