//! Payments on virtual channels, and the funds that their funding locks hold.

use meshpay_scenario::compute_voucher_roofline_us;
use serde::Serialize;

use super::load::Integrator;
use super::statistics::{compute_ratio, compute_share, to_seconds};
use super::{Analysis, Distribution};
use crate::rows::Row;

/// The part of a set of payments that vouchers paid. The bound does not limit it.
#[derive(Clone, Debug, Serialize)]
pub struct VirtualFigures {
    /// The share of the set that a voucher paid by the deadline.
    pub by_deadline: f64,
    /// The share of the set that a voucher paid on time.
    pub on_time: f64,
    /// The time to the receipt, of the counter payments that a voucher paid.
    pub counter_receipt_time_s: Distribution,
    /// The least such time over an idle, lossless link.
    pub roofline_s: f64,
    /// `counter_receipt_time_s.p50 / roofline_s`.
    pub median_ratio: Option<f64>,
}

impl VirtualFigures {
    pub(super) fn new(analysis: &Analysis, rows: &[&Row]) -> Self {
        let virtual_rows = rows.iter().filter(|row| row.is_virtual);
        let compute_row_share = |is_counted: fn(&Row) -> bool| {
            compute_share(virtual_rows.clone().filter(|row| is_counted(row)).count(), rows.len())
        };
        let counter_receipt_time_s: Distribution = (virtual_rows.clone())
            .filter(|row| row.is_counter())
            .filter_map(|row| {
                Some(to_seconds(row.get_saved_time()?.get_elapsed_us(row.get_start())))
            })
            .collect();
        let roofline_s = to_seconds(compute_voucher_roofline_us(&analysis.scenario.settings));
        Self {
            by_deadline: compute_row_share(|row| row.is_complete_by(row.get_deadline())),
            on_time: compute_row_share(|row| row.is_on_time()),
            median_ratio: counter_receipt_time_s.p50.and_then(|p50| compute_ratio(p50, roofline_s)),
            counter_receipt_time_s,
            roofline_s,
        }
    }
}

/// Adds what each funding lock holds, on every hop: its amount less what has been redeemed.
pub(super) fn add_funding_locks(analysis: &Analysis, funds: &mut Integrator) {
    for lock in &analysis.run.funding_locks {
        let mut paid_cents = 0;
        for &(time, payout_cents) in &lock.payouts {
            funds.add_interval(
                lock.sign_time,
                time.min(lock.close_time),
                payout_cents - paid_cents,
            );
            paid_cents = payout_cents;
        }
        funds.add_interval(lock.sign_time, lock.close_time, lock.amount - paid_cents);
    }
}
