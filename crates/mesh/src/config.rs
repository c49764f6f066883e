//! The settings of one node's mesh.

use meshpay_base::{Address, NodeKind};

/// The identity of a node and the mesh's switches.
#[derive(Clone, Debug)]
pub struct MeshConfig {
    /// This node's address.
    pub address: Address,
    /// This node's role.
    pub kind: NodeKind,
    /// Whether messages cross more than one link. Turning it off gives the direct-contact-only
    /// baseline.
    pub is_relaying_enabled: bool,
}

impl MeshConfig {
    /// The default settings for the node `address`.
    pub fn new(address: Address, kind: NodeKind) -> Self {
        Self { address, kind, ..Self::default() }
    }
}

impl Default for MeshConfig {
    fn default() -> Self {
        Self { address: Address([0; 6]), kind: NodeKind::Phone, is_relaying_enabled: true }
    }
}
