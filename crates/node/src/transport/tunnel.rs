//! Passes packets between the two ends of a reservation along its funding locks.
//!
//! Only channel peers have internet links, so without the tunnel no reservation could open or close
//! over the internet. A relay stores nothing on disk for it, and learns nothing that its locks do not show.

use std::collections::BTreeSet;

use meshpay_base::{Address, Instant};
use meshpay_mesh::Priority;
use meshpay_protocol::limits::MAX_HOP_COUNT;
use meshpay_protocol::{Engine, FundingHop, Message, NodeKey, ReservationId};
use serde::{Deserialize, Serialize};

use super::control::{
    ControlBody, ControlKind, ControlMessage, Disclosure, OutgoingControlMessage,
};
use super::inbound::Content;
use super::{Transport, has_internet_link};
use crate::api::Rejection;

/// Exceeds every message between the two ends of a reservation. The largest is the snapshot of a full hub channel.
const MAX_PAYLOAD_BYTES: usize = 16_384;

/// A packet that channel peers pass along the funding locks of a reservation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TunnelPacket {
    id: ReservationId,
    is_for_beneficiary: bool,
    /// How many more relays may pass it on. Locks that share an id could form a cycle.
    hop_limit: u8,
    payload: TunnelPayload,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum TunnelPayload {
    /// The beneficiary returns it.
    Echo,
    /// An encrypted protocol message.
    Message(Vec<u8>),
    /// A relay asks the funder to close the reservation, because payments lack its funds.
    YieldRequest,
}

impl TunnelPacket {
    /// Returns whether `other` belongs to the same reservation and direction.
    pub fn has_same_tunnel(&self, other: &Self) -> bool {
        (self.id, self.is_for_beneficiary) == (other.id, other.is_for_beneficiary)
    }
}

impl ControlBody for TunnelPacket {
    const KIND: ControlKind = ControlKind::Tunnel;

    fn is_well_formed(&self) -> bool {
        match &self.payload {
            TunnelPayload::Echo => true,
            TunnelPayload::Message(bytes) => bytes.len() <= MAX_PAYLOAD_BYTES,
            TunnelPayload::YieldRequest => !self.is_for_beneficiary,
        }
    }
}

impl Transport {
    /// Sends an empty packet to the beneficiary of the reservation `id`. It returns as [`Content::PathEcho`].
    pub fn send_path_echo(&mut self, engine: &Engine, now: Instant, id: ReservationId) {
        self.start_tunnel_packet(engine, now, id, true, TunnelPayload::Echo);
    }

    /// Asks the funder of the reservation `id`, which this node relays, to close it. The request arrives
    /// as [`Content::YieldRequest`] if the path to the funder is live.
    pub fn send_yield_request(&mut self, engine: &Engine, now: Instant, id: ReservationId) {
        self.start_tunnel_packet(engine, now, id, false, TunnelPayload::YieldRequest);
    }

    /// Forwards the tunnel packet in `control` from `source`, or returns its content if it is for this node.
    pub fn handle_tunnel_packet(
        &mut self,
        engine: &mut Engine,
        now: Instant,
        source: Address,
        control: &ControlMessage,
    ) -> Result<Content, Rejection> {
        let packet: TunnelPacket = control.decode_body()?;
        let hops = engine.find_funding_hops(packet.id);
        let next_index = usize::from(packet.is_for_beneficiary);
        if hops[1 - next_index] != Some(FundingHop::Peer(source)) {
            return Err(Rejection::NoTunnel);
        }
        match (hops[next_index].ok_or(Rejection::NoTunnel)?, &packet.payload) {
            (FundingHop::Peer(peer), _) => {
                let hop_limit = packet.hop_limit.checked_sub(1).ok_or(Rejection::NoTunnel)?;
                let packet = TunnelPacket { hop_limit, ..packet };
                self.send_tunnel_packet(engine, now, peer, &packet);
                // A late echo would report a path as live that is not.
                if matches!(packet.payload, TunnelPayload::Message(_)) {
                    self.tunnel_queue.record_packet(now, peer, packet);
                }
            }
            (FundingHop::End, TunnelPayload::Message(bytes)) => {
                return self.open_tunneled_payload(engine, now, source, bytes);
            }
            (FundingHop::End, TunnelPayload::Echo) if packet.is_for_beneficiary => {
                self.start_tunnel_packet(engine, now, packet.id, false, TunnelPayload::Echo);
            }
            (FundingHop::End, TunnelPayload::Echo) => return Ok(Content::PathEcho(packet.id)),
            (FundingHop::End, TunnelPayload::YieldRequest) => {
                return Ok(Content::YieldRequest(packet.id));
            }
        }
        Ok(Content::None)
    }

