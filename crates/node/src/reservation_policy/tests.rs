//! The policy's decisions, on a wallet whose reservations open and close at once.

use meshpay_base::{Address, NodeKind};
use meshpay_protocol::Identity;
use meshpay_protocol::codec::{decode, encode};

use super::advert::{Advertiser, Inbound};
use super::*;

const START: Timestamp = Timestamp(1_800_000_000);
const HOUR: Duration = Duration::from_secs(3600);
/// The amount that a new wallet takes as typical, so that targets are round.
const PRICE: Amount = Amount(400);

struct Wallet {
    policy: ReservationPolicy,
    elapsed: Duration,
    balance: Amount,
    reservations: Vec<ReservationView>,
    id_count: u64,
    reachable_kiosk_count: usize,
}

fn create_contact(index: u8) -> Contact {
    let key = Identity::from_seed(&[index; 32]).key();
    Contact { key, kind: NodeKind::Phone, locator: Vec::new(), hints: Vec::new() }
}

impl Wallet {
    fn new(balance_cents: u64) -> Self {
        let policy =
            ReservationPolicy::new(ReservationOptions::default(), Habits::default(), Instant(0));
        let balance = Amount(balance_cents);
        Self {
            policy,
            elapsed: Duration::ZERO,
            balance,
            reservations: Vec::new(),
            id_count: 0,
            reachable_kiosk_count: 0,
        }
    }

    fn get_times(&self) -> (Instant, Timestamp) {
        (Instant(0) + self.elapsed, START + self.elapsed)
    }

    fn get_funds(&self) -> Funds {
        let (balance, reservations) = (self.balance, self.reservations.clone());
        Funds { time: self.get_times().1, balance, reservations }
    }

    fn add_reservation(&mut self, payee: &Contact, capacity: Amount, is_managed: bool) {
        self.id_count += 1;
        let id = ReservationId(self.id_count.to_be_bytes());
        self.balance = self.balance.checked_sub(capacity).unwrap();
        self.reservations.push(ReservationView {
            id: if is_managed { tag_id(id) } else { id },
            is_outgoing: true,
            peer: payee.key,
            capacity,
            paid: Amount::ZERO,
            redeemed: Amount::ZERO,
            locked: capacity,
            expiry: START,
            phase: ReservationPhase::Open,
            path: None,
        });
    }

    fn apply_actions(&mut self, actions: Vec<Action>) {
        for action in actions {
            match action {
                Action::Open { payee, capacity } => self.add_reservation(&payee, capacity, true),
                Action::Close(id) => {
                    let index = self.reservations.iter().position(|view| view.id == id).unwrap();
                    self.balance.0 += get_unspent(&self.reservations.remove(index)).0;
                }
            }
        }
    }

    fn advance_time(&mut self, duration: Duration) {
        let end = self.elapsed + duration;
        while let Some(due_at) =
            self.policy.get_next_deadline().filter(|at| *at <= Instant(0) + end)
        {
            self.elapsed = self.elapsed.max(Duration::from_micros(due_at.0));
            let funds = self.get_funds();
            let actions =
                self.policy.handle_timeout(self.get_times(), self.reachable_kiosk_count, || funds);
            self.apply_actions(actions);
        }
        self.elapsed = end;
    }

    /// Pays with a voucher if a reservation covers `amount`, and otherwise ends as `route_outcome`.
    fn buy(&mut self, payee_index: u8, amount: Amount, route_outcome: Outcome) {
        let (id, payee) = (PaymentId([0; 16]), create_contact(payee_index));
        self.policy.handle_payment_start(self.get_times(), id, &payee, Some(amount));
        let mut views = self.reservations.iter_mut();
        let view = views.find(|view| view.peer == payee.key && view.get_available() >= amount);
        let outcome = view.map_or(route_outcome, |view| {
            view.paid.0 += amount.0;
            Outcome::PaidByVoucher
        });
        self.policy.record_outcome(id, outcome);
        self.advance_time(SLOW_PURCHASE_TIME);
    }

    fn receive_advert(&mut self, vendor_index: u8, typical_amount: Amount) {
        let (advert, funds) =
            (Advert { vendor: create_contact(vendor_index), typical_amount }, self.get_funds());
        let actions = self.policy.handle_advert(self.get_times(), advert, || funds);
        self.apply_actions(actions);
    }

    fn reboot(&mut self) {
        let habits = decode(&encode(&self.policy.habits)).unwrap();
        self.policy = ReservationPolicy::new(self.policy.options, habits, self.get_times().0);
    }

