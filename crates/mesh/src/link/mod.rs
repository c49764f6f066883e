//! One link: reliable, ordered, prioritized messages over lossy frames.

mod cut_through;
pub(crate) mod estimator;
mod frame_limits;
mod overload;
mod pacer;
mod precedence;
mod queue;
mod quota;
mod receiver;
mod scheduler;
mod sender;
mod table;
#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::time::Duration;

use meshpay_base::{Instant, LINK_QUEUE_FRAME_COUNT, LinkId};

use self::estimator::{RadioEstimator, RttEstimator};
use self::frame_limits::FrameLimits;
use self::pacer::{Pacer, Tier};
use self::precedence::{ExchangeWait, Pause};
pub(crate) use self::queue::Flow;
use self::quota::{Aggregate, LinkQuotas};
pub use self::receiver::Received;
use self::receiver::Receiver;
use self::scheduler::{FrameBody, Scheduler};
use self::sender::{Sender, WINDOW_FRAME_COUNT};
pub(crate) use self::table::{LinkChange, LinkTable, Neighbor};
use crate::wire::WireError;
use crate::wire::frame::{FrameHeader, MAX_HEADER_BYTES, RECORD_HEADER_BYTES};
use crate::wire::packet::Packet;
use crate::{CONGESTED_QUEUE_DELAY, Frame, Priority};

/// The smallest `mtu_bytes` with which a link is used.
pub const MIN_MTU_BYTES: usize = 16;
/// Larger frames would delay urgent ones for too long.
const MAX_MTU_BYTES: usize = 2048;
/// Bounds the estimate from a first, small frame that had to wait.
const MAX_FRAME_AIRTIME: Duration = Duration::from_millis(200);
/// A session restarts after every acknowledgement has been outside the window for this long. A
/// delayed frame must not restart it, because the frames in flight would then restart the next one.
const DIVERGENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// Bulk frames leave this much of the window to payments.
const RESERVED_WINDOW_FRAME_COUNT: usize = 3;

/// Why a link must start again from the hello.
#[derive(Debug)]
enum SessionError {
    /// The neighbor began a new session on a link that this node still had open.
    Restarted,
    /// The two ends disagree on sequence numbers, because a frame of an earlier session arrived.
    Diverged,
}

#[derive(Debug)]
struct Link {
    mtu_bytes: usize,
    session: u16,
    neighbor_session: Option<u16>,
    /// Since when every acknowledgement has been outside the window.
    diverged_at: Option<Instant>,
    scheduler: Scheduler,
    sender: Sender,
    receiver: Receiver,
    pacer: Pacer,
    quotas: LinkQuotas,
    exchange_wait: ExchangeWait,
    pause: Pause,
    /// The last pause that the neighbor was asked for.
    requested_pause: Pause,
    /// When the last frame was built that no pause has restricted.
    unrestricted_at: Instant,
    max_resolve_wait_frame_count: u32,
}

impl Link {
    fn new(mtu_bytes: usize, session: u16, rtt: RttEstimator) -> Self {
        Self {
            mtu_bytes: mtu_bytes.min(MAX_MTU_BYTES),
            session,
            neighbor_session: None,
            diverged_at: None,
            scheduler: Scheduler::default(),
            sender: Sender::new(rtt),
            receiver: Receiver::default(),
            pacer: Pacer::default(),
            quotas: LinkQuotas::default(),
            exchange_wait: ExchangeWait::default(),
            pause: Pause::default(),
            requested_pause: Pause::default(),
            unrestricted_at: Instant::default(),
            max_resolve_wait_frame_count: 0,
        }
    }

