//! The policy's decisions, on a wallet whose reservations open and close at once.

use meshpay_base::{Address, NodeKind};
use meshpay_protocol::Identity;
use meshpay_protocol::codec::{decode_stored, encode_stored};

use super::advert::SignedAdvert;
use super::advert::{AdvertRelay, Advertiser, Inbound};
use super::*;
use crate::transport::control::ControlBody;

const START: Timestamp = Timestamp(1_800_000_000);
const HOUR: Duration = Duration::from_secs(3600);
/// The amount that a new wallet takes as typical, so that targets are round.
const PRICE: Amount = Amount(400);
/// The other end of the wallet's channel.
const PEER_INDEX: u8 = 200;

/// How a purchase ends that no reservation covers.
#[derive(Clone, Copy, PartialEq)]
enum Route {
    Fast,
    Slow,
    /// Slow, after an attempt has met an empty channel.
    NoLiquidity,
    Failed,
    TimedOut,
}

struct Wallet {
    policy: ReservationPolicy,
    elapsed: Duration,
    balance: Amount,
    reservations: Vec<ReservationView>,
    id_count: u64,
    coverage: Coverage,
}

fn create_contact(index: u8) -> Contact {
    let key = Identity::from_seed(&[index; 32]).key();
    Contact { key, kind: NodeKind::Phone, locator: Vec::new(), hints: Vec::new() }
}

impl Wallet {
    fn new(balance_cents: u64) -> Self {
        let policy = ReservationPolicy::new(
            ReservationOptions::default(),
            PolicyRecord::default(),
            Instant(0),
        );
        let balance = Amount(balance_cents);
        Self {
            policy,
            elapsed: Duration::ZERO,
            balance,
            reservations: Vec::new(),
            id_count: 0,
            coverage: Coverage::Unknown,
        }
    }

    fn get_times(&self) -> (Instant, Timestamp) {
        (Instant(0) + self.elapsed, START + self.elapsed)
    }

    fn get_funds(&self) -> Funds {
        let (balance, reservations) = (self.balance, self.reservations.clone());
        let offered = reservations.iter().map(get_unspent).sum();
        Funds {
            time: self.get_times().1,
            balance,
            channel_balances: vec![(create_contact(PEER_INDEX).key, balance)],
            offered,
            reservations,
        }
    }

