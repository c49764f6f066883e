//! One LDK node, built on the `lightning` crate's production API. It does no I/O: the simulator
//! and the node benchmark both move its bytes and sync its writes.

mod payments;
mod services;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use anyhow::{Context, anyhow};
use bitcoin::Network;
use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::PublicKey;
use lightning::chain::chainmonitor::ChainMonitor;
use lightning::chain::channelmonitor::ChannelMonitor;
use lightning::chain::{BlockLocator, Filter};
use lightning::ln::channel_state::ChannelDetails;
use lightning::ln::channelmanager::{ChainParameters, ChannelManager, ChannelManagerReadArgs};
use lightning::ln::peer_handler::{IgnoringMessageHandler, PeerManager, SocketDescriptor};
use lightning::onion_message::messenger::NullMessageRouter;
use lightning::sign::{EntropySource, InMemorySigner, KeysManager, NodeSigner, Recipient};
use lightning::util::config::{HTLCInterceptionFlags, MaxDustHTLCExposure, UserConfig};
use lightning::util::ser::{ReadableArgs, Writeable};
use meshpay_scenario::{FeeSettings, NodeId};

pub use self::payments::{Attempt, AttemptId, Hop, Invoice, Outcome};
use self::services::{Offline, Socket, SuppliedRouter, WriteQueue};
pub use self::services::{SocketOutput, WriteBatch, lock_mutex};

/// One cent is 10 satoshis, so an HTLC of 36 cents or more is enforceable on the chain.
pub const MSAT_PER_CENT: u64 = 10_000;
/// The least value of a channel with an output above the dust limit, whatever its balances.
const MIN_CHANNEL_SAT: u64 = 1000;
/// The protocol's limit for channels with zero-fee commitments.
pub const MAX_HTLC_COUNT: u16 = 114;

type Keys = Arc<KeysManager>;
type Monitors = ChainMonitor<
    InMemorySigner,
    Arc<dyn Filter + Send + Sync>,
    Offline,
    Offline,
    Offline,
    Arc<WriteQueue>,
    Keys,
>;
type Manager = ChannelManager<
    Arc<Monitors>,
    Offline,
    Keys,
    Keys,
    Keys,
    Offline,
    Arc<SuppliedRouter>,
    NullMessageRouter,
    Offline,
>;
type Ignored = IgnoringMessageHandler;
type Peers = PeerManager<Socket, Arc<Manager>, Ignored, Ignored, Offline, Ignored, Keys, Ignored>;

/// What a node knows at every boot.
#[derive(Clone)]
pub struct NodeSetup {
    /// The secret from which all its keys derive.
    pub seed: [u8; 32],
    /// The keys of its channel peers.
    pub peer_keys: BTreeMap<NodeId, PublicKey>,
    /// What it charges as a relay.
    pub fees: FeeSettings,
    /// Whether [`Node::process_events`] asks its caller before it forwards an HTLC.
    pub intercepts_forwards: bool,
}

/// The serialized state of a node.
pub struct Snapshot {
    manager: Vec<u8>,
    monitors: Vec<Vec<u8>>,
}

/// One boot of one LDK node. Several threads may call it at once.
pub struct Node {
    peer_keys: BTreeMap<NodeId, PublicKey>,
    keys: Keys,
    monitors: Arc<Monitors>,
    manager: Arc<Manager>,
    peers: Peers,
    router: Arc<SuppliedRouter>,
    writes: Arc<WriteQueue>,
    socket_output: Arc<Mutex<SocketOutput>>,
}

/// Returns 32 reproducible bytes for `purpose` and `numbers`.
pub fn derive_seed(purpose: &str, numbers: &[u64]) -> [u8; 32] {
    sha256::Hash::hash(format!("{purpose}{numbers:?}").as_bytes()).to_byte_array()
}

/// Returns the public key of the node with `seed`.
pub fn derive_node_key(seed: &[u8; 32]) -> PublicKey {
    let keys = KeysManager::new(seed, 0, 0, false);
    keys.get_node_id(Recipient::Node).expect("a KeysManager has a node key")
}

