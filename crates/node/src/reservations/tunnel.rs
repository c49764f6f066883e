//! Passes packets between the two ends of a reservation along its funding locks.
//!
//! Only channel peers have internet links, so without the tunnel no reservation could open or close
//! over the internet. A relay needs no state for it, and learns nothing that its locks do not show.

use std::collections::BTreeSet;

use meshpay_base::{Address, Instant};
use meshpay_protocol::limits::MAX_HOP_COUNT;
use meshpay_protocol::{FundingHop, Message, NodeKey, ReservationId};

use super::message::{ReservationMessage, TunnelPacket};
use crate::layers::has_internet_link;
use crate::scope::Scope;

/// Sends `packed`, the encrypted `message`, through the tunnel if it belongs to a reservation
/// whose next hop has an internet link. Returns whether the mesh need not send it too.
pub(crate) fn send_message(
    scope: &mut Scope,
    now: Instant,
    (message, receiver): (&Message, &NodeKey),
    packed: &meshpay_mesh::Message,
) -> bool {
    let (id, is_for_beneficiary) = match message {
        Message::Funder(message) => (message.condition.id.to_reservation_id(), true),
        Message::Beneficiary(message) => (message.condition.id.to_reservation_id(), false),
        _ => return false,
    };
    let hop = scope.engine.find_funding_hops(id)[usize::from(is_for_beneficiary)];
    let is_useful = matches!(hop, Some(FundingHop::Peer(peer))
        if peer != packed.destination && has_internet_link(scope.mesh, now, peer));
    if is_useful
        && let Some(payload) = scope.transport.hide_tunneled_sender(&packed.payload, receiver)
    {
        start_packet(scope, now, id, is_for_beneficiary, payload);
    }
    is_useful && scope.mesh.iter_neighbors().next().is_none()
}

/// The other ends of this node's reservations whose tunnel starts with a usable link to `peer`. The
/// mesh never reports them as reachable.
pub(crate) fn list_remote_ends(scope: &Scope, now: Instant, peer: Address) -> BTreeSet<Address> {
    if !has_internet_link(scope.mesh, now, peer) {
        return BTreeSet::new();
    }
    let views = scope.engine.iter_reservations().chain(scope.engine.iter_incoming_reservations());
    let tunneled = views.filter(|view| {
        view.peer.to_address() != peer
            && scope.engine.find_funding_hops(view.id).contains(&Some(FundingHop::Peer(peer)))
    });
    tunneled.map(|view| view.peer.to_address()).collect()
}

/// Sends `payload` from this end of the reservation `id` to the other.
pub(crate) fn start_packet(
    scope: &mut Scope,
    now: Instant,
    id: ReservationId,
    is_for_beneficiary: bool,
    payload: Vec<u8>,
) {
    let hop = scope.engine.find_funding_hops(id)[usize::from(is_for_beneficiary)];
    if let Some(FundingHop::Peer(peer)) = hop {
        // A fixed limit would tell each relay its position.
        let hop_limit = MAX_HOP_COUNT as u8 + scope.transport.draw_random_byte() / 2;
        let packet = TunnelPacket { id, is_for_beneficiary, hop_limit, payload };
        scope.send_reservation_message(now, peer, &ReservationMessage::Tunnel(packet));
    }
}

/// Passes on `packet` from `source`. If it is for this node, returns it.
pub(crate) fn forward_packet(
    scope: &mut Scope,
    now: Instant,
    source: Address,
    packet: TunnelPacket,
) -> Option<TunnelPacket> {
    let hops = scope.engine.find_funding_hops(packet.id);
    let next_index = usize::from(packet.is_for_beneficiary);
    if hops[1 - next_index] != Some(FundingHop::Peer(source)) {
        return None;
    }
    match hops[next_index]? {
        FundingHop::End => Some(packet),
        FundingHop::Peer(peer) => {
            let hop_limit = packet.hop_limit.checked_sub(1)?;
            let message = ReservationMessage::Tunnel(TunnelPacket { hop_limit, ..packet });
            scope.send_reservation_message(now, peer, &message);
            None
        }
    }
}