    /// Returns each reservation's payee index and available cents.
    fn list_remainders(&self) -> Vec<(u8, u64)> {
        let find_index =
            |key| (0..=u8::MAX).find(|index| create_contact(*index).key == key).unwrap();
        self.reservations
            .iter()
            .map(|view| (find_index(view.peer), view.get_available().0))
            .collect()
    }
}

#[test]
fn only_a_slow_purchase_brings_a_reservation() {
    let mut wallet = Wallet::new(100_000);
    wallet.buy(1, PRICE, Outcome::Fast);
    wallet.buy(2, PRICE, Outcome::Failed);
    wallet.buy(3, PRICE, Outcome::Slow);
    wallet.buy(4, PRICE, Outcome::Fast);
    assert_eq!(wallet.list_remainders(), [(3, 1200)]);

    wallet.buy(5, PRICE, Outcome::Slow);
    wallet.buy(6, PRICE, Outcome::Fast);
    assert_eq!(wallet.list_remainders(), [(3, 1200), (5, 1200), (6, 1200)]);
}

#[test]
fn in_a_connected_town_only_the_second_slow_purchase_that_had_liquidity_brings_a_reservation() {
    let mut wallet = Wallet { reachable_kiosk_count: 100, ..Wallet::new(100_000) };
    let outcomes = [Outcome::NoLiquidity, Outcome::Fast, Outcome::NoLiquidity, Outcome::Failed];
    for (index, late_outcome) in (1..).zip(outcomes) {
        wallet.buy(index, PRICE, Outcome::Slow);
        wallet.policy.record_outcome(PaymentId([0; 16]), late_outcome);
        wallet.advance_time(Duration::ZERO);
    }
    assert_eq!(wallet.list_remainders(), [(4, 1200)]);
}

#[test]
fn purchase_that_met_an_empty_channel_brings_no_reservation() {
    for (cause, expected_count) in [(ReleaseCause::NoLiquidity, 0), (ReleaseCause::Unreachable, 1)]
    {
        let (mut wallet, id) = (Wallet::new(100_000), PaymentId([0; 16]));
        wallet.policy.handle_payment_start(wallet.get_times(), id, &create_contact(1), Some(PRICE));
        wallet.policy.handle_failed_attempt(id, cause);
        wallet.advance_time(SLOW_PURCHASE_TIME);
        assert_eq!(wallet.reservations.len(), expected_count);
    }
}

#[test]
fn reservation_is_refilled_before_it_runs_out_and_grows_with_the_visits() {
    let mut wallet = Wallet::new(100_000);
    wallet.buy(1, PRICE, Outcome::Slow);
    wallet.buy(1, PRICE, Outcome::Failed);
    assert_eq!(wallet.list_remainders(), [(1, 800), (1, 1400)]);
    for _ in 0..20 {
        wallet.buy(1, PRICE, Outcome::Failed);
        let remainders = wallet.list_remainders();
        assert!(remainders.len() <= 2 && remainders.iter().any(|(_, cents)| *cents >= 1200));
    }
    assert_eq!(wallet.reservations.last().unwrap().capacity, Amount(2000));
}

#[test]
fn size_follows_the_users_amounts() {
    let mut wallet = Wallet::new(10_000_000);
    (1..=40).for_each(|index| wallet.buy(index, Amount(5000), Outcome::Slow));
    let (_, cents) = *wallet.list_remainders().last().unwrap();
    assert!((12_500..=15_000).contains(&cents), "{cents}");
}

#[test]
fn budget_counts_the_users_reservations_and_strangers_get_half_of_it() {
    let mut wallet = Wallet::new(10_000);
    wallet.add_reservation(&create_contact(1), Amount(1000), false);
    wallet.buy(1, Amount(1), Outcome::Failed);
    (2..20).for_each(|index| wallet.receive_advert(index, Amount(1_000_000)));
    let sum_strangers =
        |wallet: &Wallet| wallet.list_remainders()[1..].iter().map(|it| it.1).sum::<u64>();
    assert!((2000..=2500).contains(&sum_strangers(&wallet)), "{:?}", wallet.list_remainders());
    for index in 20..60 {
        wallet.buy(index, PRICE, Outcome::Slow);
        assert!(wallet.balance >= Amount(5000));
    }
    let remainders = wallet.list_remainders();
    assert_eq!(remainders[0], (1, 999));
    assert!(remainders[1..].iter().all(|(index, _)| *index >= 20), "{remainders:?}");
}

