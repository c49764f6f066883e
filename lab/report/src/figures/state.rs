//! The size of the nodes' state, from the history's samples.

use std::collections::BTreeMap;

use meshpay_history::{Entry, Record};
use meshpay_scenario::{NodeKind, Scenario};
use serde::Serialize;

use super::Distribution;
use super::statistics::{compute_step_us, to_seconds};

/// No node may know more than a tenth of the channels, or this many in a small town.
const SMALL_TOWN_CHANNEL_LIMIT: u64 = 200;

/// The samples of one period.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct StatePoint {
    /// The start of the period.
    pub time_s: f64,
    /// The number of samples.
    pub sample_count: u64,
    /// The routing state of the average node.
    pub mean_routing_state_bytes: f64,
    /// The largest routing state.
    pub max_routing_state_bytes: u64,
    /// The most foreign channels that a node knew.
    pub max_known_channel_count: u64,
    /// The most discovery and upkeep frames that a lock-ending message waited for on one link.
    pub max_resolve_wait_frame_count: Option<u32>,
    /// The largest stored channel.
    pub max_channel_state_bytes: Option<u64>,
    /// The largest private memory of a phone.
    pub max_phone_memory_bytes: Option<u64>,
}

/// The size of the nodes' state. A distribution is over each node's largest sample.
#[derive(Clone, Debug, Serialize)]
pub struct StateFigures {
    /// The routing state of a phone.
    pub phone_routing_state_bytes: Distribution,
    /// The routing state of a kiosk.
    pub kiosk_routing_state_bytes: Distribution,
    /// The private memory of a phone's process.
    pub phone_memory_bytes: Distribution,
    /// The most foreign channels that a node knew.
    pub max_known_channel_count: Option<u64>,
    /// The most discovery and upkeep frames that a lock-ending message waited for on one link.
    pub max_resolve_wait_frame_count: Option<u32>,
    /// The most that the scenario format allows.
    pub known_channel_limit: u64,
    /// The periods that have samples.
    pub series: Vec<StatePoint>,
}

/// Accumulates samples in constant memory per node.
pub(crate) struct StateSamples {
    step_us: u64,
    points: BTreeMap<u64, StatePoint>,
    /// Per node: the largest routing state and the largest memory.
    maxima: Vec<[Option<u64>; 2]>,
}

impl StateSamples {
    pub fn new(scenario: &Scenario) -> Self {
        let maxima = vec![[None; 2]; scenario.nodes.len()];
        Self { step_us: compute_step_us(scenario), points: BTreeMap::new(), maxima }
    }

    /// Takes a record into account if it is a sample.
    pub fn add_sample(&mut self, scenario: &Scenario, record: &Record) {
        let Entry::Sample {
            node,
            routing_state_bytes,
            known_channel_count,
            resolve_wait_frame_count,
            channel_state_bytes,
            memory_bytes,
        } = record.entry
        else {
            return;
        };
        let Some([max_routing, max_memory]) = self.maxima.get_mut(node as usize) else { return };
        *max_routing = Some(routing_state_bytes).max(*max_routing);
        *max_memory = memory_bytes.max(*max_memory);
        let start_us = record.time.to_us() / self.step_us * self.step_us;
        let point = self.points.entry(start_us).or_default();
        point.time_s = to_seconds(start_us);
        point.sample_count += 1;
        point.mean_routing_state_bytes += (routing_state_bytes as f64
            - point.mean_routing_state_bytes)
            / point.sample_count as f64;
        point.max_routing_state_bytes = point.max_routing_state_bytes.max(routing_state_bytes);
        point.max_known_channel_count = point.max_known_channel_count.max(known_channel_count);
        point.max_resolve_wait_frame_count =
            point.max_resolve_wait_frame_count.max(resolve_wait_frame_count);
        point.max_channel_state_bytes = point.max_channel_state_bytes.max(channel_state_bytes);
        if scenario.nodes[node as usize].kind == NodeKind::Phone {
            point.max_phone_memory_bytes = point.max_phone_memory_bytes.max(memory_bytes);
        }
    }

    pub fn build_figures(self, scenario: &Scenario) -> StateFigures {
        let collect_maxima = |kind, position: usize| {
            let nodes =
                self.maxima.iter().zip(&scenario.nodes).filter(|(_, node)| node.kind == kind);
            nodes.filter_map(|(maxima, _)| maxima[position]).map(|bytes| bytes as f64).collect()
        };
        StateFigures {
            phone_routing_state_bytes: collect_maxima(NodeKind::Phone, 0),
            kiosk_routing_state_bytes: collect_maxima(NodeKind::Kiosk, 0),
            phone_memory_bytes: collect_maxima(NodeKind::Phone, 1),
            max_known_channel_count: self.points.values().map(|p| p.max_known_channel_count).max(),
            max_resolve_wait_frame_count: self
                .points
                .values()
                .filter_map(|point| point.max_resolve_wait_frame_count)
                .max(),
            known_channel_limit: (scenario.channels.len() as u64 / 10)
                .max(SMALL_TOWN_CHANNEL_LIMIT),
            series: self.points.into_values().collect(),
        }
    }
}
