//! The coarse quantities that describe another node's channel.

use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::{Amount, FeePolicy};
use serde::{Deserialize, Serialize};

use crate::PathEstimate;

/// A balance, rounded down to three significant bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Liquidity(u8);

impl Liquidity {
    /// The class of `u64::MAX`.
    const MAX_CLASS: u8 = 251;

    pub fn from_amount(Amount(cents): Amount) -> Self {
        let exponent = cents.max(4).ilog2() - 2;
        Self((4 * u64::from(exponent) + (cents >> exponent)) as u8)
    }

    /// The smallest balance of this class.
    #[inline]
    pub fn get_min(self) -> Amount {
        Amount(match self.0.min(Self::MAX_CLASS) {
            class @ 0..8 => u64::from(class),
            class => u64::from(4 + class % 4) << (class / 4 - 1),
        })
    }

    /// The largest balance of this class.
    #[inline]
    pub fn get_max(self) -> Amount {
        Amount(if self.0 >= Self::MAX_CLASS { u64::MAX } else { Self(self.0 + 1).get_min().0 - 1 })
    }

    /// Whether one of the two balances is at least about twice the other.
    pub fn is_far_from(self, other: Self) -> bool {
        self.0.abs_diff(other.0) >= 4
    }
}

/// A [`FeePolicy`] in half the space. Larger values saturate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AdvertisedFees {
    base_cents: u32,
    rate_ppm: u32,
}

impl AdvertisedFees {
    /// A policy that charges no more than either of those that are known.
    pub fn merge(first: Option<Self>, second: Option<Self>) -> Option<Self> {
        first.into_iter().chain(second).reduce(|first, second| Self {
            base_cents: first.base_cents.min(second.base_cents),
            rate_ppm: first.rate_ppm.min(second.rate_ppm),
        })
    }
}

impl From<FeePolicy> for AdvertisedFees {
    fn from(policy: FeePolicy) -> Self {
        let narrow = |value| u32::try_from(value).unwrap_or(u32::MAX);
        Self { base_cents: narrow(policy.base_cents), rate_ppm: narrow(policy.rate_ppm) }
    }
}

impl From<AdvertisedFees> for FeePolicy {
    fn from(fees: AdvertisedFees) -> Self {
        Self { base_cents: fees.base_cents.into(), rate_ppm: fees.rate_ppm.into() }
    }
}

/// The one-way delay of the radio path between a channel's ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay(u8);

impl Delay {
    pub const UNKNOWN: Self = Self(0);
    pub const MIN: Self = Self(1);
    pub const UNREACHABLE: Self = Self(u8::MAX);
    /// Classes are this far apart up to `LINEAR_LIMIT_MS`, and an eighth of an octave above it.
    const STEP_MS: u32 = 8;
    const LINEAR_LIMIT_MS: u32 = 1024;
    const LINEAR_CLASS_COUNT: u32 = Self::LINEAR_LIMIT_MS / Self::STEP_MS;
    pub const MAX_MS: u32 = 2 * 3600 * 1000;
    /// A longer delay means that walkers carry the messages.
    pub const MAX_LIVE_MS: u32 = 5000;

    pub fn from_ms(delay_ms: u32) -> Self {
        let delay_ms = delay_ms.clamp(1, Self::MAX_MS);
        if delay_ms <= Self::LINEAR_LIMIT_MS {
            return Self(delay_ms.div_ceil(Self::STEP_MS) as u8);
        }
        let octave = (delay_ms / Self::LINEAR_LIMIT_MS).ilog2();
        let eighths = 8 * (delay_ms >> octave) / Self::LINEAR_LIMIT_MS - 8;
        Self((Self::LINEAR_CLASS_COUNT + 8 * octave + eighths) as u8)
    }

    pub fn from_estimate(estimate: PathEstimate) -> Self {
        match estimate {
            PathEstimate::Live { latency: delay, .. } | PathEstimate::Carried { delay } => {
                Self::from_ms(u32::try_from(delay.as_millis()).unwrap_or(u32::MAX))
            }
            PathEstimate::Unreachable => Self::UNREACHABLE,
            PathEstimate::Internet | PathEstimate::Unknown => Self::UNKNOWN,
        }
    }

    #[inline]
    pub fn get_ms(self) -> Option<u32> {
        let class = u32::from(self.0);
        let delay_ms = match class.checked_sub(Self::LINEAR_CLASS_COUNT) {
            None => class * Self::STEP_MS,
            Some(rest) => (Self::LINEAR_LIMIT_MS / 8 * (8 + rest % 8)) << (rest / 8),
        };
        (self != Self::UNKNOWN && self != Self::UNREACHABLE).then_some(delay_ms.min(Self::MAX_MS))
    }

    /// The delay of this path followed by `other`, if both are known; otherwise this one's.
    pub fn add_delay(self, other: Self) -> Self {
        self.get_ms()
            .zip(other.get_ms())
            .map_or(self, |(first, second)| Self::from_ms(first + second))
    }

    /// Whether the difference is large enough to change the choice of a route.
    pub fn is_far_from(self, other: Self) -> bool {
        let Some((first, second)) = self.get_ms().zip(other.get_ms()) else { return self != other };
        let noise_ms = if first.max(second) > Self::MAX_LIVE_MS { 90_000 } else { 64 };
        first.abs_diff(second) > noise_ms + first.min(second) / 2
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
        fn delay_class_is_within_an_eighth(bits in 1..Delay::MAX_MS, shift in 0..20u32) {
            let delay_ms = (bits >> shift).max(1);
            let class_ms = Delay::from_ms(delay_ms).get_ms().unwrap();
            prop_assert!(class_ms.abs_diff(delay_ms) <= Delay::STEP_MS.max(delay_ms / 8));
        }

        #[test]
        fn liquidity_class_brackets_the_balance(bits in any::<u64>(), shift in 0..64u32) {
            let cents = bits >> shift;
            let class = Liquidity::from_amount(Amount(cents));
            prop_assert!((class.get_min().0..=class.get_max().0).contains(&cents));
            prop_assert!(cents - class.get_min().0 <= cents / 5);
        }
    }

    #[test]
    fn every_liquidity_byte_is_a_range() {
        for class in (0..=u8::MAX).map(Liquidity) {
            assert!(class.get_min().0 <= class.get_max().0);
        }
    }
}
