//! What the preset `storm` promises.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_scenario::*;

const DAY_US: u64 = 86_400 * SECOND_US;

fn generate_storm(node_count: usize, duration_s: f64) -> Scenario {
    let (node_count, duration_s) = (Some(node_count), Some(duration_s));
    let options = GeneratorOptions::new(Preset::Storm, 1);
    generate_scenario(&GeneratorOptions { node_count, duration_s, ..options }).unwrap()
}

fn is_resident(scenario: &Scenario, node: NodeId) -> bool {
    scenario.nodes[node as usize].name.starts_with("Resident")
}

fn list_suspensions(scenario: &Scenario) -> Vec<Fault> {
    scenario.faults.iter().copied().filter(|fault| fault.kind == FaultKind::Suspend).collect()
}

#[test]
fn most_phones_sleep_but_both_ends_of_a_counter_payment_have_a_link() {
    let scenario = generate_storm(210, 86_400.0);
    let suspensions = list_suspensions(&scenario);
    let mut suspended_us: BTreeMap<NodeId, u64> = BTreeMap::new();
    for fault in &suspensions {
        *suspended_us.entry(fault.node).or_default() += fault.duration_us;
    }
    assert_eq!(suspended_us.len(), 170);
    for (node, duration_us) in suspended_us {
        let share = duration_us as f64 / DAY_US as f64;
        let expected_share = if is_resident(&scenario, node) { 0.93..0.99 } else { 0.3..0.9 };
        assert!(expected_share.contains(&share), "node {node} sleeps for {share} of the day");
    }

    let timeline = FaultTimeline::new(scenario.nodes.len(), &suspensions);
    let purchases = scenario.payments.iter().filter(|payment| payment.method == Method::Invoice);
    assert_eq!(purchases.clone().count(), 705);
    for payment in purchases {
        let ends = (payment.payer.min(payment.payee), payment.payer.max(payment.payee));
        let mut links = (scenario.iter_contacts().filter(|it| (it.node_a, it.node_b) == ends))
            .flat_map(|it| timeline.iter_link_intervals(it, scenario.settings.link.setup_us));
        let has_link = links.any(|link| (link.start_us..link.end_us).contains(&payment.time_us));
        assert!(has_link, "{payment:?}");
    }
}

#[test]
fn vendors_pass_on_their_takings_and_residents_get_a_day_to_receive() {
    let scenario = generate_storm(420, 86_400.0);
    let (mut takings_cents, mut spent_cents) = (0, 0);
    for payment in &scenario.payments {
        let is_to_resident = is_resident(&scenario, payment.payee);
        match payment.method {
            Method::Invoice if !is_to_resident => takings_cents += payment.amount_cents,
            Method::Address if is_to_resident => assert_eq!(payment.timeout_us, DAY_US),
            _ => {}
        }
        if !is_resident(&scenario, payment.payer) {
            spent_cents += payment.amount_cents;
        }
    }
    let spent_share = spent_cents as f64 / takings_cents as f64;
    assert!((0.5..0.75).contains(&spent_share), "{spent_share}");
    let payers: BTreeSet<_> = scenario.past_purchases.iter().map(|it| it.payer).collect();
    assert!(payers.len() > 380 && scenario.settings.pre_storm_us == 600 * SECOND_US);
}

#[test]
#[ignore = "slow"]
fn full_town_has_the_stated_peak_money_and_bound() {
    let scenario = generate_storm(6300, 7200.0);
    let peak_payments = scenario.payments.iter().filter(|it| it.time_us >= 3600 * SECOND_US);
    assert_eq!(peak_payments.count(), 20_000);

    let mut owned_cents = vec![0; scenario.nodes.len()];
    for channel in &scenario.channels {
        owned_cents[channel.node_a as usize] += channel.balance_a_cents;
        owned_cents[channel.node_b as usize] += channel.balance_b_cents;
    }
    let residents = (0..).zip(owned_cents).filter(|(node, _)| is_resident(&scenario, *node));
    let mut resident_cents: Vec<_> = residents.map(|(_, cents)| cents).collect();
    resident_cents.sort_unstable();
    let median_cents = resident_cents[resident_cents.len() / 2];
    assert!((14_500..15_500).contains(&median_cents), "{median_cents}");

    let is_counter = |_, payment: &Payment| payment.method == Method::Invoice;
    let bound = compute_bound(&scenario).summarize(&scenario, is_counter).bound.within_5_s;
    assert!((0.70..0.80).contains(&bound), "{bound}");
}

#[test]
fn stall_that_opens_after_its_closing_time_has_its_channels() {
    // Each of these storms ends on its first evening, when some stalls have not opened yet.
    for seed in 0..6 {
        let (node_count, duration_s) = (Some(630), Some(54_060.0));
        let options = GeneratorOptions::new(Preset::Storm, seed);
        let scenario = generate_scenario(&GeneratorOptions { node_count, duration_s, ..options });
        let scenario = scenario.unwrap();
        let ends =
            BTreeSet::from_iter(scenario.channels.iter().flat_map(|it| [it.node_a, it.node_b]));
        assert_eq!(ends.len(), 630, "seed {seed}");
    }
}
