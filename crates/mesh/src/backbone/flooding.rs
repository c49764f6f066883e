//! Originates this kiosk's record and spreads every kiosk's records.

use std::time::Duration;

use meshpay_base::{Instant, Rate};

use super::Backbone;
use super::adjacency::{AVOIDED_COST, Adjacency, LINK_COST, LONG_OUTAGE, PendingRecord};
use super::origin::{Origin, is_record_newer};
use crate::Priority;
use crate::id::{KioskId, is_sequence_newer};
use crate::timer::schedule_earliest;
use crate::wire::control::{Control, KioskRecord, SummaryKind};

/// Each known kiosk adds this much to the interval between a kiosk's ordinary records, so the
/// flooding rate does not depend on the size of the town.
const RECORD_INTERVAL_PER_KIOSK: Duration = Duration::from_millis(200);
const MIN_RECORD_INTERVAL: Duration = Duration::from_secs(2);
const URGENT_RECORD_RATE: Rate =
    Rate { token_interval: Duration::from_secs(10), burst_token_count: 3 };
/// A change that alters no path by more than one link waits for this many more record intervals.
/// Links at the limit of the radio's range cause such changes all the time.
const MIN_MINOR_INTERVAL_COUNT: u32 = 15;
/// In a large town it waits for one interval per this many kiosks, since it matters to few of them.
const KIOSKS_PER_MINOR_INTERVAL: u32 = 5;
/// An adjacency that is down stays in the kiosk's record for at least this long. Packets route around a
/// short outage by themselves, which is cheaper than flooding it.
const ADVERTISED_OUTAGE: Duration = Duration::from_secs(20);
/// The same if no other path leads to its kiosk: long enough for phones to bridge the cut.
const ADVERTISED_CUT: Duration = Duration::from_secs(1);
/// In a large town an intermittent link stays for two record intervals, up to this limit. Its return could not be
/// flooded earlier, so the map would lack a working edge for longer than it held a failed one.
const MAX_ADVERTISED_OUTAGE: Duration = Duration::from_secs(120);
/// A new edge is urgent if it saves more than this cost.
const URGENT_SAVING: u16 = 30;
const URGENT_FLUSH_DELAY: Duration = Duration::from_millis(40);
const BATCH_FLUSH_DELAY: Duration = Duration::from_secs(3);
const BACKLOG_FLUSH_DELAY: Duration = Duration::from_millis(250);
const RECORDS_PER_UPDATE: usize = 4;
const UPDATES_PER_FLUSH: usize = 5;
/// Summaries repair lost updates. Their interval is this many record intervals.
const SUMMARY_INTERVAL_FACTOR: u32 = 15;
const SUMMARY_RATE: Rate = Rate { token_interval: Duration::from_secs(10), burst_token_count: 4 };
/// For this long after its arrival, a record answers a summary even if its kiosk is unreachable. It may
/// have overtaken the records of the path to that kiosk.
const FRESH_RECORD_AGE: Duration = Duration::from_secs(10);
/// A kiosk's *region* holds the kiosks up to this path cost.
const REGION_RADIUS: u16 = 6 * LINK_COST as u16;
/// The ordinary records from beyond the region that one adjacency floods. The others wait, the farthest
/// longest, and a newer record replaces a waiting one. Distant kiosks need only the direction.
const DISTANT_RECORD_RATE: Rate = Rate::per_second(1, 16);
/// The uncertified kiosks that a certified one keeps in its map.
const MAX_UNCERTIFIED_KIOSK_COUNT: usize = 128;

/// A control message for an adjacent kiosk.
pub(crate) type Outgoing = (KioskId, Priority, Control);

