//! The path of a frame on one link: queue, connection event, airtime, loss and latency.
//!
//! A radio link serves both directions first in, first out. An *end* is an index into `Link::nodes`.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use meshpay_base::{LINK_QUEUE_FRAME_COUNT, LinkId, LinkKind};
use meshpay_scenario::{LinkSettings, NodeId, SECOND_US, Settings};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::topology::Pair;
use super::traffic::{LinkUsage, TrafficCounters};
use super::{INTERNET_LATENCY_US, INTERNET_MTU_BYTES, LinkEventKind};

/// 2^64 divided by the golden ratio, which spreads consecutive integers evenly.
const FIBONACCI_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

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

/// A frame that a node hands to a link.
pub struct Frame {
    /// When it is sent.
    pub time_us: i64,
    /// The earliest time of its `Drained` event.
    pub min_drained_us: i64,
    /// The end that sends it.
    pub sender_end: usize,
    /// The payload.
    pub bytes: Vec<u8>,
    /// The part of the payload that is payment traffic.
    pub payment_byte_count: usize,
}

/// What [`Link::new`] needs.
pub(super) struct LinkSetup {
    pub id: LinkId,
    pub pair: Pair,
    pub radio_index: usize,
    pub settings: LinkSettings,
    pub impairments: Impairments,
    pub seed: u64,
    pub up_us: i64,
}

/// A link, from the end of its set-up on.
pub struct Link {
    /// The same at both ends.
    pub id: LinkId,
    /// In ascending order.
    pub nodes: [NodeId; 2],
    /// The medium.
    pub kind: LinkKind,
    mtu_bytes: u32,
    /// 1 if the link uses the backbone's radio, otherwise 0.
    pub(super) radio_index: usize,
    transmitter: Mutex<Transmitter>,
}

impl Link {
    pub(super) fn new(setup: LinkSetup) -> Self {
        let LinkSetup { id, pair, radio_index, settings, impairments, seed, up_us } = setup;
        let is_radio = pair.kind == LinkKind::Radio;
        let mtu_bytes = if is_radio { settings.mtu_bytes } else { INTERNET_MTU_BYTES };
        let transmitter = Mutex::new(Transmitter {
            nodes: pair.nodes,
            mtu_bytes,
            radio: is_radio.then_some(settings),
            impairments,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            cut_us: i64::MAX,
            idle_us: i64::MIN,
            queues: [[i64::MIN; LINK_QUEUE_FRAME_COUNT]; 2],
            deferred_frames: Vec::new(),
            waiting_frames: VecDeque::new(),
            deliveries: Vec::new(),
            usage: LinkUsage::new(up_us, settings.rate_bps),
        });
        Self { id, nodes: pair.nodes, kind: pair.kind, mtu_bytes, radio_index, transmitter }
    }

    /// Returns the event that tells an end of the link.
    pub fn build_up_event(&self) -> LinkEventKind {
        LinkEventKind::Up { kind: self.kind, mtu_bytes: self.mtu_bytes }
    }

    /// Returns the frames in flight, for one thread at a time.
    pub fn lock(&self) -> MutexGuard<'_, Transmitter> {
        self.transmitter.lock().expect("no thread panics while it holds a link")
    }
}

/// A pending event of one end.
#[derive(Clone)]
struct Delivery {
    time_us: i64,
    end: usize,
    /// The payload that arrives, and when its last bit was sent. Absent for a `Drained` event.
    arrival: Option<(Vec<u8>, i64)>,
}

/// The mutable state of a [`Link`].
pub struct Transmitter {
    nodes: [NodeId; 2],
    mtu_bytes: u32,
    /// Absent on an internet link.
    radio: Option<LinkSettings>,
    impairments: Impairments,
    random: Xoshiro256PlusPlus,
    /// When the contact ended or an end lost power; `i64::MAX` until then.
    cut_us: i64,
    /// When the last queued frame of either direction is serialized.
    idle_us: i64,
    /// Per sender, when each of its latest frames is serialized, oldest first; `i64::MAX` for one
    /// of `waiting_frames`.
    queues: [[i64; LINK_QUEUE_FRAME_COUNT]; 2],
    /// In the order in which they will be sent.
    deferred_frames: Vec<Frame>,
    /// The frames that wait for the link's turn at a capped device.
    waiting_frames: VecDeque<Frame>,
    /// In time order.
    deliveries: Vec<Delivery>,
    usage: LinkUsage,
}

impl Transmitter {
    /// Keeps `frame` for [`Self::send_deferred_frames`], so that the two ends can run in either
    /// order. Returns the earliest time at which it causes an event at each end.
    pub fn defer_frame(&mut self, frame: Frame) -> [i64; 2] {
        let times_us = [0, 1].map(|end| self.find_earliest_event_us(&frame, end));
        let get_order = |frame: &Frame| (frame.min_drained_us, frame.time_us, frame.sender_end);
        let index = self.deferred_frames.partition_point(|it| get_order(it) <= get_order(&frame));
        self.deferred_frames.insert(index, frame);
        times_us
    }

