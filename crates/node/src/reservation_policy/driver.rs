//! Connects the reservation policy with the rest of the node.

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind, Now, Rate, Timestamp, TokenBucket};
use meshpay_protocol::limits::MAX_RESERVATION_COUNT;
use meshpay_protocol::text::Contact;
use meshpay_protocol::{
    Activity, Amount, ChannelPhase, ChannelView, Engine, InvoiceId, NodeKey, Payment, PaymentId,
    Receipt, Refusal, ReservationId, ReservationPhase, ReservationView, Store, StoreError,
};

use super::advert::{Advertiser, Inbound};
use super::funds::take_percent;
use super::record::PolicyRecord;
use super::release::{EchoTarget, Releaser};
use super::{
    Action, Advert, Coverage, Funds, Listing, Origin, ReservationOptions, ReservationPolicy,
    VendorDirectory,
};
use crate::api::Preparation;
use crate::fifo_map::FifoMap;
use crate::node::Node;
use crate::pathfinding::{MeshRadio, RouteRequest, SearchSubject};
use crate::reservations::{ReservationMessage, Reservations};
use crate::wallet::get_fee_limit;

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
const ECHO_REPLY_RATE: Rate = Rate::per_second(20, 100);

/// The policy, and what the node keeps for it.
#[derive(Debug)]
pub(crate) struct PolicyDriver {
    pub policy: ReservationPolicy,
    pub(super) releaser: Releaser,
    advertiser: Advertiser,
    directory: VendorDirectory,
    /// What the next timeout carries out.
    due_actions: Vec<Action>,
    /// The latest reservations whose close the policy has asked for or seen.
    closed_ids: FifoMap<ReservationId, (), MAX_RESERVATION_COUNT>,
    echo_bucket: TokenBucket,
    store_at: Option<Instant>,
}

