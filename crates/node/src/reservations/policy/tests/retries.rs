//! How often a wallet plans and retries, and how often a relay repeats its request for a close.

use super::super::yielding::RelayYields;
use super::*;

const DAY: Duration = Duration::from_secs(86_400);

#[test]
fn preparation_plans_again_only_when_a_retry_is_due() {
    let mut wallet = Wallet::new(100_000, Coverage::Online);
    wallet.prepare(&[1]);
    wallet.advance_time(Duration::from_secs(60));
    let planned_at = wallet.policy.planned_at;
    wallet.advance_time(HOUR);
    assert_eq!(wallet.policy.planned_at, planned_at);

    let mut wallet = Wallet::new(100_000, Coverage::Online);
    wallet.find_failure = |_| Some(FailureReason::NoRoute);
    wallet.prepare(&[1]);
    wallet.advance_time(HOUR);
    let retries = wallet.openings[1..].windows(2);
    let delays_s = Vec::from_iter(retries.map(|pair| (pair[1].0 - pair[0].0).as_secs()));
    assert_eq!(delays_s, [10, 20, 40, 80, 160, 320]);
}

#[test]
fn path_that_refuses_every_priority_is_retried_ever_more_rarely() {
    let mut wallet = Wallet::new(100_000, Coverage::Relayed);
    wallet.policy.record.prepared_at = Some(START);
    wallet.find_failure = |_| {
        let (sender, receiver, cause) = (Party::Payer, Party::Payee, ReleaseCause::FundingLimit);
        Some(FailureReason::HopFailed { sender, receiver, cause })
    };
    wallet.receive_adverts([create_advert(1, 50, &[])]);
    while wallet.elapsed < 3 * DAY {
        wallet.advance_time(HOUR);
        wallet.replan();
    }
    let last_attempts =
        wallet.openings.iter().filter(|it| it.1.tag.priority == FundingPriority::High);
    let hours = last_attempts.map(|(elapsed, _)| elapsed.as_secs() / 3600);
    assert_eq!(Vec::from_iter(hours), [0, 1, 3, 7, 15, 31, 64]);
}

#[test]
fn over_the_radio_no_hub_or_stranger_gets_the_low_priority() {
    for coverage in [Coverage::Online, Coverage::Relayed, Coverage::Unknown] {
        let mut wallet = Wallet::new(100_000, coverage);
        wallet.policy.record.prepared_at = Some(START);
        wallet.receive_adverts((1..=3).map(|index| create_advert(index, 50, &[(HUB, 50)])));
        let min_priority = wallet.openings.iter().map(|it| it.1.tag.priority).min().unwrap();
        assert_eq!(min_priority == FundingPriority::Low, coverage == Coverage::Online);
    }
}

#[test]
fn relay_repeats_its_request_for_a_close_at_doubling_intervals() {
    let priority = FundingPriority::Low;
    let tag = AutomaticTag { is_prepared: true, is_speculative: false, priority };
    let locks = vec![(ReservationId([1; 8]).with_tag(tag), PRICE)];
    let mut yields = RelayYields::default();
    let minutes = (0..24 * 60).filter(|minute| {
        let now = Instant(0) + Duration::from_secs(60 * minute);
        !yields.choose_due_reservations(now, locks.clone(), PRICE).is_empty()
    });
    assert_eq!(Vec::from_iter(minutes), [0, 30, 90, 210, 450, 930, 1410]);
}
