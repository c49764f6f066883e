//! The exchange between two neighbors: ages, inventory, request, bundles, purges.

use std::cmp::Reverse;
use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId};

use super::ages::LINK_AGE_S;
use super::bundle::PhoneLocation;
use super::clock::{Seconds, UNKNOWN_AGE_S, to_seconds};
use super::quota::limit_budget_share;
use super::session::{Session, select_ids, set_bit};
use super::{Record, Replicator};
use crate::CONGESTED_QUEUE_DELAY;
use crate::link::{Flow, LinkTable, Neighbor};
use crate::timer::schedule_earliest;
use crate::wire::control::LinkMessage;
use crate::wire::dtn::{AgeReport, DeltaList, DtnMessage, LandmarkId};

/// Lets the inputs of one instant share a flush.
pub(super) const URGENT_DELAY: Duration = Duration::from_millis(1);
/// How long after a new link or route the store is scanned. The neighbor's report arrives meanwhile.
pub(super) const SCAN_DELAY: Duration = Duration::from_millis(150);
/// The interval of age updates on the links that stay up.
const UPDATE_INTERVAL: Duration = Duration::from_secs(4);
/// In a crowd they are this many batch delays apart, and purges without an inventory that many.
const BATCHES_PER_UPDATE: u32 = 20;
const BATCHES_PER_PURGE: u32 = 6;
/// A scan follows an update by this many.
const BATCHES_PER_SCAN: u32 = 40;
/// How long a request to one neighbor defers those to others. After that it defers none.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const REQUEST_MEMORY: Duration = Duration::from_secs(10);
const MAX_REQUESTED_COUNT: usize = 4096;
/// What a frame and its acknowledgement cost besides their content.
const FRAME_COST_BYTES: usize = 50;

impl Replicator {
    /// Starts the exchange with `neighbor`, whose radio link has become usable. One that is
    /// not `is_new` has only stalled, and gets no second age table.
    pub fn open_session(
        &mut self,
        now: Instant,
        links: &mut LinkTable,
        Neighbor { link, address, kiosk, is_leaf, .. }: Neighbor,
        is_new: bool,
    ) {
        self.close_session(now, link);
        let is_kiosk = kiosk.is_some();
        self.observe_neighbor(now, address, is_kiosk);
        let used_bits = self.sessions.iter().fold(0, |bits, session| bits | session.bit);
        if used_bits | self.closed_bits == u64::MAX {
            self.store.wake_all(std::mem::take(&mut self.closed_bits));
        }
        // Beyond 64 neighbors, one gets only live packets.
        let Some(bit) = 1u64.checked_shl((used_bits | self.closed_bits).trailing_ones()) else {
            return;
        };
        let mut session = Session::new(link, address, is_kiosk, bit, !is_new);
        session.is_leaf = is_leaf;
        self.sessions.push(session);
        // One end sends its table and the other the differences. The other begins at its next update.
        if self.address < address {
            self.send_tables(now, links, Some(link));
        }
        self.schedule_scan(now + SCAN_DELAY);
    }

    pub fn close_session(&mut self, now: Instant, link: LinkId) {
        if let Some(index) = self.sessions.iter().position(|session| session.link == link) {
            let session = self.sessions.swap_remove(index);
            self.closed_bits |= session.bit;
            self.observe_neighbor(now, session.neighbor, session.is_kiosk);
        }
    }

    pub fn handle_message(
        &mut self,
        now: Instant,
        links: &mut LinkTable,
        link: LinkId,
        message: DtnMessage,
    ) {
        match message {
            DtnMessage::Ages(report) => self.handle_ages(now, links, link, &report),
            DtnMessage::Inventory { sequence, digests } => {
                self.answer_inventory(now, links, link, sequence, &digests)
            }
            DtnMessage::Request { sequence, requested_bits, deferred_bits } => {
                self.handle_request(now, link, sequence, &requested_bits, &deferred_bits)
            }
            DtnMessage::Purge(tokens) => {
                tokens.into_iter().for_each(|token| self.purge(now, token, Some(link)))
            }
        }
    }

    pub fn handle_timeout(&mut self, now: Instant, links: &mut LinkTable) {
        if self.update_at.take_if(|at| *at <= now).is_some() {
            self.send_tables(now, links, None);
            self.send_update(now, links);
            let has_demand = self.demand.is_present(now);
            self.update_at = has_demand
                .then(|| now + UPDATE_INTERVAL.max(BATCHES_PER_UPDATE * self.get_batch_delay()));
        }
        let is_scan_due = self.scan_at.take_if(|at| *at <= now).is_some();
        if self.flush_at.take_if(|at| *at <= now).is_some() || is_scan_due {
            let is_congested = links.queue_delay.get(now) >= CONGESTED_QUEUE_DELAY;
            self.select_offers(now, is_scan_due, is_congested);
            self.flush_sessions(now, links);
            for index in 0..self.sessions.len() {
                if !self.sessions[index].requested_ids.is_empty() {
                    self.send_requested(now, links, self.sessions[index].link);
                }
            }
        }
    }

