//! Steps of `pool_funds` that leave a phone worse off.

use meshpay_node::api::Request;

use super::*;
use crate::uplink::{fund_account, open_window};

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

fn run_windows(network: &mut TestNetwork) {
    for _ in 0..4 {
        network.advance_time(2 * HOUR);
        open_window(network, KIOSK);
        network.advance_time(10 * MINUTE);
        network.set_ledger_reachable(KIOSK, false);
    }
}

#[test]
#[should_panic(expected = "the phone has closed its only route to the vendor")]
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
#[should_panic(expected = "the phone has moved its money to the absent kiosk")]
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
#[should_panic(expected = "one failed sync has emptied the account")]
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
