//! The policy's decisions, on a wallet whose reservations open and close at once.

mod radio;
mod retries;

use meshpay_base::Address;
use meshpay_protocol::Identity;
use meshpay_protocol::codec::{decode_stored, encode_stored};
use meshpay_protocol::limits::MAX_EXPIRY_DISTANCE;

use super::advert::{AdvertRelay, HubOffer, SignedAdvert};
use super::directory::{Listing, MAX_LISTING_COUNT, VendorDirectory};
use super::funds::get_unspent;
use super::history::PurchaseHistory;
use super::vendor::{HubReach, Inbound, InboundChannel};
use super::*;
use crate::transport::control::ControlBody;

const START: Timestamp = Timestamp(1_800_000_000);
const HOUR: Duration = Duration::from_secs(3600);
/// The amount that a new wallet takes as typical, so that sizes are multiples of it.
const PRICE: Amount = Amount(400);
const OWN_INDEX: u8 = 199;
/// The other end of the wallet's channel.
const PEER_INDEX: u8 = 200;
const PHONE_INDEX: u8 = 201;
const HUB: u8 = 100;
const SECOND_HUB: u8 = 101;

/// How a purchase ends that no reservation covers.
#[derive(Clone, Copy, PartialEq)]
enum Route {
    Fast,
    Slow,
    /// Slow, after an attempt has met an empty channel.
    NoLiquidity,
    TimedOut,
}

struct Wallet {
    policy: ReservationPolicy,
    elapsed: Duration,
    balance: Amount,
    peer_kind: NodeKind,
    /// The balance of a second channel, with a phone. No reservation takes it.
    phone_balance: Option<Amount>,
    reservations: Vec<ReservationView>,
    coverage: Coverage,
    /// Why a reservation fails, if it does.
    find_failure: fn(&Opening) -> Option<FailureReason>,
    /// Every reservation that the policy has asked for, with its time.
    openings: Vec<(Duration, Opening)>,
}

fn create_contact(index: u8) -> Contact {
    let key = Identity::from_seed(&[index; 32]).key();
    Contact { key, kind: NodeKind::Phone, locator: Vec::new(), hints: Vec::new() }
}

/// Each hub is its index and its measured reach.
fn create_advert(index: u8, customer_count: u32, hubs: &[(u8, u8)]) -> Advert {
    let hubs = hubs
        .iter()
        .map(|&(index, reach_percent)| HubOffer { key: create_contact(index).key, reach_percent });
    Advert {
        vendor: create_contact(index),
        typical_amount: None,
        customer_count,
        min_priority: Some(FundingPriority::Low),
        hubs: hubs.collect(),
        is_reach_measured: true,
    }
}

fn create_policy(record: PolicyRecord) -> ReservationPolicy {
    let identity = (create_contact(OWN_INDEX).key, NodeKind::Phone);
    ReservationPolicy::new(ReservationOptions::default(), identity, record)
}

impl Wallet {
    fn new(balance_cents: u64, coverage: Coverage) -> Self {
        Self {
            policy: create_policy(PolicyRecord::default()),
            elapsed: Duration::ZERO,
            balance: Amount(balance_cents),
            peer_kind: NodeKind::Phone,
            phone_balance: None,
            reservations: Vec::new(),
            coverage,
            find_failure: |_| None,
            openings: Vec::new(),
        }
    }

    fn get_times(&self) -> (Instant, Timestamp) {
        (Instant(0) + self.elapsed, START + self.elapsed)
    }

    fn get_funds(&self) -> Funds {
        let (balance, reservations) = (self.balance, self.reservations.clone());
        let peer = create_contact(PEER_INDEX).key;
        let phone_channel = self.phone_balance.map(|it| (create_contact(PHONE_INDEX).key, it));
        Funds {
            time: self.get_times().1,
            balance: balance.saturating_add(self.phone_balance.unwrap_or_default()),
            channel_balances: [(peer, balance)].into_iter().chain(phone_channel).collect(),
            private_balances: Vec::new(),
            kiosk_peers: Vec::from_iter((self.peer_kind == NodeKind::Kiosk).then_some(peer)),
            offered: reservations.iter().map(get_unspent).sum(),
            reservations,
        }
    }

