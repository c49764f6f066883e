//! Ledger syncs through a gateway.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_ledger::wire::{Deposit, DepositId};
use meshpay_node::api::{ApiError, CloseMode, LedgerRoute, Request, Response};
use meshpay_protocol::{Amount, ChannelPhase, ProposalView};
use meshpay_testnet::{DiskState, GatewayFault, NodeIndex, Setup, TestNetwork, expect_response};

const RESIDENT: NodeIndex = 0;
const GATEWAY: NodeIndex = 1;
const KIOSK: NodeIndex = 3;
const VISITOR: NodeIndex = 4;
const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(24 * 3600);

/// A line of a phone, three kiosks and a visitor, who has no channel and is three radio links from the gateway.
fn create_setup() -> Setup {
    Setup::create(5, &[[0, 1], [1, 2], [2, 3]])
}

pub fn fund_account(network: &mut TestNetwork, node: NodeIndex, cents: u64) {
    let (id, account) = (DepositId([node as u8; 16]), network.get_info(node).key);
    network.ledger.deposit(Deposit { id, account, amount: Amount(cents) }).unwrap();
}

pub fn open_window(network: &mut TestNetwork, gateway: NodeIndex) {
    network.set_ledger_reachable(gateway, true);
    network.wait_until("the gateway has a connection", |network| {
        network.get_info(gateway).ledger_route == LedgerRoute::Direct
    });
    network.advance_time(Duration::from_secs(5));
}

/// Starts a town whose gateway has had one window, and whose visitor has funds.
fn start_after_window() -> TestNetwork {
    let mut network = create_setup().start();
    fund_account(&mut network, VISITOR, 5000);
    open_window(&mut network, GATEWAY);
    network.set_ledger_reachable(GATEWAY, false);
    network.advance_time(HOUR);
    network
}

fn request_channel(
    network: &mut TestNetwork,
    node: NodeIndex,
    cents: u64,
) -> Result<Response, ApiError> {
    let peer = network.get_address(KIOSK);
    let request = Request::OpenChannel {
        peer,
        deposit: Amount(cents),
        peer_deposit: Amount::ZERO,
        is_private: false,
    };
    network.send_request(node, request)
}

fn list_proposals(network: &mut TestNetwork, node: NodeIndex) -> Vec<ProposalView> {
    expect_response!(network, node, Request::ListProposals, Response::Proposals)
}

fn wait_for_open_channel(network: &mut TestNetwork, node: NodeIndex) -> Duration {
    network.wait_until("the channel is open", |network| {
        network.list_channels(node).iter().any(|channel| channel.phase == ChannelPhase::Open)
    })
}

#[test]
fn visitor_opens_a_channel_pays_and_closes_it_through_a_gateway() {
    let mut network = create_setup().start();
    fund_account(&mut network, VISITOR, 5000);
    open_window(&mut network, GATEWAY);
    let Ok(Response::Proposed(id)) = request_channel(&mut network, VISITOR, 3000) else { panic!() };
    assert!(wait_for_open_channel(&mut network, VISITOR) < Duration::from_secs(5));
    network.pay_invoice(VISITOR, KIOSK, 1000);
    network
        .send_request(VISITOR, Request::CloseChannel { id, mode: CloseMode::Cooperative })
        .unwrap();
    let close_time = network.wait_until("the visitor has its payout", |network| {
        matches!(network.list_channels(VISITOR)[0].phase, ChannelPhase::Closed { .. })
    });
    assert!(close_time < Duration::from_secs(15), "{close_time:?}");
    let key = network.get_info(VISITOR).key;
    assert_eq!(network.ledger.get_balance(&key), Amount(4000));
}

#[test]
fn visitor_reaches_a_gateway_across_kiosks_that_were_set_up_apart() {
    let mut setup = create_setup();
    let links = std::mem::take(&mut setup.links);
    let mut network = setup.boot();
    fund_account(&mut network, VISITOR, 5000);
    for kiosk in GATEWAY..=KIOSK {
        // The credential from the first sync changes the kiosk's map, which it then stores without the others.
        let mut disk = network.copy_disk(kiosk);
        disk.channel_list.credential = None;
        network.restart_node(kiosk, DiskState::Image(disk));
        network.set_ledger_reachable(kiosk, true);
        network.advance_time(MINUTE);
        network.set_ledger_reachable(kiosk, false);
    }
    for (node, ends) in (1..).zip(links) {
        network.restart_node(node, DiskState::Intact);
        network.connect_nodes(ends);
        network.advance_time(Duration::from_secs(1));
    }
    open_window(&mut network, GATEWAY);
    request_channel(&mut network, VISITOR, 3000).unwrap();
}

