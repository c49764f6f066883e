//! A few nodes, the messages between them, the ledger and the clock.

mod absences;
mod adversary;
mod clients;
mod closes;
mod funding_adversary;
mod gateway;
mod holdings;
mod ledger;
mod ledger_recovery;
mod network;
mod oracle;
mod outcomes;
mod payments;
mod refills;
mod reservations;
mod upgrade;

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use meshpay_base::{Instant, NodeKind, Now, Timestamp};
use meshpay_ledger::Ledger;
use meshpay_ledger::provision::{ChannelPlan, Town};
use meshpay_protocol::ledger::{AccountView, ChannelList, Signed, SyncRequest};
use meshpay_protocol::{
    Amount, ChannelView, Effect, Engine, EngineConfig, Experiments, FeePolicy, FundingLimits,
    Identity, MemoryStore, NodeKey, Store,
};

pub use self::adversary::Forgery;
use self::adversary::Knowledge;
pub use self::gateway::GatewayStep;
pub use self::oracle::Violation;
use self::payments::Observations;
pub use self::payments::{PaymentIndex, Status};
pub use self::refills::REFILL_FUNDS;
pub use self::reservations::{LIFETIME, ReservationIndex};
use crate::Packet;
use crate::cache::{Memo, Shared};
use crate::node::{Disk, Input, Node};

/// A node's position in a [`World`].
pub type NodeIndex = usize;

/// The true time at which a world starts.
pub const START: Timestamp = Timestamp(1_800_000_000);
/// The timeout of every payment and the lifetime of every invoice.
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// How long a payee keeps a lock without a secret: [`TIMEOUT`], the grace period and rounding (P11).
pub const HOLD_DURATION: Duration = Duration::from_secs(661);
/// One day.
pub const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// The longest interval between an honest node's syncs: just inside the dispute window (L2).
pub const LEDGER_SYNC_INTERVAL: Duration = Duration::from_secs(29 * DAY.as_secs());
/// The cents that each end deposits in each channel.
pub const DEPOSIT: u64 = 1000;
/// The cents that each relay keeps.
pub const FEE: u64 = 1;

/// What a [`World`] starts with.
#[derive(Clone, Debug, Default)]
pub struct Setup {
    pub channels: Vec<[NodeIndex; 2]>,
    /// Those of `channels` that are private.
    pub private_channels: Vec<[NodeIndex; 2]>,
    /// Applies to every node.
    pub experiments: Experiments,
    /// Applies to every node.
    pub funding: FundingLimits,
    /// The nodes that their channels list as phones.
    pub phones: Vec<NodeIndex>,
}

impl Setup {
    /// A channel between each of `node_count` nodes and the next.
    pub fn build_line(node_count: usize) -> Self {
        Self::build_graph(&Vec::from_iter((1..node_count).map(|index| [index - 1, index])))
    }

    /// The nodes that `channels` name.
    pub fn build_graph(channels: &[[NodeIndex; 2]]) -> Self {
        Self { channels: channels.to_vec(), ..Self::default() }
    }
}

/// The node after an input, the messages that it sent, and its other effects.
type Transition = Arc<(Shared<Node>, Vec<Packet>, Vec<Effect>)>;

type SharedView = Shared<Signed<AccountView>>;

/// What all worlds that descend from one setup have in common. It is no part of their state.
#[derive(Default)]
struct Environment {
    identities: Vec<Identity>,
    nodes: Memo<Shared<Node>>,
    ledgers: Memo<Shared<Ledger>>,
    transitions: Memo<Transition>,
    syncs: Memo<Shared<Signed<SyncRequest>>>,
    prepared_syncs: Memo<ledger::PreparedSync>,
    views: Memo<(Shared<Ledger>, Option<SharedView>)>,
    forgeries: Memo<Option<Packet>>,
    conditions: Memo<Option<meshpay_protocol::funding::OpenedCondition>>,
    claims: Memo<Arc<meshpay_protocol::funding::FundingClaim>>,
    holdings: Memo<meshpay_protocol::Holdings>,
    verdicts: Memo<Result<(), Violation>>,
}

#[derive(Clone)]
struct SharedEnvironment(Arc<Environment>);

