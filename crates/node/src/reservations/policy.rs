//! Decides where the wallet reserves money, how much, and when it takes the money back.
//!
//! The policy opens a reservation in preparation for an outage, after a purchase that was slow, and
//! ahead of time at a vendor that advertises itself. It changes only the reservations that it has
//! opened, and a purchase that fails changes none. `journal/decisions/reservation-policy.md` compares the
//! alternatives.

mod advert;
mod directory;
mod driver;
mod funds;
mod history;
mod preparation;
mod record;

mod restoration;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use meshpay_base::{Address, Instant, Timestamp};
use meshpay_protocol::text::Contact;
use meshpay_protocol::{
    Amount, FailureReason, NodeKey, Path, Payment, PaymentId, PaymentStatus, ReleaseCause,
    ReservationId, ReservationPhase, ReservationView,
};

pub(crate) use self::advert::Advert;
use self::directory::VendorDirectory;
pub(crate) use self::directory::{Listing, VendorList};
pub(crate) use self::driver::{PolicyDriver, measure_funds};
pub use self::funds::is_automatic_reservation;
pub(crate) use self::funds::{Funds, is_prepared_reservation};
use self::funds::{Origin, get_remainder, get_unspent, take_percent};
use self::history::PurchaseHistory;
use self::preparation::FollowUp;
use self::record::PolicyRecord;
use crate::config::ReservationOptions;

/// A purchase that takes this long is slow.
const SLOW_PURCHASE_TIME: Duration = Duration::from_secs(3);
/// One that takes this long had no live route.
const CARRIED_PURCHASE_TIME: Duration = Duration::from_secs(120);
const MAX_ADVERTISER_COUNT: usize = 32;
const MAX_WATCHED_PURCHASE_COUNT: usize = 64;
/// A reservation that has paid nothing for this long is closed, unless it is kept for an outage.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4 * 86_400);
const UPKEEP_INTERVAL: Duration = Duration::from_secs(3600);
/// A payee gets another reservation when its reservations hold less than this share of the target.
const REFILL_PERCENT: u64 = 60;
/// No reservation is opened for less than this share of the target.
const MIN_CAPACITY_PERCENT: u64 = 60;
/// A remainder below this share of another open reservation at the same payee is closed.
const REMAINDER_PERCENT: u64 = 15;
/// The share of the budget for payees that the user has never paid.
const SPECULATIVE_BUDGET_PERCENT: u64 = 50;
/// The share of the budget for one payee.
const PAYEE_BUDGET_PERCENT: u64 = 50;
/// What a plan leaves of that for fees. A relay with as much money takes no more than that share.
const FEE_MARGIN_PERCENT: u64 = 2;
/// No stranger's advert is followed while this many reservations are opening or have just failed.
const MAX_OPENING_COUNT: usize = 4;

/// What the policy asks of the node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Open { payee: Contact, capacity: Amount, origin: Origin },
    Close(ReservationId),
}

/// How much of the town a node reaches by live routes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Coverage {
    /// One slow purchase is taken as an exception.
    Connected,
    /// Every purchase is slow, a reservation is expensive to open, and vendors advertise.
    Partitioned,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    PaidByRoute,
    PaidByVoucher { is_automatic: bool },
    Failed,
}

#[derive(Clone, Debug)]
struct Purchase {
    id: PaymentId,
    payee: Contact,
    started_at: Instant,
    /// Whether a channel lacked funds for it. A reservation would only take more of them.
    lacked_liquidity: bool,
    /// How and when it ended.
    end: Option<(Outcome, Instant)>,
}

/// The most that the wallet reserves, and what is left of that.
struct Budget {
    total: Amount,
    room: Amount,
    /// What is left for payees that the user has never paid.
    speculative_room: Amount,
}

