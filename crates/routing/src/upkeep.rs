//! Keeps the table filled and current.
//!
//! Over the internet, channel peers push every change to each other. Over the radio a message to a
//! channel peer crosses many links, so nodes pull backbone changes from their radio neighbours and
//! ask their channel peers only for what the neighbours cannot know.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};

use crate::bridges::Anchor;
use crate::context::Shared;
use crate::graph::Graph;
use crate::units::Tick;
use crate::wire::{Message, Scope};
use crate::{Output, PathEstimate, Radio};

/// How long changes accumulate before they are pushed.
const KIOSK_PUSH_DELAY: Duration = Duration::from_millis(500);
const PHONE_PUSH_DELAY: Duration = Duration::from_secs(2);
/// The shortest time between two pushes to one phone, whose many copies dominate the total.
const PHONE_PUSH_INTERVAL: Duration = Duration::from_secs(4);
/// The interval at which a kiosk measures its channels and pulls from the kiosks around it.
const KIOSK_PULL_INTERVAL: Duration = Duration::from_secs(12);
/// The interval at which a phone looks at its neighbours.
const PHONE_CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// Covers the time that a change needs to spread from the last neighbour to the current one.
const NEIGHBOUR_CHANGE_SLACK_SECONDS: u32 = 20;
const MIN_PEER_PULL_INTERVAL: Duration = Duration::from_secs(4);
const MAX_PEER_PULL_INTERVAL: Duration = Duration::from_secs(3600);
/// The interval between pulls from channel peers for a node that the backbone already serves.
const BACKGROUND_PULL_INTERVAL: Duration = Duration::from_secs(300);
/// A table with this many backbone edges needs only the vicinity of distant channel peers.
const SUFFICIENT_BACKBONE_EDGE_COUNT: usize = 8;
const MAX_NEIGHBOUR_COUNT: usize = 8;

/// The progress of the exchange with one other node.
#[derive(Clone, Copy, Default)]
struct Cursor {
    /// When the unanswered request was sent.
    requested_at: Option<Tick>,
    /// When the last answered request was sent, or the last push arrived.
    pulled_at: Option<Tick>,
    pushed_at: Option<Tick>,
}

pub struct Upkeep {
    peers: BTreeMap<Address, Cursor>,
    neighbours: BTreeMap<Address, Cursor>,
    /// When the last answered request to any neighbour was sent.
    backbone_pulled_at: Option<Tick>,
    anchor: Anchor,
    push_at: Option<Instant>,
    neighbour_pull_at: Instant,
    peer_pull_at: Instant,
    peer_pull_interval: Duration,
}

impl Upkeep {
    pub fn new(shared: &mut Shared, now: Instant) -> Self {
        Self {
            peers: BTreeMap::new(),
            neighbours: BTreeMap::new(),
            backbone_pulled_at: None,
            anchor: Anchor::default(),
            push_at: None,
            neighbour_pull_at: now + shared.add_jitter(MIN_PEER_PULL_INTERVAL),
            peer_pull_at: now + shared.add_jitter(2 * MIN_PEER_PULL_INTERVAL),
            peer_pull_interval: MIN_PEER_PULL_INTERVAL,
        }
    }

    pub fn get_next_deadline(&self) -> Instant {
        self.push_at.into_iter().fold(self.neighbour_pull_at.min(self.peer_pull_at), Instant::min)
    }

    pub fn get_size_bytes(&self) -> usize {
        (self.peers.len() + self.neighbours.len()) * size_of::<(Address, Cursor)>()
    }

    /// Sends `peer` the whole table at the next push.
    pub fn reset_peer(&mut self, shared: &Shared, now: Instant, peer: Address) {
        if shared.table.get_own_channels().contains_key(&peer) {
            self.peers.entry(peer).or_default().pushed_at = None;
            self.schedule_push(shared, now);
        }
    }

    pub fn remove_peer(&mut self, shared: &Shared, now: Instant, peer: Address) {
        self.peers.remove(&peer);
        self.schedule_push(shared, now);
    }

    fn schedule_push(&mut self, shared: &Shared, now: Instant) {
        let is_kiosk = shared.config.kind == NodeKind::Kiosk;
        self.push_at
            .get_or_insert(now + if is_kiosk { KIOSK_PUSH_DELAY } else { PHONE_PUSH_DELAY });
    }

