//! Connects the reservation policy with the rest of the node.

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind, Now, Timestamp};
use meshpay_mesh::Mesh;
use meshpay_protocol::limits::MAX_RESERVATION_COUNT;
use meshpay_protocol::text::Contact;
use meshpay_protocol::{
    Activity, Amount, ChannelView, Engine, Identity, NodeKey, PaymentId, Refusal, ReservationId,
    ReservationPhase, ReservationView, RouteHop, Store, StoreError,
};

use super::advert::{AdvertRelay, Advertiser, Inbound, SignedAdvert};
use super::funds::take_percent;
use super::record::PolicyRecord;
use super::{
    Action, Advert, Coverage, Funds, Listing, Origin, PurchaseHistory, ReservationOptions,
    ReservationPolicy, VendorDirectory,
};
use crate::api::Preparation;
use crate::api::fee_limit::get_fee_limit;
use crate::fifo_map::FifoMap;
use crate::layers::has_internet_link;
use crate::payments::funds::is_usable;
use crate::peers::own_address::AddressBuilder;
use crate::reservations::{ReservationMessage, Reservations};
use crate::scope::Scope;

/// How long a reservation looks for routes: over the radio, and in a preparation.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2 * 3600);
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(120);
/// A node with live routes to this many kiosks is in a connected town, unless that has many more.
const MIN_CONNECTED_KIOSK_COUNT: usize = 4;
/// The record is stored this long after a change, so that a burst of payments writes it once.
const STORE_DELAY: Duration = Duration::from_secs(30);
/// The history entries in which a preparation looks for payees whose address the record lacks.
const PAYEE_ENTRY_COUNT: usize = 1000;
/// How long the policy opens nothing at a payee that has closed a reservation.
const CLOSE_BACKOFF: Duration = Duration::from_secs(86_400);

/// The policy, and what the node keeps for it.
#[derive(Debug)]
pub(crate) struct PolicyDriver {
    pub policy: ReservationPolicy,
    identity: Identity,
    advertiser: Advertiser,
    advert_relay: AdvertRelay,
    directory: VendorDirectory,
    /// Whether a payment or a reservation has changed since the restorations were checked.
    are_restorations_due: bool,
    /// The latest reservations that replace a closed one. The budget does not apply to them.
    restored_ids: FifoMap<ReservationId, (), MAX_RESERVATION_COUNT>,
    store_at: Option<Instant>,
}

