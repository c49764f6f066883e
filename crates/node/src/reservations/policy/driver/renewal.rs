//! Replaces the reservations of an earlier preparation, which would expire during the outage.

use std::time::Duration;

use meshpay_protocol::limits::MAX_EXPIRY_DISTANCE;
use meshpay_protocol::{Amount, Engine, ReservationId, ReservationPhase};

use super::{PolicyDriver, start_search};
use crate::api::PlannedReservation;
use crate::context::NodeContext;
use crate::reservations::Reservations;
use crate::reservations::policy::funds::get_remainder;
use crate::reservations::policy::{Action, Funds, Opening};

/// A preparation renews the automatic reservations that are older than this.
const MAX_PREPARED_AGE: Duration = Duration::from_secs(86_400);

/// The reservation `old_id` stays open until `new_id` is open, so that a failure loses nothing.
#[derive(Debug)]
pub(super) struct Renewal {
    old_id: ReservationId,
    new_id: ReservationId,
    /// The whole capacity. `new_id` has less if its route lacks the room for both reservations.
    opening: Opening,
}

impl PolicyDriver {
    /// Adds a successor of each old reservation in `funds` to `rows`, and opens it unless `is_dry_run`.
    pub(super) fn renew_reservations(
        &mut self,
        engine: &mut Engine,
        reservations: &mut Reservations,
        context: NodeContext,
        funds: &Funds,
        rows: &mut Vec<PlannedReservation>,
        is_dry_run: bool,
    ) {
        for view in funds.iter_automatic() {
            let (is_hub, capacity) = (view.is_routable, get_remainder(view));
            let is_due = view.phase == ReservationPhase::Open
                && capacity > Amount::ZERO
                && view.expiry + MAX_PREPARED_AGE < funds.time + MAX_EXPIRY_DISTANCE
                && self.renewals.iter().all(|renewal| renewal.old_id != view.id);
            let index = rows.iter().position(|it| (it.payee, it.is_hub) == (view.peer, is_hub));
            let (true, Some(index), Some(mut tag), Some(contact)) =
                (is_due, index, view.id.get_tag(), self.policy.find_contact(view.peer))
            else {
                continue;
            };
            tag.is_prepared = true;
            let mut id = None;
            if !is_dry_run {
                let opening = Opening { contact, is_hub, capacity, tag };
                let Ok(new_id) = start_search(engine, reservations, context, &opening) else {
                    continue;
                };
                self.restored_ids.insert(new_id, ());
                reservations.allow_halving(new_id);
                self.renewals.push(Renewal { old_id: view.id, new_id, opening });
                id = Some(new_id);
            }
            let row = &mut rows[index];
            row.existing = row.existing.saturating_sub(capacity);
            if row.amount == Amount::ZERO {
                (row.amount, row.id) = (capacity, id);
            } else {
                let row =
                    PlannedReservation { existing: Amount::ZERO, amount: capacity, id, ..*row };
                rows.insert(index + 1, row);
            }
        }
    }

    /// Closes each reservation whose successor is open, and then reserves what that successor lacks.
    pub(super) fn finish_renewals(
        &mut self,
        engine: &mut Engine,
        reservations: &mut Reservations,
        context: NodeContext,
    ) {
        self.are_renewals_due = false;
        let (views, mut actions) = (reservations.list_outgoing(engine), Vec::new());
        let find_view = |id| views.iter().find(|view| view.id == id);
        for renewal in std::mem::take(&mut self.renewals) {
            let Some(successor) = find_view(renewal.new_id) else { continue };
            match (&successor.phase, find_view(renewal.old_id).map(|view| &view.phase)) {
                (ReservationPhase::Open, None) => {
                    let capacity = renewal.opening.capacity.saturating_sub(successor.capacity);
                    if capacity > Amount::ZERO {
                        actions.push(Action::Open(Opening { capacity, ..renewal.opening }));
                    }
                    continue;
                }
                (ReservationPhase::Open, Some(ReservationPhase::Open)) => {
                    actions.push(Action::Close(renewal.old_id));
                }
                _ => {}
            }
            self.renewals.push(renewal);
        }
        self.apply_actions(engine, reservations, context, actions);
    }
}
