//! Paths are found on many kinds of graph, within the limit on what a node holds.

use std::time::Duration;

use meshpay_protocol::FailureReason;

use crate::network::{MAX_HOP_COUNT, Network, get_address};
use crate::towns::{BALANCE_CENTS, create_line, create_random_town, create_town};

/// Pays between up to 200 pairs that have a path. Returns the share that succeeded, and the share
/// that did so without a discovery message.
fn measure_success_shares(network: &mut Network) -> (f64, f64) {
    let node_count = network.routers.len();
    let mut counts = [0.0; 3];
    for index in 0..200 {
        let (payer, payee) = (index * 7919 % node_count, (index * 104_729 + 13) % node_count);
        let hop_count = network.compute_hop_counts(payer).get(&payee).copied();
        if hop_count.is_some_and(|count| (1..=MAX_HOP_COUNT.into()).contains(&count)) {
            let payment = network.pay_invoice(payer, payee, 10);
            let is_paid = matches!(payment.result, Some(Ok(_)));
            counts[0] += 1.0;
            counts[1] += f64::from(is_paid);
            counts[2] += f64::from(is_paid && payment.discovery_message_count == 0);
        }
    }
    assert!(counts[0] >= 100.0, "only {} pairs have a path", counts[0]);
    (counts[1] / counts[0], counts[2] / counts[0])
}

fn count_channels(network: &Network) -> usize {
    network.balances.iter().map(|peers| peers.len()).sum::<usize>() / 2
}

#[test]
fn line_of_seven_phones_pays_from_end_to_end() {
    let mut network = create_line(7);
    network.run_before_storm();
    let payment = network.pay_invoice(0, 6, 100);
    assert_eq!(payment.result, Some(Ok(vec![1, 2, 3, 4, 5, 6])));
    assert_eq!(payment.discovery_message_count, 0);
}

#[test]
fn line_of_seven_phones_learns_its_path_over_the_radio() {
    let mut network = create_line(7);
    network.run_for(Duration::from_secs(30));
    assert_eq!(network.pay_invoice(0, 6, 100).result, Some(Ok(vec![1, 2, 3, 4, 5, 6])));
}

#[test]
fn queries_find_a_path_before_any_gossip() {
    let mut network = create_line(5);
    assert_eq!(network.pay_invoice(0, 4, 100).result, Some(Ok(vec![1, 2, 3, 4])));
}

#[test]
fn path_beyond_the_hop_limit_is_no_route() {
    let mut network = create_line(8);
    network.run_before_storm();
    let payment = network.pay_invoice(0, 7, 100);
    assert_eq!((payment.result, payment.attempt_count), (Some(Err(FailureReason::NoRoute)), 0));
}

#[test]
fn large_town_routes_from_tables_and_holds_a_tenth_of_its_channels() {
    let mut network = create_town(150, 3000);
    network.run_before_storm();
    let (paid_share, unaided_share) = measure_success_shares(&mut network);
    assert!(paid_share >= 0.99 && unaided_share >= 0.97, "{paid_share}, {unaided_share}");
    assert!((201..=count_channels(&network) / 10).contains(&network.max_known_channel_count));
}

#[test]
fn town_without_kiosks_holds_at_most_200_channels() {
    let mut network = create_town(0, 600);
    network.run_before_storm();
    let (paid_share, _) = measure_success_shares(&mut network);
    assert!(paid_share >= 0.99, "{paid_share}");
    assert!(network.max_known_channel_count <= 200, "{}", network.max_known_channel_count);
}

#[test]
fn towns_learn_their_routes_over_the_radio_in_five_minutes() {
    for kiosk_count in [0, 1, 30] {
        let mut network = create_town(kiosk_count, 600);
        network.run_for(Duration::from_secs(300));
        let (paid_share, _) = measure_success_shares(&mut network);
        assert!(paid_share >= 0.98, "{paid_share} with {kiosk_count} kiosks");
    }
}

#[test]
fn fragmented_town_routes_without_any_message_also_after_a_reboot() {
    let mut network = create_town(30, 600);
    network.run_before_storm();
    network.fragment_mesh(Duration::from_secs(2));
    for is_rebooted in [false, true] {
        (0..600).filter(|_| is_rebooted).for_each(|node| network.reboot_node(node));
        let (paid_share, _) = measure_success_shares(&mut network);
        assert!(paid_share >= 0.98, "{paid_share}, is_rebooted: {is_rebooted}");
    }
}

#[test]
fn wiped_payer_pays_at_once_and_refills_its_table() {
    let mut network = create_town(30, 600);
    network.run_before_storm();
    network.stored_tables.clear();
    network.reboot_node(500);
    assert!(matches!(network.pay_invoice(500, 300, 10).result, Some(Ok(_))));
    network.run_for(Duration::from_secs(60));
    let payment = network.pay_invoice(500, 400, 10);
    assert!(matches!(payment.result, Some(Ok(_))));
    assert_eq!(payment.discovery_message_count, 0);
}

