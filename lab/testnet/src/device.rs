//! One node with its disk.

use meshpay_base::Now;
use meshpay_mesh::interception::Received;
use meshpay_node::{Input, Node, NodeConfig, Output};
use meshpay_protocol::codec::hash;
use meshpay_protocol::ledger::ChannelList;
use meshpay_protocol::{Identity, MemoryStore, WriteBatch};

/// What a node has stored.
#[derive(Clone, Debug)]
pub struct Disk {
    pub store: MemoryStore,
    pub channel_list: ChannelList,
}

/// The disk from which a node boots.
#[derive(Clone, Debug)]
pub enum DiskState {
    /// Every completed commit.
    Intact,
    /// The channel list without the store.
    Empty,
    /// An earlier result of [`TestNetwork::copy_disk`](crate::TestNetwork::copy_disk).
    Image(Box<Disk>),
}

pub(crate) struct Device {
    pub identity: Identity,
    pub config: NodeConfig,
    pub disk: Disk,
    /// `None` while the device is off.
    pub node: Option<Node>,
    pub boot_count: u32,
    pub clock_offset_s: i64,
    pub is_ledger_reachable: bool,
    pub ledger_round_trip: std::time::Duration,
    /// The nonces of the direct syncs, in their order.
    pub sync_nonces: Vec<meshpay_protocol::ledger::SyncNonce>,
    pub forwarder: crate::gateway::Forwarder,
    /// Whether the node drops the packets that it has acknowledged, as with a full queue.
    pub is_overloaded: bool,
    /// Whether the node has turned its radio off, or its system has.
    pub is_radio_off: bool,
}

impl Device {
    pub fn boot(&mut self, now: Now, disk_state: DiskState) {
        match disk_state {
            DiskState::Intact => {}
            DiskState::Empty => self.disk.store = MemoryStore::default(),
            DiskState::Image(disk) => self.disk = *disk,
        }
        self.boot_count += 1;
        let seed = hash("test-boot", &(self.identity.key(), self.boot_count)).0;
        let (config, identity) = (self.config.clone(), self.identity.clone());
        let Disk { store, channel_list } = &self.disk;
        let node = Node::boot(config, identity, channel_list.clone(), store, seed, now);
        self.node = Some(node.expect("the store is readable"));
    }

    pub fn apply_batch(&mut self, batch: &WriteBatch) {
        if let Some(channel_list) = &batch.channel_list {
            self.disk.channel_list = channel_list.clone();
        }
        self.disk.store.apply(batch);
    }

    /// Gives `input` to the node, unless it is off.
    pub fn handle_input(&mut self, now: Now, input: Input) {
        let Some(node) = &mut self.node else { return };
        match input {
            Input::Frame { link, bytes } if self.is_overloaded => {
                let mesh = node.get_mesh_mut();
                for message in mesh.intercept_frame(now.monotonic, link, &bytes) {
                    if !matches!(message, Received::Packet(_)) {
                        mesh.resume_message(now.monotonic, link, message);
                    }
                }
            }
            _ => node.handle_input(now, input, &self.disk.store).expect("the store is readable"),
        }
    }

    pub fn poll_output(&mut self, now: Now) -> Option<Output> {
        self.node.as_mut()?.poll_output(now, &self.disk.store).expect("the store is readable")
    }
}
