//! The handlers of reservations. Their doc comments are the text of the OpenAPI document.

use axum::Json;
use axum::extract::{Path, State};
use meshpay_node::api::{Request, Response};
use meshpay_protocol::ReservationId;

use super::routes::{Answer, Handle, call_node};
use crate::model::{Reservation, ReservationRequest};

/// Returns the reservations of this node and at this node, and the latest that failed.
#[utoipa::path(get, path = "/v1/reservations",
    responses((status = OK, description = "The reservations", body = Vec<Reservation>)))]
pub(super) async fn list_reservations(State(handle): Handle) -> Answer<Vec<Reservation>> {
    let views = call_node!(handle, Request::ListReservations, Response::Reservations);
    Ok(Json(views.iter().map(Reservation::from).collect()))
}

/// Starts to reserve money at a payee. Payments to it then use the reservation by themselves.
#[utoipa::path(post, path = "/v1/reservations",
    responses((status = OK, description = "The reservation, still opening", body = Reservation)))]
pub(super) async fn open_reservation(
    State(handle): Handle,
    Json(body): Json<ReservationRequest>,
) -> Answer<Reservation> {
    Ok(Json((&*call_node!(handle, body.into(), Response::Reservation)).into()))
}

/// Starts to return the unspent money of a reservation to its payer. Either end may ask.
#[utoipa::path(post, path = "/v1/reservations/{id}/close",
    params(("id" = String, Path, pattern = "^[0-9a-f]{16}$")),
    responses((status = OK, description = "The reservation", body = Reservation)))]
pub(super) async fn close_reservation(
    State(handle): Handle,
    Path(id): Path<ReservationId>,
) -> Answer<Reservation> {
    Ok(Json((&*call_node!(handle, Request::CloseReservation { id }, Response::Reservation)).into()))
}
