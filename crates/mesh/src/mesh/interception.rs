//! Access to the messages of a mesh, for the test doubles of dishonest devices. It exists only with
//! the feature `interception`.

use meshpay_base::{Address, Instant, LinkId, NodeKind};

use super::Mesh;
use crate::Locator;
pub use crate::id::{Boot, KioskId, ShortId};
use crate::link::Flow;
pub use crate::link::Received;
pub use crate::meter::RateLabel;
pub use crate::signature::PublicIdentity;
pub use crate::wire::control::*;
pub use crate::wire::packet::{Endpoint, Packet};
pub use crate::wire::replication::*;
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
    /// Returns the messages that have arrived since the last call. From the first call on, a message
    /// has no effect until it is passed to [`Self::resume_message`].
    pub fn intercept_messages(&mut self) -> Vec<(LinkId, Received)> {
        self.intercepted.replace(Vec::new()).unwrap_or_default()
    }

    pub fn resume_message(&mut self, now: Instant, link: LinkId, message: Received) {
        self.handle_message(now, link, message);
        self.propagate_changes(now);
    }

    /// Sets what the hellos of new links claim.
    pub fn set_hello(&mut self, address: Address, kind: NodeKind) {
        self.links.hello = LinkMessage::Hello { address, kind };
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