#[test]
fn queued_proposal_opens_its_channel_in_the_next_window() {
    let mut network = start_after_window();
    assert_eq!(request_channel(&mut network, VISITOR, 3000).unwrap_err(), ApiError::LedgerQueued);
    assert!(list_proposals(&mut network, VISITOR)[0].is_queued);
    network.advance_time(DAY);
    network.set_ledger_reachable(GATEWAY, true);
    assert!(wait_for_open_channel(&mut network, VISITOR) < Duration::from_secs(30));
    assert!(list_proposals(&mut network, VISITOR).iter().all(|proposal| !proposal.is_queued));
    network.pay_invoice(VISITOR, KIOSK, 1000);
}

#[test]
fn gateway_keeps_the_request_and_the_answer_of_an_absent_node() {
    let mut network = start_after_window();
    fund_account(&mut network, RESIDENT, 5000);
    assert_eq!(request_channel(&mut network, RESIDENT, 3000).unwrap_err(), ApiError::LedgerQueued);
    network.disconnect_nodes([RESIDENT, GATEWAY]);
    open_window(&mut network, GATEWAY);
    network.advance_time(MINUTE);
    network.set_ledger_reachable(GATEWAY, false);
    let key = network.get_info(RESIDENT).key;
    assert_eq!(network.ledger.get_balance(&key), Amount(2000), "the kiosk has accepted");
    let window_time = network.get_now().wall;
    network.advance_time(5 * HOUR);
    network.connect_nodes([RESIDENT, GATEWAY]);
    network.advance_time(Duration::from_secs(5));
    assert_eq!(
        network.send_request(RESIDENT, Request::SyncLedger).unwrap_err(),
        ApiError::LedgerQueued
    );
    let info = network.get_info(RESIDENT);
    assert!(window_time - info.ledger_time < 2 * MINUTE, "the stored answer has arrived");
    assert_eq!(info.clock_error, None, "the time of the delayed answer counts as exact");
}

#[test]
fn withdrawal_of_a_queued_proposal_opens_no_channel() {
    let mut network = start_after_window();
    fund_account(&mut network, RESIDENT, 5000);
    request_channel(&mut network, RESIDENT, 3000).unwrap_err();
    let id = list_proposals(&mut network, RESIDENT)[0].id;
    let result =
        network.send_request(RESIDENT, Request::CloseChannel { id, mode: CloseMode::Cooperative });
    assert_eq!(result.unwrap_err(), ApiError::LedgerQueued);
    open_window(&mut network, GATEWAY);
    network.advance_time(HOUR);
    assert!(list_proposals(&mut network, RESIDENT).is_empty());
    assert_eq!(network.ledger.get_status(id), None);
}

#[test]
fn rejection_of_a_queued_request_is_reported() {
    let mut network = start_after_window();
    request_channel(&mut network, VISITOR, 6000).unwrap_err();
    open_window(&mut network, GATEWAY);
    let rejection = network.get_info(VISITOR).queued_rejection.unwrap();
    assert!(rejection.contains("50.00"), "{rejection}");
    assert!(list_proposals(&mut network, VISITOR).is_empty());
}

/// A direct sync over a slow connection is rejected, while the gateway stores a later sync with the same proposal.
#[test]
fn rejected_proposal_is_not_delivered_later() {
    let mut network = start_after_window();
    fund_account(&mut network, RESIDENT, 5000);
    network.set_ledger_round_trip(RESIDENT, Duration::from_millis(1500));
    network.set_ledger_reachable(RESIDENT, true);
    assert_eq!(request_channel(&mut network, RESIDENT, 6000).unwrap_err(), ApiError::LedgerQueued);
    network.wait_until("the rejection is reported", |network| {
        network.get_info(RESIDENT).queued_rejection.is_some()
    });
    let (id, account) = (DepositId([9; 16]), network.get_info(RESIDENT).key);
    network.stop_node(RESIDENT);
    network.ledger.deposit(Deposit { id, account, amount: Amount(5000) }).unwrap();
    open_window(&mut network, GATEWAY);
    network.advance_time(HOUR);
    assert_eq!(network.ledger.get_balance(&account), Amount(10_000));
}

