//! The offered payments.

use std::collections::HashSet;
use std::ops::{Range, RangeInclusive};

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt};

use super::Town;
use super::habits::is_payable;
use super::movement::{NIGHT_S, PEAK_S, Visit};
use super::options::{DAY_S, GeneratorOptions, HOUR_S, Preset, Stream};
use super::radio::ROUND_US;
use crate::economy::{COUNTER_SHARE, COUNTER_TIMEOUT_US, REMOTE_TIMEOUT_S, draw_amount_cents};
use crate::graph::PathFinder;
use crate::{Method, NodeId, Payment, SECOND_US};

/// The time from a customer's arrival at a counter to the first possible payment: two scan rounds
/// and the slowest set-up of any preset. So the link is up.
const LINK_DELAY_US: u64 = 2 * ROUND_US + 5 * SECOND_US;
/// Customers pay at least this long before they leave the counter.
const DEPARTURE_MARGIN_US: u64 = 5 * SECOND_US;
const ISLANDS_TIMEOUT_S: RangeInclusive<u64> = 1200..=3600;
/// Payments of `ten-days` in one day, relative to those of its peak hour.
const DAY_TO_PEAK_RATIO: f64 = 1.5;
/// How far wages and supplier payments move up in the ranking by amount, which spans 1.
const RETURN_RANK_BONUS: f64 = 0.5;
const REFERENCE_BURST_PAYMENT_COUNT: f64 = 5000.0;
const BURST_DURATION_US: u64 = 10 * SECOND_US;
const BURST_TIMEOUT_US: u64 = 600 * SECOND_US;
/// Random draws per payment, after which a town is taken to have no more suitable pairs.
const MAX_DRAWS_PER_PAYMENT: usize = 100;

#[derive(Clone, Copy)]
enum RemotePurpose {
    /// From a resident to its large vendor.
    Order,
    /// From a resident to its relative.
    Transfer,
    /// From a kiosk to one of its customers.
    Wage,
    /// From a kiosk to its supplier.
    Supply,
}

const REMOTE_SHARES: [(RemotePurpose, f64); 4] = [
    (RemotePurpose::Order, 0.25),
    (RemotePurpose::Transfer, 0.3),
    (RemotePurpose::Wage, 0.33),
    (RemotePurpose::Supply, 0.12),
];

/// Returns the payments in time order.
pub(super) fn generate_payments(options: &GeneratorOptions, town: &Town) -> Vec<Payment> {
    let rng = &mut options.create_rng(Stream::Payments);
    let duration_s = options.get_payment_duration_s();
    let mut payments = Vec::new();
    for hour in 0..(duration_s / HOUR_S).ceil() as u64 {
        let start_s = hour as f64 * HOUR_S;
        let end_s = duration_s.min(start_s + HOUR_S);
        let count = (get_hourly_rate(options, start_s) * (end_s - start_s) / HOUR_S).round();
        let counter_count = (count * COUNTER_SHARE).round() as usize;
        let [start_us, end_us] = [start_s, end_s].map(|time_s| (time_s * SECOND_US as f64) as u64);
        let period_us = start_us..end_us.max(start_us + 1);
        payments.extend(draw_purchases(&town.movement.visits, &period_us, counter_count, rng));
        let draws = (0..count as usize * MAX_DRAWS_PER_PAYMENT)
            .filter_map(|_| draw_remote_payment(town, period_us.clone(), rng));
        payments.extend(draws.take(count as usize - counter_count));
    }
    assign_amounts(&mut payments, town.layout.get_phone_ids(), rng);
    if options.preset == Preset::Islands {
        for payment in &mut payments {
            payment.timeout_us = rng.random_range(ISLANDS_TIMEOUT_S) * SECOND_US;
        }
    }
    if options.preset == Preset::AidTruck {
        payments.extend(draw_burst(options, town, &payments));
    }
    payments.sort_by_key(|payment| payment.time_us);
    payments
}

fn get_hourly_rate(options: &GeneratorOptions, time_s: f64) -> f64 {
    let (peak_rate, day_time_s) = (options.get_payments_per_hour(), time_s % DAY_S);
    if options.preset != Preset::TenDays || PEAK_S.contains(&day_time_s) {
        peak_rate
    } else if NIGHT_S.contains(&day_time_s) {
        0.0
    } else {
        peak_rate * (DAY_TO_PEAK_RATIO - 1.0) / (NIGHT_S.start / HOUR_S - 1.0)
    }
}

