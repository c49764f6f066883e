//! The records of one end's virtual channels, and the timer of their upkeep.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshpay_base::{Address, Instant};

use crate::codec::{Digest, Stored};
use crate::engine::Scope;
use crate::funding::{FundingClaim, FundingCondition, get_claim_total};
use crate::reservation::ReservationKey;
use crate::store::{Key, StoreError, scan_records};

/// How often an end looks for virtual channels that have expired or need a reminder.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(15 * 60);

/// The most finished records that one ledger sync deletes.
const PRUNE_BATCH_SIZE: usize = 1024;

/// What one end stores of a virtual channel.
pub(super) trait ReservationRecord: Clone + Stored {
    /// The store key while the virtual channel is in use.
    const ACTIVE_KEY: fn(ReservationKey) -> Key;
    /// The store key afterwards. It must be the variant that follows `ACTIVE_KEY`.
    const FINISHED_KEY: fn(ReservationKey) -> Key;

    fn get_key(&self) -> ReservationKey;

    fn get_condition(&self) -> &FundingCondition;

    /// The highest claim.
    fn get_claim(&self) -> Option<&Arc<FundingClaim>>;
}

/// Active records are in memory and in the store. Finished ones are only in the store, where a late
/// message or an old copy of a channel can still need them until the claim expiry (V7).
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct ReservationTable<R> {
    active: BTreeMap<ReservationKey, R>,
    next_upkeep: Option<Instant>,
}

impl<R> Default for ReservationTable<R> {
    fn default() -> Self {
        Self { active: BTreeMap::new(), next_upkeep: None }
    }
}

impl<R: ReservationRecord> ReservationTable<R> {
    pub fn load(scope: &Scope<'_>) -> Result<Self, StoreError> {
        let [start, end] = [R::ACTIVE_KEY, R::FINISHED_KEY].map(|key| key(ReservationKey::MIN));
        let records = scan_records::<R>(scope.store, start, end, usize::MAX)?;
        let next_upkeep = (!records.is_empty()).then(|| scope.now.monotonic + UPKEEP_INTERVAL);
        let active = records.into_iter().map(|record| (record.get_key(), record)).collect();
        Ok(Self { active, next_upkeep })
    }

    /// The active record `key`.
    pub fn get(&self, key: ReservationKey) -> Option<&R> {
        self.active.get(&key)
    }

    /// A copy of the record `key`, active or finished.
    pub fn find(&self, scope: &Scope<'_>, key: ReservationKey) -> Result<Option<R>, StoreError> {
        match self.active.get(&key) {
            Some(record) => Ok(Some(record.clone())),
            None => scope.load(R::FINISHED_KEY(key)),
        }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &R> {
        self.active.values()
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = ReservationKey> {
        self.active.keys().copied()
    }

    /// The active records whose other end is `peer`.
    pub fn iter_with(&self, peer: Address) -> impl Iterator<Item = &R> {
        let [first, last] = get_key_bounds(peer);
        self.active.range(first..=last).map(|(_, record)| record)
    }

    /// The finished records whose other end is `peer`.
    pub fn list_finished_with(scope: &Scope<'_>, peer: Address) -> Result<Vec<R>, StoreError> {
        let [first, last] = get_key_bounds(peer).map(R::FINISHED_KEY);
        scope.services.outbox.scan(scope.store, first, last, usize::MAX)
    }

    /// A copy of an active record of `peer`, and a higher claim for it that follows from the claim of
    /// another active one or of one of `sources`, which may be finished (V16).
    pub fn find_missing_claim(
        &self,
        peer: Address,
        sources: &[R],
    ) -> Option<(R, Arc<FundingClaim>)> {
        self.iter_with(peer).chain(sources).find_map(|source| {
            let claim = source.get_claim()?;
            let lagging = claim.get_other_draws().iter().find_map(|draw| {
                let other = self.get(ReservationKey { peer, digest: draw.condition })?;
                (get_claim_total(other.get_claim()) < draw.total).then_some(other)
            })?;
            let condition = lagging.get_condition();
            let claim = claim.convert_to_condition(source.get_condition(), condition)?;
            condition.is_met_by(&claim).then(|| (lagging.clone(), claim))
        })
    }

    /// Stores `record`, and keeps it in memory unless it `is_finished`.
    pub fn put(&mut self, scope: &mut Scope<'_>, record: R, is_finished: bool) {
        let (key, outbox) = (record.get_key(), &mut scope.services.outbox);
        if is_finished {
            outbox.delete(R::ACTIVE_KEY(key));
            outbox.put(R::FINISHED_KEY(key), &record);
            let condition = record.get_condition();
            let index_key =
                Key::ReservationExpiry(condition.get_claim_expiry().0.to_be_bytes(), key);
            outbox.put(index_key, &(key, condition));
            self.active.remove(&key);
        } else {
            outbox.put(R::ACTIVE_KEY(key), &record);
            self.active.insert(key, record);
            self.schedule_upkeep(scope.now.monotonic);
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.next_upkeep
    }

    /// Makes the next upkeep due within one interval, if there is an active record.
    pub fn schedule_upkeep(&mut self, now: Instant) {
        let deadline = (!self.active.is_empty()).then(|| now + UPKEEP_INTERVAL);
        self.next_upkeep = self.next_upkeep.into_iter().chain(deadline).min();
    }

    /// Puts off the scheduled upkeep until the first expiry, if every record `is_idle`.
    pub fn defer_upkeep(&mut self, scope: &Scope<'_>, is_idle: impl Fn(&R) -> bool) {
        let first_expiry = self.iter().map(|record| record.get_condition().expiry).min();
        if let Some(expiry) = first_expiry.filter(|_| self.iter().all(is_idle)) {
            let deadline =
                scope.now.monotonic + (expiry - scope.services.clock.get_time(scope.now));
            self.next_upkeep = self.next_upkeep.max(Some(deadline));
        }
    }

    /// Whether the upkeep is due. If so, the next one is scheduled.
    pub fn poll_upkeep(&mut self, now: Instant) -> bool {
        let is_due = self.next_upkeep.is_some_and(|deadline| deadline <= now);
        if is_due {
            self.next_upkeep = (!self.active.is_empty()).then(|| now + UPKEEP_INTERVAL);
        }
        is_due
    }
}

/// The lowest and the highest key of a record whose other end is `peer`.
fn get_key_bounds(peer: Address) -> [ReservationKey; 2] {
    [0, u8::MAX].map(|byte| ReservationKey { peer, digest: Digest([byte; 32]) })
}

/// Deletes finished records whose claim expiry has passed by the ledger's time. One whose lock a
/// channel still shows stays, or the lock would be taken for a new one.
pub(in crate::engine) fn prune_reservations(scope: &mut Scope<'_>) -> Result<(), StoreError> {
    let make_key = |time_s: u64, key| Key::ReservationExpiry(time_s.to_be_bytes(), key);
    let [start, end] =
        [0, scope.services.clock.get_signed_time().0].map(|it| make_key(it, ReservationKey::MIN));
    let due = scan_records::<(ReservationKey, FundingCondition)>(
        scope.store,
        start,
        end,
        PRUNE_BATCH_SIZE,
    )?;
    for (key, condition) in due {
        let outbox = &mut scope.services.outbox;
        outbox.delete(make_key(condition.get_claim_expiry().0, key));
        if scope.channels.iter_funding_locks(&condition).next().is_none() {
            outbox.delete(Key::FinishedReservation(key));
            outbox.delete(Key::FinishedIncomingReservation(key));
        }
    }
    Ok(())
}