#[test]
fn rejected_proposal_is_not_applied_by_a_running_direct_sync() {
    let mut network = start_after_window();
    fund_account(&mut network, RESIDENT, 5000);
    assert_eq!(request_channel(&mut network, RESIDENT, 6000).unwrap_err(), ApiError::LedgerQueued);
    // A direct retry starts after the gateway has stored its sync, and outlasts the gateway's answer.
    network.set_ledger_round_trip(RESIDENT, 30 * MINUTE);
    network.advance_time(11 * MINUTE);
    open_window(&mut network, GATEWAY);
    network.wait_until("the rejection is reported", |network| {
        network.get_info(RESIDENT).queued_rejection.is_some()
    });
    let (id, account) = (DepositId([9; 16]), network.get_info(RESIDENT).key);
    network.disconnect_nodes([RESIDENT, GATEWAY]);
    network.ledger.deposit(Deposit { id, account, amount: Amount(5000) }).unwrap();
    network.set_ledger_reachable(RESIDENT, true);
    network.advance_time(HOUR);
    assert_eq!(network.ledger.get_balance(&account), Amount(10_000));
}

#[test]
fn refused_refill_is_not_delivered_later() {
    let mut network = start_after_window();
    fund_account(&mut network, RESIDENT, 5000);
    network.set_ledger_round_trip(RESIDENT, Duration::from_millis(1500));
    network.set_ledger_reachable(RESIDENT, true);
    let channel = network.list_channels(RESIDENT).remove(0);
    let deposit = channel.deposits.own.saturating_add(Amount(6000));
    network.send_request(RESIDENT, Request::RefillChannel { id: channel.id, deposit }).unwrap();
    network.wait_until("the refusal is reported", |network| {
        network.list_channels(RESIDENT)[0].deposits.refusal.is_some()
    });
    let (id, account) = (DepositId([9; 16]), network.get_info(RESIDENT).key);
    network.stop_node(RESIDENT);
    network.ledger.deposit(Deposit { id, account, amount: Amount(5000) }).unwrap();
    open_window(&mut network, GATEWAY);
    network.advance_time(HOUR);
    assert_eq!(network.ledger.get_balance(&account), Amount(10_000));
}

#[test]
fn withdrawal_stays_queued_while_a_forgotten_gateway_may_hold_the_proposal() {
    let (mut network, withdrawal) = start_with_held_proposal();
    network.disconnect_nodes([RESIDENT, GATEWAY]);
    network.advance_time(4 * DAY);
    assert_eq!(network.get_info(RESIDENT).ledger_route, LedgerRoute::None);
    assert_eq!(network.send_request(RESIDENT, withdrawal).unwrap_err(), ApiError::LedgerQueued);
}

/// Returns a network whose gateway holds a proposal of the resident for 30.00, and the request that withdraws it.
fn start_with_held_proposal() -> (TestNetwork, Request) {
    let mut network = start_after_window();
    fund_account(&mut network, RESIDENT, 5000);
    assert_eq!(request_channel(&mut network, RESIDENT, 3000).unwrap_err(), ApiError::LedgerQueued);
    let id = list_proposals(&mut network, RESIDENT)[0].id;
    (network, Request::CloseChannel { id, mode: CloseMode::Cooperative })
}

/// Gives the town a window of an hour, and returns the resident's account afterwards.
fn get_account_after_window(network: &mut TestNetwork) -> Amount {
    open_window(network, GATEWAY);
    network.advance_time(HOUR);
    let key = network.get_info(RESIDENT).key;
    network.ledger.get_balance(&key)
}

#[test]
fn withdrawal_after_a_restart_stays_queued_until_it_has_replaced_the_held_proposal() {
    let (mut network, withdrawal) = start_with_held_proposal();
    network.disconnect_nodes([RESIDENT, GATEWAY]);
    network.restart_node(RESIDENT, DiskState::Intact);
    assert_eq!(network.send_request(RESIDENT, withdrawal).unwrap_err(), ApiError::LedgerQueued);
    network.restart_node(RESIDENT, DiskState::Intact);
    network.connect_nodes([RESIDENT, GATEWAY]);
    network.advance_time(MINUTE);
    assert_eq!(get_account_after_window(&mut network), Amount(5000));
}

