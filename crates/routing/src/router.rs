//! The router's interface: it dispatches inputs to the table, the gossip and the searches.

use std::collections::{BTreeMap, VecDeque};

use meshpay_base::{Address, Instant, NodeKind, Rate, TokenBucket};
use meshpay_protocol::limits::MAX_PART_COUNT;
use meshpay_protocol::{Amount, ReleaseCause};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::bridges::{MAX_REPORT_EDGE_COUNT, estimate_phone_delays};
use crate::cache::Cache;
use crate::checkpoint::{Checkpointer, restore_table};
use crate::context::{QueryTokens, Shared};
use crate::fees::FeeDemands;
use crate::gossip::Gossip;
use crate::graph::Graph;
use crate::neighbors::Neighbors;
use crate::probe::{ProbeResult, ProbeTerms, RelayReport, check_hop};
use crate::query::{answer_query, encode_hints};
use crate::search::{Event, Search, estimate_max_sendable};
use crate::search_set::SearchSet;
use crate::table::Table;
use crate::units::{Delay, Tick};
use crate::wallet::ReservedFunds;
use crate::wire::{DecodeError, Message, Scope, WireGraph, decode_hints, decode_value};
use crate::{ChannelInfo, Output, QuoteOptions, Radio, RouterConfig, SearchId, SearchRequest};

const QUERY_RATE: Rate = Rate::per_second(50, 200);
const PROBE_RATE: Rate = Rate::per_second(1000, 2000);
const EXPORTED_EDGE_RATE: Rate = Rate::per_second(1000, 8000);
/// What a table request costs beyond the edges of its reply.
const TABLE_REQUEST_EDGE_COUNT: usize = 20;
/// The edges that take as many bytes as a sketch.
const SKETCH_EDGE_COUNT: usize = 16;

/// Why a routing message had no effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MessageError {
    /// It does not decode.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// The rate limit of its kind is exceeded.
    #[error("the rate limit of this kind of routing message is exceeded")]
    RateLimit,
    /// It answers no open request, or only a channel peer or a named sender may send it.
    #[error("the routing message was not requested of this sender")]
    Unsolicited,
}

/// Finds channel paths and decides when to try them.
///
/// After each call, drain [`Self::poll_output`] and read [`Self::get_next_deadline`].
pub struct Router {
    shared: Shared,
    gossip: Gossip,
    neighbors: Neighbors,
    searches: SearchSet,
    checkpointer: Checkpointer,
    query_limit: TokenBucket,
    probe_limit: TokenBucket,
    export_limit: TokenBucket,
}

impl Router {
    /// Creates a router that knows no channel.
    pub fn new(config: RouterConfig, seed: [u8; 32], now: Instant) -> Self {
        let mut shared = Shared {
            created_at: now,
            table: Table::new(&config),
            cache: Cache::default(),
            reserved: ReservedFunds::default(),
            private_channels: BTreeMap::new(),
            fee_demands: FeeDemands::default(),
            query_tokens: QueryTokens::default(),
            random: ChaCha8Rng::from_seed(seed),
            outputs: VecDeque::new(),
            config,
        };
        Self {
            gossip: Gossip::new(&mut shared, now),
            neighbors: Neighbors::new(&mut shared, now),
            shared,
            searches: SearchSet::default(),
            checkpointer: Checkpointer::new(now),
            query_limit: TokenBucket::default(),
            probe_limit: TokenBucket::default(),
            export_limit: TokenBucket::default(),
        }
    }

    /// Takes the bytes of an earlier boot's [`Output::StoreTable`]. Malformed ones change nothing.
    pub fn restore_table(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        restore_table(&mut self.shared, bytes)
    }

