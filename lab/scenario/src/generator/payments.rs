//! The offered payments.

use std::collections::HashSet;
use std::ops::{Range, RangeInclusive};

use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, RngExt};

use super::Town;
use super::layout::Layout;
use super::movement::{NIGHT_S, PEAK_S, TRADING_S, Visit};
use super::options::{DAY_S, GeneratorOptions, HOUR_S, Stream};
use super::preset::{DailyCycle, Preset};
use super::profiles::is_payable;
use super::radio::ROUND_US;
use super::spending::draw_vendor_payments;
use crate::economy::{COUNTER_SHARE, COUNTER_TIMEOUT_US, REMOTE_TIMEOUT_S, draw_amount_cents};
use crate::graph::PathFinder;
use crate::{Contact, Method, NodeId, Payment, Position, SECOND_US};

/// The time from a customer's arrival at a counter to the first possible payment: two scan rounds
/// and the slowest set-up of any preset. So the link is up.
const LINK_DELAY_US: u64 = 2 * ROUND_US + 5 * SECOND_US;
/// Customers pay at least this long before they leave the counter.
const DEPARTURE_MARGIN_US: u64 = 5 * SECOND_US;
const LONG_TIMEOUT_S: RangeInclusive<u64> = 1200..=3600;
/// Where phones sleep, a remote payment to a resident may wait this long.
pub(super) const DAY_TIMEOUT_US: u64 = DAY_S as u64 * SECOND_US;
/// Payments of `ten-days` in one day, relative to those of its peak hour.
const DAY_TO_PEAK_RATIO: f64 = 1.5;
/// How far wages and supplier payments move up in the ranking by amount, which spans 1.
const RETURN_RANK_BONUS: f64 = 0.5;
const BURST_TIMEOUT_US: u64 = 600 * SECOND_US;
const REFERENCE_DISBURSEMENT_COUNT: f64 = 1000.0;
const DISBURSEMENT_DURATION_US: u64 = 120 * SECOND_US;
/// In a market, the share of the counter payments that go to a neighbor: a resident whose home is
/// within `NEIGHBOR_DISTANCE_M`, during a contact of at least `MIN_MEETING_US`.
const NEIGHBOR_SHARE: f64 = 0.1;
const NEIGHBOR_DISTANCE_M: f64 = 150.0;
const MIN_MEETING_US: u64 = 25 * SECOND_US;
/// Random draws per payment, after which a town is taken to have no more suitable pairs.
const MAX_DRAWS_PER_PAYMENT: usize = 100;

/// Remote payments between strangers, from half time on.
struct Burst {
    /// At the size of Port Halder.
    payment_count: f64,
    duration_us: u64,
    timeout_us: u64,
}

const AID_TRUCK_BURST: Burst =
    Burst { payment_count: 5000.0, duration_us: 10 * SECOND_US, timeout_us: BURST_TIMEOUT_US };
const PAYDAY_BURST: Burst =
    Burst { payment_count: 8000.0, duration_us: 120 * SECOND_US, timeout_us: 150 * SECOND_US };

#[derive(Clone, Copy)]
enum RemotePurpose {
    /// From a resident to its vendor.
    Order,
    /// From a resident to its relative.
    Transfer,
    /// From a vendor to one of its customers.
    Wage,
    /// From a vendor to its supplier.
    Supply,
}

const REMOTE_SHARES: [(RemotePurpose, f64); 4] = [
    (RemotePurpose::Order, 0.25),
    (RemotePurpose::Transfer, 0.3),
    (RemotePurpose::Wage, 0.33),
    (RemotePurpose::Supply, 0.12),
];

const MARKET_REMOTE_SHARES: [(RemotePurpose, f64); 4] = [
    (RemotePurpose::Order, 0.3),
    (RemotePurpose::Transfer, 0.6),
    (RemotePurpose::Wage, 0.07),
    (RemotePurpose::Supply, 0.03),
];

/// Returns the payments in time order. Only a market whose phones are all awake needs `contacts`, in
/// order of start.
pub(super) fn generate_payments(
    options: &GeneratorOptions,
    town: &Town,
    contacts: &[Contact],
) -> Vec<Payment> {
    let parameters = options.preset.get_parameters();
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
        let mut purchase_count = counter_count;
        if parameters.has_market {
            let count = (counter_count as f64 * NEIGHBOR_SHARE + rng.random::<f64>()) as usize;
            let meetings = if parameters.has_sleeping_phones() {
                draw_indoor_meetings(town, parameters.ranges.phone_m, &period_us, count, rng)
            } else {
                draw_neighbor_meetings(town, contacts, &period_us, count, rng)
            };
            payments.extend(draw_purchases(&meetings, &period_us, meetings.len(), rng));
            purchase_count -= meetings.len();
        }
        payments.extend(draw_purchases(&town.movement.visits, &period_us, purchase_count, rng));
        let draws = (0..count as usize * MAX_DRAWS_PER_PAYMENT)
            .filter_map(|_| draw_remote_payment(town, period_us.clone(), rng));
        payments.extend(draws.take(count as usize - counter_count));
    }
    assign_amounts(&mut payments, town.layout.get_phone_ids(), rng);
    if parameters.has_long_timeouts {
        for payment in &mut payments {
            payment.timeout_us = rng.random_range(LONG_TIMEOUT_S) * SECOND_US;
        }
    }
    if parameters.has_sleeping_phones() {
        let remote_payments = payments.iter_mut().filter(|it| it.method == Method::Address);
        for payment in remote_payments.filter(|it| town.is_resident(it.payee)) {
            payment.timeout_us = DAY_TIMEOUT_US;
        }
    }
    payments.extend(draw_vendor_payments(options, town, &payments));
    payments.extend(draw_burst(options, town, &payments));
    payments.extend(draw_disbursements(options, town));
    payments.sort_by_key(|payment| payment.time_us);
    payments
}

