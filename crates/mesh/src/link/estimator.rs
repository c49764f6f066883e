//! Round-trip time and loss, from which the retransmission timeout and the dead-link test follow.

use std::time::Duration;

const INITIAL_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_RTT_SAMPLE: Duration = Duration::from_secs(5);
/// An acknowledgement may wait this long for a frame that is on the air.
const MIN_TIMEOUT_MARGIN_US: u32 = 20_000;
/// The accepted probability that random loss makes a working link look dead, per frame.
const FALSE_ALARM_PROBABILITY: f32 = 0.003;
const LOSS_GAIN: f32 = 1.0 / 128.0;

/// A smoothed round-trip time, measured from the moment a frame leaves the link's queue.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RttEstimator {
    /// Zero before the first sample.
    mean_us: u32,
    deviation_us: u32,
}

impl RttEstimator {
    pub fn add_sample(&mut self, sample: Duration) {
        // One answer from a neighbor that was paused must not dominate the estimate.
        let sample_us = sample.min(2 * self.get_timeout()).min(MAX_RTT_SAMPLE).as_micros() as u32;
        if self.mean_us == 0 {
            self.mean_us = sample_us + 1;
            return;
        }
        self.deviation_us = (3 * self.deviation_us + sample_us.abs_diff(self.mean_us)) / 4;
        self.mean_us = (7 * self.mean_us + sample_us).div_ceil(8);
    }

    pub fn get_mean(self) -> Option<Duration> {
        (self.mean_us > 0).then(|| Duration::from_micros(self.mean_us.into()))
    }

    pub fn get_timeout(self) -> Duration {
        let margin_us = (4 * self.deviation_us).max(MIN_TIMEOUT_MARGIN_US).max(self.mean_us / 4);
        self.get_mean()
            .map_or(INITIAL_TIMEOUT, |mean| mean + Duration::from_micros(margin_us.into()))
    }
}

/// What a node has measured over all of its radio links. Most links are too short-lived to measure.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RadioEstimator {
    pub rtt: RttEstimator,
    /// The share of first transmissions that are not acknowledged in time on working links.
    loss_rate: f32,
}

impl Default for RadioEstimator {
    fn default() -> Self {
        Self { rtt: RttEstimator::default(), loss_rate: 0.03 }
    }
}

impl RadioEstimator {
    pub fn add_loss_sample(&mut self, was_lost: bool) {
        self.loss_rate += (f32::from(was_lost) - self.loss_rate) * LOSS_GAIN;
    }

    /// How many timeouts in a row, with nothing heard, mark a link as dead.
    pub fn get_timeout_limit(self) -> u8 {
        let mut probability = self.loss_rate;
        let is_unlikely = |_: &u8| {
            probability *= self.loss_rate;
            probability < FALSE_ALARM_PROBABILITY
        };
        (2..6).find(is_unlikely).unwrap_or(6)
    }
}
