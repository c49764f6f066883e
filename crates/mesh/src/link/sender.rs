//! The frames of a link that are not yet acknowledged, and their retransmission.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::time::Duration;

use meshpay_base::{Instant, LINK_QUEUE_FRAME_COUNT};

use super::estimator::{DelayEstimator, RadioEstimator, RttEstimator};
use super::scheduler::FrameBody;
use crate::wire::frame::Acknowledgement;
use crate::wire::packet::Packet;

pub(crate) const WINDOW_FRAME_COUNT: usize = 9;
/// Transmissions of one frame after which a link is stalled even though the neighbor is heard.
const MAX_TRANSMISSION_COUNT: u8 = 8;
/// The consecutive frames that may defer their acknowledgements.
const MAX_DEFERRED_FRAME_COUNT: usize = 2;
/// The same if they hold only upkeep, link messages or bundles.
const MAX_DEFERRED_UPKEEP_FRAME_COUNT: usize = 4;
/// Such frames measure no round trip, so a link first takes this many samples.
const MIN_RTT_SAMPLE_COUNT: u8 = 16;
/// How long a packet waits for an acknowledgement that it has not asked for. A probe then asks.
const DEFERRED_ACK_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A timer that is this late shows that the node itself was paused.
const MAX_TIMER_LAG: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// Must be transmitted.
    Due,
    /// In the driver's queue.
    Queued,
    /// Left the driver's queue at this time.
    InFlight(Instant),
    /// Assumed to have arrived until the neighbor shows otherwise: a hello, or a frame that defers its
    /// acknowledgement.
    Suspended,
    /// Received, but not yet read because an earlier frame is missing.
    Acknowledged,
}

#[derive(Debug)]
pub(crate) struct SentFrame {
    pub sequence: u8,
    pub body: FrameBody,
    pub transmission_count: u8,
    /// Whether it was sent a second time without a timeout.
    pub is_duplicated: bool,
    /// Whether it asks for no acknowledgement, because it completes no message that needs one.
    pub defers_ack: bool,
    first_sent_at: Option<Instant>,
    state: State,
}

