//! Phones that join two kiosks cheaply for as long as they stay where they are.
//!
//! Channels between kiosks span the town, while a phone's kiosks tend to be near each other and
//! near the phone. A phone that has settled beside some kiosk reports its channels to it. That
//! kiosk adds the radio delays, and the kiosks around it keep the reports that are nearest to them.

use std::time::Duration;

use meshpay_base::{Address, Instant};

use crate::Radio;
use crate::graph::{Edge, EdgeState, Graph};
use crate::units::{Delay, Tick};

/// How long a report about a phone's position is believed.
pub const REPORT_LIFETIME: Duration = Duration::from_secs(400);
/// The interval at which a settled phone repeats its report.
const REPORT_INTERVAL: Duration = Duration::from_secs(270);
/// How long a phone must hear one kiosk to count as settled. A walker passes it sooner.
const SETTLE_DURATION: Duration = Duration::from_secs(50);
/// The most channels in one report.
pub const MAX_REPORT_EDGE_COUNT: usize = 4;

/// A kiosk's collection of reports.
#[derive(Default)]
pub struct Bridges {
    graph: Graph,
}

impl Bridges {
    pub fn get_graph(&self) -> &Graph {
        &self.graph
    }

    /// Merges the reports in `offered`. Keeps at most `max_edge_count` edges, of the phones with
    /// the shortest round trip from this kiosk through the phone's two kiosks.
    pub fn import_edges(
        &mut self,
        own: Address,
        offered: &Graph,
        max_edge_count: usize,
        now: Tick,
        radio: &dyn Radio,
    ) {
        self.graph.merge(&offered.filter_edges(|_, edge| find_phone_side(offered, edge).is_some()));
        let (vertices, edges) = (self.graph.get_vertices(), self.graph.get_edges());
        let is_fresh = |edge: &Edge| edge.observed_at.get_age(now) < REPORT_LIFETIME;
        let kiosks =
            vertices.iter().filter(|vertex| vertex.is_kiosk()).map(|vertex| vertex.address);
        let mut estimates = radio.estimate_paths(&Vec::from_iter(kiosks)).into_iter();
        let distances_ms = Vec::from_iter(vertices.iter().map(|vertex| {
            let delay = Delay::from_estimate(vertex.is_kiosk().then(|| estimates.next())??);
            if vertex.address == own { Delay::MIN } else { delay }.get_ms()
        }));
        let mut legs_ms = vec![[u32::MAX; 2]; vertices.len()];
        let mut phones = Vec::with_capacity(edges.len());
        for (index, edge) in edges.iter().enumerate().filter(|(_, edge)| is_fresh(edge)) {
            let Some(side) = find_phone_side(&self.graph, edge) else { continue };
            let (phone, kiosk) = (edge.get_ends()[side], edge.get_ends()[1 - side]);
            let leg_ms = edge
                .state
                .delay
                .get_ms()
                .zip(distances_ms[kiosk])
                .map_or(u32::MAX, |(delay, distance)| delay + distance);
            let [best, second] = legs_ms[phone];
            legs_ms[phone] = [best.min(leg_ms), second.min(best.max(leg_ms))];
            phones.push((phone, index));
        }
        phones.retain(|&(phone, _)| legs_ms[phone][1] != u32::MAX);
        phones.sort_by_key(|&(phone, _)| (legs_ms[phone][0] + legs_ms[phone][1], phone));
        self.graph = self
            .graph
            .select_edges(phones.into_iter().take(max_edge_count).map(|(_, index)| index));
    }
}

fn estimate_delay(own: Address, kiosk: Address, radio: &dyn Radio) -> Delay {
    if kiosk == own { Delay::MIN } else { Delay::from_estimate(radio.estimate_path(kiosk)) }
}

/// The side of the phone, if `edge` joins a phone and a kiosk.
fn find_phone_side(graph: &Graph, edge: &Edge) -> Option<usize> {
    let [first, second] = graph.get_edge_vertices(edge).map(|vertex| vertex.is_kiosk());
    (first != second).then_some(usize::from(first))
}

/// Sets the delays from `phone` to its kiosks to those that this kiosk, which is beside it, has.
pub fn estimate_phone_delays(
    graph: &mut Graph,
    [own, phone]: [Address; 2],
    access: Delay,
    now: Tick,
    radio: &dyn Radio,
) {
    let Some(source) = graph.find_vertex(phone) else { return };
    for index in 0..graph.get_edge_count() {
        let edge = &graph.get_edges()[index];
        let Some(side) = edge.find_side(source) else { continue };
        let peer = *graph.get_edge_vertices(edge)[1 - side];
        let delay = estimate_delay(own, peer.address, radio);
        // Only the phone knows that a carried channel is waiting for its countersignature.
        let own_ms = edge.state.delay.get_ms().filter(|&own_ms| own_ms > Delay::MAX_LIVE_MS);
        if peer.is_kiosk()
            && delay != Delay::UNKNOWN
            && (own_ms.is_none() || own_ms < delay.get_ms())
        {
            graph.update_edge(index, now, |state| state.delay = delay.add_delay(access));
        }
    }
}

/// Tells when a phone has settled.
#[derive(Default)]
pub struct Anchor {
    /// A kiosk that the phone has heard at every check since some time.
    kiosk: Option<(Address, Instant)>,
    reported_at: Option<Instant>,
    reported_states: Vec<EdgeState>,
}

impl Anchor {
    /// Returns the kiosk to send `report` to, if it is due or differs much from the last one.
    pub fn poll_report(
        &mut self,
        now: Instant,
        kiosks: &[Address],
        report: &Graph,
    ) -> Option<Address> {
        let first = *kiosks.first()?;
        let Some((kiosk, since)) = self.kiosk.filter(|(anchor, _)| kiosks.contains(anchor)) else {
            self.kiosk = Some((first, now));
            return None;
        };
        let is_due = self.reported_at.is_none_or(|at| at < since || now - at >= REPORT_INTERVAL);
        let states = report.get_edges().iter().map(|edge| edge.state);
        let has_changed = states.clone().zip(&self.reported_states).any(|(state, reported)| {
            let is_carried = [state, *reported]
                .iter()
                .any(|state| state.delay.get_ms() > Some(Delay::MAX_LIVE_MS));
            state.is_liquidity_far_from(*reported)
                || (is_carried && state.delay.is_far_from(reported.delay))
        });
        if now - since < SETTLE_DURATION || !(is_due || has_changed) {
            return None;
        }
        self.reported_at = Some(now);
        self.reported_states = states.collect();
        Some(kiosk)
    }
}