    /// Appends the messages that `bytes` completes to `output`.
    fn handle_frame(
        &mut self,
        now: Instant,
        bytes: &[u8],
        radio: &mut RadioEstimator,
        output: &mut Vec<Received>,
    ) -> Result<(), SessionError> {
        self.pacer.count_bytes(bytes.len());
        let checked = crate::wire::check_length(bytes.len(), MAX_MTU_BYTES);
        let decoded: Result<_, WireError> = checked.and_then(|()| FrameHeader::decode(bytes));
        let (header, records) = match decoded {
            Ok(frame) => frame,
            Err(error) => {
                output.push(Received::Invalid(error));
                return Ok(());
            }
        };
        self.pacer.count_load(now, records, radio);
        let is_first_frame = self.neighbor_session.is_none();
        match (self.neighbor_session, header.session) {
            // The frame may belong to a session that ended before this link began.
            (None, None) => return Ok(()),
            (Some(current), Some(received)) if current != received => {
                return Err(SessionError::Restarted);
            }
            (None, received) => self.neighbor_session = received,
            (Some(_), _) => {}
        }
        let ordering = self.sender.compare_with_window(header.acknowledgement);
        if ordering == Ordering::Equal {
            self.diverged_at = None;
        } else if self.record_divergence(now) {
            return Err(SessionError::Diverged);
        } else if ordering == Ordering::Greater {
            // The frame may belong to an earlier session.
            return Ok(());
        }
        self.sender.handle_acknowledgement(now, header.acknowledgement, radio);
        // An acknowledgement also waits for the frames of both drivers' queues.
        let link_delay = radio.compute_airtime(2 * LINK_QUEUE_FRAME_COUNT * self.mtu_bytes)
            + radio.get_max_access_delay();
        self.pacer.path_delay = self.sender.path.get_delay().saturating_sub(link_delay);
        if let Some(sequence) = header.sequence {
            self.sender.busy_at = now;
            if !header.defers_ack {
                self.receiver.request_ack(header.is_retransmission, records);
            }
            self.receiver.handle_frame(now, sequence, records, output);
        }
        // The two hellos acknowledge each other: an end that lacks one repeats its own. That halves the
        // frames of a contact that carries nothing else, as most do.
        if is_first_frame && !header.is_retransmission && self.sender.suspend_hello() {
            self.receiver.pending_ack.take_if(|pending| !pending.has_packets);
        } else if header.session.is_some() && header.is_retransmission {
            self.sender.resume_oldest();
        }
        Ok(())
    }

    /// Notes a frame that does not fit the session, and returns whether the session must restart.
    fn record_divergence(&mut self, now: Instant) -> bool {
        now - *self.diverged_at.get_or_insert(now) >= DIVERGENCE_TIMEOUT
    }

    fn push_packet(
        &mut self,
        now: Instant,
        flow: Flow,
        mut packet: Packet,
        radio: &RadioEstimator,
    ) {
        // Two peers in contact must agree under any load.
        if !(flow.is_direct() && packet.priority.is_payment()) {
            if !matches!(flow, Flow::Link(_)) {
                self.quotas.label_packet(now, Aggregate::Originated, &mut packet, radio);
            }
            self.quotas.label_packet(now, Aggregate::Sent, &mut packet, radio);
        }
        packet.earlier_bulk_frame_count =
            self.scheduler.bulk_frame_count.wrapping_sub(self.pacer.has_queued_bulk().into());
        self.scheduler.push_packet(now, flow, packet, radio.get_bytes_per_s());
    }

    /// Sends the new bytes of the incomplete `packet`, unless a payment waits for this link.
    fn push_prefix(&mut self, now: Instant, packet: &Packet) {
        let prefix = packet.encode_prefix();
        let capacity = self.mtu_bytes - MAX_HEADER_BYTES - RECORD_HEADER_BYTES;
        if self.may_send_new()
            && !self.pacer.overload.is_overloaded(now)
            && !self.scheduler.has_urgent_backlog()
            && let Some(record) = self.scheduler.sent_prefix.extend_prefix(now, &prefix, capacity)
        {
            let mut body = FrameBody { is_interactive: true, ..FrameBody::default() };
            record.encode(&mut body.records);
            self.sender.push(FrameBody { payment_byte_count: body.records.len(), ..body });
        }
    }

