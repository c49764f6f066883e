//! Gossip with channel peers.
//!
//! Over the internet, they push every change to each other. Over the radio, a node asks them only
//! for what its neighbors cannot know.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};

use crate::context::Shared;
use crate::graph::Graph;
use crate::sketch::Sketch;
use crate::units::Tick;
use crate::wire::{Message, Scope};
use crate::{PathEstimate, Radio};

/// How long changes accumulate before they are pushed.
const KIOSK_PUSH_DELAY: Duration = Duration::from_millis(700);
const PHONE_PUSH_DELAY: Duration = Duration::from_secs(2);
/// An imported report waits for this share of its age, up to the limit. Full tables drop old reports
/// and take them again from a peer without end, and each time the report counts as a change.
const AGE_PER_PUSH_DELAY: u32 = 4;
const MAX_PUSH_DELAY: Duration = Duration::from_secs(600);
/// The shortest time between two pushes to one phone, whose many copies dominate the total.
const PHONE_PUSH_INTERVAL: Duration = Duration::from_secs(8);
const MIN_PULL_INTERVAL: Duration = Duration::from_secs(4);
const MAX_PULL_INTERVAL: Duration = Duration::from_secs(3600);
/// The interval between pulls for a node that the backbone already serves.
const BACKGROUND_PULL_INTERVAL: Duration = Duration::from_secs(300);
/// How long after a boot the neighbors get to supply a backbone.
const BACKBONE_TIMEOUT: Duration = Duration::from_secs(45);

/// The progress of the exchange with one peer.
#[derive(Clone, Copy, Default)]
struct Cursor {
    /// When a table was last requested or received.
    exchanged_at: Option<Tick>,
    has_answered: bool,
    pushed_at: Option<Tick>,
    pushed_sketch_version: u16,
}

pub struct Gossip {
    peers: BTreeMap<Address, Cursor>,
    push_at: Option<Instant>,
    /// Whether the next push also goes over the radio, with only the shared channel.
    has_new_fees: bool,
    pull_at: Instant,
    pull_interval: Duration,
}

impl Gossip {
    pub fn new(shared: &mut Shared, now: Instant) -> Self {
        Self {
            peers: BTreeMap::new(),
            push_at: None,
            has_new_fees: false,
            pull_at: now + shared.add_jitter(2 * MIN_PULL_INTERVAL),
            pull_interval: MIN_PULL_INTERVAL,
        }
    }

    pub fn get_next_deadline(&self) -> Instant {
        self.push_at.map_or(self.pull_at, |push_at| push_at.min(self.pull_at))
    }

    pub fn get_size_bytes(&self) -> usize {
        self.peers.len() * size_of::<(Address, Cursor)>()
    }

    /// Sends `peer` the whole table at the next push, and asks for its table, which holds its fees.
    pub fn reset_peer(&mut self, shared: &mut Shared, now: Instant, peer: Address) {
        if shared.table.get_own_channels().contains_key(&peer) {
            let cursor = self.peers.entry(peer).or_default();
            *cursor = Cursor::default();
            self.schedule_push(shared, now);
            self.pull_interval = MIN_PULL_INTERVAL;
            self.pull_at = self.pull_at.min(now + shared.add_jitter(2 * MIN_PULL_INTERVAL));
        }
    }

    pub fn announce_fees(&mut self) {
        self.has_new_fees = true;
    }

    pub fn remove_peer(&mut self, shared: &Shared, now: Instant, peer: Address) {
        self.peers.remove(&peer);
        self.schedule_push(shared, now);
    }

    fn schedule_push(&mut self, shared: &Shared, now: Instant) {
        self.schedule_push_after(shared, now, Duration::ZERO);
    }

    /// Schedules a push after `delay` or the usual delay, whichever is longer, unless one is due earlier.
    fn schedule_push_after(&mut self, shared: &Shared, now: Instant, delay: Duration) {
        let is_kiosk = shared.config.kind == NodeKind::Kiosk;
        let push_at = now + delay.max(if is_kiosk { KIOSK_PUSH_DELAY } else { PHONE_PUSH_DELAY });
        self.push_at = Some(self.push_at.map_or(push_at, |earlier| earlier.min(push_at)));
    }

    pub fn handle_timeout(&mut self, shared: &mut Shared, now: Instant, radio: &dyn Radio) {
        if self.push_at.take_if(|push_at| *push_at <= now).is_some() {
            shared.table.publish_opened_channels(shared.get_tick(now), radio);
            self.push_changes(shared, now, radio);
        }
        if self.pull_at <= now {
            self.pull_from_peer(shared, now, radio);
        }
    }

