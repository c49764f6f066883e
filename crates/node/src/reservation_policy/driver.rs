//! Connects the reservation policy with the rest of the node.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind, Now, Timestamp};
use meshpay_protocol::text::Contact;
use meshpay_protocol::{
    Amount, ChannelPhase, ChannelView, Engine, Payment, PaymentId, PaymentStatus, ReservationPhase,
    Store, StoreError,
};

use super::advert::{Advert, Advertiser, Inbound};
use super::{Action, Funds, Habits, ReservationOptions, ReservationPolicy, get_unspent, tag_id};
use crate::node::Node;
use crate::pathfinding::{MeshRadio, RouteRequest, SearchSubject};
use crate::reservations::Reservations;
use crate::transport::pack_advert;
use crate::wallet::get_fee_limit;

/// How long the policy's reservation looks for routes.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2 * 3600);
/// The habits are stored this long after a change, so that a burst of payments writes them once.
const STORE_DELAY: Duration = Duration::from_secs(30);
/// A payment stops waiting for released money this long before its deadline, so that it fails for
/// the lack of funds and not by its timeout.
const RELEASE_WAIT_MARGIN: Duration = Duration::from_millis(500);

/// The policy, and what the node keeps for it.
#[derive(Debug)]
pub(crate) struct PolicyDriver {
    pub policy: ReservationPolicy,
    advertiser: Advertiser,
    store_at: Option<Instant>,
    /// The payments whose search starts when closed reservations have returned their money.
    waiting_payments: BTreeMap<PaymentId, RouteRequest>,
}

impl PolicyDriver {
    /// Habits that do not decode are learned anew.
    pub fn load(
        options: ReservationOptions,
        engine: &Engine,
        store: &dyn Store,
        now: Instant,
    ) -> Result<Self, StoreError> {
        let habits = match engine.get_wallet_record::<Habits>(store) {
            Err(StoreError::Corrupt { .. }) => None,
            result => result?,
        };
        Ok(Self {
            policy: ReservationPolicy::new(options, habits.unwrap_or_default(), now),
            advertiser: Advertiser::default(),
            store_at: None,
            waiting_payments: BTreeMap::new(),
        })
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let wait_ends = self.waiting_payments.values().map(get_wait_end);
        wait_ends.chain(self.store_at).chain(self.policy.get_next_deadline()).min()
    }

    pub fn handle_payment_status(&mut self, payment: &Payment) {
        self.policy.handle_payment_status(payment);
        if payment.status != PaymentStatus::Pending {
            self.waiting_payments.remove(&payment.order.id);
        }
    }
}

fn get_wait_end(request: &RouteRequest) -> Instant {
    Instant(request.deadline.0.saturating_sub(RELEASE_WAIT_MARGIN.as_micros() as u64))
}

fn is_usable(channel: &ChannelView) -> bool {
    matches!(channel.phase, ChannelPhase::Open | ChannelPhase::Resuming)
}

fn measure_funds(engine: &Engine, reservations: &Reservations, time: Timestamp) -> Funds {
    let balance = engine.iter_channels().filter(is_usable).map(|channel| channel.own_balance).sum();
    Funds { time, balance, reservations: reservations.list_outgoing(engine) }
}

fn measure_inbound(engine: &Engine) -> Inbound {
    let channels = Vec::from_iter(engine.iter_channels());
    Inbound {
        balance: channels.iter().map(|channel| channel.peer_balance).sum(),
        reserved: channels.iter().map(|channel| channel.funding.incoming_amount).sum(),
        reservation_count: engine.iter_incoming_reservations().count(),
    }
}

/// Whether the money that is on its way back is both needed and enough for `amount`.
fn awaits_release(funds: &Funds, amount: Amount) -> bool {
    let closing = funds.reservations.iter().filter(|view| view.phase == ReservationPhase::Closing);
    let expected: Amount = closing.map(get_unspent).chain([funds.balance]).sum();
    funds.balance < amount && amount <= expected
}

impl Node {
    fn get_times(&self, now: Now) -> (Instant, Timestamp) {
        (now.monotonic, self.engine.get_time(now))
    }

    fn measure_funds(&self, now: Now) -> Funds {
        measure_funds(&self.engine, &self.reservations, self.engine.get_time(now))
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
        self.schedule_habit_write(now.monotonic);
    }

    /// Tells the policy of a new invoice.
    pub(crate) fn observe_sale(&mut self, now: Now, amount: Amount) {
        self.policy_driver.policy.habits.record_sale(self.engine.get_time(now), amount);
        self.schedule_habit_write(now.monotonic);
    }

    /// Sends this vendor's advert, if it has one, to the new radio neighbor `neighbor`.
    pub(crate) fn send_advert(&mut self, now: Now, neighbor: Address) {
        let (times, engine) = (self.get_times(now), &self.engine);
        let PolicyDriver { policy, advertiser, .. } = &mut self.policy_driver;
        if policy.options.advertise
            && engine.find_reservation_peer_key(neighbor).is_none()
            && let Some(typical_amount) =
                advertiser.offer_advert(times, &policy.habits, neighbor, || measure_inbound(engine))
        {
            let advert = Advert { vendor: self.make_address(now.monotonic), typical_amount };
            self.mesh.send(now.monotonic, pack_advert(neighbor, &advert));
        }
    }

