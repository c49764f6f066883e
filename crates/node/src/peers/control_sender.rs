//! Sends [`ControlMessage`], and finds, requests and hands out the identity keys that it and onions need.

use meshpay_base::{Address, Instant};
use meshpay_mesh::{Mesh, PathEstimate, Priority};
use meshpay_protocol::NodeKey;
use meshpay_routing::Router;

use crate::control::{ControlMessage, Disclosure, KeyUse, OutgoingControlMessage};
use crate::layers::Layers;
use crate::payments::pathfinding::RouterAction;
use crate::peers::key_directory::{KeyDirectory, KeyWaiters, MAX_KEY_COUNT};

pub(crate) struct ControlSender {
    own_address: Address,
    keys: KeyDirectory,
    key_waiters: KeyWaiters<RouterAction>,
}

impl ControlSender {
    pub fn new(own_address: Address, keys: KeyDirectory) -> Self {
        Self { own_address, keys, key_waiters: KeyWaiters::default() }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.key_waiters.get_next_deadline()
    }

    pub fn get_directory_size_bytes(&self) -> usize {
        self.keys.get_size_bytes()
    }

    /// Removes the steps whose wait for keys has ended, each with whether all of its keys are known.
    pub fn take_due_steps(&mut self, layers: &Layers, now: Instant) -> Vec<(RouterAction, bool)> {
        let mut key_waiters = std::mem::take(&mut self.key_waiters);
        let due = key_waiters.take_due_tasks(now, |it| self.find_key(layers, it).is_some());
        self.key_waiters = key_waiters;
        due
    }

    /// Stores the router's `table` with the keys of the nodes that it names.
    pub fn store_table(&self, layers: &mut Layers, table: &[u8]) {
        let is_needed = |address| layers.pathfinder.router.has_node(address);
        layers.engine.store_routing_table(&self.keys.encode_with_table(table, is_needed))
    }

    /// Sends `outgoing` once its receiver's key is known.
    pub fn send_control_message(
        &mut self,
        layers: &mut Layers,
        now: Instant,
        outgoing: OutgoingControlMessage,
    ) {
        let packed = match (outgoing.disclosure, self.find_key(layers, outgoing.receiver)) {
            (Disclosure::Reply, _) => layers.transport.pack_reply(&outgoing),
            (_, Some(key)) => {
                let is_peer = layers.engine.get_peer_key(outgoing.receiver).is_some();
                layers.transport.pack_control_message(
                    now,
                    &outgoing,
                    (&key, is_peer),
                    layers.mesh.get_locator(),
                )
            }
            (_, None) => {
                self.wait_for_keys(
                    layers,
                    now,
                    vec![outgoing.receiver],
                    RouterAction::Send(outgoing),
                );
                return;
            }
        };
        if let Some(packed) = packed {
            packed.send(now, layers.mesh);
        }
    }

    pub fn find_key(&self, layers: &Layers, address: Address) -> Option<NodeKey> {
        (self.keys.get_key(address))
            .or_else(|| layers.engine.get_peer_key(address))
            .or_else(|| layers.pathfinder.find_payee_key(address))
            .or_else(|| layers.mesh.get_neighbor_key(address))
            .or_else(|| layers.engine.find_reservation_peer_key(address))
    }

    /// The keys of those `addresses` that the table names. Any other would reveal whom this node has met.
    pub fn list_public_keys(&self, layers: &Layers, addresses: &[Address]) -> Vec<NodeKey> {
        let public =
            addresses.iter().filter(|address| layers.pathfinder.router.has_node(**address));
        public.filter_map(|address| self.find_key(layers, *address)).take(MAX_KEY_COUNT).collect()
    }

    pub fn learn_keys(&mut self, router: &Router, keys: impl IntoIterator<Item = NodeKey>) {
        keys.into_iter().for_each(|key| self.keys.insert_key(key));
        self.keys.prune_keys(|address| router.has_node(address));
    }

    /// Asks `source`, whose table has named `relays`, for the keys that this node lacks.
    pub fn request_table_keys(
        &mut self,
        layers: &mut Layers,
        now: Instant,
        source: Address,
        mut relays: Vec<Address>,
    ) {
        relays.retain(|&relay| {
            relay != self.own_address
                && self.keys.get_key(relay).or_else(|| layers.engine.get_peer_key(relay)).is_none()
        });
        for addresses in relays.chunks(MAX_KEY_COUNT) {
            let request = ControlMessage::KeyRequest(KeyUse::Table, addresses.to_vec());
            self.send_control_message(
                layers,
                now,
                KeyUse::Table.address_control_message(source, request),
            );
        }
    }

    pub fn answer_key_request(
        &mut self,
        layers: &mut Layers,
        now: Instant,
        source: Address,
        key_use: KeyUse,
        addresses: &[Address],
    ) {
        let keys = self.list_public_keys(layers, addresses);
        if !keys.is_empty()
            && self.keys.admit_reply(now, keys.len(), key_use == KeyUse::CarriedRoute)
        {
            self.send_control_message(
                layers,
                now,
                key_use.address_control_message(source, ControlMessage::Keys(keys)),
            );
        }
    }

    /// Holds `step` until the keys of `missing` arrive. It asks each of those nodes anonymously, and for a
    /// route also its payee, for all nodes of its hints. Returns `step` if it cannot wait.
    pub fn wait_for_keys(
        &mut self,
        layers: &mut Layers,
        now: Instant,
        missing: Vec<Address>,
        step: RouterAction,
    ) -> Option<RouterAction> {
        let is_live = |mesh: &Mesh, address| {
            mesh.estimate_path(now, address, None) != PathEstimate::Unreachable
        };
        let payee = step.get_route().last().map(|hop| hop.node);
        let addresses =
            Vec::from_iter(missing.iter().copied().filter(|it| !self.key_waiters.is_awaited(*it)));
        let priority = match &step {
            RouterAction::Probe(request) if !request.terms.is_interactive => Priority::Background,
            RouterAction::Send(outgoing) if outgoing.priority >= Priority::Background => {
                Priority::Background
            }
            _ => Priority::Discovery,
        };
        for &address in &addresses {
            layers.transport.pack_key_query(address, priority).send(now, layers.mesh);
        }
        let may_relays_answer = missing.iter().all(|it| is_live(layers.mesh, *it));
        let may_arrive = may_relays_answer || payee.is_none_or(|payee| is_live(layers.mesh, payee));
        // A probe needs a live route, and a lock can be carried once the keys have been.
        let asks_payee = (may_arrive || !matches!(step, RouterAction::Probe(_)))
            // Only a waiting customer needs the answers of both the relays and the payee.
            && (!may_relays_answer
                || matches!(&step, RouterAction::Probe(request) if request.terms.is_interactive)
                || payee.is_some_and(|payee| layers.mesh.get_neighbor_key(payee).is_some()));
        let requestable = layers.pathfinder.list_requestable_nodes(now, step.get_route());
        let is_useful = addresses.iter().any(|address| requestable.contains(address));
        if let Some(payee) = payee.filter(|_| is_useful && asks_payee) {
            let addresses = requestable.into_iter().take(MAX_KEY_COUNT).collect();
            let key_use = if may_arrive { KeyUse::LiveRoute } else { KeyUse::CarriedRoute };
            self.send_control_message(
                layers,
                now,
                key_use
                    .address_control_message(payee, ControlMessage::KeyRequest(key_use, addresses)),
            );
        }
        if may_arrive { self.key_waiters.insert_task(now, missing, step).err() } else { Some(step) }
    }
}