    pub fn handle_timeout(&mut self, shared: &mut Shared, now: Instant, radio: &dyn Radio) {
        if self.get_next_deadline() > now {
            return;
        }
        shared.table.publish_own_channels(shared.get_tick(now), radio);
        if self.push_at.take_if(|push_at| *push_at <= now).is_some() {
            self.push_changes(shared, now, radio);
        }
        if self.neighbour_pull_at <= now {
            self.pull_from_neighbours(shared, now, radio);
        }
        if self.peer_pull_at <= now {
            self.pull_from_peer(shared, now, radio);
        }
    }

    fn push_changes(&mut self, shared: &mut Shared, now: Instant, radio: &dyn Radio) {
        let tick = shared.get_tick(now);
        for (&peer, cursor) in &mut self.peers {
            if radio.estimate_path(peer) != PathEstimate::Internet {
                continue;
            }
            let channel = shared.table.get_own_channels().get(&peer);
            let is_phone = channel.is_some_and(|channel| channel.peer_kind == NodeKind::Phone);
            if is_phone && cursor.pushed_at.is_some_and(|at| at.get_age(tick) < PHONE_PUSH_INTERVAL)
            {
                self.push_at = Some(now + KIOSK_PUSH_DELAY);
                continue;
            }
            let since = cursor.pushed_at.unwrap_or(Tick::MIN);
            let changes = shared.table.export_edges(peer, Scope::Full, since);
            if changes.get_edge_count() > 0 {
                cursor.pushed_at = Some(tick);
                shared
                    .send_message(peer, &Message::TableUpdate(shared.encode_graph(&changes, now)));
            }
        }
    }

    /// A kiosk pulls from every kiosk around it, and a phone from the nearest one.
    fn pull_from_neighbours(&mut self, shared: &mut Shared, now: Instant, radio: &dyn Radio) {
        let tick = shared.get_tick(now);
        let is_kiosk = shared.config.kind == NodeKind::Kiosk;
        let mut sources = radio.get_neighbours();
        if !is_kiosk {
            self.report_position(shared, now, &sources, radio);
        }
        let has_kiosk = sources.iter().any(|&(_, kind)| kind == NodeKind::Kiosk);
        let is_due = self.backbone_pulled_at.is_none_or(|pulled_at| {
            pulled_at.get_age(tick).as_secs() >= shared.config.options.phone_refresh_seconds
        });
        if has_kiosk && (is_kiosk || is_due) {
            sources.retain(|&(_, kind)| kind == NodeKind::Kiosk);
            sources.truncate(if is_kiosk { MAX_NEIGHBOUR_COUNT } else { 1 });
        } else {
            // Phones pass changes to kiosks that hear no other kiosk, and to empty tables.
            let needs_phone = is_due && (is_kiosk || !has_backbone(shared.table.get_graph()));
            sources.truncate(usize::from(needs_phone));
        }
        if !shared.config.options.refresh_from_neighbours {
            sources.clear();
        }
        let previous = std::mem::take(&mut self.neighbours);
        let fallback =
            self.backbone_pulled_at.map(|at| at.subtract_seconds(NEIGHBOUR_CHANGE_SLACK_SECONDS));
        for (source, _) in sources {
            let mut cursor = previous.get(&source).copied().unwrap_or_default();
            cursor.pulled_at = cursor.pulled_at.or(fallback);
            let scope = if is_kiosk { Scope::Neighbourhood } else { Scope::Backbone };
            request_table(shared, source, &mut cursor, scope, tick);
            self.neighbours.insert(source, cursor);
        }
        let interval = if is_kiosk { KIOSK_PULL_INTERVAL } else { PHONE_CHECK_INTERVAL };
        self.neighbour_pull_at = now + shared.add_jitter(interval);
    }

    fn report_position(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        neighbours: &[(Address, NodeKind)],
        radio: &dyn Radio,
    ) {
        let Some(kiosk) = self.anchor.poll_report(now, neighbours) else { return };
        shared.outputs.push_back(Output::AnnounceLocation);
        if let Some(report) = shared.table.create_report(shared.get_tick(now), radio) {
            shared.send_message(kiosk, &Message::Report(shared.encode_graph(&report, now)));
        }
    }

