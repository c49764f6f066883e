//! Groups the nodes into cells of neighbors, and finds the distances between the cells.
//!
//! A partition decides only how much can run at once, and never a result.

use std::cmp::Reverse;

use meshpay_scenario::NodeId;

use super::epoch::NEVER;

/// The index of a cell.
pub(super) type CellId = u8;

/// The most cells.
pub(super) const MAX_CELL_COUNT: usize = 256;

/// One cell in this many holds the nodes that have no path to the center of a cell.
const SPARE_CELL_DIVISOR: usize = 8;

/// A set of cells.
#[derive(Clone, Copy, Default)]
pub(super) struct CellSet([u64; MAX_CELL_COUNT / 64]);

impl CellSet {
    pub fn insert(&mut self, cell: CellId) {
        self.0[usize::from(cell / 64)] |= 1 << (cell % 64);
    }

    /// Removes the smallest cell.
    pub fn pop(&mut self) -> Option<CellId> {
        let (index, word) = (0..).zip(&mut self.0).find(|(_, word)| **word != 0)?;
        let bit_index = word.trailing_zeros();
        *word &= *word - 1;
        Some((index * 64 + bit_index) as CellId)
    }
}

/// For each two cells, a lower bound of the links on a path between them.
pub(super) struct Distances {
    cell_count: usize,
    rows: Vec<u8>,
}

impl Distances {
    /// Takes the ends of every link.
    pub fn compute(cell_count: usize, links: impl Iterator<Item = [CellId; 2]>) -> Self {
        let mut neighbors = vec![CellSet::default(); cell_count];
        for [first, second] in links {
            neighbors[usize::from(first)].insert(second);
            neighbors[usize::from(second)].insert(first);
        }
        let mut rows = vec![NEVER; cell_count * cell_count];
        for (source, row) in rows.chunks_mut(cell_count).enumerate() {
            let mut frontier = CellSet::default();
            frontier.insert(source as CellId);
            let mut visited = frontier;
            for distance in 0..NEVER {
                let earlier = visited;
                while let Some(cell) = frontier.pop() {
                    row[usize::from(cell)] = distance;
                    let added = neighbors[usize::from(cell)].0;
                    visited.0 = std::array::from_fn(|index| visited.0[index] | added[index]);
                }
                if visited.0 == earlier.0 {
                    break;
                }
                frontier.0 = std::array::from_fn(|index| visited.0[index] & !earlier.0[index]);
            }
        }
        Self { cell_count, rows }
    }

    pub fn get_row(&self, cell: CellId) -> &[u8] {
        &self.rows[usize::from(cell) * self.cell_count..][..self.cell_count]
    }

    /// Shortens the paths that a new link between two cells shortens.
    pub fn add_link(&mut self, [first, second]: [CellId; 2]) {
        if self.get_row(first)[usize::from(second)] <= 1 {
            return;
        }
        let [first_row, second_row] = [first, second].map(|cell| self.get_row(cell).to_vec());
        for (index, row) in self.rows.chunks_mut(self.cell_count).enumerate() {
            let (near_distance, far_row) = match first_row[index].cmp(&second_row[index]) {
                std::cmp::Ordering::Less => (first_row[index], &second_row),
                std::cmp::Ordering::Greater => (second_row[index], &first_row),
                std::cmp::Ordering::Equal => continue,
            };
            for (distance, far_distance) in row.iter_mut().zip(far_row) {
                *distance = (*distance).min(far_distance.saturating_add(near_distance + 1));
            }
        }
    }
}

/// Returns the cell of each node. The nodes with the most `links` are the centers, and every other
/// node joins the nearest.
pub(super) fn assign_cells(
    node_count: usize,
    cell_count: usize,
    links: &[[NodeId; 2]],
) -> Vec<CellId> {
    let graph = Graph::new(node_count, links);
    let spare_count = cell_count.div_ceil(SPARE_CELL_DIVISOR);
    let nodes = 0..node_count as NodeId;
    let mut centers = Vec::from_iter(nodes.clone().filter(|&node| graph.get_degree(node) > 0));
    if centers.len() > cell_count - spare_count {
        let get_order = |node: &NodeId| (Reverse(graph.get_degree(*node)), *node);
        centers.select_nth_unstable_by_key(cell_count - spare_count, get_order);
        centers.truncate(cell_count - spare_count);
    }
    let mut cells = vec![None; node_count];
    for (index, &center) in centers.iter().enumerate() {
        cells[center as usize] = Some((spare_count + index) as CellId);
    }
    let mut queue = centers;
    graph.spread_cells(&mut queue, &mut cells);
    for node in nodes {
        if cells[node as usize].is_none() {
            cells[node as usize] = Some((node as usize % spare_count) as CellId);
            queue.push(node);
            graph.spread_cells(&mut queue, &mut cells);
        }
    }
    cells.into_iter().flatten().collect()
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
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn added_links_give_the_distances_of_a_new_computation() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let links: Vec<[CellId; 2]> = (0..400).map(|_| random.random()).collect();
        let mut distances = Distances::compute(MAX_CELL_COUNT, std::iter::empty());
        for (index, &link) in links.iter().enumerate() {
            distances.add_link(link);
            let expected = Distances::compute(MAX_CELL_COUNT, links[..=index].iter().copied());
            assert!(distances.rows == expected.rows, "the distances differ after link {index}");
        }
    }

    #[test]
    fn nodes_join_the_nearest_center_and_other_components_stay_whole() {
        let links = [[0, 1], [0, 2], [0, 3], [3, 4], [4, 5], [5, 6], [5, 7], [8, 9]];
        let cells = assign_cells(11, 3, &links);
        assert_eq!(
            cells,
            [[cells[0]; 4], [cells[5]; 4]].concat().into_iter().chain([0; 3]).collect::<Vec<_>>()
        );
        assert!(cells[0] != cells[5] && cells[0] != 0 && cells[5] != 0);
    }
}
