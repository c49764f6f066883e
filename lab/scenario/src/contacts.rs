//! Radio contacts and their merge rule.

use rayon::slice::ParallelSliceMut;

use crate::{ContactCache, GeneratorOptions, NodeId};

/// Two nodes are in radio range during `start_us..end_us`. A contact that starts at 0 needs no
/// set-up. Contacts order by start time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Contact {
    /// The first microsecond in range.
    pub start_us: u64,
    /// The first microsecond out of range.
    pub end_us: u64,
    /// The smaller id, once merged.
    pub node_a: NodeId,
    /// The larger id, once merged.
    pub node_b: NodeId,
}

/// The source of a scenario's contacts.
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub enum Contacts {
    /// The output of [`merge_contacts`].
    Stored(Vec<Contact>),
    /// The contacts of a generated town, computed anew for each pass over them.
    Generated(GeneratorOptions),
    /// Those contacts after [`Scenario::cache_contacts`](crate::Scenario::cache_contacts).
    Cached(ContactCache),
}

/// Joins the contacts of each unordered pair that overlap or touch, removes empty ones, and sorts
/// the result by start time.
pub fn merge_contacts(mut contacts: Vec<Contact>) -> Vec<Contact> {
    contacts.retain(|contact| contact.start_us < contact.end_us);
    for contact in &mut contacts {
        if contact.node_a > contact.node_b {
            std::mem::swap(&mut contact.node_a, &mut contact.node_b);
        }
    }
    contacts.par_sort_unstable_by_key(|contact| (contact.node_a, contact.node_b, contact.start_us));
    contacts.dedup_by(|next, previous| {
        let is_joined = (next.node_a, next.node_b) == (previous.node_a, previous.node_b)
            && next.start_us <= previous.end_us;
        if is_joined {
            previous.end_us = previous.end_us.max(next.end_us);
        }
        is_joined
    });
    contacts.par_sort_unstable();
    contacts
}