fn get_hourly_rate(options: &GeneratorOptions, time_s: f64) -> f64 {
    let (peak_rate, day_time_s) = (options.get_payments_per_hour(), time_s % DAY_S);
    match options.preset.get_parameters().daily_cycle {
        DailyCycle::Constant => peak_rate,
        DailyCycle::EvenDay if TRADING_S.contains(&day_time_s) => peak_rate,
        DailyCycle::MorningPeak if PEAK_S.contains(&day_time_s) => peak_rate,
        DailyCycle::MorningPeak if !NIGHT_S.contains(&day_time_s) => {
            peak_rate * (DAY_TO_PEAK_RATIO - 1.0) / (NIGHT_S.start / HOUR_S - 1.0)
        }
        DailyCycle::EvenDay | DailyCycle::MorningPeak => 0.0,
    }
}

/// Draws up to `count` contacts between neighbors that start in `period_us`, in order of start.
fn draw_neighbor_meetings(
    town: &Town,
    contacts: &[Contact],
    period_us: &Range<u64>,
    count: usize,
    rng: &mut impl Rng,
) -> Vec<Visit> {
    let [first, end] = [period_us.start, period_us.end]
        .map(|time_us| contacts.partition_point(|contact| contact.start_us < time_us));
    let finder = &mut PathFinder::new(&town.graph);
    let draws = (0..count * MAX_DRAWS_PER_PAYMENT).filter_map(|_| {
        let &Contact { start_us, end_us, node_a, node_b } = contacts[first..end].choose(rng)?;
        let [phone, vendor] = if rng.random() { [node_a, node_b] } else { [node_b, node_a] };
        let get_home = |node| town.layout.get_resident(node).home;
        let is_suitable = end_us.min(period_us.end) - start_us >= MIN_MEETING_US
            && town.is_resident(phone)
            && town.is_resident(vendor)
            && get_home(phone).get_distance_m(get_home(vendor)) <= NEIGHBOR_DISTANCE_M
            && is_payable(finder, [phone, vendor]);
        is_suitable.then_some(Visit { start_us, end_us, phone, vendor })
    });
    let mut meetings: Vec<_> = draws.take(count).collect();
    meetings.sort_unstable();
    meetings
}

/// Draws up to `count` meetings in `period_us`, in order of start, of two residents who are at home
/// or at work within `range_m` of each other. The contacts of sleeping phones follow from these.
fn draw_indoor_meetings(
    town: &Town,
    range_m: f64,
    period_us: &Range<u64>,
    count: usize,
    rng: &mut impl Rng,
) -> Vec<Visit> {
    let finder = &mut PathFinder::new(&town.graph);
    let Layout { residents, .. } = &town.layout;
    let to_node = |index: usize| town.layout.get_phone_ids().start + index as NodeId;
    let draws = (0..count * MAX_DRAWS_PER_PAYMENT).filter_map(|_| {
        let start_us = draw_time_us(period_us.clone(), rng);
        let meeting_us = start_us..start_us + MIN_MEETING_US;
        let get_sites = |index: usize| [residents[index].home, residents[index].workplace];
        let find_site = |index: usize| {
            let position = town.movement.find_stay(index, &meeting_us)?;
            let is_indoors = get_sites(index).contains(&position);
            (is_indoors && town.is_resident(to_node(index))).then_some(position)
        };
        let payer_index = rng.random_range(0..residents.len());
        let site = find_site(payer_index).filter(|_| meeting_us.end <= period_us.end)?;
        let is_near = |other: Position| other.get_distance_m(site) <= range_m;
        let payee_index = (0..residents.len())
            .filter(|&index| get_sites(index).into_iter().any(is_near))
            .filter(|&index| find_site(index).is_some_and(is_near))
            .choose(rng)?;
        let [phone, vendor] = [payer_index, payee_index].map(to_node);
        let meeting = Visit { start_us, end_us: meeting_us.end, phone, vendor };
        is_payable(finder, [phone, vendor]).then_some(meeting)
    });
    let mut meetings: Vec<_> = draws.take(count).collect();
    meetings.sort_unstable();
    meetings
}

