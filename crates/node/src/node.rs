//! The state machine that joins the protocol engine, the router and the mesh.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId, Now};
use meshpay_mesh::{Mesh, MeshConfig, PathEstimate};
use meshpay_protocol::codec::hash;
use meshpay_protocol::ledger::ChannelList;
use meshpay_protocol::limits::MAX_HOP_COUNT;
use meshpay_protocol::{
    ChannelPhase, Context, Effect, Engine, EngineConfig, Identity, NodeKey, Outgoing, Payment,
    Store, StoreError, Topic,
};
use meshpay_routing::{Router, RouterConfig};

use crate::admission::Policy;
use crate::api::{ApiError, Response, Statistics, WalletEvent};
use crate::challenge_limit::ChallengeLimit;
use crate::config::NodeConfig;
use crate::delayed_ack::DelayedAcks;
use crate::io::{Input, Output};
use crate::pathfinding::{MeshRadio, Pathfinder, Step};
use crate::retransmit::{Path, Retransmitter};
use crate::transport::{Received, Transport, decode_locator};
use crate::visits::Visits;
use crate::waiters::Waiters;

/// One boot of one node.
///
/// Give it inputs, then call [`poll_output`](Self::poll_output) until it returns `None`, then wait
/// for the next input or for [`get_next_deadline`](Self::get_next_deadline). Inputs given before a
/// poll share one signature per channel and one commit. After a [`StoreError`] the node must be
/// dropped.
pub struct Node {
    pub(crate) config: NodeConfig,
    pub(crate) key: NodeKey,
    pub(crate) engine: Engine,
    pub(crate) mesh: Mesh,
    pub(crate) pathfinder: Pathfinder,
    pub(crate) transport: Transport,
    pub(crate) waiters: Waiters,
    pub(crate) visits: Visits,
    retransmitter: Retransmitter,
    delayed_acks: DelayedAcks,
    challenge_limit: ChallengeLimit,
    links: BTreeSet<LinkId>,
    outputs: VecDeque<Output>,
    /// The outputs that wait for the engine's barriers, which come in the same order.
    held_outputs: VecDeque<Output>,
    /// Whether an input arrived since the components last exchanged their outputs.
    needs_exchange: bool,
    /// The next deadline of everything but the mesh. Most inputs are frames to relay, which leave
    /// it as it is.
    payment_deadline: Option<Instant>,
    counters: Statistics,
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
        let mesh_config = MeshConfig { address, kind, options: config.mesh.clone() };
        let mesh = Mesh::new(mesh_config, derive_seed("mesh"), now.monotonic);
        let max_hop_count = config.max_hop_count.min(MAX_HOP_COUNT) as u8;
        let router_config =
            RouterConfig { address, kind, max_hop_count, options: config.routing.clone() };
        let router = Router::new(router_config, derive_seed("router"), now.monotonic);
        let engine_config = EngineConfig {
            kind,
            fees: config.fees,
            slot_count: config.slot_count,
            record_history: config.record_history,
            experiments: config.experiments.clone(),
        };
        let admission = &Policy { options: &config.admission, mesh: &mesh, now: now.monotonic };
        let context = Context { now, store, admission };
        let engine = Engine::boot(
            context,
            engine_config,
            identity.clone(),
            channel_list,
            derive_seed("engine"),
        )?;
        Ok(Self {
            key,
            transport: Transport::new(identity, engine.boot_nonce()),
            engine,
            mesh,
            pathfinder: Pathfinder::new(router, config.fees),
            waiters: Waiters::default(),
            visits: Visits::new(now.monotonic),
            retransmitter: Retransmitter::default(),
            delayed_acks: DelayedAcks::new(Duration::from_millis(config.ack_delay_ms)),
            challenge_limit: ChallengeLimit::default(),
            links: BTreeSet::new(),
            outputs: VecDeque::new(),
            held_outputs: VecDeque::new(),
            needs_exchange: true,
            payment_deadline: Some(now.monotonic),
            counters: Statistics::default(),
            config,
        })
    }

    /// Applies one input.
    pub fn handle_input(
        &mut self,
        now: Now,
        input: Input,
        store: &dyn Store,
    ) -> Result<(), StoreError> {
        let instant = now.monotonic;
        match input {
            Input::LinkUp { link, kind, mtu_bytes } => {
                self.links.insert(link);
                self.mesh.handle_link_up(instant, link, kind, mtu_bytes);
            }
            Input::LinkDown { link } => {
                self.links.remove(&link);
                self.mesh.handle_link_down(instant, link);
            }
            Input::Frame { link, bytes } => self.mesh.handle_frame(instant, link, &bytes),
            Input::LinkDrained { link, frame_count } => {
                self.mesh.handle_link_drained(instant, link, frame_count)
            }
            Input::Timeout => self.handle_timeout(now, store)?,
            Input::Request { id, request } => {
                self.needs_exchange = true;
                self.handle_request(now, store, id, request)?;
            }
            Input::Committed => {
                self.needs_exchange = true;
                self.engine.finish_commit();
            }
            Input::Ledger(answer) => {
                self.needs_exchange = true;
                self.finish_visit(now, store, answer)?;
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
            while let Some(event) = self.mesh.poll_event() {
                self.needs_exchange = true;
                self.handle_mesh_event(now, store, event)?;
            }
            if !std::mem::take(&mut self.needs_exchange) {
                break;
            }
            self.exchange_outputs(now, store);
            self.payment_deadline = self.compute_payment_deadline();
        }
        Ok(self.outputs.pop_front().or_else(|| {
            let meshpay_mesh::Frame { link, bytes, payment_byte_count } =
                self.mesh.poll_frame(now.monotonic)?;
            Some(Output::Frame { link, bytes, payment_byte_count })
        }))
    }

    /// When to give [`Input::Timeout`].
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.payment_deadline.into_iter().chain(self.mesh.get_next_deadline()).min()
    }

    /// Gauges and counters, without waiting for a commit.
    pub fn get_statistics(&self) -> Statistics {
        let mut statistics = Statistics {
            link_count: self.links.len(),
            active_payment_count: self.engine.iter_active_payments().len(),
            known_channel_count: self.pathfinder.router.get_known_channel_count(),
            resolve_wait_frame_count: self.mesh.get_statistics().max_resolve_wait_frame_count,
            mesh_state_bytes: self.mesh.get_state_size_bytes(),
            routing_state_bytes: self.pathfinder.router.get_state_size_bytes(),
            max_channel_bytes: self.engine.get_max_channel_bytes(),
            rejected_message_count: self.counters.rejected_message_count
                + self.engine.rejected_message_count(),
            ..self.counters
        };
        for channel in self.engine.iter_channels() {
            let is_busy = channel.phase == ChannelPhase::Resuming
                || channel.is_pending
                || !channel.locks.is_empty();
            let is_closed = matches!(channel.phase, ChannelPhase::Closed { .. });
            statistics.channel_count += usize::from(!is_closed);
            statistics.busy_channel_count += usize::from(is_busy && !is_closed);
            statistics.open_lock_count += channel.locks.len();
        }
        statistics
    }

    fn compute_payment_deadline(&self) -> Option<Instant> {
        let deadlines = [
            self.engine.get_next_deadline(),
            self.pathfinder.router.get_next_deadline(),
            self.retransmitter.get_next_deadline(),
            self.delayed_acks.get_next_deadline(),
            self.waiters.get_next_deadline(),
            self.visits.get_next_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub(crate) fn call_engine<T>(
        &mut self,
        now: Now,
        store: &dyn Store,
        call: impl FnOnce(&mut Engine, Context<'_>) -> T,
    ) -> T {
        let admission =
            &Policy { options: &self.config.admission, mesh: &self.mesh, now: now.monotonic };
        call(&mut self.engine, Context { now, store, admission })
    }

    /// Emits `output` once everything that it can reveal is durable.
    pub(crate) fn emit_when_durable(&mut self, output: Output) {
        self.held_outputs.push_back(output);
        self.engine.add_barrier();
    }

    fn handle_timeout(&mut self, now: Now, store: &dyn Store) -> Result<(), StoreError> {
        let instant = now.monotonic;
        let is_due =
            |deadline: Option<Instant>| deadline.is_some_and(|deadline| deadline <= instant);
        if is_due(self.mesh.get_next_deadline()) {
            self.mesh.handle_timeout(instant);
        }
        if !is_due(self.payment_deadline) {
            return Ok(());
        }
        self.needs_exchange = true;
        if is_due(self.pathfinder.router.get_next_deadline()) {
            if self.config.kind == meshpay_base::NodeKind::Kiosk {
                self.mesh
                    .set_town_kiosk_count(instant, self.pathfinder.router.count_known_kiosks());
            }
            self.pathfinder
                .router
                .handle_timeout(instant, &MeshRadio { mesh: &self.mesh, now: instant });
            self.run_pathfinder(now, store);
        }
        self.call_engine(now, store, |engine, context| engine.handle_timeout(context));
        while let Some(outgoing) = self.delayed_acks.poll_expired(instant) {
            self.send(instant, &outgoing);
        }
        while let Some(topic) = self.retransmitter.poll_expired(instant) {
            if !self.engine.retransmit(topic) {
                self.retransmitter.cancel(topic);
            }
        }
        while let Some((id, payment_id)) = self.waiters.poll_expired(instant) {
            let payment = self.engine.get_payment(store, payment_id)?.map(Box::new);
            let result = payment.map(Response::Payment).ok_or(ApiError::UnknownPayment(payment_id));
            self.emit_when_durable(Output::Reply { id, result });
        }
        Ok(())
    }

    fn handle_mesh_event(
        &mut self,
        now: Now,
        store: &dyn Store,
        event: meshpay_mesh::Event,
    ) -> Result<(), StoreError> {
        let instant = now.monotonic;
        match event {
            meshpay_mesh::Event::Delivered { source, payload, is_detoured } => {
                self.handle_payload(now, store, source, &payload, is_detoured)?;
            }
            meshpay_mesh::Event::Reachable(address) => {
                let is_neighbor = matches!(
                    self.mesh.estimate_path(instant, address, None),
                    PathEstimate::Live { hop_count: 0 | 1, .. }
                );
                self.retransmitter.handle_reachable(instant, address, is_neighbor)
            }
            meshpay_mesh::Event::Undeliverable { destination, .. } => {
                let path = Path::estimate(&self.mesh, instant, destination, None);
                self.retransmitter.handle_undeliverable(destination, path)
            }
        }
        Ok(())
    }

    fn handle_payload(
        &mut self,
        now: Now,
        store: &dyn Store,
        source: Address,
        payload: &[u8],
        is_detoured: bool,
    ) -> Result<(), StoreError> {
        let instant = now.monotonic;
        let peer_key = self.engine.get_peer_key(source);
        let session = self.engine.get_peer_session(source);
        let is_valid = match self.transport.unpack(instant, source, peer_key, session, payload) {
            Some(Received::Protocol { message, .. })
                if is_detoured
                    && !self.challenge_limit.admit_detoured(instant, &message, session) =>
            {
                false
            }
            Some(Received::Protocol { sender, boot_nonce, message }) => {
                if peer_key == Some(sender) {
                    self.delayed_acks.handle_received(instant, source, &message);
                }
                self.call_engine(now, store, |engine, context| {
                    engine.handle_message(context, sender, boot_nonce, message)
                })?;
                true
            }
            Some(Received::Routing(body)) => {
                let radio = MeshRadio { mesh: &self.mesh, now: instant };
                self.pathfinder.router.handle_message(instant, source, body, &radio).is_ok()
            }
            Some(Received::Duplicate) => true,
            None => false,
        };
        self.counters.rejected_message_count += u64::from(!is_valid);
        Ok(())
    }

    /// Passes outputs between the components, and starts a commit. It sets `needs_exchange` again
    /// if an effect may have caused more work.
    fn exchange_outputs(&mut self, now: Now, store: &dyn Store) {
        self.handle_effects(now, store);
        self.run_pathfinder(now, store);
        self.start_due_visit(now.monotonic);
        if let Some(batch) =
            self.call_engine(now, store, |engine, context| engine.begin_commit(context))
        {
            self.counters.commit_count += 1;
            self.outputs.push_back(Output::Commit(batch));
        }
        self.needs_exchange = self.handle_effects(now, store);
    }

    fn run_pathfinder(&mut self, now: Now, store: &dyn Store) {
        while let Some(step) =
            self.pathfinder.poll_step(&MeshRadio { mesh: &self.mesh, now: now.monotonic })
        {
            self.take_step(now, store, step);
        }
    }

    fn take_step(&mut self, now: Now, store: &dyn Store, step: Step) {
        match step {
            Step::Attempt(id, hops) => self.call_engine(now, store, |engine, context| {
                engine.start_attempt(context, id, &hops)
            }),
            Step::GiveUp(id, reason) => {
                self.call_engine(now, store, |engine, context| engine.give_up(context, id, reason))
            }
            Step::AnnounceLocation => self.mesh.announce_location(now.monotonic),
            Step::Send(message) => self.mesh.send(now.monotonic, message),
        }
    }

    /// Returns whether there was any effect.
    fn handle_effects(&mut self, now: Now, store: &dyn Store) -> bool {
        let (instant, mut has_effect) = (now.monotonic, false);
        while let Some(effect) = self.engine.poll_effect() {
            has_effect = true;
            match effect {
                Effect::Send(outgoing) => {
                    if let Some(outgoing) = self.delayed_acks.filter_outgoing(instant, outgoing) {
                        self.send(instant, &outgoing);
                    }
                }
                Effect::Payment(payment) => self.announce_payment(instant, payment),
                Effect::AttemptFailed { id, route, hop_index, cause } => {
                    let radio = MeshRadio { mesh: &self.mesh, now: instant };
                    if let Some(step) = self.pathfinder.handle_attempt_failed(
                        &radio,
                        id,
                        (&route, hop_index),
                        cause,
                    ) {
                        self.take_step(now, store, step);
                    }
                }
                Effect::Received(receipt) => {
                    self.outputs.push_back(Output::Wallet(WalletEvent::Received(receipt)))
                }
                Effect::ChannelChanged(peer) => self.announce_channel(instant, peer),
                Effect::PeerResumed(peer) => {
                    self.pathfinder.router.handle_peer_restarted(instant, peer)
                }
                Effect::LedgerVisitNeeded => self.visits.request_visit(instant),
                Effect::Barrier => self.outputs.extend(self.held_outputs.pop_front()),
                Effect::History(event) => self.outputs.push_back(Output::History(*event)),
            }
        }
        has_effect
    }

    fn send(&mut self, now: Instant, outgoing: &Outgoing) {
        if !self.challenge_limit.admit(now, outgoing) {
            return;
        }
        let receiver = outgoing.receiver;
        let retry_count = outgoing.topic.map_or(0, |topic| {
            let path = Path::estimate(&self.mesh, now, receiver, decode_locator(&outgoing.locator));
            self.retransmitter.handle_send(now, topic, receiver, path)
        });
        if let (Some(Topic::Payment(_) | Topic::Accept(_)), Some(key)) =
            (outgoing.topic, outgoing.receiver_key)
        {
            self.transport.remember_key(receiver, key);
        }
        if let Some(message) = self.transport.pack(outgoing, retry_count) {
            self.counters.payment_message_count += 1;
            self.counters.payment_message_bytes += message.payload.len() as u64;
            self.mesh.send(now, message);
        }
    }

    fn announce_payment(&mut self, now: Instant, payment: Box<Payment>) {
        self.pathfinder.handle_status(now, &payment);
        self.outputs.push_back(Output::Wallet(WalletEvent::Payment(payment.clone())));
        for id in self.waiters.take_satisfied(&payment) {
            self.outputs
                .push_back(Output::Reply { id, result: Ok(Response::Payment(payment.clone())) });
        }
    }

    fn announce_channel(&mut self, now: Instant, peer: Address) {
        let Some(channel) = self.engine.get_channel_with(peer) else { return };
        match channel.phase {
            ChannelPhase::Disputed { .. } | ChannelPhase::Closed { .. } => {
                self.mesh.remove_peer(peer)
            }
            _ => self.mesh.add_peer(peer, channel.peer_kind),
        }
        self.pathfinder.update_channel(now, peer, &channel);
    }
}
