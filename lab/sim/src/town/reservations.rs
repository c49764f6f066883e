//! The clients' requests for virtual channels, and the close of all of them in the drain.

use std::time::Duration;

use meshpay_node::ReservationOptions;
use meshpay_node::api::Request;
use meshpay_protocol::{Amount, ReservationPhase, ReservationView};
use meshpay_scenario::NodeId;

use super::tasks::{Purpose, Task};
use super::{Phase, Town};

/// How long a funder tries routes for a reservation.
const ROUTE_TIMEOUT: Duration = Duration::from_secs(60);

/// A client's request about the virtual channels of two nodes. A scenario file cannot make one.
#[derive(Clone, Copy, Debug)]
pub struct ReservationRequest {
    /// When the client asks. Both nodes must be running for a request to open.
    pub time_us: i64,
    /// The node whose client asks.
    pub node: NodeId,
    /// The other end.
    pub peer: NodeId,
    /// What `node` reserves at `peer`. With `None`, it closes their virtual channels in either role.
    pub amount_cents: Option<u64>,
    /// Whether the reservation that it opens carries a hub channel.
    pub is_routable: bool,
}

impl Town<'_> {
    pub(super) fn schedule_reservations(&mut self, requests: &[ReservationRequest]) {
        for &request in requests {
            self.tasks.push(request.time_us, Task::Reserve(request));
        }
    }

    /// Reads the beneficiary's address, or the reservations to close.
    pub(super) fn start_reservation_request(&mut self, request: ReservationRequest) {
        let ReservationRequest { node, peer, amount_cents, is_routable, .. } = request;
        match amount_cents {
            Some(amount_cents) => {
                let purpose = Purpose::Beneficiary { funder: node, amount_cents, is_routable };
                self.send_request(peer, Request::GetInfo, purpose);
            }
            None => self.list_reservations(node, peer),
        }
    }

    pub(super) fn open_reservation(
        &mut self,
        funder: NodeId,
        target: String,
        amount_cents: u64,
        is_routable: bool,
    ) {
        let (amount, timeout) = (Amount(amount_cents), ROUTE_TIMEOUT);
        let request = Request::OpenReservation {
            target,
            is_routable,
            amount,
            max_fee: Some(amount),
            timeout,
        };
        self.send_request(funder, request, Purpose::Ignored);
        // A paused beneficiary may give its address only after the drain has closed the others.
        if self.phase == Phase::Drain {
            self.drain_reservations(funder);
        }
    }

    /// Keeps the wallet of `node` from opening reservations, and closes those that it has.
    pub(super) fn drain_reservations(&mut self, node: NodeId) {
        let options = ReservationOptions {
            enabled: false,
            advertise: false,
            ..ReservationOptions::default()
        };
        let purpose = Purpose::CloseReservations { peer: None };
        self.send_request(node, Request::SetReservationOptions(options), purpose);
    }

    /// Asks `node` for its reservations, in order to close those with `peer`.
    fn list_reservations(&mut self, node: NodeId, peer: NodeId) {
        self.send_request(
            node,
            Request::ListReservations,
            Purpose::CloseReservations { peer: Some(peer) },
        );
    }

    /// Closes the reservation that `node` describes as `view`, if its other end is `expected_peer`.
    /// In the drain it gives the two ends a contact, and each end asks only once.
    pub(super) fn close_reservation(
        &mut self,
        node: NodeId,
        view: &ReservationView,
        expected_peer: Option<NodeId>,
    ) {
        let Some(&peer) = self.nodes_by_key.get(&view.peer) else { return };
        let is_final = matches!(view.phase, ReservationPhase::Closed | ReservationPhase::Failed(_));
        if is_final || expected_peer.is_some_and(|expected| expected != peer) {
            return;
        }
        if self.phase == Phase::Drain {
            if !self.drained_reservations.insert((node, view.id)) {
                return;
            }
            let pairs = self.drain_pairs.add_pairs([(node, peer)]);
            self.add_drain_contacts(pairs);
        }
        self.send_request(node, Request::CloseReservation { id: view.id }, Purpose::Ignored);
    }
}
