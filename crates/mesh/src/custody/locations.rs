//! What a kiosk of a partitioned town knows of the locations of all phones.
//!
//! No resolver can be asked there, so kiosks gossip the registrations. Every registration reaches
//! the kiosks nearby. Only one that starts a new *anchor*, far from the last, spreads farther.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use meshpay_base::{Address, Instant};

use crate::expiring_map::ExpiringMap;
use crate::id::{KioskId, ShortId};
use crate::wire::control::{Binding, LocationRecord};

const MAX_PHONE_COUNT: usize = 16_384;
const MAX_CHANGE_COUNT: usize = 4096;
const RECORD_LIFETIME: Duration = Duration::from_secs(12 * 3600);
/// How long a change is offered to neighbours that have not had it.
const CHANGE_LIFETIME: Duration = Duration::from_secs(90);
/// An older anchor is not passed on. Packets from farther away are redirected on their way.
const MAX_RELAYED_AGE_S: u32 = 1200;
/// Ages are rounded up at every hop, so copies of one record may differ by this much.
const AGE_ERROR_S: u32 = 90;

#[derive(Clone, Copy, Debug)]
struct Change {
    at: Instant,
    phone: Address,
    is_new_anchor: bool,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    record: LocationRecord,
    received_at: Instant,
    /// The latest neighbours that sent this record, and so need no copy.
    senders: [ShortId; 4],
}

#[derive(Debug, Default)]
pub(crate) struct LocationTable {
    records: ExpiringMap<Address, Entry, MAX_PHONE_COUNT>,
    /// The oldest first.
    changes: VecDeque<Change>,
}

impl LocationTable {
    pub fn get_record(&self, now: Instant, phone: Address) -> Option<LocationRecord> {
        let &Entry { record, received_at, .. } = self.records.get(now, &phone)?;
        let age_s = record.age_s.saturating_add((now - received_at).as_secs() as u32 + 1);
        Some(LocationRecord { age_s, ..record })
    }

    /// Records a registration at this kiosk.
    pub fn add_visitor(
        &mut self,
        now: Instant,
        binding: Binding,
        is_near: impl Fn(KioskId) -> bool,
    ) {
        let anchor = self.get_record(now, binding.phone).map(|record| record.anchor);
        let anchor = anchor.filter(|anchor| is_near(*anchor)).unwrap_or(binding.kiosk);
        self.merge_record(
            now,
            binding.kiosk,
            LocationRecord { binding, anchor, age_s: 0 },
            is_near,
        );
    }

    /// Stores `record` from `sender` if it is the newest of its phone. Returns whether the phone has
    /// come into the district.
    pub fn merge_record(
        &mut self,
        now: Instant,
        sender: KioskId,
        record: LocationRecord,
        is_near: impl Fn(KioskId) -> bool,
    ) -> bool {
        let phone = record.binding.phone;
        let old = self.get_record(now, phone);
        if old.is_some_and(|old| !is_newer(record, old)) {
            if let Some(entry) = self.records.get_mut(now, &phone)
                && entry.record.binding == record.binding
            {
                entry.senders.rotate_right(1);
                entry.senders[0] = sender.into();
            }
            return false;
        }
        let entry = Entry { record, received_at: now, senders: [sender.into(); 4] };
        self.records.insert(now, phone, entry, now + RECORD_LIFETIME);
        let is_new_anchor =
            old.is_none_or(|old| old.anchor != record.anchor && record.age_s < MAX_RELAYED_AGE_S);
        if is_new_anchor || is_near(record.binding.kiosk) {
            let expired_count = self.changes.partition_point(|old| old.at + CHANGE_LIFETIME < now);
            let excess_count = (self.changes.len() + 1).saturating_sub(MAX_CHANGE_COUNT);
            self.changes.drain(..expired_count.max(excess_count));
            self.changes.push_back(Change { at: now, phone, is_new_anchor });
        }
        is_new_anchor && is_near(record.binding.kiosk)
    }

    pub fn get_size_bytes(&self) -> usize {
        self.records.get_size_bytes() + self.changes.len() * size_of::<Change>()
    }

    pub fn has_recent_changes(&self, now: Instant) -> bool {
        self.changes.back().is_some_and(|change| now - change.at < CHANGE_LIFETIME)
    }

    /// The records that changed after `since` and that `receiver` is to get.
    pub fn list_changes(
        &self,
        now: Instant,
        since: Option<Instant>,
        receiver: KioskId,
        is_receiver_near: bool,
    ) -> Vec<LocationRecord> {
        let recent = self.changes.iter().rev().take_while(|change| Some(change.at) > since);
        let phones: BTreeSet<Address> = recent
            .filter(|change| change.is_new_anchor || is_receiver_near)
            .map(|change| change.phone)
            .collect();
        let is_missing = |phone: &Address| {
            self.records
                .get(now, phone)
                .is_some_and(|entry| !entry.senders.contains(&receiver.into()))
        };
        phones
            .into_iter()
            .filter(is_missing)
            .filter_map(|phone| self.get_record(now, phone))
            .collect()
    }
}

/// Sequence numbers order the records of one boot, and ages order the others.
fn is_newer(new: LocationRecord, old: LocationRecord) -> bool {
    let [new_version, old_version] = [new, old].map(|record| record.binding.version);
    if new_version.boot == old_version.boot && new.age_s.abs_diff(old.age_s) <= AGE_ERROR_S {
        new_version.replaces(old_version)
    } else {
        new.age_s < old.age_s
    }
}
