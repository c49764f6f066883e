//! Money that a payer has set aside for one payee or at a hub, which it can pay with no relay between them in reach.

use std::time::Duration;

use meshpay_base::Address;
use meshpay_node::api;
use meshpay_protocol::{self as protocol, Amount, NodeKey, ReservationId, ReservationView};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Failure, PayRequest};

/// A request to reserve money at a payee.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct ReservationRequest {
    /// The payee's address (`mpa1...`), or one of its invoices (`mpi1...`).
    pub target: String,
    pub amount_cents: u64,
    /// The most that relays get if all of it is spent; by default as for a payment.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub max_fee_cents: Option<u64>,
    /// How long routes are tried; 30,000 by default.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub timeout_ms: Option<u64>,
    /// The system clock from which `timeout_ms` counts, in milliseconds since the Unix epoch; by
    /// default as for a payment.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub sent_at_ms: Option<u64>,
    /// Whether `target` is a hub: the money then pays the nodes that it reaches, but not `target` itself.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default = false))]
    pub is_hub: bool,
}

impl From<ReservationRequest> for api::Request {
    fn from(request: ReservationRequest) -> Self {
        Self::OpenReservation {
            target: request.target,
            is_routable: request.is_hub,
            amount: Amount(request.amount_cents),
            max_fee: request.max_fee_cents.map(Amount),
            timeout: Duration::from_millis(
                request.timeout_ms.unwrap_or(PayRequest::DEFAULT_TIMEOUT_MS),
            ),
        }
    }
}

/// The stage of a reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum ReservationPhase {
    /// The payee has not accepted it yet.
    Opening,
    /// It takes payments.
    Open,
    /// It takes no payment, and the unspent money is on its way back.
    Closing,
    /// Final: the unspent money is back.
    Closed,
    /// Final: it never opened.
    Failed,
}

/// A reservation as one of its ends sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Reservation {
    #[schema(value_type = String)]
    pub id: ReservationId,
    /// Whether the money is this node's.
    pub is_outgoing: bool,
    /// Whether this wallet opened it by itself or in a preparation. It then tops it up, and closes
    /// it when it is unused or a payment needs the money.
    pub is_automatic: bool,
    /// Whether the payee is a hub, which passes the money on to the nodes that it reaches.
    pub is_hub: bool,
    /// The other end's short address.
    #[schema(value_type = String)]
    pub peer: Address,
    #[schema(value_type = String)]
    pub peer_key: NodeKey,
    pub phase: ReservationPhase,
    /// What was reserved.
    pub amount_cents: u64,
    /// What has been paid from it.
    pub paid_cents: u64,
    /// What can still be paid from it, at a hub with the open locks; 0 unless it is open.
    pub available_cents: u64,
    /// The part of `paid_cents` that this node's own channel does not show yet.
    pub unredeemed_cents: u64,
    /// What relays get if all of it is spent. Null at the payee, and until a route is found.
    pub fee_cents: Option<u64>,
    /// When it closes by itself.
    pub expires_at: u64,
    /// Why a failed reservation failed.
    pub failure: Option<Failure>,
}

impl From<&ReservationView> for Reservation {
    fn from(view: &ReservationView) -> Self {
        use protocol::ReservationPhase as Source;
        let (phase, failure) = match view.phase {
            Source::Opening => (ReservationPhase::Opening, None),
            Source::Open => (ReservationPhase::Open, None),
            Source::Closing => (ReservationPhase::Closing, None),
            Source::Closed => (ReservationPhase::Closed, None),
            Source::Failed(reason) => {
                let mut failure = Failure::new(reason, view.capacity);
                failure.message = failure.message.replace("The payment", "The reservation");
                (ReservationPhase::Failed, Some(failure))
            }
        };
        Self {
            id: view.id,
            is_outgoing: view.is_outgoing,
            is_automatic: view.is_outgoing && meshpay_node::is_automatic_reservation(view.id),
            is_hub: view.is_routable,
            peer: view.peer.to_address(),
            peer_key: view.peer,
            phase,
            amount_cents: view.capacity.0,
            paid_cents: view.paid.0,
            available_cents: match phase {
                ReservationPhase::Open => view.capacity.saturating_sub(view.paid).0,
                _ => 0,
            },
            unredeemed_cents: view.paid.saturating_sub(view.redeemed).0,
            fee_cents: view.path.as_ref().map(|path| path.fee.0),
            expires_at: view.expiry.0,
            failure,
        }
    }
}
