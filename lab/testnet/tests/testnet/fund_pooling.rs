//! A phone that moves its money into a kiosk channel through a gateway.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_node::RefillOptions;
use meshpay_node::api::Request;
use meshpay_protocol::{Amount, ChannelView};
use meshpay_testnet::{DEPOSIT_CENTS, DiskState, NodeIndex, Setup, TestNetwork};

use crate::uplink::{fund_account, open_window};

/// Has most of its money in channels with [`RELATIVE`] and [`FRIEND`].
const DEPENDANT: NodeIndex = 0;
const RELATIVE: NodeIndex = 1;
const FRIEND: NodeIndex = 2;
const GATEWAY: NodeIndex = 3;
const VENDOR: NodeIndex = 4;
/// Claims to be a kiosk, and has one cent.
const STRANGER: NodeIndex = 5;
const KIOSK_CHANNELS: [[NodeIndex; 2]; 3] =
    [[RELATIVE, GATEWAY], [FRIEND, GATEWAY], [GATEWAY, VENDOR]];
const KIOSK_CENTS: u64 = 100;
const HOUR: Duration = Duration::from_secs(3600);
const POOLING: RefillOptions = RefillOptions {
    only_in_outage: true,
    max_daily_percent: 50,
    min_account_cents: 0,
    max_newcomer_cents: 0,
    pool_funds: true,
};

/// Starts a town in which each phone hears the gateway, and [`DEPENDANT`] has a channel with each of `peers`.
fn start_town(options: RefillOptions, peers: &[NodeIndex]) -> TestNetwork {
    create_setup(options, peers).start()
}

/// Like [`start_town`] with both peers, but [`DEPENDANT`] also has a kiosk channel with [`KIOSK_CENTS`].
fn create_pooling_setup(options: RefillOptions) -> Setup {
    let mut setup = create_setup(options, &[RELATIVE, FRIEND, GATEWAY]);
    setup.channels[2].deposits[0] = Amount(KIOSK_CENTS);
    setup
}

fn create_setup(options: RefillOptions, peers: &[NodeIndex]) -> Setup {
    let phone_channels = peers.iter().map(|&peer| [DEPENDANT, peer]);
    let mut setup = Setup::create(5, &Vec::from_iter(phone_channels.chain(KIOSK_CHANNELS)));
    for (node, config) in setup.configs.iter_mut().enumerate() {
        config.kind = if node == GATEWAY { NodeKind::Kiosk } else { NodeKind::Phone };
        config.refills = options;
    }
    setup.links = [[DEPENDANT, GATEWAY]].into_iter().chain(KIOSK_CHANNELS).collect();
    setup
}

/// Adds [`STRANGER`] to `setup`, and lets it open a channel that `peer` accepts by itself.
fn start_with_stranger(mut setup: Setup, peer: NodeIndex) -> TestNetwork {
    setup.configs.push(setup.configs[GATEWAY].clone());
    setup.links.push([STRANGER, GATEWAY]);
    let mut network = setup.start();
    fund_account(&mut network, STRANGER, 1);
    let nodes = [STRANGER, peer];
    nodes.into_iter().for_each(|node| network.set_ledger_reachable(node, true));
    let (address, deposit, peer_deposit) = (network.get_address(peer), Amount(1), Amount::ZERO);
    let request = Request::OpenChannel { peer: address, deposit, peer_deposit, is_private: false };
    network.send_request(STRANGER, request).unwrap();
    network.advance_time(HOUR);
    assert_eq!(list_balances(&mut network, STRANGER), [(NodeKind::Phone, 1)]);
    nodes.into_iter().for_each(|node| network.set_ledger_reachable(node, false));
    network
}

/// Returns what others have deposited in the channels of [`STRANGER`].
fn sum_deposits_at_stranger(network: &mut TestNetwork) -> Amount {
    network.list_channels(STRANGER).iter().map(|channel| channel.deposits.peer).sum()
}

fn run_window(network: &mut TestNetwork) {
    network.advance_time(2 * HOUR);
    open_window(network, GATEWAY);
    network.advance_time(Duration::from_secs(600));
    network.set_ledger_reachable(GATEWAY, false);
}

/// Lists the peer's kind and the own balance of each usable channel of `node`.
fn list_balances(network: &mut TestNetwork, node: NodeIndex) -> Vec<(NodeKind, u64)> {
    let channels = network.list_channels(node).into_iter().filter(ChannelView::is_usable);
    channels.map(|channel| (channel.peer_kind, channel.own_balance.0)).collect()
}

#[test]
fn phones_end_with_all_their_money_in_one_kiosk_channel_although_they_reboot() {
    let mut network = create_pooling_setup(POOLING).start();
    network.pay_invoice(DEPENDANT, RELATIVE, 1000);
    network.pay_invoice(DEPENDANT, FRIEND, 2000);
    for _ in 0..4 {
        run_window(&mut network);
        assert!(!list_balances(&mut network, DEPENDANT).is_empty());
        for node in [DEPENDANT, RELATIVE, FRIEND] {
            network.restart_node(node, DiskState::Intact);
        }
    }
    network.advance_time(HOUR);
    for (node, expected_cents) in [
        (DEPENDANT, KIOSK_CENTS + 2 * DEPOSIT_CENTS - 3000),
        (RELATIVE, 2 * DEPOSIT_CENTS + 1000),
        (FRIEND, 2 * DEPOSIT_CENTS + 2000),
    ] {
        assert_eq!(
            list_balances(&mut network, node),
            [(NodeKind::Kiosk, expected_cents)],
            "{node}"
        );
    }
    [RELATIVE, FRIEND].into_iter().for_each(|node| network.stop_node(node));
    network.pay_invoice(DEPENDANT, VENDOR, 500);
}

