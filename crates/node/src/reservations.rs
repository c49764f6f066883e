//! Finds routes for reservations, and pays from a reservation before it looks for a route.

mod message;
pub(crate) mod policy;
pub(crate) mod tunnel;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meshpay_base::{Address, Instant, Now};
use meshpay_protocol::limits::{MAX_EXPIRY_DISTANCE, MAX_HOP_COUNT, MAX_RESERVATION_COUNT};
use meshpay_protocol::text::Contact;
use meshpay_protocol::{
    Amount, Engine, FailureReason, Party, PaymentId, Refusal, ReleaseCause, ReservationId,
    ReservationOrder, ReservationPhase, ReservationView, RouteHop, Store,
};

pub(crate) use self::message::ReservationMessage;
use crate::api::WalletEvent;
use crate::api::io::Output;
use crate::payments::pathfinding::{MeshRadio, RouteRequest, SearchSubject};
use crate::reservations::policy::is_prepared_reservation;
use crate::scope::Scope;
use crate::transport::encode_locator;

/// The failed reservations that a node still lists, so that a client can learn why.
const MAX_FAILED_COUNT: usize = 32;

/// The most funding locks of one reservation. Each costs as much radio traffic as a payment, and a
/// search of hours would otherwise offer dozens to a beneficiary that has no room.
const MAX_FUNDING_LOCK_COUNT: usize = 4;

/// The router knows only radio paths, so it takes a route over the internet for a carried one. It is
/// given the time for that, and asked again at short intervals while the peers fill its table.
const ONLINE_ROUTER_TIMEOUT: Duration = Duration::from_secs(2 * 3600);
const ONLINE_RETRY_INTERVAL: Duration = Duration::from_secs(2);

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
    /// The searches of the payments that a voucher is expected to pay.
    deferred_searches: BTreeMap<PaymentId, RouteRequest>,
    online_retry_at: Option<Instant>,
    /// Whether the internet was up at the last start or retry of a search.
    was_online: bool,
}

impl Reservations {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.online_retry_at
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

    /// Forgets the deferred search of the payment `id`, which is no longer pending.
    pub fn cancel_deferred_search(&mut self, id: PaymentId) {
        self.deferred_searches.remove(&id);
    }

