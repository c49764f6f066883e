//! What a wallet opens in a partition and over slow links.

use super::super::forecast::MIN_INFORMED_PURCHASE_COUNT;
use super::*;

const MINUTE: Duration = Duration::from_secs(60);

impl Wallet {
    /// Creates a wallet with enough purchases at its channel peer for a certain forecast.
    pub(super) fn new_informed(balance_cents: u64, coverage: Coverage) -> Self {
        let mut wallet = Self::new(balance_cents, coverage);
        let amounts = [PRICE; MIN_INFORMED_PURCHASE_COUNT as usize];
        // They are too old to take a share of the forecast.
        let peer = create_contact(PEER_INDEX).key.to_address();
        wallet.policy.record.history.import_purchases(Timestamp(0), peer, &amounts);
        wallet
    }

    /// Creates a prepared wallet without reservations, whose links are slow.
    fn new_on_slow_links(coverage: Coverage) -> Self {
        let mut wallet = Self::new(100_000, coverage);
        wallet.policy.record.prepared_at = Some(START);
        wallet.policy.has_slow_links = true;
        wallet
    }

    /// Receives the advert of the vendor `index` unasked, and runs for `duration`.
    fn meet_vendor(&mut self, index: u8, duration: Duration) {
        let times = self.get_times();
        self.policy.record_coverage(times, self.coverage);
        let record = &mut self.policy.record;
        record.directory.merge_advert(times.1, &record.history, create_advert(index, 50, &[]));
        self.policy.handle_new_advert(times.0, false);
        self.advance_time(duration);
    }
}

#[test]
fn uninformed_wallet_in_a_partition_holds_three_amounts_and_one_per_purchase_and_no_hub() {
    let reserve_at_market = |mut wallet: Wallet| {
        wallet.receive_adverts([create_advert(1, 50, &[(HUB, 90)]), create_advert(2, 50, &[])]);
        wallet.buy(3, PRICE, Route::Slow);
        [1, 2, 3, HUB].map(|index| wallet.sum_held(index) / PRICE.0)
    };
    assert_eq!(reserve_at_market(Wallet::new(100_000, Coverage::Partitioned)), [3, 3, 4, 0]);
    let [_, vendor, _, hub] =
        reserve_at_market(Wallet::new_informed(100_000, Coverage::Partitioned));
    assert!(vendor > 3 && hub > 3, "{vendor} {hub}");
}

#[test]
fn advert_in_a_partition_is_followed_within_a_second_also_after_a_failed_purchase() {
    for (coverage, expected) in [(Coverage::Partitioned, true), (Coverage::Relayed, false)] {
        let mut wallet = Wallet::new(100_000, coverage);
        wallet.policy.record.prepared_at = Some(START);
        wallet.buy(1, PRICE, Route::TimedOut);
        assert_eq!(wallet.sum_all_held(), 0);
        wallet.meet_vendor(2, Duration::from_secs(1));
        assert_eq!(wallet.sum_held(2) > 0, expected, "{coverage:?}");
    }
}

#[test]
fn advert_takes_no_money_from_a_purchase_that_is_under_way() {
    let mut wallet = Wallet::new(100_000, Coverage::Partitioned);
    let (id, payee) = (PaymentId([0; 16]), create_contact(1));
    wallet.policy.handle_purchase_start(wallet.get_times(), id, &payee, PRICE);
    wallet.meet_vendor(2, MINUTE);
    assert_eq!(wallet.sum_all_held(), 0);
}

#[test]
fn one_connected_instant_does_not_hide_a_partition() {
    let mut wallet = Wallet::new(100_000, Coverage::Connected);
    wallet.meet_vendor(1, MINUTE);
    assert_eq!(wallet.sum_all_held(), 0);
    wallet.coverage = Coverage::Partitioned;
    wallet.meet_vendor(2, MINUTE);
    assert!(wallet.sum_held(2) > 0);
}

#[test]
fn slow_links_carry_only_the_reservations_of_a_repeated_payee_and_the_refills() {
    let mut wallet = Wallet::new_on_slow_links(Coverage::Slow);
    wallet.receive_adverts([create_advert(2, 50, &[(HUB, 50)])]);
    wallet.buy(1, PRICE, Route::Slow);
    assert_eq!(wallet.openings, []);
    wallet.buy(1, PRICE, Route::Slow);
    assert!(wallet.sum_held(1) > 0 && wallet.openings.len() == 1);

    wallet.add_reservation(wallet.create_view(2, PRICE));
    wallet.replan();
    assert_eq!(wallet.openings.len(), 1);
    assert_eq!(wallet.buy(2, Amount(300), Route::Fast), Outcome::PaidByReservation);
    assert!(wallet.sum_held(2) > PRICE.0);
}

#[test]
fn on_slow_links_only_a_lasting_partition_opens_reservations_at_strangers() {
    let mut wallet = Wallet::new_on_slow_links(Coverage::Partitioned);
    let coverages = [Coverage::Partitioned, Coverage::Slow].into_iter();
    let has_reserved = coverages.chain([Coverage::Partitioned; 3]).map(|coverage| {
        wallet.coverage = coverage;
        wallet.meet_vendor(1, 6 * MINUTE);
        wallet.sum_all_held() > 0
    });
    assert_eq!(Vec::from_iter(has_reserved), [false, false, false, false, true]);
}

#[test]
fn in_a_partition_an_uninformed_wallet_opens_six_reservations_at_a_time_and_another_three() {
    let count_openings = |mut wallet: Wallet| {
        wallet.policy.record_coverage(wallet.get_times(), wallet.coverage);
        let record = &mut wallet.policy.record;
        for index in 1..=8 {
            record.directory.merge_advert(START, &record.history, create_advert(index, 50, &[]));
        }
        wallet.policy.run_plan(Instant(0), &wallet.get_funds()).len()
    };
    let wallets =
        [Wallet::new, Wallet::new_informed].map(|new| new(100_000, Coverage::Partitioned));
    assert_eq!(wallets.map(count_openings), [6, 3]);
}