impl Hash for SharedEnvironment {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl PartialEq for SharedEnvironment {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// A node and what the harness knows of it.
#[derive(Clone, PartialEq, Hash)]
struct Host {
    node: Shared<Node>,
    backup: Option<Shared<Disk>>,
    clock_offset_s: i64,
    has_lost_disk: bool,
    /// The node's money at the start, and all later deposits.
    funding: u64,
    /// The most cents beyond the opening's deposit that its client has asked for, on any channel.
    max_requested_refill: u64,
    /// Present once the node is dishonest.
    knowledge: Option<Shared<Knowledge>>,
}

/// The whole system. Nothing happens in it unless the caller makes it happen, and a clone is cheap.
#[derive(Clone, PartialEq, Hash)]
pub struct World {
    environment: SharedEnvironment,
    hosts: Vec<Host>,
    /// Sorted by link, and within a link in the order of sending.
    network: Vec<Packet>,
    ledger: Shared<Ledger>,
    /// What [`World::restore_ledger_backup`] restores.
    ledger_backup: Option<Shared<Ledger>>,
    /// The ledger requests in flight. Their senders no longer wait for an answer.
    delayed_syncs: Vec<Shared<Signed<SyncRequest>>>,
    held_syncs: Vec<gateway::HeldSync>,
    /// The first wrong statement that an answer from the gateway has caused.
    gateway_violation: Option<Violation>,
    elapsed: Duration,
    observations: Shared<Observations>,
}

impl World {
    /// Opens the channels of `setup`, boots the nodes and lets them resume.
    pub fn new(setup: &Setup) -> Self {
        let node_count = setup.channels.iter().flatten().max().map_or(0, |index| index + 1);
        let create_identity = |index| Identity::from_seed(&[index as u8; 32]);
        let identities: Vec<_> = (0..node_count).map(create_identity).collect();
        let deposits = [Amount(DEPOSIT); 2];
        let get_kind =
            |node| if setup.phones.contains(&node) { NodeKind::Phone } else { NodeKind::Kiosk };
        let town = Town {
            nodes: identities.iter().cloned().zip((0..).map(get_kind)).collect(),
            channels: setup
                .channels
                .iter()
                .map(|&nodes| ChannelPlan {
                    nodes,
                    deposits,
                    is_private: setup.private_channels.contains(&nodes),
                })
                .collect(),
        };
        let mut ledger = Ledger::new(create_identity(255));
        ledger.set_experiments(setup.experiments.clone());
        let lists = town.provision(&mut ledger, START).unwrap();
        let config = EngineConfig {
            slot_count: meshpay_protocol::limits::MAX_LOCK_COUNT,
            funding: setup.funding,
            kind: NodeKind::Kiosk,
            fees: FeePolicy { base_cents: FEE, rate_ppm: 0 },
            grace_period: None,
            record_history: false,
            experiments: setup.experiments.clone(),
        };
        let now = Now { monotonic: Instant(0), wall: START };
        let hosts = identities.iter().zip(lists).map(|(identity, list)| {
            let funding = DEPOSIT * list.channels.len() as u64;
            let disk = Disk { store: MemoryStore::default(), list };
            let node = Shared::new(Node::boot(now, identity.clone(), config.clone(), disk, 0));
            Host {
                node,
                backup: None,
                clock_offset_s: 0,
                has_lost_disk: false,
                funding,
                max_requested_refill: 0,
                knowledge: None,
            }
        });
        let mut world = Self {
            hosts: hosts.collect(),
            environment: SharedEnvironment(Arc::new(Environment {
                identities,
                ..Environment::default()
            })),
            network: Vec::new(),
            ledger: Shared::new(ledger),
            ledger_backup: None,
            delayed_syncs: Vec::new(),
            held_syncs: Vec::new(),
            gateway_violation: None,
            elapsed: Duration::ZERO,
            observations: Shared::new(Observations::default()),
        };
        world.advance_time(Duration::ZERO);
        world.deliver_all();
        world
    }

    /// A copy that shares no memoized transitions, so that they are freed with it.
    pub(crate) fn clone_with_empty_cache(&self) -> Self {
        let identities = self.environment.0.identities.clone();
        let environment = Arc::new(Environment { identities, ..Environment::default() });
        Self { environment: SharedEnvironment(environment), ..self.clone() }
    }

