//! Chooses the channels that are worth holding or naming when not all fit.

use crate::cost::CostModel;
use crate::graph::{Graph, Vertex};
use crate::path::PathTree;

/// Ranks are in quarters of a hop, and lower is better.
const HOP_RANK: i32 = 4;
/// Added to the rank of a vertex for an edge that is not on its preferred path.
const ALTERNATIVE_RANK: i32 = 6;
/// Added to the rank of a vertex for a path that is shorter but dearer than the preferred one.
const SHORTCUT_RANK: i32 = 12;
/// The edges near the root that a table holds whatever their rank.
const VICINITY_EDGE_COUNT: usize = 24;

/// How likely other nodes' paths are to pass through `vertex`, as a rank to subtract. Doubling
/// the degree is worth one hop.
fn get_importance(vertex: &Vertex) -> i32 {
    let degree = u32::from(vertex.degree);
    let weight = if vertex.is_kiosk() { 4 * degree.max(8) } else { degree.max(1) };
    u64::from(weight).pow(HOP_RANK as u32).ilog2() as i32
}

/// Up to `edge_count` edges that connect `root` to the vertices most likely to be in another
/// node's table, best first. Every prefix is connected.
///
/// `is_preferred(edge_index, side)` says whether an edge can carry the payment; `side` is that of
/// its end nearer to `root`.
pub fn select_vicinity(
    graph: &Graph,
    root: usize,
    edge_count: usize,
    is_preferred: impl Fn(usize, usize) -> bool,
) -> Vec<usize> {
    const BEYOND_KIOSK_RANK: i32 = 40;
    const UNFUNDED_RANK: i32 = 60;
    let (vertices, edges) = (graph.get_vertices(), graph.get_edges());
    let mut is_visited = vec![false; vertices.len()];
    let mut selected = Vec::new();
    // Entries are (rank of the edge, edge, far end, rank that the far end passes on).
    let mut frontier: Vec<(i32, usize, usize, i32)> = Vec::new();
    let (mut vertex, mut base_rank) = (root, 0);
    while selected.len() < edge_count {
        if !std::mem::replace(&mut is_visited[vertex], true) {
            // Siblings rank progressively lower, so that one peer cannot take every slot.
            let mut siblings = Vec::new();
            for (index, side) in graph.iter_incident_edges(vertex) {
                let edge = &edges[index];
                let far_end = edge.get_ends()[1 - side];
                if edge.state.is_closed() || is_visited[far_end] {
                    continue;
                }
                let funding_rank = if is_preferred(index, side) { 0 } else { UNFUNDED_RANK };
                let rank = base_rank + funding_rank;
                let onward_rank = if vertices[far_end].is_kiosk() { BEYOND_KIOSK_RANK } else { 0 };
                let edge_rank = rank - get_importance(&vertices[far_end]);
                siblings.push((edge_rank, index, far_end, rank + 5 * HOP_RANK + onward_rank));
            }
            siblings.sort_unstable();
            frontier.extend((0..).zip(siblings).map(
                |(position, (rank, index, far_end, onward))| {
                    (rank + 2 * position, index, far_end, onward)
                },
            ));
        }
        let Some(best) = (0..frontier.len()).min_by_key(|&index| frontier[index]) else { break };
        let (_, edge, far_end, onward_rank) = frontier.swap_remove(best);
        selected.push(edge);
        (vertex, base_rank) = (far_end, onward_rank);
    }
    selected
}

/// A reason to hold some edges.
#[derive(Clone, Copy)]
enum Candidate {
    Path { vertex: u16, max_hop_count: u8 },
    Edge(u16),
}

