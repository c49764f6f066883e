//! Passes packets between the two ends of a reservation along its funding locks.
//!
//! Only channel peers have internet links, so without the tunnel no reservation could open or close
//! over the internet. A relay needs no state for it, and learns nothing that its locks do not show.

use meshpay_base::{Address, Instant};
use meshpay_mesh::{PathEstimate, Priority};
use meshpay_protocol::limits::MAX_HOP_COUNT;
use meshpay_protocol::{FundingHop, Message, NodeKey, ReservationId};

use super::message::{ReservationMessage, TunnelPacket};
use crate::advice::{Advice, Disclosure, OutgoingAdvice};
use crate::node::Node;

impl Node {
    pub(crate) fn has_internet_link(&self, now: Instant, peer: Address) -> bool {
        matches!(self.mesh.estimate_path(now, peer, None), PathEstimate::Live { hop_count: 0, .. })
    }

    /// Whether any channel peer has an internet link.
    pub(crate) fn is_online(&self, now: Instant) -> bool {
        self.engine.iter_channels().any(|it| self.has_internet_link(now, it.peer.to_address()))
    }

    /// Sends `packed`, the encrypted `message`, through the tunnel if it belongs to a reservation
    /// whose next hop has an internet link. Returns whether the mesh need not send it too.
    pub(crate) fn tunnel_message(
        &mut self,
        now: Instant,
        (message, receiver): (&Message, &NodeKey),
        packed: &meshpay_mesh::Message,
    ) -> bool {
        let (id, is_for_beneficiary) = match message {
            Message::Funder(message) => (message.condition.id.to_reservation_id(), true),
            Message::Beneficiary(message) => (message.condition.id.to_reservation_id(), false),
            _ => return false,
        };
        let hop = self.engine.find_funding_hops(id)[usize::from(is_for_beneficiary)];
        let is_useful = matches!(hop, Some(FundingHop::Peer(peer))
            if peer != packed.destination && self.has_internet_link(now, peer));
        if is_useful
            && let Some(payload) = self.transport.hide_tunneled_sender(&packed.payload, receiver)
        {
            self.start_tunnel_packet(now, id, is_for_beneficiary, payload);
        }
        is_useful && self.mesh.iter_neighbors().next().is_none()
    }

    /// Sends `payload` from this end of the reservation `id` to the other.
    pub(crate) fn start_tunnel_packet(
        &mut self,
        now: Instant,
        id: ReservationId,
        is_for_beneficiary: bool,
        payload: Vec<u8>,
    ) {
        let hop = self.engine.find_funding_hops(id)[usize::from(is_for_beneficiary)];
        if let Some(FundingHop::Peer(peer)) = hop {
            // A fixed limit would tell each relay its position.
            let hop_limit = MAX_HOP_COUNT as u8 + self.transport.draw_random_byte() / 2;
            let packet = TunnelPacket { id, is_for_beneficiary, hop_limit, payload };
            self.send_reservation_message(now, peer, &ReservationMessage::Tunnel(packet));
        }
    }

    /// Passes on `packet` from `source`. If it is for this node, returns it.
    pub(crate) fn forward_tunnel_packet(
        &mut self,
        now: Instant,
        source: Address,
        packet: TunnelPacket,
    ) -> Option<TunnelPacket> {
        let hops = self.engine.find_funding_hops(packet.id);
        let next_index = usize::from(packet.is_for_beneficiary);
        if hops[1 - next_index] != Some(FundingHop::Peer(source)) {
            return None;
        }
        match hops[next_index]? {
            FundingHop::End => Some(packet),
            FundingHop::Peer(peer) => {
                let hop_limit = packet.hop_limit.checked_sub(1)?;
                let message = ReservationMessage::Tunnel(TunnelPacket { hop_limit, ..packet });
                self.send_reservation_message(now, peer, &message);
                None
            }
        }
    }

    pub(crate) fn send_reservation_message(
        &mut self,
        now: Instant,
        receiver: Address,
        message: &ReservationMessage,
    ) {
        let (priority, disclosure) = match message {
            ReservationMessage::Advert(_) => (Priority::Upkeep, Disclosure::Public),
            ReservationMessage::Vendors(_) | ReservationMessage::Tunnel(_) => {
                (Priority::Discovery, Disclosure::Public)
            }
            _ => (Priority::Discovery, Disclosure::Private),
        };
        let advice = Advice::Reservation(message.clone());
        self.send_advice(now, OutgoingAdvice::new(receiver, priority, disclosure, advice));
    }
}
