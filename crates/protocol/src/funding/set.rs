//! The funding locks of one offerer, as an immutable Merkle tree over their indices.
//!
//! The tree is a binary Patricia trie, so its shape and root hash depend only on its contents. A
//! clone shares all nodes, and a change copies and hashes one path. Any subtree can be *pruned* to
//! its hash: a signed state covers only the root, and a resume transfers the leaves in pages.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use meshpay_base::Timestamp;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::FundingEntry;
use super::tree::{Content, Item, Node};
use crate::amount::Amount;
use crate::codec::Digest;

/// A map from lock index to [`FundingEntry`]. Counts, sums and iterators skip pruned subtrees.
#[derive(Clone, Default)]
pub struct FundingSet(Option<Arc<Node>>);

/// An index whose entry differs between two sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FundingChange<'a> {
    pub index: u64,
    pub old: Option<&'a FundingEntry>,
    pub new: Option<&'a FundingEntry>,
}

impl FundingSet {
    /// Whether there is no entry, pruned or not.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Whether no subtree is pruned.
    pub fn is_complete(&self) -> bool {
        self.0.as_ref().is_none_or(|root| root.is_complete)
    }

    /// The number of entries, open or ended.
    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |root| root.entry_count)
    }

    /// The number of locks that have not ended.
    pub fn count_open(&self) -> usize {
        self.0.as_ref().map_or(0, |root| root.open_count)
    }

    /// What the open locks hold.
    pub fn sum_locked(&self) -> Amount {
        self.0.as_ref().map_or(Amount::ZERO, |root| root.locked_amount)
    }

    /// The root hash, which pruning does not change; `None` for the empty set.
    pub fn get_digest(&self) -> Option<Digest> {
        self.0.as_ref().map(|root| root.get_digest())
    }

    /// The entry at `index`.
    pub fn get(&self, index: u64) -> Option<&FundingEntry> {
        let (found_index, entry) = self.0.as_ref()?.iter_path(index).last()?.get_entry()?;
        (found_index == index).then_some(entry)
    }

    /// The entry at `index`, unless it has ended.
    pub fn get_open(&self, index: u64) -> Option<&FundingEntry> {
        self.get(index).filter(|entry| !entry.is_ended)
    }

    /// All entries, by ascending index.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &FundingEntry)> {
        self.iter_from(0)
    }

    fn iter_from(&self, start_index: u64) -> impl Iterator<Item = (u64, &FundingEntry)> {
        Node::iter_terminals(self.0.as_ref(), move |node| node.last_index >= start_index)
            .filter_map(Node::get_entry)
    }

    /// The ended entries from `start_index` on. It skips subtrees that have none.
    pub fn iter_ended(&self, start_index: u64) -> impl Iterator<Item = (u64, &FundingEntry)> {
        let filter =
            move |node: &Node| node.last_index >= start_index && node.open_count < node.entry_count;
        Node::iter_terminals(self.0.as_ref(), filter).filter_map(Node::get_entry)
    }

    /// The entries, open or ended, whose expiry satisfies `is_due`. It skips subtrees that have none,
    /// so `is_due` must also hold for every earlier time.
    pub fn iter_due(
        &self,
        is_due: impl Fn(Timestamp) -> bool,
    ) -> impl Iterator<Item = (u64, &FundingEntry)> {
        Node::iter_terminals(self.0.as_ref(), move |node| is_due(node.min_expiry))
            .filter_map(Node::get_entry)
    }

    /// The entries that have a claim. It skips subtrees that have none.
    pub fn iter_claimed(&self) -> impl Iterator<Item = (u64, &FundingEntry)> {
        Node::iter_terminals(self.0.as_ref(), |node| node.has_claim).filter_map(Node::get_entry)
    }

    /// Adds or replaces the entry at `index`. Panics if the set is not complete.
    pub fn insert(&mut self, index: u64, entry: FundingEntry) {
        self.replace_leaf(index, Some(Node::new_leaf(index, entry)));
    }

    /// Removes the entry at `index`, if there is one. Panics if the set is not complete.
    pub fn remove(&mut self, index: u64) {
        self.replace_leaf(index, None);
    }

    fn replace_leaf(&mut self, index: u64, leaf: Option<Arc<Node>>) {
        assert!(self.is_complete(), "index {index} is changed in a pruned set");
        self.0 = match &self.0 {
            Some(root) => root.replace_leaf(index, leaf),
            None => leaf,
        };
    }

    /// What differs in `new`, by ascending index. It skips the subtrees that both sets share, so
    /// its time is proportional to the changes that led from one to the other.
    pub fn list_changes<'a>(&'a self, new: &'a Self) -> Vec<FundingChange<'a>> {
        let (mut old_stack, mut new_stack) = (Vec::from_iter(&self.0), Vec::from_iter(&new.0));
        let mut changes = Vec::new();
        loop {
            // In this order a node precedes its descendants and every node with later indices.
            let get_rank = |stack: &[&Arc<Node>]| match stack.last() {
                Some(node) => (false, node.first_index, std::cmp::Reverse(node.last_index)),
                None => (true, 0, std::cmp::Reverse(0)),
            };
            let order = get_rank(&old_stack).cmp(&get_rank(&new_stack));
            let old_node = old_stack.pop_if(|_| order.is_le());
            let new_node = new_stack.pop_if(|_| order.is_ge());
            let index = match (old_node, new_node) {
                (None, None) => return changes,
                (Some(old), Some(new)) if Arc::ptr_eq(old, new) => continue,
                (Some(node), _) | (_, Some(node)) => node.first_index,
            };
            let [old, new] =
                [(old_node, &mut old_stack), (new_node, &mut new_stack)].map(|(node, stack)| {
                    if let Content::Branch([left, right]) = &node?.content {
                        stack.extend([right, left]);
                    }
                    Some(node?.get_entry()?.1)
                });
            if old != new {
                changes.push(FundingChange { index, old, new });
            }
        }
    }

    /// This set, pruned to its root.
    pub fn to_pruned(&self) -> Self {
        Self(self.0.as_ref().map(|root| root.prune()))
    }

    /// This set, pruned except for up to `max_count` entries from `start_index` on.
    pub fn to_page(&self, start_index: u64, max_count: usize) -> Self {
        match self.iter_from(start_index).take(max_count).last() {
            Some((last_index, _)) => {
                Self(self.0.as_ref().map(|root| root.prune_outside(&(start_index..=last_index))))
            }
            None => self.to_pruned(),
        }
    }

    /// Replaces each pruned subtree with the subtree of `source` that has its hash, if there is
    /// one. The root hash does not change, so `source` needs no trust.
    pub fn fill_from(&mut self, source: &Self) {
        if let (Some(root), Some(source)) = (&mut self.0, &source.0) {
            *root = root.fill_from(source);
        }
    }

    /// The lowest index in a pruned subtree.
    pub fn find_first_pruned(&self) -> Option<u64> {
        let mut pruned = Node::iter_terminals(self.0.as_ref(), |node| !node.is_complete);
        pruned.next().map(|node| node.first_index)
    }

    fn list_items(&self) -> Vec<Item> {
        Node::iter_terminals(self.0.as_ref(), |_| true).map(Node::to_item).collect()
    }
}