    fn create_view(&self, index: u8, capacity: Amount) -> ReservationView {
        ReservationView {
            id: ReservationId((self.openings.len() as u64).to_be_bytes()),
            is_outgoing: true,
            is_routable: false,
            peer: create_contact(index).key,
            capacity,
            paid: Amount::ZERO,
            redeemed: Amount::ZERO,
            locked: capacity,
            expiry: self.get_times().1 + MAX_EXPIRY_DISTANCE,
            phase: ReservationPhase::Open,
            path: None,
        }
    }

    fn add_reservation(&mut self, view: ReservationView) {
        self.balance = self.balance.checked_sub(view.capacity).unwrap();
        self.reservations.push(view);
    }

    fn apply_action(&mut self, action: Action) {
        match action {
            Action::Open(opening) => {
                self.openings.push((self.elapsed, opening.clone()));
                let view = self.create_view(0, opening.capacity);
                let failure = (self.find_failure)(&opening);
                let view = ReservationView {
                    id: view.id.with_tag(opening.tag),
                    peer: opening.contact.key,
                    is_routable: opening.is_hub,
                    phase: failure.map_or(view.phase, ReservationPhase::Failed),
                    ..view
                };
                self.policy.handle_reservation(self.get_times(), &view);
                if failure.is_none() {
                    self.add_reservation(view);
                }
            }
            Action::Close(id) => {
                let index = self.reservations.iter().position(|view| view.id == id).unwrap();
                self.balance.0 += get_unspent(&self.reservations.remove(index)).0;
            }
        }
    }

    fn advance_time(&mut self, duration: Duration) {
        let end = self.elapsed + duration;
        while let Some(due_at) =
            self.policy.get_plan_deadline().filter(|at| *at <= Instant(0) + end)
        {
            self.elapsed = self.elapsed.max(Duration::from_micros(due_at.0));
            self.policy.record_coverage(self.get_times(), self.coverage);
            for action in self.policy.run_plan(self.get_times().0, &self.get_funds()) {
                self.apply_action(action);
            }
        }
        self.elapsed = end;
    }

    /// Makes a plan, and those that follow from it.
    fn replan(&mut self) {
        self.policy.schedule_plan(self.get_times().0);
        self.advance_time(Duration::from_secs(60));
    }

    /// Pays with vouchers if the reservations cover `amount`, and otherwise ends as `route`.
    fn buy(&mut self, payee_index: u8, amount: Amount, route: Route) -> Outcome {
        let (id, payee) = (PaymentId([0; 16]), create_contact(payee_index));
        self.policy.record_coverage(self.get_times(), self.coverage);
        self.policy.handle_purchase_start(self.get_times(), id, &payee, amount);
        let outcome = if self.sum_held(payee_index) >= amount.0 {
            let mut missing = amount;
            for view in self.reservations.iter_mut().filter(|view| view.peer == payee.key) {
                let draw = missing.min(get_unspent(view));
                (view.paid.0, missing.0) = (view.paid.0 + draw.0, missing.0 - draw.0);
            }
            Outcome::PaidByReservation
        } else if route == Route::TimedOut {
            Outcome::Failed
        } else {
            Outcome::PaidByRoute
        };
        if route == Route::NoLiquidity {
            self.policy.handle_failed_attempt(id, ReleaseCause::NoLiquidity);
        }
        if route != Route::Fast {
            self.advance_time(LATE_PURCHASE_TIME);
        }
        self.policy.handle_purchase_end(self.get_times(), id, outcome);
        self.advance_time(Duration::from_secs(60));
        outcome
    }

    /// Prepares with one purchase at each of `payee_indices`. Returns the cents that it adds.
    fn prepare(&mut self, payee_indices: &[u8]) -> u64 {
        let purchases = Vec::from_iter(payee_indices.iter().map(|it| (create_contact(*it), PRICE)));
        let (now, funds) = (self.get_times().0, self.get_funds());
        self.policy.coverage = self.coverage;
        let plan = self.policy.plan_preparation(now, &funds, &purchases, Vec::new());
        for opening in plan.reservations.iter().filter_map(|(_, opening)| opening.clone()) {
            self.apply_action(Action::Open(opening));
        }
        plan.reservations.iter().map(|(planned, _)| planned.amount.0).sum()
    }

