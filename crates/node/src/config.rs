//! The settings of a node.

use meshpay_base::NodeKind;
use meshpay_protocol::FeePolicy;
use serde::{Deserialize, Serialize};

/// The settings of a node. Every field has a default.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    pub kind: NodeKind,
    /// What this node charges as a relay, and expects of other relays until they say otherwise.
    pub fees: FeePolicy,
    /// The most channel hops in one route.
    pub max_hop_count: usize,
    /// Whether the node emits [`Output::History`](crate::Output::History).
    pub record_history: bool,
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            kind: NodeKind::Phone,
            fees: FeePolicy::default(),
            max_hop_count: 6,
            record_history: false,
        }
    }
}