/// Removes every limit that would keep a payment from using a channel's whole balance.
fn build_config(setup: &NodeSetup) -> UserConfig {
    let mut config = UserConfig { accept_forwards_to_priv_channels: true, ..UserConfig::default() };
    if setup.intercepts_forwards {
        config.htlc_interception_flags = HTLCInterceptionFlags::ToOnlinePrivateChannels as u8;
    }
    config.channel_handshake_config.negotiate_anchor_zero_fee_commitments = true;
    config.channel_handshake_config.our_max_accepted_htlcs = MAX_HTLC_COUNT;
    let channel = &mut config.channel_config;
    channel.max_dust_htlc_exposure = MaxDustHTLCExposure::FixedLimitMsat(u64::MAX / 4);
    // LDK refuses a forward that pays less than this, and the payer pays the scenario's fee, which
    // is rounded down to cents. So only the base fee is enforced.
    channel.forwarding_fee_base_msat =
        u32::try_from(setup.fees.base_cents * MSAT_PER_CENT).unwrap_or(u32::MAX);
    config
}

impl Node {
    /// Starts a node from `snapshot`, or with no channels. `boot_count` must differ between boots.
    pub fn boot(
        setup: &NodeSetup,
        boot_count: u32,
        snapshot: Option<&Snapshot>,
    ) -> anyhow::Result<Self> {
        let keys = Arc::new(KeysManager::new(&setup.seed, boot_count.into(), 0, false));
        let (writes, router) = (Arc::<WriteQueue>::default(), Arc::<SuppliedRouter>::default());
        let monitors = Arc::new(Monitors::new(
            None,
            Offline,
            Offline,
            Offline,
            Arc::clone(&writes),
            Arc::clone(&keys),
            keys.get_peer_storage_key(),
            false,
        ));
        let config = build_config(setup);
        let manager = Arc::new(match snapshot {
            Some(snapshot) => load_manager(snapshot, &keys, &monitors, &router, config)?,
            None => create_manager(&keys, &monitors, &router, config),
        });
        let peers = PeerManager::new_channel_only(
            Arc::clone(&manager),
            Ignored {},
            boot_count,
            &keys.get_secure_random_bytes(),
            Offline,
            Arc::clone(&keys),
            Ignored {},
        );
        let (peer_keys, socket_output) = (setup.peer_keys.clone(), Arc::default());
        Ok(Self { peer_keys, keys, monitors, manager, peers, router, writes, socket_output })
    }

    /// Serializes the whole node, its unsynced writes included.
    pub fn take_snapshot(&self) -> Snapshot {
        let channels = self.monitors.list_monitors().into_iter();
        let monitors = channels.flat_map(|channel| self.monitors.get_monitor(channel));
        Snapshot {
            manager: self.manager.encode(),
            monitors: monitors.map(|monitor| monitor.encode()).collect(),
        }
    }

    /// Serializes the channel manager if it changed since the last call.
    pub fn encode_changed_manager(&self) -> Option<Vec<u8>> {
        self.manager.get_and_clear_needs_persistence().then(|| self.manager.encode())
    }

    /// Replaces the connection to `peer`. The initiator starts the handshake.
    pub fn open_connection(&self, peer: NodeId, is_initiator: bool) -> anyhow::Result<()> {
        let mut socket = self.create_socket(peer);
        self.peers.socket_disconnected(&socket);
        let mut output = lock_mutex(&self.socket_output);
        output.bytes.remove(&peer);
        output.closed_peers.remove(&peer);
        drop(output);
        let first_act = if is_initiator {
            self.peers.new_outbound_connection(self.peer_keys[&peer], socket.clone(), None)
        } else {
            self.peers.new_inbound_connection(socket.clone(), None).map(|()| Vec::new())
        };
        let first_act =
            first_act.map_err(|_| anyhow!("LDK refused a connection to node {peer}"))?;
        socket.send_data(&first_act, true);
        Ok(())
    }

    /// Passes the next `bytes` of the stream from `peer` to LDK.
    pub fn handle_bytes(&self, peer: NodeId, bytes: &[u8]) {
        let mut socket = self.create_socket(peer);
        if self.peers.read_event(&mut socket, bytes).is_err() {
            socket.disconnect_socket();
        }
    }

    /// Whether the handshake with `peer` is complete.
    pub fn is_connected(&self, peer: NodeId) -> bool {
        self.peers.peer_by_node_id(&self.peer_keys[&peer]).is_some()
    }

