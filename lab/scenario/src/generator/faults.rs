//! Flat batteries, random faults, wrong clocks, and the reboot of the busiest kiosks.

use std::cmp::Reverse;
use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use super::layout::Layout;
use super::movement::NIGHT_S;
use super::options::{DAY_S, FaultClass, GeneratorOptions, HOUR_S, Stream};
use super::payments::draw_time_us;
use super::preset::DailyCycle;
use super::sleep::{Suspensions, iter_suspend_faults};
use crate::{Fault, FaultKind, NodeId, Payment, SECOND_US};

/// The share of phones and small kiosks that are flat at any time. Large vendors have generators.
const FLAT_SHARE: f64 = 0.03;
const FLAT_DURATION_US: Range<u64> = 1200 * SECOND_US..14_400 * SECOND_US;
/// With [`DailyCycle::EvenDay`], the probability that a phone is flat in a night. It goes flat in
/// the night's first two hours, and returns within an hour of the night's end.
const NIGHTLY_FLAT_SHARE: f64 = 0.8;
const REBOOT_DURATION_US: Range<u64> = 10 * SECOND_US..60 * SECOND_US;
const PAUSE_DURATION_US: Range<u64> = SECOND_US..30 * SECOND_US;
const SUSPEND_DURATION_US: Range<u64> = 5 * SECOND_US..300 * SECOND_US;
const DISK_AGE_US: Range<u64> = SECOND_US..600 * SECOND_US;
const SKEW_DURATION_US: Range<u64> = 60 * SECOND_US..600 * SECOND_US;
const MAX_SKEW_S: i64 = 6 * 3600;
const BUSIEST_REBOOT_DURATION_US: u64 = 30 * SECOND_US;

/// Returns the faults in time order.
pub(super) fn generate_faults(
    options: &GeneratorOptions,
    layout: &Layout,
    payments: &[Payment],
    suspensions: &Suspensions,
    duration_us: u64,
) -> Vec<Fault> {
    let node_count = layout.get_node_count() as NodeId;
    let rng = &mut options.create_rng(Stream::Batteries);
    let mut faults = Vec::new();
    for ids in [layout.vendor_count as NodeId..layout.get_phone_ids().start, layout.get_phone_ids()]
    {
        faults.extend(draw_flat_batteries(ids, duration_us, rng));
    }
    if options.preset.get_parameters().daily_cycle == DailyCycle::EvenDay {
        faults.extend(draw_nightly_flat_batteries(layout.get_phone_ids(), duration_us, rng));
    }
    let rng = &mut options.create_rng(Stream::Faults);
    let hour_count = duration_us as f64 / SECOND_US as f64 / HOUR_S;
    for _ in 0..(options.fault_rate * f64::from(node_count) * hour_count).round() as usize {
        let Some(class) = options.fault_kinds.choose(rng) else { break };
        let (time_us, node) = (draw_time_us(0..duration_us, rng), rng.random_range(0..node_count));
        let (kind, durations_us) = draw_kind(*class, rng);
        faults.push(Fault { time_us, node, kind, duration_us: draw_time_us(durations_us, rng) });
    }
    let busiest_kiosks = rank_kiosks(layout.kiosks.len(), payments);
    faults.extend(busiest_kiosks.into_iter().take(options.busiest_reboot_count).map(|node| {
        Fault {
            time_us: (options.get_half_time_s() * SECOND_US as f64) as u64,
            node,
            kind: FaultKind::Reboot,
            duration_us: BUSIEST_REBOOT_DURATION_US,
        }
    }));
    let max_error_s = options.max_clock_error_s as i64;
    let rng = &mut options.create_rng(Stream::Clocks);
    faults.extend((0..node_count).filter(|_| max_error_s > 0).map(|node| {
        let offset_us = rng.random_range(-max_error_s..=max_error_s) * SECOND_US as i64;
        Fault { time_us: 0, node, kind: FaultKind::ClockSkew { offset_us }, duration_us }
    }));
    faults.extend(iter_suspend_faults(suspensions));
    faults.sort_by_key(|fault| fault.time_us);
    faults
}

/// Draws long reboots that keep a constant number of the nodes `ids` flat: when one comes back,
/// another goes flat. Independent draws would move the bound by two points between seeds.
fn draw_flat_batteries(ids: Range<NodeId>, duration_us: u64, rng: &mut impl Rng) -> Vec<Fault> {
    let flat_count = (FLAT_SHARE * ids.len() as f64 + rng.random::<f64>()) as usize;
    let mut faults = Vec::new();
    for _ in 0..flat_count {
        let mut time_us = 0;
        while time_us < duration_us {
            let shortest_us = if time_us == 0 { SECOND_US } else { FLAT_DURATION_US.start };
            let duration_us = draw_time_us(shortest_us..FLAT_DURATION_US.end, rng);
            let node = rng.random_range(ids.clone());
            faults.push(Fault { time_us, node, kind: FaultKind::Reboot, duration_us });
            time_us += duration_us;
        }
    }
    faults
}

fn draw_nightly_flat_batteries(
    ids: Range<NodeId>,
    duration_us: u64,
    rng: &mut impl Rng,
) -> Vec<Fault> {
    let mut faults = Vec::new();
    for day_us in (0..duration_us).step_by(DAY_S as usize * SECOND_US as usize) {
        for node in ids.clone() {
            let [time_us, end_us] = [NIGHT_S.start, NIGHT_S.end - HOUR_S].map(|start_s| {
                let start_us = day_us + start_s as u64 * SECOND_US;
                draw_time_us(start_us..start_us + 2 * HOUR_S as u64 * SECOND_US, rng)
            });
            if rng.random_bool(NIGHTLY_FLAT_SHARE) && time_us < duration_us {
                let duration_us = end_us - time_us;
                faults.push(Fault { time_us, node, kind: FaultKind::Reboot, duration_us });
            }
        }
    }
    faults
}

/// Returns a fault of `class` and the range of its duration.
fn draw_kind(class: FaultClass, rng: &mut impl Rng) -> (FaultKind, Range<u64>) {
    match class {
        FaultClass::Reboot => (FaultKind::Reboot, REBOOT_DURATION_US),
        FaultClass::Pause => (FaultKind::Pause, PAUSE_DURATION_US),
        FaultClass::Suspend => (FaultKind::Suspend, SUSPEND_DURATION_US),
        FaultClass::StaleDisk => {
            (FaultKind::StaleDisk { age_us: draw_time_us(DISK_AGE_US, rng) }, REBOOT_DURATION_US)
        }
        FaultClass::EmptyDisk => (FaultKind::EmptyDisk, REBOOT_DURATION_US),
        FaultClass::ClockSkew => {
            let offset_us = rng.random_range(-MAX_SKEW_S..=MAX_SKEW_S) * SECOND_US as i64;
            (FaultKind::ClockSkew { offset_us }, SKEW_DURATION_US)
        }
    }
}

/// Returns the kiosks in descending order of the payments that they send or receive.
fn rank_kiosks(kiosk_count: usize, payments: &[Payment]) -> Vec<NodeId> {
    let mut payment_counts = vec![0usize; kiosk_count];
    for node in payments.iter().flat_map(|payment| [payment.payer, payment.payee]) {
        if let Some(count) = payment_counts.get_mut(node as usize) {
            *count += 1;
        }
    }
    let mut kiosks: Vec<_> = (0..kiosk_count as NodeId).collect();
    kiosks.sort_by_key(|kiosk| Reverse(payment_counts[*kiosk as usize]));
    kiosks
}