    /// Returns whether the link's direct messages have waited too long for other links.
    fn handle_drained(
        &mut self,
        now: Instant,
        frame_count: usize,
        radio: &mut RadioEstimator,
    ) -> bool {
        let mut is_late = false;
        for _ in 0..frame_count.min(LINK_QUEUE_FRAME_COUNT) {
            let is_direct = self.has_direct_frame();
            if let Some(sequence) = self.pacer.pop_drained(now, radio) {
                self.sender.handle_drained(now, sequence);
            }
            is_late |= self.exchange_wait.add_sample(now, self.pacer.get_last_delay(), is_direct);
        }
        self.sender.answer_delay = self.pacer.overload.get_answer_delay();
        self.sender.frame_airtime = radio.compute_airtime(self.mtu_bytes).min(MAX_FRAME_AIRTIME);
        is_late
    }

    /// Returns whether a payment message of this node for the neighbor has yet to leave the driver.
    fn has_direct_frame(&self) -> bool {
        self.scheduler.has_direct_backlog() || self.sender.has_unsent_direct_frame()
    }

    /// Returns whether the link should get no optional traffic.
    fn is_overloaded(&self, now: Instant) -> bool {
        self.pacer.overload.is_overloaded(now) || self.pause.is_active(now)
    }

    /// The tier of this link's urgent frames. It yields like bulk traffic while another link of
    /// the node has a direct backlog, which `has_direct_backlog` says of any link.
    fn select_tier(&self, has_direct_backlog: bool) -> Tier {
        match (self.scheduler.has_direct_backlog(), has_direct_backlog) {
            (true, _) => Tier::Direct,
            (false, true) => Tier::Bulk,
            (false, false) => Tier::Urgent,
        }
    }

    fn poll_frame(
        &mut self,
        now: Instant,
        link: LinkId,
        tier: Tier,
        radio: &RadioEstimator,
    ) -> Option<Frame> {
        while let Some(sequence) = self.pacer.pop_overdue(now) {
            self.sender.handle_drained(now, sequence);
        }
        // On a lossy link with spare time, a duplicate saves the round trip of a retransmission.
        let may_duplicate = radio.is_lossy()
            && !self.is_overloaded(now)
            && !self.scheduler.has_urgent_backlog()
            && self.scheduler.get_queue_delay(now, false) < CONGESTED_QUEUE_DELAY
            && self.pacer.find_pause_end(now, Tier::Bulk).is_none();
        if (self.has_data() || may_duplicate)
            && self.pacer.has_data_credit(tier, self.receiver.pending_ack.is_some(), radio)
            && self.pacer.find_pause_end(now, tier).is_none()
            && let Some(frame) = self.poll_data_frame(now, link, may_duplicate, radio)
        {
            return Some(frame);
        }
        let pending = self.receiver.pending_ack.filter(|_| !self.pacer.is_full())?;
        let acknowledgement = self.receiver.take_acknowledgement();
        let bytes = FrameHeader { acknowledgement, ..FrameHeader::default() }.encode(&[]);
        self.pacer.push(now, bytes.len(), None, false);
        let payment_byte_count = if pending.is_payment { bytes.len() } else { 0 };
        Some(Frame { link, bytes, payment_byte_count })
    }