    /// Proposes a channel to the connected `peer`, with no reserve and no confirmations.
    pub fn open_channel(
        &self,
        peer: NodeId,
        own_cents: u64,
        peer_cents: u64,
    ) -> anyhow::Result<()> {
        let value_sat = ((own_cents + peer_cents) * (MSAT_PER_CENT / 1000)).max(MIN_CHANNEL_SAT);
        let (key, push_msat) = (self.peer_keys[&peer], peer_cents * MSAT_PER_CENT);
        let user_id = peer.into();
        self.manager
            .create_channel_to_trusted_peer_0reserve(key, value_sat, push_msat, user_id, None, None)
            .map_err(|error| anyhow!("cannot open a channel to node {peer}: {error:?}"))?;
        Ok(())
    }

    /// Returns each channel with its peer.
    pub fn list_channels(&self) -> Vec<(NodeId, ChannelDetails)> {
        let channels = self.manager.list_channels().into_iter();
        channels.map(|channel| (channel.user_channel_id as NodeId, channel)).collect()
    }

    /// Returns the short id of each usable channel, by peer.
    pub fn list_short_ids(&self) -> BTreeMap<NodeId, u64> {
        let channels = self.list_channels().into_iter().filter(|(_, channel)| channel.is_usable);
        channels.filter_map(|(peer, channel)| Some((peer, channel.outbound_scid_alias?))).collect()
    }

    /// Takes what LDK has done to its sockets.
    pub fn take_socket_output(&self) -> SocketOutput {
        std::mem::take(&mut lock_mutex(&self.socket_output))
    }

    /// Takes the queued monitor writes, if there are any.
    pub fn take_writes(&self) -> Option<WriteBatch> {
        let mut batch = lock_mutex(&self.writes.0);
        (!batch.update_ids.is_empty()).then(|| std::mem::take(&mut *batch))
    }

    /// Tells LDK that `batch` is durable.
    pub fn complete_writes(&self, batch: &WriteBatch) -> anyhow::Result<()> {
        batch.update_ids.iter().try_for_each(|&(channel, update_id)| {
            let result = self.monitors.channel_monitor_updated(channel, update_id);
            result.map_err(|error| anyhow!("cannot complete monitor update {update_id}: {error:?}"))
        })
    }

    fn create_socket(&self, peer: NodeId) -> Socket {
        Socket { peer, output: Arc::clone(&self.socket_output) }
    }

    fn find_peer(&self, key: &PublicKey) -> anyhow::Result<NodeId> {
        let entry = self.peer_keys.iter().find(|(_, peer_key)| *peer_key == key);
        Ok(*entry.with_context(|| format!("{key} is not the key of a channel peer"))?.0)
    }
}

fn create_manager(
    keys: &Keys,
    monitors: &Arc<Monitors>,
    router: &Arc<SuppliedRouter>,
    config: UserConfig,
) -> Manager {
    let network = Network::Regtest;
    Manager::new(
        Offline,
        Arc::clone(monitors),
        Offline,
        Arc::clone(router),
        NullMessageRouter {},
        Offline,
        Arc::clone(keys),
        Arc::clone(keys),
        Arc::clone(keys),
        config,
        ChainParameters { network, best_block: BlockLocator::from_network(network) },
        0,
    )
}

fn load_manager(
    snapshot: &Snapshot,
    keys: &Keys,
    monitors: &Arc<Monitors>,
    router: &Arc<SuppliedRouter>,
    config: UserConfig,
) -> anyhow::Result<Manager> {
    let read_monitor = |bytes: &Vec<u8>| {
        <(BlockLocator, ChannelMonitor<InMemorySigner>)>::read(&mut &bytes[..], (&**keys, &**keys))
            .map(|(_, monitor)| monitor)
            .map_err(|error| anyhow!("cannot read a channel monitor: {error:?}"))
    };
    let loaded = snapshot.monitors.iter().map(read_monitor).collect::<anyhow::Result<Vec<_>>>()?;
    let arguments = ChannelManagerReadArgs::new(
        Arc::clone(keys),
        Arc::clone(keys),
        Arc::clone(keys),
        Offline,
        Arc::clone(monitors),
        Offline,
        Arc::clone(router),
        NullMessageRouter {},
        Offline,
        config,
        loaded.iter().collect(),
    );
    let (_, manager) = <(BlockLocator, Manager)>::read(&mut &snapshot.manager[..], arguments)
        .map_err(|error| anyhow!("cannot read the channel manager: {error:?}"))?;
    for monitor in loaded {
        let channel = monitor.channel_id();
        let result = monitors.load_existing_monitor(channel, monitor);
        result.map_err(|()| anyhow!("the monitor of channel {channel} is a duplicate"))?;
    }
    Ok(manager)
}
