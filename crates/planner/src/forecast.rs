//! Forecasts what a plan pays, by a replay of purchases that are drawn from the estimated demand.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::build_plan;
use crate::demand::Demand;
use crate::replay::Network;
use crate::town::{Member, Options, PlanError, Position, Purchase, Town};

/// What [`Forecast`] adds to the kiosks' or the phones' money.
pub const EXTRA_MONEY_PERCENT: u64 = 25;
/// A vendor further than this from every kiosk is taken to be out of their reach.
pub const KIOSK_RANGE_M: f64 = 60.0;
/// The share of its takings that a vendor pays out again, to its customers.
const WAGE_SHARE: f64 = 0.5;
/// The size of such a payment, in mean purchases.
const WAGE_PURCHASE_COUNT: f64 = 6.0;
/// Bounds the time of a forecast for implausible takings: a buyer makes at most this many a day.
const MAX_DAILY_PURCHASE_COUNT: f64 = 50.0;
/// An outage has at least about this many purchases in the replays together, so that a small town's
/// shares do not depend on the draw.
const MIN_SAMPLE_COUNT: usize = 50_000;
const MAX_REPLAY_COUNT: usize = 200;

/// The shares of the counter purchases that the channels' balances can pay.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PaidShares {
    pub first_day: f64,
    pub last_day: f64,
    pub whole_outage: f64,
}

/// Each variant is planned anew, and replays the same purchases.
#[derive(Clone, Debug, PartialEq)]
pub struct Forecast {
    /// While the kiosks reach each other, and the vendors within [`KIOSK_RANGE_M`].
    pub planned: PaidShares,
    /// While only a channel between the payer and the payee can pay.
    pub without_kiosks: PaidShares,
    pub with_more_kiosk_money: PaidShares,
    pub with_more_phone_money: PaidShares,
    /// The vendor beside which one more kiosk would bring most sales into reach, if any is out of reach.
    pub with_another_kiosk: Option<(usize, PaidShares)>,
}

/// Forecasts the plan of `town` and its variants.
pub fn forecast_purchases(town: &Town, options: &Options) -> Result<Forecast, PlanError> {
    town.validate()?;
    let demand = Demand::estimate(town, options)?;
    let mut outages = vec![draw_outage(town, options, &demand, 0)];
    let purchase_count: usize = outages[0].iter().map(Vec::len).sum();
    let replay_count = (MIN_SAMPLE_COUNT / purchase_count.max(1)).min(MAX_REPLAY_COUNT);
    outages.extend((1..replay_count).map(|seed| draw_outage(town, options, &demand, seed as u64)));

    let replay = |town: &Town, uses_kiosks: bool| {
        let demand = Demand::estimate(town, options).expect("each variant has the town's demand");
        replay_outages(town, options, &demand, &outages, uses_kiosks)
    };
    let site_vendor = find_kiosk_site(town, &demand);
    let variants = [
        Some((town.clone(), true)),
        Some((town.clone(), false)),
        Some((add_money(town, Member::is_kiosk), true)),
        Some((add_money(town, |member| !member.is_kiosk()), true)),
        site_vendor.map(|vendor| (add_kiosk(town, vendor), true)),
    ];
    let variants = variants.par_iter().flatten();
    let shares: Vec<_> = variants.map(|(town, uses_kiosks)| replay(town, *uses_kiosks)).collect();
    Ok(Forecast {
        planned: shares[0],
        without_kiosks: shares[1],
        with_more_kiosk_money: shares[2],
        with_more_phone_money: shares[3],
        with_another_kiosk: site_vendor.map(|vendor| (vendor, shares[4])),
    })
}

fn add_money(town: &Town, is_selected: impl Fn(&Member) -> bool) -> Town {
    let mut town = town.clone();
    for member in town.members.iter_mut().filter(|member| is_selected(member)) {
        member.money_cents += member.money_cents * EXTRA_MONEY_PERCENT / 100;
    }
    town
}

/// Returns `town` with a kiosk at the position of `vendor`, which shares the other kiosks' money.
fn add_kiosk(town: &Town, vendor: usize) -> Town {
    let mut town = town.clone();
    let position = town.members[vendor].position;
    town.members.push(Member { position, ..Member::new(meshpay_base::NodeKind::Kiosk, 0) });
    town
}

/// Returns the position of `vendor`, if the positions show that no kiosk is in its range.
fn find_unreached_position(town: &Town, kiosks: &[usize], vendor: usize) -> Option<Position> {
    let member = &town.members[vendor];
    let is_far = |&kiosk| town.get_distance_m(vendor, kiosk).is_some_and(|it| it > KIOSK_RANGE_M);
    member.position.filter(|_| member.nearby_kiosks.is_empty() && kiosks.iter().all(is_far))
}

