//! Rate labels, which separate a flood from other traffic without naming its source.
//!
//! As in core-stateless fair queueing, a packet's label stands for the load that it is part of, and
//! the lowest label is served first. No sender is trusted with it: each meter on the path raises it to
//! the load of all packets that arrived with a label no higher. So a false label gains nothing, and
//! from the first honest node on, a flood no longer counts against the packets that join it.

use std::time::Duration;

use meshpay_base::Instant;

/// Keeps the loads out of the subnormal range, in which arithmetic is slow.
const MIN_LOAD: f32 = 1e-12;

/// The logarithm of a load: each step doubles it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RateLabel(pub u8);

impl RateLabel {
    /// The highest label within a quota.
    const QUOTA: Self = Self(8);
    pub const MAX: Self = Self(15);

    /// The lowest label that covers `load`, in which 1 is the quota.
    pub fn from_load(load: f32) -> Self {
        let unit_count = (load * f32::from(1u16 << Self::QUOTA.0)).ceil() as u16;
        Self((u16::BITS - unit_count.saturating_sub(1).leading_zeros()) as u8).min(Self::MAX)
    }

    /// The label with which a message starts after `retry_count` earlier transmissions. No meter then counts
    /// a backlog of repeats against its source's newer messages. It is never excess by itself.
    pub fn from_retry_count(retry_count: u32) -> Self {
        Self(retry_count.min(Self::QUOTA.0.into()) as u8)
    }

    /// The steps beyond the quota.
    pub fn get_excess_level(self) -> u8 {
        self.0.saturating_sub(Self::QUOTA.0)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Meter {
    /// The recent load that arrived with each label.
    loads: [f32; RateLabel::MAX.0 as usize],
    updated_at: Instant,
}

impl Meter {
    /// Counts a packet that takes `quota_share` of the quota of one `window`, and raises its `label`.
    pub fn raise_label(
        &mut self,
        now: Instant,
        window: Duration,
        quota_share: f32,
        label: &mut RateLabel,
    ) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        // A linear decay between two packets is the same on every platform.
        let factor = (1.0 - elapsed.div_duration_f32(window)).max(0.0);
        self.loads.iter_mut().for_each(|load| *load = (*load * factor).max(MIN_LOAD));
        if let Some([lower @ .., own]) = self.loads.get_mut(..=label.0.into()) {
            *own += quota_share;
            *label = RateLabel::from_load(*own + lower.iter().sum::<f32>()).max(*label);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn label_is_the_logarithm_of_the_load() {
        let labels = [0.0, 1.0 / 256.0, 0.005, 1.0, 1.01, 64.0, 1e9].map(RateLabel::from_load);
        assert_eq!(labels, [0, 0, 1, 8, 9, 14, 15].map(RateLabel));
    }

    #[test]
    fn label_of_a_repeat_grows_up_to_the_quota() {
        let labels = [0, 1, 8, 9, u32::MAX].map(RateLabel::from_retry_count);
        assert_eq!(labels, [0, 1, 8, 8, 8].map(RateLabel));
    }

    #[test]
    fn flood_raises_only_the_labels_that_are_no_lower_than_its_own() {
        let mut meter = Meter::default();
        let mut measure_packet = |label, quota_share| {
            let mut label = RateLabel(label);
            meter.raise_label(Instant(0), Duration::from_secs(1), quota_share, &mut label);
            label.0
        };
        assert_eq!(measure_packet(5, 3.0), 10);
        assert_eq!([4, 5, 6, 12, 15].map(|label| measure_packet(label, 0.01)), [4, 10, 10, 12, 15]);
    }
}
