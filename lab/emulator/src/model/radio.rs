//! When a radio frame is serialized: connection events, the link's rate and the devices' caps.
//!
//! A link serves both directions first in, first out. A device's cap is a second queue, for its
//! sent and received bits. Each link has one frame at a time in it, so the links take turns.

use meshpay_base::LinkId;
use meshpay_scenario::SECOND_US;

use super::LinkModel;
use super::link::QueuedFrame;
use super::transmit::Transfer;

/// Returns how long `byte_count` bytes take at `rate_bps`: at least a microsecond.
pub(super) fn compute_airtime_us(byte_count: u64, rate_bps: u64) -> i64 {
    (byte_count * 8 * SECOND_US).div_ceil(rate_bps).max(1).cast_signed()
}

impl LinkModel<'_> {
    /// Counts a frame that the end `sender_end` sends at `now_us`, and puts it in the link's queue.
    pub(super) fn queue_radio_frame(
        &mut self,
        now_us: i64,
        id: LinkId,
        sender_end: usize,
        bytes: Vec<u8>,
        payment_byte_count: usize,
    ) {
        let Some(link) = self.links.get_mut(id) else { return };
        let settings = &self.settings[link.radio_index];
        let byte_count = bytes.len() as u64 + u64::from(settings.frame_overhead_bytes);
        // The frame overhead is divided in the proportion of the payload.
        let payment_bytes =
            byte_count * payment_byte_count.min(bytes.len()) as u64 / bytes.len().max(1) as u64;
        let sender = link.pair.nodes[sender_end];
        self.traffic.count_frame(now_us, sender, &mut link.usage, byte_count, payment_bytes);
        link.queues[sender_end].rotate_left(1);
        link.queues[sender_end][meshpay_base::LINK_QUEUE_FRAME_COUNT - 1] = i64::MAX;
        let ready_us = link.find_connection_event_us(now_us, settings.connection_interval_us);
        let frame = QueuedFrame { sender_end, ready_us, bytes };
        if settings.device_rate_bps.is_none() {
            return self.serialize_frame(id, frame);
        }
        link.waiting_frames.push_back(frame);
        if !std::mem::replace(&mut link.has_turn_scheduled, true) {
            self.take_turn(now_us, id);
        }
    }

    /// Serializes the next frame of a link with capped devices, if it is ready at `now_us`.
    pub(super) fn take_turn(&mut self, now_us: i64, id: LinkId) {
        let Some(link) = self.links.get_mut(id) else { return };
        let idle_us = link.idle_us;
        let is_ready = |frame: &mut QueuedFrame| frame.ready_us.max(idle_us) <= now_us;
        if let Some(frame) = link.waiting_frames.pop_front_if(is_ready) {
            self.serialize_frame(id, frame);
        }
        let Some(link) = self.links.get_mut(id) else { return };
        link.has_turn_scheduled = !link.waiting_frames.is_empty();
        if let Some(frame) = link.waiting_frames.front() {
            self.transfers.push(frame.ready_us.max(link.idle_us), Transfer::Turn(id));
        }
    }

    /// Reserves the airtime of `frame`, and schedules its effects.
    fn serialize_frame(&mut self, id: LinkId, frame: QueuedFrame) {
        let Some(link) = self.links.get_mut(id) else { return };
        let settings = &self.settings[link.radio_index];
        let byte_count = frame.bytes.len() as u64 + u64::from(settings.frame_overhead_bytes);
        let start_us = link.idle_us.max(frame.ready_us);
        link.idle_us = start_us + compute_airtime_us(byte_count, settings.rate_bps);
        if let Some(rate_bps) = settings.device_rate_bps {
            let is_in_range = start_us < link.cut_us;
            for end in (0..2).filter(|&end| end == frame.sender_end || is_in_range) {
                let idle_us =
                    &mut self.nodes[link.pair.nodes[end] as usize].idle_us[link.radio_index];
                *idle_us = start_us.max(*idle_us) + compute_airtime_us(byte_count, rate_bps);
                link.idle_us = link.idle_us.max(*idle_us);
            }
        }
        let mut times_us = link.queues[frame.sender_end].iter_mut();
        *times_us.find(|time_us| **time_us == i64::MAX).expect("the frame is queued") =
            link.idle_us;
        let (serialized_us, radio_index) = (link.idle_us, link.radio_index);
        let [sender, receiver] = [0, 1].map(|offset| link.pair.nodes[frame.sender_end ^ offset]);
        self.transfers.push(serialized_us, Transfer::Drained { link: id, sender });
        let arrival = Transfer::Arrival { link: id, receiver, serialized_us, bytes: frame.bytes };
        self.propagate_frame(serialized_us, radio_index, arrival);
    }
}