impl FromIterator<(u64, FundingEntry)> for FundingSet {
    fn from_iter<I: IntoIterator<Item = (u64, FundingEntry)>>(entries: I) -> Self {
        let mut set = Self::default();
        entries.into_iter().for_each(|(index, entry)| set.insert(index, entry));
        set
    }
}

impl Serialize for FundingSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.list_items().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for FundingSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let items = Vec::<Item>::deserialize(deserializer)?;
        let nodes = Vec::from_iter(items.into_iter().map(|item| match item {
            Item::Leaf { index, entry } => Node::new_leaf(index, entry),
            Item::Pruned { first_index, last_index, digest } => {
                Node::new(Content::Pruned(digest), first_index, last_index)
            }
        }));
        let is_sorted = nodes.iter().all(|node| node.first_index <= node.last_index)
            && nodes.is_sorted_by(|left, right| left.last_index < right.first_index);
        match is_sorted.then(|| Node::build_tree(&nodes)) {
            Some(root) if root.is_some() || nodes.is_empty() => Ok(Self(root)),
            _ => Err(serde::de::Error::custom("the indices of a funding set do not form a tree")),
        }
    }
}

impl PartialEq for FundingSet {
    fn eq(&self, other: &Self) -> bool {
        self.get_digest() == other.get_digest()
            && (self.is_complete() && other.is_complete()
                || self.list_items() == other.list_items())
    }
}

impl Eq for FundingSet {}

impl Hash for FundingSet {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.get_digest().hash(hasher);
        (!self.is_complete()).then(|| self.list_items()).hash(hasher);
    }
}

impl std::fmt::Debug for FundingSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut map = formatter.debug_map();
        map.entries(self.iter());
        if self.is_complete() { map.finish() } else { map.finish_non_exhaustive() }
    }
}
