//! When the saved payments of a group had passed each step of the protocol.

use meshpay_checker::Attempt;
use meshpay_history::Time;
use serde::Serialize;

use super::statistics::to_seconds;
use super::{Analysis, Distribution};
use crate::rows::Row;

/// The seconds from the offer to each step of the committed attempt, of the payments that were saved
/// by their deadline. A step of a split payment ends with its last part.
#[derive(Clone, Debug, Serialize)]
pub struct PhaseFigures {
    /// The payer has the invoice and a route, and starts the first attempt.
    pub first_attempt_s: Distribution,
    /// It starts the attempt that it later commits.
    pub committed_attempt_s: Distribution,
    /// The payee accepts that attempt.
    pub accept_s: Distribution,
    /// The payer commits it.
    pub commit_s: Distribution,
    /// The payee has the secret.
    pub secret_s: Distribution,
    /// The payee shows the payment as paid.
    pub paid_s: Distribution,
    /// The payer holds the receipt.
    pub receipt_s: Distribution,
}

impl PhaseFigures {
    pub(super) fn new(analysis: &Analysis, rows: &[&Row]) -> Self {
        let measure = |find_time: &dyn Fn(&Row) -> Option<Time>| {
            let saved_rows = rows.iter().filter(|row| row.is_complete_by(row.get_deadline()));
            saved_rows
                .filter_map(|row| Some(to_seconds(find_time(row)?.get_elapsed_us(row.get_start()))))
                .collect()
        };
        let measure_committed = |find_time: fn(&Attempt) -> Option<Time>| {
            measure(&|row| {
                let attempts = analysis.run.iter_attempts(row.payment?);
                attempts.filter(|it| it.commit_time.is_some()).filter_map(find_time).max()
            })
        };
        Self {
            first_attempt_s: measure(&|row| {
                analysis.run.iter_attempts(row.payment?).map(|it| it.start_time).min()
            }),
            committed_attempt_s: measure_committed(|attempt| Some(attempt.start_time)),
            accept_s: measure_committed(|attempt| attempt.accept_time),
            commit_s: measure_committed(|attempt| attempt.commit_time),
            secret_s: measure_committed(|attempt| attempt.secret_time),
            paid_s: measure(&|row| Some(row.payment?.paid?.0)),
            receipt_s: measure(&|row| row.get_saved_time()),
        }
    }
}
