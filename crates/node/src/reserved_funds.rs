//! Sums the money that funding locks hold, for the wallet's balance.

use meshpay_protocol::{Amount, ChannelView, Engine, ReservationPhase, ReservationView};

use crate::api::ReservedFunds;

pub(crate) fn sum_reserved_funds(engine: &Engine, channels: &[ChannelView]) -> ReservedFunds {
    let own = Vec::from_iter(engine.iter_reservations());
    let incoming = Vec::from_iter(engine.iter_incoming_reservations());
    let offered: Amount = channels.iter().map(|channel| channel.funding.outgoing_amount).sum();
    let unredeemed = incoming.iter().map(|view| view.paid.saturating_sub(view.redeemed));
    let opening = own.iter().filter(|view| view.phase == ReservationPhase::Opening);
    ReservedFunds {
        own: own.iter().map(ReservationView::compute_unspent).sum(),
        opening: opening.map(ReservationView::compute_unspent).sum(),
        relayed: offered.saturating_sub(
            own.iter().map(|view| view.locked).chain([engine.sum_prepaid_claims()]).sum(),
        ),
        receivable: incoming.iter().map(ReservationView::get_available).sum(),
        unredeemed: unredeemed.chain([engine.sum_unredeemed_forwards()]).sum(),
    }
}
