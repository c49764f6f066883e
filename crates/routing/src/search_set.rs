//! The running searches, indexed so that one payer can run thousands.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::Instant;

use crate::SearchId;
use crate::search::Search;

#[derive(Default)]
pub struct SearchSet {
    searches: BTreeMap<SearchId, Search>,
    by_deadline: BTreeSet<(Instant, SearchId)>,
    /// The largest overlay comes first, and of equal ones the oldest.
    by_overlay_size: BTreeSet<(Reverse<usize>, SearchId)>,
    /// The searches that have no usable route.
    blocked_ids: BTreeSet<SearchId>,
    overlay_edge_count: usize,
}

impl SearchSet {
    pub fn get_count(&self) -> usize {
        self.searches.len()
    }

    pub fn get_overlay_edge_count(&self) -> usize {
        self.overlay_edge_count
    }

    pub fn get_size_bytes(&self) -> usize {
        self.searches.values().map(Search::get_size_bytes).sum()
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.by_deadline.first().map(|&(deadline, _)| deadline)
    }

    pub fn list_due_ids(&self, now: Instant) -> Vec<SearchId> {
        let due = self.by_deadline.iter().take_while(|&&(deadline, _)| deadline <= now);
        due.map(|&(_, id)| id).collect()
    }

    pub fn insert(&mut self, id: SearchId, search: Search) {
        self.remove(id);
        self.by_deadline.insert((search.get_next_deadline(), id));
        self.by_overlay_size.insert((Reverse(search.get_overlay_edge_count()), id));
        self.overlay_edge_count += search.get_overlay_edge_count();
        if search.is_blocked() {
            self.blocked_ids.insert(id);
        }
        self.searches.insert(id, search);
    }

    pub fn remove(&mut self, id: SearchId) -> Option<Search> {
        let search = self.searches.remove(&id)?;
        self.by_deadline.remove(&(search.get_next_deadline(), id));
        self.by_overlay_size.remove(&(Reverse(search.get_overlay_edge_count()), id));
        self.overlay_edge_count -= search.get_overlay_edge_count();
        self.blocked_ids.remove(&id);
        Some(search)
    }

    /// Makes the blocked searches that satisfy `predicate` look for a route again soon.
    pub fn wake_blocked(&mut self, now: Instant, predicate: impl Fn(&Search) -> bool) {
        let blocked = self.blocked_ids.iter().filter(|id| predicate(&self.searches[id]));
        let ids: Vec<SearchId> = blocked.copied().collect();
        ids.into_iter().for_each(|id| self.update(id, |search| search.unblock(now)));
    }

    /// Shrinks the largest overlays until all together hold at most `max_edge_count` edges.
    pub fn shrink_overlays(&mut self, max_edge_count: usize) {
        while self.overlay_edge_count > max_edge_count
            && let Some(&(_, id)) = self.by_overlay_size.first()
        {
            self.update(id, Search::shrink_overlay);
        }
    }

    fn update(&mut self, id: SearchId, update: impl FnOnce(&mut Search)) {
        if let Some(mut search) = self.remove(id) {
            update(&mut search);
            self.insert(id, search);
        }
    }
}