fn list_unreached_vendors(town: &Town, demand: &Demand) -> Vec<(usize, Position)> {
    let kiosks = Vec::from_iter(town.iter_kiosks());
    let find_position = |vendor| Some((vendor, find_unreached_position(town, &kiosks, vendor)?));
    demand.iter_vendors().filter_map(find_position).collect()
}

/// Returns the vendor within whose range the most takings are out of the kiosks' reach.
fn find_kiosk_site(town: &Town, demand: &Demand) -> Option<usize> {
    let unreached = list_unreached_vendors(town, demand);
    let gains = unreached.iter().map(|&(vendor, site)| {
        let covered = unreached.iter().filter(|(_, it)| it.get_distance_m(site) <= KIOSK_RANGE_M);
        (vendor, covered.map(|&(other, _)| demand.takings_cents[other]).sum::<f64>())
    });
    gains.max_by(|first, second| first.1.total_cmp(&second.1)).map(|(vendor, _)| vendor)
}

/// Draws the purchases of each day. The amounts are the payee's past ones, or else exponential.
fn draw_outage(town: &Town, options: &Options, demand: &Demand, seed: u64) -> Vec<Vec<Purchase>> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut past_amounts = vec![Vec::new(); town.members.len()];
    town.purchases.iter().for_each(|it| past_amounts[it.payee].push(it.amount_cents));
    let vendors = Vec::from_iter(demand.iter_vendors());
    let mut days = vec![Vec::new(); options.outage_day_count.ceil() as usize];
    for (payer, buyer) in demand.buyers.iter().enumerate() {
        let count = buyer.purchase_count.min(MAX_DAILY_PURCHASE_COUNT * options.outage_day_count);
        for _ in 0..(count + random.random::<f64>()) as usize {
            let mut remaining_share: f64 = random.random();
            let listed = buyer.shares.iter().find(|(_, share)| {
                remaining_share -= share;
                remaining_share < 0.0
            });
            let payee = listed.map(|(payee, _)| payee).or_else(|| vendors.choose(random));
            let Some(&payee) = payee.filter(|&&payee| payee != payer) else { continue };
            let amount_cents = past_amounts[payee].choose(random).copied().unwrap_or_else(|| {
                (-demand.sale_cents[payee] * (1.0 - random.random::<f64>()).ln()) as u64 + 1
            });
            let day = (random.random::<f64>() * options.outage_day_count) as usize;
            days[day].push(Purchase { payer, payee, amount_cents });
        }
    }
    days.iter_mut().for_each(|purchases| purchases.shuffle(random));
    days
}

fn replay_outages(
    town: &Town,
    options: &Options,
    demand: &Demand,
    outages: &[Vec<Vec<Purchase>>],
    uses_kiosks: bool,
) -> PaidShares {
    let plan = build_plan(town, options, demand);
    let mut is_reached = vec![uses_kiosks; town.members.len()];
    list_unreached_vendors(town, demand).iter().for_each(|&(vendor, _)| is_reached[vendor] = false);
    let wage_cents = (WAGE_PURCHASE_COUNT * demand.purchase_cents) as u64;
    // The paid and the offered purchases of each day.
    let mut counts = vec![[0_u64; 2]; outages[0].len()];
    for days in outages {
        let mut network = Network::new(town.members.len(), &plan);
        let mut owed_cents = vec![0.0; town.members.len()];
        for (purchases, [paid_count, offered_count]) in days.iter().zip(&mut counts) {
            *offered_count += purchases.len() as u64;
            for &Purchase { payer, payee, amount_cents } in purchases {
                if !network.transfer([payer, payee], amount_cents, is_reached[payee]) {
                    continue;
                }
                *paid_count += 1;
                owed_cents[payee] += WAGE_SHARE * amount_cents as f64;
                if demand.is_vendor(payee) && owed_cents[payee] >= wage_cents as f64 {
                    owed_cents[payee] -= wage_cents as f64;
                    network.transfer([payee, payer], wage_cents, is_reached[payee]);
                }
            }
        }
    }
    let compute_share = |counts: &[[u64; 2]]| {
        let [paid, offered] = [0, 1].map(|it| counts.iter().map(|day| day[it]).sum::<u64>());
        paid as f64 / offered.max(1) as f64
    };
    PaidShares {
        first_day: compute_share(&counts[..1]),
        last_day: compute_share(&counts[counts.len() - 1..]),
        whole_outage: compute_share(&counts),
    }
}
