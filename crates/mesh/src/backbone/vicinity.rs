//! Vicinity records: a kiosk's current edges, flooded at once but only to nearby kiosks.
//!
//! A bridge of phones often ends before a town-wide record could spread. Distant kiosks need only
//! the direction, so the exact state is sent to those that have to choose the crossing.

use std::time::Duration;

use meshpay_base::{Instant, Rate};

use super::adjacency::{Adjacency, LINK_COST, LONG_OUTAGE};
use super::flooding::has_edge;
use super::{Backbone, Outgoing, URGENT_RECOMPUTATION_DELAY_PER_KIOSK};
use crate::Priority;
use crate::id::KioskId;
use crate::wire::control::{Control, VicinityRecord};
use crate::wire::signed::UNSIGNED;

/// The adjacencies that a vicinity record crosses.
const VICINITY_HOP_COUNT: u8 = 5;
const VICINITY_RECORD_LIFETIME: Duration = Duration::from_secs(60);
const VICINITY_RECORD_RATE: Rate =
    Rate { token_interval: Duration::from_secs(2), burst_token_count: 5 };
/// After this many recomputations in a row, vicinity records share one per
/// [`URGENT_RECOMPUTATION_DELAY_PER_KIOSK`]. Each also retries every waiting packet and bundle.
const RECOMPUTATION_BURST_COUNT: u32 = 8;
/// An outage or a new link is not reported if the detour around it costs at most this much.
const MAX_UNREPORTED_DETOUR_COST: u16 = 4 * LINK_COST as u16;

impl Backbone {
    /// Stores and repeats a vicinity record from `sender`. Returns whether it is new.
    pub fn handle_vicinity_record(
        &mut self,
        now: Instant,
        sender: KioskId,
        record: &VicinityRecord,
        output: &mut Vec<Outgoing>,
    ) -> bool {
        if record.kiosk == self.kiosk
            || !self.map.accept_vicinity_record(now, record)
            || !self.store_vicinity_record(now, record)
        {
            return false;
        }
        self.tree_stale_since.get_or_insert(now);
        let rate = Rate {
            token_interval: URGENT_RECOMPUTATION_DELAY_PER_KIOSK
                * self.map.get_entry_count() as u32,
            burst_token_count: RECOMPUTATION_BURST_COUNT,
        };
        let due_at = now.max(self.recomputation_bucket.get_ready_time(rate));
        if self.recomputation_at.is_none_or(|at| at > due_at) {
            self.recomputation_at = Some(due_at);
            self.recomputation_bucket.consume(now, rate, 1);
        }
        if let Some(hop_limit) = record.hop_limit.min(VICINITY_HOP_COUNT).checked_sub(1) {
            // The originator and the sender have sent the record to their own neighbors.
            let sender_edges = self.map.get_origin(sender).map_or(&[][..], |it| &it.record.edges);
            let sender_links = sender_edges.iter().filter(|edge| edge.1 == LINK_COST);
            let covered = record.edges.iter().chain(sender_links);
            let has_record = |kiosk| kiosk == sender || covered.clone().any(|edge| edge.0 == kiosk);
            let repeated = VicinityRecord { hop_limit, ..record.clone() };
            self.send_vicinity_record(&repeated, has_record, output);
        }
        true
    }

    /// Originates a vicinity record if nearby kiosks lack an edge of this one, or hold a dead edge,
    /// that has no short detour.
    pub(super) fn originate_vicinity_record(&mut self, now: Instant, output: &mut Vec<Outgoing>) {
        let advertised: Vec<_> = self.map.iter_own_vicinity_edges().collect();
        let has_short_detour = |adjacency: &Adjacency| {
            !adjacency.is_bridge()
                && self
                    .get_distance(adjacency.kiosk)
                    .is_some_and(|cost| cost <= MAX_UNREPORTED_DETOUR_COST)
        };
        let is_deferred = |adjacency: &Adjacency| {
            self.is_outage_deferred(now, adjacency)
                && adjacency.get_withdrawal_time(LONG_OUTAGE) > Some(now)
        };
        let edges = self.adjacencies.select_edges(|adjacency| {
            has_edge(&advertised, adjacency.kiosk)
                && (is_deferred(adjacency) || has_short_detour(adjacency))
        });
        let is_unchanged = edges.iter().map(|it| it.0).eq(advertised.iter().map(|it| it.0));
        if is_unchanged
            || !self.is_settled(now)
            || self.is_minor_change(
                &advertised,
                &edges,
                MAX_UNREPORTED_DETOUR_COST - u16::from(LINK_COST),
            )
        {
            return;
        }
        if !self.vicinity_bucket.try_consume(now, VICINITY_RECORD_RATE, 1) {
            return self
                .schedule_recomputation(self.vicinity_bucket.get_ready_time(VICINITY_RECORD_RATE));
        }
        self.vicinity_sequence = self.vicinity_sequence.wrapping_add(1);
        let record = VicinityRecord {
            kiosk: self.kiosk,
            // Other kiosks accept it only with the boot number of the record that they hold.
            boot: self.map.get_origin(self.kiosk).map_or(self.boot, |own| own.record.boot),
            sequence: self.vicinity_sequence,
            base_sequence: self.sequence,
            hop_limit: VICINITY_HOP_COUNT - 1,
            edges,
            signature: UNSIGNED,
        }
        .sign(&self.config.identity);
        self.store_vicinity_record(now, &record);
        self.send_vicinity_record(&record, |_| false, output);
    }

    fn store_vicinity_record(&mut self, now: Instant, record: &VicinityRecord) -> bool {
        self.map.insert_vicinity_record(now, record, now + VICINITY_RECORD_LIFETIME)
    }

    /// Appends `record` for each adjacent kiosk to `output`, unless that kiosk `has_record`.
    fn send_vicinity_record(
        &self,
        record: &VicinityRecord,
        has_record: impl Fn(KioskId) -> bool,
        output: &mut Vec<Outgoing>,
    ) {
        for (kiosk, _) in self.adjacencies.select_edges(|_| false) {
            if kiosk != record.kiosk && !has_record(kiosk) {
                output.push((kiosk, Priority::Discovery, Control::Vicinity(record.clone())));
            }
        }
    }
}
