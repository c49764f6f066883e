//! The nodes, channels and links with which a test starts.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_ledger::Ledger;
use meshpay_ledger::provision::{ChannelPlan, Town, derive_identities, derive_ledger_seed};
use meshpay_node::NodeConfig;
use meshpay_protocol::{Amount, FeePolicy, Identity, MemoryStore};

use crate::device::{Device, Disk};
use crate::network::{LEDGER_ROUND_TRIP, START_TIME};
use crate::{NodeIndex, TestNetwork};

/// What each end puts into each channel by default.
pub const DEPOSIT_CENTS: u64 = 10_000;
/// What each relay keeps by default.
pub const FEE_CENTS: u64 = 2;
/// Long enough for the nodes to learn each other's routes.
const WARM_UP_DURATION: Duration = Duration::from_secs(60);

/// A network before its first boot. Tests may change any field.
#[derive(Clone, Debug)]
pub struct Setup {
    /// One for each node.
    pub configs: Vec<NodeConfig>,
    pub channels: Vec<ChannelPlan>,
    /// The pairs of nodes in radio range.
    pub links: Vec<[NodeIndex; 2]>,
    /// Decides all keys.
    pub seed: u64,
}

impl Setup {
    /// Creates a line of nodes with a channel along each link.
    pub fn create_line(node_count: usize) -> Self {
        let channels = Vec::from_iter((1..node_count).map(|index| [index - 1, index]));
        Self::create(node_count, &channels)
    }

    /// Creates nodes whose links form a line. The first and the last are phones, the others kiosks.
    pub fn create(node_count: usize, channels: &[[NodeIndex; 2]]) -> Self {
        let create_config = |index| {
            let is_phone = index == 0 || index == node_count - 1;
            NodeConfig {
                kind: if is_phone { NodeKind::Phone } else { NodeKind::Kiosk },
                fees: FeePolicy { base_cents: FEE_CENTS, rate_ppm: 0 },
                ..NodeConfig::default()
            }
        };
        let plan_channel = |&nodes| ChannelPlan::new(nodes, [Amount(DEPOSIT_CENTS); 2]);
        Self {
            configs: (0..node_count).map(create_config).collect(),
            channels: channels.iter().map(plan_channel).collect(),
            links: (1..node_count).map(|index| [index - 1, index]).collect(),
            seed: 0,
        }
    }

    /// Boots the nodes and returns once they know their routes. No node reaches the ledger.
    pub fn start(self) -> TestNetwork {
        let mut network = self.boot();
        network.advance_time(WARM_UP_DURATION);
        network
    }

    /// Like [`Self::start`], but returns before any frame has arrived.
    pub fn boot(self) -> TestNetwork {
        let identities = derive_identities(self.seed, self.configs.len() as u32);
        let kinds = self.configs.iter().map(|config| config.kind);
        let town =
            Town { nodes: identities.into_iter().zip(kinds).collect(), channels: self.channels };
        let mut ledger = Ledger::restore(Identity::from_seed(&derive_ledger_seed(self.seed)), []);
        ledger.start_run(self.seed);
        let lists = town.provision(&mut ledger, START_TIME).expect("the channels are valid");
        let parts = town.nodes.into_iter().zip(self.configs).zip(lists);
        let devices = parts.map(|(((identity, _), config), channel_list)| Device {
            identity,
            config,
            disk: Disk { store: MemoryStore::default(), channel_list },
            node: None,
            boot_count: 0,
            clock_offset_s: 0,
            is_ledger_reachable: false,
            ledger_round_trip: LEDGER_ROUND_TRIP,
            forwarder: Default::default(),
            is_overloaded: false,
            sync_nonces: Vec::new(),
            is_radio_off: false,
        });
        let mut network = TestNetwork::new(devices.collect(), ledger);
        self.links.into_iter().for_each(|ends| network.connect_nodes(ends));
        network
    }
}
