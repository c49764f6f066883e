//! Sharing and memoization. Engines and the ledger are deterministic, and a model check meets each
//! of their states in many combinations, so each transition and its signatures are computed once.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use dashmap::DashMap;

/// A 64-bit hash that stands for `value`, as in the model checker's own visited set.
pub(crate) fn compute_fingerprint(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// An immutable value that is cloned, hashed and compared in constant time.
#[derive(Debug)]
pub struct Shared<T>(Arc<(u64, T)>);

impl<T: Hash> Shared<T> {
    pub(crate) fn new(value: T) -> Self {
        Self(Arc::new((compute_fingerprint(&value), value)))
    }
}

impl<T: Hash + Clone> Shared<T> {
    /// Replaces this handle's value with a changed copy.
    pub(crate) fn edit<R>(&mut self, change: impl FnOnce(&mut T) -> R) -> R {
        let mut value = T::clone(self);
        let result = change(&mut value);
        *self = Self::new(value);
        result
    }
}

impl<T> Clone for Shared<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> std::ops::Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.1
    }
}

impl<T> Hash for Shared<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.0.hash(hasher);
    }
}

impl<T> PartialEq for Shared<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0.0 == other.0.0
    }
}

impl<T> Eq for Shared<T> {}

/// The results of one pure function, by the fingerprint of its arguments.
pub(crate) struct Memo<V>(DashMap<u64, V>);

impl<V> Default for Memo<V> {
    fn default() -> Self {
        Self(DashMap::new())
    }
}

impl<V: Clone> Memo<V> {
    pub fn get_or_compute(&self, arguments: &impl Hash, compute: impl FnOnce() -> V) -> V {
        let key = compute_fingerprint(arguments);
        let known = self.0.get(&key).map(|value| value.clone());
        known.unwrap_or_else(|| {
            // No shard is locked meanwhile, so `compute` may use this memo.
            let value = compute();
            self.0.entry(key).or_insert(value).clone()
        })
    }
}

impl<T: Hash> Memo<Shared<T>> {
    /// The one stored copy of `value`.
    pub fn intern(&self, value: T) -> Shared<T> {
        let value = Shared::new(value);
        self.get_or_compute(&value, || value.clone())
    }
}
