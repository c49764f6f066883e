//! The state machine that joins the protocol engine, the router and the mesh.

mod dispatch;
mod effects;
mod ledger;
mod messages;
mod pooling;
mod power;
mod requests;
mod routes;
mod timers;
mod town;

use std::time::Duration;

use meshpay_base::{Instant, MAX_INTERACTIVE_TIMEOUT, NodeKind, Now};
use meshpay_mesh::{Mesh, MeshConfig};
use meshpay_protocol::codec::hash;
use meshpay_protocol::ledger::ChannelList;
use meshpay_protocol::limits::MAX_HOP_COUNT;
use meshpay_protocol::{
    ChannelId, ChannelPhase, Context, Engine, EngineConfig, Identity, NodeKey, ProposalView, Store,
    StoreError,
};
use meshpay_routing::{Router, RouterConfig};

use crate::api::io::{Input, Output};
use crate::api::output_queue::OutputQueue;
use crate::api::{Rejection, RejectionCounts, Statistics};
use crate::config::NodeConfig;
use crate::context::NodeContext;
use crate::fund_pooling::PoolingTimer;
use crate::ledger_sync::LedgerSync;
use crate::pathfinding::probes::Probes;
use crate::pathfinding::{Pathfinder, RouterAction};
use crate::payments::Payments;
use crate::peers::key_directory::KeyDirectory;
use crate::peers::own_address::AddressBuilder;
use crate::peers::reachability::Reachability;
use crate::peers::{PeerView, Peers};
use crate::power::Power;
use crate::power::wake::{DeferredWork, WakeQueue};
use crate::refill_policy::RefillPolicy;
use crate::reservations::Reservations;
use crate::reservations::policy::PolicyDriver;
use crate::town::Town;
use crate::transport::Transport;
use crate::uplink::Uplink;

/// One boot of one node.
///
/// Give it inputs, then call [`poll_output`](Self::poll_output) until it returns `None`, then wait
/// for the next input or for [`get_next_deadline`](Self::get_next_deadline). Inputs given before a
/// poll share one signature per channel and one commit. After a [`StoreError`] the node must be
/// dropped.
pub struct Node {
    config: NodeConfig,
    key: NodeKey,
    pub(crate) engine: Engine,

    pathfinder: Pathfinder,
    transport: Transport,
    peers: Peers<RouterAction>,
    payments: Payments,
    ledger_sync: LedgerSync,
    uplink: Uplink,
    /// Only a kiosk has one.
    refill_policy: Option<RefillPolicy>,
    /// Only a phone with [`RefillOptions::pool_funds`](crate::RefillOptions::pool_funds) has one.
    pooling_timer: Option<PoolingTimer>,
    reservations: Reservations,
    policy_driver: PolicyDriver,
    probes: Probes,
    power: Power,
    wake_queue: WakeQueue,
    town: Town,
    outputs: OutputQueue,
    /// Whether an input arrived since the components last exchanged their outputs.
    needs_exchange: bool,
    /// The earliest deadline of a `NodeTimer`. Most inputs are frames to relay, which leave it as it is.
    timer_deadline: Option<Instant>,
    rejection_counts: RejectionCounts,
    commit_count: u64,
    is_committing: bool,
}