    fn receive_adverts(&mut self, adverts: impl IntoIterator<Item = Advert>) {
        let (time, record) = (self.get_times().1, &mut self.policy.record);
        for advert in adverts {
            record.directory.merge_advert(time, &record.history, advert);
        }
        self.replan();
    }

    fn reboot(&mut self) {
        self.policy = create_policy(decode_stored(&encode_stored(&self.policy.record)).unwrap());
        self.replan();
    }

    /// Returns the cents that the reservations at the node `index` hold.
    fn sum_held(&self, index: u8) -> u64 {
        let key = create_contact(index).key;
        self.reservations.iter().filter(|view| view.peer == key).map(|it| get_unspent(it).0).sum()
    }

    fn sum_all_held(&self) -> u64 {
        self.reservations.iter().map(|view| get_unspent(view).0).sum()
    }
}

#[test]
fn wallet_reserves_only_once_purchases_are_late() {
    let mut wallet = Wallet::new(100_000, Coverage::Unknown);
    wallet.receive_adverts([create_advert(2, 100, &[])]);
    assert_eq!(wallet.sum_all_held(), 0);
    wallet.buy(1, PRICE, Route::Fast);
    assert_eq!((wallet.sum_all_held(), wallet.policy.plan_at), (0, None));
    wallet.buy(1, PRICE, Route::Slow);
    assert!(wallet.sum_held(1) > 0 && wallet.sum_held(2) > 0);
}

#[test]
fn in_a_connected_town_only_the_second_slow_purchase_that_had_liquidity_brings_a_reservation() {
    let mut wallet = Wallet::new(100_000, Coverage::Connected);
    let routes =
        [Route::NoLiquidity, Route::Slow, Route::NoLiquidity, Route::TimedOut, Route::Slow];
    let has_reserved = routes.map(|route| {
        wallet.buy(1, PRICE, route);
        wallet.advance_time(HOUR);
        wallet.sum_all_held() > 0
    });
    assert_eq!(has_reserved, [false, false, false, false, true]);
}

#[test]
fn failed_purchase_changes_no_reservation_until_the_next_plan() {
    let mut wallet = Wallet::new(100_000, Coverage::Partitioned);
    wallet.buy(1, PRICE, Route::Slow);
    let reservations = wallet.reservations.clone();
    wallet.buy(2, PRICE, Route::TimedOut);
    assert_eq!(wallet.reservations, reservations);
    wallet.advance_time(UNPAID_PURCHASE_PLAN_DELAY);
    assert!(wallet.sum_held(2) > 0 && wallet.reservations.starts_with(&reservations));
}

#[test]
fn sizes_follow_the_visits_the_listings_the_amounts_and_the_wallets_money() {
    let prepare_wallet = |balance_cents| {
        let mut wallet = Wallet::new(balance_cents, Coverage::Online);
        let expensive = Advert { typical_amount: Some(Amount(1200)), ..create_advert(5, 300, &[]) };
        wallet.receive_adverts([create_advert(3, 300, &[]), create_advert(4, 30, &[]), expensive]);
        wallet.prepare(&[1, 1, 1, 1, 1, 1, 2, 2, PEER_INDEX, PEER_INDEX]);
        [1, 2, 3, 4, 5, PEER_INDEX].map(|index| wallet.sum_held(index))
    };
    let [frequent, rare, busy, quiet, expensive, peer] = prepare_wallet(200_000);
    assert!(frequent > rare && busy > quiet && quiet > 0 && expensive > busy);
    assert_eq!(peer, 0);
    let [poor_frequent, _, _, poor_quiet, ..] = prepare_wallet(10_000);
    assert!((1..frequent).contains(&poor_frequent) && poor_quiet == 0);
}

#[test]
fn wallet_with_less_money_than_three_purchases_reserves_a_quarter_at_its_vendor() {
    let mut wallet = Wallet::new(700, Coverage::Unknown);
    wallet.buy(1, PRICE, Route::Slow);
    assert_eq!(wallet.sum_held(1), 168);
}

