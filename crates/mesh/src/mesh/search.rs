//! Host routes, and the bounded flood that finds a node nearby.
//!
//! A kiosk searches for a phone whose path has just broken. A phone that reaches no kiosk searches
//! for any destination, which is all the routing that a mesh without kiosks has.

use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId, NodeKind, Rate, TokenBucket};
use meshpay_protocol::{Credential, Signature};
use rand::RngExt;

use super::context::{Context, Effect};
use crate::DropReason;
use crate::expiring_map::ExpiringMap;
use crate::link::LinkTable;
use crate::role::Role;
use crate::signature::{PublicIdentity, verify_signature};
use crate::wire::WireError;
use crate::wire::control::{Bypass, LinkMessage, Query, QueryId};

const MAX_HOST_ROUTE_COUNT: usize = 4096;
/// The host routes that registrations from one neighbor can leave. Keys cost nothing.
const MAX_ROUTES_PER_NEIGHBOR: usize = 1024;
/// The lifetime of a host route that a query or reply left.
const SEARCHED_ROUTE_LIFETIME: Duration = Duration::from_secs(30);
/// The hop limits of a search's successive queries. A query crosses one more link to the target, and to
/// each neighbor that may be the target because it has not sent its hello.
const KIOSK_HOP_LIMITS: &[u8] = &[1, 3];
/// The same for an idle phone, which may have walked on to the phones of an adjacent kiosk.
const IDLE_HOP_LIMITS: &[u8] = &[1, 3, KIOSK_HOP_COST + 2];
const PHONE_HOP_LIMITS: &[u8] = &[2, MAX_HOP_LIMIT];
const BYPASS_HOP_LIMITS: &[u8] = &[2, 8];
/// The same around a neighbor that has not yet been shown to lose packets.
const TRIAL_HOP_LIMITS: &[u8] = &[2, 3];
const MAX_HOP_LIMIT: u8 = 16;
/// A kiosk has many neighbors, so crossing one uses this much of a query's hop limit.
const KIOSK_HOP_COST: u8 = 3;
const QUERY_INTERVAL: Duration = Duration::from_millis(100);
/// The least time between two searches for one node.
const SEARCH_INTERVAL: Duration = Duration::from_secs(2);
/// The searches that one node starts: 5 a second.
const SEARCH_RATE: Rate =
    Rate { token_interval: Duration::from_millis(200), burst_token_count: 20 };
/// The searches for `Upkeep` packets that one node starts. More would delay those for payments.
const UPKEEP_SEARCH_RATE: Rate =
    Rate { token_interval: Duration::from_secs(120), burst_token_count: 2 };
/// The queries that one node repeats: 50 a second.
const FLOOD_RATE: Rate = Rate { token_interval: Duration::from_millis(20), burst_token_count: 100 };
/// The links on which a query is always sent, the kiosks' first.
const MIN_FANOUT: usize = 64;
/// The copies of queries beyond that. A query on each of 500 links fills a slow radio for a second.
const FANOUT_RATE: Rate = Rate::per_second(20, 200);
const QUERY_MEMORY: Duration = Duration::from_secs(5);
/// Exceeds what [`FLOOD_RATE`] admits within [`QUERY_MEMORY`], so the duplicate cache never evicts.
const MAX_SEEN_QUERY_COUNT: usize = 512;

#[derive(Clone, Copy, Debug)]
struct PendingSearch {
    target: Address,
    bypass: Option<Bypass>,
    /// The index of the next query's hop limit, and when that query is due.
    round: usize,
    due_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Search {
    /// The next hop toward each node, and when it was learned.
    host_routes: ExpiringMap<Address, (Address, Instant), MAX_HOST_ROUTE_COUNT>,
    /// Each recent query, and until its reply the node that it came from.
    seen_queries: ExpiringMap<QueryId, (Query, Option<Address>), MAX_SEEN_QUERY_COUNT>,
    recent_targets: ExpiringMap<(Address, Option<Bypass>), (), 64>,
    /// The searches that have no reply yet and a wider query left, the earliest first.
    unanswered: Vec<PendingSearch>,
    search_bucket: TokenBucket,
    upkeep_bucket: TokenBucket,
    flood_bucket: TokenBucket,
    fanout_bucket: TokenBucket,
}

impl Search {
    pub fn get_next_hop(&self, now: Instant, destination: Address) -> Option<Address> {
        self.host_routes.get(now, &destination).map(|route| route.0)
    }

    /// The usable link on which the host route to `destination` starts.
    pub fn find_link(
        &self,
        now: Instant,
        links: &LinkTable,
        destination: Address,
    ) -> Option<LinkId> {
        links.find_radio_link(self.get_next_hop(now, destination)?)
    }

    pub fn get_route_age(&self, now: Instant, destination: Address) -> Option<Duration> {
        self.host_routes.get(now, &destination).map(|route| now - route.1)
    }