#[test]
fn refusal_after_a_restart_is_queued_while_a_gateway_may_hold_the_acceptance() {
    let mut network = create_setup().start();
    fund_account(&mut network, RESIDENT, 5000);
    fund_account(&mut network, KIOSK, 5000);
    open_window(&mut network, GATEWAY);
    let (peer, deposit) = (network.get_address(RESIDENT), Amount(3000));
    let request = Request::OpenChannel { peer, deposit, peer_deposit: deposit, is_private: false };
    let id = expect_response!(network, KIOSK, request, Response::Proposed);
    network.send_request(RESIDENT, Request::SyncLedger).unwrap();
    network.set_ledger_reachable(GATEWAY, false);
    let result = network.send_request(RESIDENT, Request::AcceptProposal { id });
    assert_eq!(result.unwrap_err(), ApiError::LedgerQueued);
    network.disconnect_nodes([RESIDENT, GATEWAY]);
    network.restart_node(RESIDENT, DiskState::Intact);
    let result =
        network.send_request(RESIDENT, Request::CloseChannel { id, mode: CloseMode::Cooperative });
    assert_eq!(result.unwrap_err(), ApiError::LedgerQueued);
}

#[test]
fn second_proposal_after_a_restart_is_queued_while_a_gateway_may_hold_the_first() {
    let (mut network, _) = start_with_held_proposal();
    network.disconnect_nodes([RESIDENT, GATEWAY]);
    network.restart_node(RESIDENT, DiskState::Intact);
    assert_eq!(request_channel(&mut network, RESIDENT, 1000).unwrap_err(), ApiError::LedgerQueued);
}

#[test]
fn queued_proposal_survives_a_restart_of_the_town() {
    let (mut network, _) = start_with_held_proposal();
    (0..5).for_each(|node| network.restart_node(node, DiskState::Intact));
    assert!(list_proposals(&mut network, RESIDENT)[0].is_queued);
    assert_eq!(get_account_after_window(&mut network), Amount(2000));
    network.restart_node(RESIDENT, DiskState::Intact);
    assert!(list_proposals(&mut network, RESIDENT).is_empty());
}

#[test]
fn backup_does_not_repeat_a_proposal_that_was_withdrawn_after_it() {
    let (mut network, withdrawal) = start_with_held_proposal();
    let backup = network.copy_disk(RESIDENT);
    network.send_request(RESIDENT, withdrawal).unwrap_err();
    assert_eq!(get_account_after_window(&mut network), Amount(5000));
    network.restart_node(RESIDENT, DiskState::Image(backup));
    assert_eq!(get_account_after_window(&mut network), Amount(5000));
    assert!(network.get_info(RESIDENT).queued_rejection.unwrap().contains("superseded"));
}

#[test]
fn request_fails_without_effect_if_no_gateway_is_known() {
    let mut network = create_setup().start();
    fund_account(&mut network, RESIDENT, 5000);
    let result = request_channel(&mut network, RESIDENT, 3000);
    assert!(matches!(result, Err(ApiError::LedgerUnreachable(_))), "{result:?}");
    open_window(&mut network, GATEWAY);
    network.advance_time(HOUR);
    assert_eq!(network.list_channels(RESIDENT).len(), 1);
    assert!(list_proposals(&mut network, RESIDENT).is_empty());
}

#[test]
fn node_without_the_ledger_key_uses_no_gateway() {
    let mut network = create_setup().start();
    let mut disk = network.copy_disk(VISITOR);
    disk.channel_list.ledger_key = None;
    network.restart_node(VISITOR, DiskState::Image(disk));
    open_window(&mut network, GATEWAY);
    let result = network.send_request(VISITOR, Request::SyncLedger);
    assert!(
        matches!(&result, Err(ApiError::LedgerUnreachable(cause)) if cause.contains("`ledger_key`")),
        "{result:?}"
    );
}

#[test]
fn node_that_is_no_gateway_forwards_nothing() {
    let mut setup = create_setup();
    setup.configs[GATEWAY].is_gateway = false;
    let mut network = setup.start();
    open_window(&mut network, GATEWAY);
    let result = network.send_request(RESIDENT, Request::SyncLedger);
    assert!(matches!(result, Err(ApiError::LedgerUnreachable(_))), "{result:?}");
}

#[test]
fn phone_with_a_connection_is_the_gateway_of_the_town() {
    let mut network = create_setup().start();
    open_window(&mut network, RESIDENT);
    network.advance_time(HOUR);
    network.send_request(VISITOR, Request::SyncLedger).unwrap();
}

