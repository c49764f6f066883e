//! Keeps the payer, the payee, their balances and the exact amount out of a query.

use meshpay_base::{Address, NodeKind};
use meshpay_protocol::Amount;

use crate::graph::{Graph, Vertex};
use crate::units::Liquidity;

/// Stands for the payer in a query and its answer.
pub const PAYER: Address = Address([0xff, 0xff, 0xff, 0xff, 0xff, 0xfe]);
/// Stands for the payee, unless that is the responder.
pub const PAYEE: Address = Address([0xff; 6]);

/// The number of bits of an amount, which gives it within a factor of two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct RoughAmount(u8);

impl RoughAmount {
    pub fn new(amount: Amount) -> Self {
        Self(amount.0.max(1).ilog2() as u8)
    }

    /// The least and the most that the amount can be.
    pub fn to_bounds(self) -> [Amount; 2] {
        let min = 1 << u32::from(self.0).min(Amount::MAX.0.ilog2());
        [Amount(min), Amount(2 * min - 1)]
    }
}

/// The ends of a payment that a responder must not learn, each with its placeholder.
pub struct Concealment(Vec<[Address; 2]>);

impl Concealment {
    pub fn new(payer: Address, payee: Option<Address>) -> Self {
        Self([[payer, PAYER]].into_iter().chain(payee.map(|payee| [payee, PAYEE])).collect())
    }

    pub fn conceal_address(&self, address: Address) -> Address {
        self.0.iter().find(|pair| pair[0] == address).map_or(address, |pair| pair[1])
    }

    /// Replaces the ends in `graph`. Each of their channels shows only whether it can carry `amount` in
    /// the direction of the payment.
    pub fn conceal_graph(&self, graph: &Graph, amount: Amount) -> Graph {
        let ample = Liquidity::from_amount(Amount(4 * RoughAmount::new(amount).to_bounds()[1].0));
        let mut graph = graph.map_vertices(|vertex| match self.conceal_address(vertex.address) {
            address if address == vertex.address => *vertex,
            placeholder => Vertex::new(placeholder, NodeKind::Phone),
        });
        for index in 0..graph.get_edge_count() {
            let edge = graph.get_edges()[index];
            // A placeholder sorts after every address, and the payee's after the payer's.
            let sender_side = match graph.get_edge_vertices(&edge)[1].address {
                PAYER => 1,
                PAYEE => 0,
                _ => continue,
            };
            let is_covered = edge.state.liquidity[sender_side].get_max() >= amount;
            let mut liquidity = [ample; 2];
            liquidity[sender_side] = if is_covered { ample } else { Liquidity::default() };
            graph.set_liquidity(index, liquidity);
        }
        graph
    }

    /// Puts the ends back into `answer`, with the balances that the payer has `known`.
    pub fn reveal_graph(&self, answer: &Graph, known: &Graph) -> Graph {
        let is_end = |vertex: &&Vertex, side| {
            self.0.iter().any(|pair: &[_; 2]| pair[side] == vertex.address)
        };
        let has_end = |edge: &_, side: usize| {
            answer.get_edge_vertices(edge).iter().any(|it| is_end(it, side))
        };
        // The responder may have taken an end for a relay, and named it beside its placeholder.
        let concealed = answer.filter_edges(|_, edge| has_end(edge, 1) && !has_end(edge, 0));
        let revealed = concealed.map_vertices(|vertex| {
            let pair = self.0.iter().find(|pair| pair[1] == vertex.address);
            let index = pair.and_then(|pair| known.find_vertex(pair[0]));
            index.map_or(*vertex, |index| known.get_vertices()[index])
        });
        let find_known = |graph: &Graph, edge: &_| {
            let [low, high] = graph.get_edge_vertices(edge).map(|vertex| vertex.address);
            known.find_edge(low, high).map(|(index, _)| known.get_edges()[index].state.liquidity)
        };
        let mut graph = revealed.filter_edges(|_, edge| find_known(&revealed, edge).is_some());
        for index in 0..graph.get_edge_count() {
            let liquidity = find_known(&graph, &graph.get_edges()[index]);
            graph.set_liquidity(index, liquidity.expect("only known edges are left"));
        }
        graph.merge(&answer.filter_edges(|_, edge| !has_end(edge, 1)));
        graph
    }
}
