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
}

impl Default for RouterOptions {
    fn default() -> Self {
        Self { hedge: true }
    }
}