    /// Starts to reserve `capacity` at `beneficiary`, for at most `max_fee` in all. New routes are
    /// tried for `timeout`, one at a time; a funding lock that is under way then may still arrive.
    pub fn open_reservation(
        &mut self,
        scope: &mut Scope,
        now: Now,
        id: ReservationId,
        beneficiary: &Contact,
        (capacity, max_fee): (Amount, Amount),
        timeout: Duration,
    ) -> Result<ReservationView, Refusal> {
        if self.list_outgoing(scope.engine).len() >= MAX_RESERVATION_COUNT {
            let limit = MAX_RESERVATION_COUNT;
            return Err(Refusal::LimitReached { subject: "reservations", limit });
        }
        let order = ReservationOrder {
            id,
            beneficiary: beneficiary.key,
            beneficiary_locator: beneficiary.locator.clone(),
            funder_locator: encode_locator(scope.mesh.get_locator()),
            capacity,
            lifetime: MAX_EXPIRY_DISTANCE,
        };
        let view = ReservationView {
            id: order.id,
            is_outgoing: true,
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
        let is_online = scope.is_online(now.monotonic);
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
        };
        let radio = MeshRadio { mesh: scope.mesh, now: now.monotonic };
        scope.pathfinder.start_search(&radio, SearchSubject::Reservation(view.id), &request);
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
    pub fn retry_online_searches(&mut self, scope: &mut Scope, now: Instant) {
        if self.online_retry_at.take_if(|retry_at| *retry_at <= now).is_none() {
            return;
        }
        let is_online = scope.is_online(now);
        let has_failed = std::mem::replace(&mut self.was_online, is_online) && !is_online;
        let searches = self.searches.iter();
        let deadlines = searches.filter_map(|(id, search)| Some((*id, search.online_deadline?)));
        for (id, deadline) in Vec::from_iter(deadlines) {
            if !has_failed && now < deadline {
                self.online_retry_at = Some(now + ONLINE_RETRY_INTERVAL);
                self.retry_dropped_routes(scope, now, id);
            } else {
                self.abandon_reservation(scope, now, id, FailureReason::Timeout);
            }
        }
        scope.pathfinder.router.handle_reachability_changed(now);
    }

    /// Starts the search of `id` anew if it lacked a key and has found no other route. Over the
    /// internet, keys follow the routing table within seconds.
    fn retry_dropped_routes(&mut self, scope: &mut Scope, now: Instant, id: ReservationId) {
        if let Some(search) = self.searches.get_mut(&id).filter(|it| it.lacked_key)
            && scope.engine.iter_reservations().all(|view| view.id != id)
        {
            search.lacked_key = false;
            let (radio, subject) =
                (MeshRadio { mesh: scope.mesh, now }, SearchSubject::Reservation(id));
            scope.pathfinder.finish_search(now, subject, None);
            scope.pathfinder.start_search(&radio, subject, &search.request);
        }
    }

    /// Closes the reservation `id` at either end. Returns its view, or `None` if there is none.
    pub fn close_reservation(
        &mut self,
        scope: &mut Scope,
        now: Now,
        store: &dyn Store,
        id: ReservationId,
    ) -> Option<ReservationView> {
        let find = |reservations: &Self, engine: &Engine| {
            reservations.list_all(engine).into_iter().find(|view| view.id == id)
        };
        let before = find(self, scope.engine)?;
        self.finish_reservation_search(scope, now.monotonic, id, None);
        scope.call_engine(now, store, |engine, context| engine.close_reservation(context, id));
        let phase = ReservationPhase::Closed;
        find(self, scope.engine).or(Some(ReservationView { phase, locked: Amount::ZERO, ..before }))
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
        scope: &mut Scope,
        now: Now,
        store: &dyn Store,
        id: ReservationId,
        route: &[RouteHop],
        is_affordable: bool,
    ) {
        let Some(order) = self.searches.get(&id).map(|it| it.order.clone()) else {
            return;
        };
        if !is_affordable {
            return self.abandon_reservation(scope, now.monotonic, id, FailureReason::Cancelled);
        }
        let result = scope.call_engine(now, store, |engine, context| {
            engine.start_reservation(context, &order, route)
        });
        if let Err(cause) = result {
            let nodes = Vec::from_iter(route.iter().map(|hop| hop.key.to_address()));
            scope.report_failed_route(
                now.monotonic,
                SearchSubject::Reservation(id),
                (&nodes, 0),
                cause,
            );
        }
    }

    /// Ends the search of the reservation `id`, which has failed unless a funding lock is under way.
    pub fn abandon_reservation(
        &mut self,
        scope: &mut Scope,
        now: Instant,
        id: ReservationId,
        reason: FailureReason,
    ) {
        let view = self.finish_reservation_search(scope, now, id, None);
        if let Some(view) = view.filter(|_| scope.engine.iter_reservations().all(|it| it.id != id))
        {
            self.fail_reservation(scope, view, reason);
        }
    }

    /// Acts on the release of the funding lock of `view`, before the beneficiary accepted it.
    pub fn handle_failed_funding(
        &mut self,
        scope: &mut Scope,
        now: Instant,
        view: ReservationView,
        hop_index: usize,
        cause: ReleaseCause,
    ) {
        let (Some(path), Some(search)) = (&view.path, self.searches.get_mut(&view.id)) else {
            return self.fail_reservation(scope, view, FailureReason::Timeout);
        };
        if matches!(cause, ReleaseCause::Fee(_)) && search.remaining_fee_retry_count > 0 {
            search.remaining_fee_retry_count -= 1;
        } else {
            search.remaining_lock_count -= 1;
        }
        let is_last = search.remaining_lock_count == 0;
        scope.report_failed_route(
            now,
            SearchSubject::Reservation(view.id),
            (&path.nodes, hop_index),
            cause,
        );
        if is_last {
            let [sender, receiver] = [hop_index, hop_index + 1].map(|position| match position {
                0 => Party::Payer,
                _ if position >= path.nodes.len() => Party::Payee,
                _ => Party::Relay(path.nodes[position - 1]),
            });
            let reason = FailureReason::HopFailed { sender, receiver, cause };
            self.abandon_reservation(scope, now, view.id, reason);
        }
    }

    /// Tells the clients of the new phase in `view`.
    pub fn announce_reservation(
        &mut self,
        scope: &mut Scope,
        now: Now,
        view: Box<ReservationView>,
    ) {
        if let Some(path) = &view.path {
            let route = (view.phase == ReservationPhase::Open).then_some(&path.nodes[..]);
            self.finish_reservation_search(scope, now.monotonic, view.id, route);
        }
        scope.outputs.push(Output::Wallet(WalletEvent::Reservation(view)));
    }

    fn finish_reservation_search(
        &mut self,
        scope: &mut Scope,
        now: Instant,
        id: ReservationId,
        route: Option<&[Address]>,
    ) -> Option<ReservationView> {
        scope.pathfinder.finish_search(now, SearchSubject::Reservation(id), route);
        self.searches.remove(&id).map(|search| search.view)
    }

    fn fail_reservation(
        &mut self,
        scope: &mut Scope,
        view: ReservationView,
        reason: FailureReason,
    ) {
        let view = ReservationView { phase: ReservationPhase::Failed(reason), ..view };
        self.failed.retain(|other| other.id != view.id);
        self.failed.push_front(view.clone());
        self.failed.truncate(MAX_FAILED_COUNT);
        scope.outputs.push(Output::Wallet(WalletEvent::Reservation(Box::new(view))));
    }

    /// Pays the new payment `id` with a voucher if a reservation covers it, and returns whether one
    /// does. Keeps `request` for [`Self::handle_failed_voucher`].
    pub fn request_voucher(
        &mut self,
        scope: &mut Scope,
        now: Now,
        store: &dyn Store,
        id: PaymentId,
        request: RouteRequest,
    ) -> bool {
        let max_fee = request.max_fee;
        let has_voucher = scope.call_engine(now, store, |engine, context| {
            engine.request_voucher(context, id, max_fee)
        });
        self.deferred_searches.insert(id, request);
        has_voucher
    }

    /// Returns the search of the payment `id`, unless the payee's `cause` holds for any route.
    pub fn handle_failed_voucher(
        &mut self,
        scope: &mut Scope,
        now: Now,
        store: &dyn Store,
        id: PaymentId,
        cause: Option<ReleaseCause>,
    ) -> Option<RouteRequest> {
        let request = self.deferred_searches.remove(&id)?;
        match cause.and_then(FailureReason::from_payee_cause) {
            Some(reason) => {
                scope.call_engine(now, store, |engine, context| {
                    engine.fail_payment(context, id, reason)
                });
                None
            }
            None => Some(request),
        }
    }
}