impl PolicyDriver {
    pub fn load(
        options: ReservationOptions,
        engine: &Engine,
        store: &dyn Store,
        now: Instant,
    ) -> Result<Self, StoreError> {
        Ok(Self {
            policy: ReservationPolicy::new(options, PolicyRecord::load(engine, store)?, now),
            releaser: Releaser::default(),
            advertiser: Advertiser::default(),
            directory: VendorDirectory::default(),
            due_actions: Vec::new(),
            closed_ids: FifoMap::default(),
            echo_bucket: TokenBucket::default(),
            store_at: None,
        })
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let deadlines = [
            self.policy.get_next_deadline(),
            self.policy.get_follow_up_deadline(),
            self.releaser.get_next_deadline(),
            self.directory.get_next_deadline(),
            self.due_actions.first().map(|_| Instant(0)),
            self.store_at,
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn handle_receipt(&mut self, receipt: &Receipt) {
        if let Some(id) = receipt.terms.invoice_id {
            self.advertiser.handle_paid_invoice(id);
        }
    }

    pub fn handle_payment_status(&mut self, now: Instant, payment: &Payment) {
        self.policy.handle_payment_status(now, payment);
        self.due_actions.extend(self.releaser.handle_payment_status(payment));
    }
}

pub(super) fn is_usable(channel: &ChannelView) -> bool {
    matches!(channel.phase, ChannelPhase::Open | ChannelPhase::Resuming)
}

fn measure_funds(engine: &Engine, reservations: &Reservations, time: Timestamp) -> Funds {
    let channels = Vec::from_iter(engine.iter_channels().filter(is_usable));
    Funds {
        time,
        balance: channels.iter().map(|channel| channel.own_balance).sum(),
        channel_balances: channels.iter().map(|it| (it.peer, it.own_balance)).collect(),
        offered: channels.iter().map(|channel| channel.funding.outgoing_amount).sum(),
        reservations: reservations.list_outgoing(engine),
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

impl Node {
    fn get_times(&self, now: Now) -> (Instant, Timestamp) {
        (now.monotonic, self.engine.get_time(now))
    }

    pub(super) fn measure_funds(&self, now: Now) -> Funds {
        measure_funds(&self.engine, &self.reservations, self.engine.get_time(now))
    }

    /// Plans the reservations for an outage, and opens them unless `is_dry_run`.
    pub(crate) fn prepare_for_outage(
        &mut self,
        now: Now,
        store: &dyn Store,
        purchases: &[(Contact, Amount)],
        is_dry_run: bool,
    ) -> Result<Preparation, StoreError> {
        let (funds, mut policy) = (self.measure_funds(now), self.policy_driver.policy.clone());
        let (directory, payees) = (&self.policy_driver.directory, list_old_payees(store)?);
        let mut plan =
            policy.plan_preparation(now.monotonic, &funds, directory, (purchases, payees));
        let inbound = measure_inbound(&self.engine, self.config.funding.max_channel_percent);
        let room = inbound.describe_room(funds.time, &policy.record.history);
        if !is_dry_run {
            self.policy_driver.policy = policy;
            for (payee, planned) in plan.reservations.iter_mut().filter(|it| it.1.amount.0 > 0) {
                let result = self.open_automatic(now, payee, planned.amount, Origin::Prepared);
                planned.id = result.inspect_err(|_| planned.amount = Amount::ZERO).ok();
            }
            self.store_policy_record();
        }
        let reservations = plan.reservations.into_iter().map(|(_, planned)| planned).collect();
        Ok(Preparation {
            reservations,
            budget: plan.budget,
            vendor_budget: plan.vendor_budget,
            room,
        })
    }

    /// Sets the user's switch. Turning it off also ends the reservations that are not open yet.
    pub(crate) fn set_automatic_reservations(
        &mut self,
        now: Now,
        store: &dyn Store,
        is_enabled: bool,
    ) {
        self.policy_driver.policy.record.is_enabled = Some(is_enabled);
        if !is_enabled {
            self.cancel_opening(now, store, |_| true);
        }
        self.store_policy_record();
    }

    /// Notes that the user has closed a reservation at `payee`, or with not `is_declined` opened one.
    pub(crate) fn set_payee_declined(
        &mut self,
        now: Now,
        store: &dyn Store,
        payee: NodeKey,
        is_declined: bool,
    ) {
        let record = &mut self.policy_driver.policy.record;
        if is_declined {
            record.block_payee(payee.to_address(), self.engine.get_time(now), Timestamp(u64::MAX));
            self.cancel_opening(now, store, |view| view.peer == payee);
        } else {
            record.unblock_payee(payee.to_address());
        }
        self.store_policy_record();
    }

    /// Tells the policy of a new payment, which is a purchase if it has an `invoice_amount`.
    pub(crate) fn observe_payment(
        &mut self,
        now: Now,
        id: PaymentId,
        payee: &Contact,
        invoice_amount: Option<Amount>,
    ) {
        let times = self.get_times(now);
        self.policy_driver.policy.handle_payment_start(times, id, payee, invoice_amount);
        self.schedule_record_write(now.monotonic);
    }

    /// Tells the policy of the new phase of a reservation of either role.
    pub(crate) fn observe_reservation(&mut self, now: Now, view: &ReservationView) {
        let ((instant, time), driver) = (self.get_times(now), &mut self.policy_driver);
        if !view.is_outgoing {
            driver.directory.schedule_flush(instant);
        } else if view.phase == ReservationPhase::Open {
            driver.policy.schedule_upkeep(instant);
        } else if driver.closed_ids.insert(view.id, ()) && time < view.expiry {
            // The policy did not ask for this close. It respects a payee that did.
            driver.policy.record.block_payee(view.peer.to_address(), time, time + CLOSE_BACKOFF);
            self.store_policy_record();
        }
    }

    /// Tells the policy of a new invoice.
    pub(crate) fn observe_sale(
        &mut self,
        now: Now,
        id: InvoiceId,
        amount: Amount,
        lifetime: Duration,
    ) {
        self.policy_driver.advertiser.handle_invoice(id, now.monotonic + lifetime);
        self.policy_driver.policy.record.history.record_sale(self.engine.get_time(now), amount);
        self.schedule_record_write(now.monotonic);
    }

    /// Tells the new `neighbor` of this vendor, or over the internet of all known ones.
    pub(crate) fn send_advert(&mut self, now: Now, neighbor: Address) {
        if self.has_internet_link(now.monotonic, neighbor) {
            return self.policy_driver.directory.add_peer(now.monotonic, neighbor);
        }
        let (times, engine) = (self.get_times(now), &self.engine);
        let get_inbound = || measure_inbound(engine, self.config.funding.max_channel_percent);
        let is_partitioned = self.mesh.is_partitioned(now.monotonic);
        let PolicyDriver { policy, advertiser, .. } = &mut self.policy_driver;
        if policy.options.advertise
            && engine.find_reservation_peer_key(neighbor).is_none()
            && let Some(has_room) = advertiser.admit_advert(
                times,
                &policy.record.history,
                (neighbor, is_partitioned),
                get_inbound,
            )
        {
            let message = ReservationMessage::Advert(self.make_advert(now, has_room));
            self.send_reservation_message(now.monotonic, neighbor, &message);
        }
    }

    /// Handles `message` from `source`. Returns the protocol message that it has brought.
    pub(crate) fn handle_reservation_message(
        &mut self,
        now: Now,
        store: &dyn Store,
        source: Address,
        message: ReservationMessage,
    ) -> Option<Vec<u8>> {
        let times @ (instant, time) = self.get_times(now);
        match message {
            ReservationMessage::Advert(advert) => {
                if self.config.kind == NodeKind::Phone
                    && advert.vendor.key.to_address() == source
                    && self.mesh.iter_neighbors().any(|(address, _)| address == source)
                {
                    let get_funds = || measure_funds(&self.engine, &self.reservations, time);
                    let coverage = self.estimate_coverage(instant);
                    let actions =
                        self.policy_driver.policy.handle_advert(time, coverage, advert, get_funds);
                    self.apply_actions(now, store, actions);
                }
            }
            ReservationMessage::Vendors(listings) => {
                if self.engine.get_peer_key(source).is_some()
                    && self.has_internet_link(instant, source)
                {
                    self.policy_driver.directory.merge(times, listings);
                }
            }
            ReservationMessage::Tunnel(packet) => {
                let packet = self.forward_tunnel_packet(instant, source, packet)?;
                if !packet.payload.is_empty() {
                    return Some(packet.payload);
                } else if packet.is_for_beneficiary {
                    self.start_tunnel_packet(instant, packet.id, false, Vec::new());
                } else {
                    self.policy_driver.releaser.handle_echo_reply(EchoTarget::Path(packet.id));
                }
            }
            ReservationMessage::EchoRequest => {
                if self.policy_driver.echo_bucket.try_consume(instant, ECHO_REPLY_RATE, 1) {
                    let mut waits = self.engine.list_voucher_waits();
                    waits.truncate(ReservationMessage::MAX_VOUCHER_WAIT_COUNT);
                    self.send_reservation_message(
                        instant,
                        source,
                        &ReservationMessage::EchoReply(waits),
                    );
                }
            }
            ReservationMessage::EchoReply(voucher_waits) => {
                self.record_contact(instant, source);
                self.contacts.record_answer(instant, source, voucher_waits);
                self.policy_driver.releaser.handle_echo_reply(EchoTarget::Payee(source));
            }
        }
        None
    }

    pub(crate) fn handle_policy_timeout(&mut self, now: Now, store: &dyn Store) {
        let (instant, time) = self.get_times(now);
        let is_due = |deadline: Option<Instant>| deadline.is_some_and(|due_at| due_at <= instant);
        self.retry_online_searches(instant);
        let mut actions = std::mem::take(&mut self.policy_driver.due_actions);
        actions.retain(|action| self.policy_driver.policy.is_allowed(time, action));
        self.apply_actions(now, store, actions);
        while is_due(self.policy_driver.policy.get_next_deadline()) {
            let get_funds = || measure_funds(&self.engine, &self.reservations, time);
            let coverage = self.estimate_coverage(instant);
            let actions =
                self.policy_driver.policy.handle_timeout((instant, time), coverage, get_funds);
            self.apply_actions(now, store, actions);
        }
        if is_due(self.policy_driver.policy.get_follow_up_deadline()) {
            self.continue_preparation(now, store);
        }
        if is_due(self.policy_driver.directory.get_next_deadline()) {
            self.flush_directory(now);
        }
        if is_due(self.policy_driver.store_at) {
            // Sales may have made this node a vendor.
            self.policy_driver.directory.schedule_flush(instant);
            self.store_policy_record();
        }
    }

    /// Whether the wallet can still afford the reservation `id`, for which a route has been found.
    pub(crate) fn is_reservation_affordable(&self, now: Now, id: ReservationId) -> bool {
        Origin::from_id(id).is_none()
            || self.policy_driver.policy.is_within_budget(&self.measure_funds(now), id)
    }

    pub(crate) fn start_payment_search(
        &mut self,
        now: Instant,
        id: PaymentId,
        request: &RouteRequest,
    ) {
        let radio = MeshRadio { mesh: &self.mesh, now };
        self.pathfinder.start_search(&radio, SearchSubject::Payment(id), request);
    }

    fn estimate_coverage(&self, now: Instant) -> Coverage {
        if self.mesh.is_partitioned(now) {
            Coverage::Partitioned
        } else if self.mesh.get_reachable_kiosk_count() >= MIN_CONNECTED_KIOSK_COUNT {
            Coverage::Connected
        } else {
            Coverage::Unknown
        }
    }

    /// A preparation continues only while the internet is up.
    fn continue_preparation(&mut self, now: Now, store: &dyn Store) {
        if !self.is_online(now.monotonic) {
            return self.policy_driver.policy.end_preparation();
        }
        let jitter = f32::from(self.engine.draw_reservation_id().0[0]) / 256.0;
        let funds = self.measure_funds(now);
        let PolicyDriver { policy, directory, .. } = &mut self.policy_driver;
        let action = policy.continue_preparation(now.monotonic, &funds, directory, jitter);
        self.apply_actions(now, store, action);
    }

    fn make_advert(&self, now: Now, has_room: bool) -> Advert {
        let sales = self.policy_driver.policy.record.history.get_sales(self.engine.get_time(now));
        Advert { vendor: self.make_address(now.monotonic), typical_amount: sales.1, has_room }
    }

    /// Lists this node if it is a vendor, and sends the directory's changes to the channel peers.
    fn flush_directory(&mut self, now: Now) {
        let (instant, time) = self.get_times(now);
        let (mut directory, policy) =
            (std::mem::take(&mut self.policy_driver.directory), &self.policy_driver.policy);
        let inbound = measure_inbound(&self.engine, self.config.funding.max_channel_percent);
        if let Some(customer_count) = inbound.count_customers(time, &policy.record.history)
            && policy.options.advertise
        {
            let advert = self.make_advert(now, inbound.has_room_for_strangers());
            let listing = Listing { advert, customer_count, issued_at: time, hop_count: 0 };
            directory.publish(listing);
        }
        for (peer, listings) in directory.flush(instant, |it| self.has_internet_link(instant, it)) {
            self.send_reservation_message(instant, peer, &ReservationMessage::Vendors(listings));
        }
        self.policy_driver.directory = directory;
    }

    fn cancel_opening(
        &mut self,
        now: Now,
        store: &dyn Store,
        is_match: impl Fn(&ReservationView) -> bool,
    ) {
        let funds = self.measure_funds(now);
        let opening = funds.iter_automatic().filter(|it| it.phase == ReservationPhase::Opening);
        let actions = opening.filter(|view| is_match(view)).map(|view| Action::Close(view.id));
        self.apply_actions(now, store, actions);
    }

    fn open_automatic(
        &mut self,
        now: Now,
        payee: &Contact,
        capacity: Amount,
        origin: Origin,
    ) -> Result<ReservationId, Refusal> {
        let id = origin.tag_id(self.engine.draw_reservation_id());
        let timeout = match origin {
            Origin::Learned => SEARCH_TIMEOUT,
            Origin::Prepared => PREPARATION_TIMEOUT,
        };
        self.open_reservation(now, id, payee, (capacity, get_fee_limit(capacity, None)), timeout)?;
        Ok(id)
    }

    pub(super) fn apply_actions(
        &mut self,
        now: Now,
        store: &dyn Store,
        actions: impl IntoIterator<Item = Action>,
    ) {
        for action in actions {
            match action {
                Action::Open { origin: Origin::Learned, .. }
                    if self.mesh.is_congested(now.monotonic) => {}
                // At the limit on reservations, the payee's purchases take a route.
                Action::Open { payee, capacity, origin } => {
                    self.open_automatic(now, &payee, capacity, origin).ok();
                }
                Action::Close(id) => {
                    self.policy_driver.closed_ids.insert(id, ());
                    self.close_reservation(now, store, id);
                }
            }
        }
        self.schedule_record_write(now.monotonic);
    }

    fn schedule_record_write(&mut self, now: Instant) {
        if self.policy_driver.policy.record.history.is_changed {
            self.policy_driver.store_at.get_or_insert(now + STORE_DELAY);
        }
    }

    fn store_policy_record(&mut self) {
        let PolicyDriver { policy, store_at, .. } = &mut self.policy_driver;
        (policy.record.history.is_changed, *store_at) = (false, None);
        self.engine.put_wallet_record(&policy.record);
    }
}
