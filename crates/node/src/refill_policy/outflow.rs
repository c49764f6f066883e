//! The estimate of how fast each channel loses its own balance.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_protocol::ChannelId;
use minicbor::{Decode, Encode};

pub(super) const DAY: Duration = Duration::from_secs(86_400);

/// A moving average of each channel's net outflow, with a half-life of a day.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(super) struct Outflows {
    #[n(0)]
    pub sampled_at: Option<Timestamp>,
    /// The observed time, weighted like the amounts.
    #[n(1)]
    day_count: f64,
    #[n(2)]
    channels: BTreeMap<ChannelId, Outflow>,
}

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
struct Outflow {
    /// What this end had sent, less what it had received, at the last sample. Absent if that was unknown.
    #[n(0)]
    sent_cents: Option<f64>,
    /// The weighted sum of the changes of `sent_cents`.
    #[n(1)]
    recent_cents: f64,
}

impl Outflows {
    /// Returns the averages after a sample at `time` of each channel's net sent cents since its opening.
    /// A channel's first known value shows no outflow unless it has opened since the last sample, because the period
    /// that it covers is unknown.
    pub fn add_sample(
        &self,
        time: Timestamp,
        sent_cents: impl Iterator<Item = (ChannelId, Option<f64>)>,
    ) -> Self {
        let elapsed_days =
            self.sampled_at.map_or(0.0, |at| (time.max(at) - at).div_duration_f64(DAY));
        let decay = 0.5_f64.powf(elapsed_days);
        let channels = sent_cents.map(|(id, sent_cents)| {
            let initial = Outflow { sent_cents: self.sampled_at.map(|_| 0.0), recent_cents: 0.0 };
            let last = self.channels.get(&id).unwrap_or(&initial);
            let change = sent_cents.zip(last.sent_cents).map_or(0.0, |(new, old)| new - old);
            (id, Outflow { sent_cents, recent_cents: last.recent_cents * decay + change })
        });
        Self {
            sampled_at: Some(time),
            day_count: self.day_count * decay + elapsed_days,
            channels: channels.collect(),
        }
    }

    /// The cents that channel `id` loses in a day. An observation of less than a day is not extrapolated.
    pub fn get_daily_cents(&self, id: ChannelId) -> f64 {
        self.channels.get(&id).map_or(0.0, |it| it.recent_cents.max(0.0) / self.day_count.max(1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steady_outflow_has_the_same_estimate_at_any_sampling_interval() {
        let id = ChannelId(Default::default());
        for interval_hours in [1, 24, 96] {
            let mut outflows = Outflows::default();
            for hour in (0..=96).step_by(interval_hours) {
                let sent_cents = 5000.0 + 10.0 * hour as f64;
                outflows = outflows
                    .add_sample(Timestamp(hour * 3600), [(id, Some(sent_cents))].into_iter());
            }
            assert_eq!(outflows.get_daily_cents(id).round(), 240.0, "{interval_hours}");
        }
    }
}
