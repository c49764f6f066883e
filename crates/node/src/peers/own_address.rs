//! Builds the address that this node gives to its payers.

use meshpay_base::{Instant, NodeKind};
use meshpay_mesh::Mesh;
use meshpay_protocol::text::{Contact, get_hint_capacity};
use meshpay_protocol::{Amount, NodeKey};
use meshpay_routing::Router;

use crate::payments::pathfinding::MeshRadio;
use crate::transport::encode_locator;

pub(crate) struct AddressBuilder<'a> {
    pub key: NodeKey,
    pub kind: NodeKind,
    pub mesh: &'a Mesh,
    pub router: &'a Router,
}

impl AddressBuilder<'_> {
    /// This node's address, without hints.
    pub fn make_contact(&self) -> Contact {
        let locator = encode_locator(self.mesh.get_locator());
        Contact { key: self.key, kind: self.kind, locator, hints: Vec::new() }
    }

    pub fn get_hints(
        &self,
        now: Instant,
        max_byte_count: usize,
        amount: Option<Amount>,
    ) -> Vec<u8> {
        let radio = MeshRadio { mesh: self.mesh, now };
        self.router.get_hints(now, max_byte_count, amount.map(|amount| amount.0), &radio)
    }

    /// This node's static address.
    pub fn make_address(&self, now: Instant) -> Contact {
        let contact = self.make_contact();
        Contact { hints: self.get_hints(now, get_hint_capacity(&contact), None), ..contact }
    }
}
