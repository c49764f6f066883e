//! The router's settings.

use meshpay_base::{Address, NodeKind};
use meshpay_protocol::FeePolicy;
use serde::{Deserialize, Serialize};

/// The identity of a router and its settings.
#[derive(Clone, Debug)]
pub struct RouterConfig {
    /// This node.
    pub address: Address,
    /// This node's kind.
    pub kind: NodeKind,
    /// What this node charges as a relay.
    pub fees: FeePolicy,
    /// The largest number of channels in one route.
    pub max_hop_count: u8,
    /// Design alternatives.
    pub options: RouterOptions,
}

/// Design alternatives. The defaults are the measured best.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RouterOptions {
    /// Before the first lock of a phone, asks a kiosk in radio range for the route.
    pub ask_kiosk_first: bool,
    /// Probes several routes when the best one has a relay of unknown position, or has failed.
    pub probe_risky_routes: bool,
    /// Pulls the delays and balances of backbone channels from radio neighbors.
    pub refresh_from_neighbors: bool,
    /// The share of a kiosk's channel limit that holds reports of settled phones, at most 60.
    pub bridge_percent: usize,
    /// The time over which payments with a distant deadline start when a kiosk sees a burst.
    pub burst_spread_seconds: u64,
    /// The most channels of other nodes to hold in a town of any size, from 200 to 1,024.
    pub max_channel_count: usize,
}

impl Default for RouterOptions {
    fn default() -> Self {
        Self {
            ask_kiosk_first: true,
            probe_risky_routes: true,
            refresh_from_neighbors: true,
            bridge_percent: 30,
            burst_spread_seconds: 60,
            max_channel_count: 1024,
        }
    }
}
