//! The measured round-trip time, rate and loss of links.

use std::time::Duration;

use meshpay_base::Instant;

const INITIAL_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_RTT_SAMPLE: Duration = Duration::from_secs(5);
/// The most that one false stall adds to the timeout, since the neighbor may only have been paused.
const MAX_STALL_MARGIN: Duration = Duration::from_millis(1500);
/// An acknowledgement may wait this long for a frame that is on the air.
const MIN_TIMEOUT_MARGIN_US: u32 = 20_000;
/// The accepted probability that random loss makes a working link look dead, per frame.
const FALSE_ALARM_PROBABILITY: f32 = 0.003;
/// A longer wait is contention, not the interval at which a radio serves an idle link.
const MAX_ACCESS_DELAY: Duration = Duration::from_millis(150);
/// The loss of frames and acknowledgements together from which a duplicate is worth its bytes.
const HIGH_LOSS_RATE: f32 = 0.04;
const LOSS_GAIN: f32 = 1.0 / 128.0;
/// Round trips that exceed the minimum by this much pause a link noticeably.
const MIN_PLATEAU_DELAY: Duration = Duration::from_millis(50);
/// A plateau of this duration and this many samples is the link's new latency.
const MIN_PLATEAU_DURATION: Duration = Duration::from_secs(4);
const MIN_PLATEAU_SAMPLE_COUNT: u32 = 4;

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

    /// Raises the timeout to the round trip `sample` of a frame that stalled its link and then arrived.
    pub fn allow_round_trip(&mut self, sample: Duration) {
        if sample <= MAX_RTT_SAMPLE {
            let margin_us = sample.min(MAX_STALL_MARGIN).as_micros() as u32;
            self.deviation_us = self.deviation_us.max(margin_us / 4);
        }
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

/// The queueing delay that round trips show: the lesser of the last two, less the least of all.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DelayEstimator {
    recent_rtts: [Duration; 2],
    min_rtt: Option<Duration>,
    plateau: Option<Plateau>,
}

/// Consecutive round trips that exceed the minimum by about the same delay. The links that share a
/// queue pause because of it, which changes its length. No pause changes a latency.
#[derive(Clone, Copy, Debug)]
struct Plateau {
    started_at: Instant,
    min_rtt: Duration,
    max_rtt: Duration,
    sample_count: u32,
}

impl Plateau {
    fn new(now: Instant, rtt: Duration) -> Self {
        Self { started_at: now, min_rtt: rtt, max_rtt: rtt, sample_count: 1 }
    }

    /// Adds `rtt`, unless the samples would then differ by over a quarter of their delay above `base_rtt`.
    fn extend(self, rtt: Duration, base_rtt: Duration) -> Option<Self> {
        let (min_rtt, max_rtt) = (self.min_rtt.min(rtt), self.max_rtt.max(rtt));
        let is_steady = 4 * (max_rtt - min_rtt) <= min_rtt.saturating_sub(base_rtt);
        is_steady.then_some(Self { min_rtt, max_rtt, sample_count: self.sample_count + 1, ..self })
    }

    fn is_complete(&self, now: Instant) -> bool {
        self.sample_count >= MIN_PLATEAU_SAMPLE_COUNT
            && now - self.started_at >= MIN_PLATEAU_DURATION
    }
}

impl DelayEstimator {
    pub fn add_sample(&mut self, now: Instant, rtt: Duration) {
        self.recent_rtts = [self.recent_rtts[1], rtt];
        // The minimum drifts upward, so that it also follows a longer path that has much jitter.
        let limit = self.min_rtt.map_or(rtt, |old| old + rtt.saturating_sub(old) / 256);
        let min_rtt = rtt.min(limit);
        let plateau = self.plateau.and_then(|plateau| plateau.extend(rtt, min_rtt));
        self.plateau = (rtt - min_rtt >= MIN_PLATEAU_DELAY)
            .then(|| plateau.unwrap_or_else(|| Plateau::new(now, rtt)));
        let complete = self.plateau.take_if(|plateau| plateau.is_complete(now));
        self.min_rtt = Some(complete.map_or(min_rtt, |plateau| plateau.min_rtt));
    }

    pub fn get_delay(&self) -> Duration {
        self.recent_rtts[0]
            .min(self.recent_rtts[1])
            .saturating_sub(self.min_rtt.unwrap_or_default())
    }
}

/// What a node has measured over all links of one radio. Most links are too short-lived to measure.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RadioEstimator {
    pub rtt: RttEstimator,
    /// The share of first transmissions that are not acknowledged in time on working links.
    loss_rate: f32,
    /// The least time per byte in which a frame has left the driver.
    byte_time_ns: Option<u64>,
    /// The mean time that a frame waits on an idle link, as for a Bluetooth connection event.
    access_delay: Duration,
}

impl Default for RadioEstimator {
    fn default() -> Self {
        Self {
            rtt: RttEstimator::default(),
            loss_rate: 0.03,
            byte_time_ns: None,
            access_delay: Duration::ZERO,
        }
    }
}

impl RadioEstimator {
    /// Records that a frame of `byte_count` bytes was in the driver's queue for `elapsed`.
    pub fn add_airtime_sample(&mut self, elapsed: Duration, byte_count: usize) {
        let sample_ns = elapsed.min(MAX_RTT_SAMPLE).as_nanos() as u64 / byte_count as u64;
        // The minimum drifts upward, so that it follows a rate that has fallen.
        let limit_ns = self.byte_time_ns.map_or(u64::MAX, |old_ns| old_ns + old_ns / 4096 + 1);
        self.byte_time_ns = Some(sample_ns.min(limit_ns));
    }

    /// How long a link takes to send `byte_count` bytes if it has the radio to itself.
    pub fn compute_airtime(&self, byte_count: usize) -> Duration {
        Duration::from_nanos(self.byte_time_ns.unwrap_or(0).saturating_mul(byte_count as u64))
    }

    pub fn get_bytes_per_s(&self) -> usize {
        (1_000_000_000 / self.byte_time_ns.unwrap_or(0).max(1)) as usize
    }

    pub fn add_access_sample(&mut self, delay: Duration) {
        self.access_delay = (15 * self.access_delay + delay.min(MAX_ACCESS_DELAY)) / 16;
    }

    /// The longest wait on an idle link, if waits are uniformly distributed.
    pub fn get_max_access_delay(&self) -> Duration {
        (2 * self.access_delay).min(MAX_ACCESS_DELAY)
    }

    pub fn add_loss_sample(&mut self, was_lost: bool) {
        self.loss_rate += (f32::from(was_lost) - self.loss_rate) * LOSS_GAIN;
    }

    pub fn is_lossy(&self) -> bool {
        self.loss_rate >= HIGH_LOSS_RATE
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
