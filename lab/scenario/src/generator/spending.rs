//! The wages and supplies on which vendors spend a part of their takings.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Town;
use super::options::{DAY_S, GeneratorOptions, HOUR_S, Stream};
use super::payments::{DAY_TIMEOUT_US, draw_time_us};
use crate::economy::draw_amount_cents;
use crate::{Method, NodeId, Payment, SECOND_US};

/// When a vendor pays, in seconds after 07:00. It spends only takings that it has by then.
const SPENDING_S: std::ops::Range<f64> = 3.0 * HOUR_S..15.0 * HOUR_S;
/// The share of these payments that go to the vendor's supplier, and not to one of its customers.
const SUPPLY_SHARE: f64 = 0.25;
/// The size of such a payment, relative to a purchase.
const AMOUNT_FACTOR: u64 = 6;

/// Draws remote payments with which each vendor passes on the preset's share of the `payments`
/// that it is offered at its counter.
pub(super) fn draw_vendor_payments(
    options: &GeneratorOptions,
    town: &Town,
    payments: &[Payment],
) -> Vec<Payment> {
    let rng = &mut options.create_rng(Stream::Spending);
    let spent_share = options.preset.get_parameters().spent_takings_share;
    let to_us = |time_s: f64| (time_s * SECOND_US as f64) as u64;
    let (day_us, end_us) = (to_us(DAY_S), to_us(options.get_payment_duration_s()));
    let mut sales: BTreeMap<(NodeId, u64), Vec<&Payment>> = BTreeMap::new();
    for sale in
        payments.iter().filter(|it| it.method == Method::Invoice && town.is_vendor(it.payee))
    {
        sales.entry((sale.payee, sale.time_us / day_us)).or_default().push(sale);
    }
    let mut vendor_payments = Vec::new();
    for ((vendor, day), mut sales) in sales {
        sales.sort_by_key(|sale| sale.time_us);
        let mut budget_cents = 0.0;
        let mut amount_cents = AMOUNT_FACTOR * draw_amount_cents(rng);
        for (index, sale) in sales.iter().enumerate() {
            budget_cents += spent_share * sale.amount_cents as f64;
            while budget_cents >= amount_cents as f64 {
                let start_us = sale.time_us.max(day * day_us + to_us(SPENDING_S.start));
                let last_us = (day * day_us + to_us(SPENDING_S.end)).max(start_us + 1);
                let time_us = draw_time_us(start_us..last_us, rng);
                let supplier = town.profiles[vendor as usize].partner;
                let payee = match supplier.filter(|_| rng.random_bool(SUPPLY_SHARE)) {
                    Some(supplier) => supplier,
                    None => sales[..=index].choose(rng).expect("the slice is not empty").payer,
                };
                vendor_payments.extend((time_us < end_us).then_some(Payment {
                    time_us,
                    payer: vendor,
                    payee,
                    amount_cents,
                    timeout_us: DAY_TIMEOUT_US,
                    method: Method::Address,
                }));
                budget_cents -= amount_cents as f64;
                amount_cents = AMOUNT_FACTOR * draw_amount_cents(rng);
            }
        }
    }
    vendor_payments
}
