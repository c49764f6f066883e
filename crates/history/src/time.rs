//! True time in a run.

use std::fmt;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The largest magnitude of a time in a file. An `f64` holds every microsecond up to it.
const MAX_SECONDS: f64 = 4e9;

/// Microseconds of true time from the start of the storm; negative before it. Files hold decimal
/// seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub i64);

impl Time {
    /// Later than every record.
    pub const MAX: Time = Time(i64::MAX);

    /// Converts a scenario time.
    pub fn from_us(time_us: u64) -> Self {
        Self(i64::try_from(time_us).unwrap_or(i64::MAX))
    }

    /// Converts to a scenario time. A time before the storm becomes 0.
    pub fn to_us(self) -> u64 {
        self.0.max(0).unsigned_abs()
    }

    /// Converts to seconds.
    pub fn to_seconds(self) -> f64 {
        self.0 as f64 / 1e6
    }

    /// Returns the time `duration_us` later.
    pub fn add_us(self, duration_us: u64) -> Self {
        Self(self.0.saturating_add_unsigned(duration_us))
    }

    /// Returns the time `duration_us` earlier.
    pub fn subtract_us(self, duration_us: u64) -> Self {
        Self(self.0.saturating_sub_unsigned(duration_us))
    }

    /// Returns the microseconds from `earlier` to `self`, or 0 if `earlier` is later.
    pub fn get_elapsed_us(self, earlier: Time) -> u64 {
        Self(self.0.saturating_sub(earlier.0)).to_us()
    }
}

impl fmt::Display for Time {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.3} s", self.to_seconds())
    }
}

impl Serialize for Time {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(self.to_seconds())
    }
}

impl<'de> Deserialize<'de> for Time {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let seconds = f64::deserialize(deserializer)?;
        if seconds.abs() <= MAX_SECONDS {
            Ok(Self((seconds * 1e6).round() as i64))
        } else {
            Err(D::Error::custom(format_args!("time {seconds} is not within ±{MAX_SECONDS} s")))
        }
    }
}
