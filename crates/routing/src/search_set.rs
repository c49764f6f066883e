//! The running searches, indexed so that one payer can run thousands, and what each may use of the
//! congestion window and of the limit on known channels.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::Instant;

use crate::SearchId;
use crate::search::{INTERACTIVE_DURATION, Search, SearchBudget};

/// The congestion window: how many searches may wait for a reply at once. Interactive payments
/// count toward it but never wait for it (`journal/decisions/source-control.md`).
const MIN_WINDOW_SIZE: usize = 32;
/// The edges that a search keeps from hints and answers: at least, while it runs, and at most.
const OVERLAY_EDGE_COUNTS: [usize; 2] = [16, 52];

#[derive(Default)]
pub struct SearchSet {
    searches: BTreeMap<SearchId, Box<Search>>,
    by_deadline: BTreeSet<(Instant, SearchId)>,
    /// The largest overlay comes first, and of equal ones the oldest.
    by_overlay_size: BTreeSet<(Reverse<usize>, SearchId)>,
    /// The searches that have no usable route.
    blocked_ids: BTreeSet<SearchId>,
    /// The searches that occupy the window, and until when.
    in_flight: BTreeSet<(Instant, SearchId)>,
    /// The searches that wait for the window: by the turns that they have had, so that
    /// repeats cannot starve new payments, then by the time at which they give up.
    queue: BTreeSet<(u32, Instant, SearchId)>,
    overlay_edge_count: usize,
    /// What the window has grown by since the last report of congestion.
    window_growth: usize,
}

impl SearchSet {
    pub fn get_overlay_edge_count(&self) -> usize {
        self.overlay_edge_count
    }

    pub fn get_size_bytes(&self) -> usize {
        self.searches.values().map(|search| search.get_size_bytes()).sum()
    }

    /// Counts an accept. The window doubles every round trip while searches wait for it.
    pub fn grow_window(&mut self) {
        self.window_growth += usize::from(self.has_queue());
    }

    pub fn reset_window(&mut self) {
        self.window_growth = 0;
    }

    fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let is_full = self.in_flight.len() >= MIN_WINDOW_SIZE + self.window_growth;
        let room_at = self.in_flight.first().filter(|_| is_full).map(|&(time, _)| time);
        let dequeue_at = self.has_queue().then(|| room_at.unwrap_or_default());
        self.by_deadline.first().map(|&(time, _)| time).into_iter().chain(dequeue_at).min()
    }

    pub fn list_due_ids(&self, now: Instant) -> Vec<SearchId> {
        let due = self.by_deadline.iter().take_while(|&&(deadline, _)| deadline <= now);
        due.map(|&(_, id)| id).collect()
    }

    fn has_room(&mut self, now: Instant) -> bool {
        while self.in_flight.first().is_some_and(|&(until, _)| until <= now) {
            self.in_flight.pop_first();
        }
        self.in_flight.len() < MIN_WINDOW_SIZE + self.window_growth
    }

    /// If the window has room, the most urgent queued search that has time to finish.
    pub fn find_admissible_id(&mut self, now: Instant) -> Option<SearchId> {
        let has_room = self.has_room(now);
        let viable =
            self.queue.iter().find(|&&(_, give_up_at, _)| give_up_at > now + INTERACTIVE_DURATION);
        viable.or(self.queue.last()).filter(|_| has_room).map(|&(.., id)| id)
    }

    /// What the searches in the set leave to `search`, if all share `max_edge_count` edges.
    pub fn compute_budget(
        &mut self,
        now: Instant,
        search: &Search,
        max_edge_count: usize,
    ) -> SearchBudget {
        let share = max_edge_count / (self.searches.len() + 1);
        let free_count = max_edge_count.saturating_sub(self.overlay_edge_count);
        let [min_count, max_count] = OVERLAY_EDGE_COUNTS;
        let max_edge_count = share.max(free_count).clamp(min_count, max_count);
        let may_send = self.has_room(now) && (search.is_queued() || !self.has_queue());
        SearchBudget { may_send, is_batch: self.searches.len() >= MIN_WINDOW_SIZE, max_edge_count }
    }

    pub fn insert(&mut self, id: SearchId, search: Box<Search>) {
        self.remove(id);
        let timers = search.get_timers();
        self.by_deadline.insert((timers.wake_at, id));
        self.in_flight.insert((timers.in_flight_until, id));
        self.by_overlay_size.insert((Reverse(search.get_overlay_edge_count()), id));
        self.overlay_edge_count += search.get_overlay_edge_count();
        self.blocked_ids.extend(timers.replan_from.map(|_| id));
        self.queue.extend(search.is_queued().then_some((timers.turn_count, timers.wake_at, id)));
        self.searches.insert(id, search);
    }

    pub fn remove(&mut self, id: SearchId) -> Option<Box<Search>> {
        let search = self.searches.remove(&id)?;
        let timers = search.get_timers();
        self.by_deadline.remove(&(timers.wake_at, id));
        self.in_flight.remove(&(timers.in_flight_until, id));
        self.by_overlay_size.remove(&(Reverse(search.get_overlay_edge_count()), id));
        self.overlay_edge_count -= search.get_overlay_edge_count();
        self.blocked_ids.remove(&id);
        self.queue.remove(&(timers.turn_count, timers.wake_at, id));
        Some(search)
    }

    /// Makes the blocked searches that satisfy `predicate` look for a route again soon.
    pub fn wake_blocked(&mut self, now: Instant, predicate: impl Fn(&Search) -> bool) {
        let blocked = self.blocked_ids.iter().filter(|id| predicate(&self.searches[id]));
        let ids: Vec<SearchId> = blocked.copied().collect();
        ids.into_iter().for_each(|id| self.update(id, |search| search.unblock(now)));
    }

    /// Clears the largest overlays until all together hold at most `max_edge_count` edges.
    pub fn evict_overlays(&mut self, max_edge_count: usize) {
        while self.overlay_edge_count > max_edge_count
            && let Some(&(_, id)) = self.by_overlay_size.first()
        {
            self.update(id, Search::clear_overlay);
        }
    }

    fn update(&mut self, id: SearchId, update: impl FnOnce(&mut Search)) {
        if let Some(mut search) = self.remove(id) {
            update(&mut search);
            self.insert(id, search);
        }
    }
}
