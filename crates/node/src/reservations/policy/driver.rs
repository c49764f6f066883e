//! Connects the reservation policy with the rest of the node.

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind, Now, Timestamp};

use meshpay_protocol::limits::MAX_RESERVATION_COUNT;
use meshpay_protocol::text::Contact;
use meshpay_protocol::{
    Activity, Admission, Amount, ChannelView, Engine, Identity, NodeKey, PaymentId, Refusal,
    ReservationId, ReservationPhase, ReservationView, RouteHop, Store, StoreError,
};

use meshpay_routing::Radio;

use super::advert::{AdvertRelay, Advertiser, Inbound, SignedAdvert};
use super::funds::take_percent;
use super::record::PolicyRecord;
use super::{
    Action, Advert, Coverage, Funds, Listing, Origin, PurchaseHistory, ReservationOptions,
    ReservationPolicy, VendorDirectory, VendorList,
};
use crate::api::Preparation;
use crate::api::fee_limit::get_fee_limit;
use crate::context::NodeContext;
use crate::fifo_map::FifoMap;
use crate::peers::PeerView;
use crate::peers::own_address::AddressBuilder;
use crate::reservations::{ReservationRequest, Reservations};
use crate::transport::control::OutgoingControlMessage;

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
    kind: NodeKind,
    /// The share of a channel that funding locks may hold.
    max_channel_percent: u8,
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
        kind: NodeKind,
        max_channel_percent: u8,
        engine: &Engine,
        store: &dyn Store,
        now: Instant,
    ) -> Result<Self, StoreError> {
        Ok(Self {
            policy: ReservationPolicy::new(options, PolicyRecord::load(engine, store)?, now),
            identity,
            kind,
            max_channel_percent,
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
        engine: &mut Engine,
        reservations: &mut Reservations,
        context: NodeContext,
    ) {
        self.are_restorations_due = false;
        let funds = measure_funds(engine, reservations, context.now);
        let statuses = (self.policy.record.release.restorations.iter())
            .map(|it| Some(engine.get_payment(context.store, it.payment_id).ok()??.status))
            .collect();
        let history = self.policy.record.history.clone();
        let open = |payee: &Contact, capacity, origin| {
            let id = Self::start_search(
                &history,
                engine,
                reservations,
                context,
                payee,
                capacity,
                origin,
            )
            .ok()?;
            self.restored_ids.insert(id, ());
            Some(id)
        };
        if self.policy.advance_restorations(context.now.monotonic, &funds, statuses, open) {
            self.store_policy_record(engine);
        }
    }

    /// Plans the reservations for an outage, and opens them unless `is_dry_run`.
    pub fn prepare_for_outage(
        &mut self,
        engine: &mut Engine,
        reservations: &mut Reservations,
        context: NodeContext,
        purchases: &[(Contact, Amount)],
        is_dry_run: bool,
    ) -> Result<Preparation, StoreError> {
        let (funds, mut policy) =
            (measure_funds(engine, reservations, context.now), self.policy.clone());
        let (directory, payees) = (&self.directory, list_old_payees(context.store)?);
        let mut plan =
            policy.plan_preparation(context.now.monotonic, &funds, directory, (purchases, payees));
        let inbound = measure_inbound(engine, self.max_channel_percent);
        let room = inbound.describe_room(funds.time, &policy.record.history);
        if !is_dry_run {
            self.policy = policy;
            let entries = plan.reservations.iter_mut();
            for (payee, planned) in entries.filter(|it| it.1.amount.0 > 0 && it.1.id.is_none()) {
                let result = self.open_automatic(
                    engine,
                    reservations,
                    context,
                    payee,
                    planned.amount,
                    Origin::Prepared,
                );
                planned.id = result.inspect_err(|_| planned.amount = Amount::ZERO).ok();
            }
            self.store_policy_record(engine);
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
        engine: &mut Engine,
        reservations: &mut Reservations,
        context: NodeContext,
        is_enabled: bool,
    ) {
        self.policy.record.is_enabled = Some(is_enabled);
        if !is_enabled {
            self.policy.cancel_restoration_retries(|_| true);
            self.cancel_opening(engine, reservations, context, |_| true);
        }
        self.store_policy_record(engine);
    }

    /// Notes that the user has closed a reservation at `payee`, or with not `is_declined` opened one.
    pub fn set_payee_declined(
        &mut self,
        engine: &mut Engine,
        reservations: &mut Reservations,
        context: NodeContext,
        payee: NodeKey,
        is_declined: bool,
    ) {
        self.policy.cancel_restoration_retries(|key| key == payee);
        let record = &mut self.policy.record;
        if is_declined {
            record.block_payee(
                payee.to_address(),
                engine.get_time(context.now),
                Timestamp(u64::MAX),
            );
            self.cancel_opening(engine, reservations, context, |view| view.peer == payee);
        } else {
            record.unblock_payee(payee.to_address());
        }
        self.store_policy_record(engine);
    }

    /// Tells the policy of a new payment, which is a purchase if it has an `invoice_amount`.
    pub fn observe_payment(
        &mut self,
        engine: &Engine,
        now: Now,
        id: PaymentId,
        payee: &Contact,
        invoice_amount: Option<Amount>,
    ) {
        let times = (now.monotonic, engine.get_time(now));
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
    pub fn observe_sale(&mut self, engine: &Engine, now: Now, amount: Amount) {
        self.policy.record.history.record_sale(engine.get_time(now), amount);
        self.schedule_record_write(now.monotonic);
    }

    /// Returns the adverts of this vendor and of those just met, for the new `neighbor`. Over the
    /// internet, it schedules the listings of all known vendors instead.
    pub fn handle_new_neighbor(
        &mut self,
        engine: &Engine,
        context: NodeContext,
        own_address: &AddressBuilder,
        neighbor: Address,
    ) -> Vec<OutgoingControlMessage> {
        let times @ (instant, time) = context.get_times(engine);
        if context.peers.has_internet_link(neighbor) {
            self.directory.add_peer(instant, neighbor);
            return Vec::new();
        }
        let mut adverts = Vec::from_iter(self.advert_relay.take_copies(instant));
        let get_inbound = || measure_inbound(engine, self.max_channel_percent);
        if self.policy.options.advertise
            && engine.find_reservation_peer_key(neighbor).is_none()
            && let Some(has_room) = self.advertiser.admit_advert(
                times,
                &self.policy.record.history,
                (neighbor, context.peers.is_partitioned()),
                get_inbound,
            )
        {
            adverts.push(SignedAdvert::new(
                self.make_advert(own_address, time, has_room),
                &self.identity,
            ));
        }
        adverts.iter().map(|signed| signed.address_to(neighbor)).collect()
    }

    /// Handles the `signed` advert that `source` has sent.
    pub fn handle_advert(
        &mut self,
        engine: &mut Engine,
        reservations: &mut Reservations,
        context: NodeContext,
        source: Address,
        signed: SignedAdvert,
    ) {
        let (instant, time) = context.get_times(engine);
        if self.kind == NodeKind::Phone
            && signed.advert.vendor.key != self.identity.key()
            && context.peers.iter_neighbors().any(|address| address == source)
        {
            self.advert_relay.insert_advert(instant, source, &signed);
            let get_funds = || measure_funds(engine, reservations, context.now);
            let coverage = estimate_coverage(context.peers);
            let actions = self.policy.handle_advert(time, coverage, signed.advert, get_funds);
            self.apply_actions(engine, reservations, context, actions);
        }
    }

    /// Handles the vendor `listings` that `source` has sent.
    pub fn handle_listings(
        &mut self,
        engine: &Engine,
        context: NodeContext,
        source: Address,
        listings: Vec<Listing>,
    ) {
        if engine.get_peer_key(source).is_some() && context.peers.has_internet_link(source) {
            self.directory.merge(context.get_times(engine), listings);
        }
    }

    /// Runs the due timers. Returns the listings to send.
    pub fn handle_timeout(
        &mut self,
        engine: &mut Engine,
        reservations: &mut Reservations,
        context: NodeContext,
        own_address: &AddressBuilder,
    ) -> Vec<OutgoingControlMessage> {
        let (instant, time) = context.get_times(engine);
        let is_due = |deadline: Option<Instant>| deadline.is_some_and(|due_at| due_at <= instant);

        if is_due(self.get_restoration_deadline()) {
            self.restore_reservations(engine, reservations, context);
        }
        while is_due(self.policy.get_next_deadline()) {
            let get_funds = || measure_funds(engine, reservations, context.now);
            let coverage = estimate_coverage(context.peers);
            let actions = self.policy.handle_timeout((instant, time), coverage, get_funds);
            self.apply_actions(engine, reservations, context, actions);
        }
        if is_due(self.policy.get_follow_up_deadline()) {
            self.continue_preparation(engine, reservations, context);
        }
        let listings = match is_due(self.directory.get_next_deadline()) {
            true => self.flush_directory(engine, context, own_address),
            false => Vec::new(),
        };
        if is_due(self.store_at) {
            // Sales may have made this node a vendor.
            self.directory.schedule_flush(instant);
            self.store_policy_record(engine);
        }
        listings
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
        engine: &mut Engine,
        reservations: &mut Reservations,
        context: NodeContext,
    ) {
        if !context.peers.is_online(engine) {
            return self.policy.end_preparation();
        }
        let jitter = f32::from(engine.draw_reservation_id().0[0]) / 256.0;
        let funds = measure_funds(engine, reservations, context.now);
        let Self { policy, directory, .. } = self;
        let action = policy.continue_preparation(context.now.monotonic, &funds, directory, jitter);
        self.apply_actions(engine, reservations, context, action);
    }

    fn make_advert(&self, own_address: &AddressBuilder, time: Timestamp, has_room: bool) -> Advert {
        let typical_amount = self.policy.record.history.get_sales(time).1;
        Advert { vendor: own_address.make_address(), typical_amount, has_room }
    }

    /// Lists this node if it is a vendor. Returns the directory's changes for the channel peers.
    fn flush_directory(
        &mut self,
        engine: &Engine,
        context: NodeContext,
        own_address: &AddressBuilder,
    ) -> Vec<OutgoingControlMessage> {
        let (instant, time) = context.get_times(engine);
        let inbound = measure_inbound(engine, self.max_channel_percent);
        if let Some(customer_count) = inbound.count_customers(time, &self.policy.record.history)
            && self.policy.options.advertise
        {
            let advert = self.make_advert(own_address, time, inbound.has_room_for_strangers());
            self.directory.publish(Listing {
                advert,
                customer_count,
                issued_at: time,
                hop_count: 0,
            });
        }
        let updates = self.directory.flush(instant, |peer| context.peers.has_internet_link(peer));
        updates.into_iter().map(|(peer, listings)| VendorList(listings).address_to(peer)).collect()
    }

    /// Closes the automatic reservations `ids` for the payment `payment_id`. They are opened again
    /// if that payment leaves their money.
    pub fn reclaim_reservations(
        &mut self,
        engine: &mut Engine,
        reservations: &mut Reservations,
        context: NodeContext,
        payment_id: PaymentId,
        mut ids: Vec<ReservationId>,
    ) {
        let funds = measure_funds(engine, reservations, context.now);
        // Some may be closing already.
        ids.retain(|id| funds.iter_automatic().any(|view| view.id == *id));
        for view in funds.reservations.iter().filter(|view| ids.contains(&view.id)) {
            self.policy.add_restoration(payment_id, view);
        }
        self.store_policy_record(engine);
        self.apply_actions(engine, reservations, context, ids.into_iter().map(Action::Close));
    }

    fn cancel_opening(
        &mut self,
        engine: &mut Engine,
        reservations: &mut Reservations,
        context: NodeContext,
        is_match: impl Fn(&ReservationView) -> bool,
    ) {
        let funds = measure_funds(engine, reservations, context.now);
        let opening = funds.iter_automatic().filter(|it| it.phase == ReservationPhase::Opening);
        let actions = opening.filter(|view| is_match(view)).map(|view| Action::Close(view.id));
        self.apply_actions(engine, reservations, context, actions);
    }

    /// Opens a newly planned reservation, which replaces the restorations at `payee`.
    fn open_automatic(
        &mut self,
        engine: &mut Engine,
        reservations: &mut Reservations,
        context: NodeContext,
        payee: &Contact,
        capacity: Amount,
        origin: Origin,
    ) -> Result<ReservationId, Refusal> {
        let restorations = &mut self.policy.record.release.restorations;
        if restorations.extract_if(.., |it| it.payee.key == payee.key).count() > 0 {
            self.store_policy_record(engine);
        }
        Self::start_search(
            &self.policy.record.history,
            engine,
            reservations,
            context,
            payee,
            capacity,
            origin,
        )
    }

    fn start_search(
        history: &PurchaseHistory,
        engine: &mut Engine,
        reservations: &mut Reservations,
        context: NodeContext,
        payee: &Contact,
        capacity: Amount,
        origin: Origin,
    ) -> Result<ReservationId, Refusal> {
        let id = origin.tag_id(engine.draw_reservation_id());
        let timeout = match origin {
            Origin::Learned => SEARCH_TIMEOUT,
            Origin::Prepared => PREPARATION_TIMEOUT,
        };
        let max_fee = get_fee_limit(capacity, None);
        let request = ReservationRequest {
            id,
            beneficiary: payee,
            is_routable: false,
            capacity,
            max_fee,
            timeout,
        };
        reservations.open_reservation(engine, context, request)?;
        // In a partition a retry is expensive, and most meet the same full channel.
        if context.peers.is_partitioned() && !history.has_paid(payee.key.to_address()) {
            reservations.disable_retries(id);
        }
        Ok(id)
    }

    fn apply_actions(
        &mut self,
        engine: &mut Engine,
        reservations: &mut Reservations,
        context: NodeContext,
        actions: impl IntoIterator<Item = Action>,
    ) {
        for action in actions {
            match action {
                Action::Open { origin: Origin::Learned, .. } if context.peers.is_congested() => {}
                // At the limit on reservations, the payee's purchases take a route.
                Action::Open { payee, capacity, origin } => {
                    self.open_automatic(engine, reservations, context, &payee, capacity, origin)
                        .ok();
                }
                Action::Close(id) => {
                    reservations.close_reservation(engine, context, id);
                }
            }
        }
        self.schedule_record_write(context.now.monotonic);
    }

    fn schedule_record_write(&mut self, now: Instant) {
        if self.policy.record.history.is_changed {
            self.store_at.get_or_insert(now + STORE_DELAY);
        }
    }

    fn store_policy_record(&mut self, engine: &mut Engine) {
        let Self { policy, store_at, .. } = self;
        (policy.record.history.is_changed, *store_at) = (false, None);
        policy.record.store_record(engine);
    }
}

pub(crate) fn measure_funds(engine: &Engine, reservations: &Reservations, now: Now) -> Funds {
    let channels = Vec::from_iter(engine.iter_channels().filter(ChannelView::is_usable));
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
    let channels = Vec::from_iter(engine.iter_channels().filter(ChannelView::is_usable));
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

fn estimate_coverage(peers: PeerView) -> Coverage {
    if peers.is_partitioned() {
        Coverage::Partitioned
    } else if peers.get_reachable_kiosk_count() >= MIN_CONNECTED_KIOSK_COUNT {
        Coverage::Connected
    } else {
        Coverage::Unknown
    }
}