#[test]
fn adverts_are_ignored_after_fast_purchases_by_a_vendor_and_when_turned_off() {
    type Preparation = fn(&mut Wallet);
    let cases: [(Preparation, usize); 5] = [
        (|_| {}, 1),
        (|wallet| (0..5).for_each(|_| wallet.buy(2, PRICE, Outcome::Fast)), 0),
        (|wallet| wallet.policy.habits.record_sale(START, PRICE), 0),
        (|wallet| wallet.policy.options.reserve_ahead = false, 0),
        (|wallet| wallet.policy.options.enabled = false, 0),
    ];
    for (prepare_wallet, expected_count) in cases {
        let mut wallet = Wallet::new(100_000);
        prepare_wallet(&mut wallet);
        wallet.receive_advert(1, PRICE);
        assert_eq!(wallet.list_remainders(), vec![(1, 960); expected_count]);
    }
}

#[test]
fn failed_reservation_is_retried_ever_more_rarely_also_over_reboots() {
    let mut wallet = Wallet::new(100_000);
    let attempt_hours = (0..40).filter(|_| {
        wallet.receive_advert(1, PRICE);
        wallet.reboot();
        let ids = wallet.reservations.iter().map(|view| Action::Close(view.id));
        let actions = Vec::from_iter(ids);
        let has_tried = !actions.is_empty();
        wallet.apply_actions(actions);
        wallet.advance_time(HOUR);
        has_tried
    });
    assert_eq!(attempt_hours.collect::<Vec<_>>(), [0, 2, 6, 14, 30]);
}

#[test]
fn idle_reservation_is_closed_in_spite_of_reboots_and_the_users_own_stays() {
    let mut wallet = Wallet::new(100_000);
    wallet.add_reservation(&create_contact(1), PRICE, false);
    wallet.receive_advert(2, PRICE);
    wallet.buy(3, PRICE, Outcome::Slow);
    for day in 0..4 {
        assert_eq!(wallet.reservations.len(), 3);
        if day == 2 {
            wallet.buy(3, Amount(1), Outcome::Failed);
        }
        wallet.reboot();
        wallet.advance_time(25 * HOUR);
    }
    wallet.receive_advert(2, PRICE);
    assert_eq!(wallet.list_remainders(), [(1, 400), (3, 1199)]);

    wallet.policy =
        ReservationPolicy::new(wallet.policy.options, Habits::default(), wallet.get_times().0);
    wallet.advance_time(IDLE_TIMEOUT + HOUR);
    assert_eq!(wallet.list_remainders(), [(1, 400)]);
}

#[test]
fn refills_end_when_no_purchase_has_been_slow_for_days() {
    let mut wallet = Wallet::new(100_000);
    wallet.buy(1, PRICE, Outcome::Slow);
    for _ in 0..40 {
        wallet.advance_time(6 * HOUR);
        wallet.buy(1, PRICE, Outcome::Fast);
    }
    assert!(wallet.list_remainders().iter().all(|(_, cents)| *cents < PRICE.0));
}

#[test]
fn payment_gets_back_the_least_valuable_reservations_that_it_needs() {
    let mut wallet = Wallet::new(10_000);
    wallet.add_reservation(&create_contact(1), Amount(1000), false);
    wallet.buy(2, PRICE, Outcome::Slow);
    wallet.receive_advert(3, PRICE);
    let funds = wallet.get_funds();
    assert_eq!(funds.balance, Amount(6840));
    let ids = Vec::from_iter(funds.reservations.iter().map(|view| view.id));
    let plan_release =
        |cents, fee| wallet.policy.plan_release(&funds, Amount(cents), Amount(cents + fee));
    assert_eq!(plan_release(6800, 40), []);
    assert_eq!(plan_release(7000, 50), [ids[2]]);
    assert_eq!(plan_release(9000, 50), [ids[2], ids[1]]);
    assert_eq!(plan_release(9001, 0), []);
}

#[test]
fn vendor_advertises_only_if_it_is_busy_its_customers_reserve_and_it_has_room() {
    let is_advertising = |sale_count, reservation_count, reserved_cents| {
        let mut habits = Habits::default();
        (0..sale_count).for_each(|_| habits.record_sale(START, PRICE));
        let inbound = Inbound {
            balance: Amount(10_000),
            reserved: Amount(reserved_cents),
            reservation_count,
        };
        let mut advertiser = Advertiser::default();
        let [first, repeat] = [0, 1].map(|time_us| {
            advertiser.offer_advert((Instant(time_us), START), &habits, Address([1; 6]), || inbound)
        });
        assert_eq!(repeat, None);
        first == Some(PRICE)
    };
    assert!(is_advertising(100, 20, 5000));
    assert!(!is_advertising(9, 20, 5000));
    assert!(!is_advertising(100, 9, 5000));
    assert!(!is_advertising(100, 20, 9000));
}