/// The edges of `graph` that `root` holds: its own, and at most `foreign_edge_count` others.
///
/// Paths to well-connected vertices come first, since a payee's hints name such vertices. Edges
/// that offer alternatives between them come next.
pub fn select_table(
    graph: &Graph,
    root: usize,
    foreign_edge_count: usize,
    max_hop_count: usize,
    model: &CostModel,
) -> Graph {
    let tree = PathTree::compute(graph, &model.compute_radio_costs(graph), root, max_hop_count);
    let mut is_held: Vec<bool> =
        graph.get_edges().iter().map(|edge| edge.find_side(root).is_some()).collect();
    let mut free_count = foreign_edge_count;
    let mut hold_edges = |edges: &[usize]| {
        let new_count = edges.iter().filter(|&&edge| !is_held[edge]).count();
        if new_count <= free_count {
            free_count -= new_count;
            edges.iter().for_each(|&edge| is_held[edge] = true);
        }
        free_count > 0
    };
    for edge in select_vicinity(graph, root, VICINITY_EDGE_COUNT, |_, _| true) {
        hold_edges(&[edge]);
    }
    let mut edges = Vec::new();
    for candidate in rank_candidates(graph, &tree, root, max_hop_count) {
        let has_room = match candidate {
            Candidate::Path { vertex, max_hop_count } => {
                edges.clear();
                for hop in tree.trace_path(vertex.into(), max_hop_count.into()) {
                    edges.push(hop.edge);
                }
                hold_edges(&edges)
            }
            Candidate::Edge(edge) => hold_edges(&[edge.into()]),
        };
        if !has_room {
            break;
        }
    }
    graph.filter_edges(|index, _| is_held[index])
}

fn rank_candidates(
    graph: &Graph,
    tree: &PathTree,
    root: usize,
    max_hop_count: usize,
) -> Vec<Candidate> {
    // A payee may be two hops from the vertex, and a kiosk's table also serves its phones.
    let spare_hop_count = if graph.get_vertices()[root].is_kiosk() { 3 } else { 2 };
    let preferred_hop_count = max_hop_count.saturating_sub(spare_hop_count);
    let mut candidates =
        Vec::with_capacity(2 * graph.get_vertices().len() + graph.get_edge_count());
    let mut ranks = Vec::with_capacity(graph.get_vertices().len());
    for (index, vertex) in graph.get_vertices().iter().enumerate() {
        let hop_count = tree.get_hop_count(index);
        let rank =
            HOP_RANK * hop_count.unwrap_or(max_hop_count + 1) as i32 - get_importance(vertex);
        ranks.push((rank, hop_count.is_some()));
        let Some(hop_count) = hop_count else { continue };
        let create_path =
            |limit: usize| Candidate::Path { vertex: index as u16, max_hop_count: limit as u8 };
        candidates.push((rank as i16, create_path(hop_count.max(preferred_hop_count))));
        if hop_count < preferred_hop_count {
            candidates.push(((rank + SHORTCUT_RANK) as i16, create_path(hop_count)));
        }
    }
    for (index, edge) in graph.get_edges().iter().enumerate() {
        let [low, high] = edge.get_ends();
        let (first, second) = (ranks[low], ranks[high]);
        // A backbone edge from a radio neighbor may arrive before the edges that lead to it.
        if (first.1 && second.1) || graph.is_backbone(edge) {
            let rank = first.0.max(second.0) + ALTERNATIVE_RANK;
            candidates.push((rank as i16, Candidate::Edge(index as u16)));
        }
    }
    sort_by_rank(&candidates)
}

/// A stable counting sort. There are thousands of candidates, and under a hundred ranks.
fn sort_by_rank(candidates: &[(i16, Candidate)]) -> Vec<Candidate> {
    let ranks = candidates.iter().map(|&(rank, _)| rank);
    let min_rank = ranks.clone().min().unwrap_or(0);
    let get_bucket = |rank: i16| usize::from(rank.abs_diff(min_rank));
    let mut offsets = vec![0; ranks.clone().max().map_or(0, get_bucket) + 1];
    ranks.for_each(|rank| offsets[get_bucket(rank)] += 1);
    let mut start_offset = 0;
    for offset in &mut offsets {
        start_offset += std::mem::replace(offset, start_offset);
    }
    let mut sorted = vec![Candidate::Edge(0); candidates.len()];
    for &(rank, candidate) in candidates {
        let offset = &mut offsets[get_bucket(rank)];
        sorted[*offset] = candidate;
        *offset += 1;
    }
    sorted
}