impl PolicyDriver {
    pub fn load(
        options: ReservationOptions,
        identity: Identity,
        engine: &Engine,
        store: &dyn Store,
        now: Instant,
    ) -> Result<Self, StoreError> {
        Ok(Self {
            policy: ReservationPolicy::new(options, PolicyRecord::load(engine, store)?, now),
            identity,
            advertiser: Advertiser::default(),
            advert_relay: AdvertRelay::default(),
            directory: VendorDirectory::default(),
            are_restorations_due: true,
            restored_ids: FifoMap::default(),
            store_at: None,
        })
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let deadlines = [
            self.policy.get_next_deadline(),
            self.policy.get_follow_up_deadline(),
            self.directory.get_next_deadline(),
            self.get_restoration_deadline(),
            self.store_at,
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Has the next timeout check the restorations.
    pub fn schedule_restorations(&mut self) {
        self.are_restorations_due = true;
    }

    fn get_restoration_deadline(&self) -> Option<Instant> {
        let due_at = self.are_restorations_due.then_some(Instant(0));
        self.policy.record.release.restorations.iter().filter_map(|it| due_at.or(it.retry_at)).min()
    }

    fn restore_reservations(
        &mut self,
        scope: &mut Scope,
        reservations: &mut Reservations,
        now: Now,
        store: &dyn Store,
    ) {
        self.are_restorations_due = false;
        let funds = measure_funds(scope.engine, reservations, now);
        let statuses = (self.policy.record.release.restorations.iter())
            .map(|it| Some(scope.engine.get_payment(store, it.payment_id).ok()??.status))
            .collect();
        let history = self.policy.record.history.clone();
        let open = |payee: &Contact, capacity, origin| {
            let id =
                Self::start_search(&history, scope, reservations, now, payee, capacity, origin)
                    .ok()?;
            self.restored_ids.insert(id, ());
            Some(id)
        };
        if self.policy.advance_restorations(now.monotonic, &funds, statuses, open) {
            self.store_policy_record(scope.engine);
        }
    }

    /// Plans the reservations for an outage, and opens them unless `is_dry_run`.
    pub fn prepare_for_outage(
        &mut self,
        scope: &mut Scope,
        reservations: &mut Reservations,
        now: Now,
        store: &dyn Store,
        purchases: &[(Contact, Amount)],
        is_dry_run: bool,
    ) -> Result<Preparation, StoreError> {
        let (funds, mut policy) =
            (measure_funds(scope.engine, reservations, now), self.policy.clone());
        let (directory, payees) = (&self.directory, list_old_payees(store)?);
        let mut plan =
            policy.plan_preparation(now.monotonic, &funds, directory, (purchases, payees));
        let inbound = measure_inbound(scope.engine, scope.config.funding.max_channel_percent);
        let room = inbound.describe_room(funds.time, &policy.record.history);
        if !is_dry_run {
            self.policy = policy;
            let entries = plan.reservations.iter_mut();
            for (payee, planned) in entries.filter(|it| it.1.amount.0 > 0 && it.1.id.is_none()) {
                let result = self.open_automatic(
                    scope,
                    reservations,
                    now,
                    payee,
                    planned.amount,
                    Origin::Prepared,
                );
                planned.id = result.inspect_err(|_| planned.amount = Amount::ZERO).ok();
            }
            self.store_policy_record(scope.engine);
        }
        let reservations = plan
            .reservations
            .into_iter()
            .map(|(_, planned)| planned)
            .chain(plan.unfunded)
            .collect();
        Ok(Preparation {
            reservations,
            budget: plan.budget,
            vendor_budget: plan.vendor_budget,
            room,
        })
    }

    /// Sets the user's switch. Turning it off also ends the reservations that are not open yet.
    pub fn set_automatic_reservations(
        &mut self,
        scope: &mut Scope,
        reservations: &mut Reservations,
        now: Now,
        store: &dyn Store,
        is_enabled: bool,
    ) {
        self.policy.record.is_enabled = Some(is_enabled);
        if !is_enabled {
            self.policy.cancel_restoration_retries(|_| true);
            self.cancel_opening(scope, reservations, now, store, |_| true);
        }
        self.store_policy_record(scope.engine);
    }

    /// Notes that the user has closed a reservation at `payee`, or with not `is_declined` opened one.
    pub fn set_payee_declined(
        &mut self,
        scope: &mut Scope,
        reservations: &mut Reservations,
        now: Now,
        store: &dyn Store,
        payee: NodeKey,
        is_declined: bool,
    ) {
        self.policy.cancel_restoration_retries(|key| key == payee);
        let record = &mut self.policy.record;
        if is_declined {
            record.block_payee(payee.to_address(), scope.engine.get_time(now), Timestamp(u64::MAX));
            self.cancel_opening(scope, reservations, now, store, |view| view.peer == payee);
        } else {
            record.unblock_payee(payee.to_address());
        }
        self.store_policy_record(scope.engine);
    }

    /// Tells the policy of a new payment, which is a purchase if it has an `invoice_amount`.
    pub fn observe_payment(
        &mut self,
        scope: &Scope,
        now: Now,
        id: PaymentId,
        payee: &Contact,
        invoice_amount: Option<Amount>,
    ) {
        let times = scope.get_times(now);
        self.policy.handle_payment_start(times, id, payee, invoice_amount);
        self.schedule_record_write(now.monotonic);
    }

    /// Tells the policy of the new phase of a reservation of either role.
    pub fn observe_reservation(&mut self, now: Instant, view: &ReservationView) {
        if !view.is_outgoing {
            self.directory.schedule_flush(now);
        } else if view.phase == ReservationPhase::Open {
            self.policy.schedule_upkeep(now);
        }
        self.are_restorations_due |= view.is_outgoing;
    }

    /// Tells the policy that `payee` has asked for the close of a reservation.
    pub fn observe_close_request(&mut self, engine: &mut Engine, now: Now, payee: Address) {
        let time = engine.get_time(now);
        self.policy.record.block_payee(payee, time, time + CLOSE_BACKOFF);
        self.store_policy_record(engine);
    }

    /// Keeps the relays' fees of the `route` that the reservation `id` is about to take.
    pub fn observe_route(&mut self, engine: &mut Engine, id: ReservationId, route: &[RouteHop]) {
        let fees = &mut self.policy.record.release.relay_fees;
        fees.remove(&id);
        if let [relays @ .., _] = route
            && relays.len() > 1
            && Origin::from_id(id).is_some()
        {
            let open_ids = Vec::from_iter(engine.iter_reservations().map(|view| view.id));
            fees.retain(|id, _| open_ids.contains(id));
            fees.insert(id, relays.iter().map(|hop| hop.fee).collect());
            self.store_policy_record(engine);
        }
    }

    /// Tells the policy of a new invoice.
    pub fn observe_sale(&mut self, scope: &Scope, now: Now, amount: Amount) {
        self.policy.record.history.record_sale(scope.engine.get_time(now), amount);
        self.schedule_record_write(now.monotonic);
    }

    /// Tells the new `neighbor` of this vendor and of those just met, or over the internet of all known ones.
    pub fn send_advert(&mut self, scope: &mut Scope, now: Now, neighbor: Address) {
        if has_internet_link(scope.mesh, now.monotonic, neighbor) {
            return self.directory.add_peer(now.monotonic, neighbor);
        }
        for signed in self.advert_relay.take_copies(now.monotonic) {
            scope.send_reservation_message(
                now.monotonic,
                neighbor,
                &ReservationMessage::Advert(signed),
            );
        }
        let (times, engine) = (scope.get_times(now), &*scope.engine);
        let get_inbound = || measure_inbound(engine, scope.config.funding.max_channel_percent);
        let is_partitioned = scope.mesh.is_partitioned(now.monotonic);
        let Self { policy, advertiser, .. } = self;
        if policy.options.advertise
            && engine.find_reservation_peer_key(neighbor).is_none()
            && let Some(has_room) = advertiser.admit_advert(
                times,
                &policy.record.history,
                (neighbor, is_partitioned),
                get_inbound,
            )
        {
            let advert = self.make_advert(scope, now, has_room);
            let message = ReservationMessage::Advert(SignedAdvert::new(advert, &self.identity));
            scope.send_reservation_message(now.monotonic, neighbor, &message);
        }
    }

    /// Handles the `signed` advert that `source` has sent.
    pub fn handle_advert(
        &mut self,
        scope: &mut Scope,
        reservations: &mut Reservations,
        now: Now,
        store: &dyn Store,
        source: Address,
        signed: SignedAdvert,
    ) {
        let (instant, time) = scope.get_times(now);
        if scope.config.kind == NodeKind::Phone
            && signed.advert.vendor.key != scope.key
            && scope.mesh.iter_neighbors().any(|(address, _)| address == source)
        {
            self.advert_relay.insert_advert(instant, source, &signed);
            let get_funds = || measure_funds(scope.engine, reservations, now);
            let coverage = estimate_coverage(scope.mesh, instant);
            let actions = self.policy.handle_advert(time, coverage, signed.advert, get_funds);
            self.apply_actions(scope, reservations, now, store, actions);
        }
    }

    /// Handles the vendor `listings` that `source` has sent.
    pub fn handle_listings(
        &mut self,
        scope: &Scope,
        now: Now,
        source: Address,
        listings: Vec<Listing>,
    ) {
        let times @ (instant, _) = scope.get_times(now);
        if scope.engine.get_peer_key(source).is_some()
            && has_internet_link(scope.mesh, instant, source)
        {
            self.directory.merge(times, listings);
        }
    }

    pub fn handle_timeout(
        &mut self,
        scope: &mut Scope,
        reservations: &mut Reservations,
        now: Now,
        store: &dyn Store,
    ) {
        let (instant, time) = scope.get_times(now);
        let is_due = |deadline: Option<Instant>| deadline.is_some_and(|due_at| due_at <= instant);
        reservations.retry_online_searches(scope, instant);
        if is_due(self.get_restoration_deadline()) {
            self.restore_reservations(scope, reservations, now, store);
        }
        while is_due(self.policy.get_next_deadline()) {
            let get_funds = || measure_funds(scope.engine, reservations, now);
            let coverage = estimate_coverage(scope.mesh, instant);
            let actions = self.policy.handle_timeout((instant, time), coverage, get_funds);
            self.apply_actions(scope, reservations, now, store, actions);
        }
        if is_due(self.policy.get_follow_up_deadline()) {
            self.continue_preparation(scope, reservations, now, store);
        }
        if is_due(self.directory.get_next_deadline()) {
            self.flush_directory(scope, now);
        }
        if is_due(self.store_at) {
            // Sales may have made this node a vendor.
            self.directory.schedule_flush(instant);
            self.store_policy_record(scope.engine);
        }
    }

    /// Whether the wallet can still afford the reservation `id`, for which a route has been found.
    pub fn is_reservation_affordable(
        &self,
        engine: &Engine,
        reservations: &Reservations,
        now: Now,
        id: ReservationId,
    ) -> bool {
        Origin::from_id(id).is_none()
            || self.restored_ids.get(&id).is_some()
            || self.policy.is_within_budget(&measure_funds(engine, reservations, now), id)
    }

    /// A preparation continues only while the internet is up.
    fn continue_preparation(
        &mut self,
        scope: &mut Scope,
        reservations: &mut Reservations,
        now: Now,
        store: &dyn Store,
    ) {
        if !scope.is_online(now.monotonic) {
            return self.policy.end_preparation();
        }
        let jitter = f32::from(scope.engine.draw_reservation_id().0[0]) / 256.0;
        let funds = measure_funds(scope.engine, reservations, now);
        let Self { policy, directory, .. } = self;
        let action = policy.continue_preparation(now.monotonic, &funds, directory, jitter);
        self.apply_actions(scope, reservations, now, store, action);
    }

    fn make_advert(&self, scope: &Scope, now: Now, has_room: bool) -> Advert {
        let sales = self.policy.record.history.get_sales(scope.engine.get_time(now));
        let (mesh, router) = (&*scope.mesh, &scope.pathfinder.router);
        let builder = AddressBuilder { key: scope.key, kind: scope.config.kind, mesh, router };
        Advert { vendor: builder.make_address(now.monotonic), typical_amount: sales.1, has_room }
    }

    /// Lists this node if it is a vendor, and sends the directory's changes to the channel peers.
    fn flush_directory(&mut self, scope: &mut Scope, now: Now) {
        let (instant, time) = scope.get_times(now);
        let (mut directory, policy) = (std::mem::take(&mut self.directory), &self.policy);
        let inbound = measure_inbound(scope.engine, scope.config.funding.max_channel_percent);
        if let Some(customer_count) = inbound.count_customers(time, &policy.record.history)
            && policy.options.advertise
        {
            let advert = self.make_advert(scope, now, inbound.has_room_for_strangers());
            let listing = Listing { advert, customer_count, issued_at: time, hop_count: 0 };
            directory.publish(listing);
        }
        for (peer, listings) in
            directory.flush(instant, |it| has_internet_link(scope.mesh, instant, it))
        {
            scope.send_reservation_message(instant, peer, &ReservationMessage::Vendors(listings));
        }
        self.directory = directory;
    }

    fn cancel_opening(
        &mut self,
        scope: &mut Scope,
        reservations: &mut Reservations,
        now: Now,
        store: &dyn Store,
        is_match: impl Fn(&ReservationView) -> bool,
    ) {
        let funds = measure_funds(scope.engine, reservations, now);
        let opening = funds.iter_automatic().filter(|it| it.phase == ReservationPhase::Opening);
        let actions = opening.filter(|view| is_match(view)).map(|view| Action::Close(view.id));
        self.apply_actions(scope, reservations, now, store, actions);
    }

    /// Opens a newly planned reservation, which replaces the restorations at `payee`.
    fn open_automatic(
        &mut self,
        scope: &mut Scope,
        reservations: &mut Reservations,
        now: Now,
        payee: &Contact,
        capacity: Amount,
        origin: Origin,
    ) -> Result<ReservationId, Refusal> {
        let restorations = &mut self.policy.record.release.restorations;
        if restorations.extract_if(.., |it| it.payee.key == payee.key).count() > 0 {
            self.store_policy_record(scope.engine);
        }
        Self::start_search(
            &self.policy.record.history,
            scope,
            reservations,
            now,
            payee,
            capacity,
            origin,
        )
    }

    fn start_search(
        history: &PurchaseHistory,
        scope: &mut Scope,
        reservations: &mut Reservations,
        now: Now,
        payee: &Contact,
        capacity: Amount,
        origin: Origin,
    ) -> Result<ReservationId, Refusal> {
        let id = origin.tag_id(scope.engine.draw_reservation_id());
        let timeout = match origin {
            Origin::Learned => SEARCH_TIMEOUT,
            Origin::Prepared => PREPARATION_TIMEOUT,
        };
        reservations.open_reservation(
            scope,
            now,
            id,
            payee,
            (capacity, get_fee_limit(capacity, None)),
            timeout,
        )?;
        // In a partition a retry is expensive, and most meet the same full channel.
        if scope.mesh.is_partitioned(now.monotonic) && !history.has_paid(payee.key.to_address()) {
            reservations.disable_retries(id);
        }
        Ok(id)
    }

    pub(super) fn apply_actions(
        &mut self,
        scope: &mut Scope,
        reservations: &mut Reservations,
        now: Now,
        store: &dyn Store,
        actions: impl IntoIterator<Item = Action>,
    ) {
        for action in actions {
            match action {
                Action::Open { origin: Origin::Learned, .. }
                    if scope.mesh.is_congested(now.monotonic) => {}
                // At the limit on reservations, the payee's purchases take a route.
                Action::Open { payee, capacity, origin } => {
                    self.open_automatic(scope, reservations, now, &payee, capacity, origin).ok();
                }
                Action::Close(id) => {
                    reservations.close_reservation(scope, now, store, id);
                }
            }
        }
        self.schedule_record_write(now.monotonic);
    }

    fn schedule_record_write(&mut self, now: Instant) {
        if self.policy.record.history.is_changed {
            self.store_at.get_or_insert(now + STORE_DELAY);
        }
    }

    pub(super) fn store_policy_record(&mut self, engine: &mut Engine) {
        let Self { policy, store_at, .. } = self;
        (policy.record.history.is_changed, *store_at) = (false, None);
        policy.record.store_record(engine);
    }
}

pub(super) fn measure_funds(engine: &Engine, reservations: &Reservations, now: Now) -> Funds {
    let channels = Vec::from_iter(engine.iter_channels().filter(is_usable));
    // The ledger pays what a closing or closed channel holds into the account.
    let mut reservations = reservations.list_outgoing(engine);
    reservations.retain(|view| {
        engine.find_funding_channel(view.id).is_none_or(|id| channels.iter().any(|it| it.id == id))
    });
    Funds {
        time: engine.get_time(now),
        balance: channels.iter().map(|channel| channel.own_balance).sum(),
        channel_balances: channels.iter().map(|it| (it.peer, it.own_balance)).collect(),
        offered: channels.iter().map(|channel| channel.funding.outgoing_amount).sum(),
        reservations,
    }
}

/// `max_percent` is the share of a channel that funding locks may hold.
fn measure_inbound(engine: &Engine, max_percent: u8) -> Inbound {
    let channels = Vec::from_iter(engine.iter_channels().filter(is_usable));
    let compute_free = |channel: &ChannelView| {
        let reserved = channel.funding.incoming_amount;
        let total = [channel.peer_balance, reserved].into_iter().sum();
        take_percent(total, max_percent.min(100).into()).saturating_sub(reserved)
    };
    let capacities = Vec::from_iter(engine.iter_incoming_reservations().map(|it| it.capacity));
    Inbound {
        balance: channels.iter().map(|channel| channel.peer_balance).sum(),
        reserved: channels.iter().map(|channel| channel.funding.incoming_amount).sum(),
        free: channels.iter().map(compute_free).sum(),
        reservation_count: capacities.len(),
        capacity: capacities.into_iter().sum(),
    }
}

/// The payees of the latest payments, without routing hints.
fn list_old_payees(store: &dyn Store) -> Result<Vec<Contact>, StoreError> {
    let entries = Engine::list_history(store, None, PAYEE_ENTRY_COUNT)?.into_iter().rev();
    let payees = entries.filter_map(|entry| {
        let Activity::Sent(payment) = entry.activity else { return None };
        let (key, locator) = (payment.order.payee, payment.order.payee_locator);
        Some(Contact { key, kind: NodeKind::Phone, locator, hints: Vec::new() })
    });
    Ok(payees.collect())
}

fn estimate_coverage(mesh: &Mesh, now: Instant) -> Coverage {
    if mesh.is_partitioned(now) {
        Coverage::Partitioned
    } else if mesh.get_reachable_kiosk_count() >= MIN_CONNECTED_KIOSK_COUNT {
        Coverage::Connected
    } else {
        Coverage::Unknown
    }
}