    /// Advertises `fees` from now on, and tells the channel peers.
    pub fn set_fees(&mut self, now: Instant, fees: meshpay_protocol::FeePolicy) {
        self.shared.config.fees = fees;
        self.shared.table.set_fees(fees.into());
        for (peer, _) in Vec::from_iter(self.shared.table.list_peers()) {
            self.gossip.reset_peer(&mut self.shared, now, peer);
        }
        self.gossip.announce_fees();
    }

    /// Adds or updates one of this node's channels. Call it after every change of a balance.
    pub fn update_channel(&mut self, now: Instant, channel: ChannelInfo) {
        let previous = self.shared.table.update_channel(channel);
        if previous.is_none_or(|previous| previous.outbound != channel.outbound) {
            self.neighbors.record_activity(&self.shared, now);
        }
        if previous.is_none() {
            self.shared.private_channels.remove(&channel.peer);
            self.gossip.reset_peer(&mut self.shared, now, channel.peer);
        }
        self.wake_helped_searches(now, previous, channel);
    }

    /// As [`Self::update_channel`], for a channel that only pays its peer and is told to nobody.
    pub fn update_private_channel(&mut self, now: Instant, channel: ChannelInfo) {
        let previous = self.shared.private_channels.insert(channel.peer, channel);
        self.wake_helped_searches(now, previous, channel);
    }

    fn wake_helped_searches(
        &mut self,
        now: Instant,
        previous: Option<ChannelInfo>,
        channel: ChannelInfo,
    ) {
        let get_balance =
            |own: ChannelInfo| if own.is_usable { own.outbound } else { Amount::ZERO };
        let balances = [previous.map_or(Amount::ZERO, get_balance), get_balance(channel)];
        let has_resumed =
            previous.is_some_and(|previous| previous.is_resuming) && !channel.is_resuming;
        if has_resumed || balances[0] < balances[1] {
            self.searches.wake_blocked(now, |search| has_resumed || search.is_helped_by(balances));
        }
    }

    /// Replaces what the searches know of this node's reservations. Call it before a search starts, and
    /// after every change while one runs.
    pub fn update_reservations(&mut self, now: Instant, reserved: ReservedFunds) {
        if self.shared.reserved != reserved {
            self.shared.reserved = reserved;
            self.searches.wake_blocked(now, |_| true);
        }
    }

    /// What [`Self::update_reservations`] has set.
    pub fn get_reservations(&self) -> &ReservedFunds {
        &self.shared.reserved
    }

    /// Forgets the channel with `peer`.
    pub fn remove_channel(&mut self, now: Instant, peer: Address) {
        self.shared.private_channels.remove(&peer);
        self.shared.table.remove_channel(peer);
        self.gossip.remove_peer(&self.shared, now, peer);
        self.searches.wake_blocked(now, |_| true);
    }

    /// Notes that `peer` has lost its routing state, or has resumed for the first time.
    pub fn handle_peer_restarted(&mut self, now: Instant, peer: Address) {
        self.shared.fee_demands.remove_policy(peer);
        self.gossip.reset_peer(&mut self.shared, now, peer);
    }

    /// Notes that a link came up or a peer became reachable, for the searches that wait for that.
    pub fn handle_reachability_changed(&mut self, now: Instant) {
        self.searches.wake_blocked(now, |_| true);
    }

    /// As [`Self::handle_reachability_changed`], for the node at `address`. A kiosk meets a new neighbor
    /// every few seconds, so a search that has long waited looks again only for a channel peer or its payee.
    pub fn handle_reachable_node(&mut self, now: Instant, address: Address) {
        let is_peer = self.shared.table.get_own_channels().contains_key(&address);
        self.searches.wake_blocked(now, |search| is_peer || search.is_helped_by_node(now, address));
    }

    /// Handles the payload of another router's [`Output::Send`]. A malformed one changes nothing.
    pub fn handle_message(
        &mut self,
        now: Instant,
        source: Address,
        payload: &[u8],
        radio: &dyn Radio,
    ) -> Result<(), MessageError> {
        self.dispatch_message(now, source, decode_value(payload)?, radio)
    }