impl Backbone {
    /// Stores the records of a `MapUpdate` from `sender`, and queues the new ones for flooding.
    /// Returns how many new ones it has refused.
    pub fn handle_update(
        &mut self,
        now: Instant,
        sender: KioskId,
        records: Vec<KioskRecord>,
    ) -> u64 {
        let mut refused_count = 0;
        for record in records {
            let known = self.map.get_origin(record.kiosk);
            if record.kiosk == self.kiosk {
                self.handle_own_record(now, &record);
                continue;
            }
            let newer = known.filter(|known| is_record_newer(&known.record, &record));
            let is_outdated = newer.is_some();
            // A summary has no boot numbers, so it would not show the sender that it lacks this record.
            let has_lost_tie = newer.is_some_and(|newer| {
                newer.record.sequence == record.sequence && record.is_signed_by(newer.identity.key)
            });
            let (kiosk, lacks_key) = (record.kiosk, known.is_none() && record.identity.is_none());
            let sequence = record.sequence;
            self.accept_record(now, record);
            refused_count +=
                u64::from(!is_outdated && self.map.get_sequence(kiosk) != Some(sequence));
            let mut entries = self.adjacencies.entries.iter_mut();
            let Some(adjacency) = entries.find(|entry| entry.kiosk == sender) else { continue };
            if has_lost_tie {
                adjacency.pending_records.entry(kiosk).or_default().is_urgent = true;
                self.schedule_flush(now + URGENT_FLUSH_DELAY);
            } else if !is_outdated {
                adjacency.pending_records.remove(&kiosk);
                // The answer to a whole summary has the keys.
                if lacks_key {
                    adjacency.summary_at = now;
                    adjacency.has_unknown_records = true;
                    self.schedule_flush(now + BATCH_FLUSH_DELAY);
                }
            }
        }
        refused_count
    }

    fn accept_record(&mut self, now: Instant, record: KioskRecord) {
        let (kiosk, ledger_key) = (record.kiosk, self.config.ledger_key);
        if record.identity.is_some_and(|it| self.map.accept_credential(kiosk, it, ledger_key)) {
            self.queue_record(now, kiosk, true, true);
        }
        let known = self.map.get_origin(kiosk);
        let is_urgent =
            record.is_urgent || known.is_none_or(|known| known.record.sequence == record.sequence);
        let Some(origin) = Origin::accept_record(now, known, ledger_key, record) else { return };
        let count_uncertified = || self.map.iter_origins().filter(|it| !it.is_certified).count();
        if known.is_some()
            || origin.is_certified
            || self.config.credential.is_none()
            || count_uncertified() < MAX_UNCERTIFIED_KIOSK_COUNT
        {
            self.store_record(now, origin, is_urgent);
        }
    }

    /// A record from before this boot is overridden with a higher sequence number. One that is only
    /// newer than the stored map stands until this boot's record is due.
    fn handle_own_record(&mut self, now: Instant, record: &KioskRecord) {
        let is_current = record.sequence == self.sequence && record.boot == self.boot;
        if !is_current
            && !is_sequence_newer(self.sequence, record.sequence)
            && record.is_signed_by(self.config.identity.key())
        {
            if !self.is_boot_unannounced() {
                self.is_record_overridden = true;
            } else if record.sequence == self.sequence {
                return;
            } else {
                let identity = self.config.get_public_identity();
                self.map.insert(now, Origin::new(identity, self.config.ledger_key, record.clone()));
                self.await_advertised_edges();
            }
            self.sequence = record.sequence;
            self.schedule_recomputation(now + URGENT_FLUSH_DELAY);
        }
    }

    /// Queues for `sender` what its summary lacks, and answers if the summary shows something new.
    pub fn handle_summary(
        &mut self,
        now: Instant,
        sender: KioskId,
        mut sequences: Vec<(KioskId, u16)>,
        kind: SummaryKind,
    ) -> Option<Outgoing> {
        if !self.adjacencies.get_or_insert(now, sender)?.summary_bucket.try_consume(
            now,
            SUMMARY_RATE,
            1,
        ) {
            return None;
        }
        let is_restarting = self.checkpointer.is_restarting(now);
        // A neighbor that has not just booted shows that the town's phones count on this resolver.
        if kind == SummaryKind::Request && is_restarting && self.is_boot_unannounced() {
            self.is_record_overridden = true;
            self.schedule_recomputation(now + URGENT_FLUSH_DELAY);
        }
        sequences.sort_unstable();
        self.update_tree(now, Duration::ZERO);
        let is_newer =
            |sequence, other: Option<u16>| other.is_none_or(|o| is_sequence_newer(sequence, o));
        let mut missing =
            Vec::from_iter(self.map.iter_sequences().filter_map(|(kiosk, sequence)| {
                let index = sequences.binary_search_by_key(&kiosk, |entry| entry.0).ok();
                let pending = PendingRecord {
                    is_urgent: false,
                    needs_identity: index.is_none() && kiosk != sender,
                    is_requested: true,
                };
                let is_covered =
                    kind != SummaryKind::Regional || index.is_some() || kiosk == sender;
                (is_covered && is_newer(sequence, index.map(|index| sequences[index].1)))
                    .then_some((kiosk, pending))
            }));
        self.retain_shared_records(now, sender, &mut missing);
        let adjacency = self.adjacencies.get_or_insert(now, sender)?;
        // A summary is not authenticated, so it withdraws no urgent record.
        adjacency.pending_records.retain(|_, pending| pending.is_urgent);
        adjacency.pending_records.extend(missing);
        let is_summary_due = adjacency.summary_at <= now && !is_restarting;
        self.schedule_flush(now + URGENT_FLUSH_DELAY);
        let lacks_records = sequences
            .iter()
            .any(|&(kiosk, sequence)| is_newer(sequence, self.map.get_sequence(kiosk)));
        let reply_kind = match kind {
            _ if is_summary_due => None,
            SummaryKind::Request => lacks_records.then_some(SummaryKind::Reply),
            // The sender's map may be as old as its outage.
            SummaryKind::Regional => (!is_restarting).then_some(SummaryKind::Request),
            SummaryKind::Reply => None,
        };
        reply_kind.map(|kind| self.build_summary(sender, kind))
    }

