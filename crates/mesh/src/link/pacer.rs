//! When a link may hand its next frame to the driver.
//!
//! A driver's queue has no priorities, and links that share a radio take turns. So each link measures
//! how long its frames wait for other links, at either end, and pauses in proportion to the excess
//! over a target, as LEDBAT does. A less urgent tier has a lower target, and so yields the radio.

use std::collections::VecDeque;
use std::time::Duration;

use meshpay_base::{Instant, LINK_QUEUE_FRAME_COUNT, Rate, TokenBucket};

use super::estimator::RadioEstimator;
use super::overload::{OVERLOAD_DELAY, OverloadDetector};
use crate::Priority;
use crate::wire::frame::{RECORD_HEADER_BYTES, Record};

/// A driver that drops a frame instead of queueing it never returns its credit.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
/// Exceeds that timeout on the most overloaded radio.
const MAX_DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
/// No data frame joins a driver's queue that holds this much airtime.
const MAX_QUEUED_AIRTIME: Duration = Duration::from_millis(200);
const URGENT_TARGET_DELAY: Duration = Duration::from_millis(100);
const BULK_TARGET_DELAY: Duration = Duration::from_millis(25);
/// The pause between two frames, as a multiple of the delay beyond the target.
const PAUSE_FACTOR: u32 = 8;
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// The bytes that a link sends whatever its `path_delay`. Round trips do not tell a queue from a longer
/// latency, which no pause reduces. The rate is below one UDP frame per [`MAX_PAUSE`].
const MIN_PATH_RATE: Rate = Rate::per_second(512, 8 * 1024);
/// Optional traffic fills a link up to this utilization. Its frames cannot be preempted, so on a full
/// link they would double the latency of urgent ones.
const SPARE_UTILIZATION_PERCENT: u32 = 75;
/// For this long a link may exceed that utilization.
const SPARE_BURST_TIME: Duration = Duration::from_millis(250);

/// How a frame competes with the frames of other links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Tier {
    /// This node's payment messages for the neighbor itself, which never pause.
    Direct,
    Urgent,
    Bulk,
}

/// A frame in the driver's queue.
#[derive(Clone, Copy, Debug)]
struct QueuedFrame {
    /// Absent in a frame that only acknowledges.
    sequence: Option<u8>,
    is_bulk: bool,
    byte_count: usize,
    queued_at: Instant,
    /// [`Pacer::carried_byte_count`] at that time.
    earlier_byte_count: usize,
    /// Whether the link had been idle for longer than any pause.
    follows_idle: bool,
}

#[derive(Debug, Default)]
pub(super) struct Pacer {
    frames: VecDeque<QueuedFrame>,
    /// The bytes that the link has sent and received. It wraps.
    carried_byte_count: usize,
    /// How long the last frames waited in the driver while the link carried nothing.
    recent_delays: [Duration; 3],
    /// The least of those, so that one burst on all links of a radio is no contention.
    driver_delay: Duration,
    /// The queueing delay beyond the driver, which is all that a UDP socket shows.
    pub path_delay: Duration,
    /// Counts the bytes of data frames at [`MIN_PATH_RATE`].
    path_bucket: TokenBucket,
    pub overload: OverloadDetector,
    data_queued_at: Option<Instant>,
    /// When a link of [`SPARE_UTILIZATION_PERCENT`] of this one's rate would have carried the same bytes.
    virtual_idle_at: Instant,
}

impl Pacer {
    /// Records a frame that is handed to the driver.
    pub fn push(&mut self, now: Instant, byte_count: usize, sequence: Option<u8>, is_bulk: bool) {
        let follows_idle = sequence.is_some()
            && self.data_queued_at.replace(now).is_none_or(|at| now - at > DRAIN_TIMEOUT);
        if sequence.is_some() {
            self.path_bucket.try_consume(now, MIN_PATH_RATE, byte_count);
        }
        self.frames.push_back(QueuedFrame {
            sequence,
            is_bulk,
            byte_count,
            queued_at: now,
            earlier_byte_count: self.carried_byte_count,
            follows_idle,
        });
    }

    /// Removes the frame that has left the driver's queue, and returns its sequence number.
    pub fn pop_drained(&mut self, now: Instant, radio: &mut RadioEstimator) -> Option<u8> {
        let frame = self.frames.pop_front()?;
        let elapsed = now - frame.queued_at;
        radio.add_airtime_sample(elapsed, frame.byte_count);
        self.count_bytes(frame.byte_count);
        let byte_count = self.carried_byte_count.wrapping_sub(frame.earlier_byte_count);
        let delay = elapsed.saturating_sub(radio.compute_airtime(byte_count));
        self.recent_delays.rotate_right(1);
        self.recent_delays[0] = delay.saturating_sub(radio.get_max_access_delay());
        self.overload.add_sample(now, frame.queued_at, self.recent_delays[0]);
        self.driver_delay = self.recent_delays.into_iter().min().unwrap_or_default();
        if frame.follows_idle {
            radio.add_access_sample(delay);
        }
        frame.sequence
    }

    /// Returns how long the last drained frame waited for other links.
    pub fn get_last_delay(&self) -> Duration {
        self.recent_delays[0]
    }