#[test]
fn repeated_preparation_adds_nothing_and_its_reservations_outlast_fast_purchases() {
    for peer_kind in [NodeKind::Kiosk, NodeKind::Phone] {
        let mut wallet = Wallet { peer_kind, ..Wallet::new(100_000, Coverage::Online) };
        wallet.receive_adverts([create_advert(3, 50, &[(HUB, 50)])]);
        assert!(wallet.prepare(&[1, 2, 2]) > 0);
        let prepared_cents = [1, 2, 3, HUB].map(|index| (index, wallet.sum_held(index)));
        wallet.advance_time(HOUR);
        wallet.reboot();
        assert_eq!(wallet.prepare(&[1, 2, 2]), 0);
        (0..3).for_each(|_| _ = wallet.buy(2, Amount(1), Route::Fast));
        wallet.advance_time(10 * 24 * HOUR);
        for (index, cents) in prepared_cents {
            let spent_cents = if index == 2 { 3 } else { 0 };
            assert!(wallet.sum_held(index) + spent_cents >= cents, "{peer_kind:?} {index}");
        }
    }
}

#[test]
fn preparation_follows_the_vendors_that_are_listed_later() {
    let mut wallet = Wallet::new(100_000, Coverage::Online);
    wallet.prepare(&[1]);
    wallet.advance_time(Duration::from_secs(100));
    let (times, record) = (wallet.get_times(), &mut wallet.policy.record);
    let listing = Listing { advert: create_advert(2, 50, &[]), issued_at: START, hop_count: 1 };
    assert!(record.directory.merge_listings(times, &record.history, vec![listing]));
    wallet.policy.handle_new_listings(times.0);
    wallet.advance_time(ONLINE_PLAN_DELAY);
    let tag = wallet.reservations.last().unwrap().id.get_tag().unwrap();
    assert!(wallet.sum_held(2) > 0 && tag.is_prepared && tag.is_speculative);
}

#[test]
fn one_hub_serves_a_market_and_a_second_one_is_kept_for_its_failure() {
    let plan_market = |reach_percent, use_hubs| {
        let mut wallet = Wallet::new_informed(50_000, Coverage::Partitioned);
        wallet.policy.options.use_hubs = use_hubs;
        let hubs = [(HUB, reach_percent), (SECOND_HUB, reach_percent * 9 / 10)];
        let hubs = hubs.map(|(index, reach)| (index, reach as u8));
        wallet.receive_adverts((1..=10).map(|index| create_advert(index, 50, &hubs)));
        assert!(wallet.reservations.iter().all(|view| {
            view.is_routable
                == [HUB, SECOND_HUB].iter().any(|it| create_contact(*it).key == view.peer)
        }));
        [HUB, SECOND_HUB, 1].map(|index| wallet.sum_held(index))
    };
    let [first, second, vendor] = plan_market(100u16, true);
    assert!(first > 2 * second && second > 0 && vendor == 0, "{first} {second} {vendor}");
    for (reach_percent, use_hubs) in [(0, true), (100, false)] {
        let [first, second, vendor] = plan_market(reach_percent, use_hubs);
        assert!(first + second == 0 && vendor > 0);
    }
}

#[test]
fn hub_that_its_vendors_do_not_reach_loses_its_money_to_them() {
    let mut wallet = Wallet::new_informed(50_000, Coverage::Partitioned);
    wallet.receive_adverts([create_advert(1, 50, &[(HUB, 100)])]);
    let vendor_cents = wallet.sum_held(1);
    assert!(wallet.sum_held(HUB) > vendor_cents);
    wallet.receive_adverts([create_advert(1, 50, &[(HUB, 0)])]);
    assert!(wallet.sum_held(HUB) == 0 && wallet.sum_held(1) > vendor_cents);
}