impl Node {
    /// Loads the node from `channel_list` and `store`. `seed` must be secret, fresh randomness at
    /// every boot.
    pub fn boot(
        config: NodeConfig,
        identity: Identity,
        channel_list: ChannelList,
        store: &dyn Store,
        seed: [u8; 32],
        now: Now,
    ) -> Result<Self, StoreError> {
        let derive_seed = |component: &str| hash("component-seed", &(component, seed)).0;
        let (key, address, kind) = (identity.key(), identity.address(), config.kind);
        let mesh_config = MeshConfig {
            ledger_key: channel_list.ledger_key,
            credential: channel_list.credential,
            boot_time: now.wall,
            options: config.mesh.clone(),
            ..MeshConfig::new(identity.clone(), kind)
        };
        let mut mesh = Mesh::new(mesh_config, derive_seed("mesh"), now.monotonic);
        let max_hop_count = config.max_hop_count.min(MAX_HOP_COUNT) as u8;
        let router_config = RouterConfig {
            address,
            kind,
            fees: config.fees,
            max_hop_count,
            options: config.routing.clone(),
        };
        let mut router = Router::new(router_config, derive_seed("router"), now.monotonic);
        let engine_config = EngineConfig {
            kind,
            fees: config.fees,
            slot_count: config.slot_count,
            funding: config.funding,
            grace_period: config.grace_period_s.map(Duration::from_secs),
            record_history: config.record_history,
            experiments: config.experiments.clone(),
        };
        let reachability = Reachability::default();
        let admission = &PeerView::from_mesh(now.monotonic, &mesh, &reachability);
        let context = Context { now, store, admission };
        let engine = Engine::boot(
            context,
            engine_config,
            identity.clone(),
            channel_list,
            derive_seed("engine"),
        )?;
        let mut keys = KeyDirectory::default();
        // The table and the map are advice and are learned again, so a boot does not depend on them.
        if let Ok(Some(bytes)) = engine.load_routing_table(store) {
            router.restore_table(&keys.restore_from_table(bytes)).ok();
        }
        if let Ok(Some(bytes)) = engine.load_kiosk_map(store) {
            mesh.restore_map(now.monotonic, &bytes).ok();
        }
        let mut node = Self {
            key,
            policy_driver: PolicyDriver::load(
                config.reservations,
                identity.clone(),
                kind,
                config.funding.max_channel_percent,
                &engine,
                store,
                now.monotonic,
            )?,
            town: Town::load(
                now.monotonic,
                identity.clone(),
                config.accept_roster,
                &engine,
                store,
                derive_seed("town"),
            ),
            uplink: Uplink::new(
                now.monotonic,
                identity.clone(),
                kind,
                config.is_gateway,
                u32::from_le_bytes(hash("uplink", &seed).truncate()),
            ),
            refill_policy: (kind == NodeKind::Kiosk)
                .then(|| RefillPolicy::load(config.refills, &engine, store))
                .transpose()?,
            pooling_timer: (kind == NodeKind::Phone && config.refills.pool_funds)
                .then(|| PoolingTimer::start(now.monotonic)),
            probes: Probes::new(identity.clone(), derive_seed("probes")),
            power: Power::new(now.monotonic, kind, config.power),
            wake_queue: WakeQueue::default(),
            transport: Transport::new(
                now.monotonic,
                mesh,
                identity,
                &engine,
                Duration::from_millis(config.ack_delay_ms),
            ),
            ledger_sync: LedgerSync::load(now.monotonic, key, &config, &engine, store)?,
            engine,
            pathfinder: Pathfinder::new(router),
            peers: Peers::new(
                address,
                keys,
                u64::from_le_bytes(hash("first-nonce", &seed).truncate()),
            ),
            payments: Payments::default(),
            reservations: Reservations::default(),
            outputs: OutputQueue::default(),
            needs_exchange: true,
            timer_deadline: Some(now.monotonic),
            rejection_counts: RejectionCounts::default(),
            commit_count: 0,
            is_committing: false,
            config,
        };
        // The engine reports its channels after the first commit, and a request may precede that.
        for peer in Vec::from_iter(node.engine.iter_channels().map(|it| it.peer.to_address())) {
            node.announce_channel(now.monotonic, peer);
        }
        node.ledger_sync.iter_request_peers().for_each(|peer| node.transport.remember_key(peer));
        Ok(node)
    }

    /// Applies one input.
    pub fn handle_input(
        &mut self,
        now: Now,
        input: Input,
        store: &dyn Store,
    ) -> Result<(), StoreError> {
        let instant = now.monotonic;
        // Any input may bring the first route after a wake.
        self.needs_exchange |= self.wake_queue.is_waiting();
        match input {
            Input::LinkUp { link, kind, mtu_bytes } => {
                self.transport.handle_link_up(instant, link, kind, mtu_bytes)
            }
            Input::LinkDown { link } => {
                let context =
                    NodeContext::new(now, store, &self.transport, &self.peers.reachability);
                self.policy_driver.handle_link_end(&self.engine, context);
                self.timer_deadline = self
                    .timer_deadline
                    .into_iter()
                    .chain(self.policy_driver.get_next_deadline())
                    .min();
                self.transport.handle_link_down(instant, link)
            }
            Input::Frame { link, bytes } => self.transport.handle_frame(instant, link, &bytes),
            Input::LinkDrained { link, frame_count } => {
                self.transport.handle_link_drained(instant, link, frame_count)
            }
            Input::Timeout => self.handle_timeout(now, store)?,
            Input::Request { id, request } => {
                self.needs_exchange = true;
                self.admit_request(now, store, id, request)?;
            }
            Input::RequestsAbandoned(ids) => {
                self.needs_exchange = true;
                self.wake_queue.abandon_requests(&ids);
                self.abandon_requests(instant, &ids);
            }
            Input::Fees(fees) if fees == self.config.fees => {}
            Input::Fees(fees) => {
                (self.config.fees, self.needs_exchange) = (fees, true);
                self.engine.set_fees(fees);
                self.pathfinder.router.set_fees(instant, fees);
            }
            Input::Device(device) => {
                self.needs_exchange = true;
                self.set_device_status(instant, device);
            }
            Input::Stop => {
                self.needs_exchange = true;
                self.call_engine(now, store, Engine::prepare_stop);
            }
            Input::Committed => {
                self.needs_exchange = true;
                self.is_committing = false;
                self.engine.finish_commit();
            }
            Input::Ledger(Err(error)) if self.wake_queue.is_waiting() => {
                self.wake_queue.defer_work(instant, DeferredWork::SyncFailure(error), None)
            }
            Input::Ledger(answer) => {
                self.needs_exchange = true;
                self.finish_direct_sync(now, store, answer)?;
            }
            Input::LedgerForwarded { id, result } => {
                self.needs_exchange = true;
                self.uplink.finish_forward(instant, &mut self.ledger_sync, id, result);
            }
        }
        Ok(())
    }

