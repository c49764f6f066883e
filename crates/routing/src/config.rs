//! The router's settings.

use meshpay_base::{Address, NodeKind};
use serde::{Deserialize, Serialize};

/// The identity of a router and its settings.
#[derive(Clone, Debug)]
pub struct RouterConfig {
    /// This node.
    pub address: Address,
    /// This node's kind.
    pub kind: NodeKind,
    /// The largest number of channels in one route.
    pub max_hop_count: u8,
    /// Design alternatives.
    pub options: RouterOptions,
}

/// Design alternatives. The defaults are the measured best.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RouterOptions {
    /// Starts another attempt on a different route when one is slow.
    pub hedge: bool,
    /// Before the first lock of an interactive payment, asks a kiosk in radio range for the route.
    pub ask_kiosk_first: bool,
    /// The share of a kiosk's channel limit that holds reports of settled phones nearby.
    pub bridge_percent: usize,
    /// The time over which payments with a distant deadline start when a kiosk sees a burst.
    pub burst_spread_seconds: u64,
    /// Probes several routes when the best one has a relay of unknown position, or has failed.
    pub probe_risky_routes: bool,
    /// Sends a probe along each route and locks only after it has returned.
    pub probe_first: bool,
    /// Replaces tables and queries by one flood per search.
    pub flood_search: bool,
    /// Pulls the delays and balances of backbone channels from radio neighbours.
    pub refresh_from_neighbours: bool,
    /// The most channels of other nodes to hold in a town of any size, from 200 to 1,024.
    pub max_channel_count: usize,
}

impl Default for RouterOptions {
    fn default() -> Self {
        Self {
            hedge: true,
            burst_spread_seconds: 90,
            bridge_percent: 30,
            ask_kiosk_first: true,
            probe_risky_routes: true,
            probe_first: false,
            flood_search: false,
            refresh_from_neighbours: true,
            max_channel_count: 1024,
        }
    }
}