    /// Removes a data frame that the driver has not confirmed in time, and returns its sequence number.
    pub fn pop_overdue(&mut self, now: Instant) -> Option<u8> {
        let timeout = DRAIN_TIMEOUT + 2 * self.overload.get_answer_delay();
        let is_overdue = |frame: &mut QueuedFrame| now - frame.queued_at > timeout;
        std::iter::from_fn(|| self.frames.pop_front_if(is_overdue)).find_map(|frame| frame.sequence)
    }

    /// Returns when a frame that is already late is certain to be overdue, if that is after `now`.
    pub fn find_overdue_time(&self, now: Instant) -> Option<Instant> {
        let frame = self.frames.front().filter(|frame| now - frame.queued_at > OVERLOAD_DELAY)?;
        Some(frame.queued_at + MAX_DRAIN_TIMEOUT).filter(|time| *time > now)
    }

    /// Counts a frame of either direction, since both share the link's rate.
    pub fn count_bytes(&mut self, byte_count: usize) {
        self.carried_byte_count = self.carried_byte_count.wrapping_add(byte_count);
    }

    /// Counts the `records` of a frame of either direction toward the utilization. Bundles yield to
    /// searches, so they do not count.
    pub fn count_load(&mut self, now: Instant, records: &[u8], radio: &RadioEstimator) {
        let byte_count = Record::decode_all(records)
            .flatten()
            .filter(|record| record.stream.get_priority() != Some(Priority::Bundle))
            .map(|record| RECORD_HEADER_BYTES + record.bytes.len())
            .sum();
        let virtual_time = radio.compute_airtime(byte_count) * 100 / SPARE_UTILIZATION_PERCENT;
        self.virtual_idle_at = (self.virtual_idle_at.max(now) + virtual_time).min(now + MAX_PAUSE);
    }

    /// Forgets the sequence numbers of a session that has ended.
    pub fn clear_sequences(&mut self) {
        self.frames.iter_mut().for_each(|frame| frame.sequence = None);
    }

    pub fn is_full(&self) -> bool {
        self.frames.len() >= LINK_QUEUE_FRAME_COUNT
    }

    pub fn has_queued_bulk(&self) -> bool {
        self.frames.iter().any(|frame| frame.is_bulk)
    }

    /// Whether the driver's queue has room for a data frame. The last slot is reserved, so that a
    /// backlog in this direction cannot hold up the acknowledgements for the other. Data may share
    /// it with one if others are queued, or a stream of acknowledgements would keep all data out.
    pub fn has_data_credit(
        &self,
        tier: Tier,
        has_pending_ack: bool,
        radio: &RadioEstimator,
    ) -> bool {
        let data_frames = self.frames.iter().filter(|frame| frame.sequence.is_some());
        let byte_count = data_frames.clone().map(|frame| frame.byte_count).sum();
        let has_slot = match LINK_QUEUE_FRAME_COUNT.saturating_sub(self.frames.len()) {
            0 => false,
            1 => has_pending_ack && data_frames.count() < self.frames.len(),
            _ => true,
        };
        let is_contended = tier != Tier::Direct && self.driver_delay > BULK_TARGET_DELAY;
        has_slot
            && (byte_count == 0
                || !is_contended && radio.compute_airtime(byte_count) < MAX_QUEUED_AIRTIME)
    }

    /// When the link next has time to spare for optional traffic, if that is after `now`.
    pub fn find_spare_time(&self, now: Instant) -> Option<Instant> {
        let excess = (self.virtual_idle_at - now).saturating_sub(SPARE_BURST_TIME);
        (!excess.is_zero()).then(|| now + excess)
    }

    /// Returns the end of an overload's pause before the next new frame, if that is after `now`.
    pub fn find_overload_pause_end(&self, now: Instant) -> Option<Instant> {
        Some(self.data_queued_at? + self.overload.get_pause()).filter(|end| *end > now)
    }

    /// Returns whether a frame in the driver's queue has already waited as long as in an overload.
    pub fn has_late_frame(&self, now: Instant, radio: &RadioEstimator) -> bool {
        self.frames.front().is_some_and(|frame| {
            let byte_count = self.carried_byte_count.wrapping_sub(frame.earlier_byte_count);
            let airtime = radio.compute_airtime(byte_count + frame.byte_count);
            now - frame.queued_at > OVERLOAD_DELAY + airtime + radio.get_max_access_delay()
        })
    }

    /// The end of the pause before the next frame of `tier`, if that is after `now`.
    pub fn find_pause_end(&self, now: Instant, tier: Tier) -> Option<Instant> {
        let target_delay = match tier {
            Tier::Direct => return None,
            Tier::Urgent => URGENT_TARGET_DELAY,
            Tier::Bulk => BULK_TARGET_DELAY,
        };
        let queued_at = self.data_queued_at?;
        let [driver_end, path_end] = [self.driver_delay, self.path_delay].map(|delay| {
            queued_at + (PAUSE_FACTOR * delay.saturating_sub(target_delay)).min(MAX_PAUSE)
        });
        let end = driver_end.max(path_end.min(self.path_bucket.get_ready_time(MIN_PATH_RATE)));
        (end > now).then_some(end)
    }
}