    /// Queues requested bundles on `link` while it has room.
    pub fn send_requested(&mut self, now: Instant, links: &mut LinkTable, link: LinkId) {
        let is_due = |session: &Session| session.link == link && !session.requested_ids.is_empty();
        let Some(index) = self.sessions.iter().position(is_due) else { return };
        let needs_acks = self.needs_acks(now, links);
        let session = &mut self.sessions[index];
        while let Some(&id) = session.requested_ids.last()
            && links.is_idle(
                now,
                link,
                self.store.get_mut(id).is_some_and(|it| it.excess_level > 0),
            )
        {
            if let Some(bundle) = session.requested_ids.pop().and_then(|id| self.store.get_mut(id))
            {
                let is_exempt = bundle.is_origin || bundle.destination == session.neighbor;
                if !is_exempt
                    && limit_budget_share(bundle, self.budget.get_bundle_share(now)) <= 0.0
                {
                    bundle.offered_bits &= !session.bit;
                    continue;
                }
                bundle.is_copied = true;
                let mut packet = bundle.copy_packet(to_seconds(now), false);
                if let Some(tag) = &mut packet.bundle
                    && Some(link) == self.attachment.uplink
                {
                    tag.is_at_kiosk &= !std::mem::take(&mut bundle.is_handed_up);
                }
                packet.is_deferrable = !needs_acks
                    && bundle.destination != session.neighbor
                    && !bundle.is_urgent(to_seconds(now));
                self.budget.spend_on_bundle(now, packet.get_size_bytes());
                self.transfer_count += 1;
                links.send_packet(now, link, Flow::Stored, packet);
            }
        }
        if !session.requested_ids.is_empty() {
            schedule_earliest(&mut self.flush_at, now + REQUEST_TIMEOUT);
        }
    }

    /// Whether each message of the exchange asks for an acknowledgement. Where bundles are common, a later
    /// frame soon shows a loss, and other holders offer the same bundles.
    fn needs_acks(&self, now: Instant, links: &LinkTable) -> bool {
        !self.demand.is_steady(now) || links.has_lossy_radio()
    }

    /// Records that `neighbor` is one link away. Only a phone has a location at another kiosk.
    fn observe_neighbor(&mut self, now: Instant, neighbor: Address, is_kiosk: bool) {
        let (hub, now_s) = (LandmarkId::from_phone(neighbor), to_seconds(now));
        if self.ages.get_age_s(now_s, hub) < UNKNOWN_AGE_S {
            self.ages.observe(now_s, hub, LINK_AGE_S);
        }
        let kiosk = if is_kiosk { Some(neighbor.into()) } else { self.ages.get_nearest_kiosk() };
        if let Some(kiosk) = kiosk {
            self.record_location(now, neighbor, PhoneLocation { kiosk, seen_at: now_s });
        }
    }

    fn observe_self(&mut self, now: Seconds) {
        if let Some(landmark) = self.landmark {
            self.ages.observe(now, landmark, 0);
        }
    }

    /// Sends the whole age table on `link`, or on all links, unless it has been exchanged there.
    fn send_tables(&mut self, now: Instant, links: &mut LinkTable, link: Option<LinkId>) {
        for index in 0..self.sessions.len() {
            let session = &mut self.sessions[index];
            if self.may_relay
                && !session.has_ages
                && link.is_none_or(|link| link == session.link)
                && self.budget.has_report_credit(now, self.attachment.kiosk_count)
            {
                session.has_ages = true;
                let link = session.link;
                self.observe_self(to_seconds(now));
                self.send_ages(now, links, link, self.ages.build_complete(to_seconds(now)));
            }
        }
    }

    fn send_update(&mut self, now: Instant, links: &mut LinkTable) {
        if self.sessions.is_empty()
            || !self.budget.has_report_credit(now, self.attachment.kiosk_count)
        {
            return;
        }
        self.observe_self(to_seconds(now));
        let Some(report) = self.ages.build_update(to_seconds(now)) else { return };
        for index in 0..self.sessions.len() {
            self.send_ages(now, links, self.sessions[index].link, report.clone());
        }
    }

    fn send_ages(&mut self, now: Instant, links: &mut LinkTable, link: LinkId, report: AgeReport) {
        self.budget.spend_on_reports(
            now,
            self.attachment.kiosk_count,
            FRAME_COST_BYTES + 3 * report.ages.len(),
        );
        send_message(links, link, DtnMessage::Ages(report), self.needs_acks(now, links));
    }

    fn handle_ages(
        &mut self,
        now: Instant,
        links: &mut LinkTable,
        link: LinkId,
        report: &AgeReport,
    ) {
        let now_s = to_seconds(now);
        let session = self.sessions.iter_mut().find(|session| session.link == link);
        if report.is_complete
            && session.is_some_and(|session| !std::mem::replace(&mut session.has_ages, true))
        {
            self.observe_self(now_s);
            let answer = self.ages.build_answer(now_s, report);
            if answer.ages.len() > 0 {
                self.send_ages(now, links, link, answer);
            }
        }
        if self.ages.merge(now_s, report) {
            let delay = if report.is_complete {
                SCAN_DELAY
            } else {
                BATCHES_PER_SCAN * self.get_batch_delay()
            };
            self.schedule_scan(now + delay);
        }
    }

