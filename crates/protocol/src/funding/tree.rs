//! The nodes of a [`FundingSet`](super::FundingSet).

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use meshpay_base::Timestamp;
use serde::{Deserialize, Serialize};

use super::FundingEntry;
use crate::amount::Amount;
use crate::codec::{Digest, hash};

pub(super) struct Node {
    pub content: Content,
    pub first_index: u64,
    pub last_index: u64,
    pub entry_count: usize,
    pub open_count: usize,
    pub locked_amount: Amount,
    pub is_complete: bool,
    /// The earliest expiry of an entry, open or ended.
    pub min_expiry: Timestamp,
    /// Whether an entry has a claim.
    pub has_claim: bool,
    /// Computed on demand, so that the changes of one list hash each shared ancestor once.
    digest: OnceLock<Digest>,
}

pub(super) enum Content {
    Leaf(FundingEntry),
    Branch([Arc<Node>; 2]),
    Pruned(Digest),
}

/// A set is encoded as the sequence of its leaves and pruned subtrees, by ascending index.
#[derive(PartialEq, Hash, Serialize, Deserialize)]
pub(super) enum Item {
    Leaf { index: u64, entry: FundingEntry },
    Pruned { first_index: u64, last_index: u64, digest: Digest },
}

impl Node {
    pub fn new(content: Content, first_index: u64, last_index: u64) -> Arc<Self> {
        let (entry_count, open_count, locked_amount, is_complete) = match &content {
            Content::Leaf(entry) => {
                (1, usize::from(!entry.is_ended), entry.get_locked_amount(), true)
            }
            Content::Branch([left, right]) => (
                left.entry_count + right.entry_count,
                left.open_count + right.open_count,
                [left.locked_amount, right.locked_amount].into_iter().sum(),
                left.is_complete && right.is_complete,
            ),
            Content::Pruned(_) => (0, 0, Amount::ZERO, false),
        };
        let (min_expiry, has_claim) = match &content {
            Content::Leaf(entry) => (entry.lock.condition.expiry, entry.claim.is_some()),
            Content::Branch([left, right]) => {
                (left.min_expiry.min(right.min_expiry), left.has_claim || right.has_claim)
            }
            Content::Pruned(_) => (Timestamp(u64::MAX), false),
        };
        Arc::new(Self {
            content,
            first_index,
            last_index,
            entry_count,
            open_count,
            locked_amount,
            is_complete,
            min_expiry,
            has_claim,
            digest: OnceLock::new(),
        })
    }

    pub fn new_leaf(index: u64, entry: FundingEntry) -> Arc<Self> {
        Self::new(Content::Leaf(entry), index, index)
    }

    fn new_branch(children: [Arc<Self>; 2]) -> Arc<Self> {
        let (first_index, last_index) = (children[0].first_index, children[1].last_index);
        Self::new(Content::Branch(children), first_index, last_index)
    }

    /// The tree over `nodes`, which are sorted and disjoint. `None` if one straddles a branch.
    pub fn build_tree(nodes: &[Arc<Self>]) -> Option<Arc<Self>> {
        let (first, last) = match nodes {
            [only] => return Some(only.clone()),
            _ => (nodes.first()?, nodes.last()?),
        };
        let bit = (first.first_index ^ last.last_index).checked_ilog2()?;
        let split = nodes.partition_point(|node| node.last_index >> bit & 1 == 0);
        if nodes.get(split)?.first_index >> bit & 1 == 0 {
            return None;
        }
        let (left, right) = nodes.split_at(split);
        Some(Self::new_branch([Self::build_tree(left)?, Self::build_tree(right)?]))
    }

    pub fn get_digest(&self) -> Digest {
        *self.digest.get_or_init(|| match &self.content {
            Content::Leaf(entry) => hash("funding-leaf", &(self.first_index, entry)),
            Content::Branch([left, right]) => {
                hash("funding-branch", &(left.get_digest(), right.get_digest()))
            }
            Content::Pruned(digest) => *digest,
        })
    }