    /// Sends the deferred frames whose `min_drained_us` is at most `until_us`. Neither end may defer
    /// another such frame. A refused frame is counted, and its sender is not told.
    pub fn send_deferred_frames(&mut self, until_us: i64, counters: &mut TrafficCounters) {
        let mut frames = std::mem::take(&mut self.deferred_frames);
        let due_count = frames.partition_point(|frame| frame.min_drained_us <= until_us);
        frames.drain(..due_count).for_each(|frame| _ = self.send_frame(frame, counters));
        self.deferred_frames = frames;
    }

    /// Returns the earliest time at which `end` may have an event, unless a device cap delays it.
    pub fn get_next_event_us(&self, end: usize) -> Option<i64> {
        let delivery = self.deliveries.iter().find(|delivery| delivery.end == end);
        let deferred_us =
            self.deferred_frames.iter().map(|it| self.find_earliest_event_us(it, end));
        deferred_us.chain(delivery.map(|delivery| delivery.time_us)).min()
    }

    /// Removes the next event of `end` at or before `until_us`, and returns it with its time.
    pub fn pop_event(
        &mut self,
        end: usize,
        until_us: i64,
        counters: &mut TrafficCounters,
    ) -> Option<(i64, LinkEventKind)> {
        loop {
            let is_due = |delivery: &Delivery| delivery.end == end && delivery.time_us <= until_us;
            let index = self.deliveries.iter().position(is_due)?;
            let Delivery { time_us, arrival, .. } = self.deliveries.remove(index);
            match arrival {
                None => return Some((time_us, LinkEventKind::Drained)),
                Some((_, serialized_us)) if serialized_us > self.cut_us => {
                    counters.frames.lost += 1
                }
                Some((bytes, _)) => return Some((time_us, LinkEventKind::Frame(bytes))),
            }
        }
    }

    /// Makes the link lose every frame that is not serialized by `time_us`.
    pub fn cut(&mut self, time_us: i64) {
        self.cut_us = self.cut_us.min(time_us);
    }

    /// Completes the counters of a link whose end was detected at `time_us`, and drops its frames.
    pub fn close(&mut self, time_us: i64, counters: &mut TrafficCounters) {
        self.send_deferred_frames(i64::MAX, counters);
        let arrival_count = self.deliveries.drain(..).filter(|it| it.arrival.is_some()).count();
        counters.frames.lost += (arrival_count + self.waiting_frames.drain(..).len()) as u64;
        self.count_usage(time_us, counters);
    }

    /// Adds the link's use up to `time_us` to `counters`.
    pub(super) fn count_usage(&self, time_us: i64, counters: &mut TrafficCounters) {
        if self.radio.is_some() {
            counters.close_link(self.usage, time_us);
        }
    }

    /// Queues `frame`. On a link with a device cap it then waits for [`Self::get_next_turn_us`].
    pub(super) fn send_frame(
        &mut self,
        frame: Frame,
        counters: &mut TrafficCounters,
    ) -> Result<(), SendError> {
        let (byte_count, mtu_bytes) = (frame.bytes.len(), self.mtu_bytes);
        let queue = &mut self.queues[frame.sender_end];
        let is_full = queue[0] > frame.time_us;
        if is_full || byte_count > mtu_bytes as usize {
            counters.frames.dropped += 1;
            let too_large = SendError::TooLarge { byte_count, mtu_bytes };
            return Err(if is_full { SendError::QueueFull } else { too_large });
        }
        counters.frames.sent += 1;
        let Some(radio) = &self.radio else {
            let serialized_us = frame.time_us;
            let arrival = self.finish_frame(frame, serialized_us);
            self.push_delivery(arrival);
            return Ok(());
        };
        queue.rotate_left(1);
        queue[LINK_QUEUE_FRAME_COUNT - 1] = i64::MAX;
        let air_bytes = count_air_bytes(&frame, radio);
        // The frame overhead is divided in the proportion of the payload.
        let payment_bytes =
            air_bytes * frame.payment_byte_count.min(byte_count) as u64 / byte_count.max(1) as u64;
        let sender = self.nodes[frame.sender_end];
        counters.count_frame(frame.time_us, sender, &mut self.usage, air_bytes, payment_bytes);
        if radio.device_rate_bps.is_some() {
            self.waiting_frames.push_back(frame);
        } else {
            self.serialize_frame(frame, counters, |_, start_us, _| start_us);
        }
        Ok(())
    }

    /// Returns from when the queue of `end` has room for a frame.
    pub(super) fn get_vacancy_us(&self, end: usize) -> i64 {
        self.queues[end][0]
    }

    /// Returns when the first waiting frame can start, if there is one.
    pub(super) fn get_next_turn_us(&self) -> Option<i64> {
        Some(self.find_connection_event_us(self.waiting_frames.front()?).max(self.idle_us))
    }

    /// Serializes the first waiting frame. `reserve_device` takes an end, the frame's start and its
    /// airtime at the cap, and returns when that end's device has covered the frame.
    pub(super) fn serialize_waiting_frame(
        &mut self,
        counters: &mut TrafficCounters,
        reserve_device: impl FnMut(usize, i64, i64) -> i64,
    ) {
        if let Some(frame) = self.waiting_frames.pop_front() {
            self.serialize_frame(frame, counters, reserve_device);
        }
    }