    fn answer_inventory(
        &mut self,
        now: Instant,
        links: &mut LinkTable,
        link: LinkId,
        sequence: u16,
        digests: &DeltaList,
    ) {
        let (mut requested_bits, mut deferred_bits, mut tokens) = Default::default();
        self.requested_at.retain(|_, at| now - *at < REQUEST_MEMORY);
        let session = self.sessions.iter().find(|session| session.link == link);
        let session_bit = session.map_or(0, |session| session.bit);
        // Separate loops let the processor overlap the cache misses of each.
        let records = self.store.find_listed(digests, sequence);
        for (_, record) in &records {
            if let Some(Record::Held(index)) = record {
                self.store.get_held_mut(*index).offered_bits |= session_bit;
            }
        }
        for (index, (prefix, record)) in records.into_iter().enumerate() {
            match record {
                Some(Record::Purged(token)) => Vec::push(&mut tokens, token),
                Some(Record::Held(_) | Record::Delivered(_) | Record::Evicted(_)) => {}
                None => match self.requested_at.get(&prefix) {
                    Some(&at) if now - at < REQUEST_TIMEOUT => set_bit(&mut deferred_bits, index),
                    earlier => {
                        if earlier.is_none() && self.requested_at.len() < MAX_REQUESTED_COUNT {
                            self.requested_at.insert(prefix, now);
                        }
                        set_bit(&mut requested_bits, index);
                    }
                },
            }
        }
        if !requested_bits.is_empty() || !deferred_bits.is_empty() {
            let request = DtnMessage::Request { sequence, requested_bits, deferred_bits };
            // The requested bundles carry the acknowledgement.
            send_message(links, link, request, true);
        }
        if !tokens.is_empty() {
            send_message(links, link, DtnMessage::Purge(tokens), self.needs_acks(now, links));
        }
    }

    fn handle_request(
        &mut self,
        now: Instant,
        link: LinkId,
        sequence: u16,
        requested_bits: &[u8],
        deferred_bits: &[u8],
    ) {
        let Some(session) = self.sessions.iter_mut().find(|session| session.link == link) else {
            return;
        };
        let Some(ids) = session.take_inventory(sequence) else { return };
        session.requested_ids.extend(select_ids(&ids, requested_bits));
        // A contact may end at any time: first what it delivers, then what ends a lock, the newest first.
        session.requested_ids.sort_by_cached_key(|id| {
            self.store.get_mut(*id).map(|bundle| {
                let is_delivery = bundle.destination == session.neighbor;
                (
                    is_delivery,
                    Reverse(bundle.excess_level),
                    Reverse(bundle.priority),
                    bundle.created_at,
                )
            })
        });
        for id in select_ids(&ids, deferred_bits) {
            if let Some(bundle) = self.store.get_mut(id) {
                bundle.offered_bits &= !session.bit;
                self.new_ids.push(id);
                schedule_earliest(&mut self.flush_at, now + REQUEST_TIMEOUT);
            }
        }
    }

    /// Sends the inventories and purges that are due.
    fn flush_sessions(&mut self, now: Instant, links: &mut LinkTable) {
        let (batch_delay, needs_acks) = (self.get_batch_delay(), self.needs_acks(now, links));
        for session in &mut self.sessions {
            let has_inventory = !session.unlisted_ids.is_empty();
            if !has_inventory && session.unsent_tokens.is_empty() {
                continue;
            }
            let interval =
                if has_inventory { batch_delay } else { BATCHES_PER_PURGE * batch_delay };
            let mut due_at = session.flushed_at.map_or(now, |at| at + interval);
            if due_at <= now && !links.is_idle(now, session.link, false) {
                due_at = now + batch_delay;
            }
            if due_at > now && !std::mem::take(&mut session.is_urgent) {
                schedule_earliest(&mut self.flush_at, due_at);
                session.has_waited = true;
                continue;
            }
            (session.flushed_at, session.is_urgent) = (Some(now), false);
            if !session.unsent_tokens.is_empty() {
                let tokens = std::mem::take(&mut session.unsent_tokens);
                send_message(links, session.link, DtnMessage::Purge(tokens), needs_acks);
            }
            if std::mem::take(&mut session.has_waited) {
                let is_held = |id| matches!(self.store.get_record(id), Some(Record::Held(_)));
                session.unlisted_ids.retain(|id| is_held(*id));
            }
            if !session.unlisted_ids.is_empty() {
                self.inventory_sequence = self.inventory_sequence.wrapping_add(1);
                let needs_ack = std::mem::take(&mut session.needs_ack) || needs_acks;
                let inventory = session.build_inventory(self.inventory_sequence);
                send_message(links, session.link, inventory, needs_ack);
            }
        }
    }
}

fn send_message(links: &mut LinkTable, link: LinkId, message: DtnMessage, needs_ack: bool) {
    links.queue_message(link, &LinkMessage::Dtn(message), needs_ack);
}
