//! Runs the solver for many payments in parallel, holding only one time window of links.

use rayon::prelude::*;

use super::journey::{Link, LinkIndex, mirror_time};
use super::solver::{Flow, Network, Schedule, Solver};
use crate::graph::ChannelGraph;
use crate::{FaultTimeline, Method, Payment, SECOND_US, Scenario};

/// The payments that start within this time share one index of links.
const WINDOW_US: u64 = 3600 * SECOND_US;

/// Calls `solve` for each payment of `indices` whose ends run and have a channel path. It gets the
/// payment and the latest useful time. Returns one element per payment of the scenario.
pub(super) fn solve_payments(
    scenario: &Scenario,
    mut indices: Vec<usize>,
    flow: &Flow,
    solve: impl Fn(&mut Solver, &Payment, u64) -> Option<Schedule> + Sync,
) -> Vec<Option<Schedule>> {
    let Scenario { settings, payments, .. } = scenario;
    let (node_count, timeline) = (scenario.nodes.len(), scenario.build_fault_timeline());
    let graph = &ChannelGraph::new(node_count, &scenario.channels);
    let get_limit_us = |payment: &Payment| payment.get_deadline_us().min(settings.duration_us);
    indices.retain(|&index| {
        let payment = &payments[index];
        payment.time_us < settings.duration_us && !has_down_end(payment, &timeline)
    });
    indices.sort_by_key(|index| payments[*index].time_us);
    let get_window = |index: &usize| payments[*index].time_us / WINDOW_US;
    let mut contacts = scenario.iter_contacts().peekable();
    let mut links: Vec<Link> = Vec::new();
    let mut schedules = vec![None; payments.len()];
    for window in indices.chunk_by(|left, right| get_window(left) == get_window(right)) {
        let start_us = payments[window[0]].time_us;
        let last_us = window.iter().map(|index| get_limit_us(&payments[*index])).fold(0, u64::max);
        links.retain(|link| link.last_us >= start_us);
        while let Some(contact) = contacts.next_if(|contact| contact.start_us <= last_us) {
            let intervals = timeline.iter_link_intervals(contact, scenario.get_setup_us(contact));
            let nodes = [contact.node_a, contact.node_b];
            links.extend(intervals.filter(|up| up.end_us > start_us).map(|up| Link {
                first_us: up.start_us,
                last_us: up.end_us - 1,
                nodes,
                is_backbone: scenario.is_backbone_link(nodes),
            }));
        }
        let mirrored_links: Vec<_> = links.iter().map(Link::mirror_times).collect();
        let [first_mirrored_us, last_mirrored_us] =
            [last_us, start_us].map(|time_us| mirror_time(time_us).unwrap_or(0));
        let network = Network {
            node_count,
            max_hop_count: settings.max_hop_count,
            graph,
            forward_index: LinkIndex::new(node_count, &links, start_us, last_us),
            mirrored_index: LinkIndex::new(
                node_count,
                &mirrored_links,
                first_mirrored_us,
                last_mirrored_us,
            ),
        };
        let results = window.par_iter().with_max_len(16).map(|&index| {
            let payment = &payments[index];
            solve(&mut Solver::new(&network, flow, payment)?, payment, get_limit_us(payment))
        });
        for (index, schedule) in window.iter().zip(results.collect::<Vec<_>>()) {
            schedules[*index] = schedule;
        }
    }
    schedules
}

/// Returns whether `payment` fails with the reason `node_down`.
fn has_down_end(payment: &Payment, timeline: &FaultTimeline) -> bool {
    timeline.is_down(payment.payer, payment.time_us)
        || payment.method == Method::Invoice && timeline.is_down(payment.payee, payment.time_us)
}
