//! Small running statistics that the policy stores.

use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_protocol::Amount;
use minicbor::{Decode, Encode};

/// A mean amount weighs its latest value at least as one in this many.
pub(super) const MEAN_WINDOW_COUNT: f32 = 32.0;

/// A geometric mean, which a rare large amount moves little.
#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
pub(super) struct MeanAmount {
    #[n(0)]
    logarithm: f32,
    #[n(1)]
    pub weight: f32,
}

impl MeanAmount {
    pub fn new(amount: Amount, weight: f32) -> Self {
        Self { logarithm: (amount.0.max(1) as f32).ln(), weight }
    }

    pub fn merge(self, other: Self) -> Self {
        let weight = self.weight + other.weight;
        let logarithm = self.logarithm + (other.logarithm - self.logarithm) * other.weight / weight;
        Self { logarithm, weight: weight.min(MEAN_WINDOW_COUNT) }
    }

    pub fn add_amount(&mut self, amount: Amount) {
        *self = self.merge(Self::new(amount, 1.0));
    }

    pub fn to_amount(self) -> Amount {
        Amount(self.logarithm.exp().round() as u64).clamp(Amount(1), Amount::MAX)
    }
}

/// A count of events whose weights halve with each half-life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
pub(super) struct DecayingCount {
    #[n(0)]
    weight: f32,
    #[n(1)]
    time: Timestamp,
}

impl DecayingCount {
    pub fn new(time: Timestamp, weight: f32) -> Self {
        Self { weight, time }
    }

    pub fn get_weight(self, time: Timestamp, half_life: Duration) -> f32 {
        self.weight
            * (-(time.0.saturating_sub(self.time.0) as f32) / half_life.as_secs_f32()).exp2()
    }

    pub fn add_weight(&mut self, time: Timestamp, half_life: Duration, weight: f32) {
        *self = Self { weight: self.get_weight(time, half_life) + weight, time };
    }
}

/// A mean whose samples lose half of their weight with each half-life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
pub(super) struct DecayingMean {
    #[n(0)]
    sum: DecayingCount,
    #[n(1)]
    count: DecayingCount,
}

impl DecayingMean {
    pub fn add_sample(&mut self, time: Timestamp, half_life: Duration, value: f32) {
        self.sum.add_weight(time, half_life, value);
        self.count.add_weight(time, half_life, 1.0);
    }

    /// Returns the mean of the samples and of `prior`, which counts as `prior_weight` samples.
    pub fn get_mean(
        &self,
        time: Timestamp,
        half_life: Duration,
        prior: f32,
        prior_weight: f32,
    ) -> f32 {
        (self.sum.get_weight(time, half_life) + prior * prior_weight)
            / (self.count.get_weight(time, half_life) + prior_weight)
    }
}
