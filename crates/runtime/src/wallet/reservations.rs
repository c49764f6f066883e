//! Reservations of this node and at it.

use std::collections::HashMap;
use std::time::Duration;

use meshpay_node::api::{Request, Response};
use meshpay_protocol::ReservationId;
use meshpay_protocol::text::{Invoice, Target};

use super::{Answer, Wallet, call_node};
use crate::clock::get_system_time;
use crate::model::{
    AutomaticReservationsRequest, Info, Preparation, PrepareRequest, Reservation,
    ReservationRequest,
};

impl Wallet {
    /// Plans where to reserve for an outage, and starts to open that unless it is a dry run.
    pub async fn prepare_for_outage(&self, request: PrepareRequest) -> Answer<Preparation> {
        let mut listed_counts = HashMap::<_, u32>::new();
        for target in request.purchases.iter().filter_map(|it| it.payee.parse().ok()) {
            let (Target::Invoice(Invoice { payee, .. }) | Target::Address(payee)) = target;
            *listed_counts.entry(payee.key).or_default() += 1;
        }
        let index = self.update_history_index().await?;
        let preparation = *call_node!(self, request.into(), Response::Preparation);
        Ok(Preparation::describe(preparation, |payee| {
            index.count_purchases(payee) + listed_counts.get(&payee).copied().unwrap_or(0)
        }))
    }

    /// Turns automatic reservations on or off.
    pub async fn set_automatic_reservations(
        &self,
        AutomaticReservationsRequest { is_enabled }: AutomaticReservationsRequest,
    ) -> Answer<Info> {
        self.request_info(Request::SetAutomaticReservations { is_enabled }).await
    }

    /// Returns the reservations of this node and at this node, and the latest that failed.
    pub async fn list_reservations(&self) -> Answer<Vec<Reservation>> {
        let views = call_node!(self, Request::ListReservations, Response::Reservations);
        Ok(views.iter().map(Reservation::from).collect())
    }

    /// Starts to reserve money at a payee. Payments to it then use the reservation by themselves.
    pub async fn open_reservation(&self, request: ReservationRequest) -> Answer<Reservation> {
        let sent_at = request.sent_at_ms.map_or_else(get_system_time, Duration::from_millis);
        match self.handle.call_node_since(request.into(), sent_at).await? {
            Response::Reservation(view) => Ok((&*view).into()),
            other => unreachable!("expected a reservation, got {other:?}"),
        }
    }

    /// Starts to return the unspent money of a reservation to its payer. Either end may ask.
    pub async fn close_reservation(&self, id: ReservationId) -> Answer<Reservation> {
        Ok((&*call_node!(self, Request::CloseReservation { id }, Response::Reservation)).into())
    }
}