    /// Sends `payload`, the encrypted `message`, through the tunnel if it belongs to a reservation
    /// whose next hop has an internet link. Returns whether the mesh need not send it too.
    pub(super) fn tunnel_message(
        &mut self,
        engine: &Engine,
        now: Instant,
        message: &Message,
        receiver: &NodeKey,
        payload: &[u8],
    ) -> bool {
        let (id, is_for_beneficiary) = match message {
            Message::Funder(message) => (message.condition.id.to_reservation_id(), true),
            Message::Beneficiary(message) => (message.condition.id.to_reservation_id(), false),
            _ => match message
                .get_hub_channel()
                .and_then(|it| engine.find_hub_reservation(*receiver, it))
            {
                Some(reservation) => reservation,
                None => return false,
            },
        };
        let hop = engine.find_funding_hops(id)[usize::from(is_for_beneficiary)];
        let is_useful = matches!(hop, Some(FundingHop::Peer(peer))
            if peer != receiver.to_address() && has_internet_link(&self.mesh, now, peer));
        if is_useful && let Some(payload) = self.envelopes.hide_tunneled_sender(payload, receiver) {
            self.start_tunnel_packet(
                engine,
                now,
                id,
                is_for_beneficiary,
                TunnelPayload::Message(payload),
            );
        }
        is_useful && !self.mesh.has_radio_link()
    }

    /// Lists the other ends of this node's reservations whose tunnel starts with a usable link to `peer`.
    /// The mesh never reports them as reachable.
    pub(super) fn list_tunnel_ends(
        &self,
        engine: &Engine,
        now: Instant,
        peer: Address,
    ) -> BTreeSet<Address> {
        if !has_internet_link(&self.mesh, now, peer) {
            return BTreeSet::new();
        }
        let views = engine.iter_reservations().chain(engine.iter_incoming_reservations());
        let tunneled = views.filter(|view| {
            view.peer.to_address() != peer
                && engine.find_funding_hops(view.id).contains(&Some(FundingHop::Peer(peer)))
        });
        tunneled.map(|view| view.peer.to_address()).collect()
    }

    /// Sends the relayed packets again that found no route to `peer`.
    pub(super) fn repeat_tunnel_packets(&mut self, engine: &Engine, now: Instant, peer: Address) {
        for packet in self.tunnel_queue.take_lost_packets(now, peer) {
            self.send_tunnel_packet(engine, now, peer, &packet);
        }
    }

    /// Sends `payload` from this end of the reservation `id` to the other.
    fn start_tunnel_packet(
        &mut self,
        engine: &Engine,
        now: Instant,
        id: ReservationId,
        is_for_beneficiary: bool,
        payload: TunnelPayload,
    ) {
        if let Some(FundingHop::Peer(peer)) =
            engine.find_funding_hops(id)[usize::from(is_for_beneficiary)]
        {
            // A fixed limit would tell each relay its position.
            let hop_limit = MAX_HOP_COUNT as u8 + self.envelopes.draw_random_byte() / 2;
            let packet = TunnelPacket { id, is_for_beneficiary, hop_limit, payload };
            self.send_tunnel_packet(engine, now, peer, &packet);
        }
    }

    fn send_tunnel_packet(
        &mut self,
        engine: &Engine,
        now: Instant,
        peer: Address,
        packet: &TunnelPacket,
    ) {
        // A leaf's kiosk keeps no request, and the relay repeats it.
        if packet.payload == TunnelPayload::YieldRequest && self.mesh.is_asleep(now, peer) {
            return;
        }
        if let Some(key) = engine.get_peer_key(peer) {
            let outgoing =
                OutgoingControlMessage::new(peer, Priority::Discovery, Disclosure::Public, packet);
            self.send_control_message(engine, now, &outgoing, &key);
        }
    }
}
