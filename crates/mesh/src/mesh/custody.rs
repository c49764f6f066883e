//! Store-and-carry delivery, for packets that have no live route.
//!
//! A kiosk passes such a packet to the adjacent kiosk with the lowest expected delay to the packet's
//! target. Where none is lower, it gives copies to walkers who are heading toward the target. A
//! walker leaves its copy at the first kiosk whose delay is lower than where the copy was made.
//! Where kiosks are too few to give a direction, copies spread by binary spraying instead.

use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId};
use rand::RngExt;

use super::walkers::Walker;
use super::{Mesh, Role};
use crate::custody::{CustodyStore, Pass, StoredPacket};
use crate::id::{Edge, KioskId};
use crate::timer::schedule_earliest;
use crate::wire::packet::{CustodyTag, Packet};

/// How soon after a change the store is examined. Changes within this time share one pass.
pub(super) const PASS_DELAY: Duration = Duration::from_millis(300);
const RELEASE_DELAY: Duration = Duration::from_millis(1);
/// The longest time between two passes over a store that is not empty.
const IDLE_PASS_INTERVAL: Duration = Duration::from_secs(10);
/// A packet that the map claims a route for, wrongly, waits this long before the next attempt.
const LIVE_RETRY_DELAY: Duration = Duration::from_secs(4);
/// How long a packet waits for an adjacency that is usually up, before walkers get it.
const ADJACENCY_TIMEOUT: Duration = Duration::from_secs(20);
/// A walker leaves its copy only where the delay is this much lower. Less may be noise in the vectors.
const MIN_PROGRESS_S: u16 = 40;
/// Walkers who arrived up to about this long before a packet still get a copy.
const WALKER_LEAD_TIME: Duration = Duration::from_secs(30);
/// How many walkers whose habits predict nothing get a copy, per walker who leaves toward the target.
const GUESSES_PER_DEPARTURE: f32 = 6.0;
/// One in this many predictions of a walker's direction is assumed to be right.
const PREDICTIONS_PER_COPY: usize = 4;
/// Gossip crosses each gap at several kiosks, so it needs fewer copies.
const CONTROL_COPY_COUNT: u8 = 2;
const CONTROL_ADJACENCY_TIMEOUT: Duration = Duration::from_secs(40);
/// The most walkers who get a packet, per copy that is meant to reach a better kiosk.
const MAX_WALKERS_PER_COPY: usize = 8;
/// A phone drops a kiosk's copy after this long without reaching a better kiosk.
const MAX_CARRY_TIME: Duration = Duration::from_secs(900);
/// How long a kiosk keeps a packet for a phone, although walkers have taken it.
const RETENTION_TIME: Duration = Duration::from_secs(1500);
/// How long a packet with no direction waits for one before it is sprayed.
const SPRAY_DELAY: Duration = Duration::from_secs(10);
/// A spray makes this many copies divided by the number of packets in the store.
const SPRAY_COPY_BUDGET: usize = 2048;
/// A node relies on spraying if it has a kiosk, or as a kiosk a neighbour, less often than this.
const SPARSE_AVAILABILITY: f32 = 0.25;

impl Mesh {
    pub(super) fn take_custody(&mut self, now: Instant, mut packet: Packet) {
        let age_s = packet.held_since.map_or(0, |since| (now - since).as_secs() as u32);
        let tag =
            packet.custody.take().unwrap_or_else(|| CustodyTag::new(self.rng.random(), age_s));
        self.statistics.custody_count += 1;
        self.store.insert(now, StoredPacket::new(now, packet, tag));
        self.schedule_pass(now + PASS_DELAY);
    }

    pub(super) fn schedule_pass(&mut self, at: Instant) {
        if self.store.get_packet_count() > 0 {
            schedule_earliest(&mut self.pass_at, at);
        }
    }

    /// Routes the stored packets for `address` again.
    pub(super) fn release_custody(&mut self, now: Instant, address: Address) {
        if self.store.mark_released(address) {
            self.schedule_pass(now + RELEASE_DELAY);
        }
    }

