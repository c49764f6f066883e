//! The clients that open, close and watch reservations.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use meshpay_runtime::model::{Reservation, ReservationPhase, ReservationRequest};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::faults::sleep_randomly;
use crate::network::Network;

fn record_reservation(network: &Network, view: &Reservation) {
    let reservations = &mut network.lock_record().reservations;
    let known = reservations.entry(view.id.to_string()).or_insert_with(|| view.clone());
    if view.paid_cents > known.paid_cents {
        *known = view.clone();
    }
}

/// Records the reservations of `node`, and returns those that are not final.
pub async fn list_reservations(network: &Network, node: usize) -> Option<Vec<Reservation>> {
    let mut views = network.nodes[node].client.list_reservations().await.ok()?;
    views.retain(|it| !matches!(it.phase, ReservationPhase::Closed | ReservationPhase::Failed));
    views.iter().for_each(|view| record_reservation(network, view));
    Some(views)
}

/// Asks `funder` to reserve `amount_cents` at `payee`.
pub async fn open_reservation(network: &Network, funder: usize, payee: usize, amount_cents: u64) {
    let target = network.nodes[payee].address.clone();
    let request = ReservationRequest {
        is_hub: false,
        target,
        amount_cents,
        max_fee_cents: None,
        timeout_ms: Some(3_000),
        sent_at_ms: None,
    };
    if let Ok(view) = network.nodes[funder].client.open_reservation(&request).await {
        record_reservation(network, &view);
    }
}

/// Closes the reservations of `node` for which `is_selected` holds. Returns whether it had none.
pub async fn close_reservations(
    network: &Network,
    node: usize,
    mut is_selected: impl FnMut(&Reservation) -> bool,
) -> bool {
    let Some(views) = list_reservations(network, node).await else { return false };
    for view in views.iter().filter(|it| it.phase != ReservationPhase::Closing && is_selected(it)) {
        // It may have closed by itself since it was listed.
        network.nodes[node].client.close_reservation(view.id).await.ok();
    }
    views.is_empty()
}

/// Keeps money reserved at `payee` until `is_stopped`. It closes what is nearly spent, and now and
/// then any reservation of either role.
pub async fn renew_reservations(
    network: Arc<Network>,
    [funder, payee]: [usize; 2],
    mut rng: StdRng,
    is_stopped: Arc<AtomicBool>,
) {
    while !is_stopped.load(Ordering::Relaxed) {
        let is_usable = |it: &Reservation| it.is_outgoing && it.phase != ReservationPhase::Closing;
        if list_reservations(&network, funder).await.is_some_and(|it| !it.iter().any(is_usable)) {
            open_reservation(&network, funder, payee, rng.random_range(200..700)).await;
        }
        sleep_randomly(&mut rng, 0..1_000).await;
        let is_selected =
            |it: &Reservation| it.amount_cents - it.paid_cents < 60 || rng.random_bool(0.03);
        close_reservations(&network, funder, is_selected).await;
    }
}