    fn serialize_frame(
        &mut self,
        frame: Frame,
        counters: &mut TrafficCounters,
        mut reserve_device: impl FnMut(usize, i64, i64) -> i64,
    ) {
        let Some(radio) = self.radio else { return };
        let air_bytes = count_air_bytes(&frame, &radio);
        let start_us = self.idle_us.max(self.find_connection_event_us(&frame));
        self.idle_us = start_us + compute_airtime_us(air_bytes, radio.rate_bps);
        if let Some(rate_bps) = radio.device_rate_bps {
            let airtime_us = compute_airtime_us(air_bytes, rate_bps);
            let is_in_range = start_us < self.cut_us;
            for end in (0..2).filter(|&end| end == frame.sender_end || is_in_range) {
                self.idle_us = self.idle_us.max(reserve_device(end, start_us, airtime_us));
            }
        }
        let mut times_us = self.queues[frame.sender_end].iter_mut();
        *times_us.find(|time_us| **time_us == i64::MAX).expect("the frame is queued") =
            self.idle_us;
        let mut arrival = self.finish_frame(frame, self.idle_us);
        if self.draw_bool(radio.loss_rate) {
            counters.frames.lost += 1;
            return;
        }
        if self.draw_bool(self.impairments.duplicate_rate) {
            let time_us = arrival.time_us + self.draw_extra_delay_us();
            self.push_delivery(Delivery { time_us, ..arrival.clone() });
        }
        if self.draw_bool(self.impairments.reorder_rate) {
            arrival.time_us += self.draw_extra_delay_us();
        }
        self.push_delivery(arrival);
    }

    /// Schedules the `Drained` event of a frame whose last bit is sent at `serialized_us`, and
    /// returns its arrival.
    fn finish_frame(&mut self, frame: Frame, serialized_us: i64) -> Delivery {
        let time_us = serialized_us.max(frame.min_drained_us);
        self.push_delivery(Delivery { time_us, end: frame.sender_end, arrival: None });
        Delivery {
            time_us: serialized_us + self.get_latency_us(),
            end: 1 - frame.sender_end,
            arrival: Some((frame.bytes, serialized_us)),
        }
    }

    fn push_delivery(&mut self, delivery: Delivery) {
        let index = self.deliveries.partition_point(|other| other.time_us <= delivery.time_us);
        self.deliveries.insert(index, delivery);
    }

    /// Returns the time of the event that `frame` would cause at `end` on an idle link.
    fn find_earliest_event_us(&self, frame: &Frame, end: usize) -> i64 {
        let airtime_us = (self.radio.as_ref())
            .map_or(0, |radio| compute_airtime_us(count_air_bytes(frame, radio), radio.rate_bps));
        let serialized_us = self.find_connection_event_us(frame) + airtime_us;
        if end == frame.sender_end {
            serialized_us.max(frame.min_drained_us)
        } else {
            serialized_us + self.get_latency_us()
        }
    }

    /// Returns the connection event that `frame` waits for. Each pair has its own phase.
    fn find_connection_event_us(&self, frame: &Frame) -> i64 {
        let interval_us = self.radio.as_ref().map_or(0, |radio| radio.connection_interval_us);
        if interval_us == 0 {
            return frame.time_us;
        }
        let [first, second] = self.nodes.map(u64::from);
        let phase_us =
            ((first << 32 | second).wrapping_mul(FIBONACCI_MULTIPLIER) >> 24).cast_signed();
        frame.time_us + (phase_us - frame.time_us).rem_euclid(interval_us.cast_signed())
    }

    fn get_latency_us(&self) -> i64 {
        self.radio.as_ref().map_or(INTERNET_LATENCY_US, |radio| radio.latency_us.cast_signed())
    }

    fn draw_bool(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random::<f64>() < probability
    }

    fn draw_extra_delay_us(&mut self) -> i64 {
        self.random.random_range(0..=self.impairments.max_extra_delay_us.max(0))
    }
}

/// Returns the shortest time from the sending of a frame to its arrival, on any link.
pub fn compute_min_delay_us(settings: &Settings) -> i64 {
    let delays_us = settings.list_radios().map(|radio| {
        radio.latency_us.cast_signed()
            + compute_airtime_us(radio.frame_overhead_bytes.into(), radio.rate_bps)
    });
    delays_us.into_iter().fold(INTERNET_LATENCY_US, i64::min)
}

fn count_air_bytes(frame: &Frame, radio: &LinkSettings) -> u64 {
    frame.bytes.len() as u64 + u64::from(radio.frame_overhead_bytes)
}

/// Returns how long `byte_count` bytes take at `rate_bps`: at least a microsecond.
fn compute_airtime_us(byte_count: u64, rate_bps: u64) -> i64 {
    (byte_count * 8 * SECOND_US).div_ceil(rate_bps).max(1).cast_signed()
}