    /// Moves each stored packet that can make progress.
    pub(super) fn run_custody_pass(&mut self, now: Instant) {
        let mut store = std::mem::replace(&mut self.store, CustodyStore::new(0));
        let max_copy_count = usize::from(self.config.options.max_spray_copy_count);
        let spray_count =
            (SPRAY_COPY_BUDGET / store.get_packet_count().max(1)).max(2).min(max_copy_count) as u8;
        let walkers = self.find_walkers(now);
        let mut pass = Pass::default();

        store.retain(now, |entry| {
            self.follow_destination(now, entry);
            match &self.role {
                _ if entry.is_released => pass.add_copy(now, None, entry).is_none(),
                _ if !self.config.options.relay => true,
                _ if entry.retained_delay_s.is_some() => now - entry.stored_at < RETENTION_TIME,
                Role::Phone(_) => self.advance_at_phone(now, entry, spray_count, &mut pass),
                Role::Kiosk(_) => {
                    self.advance_at_kiosk(now, entry, &walkers, spray_count, &mut pass)
                }
            }
        });

        self.store = store;
        self.pass_at = None;
        self.schedule_pass(now + if pass.is_incomplete { PASS_DELAY } else { IDLE_PASS_INTERVAL });
        for (link, packet) in pass.transfers {
            self.statistics.custody_transfer_count += 1;
            match link {
                Some(link) => self.enqueue_packet(link, None, packet),
                None => self.unrouted.push_back(packet),
            }
        }
    }

    /// Returns whether `entry` stays in the store.
    fn advance_at_kiosk(
        &self,
        now: Instant,
        entry: &mut StoredPacket,
        walkers: &[(Walker, LinkId)],
        spray_count: u8,
        pass: &mut Pass,
    ) -> bool {
        let Role::Kiosk(kiosk) = &self.role else { return true };
        let waited = now - entry.stored_at;
        let target = entry.packet.destination.kiosk.filter(|target| *target != self.id);
        if waited >= LIVE_RETRY_DELAY
            && target.is_some_and(|target| kiosk.backbone.get_distance(target).is_some())
        {
            return pass.add_copy(now, None, entry).is_none();
        }
        if self.is_sparse(now) && waited >= SPRAY_DELAY {
            self.spray_copies(now, entry, spray_count, pass);
        }
        let delay_s = target.and_then(|target| kiosk.delays.vector.get_delay_s(target));
        let Some((target, delay_s)) = target.zip(delay_s) else { return true };
        let get_delay_s = |neighbor| kiosk.delays.get_neighbor_delay_s(neighbor, target);
        let adjacent = kiosk
            .backbone
            .iter_adjacent()
            .filter_map(|(next, link)| Some((get_delay_s(next)?, next, link)));
        // The tag's delay falls with every handover, so stale vectors cannot make a packet circle.
        let limit_s =
            if waited < LIVE_RETRY_DELAY { delay_s.min(entry.tag.delay_s) } else { delay_s };
        if let Some((next_delay_s, next, link)) = adjacent.min().filter(|best| best.0 < limit_s) {
            entry.tag.delay_s = next_delay_s;
            let Some(packet) = pass.add_copy(now, Some(link), entry) else { return true };
            packet.detour.bridge = Some(Edge::new(self.id, next));
            return false;
        }
        let progress_s = delay_s.saturating_sub(MIN_PROGRESS_S).max(1);
        self.hand_to_walkers(now, entry, (target, progress_s), walkers, pass);
        if entry.is_finished && entry.tag.location_version.is_some() {
            (entry.is_finished, entry.retained_delay_s) = (false, Some(delay_s));
        }
        !entry.is_finished
    }