impl SentFrame {
    fn needs_duplicate(&self) -> bool {
        self.body.is_interactive
            && !self.is_duplicated
            && self.transmission_count == 1
            && matches!(self.state, State::Queued | State::InFlight(_) | State::Suspended)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Sender {
    window: VecDeque<SentFrame>,
    /// The sequence number of the first frame in `window`.
    base_sequence: u8,
    /// Whether the neighbor has acknowledged the first frame.
    pub is_established: bool,
    /// Whether the first frame answers the neighbor's hello. That is repeated if the answer is lost,
    /// so the answer needs no acknowledgement.
    pub is_answering: bool,
    /// The neighbor has stopped acknowledging. Only the oldest frame is sent, as a probe.
    pub is_stalled: bool,
    /// Timeouts of the oldest frame since the neighbor was last heard.
    timeout_count: u8,
    rtt: RttEstimator,
    rtt_sample_count: u8,
    pub path: DelayEstimator,
    /// How long a full frame occupies the link.
    pub frame_airtime: Duration,
    /// How much later than usual an acknowledgement may come, because the radio is overloaded.
    pub answer_delay: Duration,
    /// When the link last carried a data frame, in either direction.
    pub busy_at: Instant,
    /// When the latest acknowledged frame left. An earlier one's acknowledgement is not merely queued.
    acknowledged_sent_at: Instant,
    /// When the oldest frame was last acknowledged.
    advanced_at: Instant,
    /// When the link must ask for the acknowledgement of a packet that has deferred it.
    pub ack_deadline: Option<Instant>,
}

impl Sender {
    pub fn new(rtt: RttEstimator) -> Self {
        Self { rtt, ..Self::default() }
    }

    pub fn get_frame_count(&self) -> usize {
        self.window.len()
    }

    /// Whether no frame is being timed, so that a dead link would go unnoticed.
    pub fn is_idle(&self) -> bool {
        self.window.iter().all(|frame| frame.state == State::Suspended)
    }

    pub fn has_payment_frame(&self) -> bool {
        self.window.iter().any(|frame| frame.body.payment_byte_count > 0)
    }

    /// Whether a frame with a direct message is due, or in the driver's queue.
    pub fn has_unsent_direct_frame(&self) -> bool {
        let is_unsent = |frame: &&SentFrame| matches!(frame.state, State::Due | State::Queued);
        self.window.iter().filter(is_unsent).any(|frame| frame.body.is_direct)
    }

    pub fn push(&mut self, body: FrameBody) {
        let sequence = self.base_sequence.wrapping_add(self.window.len() as u8);
        if self.window.capacity() == 0 {
            self.window.reserve_exact(2);
        }
        let deferred_count = self.window.iter().rev().take_while(|frame| frame.defers_ack).count();
        let is_replication = body
            .packets
            .first()
            .map_or(!body.is_bulk && body.payment_byte_count == 0, Packet::is_for_store);
        let max_deferred_count = if is_replication {
            MAX_DEFERRED_UPKEEP_FRAME_COUNT
        } else if body.packets.is_empty() {
            MAX_DEFERRED_FRAME_COUNT
        } else if self.rtt_sample_count < MIN_RTT_SAMPLE_COUNT {
            0
        } else {
            MAX_DEFERRED_UPKEEP_FRAME_COUNT
        };
        let defers_ack = std::mem::take(&mut self.is_answering) && body.packets.is_empty()
            || self.is_established && !body.needs_ack && deferred_count < max_deferred_count;
        let (first_sent_at, state) = (None, State::Due);
        self.window.push_back(SentFrame {
            sequence,
            body,
            transmission_count: 0,
            is_duplicated: false,
            defers_ack,
            first_sent_at,
            state,
        });
    }

    pub fn has_due_frame(&self) -> bool {
        self.window.iter().any(|frame| frame.state == State::Due)
    }

    /// The oldest frame that is due. The caller must hand it to the driver.
    pub fn start_transmission(&mut self, may_send_bulk: bool) -> Option<&SentFrame> {
        let eligible_count = self.get_eligible_count();
        let mut eligible = self.window.iter_mut().take(eligible_count);
        let frame =
            eligible.find(|f| f.state == State::Due && (may_send_bulk || !f.body.is_bulk))?;
        frame.state = State::Queued;
        frame.defers_ack &= frame.transmission_count == 0 && !self.is_stalled;
        frame.transmission_count = frame.transmission_count.saturating_add(1);
        Some(frame)
    }

    pub fn has_duplicate_due(&self) -> bool {
        self.window.iter().any(SentFrame::needs_duplicate)
    }

    /// The oldest interactive frame that was sent only once. The caller must hand it to the driver.
    pub fn start_duplicate(&mut self) -> Option<&SentFrame> {
        let frame = self.window.iter_mut().find(|frame| frame.needs_duplicate())?;
        frame.is_duplicated = true;
        Some(frame)
    }

    /// Stops the timeout of the first frame if that is the only one and was sent once. Returns whether
    /// it did.
    pub fn suspend_hello(&mut self) -> bool {
        let is_alone = !self.is_established && self.window.len() == 1;
        let hello = self
            .window
            .front_mut()
            .filter(|frame| is_alone && frame.transmission_count == 1 && frame.state != State::Due);
        hello.map(|frame| frame.state = State::Suspended).is_some()
    }

    /// Sends the oldest frame again if it is suspended.
    pub fn resume_oldest(&mut self) {
        if let Some(frame) = self.window.front_mut().filter(|frame| frame.state == State::Suspended)
        {
            frame.state = State::Due;
        }
    }

    /// Starts the timeout of frame `sequence`, which has left the driver's queue.
    pub fn handle_drained(&mut self, now: Instant, sequence: u8) {
        self.busy_at = now;
        let frame = self.window.get_mut(usize::from(sequence.wrapping_sub(self.base_sequence)));
        if let Some(frame) = frame.filter(|frame| frame.state == State::Queued) {
            frame.state = if frame.defers_ack { State::Suspended } else { State::InFlight(now) };
            if frame.transmission_count == 1 {
                frame.first_sent_at = Some(now);
            }
            if frame.defers_ack && !frame.body.packets.is_empty() {
                self.ack_deadline.get_or_insert(now + DEFERRED_ACK_TIMEOUT);
            }
        }
    }

    /// Compares `acknowledgement` with the window. `Less` asks for a frame that was acknowledged
    /// before, and `Greater` acknowledges a frame that was never sent.
    pub fn compare_with_window(&self, acknowledgement: Acknowledgement) -> Ordering {
        match usize::try_from(
            acknowledgement.next_sequence.wrapping_sub(self.base_sequence).cast_signed(),
        ) {
            Ok(read_count) if read_count > self.window.len() => Ordering::Greater,
            Ok(_) => Ordering::Equal,
            Err(_) => Ordering::Less,
        }
    }

    pub fn handle_acknowledgement(
        &mut self,
        now: Instant,
        acknowledgement: Acknowledgement,
        radio: &mut RadioEstimator,
    ) {
        self.discard_paused_samples(now);
        self.timeout_count = 0;
        let read_count =
            usize::from(acknowledgement.next_sequence.wrapping_sub(self.base_sequence));
        if read_count > self.window.len() {
            return;
        }
        let mut newest_sent_at = None;
        let selective_bits = u32::from(acknowledgement.selective_bits) << (read_count + 1);
        for (index, frame) in self.window.iter_mut().enumerate() {
            let is_received = index < read_count || selective_bits >> index & 1 != 0;
            if is_received && frame.state != State::Acknowledged {
                // The answer to a first transmission says nothing about those before its repeat.
                if let State::InFlight(sent_at) = frame.state
                    && (frame.transmission_count == 1 || !acknowledgement.is_rtt_sample)
                {
                    self.acknowledged_sent_at = self.acknowledged_sent_at.max(sent_at);
                }
                frame.state = State::Acknowledged;
                newest_sent_at = frame.first_sent_at;
                if !frame.is_duplicated {
                    radio.add_loss_sample(frame.transmission_count > 1);
                }
            }
        }
        if let Some(sent_at) = newest_sent_at.filter(|_| acknowledgement.is_rtt_sample) {
            // The timeout already includes `answer_delay`, and must fall with it.
            if self.answer_delay.is_zero() {
                self.rtt.add_sample(now - sent_at);
            }
            if self.is_stalled {
                self.rtt.allow_round_trip(now - sent_at);
                // A delay that has stalled the link needs no second sample to count.
                self.path.add_sample(now, now - sent_at);
            }
            self.path.add_sample(now, now - sent_at);
            radio.rtt.add_sample(now - sent_at);
            self.rtt_sample_count = self.rtt_sample_count.saturating_add(1);
        }
        if read_count > 0 {
            self.window.drain(..read_count);
            // A stall gives one sample, since each can triple the timeout.
            if self.is_stalled {
                self.discard_samples();
            }
            (self.base_sequence, self.advanced_at) = (acknowledgement.next_sequence, now);
            (self.is_established, self.is_stalled) = (true, false);
            let is_waiting = |it: &SentFrame| it.defers_ack && !it.body.packets.is_empty();
            self.ack_deadline.take_if(|_| !self.window.iter().any(is_waiting));
        }
        // A suspended frame has no timer, so a later frame's arrival shows its loss.
        let overtaken = self.window.iter_mut().rev().skip_while(|f| f.state != State::Acknowledged);
        overtaken.filter(|f| f.state == State::Suspended).for_each(|f| f.state = State::Due);
        // The neighbor reads every frame that is next in order, so it cannot hold this one.
        if let Some(oldest) = self.window.front_mut().filter(|f| f.state == State::Acknowledged) {
            oldest.state = State::InFlight(now);
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let count = self.window.len().min(self.get_eligible_count());
        (0..count).filter_map(|index| self.find_deadline(index)).min()
    }

    /// Marks overdue frames for retransmission, and stalls the link after `timeout_limit` timeouts.
    pub fn handle_timeout(&mut self, now: Instant, timeout_limit: u8) {
        self.discard_paused_samples(now);
        let oldest_index = self.get_oldest_index();
        for index in (0..self.window.len()).rev() {
            if self.find_deadline(index).is_none_or(|deadline| deadline > now) {
                continue;
            }
            // The timeout of a frame that others have overtaken shows a loss, not a silence.
            let is_overtaken = self.has_later_arrival(index);
            let frame = &mut self.window[index];
            frame.state = State::Due;
            if index == oldest_index {
                self.timeout_count =
                    self.timeout_count.saturating_add((!is_overtaken || self.is_stalled).into());
                self.is_stalled |= self.timeout_count >= timeout_limit
                    || frame.transmission_count >= MAX_TRANSMISSION_COUNT;
            }
        }
        if self.is_stalled {
            self.resume_oldest();
        }
    }

    /// Moves the packets that the neighbor may not have read to `output`.
    pub fn take_packets(&mut self, output: &mut Vec<Packet>) {
        output.extend(self.window.iter_mut().flat_map(|frame| frame.body.packets.drain(..)));
    }

    /// Acknowledgements that waited for this node say nothing about the link.
    fn discard_paused_samples(&mut self, now: Instant) {
        if self.get_next_deadline().is_some_and(|deadline| deadline + MAX_TIMER_LAG < now) {
            self.discard_samples();
        }
    }

    /// No frame that was already sent will measure a round trip.
    fn discard_samples(&mut self) {
        self.window.iter_mut().for_each(|frame| frame.first_sent_at = None);
    }

    fn get_eligible_count(&self) -> usize {
        if self.is_stalled { 1 } else { WINDOW_FRAME_COUNT }
    }

    /// The index of the oldest frame that is being timed.
    fn get_oldest_index(&self) -> usize {
        self.window.iter().take_while(|frame| frame.state == State::Suspended).count()
    }

    fn has_later_arrival(&self, index: usize) -> bool {
        self.window.range(index..).any(|frame| frame.state == State::Acknowledged)
    }

    /// When the frame at `index` is sent again. Unless a later frame has arrived, it may only be
    /// queued, so only the oldest times out. Both directions share the link, so its acknowledgement
    /// may wait for the frames of both drivers' queues.
    fn find_deadline(&self, index: usize) -> Option<Instant> {
        let State::InFlight(sent_at) = self.window[index].state else { return None };
        if sent_at < self.acknowledged_sent_at || self.has_later_arrival(index) {
            return Some(sent_at + self.get_timeout());
        }
        let deadline = sent_at.max(self.advanced_at) + self.get_timeout();
        let max_wait = self.frame_airtime * (2 * LINK_QUEUE_FRAME_COUNT) as u32;
        let frame_end = self.busy_at + self.frame_airtime * 5 / 4;
        (index == self.get_oldest_index()).then(|| frame_end.clamp(deadline, deadline + max_wait))
    }

    fn get_timeout(&self) -> Duration {
        let min_timeout = self.rtt.get_mean().unwrap_or_default() + self.frame_airtime;
        let timeout = self.rtt.get_timeout().max(min_timeout) + self.answer_delay;
        if !self.is_stalled {
            return timeout;
        }
        let backoff = timeout * 3u32.pow(self.timeout_count.clamp(2, 8) as u32 - 2);
        backoff.min(MAX_PROBE_INTERVAL).max(timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the timeout after a neighbor acknowledges `frame_count` frames, one by one, at the
    /// end of a pause of 30 s: the sender's if `is_own_pause`, and otherwise the neighbor's.
    fn measure_timeout_after_pause(
        rtt: RttEstimator,
        frame_count: u8,
        is_own_pause: bool,
    ) -> Duration {
        let (mut sender, start) = (Sender::new(rtt), Instant(0));
        for sequence in 0..frame_count {
            sender.push(FrameBody::default());
            sender.start_transmission(true);
            sender.handle_drained(start, sequence);
        }
        if !is_own_pause {
            sender.handle_timeout(sender.get_next_deadline().unwrap(), 1);
        }
        for next_sequence in 1..=frame_count {
            sender.handle_acknowledgement(
                start + Duration::from_secs(30),
                Acknowledgement { next_sequence, selective_bits: 0, is_rtt_sample: true },
                &mut RadioEstimator::default(),
            );
        }
        sender.get_timeout()
    }

    #[test]
    fn paused_neighbor_leaves_the_timeout_under_a_second() {
        let mut rtt = RttEstimator::default();
        assert!(measure_timeout_after_pause(rtt, 1, false) < Duration::from_secs(1));
        rtt.add_sample(Duration::from_millis(20));
        assert!(measure_timeout_after_pause(rtt, 9, false) < Duration::from_secs(1));
    }

    #[test]
    fn own_pause_leaves_the_timeout_unchanged() {
        let mut rtt = RttEstimator::default();
        rtt.add_sample(Duration::from_millis(20));
        assert_eq!(measure_timeout_after_pause(rtt, 9, true), rtt.get_timeout());
    }
}