    /// As [`Self::handle_message`], for a sender that only `alias` names. Only a query has an effect.
    pub fn handle_anonymous_message(
        &mut self,
        now: Instant,
        alias: Address,
        payload: &[u8],
        radio: &dyn Radio,
    ) -> Result<(), MessageError> {
        match decode_value(payload)? {
            query @ Message::Query(_) => self.dispatch_message(now, alias, query, radio),
            _ => Err(MessageError::Unsolicited),
        }
    }

    /// Whether to handle a probe from `source` now. `is_funder` says that this node is its hub.
    pub fn admit_probe(&mut self, now: Instant, source: Address, is_funder: bool) -> bool {
        let is_peer = self.shared.table.get_own_channels().contains_key(&source)
            || self.shared.private_channels.contains_key(&source);
        (is_funder || is_peer) && self.probe_limit.try_consume(now, PROBE_RATE, 1)
    }

    /// Whether this node, as a relay, would pass a lock with `terms` to `next`.
    pub fn check_probe(
        &self,
        next: Address,
        terms: ProbeTerms,
        radio: &dyn Radio,
    ) -> Result<RelayReport, ReleaseCause> {
        check_hop(&self.shared, next, terms, radio)
    }

    /// Handles the end of an [`Output::Probe`].
    pub fn handle_probe_result(&mut self, now: Instant, result: &ProbeResult, radio: &dyn Radio) {
        let ProbeResult { request, failed_hop, is_hop_asleep, reports } = result;
        let route = Vec::from_iter(request.route.iter().map(|hop| hop.node));
        let reports = request.terms.is_survey.then_some(&reports[..]);
        let is_payee_asleep =
            *is_hop_asleep && failed_hop.is_some_and(|(index, _)| index + 1 == route.len());
        let event =
            Event::ProbeResult { route: &route, failure: *failed_hop, reports, is_payee_asleep };
        self.update_search(now, request.search, radio, event);
    }

    fn dispatch_message(
        &mut self,
        now: Instant,
        source: Address,
        message: Message,
        radio: &dyn Radio,
    ) -> Result<(), MessageError> {
        let tick = self.shared.get_tick(now);
        let is_peer = self.shared.table.get_own_channels().contains_key(&source);
        match message {
            Message::TableRequest { scope, max_age_seconds } => {
                if !self.export_limit.try_consume(now, EXPORTED_EDGE_RATE, TABLE_REQUEST_EDGE_COUNT)
                {
                    return Err(MessageError::RateLimit);
                }
                let since = max_age_seconds.map_or(Tick::MIN, |age| tick.subtract_seconds(age));
                self.answer_table_request(now, source, scope, since, radio);
            }
            Message::TableReply(graph) => self.import_table(now, source, &graph, true, radio)?,
            Message::TableUpdate(graph) => self.import_table(now, source, &graph, false, radio)?,
            Message::Report(report) if self.query_limit.try_consume(now, QUERY_RATE, 1) => {
                self.import_report(tick, source, &report.to_graph(tick)?, radio);
            }
            Message::Query(query) if self.query_limit.try_consume(now, QUERY_RATE, 1) => {
                if query.is_interactive {
                    self.neighbors.record_activity(&self.shared, now);
                }
                answer_query(&mut self.shared, now, source, &query, radio)?;
            }
            Message::Answer { token, graph, is_congested } => {
                let graph = graph.to_graph(tick)?;
                let event = Event::Answer { responder: source, graph: &graph, is_congested };
                let search = self.shared.query_tokens.take_search(token);
                self.update_search(now, search.ok_or(MessageError::Unsolicited)?, radio, event);
            }
            Message::Sketch(sketch) if is_peer => {
                self.gossip.handle_sketch(&mut self.shared, now, &sketch)
            }
            Message::Sketch(_) => return Err(MessageError::Unsolicited),
            Message::Report(_) | Message::Query(_) => return Err(MessageError::RateLimit),
        }
        Ok(())
    }

