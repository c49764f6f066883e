//! Decides where the wallet reserves money, how much, and when it takes the money back.
//!
//! The policy opens a reservation after a purchase that was slow, and ahead of time at a vendor
//! that advertises itself. It changes only the reservations that it has opened.
//! `journal/reservation-policy.md` compares the alternatives.

mod advert;
mod driver;
mod habits;
#[cfg(test)]
mod tests;

use std::time::Duration;

use meshpay_base::{Instant, Timestamp};
use meshpay_protocol::text::Contact;
use meshpay_protocol::{
    Amount, FailureReason, Payment, PaymentId, PaymentStatus, ReleaseCause, ReservationId,
    ReservationPhase, ReservationView,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::advert::Advert;
pub(crate) use self::driver::PolicyDriver;
pub(crate) use self::habits::Habits;

/// A purchase that is still unfinished after this time is slow.
const SLOW_PURCHASE_TIME: Duration = Duration::from_secs(3);
/// With live routes to this many kiosks, one slow purchase is taken as an exception, and the policy
/// waits up to `OUTCOME_TIMEOUT` to learn whether it only lacked liquidity.
const MIN_CONNECTED_KIOSK_COUNT: usize = 4;
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_WATCHED_PURCHASE_COUNT: usize = 64;
/// A reservation that has paid nothing for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4 * 86_400);
const UPKEEP_INTERVAL: Duration = Duration::from_secs(3600);
/// A payee gets another reservation when its largest holds less than this share of the target.
const REFILL_PERCENT: u64 = 60;
/// A remainder below this share of the target is closed when the next reservation opens.
const REMAINDER_PERCENT: u64 = 15;
/// The share of the budget for payees that the user has never paid.
const SPECULATIVE_BUDGET_PERCENT: u64 = 50;
/// No advert is followed while this many reservations are opening.
const MAX_OPENING_COUNT: usize = 4;
/// Starts the id of each reservation of the policy, which so outlasts a lost disk.
const ID_PREFIX: [u8; 3] = [0xa0, 0x70, 0x00];

/// The settings of the wallet's reservation policy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReservationOptions {
    /// Whether the wallet opens reservations by itself. If not, it still closes those that it
    /// opened earlier, when they are idle or their money is needed.
    pub enabled: bool,
    /// The most that the wallet reserves, as a share of its money in channels. The user's own
    /// reservations count toward it.
    pub budget_percent: u8,
    /// Whether the wallet reserves at advertising vendors that the user has never paid.
    pub reserve_ahead: bool,
    /// Whether a busy vendor tells its radio neighbors its address and its typical amount.
    pub advertise: bool,
}

impl Default for ReservationOptions {
    fn default() -> Self {
        Self { enabled: true, budget_percent: 50, reserve_ahead: true, advertise: true }
    }
}

/// The wallet's money at one time.
pub(crate) struct Funds {
    pub time: Timestamp,
    /// What the wallet's channels can send.
    pub balance: Amount,
    /// The reservations that this node funds, from the search for a route to the lock's end.
    pub reservations: Vec<ReservationView>,
}

impl Funds {
    /// The policy's reservations that are opening or open.
    fn iter_managed(&self) -> impl Iterator<Item = &ReservationView> {
        self.reservations.iter().filter(|view| {
            view.id.0.starts_with(&ID_PREFIX)
                && matches!(view.phase, ReservationPhase::Opening | ReservationPhase::Open)
        })
    }
}

/// What the policy asks of the node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Open { payee: Contact, capacity: Amount },
    Close(ReservationId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    /// Unfinished after [`SLOW_PURCHASE_TIME`], unless that changes.
    Slow,
    Fast,
    PaidByVoucher,
    /// A channel lacked funds for it, and a reservation would only take more of them.
    NoLiquidity,
    Failed,
}

#[derive(Debug)]
struct Purchase {
    id: PaymentId,
    payee: Contact,
    amount: Amount,
    due_at: Instant,
    outcome: Outcome,
    /// Whether it was slow, and is watched until it ends.
    awaits_outcome: bool,
}

#[derive(Debug)]
pub(crate) struct ReservationPolicy {
    pub options: ReservationOptions,
    pub habits: Habits,
    /// The purchases that are not judged yet.
    purchases: Vec<Purchase>,
    upkeep_at: Option<Instant>,
}

/// Marks the random `id` as one of the policy.
fn tag_id(mut id: ReservationId) -> ReservationId {
    id.0[..ID_PREFIX.len()].copy_from_slice(&ID_PREFIX);
    id
}

fn take_percent(amount: Amount, percent: u64) -> Amount {
    Amount(amount.0.saturating_mul(percent) / 100)
}

/// What `view` can pay now or once it is open.
fn get_remainder(view: &ReservationView) -> Amount {
    match view.phase {
        ReservationPhase::Opening => view.capacity,
        _ => view.get_available(),
    }
}

/// What the wallet gets back when `view` is closed.
fn get_unspent(view: &ReservationView) -> Amount {
    view.capacity.saturating_sub(view.paid)
}

