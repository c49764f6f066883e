//! When phones are suspended. A phone that sleeps runs only while its owner uses it: around each
//! payment, at random times of the day, and at an open stall.

use std::ops::Range;

use rand::seq::IteratorRandom;
use rand::{Rng, RngExt};
use rand_distr::Exp1;

use super::Town;
use super::movement::NIGHT_S;
use super::options::{DAY_S, GeneratorOptions, Stream};
use super::payments::draw_time_us;
use crate::time::merge_intervals;
use crate::{Fault, FaultKind, Interval, Method, NodeId, Payment, SECOND_US};

/// How long before a payment its owner wakes the phone, and how long after it the phone sleeps.
const LEAD_US: Range<u64> = 5 * SECOND_US..20 * SECOND_US;
const TRAIL_US: Range<u64> = 20 * SECOND_US..60 * SECOND_US;
/// The uses for other purposes. Each lasts `MIN_USE_S` and an exponentially distributed time.
const DAILY_USE_COUNT: usize = 20;
const MIN_USE_S: f64 = 15.0;
const MEAN_EXTRA_USE_S: f64 = 75.0;

/// Per node, the disjoint periods in which it is suspended, in time order.
pub(super) type Suspensions = Vec<Vec<Interval>>;

pub(super) fn generate_suspensions(
    options: &GeneratorOptions,
    town: &Town,
    payments: &[Payment],
    duration_us: u64,
) -> Suspensions {
    let rng = &mut options.create_rng(Stream::Sleep);
    let phone_ids = town.layout.get_phone_ids();
    let share = options.preset.get_parameters().sleeping_share;
    let sleeping_count = (share * phone_ids.len() as f64).round() as usize;
    let mut uses: Vec<Option<Vec<Interval>>> = vec![None; town.layout.get_node_count()];
    for phone in phone_ids.sample(rng, sleeping_count) {
        uses[phone as usize] = Some(draw_other_uses(duration_us, rng));
    }
    for vendor in &town.movement.attended_vendors {
        let periods_us = vendor.sites.iter().map(|site| &site.period_us);
        if let Some(uses) = &mut uses[vendor.node as usize] {
            uses.extend(periods_us.map(|it| Interval { start_us: it.start, end_us: it.end }));
        }
    }
    for payment in payments {
        let present_payee = (payment.method == Method::Invoice).then_some(payment.payee);
        for node in [payment.payer].into_iter().chain(present_payee) {
            if let Some(uses) = &mut uses[node as usize] {
                let start_us = payment.time_us.saturating_sub(draw_time_us(LEAD_US, rng));
                let end_us = payment.time_us + draw_time_us(TRAIL_US, rng);
                uses.push(Interval { start_us, end_us });
            }
        }
    }
    uses.into_iter().map(|uses| uses.map_or(Vec::new(), |it| list_gaps(it, duration_us))).collect()
}

pub(super) fn iter_suspend_faults(suspensions: &Suspensions) -> impl Iterator<Item = Fault> {
    (0..).zip(suspensions).flat_map(|(node, periods): (NodeId, _)| {
        periods.iter().map(move |period| Fault {
            time_us: period.start_us,
            node,
            kind: FaultKind::Suspend,
            duration_us: period.end_us - period.start_us,
        })
    })
}

fn draw_other_uses(duration_us: u64, rng: &mut impl Rng) -> Vec<Interval> {
    let mut uses = Vec::new();
    for day_us in (0..duration_us).step_by(DAY_S as usize * SECOND_US as usize) {
        for _ in 0..DAILY_USE_COUNT {
            let start_us = day_us + draw_time_us(0..NIGHT_S.start as u64 * SECOND_US, rng);
            let length_s = MIN_USE_S + MEAN_EXTRA_USE_S * rng.sample::<f64, _>(Exp1);
            uses.push(Interval { start_us, end_us: start_us + (length_s * 1000.0) as u64 * 1000 });
        }
    }
    uses
}

/// Returns the periods before `end_us` that lie in none of `uses`.
fn list_gaps(mut uses: Vec<Interval>, end_us: u64) -> Vec<Interval> {
    merge_intervals(&mut uses);
    let starts_us = [0].into_iter().chain(uses.iter().map(|period| period.end_us));
    let ends_us = uses.iter().map(|period| period.start_us.min(end_us)).chain([end_us]);
    let gaps = starts_us.zip(ends_us).map(|(start_us, end_us)| Interval { start_us, end_us });
    gaps.filter(|gap| gap.start_us < gap.end_us).collect()
}
