//! Gossip with the nodes nearby. A message to one of them crosses a tenth of the radio links that
//! a message to a channel peer does.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};
use rand::seq::IndexedRandom;

use crate::bridges::Anchor;
use crate::context::Shared;
use crate::graph::Graph;
use crate::reach::is_mostly_live;
use crate::units::Tick;
use crate::wire::{Message, Scope};
use crate::{Output, Radio};

const FIRST_ROUND_DELAY: Duration = Duration::from_secs(4);
/// The interval at which a kiosk measures its channels and pulls from the kiosks around it.
const KIOSK_ROUND_INTERVAL: Duration = Duration::from_secs(12);
/// The same where most phones sleep. Few of them relay, so most of what a round brings are renewals.
const SLEEP_KIOSK_ROUND_INTERVAL: Duration = Duration::from_secs(40);
/// There it is this long instead, until the kiosk has seen this many balance changes and queries since its last round.
const QUIET_KIOSK_ROUND_INTERVAL: Duration = Duration::from_secs(160);
const BUSY_EVENT_COUNT: u32 = 6;
/// Balances change only with payments, so a kiosk's interval is at least this share of the time since
/// the last one that it saw, up to the limit. At that interval, reports of phones expire before they spread.
const IDLE_TIME_PER_ROUND_INTERVAL: u32 = 4;
const MAX_KIOSK_ROUND_INTERVAL: Duration = Duration::from_secs(900);
/// The interval at which a phone checks whether it has settled.
const PHONE_ROUND_INTERVAL: Duration = Duration::from_secs(30);
/// The interval at which a phone pulls the backbone while most hubs are live, and while they are
/// not, so that it carries the reports to other kiosks.
const PHONE_PULL_INTERVALS: [Duration; 2] = [Duration::from_secs(900), Duration::from_secs(400)];
/// The interval at which a cut-off kiosk pulls the backbone from a phone.
const CARRIED_PULL_INTERVAL: Duration = Duration::from_secs(60);
/// Covers the time that a change needs to spread from the last kiosk to the current one.
const SPREAD_SECONDS: u32 = 20;
const KIOSKS_PER_ROUND: usize = 4;
const MAX_CURSOR_COUNT: usize = 24;

#[derive(Clone, Copy, Default)]
struct Cursor {
    requested_at: Tick,
    is_awaited: bool,
    /// When the last answered request was sent.
    pulled_at: Option<Tick>,
}

pub struct Neighbors {
    cursors: BTreeMap<Address, Cursor>,
    /// When the last request that any neighbor answered was sent.
    pulled_at: Option<Tick>,
    phone_asked_at: Option<Tick>,
    anchor: Anchor,
    round_at: Instant,
    /// When this node last saw a payment or a search.
    active_at: Instant,
    /// The balance changes and queries since the last round.
    event_count: u32,
    /// Whether most phones slept and most hubs were live at a kiosk's last round.
    is_slow: bool,
}

impl Neighbors {
    pub fn new(shared: &mut Shared, now: Instant) -> Self {
        Self {
            cursors: BTreeMap::new(),
            pulled_at: None,
            phone_asked_at: None,
            anchor: Anchor::default(),
            round_at: now + shared.add_jitter(FIRST_ROUND_DELAY),
            active_at: now,
            event_count: 0,
            is_slow: false,
        }
    }

    pub fn get_next_deadline(&self) -> Instant {
        self.round_at
    }

    /// Ends a kiosk's longer intervals, because payments are under way.
    pub fn record_activity(&mut self, shared: &Shared, now: Instant) {
        self.active_at = now;
        self.event_count = self.event_count.saturating_add(1);
        if shared.config.kind == NodeKind::Kiosk {
            self.round_at = self.round_at.min(now + self.get_min_interval() * 3 / 2);
        }
    }