    /// All node indices.
    pub fn iter_nodes(&self) -> std::ops::Range<NodeIndex> {
        0..self.hosts.len()
    }

    /// The key pair of `node`.
    pub fn get_identity(&self, node: NodeIndex) -> &Identity {
        &self.environment.0.identities[node]
    }

    /// The engine of the current boot of `node`.
    pub fn get_engine(&self, node: NodeIndex) -> &Engine {
        &self.hosts[node].node.engine
    }

    /// The newest channel with `peer` as `node` sees it.
    #[track_caller]
    pub fn get_channel(&self, node: NodeIndex, peer: NodeIndex) -> ChannelView {
        self.get_engine(node).get_channel_with(self.get_identity(peer).address()).unwrap()
    }

    /// The wallet history of `node`, newest first.
    pub fn list_activities(&self, node: NodeIndex) -> Vec<meshpay_protocol::Activity> {
        let entries = Engine::list_history(&self.hosts[node].node.disk.store, None, usize::MAX);
        entries.unwrap().into_iter().map(|entry| entry.activity).collect()
    }

    /// The true time.
    pub fn get_time(&self) -> Timestamp {
        START + self.elapsed
    }

    /// Advances every clock, and fires the nodes' timers.
    pub fn advance_time(&mut self, duration: Duration) {
        self.elapsed += duration;
        for node in self.iter_nodes() {
            self.apply_input(node, Input::Timeout);
        }
    }

    /// Makes the wall clock of `node` differ from the true time by `offset_s`.
    pub fn set_clock_offset(&mut self, node: NodeIndex, offset_s: i64) {
        self.hosts[node].clock_offset_s = offset_s;
        self.apply_input(node, Input::Timeout);
    }

    /// While `is_stalled`, a commit of `node` does not finish, and a boot loses it.
    pub fn set_stalled(&mut self, node: NodeIndex, is_stalled: bool) {
        self.apply_input(node, Input::SetStalled(is_stalled));
    }

    /// Sets whether `node` expects its peers to answer within seconds, as it does after a boot.
    pub fn set_reachable(&mut self, node: NodeIndex, is_reachable: bool) {
        self.apply_input(node, Input::SetReachable(is_reachable));
    }

    /// Makes the messages of every node count as carried.
    pub fn set_all_unreachable(&mut self) {
        self.iter_nodes().for_each(|node| self.set_reachable(node, false));
    }

    /// Whether the disk of `node` is stalled.
    pub fn is_stalled(&self, node: NodeIndex) -> bool {
        self.hosts[node].node.is_stalled
    }

    /// Cuts the power of `node` and boots it.
    pub fn reboot(&mut self, node: NodeIndex) {
        self.apply_input(node, Input::Boot(self.hosts[node].node.disk.clone()));
    }

    /// Stops `node` in order, and boots it.
    pub fn restart(&mut self, node: NodeIndex) {
        self.apply_input(node, Input::PrepareStop);
        self.reboot(node);
    }

    /// Reboots `node` with `defect`, which it keeps from then on.
    pub fn reboot_with_defect(&mut self, node: NodeIndex, defect: meshpay_protocol::Defect) {
        self.hosts[node].node.edit(|it| it.config.experiments = Experiments::from_defect(defect));
        self.reboot(node);
    }

    /// Calls `run` while all nodes open and draw on reservations as release 0.4 did. Each node then reboots
    /// with its earlier configuration, and all messages are lost.
    pub fn run_before_upgrade(&mut self, run: impl FnOnce(&mut Self)) {
        let saved =
            Vec::from_iter(self.hosts.iter().map(|host| host.node.config.experiments.clone()));
        for node in self.iter_nodes() {
            self.reboot_with_defect(node, meshpay_protocol::Defect::LegacyReservations);
        }
        self.deliver_all();
        run(self);
        for (node, experiments) in saved.into_iter().enumerate() {
            self.hosts[node].node.edit(|it| it.config.experiments = experiments);
            self.reboot(node);
        }
        self.drop_packets();
    }