    /// The highest bit in which the indices of this subtree differ; `None` for a single index.
    fn get_branch_bit(&self) -> Option<u32> {
        (self.first_index ^ self.last_index).checked_ilog2()
    }

    /// The children, and which one `index` belongs in, if this is a branch that has its prefix.
    fn select_child(&self, index: u64) -> Option<(&[Arc<Self>; 2], usize)> {
        let Content::Branch(children) = &self.content else { return None };
        let bit = self.get_branch_bit()?;
        let has_prefix = (index ^ self.first_index) >> bit <= 1;
        has_prefix.then_some((children, usize::from(index >> bit & 1 == 1)))
    }

    /// The nodes from this one down toward `index`.
    pub fn iter_path(self: &Arc<Self>, index: u64) -> impl Iterator<Item = &Arc<Self>> {
        std::iter::successors(Some(self), move |node| {
            node.select_child(index).map(|(children, position)| &children[position])
        })
    }

    /// The leaves and pruned subtrees below the nodes that satisfy `filter`, by ascending index.
    pub fn iter_terminals(
        root: Option<&Arc<Self>>,
        filter: impl Fn(&Self) -> bool,
    ) -> impl Iterator<Item = &Self> {
        let mut stack = Vec::from_iter(root.filter(|root| filter(root)));
        std::iter::from_fn(move || {
            loop {
                let node = stack.pop()?;
                match &node.content {
                    _ if !filter(node) => {}
                    Content::Branch([left, right]) => stack.extend([right, left]),
                    _ => return Some(&**node),
                }
            }
        })
    }

    pub fn get_entry(&self) -> Option<(u64, &FundingEntry)> {
        match &self.content {
            Content::Leaf(entry) => Some((self.first_index, entry)),
            _ => None,
        }
    }

    /// This subtree with `leaf` at `index`, or without that index if `leaf` is `None`.
    pub fn replace_leaf(
        self: &Arc<Self>,
        index: u64,
        leaf: Option<Arc<Self>>,
    ) -> Option<Arc<Self>> {
        if let Some((children, position)) = self.select_child(index) {
            let sibling = children[1 - position].clone();
            return Some(match children[position].replace_leaf(index, leaf) {
                Some(child) if position == 0 => Self::new_branch([child, sibling]),
                Some(child) => Self::new_branch([sibling, child]),
                None => sibling,
            });
        }
        match leaf {
            _ if self.first_index == index => leaf,
            Some(leaf) if index < self.first_index => Some(Self::new_branch([leaf, self.clone()])),
            Some(leaf) => Some(Self::new_branch([self.clone(), leaf])),
            None => Some(self.clone()),
        }
    }

    pub fn prune(&self) -> Arc<Self> {
        Self::new(Content::Pruned(self.get_digest()), self.first_index, self.last_index)
    }

    pub fn prune_outside(self: &Arc<Self>, indices: &RangeInclusive<u64>) -> Arc<Self> {
        match &self.content {
            _ if self.last_index < *indices.start() || self.first_index > *indices.end() => {
                self.prune()
            }
            Content::Branch(children) => {
                Self::new_branch(children.each_ref().map(|child| child.prune_outside(indices)))
            }
            _ => self.clone(),
        }
    }

    pub fn fill_from(self: &Arc<Self>, source: &Arc<Self>) -> Arc<Self> {
        if self.is_complete {
            return self.clone();
        }
        let digest = self.get_digest();
        let twin = source.iter_path(self.first_index).find(|node| node.get_digest() == digest);
        match (&self.content, twin) {
            (_, Some(twin)) if twin.is_complete => twin.clone(),
            (Content::Branch(children), _) => {
                Self::new_branch(children.each_ref().map(|child| child.fill_from(source)))
            }
            (_, twin) => twin.unwrap_or(self).clone(),
        }
    }

    pub fn to_item(&self) -> Item {
        let Self { first_index, last_index, .. } = *self;
        match self.get_entry() {
            Some((index, entry)) => Item::Leaf { index, entry: entry.clone() },
            None => Item::Pruned { first_index, last_index, digest: self.get_digest() },
        }
    }
}
