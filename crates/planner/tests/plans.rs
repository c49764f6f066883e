//! What every plan guarantees, and what the forecast shows.

use std::collections::BTreeSet;

use meshpay_base::NodeKind;
use meshpay_planner::{
    Member, Options, Plan, PlanError, Position, Purchase, Town, forecast_purchases, plan_channels,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const OPTIONS: Options = Options {
    outage_day_count: 10.0,
    past_day_count: 2.0,
    kiosk_reach_share: 0.6,
    uses_private_channels: true,
};
const KIOSK_COUNT: usize = 15;
const VENDOR_COUNT: usize = 6;
const FIRST_RESIDENT: usize = KIOSK_COUNT + VENDOR_COUNT;
const MEMBER_COUNT: usize = FIRST_RESIDENT + 300;
/// Each resident has spent this at its first vendor, and a third of it at its second.
const PAST_SPENDING_CENTS: u64 = 3000;
/// About what a resident spends in the outage.
const SCARCE_CENTS: u64 = 20_000;
const AMPLE_CENTS: u64 = 100_000;

/// Creates kiosks 100 m apart in a line, a vendor beside every other one, and residents between them.
fn create_town(resident_cents: u64) -> Town {
    let create_member = |kind, money_cents, x_m| Member {
        position: Some(Position { x_m, y_m: 0.0 }),
        ..Member::new(kind, money_cents)
    };
    let members = (0..MEMBER_COUNT).map(|index| match index {
        ..KIOSK_COUNT => create_member(NodeKind::Kiosk, 800_000, 100.0 * index as f64),
        KIOSK_COUNT..FIRST_RESIDENT => {
            create_member(NodeKind::Phone, 20_000, 200.0 * (index - KIOSK_COUNT) as f64)
        }
        _ => create_member(NodeKind::Phone, resident_cents, 4.5 * index as f64),
    });
    let purchases = (FIRST_RESIDENT..MEMBER_COUNT).flat_map(|payer| {
        [0, 0, 0, 0, 0, 0, 1, 1].map(|offset| Purchase {
            payer,
            payee: KIOSK_COUNT + (payer + offset) % VENDOR_COUNT,
            amount_cents: PAST_SPENDING_CENTS / 6,
        })
    });
    Town { members: members.collect(), purchases: purchases.collect() }
}

/// Lists the peers of `member` in its private or its other channels, each with the two deposits.
fn list_channels(plan: &Plan, member: usize, is_private: bool) -> Vec<(usize, [u64; 2])> {
    let channels = plan.channels.iter().filter(|channel| channel.is_private == is_private);
    let channels = channels.filter_map(|channel| {
        let side = channel.ends.iter().position(|&end| end == member)?;
        Some((channel.ends[1 - side], [side, 1 - side].map(|it| channel.deposits_cents[it])))
    });
    channels.collect()
}

fn sum_capacity_cents(plan: &Plan, member: usize) -> u64 {
    list_channels(plan, member, false).iter().map(|(_, deposits)| deposits[1]).sum()
}

#[test]
fn resident_has_two_kiosks_and_room_and_few_lose_both_when_three_fail() {
    let plan = plan_channels(&create_town(SCARCE_CENTS), &OPTIONS).unwrap();
    let kiosk_pairs = Vec::from_iter((FIRST_RESIDENT..MEMBER_COUNT).map(|resident| {
        let channels = list_channels(&plan, resident, false);
        assert!(channels.iter().all(|(_, deposits)| deposits[0] > 0 && deposits[1] >= 2000));
        let [(first, _), (second, _)] = channels[..] else { panic!("channels are {channels:?}") };
        [first, second]
    }));
    for first_failed in 0..KIOSK_COUNT - 2 {
        let failed = first_failed..first_failed + 3;
        let stranded = kiosk_pairs.iter().filter(|pair| pair.iter().all(|it| failed.contains(it)));
        assert!(stranded.count() <= kiosk_pairs.len() / 10, "failed kiosks are {failed:?}");
    }
}

#[test]
fn vendor_has_a_channel_with_the_kiosk_beside_it() {
    let mut town = create_town(SCARCE_CENTS);
    town.members[KIOSK_COUNT].nearby_kiosks = vec![KIOSK_COUNT - 1];
    let plan = plan_channels(&town, &OPTIONS).unwrap();
    for (vendor, expected) in [(KIOSK_COUNT, KIOSK_COUNT - 1), (KIOSK_COUNT + 4, 8)] {
        let channels = list_channels(&plan, vendor, false);
        assert!(channels.iter().any(|&(peer, deposits)| peer == expected && deposits[1] > 0));
    }
}

#[test]
fn kiosks_beside_a_vendor_are_among_the_channels_that_its_wallet_advertises() {
    let mut town = create_town(SCARCE_CENTS);
    // Without positions and with no other vendor beside them, these do not become hubs.
    town.members.iter_mut().for_each(|member| member.position = None);
    town.members.resize(MEMBER_COUNT + 4, Member::new(NodeKind::Kiosk, 0));
    town.members[FIRST_RESIDENT..MEMBER_COUNT]
        .iter_mut()
        .for_each(|it| it.nearby_kiosks = (0..KIOSK_COUNT).collect());
    town.members[KIOSK_COUNT].nearby_kiosks = (MEMBER_COUNT..MEMBER_COUNT + 4).collect();
    let plan = plan_channels(&town, &OPTIONS).unwrap();
    assert!(plan.hubs.iter().all(|&hub| hub < KIOSK_COUNT));
    let channels = list_channels(&plan, KIOSK_COUNT, false);
    let min_cents = sum_capacity_cents(&plan, KIOSK_COUNT) / 20;
    assert_eq!(channels.iter().filter(|(_, deposits)| deposits[1] >= min_cents).count(), 8);
    assert_eq!(channels.len(), 8);
}

#[test]
fn takings_of_the_outage_do_not_exceed_the_money_of_the_buyers() {
    let resident_cents = SCARCE_CENTS / 4;
    let plan = plan_channels(&create_town(resident_cents), &OPTIONS).unwrap();
    let takings_cents = plan.max_takings_cents.values().sum::<u64>();
    let buyer_cents = resident_cents * (MEMBER_COUNT - FIRST_RESIDENT) as u64;
    assert!(takings_cents.abs_diff(buyer_cents) < 100, "{takings_cents} of {buyer_cents}");
}

#[test]
fn vendor_capacity_follows_its_takings_and_the_outage_length() {
    let mut town = create_town(AMPLE_CENTS);
    town.members[KIOSK_COUNT].daily_takings_cents = Some(400_000);
    let [short, long] = [1.0, 10.0].map(|outage_day_count| {
        let options = Options { outage_day_count, uses_private_channels: false, ..OPTIONS };
        plan_channels(&town, &options).unwrap()
    });
    assert!(
        sum_capacity_cents(&long, KIOSK_COUNT) > 2 * sum_capacity_cents(&long, KIOSK_COUNT + 1)
    );
    assert!(sum_capacity_cents(&long, KIOSK_COUNT) > sum_capacity_cents(&short, KIOSK_COUNT));
    assert!(long.funding_ratio < short.funding_ratio / 3.0);
}

#[test]
fn only_spare_money_goes_into_private_channels() {
    let count_private = |resident_cents, options| {
        let plan = plan_channels(&create_town(resident_cents), &options).unwrap();
        plan.channels.iter().filter(|channel| channel.is_private).count()
    };
    assert_eq!(count_private(SCARCE_CENTS, OPTIONS), 0);
    assert!(count_private(SCARCE_CENTS, Options { kiosk_reach_share: 0.1, ..OPTIONS }) > 0);
    assert_eq!(count_private(AMPLE_CENTS, Options { uses_private_channels: false, ..OPTIONS }), 0);

    let plan = plan_channels(&create_town(AMPLE_CENTS), &OPTIONS).unwrap();
    let channels = list_channels(&plan, FIRST_RESIDENT, true);
    let (payee, _) = channels.iter().max_by_key(|(_, deposits)| deposits[0]).unwrap();
    assert_eq!(*payee, KIOSK_COUNT + FIRST_RESIDENT % VENDOR_COUNT);
    assert!(channels.iter().map(|(_, deposits)| deposits[0]).sum::<u64>() <= AMPLE_CENTS * 7 / 10);
}

#[test]
fn hub_at_which_everybody_buys_stays_below_the_channel_limit() {
    let mut town = create_town(AMPLE_CENTS);
    town.members.resize(10_000, Member::new(NodeKind::Phone, AMPLE_CENTS));
    let purchases =
        (MEMBER_COUNT..10_000).map(|payer| Purchase { payer, payee: 0, amount_cents: 500 });
    town.purchases.extend(purchases);
    let plan = plan_channels(&town, &OPTIONS).unwrap();
    let channel_count = plan.channels.iter().filter(|channel| channel.ends.contains(&0)).count();
    assert!(plan.hubs.contains(&0) && (3000..3300).contains(&channel_count), "{channel_count}");
}

#[test]
fn forecast_names_the_money_that_is_short() {
    let poor_residents = forecast_purchases(&create_town(5000), &OPTIONS).unwrap();
    let mut town = create_town(AMPLE_CENTS);
    town.members[..KIOSK_COUNT].iter_mut().for_each(|kiosk| kiosk.money_cents = 100_000);
    let options = Options { uses_private_channels: false, ..OPTIONS };
    let poor_kiosks = forecast_purchases(&town, &options).unwrap();
    for (forecast, expected) in [(poor_residents, [false, true]), (poor_kiosks, [true, false])] {
        assert!(forecast.planned.last_day < forecast.planned.first_day - 0.2, "{forecast:?}");
        let variants = [forecast.with_more_kiosk_money, forecast.with_more_phone_money];
        let gains = variants.map(|shares| shares.whole_outage - forecast.planned.whole_outage);
        assert_eq!(gains.map(|gain| gain > 0.03), expected, "{forecast:?}");
        assert_eq!(forecast.with_another_kiosk, None);
    }
}

#[test]
fn forecast_puts_another_kiosk_beside_the_vendor_that_is_out_of_reach() {
    let mut town = create_town(AMPLE_CENTS);
    town.members[KIOSK_COUNT + 2].position = Some(Position { x_m: 400.0, y_m: 500.0 });
    let options = Options { uses_private_channels: false, ..OPTIONS };
    let forecast = forecast_purchases(&town, &options).unwrap();
    let (vendor, shares) = forecast.with_another_kiosk.unwrap();
    assert_eq!(vendor, KIOSK_COUNT + 2);
    let gain = shares.first_day - forecast.planned.first_day;
    assert!((gain - 1.0 / VENDOR_COUNT as f64).abs() < 0.02, "{forecast:?}");
}

fn generate_member() -> impl Strategy<Value = Member> {
    let money_cents = prop_oneof![0..4_u64, 0..100_000_u64, Just(1_000_000_000_000)];
    let position = prop::option::of((0.0..500.0, 0.0..500.0));
    let takings_cents = prop::option::weighted(0.1, 0..100_000_u64);
    let flags = (prop::bool::weighted(0.3), prop::bool::weighted(0.1));
    (flags, money_cents, position, takings_cents).prop_map(
        |((is_kiosk, is_vendor), money_cents, position, daily_takings_cents)| Member {
            is_vendor,
            daily_takings_cents,
            position: position.map(|(x_m, y_m)| Position { x_m, y_m }),
            ..Member::new(if is_kiosk { NodeKind::Kiosk } else { NodeKind::Phone }, money_cents)
        },
    )
}

fn generate_town() -> impl Strategy<Value = Town> {
    let purchases = prop::collection::vec((0..100_usize, 0..12_usize, 1..2000_u64), 0..200);
    (prop::collection::vec(generate_member(), 1..80), purchases).prop_map(|(members, purchases)| {
        let purchases = purchases.into_iter().map(|(payer, payee, amount_cents)| Purchase {
            payer: payer % members.len(),
            payee: payee % members.len(),
            amount_cents,
        });
        Town { purchases: purchases.filter(|it| it.payer != it.payee).collect(), members }
    })
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        cases: 1000,
        failure_persistence: None,
        ..Default::default()
    })]

    #[test]
    fn each_phone_deposits_its_money_and_the_kiosks_their_sum(town in generate_town()) {
        let plan = match plan_channels(&town, &OPTIONS) {
            Ok(plan) => plan,
            Err(PlanError::NoDemand) => {
                prop_assert!(town.purchases.is_empty());
                return Ok(());
            }
            Err(_) => return Ok(()),
        };
        let mut deposits_cents = vec![0; town.members.len()];
        let mut pairs = BTreeSet::new();
        for channel in &plan.channels {
            let [first, second] = channel.ends;
            prop_assert!(first < second && pairs.insert(channel.ends), "{channel:?}");
            deposits_cents[first] += channel.deposits_cents[0];
            deposits_cents[second] += channel.deposits_cents[1];
        }
        let mut kiosk_cents = 0;
        for (index, (member, cents)) in town.members.iter().zip(deposits_cents).enumerate() {
            match member.kind {
                NodeKind::Kiosk => kiosk_cents += cents,
                NodeKind::Phone => prop_assert_eq!(cents, member.money_cents, "member {}", index),
            }
        }
        prop_assert_eq!(kiosk_cents, town.sum_kiosk_money_cents());
    }
}