    fn answer_table_request(
        &mut self,
        now: Instant,
        source: Address,
        scope: Scope,
        since: Tick,
        radio: &dyn Radio,
    ) {
        let shared = &mut self.shared;
        shared.table.publish_opened_channels(shared.get_tick(now), radio);
        let graph = shared.table.export_edges(source, scope, since);
        // Without a reply, a kiosk asks for the changes since the same time again.
        if scope == Scope::Neighborhood && since != Tick::MIN && graph.get_edge_count() == 0 {
            return;
        }
        self.export_limit.consume(now, EXPORTED_EDGE_RATE, graph.get_edge_count());
        if scope == Scope::Full {
            self.export_limit.consume(now, EXPORTED_EDGE_RATE, SKETCH_EDGE_COUNT);
            shared.send_message(source, &Message::Sketch(*shared.table.get_sketch()));
        }
        shared.send_message(source, &Message::TableReply(shared.encode_graph(&graph, now)));
    }

    fn import_table(
        &mut self,
        now: Instant,
        source: Address,
        graph: &WireGraph,
        is_reply: bool,
        radio: &dyn Radio,
    ) -> Result<(), MessageError> {
        let tick = self.shared.get_tick(now);
        let graph = graph.to_graph(tick)?;
        self.prepare_import(tick, radio);
        if graph.find_vertex(source).is_some_and(|index| graph.get_vertices()[index].fees.is_some())
            && self.shared.table.get_own_channels().contains_key(&source)
            && !is_reply
        {
            self.shared.fee_demands.remove_policy(source);
        }
        let is_from_neighbor =
            is_reply && self.neighbors.handle_reply(&mut self.shared, tick, source, &graph, radio);
        if !is_from_neighbor && !self.gossip.handle_table(&mut self.shared, now, source, &graph) {
            return Err(MessageError::Unsolicited);
        }
        self.announce_relays(source, &graph);
        Ok(())
    }

    fn prepare_import(&mut self, now: Tick, radio: &dyn Radio) {
        self.shared.table.publish_opened_channels(now, radio);
        let overlay_edge_count = self.searches.get_overlay_edge_count();
        self.shared.table.reserve_edges(overlay_edge_count + Cache::MAX_EDGE_COUNT);
    }

    /// Takes a settled phone's report of its own channels.
    fn import_report(&mut self, now: Tick, phone: Address, report: &Graph, radio: &dyn Radio) {
        let vertex = report.find_vertex(phone).unwrap_or(usize::MAX);
        let mut report = report.filter_edges(|index, edge| {
            index < MAX_REPORT_EDGE_COUNT && edge.find_side(vertex).is_some()
        });
        let access = Delay::from_estimate(radio.estimate_path(phone));
        estimate_phone_delays(&mut report, [self.shared.config.address, phone], access, now, radio);
        self.prepare_import(now, radio);
        self.shared.table.import_bridges(&report, now, radio);
        self.announce_relays(phone, &report);
    }

    /// Tells the node of the relays in `graph`, from `source`, that the table has taken.
    fn announce_relays(&mut self, source: Address, graph: &Graph) {
        let vertices = graph.get_vertices().iter().filter(|vertex| vertex.degree != 1);
        let relays = Vec::from_iter(vertices.map(|it| it.address).filter(|it| self.has_node(*it)));
        if !relays.is_empty() {
            self.shared.outputs.push_back(Output::LearnRelays { source, relays });
        }
    }

    /// Whether the table, which this node shows to others, names `address`.
    pub fn has_node(&self, address: Address) -> bool {
        self.shared.table.has_node(address)
    }