#[test]
fn hub_without_a_route_is_replaced_by_the_next() {
    let mut wallet = Wallet::new_informed(50_000, Coverage::Partitioned);
    wallet.find_failure = |opening| {
        (opening.contact.key == create_contact(HUB).key).then_some(FailureReason::NoRoute)
    };
    wallet.receive_adverts([create_advert(1, 50, &[(HUB, 100), (SECOND_HUB, 90)])]);
    assert!(wallet.sum_held(SECOND_HUB) >= wallet.openings[0].1.capacity.0 * 3 / 4);
}

#[test]
fn where_the_kiosks_reach_each_other_two_hubs_serve_the_vendors_of_others() {
    let count_large_hubs = |coverage| {
        let mut wallet = Wallet::new(40_000, coverage);
        for _ in 0..5 {
            wallet.policy.record.coverage.record_coverage(START, coverage, 1.0);
        }
        wallet.policy.record.prepared_at = Some(START);
        wallet
            .receive_adverts((1..=4).map(|index| create_advert(index, 50, &[(HUB + index, 100)])));
        let held = Vec::from_iter((1..=4).map(|index| wallet.sum_held(HUB + index)));
        held.iter().filter(|cents| **cents * 2 > *held.iter().max().unwrap()).count()
    };
    assert_eq!([Coverage::Partitioned, Coverage::Relayed].map(count_large_hubs), [4, 2]);
}

#[test]
fn refusal_for_lack_of_room_is_followed_by_a_smaller_amount_with_a_higher_priority() {
    let mut wallet = Wallet::new_informed(100_000, Coverage::Partitioned);
    wallet.find_failure = |opening| {
        let (sender, receiver) = (meshpay_protocol::Party::Payer, meshpay_protocol::Party::Payee);
        let failure =
            FailureReason::HopFailed { sender, receiver, cause: ReleaseCause::FundingLimit };
        (opening.tag.priority < FundingPriority::High).then_some(failure)
    };
    wallet.buy(1, PRICE, Route::Slow);
    let openings =
        Vec::from_iter(wallet.openings.iter().map(|(_, it)| (it.tag.priority, it.capacity)));
    assert_eq!(Vec::from_iter(openings.iter().map(|it| it.0)), FundingPriority::ALL);
    assert!(openings.is_sorted_by(|first, second| first.1 > second.1), "{openings:?}");
    assert_eq!(wallet.sum_held(1), openings[2].1.0);
}

#[test]
fn failed_reservation_is_retried_ever_more_rarely_also_over_reboots() {
    let mut wallet = Wallet::new(100_000, Coverage::Partitioned);
    wallet.find_failure = |_| Some(FailureReason::NoRoute);
    wallet.receive_adverts([create_advert(1, 50, &[])]);
    for _ in 0..40 {
        wallet.advance_time(HOUR - Duration::from_secs(60));
        wallet.reboot();
    }
    let hours = wallet.openings.iter().map(|(elapsed, _)| elapsed.as_secs() / 3600);
    assert_eq!(Vec::from_iter(hours), [0, 1, 3, 7, 15, 31]);
}

#[test]
fn reservation_is_refilled_before_it_runs_out_and_spent_ones_are_closed() {
    let mut wallet = Wallet::new(100_000, Coverage::Partitioned);
    wallet.buy(1, PRICE, Route::Slow);
    for _ in 0..30 {
        assert_eq!(wallet.buy(1, PRICE, Route::TimedOut), Outcome::PaidByReservation);
        assert!(wallet.reservations.len() <= 4);
    }
    assert!(wallet.openings.len() <= 10, "{} openings", wallet.openings.len());
}

#[test]
fn budget_holds_half_of_the_money_a_quarter_at_one_node_and_a_quarter_at_strangers() {
    let mut wallet = Wallet::new_informed(10_000, Coverage::Partitioned);
    let lie = |index| Advert {
        typical_amount: Some(Amount::MAX),
        ..create_advert(index, u32::MAX, &[(HUB, 50)])
    };
    wallet.receive_adverts((10..12).map(lie));
    assert!((1500..=2500).contains(&wallet.sum_all_held()), "{:?}", wallet.reservations);

    let mut wallet = Wallet::new(10_000, Coverage::Online);
    wallet.add_reservation(wallet.create_view(9, Amount(1000)));
    wallet.prepare(&[[1; 30], [2; 30], [3; 30]].concat());
    assert!((4500..=5000).contains(&wallet.sum_all_held()));

    let mut wallet = Wallet::new(10_000, Coverage::Online);
    assert_eq!(wallet.prepare(&[1; 30]), 2400);
}

