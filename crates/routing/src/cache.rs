//! What this node's own attempts have shown. It is never passed on as a report.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::Amount;

use crate::fees::Part;
use crate::graph::{Edge, Graph};
use crate::units::Tick;

/// How long an own observation overrides the table.
const OVERRIDE_DURATION: Duration = Duration::from_secs(120);
/// How long an accept shows that its payee is reachable.
const ACCEPT_LIFETIME: Duration = Duration::from_secs(1);
/// How long a payment follows the quote for the same payee and amount.
const QUOTE_LIFETIME: Duration = Duration::from_secs(120);
/// The most accepts, quotes and batches that are kept, of each.
const MAX_ENTRY_COUNT: usize = 32;

/// What some parts lock on each hop.
pub type Loads = BTreeMap<[Address; 2], Amount>;

/// What the quotes of one batch share. They run concurrently and finish in any order.
pub struct Batch {
    /// What the finished quotes take of each hop.
    pub loads: Loads,
    /// The quotes share the echo requests from this time on.
    pub started_at: Instant,
}

#[derive(Default)]
pub struct Cache {
    graph: Graph,
    /// The payees that accepted an attempt recently, and when, oldest first.
    accepts: VecDeque<(Address, Instant)>,
    /// The payee, the time and the parts of recent quotes, oldest first.
    quotes: VecDeque<(Address, Instant, Vec<Part>)>,
    /// Recent batches with their ids, newest first.
    batches: VecDeque<(u64, Batch)>,
}

impl Cache {
    pub const MAX_EDGE_COUNT: usize = 20;

    /// Adds the edges of `observed` and drops the least recently added ones beyond the limit.
    pub fn insert_edges(&mut self, observed: &Graph) {
        self.graph.overwrite(observed);
        let edges = self.graph.get_edges();
        let mut indices: Vec<usize> = (0..edges.len()).collect();
        indices.sort_by_key(|&index| std::cmp::Reverse(edges[index].changed_at));
        self.graph = self.graph.select_edges(indices.into_iter().take(Self::MAX_EDGE_COUNT));
    }

    /// The recent observations, and the older ones about channels that `table` lacks.
    pub fn get_graph(&self, table: &Graph, now: Tick) -> Graph {
        let is_in_table = |edge: &Edge| {
            let [first, second] = self.graph.get_edge_vertices(edge).map(|vertex| vertex.address);
            table.find_edge(first, second).is_some()
        };
        self.graph.filter_edges(|_, edge| {
            edge.changed_at.get_age(now) < OVERRIDE_DURATION || !is_in_table(edge)
        })
    }

    pub fn record_accept(&mut self, now: Instant, payee: Address) {
        self.accepts.retain(|&(other, time)| other != payee && now - time < ACCEPT_LIFETIME);
        if self.accepts.len() == MAX_ENTRY_COUNT {
            self.accepts.pop_front();
        }
        self.accepts.push_back((payee, now));
    }

    pub fn has_recent_accept(&self, now: Instant, payee: Address) -> bool {
        self.accepts.iter().any(|&(other, time)| other == payee && now - time < ACCEPT_LIFETIME)
    }

    /// Replaces the quote for `payee`.
    pub fn record_quote(&mut self, now: Instant, payee: Address, parts: Vec<Part>) {
        self.remove_quote(payee);
        if self.quotes.len() == MAX_ENTRY_COUNT {
            self.quotes.pop_front();
        }
        self.quotes.push_back((payee, now, parts));
    }

    pub fn remove_quote(&mut self, payee: Address) {
        self.quotes.retain(|(other, ..)| *other != payee);
    }

    pub fn find_quote(&self, now: Instant, payee: Address, amount: Amount) -> Option<&[Part]> {
        let (_, time, parts) = self.quotes.iter().find(|(other, ..)| *other == payee)?;
        let quoted: Amount = parts.iter().map(|part| part.amount).sum();
        (quoted == amount && now - *time < QUOTE_LIFETIME).then_some(parts)
    }

    pub fn get_or_insert_batch(&mut self, now: Instant, id: u64) -> &mut Batch {
        let index = self.batches.iter().position(|(other, _)| *other == id);
        let batch = index.and_then(|index| self.batches.remove(index));
        self.batches.truncate(MAX_ENTRY_COUNT - 1);
        let create_batch = || (id, Batch { loads: Loads::new(), started_at: now });
        self.batches.push_front(batch.unwrap_or_else(create_batch));
        &mut self.batches[0].1
    }

    pub fn find_batch(&self, id: u64) -> Option<&Batch> {
        self.batches.iter().find(|(other, _)| *other == id).map(|(_, batch)| batch)
    }

    pub fn get_edge_count(&self) -> usize {
        self.graph.get_edge_count()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.graph.get_size_bytes() + self.accepts.len() * size_of::<(Address, Instant)>()
    }
}
