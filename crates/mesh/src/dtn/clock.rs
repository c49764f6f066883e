//! The replication's coarse clock, which keeps its tables small.

use meshpay_base::Instant;

/// Whole seconds of the monotonic clock. Unlike an [`Instant`], it can lie before the origin.
pub(crate) type Seconds = i32;

/// The age of what has never happened. Sums of a few such ages do not overflow.
pub(crate) const UNKNOWN_AGE_S: Seconds = 1 << 28;

pub(crate) fn to_seconds(now: Instant) -> Seconds {
    // The remainder keeps a clock with a distant origin in range. It wraps every 17 years.
    (now.0 / 1_000_000 % (2 * UNKNOWN_AGE_S as u64)) as Seconds
}