    /// Handles an `advert` from `source`. Returns whether that is a radio neighbor and its vendor.
    pub(crate) fn handle_advert(
        &mut self,
        now: Now,
        store: &dyn Store,
        source: Address,
        advert: Advert,
    ) -> bool {
        let is_valid = advert.vendor.key.to_address() == source
            && self.mesh.iter_neighbors().any(|(address, _)| address == source);
        if is_valid && self.config.kind == NodeKind::Phone {
            let times = self.get_times(now);
            let get_funds = || measure_funds(&self.engine, &self.reservations, times.1);
            let actions = self.policy_driver.policy.handle_advert(times, advert, get_funds);
            self.apply_actions(now, store, actions);
        }
        is_valid
    }

    pub(crate) fn handle_policy_timeout(&mut self, now: Now, store: &dyn Store) {
        let (instant, time) = self.get_times(now);
        while self.policy_driver.policy.get_next_deadline().is_some_and(|due_at| due_at <= instant)
        {
            let get_funds = || measure_funds(&self.engine, &self.reservations, time);
            let kiosk_count = self.mesh.get_reachable_kiosk_count();
            let actions =
                self.policy_driver.policy.handle_timeout((instant, time), kiosk_count, get_funds);
            self.apply_actions(now, store, actions);
        }
        self.resume_waiting_payments(now);
        if self.policy_driver.store_at.take_if(|store_at| *store_at <= instant).is_some() {
            self.policy_driver.policy.habits.is_changed = false;
            self.engine.put_wallet_record(&self.policy_driver.policy.habits);
        }
    }

    /// Starts the search of the payment `id`, after taking back reserved money if it needs that.
    pub(crate) fn start_funded_search(
        &mut self,
        now: Now,
        store: &dyn Store,
        id: PaymentId,
        request: RouteRequest,
    ) {
        if self.engine.iter_reservations().next().is_none() {
            return self.start_payment_search(now.monotonic, id, &request);
        }
        let waiting = self.policy_driver.waiting_payments.values();
        let amount: Amount = waiting.map(|other| other.amount).chain([request.amount]).sum();
        let with_fee = [amount, request.max_fee].into_iter().sum();
        let ids =
            self.policy_driver.policy.plan_release(&self.measure_funds(now), amount, with_fee);
        self.apply_actions(now, store, ids.into_iter().map(Action::Close).collect());
        self.policy_driver.waiting_payments.insert(id, request);
        self.resume_waiting_payments(now);
    }

    /// What a payment of `amount` would first take back from reservations, by hop.
    pub(crate) fn predict_release(&self, now: Now, amount: Amount) -> BTreeMap<[Address; 2], u64> {
        let funds = self.measure_funds(now);
        let with_fee = [amount, get_fee_limit(amount, None)].into_iter().sum();
        let ids = self.policy_driver.policy.plan_release(&funds, amount, with_fee);
        let mut released_cents = BTreeMap::new();
        for view in &funds.reservations {
            if (ids.contains(&view.id) || view.phase == ReservationPhase::Closing)
                && let Some(path) = &view.path
            {
                let senders = std::iter::once(self.key.to_address()).chain(path.nodes.clone());
                for (sender, receiver) in senders.zip(&path.nodes) {
                    *released_cents.entry([sender, *receiver]).or_default() += get_unspent(view).0;
                }
            }
        }
        released_cents
    }

    /// What a payment can take back from the policy's reservations.
    pub(crate) fn sum_releasable_funds(&self, now: Now) -> Amount {
        let funds = self.measure_funds(now);
        funds.iter_managed().filter(|view| view.path.is_some()).map(get_unspent).sum()
    }

    /// Starts the search of each waiting payment that has its money, or cannot get it in time.
    pub(crate) fn resume_waiting_payments(&mut self, now: Now) {
        if self.policy_driver.waiting_payments.is_empty() {
            return;
        }
        let mut funds = self.measure_funds(now);
        for (id, request) in std::mem::take(&mut self.policy_driver.waiting_payments) {
            if awaits_release(&funds, request.amount) && now.monotonic < get_wait_end(&request) {
                self.policy_driver.waiting_payments.insert(id, request);
            } else {
                funds.balance = funds.balance.saturating_sub(request.amount);
                // The router hears of a new balance only after its commit.
                for channel in self.engine.iter_channels().filter(is_usable) {
                    self.pathfinder.update_channel(
                        now.monotonic,
                        channel.peer.to_address(),
                        &channel,
                    );
                }
                self.start_payment_search(now.monotonic, id, &request);
            }
        }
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

    fn apply_actions(&mut self, now: Now, store: &dyn Store, actions: Vec<Action>) {
        for action in actions {
            match action {
                Action::Open { payee, capacity } => {
                    let id = tag_id(self.engine.draw_reservation_id());
                    let amounts = (capacity, get_fee_limit(capacity, None));
                    // At the limit on reservations, the payee's purchases take a route.
                    self.open_reservation(now, id, &payee, amounts, SEARCH_TIMEOUT).ok();
                }
                Action::Close(id) => drop(self.close_reservation(now, store, id)),
            }
        }
        self.schedule_habit_write(now.monotonic);
    }

    fn schedule_habit_write(&mut self, now: Instant) {
        if self.policy_driver.policy.habits.is_changed {
            self.policy_driver.store_at.get_or_insert(now + STORE_DELAY);
        }
    }
}
