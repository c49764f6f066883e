//! The settings of one node's mesh.

use meshpay_base::{Address, NodeKind, Timestamp};
use meshpay_protocol::{Credential, Identity, NodeKey};
use serde::{Deserialize, Serialize};

use crate::signature::PublicIdentity;

/// The identity of a node, and its options.
#[derive(Clone, Debug)]
pub struct MeshConfig {
    /// This node's key pair.
    pub identity: Identity,
    /// The address of `identity`.
    pub address: Address,
    /// This node's role.
    pub kind: NodeKind,
    /// The ledger whose credentials this node accepts.
    pub ledger_key: Option<NodeKey>,
    /// Without one, other nodes route through this one only where they have no other path.
    pub credential: Option<Credential>,
    /// The wall clock at the boot, which numbers a phone's bindings. A wrong one costs a round trip.
    pub boot_time: Timestamp,
    /// The design alternatives in use.
    pub options: MeshOptions,
}

impl MeshConfig {
    /// The default options for an uncertified node.
    pub fn new(identity: Identity, kind: NodeKind) -> Self {
        let (ledger_key, credential, boot_time, options) = Default::default();
        Self {
            address: identity.address(),
            identity,
            kind,
            ledger_key,
            credential,
            boot_time,
            options,
        }
    }

    pub(crate) fn get_public_identity(&self) -> PublicIdentity {
        PublicIdentity { key: self.identity.key(), credential: self.credential }
    }
}

/// Design alternatives. The defaults are the measured best.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MeshOptions {
    /// Whether messages cross more than one link. Off, this is the direct-contact-only baseline.
    pub relay: bool,
    /// How much older than the freshest report that a bundle has passed a node's report may be, for the
    /// node to pass the bundle on. More slack is faster and costs radio time; 65535 ignores
    /// the gradient (`journal/decisions/replication.md`).
    pub replica_slack_s: u16,
    /// What a phone spends on other nodes' bundles. A kiosk spends four times as much. By default
    /// 24 MB, and up to 28 MB in a large town.
    pub replica_bytes_per_hour: Option<u64>,
}

impl Default for MeshOptions {
    fn default() -> Self {
        Self { relay: true, replica_slack_s: 20, replica_bytes_per_hour: None }
    }
}
