//! The edges of the kiosk map, in one allocation. A search reads it without following a pointer,
//! and finds the opposite edge without a lookup.

use std::ops::Range;

/// One direction of an adjacency.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct DirectedEdge {
    /// The index of a kiosk.
    pub target: u16,
    pub cost: u8,
    /// [`EdgeTable::find_cost`] of the opposite direction, or 0 if `target` does not list it.
    pub reverse_cost: u8,
}

/// Which of a kiosk's two records lists an edge.
#[derive(Clone, Copy, Debug)]
pub(super) enum EdgeSource {
    Record,
    Vicinity,
}

/// The position of one kiosk's edges: those of its vicinity record, then those of its record.
#[derive(Clone, Copy, Debug, Default)]
struct Span {
    start: u32,
    /// `None` without a vicinity record.
    vicinity_count: Option<u16>,
    record_count: u16,
}

impl Span {
    fn get_vicinity_range(self) -> Option<Range<usize>> {
        let start = self.start as usize;
        Some(start..start + usize::from(self.vicinity_count?))
    }

    fn get_record_range(self) -> Range<usize> {
        let start = self.start as usize + usize::from(self.vicinity_count.unwrap_or(0));
        start..start + usize::from(self.record_count)
    }

    fn get_range(self) -> Range<usize> {
        self.start as usize..self.get_record_range().end
    }
}

#[derive(Debug, Default)]
pub(super) struct EdgeTable {
    /// By the index of the kiosk.
    spans: Vec<Span>,
    edges: Vec<DirectedEdge>,
    /// The elements of `edges` that are in no span.
    unused_count: usize,
}

impl EdgeTable {
    /// Adds a kiosk without edges, under the next index.
    pub fn add_kiosk(&mut self) {
        self.spans.push(Span::default());
    }

    pub fn get_record_edges(&self, index: u16) -> &[DirectedEdge] {
        &self.edges[self.spans[usize::from(index)].get_record_range()]
    }

    /// Returns the edges of the kiosk's vicinity record, or else those of its record.
    pub fn get_current_edges(&self, index: u16) -> &[DirectedEdge] {
        let span = self.spans[usize::from(index)];
        &self.edges[span.get_vicinity_range().unwrap_or(span.get_record_range())]
    }

    /// Returns the cost at which the vicinity record of the kiosk at `index`, or else its record,
    /// lists the one at `target`.
    pub fn find_cost(&self, index: u16, target: u16) -> Option<u8> {
        let edges = &self.edges[self.spans[usize::from(index)].get_range()];
        edges.iter().find(|edge| edge.target == target).map(|edge| edge.cost)
    }

    /// Replaces the edges that `source` lists for the kiosk at `index`. `targets` has the index and
    /// the nonzero cost of each, and is `None` if the kiosk has no such record.
    pub fn replace_edges(&mut self, index: u16, source: EdgeSource, targets: Option<&[(u16, u8)]>) {
        let old = self.spans[usize::from(index)];
        let mut span = Span { start: self.edges.len() as u32, ..old };
        let count = targets.map(|targets| targets.len() as u16);
        let added = targets.into_iter().flatten();
        let added = added.map(|&(target, cost)| DirectedEdge { target, cost, reverse_cost: 0 });
        match source {
            EdgeSource::Record => {
                self.edges.extend_from_within(old.get_vicinity_range().unwrap_or_default());
                self.edges.extend(added);
                span.record_count = count.unwrap_or(0);
            }
            EdgeSource::Vicinity => {
                self.edges.extend(added);
                self.edges.extend_from_within(old.get_record_range());
                span.vicinity_count = count;
            }
        }
        self.spans[usize::from(index)] = span;
        for position in old.get_range().chain(span.get_range()) {
            let target = self.edges[position].target;
            self.edges[position].reverse_cost = self.find_cost(target, index).unwrap_or(0);
            let cost = self.find_cost(index, target).unwrap_or(0);
            let opposite_edges = &mut self.edges[self.spans[usize::from(target)].get_range()];
            for edge in opposite_edges.iter_mut().filter(|edge| edge.target == index) {
                edge.reverse_cost = cost;
            }
        }
        self.unused_count += old.get_range().len();
        if 4 * self.unused_count > self.edges.len() {
            self.compact_edges();
        }
    }

    fn compact_edges(&mut self) {
        let used_count = self.edges.len() - std::mem::take(&mut self.unused_count);
        let mut edges = Vec::with_capacity(used_count + used_count / 2);
        for span in &mut self.spans {
            let start = edges.len() as u32;
            edges.extend_from_slice(&self.edges[span.get_range()]);
            span.start = start;
        }
        self.edges = edges;
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.spans) + size_of_val(&*self.edges)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn edges_and_reverse_costs_follow_every_replacement() {
        const KIOSK_COUNT: u16 = 8;
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut table = EdgeTable::default();
        (0..KIOSK_COUNT).for_each(|_| table.add_kiosk());
        // By kiosk: the edges of its vicinity record and of its record.
        let mut lists = vec![[None::<Vec<(u16, u8)>>, None]; KIOSK_COUNT.into()];
        for _ in 0..2000 {
            let (index, list_index) =
                (random.random_range(0..KIOSK_COUNT), random.random_range(0..2));
            let mut targets =
                Vec::from_iter((0..KIOSK_COUNT).map(|it| (it, random.random_range(2..9))));
            targets.retain(|_| random.random_bool(0.4));
            let targets = random.random_bool(0.7).then_some(targets);
            let source = [EdgeSource::Vicinity, EdgeSource::Record][list_index];
            table.replace_edges(index, source, targets.as_deref());
            lists[usize::from(index)][list_index] = targets;
            for (index, [vicinity, record]) in (0..).zip(&lists) {
                let build_edge = |&(target, cost): &(u16, u8)| {
                    let mut opposite = lists[usize::from(target)].iter().flatten().flatten();
                    let reverse_cost = opposite.find(|it| it.0 == index).map_or(0, |it| it.1);
                    DirectedEdge { target, cost, reverse_cost }
                };
                let build_edges = |list: Option<&Vec<_>>| {
                    Vec::from_iter(list.into_iter().flatten().map(build_edge))
                };
                assert_eq!(table.get_record_edges(index), build_edges(record.as_ref()));
                let current = vicinity.as_ref().or(record.as_ref());
                assert_eq!(table.get_current_edges(index), build_edges(current));
            }
            assert!(table.edges.len() < 4 * usize::from(KIOSK_COUNT).pow(2));
        }
    }
}