#[test]
fn kiosk_syncs_once_in_a_window_and_an_idle_phone_does_not() {
    let mut network = create_setup().start();
    for _ in 0..2 {
        network.advance_time(DAY);
        let (start, forward_count) = (network.get_now().wall, network.get_forward_count(GATEWAY));
        network.set_ledger_reachable(GATEWAY, true);
        network.advance_time(10 * MINUTE);
        network.set_ledger_reachable(GATEWAY, false);
        assert_eq!(network.get_forward_count(GATEWAY) - forward_count, 2);
        let time = network.get_info(KIOSK).ledger_time;
        assert!(time >= start && time - start <= MINUTE + Duration::from_secs(5));
        assert!(network.get_info(RESIDENT).ledger_time < start);
    }
}

#[test]
fn idle_phone_syncs_within_the_dispute_window() {
    let mut network = Setup::create_line(3).start();
    let start = network.get_now().wall;
    for _ in 0..16 {
        network.advance_time(DAY);
        network.set_ledger_reachable(GATEWAY, true);
        network.advance_time(10 * MINUTE);
        network.set_ledger_reachable(GATEWAY, false);
    }
    assert!(network.get_info(RESIDENT).ledger_time - start >= 14 * DAY);
}

#[test]
fn town_without_an_uplink_sends_as_much_as_one_without_gateways() {
    let count_bytes = |is_gateway| {
        let mut setup = create_setup();
        setup.configs.iter_mut().for_each(|config| config.is_gateway = is_gateway);
        let mut network = setup.start();
        network.advance_time(DAY);
        let statistics = Vec::from_iter((0..5).map(|node| network.get_info(node).statistics));
        assert!(statistics.iter().all(|it| it.uplink_message_count == 0), "{statistics:?}");
        (0..5).map(|node| network.get_sent_byte_count(node)).sum::<usize>()
    };
    assert_eq!(count_bytes(true), count_bytes(false));
}

#[test]
fn no_gateway_is_known_at_the_start_of_an_outage() {
    let mut network = create_setup().boot();
    (0..5).for_each(|node| network.set_ledger_reachable(node, true));
    network.advance_time(HOUR);
    (0..5).for_each(|node| network.set_ledger_reachable(node, false));
    network.advance_time(3 * MINUTE);
    let count_messages = |network: &mut TestNetwork| {
        Vec::from_iter((0..5).map(|node| network.get_info(node).statistics.uplink_message_count))
    };
    let counts = count_messages(&mut network);
    network.advance_time(DAY);
    assert_eq!(count_messages(&mut network), counts);
    assert!((0..5).all(|node| network.get_info(node).ledger_route == LedgerRoute::None));
}

#[test]
fn neighbor_that_has_not_noticed_the_outage_does_not_remain_a_gateway() {
    let mut network = create_setup().boot();
    (0..5).for_each(|node| network.set_ledger_reachable(node, true));
    network.advance_time(MINUTE);
    (0..5).for_each(|node| network.set_ledger_reachable(node, false));
    for _ in 0..2 {
        let result = network.send_request(RESIDENT, Request::SyncLedger);
        assert!(matches!(result, Err(ApiError::LedgerUnreachable(_))), "{result:?}");
    }
    assert_eq!(network.get_info(RESIDENT).ledger_route, LedgerRoute::None);
}

#[test]
fn honest_gateway_serves_beside_a_nearer_dishonest_one() {
    for fault in
        [GatewayFault::Drop, GatewayFault::Deny, GatewayFault::Reject, GatewayFault::Replay]
    {
        let mut network = create_setup().start();
        fund_account(&mut network, VISITOR, 5000);
        network.set_gateway_fault(2, Some(fault));
        network.connect_nodes([GATEWAY, KIOSK]);
        open_window(&mut network, 2);
        open_window(&mut network, GATEWAY);
        let result = request_channel(&mut network, VISITOR, 3000);
        assert!(matches!(result, Ok(_) | Err(ApiError::LedgerQueued)), "{fault:?}: {result:?}");
        assert!(wait_for_open_channel(&mut network, VISITOR) < 2 * MINUTE, "{fault:?}");
    }
}