    /// Keeps the `records` worth sending to `receiver`: its own, fresh ones, and those of reachable kiosks.
    /// An advertised edge counts even if its link has just stalled, or those behind it would wait for
    /// the next summary.
    fn retain_shared_records(
        &self,
        now: Instant,
        receiver: KioskId,
        records: &mut Vec<(KioskId, PendingRecord)>,
    ) {
        let is_shared = |kiosk| {
            kiosk == receiver
                || self.get_distance(kiosk).is_some()
                || (self.map.get_origin(kiosk).and_then(|origin| origin.received_at))
                    .is_some_and(|at| now - at < FRESH_RECORD_AGE)
        };
        let others = records.iter().map(|record| record.0).filter(|kiosk| !is_shared(*kiosk));
        let advertised_tree = self.map.compute_town_tree(self.map.iter_own_edges(), others);
        records.retain(|&(kiosk, _)| {
            is_shared(kiosk) || self.map.get_distance(&advertised_tree, kiosk).is_some()
        });
    }

    /// The own record is left out, so that the receiver returns the copy that it holds.
    fn build_summary(&self, receiver: KioskId, kind: SummaryKind) -> Outgoing {
        let sequences = self.map.iter_sequences().filter(|&(kiosk, _)| {
            kiosk != self.kiosk && (kind != SummaryKind::Regional || self.is_in_region(kiosk))
        });
        (
            receiver,
            Priority::Discovery,
            Control::MapSummary { sequences: sequences.collect(), kind },
        )
    }

    fn is_in_region(&self, kiosk: KioskId) -> bool {
        self.get_distance(kiosk).is_some_and(|distance| distance <= REGION_RADIUS)
    }

    fn store_record(&mut self, now: Instant, origin: Origin, is_urgent: bool) {
        let kiosk = origin.record.kiosk;
        let needs_identity =
            self.map.get_origin(kiosk).is_none_or(|known| known.identity != origin.identity);
        if self.map.insert(now, origin) {
            self.queue_record(now, kiosk, is_urgent, needs_identity);
        }
    }

    fn queue_record(
        &mut self,
        now: Instant,
        kiosk: KioskId,
        is_urgent: bool,
        needs_identity: bool,
    ) {
        let is_restarting = self.checkpointer.is_restarting(now);
        for adjacency in &mut self.adjacencies.entries {
            let pending = adjacency.pending_records.entry(kiosk).or_default();
            pending.is_urgent |= is_urgent;
            pending.needs_identity |=
                needs_identity || adjacency.summary_at <= now && !is_restarting;
        }
        self.schedule_flush(now + if is_urgent { URGENT_FLUSH_DELAY } else { BATCH_FLUSH_DELAY });
        self.handle_map_change(now, is_urgent);
    }

    pub(super) fn schedule_flush(&mut self, at: Instant) {
        schedule_earliest(&mut self.flush_at, at);
    }

    /// Schedules the flush of the pending records or of the next summary, not before `earliest`.
    pub(super) fn schedule_next_flush(&mut self, earliest: Instant) {
        let get_due_time = |adjacency: &Adjacency| {
            if adjacency.pending_records.is_empty() {
                return adjacency.summary_at;
            }
            // Distant records that their rate holds back leave in batches.
            adjacency.summary_at.min(adjacency.throttled_until)
        };
        if let Some(due_at) = self.adjacencies.iter_live().map(get_due_time).min() {
            self.schedule_flush(due_at.max(earliest));
        }
    }

