//! A uniform grid that finds the nodes near a position.

use crate::{NodeId, Position};

/// Nodes sorted into square cells. Positions outside the grid fall into its border cells.
pub(super) struct Grid {
    cell_m: f64,
    column_count: usize,
    row_count: usize,
    /// Per cell in row-major order, the index of its first node; then the node count.
    offsets: Vec<u32>,
    nodes: Vec<(NodeId, Position)>,
}

impl Grid {
    /// Returns an empty grid from the origin to `corner`.
    pub fn new(corner: Position, cell_m: f64) -> Self {
        let [column_count, row_count] = [corner.x_m, corner.y_m].map(|m| (m / cell_m) as usize + 1);
        let offsets = vec![0; column_count * row_count + 1];
        Self { cell_m, column_count, row_count, offsets, nodes: Vec::new() }
    }

    /// Replaces the contents with `nodes`.
    pub fn fill_cells(&mut self, nodes: &[(NodeId, Position)]) {
        self.offsets.fill(0);
        for (_, position) in nodes {
            let cell = self.get_cell(*position);
            self.offsets[cell] += 1;
        }
        let mut total = 0;
        for offset in &mut self.offsets {
            total += *offset;
            *offset = total;
        }
        self.nodes.resize(nodes.len(), (0, Position::default()));
        for (id, position) in nodes {
            let cell = self.get_cell(*position);
            self.offsets[cell] -= 1;
            self.nodes[self.offsets[cell] as usize] = (*id, *position);
        }
    }

    /// Appends the nodes within `radius_m` of `centre` to `output`.
    pub fn collect_nodes(&self, centre: Position, radius_m: f64, output: &mut Vec<NodeId>) {
        let [(left, bottom), (right, top)] = [-radius_m, radius_m].map(|offset_m| {
            self.get_column_and_row(Position {
                x_m: centre.x_m + offset_m,
                y_m: centre.y_m + offset_m,
            })
        });
        for row in bottom..=top {
            let offsets = &self.offsets[row * self.column_count..];
            let nodes = self.nodes[offsets[left] as usize..offsets[right + 1] as usize].iter();
            let nodes = nodes.filter(|(_, position)| position.get_distance_m(centre) <= radius_m);
            output.extend(nodes.map(|(id, _)| id));
        }
    }

    fn get_column_and_row(&self, position: Position) -> (usize, usize) {
        let column = ((position.x_m / self.cell_m) as usize).min(self.column_count - 1);
        (column, ((position.y_m / self.cell_m) as usize).min(self.row_count - 1))
    }

    fn get_cell(&self, position: Position) -> usize {
        let (column, row) = self.get_column_and_row(position);
        row * self.column_count + column
    }
}