/// Draws `count` counter payments in `period_us`. A visit gets a second payment only after every
/// visit has one.
fn draw_purchases(
    visits: &[Visit],
    period_us: &Range<u64>,
    count: usize,
    rng: &mut impl Rng,
) -> Vec<Payment> {
    let [first, end] = [period_us.start, period_us.end]
        .map(|time_us| visits.partition_point(|visit| visit.start_us < time_us));
    let mut windows: Vec<_> = visits[first..end]
        .iter()
        .map(|visit| {
            let start_us = if visit.start_us == 0 { 0 } else { visit.start_us + LINK_DELAY_US };
            (visit, start_us..visit.end_us.saturating_sub(DEPARTURE_MARGIN_US).min(period_us.end))
        })
        .filter(|(_, window_us)| !window_us.is_empty())
        .collect();
    windows.shuffle(rng);
    let purchases = windows.iter().cycle().take(count).map(|(visit, window_us)| Payment {
        time_us: draw_time_us(window_us.clone(), rng),
        payer: visit.phone,
        payee: visit.kiosk,
        amount_cents: 0,
        timeout_us: COUNTER_TIMEOUT_US,
        method: Method::Invoice,
    });
    purchases.collect()
}

/// Draws a time in `window_us`, rounded down to milliseconds.
pub(super) fn draw_time_us(window_us: Range<u64>, rng: &mut impl Rng) -> u64 {
    rng.random_range(window_us) / 1000 * 1000
}

fn draw_remote_payment(town: &Town, period_us: Range<u64>, rng: &mut impl Rng) -> Option<Payment> {
    let phone = rng.random_range(town.layout.get_phone_ids());
    let habits = &town.habits[phone as usize];
    let (purpose, _) = REMOTE_SHARES.choose_weighted(rng, |(_, share)| *share).ok()?;
    let (payer, payee) = match purpose {
        RemotePurpose::Order => (phone, habits.vendor?),
        RemotePurpose::Transfer => (phone, habits.partner?),
        RemotePurpose::Wage => (habits.draw_kiosk(rng)?, phone),
        RemotePurpose::Supply => {
            let kiosk = habits.draw_kiosk(rng)?;
            (kiosk, town.habits[kiosk as usize].partner?)
        }
    };
    Some(Payment {
        time_us: draw_time_us(period_us, rng),
        payer,
        payee,
        amount_cents: 0,
        timeout_us: rng.random_range(REMOTE_TIMEOUT_S) * SECOND_US,
        method: Method::Address,
    })
}

/// Gives out log-normal amounts such that kiosks tend to pay the larger ones.
fn assign_amounts(payments: &mut [Payment], phone_ids: Range<NodeId>, rng: &mut impl Rng) {
    let mut amounts_cents: Vec<_> = payments.iter().map(|_| draw_amount_cents(rng)).collect();
    amounts_cents.sort_unstable();
    payments.sort_by_cached_key(|payment| {
        let bonus = if phone_ids.contains(&payment.payer) { 0.0 } else { RETURN_RANK_BONUS };
        (rng.random::<f64>() + bonus).to_bits()
    });
    for (payment, amount_cents) in payments.iter_mut().zip(amounts_cents) {
        payment.amount_cents = amount_cents;
    }
}

/// Draws the burst of `aid-truck`, between pairs of residents that appear in no other payment.
fn draw_burst(options: &GeneratorOptions, town: &Town, payments: &[Payment]) -> Vec<Payment> {
    let rng = &mut options.create_rng(Stream::Burst);
    let finder = &mut PathFinder::new(&town.graph);
    let sort_pair = |first: NodeId, second: NodeId| (first.min(second), first.max(second));
    let mut pairs: HashSet<_> = payments.iter().map(|p| sort_pair(p.payer, p.payee)).collect();
    let count = (REFERENCE_BURST_PAYMENT_COUNT * options.get_size_ratio()).round() as usize;
    let start_us = (options.get_half_time_s() * SECOND_US as f64) as u64;
    let draws = (0..count * MAX_DRAWS_PER_PAYMENT).filter_map(|_| {
        let [payer, payee] = [(); 2].map(|()| rng.random_range(town.layout.get_phone_ids()));
        let is_new = is_payable(finder, [payer, payee]) && pairs.insert(sort_pair(payer, payee));
        is_new.then(|| Payment {
            time_us: draw_time_us(start_us..start_us + BURST_DURATION_US, rng),
            payer,
            payee,
            amount_cents: draw_amount_cents(rng),
            timeout_us: BURST_TIMEOUT_US,
            method: Method::Address,
        })
    });
    draws.take(count).collect()
}
