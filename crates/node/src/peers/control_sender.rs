//! Sends control messages, and finds, requests and hands out the identity keys that they and onions need.

use std::collections::BTreeSet;

use meshpay_base::{Address, Instant};
use meshpay_mesh::{PathEstimate, Priority};
use meshpay_protocol::{Engine, NodeKey};
use serde::{Deserialize, Serialize};

use super::key_directory::{KeyDirectory, KeyWaiters, MAX_KEY_COUNT};
use crate::api::Rejection;
use crate::transport::Transport;
use crate::transport::control::{ControlBody, ControlKind, Disclosure, OutgoingControlMessage};

/// Asks for the keys of nodes in the receiver's table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyRequest {
    key_use: KeyUse,
    addresses: Vec<Address>,
}

impl ControlBody for KeyRequest {
    const KIND: ControlKind = ControlKind::KeyRequest;

    fn is_well_formed(&self) -> bool {
        self.addresses.len() <= MAX_KEY_COUNT
    }
}

/// Answers a [`KeyRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyReply(pub Vec<NodeKey>);

impl ControlBody for KeyReply {
    const KIND: ControlKind = ControlKind::Keys;

    fn is_well_formed(&self) -> bool {
        self.0.len() <= MAX_KEY_COUNT
    }
}

/// What keys are requested for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum KeyUse {
    Table,
    /// A payer asks its payee.
    LiveRoute,
    CarriedRoute,
}

impl KeyUse {
    /// Addresses `body`, which is a request for keys or its reply, to `receiver`.
    fn address_body(self, receiver: Address, body: &impl ControlBody) -> OutgoingControlMessage {
        let (priority, disclosure) = match self {
            Self::Table => (Priority::Upkeep, Disclosure::Public),
            _ => (Priority::Discovery, Disclosure::Private),
        };
        let outgoing = OutgoingControlMessage::new(receiver, priority, disclosure, body);
        OutgoingControlMessage { is_carried: self == Self::CarriedRoute, ..outgoing }
    }
}

/// What the pathfinder knows of keys.
pub(crate) trait RoutingKeys {
    /// Whether the routing table names `address`, so that its key is public.
    fn is_in_table(&self, address: Address) -> bool;

    /// Returns the key of `payee`, if a search for it is running.
    fn find_payee_key(&self, payee: Address) -> Option<NodeKey>;
}

/// The holders of keys besides the directory and the mesh.
#[derive(Clone, Copy)]
pub(crate) struct KeySources<'a> {
    pub engine: &'a Engine,
    pub routing: &'a dyn RoutingKeys,
}

/// The keys that a task lacks, and whom it may ask for them.
pub(crate) struct KeyNeed {
    pub missing: Vec<Address>,
    pub priority: Priority,
    /// The last node of the task's route, if it has a route.
    pub payee: Option<Address>,
    /// The nodes whose keys `payee` may be asked for.
    pub requestable: BTreeSet<Address>,
    /// Whether the task is useless without a live route. A lock can be carried once the keys have been.
    pub needs_live_route: bool,
    /// Whether the task is tried again later, so that a carried request is worth its copies only in a partition.
    pub is_optional: bool,
    /// Whether a customer waits for the task, so that both the relays and the payee are asked.
    pub is_interactive: bool,
}

/// `Task` is anything that waits for keys, such as a message or a route.
pub(crate) struct ControlSender<Task> {
    own_address: Address,
    keys: KeyDirectory,
    key_waiters: KeyWaiters<Task>,
}

impl<Task: From<OutgoingControlMessage>> ControlSender<Task> {
    pub fn new(own_address: Address, keys: KeyDirectory) -> Self {
        Self { own_address, keys, key_waiters: KeyWaiters::default() }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.key_waiters.get_next_deadline()
    }

    pub fn get_directory(&self) -> &KeyDirectory {
        &self.keys
    }

    /// Removes the tasks whose wait for keys has ended, each with whether all of its keys are known.
    pub fn take_due_tasks(
        &mut self,
        transport: &Transport,
        sources: KeySources,
        now: Instant,
    ) -> Vec<(Task, bool)> {
        let mut key_waiters = std::mem::take(&mut self.key_waiters);
        let due =
            key_waiters.take_due_tasks(now, |it| self.find_key(transport, sources, it).is_some());
        self.key_waiters = key_waiters;
        due
    }

    /// Sends `outgoing` once its receiver's key is known.
    pub fn send_control_message(
        &mut self,
        transport: &mut Transport,
        sources: KeySources,
        now: Instant,
        outgoing: OutgoingControlMessage,
    ) {
        match (outgoing.disclosure, self.find_key(transport, sources, outgoing.receiver)) {
            (Disclosure::Reply, _) => transport.send_reply(now, &outgoing),
            (_, Some(key)) => transport.send_control_message(sources.engine, now, &outgoing, &key),
            (_, None) => {
                let need = KeyNeed {
                    missing: vec![outgoing.receiver],
                    priority: if outgoing.priority >= Priority::Background {
                        Priority::Background
                    } else {
                        Priority::Discovery
                    },
                    payee: None,
                    requestable: BTreeSet::new(),
                    needs_live_route: false,
                    is_optional: false,
                    is_interactive: false,
                };
                self.wait_for_keys(transport, sources, now, need, outgoing.into());
            }
        }
    }