    fn push_changes(&mut self, shared: &mut Shared, now: Instant, radio: &dyn Radio) {
        let tick = shared.get_tick(now);
        let sketch = *shared.table.get_sketch();
        let sketch_version = sketch.get_version();
        let has_new_fees = std::mem::take(&mut self.has_new_fees);
        // Peers that are equally up to date get the same bytes.
        let mut previous: Option<((Tick, bool), Option<Message>)> = None;
        for (&peer, cursor) in &mut self.peers {
            let estimate = radio.estimate_path(peer);
            if estimate != PathEstimate::Internet {
                let graph = shared.table.get_graph();
                if has_new_fees
                    && estimate.may_be_live()
                    && let Some((edge, _)) = graph.find_edge(shared.config.address, peer)
                {
                    let channel = shared.encode_graph(&graph.select_edges([edge]), now);
                    shared.send_message(peer, &Message::TableUpdate(channel));
                }
                continue;
            }
            if std::mem::replace(&mut cursor.pushed_sketch_version, sketch_version)
                != sketch_version
            {
                shared.send_message(peer, &Message::Sketch(sketch));
            }
            let is_phone = !shared.table.is_kiosk_peer(peer);
            if is_phone && cursor.pushed_at.is_some_and(|at| at.get_age(tick) < PHONE_PUSH_INTERVAL)
            {
                self.push_at = Some(now + KIOSK_PUSH_DELAY);
                continue;
            }
            let key = (cursor.pushed_at.unwrap_or(Tick::MIN), is_phone);
            previous.take_if(|(previous_key, _)| *previous_key != key);
            let (_, message) = previous.get_or_insert_with(|| {
                let changes = shared.table.export_edges(peer, Scope::Full, key.0);
                let has_changes = changes.get_edge_count() > 0;
                (key, has_changes.then(|| Message::TableUpdate(shared.encode_graph(&changes, now))))
            });
            if let Some(message) = message {
                cursor.pushed_at = Some(tick);
                shared.send_message(peer, message);
            }
        }
    }

    /// Pulls from the channel peer that was asked longest ago.
    fn pull_from_peer(&mut self, shared: &mut Shared, now: Instant, radio: &dyn Radio) {
        let table = &shared.table;
        let is_sufficient = table.is_sufficient();
        let needs_full_table = !is_sufficient && now - shared.created_at > BACKBONE_TIMEOUT;
        // The neighbors serve a node with a kiosk channel first, at a tenth of the radio time.
        let is_due = needs_full_table
            || self.pull_interval >= BACKGROUND_PULL_INTERVAL
            || !self.peers.keys().any(|&peer| table.is_kiosk_peer(peer));
        let next_peer = (self.peers.iter_mut())
            .filter(|(_, cursor)| !is_sufficient || !cursor.has_answered)
            .map(|(peer, cursor)| (*peer, radio.estimate_path(*peer), cursor))
            .filter(|(_, estimate, _)| estimate.is_direct() || (is_due && estimate.may_be_live()))
            .min_by_key(|(peer, _, cursor)| (cursor.exchanged_at, !table.is_kiosk_peer(*peer)));
        if let Some((peer, estimate, cursor)) = next_peer {
            cursor.exchanged_at = Some(shared.get_tick(now));
            let scope = if needs_full_table || estimate.is_direct() {
                Scope::Full
            } else {
                Scope::Vicinity
            };
            shared.send_message(peer, &Message::TableRequest { scope, max_age_seconds: None });
        }
        let has_new_peer = self.peers.values().any(|cursor| !cursor.has_answered);
        let limit = if has_new_peer { BACKGROUND_PULL_INTERVAL } else { MAX_PULL_INTERVAL };
        self.pull_interval = self.pull_interval.mul_f64(1.5).min(limit);
        self.pull_at = now + shared.add_jitter(self.pull_interval);
    }

    /// Merges the sketch of a channel peer, and passes a change on.
    pub fn handle_sketch(&mut self, shared: &mut Shared, now: Instant, sketch: &Sketch) {
        if shared.table.merge_sketch(sketch) {
            self.schedule_push(shared, now);
        }
    }

    /// Imports a table from `source`, if that is a channel peer, and returns whether it is.
    pub fn handle_table(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        source: Address,
        graph: &Graph,
    ) -> bool {
        let tick = shared.get_tick(now);
        let Some(cursor) = self.peers.get_mut(&source) else { return false };
        (cursor.exchanged_at, cursor.has_answered) = (Some(tick), true);
        let previous_count = shared.table.get_foreign_edge_count();
        if let Some(age) = shared.table.import_edges(source, graph, tick) {
            self.schedule_push_after(shared, now, MAX_PUSH_DELAY.min(age / AGE_PER_PUSH_DELAY));
        }
        if shared.table.get_foreign_edge_count() > previous_count && !shared.table.is_sufficient() {
            self.pull_interval = MIN_PULL_INTERVAL.max(self.pull_interval / 2);
        }
        true
    }
}
