//! Opens and closes reservations, and finds their routes.

pub(crate) mod policy;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::limits::{MAX_EXPIRY_DISTANCE, MAX_HOP_COUNT, MAX_RESERVATION_COUNT};
use meshpay_protocol::text::Contact;
use meshpay_protocol::{
    Amount, Engine, FailureReason, Party, Refusal, ReleaseCause, ReservationId, ReservationOrder,
    ReservationPhase, ReservationView, RouteHop,
};

use self::policy::is_prepared_reservation;
use crate::context::NodeContext;
use crate::pathfinding::RouteRequest;
use crate::peers::PeerView;

/// The failed reservations that a node still lists, so that a client can learn why.
const MAX_FAILED_COUNT: usize = 32;

/// The most funding locks of one reservation. Each costs as much radio traffic as a payment, and a
/// search of hours would otherwise offer dozens to a beneficiary that has no room.
const MAX_FUNDING_LOCK_COUNT: usize = 4;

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
}

/// What a node keeps of reservations besides the engine's records. A boot loses it.
#[derive(Debug, Default)]
pub(crate) struct Reservations {
    searches: BTreeMap<ReservationId, ReservationSearch>,
    failed: VecDeque<ReservationView>,
    actions: VecDeque<ReservationAction>,
    online_retry_at: Option<Instant>,
    /// Whether the internet was up at the last start or retry of a search.
    was_online: bool,
}

impl Reservations {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.online_retry_at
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
            remaining_lock_count: MAX_FUNDING_LOCK_COUNT,
            remaining_fee_retry_count: MAX_HOP_COUNT,
            online_deadline,
            request,
            lacked_key: false,
        };
        self.searches.insert(id, search);
        Ok(view)
    }

    /// Makes the search of `id` end with its first refused funding lock.
    pub fn disable_retries(&mut self, id: ReservationId) {
        self.searches.entry(id).and_modify(|search| {
            (search.remaining_lock_count, search.remaining_fee_retry_count) = (1, 0)
        });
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
                self.online_retry_at = Some(now + ONLINE_RETRY_INTERVAL);
                self.retry_dropped_routes(engine, id);
            } else {
                self.abandon_reservation(engine, id, FailureReason::Timeout);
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
        let Some(order) = self.searches.get(&id).map(|it| it.order.clone()) else {
            return;
        };
        if !is_affordable {
            return self.abandon_reservation(engine, id, FailureReason::Cancelled);
        }
        let result = engine.start_reservation(context.as_engine_context(), &order, route);
        if let Err(cause) = result {
            let route = route.iter().map(|hop| hop.key.to_address()).collect();
            self.actions.push_back(ReservationAction::ReportFailedRoute {
                id,
                route,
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
        let view = self.finish_reservation_search(id, None);
        if let Some(view) = view.filter(|_| engine.iter_reservations().all(|it| it.id != id)) {
            self.fail_reservation(view, reason);
        }
    }

    /// Acts on the release of the funding lock of `view`, before the beneficiary accepted it.
    pub fn handle_failed_funding(
        &mut self,
        engine: &Engine,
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
        let (id, route) = (view.id, path.nodes.clone());
        self.actions.push_back(ReservationAction::ReportFailedRoute {
            id,
            route,
            hop_index,
            cause,
        });
        if is_last {
            let [sender, receiver] = [hop_index, hop_index + 1].map(|position| match position {
                0 => Party::Payer,
                _ if position >= path.nodes.len() => Party::Payee,
                _ => Party::Relay(path.nodes[position - 1]),
            });
            let reason = FailureReason::HopFailed { sender, receiver, cause };
            self.abandon_reservation(engine, view.id, reason);
        }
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
