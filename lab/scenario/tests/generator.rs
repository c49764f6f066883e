//! What the presets promise.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_scenario::*;

fn create_options(preset: Preset, node_count: usize, duration_s: f64) -> GeneratorOptions {
    GeneratorOptions {
        node_count: Some(node_count),
        duration_s: Some(duration_s),
        ..GeneratorOptions::new(preset, 1)
    }
}

fn assert_calibrated(scenario: &Scenario) {
    let bound = compute_bound(scenario);
    let counter = bound.summarize(scenario, |_, payment| payment.method == Method::Invoice);
    assert!((0.90..=0.97).contains(&counter.bound.within_5_s), "{counter:?}");
    let all = bound.summarize(scenario, |_, _| true);
    assert!((0.93..=0.98).contains(&all.liquidity_replay), "{all:?}");
    let payments = scenario.measure_payments();
    let counts = &payments.counts_by_hop_count;
    assert!(
        counts.iter().all(|(hop_count, count)| (2..=6).contains(hop_count) && *count <= counts[&4])
    );
    assert!((payments.counter_share - 0.7).abs() < 0.01);
    assert!((payments.phones_without_kiosk_share - 0.25).abs() < 0.01);
    let contacts = scenario.measure_contacts();
    assert!(
        contacts.median_s <= 60 && (120..=300).contains(&contacts.kiosk_median_s),
        "{contacts:?}"
    );
}

#[test]
fn village_is_within_its_ranges() {
    for seed in 1..=2 {
        let scenario = generate_scenario(&GeneratorOptions::new(Preset::Village, seed)).unwrap();
        assert_eq!((scenario.nodes.len(), scenario.settings.seed), (300, seed));
        assert_calibrated(&scenario);
    }
}

#[test]
#[ignore = "slow"]
fn port_halder_is_within_its_ranges() {
    let scenario = generate_scenario(&GeneratorOptions::new(Preset::PortHalder, 1)).unwrap();
    assert_calibrated(&scenario);
    let payments = scenario.measure_payments();
    assert_eq!(scenario.payments.len(), 20_000);
    assert!(
        (0.45..=0.55).contains(&payments.top_payee_share) && payments.repeating_payer_share > 0.5
    );
    assert!((13..=16).contains(&(payments.p99_amount_cents / payments.median_amount_cents)));
}

#[test]
fn counter_payments_have_a_link_and_links_keep_their_limits() {
    let scenario = generate_scenario(&create_options(Preset::HarshRadio, 630, 600.0)).unwrap();
    let mut contacts: BTreeMap<_, Vec<_>> = BTreeMap::new();
    let mut changes = Vec::new();
    let is_kiosk = |node: NodeId| scenario.nodes[node as usize].kind == NodeKind::Kiosk;
    for contact in scenario.iter_contacts() {
        contacts.entry((contact.node_a, contact.node_b)).or_default().push(contact);
        for (node, peer) in [(contact.node_a, contact.node_b), (contact.node_b, contact.node_a)] {
            let key = (node, is_kiosk(node) && !is_kiosk(peer));
            changes.extend([(contact.start_us, 1, key), (contact.end_us, -1, key)]);
        }
    }
    changes.sort();
    let mut link_counts = BTreeMap::new();
    for (_, change, key) in changes {
        let count = link_counts.entry(key).or_insert(0);
        *count += change;
        assert!(*count <= if key.1 { 16 } else { 6 }, "{key:?}");
    }
    let no_faults = FaultTimeline::new(scenario.nodes.len(), &[]);
    let purchases: Vec<_> =
        scenario.payments.iter().filter(|p| p.method == Method::Invoice).collect();
    assert_eq!(purchases.len(), 233);
    for payment in purchases {
        let mut links = contacts[&(payment.payee, payment.payer)].iter().flat_map(|contact| {
            no_faults.iter_link_intervals(*contact, scenario.settings.link.setup_us)
        });
        assert!(
            links.any(|link| (link.start_us..link.end_us).contains(&payment.time_us)),
            "{payment:?}"
        );
    }
}