    /// Appends the summaries that are due and the pending records to `output`.
    pub(super) fn flush(&mut self, now: Instant, output: &mut Vec<Outgoing>) {
        self.flush_at = None;
        let summary_interval =
            self.get_record_interval().max(Duration::from_secs(20)) * SUMMARY_INTERVAL_FACTOR;
        for index in 0..self.adjacencies.entries.len() {
            let adjacency = &mut self.adjacencies.entries[index];
            if adjacency.link.is_none() {
                continue;
            }
            let receiver = adjacency.kiosk;
            // A record is of use only together with those on the path to its kiosk.
            let mut kiosks = Vec::from_iter(adjacency.pending_records.keys().copied());
            kiosks.sort_by_cached_key(|kiosk| self.map.get_distance(&self.tree, *kiosk));
            let max_count = RECORDS_PER_UPDATE * UPDATES_PER_FLUSH;
            let admitted = kiosks.into_iter().filter(|kiosk| {
                let PendingRecord { is_urgent, is_requested, .. } =
                    adjacency.pending_records[kiosk];
                is_urgent
                    || is_requested
                    || self.map.get_distance(&self.tree, *kiosk) <= Some(REGION_RADIUS)
                    || adjacency.distant_bucket.try_consume(now, DISTANT_RECORD_RATE, 1)
            });
            let kiosks = Vec::from_iter(admitted.take(max_count));
            let is_throttled = kiosks.len() < max_count.min(adjacency.pending_records.len());
            adjacency.throttled_until = if is_throttled { now + BATCH_FLUSH_DELAY } else { now };
            for chunk in kiosks.chunks(RECORDS_PER_UPDATE) {
                let records = chunk.iter().filter_map(|kiosk| {
                    let PendingRecord { is_urgent, needs_identity, .. } =
                        adjacency.pending_records.remove(kiosk)?;
                    let origin = self.map.get_origin(*kiosk)?;
                    let identity = needs_identity.then_some(origin.identity);
                    Some(KioskRecord { is_urgent, identity, ..origin.record.clone() })
                });
                output.push((receiver, Priority::Discovery, Control::MapUpdate(records.collect())));
            }
            if adjacency.summary_at <= now {
                adjacency.summary_at = now + summary_interval;
                // The answer to a regional summary has no kiosk that the stored map lacks.
                let is_regional = !std::mem::take(&mut adjacency.has_unknown_records)
                    && self.map.get_origin(receiver).is_some()
                    && self.checkpointer.is_restarting(now);
                let kind = if is_regional { SummaryKind::Regional } else { SummaryKind::Request };
                output.push(self.build_summary(receiver, kind));
            }
        }
        self.schedule_next_flush(now + BACKLOG_FLUSH_DELAY);
    }

    pub(super) fn get_record_interval(&self) -> Duration {
        (RECORD_INTERVAL_PER_KIOSK * self.get_kiosk_count() as u32).max(MIN_RECORD_INTERVAL)
    }

    /// How long `adjacency` stays in this kiosk's record after it has gone down.
    fn get_advertised_outage(&self, now: Instant, adjacency: &Adjacency) -> Duration {
        let is_cut = self.get_distance(adjacency.kiosk).is_none();
        if self.is_outage_deferred(now, adjacency) {
            LONG_OUTAGE
        } else if is_cut {
            ADVERTISED_CUT
        } else if !adjacency.is_intermittent() {
            ADVERTISED_OUTAGE
        } else {
            (2 * self.get_record_interval()).clamp(ADVERTISED_OUTAGE, MAX_ADVERTISED_OUTAGE)
        }
    }

    /// Whether an outage of `adjacency` is reported to no kiosk before [`LONG_OUTAGE`].
    pub(super) fn is_outage_deferred(&self, now: Instant, adjacency: &Adjacency) -> bool {
        self.is_idle(now) && adjacency.is_intermittent()
    }

