//! Opens and closes reservations, and finds their routes.

pub(crate) mod policy;
mod refusals;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::limits::{MAX_EXPIRY_DISTANCE, MAX_HOP_COUNT, MAX_RESERVATION_COUNT};
use meshpay_protocol::text::Contact;
use meshpay_protocol::{
    Admission, Amount, Engine, FailureReason, FundingPriority, Party, Refusal, ReleaseCause,
    ReservationId, ReservationOrder, ReservationPhase, ReservationView, RouteHop,
};

use self::policy::{is_automatic_reservation, is_prepared_reservation};
use self::refusals::{LockSize, RefusedHops};
use crate::api::fee_limit::get_fee_limit;
use crate::context::NodeContext;
use crate::pathfinding::RouteRequest;
use crate::peers::PeerView;

/// The failed reservations that a node still lists, so that a client can learn why.
const MAX_FAILED_COUNT: usize = 32;

/// The most funding locks of one reservation. Each costs as much radio traffic as a payment, and a
/// search of hours would otherwise offer dozens to a beneficiary that has no room.
const MAX_FUNDING_LOCK_COUNT: usize = 4;
/// An automatic reservation has one fewer, since a smaller one follows it. It has this many with the
/// lowest priority, and in a partition, where each lock is carried over every hop and back.
const MAX_CHEAP_LOCK_COUNT: usize = 2;

/// An automatic reservation holds the relays' funds on every hop, so after a refusal it takes no route
/// with more than this many further hops. A smaller amount on the short route is more useful.
const MAX_DETOUR_HOP_COUNT: usize = 1;
/// How long it then waits over the internet for another route.
const ONLINE_DETOUR_TIMEOUT: Duration = Duration::from_secs(2);

/// The halvings of a reservation that the user's preparation has named, and the further time for each.
const MAX_HALVING_COUNT: u8 = 3;
const ONLINE_HALVING_TIMEOUT: Duration = Duration::from_secs(120);

/// The router knows only radio paths, so it takes a route over the internet for a carried one. It is
/// given the time for that, and asked again at short intervals while the peers fill its table.
const ONLINE_ROUTER_TIMEOUT: Duration = Duration::from_secs(2 * 3600);
const ONLINE_RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// What [`Reservations`] asks of the node.
#[derive(Debug)]
pub(crate) enum ReservationAction {
    StartSearch(ReservationId, RouteRequest),
    /// Ends the search of `id`. `route` is the one that succeeded.
    FinishSearch {
        id: ReservationId,
        route: Option<Vec<Address>>,
    },
    /// The node before `route[hop_index]` has released a funding lock of `id`.
    ReportFailedRoute {
        id: ReservationId,
        route: Vec<Address>,
        hop_index: usize,
        cause: ReleaseCause,
    },
    /// Has the router reconsider the routes that it took for unreachable.
    RefreshSearches,
    /// Tells the clients of a new phase.
    Announce(Box<ReservationView>),
}

/// The parameters of a new reservation.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReservationRequest<'a> {
    pub id: ReservationId,
    pub beneficiary: &'a Contact,
    /// Whether the beneficiary is a hub.
    pub is_routable: bool,
    pub capacity: Amount,
    /// The most that the relays get for the whole `capacity`.
    pub max_fee: Amount,
    /// How long new routes are tried. A funding lock that is under way then may still arrive.
    pub timeout: Duration,
}

/// A reservation whose search is running.
#[derive(Debug)]
struct ReservationSearch {
    order: ReservationOrder,
    /// Its view while it has no funding lock.
    view: ReservationView,
    request: RouteRequest,
    remaining_lock_count: usize,
    /// The releases for a fee that do not count as locks. Each corrects the fee of only one relay.
    remaining_fee_retry_count: usize,
    /// Whether the router has dropped a route because the key of a relay was unknown.
    lacked_key: bool,
    /// Present if the search is meant for the internet. It ends then, or when the internet fails.
    online_deadline: Option<Instant>,
    /// How often it may start again with half the capacity, once no route has room.
    remaining_halving_count: u8,
    min_capacity: Amount,
    /// If it is automatic and a hop had no room: the fewest hops of such a route, and the latest refusal.
    refusal: Option<(usize, FailureReason)>,
}

