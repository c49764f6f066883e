//! The state of one link, and the table that maps ids to links.

use std::collections::VecDeque;

use meshpay_base::{LINK_QUEUE_FRAME_COUNT, LinkId, LinkKind};
use meshpay_scenario::{LinkSettings, NodeId};

use super::INTERNET_MTU_BYTES;
use super::topology::Pair;
use super::traffic::LinkUsage;

/// The low bits of a [`LinkId`] select a slot. The rest count the slot's uses, so that a frame in
/// flight does not arrive on the slot's next link.
const SLOT_BIT_COUNT: u32 = 22;
/// 2^64 divided by the golden ratio, which spreads consecutive integers evenly.
const FIBONACCI_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// A radio frame that is not yet serialized.
pub(super) struct QueuedFrame {
    /// The sender's index in `pair.nodes`.
    pub sender_end: usize,
    /// The connection event that the frame waits for.
    pub ready_us: i64,
    pub bytes: Vec<u8>,
}

/// A link, from the start of its set-up until its end is detected.
pub(super) struct Link {
    pub pair: Pair,
    /// 1 if the link uses the backbone's radio, otherwise 0.
    pub radio_index: usize,
    /// Whether each end was told of the link and has had power since.
    pub is_attached: [bool; 2],
    /// When the contact ended or an end lost power; `i64::MAX` until then.
    pub cut_us: i64,
    /// When the last queued frame of either direction is serialized.
    pub idle_us: i64,
    /// Per sender, when each of its latest frames is serialized, oldest first; `i64::MAX` for one
    /// of `waiting_frames`.
    pub queues: [[i64; LINK_QUEUE_FRAME_COUNT]; 2],
    /// The frames that wait for the link's turn at a capped device.
    pub waiting_frames: VecDeque<QueuedFrame>,
    pub has_turn_scheduled: bool,
    pub usage: LinkUsage,
}

impl Link {
    pub fn new(pair: Pair, radio_index: usize) -> Self {
        Self {
            pair,
            radio_index,
            waiting_frames: VecDeque::new(),
            has_turn_scheduled: false,
            is_attached: [false; 2],
            cut_us: i64::MAX,
            idle_us: i64::MIN,
            queues: [[i64::MIN; LINK_QUEUE_FRAME_COUNT]; 2],
            usage: LinkUsage::default(),
        }
    }

    /// Returns the index of `node` in `pair.nodes`, if it is attached.
    pub fn find_end(&self, node: NodeId) -> Option<usize> {
        (0..2).find(|&end| self.pair.nodes[end] == node && self.is_attached[end])
    }

    pub fn get_mtu_bytes(&self, settings: &[LinkSettings; 2]) -> u32 {
        match self.pair.kind {
            LinkKind::Radio => settings[self.radio_index].mtu_bytes,
            LinkKind::Internet => INTERNET_MTU_BYTES,
        }
    }

    /// Returns the first connection event from `time_us` on. Each pair has its own phase.
    pub fn find_connection_event_us(&self, time_us: i64, interval_us: u64) -> i64 {
        if interval_us == 0 {
            return time_us;
        }
        let [first, second] = self.pair.nodes.map(u64::from);
        let phase_us =
            ((first << 32 | second).wrapping_mul(FIBONACCI_MULTIPLIER) >> 24).cast_signed();
        time_us + (phase_us - time_us).rem_euclid(interval_us.cast_signed())
    }

    /// Returns whether this is a radio link that completed its set-up.
    pub fn is_measured(&self) -> bool {
        self.pair.kind == LinkKind::Radio && self.usage.is_open()
    }
}

struct Slot {
    id: LinkId,
    link: Option<Link>,
}

#[derive(Default)]
pub(super) struct LinkTable {
    slots: Vec<Slot>,
    free_indices: VecDeque<usize>,
}

impl LinkTable {
    /// Returns `None` if all 2^22 slots are in use.
    pub fn insert(&mut self, link: Link) -> Option<LinkId> {
        if let Some(index) = self.free_indices.pop_front() {
            let slot = &mut self.slots[index];
            slot.id = LinkId(slot.id.0.wrapping_add(1 << SLOT_BIT_COUNT));
            slot.link = Some(link);
            return Some(slot.id);
        }
        let index = u32::try_from(self.slots.len()).ok().filter(|i| i >> SLOT_BIT_COUNT == 0)?;
        self.slots.push(Slot { id: LinkId(index), link: Some(link) });
        Some(LinkId(index))
    }

    pub fn get_mut(&mut self, id: LinkId) -> Option<&mut Link> {
        self.find_slot(id)?.link.as_mut()
    }

    pub fn remove(&mut self, id: LinkId) -> Option<Link> {
        let link = self.find_slot(id)?.link.take()?;
        self.free_indices.push_back(get_slot_index(id));
        Some(link)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Link> {
        self.slots.iter().filter_map(|slot| slot.link.as_ref())
    }

    fn find_slot(&mut self, id: LinkId) -> Option<&mut Slot> {
        self.slots.get_mut(get_slot_index(id)).filter(|slot| slot.id == id)
    }
}

fn get_slot_index(id: LinkId) -> usize {
    (id.0 & ((1 << SLOT_BIT_COUNT) - 1)) as usize
}