#[test]
fn reservation_gets_no_lock_once_it_exceeds_a_quarter_of_the_money() {
    let mut wallet = Wallet::new(10_000, Coverage::Unknown);
    let view = wallet.create_view(1, Amount(2312));
    wallet.add_reservation(ReservationView { phase: ReservationPhase::Opening, ..view });
    let is_affordable = |balance_cents| {
        let (balance, offered) = (Amount(balance_cents), Amount::ZERO);
        let funds = Funds { balance, offered, ..wallet.get_funds() };
        wallet.policy.is_within_budget(&funds, wallet.reservations[0].id)
    };
    assert_eq!([10_000, 9248, 9247, 3000].map(is_affordable), [true, true, false, false]);
}

#[test]
fn declined_payee_and_switch_hold_over_a_reboot() {
    let mut wallet = Wallet::new(100_000, Coverage::Partitioned);
    wallet.policy.record.block_payee(create_contact(1).key.to_address(), START, START + HOUR);
    wallet.reboot();
    [1, 2].into_iter().for_each(|index| _ = wallet.buy(index, PRICE, Route::Slow));
    wallet.policy.record.is_enabled = Some(false);
    wallet.reboot();
    wallet.buy(3, PRICE, Route::Slow);
    assert_eq!([1, 2, 3].map(|index| wallet.sum_held(index) > 0), [false, true, false]);
}

#[test]
fn adverts_are_ignored_by_a_vendor_and_when_turned_off() {
    type Preparation = fn(&mut Wallet);
    let cases: [(Preparation, bool); 5] = [
        (|_| {}, true),
        (|wallet| wallet.coverage = Coverage::Connected, false),
        (|wallet| wallet.policy.record.history.record_sale(START, PRICE), false),
        (|wallet| wallet.policy.options.reserve_ahead = false, false),
        (|wallet| wallet.policy.options.enabled = false, false),
    ];
    for (prepare_wallet, expected) in cases {
        let mut wallet = Wallet::new(100_000, Coverage::Partitioned);
        prepare_wallet(&mut wallet);
        wallet.receive_adverts([create_advert(1, 50, &[(HUB, 50)])]);
        assert_eq!(wallet.sum_all_held() > 0, expected);
    }
}

#[test]
fn connected_town_takes_prepared_money_back_only_from_a_wallet_that_has_spent_its_balance() {
    let keeps_reservations = |is_spent| {
        let mut wallet = Wallet::new(5000, Coverage::Online);
        wallet.peer_kind = NodeKind::Kiosk;
        let added_cents = wallet.prepare(&[1, 1, 1, 2]);
        assert!(added_cents > 0);
        wallet.coverage = Coverage::Connected;
        if is_spent {
            wallet.balance = Amount(100);
        }
        wallet.replan();
        wallet.sum_all_held() == added_cents
    };
    assert_eq!([false, true].map(keeps_reservations), [true, false]);
}

#[test]
fn wallet_without_a_kiosk_channel_opens_its_hub_before_its_less_useful_reservations() {
    let mut wallet = Wallet::new(50_000, Coverage::Online);
    wallet.prepare(&[1, 2, 3, 4, 5, 6]);
    wallet.receive_adverts((1..=10).map(|index| create_advert(index, 50, &[(HUB, 60)])));
    let is_less_useful = |it: &Opening| !it.is_hub && it.tag.priority < FundingPriority::High;
    let find_first_time = |is_match: &dyn Fn(&Opening) -> bool| {
        wallet.openings.iter().find(|(_, opening)| is_match(opening)).unwrap().0
    };
    assert!(find_first_time(&|opening| opening.is_hub) < find_first_time(&is_less_useful));
}

#[test]
fn preparation_does_not_wait_for_a_hub_if_no_payee_has_the_high_priority() {
    let mut wallet = Wallet::new(10_000, Coverage::Online);
    assert!(wallet.prepare(&Vec::from_iter(1..=12)) > 0);
    assert!(wallet.openings.iter().all(|(_, it)| it.tag.priority < FundingPriority::High));
}