    /// Originates a record if the adjacencies differ from the last one and its rate limit allows.
    pub(super) fn originate_record(&mut self, now: Instant) {
        let advertised: Vec<_> = self.map.iter_own_edges().collect();
        let get_withdrawal_time = |adjacency: &Adjacency| {
            let at = adjacency.get_withdrawal_time(self.get_advertised_outage(now, adjacency));
            at.filter(|at| *at > now && has_edge(&advertised, adjacency.kiosk))
        };
        let edges = self.adjacencies.select_edges(|entry| get_withdrawal_time(entry).is_some());
        if let Some(at) = self.adjacencies.entries.iter().filter_map(get_withdrawal_time).min() {
            self.schedule_recomputation(at);
        }
        if edges == advertised && !self.is_record_overridden && !self.is_boot_unannounced() {
            return;
        }
        let is_urgent = self.is_record_overridden
            || edges.iter().any(|edge| edge.1 == AVOIDED_COST && !advertised.contains(edge))
            || self.removes_connectivity(&advertised, &edges)
            || self.adds_connectivity(&advertised, &edges);
        let urgent_at = self.urgent_bucket.get_ready_time(URGENT_RECORD_RATE);
        let allowed_at = if is_urgent {
            urgent_at.min(self.next_record_at)
        } else if now >= self.next_record_at
            && !self.is_boot_unannounced()
            && self.is_minor_change(&advertised, &edges, LINK_COST.into())
        {
            let interval_count = self.get_kiosk_count() as u32 / KIOSKS_PER_MINOR_INTERVAL;
            let delay = self.get_record_interval() * interval_count.max(MIN_MINOR_INTERVAL_COUNT);
            // Each neighbor of a kiosk that is off has a short detour to it, through another neighbor.
            let removed = advertised.iter().filter(|old| !has_edge(&edges, old.0));
            let due_times = removed.map(|old| self.adjacencies.get_long_outage_time(old.0));
            due_times.fold(self.next_record_at + delay, Instant::min)
        } else {
            self.next_record_at
        };
        if allowed_at > now {
            return self.schedule_recomputation(allowed_at);
        }
        if is_urgent {
            self.urgent_bucket.consume(now, URGENT_RECORD_RATE, 1);
        }
        self.is_record_overridden = false;
        self.next_record_at = now + self.get_record_interval();
        self.sequence = self.sequence.wrapping_add(1);
        self.store_record(now, self.sign_record(edges), is_urgent);
    }

    /// Whether paths over the edges in both `advertised` and `edges` replace each of the others, at a
    /// cost that differs by at most `tolerance`.
    pub(super) fn is_minor_change(
        &self,
        advertised: &[(KioskId, u8)],
        edges: &[(KioskId, u8)],
        tolerance: u16,
    ) -> bool {
        let kept = edges.iter().copied().filter(|edge| has_edge(advertised, edge.0));
        let max_cost = advertised.iter().chain(edges).map(|edge| edge.1).max().unwrap_or(0);
        let tree = self.map.compute_partial_tree(kept, u16::from(max_cost) + tolerance);
        advertised.iter().chain(edges).all(|&(kiosk, cost)| {
            let path = self.map.find_path(&tree, kiosk);
            path.is_some_and(|(weight, _)| weight.abs_diff(cost.into()) <= tolerance)
        })
    }

    /// Whether `edges` lacks one of `advertised` whose kiosk no other path reaches.
    fn removes_connectivity(&self, advertised: &[(KioskId, u8)], edges: &[(KioskId, u8)]) -> bool {
        let mut removed = advertised.iter().filter(|old| !has_edge(edges, old.0));
        removed.any(|old| self.get_distance(old.0).is_none())
    }

    /// Whether one of `edges` leads to a kiosk that is unreachable or far away in the maps of
    /// distant kiosks, which hold `advertised`.
    fn adds_connectivity(&self, advertised: &[(KioskId, u8)], edges: &[(KioskId, u8)]) -> bool {
        let mut added = edges.iter().filter(|new| !has_edge(advertised, new.0)).peekable();
        if added.peek().is_none() {
            return false;
        }
        let kept = advertised.iter().copied().filter(|old| has_edge(edges, old.0));
        let tree = self.map.compute_town_tree(kept, added.clone().map(|new| new.0));
        added.any(|&(kiosk, cost)| {
            self.map
                .get_distance(&tree, kiosk)
                .is_none_or(|old| old > u16::from(cost) + URGENT_SAVING)
        })
    }
}

/// Whether one of the sorted `edges` leads to `kiosk`.
pub(super) fn has_edge(edges: &[(KioskId, u8)], kiosk: KioskId) -> bool {
    edges.binary_search_by_key(&kiosk, |edge| edge.0).is_ok()
}
