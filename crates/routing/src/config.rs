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
    /// The settings that an operator can change.
    pub options: RouterOptions,
}

/// The settings that an operator can change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RouterOptions {
    /// The most channels of other nodes to hold in a town of any size, from 200 to 1,024.
    pub max_channel_count: usize,
}

impl Default for RouterOptions {
    fn default() -> Self {
        Self { max_channel_count: 1024 }
    }
}