    /// Lists the kiosks with which the table shows an open channel of the node at `address`.
    pub fn list_kiosk_peers(&self, address: Address) -> Vec<Address> {
        let graph = self.shared.table.get_graph();
        let Some(vertex) = graph.find_vertex(address) else { return Vec::new() };
        let open_edges = graph.get_edges().iter().filter(|edge| !edge.state.is_closed());
        let peers = open_edges
            .filter_map(|edge| Some(graph.get_edge_vertices(edge)[1 - edge.find_side(vertex)?]));
        peers.filter(|peer| peer.is_kiosk()).map(|peer| peer.address).collect()
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Instant, radio: &dyn Radio) {
        self.gossip.handle_timeout(&mut self.shared, now, radio);
        self.neighbors.handle_timeout(&mut self.shared, now, radio);
        self.checkpointer.handle_timeout(&mut self.shared, now);
        for id in self.searches.list_due_ids(now) {
            self.update_search(now, id, radio, Event::Timeout);
        }
        while let Some(id) = self.searches.find_admissible_id(now) {
            self.update_search(now, id, radio, Event::Timeout);
        }
    }

    /// The time of the next call of [`Self::handle_timeout`].
    pub fn get_next_deadline(&self) -> Option<Instant> {
        let gossip = [
            self.gossip.get_next_deadline(),
            self.neighbors.get_next_deadline(),
            self.checkpointer.get_next_deadline(),
        ];
        gossip.into_iter().chain(self.searches.get_next_deadline()).min()
    }

