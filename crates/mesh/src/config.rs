//! The settings of one node's mesh.

use meshpay_base::{Address, NodeKind};
use serde::{Deserialize, Serialize};

/// The identity of a node, and its options.
#[derive(Clone, Debug)]
pub struct MeshConfig {
    /// This node's address.
    pub address: Address,
    /// This node's role.
    pub kind: NodeKind,
    /// The design alternatives in use.
    pub options: MeshOptions,
}

impl MeshConfig {
    /// The default options for the node `address`.
    pub fn new(address: Address, kind: NodeKind) -> Self {
        Self { address, kind, options: MeshOptions::default() }
    }
}

/// Design alternatives. The defaults are the measured best.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MeshOptions {
    /// Whether messages cross more than one link. Off, this is the direct-contact-only baseline.
    pub relay: bool,
    /// How many copies of a packet are meant to cross each gap between kiosks. More copies are lost
    /// less often and cost radio time (`journal/custody.md`). With zero, no walker gets a copy.
    pub custody_copy_count: u8,
    /// The most copies of a packet that spread at random where kiosks give no direction.
    pub max_spray_copy_count: u8,
}

impl Default for MeshOptions {
    fn default() -> Self {
        Self { relay: true, custody_copy_count: 3, max_spray_copy_count: 64 }
    }
}
