//! Finds, requests and hands out the identity keys that onions and envelopes need.

use meshpay_base::{Address, Instant};
use meshpay_mesh::PathEstimate;
use meshpay_protocol::NodeKey;

use super::Node;
use crate::advice::{Advice, KeyUse};
use crate::key_directory::MAX_KEY_COUNT;
use crate::pathfinding::Step;

impl Node {
    pub(super) fn find_key(&self, address: Address) -> Option<NodeKey> {
        (self.keys.get_key(address))
            .or_else(|| self.engine.get_peer_key(address))
            .or_else(|| self.pathfinder.find_payee_key(address))
            .or_else(|| self.mesh.get_neighbor_key(address))
            .or_else(|| self.engine.find_reservation_peer_key(address))
    }

    /// The keys of those `addresses` that the table names. Any other would reveal whom this node has met.
    pub(super) fn list_public_keys(&self, addresses: &[Address]) -> Vec<NodeKey> {
        let public = addresses.iter().filter(|address| self.pathfinder.router.has_node(**address));
        public.filter_map(|address| self.find_key(*address)).take(MAX_KEY_COUNT).collect()
    }

    pub(super) fn learn_keys(&mut self, keys: impl IntoIterator<Item = NodeKey>) {
        keys.into_iter().for_each(|key| self.keys.insert_key(key));
        self.keys.prune_keys(|address| self.pathfinder.router.has_node(address));
    }

    /// Asks `source`, whose table has named `relays`, for the keys that this node lacks.
    pub(super) fn request_table_keys(
        &mut self,
        now: Instant,
        source: Address,
        mut relays: Vec<Address>,
    ) {
        let own_address = self.key.to_address();
        relays.retain(|&relay| {
            relay != own_address
                && self.keys.get_key(relay).or_else(|| self.engine.get_peer_key(relay)).is_none()
        });
        for addresses in relays.chunks(MAX_KEY_COUNT) {
            let request = Advice::KeyRequest(KeyUse::Table, addresses.to_vec());
            self.send_advice(now, KeyUse::Table.address_advice(source, request));
        }
    }

    pub(super) fn answer_key_request(
        &mut self,
        now: Instant,
        source: Address,
        key_use: KeyUse,
        addresses: &[Address],
    ) {
        let keys = self.list_public_keys(addresses);
        if !keys.is_empty()
            && self.keys.admit_reply(now, keys.len(), key_use == KeyUse::CarriedRoute)
        {
            self.send_advice(now, key_use.address_advice(source, Advice::Keys(keys)));
        }
    }

    /// Holds `step` until the keys of `missing` arrive. It asks each of those nodes anonymously, and for a
    /// route also its payee, whose hints may have named them.
    pub(super) fn wait_for_keys(&mut self, now: Instant, missing: Vec<Address>, step: Step) {
        let is_live = |node: &Self, address| {
            node.mesh.estimate_path(now, address, None) != PathEstimate::Unreachable
        };
        let payee = step.get_route().last().map(|hop| hop.node);
        let addresses =
            Vec::from_iter(missing.iter().copied().filter(|it| !self.key_waiters.is_awaited(*it)));
        for &address in &addresses {
            self.transport.pack_key_query(address).send(now, &mut self.mesh);
        }
        let may_arrive = payee.is_none_or(|payee| is_live(self, payee))
            || missing.iter().all(|it| is_live(self, *it));
        // A probe needs a live route, and a lock can be carried once the keys have been.
        let asks_payee = match &step {
            // The relays of a live route answer too, so only a waiting customer needs both.
            Step::Probe(request) => may_arrive && request.terms.is_interactive,
            _ => true,
        };
        if let Some(payee) = payee.filter(|_| !addresses.is_empty() && asks_payee) {
            let key_use = if may_arrive { KeyUse::LiveRoute } else { KeyUse::CarriedRoute };
            self.send_advice(
                now,
                key_use.address_advice(payee, Advice::KeyRequest(key_use, addresses)),
            );
        }
        let result =
            if may_arrive { self.key_waiters.insert_task(now, missing, step) } else { Err(step) };
        if let Err(step) = result {
            self.abandon_step(now, step);
        }
    }
}