#[test]
fn relay_keeps_most_of_a_small_kiosk_balance_however_much_it_has_with_a_phone() {
    let mut wallet = Wallet::new(6000, Coverage::Online);
    (wallet.peer_kind, wallet.phone_balance) = (NodeKind::Kiosk, Some(Amount(6000)));
    wallet.prepare(&[1, 1, 2, 2, 3, 4]);
    wallet.receive_adverts((1..=10).map(|index| create_advert(index, 50, &[])));
    assert!((3000..6000).contains(&wallet.balance.0), "{:?}", wallet.balance);
}

#[test]
fn refusal_by_the_first_phone_raises_the_priority_at_every_payee() {
    let mut wallet = Wallet::new(100_000, Coverage::Partitioned);
    wallet.find_failure = |opening| {
        let [sender, receiver] =
            [PEER_INDEX, HUB].map(|index| Party::Relay(create_contact(index).key.to_address()));
        let failure =
            FailureReason::HopFailed { sender, receiver, cause: ReleaseCause::FundingLimit };
        (opening.tag.priority < FundingPriority::High).then_some(failure)
    };
    wallet.buy(1, PRICE, Route::Slow);
    wallet.openings.clear();
    wallet.buy(2, PRICE, Route::Slow);
    assert!(wallet.sum_held(2) > 0);
    assert!(wallet.openings.iter().all(|(_, it)| it.tag.priority == FundingPriority::High));
}

#[test]
fn on_carried_and_slow_links_only_the_more_useful_reservations_at_strangers_open() {
    let list_priorities = |coverage| {
        let mut wallet = Wallet::new(100_000, coverage);
        wallet.policy.record.prepared_at = Some(START);
        wallet.receive_adverts([create_advert(1, 100, &[]), create_advert(2, 1, &[])]);
        Vec::from_iter(wallet.openings.iter().map(|(_, opening)| opening.tag.priority))
    };
    assert_eq!(list_priorities(Coverage::Partitioned), [FundingPriority::Medium; 2]);
    assert_eq!(list_priorities(Coverage::Slow), [FundingPriority::High; 2]);
}

#[test]
fn wallet_yields_to_a_relay_unless_it_depends_on_the_reservation() {
    let is_yielded = |coverage, is_automatic: bool| {
        let mut wallet = Wallet::new(20_000, Coverage::Online);
        wallet.prepare(&[1; 10]);
        wallet.add_reservation(wallet.create_view(2, PRICE));
        wallet.policy.record_coverage(wallet.get_times(), coverage);
        let id = wallet.reservations[usize::from(!is_automatic)].id;
        wallet.policy.handle_yield_request(&wallet.get_funds(), id) == Some(Action::Close(id))
    };
    assert!(is_yielded(Coverage::Connected, true));
    assert!(!is_yielded(Coverage::Partitioned, true) && !is_yielded(Coverage::Connected, false));
}

#[test]
fn reservations_end_days_after_the_outage_also_without_a_record_and_the_users_own_stays() {
    for loses_record in [false, true] {
        let mut wallet = Wallet::new(30_000, Coverage::Partitioned);
        wallet.add_reservation(wallet.create_view(1, PRICE));
        wallet.buy(2, PRICE, Route::Slow);
        wallet.coverage = Coverage::Online;
        if loses_record {
            wallet.policy.record = PolicyRecord::default();
        }
        let held_by_day = [0, 1, 2, 3, 4].map(|_| {
            wallet.reboot();
            (0..8).for_each(|_| _ = wallet.buy(PEER_INDEX, PRICE, Route::Fast));
            wallet.advance_time(23 * HOUR);
            wallet.sum_held(2) > 0
        });
        assert_eq!(held_by_day, [true, true, true, true, false]);
        assert_eq!(wallet.sum_all_held(), PRICE.0);
    }
}

