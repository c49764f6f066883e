//! The messages about reservations that are no part of the payment protocol. None moves money.

use meshpay_base::Address;
use meshpay_protocol::{ReleaseCause, ReservationId};
use serde::{Deserialize, Serialize};

use crate::peers::contacts::InvoiceQuery;
use crate::reservations::policy::{Listing, MAX_LISTING_COUNT, SignedAdvert};

/// Exceeds every message between the two ends of a reservation.
const MAX_TUNNEL_PAYLOAD_BYTES: usize = 8192;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ReservationMessage {
    /// From a vendor to a radio neighbor, and from that to its next neighbors.
    Advert(SignedAdvert),
    /// From a node to a channel peer, over the internet.
    Vendors(Vec<Listing>),
    Tunnel(TunnelPacket),
    EchoRequest(Option<InvoiceQuery>),
    EchoReply {
        /// Some of the last hops through which the sender takes no voucher yet (V3).
        voucher_waits: Vec<Address>,
        /// That of the request.
        query: Option<InvoiceQuery>,
        /// Why the sender would refuse a payment of the invoice of `query`.
        refusal: Option<ReleaseCause>,
        /// Some of the sender's peers whose channels that invoice cannot use (S10).
        excluded_peers: Vec<Address>,
    },
}

/// A packet that channel peers pass along the funding locks of a reservation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TunnelPacket {
    pub id: ReservationId,
    pub is_for_beneficiary: bool,
    /// How many more relays may pass it on. Locks that share an id could form a cycle.
    pub hop_limit: u8,
    /// An encrypted protocol message. Without one, the beneficiary returns the packet.
    pub payload: Vec<u8>,
}

impl ReservationMessage {
    pub const MAX_VOUCHER_WAIT_COUNT: usize = 16;
    pub const MAX_EXCLUDED_PEER_COUNT: usize = 16;

    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Advert(signed) => signed.is_valid(),
            Self::Vendors(listings) => {
                listings.len() <= MAX_LISTING_COUNT
                    && listings.iter().all(|listing| listing.advert.is_well_formed())
            }
            Self::Tunnel(packet) => packet.payload.len() <= MAX_TUNNEL_PAYLOAD_BYTES,
            Self::EchoRequest(_) => true,
            Self::EchoReply { voucher_waits, excluded_peers, .. } => {
                voucher_waits.len() <= Self::MAX_VOUCHER_WAIT_COUNT
                    && excluded_peers.len() <= Self::MAX_EXCLUDED_PEER_COUNT
            }
        }
    }
}