    /// The effects of a boot of `node` that records its history. The world does not change.
    pub fn list_boot_effects(&self, node: NodeIndex) -> Vec<meshpay_protocol::Effect> {
        let mut copy = Node::clone(&self.hosts[node].node);
        copy.config.record_history = true;
        let now = Now { monotonic: Instant(0), wall: self.get_time() };
        copy.handle_input(now, Input::Boot(copy.disk.clone()))
    }

    /// Copies the store and the channel list of `node`.
    pub fn back_up(&mut self, node: NodeIndex) {
        self.hosts[node].backup = Some(Shared::new(self.hosts[node].node.disk.clone()));
    }

    /// Whether [`back_up`](Self::back_up) was called for `node`.
    pub fn has_backup(&self, node: NodeIndex) -> bool {
        self.hosts[node].backup.is_some()
    }

    /// Boots `node` from the store and the channel list of its backup.
    pub fn restore(&mut self, node: NodeIndex) {
        self.restore_from(node, &self.clone());
    }

    /// Boots `node` from the backup that it has in `earlier`, a past state of this world.
    pub fn restore_from(&mut self, node: NodeIndex, earlier: &Self) {
        let backup = earlier.hosts[node].backup.as_ref().expect("the node has a backup");
        self.replace_disk(node, Disk::clone(backup));
    }

    /// As [`restore`](Self::restore), but from copied files, which the host tells from a disk image.
    pub fn restore_files(&mut self, node: NodeIndex) {
        let host = &self.hosts[node];
        let mut disk = Disk::clone(host.backup.as_ref().expect("the node has a backup"));
        (disk.list.is_restored, disk.list.copy_nonce) = (true, host.node.boot_count.into());
        let mut batch = meshpay_protocol::WriteBatch::default();
        batch.mark_store_as_copy();
        disk.store.apply(&batch);
        self.replace_disk(node, disk);
    }

    /// As [`restore_files`](Self::restore_files) under release 0.5, which marked only the channel list.
    pub fn restore_files_before_upgrade(&mut self, node: NodeIndex) {
        let host = &self.hosts[node];
        let mut disk = Disk::clone(host.backup.as_ref().expect("the node has a backup"));
        (disk.list.is_restored, disk.list.copy_nonce) = (true, host.node.boot_count.into());
        self.replace_disk(node, disk);
    }

    /// Reboots `node` with other limits for funding locks.
    pub fn set_funding_limits(&mut self, node: NodeIndex, limits: FundingLimits) {
        self.hosts[node].node.edit(|node| node.config.funding = limits);
        self.reboot(node);
    }

    /// Boots `node` from the store of its backup and its current channel list.
    pub fn restore_store(&mut self, node: NodeIndex) {
        let store = self.hosts[node].backup.as_ref().expect("the node has a backup").store.clone();
        self.replace_disk(node, Disk { store, list: self.hosts[node].node.disk.list.clone() });
    }

    /// Boots `node` from its current store and the channel list of its backup.
    pub fn restore_channel_list(&mut self, node: NodeIndex) {
        let list = self.hosts[node].backup.as_ref().expect("the node has a backup").list.clone();
        self.replace_disk(node, Disk { store: self.hosts[node].node.disk.store.clone(), list });
    }

    /// Boots `node` with an empty store and its current channel list.
    pub fn wipe(&mut self, node: NodeIndex) {
        let list = self.hosts[node].node.disk.list.clone();
        self.replace_disk(node, Disk { store: MemoryStore::default(), list });
    }

    /// Boots `node` from its key alone, as after `restore`, beside every other node.
    pub fn restore_key(&mut self, node: NodeIndex) {
        let list = ChannelList { is_restored: true, ..ChannelList::default() };
        self.replace_disk(node, Disk { store: MemoryStore::default(), list });
        self.query_neighbors(node);
    }

    /// Makes `node`, if it is restored, ask each node that it has no channel with.
    fn query_neighbors(&mut self, node: NodeIndex) {
        for peer in self.iter_nodes().filter(|peer| *peer != node) {
            let (engine, address) = (self.get_engine(node), self.get_identity(peer).address());
            if engine.is_restored() && engine.get_peer_key(address).is_none() {
                self.apply_input(node, Input::QueryChannel(address));
            }
        }
    }

    /// The number of records in the store of `node`.
    pub fn count_records(&self, node: NodeIndex) -> usize {
        self.hosts[node].node.disk.store.scan_backward(&[], &[u8::MAX], usize::MAX).unwrap().len()
    }

