//! The coarse quantities that describe another node's channel.

use std::time::Duration;

use meshpay_base::Instant;
use serde::{Deserialize, Serialize};

use crate::PathEstimate;

/// A balance, rounded down to three significant bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Liquidity(u8);

impl Liquidity {
    /// The class of `u64::MAX`.
    const MAX_CLASS: u8 = 251;

    pub fn from_cents(cents: u64) -> Self {
        let exponent = cents.max(4).ilog2() - 2;
        Self((4 * u64::from(exponent) + (cents >> exponent)) as u8)
    }

    /// The smallest balance of this class.
    pub fn get_min_cents(self) -> u64 {
        match self.0.min(Self::MAX_CLASS) {
            class @ 0..8 => u64::from(class),
            class => u64::from(4 + class % 4) << (class / 4 - 1),
        }
    }

    /// The largest balance of this class.
    pub fn get_max_cents(self) -> u64 {
        if self.0 >= Self::MAX_CLASS { u64::MAX } else { Self(self.0 + 1).get_min_cents() - 1 }
    }

    /// Whether one of the two balances is at least about twice the other.
    pub fn is_far_from(self, other: Self) -> bool {
        self.0.abs_diff(other.0) >= 4
    }
}

/// The one-way delay of the radio path between a channel's ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay(u8);

impl Delay {
    pub const UNKNOWN: Self = Self(0);
    pub const MIN: Self = Self(1);
    pub const UNREACHABLE: Self = Self(u8::MAX);
    const STEP_MS: u32 = 8;

    pub fn from_estimate(estimate: PathEstimate) -> Self {
        match estimate {
            PathEstimate::Live { latency, .. } => {
                Self(latency.as_millis().div_ceil(Self::STEP_MS.into()).clamp(1, 254) as u8)
            }
            PathEstimate::Unreachable => Self::UNREACHABLE,
            PathEstimate::Internet | PathEstimate::Unknown => Self::UNKNOWN,
        }
    }

    /// The delay of a live path.
    pub fn get_ms(self) -> Option<u32> {
        (self != Self::UNKNOWN && self != Self::UNREACHABLE)
            .then(|| u32::from(self.0) * Self::STEP_MS)
    }

    /// The delay of this path followed by `other`, if both are live; otherwise this one's.
    pub fn add_delay(self, other: Self) -> Self {
        let is_live = self.get_ms().is_some() && other.get_ms().is_some();
        if is_live { Self(self.0.saturating_add(other.0).min(254)) } else { self }
    }

    /// Whether the difference is large enough to change the choice of a route.
    pub fn is_far_from(self, other: Self) -> bool {
        match (self.get_ms(), other.get_ms()) {
            (Some(first), Some(second)) => first.abs_diff(second) > 64 + first.min(second) / 2,
            _ => self != other,
        }
    }
}

/// Tenths of a second since the router's creation. Negative for what was observed before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tick(i32);

impl Tick {
    pub const MIN: Self = Self(i32::MIN);
    const PER_SECOND: u32 = 10;

    pub fn from_instant(now: Instant, origin: Instant) -> Self {
        Self(i32::try_from((now - origin).as_millis() / 100).unwrap_or(i32::MAX))
    }

    pub fn subtract_seconds(self, seconds: u32) -> Self {
        Self(self.0.saturating_sub_unsigned(seconds.saturating_mul(Self::PER_SECOND)))
    }

    /// The seconds from `self` to `now`, rounded up so that a forwarded record never looks newer.
    pub fn get_age_seconds(self, now: Self) -> u32 {
        now.0.max(self.0).abs_diff(self.0).div_ceil(Self::PER_SECOND)
    }

    /// Whether the router is older than `seconds` at this tick.
    pub fn is_after_seconds(self, seconds: u32) -> bool {
        self.subtract_seconds(seconds).0 > 0
    }

    pub fn get_age(self, now: Self) -> Duration {
        Duration::from_secs(self.get_age_seconds(now).into())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(crate::create_proptest_config())]

        #[test]
        fn liquidity_class_brackets_the_balance(bits in any::<u64>(), shift in 0..64u32) {
            let cents = bits >> shift;
            let class = Liquidity::from_cents(cents);
            prop_assert!((class.get_min_cents()..=class.get_max_cents()).contains(&cents));
            prop_assert!(cents - class.get_min_cents() <= cents / 5);
        }
    }

    #[test]
    fn every_liquidity_byte_is_a_range() {
        for class in (0..=u8::MAX).map(Liquidity) {
            assert!(class.get_min_cents() <= class.get_max_cents());
        }
    }
}
