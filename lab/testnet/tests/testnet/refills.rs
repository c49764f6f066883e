//! What routes, invoices and reservations make of a refill.

use std::time::Duration;

use meshpay_ledger::wire::{Deposit, DepositId};
use meshpay_node::api::Request;
use meshpay_protocol::ledger::ChannelList;
use meshpay_protocol::{Amount, MemoryStore, PaymentStatus};
use meshpay_testnet::{DEPOSIT_CENTS, Disk, DiskState, Setup, TestNetwork};

/// Five times what any channel holds in one direction at its opening.
const LARGE_CENTS: u64 = 5 * DEPOSIT_CENTS;

/// Makes `node` add 600.00 to its channel with `peer`. No other node reaches the ledger.
fn refill_channel(network: &mut TestNetwork, [node, peer]: [usize; 2]) {
    let (account, peer_key) = (network.get_info(node).key, network.get_info(peer).key);
    let (id, amount) = (DepositId([node as u8; 16]), Amount(6 * DEPOSIT_CENTS));
    network.ledger.deposit(Deposit { id, account, amount }).unwrap();
    let channel = network.list_channels(node).into_iter().find(|it| it.peer == peer_key).unwrap();
    let deposit = channel.deposits.own.saturating_add(amount);
    network.set_ledger_reachable(node, true);
    network.send_request(node, Request::RefillChannel { id: channel.id, deposit }).unwrap();
    network.advance_time(Duration::from_secs(1));
    network.set_ledger_reachable(node, false);
}

#[test]
fn route_that_has_failed_carries_a_payment_above_the_old_totals_right_after_its_refills() {
    let mut network = Setup::create_line(6).start();
    refill_channel(&mut network, [0, 1]);
    let (_, invoice) = network.create_invoice(5, LARGE_CENTS);
    let request = network.build_pay_request(&invoice, None);
    let payment = network.send_payment(0, request);
    assert!(matches!(payment.status, PaymentStatus::Failed { .. }), "{payment:?}");
    (1..5).for_each(|node| refill_channel(&mut network, [node, node + 1]));
    network.pay_invoice(0, 5, LARGE_CENTS);
}

#[test]
fn reservation_takes_a_share_of_the_refilled_channels() {
    let mut network = Setup::create_line(3).start();
    (0..2).for_each(|node| refill_channel(&mut network, [node, node + 1]));
    network.open_reservation(0, 2, DEPOSIT_CENTS + 1);
    assert_eq!(network.list_reservations(2)[0].capacity.0, DEPOSIT_CENTS + 1);
}

#[test]
fn peer_that_is_away_during_a_refill_can_be_paid_from_it_on_its_return() {
    let mut network = Setup::create_line(3).start();
    network.disconnect_nodes([1, 2]);
    (0..2).for_each(|node| refill_channel(&mut network, [node, node + 1]));
    network.advance_time(Duration::from_secs(3600));
    network.connect_nodes([1, 2]);
    network.pay_invoice(0, 2, LARGE_CENTS);
}

/// Starts a pair in which node 0 withholds a refill, since node 1 has only its key (D3b).
fn start_with_withheld_refill() -> TestNetwork {
    let mut network = Setup::create_line(2).start();
    let channel_list = ChannelList { is_restored: true, ..ChannelList::default() };
    let disk = Disk { store: MemoryStore::default(), channel_list };
    network.restart_node(1, DiskState::Image(Box::new(disk)));
    network.wait_until("the peer has its channel", |it| !it.list_channels(1).is_empty());
    refill_channel(&mut network, [0, 1]);
    network.advance_time(Duration::from_secs(10));
    network
}

#[test]
fn withheld_refill_is_not_ready_to_pay() {
    let funds = start_with_withheld_refill().probe_funds(0);
    assert_eq!(funds.compute_available().0, DEPOSIT_CENTS, "{funds:?}");
    assert_eq!(funds.withheld.0, 6 * DEPOSIT_CENTS, "{funds:?}");
}

#[test]
fn refill_toward_a_restored_peer_is_payable_only_after_its_first_direct_sync() {
    let mut network = start_with_withheld_refill();
    let funds = network.probe_funds(0);
    assert_eq!(funds.balance.0, 7 * DEPOSIT_CENTS);
    assert!(funds.max_payable.0 <= DEPOSIT_CENTS, "{funds:?}");
    network.pay_invoice(0, 1, 100);
    network.set_ledger_reachable(1, true);
    network.send_request(1, Request::SyncLedger).unwrap();
    network.advance_time(Duration::from_secs(1));
    network.pay_invoice(0, 1, LARGE_CENTS);
}

#[test]
fn kiosk_refills_forty_channels_through_a_gateway_that_is_online_for_a_minute() {
    const KIOSK: usize = 1;
    const GATEWAY: usize = 3;
    const CHANNEL_COUNT: usize = 40;
    let peers = (0..=CHANNEL_COUNT).filter(|node| *node != KIOSK);
    let mut setup = Setup::create(CHANNEL_COUNT + 1, &Vec::from_iter(peers.map(|it| [KIOSK, it])));
    // The other peers are out of reach.
    setup.links.truncate(GATEWAY);
    let mut network = setup.start();
    let (account, amount) = (network.get_info(KIOSK).key, Amount(100 * CHANNEL_COUNT as u64));
    network.ledger.deposit(Deposit { id: DepositId([1; 16]), account, amount }).unwrap();
    let deposit = Amount(DEPOSIT_CENTS + 100);
    for channel in network.list_channels(KIOSK) {
        network.send_request(KIOSK, Request::RefillChannel { id: channel.id, deposit }).unwrap();
    }
    network.advance_time(Duration::from_secs(600));
    network.set_ledger_reachable(GATEWAY, true);
    network.advance_time(Duration::from_secs(65));
    let deposits = Vec::from_iter(network.list_channels(KIOSK).iter().map(|it| it.deposits.own));
    assert_eq!(deposits, [deposit; CHANNEL_COUNT]);
    assert_eq!(network.ledger.get_balance(&account), Amount::ZERO);
    assert_eq!(network.list_channels(0)[0].deposits.peer, deposit);
}
