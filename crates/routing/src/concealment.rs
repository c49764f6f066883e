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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::EdgeState;
    use crate::units::Tick;

    const NODES: [Address; 3] = [Address([3; 6]), Address([2; 6]), Address([1; 6])];

    /// A payer and a payee at one relay, with these balances of theirs and of the relay.
    fn build_graph([payer_cents, payee_cents, relay_cents]: [u64; 3]) -> Graph {
        let peers = [(NODES[0], payer_cents), (NODES[2], payee_cents)].map(|(address, cents)| {
            let liquidity = [relay_cents, cents].map(|it| Liquidity::from_amount(Amount(it)));
            let vertex = Vertex { degree: cents as u8, ..Vertex::new(address, NodeKind::Kiosk) };
            (vertex, EdgeState { liquidity, ..EdgeState::default() })
        });
        Graph::from_star(Vertex::new(NODES[1], NodeKind::Kiosk), peers.into(), Tick::MIN)
    }

    #[test]
    fn query_depends_on_neither_balances_nor_the_exact_amount() {
        let concealment = Concealment::new(NODES[0], Some(NODES[2]));
        let graphs = [[700, 0, 900], [50_000, 3_000, 20_000]].map(build_graph);
        let concealed = concealment.conceal_graph(&graphs[0], Amount(512));
        assert_eq!(concealed, concealment.conceal_graph(&graphs[1], Amount(1023)));
        assert_eq!(NODES.map(|node| concealed.find_vertex(node).is_some()), [false, true, false]);
        for graph in graphs {
            assert_eq!(concealment.reveal_graph(&concealed, &graph), graph);
        }
    }
}