#[test]
fn options_change_only_their_part() {
    let options = create_options(Preset::PortHalder, 210, 300.0);
    let base = generate_scenario(&options).unwrap();
    assert_eq!(base, generate_scenario(&options).unwrap());
    assert_ne!(
        base.contacts,
        generate_scenario(&GeneratorOptions { seed: 2, ..options.clone() }).unwrap().contacts
    );
    let changed = generate_scenario(&GeneratorOptions {
        pre_storm_s: Some(0.0),
        funding_scale: 10.0,
        fault_rate: 2.0,
        fault_kinds: vec![FaultClass::Pause, FaultClass::EmptyDisk],
        busiest_reboot_count: 2,
        ..options
    })
    .unwrap();
    assert_eq!((&changed.contacts, &changed.payments), (&base.contacts, &base.payments));
    assert_eq!(changed.settings.pre_storm_us, 0);
    assert!(
        changed.channels[0].get_total_cents().abs_diff(10 * base.channels[0].get_total_cents())
            <= 11
    );
    assert_eq!(changed.faults.iter().filter(|fault| fault.kind != FaultKind::Reboot).count(), 42);
    let reboots = changed.faults.iter().filter(|fault| fault.time_us == 150 * SECOND_US);
    assert_eq!(reboots.map(|fault| fault.node).take(1).collect::<Vec<_>>(), [0]);
}

#[test]
fn max_clock_error_skews_every_clock_for_the_whole_storm() {
    let options =
        GeneratorOptions { max_clock_error_s: 3600.0, ..create_options(Preset::Village, 50, 60.0) };
    let scenario = generate_scenario(&options).unwrap();
    let (timeline, end_us) = (scenario.build_fault_timeline(), scenario.settings.duration_us - 1);
    let offsets_us: Vec<_> = (0..50).map(|node| timeline.get_skew_us(node, end_us)).collect();
    assert!((0..50).all(|node| timeline.get_skew_us(node, 0) == offsets_us[node as usize]));
    assert!(offsets_us.iter().all(|offset_us| (1..=3_600_000_000).contains(&offset_us.abs())));
    assert!(offsets_us.iter().any(|offset_us| *offset_us < -1_800_000_000));
}

#[test]
fn islands_have_no_kiosk_links_and_long_timeouts() {
    let scenario = generate_scenario(&create_options(Preset::Islands, 210, 300.0)).unwrap();
    assert!(
        scenario
            .iter_contacts()
            .all(|contact| scenario.nodes[contact.node_b as usize].kind == NodeKind::Phone)
    );
    assert!(
        scenario
            .payments
            .iter()
            .all(|payment| (1200..=3600).contains(&(payment.timeout_us / SECOND_US)))
    );
}

#[test]
fn aid_truck_adds_a_burst_between_new_pairs() {
    let [base, storm] = [Preset::PortHalder, Preset::AidTruck]
        .map(|preset| generate_scenario(&create_options(preset, 630, 120.0)).unwrap());
    let sort_pair =
        |payment: &Payment| (payment.payer.min(payment.payee), payment.payer.max(payment.payee));
    let mut pairs: BTreeSet<_> = base.payments.iter().map(sort_pair).collect();
    let burst: Vec<_> =
        storm.payments.iter().filter(|payment| !base.payments.contains(payment)).collect();
    assert_eq!((burst.len(), storm.payments.len() - base.payments.len()), (500, 500));
    for payment in burst {
        assert!(
            (60..70).contains(&(payment.time_us / SECOND_US)) && pairs.insert(sort_pair(payment))
        );
    }
}

#[test]
fn ten_days_streams_merged_contacts_without_a_file() {
    let scenario = generate_scenario(&create_options(Preset::TenDays, 63, 86_400.0)).unwrap();
    assert!((4.9..=5.1).contains(&(scenario.payments.len() as f64 / 60.0)));
    assert!(scenario.payments.iter().all(|payment| payment.time_us < 15 * 3600 * SECOND_US));
    let directory = tempfile::tempdir().unwrap();
    scenario.write(directory.path()).unwrap();
    assert!(!directory.path().join("contacts.csv").exists());
    assert_eq!(Scenario::load(directory.path()).unwrap(), scenario);
    let contacts: Vec<_> = scenario.iter_contacts().collect();
    assert!(contacts.len() > 1000 && contacts.is_sorted_by_key(|contact| contact.start_us));
    assert_eq!(merge_contacts(contacts.clone()).len(), contacts.len());
}