    /// A kiosk's interval while payments are under way.
    fn get_min_interval(&self) -> Duration {
        match self.is_slow {
            true if self.event_count < BUSY_EVENT_COUNT => QUIET_KIOSK_ROUND_INTERVAL,
            true => SLEEP_KIOSK_ROUND_INTERVAL,
            false => KIOSK_ROUND_INTERVAL,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.cursors.len() * size_of::<(Address, Cursor)>()
    }

    pub fn handle_timeout(&mut self, shared: &mut Shared, now: Instant, radio: &dyn Radio) {
        if now < self.round_at {
            return;
        }
        let is_kiosk = shared.config.kind == NodeKind::Kiosk;
        let interval = if is_kiosk {
            let idle_interval = (now - self.active_at) / IDLE_TIME_PER_ROUND_INTERVAL;
            self.is_slow =
                radio.is_sleep_common() && is_mostly_live(shared.table.get_graph(), radio);
            idle_interval.clamp(self.get_min_interval(), MAX_KIOSK_ROUND_INTERVAL)
        } else {
            PHONE_ROUND_INTERVAL
        };
        (self.round_at, self.event_count) = (now + shared.add_jitter(interval), 0);
        shared.table.publish_own_channels(shared.get_tick(now), radio);
        let kiosks = shared.list_nearby_kiosks(radio);
        if is_kiosk {
            self.run_kiosk_round(shared, shared.get_tick(now), kiosks, radio);
        } else {
            self.run_phone_round(shared, now, &kiosks, radio);
        }
    }

    fn run_kiosk_round(
        &mut self,
        shared: &mut Shared,
        now: Tick,
        mut kiosks: Vec<Address>,
        radio: &dyn Radio,
    ) {
        if kiosks.is_empty() || !is_mostly_live(shared.table.get_graph(), radio) {
            self.pull_from_phone(shared, now, radio);
        }
        kiosks.sort_by_key(|kiosk| self.cursors.get(kiosk).map(|cursor| cursor.requested_at));
        for kiosk in kiosks.into_iter().take(KIOSKS_PER_ROUND) {
            let since = self.cursors.get(&kiosk).and_then(|cursor| cursor.pulled_at);
            self.request_table(shared, kiosk, Scope::Neighborhood, since, now);
        }
    }

    fn run_phone_round(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        kiosks: &[Address],
        radio: &dyn Radio,
    ) {
        let tick = shared.get_tick(now);
        let report = shared.table.create_report(tick, radio).unwrap_or_default();
        if let Some(kiosk) = self.anchor.poll_report(now, kiosks, &report) {
            let is_relay = report.get_edge_count() > 0;
            shared.outputs.push_back(Output::AnnounceLocation { is_relay });
            if is_relay {
                shared.send_message(kiosk, &Message::Report(shared.encode_graph(&report, now)));
            }
        }
        // A table that was pulled before the backbone had formed is pulled again soon.
        let intervals = PHONE_PULL_INTERVALS.map(|it| it.min(Tick::default().get_age(tick) / 2));
        // Most rounds end here, without an estimate of the paths to the hubs.
        if self.pulled_at.is_some_and(|at| at.get_age(tick) < intervals[0].min(intervals[1])) {
            return;
        }
        let is_live = is_mostly_live(shared.table.get_graph(), radio);
        let interval = intervals[usize::from(!is_live)];
        // A reply that has expired in a queue would do so again, so a mere refresh is not repeated.
        let is_refresh = is_live && shared.table.is_sufficient();
        let requested_at = self.cursors.values().map(|cursor| cursor.requested_at).max();
        let previous_at = requested_at.filter(|_| is_refresh).or(self.pulled_at);
        let is_due = previous_at.is_none_or(|at| at.get_age(tick) >= interval)
            && !(is_refresh && radio.is_congested());
        match kiosks.first() {
            Some(&kiosk) if is_due => {
                let since = self.pulled_at.filter(|_| is_live);
                let since = since.map(|since| since.subtract_seconds(SPREAD_SECONDS));
                self.request_table(shared, kiosk, Scope::Backbone, since, tick);
            }
            None if is_due && !shared.table.is_sufficient() => {
                self.pull_from_phone(shared, tick, radio)
            }
            _ => {}
        }
    }

    fn pull_from_phone(&mut self, shared: &mut Shared, now: Tick, radio: &dyn Radio) {
        if self.phone_asked_at.is_some_and(|asked_at| asked_at.get_age(now) < CARRIED_PULL_INTERVAL)
        {
            return;
        }
        let mut phones = radio.get_neighbors();
        phones.retain(|&(_, kind)| kind == NodeKind::Phone);
        if let Some(&(phone, _)) = phones.choose(&mut shared.random) {
            self.phone_asked_at = Some(now);
            self.request_table(shared, phone, Scope::Backbone, None, now);
        }
    }

    fn request_table(
        &mut self,
        shared: &mut Shared,
        source: Address,
        scope: Scope,
        since: Option<Tick>,
        now: Tick,
    ) {
        let cursor = self.cursors.entry(source).or_default();
        (cursor.requested_at, cursor.is_awaited) = (now, true);
        let max_count = if shared.config.kind == NodeKind::Kiosk { MAX_CURSOR_COUNT } else { 1 };
        let others = self.cursors.iter().filter(|&(&address, _)| address != source);
        let oldest =
            others.min_by_key(|(_, cursor)| cursor.requested_at).map(|(&address, _)| address);
        if let Some(oldest) = oldest.filter(|_| self.cursors.len() > max_count) {
            self.cursors.remove(&oldest);
        }
        let max_age_seconds = since.map(|since| since.get_age_seconds(now));
        shared.send_message(source, &Message::TableRequest { scope, max_age_seconds });
    }

    /// Imports `graph` if it answers a request to `source`, and returns whether it does.
    pub fn handle_reply(
        &mut self,
        shared: &mut Shared,
        now: Tick,
        source: Address,
        graph: &Graph,
        radio: &dyn Radio,
    ) -> bool {
        let Some(cursor) = self.cursors.get_mut(&source).filter(|cursor| cursor.is_awaited) else {
            return false;
        };
        (cursor.is_awaited, cursor.pulled_at) = (false, Some(cursor.requested_at));
        self.pulled_at = cursor.pulled_at;
        let backbone = graph.filter_edges(|_, edge| graph.is_backbone(edge));
        if backbone.get_edge_count() > 0 {
            shared.table.import_edges(source, &backbone, now);
        }
        if backbone.get_edge_count() < graph.get_edge_count() {
            shared.table.import_bridges(graph, now, radio);
        }
        true
    }
}