#[test]
fn only_channel_of_a_phone_stays_open() {
    let mut network = start_town(POOLING, &[RELATIVE]);
    network.pay_invoice(DEPENDANT, RELATIVE, 1000);
    (0..3).for_each(|_| run_window(&mut network));
    assert_eq!(list_balances(&mut network, DEPENDANT), [(NodeKind::Phone, DEPOSIT_CENTS - 1000)]);
}

#[test]
fn account_keeps_the_users_minimum() {
    let mut network = start_town(RefillOptions { min_account_cents: 2000, ..POOLING }, &[]);
    fund_account(&mut network, RELATIVE, 5000);
    run_window(&mut network);
    network.send_request(RELATIVE, Request::SyncLedger).ok();
    run_window(&mut network);
    assert_eq!(list_balances(&mut network, RELATIVE), [(NodeKind::Kiosk, DEPOSIT_CENTS + 3000)]);
}

#[test]
fn nothing_moves_by_default_or_without_a_gateway_or_with_a_direct_connection() {
    for (options, has_window, is_online) in
        [(RefillOptions::default(), true, false), (POOLING, false, false), (POOLING, true, true)]
    {
        let mut network = create_pooling_setup(options).start();
        let initial_balances = list_balances(&mut network, DEPENDANT);
        for node in [DEPENDANT, RELATIVE, FRIEND] {
            network.set_ledger_reachable(node, is_online);
        }
        match has_window {
            true => run_window(&mut network),
            false => network.advance_time(6 * HOUR),
        }
        let balances = list_balances(&mut network, DEPENDANT);
        assert_eq!(balances, initial_balances, "{options:?} {has_window}");
    }
}

#[test]
fn channel_that_funds_a_reservation_of_the_user_stays_open() {
    let mut network = create_pooling_setup(POOLING).start();
    network.open_reservation(DEPENDANT, VENDOR, 1000);
    (0..4).for_each(|_| run_window(&mut network));
    let balances = list_balances(&mut network, DEPENDANT);
    assert!(balances.contains(&(NodeKind::Kiosk, KIOSK_CENTS + DEPOSIT_CENTS)), "{balances:?}");
    assert_eq!(balances.len(), 2, "{balances:?}");
}

#[test]
fn money_of_an_automatic_reservation_moves_with_its_channel() {
    let mut network = create_pooling_setup(POOLING).start();
    network.pay_invoice(DEPENDANT, RELATIVE, 1000);
    network.pay_invoice(DEPENDANT, FRIEND, 1000);
    network.prepare_reservation(DEPENDANT, VENDOR);
    let request = Request::SetAutomaticReservations { is_enabled: false };
    network.send_request(DEPENDANT, request).unwrap();
    (0..4).for_each(|_| run_window(&mut network));
    assert_eq!(
        list_balances(&mut network, DEPENDANT),
        [(NodeKind::Kiosk, KIOSK_CENTS + 2 * DEPOSIT_CENTS - 2000)]
    );
}

#[test]
fn channel_that_a_stranger_has_opened_gets_no_money() {
    let mut network = start_with_stranger(create_pooling_setup(POOLING), DEPENDANT);
    (0..4).for_each(|_| run_window(&mut network));
    assert_eq!(sum_deposits_at_stranger(&mut network), Amount::ZERO);
    let balances = list_balances(&mut network, DEPENDANT);
    assert!(balances.contains(&(NodeKind::Kiosk, KIOSK_CENTS + 2 * DEPOSIT_CENTS)), "{balances:?}");
}

#[test]
fn vendor_deposits_in_the_operators_channel_although_it_has_no_deposit_there() {
    let mut setup = create_setup(POOLING, &[]);
    setup.channels[2].deposits[1] = Amount::ZERO;
    let mut network = start_with_stranger(setup, VENDOR);
    fund_account(&mut network, VENDOR, 5000);
    run_window(&mut network);
    network.send_request(VENDOR, Request::SyncLedger).ok();
    run_window(&mut network);
    assert_eq!(sum_deposits_at_stranger(&mut network), Amount::ZERO);
    assert!(list_balances(&mut network, VENDOR).contains(&(NodeKind::Kiosk, 5000)));
}

#[test]
fn phone_proposes_no_channel_to_a_stranger_that_has_opened_one_with_its_peer() {
    let mut setup = create_setup(POOLING, &[RELATIVE]);
    setup.channels.retain(|channel| channel.nodes != [RELATIVE, GATEWAY]);
    let mut network = start_with_stranger(setup, RELATIVE);
    fund_account(&mut network, DEPENDANT, 5000);
    run_window(&mut network);
    network.send_request(DEPENDANT, Request::SyncLedger).ok();
    (0..2).for_each(|_| run_window(&mut network));
    let deposits = sum_deposits_at_stranger(&mut network);
    assert_eq!(deposits, Amount::ZERO, "the phone has deposited at the stranger");
}
