//! The counter purchases of the two days before the storm.

use rand::RngExt;
use rand_distr::Poisson;

use super::Town;
use super::options::{DAILY_PURCHASE_COUNT, GeneratorOptions, Stream};
use crate::PastPurchase;
use crate::economy::draw_amount_cents;
use crate::graph::PathFinder;

const DAY_COUNT: f64 = 2.0;

/// Draws further trips from each resident's choice of vendors. In a market that choice is an
/// exchangeable process, so further draws relate to the storm's trips as earlier ones would.
pub(super) fn generate_past_purchases(
    options: &GeneratorOptions,
    town: &Town,
) -> Vec<PastPurchase> {
    let rng = &mut options.create_rng(Stream::PastPurchases);
    let finder = &mut PathFinder::new(&town.graph);
    let counts = Poisson::new(DAY_COUNT * DAILY_PURCHASE_COUNT).expect("the mean is positive");
    let mut purchases = Vec::new();
    for mut customer in town.movement.customers.iter().cloned() {
        let payer = customer.phone;
        for _ in 0..rng.sample(counts) as usize {
            let payee = if town.vendors.is_empty() {
                town.profiles[payer as usize].draw_kiosk(rng)
            } else {
                // At time 0, which stands for the warm-up, a customer would not remember the trip.
                customer.draw_vendor(&town.vendors, 1, finder, rng).map(|(vendor, _)| vendor.node)
            };
            let amount_cents = draw_amount_cents(rng);
            purchases.extend(payee.map(|payee| PastPurchase { payer, payee, amount_cents }));
        }
    }
    purchases
}
