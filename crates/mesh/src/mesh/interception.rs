//! Access to the messages of a mesh, for the test doubles of dishonest devices. It exists only with
//! the feature `interception`, and no other code of the mesh depends on that feature.

use meshpay_base::{Address, Instant, LinkId, NodeKind};

use super::{Mesh, dispatch};
use crate::Locator;
pub use crate::delivery::get_commitment;
pub use crate::id::{Boot, KioskId, ShortId};
use crate::link::Flow;
pub use crate::link::Received;
pub use crate::meter::RateLabel;
pub use crate::signature::PublicIdentity;
pub use crate::wire::control::*;
pub use crate::wire::dtn::*;
pub use crate::wire::packet::{Endpoint, Packet};
pub use crate::wire::signed::UNSIGNED;

/// The payload of a control packet.
pub fn encode_control(control: &Control) -> Vec<u8> {
    crate::wire::encode(control)
}

impl From<Locator> for KioskId {
    fn from(locator: Locator) -> Self {
        locator.kiosk
    }
}

impl Mesh {
    /// Replaces [`Self::handle_frame`]. A returned message has no effect until it is passed to
    /// [`Self::resume_message`].
    pub fn intercept_frame(&mut self, now: Instant, link: LinkId, bytes: &[u8]) -> Vec<Received> {
        let mut messages = Vec::new();
        dispatch!(self.authenticator.receive_frame(now, link, bytes, &mut messages));
        self.propagate_changes(now);
        self.replicator.send_requested(now, &mut self.links, link);
        messages
    }

    pub fn resume_message(&mut self, now: Instant, link: LinkId, message: Received) {
        self.handle_message(now, link, message);
        self.propagate_changes(now);
    }

    /// Sets what the hellos of new links claim.
    pub fn set_hello(&mut self, address: Address, kind: NodeKind) {
        self.links.hello = LinkMessage::Hello { address, kind, is_leaf: false };
    }

    pub fn get_own_endpoint(&self) -> Endpoint {
        self.get_endpoint()
    }

    pub fn list_radio_links(&self) -> Vec<LinkId> {
        self.links.iter_radio_neighbors().map(|neighbor| neighbor.link).collect()
    }

    pub fn inject_message(&mut self, link: LinkId, message: &LinkMessage) {
        self.links.send_message(link, message);
    }

    pub fn inject_packet(&mut self, now: Instant, link: LinkId, packet: Packet) {
        self.links.send_packet(now, link, Flow::Own, packet);
    }

    pub fn route_forged_packet(&mut self, now: Instant, packet: Packet) {
        self.unrouted.push_back(packet);
        self.propagate_changes(now);
    }
}
