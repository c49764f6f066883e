//! Groups the nodes into cells of neighbors, and the cells into regions.
//!
//! A partition decides only how much can run at once, and never a result.

use std::cmp::Reverse;

use meshpay_scenario::NodeId;

/// The index of a cell.
pub(super) type CellId = u16;

/// A region is this many cells with consecutive ids. With smaller cells, a long input holds up fewer nodes.
pub(super) const CELLS_PER_REGION: usize = 16;

/// The last cells of each region hold the nodes that have no path to the center of a cell.
const SPARE_CELLS_PER_REGION: usize = 2;
const CENTERS_PER_REGION: usize = CELLS_PER_REGION - SPARE_CELLS_PER_REGION;

/// Returns the cell of each node. The nodes with the most `links` are the centers, and every other
/// node joins the nearest. `cell_count` is a multiple of [`CELLS_PER_REGION`].
pub(super) fn assign_cells(
    node_count: usize,
    cell_count: usize,
    links: &[[NodeId; 2]],
) -> Vec<CellId> {
    let graph = Graph::new(node_count, links);
    let region_count = cell_count / CELLS_PER_REGION;
    let nodes = 0..node_count as NodeId;
    let mut centers = Vec::from_iter(nodes.clone().filter(|&node| graph.get_degree(node) > 0));
    let center_count = centers.len().min(region_count * CENTERS_PER_REGION);
    if centers.len() > center_count {
        let get_order = |node: &NodeId| (Reverse(graph.get_degree(*node)), *node);
        centers.select_nth_unstable_by_key(center_count, get_order);
        centers.truncate(center_count);
    }
    let mut cells = vec![None; node_count];
    for (index, &center) in (0..).zip(&centers) {
        cells[center as usize] = Some(index);
    }
    let mut queue = centers;
    graph.spread_cells(&mut queue, &mut cells);
    let cell_links = links.iter().filter_map(|&[first, second]| {
        Some([cells[first as usize]?.into(), cells[second as usize]?.into()])
    });
    let cell_ids = number_by_region(center_count, region_count, &Vec::from_iter(cell_links));
    cells.iter_mut().flatten().for_each(|cell| *cell = cell_ids[usize::from(*cell)]);
    for node in nodes {
        if cells[node as usize].is_none() {
            let (region, round) = (node as usize % region_count, node as usize / region_count);
            let offset = CENTERS_PER_REGION + round % SPARE_CELLS_PER_REGION;
            cells[node as usize] = Some((region * CELLS_PER_REGION + offset) as CellId);
            queue.push(node);
            graph.spread_cells(&mut queue, &mut cells);
        }
    }
    cells.into_iter().flatten().collect()
}

/// Returns an id for each of `cell_count` cells, such that few of `links` join two regions. It halves
/// each group of cells at the median distance from a cell at its border.
fn number_by_region(cell_count: usize, region_count: usize, links: &[[NodeId; 2]]) -> Vec<CellId> {
    let graph = Graph::new(cell_count, links);
    let mut cell_ids = vec![0; cell_count];
    let mut groups = vec![(Vec::from_iter(0..cell_count as NodeId), 0..region_count)];
    while let Some((mut cells, regions)) = groups.pop() {
        if regions.len() == 1 {
            for (id, cell) in (regions.start * CELLS_PER_REGION..).zip(cells) {
                cell_ids[cell as usize] = id as CellId;
            }
            continue;
        }
        cells = graph.sort_breadth_first(&cells);
        cells.reverse();
        cells = graph.sort_breadth_first(&cells);
        let middle = regions.start + regions.len() / 2;
        let upper_cells = cells.split_off(cells.len() * (middle - regions.start) / regions.len());
        groups.extend([(cells, regions.start..middle), (upper_cells, middle..regions.end)]);
    }
    cell_ids
}

/// The neighbors of each node, in one vector.
struct Graph {
    start_indices: Vec<u32>,
    neighbors: Vec<NodeId>,
}

impl Graph {
    fn new(node_count: usize, links: &[[NodeId; 2]]) -> Self {
        let mut start_indices = vec![0; node_count + 1];
        links.iter().flatten().for_each(|&node| start_indices[node as usize] += 1);
        (1..=node_count).for_each(|index| start_indices[index] += start_indices[index - 1]);
        let mut neighbors = vec![0; 2 * links.len()];
        for &[first, second] in links {
            for (node, neighbor) in [(first, second), (second, first)] {
                start_indices[node as usize] -= 1;
                neighbors[start_indices[node as usize] as usize] = neighbor;
            }
        }
        Self { start_indices, neighbors }
    }

    fn get_neighbors(&self, node: NodeId) -> &[NodeId] {
        let [start, end] = [node, node + 1].map(|node| self.start_indices[node as usize] as usize);
        &self.neighbors[start..end]
    }

    fn get_degree(&self, node: NodeId) -> usize {
        self.get_neighbors(node).len()
    }

    /// Returns `nodes` by component of their subgraph, each in the order of a search from its first node.
    fn sort_breadth_first(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let mut is_pending = vec![false; self.start_indices.len()];
        nodes.iter().for_each(|&node| is_pending[node as usize] = true);
        let mut take_pending = |node: &NodeId| std::mem::take(&mut is_pending[*node as usize]);
        let (mut sorted, mut index) = (Vec::with_capacity(nodes.len()), 0);
        for &start in nodes {
            sorted.extend(Some(start).filter(&mut take_pending));
            while let Some(&node) = sorted.get(index) {
                sorted.extend(self.get_neighbors(node).iter().copied().filter(&mut take_pending));
                index += 1;
            }
        }
        sorted
    }

    /// Gives each node without a cell that of the nearest node in `queue`, which it leaves empty.
    fn spread_cells(&self, queue: &mut Vec<NodeId>, cells: &mut [Option<CellId>]) {
        let mut index = 0;
        while let Some(&node) = queue.get(index) {
            for &neighbor in self.get_neighbors(node) {
                if cells[neighbor as usize].is_none() {
                    cells[neighbor as usize] = cells[node as usize];
                    queue.push(neighbor);
                }
            }
            index += 1;
        }
        queue.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_join_the_nearest_center_and_other_components_stay_whole() {
        // A chain of centers with two leaves each, a separate pair, and a node without a link.
        let center_count = 4 * CENTERS_PER_REGION as NodeId;
        let get_center = |position: NodeId| 3 * (position * 5 % center_count);
        let chain = (1..center_count).map(|it| [get_center(it - 1), get_center(it)]);
        let leaves = (0..center_count).flat_map(|it| [[3 * it, 3 * it + 1], [3 * it, 3 * it + 2]]);
        let pair = [3 * center_count, 3 * center_count + 1];
        let links = Vec::from_iter(chain.clone().chain(leaves).chain([pair]));
        let cells = assign_cells(pair[1] as usize + 2, 4 * CELLS_PER_REGION, &links);
        let (stars, others) = cells.split_at(pair[0] as usize);
        assert!(stars.chunks(3).all(|star| star == [star[0]; 3]));
        assert_eq!(others[0], others[1]);
        assert!(others.iter().all(|cell| !stars.contains(cell)));
        let get_region = |node: NodeId| usize::from(cells[node as usize]) / CELLS_PER_REGION;
        assert_eq!(chain.filter(|link| get_region(link[0]) != get_region(link[1])).count(), 3);
    }
}