    fn replace_disk(&mut self, node: NodeIndex, disk: Disk) {
        self.hosts[node].has_lost_disk = true;
        self.apply_input(node, Input::Boot(disk));
    }

    fn find_node(&self, key: &NodeKey) -> NodeIndex {
        self.iter_nodes().find(|node| self.get_identity(*node).key() == *key).unwrap()
    }

    fn read_clocks(&self, node: NodeIndex) -> Now {
        let wall_s = self.get_time().0.saturating_add_signed(self.hosts[node].clock_offset_s);
        Now { monotonic: Instant(0) + self.elapsed, wall: Timestamp(wall_s) }
    }

    fn apply_input(&mut self, node: NodeIndex, input: Input) {
        let (next, packets, effects) = &*self.compute_transition(node, input);
        self.hosts[node].node = next.clone();
        for packet in packets {
            self.send(packet.clone());
        }
        for effect in effects {
            self.observe_effect(node, effect);
        }
        self.observe_denials(node);
        self.share_evidence(packets);
    }

    /// What `node` would do with `input`.
    fn compute_transition(&self, node: NodeIndex, input: Input) -> Transition {
        let (environment, now) = (&self.environment.0, self.read_clocks(node));
        let current = &self.hosts[node].node;
        environment.transitions.get_or_compute(&(current, now, &input), || {
            let mut next = Node::clone(current);
            let (mut packets, mut effects) = (Vec::new(), Vec::new());
            for effect in next.handle_input(now, input.clone()) {
                match effect {
                    Effect::Send(outgoing) => {
                        let is_receiver = |each: &Identity| each.address() == outgoing.receiver;
                        let receiver = environment.identities.iter().position(is_receiver);
                        packets.extend(receiver.map(|receiver| Packet {
                            sender: node,
                            receiver,
                            nonce: next.engine.boot_nonce(),
                            message: Shared::new(outgoing.message),
                        }));
                    }
                    Effect::Payment(_)
                    | Effect::Received(_)
                    | Effect::Invoice(_)
                    | Effect::AttemptFailed { .. } => {
                        effects.push(effect);
                    }
                    _ => {}
                }
            }
            Arc::new((environment.nodes.intern(next), packets, effects))
        })
    }
}

impl std::fmt::Debug for World {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        writeln!(formatter, "in flight: {:?}", self.network)?;
        for (index, payment) in self.observations.payments.iter().enumerate() {
            let payments::ObservedPayment { payer, payee, order, shown, causes, .. } = payment;
            let (status, sale_count) = (self.get_status(index), self.count_sales(index));
            writeln!(
                formatter,
                "{payer} pays {payee} {}: {status:?}, shown {shown:?}, {sale_count} sold, {causes:?}",
                order.amount
            )?;
        }
        for node in self.iter_nodes() {
            let engine = self.get_engine(node);
            for view in engine.iter_reservations().chain(engine.iter_incoming_reservations()) {
                let (peer, phase) = (self.find_node(&view.peer), view.phase);
                writeln!(formatter, "{node}~{peer}: {phase:?} {} of {}", view.redeemed, view.paid)?;
            }
            for peer in self.iter_nodes() {
                if let Some((_, state)) = self.find_hub_channel(node, peer) {
                    let locks = state.sides.iter().flat_map(|side| side.iter_open_locks());
                    let balances = state.sides.each_ref().map(|side| side.balance.0);
                    writeln!(
                        formatter,
                        "{node}={peer}: v{} {balances:?}, {} open",
                        state.version,
                        locks.count()
                    )?;
                }
            }
            for channel in self.get_engine(node).iter_channels() {
                let ChannelView { phase, version, own_balance, locks, .. } = &channel;
                let peer = self.find_node(&channel.peer);
                let waits = Vec::from_iter(locks.iter().map(|lock| (lock.is_outgoing, lock.wait)));
                let funding_count = channel.funding.lock_count;
                write!(formatter, "{node}-{peer}: {phase:?} v{version} {own_balance} {waits:?}")?;
                writeln!(formatter, " and {funding_count} funding locks")?;
            }
        }
        Ok(())
    }
}