impl ReservationPolicy {
    pub fn new(options: ReservationOptions, habits: Habits, now: Instant) -> Self {
        let upkeep_at = Some(now + UPKEEP_INTERVAL);
        Self { options, habits, purchases: Vec::new(), upkeep_at }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.purchases.iter().map(|purchase| purchase.due_at).chain(self.upkeep_at).min()
    }

    /// Notes the start of a payment. Only one of an invoice is a purchase.
    pub fn handle_payment_start(
        &mut self,
        (now, time): (Instant, Timestamp),
        id: PaymentId,
        payee: &Contact,
        purchase_amount: Option<Amount>,
    ) {
        let address = payee.key.to_address();
        let Some(amount) = purchase_amount else {
            return self.habits.record_use(time, address);
        };
        self.habits.record_purchase(time, address, amount);
        if self.options.enabled && self.purchases.len() < MAX_WATCHED_PURCHASE_COUNT {
            let (payee, due_at) = (payee.clone(), now + SLOW_PURCHASE_TIME);
            self.purchases.push(Purchase {
                id,
                payee,
                amount,
                due_at,
                outcome: Outcome::Slow,
                awaits_outcome: false,
            });
        }
    }

    pub fn handle_payment_status(&mut self, payment: &Payment) {
        let outcome = match &payment.status {
            PaymentStatus::Saved { path: Some(path), .. } if path.reservation.is_some() => {
                Outcome::PaidByVoucher
            }
            PaymentStatus::Saved { .. } => Outcome::Fast,
            PaymentStatus::Failed(reason)
                if reason.as_str() == FailureReason::NoLiquidity.as_str() =>
            {
                Outcome::NoLiquidity
            }
            PaymentStatus::Failed(_) => Outcome::Failed,
            _ => return,
        };
        self.record_outcome(payment.order.id, outcome);
    }

    /// Notes that an attempt of the payment `id` was released with `cause`.
    pub fn handle_failed_attempt(&mut self, id: PaymentId, cause: ReleaseCause) {
        if cause == ReleaseCause::NoLiquidity {
            self.record_outcome(id, Outcome::NoLiquidity);
        }
    }

    fn record_outcome(&mut self, id: PaymentId, outcome: Outcome) {
        if let Some(purchase) = self.purchases.iter_mut().find(|purchase| purchase.id == id) {
            if purchase.outcome == Outcome::Slow
                && (!purchase.awaits_outcome || outcome == Outcome::NoLiquidity)
            {
                purchase.outcome = outcome;
            }
            if purchase.awaits_outcome {
                purchase.due_at = Instant(0);
            }
        }
    }

    /// Handles one due timer. `get_funds` is called only if a decision depends on it.
    pub fn handle_timeout(
        &mut self,
        (now, time): (Instant, Timestamp),
        reachable_kiosk_count: usize,
        get_funds: impl FnOnce() -> Funds,
    ) -> Vec<Action> {
        if let Some(index) = self.purchases.iter().position(|purchase| purchase.due_at <= now) {
            let is_connected = reachable_kiosk_count >= MIN_CONNECTED_KIOSK_COUNT;
            let purchase = &mut self.purchases[index];
            if purchase.outcome == Outcome::Slow && is_connected && !purchase.awaits_outcome {
                (purchase.awaits_outcome, purchase.due_at) = (true, now + OUTCOME_TIMEOUT);
                return Vec::new();
            }
            let purchase = self.purchases.remove(index);
            if matches!(purchase.outcome, Outcome::Slow | Outcome::Fast | Outcome::NoLiquidity) {
                self.habits.record_speed(time, purchase.outcome == Outcome::Slow);
            }
            let needs_reservation = match purchase.outcome {
                Outcome::Slow if !purchase.awaits_outcome => true,
                Outcome::PaidByVoucher => self.habits.has_recent_slow_purchase(time),
                Outcome::Slow | Outcome::Fast => self.habits.is_often_slow(time),
                Outcome::NoLiquidity | Outcome::Failed => false,
            };
            if needs_reservation && self.options.enabled {
                let target = self.habits.compute_target(purchase.payee.key.to_address(), None);
                let funds = get_funds();
                let budget = self.compute_budget(&funds).0;
                // A large purchase that is still under way may need all the money, in parts.
                let needs_funds = purchase.outcome == Outcome::Slow
                    && purchase.amount > budget.max(funds.balance.saturating_sub(budget));
                if !needs_funds {
                    return self.refill(now, &funds, purchase.payee, target);
                }
            }
        } else if self.upkeep_at.take_if(|upkeep_at| *upkeep_at <= now).is_some() {
            return self.close_idle(now, &get_funds());
        }
        Vec::new()
    }

