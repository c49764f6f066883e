//! Sums the money that funding locks hold, for the wallet's balance.

use meshpay_protocol::{Amount, ChannelView, Engine, ReservationView};

use crate::api::ReservedFunds;

/// What the own funding lock of `view` holds beyond the payments that it has yet to pay out (V1).
fn compute_unspent(view: &ReservationView) -> Amount {
    let lock_amount = view.capacity.0 + view.path.as_ref().map_or(0, |path| path.fee.0);
    let compute_payout = |total: Amount| {
        Amount((u128::from(lock_amount) * u128::from(total.0) / u128::from(view.capacity.0)) as u64)
    };
    view.locked
        .saturating_sub(compute_payout(view.paid).saturating_sub(compute_payout(view.redeemed)))
}

pub(crate) fn sum_reserved_funds(engine: &Engine, channels: &[ChannelView]) -> ReservedFunds {
    let own = Vec::from_iter(engine.iter_reservations());
    let incoming = Vec::from_iter(engine.iter_incoming_reservations());
    let offered: Amount = channels.iter().map(|channel| channel.funding.outgoing_amount).sum();
    let unredeemed = incoming.iter().map(|view| view.paid.saturating_sub(view.redeemed));
    ReservedFunds {
        own: own.iter().map(compute_unspent).sum(),
        relayed: offered.saturating_sub(own.iter().map(|view| view.locked).sum()),
        receivable: incoming.iter().map(ReservationView::get_available).sum(),
        unredeemed: unredeemed.chain([engine.sum_unredeemed_forwards()]).sum(),
    }
}
