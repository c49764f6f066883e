//! A kiosk's expected store-and-carry delay to the kiosks that it has no lasting path to.
//!
//! This is a distance vector over two kinds of edge: adjacencies that are up part of the time, and
//! the flow of walkers between two kiosks. Kiosks do not move, so the vectors may travel slowly, on
//! those same walkers. A kiosk sees only arriving walkers, and assumes that as many go the other way.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::Instant;

use super::Availability;
use crate::id::KioskId;
use crate::wire::control::DelayVector;

const MAX_NEIGHBOR_COUNT: usize = 24;
const NEIGHBOR_LIFETIME: Duration = Duration::from_secs(12 * 3600);
/// The cost of an adjacency that is always up. It far exceeds the real delay: with a low cost, the
/// kiosks of a district would confirm each other's outdated delays for a long time.
const LIVE_COST_S: f32 = 20.0;
/// The assumed length of an outage of an adjacency that is up half of the time.
const OUTAGE_S: f32 = 40.0;
/// How many walkers leave toward a kiosk, on average, before one has taken a given packet.
const WALKERS_PER_DEPARTURE: f32 = 1.0;
/// The walker statistics cover about this long.
const WALKER_MEMORY_S: f32 = 3600.0;
/// A neighbour's vector is requested again at this age.
const VECTOR_REFRESH_AGE: Duration = Duration::from_secs(90);
/// Kiosks with at most this delay count as one district.
const MAX_NEAR_DELAY_S: u16 = 250;
/// A kiosk is at the border of its district if this share of its walkers comes from afar.
const MIN_BORDER_WALKER_SHARE: f32 = 0.15;
/// The interval between batches of locations that walkers carry to a neighbour.
const CARRIED_GOSSIP_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Debug)]
struct Neighbor {
    vector: DelayVector,
    vector_received_at: Option<Instant>,
    vector_sent_at: Option<Instant>,
    gossiped_at: Option<Instant>,
    availability: Availability,
    walker_count: f32,
    travel_sum_s: f32,
    seen_at: Instant,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Exit {
    /// The mean time between two walkers who leave for a kiosk nearer to the target.
    pub departure_interval_s: f32,
    /// Whether waiting for an adjacency to return is faster than a walker.
    pub is_adjacency_expected: bool,
}

#[derive(Debug, Default)]
pub(crate) struct DelayTable {
    neighbors: BTreeMap<KioskId, Neighbor>,
    /// This kiosk's delays, as of the last [`DelayTable::recompute`].
    pub vector: DelayVector,
    /// The start of the period that the walker statistics cover.
    observed_since: Option<Instant>,
}

impl DelayTable {
    /// Counts a walker who came from `origin` in `travel_s` seconds.
    pub fn add_walker(&mut self, now: Instant, origin: KioskId, travel_s: u16) {
        let neighbor = self.get_or_insert(now, origin);
        neighbor.walker_count += 1.0;
        neighbor.travel_sum_s += f32::from(travel_s);
    }

    /// Records which adjacencies are up from now on.
    pub fn set_adjacencies(&mut self, now: Instant, live: impl Iterator<Item = KioskId>) {
        self.neighbors
            .values_mut()
            .for_each(|neighbor| neighbor.availability.set_state(now, false));
        live.for_each(|kiosk| self.get_or_insert(now, kiosk).availability.set_state(now, true));
    }

    /// Stores the vector of a neighbour. Returns whether it names more kiosks than this one knows.
    pub fn set_vector(&mut self, now: Instant, kiosk: KioskId, vector: DelayVector) -> bool {
        let has_news = vector.iter().any(|(kiosk, _)| self.vector.get_delay_s(kiosk).is_none());
        let neighbor = self.get_or_insert(now, kiosk);
        (neighbor.vector, neighbor.vector_received_at) = (vector, Some(now));
        has_news
    }

    pub fn needs_vector(&self, now: Instant, kiosk: KioskId) -> bool {
        let received_at =
            self.neighbors.get(&kiosk).and_then(|neighbor| neighbor.vector_received_at);
        received_at.is_none_or(|at| now - at >= VECTOR_REFRESH_AGE)
    }