    fn add_reservation(&mut self, payee: &Contact, capacity: Amount, origin: Option<Origin>) {
        self.id_count += 1;
        let id = ReservationId(self.id_count.to_be_bytes());
        self.balance = self.balance.checked_sub(capacity).unwrap();
        self.reservations.push(ReservationView {
            is_routable: false,
            id: origin.map_or(id, |origin| origin.tag_id(id)),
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
                Action::Open { payee, capacity, origin } => {
                    self.add_reservation(&payee, capacity, Some(origin))
                }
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
            let actions = self.policy.handle_timeout(self.get_times(), self.coverage, || funds);
            self.apply_actions(actions);
        }
        self.elapsed = end;
    }

    /// Pays with a voucher if a reservation covers `amount`, and otherwise ends as `route`.
    fn buy(&mut self, payee_index: u8, amount: Amount, route: Route) {
        let (id, payee) = (PaymentId([0; 16]), create_contact(payee_index));
        self.policy.handle_payment_start(self.get_times(), id, &payee, Some(amount));
        let mut views = self.reservations.iter_mut();
        let view = views.find(|view| view.peer == payee.key && view.get_available() >= amount);
        let outcome = match view {
            Some(view) => {
                view.paid.0 += amount.0;
                Outcome::PaidByVoucher { is_automatic: is_automatic_reservation(view.id) }
            }
            None if matches!(route, Route::Failed | Route::TimedOut) => Outcome::Failed,
            None => Outcome::PaidByRoute,
        };
        if route == Route::NoLiquidity {
            self.policy.handle_failed_attempt(id, ReleaseCause::NoLiquidity);
        }
        if !matches!(route, Route::Fast | Route::Failed) {
            self.advance_time(SLOW_PURCHASE_TIME);
        }
        self.policy.record_outcome(self.get_times().0, id, outcome);
        self.advance_time(Duration::ZERO);
    }

    /// Prepares with one purchase at each of `payee_indices`. Returns the amounts that it adds.
    fn prepare(&mut self, payee_indices: &[u8], directory: &VendorDirectory) -> Vec<u64> {
        let purchases = Vec::from_iter(payee_indices.iter().map(|it| (create_contact(*it), PRICE)));
        let (now, funds) = (self.get_times().0, self.get_funds());
        let plan = self.policy.plan_preparation(now, &funds, directory, (&purchases, Vec::new()));
        for (payee, planned) in plan.reservations.iter().filter(|it| it.1.amount.0 > 0) {
            self.add_reservation(payee, planned.amount, Some(Origin::Prepared));
        }
        plan.reservations.iter().map(|(_, planned)| planned.amount.0).collect()
    }

    fn receive_advert(&mut self, vendor_index: u8, typical_amount: Amount) {
        let (advert, funds) = (
            Advert {
                vendor: create_contact(vendor_index),
                typical_amount: Some(typical_amount),
                has_room: true,
            },
            self.get_funds(),
        );
        let actions =
            self.policy.handle_advert(self.get_times().1, self.coverage, advert, || funds);
        self.apply_actions(actions);
    }

    fn reboot(&mut self) {
        let record = decode_stored(&encode_stored(&self.policy.record)).unwrap();
        self.policy = ReservationPolicy::new(self.policy.options, record, self.get_times().0);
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
    wallet.buy(1, PRICE, Route::Fast);
    wallet.buy(2, PRICE, Route::Failed);
    wallet.buy(3, PRICE, Route::Slow);
    wallet.buy(4, PRICE, Route::Fast);
    assert_eq!(wallet.list_remainders(), [(3, 1200)]);

    wallet.buy(5, PRICE, Route::Slow);
    wallet.buy(6, PRICE, Route::Fast);
    wallet.buy(PEER_INDEX, PRICE, Route::Slow);
    assert_eq!(wallet.list_remainders(), [(3, 1200), (5, 1200), (6, 1200)]);
}

#[test]
fn in_a_connected_town_only_the_second_slow_purchase_that_had_liquidity_brings_a_reservation() {
    let mut wallet = Wallet { coverage: Coverage::Connected, ..Wallet::new(100_000) };
    let routes = [Route::NoLiquidity, Route::Slow, Route::NoLiquidity, Route::Slow];
    (1..).zip(routes).for_each(|(index, route)| wallet.buy(index, PRICE, route));
    assert_eq!(wallet.list_remainders(), [(4, 1200)]);
}

#[test]
fn failed_purchase_neither_opens_nor_closes_a_reservation() {
    let mut wallet = Wallet::new(4000);
    wallet.receive_advert(1, PRICE);
    wallet.buy(2, PRICE, Route::Slow);
    let reservations = wallet.reservations.clone();
    assert_eq!(reservations.len(), 2);
    for balance_cents in [wallet.balance.0, 100_000] {
        wallet.balance = Amount(balance_cents);
        wallet.buy(3, PRICE, Route::TimedOut);
        assert_eq!(wallet.reservations, reservations);
    }
}

#[test]
fn reservation_gets_no_lock_once_it_exceeds_a_quarter_of_the_money() {
    let mut wallet = Wallet::new(10_000);
    wallet.add_reservation(&create_contact(1), Amount(2312), Some(Origin::Learned));
    wallet.reservations[0].phase = ReservationPhase::Opening;
    let is_affordable = |balance_cents| {
        let (balance, offered) = (Amount(balance_cents), Amount::ZERO);
        let funds = Funds { balance, offered, ..wallet.get_funds() };
        wallet.policy.is_within_budget(&funds, wallet.reservations[0].id)
    };
    assert_eq!([10_000, 9248, 9247, 3000].map(is_affordable), [true, true, false, false]);
}

#[test]
fn declined_payee_and_switch_hold_over_a_reboot() {
    let directory = create_directory(&[(1, 50, true)]);
    let mut wallet = Wallet::new(100_000);
    wallet.policy.record.block_payee(create_contact(1).key.to_address(), START, START + HOUR);
    wallet.reboot();
    wallet.receive_advert(1, PRICE);
    assert_eq!(wallet.prepare(&[], &directory), [0; 0]);
    [1, 2].into_iter().for_each(|index| wallet.buy(index, PRICE, Route::Slow));
    let may_restore = |wallet: &Wallet| {
        [1, 2].map(|index| {
            let (payee, origin) = (create_contact(index), Origin::Learned);
            wallet.policy.is_allowed(START, &Action::Open { payee, capacity: PRICE, origin })
        })
    };
    assert_eq!(may_restore(&wallet), [false, true]);
    wallet.policy.record.is_enabled = Some(false);
    wallet.reboot();
    assert_eq!(may_restore(&wallet), [false, false]);
    wallet.buy(3, PRICE, Route::Slow);
    assert_eq!(wallet.list_remainders(), [(2, 1200)]);
}

fn create_listing((index, customer_count, has_room): (u8, u32, bool)) -> Listing {
    let advert = Advert { vendor: create_contact(index), typical_amount: None, has_room };
    Listing { advert, customer_count, issued_at: START, hop_count: 1 }
}

/// Each vendor is its index, its customer count and whether it has room.
fn create_directory(vendors: &[(u8, u32, bool)]) -> VendorDirectory {
    let mut directory = VendorDirectory::default();
    directory.merge((Instant(0), START), vendors.iter().copied().map(create_listing).collect());
    directory
}

#[test]
fn preparation_goes_by_purchases_and_then_by_vendors_and_a_repeat_adds_nothing() {
    let directory =
        create_directory(&[(2, 90, false), (3, 20, true), (4, 50, true), (5, 70, false)]);
    let mut wallet = Wallet::new(100_000);
    assert_eq!(wallet.prepare(&[1, 2, 2], &directory), [1400, 1200, 960, 960]);
    wallet.reboot();
    assert_eq!(wallet.prepare(&[1, 2, 2], &directory), [0; 4]);
    wallet.advance_time(2 * IDLE_TIMEOUT);
    assert_eq!(wallet.list_remainders(), [(2, 1400), (1, 1200), (4, 960), (3, 960)]);
    assert_eq!(Wallet::new(5000).prepare(&[1, 2, 2], &directory), [1200, 1200]);
}

#[test]
fn preparation_follows_each_vendor_that_is_named_later_once() {
    let mut wallet = Wallet::new(100_000);
    wallet.prepare(&[1], &VendorDirectory::default());
    let (directory, funds) =
        (create_directory(&[(1, 90, true), (2, 50, true)]), wallet.get_funds());
    let actions =
        [(); 2].map(|()| wallet.policy.continue_preparation(Instant(0), &funds, &directory, 0.0));
    let (payee, capacity, origin) = (create_contact(2), Amount(960), Origin::Prepared);
    assert_eq!(actions, [Some(Action::Open { payee, capacity, origin }), None]);
}

#[test]
fn directory_is_bounded_and_passes_on_only_what_is_new() {
    let vendors = Vec::from_iter((1..=40).map(|index| (index, index.into(), true)));
    let (mut directory, times) = (create_directory(&vendors), (Instant(0), START));
    directory.add_peer(times.0, Address([1; 6]));
    let mut merge_and_flush = |listing| {
        directory.merge(times, vec![listing]);
        let listings = directory.flush(times.0, |_| true).into_iter().flat_map(|it| it.1);
        Vec::from_iter(listings.map(|listing| listing.customer_count))
    };
    let listing = create_listing((40, 99, false));
    assert_eq!(merge_and_flush(listing.clone()), Vec::from_iter((17..=40).rev()));
    for (delay_h, expected) in [(0, vec![]), (1, vec![99]), (1, vec![]), (100, vec![])] {
        let issued_at = START + HOUR * delay_h;
        assert_eq!(merge_and_flush(Listing { issued_at, ..listing.clone() }), expected);
    }
}

#[test]
fn reservation_is_refilled_before_it_runs_out_and_grows_with_the_visits() {
    let mut wallet = Wallet::new(100_000);
    wallet.buy(1, PRICE, Route::Slow);
    wallet.buy(1, PRICE, Route::Failed);
    assert_eq!(wallet.list_remainders(), [(1, 800), (1, 1400)]);
    for _ in 0..20 {
        wallet.buy(1, PRICE, Route::Failed);
        wallet.policy.schedule_upkeep(wallet.get_times().0);
        wallet.advance_time(HOUR);
        let remainders = wallet.list_remainders();
        assert!(remainders.len() <= 3 && remainders.iter().map(|it| it.1).sum::<u64>() >= 1200);
    }
    assert_eq!(wallet.reservations.last().unwrap().capacity, Amount(2000));
}

#[test]
fn without_a_slow_purchase_only_a_prepared_reservation_is_refilled() {
    for (origin, expected_count) in [(None, 1), (Some(Origin::Prepared), 2)] {
        let mut wallet = Wallet::new(100_000);
        wallet.add_reservation(&create_contact(1), PRICE, origin);
        wallet.buy(1, PRICE, Route::Failed);
        assert_eq!(wallet.reservations.len(), expected_count);
    }
}

#[test]
fn size_follows_the_users_amounts() {
    let mut wallet = Wallet::new(10_000_000);
    (1..=40).for_each(|index| wallet.buy(index, Amount(5000), Route::Slow));
    let (_, cents) = *wallet.list_remainders().last().unwrap();
    assert!((12_500..=15_000).contains(&cents), "{cents}");
}

#[test]
fn budget_counts_the_users_reservations_and_strangers_get_half_of_it() {
    let mut wallet = Wallet::new(10_000);
    wallet.add_reservation(&create_contact(1), Amount(1000), None);
    wallet.buy(1, Amount(1), Route::Failed);
    (2..20).for_each(|index| wallet.receive_advert(index, Amount(1_000_000)));
    let sum_strangers =
        |wallet: &Wallet| wallet.list_remainders()[1..].iter().map(|it| it.1).sum::<u64>();
    assert!((2000..=2500).contains(&sum_strangers(&wallet)), "{:?}", wallet.list_remainders());
    let earlier_remainders = wallet.list_remainders();
    for index in 20..60 {
        wallet.buy(index, PRICE, Route::Slow);
        assert!(wallet.balance >= Amount(5000));
    }
    let remainders = wallet.list_remainders();
    assert_eq!(remainders[0], (1, 999));
    let (kept, added) = remainders.split_at(earlier_remainders.len());
    assert_eq!(kept, earlier_remainders);
    assert_eq!(Vec::from_iter(added.iter().map(|(index, _)| *index)), [20, 21, 22, 23]);
    assert_eq!(remainders.iter().map(|(_, cents)| cents).sum::<u64>(), 4999);
}

#[test]
fn adverts_are_ignored_after_fast_purchases_by_a_vendor_and_when_turned_off() {
    type Preparation = fn(&mut Wallet);
    let cases: [(Preparation, usize); 6] = [
        (|wallet| wallet.coverage = Coverage::Connected, 0),
        (|_| {}, 1),
        (|wallet| (0..5).for_each(|_| wallet.buy(2, PRICE, Route::Fast)), 0),
        (|wallet| wallet.policy.record.history.record_sale(START, PRICE), 0),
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
    wallet.add_reservation(&create_contact(1), PRICE, None);
    wallet.receive_advert(2, PRICE);
    wallet.buy(3, PRICE, Route::Slow);
    for day in 0..4 {
        assert_eq!(wallet.reservations.len(), 3);
        if day == 2 {
            wallet.buy(3, Amount(1), Route::Failed);
        }
        wallet.reboot();
        wallet.advance_time(25 * HOUR);
    }
    wallet.receive_advert(2, PRICE);
    assert_eq!(wallet.list_remainders(), [(1, 400), (3, 1199)]);

    wallet.policy = ReservationPolicy::new(
        wallet.policy.options,
        PolicyRecord::default(),
        wallet.get_times().0,
    );
    wallet.advance_time(IDLE_TIMEOUT + HOUR);
    assert_eq!(wallet.list_remainders(), [(1, 400)]);
}

#[test]
fn refills_end_when_no_purchase_has_been_slow_for_days() {
    let mut wallet = Wallet::new(100_000);
    wallet.buy(1, PRICE, Route::Slow);
    wallet.coverage = Coverage::Connected;
    for _ in 0..40 {
        wallet.advance_time(6 * HOUR);
        wallet.buy(1, PRICE, Route::Fast);
    }
    assert!(wallet.list_remainders().iter().all(|(_, cents)| *cents < PRICE.0));
}

#[test]
fn busy_vendor_advertises_if_it_is_partitioned_or_its_customers_reserve() {
    let admit_advert = |sale_count, reservation_count, reserved_cents, is_partitioned| {
        let mut history = PurchaseHistory::default();
        (0..sale_count).for_each(|_| history.record_sale(START, PRICE));
        let inbound = Inbound {
            balance: Amount(10_000),
            reserved: Amount(reserved_cents),
            reservation_count,
            ..Inbound::default()
        };
        let mut advertiser = Advertiser::default();
        let [first, repeat] = [0, 1].map(|time_us| {
            advertiser.admit_advert(
                (Instant(time_us), START),
                &history,
                (Address([1; 6]), is_partitioned),
                || inbound,
            )
        });
        assert_eq!(repeat, None);
        first
    };
    assert_eq!(admit_advert(100, 20, 5000, false), Some(true));
    assert_eq!(admit_advert(9, 20, 5000, false), None);
    assert_eq!(admit_advert(100, 9, 5000, false), None);
    assert_eq!(admit_advert(100, 20, 9000, false), Some(false));
    assert_eq!([2, 3].map(|count| admit_advert(count, 0, 0, true)), [None, Some(true)]);
}

#[test]
fn in_a_partitioned_town_a_first_purchase_brings_a_reservation_only_at_an_advertiser() {
    let mut wallet = Wallet { coverage: Coverage::Partitioned, ..Wallet::new(100_000) };
    let (advert, funds) = (create_listing((1, 0, false)).advert, wallet.get_funds());
    assert_eq!(wallet.policy.handle_advert(START, wallet.coverage, advert, || funds), []);
    [1, 2, 3, 3].into_iter().for_each(|index| wallet.buy(index, PRICE, Route::Slow));
    assert_eq!(wallet.list_remainders(), [(1, 1200), (3, 1400)]);
}

#[test]
fn only_an_invitation_from_its_vendor_is_passed_on_to_six_neighbors() {
    let identity = meshpay_protocol::Identity::from_seed(&[77; 32]);
    let mut advert = create_listing((1, 0, true)).advert;
    assert!(!SignedAdvert::new(advert.clone(), &identity).is_well_formed());
    advert.vendor.key = identity.key();
    let count_copies = |source, has_room, delay| {
        let signed = SignedAdvert::new(Advert { has_room, ..advert.clone() }, &identity);
        assert!(signed.is_well_formed());
        let mut relay = AdvertRelay::default();
        (0..2).for_each(|_| relay.insert_advert(Instant(0), source, &signed));
        (0..20).map(|_| relay.take_copies(Instant(0) + delay).count()).sum::<usize>()
    };
    assert_eq!(count_copies(identity.address(), true, Duration::ZERO), 6);
    assert_eq!(count_copies(identity.address(), true, HOUR), 0);
    assert_eq!(count_copies(identity.address(), false, Duration::ZERO), 0);
    assert_eq!(count_copies(Address([1; 6]), true, Duration::ZERO), 0);
}

#[test]
fn four_failed_reservations_pause_the_adverts_for_an_hour() {
    let mut wallet = Wallet { coverage: Coverage::Partitioned, ..Wallet::new(100_000) };
    let action_counts = [1, 2, 3, 4, 5, 6].map(|index| {
        let time = if index < 6 { START } else { START + HOUR };
        let (advert, funds) =
            (create_listing((index, 0, true)).advert, Funds { time, ..wallet.get_funds() });
        wallet.policy.handle_advert(time, wallet.coverage, advert, || funds).len()
    });
    assert_eq!(action_counts, [1, 1, 1, 1, 0, 1]);
}
