//! Reservations of this node and at it.

use meshpay_node::api::{Request, Response};
use meshpay_protocol::ReservationId;

use super::{Answer, Wallet, call_node};
use crate::model::{Reservation, ReservationRequest};

impl Wallet {
    /// Returns the reservations of this node and at this node, and the latest that failed.
    pub async fn list_reservations(&self) -> Answer<Vec<Reservation>> {
        let views = call_node!(self, Request::ListReservations, Response::Reservations);
        Ok(views.iter().map(Reservation::from).collect())
    }

    /// Starts to reserve money at a payee. Payments to it then use the reservation by themselves.
    pub async fn open_reservation(&self, request: ReservationRequest) -> Answer<Reservation> {
        Ok((&*call_node!(self, request.into(), Response::Reservation)).into())
    }

    /// Starts to return the unspent money of a reservation to its payer. Either end may ask.
    pub async fn close_reservation(&self, id: ReservationId) -> Answer<Reservation> {
        Ok((&*call_node!(self, Request::CloseReservation { id }, Response::Reservation)).into())
    }
}