    /// Whether the adjacent `kiosk` was last sent the vector `interval` ago. If so, it counts as sent.
    pub fn start_sending(&mut self, now: Instant, kiosk: KioskId, interval: Duration) -> bool {
        let sent_at = &mut self.get_or_insert(now, kiosk).vector_sent_at;
        let is_due = sent_at.is_none_or(|at| now - at >= interval);
        if is_due {
            *sent_at = Some(now);
        }
        is_due
    }

    /// The neighbours that get locations now, and when each last did: the adjacent ones, and less
    /// often those to which the fastest way is direct.
    pub fn start_gossip_round(&mut self, now: Instant) -> Vec<(KioskId, Option<Instant>)> {
        let observed_s = self.get_observed_s(now);
        let due = self.neighbors.iter_mut().filter(|(kiosk, neighbor)| {
            let cost_s = neighbor.get_cost_s(now, observed_s);
            neighbor.availability.is_up
                || (neighbor.gossiped_at.is_none_or(|at| now - at >= CARRIED_GOSSIP_INTERVAL)
                    && self.vector.get_delay_s(**kiosk) >= Some(cost_s - cost_s / 8))
        });
        due.map(|(kiosk, neighbor)| (*kiosk, neighbor.gossiped_at.replace(now))).collect()
    }

    /// The distant kiosk from which most walkers come, if such kiosks send a fair share of them.
    pub fn find_busiest_gap(&self) -> Option<KioskId> {
        let counts =
            || self.neighbors.iter().map(|(kiosk, neighbor)| (*kiosk, neighbor.walker_count));
        let distant = || counts().filter(|(kiosk, _)| !self.is_near(*kiosk));
        let share = distant().map(|entry| entry.1).sum::<f32>()
            / counts().map(|entry| entry.1).sum::<f32>();
        let busiest = distant().max_by(|first, second| first.1.total_cmp(&second.1))?;
        (share >= MIN_BORDER_WALKER_SHARE).then_some(busiest.0)
    }

    pub fn is_near(&self, kiosk: KioskId) -> bool {
        self.vector.get_delay_s(kiosk).is_some_and(|delay_s| delay_s <= MAX_NEAR_DELAY_S)
    }

    /// Whether `neighbor` is known to be nearer to `target` than this kiosk is.
    pub fn is_nearer(&self, neighbor: KioskId, target: KioskId) -> bool {
        let delays_s =
            self.get_neighbor_delay_s(neighbor, target).zip(self.vector.get_delay_s(target));
        delays_s.is_some_and(|(neighbor_s, own_s)| neighbor_s < own_s)
    }

    fn get_observed_s(&self, now: Instant) -> f32 {
        self.observed_since.map_or(0.0, |since| (now - since).as_secs_f32())
    }

    /// The delay from `neighbor` to `target`, as `neighbor` last stated it.
    pub fn get_neighbor_delay_s(&self, neighbor: KioskId, target: KioskId) -> Option<u16> {
        if neighbor == target {
            Some(0)
        } else {
            self.neighbors.get(&neighbor)?.vector.get_delay_s(target)
        }
    }

    /// The neighbours that a walker from `origin` passes next if it is bound for one of `destinations`.
    pub fn predict_next(
        &self,
        origin: KioskId,
        destinations: impl Iterator<Item = KioskId>,
        min_progress_s: u16,
    ) -> Vec<KioskId> {
        let mut predicted = Vec::new();
        for destination in destinations {
            let Some(delay_s) = self.vector.get_delay_s(destination) else { continue };
            let is_nearer = |kiosk| {
                self.get_neighbor_delay_s(kiosk, destination)
                    .is_some_and(|other_s| other_s.saturating_add(min_progress_s) <= delay_s)
            };
            if !is_nearer(origin) {
                predicted.extend(self.neighbors.keys().filter(|kiosk| is_nearer(**kiosk)));
            }
        }
        predicted.sort_unstable();
        predicted.dedup();
        predicted
    }