/// Iterates over a visit for each counter payment to a resident, during which the two have a link.
pub(super) fn iter_resident_visits(
    town: &Town,
    payments: &[Payment],
) -> impl Iterator<Item = Visit> {
    let counter_payments = payments.iter().filter(|it| it.method == Method::Invoice);
    counter_payments.filter(|it| town.is_resident(it.payee)).map(|payment| Visit {
        start_us: payment.time_us.saturating_sub(LINK_DELAY_US),
        end_us: payment.time_us + DEPARTURE_MARGIN_US,
        phone: payment.payer,
        vendor: payment.payee,
    })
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
        payee: visit.vendor,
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

/// Draws the payer and payee of a remote payment where the vendors are kiosks.
fn draw_remote_pair(town: &Town, rng: &mut impl Rng) -> Option<(NodeId, NodeId)> {
    let phone = rng.random_range(town.layout.get_phone_ids());
    let profiles = &town.profiles[phone as usize];
    let (purpose, _) = REMOTE_SHARES.choose_weighted(rng, |(_, share)| *share).ok()?;
    Some(match purpose {
        RemotePurpose::Order => (phone, profiles.vendor?),
        RemotePurpose::Transfer => (phone, profiles.partner?),
        RemotePurpose::Wage => (profiles.draw_kiosk(rng)?, phone),
        RemotePurpose::Supply => {
            let kiosk = profiles.draw_kiosk(rng)?;
            (kiosk, town.profiles[kiosk as usize].partner?)
        }
    })
}

/// Draws the payer and payee of a remote payment in a market, from the visits before `end_us`.
fn draw_market_remote_pair(
    town: &Town,
    end_us: u64,
    rng: &mut impl Rng,
) -> Option<(NodeId, NodeId)> {
    let visits = &town.movement.visits;
    let visit = visits[..visits.partition_point(|visit| visit.start_us < end_us)].choose(rng)?;
    let (purpose, _) = MARKET_REMOTE_SHARES.choose_weighted(rng, |(_, share)| *share).ok()?;
    Some(match purpose {
        RemotePurpose::Order => (visit.phone, visit.vendor),
        RemotePurpose::Transfer => (visit.phone, town.profiles[visit.phone as usize].partner?),
        RemotePurpose::Wage => (visit.vendor, visit.phone),
        RemotePurpose::Supply => (visit.vendor, town.profiles[visit.vendor as usize].partner?),
    })
}

fn draw_remote_payment(town: &Town, period_us: Range<u64>, rng: &mut impl Rng) -> Option<Payment> {
    let (payer, payee) = if town.vendors.is_empty() {
        draw_remote_pair(town, rng)?
    } else {
        draw_market_remote_pair(town, period_us.end, rng)?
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

/// Draws the preset's burst, between pairs of residents that appear in no other payment.
fn draw_burst(options: &GeneratorOptions, town: &Town, payments: &[Payment]) -> Vec<Payment> {
    let burst = match options.preset {
        Preset::AidTruck => AID_TRUCK_BURST,
        Preset::Payday => PAYDAY_BURST,
        _ => return Vec::new(),
    };
    let rng = &mut options.create_rng(Stream::Burst);
    let finder = &mut PathFinder::new(&town.graph);
    let sort_pair = |first: NodeId, second: NodeId| (first.min(second), first.max(second));
    let mut pairs: HashSet<_> = payments.iter().map(|p| sort_pair(p.payer, p.payee)).collect();
    let count = (burst.payment_count * options.get_size_ratio()).round() as usize;
    let start_us = (options.get_half_time_s() * SECOND_US as f64) as u64;
    let draws = (0..count * MAX_DRAWS_PER_PAYMENT).filter_map(|_| {
        let [payer, payee] = [(); 2].map(|()| rng.random_range(town.layout.get_phone_ids()));
        let is_new = is_payable(finder, [payer, payee]) && pairs.insert(sort_pair(payer, payee));
        is_new.then(|| Payment {
            time_us: draw_time_us(start_us..start_us + burst.duration_us, rng),
            payer,
            payee,
            amount_cents: draw_amount_cents(rng),
            timeout_us: burst.timeout_us,
            method: Method::Address,
        })
    });
    draws.take(count).collect()
}

/// Draws each agency's payments to distinct residents. Agencies appear in no other payment as payers.
fn draw_disbursements(options: &GeneratorOptions, town: &Town) -> Vec<Payment> {
    let rng = &mut options.create_rng(Stream::Burst);
    let finder = &mut PathFinder::new(&town.graph);
    let count = (REFERENCE_DISBURSEMENT_COUNT * options.get_size_ratio()).round() as usize;
    let start_us = (options.get_half_time_s() * SECOND_US as f64) as u64;
    let mut payments = Vec::new();
    for agency in town.vendors.iter().filter(|vendor| vendor.is_agency()) {
        let mut phones: Vec<_> = town.layout.get_phone_ids().collect();
        phones.shuffle(rng);
        let payees = phones.into_iter().filter(|phone| is_payable(finder, [agency.node, *phone]));
        payments.extend(payees.take(count).map(|payee| Payment {
            time_us: draw_time_us(start_us..start_us + DISBURSEMENT_DURATION_US, rng),
            payer: agency.node,
            payee,
            amount_cents: draw_amount_cents(rng),
            timeout_us: BURST_TIMEOUT_US,
            method: Method::Address,
        }));
    }
    payments
}
