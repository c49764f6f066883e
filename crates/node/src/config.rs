//! The settings of a node.

use meshpay_base::NodeKind;
use meshpay_mesh::MeshOptions;
use meshpay_protocol::limits::RADIO_SLOT_COUNT;
use meshpay_protocol::{Experiments, FeePolicy, FundingLimits};
use meshpay_routing::RouterOptions;
use serde::{Deserialize, Serialize};

use crate::{PowerOptions, RefillOptions};

/// The settings of a node. Every field has a default.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    pub kind: NodeKind,
    /// What this node charges as a relay.
    pub fees: FeePolicy,
    /// The most channel hops in one route.
    pub max_hop_count: usize,
    /// The most locks that this node has signed onto one channel at a time. Further ones wait.
    pub slot_count: usize,
    pub funding: FundingLimits,
    /// How long after a payment's timeout its payee still waits for the secret, at most a day. By
    /// default five times the timeout, and at least 10 minutes.
    pub grace_period_s: Option<u64>,
    pub reservations: ReservationOptions,
    /// Whether the node accepts every channel that the ledger's roster plans for it, without its user.
    pub accept_roster: bool,
    pub refills: RefillOptions,
    /// Whether the node emits [`Output::History`](crate::Output::History).
    pub record_history: bool,
    /// The time between two ledger syncs while the ledger answers.
    pub ledger_interval_s: u64,
    /// Whether the node forwards the ledger syncs of others while it has a connection.
    pub is_gateway: bool,
    /// How long the countersignature of a new lock waits for the lock's resolution.
    pub ack_delay_ms: u64,
    pub power: PowerOptions,
    pub mesh: MeshOptions,
    pub routing: RouterOptions,
    pub experiments: Experiments,
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            kind: NodeKind::Phone,
            fees: FeePolicy::default(),
            max_hop_count: 6,
            slot_count: RADIO_SLOT_COUNT,
            funding: FundingLimits::default(),
            grace_period_s: None,
            reservations: ReservationOptions::default(),
            accept_roster: false,
            refills: RefillOptions::default(),
            record_history: false,
            ledger_interval_s: 120,
            is_gateway: true,
            ack_delay_ms: 900,
            power: PowerOptions::default(),
            mesh: MeshOptions::default(),
            routing: RouterOptions::default(),
            experiments: Experiments::default(),
        }
    }
}

/// The settings of the wallet's reservation policy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReservationOptions {
    /// Whether the wallet opens reservations by itself, until the user sets the switch. If not, it
    /// still closes those that it opened earlier, when they are idle or their money is needed.
    pub enabled: bool,
    /// The most that the wallet reserves, as a share of its money in channels. The user's own
    /// reservations count toward it.
    pub budget_percent: u8,
    /// Whether the wallet reserves at advertising vendors that the user has never paid.
    pub reserve_ahead: bool,
    /// Whether the wallet also reserves at hubs, which pay the vendors in their reach.
    pub use_hubs: bool,
    /// Whether a busy vendor tells other nodes its address, its typical amount and its hubs, and a
    /// phone tells its frequent contacts its address.
    pub advertise: bool,
}

impl Default for ReservationOptions {
    fn default() -> Self {
        Self {
            enabled: true,
            budget_percent: 50,
            reserve_ahead: true,
            use_hubs: true,
            advertise: true,
        }
    }
}