#[test]
fn smallest_towns_load_and_options_out_of_range_are_named() {
    for seed in 0..20 {
        let options = GeneratorOptions { seed, ..create_options(Preset::AidTruck, 20, 1.0) };
        let (scenario, directory) =
            (generate_scenario(&options).unwrap(), tempfile::tempdir().unwrap());
        scenario.write(directory.path()).unwrap();
        assert_eq!(Scenario::load(directory.path()).unwrap(), scenario);
    }
    for (node_count, duration_s, expected) in [
        (19, 60.0, "node_count is 19"),
        (300, f64::NAN, "duration_s is NaN"),
        (1_000_000, 3600.0, "give about 1.9e8 contacts"),
    ] {
        let error = generate_scenario(&create_options(Preset::Village, node_count, duration_s))
            .unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

fn is_vendor(scenario: &Scenario, node: NodeId) -> bool {
    let name = &scenario.nodes[node as usize].name;
    ["Stall", "Market", "Water point"].iter().any(|role| name.starts_with(role))
}

fn compute_share<T>(items: impl IntoIterator<Item = T>, is_counted: impl Fn(T) -> bool) -> f64 {
    let flags: Vec<_> = items.into_iter().map(is_counted).collect();
    flags.iter().filter(|flag| **flag).count() as f64 / flags.len() as f64
}

/// Checks what all presets with a market promise, and that each counter payment has a link.
fn assert_market(scenario: &Scenario) {
    let purchases: Vec<_> =
        scenario.payments.iter().filter(|p| p.method == Method::Invoice).collect();
    let is_phone = |node: NodeId| scenario.nodes[node as usize].kind == NodeKind::Phone;
    assert!(compute_share(&purchases, |p| is_phone(p.payee)) >= 0.75);
    let neighbor_share = compute_share(&purchases, |p| !is_vendor(scenario, p.payee));
    assert!((0.09..=0.11).contains(&neighbor_share), "{neighbor_share}");
    let sum_cents = |get_end: fn(&Payment) -> NodeId| {
        let payments = scenario.payments.iter().filter(|p| is_vendor(scenario, get_end(p)));
        payments.map(|payment| payment.amount_cents).sum::<u64>()
    };
    assert!(5 * sum_cents(|p| p.payer) < sum_cents(|p| p.payee));
    let sort_pair = |p: &Payment| (p.payer.min(p.payee), p.payer.max(p.payee));
    let mut times_us: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for payment in purchases {
        times_us.entry(sort_pair(payment)).or_default().insert(payment.time_us);
    }
    for contact in scenario.iter_contacts() {
        let setup_us = if contact.start_us == 0 { 0 } else { scenario.settings.link.setup_us };
        let link_us = contact.start_us + setup_us..contact.end_us;
        if let Some(times_us) = times_us.get_mut(&(contact.node_a, contact.node_b)) {
            times_us.retain(|time_us| !link_us.contains(time_us));
        }
    }
    times_us.retain(|_, times_us| !times_us.is_empty());
    assert_eq!(times_us, BTreeMap::new());
}

#[test]
fn scattered_is_within_its_ranges() {
    let scenario = generate_scenario(&create_options(Preset::Scattered, 3150, 1200.0)).unwrap();
    assert_market(&scenario);
    assert_eq!(scenario.payments.len(), 3333);
    let contacts = scenario.measure_contacts();
    assert!((8..=12).contains(&contacts.median_s), "{contacts:?}");
    assert!(contacts.max_component_share <= 0.1, "{contacts:?}");
    let bound = compute_partial_bound(&scenario, (0..scenario.payments.len()).step_by(8).collect());
    let sample = bound.summarize(&scenario, |index, _| index % 8 == 0);
    assert!((0.80..=0.95).contains(&sample.bound.by_deadline), "{sample:?}");
}

#[test]
#[ignore = "slow"]
fn scattered_days_customers_return_and_vendors_change() {
    const DAY_US: u64 = 86_400 * SECOND_US;
    let options = create_options(Preset::ScatteredDays, 630, 4.0 * 86_400.0);
    let scenario = generate_scenario(&options).unwrap();
    assert_market(&scenario);
    let mut pairs = BTreeSet::new();
    let mut last_day_repeats = Vec::new();
    let mut trading_periods_us: BTreeMap<_, (u64, u64)> = BTreeMap::new();
    for payment in &scenario.payments {
        assert!(payment.time_us % DAY_US < 15 * 3600 * SECOND_US);
        let is_repeat = !pairs.insert((payment.payer, payment.payee));
        if payment.method == Method::Invoice {
            last_day_repeats.extend((payment.time_us >= 3 * DAY_US).then_some(is_repeat));
            if is_vendor(&scenario, payment.payee) {
                let period_us = trading_periods_us.entry(payment.payee);
                period_us.or_insert((payment.time_us, 0)).1 = payment.time_us;
            }
        }
    }
    assert!(last_day_repeats.len().abs_diff(4 * 600) < 24);
    let repeat_share = compute_share(last_day_repeats, |is_repeat| is_repeat);
    assert!((0.62..=0.72).contains(&repeat_share), "{repeat_share}");
    let periods_us = trading_periods_us.values();
    assert!(periods_us.clone().any(|(first_us, _)| *first_us > DAY_US / 4));
    assert!(periods_us.clone().any(|(_, last_us)| *last_us < 3 * DAY_US + DAY_US / 2));
}

#[test]
#[ignore = "slow"]
fn patchy_is_half_connected_and_its_hubs_are_phones() {
    let options =
        GeneratorOptions { duration_s: Some(28_800.0), ..GeneratorOptions::new(Preset::Patchy, 1) };
    let scenario = generate_scenario(&options).unwrap();
    assert_market(&scenario);
    let counter = compute_bound(&scenario).summarize(&scenario, |_, p| p.method == Method::Invoice);
    assert!((0.45..=0.75).contains(&counter.bound.within_5_s), "{counter:?}");
    let mut degrees: Vec<_> = scenario.nodes.iter().map(|node| (0, node.kind)).collect();
    for node in scenario.channels.iter().flat_map(|channel| [channel.node_a, channel.node_b]) {
        degrees[node as usize].0 += 1;
    }
    degrees.sort_by_key(|(degree, _)| std::cmp::Reverse(*degree));
    assert!(compute_share(&degrees[..20], |(_, kind)| *kind == NodeKind::Phone) > 0.75);
}

#[test]
fn each_agency_pays_distinct_strangers_within_two_minutes() {
    let scenario = generate_scenario(&create_options(Preset::Disbursement, 1260, 1200.0)).unwrap();
    assert_market(&scenario);
    let mut payees: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for payment in &scenario.payments {
        if scenario.nodes[payment.payer as usize].name.starts_with("Agency") {
            assert!((600..720).contains(&(payment.time_us / SECOND_US)));
            assert!(payees.entry(payment.payer).or_default().insert(payment.payee));
        }
    }
    assert_eq!(payees.values().map(BTreeSet::len).collect::<Vec<_>>(), [200; 3]);
}

#[test]
fn bluetooth_options_select_the_radios_and_the_backbone_inherits_other_keys() {
    let options = create_options(Preset::Bluetooth, 1260, 3600.0);
    let typical = generate_scenario(&options).unwrap();
    assert_market(&typical);
    let options = GeneratorOptions { is_crowded: true, has_wifi_backbone: true, ..options };
    let crowded = generate_scenario(&options).unwrap();
    let describe_link = |link: LinkSettings| (link.rate_bps, link.get_mean_delay_us());
    assert_eq!(typical.settings.list_radios().map(describe_link), [(90_000, 30_000); 2]);
    assert_eq!(
        crowded.settings.list_radios().map(describe_link),
        [(35_000, 70_000), (2_000_000, 3000)]
    );
    let directory = tempfile::tempdir().unwrap();
    crowded.write(directory.path()).unwrap();
    assert_eq!(Scenario::load(directory.path()).unwrap(), crowded);

    let text =
        "name = 'x'\nduration_s = 3660\n[link]\nmtu_bytes = 99\n[link.backbone]\nrate_bps = 5\n";
    std::fs::write(directory.path().join("scenario.toml"), text).unwrap();
    let [link, backbone] = Scenario::load(directory.path()).unwrap().settings.list_radios();
    assert_eq!((link.rate_bps, backbone), (250_000, LinkSettings { rate_bps: 5, ..link }));
}

#[test]
fn past_purchases_change_no_other_file_and_survive_a_round_trip() {
    for preset in [Preset::ScatteredDays, Preset::TenDays] {
        let (node_count, duration_s) = (Some(210), Some(7200.0));
        let options =
            GeneratorOptions { node_count, duration_s, ..GeneratorOptions::new(preset, 3) };
        let prepared_options = GeneratorOptions { has_past_purchases: true, ..options.clone() };
        let directory = tempfile::tempdir().unwrap();
        let [plain, mut prepared] = [options, prepared_options].map(|options| {
            generate_scenario(&options).unwrap().write(directory.path()).unwrap();
            Scenario::load(directory.path()).unwrap()
        });
        let purchase_count = std::mem::take(&mut prepared.past_purchases).len();
        assert!((1200..1800).contains(&purchase_count), "{preset:?} has {purchase_count} rows");
        assert!(plain == prepared, "{preset:?} differs in another file");
    }
}
