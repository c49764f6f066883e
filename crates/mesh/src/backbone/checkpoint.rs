//! Keeps the map across boots. After a boot of the whole town, every kiosk would otherwise need a
//! record of every other one at once, which grows with the square of the kiosks.

use std::ops::Range;
use std::time::Duration;

use meshpay_base::Instant;
use serde::{Deserialize, Serialize};

use super::origin::Origin;
use super::{Backbone, KioskMap, MAX_KIOSK_COUNT};
use crate::id::hash_bytes;
use crate::wire::control::KioskRecord;
use crate::wire::{WireError, check_length, decode, encode};

/// A changed map is stored after as long as the kiosk has run, within this range.
const CHECKPOINT_DELAY: Range<Duration> = Duration::from_secs(30)..Duration::from_secs(1800);
/// How long after a boot with a stored map its neighbors may still be starting. The kiosk withdraws no
/// edge in this time, and compares only its region with them.
const RESTART_TIME: Duration = Duration::from_secs(60);

/// The store is this node's own, so signatures and credentials are not verified again.
#[derive(Serialize, Deserialize)]
struct StoredOrigin {
    record: KioskRecord,
    is_certified: bool,
}

#[derive(Debug)]
pub(super) struct Checkpointer {
    booted_at: Instant,
    /// When the map is stored, if it has changed.
    pub due_at: Option<Instant>,
    /// The end of [`RESTART_TIME`], or the time of the boot if no map was stored.
    restart_end: Instant,
}

impl Checkpointer {
    pub fn new(now: Instant) -> Self {
        Self { booted_at: now, due_at: None, restart_end: now }
    }

    pub fn record_change(&mut self, now: Instant) {
        let delay = (now - self.booted_at).clamp(CHECKPOINT_DELAY.start, CHECKPOINT_DELAY.end);
        self.due_at.get_or_insert(now + delay);
    }

    /// Whether the kiosk has booted with a stored map within [`RESTART_TIME`].
    pub fn is_restarting(&self, now: Instant) -> bool {
        now < self.restart_end
    }
}

impl Backbone {
    /// Whether this kiosk has just booted with a stored map. Its resolvers may have booted too, without
    /// having announced it.
    pub fn is_restarting(&self, now: Instant) -> bool {
        self.checkpointer.is_restarting(now)
    }

    /// Encodes the map, if it is due to be stored.
    pub fn poll_checkpoint(&mut self, now: Instant) -> Option<Vec<u8>> {
        self.checkpointer.due_at.take_if(|at| *at <= now)?;
        let origins = self.map.iter_origins().map(|origin| StoredOrigin {
            record: KioskRecord { identity: Some(origin.identity), ..origin.record.clone() },
            is_certified: origin.is_certified,
        });
        Some(encode(&Vec::from_iter(origins)))
    }

    /// Replaces the map with the `bytes` of an earlier boot's checkpoint. Invalid ones change nothing.
    pub fn restore_map(&mut self, now: Instant, bytes: &[u8]) -> Result<(), WireError> {
        let origins: Vec<StoredOrigin> = decode(bytes)?;
        check_length(origins.len(), MAX_KIOSK_COUNT)?;
        let mut map = KioskMap::new(now, self.kiosk);
        for StoredOrigin { record, is_certified } in origins {
            map.insert(now, Origin::restore(record, is_certified).ok_or(WireError::Malformed)?);
        }
        let own =
            map.get_origin(self.kiosk).filter(|own| own.identity.key == self.config.identity.key());
        let own = own.ok_or(WireError::Malformed)?;
        self.sequence = own.record.sequence;
        self.is_record_overridden = own.identity != self.config.get_public_identity();
        self.map = map;
        self.tree = self.map.compute_tree(std::iter::empty());
        self.checkpointer.restart_end = now + RESTART_TIME;
        self.await_advertised_edges();
        // The records of this boot are spread over one interval, so their rate does not grow with the town.
        let phase = (hash_bytes(self.kiosk.0.into(), &self.boot.0.to_le_bytes()) % 1024) as u32;
        self.next_record_at = now + self.get_record_interval() * phase / 1024;
        Ok(())
    }

    /// Keeps the edges of an earlier boot's record until their kiosks have had time to start.
    pub(super) fn await_advertised_edges(&mut self) {
        for (kiosk, cost) in self.map.iter_own_edges() {
            self.adjacencies.insert_awaited(self.checkpointer.restart_end, kiosk, cost);
        }
    }

    /// Whether other kiosks still hold this one's record of an earlier boot, and so take it to hold the
    /// bindings that it had as their resolver.
    pub(super) fn is_boot_unannounced(&self) -> bool {
        self.map.get_origin(self.kiosk).is_some_and(|own| own.record.boot != self.boot)
    }
}