    /// Considers a reservation at a vendor that is a radio neighbor now.
    pub fn handle_advert(
        &mut self,
        (now, time): (Instant, Timestamp),
        advert: Advert,
        get_funds: impl FnOnce() -> Funds,
    ) -> Vec<Action> {
        let address = advert.vendor.key.to_address();
        if !self.options.enabled
            || !(self.options.reserve_ahead || self.habits.has_paid(address))
            || !self.habits.is_ready_for_advert(time, address)
        {
            return Vec::new();
        }
        let funds = get_funds();
        let opening = funds.iter_managed().filter(|view| view.phase == ReservationPhase::Opening);
        if opening.count() >= MAX_OPENING_COUNT {
            return Vec::new();
        }
        let target = self.habits.compute_target(address, Some(advert.typical_amount));
        self.refill(now, &funds, advert.vendor, target)
    }

    /// Returns the reservations to close so that the balance reaches `needed`, or none if closing
    /// them all would not even reach `min_needed`.
    pub fn plan_release(
        &self,
        funds: &Funds,
        min_needed: Amount,
        needed: Amount,
    ) -> Vec<ReservationId> {
        let closing =
            funds.reservations.iter().filter(|view| view.phase == ReservationPhase::Closing);
        let mut expected: Amount = closing.map(get_unspent).chain([funds.balance]).sum();
        let mut ids = Vec::new();
        for view in self.sort_by_value(funds.iter_managed()) {
            if expected >= needed {
                break;
            }
            expected = [expected, get_unspent(view)].into_iter().sum();
            ids.push(view.id);
        }
        if expected >= min_needed { ids } else { Vec::new() }
    }

    /// Sorts `views` by how much the user would miss them, least first.
    fn sort_by_value<'a>(
        &self,
        views: impl Iterator<Item = &'a ReservationView>,
    ) -> Vec<&'a ReservationView> {
        let mut views = Vec::from_iter(views);
        views.sort_by_key(|view| self.habits.get_rank(view.peer.to_address()));
        views
    }

    /// Opens a reservation of about `target` at `payee`, unless one there holds enough.
    fn refill(
        &mut self,
        now: Instant,
        funds: &Funds,
        payee: Contact,
        target: Amount,
    ) -> Vec<Action> {
        let address = payee.key.to_address();
        let existing = funds.reservations.iter().filter(|view| view.peer == payee.key);
        let largest = existing.max_by_key(|view| get_remainder(view));
        let remainder = largest.map_or(Amount::ZERO, get_remainder);
        let (budget, reserved) = self.compute_budget(funds);
        let target = target.min(budget);
        if largest.is_some_and(|view| view.phase == ReservationPhase::Opening)
            || remainder >= take_percent(target, REFILL_PERCENT)
        {
            return Vec::new();
        }
        let kept_id = largest
            .filter(|_| remainder >= take_percent(target, REMAINDER_PERCENT))
            .map(|view| view.id);
        let mut closed = Vec::from_iter(
            funds.iter_managed().filter(|view| view.peer == payee.key && Some(view.id) != kept_id),
        );
        let is_speculative =
            |view: &&ReservationView| !self.habits.has_paid(view.peer.to_address());
        let mut room = budget.saturating_sub(reserved);
        if !self.habits.has_paid(address) {
            let speculative =
                funds.reservations.iter().filter(is_speculative).map(get_unspent).sum();
            room = room
                .min(take_percent(budget, SPECULATIVE_BUDGET_PERCENT).saturating_sub(speculative));
        } else if room < target {
            // Its money returns in time for the next chance.
            closed.extend(self.sort_by_value(funds.iter_managed().filter(is_speculative)).first());
        }
        let mut actions = Vec::from_iter(closed.iter().map(|view| Action::Close(view.id)));
        let capacity = target.min(room);
        if capacity > remainder && capacity >= take_percent(target, REFILL_PERCENT) {
            self.habits.record_attempt(funds.time, address);
            self.upkeep_at.get_or_insert(now + UPKEEP_INTERVAL);
            actions.push(Action::Open { payee, capacity });
        }
        actions
    }

    /// Returns the budget, and the part of it that is in use.
    fn compute_budget(&self, funds: &Funds) -> (Amount, Amount) {
        let reserved: Amount = funds.reservations.iter().map(get_unspent).sum();
        // A reservation without a lock is still part of the balance.
        let locked = funds.reservations.iter().map(|view| view.locked.min(get_unspent(view)));
        let total = locked.chain([funds.balance]).sum();
        (take_percent(total, self.options.budget_percent.min(100).into()), reserved)
    }

    /// Closes the idle reservations.
    fn close_idle(&mut self, now: Instant, funds: &Funds) -> Vec<Action> {
        let mut actions = Vec::new();
        for view in funds.iter_managed() {
            let address = view.peer.to_address();
            if self.habits.get_idle_time(funds.time, address) >= IDLE_TIMEOUT {
                self.habits.suppress_adverts(funds.time + IDLE_TIMEOUT, address);
                actions.push(Action::Close(view.id));
            } else {
                self.upkeep_at = Some(now + UPKEEP_INTERVAL);
            }
        }
        actions
    }
}
