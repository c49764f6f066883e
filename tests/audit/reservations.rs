//! The clients that open, close and watch reservations.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use meshpay_runtime::model::{Reservation, ReservationPhase, ReservationRequest};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::faults::sleep_randomly;
use crate::network::Network;
use crate::record::HubFunding;

/// The node at which money is reserved.
#[derive(Clone, Copy)]
pub struct Beneficiary {
    pub node: usize,
    pub is_hub: bool,
}

fn record_reservation(network: &Network, node: usize, view: &Reservation) {
    let mut record = network.lock_record();
    // The route, and so the fee, can change until the reservation is open.
    if let Some(fee_cents) = view.fee_cents
        && view.is_hub
        && matches!(view.phase, ReservationPhase::Open | ReservationPhase::Closing)
    {
        record
            .hub_fundings
            .entry(view.id.to_string())
            .or_insert(HubFunding { funder: node, fee_cents });
    }
    let known = record.reservations.entry(view.id.to_string()).or_insert_with(|| view.clone());
    if view.paid_cents > known.paid_cents {
        *known = view.clone();
    }
}

/// Records the reservations of `node`, and returns those that are not final.
pub async fn list_reservations(network: &Network, node: usize) -> Option<Vec<Reservation>> {
    let mut views = network.nodes[node].client.list_reservations().await.ok()?;
    views.retain(|it| !matches!(it.phase, ReservationPhase::Closed | ReservationPhase::Failed));
    views.iter().for_each(|view| record_reservation(network, node, view));
    Some(views)
}

/// Asks `funder` to reserve `amount_cents` at `beneficiary`.
pub async fn open_reservation(
    network: &Network,
    funder: usize,
    beneficiary: Beneficiary,
    amount_cents: u64,
) {
    let target = network.nodes[beneficiary.node].address.clone();
    let request = ReservationRequest {
        is_hub: beneficiary.is_hub,
        target,
        amount_cents,
        max_fee_cents: None,
        timeout_ms: Some(3_000),
        sent_at_ms: None,
    };
    if let Ok(view) = network.nodes[funder].client.open_reservation(&request).await {
        record_reservation(network, funder, &view);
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

/// Keeps money reserved at `beneficiary` until `is_stopped`. Of the reservations with the same
/// `is_hub`, it closes those that are nearly spent, and now and then any of either role.
pub async fn renew_reservations(
    network: Arc<Network>,
    funder: usize,
    beneficiary: Beneficiary,
    mut rng: StdRng,
    is_stopped: Arc<AtomicBool>,
) {
    let is_same_kind = |it: &Reservation| it.is_hub == beneficiary.is_hub;
    let (amounts_cents, min_available_cents) =
        if beneficiary.is_hub { (600..1_500, 200) } else { (200..700, 60) };
    while !is_stopped.load(Ordering::Relaxed) {
        let is_usable = |it: &Reservation| {
            is_same_kind(it) && it.is_outgoing && it.phase != ReservationPhase::Closing
        };
        if list_reservations(&network, funder).await.is_some_and(|it| !it.iter().any(is_usable)) {
            open_reservation(
                &network,
                funder,
                beneficiary,
                rng.random_range(amounts_cents.clone()),
            )
            .await;
        }
        sleep_randomly(&mut rng, 0..1_000).await;
        let is_selected = |it: &Reservation| {
            is_same_kind(it)
                && (it.amount_cents - it.paid_cents < min_available_cents || rng.random_bool(0.03))
        };
        close_reservations(&network, funder, is_selected).await;
    }
}
