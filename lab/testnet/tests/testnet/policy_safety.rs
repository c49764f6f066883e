//! No automatic step of a wallet leaves it able to pay less than before.

use std::time::Duration;

use meshpay_node::api::Request;
use meshpay_protocol::Amount;
use meshpay_testnet::{NodeIndex, TestNetwork};

use crate::known_issues::{create_setup, get_channel, try_payment};
use crate::uplink::{fund_account, open_window};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
const PHONE: NodeIndex = 0;
const RELATIVE: NodeIndex = 1;
const KIOSK: NodeIndex = 2;
const VENDOR: NodeIndex = 3;

/// Starts a town in which every node hears [`KIOSK`], and [`PHONE`] pools its funds.
fn start_town(channels: &[([NodeIndex; 2], u64)], kiosks: &[NodeIndex]) -> TestNetwork {
    let mut setup = create_setup(channels, kiosks);
    setup.configs[PHONE].refills.pool_funds = true;
    let nodes = (0..setup.configs.len()).filter(|node| *node != KIOSK);
    setup.links.extend(nodes.map(|node| [node, KIOSK]));
    setup.start()
}

fn run_window(network: &mut TestNetwork) {
    network.advance_time(2 * HOUR);
    open_window(network, KIOSK);
    network.advance_time(10 * MINUTE);
    network.set_ledger_reachable(KIOSK, false);
}

fn run_windows(network: &mut TestNetwork) {
    (0..4).for_each(|_| run_window(network));
}

#[test]
fn pooling_keeps_the_only_route_to_a_kiosk() {
    const CHILD: NodeIndex = 4;
    let [control, actual] = [true, false].map(|has_child_a_kiosk| {
        let mut ends = vec![[PHONE, RELATIVE], [CHILD, PHONE], [RELATIVE, KIOSK], [KIOSK, VENDOR]];
        ends.extend(has_child_a_kiosk.then_some([CHILD, KIOSK]));
        let channels = Vec::from_iter(ends.into_iter().map(|nodes| (nodes, 4000)));
        let mut network = start_town(&channels, &[KIOSK]);
        network.pay_invoice(PHONE, VENDOR, 100);
        run_windows(&mut network);
        try_payment(&mut network, [PHONE, VENDOR], 100)
    });
    assert!(control);
    assert!(actual, "the phone has closed its only route to the vendor");
}

#[test]
fn pooling_deposits_nothing_at_a_kiosk_that_is_off() {
    const OTHER_KIOSK: NodeIndex = 4;
    let channels = [
        ([PHONE, OTHER_KIOSK], 1000),
        ([PHONE, KIOSK], 500),
        ([PHONE, RELATIVE], 8000),
        ([RELATIVE, KIOSK], 8000),
        ([OTHER_KIOSK, KIOSK], 8000),
        ([KIOSK, VENDOR], 8000),
    ];
    let mut network = start_town(&channels, &[KIOSK, OTHER_KIOSK]);
    let id = get_channel(&mut network, [PHONE, OTHER_KIOSK]).id;
    network.stop_node(OTHER_KIOSK);
    run_windows(&mut network);
    let channel = network.list_channels(PHONE).into_iter().find(|it| it.id == id).unwrap();
    assert_eq!(channel.deposits.own.0, 1000, "the phone has moved its money to the absent kiosk");
}

#[test]
fn pooling_does_not_start_after_one_failed_sync() {
    let [control, actual] = [false, true].map(|has_failure| {
        let channels =
            [([PHONE, KIOSK], 2000), ([RELATIVE, KIOSK], 2000), ([PHONE, RELATIVE], 3000)];
        let mut network = start_town(&channels, &[KIOSK]);
        fund_account(&mut network, PHONE, 45_000);
        [PHONE, RELATIVE, KIOSK].into_iter().for_each(|node| open_window(&mut network, node));
        network.set_ledger_reachable(PHONE, !has_failure);
        network.send_request(PHONE, Request::SyncLedger).unwrap();
        network.set_ledger_reachable(PHONE, true);
        network.advance_time(10 * MINUTE);
        let key = network.get_info(PHONE).key;
        network.ledger.get_balance(&key).0
    });
    assert_eq!(control, 45_000);
    assert!(actual >= 45_000, "one failed sync has emptied the account");
}

#[test]
fn automatic_reservation_avoids_a_peer_that_is_off() {
    let [first_kiosk, second_kiosk, vendor, friend] = [1, 2, 3, 4];
    let kiosks = [first_kiosk, second_kiosk];
    let ends =
        [[PHONE, first_kiosk], kiosks, [second_kiosk, vendor], [PHONE, friend], [friend, vendor]];
    let mut network = create_setup(&ends.map(|nodes| (nodes, 5000)), &kiosks).boot();
    network.advance_time(10 * SECOND);
    let id = get_channel(&mut network, [PHONE, friend]).id;
    network.stop_node(friend);
    network.advance_time(30 * SECOND);
    network.disconnect_nodes(kiosks);
    (0..2).for_each(|_| assert!(!try_payment(&mut network, [PHONE, vendor], 300)));
    network.connect_nodes(kiosks);
    network.pay_invoice(PHONE, vendor, 300);
    network.advance_time(MINUTE);
    let channel = network.list_channels(PHONE).into_iter().find(|it| it.id == id).unwrap();
    let amount = channel.funding.own_opening_amount;
    assert_eq!(
        amount,
        Amount::ZERO,
        "the wallet has signed a funding lock toward the absent friend"
    );
}

/// Varies the phone's channels and the absent node, and tests the payment after each window.
#[test]
fn no_pooling_step_makes_a_payable_vendor_unpayable() {
    let [other_kiosk, child] = [4, 5];
    let mut closed_count = 0;
    for own_kiosks in [&[][..], &[KIOSK], &[other_kiosk], &[KIOSK, other_kiosk]] {
        for absent_node in [None, Some(other_kiosk), Some(child)] {
            let ends = [
                [PHONE, RELATIVE],
                [child, PHONE],
                [RELATIVE, KIOSK],
                [other_kiosk, KIOSK],
                [KIOSK, VENDOR],
            ];
            let mut channels = Vec::from(ends.map(|nodes| (nodes, 8000)));
            channels.extend(own_kiosks.iter().map(|&kiosk| ([PHONE, kiosk], 500 * kiosk as u64)));
            let mut network = start_town(&channels, &[KIOSK, other_kiosk]);
            absent_node.into_iter().for_each(|node| network.stop_node(node));
            for window_index in 0..4 {
                run_window(&mut network);
                for payer in [PHONE, child].into_iter().filter(|it| Some(*it) != absent_node) {
                    assert!(
                        try_payment(&mut network, [payer, VENDOR], 10),
                        "payer {payer}, kiosks {own_kiosks:?}, absent {absent_node:?}, window {window_index}"
                    );
                }
            }
            closed_count +=
                network.list_channels(PHONE).iter().filter(|it| !it.is_usable()).count();
        }
    }
    // The cases in which the phone has a channel with a running kiosk.
    assert_eq!(closed_count, 8);
}
