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
    /// How many copies of a packet are meant to cross each gap between kiosks. More copies are lost
    /// less often and cost radio time; see journal/custody.md.
    pub custody_copy_count: u8,
    /// The most copies of a packet that spread at random where kiosks give no direction.
    pub max_spray_copy_count: u8,
}

impl MeshConfig {
    /// The default settings for the node `address`.
    pub fn new(address: Address, kind: NodeKind) -> Self {
        Self { address, kind, ..Self::default() }
    }
}

impl Default for MeshConfig {
    fn default() -> Self {
        Self {
            address: Address([0; 6]),
            kind: NodeKind::Phone,
            is_relaying_enabled: true,
            custody_copy_count: 3,
            max_spray_copy_count: 64,
        }
    }
}