    pub fn find_key(
        &self,
        transport: &Transport,
        sources: KeySources,
        address: Address,
    ) -> Option<NodeKey> {
        (self.keys.get_key(address))
            .or_else(|| sources.engine.get_peer_key(address))
            .or_else(|| sources.routing.find_payee_key(address))
            .or_else(|| transport.get_mesh().get_neighbor_key(address))
            .or_else(|| sources.engine.find_reservation_peer_key(address))
    }

    /// The keys of those `addresses` that the table names. Any other would reveal whom this node has met.
    pub fn list_public_keys(
        &self,
        transport: &Transport,
        sources: KeySources,
        addresses: &[Address],
    ) -> Vec<NodeKey> {
        let public = addresses.iter().filter(|address| sources.routing.is_in_table(**address));
        public.filter_map(|it| self.find_key(transport, sources, *it)).take(MAX_KEY_COUNT).collect()
    }

    pub fn learn_keys(
        &mut self,
        routing: &dyn RoutingKeys,
        keys: impl IntoIterator<Item = NodeKey>,
    ) {
        keys.into_iter().for_each(|key| self.keys.insert_key(key));
        self.keys.prune_keys(|address| routing.is_in_table(address));
    }

    /// Builds the requests to `source`, whose table has named `relays`, for the keys that this node lacks.
    pub fn request_table_keys(
        &self,
        engine: &Engine,
        source: Address,
        mut relays: Vec<Address>,
    ) -> Vec<OutgoingControlMessage> {
        relays.retain(|&relay| {
            relay != self.own_address
                && self.keys.get_key(relay).or_else(|| engine.get_peer_key(relay)).is_none()
        });
        let key_use = KeyUse::Table;
        let requests =
            relays.chunks(MAX_KEY_COUNT).map(|it| KeyRequest { key_use, addresses: it.to_vec() });
        requests.map(|request| key_use.address_body(source, &request)).collect()
    }

    pub fn answer_key_request(
        &mut self,
        transport: &mut Transport,
        sources: KeySources,
        now: Instant,
        source: Address,
        KeyRequest { key_use, addresses }: KeyRequest,
    ) -> Result<(), Rejection> {
        let keys = self.list_public_keys(transport, sources, &addresses);
        if keys.is_empty() {
            return Ok(());
        }
        if !self.keys.admit_reply(now, keys.len(), key_use == KeyUse::CarriedRoute) {
            return Err(Rejection::RequestRateLimit);
        }
        self.send_control_message(
            transport,
            sources,
            now,
            key_use.address_body(source, &KeyReply(keys)),
        );
        Ok(())
    }

    /// Holds `task` until the keys of `need` arrive. It asks each of their nodes anonymously, and for a
    /// route also its payee. Returns `task` if it cannot wait.
    pub fn wait_for_keys(
        &mut self,
        transport: &mut Transport,
        sources: KeySources,
        now: Instant,
        need: KeyNeed,
        task: Task,
    ) -> Option<Task> {
        let KeyNeed { missing, payee, requestable, .. } = need;
        let addresses =
            Vec::from_iter(missing.iter().copied().filter(|it| !self.key_waiters.is_awaited(*it)));
        for &address in &addresses {
            transport.send_key_query(now, address, need.priority);
        }
        let mesh = transport.get_mesh();
        let is_live = |address| mesh.estimate_path(now, address, None) != PathEstimate::Unreachable;
        let may_relays_answer = missing.iter().copied().all(is_live);
        let may_arrive = may_relays_answer || payee.is_none_or(is_live);
        let may_be_carried =
            !need.needs_live_route && (!need.is_optional || mesh.is_partitioned(now));
        let asks_payee = (may_arrive || may_be_carried)
            && (!may_relays_answer
                || need.is_interactive
                || payee.is_some_and(|payee| mesh.get_neighbor_key(payee).is_some()));
        let is_useful = addresses.iter().any(|address| requestable.contains(address));
        if let Some(payee) = payee.filter(|_| is_useful && asks_payee) {
            let addresses = requestable.into_iter().take(MAX_KEY_COUNT).collect();
            let key_use = if may_arrive { KeyUse::LiveRoute } else { KeyUse::CarriedRoute };
            let request = key_use.address_body(payee, &KeyRequest { key_use, addresses });
            self.send_control_message(transport, sources, now, request);
        }
        if may_arrive { self.key_waiters.insert_task(now, missing, task).err() } else { Some(task) }
    }
}