impl Budget {
    fn get_room(&self, has_paid: bool) -> Amount {
        if has_paid { self.room } else { self.room.min(self.speculative_room) }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct ReservationPolicy {
    pub options: ReservationOptions,
    record: PolicyRecord,
    /// The purchases that are not evaluated yet.
    purchases: Vec<Purchase>,
    /// The senders of the latest adverts, the latest first.
    advertisers: VecDeque<Address>,
    follow_up: Option<FollowUp>,
    upkeep_at: Option<Instant>,
}

impl ReservationPolicy {
    fn new(options: ReservationOptions, record: PolicyRecord, now: Instant) -> Self {
        let upkeep_at = Some(now + UPKEEP_INTERVAL);
        Self {
            options,
            record,
            purchases: Vec::new(),
            advertisers: VecDeque::new(),
            follow_up: None,
            upkeep_at,
        }
    }

    /// Whether the wallet opens reservations by itself.
    pub fn is_enabled(&self) -> bool {
        self.record.is_enabled.unwrap_or(self.options.enabled)
    }

    /// Notes that an attempt of the payment `id` was released with `cause`.
    pub fn handle_failed_attempt(&mut self, id: PaymentId, cause: ReleaseCause) {
        if let Some(purchase) = self.purchases.iter_mut().find(|purchase| purchase.id == id) {
            purchase.lacked_liquidity |= cause == ReleaseCause::NoLiquidity;
        }
    }

    /// Whether the user's choices allow `action`, which may have been planned before them.
    fn is_allowed(&self, time: Timestamp, action: &Action) -> bool {
        let Action::Open { payee, .. } = action else { return true };
        self.is_enabled() && !self.record.is_blocked(payee.key.to_address(), time)
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        let ends = self.purchases.iter().filter_map(|purchase| purchase.end);
        ends.map(|(_, ended_at)| ended_at).chain(self.upkeep_at).min()
    }

    fn get_follow_up_deadline(&self) -> Option<Instant> {
        self.follow_up.as_ref().filter(|_| self.is_enabled()).map(|follow_up| follow_up.due_at)
    }

    fn end_preparation(&mut self) {
        self.follow_up = None;
    }

    fn schedule_upkeep(&mut self, now: Instant) {
        self.upkeep_at.get_or_insert(now + UPKEEP_INTERVAL);
    }

    /// Notes the start of a payment. Only one of an invoice is a purchase.
    fn handle_payment_start(
        &mut self,
        (now, time): (Instant, Timestamp),
        id: PaymentId,
        payee: &Contact,
        purchase_amount: Option<Amount>,
    ) {
        let address = payee.key.to_address();
        let Some(amount) = purchase_amount else {
            return self.record.history.record_use(time, address);
        };
        self.record.history.record_purchase(time, address, amount);
        self.record.save_contact(payee);
        if self.is_enabled() && self.purchases.len() < MAX_WATCHED_PURCHASE_COUNT {
            let payee = payee.clone();
            let purchase =
                Purchase { id, payee, started_at: now, lacked_liquidity: false, end: None };
            self.purchases.push(purchase);
        }
    }

    pub fn handle_payment_status(&mut self, now: Instant, payment: &Payment) {
        if let PaymentStatus::Saved { .. } = payment.status {
            self.delay_restorations(now);
        }
        let outcome = match &payment.status {
            PaymentStatus::Pending | PaymentStatus::Committed { .. } => return,
            PaymentStatus::Saved { path: Some(Path { reservation: Some(id), .. }), .. } => {
                Outcome::PaidByVoucher { is_automatic: is_automatic_reservation(*id) }
            }
            PaymentStatus::Saved { .. } => Outcome::PaidByRoute,
            PaymentStatus::Failed(reason, _)
                if reason.as_str() == FailureReason::NoLiquidity.as_str() =>
            {
                self.handle_failed_attempt(payment.order.id, ReleaseCause::NoLiquidity);
                Outcome::Failed
            }
            _ => Outcome::Failed,
        };
        self.record_outcome(now, payment.order.id, outcome);
    }

    fn record_outcome(&mut self, now: Instant, id: PaymentId, outcome: Outcome) {
        if let Some(purchase) = self.purchases.iter_mut().find(|purchase| purchase.id == id) {
            purchase.end.get_or_insert((outcome, now));
        }
    }

    /// Handles one due timer. `get_funds` is called only if a decision depends on it.
    fn handle_timeout(
        &mut self,
        (now, time): (Instant, Timestamp),
        coverage: Coverage,
        get_funds: impl FnOnce() -> Funds,
    ) -> Vec<Action> {
        if let Some(index) = self.purchases.iter().position(|purchase| purchase.end.is_some()) {
            let purchase = self.purchases.remove(index);
            if self.evaluate_purchase(time, &purchase, coverage) && self.is_enabled() {
                return self.refill(&get_funds(), purchase.payee, None);
            }
        } else if self.upkeep_at.take_if(|upkeep_at| *upkeep_at <= now).is_some() {
            return self.close_unused(now, &get_funds());
        }
        Vec::new()
    }

    /// Records the speed of the finished `purchase`. Returns whether its payee needs a reservation.
    fn evaluate_purchase(
        &mut self,
        time: Timestamp,
        purchase: &Purchase,
        coverage: Coverage,
    ) -> bool {
        let (history, Some((outcome, ended_at))) = (&mut self.record.history, purchase.end) else {
            return false;
        };
        let (duration, is_connected) =
            (ended_at - purchase.started_at, coverage == Coverage::Connected);
        let is_slow =
            duration >= SLOW_PURCHASE_TIME && !(purchase.lacked_liquidity && is_connected);
        // In a connected town, a timeout is usually due to an empty channel or an absent payee.
        let is_radio_failure =
            outcome == Outcome::Failed && is_slow && !is_connected && !purchase.lacked_liquidity;
        if outcome == Outcome::PaidByRoute || is_radio_failure {
            history.record_speed(time, is_slow);
        }
        match outcome {
            Outcome::PaidByRoute if is_connected => {
                !purchase.lacked_liquidity && history.is_often_slow(time)
            }
            // Most first purchases at a payee that does not advertise are also the last.
            Outcome::PaidByRoute
                if coverage == Coverage::Partitioned || duration >= CARRIED_PURCHASE_TIME =>
            {
                let address = purchase.payee.key.to_address();
                history.may_be_slow(time)
                    && (history.get_rank(address).0 > 1 || self.advertisers.contains(&address))
            }
            Outcome::PaidByRoute => is_slow || history.is_often_slow(time),
            Outcome::PaidByVoucher { is_automatic } => {
                if is_connected {
                    history.is_often_slow(time)
                } else {
                    is_automatic || history.has_recent_slow_purchase(time)
                }
            }
            Outcome::Failed => false,
        }
    }

    /// Considers a reservation at a vendor that is a radio neighbor now.
    fn handle_advert(
        &mut self,
        time: Timestamp,
        coverage: Coverage,
        advert: Advert,
        get_funds: impl FnOnce() -> Funds,
    ) -> Vec<Action> {
        let (address, history) = (advert.vendor.key.to_address(), &self.record.history);
        self.advertisers.truncate(MAX_ADVERTISER_COUNT - 1);
        self.advertisers.push_front(address);
        if !self.is_enabled()
            || !(self.options.reserve_ahead && advert.has_room || history.has_paid(address))
            || coverage == Coverage::Connected && !history.is_often_slow(time)
            || !history.is_ready_for_advert(time, address)
        {
            return Vec::new();
        }
        let funds = get_funds();
        let opening = funds.iter_automatic().filter(|it| it.phase == ReservationPhase::Opening);
        let failed = history
            .iter_recent_attempts(time)
            .filter(|payee| funds.reservations.iter().all(|view| view.peer.to_address() != *payee));
        if opening.count() + failed.count() >= MAX_OPENING_COUNT && !history.has_paid(address) {
            return Vec::new();
        }
        self.refill(&funds, advert.vendor, advert.typical_amount)
    }

    /// Returns the rank of the reservation `view`. A payment that needs money closes the lowest first.
    pub fn get_rank(&self, view: &ReservationView) -> impl Ord + use<> {
        self.record.history.get_rank(view.peer.to_address())
    }

    /// Returns the fee of each relay of the reservation `id`, if that has several relays.
    pub fn get_relay_fees(&self, id: ReservationId) -> &[Amount] {
        self.record.release.relay_fees.get(&id).map_or(&[], Vec::as_slice)
    }

    /// Opens a reservation at `payee`, unless those there hold enough or the budget has no room.
    fn refill(&mut self, funds: &Funds, payee: Contact, advertised: Option<Amount>) -> Vec<Action> {
        let address = payee.key.to_address();
        let target = self.record.history.compute_target(address, advertised);
        let capacity = self.allocate(funds, &mut self.compute_budget(funds), payee.key, target);
        Vec::from_iter(capacity.map(|capacity| {
            self.record.history.record_attempt(funds.time, address);
            self.record.save_contact(&payee);
            Action::Open { payee, capacity, origin: Origin::Learned }
        }))
    }

    /// Takes from `budget` the capacity of one more reservation at `payee`, if that needs one. A
    /// channel peer is paid without relays anyway.
    fn allocate(
        &self,
        funds: &Funds,
        budget: &mut Budget,
        payee: NodeKey,
        target: Amount,
    ) -> Option<Amount> {
        let address = payee.to_address();
        let has_paid = self.record.history.has_paid(address);
        let payee_budget = take_percent(budget.total, PAYEE_BUDGET_PERCENT - FEE_MARGIN_PERCENT);
        let target = target.min(payee_budget);
        let remainder = funds.iter_at(payee).map(get_remainder).sum();
        let payee_room = payee_budget.saturating_sub(remainder);
        let capacity = target.min(budget.get_room(has_paid)).min(payee_room);
        if self.record.is_blocked(address, funds.time)
            || funds.channel_balances.iter().any(|it| it.0 == payee && it.1 >= target)
            || funds.iter_at(payee).any(|view| view.phase == ReservationPhase::Opening)
            || remainder >= take_percent(target, REFILL_PERCENT)
            || capacity < take_percent(target, MIN_CAPACITY_PERCENT)
        {
            return None;
        }
        budget.room = budget.room.saturating_sub(capacity);
        if !has_paid {
            budget.speculative_room = budget.speculative_room.saturating_sub(capacity);
        }
        Some(capacity)
    }

    fn compute_budget(&self, funds: &Funds) -> Budget {
        let total = take_percent(funds.sum_total(), self.options.budget_percent.min(100).into());
        let views = funds.reservations.iter();
        let speculative =
            views.clone().filter(|view| !self.record.history.has_paid(view.peer.to_address()));
        Budget {
            total,
            room: total.saturating_sub(views.map(get_unspent).sum()),
            speculative_room: take_percent(total, SPECULATIVE_BUDGET_PERCENT)
                .saturating_sub(speculative.map(get_unspent).sum()),
        }
    }

    /// Whether the reservation `id` fits the budget beside those that have a funding lock. The user
    /// may have spent money since its search began.
    fn is_within_budget(&self, funds: &Funds, id: ReservationId) -> bool {
        let Some(own) = funds.reservations.iter().find(|view| view.id == id) else { return true };
        let total = self.compute_budget(funds).total;
        let views = funds.reservations.iter().filter(|view| view.id == id || view.path.is_some());
        let at_payee = views.clone().filter(|view| view.peer == own.peer).map(get_remainder);
        at_payee.sum::<Amount>() <= take_percent(total, PAYEE_BUDGET_PERCENT)
            && views.map(get_remainder).sum::<Amount>() <= total
    }

    /// Closes the idle reservations, and the small remainders that have a successor.
    fn close_unused(&mut self, now: Instant, funds: &Funds) -> Vec<Action> {
        let mut actions = Vec::new();
        for view in funds.iter_automatic() {
            let (address, history) = (view.peer.to_address(), &mut self.record.history);
            let largest = funds.iter_at(view.peer).map(ReservationView::get_available).max();
            if Origin::from_id(view.id) == Some(Origin::Learned)
                && history.get_idle_time(funds.time, address) >= IDLE_TIMEOUT
            {
                history.suppress_adverts(funds.time + IDLE_TIMEOUT, address);
                actions.push(Action::Close(view.id));
            } else if get_remainder(view)
                < take_percent(largest.unwrap_or_default(), REMAINDER_PERCENT)
            {
                actions.push(Action::Close(view.id));
            } else {
                self.schedule_upkeep(now);
            }
        }
        actions
    }
}
