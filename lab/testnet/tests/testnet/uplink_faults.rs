//! Two openings, a refill and a close through one gateway end with exact balances, whatever fails on the way.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_ledger::provision::ChannelPlan;
use meshpay_node::api::{ApiError, CloseMode, Request};
use meshpay_protocol::{Amount, FeePolicy};
use meshpay_testnet::{DiskState, GatewayFault, NodeIndex, Setup, TestNetwork};

use crate::uplink::{fund_account, open_window};

const HALL: NodeIndex = 0;
const NORTH: NodeIndex = 1;
const SOUTH: NodeIndex = 2;
const VENDOR: NodeIndex = 3;
const CUSTOMER: NodeIndex = 4;
const VISITOR: NodeIndex = 5;
const AGENCY: NodeIndex = 6;
/// Closes its channel.
const RESIDENT: NodeIndex = 7;
const NODE_COUNT: usize = 8;
const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);

/// Starts the town below after one window, and queues the ledger actions for the next.
///
/// ```text
/// ledger .. hall - north - south - vendor, customer, visitor and resident
///                    |
///                  agency
/// ```
fn start_with_queued_actions() -> TestNetwork {
    let mut setup = Setup::create(NODE_COUNT, &[]);
    for (node, config) in setup.configs.iter_mut().enumerate() {
        config.kind = if node <= SOUTH { NodeKind::Kiosk } else { NodeKind::Phone };
        config.fees = FeePolicy { base_cents: 0, rate_ppm: 0 };
        config.refills.max_daily_percent = 0;
    }
    let channels = [
        ([NORTH, SOUTH], 100_000),
        ([SOUTH, VENDOR], 20_000),
        ([CUSTOMER, SOUTH], 40_000),
        ([RESIDENT, SOUTH], 900),
    ];
    setup.channels =
        channels.map(|(ends, cents)| ChannelPlan::new(ends, [Amount(cents), Amount::ZERO])).into();
    setup.links = vec![[HALL, NORTH], [NORTH, SOUTH], [NORTH, AGENCY]];
    setup.links.extend([VENDOR, CUSTOMER, VISITOR, RESIDENT].map(|phone| [SOUTH, phone]));
    let mut network = setup.start();
    for (node, cents) in [(HALL, 1), (SOUTH, 15_000), (VISITOR, 5000), (AGENCY, 40_000)] {
        fund_account(&mut network, node, cents);
    }
    open_window(&mut network, HALL);
    network.set_ledger_reachable(HALL, false);
    network.advance_time(10 * MINUTE);
    network.pay_invoice(CUSTOMER, VENDOR, 20_000);
    network.pay_invoice(RESIDENT, SOUTH, 100);

    for (node, kiosk, cents) in [(VISITOR, SOUTH, 4000), (AGENCY, NORTH, 40_000)] {
        let (peer, deposit, peer_deposit) = (network.get_address(kiosk), Amount(cents), Amount(0));
        let request = Request::OpenChannel { peer, deposit, peer_deposit, is_private: false };
        assert_eq!(network.send_request(node, request).unwrap_err(), ApiError::LedgerQueued);
    }
    let id = network.list_channels(VENDOR)[0].id;
    network.send_request(SOUTH, Request::RefillChannel { id, deposit: Amount(30_000) }).unwrap();
    let (id, mode) = (network.list_channels(RESIDENT)[0].id, CloseMode::Cooperative);
    network.send_request(RESIDENT, Request::CloseChannel { id, mode }).unwrap();
    network.advance_time(MINUTE);
    network
}

/// Gives the hall a connection for a minute, once an hour.
fn run_windows(network: &mut TestNetwork, window_count: usize) {
    for _ in 0..window_count {
        network.advance_time(HOUR);
        open_window(network, HALL);
        network.advance_time(MINUTE);
        network.set_ledger_reachable(HALL, false);
    }
}

/// Spends from both new channels and from the refill, and compares every account and balance.
fn check_final_balances(network: &mut TestNetwork) {
    let accounts = Vec::from_iter((0..NODE_COUNT).map(|node| {
        let key = network.get_info(node).key;
        network.ledger.get_balance(&key).0
    }));
    assert_eq!(accounts, [1, 0, 5100, 0, 0, 1000, 0, 800]);
    network.pay_invoice(CUSTOMER, VENDOR, 10_000);
    network.pay_invoice(VISITOR, SOUTH, 700);
    network.pay_invoice(AGENCY, CUSTOMER, 200);
    assert_eq!(network.get_idle_balances(), [0, 100_000, 30_700, 30_000, 10_200, 3300, 39_800, 0]);
}

#[test]
fn balances_are_exact_after_two_windows_of_a_dishonest_gateway() {
    use GatewayFault::{Delay, Deny, Drop, Duplicate, Forge, Reject, Replay};
    for fault in [Drop, Deny, Reject, Replay, Duplicate, Delay, Forge] {
        println!("fault = {fault:?}");
        let mut network = start_with_queued_actions();
        network.set_gateway_fault(HALL, Some(fault));
        run_windows(&mut network, 2);
        network.set_gateway_fault(HALL, None);
        // The dishonest gateway would otherwise keep returning its stored results.
        network.restart_node(HALL, DiskState::Intact);
        run_windows(&mut network, 2);
        check_final_balances(&mut network);
    }
}

/// Runs the first window up to each of its steps, and there stops `node` for a minute, or else ends the window.
fn check_failure_at_each_step(node: Option<NodeIndex>) {
    let start_window = || {
        let mut network = start_with_queued_actions();
        network.set_ledger_reachable(HALL, true);
        network
    };
    let mut network = start_window();
    let step_count = network.run_steps(usize::MAX, MINUTE);
    check_final_balances(&mut network);
    assert!(step_count >= 20, "step_count = {step_count}");
    for step_index in 0..=step_count {
        println!("node = {node:?}, step_index = {step_index}");
        let mut network = start_window();
        assert_eq!(network.run_steps(step_index, MINUTE), step_index);
        if let Some(node) = node {
            network.stop_node(node);
            network.advance_time(MINUTE);
            network.restart_node(node, DiskState::Intact);
        }
        network.set_ledger_reachable(HALL, false);
        run_windows(&mut network, 2);
        check_final_balances(&mut network);
    }
}

#[test]
fn balances_are_exact_if_the_uplink_fails_at_any_step() {
    check_failure_at_each_step(None);
}

#[test]
#[ignore = "runs the town several hundred times"]
fn balances_are_exact_if_any_node_fails_at_any_step() {
    (0..NODE_COUNT).for_each(|node| check_failure_at_each_step(Some(node)));
}
