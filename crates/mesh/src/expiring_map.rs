//! A bounded map whose entries expire.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::Instant;

const SCAN_INTERVAL: Duration = Duration::from_secs(10);

/// A map of at most `CAPACITY` entries, each with an expiry time. It needs no timer: insertions
/// remove expired entries, in amortized constant time.
#[derive(Debug)]
pub(crate) struct ExpiringMap<K, V, const CAPACITY: usize> {
    entries: BTreeMap<K, (V, Instant)>,
    /// The length at which the next insertion sweeps the map.
    sweep_length: usize,
    /// The earliest time at which [`Self::is_full`] looks for expired entries again.
    scan_at: Instant,
}

impl<K, V, const CAPACITY: usize> Default for ExpiringMap<K, V, CAPACITY> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), sweep_length: 0, scan_at: Instant(0) }
    }
}

impl<K: Ord, V, const CAPACITY: usize> ExpiringMap<K, V, CAPACITY> {
    pub fn get(&self, now: Instant, key: &K) -> Option<&V> {
        self.entries.get(key).filter(|(_, expires_at)| *expires_at > now).map(|(value, _)| value)
    }

    pub fn get_mut(&mut self, now: Instant, key: &K) -> Option<&mut V> {
        let (value, expires_at) = self.entries.get_mut(key)?;
        (*expires_at > now).then_some(value)
    }

    /// Inserts or replaces an entry. A full map evicts the entries that expire first.
    pub fn insert(&mut self, now: Instant, key: K, value: V, expires_at: Instant) {
        if self.entries.len() >= self.sweep_length {
            self.sweep(now);
        }
        self.entries.insert(key, (value, expires_at));
    }

    /// Whether a new entry may evict one that has not expired.
    pub fn is_full(&mut self, now: Instant) -> bool {
        if self.entries.len() >= CAPACITY * 7 / 8 && self.scan_at <= now {
            self.entries.retain(|_, (_, expires_at)| *expires_at > now);
            self.scan_at = now + SCAN_INTERVAL;
        }
        self.entries.len() >= CAPACITY * 7 / 8
    }

    pub fn remove(&mut self, now: Instant, key: &K) -> Option<V> {
        self.entries.remove(key).filter(|(_, expires_at)| *expires_at > now).map(|(value, _)| value)
    }

    pub fn iter_mut(&mut self, now: Instant) -> impl Iterator<Item = (&K, &mut V)> {
        let entries = self.entries.iter_mut();
        entries.filter(move |(_, entry)| entry.1 > now).map(|(key, entry)| (key, &mut entry.0))
    }

    /// The values that take memory, expired or not.
    pub fn iter_values(&self) -> impl ExactSizeIterator<Item = &V> {
        self.entries.values().map(|entry| &entry.0)
    }

    pub fn get_size_bytes(&self) -> usize {
        self.entries.len() * size_of::<(K, V, Instant)>()
    }

    fn sweep(&mut self, now: Instant) {
        self.entries.retain(|_, (_, expires_at)| *expires_at > now);
        let mut excess_count = self.entries.len().saturating_sub(CAPACITY * 7 / 8);
        if excess_count > 0 {
            let mut times: Vec<Instant> = self.entries.values().map(|entry| entry.1).collect();
            let cutoff = *times.select_nth_unstable(excess_count - 1).1;
            self.entries.retain(|_, (_, expires_at)| {
                let is_evicted = excess_count > 0 && *expires_at <= cutoff;
                excess_count -= usize::from(is_evicted);
                !is_evicted
            });
        }
        self.sweep_length = (self.entries.len() * 5 / 4 + 4).min(CAPACITY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_map_evicts_the_entries_that_expire_first() {
        let mut map = ExpiringMap::<u64, (), 64>::default();
        for key in 1..=1000 {
            map.insert(Instant(0), key, (), Instant(key));
            assert!(map.entries.len() <= 64);
        }
        assert!((950..=1000).all(|key| map.get(Instant(0), &key).is_some()));
        assert!(map.get(Instant(990), &990).is_none());
    }
}
