//! How soon a message from this node would reach each node of a graph.
//!
//! The mesh has ages of kiosks and hubs, and of few other phones. Nothing here assumes that the
//! town is connected or that it is not (`journal/decisions/reachability-routing.md`).

use meshpay_base::Address;

use crate::graph::Graph;
use crate::{PathEstimate, Radio};

/// The least delay assumed to a hub that is unreachable and of which the mesh has no report.
const SILENT_HUB_DELAY_MS: u32 = 120_000;
/// The same for any other phone, of which the mesh rarely has a report.
const SILENT_PHONE_DELAY_MS: u32 = 30_000;
/// A hub without a report is probably off, so it counts as this many times as far as the median one.
const SILENT_HUB_FACTOR: u32 = 4;
/// The delay to a phone that may be live, as a share of the age of its report.
const AGE_DELAY_FACTOR: f32 = 0.5;
/// The hubs from which [`is_mostly_live`] judges.
const SAMPLE_COUNT: usize = 15;

/// The way from this node to one vertex.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// A radio path is up.
    Live { latency_ms: u32 },
    /// No radio path is up.
    Carried { delay_ms: u32 },
    /// A radio path may be up. The delay is that of the hubs around the vertex.
    Guessed { delay_ms: u32 },
}

impl Reach {
    /// The time that a message is expected to be carried.
    pub fn get_carry_ms(self) -> u32 {
        match self {
            Self::Live { .. } => 0,
            Self::Carried { delay_ms } | Self::Guessed { delay_ms } => delay_ms,
        }
    }

    pub fn may_be_live(self) -> bool {
        !matches!(self, Self::Carried { .. })
    }
}

pub struct Reaches {
    pub by_vertex: Vec<Reach>,
    /// The share of the hubs that may have a live path.
    pub live_hub_share: f32,
    /// The delay of one radio link, if any path is live.
    pub link_latency_ms: Option<u32>,
}

fn to_ms(duration: std::time::Duration) -> u32 {
    duration.as_millis().min(crate::units::Delay::MAX_MS.into()) as u32
}

/// The reach of each vertex of `graph` from the node at `own`.
pub fn estimate_reaches(graph: &Graph, own: Address, radio: &dyn Radio) -> Reaches {
    let vertices = graph.get_vertices();
    let mut estimates = radio.estimate_paths(&Vec::from_iter(vertices.iter().map(|it| it.address)));
    if let Some(index) = graph.find_vertex(own) {
        estimates[index] = PathEstimate::Internet;
    }
    let get_hub_delay_ms = |index: usize| match estimates[index] {
        _ if !vertices[index].is_hub() => None,
        PathEstimate::Carried { delay } => Some(to_ms(delay)),
        PathEstimate::Unreachable => Some(SILENT_HUB_DELAY_MS),
        _ => Some(0),
    };
    let mut hub_delays_ms: Vec<u32> = (0..vertices.len()).filter_map(get_hub_delay_ms).collect();
    let carried_count = hub_delays_ms.iter().filter(|&&delay_ms| delay_ms > 0).count();
    let live_share = 1.0 - carried_count as f32 / hub_delays_ms.len().max(1) as f32;
    let median_ms = match hub_delays_ms.len() {
        0 => 0,
        count => *hub_delays_ms.select_nth_unstable((count - 1) / 2).1,
    };
    // People open channels where they live, so a phone tends to be near its hubs.
    let mut sums = vec![(u64::from(median_ms), 1); vertices.len()];
    for [first, second] in graph.get_edges().iter().map(|edge| edge.get_ends()) {
        for (phone, hub) in [(first, second), (second, first)] {
            if let Some(delay_ms) = get_hub_delay_ms(hub) {
                sums[phone] = (sums[phone].0 + u64::from(delay_ms), sums[phone].1 + 1);
            }
        }
    }
    let silent_hub_ms = SILENT_HUB_DELAY_MS.max(SILENT_HUB_FACTOR * median_ms);
    let estimate_reach = |index: usize| {
        let guess_ms = ((sums[index].0 / sums[index].1) as u32).min(2 * median_ms);
        match estimates[index] {
            PathEstimate::Internet => Reach::Live { latency_ms: 0 },
            PathEstimate::Live { latency, .. } => Reach::Live { latency_ms: to_ms(latency) },
            PathEstimate::Carried { delay } => Reach::Carried { delay_ms: to_ms(delay) },
            PathEstimate::Unknown if vertices[index].is_kiosk() => {
                // Where most hubs are carried, a kiosk without any report is probably cut off.
                let is_silent =
                    median_ms > 0 && radio.get_contact_age(vertices[index].address).is_none();
                Reach::Guessed { delay_ms: if is_silent { silent_hub_ms } else { 0 } }
            }
            PathEstimate::Unknown => {
                let age = radio.get_contact_age(vertices[index].address);
                let age_ms = age.map(|age| (to_ms(age) as f32 * AGE_DELAY_FACTOR) as u32);
                Reach::Guessed { delay_ms: age_ms.unwrap_or(u32::MAX).min(guess_ms) }
            }
            PathEstimate::Unreachable if vertices[index].is_hub() => {
                Reach::Carried { delay_ms: silent_hub_ms }
            }
            PathEstimate::Unreachable => {
                Reach::Carried { delay_ms: SILENT_PHONE_DELAY_MS.max(guess_ms) }
            }
        }
    };
    let link_latency_ms = estimates.iter().find_map(|estimate| match *estimate {
        PathEstimate::Live { latency, hop_count: count @ 1.. } => {
            Some(to_ms(latency) / u32::from(count))
        }
        _ => None,
    });
    Reaches {
        by_vertex: (0..vertices.len()).map(estimate_reach).collect(),
        live_hub_share: live_share,
        link_latency_ms,
    }
}

/// Whether at least half of a sample of the hubs in `graph` may have a live path.
pub fn is_mostly_live(graph: &Graph, radio: &dyn Radio) -> bool {
    // The order of addresses is unrelated to positions.
    let hubs = graph.get_vertices().iter().filter(|vertex| vertex.is_hub()).take(SAMPLE_COUNT);
    let votes = hubs.map(|hub| if radio.estimate_path(hub.address).may_be_live() { 1 } else { -1 });
    votes.sum::<i32>() >= 0
}