#[test]
fn payee_without_hints_is_asked_once_and_then_cached() {
    let mut network = create_town(30, 600);
    network.run_before_storm();
    let mut run_payment =
        || network.run_payment([500, 555], &[], 10, Duration::from_secs(600), true);
    let (first, second) = (run_payment(), run_payment());
    assert!(matches!((first.result, second.result), (Some(Ok(_)), Some(Ok(_)))));
    assert!((2..=8).contains(&first.discovery_message_count));
    assert_eq!(second.discovery_message_count, 0);
}

#[test]
fn opened_and_closed_channels_spread() {
    let mut network = create_line(6);
    network.run_before_storm();
    network.set_channel([1, 4], [BALANCE_CENTS; 2]);
    network.run_before_storm();
    assert_eq!(network.pay_invoice(0, 5, 100).result, Some(Ok(vec![1, 4, 5])));
    network.close_channel([1, 4]);
    network.run_before_storm();
    let payment = network.pay_invoice(0, 5, 100);
    assert_eq!((payment.result, payment.attempt_count), (Some(Ok(vec![1, 2, 3, 4, 5])), 1));
}

#[test]
fn concurrent_searches_stay_within_the_channel_limit() {
    let mut network = create_town(30, 600);
    network.run_before_storm();
    (100..400).for_each(|payee| network.start_idle_search(500, payee));
    assert!((170..=200).contains(&network.max_known_channel_count));
}

#[test]
fn random_graph_learned_over_the_radio_joins_the_tables_of_payer_and_payee() {
    let mut network = create_random_town(100, 1000);
    network.run_for(Duration::from_secs(300));
    let (paid_share, _) = measure_success_shares(&mut network);
    assert!(paid_share >= 0.95, "{paid_share}");
    assert!(network.max_known_channel_count <= 200, "{}", network.max_known_channel_count);
}

#[test]
fn new_search_keeps_its_hints_for_a_retry_beside_many_stalled_ones() {
    for funded_kiosk in [6, 7] {
        let mut network = create_town(30, 600);
        network.run_before_storm();
        // No message arrives from now on, so only the hints name the payee's new channels.
        network.fragment_mesh(Duration::from_secs(2));
        for kiosk in [6, 7] {
            network.set_channel([kiosk, 500], [BALANCE_CENTS; 2]);
        }
        let hints = network.get_hints(500, None);
        for peer in network.balances[500].clone().into_keys().filter(|&peer| peer != funded_kiosk) {
            network.set_channel([peer, 500], [0, BALANCE_CENTS]);
        }
        (100..160).for_each(|payee| network.start_idle_search(5, payee));
        let payment = network.run_payment([5, 500], &hints, 10, Duration::from_secs(30), true);
        assert!(matches!(payment.result, Some(Ok(_))), "{payment:?}");
        assert!(network.max_known_channel_count <= 200, "{}", network.max_known_channel_count);
    }
}

#[test]
fn hints_of_version_1_lead_to_the_payee() {
    let mut network = create_line(3);
    network.fragment_mesh(Duration::from_secs(60));
    // Two phones in the order of their addresses, and one channel with 8,192 cents at each end.
    let [low, high] = [2, 1].map(|node| [&get_address(node).0[..], &[2, 0]].concat());
    let hints = [&[1, 2], &low[..], &high, &[1, 0, 1, 48, 48, 0, 0]].concat();
    let payment = network.run_payment([0, 2], &hints, 100, Duration::from_secs(3600), false);
    assert_eq!(payment.result, Some(Ok(vec![1, 2])));
}

#[test]
fn payer_without_a_table_or_a_live_relay_gets_its_route_from_a_passing_phone() {
    let mut network = create_town(30, 600);
    network.run_before_storm();
    network.fragment_mesh(Duration::from_secs(60));
    network.mesh.has_live_neighbors = true;
    network.stored_tables.clear();
    let has_kiosk_peer = |node: &usize| network.balances[*node].keys().any(|&peer| peer < 30);
    let payers: Vec<usize> = (400..420).filter(has_kiosk_peer).collect();
    assert!(payers.len() >= 10);
    for payer in payers {
        network.reboot_node(payer);
        network.mesh.neighbors.insert(payer, vec![payer + 100]);
        let payment = network.pay_address(payer, payer - 300, 3600);
        assert!(matches!(payment.result, Some(Ok(_))), "{payment:?}");
        assert!(payment.duration < Duration::from_secs(10), "{payment:?}");
    }
}

#[test]
fn every_payment_of_a_burst_from_one_payer_gets_an_attempt() {
    let mut network = create_town(30, 600);
    network.run_before_storm();
    let hop_counts = network.compute_hop_counts(500);
    let payees: Vec<usize> = (100..400).filter(|payee| hop_counts[payee] <= 5).collect();
    assert!(payees.len() > 200);
    payees.iter().for_each(|&payee| network.start_idle_search(500, payee));
    network.run_for(Duration::from_secs(120));
    assert_eq!(network.attempted_idle_searches.len(), payees.len());
    assert!(network.max_known_channel_count <= 200, "{}", network.max_known_channel_count);
}