#[test]
fn request_that_a_gateway_delivers_twice_opens_one_channel() {
    let mut network = create_setup().start();
    fund_account(&mut network, VISITOR, 5000);
    network.set_gateway_fault(GATEWAY, Some(GatewayFault::Duplicate));
    open_window(&mut network, GATEWAY);
    request_channel(&mut network, VISITOR, 2000).ok();
    network.set_gateway_fault(GATEWAY, None);
    wait_for_open_channel(&mut network, VISITOR);
    network.advance_time(HOUR);
    let info = network.get_info(VISITOR);
    assert_eq!(
        (network.ledger.get_balance(&info.key), info.queued_rejection),
        (Amount(3000), None)
    );
}

#[test]
fn queued_request_survives_a_restart_of_its_gateway() {
    let mut network = start_after_window();
    request_channel(&mut network, VISITOR, 3000).unwrap_err();
    network.restart_node(GATEWAY, DiskState::Intact);
    network.advance_time(DAY);
    network.set_ledger_reachable(GATEWAY, true);
    assert!(wait_for_open_channel(&mut network, VISITOR) < MINUTE);
}

#[test]
fn sync_of_a_kiosk_with_100_channels_sends_none_of_their_certificates() {
    let channels = Vec::from_iter((1..=100).map(|node| [0, node]));
    let mut setup = Setup { links: vec![[0, 1]], ..Setup::create(101, &channels) };
    setup.configs[0].kind = NodeKind::Kiosk;
    let mut network = setup.boot();
    (2..=100).for_each(|node| network.stop_node(node));
    open_window(&mut network, 1);
    network.advance_time(MINUTE);
    let byte_count = network.get_forwarded_byte_count(1);
    network.send_request(0, Request::SyncLedger).unwrap();
    let byte_count = network.get_forwarded_byte_count(1) - byte_count;
    println!("request and answer: {byte_count} bytes");
    assert!((1..1600).contains(&byte_count), "{byte_count}");
}

const STRANGERS: std::ops::Range<NodeIndex> = 2..42;

/// Starts a window of a gateway whose neighbors are the resident and the [`STRANGERS`].
fn start_with_strangers() -> TestNetwork {
    let links = Vec::from_iter(STRANGERS.chain([RESIDENT]).map(|node| [node, GATEWAY]));
    let mut setup = Setup { links, ..Setup::create(STRANGERS.end, &[[RESIDENT, GATEWAY]]) };
    setup.configs[STRANGERS].iter_mut().for_each(|config| config.kind = NodeKind::Phone);
    let mut network = setup.start();
    open_window(&mut network, GATEWAY);
    network
}

/// Makes each of `nodes` ask for a sync every second, for 30 s.
fn flood_gateway(network: &mut TestNetwork, nodes: std::ops::Range<NodeIndex>) {
    for _ in 0..30 {
        nodes.clone().for_each(|node| _ = network.start_request(node, Request::SyncLedger));
        network.advance_time(Duration::from_secs(1));
    }
}

#[test]
fn gateway_forwards_the_requests_of_strangers_within_a_quota() {
    let mut network = start_with_strangers();
    flood_gateway(&mut network, STRANGERS);
    assert!((64..=64 + 2 * 30 + 1).contains(&network.get_forward_count(GATEWAY)));
    network.send_request(RESIDENT, Request::SyncLedger).unwrap();
}

#[test]
fn wallet_with_a_channel_and_no_credential_syncs_during_a_flood_unless_the_channel_is_private() {
    for is_private in [false, true] {
        let (mut network, holder) = (start_with_strangers(), STRANGERS.start);
        fund_account(&mut network, RESIDENT, 5000);
        let (peer, deposit, peer_deposit) = (network.get_address(holder), Amount(5000), Amount(0));
        let request = Request::OpenChannel { peer, deposit, peer_deposit, is_private };
        let id = expect_response!(network, RESIDENT, request, Response::Proposed);
        network.send_request(holder, Request::SyncLedger).unwrap();
        network.send_request(holder, Request::AcceptProposal { id }).unwrap();
        let key = network.get_info(holder).key;
        assert_eq!(network.ledger.issue_credential(key), None);
        let is_always_answered = (0..4).all(|_| {
            flood_gateway(&mut network, holder + 1..STRANGERS.end);
            let start = network.get_now().monotonic;
            network.send_request(holder, Request::SyncLedger).is_ok()
                && network.get_now().monotonic - start < Duration::from_secs(3)
        });
        assert_eq!(is_always_answered, !is_private, "a request that is refused waits 3 s");
    }
}
