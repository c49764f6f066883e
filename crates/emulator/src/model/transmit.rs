//! The path of a frame: queue, serialization, loss and latency.

use meshpay_base::{LinkId, LinkKind};
use meshpay_scenario::{NodeId, SECOND_US};
use rand::RngExt;

use super::{INTERNET_LATENCY_US, LinkEvent, LinkEventKind, LinkModel};

/// Radio misbehaviour beyond the scenario's settings, for the fault search.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Impairments {
    /// The probability that a frame arrives twice.
    pub duplicate_rate: f64,
    /// The probability that a frame is delayed, so that later frames overtake it.
    pub reorder_rate: f64,
    /// The longest extra delay of a delayed frame or a duplicate.
    pub max_extra_delay_us: i64,
}

/// Why a frame was dropped at the sender. No `Drained` event follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The node is no end of the link, or the link's end was already detected.
    #[error("the sender has no link with this id")]
    UnknownLink,
    /// The payload exceeds the link's MTU.
    #[error("the frame has {byte_count} bytes; the MTU is {mtu_bytes}")]
    TooLarge {
        /// The length of the payload.
        byte_count: usize,
        /// The link's limit.
        mtu_bytes: u32,
    },
    /// The sender's queue on the link is full.
    #[error("the link's queue is full")]
    QueueFull,
}

/// A frame's pending effect on one end of a link.
pub(super) struct Transfer {
    link: LinkId,
    node: NodeId,
    serialized_us: i64,
    /// The payload for the receiver, or `None` for the sender's `Drained` event.
    bytes: Option<Vec<u8>>,
}

/// Returns how long `byte_count` bytes take at `rate_bps`: at least a microsecond.
pub(super) fn compute_airtime_us(byte_count: u64, rate_bps: u64) -> i64 {
    (byte_count * 8 * SECOND_US).div_ceil(rate_bps).max(1).cast_signed()
}

impl LinkModel<'_> {
    /// Queues a frame of which `payment_byte_count` bytes are payment traffic. Calls must come in
    /// time order, but `now_us` may lag [`Self::poll_event`] by less than
    /// [`Self::get_min_delay_us`].
    pub fn send_frame(
        &mut self,
        now_us: i64,
        node: NodeId,
        id: LinkId,
        bytes: Vec<u8>,
        payment_byte_count: usize,
    ) -> Result<(), SendError> {
        let link = self.links.get_mut(id).ok_or(SendError::UnknownLink)?;
        let end = link.find_end(node).ok_or(SendError::UnknownLink)?;
        let (pair, is_full) = (link.pair, link.queues[end][0] > now_us);
        let mtu_bytes = self.get_mtu_bytes(pair.kind);
        if is_full || bytes.len() > mtu_bytes as usize {
            self.frame_counts.dropped += 1;
            let too_large = SendError::TooLarge { byte_count: bytes.len(), mtu_bytes };
            return Err(if is_full { SendError::QueueFull } else { too_large });
        }
        self.frame_counts.sent += 1;
        let serialized_us = match pair.kind {
            LinkKind::Radio => {
                self.reserve_airtime(now_us, id, end, bytes.len(), payment_byte_count)
            }
            LinkKind::Internet => now_us,
        };
        self.transfers.push(serialized_us, Transfer { link: id, node, serialized_us, bytes: None });
        let transfer =
            Transfer { link: id, node: pair.nodes[1 - end], serialized_us, bytes: Some(bytes) };
        match pair.kind {
            LinkKind::Radio => self.propagate_frame(transfer),
            LinkKind::Internet => self.transfers.push(now_us + INTERNET_LATENCY_US, transfer),
        }
        Ok(())
    }

    /// Counts a frame and returns when its last bit is sent. The link serves both directions first
    /// in, first out. A device cap is a second such queue at each end, for sent and received bits.
    fn reserve_airtime(
        &mut self,
        now_us: i64,
        id: LinkId,
        end: usize,
        payload_byte_count: usize,
        payment_byte_count: usize,
    ) -> i64 {
        let Some(link) = self.links.get_mut(id) else { return now_us };
        let byte_count = payload_byte_count as u64 + u64::from(self.settings.frame_overhead_bytes);
        link.idle_us =
            link.idle_us.max(now_us) + compute_airtime_us(byte_count, self.settings.rate_bps);
        if let Some(rate_bps) = self.settings.device_rate_bps {
            let is_in_range = now_us < link.cut_us;
            for device_end in (0..2).filter(|&other| other == end || is_in_range) {
                let device = &mut self.nodes[link.pair.nodes[device_end] as usize];
                device.idle_us =
                    device.idle_us.max(now_us) + compute_airtime_us(byte_count, rate_bps);
                link.idle_us = link.idle_us.max(device.idle_us);
            }
        }
        link.queues[end].copy_within(1.., 0);
        link.queues[end][meshpay_base::LINK_QUEUE_FRAME_COUNT - 1] = link.idle_us;
        // The frame overhead is divided in the proportion of the payload.
        let payment_bytes = byte_count * payment_byte_count.min(payload_byte_count) as u64
            / payload_byte_count.max(1) as u64;
        let sender = link.pair.nodes[end];
        self.traffic.count_frame(now_us, sender, &mut link.usage, byte_count, payment_bytes);
        link.idle_us
    }

    fn propagate_frame(&mut self, transfer: Transfer) {
        if self.draw_bool(self.settings.loss_rate) {
            self.frame_counts.lost += 1;
            return;
        }
        let mut arrival_us = transfer.serialized_us + self.settings.latency_us.cast_signed();
        if self.draw_bool(self.impairments.duplicate_rate) {
            let duplicate_us = arrival_us + self.draw_extra_delay_us();
            self.transfers
                .push(duplicate_us, Transfer { bytes: transfer.bytes.clone(), ..transfer });
        }
        if self.draw_bool(self.impairments.reorder_rate) {
            arrival_us += self.draw_extra_delay_us();
        }
        self.transfers.push(arrival_us, transfer);
    }

    fn draw_bool(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random::<f64>() < probability
    }

    fn draw_extra_delay_us(&mut self) -> i64 {
        self.random.random_range(0..=self.impairments.max_extra_delay_us.max(0))
    }

    /// Returns the transfer's event, unless its node has lost the link or its frame was cut off.
    pub(super) fn complete_transfer(
        &mut self,
        time_us: i64,
        transfer: Transfer,
    ) -> Option<LinkEvent> {
        let Transfer { link: id, node, serialized_us, bytes } = transfer;
        let link = self.links.get_mut(id).filter(|link| link.find_end(node).is_some());
        let kind = match (link, bytes) {
            (Some(_), None) => LinkEventKind::Drained,
            (None, None) => return None,
            (Some(link), Some(bytes)) if serialized_us <= link.cut_us => {
                LinkEventKind::Frame(bytes)
            }
            (_, Some(_)) => {
                self.frame_counts.lost += 1;
                return None;
            }
        };
        Some(LinkEvent { time_us, node, link: id, kind })
    }
}