    fn poll_data_frame(
        &mut self,
        now: Instant,
        link: LinkId,
        may_duplicate: bool,
        radio: &RadioEstimator,
    ) -> Option<Frame> {
        let (may_send_new, may_send_bulk) = (self.may_send_new(), self.may_send_bulk(now));
        let is_established = self.sender.is_established;
        let has_queued_bulk = self.pacer.has_queued_bulk();
        let is_duplicate_due = may_duplicate && self.sender.has_duplicate_due();
        let sent = match self.sender.start_transmission(!has_queued_bulk) {
            Some(sent) => sent,
            None if is_duplicate_due => self.sender.start_duplicate()?,
            None => {
                let has_spare_time = self.pacer.find_spare_time(now).is_none();
                // An overloaded radio carries only what an exchange of the two ends needs.
                let is_overloaded = self.pacer.find_overload_pause_end(now).is_some()
                    || self.pacer.has_late_frame(now, radio);
                let is_restricted = is_overloaded
                    || self.pause.find_ready_time(now, self.unrestricted_at).is_some();
                let may_send = !is_restricted
                    || self.scheduler.has_exchange_backlog()
                    || !is_overloaded && self.scheduler.has_counter_backlog();
                if !may_send_new || !may_send {
                    return None;
                }
                self.sender.push(self.scheduler.build_frame(
                    now,
                    FrameLimits::new(self.mtu_bytes, radio).with_restriction(is_restricted),
                    may_send_bulk && !is_restricted,
                    has_spare_time,
                )?);
                if !is_restricted {
                    self.unrestricted_at = now;
                }
                self.sender.start_transmission(true)?
            }
        };
        let is_repeat = sent.transmission_count > 1 || sent.is_duplicated;
        let header = FrameHeader {
            acknowledgement: self.receiver.take_acknowledgement(),
            sequence: Some(sent.sequence),
            session: (!is_established && sent.sequence == 0).then_some(self.session),
            is_retransmission: is_repeat && !sent.defers_ack,
            defers_ack: sent.defers_ack,
        };
        let body = &sent.body;
        let bytes = header.encode(&body.records);
        if !is_repeat {
            let resolutions =
                body.packets.iter().filter(|packet| packet.priority == Priority::Resolve);
            let wait_counts = resolutions.map(|packet| {
                self.scheduler.bulk_frame_count.wrapping_sub(packet.earlier_bulk_frame_count)
            });
            self.max_resolve_wait_frame_count =
                wait_counts.fold(self.max_resolve_wait_frame_count, u32::max);
        }
        self.pacer.count_load(now, &body.records, radio);
        self.pacer.push(now, bytes.len(), header.sequence, body.is_bulk);
        let payment_byte_count = match body.payment_byte_count {
            0 => 0,
            record_bytes => record_bytes + bytes.len() - body.records.len(),
        };
        Some(Frame { link, bytes, payment_byte_count })
    }

    fn has_data(&self) -> bool {
        !self.scheduler.is_empty() || self.sender.has_due_frame()
    }

    fn may_send_new(&self) -> bool {
        let window = if self.neighbor_session.is_some() { WINDOW_FRAME_COUNT } else { 1 };
        !self.sender.is_stalled && self.sender.get_frame_count() < window
    }

    /// The driver's queue is first in, first out. With one bulk frame in it at most, a payment
    /// waits for one at most.
    fn may_send_bulk(&self, now: Instant) -> bool {
        let has_window =
            self.sender.get_frame_count() + RESERVED_WINDOW_FRAME_COUNT < WINDOW_FRAME_COUNT;
        self.may_send_new()
            && (has_window || self.scheduler.is_bulk_share_due())
            && !self.pacer.has_queued_bulk()
            && self.scheduler.sent_prefix.find_deadline(now).is_none()
            && self.pacer.find_pause_end(now, Tier::Bulk).is_none()
    }

    fn get_next_deadline(&self, now: Instant, tier: Tier) -> Option<Instant> {
        let pause_ends = [tier, Tier::Bulk].map(|tier| self.pacer.find_pause_end(now, tier));
        let ready_times = pause_ends.into_iter().flatten().chain(self.pacer.find_spare_time(now));
        let ready_times = ready_times.chain(self.scheduler.sent_prefix.find_deadline(now));
        let ready_times = ready_times.chain(self.pacer.find_overload_pause_end(now));
        let ready_times = ready_times.chain(self.pause.find_ready_time(now, self.unrestricted_at));
        let ready_times = ready_times.chain(self.pacer.find_overdue_time(now));
        let timeouts = self.sender.get_next_deadline().into_iter().chain(self.sender.ack_deadline);
        ready_times.filter(|_| self.has_data()).chain(timeouts).min()
    }

    /// Moves every packet that the neighbor may not have read to `output`.
    fn take_packets(&mut self, output: &mut Vec<Packet>) {
        self.sender.take_packets(output);
        self.scheduler.take_packets(output);
    }
}
