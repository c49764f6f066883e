//! The state of one link, and the table that maps ids to links.

use meshpay_base::{LINK_QUEUE_FRAME_COUNT, LinkId, LinkKind};
use meshpay_scenario::NodeId;

use super::topology::Pair;
use super::traffic::LinkUsage;

/// The low bits of a [`LinkId`] select a slot. The rest count the slot's uses, so that a frame in
/// flight does not arrive on the slot's next link.
const SLOT_BIT_COUNT: u32 = 22;

/// A link, from the start of its set-up until its end is detected.
pub(super) struct Link {
    pub pair: Pair,
    /// Whether each end was told of the link and has had power since.
    pub is_attached: [bool; 2],
    /// When the contact ended or an end lost power; `i64::MAX` until then.
    pub cut_us: i64,
    /// When the last queued frame of either direction is serialized.
    pub idle_us: i64,
    /// Per sender, when each of its latest frames is serialized, oldest first.
    pub queues: [[i64; LINK_QUEUE_FRAME_COUNT]; 2],
    pub usage: LinkUsage,
}

impl Link {
    pub fn new(pair: Pair) -> Self {
        Self {
            pair,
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
    free_indices: std::collections::VecDeque<usize>,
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
