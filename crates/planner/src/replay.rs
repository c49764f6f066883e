//! Moves payments over planned channels, as a router would that knows every balance.

use std::collections::VecDeque;

use crate::Plan;

/// The most parts of one payment, as in the protocol.
const MAX_PART_COUNT: usize = 12;

/// One direction of a channel. The opposite one has the index `index ^ 1`.
#[derive(Clone, Copy)]
struct Edge {
    index: usize,
    receiver: usize,
}

/// The balances of a plan's channels.
pub struct Network {
    balances_cents: Vec<u64>,
    /// By index of the edge.
    senders: Vec<usize>,
    /// Each member's edges, sorted by receiver.
    edges: Vec<Vec<Edge>>,
    /// Those that are not private, and lead to a hub.
    hub_edges: Vec<Vec<Edge>>,
    /// For each member, the number of the last search that reached it, and the edge by which it did.
    visits: Vec<(u64, usize)>,
    search_count: u64,
}

impl Network {
    pub fn new(member_count: usize, plan: &Plan) -> Self {
        let mut network = Self {
            balances_cents: Vec::new(),
            senders: Vec::new(),
            edges: vec![Vec::new(); member_count],
            hub_edges: vec![Vec::new(); member_count],
            visits: vec![(0, 0); member_count],
            search_count: 0,
        };
        for channel in &plan.channels {
            for side in 0..2 {
                let (sender, receiver) = (channel.ends[side], channel.ends[1 - side]);
                let edge = Edge { index: network.senders.len(), receiver };
                network.senders.push(sender);
                network.balances_cents.push(channel.deposits_cents[side]);
                network.edges[sender].push(edge);
                if !channel.is_private && plan.hubs.contains(&receiver) {
                    network.hub_edges[sender].push(edge);
                }
            }
        }
        network.edges.iter_mut().for_each(|edges| edges.sort_by_key(|edge| edge.receiver));
        network
    }

    /// Pays all of `amount_cents` or nothing, and returns which. Without `uses_relays`, only a channel
    /// between the two `ends` may pay.
    pub fn transfer(&mut self, ends: [usize; 2], amount_cents: u64, uses_relays: bool) -> bool {
        let (mut remaining_cents, mut moves) = (amount_cents, Vec::new());
        for _ in 0..MAX_PART_COUNT {
            let path = self.find_path(ends, remaining_cents, uses_relays);
            let Some(path) = path.or_else(|| self.find_path(ends, 1, uses_relays)) else { break };
            let balances_cents = path.iter().map(|&index| self.balances_cents[index]);
            let part_cents = balances_cents.fold(remaining_cents, u64::min);
            for index in path {
                self.move_balance(index, part_cents);
                moves.push((index, part_cents));
            }
            remaining_cents -= part_cents;
            if remaining_cents == 0 {
                return true;
            }
        }
        moves.into_iter().rev().for_each(|(index, cents)| self.move_balance(index ^ 1, cents));
        false
    }

    fn move_balance(&mut self, index: usize, cents: u64) {
        self.balances_cents[index] -= cents;
        self.balances_cents[index ^ 1] += cents;
    }

    /// Returns the edges of a shortest path through hubs on which each holds `min_cents`.
    fn find_path(
        &mut self,
        [payer, payee]: [usize; 2],
        min_cents: u64,
        uses_relays: bool,
    ) -> Option<Vec<usize>> {
        self.search_count += 1;
        self.visits[payer].0 = self.search_count;
        let is_funded = |index: &usize| self.balances_cents[*index] >= min_cents;
        let mut queue = VecDeque::from([payer]);
        while let Some(node) = queue.pop_front() {
            // A relay's channel with the payee is among the payee's edges to hubs, unless it is private.
            let edges = if node == payer { &self.edges[payee] } else { &self.hub_edges[payee] };
            let position = match node == payer {
                true => edges.binary_search_by_key(&node, |edge| edge.receiver).ok(),
                false => edges.iter().position(|edge| edge.receiver == node),
            };
            if let Some(last) = position.map(|it| edges[it].index ^ 1).filter(is_funded) {
                let find_previous = |&index: &usize| {
                    Some(self.senders[index]).filter(|&it| it != payer).map(|it| self.visits[it].1)
                };
                return Some(std::iter::successors(Some(last), find_previous).collect());
            }
            for edge in self.hub_edges[node].iter().filter(|it| uses_relays && is_funded(&it.index))
            {
                if edge.receiver != payee && self.visits[edge.receiver].0 != self.search_count {
                    self.visits[edge.receiver] = (self.search_count, edge.index);
                    queue.push_back(edge.receiver);
                }
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PlannedChannel;

    const PAYER: usize = 0;
    const HUBS: [usize; 2] = [1, 2];
    const PAYEE: usize = 3;
    /// A channel whose ends are given in this order is private.
    const PRIVATE_ENDS: [usize; 2] = [HUBS[0], PAYER];

    fn create_network(channels: &[([usize; 2], [u64; 2])]) -> Network {
        let channels = channels.iter().map(|&(ends, deposits_cents)| PlannedChannel {
            ends,
            deposits_cents,
            is_private: ends == PRIVATE_ENDS,
        });
        let (hubs, [daily_takings_cents, max_takings_cents]) = (HUBS.into(), Default::default());
        Network::new(
            4,
            &Plan {
                channels: channels.collect(),
                hubs,
                daily_takings_cents,
                max_takings_cents,
                funding_ratio: 1.0,
            },
        )
    }

    #[test]
    fn payment_splits_and_a_failed_one_moves_nothing() {
        let mut network = create_network(&[
            ([PAYER, HUBS[0]], [60, 0]),
            ([PAYER, HUBS[1]], [60, 0]),
            (HUBS, [50, 0]),
            ([HUBS[1], PAYEE], [500, 0]),
        ]);
        assert!(!network.transfer([PAYER, PAYEE], 111, true));
        assert!(network.transfer([PAYER, PAYEE], 110, true));
        assert!(!network.transfer([PAYER, PAYEE], 1, true));
        assert!(network.transfer([PAYEE, PAYER], 110, true));
    }

    #[test]
    fn private_channel_pays_only_its_peer() {
        let mut network = create_network(&[(PRIVATE_ENDS, [0, 60]), ([HUBS[0], PAYEE], [60, 0])]);
        assert!(!network.transfer([PAYER, PAYEE], 10, true));
        assert!(network.transfer([PAYER, HUBS[0]], 10, false));
    }
}