    /// Pulls from the channel peer that was asked longest ago.
    fn pull_from_peer(&mut self, shared: &mut Shared, now: Instant, radio: &dyn Radio) {
        let tick = shared.get_tick(now);
        let channels = shared.table.get_own_channels();
        let is_kiosk_peer =
            |peer: &Address| channels.get(peer).is_some_and(|own| own.peer_kind == NodeKind::Kiosk);
        let has_kiosk_peer = self.peers.keys().any(is_kiosk_peer);
        let has_backbone = has_backbone(shared.table.get_graph());
        let next_peer = (self.peers.iter_mut())
            .filter(|(_, cursor)| !has_backbone || cursor.pulled_at.is_none())
            .map(|(peer, cursor)| (*peer, radio.estimate_path(*peer), cursor))
            .filter(|(_, estimate, _)| *estimate != PathEstimate::Unreachable)
            .min_by_key(|(peer, _, cursor)| {
                (cursor.requested_at.max(cursor.pulled_at), !is_kiosk_peer(peer))
            });
        // The neighbours serve a node with a kiosk channel first, at a tenth of the radio time.
        let is_urgent = !has_kiosk_peer || (!has_backbone && tick.is_after_seconds(45));
        if let Some((peer, estimate, cursor)) = next_peer
            && (is_urgent
                || estimate.is_direct()
                || self.peer_pull_interval >= BACKGROUND_PULL_INTERVAL)
        {
            let is_full = estimate.is_direct() || (!has_backbone && tick.is_after_seconds(45));
            request_table(
                shared,
                peer,
                cursor,
                if is_full { Scope::Full } else { Scope::Vicinity },
                tick,
            );
        }
        let has_new_peer = self.peers.values().any(|cursor| cursor.pulled_at.is_none());
        let limit = if has_new_peer { BACKGROUND_PULL_INTERVAL } else { MAX_PEER_PULL_INTERVAL };
        self.peer_pull_interval = self.peer_pull_interval.mul_f64(1.5).min(limit);
        self.peer_pull_at = now + shared.add_jitter(self.peer_pull_interval);
    }

    /// Handles a table from `source`. Unless a channel peer sent it, it must have been requested.
    pub fn handle_table(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        source: Address,
        graph: &Graph,
        is_reply: bool,
        radio: &dyn Radio,
    ) {
        let tick = shared.get_tick(now);
        let take_request = |cursor: &mut Cursor| {
            let requested_at = cursor.requested_at.take_if(|_| is_reply)?;
            cursor.pulled_at = Some(requested_at);
            cursor.pulled_at
        };
        if let Some(requested_at) = self.neighbours.get_mut(&source).and_then(take_request) {
            self.backbone_pulled_at = Some(requested_at);
            let backbone = graph.filter_edges(|_, edge| graph.is_backbone(edge));
            if backbone.get_edge_count() > 0 {
                shared.table.import_edges(source, &backbone, tick);
            }
            if backbone.get_edge_count() < graph.get_edge_count() {
                shared.table.import_bridges(graph, tick, radio);
            }
            return;
        } else if let Some(cursor) = self.peers.get_mut(&source) {
            cursor.pulled_at = take_request(cursor).or(Some(tick));
        } else {
            return;
        }
        if graph.get_edge_count() > 0 && shared.table.import_edges(source, graph, tick) {
            if !is_reply {
                self.schedule_push(shared, now);
            } else if !has_backbone(shared.table.get_graph()) {
                self.peer_pull_interval = MIN_PEER_PULL_INTERVAL.max(self.peer_pull_interval / 2);
            }
        }
    }
}

fn has_backbone(graph: &Graph) -> bool {
    let mut backbone = graph.get_edges().iter().filter(|edge| graph.is_backbone(edge));
    backbone.nth(SUFFICIENT_BACKBONE_EDGE_COUNT - 1).is_some()
}

fn request_table(
    shared: &mut Shared,
    source: Address,
    cursor: &mut Cursor,
    scope: Scope,
    now: Tick,
) {
    cursor.requested_at = Some(now);
    // A full table is requested whole: the previous reply may have had a narrower scope.
    let since =
        cursor.pulled_at.filter(|_| matches!(scope, Scope::Backbone | Scope::Neighbourhood));
    let max_age_seconds = since.map(|since| since.get_age_seconds(now));
    shared.send_message(source, &Message::TableRequest { scope, max_age_seconds });
}
