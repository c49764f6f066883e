//! A table that gives each entry a [`LinkId`].

use std::collections::VecDeque;

use meshpay_base::LinkId;

/// The low bits of a [`LinkId`] select a slot. The rest count the slot's uses, so that a late frame
/// is not sent on the slot's next link.
const SLOT_BIT_COUNT: u32 = 22;

struct Slot<T> {
    id: LinkId,
    entry: Option<T>,
}

pub(super) struct SlotTable<T> {
    slots: Vec<Slot<T>>,
    free_indices: VecDeque<usize>,
}

impl<T> SlotTable<T> {
    pub fn new() -> Self {
        Self { slots: Vec::new(), free_indices: VecDeque::new() }
    }

    /// Returns `None` if all 2^22 slots are in use.
    pub fn insert(&mut self, entry: T) -> Option<LinkId> {
        if let Some(index) = self.free_indices.pop_front() {
            let slot = &mut self.slots[index];
            slot.id = LinkId(slot.id.0.wrapping_add(1 << SLOT_BIT_COUNT));
            slot.entry = Some(entry);
            return Some(slot.id);
        }
        let index = u32::try_from(self.slots.len()).ok().filter(|i| i >> SLOT_BIT_COUNT == 0)?;
        self.slots.push(Slot { id: LinkId(index), entry: Some(entry) });
        Some(LinkId(index))
    }

    pub fn get_mut(&mut self, id: LinkId) -> Option<&mut T> {
        self.find_slot(id)?.entry.as_mut()
    }

    pub fn remove(&mut self, id: LinkId) -> Option<T> {
        let entry = self.find_slot(id)?.entry.take()?;
        self.free_indices.push_back(get_slot_index(id));
        Some(entry)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.slots.iter().filter_map(|slot| slot.entry.as_ref())
    }

    fn find_slot(&mut self, id: LinkId) -> Option<&mut Slot<T>> {
        self.slots.get_mut(get_slot_index(id)).filter(|slot| slot.id == id)
    }
}

fn get_slot_index(id: LinkId) -> usize {
    (id.0 & ((1 << SLOT_BIT_COUNT) - 1)) as usize
}
