//! The least time to the receipt that the protocol's own messages and commits allow.

use super::solver::{Flow, Role};
use super::{build_bound_flow, windows};
use crate::{LinkSettings, SECOND_US, Scenario, Settings};

/// The payload of a signed lock, of a signed settlement, and of every other message.
const LOCK_BYTES: u64 = 400;
const SETTLEMENT_BYTES: u64 = 220;
const SHORT_MESSAGE_BYTES: u64 = 130;
/// The payload of an offered voucher, and of the same with its secret.
const VOUCHER_OFFER_BYTES: u64 = 230;
const VOUCHER_COMMIT_BYTES: u64 = 262;

/// The fastest possible run of one payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Optimum {
    /// From the payment's start to its last message.
    pub duration_us: u64,
    /// The channel hops of the best path.
    pub hop_count: u8,
    /// The radio links that all messages cross together.
    pub link_count: u32,
}

/// Returns the roofline of each payment of `indices`, or `None` if it misses its deadline: the
/// time to the receipt on the best channel path, with idle, lossless links.
///
/// The messages are lock (per channel hop), accept, secret, settlement, countersignature (P10) and
/// receipt. Each takes the mean delay and the serialization time per radio link, and follows one
/// commit. One more commit stores the receipt. On a direct channel the settlement brings the
/// receipt. A payment costs several times as much CPU as in the bound, so pass a sample.
pub fn compute_roofline(scenario: &Scenario, indices: &[usize]) -> Vec<Option<Optimum>> {
    let compute_flights_us = |byte_count| {
        scenario.settings.list_radios().map(|link| compute_flight_us(&link, byte_count))
    };
    let short_flight_us = compute_flights_us(SHORT_MESSAGE_BYTES);
    let flow = Flow {
        lock_flight_us: compute_flights_us(LOCK_BYTES),
        replies: vec![
            (Role::Payer, short_flight_us),
            (Role::Payee, short_flight_us),
            (Role::LastSender, compute_flights_us(SETTLEMENT_BYTES)),
            (Role::Payee, short_flight_us),
            (Role::Payer, short_flight_us),
        ],
        commit_us: scenario.settings.disk.fsync_us,
    };
    compute_optima(scenario, indices, &flow)
}

/// Returns the least time to the receipt of a payment on a virtual channel, over an idle, lossless
/// direct link: offer, accept, commit and receipt, and the three commits that store the payer's
/// decision, the payee's claim and the receipt.
pub fn compute_voucher_roofline_us(settings: &Settings) -> u64 {
    let byte_counts =
        [VOUCHER_OFFER_BYTES, SHORT_MESSAGE_BYTES, VOUCHER_COMMIT_BYTES, SHORT_MESSAGE_BYTES];
    let flights_us = byte_counts.map(|byte_count| compute_flight_us(&settings.link, byte_count));
    flights_us.iter().sum::<u64>() + 3 * settings.disk.fsync_us
}

/// Returns the exact earliest finish of the bound's messages for each payment of `indices`. It
/// costs as much as [`compute_roofline`].
pub fn compute_exact_bound(scenario: &Scenario, indices: &[usize]) -> Vec<Option<Optimum>> {
    compute_optima(scenario, indices, &build_bound_flow(scenario))
}

fn compute_optima(scenario: &Scenario, indices: &[usize], flow: &Flow) -> Vec<Option<Optimum>> {
    let schedules =
        windows::solve_payments(scenario, indices.to_vec(), flow, |solver, payment, limit_us| {
            solver.find_best_schedule(limit_us, |finish_us| {
                (finish_us > payment.time_us).then(|| finish_us - 1)
            })
        });
    let optima = indices.iter().map(|&index| {
        schedules[index].map(|schedule| Optimum {
            duration_us: schedule.finish_us - scenario.payments[index].time_us,
            hop_count: schedule.hop_count,
            link_count: schedule.link_count,
        })
    });
    optima.collect()
}

/// Returns the time that a message of `byte_count` takes over one idle link.
fn compute_flight_us(link: &LinkSettings, byte_count: u64) -> u64 {
    let frame_count = byte_count.div_ceil(link.mtu_bytes.into());
    let bit_count = 8 * (byte_count + frame_count * u64::from(link.frame_overhead_bytes));
    let rate_bps = link.get_max_rate_bps();
    link.get_mean_delay_us()
        + bit_count.saturating_mul(SECOND_US).div_ceil(rate_bps).min(crate::MAX_TIME_US)
}