impl ReservationSearch {
    fn get_lock_size(&self) -> LockSize {
        LockSize { priority: self.order.id.get_priority(), capacity: self.order.capacity }
    }
}

/// What a node keeps of reservations besides the engine's records. A boot loses it.
#[derive(Debug, Default)]
pub(crate) struct Reservations {
    searches: BTreeMap<ReservationId, ReservationSearch>,
    failed: VecDeque<ReservationView>,
    refused_hops: RefusedHops,
    actions: VecDeque<ReservationAction>,
    online_retry_at: Option<Instant>,
    /// Whether the internet was up at the last start or retry of a search.
    was_online: bool,
}

impl Reservations {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.online_retry_at
    }

    /// Returns whether the search of a reservation that a client has requested or prepared is running.
    pub fn has_requested_search(&self) -> bool {
        self.searches.keys().any(|&id| !is_automatic_reservation(id) || is_prepared_reservation(id))
    }

    pub fn poll_action(&mut self) -> Option<ReservationAction> {
        self.actions.pop_front()
    }

    /// The reservations that this node funds, or looks for a route for.
    pub fn list_outgoing(&self, engine: &Engine) -> Vec<ReservationView> {
        let searching = self.searches.values().map(|search| &search.view);
        let mut views = Vec::from_iter(engine.iter_reservations());
        let unlocked = searching.filter(|view| views.iter().all(|other| other.id != view.id));
        views.extend(Vec::from_iter(unlocked.cloned()));
        views
    }

    pub fn record_missing_key(&mut self, id: ReservationId) {
        self.searches.entry(id).and_modify(|search| search.lacked_key = true);
    }

    /// Starts the search of `request`, which tries one route at a time.
    pub fn open_reservation(
        &mut self,
        engine: &Engine,
        context: NodeContext,
        request: ReservationRequest,
    ) -> Result<ReservationView, Refusal> {
        let ReservationRequest { id, beneficiary, is_routable, capacity, max_fee, timeout } =
            request;
        let now = context.now;
        if self.list_outgoing(engine).len() >= MAX_RESERVATION_COUNT {
            let limit = MAX_RESERVATION_COUNT;
            return Err(Refusal::LimitReached { subject: "reservations", limit });
        }
        let order = ReservationOrder {
            is_routable,
            id,
            beneficiary: beneficiary.key,
            beneficiary_locator: beneficiary.locator.clone(),
            funder_locator: context.peers.get_own_locator(),
            capacity,
            lifetime: MAX_EXPIRY_DISTANCE,
        };
        let view = ReservationView {
            id: order.id,
            is_outgoing: true,
            is_routable: order.is_routable,
            peer: beneficiary.key,
            capacity,
            paid: Amount::ZERO,
            redeemed: Amount::ZERO,
            locked: Amount::ZERO,
            expiry: now.wall + order.lifetime,
            phase: ReservationPhase::Opening,
            path: None,
        };
        let mut deadline = now.monotonic + timeout;
        // A preparation may come just before the internet links, as after a boot.
        let is_online = context.peers.is_online(engine);
        let online_deadline = (is_online || is_prepared_reservation(id)).then_some(deadline);
        self.was_online = is_online;
        if online_deadline.is_some() {
            deadline = deadline.max(now.monotonic + ONLINE_ROUTER_TIMEOUT);
            self.online_retry_at.get_or_insert(now.monotonic + ONLINE_RETRY_INTERVAL);
        }
        let request = RouteRequest {
            payee: beneficiary.key,
            hints: beneficiary.hints.clone(),
            amount: capacity,
            max_fee,
            deadline,
            is_invoice: false,
            uses_reservations: false,
        };
        self.actions.push_back(ReservationAction::StartSearch(id, request.clone()));
        let search = ReservationSearch {
            order,
            view: view.clone(),
            remaining_lock_count: match id.get_tag() {
                None => MAX_FUNDING_LOCK_COUNT,
                Some(tag)
                    if tag.priority == FundingPriority::Low || context.peers.is_partitioned() =>
                {
                    MAX_CHEAP_LOCK_COUNT
                }
                Some(_) => MAX_FUNDING_LOCK_COUNT - 1,
            },
            remaining_fee_retry_count: MAX_HOP_COUNT,
            online_deadline,
            request,
            lacked_key: false,
            remaining_halving_count: 0,
            min_capacity: capacity,
            refusal: None,
        };
        self.searches.insert(id, search);
        // The minimum of an online search must not extend a timeout that a suspend has used up.
        if timeout.is_zero() {
            self.abandon_reservation(engine, id, FailureReason::Timeout);
        }
        Ok(view)
    }

    /// Lets the search of `id` continue with as little as `min_capacity` where no route has room.
    pub fn allow_halving(&mut self, id: ReservationId, min_capacity: Amount) {
        if let Some(search) = self.searches.get_mut(&id) {
            search.remaining_halving_count = MAX_HALVING_COUNT;
            search.min_capacity = min_capacity.max(Amount(1));
        }
    }

    /// Starts the search of `id` anew with half the capacity. Returns whether that is allowed.
    fn halve_capacity(&mut self, engine: &Engine, id: ReservationId) -> bool {
        let Some(search) = self.searches.get_mut(&id) else { return false };
        let capacity = Amount(search.order.capacity.0 / 2).max(search.min_capacity);
        if search.remaining_halving_count == 0
            || capacity >= search.order.capacity
            || engine.iter_reservations().any(|view| view.id == id)
        {
            return false;
        }
        search.remaining_halving_count -= 1;
        search.order.capacity = capacity;
        search.view.capacity = capacity;
        search.request.amount = capacity;
        search.request.max_fee = search.request.max_fee.min(get_fee_limit(capacity, None));
        // A halving helps against a relay's share for one funder, which the first lock shows.
        search.remaining_lock_count = 1;
        search.refusal = None;
        search.online_deadline = search.online_deadline.map(|it| it + ONLINE_HALVING_TIMEOUT);
        self.actions.push_back(ReservationAction::FinishSearch { id, route: None });
        self.actions.push_back(ReservationAction::StartSearch(id, search.request.clone()));
        true
    }

    /// Continues or ends the searches that are meant for the internet.
    pub fn retry_online_searches(&mut self, engine: &Engine, peers: PeerView) {
        let now = peers.now;
        if self.online_retry_at.take_if(|retry_at| *retry_at <= now).is_none() {
            return;
        }
        let is_online = peers.is_online(engine);
        let has_failed = std::mem::replace(&mut self.was_online, is_online) && !is_online;
        let searches = self.searches.iter();
        let deadlines = searches.filter_map(|(id, search)| Some((*id, search.online_deadline?)));
        for (id, deadline) in Vec::from_iter(deadlines) {
            if !has_failed && now < deadline {
                self.retry_dropped_routes(engine, id);
            } else {
                self.abandon_reservation(engine, id, FailureReason::Timeout);
            }
            if self.searches.contains_key(&id) {
                self.online_retry_at = Some(now + ONLINE_RETRY_INTERVAL);
            }
        }
        self.actions.push_back(ReservationAction::RefreshSearches);
    }

    /// Starts the search of `id` anew if it lacked a key and has found no other route. Over the
    /// internet, keys follow the routing table within seconds.
    fn retry_dropped_routes(&mut self, engine: &Engine, id: ReservationId) {
        if let Some(search) = self.searches.get_mut(&id).filter(|it| it.lacked_key)
            && engine.iter_reservations().all(|view| view.id != id)
        {
            search.lacked_key = false;
            self.actions.push_back(ReservationAction::FinishSearch { id, route: None });
            self.actions.push_back(ReservationAction::StartSearch(id, search.request.clone()));
        }
    }

    /// Closes the reservation `id` at either end. Returns its view, or `None` if there is none.
    pub fn close_reservation(
        &mut self,
        engine: &mut Engine,
        context: NodeContext,
        id: ReservationId,
    ) -> Option<ReservationView> {
        let find = |reservations: &Self, engine: &Engine| {
            reservations.list_all(engine).into_iter().find(|view| view.id == id)
        };
        let before = find(self, engine)?;
        self.finish_reservation_search(id, None);
        engine.close_reservation(context.as_engine_context(), id);
        let phase = ReservationPhase::Closed;
        find(self, engine).or(Some(ReservationView { phase, locked: Amount::ZERO, ..before }))
    }

    /// The reservations of both roles, and the latest that failed.
    pub fn list_all(&self, engine: &Engine) -> Vec<ReservationView> {
        let mut views = self.list_outgoing(engine);
        views.extend(engine.iter_incoming_reservations());
        views.extend(self.failed.iter().cloned());
        views
    }

    /// Offers a funding lock along the `route` that the router has found, or gives up unless
    /// `is_affordable`.
    pub fn start_funding_lock(
        &mut self,
        engine: &mut Engine,
        context: NodeContext,
        id: ReservationId,
        route: &[RouteHop],
        is_affordable: bool,
    ) {
        let Some(search) = self.searches.get(&id) else { return };
        if !is_affordable {
            return self.abandon_reservation(engine, id, FailureReason::Cancelled);
        }
        let (now, nodes) =
            (context.now.monotonic, Vec::from_iter(route.iter().map(|hop| hop.key.to_address())));
        if let Some((hop_count, reason)) = search.refusal
            && route.len() > hop_count + MAX_DETOUR_HOP_COUNT
        {
            return self.abandon_reservation(engine, id, reason);
        }
        let refusal = self.refused_hops.find_refusal(now, &nodes, search.get_lock_size());
        if let Some(hop_index) = refusal.filter(|_| is_automatic_reservation(id)) {
            return self.report_refusal(now, id, nodes, hop_index, ReleaseCause::FundingLimit);
        }
        // A signed lock stays until the first hop returns. In a partition, a carrier may deliver it.
        let is_first_hop_absent = is_automatic_reservation(id)
            && !context.peers.is_partitioned()
            && nodes.first().is_some_and(|&peer| !context.peers.is_in_reach(peer));
        let result = if is_first_hop_absent {
            Err(ReleaseCause::Unreachable)
        } else {
            engine.start_reservation(context.as_engine_context(), &search.order, route)
        };
        if let Err(cause) = result {
            self.actions.push_back(ReservationAction::ReportFailedRoute {
                id,
                route: nodes,
                hop_index: 0,
                cause,
            });
        }
    }

    /// Ends the search of the reservation `id`, which has failed unless a funding lock is under way.
    pub fn abandon_reservation(
        &mut self,
        engine: &Engine,
        id: ReservationId,
        reason: FailureReason,
    ) {
        let refusal = self.searches.get(&id).and_then(|search| search.refusal);
        let reason = match (reason, refusal) {
            (
                FailureReason::Timeout | FailureReason::NoRoute | FailureReason::NoLiquidity,
                Some((_, refusal)),
            ) => refusal,
            _ => reason,
        };
        if matches!(reason, FailureReason::HopFailed { sender: Party::Relay(_), cause, .. } if is_lack_of_room(cause))
            && self.halve_capacity(engine, id)
        {
            return;
        }
        let view = self.finish_reservation_search(id, None);
        if let Some(view) = view.filter(|_| engine.iter_reservations().all(|it| it.id != id)) {
            self.fail_reservation(view, reason);
        }
    }

    /// Acts on the release of the funding lock of `view`, before the beneficiary accepted it.
    pub fn handle_failed_funding(
        &mut self,
        engine: &Engine,
        now: Instant,
        view: ReservationView,
        hop_index: usize,
        cause: ReleaseCause,
    ) {
        let (Some(path), Some(search)) = (&view.path, self.searches.get_mut(&view.id)) else {
            return self.fail_reservation(view, FailureReason::Timeout);
        };
        if matches!(cause, ReleaseCause::Fee(_)) && search.remaining_fee_retry_count > 0 {
            search.remaining_fee_retry_count -= 1;
        } else {
            search.remaining_lock_count -= 1;
        }
        let is_last = search.remaining_lock_count == 0;
        if is_lack_of_room(cause) {
            self.refused_hops.record_refusal(now, &path.nodes, hop_index, search.get_lock_size());
        }
        self.report_refusal(now, view.id, path.nodes.clone(), hop_index, cause);
        if is_last {
            self.abandon_reservation(
                engine,
                view.id,
                describe_refusal(&path.nodes, hop_index, cause),
            );
        }
    }

    /// Tells the search of `id` that the node before `route[hop_index]` refuses its lock with `cause`.
    fn report_refusal(
        &mut self,
        now: Instant,
        id: ReservationId,
        route: Vec<Address>,
        hop_index: usize,
        cause: ReleaseCause,
    ) {
        if let Some(search) = self.searches.get_mut(&id)
            && is_automatic_reservation(id)
            && is_lack_of_room(cause)
        {
            let hop_count = search.refusal.map_or(usize::MAX, |it| it.0).min(route.len());
            search.refusal = Some((hop_count, describe_refusal(&route, hop_index, cause)));
            search.online_deadline = search.online_deadline.map(|_| now + ONLINE_DETOUR_TIMEOUT);
        }
        self.actions.push_back(ReservationAction::ReportFailedRoute {
            id,
            route,
            hop_index,
            cause,
        });
    }

    /// Tells the clients of the new phase in `view`.
    pub fn announce_reservation(&mut self, view: Box<ReservationView>) {
        if let Some(path) = &view.path {
            let route = (view.phase == ReservationPhase::Open).then(|| path.nodes.clone());
            self.finish_reservation_search(view.id, route);
        }
        self.actions.push_back(ReservationAction::Announce(view));
    }

    fn finish_reservation_search(
        &mut self,
        id: ReservationId,
        route: Option<Vec<Address>>,
    ) -> Option<ReservationView> {
        self.actions.push_back(ReservationAction::FinishSearch { id, route });
        self.searches.remove(&id).map(|search| search.view)
    }

    fn fail_reservation(&mut self, view: ReservationView, reason: FailureReason) {
        let view = ReservationView { phase: ReservationPhase::Failed(reason), ..view };
        self.failed.retain(|other| other.id != view.id);
        self.failed.push_front(view.clone());
        self.failed.truncate(MAX_FAILED_COUNT);
        self.actions.push_back(ReservationAction::Announce(Box::new(view)));
    }
}

/// Whether a smaller reservation, or one with a higher priority, may pass a hop that refuses with `cause`.
fn is_lack_of_room(cause: ReleaseCause) -> bool {
    matches!(cause, ReleaseCause::FundingLimit | ReleaseCause::NoLiquidity)
}

fn describe_refusal(route: &[Address], hop_index: usize, cause: ReleaseCause) -> FailureReason {
    let [sender, receiver] = [hop_index, hop_index + 1].map(|position| match position {
        0 => Party::Payer,
        _ if position >= route.len() => Party::Payee,
        _ => Party::Relay(route[position - 1]),
    });
    FailureReason::HopFailed { sender, receiver, cause }
}
