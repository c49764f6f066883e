//! Builds the address that this node gives to its payers.

use meshpay_base::NodeKind;

use meshpay_protocol::text::{Contact, get_hint_capacity};
use meshpay_protocol::{Amount, NodeKey};
use meshpay_routing::Router;

use super::PeerView;

pub(crate) struct AddressBuilder<'a> {
    pub key: NodeKey,
    pub kind: NodeKind,
    pub peers: PeerView<'a>,
    pub router: &'a Router,
}

impl AddressBuilder<'_> {
    /// This node's address, without hints.
    pub fn make_contact(&self) -> Contact {
        let locator = self.peers.get_own_locator();
        Contact { key: self.key, kind: self.kind, locator, hints: Vec::new() }
    }

    pub fn get_hints(&self, max_byte_count: usize, amount: Option<Amount>) -> Vec<u8> {
        self.router.get_hints(
            self.peers.now,
            max_byte_count,
            amount.map(|amount| amount.0),
            &self.peers,
        )
    }

    /// This node's static address.
    pub fn make_address(&self) -> Contact {
        let contact = self.make_contact();
        Contact { hints: self.get_hints(get_hint_capacity(&contact), None), ..contact }
    }
}
