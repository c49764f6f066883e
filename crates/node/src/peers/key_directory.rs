//! The identity keys of other nodes, and the tasks that wait for one.
//!
//! Tables and hints name a node by its address, but an onion or an envelope needs its key. An address is
//! the hash of its key, so a key may come from anyone.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, Rate, TokenBucket};
use meshpay_protocol::NodeKey;
use meshpay_protocol::codec::{decode_versioned, encode_versioned};

/// The keys that are kept although the routing table does not name their nodes.
const RECENT_KEY_COUNT: u64 = 1024;
/// The most addresses in one request, and keys in one message.
pub const MAX_KEY_COUNT: usize = 256;
/// The keys that a node sends on request, over live routes, and in replies that are carried.
const REPLY_RATES: [Rate; 2] = [Rate::per_second(1000, 8000), Rate::per_second(1, 24)];
/// How long a task waits for a key that was requested.
const KEY_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_WAITING_TASK_COUNT: usize = 256;
/// Precedes a stored table that has its keys beside it. A table of formats 1 and 2 starts with its version.
const STORED_KIND: u8 = 0x83;

#[derive(Debug, Default)]
pub(crate) struct KeyDirectory {
    /// Each with the number of its latest insertion.
    keys: BTreeMap<Address, (NodeKey, u64)>,
    insertion_count: u64,
    /// The number of keys that the last [`prune_keys`](Self::prune_keys) left.
    pruned_length: usize,
    reply_buckets: [TokenBucket; 2],
}

impl KeyDirectory {
    pub fn get_key(&self, address: Address) -> Option<NodeKey> {
        self.keys.get(&address).map(|(key, _)| *key)
    }

    pub fn insert_key(&mut self, key: NodeKey) {
        let is_new = self.keys.insert(key.to_address(), (key, self.insertion_count)).is_none();
        self.insertion_count += u64::from(is_new);
    }

    /// Whether a reply with `key_count` keys is within [`REPLY_RATES`].
    pub fn admit_reply(&mut self, now: Instant, key_count: usize, is_carried: bool) -> bool {
        let index = usize::from(is_carried);
        self.reply_buckets[index].try_consume(now, REPLY_RATES[index], key_count)
    }

    /// Once the directory has grown, drops the keys that are neither recent nor `is_needed`.
    pub fn prune_keys(&mut self, is_needed: impl Fn(Address) -> bool) {
        if self.keys.len() as u64 >= self.pruned_length as u64 + RECENT_KEY_COUNT / 4 {
            let min_number = self.insertion_count.saturating_sub(RECENT_KEY_COUNT);
            self.keys.retain(|address, (_, number)| *number >= min_number || is_needed(*address));
            self.pruned_length = self.keys.len();
        }
    }

    /// The bytes to store for the router's `table`, with the keys that are `is_needed` for it.
    pub fn encode_with_table(&self, table: &[u8], is_needed: impl Fn(Address) -> bool) -> Vec<u8> {
        let needed = self.keys.iter().filter(|(address, _)| is_needed(**address));
        encode_versioned(STORED_KIND, &(table, Vec::from_iter(needed.map(|(_, (key, _))| key))))
    }

    /// Takes the keys from the `stored` bytes of any release, and returns the router's table.
    pub fn restore_from_table(&mut self, stored: Vec<u8>) -> Vec<u8> {
        let (table, keys): (_, Vec<NodeKey>) =
            decode_versioned(STORED_KIND, &stored).unwrap_or((stored, Vec::new()));
        keys.into_iter().for_each(|key| self.insert_key(key));
        table
    }

    pub fn get_size_bytes(&self) -> usize {
        self.keys.len() * size_of::<(Address, NodeKey, u64)>()
    }
}

/// Tasks that lack keys, oldest first, each with its deadline and the nodes whose keys it lacks.
#[derive(Debug)]
pub(crate) struct KeyWaiters<T>(Vec<(Instant, Vec<Address>, T)>);

impl<T> Default for KeyWaiters<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> KeyWaiters<T> {
    /// Whether a task already waits for the key of `address`.
    pub fn is_awaited(&self, address: Address) -> bool {
        self.0.iter().any(|(_, missing, _)| missing.contains(&address))
    }

    /// Holds `task` until the keys of `missing` are known. Returns it if too many tasks wait.
    pub fn insert_task(&mut self, now: Instant, missing: Vec<Address>, task: T) -> Result<(), T> {
        if self.0.len() >= MAX_WAITING_TASK_COUNT {
            return Err(task);
        }
        self.0.push((now + KEY_TIMEOUT, missing, task));
        Ok(())
    }

    /// Removes the tasks whose keys are all `is_known`, each with `true`, and those that have timed out.
    pub fn take_due_tasks(
        &mut self,
        now: Instant,
        is_known: impl Fn(Address) -> bool,
    ) -> Vec<(T, bool)> {
        let has_keys = |missing: &[Address]| missing.iter().all(|address| is_known(*address));
        let due =
            self.0.extract_if(.., |(deadline, missing, _)| *deadline <= now || has_keys(missing));
        due.map(|(_, missing, task)| (task, has_keys(&missing))).collect()
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.0.first().map(|(deadline, ..)| *deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(number: u64) -> NodeKey {
        NodeKey(std::array::from_fn(|index| number.to_le_bytes()[index % 8]))
    }

    #[test]
    fn flood_of_keys_does_not_evict_those_of_the_table() {
        let (mut directory, needed) = (KeyDirectory::default(), create_key(0));
        for number in 0..10 * RECENT_KEY_COUNT {
            directory.insert_key(create_key(number));
            directory.prune_keys(|address| address == needed.to_address());
            assert!(directory.keys.len() as u64 <= RECENT_KEY_COUNT * 5 / 4 + 1);
        }
        assert_eq!(directory.get_key(needed.to_address()), Some(needed));
        assert_eq!(directory.get_key(create_key(1).to_address()), None);
    }

    #[test]
    fn table_is_restored_with_its_keys_or_from_an_earlier_format() {
        let (mut directory, mut restored) = (KeyDirectory::default(), KeyDirectory::default());
        let [needed, other] = [0, 1].map(create_key);
        [needed, other].into_iter().for_each(|key| directory.insert_key(key));
        let stored = directory.encode_with_table(&[2, 7], |it| it == needed.to_address());
        assert_eq!(restored.restore_from_table(stored), [2, 7]);
        assert_eq!(restored.restore_from_table(vec![2, 7]), [2, 7]);
        assert_eq!(
            [needed, other].map(|it| restored.get_key(it.to_address())),
            [Some(needed), None]
        );
    }
}
