//! The path of a frame: queue, loss and latency.

use meshpay_base::{LinkId, LinkKind};
use meshpay_scenario::NodeId;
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

/// A frame's pending step.
#[derive(Clone)]
pub(super) enum Transfer {
    /// The link's first waiting frame joins its devices' queues.
    Turn(LinkId),
    /// The frame has left the queue of `sender`.
    Drained {
        link: LinkId,
        sender: NodeId,
    },
    Arrival {
        link: LinkId,
        receiver: NodeId,
        serialized_us: i64,
        bytes: Vec<u8>,
    },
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
        let mtu_bytes = link.get_mtu_bytes(&self.settings);
        if is_full || bytes.len() > mtu_bytes as usize {
            self.frame_counts.dropped += 1;
            let too_large = SendError::TooLarge { byte_count: bytes.len(), mtu_bytes };
            return Err(if is_full { SendError::QueueFull } else { too_large });
        }
        self.frame_counts.sent += 1;
        match pair.kind {
            LinkKind::Radio => self.queue_radio_frame(now_us, id, end, bytes, payment_byte_count),
            LinkKind::Internet => {
                let receiver = pair.nodes[1 - end];
                let arrival =
                    Transfer::Arrival { link: id, receiver, serialized_us: now_us, bytes };
                self.transfers.push(now_us, Transfer::Drained { link: id, sender: node });
                self.transfers.push(now_us + INTERNET_LATENCY_US, arrival);
            }
        }
        Ok(())
    }

    /// Loses or schedules the arrival `transfer` of a frame whose last bit is sent at `serialized_us`.
    pub(super) fn propagate_frame(
        &mut self,
        serialized_us: i64,
        radio_index: usize,
        transfer: Transfer,
    ) {
        if self.draw_bool(self.settings[radio_index].loss_rate) {
            self.frame_counts.lost += 1;
            return;
        }
        let mut arrival_us = serialized_us + self.settings[radio_index].latency_us.cast_signed();
        if self.draw_bool(self.impairments.duplicate_rate) {
            let duplicate_us = arrival_us + self.draw_extra_delay_us();
            self.transfers.push(duplicate_us, transfer.clone());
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
        match transfer {
            Transfer::Turn(link) => {
                self.take_turn(time_us, link);
                None
            }
            Transfer::Drained { link, sender } => {
                self.links.get_mut(link)?.find_end(sender)?;
                Some(LinkEvent { time_us, node: sender, link, kind: LinkEventKind::Drained })
            }
            Transfer::Arrival { link, receiver, serialized_us, bytes } => {
                let has_arrived = self.links.get_mut(link).is_some_and(|link| {
                    link.find_end(receiver).is_some() && serialized_us <= link.cut_us
                });
                self.frame_counts.lost += u64::from(!has_arrived);
                let kind = LinkEventKind::Frame(bytes);
                has_arrived.then_some(LinkEvent { time_us, node: receiver, link, kind })
            }
        }
    }
}