#[test]
fn wallet_reserves_at_the_phones_that_it_meets_often_and_long() {
    let mut wallet = Wallet::new(100_000, Coverage::Partitioned);
    let record = &mut wallet.policy.record;
    for (index, contact_count, duration_s) in [(1, 5, 60), (2, 5, 10), (3, 1, 60)] {
        let phone = create_contact(index).key.to_address();
        record.save_contact(&create_contact(index));
        for _ in 0..contact_count {
            record.encounters.start_contact(Instant(0), phone);
            record.encounters.count_contacts(Instant(duration_s * 1_000_000), START, &[phone]);
            record.encounters.count_contacts(Instant(duration_s * 1_000_000), START, &[]);
        }
    }
    wallet.replan();
    assert_eq!([1, 2, 3].map(|index| wallet.sum_held(index) > 0), [true, false, false]);
}

#[test]
fn directory_is_bounded_and_passes_on_only_what_is_new_and_public() {
    let create_listing = |index: u8, customer_count| Listing {
        advert: create_advert(index, customer_count, &[]),
        issued_at: START,
        hop_count: 1,
    };
    let (mut directory, times) = (VendorDirectory::default(), (Instant(0), START));
    let mut history = PurchaseHistory::default();
    history.record_purchase(START, create_contact(1).key.to_address(), PRICE);
    directory.merge_listings(
        times,
        &history,
        (1..=40).map(|it| create_listing(it, it.into())).collect(),
    );
    directory.merge_advert(START, &history, create_advert(50, 1000, &[]));
    assert_eq!(directory.iter_others().count(), MAX_LISTING_COUNT + 1);
    assert!(directory.find_listing(create_contact(1).key).is_some());

    directory.add_peer(times.0, Address([1; 6]));
    let mut merge_and_flush = |listing| {
        directory.merge_listings(times, &history, vec![listing]);
        let listings = directory.flush_changes(times.0, |_| true).into_iter().flat_map(|it| it.1);
        Vec::from_iter(listings.map(|listing| listing.advert.customer_count))
    };
    let listing = create_listing(40, 99);
    assert_eq!(merge_and_flush(listing.clone()), Vec::from_iter((10..=40).rev()));
    for (delay_h, expected) in [(0, vec![]), (1, vec![99]), (1, vec![]), (100, vec![])] {
        let issued_at = START + HOUR * delay_h;
        assert_eq!(merge_and_flush(Listing { issued_at, ..listing.clone() }), expected);
    }
}

#[test]
fn vendor_names_only_kiosks_with_room_and_ranks_them_by_their_reach() {
    let channels = [
        (HUB, NodeKind::Kiosk, 50_000, 40_000),
        (SECOND_HUB, NodeKind::Kiosk, 60_000, 50_000),
        (102, NodeKind::Kiosk, 1000, 50_000),
        (103, NodeKind::Phone, 60_000, 50_000),
    ];
    let channels = channels.map(|(index, peer_kind, balance, reserved)| InboundChannel {
        peer: create_contact(index).key,
        peer_kind,
        balance: Amount(balance),
        reserved: Amount(reserved),
    });
    let (inbound, mut hub_reach) =
        (Inbound::from_channels(channels.into(), 80), HubReach::default());
    for _ in 0..20 {
        hub_reach.record_sale(START, &inbound, |kiosk| kiosk != channels[1].peer.to_address());
    }
    let advert =
        inbound.build_advert(START, &PurchaseHistory::default(), &hub_reach, create_contact(1));
    let expected = create_advert(1, 0, &[(HUB, 91), (SECOND_HUB, 1)]);
    assert_eq!(advert, Advert { min_priority: Some(FundingPriority::Medium), ..expected });
}

#[test]
fn only_an_advert_from_its_vendor_is_passed_on_to_six_neighbors() {
    let identity = Identity::from_seed(&[77; 32]);
    assert!(!SignedAdvert::new(create_advert(1, 5, &[]), &identity).is_well_formed());
    assert!(!SignedAdvert::new(create_advert(77, 5, &[(HUB, 101)]), &identity).is_well_formed());
    let count_copies = |source, has_room: bool, delay| {
        let min_priority = has_room.then_some(FundingPriority::High);
        let signed =
            SignedAdvert::new(Advert { min_priority, ..create_advert(77, 5, &[]) }, &identity);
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