    /// The destinations whose host routes start at `next_hop`.
    pub fn list_destinations(&mut self, now: Instant, next_hop: Address) -> Vec<Address> {
        let routes = self.host_routes.iter_mut(now).filter(|(_, route)| route.0 == next_hop);
        routes.map(|(destination, _)| *destination).collect()
    }

    /// Whether `next_hop` may register `destination`.
    pub fn has_route_space(
        &mut self,
        now: Instant,
        destination: Address,
        next_hop: Address,
    ) -> bool {
        self.host_routes.iter_values().len() < MAX_ROUTES_PER_NEIGHBOR
            || self.get_next_hop(now, destination).is_some()
            || self.list_destinations(now, next_hop).len() < MAX_ROUTES_PER_NEIGHBOR
    }

    pub fn remove_host_route(&mut self, now: Instant, destination: Address) {
        self.host_routes.remove(now, &destination);
    }

    /// Whether a search for an `Upkeep` packet is within [`UPKEEP_SEARCH_RATE`].
    pub fn admit_upkeep_search(&mut self, now: Instant) -> bool {
        self.upkeep_bucket.try_consume(now, UPKEEP_SEARCH_RATE, 1)
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.unanswered.first().map(|search| search.due_at)
    }

    pub fn get_size_bytes(&self) -> usize {
        self.host_routes.get_size_bytes()
    }

    pub fn add_host_route(
        &mut self,
        context: &mut Context,
        destination: Address,
        next_hop: Address,
        lifetime: Duration,
    ) {
        let now = context.now;
        self.host_routes.insert(now, destination, (next_hop, now), now + lifetime);
        self.unanswered.retain(|search| search.target != destination || search.bypass.is_some());
        context.effects.push(Effect::HostRouteAdded(destination));
    }

    /// Starts a search for `target`, around a node if `bypass` is set, unless one ran recently.
    /// Returns whether a reply may come.
    pub fn start_search(
        &mut self,
        context: &mut Context,
        target: Address,
        bypass: Option<Bypass>,
    ) -> bool {
        let now = context.now;
        if context.links.has_radio_link()
            && self.recent_targets.get(now, &(target, bypass)).is_none()
            && self.search_bucket.try_consume(now, SEARCH_RATE, 1)
        {
            self.recent_targets.insert(now, (target, bypass), (), now + SEARCH_INTERVAL);
            self.send_query(context, target, bypass, 0);
        }
        self.recent_targets.get(now, &(target, bypass)).is_some()
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        while self.get_next_deadline().is_some_and(|deadline| deadline <= context.now) {
            let PendingSearch { target, bypass, round, .. } = self.unanswered.remove(0);
            self.send_query(context, target, bypass, round);
        }
    }

    fn send_query(
        &mut self,
        context: &mut Context,
        target: Address,
        bypass: Option<Bypass>,
        round: usize,
    ) {
        let (now, address) = (context.now, context.config.address);
        let hop_limits = match context.role {
            _ if bypass.is_some_and(|it| {
                context.deliveries.get_reputation(now, it.avoided).is_faulty(now)
            }) =>
            {
                BYPASS_HOP_LIMITS
            }
            _ if bypass.is_some() => TRIAL_HOP_LIMITS,
            Role::Kiosk(kiosk) if !kiosk.directory.get_max_silence(now, target).is_zero() => {
                IDLE_HOP_LIMITS
            }
            Role::Kiosk(_) => KIOSK_HOP_LIMITS,
            Role::Phone(_) => PHONE_HOP_LIMITS,
        };
        let Some(&hop_limit) = hop_limits.get(round) else { return };
        if round + 1 < hop_limits.len() {
            let (round, due_at) = (round + 1, now + QUERY_INTERVAL * (round as u32 + 1));
            let index = self.unanswered.partition_point(|search| search.due_at <= due_at);
            self.unanswered.insert(index, PendingSearch { target, bypass, round, due_at });
        }
        let id = QueryId(context.rng.random());
        let origin = context.return_paths.find_own_alias(now, target).unwrap_or(address);
        let query = Query { bypass, ..Query::new(id, origin, target, hop_limit) };
        self.seen_queries.insert(now, id, (query, Some(address)), now + QUERY_MEMORY);
        self.flood_query(context, None, query);
    }

    /// Sends `query` to the neighbors. On an overloaded link it would arrive too late, and add to the load.
    fn flood_query(&mut self, context: &mut Context, ingress: Option<LinkId>, query: Query) {
        let neighbors = context.links.iter_responsive_neighbors(context.now);
        let neighbors = neighbors.filter(|it| {
            Some(it.link) != ingress
                && !is_avoided(query.bypass, it.address)
                && (query.hop_limit > 0 || it.address == query.target)
        });
        let ranked =
            neighbors.map(|it| ((it.address != query.target, it.kiosk.is_none()), it.link));
        let anonymous = context.links.iter_anonymous_links().map(|link| ((true, true), link));
        let mut ranked_links = Vec::from_iter(ranked.chain(anonymous));
        let excess_count = ranked_links.len().saturating_sub(MIN_FANOUT);
        if excess_count > 0
            && !self.fanout_bucket.try_consume(context.now, FANOUT_RATE, excess_count)
        {
            ranked_links.sort_by_key(|(rank, _)| *rank);
            ranked_links.truncate(MIN_FANOUT);
        }
        for (_, link) in ranked_links {
            context.links.send_message(link, &LinkMessage::Query(query));
        }
    }