    /// Gives copies to walkers who may reach a kiosk with less than `progress_s` to `target`.
    fn hand_to_walkers(
        &self,
        now: Instant,
        entry: &mut StoredPacket,
        (target, progress_s): (KioskId, u16),
        walkers: &[(Walker, LinkId)],
        pass: &mut Pass,
    ) {
        let Role::Kiosk(kiosk) = &self.role else { return };
        let (waited, copy_count) = (now - entry.stored_at, self.config.options.custody_copy_count);
        if walkers.is_empty() || copy_count == 0 {
            return;
        }
        let exit = *pass
            .exits
            .entry(target)
            .or_insert_with(|| kiosk.delays.find_exit(now, target, progress_s));
        let timeout =
            if entry.packet.is_control { CONTROL_ADJACENCY_TIMEOUT } else { ADJACENCY_TIMEOUT };
        if exit.is_adjacency_expected && waited < timeout {
            return;
        }
        let is_progress = |kiosk_id| {
            kiosk
                .delays
                .get_neighbor_delay_s(kiosk_id, target)
                .is_some_and(|delay_s| delay_s < progress_s)
        };
        // Which walkers will leave toward the target is uncertain, but how often one does is known.
        let departure_count = (waited + WALKER_LEAD_TIME).as_secs_f32() / exit.departure_interval_s;
        for (walker, link) in walkers {
            let is_predicted = walker.predicted_kiosks.iter().copied().any(is_progress);
            // At a dead end, the only walkers who leave toward the target are those who came from there.
            let allowed_count = if is_progress(walker.origin) {
                departure_count - 1.0
            } else {
                departure_count * GUESSES_PER_DEPARTURE
            };
            if (is_predicted || (entry.recipients.len() as f32) < allowed_count)
                && !entry.recipients.contains(&walker.phone)
                && let Some(tag) = pass.add_carried_copy(now, (walker.phone, *link), entry)
            {
                (tag.delay_s, tag.copy_count) = (progress_s, 0);
                entry.predicted_count += usize::from(is_predicted);
            }
        }
        let copy_count =
            if entry.packet.is_control { copy_count.min(CONTROL_COPY_COUNT) } else { copy_count };
        let (given_count, expected_count) = (entry.recipients.len(), usize::from(copy_count));
        entry.is_finished = entry.predicted_count >= expected_count * PREDICTIONS_PER_COPY
            || given_count >= expected_count * MAX_WALKERS_PER_COPY
            || (entry.predicted_count >= expected_count && departure_count >= copy_count.into());
    }

    fn is_sparse(&self, now: Instant) -> bool {
        self.availability.get_share(now) < SPARSE_AVAILABILITY
    }

    /// Returns whether `entry` stays in the store.
    fn advance_at_phone(
        &self,
        now: Instant,
        entry: &mut StoredPacket,
        spray_count: u8,
        pass: &mut Pass,
    ) -> bool {
        let Role::Phone(phone) = &self.role else { return true };
        let waited = now - entry.stored_at;
        let is_sparse = self.is_sparse(now);
        let has_direction = entry.tag.delay_s != CustodyTag::NO_DELAY;
        // This phone's own address among the recipients records that a kiosk has had a copy.
        let is_handed_over = entry.recipients.contains(&self.config.address);
        if let Some(home) = phone.gradient.get_home().filter(|_| !is_handed_over) {
            let delays = phone.delays.as_ref().filter(|(kiosk, _)| *kiosk == home.offer.kiosk);
            let home_delay_s =
                delays.and_then(|(_, vector)| vector.get_delay_s(entry.packet.destination.kiosk?));
            if !has_direction || home_delay_s.is_some_and(|delay_s| delay_s < entry.tag.delay_s) {
                let Some(packet) = pass.add_copy(now, Some(home.link), entry) else { return true };
                packet.custody = packet.custody.map(|tag| CustodyTag {
                    delay_s: CustodyTag::NO_DELAY,
                    copy_count: 0,
                    ..tag
                });
                entry.recipients.push(self.config.address);
                return is_sparse && !has_direction;
            }
        }
        if (is_sparse || !has_direction) && waited >= SPRAY_DELAY || entry.tag.copy_count > 1 {
            self.spray_copies(
                now,
                entry,
                if is_sparse { spray_count } else { spray_count.min(2) },
                pass,
            );
        }
        !has_direction || is_sparse || waited < MAX_CARRY_TIME
    }

    /// Gives half of the packet's remaining copies to each neighbouring phone that has had none.
    fn spray_copies(
        &self,
        now: Instant,
        entry: &mut StoredPacket,
        initial_count: u8,
        pass: &mut Pass,
    ) {
        if entry.tag.copy_count == 0 && !entry.packet.is_control {
            entry.tag.copy_count = initial_count;
        }
        for neighbor in
            self.links.iter_radio_neighbors().filter(|neighbor| neighbor.kiosk.is_none())
        {
            let given_count = entry.tag.copy_count / 2;
            if given_count > 0
                && !entry.recipients.contains(&neighbor.address)
                && entry.packet.source.address != Some(neighbor.address)
                && let Some(tag) =
                    pass.add_carried_copy(now, (neighbor.address, neighbor.link), entry)
            {
                tag.copy_count = given_count;
                entry.tag.copy_count -= given_count;
            }
        }
    }
}