    /// Takes the next action.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.shared.outputs.pop_front()
    }

    /// Encodes this node's inbound edges in at most `max_byte_count` bytes. `amount_cents` is `None`
    /// for a static address.
    pub fn get_hints(
        &self,
        now: Instant,
        max_byte_count: usize,
        amount_cents: Option<u64>,
        radio: &dyn Radio,
    ) -> Vec<u8> {
        encode_hints(&self.shared, now, max_byte_count, Amount(amount_cents.unwrap_or(0)), radio)
    }

    /// The nodes that a payee's `hints` name; none if they are invalid.
    pub fn list_hinted_nodes(&self, now: Instant, hints: &[u8]) -> Vec<Address> {
        let graph = decode_hints(hints, self.shared.get_tick(now)).unwrap_or_default();
        graph.get_vertices().iter().map(|vertex| vertex.address).collect()
    }

    /// Starts the attempts of one payment.
    pub fn start_search(
        &mut self,
        now: Instant,
        search: SearchId,
        request: SearchRequest<'_>,
        radio: &dyn Radio,
    ) {
        // A search that cannot split is for a funding lock, which has no quote.
        let cache = &mut self.shared.cache;
        let parts = (cache.find_quote(now, request.payee, request.amount))
            .filter(|_| request.max_open_attempt_count > 1)
            .map(Vec::from);
        if parts.is_some() {
            cache.remove_quote(request.payee);
        }
        self.searches.insert(search, Box::new(Search::new(search, request, parts, now)));
        self.update_search(now, search, radio, Event::Timeout);
    }

    /// The peers of the unresumed channels that a payment to `payee` most likely needs.
    pub fn list_resuming_peers(&self, payee: Address) -> Vec<Address> {
        let channels = self.shared.table.get_own_channels().values();
        let channels = channels.chain(self.shared.private_channels.get(&payee));
        let mut resuming = Vec::from_iter(channels.filter(|own| own.is_resuming));
        resuming
            .sort_by_key(|own| (own.peer == payee, own.peer_kind == NodeKind::Kiosk, own.outbound));
        resuming.iter().rev().take(MAX_PART_COUNT).map(|own| own.peer).collect()
    }

    /// Finds out what a payment would cost, and locks nothing.
    pub fn start_quote(
        &mut self,
        now: Instant,
        id: SearchId,
        request: SearchRequest<'_>,
        options: QuoteOptions,
        radio: &dyn Radio,
    ) {
        if let Some(batch_id) = options.batch_id {
            self.shared.cache.get_or_insert_batch(now, batch_id);
        }
        let search = Search::new(id, request, None, now).into_quote(options);
        self.searches.insert(id, Box::new(search));
        self.update_search(now, id, radio, Event::Timeout);
    }

    /// As [`Self::handle_attempt_failed`], for the [`Output::Part`] with `route` and `amount`.
    pub fn handle_part_failed(
        &mut self,
        now: Instant,
        search: SearchId,
        (route, amount): (&[Address], Amount),
        failure: (usize, ReleaseCause),
        radio: &dyn Radio,
    ) {
        let event = Event::Release { route, amount: Some(amount), failure };
        self.update_search(now, search, radio, event);
    }

    /// The most that own channels with `balances` can deliver in one payment, after their peers' fees.
    /// Further relays may charge more.
    pub fn estimate_max_sendable(&self, now: Instant, balances: &[(Address, Amount)]) -> Amount {
        estimate_max_sendable(&self.shared, now, balances)
    }

    /// Handles the end of an attempt. The node before `route[failed_hop_index]` released it: this
    /// node for index 0, and the payee for `route.len()`.
    pub fn handle_attempt_failed(
        &mut self,
        now: Instant,
        search: SearchId,
        route: &[Address],
        failed_hop_index: usize,
        cause: ReleaseCause,
        radio: &dyn Radio,
    ) {
        let event = Event::Release { route, amount: None, failure: (failed_hop_index, cause) };
        self.update_search(now, search, radio, event);
    }

    /// Ends a search, with the route that the payee accepted, if any.
    pub fn finish_search(&mut self, now: Instant, search: SearchId, route: Option<&[Address]>) {
        if let (Some(search), Some(route)) = (self.searches.remove(search), route) {
            search.cache_route(&mut self.shared, now, route);
            self.searches.grow_window();
        }
    }

    /// Gives `event` to a search, if it is running.
    fn update_search(&mut self, now: Instant, id: SearchId, radio: &dyn Radio, event: Event<'_>) {
        let Some(mut search) = self.searches.remove(id) else { return };
        if radio.is_congested() || matches!(event, Event::Answer { is_congested: true, .. }) {
            self.searches.reset_window();
        }
        // Searches may take a third of the limit, and the table gives way to them.
        let max_edge_count = self.shared.table.get_channel_limit() / 3;
        let budget = self.searches.compute_budget(now, &search, max_edge_count);
        match search.handle_event(&mut self.shared, (now, radio), event, budget) {
            Ok(()) => {
                // A queued search evicts no running one.
                let held_count =
                    if search.is_queued() { self.searches.get_overlay_edge_count() } else { 0 };
                if held_count + search.get_overlay_edge_count() > max_edge_count {
                    search.clear_overlay();
                }
                self.searches.evict_overlays(max_edge_count - search.get_overlay_edge_count());
                self.searches.insert(id, search);
            }
            Err(reason) => self.shared.outputs.push_back(Output::GiveUp { search: id, reason }),
        }
        let tick = self.shared.get_tick(now);
        self.prepare_import(tick, radio);
        self.shared.table.enforce_limit(tick);
    }

    /// An upper bound of the number of other nodes' channels that this router holds: a channel
    /// counts once for the table, the cache and each search that has it.
    pub fn get_known_channel_count(&self) -> usize {
        self.shared.table.get_foreign_edge_count()
            + self.shared.cache.get_edge_count()
            + self.searches.get_overlay_edge_count()
    }

    /// The size of the routing state in memory.
    pub fn get_state_size_bytes(&self) -> usize {
        size_of::<Self>()
            + self.shared.table.get_size_bytes()
            + self.shared.private_channels.len() * size_of::<ChannelInfo>()
            + self.shared.cache.get_size_bytes()
            + self.gossip.get_size_bytes()
            + self.neighbors.get_size_bytes()
            + self.searches.get_size_bytes()
    }
}