    pub fn handle_query(
        &mut self,
        context: &mut Context,
        link: LinkId,
        sender: Address,
        query: Query,
    ) {
        let Query { id, origin, target, hop_limit, bypass } = query;
        let hop_cost = if matches!(context.role, Role::Kiosk(_)) { KIOSK_HOP_COST } else { 1 };
        // Only a phone that reaches no kiosk has a reason to search far.
        let max_hop_limit = match (bypass, context.role.get_kiosk_hop_count()) {
            (Some(_), _) => BYPASS_HOP_LIMITS[1],
            (None, Some(_)) => IDLE_HOP_LIMITS[2],
            (None, None) => MAX_HOP_LIMIT,
        };
        let remaining_limit = hop_limit.min(max_hop_limit + 1).saturating_sub(hop_cost);
        let is_target = target == context.config.address;
        let is_repeated = remaining_limit > 0
            || context.links.find_radio_link(target).is_some()
            || hop_limit > 0 && context.links.iter_anonymous_links().next().is_some();
        if (!is_repeated && !is_target && bypass.is_none())
            || is_avoided(bypass, sender)
            || self.seen_queries.get(context.now, &id).is_some()
        {
            return;
        }
        if !self.flood_bucket.try_consume(context.now, FLOOD_RATE, 1) {
            return context.statistics.record_drop("query", DropReason::RateLimit);
        }
        let expires_at = context.now + QUERY_MEMORY;
        self.seen_queries.insert(context.now, id, (query, Some(sender)), expires_at);
        let is_attached = context.role.get_kiosk_hop_count().is_some();
        if !is_attached {
            self.add_host_route(context, origin, sender, SEARCHED_ROUTE_LIFETIME);
        }
        if is_target {
            send_reply(context, link, id, None);
            if is_attached && bypass.is_none() && matches!(context.role, Role::Phone(_)) {
                context.effects.push(Effect::UplinkSuspected);
            }
        } else if let Role::Kiosk(kiosk) = &context.role
            && let Some(Bypass { avoided, exit_target: Some(exit_target) }) = bypass
            && exit_target.is_none_or(|it| kiosk.backbone.has_route_without(it, avoided))
        {
            send_reply(context, link, id, context.config.credential);
        } else if is_repeated {
            self.flood_query(context, Some(link), Query { hop_limit: remaining_limit, ..query });
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        sender: Address,
        id: QueryId,
        proof @ (identity, signature): (PublicIdentity, Signature),
    ) {
        let Some(&mut (Query { target, bypass, .. }, ref mut previous)) =
            self.seen_queries.get_mut(context.now, &id)
        else {
            return;
        };
        let is_exit = || {
            let ledger_key = context.config.ledger_key;
            bypass.is_some_and(|bypass| bypass.exit_target.is_some())
                && (ledger_key.is_none() || identity.is_certified(ledger_key, NodeKind::Kiosk))
        };
        let is_valid = (identity.key.to_address() == target || is_exit())
            && verify_signature(identity.key, id.to_digest(), signature);
        if !is_valid || is_avoided(bypass, sender) {
            return context.statistics.record_error(WireError::Unauthenticated);
        }
        // Only the first reply to a query counts, so replies cannot loop.
        let Some(previous) = previous.take() else { return };
        match context.links.find_radio_link(previous) {
            Some(link) => context.links.send_message(link, &LinkMessage::Reply { id, proof }),
            None => drop(self.recent_targets.remove(context.now, &(target, bypass))),
        }
        let Some(Bypass { avoided, .. }) = bypass else {
            return self.add_host_route(context, target, sender, SEARCHED_ROUTE_LIFETIME);
        };
        self.unanswered.retain(|search| (search.target, search.bypass) != (target, bypass));
        context.effects.push(Effect::BypassFound { target, avoided, next_hop: sender });
    }
}

fn is_avoided(bypass: Option<Bypass>, neighbor: Address) -> bool {
    bypass.is_some_and(|bypass| bypass.avoided == neighbor.into())
}

fn send_reply(context: &mut Context, link: LinkId, id: QueryId, credential: Option<Credential>) {
    let identity = &context.config.identity;
    let proof =
        (PublicIdentity { key: identity.key(), credential }, identity.sign(&id.to_digest()));
    context.links.send_message(link, &LinkMessage::Reply { id, proof });
}