    /// The next thing that the driver must do.
    pub fn poll_output(
        &mut self,
        now: Now,
        store: &dyn Store,
    ) -> Result<Option<Output>, StoreError> {
        loop {
            while let Some(event) = self.transport.poll_event(&mut self.engine, now.monotonic) {
                self.needs_exchange = true;
                self.handle_transport_event(now, store, event)?;
            }
            if !std::mem::take(&mut self.needs_exchange) {
                break;
            }
            self.update_power_state(now.monotonic);
            self.run_deferred_work(now, store)?;
            self.exchange_outputs(now, store);
            if !self.needs_exchange {
                self.sleep_if_due(now.monotonic);
            }
            self.timer_deadline = self.compute_next_deadline();
        }
        Ok(self.outputs.pop().or_else(|| {
            let meshpay_mesh::Frame { link, bytes, payment_byte_count } =
                self.transport.poll_frame(now.monotonic)?;
            Some(Output::Frame { link, bytes, payment_byte_count })
        }))
    }

    /// When to give [`Input::Timeout`].
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.timer_deadline.into_iter().chain(self.get_mesh_deadline()).min()
    }

    /// The key for which the driver encrypts an [`Output::Ledger`], once the node has pinned one.
    pub fn get_ledger_key(&self) -> Option<NodeKey> {
        self.engine.get_ledger_key()
    }

    /// The mesh, for the test doubles of dishonest devices.
    #[cfg(feature = "interception")]
    pub fn get_mesh_mut(&mut self) -> &mut Mesh {
        self.transport.get_mesh_mut()
    }

    /// Returns the key of this node's ledger, and the credential that it has issued to this node.
    pub fn get_certification(&self) -> (Option<NodeKey>, Option<meshpay_protocol::Credential>) {
        self.engine.get_certification()
    }

    /// Gauges and counters, without waiting for a commit.
    pub fn get_statistics(&self) -> Statistics {
        let invalid_count = self.rejection_counts.sum_invalid()
            - self.rejection_counts.get_count(Rejection::ProtocolViolation);
        let mut statistics = Statistics {
            active_payment_count: self.engine.iter_active_payments().len(),
            known_channel_count: self.pathfinder.router.get_known_channel_count(),
            routing_state_bytes: self.pathfinder.router.get_state_size_bytes()
                + self.peers.control_sender.get_directory().get_size_bytes(),
            max_channel_bytes: self.engine.get_max_channel_bytes(),
            rejected_message_count: invalid_count + self.engine.rejected_message_count(),
            rejection_counts: self.rejection_counts,
            busy_channel_count: self.engine.count_busy_hub_channels(),
            commit_count: self.commit_count,
            uplink_message_count: self.uplink.get_message_count(),
            ..self.transport.get_statistics()
        };
        for channel in self.engine.iter_channels() {
            let is_busy = channel.phase == ChannelPhase::Resuming
                || channel.is_pending
                || !channel.locks.is_empty()
                || channel.funding.lock_count > 0;
            let is_closed = matches!(channel.phase, ChannelPhase::Closed { .. });
            statistics.channel_count += usize::from(!is_closed);
            statistics.busy_channel_count += usize::from(is_busy && !is_closed);
            statistics.open_lock_count += channel.locks.len();
        }
        statistics
    }

    fn call_engine<T>(
        &mut self,
        now: Now,
        store: &dyn Store,
        call: impl FnOnce(&mut Engine, Context<'_>) -> T,
    ) -> T {
        let context = NodeContext::new(now, store, &self.transport, &self.peers.reachability);
        let result = call(&mut self.engine, context.as_engine_context());
        self.follow_lock_offers(now.monotonic, false);
        result
    }

    /// Hastens what the engine's latest lock offers wait for. With `is_urgent`, their locks go before
    /// those of remote payments on every hop.
    fn follow_lock_offers(&mut self, now: Instant, is_urgent: bool) {
        for offer in self.engine.take_lock_offers() {
            // A lock with more time is sent to a sleeping peer, and so tests it.
            if offer.time_left <= MAX_INTERACTIVE_TIMEOUT {
                self.test_sleeping_peer(now, offer.peer);
            }
            self.transport.expedite_exchange(&mut self.engine, now, offer, is_urgent);
        }
    }

    fn get_peer_view(&self, now: Instant) -> PeerView<'_> {
        PeerView::new(now, &self.transport, &self.peers.reachability)
    }

    fn get_address_builder(&self, now: Now) -> AddressBuilder<'_> {
        let (peers, router) = (self.get_peer_view(now.monotonic), &self.pathfinder.router);
        AddressBuilder { key: self.key, kind: self.config.kind, peers, router }
    }

    fn find_proposal(&self, id: ChannelId) -> Option<ProposalView> {
        self.list_proposals().into_iter().find(|proposal| proposal.id == id)
    }

    /// Emits `output` once everything that it can reveal is durable.
    fn emit_when_durable(&mut self, output: Output) {
        self.outputs.push_when_durable(&mut self.engine, output);
    }
}
