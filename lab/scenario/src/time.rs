//! Scenario time: microseconds in memory, decimal seconds in files.

use meshpay_table::Cell;

/// One second in microseconds.
pub const SECOND_US: u64 = 1_000_000;

/// The largest time or duration in a scenario (about 31 years). Sums of a few cannot overflow,
/// and an `f64` holds every value exactly.
pub const MAX_TIME_US: u64 = 1_000_000_000 * SECOND_US;

/// The half-open interval `start_us..end_us`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Interval {
    /// The first microsecond inside.
    pub start_us: u64,
    /// The first microsecond after the interval.
    pub end_us: u64,
}

/// Rounds `seconds` to microseconds. Returns `None` outside `0..=MAX_TIME_US`.
pub fn convert_seconds(seconds: f64) -> Option<u64> {
    let time_us = (seconds * SECOND_US as f64).round();
    (0.0..=MAX_TIME_US as f64).contains(&time_us).then_some(time_us as u64)
}

/// Parses seconds as microseconds.
pub(crate) fn parse_seconds(cell: Cell) -> Result<u64, String> {
    convert_seconds(cell.parse_number()?)
        .ok_or_else(|| cell.describe_error(format!("0 to {} s", MAX_TIME_US / SECOND_US)))
}

/// Formats `time_us` as exact decimal seconds without trailing zeros.
pub fn format_seconds(time_us: u64) -> String {
    let (seconds, fraction) = (time_us / SECOND_US, time_us % SECOND_US);
    if fraction == 0 {
        return seconds.to_string();
    }
    format!("{seconds}.{}", format!("{fraction:06}").trim_end_matches('0'))
}

/// Sorts `intervals`, joins those that overlap or touch, and removes empty ones.
pub(crate) fn merge_intervals(intervals: &mut Vec<Interval>) {
    intervals.retain(|interval| interval.start_us < interval.end_us);
    intervals.sort_unstable();
    intervals.dedup_by(|next, previous| {
        let is_joined = next.start_us <= previous.end_us;
        if is_joined {
            previous.end_us = previous.end_us.max(next.end_us);
        }
        is_joined
    });
}

/// Returns the element of the merged `intervals` that contains `time_us`.
pub(crate) fn find_interval(intervals: &[Interval], time_us: u64) -> Option<Interval> {
    let index = intervals.partition_point(|interval| interval.end_us <= time_us);
    intervals.get(index).copied().filter(|interval| interval.start_us <= time_us)
}

/// Serde adapter for a field that holds microseconds and is written as seconds.
pub(crate) mod serde_seconds {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{MAX_TIME_US, SECOND_US, convert_seconds};

    pub fn serialize<S: Serializer>(time_us: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_scaled(*time_us, SECOND_US, serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        deserialize_scaled(SECOND_US, deserializer)
    }

    pub(super) fn serialize_scaled<S: Serializer>(
        time_us: u64,
        unit_us: u64,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if time_us.is_multiple_of(unit_us) {
            serializer.serialize_u64(time_us / unit_us)
        } else {
            serializer.serialize_f64(time_us as f64 / unit_us as f64)
        }
    }

    pub(super) fn deserialize_scaled<'de, D: Deserializer<'de>>(
        unit_us: u64,
        deserializer: D,
    ) -> Result<u64, D::Error> {
        let value = f64::deserialize(deserializer)?;
        convert_seconds(value * (unit_us as f64 / SECOND_US as f64)).ok_or_else(|| {
            D::Error::custom(format_args!("{value} is not in 0..={}", MAX_TIME_US / unit_us))
        })
    }
}

/// Serde adapter for a field that holds microseconds and is written as milliseconds.
pub(crate) mod serde_milliseconds {
    use serde::{Deserializer, Serializer};

    use super::serde_seconds::{deserialize_scaled, serialize_scaled};

    pub fn serialize<S: Serializer>(time_us: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_scaled(*time_us, 1000, serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        deserialize_scaled(1000, deserializer)
    }
}
