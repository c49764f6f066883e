//! What relays charge: their advertised policies, and the ones that their releases name.
//!
//! An offer that is too low costs one retry, and one that is too high costs money. So a relay of
//! unknown policy is offered nothing, and of two advertisements the lower one counts.

use std::collections::VecDeque;
use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::{Amount, FeePolicy, Hop};

use crate::graph::Graph;

const MAX_DEMAND_COUNT: usize = 256;
/// How long a policy from a release overrides the table. The relay may lower it meanwhile.
const DEMAND_LIFETIME: Duration = Duration::from_secs(600);

/// The policies that relays named when they released a lock for its fee, oldest first.
#[derive(Default)]
pub struct FeeDemands(VecDeque<(Address, FeePolicy, Instant)>);

impl FeeDemands {
    pub fn insert_policy(&mut self, now: Instant, relay: Address, policy: FeePolicy) {
        self.remove_policy(relay);
        if self.0.len() == MAX_DEMAND_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((relay, policy, now));
    }

    pub fn remove_policy(&mut self, relay: Address) {
        self.0.retain(|&(other, ..)| other != relay);
    }

    pub fn get_policy(&self, now: Instant, graph: &Graph, relay: Address) -> FeePolicy {
        self.find_policy(now, graph, relay).unwrap_or_default()
    }

    fn find_policy(&self, now: Instant, graph: &Graph, relay: Address) -> Option<FeePolicy> {
        let mut current = self.0.iter().filter(|&&(.., at)| now - at < DEMAND_LIFETIME);
        let demanded = current.find_map(|&(other, policy, _)| (other == relay).then_some(policy));
        let get_advertised = || Some(graph.get_vertices()[graph.find_vertex(relay)?].fees?.into());
        demanded.or_else(get_advertised)
    }

    /// The hops of `route`, each with the fee of the relay before it.
    pub fn price_route(
        &self,
        now: Instant,
        graph: &Graph,
        route: &[Address],
        amount: Amount,
    ) -> Vec<Hop> {
        let mut hops: Vec<Hop> =
            route.iter().map(|&node| Hop { node, fee: Amount::ZERO }).collect();
        self.update_fees(now, graph, &mut hops, amount);
        hops
    }

    /// Recomputes the fees in `hops`. A relay of unknown policy keeps its fee.
    pub fn update_fees(&self, now: Instant, graph: &Graph, hops: &mut [Hop], amount: Amount) {
        let mut outgoing = amount;
        for index in (1..hops.len()).rev() {
            if let Some(policy) = self.find_policy(now, graph, hops[index - 1].node) {
                hops[index].fee = policy.compute_fee(outgoing);
            }
            outgoing = outgoing.saturating_add(hops[index].fee);
        }
    }
}

pub fn sum_fees(hops: &[Hop]) -> Amount {
    hops.iter().map(|hop| hop.fee).sum()
}

pub fn list_nodes(hops: &[Hop]) -> Vec<Address> {
    hops.iter().map(|hop| hop.node).collect()
}

/// An amount on a priced route.
#[derive(Clone)]
pub struct Part {
    /// From the first hop to the payee, with the relays' fees.
    pub hops: Vec<Hop>,
    /// What the payee gets.
    pub amount: Amount,
}

impl Part {
    pub fn get_route(&self) -> Vec<Address> {
        list_nodes(&self.hops)
    }

    /// The index of `hop`, whose sender is a relay.
    pub fn find_hop(&self, hop: [Address; 2]) -> Option<usize> {
        Some(1 + self.hops.windows(2).position(|pair| [pair[0].node, pair[1].node] == hop)?)
    }

    /// The amount of the lock on hop `index`.
    pub fn get_lock_amount(&self, index: usize) -> Amount {
        self.amount.saturating_add(sum_fees(&self.hops[index + 1..]))
    }
}