    /// How packets for `target` leave this kiosk when no adjacency brings them below `limit_s`.
    pub fn find_exit(&self, now: Instant, target: KioskId, limit_s: u16) -> Exit {
        let observed_s = self.get_observed_s(now);
        let (mut walker_count, mut best) = (0.0, (f32::INFINITY, false));
        for (kiosk, neighbor) in &self.neighbors {
            let Some(delay_s) = self.get_neighbor_delay_s(*kiosk, target) else { continue };
            walker_count += if delay_s < limit_s { neighbor.walker_count } else { 0.0 };
            let cost_s = neighbor.get_cost_s(now, observed_s);
            let total_s = f32::from(delay_s) + f32::from(cost_s);
            if total_s < best.0 {
                best = (total_s, neighbor.get_live_cost_s(now) as u16 == cost_s);
            }
        }
        Exit {
            departure_interval_s: observed_s / walker_count.max(0.1),
            is_adjacency_expected: best.1,
        }
    }

    /// Recomputes the vector. `members` are the kiosks with a lasting path, and their delays. Returns
    /// whether the vector grew.
    pub fn recompute(
        &mut self,
        now: Instant,
        members: impl Iterator<Item = (KioskId, u16)>,
    ) -> bool {
        self.neighbors.retain(|_, neighbor| now - neighbor.seen_at < NEIGHBOR_LIFETIME);
        let observed_s = self.age_statistics(now);
        let mut entries: Vec<(KioskId, u16)> = members.collect();
        for (&kiosk, neighbor) in &self.neighbors {
            let cost_s = neighbor.get_cost_s(now, observed_s);
            let delays = neighbor.vector.iter().chain([(kiosk, 0)]);
            entries.extend(
                delays.filter_map(|(target, delay_s)| Some((target, delay_s.checked_add(cost_s)?))),
            );
        }
        let old = std::mem::replace(&mut self.vector, DelayVector::from(entries));
        self.vector.len() > old.len()
    }

    pub fn get_size_bytes(&self) -> usize {
        let vectors =
            self.neighbors.values().map(|neighbor| &neighbor.vector).chain([&self.vector]);
        self.neighbors.len() * size_of::<Neighbor>()
            + vectors.map(DelayVector::get_size_bytes).sum::<usize>()
    }

    /// Halves the walker statistics when they cover too long. Returns the seconds that they cover.
    fn age_statistics(&mut self, now: Instant) -> f32 {
        let observed = now - *self.observed_since.get_or_insert(now);
        if observed.as_secs_f32() > WALKER_MEMORY_S {
            self.observed_since = self.observed_since.map(|since| since + observed / 2);
            for neighbor in self.neighbors.values_mut() {
                neighbor.walker_count /= 2.0;
                neighbor.travel_sum_s /= 2.0;
            }
            return observed.as_secs_f32() / 2.0;
        }
        observed.as_secs_f32()
    }

    fn get_or_insert(&mut self, now: Instant, kiosk: KioskId) -> &mut Neighbor {
        let observed_s = (now - *self.observed_since.get_or_insert(now)).as_secs_f32();
        if self.neighbors.len() >= MAX_NEIGHBOR_COUNT && !self.neighbors.contains_key(&kiosk) {
            let worst = self
                .neighbors
                .iter()
                .max_by_key(|(_, neighbor)| neighbor.get_cost_s(now, observed_s));
            worst.map(|(kiosk, _)| *kiosk).and_then(|worst| self.neighbors.remove(&worst));
        }
        let neighbor = self.neighbors.entry(kiosk).or_insert_with(|| Neighbor {
            vector: DelayVector::default(),
            vector_received_at: None,
            vector_sent_at: None,
            gossiped_at: None,
            availability: Availability::new(now, observed_s.min(300.0)),
            walker_count: 0.0,
            travel_sum_s: 0.0,
            seen_at: now,
        });
        neighbor.seen_at = now;
        neighbor
    }
}

impl Neighbor {
    /// The expected delay to this neighbour, by a live path or by a walker, whichever is less.
    fn get_cost_s(&self, now: Instant, observed_s: f32) -> u16 {
        let walker_s =
            (self.travel_sum_s + WALKERS_PER_DEPARTURE * observed_s.max(300.0)) / self.walker_count;
        self.get_live_cost_s(now).min(walker_s).max(LIVE_COST_S) as u16
    }

    fn get_live_cost_s(&self, now: Instant) -> f32 {
        let share = self.availability.get_share(now).max(0.001);
        LIVE_COST_S + OUTAGE_S * (1.0 - share) / share
    }
}
