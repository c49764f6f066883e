//! What a node has offered to one neighbor, and what that neighbor has asked for.

use std::collections::VecDeque;

use meshpay_base::{Address, Instant, LinkId};

use super::bundle::BundleId;
use crate::PurgeToken;
use crate::wire::dtn::DtnMessage;

/// An inventory from which the neighbor needs nothing gets no answer, so old ones are dropped.
const MAX_OPEN_INVENTORY_COUNT: usize = 8;

#[derive(Debug)]
pub(crate) struct Session {
    pub link: LinkId,
    pub neighbor: Address,
    pub is_kiosk: bool,
    /// Whether the neighbor is offered only the bundles that are for itself.
    pub is_leaf: bool,
    /// This session's bit in [`Bundle::offered_bits`](super::bundle::Bundle::offered_bits).
    pub bit: u64,
    /// Whether either end has sent its whole age table.
    pub has_ages: bool,
    /// The bundles for the next inventory.
    pub unlisted_ids: Vec<BundleId>,
    /// Whether one of them must not wait for the batch.
    pub is_urgent: bool,
    /// Whether one of them is urgent or for the neighbor, so that the inventory's loss must show at once.
    pub needs_ack: bool,
    /// Whether they have waited, so that some may have been purged.
    pub has_waited: bool,
    /// When the last inventory or purge was sent.
    pub flushed_at: Option<Instant>,
    /// The tokens for the next purge.
    pub unsent_tokens: Vec<PurgeToken>,
    /// The bundles that the neighbor has asked for, the most urgent last.
    pub requested_ids: Vec<BundleId>,
    open_inventories: VecDeque<(u16, Vec<BundleId>)>,
}

impl Session {
    pub fn new(link: LinkId, neighbor: Address, is_kiosk: bool, bit: u64, has_ages: bool) -> Self {
        let (unlisted_ids, unsent_tokens, requested_ids, open_inventories) = Default::default();
        Self {
            link,
            neighbor,
            is_kiosk,
            is_leaf: false,
            bit,
            has_ages,
            is_urgent: false,
            needs_ack: false,
            has_waited: false,
            flushed_at: None,
            unlisted_ids,
            unsent_tokens,
            requested_ids,
            open_inventories,
        }
    }

    /// Lists `unlisted_ids` in the inventory `sequence`.
    pub fn build_inventory(&mut self, sequence: u16) -> DtnMessage {
        let mut ids = std::mem::take(&mut self.unlisted_ids);
        ids.sort_unstable();
        let digests = ids.iter().map(|id| (id.get_prefix().into(), id.compute_checksum(sequence)));
        let digests = digests.collect();
        if self.open_inventories.len() >= MAX_OPEN_INVENTORY_COUNT {
            self.open_inventories.pop_front();
        }
        self.open_inventories.push_back((sequence, ids));
        DtnMessage::Inventory { sequence, digests }
    }

    /// The ids of the inventory `sequence`, which has been answered. No earlier one will be.
    pub fn take_inventory(&mut self, sequence: u16) -> Option<Vec<BundleId>> {
        let index = self.open_inventories.iter().position(|open| open.0 == sequence)?;
        self.open_inventories.drain(..=index).next_back().map(|open| open.1)
    }
}

pub(crate) fn set_bit(bits: &mut Vec<u8>, index: usize) {
    bits.resize(bits.len().max(index / 8 + 1), 0);
    bits[index / 8] |= 1 << (index % 8);
}

/// The `ids` whose bits are set.
pub(crate) fn select_ids(ids: &[BundleId], bits: &[u8]) -> impl Iterator<Item = BundleId> {
    let is_set =
        |index: usize| bits.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 != 0);
    ids.iter().enumerate().filter(move |(index, _)| is_set(*index)).map(|(_, id)| *id)
}
