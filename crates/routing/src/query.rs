//! Hints, and answers to the queries of payers whose own tables do not suffice.

use meshpay_base::{Address, Instant, NodeKind};
use meshpay_protocol::Amount;
use meshpay_protocol::limits::MAX_PART_COUNT;

use crate::bridges::estimate_phone_delays;
use crate::concealment::{PAYEE, PAYER};
use crate::context::Shared;
use crate::cost::find_diverse_edges;
use crate::graph::Graph;
use crate::path::{BLOCKED, PathFinder};
use crate::selection::select_vicinity;
use crate::wire::{DecodeError, Message, Query, encode_value};
use crate::{MessageKind, Radio};

/// The most edges in a payee's hints.
const MAX_HINT_EDGE_COUNT: usize = 12;
/// The outbound edges, and the inbound edges, that a query names or a responder adds of its own.
pub const QUERY_EDGE_COUNT: usize = 8;
pub const MAX_EXCLUDED_HOP_COUNT: usize = MAX_PART_COUNT;

const SMALL_CHANNEL_PENALTY_MS: u32 = 4000;

/// Whether a payment ends or starts at a node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Inbound,
    Outbound,
}

/// Up to `edge_count` edges that lead to or from `address`, best first.
pub fn select_access_edges(
    graph: &Graph,
    address: Address,
    direction: Direction,
    amount: Amount,
    edge_count: usize,
) -> Vec<usize> {
    let Some(root) = graph.find_vertex(address) else { return Vec::new() };
    select_vicinity(graph, root, edge_count, |edge, near_side| {
        let side = if direction == Direction::Outbound { near_side } else { 1 - near_side };
        graph.get_edges()[edge].state.liquidity[side].get_max() >= amount
    })
}

/// This node's best inbound edges that fit into `max_byte_count` bytes.
pub fn encode_hints(
    shared: &Shared,
    now: Instant,
    max_byte_count: usize,
    amount: Amount,
    radio: &dyn Radio,
) -> Vec<u8> {
    let graph = shared.create_public_snapshot(&Graph::default(), now, radio);
    let address = shared.config.address;
    // An amount that fits no channel arrives in parts, on any of them.
    let fits = shared.table.get_own_channels().values().any(|own| own.inbound >= amount);
    let amount = if fits { amount } else { Amount(1) };
    let edges =
        select_access_edges(&graph, address, Direction::Inbound, amount, MAX_HINT_EDGE_COUNT);
    let all = graph.select_edges(edges.iter().copied());
    // `all` keeps the order of `graph`, so an edge's new index is the number of lower indices.
    let get_new_index = |edge: &usize| edges.iter().filter(|other| *other < edge).count();
    (1..=edges.len())
        .rev()
        .map(|count| all.select_edges(edges[..count].iter().map(get_new_index)))
        .map(|hints| encode_value(&shared.encode_graph(&hints, now)))
        .find(|bytes| bytes.len() <= max_byte_count)
        .unwrap_or_default()
}

/// Answers the alias `source` with the best paths over this node's table and the query.
pub fn answer_query(
    shared: &mut Shared,
    now: Instant,
    source: Address,
    query: &Query,
    radio: &dyn Radio,
) -> Result<(), DecodeError> {
    let tick = shared.get_tick(now);
    let address = shared.config.address;
    let payee = if query.is_responder_payee { address } else { PAYEE };
    let known = query.graph.to_graph(tick)?;
    let path_count = MAX_PART_COUNT.min(query.path_count.into());
    let mut graph = shared.create_public_snapshot(&known, now, radio);
    // The snapshot takes no report of an own channel, but this node cannot tell which ones these are.
    graph.merge(&known.filter_edges(|_, edge| {
        let [low, high] = known.get_edge_vertices(edge).map(|vertex| vertex.address);
        low == address && [PAYER, PAYEE].contains(&high)
    }));
    if shared.config.kind == NodeKind::Kiosk
        && let Some(access) = query.access_delay
    {
        estimate_phone_delays(&mut graph, [address, PAYER], access, tick, radio);
    }
    let ends = graph.find_vertex(PAYER).zip(graph.find_vertex(payee)).map(Into::into);
    let finder = ends.map(|ends| PathFinder::new(&graph, ends, shared.config.max_hop_count));
    let model = shared.create_cost_model(&graph, finder.as_ref(), now, radio);
    let bounds = query.amount.to_bounds();
    let radio_costs = model.compute_radio_costs(&graph);
    let [mut costs, max_costs] =
        bounds.map(|it| model.compute_payment_costs(&graph, &radio_costs, payee, it));
    // A hop that can carry only some amounts of the range is a last resort.
    for (cost, max_cost) in costs.iter_mut().flatten().zip(max_costs.into_iter().flatten()) {
        match max_cost {
            BLOCKED => model.add_penalty(cost, SMALL_CHANNEL_PENALTY_MS),
            _ => *cost = cost.midpoint(max_cost),
        }
    }
    for &[from, to] in query.excluded_hops.iter().take(MAX_EXCLUDED_HOP_COUNT) {
        if let Some((edge, side)) = graph.find_edge(from, to) {
            costs[edge][side] = BLOCKED;
        }
    }
    let mut edges = finder.map_or_else(Vec::new, |finder| {
        find_diverse_edges(&graph, costs, &model, &finder, path_count)
    });
    let direction = if address == payee { Direction::Inbound } else { Direction::Outbound };
    if edges.is_empty() {
        let count = QUERY_EDGE_COUNT;
        edges.extend(select_access_edges(&graph, address, direction, bounds[0], count));
    }
    let graph = graph.select_edges(edges);
    // A table soon holds every kiosk that its routes pass.
    let phones = graph.get_vertices().iter().filter(|vertex| !vertex.is_kiosk());
    let kind =
        MessageKind::Answer(phones.map(|it| it.address).filter(|it| *it != address).collect());
    let graph = shared.encode_graph(&graph, now);
    let is_congested = radio.is_congested_for(query.is_interactive);
    let answer = Message::Answer { token: query.token, graph, is_congested };
    shared.send_as(source, &answer, query.get_class(), kind);
    Ok(())
}
